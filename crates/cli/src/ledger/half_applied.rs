//! `audit --transfers`: each leg in the journal against its posting. It reads only the period that is asked for.
//!
//! Balances cannot show this. A wallet that has lost both a credit and the debit that spent it holds
//! just what it should. History does not fit in memory, so transfers share a fixed number of sums of
//! hashes. Only if one of those is not zero is everything read again, to name its transfers.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::hash::{BuildHasher, RandomState};

use futures_util::future::try_join;
use indicatif::ProgressBar;
use meridian_client::{Audit, Client, Error, Period};
use meridian_model::{Commit, Leg, Position, ReadAt, WalletId, WalletPosting};
use meridian_time::Timestamp;
use serde::Serialize;

use super::json::{Id, ts_and_time};
use super::times::date;

/// They take 32 MiB.
const SUMS: usize = 1 << 22;

#[derive(Serialize)]
#[serde(transparent)]
pub struct List(Vec<HalfApplied>);

#[derive(Serialize)]
struct HalfApplied {
    #[serde(flatten, serialize_with = "ts_and_time")]
    ts: Timestamp,
    owner: WalletId,
    id: Id,
    /// Legs that are in the journal and were not posted.
    missing: Vec<(WalletId, i64)>,
    /// Legs that were posted and are not in the journal.
    unrecorded: Vec<(WalletId, i64)>,
}

/// Shows each leg of the journal with 1, and each posting with -1. `bar` counts them.
async fn read(
    client: &Client,
    period: Period,
    bar: &ProgressBar,
    add: impl FnMut(Position, Leg, i64),
) -> Result<(), Error> {
    let add = &RefCell::new(add);
    let commits = |commits: Vec<Commit>| {
        bar.inc(commits.iter().map(|it| it.transfer.legs.len() as u64).sum());
        for commit in commits {
            commit
                .transfer
                .legs
                .iter()
                .for_each(|&leg| add.borrow_mut()(commit.position(), leg, 1));
        }
    };
    let postings = |postings: Vec<WalletPosting>| {
        bar.inc(postings.len() as u64);
        for WalletPosting { wallet, position, change } in postings {
            add.borrow_mut()(position, Leg { wallet, change }, -1);
        }
    };
    try_join(client.journal(period, commits), client.postings(period, postings)).await.map(drop)
}

pub async fn find(
    client: &Client,
    period: Period,
    bar: &ProgressBar,
) -> Result<(Audit, List), Error> {
    let audit = client.audit(period.until).await?;
    let period = Period { until: ReadAt::Timestamp(audit.timestamp), ..period };

    let (hasher, mut sums) = (RandomState::new(), vec![0i64; SUMS]);
    let place = |position: Position| hasher.hash_one(position) as usize % SUMS;
    let add = |position, leg, sign: i64| {
        let (sum, hash) = (&mut sums[place(position)], hasher.hash_one((position, leg)) as i64);
        *sum = sum.wrapping_add(hash.wrapping_mul(sign));
    };
    read(client, period, bar, add).await?;

    let mut counts = BTreeMap::<Position, BTreeMap<(WalletId, i64), i64>>::new();
    if sums.iter().any(|&sum| sum != 0) {
        bar.set_message(", some differ: reading again to name them");
        let add = |position, Leg { wallet, change }, sign| {
            if sums[place(position)] != 0 {
                *counts.entry(position).or_default().entry((wallet, change)).or_default() += sign;
            }
        };
        read(client, period, bar, add).await?;
    }
    counts.retain(|_, legs| legs.values().any(|&count| count != 0));
    let named = counts.into_iter().map(|(Position { timestamp, identity }, legs)| {
        let with = |sign| {
            let legs = legs.iter().filter(|(_, count)| count.signum() == sign);
            legs.map(|(&(wallet, change), _)| (wallet, change)).collect()
        };
        let (owner, id) = (identity.owner, Id(identity.id));
        HalfApplied { ts: timestamp, owner, id, missing: with(1), unrecorded: with(-1) }
    });
    Ok((audit, List(named.collect())))
}

impl List {
    /// As a backup keeps them, but for their holds and draws.
    pub fn into_records(self) -> Vec<meridian_backup::HalfApplied> {
        let legs = |legs: Vec<_>| {
            legs.into_iter().map(|(wallet, change)| Leg { wallet, change }).collect()
        };
        let record = |HalfApplied { ts, owner, id: Id(id), missing, unrecorded }| {
            let position =
                Position { timestamp: ts, identity: meridian_model::Identity { owner, id } };
            meridian_backup::HalfApplied {
                position,
                held: vec![],
                drawn: vec![],
                missing: legs(missing),
                unrecorded: legs(unrecorded),
            }
        };
        self.0.into_iter().map(record).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl fmt::Display for List {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.is_empty() {
            return write!(f, "every transfer is applied in full");
        }
        write!(f, "HALF APPLIED: {}", self.0.len())?;
        for HalfApplied { ts, owner, id, missing, unrecorded } in &self.0 {
            write!(f, "\n{}  owner {owner} id {id}", date(*ts))?;
            let kinds = [
                ("confirmed but not posted", missing),
                ("posted but not in the journal", unrecorded),
            ];
            for (what, legs) in kinds.into_iter().filter(|it| !it.1.is_empty()) {
                write!(f, "  {what}:")?;
                legs.iter().try_for_each(|(wallet, change)| write!(f, " {wallet}:{change:+}"))?;
            }
        }
        Ok(())
    }
}
