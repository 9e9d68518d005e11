//! Wallets' names and the index of keys, against what callers asked for and against the decisions themselves.

use std::collections::{BTreeMap, BTreeSet};

use meridian_engine::TallyRange;
use meridian_engine::labels::names_in;
use meridian_model::feed::{Event, GroupEvents, Kind};
use meridian_model::find::{KeyHash, snapshot_for};
use meridian_model::{
    Failure, GroupId, Identity, NamedWallet, Position, ReadAt, Reply, Request, Rows, WalletId,
};
use meridian_time::Timestamp;

use super::ledger::Ledger;
use super::{Check, Judgement, Violation, require};
use crate::World;
use crate::disk::Contents;

pub fn names_of(book: &Contents) -> Result<BTreeMap<WalletId, NamedWallet>, Violation> {
    let tallies = book.tallies.range(TallyRange::names(0..u32::MAX).keys);
    let tallies = Vec::from_iter(tallies.map(|(&key, &amount)| (key, amount)));
    let names = names_in(&tallies, |slot| book.accounts[slot as usize].wallet);
    require!(names.is_some(), Durable, "a name is malformed in {tallies:?}");
    Ok(names.into_iter().flatten().map(|it| (it.wallet, it)).collect())
}

/// No name has two wallets, and each was asked for by a request that may have had an effect.
pub fn check_names(world: &World, ledger: &Ledger) -> Judgement {
    let mut seen = BTreeSet::new();
    for named in ledger.names.values() {
        require!(seen.insert(&named.name), Once, "the name of {named:?} has two wallets");
        let was_asked = world.calls().iter().any(|call| match (&call.request, call.reply()) {
            (_, Some(Reply::Failed(Failure::Invalid(_) | Failure::Refused(_)))) => false,
            (Request::OpenNamed { wallets, .. }, _) => wallets.contains(named),
            _ => false,
        });
        require!(was_asked, Once, "nobody opened {named:?}");
    }
    Ok(())
}

fn keys_of(event: &Event) -> impl Iterator<Item = &str> {
    let memo = match &event.kind {
        Kind::Decided { transfer, .. } => Some(&transfer.memo),
        _ => None,
    };
    memo.into_iter().flat_map(|it| it.keys())
}

impl Ledger {
    pub fn keyed(&self, group: GroupId, key: KeyHash, after: Position, at: Timestamp) -> Rows {
        let events = (self.events[group as usize].iter())
            .filter(|it| it.position > after && it.position.timestamp <= at)
            .filter(|it| keys_of(it).any(|it| KeyHash::of(it) == key));
        Rows::Feed(GroupEvents { events: events.cloned().collect(), ..Default::default() })
    }

    pub fn named_at<'a>(&self, wallets: impl Iterator<Item = &'a WalletId>, at: Timestamp) -> Rows {
        let named = wallets.filter_map(|it| self.names.get(it));
        let open = named.filter(|it| self.wallets[&it.wallet].account.opened_at <= at);
        Rows::Names(open.cloned().collect())
    }

    /// A strong search from this timestamp must find every outcome that had been told, a decline's too.
    pub fn check_search(
        &self,
        picked: Timestamp,
        was_told: impl Fn(Identity) -> bool,
    ) -> Judgement {
        let at = snapshot_for(ReadAt::Strong, picked);
        let mut later = self.events.iter().flatten().filter(|it| it.position.timestamp > at);
        let missed =
            later.find(|it| keys_of(it).next().is_some() && was_told(it.position.identity));
        require!(missed.is_none(), Whole, "a search at that timestamp would miss {missed:?}");
        Ok(())
    }
}
