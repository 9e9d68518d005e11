//! Steps of a few milliseconds or less, which one region sees and another gets late or cannot see.

use meridian_clock::planted::Mistake;

use super::stories::{Ending, begin, begin_with};
use super::*;

/// Two regions whose covers reach as little as they can toward each other, should region 0 get ahead.
fn at_the_edge(widths: [Span; 2]) -> Result<Run, Violation> {
    let mut run = begin(2, true, None)?;
    let raw = run.masters.raw();
    let drift = |region| DRIFT_PPM_MAX * if region == 0 { 1_000 } else { -1_000 };
    run.masters.hosts.iter_mut().for_each(|it| it.oscillator.set_drift(raw, drift(it.region)));
    run.nodes.iter_mut().for_each(|it| it.oscillator.set_drift(raw, drift(it.region)));
    run.set_widths(widths);
    run.run_for(secs(30))?;
    Ok(run)
}

impl Run {
    fn set_widths(&mut self, widths: [Span; 2]) {
        let reaches = [(Span::ZERO, widths[0]), (widths[1], Span::ZERO)];
        self.masters.hosts.iter_mut().for_each(|it| it.source.reach = reaches[it.region]);
    }
}

#[test]
fn one_step_of_any_size_keeps_order_however_late() -> Ending {
    for by in (300..1_500).step_by(50) {
        let mut run = at_the_edge([micros(10); 2])?;
        run.step_sources(0..5, micros(by));
        run.run_for(secs(40))?;
    }
    for (by, width) in (1..10).flat_map(|by| [(by, 500), (by, 1_700), (by, 4_000)]) {
        let mut run = at_the_edge([micros(width); 2])?;
        run.step_sources(0..5, millis(by));
        run.run_for(secs(60))?;
    }
    Ok(())
}

#[test]
fn a_small_step_keeps_order_when_the_sources_then_get_narrower() -> Ending {
    let mut run = at_the_edge([micros(1_700); 2])?;
    run.step_sources(0..5, millis(3));
    run.run_for(secs(40))?;
    run.set_widths([micros(10); 2]);
    run.run_for(secs(40))
}

/// The regions' offsets are alike after each, but region 1 would have seen it.
#[test]
fn many_steps_of_a_few_milliseconds_keep_order() {
    let mut run = at_the_edge([micros(1_700); 2]).unwrap();
    for _ in 0..5 {
        run.step_sources(0..5, millis(3));
        run.run_for(secs(40)).unwrap();
    }
}

/// It looks like a run in which all sources step, and region 1 takes that for drift.
#[test]
fn many_steps_of_under_half_a_millisecond_keep_order() {
    let mut run = at_the_edge([micros(10), millis(1)]).unwrap();
    for _ in 0..10 {
        run.step_sources(0..5, micros(400));
        run.run_for(secs(10)).unwrap();
    }
}

#[test]
fn many_such_steps_cost_transfers_nothing_if_they_reach_every_region() -> Ending {
    let mut run = at_the_edge([micros(10), millis(1)])?;
    for _ in 0..40 {
        run.step_sources(0..10, micros(400));
        run.run_for(secs(10))?;
        assert!(run.widest_cover() < millis(10), "{}", run.widest_cover());
        let wait = run.longest_wait() - run.masters.layout.wan_delay;
        assert!(wait < millis(10), "a transfer waits {wait} more than one way");
    }
    Ok(())
}

/// The widest cover, five minutes after the last of 60 steps that these sources take together.
fn cover_after(
    hosts: std::ops::Range<usize>,
    width: Span,
    steps: [Span; 2],
) -> Result<Span, Violation> {
    let mut run = at_the_edge([width; 2])?;
    for step in steps.into_iter().cycle().take(60) {
        run.step_sources(hosts.clone(), step);
        run.run_for(secs(15))?;
    }
    run.run_for(secs(300))?;
    // That has the far end of each of two covers.
    let wait = run.longest_wait() - run.masters.layout.wan_delay;
    assert!(wait < millis(15), "a transfer waits {wait} more than one way");
    Ok(run.widest_cover())
}

#[test]
fn steps_that_are_too_small_to_prove_do_not_add_up_if_they_are_on_time() -> Ending {
    let (all, liars) = (0..10, 0..2);
    for (hosts, width, steps) in [
        (&all, 100, [700, 700]),
        (&all, 100, [900, -900]),
        (&all, 100, [1_500, -1_500]),
        (&all, 1_000, [2_000, 2_000]),
        (&liars, 100, [900, -900]),
    ] {
        let cover = cover_after(hosts.clone(), micros(width), steps.map(micros))?;
        assert!(cover < millis(10), "{cover} after steps of {steps:?} µs at {hosts:?}");
    }
    Ok(())
}

/// Any two quorums of four masters share two. Here one of those lied to node 0, and the other lies now.
#[test]
fn a_node_that_hears_no_master_keeps_order_when_another_master_turns_liar() -> Ending {
    let mut run = begin_with(4, 1, true, None)?;
    run.masters.hosts[..2].iter_mut().for_each(|it| it.source.reach = (Span::ZERO, millis(16)));
    run.run_for(secs(100))?;
    run.step_sources(0..2, millis(8));
    run.masters.hosts[3].is_mirror = true;
    run.cut_off(0..2, secs(5));
    run.run_for(millis(1_500))?;
    let returns = run.now() + secs(9);
    run.nodes[0].cut_until.fill(returns);
    run.masters.hosts[3].is_mirror = false;
    run.run_for(millis(1_200))?;
    run.masters.hosts[0].is_mirror = true;
    run.run_for(secs(2))?;
    run.step_sources(2..4, millis(8));
    run.run_for(secs(10))
}

/// As above, but the second liar begins as soon as the first no longer counts.
#[test]
fn a_liar_counts_for_no_more_than_eight_polls() -> Ending {
    let play = |mistake| {
        let mut run = begin_with(4, 1, true, mistake)?;
        let wide = &mut run.masters.hosts[..2];
        wide.iter_mut().for_each(|it| it.source.reach = (Span::ZERO, millis(16)));
        run.run_for(secs(100))?;
        run.step_sources(0..2, millis(8));
        run.masters.hosts[3].is_mirror = true;
        run.cut_off(0..2, secs(5));
        run.run_for(secs(1))?;
        let returns = run.now() + secs(9);
        run.nodes[0].cut_until.fill(returns);
        run.masters.hosts[3].is_mirror = false;
        run.run_for(POLL * 8)?;
        run.masters.hosts[0].is_mirror = true;
        run.run_for(secs(2))
    };
    assert!(play(Some(Mistake::OldSamples)).is_err_and(|it| it.check == Check::Clock));
    play(None)
}

/// That is beyond the assumptions, but it is how a step of the sources looked to a node of release 0.4.0.
#[test]
fn regions_whose_masters_all_turn_to_one_small_lie_keep_order() -> Ending {
    for by in [-30, -3, 3, 30] {
        let mut run = begin(2, true, None)?;
        let lie = meridian_clock::Fault::Lie(meridian_clock::Lie::Offset(millis(by)));
        for hosts in [0..5, 5..10] {
            hosts.for_each(|host| run.masters.inject(host, lie));
            run.run_for(secs(2))?;
        }
    }
    Ok(())
}
