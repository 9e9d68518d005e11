//! After a step back no node answers from below what was said, however little it knows of that.

use meridian_model::*;
use meridian_sim::{Cut, Fault, Loss, Shape, Violation};
use meridian_time::Span;

use crate::bank::{Bank, ms, read};

/// A little less than a sample's life.
const HOLDOVER_MS: i64 = 9_000;

/// Nodes 3 and 4 read old history. Their answers come ever later, but each has a newer time.
#[test]
fn nodes_behind_a_growing_queue_do_not_take_its_time_for_the_newest() -> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    let at = ReadAt::Timestamp(bank.insist(0, &read(1))?);
    bank.world.run_for(ms(1_000))?;
    for lag in 1..=1_500 {
        let cut = Cut { from: vec![0, 1, 2], to: vec![3, 4], delays: true };
        bank.world.inject(Fault::Cut { cut, length: ms(lag) });
        for node in [3, 4] {
            bank.send(node, Request::Balances { wallets: [1].into_iter().collect(), at });
        }
        bank.world.run_for(ms(5))?;
    }
    let said = bank.insist(0, &Request::Now)?;
    let cut = Cut { from: vec![0, 1, 2], to: vec![3, 4], delays: true };
    bank.world.inject(Fault::Cut { cut, length: ms(1_500) });
    bank.world.inject(Fault::StepSources { offset: ms(-700), within: Span::ZERO });
    bank.world.run_for(ms(550))?;
    let told = bank.insist(3, &Request::Now)?;
    assert!(told > said, "{} below", said - told);
    Ok(())
}

/// Nodes 3 and 4 hold no replica. They lose touch with all others shortly before a step back, and
/// later find only each other.
#[test]
fn nodes_that_lose_touch_just_before_a_step_back_wait_for_all_that_others_may_have_said()
-> Result<(), Violation> {
    let troubles: [fn(NodeId) -> Fault; 3] = [
        |node| {
            let cut = Cut { from: vec![node], to: vec![3, 4], delays: false };
            Fault::Cut { cut, length: ms(1_500) }
        },
        |node| Fault::Pause { node, length: ms(700) },
        |node| Fault::Crash { node, loss: Loss::Unsynced, length: ms(1_500) },
    ];
    for (trouble, phase) in troubles.into_iter().flat_map(|it| [(it, 0), (it, 70), (it, 140)]) {
        let mut bank = Bank::with_two_spare_nodes(None)?;
        bank.world.run_for(ms(3_000 + phase))?;
        bank.part(&[0, 1, 2], &[3, 4], ms(10_000));
        [3, 4].into_iter().for_each(|node| bank.world.inject(trouble(node)));
        bank.world.run_for(ms(490))?;
        let above = bank.rise_across_step(ms(-3_000), ms(1_100))?;
        assert!(above > ms(400), "{:?}, {phase}: {above}", trouble(3));
    }
    Ok(())
}

/// Nodes 3 and 4 have long been down. They hear only from node 2, which lost touch before the step.
#[test]
fn an_old_proof_from_a_peer_is_not_taken_for_a_new_one() -> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    for node in [3, 4] {
        bank.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: ms(6_000) });
    }
    bank.world.run_for(ms(4_500))?;
    bank.part(&[0, 1], &[2, 3, 4], ms(10_000));
    bank.world.run_for(ms(490))?;
    let above = bank.rise_across_step(ms(-3_000), ms(1_100))?;
    assert!(above > ms(400), "{above}");
    Ok(())
}

/// As above, but the counters of nodes 3 and 4 cannot say how old node 2's proof is.
fn hear_only_a_peer_that_lost_touch(away: fn(NodeId) -> Fault, step: Span, alone_for: Span) {
    let tell = || {
        let mut bank = Bank::with_two_spare_nodes(None)?;
        bank.part(&[3, 4], &[0, 1, 2], alone_for);
        [3, 4].into_iter().for_each(|node| bank.world.inject(away(node)));
        bank.world.run_for(ms(4_500))?;
        bank.part(&[0, 1], &[2, 3, 4], ms(60_000));
        bank.world.run_for(ms(490))?;
        bank.rise_across_step(step, alone_for - ms(4_000))
    };
    let above = tell().unwrap();
    assert!(above > ms(400), "{above}");
}

#[test]
fn nodes_without_their_disks_learn_how_old_a_peers_proof_is() {
    let away = |node| Fault::Crash { node, loss: Loss::Everything, length: ms(6_000) };
    hear_only_a_peer_that_lost_touch(away, ms(-3_000), ms(5_900));
}

#[test]
fn nodes_that_slept_for_long_learn_how_old_a_peers_proof_is() {
    let away = |node| Fault::Pause { node, length: ms(6_000) };
    hear_only_a_peer_that_lost_touch(away, ms(-3_000), ms(5_900));
}

#[test]
fn nodes_that_already_wait_for_an_older_proof_learn_how_old_a_newer_one_is() {
    let away = |node| Fault::Crash { node, loss: Loss::Unsynced, length: ms(6_000) };
    hear_only_a_peer_that_lost_touch(away, ms(-10_000), ms(7_000));
}

/// Nodes 3 and 4 hear the others just before the step, but only while their own clocks are starting.
#[test]
fn a_node_whose_clock_refuses_still_learns_how_far_time_has_come() -> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    for node in [3, 4] {
        bank.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: ms(6_000) });
    }
    bank.world.run_for(ms(6_350))?;
    bank.part(&[0, 1, 2], &[3, 4], ms(60_000));
    let above = bank.rise_across_step(ms(-3_000), ms(1_100))?;
    assert!(above > ms(400), "{above}");
    Ok(())
}

/// Nodes 4 and 5 are a majority of one group. They fall asleep shortly before a step back, and wake
/// to find only each other and node 3, whose proof is no newer than theirs.
#[test]
fn nodes_that_sleep_for_long_confirm_no_transfer_below_an_earlier_one() -> Result<(), Violation> {
    for (phase, within) in (0..200).step_by(20).flat_map(|it| [(it, 0), (it, 250)]) {
        let mut bank = Bank::open(Shape { nodes: 6, groups: 6, ..Shape::default() }, None)?;
        bank.world.run_for(ms(3_000 + phase))?;
        bank.part(&[0, 1, 2], &[3, 4, 5], ms(60_000));
        for node in [4, 5] {
            bank.world.inject(Fault::Pause { node, length: ms(2_000) });
        }
        bank.world.run_for(ms(480))?;
        let mut said = bank.insist(0, &bank.payment_in(0))?;
        bank.world.inject(Fault::StepSources { offset: ms(-3_000), within: ms(within) });
        for _ in 0..40 {
            bank.send(0, bank.payment_in(0));
            bank.world.run_for(ms(10))?;
        }
        for call in bank.world.calls() {
            if let Some(Reply::Transfer(outcome)) = call.reply() {
                said = said.max(outcome.timestamp);
            }
        }
        bank.world.run_for(ms(2_000))?;
        let told = bank.insist_across_cut(4, &bank.payment_in(4))?;
        assert!(told > said, "{phase}, {within}: {} below", said - told);
        bank.world.judge_timing()?;
    }
    Ok(())
}

/// As above, but every master lies by as much, which is beyond the assumptions. Only the sleepers' counters show it.
#[test]
fn masters_that_all_lie_alike_let_no_sleepers_stamp_too_low() -> Result<(), Violation> {
    for (pause, lie) in [(10_000, 7_000), (10_000, 1_000), (4_000, 2_000), (30_000, 25_000)] {
        let mut bank = Bank::open(Shape { nodes: 6, groups: 6, ..Shape::default() }, None)?;
        bank.world.run_for(ms(3_000))?;
        bank.part(&[0, 1, 2, 3], &[4, 5], ms(120_000));
        for node in [4, 5] {
            bank.world.inject(Fault::Pause { node, length: ms(pause) });
        }
        bank.world.run_for(ms(pause - 500))?;
        let said = bank.insist(0, &bank.payment_in(0))?;
        // This changes no clock. It only keeps the world from objecting to their readings first.
        bank.step_all_back(Span::ZERO);
        let fault = Some(meridian_clock::Fault::Lie(meridian_clock::Lie::Offset(ms(-lie))));
        for master in 0..5 {
            bank.world.inject(Fault::Master { region: 0, master, fault, length: ms(20_000) });
        }
        bank.world.run_for(ms(600))?;
        let told = bank.try_for(ms(20_000), 4, &bank.payment_in(4))?;
        assert!(told.is_none_or(|it| it > said), "{told:?} is below what was confirmed at {said}");
        bank.world.run_for(ms(20_000))?;
        for node in [0, 4] {
            assert!(
                bank.insist(node, &bank.payment_in(node.into()))? > said,
                "once the lie has ended"
            );
        }
    }
    Ok(())
}

/// To each of them it looks as if the masters had gone back. One right clock shows otherwise, and so does a majority.
#[test]
fn counters_that_jump_ahead_together_do_not_wait_for_that_time() -> Result<(), Violation> {
    for (nodes, jumpers) in [(6, 2), (6, 6), (24, 24)] {
        let mut bank = Bank::open(Shape { nodes, groups: 1, ..Shape::default() }, None)?;
        bank.world.run_for(ms(3_000))?;
        bank.step_all_back(Span::ZERO);
        for node in 0..jumpers {
            // So that no two prove that time past before their masters correct them.
            bank.world.inject(Fault::Pause { node, length: ms(300) });
        }
        bank.world.run_for(ms(100))?;
        (0..jumpers).for_each(|node| bank.world.inject(Fault::Jump { node, by: ms(3_600_000) }));
        bank.world.run_for(ms(1_000))?;
        for node in 0..nodes {
            assert!(bank.tells_the_time(node)?, "node {node} of {nodes}");
        }
    }
    Ok(())
}

/// The nodes sleep for a moment, in which their counters jump ahead. It returns as they wake.
fn jump_ahead(bank: &mut Bank, nodes: &[NodeId], by: Span) -> Result<(), Violation> {
    bank.step_all_back(Span::ZERO);
    nodes.iter().for_each(|&node| bank.world.inject(Fault::Pause { node, length: ms(100) }));
    bank.world.run_for(ms(50))?;
    nodes.iter().for_each(|&node| bank.world.inject(Fault::Jump { node, by }));
    bank.world.run_for(ms(50))
}

const HOUR: Span = Span::from_secs(3_600);

#[test]
fn a_clock_that_has_jumped_ahead_serves_again_without_a_frame() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape::default(), None)?;
    bank.part(&[0], &[1, 2], ms(60_000));
    jump_ahead(&mut bank, &[0], HOUR)?;
    bank.world.run_for(ms(2_000))?;
    let reply = bank.ask(0, Request::Now)?;
    assert_eq!(reply, Reply::Failed(Refusal::NoWitness.into()), "it lacks only a witness");
    Ok(())
}

/// Node 1 is the only witness, and more than a poll away. So it has the time again when the question comes.
#[test]
fn a_witness_whose_counter_has_jumped_ahead_answers_the_first_question() -> Result<(), Violation> {
    let wait_after_a_jump = |by| {
        let shape = Shape { regions: 3, groups: 3, wan_delay: ms(140), ..Shape::default() };
        let mut bank = Bank::open(shape, None)?;
        bank.kill([2]);
        bank.world.run_for(ms(5_000))?;
        bank.insist(0, &Request::Now)?;
        jump_ahead(&mut bank, &[1], by)?;
        let asked = bank.world.now();
        bank.insist(0, &Request::Now)?;
        Ok(bank.world.now() - asked)
    };
    let [usual, wait] = [wait_after_a_jump(Span::ZERO)?, wait_after_a_jump(HOUR)?];
    assert!(wait < usual + ms(50), "{wait} after a jump, and else {usual}");
    Ok(())
}

/// They see just what the sleepers see in `masters_that_all_lie_alike_let_no_sleepers_stamp_too_low`.
#[test]
#[should_panic(expected = "they wait for another machine")]
fn known_bug_two_counters_that_jump_ahead_in_a_cut_off_minority_stop_it() {
    let mut bank = Bank::open(Shape { nodes: 6, groups: 6, ..Shape::default() }, None).unwrap();
    bank.part(&[0, 1, 2, 3], &[4, 5], ms(120_000));
    bank.world.run_for(ms(3_000)).unwrap();
    bank.insist(4, &Request::Now).unwrap();
    jump_ahead(&mut bank, &[4, 5], HOUR).unwrap();
    let told = bank.try_for(ms(5_000), 4, &Request::Now).unwrap();
    assert!(told.is_some(), "they wait for another machine");
}

/// Node 0 has no good time and a fast counter. Node 1 pauses briefly, and node 2 has no fault at all.
#[test]
fn one_wrong_counter_does_not_prolong_a_short_pause_of_another_node() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape { nodes: 3, groups: 1, ..Shape::default() }, None)?;
    bank.world.inject(Fault::SlowTime { node: 0, lag: ms(500), length: ms(600_000) });
    bank.world.run_for(ms(2_000))?;
    bank.world.inject(Fault::Drift { node: 0, ppb: 900_000_000, length: ms(600_000) });
    for round in 0..40 {
        bank.world.run_for(ms(3_000 + round * 13))?;
        let before = bank.insist(2, &Request::Now)?;
        bank.world.inject(Fault::Pause { node: 1, length: ms(400) });
        bank.world.run_for(ms(450))?;
        let waited = bank.insist(2, &Request::Now)? - before;
        assert!(waited < ms(1_000), "{round}: {waited}");
    }
    Ok(())
}

/// Nodes 3 and 4 have lost their disks. They hear only from node 2, which slept through the step.
#[test]
fn a_peer_that_slept_for_long_says_how_old_its_proof_may_be() -> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    for node in [3, 4] {
        bank.world.inject(Fault::Crash { node, loss: Loss::Everything, length: ms(5_500) });
    }
    bank.world.run_for(ms(4_500))?;
    bank.part(&[0, 1], &[2, 3, 4], ms(60_000));
    bank.world.inject(Fault::Pause { node: 2, length: ms(2_000) });
    bank.world.run_for(ms(490))?;
    let above = bank.rise_across_step(ms(-3_000), ms(2_300))?;
    assert!(above > ms(400), "{above}");
    Ok(())
}

/// To node 3 it looks as if its own counter had jumped, and node 4 sees nothing at all.
#[test]
fn a_sleeper_does_not_take_the_word_of_a_machine_that_was_frozen_for_as_long_as_the_step()
-> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    bank.world.run_for(ms(3_000))?;
    bank.part(&[0, 1, 2], &[3, 4], ms(60_000));
    bank.world.inject(Fault::Pause { node: 3, length: ms(2_000) });
    bank.world.inject(Fault::Freeze { node: 4, length: ms(2_000) });
    bank.world.run_for(ms(490))?;
    let above = bank.rise_across_step(ms(-2_000), ms(1_520))?;
    assert!(above > ms(400), "{above}");
    Ok(())
}

/// The sources step back, and node 4, the payee's leader, has stood still for as long.
#[test]
fn a_stamp_does_not_rest_only_on_a_participant_that_missed_a_step() -> Result<(), Violation> {
    [false, true].into_iter().try_for_each(pay_a_blind_participant)
}

/// Among so many machines a transfer is hasty only if it does without a third clock.
fn six_machines(third_clock: bool) -> Result<Bank, Violation> {
    let mut bank = Bank::open(Shape { nodes: 6, groups: 6, ..Shape::default() }, None)?;
    if !third_clock {
        bank.world.remove_safeguard(meridian_engine::Safeguard::ThirdClock);
    }
    Ok(bank)
}

fn pay_a_blind_participant(third_clock: bool) -> Result<(), Violation> {
    let mut bank = six_machines(third_clock)?;
    let payment = bank.payment(bank.wallet_at(3), bank.wallet_at(4));
    let cut = Cut { from: vec![0, 1, 2], to: vec![3, 4, 5], delays: true };
    bank.world.inject(Fault::Cut { cut, length: ms(30) });
    bank.insist(3, &Request::Now)?;
    bank.world.inject(Fault::Stall { node: 4, length: ms(12) });
    bank.world.run_for(ms(11))?;
    let said = bank.insist(0, &Request::Now)?;
    bank.step(ms(-12));
    let told = bank.insist(3, &payment)?;
    assert!(told > said, "{} below", said - told);
    assert_eq!(bank.world.coverage()["hasty"], u64::from(!third_clock));
    Ok(())
}

/// Its masters take up to 125 ms to correct it.
#[test]
fn a_far_jump_of_one_counter_costs_under_300_ms() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape::default(), None)?;
    for by in [1_000, 5_000, 40_000, 3_600_000, -1_000, -3_600_000] {
        bank.world.run_for(ms(3_000))?;
        let jumped = bank.world.now();
        bank.world.inject(Fault::Jump { node: 1, by: ms(by) });
        bank.world.run_for(ms(1))?;
        for node in [0, 2, 1] {
            bank.insist(node, &bank.payment(1, 2))?;
        }
        let waited = bank.world.now() - jumped;
        assert!(waited < ms(300), "{by}: {waited}");
    }
    bank.world.judge_timing()
}

#[test]
fn masters_that_are_slow_to_reach_cause_no_refusal_while_the_last_agreement_serves()
-> Result<(), Violation> {
    for lag in [19, 30, -30, 300, 1_000] {
        let mut bank = Bank::open(Shape::default(), None)?;
        let refusing = bank.world.coverage()["turns with a refusing clock"];
        for node in 0..3 {
            bank.world.inject(Fault::SlowTime { node, lag: ms(lag), length: ms(HOLDOVER_MS) });
        }
        bank.world.run_for(ms(HOLDOVER_MS - 100))?;
        assert!(bank.tells_the_time(0)?, "{lag}");
        bank.world.run_for(ms(2_000))?;
        assert_eq!(bank.world.coverage()["turns with a refusing clock"], refusing, "{lag}");
    }
    Ok(())
}

#[test]
fn a_counter_that_has_jumped_serves_again_beside_a_late_link() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape::default(), None)?;
    let cut = Cut { from: vec![0], to: vec![1], delays: true };
    bank.world.inject(Fault::Cut { cut, length: ms(550) });
    bank.world.inject(Fault::Jump { node: 0, by: ms(40_000) });
    bank.world.run_for(ms(200))?;
    assert!(bank.tells_the_time(0)?);
    bank.world.judge_timing()
}

/// Nodes 4 and 5 have long been down, and are blind. Node 3 knows how far time had come shortly before
/// the step, and sees its clock below that. It meets the two when their clocks have passed its proof.
#[test]
fn machines_that_missed_a_step_do_not_outvote_one_that_saw_it() {
    let rise = |away: Fault, after: Span| {
        let mut bank = Bank::open(Shape { nodes: 6, groups: 1, ..Shape::default() }, None)?;
        for node in [4, 5] {
            bank.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: ms(7_500) });
        }
        bank.world.inject(Fault::Later { after, fault: Box::new(away) });
        bank.part(&[0, 1, 2], &[4, 5], ms(60_000));
        bank.part(&[3], &[4, 5], ms(9_380));
        bank.world.run_for(ms(6_380))?;
        bank.part(&[0, 1, 2], &[3], ms(60_000));
        bank.world.run_for(ms(450))?;
        bank.rise_across_step(ms(-3_000), ms(2_550))
    };
    let crash = |loss| Fault::Crash { node: 3, loss, length: ms(6_000) };
    let rises = [
        rise(crash(Loss::Unsynced), Span::ZERO),
        rise(crash(Loss::Everything), Span::ZERO),
        rise(Fault::Pause { node: 3, length: ms(2_000) }, ms(6_380)),
    ];
    assert!(rises.iter().all(|it| it.as_ref().is_ok_and(|&it| it > ms(400))), "{rises:#?}");
}

/// Node 3 takes the word of blind nodes 4 and 5, and only then sees its clock far below node 0's proof.
#[test]
fn a_node_that_was_outvoted_and_then_sees_the_step_is_not_outvoted_again() {
    let rise = |away: Fault| {
        let mut bank = Bank::open(Shape { nodes: 6, groups: 1, ..Shape::default() }, None)?;
        for node in [4, 5] {
            bank.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: ms(7_500) });
        }
        bank.world.inject(away);
        bank.part(&[0, 1, 2], &[4, 5], ms(60_000));
        bank.part(&[0, 1], &[3], ms(60_000));
        bank.part(&[2], &[3], ms(8_700));
        for (from, to) in [(vec![3], vec![4, 5]), (vec![4, 5], vec![3])] {
            let fault = Fault::Cut { cut: Cut { from, to, delays: false }, length: ms(1_950) };
            bank.world.inject(Fault::Later { after: ms(8_650), fault: Box::new(fault) });
        }
        bank.world.run_for(ms(6_550))?;
        bank.part(&[0, 1], &[2], ms(60_000));
        bank.world.run_for(ms(350))?;
        bank.rise_across_step(ms(-4_000), ms(3_500))
    };
    let crash = |loss| Fault::Crash { node: 3, loss, length: ms(7_500) };
    let rises = [
        rise(crash(Loss::Unsynced)),
        rise(crash(Loss::Everything)),
        rise(Fault::Pause { node: 3, length: ms(7_500) }),
    ];
    assert!(rises.iter().all(|it| it.as_ref().is_ok_and(|&it| it > ms(400))), "{rises:#?}");
}

/// Node 3 sees the step. Blind node 4 stops its wait at an old proof, and node 2 then brings a newer one.
#[test]
fn a_newer_proof_prolongs_a_wait_cut_short_by_a_node_that_missed_the_step() -> Result<(), Violation>
{
    let mut bank = Bank::open(Shape { nodes: 6, groups: 1, ..Shape::default() }, None)?;
    for node in [4, 5] {
        bank.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: ms(7_500) });
    }
    bank.part(&[0, 1, 2], &[4, 5], ms(60_000));
    bank.part(&[3], &[4, 5], ms(8_600));
    bank.world.run_for(ms(5_500))?;
    bank.part(&[0, 1], &[3], ms(60_000));
    bank.part(&[2], &[3], ms(4_150));
    bank.world.run_for(ms(1_100))?;
    bank.part(&[0, 1], &[2], ms(60_000));
    bank.world.run_for(ms(400))?;
    let above = bank.rise_across_step(ms(-3_000), ms(2_700))?;
    assert!(above > ms(400), "{above}");
    Ok(())
}

/// Node 3 is cut off while all sources step forward and then back. It sees its clock below node 2's proof.
#[test]
fn a_node_that_missed_the_proofs_of_a_higher_line_is_not_outvoted() -> Result<(), Violation> {
    let mut bank = Bank::open(Shape { nodes: 6, groups: 1, ..Shape::default() }, None)?;
    for node in [4, 5] {
        bank.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: ms(7_500) });
    }
    bank.part(&[0, 1, 2], &[4, 5], ms(60_000));
    bank.part(&[0, 1], &[3], ms(60_000));
    bank.part(&[2], &[3], ms(8_000));
    bank.part(&[3], &[4, 5], ms(10_600));
    bank.world.run_for(ms(2_000))?;
    bank.world.inject(Fault::StepSources { offset: ms(4_000), within: Span::ZERO });
    bank.world.run_for(ms(4_550))?;
    bank.part(&[0, 1], &[2], ms(60_000));
    bank.world.run_for(ms(350))?;
    let above = bank.rise_across_step(Span::ZERO, ms(3_500))?;
    assert!(above > ms(400), "{above}");
    Ok(())
}

/// Nodes 4 and 5 have long been down, and never meet the three that hold the replicas.
fn with_two_blind_nodes() -> Result<Bank, Violation> {
    let mut bank = Bank::open(Shape { nodes: 6, groups: 1, ..Shape::default() }, None)?;
    for node in [4, 5] {
        bank.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: ms(7_500) });
    }
    bank.part(&[0, 1, 2], &[4, 5], ms(60_000));
    Ok(bank)
}

/// As `rise_across_step`, for a step back of 5 s. Nodes 4 and 5 find each other and serve before node 3 is asked.
fn rise_beside_blind_nodes(bank: &mut Bank, wait: Span) -> Result<Span, Violation> {
    let said = bank.insist(0, &Request::Now)?;
    bank.world.inject(Fault::StepSources { offset: ms(-5_000), within: Span::ZERO });
    bank.world.run_for(ms(3_150))?;
    for node in [4, 5] {
        bank.send(node, Request::Now);
    }
    bank.world.run_for(ms(600))?;
    bank.send(3, Request::Now);
    bank.world.run_for(wait - ms(3_750))?;
    Ok(bank.insist_across_cut(3, &Request::Now)? - said)
}

/// Blind nodes cut node 3's wait down to the bound for its saved proof. Node 2 then shows it a recent one, just below that.
#[test]
fn a_wait_that_votes_have_shortened_grows_again_with_a_recent_proof() {
    let rise = |crash_at| {
        let mut bank = with_two_blind_nodes()?;
        let crash = Fault::Crash { node: 3, loss: Loss::Unsynced, length: ms(2_000) };
        bank.world.inject(Fault::Later { after: ms(crash_at), fault: Box::new(crash) });
        bank.part(&[3], &[4, 5], ms(10_700));
        for (from, to) in [(vec![3], vec![4, 5]), (vec![4, 5], vec![3])] {
            let fault = Fault::Cut { cut: Cut { from, to, delays: false }, length: ms(650) };
            bank.world.inject(Fault::Later { after: ms(11_000), fault: Box::new(fault) });
        }
        bank.world.run_for(ms(6_000))?;
        bank.part(&[0, 1], &[3], ms(60_000));
        bank.part(&[2], &[3], ms(5_050));
        bank.world.run_for(ms(600))?;
        bank.part(&[0, 1], &[2], ms(60_000));
        bank.world.run_for(ms(400))?;
        rise_beside_blind_nodes(&mut bank, ms(4_700))
    };
    let rises = [5_400, 5_500, 5_600].map(rise);
    assert!(rises.iter().all(|it| it.as_ref().is_ok_and(|&it| it > ms(400))), "{rises:#?}");
}

/// Node 3 is awake when it sees its clock below a recent proof. It then sleeps until its clock has passed that.
#[test]
fn a_sleep_does_not_make_a_node_forget_that_it_saw_the_step() -> Result<(), Violation> {
    let mut bank = with_two_blind_nodes()?;
    let pause = Fault::Pause { node: 3, length: ms(1_400) };
    bank.world.inject(Fault::Later { after: ms(10_000), fault: Box::new(pause) });
    bank.part(&[3], &[4, 5], ms(11_380));
    bank.world.run_for(ms(6_380))?;
    bank.part(&[0, 1, 2], &[3], ms(60_000));
    bank.world.run_for(ms(450))?;
    let above = rise_beside_blind_nodes(&mut bank, ms(4_600))?;
    assert!(above > ms(400), "{above}");
    Ok(())
}

/// Node 3 sees its clock below a proof from a line that it never followed. A step forward then takes it just past that proof.
#[test]
fn a_step_forward_does_not_make_a_node_forget_that_it_saw_a_step_back() -> Result<(), Violation> {
    let mut bank = with_two_blind_nodes()?;
    bank.part(&[0, 1], &[3], ms(60_000));
    bank.part(&[2], &[3], ms(8_000));
    bank.part(&[3], &[4, 5], ms(9_400));
    for (after, offset) in [(2_000, 4_000), (9_000, 1_150)] {
        let step = Fault::StepSources { offset: ms(offset), within: Span::ZERO };
        bank.world.inject(Fault::Later { after: ms(after), fault: Box::new(step) });
    }
    bank.world.run_for(ms(6_550))?;
    bank.part(&[0, 1], &[2], ms(60_000));
    bank.world.run_for(ms(350))?;
    let above = bank.rise_across_step(Span::ZERO, ms(2_600))?;
    assert!(above > ms(400), "{above}");
    Ok(())
}

/// Node 3 has been away, and sees its clock below a recent proof. The step is long enough for both blind nodes to serve by then.
#[test]
fn serving_machines_that_missed_a_step_do_not_outvote_one_that_saw_it() {
    let rise = |away: Fault, after: Span| {
        let mut bank = with_two_blind_nodes()?;
        bank.world.inject(Fault::Later { after, fault: Box::new(away) });
        bank.part(&[3], &[4, 5], ms(11_380));
        bank.world.run_for(ms(6_380))?;
        bank.part(&[0, 1, 2], &[3], ms(60_000));
        bank.world.run_for(ms(450))?;
        rise_beside_blind_nodes(&mut bank, ms(4_550))
    };
    let crash = |loss| Fault::Crash { node: 3, loss, length: ms(6_000) };
    let rises = [
        rise(crash(Loss::Unsynced), Span::ZERO),
        rise(crash(Loss::Everything), Span::ZERO),
        rise(Fault::Pause { node: 3, length: ms(2_000) }, ms(6_380)),
    ];
    assert!(rises.iter().all(|it| it.as_ref().is_ok_and(|&it| it > ms(400))), "{rises:#?}");
}

/// Nodes 3 and 4 hear their masters, but no peer, while all sources step forward and back again. The time that they know
/// is from less than half a second before the step back. If node 0 told the time meanwhile, how far above that is node 3's?
fn rise_after_a_brief_step_forward(
    by: Span,
    [length, asked]: [Span; 2],
    phase: Span,
) -> Result<Option<Span>, Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    bank.world.run_for(phase)?;
    for node in [3, 4] {
        bank.insist(node, &Request::Now)?;
    }
    bank.part(&[0, 1, 2], &[3, 4], ms(60_000));
    bank.part(&[3], &[4], ms(700));
    bank.world.inject(Fault::StepSources { offset: by, within: Span::ZERO });
    let back = Fault::StepSources { offset: Span::ZERO, within: Span::ZERO };
    bank.world.inject(Fault::Later { after: length, fault: Box::new(back) });
    bank.world.run_for(asked)?;
    let call = bank.send(0, Request::Now);
    bank.world.run_for(ms(300))?;
    let said = bank.world.calls()[call].reply().cloned();
    let told = bank.insist_across_cut(3, &Request::Now)?;
    Ok(if let Some(Reply::Now(said)) = said { Some(told - said.earliest) } else { None })
}

fn assert_order_after_a_brief_step_forward(by: Span, times: [Span; 2], phases: i64) {
    let rise = |phase| rise_after_a_brief_step_forward(by, times, ms(phase * 37)).unwrap();
    let rises: Vec<Span> = (0..phases).filter_map(rise).collect();
    assert_eq!(rises.len() as i64, phases, "node 0 has refused");
    assert!(rises.iter().all(|&it| it > Span::ZERO), "{rises:?}");
}

#[test]
fn a_node_that_followed_a_step_forward_without_a_proof_waits_for_that_line() {
    assert_order_after_a_brief_step_forward(ms(800), [ms(490), ms(485)], 20);
}

#[test]
fn a_node_that_paused_through_all_of_a_higher_line_waits_for_it() {
    assert_order_after_a_brief_step_forward(ms(800), [ms(425), ms(430)], 150);
}

#[test]
fn a_recent_time_from_before_a_far_step_forward_is_no_bound() {
    assert_order_after_a_brief_step_forward(ms(4_000), [ms(490), ms(485)], 20);
}

/// A sleeper leads the payer's group, and a machine that was frozen for as long as the step the payee's.
#[test]
fn a_sleeper_stamps_no_hasty_transfer_on_the_word_of_a_frozen_participant() -> Result<(), Violation>
{
    for (asked_after, third_clock) in (0..200).step_by(20).flat_map(|it| [(it, false), (it, true)])
    {
        let mut bank = six_machines(third_clock)?;
        bank.world.run_for(ms(3_000))?;
        let (payer, payee) = (bank.wallet_at(3), bank.wallet_at(4));
        bank.part(&[0, 1, 2], &[3, 4, 5], ms(60_000));
        bank.world.inject(Fault::Freeze { node: 4, length: ms(2_000) });
        for node in [3, 5] {
            bank.world.inject(Fault::Pause { node, length: ms(2_000) });
        }
        bank.world.run_for(ms(490))?;
        let said = bank.insist(0, &Request::Now)?;
        bank.world.inject(Fault::StepSources { offset: ms(-2_000), within: Span::ZERO });
        bank.world.run_for(ms(1_512 + asked_after))?;
        let told = bank.insist_across_cut(3, &bank.payment(payer, payee))?;
        assert!(told > said + ms(400), "{asked_after}: {}", told - said);
    }
    Ok(())
}

/// Nodes 3 and 4 have long been down. The newest proof that they hear is a second on its way.
#[test]
fn a_late_frame_is_not_taken_for_a_new_one() -> Result<(), Violation> {
    let mut bank = Bank::with_two_spare_nodes(None)?;
    for node in [3, 4] {
        bank.world.inject(Fault::Crash { node, loss: Loss::Everything, length: ms(3_000) });
    }
    bank.world.run_for(ms(2_900))?;
    let cut = Cut { from: vec![0, 1, 2], to: vec![3, 4], delays: true };
    bank.world.inject(Fault::Cut { cut, length: ms(1_300) });
    bank.world.run_for(ms(390))?;
    bank.part(&[3], &[4], ms(1_500));
    let cut = Cut { from: vec![3, 4], to: vec![0, 1, 2], delays: false };
    bank.world.inject(Fault::Cut { cut, length: ms(60_000) });
    bank.world.run_for(ms(300))?;
    // After the step the voters poll their spares, and that must not bring a newer proof.
    let cut = Cut { from: vec![0, 1, 2], to: vec![3, 4], delays: false };
    bank.world.inject(Fault::Cut { cut, length: ms(59_700) });
    let above = bank.rise_across_step(ms(-3_000), ms(1_500))?;
    assert!(above > ms(400), "{above}");
    Ok(())
}

/// Two nodes that were down know of no step. They stamp a read, which reaches the leader only when
/// time has caught up.
#[test]
fn a_read_through_nodes_that_know_of_no_step_is_above_an_earlier_transfer() -> Result<(), Violation>
{
    let mut bank = Bank::with_two_spare_nodes(None)?;
    for node in [3, 4] {
        bank.world.inject(Fault::Crash { node, loss: Loss::Unsynced, length: ms(5_000) });
    }
    bank.world.run_for(ms(4_900))?;
    let paid = bank.insist(0, &bank.payment(1, 2))?;
    bank.step(ms(-1_000));
    bank.part(&[0, 1, 2], &[3, 4], ms(2_000));
    bank.world.run_for(ms(300))?;
    assert!(bank.insist(3, &read(1))? > paid);
    Ok(())
}
