//! Nodes that start, wake or save nothing around a step serve at once, and in order.

use meridian_model::*;
use meridian_sim::{Cut, Fault, Loss, Shape, Violation, play_the_operator};
use meridian_time::Span;

use crate::bank::{Bank, ms, read, timestamp_of};

fn six_nodes() -> Result<Bank, Violation> {
    Bank::open(Shape { nodes: 6, groups: 6, ..Shape::default() }, None)
}

/// Nodes 0 and 4 sleep through a step back, and node 3 has lost its disk. The two wake while the rest
/// would serve the new line, and tell the old time until their masters answer.
#[test]
fn what_two_sleepers_say_on_waking_is_below_every_later_answer() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape { nodes: 5, replicas: 5, ..Shape::default() }, None)?;
    bank.world.inject(Fault::Crash { node: 3, loss: Loss::Everything, length: ms(700) });
    bank.part(&[0, 3, 4], &[1, 2], ms(4_700));
    for node in [0, 4] {
        bank.world.inject(Fault::Pause { node, length: ms(2_600) });
        bank.world.inject(Fault::SlowTime { node, lag: ms(100), length: ms(2_700) });
    }
    bank.step(ms(-2_700));
    bank.world.run_for(ms(2_600))?;
    let said = bank.insist(4, &Request::Now)?;
    let told = bank.insist(1, &Request::Now)?;
    assert!(told > said, "{} below", said - told);
    // Beside a lost disk, the replicas may need an operator's command.
    for _ in 0..10 {
        bank.world.run_for(ms(1_000))?;
        play_the_operator(&mut bank.world, &|_, _| false);
    }
    assert!(bank.insist(1, &read(3))? > told);
    bank.world.judge_timing()
}

/// Node 4 has stamped a `Now`, and sleeps with node 5 before the reply may leave. All sources step back meanwhile.
/// The two wake on the old line, far beyond what they have saved, open each other's gates, and restart.
/// After the longer sleep they wait for their masters instead, since they may have been written off.
#[test]
fn a_now_that_sleeps_at_the_gate_is_below_every_later_answer() -> Result<(), Violation> {
    for (sleep, is_answered) in [(ms(1_900), true), (ms(4_000), false)] {
        let shape = Shape { nodes: 6, groups: 6, clock_width: ms(15), ..Shape::default() };
        let mut bank = Bank::open(shape, None)?;
        bank.insist(4, &Request::Now)?;
        let call = bank.send(4, Request::Now);
        bank.world.run_for(ms(5))?;
        assert!(bank.world.calls()[call].reply().is_none());
        bank.part(&[0, 1, 2, 3], &[4, 5], sleep + ms(500));
        for node in [4, 5] {
            bank.world.inject(Fault::Pause { node, length: sleep });
            bank.world.inject(Fault::SlowTime { node, lag: ms(300), length: sleep + ms(300) });
            bank.world.inject(Fault::SlowDisk { node, length: sleep + ms(300) });
        }
        bank.step(ms(-2_000));
        bank.world.run_for(sleep + ms(200))?;
        let said = bank.world.calls()[call].reply().and_then(timestamp_of);
        assert_eq!(said.is_some(), is_answered);
        bank.restart([4, 5])?;
        let told = bank.insist(0, &Request::Now)?;
        assert!(Some(told) > said, "{} below", said.unwrap() - told);
        bank.world.judge_timing()?;
    }
    Ok(())
}

/// Nodes 4 and 5 are a majority of group 4. They sleep through a step forward, and wake cut off.
#[test]
fn two_nodes_that_sleep_through_a_step_forward_confirm_nothing_below_the_new_line()
-> Result<(), Violation> {
    for sleep in [ms(3_000), ms(60_000)] {
        let mut bank = six_nodes()?;
        bank.part(&[0, 1, 2, 3], &[4, 5], sleep + ms(2_000));
        for node in [4, 5] {
            bank.world.inject(Fault::Pause { node, length: sleep });
            bank.world.inject(Fault::SlowTime { node, lag: ms(300), length: sleep + ms(500) });
        }
        let wakes = bank.world.now() + sleep;
        bank.step(ms(2_000));
        bank.world.run_for(sleep - ms(500))?;
        let first = bank.try_for(ms(100), 0, &Request::Now)?;
        bank.world.run_for(wakes - bank.world.now())?;
        let second = bank.insist(4, &bank.payment_in(4))?;
        assert!(Some(second) > first, "{} below", first.unwrap() - second);
        assert!(first.is_some(), "the others wait for the sleepers");
        assert!(bank.insist(0, &bank.payment_in(0))? > second);
        bank.world.judge_timing()?;
    }
    Ok(())
}

/// Nodes 4 and 5 are cut off, and restart just after all sources have stepped forward and back.
#[test]
fn a_restart_after_a_brief_step_forward_confirms_no_transfer_below_an_earlier_one()
-> Result<(), Violation> {
    for phase in 0..20 {
        let mut bank = six_nodes()?;
        bank.world.run_for(ms(3_000 + phase * 37))?;
        let mut said = bank.insist(0, &bank.payment_in(0))?;
        bank.part(&[0, 1, 2, 3], &[4, 5], ms(60_000));
        bank.part(&[4], &[5], ms(700));
        bank.step(ms(4_000));
        bank.world.run_for(ms(485))?;
        let call = bank.send(0, bank.payment_in(0));
        bank.step(Span::ZERO);
        bank.world.run_for(ms(130))?;
        said = bank.world.calls()[call].reply().and_then(timestamp_of).unwrap_or(said);
        for node in [4, 5] {
            bank.world.inject(Fault::Kill { node, loss: Loss::Unsynced, length: ms(1) });
        }
        bank.world.run_for(ms(2))?;
        let payment = bank.payment_in(4);
        assert!(bank.insist_across_cut(4, &payment)? > said, "phase {phase}");
    }
    Ok(())
}

/// Nodes 0 and 3 were down, and know of no step. Node 0 is a replica, and the question to it is late.
/// It arrives while node 0 follows, or else when it leads again.
#[test]
fn a_replica_that_missed_a_step_serves_no_stale_strong_read() -> Result<(), Violation> {
    for late in [ms(3_500), ms(4_700)] {
        let mut bank = Bank::with_two_spare_nodes(None)?;
        assert_eq!(bank.world.topology().placement[0].wanted, [0, 1, 2]);
        for node in [0, 3] {
            bank.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: ms(5_000) });
        }
        bank.world.run_for(ms(4_900))?;
        let paid = bank.insist(1, &bank.payment(1, 2))?;
        bank.step(ms(-4_000));
        bank.part(&[1, 2, 4], &[3], ms(10_000));
        bank.part(&[1, 2, 4], &[0], ms(5_500));
        bank.world.run_for(ms(300))?;
        assert!(bank.last_time_told(3, ms(2_000))? > Some(paid));
        let cut = Cut { from: vec![3], to: vec![0], delays: true };
        bank.world.inject(Fault::Cut { cut, length: late });
        assert!(bank.insist(3, &read(1))? > paid);
    }
    Ok(())
}

/// Region 0's sources step by less than a round trip between regions, and region 1's only 3 s later.
#[test]
fn a_step_that_hides_in_the_round_trip_between_regions_is_waited_out() -> Result<(), Violation> {
    for by in [ms(30), ms(-30)] {
        let shape = Shape { regions: 2, nodes: 4, groups: 2, ..Shape::default() };
        let mut bank = Bank::open(Shape { wan_delay: ms(40), ..shape }, None)?;
        let nodes = &bank.world.topology().nodes;
        let fronts = [0, 1].map(|region| nodes.iter().position(|it| it.region == region).unwrap());
        let step = |region| Fault::StepMasters { region, masters: (0..5).collect(), offset: by };
        bank.world.inject(step(0));
        bank.world.inject(Fault::Later { after: ms(3_000), fault: Box::new(step(1)) });
        let end = bank.world.now() + ms(10_000);
        while bank.world.now() < end {
            for node in fronts {
                bank.ask(node as NodeId, Request::Now)?;
            }
            bank.world.run_for(ms(20))?;
        }
        bank.world.judge_timing()?;
        for node in fronts {
            assert!(bank.tells_the_time(node as NodeId)?, "node {node}");
        }
    }
    Ok(())
}

/// The disks of some nodes hang for 8 s. Then all nodes stop, time steps back, and those start first.
#[test]
fn nodes_whose_disks_hung_forget_no_time() -> Result<(), Violation> {
    for nodes in [5, 3] {
        let shape = Shape { nodes, replicas: nodes.into(), groups: 1, ..Shape::default() };
        let mut bank = Bank::open(shape, None)?;
        for node in [1, 2] {
            bank.world.inject(Fault::SlowDisk { node, length: ms(8_000) });
        }
        let mut said = bank.insist(1, &Request::Now)?;
        bank.world.run_for(ms(7_000))?;
        let last = bank.try_for(ms(100), 1, &Request::Now)?;
        said = last.unwrap_or(said);
        for node in 0..nodes {
            let length = if [1, 2].contains(&node) { ms(1_000) } else { ms(4_000) };
            bank.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length });
        }
        bank.step(ms(-5_000));
        bank.world.run_for(ms(1_001))?;
        let told = bank.insist(1, &Request::Now)?;
        assert!(told > said, "{nodes} nodes: {} below", said - told);
        assert!(last.is_some(), "{nodes} nodes");
    }
    Ok(())
}

/// Nodes 0 and 1 serve through a step forward while node 2 is down. Node 0 then dies for good, the processes of
/// the others restart, and the sources step back.
#[test]
fn a_step_forward_that_one_node_never_saw_lets_no_time_go_back() -> Result<(), Violation> {
    for phase in 0..10 {
        let mut bank = Bank::open(Shape::default(), None)?;
        bank.world.run_for(ms(phase * 23))?;
        bank.end_processes([2]);
        bank.step(ms(4_000));
        bank.world.run_for(ms(200))?;
        let said = bank.insist(0, &Request::Now)?;
        bank.kill([0]);
        bank.step(Span::ZERO);
        bank.restart_processes([1])?;
        bank.world.inject(Fault::Start { node: 2, loss: Loss::Unsynced });
        let told = bank.insist(1, &Request::Now)?;
        assert!(told > said, "phase {phase}: {} below", said - told);
    }
    Ok(())
}

/// Nodes 3 and 4 are cut off while all sources step forward and back. They restart just afterwards.
#[test]
fn a_restart_does_not_make_a_node_forget_a_higher_line() -> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    bank.insist(3, &Request::Now)?;
    let said = bank.insist(4, &Request::Now)?;
    bank.part(&[0, 1, 2], &[3, 4], ms(60_000));
    bank.part(&[3], &[4], ms(700));
    bank.world.inject(Fault::StepSources { offset: ms(800), within: Span::ZERO });
    bank.world.run_for(ms(485))?;
    let higher = bank.try_for(ms(1), 0, &Request::Now)?;
    let said = higher.unwrap_or(said);
    bank.world.inject(Fault::StepSources { offset: Span::ZERO, within: Span::ZERO });
    bank.world.run_for(ms(130))?;
    bank.restart([3, 4])?;
    let told = bank.insist_across_cut(3, &Request::Now)?;
    assert!(told > said, "{} below", said - told);
    Ok(())
}

#[test]
fn with_a_regions_nodes_lost_neither_a_step_nor_a_restart_stops_the_clocks() -> Result<(), Violation>
{
    for fault in ["step", "restart", "reboot"] {
        let mut bank = Bank::open(Shape { regions: 3, nodes: 6, ..Shape::default() }, None)?;
        let said = bank.insist(0, &bank.payment(1, 2))?;
        let nodes = (0..).zip(&bank.world.topology().nodes);
        let (lost, left): (Vec<_>, Vec<_>) = nodes.partition(|it| it.1.region == 2);
        let [lost, left] =
            [lost, left].map(|all| Vec::<NodeId>::from_iter(all.iter().map(|it| it.0)));
        bank.kill(lost.clone());
        match fault {
            "step" => bank.step(ms(-2_000)),
            "restart" => bank.restart_processes(left.clone())?,
            _ => {
                bank.restart(left.clone())?;
                bank.write_off(&lost)?;
            }
        }
        bank.world.run_for(ms(200))?;
        bank.assert_goes_on(left[0], Some(said));
    }
    Ok(())
}

/// Two of five nodes are gone, and with them the majority of the one group.
#[test]
fn with_no_majority_a_step_stops_no_clock() -> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    let said = bank.insist(0, &Request::Now)?;
    bank.kill([0, 1]);
    bank.step(ms(1_000));
    bank.assert_goes_on(3, Some(said));
    Ok(())
}

#[test]
fn a_reboot_beside_two_dead_machines_of_four_stops_no_clock() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape { nodes: 4, ..Shape::default() }, None)?;
    let said = bank.insist(0, &Request::Now)?;
    bank.kill([2, 3]);
    bank.restart([1])?;
    bank.assert_goes_on(0, Some(said));
    bank.world.run_for(ms(30_000))?;
    assert!(bank.tells_the_time(1)?);
    Ok(())
}

#[test]
fn a_large_cluster_serves_again_soon_after_a_step() -> Result<(), Violation> {
    let shape = Shape { nodes: 80, groups: 1, real_store: false, ..Shape::default() };
    let mut bank = Bank::open(shape, None)?;
    bank.kill([0]);
    bank.step(ms(1_000));
    bank.world.run_for(ms(1_500))?;
    for node in 1..80 {
        assert!(bank.tells_the_time(node)?, "node {node}");
    }
    bank.world.judge_timing()
}

/// Nodes 3 and 4 have been drained and still run. They sleep through a step, and wake cut off.
#[test]
fn retired_nodes_that_nobody_waits_for_do_not_serve_the_old_line() -> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    [3, 4].into_iter().for_each(|node| bank.world.inject(Fault::Retire { node }));
    bank.world.run_for(ms(3_000))?;
    bank.part(&[0, 1, 2], &[3, 4], ms(60_000));
    for node in [3, 4] {
        bank.insist(node, &Request::Now)?;
        bank.world.inject(Fault::SlowTime { node, lag: ms(2_000), length: ms(4_000) });
    }
    [3, 4].into_iter().for_each(|node| bank.world.inject(Fault::Pause { node, length: ms(1_000) }));
    bank.step(ms(5_000));
    bank.world.run_for(ms(900))?;
    let said = bank.try_for(ms(50), 0, &Request::Now)?.expect("the others need not wait");
    assert!(bank.insist_across_cut(3, &Request::Now)? > said);
    Ok(())
}

/// Node 0 alone still serves, and the other machines have lost their disks. Node 1 is on node 0's machine.
#[test]
fn an_empty_node_serves_beside_two_other_empty_ones() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape { nodes: 4, on_one_machine: 2, ..Shape::default() }, None)?;
    let said = bank.insist(0, &Request::Now)?;
    bank.kill(1..4);
    bank.start_empty(2..4);
    bank.world.run_for(ms(6_000))?;
    bank.start_empty([1]);
    bank.world.run_for(ms(10))?;
    assert!(bank.try_for(ms(5_000), 1, &Request::Now)? > Some(said), "the wait never ends");
    Ok(())
}
