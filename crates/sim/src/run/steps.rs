//! All time sources step together, and later back again, amid the faults that the promise allows.
//!
//! Every clock is then wrong, which excuses the checks against true time. What is still promised is
//! the order of timestamps, which the oracle checks, and a short pause. One machine may suffer anything.
//! The others hear their masters during the first steps, and each other until shortly before them.
//! In the last, masters step in any order and more than once, and any nodes may miss it all.

use std::collections::BTreeSet;

use meridian_model::{Endpoint, Failure, NodeId, Refusal, Reply, Request};
use meridian_time::Span;

use super::Run;
use crate::dice::{Dice, micros, millis, secs};
use crate::{Check, Cut, Fault, Loss, Shape, Violation, Weather};

const STEP_MIN: Span = micros(10);
/// A step may cost this much beyond its own size, if it is a step back.
const PAUSE_MAX: Span = secs(1);
/// It costs this much more if it hides in the round trip between regions.
const HIDDEN_PAUSE: Span = millis(6_100);
/// Sources that stay apart for longer are liars.
const DISORDER_MAX: Span = secs(5);
/// Sources that step further apart cost a longer pause.
const APART_MAX: Span = millis(275);
/// By then every clock that hears its masters has noticed the step.
const NOTICED: Span = millis(400);
/// Nodes that have been out of touch for longer before a step cannot know how far time came.
const OUT_OF_TOUCH_MAX: Span = millis(500);
/// With a node down, every group must have a leader and every request its end this long after the pause.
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
        let least = dice.pick(&[STEP_MIN, millis(50)]);
        let size = dice.scaled(least, secs(8));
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
        self.world.judge_timing()
    }

    /// A few small steps, which clocks may not see, reach each region after a delay of its own.
    fn step_regions_apart(&mut self, dice: &mut Dice) -> Result<(), Violation> {
        self.world.count("fault: the regions' sources step apart");
        let nodes: Vec<_> = self.world.node_ids().filter(|&node| self.world.is_up(node)).collect();
        let width = self.world.shape.clock_width.max(STEP_MIN);
        let sizes = [dice.scaled(STEP_MIN, millis(400)), dice.up_to(width * 2)];
        let size = dice.pick(&sizes);
        let (by, stairs, gap) = (dice.either_way(size), dice.pick(&[1, 1, 5]), dice.up_to(NOTICED));
        for region in 0..usize::from(self.world.shape.regions) {
            let delay = dice.up_to(DISORDER_MAX);
            for stair in 1..=stairs {
                let masters = (0..2 * self.world.shape.liars + 1).collect();
                let fault = Box::new(Fault::StepMasters { region, masters, offset: by * stair });
                self.world.inject(Fault::Later { after: delay + gap * stair, fault });
            }
        }
        let (began, whole) = (self.world.now(), DISORDER_MAX + gap * stairs + secs(2));
        // Only a request that begins within a step's length of another's reply can show it.
        for _ in 0..50 {
            let at = began + dice.up_to(whole);
            for _ in 0..8 {
                let at = at + dice.up_to((width + size) * 2 + millis(4));
                self.clients.submit(at, Request::Now, Some(dice.pick(&nodes)), false);
            }
        }
        self.clients.run_for(&mut self.world, whole)?;
        self.world.inject(Fault::StepSources { offset: Span::ZERO, within: Span::ZERO });
        self.clients.run_for(&mut self.world, size * stairs + secs(3))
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
        let size = dice.scaled(millis(400), secs(4));
        for offset in [dice.either_way(size), Span::ZERO] {
            // A stand-in that is being added could be left waiting by a restart alone.
            if self.world.shape.limits.heal_after > Some(secs(100)) && dice.percent(50) {
                let (loss, length) = (Loss::Unsynced, dice.up_to(secs(1)));
                let fault = Box::new(Fault::Kill { node: other, loss, length });
                self.world.inject(Fault::Later { after: dice.up_to(secs(1)), fault });
            }
            self.clients.run_for(&mut self.world, dice.up_to(secs(1)))?;
            self.world.inject(Fault::StepSources { offset, within: dice.up_to(APART_MAX) });
            self.clients.run_for(&mut self.world, size + secs(2))?;
            self.insist_on(vec![Request::Now]);
            self.burst(self.world.now(), None);
            self.demand_progress()?;
        }
        self.world.inject(Fault::Start { node, loss: Loss::Unsynced });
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
        let size = dice.scaled(millis(400), secs(4));
        let (lines, length) =
            ([Span::ZERO, size, size * -1], dice.scaled(millis(300), DISORDER_MAX));
        let all: Vec<_> = (0..2 * self.world.shape.liars + 1).collect();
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
        self.clients.run_for(&mut self.world, whole + size * 2)?;
        self.world.inject(Fault::StepSources { offset: Span::ZERO, within: Span::ZERO });
        self.clients.run_for(&mut self.world, size + secs(3))
    }

    fn step(
        &mut self,
        dice: &mut Dice,
        by: Span,
        offset: Span,
        trouble: Trouble,
    ) -> Result<(), Violation> {
        let (stepped, back) = (self.world.now() + PRELUDE, (by * -1).max(Span::ZERO));
        let pause = back + PAUSE_MAX;
        // Some nodes stay idle, and know the least of how far time has come.
        let nodes: Vec<_> = self.world.node_ids().filter(|&node| self.world.is_up(node)).collect();
        for _ in 0..12 {
            let (around, node) = (dice.pick(&[millis(500), pause]), dice.pick(&nodes));
            self.burst(stepped - millis(150) + dice.up_to(around), Some(node));
        }
        // The last answers from the old line, and the first from the new.
        for from in [stepped, stepped + back].repeat(dice.pick(&[0, 100, 100])) {
            let (at, node) = (from + dice.up_to(NOTICED + millis(100)), dice.pick(&nodes));
            self.clients.submit(at, Request::Now, Some(node), false);
        }
        let is_troubled = trouble(self, dice, &nodes, by);
        self.clients.run_for(&mut self.world, PRELUDE)?;
        let within = dice.up_to(APART_MAX * 2).min(APART_MAX);
        self.world.inject(Fault::StepSources { offset, within });
        self.clients.run_for(&mut self.world, pause)?;
        // A small step may be noticed only as old samples expire, so its pause may come later.
        if !is_troubled && self.world.sees_step(by) {
            if self.hides_between_regions(by) {
                self.clients.run_for(&mut self.world, HIDDEN_PAUSE)?;
            }
            self.check_serving(&nodes, by)?;
        }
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
        let until = back + PAUSE_MAX * 2;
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

    /// Plans one kind of trouble around a step that is [`PRELUDE`] away. All is over 2 s after its pause.
    fn disturb(&mut self, dice: &mut Dice, nodes: &[NodeId], odd_one: NodeId, by: Span) {
        let back = (by * -1).max(Span::ZERO);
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
                let (delays, length) = (dice.percent(50), long + PAUSE_MAX - near);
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

    fn hides_between_regions(&self, step: Span) -> bool {
        let Shape { regions, wan_delay, lan_delay, wake_delay, clock_width, .. } = self.world.shape;
        let round_trip = (wan_delay + lan_delay * 2 + wake_delay) * 2;
        regions > 1 && step.max(step * -1) < round_trip + (clock_width + lan_delay * 4) * 4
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
            let what = format!("the pause after a step of {by} is too long: {call:?}");
            Err(Violation { check: Check::Progress, what })
        })
    }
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
