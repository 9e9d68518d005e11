//! One fault that stays, in a cluster at rest. Progress is judged before it ends.
//!
//! The storm's faults are over within seconds, so a cluster that stood still for as long as each lasted
//! would pass there.

use meridian_model::NodeId;
use meridian_time::Span;

use super::Run;
use crate::dice::{Dice, micros, millis, secs};
use crate::{Check, Fault, Sickness, Violation};

/// For the fault to do its worst, before the first request that is judged.
const ONSET: Span = secs(5);
const ROUNDS: usize = 3;
/// For the requests of one round. Where all disks are slow, rivals for a wallet take seconds each.
const ROUND_MAX: Span = secs(30);
const STEP: Span = millis(200);

#[derive(Clone, Copy, Debug)]
enum Lasting {
    Starved { per_byte: Span },
    Crowded { loops: i64 },
    SlowDisk { by: Span },
    SlowDisks { by: Span },
    FailingWrites,
}

impl Run {
    pub(super) fn outlast_a_fault(&mut self, mut dice: Dice) -> Result<(), Violation> {
        let Some(node) = dice.some(&self.spare_nodes(), 1).pop() else { return Ok(()) };
        let has_own_host = self.world.shape.hardware.is_some_and(|it| it.nodes_per_host == 1);
        let by = millis(100) + dice.up_to(millis(700));
        let (name, fault) = match dice.below(5) {
            0 | 1 if has_own_host => {
                ("lasting: busy loops", Lasting::Crowded { loops: dice.between(2, 100) })
            }
            0 | 1 => {
                let per_byte = dice.scaled(micros(20), millis(1));
                ("lasting: starved node", Lasting::Starved { per_byte })
            }
            3 => ("lasting: all disks slow", Lasting::SlowDisks { by }),
            2 => ("lasting: one slow disk", Lasting::SlowDisk { by }),
            _ => ("lasting: failing writes", Lasting::FailingWrites),
        };
        self.world.count(name);
        let (began, length) = (self.world.now(), ONSET + (ROUND_MAX + STEP) * ROUNDS as i64);
        self.afflict(fault, node, length);
        while self.world.now() - began < ONSET {
            self.endure(fault, node)?;
        }
        for _ in 0..ROUNDS {
            let began = self.world.now();
            let requests = Vec::from_iter((0..4).map(|_| self.workload.next(began)));
            self.insist_on(requests);
            while let Some(what) = self.clients.unanswered() {
                if self.world.now() - began > ROUND_MAX {
                    let what = format!("while node {node} has {fault:?}, {what}");
                    return Err(Violation { check: Check::Progress, what });
                }
                self.endure(fault, node)?;
            }
        }
        self.afflict(fault, node, Span::ZERO);
        // Frames that already wait for a starved node keep their times, up to the end that was planned.
        let is_queued = matches!(fault, Lasting::Starved { .. });
        self.calm(if is_queued { began + length } else { self.world.now() }, true)
    }

    /// Those without which two machines are left to tell the time.
    fn spare_nodes(&self) -> Vec<NodeId> {
        let nodes = &self.world.topology.nodes;
        let active = || (0..).zip(nodes).filter(|(id, it)| !it.retired && self.world.is_up(*id));
        let is_spare = |node: &NodeId| {
            let mut machines = active().filter(|it| it.0 != *node).map(|it| it.1.machine);
            machines.next().is_some_and(|first| machines.any(|it| it != first))
        };
        active().map(|it| it.0).filter(is_spare).collect()
    }

    /// It takes the place of what an earlier call began.
    fn afflict(&mut self, fault: Lasting, node: NodeId, length: Span) {
        let faults = match fault {
            Lasting::Starved { per_byte } => vec![Fault::Starve { node, per_byte, length }],
            Lasting::Crowded { loops } => {
                vec![Fault::Sick { node, sickness: Sickness::Crowded(loops), length }]
            }
            Lasting::SlowDisk { by } => vec![Fault::SlowSyncs { node, by, length }],
            Lasting::SlowDisks { by } => {
                self.world.node_ids().map(|node| Fault::SlowSyncs { node, by, length }).collect()
            }
            Lasting::FailingWrites => vec![],
        };
        faults.into_iter().for_each(|fault| self.world.inject(fault));
    }

    /// A failed write ends its node, and so does the first one after each start.
    fn endure(&mut self, fault: Lasting, node: NodeId) -> Result<(), Violation> {
        if matches!(fault, Lasting::FailingWrites) {
            self.world.inject(Fault::FullDisk { node, length: STEP * 2 });
        }
        self.run_for(STEP)
    }
}
