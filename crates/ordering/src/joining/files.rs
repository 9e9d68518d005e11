//! Closing earlier cluster files: finding out that nobody can still be serving by one.

use std::collections::BTreeSet;

use meridian_links::Peers;
use meridian_links::relay::DIRECT_PEERS_MAX;
use meridian_model::{Endpoint, NodeId, Topology};
use meridian_protocol::ports::Config;
use meridian_protocol::{Turn, timing};
use meridian_time::Timestamp;

use super::Joining;
use super::questions::anchors;
use crate::TimeOrder;
use crate::support::{Epochs, was_support};

/// The line that a lane served until its clock left it.
pub(super) struct LeftLine {
    /// Where it then stood.
    pub time: Timestamp,
    /// The files that the nodes had by then.
    pub epochs: Epochs,
}

impl TimeOrder {
    pub(crate) fn note_closed_before(&mut self, turn: &Turn, epoch: u32) {
        let epoch = epoch.min(turn.config.topology.epoch);
        self.joining.joined_with = self.joining.joined_with.max(epoch);
    }

    #[inline]
    pub(super) fn has_open_files(&self, turn: &Turn) -> bool {
        self.joining.has_joined && self.joining.joined_with < turn.config.topology.epoch
    }

    /// Closes the files that it can, oldest first. Returns the nodes that may be serving by the next. Some may be
    /// retired without knowing it, now or by a later file, which would let a line begin without them.
    pub(super) fn close_files(&mut self, turn: &Turn) -> BTreeSet<NodeId> {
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
            if self.span_two_machines(turn, &self.may_be_let_in(turn, epoch, &behind))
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
    pub(super) fn ask_those_behind(&mut self, turn: &Turn, peers: &mut Peers) {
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
        for node in behind {
            let to = Endpoint { node, lane: me.lane % topology.nodes[usize::from(node)].lanes };
            self.ask(turn, peers, to, asker, false);
        }
    }

    /// Whether those that go by that file could begin no other line than the one we left, and have told nothing on it
    /// above our clock. Ours may be the wrong one, so this is not passed on: two machines must each find it.
    /// `models/outlived.pml` has the rule.
    pub(super) fn has_outlived_file(&self, turn: &Turn, epoch: u32) -> bool {
        let (Joining { left_line, clock, run, .. }, topology) =
            (&self.joining, &turn.config.topology);
        let Some((left, own)) = left_line.as_ref().zip(*clock) else { return false };
        let listed = (0..).zip(&topology.nodes).filter(|it| it.1.is_active_in(epoch));
        let ahead: BTreeSet<NodeId> =
            listed.map(|it| it.0).filter(|&it| left.epochs.of(it) > epoch).collect();
        own.earliest >= left.time + run.apart + run.holdover + timing::UNPROVED_MAX
            && self.span_two_machines(turn, &ahead)
            && was_support(topology, epoch, |it| ahead.contains(&it))
    }

    pub(super) fn first_open_file(&self, agreed: &BTreeSet<NodeId>) -> u32 {
        let theirs = agreed.iter().map(|it| self.joining.heard[it].joined_with);
        theirs.fold(self.joining.joined_with, u32::max)
    }

    /// The same for each earlier file that none of us has closed, with its epoch. To retire a silent node does not
    /// undo what it has told by that file. There are none unless such a node is absent.
    pub(super) fn lacking_before(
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
}

/// The files from `first` on after which the active nodes changed. Each stands for those before it with the same nodes,
/// since it has all their places. An epoch that was set by hand may have skipped very many.
fn last_files(topology: &Topology, first: u32) -> BTreeSet<u32> {
    let changes = topology.nodes.iter().flat_map(|it| it.retired_in.into_iter().chain([it.joined]));
    changes.filter(|&it| first < it && it <= topology.epoch).map(|it| it - 1).collect()
}
