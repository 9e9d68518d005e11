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
//! - One that agrees must be a *sponsor*, unless even the retired all agree. That is a node whose memory is sound, or
//!   that has heard a group's, since a replica has recovered. A [newcomer](super::newcomers) is none.
//!
//! The first two are waived if two machines have seen no step since their line last had support.
//! An operator's release makes a memory sound, unless the masters know better. A write-off gives up what the lost remember.
//!
//! Soon after a run begins the sources may still be apart, by a step that hides in a slow answer. A lane
//! that joins on such answers has a *doubt*, which is how far the other lines may be from its own. It waits
//! that much longer before each stamp and each reply, until it would also join on answers that hide nothing.
//!
//! The second rule needs both machines to remember an answer after a restart. So a lane stamps and
//! witnesses only what its node's saved proof covers, or those of two other machines if its disk lags.
//! That rule does not wait for a retired node, so such a node's disk counts for nothing. And whenever its masters have
//! been silent it joins again, since a whole line may have come and gone meanwhile (`models/retired.pml`).
//!
//! Known gap: two machines that are wrong alike still bear each other out. The one that the second
//! rule leaves behind counts as wrong until it hears its masters.

use std::collections::{BTreeMap, BTreeSet};

use meridian_links::Peers;
use meridian_links::relay::DIRECT_PEERS_MAX;
use meridian_model::{Endpoint, NodeId, Topology};
use meridian_protocol::ports::{CaughtUp, Config, ProvedPast, Reading, Safeguard, SavedTimeTrust};
use meridian_protocol::wire::{ClockAnswer, ClockQuestion, Message, Sequence, Support};
use meridian_protocol::{Turn, timing};
use meridian_time::{ClockRefusal, Interval, Monotonic, Run, Span, Timestamp};

use super::TimeOrder;
use super::newcomers::{Newcomers, Report, last_founding_epoch};
use super::support::{
    Epochs, Supporters, are_two_machines, is_quorum, is_support, usual_supporters, was_support,
};

/// In a large cluster only so many nodes ask all others. The rest join by two that have joined.
const ANCHORS: usize = 6;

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
    is_sponsor: bool,
    has_seen_no_step: bool,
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
    /// When we were first past our pause and above our minimum timestamp in this run.
    settled_at: Option<Monotonic>,
    has_joined: bool,
    doubt: Span,
    supporters: Supporters,
    epochs: Epochs,
    newcomers: Newcomers,
    /// As in [`ProvedPast::mark_id`] and [`ProvedPast::epoch`].
    joined_in: u32,
    joined_with: u32,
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
    given_up: BTreeSet<NodeId>,
    /// When to ask the nodes that keep a file open, and since when we have done so with the present one.
    close_at: Monotonic,
    closing_since: (u32, Monotonic),
    /// If we were sure in this run when our support lapsed: the file that was then established.
    /// A line may have begun by that one since, whatever is established by now.
    lapsed_in: Option<u32>,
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

    fn leave(&mut self) {
        (self.has_joined, self.doubt, self.asking_since) = (false, Span::ZERO, None);
        self.heard.clear();
    }
}

impl TimeOrder {
    /// Makes this turn's reading a refusal unless we have joined in its run.
    #[inline]
    pub(super) fn watch_run(&mut self, turn: &mut Turn, reading: Reading) {
        let joining = &mut self.joining;
        if reading.run.number != joining.run.number {
            if joining.settled_at.is_some() {
                // We may have been put back to a snapshot, from before any number of nodes were added.
                joining.newcomers.stop_reporting();
            }
            (joining.run_began, joining.settled_at) = (turn.now, None);
            (joining.supporters, joining.lapsed_in) = (Supporters::default(), None);
            joining.newcomers.forget_reports();
            joining.leave();
            joining.deaf_at = joining.deaf_at.min(reading.counter);
            // We speak for the node's other lanes too, which may have answered from further on.
            self.past.raise(joining.saved);
        }
        let was_deaf = reading.counter >= joining.run.fresh_until;
        if was_deaf {
            (joining.deaf_at, joining.was_deaf_since_joining) = (reading.counter, true);
        }
        joining.run = reading.run;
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
        self.joining.clock = self.clock.ok();
        if self.joining.settled_at.is_none() && self.settled_reading(turn).is_some() {
            self.joining.settled_at = Some(turn.now);
        }
        let has_support = self.joining.supporters.keep_joined(reading.counter);
        if self.joining.has_joined && (may_have_missed_a_line || !has_support) {
            turn.counters.support_lost += 1;
            if self.joining.is_sure() {
                self.joining.lapsed_in = Some(self.joining.epochs.established());
            }
            self.joining.leave();
        }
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

    fn note_closed_before(&mut self, turn: &Turn, epoch: u32) {
        let epoch = epoch.min(turn.config.topology.epoch);
        self.joining.joined_with = self.joining.joined_with.max(epoch);
    }

    #[inline]
    fn has_open_files(&self, turn: &Turn) -> bool {
        self.joining.has_joined && self.joining.joined_with < turn.config.topology.epoch
    }

    /// Closes the files that it can, oldest first. Returns the nodes that may be serving by the next: some have been
    /// retired without knowing it, so the present file would let a line begin without them.
    fn close_files(&mut self, turn: &Turn) -> BTreeSet<NodeId> {
        if !self.has_open_files(turn) {
            return BTreeSet::new();
        }
        for epoch in last_files(&turn.config.topology, self.joining.joined_with) {
            let Joining { epochs, given_up, .. } = &self.joining;
            let (topology, me) = (&turn.config.topology, turn.config.me.node);
            let listed = (0..).zip(&topology.nodes).filter(|it| it.1.is_active_in(epoch));
            let may_use_it =
                |it: &_| *it != me && epochs.of(*it) <= epoch && !given_up.contains(it);
            let behind: BTreeSet<_> = listed.map(|it| it.0).filter(may_use_it).collect();
            if behind.iter().any(|&it| turn.is_retired(it))
                && self.span_two_machines(turn, &self.may_be_let_in(turn, epoch, &behind))
                && was_support(topology, epoch, |it| behind.contains(&it))
            {
                return behind;
            }
            self.joining.joined_with = epoch + 1;
        }
        self.joining.joined_with = turn.config.topology.epoch;
        BTreeSet::new()
    }

    /// Leaves out the newcomers that none of the others has met, such as a successor that is yet to be started.
    fn may_be_let_in(
        &self,
        turn: &Turn,
        epoch: u32,
        behind: &BTreeSet<NodeId>,
    ) -> BTreeSet<NodeId> {
        let (Config { topology, me, .. }, joining) = (&turn.config, &self.joining);
        let listed = (0..).zip(&topology.nodes).filter(|it| it.1.is_active_in(epoch));
        let others = listed.map(|it| it.0).filter(|it| *it != me.node && !behind.contains(it));
        let others: Vec<_> = others.collect();
        // A newcomer and one machine can begin a line without us alone.
        let can_tell = me.lane == 0 && others.iter().any(|&it| turn.is_other_machine(it));
        let mut unmet = if can_tell { joining.newcomers.unmet(topology) } else { vec![] };
        unmet.retain(|&node| {
            others.iter().all(|&it| joining.newcomers.is_unmet_by(it, epoch, node))
        });
        behind.iter().copied().filter(|it| !unmet.contains(it)).collect()
    }

    /// In a large cluster the anchors ask, and the rest learn from each other's answers which files are closed.
    #[cold]
    fn ask_those_behind(&mut self, turn: &Turn, peers: &mut Peers) {
        if self.joining.closing_since.0 != turn.config.topology.epoch {
            self.joining.closing_since = (turn.config.topology.epoch, turn.now);
        }
        let lasted = turn.now - self.joining.closing_since.1;
        self.joining.close_at = turn.now + lasted.clamp(timing::TICK, timing::ASKING_GAP_MAX);
        let (behind, topology, me) =
            (self.close_files(turn), turn.config.topology.clone(), turn.config.me);
        let asks =
            topology.nodes.len() <= DIRECT_PEERS_MAX + 1 || anchors(&topology).contains(&me.node);
        let Some(asker) = self.settled_reading(turn).filter(|_| asks) else { return };
        let (run, asked_at) = (self.run_id(peers), turn.counter());
        for node in behind {
            let to = Endpoint { node, lane: me.lane % topology.nodes[usize::from(node)].lanes };
            let question = ClockQuestion { run, asked_at, asker, is_urgent: false };
            peers.send(to, Message::ClockQuestion(question));
        }
    }

    #[inline]
    fn needs_joining(&self, turn: &Turn) -> bool {
        self.needs_second_clock(turn) && turn.keeps(Safeguard::Joining)
    }

    #[inline]
    fn has_joined(&self, turn: &Turn) -> bool {
        self.joining.has_joined || !self.needs_joining(turn)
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

    /// How much longer each stamp and each reply must wait. It is zero but for some seconds after joining.
    #[inline]
    pub fn clock_doubt(&self) -> Span {
        self.joining.doubt
    }

    fn is_fresh(&self, turn: &Turn) -> bool {
        turn.counter() < self.joining.run.fresh_until
    }

    fn is_newcomer(&self, turn: &Turn) -> bool {
        let (topology, me) = (&turn.config.topology, turn.config.me.node);
        !self.joining.newcomers.has_past
            && self.joining.saved == Timestamp::ZERO
            && topology.nodes[usize::from(me)].joined > last_founding_epoch(topology)
            && self.needs_joining(turn)
    }

    /// By the mark, so that a held or damaged replica does not make a step or a restart stop other groups.
    fn has_lost_nothing_since_joining(&self, turn: &Turn) -> bool {
        self.joining.joined_in == turn.config.mark_id
    }

    pub fn memory(&self, turn: &Turn) -> SavedTimeTrust {
        if self.has_lost_nothing_since_joining(turn) || !self.needs_joining(turn) {
            SavedTimeTrust::Sound
        } else if self.is_caught_up(turn) && self.is_past_what_it_heard() {
            SavedTimeTrust::Refreshed
        } else if self.joining.newcomers.has_past || self.joining.is_formatted {
            SavedTimeTrust::Doubted
        } else {
            SavedTimeTrust::Blank
        }
    }

    fn is_sponsor(&self, turn: &Turn) -> bool {
        (self.memory(turn) == SavedTimeTrust::Sound || self.is_past_what_it_heard())
            && !self.is_newcomer(turn)
    }

    /// Answers may have gone beyond the proof that we caught up with. That does not raise our minimum timestamp, if it came
    /// after our wait and was not ahead of our clock.
    fn is_past_what_it_heard(&self) -> bool {
        let both = self.caught_up().zip(self.joining.clock);
        both.is_some_and(|(it, own)| own.latest >= it.proved + timing::UNPROVED_MAX)
    }

    #[inline]
    pub fn caught_up(&self) -> Option<CaughtUp> {
        self.joining.caught_up
    }

    #[inline]
    pub fn is_caught_up(&self, turn: &Turn) -> bool {
        self.caught_up().is_some_and(|it| it.with_all == Some(turn.config.topology.epoch))
    }

    pub fn note_caught_up(&mut self, turn: &Turn, sibling: CaughtUp) {
        if !self.is_caught_up(turn) {
            let offered = self.joining.offered.filter(|it| it.with_all > sibling.with_all);
            self.joining.offered = offered.or(Some(sibling));
        }
    }

    fn catch_up(&mut self, turn: &Turn, new: CaughtUp) {
        let is_news = self.caught_up().is_none_or(|it| new.with_all > it.with_all);
        if is_news && new.with_all <= Some(turn.config.topology.epoch) {
            self.past.raise(new.proved);
            self.joining.caught_up = Some(new);
        }
    }

    /// `heard` is the last of our frames that it had taken.
    #[inline]
    pub(super) fn note_proof_from(
        &mut self,
        turn: &Turn,
        peers: &Peers,
        from: NodeId,
        heard: Sequence,
    ) {
        if !self.is_caught_up(turn) && peers.links.has_sent(heard) {
            self.note_told_by(from);
        }
    }

    pub fn note_told_by(&mut self, node: NodeId) {
        self.joining.told_by.insert(node);
    }

    /// A replica recovers by the frames of a good disk, and each frame has its sender's proof.
    pub fn watch_memory(&mut self, turn: &Turn, is_formatted: bool, has_recovered: bool) {
        if let Some(offered) = self.joining.offered.take() {
            self.catch_up(turn, offered);
        }
        let (Config { me, topology, .. }, is_sound) =
            (&turn.config, self.memory(turn) == SavedTimeTrust::Sound);
        let joining = &mut self.joining;
        joining.is_formatted = is_formatted;
        if is_sound || has_recovered || joining.caught_up.is_some() {
            let mut needed = (0..).zip(&topology.nodes);
            let has_heard_all = needed.all(|(node, it)| {
                node == me.node
                    || joining.told_by.contains(&node)
                    || it.retired_in.is_some_and(|at| at <= joining.joined_with)
            });
            let with_all = (is_sound || has_heard_all).then_some(topology.epoch);
            self.catch_up(turn, CaughtUp { proved: self.past.proved(), with_all });
        }
    }

    fn has_kept_line(&self) -> bool {
        self.joining.is_sure() || self.joining.lapsed_in.is_some()
    }

    fn has_seen_no_step(&self) -> bool {
        self.has_kept_line() && self.joining.supporters.have_agreed_since(self.joining.deaf_at)
    }

    pub fn handle_clock_command(&mut self, turn: &Turn, mark_id: u32, lost: Vec<NodeId>) {
        if mark_id != turn.config.mark_id {
            return;
        }
        if lost.is_empty() && turn.rollback_evidence.reason_to_refuse_release().is_none() {
            self.joining.joined_in = mark_id;
        }
        self.joining.given_up.extend(&lost);
        self.joining.written_off.extend(lost);
        self.close_files(turn);
    }

    /// A newcomer saves none, since a proof on its disk says that it has been let in.
    pub fn proof_to_save(&self, turn: &Turn) -> ProvedPast {
        let Joining { joined_in: mark_id, joined_with: epoch, .. } = self.joining;
        let proof = ProvedPast { mark_id, epoch, ..self.past.proof() };
        if self.is_newcomer(turn) { ProvedPast { time: Timestamp::ZERO, ..proof } } else { proof }
    }

    pub fn recall_past(&mut self, saved: ProvedPast, counter: Monotonic) {
        self.past.recall(saved, counter);
        (self.joining.joined_in, self.joining.joined_with) = (saved.mark_id, saved.epoch);
        self.joining.newcomers.has_past = saved.time > Timestamp::ZERO;
    }

    #[inline]
    pub fn note_saved_past(&mut self, turn: &Turn, saved: Timestamp) {
        self.joining.saved = saved;
        if !turn.is_retired(turn.config.me.node) {
            self.joining.remembered = self.joining.remembered.max(saved);
        }
    }

    /// Whether a stamp from this reading would be below the minimum timestamp after a restart, whoever then takes part.
    #[inline]
    pub fn is_remembered(&self, turn: &Turn, own: Interval) -> bool {
        let remembered = self.joining.remembered;
        own.latest <= remembered + timing::UNSAVED_MAX
            && remembered >= self.past.leapt_past()
            && self.joining.supporters.cover_stamps(turn.counter())
            || !self.needs_joining(turn)
    }

    /// Sends the questions that are due. Returns how long the lane may sleep.
    #[inline]
    pub fn ask_to_join(&mut self, turn: &Turn, peers: &mut Peers) -> Span {
        if self.has_open_files(turn) && turn.now >= self.joining.close_at {
            self.ask_those_behind(turn, peers);
        }
        let Joining { supporters, epochs, doubt, .. } = &self.joining;
        // The nodes that can establish a new file may be stopped as soon as their groups have moved.
        let is_file_new = epochs.established() < turn.config.topology.epoch;
        let has_need = self.is_held_up(turn)
            || supporters.are_due(turn.counter())
            || *doubt > Span::ZERO
            || is_file_new;
        if !has_need || !self.needs_joining(turn) {
            self.joining.asking_since = None;
            return Span::MAX;
        }
        let is_due = turn.now >= self.joining.ask_at;
        match (self.settled_reading(turn), self.joining.clock) {
            (Some(own), _) if is_due || self.joining.asking_since.is_none() => {
                self.send_questions(turn, peers, own)
            }
            (None, Some(own)) if is_due && self.is_used_time(turn, own.latest, own) => {
                // Their frames are the votes that end the wait of a counter that has jumped.
                self.joining.ask_at = turn.now + timing::ASKING_GAP;
                // Other lanes may have joined, and their proofs raise our minimum timestamp. Ours may all be waiting for us.
                self.joining.strangers_asked += 1;
                for to in self.joining.witnesses.clone() {
                    let lanes = turn.config.topology.nodes[usize::from(to.node)].lanes;
                    let other = (self.joining.strangers_asked % usize::from(lanes)) as u16;
                    for lane in BTreeSet::from([to.lane, other]) {
                        peers.send(Endpoint { lane, ..to }, Message::Ping);
                    }
                }
            }
            (None, _) => return Span::MAX,
            _ => {}
        }
        self.joining.ask_at - turn.now
    }

    /// Whether stamps wait for answers, or soon will.
    #[inline]
    fn is_held_up(&self, turn: &Turn) -> bool {
        let Joining { has_joined, remembered, supporters, .. } = &self.joining;
        // An idle retired lane may hear no proofs, since its witnesses may be yet to start.
        let clock = self.joining.clock.filter(|_| turn.is_retired(turn.config.me.node));
        !has_joined
            || clock.map_or(self.past.proved(), |it| it.earliest)
                > *remembered + timing::SAVING_LATE
            || !supporters.cover_stamps(turn.counter())
    }

    #[cold]
    fn send_questions(&mut self, turn: &Turn, peers: &mut Peers, own: Interval) {
        let (topology, me) = (turn.config.topology.clone(), turn.config.me);
        let lasted = turn.now - *self.joining.asking_since.get_or_insert(turn.now);
        let is_large = topology.nodes.len() > DIRECT_PEERS_MAX + 1;
        let is_held_up = self.is_held_up(turn);
        self.joining.ask_at = turn.now
            + match (is_held_up, is_large) {
                (true, false) if lasted < timing::ANSWERS_KEPT => timing::TICK,
                (true, _) => timing::ASKING_GAP + peers.links.lags.backoff(),
                (false, false) => timing::JOINING_ROUND,
                (false, true) => timing::ASKING_GAP_MAX,
            };

        // Only first lanes can tell a retired node of newcomers, and that includes its own.
        let is_retired = turn.is_retired(me.node);
        let mut asked = BTreeMap::new();
        if is_held_up || self.joining.doubt > Span::ZERO || lasted >= timing::ASKING_GAP_MAX {
            let lane = if is_retired { 0 } else { me.lane };
            let lane_of = |node: NodeId| lane % topology.nodes[usize::from(node)].lanes;
            let nodes = self.whom_to_ask(turn, is_large, lasted).into_iter();
            asked.extend(nodes.map(|node| (node, Endpoint { node, lane: lane_of(node) })));
        }
        if self.joining.has_joined {
            for to in usual_supporters(&topology, me) {
                asked.entry(to.node).or_insert(to);
            }
        }
        let (run, asked_at) = (self.run_id(peers), turn.counter());
        for to in asked.into_values().filter(|to| to.node != me.node || is_retired) {
            // An urgent frame makes its link a direct one for seconds, which costs packets.
            let is_urgent =
                is_held_up && self.joining.witnesses.iter().any(|it| it.node == to.node);
            let question = ClockQuestion { run, asked_at, asker: own, is_urgent };
            peers.send(to, Message::ClockQuestion(question));
        }
    }

    fn whom_to_ask(&mut self, turn: &Turn, is_large: bool, lasted: Span) -> BTreeSet<NodeId> {
        let (topology, me) = (&turn.config.topology, turn.config.me.node);
        let anchors = if is_large { anchors(topology) } else { vec![] };
        let mut nodes: BTreeSet<_> = self.joining.witnesses.iter().map(|it| it.node).collect();
        if anchors.len() < ANCHORS || anchors.contains(&me) && !self.joining.is_sure() {
            nodes.extend(0..topology.nodes.len() as NodeId);
        } else if lasted >= timing::JOINING_ROUND {
            self.joining.strangers_asked += 1;
            let stranger = usize::from(me) + self.joining.strangers_asked;
            nodes.extend(anchors.into_iter().chain([(stranger % topology.nodes.len()) as NodeId]));
        }
        nodes
    }

    /// An answer to an earlier run, or to an earlier boot, has another.
    fn run_id(&self, peers: &Peers) -> u64 {
        peers.links.boot().wrapping_add(self.joining.run.number)
    }

    pub fn answer_clock_question(
        &mut self,
        turn: &Turn,
        peers: &mut Peers,
        from: Endpoint,
        question: ClockQuestion,
    ) {
        let reading = self.settled_reading(turn);
        self.joining.written_off.remove(&from.node);
        self.joining.given_up.remove(&from.node);
        let is_first = turn.config.me.lane == 0;
        if is_first && reading.is_some() {
            self.joining.newcomers.meet(from.node);
        }
        let tells_unmet = is_first && (turn.is_retired(from.node) || self.has_open_files(turn));
        let answer = ClockAnswer {
            question,
            reading,
            has_joined: self.has_joined(turn) && reading.is_some(),
            has_kept_line: self.has_kept_line(),
            memory: self.memory(turn),
            is_sponsor: self.is_sponsor(turn),
            has_seen_no_step: self.has_seen_no_step(),
            joined_with: self.joining.joined_with,
            written_off: self.joining.written_off.iter().copied().collect(),
            is_fresh: self.is_fresh(turn),
            doubt: self.joining.doubt,
            support: self.joining.supporters.support(),
            settled_for: self.settled_for(turn),
            epoch: turn.config.topology.epoch,
            established: self.joining.epochs.established(),
            unmet: tells_unmet.then(|| self.joining.newcomers.unmet(&turn.config.topology)),
            saved: self.joining.saved,
        };
        if reading.is_some() && turn.is_other_machine(from.node) {
            // It may join on this answer. The proofs that it then makes must not raise our minimum timestamp.
            self.past.end_wait();
        }
        peers.send(from, Message::ClockAnswer(Box::new(answer)));
    }

    pub fn hear_clock_answer(
        &mut self,
        turn: &mut Turn,
        peers: &Peers,
        from: NodeId,
        answer: &ClockAnswer,
    ) {
        let ClockQuestion { run, asked_at, .. } = answer.question;
        if run != self.run_id(peers) || usize::from(from) >= turn.config.topology.nodes.len() {
            return;
        }
        self.joining.written_off.remove(&from);
        self.joining.given_up.remove(&from);
        if let Some(machine) = turn.other_machine(from).filter(|_| !turn.is_retired(from)) {
            self.hear_saved(turn, machine, answer.saved);
        }
        let has_newer_file = answer.epoch > self.joining.epochs.of(from);
        self.joining.epochs.hear(&turn.config.topology, turn.config.me.node, from, answer);
        if self.joining.has_joined && answer.has_joined {
            self.note_closed_before(turn, answer.joined_with);
        }
        let is_outdated = self.may_have_missed_a_line(turn) && asked_at < self.joining.deaf_at;
        let Some(own) = self.settled_reading(turn).filter(|_| !is_outdated) else { return };
        self.hear_support(turn, from, own, answer);
        if has_newer_file {
            self.close_files(turn);
        }
        let is_overtaken = self.joining.heard.get(&from).is_some_and(|it| it.asked_at > asked_at);
        if self.joining.is_sure() || is_overtaken || from == turn.config.me.node {
            return;
        }
        let heard = Heard {
            asked_at,
            hidden: self.hidden_by(turn, own, answer),
            has_joined: answer.has_joined,
            has_kept_line: answer.has_kept_line,
            memory: answer.memory,
            saved: answer.saved,
            is_sponsor: answer.is_sponsor,
            has_seen_no_step: answer.has_seen_no_step,
            joined_with: answer.joined_with,
            written_off: answer.written_off.clone(),
            doubt: answer.doubt,
            support: answer.support,
            settled_for: answer.settled_for,
            epoch: answer.epoch,
            knows_more: answer.epoch > turn.config.topology.epoch,
        };
        self.joining.heard.insert(from, heard);
        let Some(doubt) = self.agreed_within(turn, own) else { return };
        if self.joining.has_joined {
            self.joining.doubt = self.joining.doubt.min(doubt);
        } else if self.count_support(turn, own) {
            let newest = self.joining.epochs.newest();
            self.joining.newcomers.join(newest);
            (self.joining.has_joined, self.joining.doubt) = (true, doubt);
            self.joining.was_deaf_since_joining = false;
            (self.joining.asking_since, self.joining.joined_in) = (None, turn.config.mark_id);
            self.past.end_wait();
            (self.clock, self.clock_well_at) = (Ok(own), turn.now);
            let agreed = self.joining.agreed(timing::ANSWERS_KEPT, turn.counter());
            self.note_closed_before(turn, self.first_open_file(&agreed));
            self.close_files(turn);
        }
    }

    /// Support may be slow, as on an overloaded link, but not for a clock that could have missed a step.
    fn hear_support(&mut self, turn: &Turn, from: NodeId, own: Interval, answer: &ClockAnswer) {
        let is_slow = turn.counter() - answer.question.asked_at > timing::JOINING_ROUND;
        let theirs = answer.reading_if_alike(own).filter(|_| !is_slow || self.is_fresh(turn));
        let Some(theirs) = theirs else { return };
        let (agreed, counter) = (theirs.earliest.min(own.earliest), turn.counter());
        let support = Support { agreed, saved: answer.saved }.up_to(agreed);
        if self.is_newcomer(turn) {
            // We may have counted as having saved that.
            self.past.raise(support.saved);
        }
        if let Some(unmet) = &answer.unmet {
            let unmet = unmet.iter().copied().collect();
            self.hear_of_newcomers(turn, from, Report { epoch: answer.epoch, unmet, support });
        }
        let supporters = &mut self.joining.supporters;
        supporters.hear(from, support);
        let was_due = supporters.are_due(counter);
        supporters.adopt(answer.support.up_to(agreed), own, counter);
        if was_due && self.joining.has_joined {
            self.count_support(turn, own);
        }
        let serve = self.joining.has_joined && answer.has_joined && turn.is_other_machine(from);
        if serve && !self.joining.supporters.are_due(counter) {
            self.joining.written_off.clear();
        }
    }

    fn hear_of_newcomers(&mut self, turn: &Turn, from: NodeId, report: Report) {
        let topology = &turn.config.topology;
        self.joining.newcomers.hear(from, report);
        let found = self.joining.newcomers.unmet_by_all(topology);
        let Some((unmet, support)) = found.filter(|_| turn.is_retired(turn.config.me.node)) else {
            return;
        };
        // Every sponsor has our file.
        self.joining.epochs.establish(topology.epoch);
        for node in unmet {
            self.joining.supporters.hear(node, support);
            if let Some(machine) = turn.other_machine(node).filter(|_| !turn.is_retired(node)) {
                self.hear_saved(turn, machine, support.saved);
            }
        }
    }

    /// Returns whether it keeps us joined.
    fn count_support(&mut self, turn: &Turn, own: Interval) -> bool {
        let counter = turn.counter();
        let Joining { supporters, epochs, saved, .. } = &mut self.joining;
        let ours = Support { agreed: own.earliest, saved: *saved };
        supporters.hear(turn.config.me.node, ours.up_to(own.earliest));
        let support = supporters.count(&turn.config.topology, epochs.established());
        supporters.adopt(support, own, counter);
        supporters.keep_joined(counter)
    }

    fn hear_saved(&mut self, turn: &Turn, machine: u32, saved: Timestamp) {
        let (joining, nodes) = (&mut self.joining, &turn.config.topology.nodes);
        let known = joining.saved_by.entry(machine).or_default();
        *known = saved.max(*known);
        let others = joining.saved_by.iter().filter(|it| *it.0 != machine).map(|it| *it.1);
        // One is enough if no line begins without it: there is no third machine, or all others are retired.
        let mine = nodes[usize::from(turn.config.me.node)].machine;
        let are_two = nodes.iter().all(|it| it.machine == mine || it.machine == machine);
        let is_needed = are_two || nodes.iter().all(|it| it.retired || it.machine == machine);
        let second = if is_needed { saved } else { others.max().unwrap_or_default() };
        joining.remembered = joining.remembered.max(saved.min(second));
    }

    /// A slow answer passes the check across a step that is smaller than its round trip. If we have seen
    /// such a step, it counts only when its sender, if it hears its masters, must have followed that step too.
    /// Until then it leaves a doubt in any case, since we may have been down during one.
    ///
    /// A quick answer always counts. It leaves no doubt if it took less than the width of our interval.
    /// To share our masters is not enough: the sender may still go by their answers from before the step.
    fn hidden_by(&self, turn: &Turn, own: Interval, answer: &ClockAnswer) -> Option<Span> {
        let (asked, run) = (answer.question.asker, self.joining.run);
        let theirs = answer.reading_if_alike(own)?;
        let took = turn.counter() - answer.question.asked_at;
        let are_fresh = answer.is_fresh && self.is_fresh(turn);
        let has_lasted = turn.now - took - self.joining.run_began >= run.apart;
        let is_quick = took <= timing::QUICK_ANSWER;
        if is_quick && took <= own.width() || are_fresh && has_lasted {
            return Some(Span::ZERO);
        }
        let could_hide = (own.latest - asked.earliest) + theirs.width();
        let step = if run.step == Span::MAX { timing::JOINING_ROUND } else { run.step };
        let hidden = (theirs.latest - asked.earliest).max(own.latest - theirs.earliest);
        (is_quick || are_fresh && could_hide < step).then_some(hidden)
    }

    /// The least doubt that any of the rules leaves, if one is met.
    fn agreed_within(&mut self, turn: &mut Turn, own: Interval) -> Option<Span> {
        // Only first lanes keep count of whom they have let in.
        if self.is_newcomer(turn) && turn.config.me.lane != 0 {
            return None;
        }
        let recent = self.joining.within(timing::ANSWERS_KEPT, turn.counter());
        let serving: Vec<_> = recent
            .filter(|it| it.1.has_joined && it.1.support.keeps_joined(own))
            .filter_map(|(node, heard)| Some((heard, turn.other_machine(node)?)))
            .collect();
        let doubt_of = |it: &Heard| Some(it.hidden? + it.doubt.clamp(Span::ZERO, timing::LAG_MAX));
        let by_two =
            second_least(serving.iter().filter_map(|it| Some((doubt_of(it.0)?, it.1))).collect());
        if by_two.is_none() && are_two_machines(serving.iter().map(|it| it.1)) {
            self.joining.opposed_at = turn.now;
        }
        let by_all = self.all_but_one_agree_within(turn);
        let by_majority = self.has_quorum_outlasted_others(turn).then_some(Span::ZERO);
        let again = self.has_support_kept_line(turn).then_some(Span::ZERO);
        let doubt = [by_two, by_all, by_majority, again].into_iter().flatten().min()?;
        *match (by_two, by_all, by_majority) {
            (Some(_), ..) => &mut turn.counters.joined_by_two,
            (_, Some(_), _) => &mut turn.counters.joined_by_all,
            (.., Some(_)) => &mut turn.counters.joined_by_majority,
            _ => &mut turn.counters.joined_again,
        } += u64::from(!self.joining.has_joined);
        Some(doubt)
    }

    /// Whether what it remembers is neither here nor given up.
    fn is_absent(&self, turn: &Turn, agreed: &BTreeSet<NodeId>, node: NodeId) -> bool {
        node != turn.config.me.node
            && !agreed.contains(&node)
            && !self.joining.written_off.contains(&node)
            && !agreed.iter().any(|it| self.joining.heard[it].written_off.contains(&node))
    }

    fn absent(&self, turn: &Turn, agreed: &BTreeSet<NodeId>) -> impl Iterator<Item = NodeId> {
        (0..turn.config.topology.nodes.len() as NodeId)
            .filter(|&it| self.is_absent(turn, agreed, it))
    }

    /// Those of us and `agreed` whose memory is in doubt. One with an older file may not have heard all of ours.
    fn doubted(&self, turn: &Turn, agreed: &BTreeSet<NodeId>) -> impl Iterator<Item = NodeId> {
        let ours = turn.config.topology.epoch;
        let theirs = agreed.iter().map(|it| (*it, &self.joining.heard[it]));
        let all = theirs.map(|(node, it)| (node, it.memory, it.epoch));
        let all = all.chain([(turn.config.me.node, self.memory(turn), ours)]);
        let is_trusted = move |memory, epoch| {
            memory == SavedTimeTrust::Sound || memory == SavedTimeTrust::Refreshed && epoch == ours
        };
        all.filter(move |it| !is_trusted(it.1, it.2)).map(|it| it.0)
    }

    /// If there has been no step, nothing was told above the present time, and nobody need remember it.
    fn needs_memory(&self, turn: &Turn, agreed: &BTreeSet<NodeId>) -> bool {
        let theirs = agreed.iter().copied().filter(|it| self.joining.heard[it].has_seen_no_step);
        let ours = self.has_seen_no_step().then_some(turn.config.me.node);
        !self.span_two_machines(turn, &theirs.chain(ours).collect())
    }

    fn has_sponsor(&self, turn: &Turn, agreed: &BTreeSet<NodeId>) -> bool {
        self.is_sponsor(turn)
            || agreed.iter().any(|it| self.joining.heard[it].is_sponsor)
            || self.absent(turn, agreed).next().is_none()
    }

    /// The nodes that a new line by our file would be without: the missing, and beside those the doubted.
    fn lacking(&self, turn: &Turn, agreed: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let mut lacking: BTreeSet<_> = self.missing(turn, agreed).collect();
        if lacking.iter().any(|&it| self.is_absent(turn, agreed, it))
            && self.needs_memory(turn, agreed)
        {
            lacking.extend(self.doubted(turn, agreed).filter(|&it| !turn.is_retired(it)));
        }
        lacking
    }

    fn first_open_file(&self, agreed: &BTreeSet<NodeId>) -> u32 {
        let theirs = agreed.iter().map(|it| self.joining.heard[it].joined_with);
        theirs.fold(self.joining.joined_with, u32::max)
    }

    /// The same for each earlier file that none of us has closed, with its epoch. To retire a silent node does not
    /// undo what it has told by that file. There are none unless such a node is absent.
    fn lacking_before(
        &self,
        turn: &Turn,
        agreed: &BTreeSet<NodeId>,
    ) -> impl Iterator<Item = (u32, BTreeSet<NodeId>)> {
        let (topology, first) = (&turn.config.topology, self.first_open_file(agreed));
        // A successor saves no time until it has joined, and we may have stopped before we could close any file.
        let is_new = move |node: NodeId| {
            let heard = self.joining.heard.get(&node);
            topology.nodes[usize::from(node)].joined > first
                && heard.map_or(self.joining.saved, |it| it.saved) == Timestamp::ZERO
        };
        last_files(topology, first).into_iter().filter_map(move |epoch| {
            let was_active = |node: &NodeId| topology.nodes[usize::from(*node)].is_active_in(epoch);
            let is_any_drained =
                self.absent(turn, agreed).any(|it| turn.is_retired(it) && was_active(&it))
                    && self.needs_memory(turn, agreed);
            let doubted = || self.doubted(turn, agreed).filter(|&it| !is_new(it));
            let lacking = || self.absent(turn, agreed).chain(doubted()).filter(was_active);
            is_any_drained.then(|| (epoch, lacking().collect()))
        })
    }

    fn span_two_machines(&self, turn: &Turn, nodes: &BTreeSet<NodeId>) -> bool {
        are_two_machines(
            nodes.iter().map(|&it| turn.config.topology.nodes[usize::from(it)].machine),
        )
    }

    fn all_but_one_agree_within(&self, turn: &Turn) -> Option<Span> {
        let agreed = self.joining.agreed(timing::JOINING_ROUND, turn.counter());
        let are_enough = agreed.iter().any(|&node| turn.is_other_machine(node))
            && !self.span_two_machines(turn, &self.lacking(turn, &agreed))
            && !self.lacking_before(turn, &agreed).any(|it| self.span_two_machines(turn, &it.1))
            && self.has_sponsor(turn, &agreed);
        let hidden = agreed.iter().filter_map(|node| self.joining.heard[node].hidden);
        are_enough.then(|| hidden.max()).flatten()
    }

    /// A retired node is missed only if it says that it serves, or if its masters may be yet to step:
    /// nobody in its region agrees, and we have been above our minimum timestamp for less long than sources may be apart.
    fn missing(&self, turn: &Turn, agreed: &BTreeSet<NodeId>) -> impl Iterator<Item = NodeId> {
        let serves = |node| {
            let mut recent = self.joining.within(timing::ANSWERS_KEPT, turn.counter());
            recent.any(|it| it.0 == node && it.1.has_joined)
        };
        let (me, is_early) = (turn.config.me.node, self.settled_for(turn) < self.joining.run.apart);
        let may_lag = move |region| {
            is_early && !agreed.iter().chain([&me]).any(|&it| turn.region_of(it) == Some(region))
        };
        let nodes = (0..).zip(&turn.config.topology.nodes);
        let others = nodes.filter(move |it| it.0 != me && !agreed.contains(&it.0));
        others
            .filter(move |it| !it.1.retired || may_lag(it.1.region) || serves(it.0))
            .map(|it| it.0)
    }

    /// Each counts its own wait, since one that is deaf to a return of the sources to the old line
    /// cannot know whom the others supported meanwhile.
    fn has_quorum_outlasted_others(&self, turn: &Turn) -> bool {
        let Run { holdover, apart, .. } = self.joining.run;
        let wait = (holdover + apart).max(timing::SUPPORT_OUTLASTED);
        if self.settled_for(turn).min(turn.now - self.joining.opposed_at) < wait
            || !self.is_fresh(turn)
        {
            return false;
        }
        let recent = self.joining.within(timing::ANSWERS_KEPT, turn.counter());
        let waited = recent.filter(|it| it.1.counts() && it.1.settled_for >= wait);
        let waited: BTreeSet<_> = waited.map(|it| it.0).collect();
        let (lacking, topology) = (self.lacking(turn, &waited), &turn.config.topology);
        waited.iter().any(|&node| turn.is_other_machine(node))
            && is_quorum(topology, |node| !lacking.contains(&node))
            && !self
                .lacking_before(turn, &waited)
                .any(|it| was_support(topology, it.0, |node| it.1.contains(&node)))
            && self.has_sponsor(turn, &waited)
    }

    /// They must be two machines that are not retired, or the second rule could have done without them.
    fn has_support_kept_line(&self, turn: &Turn) -> bool {
        let Some(established) = self.joining.lapsed_in else { return false };
        let recent = self.joining.within(timing::ANSWERS_KEPT, turn.counter());
        let kept = recent
            .filter(|it| it.1.counts() && it.1.has_kept_line && it.1.hidden == Some(Span::ZERO));
        // A successor that nobody has let in has been on no other line.
        let unmet = self.joining.newcomers.unmet_by_all(&turn.config.topology);
        let unmet = unmet.filter(|_| self.may_have_missed_a_line(turn)).unwrap_or_default().0;
        let kept = kept.map(|it| it.0).chain([turn.config.me.node]).chain(unmet);
        let kept: BTreeSet<_> = kept.filter(|&node| !turn.is_retired(node)).collect();
        self.span_two_machines(turn, &kept)
            && is_support(&turn.config.topology, established, |node| kept.contains(&node))
    }

    /// While only joining keeps the clock from serving: the nodes that have not lately agreed.
    pub fn clock_waits_for(&self, turn: &Turn) -> Option<Vec<NodeId>> {
        (self.clock == Err(ClockRefusal::NotJoined)).then(|| {
            let agreed = self.joining.agreed(timing::ANSWERS_KEPT, turn.counter());
            let before =
                BTreeSet::from_iter(self.lacking_before(turn, &agreed).flat_map(|it| it.1));
            let has_sponsor = self.has_sponsor(turn, &agreed);
            let absent =
                self.absent(turn, &agreed).filter(|it| !has_sponsor || before.contains(it));
            Vec::from_iter(BTreeSet::from_iter(absent.chain(self.missing(turn, &agreed))))
        })
    }
}

/// The files from `first` on after which the active nodes changed. Each stands for those before it with the same nodes,
/// since it has all their places. An epoch that was set by hand may have skipped very many.
fn last_files(topology: &Topology, first: u32) -> BTreeSet<u32> {
    let changes = topology.nodes.iter().flat_map(|it| it.retired_in.into_iter().chain([it.joined]));
    changes.filter(|&it| first < it && it <= topology.epoch).map(|it| it - 1).collect()
}

/// The least that two machines both keep within.
fn second_least(mut spans: Vec<(Span, u32)>) -> Option<Span> {
    spans.sort_unstable();
    spans.iter().find(|it| it.1 != spans[0].1).map(|it| it.0)
}

/// The first groups' nodes, each on another machine. Two of them are up while those have a majority.
fn anchors(topology: &Topology) -> Vec<NodeId> {
    let wanted = topology.placement.iter().flat_map(|it| it.wanted.iter().copied());
    let active = (0..).zip(&topology.nodes).filter(|it| !it.1.retired).map(|it| it.0);
    let mut machines = BTreeSet::new();
    let is_new = |node: &NodeId| machines.insert(topology.nodes[usize::from(*node)].machine);
    wanted.chain(active).filter(is_new).take(ANCHORS).collect()
}
