//! A replica that restarts, and cannot hear from one of its peers, waits for long. A group that
//! dropped such replicas voted itself down, and then confirmed transfers on too few disks.

use meridian_engine::Safeguard;
use meridian_model::NodeId;
use meridian_sim::{Check, Fault, Loss, Options, Step};
use meridian_time::Span;

use crate::story::*;

/// If the replica is removed, it goes down before it is a voter again. A real copy takes minutes.
fn go_down_once_removed(story: &mut Story, node: NodeId) -> Ending {
    let leader = story.world.topology().placement[0].wanted[0];
    story.wait_for(leader, Step::Removes(node), secs(15))?;
    story.wait(Span::from_millis(100))?;
    story.stop(node);
    story.wait(secs(1))
}

/// Both followers restart on good disks, and go down. The leader's is the only disk that fails.
fn three_go_down_to_one(options: Options, loss: Loss) -> Ending {
    // The fourth node has no replica. It is the second clock.
    let mut story = Story::begin(4, 3, options)?;
    let [leader, first, second] = story.nodes();
    story.part(&[first], &[second]);
    story.restart(first, Loss::Unsynced);
    go_down_once_removed(&mut story, first)?;

    // The leader wakes to find that its last follower has waited for long too.
    story.then(Fault::Pause { node: leader, length: secs(7) });
    story.restart(second, Loss::Unsynced);
    let has_removed =
        |story: &Story, node| story.replica(leader).is_some_and(|it| !it.voters.contains(&node));
    if has_removed(&story, first) {
        // That follower then searches for its group, which takes the removed one's answers, and time.
        story.then(Fault::Mend);
        story.part(&[first], &[leader]);
        story.start(first);
        story.wait_until(secs(15), |it| has_removed(it, second))?;
        story.stop(second);
    }
    go_down_once_removed(&mut story, second)?;

    story.then(Fault::BackUp { node: leader });
    story.pay(leader, 2, secs(6))?;
    story.restart(leader, loss);
    story.start(first);
    story.start(second);
    story.end(if loss == Loss::Everything { std::slice::from_ref(&leader) } else { &[] })
}

/// Three voters are most of five, but they commit on two disks, and two of five may fail.
fn five_go_down_to_three(options: Options) -> Ending {
    let mut story = Story::begin(5, 5, options)?;
    let [leader, first, second, near, far] = story.nodes();
    story.part(&[far], &[first, second]);
    for node in [first, second] {
        story.restart(node, Loss::Unsynced);
        go_down_once_removed(&mut story, node)?;
    }

    story.part(&[far], &[leader, near]);
    story.then(Fault::BackUp { node: leader });
    story.then(Fault::BackUp { node: near });
    story.pay(leader, 2, secs(6))?;
    story.restart(leader, Loss::SinceBackup);
    story.restart(near, Loss::SinceBackup);
    story.start(first);
    story.start(second);
    story.end(&[])
}

#[test]
fn one_old_disk_loses_nothing_after_both_followers_were_recovering() -> Ending {
    three_go_down_to_one(Options::default(), Loss::SinceBackup)
}

#[test]
fn one_lost_disk_loses_nothing_after_both_followers_were_recovering() -> Ending {
    three_go_down_to_one(Options::default(), Loss::Everything)
}

#[test]
fn two_old_disks_of_five_lose_nothing_after_two_followers_were_recovering() -> Ending {
    five_go_down_to_three(Options::default())
}

#[test]
fn without_the_floor_on_voters_one_of_three_commits_alone() {
    for loss in [Loss::SinceBackup, Loss::Everything] {
        let story = |options| three_go_down_to_one(options, loss);
        assert_eq!(without(Safeguard::VoterFloor, story), Some(Check::Majority));
    }
}

#[test]
fn without_the_floor_on_voters_two_of_five_commit_alone() {
    assert_eq!(without(Safeguard::VoterFloor, five_go_down_to_three), Some(Check::Majority));
}
