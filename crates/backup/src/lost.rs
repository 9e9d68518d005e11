//! Which of the cluster's [`LostRecord`]s a series must store.
//!
//! A restore works most lost draws and marks out from the half-applied transfers. But write-offs can take every
//! posting of an operation, one group after another, and then only a group's memory of it is left. **A series
//! stores exactly the records that its other records do not give.** A group that is still reconciling finds only
//! records of the other kind, so the series does not depend on when a writer asks.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::feed::{Event, Kind};
use meridian_model::{Draw, Identity, LostRecord, Position};
use meridian_time::Timestamp;

use crate::{HalfApplied, Record};

/// What a restore makes of the records so far.
#[derive(Default)]
pub struct Restorable {
    /// Each half-applied transfer, with what it drew if it is in no journal.
    half_applied: BTreeMap<Position, Vec<Draw>>,
    /// The original and timestamp of each half-applied draw that is in the journal, which has all of it.
    recorded: BTreeSet<(Identity, Timestamp)>,
    /// What the others give. An old note lacks the end of its hold, so these are compared one by one.
    given: BTreeSet<LostRecord>,
}

/// With and without the end, since the original's group may have logged it before ends were recorded.
fn rows_of(drawn: &[Draw], at: Timestamp) -> impl Iterator<Item = LostRecord> {
    drawn.iter().flat_map(move |draw @ &Draw { original, wallet, amount }| {
        [amount, draw.taken()].map(|amount| LostRecord::Draw { original, wallet, at, amount })
    })
}

impl Restorable {
    #[inline]
    pub fn add(&mut self, record: &Record) {
        match record {
            Record::Event(Event { position, kind: Kind::Decided { transfer, .. }, .. }) => {
                if let Some(original) = transfer.original()
                    && self.half_applied.contains_key(position)
                {
                    self.recorded.insert((original, position.timestamp));
                }
            }
            Record::Event(_) => {}
            Record::HalfApplied(half) => self.add_half(half),
            &Record::Lost(lost) => _ = self.given.insert(lost),
        }
    }

    pub fn add_half(&mut self, HalfApplied { position, drawn, .. }: &HalfApplied) {
        self.half_applied.insert(*position, drawn.clone());
        self.given.extend(rows_of(drawn, position.timestamp));
    }

    /// A draw that only a late posting gives is known to its original's group by an earlier timestamp.
    /// The half-applied transfers have been added.
    pub fn add_late(&mut self, cluster: &[LostRecord]) {
        for &lost in cluster {
            if let LostRecord::PostedLate { identity, at, confirmed } = lost
                && let Some(drawn) = self.half_applied.get(&Position { timestamp: at, identity })
            {
                self.given.extend(rows_of(drawn, confirmed));
            }
        }
    }

    /// The events of its timestamp have been added.
    pub fn lacks(&self, lost: LostRecord) -> bool {
        let is_given = match lost {
            LostRecord::Draw { original, at, .. } => self.recorded.contains(&(original, at)),
            LostRecord::Mark { identity, at } => {
                self.half_applied.contains_key(&Position { timestamp: at, identity })
            }
            LostRecord::PostedLate { .. } => true,
        };
        !is_given && !self.given.contains(&lost)
    }
}
