//! A new line may begin without one machine. If that hears no master, it keeps the old line and does not know.
//! One wrong clock could then bear it out.
//!
//! The others pause before they begin, so the one that is left behind goes without a proof for at least that long.
//! After such a gap a clock gives and witnesses stamps only while it hears its masters. That ends when two other machines
//! that have kept their line agree with it, or when its masters must have shown any step. `models/left_behind.pml` has the rule.
//!
//! Among three machines one is enough, if it is still in a run in which it agreed before the gap, or before it joined.
//! No line begins without both of the two, and one that has begun would be a new run of that machine. Were it wrong
//! about that, one of the two would still have let out each earlier answer.

use std::collections::BTreeMap;

use meridian_links::Peers;
use meridian_model::Endpoint;
use meridian_protocol::wire::ClockAnswer;
use meridian_protocol::{Turn, timing};
use meridian_time::{Interval, Monotonic, Timestamp};

use crate::TimeOrder;

#[derive(Default)]
pub(super) struct Contact {
    /// When other machines last bore our clock out, other than by a proof.
    pub(super) agreed_at: Timestamp,
    /// The last moment of a gap that is yet to be cleared.
    gap_at: Option<Monotonic>,
    /// The last machine that has agreed since, and our `earliest` when we asked it.
    first: Option<(u32, Timestamp)>,
    /// Among three machines: the same for each one's last agreement before the gap, or before it had joined.
    on_our_line: BTreeMap<u32, Timestamp>,
}

impl TimeOrder {
    #[inline]
    pub(super) fn watch_contact(&mut self, turn: &Turn) {
        let (is_fresh, joining) = (self.is_fresh(turn), &mut self.joining);
        let contact = &mut joining.contact;
        let has_joined_in_this_run = contact.agreed_at > Timestamp::ZERO;
        let due = self.past.proved().max(contact.agreed_at) + timing::STEP_NOTICED;
        if has_joined_in_this_run && joining.clock.is_none_or(|own| own.latest > due) {
            contact.gap_at = Some(turn.now);
        } else if is_fresh {
            contact.gap_at.take_if(|at| turn.now - *at >= joining.run.apart);
        }
    }

    #[inline]
    pub(super) fn may_be_left_behind(&self, turn: &Turn) -> bool {
        self.joining.contact.gap_at.is_some() && !self.is_fresh(turn) && has_two_others(turn)
    }

    /// The asker may join on our answer. So we ask it first, while it can still say that it has not.
    pub(super) fn ask_back(&self, turn: &Turn, peers: &mut Peers, asker: Endpoint, own: Interval) {
        if !self.third_clock.has_three_others && self.may_be_left_behind(turn) {
            self.ask(turn, peers, asker, own, false);
        }
    }

    pub(super) fn hear_contact(&mut self, machine: u32, own: Interval, answer: &ClockAnswer) {
        let (contact, asked) = (&mut self.joining.contact, answer.question.asker.earliest);
        let has_served = answer.has_joined || answer.has_kept_line;
        let is_one_of_three = !self.third_clock.has_three_others;
        if !(has_served || is_one_of_three) || answer.reading_if_alike(own).is_none() {
            return;
        }
        if is_one_of_three && (contact.gap_at.is_none() || !has_served) {
            contact.on_our_line.insert(machine, asked);
        }
        if contact.gap_at.is_none() {
            return;
        }
        // A later run would have begun with a pause, which is longer than a round.
        let run_reaches = own.latest - answer.settled_for - timing::JOINING_ROUND;
        let has_kept_run =
            is_one_of_three && contact.on_our_line.get(&machine) >= Some(&run_reaches);
        let other = contact.first.replace((machine, asked)).filter(|it| it.0 != machine);
        if let Some(agreed_at) = has_kept_run.then_some(asked).or(other.map(|it| it.1.min(asked)))
            && own.latest <= agreed_at + timing::STEP_NOTICED
        {
            (contact.agreed_at, contact.gap_at, contact.first) = (agreed_at, None, None);
        }
    }
}

/// With fewer, no line begins without us.
#[cold]
fn has_two_others(turn: &Turn) -> bool {
    let nodes = 0..turn.config.topology.nodes.len() as meridian_model::NodeId;
    crate::support::are_two_machines(nodes.filter_map(|it| turn.other_machine(it)))
}
