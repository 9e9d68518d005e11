//! Chooses what goes wrong with the nodes' clocks.
//!
//! The promises ask only that no two machines are wrong while one request is under way. So a machine
//! may go wrong the instant that another is right again, and now and then sooner. The oracle lets
//! off the requests that met two, and no others. Errors are often alike, or none would deceive.
//!
//! Two clocks that are ahead together can get that time into a log, which then waits for it. So
//! while another is wrong, an error is no larger than the calm can wait out.

use meridian_model::NodeId;
use meridian_time::{Span, Timestamp};

use crate::dice::{Dice, micros, millis, secs};
use crate::{Cut, Fault, World};

const BEARABLE_ERROR: Span = secs(5);
const YEARS: Span = secs(3 * 365 * 86_400);

pub struct ClockFaults {
    dice: Dice,
    last_error: Option<Span>,
    /// When the last fault that is planned for later will have begun.
    planned_until: Timestamp,
}

impl ClockFaults {
    pub fn new(dice: Dice) -> Self {
        Self { dice, last_error: None, planned_until: Timestamp::ZERO }
    }

    /// Mostly keeps to one wrong clock, by moving the fault to the machine that is wrong already.
    pub fn victim(&mut self, world: &World, victim: NodeId) -> NodeId {
        let mut candidates = [victim].into_iter().chain(world.node_ids());
        let alone = candidates.find(|&node| world.other_clocks_are_right(node));
        alone.filter(|_| self.dice.percent(85)).unwrap_or(victim)
    }

    fn largest_error(&self, world: &World, node: NodeId) -> Span {
        let is_alone = world.now() > self.planned_until && world.other_clocks_are_sound(node);
        if is_alone { YEARS } else { BEARABLE_ERROR }
    }

    fn error(&mut self, world: &World, node: NodeId) -> Span {
        let limit = self.largest_error(world, node);
        let most = self.dice.pick(&[millis(30), BEARABLE_ERROR, limit]);
        let size = self.dice.scaled(micros(100), most);
        let alike = self.last_error.filter(|&it| it <= limit && self.dice.percent(40));
        *self.last_error.insert(alike.unwrap_or_else(|| self.dice.either_way(size)))
    }

    pub fn stall(&mut self, world: &World, victim: NodeId, length: Span) -> Vec<Fault> {
        vec![Fault::Stall { node: self.victim(world, victim), length }]
    }

    pub fn delusion(&mut self, world: &World, victim: NodeId, length: Span) -> Vec<Fault> {
        let node = self.victim(world, victim);
        vec![Fault::Delusion { node, by: self.error(world, node), length }]
    }

    pub fn jump(&mut self, world: &World, victim: NodeId) -> Vec<Fault> {
        let node = self.victim(world, victim);
        vec![Fault::Jump { node, by: self.error(world, node) }]
    }

    pub fn drift(&mut self, world: &World, victim: NodeId, length: Span) -> Vec<Fault> {
        let gained_each_second = self.dice.scaled(micros(250), millis(500));
        let ppb = self.dice.either_way(gained_each_second).as_nanos();
        vec![Fault::Drift { node: self.victim(world, victim), ppb, length }]
    }

    /// Every counter takes a new rate within the limit, as when a room warms up.
    pub fn wander(&mut self, world: &World) -> Vec<Fault> {
        let wander = |node| Fault::Wander { node, ppb: self.dice.pick(&[-200_000, 0, 200_000]) };
        world.node_ids().map(wander).collect()
    }

    /// One machine is wrong, and `second` goes wrong alike just as it comes right. What the first
    /// sent meanwhile arrives only then.
    pub fn in_turn(&mut self, world: &World, second: NodeId, length: Span) -> Vec<Fault> {
        let others =
            world.node_ids().filter(|&it| world.machine_of(it) != world.machine_of(second));
        let others: Vec<_> = others.collect();
        let first = self.dice.pick(&others);
        if self.dice.percent(50) {
            return self.slightly_afterwards(world, first, second, length);
        }
        let (by, lasts) = (self.error(world, first), self.dice.scaled(millis(1), millis(300)));
        let after = lasts + self.dice.scaled(Span::NANOSECOND, millis(300));
        let cut = Cut { from: vec![first], to: vec![second], delays: true };
        let part = Span::from_nanos(by.as_nanos() / self.dice.pick(&[1, 1, 2]));
        let later = |after, by| {
            let fault = Box::new(Fault::Delusion { node: second, by, length });
            Fault::Later { after, fault }
        };
        let again = after + self.dice.up_to(length);
        self.planned_until = self.planned_until.max(world.now() + again);
        vec![
            Fault::Delusion { node: first, by, length: lasts },
            Fault::Cut { cut, length: after },
            later(after, by),
            later(again, part),
        ]
    }

    /// Both are far ahead in turn, briefly. Then `second` is ahead by so little that its peers still
    /// take its frames, so it can answer too early if it has kept a reading of the first.
    fn slightly_afterwards(
        &mut self,
        world: &World,
        first: NodeId,
        second: NodeId,
        length: Span,
    ) -> Vec<Fault> {
        let by = self.largest_error(world, first).min(secs(40));
        let lasts = self.dice.scaled(millis(50), millis(300));
        let after = lasts + self.dice.scaled(millis(1), millis(50));
        let again = after + lasts + self.dice.scaled(secs(1), secs(3));
        let cut = Cut { from: vec![first], to: vec![second], delays: true };
        let later = |after, by, length| {
            let fault = Box::new(Fault::Delusion { node: second, by, length });
            Fault::Later { after, fault }
        };
        self.planned_until = self.planned_until.max(world.now() + again);
        vec![
            Fault::Delusion { node: first, by, length: lasts },
            Fault::Cut { cut, length: after + millis(1) },
            later(after, by, lasts),
            later(again, self.dice.scaled(millis(5), millis(60)), length.max(secs(3))),
        ]
    }
}
