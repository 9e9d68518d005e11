//! A thread of lanes goes round those that are due. Frames leave after each turn, and the log and
//! the clients' threads are woken at the end of the round, as in the daemon.

use meridian_engine::{Effect, Input, Period, Requests};
use meridian_model::{Endpoint, NodeId};
use meridian_node::policy;
use meridian_time::Span;

use super::hardware::for_bytes;
use super::log::entry_sizes;
use super::{Inside, Thread, ThreadState};
use crate::World;
use crate::disk::NodeBook;

const PASSES: u16 = policy::PASSES as u16;

impl World {
    pub(in crate::world) fn call_lane(&mut self, me: Endpoint) {
        self.lane(me).is_due = true;
        let thread = self.daemon(me.node).crew.thread_of(me.node, me.lane);
        self.wake(thread);
    }

    /// An input has come. Requests need not wake a lane that has planned its next batch.
    pub(in crate::world) fn hand_to_lane(&mut self, to: Endpoint, input: Input<NodeBook>) {
        let can_wait = match &input {
            Input::Topology(topology) => {
                self.lay_out_relays(to.node, topology);
                false
            }
            Input::Requests(Requests { requests, small, .. }) => {
                let unpacked = small.iter().map(|it| it.0.into());
                let requests = Vec::from_iter(unpacked.chain(requests.iter().cloned()));
                let crew = &mut self.daemon(to.node).crew;
                requests.iter().for_each(|request| crew.count_request(request));
                let lane = self.lane(to);
                lane.arrived += requests.iter().map(|request| request.weight()).sum::<usize>();
                lane.arrived < lane.engine.room_in_batch()
            }
            _ => false,
        };
        self.lane(to).inbox.push(input);
        if !can_wait {
            self.call_lane(to);
        }
    }

    /// The thread's first lane from that step of a round on that wants a turn, as the next step.
    pub(super) fn due_step(&mut self, thread: Thread, from: u16) -> Option<u16> {
        let (node, lanes) = (thread.node()?, self.shape.lanes);
        let process = self.process(node);
        (from..PASSES * lanes).find(|step| {
            let lane = &process.lanes[usize::from(step % lanes)];
            lane.is_due
                && !lane.is_turning
                && process.daemon.crew.thread_of(node, step % lanes) == thread
        })
    }

    /// A thread's next job: a turn, or on the sockets' thread, between rounds, the sockets' work.
    pub(super) fn run_crew(&mut self, thread: Thread, node: NodeId, waking: Span) -> Span {
        let &mut ThreadState { round, ready_at, has_done_sockets, .. } = self.thread(thread);
        let has_sockets = thread == Thread::Peers(node) && self.daemon(node).peers.has_work();
        let step = round.and_then(|(step, _)| self.due_step(thread, step));
        let step =
            step.or_else(|| self.due_step(thread, 0).filter(|_| has_done_sockets || !has_sockets));
        let me = step.map(|step| Endpoint { node, lane: step % self.shape.lanes });
        let took = match me {
            Some(me) => self.run_lane(me, waking),
            None => self.run_peers(node, waking),
        };
        let (now, state) = (self.now, self.thread(thread));
        state.has_done_sockets = me.is_none();
        state.round = step.map(|step| (step + 1, round.map_or(now, |(_, began)| began)));
        self.daemon(node).crew.count(me.map(|it| it.lane), now - ready_at, took);
        took
    }

    /// Called after each job. If the round is over, it wakes those whom the round has given work.
    pub(super) fn goes_on_with_round(&mut self, thread: Thread, node: NodeId) -> bool {
        let Some((step, began)) = self.thread(thread).round else { return false };
        let is_late = self.now - began > policy::PASS_MAX.into();
        if self.due_step(thread, step).is_some_and(|step| step < self.shape.lanes || !is_late) {
            return true;
        }
        self.thread(thread).round = None;
        if thread == Thread::Peers(node) {
            let took = self.now - began;
            self.daemon(node).crew.count_round(took);
        }
        self.weigh_lanes(node);
        let apis = (0..self.api_threads()).map(|index| Thread::Api(node, index));
        for thread in apis.chain([Thread::Log(node)]) {
            if self.has_work(thread) {
                self.wake(thread);
            }
        }
        false
    }

    fn run_lane(&mut self, me: Endpoint, mut took: Span) -> Span {
        let costs = self.costs_on(me.node);
        let lane = self.lane(me);
        (lane.is_due, lane.is_turning, lane.arrived) = (false, true, 0);
        for input in &lane.inbox {
            match input {
                Input::Requests(it) => took += costs.message * it.count() as i64,
                Input::Frame { .. } => took += costs.frame,
                _ => {}
            }
        }
        let messages = lane.engine.messages();
        let effects = self.begin_turn(me);
        self.daemon(me.node).crew.period = self.lane(me).engine.period();
        self.daemon(me.node).crew.sync_wait = self.lane(me).engine.sync_wait();
        self.daemon(me.node).crew.rounds = self.lane(me).engine.rounds();
        took += costs.turn + costs.message * (self.lane(me).engine.messages() - messages) as i64;
        for effect in &effects {
            match effect {
                Effect::Send { .. } => took += costs.frame,
                Effect::Persist(batch) => {
                    for bytes in entry_sizes(batch) {
                        took += costs.entry + for_bytes(costs.kib_logged, bytes);
                    }
                }
                _ => {}
            }
        }
        self.happen_in(me.node, self.now + took, Inside::Turned { lane: me.lane, effects });
        took
    }

    pub(super) fn end_lane_job(&mut self, me: Endpoint, effects: Vec<Effect>) {
        self.lane(me).is_turning = false;
        if self.lane(me).is_due {
            self.call_lane(me);
        }
        self.end_turn(me, effects);
    }

    /// As the lane that turned last had it.
    pub(super) fn period(&mut self, node: NodeId) -> Period {
        self.daemon(node).crew.period
    }
}
