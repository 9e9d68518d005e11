//! A page of the feed is read in several steps, between which its replica may stop serving.

use meridian_model::limits::PAGE_ROWS;
use meridian_model::*;
use meridian_sim::{Fault, Options, Shape, Violation, World};
use meridian_time::{Span, Timestamp};

/// Both followers' disks stall, so that they give up their pages just as one of them is handed the lead.
#[test]
fn a_page_that_is_interrupted_by_a_handover_begins_where_it_was_asked_to() -> Result<(), Violation>
{
    let (ms, mut pages) = (Span::from_millis, 0);
    for seed in 0..4 {
        let shape = Shape { groups: 1, real_store: false, ..Shape::default() };
        let mut world = World::new(shape, seed, Options::default());
        world.run_for(ms(5_000))?;
        let leader = world.leader_of(0).unwrap();
        let ask = |world: &mut World, node, request| world.ask(Endpoint { node, lane: 0 }, request);
        let terms =
            Terms { currency: Currency(*b"EUR"), opening_balance: 9_999, overdraft_limit: 0 };
        ask(&mut world, leader, Request::Open { terms, wallets: vec![1, 2] });
        world.run_for(ms(100))?;
        for id in 0..3 * PAGE_ROWS {
            let legs = [Leg { wallet: 1, change: -1 }, Leg { wallet: 2, change: 1 }];
            let transfer =
                Transfer::new(id.into(), None, legs.into_iter().collect(), None, "".into());
            ask(&mut world, leader, Request::Transfer(transfer.unwrap()));
            world.run_for(ms(1))?;
        }
        let (at, scan) = (world.now(), Scan::Feed { after: Position::end_of(Timestamp::ZERO) });
        let request = Request::Scan { group: 0, at, scan, limit: 3 * PAGE_ROWS };
        let whole = ask(&mut world, leader, request.clone()).unwrap();
        world.run_for(ms(1_000))?;

        let followers = [1, 2].map(|it| (leader + it) % 3);
        followers.iter().for_each(|&node| world.inject(Fault::SlowDisk { node, length: ms(600) }));
        ask(&mut world, leader, Request::Open { terms, wallets: vec![3] });
        world.run_for(ms(100))?;
        world.inject(Fault::Stop { node: leader, notice: ms(2_000), length: ms(1_000) });
        world.run_for(ms(395))?;
        let mut calls = vec![];
        for _ in 0..60 {
            for node in followers.repeat(8) {
                calls.extend(ask(&mut world, node, request.clone()));
            }
            world.run_for(ms(1))?;
        }
        world.run_for(ms(3_000))?;
        for reply in calls.into_iter().map(|it| world.calls()[it].reply()) {
            if matches!(reply, Some(Reply::Page(_))) {
                assert!(reply == world.calls()[whole].reply(), "seed {seed}: events are missing");
                pages += 1;
            }
        }
    }
    assert!(pages > 100, "only {pages} pages were served");
    Ok(())
}
