//! A leader is cut off at any moment of an operation, and its successor confirms the resend. The successor and the
//! third replica are then lost, so that a write-off goes on from the first leader's log.

use meridian_model::*;
use meridian_time::Span;

use crate::operations::{capture, hold, pay, refund};
use crate::story::{Ending, MOMENT, SECOND, Story};

/// `group` is the one that loses its history: the owner's, or the other's.
fn play(kind: usize, group: usize, cut_after: Span) -> Ending {
    let mut story = Story::begin(1 + cut_after.as_nanos() as u64)?;
    let ([payer], [payee]) = (story.open(0, [100]), story.open(1, [100]));
    let (legs, back) = ([(payer, -7), (payee, 7)], [(payer, 9), (payee, -9)]);
    let first =
        story.apply(payer, if kind == 1 { hold(&legs, SECOND * 1_000) } else { pay(&back) });
    assert_eq!(story.verdict(first), Verdict::Confirmed);
    let original = story.identity(first);
    story.wait(SECOND)?;
    let before = story.balances(&[payer, payee]);

    let [leader, lost @ ..] = story.nodes(group);
    let kinds = [pay(&legs), capture(original, &[], false), refund(original, &legs)];
    let sent = story.apply(payer, kinds[kind].clone());
    story.wait(cut_after)?;
    story.mute(leader, &lost);
    lost.into_iter().for_each(|node| story.mute(node, &[leader]));
    story.wait(MOMENT * 20)?;
    story.stop(&[leader]);
    story.wait(SECOND * 3)?;
    let resent = story.ask(0, story.world.calls()[sent].request.clone());
    assert_eq!(story.verdict(resent), Verdict::Confirmed);
    story.wait(SECOND)?;
    story.stop(&lost);
    story.write_off(&lost)?;

    let (told, found) = (story.repeat(resent), story.look_up(resent));
    let after = story.balances(&[payer, payee]);
    let case = format!("kind {kind}, group {group}, cut after {cut_after:?}");
    assert_eq!(after, [before[0] - 7, before[1] + 7], "{case}");
    assert_eq!(told, story.reply(resent), "{case}");
    assert!(matches!(found, Reply::Lookup(Found::Final(it)) if Reply::Transfer(it.1) == told));
    Ok(())
}

#[test]
fn an_attempt_that_the_survivor_had_logged_ends_as_its_successors_did() -> Ending {
    for (kind, group) in (0..3).flat_map(|kind| [(kind, 0), (kind, 1)]) {
        for micros in [0, 600, 1_200] {
            play(kind, group, Span::from_micros(micros))?;
        }
    }
    Ok(())
}
