//! The group's own attempts that spend credits which were still undecided when they began.
//!
//! **A rider commits only if all those credits do, and at a timestamp above theirs.** What it rides
//! on is logged with its Begin, and how the credits ended is kept here after they have left the
//! ledger. So every leader of the group comes to the same result.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{Span, Timestamp};

use super::PrepareNumber;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Rides {
    riders: BTreeMap<PrepareNumber, Ride>,
    /// An undecided credit, and a rider that waits for it.
    waits: BTreeSet<(PrepareNumber, PrepareNumber)>,
    /// Riders that have stopped waiting, for the leader to take.
    #[borsh(skip)]
    pub news: Vec<PrepareNumber>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Ride {
    undecided: u32,
    earliest: Timestamp,
    is_void: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It may commit at this timestamp or above.
    Covered(Timestamp),
    Waiting,
    Void,
}

impl Rides {
    pub fn add(&mut self, rider: PrepareNumber, credit: PrepareNumber) {
        let is_new = self.waits.insert((credit, rider));
        self.riders.entry(rider).or_default().undecided += u32::from(is_new);
    }

    #[inline]
    pub fn standing(&self, prepare: PrepareNumber) -> Standing {
        match self.riders.get(&prepare) {
            None => Standing::Covered(Timestamp::ZERO),
            Some(Ride { is_void: true, .. }) => Standing::Void,
            Some(&Ride { undecided: 0, earliest, .. }) => Standing::Covered(earliest),
            Some(_) => Standing::Waiting,
        }
    }

    pub fn is_ridden(&self, credit: PrepareNumber) -> bool {
        self.waits.range((credit, 0)..(credit + 1, 0)).next().is_some()
    }

    /// Any Prepare has been decided, whether it rides, is ridden or neither.
    #[inline]
    pub fn decided(&mut self, prepare: PrepareNumber, committed: Option<Timestamp>) {
        if !self.riders.is_empty() || !self.waits.is_empty() {
            self.end_ride(prepare, committed);
            self.tell_riders(prepare, committed);
        }
    }

    fn end_ride(&mut self, rider: PrepareNumber, committed: Option<Timestamp>) {
        let standing = self.standing(rider);
        let is_covered = |at| matches!(standing, Standing::Covered(earliest) if earliest <= at);
        assert!(committed.is_none_or(is_covered), "P5: a commit at {committed:?} is {standing:?}");
        self.riders.remove(&rider);
    }

    pub fn tell_riders(&mut self, credit: PrepareNumber, committed: Option<Timestamp>) {
        while let Some(&wait) = self.waits.range((credit, 0)..(credit + 1, 0)).next() {
            self.waits.remove(&wait);
            // It may have been aborted meanwhile.
            let Some(ride) = self.riders.get_mut(&wait.1) else { continue };
            ride.undecided -= 1;
            match committed {
                Some(at) => ride.earliest = ride.earliest.max(at + Span::NANOSECOND),
                None => ride.is_void = true,
            }
            self.news.extend((ride.undecided == 0 || ride.is_void).then_some(wait.1));
        }
    }
}
