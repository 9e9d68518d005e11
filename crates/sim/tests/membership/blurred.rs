//! A restore is hidden by small steps, or among the errors of the clocks and counters that would show it.

use meridian_model::NodeId;
use meridian_sim::{Fault, Sickness, Violation};
use meridian_time::Span;

use crate::steps_or_restores::{begin, millis, step};
use crate::story::{Ending, Story, secs};

fn deafen(story: &mut Story, node: NodeId, length: Span) {
    story.then(Fault::SlowTime { node, lag: secs(10_000), length });
}

/// The second node's snapshot is taken at the end of `tell`. It and the leader confirm a transfer that the third
/// misses, and the leader dies. The sources go to `offset` and the snapshot is restored. The two that are left must wait.
fn undo(
    tell: impl Fn() -> Result<Story, Violation>,
    undone: Span,
    offset: Span,
    then: impl Fn(&mut Story),
) -> Ending {
    let (mut story, copy) = (tell()?, tell()?);
    let ([leader, reverted, laggard], revert_at) = (story.nodes(), story.world.now() + undone);
    story.world.take_snapshot_from(reverted, copy.world);
    story.part(&[laggard], &[leader, reverted]);
    assert!(story.pay(leader, 2, millis(100))?);
    story.stop(leader);
    step(&mut story, offset);
    story.wait(revert_at - story.world.now())?;
    story.then(Fault::Revert { node: reverted });
    story.then(Fault::Mend);
    then(&mut story);
    story.wait(secs(10))?;
    assert_eq!(story.world.leader_of(0), None, "a restored machine has voted");
    step(&mut story, Span::ZERO);
    story.start(leader);
    story.end(&[])
}

fn deafen_the_restored(story: &mut Story) {
    let [_, reverted, _] = story.nodes();
    deafen(story, reverted, secs(8));
}

#[test]
fn a_step_back_that_is_too_small_to_be_a_break_hides_no_restore() -> Ending {
    undo(|| begin(3, 1, false), millis(170), millis(-90), deafen_the_restored)
}

#[test]
fn nor_do_small_steps_forward_that_a_peer_has_missed() -> Ending {
    let tell = || {
        let mut story = begin(3, 1, false)?;
        let [_, _, laggard] = story.nodes();
        deafen(&mut story, laggard, secs(14));
        for count in 1..=10 {
            step(&mut story, millis(80) * count);
            story.wait(secs(1))?;
        }
        story.wait(secs(3)).map(|()| story)
    };
    undo(tell, millis(800), Span::ZERO, deafen_the_restored)
}

/// No source steps. The `deaf` one of the group dates its frames only to within a second either way.
fn with_a_vague_date(deaf: usize, undone: Span, lag: Span) -> Ending {
    let tell = || {
        let mut story = begin(4, 1, false)?;
        let group @ [_, _, _] = story.nodes();
        deafen(&mut story, group[deaf], secs(1_020));
        story.wait(secs(1_000)).map(|()| story)
    };
    undo(tell, undone, Span::ZERO, |story| {
        let group @ [_, reverted, node] = story.nodes();
        let outsider = story.world.node_ids().find(|it| !group.contains(it)).unwrap();
        story.part(&[reverted], &[outsider]);
        story.then(Fault::Sick { node, sickness: Sickness::Late(lag), length: secs(10) });
        deafen_the_restored(story);
    })
}

#[test]
fn nor_does_a_machine_that_has_long_had_no_time() -> Ending {
    [1, 2].into_iter().try_for_each(|deaf| with_a_vague_date(deaf, millis(800), Span::ZERO))
}

#[test]
#[should_panic(expected = "OneLog")]
fn known_bug_a_peer_that_is_slow_by_the_undone_time_hides_a_restore_in_its_vague_dates() {
    with_a_vague_date(2, millis(200), millis(200)).unwrap();
}

/// Under stock servers the sources are 200 ms ahead for a while, which the peer misses. Its counter drifts against
/// the restored one's while it is cut off, and its frames then take `lag` longer.
fn with_a_blurred_referee(cut_for: Span, ppb: i64, lag: Span) -> Ending {
    let tell = || {
        let mut story = begin(3, 1, true)?;
        let [leader, reverted, laggard] = story.nodes();
        story.then(Fault::Wander { node: laggard, ppb: -ppb });
        story.then(Fault::Wander { node: reverted, ppb });
        deafen(&mut story, laggard, cut_for + secs(4));
        step(&mut story, millis(200));
        story.wait(secs(3))?;
        story.part(&[laggard], &[leader, reverted]);
        story.wait(cut_for).map(|()| story)
    };
    undo(tell, millis(200), Span::ZERO, |story| {
        let [_, _, node] = story.nodes();
        story.then(Fault::Sick { node, sickness: Sickness::Late(lag), length: secs(10) });
    })
}

#[test]
fn one_prompt_and_steady_peer_shows_a_restore_of_a_fifth_of_a_second() -> Ending {
    with_a_blurred_referee(secs(2), 0, Span::ZERO)
}

#[test]
#[should_panic(expected = "OneLog")]
fn known_bug_a_peer_that_is_slow_by_the_undone_time_hides_a_restore_in_a_step() {
    with_a_blurred_referee(secs(2), 0, millis(200)).unwrap();
}

#[test]
fn a_peer_that_has_drifted_while_it_was_cut_off_hides_no_restore() -> Ending {
    let cuts = [200, 280, 400, 490];
    cuts.into_iter().try_for_each(|it| with_a_blurred_referee(secs(it), 190_000, Span::ZERO))
}

/// No source steps. Its counter gains `ppb` while it hears no master, and they return as it is put back by 200 ms.
fn with_masters_that_return(ppb: i64) -> Ending {
    let tell = || {
        let mut story = begin(4, 1, false)?;
        let [_, node, _] = story.nodes();
        story.then(Fault::Wander { node, ppb });
        deafen(&mut story, node, secs(1_000) + millis(200));
        story.wait(secs(1_000)).map(|()| story)
    };
    undo(tell, millis(200), Span::ZERO, |story| {
        let group @ [_, reverted, _] = story.nodes();
        let outsider = story.world.node_ids().find(|it| !group.contains(it)).unwrap();
        story.part(&[reverted], &[outsider]);
    })
}

#[test]
fn masters_that_were_long_silent_show_a_restore() -> Ending {
    with_masters_that_return(0)
}

#[test]
#[should_panic(expected = "OneLog")]
fn known_bug_a_counter_that_has_gained_the_undone_time_without_masters_hides_a_restore() {
    with_masters_that_return(190_000).unwrap();
}
