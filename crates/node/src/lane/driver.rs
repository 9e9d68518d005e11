//! A lane's thread: collect, read the clock, turn the engine, carry out its effects, rest.

use std::sync::Arc;
use std::time::{Duration, Instant};

use meridian_engine::{Config, Effect, Engine, Input, Reading, Stored};
use meridian_model::{Endpoint, GroupId, NodeId};
use meridian_store::{Book, Log, Store};
use meridian_timekeeper::Clock;
use meridian_timekeeper::precise::tighten_timers;

use super::inbox::Mail;
use super::{Callers, Lanes, Report};
use crate::pace::Pacer;
use crate::peers::Transport;

/// An engine's wait is measured on a counter that may jump, so it is never trusted for long.
const WAIT_MAX: Duration = Duration::from_millis(100);
/// A lane whose turns take this long is a bottleneck, so it leaves the sockets to others.
const LONG_TURN: Duration = Duration::from_millis(1);
/// A turn this long is seen by clients, and soon by the followers' election timers.
const SLOW_TURN: Duration = Duration::from_millis(100);

/// What a lane needs from its node.
pub struct Driver {
    pub me: Endpoint,
    pub lanes: Arc<Lanes>,
    pub transport: Arc<Transport>,
    pub store: Store,
    pub clock: Clock,
    pub pace: Duration,
}

impl Driver {
    pub fn spawn(self, config: Config, stored: Vec<Stored<Book>>) -> std::io::Result<()> {
        let thread = std::thread::Builder::new().name(format!("lane-{}", self.me.lane));
        thread.spawn(move || self.run(config, stored)).map(drop)
    }

    fn run(self, config: Config, stored: Vec<Stored<Book>>) {
        tighten_timers();
        let index = usize::from(self.me.lane);
        let (lane, lanes) = (&self.lanes.lanes[index], self.lanes.clone());
        let log = self.store.log(move |batch| lanes.tell(index, Input::Persisted { batch }));
        let mut engine = Engine::new(config, self.store.disk(), stored);
        let (mut mail, mut effects) = (Mail::default(), Vec::new());
        let mut callers = Callers::default();
        let mut pacer = Pacer::new(self.pace);
        let (mut turns, mut busy) = (0, Duration::ZERO);
        let (mut has_slack, mut addressees) = (true, Vec::new());
        let mut deadline = Instant::now();
        loop {
            if has_slack {
                self.transport.receive();
            }
            lane.inbox.collect(deadline, &mut mail);
            let began = Instant::now();
            // Rule 1 needs a reading taken after these requests and frames arrived.
            let clock = self.clock.read();
            let reading = Reading { counter: clock.counter, interval: clock.interval };
            let requests = mail.submissions.drain(..).flat_map(|batch| callers.admit(batch));
            let wait = engine.turn(reading, mail.inputs.drain(..).chain(requests), &mut effects);
            deadline = began + wait.to_duration().min(WAIT_MAX);

            let turned = Instant::now();
            for effect in effects.drain(..) {
                if let Effect::Send { to, .. } = &effect {
                    addressees.push(to.node);
                }
                self.perform(effect, &log, &mut callers, turned);
            }
            has_slack = turned - began < LONG_TURN;
            self.flush(&mut addressees, has_slack);
            callers.end_turn();
            if mail.status_wanted || turns == 0 {
                let (status, latencies) = (engine.status(), callers.latencies);
                lane.report.send_replace(Some(Arc::new(Report { status, latencies, turns, busy })));
            }

            let took = began.elapsed();
            if took > SLOW_TURN {
                tracing::warn!(lane = index, ?took, "a slow turn");
            }
            turns += 1;
            busy += took;
            pacer.rest();
        }
    }

    fn perform(&self, effect: Effect, log: &Log, callers: &mut Callers, now: Instant) {
        match effect {
            Effect::Reply { ticket, reply } => callers.reply(ticket, reply, now),
            Effect::Send { to, frame } if to.node == self.me.node => {
                self.lanes.frame(self.me, to.lane, frame.into());
            }
            Effect::Send { to, frame } => self.transport.queue(self.me.lane, to, frame.into()),
            Effect::Persist(batch) => log.persist(batch),
            Effect::Fetch { group, from } => self.fetch(group, from),
            Effect::Resync => self.clock.resync(),
            Effect::Note(note) => {
                tracing::info!(group = note.group, term = note.term, "{}", note.what)
            }
        }
    }

    fn flush(&self, nodes: &mut Vec<NodeId>, has_slack: bool) {
        nodes.sort_unstable();
        nodes.dedup();
        for node in nodes.drain(..).filter(|&node| node != self.me.node) {
            if has_slack { self.transport.flush(node) } else { self.transport.flush_later(node) }
        }
    }

    fn fetch(&self, group: GroupId, from: NodeId) {
        let (store, lanes, lane) = (self.store.clone(), self.lanes.clone(), self.me.lane);
        let import = move |stream: &mut dyn std::io::Read| store.receive_copy(group, stream);
        self.transport.fetch(group, from, import, move |copied| {
            if let Err(error) = &copied {
                tracing::warn!(group, from, %error, "could not copy a checkpoint");
            }
            lanes.tell(lane.into(), Input::Fetched { group, book: copied.ok() });
        });
    }
}
