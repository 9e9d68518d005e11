//! Faults aimed at a [`Moment`]: a vote, a change of members, a copy.
//!
//! None knows a whole attack. Each only makes its own step reach few, reach them late, or be
//! forgotten. That brings on the next rare step, such as an election, and the nemesis then keeps to
//! that group for a while: faults that need five strikes in a row are never met by chance.

use meridian_model::{GroupId, NodeId};
use meridian_time::{Span, Timestamp};

use super::nemesis::{FAULT_LENGTH_MAX, Later, Nemesis, sever};
use crate::dice::{millis, secs};
use crate::{Cut, Fault, Loss, Moment, Step, World};

const PURSUIT: Span = secs(5);

#[derive(Clone, Copy)]
pub struct Pursuit {
    group: GroupId,
    until: Timestamp,
    /// It took the first step, so it knows most. It is the one whose forgetting does most harm.
    insider: NodeId,
    /// It hears of every election late.
    outsider: NodeId,
}

/// The steps at which a seed's nemesis begins to pursue a group.
pub type Opening = fn(Step) -> bool;

pub const OPENINGS: [Option<Opening>; 8] = [
    None,
    Some(|step| matches!(step, Step::Promotes(_))),
    Some(|step| matches!(step, Step::Promotes(_))),
    Some(|step| matches!(step, Step::Removes(_))),
    Some(|step| matches!(step, Step::Promotes(_) | Step::Removes(_) | Step::CommitsChange)),
    Some(|step| matches!(step, Step::Fetches { .. } | Step::ReplacesBook)),
    Some(|step| matches!(step, Step::Stands | Step::Elected)),
    Some(|_| true),
];

impl Nemesis {
    pub fn strike_at(&mut self, world: &mut World, moment: Moment) {
        let Moment { node, group, step } = moment;
        let pursued = self.pursuit.filter(|it| world.now() < it.until).map(|it| it.group);
        let chance = match (pursued, step) {
            (None, _) if self.opening.is_some_and(|is_opening| is_opening(step)) => 75,
            _ if pursued != Some(group) => 0,
            (_, Step::Stands | Step::Votes { .. }) => 90,
            _ => 25,
        };
        if !self.dice.percent(chance) {
            return;
        }
        if pursued.is_none() {
            let outsider = self.dice.some(&other_voters(world, group, node), 1).pop();
            let (until, outsider) = (world.now() + PURSUIT, outsider.unwrap_or(node));
            self.pursuit = Some(Pursuit { group, until, insider: node, outsider });
            world.node_ids().for_each(|node| world.inject(Fault::BackUp { node }));
        }
        self.damaged.review(world);
        let length = millis(500) + self.dice.up_to(FAULT_LENGTH_MAX - millis(500));
        let (name, faults) = match step {
            Step::Stands => ("aimed: at a candidate", self.hinder(world, node, length)),
            Step::Votes { candidate } => ("aimed: at a vote", self.forget(world, node, candidate)),
            Step::Adds(subject) | Step::Promotes(subject) | Step::Removes(subject) => {
                let faults = match self.dice.percent(30) {
                    true => self.take_away(world, subject, group, length),
                    false => self.tell_few(world, node, subject, length),
                };
                ("aimed: at a change of members", faults)
            }
            Step::Elected | Step::CommitsChange | Step::BeginsGeneration => {
                let subject = self.any_node(world);
                ("aimed: at an election or a commit", self.tell_few(world, node, subject, length))
            }
            Step::Fetches { from } => {
                let victim = self.dice.pick(&[node, from]);
                ("aimed: at a copy", self.take_away(world, victim, group, length))
            }
            Step::ReplacesBook => {
                ("aimed: at a new book", self.take_away(world, node, group, length))
            }
        };
        world.narrate(format_args!("{moment:?}"));
        world.count(name);
        faults.into_iter().for_each(|fault| world.inject(fault));
    }

    /// Long enough for a write to be synced and what waited for it to be sent, or a round trip more.
    fn soon(&mut self, world: &World) -> Span {
        let step = (world.shape.sync_delay + world.shape.lan_delay + world.shape.wake_delay) * 2;
        step + self.dice.up_to(step * 2)
    }

    /// Its requests reach just enough voters, or one too few. The outsider gets its request late.
    fn hinder(&mut self, world: &World, node: NodeId, length: Span) -> Vec<Fault> {
        let Pursuit { group, insider, outsider, .. } = self.pursuit.expect("it has begun");
        let voters = world.logs[group as usize].members.voters.len();
        let mut others = other_voters(world, group, node);
        let is_short = others.len() == voters || self.dice.percent(40);
        others.retain(|&it| it != insider && it != outsider);
        // No voters are known before the group's first commit.
        let to_spare = voters
            .saturating_sub(world.quorums_of(&world.logs[group as usize].members).size(voters));
        let unasked = self.dice.some(&others, (to_spare + usize::from(is_short)).saturating_sub(1));
        let mut faults = sever(&[node], &unasked, false, length);
        let to = Vec::from_iter((outsider != node).then_some(outsider));
        let cut = Cut { from: vec![node], to, delays: true };
        faults.push(Fault::Cut { cut, length: self.dice.up_to(length) });
        faults
    }

    /// The vote is sent, and the voter comes back on a disk from before it. It may then reach
    /// everyone but the candidate, who sleeps, and so is still a candidate when a late vote comes.
    fn forget(&mut self, world: &World, node: NodeId, candidate: NodeId) -> Vec<Fault> {
        if !self.damaged.allows(world, node) {
            return Vec::new();
        }
        let at = world.now() + self.soon(world);
        let (loss, length) =
            (self.some_backup(world, node), self.dice.scaled(millis(1), millis(300)));
        let is_restored = self.may_snapshot(world, node) && self.dice.percent(20);
        match is_restored {
            true => self.plan_restore(world, node, at),
            false => self.later.push(at, Later::Damage { node, loss, length }),
        }
        if self.dice.percent(80) {
            let to = world.node_ids().filter(|&it| it != candidate).collect();
            let cut = Cut { from: vec![candidate], to, delays: false };
            let mut faults = vec![Fault::Mend, Fault::Cut { cut, length: FAULT_LENGTH_MAX }];
            faults
                .push(Fault::Pause { node: candidate, length: self.dice.up_to(FAULT_LENGTH_MAX) });
            let unheard = [vec![node], self.some_others(world, candidate)].concat();
            faults.extend(sever(&[candidate], &unheard, false, FAULT_LENGTH_MAX));
            faults.into_iter().for_each(|fault| self.later.push(at, Later::Inject(fault)));
        }
        Vec::from_iter(is_restored.then_some(Fault::Snapshot { node }))
    }

    /// What `node` has just decided reaches only `subject`, or all but that one, or a few at random.
    /// Or it reaches all, and `node` itself forgets it.
    fn tell_few(
        &mut self,
        world: &World,
        node: NodeId,
        subject: NodeId,
        length: Span,
    ) -> Vec<Fault> {
        let rest: Vec<_> = world.node_ids().filter(|&it| it != subject).collect();
        let mute = |to| Fault::Cut { cut: Cut { from: vec![node], to, delays: false }, length };
        let mut faults = vec![Fault::BackUp { node }];
        match self.dice.below(6) {
            // Nobody else has a peer left, so only the subject can be elected.
            0 | 1 => faults.extend(rest.iter().flat_map(|&it| sever(&[it], &rest, false, length))),
            2 => faults.push(mute(rest.into_iter().filter(|&it| it != node).collect())),
            3 => faults.push(mute(vec![subject])),
            4 => faults.extend(self.shatter(world, node, length)),
            _ => {
                let (at, loss) = (world.now() + self.soon(world), Loss::SinceBackup);
                self.later.push(at, Later::Damage { node, loss, length: millis(1) });
                faults.push(mute(self.some_others(world, node)));
            }
        }
        faults
    }

    /// Half the time another of the group's replicas then restarts, and waits for its peers.
    fn take_away(
        &mut self,
        world: &World,
        node: NodeId,
        group: GroupId,
        length: Span,
    ) -> Vec<Fault> {
        if self.dice.percent(50) {
            let at = world.now() + self.dice.scaled(millis(10), secs(1));
            self.later.push(at, Later::RestartUnheard(group));
        }
        match self.dice.below(7) {
            0 => self.put_back(world, node, length),
            1 => self.damage(world, node, Loss::Everything, length),
            2 => self.twin(world, node, length),
            3 => self.snapshot(world, node, length),
            _ => self.outage(world, node, length),
        }
    }
}

fn other_voters(world: &World, group: GroupId, node: NodeId) -> Vec<NodeId> {
    let voters = world.logs[group as usize].members.voters.iter();
    voters.map(|it| it.node()).filter(|&it| it != node).collect()
}
