//! Chooses a seed's faults, within the fault model.
//!
//! Each seed enables only a few kinds, so that those strike often and their rare combinations come
//! up. Crashes, pauses and partitions are unlimited. The limits are on what the promises assume:
//! no more liars than allowed for, clocks as [`ClockFaults`] says, and only a minority of any
//! group's replicas on old or empty disks, or gone, until the group has made up for them.

use std::collections::BTreeMap;

use meridian_clock::{Fault as ClockFault, Lie};
use meridian_engine::{Damage, Role};
use meridian_model::{GroupId, NodeId};
use meridian_time::Span;

use super::aim::{OPENINGS, Opening, Pursuit};
use super::clock_faults::ClockFaults;
use super::damage::Damaged;
use super::forgetting::OldVoters;
use super::{dropping, membership};
use crate::dice::{Dice, micros, millis, secs};
use crate::world::Queue;
use crate::{Cut, Fault, Loss, Weather, World};

pub const FAULT_LENGTH_MAX: Span = secs(4);
pub const NODES_MAX: usize = 10;

pub type Plan = fn(&mut Nemesis, &World, NodeId, Span) -> Vec<Fault>;

const TWO_STRIKES: (&str, Plan) =
    ("fault: old disk that a commit depends on", Nemesis::old_disk_in_the_quorum);
const KINDS: [(&str, Plan); 32] = [
    ("fault: crash", Nemesis::crash),
    ("fault: stop with notice", Nemesis::stop),
    ("fault: whole-cluster restart", Nemesis::blackout),
    ("fault: old disk", Nemesis::old_disk),
    TWO_STRIKES,
    ("fault: empty disk", Nemesis::empty_disk),
    ("fault: damaged replica", Nemesis::rot),
    ("fault: damaged log", Nemesis::damaged_log),
    ("fault: machine replaced", Nemesis::replace),
    ("fault: slow disk", Nemesis::slow_disk),
    ("fault: slow syncs", |it, _, node, length| {
        vec![Fault::SlowSyncs { node, by: it.dice.scaled(millis(2), millis(600)), length }]
    }),
    ("fault: full disk", |_, _, node, length| vec![Fault::FullDisk { node, length }]),
    ("fault: crash inside the store", Nemesis::crash_in_store),
    ("fault: rotten run", Nemesis::rot_run),
    ("fault: stuck books", Nemesis::stuck_books),
    ("fault: pause", Nemesis::pause),
    ("fault: freeze", Nemesis::freeze),
    ("fault: two machines frozen together", Nemesis::freeze_two),
    ("fault: clock stall", |it, world, node, length| it.clocks.stall(world, node, length)),
    ("fault: clock jump", |it, world, node, _| it.clocks.jump(world, node)),
    ("fault: clock wrong and unaware", |it, world, node, length| {
        it.clocks.delusion(world, node, length)
    }),
    ("fault: clocks wrong in turn", |it, world, node, length| {
        it.clocks.in_turn(world, node, length)
    }),
    ("fault: clock drift", |it, world, node, length| it.clocks.drift(world, node, length)),
    ("fault: clocks wander within the limit", |it, world, _, _| it.clocks.wander(world)),
    ("fault: slow path to the masters", Nemesis::slow_time),
    ("fault: lying masters", Nemesis::liars),
    ("fault: unlocked or dead masters", Nemesis::sick_masters),
    ("fault: partition", Nemesis::partition),
    ("fault: leader cut from its followers", Nemesis::strand_leader),
    ("fault: one link cut", Nemesis::cut_link),
    ("fault: loss, delay and duplication", Nemesis::weather),
    ("fault: nodes added, drained or pinned", Nemesis::reshape),
];

pub struct Nemesis {
    pub(super) dice: Dice,
    clocks: ClockFaults,
    kinds: Vec<(&'static str, Plan)>,
    pub(super) damaged: Damaged,
    pub(super) opening: Option<Opening>,
    pub(super) pursuit: Option<Pursuit>,
    /// Of any fault that ends.
    pub(super) length_max: Span,
    pub(super) later: Queue<Later>,
    /// The least time until the next strike. Healing needs the other voters well.
    pub(super) lull: Span,
    /// How many backups each node had at its first clean stop.
    pub(super) clean_stops: BTreeMap<NodeId, usize>,
    /// The leader, and the follower that is to forget, between the two strikes of [`TWO_STRIKES`].
    sequel: Option<(NodeId, NodeId)>,
}

/// What is to be done at a set time. Whether the limit on disks allows it is asked only then.
pub enum Later {
    Inject(Fault),
    BackUpAfterCleanStop(NodeId),
    Damage {
        node: NodeId,
        loss: Loss,
        length: Span,
    },
    SwapTwins(NodeId),
    KillTwin(NodeId),
    /// The host may then set its counter forward.
    Revert {
        node: NodeId,
        set_forward: Span,
    },
    WriteOffIfDown {
        group: GroupId,
        lost: Vec<NodeId>,
    },
    RestartUnheard(GroupId),
    Operate,
    /// The node, which is down, comes back on any disk or is replaced.
    EndAbsence(NodeId),
    /// Strikes a group in which a stand-in has relieved this node, if there is one by then.
    StrikeHealed(NodeId),
    ForgetMove(OldVoters),
    /// The node, which is about to start, may do so on an old or empty disk.
    BootFromAnyCopy(NodeId),
}

/// What was done: to whom, and for how long.
pub struct Strike {
    pub victim: NodeId,
    pub length: Span,
}

impl Nemesis {
    pub fn new(mut dice: Dice) -> Self {
        let count = dice.pick(&[1, 2, 3, 4, 6, 9, KINDS.len()]);
        let clocks = ClockFaults::new(Dice::new(dice.seed()));
        let (kinds, later) = (dice.some(&KINDS, count), Queue::default());
        let (damaged, length_max) = (Damaged::default(), FAULT_LENGTH_MAX);
        Self {
            kinds,
            dice,
            clocks,
            damaged,
            opening: None,
            pursuit: None,
            length_max,
            later,
            lull: Span::ZERO,
            clean_stops: BTreeMap::new(),
            sequel: None,
        }
    }

    /// Keeps a few of the usual kinds. It always moves replicas, since that is what brings on the
    /// moments to aim at.
    pub fn against_membership(dice: Dice) -> Self {
        let mut nemesis = Self { length_max: membership::OUTAGE_MAX, ..Self::new(dice) };
        let Self { dice, kinds, opening, .. } = &mut nemesis;
        kinds.truncate(dice.pick(&[0, 1, 3]));
        kinds.push(membership::MOVE);
        let count = dice.pick(&[1, 2, 3, membership::KINDS.len()]);
        kinds.extend(dice.some(&membership::KINDS, count));
        *opening = dice.pick(&OPENINGS);
        nemesis
    }

    /// The same, but what brings on the moves is mostly that nodes go missing.
    pub fn against_healing(dice: Dice) -> Self {
        let mut nemesis = Self::against_membership(dice);
        let count = nemesis.kinds.len();
        nemesis.kinds.extend(std::iter::repeat_n(membership::ABSENCE, count));
        nemesis
    }

    /// The same, with as many faults again that bring on drops, or follow them.
    pub fn against_dropping(dice: Dice) -> Self {
        let mut nemesis = Self::against_membership(dice);
        let count = nemesis.kinds.len().max(dropping::KINDS.len());
        nemesis.kinds.extend(dropping::KINDS.into_iter().cycle().take(count));
        nemesis
    }

    pub fn strike(&mut self, world: &mut World) -> Strike {
        self.damaged.review(world);
        let anyone = self.any_node(world);
        if !world.has_backup(anyone) || self.dice.percent(50) {
            world.inject(Fault::BackUp { node: anyone });
        }
        let group = self.dice.below(world.shape.groups as usize) as GroupId;
        let leader = world.leader_of(group).filter(|_| self.dice.percent(60));
        let victim = leader.unwrap_or_else(|| self.any_node(world));
        let shortest = self.dice.pick(&[millis(2), millis(500)]);
        let length = self.dice.scaled(shortest, FAULT_LENGTH_MAX);
        let (name, plan) =
            if self.sequel.is_some() { TWO_STRIKES } else { self.dice.pick(&self.kinds) };
        let faults = plan(self, world, victim, length);
        if !faults.is_empty() {
            world.count(name);
        }
        faults.into_iter().for_each(|fault| world.inject(fault));
        Strike { victim, length }
    }

    pub fn do_what_is_due(&mut self, world: &mut World) {
        while let Some((_, later)) = self.later.pop(world.now()) {
            self.damaged.review(world);
            let faults = match later {
                Later::Inject(fault) => vec![fault],
                Later::Damage { node, loss, length } => self.damage(world, node, loss, length),
                Later::EndAbsence(node) => self.end_absence(world, node),
                Later::StrikeHealed(node) => self.strike_healed(world, node),
                Later::ForgetMove(old) => self.forget_move(world, old),
                Later::BootFromAnyCopy(node) => self.boot_from_any_copy(world, node),
                Later::BackUpAfterCleanStop(node) => self.back_up_after_clean_stop(world, node),
                Later::Operate => self.operate(world),
                Later::RestartUnheard(group) => self.restart_unheard_in(world, group),
                Later::SwapTwins(node) => vec![Fault::SwapTwins { node }],
                Later::Revert { node, set_forward } => self.revert(world, node, set_forward),
                Later::WriteOffIfDown { group, lost } => self.write_off_if_down(world, group, lost),
                Later::KillTwin(node) => {
                    self.damaged.add(world, node);
                    vec![Fault::KillTwin { node }]
                }
            };
            faults.into_iter().for_each(|fault| world.inject(fault));
        }
    }

    pub(super) fn damage(
        &mut self,
        world: &World,
        node: NodeId,
        loss: Loss,
        length: Span,
    ) -> Vec<Fault> {
        if !world.is_up(node) || !self.damaged.allows(world, node) {
            return Vec::new();
        }
        self.damaged.add(world, node);
        vec![Fault::Crash { node, loss, length }]
    }

    pub(super) fn any_node(&mut self, world: &World) -> NodeId {
        self.dice.below(world.node_ids().len()) as NodeId
    }

    pub(super) fn some_others(&mut self, world: &World, node: NodeId) -> Vec<NodeId> {
        world.node_ids().filter(|&other| other != node && self.dice.percent(50)).collect()
    }

    pub(super) fn perhaps_mid_turn(&mut self, node: NodeId, fault: Fault) -> Fault {
        if self.dice.percent(50) { Fault::MidTurn { node, fault: Box::new(fault) } } else { fault }
    }

    fn crash(&mut self, _: &World, node: NodeId, length: Span) -> Vec<Fault> {
        vec![self.perhaps_mid_turn(node, Fault::Crash { node, loss: Loss::Unsynced, length })]
    }

    /// The notice is sometimes too short, so that the node goes in the middle of a handover.
    fn stop(&mut self, _: &World, node: NodeId, length: Span) -> Vec<Fault> {
        let notice = self.dice.up_to(length.min(millis(400)));
        vec![Fault::Stop { node, notice, length: length - notice }]
    }

    fn blackout(&mut self, world: &World, _: NodeId, length: Span) -> Vec<Fault> {
        let crash =
            |node| Fault::Crash { node, loss: Loss::Unsynced, length: self.dice.up_to(length) };
        world.node_ids().map(crash).collect()
    }

    fn old_disk(&mut self, world: &World, node: NodeId, length: Span) -> Vec<Fault> {
        if !world.has_backup(node) {
            return vec![Fault::BackUp { node }];
        }
        self.damage(world, node, Loss::SinceBackup, length)
    }

    /// The case that rule 4 exists for, in two strikes. First a leader is left with a bare majority.
    /// Then one of that majority forgets, and meets those who never knew while the rest are away.
    fn old_disk_in_the_quorum(&mut self, world: &World, node: NodeId, length: Span) -> Vec<Fault> {
        let everyone: Vec<_> = world.node_ids().collect();
        if let Some((leader, forgetful)) = self.sequel.take() {
            let mut faults = self.damage(world, forgetful, Loss::SinceBackup, millis(1));
            faults.extend(sever(&[leader], &everyone, false, length.max(secs(2))));
            return faults;
        }
        let replicas = world.replicas_on(node);
        let Some(led) = replicas.iter().find(|it| it.role == Role::Leader) else {
            return Vec::new();
        };
        let followers: Vec<_> = led.voters.iter().copied().filter(|&it| it != node).collect();
        let left_out = self.dice.some(&followers, followers.len() / 2);
        let Some(&forgetful) = followers.iter().find(|it| !left_out.contains(it)) else {
            return Vec::new();
        };
        self.sequel = Some((node, forgetful));
        let mut faults = sever(&[node], &left_out, false, secs(2));
        faults.push(Fault::BackUp { node: forgetful });
        faults
    }

    fn empty_disk(&mut self, world: &World, node: NodeId, length: Span) -> Vec<Fault> {
        self.damage(world, node, Loss::Everything, length)
    }

    /// It counts as the loss of the node's disk, from before anyone knows.
    fn rot(&mut self, world: &World, node: NodeId, length: Span) -> Vec<Fault> {
        if self.damage(world, node, Loss::Everything, length).is_empty() {
            return Vec::new();
        }
        let group = self.dice.below(world.shape.groups as usize) as GroupId;
        let (damage, ticks) = (self.dice.pick(&Damage::ALL), self.dice.pick(&[0, 3, 100]));
        vec![Fault::Rot { node, group, damage, ticks }]
    }

    /// Unlike [`Self::rot`] it picks a group that the node has.
    fn rot_run(&mut self, world: &World, node: NodeId, length: Span) -> Vec<Fault> {
        let replica = self.dice.some(&world.replicas_on(node), 1).pop();
        let replica =
            replica.filter(|_| !self.damage(world, node, Loss::Everything, length).is_empty());
        Vec::from_iter(replica.map(|it| Fault::Rot {
            node,
            group: it.group,
            damage: Damage::Book,
            ticks: 0,
        }))
    }

    fn crash_in_store(&mut self, _: &World, node: NodeId, length: Span) -> Vec<Fault> {
        let most = self.dice.pick(&[10, 40, 200]);
        vec![Fault::CrashInStore { node, after: self.dice.below(most) as u32, length }]
    }

    fn damaged_log(&mut self, world: &World, node: NodeId, length: Span) -> Vec<Fault> {
        self.damage(world, node, Loss::Log, length)
    }

    fn replace(&mut self, world: &World, node: NodeId, _: Span) -> Vec<Fault> {
        let info = &world.topology.nodes[usize::from(node)];
        if info.retired || world.node_ids().len() >= NODES_MAX {
            return Vec::new();
        }
        let mut faults = self.damage(world, node, Loss::Everything, Span::MAX);
        if !faults.is_empty() {
            faults.extend([Fault::AddNode { region: info.region }, Fault::Retire { node }]);
        }
        faults
    }

    fn slow_disk(&mut self, _: &World, node: NodeId, length: Span) -> Vec<Fault> {
        vec![Fault::SlowDisk { node, length }]
    }

    fn stuck_books(&mut self, _: &World, node: NodeId, length: Span) -> Vec<Fault> {
        vec![Fault::StuckBooks { node, length }]
    }

    /// On waking, a process may hear from clients and some peers well before it hears from others.
    fn slow_news(&mut self, world: &World, node: NodeId, length: Span) -> Fault {
        let cut = Cut { from: self.some_others(world, node), to: vec![node], delays: true };
        Fault::Cut { cut, length: length + self.dice.scaled(millis(1), millis(300)) }
    }

    fn pause(&mut self, world: &World, node: NodeId, length: Span) -> Vec<Fault> {
        let pause = self.perhaps_mid_turn(node, Fault::Pause { node, length });
        vec![pause, self.slow_news(world, node, length)]
    }

    fn freeze(&mut self, world: &World, victim: NodeId, length: Span) -> Vec<Fault> {
        let node = self.clocks.victim(world, victim);
        vec![Fault::Freeze { node, length }, self.slow_news(world, node, length)]
    }

    /// They wake with their clocks behind alike, and for a while hear only each other.
    fn freeze_two(&mut self, world: &World, first: NodeId, length: Span) -> Vec<Fault> {
        let is_apart = |&node: &NodeId| world.machine_of(node) != world.machine_of(first);
        let others: Vec<_> = world.node_ids().filter(is_apart).collect();
        let pair = [first, self.dice.pick(&others)];
        let is_frozen =
            |&node: &NodeId| pair.iter().any(|&it| world.machine_of(it) == world.machine_of(node));
        let (to, from) = world.node_ids().partition(is_frozen);
        let deaf = length + self.dice.scaled(millis(20), millis(600));
        let mut faults = vec![Fault::Cut { cut: Cut { from, to, delays: true }, length: deaf }];
        for node in pair {
            faults.push(Fault::Freeze { node, length });
            faults.push(Fault::SlowTime { node, lag: deaf * -1, length: deaf });
        }
        faults
    }

    fn slow_time(&mut self, _: &World, node: NodeId, length: Span) -> Vec<Fault> {
        let lag = self.dice.scaled(millis(2), millis(60));
        vec![Fault::SlowTime { node, lag: self.dice.either_way(lag), length }]
    }

    /// Only a region's first `liars` masters ever lie, so no window holds more.
    fn liars(&mut self, world: &World, node: NodeId, length: Span) -> Vec<Fault> {
        let region = world.topology.nodes[usize::from(node)].region.into();
        let most = self.dice.pick(&[world.shape.clock_width + micros(100), secs(100)]);
        let size = self.dice.scaled(micros(20), most);
        let off = self.dice.either_way(size);
        let ppb = off.as_nanos().clamp(-5_000_000, 5_000_000);
        let lies = [Lie::Offset(off), Lie::Narrow(off), Lie::Slide { ppb }, Lie::Split(size)];
        let lie = |master| {
            let fault = Some(ClockFault::Lie(self.dice.pick(&lies)));
            Fault::Master { region, master, fault, length }
        };
        (0..world.shape.liars).map(lie).collect()
    }

    fn sick_masters(&mut self, world: &World, node: NodeId, length: Span) -> Vec<Fault> {
        let region = world.topology.nodes[usize::from(node)].region.into();
        let masters: Vec<_> = (0..world.shape.masters()).collect();
        let count = self.dice.pick(&[1, 2, masters.len() - 1, masters.len()]);
        let error = self.dice.scaled(millis(2), millis(40));
        let faults = [None, Some(ClockFault::LoseReference(error)), Some(ClockFault::Widen(error))];
        let fault = self.dice.pick(&faults);
        let sick = self.dice.some(&masters, count);
        sick.into_iter().map(|master| Fault::Master { region, master, fault, length }).collect()
    }

    fn partition(&mut self, world: &World, node: NodeId, length: Span) -> Vec<Fault> {
        let region = |node: NodeId| world.topology.nodes[usize::from(node)].region;
        let mut side = match self.dice.below(3) {
            0 => Vec::new(),
            1 if world.shape.regions > 1 => {
                world.node_ids().filter(|&it| region(it) == region(node)).collect()
            }
            _ => self.some_others(world, node),
        };
        side.push(node);
        let rest: Vec<_> = world.node_ids().filter(|it| !side.contains(it)).collect();
        self.sever_somehow(&side, &rest, length)
    }

    /// Clients and witnesses still reach it, so only its lease keeps it from serving the past.
    fn strand_leader(&mut self, world: &World, node: NodeId, length: Span) -> Vec<Fault> {
        let led = world.replicas_on(node).into_iter().find(|it| it.role == Role::Leader);
        led.map_or(Vec::new(), |it| sever(&[node], &it.voters, false, length))
    }

    fn cut_link(&mut self, world: &World, node: NodeId, length: Span) -> Vec<Fault> {
        let other = self.any_node(world);
        self.sever_somehow(&[node], &[other], length)
    }

    fn sever_somehow(&mut self, side: &[NodeId], rest: &[NodeId], length: Span) -> Vec<Fault> {
        let both = sever(side, rest, self.dice.percent(30), length);
        let directions = self.dice.pick(&[1, 2, 2]);
        self.dice.some(&both, directions)
    }

    fn weather(&mut self, _: &World, _: NodeId, length: Span) -> Vec<Fault> {
        let mut share = || self.dice.pick(&[0, 2, 10, 35]);
        let (lost, repeated, delayed) = (share(), share(), share());
        let delay = self.dice.scaled(millis(1), secs(3));
        vec![Fault::Weather {
            weather: Weather { lost, repeated, delayed, delay, echo: None },
            length,
        }]
    }

    fn reshape(&mut self, world: &World, node: NodeId, _: Span) -> Vec<Fault> {
        let nodes = &world.topology.nodes;
        let info = &nodes[usize::from(node)];
        let others = || (0..).zip(nodes).filter(|&(id, it)| id != node && !it.retired);
        let spare = others().count() >= world.replicas_wanted() as usize
            && others().any(|(_, it)| it.region == info.region)
            && others().any(|(_, one)| others().any(|(_, other)| one.machine != other.machine));
        let group = self.dice.below(world.shape.groups as usize) as GroupId;
        match self.dice.below(3) {
            0 if spare && !info.retired => vec![Fault::Retire { node }],
            0 | 1 if nodes.len() < NODES_MAX => vec![Fault::AddNode { region: info.region }],
            _ if !info.retired => vec![Fault::Pin { group, node }],
            _ => Vec::new(),
        }
    }
}

/// Cuts both ways between `side` and those of `rest` that are not on it.
pub fn sever(side: &[NodeId], rest: &[NodeId], delays: bool, length: Span) -> Vec<Fault> {
    let rest: Vec<_> = rest.iter().copied().filter(|node| !side.contains(node)).collect();
    let ways = [(side.to_vec(), rest.clone()), (rest, side.to_vec())];
    ways.map(|(from, to)| Fault::Cut { cut: Cut { from, to, delays }, length }).into()
}
