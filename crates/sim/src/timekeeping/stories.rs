//! Seeds of the masters' world, and scripted runs of it.

use std::collections::BTreeSet;

use meridian_clock::master::{Stage, Status};
use meridian_clock::planted::Mistake;

use super::*;
use crate::Safeguard;

pub(super) type Ending = Result<(), Violation>;

fn without(mistake: Option<Mistake>) -> Options {
    Options { without: mistake.map(Safeguard::Clock), trace: 0 }
}

/// `SEEDS=A..B` runs others, and `TRACE=1` tells their stories.
#[test]
fn seeds_keep_order_and_truth_and_recover() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..200".into());
    let (first, end) = seeds.split_once("..").unwrap();
    assert_sound(first.parse().unwrap()..end.parse().unwrap());
}

#[test]
fn seeds_of_steps_that_a_region_is_blind_to_keep_order() {
    assert_sound(
        (HIDDEN_FROM..HIDDEN_FROM + 40)
            .chain([7_143, 10_794, 20_210, 53_302].map(|it| HIDDEN_FROM + it)),
    );
}

#[test]
fn seeds_with_trusted_disks_keep_order() {
    assert_sound((TRUSTED_FROM..TRUSTED_FROM + 40).chain([TRUSTED_FROM + 11_079]));
}

#[test]
fn seeds_of_any_number_of_masters_and_changing_regions_keep_order_and_recover() {
    let paths = assert_sound(VARIED_FROM..VARIED_FROM + 100);
    for path in
        ["added regions", "retired regions", "changes of masters", "smears", "whole machines"]
    {
        assert!(paths.contains(&*format!("time: {path}")), "no seed came to {path}");
    }
}

#[test]
fn seeds_whose_regions_part_unseen_misorder_no_transfer() {
    assert_sound(PARTED_FROM..PARTED_FROM + 100);
}

/// A region is added as the sources step by −77 ms. It takes the other's new offset before its own sources have stepped.
#[test]
fn a_region_that_is_added_during_a_step_does_not_answer_ahead() {
    assert_sound([VARIED_FROM + 20_096]);
}

#[test]
fn seeds_that_once_failed_pass() {
    assert_sound([VARIED_FROM + 7_441, VARIED_FROM + 7_490, PARTED_FROM + 40_100]);
    assert_sound([
        5_120, 5_294, 5_335, 13_177, 21_073, 21_699, 23_462, 23_834, 29_467, 37_170, 37_887,
        38_929, 39_084, 40_260,
    ]);
}

/// Returns the paths that they came to.
fn assert_sound(seeds: impl IntoIterator<Item = u64>) -> BTreeSet<&'static str> {
    let trace = std::env::var("TRACE").map_or(0, |it| it.parse().unwrap());
    let (mut failures, mut paths) = (vec![], BTreeSet::new());
    for seed in seeds {
        let verdict = run_timekeeping(seed, Options { without: None, trace });
        failures.extend(verdict.violation.map(|it| format!("seed {seed}: {}", it.what)));
        paths.extend(verdict.coverage.into_keys());
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    paths
}

#[test]
fn seeds_catch_each_planted_mistake() {
    let ours = ["liar-filter", "slewing"].map(|name| (name, name.parse().unwrap()));
    // These have stories of their own.
    let drawn = Safeguard::OF_MASTERS
        .into_iter()
        .filter(|it| !["restart-quorum", "far-wait", "restarting-together"].contains(&it.0));
    for (name, safeguard) in drawn.chain(ours) {
        let options = Options { without: Some(safeguard), trace: 0 };
        let is_wrong = |&seed: &u64| {
            run_timekeeping(seed, options).violation.is_some_and(|it| it.check == Check::Clock)
        };
        let seed = (0..1_000).find(is_wrong);
        eprintln!("without {name}: seed {seed:?}");
        assert!(seed.is_some(), "1,000 seeds passed without {name}");
    }
}

/// Five masters a region, two of which may lie, after two seconds of service.
pub(super) fn begin(
    regions: usize,
    has_sources: bool,
    mistake: Option<Mistake>,
) -> Result<Run, Violation> {
    begin_with(5, regions, has_sources, mistake)
}

pub(super) fn begin_with(
    masters: usize,
    regions: usize,
    has_sources: bool,
    mistake: Option<Mistake>,
) -> Result<Run, Violation> {
    let layout = Layout { mistake, ..layout(masters, regions, has_sources) };
    let mut run = Run::new(layout, Dice::new(1), without(mistake));
    run.run_for(secs(3))?;
    (run.longest_refusal, run.is_true) = (Span::ZERO, false);
    Ok(run)
}

pub(super) fn layout(masters: usize, regions: usize, has_sources: bool) -> Layout {
    Layout {
        regions,
        masters,
        spares: 0,
        liars: (masters - 1) / 2,
        trusts_disks: false,
        source_width: has_sources.then_some(micros(50)),
        source_poll: millis(490),
        lan_delay: micros(50),
        wan_delay: millis(30),
        mistake: None,
    }
}

impl Run {
    pub(super) fn step_sources(&mut self, hosts: std::ops::Range<usize>, by: Span) {
        let now = self.now();
        self.masters.hosts[hosts].iter_mut().for_each(|it| it.source.steps.push((now, by)));
    }

    pub(super) fn reboot(&mut self, hosts: impl IntoIterator<Item = usize>) {
        for host in hosts {
            self.masters.reboot(host);
            self.masters.start(host);
        }
    }

    pub(super) fn lose_sources(&mut self, hosts: std::ops::Range<usize>, length: Span) {
        let returns = self.now() + length;
        self.masters.hosts[hosts].iter_mut().for_each(|it| it.source.lost_until = returns);
    }

    pub(super) fn cut_off(&mut self, hosts: std::ops::Range<usize>, length: Span) {
        let others = (0..self.masters.hosts.len()).filter(|it| !hosts.contains(it));
        for (a, b) in others.flat_map(|a| hosts.clone().flat_map(move |b| [(a, b), (b, a)])) {
            self.masters.cuts.insert((a, b), self.now() + length);
        }
    }

    pub(super) fn settle(&mut self) {
        self.masters.hosts.iter_mut().filter_map(|it| it.logic.as_mut()).for_each(|it| it.settle());
    }

    pub(super) fn offset(&self) -> Span {
        self.read(0).expect("it serves").offset
    }

    pub(super) fn widest_cover(&self) -> Span {
        (0..self.nodes.len())
            .map(|it| self.read(it).expect("it serves").cover.width())
            .max()
            .unwrap()
    }

    /// The longest that a transfer waits anywhere, from its stamp on.
    pub(super) fn longest_wait(&self) -> Span {
        (0..self.masters.layout.regions).map(|it| self.wait_in(it)).max().unwrap()
    }

    /// Whether any node that serves has its leased reads wait for all regions.
    pub(super) fn is_in_doubt(&self) -> bool {
        let mut readings = (0..self.nodes.len()).filter_map(|it| self.read(it));
        readings.any(|it| matches!(it.regions, Regions::Several { is_in_doubt: true, .. }))
    }

    pub(super) fn stage(&self, host: usize) -> Stage {
        self.masters.status(host).expect("it runs").stage
    }

    pub(super) fn assert_never_refused(&self) {
        assert!(self.longest_refusal <= LOOK * 2, "a node refused for {}", self.longest_refusal);
    }
}

#[test]
fn a_step_costs_no_pause_and_is_absorbed() -> Ending {
    for (regions, by) in [(1, -50), (1, 50), (3, -50), (3, 50)] {
        let mut run = begin(regions, true, None)?;
        run.step_sources(0..5 * regions, millis(by));
        run.run_for(secs(10))?;
        assert!((run.offset() + millis(by)).abs() < millis(2), "{}", run.offset());
        let most = millis(if regions == 1 { 2 } else { 10 });
        assert!(run.widest_cover() < most, "{} in {regions} regions", run.widest_cover());
        run.run_for(secs(520))?;
        assert_eq!(run.offset(), Span::ZERO);
        assert!(run.read(0).unwrap().interval.contains(run.now() + millis(by)));
        run.assert_never_refused();
    }
    Ok(())
}

#[test]
fn a_step_is_not_absorbed_until_the_last_region_has_seen_it() -> Ending {
    let mut run = begin(3, true, None)?;
    run.step_sources(0..10, secs(-1));
    run.run_for(secs(600))?;
    assert!((run.offset() - secs(1)).abs() < millis(1) && run.widest_cover() < millis(10));
    run.step_sources(10..15, secs(-1));
    run.run_for(secs(100))?;
    assert!(run.offset() < millis(992), "{}", run.offset());
    run.assert_never_refused();
    Ok(())
}

#[test]
fn a_step_that_one_region_books_and_another_cannot_see_keeps_order() -> Ending {
    let play = |mistake| {
        let mut run = begin(2, true, mistake)?;
        run.masters.hosts[5..].iter_mut().for_each(|it| it.source.reach = (millis(15), millis(1)));
        // So that they forget how narrow their sources were.
        run.reboot(5..10);
        run.run_for(secs(60))?;
        run.longest_refusal = Span::ZERO;
        run.step_sources(0..10, millis(-14));
        run.run_for(secs(60))?;
        // No master can tell that it has reached region 1.
        run.run_for(secs(200))?;
        assert!(run.offset() == Span::ZERO && run.is_in_doubt() || mistake.is_some());
        run.settle();
        run.run_for(secs(2))?;
        assert!(!run.is_in_doubt());
        Ok(run)
    };
    assert!(play(Some(Mistake::NeverInDoubt)).is_err_and(|it: Violation| it.check == Check::Clock));
    play(None).map(|run| run.assert_never_refused())
}

#[test]
fn the_cover_costs_nothing_in_one_region_until_two_of_five_masters_are_bad() -> Ending {
    let mut run = begin(1, true, None)?;
    for (host, most) in [(0, millis(1)), (1, millis(13))] {
        run.masters.stop(host);
        run.run_for(secs(2))?;
        assert!(run.widest_cover() < most, "{}", run.widest_cover());
        assert!(run.read(0).unwrap().interval.width() < millis(1));
    }
    Ok(())
}

#[test]
fn a_restart_of_all_masters_within_one_boot_is_quick_however_long_they_were_down() -> Ending {
    for (regions, has_sources) in [(1, true), (1, false), (3, true)] {
        for down in [0, 2, 5, 12, 13, 14, 60, 3_000] {
            let mut run = begin(regions, has_sources, None)?;
            run.is_true = has_sources;
            (0..5 * regions).for_each(|it| run.masters.stop(it));
            run.run_for(secs(down))?;
            // One of each region stays dead.
            (0..5 * regions).filter(|it| it % 5 != 4).for_each(|it| run.masters.start(it));
            run.run_for(millis(600))?;
            assert_eq!(run.stage(0), Stage::Serving, "after {down} s");
            run.recover_within(millis(100))?;
        }
    }
    Ok(())
}

#[test]
fn a_master_that_reboots_beside_a_dead_one_follows_the_third() -> Ending {
    for (has_sources, step) in [(true, 0), (true, -3_600), (true, 3_600), (false, 0)] {
        let mut run = begin_with(3, 1, has_sources, None)?;
        let old = run.masters.hosts[1].files.clone();
        run.run_for(secs(60))?;
        run.masters.stop(2);
        run.step_sources(0..3, secs(step));
        run.masters.hosts[1].files = old;
        run.reboot([1]);
        run.run_for(millis(if step == 0 { 14_000 } else { 15_500 }))?;
        if step != 0 {
            // To the one that rebooted, the third looks like a master with a broken counter.
            assert_eq!(run.stage(1), Stage::TooFewToRestart { region: 0 });
            run.masters.release();
        }
        run.recover_within(secs(1))?;
        assert!(run.longest_refusal < secs(7), "{}", run.longest_refusal);
    }
    Ok(())
}

/// Masters 0 to 2 served last, and 2 is on an old disk.
fn restart_beside_an_old_disk(mistake: Option<Mistake>) -> Ending {
    let mut run = begin(1, true, mistake)?;
    let old = run.masters.hosts[2].files.clone();
    [3, 4].into_iter().for_each(|it| run.masters.stop(it));
    run.run_for(secs(100))?;
    (0..5).for_each(|it| run.masters.reboot(it));
    run.masters.hosts[2].files = old;
    run.step_sources(0..5, secs(-60));
    run.reboot(2..5);
    run.run_for(secs(40))?;
    assert_eq!(run.stage(2), Stage::TooFewToRestart { region: 0 });
    run.reboot([1]);
    run.recover_within(secs(12)).map(drop)
}

#[test]
fn after_a_power_cut_one_old_disk_hides_no_time() -> Ending {
    let misordered = restart_beside_an_old_disk(Some(Mistake::SmallRestartQuorum)).unwrap_err();
    assert_eq!(misordered.check, Check::Clock);
    restart_beside_an_old_disk(None)
}

/// Master 2 has missed the last 100 s, which master 1 alone remembers.
fn power_cut_with_trusted_disks(step: Span, loses_disk: bool) -> Result<Run, Violation> {
    let mut run = begin_with(3, 1, true, None)?;
    run.masters.layout.trusts_disks = true;
    (0..3).for_each(|it| run.masters.reload(it));
    run.masters.stop(2);
    run.run_for(secs(100))?;
    (0..3).for_each(|it| run.masters.reboot(it));
    if loses_disk {
        run.masters.hosts[1].files = Default::default();
    }
    run.step_sources(0..3, step);
    run.reboot(1..3);
    run.run_for(secs(15)).map(|()| run)
}

#[test]
fn a_bare_quorum_of_trusted_disks_restarts_the_time_only_at_its_sources() -> Ending {
    assert_eq!(power_cut_with_trusted_disks(Span::ZERO, false)?.offset(), Span::ZERO);
    for loses_disk in [false, true] {
        let mut run = power_cut_with_trusted_disks(secs(-60), loses_disk)?;
        assert!(run.read(0).is_none());
        run.reboot([0]);
        run.recover_within(secs(12))?;
    }
    Ok(())
}

/// To each of the two, the other may be a liar that is helping the third to a different time.
#[test]
#[should_panic(expected = "it serves")]
fn known_bug_trusted_masters_wait_for_a_dead_one_if_their_sources_are_behind() {
    power_cut_with_trusted_disks(secs(-60), false).unwrap().offset();
}

/// Master 2 is cut off on the old time. The others restart it an hour ahead, and one of them then loses its disk.
#[test]
fn an_empty_disk_follows_no_clock_that_a_trusted_quorum_has_left_behind() -> Ending {
    let mut run = begin_with(3, 1, true, None)?;
    run.masters.layout.trusts_disks = true;
    (0..3).for_each(|it| run.masters.reload(it));
    run.cut_off(2..3, secs(60));
    run.step_sources(0..3, secs(3_600));
    run.reboot(0..2);
    run.run_for(secs(30))?;
    run.step_sources(0..3, secs(-3_600));
    run.run_for(secs(5))?;
    assert!(run.offset() > secs(3_599));
    run.masters.stop(0);
    run.masters.hosts[1].files = Default::default();
    run.reboot([1]);
    run.run_for(secs(60))
}

#[test]
fn an_operator_lets_a_bare_quorum_or_a_lone_region_restart_the_time() -> Ending {
    for regions in [1, 3] {
        let mut run = begin(regions, true, None)?;
        (0..5 * regions).for_each(|it| run.masters.reboot(it));
        run.reboot(0..3);
        run.run_for(secs(30))?;
        assert_eq!(run.stage(0), Stage::TooFewToRestart { region: 0 });
        run.masters.release();
        run.run_for(secs(1))?;
        assert_eq!(run.offset(), Span::ZERO);
    }
    Ok(())
}

#[test]
fn a_power_cut_under_honest_sources_ends_within_15_s_and_books_nothing() -> Ending {
    for regions in [1, 3] {
        let mut run = begin(regions, true, None)?;
        run.is_true = true;
        run.reboot(0..5 * regions);
        run.run_for(secs(15))?;
        run.recover_within(millis(100))?;
        run.run_for(secs(8))?;
        assert!(run.widest_cover() < millis(10));
    }
    Ok(())
}

#[test]
fn a_raised_floor_adopts_a_step_forward_and_never_takes_time_back() -> Ending {
    for (regions, step) in [(1, 86_400), (3, 86_400), (1, 0)] {
        let mut run = begin(regions, true, None)?;
        run.step_sources(0..5 * regions, secs(step));
        run.run_for(secs(5))?;
        let floor = run.now() + secs(3_600);
        run.masters.raise_floor(floor);
        run.run_for(secs(13))?;
        run.recover_within(secs(1))?;
        assert!(run.read(0).unwrap().interval.earliest >= floor);
        assert_eq!(run.offset() == Span::ZERO, step > 0);
    }
    Ok(())
}

/// As after an upgrade: no master has a state of its own, and the time that was served is ahead.
#[test]
fn masters_with_empty_disks_begin_above_their_floor() -> Ending {
    for (has_sources, ahead) in [(true, 4), (true, 1_000), (false, 4), (false, 1_000)] {
        let mut run = begin(1, has_sources, None)?;
        (0..5).for_each(|it| run.masters.stop(it));
        run.run_for(secs(11))?;
        run.marks.transfer.0 = run.now() + secs(ahead);
        run.masters.raise_floor(run.marks.transfer.0);
        run.masters.hosts.iter_mut().for_each(|it| it.files = Default::default());
        (0..5).for_each(|it| run.masters.start(it));
        run.recover_within(secs(if ahead == 4 { 5 } else { 1 }))?;
    }
    Ok(())
}

#[test]
fn one_source_that_steps_or_drifts_away_moves_and_widens_nothing() -> Ending {
    let mut run = begin(1, true, None)?;
    run.is_true = true;
    run.step_sources(0..1, secs(5));
    for _ in 0..600 {
        run.step_sources(1..2, micros(15));
        run.run_for(millis(100))?;
        assert!(
            run.widest_cover() < millis(8) && run.read(0).unwrap().interval.width() < millis(1)
        );
    }
    run.assert_never_refused();
    Ok(())
}

#[test]
fn a_spell_of_slow_answers_from_the_sources_costs_no_more_than_none() -> Ending {
    for slow in [19, 60] {
        let mut run = begin(1, true, None)?;
        run.is_true = true;
        run.masters.hosts.iter_mut().for_each(|it| {
            it.source.reach = (millis(slow).ppm(500_000), millis(slow).ppm(500_000))
        });
        run.run_for(secs(5))?;
        assert!(run.read(0).unwrap().interval.width() < millis(5));
        run.assert_never_refused();
    }
    Ok(())
}

/// Region 1 takes its time from region 0, whose sources step later. A master that has no offset for the step is in doubt.
#[test]
fn a_step_just_as_a_region_sets_its_clocks_is_not_lost() -> Ending {
    let (mut set_before, mut set_after) = (0, 0);
    for at in (10_400..10_900).step_by(10) {
        let mut run = begin(2, true, None)?;
        run.masters.layout.source_poll = millis(1);
        run.masters.hosts[5..].iter_mut().for_each(|it| it.paused_until = START + secs(20));
        run.run_for(START + secs(20) - run.now())?;
        run.reboot(5..10);
        run.run_for(millis(at))?;
        let is_set = |run: &Run, it| matches!(run.stage(it), Stage::Saving | Stage::Serving);
        let were_set = Vec::from_iter((5..10).filter(|&it| is_set(&run, it)));
        run.step_sources(5..10, millis(-25));
        run.run_for(millis(500))?;
        for host in (5..10).filter(|&it| is_set(&run, it)) {
            *if were_set.contains(&host) { &mut set_before } else { &mut set_after } += 1;
            let Status { offset, awaits_step, .. } = run.masters.status(host).unwrap();
            assert!(
                awaits_step && (offset > millis(24) || !were_set.contains(&host)),
                "after {at} ms, master {host} has booked {offset}"
            );
        }
        run.run_for(secs(15))?;
        run.step_sources(0..5, millis(-25));
        run.run_for(secs(10))?;
    }
    assert!(set_before > 0 && set_after > 0, "{set_before} before the step, {set_after} after it");
    Ok(())
}

#[test]
fn a_region_that_has_lost_all_its_disks_waits_to_hear_another() -> Ending {
    let mut run = begin(2, true, None)?;
    run.step_sources(0..10, millis(-300));
    run.run_for(secs(10))?;
    for (a, b) in (0..5).flat_map(|a| (5..10).map(move |b| (a, b))) {
        run.masters.cuts.insert((a, b), run.now() + secs(20));
    }
    run.masters.hosts[5..].iter_mut().for_each(|it| it.files = Default::default());
    run.reboot(5..10);
    run.run_for(secs(19))?;
    assert_eq!(run.stage(5), Stage::TooFewToRestart { region: 0 });
    run.recover_within(secs(3)).map(drop)
}

/// Region 1 cannot tell a step that is yet to come from one that hid in its drift, or in the distance to region 0.
/// Returns whether any master still awaits a step at the end.
fn take_a_late_step(
    by: i64,
    blind: fn(&mut Run),
    mistake: Option<Mistake>,
) -> Result<bool, Violation> {
    let mut run = begin(2, true, mistake)?;
    run.step_sources(0..5, millis(by));
    blind(&mut run);
    run.run_for(secs(200))?;
    assert!(run.widest_cover() < millis(2 * by.abs() + 10), "{}", run.widest_cover());
    run.step_sources(5..10, millis(by));
    run.run_for(secs(10))?;
    run.step_sources(0..10, secs(1));
    run.run_for(secs(40))?;
    assert!(run.masters.status(0).unwrap().is_absorbing);
    Ok((0..10).any(|it| run.masters.status(it).unwrap().awaits_step))
}

const HOLDOVER: fn(&mut Run) = |run| run.lose_sources(5..10, secs(40));
const REBOOT: fn(&mut Run) = |run| run.reboot(5..10);
const POWER_CUT: fn(&mut Run) = |run| {
    run.run_for(secs(1)).unwrap();
    run.reboot(0..10);
};

#[test]
fn a_late_step_that_could_have_hidden_keeps_order() -> Ending {
    let stories =
        [(14, HOLDOVER, true), (-14, HOLDOVER, true), (14, REBOOT, false), (-25, POWER_CUT, false)];
    for (by, blind, must_leave_the_doubt) in stories {
        let misordered = take_a_late_step(by, blind, Some(Mistake::TrustsLikeOffsets)).unwrap_err();
        assert_eq!(misordered.check, Check::Clock);
        let is_awaited = take_a_late_step(by, blind, None)?;
        assert!(!(is_awaited && must_leave_the_doubt), "a step of {by} ms is still awaited");
    }
    Ok(())
}

#[test]
#[should_panic(expected = "still awaited")]
fn known_bug_a_late_step_after_a_reboot_keeps_all_in_doubt() {
    assert!(!take_a_late_step(14, REBOOT, None).unwrap(), "the step is still awaited");
}

#[test]
#[should_panic(expected = "still awaited")]
fn known_bug_a_late_step_after_a_power_cut_keeps_all_in_doubt() {
    assert!(!take_a_late_step(-25, POWER_CUT, None).unwrap(), "the step is still awaited");
}

/// To every master it looks like the first run above.
#[test]
fn a_step_that_could_have_hidden_is_given_back() -> Ending {
    let mut run = begin(2, true, None)?;
    run.lose_sources(5..10, secs(45));
    run.step_sources(0..10, millis(8));
    run.run_for(secs(200))?;
    assert!(run.offset() == Span::ZERO && run.widest_cover() < millis(10));
    Ok(())
}

/// Region 0 sees the step, region 1 takes it unawares, and region 2 is yet to get it.
#[test]
fn a_region_that_was_blind_allows_for_a_step_that_another_has_seen() -> Ending {
    let mut run = begin(3, true, None)?;
    run.lose_sources(5..10, secs(45));
    run.step_sources(0..10, millis(8));
    run.run_for(secs(200))
}

#[test]
fn a_step_that_was_undone_may_still_reach_a_region_that_is_blind() -> Ending {
    let mut run = begin(2, true, None)?;
    for by in [8, -8] {
        run.step_sources(0..5, millis(by));
        run.run_for(secs(20))?;
    }
    assert!(run.masters.status(0).unwrap().awaits_step);
    run.lose_sources(5..10, secs(45));
    run.step_sources(5..10, millis(8));
    run.run_for(secs(100))
}

/// The step is larger than a cover holds, and hides in ten minutes of drift.
#[test]
fn a_region_that_was_long_without_its_sources_waits_to_hear_the_others() -> Ending {
    let mut run = begin(2, true, None)?;
    run.lose_sources(5..10, secs(1_200));
    run.cut_off(5..10, secs(1_230));
    run.step_sources(0..10, millis(-100));
    run.run_for(secs(1_225))?;
    assert_eq!(run.stage(5), Stage::TooFewToRestart { region: 0 });
    run.recover_within(secs(8))?;
    run.run_for(secs(30))
}

/// It looks like a run with no step, in which region 1's counters drift.
fn miss_a_step(sources_part_unseen: bool) -> Ending {
    let mut run = begin(2, true, None)?;
    run.marks.sources_part_unseen = sources_part_unseen;
    run.lose_sources(5..10, secs(45));
    run.step_sources(5..10, millis(8));
    run.run_for(secs(200))
}

#[test]
fn a_step_that_no_master_has_seen_misorders_no_transfer() -> Ending {
    miss_a_step(true)
}

#[test]
#[should_panic(expected = "said had passed for an answer")]
fn known_bug_a_step_that_no_master_has_seen_misorders_what_follows_a_leased_read() {
    miss_a_step(false).unwrap();
}

#[test]
fn released_regions_restart_one_time_above_their_sources() -> Ending {
    for apart in [0, 10, 20, 200] {
        let mut run = begin(3, true, None)?;
        (0..15).for_each(|it| run.masters.reboot(it));
        run.step_sources(0..15, secs(-3_600));
        run.reboot(0..10);
        run.run_for(secs(20))?;
        for hosts in [0..5, 5..10] {
            run.masters.hosts[hosts].iter_mut().for_each(|it| it.logic.as_mut().unwrap().release());
            run.run_for(millis(apart))?;
        }
        run.run_for(secs(20))?;
        assert!((run.offset() - run.read(3).expect("it serves").offset).abs() < millis(1));
    }
    Ok(())
}

#[test]
fn a_master_whose_counter_jumps_is_back_within_15_s() -> Ending {
    for (has_sources, by) in
        [(true, 3), (true, -3_000), (true, 3_600_000), (false, 3), (false, -3_000)]
    {
        let mut run = begin(1, has_sources, None)?;
        run.is_true = has_sources;
        run.masters.hosts[0].oscillator.jump(millis(by));
        run.run_for(secs(15))?;
        let status = run.masters.status(0).unwrap();
        assert_eq!((status.stage, status.offset), (Stage::Serving, Span::ZERO));
        assert!(status.ceiling < run.now() + secs(4));
        run.assert_never_refused();
    }
    Ok(())
}
