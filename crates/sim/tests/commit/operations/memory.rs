//! What stays in memory, and history that is not saved yet, keep to their shares.

use meridian_model::limits::Limit;
use meridian_sim::Loss;

use super::*;

const HOUR: Span = Span::from_secs(3_600);

impl Bank {
    /// Each node has one group, and memory for so many wallets.
    fn with_memory_for(wallets: u64) -> Self {
        let mut shape = Shape { nodes: 9, ..Shape::default() };
        shape.limits.wallets = wallets;
        Self::with(shape)
    }

    /// None if it is refused for memory, which leaves its id free.
    fn tries(&mut self, owner: WalletId, kind: Kind) -> Option<Identity> {
        let call = self.send_as(owner, kind);
        self.wait(ms(100));
        match self.world.calls()[call].reply() {
            Some(Reply::Transfer(Outcome { reason: None, .. })) => {
                Some(Identity { owner, id: self.ids })
            }
            Some(Reply::Failed(Failure::Refused(Refusal::OverLimit(Limit::HoldsAndTerms)))) => {
                self.ids -= 1;
                None
            }
            other => panic!("{other:?}"),
        }
    }

    fn fill_with_holds(&mut self, owner: WalletId, lasting: Span) -> Vec<Identity> {
        let [a, b, _] = self.euros;
        let holds = (0..99).map_while(|_| self.tries(owner, hold(&[(a, -1), (b, 1)], lasting)));
        let holds = Vec::from_iter(holds);
        assert!((20..99).contains(&holds.len()), "{} holds were placed", holds.len());
        holds
    }
}

#[test]
fn holds_that_do_not_fit_are_refused_and_all_else_goes_on_until_they_end() {
    // By the owner's group, and by a participant.
    for owner in [0, 1] {
        let mut bank = Bank::with_memory_for(150);
        let ([a, b, c], owner) = (bank.euros, bank.euros[owner]);
        let holds = bank.fill_with_holds(owner, HOUR);
        assert_eq!(bank.posted_and_held(a), (100, holds.len() as i64));
        assert_eq!(bank.tries(owner, replace(holds[0], &[(a, -2), (b, 2)], HOUR)), None);

        bank.confirms(pay(&[(a, -1), (b, 1)]));
        bank.confirms(hold(&[(c, -1), (a, 1)], HOUR));
        bank.confirms(set(bank.more_euros[0], WalletStatus::Frozen));
        let terms = Terms { currency: EUR, opening_balance: 0, overdraft_limit: 0 };
        let sharding = bank.world.topology().sharding;
        let wallets = (1_000..).filter(|&it| sharding.group_of(it) == 0).take(20).collect();
        assert!(matches!(bank.ask(Request::Open { terms, wallets }), Reply::Opened { .. }));
        for pair in holds.as_chunks::<2>().0 {
            bank.confirms(capture(pair[0], &[], false));
            bank.confirms(Kind::Void { hold: pair[1] });
        }
        assert!(bank.tries(owner, hold(&[(a, -1), (b, 1)], HOUR)).is_some());
        bank.end();
    }
}

#[test]
fn payments_that_are_under_way_take_no_room_from_holds_and_freezes() {
    let mut bank = Bank::with_memory_for(150);
    let ([a, b, _], [payer, _, payee]) = (bank.euros, bank.more_euros);
    bank.slow_down(2, ms(150));
    (0..100).for_each(|_| _ = bank.send_as(payer, pay(&[(payer, -1), (payee, 1)])));
    bank.wait(ms(20));
    let frozen = bank.dollars[0];
    let kinds = [(a, hold(&[(a, -1), (b, 1)], HOUR)), (frozen, set(frozen, WalletStatus::Frozen))];
    let calls = kinds.map(|(owner, kind)| bank.send_as(owner, kind));
    bank.wait(ms(10_000));
    for call in calls {
        let reply = bank.world.calls()[call].reply();
        assert!(matches!(reply, Some(Reply::Transfer(Outcome { reason: None, .. }))), "{reply:?}");
    }
    bank.end();
}

#[test]
fn holds_that_come_at_once_get_no_more_room_than_one_by_one() {
    for owner in [0, 1] {
        let mut bank = Bank::with_memory_for(150);
        let room = bank.fill_with_holds(bank.euros[owner], HOUR).len() as i64;
        let mut bank = Bank::with_memory_for(150);
        let ([a, b, _], owner) = (bank.euros, bank.euros[owner]);
        (0..99).for_each(|_| _ = bank.send_as(owner, hold(&[(a, -1), (b, 1)], HOUR)));
        bank.wait(ms(5_000));
        let held = bank.posted_and_held(a).1;
        assert!((room / 2..=room).contains(&held), "{held} of {room}");
    }
}

#[test]
fn holds_that_expire_make_room_in_a_group_that_commits_nothing() {
    let mut bank = Bank::with_memory_for(150);
    let first = bank.fill_with_holds(bank.euros[0], ms(15_000)).len();
    bank.wait(ms(20_000));
    assert_eq!(bank.fill_with_holds(bank.euros[0], HOUR).len(), first);
    bank.end();
}

#[test]
fn the_terms_of_only_so_many_wallets_change_but_those_change_again() {
    let mut bank = Bank::with_memory_for(150);
    let sharding = bank.world.topology().sharding;
    let wallets = Vec::from_iter((1_000..).filter(|&it| sharding.group_of(it) == 0).take(50));
    let terms = Terms { currency: EUR, opening_balance: 0, overdraft_limit: 0 };
    bank.ask(Request::Open { terms, wallets: wallets.clone() });
    let changed = wallets.iter().map_while(|&it| bank.tries(it, limit(it, 5))).count();
    assert!((5..50).contains(&changed), "{changed} were changed");
    bank.confirms(set(wallets[0], WalletStatus::Frozen));
    bank.end();
}

#[test]
fn a_replica_that_catches_up_faster_than_it_saves_waits_for_its_checkpoints() {
    let mut shape = Shape { nodes: 9, checkpoint_delay: ms(200), ..Shape::default() };
    (shape.limits.unsaved_bytes, shape.limits.history_bytes) = (100_000, 400_000);
    let mut bank = Bank::with(shape);
    let sharding = bank.world.topology().sharding;
    let payees = Vec::from_iter((1_000..).filter(|&it| sharding.group_of(it) == 0).take(999));
    let terms = Terms { currency: EUR, opening_balance: 0, overdraft_limit: 0 };
    bank.ask(Request::Open { terms, wallets: payees.clone() });
    let payer = bank.euros[1];
    bank.confirms(limit(payer, i64::MAX));
    let mut changes = Vec::from_iter(payees.iter().map(|&it| (it, 1)));
    changes.push((payer, -999));

    let leader = bank.leader(0);
    let node = *bank.world.topology().placement[0].wanted.iter().find(|&&it| it != leader).unwrap();
    bank.world.inject(Fault::Kill { node, loss: Loss::Unsynced, length: ms(15_000) });
    // Their 64 kB each of memory are 3 kB of the log.
    (0..150).for_each(|_| _ = bank.confirms(pay(&changes)));
    assert!(bank.count("checkpoints") >= 40, "{}", bank.count("checkpoints"));
    bank.wait(ms(40_000));
    assert!(bank.count("applying_paused") > 0);
    let applied = |node| bank.world.replicas_on(node)[0].applied_index;
    assert!(applied(node) + 5 > applied(bank.leader(0)));
    bank.end();
}
