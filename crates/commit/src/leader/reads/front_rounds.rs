//! What a leader gains by the rounds that far fronts begin for their [strong reads](super::strong).
//!
//! Once a majority has answered one, its reads need no round of ours. Once all voters have, their logs show which
//! Prepares had no vote when those reads began. That is half a round trip before they arrived, and so a read of
//! a busy wallet waits that much less. `models/voted.pml` has the argument.

use std::collections::VecDeque;

use meridian_protocol::ports::Book;
use meridian_protocol::wire::FrontRound;
use meridian_time::{Monotonic, Timestamp};
use rustc_hash::FxHashMap;

use super::Leader;
use super::blocked::Obstacle;
use super::strong::Confirmation;

#[derive(Default)]
pub struct FrontRounds {
    /// For each that all voters have answered: no Prepare above this stamp had a vote when it began.
    confirmed: FxHashMap<FrontRound, Option<Timestamp>>,
    /// When each of those is forgotten.
    expiries: VecDeque<(Monotonic, FrontRound)>,
    /// Those that reads wait for, each with our own round that will do instead.
    awaited: VecDeque<(u64, FrontRound)>,
}

impl FrontRounds {
    pub(super) fn await_until(&mut self, own: u64, round: FrontRound) {
        if self.awaited.back() != Some(&(own, round)) {
            self.awaited.push_back((own, round));
        }
    }
}

impl<B: Book> Leader<'_, B> {
    /// `held_ahead` is how many of the entries that we have yet to apply any follower had, if all have answered.
    pub fn front_round_confirmed(&mut self, round: FrontRound, held_ahead: Option<usize>) {
        let (now, voted) = (self.lane.turn.now, held_ahead.map(|it| self.closed_after(it)));
        let rounds = &mut self.leadership.reads.unconfirmed.of_fronts;
        while let Some((_, old)) = rounds.expiries.pop_front_if(|it| it.0 <= now) {
            rounds.confirmed.remove(&old);
        }
        if rounds.confirmed.insert(round, voted).is_none() {
            rounds.expiries.push_back((now + self.lane.turn.profile.silence, round));
            self.lane.turn.counters.front_rounds += 1;
        }
        if voted.is_some() {
            self.leadership.reads.slices.wake_those_of(round);
        }
        self.send_slices_of(round);
        self.wake_reads_of(round);
    }

    /// For a read that waits for no Prepare.
    #[inline]
    pub(super) fn is_confirmed_by_front(&self, confirmation: Confirmation) -> bool {
        let confirmed = &self.leadership.reads.unconfirmed.of_fronts.confirmed;
        confirmation.front_round.is_some_and(|it| confirmed.contains_key(&it))
    }

    /// No Prepare above this had a vote when the read began, if all voters have answered its front's round.
    #[inline]
    pub(super) fn voted_by_front(&self, confirmation: Confirmation) -> Option<Timestamp> {
        *self.leadership.reads.unconfirmed.of_fronts.confirmed.get(&confirmation.front_round?)?
    }

    /// For the reads that a round of our own has confirmed first.
    #[inline]
    pub(crate) fn give_up_front_rounds(&mut self) {
        let confirmed = self.leadership.reads.unconfirmed.confirmed;
        while let Some((_, round)) =
            self.leadership.reads.unconfirmed.of_fronts.awaited.pop_front_if(|it| it.0 <= confirmed)
        {
            self.wake_reads_of(round);
        }
    }

    fn wake_reads_of(&mut self, round: FrontRound) {
        self.leadership.reads.blocked.mark_dirty(Obstacle::Round(round));
        self.leadership.reads.are_dirty = true;
    }

    /// Takes what its front's round has shown for a read at `at`, or waits if that may yet save it time.
    #[inline]
    pub(super) fn heed_front_round(
        &self,
        confirmation: &mut Confirmation,
        at: Timestamp,
    ) -> Result<(), Obstacle> {
        let Some(round) = confirmation.front_round else { return Ok(()) };
        let unconfirmed = &self.leadership.reads.unconfirmed;
        match unconfirmed.of_fronts.confirmed.get(&round) {
            Some(&Some(voted)) => {
                confirmation.voted = confirmation.voted.min(Some(voted));
                confirmation.round = 0;
            }
            Some(None) if confirmation.voted <= Some(at) => confirmation.round = 0,
            _ if confirmation.round <= unconfirmed.confirmed => {}
            _ => return Err(Obstacle::Round(round)),
        }
        confirmation.front_round = None;
        Ok(())
    }
}
