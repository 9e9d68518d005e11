//! A machine is put back by just as much as the sources have stepped back, so its clock shows nothing. It must
//! give no vote until referees that can tell have borne it out.

use meridian_model::NodeId;
use meridian_sim::{Fault, Loss, Violation};
use meridian_time::Span;

use crate::snapshots::{is_recovering, put_at_stake, restart_process};
use crate::steps_or_restores::{begin, goes_on_without, millis, restart_masters, step};
use crate::story::{Ending, Story, secs};

fn deafen(story: &mut Story, node: NodeId, length: Span) {
    story.then(Fault::SlowTime { node, lag: secs(10_000), length });
}

/// The sources step back after the transfer, and `revert` is called once that much time has passed.
fn with_a_step_back(
    story: Story,
    undone: Span,
    before: impl Fn(&mut Story) -> Ending,
    revert: impl Fn(&mut Story, NodeId),
) -> Result<bool, Violation> {
    let revert_at = story.world.now() + undone;
    put_at_stake(story, |story, node| {
        before(story)?;
        step(story, undone * -1);
        story.wait(revert_at - story.world.now())?;
        revert(story, node);
        let back = Fault::StepSources { offset: Span::ZERO, within: Span::ZERO };
        story.then(Fault::Later { after: secs(12), fault: Box::new(back) });
        Ok(())
    })
}

#[test]
fn a_peer_whose_old_line_has_expired_gets_no_vote_from_a_restored_machine() -> Ending {
    let revert = |story: &mut Story, node| {
        deafen(story, node, secs(8));
        story.then(Fault::Revert { node });
    };
    assert!(with_a_step_back(begin(3, 1, false)?, secs(520), |_| Ok(()), revert)?);
    Ok(())
}

/// Their counters have begun anew, so they find the restored one no different from any other.
#[test]
fn masters_that_have_rebooted_do_not_pass_a_restore_off_as_a_step() -> Ending {
    for (count, restart_deaf_for) in [(3, None), (5, None), (5, Some(0)), (5, Some(4))] {
        let reboot = |story: &mut Story| {
            // Or they would hear its tally.
            let [_, reverted, _] = story.nodes();
            story.restart(reverted, Loss::Unsynced);
            story.wait(millis(10))?;
            restart_masters(story, count, true);
            story.wait(secs(2))
        };
        let revert = |story: &mut Story, node| {
            story.then(Fault::Revert { node });
            if let Some(deaf_for) = restart_deaf_for {
                story.wait(secs(4)).unwrap();
                deafen(story, node, secs(deaf_for));
                restart_process(story, node);
            }
        };
        let mut story = begin(3, 1, false)?;
        // Unless it has expired, the peer's old line holds back a machine that hears no master.
        let undone = secs(if restart_deaf_for > Some(0) { 520 } else { 8 });
        story.wait(undone * 2)?;
        assert!(with_a_step_back(story, undone, reboot, revert)?, "{count}");
    }
    Ok(())
}

/// The peer comes to a lower line in the undone time, and `forget` takes its memory of the higher one. It then
/// misses the time in which the sources are right again.
fn with_a_peer_that_forgets(
    mut story: Story,
    forget: fn(&mut Story, NodeId),
    deaf_for: Span,
) -> Ending {
    let [leader, reverted, laggard] = story.nodes();
    let others = Vec::from_iter(story.world.node_ids().filter(|&it| it != laggard));
    let outsiders =
        Vec::from_iter(others.iter().copied().filter(|&it| it != leader && it != reverted));
    let (undone, revert_at) = (secs(16), story.world.now() + secs(16));
    story.then(Fault::Snapshot { node: reverted });
    story.part(&[laggard], &[reverted]);
    step(&mut story, undone * -1);
    story.wait(secs(3))?;
    forget(&mut story, laggard);
    story.wait(secs(6))?;
    assert!(!is_recovering(&story, laggard));
    story.part(&[laggard], &others);
    deafen(&mut story, laggard, secs(5));
    step(&mut story, Span::ZERO);
    story.wait(secs(3))?;
    assert!(story.pay(leader, 2, secs(1))?);
    story.stop(leader);
    step(&mut story, undone * -1);
    story.wait(revert_at - story.world.now())?;
    deafen(&mut story, reverted, deaf_for);
    story.then(Fault::Revert { node: reverted });
    story.then(Fault::Mend);
    story.part(&[reverted], &outsiders);
    story.wait(secs(10))?;
    assert_eq!(story.world.leader_of(0), None);
    step(&mut story, Span::ZERO);
    story.start(leader);
    story.end(&[])
}

/// Its counter falls back by more than is undone.
fn reboot(story: &mut Story, node: NodeId) {
    story.stop(node);
    story.then(Fault::Jump { node, by: secs(-30) });
    story.start(node);
}

/// A jump of its counter ends its era, and its old line goes with that.
#[test]
fn nor_does_a_peer_that_has_lost_its_old_line_and_kept_its_mark() -> Ending {
    let jump = |story: &mut Story, node| story.then(Fault::Jump { node, by: secs(-1) });
    with_a_peer_that_forgets(begin(3, 1, false)?, jump, secs(5))
}

/// It is the one referee in reach, and its counter has begun anew.
#[test]
fn nor_under_stock_servers_does_a_peer_that_has_rebooted() -> Ending {
    let mut story = begin(5, 1, true)?;
    story.wait(secs(30))?;
    with_a_peer_that_forgets(story, reboot, Span::ZERO)
}

/// Since its restart the machine has heard that peer, but has had no answer to its own greeting.
#[test]
fn nor_does_a_rebooted_peer_whose_earlier_mark_it_never_knew() -> Ending {
    let mut story = begin(3, 1, false)?;
    let [_, reverted, laggard] = story.nodes();
    story.mute(&[reverted], &[laggard]);
    restart_process(&mut story, reverted);
    story.wait(secs(2))?;
    restart_process(&mut story, laggard);
    story.wait(secs(30))?;
    with_a_peer_that_forgets(story, reboot, secs(5))
}

/// The sources are 4 s ahead for a while, which the peer misses. It stays in touch until the snapshot.
fn with_a_deaf_peer(ahead_for: Span, then: impl Fn(&mut Story, NodeId) -> Ending) -> Ending {
    let mut story = begin(4, 1, true)?;
    let group @ [leader, reverted, laggard] = story.nodes();
    let fourth = story.world.node_ids().find(|it| !group.contains(it)).unwrap();
    story.then(Fault::Wander { node: laggard, ppb: 0 });
    deafen(&mut story, laggard, ahead_for + secs(4));
    step(&mut story, secs(4));
    story.wait(ahead_for)?;
    story.part(&[laggard], &[leader, reverted]);
    let revert_at = story.world.now() + secs(4);
    let has_waited = put_at_stake(story, |story, node| {
        step(story, Span::ZERO);
        story.wait(revert_at - story.world.now())?;
        story.then(Fault::Revert { node });
        story.part(&[node], &[fourth]);
        then(story, node)?;
        story.then(Fault::Mend);
        story.part(&[node], &[fourth]);
        story.wait(secs(3))
    })?;
    assert!(has_waited);
    Ok(())
}

/// No lead was noted on a referee that told another time, so the last one had expired.
#[test]
fn nor_does_a_peer_that_has_long_been_on_another_line() -> Ending {
    with_a_deaf_peer(secs(510), |_, _| Ok(()))
}

/// While its era is in doubt, a lane meets its peers at once.
#[test]
fn a_restart_out_of_reach_of_all_referees_hides_no_restore() -> Ending {
    for ahead_for in [secs(10), secs(510)] {
        with_a_deaf_peer(ahead_for, |story, node| {
            story.then(Fault::Kill { node, loss: Loss::Unsynced, length: secs(1) });
            story.wait(secs(4))
        })?;
    }
    Ok(())
}

/// Its own counter cannot be compared with theirs any more, but its peer is where it was.
#[test]
fn a_node_meets_its_peers_after_all_its_masters_have_rebooted() -> Ending {
    let mut story = begin(3, 1, false)?;
    let [_, restarted, absent] = story.nodes();
    story.stop(absent);
    restart_masters(&mut story, 5, true);
    story.wait(secs(5))?;
    step(&mut story, secs(-1));
    story.wait(secs(5))?;
    restart_process(&mut story, restarted);
    goes_on_without(story, &[absent])
}

/// The two have met, so nothing turns on their counters, unless the one has restarted since.
#[test]
fn under_stock_servers_a_peer_that_was_long_cut_off_may_need_a_release() -> Ending {
    for restarts in [false, true] {
        let mut story = begin(3, 1, true)?;
        let [absent, node, returning] = story.nodes();
        story.part(&[returning], &[absent, node]);
        story.wait(secs(510))?;
        if restarts {
            restart_process(&mut story, node);
            story.wait(secs(5))?;
        }
        story.stop(absent);
        story.then(Fault::Mend);
        story.wait(secs(10))?;
        assert_eq!(is_recovering(&story, node), restarts);
        if restarts {
            assert_eq!(story.replica(node).unwrap().waiting_for, [absent]);
            story.then(Fault::Release { node, group: 0 });
        }
        goes_on_without(story, &[absent])?;
    }
    Ok(())
}

/// Its masters reboot while its one peer restarts. That peer has kept its mark, so it is still one that was met.
#[test]
fn a_peer_that_has_restarted_speaks_for_masters_that_have_rebooted() -> Ending {
    let mut story = begin(3, 3, false)?;
    let [restarted, absent, node] = story.nodes();
    story.stop(absent);
    story.then(Fault::Kill { node: restarted, loss: Loss::Unsynced, length: millis(500) });
    let region = story.world.topology().nodes[usize::from(node)].region.into();
    story.wait(millis(200))?;
    (0..5).for_each(|master| story.then(Fault::RestartMaster { region, master, reboots: true }));
    story.wait(secs(10))?;
    restart_process(&mut story, node);
    goes_on_without(story, &[absent])
}

/// It must meet the machine that has rebooted, which is its only referee in reach.
fn with_a_reboot_during_a_cut() -> Result<Story, Violation> {
    let mut story = begin(4, 1, true)?;
    let group @ [node, cut_off, absent] = story.nodes();
    let outsider = story.world.node_ids().find(|it| !group.contains(it)).unwrap();
    story.stop(absent);
    story.part(&[cut_off], &[node, outsider]);
    story.wait(millis(300))?;
    reboot(&mut story, outsider);
    story.wait(secs(3))?;
    story.then(Fault::Mend);
    story.wait(secs(20)).map(|()| story)
}

#[test]
#[should_panic(expected = "a reboot has stopped the group")]
fn known_bug_a_referee_that_reboots_during_a_cut_stops_a_group_beside_a_dead_node() {
    let mut story = with_a_reboot_during_a_cut().unwrap();
    let [node, _, _] = story.nodes();
    assert!(story.pay(node, 2, secs(5)).unwrap(), "a reboot has stopped the group");
}

#[test]
fn a_release_ends_the_stop_after_a_referees_reboot() -> Ending {
    let mut story = with_a_reboot_during_a_cut()?;
    let [node, cut_off, absent] = story.nodes();
    assert_eq!(story.replica(node).unwrap().waiting_for, [absent]);
    [node, cut_off].into_iter().for_each(|node| story.then(Fault::Release { node, group: 0 }));
    goes_on_without(story, &[absent])
}

/// Its peer's counter is compared across the whole absence, in which there was nothing to undo.
#[test]
fn under_stock_servers_a_process_may_be_down_for_eight_minutes_beside_a_dead_node() -> Ending {
    let mut story = begin(3, 1, true)?;
    let [other, restarted, absent] = story.nodes();
    story.then(Fault::Wander { node: other, ppb: -90_000 });
    story.then(Fault::Wander { node: restarted, ppb: 90_000 });
    story.stop(absent);
    story.then(Fault::Kill { node: restarted, loss: Loss::Unsynced, length: secs(480) });
    story.wait(secs(480))?;
    goes_on_without(story, &[absent])
}

/// The one that takes the step first hears the other's earlier old line, while its own is in doubt. Both then wait
/// for their second referee. Whichever is borne out last must not give up for having heard that line so long ago.
#[test]
fn a_peer_that_is_borne_out_a_moment_sooner_costs_no_proof() -> Ending {
    for phase in 0..8 {
        let mut story = begin(4, 1, true)?;
        let [_, peer, absent] = story.nodes();
        step(&mut story, secs(-1));
        story.wait(secs(5))?;
        story.stop(absent);
        story.wait(secs(2) + millis(30) * phase)?;
        story.then(Fault::Kill {
            node: peer,
            loss: Loss::Unsynced,
            length: millis(1_500 + 40 * phase),
        });
        story.then(Fault::StepSources { offset: millis(-1_500), within: millis(150) });
        goes_on_without(story, &[absent])?;
    }
    Ok(())
}
