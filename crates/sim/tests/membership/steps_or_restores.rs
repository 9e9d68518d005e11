//! A step of the time sources and a restore from a snapshot look alike to one machine's clock. Other
//! machines' counters tell them apart: the first must stop no group, and the second must lose nothing.

use meridian_model::NodeId;
use meridian_sim::{Fault, Loss, Options, Shape, Sickness, Violation, World};
use meridian_time::Span;

use crate::snapshots::{is_recovering, put_at_stake, restart_process, with_the_only_copy_at_stake};
use crate::story::{Ending, Story, secs};

pub const fn millis(count: i64) -> Span {
    Span::from_millis(count)
}

pub fn step(story: &mut Story, offset: Span) {
    story.then(Fault::StepSources { offset, within: Span::ZERO });
}

pub fn begin(nodes: u16, regions: u16, stock_masters: bool) -> Result<Story, Violation> {
    let shape = Shape { nodes, regions, groups: regions.into(), stock_masters, ..Shape::default() };
    Story::begin_in(shape, Options::default())
}

/// The transfer must be confirmed with `absent` still down.
pub fn goes_on_without(mut story: Story, absent: &[NodeId]) -> Ending {
    // Two machines that are missing could be serving the old line until their clocks refuse.
    story.wait(secs(if absent.len() > 1 { 75 } else { 10 }))?;
    let front = story.world.node_ids().find(|it| !absent.contains(it)).unwrap();
    assert!(story.pay(front, 2, secs(5))?, "a step of the sources has stopped the group");
    absent.iter().for_each(|&node| story.start(node));
    step(&mut story, Span::ZERO);
    story.end(&[])
}

#[test]
fn a_step_of_the_sources_does_not_stop_a_group_that_has_a_voter_down() -> Ending {
    for offset in [secs(3), secs(-3), millis(150), millis(-150)] {
        let mut story = Story::begin(3, 3, Options::default())?;
        let [leader, _, absent] = story.nodes();
        story.stop(absent);
        story.wait(secs(2))?;
        let term = story.replica(leader).unwrap().term;
        step(&mut story, offset);
        story.wait(secs(1))?;
        assert!(offset < Span::ZERO || story.replica(leader).unwrap().term == term);
        goes_on_without(story, &[absent])?;
    }
    Ok(())
}

#[test]
fn nor_one_that_has_lost_a_region() -> Ending {
    for (nodes, stock_masters) in [(3, false), (6, false), (6, true), (12, true)] {
        for offset in [secs(2), secs(-2)] {
            let mut story = begin(nodes, 3, stock_masters)?;
            let lost: Vec<_> = (0..nodes).filter(|it| it % 3 == 2).collect();
            lost.iter().for_each(|&node| story.stop(node));
            story.wait(secs(2))?;
            step(&mut story, offset);
            goes_on_without(story, &lost)?;
        }
    }
    Ok(())
}

/// Every process is up and every link works, and no machine was restored or has rebooted.
#[test]
fn a_proof_outlasts_a_step_of_the_sources() -> Ending {
    for (nodes, stock_masters) in [(3, false), (4, true)] {
        let mut story = begin(nodes, 1, stock_masters)?;
        let [emptied, restarted, _] = story.nodes();
        assert!(story.pay_from(emptied, (3, 1), secs(5))?);
        story.stop(emptied);
        story.then(Fault::Kill { node: restarted, loss: Loss::Unsynced, length: secs(1) });
        step(&mut story, millis(-200));
        story.then(Fault::Start { node: emptied, loss: Loss::Everything });
        goes_on_without(story, &[])?;
    }
    Ok(())
}

#[test]
fn masters_may_step_in_turn_and_twice_and_die_while_a_process_restarts() -> Ending {
    for restart_after in 0..6 {
        let mut story = Story::begin(3, 3, Options::default())?;
        let [_, restarted, absent] = story.nodes();
        story.stop(absent);
        let turns = [(0..2, 2), (2..4, 2), (0..3, -1), (3..5, 3), (3..5, -1), (0..5, 1)];
        for (turn, (masters, offset)) in turns.into_iter().enumerate() {
            story.then(Fault::StepMasters {
                region: 0,
                masters: masters.collect(),
                offset: secs(offset),
            });
            story.wait(millis(450))?;
            if turn == restart_after {
                restart_process(&mut story, restarted);
            }
        }
        for master in 0..2 {
            story.then(Fault::Master { region: 0, master, fault: None, length: secs(20) });
        }
        goes_on_without(story, &[absent])?;
    }
    Ok(())
}

/// It is down during a step, and its counter parts from the others by about as much as drift may explain.
/// So its referees can say neither yes nor no, and the leader vouches for it.
#[test]
fn a_doubt_that_no_referee_can_settle_does_not_spoil_the_next_step() -> Ending {
    for (nodes, stock_masters) in [(3, false), (6, true)] {
        let mut story = begin(nodes, 1, stock_masters)?;
        let [_, drifter, absent] = story.nodes();
        story.then(Fault::Kill { node: drifter, loss: Loss::Unsynced, length: secs(40) });
        story.then(Fault::Jump { node: drifter, by: millis(70) });
        step(&mut story, secs(1));
        story.wait(secs(50))?;
        assert!(!is_recovering(&story, drifter));
        story.stop(absent);
        story.wait(secs(2))?;
        step(&mut story, secs(2));
        goes_on_without(story, &[absent])?;
    }
    Ok(())
}

/// Its one peer may have been frozen for as long as it was put back, and stock servers cannot say.
#[test]
fn two_machines_under_stock_servers_wait_after_a_step_for_the_third_or_a_release() -> Ending {
    for is_released in [false, true] {
        let mut story = begin(3, 1, true)?;
        let [first, second, absent] = story.nodes();
        story.stop(absent);
        step(&mut story, secs(3));
        story.wait(secs(10))?;
        for node in [first, second] {
            assert!(is_recovering(&story, node));
            assert_eq!(story.replica(node).unwrap().waiting_for, [absent]);
        }
        match is_released {
            true => [first, second]
                .into_iter()
                .for_each(|node| story.then(Fault::Release { node, group: 0 })),
            false => story.start(absent),
        }
        goes_on_without(story, &[absent])?;
    }
    Ok(())
}

/// The machine is put back by 3 s, among its peers, with its masters at hand or silent for a while.
#[test]
fn no_step_hides_a_restore() {
    for (nodes, stock_masters) in [(3, false), (3, true), (6, true)] {
        for (offset, is_deaf) in [(-3, false), (-3, true), (-5, true), (-1, false), (3, false)] {
            let with_a_step = |story: &mut Story, node| {
                if is_deaf {
                    story.then(Fault::SlowTime { node, lag: secs(100), length: secs(6) });
                }
                story.then(Fault::Revert { node });
                step(story, secs(offset));
                let back = Fault::StepSources { offset: Span::ZERO, within: Span::ZERO };
                story.then(Fault::Later { after: secs(20), fault: Box::new(back) });
                story.wait(secs(1))
            };
            let has_waited = put_at_stake(begin(nodes, 1, stock_masters).unwrap(), with_a_step);
            assert_eq!(has_waited, Ok(true), "{nodes} nodes, a step of {offset} s, {is_deaf}");
        }
    }
}

fn revert_and_set_forward(story: &mut Story, node: NodeId) {
    let counter = story.world.counter(node);
    story.then(Fault::Revert { node });
    let by = counter - story.world.counter(node);
    story.then(Fault::Jump { node, by });
}

/// The machine then reads what it would after a pause, but its masters remember the undone time.
#[test]
fn a_host_that_sets_the_counter_forward_does_not_hide_a_restore() {
    for (alone_for, deaf_for, restarts) in
        [(3, 0, false), (0, 0, false), (0, 5, false), (0, 0, true), (0, 5, true)]
    {
        let set_forward = |story: &mut Story, node| {
            story.then(Fault::SlowTime { node, lag: secs(100), length: secs(deaf_for) });
            revert_and_set_forward(story, node);
            if restarts {
                restart_process(story, node);
            }
            story.wait(secs(alone_for))
        };
        assert_eq!(with_the_only_copy_at_stake(None, set_forward), Ok(true));
    }
}

/// Its peers remember the undone time, but the first to reach it is the one that asks for its vote.
#[test]
fn nor_under_stock_servers() {
    for (nodes, restarts) in [(3, false), (3, true), (6, false), (6, true)] {
        let set_forward = |story: &mut Story, node| {
            let group = story.nodes::<3>();
            let others: Vec<_> = story.world.node_ids().filter(|it| !group.contains(it)).collect();
            story.then(Fault::Mend);
            story.part(&[node], &others);
            revert_and_set_forward(story, node);
            if restarts {
                restart_process(story, node);
            }
            story.wait(secs(5))
        };
        assert_eq!(put_at_stake(begin(nodes, 1, true).unwrap(), set_forward), Ok(true));
    }
}

#[test]
fn under_stock_servers_a_pause_or_a_restart_beside_a_dead_node_is_brief() -> Ending {
    for (nodes, restarts) in [(3, false), (3, true), (6, false), (6, true)] {
        let mut story = begin(nodes, 1, true)?;
        let [leader, node, absent] = story.nodes();
        story.stop(absent);
        story.then(match restarts {
            true => Fault::Kill { node, loss: Loss::Unsynced, length: secs(1) },
            false => Fault::Pause { node, length: secs(1) },
        });
        story.wait(secs(1))?;
        assert!(story.pay(leader, 2, secs(2))?, "{nodes} nodes, {restarts}");
        story.start(absent);
        story.end(&[])?;
    }
    Ok(())
}

/// The masters that heard it in the undone time are silent. One that did not is no proof of a mere pause.
#[test]
fn one_master_that_remembers_nothing_does_not_hide_a_restore() {
    let mut story = Story::begin(3, 3, Options::default()).unwrap();
    story.then(Fault::Master { region: 0, master: 0, fault: None, length: secs(60) });
    let set_forward = |story: &mut Story, node| {
        for master in 1..5 {
            story.then(Fault::Master { region: 0, master, fault: None, length: secs(15) });
        }
        story.then(Fault::Master { region: 0, master: 0, fault: None, length: Span::ZERO });
        revert_and_set_forward(story, node);
        Ok(())
    };
    assert_eq!(put_at_stake(story, set_forward), Ok(true));
}

#[test]
fn a_pause_beside_a_dead_node_ends_unaided_once_most_masters_answer() -> Ending {
    for (dead, deaf_for) in [(0, 0), (2, 0), (4, 0), (0, 4)] {
        let mut story = Story::begin(3, 3, Options::default())?;
        let [_, paused, absent] = story.nodes();
        story.stop(absent);
        for master in 0..dead {
            story.then(Fault::Master { region: 0, master, fault: None, length: secs(5) });
        }
        story.then(Fault::SlowTime { node: paused, lag: secs(100), length: secs(deaf_for) });
        story.then(Fault::Pause { node: paused, length: secs(2) });
        story.wait(secs(3))?;
        assert_eq!(is_recovering(&story, paused), dead > 2 || deaf_for > 0);
        goes_on_without(story, &[absent])?;
    }
    Ok(())
}

/// Stock servers remember nothing, and the one peer that is left has not heard from the undone time.
#[test]
#[should_panic(expected = "a counter that is set forward hides the restore")]
fn known_bug_a_restore_that_no_machine_remembers_is_hidden_by_a_counter_set_forward() {
    let set_forward = |story: &mut Story, node| {
        revert_and_set_forward(story, node);
        story.wait(secs(3))
    };
    let mut story = begin(3, 1, true).unwrap();
    let [leader, reverted, laggard] = story.nodes();
    story.part(&[laggard], &[leader, reverted]);
    let has_waited = put_at_stake(story, set_forward);
    assert_eq!(has_waited, Ok(true), "a counter that is set forward hides the restore");
}

/// The undone time was spent under another mark, so the snapshot's own tally has not risen, or is not the newest.
/// But it was also spent in another incarnation, which the third voter knows.
#[test]
fn a_reboot_in_the_undone_time_does_not_hide_a_restore() {
    let outcomes = [(3, false, 0), (3, false, 500), (6, true, 0), (6, true, 500)].map(|case| {
        let (nodes, stock_masters, after) = case;
        let mut story = begin(nodes, 1, stock_masters).unwrap();
        let [_, node, _] = story.nodes();
        let reboot = Fault::Crash { node, loss: Loss::Unsynced, length: millis(10) };
        story.then(Fault::Later { after: millis(after), fault: Box::new(reboot) });
        put_at_stake(story, |story, node| {
            revert_and_set_forward(story, node);
            story.wait(secs(3))
        })
    });
    assert_eq!(outcomes, [const { Ok(true) }; 4]);
}

pub fn restart_masters(story: &mut Story, count: usize, reboots: bool) {
    (0..count).for_each(|master| story.then(Fault::RestartMaster { region: 0, master, reboots }));
}

/// They have forgotten the undone time. Their answers may be slow, and the snapshot older than any lead.
#[test]
fn masters_that_have_rebooted_do_not_hide_a_counter_set_forward() {
    for (rebooted, dead_for, lag, age) in
        [(3, 0, 0, 0), (5, 0, 0, 0), (2, 5, 0, 0), (5, 0, 70, 0), (5, 0, 0, 510)]
    {
        let has_waited = with_the_only_copy_at_stake(None, |story, node| {
            story.wait(secs(age))?;
            restart_masters(story, rebooted, true);
            for master in 2..4 {
                story.then(Fault::Master {
                    region: 0,
                    master,
                    fault: None,
                    length: secs(dead_for),
                });
            }
            // With the fifth, which has forgotten too, those two would be enough.
            story.then(Fault::WipeMaster { region: 0, master: 4 });
            story.then(Fault::SlowTime { node, lag: millis(lag), length: secs(2) });
            revert_and_set_forward(story, node);
            Ok(())
        });
        assert_eq!(has_waited, Ok(true), "{rebooted} masters, {lag} ms late, after {age} s");
    }
}

/// Those that reboot during the pause must be too few to speak for the rest.
#[test]
fn a_pause_beside_a_dead_node_ends_unaided_although_masters_have_rebooted() -> Ending {
    for (before, during) in [(5, 0), (0, 2), (5, 2)] {
        let mut story = Story::begin(3, 3, Options::default())?;
        let [_, paused, absent] = story.nodes();
        story.stop(absent);
        restart_masters(&mut story, before, true);
        story.wait(secs(1))?;
        story.then(Fault::Pause { node: paused, length: secs(2) });
        story.wait(secs(1))?;
        restart_masters(&mut story, during, true);
        goes_on_without(story, &[absent])?;
    }
    Ok(())
}

fn wipe_masters(story: &mut Story, count: usize) {
    (0..count).for_each(|master| story.then(Fault::WipeMaster { region: 0, master }));
}

/// Their counters do not show that they have forgotten the undone time.
fn with_masters_restarted(count: usize) -> Result<bool, Violation> {
    with_the_only_copy_at_stake(None, |story, node| {
        wipe_masters(story, count);
        revert_and_set_forward(story, node);
        story.wait(secs(3))
    })
}

#[test]
fn masters_whose_processes_have_restarted_do_not_outvote_those_that_remember() {
    for count in [3, 4] {
        assert_eq!(with_masters_restarted(count), Ok(true));
    }
}

#[test]
fn a_restart_of_every_master_does_not_hide_a_counter_set_forward() {
    assert_eq!(with_masters_restarted(5), Ok(true));
    let with_their_tallies = |story: &mut Story, node| {
        restart_masters(story, 5, false);
        revert_and_set_forward(story, node);
        story.wait(secs(3))
    };
    assert_eq!(with_the_only_copy_at_stake(None, with_their_tallies), Ok(true));
}

#[test]
fn nor_does_the_word_of_one_that_missed_the_undone_time() {
    let mut story = Story::begin(3, 3, Options::default()).unwrap();
    story.then(Fault::Master { region: 0, master: 4, fault: None, length: secs(60) });
    let set_forward = |story: &mut Story, node| {
        wipe_masters(story, 4);
        story.then(Fault::Master { region: 0, master: 4, fault: None, length: Span::ZERO });
        revert_and_set_forward(story, node);
        story.wait(secs(3))
    };
    assert_eq!(put_at_stake(story, set_forward), Ok(true));
}

#[test]
fn a_pause_in_which_most_masters_forget_waits_for_an_absent_voter_or_for_a_release() -> Ending {
    for wiped in [2, 3] {
        let mut story = Story::begin(3, 3, Options::default())?;
        let [_, paused, absent] = story.nodes();
        story.stop(absent);
        story.then(Fault::Pause { node: paused, length: secs(2) });
        story.wait(secs(1))?;
        wipe_masters(&mut story, wiped);
        story.wait(secs(10))?;
        assert_eq!(is_recovering(&story, paused), wiped > 2);
        if wiped > 2 {
            assert_eq!(story.replica(paused).unwrap().waiting_for, [absent]);
            story.then(Fault::Release { node: paused, group: 0 });
        }
        goes_on_without(story, &[absent])?;
    }
    Ok(())
}

/// Under stock servers the peers keep the tally.
#[test]
fn a_restart_of_every_peer_does_not_hide_a_counter_set_forward() {
    let has_waited = put_at_stake(begin(3, 1, true).unwrap(), |story, node| {
        let [_, _, laggard] = story.nodes();
        restart_process(story, laggard);
        revert_and_set_forward(story, node);
        story.wait(secs(3))
    });
    assert_eq!(has_waited, Ok(true), "a peer that has restarted hides the restore");
}

/// The leader has the transfer, but waits for every voter after its reboot. The third missed the undone time.
#[test]
fn a_peer_that_has_forgotten_is_not_outvoted_by_one_that_missed_the_undone_time() -> Ending {
    let mut story = begin(3, 1, true)?;
    let [leader, reverted, laggard] = story.nodes();
    story.part(&[laggard], &[leader, reverted]);
    story.then(Fault::Snapshot { node: reverted });
    story.wait(secs(2))?;
    assert!(story.pay(leader, 2, secs(2))?);
    story.part(&[leader], &[reverted]);
    story.restart(leader, Loss::Unsynced);
    story.wait(secs(2))?;
    revert_and_set_forward(&mut story, reverted);
    story.then(Fault::Mend);
    story.part(&[leader], &[laggard]);
    story.wait(secs(10))?;
    story.end(&[])
}

/// Only the fourth machine has heard the undone time, and it reboots.
#[test]
fn nor_does_a_reboot_of_the_peer_that_remembered() {
    let mut story = begin(4, 1, true).unwrap();
    let group @ [_, reverted, laggard] = story.nodes();
    let fourth = story.world.node_ids().find(|it| !group.contains(it)).unwrap();
    story.part(&[laggard], &[reverted]);
    let has_waited = put_at_stake(story, |story, node| {
        story.part(&[fourth], &[node]);
        story.restart(fourth, Loss::Unsynced);
        story.wait(secs(2))?;
        revert_and_set_forward(story, node);
        Ok(())
    });
    assert_eq!(has_waited, Ok(true));
}

/// It did not hear the node before the snapshot either, so its word says nothing of the gap.
#[test]
fn nor_does_a_peer_that_has_long_been_out_of_touch() {
    let mut story = begin(3, 1, true).unwrap();
    let [leader, reverted, laggard] = story.nodes();
    story.part(&[laggard], &[leader, reverted]);
    story.wait(secs(2)).unwrap();
    let has_waited = put_at_stake(story, |story, node| {
        revert_and_set_forward(story, node);
        Ok(())
    });
    assert_eq!(has_waited, Ok(true));
}

#[test]
fn under_stock_servers_two_nodes_may_restart_together_beside_a_dead_one() -> Ending {
    let mut story = begin(3, 1, true)?;
    let [first, second, absent] = story.nodes();
    story.stop(absent);
    for to in [2, 3] {
        story.wait(secs(2))?;
        for node in [first, second] {
            story.then(Fault::Kill { node, loss: Loss::Unsynced, length: secs(1) });
        }
        story.wait(secs(5))?;
        assert!(story.pay_from(first, (to - 1, to), secs(5))?);
    }
    story.start(absent);
    story.end(&[])
}

/// The fourth machine keeps the second one's tally rising. So the first has missed counts, as if its file were stale.
fn with_a_peer_that_returns_during_a_restart(down_together: Span) -> Result<Story, Violation> {
    let mut story = begin(4, 1, true)?;
    let [first, second, absent] = story.nodes();
    story.stop(absent);
    for (node, length) in [(first, secs(2)), (second, down_together)] {
        story.then(Fault::Kill { node, loss: Loss::Unsynced, length: Span::MAX });
        story.wait(length)?;
    }
    [first, second].into_iter().for_each(|node| story.start(node));
    story.wait(secs(10)).map(|()| story)
}

#[test]
#[should_panic(expected = "two restarts have stopped the group")]
fn known_bug_a_peer_that_returns_during_a_restart_stops_a_group_beside_a_dead_node() {
    let mut story = with_a_peer_that_returns_during_a_restart(secs(2)).unwrap();
    let [first, _, _] = story.nodes();
    assert!(story.pay(first, 2, secs(5)).unwrap(), "two restarts have stopped the group");
}

/// After 5 s they may have been written off, whatever their disks are like.
#[test]
fn a_release_ends_that_stop_unless_the_two_were_long_down_together() -> Ending {
    for (down_together, is_released) in [(secs(2), true), (secs(6), false)] {
        let mut story = with_a_peer_that_returns_during_a_restart(down_together)?;
        let [first, second, absent] = story.nodes();
        assert_eq!(story.replica(second).unwrap().waiting_for, [absent]);
        [first, second].into_iter().for_each(|node| story.then(Fault::Release { node, group: 0 }));
        assert_eq!(story.pay(first, 2, secs(5))?, is_released);
        story.start(absent);
        story.end(&[])?;
    }
    Ok(())
}

/// The two that return have missed counts, as if their files were stale, and the two that remember are too few.
fn with_masters_that_return_during_a_pause() -> Result<Story, Violation> {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [_, paused, absent] = story.nodes();
    story.stop(absent);
    for master in 0..2 {
        story.then(Fault::Master { region: 0, master, fault: None, length: secs(3) });
    }
    story.wait(secs(2))?;
    story.then(Fault::Pause { node: paused, length: secs(3) });
    story.wait(secs(2))?;
    story.then(Fault::Master { region: 0, master: 2, fault: None, length: secs(60) });
    story.wait(secs(15)).map(|()| story)
}

#[test]
#[should_panic(expected = "the pause has stopped the group")]
fn known_bug_masters_that_return_during_a_pause_stop_a_group_beside_a_dead_node() {
    let mut story = with_masters_that_return_during_a_pause().unwrap();
    let [leader, _, _] = story.nodes();
    assert!(story.pay(leader, 2, secs(5)).unwrap(), "the pause has stopped the group");
}

#[test]
fn a_release_ends_that_stop_too() -> Ending {
    let mut story = with_masters_that_return_during_a_pause()?;
    let [leader, paused, absent] = story.nodes();
    assert_eq!(story.replica(paused).unwrap().waiting_for, [absent]);
    story.then(Fault::Release { node: paused, group: 0 });
    assert!(story.pay(leader, 2, secs(5))?);
    story.start(absent);
    story.end(&[])
}

/// They served on other hosts during the undone time, and are back with the files that they had left.
#[test]
fn stale_files_of_the_masters_do_not_hide_a_counter_set_forward() {
    let move_masters = |story: &mut Story| {
        (0..5).for_each(|master| story.then(Fault::MoveMaster { region: 0, master }))
    };
    let mut story = Story::begin(3, 3, Options::default()).unwrap();
    move_masters(&mut story);
    story.wait(secs(2)).unwrap();
    let has_waited = put_at_stake(story, |story, node| {
        move_masters(story);
        revert_and_set_forward(story, node);
        story.wait(secs(3))
    });
    assert_eq!(has_waited, Ok(true));
}

#[test]
fn a_node_may_restart_with_all_its_masters_beside_a_dead_node() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [_, restarted, absent] = story.nodes();
    story.stop(absent);
    story.then(Fault::Kill { node: restarted, loss: Loss::Unsynced, length: secs(1) });
    restart_masters(&mut story, 5, false);
    goes_on_without(story, &[absent])
}

/// The sources are 4 s ahead for a while, and the machine is put back by just as much. Its one peer heard no
/// master in that time, and so has no old line to tell.
fn with_steps_that_the_peer_has_missed(
    ahead_for: Span,
    deaf_for: Span,
    restarts: bool,
) -> Result<bool, Violation> {
    miss_steps(Story::begin(3, 3, Options::default())?, ahead_for, deaf_for, restarts)
}

fn miss_steps(
    mut story: Story,
    ahead_for: Span,
    deaf_for: Span,
    restarts: bool,
) -> Result<bool, Violation> {
    let [leader, reverted, laggard] = story.nodes();
    story.part(&[laggard], &[leader, reverted]);
    story.then(Fault::SlowTime { node: laggard, lag: secs(1_000), length: ahead_for + secs(4) });
    step(&mut story, secs(4));
    if restarts {
        let fault = Box::new(Fault::Kill { node: reverted, loss: Loss::Unsynced, length: secs(1) });
        story.then(Fault::Later { after: secs(2), fault });
    }
    story.wait(ahead_for)?;
    let revert_at = story.world.now() + secs(4);
    put_at_stake(story, |story, node| {
        step(story, Span::ZERO);
        story.wait(revert_at - story.world.now())?;
        story.then(Fault::SlowTime { node, lag: secs(10_000), length: deaf_for + secs(5) });
        story.then(Fault::Revert { node });
        story.then(Fault::Mend);
        story.wait(deaf_for)
    })
}

#[test]
fn a_step_back_that_its_peer_has_missed_hides_no_restore_from_a_deaf_machine() {
    for deaf_for in [Span::ZERO, secs(1_100)] {
        assert_eq!(with_steps_that_the_peer_has_missed(secs(8), deaf_for, false), Ok(true));
    }
    let story = Story::begin(3, 3, Options { without: "meeting".parse().ok(), trace: 0 }).unwrap();
    assert!(miss_steps(story, secs(8), Span::ZERO, false).is_err());
}

#[test]
fn nor_long_after_the_step_forward() {
    assert_eq!(with_steps_that_the_peer_has_missed(secs(510), Span::ZERO, false), Ok(true));
}

#[test]
fn nor_if_its_process_has_restarted_since_the_step_forward() {
    assert_eq!(with_steps_that_the_peer_has_missed(secs(8), Span::ZERO, true), Ok(true));
}

/// The same, but the machine hears its servers, which agree with it. Its peer stays in touch until the others
/// have compared their counters with it. Any nodes outside the group are cut off when it is put back.
fn with_missed_steps_of_stock_servers(nodes: u16, ahead_for: Span) -> Result<bool, Violation> {
    let mut story = begin(nodes, 1, true)?;
    let group @ [_, reverted, laggard] = story.nodes();
    let others = Vec::from_iter(story.world.node_ids().filter(|it| !group.contains(it)));
    story.then(Fault::Wander { node: laggard, ppb: 0 });
    story.then(Fault::SlowTime { node: laggard, lag: secs(1_000), length: ahead_for + secs(4) });
    step(&mut story, secs(4));
    story.wait(secs(3))?;
    story.part(&[laggard], &[&group[..2], &others].concat());
    story.wait(ahead_for - secs(3))?;
    let revert_at = story.world.now() + secs(4);
    put_at_stake(story, |story, node| {
        step(story, Span::ZERO);
        story.wait(revert_at - story.world.now())?;
        story.then(Fault::Revert { node });
        story.then(Fault::Mend);
        story.part(&[reverted], &others);
        story.wait(secs(3))
    })
}

/// The peer's own counter shows the restore.
#[test]
fn nor_if_the_servers_are_stock_ones() {
    for nodes in [3, 4, 6] {
        assert_eq!(with_missed_steps_of_stock_servers(nodes, secs(10)), Ok(true), "{nodes} nodes");
    }
}

/// No frame of the peer's is ever on time, and its masters bear them all out.
#[test]
fn nor_if_the_peer_is_behind_a_slow_link() -> Ending {
    for stock_masters in [false, true] {
        let mut story = begin(3, 1, stock_masters)?;
        let [leader, reverted, laggard] = story.nodes();
        story.then(Fault::Wander { node: laggard, ppb: 0 });
        story.then(Fault::SlowTime { node: laggard, lag: secs(1_000), length: secs(12) });
        step(&mut story, secs(4));
        story.wait(secs(3))?;
        story.part(&[laggard], &[leader, reverted]);
        story.wait(secs(5))?;
        let revert_at = story.world.now() + secs(4);
        let has_waited = put_at_stake(story, |story, node| {
            step(story, Span::ZERO);
            story.wait(revert_at - story.world.now())?;
            if !stock_masters {
                story.then(Fault::SlowTime { node, lag: secs(10_000), length: secs(8) });
            }
            story.then(Fault::Revert { node });
            let sickness = Sickness::Late(millis(200));
            story.then(Fault::Sick { node: laggard, sickness, length: secs(10) });
            Ok(())
        });
        assert_eq!(has_waited, Ok(true), "stock servers: {stock_masters}");
    }
    Ok(())
}

/// The machine has long been unable to compare its counter with that peer's.
#[test]
fn nor_if_the_lead_on_that_peer_has_expired() {
    let has_waited = with_missed_steps_of_stock_servers(3, secs(510));
    assert_eq!(has_waited, Ok(true), "a step that its peer has missed hides the restore");
}

/// It rejoins on the lower line, and misses the time in which the sources are right again.
#[test]
fn nor_if_the_peer_has_rebooted_since_the_step_back() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [leader, reverted, laggard] = story.nodes();
    let (undone, revert_at) = (secs(12), story.world.now() + secs(12));
    story.then(Fault::Snapshot { node: reverted });
    story.part(&[laggard], &[reverted]);
    story.stop(laggard);
    step(&mut story, undone * -1);
    story.wait(secs(2))?;
    story.start(laggard);
    story.wait(secs(5))?;
    assert!(!is_recovering(&story, laggard));
    story.part(&[laggard], &[leader]);
    story.then(Fault::SlowTime { node: laggard, lag: secs(100), length: secs(4) });
    step(&mut story, Span::ZERO);
    story.wait(secs(2))?;
    assert!(story.pay(leader, 2, secs(1))?);
    story.stop(leader);
    step(&mut story, undone * -1);
    story.wait(revert_at - story.world.now())?;
    story.then(Fault::SlowTime { node: reverted, lag: secs(100), length: secs(5) });
    story.then(Fault::Revert { node: reverted });
    story.then(Fault::Mend);
    story.wait(secs(10))?;
    assert_eq!(story.world.leader_of(0), None);
    step(&mut story, Span::ZERO);
    story.start(leader);
    story.end(&[])
}

fn silence_masters(story: &mut Story, length: Span) {
    (0..5).for_each(|master| story.then(Fault::Master { region: 0, master, fault: None, length }));
}

/// They have shown the step, but the two nodes are yet to meet on the new line.
#[test]
fn masters_that_fall_silent_just_after_a_step_forward_stop_no_group() -> Ending {
    for (after, silent_for) in [(100, 3), (300, 3), (500, 3), (300, 40), (300, 70), (300, 1_100)] {
        let mut story = Story::begin(3, 3, Options::default())?;
        let [_, _, absent] = story.nodes();
        story.stop(absent);
        story.wait(secs(2))?;
        step(&mut story, secs(3));
        story.wait(millis(after))?;
        silence_masters(&mut story, secs(silent_for));
        story.wait(secs(silent_for))?;
        goes_on_without(story, &[absent])?;
    }
    Ok(())
}

#[test]
fn nor_if_an_emptied_node_returns_while_they_are_silent() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [_, _, emptied] = story.nodes();
    story.stop(emptied);
    story.wait(secs(2))?;
    step(&mut story, secs(3));
    story.wait(secs(20))?;
    silence_masters(&mut story, secs(3));
    story.then(Fault::Start { node: emptied, loss: Loss::Everything });
    goes_on_without(story, &[])
}

/// A node that has rebooted is heard once the masters have answered, and those that may fail are not waited for.
#[test]
fn a_rebooted_node_is_met_although_masters_are_dead_or_slow() -> Ending {
    for (dead, lag) in [(2, 0), (0, 70)] {
        let mut story = Story::begin(3, 3, Options::default())?;
        let [leader, rebooted, other] = story.nodes();
        for master in 0..dead {
            story.then(Fault::Master { region: 0, master, fault: None, length: secs(10) });
        }
        for node in [leader, other] {
            story.then(Fault::SlowTime { node, lag: millis(lag), length: secs(10) });
        }
        story.restart(rebooted, Loss::Unsynced);
        story.wait(secs(2))?;
        assert!(!is_recovering(&story, rebooted));
        story.end(&[])?;
    }
    Ok(())
}

/// Its two referees differ, so the lead on the one that has jumped is never renewed.
#[test]
fn under_stock_servers_a_peer_whose_counter_has_jumped_is_met_beside_a_dead_node() -> Ending {
    let mut story = begin(3, 1, true)?;
    let [absent, restarted, jumped] = story.nodes();
    story.then(Fault::Jump { node: jumped, by: secs(2) });
    story.wait(secs(20))?;
    story.stop(absent);
    story.wait(secs(3))?;
    story.then(Fault::Kill { node: restarted, loss: Loss::Unsynced, length: secs(1) });
    goes_on_without(story, &[absent])
}

/// Its peers are its referees, and they are 60 ms away.
#[test]
fn under_stock_servers_a_restart_beside_a_dead_node_costs_two_seconds_across_regions() -> Ending {
    for (nodes, absent, restarted) in
        [3, 6].into_iter().flat_map(|it| [(it, 0, 1), (it, 1, 0), (it, 1, 2)])
    {
        let mut story = begin(nodes, 3, true)?;
        let group: [_; 3] = story.nodes();
        story.stop(group[absent]);
        story.wait(secs(3))?;
        story.then(Fault::Kill { node: group[restarted], loss: Loss::Unsynced, length: Span::MAX });
        story.wait(millis(500))?;
        story.start(group[restarted]);
        let (began, other) = (story.world.now(), group[3 - absent - restarted]);
        // The other refuses while it has no witness.
        let limit = secs(2) + millis(180);
        while !story.pay(other, 2, limit)? && story.world.now() - began < limit {
            story.wait(millis(10))?;
        }
        assert!(story.world.now() - began < limit, "{nodes} nodes, {absent} and {restarted}");
        story.start(group[absent]);
        story.end(&[])?;
    }
    Ok(())
}

/// No machine has rebooted or was restored. But the frozen one could have been, and could have confirmed a
/// transfer with the other before that lost its disk.
#[test]
#[should_panic(expected = "a freeze has stopped the group")]
fn known_bug_a_freeze_beside_a_lost_disk_stops_the_group() {
    let mut story = Story::begin(3, 3, Options::default()).unwrap();
    let [emptied, frozen, other] = story.nodes();
    story.then(Fault::Freeze { node: frozen, length: secs(1) });
    story.restart(emptied, Loss::Everything);
    story.wait(secs(20)).unwrap();
    assert!(story.pay(other, 2, secs(5)).unwrap(), "a freeze has stopped the group");
}

/// It has rebooted since the step, so its peers' old line is ahead of any that it knows.
#[test]
fn a_node_that_was_borne_out_against_an_old_line_stays_so_after_a_pause() -> Ending {
    let mut story = begin(4, 1, true)?;
    let [_, node, absent] = story.nodes();
    step(&mut story, secs(-1));
    story.wait(secs(5))?;
    story.restart(node, Loss::Unsynced);
    story.wait(secs(5))?;
    story.stop(absent);
    story.then(Fault::Pause { node, length: secs(1) });
    goes_on_without(story, &[absent])
}

/// An answer that takes over 250 ms could hide a restore, so no peer bears out the step.
#[test]
#[should_panic(expected = "a step of the sources has stopped the group")]
fn known_bug_a_step_beside_a_dead_node_on_slow_links_holds_its_groups() {
    with_far_referees(millis(140)).unwrap();
}

#[test]
fn peers_that_answer_within_a_quarter_of_a_second_bear_out_a_step() -> Ending {
    with_far_referees(millis(90))
}

fn with_far_referees(wan_delay: Span) -> Ending {
    let shape = Shape { nodes: 4, regions: 3, groups: 3, wan_delay, ..Shape::default() };
    let world = World::new(Shape { stock_masters: true, ..shape }, 1, Options::default());
    let mut story = Story { world };
    story.wait(secs(25))?;
    let [_, _, absent] = story.nodes();
    story.stop(absent);
    story.wait(secs(10))?;
    assert!(story.world.leader_of(0).is_some());
    step(&mut story, secs(3));
    story.wait(secs(60))?;
    assert!(story.world.leader_of(0).is_some(), "a step of the sources has stopped the group");
    Ok(())
}

/// The peer has missed counts of the others' tallies, and so cannot show that their counters have not caught up.
#[test]
#[should_panic(expected = "a step of the sources has stopped the group")]
fn known_bug_a_peer_whose_process_was_down_during_a_step_cannot_bear_it_out() {
    with_a_peer_down_during_a_step().unwrap();
}

fn with_a_peer_down_during_a_step() -> Ending {
    for (offset, before) in [(millis(-557), millis(900)), (secs(3), secs(5))] {
        let mut story = begin(4, 1, true)?;
        let [_, peer, absent] = story.nodes();
        story.stop(absent);
        story.wait(secs(5))?;
        story.then(Fault::Kill { node: peer, loss: Loss::Unsynced, length: before + secs(1) });
        story.wait(before)?;
        step(&mut story, offset);
        goes_on_without(story, &[absent])?;
    }
    Ok(())
}

/// From `after` the restore on, the host makes up the lost time in 60 jumps, each too small for a gap or a break.
/// Neither peer that is left has heard the machine for a while, and both then find its counter right.
fn with_a_counter_that_catches_up(
    after: Span,
    period: Span,
    is_deaf: bool,
) -> Result<bool, Violation> {
    let mut story = begin(4, 1, true)?;
    let group @ [_, reverted, laggard] = story.nodes();
    let fourth = story.world.node_ids().find(|it| !group.contains(it)).unwrap();
    story.wait(secs(5))?;
    story.part(&[laggard, fourth], &[reverted]);
    story.wait(secs(3))?;
    put_at_stake(story, |story, node| {
        let counter = story.world.counter(node);
        story.then(Fault::Revert { node });
        let lost = counter - story.world.counter(node);
        story.wait(after)?;
        if is_deaf {
            story.then(Fault::SlowTime { node, lag: secs(100), length: period * 60 + secs(5) });
        }
        for _ in 0..60 {
            story.then(Fault::Jump { node, by: Span::from_nanos(lost.as_nanos() / 60) });
            story.wait(period)?;
        }
        story.wait(secs(3))
    })
}

#[test]
fn a_counter_that_catches_up_does_not_pass_a_restore_off_as_a_step() {
    for (period, is_deaf) in [(millis(110), false), (millis(110), true), (secs(2), false)] {
        let has_waited = with_a_counter_that_catches_up(secs(5), period, is_deaf);
        assert_eq!(has_waited, Ok(true), "a jump every {period}, {is_deaf}");
    }
}

/// Its clock never follows the counter's loss, so the machine reads what it would after a cut.
#[test]
#[should_panic(expected = "a counter that catches up at once hides the restore")]
fn known_bug_a_counter_that_catches_up_at_once_hides_a_restore() {
    let has_waited = with_a_counter_that_catches_up(Span::ZERO, millis(110), true);
    assert_eq!(has_waited, Ok(true), "a counter that catches up at once hides the restore");
}

/// The restore is brief, and the machine is then cut off until the line's allowance for drift has grown as large.
fn with_a_gain_that_passes_for_drift(
    lost: Span,
    alone: Span,
    gain: Span,
) -> Result<bool, Violation> {
    let tell = || {
        let mut story = begin(4, 1, true)?;
        let group @ [_, reverted, laggard] = story.nodes();
        let fourth = story.world.node_ids().find(|it| !group.contains(it)).unwrap();
        story.wait(secs(5))?;
        story.part(&[laggard, fourth], &[reverted]);
        story.wait(secs(3)).map(|()| story)
    };
    let (mut story, copy) = (tell()?, tell()?);
    let [leader, reverted, laggard] = story.nodes();
    let then = story.world.counter(reverted);
    story.world.take_snapshot_from(reverted, copy.world);
    story.part(&[laggard], &[leader, reverted]);
    assert!(story.pay(leader, 2, secs(3))?);
    story.stop(leader);
    story.wait((lost - (story.world.counter(reverted) - then)).max(Span::ZERO))?;
    story.then(Fault::Revert { node: reverted });
    // A negative gain stands for a parting of the counters by so many ppm, within the assumptions.
    if gain < Span::ZERO {
        let half = -gain.as_nanos() / 2_000;
        for node in Vec::from_iter(story.world.node_ids()) {
            story.then(Fault::Wander { node, ppb: if node == reverted { half } else { -half } });
        }
    }
    story.wait(alone)?;
    for _ in 0..gain.as_nanos() / 5_000_000 {
        story.then(Fault::Jump { node: reverted, by: millis(5) });
        story.wait(secs(1))?;
    }
    story.wait(secs(10))?;
    story.then(Fault::Mend);
    story.wait(secs(10))?;
    let has_waited = story.world.leader_of(0).is_none();
    story.read(laggard);
    story.wait(secs(1))?;
    story.start(leader);
    story.end(&[]).map(|()| has_waited)
}

#[test]
fn a_gain_that_passes_for_drift_does_not_pass_a_restore_off_as_a_step() {
    for (alone, gain) in [(50, 105), (70, 115), (300, -400)] {
        let has_waited = with_a_gain_that_passes_for_drift(millis(150), secs(alone), millis(gain));
        assert_eq!(has_waited, Ok(true), "alone for {alone} s, with a gain of {gain}");
    }
}

/// A node that gives up its proof is doubted too, and so counts as missing beside the dead one. Two of four are no quorum.
#[test]
fn a_release_ends_the_wait_of_the_clocks_after_a_step_beside_a_peer_that_was_down() -> Ending {
    let mut story = begin(4, 1, true)?;
    let [_, peer, absent] = story.nodes();
    story.stop(absent);
    story.wait(secs(5))?;
    story.then(Fault::Kill { node: peer, loss: Loss::Unsynced, length: millis(1_900) });
    story.wait(millis(900))?;
    step(&mut story, millis(-557));
    story.wait(secs(40))?;
    let waits = |it: &Story| it.world.lanes_of(peer).find_map(|it| it.clock_waits_for);
    assert_eq!(waits(&story), Some(vec![absent]));

    for node in story.world.node_ids().filter(|&it| it != absent) {
        story.then(Fault::ClockWord { node, lost: vec![] });
        story.then(Fault::Release { node, group: 0 });
    }
    assert!(story.wait_until(secs(10), |it| it.world.leader_of(0).is_some())?);
    assert!(waits(&story).is_none() && story.pay(peer, 2, secs(5))?);
    story.start(absent);
    story.end(&[])
}
