//! A has logged the drop of C, and B loses its disk before that is committed. A does not count C's vote, so it needs B's.

use meridian_sim::{Fault, Loss, Options};
use meridian_time::Span;

use crate::story::*;

/// B dies at each of these moments after C, of which some are too early or too late for the drop to be in flight.
#[test]
fn a_disk_that_is_lost_while_another_voters_drop_is_in_flight_is_refilled() -> Ending {
    let mut times_in_flight = 0;
    for millis in (19_000..21_000).step_by(50) {
        let mut story = Story::begin(3, 3, Options::default())?;
        let [a, b, c] = story.nodes();
        assert!(story.pay(a, 2, secs(5))?);
        story.kill_all(&[c]);
        story.wait(Span::from_millis(millis))?;
        story.stop(b);
        story.wait(secs(5))?;
        let left = story.replica(a).unwrap();
        if left.voters.len() < 3 {
            continue;
        }
        times_in_flight += u32::from(left.last_index > left.applied_index);
        story.start(c);
        story.then(Fault::Start { node: b, loss: Loss::Everything });
        story.wait(secs(30))?;
        assert!(story.world.leader_of(0).is_some(), "the group has stopped: {millis}");
        story.end(&[])?;
    }
    assert!(times_in_flight > 0);
    Ok(())
}
