//! What a lane may keep of the clocks, whom it finds to witness, and how far ahead it stamps.

mod bank;
mod client_timestamps;
mod dead_masters;
mod dead_node;
mod far_ahead;
mod frozen;
mod isolated_minority;
mod leaps;
mod local_now;
mod masters_hosts;
mod missed_step;
mod old_disks;
mod parted_regions;
mod partial_steps;
mod retiring;
mod second_clock;
mod slow_links;
mod small_steps;
mod starting;
mod step_back;
mod step_downtime;
mod time_sources;
mod two_node_region;
mod wrong_times;

use bank::{Bank, ms, read};
use meridian_engine::Load;
use meridian_engine::Safeguard::{Floor, FreshReading};
use meridian_model::*;
use meridian_sim::{Check, Cut, Fault, Options, Shape, Violation, World};
use meridian_time::{Span, Timestamp};

#[test]
fn a_reading_from_an_earlier_fault_is_no_second_clock_in_the_next() {
    let tell = |without| {
        let mut bank = Bank::open(Shape::default(), without)?;
        bank.go_wrong_in_turn()?;
        bank.world.run_for(ms(3_000))?;
        let payment = bank.payment(bank.wallet_at(1), bank.wallet_at(2));
        // From 50 ms the node would meet its peers anew, and the transfer would wait for that.
        bank.world.inject(Fault::Delusion { node: 1, by: ms(45), length: ms(100) });
        bank.ask(1, payment)?;
        bank.world.judge_timing()
    };
    assert_eq!(tell(None), Ok(()));
    assert_eq!(tell(Some(FreshReading)).unwrap_err().check, Check::Ordered);
}

#[test]
fn two_clocks_that_are_wrong_in_turn_put_no_future_time_in_a_log() {
    let pays_afterwards = |without, gap| {
        let mut bank = Bank::open(Shape::default(), without)?;
        let (payer, payee) = (bank.wallet_at(1), bank.wallet_at(2));
        bank.go_wrong_in_turn()?;
        bank.send(2, read(payer));
        bank.world.run_for(gap)?;
        bank.send(1, bank.payment(payer, payee));
        bank.world.run_for(ms(3_000))?;
        Ok::<_, Violation>(matches!(bank.ask(2, bank.payment(payer, payee))?, Reply::Transfer(_)))
    };
    assert_eq!(pays_afterwards(None, Span::ZERO), Ok(true));
    // To node 1 the read seems late, so it is held for a poll. The payment has its clock corrected.
    assert_eq!(pays_afterwards(None, ms(80)), Ok(true));
    assert_eq!(pays_afterwards(Some(FreshReading), ms(80)), Ok(false));
}

/// The read meets two wrong clocks, so nothing is promised to it. Others must not pay for that.
#[test]
fn two_clocks_that_are_wrong_in_turn_start_no_read_before_its_time() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape::default(), None)?;
    let (payer, payee, at) = (bank.wallet_at(1), bank.wallet_at(2), bank.world.now() + ms(1_900));
    let wallets = [payer].into_iter().collect();
    let read = bank.send(1, Request::Balances { wallets, at: ReadAt::Timestamp(at) });
    bank.world.run_for(ms(150))?;
    for node in [0, 1] {
        bank.world.inject(Fault::Delusion { node, by: ms(3_000), length: ms(150) });
        bank.world.run_for(ms(160))?;
    }
    bank.insist(2, &bank.payment(payer, payee))?;
    assert!(bank.world.now() < at, "the payment waited for the time of the read");
    assert_eq!(bank.world.coverage()["clock_behind"], 0);
    bank.world.run_for(ms(2_000))?;
    assert!(matches!(bank.world.calls()[read].reply(), Some(Reply::Balances { .. })));
    Ok(())
}

#[test]
fn a_node_finds_a_witness_although_its_next_four_are_on_one_dead_machine() -> Result<(), Violation>
{
    let shape = Shape { nodes: 7, on_one_machine: 4, ..Shape::default() };
    let mut bank = Bank::open(shape, None)?;
    bank.kill(0..4);
    assert!(bank.tells_the_time(6)?);
    Ok(())
}

#[test]
fn nodes_find_a_witness_while_they_move_to_hosts_that_are_not_started() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape::default(), None)?;
    (0..4).for_each(|_| bank.world.inject(Fault::AddNode { region: 0 }));
    let cut = Cut { from: (3..7).collect(), to: (0..3).collect(), delays: false };
    bank.world.inject(Fault::Cut { cut, length: ms(60_000) });
    for retired in [0..0, 0..3] {
        retired.for_each(|node| bank.world.inject(Fault::Retire { node }));
        bank.world.run_for(ms(5_000))?;
        for node in 0..3 {
            assert!(matches!(bank.ask(node, read(1))?, Reply::Balances { .. }), "node {node}");
        }
    }
    Ok(())
}

/// They share no group, and are as far apart in the ring as can be.
#[test]
fn the_last_two_machines_of_many_find_each_other() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape { nodes: 24, groups: 1, ..Shape::default() }, None)?;
    bank.kill((0..24).filter(|node| ![8, 20].contains(node)));
    for node in [8, 20] {
        assert!(bank.tells_the_time(node)? || bank.tells_the_time(node)?);
    }
    Ok(())
}

/// A participant relies on this to tell whether a Prepare may be from before its tenure.
#[test]
fn slow_commits_put_no_stamp_further_ahead_than_the_limit() -> Result<(), Violation> {
    let load = Load { node: 100, withheld: 90, ..Load::default() };
    let shape = Shape { load, groups: 1, sync_delay: ms(60), ..Shape::default() };
    let mut bank = Bank::open(shape, None)?;
    let leader = bank.world.leader_of(0).unwrap();
    for _ in 0..2_000 {
        bank.send(leader, bank.payment(1, 2));
        bank.world.run_for(ms(5))?;
    }
    // A batch is stamped when it starts, and one of each was sent less than 7 ms before that.
    let period = meridian_engine::Period::of(load).0.as_nanos();
    let until_batch = |sent: Timestamp| Span::from_nanos(period - sent.as_nanos() % period);
    let calls = bank.world.calls().iter();
    let leads =
        calls.filter(|call| (ms(2)..ms(7)).contains(&until_batch(call.start))).filter_map(|call| {
            match call.reply()? {
                Reply::Transfer(outcome) => Some(outcome.timestamp - call.start),
                _ => None,
            }
        });
    let most = leads.max().unwrap();
    // Its clocks are right, so a stamp has the share of a wrong one to spare. Their cover adds up to 3 ms.
    assert!(ms(20) < most && most <= ms(43), "{most}");
    Ok(())
}

/// Nodes 3 and 4 hold no replica, have been idle, and are each other's first witness.
#[test]
fn after_all_sources_step_back_nothing_is_answered_from_below_what_was_said() {
    for step in [ms(300), ms(2_000), ms(15_000)] {
        for (restarts, kind) in [false, true].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)])
        {
            let ending = go_back(|bank| bank.step(step * -1), restarts, kind, None);
            let (is_in_order, pause) = ending.unwrap();
            let is_quick = pause < ms(1_000) || (restarts && kind > 0);
            assert!(is_in_order && is_quick, "{step}, {restarts}, {kind}: {pause}");
        }
    }
}

/// That is beyond the assumptions. The nodes wait for the time that they have proved past.
#[test]
fn nodes_wait_for_masters_whose_time_has_gone_back() {
    for (restarts, kind) in [false, true].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        for (by, without) in [(2_000, None), (15_000, None), (2_000, Some(Floor))] {
            let ending = go_back(|bank| bank.step_all_back(ms(by)), restarts, kind, without);
            assert_eq!(ending.unwrap().0, without.is_none(), "{by}, {restarts}, {kind}");
        }
    }
}

/// Whether node 3 then answers from above what node 0 had said, and how long that takes.
fn go_back(
    step: impl Fn(&mut Bank),
    restarts: bool,
    kind: usize,
    without: Option<meridian_engine::Safeguard>,
) -> Result<(bool, Span), Violation> {
    let mut bank = Bank::with_two_spare_nodes(without)?;
    bank.world.run_for(ms(3_000))?;
    let said = bank.insist(0, &Request::Now)?;
    let stepped = bank.world.now();
    step(&mut bank);
    if restarts {
        bank.restart(0..5)?;
    }
    let request = [Request::Now, read(1), bank.payment(1, 2)][kind].clone();
    Ok((bank.insist(3, &request)? > said, bank.world.now() - stepped))
}

#[test]
fn one_clock_that_is_far_ahead_holds_nobody_up_afterwards() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape::default(), None)?;
    bank.world.inject(Fault::Delusion { node: 1, by: ms(3_600_000), length: ms(2_000) });
    bank.world.run_for(ms(2_000))?;
    for node in 0..3 {
        assert!(bank.tells_the_time(node)?, "node {node}");
    }
    assert_eq!(bank.world.coverage()["clock_behind"], 0);
    Ok(())
}

/// To nodes 3 and 4, which hold no replica, it looks as if their own counters had jumped.
#[test]
fn two_nodes_that_sleep_through_a_step_back_do_not_vouch_for_each_other() -> Result<(), Violation> {
    for phase in (0..100).step_by(10) {
        let mut bank = Bank::with_two_spare_nodes(None)?;
        bank.world.run_for(ms(3_000 + phase))?;
        for node in [3, 4] {
            bank.world.inject(Fault::Pause { node, length: ms(2_000) });
        }
        bank.world.run_for(ms(1_980))?;
        let paid = bank.insist(0, &bank.payment(1, 2))?;
        bank.world.inject(Fault::StepSources { offset: ms(-1_950), within: Span::ZERO });
        bank.world.run_for(ms(40))?;
        assert!(bank.insist(3, &read(1))? > paid, "phase {phase}");
    }
    Ok(())
}

/// Node 0 asks and hears while it is far ahead. In between it is right, and its witness is ahead alike.
#[test]
fn a_clock_that_is_wrong_before_and_after_its_witness_puts_no_future_time_in_a_log()
-> Result<(), Violation> {
    let mut bank = Bank::open(Shape::default(), None)?;
    let (payer, payee, by) = (bank.wallet_at(0), bank.wallet_at(1), ms(40_000));
    for (from, to, length) in [(vec![0], vec![1, 2], ms(100)), (vec![1, 2], vec![0], ms(200))] {
        bank.world.inject(Fault::Cut { cut: Cut { from, to, delays: true }, length });
    }
    bank.world.inject(Fault::Delusion { node: 0, by, length: ms(20) });
    bank.send(0, bank.payment(payer, payee));
    for (wait, node) in [(ms(90), 1), (ms(100), 0)] {
        bank.world.run_for(wait)?;
        bank.world.inject(Fault::Delusion { node, by, length: ms(20) });
    }
    bank.world.run_for(ms(3_000))?;
    assert!(matches!(bank.ask(2, bank.payment(payer, payee))?, Reply::Transfer(_)));
    Ok(())
}

#[test]
fn the_oracle_sees_a_wrong_order_although_every_clock_holds_its_masters_time()
-> Result<(), Violation> {
    let options = Options { without: Some("ceiling".parse().unwrap()), ..Options::default() };
    let mut world = World::new(Shape::default(), 1, options);
    world.run_for(ms(5_000))?;
    world.remove_safeguard(Floor);
    world.ask(Endpoint { node: 0, lane: 0 }, Request::Now);
    world.run_for(ms(100))?;
    world.inject(Fault::StepSources { offset: ms(-60_000), within: Span::ZERO });
    for master in 0..5 {
        world.inject(Fault::RestartMaster { region: 0, master, reboots: true });
    }
    world.run_for(ms(20_000))?;
    world.ask(Endpoint { node: 0, lane: 0 }, Request::Now);
    world.run_for(ms(100))?;
    assert_eq!(world.judge_timing().unwrap_err().check, Check::Ordered);
    Ok(())
}
