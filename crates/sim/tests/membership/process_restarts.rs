//! A restart that can prove its disk need not hear every peer, and one that cannot must.

use meridian_engine::Role;
use meridian_model::NodeId;
use meridian_sim::{Fault, Loss, Options, Safeguard, Shape, Violation};
use meridian_time::Span;

use crate::story::{BRIEFLY, Ending, Story, secs};

fn kill(story: &mut Story, node: NodeId) {
    story.then(Fault::Kill { node, loss: Loss::Unsynced, length: Span::MAX });
}

fn is_recovering(story: &Story, node: NodeId) -> bool {
    story.replica(node).is_some_and(|it| it.role == Role::Recovering)
}

#[test]
fn a_group_serves_soon_after_a_restart_while_another_node_is_down() -> Ending {
    for (down, restarted) in [(0, 1), (1, 0), (1, 2)] {
        let mut story = Story::begin(3, 3, Options::default())?;
        let nodes: [_; 3] = story.nodes();
        story.stop(nodes[down]);
        // The second time, the proof rests on a start that was itself proved.
        for _ in 0..2 {
            story.wait(secs(2))?;
            kill(&mut story, nodes[restarted]);
            story.wait(secs(5))?;
            story.start(nodes[restarted]);
        }
        // Until its clock has started, its peer has no witness and refuses.
        story.wait(secs(1))?;
        assert!(story.pay(nodes[3 - down - restarted], 2, secs(1))?);
        story.start(nodes[down]);
        story.end(&[])?;
    }
    Ok(())
}

/// Two replicas confirm a transfer that the third misses. One of the two then goes down, and the other
/// comes back as `comeback` has it, beside the third.
fn with_the_only_copy_at_stake(
    options: Options,
    comeback: impl Fn(&mut Story, NodeId) -> Ending,
) -> Result<bool, Violation> {
    put_the_only_copy_at_stake(Story::begin(3, 3, options)?, comeback)
}

fn put_the_only_copy_at_stake(
    mut story: Story,
    comeback: impl Fn(&mut Story, NodeId) -> Ending,
) -> Result<bool, Violation> {
    let [leader, follower, laggard] = story.nodes();
    story.part(&[laggard], &[leader, follower]);
    story.then(Fault::BackUp { node: follower });
    assert!(story.pay(leader, 2, secs(2))?);
    story.stop(leader);
    kill(&mut story, follower);
    comeback(&mut story, follower)?;
    story.then(Fault::Mend);
    story.wait(secs(5))?;
    let has_waited = is_recovering(&story, follower);
    story.read(laggard);
    story.wait(secs(1))?;
    story.start(leader);
    story.end(&[]).map(|()| has_waited)
}

fn on_the_old_disk(story: &mut Story, node: NodeId) -> Ending {
    story.then(Fault::Start { node, loss: Loss::SinceBackup });
    Ok(())
}

fn from_the_snapshot(story: &mut Story, node: NodeId) -> Ending {
    story.then(Fault::RestoreMemory { node });
    on_the_old_disk(story, node)
}

fn without(safeguard: Safeguard) -> Options {
    Options { without: Some(safeguard), ..Options::default() }
}

#[test]
fn the_only_copy_is_enough_if_it_is_proved() {
    let as_it_was = |story: &mut Story, node| {
        story.start(node);
        Ok(())
    };
    assert!(!with_the_only_copy_at_stake(Options::default(), as_it_was).unwrap());
}

#[test]
fn an_old_folder_is_not_proved_within_the_same_boot() {
    assert!(with_the_only_copy_at_stake(Options::default(), on_the_old_disk).unwrap());
    assert!(with_the_only_copy_at_stake(without(Safeguard::MarkLog), on_the_old_disk).is_err());
}

#[test]
fn a_restored_machine_is_not_proved_by_its_old_mark() {
    assert!(with_the_only_copy_at_stake(Options::default(), from_the_snapshot).unwrap());
    let shape = Shape { groups: 1, signals_restores: false, ..Shape::default() };
    let unsignalled = Story::begin_in(shape, Options::default()).unwrap();
    assert!(put_the_only_copy_at_stake(unsignalled, from_the_snapshot).is_err());
}

#[test]
fn an_old_folder_does_not_become_proved_by_another_restart() {
    for first_life in [0, 1, 1_000].map(Span::from_millis) {
        let twice = |story: &mut Story, node| {
            on_the_old_disk(story, node)?;
            story.wait(first_life)?;
            kill(story, node);
            story.start(node);
            Ok(())
        };
        assert!(with_the_only_copy_at_stake(Options::default(), twice).unwrap());
    }
}

/// The hung node answers a poll at once, but could never save a new incarnation.
#[test]
fn a_start_whose_clock_is_late_keeps_its_proof_beside_a_hung_disk() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [leader, restarted, hung] = story.nodes();
    story.then(Fault::SlowDisk { node: hung, length: secs(40) });
    story.then(Fault::SlowTime { node: restarted, lag: secs(100), length: secs(3) });
    story.then(Fault::Kill { node: restarted, loss: Loss::Unsynced, length: BRIEFLY });
    story.wait(secs(8))?;
    assert!(story.pay(leader, 2, secs(2))?, "{:?}", story.world.unsettled());
    story.end(&[])
}
