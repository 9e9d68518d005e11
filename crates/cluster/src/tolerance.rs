//! What a cluster's shape survives, worked out from where its replicas are.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use meridian_model::{NodeId, NodeInfo};
use serde::Serialize;

use crate::ClusterFile;

#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct Tolerance {
    pub replicas: u32,
    pub quorum: usize,
    /// Every group goes on without any so many machines.
    pub machines_down: usize,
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
    pub groups_stopped: usize,
}

/// What happens if a whole region is lost.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct RegionLoss {
    pub region: u16,
    pub groups_stopped: usize,
    /// Whether some commit may be only there.
    pub can_lose_transfers: bool,
}

impl ClusterFile {
    /// `to_restart` says how many of so many masters must be up after a power cut.
    pub fn tolerance(&self, to_restart: impl Fn(usize) -> usize) -> Tolerance {
        let (topology, quorums) = (self.topology(), self.quorums());
        let (wanted, quorum) = (quorums.wanted(), quorums.size(quorums.wanted()));
        let info = |node: &NodeId| -> &NodeInfo { &topology.nodes[usize::from(*node)] };
        let groups = || topology.placement.iter().map(|it| &it.wanted);
        // The replicas on each of a group's machines, the most first.
        let crowds = Vec::from_iter(groups().map(|nodes| {
            let mut on = BTreeMap::<u32, usize>::new();
            nodes.iter().for_each(|it| *on.entry(info(it).machine).or_default() += 1);
            let mut counts = Vec::from_iter(on.into_values());
            counts.sort_unstable_by(|a, b| b.cmp(a));
            counts
        }));
        let bears = |&down: &usize| {
            crowds.iter().all(|it| it.iter().take(down).sum::<usize>() <= wanted - quorum)
        };
        let has_overlap = quorums.is_even() && crowds.iter().all(|it| it.len() == wanted);
        let loss_of = |region| {
            let left =
                || groups().map(|it| it.iter().filter(|it| info(it).region != region).count());
            RegionLoss {
                region,
                groups_stopped: left().filter(|&it| it < quorum).count(),
                can_lose_transfers: left().any(|it| it + quorum <= wanted),
            }
        };
        let regions = BTreeSet::from_iter(self.active_nodes().map(|it| it.1.region));
        let needs_all = |&region: &u16| {
            let masters = self.masters_to_ask(region).count();
            to_restart(masters) >= masters
        };
        let regions_short_of_masters = Vec::from_iter(regions.iter().copied().filter(needs_all));
        let zones =
            self.active_nodes().filter_map(|(id, it)| Some(((it.region, self.zone_of(it)?), id)));
        let zones = BTreeMap::from_iter(zones).into_iter().map(|((region, zone), id)| {
            let left = groups()
                .map(|it| it.iter().filter(|it| !info(it).shares_a_zone_with(info(&id))).count());
            ZoneLoss {
                region,
                zone: zone.to_owned(),
                groups_stopped: left.filter(|&it| it < quorum).count(),
            }
        });
        Tolerance {
            zones: zones.collect(),
            replicas: self.replicas_wanted(),
            quorum,
            machines_down: (1..wanted).take_while(bears).count(),
            power_cut_with_a_dead_machine: has_overlap && regions_short_of_masters.is_empty(),
            regions_short_of_masters,
            unsignalled_restore: has_overlap,
            regions: regions.iter().copied().filter(|_| regions.len() > 1).map(loss_of).collect(),
        }
    }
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
        for ZoneLoss { region, zone, groups_stopped } in
            self.zones.iter().filter(|it| it.groups_stopped > 0)
        {
            write!(f, "\nWithout zone {zone} of region {region}, {groups_stopped} groups stop.")?;
        }
        if !self.regions.is_empty() && self.regions.iter().all(|it| it.groups_stopped == 0) {
            f.write_str("\nPayments go on without any one region.")?;
        }
        for it in self.regions.iter().filter(|it| it.groups_stopped > 0) {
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
