//! A turn sums only so many wallets' debits, however many ask for it.

use meridian_engine::{Budget, Limits};
use meridian_sim::{Check, Safeguard, Violation};

use super::limits::debit_limit;
use super::*;

/// Each of 200 wallets of one group may pay 60 in an hour, has paid 50, and then sends two payments of 10.
fn burst(without: Option<Safeguard>, real_store: bool) -> Result<(), Violation> {
    let limits =
        Limits { turn_budget: 16 * Budget::SEEK, unsaved_bytes: 4_000, ..Limits::default() };
    let shape = Shape { nodes: 9, real_store, limits, ..Shape::default() };
    let mut bank = Bank::with_options(shape, Options { without, ..Options::default() });
    let (sharding, [_, shop, _]) = (bank.world.topology().sharding, bank.euros);
    let wallets = Vec::from_iter((1_000..).filter(|&it| sharding.group_of(it) == 0).take(200));
    let terms = Terms { currency: EUR, opening_balance: 100, overdraft_limit: 0 };
    bank.ask(Request::Open { terms, wallets: wallets.clone() });
    for &wallet in &wallets {
        bank.confirms(pay(&[(wallet, -50), (shop, 50)]));
        bank.confirms(debit_limit(wallet, 60, ms(3_600_000)));
    }
    let mut send = |wallet| [(); 2].map(|()| bank.send(pay(&[(wallet, -10), (shop, 10)])));
    let pairs = Vec::from_iter(wallets.into_iter().map(&mut send));
    bank.world.run_for(ms(1_000))?;
    for pair in pairs {
        assert_eq!(bank.confirmed_among(&pair, Reason::Limit), 1);
    }
    bank.end();
    Ok(())
}

#[test]
fn a_burst_of_limited_debits_is_spread_over_turns_and_each_is_judged_exactly() {
    burst(None, false).unwrap();
    burst(None, true).unwrap();
}

#[test]
fn the_simulator_objects_to_a_turn_that_passes_its_budget() {
    let without = Safeguard::Engine(meridian_engine::Safeguard::Budget);
    assert_eq!(burst(Some(without), false).unwrap_err().check, Check::Budget);
}
