//! Order between regions whose sources part unseen, and what that costs when regions are cut off, restart or stray.

use meridian_clock::planted::Mistake;
use meridian_clock::{Fault, Lie};

use super::masters::Smear;
use super::stories::{Ending, begin_with};
use super::*;

/// Three masters a region, 60 ms apart.
pub(super) fn begin(regions: usize, mistake: Option<Mistake>) -> Result<Run, Violation> {
    let mut run = begin_with(3, regions, true, mistake)?;
    run.marks.sources_part_unseen = true;
    Ok(run)
}

pub(super) fn hosts(region: usize) -> std::ops::Range<usize> {
    3 * region..3 * region + 3
}

pub(super) fn assert_misorders<T>(ending: Result<T, Violation>) {
    assert!(ending.is_err_and(|it| it.check == Check::Clock));
}

#[track_caller]
pub(super) fn assert_under(wait: Span, most: i64) {
    assert!(wait < millis(most), "a transfer waits {wait}");
}

impl Run {
    /// Slowly enough to pass for the drift of its counters.
    pub(super) fn smear_unseen(&mut self, region: usize, by: Span) {
        let (raw, ppm) = (self.masters.raw(), 100 * by.as_nanos().signum());
        let smear = Smear { from: self.now(), length: by.abs() * 10_000, ppm };
        for host in &mut self.masters.hosts[hosts(region)] {
            host.oscillator.set_drift(raw, 0);
            host.source.smears.push(smear);
        }
    }

    pub(super) fn cut_between(&mut self, one: usize, other: usize, length: Span) {
        for (a, b) in hosts(one).flat_map(|a| hosts(other).flat_map(move |b| [(a, b), (b, a)])) {
            self.masters.cuts.insert((a, b), self.now() + length);
        }
    }

    /// The longest that a transfer waits in that region, from its stamp on.
    pub(super) fn wait_in(&self, region: usize) -> Span {
        let told = |node| Told::new(node, region, self.read(node).expect("it serves"));
        hosts(region).map(|node| told(node).transfer.width()).max().unwrap()
    }

    /// Whether it hears no quorum of regions, and goes on.
    pub(super) fn is_slowed(&self, region: usize) -> bool {
        let lacks_quorum = |it| self.masters.status(it).is_some_and(|it| it.slowed_by.is_some());
        hosts(region).all(|it| lacks_quorum(it) && self.read(it).is_some())
    }

    /// Returns the longest wait of a transfer in those regions, which serve all the while.
    pub(super) fn watch(&mut self, regions: &[usize], length: Span) -> Result<Span, Violation> {
        let (ends, mut longest) = (self.now() + length, Span::ZERO);
        while self.now() < ends {
            self.run_for(LOOK)?;
            longest = regions.iter().map(|&it| self.wait_in(it)).fold(longest, Ord::max);
        }
        Ok(longest)
    }
}

#[test]
fn a_transfer_waits_for_one_way_to_the_farthest_region_and_a_local_answer_for_none() -> Ending {
    let mut run = begin(3, None)?;
    assert_under(run.watch(&[0, 1, 2], secs(20))?, 38);
    assert!(run.widest_cover() < millis(8) && !run.is_in_doubt());
    run.masters.longer_paths.extend([((0, 2), millis(120)), ((2, 0), millis(120))]);
    run.run_for(secs(5))?;
    assert_under(run.watch(&[1], secs(5))?, 38);
    assert!(run.widest_cover() < millis(8) && !run.is_in_doubt());
    run.assert_never_refused();
    Ok(())
}

#[test]
fn regions_keep_their_leases_however_far_apart() -> Ending {
    for one_way in [250, 600] {
        let mut run = begin(3, None)?;
        run.masters.layout.wan_delay = millis(one_way);
        run.run_for(secs(30))?;
        assert_under(run.watch(&[0, 1, 2], secs(60))?, one_way + 12);
    }
    Ok(())
}

/// It would come back an hour ahead of the others, and so count as silent.
#[test]
fn a_region_that_restarted_the_time_alone_would_not_be_heard_again() -> Ending {
    let play = |mistake| {
        let mut run = begin(3, mistake)?;
        run.step_sources(0..9, secs(3_600));
        run.run_for(secs(10))?;
        run.reboot(hosts(0));
        run.run_for(secs(12))?;
        run.recover_within(secs(30)).map(drop)
    };
    assert!(play(Some(Mistake::RestartsAlone)).is_err_and(|it| it.check == Check::Progress));
    play(None)
}

#[test]
fn a_smear_in_one_region_misorders_no_transfer_and_its_wait_stays_bounded() -> Ending {
    for (regions, smearing, by) in [(3, 0, 200), (3, 2, -200), (2, 0, -200), (2, 1, -200)] {
        let play = |mistake| {
            let mut run = begin(regions, mistake)?;
            run.smear_unseen(smearing, millis(by));
            run.watch(&Vec::from_iter(0..regions), secs(1_200))
        };
        assert_misorders(play(Some(Mistake::WaitsForNoRegion)));
        // One way to the edge of what the samples allow, one way back, and a cover at each end.
        assert_under(play(None)?, 2 * 30 + 2 * 8);
    }
    Ok(())
}

#[test]
fn the_loss_of_a_region_stops_no_other_and_it_returns_at_once() -> Ending {
    for (regions, lost, others) in [(3, 0, &[1, 2][..]), (3, 2, &[0, 1]), (2, 1, &[0])] {
        let mut run = begin(regions, None)?;
        run.cut_off(hosts(lost), secs(40));
        assert_under(run.watch(&Vec::from_iter(0..regions), secs(9))?, 47);
        assert_under(run.watch(others, secs(5))?, 50);
        assert!(run.wait_in(lost) > millis(80) && run.is_slowed(lost));
        assert_under(run.watch(others, secs(26))?, 38);
        let is_sure = |it| matches!(it, Regions::Several { is_in_doubt: false, .. });
        assert!(
            others
                .iter()
                .flat_map(|&it| hosts(it))
                .all(|it| is_sure(run.read(it).unwrap().regions))
        );
        run.recover_within(millis(600))?;
        // It has no lease yet, but the others have kept theirs.
        assert_under(run.watch(others, secs(12))?, 38);
        assert!(run.wait_in(lost) < millis(37) && !run.is_in_doubt());
    }
    Ok(())
}

#[test]
fn a_region_that_falls_behind_while_it_is_cut_off_answers_only_above_the_others() -> Ending {
    let play = |mistake| {
        let mut run = begin(3, mistake)?;
        run.smear_unseen(2, millis(-80));
        run.cut_off(hosts(2), secs(800));
        run.run_for(secs(800))?;
        run.recover_within(secs(1))?;
        run.run_for(secs(30))
    };
    assert_misorders(play(Some(Mistake::AnswersAlone)));
    assert_misorders(play(Some(Mistake::AnswersUngranted)));
    play(None)
}

/// Region 0 waits for region 2 by what region 1 knows of it, although that is a long way round.
#[test]
fn a_region_that_only_another_hears_is_waited_for() -> Ending {
    let play = |mistake| {
        let mut run = begin(3, mistake)?;
        run.cut_between(0, 2, secs(1_000));
        run.masters.longer_paths.extend([((1, 2), millis(30)), ((2, 1), millis(30))]);
        run.smear_unseen(2, millis(-50));
        run.watch(&[0, 1, 2], secs(500))
    };
    assert_misorders(play(Some(Mistake::HeedsOnlyItsOwnList)));
    assert_under(play(None)?, 155);
    Ok(())
}

#[test]
fn a_region_that_comes_back_far_behind_holds_nobody_up_and_catches_up() -> Ending {
    let play = |mistake| {
        let mut run = begin(3, mistake)?;
        run.smear_unseen(2, millis(-300));
        run.cut_off(hosts(2), secs(3_000));
        run.run_for(secs(3_000))?;
        let longest = run.watch(&[0, 1], secs(100))?;
        run.recover_within(secs(300)).map(|_| longest)
    };
    assert!(play(Some(Mistake::WaitsForTheWild))? > millis(300));
    assert!(play(Some(Mistake::StraysAlone)).is_err_and(|it| it.check == Check::Progress));
    assert_under(play(None)?, 38);
    Ok(())
}

#[test]
fn masters_that_restart_beside_a_lost_region_go_on_at_once() -> Ending {
    for since_the_loss in [1, 8, 11, 13, 30] {
        let mut run = begin(3, None)?;
        run.smear_unseen(2, millis(-20));
        run.run_for(secs(200))?;
        run.cut_off(hosts(2), secs(1_000));
        run.run_for(secs(since_the_loss))?;
        (0..6).for_each(|it| run.masters.start(it));
        (0..6).for_each(|it| run.restart_node(it));
        run.run_for(millis(700))?;
        assert_under(run.watch(&[0, 1], secs(20))?, 85);
    }
    Ok(())
}

#[test]
fn one_liar_in_each_region_neither_shortens_nor_lengthens_the_wait() -> Ending {
    for lie in [-3_600_000, -80, 80, 3_600_000].map(|it| Fault::Lie(Lie::Offset(millis(it)))) {
        let mut run = begin(3, None)?;
        run.smear_unseen(1, millis(-10));
        run.run_for(secs(100))?;
        [0, 3, 6].into_iter().for_each(|it| run.masters.inject(it, lie));
        assert_under(run.watch(&[0, 1, 2], secs(30))?, 50);
    }
    Ok(())
}

#[test]
fn an_operator_lets_a_region_go_on_without_the_others() -> Ending {
    for regions in [2, 3] {
        let (mut run, last) = (begin(regions, None)?, regions - 1);
        (0..3 * last).for_each(|it| run.masters.stop(it));
        run.run_for(secs(15))?;
        assert!(run.is_slowed(last));
        run.settle();
        run.run_for(secs(1))?;
        assert!(run.is_slowed(last), "that word is only about steps and offsets");
        run.masters.release();
        run.run_for(secs(1))?;
        assert_under(run.watch(&[last], secs(5))?, 8);
        for host in hosts(last) {
            run.masters.hosts[host].files = Default::default();
            run.reboot([host]);
            run.run_for(secs(14))?;
        }
        assert_under(run.watch(&[last], secs(5))?, 8);
        (0..3 * last).for_each(|it| run.masters.start(it));
        run.recover_within(secs(3))?;
        run.run_for(secs(20))?;
        assert!(run.wait_in(last) > millis(30), "they count again");
    }
    Ok(())
}

#[test]
fn a_step_in_all_regions_leaves_no_doubt_however_late() -> Ending {
    for (by, late) in [(-1_000, 0), (1_000, 600), (8, 0), (-8, 200), (2, 60)] {
        let mut run = begin_with(3, 3, true, None)?;
        run.step_sources(0..6, millis(by));
        run.run_for(secs(late))?;
        assert_eq!(run.is_in_doubt(), late > 0);
        run.step_sources(6..9, millis(by));
        // An offset that the others have given back meanwhile has to go too.
        run.run_for(secs(if late == 200 { 70 } else { 10 }))?;
        assert!(!run.is_in_doubt(), "a step of {by} ms, {late} s late");
        run.assert_never_refused();
    }
    Ok(())
}

/// Region 1 takes the step from afar, and sees that its own sources bear it out.
#[test]
fn a_leap_second_during_a_power_cut_in_one_region_leaves_no_doubt() -> Ending {
    let mut run = begin_with(3, 3, true, None)?;
    hosts(1).for_each(|it| run.masters.reboot(it));
    run.step_sources(0..9, secs(-1));
    run.run_for(secs(30))?;
    run.reboot(hosts(1));
    run.run_for(secs(30))?;
    assert!(!run.is_in_doubt() && run.widest_cover() < millis(10));
    Ok(())
}

#[test]
fn one_source_that_flaps_leaves_no_doubt() -> Ending {
    let mut run = begin_with(3, 3, true, None)?;
    for host in 0..9 {
        for by in [30, -30] {
            run.step_sources(host..host + 1, millis(by));
            run.run_for(secs(10))?;
            assert!(!run.is_in_doubt(), "after the source of master {host}");
        }
    }
    Ok(())
}

#[test]
fn steps_that_differ_between_regions_leave_the_doubt() -> Ending {
    for steps in [
        &[(5, -5)][..],
        &[(5, 7)],
        &[(1_000, 1_020)],
        &[(5, -5), (200, 200)],
        &[(14, 0), (1_000, 1_000), (-1_000, -1_000)],
    ] {
        let mut run = begin_with(3, 2, true, None)?;
        for &(first, second) in steps {
            run.step_sources(hosts(0), millis(first));
            run.step_sources(hosts(1), millis(second));
            run.run_for(secs(10))?;
        }
        // A few slow answers of the sources could hide less than the smallest step.
        let reach = run.masters.hosts[0].source.reach;
        let slow = micros(steps[0].0.min((steps[0].0 - steps[0].1).abs()) * 80);
        for reach in [(slow, slow), reach] {
            run.masters.hosts.iter_mut().for_each(|it| it.source.reach = reach);
            run.run_for(secs(60))?;
        }
        assert!((0..6).all(|it| run.masters.status(it).unwrap().awaits_step), "{steps:?}");
    }
    Ok(())
}

/// The sources are so wide that the errors add up to that step, or later so wide that it could have been missed.
#[test]
fn common_steps_do_not_end_the_doubt_about_a_step_that_was_never_hidden() -> Ending {
    for (during, later) in [(1_500, 25), (25, 5_000)] {
        let mut run = begin_with(3, 2, true, None)?;
        let widen = |run: &mut Run, by| {
            run.masters.hosts.iter_mut().for_each(|it| it.source.reach = (micros(by), micros(by)));
            run.run_for(secs(30))
        };
        widen(&mut run, during)?;
        for (hosts, by) in [(0..3, 14), (0..6, 1_000), (0..6, -1_000)] {
            run.step_sources(hosts, millis(by));
            run.run_for(secs(6))?;
        }
        widen(&mut run, later)?;
        widen(&mut run, 25)?;
        run.run_for(secs(150))?;
        assert!(run.is_in_doubt(), "{during} and then {later} µs");
    }
    Ok(())
}

/// The second region was without its sources, so it could have missed the first's step. In fact that has yet to reach it.
#[test]
fn common_steps_do_not_end_the_doubt_about_a_step_that_could_have_been_missed() -> Ending {
    let mut run = begin_with(3, 2, true, None)?;
    run.step_sources(0..3, millis(14));
    run.lose_sources(3..6, secs(40));
    run.run_for(secs(60))?;
    for by in [1_000, -1_000] {
        run.step_sources(0..6, millis(by));
        run.run_for(secs(6))?;
    }
    run.run_for(secs(300))?;
    assert!(run.is_in_doubt());
    Ok(())
}

/// To the masters it looks like the story above. Here the step has reached the second region while that was blind.
#[test]
#[should_panic(expected = "still in doubt")]
fn known_bug_a_step_that_a_region_has_missed_keeps_all_in_doubt() {
    let mut run = begin_with(3, 2, true, None).unwrap();
    run.step_sources(0..3, millis(14));
    run.lose_sources(3..6, secs(40));
    run.run_for(secs(39)).unwrap();
    run.step_sources(3..6, millis(14));
    run.run_for(secs(21)).unwrap();
    for by in [1_000, -1_000] {
        run.step_sources(0..6, millis(by));
        run.run_for(secs(6)).unwrap();
    }
    run.run_for(secs(300)).unwrap();
    assert!(!run.is_in_doubt(), "they are still in doubt");
}

#[test]
fn masters_that_set_their_clocks_await_the_step_that_their_peers_await() -> Ending {
    for how in ["empty disk", "away during it", "jump of the counter"] {
        let mut run = begin_with(3, 2, true, None)?;
        if how == "away during it" {
            [3, 4].into_iter().for_each(|it| run.masters.reboot(it));
        }
        run.step_sources(hosts(1), millis(-10));
        for host in [3, 4] {
            run.run_for(secs(14))?;
            if how == "jump of the counter" {
                run.masters.hosts[host].oscillator.jump(secs(1));
                continue;
            } else if how == "empty disk" {
                run.masters.reboot(host);
                run.masters.hosts[host].files = Default::default();
                run.run_for(secs(12))?;
            }
            run.masters.start(host);
        }
        run.run_for(secs(150))?;
        assert!(run.is_in_doubt(), "{how}");
        run.step_sources(hosts(0), millis(-10));
        run.run_for(secs(150))?;
        // Masters that took the far region's time could have missed that step.
        assert_eq!(run.is_in_doubt(), how == "away during it");
    }
    Ok(())
}

/// Region 0 takes itself for the first of two regions, and the others are two of three.
#[test]
fn a_region_that_is_cut_off_as_a_third_is_retired_keeps_order_with_the_others() -> Ending {
    let play = |mistake| {
        let mut run = begin(3, mistake)?;
        run.masters.members.truncate(6);
        hosts(0).for_each(|it| run.masters.reload(it));
        run.masters.members = Vec::from_iter(0..9);
        run.cut_off(hosts(0), secs(1_000));
        run.smear_unseen(0, millis(20));
        run.watch(&[0, 1, 2], secs(200))
    };
    assert_misorders(play(Some(Mistake::CountsTheNewestRegions)));
    play(None).map(drop)
}

/// The same quorums, since region 0 is cut off before it has heard of region 2, or just after.
#[test]
fn a_region_that_is_cut_off_as_a_third_is_added_keeps_order_with_the_others() -> Ending {
    let play = |mistake, heard_for| {
        let mut run = begin(3, mistake)?;
        run.retire_region(2);
        (0..9).for_each(|it| run.masters.reload(it));
        run.run_for(secs(30))?;
        run.add_region(2);
        hosts(1).for_each(|it| run.masters.reload(it));
        if heard_for > 0 {
            hosts(0).for_each(|it| run.masters.reload(it));
            run.run_for(millis(heard_for))?;
        }
        run.cut_off(hosts(0), secs(1_000));
        run.smear_unseen(0, millis(60));
        run.run_for(secs(600))?;
        assert!(run.read(0).is_some() && run.read(3).is_some());
        Ok(())
    };
    assert_misorders(play(Some(Mistake::CountsTheNewestRegions), 0));
    [0, 300, 1_000, 5_000, 11_000, 13_000].into_iter().try_for_each(|it| play(None, it))
}

/// Region 0 never hears region 2, whose way to region 1 is long enough to hide that it is behind.
#[test]
fn a_region_that_is_added_out_of_the_firsts_reach_serves_in_order() -> Ending {
    let mut run = begin(3, None)?;
    run.retire_region(2);
    (0..9).for_each(|it| run.masters.reload(it));
    run.run_for(secs(30))?;
    run.masters.layout.wan_delay = millis(3);
    run.masters.longer_paths.extend([((1, 2), millis(67)), ((2, 1), millis(67))]);
    run.cut_between(0, 2, secs(10_000));
    run.step_sources(hosts(2), millis(-28));
    run.add_region(2);
    (0..6).for_each(|it| run.masters.reload(it));
    run.run_for(secs(25))?;
    // Until after it has stopped allowing for having strayed.
    assert_under(run.watch(&[0, 1, 2], secs(2_500))?, 260);
    Ok(())
}

/// Region 0 goes on alone as the first of two, once all have counted those two for long enough.
#[test]
fn a_change_of_regions_ends() -> Ending {
    let mut run = begin(3, None)?;
    run.retire_region(2);
    (0..9).for_each(|it| run.masters.reload(it));
    run.run_for(secs(13))?;
    run.cut_off(hosts(1), secs(100));
    run.run_for(secs(15))?;
    assert_under(run.watch(&[0], secs(10))?, 8);
    Ok(())
}

/// The step is smaller than the way to region 1, whose sources have not had it when its masters first start.
#[test]
fn a_region_that_is_added_before_a_step_has_reached_it_is_in_doubt() -> Ending {
    for (by, added_after) in [(-20, 1), (-20, 60), (20, 1), (-1_000, 1)] {
        let mut run = begin_with(3, 2, true, None)?;
        run.retire_region(1);
        (0..6).for_each(|it| run.masters.reload(it));
        run.run_for(secs(15))?;
        run.step_sources(hosts(0), millis(by));
        run.run_for(secs(added_after))?;
        run.add_region(1);
        hosts(0).for_each(|it| run.masters.reload(it));
        run.run_for(secs(40))?;
        assert!(run.is_in_doubt());
        run.step_sources(hosts(1), millis(by));
        run.run_for(secs(40))?;
        run.settle();
        run.run_for(secs(400))?;
        assert!(!run.is_in_doubt(), "a step of {by} ms");
    }
    Ok(())
}

/// Master 2 does not hear region 1, and so leaves it out. That has its lease from master 0 and the liar.
#[test]
#[should_panic(expected = "said had passed for a transfer")]
fn known_bug_a_liar_among_three_masters_hides_a_lease_from_one_that_is_cut_off() {
    let mut run = begin(2, None).unwrap();
    run.cut_between(0, 1, secs(1_000));
    run.masters.cuts.retain(|&(a, b), _| a == 2 || b == 2);
    run.nodes[0].cut_until[0] = Timestamp::MAX;
    run.masters.layout.wan_delay = millis(8);
    run.smear_unseen(0, millis(10));
    run.run_for(secs(100)).unwrap();
    run.masters.inject(1, Fault::Lie(Lie::Offset(millis(17))));
    run.run_for(secs(10)).unwrap();
}
