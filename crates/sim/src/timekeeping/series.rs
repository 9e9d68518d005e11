//! Long series of steps, which one region sees and others get late, cannot see, or never get.

use meridian_clock::planted::Mistake;

use super::stories::{Ending, begin};
use super::*;

/// In ms: one way between the regions, as far again for each of two that stray from the third, and their covers.
const WAIT_MAX: i64 = 3 * 30 + 20;

/// Region 0's counters run fast by `ppm` and the others' slow, and the sources of each are so many microseconds wide.
fn with_sources(widths: &[i64], ppm: i64, mistake: Option<Mistake>) -> Result<Run, Violation> {
    let mut run = begin(widths.len(), true, mistake)?;
    let (raw, drift) = (run.masters.raw(), |region| if region == 0 { ppm } else { -ppm } * 1_000);
    run.nodes.iter_mut().for_each(|it| it.oscillator.set_drift(raw, drift(it.region)));
    for host in &mut run.masters.hosts {
        let width = micros(widths[host.region]);
        host.oscillator.set_drift(raw, drift(host.region));
        host.source.reach =
            if host.region == 0 { (Span::ZERO, width) } else { (width, Span::ZERO) };
    }
    run.run_for(secs(60))?;
    Ok(run)
}

impl Run {
    /// Returns the widest cover before any step.
    fn take_steps(
        &mut self,
        hosts: std::ops::Range<usize>,
        steps: impl IntoIterator<Item = i64>,
        gap: Span,
    ) -> Result<Span, Violation> {
        steps.into_iter().try_fold(Span::ZERO, |widest, by| {
            self.step_sources(hosts.clone(), micros(by));
            self.run_for(gap)?;
            assert!(self.longest_wait() < millis(WAIT_MAX), "{}", self.longest_wait());
            Ok(widest.max(self.widest_cover()))
        })
    }
}

fn assert_misorders<T>(ending: Result<T, Violation>) {
    assert!(ending.is_err_and(|it| it.check == Check::Clock));
}

#[test]
fn steps_that_another_region_would_have_seen_keep_order_however_many() -> Ending {
    for (width, step) in [(10, 700), (500, 1_200), (1_700, 3_000)] {
        let play = |mistake| {
            with_sources(&[width; 2], DRIFT_PPM_MAX, mistake)?.take_steps(0..5, [step; 8], secs(40))
        };
        assert_misorders(play(Some(Mistake::TrustsLikeOffsets)));
        play(None)?;
    }
    Ok(())
}

#[test]
fn a_series_that_rises_more_than_it_falls_keeps_order() -> Ending {
    let steps = [900, 900, -400].into_iter().cycle().take(45);
    with_sources(&[10; 2], 10, None)?.take_steps(0..5, steps, secs(15)).map(drop)
}

#[test]
fn a_region_that_falls_ever_further_behind_keeps_order() -> Ending {
    let mut run = with_sources(&[1_700; 2], DRIFT_PPM_MAX, None)?;
    for _ in 0..6 {
        run.take_steps(0..5, [3_000; 3], secs(30))?;
        run.take_steps(5..10, [3_000; 2], secs(30))?;
    }
    Ok(())
}

#[test]
fn late_steps_are_absorbed_once_they_have_arrived() -> Ending {
    let mut run = with_sources(&[10; 2], 10, None)?;
    run.take_steps(0..5, [700; 5], secs(20))?;
    run.take_steps(5..10, [700; 5], secs(20))?;
    run.run_for(secs(100))?;
    assert!(run.read(0).unwrap().offset == Span::ZERO && run.widest_cover() < millis(10));
    assert!(!run.is_in_doubt());
    Ok(())
}

/// The next test's three regions. Two stray from the third, each as far as the way there hides.
#[test]
#[should_panic(expected = "a transfer waits")]
fn known_bug_many_hidden_steps_make_transfers_wait_over_80_ms() {
    let mut run = with_sources(&[100, 8_000, 100], 10, None).unwrap();
    for _ in 0..25 {
        run.take_steps(0..10, [-5_000], secs(40)).unwrap();
        assert!(run.longest_wait() < millis(80), "a transfer waits {}", run.longest_wait());
    }
}

/// Region 1 follows them unawares. Region 2 is yet to get them.
#[test]
fn steps_that_each_hide_in_another_region_keep_order_and_stop_nothing() -> Ending {
    for (widths, step) in [(&[100, 8_000][..], 5_000), (&[100, 8_000, 100], -5_000)] {
        let play =
            |mistake| with_sources(widths, 10, mistake)?.take_steps(0..10, [step; 25], secs(40));
        assert_misorders(play(Some(Mistake::NeverInDoubt)));
        let widest = play(None)?;
        assert!(widest < millis(30), "{widest}");
    }
    Ok(())
}

#[test]
fn such_steps_keep_order_while_the_regions_do_not_hear_each_other() -> Ending {
    for before_the_cut in [0, 16] {
        let mut run = with_sources(&[100, 8_000], 10, None)?;
        run.take_steps(0..5, vec![5_000; before_the_cut], secs(10))?;
        run.cut_off(0..5, secs(900));
        let heals = run.now() + secs(900);
        for (hosts, count, gap) in [(0..5, 16 - before_the_cut, 10), (5..10, 16, 40)] {
            for _ in 0..count {
                run.step_sources(hosts.clone(), millis(5));
                run.run_for(secs(gap))?;
                assert!(run.read(0).is_some());
            }
        }
        assert!(run.read(NODES_PER_REGION).unwrap().regions.lead() > millis(500));
        run.run_for(heals - run.now())?;
        run.recover_within(secs(1))?;
        run.run_for(secs(200))?;
        assert!(run.longest_wait() < millis(WAIT_MAX), "{}", run.longest_wait());
    }
    Ok(())
}

#[test]
fn sources_that_wobble_in_one_region_widen_no_cover_for_long() -> Ending {
    for (width, reach, gap, ppm) in [(100, 3_000, 500, 10), (1_000, 4_000, 5_000, DRIFT_PPM_MAX)] {
        let mut run = with_sources(&[width; 2], ppm, None)?;
        for _ in 0..400 {
            for host in &mut run.masters.hosts[..5] {
                host.source.steps = vec![(START, run.dice.up_to(micros(reach)))];
            }
            run.run_for(millis(gap))?;
            assert!(run.widest_cover() < millis(25), "{}", run.widest_cover());
        }
    }
    Ok(())
}
