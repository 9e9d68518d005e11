//! What every part of an engine shares during a turn: the time, the ways out, and the gate.

mod census;
mod company;
mod counters;
mod gate;
mod haste;
mod health;
mod joining;
mod lag;
mod links;
mod newcomers;
mod past;
mod roll;
mod routes;
mod support;
mod unsynced;

use std::collections::BTreeMap;

use meridian_model::{Endpoint, GroupId, NodeId};
use meridian_time::{ClockRefusal, Interval, Monotonic, Span, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::batching::Batching;
use crate::ports::{
    Config, Damage, Effect, Incarnations, Load, LogBatch, LogWrite, Note, Reading, Safeguard,
    Standing,
};
use crate::timing::{self, Profile};
use crate::wire::{
    Answer, CallId, Checksum, Fitness, Header, LedgerMessage, Message, Query, ReplicaMessage,
    Sequence, Time,
};
use census::Census;
use company::Company;
pub use counters::Counters;
use gate::Gate;
use health::Health;
pub use health::{Examination, Trips};
use joining::Joining;
use links::Links;
use past::Past;
use routes::Routes;
pub use routes::Sent;
use unsynced::Unsynced;

/// Where an answer goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Caller {
    pub front: Endpoint,
    pub call: CallId,
}

/// How far the store has fallen behind. All but the first mean that a checkpoint or a sync is overdue too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Books {
    Current,
    /// The lane wants no more groups to lead.
    Behind,
    /// Its leaders will soon take no new work, so they hand over to peers that are fit.
    Overflowing,
    /// Its followers take no entries either.
    Stuck,
}

pub struct Quarantined {
    pub damage: Damage,
    /// When to say that no repair has begun, if that is still to be said.
    pub overdue_at: Option<Monotonic>,
}

pub struct Lane {
    pub config: Config,
    pub profile: Profile,
    /// The lane's own count of time, which never goes back or leaps, whatever the counter does.
    pub now: Monotonic,
    last_counter: Option<Monotonic>,
    /// The counter and the `earliest` of the last reading that had a time.
    last_time: Option<(Monotonic, Timestamp)>,
    pub standing: Standing,
    /// When replicas next look at their timers. One that cannot wait brings it forward.
    pub tick_at: Monotonic,
    /// This turn's reading. It is replaced at every turn, so no verdict outlives a wait.
    pub clock: Result<Interval, ClockRefusal>,
    may_witness: bool,
    pub clock_well_at: Monotonic,
    /// What the books have yet to save. When it grows far past its limit, leaders take no new work.
    pub unsaved_bytes: u64,
    pub books: Books,
    pub unsynced: Unsynced,
    /// Until then, one of its replicas counts as far behind its leader.
    catching_up_until: Monotonic,
    haste_after: Monotonic,
    /// The node is about to stop.
    pub is_leaving: bool,
    /// A peer has proved that this machine was put back, so nothing more leaves the lane.
    pub is_forked: bool,
    /// Until then, some peer's cluster file is taken to lack this node.
    pub unknown_until: Monotonic,
    /// The groups whose replica here was damaged, and which are not yet whole again.
    pub quarantined: BTreeMap<GroupId, Quarantined>,
    /// How often each group's copy here has been erased or found damaged.
    copies_lost: BTreeMap<GroupId, u64>,
    /// When each region was last pinged.
    roll_called_at: BTreeMap<u16, Monotonic>,
    census: Census,
    pub rng: SmallRng,
    pub links: Links,
    pub routes: Routes,
    pub gate: Gate,
    pub past: Past,
    pub joining: Joining,
    /// Whether the last reading was below the time that is proved past.
    is_behind: bool,
    /// False if the whole cluster is one machine, which then has one clock.
    pub has_other_machines: bool,
    /// The last lane on another machine whose frame had a reading.
    pub last_told_time: Option<Endpoint>,
    pub company: Company,
    pub batching: Batching,
    pub load: Load,
    pub health: Health,
    /// Messages yet to be acted on, with their senders. Those from this lane skip the encoding.
    pub inbox: Vec<(Endpoint, Message)>,
    /// Pages that the safe time has just reached, on their way from their leaders to the bulk reads.
    pub safe_scans: Vec<(Caller, GroupId, Timestamp, Query)>,
    /// How many wallets each peer last said that it has memory for.
    pub wallets_of: BTreeMap<NodeId, u64>,
    pub batch: LogBatch,
    pub effects: Vec<Effect>,
    pub counters: Counters,
    #[cfg(feature = "sabotage")]
    pub removed: Vec<Safeguard>,
}

impl Lane {
    pub fn new(config: Config) -> Self {
        assert!(
            config.limits.requests <= crate::sizes::REQUESTS_MAX,
            "entries could outgrow frames"
        );
        let mut rng = SmallRng::seed_from_u64(config.seed);
        let profile = Profile::of(&config.topology);
        Self {
            profile,
            now: Monotonic::ZERO,
            last_counter: None,
            last_time: None,
            standing: Standing::default(),
            tick_at: Monotonic::ZERO,
            clock: Err(ClockRefusal::Unsynchronised),
            may_witness: false,
            clock_well_at: Monotonic::ZERO,
            unsaved_bytes: 0,
            books: Books::Current,
            unsynced: Unsynced::default(),
            catching_up_until: Monotonic::ZERO,
            haste_after: Monotonic::ZERO,
            is_leaving: false,
            is_forked: false,
            unknown_until: Monotonic::ZERO,
            safe_scans: vec![],
            wallets_of: BTreeMap::new(),
            quarantined: BTreeMap::new(),
            copies_lost: BTreeMap::new(),
            roll_called_at: BTreeMap::new(),
            census: Census::default(),
            links: Links::new(rng.random::<u64>() | 1, profile.silence),
            routes: Routes::new(&config.topology),
            gate: Gate::default(),
            past: Past::default(),
            joining: Joining::default(),
            is_behind: false,
            has_other_machines: true,
            last_told_time: None,
            company: Company::default(),
            batching: Batching::default(),
            load: Load::default(),
            health: Health::default(),
            inbox: Vec::new(),
            batch: LogBatch { number: 1, writes: vec![], sync: false },
            effects: vec![],
            counters: Counters::default(),
            #[cfg(feature = "sabotage")]
            removed: vec![],
            rng,
            config,
        }
    }

    pub fn begin_turn(&mut self, reading: Reading) {
        let last = self.last_counter.replace(reading.counter).unwrap_or(reading.counter);
        let passed = (reading.counter - last).clamp(Span::ZERO, timing::LEAP_MAX);
        self.now += passed;
        if let Ok(time) = reading.interval {
            self.last_time = Some((reading.counter, time.earliest));
        }
        self.links.begin_turn(passed);
        self.health.begin_turn(passed);
        self.company.watch(reading);
        self.past.watch(reading, self.links.next_sequence());
        (self.clock, self.may_witness) = (reading.interval, reading.may_witness);
        if self.keeps_floor() {
            self.clock = self.past.judge(reading.interval, self.now);
        }
        self.watch_run(reading);
        if !self.has_other_machines && self.second_reading().is_some() {
            self.past.end_wait();
        }
        let is_behind = reading.interval.is_ok_and(|own| own.latest < self.past.proved());
        self.counters.clock_behind += u64::from(is_behind && !self.is_behind);
        self.is_behind = is_behind;
        self.load = reading.load;
        self.batching.begin_turn(self.now, self.clock, reading.load);
        if let Ok(interval) = self.clock {
            assert!(interval.error_bound() <= meridian_time::ERROR_BOUND_MAX, "P4: {interval:?}");
            self.clock_well_at = self.now;
        }
        self.counters.turns += 1;
    }

    /// The counter as it was read for this turn. Unlike `now` it runs on through a pause.
    #[inline]
    pub fn counter(&self) -> Monotonic {
        self.last_counter.unwrap_or(Monotonic::ZERO)
    }

    /// For what needs a time that is roughly right even while the clock refuses, and orders no answer.
    /// None until the clock has first told one.
    pub fn rough_time(&self) -> Option<Timestamp> {
        self.last_time.map(|(then, time)| time + (self.counter() - then))
    }

    pub fn end_turn(&mut self, effects: &mut Vec<Effect>) {
        if self.is_forked {
            return effects.push(Effect::Forked);
        }
        if !self.batch.writes.is_empty() {
            self.unsynced.add(&self.batch, self.now);
            let next = LogBatch { number: self.batch.number + 1, writes: vec![], sync: false };
            effects.push(Effect::Persist(std::mem::replace(&mut self.batch, next)));
        }
        let time = Time {
            earliest: self.passed_reading().map_or(Timestamp::ZERO, |own| own.earliest),
            proved: self.past.proved(),
        };
        self.links.end_dry_streams(self.now);
        self.links.draw_tokens(self.now, self.counter());
        self.links.flush_tokens(self.config.mark_id, effects);
        let (frames, bytes) =
            self.links.flush(self.now, time, self.fitness(), self.health.vitals, effects);
        self.counters.frames_sent += frames;
        self.counters.frame_bytes_sent += bytes;
        effects.append(&mut self.effects);
    }

    /// See [`Report::life`](crate::wire::Report::life).
    pub fn life_of(&self, group: GroupId) -> u64 {
        self.links.boot().wrapping_add(self.copies_lost.get(&group).copied().unwrap_or(0))
    }

    pub fn end_life_of(&mut self, group: GroupId) {
        *self.copies_lost.entry(group).or_default() += 1;
    }

    pub fn no_copy(&self, group: GroupId, round: u64) -> crate::wire::NoCopy {
        let placement = self.config.topology.placement.get(group as usize);
        let (wanted, epoch) = placement.map_or((vec![], 0), |it| (it.wanted.clone(), it.epoch));
        crate::wire::NoCopy { wanted, epoch, round, life: self.life_of(group) }
    }

    #[cfg(feature = "sabotage")]
    pub fn keeps(&self, safeguard: Safeguard) -> bool {
        !self.removed.contains(&safeguard)
    }

    #[cfg(not(feature = "sabotage"))]
    pub fn keeps(&self, _: Safeguard) -> bool {
        true
    }

    pub fn fitness(&self) -> Fitness {
        let at_best = if self.is_unknown_to_a_peer() { Fitness::Unknown } else { Fitness::Fit };
        self.own_fitness().min(at_best)
    }

    /// A leader here could finish no transfer with a group that the peer leads.
    pub fn is_unknown_to_a_peer(&self) -> bool {
        self.now < self.unknown_until
    }

    /// Whatever its peers know of it.
    pub fn own_fitness(&self) -> Fitness {
        match self.books {
            _ if self.is_leaving || self.clock.is_err() => Fitness::Unfit,
            Books::Current if self.now >= self.catching_up_until => Fitness::Fit,
            _ => Fitness::Strained,
        }
    }

    pub fn is_catching_up(&self) -> bool {
        self.now < self.catching_up_until
    }

    /// Catching up fills the lane and the disk, for all its groups and not only the one.
    pub fn mark_catching_up(&mut self) {
        self.catching_up_until = self.now + timing::LOYALTY;
    }

    /// Whether its groups would soon have no leader at all.
    pub fn cannot_serve(&self) -> bool {
        self.is_leaving || self.now - self.clock_well_at > timing::CLOCK_GRACE
    }

    /// Or have one that not all others can reach.
    pub fn must_give_up_leads(&self) -> bool {
        self.cannot_serve() || self.is_unknown_to_a_peer()
    }

    #[inline]
    pub fn needs_second_clock(&self) -> bool {
        self.has_other_machines && self.keeps(Safeguard::SecondClock)
    }

    /// Takes what a frame says of the time. Its reading counts if it is another machine's.
    #[inline]
    pub fn hear_time(&mut self, from: Endpoint, header: &Header) {
        let Time { earliest, proved } = header.time;
        self.past.raise(proved);
        self.note_proof_from(from.node, header.heard);
        let has_reading = earliest != Timestamp::ZERO;
        let Some(machine) = self.other_machine(from.node).filter(|_| has_reading) else { return };
        self.last_told_time = Some(from);
        self.company.hear(from.node, &self.config.topology, self.config.me.node);
        if let Ok(own) = self.clock {
            self.time_hop(from.node, earliest, own);
        }
        let heard = match self.keeps(Safeguard::FreshReading) {
            true if self.links.has_sent(header.heard) => header.heard,
            false if self.clock.is_ok_and(|own| earliest <= own.latest) => Sequence::MAX,
            _ => return,
        };
        if self.clock.is_ok() {
            self.gate.hear(heard, earliest);
        }
        self.past.hear(machine, heard, earliest);
    }

    /// Rule 2 for a request that arrived before frame `since` left: all below this has truly passed.
    #[inline]
    pub fn frontier(&self, since: Sequence) -> Timestamp {
        match self.clock {
            Ok(own) if self.needs_second_clock() => {
                (own.earliest - self.clock_doubt()).min(self.gate.second_earliest(since))
            }
            Ok(own) => own.earliest,
            Err(_) => Timestamp::ZERO,
        }
    }

    /// Without sound proofs there can be no floor.
    #[inline]
    fn keeps_floor(&self) -> bool {
        let needed = [Safeguard::Floor, Safeguard::FreshReading, Safeguard::SecondClock];
        needed.into_iter().all(|it| self.keeps(it))
    }

    /// Whether an answer may already have been given from above this stamp. Proofs move on while a
    /// witness's reading travels, so it is enough if our clock is above those now.
    #[inline]
    pub fn is_used_time(&self, stamp: Timestamp, own: Interval) -> bool {
        let is_low = stamp < self.past.high_water() || stamp.max(own.latest) < self.past.proved();
        is_low && self.keeps_floor()
    }

    /// Our reading, if it may be another machine's second clock for what has passed.
    #[inline]
    fn passed_reading(&self) -> Option<Interval> {
        self.clock.ok().filter(|&own| self.may_witness && !self.is_used_time(own.latest, own))
    }

    /// Our reading, if it may be the second clock of another machine's stamp.
    #[inline]
    pub fn second_reading(&self) -> Option<Interval> {
        self.passed_reading().filter(|&own| self.is_remembered(own))
    }

    /// A time that may go into a log without a witness. See [`Past`].
    #[inline]
    pub fn proved_past(&self) -> Timestamp {
        let proved = if self.needs_second_clock() { self.past.proved() } else { Timestamp::MAX };
        self.clock.map_or(Timestamp::ZERO, |own| own.earliest.min(proved))
    }

    /// `None` for a node that a newer cluster file than ours has added.
    pub fn endpoint(&self, node: NodeId, group: GroupId) -> Option<Endpoint> {
        let topology = &self.config.topology;
        (usize::from(node) < topology.nodes.len()).then(|| topology.endpoint(node, group))
    }

    pub fn is_other_machine(&self, node: NodeId) -> bool {
        self.other_machine(node).is_some()
    }

    #[inline]
    pub fn other_machine(&self, node: NodeId) -> Option<u32> {
        let nodes = &self.config.topology.nodes;
        let mine = nodes[usize::from(self.config.me.node)].machine;
        nodes.get(usize::from(node)).map(|info| info.machine).filter(|&machine| machine != mine)
    }

    pub fn region_of(&self, node: NodeId) -> Option<u16> {
        self.config.topology.nodes.get(usize::from(node)).map(|info| info.region)
    }

    #[inline]
    pub fn is_in_our_region(&self, node: NodeId) -> bool {
        let nodes = &self.config.topology.nodes;
        let ours = nodes[usize::from(self.config.me.node)].region;
        nodes.get(usize::from(node)).is_some_and(|info| info.region == ours)
    }

    #[inline(always)]
    pub fn send(&mut self, to: Endpoint, message: Message) {
        if to == self.config.me {
            self.inbox.push((to, message));
        } else {
            self.links.send(to, &message);
        }
    }

    #[inline(always)]
    pub fn tell(&mut self, to: Endpoint, group: GroupId, message: LedgerMessage) {
        self.send(to, Message::Ledger { group, message });
    }

    #[inline(always)]
    pub fn answer(&mut self, caller: Caller, group: GroupId, after: Timestamp, answer: Answer) {
        // A strong read from below this is made again.
        let after = after.max(self.past.least_stamp());
        self.send(caller.front, Message::Answer { group, call: caller.call, after, answer });
    }

    pub fn send_to_replica(
        &mut self,
        node: NodeId,
        group: GroupId,
        message: ReplicaMessage,
        incarnations: Incarnations,
    ) {
        self.send_with_checksum(node, group, message, (incarnations, None));
    }

    pub fn send_with_checksum(
        &mut self,
        node: NodeId,
        group: GroupId,
        message: ReplicaMessage,
        (incarnations, checksum): (Incarnations, Option<Checksum>),
    ) {
        match self.endpoint(node, group) {
            Some(to) if to == self.config.me || self.awaits_book(group) => {}
            Some(to) if self.links.knows_boot(to) => {
                self.send(to, Message::Replica { group, message, incarnations, checksum })
            }
            Some(to) => self.links.greet(to, self.now),
            None => {}
        }
    }

    /// Returns the number of the batch that will carry it.
    pub fn write(&mut self, group: GroupId, write: LogWrite) -> u64 {
        self.batch.sync |= !matches!(write, LogWrite::Compact(_));
        self.batch.writes.push((group, write));
        self.batch.number
    }

    pub fn note(&mut self, group: GroupId, term: u64, what: &'static str) {
        self.effects.push(Effect::Note(Note { group, term, what }));
    }

    pub fn jitter(&mut self, up_to: Span) -> Span {
        Span::from_nanos(self.rng.random_range(0..=up_to.as_nanos()))
    }
}
