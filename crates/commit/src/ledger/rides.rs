//! The Prepares that spend credits which were still undecided when they were prepared.
//!
//! **A rider commits only if all those credits do, and at a timestamp above theirs.** What it rides
//! on is logged with it, and how the credits ended is kept here after they have left the
//! ledger. So every leader of the group comes to the same result.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::GroupId;
use meridian_time::{Span, Timestamp};

use super::checks::require;
use super::{Flaw, PrepareNumber, State, VoteState};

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
pub enum DependencyState {
    /// It may commit at this timestamp or above.
    Covered(Timestamp),
    Waiting,
    Void,
}

impl Rides {
    fn add(&mut self, rider: PrepareNumber, credit: PrepareNumber) {
        let is_new = self.waits.insert((credit, rider));
        self.riders.entry(rider).or_default().undecided += u32::from(is_new);
    }

    #[inline]
    pub fn dependency_state(&self, prepare: PrepareNumber) -> DependencyState {
        match self.riders.get(&prepare) {
            None => DependencyState::Covered(Timestamp::ZERO),
            Some(Ride { is_void: true, .. }) => DependencyState::Void,
            Some(&Ride { undecided: 0, earliest, .. }) => DependencyState::Covered(earliest),
            Some(_) => DependencyState::Waiting,
        }
    }

    pub fn first_rider(&self, credit: PrepareNumber) -> Option<PrepareNumber> {
        self.waits.range((credit, 0)..(credit + 1, 0)).next().map(|wait| wait.1)
    }

    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.riders.is_empty() && self.waits.is_empty()
    }

    fn end(&mut self, rider: PrepareNumber, committed: Option<Timestamp>) -> Result<(), Flaw> {
        let dependency_state = self.dependency_state(rider);
        let is_covered =
            |at| matches!(dependency_state, DependencyState::Covered(earliest) if earliest <= at);
        self.riders.remove(&rider);
        require(committed.is_none_or(is_covered), "a rider commits without its credits")
    }
}

impl State {
    pub(super) fn ride(&mut self, group: GroupId, rider: PrepareNumber, credits: &[PrepareNumber]) {
        credits.iter().for_each(|&credit| self.rides.add(rider, credit));
        self.revise_vote(group, rider);
        // An Abort may be earlier in the log, and a leader may have posted ahead of it.
        for &credit in credits {
            match self.prepared.find(credit).map(|prepared| prepared.committed) {
                Some(None) => {}
                ended => self.tell_riders(group, credit, ended.flatten()),
            }
        }
    }

    /// Any Prepare has been decided, whether it rides, is ridden or neither.
    #[inline]
    pub(super) fn decided(
        &mut self,
        group: GroupId,
        prepare: PrepareNumber,
        committed: Option<Timestamp>,
    ) -> Result<(), Flaw> {
        if !self.rides.is_empty() {
            self.rides.end(prepare, committed)?;
            self.tell_riders(group, prepare, committed);
        }
        Ok(())
    }

    fn tell_riders(&mut self, group: GroupId, credit: PrepareNumber, committed: Option<Timestamp>) {
        while let Some(rider) = self.rides.first_rider(credit) {
            self.rides.waits.remove(&(credit, rider));
            // It may have been aborted meanwhile.
            let Some(ride) = self.rides.riders.get_mut(&rider) else { continue };
            ride.undecided -= 1;
            match committed {
                Some(at) => ride.earliest = ride.earliest.max(at + Span::NANOSECOND),
                None => ride.is_void = true,
            }
            if ride.undecided == 0 || ride.is_void {
                self.rides.news.push(rider);
                self.revise_vote(group, rider);
            }
        }
    }

    /// A remote attempt's vote outlives its Prepare, so it is the participant votes that keep it.
    fn revise_vote(&mut self, group: GroupId, rider: PrepareNumber) {
        let prepared = self.prepared.get(rider).expect("a ride ends with its Prepare");
        let memory = match self.rides.dependency_state(rider) {
            DependencyState::Covered(earliest) => VoteState::Prepared(prepared.stamp.max(earliest)),
            DependencyState::Waiting => VoteState::Riding,
            DependencyState::Void => VoteState::Fenced,
        };
        if prepared.attempt.owner != group {
            self.participant_votes.revise(prepared.attempt, memory);
        }
    }
}
