//! A start's search for its group, which may have moved on without the voters that the start knows of.
//!
//! Replicas that were replaced do not count against the limit on old disks, so those voters can all agree
//! on members that are long gone. But a leader adds only nodes that its cluster file lists for the group,
//! and its file is never older than the epoch in the log. So the start asks every node that was listed in
//! that epoch or since, and waits for each however long it takes. `models/stand_in.pml` shows that the
//! group is on those nodes, and `search.pml` that it cannot evade them.
//!
//! The start's own file may be old too. For that it listens for a while, and takes a `Census` of all nodes.

use std::collections::BTreeSet;

use meridian_model::{GroupPlacement, NodeId};
use meridian_protocol::ports::Safeguard;
use meridian_protocol::timing;
use meridian_time::{Monotonic, Span};

use super::Replica;
use crate::View;

#[derive(Default)]
pub struct Search {
    /// The life that each node last answered from, and when that was first heard.
    lives: Vec<((NodeId, u64), Monotonic)>,
    /// The nodes that have answered a poll made since the newest of those.
    searched: Vec<NodeId>,
    /// No poll of the present round is older.
    round_began: Monotonic,
}

impl Replica {
    pub(super) fn placement<'a>(&self, lane: View<'a>) -> &'a GroupPlacement {
        &lane.turn.config.topology.placement[self.group as usize]
    }

    /// Whether the voters that we know of are just the nodes that the file wants.
    pub(super) fn is_in_place(&self, lane: View) -> bool {
        let (voters, wanted) = (&self.known_members().voters, self.wanted_nodes(lane));
        voters.len() == wanted.len() && voters.iter().all(|it| wanted.contains(&it.node()))
    }

    /// An ordinary start needs no search. A move takes most of the voters, and one that has rejoined
    /// has forgotten none.
    pub(super) fn may_have_moved(&self, lane: View) -> bool {
        !(self.is_in_place(lane) && self.most_have_rejoined())
            && lane.turn.keeps(Safeguard::AskWanted)
    }

    /// The nodes that the group may be on, and that have yet to answer in this round.
    pub(super) fn unsearched(&self, lane: View) -> Vec<NodeId> {
        let Some(rejoin) = &self.rejoin else { return vec![] };
        let members = self.known_members();
        let asks_spares = lane.turn.keeps(Safeguard::AskSpares);
        let listed = self.placement(lane).listed_since(members.epoch);
        let is_asked = |node: &NodeId| {
            let was_wanted = self.placement(lane).homes().any(|it| it == *node);
            asks_spares || was_wanted || !self.spares(lane).contains(node)
        };
        let mut nodes = BTreeSet::from_iter(listed.filter(is_asked));
        nodes.extend(members.voters.iter().map(|it| it.node()));
        // Any copy may have taken over, even on a node that is no longer listed: see `will_be_asked`.
        let retired = members.voters.iter().filter(|it| lane.turn.is_retired(it.node())).count();
        let is_claimed = self.has_heard_of_a_claim();
        if is_claimed || retired > 0 && 2 * retired >= members.voters.len() {
            // A node that was retired before the log's epoch can have done so only as a survivor.
            let may_have_acted = |&node: &NodeId| {
                let it = &lane.turn.config.topology.nodes[usize::from(node)];
                is_claimed || it.is_survivor || it.retired_in.is_none_or(|it| it > members.epoch)
            };
            nodes.extend(self.placement(lane).holders().filter(may_have_acted));
            nodes.extend(members.learners.iter().map(|it| it.node()));
        }
        nodes.extend(
            lane.replication.strays(lane.turn, self.group).filter(|_| self.may_all_be_old()),
        );
        // A file that is older than the log does not say where the group may be.
        let has_the_file = members.epoch <= lane.turn.config.topology.epoch;
        let has_answered = |node: &NodeId| has_the_file && rejoin.search.searched.contains(node);
        nodes.into_iter().filter(|it| *it != self.id.node() && !has_answered(it)).collect()
    }

    /// Whether these silent nodes would wait for us if they were started with their data. Their census finds
    /// any active node, but they cannot wait for every retired one. They do if a listed node tells them of our
    /// claim, or if their census is sure to find the file that shows that they have been retired themselves,
    /// and that has us as a survivor.
    /// Even one may be a majority, after a write-off that we have missed.
    pub(super) fn will_be_asked(&self, lane: View, silent: &[NodeId]) -> bool {
        let is_listed = |node| self.placement(lane).listed().any(|it| it == node);
        let voters = &self.known_members().voters;
        let mut reports = self.answers.reports(lane.turn.now);
        // By a file from before we were dropped they ask us anyway.
        let dropped = self.placement(lane).dropped.iter().find(|it| it.0 == self.id.node());
        let will_be_told = || {
            lane.replication.has_spread_since(lane.turn, self.group, dropped.map_or(0, |it| it.1))
        };
        !lane.turn.is_retired(self.id.node())
            || reports.any(|it| is_listed(it.from.node()) && voters.contains(&it.from))
            || silent.is_empty()
            || silent.iter().all(|&it| lane.turn.is_retired(it))
                && self.may_take_over(lane)
                && will_be_told()
            || !lane.turn.keeps(Safeguard::Backers)
    }

    /// The lost look for their group on a retired node only if the file has it as a survivor.
    pub(super) fn may_take_over(&self, lane: View) -> bool {
        let me = &lane.turn.config.topology.nodes[usize::from(self.id.node())];
        !me.retired || me.is_survivor || !lane.turn.keeps(Safeguard::Backers)
    }

    /// Whether most of the voters that we know of are to go, or are only the few that a write-off left,
    /// and a node that the group was sent to is silent. It is then likely to be there.
    pub(super) fn has_likely_moved(&self, lane: View) -> bool {
        let (voters, wanted) = (&self.known_members().voters, self.wanted_nodes(lane));
        let staying = voters.iter().filter(|voter| wanted.contains(&voter.node())).count();
        let is_destination = |&node: &NodeId| {
            self.placement(lane).homes().any(|home| home == node)
                && (wanted.contains(&node) || voters.iter().all(|it| it.node() != node))
        };
        2 * staying <= voters.len().max(wanted.len())
            && self.unsearched(lane).iter().any(is_destination)
            && lane.turn.keeps(Safeguard::AskWanted)
    }

    /// Hosts that were restored together have old files too, and none of them can tell, even if their images
    /// are from before the first start, or have a running process in them. Nor can those that were written
    /// off and replaced, proved or not.
    pub(super) fn may_all_be_old(&self) -> bool {
        !self.most_have_rejoined()
    }

    /// So each must have been up for this long, in which a node with a newer file offers it.
    pub(super) fn time_for_a_newer_file(&self) -> Span {
        if self.may_all_be_old() { timing::NEWER_FILE } else { Span::ZERO }
    }

    /// A group can evade one round: we ask one node before it arrives or is refilled, and another after it
    /// has left or lost its disk. But a node forgets nothing within one life. So if each has answered from
    /// one life before the round and in it, none knew more than it says when the round began.
    pub(super) fn count_answer(
        &mut self,
        lane: View,
        from: (NodeId, u64),
        round: u64,
        (epoch, wanted): (u32, &[NodeId]),
    ) {
        // A file that lists other nodes than ours ever has may have sent the group to them.
        let has_no_news = epoch <= lane.turn.config.topology.epoch && self.expects(lane, wanted);
        let least_time = self.time_for_a_newer_file();
        let Some(rejoin) = &mut self.rejoin else { return };
        let Search { lives, searched, round_began, .. } = &mut rejoin.search;
        let node = from.0;
        let Some(&(_, first_heard)) = lives.iter().find(|it| it.0 == from) else {
            lives.retain(|it| it.0.0 != node);
            lives.push((from, lane.turn.now));
            searched.clear();
            (self.round, *round_began) = (self.round + 1, lane.turn.now);
            return;
        };
        if !has_no_news {
            searched.retain(|&it| it != node);
        } else if *round_began - first_heard < least_time {
            // An answer may have been long on its way. Only one to a later poll was surely given later.
            if lane.turn.now - first_heard >= least_time {
                (self.round, *round_began) = (self.round + 1, lane.turn.now);
            }
        } else if round == self.round && !searched.contains(&node) {
            searched.push(node);
        }
    }

    /// A peer whose cluster file has the group elsewhere may have a newer one, so we wait for that.
    pub(super) fn expects(&self, lane: View, wanted_by_peer: &[NodeId]) -> bool {
        let voters = &self.known_members().voters;
        let is_expected = |node: &NodeId| {
            self.wanted_nodes(lane).contains(node) || voters.iter().any(|it| it.node() == *node)
        };
        wanted_by_peer.iter().all(is_expected) || !lane.turn.keeps(Safeguard::AskWanted)
    }
}
