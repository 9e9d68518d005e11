//! `bench` against a simulated cluster: the same requests, client, figures and check.

use std::collections::BTreeMap;

use meridian_bench::{Config, Report, Script, Surge, Usage};
use meridian_model::{OPEN_WALLETS_MAX, Terms};
use meridian_time::{Monotonic, Span, Timestamp};

use super::clients::Clients;
use super::workload::{EUR, open};
use crate::dice::{Dice, millis, secs};
use crate::world::{START, Tag, Thread};
use crate::{Check, Cut, Fault, Options, Shape, Violation, World};

/// For the clients to connect before the first request is due.
const LEAD_IN: Span = millis(250);

pub struct LoadRun {
    /// It must have hardware.
    pub shape: Shape,
    pub config: Config,
    pub seed: u64,
    /// Each with its time from the start of the load.
    pub faults: Vec<(Span, Fault)>,
    /// The first client's work takes so many percent of the usual time.
    pub slow_client: i64,
    /// Times in which the nodes' work takes so many times as long.
    pub hiccups: Vec<Surge>,
    /// Set it to count what a real node would do. Otherwise some lanes take the slow paths at random, as in any
    /// other simulation. The report's counters then have the messages too, as `sent_` and their kind.
    pub is_measured: bool,
}

impl LoadRun {
    pub fn new(shape: Shape, config: Config, seed: u64) -> Self {
        let (faults, hiccups) = (Vec::new(), Vec::new());
        Self { shape, config, seed, faults, slow_client: 100, hiccups, is_measured: false }
    }

    /// Cuts a region's nodes off from the others. Its clients still reach both sides.
    pub fn cut_region(&mut self, region: u16, at: Span, length: Span) {
        let (inside, outside): (Vec<_>, Vec<_>) =
            (0..self.shape.nodes).partition(|node| node % self.shape.regions == region);
        for (from, to) in [(inside.clone(), outside.clone()), (outside, inside)] {
            self.faults.push((at, Fault::Cut { cut: Cut { from, to, delays: false }, length }));
        }
    }

    pub fn run(self) -> Result<Report, Violation> {
        let Self { shape, config, seed, .. } = &self;
        let mut world = World::new(*shape, *seed, Options::default());
        world.keeps_books_resident = true;
        world.is_measured = self.is_measured;
        open_wallets(&mut world, config)?;
        let start = world.now() + LEAD_IN;
        let is_regional = shape.hardware.is_some_and(|it| it.nodes_per_host < shape.nodes);
        let regions = (shape.regions.into(), is_regional && shape.regions > 1);
        let mut script = Script::new(config, regions, (counter_at(start), start), *seed);
        script.options.iter().for_each(|&options| _ = world.add_client(options));
        world.slow_client(0, self.slow_client);
        for &Surge { at, seconds, factor } in &self.hiccups {
            let after = |seconds: f64| start + Span::from_nanos((seconds * 1e9) as i64);
            world.slow_nodes(after(at)..after(at + seconds), factor);
        }
        for (at, fault) in self.faults.iter().cloned() {
            world.inject(Fault::Later { after: LEAD_IN + at, fault: Box::new(fault) });
        }

        let window = script.window();
        send_until(&mut world, &mut script, window.start)?;
        let (counted, _) = (world.coverage(), world.take_busy_times());
        send_until(&mut world, &mut script, window.end)?;
        let (usage, client_cores) = usage_of(&mut world, &counted, window.end - window.start);
        while script.next_due().is_some() || world.clients.iter().any(|it| it.backlog() > 0) {
            let until = counter_at(world.now() + millis(10));
            send_until(&mut world, &mut script, until)?;
        }
        world.judge_timing()?;
        let unchecked = |error| Violation { check: Check::Panic, what: format!("{error}") };
        script.report(usage, client_cores).map_err(unchecked)
    }
}

fn counter_at(time: Timestamp) -> Monotonic {
    Monotonic::ZERO + (time - START)
}

fn open_wallets(world: &mut World, config: &Config) -> Result<(), Violation> {
    let (setup, mut openers) = (config.load.setup(), Clients::new(Dice::new(0)));
    let terms = Terms { currency: EUR, opening_balance: setup.balance, overdraft_limit: 0 };
    // No group gets twice its share of a run of wallets.
    let step = OPEN_WALLETS_MAX * world.shape.groups as usize / 2;
    for first in (1..=setup.wallets).step_by(step) {
        let wallets = (first..=setup.wallets).take(step);
        for request in open(world.topology.sharding, terms, wallets) {
            openers.submit(world.now() + secs(3), request, None, true);
        }
    }
    let mut what = String::new();
    for _ in 0..60 {
        openers.run_for(world, secs(1))?;
        match openers.unfinished().or_else(|| world.unsettled()) {
            Some(unsettled) => what = unsettled,
            None => return Ok(()),
        }
    }
    Err(Violation { check: Check::Progress, what })
}

fn send_until(world: &mut World, script: &mut Script, until: Monotonic) -> Result<(), Violation> {
    loop {
        let next = script.next_due().filter(|&(due, _)| due < until);
        world.run_for(next.map_or(until, |(due, _)| due) - counter_at(world.now()))?;
        for (at, completion) in world.clients.iter_mut().flat_map(|it| it.completed.drain(..)) {
            script.record(counter_at(at), completion);
        }
        let Some((due, sender)) = next else { return Ok(()) };
        let room = script.options[sender].backlog - world.clients[sender].backlog();
        for (sent, item) in script.take(sender, due, room) {
            world.submit(sender, Tag::Load(sent), item);
        }
    }
}

/// Of the servers, and the cores of the clients. The counters also tell the cores of each kind of thread.
fn usage_of(world: &mut World, before: &BTreeMap<&str, u64>, length: Span) -> (Usage, f64) {
    let each_second = |count: f64| count * 1e9 / length.as_nanos() as f64;
    let (mut usage, mut busy) = (Usage::default(), BTreeMap::<_, Span>::new());
    for (name, count) in world.coverage() {
        let grown = count.saturating_sub(before.get(name).copied().unwrap_or(0));
        usage.counters_per_s.insert(name.replace(' ', "_"), each_second(grown as f64));
    }
    for (thread, time) in world.take_busy_times() {
        let kind = match thread {
            Thread::Hand(..) => "hands",
            Thread::Peers(_) => "peers",
            Thread::Log(_) => "log",
            Thread::Saver(_) => "saving",
            Thread::Api(..) => "api",
            Thread::Client(_) => "clients",
        };
        *busy.entry((thread.node(), kind)).or_default() += time;
    }
    for ((node, kind), time) in busy {
        let cores = each_second(time.as_nanos() as f64 / 1e9);
        *usage.counters_per_s.entry(format!("seconds_in_{kind}")).or_default() += cores;
        if let Some(node) = node {
            usage.processes.entry(format!("node{node}")).or_default().cores += cores;
        }
    }
    let client_cores = usage.counters_per_s.get("seconds_in_clients").copied().unwrap_or(0.0);
    (usage, client_cores)
}
