//! A backup reads only so far past its end for declines, so none may come later in the feed.

use meridian_model::Verdict;
use meridian_model::feed::BACKDATED_MAX;
use meridian_time::Span;

use crate::story::{Ending, SECOND, Story};

#[test]
fn a_decline_whose_vote_is_held_up_is_filed_near_its_timestamp() -> Ending {
    let mut story = Story::begin(1)?;
    let ([payee, busy, other], [empty]) = (story.open(0, [0, 1_000, 0]), story.open(1, [0]));
    let owner = story.nodes(0)[0];
    for node in story.nodes(1) {
        story.delay(node, owner, BACKDATED_MAX * 2);
    }
    let call = story.send(&[(payee, 5), (empty, -5)]);
    for _ in 0..40 {
        story.send(&[(busy, -1), (other, 1)]);
        story.wait(Span::from_millis(50))?;
    }
    assert_eq!(story.verdict(call), Verdict::Declined { wallet: empty });
    story.wait(SECOND * 5)?;
    story.world.judge()
}
