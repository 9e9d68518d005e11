//! A clock that has started or stepped serves only once other machines bear it out. It has then
//! *joined*, and stays so for as long as it keeps to its line and has [support](super::support).
//!
//! Invariant: all right machines that have joined are on one line, and no line serves below an
//! answer that was given on another. `models/joining.pml` has the rules.
//!
//! A lane that is past its pause and above its minimum timestamp asks other nodes for their readings. A node
//! *agrees* if it is so too, and its reading passes a witness's check. The lane joins if:
//!
//! 1. Two machines that have joined agree. One of them is right, so we are on their line.
//! 2. All nodes agree but those of one machine, within a span that is shorter than the pause. So all
//!    were on our line at one moment, and one machine alone can serve no other. Two machines let out
//!    each earlier answer, so one of them has agreed, from above its minimum timestamp.
//! 3. A quorum agrees, each from a run in which it has been above its minimum timestamp for so long that no other
//!    line still has support. One of them had saved a time not far below each answer of such a line.
//! 4. It has only lost its support, and two machines agree that are support and have kept their line since
//!    they joined. Any other line would have taken one of them away.
//!
//! The second and third rules rest on what disks remember, and `models/memory.pml` has that:
//!
//! - A node whose [`SavedTimeTrust`] is in doubt counts for them only if no other is missing.
//! - They must also hold by each earlier file that is not *closed*, if a node that it lists is silent and has been
//!   retired since. A lane that has joined closes a file once those that may still go by it cannot serve by themselves.
//!   The third rule does without those that can only have kept a line which this lane saw end, once it is past their holdover.
//! - One that agrees must be a *sponsor*, unless even the retired all agree. That is a node whose memory is sound, or
//!   that has heard a group's, since a replica has recovered. A [newcomer](super::newcomers) is none.
//!
//! All three are waived if two machines rule out a step: they have heard their masters since their line last had support,
//! or those name a line that is known to have been [served](served_line). The first is waived if all have [excluded](super::exclusion) the missing machine.
//! An operator's release makes a memory sound, unless the masters know better. A write-off gives up what the lost remember.
//!
//! Soon after a run begins the sources may still be apart, by a step that hides in an answer, and the clock's cover
//! does not yet reach back to when they were together. So a lane that joins has a *doubt*, which is how far the
//! others' intervals may reach beyond its own. It widens its interval by a small doubt, and waits out the rest before
//! each stamp and each reply, until it would also join on answers that hide nothing.
//!
//! The second rule needs both machines to remember an answer after a restart. So a lane stamps and
//! witnesses only what its node's saved proof covers, or those of two other machines if its disk lags.
//! That rule does not wait for a retired node, so such a node's disk counts for nothing. And whenever its masters have
//! been silent it joins again, since a whole line may have come and gone meanwhile (`models/retired.pml`).
//!
//! The machine that the second rule [leaves behind](left_behind) stops by itself if it hears no masters. If its masters may
//! be late to step, [the others avoid it](lone_machines).
//!
//! Known gap: two machines that are wrong alike still bear each other out.

mod files;
mod left_behind;
mod lone_machines;
mod memory;
mod questions;
mod rules;
mod served_line;

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::{Endpoint, NodeId};
use meridian_protocol::Turn;
use meridian_protocol::ports::{CaughtUp, Reading, Safeguard, SavedTimeTrust};
use meridian_protocol::wire::{ExclusionReport, Support};
use meridian_time::{ClockRefusal, Interval, LineId, Monotonic, Run, Span, Timestamp};

use super::TimeOrder;
use super::newcomers::Newcomers;
use super::support::{Epochs, Supporters};
use files::LeftLine;
use left_behind::Contact;
use lone_machines::LoneMachines;

/// In a large cluster only so many nodes ask all others. The rest join by two that have joined.
const ANCHORS: usize = 6;
/// So much of a doubt goes into the interval, where replication overlaps its cost. It is enough within a region.
const WIDENING_MAX: Span = Span::from_millis(3);
/// How far the sources can lead another clock in our holdover, with no step that it sees: the width of
/// its line, the drift that it allows for, and that of its counter. `models/deaf.pml` has the sum.
const UNSEEN_MAX: Span = Span::from_nanos(4 * meridian_time::ERROR_BOUND_MAX.as_nanos());

/// A node's answer to the newest of our questions that it has answered.
struct Heard {
    /// By our counter, which runs on through a pause.
    asked_at: Monotonic,
    /// If it agrees: how far its line may yet be from ours.
    hidden: Option<Span>,
    has_joined: bool,
    has_kept_line: bool,
    memory: SavedTimeTrust,
    saved: Timestamp,
    exclusion: ExclusionReport,
    is_sponsor: bool,
    rules_out_a_step: bool,
    joined_with: u32,
    written_off: Vec<NodeId>,
    doubt: Span,
    support: Support,
    settled_for: Span,
    epoch: u32,
    /// Its cluster file is newer, so ours may not list all nodes.
    knows_more: bool,
}

impl Heard {
    fn counts(&self) -> bool {
        self.hidden.is_some() && !self.knows_more
    }
}

#[derive(Default)]
pub struct Joining {
    run: Run,
    /// By the lane's time, as are all our waits: a leap of the counter must not shorten them.
    run_began: Monotonic,
    /// A run counts only from its first reading that was narrow enough for the cover.
    has_cover: bool,
    has_gap_in_cover: bool,
    /// When we were first past our pause and above our minimum timestamp in this run.
    settled_at: Option<Monotonic>,
    has_joined: bool,
    doubt: Span,
    supporters: Supporters,
    pub(crate) epochs: Epochs,
    contact: Contact,
    lone: LoneMachines,
    /// Until we have joined again.
    left_line: Option<LeftLine>,
    newcomers: Newcomers,
    /// As `mark_id` and `epoch` in [`meridian_protocol::ports::ProvedPast`].
    joined_in: u32,
    joined_with: u32,
    served_line: Option<(LineId, u32)>,
    /// By our counter: since when our masters have named their present id in this run.
    line_named_at: Monotonic,
    is_formatted: bool,
    caught_up: Option<CaughtUp>,
    /// Another lane's waits for our next reading. Beside the last, its proof would show our clock to be behind.
    offered: Option<CaughtUp>,
    /// Until we have caught up: the nodes that have answered a frame of this boot.
    told_by: BTreeSet<NodeId>,
    /// When our masters were last silent for long enough to hide a step.
    deaf_at: Monotonic,
    was_deaf_since_joining: bool,
    /// Until they are heard, or two machines serve without them.
    written_off: BTreeSet<NodeId>,
    /// Until they are heard, since they may be drained long after they were written off.
    pub(crate) given_up: BTreeSet<NodeId>,
    /// When to ask the nodes that keep a file open, and since when we have done so with the present one.
    close_at: Monotonic,
    closing_since: (u32, Monotonic),
    /// If we were sure in this run when our support lapsed: the file that was then established.
    /// A line may have begun by that one since, whatever is established by now.
    lapsed_in: Option<u32>,
    /// The doubt that we still had then.
    lapsed_with: Span,
    /// This turn's reading, whether or not we have joined.
    clock: Option<Interval>,
    heard: BTreeMap<NodeId, Heard>,
    /// When two machines last said that they serve, and did not bear us out.
    opposed_at: Monotonic,
    asking_since: Option<Monotonic>,
    ask_at: Monotonic,
    /// Whom a large cluster's lane asks, and how many of the rest it has tried.
    pub witnesses: Vec<Endpoint>,
    strangers_asked: usize,
    /// The proof that our node has saved, and the newest that each other machine has told us of.
    saved: Timestamp,
    saved_by: BTreeMap<u32, Timestamp>,
    /// Ours, or the second highest of theirs.
    remembered: Timestamp,
}

impl Joining {
    /// The answers to questions of the last `span`.
    fn within(&self, span: Span, counter: Monotonic) -> impl Iterator<Item = (NodeId, &Heard)> {
        let is_recent = move |it: &Heard| (Span::ZERO..=span).contains(&(counter - it.asked_at));
        self.heard.iter().filter(move |it| is_recent(it.1)).map(|(&node, heard)| (node, heard))
    }

    /// The nodes that have agreed in the last `span`, for the rules that count them all.
    fn agreed(&self, span: Span, counter: Monotonic) -> BTreeSet<NodeId> {
        let agreed = self.within(span, counter).filter(|it| it.1.counts());
        agreed.map(|it| it.0).collect()
    }

    fn is_sure(&self) -> bool {
        self.has_joined && self.doubt == Span::ZERO
    }

    /// A doubt that outlasts the sources' parting only waits for answers, which a cut may keep from it for good.
    fn is_on_the_line(&self, turn: &Turn) -> bool {
        self.is_sure() || self.has_joined && turn.now - self.run_began >= self.run.apart
    }

    fn unseen(&self) -> Span {
        if self.has_gap_in_cover { UNSEEN_MAX } else { Span::ZERO }
    }

    fn widen(&self, own: Interval) -> Interval {
        own.widened(self.doubt.min(WIDENING_MAX))
    }

    fn leave(&mut self) {
        (self.has_joined, self.doubt, self.asking_since) = (false, Span::ZERO, None);
        self.heard.clear();
    }
}

impl TimeOrder {
    /// Makes this turn's reading a refusal unless we have joined in its run.
    #[inline]
    pub(super) fn watch_run(&mut self, turn: &mut Turn, mut reading: Reading) {
        let (offset, highest) = (reading.run.offset, turn.rollback_evidence.highest_offset);
        reading.run.line_id.take_if(|_| highest > Some(offset));
        let joining = &mut self.joining;
        if reading.run.number != joining.run.number {
            if joining.is_on_the_line(turn)
                && let Some(time) = self.leap.served_line_at(reading.counter)
            {
                let (time, epochs) = (time + joining.run.offset, joining.epochs.clone());
                joining.left_line = Some(LeftLine { time, epochs });
            }
            if joining.settled_at.is_some() {
                // We may have been put back to a snapshot, from before any number of nodes were added.
                joining.newcomers.stop_reporting();
            }
            (joining.run_began, joining.settled_at) = (turn.now, None);
            (joining.supporters, joining.lapsed_in) = (Supporters::default(), None);
            joining.newcomers.forget_reports();
            joining.contact = Contact::default();
            joining.lone.begin_run();
            joining.leave();
            joining.deaf_at = joining.deaf_at.min(reading.counter);
            // We speak for the node's other lanes too, which may have answered from further on.
            self.past.raise(joining.saved);
        }
        let had_cover = std::mem::replace(&mut joining.has_cover, reading.cover.is_some());
        if !had_cover {
            joining.run_began = turn.now;
        }
        joining.has_gap_in_cover = reading.counter >= reading.run.covered_until;
        let was_deaf = reading.counter >= joining.run.locked_until;
        if was_deaf {
            (joining.deaf_at, joining.was_deaf_since_joining) = (reading.counter, true);
        }
        if (reading.run.number, reading.run.line_id) != (joining.run.number, joining.run.line_id) {
            joining.line_named_at = reading.counter;
        }
        joining.run = reading.run;
        // A clock that is far behind for a moment must not take its return for a leap.
        let serves = self.joining.has_joined
            && reading.interval.is_ok_and(|own| own.latest >= self.past.proved());
        self.leap.watch(reading, serves, !self.needs_joining(turn));
        // The others do not wait for a retired node, so it must notice a step within their pause.
        let may_have_missed_a_line = self.may_have_missed_a_line(turn);
        if may_have_missed_a_line && (was_deaf || self.joining.has_joined) {
            self.joining.heard.clear();
            self.joining.newcomers.forget_reports();
        }
        if turn.is_retired(turn.config.me.node) && !self.is_fresh(turn) && self.needs_joining(turn)
        {
            self.clock = self.clock.and(Err(ClockRefusal::Unsynchronised));
        }
        // An offset that the masters do not remember could be lost with a disk.
        if offset > highest.unwrap_or(Span::ZERO) && !self.has_joined(turn) {
            self.clock = self.clock.and(Err(ClockRefusal::Unsynchronised));
        }
        self.joining.clock = self.clock.ok();
        self.watch_contact(turn);
        if self.joining.settled_at.is_none() && self.settled_reading(turn).is_some() {
            self.joining.settled_at = Some(turn.now);
        }
        let has_support = self.joining.supporters.keep_joined(reading.counter);
        if self.joining.has_joined && (may_have_missed_a_line || !has_support) {
            turn.counters.support_lost += 1;
            if self.joining.is_on_the_line(turn) {
                self.joining.lapsed_in = Some(self.joining.epochs.established());
                self.joining.lapsed_with = self.joining.doubt;
            }
            self.joining.leave();
        }
        if self.joining.has_joined
            && !self.has_new_line_id()
            && self.settled_reading(turn).is_some()
        {
            self.note_line_served(turn);
        }
        self.clock = self.clock.map(|own| self.joining.widen(own));
        if !self.has_joined(turn) {
            self.clock = self.clock.and(Err(ClockRefusal::NotJoined));
        } else if !self.needs_joining(turn) {
            self.note_closed_before(turn, turn.config.topology.epoch);
        }
    }

    #[inline]
    fn may_have_missed_a_line(&self, turn: &Turn) -> bool {
        self.joining.was_deaf_since_joining
            && turn.is_retired(turn.config.me.node)
            && self.needs_joining(turn)
    }

    #[inline]
    fn needs_joining(&self, turn: &Turn) -> bool {
        self.needs_second_clock(turn) && turn.keeps(Safeguard::Joining)
    }

    #[inline]
    fn has_joined(&self, turn: &Turn) -> bool {
        (self.joining.has_joined || !self.needs_joining(turn)) && self.leap.size.is_none()
    }

    /// Our reading if we are past our pause and above our minimum timestamp.
    fn settled_reading(&self, turn: &Turn) -> Option<Interval> {
        self.joining
            .clock
            .filter(|&own| self.may_witness && !self.is_used_time(turn, own.latest, own))
    }

    fn settled_for(&self, turn: &Turn) -> Span {
        self.joining.settled_at.map_or(Span::ZERO, |at| turn.now - at)
    }

    /// How much longer each stamp and each reply must wait. It is zero but for some seconds after joining,
    /// and while the clock's cover has a gap.
    #[inline]
    pub fn clock_doubt(&self) -> Span {
        (self.joining.doubt - WIDENING_MAX).max(Span::ZERO) + self.joining.unseen()
    }

    fn hears_masters(&self, turn: &Turn) -> bool {
        turn.counter() < self.joining.run.fresh_until
    }

    /// Masters in holdover would show no step.
    fn is_fresh(&self, turn: &Turn) -> bool {
        turn.counter() < self.joining.run.locked_until
    }

    fn has_kept_line(&self, turn: &Turn) -> bool {
        self.joining.is_on_the_line(turn) || self.joining.lapsed_in.is_some()
    }
}
