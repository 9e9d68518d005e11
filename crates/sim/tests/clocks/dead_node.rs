//! A node is dead, and others reboot. Their clocks must serve unaided, but never from below a time that only
//! the dead node and an old disk knew. The stories ask for `Now`, which needs no group.

use meridian_model::*;
use meridian_sim::{Fault, Loss, Shape, Violation};
use meridian_time::{Span, Timestamp};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::bank::{Bank, ms};

type Ending = Result<(), Violation>;

const A: NodeId = 0;
const B: NodeId = 1;
const C: NodeId = 2;

fn three() -> Result<Bank, Violation> {
    Bank::open(Shape { lanes: 2, ..Shape::default() }, None)
}

fn twelve() -> Result<Bank, Violation> {
    let shape = Shape { regions: 3, nodes: 12, groups: 12, wan_delay: ms(30), ..Shape::default() };
    Bank::open(Shape { lanes: 2, ..shape }, None)
}

fn reboot(bank: &mut Bank, node: NodeId, loss: Loss, down: Span) -> Ending {
    bank.world.inject(Fault::Crash { node, loss, length: down });
    bank.world.run_for(down + ms(1))
}

fn time_within(bank: &mut Bank, millis: i64, node: NodeId) -> Option<Timestamp> {
    bank.try_for(ms(millis), node, &Request::Now).unwrap()
}

/// B and C go on for 8 s without the rest. Returns the last time that they tell, after which C dies.
fn tell_apart(bank: &mut Bank) -> Option<Timestamp> {
    let rest: Vec<_> = bank.world.node_ids().filter(|it| ![B, C].contains(it)).collect();
    bank.part(&[B, C], &rest, ms(20_000));
    let mut said = None;
    for _ in 0..8 {
        bank.world.run_for(ms(1_000)).unwrap();
        let Some(time) = time_within(bank, 1, B) else { break };
        said = Some(time);
    }
    bank.kill([C]);
    said
}

/// B returns on its backup. The sources may have stepped meanwhile.
fn restore_b(bank: &mut Bank, step: Option<Span>) -> Ending {
    bank.world.inject(Fault::Crash { node: B, loss: Loss::SinceBackup, length: ms(10) });
    bank.world.inject(Fault::Mend);
    step.into_iter().for_each(|offset| bank.step(offset));
    bank.world.run_for(ms(11))
}

#[test]
fn a_node_that_loses_power_a_minute_after_another_died_serves_within_three_seconds() -> Ending {
    for down in [2_000, 60_000] {
        let mut bank = three()?;
        bank.kill([C]);
        bank.world.run_for(ms(60_000))?;
        for node in [B, A, B] {
            reboot(&mut bank, node, Loss::Unsynced, ms(down))?;
            assert!(time_within(&mut bank, 3_000, node).is_some(), "{down} {node}");
            bank.world.run_for(ms(1_000))?;
        }
        bank.world.judge_timing()?;
    }
    Ok(())
}

#[test]
fn a_node_that_is_shut_down_soon_after_another_died_serves_within_three_seconds() -> Ending {
    for phase in [0, 70, 140, 210] {
        let mut bank = three()?;
        bank.kill([C]);
        bank.world.run_for(ms(3_000 + phase))?;
        bank.world.inject(Fault::Stop { node: B, notice: ms(600), length: ms(60_000) });
        bank.world.run_for(ms(599))?;
        reboot(&mut bank, B, Loss::Unsynced, ms(2_000))?;
        assert!(time_within(&mut bank, 3_000, B).is_some(), "{phase}");
    }
    Ok(())
}

#[test]
fn after_a_power_cut_eleven_of_twelve_serve_within_ten_seconds() -> Ending {
    for dead_for in [0, 60_000] {
        let mut bank = twelve()?;
        bank.kill([11]);
        bank.world.run_for(ms(dead_for))?;
        bank.restart(0..11)?;
        let back = bank.world.now();
        for node in 0..11 {
            assert!(time_within(&mut bank, 10_000, node).is_some(), "{node}");
        }
        assert!(bank.world.now() - back < ms(10_000));
        bank.world.judge_timing()?;
    }
    Ok(())
}

#[test]
fn an_old_disk_beside_a_dead_node_serves_above_all_that_was_told() -> Ending {
    for (open, is_power_cut) in [(three as fn() -> _, false), (three, true), (twelve, true)] {
        for step in [None, Some(-6_000)] {
            let mut bank: Bank = open()?;
            bank.world.inject(Fault::BackUp { node: B });
            let said = tell_apart(&mut bank).expect("two machines serve");
            let rest = bank.world.node_ids().filter(|it| is_power_cut && ![B, C].contains(it));
            bank.restart(rest)?;
            restore_b(&mut bank, step.map(ms))?;
            let told = time_within(&mut bank, 10_000, B);
            assert!(told > Some(said), "{step:?}");
        }
    }
    Ok(())
}

#[test]
fn an_empty_disk_beside_a_dead_node_stops_no_clock() {
    let mut bank = three().unwrap();
    bank.kill([C]);
    bank.world.run_for(ms(60_000)).unwrap();
    reboot(&mut bank, B, Loss::Everything, ms(1)).unwrap();
    assert!(time_within(&mut bank, 3_000, A).is_some(), "the clocks wait");
}

#[test]
fn a_successor_that_loses_its_disk_beside_a_dead_node_stops_no_clock() -> Ending {
    let (mut bank, successor) = (three()?, 3);
    bank.world.inject(Fault::AddNode { region: 0 });
    bank.world.inject(Fault::Retire { node: B });
    bank.world.run_for(ms(30_000))?;
    bank.kill([B]);
    bank.world.inject(Fault::Revoke { node: B });
    bank.world.run_for(ms(30_000))?;
    bank.kill([C]);
    bank.world.run_for(ms(60_000))?;
    reboot(&mut bank, successor, Loss::Everything, ms(1))?;
    bank.world.run_for(ms(20_000))?;
    assert!(time_within(&mut bank, 3_000, A).is_some(), "the clocks wait");
    Ok(())
}

#[test]
fn a_large_cluster_serves_after_a_power_cut_beside_a_dead_node() {
    let shape = Shape { nodes: 66, groups: 1, ..Shape::default() };
    let mut bank = Bank::open(Shape { real_store: false, ..shape }, None).unwrap();
    bank.kill([65]);
    bank.world.run_for(ms(30_000)).unwrap();
    bank.restart(0..65).unwrap();
    assert!(time_within(&mut bank, 10_000, A).is_some(), "the clocks wait");
}

#[test]
fn a_reboot_just_as_a_dead_node_is_dropped_stops_no_clock() -> Ending {
    for (heal_after, loss) in [
        (3, Loss::Unsynced),
        (3, Loss::Everything),
        (300, Loss::Unsynced),
        (300, Loss::SinceBackup),
    ] {
        let limits = meridian_engine::Limits {
            heal_after: Some(Span::from_secs(heal_after)),
            ..Default::default()
        };
        let mut bank = Bank::open(Shape { lanes: 2, limits, ..Shape::default() }, None)?;
        bank.world.inject(Fault::BackUp { node: B });
        bank.kill([C]);
        while bank.world.replicas_on(A).iter().all(|it| it.voters.contains(&C)) {
            bank.world.run_for(ms(1))?;
        }
        reboot(&mut bank, B, loss, ms(1))?;
        assert!(time_within(&mut bank, 5_000, B).is_some(), "{heal_after} {loss:?}");
        bank.world.judge_timing()?;
    }
    Ok(())
}

#[test]
fn a_restart_beside_an_empty_disk_and_a_dead_node_stops_no_clock() {
    let mut bank = three().unwrap();
    bank.kill([C]);
    bank.world.run_for(ms(60_000)).unwrap();
    bank.kill([B]);
    bank.restart_processes([A]).unwrap();
    bank.start_empty([B]);
    assert!(time_within(&mut bank, 3_000, A).is_some(), "the clocks wait");
}

#[test]
fn a_crash_just_after_a_drop_stops_no_clock() {
    let mut bank = three().unwrap();
    bank.kill([C]);
    bank.world.run_for(ms(21_500)).unwrap();
    assert!(bank.world.replicas_on(A).iter().all(|it| !it.voters.contains(&C)), "C still votes");
    reboot(&mut bank, B, Loss::Unsynced, ms(1)).unwrap();
    assert!(time_within(&mut bank, 3_000, A).is_some(), "the clocks wait");
}

#[test]
fn a_node_that_was_long_away_takes_the_place_of_a_dead_one() {
    let mut bank = three().unwrap();
    bank.end_processes([C]);
    bank.world.run_for(ms(30_000)).unwrap();
    bank.end_processes([A]);
    bank.world.inject(Fault::Start { node: C, loss: Loss::Unsynced });
    bank.world.run_for(ms(5_000)).unwrap();
    assert!(time_within(&mut bank, 3_000, B).is_some(), "the clocks wait");
}

/// A is frozen for as long as the sources step back.
#[test]
fn an_old_disk_serves_in_order_beside_a_node_that_was_frozen_through_a_step() -> Ending {
    let (mut bank, length) = (three()?, ms(8_100));
    bank.world.inject(Fault::BackUp { node: B });
    bank.world.inject(Fault::Freeze { node: A, length });
    let said = tell_apart(&mut bank);
    restore_b(&mut bank, Some(length * -1))?;
    bank.assert_goes_on(B, said);
    Ok(())
}

#[test]
fn a_disk_from_an_earlier_absence_of_the_dead_node_forgets_no_time() -> Ending {
    let mut bank = three()?;
    bank.end_processes([C]);
    bank.world.run_for(ms(30_000))?;
    bank.world.inject(Fault::BackUp { node: B });
    bank.world.inject(Fault::Start { node: C, loss: Loss::Unsynced });
    bank.world.run_for(ms(3_000))?;
    let said = tell_apart(&mut bank);
    restore_b(&mut bank, Some(ms(-6_000)))?;
    bank.assert_goes_on(B, said);
    Ok(())
}

#[test]
fn a_node_that_returns_to_one_peer_only_lets_no_time_go_back() -> Ending {
    let mut bank = three()?;
    bank.end_processes([C]);
    bank.world.run_for(ms(30_000))?;
    bank.world.inject(Fault::BackUp { node: B });
    bank.part(&[A], &[B, C], ms(20_000));
    bank.world.inject(Fault::Start { node: C, loss: Loss::Unsynced });
    bank.world.run_for(ms(3_000))?;
    let said = tell_apart(&mut bank);
    restore_b(&mut bank, Some(ms(-6_000)))?;
    assert!(time_within(&mut bank, 10_000, B) > said);
    bank.world.judge_timing()
}

#[test]
fn an_old_disk_from_after_the_death_serves_above_all_that_was_told() -> Ending {
    let mut bank = three()?;
    bank.kill([C]);
    bank.world.run_for(ms(30_000))?;
    bank.world.inject(Fault::BackUp { node: B });
    bank.world.run_for(ms(30_000))?;
    let said = bank.insist(B, &Request::Now)?;
    bank.restart([A])?;
    restore_b(&mut bank, Some(ms(-6_000)))?;
    assert!(time_within(&mut bank, 10_000, B) > Some(said));
    Ok(())
}

#[test]
fn a_long_absence_and_its_end_refuse_no_request() -> Ending {
    for open in [three, twelve] {
        let mut bank = open()?;
        bank.world.run_for(ms(10_000))?;
        bank.world.inject(Fault::Crash { node: C, loss: Loss::Unsynced, length: ms(30_000) });
        let end = bank.world.now() + ms(35_000);
        while bank.world.now() < end {
            assert!(bank.tells_the_time(A)? && bank.tells_the_time(B)?);
            bank.world.run_for(ms(50))?;
        }
        bank.kill([A]);
        bank.world.run_for(ms(5_000))?;
        assert!(bank.tells_the_time(B)? && bank.tells_the_time(C)?);
    }
    Ok(())
}

#[test]
fn a_rebooted_node_that_was_long_away_takes_the_place_of_a_dead_one() -> Ending {
    let mut bank = three()?;
    bank.end_processes([C]);
    bank.world.run_for(ms(30_000))?;
    bank.kill([A]);
    bank.world.inject(Fault::Start { node: C, loss: Loss::Unsynced });
    bank.world.run_for(ms(5_000))?;
    assert!(time_within(&mut bank, 3_000, B).is_some());
    Ok(())
}

/// A sees C return, which a fourth node never hears, and is switched off. Returns whether an old disk
/// and a step back then leave the time in order.
fn outlasts_the_machine_that_saw_a_return(is_drained: bool) -> bool {
    let shape = Shape { nodes: 4, groups: 1, ..Shape::default() };
    let mut bank = Bank::open(shape, None).unwrap();
    bank.end_processes([C]);
    bank.world.run_for(ms(26_000)).unwrap();
    bank.world.inject(Fault::BackUp { node: B });
    bank.part(&[3], &[C], ms(600_000));
    bank.world.inject(Fault::Start { node: C, loss: Loss::Unsynced });
    bank.world.run_for(ms(4_000)).unwrap();
    if is_drained {
        bank.world.inject(Fault::Retire { node: A });
    }
    bank.world.run_for(ms(4_000)).unwrap();
    bank.kill([A]);
    let said = tell_apart(&mut bank).expect("two machines serve");
    restore_b(&mut bank, Some(ms(-6_000))).unwrap();
    time_within(&mut bank, 10_000, B) > Some(said)
}

#[test]
fn an_old_disk_forgets_no_time_once_the_machine_that_saw_a_return_is_drained() {
    assert!(outlasts_the_machine_that_saw_a_return(false));
    assert!(outlasts_the_machine_that_saw_a_return(true), "time goes back");
}

/// The seeds' outages are short, so this draws long ones. Only B's disk is ever put back.
#[test]
fn no_mixture_of_long_outages_old_disks_and_steps_lets_time_go_back() {
    let stories = std::env::var("STORIES").map_or(12, |it| it.parse().unwrap());
    for story in 0..stories {
        assert_eq!(mixture(&mut SmallRng::seed_from_u64(story)), Ok(()), "story {story}");
    }
}

fn mixture(rng: &mut SmallRng) -> Ending {
    let nodes = 3 + u16::from(rng.random_bool(0.2));
    let shape = Shape { nodes, lanes: 2, groups: 2, ..Shape::default() };
    let (mut bank, mut backups, mut offset) = (Bank::open(shape, None)?, 0, Span::ZERO);
    let start = |node| Fault::Start { node, loss: Loss::Unsynced };
    for _ in 0..4 {
        let (gone, stays) = if rng.random_bool(0.8) { (C, A) } else { (A, C) };
        bank.end_processes([gone]);
        ask_all_for(&mut bank, *[3_000, 24_000, 24_000].choose(rng).unwrap())?;
        if rng.random_bool(0.3) {
            let node = *[B, stays].choose(rng).unwrap();
            bank.world.inject(Fault::Stop { node, notice: ms(600), length: ms(100) });
            ask_all_for(&mut bank, 3_000)?;
        }
        bank.world.inject(Fault::BackUp { node: B });
        backups += 1;
        let mut old_disk = || Loss::SinceBackupNumber(rng.random_range(0..backups));
        let [first, second] = [old_disk(), old_disk()];
        bank.world.inject(start(gone));
        if rng.random_bool(0.3) {
            reboot(&mut bank, B, first, ms(1))?;
        }
        ask_all_for(&mut bank, rng.random_range(0..1_200))?;
        bank.part(&[stays], &[B, gone], ms(60_000));
        bank.restart_processes([B].into_iter().filter(|_| rng.random_bool(0.3)))?;
        ask_all_for(&mut bank, rng.random_range(3_000..9_000))?;
        bank.end_processes([gone]);
        bank.restart([stays].into_iter().filter(|_| rng.random_bool(0.7)))?;
        offset += ms(*[0, -5_000, -9_000].choose(rng).unwrap());
        bank.world.inject(Fault::Crash { node: B, loss: second, length: ms(10) });
        bank.world.inject(Fault::Mend);
        if offset != Span::ZERO {
            bank.step(offset);
        }
        ask_all_for(&mut bank, 8_000)?;
        bank.world.inject(start(gone));
        ask_all_for(&mut bank, 8_000)?;
        assert!(time_within(&mut bank, 10_000, B).is_some(), "all are back");
    }
    bank.world.judge_timing()
}

fn ask_all_for(bank: &mut Bank, millis: i64) -> Ending {
    for turn in 0..millis / 100 {
        let node = (turn as usize % bank.world.node_ids().len()) as NodeId;
        bank.world.ask(Endpoint { node, lane: (turn / 4 % 2) as u16 }, Request::Now);
        bank.world.run_for(ms(100))?;
    }
    Ok(())
}

/// As above, in larger clusters that change meanwhile. Any node may have any part, but only one is ever put back.
#[test]
fn no_mixture_of_outages_and_replacements_in_a_larger_cluster_lets_time_go_back() {
    let stories = std::env::var("STORIES").map_or(4, |it| it.parse().unwrap());
    for story in 0..stories {
        assert_eq!(larger_mixture(&mut SmallRng::seed_from_u64(story)), Ok(()), "story {story}");
    }
}

fn larger_mixture(rng: &mut SmallRng) -> Ending {
    let nodes = rng.random_range(4..=6);
    let (on_one_machine, lanes) = (rng.random_range(1..=2), 2);
    let shape =
        Shape { nodes, on_one_machine, lanes, groups: 2, real_store: false, ..Shape::default() };
    let mut bank = Bank::open(shape, None)?;
    let restored = rng.random_range(0..nodes);
    let mut others = Vec::from_iter((0..nodes).filter(|&it| it != restored));
    let gone = others.swap_remove(rng.random_range(0..others.len()));
    bank.end_processes([gone]);
    ask_all_for(&mut bank, 24_000)?;
    bank.world.inject(Fault::BackUp { node: restored });

    // Some never hear that it has returned, and one of the rest may be replaced.
    let (unaware, aware): (Vec<_>, Vec<_>) = others.iter().partition(|_| rng.random_bool(0.6));
    bank.part(&unaware, &[gone], ms(60_000));
    bank.world.inject(Fault::Start { node: gone, loss: Loss::Unsynced });
    ask_all_for(&mut bank, rng.random_range(0..4_000))?;
    if let Some(&node) = aware.first().filter(|_| rng.random_bool(0.5)) {
        if rng.random_bool(0.5) || others.len() < 4 {
            bank.world.inject(Fault::AddNode { region: 0 });
        }
        bank.world.inject(Fault::Retire { node });
        ask_all_for(&mut bank, rng.random_range(2_000..8_000))?;
        bank.kill([node]);
    }
    let rest = Vec::from_iter(bank.world.node_ids().filter(|it| ![restored, gone].contains(it)));
    bank.part(&rest, &[restored, gone], ms(60_000));
    ask_all_for(&mut bank, rng.random_range(3_000..9_000))?;

    bank.kill([gone]);
    bank.restart(unaware.into_iter().filter(|_| rng.random_bool(0.5)))?;
    bank.world.inject(Fault::Crash { node: restored, loss: Loss::SinceBackup, length: ms(10) });
    bank.world.inject(Fault::Mend);
    bank.step(ms(-9_000));
    ask_all_for(&mut bank, 10_000)?;
    bank.world.inject(Fault::Start { node: gone, loss: Loss::Unsynced });
    ask_all_for(&mut bank, 10_000)?;
    bank.world.judge_timing()
}

fn reboot_of(master: usize) -> Fault {
    Fault::RestartMaster { region: 0, master, reboots: true }
}

/// A was down while B and C served an hour above their sources. Then C dies, and B returns on any disk.
#[test]
fn an_offset_outlasts_any_disk_of_a_node_and_a_power_cut_of_the_masters() -> Ending {
    for loss in [Loss::Unsynced, Loss::SinceBackup, Loss::Everything] {
        for is_power_cut in [false, true] {
            let mut bank = three()?;
            bank.world.inject(Fault::BackUp { node: B });
            bank.kill([A]);
            bank.step(ms(-3_600_000));
            let said = bank.last_time_told(B, ms(9_000))?;
            bank.kill([B, C]);
            (0..5).filter(|_| is_power_cut).for_each(|it| bank.world.inject(reboot_of(it)));
            bank.world.inject(Fault::Start { node: A, loss: Loss::Unsynced });
            bank.world.inject(Fault::Start { node: B, loss });
            bank.world.run_for(ms(10))?;
            let told = time_within(&mut bank, 30_000, B);
            assert!(said.is_some() && told > said, "{loss:?}, {is_power_cut}: {told:?}, {said:?}");
        }
    }
    Ok(())
}

#[test]
fn rebooted_masters_let_no_old_disk_forget_a_time_after_a_step() {
    let mut bank = three().unwrap();
    bank.world.inject(Fault::BackUp { node: B });
    let said = tell_apart(&mut bank).expect("two machines serve");
    bank.step(ms(-6_000));
    (0..5).for_each(|master| bank.world.inject(reboot_of(master)));
    restore_b(&mut bank, None).unwrap();
    let told = time_within(&mut bank, 20_000, B).expect("the wait ends");
    assert!(told > said, "time goes back");
}

/// C is long dead, and B's host reboots at once, with these masters. It tries each second of a ceiling's step.
fn always_serves_soon_after_a_reboot_with(masters: &[usize]) -> bool {
    (0..4).all(|second| {
        let mut bank = three().unwrap();
        bank.kill([C]);
        bank.world.run_for(ms(30_000 + 1_000 * second)).unwrap();
        masters.iter().for_each(|&master| bank.world.inject(reboot_of(master)));
        reboot(&mut bank, B, Loss::Unsynced, ms(1)).unwrap();
        time_within(&mut bank, 3_000, B).is_some()
    })
}

#[test]
fn a_host_with_a_master_reboots_quickly_beside_a_dead_node() {
    assert!(always_serves_soon_after_a_reboot_with(&[]));
    assert!(
        always_serves_soon_after_a_reboot_with(&[1]),
        "the clocks wait for the master's ceiling"
    );
}

/// Each of the three hosts has a master, so B's is needed, and that is silent after its reboot.
#[test]
#[should_panic(expected = "the clocks wait for the rebooted master")]
fn known_bug_a_host_with_one_of_three_masters_reboots_slowly_beside_a_dead_host() {
    let mut bank = Bank::open(Shape { liars: 1, lanes: 2, ..Shape::default() }, None).unwrap();
    bank.kill([C]);
    bank.world.inject(Fault::Master { region: 0, master: 2, fault: None, length: ms(600_000) });
    bank.world.run_for(ms(30_000)).unwrap();
    bank.world.inject(reboot_of(1));
    reboot(&mut bank, B, Loss::Unsynced, ms(1)).unwrap();
    let back = bank.world.now();
    assert!(time_within(&mut bank, 15_000, B).is_some(), "the wait does not end");
    assert!(bank.world.now() - back < ms(3_000), "the clocks wait for the rebooted master");
}

#[test]
fn trusted_disks_let_two_of_three_masters_restart_the_time() {
    let mut shape = Shape { liars: 1, lanes: 2, ..Shape::default() };
    shape.limits.trusts_disks = true;
    let mut bank = Bank::open(shape, None).unwrap();
    bank.kill([C]);
    bank.world.inject(Fault::Master { region: 0, master: 2, fault: None, length: ms(600_000) });
    (0..2).for_each(|master| bank.world.inject(reboot_of(master)));
    [A, B].into_iter().for_each(|node| reboot(&mut bank, node, Loss::Unsynced, ms(1)).unwrap());
    assert!(time_within(&mut bank, 60_000, B).is_some(), "the masters wait for an operator");
}

/// Node 0 is frozen through a step that hides in the round trip to region 2, whose nodes hear no more from their masters.
#[test]
fn a_step_that_hides_in_slow_answers_keeps_the_order() -> Ending {
    for after in [150, 300, 600] {
        let (mut bank, far) = (twelve()?, [2, 5, 8, 11]);
        bank.world.run_for(ms(8_000))?;
        for node in far {
            bank.world.inject(Fault::SlowTime { node, lag: ms(5_000), length: ms(30_000) });
        }
        bank.world.inject(Fault::Freeze { node: 0, length: ms(25) });
        bank.step(ms(-25));
        bank.world.run_for(ms(after))?;
        bank.part(&[0, 1, 3, 4, 6, 7, 9, 10], &far, ms(60_000));
        for _ in 0..30 {
            bank.world.run_for(ms(500))?;
            let (said, told) = (time_within(&mut bank, 1, 2), time_within(&mut bank, 1, 1));
            assert!(
                told.is_none() || told > said,
                "{after}: {} below",
                said.unwrap() - told.unwrap()
            );
        }
    }
    Ok(())
}

/// B's backup is from an earlier absence of C. Later A is shut down just after B has restarted.
#[test]
fn an_old_disk_forgets_no_time_after_two_absences_and_a_shutdown() -> Ending {
    let mut bank = three()?;
    let start = |node| Fault::Start { node, loss: Loss::Unsynced };
    bank.end_processes([C]);
    bank.world.run_for(ms(30_000))?;
    bank.world.inject(Fault::BackUp { node: B });
    bank.world.inject(start(C));
    bank.world.run_for(ms(8_000))?;
    bank.end_processes([C]);
    bank.world.run_for(ms(3_000))?;
    bank.restart_processes_in_turn([B])?;
    assert!(time_within(&mut bank, 3_000, B).is_some());
    bank.world.inject(Fault::Stop { node: A, notice: ms(900), length: ms(600_000) });
    bank.world.run_for(ms(899))?;
    bank.end_processes([A]);
    bank.world.inject(start(C));
    bank.world.run_for(ms(15_000))?;
    let said = time_within(&mut bank, 1, B).expect("two machines serve");
    bank.kill([C]);
    restore_b(&mut bank, Some(ms(-9_000)))?;
    bank.world.inject(start(A));
    bank.assert_goes_on(B, Some(said));
    Ok(())
}
