//! A write-off that its losers never hear of, and one that keeps entries which were never committed.

use meridian_engine::Role;
use meridian_model::feed::GroupEvents;
use meridian_model::{Endpoint, NodeId, Position, Reply, Request, Rows, Scan};
use meridian_sim::{Fault, Options, Shape, Violation};
use meridian_time::Timestamp;

use crate::story::*;

/// They are three machines of four, which is enough for a census, and their time servers remember nothing.
#[test]
fn written_off_voters_form_no_group_out_of_the_survivors_reach() -> Ending {
    for have_rebooted in [false, true] {
        let shape = Shape { nodes: 4, groups: 1, stock_masters: true, ..Shape::default() };
        let mut story = Story::begin_in(shape, Options::default())?;
        let [a, b, c] = story.nodes();
        let lost = Vec::from_iter(story.world.node_ids().filter(|&it| it != a));
        match have_rebooted {
            true => lost.iter().for_each(|&node| story.stop(node)),
            false => story.kill_all(&lost),
        }
        story.wait(secs(6))?;
        assert!(story.write_off(&lost)?, "{:?}", story.refusal());
        story.wait(secs(1))?;
        story.part(&[a], &lost);
        lost.iter().for_each(|&node| story.start(node));
        story.wait(secs(10))?;
        [b, c].into_iter().for_each(|node| story.then(Fault::Release { node, group: 0 }));
        story.wait(secs(5))?;
        for replica in [b, c].map(|it| story.replica(it).unwrap()) {
            assert_eq!((replica.role, replica.waiting_for), (Role::Recovering, vec![a]));
        }
        assert!(!story.pay(b, 2, secs(2))?);
        story.end(&[])?;
    }
    Ok(())
}

fn feed_until(story: &mut Story, node: NodeId, at: Timestamp) -> Result<GroupEvents, Violation> {
    let scan = Scan::Feed { after: Position::end_of(Timestamp::ZERO) };
    let request = Request::Scan { group: 0, at, scan, limit: 100 };
    let call = story.world.ask(Endpoint { node, lane: 0 }, request).expect("the node is up");
    story.wait(secs(1))?;
    match story.world.calls()[call].reply() {
        Some(Reply::Page(page)) if let Rows::Feed(rows) = &page.rows => Ok(rows.clone()),
        other => panic!("{other:?}"),
    }
}

/// A is cut off as it opens a wallet, and a consumer reads past that time from A's successor. Only A survives.
#[test]
fn the_feed_dates_a_loss_before_an_entry_that_only_the_write_off_has_committed() -> Ending {
    for groups in [1, 2] {
        let mut story = Story::begin_in(Shape { groups, ..Shape::default() }, Options::default())?;
        let [a, b, c] = story.nodes();
        let sharding = story.world.topology().sharding;
        // The witness has answered when the links fail.
        [b, c].into_iter().for_each(|node| story.delay(node, a, BRIEFLY * 4));
        story.open_wallet((4..).find(|&it| sharding.group_of(it) == 0).unwrap());
        story.wait(BRIEFLY)?;
        story.mute(&[a], &[b, c]);
        story.wait(BRIEFLY * 10)?;
        story.part(&[a], &[b, c]);
        story.wait(secs(1))?;
        let watermark = story.world.now();
        let before = feed_until(&mut story, b, watermark)?;
        [b, c].into_iter().for_each(|node| story.stop(node));
        story.wait(secs(6))?;
        story.then(Fault::WriteOff { groups: vec![], lost: vec![b, c] });
        story.wait(secs(3))?;
        story.then(Fault::Mend);
        [b, c].into_iter().for_each(|node| story.start(node));
        story.wait(secs(10))?;
        let after = feed_until(&mut story, a, watermark)?;
        let added = after.events.iter().find(|it| !before.events.contains(it)).expect("it is kept");
        assert!(after.losses.iter().any(|it| it.after < added.position.timestamp), "{after:?}");
    }
    Ok(())
}

/// All are intact, but so they would seem if they had run on other hosts meanwhile.
#[test]
fn a_write_off_that_is_said_to_lose_nothing_logs_a_loss_all_the_same() -> Ending {
    let mut story = Story::begin_in(Shape::default(), Options::default())?;
    let [a, b, c] = story.nodes();
    story.kill_all(&[b, c]);
    story.wait(secs(7))?;
    story.then(Fault::WriteOff { groups: vec![], lost: vec![b, c] });
    story.then(Fault::InterruptWriteOffs);
    [b, c].into_iter().for_each(|node| story.start(node));
    story.wait(secs(7))?;
    story.then(Fault::WriteOff { groups: vec![], lost: vec![] });
    story.wait(secs(25))?;
    assert!(story.pay_from(a, (3, 1), secs(5))?);
    let now = story.world.now();
    assert!(!feed_until(&mut story, a, now)?.losses.is_empty(), "a lost cursor would be taken");
    story.end(&[])
}
