//! Faults for the seeds in which voters are dropped: a second fault beside a node that is gone, and power cuts
//! that one node does not survive.

use meridian_model::NodeId;
use meridian_time::Span;

use super::membership::OUTAGE_MAX;
use super::nemesis::{Later, Nemesis, Plan, sever};
use crate::dice::{millis, secs};
use crate::{Fault, Loss, World};

pub const KINDS: [(&str, Plan); 3] = [
    ("fault: reboot beside a missing node", Nemesis::reboot_beside_a_missing_node),
    ("fault: clean stop beside a missing node", Nemesis::stop_beside_a_missing_node),
    ("fault: power cut with a missing node", Nemesis::power_cut_with_a_missing_node),
];

impl Nemesis {
    /// It is down or cut off, and may return at any point of what follows.
    fn go_missing(&mut self, world: &World, node: NodeId) -> Vec<Fault> {
        let length = secs(2) + self.dice.up_to(OUTAGE_MAX - secs(2));
        self.lull = self.dice.pick(&[Span::ZERO, length, length + secs(3)]);
        match self.dice.percent(60) {
            true => vec![Fault::Crash { node, loss: Loss::Unsynced, length }],
            false => {
                sever(&[node], &Vec::from_iter(world.node_ids()), self.dice.percent(50), length)
            }
        }
    }

    /// Copies are taken now and at some time until `within`, so they fall on either side of a drop.
    fn back_up_twice(&mut self, world: &World, node: NodeId, within: Span) {
        for after in [Span::ZERO, self.dice.up_to(within)] {
            self.later.push(world.now() + after, Later::Inject(Fault::BackUp { node }));
        }
    }

    fn reboot_beside_a_missing_node(
        &mut self,
        world: &World,
        node: NodeId,
        length: Span,
    ) -> Vec<Fault> {
        let (missing, after) = (self.any_node(world), self.dice.up_to(secs(8)));
        self.back_up_twice(world, node, after);
        let crash = Fault::Crash { node, loss: Loss::Unsynced, length };
        self.later.push(world.now() + after, Later::Inject(crash));
        self.later.push(world.now() + after + length - millis(1), Later::BootFromAnyCopy(node));
        self.go_missing(world, missing)
    }

    fn stop_beside_a_missing_node(
        &mut self,
        world: &World,
        node: NodeId,
        length: Span,
    ) -> Vec<Fault> {
        let (missing, after) = (self.any_node(world), self.dice.up_to(secs(4)));
        let notice = self.dice.up_to(secs(4));
        self.back_up_twice(world, node, after + notice);
        let stops_at = world.now() + after + notice;
        self.later.push(world.now() + after, Later::Inject(Fault::Stop { node, notice, length }));
        self.later.push(stops_at + millis(1), Later::BackUpAfterCleanStop(node));
        self.later.push(stops_at + length - millis(1), Later::BootFromAnyCopy(node));
        self.go_missing(world, missing)
    }

    pub(super) fn back_up_after_clean_stop(&mut self, world: &World, node: NodeId) -> Vec<Fault> {
        self.clean_stops.entry(node).or_insert(world.backups_of(node));
        vec![Fault::BackUp { node }]
    }

    /// The node dies in the power cut, or earlier.
    fn power_cut_with_a_missing_node(
        &mut self,
        world: &World,
        missing: NodeId,
        length: Span,
    ) -> Vec<Fault> {
        let most = self.dice.pick(&[millis(1), secs(6)]);
        let (after, restored) = (self.dice.up_to(most), self.any_node(world));
        self.back_up_twice(world, restored, after);
        for node in world.node_ids().filter(|&it| it != missing) {
            let crash = Fault::Crash { node, loss: Loss::Unsynced, length };
            self.later.push(world.now() + after, Later::Inject(crash));
        }
        self.later.push(world.now() + after + length - millis(1), Later::BootFromAnyCopy(restored));
        self.lull = self.dice.pick(&[Span::ZERO, OUTAGE_MAX]);
        vec![Fault::Crash { node: missing, loss: Loss::Unsynced, length: OUTAGE_MAX }]
    }

    /// Otherwise it starts by itself a moment later, on its own disk.
    pub(super) fn boot_from_any_copy(&mut self, world: &mut World, node: NodeId) -> Vec<Fault> {
        let is_down = !world.is_up(node) && !world.is_gone(node);
        if !(is_down && self.dice.percent(60) && self.damaged.allows(world, node)) {
            return Vec::new();
        }
        self.damaged.add(world, node);
        let backup = self.some_backup(world, node);
        let loss = self.dice.pick(&[backup, backup, backup, Loss::Everything]);
        if let (Loss::SinceBackupNumber(copy), Some(&stop)) = (loss, self.clean_stops.get(&node)) {
            if copy < stop {
                world.count("fault: old copy from before a clean stop");
            } else if copy + 1 < world.backups_of(node) {
                world.count("fault: old copy from after a clean stop");
            }
        }
        vec![Fault::Start { node, loss }]
    }
}
