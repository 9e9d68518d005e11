//! Regions that hear no quorum of regions go on, and keep order with any that they do not hear.

use meridian_clock::planted::Mistake;
use meridian_clock::{Fault, Lie};

use super::far::{assert_misorders, assert_under, begin, hosts};
use super::masters::{Files, Smear};
use super::stories::Ending;
use super::*;

impl Run {
    /// With its counters at the edge of their drift, and its sources as far beyond as the masters still follow them.
    fn race(&mut self, region: usize, sign: i64) {
        let (raw, from) = (self.masters.raw(), self.now());
        for host in &mut self.masters.hosts[hosts(region)] {
            host.oscillator.set_drift(raw, sign * DRIFT_PPM_MAX * 1_000);
            host.source.smears.push(Smear { from, length: secs(10_000), ppm: sign * 390 });
        }
    }
}

/// The masters of all other regions die, or are cut off and get ahead. Also what the last region's masters then say.
fn leave_the_last_region_alone(
    (regions, length): (usize, Span),
    are_dead: bool,
    mistake: Option<Mistake>,
) -> Result<(Run, Vec<String>), Violation> {
    let (mut run, last) = (begin(regions, mistake)?, regions - 1);
    run.cut_off(hosts(last), secs(10_000));
    for region in 0..last {
        match are_dead {
            true => hosts(region).for_each(|it| run.masters.stop(it)),
            false => run.race(region, 1),
        }
    }
    run.run_for(length)?;
    let said = run.statuses().split_off(3 * last);
    Ok((run, said))
}

#[test]
fn a_region_goes_on_without_the_masters_of_all_others() -> Ending {
    for regions in [2, 3] {
        let (mut run, _) = leave_the_last_region_alone((regions, Span::ZERO), true, None)?;
        // A round trip, the covers, and 1.8 ms a second.
        assert_under(run.watch(&[regions - 1], secs(60))?, 75 + 108);
        assert_under(run.watch(&[regions - 1], secs(2_040))?, 75 + 3_790);
        run.masters.cuts.clear();
        (0..3 * regions - 3).for_each(|it| run.masters.start(it));
        run.recover_within(secs(3))?;
    }
    Ok(())
}

/// So a wait that did not grow would misorder.
#[test]
fn a_region_cannot_tell_dead_masters_from_those_that_go_on_and_get_ahead() -> Ending {
    for shape in [2, 3].map(|regions| (regions, secs(600))) {
        let [dead, ahead] = [true, false].map(|it| leave_the_last_region_alone(shape, it, None));
        assert_eq!(dead?.1, ahead?.1);
        for mistake in [Mistake::AnswersAlone, Mistake::TrustsItsDrift] {
            assert_misorders(leave_the_last_region_alone(shape, false, Some(mistake)));
        }
    }
    Ok(())
}

/// The test above shows why: its wait would be longer than a request lasts.
#[test]
#[should_panic(expected = "it waits for an operator")]
fn known_bug_a_region_stops_after_long_without_the_masters_of_most_others() {
    let (run, _) = leave_the_last_region_alone((2, secs(2_400)), true, None).unwrap();
    assert!(run.read(3).is_some(), "it waits for an operator");
}

#[test]
fn regions_keep_order_while_they_part_as_fast_as_they_can() -> Ending {
    for (signs, cut) in [(&[1, -1][..], &[1][..]), (&[-1, 1], &[1]), (&[1, 0, -1], &[0, 1, 2])] {
        let play = |mistake| {
            let mut run = begin(signs.len(), mistake)?;
            cut.iter().for_each(|&it| run.cut_off(hosts(it), secs(300)));
            signs.iter().enumerate().for_each(|(region, &sign)| run.race(region, sign));
            run.watch(&Vec::from_iter(0..signs.len()), secs(330))
        };
        assert_misorders(play(Some(Mistake::TrustsItsDrift)));
        play(None)?;
    }
    Ok(())
}

#[test]
fn its_masters_may_restart_reboot_or_lose_their_disks_meanwhile() -> Ending {
    let mut run = begin(2, None)?;
    run.cut_off(hosts(1), secs(1_000));
    run.race(0, 1);
    run.watch(&[1], secs(30))?;
    hosts(1).for_each(|it| run.masters.start(it));
    hosts(1).for_each(|it| run.restart_node(it));
    run.run_for(millis(700))?;
    for (host, loses_disk) in hosts(1).zip([false, true, false]) {
        if loses_disk {
            run.masters.hosts[host].files = Files::default();
        }
        run.reboot([host]);
        run.watch(&[1], secs(20))?;
    }
    assert!(run.is_slowed(1));
    hosts(1).for_each(|it| run.masters.stop(it));
    run.run_for(secs(60))?;
    hosts(1).for_each(|it| run.masters.start(it));
    run.run_for(secs(3))?;
    run.watch(&[1], secs(20)).map(drop)
}

#[test]
fn most_of_its_masters_may_reboot_or_one_beside_a_dead_one() -> Ending {
    for (dead, rebooted) in [(None, 4..6), (Some(4), 5..6)] {
        let mut run = begin(2, None)?;
        run.cut_off(hosts(1), secs(1_000));
        run.race(0, 1);
        run.watch(&[1], secs(200))?;
        dead.inspect(|&it| run.masters.stop(it));
        run.reboot(rebooted);
        run.run_for(secs(15))?;
        assert_under(run.watch(&[1], secs(200))?, 1_000);
    }
    Ok(())
}

#[test]
fn a_region_that_joins_a_released_one_does_without_the_lost_one_too() -> Ending {
    for is_added in [true, false] {
        let mut run = begin(3, None)?;
        if is_added {
            run.retire_region(2);
            (0..9).for_each(|it| run.masters.reload(it));
            run.run_for(secs(15))?;
        }
        hosts(0).chain(hosts(2)).for_each(|it| run.masters.reboot(it));
        run.run_for(secs(15))?;
        run.masters.release();
        run.run_for(secs(5))?;
        if is_added {
            run.add_region(2);
            hosts(1).for_each(|it| run.masters.reload(it));
        } else {
            hosts(2).for_each(|it| run.masters.start(it));
        }
        run.run_for(secs(30))?;
        assert_under(run.watch(&[1, 2], secs(60))?, 40);
        hosts(0).for_each(|it| run.masters.start(it));
        run.recover_within(secs(15))?;
    }
    Ok(())
}

#[test]
fn one_liar_neither_shortens_nor_lengthens_that_wait() -> Ending {
    for lie in [-3_600_000, -80, 80, 3_600_000] {
        let mut run = begin(2, None)?;
        [0, 3]
            .into_iter()
            .for_each(|it| run.masters.inject(it, Fault::Lie(Lie::Offset(millis(lie)))));
        run.run_for(secs(5))?;
        run.cut_off(hosts(1), secs(1_000));
        run.race(0, 1);
        assert_under(run.watch(&[1], secs(200))?, 85 + 360);
    }
    Ok(())
}

/// Region 1 is near the two others, but far from region 0 once that reboots. The way hides a step of its sources.
#[test]
fn a_region_that_takes_a_far_time_keeps_order_with_one_that_is_cut_off() -> Ending {
    let play = |mistake, by| {
        let mut run = begin(3, mistake)?;
        run.cut_off(hosts(2), secs(10_000));
        run.masters.longer_paths.extend([((0, 1), millis(100)), ((1, 0), millis(100))]);
        hosts(0).for_each(|it| run.masters.reboot(it));
        run.step_sources(hosts(0), millis(by));
        run.reboot(hosts(0));
        run.run_for(secs(25))?;
        run.watch(&[0, 1, 2], secs(60))
    };
    assert_misorders(play(Some(Mistake::NeverStrays), -100));
    [-100, 100].into_iter().try_for_each(|by| play(None, by).map(drop))
}

/// Masters 1 and 2 reboot as their sources step. Master 0 says that its clock has run on to just that time.
fn follow_a_lone_witness(
    (step, have_nodes_run_on): (Span, bool),
    mistake: Option<Mistake>,
) -> Result<Run, Violation> {
    let mut run = begin(2, mistake)?;
    run.cut_off(hosts(1), secs(10_000));
    run.step_sources(1..3, step);
    run.masters.inject(0, Fault::Lie(Lie::Offset(step)));
    run.reboot([1, 2]);
    (1..3).filter(|_| !have_nodes_run_on).for_each(|it| run.restart_node(it));
    run.run_for(secs(40))?;
    Ok(run)
}

#[test]
fn a_witness_that_lies_does_not_move_its_region_past_one_that_is_cut_off() -> Ending {
    for case in [(secs(1), true), (secs(1), false), (secs(3_600), true)] {
        assert_misorders(follow_a_lone_witness(case, Some(Mistake::TrustsOneWitness)));
        follow_a_lone_witness(case, None)?;
    }
    assert_under(follow_a_lone_witness((Span::ZERO, true), None)?.wait_in(0), 50);
    Ok(())
}

#[test]
fn a_region_that_only_one_witness_vouches_for_goes_on_once_no_other_can() -> Ending {
    let mut run = follow_a_lone_witness((Span::ZERO, false), None)?;
    run.masters.release();
    run.run_for(secs(1))?;
    assert_under(run.wait_in(0), 8);
    let mut run = follow_a_lone_witness((Span::ZERO, false), None)?;
    run.run_for(secs(2_400))?;
    assert_under(run.wait_in(0), 8);
    Ok(())
}

/// The two rebooted masters see what they would if that witness lied about a step, as it does above.
#[test]
#[should_panic(expected = "it waits for the other region")]
fn known_bug_a_region_with_one_machine_that_ran_on_waits_for_a_silent_region() {
    let run = follow_a_lone_witness((Span::ZERO, false), None).unwrap();
    assert!(run.read(0).is_some(), "it waits for the other region");
}
