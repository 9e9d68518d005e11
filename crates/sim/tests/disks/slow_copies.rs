//! A replica is rebuilt under steady load although one whole copy outlasts its leader's log.

use meridian_engine::{Limits, Role};
use meridian_model::*;
use meridian_sim::{Fault, Loss, Options, Shape, Violation, World};
use meridian_time::Span;

const GAP: Span = Span::from_millis(4);
const SECOND: Span = Span::from_secs(1);

struct Rebuild {
    world: World,
    lost: NodeId,
    other: NodeId,
}

impl Rebuild {
    /// The log reaches back under a second. There are 20 s of history, and a copy takes 5 s for that.
    fn begin() -> Result<Self, Violation> {
        let limits = Limits { unsaved_bytes: 40_000, retained_bytes: 80_000, ..Limits::default() };
        let copy_delay = Span::from_millis(1);
        let shape = Shape { groups: 1, limits, copy_delay, ..Shape::default() };
        let mut world = World::new(shape, 1, Options::default());
        world.run_for(SECOND * 3)?;
        let [source, other, lost] = world.topology().placement[0].wanted[..] else { panic!() };
        let terms =
            Terms { currency: Currency(*b"EUR"), opening_balance: 1 << 40, overdraft_limit: 0 };
        world.ask(Endpoint { node: source, lane: 0 }, Request::Open { terms, wallets: vec![1, 2] });
        world.run_for(SECOND)?;
        let mut rebuild = Self { world, lost, other };
        rebuild.keep_paying(SECOND * 20)?;
        assert_eq!(rebuild.world.leader_of(0), Some(source));
        let length = Span::from_millis(10);
        rebuild.world.inject(Fault::Crash { node: lost, loss: Loss::Everything, length });
        Ok(rebuild)
    }

    fn keep_paying(&mut self, length: Span) -> Result<(), Violation> {
        let end = self.world.now() + length;
        while self.world.now() < end {
            let legs = [Leg { wallet: 1, change: -1 }, Leg { wallet: 2, change: 1 }];
            let id = self.world.calls().len() as u128;
            let transfer = Transfer::new(id, None, legs.into_iter().collect(), None, "".into());
            let front = Endpoint { node: self.other, lane: 0 };
            self.world.ask(front, Request::Transfer(transfer.unwrap()));
            self.world.run_for(GAP)?;
        }
        Ok(())
    }

    fn assert_rebuilt(&self) {
        let (replicas, coverage) = (self.world.replicas_on(self.lost), self.world.coverage());
        assert!(matches!(&replicas[..], [it] if it.role == Role::Follower), "{replicas:?}");
        assert!(coverage.contains_key("copies resumed"), "one round was enough");
        assert_eq!((coverage["copies begun"], coverage["installs"]), (1, 1));
    }
}

#[test]
fn a_copy_that_outlasts_the_log_converges() -> Result<(), Violation> {
    let mut rebuild = Rebuild::begin()?;
    rebuild.keep_paying(SECOND * 15)?;
    rebuild.assert_rebuilt();
    assert!(rebuild.world.coverage()["fetches_outdated"] > 0, "no round outlasted the log");
    Ok(())
}

#[test]
fn a_copy_carries_on_after_a_restart_of_the_receiver() -> Result<(), Violation> {
    let mut rebuild = Rebuild::begin()?;
    rebuild.keep_paying(SECOND * 4)?;
    let (node, length) = (rebuild.lost, Span::from_millis(100));
    rebuild.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length });
    rebuild.keep_paying(SECOND * 15)?;
    rebuild.assert_rebuilt();
    Ok(())
}

#[test]
fn a_copy_stays_with_its_source_when_that_stops_leading() -> Result<(), Violation> {
    let mut rebuild = Rebuild::begin()?;
    rebuild.keep_paying(SECOND * 2)?;
    rebuild.world.inject(Fault::Pin { group: 0, node: rebuild.other });
    rebuild.keep_paying(SECOND * 15)?;
    assert_eq!(rebuild.world.leader_of(0), Some(rebuild.other));
    rebuild.assert_rebuilt();
    Ok(())
}
