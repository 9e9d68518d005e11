//! The real clients of a seed, and the faults that are theirs alone.
//!
//! Their deadlines are often shorter than a fault, so that they have to choose between `refused`
//! and `unknown`.

use meridian_client::Options;
use meridian_model::Request;
use meridian_time::Span;

use super::nemesis::Strike;
use crate::dice::{Dice, millis, secs};
use crate::{CallId, Cut, Fault, World};

pub struct Dispatchers {
    dice: Dice,
    callers: Vec<Caller>,
}

struct Caller {
    options: Options,
    slowness: i64,
    client: usize,
    /// The cluster file had so many nodes when the client read it.
    nodes_known: usize,
}

impl Caller {
    fn start(world: &mut World, options: Options, slowness: i64) -> Self {
        let client = world.add_client(options);
        world.slow_client(client, slowness);
        Self { options, slowness, client, nodes_known: world.topology().nodes.len() }
    }

    /// A client reads the cluster file once, and `docs/api.md` has it restarted by the time that the
    /// last node it knows is retired. That is done no sooner. The old one finishes what it was given.
    fn client(&mut self, world: &mut World) -> usize {
        if world.topology().nodes.iter().take(self.nodes_known).all(|node| node.retired) {
            world.count("client: restarted with a new cluster file");
            *self = Self::start(world, self.options, self.slowness);
        }
        self.client
    }
}

impl Dispatchers {
    pub fn new(mut dice: Dice, world: &mut World) -> Self {
        let mut callers = Vec::new();
        for _ in 0..dice.pick(&[1, 2]) {
            let region = dice.below(world.shape.regions.into()) as u16;
            let options = Options {
                region: dice.percent(70).then_some(region),
                deadline: dice.scaled(millis(100), secs(10)).to_duration(),
                eager: dice.percent(50),
                ..Default::default()
            };
            callers.push(Caller::start(world, options, dice.pick(&[100, 100, 1_000])));
        }
        Self { dice, callers }
    }

    fn pick_client(&mut self, world: &mut World) -> usize {
        let caller = self.dice.below(self.callers.len());
        self.callers[caller].client(world)
    }

    /// Most transfers and reads of balances go through one of them.
    pub fn ask(&mut self, world: &mut World, request: &Request) -> Option<CallId> {
        let client = self.pick_client(world);
        self.dice.percent(75).then(|| world.ask_client(client, request.clone()))?
    }

    /// A revocation reaches each node in its own time. An expiry comes to all at once, give or take their clocks.
    fn end_a_token(&mut self, world: &mut World, length: Span) {
        let client = self.pick_client(world);
        let (path, spread) = self
            .dice
            .pick(&[("fault: token revoked", length), ("fault: token expired", millis(2))]);
        world.count(path);
        let first = self.dice.scaled(millis(1), length.max(millis(2)));
        let delays = Vec::from_iter(world.node_ids().map(|_| first + self.dice.up_to(spread)));
        world.end_token(client, &delays, self.dice.up_to(length));
    }

    /// Now and then a client's token ends, or what it and a fault's victim say to each other is held up meanwhile.
    pub fn strike(&mut self, world: &mut World, &Strike { victim, length }: &Strike) {
        if self.dice.percent(25) {
            self.end_a_token(world, length);
        }
        let ends = [World::address_of_client(self.pick_client(world)), victim];
        for [from, to] in [ends, [ends[1], ends[0]]] {
            if self.dice.percent(25) {
                world.count("fault: client cut off");
                let cut = Cut { from: vec![from], to: vec![to], delays: true };
                world.inject(Fault::Cut { cut, length });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::{Failure, ReadAt, Reply};

    use super::*;
    use crate::{Loss, Shape, Violation};

    #[test]
    fn callers_are_answered_after_every_first_node_has_been_replaced() -> Result<(), Violation> {
        let shape = Shape::default().with_hardware(&mut Dice::new(1));
        let mut world = World::new(shape, 1, Default::default());
        let mut dispatchers = Dispatchers::new(Dice::new(1), &mut world);
        for node in world.node_ids() {
            world.inject(Fault::AddNode { region: 0 });
            world.inject(Fault::Retire { node });
            world.run_for(secs(10))?;
            world.inject(Fault::Crash { node, loss: Loss::Everything, length: secs(1_000) });
        }
        let read = Request::Balances { wallets: [1].into_iter().collect(), at: ReadAt::Strong };
        let calls = Vec::from_iter((0..10).filter_map(|_| dispatchers.ask(&mut world, &read)));
        world.run_for(secs(11))?;
        assert!(!calls.is_empty());
        for reply in calls.into_iter().map(|call| world.calls()[call].reply()) {
            // No wallet was opened, and only a node can know that.
            assert!(matches!(reply, Some(Reply::Failed(Failure::Invalid(_)))), "{reply:?}");
        }
        Ok(())
    }
}
