//! A node is gone, and a spare stands in for it.

use meridian_cluster::write_off::Refusal;
use meridian_engine::{Limits, Role, Room, Safeguard};
use meridian_model::NodeId;
use meridian_sim::{Check, Fault, Loss, Options, Shape, Step, Violation};
use meridian_time::Span;

use crate::story::*;

const HEAL_AFTER: Span = secs(5);
/// Far longer than a heal takes once it is due.
const AMPLE: Span = secs(20);

fn shape(nodes: u16) -> Shape {
    let limits = Limits { heal_after: Some(HEAL_AFTER), ..Limits::default() };
    Shape { nodes, groups: 1, limits, ..Shape::default() }
}

fn begin(nodes: u16) -> Result<Story, Violation> {
    Story::begin_in(shape(nodes), Options::default())
}

impl Story {
    fn voters_of(&self, group: u32) -> Vec<NodeId> {
        let replicas = self.world.leader_of(group).map(|node| self.world.replicas_on(node));
        let leader = replicas.into_iter().flatten().find(|it| it.group == group);
        let mut voters = leader.map_or(vec![], |it| it.voters);
        voters.sort_unstable();
        voters
    }

    fn spares(&self) -> Vec<NodeId> {
        self.world.topology().placement[0].spares.clone()
    }

    pub fn count(&self, counter: &str) -> u64 {
        self.world.coverage().get(counter).copied().unwrap_or(0)
    }

    /// Returns the node that has taken its place.
    fn lose(&mut self, node: NodeId) -> Result<NodeId, Violation> {
        let before = self.voters_of(0);
        self.stop(node);
        self.wait(AMPLE)?;
        let after = self.voters_of(0);
        assert!(after.len() == before.len() && !after.contains(&node), "{after:?}");
        Ok(after.into_iter().find(|it| !before.contains(it)).expect("one is new"))
    }
}

#[test]
fn a_healed_group_outlives_another_lost_disk_and_a_restart_of_all() -> Ending {
    let mut story = begin(4)?;
    let [a, b, c] = story.nodes();
    let stand_in = story.lose(a)?;
    [b, c, stand_in].into_iter().for_each(|node| story.restart(node, Loss::Unsynced));
    story.wait(secs(10))?;
    story.stop(b);
    story.wait(secs(2))?;
    assert!(story.pay(c, 2, secs(4))?);
    story.restart(b, Loss::Everything);
    story.wait(secs(5))?;
    story.start(a);
    story.end(&[])
}

#[test]
fn nothing_moves_before_the_time_or_when_healing_is_off() -> Ending {
    for (heal_after, away) in [(Some(HEAL_AFTER), HEAL_AFTER - secs(1)), (None, AMPLE)] {
        let limits = Limits { heal_after, ..Limits::default() };
        let mut story = Story::begin_in(Shape { limits, ..shape(4) }, Options::default())?;
        for node in story.nodes::<3>() {
            story.stop(node);
            story.wait(away)?;
            story.start(node);
            story.wait(secs(10))?;
        }
        assert_eq!(story.count("stand_ins_added"), 0);
    }
    Ok(())
}

#[test]
fn a_change_of_leader_does_not_begin_the_wait_again() -> Ending {
    let limits = Limits { heal_after: Some(secs(30)), ..Limits::default() };
    let mut story = Story::begin_in(Shape { limits, replicas: 5, ..shape(6) }, Options::default())?;
    let [a, _, _, _, e] = story.nodes();
    story.stop(e);
    for _ in 0..4 {
        story.wait(secs(8))?;
        story.restart(a, Loss::Unsynced);
        story.then(Fault::Pin { group: 0, node: story.nodes::<5>()[1] });
    }
    story.wait(secs(10))?;
    assert_eq!(story.count("voters_relieved"), 1);
    Ok(())
}

#[test]
fn the_node_may_return_or_be_replaced_at_any_step_and_on_any_disk() -> Ending {
    for step in 0..4 {
        for loss in [None, Some(Loss::Unsynced), Some(Loss::SinceBackup), Some(Loss::Everything)] {
            let mut story = begin(4)?;
            let ([a, _, c], spare) = (story.nodes(), story.spares()[0]);
            story.then(Fault::BackUp { node: c });
            assert!(story.pay(a, 2, secs(1))?);
            story.stop(c);
            let steps =
                [Step::Removes(c), Step::Adds(spare), Step::Promotes(spare), Step::CommitsChange];
            for &step in &steps[..=step] {
                assert!(story.wait_for(a, step, AMPLE)?);
            }
            match loss {
                Some(loss) => story.then(Fault::Start { node: c, loss }),
                None => drop(story.replace(c)),
            }
            story.end(&[])?;
        }
    }
    Ok(())
}

#[test]
fn a_stand_in_that_dies_gets_one_too_and_is_erased_if_it_returns() -> Ending {
    let mut story = begin(5)?;
    let [a, _, c] = story.nodes();
    let first = story.lose(c)?;
    story.lose(first)?;
    assert!(story.pay(a, 2, secs(1))?);
    story.start(first);
    story.wait(secs(10))?;
    assert!(story.replica(first).is_none());
    story.start(c);
    story.end(&[])
}

#[test]
fn a_drain_ends_while_a_stand_in_stays() -> Ending {
    let mut story = begin(5)?;
    let [_, b, c] = story.nodes();
    // Node 3 is to take the drained node's place, so it must not be the stand-in.
    story.then(Fault::Pause { node: 3, length: AMPLE });
    let stand_in = story.lose(c)?;
    story.then(Fault::Retire { node: b });
    assert!(!story.nodes::<3>().contains(&stand_in));
    story.wait(AMPLE)?;
    assert!(story.replica(b).is_none() && story.voters_of(0).contains(&stand_in));
    story.start(c);
    story.end(&[])
}

fn a_second_node_goes(options: Options) -> Ending {
    let mut story = Story::begin_in(shape(5), options)?;
    let [a, b, c] = story.nodes();
    story.lose(c)?;
    story.stop(b);
    story.wait(AMPLE)?;
    assert_eq!(story.replica(a).unwrap().lost_voter, Some(b));
    assert!(story.pay(a, 2, secs(1))?);
    story.replace(c);
    story.wait(AMPLE)?;
    assert!(!story.voters_of(0).contains(&b), "it can heal again once the first is replaced");
    story.replace(b);
    story.end(&[b, c])
}

#[test]
fn a_second_dead_node_waits_until_the_first_is_replaced() {
    a_second_node_goes(Options::default()).unwrap();
    assert_eq!(without(Safeguard::FewStandIns, a_second_node_goes), Some(Check::Majority));
}

/// The survivor has never heard of the stand-in, which alone has the transfer.
#[test]
fn a_write_off_does_not_pass_over_a_stand_in() -> Ending {
    let mut story = Story::begin_in(shape(4), Options::default())?;
    let [a, b, c] = story.nodes();
    let stand_in = story.lose(c)?;
    assert!(story.pay(a, 2, secs(1))?);
    story.wait(secs(1))?;
    story.stop(stand_in);
    for node in [a, b] {
        story.then(Fault::Crash { node, loss: Loss::Everything, length: Span::MAX });
    }
    story.start(c);
    story.wait(secs(7))?;
    let has_acted = story.write_off(&[a, b])?;
    story.wait(secs(3))?;
    assert!(!has_acted && story.refusal() == Some(Refusal::Silent(vec![stand_in])));
    [a, b, stand_in].into_iter().for_each(|node| story.start(node));
    story.end(&[a, b])
}

#[test]
fn nothing_moves_while_much_of_the_region_is_silent() -> Ending {
    let mut story = begin(9)?;
    let ([a, b, c], spares) = (story.nodes(), story.spares());
    let others =
        story.world.node_ids().filter(|it| ![a, b, c].contains(it) && !spares.contains(it));
    let others: Vec<_> = others.take(3).collect();
    others.iter().chain([&c]).for_each(|&node| story.stop(node));
    story.wait(AMPLE)?;
    assert_eq!(story.count("stand_ins_added"), 0);
    story.start(others[0]);
    story.wait(secs(5))?;
    assert!(!story.voters_of(0).contains(&c));
    Ok(())
}

#[test]
fn nothing_moves_while_another_voter_is_unwell_until_that_is_given_up_too() -> Ending {
    let mut story = Story::begin_in(Shape { replicas: 5, ..shape(7) }, Options::default())?;
    let [_, _, _, d, e] = story.nodes();
    story.stop(e);
    story.wait(HEAL_AFTER - secs(2))?;
    story.stop(d);
    story.wait(HEAL_AFTER - secs(1))?;
    assert_eq!(story.count("stand_ins_added"), 0);
    story.wait(AMPLE)?;
    let voters = story.voters_of(0);
    assert!(voters.len() == 5 && !voters.contains(&d) && !voters.contains(&e), "{voters:?}");
    [d, e].into_iter().for_each(|node| story.start(node));
    story.end(&[])
}

#[test]
fn a_spare_whose_memory_is_full_takes_nothing() -> Ending {
    // Each node has memory for the replicas that it is given, and each group has as many wallets.
    let limits = Limits { wallets: 3, ..shape(4).limits };
    let mut story = Story::begin_in(Shape { groups: 4, limits, ..shape(4) }, Options::default())?;
    let terms = meridian_model::Terms {
        currency: meridian_model::Currency(*b"EUR"),
        opening_balance: 0,
        overdraft_limit: 0,
    };
    for wallet in 4..40 {
        let request = meridian_model::Request::Open { terms, wallets: vec![wallet] };
        story.world.ask(meridian_model::Endpoint { node: 0, lane: 0 }, request);
        story.wait(Span::from_millis(50))?;
    }
    story.stop(3);
    story.wait(AMPLE)?;
    assert!(story.count("room_refused") > 0 && story.count("stand_ins_added") == 0);
    Ok(())
}

#[test]
fn a_dead_nodes_groups_scatter_within_its_region_and_a_lane_fills_one_at_a_time() -> Ending {
    let copy_delay = Span::from_millis(400);
    let shape = Shape { regions: 3, groups: 24, copy_delay, real_store: false, ..shape(12) };
    let mut story = Story::begin_in(shape, Options::default())?;
    story.wait(secs(5))?;
    story.stop(0);
    for _ in 0..600 {
        story.wait(Span::from_millis(50))?;
        for node in story.world.node_ids() {
            let is_filling = |role| matches!(role, Role::Recovering | Role::CatchingUp);
            assert!(
                story.world.replicas_on(node).iter().filter(|it| is_filling(it.role)).count() <= 1
            );
        }
    }
    for group in 0..24 {
        let voters = story.voters_of(group);
        let mut regions: Vec<_> = voters.iter().map(|node| node % 3).collect();
        regions.sort_unstable();
        assert!(regions == [0, 1, 2] && !voters.contains(&0), "{voters:?}");
        assert_eq!(story.world.leader_of(group).map(|node| u32::from(node % 3)), Some(group % 3));
    }
    let stands_in = |&node: &NodeId| {
        story.world.replicas_on(node).iter().any(|it| it.stand_ins.contains(&node))
    };
    assert!(story.world.node_ids().filter(stands_in).count() > 1);
    Ok(())
}

/// As behind a firewall that lets nothing in. It goes on polling its peers.
#[test]
fn a_node_that_sends_and_hears_nothing_gets_a_stand_in() -> Ending {
    for place in 0..3 {
        let mut story = begin(4)?;
        let deaf = story.nodes::<3>()[place];
        story.mute(&Vec::from_iter((0..4).filter(|&it| it != deaf)), &[deaf]);
        story.wait(AMPLE)?;
        let voters = story.voters_of(0);
        assert!(voters.len() == 3 && !voters.contains(&deaf), "{voters:?}");
        story.end(&[])?;
    }
    Ok(())
}

#[test]
#[should_panic(expected = "it gets no stand-in")]
fn known_bug_a_second_dead_node_gets_no_stand_in() {
    let mut story = begin(9).unwrap();
    let [_, b, c] = story.nodes();
    story.lose(c).unwrap();
    story.stop(b);
    story.wait(AMPLE * 3).unwrap();
    assert_eq!(story.count("stand_ins_added"), 2, "it gets no stand-in");
}

#[test]
fn a_full_voter_gets_a_stand_in() {
    let mut story = begin(4).unwrap();
    let [_, _, c] = story.nodes();
    story.world.set_disk_room(c, meridian_engine::Room::Full);
    story.wait(AMPLE * 3).unwrap();
    assert_eq!(story.count("stand_ins_added"), 1, "it gets no stand-in");
}

#[test]
fn a_full_voters_stand_in_carries_payments_until_it_has_ample_room() -> Ending {
    for place in 0..3 {
        let mut story = begin(4)?;
        let (wanted, spare) = (story.voters_of(0), story.spares()[0]);
        let [full, other, third] = [0, 1, 2].map(|it| wanted[(place + it) % 3]);
        for room in [Room::Full, Room::Low] {
            story.world.set_disk_room(full, room);
            story.wait(AMPLE)?;
            let voters = story.voters_of(0);
            assert!(voters.len() == 3 && voters.contains(&spare) && !voters.contains(&full));
        }
        story.stop(other);
        story.wait(secs(3))?;
        assert!(story.pay(third, 2, secs(2))?);
        story.start(other);
        story.world.set_disk_room(full, Room::Ample);
        story.wait(AMPLE)?;
        assert_eq!((story.voters_of(0), story.count("stand_ins_added")), (wanted, 1));
        story.end(&[])?;
    }
    Ok(())
}

#[test]
fn a_full_voters_stand_in_is_replaced_when_it_dies() -> Ending {
    let mut story = begin(5)?;
    let wanted @ [_, _, full] = story.nodes();
    story.world.set_disk_room(full, Room::Full);
    story.wait(AMPLE)?;
    let stand_in = story.voters_of(0).into_iter().find(|it| !wanted.contains(it)).unwrap();
    assert_ne!(story.lose(stand_in)?, full);
    Ok(())
}

#[test]
fn a_full_voter_keeps_its_vote_where_no_node_can_stand_in() -> Ending {
    let mut story = begin(3)?;
    story.world.set_disk_room(story.nodes::<3>()[2], Room::Full);
    story.wait(AMPLE)?;
    assert_eq!(story.voters_of(0).len(), 3);
    Ok(())
}

#[test]
#[should_panic(expected = "the replica does not move")]
fn known_bug_a_dead_node_is_not_replaced_while_a_third_of_the_machines_are_silent() {
    let mut story = begin(12).unwrap();
    let voters @ [_, _, c] = story.nodes();
    let away = story.world.node_ids().rev().filter(|it| !voters.contains(it)).take(3);
    away.chain([c]).for_each(|node| story.stop(node));
    story.replace(c);
    story.wait(AMPLE * 3).unwrap();
    let mut wanted = story.nodes::<3>();
    wanted.sort_unstable();
    assert_eq!(story.voters_of(0), wanted, "the replica does not move");
}

/// Twelve nodes in three regions, of which one has gone and been healed. Returns its nodes too.
fn lose_a_region(replicas: u32, region: u16) -> Result<(Story, Vec<NodeId>), Violation> {
    let shape = Shape { regions: 3, groups: 3, replicas, ..shape(12) };
    let mut story = Story::begin_in(shape, Options::default())?;
    let gone = Vec::from_iter(story.world.node_ids().filter(|node| node % 3 == region));
    gone.iter().for_each(|&node| story.then(Fault::BackUp { node }));
    assert!(story.pay_from(0, (1, 2), secs(5))?);
    story.kill_all(&gone);
    story.wait(AMPLE * 3)?;
    for group in 0..3 {
        let voters = story.voters_of(group);
        let most = (0..3).map(|it| voters.iter().filter(|&node| node % 3 == it).count()).max();
        assert!(
            voters.len() == replicas as usize && voters.iter().all(|it| !gone.contains(it)),
            "{voters:?}"
        );
        assert_eq!(most, Some(voters.len().div_ceil(2)), "{voters:?}");
    }
    Ok((story, gone))
}

#[test]
fn a_lost_region_is_healed_in_the_others_so_that_any_further_node_may_die() -> Ending {
    for (replicas, region) in [(3, 0), (5, 1), (6, 2)] {
        let (mut story, gone) = lose_a_region(replicas, region)?;
        let left = Vec::from_iter(story.world.node_ids().filter(|it| !gone.contains(it)));
        for (wallet, &node) in (10..).step_by(2).zip(&left) {
            story.stop(node);
            story.wait(secs(2))?;
            let front = *left.iter().find(|&&it| it != node).unwrap();
            [wallet, wallet + 1].into_iter().for_each(|it| story.open_wallet_by(front, it));
            story.wait(secs(1))?;
            assert!(
                story.pay_from(front, (wallet, wallet + 1), secs(2))?,
                "{replicas} without {node}"
            );
            story.start(node);
            story.wait(AMPLE)?;
        }
        gone.iter().for_each(|&node| story.start(node));
        story.end(&[])?;
    }
    Ok(())
}

#[test]
fn a_healed_region_that_returns_on_old_disks_takes_its_replicas_back_and_loses_nothing() -> Ending {
    for replicas in [3, 5] {
        let (mut story, gone) = lose_a_region(replicas, 0)?;
        assert!(story.pay_from(1, (2, 3), secs(5))?);
        // Nor do they serve by themselves first.
        let rest = Vec::from_iter(story.world.node_ids().filter(|it| !gone.contains(it)));
        story.part(&gone, &rest);
        gone.iter().for_each(|&node| story.then(Fault::Start { node, loss: Loss::SinceBackup }));
        story.wait(AMPLE)?;
        assert!(
            gone.iter()
                .flat_map(|&it| story.world.replicas_on(it))
                .all(|it| it.role == Role::Recovering)
        );
        story.end(&[])?;
    }
    Ok(())
}
