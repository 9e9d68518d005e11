//! A transfer that is invalid is called so even if its payer is short too, and its id stays free.

use meridian_model::*;
use meridian_sim::{Fault, Loss, Options, Shape, World};
use meridian_time::Span;

use crate::story::SECOND;

/// Three groups, each with a wallet of euros, one of dollars, and one that is not open.
struct Bank {
    world: World,
    wallets: [[WalletId; 3]; 3],
}

impl Bank {
    fn open(shape: Shape) -> Self {
        let mut world = World::new(Shape { groups: 3, ..shape }, 1, Options::default());
        world.run_for(SECOND * 15).unwrap();
        let sharding = world.topology().sharding;
        let wallets = [0, 1, 2].map(|group| {
            let mut wallets = (0..).filter(|&it| sharding.group_of(it) == group);
            [(); 3].map(|()| wallets.next().unwrap())
        });
        let mut bank = Self { world, wallets };
        for [euros, dollars, _] in wallets {
            bank.open_wallet(euros, b"EUR");
            bank.open_wallet(dollars, b"USD");
        }
        bank
    }

    fn open_wallet(&mut self, wallet: WalletId, code: &[u8; 3]) {
        let currency = str::from_utf8(code).unwrap().parse().unwrap();
        let terms = Terms { currency, opening_balance: 10, overdraft_limit: 0 };
        let reply = self.ask(Request::Open { terms, wallets: vec![wallet] });
        assert!(matches!(reply, Reply::Opened { .. }), "{reply:?}");
    }

    fn ask(&mut self, request: Request) -> Reply {
        let node = self.world.leader_of(0).unwrap();
        let call = self.world.ask(Endpoint { node, lane: 0 }, request).unwrap();
        while self.world.calls()[call].end.is_none() {
            self.world.run_for(Span::from_micros(200)).unwrap();
        }
        self.world.calls()[call].reply().unwrap().clone()
    }

    /// The first leg is the owner's.
    fn pay(&mut self, id: u128, legs: &[(WalletId, i64)]) -> Reply {
        let owner = Some(legs[0].0);
        let legs = legs.iter().map(|&(wallet, change)| Leg { wallet, change }).collect();
        self.ask(Request::Transfer(Transfer::new(id, owner, legs, None, "".into()).unwrap()))
    }

    fn end(mut self) {
        self.world.run_for(SECOND * 5).unwrap();
        self.world.judge().unwrap();
    }
}

fn across_regions(nodes: u16) -> Shape {
    Shape { nodes, regions: 3, wan_delay: Span::from_millis(30), ..Shape::default() }
}

fn is_declined(reply: &Reply) -> bool {
    matches!(reply, Reply::Transfer(Outcome { verdict: Verdict::Declined { .. }, .. }))
}

#[test]
fn a_short_payer_hides_no_missing_wallet_and_no_other_currency_in_any_group() {
    let near = |nodes| Shape { nodes, ..Shape::default() };
    for shape in [near(3), near(9), across_regions(3), across_regions(6)] {
        let mut bank = Bank::open(shape);
        let [[owner, ..], [payer, ..], [payee, dollars, missing]] = bank.wallets;
        let ways = |to| [vec![(owner, -99), (to, 99)], vec![(owner, 1), (payer, -99), (to, 98)]];
        for (id, legs) in (1..).zip(ways(missing)) {
            let unknown = Invalid::UnknownWallet { wallet: missing };
            assert_eq!(bank.pay(id, &legs), Reply::Failed(unknown.into()));
        }
        for (id, legs) in (1..).zip(ways(dollars)) {
            let reply = bank.pay(id, &legs);
            let is_named = |why: &Invalid| matches!(*why, Invalid::WrongCurrency { wallet, .. } if wallet == dollars);
            assert!(
                matches!(&reply, Reply::Failed(Failure::Invalid(why)) if is_named(why)),
                "{reply:?}"
            );
        }
        // The same ids again. The nearby replica may not know of the opening yet.
        bank.open_wallet(missing, b"EUR");
        for (id, legs) in (1..).zip(ways(missing).into_iter().chain(ways(payee))) {
            assert!(is_declined(&bank.pay(id, &legs)), "{legs:?}");
        }
        bank.end();
    }
}

/// The decline's own entry takes one round trip of 60 ms. Each region has a near witness.
#[test]
fn a_decline_takes_no_second_trip_to_another_region() {
    for nodes in [6, 9] {
        let mut bank = Bank::open(across_regions(nodes));
        let [[payer, ..], [payee, ..], _] = bank.wallets;
        bank.world.run_for(SECOND).unwrap();
        let began = bank.world.now();
        assert!(is_declined(&bank.pay(1, &[(payer, -99), (payee, 99)])));
        assert!(bank.world.now() - began < Span::from_millis(90));
    }
}

#[test]
fn a_decline_waits_while_no_replica_of_the_payees_group_answers() {
    let mut bank = Bank::open(Shape { nodes: 9, ..Shape::default() });
    let [[payer, ..], [payee, ..], _] = bank.wallets;
    for node in bank.world.topology().placement[1].wanted.clone() {
        bank.world.inject(Fault::Kill { node, loss: Loss::Unsynced, length: SECOND * 12 });
    }
    let legs = [(payer, -99), (payee, 99)];
    assert_eq!(bank.pay(1, &legs), Reply::Failed(Failure::Unknown));
    bank.world.run_for(SECOND * 25).unwrap();
    assert!(is_declined(&bank.pay(1, &legs)));
    bank.end();
}
