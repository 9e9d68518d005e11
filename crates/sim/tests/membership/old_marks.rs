//! A release on another machine waits for a mark to expire, so a wrong counter must not keep one alive.

use meridian_engine::Role;
use meridian_model::NodeId;
use meridian_sim::{Fault, Loss, Options, Violation};
use meridian_time::Span;

use crate::story::*;

/// Whether a node proves its disk beside a dead one after so long `down`. Its counter has `lost` some
/// of that time, and may make up for it `after` the start.
fn is_proved_after(
    (down, lost): (Span, Span),
    after: impl Fn(&mut Story, NodeId) -> Ending,
) -> Result<bool, Violation> {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [node, dead, _] = story.nodes();
    // Drift would end the proof by itself.
    story.then(Fault::Wander { node, ppb: 0 });
    story.stop(dead);
    story.wait(secs(3))?;
    story.then(Fault::Kill { node, loss: Loss::Unsynced, length: Span::MAX });
    story.then(Fault::Jump { node, by: lost * -1 });
    story.wait(down)?;
    story.start(node);
    after(&mut story, node)?;
    story.wait(secs(10))?;
    Ok(story.replica(node).unwrap().role != Role::Recovering)
}

#[test]
fn a_counter_that_is_set_forward_just_after_a_start_does_not_keep_a_mark_alive() {
    for (down, is_proved) in [(secs(480), true), (secs(600), false)] {
        let jump = |story: &mut Story, node| {
            story.then(Fault::Jump { node, by: secs(200) });
            Ok(())
        };
        assert_eq!(is_proved_after((down, secs(200)), jump), Ok(is_proved));
    }
}

#[test]
fn a_mark_does_not_expire_while_a_process_waits_for_the_time() {
    let wait = |story: &mut Story, node| {
        story.then(Fault::SlowTime { node, lag: LONG, length: secs(400) });
        story.wait(secs(400))
    };
    assert_eq!(is_proved_after((secs(400), Span::ZERO), wait), Ok(true));
}

/// The node reads the same counter and the same times as in the test above.
#[test]
#[should_panic(expected = "the mark has outlived its life")]
fn known_bug_a_counter_that_runs_fast_after_a_start_keeps_a_mark_alive() {
    let run_fast = |story: &mut Story, node| {
        story.then(Fault::SlowTime { node, lag: LONG, length: secs(200) });
        (0..4_000).try_for_each(|_| {
            story.then(Fault::Jump { node, by: Span::from_millis(50) });
            story.wait(Span::from_millis(50))
        })
    };
    let is_proved = is_proved_after((secs(600), secs(200)), run_fast).unwrap();
    assert!(!is_proved, "the mark has outlived its life");
}
