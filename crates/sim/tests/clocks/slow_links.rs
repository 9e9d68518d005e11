//! Regions that are over 100 ms apart, beside wrong clocks and on thin links.

use meridian_model::Request;
use meridian_sim::{Fault, Shape, Violation};
use meridian_time::Span;

use crate::bank::{Bank, ms};

fn far_apart() -> Result<Bank, Violation> {
    let shape = Shape { regions: 3, wan_delay: ms(140), ..Shape::default() };
    let mut bank = Bank::open(shape, None)?;
    bank.world.run_for(ms(10_000))?;
    Ok(bank)
}

fn pays_within(bank: &mut Bank, millis: i64) -> Result<bool, Violation> {
    let [from, to] = [0, 1].map(|group| bank.wallets_in(group)[0]);
    let payment = bank.payment(from, to);
    Ok(bank.try_for(ms(millis), 0, &payment)?.is_some())
}

#[test]
fn payments_between_far_regions_go_on_after_a_step_back() -> Result<(), Violation> {
    let mut bank = far_apart()?;
    assert!(pays_within(&mut bank, 5_000)?);
    bank.step(ms(-1_000));
    bank.world.run_for(ms(2_000))?;
    assert!(pays_within(&mut bank, 30_000)?);
    bank.world.judge_timing()
}

#[test]
fn a_node_whose_counter_has_jumped_back_hears_its_peers_again() -> Result<(), Violation> {
    let mut bank = far_apart()?;
    assert!(pays_within(&mut bank, 5_000)?);
    bank.world.inject(Fault::Jump { node: 0, by: ms(-3_600_000) });
    bank.world.run_for(ms(30_000))?;
    assert_eq!(bank.world.unsettled(), None);
    assert!(pays_within(&mut bank, 5_000)?);
    bank.world.judge_timing()
}

/// 50 kB/s is over three times what they need when idle, and too little for a poll in every tick.
#[test]
fn starved_nodes_far_apart_serve_after_a_restart_of_all() -> Result<(), Violation> {
    for case in [(true, 20, 60_000), (false, 20, 60_000), (true, 30, 90_000)] {
        let (is_power_cut, micros_per_byte, limit) = case;
        let shape =
            Shape { regions: 3, nodes: 6, groups: 6, wan_delay: ms(250), ..Shape::default() };
        let mut bank = Bank::open(shape, None)?;
        bank.world.run_for(ms(70_000))?;
        assert!(bank.try_for(ms(5_000), 0, &Request::Now)?.is_some());
        for node in 0..6 {
            let per_byte = Span::from_micros(micros_per_byte);
            bank.world.inject(Fault::Starve { node, per_byte, length: ms(600_000) });
        }
        if is_power_cut {
            bank.restart(0..6)?
        } else {
            bank.restart_processes(0..6)?
        }
        // On such links a start takes a minute in any case.
        let mut first_leaders = [None; 6];
        for _ in 0..limit / 100 {
            bank.world.run_for(ms(100))?;
            for (group, first) in (0..).zip(&mut first_leaders) {
                *first = first.or(bank.world.leader_of(group));
            }
        }
        assert!(first_leaders.iter().all(Option::is_some), "{case:?}: {first_leaders:?}");
        assert!(bank.try_for(ms(5_000), 0, &Request::Now)?.is_some(), "{case:?}");
        // Any voter may win an election, and can hand the lead back only once the clocks serve.
        let preferred = bank.world.topology().placement.iter().map(|it| Some(it.wanted[0]));
        for ((group, preferred), first) in (0..).zip(preferred.clone()).zip(first_leaders) {
            let has_kept_it = bank.world.leader_of(group) == preferred;
            assert!(has_kept_it || first != preferred, "{case:?}: group {group}");
        }
        if preferred.ne(first_leaders) {
            bank.world.run_for(ms(2_000))?;
        }
        assert_eq!(bank.world.unsettled(), None);
    }
    Ok(())
}

/// The links carry little more than the running cluster, so polls and pre-votes must leave room for the answers.
#[test]
fn starved_nodes_with_many_groups_recover_from_a_restart_of_all() {
    let play = || -> Result<bool, Violation> {
        let shape = Shape { regions: 3, nodes: 6, groups: 18, lanes: 2, ..Shape::default() };
        let mut bank = Bank::open(Shape { wan_delay: ms(250), ..shape }, None)?;
        bank.world.run_for(ms(70_000))?;
        for node in 0..6 {
            let per_byte = Span::from_micros(20);
            bank.world.inject(Fault::Starve { node, per_byte, length: ms(600_000) });
        }
        bank.world.run_for(ms(30_000))?;
        assert!(bank.try_for(ms(5_000), 0, &Request::Now)?.is_some(), "the links are too thin");
        bank.restart_processes(0..6)?;
        bank.world.run_for(ms(120_000))?;
        Ok(bank.try_for(ms(5_000), 0, &Request::Now)?.is_some())
    };
    assert!(play().unwrap(), "starved nodes do not recover from a restart");
}
