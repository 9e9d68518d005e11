//! Nothing is started after its deadline, and what was started before it is resolved all the same.

use meridian_model::*;
use meridian_sim::{Cut, Fault, Options, Shape, Violation, World};
use meridian_time::Span;

const SECOND: Span = Span::from_secs(1);
const LEFT: Span = Span::from_millis(50);

struct Stage {
    world: World,
    /// The payer and the payee, and the different nodes that lead them.
    wallets: [WalletId; 2],
    leaders: [NodeId; 2],
}

impl Stage {
    fn new() -> Result<Self, Violation> {
        let mut world = World::new(Shape::default(), 1, Options::default());
        world.run_for(SECOND * 5)?;
        let leader = |it| world.leader_of(world.topology().sharding.group_of(it)).unwrap();
        let wallets = [1, (2..).find(|&wallet| leader(wallet) != leader(1)).unwrap()];
        let leaders = wallets.map(leader);
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 100, overdraft_limit: 0 };
        for wallet in wallets {
            world
                .ask(Endpoint { node: 0, lane: 0 }, Request::Open { terms, wallets: vec![wallet] });
        }
        world.run_for(SECOND)?;
        Ok(Self { world, wallets, leaders })
    }

    /// Frames on that way arrive late, and none is lost.
    fn delay(&mut self, from: NodeId, to: NodeId) {
        let cut = Cut { from: vec![from], to: vec![to], delays: true };
        self.world.inject(Fault::Cut { cut, length: Span::from_millis(350) });
    }

    /// Returns what its caller heard, and what the payee has in the end.
    fn pay(&mut self, node: NodeId, pause: Span) -> Result<(Reply, i64), Violation> {
        let ([payer, payee], to) = (self.wallets, Endpoint { node, lane: 0 });
        let legs = [Leg { wallet: payer, change: -7 }, Leg { wallet: payee, change: 7 }];
        let transfer = Transfer::new(1, None, legs.into_iter().collect(), None, "".into()).unwrap();
        if pause > Span::ZERO {
            self.world.inject(Fault::Pause { node, length: pause });
        }
        let paid = self.world.ask_within(to, Request::Transfer(transfer), LEFT).unwrap();
        self.world.run_for(SECOND * 4)?;
        let wallets = [payee].into_iter().collect();
        let read = self.world.ask(to, Request::Balances { wallets, at: ReadAt::Strong }).unwrap();
        self.world.run_for(SECOND)?;
        self.world.judge()?;
        let reply = |call: usize| self.world.calls()[call].reply().unwrap().clone();
        let Reply::Balances { balances, .. } = reply(read) else { panic!("{:?}", reply(read)) };
        Ok((reply(paid), balances[0]))
    }
}

#[test]
fn a_front_refuses_what_expired_while_its_node_was_paused() -> Result<(), Violation> {
    let mut stage = Stage::new()?;
    let refused = Reply::Failed(Refusal::Expired.into());
    assert_eq!(stage.pay(stage.leaders[0], LEFT * 2)?, (refused, 100));
    Ok(())
}

#[test]
fn a_leader_does_not_start_what_reaches_it_too_late() -> Result<(), Violation> {
    let mut stage = Stage::new()?;
    let [owner, front] = stage.leaders;
    stage.delay(front, owner);
    assert_eq!(stage.pay(front, Span::ZERO)?, (Reply::Failed(Failure::Unknown), 100));
    assert!(stage.world.coverage()["expired_at_leader"] > 0);
    Ok(())
}

#[test]
fn an_attempt_that_outlives_its_deadline_is_resolved_and_its_caller_hears_unknown()
-> Result<(), Violation> {
    let mut stage = Stage::new()?;
    let [owner, participant] = stage.leaders;
    let cut = Cut { from: vec![participant], to: vec![owner], delays: true };
    stage.world.inject(Fault::Cut { cut, length: Span::from_millis(150) });
    assert_eq!(stage.pay(owner, Span::ZERO)?, (Reply::Failed(Failure::Unknown), 107));
    Ok(())
}
