//! What a cluster's shape survives, worked out from where its replicas and its time masters are.
//!
//! A region in which too few masters serve has no time, so all its replicas stop. All groups stop if no quorum of
//! regions has the time: a majority, or half with the first.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use meridian_clock::Quorums;
use meridian_model::{NodeId, NodeInfo};
use serde::Serialize;

use crate::{ClusterFile, Master, Node};

#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct Tolerance {
    pub replicas: u32,
    pub quorum: usize,
    /// Every group goes on without any so many machines.
    pub machines_down: usize,
    /// Every region keeps its time without any so many. It is counted only as far as the replicas go on.
    pub masters_down: usize,
    /// Whether the replicas alone would do without more machines.
    pub is_limited_by_masters: bool,
    /// With no operator, also if another machine returns on an old disk.
    pub power_cut_with_a_dead_machine: bool,
    /// The regions that cannot restart the time without one of their masters, which rules that out.
    pub regions_short_of_masters: Vec<u16>,
    /// Whether one machine's memory can be put back with no signal, and nothing be lost.
    pub unsignalled_restore: bool,
    /// Empty if there is only one.
    pub regions: Vec<RegionLoss>,
    pub zones: Vec<ZoneLoss>,
}

#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct ZoneLoss {
    pub region: u16,
    pub zone: String,
    /// Whether it takes its region's time with it.
    pub stops_the_time: bool,
    pub groups_stopped: usize,
}

/// What happens if a whole region is lost.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct RegionLoss {
    pub region: u16,
    /// Whether the others are no quorum of regions.
    pub stops_the_others: bool,
    pub groups_stopped: usize,
    /// Whether some commit may be only there.
    pub can_lose_transfers: bool,
}

impl ClusterFile {
    pub(crate) fn quorums_of(&self, masters: usize) -> Quorums {
        Quorums::new(masters, self.settings.liars as usize)
    }

    /// How many of a region's masters must serve.
    pub fn time_quorum(&self, region: u16) -> usize {
        self.quorums_of(self.masters_to_ask(region).count()).time
    }

    /// How many more masters serve than a region needs. `None` if it has too few.
    pub fn spare_masters(&self, region: u16, serves: impl Fn(&Master) -> bool) -> Option<usize> {
        let serving = self.masters_to_ask(region).filter(|it| serves(it)).count();
        serving.checked_sub(self.time_quorum(region))
    }

    pub fn tolerance(&self) -> Tolerance {
        self.tolerance_if(|_| true, |_| true)
    }

    /// With just those masters serving, and if only machines that have a node are lost.
    pub fn tolerance_of_nodes(&self, serves: impl Fn(&Master) -> bool) -> Tolerance {
        let machines = BTreeSet::from_iter(self.needed_nodes().map(|it| &it.machine));
        self.tolerance_if(serves, |it| machines.contains(&it.machine))
    }

    fn tolerance_if(
        &self,
        serves: impl Fn(&Master) -> bool,
        may_fail: impl Fn(&Master) -> bool,
    ) -> Tolerance {
        let (topology, quorums) = (self.topology(), self.quorums());
        let (wanted, quorum) = (quorums.wanted(), quorums.size(quorums.wanted()));
        let info = |node: &NodeId| -> &NodeInfo { &topology.nodes[usize::from(*node)] };
        let groups = || topology.placement.iter().map(|it| &it.wanted);
        let regions = self.active_regions();
        // The fewest machines whose loss stops a region's time, if any do.
        let to_stop = BTreeMap::from_iter(regions.iter().filter_map(|&region| {
            let count = self.spare_masters(region, &serves).map_or(0, |it| it + 1);
            let failing = self.masters_to_ask(region).filter(|it| serves(it) && may_fail(it));
            (failing.count() >= count).then_some((region, count))
        }));
        let is_shared = self.has_a_machine_in_two_regions();
        let borne = |to_stop: &BTreeMap<u16, usize>| {
            let to_stop_all = fewest_to_stop_all(&regions, to_stop, is_shared);
            let bears = |&down: &usize| {
                to_stop_all.is_none_or(|it| down < it)
                    && groups().all(|nodes| {
                        let replicas = Vec::from_iter(nodes.iter().map(info));
                        most_stopped(&replicas, down, to_stop, is_shared) <= wanted - quorum
                    })
            };
            (1..wanted).take_while(bears).count()
        };
        let (machines_down, by_replicas) = (borne(&to_stop), borne(&BTreeMap::new()));
        let is_spread = |nodes: &Vec<NodeId>| {
            BTreeSet::from_iter(nodes.iter().map(|it| info(it).machine)).len() == wanted
        };
        let has_overlap = quorums.is_even() && groups().all(is_spread);
        let is_needed = |region| regions.len() == 2 && regions.iter().min() == Some(&region);
        let loss_of = |region| {
            let left =
                || groups().map(|it| it.iter().filter(|it| info(it).region != region).count());
            RegionLoss {
                region,
                stops_the_others: is_needed(region),
                groups_stopped: left().filter(|&it| it < quorum || is_needed(region)).count(),
                can_lose_transfers: left().any(|it| it + quorum <= wanted),
            }
        };
        let needs_all = |&region: &u16| {
            let masters = self.masters_to_ask(region).count();
            let Quorums { restart, strong, .. } = self.quorums_of(masters);
            restart.max(strong) >= masters
        };
        let regions_short_of_masters = Vec::from_iter(regions.iter().copied().filter(needs_all));
        let zones =
            self.active_nodes().filter_map(|(id, it)| Some(((it.region, self.zone_of(it)?), id)));
        let zones = BTreeMap::from_iter(zones).into_iter().map(|((region, zone), id)| {
            let is_in_it = |node: &NodeId| info(node).shares_a_zone_with(info(&id));
            let lost = self
                .needed_nodes()
                .filter(|it| it.region == region && self.zone_of(it) == Some(zone));
            let lost = BTreeSet::from_iter(lost.map(|it| &it.machine));
            let is_left = |it: &Master| serves(it) && !lost.contains(&it.machine);
            let stops_the_time = self.spare_masters(region, is_left).is_none();
            let stops = |it: &NodeId| {
                is_in_it(it) || stops_the_time && (info(it).region == region || is_needed(region))
            };
            let left = groups().map(|it| it.iter().filter(|it| !stops(it)).count());
            ZoneLoss {
                region,
                zone: zone.to_owned(),
                stops_the_time,
                groups_stopped: left.filter(|&it| it < quorum).count(),
            }
        });
        Tolerance {
            zones: zones.collect(),
            replicas: self.replicas_wanted(),
            quorum,
            machines_down,
            masters_down: to_stop
                .values()
                .map(|it| it.saturating_sub(1))
                .fold(by_replicas, usize::min),
            is_limited_by_masters: machines_down < by_replicas,
            power_cut_with_a_dead_machine: has_overlap && regions_short_of_masters.is_empty(),
            regions_short_of_masters,
            unsignalled_restore: has_overlap,
            regions: regions.iter().copied().filter(|_| regions.len() > 1).map(loss_of).collect(),
        }
    }

    fn needed_nodes(&self) -> impl Iterator<Item = &Node> {
        self.active_nodes().map(|it| it.1).chain(self.retired_masters())
    }

    fn has_a_machine_in_two_regions(&self) -> bool {
        let nodes = self.active_nodes().map(|it| (&it.1.machine, it.1.region));
        let mut homes = BTreeMap::new();
        let mut all = nodes.chain(self.masters.iter().map(|it| (&it.machine, it.region)));
        all.any(|(machine, region)| *homes.entry(machine).or_insert(region) != region)
    }
}

/// The fewest machines whose loss leaves no quorum of regions with the time, if `to_stop` machines stop a region's.
fn fewest_to_stop_all<'a>(
    regions: impl IntoIterator<Item = &'a u16>,
    to_stop: &BTreeMap<u16, usize>,
    is_shared: bool,
) -> Option<usize> {
    let regions = Vec::from_iter(regions);
    let first = **regions.iter().min()?;
    let mut others = Vec::from_iter(to_stop.iter().filter(|it| *it.0 != first).map(|it| *it.1));
    others.sort_unstable();
    let add = |a: usize, b: &usize| if is_shared { a.max(*b) } else { a + b };
    let with = |base: usize, count: usize| Some(others.get(..count)?.iter().fold(base, add));
    let with_first = to_stop.get(&first).and_then(|&it| with(it, regions.len().div_ceil(2) - 1));
    with_first.into_iter().chain(with(0, regions.len() / 2 + 1)).min()
}

/// How many of these replicas the loss of `down` machines can stop, if `to_stop` machines stop a region's time.
/// Where a machine `is_shared` by regions, its loss may count in each.
fn most_stopped(
    replicas: &[&NodeInfo],
    down: usize,
    to_stop: &BTreeMap<u16, usize>,
    is_shared: bool,
) -> usize {
    let mut on = BTreeMap::<u32, usize>::new();
    replicas.iter().for_each(|it| *on.entry(it.machine).or_default() += 1);
    let mut crowds = Vec::from_iter(on.into_values());
    crowds.sort_unstable_by(|a, b| b.cmp(a));
    let with_a_region = BTreeSet::from_iter(replicas.iter().map(|it| it.region));
    let with_a_region = with_a_region.into_iter().filter_map(|region| {
        let left = down.checked_sub(*to_stop.get(&region)?)?;
        let others = Vec::from_iter(replicas.iter().copied().filter(|it| it.region != region));
        let left = if is_shared { down } else { left };
        Some(replicas.len() - others.len() + most_stopped(&others, left, to_stop, is_shared))
    });
    with_a_region.fold(crowds.iter().take(down).sum(), usize::max)
}

/// A sentence to a line.
impl fmt::Display for Tolerance {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { replicas, quorum, .. } = self;
        match self.machines_down {
            _ if *replicas == 1 => {
                return write!(
                    f,
                    "Each group has one replica, and is lost with that machine's disk."
                );
            }
            down if self.is_limited_by_masters => write!(
                f,
                "Each group needs {quorum} of its {replicas} replicas, but the loss of {} machines can stop the time. \
                 It takes masters on more machines, with no source for more than `liars` of them.",
                down + 1
            ),
            0 => write!(
                f,
                "Each group needs {quorum} of its {replicas} replicas. Some share a machine, so one machine's loss can stop payments."
            ),
            1 => write!(
                f,
                "Each group needs {quorum} of its {replicas} replicas, so all go on with any one machine down."
            ),
            down => write!(
                f,
                "Each group needs {quorum} of its {replicas} replicas, so all go on with any {down} machines down."
            ),
        }?;
        f.write_str(match self.power_cut_with_a_dead_machine {
            true => "\nA power cut that kills one machine needs no operator, even if another returns on an old disk.",
            false => "\nA power cut that kills one machine can need an operator.",
        })?;
        if !self.unsignalled_restore {
            f.write_str(" To avoid that, give each group 4 or 6 replicas on separate machines.")?;
        }
        for region in &self.regions_short_of_masters {
            write!(f, " Region {region} would need masters on more machines.")?;
        }
        f.write_str(match self.unsignalled_restore {
            true => "\nNothing is lost if one machine is put back to a snapshot of its memory with no signal.",
            false => "\nTransfers can be lost if a machine is put back to a snapshot of its memory with no signal.",
        })?;
        if *replicas == 5 && self.regions.len() == 3 {
            f.write_str("\nChoose 6 replicas over 5: until a lost region has been healed, one reboot can stop a group of five, and not one of three or six.")?;
        }
        if !self.zones.is_empty() && self.zones.iter().all(|it| it.groups_stopped == 0) {
            f.write_str("\nEvery group keeps a quorum without any one zone.")?;
        }
        for ZoneLoss { region, zone, groups_stopped, stops_the_time } in
            self.zones.iter().filter(|it| it.groups_stopped > 0)
        {
            write!(f, "\nWithout zone {zone} of region {region}, {groups_stopped} groups stop.")?;
            if *stops_the_time {
                f.write_str(" It has too many of the time masters.")?;
            }
        }
        if !self.regions.is_empty() && self.regions.iter().all(|it| it.groups_stopped == 0) {
            f.write_str("\nPayments go on without any one region.")?;
        }
        for it in self.regions.iter().filter(|it| it.groups_stopped > 0) {
            if it.stops_the_others {
                write!(
                    f,
                    "\nThe other region goes on without region {} only after `meridian master --release`.",
                    it.region
                )?;
            }
            let cost = if it.can_lose_transfers {
                "can lose transfers"
            } else {
                "loses nothing if the other disks are good"
            };
            write!(
                f,
                "\nWithout region {}, {} groups stop until it returns or is written off, which {cost}.",
                it.region, it.groups_stopped
            )?;
        }
        Ok(())
    }
}
