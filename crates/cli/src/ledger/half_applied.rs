//! `audit --transfers`: each leg in the journal against its posting. It reads only the period that is asked for.
//!
//! Balances cannot show this. A wallet that has lost both a credit and the debit that spent it holds
//! just what it should. History does not fit in memory, so transfers share a fixed number of sums of
//! hashes. Only if one of those is not zero is everything read again, to name its transfers.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::hash::{BuildHasher, RandomState};

use futures_util::future::try_join;
use indicatif::ProgressBar;
use meridian_client::{Audit, Client, Error, Period};
use meridian_model::{
    Commit, Identity, Leg, LostRecord, Position, ReadAt, Sharding, WalletId, WalletPosting,
};
use meridian_time::{Span, Timestamp};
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
    /// Those of either kind that were posted once, above their transfer's timestamp. Their money is right.
    late: Vec<(WalletId, i64)>,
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
        HalfApplied {
            ts: timestamp,
            owner,
            id,
            missing: with(1),
            unrecorded: with(-1),
            late: vec![],
        }
    });
    Ok((audit, List(named.collect())))
}

impl List {
    /// As a backup keeps them, but for their holds and draws.
    pub fn into_records(self) -> Vec<meridian_backup::HalfApplied> {
        let legs = |legs: Vec<_>| {
            legs.into_iter().map(|(wallet, change)| Leg { wallet, change }).collect()
        };
        let record = |HalfApplied { ts, owner, id: Id(id), missing, unrecorded, .. }| {
            let position = Position { timestamp: ts, identity: Identity { owner, id } };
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

    /// Finds the legs that were posted late. The list is that of a period which begins `after` this.
    pub async fn mark_late_legs(
        &mut self,
        client: &Client,
        sharding: Sharding,
        after: Position,
        bar: &ProgressBar,
    ) -> Result<(), Error> {
        let mut earlier = vec![];
        if let Some(period) = self.earlier_period(client, sharding, after).await? {
            earlier = find(client, period, bar).await?.1.0;
            earlier.retain(|it| Position { timestamp: it.ts, identity: it.identity() } <= after);
        }
        let mut missing = BTreeMap::new();
        let mut all = Vec::from_iter(earlier.iter_mut().chain(&mut self.0));
        for at in 0..all.len() {
            let identity = all[at].identity();
            for leg in all[at].unrecorded.clone() {
                if let Some(confirmed) = missing.remove(&(identity, leg)) {
                    [confirmed, at].into_iter().for_each(|it: usize| all[it].late.push(leg));
                }
            }
            missing.extend(all[at].missing.iter().map(|&leg| ((identity, leg), at)));
        }
        Ok(())
    }

    /// Where the transfers are, up to `after`, that our unrecorded legs may belong to. Their owners have marked them.
    async fn earlier_period(
        &self,
        client: &Client,
        sharding: Sharding,
        after: Position,
    ) -> Result<Option<Period>, Error> {
        let unrecorded = self.0.iter().filter(|it| !it.unrecorded.is_empty());
        let wanted = BTreeSet::from_iter(unrecorded.map(HalfApplied::identity));
        let (Some(last), mut times) = (self.0.last(), BTreeSet::new()) else { return Ok(None) };
        for group in BTreeSet::from_iter(wanted.iter().map(|it| sharding.group_of(it.owner))) {
            for record in client.lost_records(group, last.ts).await? {
                if let LostRecord::Mark { identity, at } = record
                    && wanted.contains(&identity)
                    && at <= after.timestamp
                {
                    times.insert(at);
                }
            }
        }
        Ok(times.first().zip(times.last()).map(|(&first, &last)| Period {
            after: Position::end_of(first - Span::NANOSECOND),
            until: ReadAt::Timestamp(last),
            cursor: None,
        }))
    }

    pub fn needs_correcting(&self) -> bool {
        self.0.iter().any(|it| it.missing.len() + it.unrecorded.len() > it.late.len())
    }
}

impl HalfApplied {
    fn identity(&self) -> Identity {
        Identity { owner: self.owner, id: self.id.0 }
    }

    fn without_late(&self, legs: &[(WalletId, i64)]) -> Vec<(WalletId, i64)> {
        legs.iter().copied().filter(|leg| !self.late.contains(leg)).collect()
    }
}

impl fmt::Display for List {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.is_empty() {
            return write!(f, "every transfer is applied in full");
        }
        write!(f, "HALF APPLIED: {}", self.0.len())?;
        for it @ HalfApplied { ts, owner, id, missing, unrecorded, late } in &self.0 {
            write!(f, "\n{}  owner {owner} id {id}", date(*ts))?;
            let kinds = [
                ("confirmed but not posted", it.without_late(missing)),
                ("posted but not in the journal", it.without_late(unrecorded)),
                ("posted late, and needs no correction", late.clone()),
            ];
            for (what, legs) in kinds.into_iter().filter(|it| !it.1.is_empty()) {
                write!(f, "  {what}:")?;
                legs.iter().try_for_each(|(wallet, change)| write!(f, " {wallet}:{change:+}"))?;
            }
        }
        Ok(())
    }
}
