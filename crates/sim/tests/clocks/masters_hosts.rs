//! The masters' hosts freeze, die or lose power. Payments must go on, on one time line.

use meridian_model::Request;
use meridian_sim::{Fault, Shape, Violation};
use meridian_time::Span;

use crate::bank::{Bank, ms};

const LONG: Span = Span::from_secs(3_600);

fn open(liars: usize) -> Result<Bank, Violation> {
    Bank::open(Shape { liars, ..Shape::default() }, None)
}

fn kill_master(bank: &mut Bank, master: usize) {
    bank.world.inject(Fault::Master { region: 0, master, fault: None, length: LONG });
}

/// One caller pays for so long. Each timestamp must be within 10 ms of the honest sources.
fn longest_wait(bank: &mut Bank, length: Span) -> Result<Span, Violation> {
    let (end, mut longest) = (bank.world.now() + length, Span::ZERO);
    while bank.world.now() < end {
        let asked = bank.world.now();
        let paid = bank.try_for(ms(60_000), 0, &bank.payment(1, 2))?.expect("payments stop");
        assert!((asked - ms(10)..bank.world.now() + ms(10)).contains(&paid), "{}", paid - asked);
        longest = longest.max(bank.world.now() - asked);
        bank.world.run_for(ms(100))?;
    }
    Ok(longest)
}

/// With no third machine, the one other node's clock may be the wrong one.
fn frozen_beside_dead_masters(
    liars: usize,
    length: Span,
    trusts_disks: bool,
) -> Result<Bank, Violation> {
    let mut shape = Shape { liars, ..Shape::default() };
    shape.limits.trusts_disks = trusts_disks;
    let mut bank = Bank::open(shape, None)?;
    bank.kill([2]);
    (1..=liars).for_each(|master| kill_master(&mut bank, master));
    bank.world.run_for(ms(3_000))?;
    bank.world.inject(Fault::FreezeMaster { region: 0, master: 0, length });
    // The master shares its machine with node 1.
    bank.world.inject(Fault::Freeze { node: 1, length });
    Ok(bank)
}

#[test]
fn the_nodes_clocks_mend_a_master_that_is_frozen_beside_dead_ones() -> Result<(), Violation> {
    for (liars, length) in [(1, 20), (1, 200), (2, 200), (1, 3_000), (2, 3_000)] {
        let mut bank = open(liars)?;
        (1..=liars).for_each(|master| kill_master(&mut bank, master));
        bank.world.run_for(ms(3_000))?;
        bank.world.inject(Fault::FreezeMaster { region: 0, master: 0, length: ms(length) });
        let wait = longest_wait(&mut bank, ms(30_000))?;
        assert!(wait < ms(length + 1_000), "{liars} dead, frozen for {length} ms: {wait}");
        bank.world.judge_timing()?;
    }
    Ok(())
}

/// To the frozen one it looks as if its source had stepped, and the rest lied along with that while the dead ones served.
#[test]
#[should_panic(expected = "payments stop")]
fn known_bug_a_master_that_is_frozen_beside_dead_ones_and_one_other_machine_stops_the_time() {
    for (liars, length) in [(1, 200), (2, 200), (1, 3_000)] {
        let mut bank = frozen_beside_dead_masters(liars, ms(length), false).unwrap();
        let wait = longest_wait(&mut bank, ms(30_000)).unwrap();
        assert!(wait < ms(length + 1_000), "{liars} dead, frozen for {length} ms: {wait}");
    }
}

#[test]
fn trusted_disks_end_the_stop_after_a_freeze_beside_dead_masters() -> Result<(), Violation> {
    for liars in [1, 2] {
        let mut bank = frozen_beside_dead_masters(liars, ms(200), true)?;
        assert!(longest_wait(&mut bank, ms(30_000))? < ms(25_000), "{liars}");
    }
    Ok(())
}

/// The frozen one's cover holds its wrong time for 7.5 s more.
#[test]
fn a_release_ends_the_stop_after_a_freeze_beside_dead_masters() -> Result<(), Violation> {
    for (liars, length) in [(1, 200), (2, 200), (1, 3_000)] {
        let mut bank = frozen_beside_dead_masters(liars, ms(length), false)?;
        bank.world.run_for(ms(20_000))?;
        bank.world.inject(Fault::ReleaseMasters);
        assert!(longest_wait(&mut bank, ms(10_000))? < ms(9_000), "{liars}, {length}");
    }
    Ok(())
}

/// As in a rolling migration of their virtual machines.
#[test]
fn masters_that_are_frozen_in_turn_keep_their_sources_time() -> Result<(), Violation> {
    for liars in [1, 2] {
        let mut bank = open(liars)?;
        for master in 0..3 {
            bank.world.inject(Fault::FreezeMaster { region: 0, master, length: ms(100) });
            assert!(longest_wait(&mut bank, ms(3_000))? < ms(1_000), "{liars}, {master}");
        }
        assert!(longest_wait(&mut bank, ms(30_000))? < ms(1_000), "{liars}");
    }
    Ok(())
}

fn pays_after_a_power_cut(
    mut bank: Bank,
    masters: std::ops::Range<usize>,
) -> Result<(), Violation> {
    let paid = bank.last_time_told(0, ms(2_000))?;
    for master in masters {
        bank.world.inject(Fault::RestartMaster { region: 0, master, reboots: true });
    }
    bank.restart(0..3)?;
    let next = bank.try_for(ms(20_000), 0, &bank.payment(1, 2))?;
    assert!(paid.is_some() && next > paid, "payments stop");
    bank.world.judge_timing()
}

#[test]
fn the_time_restarts_after_a_power_cut_although_some_masters_have_no_source()
-> Result<(), Violation> {
    for liars in [1, 2] {
        let mut bank = open(liars)?;
        for master in 0..liars {
            bank.world.inject(Fault::LoseSource { region: 0, master, length: LONG });
        }
        pays_after_a_power_cut(bank, 0..2 * liars + 1)?;
    }
    Ok(())
}

#[test]
fn the_time_restarts_after_a_power_cut_beside_a_dead_master_and_a_wrong_source()
-> Result<(), Violation> {
    let mut bank = open(2)?;
    kill_master(&mut bank, 4);
    bank.world.inject(Fault::StepMasters { region: 0, masters: vec![3], offset: ms(1_000) });
    pays_after_a_power_cut(bank, 0..4)
}

/// As after a restore or an upgrade. Each region would begin at the floor, and the second a second later.
#[test]
fn regions_that_begin_apart_above_their_sources_have_one_time() -> Result<(), Violation> {
    let mut bank =
        Bank::open(Shape { regions: 2, nodes: 4, groups: 2, liars: 1, ..Shape::default() }, None)?;
    let [first, second] = [0, 1].map(|region| Vec::from_iter((0..3).map(|it| (region, it))));
    for (from, to) in [(first.clone(), second.clone()), (second, first)] {
        bank.world.inject(Fault::CutMasters { from, to, length: ms(3_000) });
    }
    bank.kill(0..4);
    bank.world.inject(Fault::RaiseFloor { floor: bank.world.now() + LONG });
    for region in 0..2 {
        (0..3).for_each(|master| bank.world.inject(Fault::WipeMaster { region, master }));
        bank.world.run_for(ms(1_000))?;
    }
    (0..4).for_each(|node| {
        bank.world.inject(Fault::Start { node, loss: meridian_sim::Loss::Unsynced })
    });
    bank.world.run_for(ms(20_000))?;
    let mut said = None;
    for node in [0, 1, 2, 3, 0] {
        let told = bank.try_for(ms(1_000), node, &Request::Now)?;
        assert!(told > said, "node {node} tells {told:?} after {said:?}");
        said = told;
    }
    bank.world.judge_timing()
}
