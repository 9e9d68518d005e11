//! The lane's part in its node's mark: what a change of era leaves of its replicas' proofs, and the
//! questions by which peers compare their counters.
//!
//! A step back of the sources can hide a restore from the restored machine's clock, and frames no longer
//! seem to come from its future. So for a while they also say when they left on the *old line*. A lane that
//! is behind that too takes them as from the future, until its referees have borne it out. If they do not,
//! its replicas recover as from an old disk. Until then it names none of those frames, and so their sender
//! goes on holding what it says. A slow link can make that line seem no higher than ours, so a frame is also
//! doubted if its two lines are further apart than ours.
//!
//! A peer may have no old line to tell, or too low a one. So a lane also doubts the frames of any that it has not *met*
//! since its own last step forward, and since that peer's last step back or reboot. While either end has long had no
//! time, a restore fits within the dates' errors. The referees must then answer after each leap of that peer's dates.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use meridian_model::{Endpoint, NodeId};
use meridian_time::{
    CounterAnswer, CounterQuestion, HeardTally, Interval, Monotonic, Span, Timestamp,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;

use super::Lane;
use super::reckoning::{DRIFT_ONE_IN, reckon};
use crate::ports::{FormerEra, OnNewReferees, Reading, Safeguard};
use crate::timing::{self, VERDICT_WAIT};
use crate::wire::{Header, Message};

/// More than any turn has, unless a peer floods it.
const ANSWERS_MAX: usize = 256;
/// A restore that the clock does not show has undone an unknown time. Snapshots are seldom older than this.
const UNDONE_AT_A_GUESS: Span = Span::from_secs(24 * 3_600);
/// Nothing speaks against a lane that merely meets a peer, and a recovery beside an absent voter needs an
/// operator. So silent masters are waited for without end. But those that have kept the clock right for this
/// long will not bear the lane out: too few of them are on other machines, or they are stock servers.
const MEETING_WAIT: Span = Span::from_secs(5);
/// How differently two clocks may measure one step.
const STEP_NOISE: Span = meridian_time::ERROR_BOUND_MAX;

#[derive(Default)]
pub struct Referees {
    /// See [`Standing`](crate::Standing).
    pub borne_out_at: Option<Monotonic>,
    pub unopposed_at: Option<Monotonic>,
    /// The same, while the referees are too new to us to end a meeting.
    answered_in_vain_at: Option<Monotonic>,
    heard_from_the_met_at: Option<Monotonic>,
    /// Until the driver takes it.
    pub verdict: Option<OnNewReferees>,
    pub mark_id: u32,
    pub newest_epoch: Option<u32>,
    pub may_be_rewound: bool,
    pub old_line: Option<(Monotonic, Interval)>,
    pub are_awaited: bool,
    /// The old lines of peers that were ahead of ours, each with our counter when we first heard of it.
    lines_ahead: BTreeMap<NodeId, (Monotonic, Interval)>,
    /// The same for peers whose two lines were further apart than ours, and by how much they were.
    larger_steps: BTreeMap<NodeId, (Monotonic, Span)>,
    /// Whether the driver has told of any.
    pub are_known: bool,
    /// The peers that have sent a frame since our start or the last step forward.
    met: FxHashMap<NodeId, Meeting>,
    /// As each peer last told it.
    mark_ids: BTreeMap<NodeId, u32>,
    /// From when until when the masters have lately checked the clock without a break.
    masters_heard: Option<(Monotonic, Monotonic)>,
    must_recover: bool,
    pub(super) recovered_at: Option<Monotonic>,
    /// From the driver, until the turn sends them.
    pub questions: Vec<(NodeId, CounterQuestion)>,
    /// To our own questions, until the driver takes them.
    pub answers: Vec<(NodeId, CounterAnswer)>,
    /// Of each peer, under its newest id.
    pub tallies: BTreeMap<NodeId, HeardTally>,
    /// Those that have changed, until the driver takes them.
    pub unsaved: BTreeMap<NodeId, HeardTally>,
}

struct Meeting {
    /// About how late the promptest frame was.
    least: Span,
    /// Our counter at that one, until the referees have answered a later question.
    open_since: Option<Monotonic>,
    /// Our counter at the first.
    began_at: Monotonic,
    /// The least by which its frames' dates are ahead of our counter if they are prompt, as of that reading.
    lead: (Span, Monotonic),
    /// When they last leapt beyond that, until the referees have answered a later question.
    leapt_at: Option<Monotonic>,
}

impl Meeting {
    fn follow(&mut self, lead: Span, now: Monotonic) {
        // A reckoning's earliest falls behind, and both counters drift.
        let drift = Span::from_nanos((now - self.lead.1).as_nanos().abs() / DRIFT_ONE_IN * 2);
        let expected = self.lead.0 - drift;
        if lead > expected + timing::LOST_TIME_MAX {
            self.leapt_at = Some(now);
        }
        self.lead = (lead.max(expected), now);
    }
}

impl Referees {
    /// Whether the masters have kept the clock right for long after that reading of the counter.
    fn have_had_their_chance(&self, at: Monotonic) -> bool {
        self.masters_heard.is_some_and(|(since, until)| until > since.max(at) + MEETING_WAIT)
    }
}

/// The lane may have missed some of the mark's changes, and then keeps less.
#[derive(Clone, Copy)]
pub struct EraChange {
    pub is_new: bool,
    /// The eras whose proofs the present former era stands for.
    pub carried: [Option<u32>; 2],
}

impl Lane {
    pub fn change_eras(&mut self, (era, former): (u32, Option<FormerEra>)) -> EraChange {
        let is_new = era != self.config.era;
        if is_new {
            self.counters.eras_begun += 1;
            // The counter may have gone back.
            self.referees.lines_ahead.clear();
            self.referees.larger_steps.clear();
            self.referees.recovered_at = None;
            self.census = Default::default();
            // A second future must not draw the incarnations of the first.
            self.rng =
                SmallRng::seed_from_u64(self.rng.random::<u64>() ^ u64::from(self.config.era));
            if self.config.former.is_none() {
                self.links.break_after(UNDONE_AT_A_GUESS);
            }
        }
        let carried = match self.config.former.map(|it| it.era) {
            Some(it) if it == era => {
                [Some(era), former.filter(|it| it.is_borne_out).map(|it| it.era)]
            }
            Some(it) if former.is_some_and(|last| last.era == it) => [Some(era), Some(it)],
            _ => [None; 2],
        };
        EraChange { is_new, carried }
    }

    #[inline]
    pub fn take_mark_id(&mut self, id: u32) {
        if self.referees.are_known && self.referees.mark_id != id {
            self.links.step_back(id);
            // It may be the counter that has jumped, and then every lead is less than it was.
            self.referees.met.values_mut().for_each(|it| it.lead.0 = Span::MAX * -1);
        }
        (self.referees.mark_id, self.referees.are_known) = (id, true);
    }

    #[inline]
    pub fn may_have_missed_step(&self, from: Endpoint, header: &Header, met: Option<u32>) -> bool {
        self.links.may_have_missed_step(from, header, met)
            && self.keeps(Safeguard::FutureFrames)
            && self.keeps(Safeguard::Meeting)
    }

    #[inline]
    pub(super) fn tell_old_line(&mut self) {
        let Some(line) = self.referees.old_line else {
            self.reckoning.old_line_told_from = None;
            return;
        };
        self.reckoning.old_line_told_from.get_or_insert(self.links.next_sequence());
        let time = reckon(line, self.counter()).earliest;
        self.links.begin_frames_with(|| Message::OldLine(time));
    }

    /// Whether the frame is late on our old line, and its sender has yet to show that it knows of that line.
    /// It may have been put back by as much as the sources, and then its masters bear it out.
    #[inline]
    pub fn is_frame_behind_old_line(&self, from: Endpoint, header: &Header) -> bool {
        let (Some(line), it) = (self.referees.old_line, &self.reckoning) else { return false };
        let left = it.frame_left.map(|left| left.latest).max(it.frame_left_on_old_line);
        let now = reckon(line, self.counter()).earliest;
        let knows = it.old_line_told_from.is_some_and(|first| first <= header.heard)
            && self.links.has_sent(from, header.heard);
        left.is_none_or(|left| now > left + timing::LOST_TIME_MAX)
            && !knows
            && !self.has_sender_stepped_as_far()
            && self.keeps(Safeguard::FutureFrames)
    }

    /// On a slow link every frame is late on both lines, and each end would wait for the other to name one.
    /// A restore that a step has hidden makes that step look smaller. So a late frame whose two lines are as
    /// far apart as ours is only late, and of any two lanes one finds that.
    #[cold]
    fn has_sender_stepped_as_far(&self) -> bool {
        self.steps().is_some_and(|(theirs, ours)| theirs + STEP_NOISE >= ours)
            && self.is_frame_late()
    }

    /// How far the old line is above the present one, for the frame's sender and for us. No delay changes that.
    fn steps(&self) -> Option<(Span, Span)> {
        let (it, now) = (&self.reckoning, self.counter());
        let theirs = it.frame_left_on_old_line? - it.frame_left?.earliest;
        let present = it.at(now)?.earliest;
        let old = self.referees.old_line.map_or(present, |line| reckon(line, now).earliest);
        Some((theirs, old - present))
    }

    /// If the sender has stepped further than we have, we may have lost the difference. Or we are yet to hear of
    /// that step, so silent masters are waited for.
    #[cold]
    pub fn compare_steps(&mut self, from: NodeId) {
        let Some((theirs, ours)) = self.steps() else { return };
        let (now, it) = (self.counter(), &mut self.referees);
        // An old line is told by its earliest, which falls behind.
        let covers = |&(at, step): &(Monotonic, Span)| {
            let drift = Span::from_nanos((now - at).as_nanos() / DRIFT_ONE_IN);
            at <= now && theirs + drift <= step + timing::LOST_TIME_MAX
        };
        let cleared_at = it.borne_out_at.max(it.recovered_at);
        let cleared = it.larger_steps.values().filter(|step| Some(step.0) <= cleared_at);
        if [&(now, ours)].into_iter().chain(cleared).any(covers) {
            return;
        }
        let known = it.larger_steps.get(&from).copied().filter(covers).unwrap_or((now, theirs));
        it.larger_steps.insert(from, known);
        it.must_recover |= it.have_had_their_chance(known.0);
        self.reckoning.is_old_line_ahead = true;
    }

    pub fn hear_old_line(&mut self, from: NodeId, time: Timestamp) {
        self.reckoning.frame_left_on_old_line = Some(time);
        let (now, it) = (self.counter(), &mut self.referees);
        let reaches = |line| time <= reckon(line, now).latest + timing::LOST_TIME_MAX;
        let cleared_at = it.borne_out_at.max(it.recovered_at);
        let cleared = it.lines_ahead.values().filter(|line| Some(line.0) <= cleared_at);
        let own = self.reckoning.at(now).map(|time| (now, time));
        if own.into_iter().chain(it.old_line).chain(cleared.copied()).any(reaches) {
            return;
        }
        let heard = (now, Interval { earliest: time, latest: time });
        let known = it.lines_ahead.entry(from).or_insert(heard);
        if known.0 > now || !reaches(*known) {
            *known = heard;
        }
        it.must_recover |= now - known.0 > VERDICT_WAIT;
        self.reckoning.is_old_line_ahead = true;
    }

    /// A peer tells no old line while its era is in doubt. When it tells one again, our referees get their time anew.
    #[inline]
    pub fn hear_no_old_line(&mut self, from: NodeId) {
        let it = &mut self.referees;
        let cleared_at = it.borne_out_at.max(it.recovered_at);
        if it.lines_ahead.get(&from).is_some_and(|line| Some(line.0) > cleared_at) {
            it.lines_ahead.remove(&from);
        }
    }

    pub(super) fn meet_peers_anew(&mut self) {
        self.referees.met.clear();
    }

    #[inline]
    pub(super) fn watch_masters(&mut self, reading: Reading) {
        let (now, heard) = (reading.counter, &mut self.referees.masters_heard);
        let are_heard = reading.interval.is_ok() && now <= reading.run.fresh_until;
        let since = heard.map_or(now, |it| it.0.min(now));
        *heard = are_heard.then_some((since, reading.run.checked_at));
    }

    /// A meeting that the referees have borne out stays so while they are asked anew.
    #[inline]
    pub fn note_unopposed(&mut self, at: Option<Monotonic>, are_new: bool) {
        let it = &mut self.referees;
        it.answered_in_vain_at = at.filter(|_| are_new);
        let at = if are_new { at.min(it.unopposed_at) } else { at };
        let earlier = std::mem::replace(&mut it.unopposed_at, at);
        if at < earlier {
            for met in it.met.values_mut() {
                met.open_since.take_if(|it| Some(*it) <= earlier);
            }
        }
    }

    /// Referees that are new to us cannot say whether we were put back before they came. A peer that we had
    /// met can: its frames would then be from our future, or would tell of a step.
    #[inline]
    pub fn hear_from_the_met(&mut self, from: Endpoint, header: &Header) {
        let (now, it) = (self.counter(), &self.referees);
        let is_lately = |at| (Span::ZERO..timing::TICK).contains(&(now - at));
        if !it.heard_from_the_met_at.is_some_and(is_lately)
            // A lane that has recovered meets any peer, and the node's other lanes may not have.
            && it.recovered_at.is_none()
            // A later boot is the same peer only if its greeting has named the same mark.
            && (Some(self.links.boot_heard_at(from)) <= it.unopposed_at
                || self.links.boot_of(from) == header.from_boot)
            && self.links.has_sent(from, header.heard)
            && self.is_other_machine(from.node)
            && !self.is_frame_ahead()
            && self.has_met_sender(from.node)
        {
            self.referees.heard_from_the_met_at = Some(now);
            self.referees.verdict = Some(OnNewReferees::AcceptedAt(now));
        }
    }

    pub fn has_met_sender(&mut self, from: NodeId) -> bool {
        let late = if self.is_frame_late() { self.age_of_frame() } else { Some(Span::ZERO) };
        self.reckoning.frame_left.is_some() && late.is_some_and(|it| !self.is_stranger(from, it))
    }

    /// A peer with a new mark id may be on a lower line than when we met it.
    pub fn hear_of_step(&mut self, from: NodeId, id: u32) {
        if self.referees.mark_ids.insert(from, id) != Some(id) {
            self.referees.met.remove(&from);
        }
    }

    /// From a greeting. With no earlier id to compare, any meeting since that boot was first heard will do.
    pub fn hear_mark_id(&mut self, from: Endpoint, id: u32) {
        let heard_at = self.links.boot_heard_at(from);
        let since = heard_at.max(self.counter() - VERDICT_WAIT);
        let it = &mut self.referees;
        if let Entry::Vacant(unknown) = it.mark_ids.entry(from.node) {
            unknown.insert(id);
            if let Some(met) = it.met.get_mut(&from.node).filter(|met| met.began_at < heard_at) {
                met.open_since = met.open_since.max(Some(since));
            }
        }
        self.hear_of_step(from.node, id);
        if !self.is_frame_late() {
            self.meet(from.node);
        }
    }

    /// For a frame that is on time. Its sender is on our line, unless we have been put back.
    #[inline]
    pub fn meet(&mut self, from: NodeId) {
        self.reckoning.is_old_line_ahead |= self.is_stranger(from, Span::ZERO);
    }

    /// Whether the referees are yet to bear us out, since that peer's frames first came so little `late`.
    /// A peer on a lower line seems late, and a restore makes it less so.
    #[inline]
    pub fn is_stranger(&mut self, from: NodeId, late: Span) -> bool {
        let is_kept = self.referees.are_known && self.keeps(Safeguard::Meeting);
        let Some(left) = self.reckoning.frame_left.filter(|_| is_kept) else { return false };
        let (is_vague, now, it) = (self.is_frame_vague(), self.counter(), &mut self.referees);
        let lead = (left.earliest - Timestamp::ZERO) - (now - Monotonic::ZERO);
        let met = it.met.entry(from).or_insert(Meeting {
            least: late,
            open_since: Some(now),
            began_at: now,
            lead: (lead, now),
            leapt_at: None,
        });
        met.follow(lead, now);
        let Meeting { least, open_since: met_at, leapt_at, .. } = met;
        if *least - late > timing::LOST_TIME_MAX {
            (*least, *met_at) = (late, Some(now));
        }
        // The replicas are then waiting for the referees anyway, and must keep their proofs.
        let is_in_doubt =
            self.config.former.is_some_and(|it| !it.is_borne_out) || !self.reckoning.has_told_time;
        let cleared_at = it.unopposed_at.max(it.recovered_at);
        met_at.take_if(|at| is_in_doubt || Some(*at) <= cleared_at);
        leapt_at.take_if(|at| is_in_doubt || Some(*at) <= cleared_at);
        // This wait ends when both clocks tell the time again, so nothing is given up for it.
        let Some(at) = *met_at else { return is_vague && leapt_at.is_some() };
        // The counter may have jumped back.
        *met_at = Some(at.min(now));
        it.must_recover |= it.have_had_their_chance(at);
        if it.answered_in_vain_at > Some(at + VERDICT_WAIT) {
            it.verdict.get_or_insert(OnNewReferees::InVain);
        }
        true
    }

    /// Once, if a peer's old line has been ahead of ours for too long.
    pub fn gives_up_on_referees(&mut self) -> Option<EraChange> {
        std::mem::take(&mut self.referees.must_recover).then(|| {
            self.referees.recovered_at = Some(self.counter());
            self.go_by_the_disk_again();
            self.census = Default::default();
            self.links.break_after(UNDONE_AT_A_GUESS);
            EraChange { is_new: true, carried: [None; 2] }
        })
    }

    /// After the breaks with which a turn may begin. They drop what has yet to leave, and the step that
    /// causes one also makes the mark ask at once.
    #[inline]
    pub fn ask_referees(&mut self) {
        for (node, question) in std::mem::take(&mut self.referees.questions) {
            self.send(Endpoint { node, lane: 0 }, Message::CounterQuestion(question));
        }
    }

    pub fn tell_counter(&mut self, from: Endpoint, question: CounterQuestion) {
        let Referees { tallies, unsaved, .. } = &mut self.referees;
        let heard = tallies.entry(from.node).or_insert(HeardTally::new(question.tally));
        heard.hear(question.tally);
        unsaved.insert(from.node, *heard);
        let answer = CounterAnswer {
            question: CounterQuestion { tally: heard.highest, ..question },
            first_count: heard.first_count,
            counter: self.counter(),
            time: self.reckoning.at(self.counter()).map_or(Timestamp::ZERO, |it| it.earliest),
        };
        self.send(from, Message::CounterAnswer(answer));
    }

    pub fn hear_counter(&mut self, from: NodeId, answer: CounterAnswer) {
        self.counters.counters_heard += 1;
        if self.referees.answers.len() < ANSWERS_MAX {
            self.referees.answers.push((from, answer));
        }
    }
}
