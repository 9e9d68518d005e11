//! A start's search for its group, which may have moved on without the voters that the start knows of.
//!
//! Replicas that were replaced do not count against the limit on old disks, so those voters can all agree
//! on members that are long gone. So the start asks more nodes, and waits for each however long it takes:
//!
//! - If the group is in place by the newest cluster file, it asks those that any log announces: see `dropping`.
//! - Otherwise it asks every node that a file has listed for the group since the epoch in the log, since a leader
//!   adds no other. `models/stand_in.pml` shows that the group is on those, and `search.pml` that it cannot evade them.
//!
//! The start's own file may be old too. For that it listens for a while, and takes a `Census` of all nodes.

use std::collections::BTreeSet;

use meridian_model::{GroupPlacement, NodeId};
use meridian_protocol::ports::Safeguard;
use meridian_protocol::wire::ReplicaId;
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

    pub(super) fn seems_in_place(&self, lane: View) -> bool {
        self.is_in_place(lane, self.known_members())
    }

    /// Whether any node that has come to vote since was announced first.
    pub(super) fn goes_by_announcements(&self, lane: View) -> bool {
        self.seems_in_place(lane) && self.has_logged_our_file(lane, self.known_members())
    }

    /// The learners that we know of, and those that some voter's log is about to add.
    pub(super) fn announced(&self) -> impl Iterator<Item = NodeId> {
        let members = self.known_members();
        let pending = self.pending_changes().filter(|it| it.added_at() > members.changed_at);
        members.learners.iter().copied().chain(pending).map(ReplicaId::node)
    }

    /// An ordinary start needs no search. Each step of a move takes most of the voters, and one that has rejoined
    /// has forgotten none.
    pub(super) fn may_have_moved(&self, lane: View) -> bool {
        self.may_all_be_old(lane) && lane.turn.keeps(Safeguard::AskWanted)
    }

    /// The nodes that the group may be on, and that have yet to answer in this round.
    pub(super) fn unsearched(&self, lane: View) -> Vec<NodeId> {
        let Some(rejoin) = self.state.heard() else { return vec![] };
        let members = self.known_members();
        let mut nodes = BTreeSet::from_iter(self.announced());
        if !self.goes_by_announcements(lane) {
            nodes.extend(self.placement(lane).listed_since(members.epoch));
        } else if !lane.turn.keeps(Safeguard::Announcements) {
            nodes.clear();
        }
        nodes.extend(members.voters.iter().map(|it| it.node()));
        nodes.extend(
            lane.replication.strays(lane.turn, self.group).filter(|_| self.may_all_be_old(lane)),
        );
        // A file that is older than the log does not say where the group may be.
        let has_the_file = members.epoch <= lane.turn.config.topology.epoch;
        let has_answered = |node: &NodeId| has_the_file && rejoin.search.searched.contains(node);
        nodes.into_iter().filter(|it| *it != self.id.node() && !has_answered(it)).collect()
    }

    /// A disk that is known to be old may call a wanted node dropped that has since returned, and so may the other voters'.
    pub(super) fn unheard_beside_an_old_disk(&self, lane: View) -> impl Iterator<Item = NodeId> {
        let evidence = lane.turn.rollback_evidence;
        let is_old =
            evidence.is_restored || evidence.may_be_rewound && evidence.newest_epoch.is_some();
        let lives = self.state.heard().map_or(&[][..], |it| &it.search.lives);
        let others = self
            .wanted_nodes(lane)
            .iter()
            .copied()
            .filter(move |&it| is_old && it != self.id.node());
        others.filter(|&node| lives.iter().all(|it| it.0.0 != node))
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
    pub(super) fn may_all_be_old(&self, lane: View) -> bool {
        !self.every_quorum_has_one_rejoined()
            || self.may_hear_only_a_twin(lane)
            || self.may_rest_on_a_former_voter(lane)
    }

    /// Of two voters, only we would know that the other runs twice. Our disk may have forgotten that
    /// once either has been replaced, since only one then counts as bad.
    fn may_hear_only_a_twin(&self, lane: View) -> bool {
        let is_unwanted = |it: &ReplicaId| !self.wanted_nodes(lane).contains(&it.node());
        self.is_one_of_two()
            && (self.known_members().voters.iter().any(is_unwanted)
                || lane.replication.may_lack_the_newest_file(lane.turn))
    }

    /// An even group bears a voter whose memory is put back, and which says that it has rejoined. A voter that has been
    /// replaced may be old beside that one, so a quorum must not need both: see `models/even.pml`.
    fn may_rest_on_a_former_voter(&self, lane: View) -> bool {
        let voters = self.known_members().voters.len();
        let heard = self.voters_reports().map(|it| it.from).chain([self.id]);
        let is_wanted = |it: &ReplicaId| {
            self.known_members().voters.contains(it) && self.wanted_nodes(lane).contains(&it.node())
        };
        self.known_quorums().is_even()
            && !self.known_quorums().is_quorum(self.rejoined_voters(), voters)
            && (!self.known_quorums().is_quorum(heard.filter(is_wanted).count(), voters)
                || lane.replication.may_lack_the_newest_file(lane.turn))
    }

    pub(super) fn is_one_of_two(&self) -> bool {
        let voters = &self.known_members().voters;
        voters.len() == 2 && voters.contains(&self.id)
    }

    /// Any one node that the group may be on can be a write-off's only survivor, so each must answer. If it is frozen it
    /// does not. If it has since lost its copy, only the cluster file tells of the write-off.
    pub(super) fn has_ruled_out_a_write_off(&self, lane: View) -> bool {
        lane.turn.now - self.started_at >= lane.turn.config.limits.newer_file_wait()
            && self.unsearched(lane).is_empty()
            && !lane.replication.may_lack_the_newest_file(lane.turn)
            && lane.replication.uncounted(lane.turn, self.group).next().is_none()
    }

    /// Where all may be old, each must have been up for this long, in which a node with a newer file offers it.
    pub(super) fn time_for_a_newer_file(&self, lane: View) -> Span {
        if self.may_all_be_old(lane) {
            lane.turn.config.limits.newer_file_wait()
        } else {
            Span::ZERO
        }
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
        let least_time = self.time_for_a_newer_file(lane);
        let Some(rejoin) = self.state.heard_mut() else { return };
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
