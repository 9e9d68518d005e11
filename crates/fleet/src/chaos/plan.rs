//! Drawing the faults of a round. This is where the fault model is kept to, so that any broken
//! promise, and any failure to recover, is Meridian's fault:
//!
//! - Any number of crashes, pauses and partitions may overlap.
//! - At most one machine's clock is wrong, and only the first f masters of a region ever lie.
//! - At most one disk loses data, and no other node restarts meanwhile: rule 4 would then rightly
//!   wait for an operator. Only an even group also gets power cuts with a dead node and an old disk.

use std::fmt;

use meridian_cluster::ClusterFile;
use meridian_time::Span;
use meridian_timekeeper::{Fault, Lie};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::LinkFault;
use crate::disk::DiskFault;

/// Retired nodes keep their ports, and only so many are reserved.
const ADDITIONS_MAX: usize = 16;
/// A round does not wait longer for stand-ins to be due.
const HEAL_AFTER_S_MAX: u32 = 10;

#[derive(Clone, Debug, PartialEq)]
pub enum Trouble {
    Kill(String),
    /// It is killed, and stays away until others stand in for all its replicas, and through the round.
    Vanish(String),
    /// While `dead` is down, `node` is shut down cleanly and rebooted, and the groups must serve again.
    RebootBesideTheDead {
        node: String,
        dead: String,
        is_rewound: bool,
    },
    /// Every process is killed, and all but `dead` start again, `old` on an earlier copy. The groups must serve again.
    PowerCutWithADeath {
        dead: String,
        old: String,
    },
    Pause(String),
    /// What the first nodes send to the others is lost, and the reverse too unless `one_way`.
    Partition {
        from: Vec<String>,
        to: Vec<String>,
        one_way: bool,
    },
    BadLink(String, LinkFault),
    /// The one machine whose clock is wrong.
    BadClock(String, Fault),
    BadMaster(String, Fault),
    /// The sources of all masters step by this much, and back.
    Step(Span),
    /// A master is killed, and comes back without its file.
    ForgetTime(String),
    DiskFull(String),
    SickDisk(String, DiskFault),
    LoseDisk(String, Loss),
    KillEverything,
    AddNode,
    Drain(String),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Loss {
    Emptied,
    /// Swapped for an earlier copy.
    Rewound,
    /// Bytes of a file are changed. The number picks which.
    Corrupted(u64),
}

/// One to three troubles that happen together, each to another process.
pub fn draw(rng: &mut SmallRng, cluster: &ClusterFile) -> Vec<Trouble> {
    let mut spared: Vec<_> = cluster.active_nodes().map(|(_, node)| node.name.clone()).collect();
    spared.shuffle(rng);
    let mut round: Vec<Trouble> = Vec::new();
    let wanted = *[1, 1, 2, 2, 3].choose(rng).expect("not empty");
    while let Some(victim) = spared.last().filter(|_| round.len() < wanted) {
        let trouble = draw_one(rng, cluster, victim.clone());
        if round.iter().all(|other| trouble.goes_with(other) && other.goes_with(&trouble)) {
            round.push(trouble);
            spared.pop();
        } else if matches!(
            round[..],
            [Trouble::KillEverything
                | Trouble::RebootBesideTheDead { .. }
                | Trouble::PowerCutWithADeath { .. }]
        ) {
            break;
        }
    }
    // Links are cut through the nodes, so before any of them is stopped.
    round.sort_by_key(|trouble| !trouble.is_of_links());
    // Healing needs the other nodes well.
    round.sort_by_key(|trouble| !matches!(trouble, Trouble::Vanish(_)));
    round
}

/// Whether the masters may have to restart the time. They resume it after a kill, but not if that is long.
pub fn may_need_cold_start(round: &[Trouble]) -> bool {
    matches!(round, [Trouble::PowerCutWithADeath { .. }])
        || round.contains(&Trouble::KillEverything)
}

fn draw_one(rng: &mut SmallRng, cluster: &ClusterFile, victim: String) -> Trouble {
    let master = cluster.masters.choose(rng).expect("a cluster has masters");
    let reference =
        cluster.references.choose(rng).expect("a local cluster has references").name.clone();
    let may_lie = cluster.masters_in(master.region).take(cluster.settings.liars as usize);
    let liar = may_lie.collect::<Vec<_>>().choose(rng).map(|it| it.name.clone());
    match (rng.random_range(0..31), liar) {
        (0..=1, _) if can_heal(cluster, &victim) => Trouble::Vanish(victim),
        (0..=2, _) => Trouble::Kill(victim),
        (3..=4, _) => Trouble::Pause(victim),
        (5..=7, _) => partition(rng, cluster, victim),
        (8..=10, _) => Trouble::BadClock(victim, clock_fault(rng)),
        (11, Some(liar)) if rng.random_bool(0.8) => Trouble::BadMaster(liar, Fault::Lie(lie(rng))),
        (11, Some(liar)) => Trouble::BadClock(liar, clock_fault(rng)),
        (11..=12, _) => match rng.random_range(0..4) {
            0 => Trouble::Kill(reference),
            1 => Trouble::Kill(master.name.clone()),
            _ => {
                Trouble::BadMaster(master.name.clone(), Fault::LoseReference(Span::from_millis(30)))
            }
        },
        (13, _) => Trouble::DiskFull(victim),
        (14, _) => Trouble::LoseDisk(victim, Loss::Emptied),
        (15, _) => Trouble::LoseDisk(victim, Loss::Rewound),
        (16, _) => Trouble::LoseDisk(victim, Loss::Corrupted(rng.random())),
        (17, _) => Trouble::KillEverything,
        (18, _) => Trouble::BadClock(reference, clock_fault(rng)),
        (19, _) => Trouble::Step(span(rng, 1e4, 1e14) * sign(rng)),
        (20, _) => match rng.random_range(0..3) {
            0 => Trouble::Kill(reference),
            1 => Trouble::Pause(reference),
            _ => Trouble::ForgetTime(master.name.clone()),
        },
        (23..=25, _) => bad_link(rng, cluster, victim),
        (26..=27, _) => Trouble::SickDisk(victim, DiskFault::Hang),
        (28, _) => Trouble::SickDisk(victim, DiskFault::Slow(span(rng, 1e7, 1e9).to_duration())),
        (29..=30, _) => reboot_beside_the_dead(rng, cluster, victim),
        _ => resize(cluster, victim),
    }
}

/// Whether each of the victim's groups has a spare in its region, and will soon turn to it.
fn can_heal(cluster: &ClusterFile, victim: &str) -> bool {
    let (id, node) = cluster.node(victim).expect("the victim is a node");
    let is_near = |&spare: &u16| cluster.nodes[usize::from(spare)].region == node.region;
    let groups = cluster.topology().placement;
    (1..=HEAL_AFTER_S_MAX).contains(&cluster.settings.heal_after_s)
        && cluster.replicas > 1
        && groups.iter().all(|it| !it.wanted.contains(&id) || it.spares.iter().any(is_near))
}

fn reboot_beside_the_dead(rng: &mut SmallRng, cluster: &ClusterFile, node: String) -> Trouble {
    let others = cluster.active_nodes().map(|it| &it.1.name).filter(|&it| *it != node);
    match Vec::from_iter(others).choose(rng) {
        Some(&dead) if cluster.quorums().is_even() && rng.random() => {
            Trouble::PowerCutWithADeath { dead: dead.clone(), old: node }
        }
        Some(&dead) if cluster.replicas > 1 => {
            Trouble::RebootBesideTheDead { node, dead: dead.clone(), is_rewound: rng.random() }
        }
        _ => Trouble::Kill(node),
    }
}

/// Cuts off the victim, or its whole region.
fn partition(rng: &mut SmallRng, cluster: &ClusterFile, victim: String) -> Trouble {
    let region = cluster.node(&victim).expect("the victim is a node").1.region;
    let whole_region = cluster.regions > 1 && rng.random();
    let (mut from, mut to) = (Vec::new(), Vec::new());
    for (_, node) in cluster.active_nodes() {
        let inside = node.name == victim || (whole_region && node.region == region);
        if inside { &mut from } else { &mut to }.push(node.name.clone());
    }
    if rng.random() {
        std::mem::swap(&mut from, &mut to);
    }
    if rng.random_bool(0.25) {
        to.truncate(1);
    }
    Trouble::Partition { from, to, one_way: rng.random() }
}

fn bad_link(rng: &mut SmallRng, cluster: &ClusterFile, victim: String) -> Trouble {
    let others = cluster.active_nodes().map(|(_, node)| &node.name).filter(|&it| *it != victim);
    let fault = match others.collect::<Vec<_>>().choose(rng) {
        Some(&other) if rng.random_ratio(2, 3) => LinkFault::Cut(other.clone()),
        _ => LinkFault::Delay(span(rng, 2e6, 2e8).to_duration()),
    };
    Trouble::BadLink(victim, fault)
}

/// Adds a node, or drains one if an earlier addition left one to spare.
fn resize(cluster: &ClusterFile, victim: String) -> Trouble {
    let founders = cluster.nodes.iter().filter(|node| node.joined == 0).count();
    let region = cluster.node(&victim).expect("the victim is a node").1.region;
    if cluster.active_nodes().count() == founders {
        let room = cluster.nodes.len() < founders + ADDITIONS_MAX;
        return if room { Trouble::AddNode } else { Trouble::Kill(victim) };
    }
    // The load knows only the founders' addresses, so two of them stay.
    let staying = || cluster.active_nodes().map(|it| it.1).filter(|node| node.name != victim);
    if staying().any(|it| it.region == region) && staying().filter(|it| it.joined == 0).count() > 1
    {
        Trouble::Drain(victim)
    } else {
        Trouble::Kill(victim)
    }
}

/// From `least` to `most` nanoseconds, with every order of magnitude as likely.
fn span(rng: &mut SmallRng, least: f64, most: f64) -> Span {
    Span::from_nanos(rng.random_range(least.ln()..most.ln()).exp() as i64)
}

fn sign(rng: &mut SmallRng) -> i64 {
    if rng.random() { 1 } else { -1 }
}

fn clock_fault(rng: &mut SmallRng) -> Fault {
    match rng.random_range(0..5) {
        0 => Fault::Drift { ppb: sign(rng) * rng.random_range(100_000..20_000_000) },
        1 => Fault::Stall(span(rng, 1e6, 3e9)),
        2 => Fault::Freeze(span(rng, 5e7, 3e9)),
        3 => Fault::Jump(span(rng, 1e5, 1e9) * sign(rng)),
        _ => Fault::Jump(span(rng, 1e9, 1e16) * sign(rng)),
    }
}

fn lie(rng: &mut SmallRng) -> Lie {
    match rng.random_range(0..4) {
        0 => Lie::Offset(span(rng, 1e6, 1e13) * sign(rng)),
        1 => Lie::Narrow(span(rng, 2e4, 2e6) * sign(rng)),
        2 => Lie::Slide { ppb: sign(rng) * rng.random_range(50_000..2_000_000) },
        _ => Lie::Split(span(rng, 1e5, 1e8)),
    }
}

impl Trouble {
    fn goes_with(&self, other: &Self) -> bool {
        use Trouble::*;
        match (self, other) {
            (KillEverything | RebootBesideTheDead { .. } | PowerCutWithADeath { .. }, _)
            | (Vanish(_), Vanish(_) | Partition { .. } | BadLink(..)) => false,
            (LoseDisk(..), Kill(_) | DiskFull(_) | LoseDisk(..) | AddNode | Drain(_)) => false,
            (BadClock(..), BadClock(..)) | (Partition { .. }, Partition { .. }) => false,
            // A master that is down takes no order.
            (Step(_), Step(_) | Kill(_) | ForgetTime(_) | BadClock(..)) => false,
            (AddNode | Drain(_), AddNode | Drain(_)) => false,
            _ => self.process().is_none() || self.process() != other.process(),
        }
    }

    pub fn is_of_links(&self) -> bool {
        matches!(self, Self::Partition { .. } | Self::BadLink(..))
    }

    /// The one process that it happens to.
    pub fn process(&self) -> Option<&str> {
        use Trouble::*;
        match self {
            Kill(name) | Pause(name) | DiskFull(name) | Drain(name) | ForgetTime(name) => {
                Some(name)
            }
            BadClock(name, _) | BadMaster(name, _) | LoseDisk(name, _) => Some(name),
            BadLink(name, _) | SickDisk(name, _) | Vanish(name) => Some(name),
            RebootBesideTheDead { node, .. } | PowerCutWithADeath { dead: node, .. } => Some(node),
            Partition { .. } | Step(_) | KillEverything | AddNode => None,
        }
    }

    /// Its heading in the tally.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Kill(_) => "kill",
            Self::Vanish(_) => "gone-until-healed",
            Self::RebootBesideTheDead { is_rewound: false, .. } => "reboot-beside-dead",
            Self::RebootBesideTheDead { is_rewound: true, .. } => "old-disk-beside-dead",
            Self::PowerCutWithADeath { .. } => "power-cut-with-a-death",
            Self::Pause(_) => "pause",
            Self::Partition { one_way: false, .. } => "partition",
            Self::Partition { one_way: true, .. } => "one-way-partition",
            Self::BadLink(_, LinkFault::Cut(_)) => "cut-link",
            Self::BadLink(..) => "delay",
            Self::BadClock(..) => "bad-clock",
            Self::BadMaster(..) => "bad-master",
            Self::Step(_) => "sources-step",
            Self::ForgetTime(_) => "lost-time-file",
            Self::SickDisk(_, DiskFault::Hang) => "hung-disk",
            Self::SickDisk(..) => "slow-disk",
            Self::DiskFull(_) => "full-disk",
            Self::LoseDisk(_, Loss::Emptied) => "empty-disk",
            Self::LoseDisk(_, Loss::Rewound) => "old-disk",
            Self::LoseDisk(_, Loss::Corrupted(_)) => "corrupt-file",
            Self::KillEverything => "kill-everything",
            Self::AddNode => "add-node",
            Self::Drain(_) => "drain",
        }
    }
}

impl fmt::Display for Trouble {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.kind())?;
        match self {
            Self::Partition { from, to, .. } => write!(f, " {} | {}", from.join(","), to.join(",")),
            Self::BadClock(name, fault) | Self::BadMaster(name, fault) => {
                write!(f, " {name} {fault:?}")
            }
            Self::RebootBesideTheDead { node, dead, .. }
            | Self::PowerCutWithADeath { old: node, dead } => write!(f, " {node} | {dead}"),
            Self::Step(by) => write!(f, " {by}"),
            Self::BadLink(name, fault) => write!(f, " {name} {fault:?}"),
            Self::SickDisk(name, DiskFault::Slow(by)) => write!(f, " {name} {by:?}"),
            _ => self.process().map_or(Ok(()), |name| write!(f, " {name}")),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use meridian_cluster::{Change, LOOPBACK, LocalLayout};
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn every_kind_is_drawn_and_no_round_leaves_the_fault_model() {
        let mut small = LocalLayout::default().found(".".as_ref(), 1000);
        small.settings.heal_after_s = 2;
        let add = vec![small.next_node(0, LOOPBACK)];
        let large = small.with(&Change { add, ..Change::default() }).unwrap();
        let (mut rng, mut kinds) = (SmallRng::seed_from_u64(1), BTreeSet::new());
        for cluster in [&small, &large].into_iter().cycle().take(5_000) {
            let round = draw(&mut rng, cluster);
            let count = |of: &[&str]| round.iter().filter(|it| of.contains(&it.kind())).count();
            let lost = count(&["empty-disk", "old-disk", "corrupt-file"]);
            assert!(lost <= 1 && count(&["bad-clock"]) <= 1, "{round:?}");
            assert!(
                lost == 0 || count(&["kill", "full-disk", "kill-everything"]) == 0,
                "{round:?}"
            );
            for trouble in &round {
                if let Trouble::BadMaster(name, Fault::Lie(_)) | Trouble::BadClock(name, _) =
                    trouble
                {
                    assert!(!["master2", "master3", "master4"].contains(&name.as_str()));
                }
                kinds.insert(trouble.kind());
            }
        }
        assert_eq!(kinds.len(), 22, "{kinds:?}");
    }
}
