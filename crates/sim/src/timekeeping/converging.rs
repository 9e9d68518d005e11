//! Masters that have their quorums keep one time, or come back to one.

use meridian_clock::{Fault, Lie};

use super::masters::Smear;
use super::stories::{Ending, begin_with, layout};
use super::*;

#[test]
fn an_even_number_of_masters_without_sources_stays_together() -> Ending {
    for (masters, alive) in [(4, 4), (3, 2), (6, 6), (5, 4)] {
        let mut run = begin_with(masters, 1, false, None)?;
        let raw = run.masters.raw();
        for (host, it) in run.masters.hosts.iter_mut().enumerate() {
            it.oscillator.set_drift(raw, DRIFT_PPM_MAX * [1_000, -1_000][host % 2]);
        }
        (alive..masters).for_each(|it| run.masters.stop(it));
        let ahead = |run: &Run| run.read(0).unwrap().interval.middle() - run.now();
        let before = ahead(&run);
        run.run_for(secs(300))?;
        run.assert_never_refused();
        let drifted = ahead(&run) - before;
        assert!(drifted.abs() < secs(300).ppm(DRIFT_PPM_MAX), "they drifted by {drifted}");
    }
    Ok(())
}

#[test]
fn a_step_that_reaches_half_of_the_live_masters_late_costs_no_pause() -> Ending {
    for (masters, alive) in [(4, 4), (3, 2), (6, 6), (5, 4)] {
        let mut run = begin_with(masters, 1, true, None)?;
        (alive..masters).for_each(|it| run.masters.stop(it));
        for hosts in [0..alive / 2, alive / 2..masters] {
            run.step_sources(hosts, secs(-1));
            run.run_for(secs(150))?;
        }
        run.reboot(alive..masters);
        run.run_for(secs(100))?;
        assert!(run.offset() < millis(995), "{}", run.offset());
        run.assert_never_refused();
    }
    Ok(())
}

#[test]
fn one_source_that_keeps_stepping_does_not_block_a_restart() -> Ending {
    let mut run = begin_with(3, 1, true, None)?;
    let now = run.now();
    let steps = (0..40).map(|it| (now + secs(4 * it), millis([5, -5][it as usize % 2])));
    run.masters.hosts[2].source.steps.extend(steps);
    run.run_for(secs(6))?;
    run.reboot(0..3);
    run.run_for(secs(15))?;
    run.recover_within(millis(100)).map(drop)
}

/// The step hides in the drift of master 0, and master 3 books it. The other two have the offset of one each.
#[test]
fn two_witnesses_that_differ_do_not_split_four_masters() -> Ending {
    let mut run = begin_with(4, 1, true, None)?;
    let raw = run.masters.raw();
    run.masters.hosts.iter_mut().for_each(|it| it.oscillator.set_drift(raw, 0));
    run.masters.reboot(2);
    run.masters.hosts[0].paused_until = run.now() + secs(60);
    run.run_for(secs(5))?;
    run.step_sources(0..4, millis(10));
    run.run_for(secs(5))?;
    run.reboot([1]);
    run.run_for(secs(50))?;
    run.masters.start(2);
    run.recover_within(secs(15)).map(drop)
}

/// No restart is possible without the far region, so the honest clock that ran on must be followed.
#[test]
fn a_liar_does_not_block_two_rebooted_masters_while_the_far_region_is_down() -> Ending {
    let mut run = begin_with(4, 2, true, None)?;
    (4..8).for_each(|it| run.masters.stop(it));
    run.run_for(secs(15))?;
    run.masters.inject(0, Fault::Lie(Lie::Offset(millis(50))));
    run.run_for(secs(5))?;
    run.reboot([2, 3]);
    run.run_for(secs(30))?;
    assert!(run.read(0).is_some(), "{:?}", run.stage(2));
    Ok(())
}

/// The last master of the first region loses its source just after a step, and gets it back in the end.
fn lose_a_source_after_a_step(regions: usize, settles: bool) -> Ending {
    let mut run = begin_with(3, regions, true, None)?;
    run.step_sources(0..3 * regions, millis(10));
    run.run_for(secs(3))?;
    run.masters.inject(2, Fault::LoseReference(millis(30)));
    run.run_for(secs(20))?;
    if settles {
        run.settle();
    }
    run.run_for(secs(150))?;
    assert!(run.offset().abs() < millis(1), "the offset stays at {}", run.offset());
    run.masters.inject(2, Fault::Heal);
    run.run_for(secs(5))?;
    run.masters.stop(0);
    run.run_for(secs(20))?;
    run.assert_never_refused();
    Ok(())
}

#[test]
fn settling_gives_an_offset_back_beside_a_master_without_its_source() -> Ending {
    [1, 2].into_iter().try_for_each(|regions| lose_a_source_after_a_step(regions, true))
}

/// It may come back on its old offset, and serve that together with a liar.
#[test]
#[should_panic(expected = "the offset stays")]
fn known_bug_a_master_without_its_source_keeps_the_offset_of_two_others() {
    lose_a_source_after_a_step(1, false).unwrap();
}

/// Both sources hold true time, at opposite ends. Either master may be the liar, so a node must allow for all of both.
#[test]
#[should_panic(expected = "time has not come back")]
fn known_bug_two_wide_sources_that_barely_meet_give_no_time() {
    let mut run = begin_with(3, 1, true, None).unwrap();
    run.masters.stop(2);
    run.masters.hosts[0].source.reach = (millis(15), Span::ZERO);
    run.masters.hosts[1].source.reach = (Span::ZERO, millis(15));
    run.run_for(secs(120)).unwrap();
    run.recover_within(secs(30)).unwrap();
}

/// The last region is down, and the others are a quorum. A step hides in their drift, and that region then returns.
#[test]
fn regions_that_were_long_without_their_sources_go_on_if_they_are_a_quorum() -> Ending {
    for (regions, step) in [(2, 0), (2, -50), (3, 0), (3, 50)] {
        let mut run = begin_with(3, regions, true, None)?;
        let (last, returns) = (3 * (regions - 1), run.now() + secs(300));
        run.masters.hosts[..last].iter_mut().for_each(|it| it.source.lost_until = returns);
        (last..last + 3).for_each(|it| run.masters.stop(it));
        let raw = run.masters.raw();
        run.masters.hosts.iter_mut().for_each(|it| it.oscillator.set_drift(raw, 0));
        run.run_for(secs(100))?;
        run.step_sources(0..last + 3, millis(step));
        run.run_for(secs(215))?;
        assert!(run.read(0).is_some(), "of {regions} regions, one {}", run.stage(0));
        (last..last + 3).for_each(|it| run.masters.start(it));
        run.recover_within(secs(15))?;
        run.run_for(secs(30))?;
    }
    Ok(())
}

/// A master that starts late changes the others' proposals, just as some of them have taken the earlier one.
#[test]
fn new_masters_whose_clocks_differ_take_one_time() -> Ending {
    for (masters, has_sources, seed) in
        [(4, false, 1_453), (6, false, 1_851), (6, false, 2_621), (4, true, 631), (4, true, 741)]
    {
        found_time(masters, has_sources, seed)?;
    }
    Ok(())
}

pub(super) fn found_time(masters: usize, has_sources: bool, seed: u64) -> Ending {
    let mut dice = Dice::new(seed);
    let lan_delay = dice.scaled(micros(5), micros(500));
    let layout = Layout { liars: 1, lan_delay, ..layout(masters, 1, has_sources) };
    let mut run = Run::new(layout, Dice::new(seed), Options::default());
    run.is_true = false;
    let apart = millis(dice.pick(&[5, 100, 600, 1_000]));
    for host in 0..masters {
        run.masters.stop(host);
        let error = dice.scaled(micros(10), secs(1_000));
        run.masters.hosts[host].system_clock_error = dice.either_way(error);
        if has_sources {
            run.step_sources(host..host + 1, dice.either_way(error));
        }
        run.queue.push(START + dice.up_to(apart), Event::Trouble(Trouble::Start { host }));
    }
    run.run_for(secs(3))?;
    run.recover_within(millis(100)).map(drop)
}

/// Region 0 knows the other's time only within the round trip, and the other's offset does not explain it.
fn reboot_during_a_step_beside_a_dead_master(masters: usize) -> Ending {
    let mut run = begin_with(masters, 2, true, None)?;
    run.masters.layout.wan_delay = millis(120);
    run.run_for(secs(20))?;
    run.step_sources(masters..2 * masters, secs(1));
    run.run_for(secs(5))?;
    run.masters.stop(0);
    run.reboot(1..masters);
    run.run_for(secs(15))?;
    run.step_sources(0..masters, secs(1));
    run.recover_within(secs(15))?;
    run.run_for(secs(30))?;
    assert!(run.widest_cover() < millis(20), "the covers stay {} wide", run.widest_cover());
    Ok(())
}

#[test]
fn a_region_that_reboots_during_a_step_does_not_allow_for_one_dead_master_of_four() -> Ending {
    reboot_during_a_step_beside_a_dead_master(4)
}

/// That master may have taken the far time too, a round trip away, and serve it together with a liar.
#[test]
#[should_panic(expected = "time has not come back")]
fn known_bug_a_region_that_reboots_during_a_step_allows_for_one_dead_master_of_three() {
    reboot_during_a_step_beside_a_dead_master(3).unwrap();
}

/// 240 ms apart. The far time is known only within that, with or without a step that the far offset explains.
#[test]
fn a_distant_region_that_reboots_serves_within_15_s() -> Ending {
    for (masters, step) in [(3, 0), (4, 0), (4, 1)] {
        for after in (0..500).step_by(100) {
            let mut run = begin_with(masters, 2, true, None)?;
            run.masters.layout.wan_delay = millis(120);
            run.run_for(secs(20))?;
            run.step_sources(0..masters, secs(step));
            run.run_for(secs(5) + millis(after))?;
            run.reboot(masters..2 * masters);
            run.run_for(secs(15))?;
            let width = run.widest_cover();
            assert!(width < millis(100), "{width} with {masters} masters and a step of {step} s");
        }
    }
    Ok(())
}

/// Region 1 hears its sources only as it sets its clocks, so it misses a step that reaches region 0 five seconds later.
#[test]
fn a_region_that_takes_a_far_time_allows_for_a_step_that_is_on_its_way() -> Ending {
    for step in [-20, 20] {
        let mut run = begin_with(3, 2, true, None)?;
        run.run_for(secs(20))?;
        run.reboot(3..6);
        let heard = run.now() + secs(14);
        run.masters.hosts[3..].iter_mut().for_each(|it| it.source.lost_until = heard);
        run.run_for(secs(14) - millis(10))?;
        run.step_sources(3..6, millis(step));
        run.run_for(millis(4_990))?;
        run.step_sources(0..3, millis(step));
        run.run_for(secs(30))?;
    }
    Ok(())
}

/// It could not tell how far the first region has gone on meanwhile.
#[test]
#[should_panic(expected = "it waits for the region that is down")]
fn known_bug_a_region_that_was_long_without_its_sources_needs_a_quorum_of_regions() {
    let mut run = begin_with(3, 2, true, None).unwrap();
    let returns = run.now() + secs(300);
    run.masters.hosts[3..6].iter_mut().for_each(|it| it.source.lost_until = returns);
    (0..3).for_each(|it| run.masters.stop(it));
    run.run_for(secs(360)).unwrap();
    assert!(run.read(NODES_PER_REGION).is_some(), "it waits for the region that is down");
}

/// For how long node 0 serves once it is cut off from so many masters. It has asked them within the last 125 ms.
fn holdover(masters: usize, regions: usize, dead: usize, after: Span) -> Result<Span, Violation> {
    let mut run = begin_with(masters, regions, true, None)?;
    run.run_for(secs(15) + after)?;
    let cut = run.now();
    run.nodes[0].cut_until[..dead].fill(cut + secs(20));
    while run.read(0).is_some() {
        run.run_for(millis(5))?;
    }
    Ok(run.now() - cut)
}

#[test]
fn a_node_serves_for_ten_seconds_after_the_last_poll_that_a_quorum_has_answered() -> Ending {
    for (masters, regions, dead) in [(3, 1, 3), (3, 1, 2), (4, 1, 4), (5, 1, 3), (3, 2, 2)] {
        for after in (0..500).step_by(70) {
            let served = holdover(masters, regions, dead, millis(after))?;
            assert!(
                served >= millis(9_875),
                "{served} without {dead} of {masters} in {regions} regions"
            );
        }
    }
    Ok(())
}

/// Its masters' word on the other regions lasts 10.4 s from when they asked those, which is up to 0.7 s earlier.
#[test]
#[should_panic(expected = "it served for only")]
fn known_bug_a_node_among_three_regions_serves_a_little_under_ten_seconds_without_masters() {
    for after in (0..500).step_by(70) {
        let served = holdover(3, 3, 3, millis(after)).unwrap();
        assert!(served >= millis(9_875), "it served for only {served}");
    }
}

/// They seem to step all the time.
#[test]
fn sources_that_slew_fast_do_not_keep_rebooted_masters_waiting() -> Ending {
    for (regions, rebooted) in [(1, 0..3), (2, 0..6), (2, 3..6)] {
        for ppm in [-500, 500] {
            let mut run = begin_with(3, regions, true, None)?;
            let smear = Smear { from: run.now(), length: secs(100), ppm };
            for host in &mut run.masters.hosts {
                host.source.reach = (millis(1), millis(1));
                host.source.smears.push(smear);
            }
            run.run_for(secs(10))?;
            run.reboot(rebooted.clone());
            run.run_for(secs(15))?;
            run.recover_within(millis(100))?;
            run.run_for(secs(100))?;
        }
    }
    Ok(())
}

/// The masters' covers must not hold what their sources said under the old offset.
#[test]
fn a_restart_with_a_new_offset_is_over_within_15_s() -> Ending {
    for (regions, step_after) in [(1, 0), (1, 9), (3, 0), (3, 9)] {
        let mut run = begin_with(3, regions, true, None)?;
        run.reboot(0..3 * regions);
        run.step_sources(0..3 * regions, secs(-60));
        run.run_for(secs(step_after))?;
        run.step_sources(0..3 * regions, secs(-1));
        run.run_for(secs(15 - step_after))?;
        assert!(run.offset() > secs(60), "{}", run.offset());
        assert!(run.longest_wait() < millis(200), "{}", run.longest_wait());
        run.run_for(secs(20))?;
    }
    Ok(())
}

#[test]
fn time_resumes_once_all_masters_stop_lying() -> Ending {
    for (masters, regions, by) in [(3, 1, -416), (5, 1, -7_000), (4, 1, 416), (3, 3, -416)] {
        let mut run = begin_with(masters, regions, true, None)?;
        // No clock is right while they lie.
        let healed = run.now() + secs(40);
        run.nodes.iter_mut().for_each(|it| it.broken_until = Some(healed));
        (0..masters).for_each(|it| run.masters.inject(it, Fault::Lie(Lie::Offset(millis(by)))));
        run.run_for(healed - run.now())?;
        (0..masters).for_each(|it| run.masters.inject(it, Fault::Heal));
        run.recover_within(secs(15))?;
        run.run_for(secs(20))?;
    }
    Ok(())
}

impl Run {
    /// All sources are 2 ms wide, and the regions 150 ms apart.
    fn flap_sources(&mut self, hosts: std::ops::Range<usize>) -> Ending {
        self.masters.layout.wan_delay = millis(75);
        self.masters.hosts.iter_mut().for_each(|it| it.source.reach = (millis(1), millis(1)));
        self.run_for(secs(20))?;
        for by in [3, 67, -140, 70] {
            self.step_sources(hosts.clone(), millis(by));
            self.run_for(millis(1_500))?;
        }
        self.run_for(secs(15))
    }
}

#[test]
fn settling_ends_the_doubt_beside_a_dead_master() -> Ending {
    let mut run = begin_with(3, 3, true, None)?;
    run.masters.stop(8);
    run.flap_sources(0..3)?;
    assert!(run.is_in_doubt() && run.widest_cover() < millis(15), "{}", run.widest_cover());
    for host in 0..8 {
        run.masters.hosts[host].logic.as_mut().unwrap().settle();
        run.run_for(secs(3))?;
    }
    run.run_for(secs(30))?;
    assert!(run.widest_cover() < millis(15), "{}", run.widest_cover());
    run.masters.start(8);
    run.run_for(secs(30))?;
    assert!(!run.is_in_doubt());
    assert!(run.widest_cover() < millis(15), "{}", run.widest_cover());
    Ok(())
}

/// One master reboots, or two in turn, or all but the one with that source at once.
#[test]
fn a_reboot_does_not_spread_the_doubts_of_one_flapping_source() -> Ending {
    let turns: [&[&[usize]]; 4] = [&[&[1]], &[&[1], &[2]], &[&[1, 2]], &[&[0], &[1]]];
    for (masters, turns) in [3, 4].into_iter().flat_map(|it| turns.map(|turns| (it, turns))) {
        let mut run = begin_with(masters, 3, true, None)?;
        run.flap_sources(0..1)?;
        for &hosts in turns {
            run.reboot(hosts.iter().copied());
            run.run_for(secs(60))?;
        }
        let cover = run.widest_cover();
        assert!(cover < millis(15), "the covers stay {cover} wide after {turns:?} of {masters}");
    }
    Ok(())
}

#[test]
fn a_master_on_an_empty_disk_takes_none_of_the_doubts_of_one_flapping_source() {
    let mut run = begin_with(3, 3, true, None).unwrap();
    run.flap_sources(0..1).unwrap();
    run.masters.hosts[1].files = Default::default();
    run.reboot([1]);
    run.run_for(secs(60)).unwrap();
    assert!(run.widest_cover() < millis(15), "the covers stay {} wide", run.widest_cover());
}
