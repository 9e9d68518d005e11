//! Transfers that start together, of which one has hardly any time left.

use meridian_model::*;
use meridian_time::Span;

use crate::story::{Ending, SECOND, Story};

#[test]
fn a_transfer_that_expires_on_its_way_gets_no_other_sent_back() -> Ending {
    let mut story = Story::begin(1)?;
    let ([alice], [bob]) = (story.open(0, [1_000]), story.open(1, [0]));
    let (front, leader) = (story.nodes(2)[0], story.nodes(0)[0]);
    let changes = [(alice, -1), (bob, 1)];
    let call = story.send_by(front, &changes);
    story.verdict(call);
    story.wait(SECOND)?;
    story.delay(front, leader, Span::from_millis(12));
    let legs = changes.map(|(wallet, change)| Leg { wallet, change });
    let hurried = Transfer::new(99, None, Few::from_iter(legs), None, "".into()).unwrap();
    let to = Endpoint { node: front, lane: 0 };
    story.world.ask_within(to, Request::Transfer(hurried), Span::from_millis(1));
    let calls = [(); 20].map(|()| story.send_by(front, &changes));
    // Other traffic shows the leader that time has passed.
    for _ in 0..10 {
        story.wait(Span::from_millis(1))?;
        story.ask(0, Request::Now);
    }
    for call in calls {
        assert_eq!(story.verdict(call), Verdict::Confirmed);
    }
    assert_eq!((story.count("expired_at_leader"), story.balances(&[bob])), (1, vec![21]));
    Ok(())
}
