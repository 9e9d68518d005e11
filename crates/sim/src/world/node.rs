//! A node's process: it drives each lane's engine as the daemon does, and keeps the driver's duties.

use std::hash::Hash;
use std::sync::Arc;

use meridian_engine::{
    Config, Effect, Engine, FRAME_BYTES_MAX, GroupStatus, Input, LogBatch, ProvedPast, Status,
};
use meridian_model::{Endpoint, GroupId, NodeId, Topology};
use meridian_store::{Job, Mark, Remembered};
use meridian_time::{Generation, Span, Timestamp};

use super::clocks::NodeClock;
use super::cpu::Core;
use super::daemon::{Daemon, Write};
use super::marks::{Memory, Nonces};
use super::sickness::Ailment;
use super::twin::Twin;
use super::watch::Tails;
use super::{Cut, Event, Fault, Loss, World};
use crate::dice::{micros, millis};
use crate::disk::TurnWork;
use crate::disk::{Image, MemoryDisk, NodeBook, NodeDisk};
use crate::oracle::rivals::RivalsOnDisk;
use crate::{Check, Safeguard};

pub struct Backup {
    pub disk: Image,
    pub file: Arc<Topology>,
    pub memory: Memory,
    pub past: ProvedPast,
    /// By group.
    pub rivals: Vec<RivalsOnDisk>,
}

#[derive(Default)]
pub struct Node {
    pub process: Option<Process>,
    pub disk: NodeDisk,
    /// What its last process left in the machine's memory.
    pub mark: Option<Mark>,
    pub nonces: Nonces,
    /// Their copy on its disk, and when it next makes one.
    pub copied_tokens: (Nonces, Timestamp),
    /// Oldest first, each with the cluster file and the memory of its time.
    pub backups: Vec<Backup>,
    /// The disks that faults have taken from it.
    pub lost_disks: Vec<MemoryDisk>,
    pub twin: Option<Twin>,
    /// What its host reports.
    pub generation: Generation,
    /// The cluster file that it has in place of the newest.
    pub own_file: Option<Arc<Topology>>,
    /// It has that file only because it was down, and takes the newest from the first peer in reach.
    pub asks_for_file: bool,
    pub starts: u32,
    /// How many random numbers its marks have had.
    pub draws: u32,
    /// It is down, and is not due to return.
    pub is_gone: bool,
    /// An operator has written it off while it was gone, so it must never return.
    pub is_written_off: bool,
    /// Until when the operator's commands to it are held up, and whether a copy of each gets through.
    pub late_words: (Timestamp, bool),
    /// The groups that it has been given commands for, by the commands' ids.
    pub commands: Vec<GroupId>,
    /// Which of its starts the process is from, so that one life's events do not reach another.
    pub life: u32,
    /// The life that goes on from a snapshot of another. It cannot help leading that one's term again.
    pub second_future: Option<u32>,
    /// Extra delay to its masters (or, if negative, from them), and until when.
    pub time_lag: (Span, Timestamp),
    /// The time that it has saved as proved past, and when it next saves that.
    pub saved_past: (ProvedPast, Timestamp),
    pub disk_stalled_until: Timestamp,
    /// What each write of its log takes on top, and until when.
    pub sync_lag: (Span, Timestamp),
    pub books_stuck_until: Timestamp,
    pub core: Core,
    pub ailment: Option<Ailment>,
}

impl Node {
    pub fn every_disk(&self) -> impl Iterator<Item = &MemoryDisk> {
        [&*self.disk]
            .into_iter()
            .chain(self.twin.iter().map(|it| &*it.disk))
            .chain(&self.lost_disks)
    }

    /// As in the daemon, a peer that is missing from the node's own cluster file is refused.
    fn refuses(&self, peer: NodeId) -> bool {
        self.own_file.as_ref().is_some_and(|file| usize::from(peer) >= file.nodes.len())
    }
}

pub struct Process {
    pub clock: NodeClock,
    /// What its host reported when it started.
    pub generation: Generation,
    pub mark: Mark,
    pub nonces: Nonces,
    /// Whether it found the record of a fork when it started.
    pub has_forked: bool,
    /// A lane has found a fork, and no other may take a turn.
    pub is_ending: bool,
    pub remembered: Remembered,
    pub lanes: Vec<Lane>,
    pub paused_until: Timestamp,
    /// A fault that waits for the middle of a turn.
    pub ambush: Option<Fault>,
    pub daemon: Daemon,
    /// The kinds of work for which the real store has a step coming.
    pub(super) store_jobs: Vec<Job>,
    log_busy_until: Timestamp,
}

pub struct Lane {
    pub engine: Engine<NodeDisk>,
    pub(super) inbox: Vec<Input<NodeBook>>,
    /// What a pause kept the last turn from doing.
    pub(super) unfinished: Vec<Effect>,
    wake: Timestamp,
    /// Turns in a row in which nothing came in or went out.
    idle_turns: u32,
    /// With hardware: it waits for its thread.
    pub(super) is_due: bool,
    pub(super) is_turning: bool,
    /// The weight of the requests in its inbox.
    pub(super) arrived: usize,
    pub(super) tails: Tails,
}

impl World {
    /// From the processes that are running, for a story that two safeguards each put a stop to.
    pub fn remove_safeguard(&mut self, safeguard: meridian_engine::Safeguard) {
        let processes = self.nodes.iter_mut().flat_map(|it| &mut it.process);
        processes.flat_map(|it| &mut it.lanes).for_each(|it| it.engine.remove_safeguard(safeguard));
    }

    /// For the processes that are running, in place of the chance that each lane drew.
    pub fn unpack_at_random(&mut self, percent: u32) {
        let processes = self.nodes.iter_mut().flat_map(|it| &mut it.process);
        processes.flat_map(|it| &mut it.lanes).for_each(|it| it.engine.unpack_at_random(percent));
    }

    pub(super) fn process(&mut self, node: NodeId) -> &mut Process {
        self.nodes[usize::from(node)].process.as_mut().expect("the node is up")
    }

    pub(super) fn start(&mut self, id: NodeId) {
        self.narrate(format_args!("node {id} starts"));
        let own_file = self.nodes[usize::from(id)].own_file.clone();
        let topology = own_file.unwrap_or_else(|| self.topology.clone());
        let disk = self.nodes[usize::from(id)].disk.clone();
        let mut stored = disk.open(&self.wanted_on(id));
        let mark = self.take_mark(id);
        let past = mark.past_or(self.nodes[usize::from(id)].saved_past.0);
        let nonces = self.check_nonces(id);
        let has_forked = self.is_fork_recorded(id);
        let lane = |lane| {
            let me = Endpoint { node: id, lane };
            let config = Config {
                me,
                topology: topology.clone(),
                commit_wait: self.shape.commit_wait,
                limits: self.shape.limits,
                seed: self.dice.seed(),
                mark_id: mark.id,
                has_forked,
            };
            let own = stored.extract_if(.., |it| self.topology.endpoint(id, it.group) == me);
            let own: Vec<_> = own.collect();
            let tails = Tails::of(&own);
            let unpacking = [0, 0, 10, 50][config.seed as usize % 4];
            let mut engine = Engine::new(config, disk.clone(), own);
            engine.unpack_at_random(if self.is_measured { 0 } else { unpacking });
            engine.recall_past(past);
            nonces.iter().filter(|it| it.0.0 == lane).for_each(|it| engine.restore_nonces(*it.1));
            if let Some(Safeguard::Engine(safeguard)) = self.options.without {
                engine.remove_safeguard(safeguard);
            }
            let wake = Timestamp::MAX;
            let (inbox, unfinished) = (Vec::new(), Vec::new());
            Lane {
                engine,
                inbox,
                unfinished,
                wake,
                idle_turns: 0,
                is_due: false,
                is_turning: false,
                arrived: 0,
                tails,
            }
        };
        let lanes = (0..self.shape.lanes).map(lane).collect();
        let (clock, now) = (self.new_clock(id), self.now);
        let remembered =
            Remembered::new(("", id), self.epochs(topology.epoch), past, self.rememberers(), 0);
        let node = &mut self.nodes[usize::from(id)];
        (node.starts, node.is_gone) = (node.starts + 1, false);
        node.life = node.starts;
        node.process = Some(Process {
            clock,
            generation: node.generation,
            mark,
            nonces,
            has_forked,
            is_ending: false,
            remembered,
            lanes,
            paused_until: now,
            ambush: None,
            daemon: Daemon::default(),
            store_jobs: Vec::new(),
            log_busy_until: now,
        });
        if self.shape.hardware.is_some() {
            self.start_peers(id, &topology);
        }
        self.start_chores(id);
        self.poll_masters(id);
        for lane in 0..self.shape.lanes {
            self.wake_lane(Endpoint { node: id, lane }, now);
        }
    }

    pub(super) fn deliver(&mut self, to: Endpoint, input: Input<NodeBook>) {
        if self.shape.hardware.is_some() {
            return self.hand_to_lane(to, input);
        }
        self.lane(to).inbox.push(input);
        let at = self.now + self.dice.up_to(self.shape.wake_delay);
        self.wake_lane(to, at);
    }

    pub(super) fn lane(&mut self, at: Endpoint) -> &mut Lane {
        &mut self.process(at.node).lanes[usize::from(at.lane)]
    }

    fn wake_lane(&mut self, endpoint: Endpoint, due: Timestamp) {
        let lane = self.lane(endpoint);
        if due < lane.wake {
            lane.wake = due;
            self.schedule_for(endpoint.node, due, Event::Turn { lane: endpoint.lane, due });
        }
    }

    pub(super) fn turn(&mut self, me: Endpoint, due: Timestamp) {
        if self.lane(me).wake != due {
            return;
        }
        if self.shape.hardware.is_some() {
            return self.call_lane(me);
        }
        let effects = self.begin_turn(me);
        self.end_turn(me, effects);
    }

    pub(super) fn begin_turn(&mut self, me: Endpoint) -> Vec<Effect> {
        // With hardware the event may be another node's, which has given up a core.
        self.enter_store(me.node);
        self.lane(me).wake = Timestamp::MAX;
        for effect in std::mem::take(&mut self.lane(me).unfinished) {
            self.carry_out(me, effect);
        }
        if self.finds_itself_restored(me.node) {
            return Vec::new();
        }
        let load = match self.shape.hardware {
            Some(_) => self.process(me.node).daemon.crew.load(me.lane),
            None => self.shape.load,
        };
        let reading = self.read_clock(me.node, load);
        self.serve_mark(me);
        let commands = self.status_before_commands(me);
        let (lane, mut effects) = (self.lane(me), Vec::new());
        let had_input = !lane.inbox.is_empty();
        (0..4).for_each(|_| _ = lane.engine.read_in_bulk());
        TurnWork::take();
        let wait = lane.engine.turn(reading, lane.inbox.drain(..), &mut effects);
        let work = TurnWork::take();
        if let Some(Effect::Replies(all)) = effects.pop_if(|it| matches!(it, Effect::Replies(_))) {
            effects.extend(all.into_each().map(|(ticket, reply)| Effect::Reply { ticket, reply }));
        }
        lane.idle_turns = if had_input || !effects.is_empty() { 0 } else { lane.idle_turns + 1 };
        if self.has_ended_in_store(me.node) {
            return Vec::new();
        }
        let lane = self.lane(me);
        // Timers may be late. Without that, waiting on a stalled counter would spin.
        let least = micros(1) * (1 << lane.idle_turns.min(11));
        self.wake_lane(me, self.now + wait.max(least));
        self.turns += 1;
        if let Err(what) = work.check(self.shape.limits.turn_budget) {
            self.object(Check::Budget, format!("node {}: {what}", me.node));
        }
        let proved = self.lane(me).engine.proved_past();
        self.keep_proved_past(me.node, proved);
        self.narrate_roles(me);
        for effect in &effects {
            if let Effect::Reply { ticket, reply } = effect {
                self.inspect_reply(*ticket as usize, reply, reading);
            }
        }
        let disk = self.nodes[usize::from(me.node)].disk.clone();
        for book in disk.take_started_checkpoints() {
            if self.keeps_books_resident {
                book.keep_resident();
            }
            let stuck_until = self.nodes[usize::from(me.node)].books_stuck_until;
            let free = self.disk_free(me.node).max(stuck_until);
            let done = free + self.dice.up_to(self.shape.checkpoint_delay);
            self.schedule_for(me.node, done, Event::Saved(book));
        }
        self.watch(me, &effects);
        self.check_commands(me, commands);
        effects
    }

    pub(super) fn end_turn(&mut self, me: Endpoint, mut effects: Vec<Effect>) {
        if !self.moments.is_empty() {
            self.lane(me).unfinished = effects;
            return self.wake_lane(me, self.now);
        }
        let noted = effects.iter().any(|effect| matches!(effect, Effect::Note(_)));
        let ambush = self.ambush(me.node, noted, !effects.is_empty());
        if ambush.is_some() {
            self.lane(me).unfinished = effects.split_off(self.dice.below(effects.len() + 1));
            self.wake_lane(me, self.now);
        }
        effects.into_iter().for_each(|effect| self.carry_out(me, effect));
        if let Some(fault) = ambush {
            self.inject(fault);
        }
    }

    /// The fault, if any, that strikes between a turn's reading and some of its effects.
    fn ambush(&mut self, node: NodeId, rare_step: bool, busy: bool) -> Option<Fault> {
        if rare_step && self.dice.percent(self.spite) {
            self.count("fault: at a rare step");
            let length = self.dice.scaled(millis(20), millis(1_500));
            let (from, to) = (self.node_ids().filter(|&it| it != node).collect(), vec![node]);
            return Some(self.dice.pick(&[
                Fault::Crash { node, loss: Loss::Unsynced, length },
                Fault::Pause { node, length },
                // It is still heard, so what it has just proposed spreads without its knowing.
                Fault::Cut { cut: Cut { from, to, delays: false }, length },
            ]));
        }
        self.process(node).ambush.take_if(|_| busy)
    }

    fn carry_out(&mut self, me: Endpoint, effect: Effect) {
        #[cfg(test)]
        self.keep_specimens_of(&effect);
        match effect {
            Effect::Reply { ticket, reply } => self.take_reply(me, ticket as usize, reply),
            Effect::Replies(_) => unreachable!("they are carried out one by one"),
            Effect::Send { to, frame, direct, hurries, .. } => {
                if direct {
                    self.direct_links.insert((me.node.min(to.node), me.node.max(to.node)));
                }
                self.send(me, to, frame, (direct, hurries))
            }
            Effect::Persist(batch) => self.persist(me, batch),
            Effect::Keep(it) => _ = self.process(me.node).nonces.insert((me.lane, it.peer), it),
            Effect::Forked => self.end_forked(me.node),
            Effect::Fetch { group, from } => {
                self.narrate(format_args!("node {} fetches group {group} from {from}", me.node));
                let at = self.now + self.delay_between(me.node, from);
                self.schedule_for(me.node, at, Event::Fetch { lane: me.lane, group, from });
            }
            Effect::Resync => {
                self.narrate(format_args!("node {} resynchronises its clock", me.node));
                self.resync(me.node);
            }
            Effect::CheckClock => {
                let counter = self.counter(me.node);
                self.process(me.node).clock.client.hurry(counter);
                self.poll_masters(me.node);
            }
            Effect::Quarantined { group, damage } => {
                self.narrate(format_args!("node {} group {group} is damaged: {damage:?}", me.node));
            }
            Effect::Note(note) => {
                self.notes.insert((me.node, note.what));
                self.narrate(format_args!(
                    "node {} group {} term {}: {}",
                    me.node, note.group, note.term, note.what
                ));
            }
        }
    }

    fn send(&mut self, from: Endpoint, to: Endpoint, frame: Vec<u8>, way: (bool, bool)) {
        (self.now, to, &frame).hash(&mut self.digest);
        self.narrate_frame(from, to, &frame);
        if self.is_measured {
            meridian_engine::probe::kinds_in_frame(&frame).for_each(|kind| self.count(kind));
            if from.node != to.node {
                self.count("frames between nodes");
            }
        }
        if from.node != to.node {
            let traffic = &mut self.traffic[usize::from(from.node)];
            traffic.frames += 1;
            traffic.bytes += frame.len() as u64;
        }
        if frame.len() > FRAME_BYTES_MAX {
            return self.count("frames too long to send");
        }
        if self.are_strangers(from.node, to.node) {
            return;
        }
        if self.shape.hardware.is_some() && from.node != to.node {
            return self.hand_to_peers((from, to), frame, way);
        }
        let leaves = self.nodes[usize::from(from.node)].core.pass(self.now, frame.len());
        let delay = (leaves - self.now) + self.delay_between(from.node, to.node);
        let [first, copy] =
            self.network.arrivals((from.node, to.node), self.now, delay, &mut self.dice);
        if let Some(at) = copy {
            self.schedule(at, to.node, Event::Frame { from, lane: to.lane, frame: frame.clone() });
        }
        if let Some(at) = first {
            self.schedule(at, to.node, Event::Frame { from, lane: to.lane, frame });
        }
    }

    pub(super) fn are_strangers(&self, one: NodeId, other: NodeId) -> bool {
        self.nodes[usize::from(one)].refuses(other) || self.nodes[usize::from(other)].refuses(one)
    }

    pub(super) fn disk_free(&self, node: NodeId) -> Timestamp {
        let Node { disk_stalled_until, sync_lag: (by, until), .. } = self.nodes[usize::from(node)];
        disk_stalled_until.max(if self.now < until { self.now + by } else { self.now })
    }

    fn persist(&mut self, me: Endpoint, batch: LogBatch) {
        self.narrate_batch(me, &batch);
        self.traffic[usize::from(me.node)].syncs += u64::from(batch.sync);
        if self.shape.hardware.is_some() {
            let mut write = Write::of(me.lane, &batch);
            write.serial = self.nodes[usize::from(me.node)].disk.queue(batch);
            return self.hand_to_log(me.node, write);
        }
        let cost = if batch.sync { self.shape.sync_delay } else { micros(10) };
        let done = self.disk_free(me.node) + cost + self.dice.up_to(cost);
        let busy_until = &mut self.process(me.node).log_busy_until;
        *busy_until = done.max(*busy_until);
        let (done, number) = (*busy_until, batch.number);
        let serial = self.nodes[usize::from(me.node)].disk.queue(batch);
        self.schedule_for(me.node, done, Event::Written { lane: me.lane, number, serial });
    }

    pub(crate) fn is_gone(&self, node: NodeId) -> bool {
        self.nodes[usize::from(node)].is_gone && !self.has_twin(node)
    }

    pub(crate) fn has_own_file(&self, node: NodeId) -> bool {
        self.nodes[usize::from(node)].own_file.is_some()
    }

    pub(crate) fn is_written_off(&self, node: NodeId) -> bool {
        self.nodes[usize::from(node)].is_written_off
    }

    /// Up and not paused.
    pub fn is_running(&self, node: NodeId) -> bool {
        let process = self.nodes[usize::from(node)].process.as_ref();
        process.is_some_and(|process| process.paused_until <= self.now)
    }

    /// The status of each of `node`'s lanes, if it is up.
    pub fn lanes_of(&self, node: NodeId) -> impl Iterator<Item = Status> {
        let lanes = self.nodes[usize::from(node)].process.iter().flat_map(|it| &it.lanes);
        lanes.map(|lane| lane.engine.status())
    }

    /// How often the group's leader has read the tallies of its book.
    pub fn tally_reads(&self, group: GroupId) -> Option<u64> {
        Some(self.nodes[usize::from(self.leader_of(group)?)].disk.book(group)?.tally_reads())
    }

    /// The replicas on `node`, if it is up.
    pub fn replicas_on(&self, node: NodeId) -> Vec<GroupStatus> {
        self.lanes_of(node).flat_map(|lane| lane.groups).collect()
    }
}
