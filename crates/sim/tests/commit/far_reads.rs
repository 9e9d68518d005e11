//! How many trips between regions a read takes.

use meridian_model::*;
use meridian_sim::{Fault, Loss, Options, Shape, Violation, World};
use meridian_time::Span;

/// Each is at home in a region of its own.
const READER: WalletId = 3;
const MERCHANT: WalletId = 4;
const PAYER: WalletId = 5;
/// It is in the merchant's region, and pays it too.
const NEIGHBOUR: WalletId = 7;

struct Regions {
    world: World,
    round_trip: Span,
    /// Whether the merchant is paid every millisecond.
    is_busy: bool,
}

impl Regions {
    fn apart(round_trip_ms: i64) -> Result<Self, Violation> {
        Self::of_nodes(12, round_trip_ms)
    }

    fn of_nodes(nodes: u16, round_trip_ms: i64) -> Result<Self, Violation> {
        let wan_delay = Span::from_millis(round_trip_ms / 2);
        let shape = Shape { regions: 3, nodes, groups: 12, wan_delay, ..Shape::default() };
        let world = World::new(Shape { real_store: false, ..shape }, 1, Options::default());
        let mut regions = Self { world, round_trip: wan_delay * 2, is_busy: false };
        regions.world.run_for(Span::from_secs(20))?;
        let terms =
            Terms { currency: Currency(*b"EUR"), opening_balance: 1 << 20, overdraft_limit: 0 };
        for wallet in [READER, MERCHANT, PAYER, NEIGHBOUR] {
            regions.ask(wallet, Request::Open { terms, wallets: vec![wallet] });
        }
        regions.world.run_for(Span::from_secs(2))?;
        Ok(regions)
    }

    fn replicas(&self, wallet: WalletId) -> Vec<NodeId> {
        let topology = self.world.topology();
        topology.placement[topology.sharding.group_of(wallet) as usize].wanted.clone()
    }

    fn ask(&mut self, at_home_of: WalletId, request: Request) -> usize {
        let group = self.world.topology().sharding.group_of(at_home_of);
        let node = self.world.leader_of(group).expect("it has a leader");
        self.world.ask(Endpoint { node, lane: 0 }, request).unwrap()
    }

    fn pass_a_millisecond(&mut self) -> Result<(), Violation> {
        for payer in [PAYER, NEIGHBOUR].into_iter().take(if self.is_busy { 2 } else { 0 }) {
            let legs = [Leg { wallet: payer, change: -1 }, Leg { wallet: MERCHANT, change: 1 }];
            let id = self.world.calls().len() as u128;
            let transfer = Transfer::new(id, None, legs.into_iter().collect(), None, "".into());
            self.ask(payer, Request::Transfer(transfer.unwrap()));
        }
        self.world.run_for(Span::from_millis(1))
    }

    /// The slowest of several reads, in percent of a round trip. The first few fetch the leases, and do not count.
    fn slowest(&mut self, wallets: &[WalletId], at: ReadAt) -> Result<i64, Violation> {
        let mut reads = vec![];
        for _ in 0..30 {
            reads.push(
                self.ask(
                    READER,
                    Request::Balances { wallets: wallets.iter().copied().collect(), at },
                ),
            );
            (0..20).try_for_each(|_| self.pass_a_millisecond())?;
        }
        let mut slowest = Span::ZERO;
        for &read in &reads[10..] {
            while self.world.calls()[read].end.is_none() {
                self.pass_a_millisecond()?;
            }
            let call = &self.world.calls()[read];
            let Some((end, Reply::Balances { .. })) = call.end else { panic!("{call:?}") };
            slowest = slowest.max(end - call.start);
        }
        Ok(100 * slowest.as_nanos() / self.round_trip.as_nanos())
    }
}

#[test]
fn a_strong_read_of_a_far_wallet_takes_one_round_trip_and_under_two_if_it_is_busy()
-> Result<(), Violation> {
    let mut regions = Regions::apart(60)?;
    let quiet = regions.slowest(&[READER, MERCHANT], ReadAt::Strong)?;
    regions.is_busy = true;
    let busy = regions.slowest(&[READER, MERCHANT], ReadAt::Strong)?;
    assert!(quiet < 125 && busy < 185, "{quiet}% and {busy}%");
    regions.world.run_for(Span::from_secs(2))?;
    regions.world.judge()
}

#[test]
fn a_read_of_a_busy_far_wallet_stays_in_its_slice_and_asks_for_its_near_wallet_once()
-> Result<(), Violation> {
    let mut regions = Regions::apart(60)?;
    regions.world.unpack_at_random(0);
    regions.is_busy = true;
    regions.slowest(&[READER, MERCHANT], ReadAt::Strong)?;
    let counts = |it: &Regions| {
        let counters = it.world.coverage();
        ["reads_blocked", "reads_unpacked", "reads_moved_up"]
            .map(|name| counters.get(name).copied().unwrap_or(0))
    };
    let [blocked, unpacked, moved_up] = counts(&regions);
    regions.slowest(&[READER, MERCHANT], ReadAt::Strong)?;
    let [more_blocked, rest @ ..] = counts(&regions);
    assert_eq!((more_blocked, rest), (blocked + 30, [unpacked, moved_up]));
    regions.world.run_for(Span::from_secs(2))?;
    regions.world.judge()
}

#[test]
fn a_busy_far_wallet_that_leaves_its_slice_still_gains_by_the_third_regions_answer()
-> Result<(), Violation> {
    let mut regions = Regions::apart(60)?;
    regions.world.unpack_at_random(20);
    regions.is_busy = true;
    let busy = regions.slowest(&[READER, MERCHANT], ReadAt::Strong)?;
    assert!(busy < 185, "{busy}%");
    Ok(())
}

#[test]
fn a_far_read_is_served_while_either_follower_is_down() -> Result<(), Violation> {
    for follower in 1..3 {
        let mut regions = Regions::apart(60)?;
        let node = regions.replicas(MERCHANT)[follower];
        regions.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: Span::MAX });
        regions.world.run_for(Span::from_secs(3))?;
        regions.is_busy = true;
        let busy = regions.slowest(&[MERCHANT], ReadAt::Strong)?;
        assert!(busy < 400, "{busy}%");
    }
    Ok(())
}

#[test]
fn a_leased_read_of_a_quiet_wallet_at_home_leaves_no_region() -> Result<(), Violation> {
    let slowest = Regions::apart(60)?.slowest(&[READER], ReadAt::Leased)?;
    assert!(slowest < 15, "{slowest}%");
    Ok(())
}

/// Its witness and its leader's followers are both in other regions, and are asked at the same time.
/// The read then waits until a far clock shows that all regions have passed its stamp, which makes 150% at least.
#[test]
fn with_one_node_in_each_region_a_strong_read_at_home_takes_under_two_round_trips()
-> Result<(), Violation> {
    let mut regions = Regions::of_nodes(3, 60)?;
    let slowest = regions.slowest(&[READER], ReadAt::Strong)?;
    assert!(slowest < 175, "{slowest}%");
    regions.world.judge()
}

/// A node waits 900 ms for it.
#[test]
fn a_strong_journal_gets_its_timestamp_in_time_with_regions_200_ms_apart() -> Result<(), Violation>
{
    let mut regions = Regions::apart(200)?;
    regions.is_busy = true;
    let slowest = regions.slowest(&[], ReadAt::Strong)?;
    assert!(slowest < 300, "{slowest}%");
    Ok(())
}
