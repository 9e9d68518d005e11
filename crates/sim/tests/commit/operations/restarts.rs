//! Holds, what is left to refund, and terms outlast checkpoints, merges, restarts and copies.

use meridian_sim::{Cut, Loss};

use super::*;

#[test]
fn holds_refunds_and_terms_outlast_a_restart_and_the_replacement_of_every_disk() {
    let mut shape = Shape { nodes: 9, ..Shape::default() };
    (shape.limits.unsaved_bytes, shape.limits.retained_bytes) = (2_000, 2_000);
    let mut bank = Bank::with(shape);
    let [a, b, c] = bank.euros;
    let raised = bank.confirms(limit(a, 1_000)).timestamp;
    let paid = bank.confirms(pay(&[(a, -50), (b, 50)])).identity;
    bank.confirms(refund(paid, &[(a, 40), (b, -40)]));
    let (mut open, mut past) = (vec![], vec![]);
    for round in 0..90 {
        let held =
            bank.confirms(hold(&[(a, -3), (b, 3)], ms(if round % 3 == 0 { 20 } else { 999_000 })));
        bank.confirms(capture(held.identity, &[(a, -1), (c, 1)], round % 3 != 1));
        open.extend((round % 3 == 2).then_some((held.identity, 2)));
        bank.wait(ms(100));
        past.push((bank.world.now(), 2 * open.len() as i64));
    }
    bank.confirms(limit(a, 70));
    assert!(bank.count("store: merges") > 0);

    let nodes = bank.world.topology().placement[0].wanted.clone();
    for &node in &nodes {
        bank.world.inject(Fault::Kill { node, loss: Loss::Unsynced, length: ms(100) });
    }
    for node in nodes {
        bank.wait(ms(8_000));
        assert_eq!(bank.posted_and_held(a), (0, 60));
        bank.world.inject(Fault::Crash { node, loss: Loss::Everything, length: ms(100) });
    }
    bank.wait(ms(8_000));
    assert!(bank.count("installs") >= 3);

    past.into_iter().for_each(|(at, held)| assert_eq!(bank.state_at(a, at).held, held));
    assert_eq!(bank.state_at(a, raised).overdraft_limit, 1_000);
    assert_eq!(bank.holds_at(a, bank.world.now()), open);
    bank.declines(pay(&[(a, -11), (b, 11)]), Reason::Funds);
    bank.confirms(pay(&[(a, -10), (b, 10)]));
    bank.declines(refund(paid, &[(a, 11), (b, -11)]), Reason::Exceeded);
    bank.confirms(capture(open[0].0, &[], false));
    assert_eq!(bank.posted_and_held(a), (-12, 58));
    bank.end();
}

#[test]
fn the_widest_hold_with_the_longest_numbers_is_stored_and_captured() {
    let mut bank = Bank::open();
    let (sharding, wallets) = (bank.world.topology().sharding, u64::MAX - 999..=u64::MAX);
    for group in 0..3 {
        let terms = Terms { currency: EUR, opening_balance: 0, overdraft_limit: i64::MAX };
        let wallets = wallets.clone().filter(|&it| sharding.group_of(it) == group).collect();
        bank.ask(Request::Open { terms, wallets });
    }
    let leg = |wallet| AskedLeg {
        wallet,
        change: [i64::MAX, -i64::MAX][wallet as usize % 2],
        currency: Some(EUR),
    };
    let legs = Vec::from_iter(wallets.map(leg));
    let hold = bank
        .confirms(Kind::Hold { legs: legs.clone(), expiry: Expiry::At(Timestamp::MAX) })
        .identity;
    assert_eq!(bank.holds_at(u64::MAX, bank.world.now()), [(hold, i64::MAX)]);
    bank.confirms(Kind::Capture { hold, legs, keeps_rest: true });
    bank.declines(Kind::Void { hold }, Reason::Settled);
    assert_eq!(bank.posted_and_held(u64::MAX), (-i64::MAX, 0));
    bank.end();
}

/// The two groups have had nothing else to say to each other, and the new leader's announcement is lost.
#[test]
fn a_capture_with_another_owner_finds_the_new_leader_of_its_hold() {
    let mut bank = Bank::open();
    let ([a, b, _], near) = (bank.euros, bank.more_euros[0]);
    let held = bank.confirms(hold(&[(a, -3), (near, 3)], ms(999_000))).identity;
    let (from, to) = (bank.world.topology().placement[0].wanted.clone(), vec![bank.leader(1)]);
    bank.world.inject(Fault::Cut { cut: Cut { from, to, delays: false }, length: ms(3_000) });
    bank.world.inject(Fault::Kill {
        node: bank.leader(0),
        loss: Loss::Unsynced,
        length: ms(15_000),
    });
    bank.wait(ms(5_000));
    let (began, call) =
        (bank.world.now(), bank.send_as(b, capture(held, &[(a, -3), (b, 3)], false)));
    assert_eq!(bank.outcome(call).verdict, Verdict::Confirmed);
    assert!(bank.world.now() - began < ms(1_000));
    bank.wait(ms(20_000));
    bank.end();
}
