//! What becomes of a replica that its group has removed. Its files may be one of the few copies of
//! some commit for a while yet, and its reports tell stragglers where the group has gone. So it
//! stays until the group is whole without it, or until its node is given a new replica to go on as.

use meridian_protocol::ports::{Incarnation, Safeguard};
use meridian_protocol::wire::{Members, ReplicaId, Report};

use super::Replica;
use crate::{Context, View};

/// A replica forgets the starts of its former id, and a peer that remembers a later one would make it recover again.
const STARTS_SKIPPED: u64 = 1 << 16;

impl Replica {
    /// Whether they have gone on without us and our last entries. The survivor may never have heard of us,
    /// and then they neither remove us nor name us as written off.
    fn is_given_up_by(&self, members: &Members) -> bool {
        members.all().all(|it| it != self.id)
            && members.written_off.iter().any(|it| it.1.gave_up(self.log_end()))
    }

    /// Whether the reporter has removed us, and has all that we know to be committed. It has not if
    /// we were written off while we held more than the survivors, and then our files stay for good.
    fn is_made_redundant_by(&self, report: &Report) -> bool {
        report.members.has_removed(self.id)
            && report.log.index >= self.raft.raft.raft_log.committed
            && !self.is_given_up_by(&report.members)
    }

    /// Whether a full set of voters have each said that they are well, and have outlived us.
    pub fn may_be_erased(&self, lane: View) -> bool {
        let (members, wanted) = (self.newest_members(lane), self.wanted_nodes(lane));
        let is_well = |&voter: &ReplicaId| {
            let report = self.answers.report_of(voter, lane.turn.now);
            report.is_some_and(|report| report.has_rejoined && self.is_made_redundant_by(report))
        };
        let is_whole =
            || members.voters.len() >= wanted.len() && members.voters.iter().all(is_well);
        // A damaged replica's files are kept in quarantine whatever becomes of it.
        if self.has_withdrawn
            && (self.successor_since_write_off(lane).is_some() || self.is_given_up_by(members))
        {
            return true;
        }
        !self.leads()
            && members.has_removed(self.id)
            && (self.has_withdrawn
                || !wanted.contains(&self.id.node()) && is_whole()
                || !lane.turn.keeps(Safeguard::KeepCopies))
    }

    /// Whether we hold what a write-off gave up. We can neither go on as a learner nor be erased, so our
    /// files must move aside.
    pub fn holds_discarded_entries(&self, lane: View) -> bool {
        self.answers.reports(lane.turn.now).any(|report| {
            report.members.has_written_off(self.id) && !self.is_made_redundant_by(report)
        }) || self.is_given_up_by(self.newest_members(lane))
    }

    /// Another replica that our node has after a write-off, while all our log is from before it.
    ///
    /// The survivor may have lacked the entry that added us. Then that id may be below ours, and nothing
    /// will ever say that we were removed. If instead the report is old, our id is from after the
    /// write-off too, and with such a log it has never counted.
    fn successor_since_write_off(&self, lane: View) -> Option<ReplicaId> {
        let reported = self.answers.reports(lane.turn.now).map(|report| &report.members);
        let members = reported.reduce(Members::or_newer)?;
        let new = members.all().find(|it| it.node() == self.id.node() && *it != self.id)?;
        let is_since = members.written_off.iter().any(|it| self.log_end().term < it.1.term);
        (is_since && self.has_long_lacked_leader(lane)).then_some(new)
    }

    /// If our node has been added again, we go on as that learner. What we hold is a part of the
    /// same log, so it is kept, and under the new id it counts for no more than an old disk does.
    pub(super) fn take_new_id(&mut self, lane: &mut Context) {
        let is_ours = |it: &ReplicaId| it.node() == self.id.node() && *it > self.id;
        // One from an earlier term may know of a higher id that a write-off has given up.
        let is_later =
            |it: &&Report| it.log.term >= self.log_end().term && self.is_made_redundant_by(it);
        let reports = self.answers.reports(lane.turn.now).filter(is_later);
        let new = reports.filter_map(|report| report.members.all().find(is_ours)).max();
        let lower = self.successor_since_write_off(lane.view()).filter(|&it| it < self.id);
        // The survivor may never have heard of us, and then no list of the written off names us.
        let has_given_up = |report: &Report| {
            report.members.written_off.iter().any(|it| it.1.gave_up(self.log_end()))
        };
        let new = new.or(lower).filter(|_| !self.answers.reports(lane.turn.now).any(has_given_up));
        if let Some(new) = new.filter(|_| !self.leads() && !self.has_withdrawn) {
            lane.turn.counters.replicas_reused += 1;
            lane.turn.note(
                self.group,
                self.term(),
                "going on as a new learner, with the same files",
            );
            (self.id, self.raft.raft.id) = (new, new.0);
            self.start_new_incarnation(lane, Incarnation::default());
        }
    }

    /// For a new learner that is told of a write-off while its log still counts its node's former id as a voter.
    /// Nobody else can give that vote, so it goes back to that id, under which it is an old disk like any other.
    /// Returns whether it did, and then the operator must repeat the write-off.
    pub(super) fn take_former_id(&mut self, lane: &mut Context) -> bool {
        let newest = self.newest_members(lane.view());
        let is_former = |it: &ReplicaId| it.node() == self.id.node() && newest.voters.contains(it);
        let former = self.members.voters.iter().copied().find(is_former);
        let Some(former) = former.filter(|_| newest.all().all(|it| it != self.id)) else {
            return false;
        };
        lane.turn.note(
            self.group,
            self.term(),
            "going back to its id as a voter: repeat the write-off",
        );
        (self.id, self.raft.raft.id) = (former, former.0);
        self.start_new_incarnation(lane, Incarnation { count: STARTS_SKIPPED, salt: 0 });
        true
    }

    /// For a survivor that its own log has written off. Whoever applied that log would ignore it for good, so
    /// it starts again as a learner that nobody has heard of. The operator must repeat the write-off.
    pub(super) fn take_unused_id(&mut self, lane: &mut Context) {
        lane.turn.note(self.group, self.term(), "once written off itself: repeat the write-off");
        let new = ReplicaId::new(self.log_end().index + 1, self.id.node());
        (self.id, self.raft.raft.id) = (new, new.0);
        self.start_new_incarnation(lane, Incarnation::default());
    }
}
