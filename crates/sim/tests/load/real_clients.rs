//! The real client, while one fault lasts.

use std::time::Duration;

use meridian_model::*;
use meridian_sim::{Fault, Hardware, Loss, Options, Shape, World};
use meridian_time::Span;

const SECOND: Span = Span::from_secs(1);
const FOR_GOOD: Span = Span::from_secs(600);

struct Story {
    world: World,
    /// Wallets of three groups. The last is never opened.
    wallets: [WalletId; 3],
}

impl Story {
    fn new(seed: u64) -> Self {
        let shape = Shape { groups: 6, hardware: Some(Hardware::default()), ..Shape::default() };
        let mut world = World::new(shape, seed, Options::default());
        world.run_for(SECOND * 8).unwrap();
        let sharding = world.topology().sharding;
        let wallets =
            [0, 1, 2].map(|group| (0..).find(|&it| sharding.group_of(it) == group).unwrap());
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 100, overdraft_limit: 0 };
        for &wallet in &wallets[..2] {
            world
                .ask(Endpoint { node: 2, lane: 0 }, Request::Open { terms, wallets: vec![wallet] });
        }
        world.run_for(SECOND * 2).unwrap();
        Self { world, wallets }
    }

    fn client(&mut self, deadline: Duration) -> usize {
        self.world.add_client(meridian_client::Options { deadline, ..Default::default() })
    }

    /// The first final answer to a transfer that is sent again and again for 30 s.
    fn pay(&mut self, client: usize, id: u64, payee: WalletId) -> Option<Reply> {
        let legs = [Leg { wallet: self.wallets[0], change: -1 }, Leg { wallet: payee, change: 1 }];
        let transfer = Transfer::new(id.into(), None, legs.into_iter().collect(), None, "".into());
        let (request, began) = (Request::Transfer(transfer.unwrap()), self.world.now());
        while self.world.now() - began < SECOND * 30 {
            let call = self.world.ask_client(client, request.clone()).unwrap();
            while self.world.calls()[call].reply().is_none() {
                self.world.run_for(Span::from_millis(50)).unwrap();
            }
            match self.world.calls()[call].reply() {
                Some(Reply::Failed(Failure::Unknown | Failure::Refused(_))) => {}
                reply => return reply.cloned(),
            }
        }
        None
    }
}

/// The client sends another copy after about a second, which is before the first is rejected.
/// A rejection takes 2.1 s here, so within the shorter deadline there is time only for one.
#[test]
fn copies_on_slow_disks_do_not_hide_a_rejection() {
    for deadline in [meridian_client::Options::default().deadline, Duration::from_secs(3)] {
        for seed in 1..=4 {
            let mut story = Story::new(seed);
            let client = story.client(deadline);
            for node in 0..3 {
                let by = Span::from_millis(715);
                story.world.inject(Fault::SlowSyncs { node, by, length: FOR_GOOD });
            }
            let [_, payee, nobody] = story.wallets;
            assert!(matches!(story.pay(client, 1, payee), Some(Reply::Transfer(_))));
            let answer = story.pay(client, 2, nobody);
            let is_rejected = matches!(answer, Some(Reply::Failed(Failure::Invalid(_))));
            assert!(is_rejected, "seed {seed}, within {deadline:?}: {answer:?}");
        }
    }
}

/// Two of the three nodes that the client knows are replaced, and then the third dies.
#[test]
fn a_client_is_served_after_every_node_of_its_cluster_file_is_gone() {
    let served = Vec::from_iter((1..=4).map(|seed| {
        let mut story = Story::new(seed);
        let (old, payee) = (story.client(Duration::from_secs(1)), story.wallets[1]);
        for node in 0..2 {
            story.world.inject(Fault::AddNode { region: 0 });
            story.world.inject(Fault::Retire { node });
            story.world.run_for(SECOND * 15).unwrap();
            story.world.inject(Fault::Crash { node, loss: Loss::Everything, length: FOR_GOOD });
        }
        assert!(matches!(story.pay(old, 1, payee), Some(Reply::Transfer(_))));
        story.world.inject(Fault::Crash { node: 2, loss: Loss::Unsynced, length: FOR_GOOD });
        story.world.run_for(SECOND * 5).unwrap();
        let new = story.client(Duration::from_secs(1));
        assert!(matches!(story.pay(new, 2, payee), Some(Reply::Transfer(_))));
        story.pay(old, 3, payee).is_some()
    }));
    assert!(!served.contains(&false), "only some seeds serve it: {served:?}");
}
