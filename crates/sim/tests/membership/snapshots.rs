//! A virtual machine that is put back to a snapshot has an old disk, although its node never stopped.

use meridian_engine::Role;
use meridian_model::NodeId;
use meridian_sim::{Fault, Loss, Options, Safeguard, Violation};
use meridian_time::Span;

use crate::story::{Ending, Story, secs};

pub fn is_recovering(story: &Story, node: NodeId) -> bool {
    story.replica(node).is_some_and(|it| it.role == Role::Recovering)
}

pub fn restart_process(story: &mut Story, node: NodeId) {
    story.then(Fault::Kill { node, loss: Loss::Unsynced, length: Span::MAX });
    story.start(node);
}

/// After the snapshot, its machine and the leader confirm a transfer that the third misses. The leader
/// goes down, and `revert` puts the machine back. Returns whether the two that are left have waited.
pub fn with_the_only_copy_at_stake(
    without: Option<Safeguard>,
    revert: impl Fn(&mut Story, NodeId) -> Ending,
) -> Result<bool, Violation> {
    put_at_stake(Story::begin(3, 3, Options { without, ..Options::default() })?, revert)
}

pub fn put_at_stake(
    mut story: Story,
    revert: impl Fn(&mut Story, NodeId) -> Ending,
) -> Result<bool, Violation> {
    let [leader, reverted, laggard] = story.nodes();
    story.then(Fault::Snapshot { node: reverted });
    story.wait(secs(2))?;
    story.part(&[laggard], &[leader, reverted]);
    assert!(story.pay(leader, 2, secs(2))?);
    story.stop(leader);
    story.wait(secs(1))?;
    revert(&mut story, reverted)?;
    story.then(Fault::Mend);
    story.wait(secs(10))?;
    let has_waited = story.world.leader_of(0).is_none();
    story.read(laggard);
    story.wait(secs(1))?;
    story.start(leader);
    story.end(&[]).map(|()| has_waited)
}

#[test]
fn a_node_that_finds_that_it_has_lost_time_recovers_and_voids_its_mark() {
    for restarts in [false, true] {
        let alone_at_first = |story: &mut Story, node| {
            story.then(Fault::Revert { node });
            story.wait(secs(3))?;
            if restarts {
                restart_process(story, node);
            }
            Ok(())
        };
        assert!(with_the_only_copy_at_stake(None, alone_at_first).unwrap());
        assert!(with_the_only_copy_at_stake(Some(Safeguard::MarkTime), alone_at_first).is_err());
    }
}

#[test]
fn it_gives_no_vote_before_its_masters_have_told_it() {
    let among_peers = |story: &mut Story, node| {
        story.then(Fault::SlowTime { node, lag: secs(5), length: secs(3) });
        story.then(Fault::Revert { node });
        Ok(())
    };
    assert!(with_the_only_copy_at_stake(None, among_peers).unwrap());
    assert!(with_the_only_copy_at_stake("future-frames".parse().ok(), among_peers).is_err());
}

/// The machine's clock is as sure as it was in the snapshot. Its peer's has long been refusing.
#[test]
fn nor_to_a_peer_that_can_only_reckon_the_time() {
    let in_the_dark = |story: &mut Story, node| {
        let [_, _, laggard] = story.nodes();
        story.then(Fault::SlowTime { node: laggard, lag: secs(100), length: secs(65) });
        story.wait(secs(60))?;
        story.then(Fault::SlowTime { node, lag: secs(100), length: secs(5) });
        story.then(Fault::Revert { node });
        Ok(())
    };
    assert!(with_the_only_copy_at_stake(None, in_the_dark).unwrap());
    assert!(with_the_only_copy_at_stake("future-frames".parse().ok(), in_the_dark).is_err());
}

/// The machine then sees nothing amiss, so it is its peer that must wait.
#[test]
fn a_step_back_of_the_sources_does_not_hide_a_restore() {
    let hidden = |story: &mut Story, node| {
        story.then(Fault::Revert { node });
        story.then(Fault::StepSources { offset: secs(-3), within: Span::ZERO });
        story.then(Fault::Later {
            after: secs(20),
            fault: Box::new(Fault::StepSources { offset: Span::ZERO, within: Span::ZERO }),
        });
        story.wait(secs(1))
    };
    assert!(with_the_only_copy_at_stake(None, hidden).unwrap());
}

/// A freeze looks just the same, so that is the price. The operator knows which it was.
#[test]
fn a_frozen_machine_waits_for_an_absent_voter_or_for_a_release() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [leader, frozen, absent] = story.nodes();
    story.stop(absent);
    story.then(Fault::Freeze { node: frozen, length: secs(1) });
    story.wait(secs(10))?;
    assert!(is_recovering(&story, frozen));
    assert_eq!(story.replica(frozen).unwrap().waiting_for, [absent]);
    story.then(Fault::Release { node: frozen, group: 0 });
    story.wait(secs(2))?;
    assert!(story.pay(leader, 2, secs(2))?);
    story.start(absent);
    story.end(&[])
}

#[test]
fn a_proof_is_kept_until_the_node_can_tell_the_time() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [absent, restarted, other] = story.nodes();
    story.stop(absent);
    story.wait(secs(2))?;
    story.then(Fault::SlowTime { node: restarted, lag: secs(20), length: secs(8) });
    for _ in 0..2 {
        restart_process(&mut story, restarted);
        story.wait(secs(3))?;
        assert!(is_recovering(&story, restarted));
    }
    story.wait(secs(5))?;
    assert!(story.pay(other, 2, secs(2))?);
    story.start(absent);
    story.end(&[])
}

#[test]
fn a_node_that_cannot_judge_its_mark_still_rejoins_a_whole_group() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [_, restarted, _] = story.nodes();
    story.then(Fault::SlowTime { node: restarted, lag: secs(20), length: secs(8) });
    restart_process(&mut story, restarted);
    story.wait(secs(3))?;
    assert_eq!(story.replica(restarted).unwrap().role, Role::Follower);
    story.end(&[])
}

/// Each finds the time 3 s ahead of its counter, as in that step. So their agreeing cannot end the wait.
#[test]
fn a_freeze_of_its_peer_for_as_long_does_not_pass_a_restore_off_as_a_step() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [leader, reverted, frozen] = story.nodes();
    story.then(Fault::Snapshot { node: reverted });
    story.then(Fault::Freeze { node: frozen, length: secs(3) });
    story.part(&[frozen], &[leader, reverted]);
    let revert_at = story.world.now() + secs(3);
    story.wait(secs(1))?;
    assert!(story.pay(leader, 2, secs(1))?);
    story.stop(leader);
    story.wait(revert_at - story.world.now())?;
    story.then(Fault::Revert { node: reverted });
    story.then(Fault::Mend);
    story.wait(secs(10))?;
    assert_eq!(story.world.leader_of(0), None);
    story.start(leader);
    story.end(&[])
}
