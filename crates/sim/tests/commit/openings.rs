//! A front repeats an opening by itself, and the copy must get the answer of the first.

use meridian_engine::Limits;
use meridian_model::*;
use meridian_sim::{Fault, Shape, Weather};

use crate::story::{Ending, MOMENT, SECOND, Story};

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

/// The leader's room is its share of its fullest node, from which another group then moves away.
#[test]
fn a_late_copy_of_an_opening_that_found_the_ledger_full_opens_nothing() -> Ending {
    let limits = Limits { wallets: 12, ..Limits::default() };
    let mut story = Story::begin_as(Shape { limits, lanes: 2, ..Shape::default() }, 1)?;
    let ([leader, ..], [home, ..]) = (story.nodes(0), story.nodes(1));
    (0..2).for_each(|group| story.world.inject(Fault::Pin { group, node: leader }));
    story.wait(SECOND * 5)?;
    let weather = Weather { echo: Some(SECOND * 4), ..Weather::default() };
    story.world.inject(Fault::Weather { weather, length: MOMENT * 4 });
    let front =
        Endpoint { node: leader, lane: 1 - story.world.topology().endpoint(leader, 0).lane };
    let request = opening(&story, 10);
    let call = story.world.ask(front, request).unwrap();
    let reply = story.reply(call);
    assert!(
        matches!(reply, Reply::Failed(Failure::Invalid(Invalid::LedgerFull { .. }))),
        "{reply:?}"
    );
    story.world.inject(Fault::Pin { group: 1, node: home });
    story.wait(SECOND * 10)?;
    assert_eq!(story.status(0).wallets, 0);
    assert!(matches!(story.repeat(call), Reply::Opened { created: 10, .. }));
    Ok(())
}
