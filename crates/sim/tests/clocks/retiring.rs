//! No clock waits for a drained node at a later power cut or step, whether or not that was silent.

use meridian_model::*;
use meridian_sim::{Fault, Loss, Shape, Violation};
use meridian_time::Timestamp;

use crate::bank::{Bank, ms, read};

fn active(bank: &Bank) -> Vec<NodeId> {
    let nodes = (0..).zip(&bank.world.topology().nodes);
    nodes.filter(|it| !it.1.retired).map(|it| it.0).collect()
}

/// As the commands do, it hands the file to all at once. The old nodes are switched off when every group is in place.
fn retire(bank: &mut Bank, nodes: &[NodeId], is_replaced: bool) -> Result<(), Violation> {
    for &node in nodes {
        if is_replaced {
            let region = bank.world.topology().nodes[usize::from(node)].region;
            bank.world.inject(Fault::AddNode { region: region as _ });
        }
        bank.world.inject(Fault::Retire { node });
    }
    bank.world.node_ids().for_each(|node| bank.world.inject(Fault::CopyFile { node }));
    for _ in 0..1_200 {
        bank.world.run_for(ms(50))?;
        let has_moved = |&node: &NodeId| bank.world.replicas_on(node).is_empty();
        if nodes.iter().all(has_moved) {
            break;
        }
    }
    bank.kill(nodes.iter().copied());
    bank.world.run_for(ms(5_000))
}

fn needs_no_operator(mut bank: Bank) -> Result<(), Violation> {
    let nodes = active(&bank);
    bank.step(ms(-1_000));
    bank.world.run_for(ms(25_000))?;
    for &node in &nodes {
        assert!(bank.tells_the_time(node)?, "node {node}, after a step");
    }
    bank.restart(nodes.iter().copied())?;
    assert!(bank.try_for(ms(25_000), nodes[0], &Request::Now)?.is_some(), "after a power cut");
    Ok(())
}

fn open(regions: u16, nodes: u16) -> Result<Bank, Violation> {
    Bank::open(Shape { regions, nodes, lanes: 2, ..Shape::default() }, None)
}

#[test]
fn clocks_wait_for_no_retired_node_after_all_nodes_are_replaced() -> Result<(), Violation> {
    for at_once in 1..=3 {
        let mut bank = open(1, 3)?;
        [0, 1, 2].chunks(at_once).try_for_each(|nodes| retire(&mut bank, nodes, true))?;
        needs_no_operator(bank)?;
    }
    Ok(())
}

#[test]
fn clocks_wait_for_no_retired_node_after_half_of_the_nodes_are_drained() -> Result<(), Violation> {
    let mut bank = open(1, 6)?;
    retire(&mut bank, &[0, 1, 2], false)?;
    needs_no_operator(bank)
}

#[test]
fn clocks_wait_for_no_retired_node_after_dead_nodes_are_replaced_in_turn() -> Result<(), Violation>
{
    for restarts in [false, true] {
        let mut bank = open(1, 3)?;
        for node in 0..3 {
            bank.kill([node]);
            retire(&mut bank, &[node], true)?;
            bank.world.run_for(ms(10_000))?;
            bank.restart_processes(active(&bank).into_iter().filter(|_| restarts))?;
            bank.world.run_for(ms(3_000))?;
        }
        needs_no_operator(bank)?;
    }
    Ok(())
}

#[test]
fn clocks_do_not_wait_for_a_node_that_was_replaced_while_another_was_down() -> Result<(), Violation>
{
    for (is_dead, loss) in
        [(false, Loss::Unsynced), (true, Loss::Unsynced), (true, Loss::Everything)]
    {
        let mut bank = Bank::open(Shape { nodes: 5, lanes: 2, ..Shape::default() }, None)?;
        bank.end_processes([1]);
        bank.kill([0].into_iter().filter(|_| is_dead));
        retire(&mut bank, &[0], true)?;
        bank.restart_processes(2..6)?;
        bank.world.run_for(ms(3_000))?;
        bank.world.inject(Fault::Start { node: 1, loss });
        bank.world.run_for(ms(25_000))?;
        needs_no_operator(bank)?;
    }
    Ok(())
}

#[test]
fn clocks_do_not_wait_for_a_lost_region_that_was_drained() -> Result<(), Violation> {
    for (regions, lost) in [(3, &[2, 5][..]), (2, &[1, 3, 5])] {
        let mut bank = open(regions, 6)?;
        bank.kill(lost.iter().copied());
        if regions == 2 {
            bank.write_off(lost)?;
        }
        bank.world.run_for(ms(10_000))?;
        retire(&mut bank, lost, true)?;
        bank.world.run_for(ms(15_000))?;
        needs_no_operator(bank)?;
    }
    Ok(())
}

/// In the end no disk is left that was there when the first two were drained.
#[test]
fn empty_and_old_disks_wait_for_no_drained_node() -> Result<(), Violation> {
    let mut bank = open(1, 5)?;
    bank.world.inject(Fault::BackUp { node: 2 });
    retire(&mut bank, &[0, 1], false)?;
    for (node, loss) in [(2, Loss::SinceBackup), (3, Loss::Everything), (4, Loss::Everything)] {
        bank.world.inject(Fault::Crash { node, loss, length: ms(1) });
        bank.world.run_for(ms(15_000))?;
    }
    retire(&mut bank, &[2, 3, 4], true)?;
    needs_no_operator(bank)
}

#[test]
fn clocks_do_not_wait_for_the_drained_voters_of_a_large_cluster() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape { nodes: 68, groups: 2, ..Shape::default() }, None)?;
    for _ in 0..2 {
        let first = bank.world.topology().placement[0].wanted.to_vec();
        retire(&mut bank, &first, false)?;
    }
    needs_no_operator(bank)
}

/// They hold no replica, so every group is in place at once.
#[test]
fn idle_nodes_may_be_switched_off_as_soon_as_they_are_drained() -> Result<(), Violation> {
    for (lag, stays) in [(5, 20), (5, 2_000), (1_500, 2_000)] {
        let shape = Shape { nodes: 6, groups: 1, ..Shape::default() };
        let mut bank = Bank::open(shape, None)?;
        (3..6).for_each(|node| bank.world.inject(Fault::StaleFile { node, length: ms(600_000) }));
        (3..6).for_each(|node| bank.world.inject(Fault::Retire { node }));
        for (nodes, wait) in [(0..3, lag), (3..6, stays)] {
            nodes.for_each(|node| bank.world.inject(Fault::CopyFile { node }));
            bank.world.run_for(ms(wait))?;
        }
        bank.kill(3..6);
        bank.world.run_for(ms(10_000))?;
        bank.restart(0..3)?;
        let told = bank.try_for(ms(3_000), 0, &Request::Now)?;
        assert!(told.is_some(), "{lag} ms late, for {stays} ms");
    }
    Ok(())
}

/// Two of four machines die together and are replaced, and no group needs a write-off. Long after, all sources step back.
fn after_a_step_since_two_were_replaced() -> Result<(Bank, Timestamp), Violation> {
    let mut bank = Bank::open(Shape { nodes: 4, groups: 1, lanes: 2, ..Shape::default() }, None)?;
    bank.kill(DEAD);
    retire(&mut bank, &DEAD, true)?;
    bank.world.run_for(ms(30_000))?;
    assert_eq!(bank.world.unsettled(), None);
    let paid = bank.insist(0, &bank.payment(1, 2))?;
    bank.step(ms(-1_000));
    bank.world.run_for(ms(2_000))?;
    Ok((bank, paid))
}

const DEAD: [NodeId; 2] = [2, 3];

#[test]
fn neither_a_step_nor_a_restart_of_all_waits_for_two_replaced_machines() -> Result<(), Violation> {
    let (mut bank, paid) = after_a_step_since_two_were_replaced()?;
    bank.assert_goes_on(0, Some(paid));
    bank.restart_processes([0, 1, 4, 5])?;
    bank.assert_goes_on(0, Some(paid));
    Ok(())
}

/// They hear no master from just before the step.
#[test]
fn two_replaced_machines_that_serve_on_tell_no_time_out_of_order() -> Result<(), Violation> {
    for step in [-5_000, 100_000] {
        let shape = Shape { nodes: 4, groups: 1, ..Shape::default() };
        let (mut bank, long) = (Bank::open(shape, None)?, ms(600_000));
        DEAD.into_iter()
            .for_each(|node| bank.world.inject(Fault::StaleFile { node, length: long }));
        for node in DEAD {
            bank.world.inject(Fault::AddNode { region: 0 });
            bank.world.inject(Fault::Retire { node });
        }
        bank.part(&[0, 1, 4, 5], &DEAD, long);
        bank.world.run_for(ms(30_000))?;
        for node in DEAD {
            bank.world.inject(Fault::SlowTime { node, lag: long * -1, length: long });
        }
        bank.step(ms(step));
        let (end, mut told) = (bank.world.now() + ms(70_000), vec![]);
        while bank.world.now() < end {
            for node in [2, 0] {
                told.extend(bank.try_for(ms(1), node, &Request::Now)?.map(|it| (it, node)));
            }
            bank.world.run_for(ms(200))?;
        }
        assert!(told.is_sorted(), "{step}");
        assert_eq!((told[0].1, told[told.len() - 1].1), (2, 0), "{step}");
    }
    Ok(())
}

#[test]
fn payments_go_on_after_a_step_since_two_machines_were_replaced() -> Result<(), Violation> {
    let (mut bank, paid) = after_a_step_since_two_were_replaced()?;
    assert!(bank.try_for(ms(1_000), 0, &Request::Now)? > Some(paid));
    bank.insist(0, &bank.payment(2, 3))?;
    (1..=30).try_for_each(|wallet| bank.insist(1, &read(wallet)).map(drop))?;
    // The followers' books are compared too, and they hear of the last commit by a heartbeat.
    bank.world.run_for(ms(200))?;
    bank.world.judge()
}

/// When they hear their masters again there is no step to see.
#[test]
fn retired_nodes_that_miss_a_step_and_its_undoing_tell_no_earlier_time() -> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    [3, 4].into_iter().for_each(|node| bank.world.inject(Fault::Retire { node }));
    bank.world.run_for(ms(5_000))?;
    bank.insist(3, &Request::Now)?;
    for _ in 0..8 {
        for node in [3, 4] {
            bank.world.inject(Fault::SlowTime { node, lag: ms(-20_000), length: ms(650) });
        }
        bank.part(&[0, 1, 2], &[3, 4], ms(1_500));
        bank.step(ms(3_000));
        bank.world.run_for(ms(300))?;
        let said = bank.insist(0, &Request::Now)?;
        bank.step(ms(0));
        assert!(bank.insist(3, &Request::Now)? > said);
        bank.world.run_for(ms(8_100))?;
    }
    bank.world.judge_timing()
}

#[test]
fn retired_nodes_whose_successors_never_started_outlast_silent_masters() -> Result<(), Violation> {
    let mut bank = open(1, 3)?;
    (0..3).for_each(|_| bank.world.inject(Fault::AddNode { region: 0 }));
    bank.kill(3..6);
    (0..3).for_each(|node| bank.world.inject(Fault::Retire { node }));
    bank.world.run_for(ms(5_000))?;
    for node in 0..3 {
        bank.world.inject(Fault::SlowTime { node, lag: ms(-20_000), length: ms(1_000) });
    }
    bank.world.run_for(ms(2_000))?;
    for node in 0..3 {
        assert!(matches!(bank.ask(node, read(1))?, Reply::Balances { .. }), "node {node}");
    }
    Ok(())
}

#[test]
fn restarts_just_after_a_replacement_stop_no_clock() {
    let mut bank = Bank::open(Shape::default(), None).unwrap();
    bank.kill([2]);
    bank.world.inject(Fault::AddNode { region: 0 });
    bank.world.inject(Fault::Retire { node: 2 });
    for node in 0..2 {
        bank.world.run_for(ms(100)).unwrap();
        bank.restart_processes([node]).unwrap();
    }
    let told = bank.try_for(ms(3_000), 0, &Request::Now).unwrap();
    assert!(told.is_some(), "the clocks wait for the retired node");
}

/// The successor and a drained node are half of a group by the file that they keep.
#[test]
fn a_successor_with_an_old_file_tells_no_time_that_is_forgotten() -> Result<(), Violation> {
    let shape = Shape { nodes: 5, groups: 6, ..Shape::default() };
    let (mut bank, successor) = (Bank::open(shape, None)?, 5);
    bank.world.inject(Fault::AddNode { region: 0 });
    bank.part(&[successor], &[0, 1, 2, 3, 4], ms(10_000));
    bank.world.run_for(ms(5_000))?;
    let mut groups = bank.world.topology().placement.iter().map(|it| &it.wanted);
    let drained = *groups.find(|it| it.contains(&successor)).unwrap().iter().min().unwrap();
    let rest = Vec::from_iter((0..successor).filter(|&it| it != drained));
    for node in [successor, drained] {
        bank.world.inject(Fault::StaleFile { node, length: ms(90_000) });
    }
    bank.world.inject(Fault::Retire { node: drained });
    bank.world.run_for(ms(8_000))?;
    bank.end_processes(rest.clone());
    bank.world.run_for(ms(79_000))?;
    let said = bank.try_for(ms(1_000), drained, &Request::Now)?;
    bank.kill([successor, drained]);
    bank.step(ms(-70_000));
    rest.iter().for_each(|&node| bank.world.inject(Fault::Start { node, loss: Loss::Unsynced }));
    bank.world.run_for(ms(10))?;
    let told = bank.try_for(ms(3_000), rest[0], &Request::Now)?;
    assert!(told > said, "time goes back: {told:?} after {said:?}");
    Ok(())
}

#[test]
fn a_drain_before_the_successors_start_stops_no_clock_beside_a_silent_node() {
    let mut bank = crate::isolated_minority::before_the_successors(1).unwrap();
    bank.insist(0, &Request::Now).unwrap();
    bank.kill([2]);
    bank.world.run_for(ms(5_000)).unwrap();
    let told = bank.try_for(ms(3_000), 0, &Request::Now).unwrap();
    assert!(told.is_some(), "the clocks wait for the successors");
}

#[test]
fn restarts_between_an_addition_and_a_drain_stop_no_clock() {
    let mut bank = Bank::open(Shape::default(), None).unwrap();
    bank.kill([2]);
    bank.world.inject(Fault::AddNode { region: 0 });
    bank.part(&[3], &[0, 1], ms(6_000));
    bank.world.run_for(ms(5_900)).unwrap();
    bank.world.inject(Fault::Retire { node: 2 });
    bank.restart_processes(0..2).unwrap();
    let told = bank.try_for(ms(3_000), 0, &Request::Now).unwrap();
    assert!(told.is_some(), "the clocks wait for the retired node");
}
