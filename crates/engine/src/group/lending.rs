//! Weighs a lane's groups, and picks the one to lend when the lane has too much to do.

use super::{Group, Groups};
use crate::lane::Lane;
use crate::ports::Disk;

impl<D: Disk> Groups<D> {
    pub(super) fn weigh(&mut self, lane: &mut Lane) {
        let mut weighing = lane.balance.begin_weighing(lane.now);
        self.each(|group| {
            weighing.add(&mut group.effort, group.ledger.records_applied, group.replica.leads());
            false
        });
        lane.balance.end_weighing(weighing);
    }

    /// Makes the move that leaves the fuller of the two lanes emptiest. So a hot group stays and its
    /// neighbours leave, unless some follower is much stronger.
    pub(super) fn shed(&mut self, lane: &mut Lane) {
        if !lane.balance.wants_to_shed(lane.now) {
            return;
        }
        let best_for = |group: &Group<D::Book>| {
            let offers = group.replica.borrowers(lane).filter_map(|(heir, burden)| {
                Some((lane.balance.after_lending(&group.effort, burden)?, burden.load, heir))
            });
            let (after, _, heir) = offers.min_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)))?;
            Some((after, group.id(), heir))
        };
        let moves = self.iter().filter(|group| group.tenure.is_some()).filter_map(best_for);
        if let Some((_, id, heir)) = moves.min_by(|a, b| a.0.total_cmp(&b.0)) {
            let group = self.stir(id).expect("it is hosted");
            lane.counters.groups_lent += 1;
            lane.note(id, group.replica.term(), "lending the lead to a node with less to do");
            lane.balance.note_lending(lane.now);
            group.hand_over(lane, heir);
        }
    }
}
