//! Runs of `meridian release --write-off`, by the command's own logic. Any number may be under way at once.

use meridian_cluster::write_off::{
    Answers, Command, Fence, Loss, Plan, Refusal, Replica, Request, Step,
};
use meridian_engine::{GroupStatus, Input, Role};
use meridian_model::{Endpoint, NodeId, WriteOffOrder};
use meridian_time::{Span, Timestamp};

use super::{Event, World};
use crate::dice::millis;

/// Between two steps of a command.
const PERIOD: Span = millis(20);
const ASKING: Span = millis(500);

pub struct WriteOffRun {
    pub plan: Plan,
    pub command: Command,
    pub is_running: bool,
    began: Timestamp,
}

impl World {
    /// The newest that was given, or why it was refused.
    pub fn last_write_off(&self) -> Option<&Result<WriteOffRun, Refusal>> {
        self.write_offs.last()
    }

    pub fn is_writing_off(&self) -> bool {
        self.write_offs.iter().flatten().any(|it| it.is_running)
    }

    /// The operator accepts just the loss that the plan tells of.
    pub(super) fn write_off(&mut self, request: &Request) {
        self.offer_file();
        let number = self.write_offs.len();
        let run = request.plan(&self.file, &self.answers()).map(|plan| WriteOffRun {
            command: Command::new(number as u64, plan.clone(), plan.loss()),
            plan,
            is_running: true,
            began: self.now,
        });
        if let Err(refusal) = &run {
            self.narrate(format_args!("the write-off is refused: {refusal:?}"));
        }
        self.write_offs.push(run);
        self.step_write_off(number);
    }

    pub(super) fn step_write_off(&mut self, number: usize) {
        let answers = self.answers();
        let Some(run) = self.write_offs[number].as_mut().ok().filter(|it| it.is_running) else {
            return;
        };
        match run.command.step(&self.file, &answers, self.now - run.began) {
            Step::Send(orders) => {
                let Plan { lost, generation, groups } = run.plan.clone();
                for (node, group, order) in orders {
                    if matches!(order, WriteOffOrder::Install { .. }) {
                        let may_lose = groups[&group].loss > Loss::IfItRanElsewhere;
                        self.logs[group as usize].allow_install(generation, &lost, may_lose);
                    }
                    self.send_command(node, group, || Input::WriteOff {
                        group,
                        order: order.clone(),
                    });
                }
            }
            Step::Publish(change) => {
                for &gone in change.write_offs.iter().flat_map(|it| &it.nodes) {
                    self.nodes[usize::from(gone)].is_written_off |= self.is_gone(gone);
                }
                self.node_ids().for_each(|node| self.keep_file_if_down(node));
                let epoch = self.file.epoch + 1;
                self.file
                    .write_offs
                    .extend(change.write_offs.into_iter().map(|it| Fence { epoch, ..it }));
                self.publish_file();
                self.offer_file();
                self.tell_masters_of_write_off(epoch);
            }
            Step::Wait => {}
            Step::Done => {
                run.is_running = false;
                let setbacks = run.command.setbacks.clone();
                return self
                    .narrate(format_args!("write-off {number} ends; setbacks: {setbacks:?}"));
            }
        }
        self.schedule(self.now + PERIOD, 0, Event::WriteOffStep(number));
    }

    pub(super) fn interrupt_write_offs(&mut self) {
        if self.is_writing_off() {
            self.count("write-offs interrupted");
        }
        self.write_offs.iter_mut().flatten().for_each(|it| it.is_running = false);
    }

    /// A node that is down learns of the fence only from a peer.
    fn keep_file_if_down(&mut self, node: NodeId) {
        if !self.is_up(node) && !self.has_own_file(node) {
            let state = &mut self.nodes[usize::from(node)];
            (state.own_file, state.asks_for_file) = (Some(self.topology.clone()), true);
            self.schedule(self.now + ASKING, node, Event::AskForFile);
        }
    }

    pub(super) fn ask_for_file(&mut self, node: NodeId) {
        let tells = |peer| {
            let is_cut = |from, to| self.network.is_cut((from, to), self.now);
            self.is_running(peer)
                && !self.has_own_file(peer)
                && !is_cut(node, peer)
                && !is_cut(peer, node)
        };
        if !self.nodes[usize::from(node)].asks_for_file {
            return;
        }
        if self.is_running(node) && self.node_ids().any(tells) {
            self.give_newest_file(node);
        } else {
            self.schedule(self.now + ASKING, node, Event::AskForFile);
        }
    }

    /// To every node that answers, and that no fault keeps on a file of its own.
    fn offer_file(&mut self) {
        for node in self.node_ids() {
            if self.is_running(node) && self.nodes[usize::from(node)].asks_for_file {
                self.give_newest_file(node);
            }
            if self.is_running(node) && !self.has_own_file(node) {
                for lane in 0..self.shape.lanes {
                    self.deliver(Endpoint { node, lane }, Input::Topology(self.topology.clone()));
                }
            }
        }
    }

    fn answers(&self) -> Answers {
        let mut answers = Answers::default();
        for node in self.node_ids() {
            let file = self.nodes[usize::from(node)].own_file.as_ref().unwrap_or(&self.topology);
            answers.epochs.push(self.is_running(node).then_some(file.epoch));
            for status in self.replicas_on(node).into_iter().filter(|_| self.is_running(node)) {
                answers.replicas.entry(status.group).or_default().push(replica(node, status));
            }
        }
        answers
    }
}

fn replica(node: NodeId, status: GroupStatus) -> Replica {
    Replica {
        node,
        id: status.replica_id,
        term: status.term,
        log: (status.last_term, status.last_index),
        applied: (status.applied_term, status.applied_index),
        voters: status.voters,
        count: Some(status.logged_count as u32),
        has_learners: !status.learners.is_empty(),
        waiting_for: status.waiting_for,
        view: status.view,
        freeze: status.freeze,
        leads: matches!(status.role, Role::Leader | Role::Elected),
        is_damaged: status.role == Role::Damaged,
        is_stalled: status.is_stalled,
        is_intact: status.is_intact,
        is_refilling: status.is_refilling,
    }
}
