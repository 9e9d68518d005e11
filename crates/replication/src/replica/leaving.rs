//! What becomes of a replica that its group has removed. Its files may be one of the few copies of
//! some commit for a while yet, and its reports tell stragglers where the group has gone. So it
//! stays until the group is whole without it, or until its node is given a new replica to go on as.
//!
//! One that holds entries which a write-off gave up never goes on. It is quarantined, and its node is filled anew.

use meridian_model::generation_of;
use meridian_protocol::ports::{Incarnation, Safeguard};
use meridian_protocol::wire::{Cutoff, LogEnd, Members, ReplicaId, Report};

use super::Replica;
use crate::{Context, View};

impl Replica {
    /// Whether they have gone on to a later generation without us. They may never have heard of us.
    fn is_left_behind_by(&self, members: &Members) -> bool {
        !self.is_blank()
            && members.all().all(|it| it != self.id)
            && generation_of(self.log_end().term) < generation_of(members.changed_in)
    }

    /// Whether they may have gone on without our last entries.
    fn is_given_up_by(&self, members: &Members) -> bool {
        let (log, cutoffs) = (self.log_end(), || members.written_off.iter().map(|it| it.1));
        let is_kept =
            |it: Cutoff| log <= it.kept && generation_of(log.term) == generation_of(it.kept.term);
        members.all().all(|it| it != self.id) && cutoffs().any(|it| it.gave_up(log))
            || self.is_left_behind_by(members) && !cutoffs().any(is_kept)
    }

    /// By its peers' word too, since no leader sends it the entry that says so.
    pub fn is_removed(&self, lane: View) -> bool {
        self.newest_members(lane).has_removed(self.id)
    }

    fn is_removed_by(&self, members: &Members) -> bool {
        members.has_removed(self.id) || self.is_left_behind_by(members)
    }

    /// Whether the reporter has removed us, and has all that we know to be committed. It has not if
    /// we were written off while we held more than the survivors, and then our files stay for good.
    fn is_made_redundant_by(&self, report: &Report) -> bool {
        self.is_removed_by(&report.members)
            && report.log.index >= self.raft.raft.raft_log.committed
            && !self.is_given_up_by(&report.members)
    }

    /// Whether most of these voters have a log of their generation. A write-off commits its log while only one has it.
    fn most_have(&self, lane: View, members: &Members) -> bool {
        let reports =
            members.voters.iter().filter_map(|&it| self.answers.report_of(it, lane.turn.now));
        let has_it = |it: &&Report| {
            generation_of(it.members.changed_in) >= generation_of(members.changed_in)
        };
        2 * reports.filter(has_it).count() > members.voters.len()
    }

    /// Whether a full set of voters have each said that they are well, and have outlived us.
    pub fn may_be_erased(&self, lane: View) -> bool {
        let (members, wanted) = (self.newest_members(lane), self.wanted_nodes(lane));
        let is_well = |&voter: &ReplicaId| {
            let report = self.answers.report_of(voter, lane.turn.now);
            report.is_some_and(|report| report.has_rejoined && self.is_made_redundant_by(report))
        };
        let is_whole = || {
            members.voters.len() >= wanted.len().max(members.count_or(self.founders))
                && members.voters.iter().all(is_well)
        };
        if self.has_withdrawn() && self.is_left_behind_by(members) && !self.most_have(lane, members)
        {
            return false;
        }
        // A damaged replica's files are kept in quarantine whatever becomes of it.
        // One of two voters has no leader to vouch for it, but then the other has every commit.
        // So it is in an even group that has no quorum without it.
        let is_needed = self.known_members().voters.len() == 2
            || self.known_quorums().is_even() && self.lacks_a_quorum_of_rejoined(lane);
        let can_be_refilled = is_needed && self.every_quorum_has_one_rejoined();
        if self.has_withdrawn() && (self.is_given_up_by(members) || can_be_refilled) {
            return true;
        }
        !self.leads()
            && (members.has_removed(self.id)
                || self.is_removed_by(members) && self.has_long_lacked_leader(lane))
            && (self.has_withdrawn()
                || !wanted.contains(&self.id.node()) && is_whole()
                || !lane.turn.keeps(Safeguard::KeepCopies))
    }

    /// Not until they have had time to answer.
    fn lacks_a_quorum_of_rejoined(&self, lane: View) -> bool {
        let voters = &self.known_members().voters;
        let reports = voters.iter().filter_map(|&it| self.answers.report_of(it, lane.turn.now));
        self.has_long_lacked_leader(lane)
            && !self
                .known_quorums()
                .is_quorum(reports.filter(|it| it.has_rejoined).count(), voters.len())
    }

    /// Whether our files must move aside. A new learner's copy may be from before the write-off too, and a
    /// follower may not know of it yet. But that one hears its leader.
    pub fn holds_discarded_entries(&self, lane: View) -> bool {
        self.is_given_up_by(self.newest_members(lane)) && self.has_long_lacked_leader(lane)
    }

    /// If our node has been added again, we go on as that learner. What we hold is a part of the
    /// same log, so it is kept, and under the new id it counts for no more than an old disk does.
    pub(super) fn take_new_id(&mut self, lane: &mut Context) {
        // The survivor of a write-off may have lacked the entry that added us, so the new id may be lower.
        let takes_any = self.is_left_behind_by(self.newest_members(lane.view()))
            && self.has_long_lacked_leader(lane.view());
        let is_ours = |it: &ReplicaId| it.node() == self.id.node() && (*it > self.id || takes_any);
        // One from an earlier term may know of a higher id that a write-off has given up.
        let is_later =
            |it: &&Report| it.log.term >= self.log_end().term && self.is_made_redundant_by(it);
        let reports = self.answers.reports(lane.turn.now).filter(is_later);
        let newest = reports.map(|report| &report.members).reduce(Members::or_newer);
        let newest = newest.filter(|it| generation_of(it.changed_in) >= self.generation());
        // A straggler may still name a learner on our node that has since been dropped.
        let changed = newest.map(|it| LogEnd { term: it.changed_in, index: it.changed_at });
        let Some(changed) = changed.filter(|&it| it > self.id_taken_at) else { return };
        let new = newest.and_then(|members| members.all().find(is_ours));
        let new = new.filter(|_| !self.is_given_up_by(self.newest_members(lane.view())));
        if let Some(new) = new.filter(|_| !self.leads() && !self.has_withdrawn()) {
            lane.turn.counters.replicas_reused += 1;
            lane.turn.note(
                self.group,
                self.term(),
                "going on as a new learner, with the same files",
            );
            (self.id, self.raft.raft.id, self.id_taken_at) = (new, new.0, changed);
            self.start_new_incarnation(lane, Incarnation::default());
        }
    }
}
