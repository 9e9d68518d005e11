//! A strong read includes all that a client had been told or shown of its wallets before it began,
//! and neither it nor a transfer denies such a wallet. That rests on no clock, so no number of wrong
//! ones excuses it.

use std::collections::HashMap;

use meridian_model::{
    Failure, Found, Invalid, Outcome, Reply, Request, Scan, Transfer, Verdict, WalletId,
};
use meridian_time::Timestamp;

use super::ledger::{Ledger, Wallet};
use super::replies::each_reply;
use super::{Check, Judgement, Violation, require};
use crate::{Call, World};

/// For each wallet, and under `None` for all: when clients were told of it, in order, and the
/// highest timestamp of a commit that they knew of by then.
type Told = HashMap<Option<WalletId>, Vec<(Timestamp, Timestamp)>>;

/// The wallets that a reply shows to have changed, and when. An opening names a time by which its
/// wallets were open, and not the time at which they were opened.
fn changes(call: &Call) -> Option<(Vec<WalletId>, Timestamp)> {
    let of = |transfer: &Transfer, outcome: &Outcome| {
        let wallets = transfer.legs.iter().map(|leg| leg.wallet).collect();
        (outcome.verdict == Verdict::Confirmed).then_some((wallets, outcome.timestamp))
    };
    match (&call.request, call.reply()?) {
        (Request::Transfer(transfer), Reply::Transfer(outcome)) => of(transfer, outcome),
        (_, Reply::Lookup(Found::Final(found))) => of(&found.0, &found.1),
        (Request::Open { wallets, .. }, Reply::Opened { .. }) => {
            Some((wallets.clone(), Timestamp::ZERO))
        }
        (Request::OpenNamed { wallets, .. }, Reply::Opened { .. }) => {
            Some((wallets.iter().map(|it| it.wallet).collect(), Timestamp::ZERO))
        }
        _ => None,
    }
}

/// The newest commit of each wallet in the snapshot that a read has shown.
fn shown(call: &Call, ledger: &Ledger) -> Vec<(WalletId, Timestamp)> {
    let (wallets, at) = match (&call.request, call.reply()) {
        (Request::Balances { wallets, .. }, Some(Reply::Balances { timestamp, .. })) => {
            (&wallets[..], *timestamp)
        }
        (
            Request::Scan {
                scan: Scan::Statement { wallet, .. } | Scan::StatementBetween { wallet, .. },
                at,
                ..
            },
            Some(Reply::Page(_)),
        ) => (std::slice::from_ref(wallet), *at),
        (Request::Scan { group, at, .. }, Some(Reply::Page(_))) => {
            (&ledger.groups[*group as usize][..], *at)
        }
        _ => return vec![],
    };
    let newest = |wallet: &WalletId| {
        let Wallet { account, lines } = ledger.wallets.get(wallet)?;
        let last = lines[..lines.partition_point(|it| it.position.timestamp <= at)].last();
        let newest = last.map_or(account.opened_at, |it| it.position.timestamp);
        (newest <= at).then_some((*wallet, newest))
    };
    wallets.iter().filter_map(newest).collect()
}

fn told(world: &World, ledger: Option<&Ledger>) -> Told {
    let mut told = Told::new();
    for call in world.calls() {
        let Some((end, _)) = call.end else { continue };
        let mut news = ledger.map_or(vec![], |ledger| shown(call, ledger));
        if let Some((wallets, timestamp)) = changes(call) {
            news.extend(wallets.into_iter().map(|wallet| (wallet, timestamp)));
        }
        for (wallet, timestamp) in news {
            for key in [Some(wallet), None] {
                told.entry(key).or_default().push((end, timestamp));
            }
        }
    }
    for list in told.values_mut() {
        list.sort_unstable();
        (1..list.len()).for_each(|at| list[at].1 = list[at].1.max(list[at - 1].1));
    }
    told
}

/// Without the final `ledger` it cannot know what the reads have shown.
pub fn check(world: &World, ledger: Option<&Ledger>) -> Judgement {
    let told = told(world, ledger);
    each_reply(world, |call, _, reply| {
        let known = |wallet| {
            let list = told.get(&wallet)?;
            list[..list.partition_point(|it| it.0 < call.start)].last().map(|it| it.1)
        };
        let newest = match &call.request {
            Request::Transfer(_) => None,
            request if !request.is_strong_read() => return Ok(()),
            Request::Balances { wallets, .. } if !wallets.is_empty() => {
                wallets.iter().filter_map(|&it| known(Some(it))).max()
            }
            _ => known(None),
        };
        match *reply {
            Reply::Balances { timestamp, .. } => {
                require!(newest <= Some(timestamp), Durable, "it misses a transfer at {newest:?}");
            }
            Reply::Failed(Failure::Invalid(Invalid::UnknownWallet { wallet })) => {
                require!(known(Some(wallet)).is_none(), Durable, "the wallet had been opened");
            }
            _ => {}
        }
        Ok(())
    })
}
