//! A lane reads all its wallets again and again, a segment at a time, to check them against their
//! digests. What it finds is acted on in [`quarantine`](super::quarantine), except for a breach.
//! That stops the group until an operator resumes it, and so does a disagreement with another group.

use meridian_protocol::ports::{Book, Disk, Reconciling};
use meridian_protocol::timing;
use meridian_time::{Monotonic, Span};

use super::{Group, Groups};
use crate::lane::Lane;

/// A lane with few wallets goes round sooner than it must, at this pace, which costs 0.05% of a core.
const WALLET_GAP_MAX: Span = Span::from_micros(10);
/// A step counts as so many more wallets, so that empty books and reservations take time too.
const STEP_WALLETS: i64 = 4_096;

/// The next step.
#[derive(Default)]
pub struct Scrub {
    /// Among the lane's groups.
    place: usize,
    segment: usize,
    /// It goes by the time and not by the tick, since ticks come late under load.
    due_at: Monotonic,
}

impl<D: Disk> Groups<D> {
    pub(super) fn scrub_wallets(&mut self, lane: &mut Lane) {
        let work = |it: &Group<D::Book>| {
            // A fault in a reservation that was just read shows only when the next round has read them all.
            let steps = it.ledger.state.digests.segments() + 2 * it.ledger.book.extra_check_steps();
            i64::from(it.ledger.book.wallets()) + STEP_WALLETS * steps as i64
        };
        let Some(gap) = timing::CHECKING.as_nanos().checked_div(self.iter().map(work).sum()) else {
            self.checking.due_at = lane.turn.now;
            return;
        };
        let gap = Span::from_nanos(gap).clamp(Span::NANOSECOND, WALLET_GAP_MAX);
        while self.checking.due_at <= lane.turn.now {
            let Scrub { place, segment, due_at } = self.checking;
            let place = place % self.hosted.len();
            let ledger = &mut self.get_mut(self.hosted[place]).expect("it is hosted").ledger;
            if !ledger.check_segment(segment) {
                self.checking.due_at = due_at + gap * STEP_WALLETS;
                continue;
            }
            lane.turn.counters.segments_checked += 1;
            let digests = &ledger.state.digests;
            let due_at = due_at + gap * (STEP_WALLETS + digests.slots(segment).len() as i64);
            let goes_on = segment + 1 < digests.segments();
            let (place, segment) = if goes_on { (place, segment + 1) } else { (place + 1, 0) };
            self.checking = Scrub { place, segment, due_at };
        }
    }

    /// For other groups that are reconciling. The first leaders finish first.
    pub(super) fn send_lists(&mut self, lane: &mut Lane) {
        self.each(|group| {
            if let Some(mut leader) = group.leader(lane) {
                leader.send_lists();
            }
            false
        });
    }
}

impl<B: Book> Group<B> {
    #[cfg(feature = "sabotage")]
    pub fn flip_bit(&mut self, what: crate::UnderWay) -> Option<()> {
        self.leadership.as_mut()?.flip_bit(&mut self.ledger, what)
    }

    pub(super) fn report_breach(&mut self, lane: &mut Lane) {
        let has_breach = self.ledger.state.breach.is_some();
        if !std::mem::replace(&mut self.has_reported_breach, has_breach) && has_breach {
            lane.turn.counters.breaches += 1;
            let what =
                "taking no transfers: one has broken a rule, and `meridian resume` says which";
            lane.turn.note(self.id(), self.replica.term(), what);
        }
    }

    /// A leader is read-only from its first moment, before its log says so.
    pub(super) fn reconciling(&self) -> Option<Reconciling> {
        let (agreement, groups) = (&self.ledger.state.agreement, self.ledger.sharding.groups);
        if self.leadership.as_ref().is_some_and(|it| it.has_unlogged_loss(&self.ledger)) {
            let first = u32::from(self.id() == 0);
            return Some(Reconciling { first, groups: groups as usize - 1, is_waived: false });
        }
        agreement.reconciling()
    }

    /// Returns whether it has something to propose.
    pub(super) fn check_agreement(&mut self, lane: &mut Lane) -> bool {
        let disagrees = self.ledger.state.agreement.disagreement.is_some();
        if !std::mem::replace(&mut self.has_reported_disagreement, disagrees) && disagrees {
            lane.turn.counters.disagreements += 1;
            let what = "taking no transfers: it disagrees with another group about the transfers \
                        that they share, and `meridian resume` says with which";
            lane.turn.note(self.id(), self.replica.term(), what);
        }
        self.leader(lane).is_some_and(|mut leader| {
            leader.check_agreement();
            leader.leadership.has_proposal()
        })
    }

    pub fn resume(&mut self, lane: &mut Lane) {
        if let Some(breach) = self.ledger.state.breach.take() {
            self.comparison.resumed_from = Some(breach);
            lane.turn.note(
                self.id(),
                self.replica.term(),
                "the operator lets it take transfers again",
            );
            // Or else the next start would replay that transfer, and stop again.
            self.checkpoints.is_due = true;
        } else if let Some(mut leader) = self.leader(lane) {
            leader.resume();
        }
    }
}
