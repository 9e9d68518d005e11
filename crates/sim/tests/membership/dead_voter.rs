//! One node is dead, and another has an everyday fault. Each story is told on a good disk and on an old one.

use meridian_engine::{Damage, Limits, Role, Safeguard};
use meridian_model::NodeId;
use meridian_sim::{Fault, Loss, Moment, Options, Shape, Step, Violation, World};
use meridian_time::Span;

use crate::story::*;

const DROPPED_WITHIN: Span = secs(30);
const DISKS: [Loss; 2] = [Loss::Unsynced, Loss::SinceBackup];
/// Which node dies and which has the second fault, by their places in the order of leaders.
const PLACES: [(usize, usize); 4] = [(2, 0), (2, 1), (0, 1), (0, 2)];

impl Story {
    /// The node that dies, the one with the second fault, and the third.
    fn cast(&self, (dead, second): (usize, usize)) -> [NodeId; 3] {
        [dead, second, 3 - dead - second].map(|place| self.nodes::<3>()[place])
    }

    fn counts_as_voter(&self, on: NodeId, voter: NodeId) -> bool {
        self.replica(on).is_some_and(|it| it.voters.contains(&voter))
    }

    fn wait_for_drop(&mut self, on: NodeId, dead: NodeId) -> Ending {
        assert!(self.wait_until(DROPPED_WITHIN, |it| !it.counts_as_voter(on, dead))?);
        Ok(())
    }

    /// As SIGTERM does, and the machine then goes off.
    fn shut_down(&mut self, node: NodeId) -> Ending {
        self.then(Fault::Stop { node, notice: LONG, length: Span::MAX });
        self.wait(BRIEFLY)?;
        let is_ready =
            |it: &Self| it.world.lanes_of(node).all(|it| !it.could_hand_over && !it.delays_stop);
        assert!(self.wait_until(secs(5), is_ready)?);
        self.stop(node);
        Ok(())
    }

    /// As a client does, it sends the transfer again whenever it is refused.
    fn pays_within(
        &mut self,
        node: NodeId,
        legs: (u64, u64),
        limit: Span,
    ) -> Result<bool, Violation> {
        let end = self.world.now() + limit;
        while self.world.now() < end {
            if self.pay_from(node, legs, end - self.world.now())? {
                return Ok(true);
            }
            self.wait(Span::from_millis(50))?;
        }
        Ok(false)
    }
}

#[test]
fn a_node_that_loses_power_beside_a_dropped_voter_serves_within_three_seconds_on_any_disk() -> Ending
{
    let old = [Loss::SinceBackupNumber(0), Loss::SinceBackupNumber(1)];
    for places in PLACES {
        for loss in [[Loss::Unsynced, Loss::Everything], old].concat() {
            let mut story = Story::begin(3, 3, Options::default())?;
            let [dead, second, third] = story.cast(places);
            story.then(Fault::BackUp { node: second });
            story.stop(dead);
            story.wait_for_drop(second, dead)?;
            story.wait(secs(1))?;
            story.then(Fault::BackUp { node: second });
            assert!(story.pay(third, 2, secs(1))?);
            story.restart(second, loss);
            let has_paid = story.pays_within(third, (2, 3), secs(3))?;
            assert!(
                has_paid,
                "nothing is paid: {places:?} {loss:?}: {:?}",
                story.world.unsettled()
            );
            story.start(dead);
            story.end(&[])?;
        }
    }
    Ok(())
}

#[test]
fn a_node_that_is_shut_down_beside_a_dead_one_serves_within_three_seconds_on_any_disk() -> Ending {
    for places in PLACES {
        for (loss, dead_for) in
            DISKS.into_iter().flat_map(|it| [(it, Span::from_millis(500)), (it, secs(3))])
        {
            let mut story = Story::begin(3, 3, Options::default())?;
            let [dead, second, third] = story.cast(places);
            story.then(Fault::BackUp { node: second });
            story.stop(dead);
            story.wait(dead_for)?;
            assert!(story.pay(third, 2, secs(1))?);
            story.shut_down(second)?;
            story.wait(secs(2))?;
            story.then(Fault::Start { node: second, loss });
            let has_paid = story.pays_within(third, (2, 3), secs(3))?;
            assert!(has_paid, "{places:?} {loss:?} {dead_for:?}: {:?}", story.world.unsettled());
            story.start(dead);
            story.end(&[])?;
        }
    }
    Ok(())
}

/// The disk is from before four changes of the cluster file, and perhaps from another time line.
#[test]
fn a_disk_from_before_two_replacements_serves_within_three_seconds_beside_a_dead_node() -> Ending {
    for loss in [Loss::SinceBackup, Loss::Everything] {
        for (is_added, has_stepped) in [(false, false), (false, true), (true, false), (true, true)]
        {
            let shape = Shape { groups: 1, lanes: 2, ..Shape::default() };
            let mut story = Story::begin_in(shape, Options::default())?;
            let replace = |story: &mut Story, node| {
                let successor = story.replace(node);
                story.wait(secs(10))?;
                story.stop(node);
                Ok::<_, Violation>(successor)
            };
            let second = if is_added { replace(&mut story, 0)? } else { 0 };
            story.then(Fault::BackUp { node: second });
            let (dead, third) = (replace(&mut story, 1)?, replace(&mut story, 2)?);
            if has_stepped {
                story.then(Fault::StepSources { offset: secs(1), within: Span::ZERO });
                story.wait(secs(3))?;
            }
            story.stop(dead);
            story.wait(secs(1))?;
            story.shut_down(second)?;
            story.wait(secs(1))?;
            story.then(Fault::Start { node: second, loss });
            let has_paid = story.pays_within(third, (1, 2), secs(3))?;
            assert!(has_paid, "{loss:?} {is_added} {has_stepped}: {:?}", story.world.unsettled());
            story.world.judge_timing()?;
        }
    }
    Ok(())
}

#[test]
fn a_node_that_is_shut_down_just_after_another_has_died_serves_again() -> Ending {
    for places in PLACES {
        let mut story = Story::begin(3, 3, Options::default())?;
        let [dead, second, third] = story.cast(places);
        story.stop(dead);
        story.wait(BRIEFLY)?;
        story.shut_down(second)?;
        story.start(second);
        assert!(story.pays_within(third, (1, 2), secs(3))?, "{:?}", story.world.unsettled());
    }
    Ok(())
}

#[test]
fn a_rolling_restart_of_healthy_nodes_drops_nobody() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    for node in story.nodes::<3>() {
        story.shut_down(node)?;
        story.wait(secs(10))?;
        story.start(node);
        story.wait(secs(1))?;
    }
    assert_eq!(story.count("voters_dropped"), 0);
    story.end(&[])
}

#[test]
fn a_clock_that_freezes_beside_a_dead_node_pauses_payments_for_under_two_seconds() -> Ending {
    for (places, dead_for) in
        PLACES.into_iter().flat_map(|it| [(it, secs(3)), (it, DROPPED_WITHIN)])
    {
        let mut story = Story::begin(3, 3, Options::default())?;
        let [dead, second, third] = story.cast(places);
        story.stop(dead);
        story.wait(dead_for)?;
        story.then(Fault::Freeze { node: second, length: Span::from_millis(200) });
        assert!(story.pays_within(third, (1, 2), secs(2))?, "{places:?} {dead_for:?}");
        story.wait(secs(1))?;
        assert!(story.pays_within(third, (2, 3), secs(1))?, "{places:?} {dead_for:?}");
        story.start(dead);
        story.end(&[])?;
    }
    Ok(())
}

#[test]
fn an_old_disk_and_the_dropped_voter_wait_for_the_node_that_has_the_transfer() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [a, b, c] = story.nodes();
    story.then(Fault::BackUp { node: b });
    story.part(&[c], &[a, b]);
    story.wait_for_drop(a, c)?;
    assert!(story.pay(a, 2, secs(1))?);
    story.stop(a);
    story.restart(b, Loss::SinceBackup);
    story.then(Fault::Mend);
    story.wait(secs(10))?;
    assert_eq!(story.replica(b).unwrap().waiting_for, [a]);
    assert!(!story.pay(c, 3, secs(2))?);
    story.start(a);
    story.end(&[])
}

/// B has logged C's promotion, and does not know that it is committed. A and C then confirm a transfer.
fn the_leader_forgets_a_promotion(options: Options) -> Ending {
    let mut story = Story::begin(4, 3, options)?;
    let [a, b, c] = story.nodes();
    let others = |node| Vec::from_iter((0..4).filter(|&it| it != node));
    story.stop(c);
    story.wait_for_drop(a, c)?;
    story.wait(secs(1))?;
    story.then(Fault::BackUp { node: a });
    // Otherwise its masters would know that the backup is old.
    story.then(Fault::SlowTime { node: a, lag: Span::ZERO, length: secs(2) });
    story.start(c);
    assert!(story.wait_for(a, Step::Promotes(c), secs(10))?);
    assert!(story.wait_for(a, Step::CommitsChange, secs(1))?);
    story.part(&[b], &others(b));
    assert!(story.pay(a, 2, secs(2))?);
    story.restart(a, Loss::SinceBackup);
    story.then(Fault::Mend);
    story.part(&[c], &others(c));
    story.wait(secs(10))?;
    assert_eq!(story.replica(a).unwrap().waiting_for, [c]);
    story.end(&[])
}

#[test]
fn an_old_disk_waits_for_a_returning_node_that_may_have_been_promoted() {
    the_leader_forgets_a_promotion(Options::default()).unwrap();
    assert!(without(Safeguard::Announcements, the_leader_forgets_a_promotion).is_some());
}

/// C returns, and B is cut off, just as C's drop is proposed.
#[test]
fn a_voter_helps_to_commit_nothing_once_its_drop_is_proposed() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [a, b, c] = story.nodes();
    story.part(&[c], &[a, b]);
    assert!(story.wait_for(a, Step::Removes(c), DROPPED_WITHIN)?);
    story.then(Fault::Mend);
    story.part(&[b], &[a, c]);
    story.wait(secs(8))?;
    assert!(story.counts_as_voter(a, c) && story.world.leader_of(0).is_none());
    assert_eq!(story.replica(a).unwrap().waiting_for, [b]);
    story.end(&[])
}

/// The leader loses power before it has synced the entry, and then supports no log without it.
#[test]
fn a_voter_that_alone_has_logged_its_own_drop_does_not_stop_its_group() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [a, b, c] = story.nodes();
    story.mute(&[c], &[a, b]);
    assert!(story.wait_for(a, Step::Removes(c), DROPPED_WITHIN)?);
    story.then(Fault::SlowDisk { node: a, length: secs(1) });
    story.mute(&[a, c], &[b]);
    story.wait(BRIEFLY)?;
    story.restart(a, Loss::Unsynced);
    story.then(Fault::Mend);
    story.wait(BRIEFLY)?;
    let [on_a, on_b, on_c] = [a, b, c].map(|it| story.replica(it).unwrap().last_index);
    assert!(on_c > on_a.max(on_b), "{on_a} {on_b} {on_c}");
    assert!(story.pays_within(b, (1, 2), secs(10))?, "{:?}", story.world.unsettled());
    story.end(&[])
}

/// It could commit nothing, and a write-off would pass its group over.
#[test]
fn a_voter_that_has_logged_its_own_drop_does_not_lead_by_its_own_vote() -> Ending {
    let mut story = Story::begin(5, 5, Options::default())?;
    let [a, b, c, d, e] = story.nodes();
    story.mute(&[c], &[a, b, d, e]);
    assert!(story.wait_for(a, Step::Removes(c), DROPPED_WITHIN)?);
    story.mute(&[a], &[b, d, e]);
    story.wait(BRIEFLY)?;
    story.stop(a);
    story.restart(b, Loss::Unsynced);
    story.then(Fault::Mend);
    let [on_c, on_d] = [c, d].map(|it| story.replica(it).unwrap().last_index);
    assert!(on_c > on_d);
    let is_elected = |it: &Story| it.replica(c).unwrap().role == Role::Elected;
    assert!(!story.wait_until(secs(10), is_elected)?);
    assert!(story.write_off(&[a])?, "{:?}", story.refusal());
    assert!(story.pays_within(d, (1, 2), secs(10))?, "{:?}", story.world.unsettled());
    story.start(a);
    story.end(&[])
}

/// C's drop is undecided, so A needs B. The dead spare is listed in the cluster file that the log follows.
#[test]
fn a_reboot_during_a_move_waits_for_no_dead_spare_if_the_other_voters_have_rejoined() -> Ending {
    let mut story = Story::begin(7, 3, Options::default())?;
    let [a, b, c] = story.nodes();
    let spare = story.world.topology().placement[0].spares[0];
    story.stop(spare);
    story.part(&[c], &Vec::from_iter(story.world.node_ids().filter(|&it| it != c)));
    assert!(story.wait_for(a, Step::Removes(c), DROPPED_WITHIN)?);
    story.stop(b);
    story.then(Fault::Mend);
    story.replace(c);
    story.wait(secs(5))?;
    story.start(b);
    story.then(Fault::CopyFile { node: b });
    assert!(story.pays_within(a, (1, 2), secs(5))?, "{:?}", story.world.unsettled());
    story.start(spare);
    story.end(&[])
}

#[test]
fn an_empty_disk_beside_a_dropped_voter_is_refilled_unaided() -> Ending {
    for places in PLACES {
        let mut story = Story::begin(3, 3, Options::default())?;
        let [dead, second, third] = story.cast(places);
        story.stop(dead);
        story.wait_for_drop(second, dead)?;
        assert!(story.pay(third, 2, secs(1))?);
        story.restart(second, Loss::Everything);
        let has_wallets = |it: &Story| it.replica(second).is_some_and(|it| it.wallets == 3);
        assert!(story.wait_until(secs(3), has_wallets)?, "{:?}", story.world.unsettled());
        story.start(dead);
        story.end(&[])?;
    }
    Ok(())
}

#[test]
fn a_damaged_replica_beside_a_dropped_voter_is_refilled_unaided() -> Ending {
    for places in PLACES {
        let shape = Shape { groups: 1, real_store: false, ..Shape::default() };
        let mut story = Story::begin_in(shape, Options::default())?;
        let [dead, second, third] = story.cast(places);
        story.stop(dead);
        story.wait_for_drop(second, dead)?;
        assert!(story.pay(third, 2, secs(1))?);
        story.then(Fault::Rot { node: second, group: 0, damage: Damage::Book, ticks: 0 });
        assert!(story.wait_until(secs(60), |it| it.count("replicas_created") > 0)?);
        assert!(story.pays_within(third, (2, 3), secs(3))?, "{:?}", story.world.unsettled());
        story.start(dead);
        story.end(&[])?;
    }
    Ok(())
}

#[test]
fn the_last_of_two_voters_goes_on_after_a_write_off_that_loses_nothing() -> Ending {
    let mut story = Story::begin(3, 3, Options::default())?;
    let [a, b, c] = story.nodes();
    story.stop(c);
    story.wait_for_drop(a, c)?;
    assert!(story.pay(a, 2, secs(1))?);
    story.stop(b);
    story.start(c);
    story.wait(secs(10))?;
    assert_eq!(story.replica(a).unwrap().waiting_for, [b]);
    assert!(story.write_off(&[b])?, "{:?}", story.refusal());
    assert!(story.pays_within(a, (2, 3), secs(10))?, "{:?}", story.world.unsettled());
    story.start(b);
    story.end(&[])
}

#[test]
fn five_replicas_drop_one_dead_voter_and_no_second() -> Ending {
    let mut story = Story::begin(5, 5, Options::default())?;
    let [a, b, _, d, e] = story.nodes();
    [d, e].into_iter().for_each(|node| story.stop(node));
    story.wait(DROPPED_WITHIN * 2)?;
    assert_eq!(story.replica(a).unwrap().voters.len(), 4);
    assert!(story.pay(a, 2, secs(1))?);
    story.restart(b, Loss::Unsynced);
    story.wait(secs(5))?;
    assert_eq!(story.replica(b).unwrap().role, Role::Recovering);
    [d, e].into_iter().for_each(|node| story.start(node));
    story.end(&[])
}

/// One node pauses for so long just as another is shut down. Returns whether the two that are up then serve.
fn serves_after_a_pause_beside_a_shutdown(
    length: Span,
    stock_masters: bool,
) -> Result<bool, Violation> {
    PLACES.into_iter().try_fold(true, |has_served, places| {
        let mut story = Story::begin_in(one_group_among(3, stock_masters), Options::default())?;
        let [paused, stopped, third] = story.cast(places);
        story.then(Fault::Pause { node: paused, length });
        story.shut_down(stopped)?;
        story.wait(length)?;
        Ok(has_served && story.pays_within(third, (1, 2), secs(5))?)
    })
}

#[test]
fn a_node_that_is_shut_down_stays_to_take_back_a_voter_that_had_only_paused() -> Ending {
    for (millis, stock_masters) in [(2_200, false), (2_500, true), (3_500, false), (3_500, true)] {
        let length = Span::from_millis(millis);
        assert!(
            serves_after_a_pause_beside_a_shutdown(length, stock_masters)?,
            "{millis} {stock_masters}"
        );
    }
    Ok(())
}

#[test]
#[should_panic(expected = "two of three are up, and do not serve")]
fn known_bug_a_pause_that_outlasts_another_nodes_shutdown_stops_the_group_until_that_returns() {
    let serves = serves_after_a_pause_beside_a_shutdown(secs(8), false).unwrap();
    assert!(serves, "two of three are up, and do not serve");
}

#[test]
fn a_starved_leader_drops_no_healthy_voter() -> Ending {
    let limits = Limits { heal_after: Some(secs(1)), ..Limits::default() };
    for (seed, micros) in (0..60).flat_map(|seed| [300, 1_000, 3_000].map(|it| (seed, it))) {
        let shape = Shape { limits, groups: 6, real_store: false, ..Shape::default() };
        let mut story = Story::open(World::new(shape, seed, Options::default()))?;
        story.then(Fault::Starve { node: 0, per_byte: Span::from_micros(micros), length: LONG });
        let drops_another = |it: Moment| it.node == 0 && matches!(it.step, Step::Removes(_));
        assert_eq!(story.world.run_to(secs(10), drops_another)?, None, "{seed} {micros}");
    }
    Ok(())
}
