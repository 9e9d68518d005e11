//! Distance is no overload.

use meridian_model::*;
use meridian_sim::{Options, Shape, Violation, World};
use meridian_time::Span;

const SECOND: Span = Span::from_secs(1);
const WALLETS: u64 = 6_000;
const FRONT: Endpoint = Endpoint { node: 1, lane: 0 };

#[test]
fn an_idle_cluster_refuses_no_holds_when_its_regions_are_150_ms_apart() -> Result<(), Violation> {
    refuses_no_holds(150)
}

#[test]
#[should_panic(expected = "were refused")]
fn known_bug_an_idle_cluster_refuses_wide_holds_when_its_regions_are_250_ms_apart() {
    refuses_no_holds(250).unwrap();
}

/// A hold takes three round trips. The load doubles over 10 s, and so outgrows what a lane starts freely.
fn refuses_no_holds(round_trip_ms: i64) -> Result<(), Violation> {
    let wan_delay = Span::from_millis(round_trip_ms / 2);
    let shape =
        Shape { regions: 3, nodes: 3, groups: 3, wan_delay, real_store: false, ..Shape::default() };
    let mut world = World::new(shape, 1, Options::default());
    world.run_for(SECOND * 20)?;
    let sharding = world.topology().sharding;
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 1 << 20, overdraft_limit: 0 };
    for group in 0..3 {
        let wallets = Vec::from_iter((0..WALLETS).filter(|&it| sharding.group_of(it) == group));
        world.ask(FRONT, Request::Open { terms, wallets });
    }
    world.run_for(SECOND * 3)?;
    let (first, rate) = (world.calls().len(), 55_000 / round_trip_ms);
    for id in 0..15 * rate as u64 {
        let leg = |at: u64| AskedLeg {
            wallet: (id * 64 + at) % WALLETS,
            change: if at == 0 { -63 } else { 1 },
            currency: None,
        };
        let kind =
            Kind::Hold { legs: (0..64).map(leg).collect(), expiry: Expiry::After(SECOND * 60) };
        let hold = Transfer::of_kind(id.into(), None, kind, None, Memo::default()).unwrap();
        world.ask(FRONT, Request::Transfer(hold));
        world.run_for(Span::from_micros(15_000_000 / (15 * rate + id as i64)))?;
    }
    world.run_for(SECOND * 3)?;
    let calls = &world.calls()[first..];
    let failed = calls.iter().filter(|it| !matches!(it.reply(), Some(Reply::Transfer(_))));
    let last = failed.clone().next_back().map(|it| it.start - calls[0].start);
    assert_eq!(failed.count(), 0, "of {} were refused, the last after {last:?}", calls.len());
    Ok(())
}
