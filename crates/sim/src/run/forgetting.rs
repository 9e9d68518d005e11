//! A group moves, and its old voters come back together from before the move.

use std::cmp::Reverse;

use meridian_model::{GroupId, NodeId};
use meridian_time::{Span, Timestamp};

use super::membership::OUTAGE_MAX;
use super::nemesis::{Later, Nemesis, sever};
use crate::dice::{millis, secs};
use crate::{Fault, Loss, World};

const MOVE_MAX: Span = secs(10);

pub struct OldVoters {
    group: GroupId,
    /// Each with the number of its backup.
    voters: Vec<(NodeId, usize)>,
    /// Whether or not the group has moved by then.
    return_by: Timestamp,
}

impl Nemesis {
    /// The voters are backed up, and one is often away while another leaves or a stand-in goes home.
    pub(super) fn move_to_forget(&mut self, world: &World, to: NodeId, length: Span) -> Vec<Fault> {
        let group = self.dice.below(world.logs.len()) as GroupId;
        let members = &world.logs[group as usize].members;
        let nodes = Vec::from_iter(members.voters.iter().map(|it| it.node()));
        let (absent, leaving) = (self.dice.pick(&nodes), self.dice.pick(&nodes));
        let voters = nodes.iter().map(|&node| (node, world.backups_of(node))).collect();
        let old = OldVoters { group, voters, return_by: world.now() + MOVE_MAX };
        self.later.push(world.now() + secs(1), Later::ForgetMove(old));
        self.lull = self.dice.pick(&[Span::ZERO, MOVE_MAX, MOVE_MAX + OUTAGE_MAX]);
        let mut faults: Vec<_> = nodes.iter().map(|&node| Fault::BackUp { node }).collect();
        if absent != leaving {
            faults.push(Fault::Crash { node: absent, loss: Loss::Unsynced, length: OUTAGE_MAX });
        }
        match members.stand_ins.first().map(|it| it.relieves.node()) {
            Some(node) if !world.is_gone(node) => {
                faults.push(Fault::Start { node, loss: Loss::Unsynced })
            }
            _ if !nodes.contains(&to) && may_pin(world, group, to) => {
                faults.push(Fault::Pin { group, node: to })
            }
            _ => faults.extend(self.retire(world, leaving, length)),
        }
        faults
    }

    /// As many as the limit allows go back to their backups, at times with their cluster files, which are
    /// then offered the newest within a second. The file may want them again. The others are out of reach.
    pub(super) fn forget_move(&mut self, world: &World, old: OldVoters) -> Vec<Fault> {
        let log = &world.logs[old.group as usize];
        let left = old.voters.iter().map(|it| it.0).find(|&node| !log.has_member_on(node));
        if left.is_none() && world.now() < old.return_by {
            self.later.push(world.now() + secs(1), Later::ForgetMove(old));
            return Vec::new();
        }
        let OldVoters { group, mut voters, .. } = old;
        let is_wanted_again = |&node: &NodeId| may_pin(world, group, node) && self.dice.percent(50);
        let mut faults =
            Vec::from_iter(left.filter(is_wanted_again).map(|node| Fault::Pin { group, node }));
        // A node that is gone may have been taken for lost, unless it was replaced.
        let may_return = |node| !world.is_gone(node) || left == Some(node);
        voters
            .retain(|&(it, _)| may_return(it) && !world.is_written_off(it) && !world.has_twin(it));
        // Those that know most have most to forget.
        voters.sort_by_key(|it| Reverse(world.last_commit_on(it.0, group)));
        let with_files = self.dice.percent(30);
        for &(node, number) in &voters {
            let mut loss = Loss::Unsynced;
            if self.damaged.allows(world, node) {
                self.damaged.add(world, node);
                loss = Loss::SinceBackupNumber(number);
                if with_files && !world.has_own_file(node) {
                    let length = self.dice.up_to(secs(1));
                    faults.push(Fault::FileFromBackup { node, number, length });
                }
            }
            let stop = Fault::Crash { node, loss: Loss::Unsynced, length: millis(1) };
            faults.extend([stop, Fault::Start { node, loss }]);
        }
        let side: Vec<_> = voters.iter().map(|it| it.0).collect();
        let length = self.dice.pick(&[secs(1), OUTAGE_MAX, OUTAGE_MAX]);
        faults.extend(sever(&side, &Vec::from_iter(world.node_ids()), false, length));
        faults
    }
}

fn may_pin(world: &World, group: GroupId, node: NodeId) -> bool {
    let info = &world.topology.nodes[usize::from(node)];
    !info.retired && info.region == world.topology.sharding.home_region(group)
}
