//! What every part of a lane may use during a turn: the configuration, the time and the outputs.

use meridian_model::{Endpoint, GroupId, NodeId};
use meridian_time::{Monotonic, Span, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::batching::Batching;
use crate::budget::Budget;
use crate::counters::Counters;
use crate::ports::{
    Config, Effect, Load, LogBatch, LogWrite, Note, Reading, RollbackEvidence, Safeguard,
};
use crate::timing::{self, Profile};
use crate::wide_draws::WideDraws;
use crate::wire::{CallId, TokenTag};

/// Where an answer goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Caller {
    pub front: Endpoint,
    pub call: CallId,
    pub token: TokenTag,
}

impl Caller {
    /// For what counts against no token's share.
    #[inline]
    pub fn new(front: Endpoint, call: CallId) -> Self {
        Self { front, call, token: 0 }
    }
}

pub struct Turn {
    pub config: Config,
    pub profile: Profile,
    /// The lane's own count of time, which never goes back or leaps, whatever the counter does.
    pub now: Monotonic,
    last_counter: Option<Monotonic>,
    /// The counter and the `earliest` of the last reading that had a time.
    last_time: Option<(Monotonic, Timestamp)>,
    pub rollback_evidence: RollbackEvidence,
    /// When replicas next look at their timers. One that cannot wait brings it forward.
    pub tick_at: Monotonic,
    /// A peer has proved that this machine was put back, so nothing more leaves the lane.
    pub is_forked: bool,
    pub rng: SmallRng,
    pub batching: Batching,
    pub budget: Budget,
    pub wide_draws: WideDraws,
    /// A limit of their own, so that readers keep out no capture.
    pub wide_lookups: WideDraws,
    pub load: Load,
    pub batch: LogBatch,
    pub effects: Vec<Effect>,
    pub counters: Counters,
    #[cfg(feature = "sabotage")]
    pub removed: Vec<Safeguard>,
    /// The chance in percent of [`Self::unpacks_at_random`].
    #[cfg(feature = "sabotage")]
    pub unpacking: u32,
}

impl Turn {
    pub fn new(config: Config) -> Self {
        assert!(
            config.limits.requests <= crate::sizes::REQUESTS_MAX,
            "entries could outgrow frames"
        );
        let rng = SmallRng::seed_from_u64(config.seed);
        let profile = Profile::of(&config.topology);
        Self {
            profile,
            now: Monotonic::ZERO,
            last_counter: None,
            last_time: None,
            rollback_evidence: RollbackEvidence::default(),
            tick_at: Monotonic::ZERO,
            is_forked: false,
            batching: Batching::of(&config.topology),
            budget: Budget::new(config.limits.turn_budget),
            wide_draws: WideDraws::default(),
            wide_lookups: WideDraws::default(),
            load: Load::default(),
            batch: LogBatch { number: 1, writes: vec![], sync: false },
            effects: vec![],
            counters: Counters::default(),
            #[cfg(feature = "sabotage")]
            removed: vec![],
            #[cfg(feature = "sabotage")]
            unpacking: 0,
            rng,
            config,
        }
    }

    /// Returns the time that has passed since the last turn.
    pub fn begin(&mut self, reading: Reading) -> Span {
        let last = self.last_counter.replace(reading.counter).unwrap_or(reading.counter);
        let passed = (reading.counter - last).clamp(Span::ZERO, timing::LEAP_MAX);
        self.now += passed;
        if let Ok(time) = reading.interval {
            self.last_time = Some((reading.counter, time.earliest));
        }
        self.load = reading.load;
        let is_bounded = self.keeps(Safeguard::Budget);
        self.budget =
            Budget::new(if is_bounded { self.config.limits.turn_budget } else { usize::MAX });
        self.counters.turns += 1;
        passed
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

    #[cfg(feature = "sabotage")]
    pub fn keeps(&self, safeguard: Safeguard) -> bool {
        !self.removed.contains(&safeguard)
    }

    #[cfg(not(feature = "sabotage"))]
    pub fn keeps(&self, _: Safeguard) -> bool {
        true
    }

    /// Whether rows that could stay in their columns are to take the path for single ones. So the simulator tries both.
    #[inline(always)]
    pub fn unpacks_at_random(&mut self) -> bool {
        #[cfg(feature = "sabotage")]
        if self.unpacking > 0 {
            return rand::Rng::random_ratio(&mut self.rng, self.unpacking, 100);
        }
        false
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

    /// Everywhere that the group has, or once had, a replica. Without the spares that leaves out stand-ins.
    pub fn possible_replicas(&self, group: GroupId, with_spares: bool) -> Vec<Endpoint> {
        let topology = &self.config.topology;
        let placement = &topology.placement[group as usize];
        let count = if with_spares { usize::MAX } else { placement.homes().count() };
        placement.holders().take(count).map(|node| topology.endpoint(node, group)).collect()
    }

    #[inline]
    pub fn is_retired(&self, node: NodeId) -> bool {
        self.config.topology.nodes.get(usize::from(node)).is_some_and(|it| it.retired)
    }

    pub fn sync_for(&mut self, group: GroupId) -> u64 {
        self.batch.sync = true;
        self.write(group, LogWrite::Compact(0))
    }
}
