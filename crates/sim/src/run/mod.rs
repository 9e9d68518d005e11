//! One seed from start to finish: open the wallets, raise a storm, wait for the calm, judge.

mod aim;
mod archive;
mod calm;
mod campaign;
mod clients;
mod clock_faults;
mod consumer;
mod damage;
mod dispatchers;
mod dropping;
mod forgetting;
mod labels;
mod large;
mod lasting;
mod load;
mod membership;
mod nemesis;
mod operations;
mod operator;
mod restores;
mod steps;
mod workload;

use std::collections::BTreeMap;

use meridian_model::{NodeId, Request};
use meridian_time::{Span, Timestamp};

use crate::dice::{Dice, micros, millis, secs};
use crate::timekeeping::PARTED_FROM;
use crate::world::Rehearsal;
use crate::{
    Check, Fault, Options, Safeguard, Shape, Sickness, Violation, World, oracle, run_timekeeping,
};
pub use archive::run_archive;
pub use campaign::{Campaign, Failure, Summary};
use clients::Clients;
use consumer::Consumer;
use dispatchers::Dispatchers;
pub use large::{LargeReport, LargeRun};
pub use load::LoadRun;
use nemesis::{FAULT_LENGTH_MAX, Nemesis};
pub use operator::play_the_operator;
use workload::Workload;

/// How long a cluster without faults may take to finish everything. It needs a small part of this.
const CALM_MAX: Span = secs(90);
/// With a longer delay, a few checkpoints in a row can take over a second, which makes a node sick.
const SLOW_CHECKPOINT: Span = millis(350);
/// The operator gives the cluster this long after the last fault to mend itself.
const OPERATOR_PATIENCE: Span = secs(5);
/// The counters of the replicas' checks of themselves, of each other and of messages. No seed's faults may trip one.
const ALARMS: &[&str] = &[
    "flawed_ledgers",
    "disputes",
    "breaches",
    "disagreements",
    "half_applied_legs",
    "wrong_copies",
    "frames_malformed",
    "legs_left_out",
    "legs_posted_late",
    "messages_refused",
    "entries_differed",
    "forks found",
];
const FORK_ALARMS: [&str; 3] = ["messages_refused", "entries_differed", "forks found"];
/// One seed in so many also runs the references' world, which costs about as much as the ledger's.
const TIMEKEEPING_EVERY: u64 = 8;
/// One seed in so many also runs a second cluster, whose membership is attacked.
const MEMBERSHIP_EVERY: u64 = 3;
/// Of the others, one in so many runs a second cluster whose nodes go missing, and get stand-ins.
const HEALING_EVERY: u64 = 6;
/// And one in so many runs a second cluster with faults beside a voter that is dropped.
const DROPPING_EVERY: u64 = 3;
/// And one in so many a second cluster with the archive on.
const ARCHIVE_EVERY: u64 = 12;
/// And one in so many a second cluster whose number of replicas keeps changing.
const RECOUNT_EVERY: u64 = 12;
/// In one seed in so many, work takes time, frames take the relays, and the real client is used.
/// The others do without, since every delay is slack in which a missing wait could hide.
const HARDWARE_EVERY: u64 = 5;
/// One seed in so many has a consumer of the feed. The others do without, since it keeps every group awake.
const FEED_EVERY: u64 = 4;

#[derive(Clone, Debug, PartialEq)]
pub struct Verdict {
    pub violation: Option<Violation>,
    pub coverage: BTreeMap<&'static str, u64>,
    /// See [`World::digest`].
    pub digest: u64,
}

/// A panic in the engine is left to the caller; a [`Campaign`] reports it with its seed.
pub fn run_seed(seed: u64, options: Options) -> Verdict {
    // The stores log the damage that they meet, which in a seed is no news.
    let _quiet = tracing::subscriber::set_default(tracing::subscriber::NoSubscriber::new());
    let mut time = Verdict { violation: None, coverage: BTreeMap::new(), digest: 0 };
    if seed.is_multiple_of(TIMEKEEPING_EVERY) {
        time = run_timekeeping(seed, options);
    }
    // The ledger's world troubles its masters too little to miss one of their safeguards.
    let only_time = Safeguard::OF_MASTERS.iter().any(|it| options.without == Some(it.1));
    if time.violation.is_some() || only_time {
        return time;
    }
    let mut verdict = run_ledger(Run::new, seed, options);
    let run = |begin: fn(u64, Options) -> Run| Some(run_ledger(begin, seed, options));
    let second = match seed {
        _ if verdict.violation.is_some() => None,
        _ if seed.is_multiple_of(MEMBERSHIP_EVERY) => run(Run::against_membership),
        _ if seed % HEALING_EVERY == 1 => run(Run::against_healing),
        _ if seed % DROPPING_EVERY == 2 => run(Run::against_dropping),
        _ if seed % ARCHIVE_EVERY == 10 => Some(run_archive(seed, options)),
        _ if seed % RECOUNT_EVERY == 4 => run(Run::against_recounting),
        _ => None,
    };
    if let Some(second) = second {
        for (path, times) in second.coverage {
            let total = verdict.coverage.entry(path).or_default();
            *total = total.saturating_add(times);
        }
        (verdict.violation, verdict.digest) = (second.violation, verdict.digest ^ second.digest);
    }
    verdict.coverage.extend(time.coverage);
    verdict
}

/// Only that seed's cluster whose number of replicas changes.
pub fn run_recounting(seed: u64, options: Options) -> Verdict {
    run_ledger(Run::against_recounting, seed, options)
}

fn run_ledger(begin: impl Fn(u64, Options) -> Run, seed: u64, options: Options) -> Verdict {
    let mut run = begin(seed, options);
    run.world.rehearsal = Rehearsal::UnderWay;
    let mut violation = run.play().err();
    if let Rehearsal::EndedAt(node) = run.world.rehearsal {
        let twin = run.world.give_up(node);
        run = begin(seed, options);
        run.world.rehearsal = twin.map_or(Rehearsal::None, |it| Rehearsal::Gave(it.into()));
        run.world.narrate(format_args!(
            "that was to copy the process of node {node}; the story begins again"
        ));
        violation = run.play().err();
    }
    let coverage = run.world.coverage();
    // A restore with no signal sets them off rightly.
    let restores = ["running machines put back", "machines restored from a snapshot"];
    let is_forked =
        !run.world.shape.signals_restores && restores.iter().any(|it| coverage.contains_key(it));
    // A follower that took a second entry calls its ledger flawed, and is refilled.
    let has_second_entries = coverage.get("entries_differed").is_some_and(|&it| it > 0);
    let is_expected =
        |it: &&str| FORK_ALARMS.contains(it) || *it == "flawed_ledgers" && has_second_entries;
    let mut alarms = ALARMS.iter().filter(|it| !(is_forked && is_expected(it)));
    let alarm = alarms.find(|&name| coverage.get(name).is_some_and(|&count| count > 0));
    let alarm = alarm.map(|name| Violation { check: Check::Panic, what: format!("it has {name}") });
    // An alarm is the cause of a stall, but says less than a broken promise does.
    let violation = match violation {
        Some(Violation { check: Check::Progress, .. }) | None => alarm.or(violation),
        broken => broken,
    };
    Verdict { violation, coverage, digest: run.world.digest() }
}

fn consumer(seed: u64) -> Option<Consumer> {
    (seed % FEED_EVERY == 1).then(|| Consumer::new(Dice::new(seed.rotate_left(48))))
}

pub struct Run {
    dice: Dice,
    pub world: World,
    clients: Clients,
    workload: Workload,
    nemesis: Nemesis,
    /// In every third seed, nodes are slowed as well, so that sick ones give up their groups amid the other faults.
    /// It has dice of its own, and takes the place of no other fault or request.
    slowing: Option<Dice>,
    /// In every eighth, all time sources step once the storm is over.
    stepping: Option<Dice>,
    /// From `PARTED_FROM` on there are several regions, whose sources drift apart before and during the storm.
    parting: Option<Dice>,
    /// In as many others as step, one fault then stays.
    lasting: Option<Dice>,
    failing_archive: Option<Dice>,
    recounting: Option<Dice>,
}

impl Run {
    pub fn new(seed: u64, options: Options) -> Self {
        let mut dice = Dice::new(seed);
        let slowing = (seed % 3 == 1).then(|| Dice::new(!seed));
        let stepping =
            (seed % 8 == 4 && seed < PARTED_FROM).then(|| Dice::new(seed.rotate_left(32)));
        let parting = (seed >= PARTED_FROM).then(|| Dice::new(seed.rotate_left(56)));
        let mut shapes = std::iter::repeat_with(|| Shape::draw(&mut dice));
        let shape = shapes.find(|it| parting.is_none() || it.regions > 1).expect("they never end");
        let mut shape = shape.quick_to_heal(&mut Dice::new(seed.rotate_left(8)));
        let mut whole = (seed % HARDWARE_EVERY == 2).then(|| Dice::new(seed.rotate_left(16)));
        whole.iter_mut().for_each(|dice| shape = shape.with_hardware(dice));
        let mut run = Self { slowing, stepping, ..Self::with(shape, dice, Nemesis::new, options) };
        run.parting = parting;
        run.lasting = (seed % 8 == 2).then(|| Dice::new(seed.rotate_left(40)));
        run.clients.consumer = consumer(seed);
        run.clients.dispatchers = whole.map(|dice| Dispatchers::new(dice, &mut run.world));
        run
    }

    fn against_membership(seed: u64, options: Options) -> Self {
        let mut dice = Dice::new(!seed);
        let mut shape = Shape::draw(&mut dice).crowd(&mut dice);
        shape.signals_restores = !shape.quorums().is_even() || dice.percent(50);
        let mut run = Self::with(shape, dice, Nemesis::against_membership, options);
        run.clients.consumer = consumer(seed);
        run
    }

    /// Every region has nodes to spare.
    fn against_healing(seed: u64, options: Options) -> Self {
        let mut dice = Dice::new(seed.rotate_left(24));
        let mut shape = Shape::draw(&mut dice);
        shape.nodes =
            if shape.regions > 1 { 8 } else { shape.replicas as u16 + dice.pick(&[1, 2, 3]) };
        // With many groups, some other one seldom survives the loss of a majority.
        if shape.regions == 1 && dice.percent(60) {
            shape.groups = 1;
        }
        shape.limits.heal_after = Some(dice.pick(&[secs(1), secs(1), secs(3)]));
        Self::with(shape, dice, Nemesis::against_healing, options)
    }

    /// Voters are dropped soon, or only when a peer stops cleanly.
    fn against_dropping(seed: u64, options: Options) -> Self {
        let mut dice = Dice::new(seed.rotate_left(48));
        let mut shape = Shape::draw(&mut dice);
        shape.limits.drop_after = dice.pick(&[secs(1), secs(2), shape.limits.drop_after]);
        shape.limits.heal_after = dice.pick(&[None, None, Some(secs(4))]);
        Self::with(shape, dice, Nemesis::against_dropping, options)
    }

    /// Amid the faults of one of those three.
    fn against_recounting(seed: u64, options: Options) -> Self {
        let mut dice = Dice::new(seed.rotate_left(12));
        let mut shape = Shape {
            nodes: 7,
            is_recounted: true,
            signals_restores: true,
            ..Shape::draw(&mut dice)
        };
        shape.replicas = shape.replicas.max(3);
        shape.limits.drop_after = dice.pick(&[secs(1), shape.limits.drop_after]);
        shape.limits.heal_after = dice.pick(&[None, Some(secs(2))]);
        let nemeses: [fn(Dice) -> Nemesis; 3] =
            [Nemesis::against_membership, Nemesis::against_healing, Nemesis::against_dropping];
        let (nemesis, recounting) = (dice.pick(&nemeses), Some(Dice::new(dice.seed())));
        Self { recounting, ..Self::with(shape, dice, nemesis, options) }
    }

    fn recount(&mut self) {
        let active = self.world.topology.nodes.iter().filter(|it| !it.retired).count() as u32;
        if let Some(dice) = &mut self.recounting
            && let count = dice.pick(&[3, 3, 4, 4, 5, 6, 7]).min(active)
            && dice.percent(50)
        {
            self.world.count("changes of the number of replicas");
            self.world.inject(crate::Fault::Replicas { count });
        }
    }

    fn with(shape: Shape, mut dice: Dice, nemesis: fn(Dice) -> Nemesis, options: Options) -> Self {
        let seed = dice.seed();
        let (keeps_marks, stock_masters) = (seed.is_multiple_of(3), seed.is_multiple_of(2));
        let more_masters = if seed.is_multiple_of(5) { shape.liars } else { 0 };
        let shape = Shape { keeps_marks, stock_masters, more_masters, ..shape };
        let world = World::new(shape, seed, options);
        Self {
            clients: Clients::new(Dice::new(dice.seed())),
            workload: Workload::new(Dice::new(dice.seed()), world.topology.sharding),
            nemesis: nemesis(Dice::new(dice.seed())),
            slowing: None,
            stepping: None,
            parting: None,
            lasting: None,
            failing_archive: None,
            recounting: None,
            dice,
            world,
        }
    }

    pub fn play(&mut self) -> Result<(), Violation> {
        self.insist_on(self.workload.opening());
        self.calm(self.world.now(), false)?;
        if let Some(dice) = self.parting.take() {
            self.part_sources(dice)?;
        }
        let quiet_from = self.storm()?;
        self.world.narrate(format_args!("the storm is over"));
        self.world.disarm();
        self.clients.consumer.iter_mut().for_each(Consumer::pause);
        self.world.judge_timing()?;
        self.calm(quiet_from, true)?;
        if let Some(dice) = self.stepping.take() {
            self.step_sources(dice)?;
        }
        if let Some(dice) = self.lasting.take() {
            self.outlast_a_fault(dice)?;
        }
        self.insist_on(self.workload.closing(self.world.true_now()));
        self.clients.consumer.iter_mut().for_each(|it| it.read_until(self.world.true_now()));
        self.calm(self.world.now(), true)?;
        self.world.judge_with(self.clients.consumer.as_ref().map(|it| &it.consumed))?;
        oracle::second_opinion(&self.world, self.workload.setup.clone())
    }

    #[cfg(test)]
    pub fn play_among_forgeries(&mut self, forger: Dice) -> Result<(), Violation> {
        self.insist_on(self.workload.opening());
        self.calm(self.world.now(), false)?;
        self.world.forger = Some(forger);
        self.storm().map(drop)
    }

    fn insist_on(&mut self, requests: Vec<Request>) {
        requests.into_iter().for_each(|it| self.clients.submit(self.world.now(), it, None, true));
    }

    /// Each fault lands in a burst of requests, and others follow while it lasts and as it ends.
    /// Returns when the last fault will be over.
    fn storm(&mut self) -> Result<Timestamp, Violation> {
        self.world.spite = self.dice.pick(&[0, 0, 5, 25]);
        self.world.stops_at_moments = self.nemesis.opening.is_some();
        let gap_max = self.dice.pick(&[millis(300), secs(1), secs(3), secs(10)]);
        for _ in 0..self.dice.between(4, 14) {
            self.slow_a_node();
            self.fail_the_archive();
            self.recount();
            let spread = self.burst(self.world.now(), None);
            let into_it = self.dice.up_to(spread * 2);
            self.run_for(into_it)?;
            let strike = self.nemesis.strike(&mut self.world);
            if let Some(dispatchers) = &mut self.clients.dispatchers {
                dispatchers.strike(&mut self.world, &strike);
            }
            let now = self.world.now();
            self.burst(now, Some(strike.victim));
            let meanwhile = now + self.dice.up_to(strike.length);
            let spread = self.burst(meanwhile, None);
            self.burst(meanwhile + spread, Some(strike.victim));
            self.burst(now + strike.length, Some(strike.victim));
            let lull = std::mem::take(&mut self.nemesis.lull);
            let gap = self.dice.scaled(millis(30), gap_max).max(lull);
            self.run_for(gap)?;
        }
        // The moves that the storm has begun are yet to come to their moments.
        for _ in 0..if self.world.stops_at_moments { 4 } else { 0 } {
            self.burst(self.world.now(), None);
            self.run_for(secs(2))?;
        }
        self.world.stops_at_moments = false;
        while let Some(due) = self.nemesis.later.next_time() {
            self.run_for(due - self.world.now())?;
        }
        Ok(self.world.now() + self.nemesis.length_max)
    }

    fn run_for(&mut self, length: Span) -> Result<(), Violation> {
        let end = self.world.now() + length;
        loop {
            let until = self.nemesis.later.next_time().map_or(end, |due| due.min(end));
            let length = until - self.world.now();
            self.clients.run_for(&mut self.world, length)?;
            while let Some(moment) = self.world.moments.pop_front() {
                self.nemesis.strike_at(&mut self.world, moment);
            }
            self.nemesis.do_what_is_due(&mut self.world);
            if self.world.now() >= end {
                return Ok(());
            }
        }
    }

    fn slow_a_node(&mut self) {
        let Some(dice) = &mut self.slowing else { return };
        let node = dice.below(self.world.node_ids().len()) as NodeId;
        let (by, length) = (dice.scaled(millis(10), millis(100)), dice.up_to(FAULT_LENGTH_MAX));
        self.world.count("fault: late frames");
        self.world.inject(Fault::Sick { node, sickness: Sickness::Late(by), length });
        if dice.percent(50) {
            let node = dice.below(self.world.node_ids().len()) as NodeId;
            let per_byte = dice.scaled(micros(20), millis(1));
            self.world.count("fault: starved node");
            self.world.inject(Fault::Starve { node, per_byte, length });
        }
    }

    /// Returns the time over which the requests are spread.
    fn burst(&mut self, from: Timestamp, node: Option<NodeId>) -> Span {
        let spread = self.dice.scaled(micros(200), millis(300));
        for _ in 0..self.dice.pick(&[1, 3, 6, 16]) {
            let at = from + self.dice.up_to(spread);
            self.clients.submit(at, self.workload.next(self.world.true_time.at(at)), node, false);
        }
        spread
    }

    fn waits_only_beside_slow_checkpoints(&self) -> bool {
        self.world.shape.checkpoint_delay > SLOW_CHECKPOINT
            && self.clients.unfinished().is_none()
            && self.world.unsettled_with(true).is_none()
    }

    /// Runs until the clients have finished and, if asked, the cluster is at rest.
    fn calm(&mut self, mut quiet_from: Timestamp, settle: bool) -> Result<(), Violation> {
        loop {
            self.run_for(millis(200))?;
            let waited = self.world.now() - quiet_from;
            self.nemesis.damaged.review(&self.world);
            if waited > OPERATOR_PATIENCE {
                let is_damaged = |node, group| self.nemesis.damaged.contains(node, group);
                play_the_operator(&mut self.world, &is_damaged);
            }
            let unsettled = || self.world.unsettled().filter(|_| settle);
            match self.clients.unfinished().or_else(unsettled) {
                None => return Ok(()),
                // Its store is the one fault that has not stopped, and nodes rightly lend their leads for that.
                Some(_) if waited > CALM_MAX && self.waits_only_beside_slow_checkpoints() => {
                    self.world.narrate(format_args!("the checkpoints become quick"));
                    self.world.shape.checkpoint_delay = Shape::default().checkpoint_delay;
                    quiet_from = self.world.now();
                }
                Some(what) if waited > CALM_MAX => {
                    let what = self.world.unsettled().unwrap_or(what);
                    return Err(Violation { check: Check::Progress, what });
                }
                Some(_) => {}
            }
        }
    }
}
