//! Distance makes a transfer slow, and is no reason to refuse it.

use meridian_model::*;
use meridian_sim::{Options, Shape, Violation, World};
use meridian_time::Span;

const SECOND: Span = Span::from_secs(1);
const WALLETS: WalletId = 12;

#[test]
fn a_light_load_is_confirmed_however_far_apart_the_regions_are() -> Result<(), Violation> {
    for (nodes, one_way_ms, stock_masters) in [(3, 110, false), (3, 250, true), (6, 600, false)] {
        let wan_delay = Span::from_millis(one_way_ms);
        let shape = Shape { regions: 3, nodes, wan_delay, stock_masters, ..Shape::default() };
        let mut world = World::new(Shape { real_store: false, ..shape }, 1, Options::default());
        // On the longer links the clocks wait out the holdover first.
        world.run_for(SECOND * 80)?;
        let front = |turn: u64| Endpoint { node: (turn % u64::from(nodes)) as NodeId, lane: 0 };
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 99, overdraft_limit: 0 };
        for wallet in 0..WALLETS {
            world.ask(front(wallet), Request::Open { terms, wallets: vec![wallet] });
        }
        world.run_for(SECOND * 10)?;
        for turn in 0..60 {
            let (payer, payee) = (turn * 5 % WALLETS, (turn * 5 + 1) % WALLETS);
            let legs = [Leg { wallet: payer, change: -1 }, Leg { wallet: payee, change: 1 }];
            let transfer =
                Transfer::new((1 + turn).into(), None, legs.into_iter().collect(), None, "".into());
            world.ask(front(turn / 2), Request::Transfer(transfer.unwrap()));
            world.run_for(Span::from_millis(500))?;
        }
        world.run_for(SECOND * 6)?;
        for call in &world.calls()[WALLETS as usize..] {
            assert!(matches!(call.reply(), Some(Reply::Transfer(_))), "{one_way_ms} ms: {call:?}");
        }
        world.judge()?;
    }
    Ok(())
}
