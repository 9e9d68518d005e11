//! Which nodes of a region should run its masters: the fewest that survive what the replicas do, by machine, zone and
//! source. The masters that run stay unless others would survive more.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::NodeId;

use crate::{Address, ClusterFile, Master, Source};

/// With fewer, the loss of one would stop the time even where none may lie.
const WANTED_MIN: usize = 3;
/// The most that a clock asks, less one for a move.
pub(crate) const WANTED_MAX: usize = 31;

/// A master that there is, or could be.
#[derive(Clone)]
struct Seat<'a> {
    /// `None` for a separate master.
    node: Option<NodeId>,
    machine: &'a str,
    zone: Option<&'a str>,
    /// A PTP clock is its machine's own.
    server: Option<&'a Address>,
    runs: bool,
    is_up: bool,
}

/// What a choice of masters achieves, the most important first. Each number is counted only as far as it is needed.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Merit {
    /// Toward 2f+1.
    quorum: usize,
    /// Masters on one source go wrong together, so they must be no more than may lie.
    spreads_sources: bool,
    /// Toward 3f+1, with which order rests on no source even while f lie.
    order: usize,
    /// Toward the machines that the replicas do without.
    spare: usize,
    survives_each_zone: bool,
    /// Toward one more, which the replicas do without once they have healed. Nothing stands in for a master.
    spare_once_healed: usize,
}

fn server_of(source: &Option<Source>) -> Option<&Address> {
    match source {
        Some(Source::Ntp(address)) => Some(address),
        _ => None,
    }
}

/// The most that share one.
fn crowd<T: Ord>(of: impl Iterator<Item = T>) -> usize {
    let mut counts = BTreeMap::<T, usize>::new();
    of.for_each(|it| *counts.entry(it).or_default() += 1);
    counts.into_values().max().unwrap_or(0)
}

impl ClusterFile {
    /// Up to how many masters the region's nodes make up. Separate ones need that only if they have no sources.
    pub(crate) fn masters_max(&self, region: u16) -> usize {
        if self.has_masters_in_nodes(region) {
            WANTED_MAX
        } else if self.has_time_sources() {
            0
        } else {
            (3 * self.settings.liars as usize + 1).min(WANTED_MAX)
        }
    }

    /// For a region that has none yet.
    pub(crate) fn first_masters(&self, region: u16) -> BTreeSet<NodeId> {
        self.best_masters(region, |_| true, |_| false, false).unwrap_or_default()
    }

    /// The active nodes that should run masters, or `None` if too few can. Only one that `is_up` begins to, and one that
    /// `is_gone` ceases to. With `keeps_all`, no other does.
    pub(crate) fn best_masters(
        &self,
        region: u16,
        is_up: impl Fn(NodeId) -> bool,
        is_gone: impl Fn(NodeId) -> bool,
        keeps_all: bool,
    ) -> Option<BTreeSet<NodeId>> {
        let nodes = self.active_nodes().filter(|&(id, it)| {
            it.region == region
                && !is_gone(id)
                && (it.runs_a_master() || self.can_run_a_master(it) && is_up(id))
        });
        let nodes = Vec::from_iter(nodes.map(|(id, it)| Seat {
            node: Some(id),
            machine: &it.machine,
            zone: self.zone_of(it),
            server: server_of(&it.source),
            runs: it.runs_a_master(),
            is_up: is_up(id),
        }));
        let listed = self.masters_to_ask(region).filter(|it| !it.is_in_node);
        let listed = Vec::from_iter(listed.map(|it| self.seat_of_listed(it)));
        let running = listed.iter().chain(nodes.iter().filter(|it| it.runs)).cloned().collect();

        let mut choices = self.choices_from(running, &nodes, region);
        if !keeps_all {
            choices.extend(self.choices_from(listed, &nodes, region));
        }
        let steps = |seats: &[Seat]| {
            let kept = seats.iter().filter(|it| it.runs).count();
            (seats.len() - kept) as isize - kept as isize
        };
        let best = choices.into_iter().max_by_key(|it| (self.merit(it), -steps(it)))?;
        (best.len() > 2 * self.settings.liars as usize)
            .then(|| best.iter().filter_map(|it| it.node).collect())
    }

    fn seat_of_listed<'a>(&'a self, master: &'a Master) -> Seat<'a> {
        let mate = self.active_nodes().find(|it| it.1.machine == master.machine);
        Seat {
            node: None,
            machine: &master.machine,
            zone: mate.and_then(|it| self.zone_of(it.1)),
            server: server_of(&master.source),
            runs: true,
            is_up: true,
        }
    }

    /// `seats`, and then each time with one more, on the machine that has least in common with them.
    fn choices_from<'a>(
        &self,
        mut seats: Vec<Seat<'a>>,
        nodes: &[Seat<'a>],
        region: u16,
    ) -> Vec<Vec<Seat<'a>>> {
        let mut choices = vec![seats.clone()];
        while seats.len() < self.masters_max(region) {
            let free = nodes.iter().filter(|new| seats.iter().all(|it| it.machine != new.machine));
            let next = free.min_by_key(|new| {
                let in_zone = seats.iter().filter(|it| new.zone.is_some() && it.zone == new.zone);
                let on_server = seats
                    .iter()
                    .filter(|it| new.server.is_some() && it.server == new.server)
                    .count();
                let overloads = on_server >= self.masters_on_a_source_max();
                (overloads, in_zone.count(), !new.runs, !new.is_up, on_server)
            });
            let Some(next) = next else { break };
            seats.push(next.clone());
            choices.push(seats.clone());
        }
        choices
    }

    fn masters_on_a_source_max(&self) -> usize {
        self.settings.liars.max(1) as usize
    }

    fn merit(&self, seats: &[Seat]) -> Merit {
        let (count, liars) = (seats.len(), self.settings.liars as usize);
        let spare = count.saturating_sub(self.quorums_of(count).time);
        let replicas = self.replicas_wanted() as usize;
        let down = replicas.saturating_sub(1) / 2;
        let heals = self.settings.heal_after_s > 0 && self.active_nodes().count() > replicas;
        let on_a_source = crowd(seats.iter().filter_map(|it| it.server));
        Merit {
            quorum: count.min((2 * liars + 1).max(WANTED_MIN)),
            spreads_sources: on_a_source <= self.masters_on_a_source_max(),
            order: count.min(3 * liars + 1),
            spare: spare.min(down),
            survives_each_zone: crowd(seats.iter().filter_map(|it| it.zone)) <= spare,
            spare_once_healed: spare.min(down + usize::from(heals)),
        }
    }
}
