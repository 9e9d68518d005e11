//! Pauses, freezes, jumps, steps and restarts look like a restore to a clock. No machine is restored here, so each must
//! leave a group serving that has a voter down, with no operator.

use meridian_clock::master::Stage;
use meridian_model::NodeId;
use meridian_sim::{Fault, Loss, Options, Shape, Sickness, Violation, World};
use meridian_time::Span;

use crate::scene::*;
use crate::story::{Ending, Story, secs};

/// The two voters that are up.
#[derive(Clone, Copy)]
struct Pair {
    leader: NodeId,
    follower: NodeId,
}

/// The group must confirm a transfer ten seconds after the `trouble`. Returns how many replicas had to rejoin.
fn beside_a_dead_voter(
    shape: Shape,
    trouble: impl Fn(&mut Story, Pair) -> Ending,
) -> Result<u64, Violation> {
    let mut story = begin(shape)?;
    let [leader, follower, dead] = story.nodes();
    story.stop(dead);
    story.wait(secs(3))?;
    let before = story.world.coverage()["rejoined"];
    trouble(&mut story, Pair { leader, follower })?;
    story.wait(secs(10))?;
    assert!(story.pay(leader, 2, secs(5))?, "the group waits: {:?}", story.world.unsettled());
    let rejoined = story.world.coverage()["rejoined"] - before;
    story.start(dead);
    story.step(Span::ZERO);
    story.end(&[]).map(|()| rejoined)
}

/// They are silent for a while, so that no node still has a sample from before.
fn await_rebooted_masters(story: &mut Story) -> Ending {
    for _ in 0..=15 {
        if story.world.master_status(0, 0).is_some_and(|it| it.stage == Stage::Serving) {
            return Ok(());
        }
        story.wait(secs(1))?;
    }
    panic!("the masters do not serve: {:?}", story.world.master_status(0, 0));
}

fn under_any_masters(trouble: impl Fn(&mut Story, Pair) -> Ending) -> Result<u64, Violation> {
    [cluster(3), stock(3), stock(4)].into_iter().map(|it| beside_a_dead_voter(it, &trouble)).sum()
}

#[track_caller]
fn assert_nothing_recovers(trouble: impl Fn(&mut Story, Pair) -> Ending) {
    assert_eq!(under_any_masters(trouble), Ok(0));
}

#[track_caller]
fn assert_a_restart_is_proved(trouble: impl Fn(&mut Story, Pair) -> Ending) {
    assert!(under_any_masters(trouble).unwrap() > 0);
}

fn in_three_regions(nodes: u16, wan_delay: Span, stock_masters: bool) -> Shape {
    Shape { nodes, regions: 3, groups: 3, wan_delay, stock_masters, ..Shape::default() }
}

#[test]
fn a_step_of_the_sources_makes_no_replica_recover() {
    for offset in [secs(3), secs(-3), ms(150), ms(-150)] {
        assert_nothing_recovers(|story, it| {
            let term = story.replica(it.leader).unwrap().term;
            story.step(offset);
            story.wait(secs(1))?;
            assert!(offset < Span::ZERO || story.replica(it.leader).unwrap().term == term);
            Ok(())
        });
    }
}

#[test]
fn a_step_after_which_the_masters_fall_silent_makes_no_replica_recover() {
    for (after, silent_for) in [(100, 3), (500, 3), (300, 70), (300, 1_100)] {
        let trouble = |story: &mut Story, _| {
            story.step(secs(3));
            story.wait(ms(after))?;
            story.silence_masters(0..5, secs(silent_for));
            story.wait(secs(silent_for))
        };
        assert_eq!(beside_a_dead_voter(cluster(3), trouble), Ok(0));
    }
}

/// A long freeze, or a short one that drift adds to.
#[test]
fn a_freeze_makes_no_replica_recover() {
    for (length, ppb) in [(secs(1), 0), (ms(90), 0), (ms(90), 200_000)] {
        assert_nothing_recovers(|story, it| {
            for node in story.world.node_ids() {
                story.then(Fault::Wander {
                    node,
                    ppb: if node == it.follower { -ppb } else { ppb },
                });
            }
            story.then(Fault::Freeze { node: it.follower, length });
            story.wait(secs(if ppb > 0 { 130 } else { 1 }))
        });
    }
}

#[test]
fn a_jump_of_a_counter_makes_no_replica_recover() {
    for by in [secs(2), secs(-2), ms(70)] {
        assert_nothing_recovers(|story, it| {
            story.then(Fault::Jump { node: it.follower, by });
            story.wait(secs(20))?;
            story.step(secs(2));
            Ok(())
        });
    }
}

/// Masters die, reboot or return during the pause, or it wakes deaf to them.
#[test]
fn a_pause_makes_no_replica_recover_whatever_the_masters_do() {
    for (dead_before, rebooted, dead_after, deaf_for) in
        [(0, 0, 0, 0), (0, 0, 0, 6), (4, 0, 0, 0), (0, 5, 0, 0), (2, 0, 1, 0)]
    {
        assert_nothing_recovers(|story, it| {
            story.silence_masters(0..dead_before, secs(3));
            story.wait(secs(2))?;
            story.then(Fault::Pause { node: it.follower, length: secs(3) });
            story.deafen(it.follower, secs(deaf_for));
            story.wait(secs(2))?;
            story.reboot_masters(0..rebooted);
            story.silence_masters(2..2 + dead_after, secs(60));
            if rebooted > 0 { await_rebooted_masters(story) } else { Ok(()) }
        });
    }
}

/// The story above, with no wait for the masters.
#[test]
#[should_panic(expected = "the group waits")]
fn known_bug_payments_stop_for_over_ten_seconds_once_all_masters_have_rebooted() {
    assert_nothing_recovers(|story, it| {
        story.then(Fault::Pause { node: it.follower, length: secs(3) });
        story.wait(secs(2))?;
        story.reboot_masters(0..5);
        Ok(())
    });
}

#[test]
fn a_reboot_of_another_machine_during_a_cut_makes_no_replica_recover() {
    let trouble = |story: &mut Story, it: Pair| {
        let outsider = story.outsiders()[0];
        story.part(&[it.follower], &[it.leader, outsider]);
        story.wait(ms(300))?;
        story.then(Fault::Jump { node: outsider, by: secs(-30) });
        story.restart(outsider, Loss::Unsynced);
        story.wait(secs(3))?;
        story.then(Fault::Mend);
        Ok(())
    };
    assert_eq!(beside_a_dead_voter(stock(4), trouble), Ok(0));
}

#[test]
fn a_link_that_stays_slow_makes_no_replica_recover() {
    assert_nothing_recovers(|story, it| {
        let sickness = Sickness::Late(ms(130));
        story.then(Fault::Sick { node: it.follower, sickness, length: secs(15) });
        Ok(())
    });
}

/// Its counter drifts against its peer's meanwhile, and may jump.
#[test]
fn a_restart_is_proved_however_long_the_process_was_down() {
    for (down, jump) in [(1, 0), (60, 0), (300, 0), (600, 200), (600, -200)] {
        assert_a_restart_is_proved(|story, it| {
            story.then(Fault::Wander { node: it.follower, ppb: 200_000 });
            story.then(Fault::Wander { node: it.leader, ppb: -200_000 });
            story.kill(it.follower, secs(down));
            story.then(Fault::Jump { node: it.follower, by: secs(jump) });
            story.wait(secs(down))
        });
    }
}

#[test]
fn a_restart_is_proved_however_long_it_hears_no_master() {
    for silence in [secs(8), secs(510)] {
        assert_a_restart_is_proved(|story, it| {
            story.deafen(it.follower, silence);
            for _ in 0..2 {
                story.restart_process(it.follower);
                story.wait(secs(3))?;
                assert!(!story.is_recovering(it.follower));
            }
            story.wait(silence)
        });
    }
}

#[test]
fn a_restart_is_proved_although_the_sources_step_while_it_is_down() {
    for (before, offset) in [(ms(900), ms(-557)), (secs(5), secs(3)), (Span::ZERO, ms(-1_500))] {
        assert_a_restart_is_proved(|story, it| {
            story.kill(it.follower, before + secs(1));
            story.wait(before)?;
            story.step(offset);
            Ok(())
        });
    }
}

#[test]
fn a_restart_is_proved_although_the_masters_step_in_turn_and_die() {
    for restart_after in 0..6 {
        let trouble = |story: &mut Story, it: Pair| {
            let turns = [(0..2, 2), (2..4, 2), (0..3, -1), (3..5, 3), (3..5, -1), (0..5, 1)];
            for (turn, (masters, offset)) in turns.into_iter().enumerate() {
                story.then(Fault::StepMasters {
                    region: 0,
                    masters: masters.collect(),
                    offset: secs(offset),
                });
                story.wait(ms(450))?;
                if turn == restart_after {
                    story.restart_process(it.follower);
                }
            }
            story.silence_masters(0..2, secs(20));
            Ok(())
        };
        assert_eq!(beside_a_dead_voter(cluster(3), trouble), Ok(1));
    }
}

#[test]
fn a_restart_is_proved_although_all_masters_reboot_with_it() {
    assert_a_restart_is_proved(|story, it| {
        story.kill(it.follower, secs(1));
        story.reboot_masters(0..5);
        story.wait(secs(5))?;
        story.step(secs(-1));
        story.wait(secs(5))?;
        story.restart_process(it.leader);
        Ok(())
    });
}

#[test]
fn a_restart_is_proved_to_a_peer_that_was_long_cut_off() {
    assert_a_restart_is_proved(|story, it| {
        story.part(&[it.leader], &[it.follower]);
        story.wait(secs(510))?;
        story.restart_process(it.follower);
        story.wait(secs(5))?;
        story.then(Fault::Mend);
        Ok(())
    });
}

/// The second goes down before the first is back, or both do at once.
fn after_two_restarts_that_overlap(shape: Shape, alone: Span) -> Result<Story, Violation> {
    let mut story = begin(shape)?;
    let [first, second, dead] = story.nodes();
    story.stop(dead);
    story.kill(first, alone + secs(1));
    story.wait(alone)?;
    story.kill(second, secs(1));
    story.wait(secs(15)).map(|()| story)
}

#[test]
fn two_restarts_beside_a_lost_disk_stop_no_group() -> Ending {
    let mut story = begin(cluster(3))?;
    let [first, second, emptied] = story.nodes();
    [first, second].into_iter().for_each(|node| story.kill(node, secs(1)));
    story.restart(emptied, Loss::Everything);
    story.wait(secs(6))?;
    assert!(story.pay(first, 2, secs(1))?, "{:?}", story.world.unsettled());
    story.end(&[])
}

#[test]
#[should_panic(expected = "two restarts have stopped the group")]
fn known_bug_a_peer_that_returns_during_a_restart_stops_a_group_beside_a_dead_node() {
    let mut story = after_two_restarts_that_overlap(cluster(4), secs(2)).unwrap();
    let [first, _, _] = story.nodes();
    assert!(story.pay(first, 2, secs(5)).unwrap(), "two restarts have stopped the group");
}

/// The two see what they would if the third were only cut off, and had written them off meanwhile.
#[test]
fn the_dead_voter_or_its_write_off_ends_the_wait_of_two_restarts_that_overlap() -> Ending {
    for (shape, alone) in
        [(cluster(3), Span::ZERO), (stock(3), secs(2)), (stock(4), Span::ZERO), (stock(4), secs(2))]
    {
        for is_written_off in [false, true] {
            let mut story = after_two_restarts_that_overlap(shape, alone)?;
            let [first, second, dead] = story.nodes();
            assert_eq!(story.replica(second).unwrap().waiting_for, [dead]);
            match is_written_off {
                true => assert!(story.write_off(&[dead])?),
                false => story.start(dead),
            }
            story.wait(secs(5))?;
            assert!(story.pay(first, 2, secs(5))?, "{is_written_off}");
            story.start(dead);
            story.end(&[])?;
        }
    }
    Ok(())
}

/// One voter is frozen, or its process restarts during a step back. Another has lost its disk, and is refilled.
#[test]
fn a_freeze_or_a_restart_beside_a_lost_disk_stops_no_group() -> Ending {
    for (shape, is_frozen) in [(cluster(3), true), (cluster(3), false), (stock(4), false)] {
        let mut story = begin(shape)?;
        let [emptied, node, other] = story.nodes();
        assert!(story.pay_from(emptied, (3, 1), secs(5))?);
        story.restart(emptied, Loss::Everything);
        if is_frozen {
            story.then(Fault::Freeze { node, length: secs(1) });
        } else {
            story.kill(node, secs(1));
            story.step(ms(-200));
        }
        story.wait(secs(10))?;
        assert!(story.pay(other, 2, secs(5))?, "{:?}", story.world.unsettled());
        story.step(Span::ZERO);
        story.end(&[])?;
    }
    Ok(())
}

/// It reboots, or comes back empty, some time after a step.
#[test]
fn a_node_rejoins_a_whole_group_while_its_masters_are_silent() -> Ending {
    [Loss::Unsynced, Loss::Everything].into_iter().try_for_each(|loss| {
        let mut story = begin(cluster(3))?;
        let [leader, node, _] = story.nodes();
        story.stop(node);
        story.step(secs(3));
        story.wait(secs(20))?;
        story.silence_masters(0..5, secs(4));
        story.then(Fault::Start { node, loss });
        assert!(
            story
                .wait_until(secs(3), |it| it.replica(node).is_some() && !it.is_recovering(node))?
        );
        story.wait(secs(5))?;
        assert!(story.pay(leader, 2, secs(5))?);
        story.step(Span::ZERO);
        story.end(&[])
    })
}

#[test]
fn a_step_stops_no_group_that_has_lost_a_region() -> Ending {
    for (nodes, stock_masters) in [(3, false), (6, false), (6, true), (12, true)] {
        for offset in [secs(2), secs(-2)] {
            let mut story = begin(in_three_regions(nodes, ms(30), stock_masters))?;
            let lost = Vec::from_iter((0..nodes).filter(|it| it % 3 == 2));
            lost.iter().for_each(|&node| story.stop(node));
            story.wait(secs(2))?;
            story.step(offset);
            // Two machines that are missing could be serving the old line until their clocks refuse.
            story.wait(secs(if lost.len() > 1 { 75 } else { 10 }))?;
            assert!(story.pay(0, 2, secs(5))?, "{nodes} nodes, a step of {offset}");
            lost.iter().for_each(|&node| story.start(node));
            story.step(Span::ZERO);
            story.end(&[])?;
        }
    }
    Ok(())
}

#[test]
fn a_step_beside_a_dead_node_stops_no_group_on_slow_links() -> Ending {
    [90, 110, 140].map(ms).into_iter().try_for_each(|wan_delay| {
        let world = World::new(in_three_regions(4, wan_delay, true), 1, Options::default());
        let mut story = Story { world };
        story.wait(secs(25))?;
        (1..=3).for_each(|wallet| story.open_wallet(wallet));
        story.wait(secs(5))?;
        let [leader, _, dead] = story.nodes();
        assert!(story.pay_from(leader, (3, 1), secs(2))?);
        story.stop(dead);
        story.wait(secs(10))?;
        story.step(secs(3));
        story.wait(secs(20))?;
        assert!(story.pay(leader, 2, secs(5))?, "{wan_delay} each way");
        story.start(dead);
        story.step(Span::ZERO);
        story.end(&[])
    })
}

/// From when its process is up again, and across regions three round trips more.
#[test]
fn a_pause_or_a_restart_beside_a_dead_node_costs_two_seconds() -> Ending {
    let far = |nodes| (in_three_regions(nodes, ms(30), true), ms(180));
    for (shape, trips) in [(stock(3), Span::ZERO), (stock(6), Span::ZERO), far(3), far(6)] {
        for (dead, troubled, restarts) in [(0, 1, true), (1, 0, true), (1, 2, true), (2, 1, false)]
        {
            let mut story = begin(shape)?;
            let group = story.nodes::<3>();
            story.stop(group[dead]);
            story.wait(secs(3))?;
            match restarts {
                true => story.kill(group[troubled], secs(1)),
                false => story.then(Fault::Pause { node: group[troubled], length: secs(1) }),
            }
            story.wait(secs(1))?;
            let (began, limit) = (story.world.now(), secs(2) + trips);
            // The other refuses while it has no witness.
            while !story.pay(group[3 - dead - troubled], 2, limit)?
                && story.world.now() - began < limit
            {
                story.wait(ms(10))?;
            }
            assert!(
                story.world.now() - began < limit,
                "{} nodes, {dead} and {troubled}",
                shape.nodes
            );
            story.start(group[dead]);
            story.end(&[])?;
        }
    }
    Ok(())
}
