//! A group that has had no transfer for a long time.

use meridian_model::*;

use crate::story::{SECOND, Story};

#[test]
fn the_last_replica_of_an_idle_group_serves_a_stale_read() {
    let mut story = Story::begin(1).unwrap();
    let ([wallet], [leader, follower, survivor]) = (story.open(0, [100]), story.nodes(0));
    story.wait(SECOND * 16).unwrap();
    story.stop(&[leader, follower]);
    story.wait(SECOND * 2).unwrap();
    let read =
        Request::Balances { wallets: Few::from_iter([wallet]), at: ReadAt::Stale(SECOND * 14) };
    let call = story.world.ask(Endpoint { node: survivor, lane: 0 }, read).unwrap();
    assert!(matches!(story.reply(call), Reply::Balances { .. }), "the stale read is refused");
}
