//! What a node saves of the time, and whether that can be trusted.

use meridian_links::Peers;
use meridian_model::NodeId;
use meridian_protocol::ports::{CaughtUp, Config, ProvedPast, SavedTimeTrust};
use meridian_protocol::wire::Sequence;
use meridian_protocol::{Turn, timing};
use meridian_time::{Interval, Monotonic, Timestamp};

use super::Joining;
use crate::TimeOrder;
use crate::newcomers::last_founding_epoch;

impl TimeOrder {
    pub(super) fn is_newcomer(&self, turn: &Turn) -> bool {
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

    pub(super) fn is_sponsor(&self, turn: &Turn) -> bool {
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
    pub(crate) fn note_proof_from(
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
        if turn.config.limits.trusts_disks && self.joining.joined_in != 0 {
            self.release_memory(turn);
        }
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

    pub(crate) fn is_under_stock_servers(&self, turn: &Turn) -> bool {
        self.needs_joining(turn)
            && self.joining.run.line_id.is_none()
            && (self.joining.has_joined || self.has_kept_line(turn))
    }

    fn release_memory(&mut self, turn: &Turn) {
        if turn.rollback_evidence.reason_to_refuse_release().is_none() {
            self.joining.joined_in = turn.config.mark_id;
        }
    }

    pub fn handle_clock_command(&mut self, turn: &Turn, mark_id: u32, lost: Vec<NodeId>) {
        if mark_id != turn.config.mark_id {
            return;
        }
        if lost.is_empty() {
            self.release_memory(turn);
        }
        self.joining.given_up.extend(&lost);
        self.joining.written_off.extend(lost);
        self.close_files(turn);
    }

    /// A newcomer saves none, since a proof on its disk says that it has been let in.
    pub fn proof_to_save(&self, turn: &Turn) -> ProvedPast {
        let Joining { joined_in: mark_id, joined_with: epoch, served_line, .. } = self.joining;
        let (exclusion, least_time) = (self.excluding.own(), self.exclusion_known_until(turn));
        let proof =
            ProvedPast { mark_id, epoch, served_line, exclusion, least_time, ..self.past.proof() };
        if self.is_newcomer(turn) { ProvedPast { time: Timestamp::ZERO, ..proof } } else { proof }
    }

    pub fn recall_past(&mut self, saved: ProvedPast, counter: Monotonic) {
        self.past.recall(saved, counter);
        self.excluding.recall(saved);
        self.joining.served_line = saved.served_line;
        (self.joining.joined_in, self.joining.joined_with) = (saved.mark_id, saved.epoch);
        self.joining.newcomers.has_past = saved.time > Timestamp::ZERO;
    }

    #[inline]
    pub fn note_saved_past(&mut self, turn: &Turn, saved: ProvedPast) {
        self.excluding.note_saved(saved);
        self.joining.saved = saved.time;
        if !turn.is_retired(turn.config.me.node) {
            self.joining.remembered = self.joining.remembered.max(saved.time);
        }
    }

    /// No stamp of this lane's has been far above this.
    pub(crate) fn saved_by_any_two(&self) -> Timestamp {
        self.joining.remembered
    }

    /// The highest proof that two machines have saved, not counting that one.
    pub(crate) fn saved_without(&self, turn: &Turn, machine: u32) -> Timestamp {
        let ours = (!turn.is_retired(turn.config.me.node)).then_some(self.joining.saved);
        let theirs = self.joining.saved_by.iter().filter(|it| *it.0 != machine).map(|it| *it.1);
        let keep_two =
            |[first, second]: [Timestamp; 2], it| [first.max(it), second.max(first.min(it))];
        theirs.chain(ours).fold([Timestamp::ZERO; 2], keep_two)[1]
    }

    /// The proof that our stamps must stay near.
    #[inline]
    pub(super) fn remembered(&self, turn: &Turn) -> Timestamp {
        match self.excluding.own() {
            None => self.joining.remembered,
            Some(exclusion) => self.saved_without(turn, exclusion.machine),
        }
    }

    /// Whether a stamp from this reading would be below the minimum timestamp after a restart, whoever then takes part.
    #[inline]
    pub fn is_remembered(&self, turn: &Turn, own: Interval) -> bool {
        let remembered = self.remembered(turn);
        own.latest <= remembered + timing::UNSAVED_MAX
            && remembered >= self.past.leapt_past()
            && self.joining.supporters.cover_stamps(turn.counter())
            && !self.may_be_left_behind(turn)
            || !self.needs_joining(turn)
    }

    pub(super) fn hear_saved(&mut self, turn: &Turn, machine: u32, saved: Timestamp) {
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
}
