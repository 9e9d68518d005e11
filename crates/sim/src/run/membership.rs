//! Faults for the seeds that attack membership: moves, nodes that should be gone, and disks that go
//! back and forth in time. Some outlast every timeout of the engine, as real outages do.

use meridian_engine::LEADERLESS;
use meridian_model::{GroupId, LEASE_WAIT, NodeId};
use meridian_time::{Span, Timestamp};

use super::nemesis::{Later, NODES_MAX, Nemesis, Plan, sever};
use super::operator::{Patience, commands_for};
use crate::dice::{millis, secs};
use crate::{Cut, Fault, Loss, Weather, World};

/// Twice what a replica waits before it gives up on its peers.
pub const OUTAGE_MAX: Span = secs(12);

pub const MOVE: (&str, Plan) = ("fault: node replaced, its disk intact", Nemesis::retire);
pub const ABSENCE: (&str, Plan) = ("fault: node gone until further notice", Nemesis::absence);
pub const KINDS: [(&str, Plan); 16] = [
    MOVE,
    ("fault: a move to be forgotten", Nemesis::move_to_forget),
    ("fault: retired node brought back", Nemesis::bring_back),
    ("fault: any earlier disk put back", Nemesis::put_back),
    ("fault: twin", Nemesis::twin),
    ("fault: restart out of a peer's reach", Nemesis::restart_unheard),
    ("fault: long outage", Nemesis::outage),
    ("fault: links cut at random", Nemesis::shatter),
    ("fault: frames late by many seconds", Nemesis::very_late),
    ("fault: old cluster file", Nemesis::stale_file),
    ("fault: machine restarts", Nemesis::restart_machine),
    ("fault: most voters lost", Nemesis::lose_majority),
    ("fault: hasty operator", Nemesis::hasty_operator),
    ("fault: running machine put back or cloned", Nemesis::snapshot),
    ("fault: restore that a commit depends on", Nemesis::restore_in_the_quorum),
    ("fault: most voters killed and written off", Nemesis::write_off_the_killed),
];

impl Nemesis {
    pub(super) fn outage_length(&mut self) -> Span {
        self.dice.up_to(OUTAGE_MAX)
    }

    /// Any of its backups, so that one can come back twice, and a later one after an earlier.
    pub(super) fn some_backup(&mut self, world: &World, node: NodeId) -> Loss {
        let (count, reach) = (world.backups_of(node), self.dice.pick(&[1, 2, usize::MAX]));
        match count {
            0 => Loss::Unsynced,
            _ => Loss::SinceBackupNumber(count - 1 - self.dice.below(reach.min(count))),
        }
    }

    /// The node runs on, or is switched off before or during the move.
    pub(super) fn retire(&mut self, world: &World, node: NodeId, length: Span) -> Vec<Fault> {
        let info = &world.topology.nodes[usize::from(node)];
        if info.retired || world.node_ids().len() >= NODES_MAX {
            return Vec::new();
        }
        if self.dice.percent(40) {
            let after = self.dice.pick(&[Span::ZERO, length]);
            let switch_off = Later::Damage { node, loss: Loss::Unsynced, length: Span::MAX };
            self.later.push(world.now() + after, switch_off);
        }
        let node_in_its_place = Fault::AddNode { region: info.region };
        vec![Fault::BackUp { node }, node_in_its_place, Fault::Retire { node }]
    }

    /// It is often a stand-in that goes. The absence may end before a stand-in comes, midway or after.
    fn absence(&mut self, world: &World, node: NodeId, _: Span) -> Vec<Fault> {
        let stand_ins = world.logs.iter().flat_map(|log| &log.members.stand_ins);
        let stand_in =
            self.dice.some(&stand_ins.map(|it| it.replica.node()).collect::<Vec<_>>(), 1);
        let node = stand_in.first().copied().filter(|_| self.dice.percent(40)).unwrap_or(node);
        if !world.is_up(node) {
            return Vec::new();
        }
        let length = secs(1) + self.dice.up_to(OUTAGE_MAX - secs(1));
        let length = self.dice.pick(&[length, OUTAGE_MAX - millis(1)]);
        let at = world.now() + secs(3) + self.dice.up_to(secs(3));
        self.later.push(at, Later::StrikeHealed(node));
        self.lull = self.dice.pick(&[Span::ZERO, at - world.now(), length]);
        if self.dice.percent(25) {
            return sever(&[node], &Vec::from_iter(world.node_ids()), false, length);
        }
        self.later.push(world.now() + length, Later::EndAbsence(node));
        // The crash ends by itself a moment later, so that no operator takes the node for lost.
        vec![Fault::Crash { node, loss: Loss::Unsynced, length: length + millis(1) }]
    }

    /// The missing node may come back just then, knowing nothing of its stand-in, which is away.
    pub(super) fn strike_healed(&mut self, world: &World, missing: NodeId) -> Vec<Fault> {
        let healed = world.logs.iter().map(|log| &log.members).find_map(|members| {
            let stand_in = members.stand_ins.iter().find(|it| it.relieves.node() == missing)?;
            let others = members.voters.iter().filter(|&&it| it != stand_in.replica);
            let others: Vec<_> = others.map(|it| it.node()).collect();
            (!others.contains(&missing)).then_some((stand_in.replica.node(), others))
        });
        let Some((stand_in, others)) = healed.filter(|it| !it.1.is_empty()) else { return vec![] };
        let (other, length) = (self.dice.pick(&others), secs(4) + self.dice.up_to(secs(8)));
        let mut faults = match self.dice.below(5) {
            0 | 1 => return vec![Fault::Crash { node: other, loss: Loss::Unsynced, length }],
            2 => self.put_back(world, other, millis(1)),
            _ => {
                let lost = self.dice.some(&others, others.len() / 2 + 1);
                self.later.push(world.now() + secs(3), Later::Operate);
                self.later.push(world.now() + secs(6), Later::Operate);
                self.lose_all_of(world, lost, millis(500))
            }
        };
        faults.push(Fault::Pause { node: stand_in, length });
        faults.extend(
            (!world.is_gone(missing))
                .then_some(Fault::Start { node: missing, loss: Loss::Unsynced }),
        );
        faults
    }

    pub(super) fn end_absence(&mut self, world: &World, node: NodeId) -> Vec<Fault> {
        if world.is_up(node) || world.is_gone(node) {
            return Vec::new();
        }
        let backup = self.some_backup(world, node);
        match self.dice.below(4) {
            0 => self.retire(world, node, OUTAGE_MAX),
            1 | 2 if self.damaged.allows(world, node) => {
                self.damaged.add(world, node);
                vec![Fault::Start { node, loss: self.dice.pick(&[backup, Loss::Everything]) }]
            }
            _ => Vec::new(),
        }
    }

    /// Half the time they all return, and meet `victim` on an old disk, out of the others' reach.
    fn bring_back(&mut self, world: &World, victim: NodeId, length: Span) -> Vec<Fault> {
        let is_retired = |&node: &NodeId| {
            world.topology.nodes[usize::from(node)].retired && !world.is_written_off(node)
        };
        let retired: Vec<_> = world.node_ids().filter(is_retired).collect();
        let together = !retired.is_empty() && self.dice.percent(50);
        let mut side = self.dice.some(&retired, if together { usize::MAX } else { 1 });
        let mut faults = Vec::new();
        for &node in &side {
            let mut loss = Loss::Unsynced;
            if self.dice.percent(50) && self.damaged.allows(world, node) {
                self.damaged.add(world, node);
                loss = self.some_backup(world, node);
            }
            let stop = Fault::Crash { node, loss: Loss::Unsynced, length };
            faults.extend([stop, Fault::Start { node, loss }]);
        }
        if together {
            faults.extend(self.put_back(world, victim, millis(1)));
            side.push(victim);
            let length = self.outage_length();
            faults.extend(sever(&side, &Vec::from_iter(world.node_ids()), false, length));
        }
        faults
    }

    pub(super) fn put_back(&mut self, world: &World, node: NodeId, length: Span) -> Vec<Fault> {
        let loss = self.some_backup(world, node);
        let with_its_file = self.damaged.none_counts(world) && self.dice.percent(30);
        let mut faults = self.damage(world, node, loss, length);
        if let Loss::SinceBackupNumber(number) = loss
            && with_its_file
            && !faults.is_empty()
        {
            faults.push(Fault::FileFromBackup { node, number, length: self.outage_length() });
        }
        faults
    }

    pub(super) fn twin(&mut self, world: &World, node: NodeId, _: Span) -> Vec<Fault> {
        if !self.may_have_twin(world, node) {
            return Vec::new();
        }
        self.damaged.add(world, node);
        let from = world.now() + self.dice.up_to(secs(3));
        self.take_turns(node, from, world.now() + OUTAGE_MAX);
        let backup = self.some_backup(world, node);
        vec![Fault::Twin { node, loss: self.dice.pick(&[Loss::Unsynced, backup]) }]
    }

    pub(super) fn may_have_twin(&self, world: &World, node: NodeId) -> bool {
        world.is_up(node) && !world.has_twin(node) && self.damaged.allows_twin(world, node)
    }

    /// The node's two processes take turns, at a pace from seconds to milliseconds, until one is killed.
    pub(super) fn take_turns(&mut self, node: NodeId, mut at: Timestamp, end: Timestamp) {
        let pace = self.dice.pick(&[millis(20), millis(500), secs(4), secs(4)]);
        for _ in 0..self.dice.between(1, 200) {
            self.later.push(at, Later::SwapTwins(node));
            at += self.dice.up_to(pace);
            if at > end {
                break;
            }
        }
        self.later.push(at, Later::KillTwin(node));
    }

    fn restart_unheard(&mut self, world: &World, _: NodeId, _: Span) -> Vec<Fault> {
        let group = self.dice.below(world.shape.groups as usize) as GroupId;
        self.restart_unheard_in(world, group)
    }

    /// A restarted replica waits for all its peers, and here one of them is long in answering.
    pub(super) fn restart_unheard_in(&mut self, world: &World, group: GroupId) -> Vec<Fault> {
        let pair = self.dice.some(&world.logs[group as usize].members.voters, 2);
        let (node, peer) = (pair[0].node(), pair[pair.len() - 1].node());
        let length = self.outage_length();
        let mut faults = match self.dice.percent(50) {
            true => sever(&[node], &[peer], false, length),
            false => vec![Fault::Pause { node: peer, length }],
        };
        faults.push(Fault::Crash { node, loss: Loss::Unsynced, length: millis(1) });
        faults
    }

    pub(super) fn outage(&mut self, world: &World, node: NodeId, _: Span) -> Vec<Fault> {
        let length = self.outage_length();
        match self.dice.below(3) {
            0 => vec![Fault::Crash { node, loss: Loss::Unsynced, length }],
            1 => vec![Fault::Pause { node, length }],
            _ => sever(&[node], &Vec::from_iter(world.node_ids()), false, length),
        }
    }

    /// Unlike a partition, it leaves nodes that reach each other only through a third.
    pub(super) fn shatter(&mut self, world: &World, _: NodeId, length: Span) -> Vec<Fault> {
        let mut faults = Vec::new();
        for node in world.node_ids() {
            let others: Vec<_> = (0..node).filter(|_| self.dice.percent(40)).collect();
            faults.extend(sever(&[node], &others, false, length));
        }
        faults
    }

    /// They outlast elections, restarts and whole moves.
    fn very_late(&mut self, world: &World, node: NodeId, length: Span) -> Vec<Fault> {
        let delay = self.dice.up_to(OUTAGE_MAX - length);
        if self.dice.percent(50) {
            let cut = Cut { from: vec![node], to: self.some_others(world, node), delays: true };
            return vec![Fault::Cut { cut, length: length + delay }];
        }
        let weather = Weather { repeated: 35, delayed: 10, delay, ..Weather::default() };
        vec![Fault::Weather { weather, length }]
    }

    fn stale_file(&mut self, world: &World, node: NodeId, length: Span) -> Vec<Fault> {
        let mut faults = vec![Fault::StaleFile { node, length: self.outage_length() }];
        let moving = self.any_node(world);
        faults.extend(self.retire(world, moving, length));
        faults
    }

    fn restart_machine(&mut self, world: &World, victim: NodeId, length: Span) -> Vec<Fault> {
        let crash = |node| Fault::Crash { node, loss: Loss::Unsynced, length };
        world.nodes_on_machine_of(victim).into_iter().map(crash).collect()
    }

    /// This is beyond the limit on disks. But it strikes only when every commit is also on some
    /// survivor, so a write-off that finds the best copy loses nothing, and every check still holds.
    fn lose_majority(&mut self, world: &World, _: NodeId, length: Span) -> Vec<Fault> {
        let voters = &world.logs[self.dice.below(world.logs.len())].members.voters;
        let lost: Vec<_> = self.dice.some(voters, voters.len().div_ceil(2));
        self.lose_all_of(world, lost.iter().map(|it| it.node()).collect(), length)
    }

    /// Only their processes end, and they are started again at any moment of the write-off, or after it.
    fn write_off_the_killed(&mut self, world: &World, _: NodeId, _: Span) -> Vec<Fault> {
        let group = self.dice.below(world.logs.len()) as GroupId;
        let voters = &world.logs[group as usize].members.voters;
        let lost = self.dice.some(voters, voters.len().div_ceil(2));
        let lost: Vec<_> = lost.iter().map(|it| it.node()).collect();
        if !self.may_lose(world, &lost) {
            return Vec::new();
        }
        let said_at = world.now() + LEADERLESS;
        self.later.push(said_at, Later::WriteOffIfDown { group, lost: lost.clone() });
        let most = self.dice.pick(&[millis(5), millis(500), secs(2), secs(6)]);
        let kill = |&node: &NodeId| {
            self.damaged.add(world, node);
            let length = LEADERLESS + millis(1) + self.dice.up_to(most);
            Fault::Kill { node, loss: Loss::Unsynced, length }
        };
        lost.iter().map(kill).collect()
    }

    pub(super) fn write_off_if_down(
        &mut self,
        world: &World,
        group: GroupId,
        mut lost: Vec<NodeId>,
    ) -> Vec<Fault> {
        if lost.iter().any(|&it| world.is_up(it)) {
            return Vec::new();
        }
        lost.extend(world.node_ids().filter(|&it| world.is_gone(it)));
        self.disturb(Fault::WriteOff { groups: vec![group], lost })
    }

    /// The write-off may be interrupted at any step, or have a rival.
    fn disturb(&mut self, write_off: Fault) -> Vec<Fault> {
        let most = self.dice.pick(&[millis(50), LEASE_WAIT + millis(100)]);
        let interrupt = Fault::Later {
            after: self.dice.up_to(most),
            fault: Box::new(Fault::InterruptWriteOffs),
        };
        match self.dice.below(5) {
            0 => vec![write_off, interrupt],
            1 => vec![write_off.clone(), write_off],
            _ => vec![write_off],
        }
    }

    fn may_lose(&self, world: &World, lost: &[NodeId]) -> bool {
        let survives = |group: GroupId| {
            let log = &world.logs[group as usize];
            let mut others = log.members.all().map(|it| it.node()).filter(|it| !lost.contains(it));
            others.any(|it| world.last_commit_on(it, group) == log.commit_index())
        };
        self.damaged.none_counts(world)
            && lost.iter().all(|&node| world.is_up(node))
            && (0..world.shape.groups).all(survives)
    }

    fn lose_all_of(&mut self, world: &World, lost: Vec<NodeId>, length: Span) -> Vec<Fault> {
        if !self.may_lose(world, &lost) {
            return Vec::new();
        }
        let has_room = world.node_ids().len() + lost.len() <= NODES_MAX;
        let mut faults = Vec::new();
        for node in lost {
            self.damaged.add(world, node);
            let info = &world.topology.nodes[usize::from(node)];
            let is_replaced = has_room && !info.retired && self.dice.percent(50);
            let length = if is_replaced { Span::MAX } else { length };
            faults.push(Fault::Crash { node, loss: Loss::Everything, length });
            if is_replaced {
                faults.extend([Fault::AddNode { region: info.region }, Fault::Retire { node }]);
            }
        }
        faults
    }

    /// The operator looks every few seconds, in the middle of whatever else goes on.
    fn hasty_operator(&mut self, world: &World, _: NodeId, _: Span) -> Vec<Fault> {
        for _ in 0..4 {
            let at = world.now() + self.outage_length();
            self.later.push(at, Later::Operate);
        }
        self.operate(world)
    }

    /// A command may be held up or repeated, and its recipient may stop or go deaf in the middle of a write-off.
    pub(super) fn operate(&mut self, world: &World) -> Vec<Fault> {
        let is_damaged = |node, group| self.damaged.contains(node, group);
        let leaderless = (0..world.shape.groups).filter(|&it| world.leader_of(it).is_none());
        let commands =
            leaderless.flat_map(|it| commands_for(world, &is_damaged, it, Patience::None));
        let (mut faults, mut recipients) = (Vec::new(), Vec::new());
        for command in Vec::from_iter(commands) {
            match &command {
                Fault::WriteOff { lost, .. } => {
                    recipients.extend(world.node_ids().filter(|it| !lost.contains(it)));
                    faults.extend(self.disturb(command));
                }
                &Fault::Release { node, .. } => {
                    recipients.push(node);
                    faults.push(command);
                }
                _ => faults.push(command),
            }
        }
        let Some(&node) = self.dice.some(&recipients, 1).first() else {
            return faults;
        };
        // Another operator may look meanwhile. One for each group would multiply without end.
        if self.dice.percent(30) {
            self.later.push(world.now() + self.dice.up_to(secs(2)), Later::Operate);
        }
        let (length, after) = (self.outage_length(), self.dice.up_to(world.shape.lan_delay * 4));
        let soon = |fault| Fault::Later { after, fault: Box::new(fault) };
        match self.dice.below(6) {
            0 | 1 => faults.insert(
                0,
                Fault::LateCommands { node, length, is_repeated: self.dice.percent(50) },
            ),
            2 if world.other_clocks_are_right(node) => {
                faults.push(soon(Fault::Freeze { node, length }))
            }
            2 | 3 => faults.push(soon(Fault::Pause { node, length })),
            4 => {
                let cut = Cut { from: self.some_others(world, node), to: vec![node], delays: true };
                faults.push(Fault::Cut { cut, length });
            }
            _ => {}
        }
        faults
    }
}
