//! The last thing that a series has from each group.
//!
//! A group that is put back to old disks loses the end of its log, and knows of no loss. What it lost
//! may have moved no money, so that no audit shows it. But it no longer has its landmark.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_model::feed::{BACKDATED_MAX, Event, Kind, Partition, Query};
use meridian_model::{GroupId, Position, Sharding, Verdict, WalletId};
use meridian_time::Span;

use crate::{Error, Feed, Result, SeriesId, Source};

const CALLS_AT_ONCE: usize = 4;
/// Events that follow each other this closely are looked for in one call.
const NEAR: Span = Span::from_millis(10);

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Landmarks {
    events: BTreeMap<GroupId, Position>,
    /// Legs of other groups' operations that moved no money, such as a hold's. Their groups have no event for them.
    legs: BTreeMap<GroupId, (WalletId, Position)>,
}

impl Landmarks {
    pub fn add(&mut self, sharding: Sharding, &Event { position, ref kind, .. }: &Event) {
        if *kind == Kind::Complete {
            return;
        }
        let owner = sharding.group_of(position.identity.owner);
        self.events.insert(owner, position);
        if let Kind::Decided { transfer, outcome, .. } = kind
            && outcome.verdict == Verdict::Confirmed
        {
            // A hold's credit changes nothing, and would hide the leg before it that does.
            let counts = |leg| transfer.operation.is_none() || transfer.has_effect(leg);
            let legs = transfer.legs.iter().filter(|leg| leg.change == 0 && counts(leg));
            let legs = legs.map(|leg| (sharding.group_of(leg.wallet), (leg.wallet, position)));
            self.legs.extend(legs.filter(|it| it.0 != owner));
        }
    }

    pub fn extend(&mut self, later: Self) {
        self.events.extend(later.events);
        self.legs.extend(later.legs);
    }

    /// Fails with [`Error::HistoryLost`] unless the cluster has them all.
    pub async fn check(&self, source: &impl Source, series: &SeriesId) -> Result<()> {
        let mut events = Vec::from_iter(self.events.values().copied());
        events.sort_unstable();
        let near = stream::iter(events.chunk_by(|a, b| b.timestamp - a.timestamp <= NEAR));
        near.map(Ok).try_for_each_concurrent(CALLS_AT_ONCE, |it| check_near(source, it)).await?;
        let check_leg = async |&(wallet, position)| {
            source.has_posting(wallet, position).await?.then_some(()).ok_or(Error::HistoryLost)
        };
        // A loss before the series began may have left a leg unposted.
        let was_posted =
            |it: &&(_, Position)| series.after_loss.is_none() || it.1.timestamp > series.began;
        // A group that has a later event has the leg too, which by now may be only in the archive.
        let is_last = |(group, (_, leg)): &(&GroupId, &(_, Position))| {
            self.events.get(group).is_none_or(|it| it.timestamp <= leg.timestamp + BACKDATED_MAX)
        };
        let legs = stream::iter(self.legs.iter().filter(is_last).map(|it| it.1).filter(was_posted));
        legs.map(Ok).try_for_each_concurrent(CALLS_AT_ONCE, check_leg).await
    }
}

/// One feed for several also reads what lies between them, which may be only in the archive.
async fn check_near(source: &impl Source, events: &[Position]) -> Result<()> {
    match check_events(source, events).await {
        Err(Error::Cluster(_)) if events.len() > 1 => {
            stream::iter(events.chunks(1)).map(Ok).try_for_each(|it| check_events(source, it)).await
        }
        checked => checked,
    }
}

/// They are in order.
async fn check_events(source: &impl Source, mut wanted: &[Position]) -> Result<()> {
    let (sharding, first, last) = (source.sharding(), wanted[0], wanted[wanted.len() - 1]);
    let own = Partition::new(sharding.group_of(first.identity.owner), sharding.groups);
    let mut feed = source.feed(Query {
        partition: own.filter(|_| first == last).unwrap_or(Partition::WHOLE),
        until: Some(last.timestamp),
        ..Query::after_time(first.timestamp - Span::NANOSECOND)
    });
    while !wanted.is_empty() {
        for Event { position, .. } in feed.next().await? {
            wanted = wanted.strip_prefix(&[position]).unwrap_or(wanted);
            if wanted.first().is_some_and(|&next| next < position) {
                return Err(Error::HistoryLost);
            }
        }
    }
    Ok(())
}
