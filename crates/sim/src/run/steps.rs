//! The sources step, by 10 µs to days, amid the faults that the promises allow.
//!
//! The oracle excuses nothing for that: timestamps must keep their order, and hold the sources' time plus the masters' offset.
//! A step by itself must cost no pause. One machine's clock may suffer anything meanwhile.

use std::collections::BTreeSet;

use meridian_clock::Lie;
use meridian_model::{Endpoint, Failure, NodeId, Refusal, Reply, Request};
use meridian_time::Span;

use super::Run;
use crate::dice::{Dice, micros, millis, secs};
use crate::{Check, Cut, Fault, Loss, Violation, Weather};

const STEP_MIN: Span = micros(10);
const STEP_MAX: Span = secs(3 * 86_400);
/// Troubles that last as long as a step back do so up to this.
const TROUBLE_MAX: Span = secs(8);
/// Sources that part unseen must meet again within this.
const DISORDER_MAX: Span = secs(5);
/// Every master sees a larger step, so that may reach the regions any time apart.
const UNSEEN_MAX: Span = millis(50);
const APART_MAX: Span = millis(275);
/// By then every master has heard of the step, and every clock its masters.
const NOTICED: Span = millis(400);
const OUT_OF_TOUCH_MAX: Span = millis(500);
/// Masters that have all rebooted serve again within this.
const REBOOT_MAX: Span = secs(16);
/// With a node down, every group must have a leader and every request its end this long after a step.
const UNAIDED_MAX: Span = secs(30);
/// Faults begin up to this long before a step.
const PRELUDE: Span = secs(2);

/// Plans faults for these nodes around a step of this size. Returns whether there are any.
type Trouble = fn(&mut Run, &mut Dice, &[NodeId], Span) -> bool;

impl Run {
    pub(super) fn step_sources(&mut self, mut dice: Dice) -> Result<(), Violation> {
        self.world.count("fault: all sources step");
        // What the storm left in the clocks' windows runs out.
        self.clients.run_for(&mut self.world, secs(2))?;
        // So does a fault of a counter that the storm had planned for later.
        if let Some(left) = self.world.time_until_counters_heal() {
            self.clients.run_for(&mut self.world, left + secs(2))?;
        }
        let size = any_size(&mut dice);
        let by = dice.either_way(size);
        for (by, offset) in [(by, by), (by * -1, Span::ZERO)] {
            self.step(&mut dice, by, offset, Self::disturb_somewhat)?;
        }
        self.calm(self.world.now(), true)?;
        self.world.judge_timing()?;
        let back = dice.scaled(millis(200), secs(5));
        self.step(&mut dice, back * -1, back * -1, Self::take_some_away)?;
        self.step(&mut dice, back, Span::ZERO, |_, _, _, _| false)?;
        self.calm(self.world.now(), true)?;
        self.world.judge_timing()?;
        self.step_in_disorder(&mut dice)?;
        self.calm(self.world.now(), true)?;
        self.world.judge_timing()?;
        self.step_regions_apart(&mut dice)?;
        self.calm(self.world.now(), true)?;
        self.world.judge_timing()?;
        self.step_with_a_node_down(&mut dice)?;
        self.calm(self.world.now(), true)?;
        self.world.judge_timing()?;
        self.step_across_a_power_cut(&mut dice)?;
        self.calm(self.world.now(), true)?;
        self.world.judge_timing()
    }

    /// One region's sources smear, and perhaps another's the other way. That goes on once they are some milliseconds apart.
    pub(super) fn part_sources(&mut self, mut dice: Dice) -> Result<(), Violation> {
        self.world.count("fault: the regions' sources part unseen");
        let (ppm, before) = (dice.pick(&[100, 200, 500]), dice.scaled(secs(20), secs(100)));
        let regions = Vec::from_iter(0..usize::from(self.world.shape.regions));
        let (count, sign) = (dice.pick(&[1, 2]), dice.pick(&[-1, 1]));
        for (region, ppm) in dice.some(&regions, count).into_iter().zip([ppm * sign, -ppm * sign]) {
            self.world.inject(Fault::Smear { region, ppm, length: before + dice.up_to(secs(60)) });
        }
        self.clients.run_for(&mut self.world, before)?;
        // Only a request that begins within that difference of another's reply can show it.
        let nodes = Vec::from_iter(self.world.node_ids());
        for _ in 0..6 {
            let now = self.world.now();
            let length = self.burst(now, None) + millis(300);
            for _ in 0..60 {
                let at = now + dice.up_to(length);
                self.clients.submit(at, Request::Now, Some(dice.pick(&nodes)), false);
            }
            self.clients.run_for(&mut self.world, length)?;
        }
        Ok(())
    }

    /// A few steps, which masters may not see, reach each region after a delay of its own.
    fn step_regions_apart(&mut self, dice: &mut Dice) -> Result<(), Violation> {
        self.world.count("fault: the regions' sources step apart");
        let nodes: Vec<_> = self.world.node_ids().filter(|&node| self.world.is_up(node)).collect();
        let width = self.world.shape.clock_width.max(STEP_MIN);
        let sizes = [dice.scaled(STEP_MIN, millis(400)), dice.up_to(width * 2), any_size(dice)];
        let size = dice.pick(&sizes);
        let (by, stairs, gap) = (dice.either_way(size), dice.pick(&[1, 1, 5]), dice.up_to(NOTICED));
        let apart =
            if size > UNSEEN_MAX { DISORDER_MAX * dice.pick(&[1, 4]) } else { DISORDER_MAX };
        for region in 0..usize::from(self.world.shape.regions) {
            let delay = dice.up_to(apart);
            for stair in 1..=stairs {
                let masters = (0..self.world.shape.masters()).collect();
                let fault = Box::new(Fault::StepMasters { region, masters, offset: by * stair });
                self.world.inject(Fault::Later { after: delay + gap * stair, fault });
            }
        }
        let (began, whole) = (self.world.now(), apart + gap * stairs + secs(2));
        self.trouble_masters(dice, whole);
        // Only a request that begins within a step's length of another's reply can show it.
        for _ in 0..50 {
            let at = began + dice.up_to(whole);
            for _ in 0..8 {
                let at = at + dice.up_to((width + size.min(NOTICED)) * 2 + millis(4));
                self.clients.submit(at, Request::Now, Some(dice.pick(&nodes)), false);
            }
        }
        self.clients.run_for(&mut self.world, whole)?;
        self.world.inject(Fault::StepSources { offset: Span::ZERO, within: Span::ZERO });
        self.clients.run_for(&mut self.world, secs(3))
    }

    /// Every group must go on without that node and without an operator, also if another process restarts.
    fn step_with_a_node_down(&mut self, dice: &mut Dice) -> Result<(), Violation> {
        let nodes: Vec<_> = self.world.node_ids().filter(|&node| self.world.is_up(node)).collect();
        let active =
            nodes.iter().filter(|&&it| !self.world.topology.nodes[usize::from(it)].retired);
        let machines: BTreeSet<_> = active.map(|&it| self.world.machine_of(it)).collect();
        let is_whole = nodes.len() == self.world.node_ids().len();
        if !is_whole || machines.len() < 3 {
            return Ok(());
        }
        self.world.count("fault: all sources step with a node down");
        self.clients.run_for(&mut self.world, secs(2))?;
        let [node, other] = dice.some(&nodes, 2)[..] else { unreachable!("there are three") };
        self.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: Span::MAX });
        let size = any_size(dice);
        for offset in [dice.either_way(size), Span::ZERO] {
            // A stand-in that is being added could be left waiting by a restart alone.
            if self.world.shape.limits.heal_after > Some(secs(100)) && dice.percent(50) {
                let (loss, length) = (Loss::Unsynced, dice.up_to(secs(1)));
                let fault = Box::new(Fault::Kill { node: other, loss, length });
                self.world.inject(Fault::Later { after: dice.up_to(secs(1)), fault });
            }
            self.clients.run_for(&mut self.world, dice.up_to(secs(1)))?;
            self.world.inject(Fault::StepSources { offset, within: dice.up_to(APART_MAX) });
            self.clients.run_for(&mut self.world, secs(2))?;
            self.insist_on(vec![Request::Now]);
            self.burst(self.world.now(), None);
            self.demand_progress()?;
        }
        self.world.inject(Fault::Start { node, loss: Loss::Unsynced });
        Ok(())
    }

    /// Within `length`, each region's first masters may lie, any may be cut off from others or restart, and one may reboot.
    fn trouble_masters(&mut self, dice: &mut Dice, length: Span) {
        let (regions, each) = (usize::from(self.world.shape.regions), self.world.shape.masters());
        let all = Vec::from_iter((0..regions * each).map(|it| (it / each, it % each)));
        let mut faults = vec![];
        for region in (0..regions).filter(|_| dice.percent(50)).collect::<Vec<_>>() {
            self.world.count("fault: liars beside a step");
            for master in 0..self.world.shape.liars {
                let size = dice.scaled(STEP_MIN, secs(10));
                let off = dice.either_way(size);
                let lie = dice.pick(&[Lie::Offset(off), Lie::Narrow(off), Lie::Split(size)]);
                let (fault, length) = (Some(meridian_clock::Fault::Lie(lie)), dice.up_to(length));
                faults.push(Fault::Master { region, master, fault, length });
            }
        }
        for _ in 0..dice.pick(&[0, 1, 2]) {
            self.world.count("fault: masters cut apart beside a step");
            let (these, those): (Vec<_>, Vec<_>) = all.iter().partition(|_| dice.percent(50));
            for (from, to) in [(these.clone(), those.clone()), (those, these)] {
                faults.push(Fault::CutMasters { from, to, length: dice.up_to(length) });
            }
        }
        for reboots in [true, false, false].into_iter().take(dice.below(4)) {
            let (region, master) = dice.pick(&all);
            faults.push(Fault::RestartMaster { region, master, reboots });
        }
        for fault in faults {
            let after = dice.up_to(length.min(DISORDER_MAX));
            self.world.inject(Fault::Later { after, fault: Box::new(fault) });
        }
    }

    /// The masters of some regions all reboot around a step, one of them on an old disk. So may all nodes,
    /// which leaves the masters' disks as the only memory.
    fn step_across_a_power_cut(&mut self, dice: &mut Dice) -> Result<(), Violation> {
        self.world.count("fault: the masters lose power beside a step");
        let nodes: Vec<_> = self.world.node_ids().filter(|&node| self.world.is_up(node)).collect();
        let (regions, each) = (usize::from(self.world.shape.regions), self.world.shape.masters());
        let old = (dice.below(regions), dice.below(each));
        self.world.inject(Fault::BackUpMaster { region: old.0, master: old.1 });
        // Any master that has rebooted is back by then.
        self.clients.run_for(&mut self.world, REBOOT_MAX)?;
        let (size, is_everywhere) = (any_size(dice), dice.percent(60));
        let offset = dice.either_way(size);
        let mut plan =
            vec![(dice.up_to(secs(4)), Fault::StepSources { offset, within: APART_MAX })];
        for region in (0..regions).filter(|&it| is_everywhere || it == old.0) {
            plan.extend((0..each).map(|master| match (region, master) == old {
                true => (PRELUDE, Fault::RestoreMaster { region, master }),
                false => (PRELUDE, Fault::RestartMaster { region, master, reboots: true }),
            }));
        }
        // A restart of all voters can need an operator if one is missing.
        if nodes.len() == self.world.node_ids().len() && dice.percent(50) {
            let crash = |node| Fault::Crash { node, loss: Loss::Unsynced, length: secs(1) };
            plan.extend(nodes.iter().map(|&node| (PRELUDE, crash(node))));
        }
        for (after, fault) in plan {
            self.world.inject(Fault::Later { after, fault: Box::new(fault) });
        }
        let (began, whole) = (self.world.now(), PRELUDE + REBOOT_MAX);
        for _ in 0..200 {
            let (at, node) = (began + dice.up_to(whole), dice.pick(&nodes));
            self.clients.submit(at, Request::Now, Some(node), false);
        }
        self.clients.run_for(&mut self.world, whole)?;
        self.insist_on(vec![Request::Now]);
        self.burst(self.world.now(), None);
        Ok(())
    }

    fn demand_progress(&mut self) -> Result<(), Violation> {
        let end = self.world.now() + UNAIDED_MAX;
        loop {
            self.clients.run_for(&mut self.world, millis(200))?;
            let stopped =
                (0..self.world.shape.groups).find(|&it| self.world.leader_of(it).is_none());
            let stopped = stopped.map(|group| format!("a step has stopped group {group}"));
            match stopped.or_else(|| self.clients.unfinished()) {
                None => return Ok(()),
                Some(what) if self.world.now() > end => {
                    return Err(Violation { check: Check::Progress, what });
                }
                Some(_) => {}
            }
        }
    }

    /// Any masters step at any moment, among three lines, and in the end all are on one of those.
    /// Meanwhile sets of nodes sleep and wake together, restart, are cut off, or hear no master.
    fn step_in_disorder(&mut self, dice: &mut Dice) -> Result<(), Violation> {
        let nodes: Vec<_> = self.world.node_ids().filter(|&node| self.world.is_up(node)).collect();
        let size = any_size(dice);
        let (lines, length) =
            ([Span::ZERO, size, size * -1], dice.scaled(millis(300), DISORDER_MAX));
        let all: Vec<_> = (0..self.world.shape.masters()).collect();
        let mut plan = vec![];
        for _ in 0..dice.between(1, 6) {
            let (at, offset) = (dice.up_to(length), dice.pick(&lines));
            let is_everywhere = dice.percent(50);
            for region in 0..usize::from(self.world.shape.regions) {
                let count = if is_everywhere { all.len() } else { dice.below(all.len() + 1) };
                plan.push((
                    at,
                    Fault::StepMasters { region, masters: dice.some(&all, count), offset },
                ));
            }
        }
        let last = dice.pick(&[Span::ZERO, size, size, size * -1, size * -1]);
        plan.push((length, Fault::StepSources { offset: last, within: Span::ZERO }));
        for _ in 0..dice.between(1, 4) {
            let (at, lasts) = (dice.up_to(length), dice.pick(&[millis(100), secs(2), secs(8)]));
            let lasts = dice.up_to(lasts);
            plan.extend(absence(dice, &nodes, lasts).into_iter().map(|fault| (at, fault)));
        }
        for (after, fault) in plan {
            self.world.inject(Fault::Later { after, fault: Box::new(fault) });
        }
        let (began, whole) = (self.world.now(), length + secs(9));
        self.trouble_masters(dice, whole);
        for _ in 0..600 {
            self.clients.submit(
                began + dice.up_to(whole),
                Request::Now,
                Some(dice.pick(&nodes)),
                false,
            );
        }
        for _ in 0..12 {
            self.burst(began + dice.up_to(whole), Some(dice.pick(&nodes)));
        }
        self.clients.run_for(&mut self.world, whole)?;
        self.world.inject(Fault::StepSources { offset: Span::ZERO, within: Span::ZERO });
        self.clients.run_for(&mut self.world, secs(3))
    }

    fn step(
        &mut self,
        dice: &mut Dice,
        by: Span,
        offset: Span,
        trouble: Trouble,
    ) -> Result<(), Violation> {
        let (stepped, back) =
            (self.world.now() + PRELUDE, (by * -1).clamp(Span::ZERO, TROUBLE_MAX));
        let length = back + secs(1);
        // Some nodes stay idle, and know the least of how far time has come.
        let nodes: Vec<_> = self.world.node_ids().filter(|&node| self.world.is_up(node)).collect();
        for _ in 0..12 {
            let (around, node) = (dice.pick(&[millis(500), length]), dice.pick(&nodes));
            self.burst(stepped - millis(150) + dice.up_to(around), Some(node));
        }
        // Around the step, and when the sources are back where they were.
        for from in [stepped, stepped + back].repeat(dice.pick(&[0, 100, 100])) {
            let (at, node) = (from + dice.up_to(NOTICED + millis(100)), dice.pick(&nodes));
            self.clients.submit(at, Request::Now, Some(node), false);
        }
        let is_troubled = trouble(self, dice, &nodes, by);
        self.clients.run_for(&mut self.world, PRELUDE)?;
        let within = dice.up_to(APART_MAX * 2).min(APART_MAX);
        self.world.inject(Fault::StepSources { offset, within });
        self.clients.run_for(&mut self.world, dice.up_to(NOTICED))?;
        if !is_troubled {
            self.check_serving(&nodes, by)?;
        }
        self.clients.run_for(&mut self.world, length)?;
        self.clients.run_for(&mut self.world, secs(3))
    }

    fn disturb_somewhat(&mut self, dice: &mut Dice, nodes: &[NodeId], by: Span) -> bool {
        let count = dice.pick(&[0, 1, 2, 4]);
        let odd_one = dice.pick(nodes);
        (0..count).for_each(|_| self.disturb(dice, nodes, odd_one, by));
        count > 0
    }

    /// Some nodes are cut off shortly before a step back, and sleep or are down for long. They then
    /// find only each other. One of them is blind: it has lost its disk, or its counter stood still.
    fn take_some_away(&mut self, dice: &mut Dice, nodes: &[NodeId], by: Span) -> bool {
        let (back, count) = (by * -1, dice.pick(&[2, 3, 3, nodes.len() - 2]).min(nodes.len()));
        let away = dice.some(nodes, count);
        let rest: Vec<_> = nodes.iter().copied().filter(|it| !away.contains(it)).collect();
        // Times count from the step.
        let from = dice.up_to(OUT_OF_TOUCH_MAX * 2).min(OUT_OF_TOUCH_MAX) * -1;
        let until = back + secs(2);
        let mut faults = vec![];
        for (these, those) in [(away.clone(), rest.clone()), (rest, away.clone())] {
            let cut = Cut { from: these, to: those, delays: dice.percent(25) };
            faults.push((from, Fault::Cut { cut, length: until - from }));
        }
        // A sleeper has not heard of the step when it wakes, and two of those could agree.
        let mut wakes = NOTICED + dice.up_to(back);
        for (place, &node) in away.iter().enumerate() {
            wakes += millis(150);
            let length = wakes - from;
            match dice.below(if place == 0 { 6 } else { 4 }) {
                0 => {}
                1 | 2 => faults.push((from, Fault::Pause { node, length })),
                3 => faults.push((from, Fault::Crash { node, loss: Loss::Unsynced, length })),
                4 => {
                    faults.push((from, Fault::Freeze { node, length: back + dice.up_to(NOTICED) }))
                }
                _ => {
                    let length = dice.up_to(PRELUDE + wakes);
                    let loss = self.nemesis.damage(&self.world, node, Loss::Everything, length);
                    loss.into_iter().for_each(|fault| self.world.inject(fault));
                }
            }
        }
        for (from, fault) in faults {
            self.world.inject(Fault::Later { after: PRELUDE + from, fault: Box::new(fault) });
        }
        true
    }

    /// Plans one kind of trouble around a step that is [`PRELUDE`] away.
    fn disturb(&mut self, dice: &mut Dice, nodes: &[NodeId], odd_one: NodeId, by: Span) {
        let back = (by * -1).clamp(Span::ZERO, TROUBLE_MAX);
        let count = dice.pick(&[1, 2, 2, nodes.len() / 2, nodes.len()]);
        let some = dice.some(nodes, count);
        let rest: Vec<_> = nodes.iter().copied().filter(|it| !some.contains(it)).collect();
        // Times count from the step.
        let mut plan = |from: Span, fault| {
            self.world.inject(Fault::Later { after: PRELUDE + from, fault: Box::new(fault) });
        };
        let near = dice.up_to(OUT_OF_TOUCH_MAX + NOTICED) - OUT_OF_TOUCH_MAX;
        let long = dice.pick(&[Span::ZERO, back]) + dice.up_to(secs(2));
        match dice.below(7) {
            0 => some.iter().for_each(|&node| {
                let (from, down) = (near + dice.up_to(millis(100)), dice.pick(&[millis(50), long]));
                plan(from, Fault::Crash { node, loss: Loss::Unsynced, length: dice.up_to(down) });
            }),
            // They sleep up to the step, or from just after it.
            1 => some.iter().for_each(|&node| {
                let (from, until) = match near < Span::ZERO {
                    true => (near, dice.up_to(APART_MAX)),
                    false => (NOTICED + near, NOTICED + near + long),
                };
                plan(from, Fault::Pause { node, length: until - from });
            }),
            2 | 3 => {
                let (delays, length) = (dice.percent(50), long + secs(1) - near);
                let mut sides = vec![(some.clone(), rest.clone()), (rest, some.clone())];
                sides.truncate(dice.pick(&[1, 2, 2]));
                for (from, to) in sides {
                    plan(near, Fault::Cut { cut: Cut { from, to, delays }, length });
                }
                // For a part of that time they do not even hear each other.
                let cut = Cut { from: some.clone(), to: some, delays };
                plan(near, Fault::Cut { cut, length: dice.up_to(length) * dice.between(0, 1) });
            }
            4 => some.iter().for_each(|&node| {
                let per_byte = dice.scaled(micros(5), micros(200));
                plan(near, Fault::Starve { node, per_byte, length: dice.up_to(secs(1)) });
            }),
            5 => {
                let weather = Weather { repeated: 30, delay: long, ..Weather::default() };
                plan(near, Fault::Weather { weather, length: secs(1) });
            }
            _ => {
                let (node, from) = (odd_one, dice.up_to(PRELUDE + NOTICED) - PRELUDE);
                let length = long + NOTICED - from;
                let fault = match dice.below(5) {
                    0 => Fault::Pause { node, length },
                    1 => Fault::Freeze { node, length },
                    2 => Fault::Jump { node, by: dice.either_way(by) },
                    3 => Fault::SlowTime { node, lag: secs(-20), length },
                    _ => Fault::Crash { node, loss: Loss::Unsynced, length },
                };
                plan(from, fault);
            }
        }
    }

    fn check_serving(&mut self, nodes: &[NodeId], by: Span) -> Result<(), Violation> {
        let ask = |&node| self.world.ask(Endpoint { node, lane: 0 }, Request::Now);
        let calls: Vec<_> = nodes.iter().filter_map(ask).collect();
        self.clients.run_for(&mut self.world, millis(500))?;
        let blames_time = |reply: &Reply| {
            matches!(reply, Reply::Failed(Failure::Refused(Refusal::Clock(_) | Refusal::NoWitness)))
        };
        let mut calls = calls.iter().map(|&call| &self.world.calls()[call]);
        calls.find(|call| call.reply().is_none_or(blames_time)).map_or(Ok(()), |call| {
            let what = format!("a step of {by} has paused a clock: {call:?}");
            Err(Violation { check: Check::Progress, what })
        })
    }
}

/// Often one that is near the width of an interval.
fn any_size(dice: &mut Dice) -> Span {
    let most = dice.pick(&[UNSEEN_MAX, secs(8), STEP_MAX]);
    dice.scaled(STEP_MIN, most)
}

/// One way for some nodes to miss what happens in the next `length`.
fn absence(dice: &mut Dice, nodes: &[NodeId], length: Span) -> Vec<Fault> {
    let count = dice.pick(&[1, 2, 2, nodes.len() / 2, nodes.len()]);
    let some = dice.some(nodes, count);
    let rest: Vec<_> = nodes.iter().copied().filter(|it| !some.contains(it)).collect();
    let deaf = |node| Fault::SlowTime { node, lag: secs(-20), length: length + millis(300) };
    let (kind, mut faults) = (dice.below(5), vec![]);
    for &node in &some {
        match kind {
            0 => faults.extend([Fault::Pause { node, length }, deaf(node)]),
            1 => faults.push(deaf(node)),
            2 => faults.push(Fault::Crash { node, loss: Loss::Unsynced, length }),
            3 => faults.push(Fault::SlowDisk { node, length }),
            _ => {}
        }
    }
    if kind == 4 || dice.percent(50) {
        for (from, to) in [(some.clone(), rest.clone()), (rest, some)] {
            let cut = Cut { from, to, delays: dice.percent(25) };
            faults.push(Fault::Cut { cut, length: length + secs(1) });
        }
    }
    faults
}
