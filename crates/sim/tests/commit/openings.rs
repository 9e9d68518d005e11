//! A front repeats an opening by itself, and the copy must get the answer of the first.

use meridian_model::*;

use crate::story::{Ending, MOMENT, Story};

/// Of so many wallets in the first group.
fn opening(story: &Story, count: usize) -> Request {
    let sharding = story.world.topology().sharding;
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 5, overdraft_limit: 0 };
    Request::Open {
        terms,
        wallets: (0..).filter(|&it| sharding.group_of(it) == 0).take(count).collect(),
    }
}

#[test]
fn an_opening_whose_answer_is_lost_with_its_leader_counts_the_wallets_that_it_created() -> Ending {
    let mut story = Story::begin(1)?;
    story.open(0, [5]);
    let ([leader, ..], fronts) = (story.nodes(0), story.nodes(2));
    story.mute(leader, &fronts);
    let call = story.ask(2, opening(&story, 10));
    story.wait(MOMENT * 4)?;
    assert!(story.world.calls()[call].reply().is_none());
    story.stop(&[leader]);
    assert!(matches!(story.reply(call), Reply::Opened { created: 9, .. }));
    assert!(matches!(story.repeat(call), Reply::Opened { created: 0, .. }));
    Ok(())
}
