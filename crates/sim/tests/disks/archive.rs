//! An object store that fails holds up only the requests that need it.

use meridian_engine::{Limits, Role};
use meridian_model::*;
use meridian_sim::{ArchiveFault, Fault, Loss, Options, Shape, Violation, World};
use meridian_time::Span;

const SECOND: Span = Span::from_secs(1);
const LEADER: NodeId = 0;
const FRONT: Endpoint = Endpoint { node: 0, lane: 0 };

/// Call 1 is the first of 300 transfers, most of which are old enough for the archive.
fn aged() -> Result<World, Violation> {
    let limits = Limits { unsaved_bytes: 2_000, retained_bytes: 4_000, ..Limits::default() };
    let shape = Shape { groups: 1, limits, ..Shape::default() };
    let mut world = World::new(shape, 1, Options::default());
    world.turn_on_archive(Default::default(), SECOND * 3, Span::from_millis(20));
    world.run_for(SECOND * 3)?;
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 1 << 40, overdraft_limit: 0 };
    world.ask(FRONT, Request::Open { terms, wallets: vec![1, 2] });
    world.run_for(SECOND)?;
    pay_promptly(&mut world, 300)?;
    world.run_for(SECOND * 2).map(|()| world)
}

/// Each transfer, and a page of the journal that has it, must take no more than 50 ms.
fn pay_promptly(world: &mut World, times: usize) -> Result<(), Violation> {
    for _ in 0..times {
        let legs = [Leg { wallet: 1, change: -1 }, Leg { wallet: 2, change: 1 }];
        let id = world.calls().len() as u128;
        let transfer = Transfer::new(id, None, legs.into_iter().collect(), None, "".into());
        let paid = world.ask(FRONT, Request::Transfer(transfer.unwrap())).unwrap();
        world.run_for(Span::from_millis(50))?;
        let read = world.ask(FRONT, requests_about(world, paid).remove(0)).unwrap();
        world.run_for(Span::from_millis(50))?;
        assert!(matches!(world.calls()[read].reply(), Some(Reply::Page(..))));
    }
    Ok(())
}

fn requests_about(world: &World, call: usize) -> Vec<Request> {
    let call = &world.calls()[call];
    let (Request::Transfer(transfer), Some(Reply::Transfer(outcome))) =
        (&call.request, call.reply())
    else {
        panic!("a transfer has no outcome: {:?}", call.reply());
    };
    let (at, after) = (outcome.timestamp, Position::end_of(outcome.timestamp - SECOND));
    vec![
        Request::Scan { group: 0, at, scan: Scan::Journal { after }, limit: 20 },
        Request::Scan { group: 0, at, scan: Scan::Statement { wallet: 1, after }, limit: 20 },
        Request::Balances { wallets: [1, 2].into_iter().collect(), at: ReadAt::Timestamp(at) },
        Request::Lookup(transfer.identity),
        call.request.clone(),
    ]
}

#[test]
fn payments_go_on_and_old_requests_get_their_answers_once_it_is_back() -> Result<(), Violation> {
    for fault in [ArchiveFault::Hung, ArchiveFault::Down] {
        let mut world = aged()?;
        world.fail_archive(fault, SECOND * 3);
        let first = world.calls().len();
        for request in (0..40).flat_map(|it| requests_about(&world, 1 + 2 * it)).collect::<Vec<_>>()
        {
            world.ask(FRONT, request);
        }
        let old = first..world.calls().len();
        pay_promptly(&mut world, 29)?;
        assert!(world.calls()[old.clone()].iter().all(|it| it.reply().is_none()), "{fault:?}");
        world.run_for(SECOND * 2)?;
        for call in &world.calls()[old] {
            assert!(!matches!(call.reply(), None | Some(Reply::Failed(_))), "{:?}", call.request);
        }
        world.judge()?;
    }
    Ok(())
}

#[test]
fn nodes_start_and_are_rebuilt_while_it_is_down() -> Result<(), Violation> {
    let mut world = aged()?;
    world.fail_archive(ArchiveFault::Down, SECOND * 100);
    for (node, loss) in
        [(0, Loss::Unsynced), (1, Loss::Everything), (2, Loss::Everything), (0, Loss::Everything)]
    {
        world.inject(Fault::Crash { node, loss, length: SECOND });
        world.run_for(SECOND * 24)?;
        assert_eq!(world.unsettled(), None);
    }
    pay_promptly(&mut world, 50)?;
    let retry = world.ask(FRONT, world.calls()[1].request.clone()).unwrap();
    world.run_for(SECOND)?;
    assert_eq!(world.calls()[retry].reply(), world.calls()[1].reply());
    world.judge()
}

/// Every object that was ever stored is lost in turn. Each is mended from a copy if the replicas came from
/// one another, and otherwise by copying another's book.
#[test]
fn no_history_depends_on_one_object() -> Result<(), Violation> {
    for rebuilt in [&[1, 2][..], &[]] {
        let mut world = aged()?;
        for &node in rebuilt {
            world.inject(Fault::Crash { node, loss: Loss::Everything, length: SECOND });
            world.run_for(SECOND * 24)?;
        }
        for name in world.archived_objects().iter().filter(|it| it.contains("rows")) {
            world.lose_object(name);
            world.run_for(SECOND * 15)?;
        }
        world.run_for(SECOND * 20)?;
        assert_eq!(world.unsettled(), None);
        for paid in (1..600).step_by(20) {
            let retry = world.ask(FRONT, world.calls()[paid].request.clone()).unwrap();
            world.run_for(SECOND)?;
            assert_eq!(world.calls()[retry].reply(), world.calls()[paid].reply());
        }
        world.judge()?;
    }
    Ok(())
}

fn lose_the_objects_of(world: &mut World, node: NodeId) {
    let mut names = world.archived_objects();
    names.retain(|it| it.contains("rows") && world.writer_of_object(it) == node);
    names.iter().for_each(|name| world.lose_object(name));
}

/// Whether so many of the requests about some old transfers are all answered.
fn answers_old_requests(world: &mut World, kinds: usize) -> Result<bool, Violation> {
    let about = |paid| requests_about(world, paid).into_iter().take(kinds);
    let requests = Vec::from_iter((1..600).step_by(20).flat_map(about));
    let calls = Vec::from_iter(requests.into_iter().map(|it| world.ask(FRONT, it).unwrap()));
    world.run_for(SECOND * 6)?;
    Ok(calls.iter().all(|&it| !matches!(world.calls()[it].reply(), None | Some(Reply::Failed(_)))))
}

#[test]
fn a_move_of_two_replicas_does_not_spread_the_thirds_bad_objects() -> Result<(), Violation> {
    for outage in [0, 30] {
        let mut world = aged()?;
        (0..2).for_each(|_| world.inject(Fault::AddNode { region: 0 }));
        (1..3).for_each(|node| world.inject(Fault::Retire { node }));
        world.fail_archive(ArchiveFault::Down, SECOND * outage);
        lose_the_objects_of(&mut world, LEADER);
        world.run_for(SECOND * 90)?;
        assert!(answers_old_requests(&mut world, 5)?);
        assert_eq!(world.unsettled(), None);
        world.judge()?;
    }
    Ok(())
}

fn beside_a_dead_node_and_a_lost_object(kinds: usize) -> Result<(), Violation> {
    let mut world = aged()?;
    world.inject(Fault::Crash { node: 2, loss: Loss::Unsynced, length: SECOND * 100 });
    lose_the_objects_of(&mut world, LEADER);
    world.run_for(SECOND)?;
    assert!(answers_old_requests(&mut world, kinds)?, "a request waits for a lost object");
    Ok(())
}

#[test]
fn reads_and_lookups_of_a_lost_object_go_to_a_sound_replica() -> Result<(), Violation> {
    beside_a_dead_node_and_a_lost_object(4)
}

#[test]
fn a_resend_is_answered_although_its_leader_has_lost_the_object() -> Result<(), Violation> {
    beside_a_dead_node_and_a_lost_object(5)
}

#[test]
fn a_leader_that_alone_cannot_reach_the_store_lends_its_group_until_it_can() -> Result<(), Violation>
{
    let mut world = aged()?;
    world.cut_off_from_archive(Some(LEADER));
    assert!(answers_old_requests(&mut world, 5)?, "a request waits for the store");
    let handovers = world.coverage()["handovers"];
    world.run_for(SECOND * 30)?;
    assert_eq!(world.coverage()["handovers"], handovers);
    world.cut_off_from_archive(None);
    world.run_for(SECOND * 20)?;
    assert_eq!((world.unsettled(), world.leader_of(0)), (None, Some(LEADER)));
    world.judge()
}

#[test]
fn a_new_replica_that_cannot_reach_the_store_votes_and_does_not_lead() -> Result<(), Violation> {
    let mut world = aged()?;
    world.inject(Fault::Crash { node: LEADER, loss: Loss::Everything, length: SECOND * 25 });
    world.cut_off_from_archive(Some(LEADER));
    world.run_for(SECOND * 55)?;
    assert!(world.replicas_on(1)[0].voters.contains(&LEADER));
    assert!(matches!(world.leader_of(0), Some(1 | 2)), "it leads");
    assert!(answers_old_requests(&mut world, 5)?);
    Ok(())
}

#[test]
fn no_lead_moves_while_the_store_fails_for_all_nodes() -> Result<(), Violation> {
    for fault in [ArchiveFault::Down, ArchiveFault::Hung, ArchiveFault::Flaky, ArchiveFault::Lying]
    {
        let mut world = aged()?;
        let handovers = world.coverage()["handovers"];
        world.fail_archive(fault, SECOND * 20);
        for paid in (1..400).step_by(20) {
            world.ask(FRONT, world.calls()[paid].request.clone());
            pay_promptly(&mut world, 10)?;
        }
        world.run_for(SECOND * 10)?;
        assert_eq!(world.coverage()["handovers"], handovers, "{fault:?}");
        world.judge()?;
    }
    Ok(())
}

fn move_node_2_while_the_store_is_down(seconds: i64) -> Result<World, Violation> {
    let mut world = aged()?;
    world.fail_archive(ArchiveFault::Down, SECOND * seconds);
    world.inject(Fault::AddNode { region: 0 });
    world.inject(Fault::Retire { node: 2 });
    Ok(world)
}

#[test]
fn a_moved_replica_votes_while_the_store_is_down_and_the_old_one_stays() -> Result<(), Violation> {
    let mut world = move_node_2_while_the_store_is_down(100)?;
    for seconds in [30, 65] {
        world.run_for(SECOND * seconds)?;
        assert_eq!(world.replicas_on(0)[0].voters, [0, 1, 2, 3]);
    }
    world.run_for(SECOND * 30)?;
    assert_eq!(world.unsettled(), None);
    assert!(world.archived_objects().iter().any(|it| it.contains("-copy3")));
    world.judge()
}

#[test]
fn a_move_while_the_store_is_down_fills_a_dead_voters_place() -> Result<(), Violation> {
    let mut world = move_node_2_while_the_store_is_down(200)?;
    world.inject(Fault::Crash { node: 1, loss: Loss::Unsynced, length: SECOND * 200 });
    world.run_for(SECOND * 60)?;
    assert_eq!(world.replicas_on(0)[0].voters, [0, 2, 3]);
    Ok(())
}

/// Node 0 loses its objects. This returns so long after it has begun to copy another's book.
fn mending_for(time: Span) -> Result<World, Violation> {
    let mut world = aged()?;
    let (fetches, deadline) = (world.coverage()["fetches"], world.now() + SECOND * 60);
    lose_the_objects_of(&mut world, LEADER);
    while world.coverage()["fetches"] == fetches {
        assert!(world.now() < deadline, "it is not mended");
        world.run_for(Span::from_millis(5))?;
    }
    world.run_for(time).map(|()| world)
}

#[test]
fn a_replica_that_is_mended_keeps_its_vote_beside_a_lost_disk() -> Result<(), Violation> {
    let mut world = mending_for(Span::ZERO)?;
    world.inject(Fault::Crash { node: 1, loss: Loss::Everything, length: SECOND });
    world.run_for(SECOND * 40)?;
    assert_eq!((world.unsettled(), world.coverage()["replicas_damaged"]), (None, 0));
    assert!(answers_old_requests(&mut world, 5)?);
    world.judge()
}

#[test]
fn a_mend_outlasts_a_power_cut_at_any_moment() -> Result<(), Violation> {
    for millis in (0..300).step_by(25) {
        let mut world = mending_for(Span::from_millis(millis))?;
        world.inject(Fault::Crash { node: 0, loss: Loss::Unsynced, length: SECOND });
        world.run_for(SECOND * 30)?;
        assert_eq!((world.unsettled(), world.coverage()["replicas_destroyed"]), (None, 0));
        assert!(answers_old_requests(&mut world, 5)?);
        world.judge()?;
    }
    Ok(())
}

/// The copies have open Prepares, and must catch up with the log.
#[test]
fn books_are_mended_while_their_groups_pay_each_other() -> Result<(), Violation> {
    for seed in 0..4 {
        let limits = Limits { unsaved_bytes: 8_000, retained_bytes: 40_000, ..Limits::default() };
        let mut world =
            World::new(Shape { groups: 3, limits, ..Shape::default() }, seed, Options::default());
        world.turn_on_archive(Default::default(), SECOND * 3, Span::from_millis(20));
        world.run_for(SECOND * 3)?;
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 3, overdraft_limit: 0 };
        (0..9).for_each(|it| _ = world.ask(FRONT, Request::Open { terms, wallets: vec![it] }));
        world.run_for(SECOND)?;
        for turn in 0..1_500 {
            let random = scatter(seed << 32 | turn);
            let payee = (random % 9 + 1 + (random >> 8) % 8) % 9;
            let legs = [Leg { wallet: random % 9, change: -1 }, Leg { wallet: payee, change: 1 }];
            let transfer =
                Transfer::new(turn.into(), None, legs.into_iter().collect(), None, "".into());
            world.ask(FRONT, Request::Transfer(transfer.unwrap()));
            if turn == 400 {
                lose_the_objects_of(&mut world, (seed % 3) as NodeId);
            }
            if turn == 400 + scatter(seed) % 200 {
                world.inject(Fault::Crash {
                    node: 1 + (seed / 3 % 2) as NodeId,
                    loss: Loss::Unsynced,
                    length: SECOND,
                });
            }
            world.run_for(Span::from_millis(20))?;
        }
        world.run_for(SECOND * 10)?;
        assert_eq!((world.unsettled(), world.coverage()["wrong_copies"]), (None, 0), "{seed}");
        assert_eq!(world.coverage()["replicas_destroyed"], 0);
        let resends = Vec::from_iter(
            (10..300)
                .step_by(10)
                .map(|it| (it, world.ask(FRONT, world.calls()[it].request.clone()).unwrap())),
        );
        world.run_for(SECOND * 3)?;
        resends.iter().for_each(|it| {
            assert_eq!(world.calls()[it.0].reply(), world.calls()[it.1].reply(), "{seed}")
        });
        world.judge()?;
    }
    Ok(())
}

/// Node 2 returns too far behind for the log, just after node 1 has died.
fn only_the_leader_has_the_newest_entries(has_lost_objects: bool) -> Result<(), Violation> {
    let mut world = aged()?;
    world.inject(Fault::Pause { node: 2, length: SECOND * 16 });
    pay_promptly(&mut world, 150)?;
    world.inject(Fault::Crash { node: 1, loss: Loss::Unsynced, length: SECOND * 200 });
    if has_lost_objects {
        lose_the_objects_of(&mut world, LEADER);
    }
    world.run_for(SECOND * 60)?;
    let leads = |node| world.replicas_on(node)[0].role == Role::Leader;
    assert!(leads(0) || leads(2), "the group has stopped");
    Ok(())
}

#[test]
#[should_panic(expected = "the group has stopped")]
fn known_bug_a_bad_object_of_the_only_current_replica_stops_its_group() {
    only_the_leader_has_the_newest_entries(true).unwrap();
}

#[test]
fn a_voter_that_is_far_behind_takes_a_dead_ones_place() -> Result<(), Violation> {
    only_the_leader_has_the_newest_entries(false)
}
