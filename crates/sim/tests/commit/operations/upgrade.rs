//! Nodes that follow different formats. One that follows the old may run the old release, or go back
//! to it, so nothing of the new format may reach its disk.

use meridian_engine::Safeguard;

use super::*;

#[test]
fn frozen_credits_let_a_wallet_be_emptied_and_closed() {
    let mut bank = Bank::open();
    let [a, b, _] = bank.euros;
    let held = bank.confirms(hold(&[(b, -80), (a, 80)], ms(60_000))).identity;
    bank.confirms(set(a, WalletStatus::CreditsFrozen));
    bank.declines(pay(&[(a, 1), (b, -1)]), Reason::Frozen);
    bank.declines(hold(&[(a, 1), (b, -1)], ms(60_000)), Reason::Frozen);
    bank.declines(capture(held, &[], false), Reason::Frozen);
    bank.confirms(chargeback(&[(a, 5), (b, -5)]));
    bank.confirms(pay(&[(a, -105), (b, 105)]));
    bank.confirms(set(a, WalletStatus::Closed));
    bank.end();
}

fn upgrading() -> Bank {
    Bank::with(Shape { nodes: 9, is_upgrading: true, ..Shape::default() })
}

#[test]
fn a_request_of_the_new_format_is_refused_until_the_upgrade_is_final() {
    let mut bank = upgrading();
    let [a, b, _] = bank.euros;
    let call = bank.send(set(a, WalletStatus::CreditsFrozen));
    bank.wait(ms(100));
    let refusal = Reply::Failed(Refusal::NotFinalized.into());
    assert_eq!(bank.world.calls()[call].reply(), Some(&refusal));
    bank.confirms(pay(&[(a, 1), (b, -1)]));

    bank.world.inject(Fault::Finalize);
    assert_eq!(bank.outcome(call).reason, None);
    bank.declines(pay(&[(a, 1), (b, -1)]), Reason::Frozen);
    bank.end();
}

/// One replica misses the finalization for a minute. Returns whether it logged the freeze meanwhile.
fn a_laggard_logs_the_new_format(place: usize, without: Option<Safeguard>) -> bool {
    let mut bank = upgrading();
    let [a, b, _] = bank.euros;
    without.into_iter().for_each(|it| bank.world.remove_safeguard(it));
    let laggard = bank.world.topology().placement[0].wanted[place];
    let last_index = |bank: &Bank, node| {
        bank.world.replicas_on(node).iter().find(|it| it.group == 0).unwrap().last_index
    };
    bank.world.inject(Fault::StaleFile { node: laggard, length: ms(60_000) });
    bank.world.inject(Fault::Finalize);
    bank.wait(ms(8_000));

    let before = last_index(&bank, laggard);
    bank.confirms(set(a, WalletStatus::CreditsFrozen));
    bank.declines(pay(&[(a, 1), (b, -1)]), Reason::Frozen);
    let freeze = last_index(&bank, bank.leader(0));
    bank.wait(ms(2_000));
    let has_logged = last_index(&bank, laggard) > before;

    bank.wait(ms(70_000));
    assert!(last_index(&bank, laggard) >= freeze);
    bank.end();
    has_logged
}

#[test]
fn a_leader_or_follower_that_misses_the_finalization_gets_nothing_new_until_it_has_the_file() {
    for place in [0, 1] {
        assert!(!a_laggard_logs_the_new_format(place, None));
    }
}

#[test]
fn without_the_check_of_frames_a_laggard_logs_the_new_format() {
    assert!(a_laggard_logs_the_new_format(1, Some(Safeguard::Formats)));
}
