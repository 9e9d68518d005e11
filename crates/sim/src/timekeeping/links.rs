//! One host that keeps some of its links, or comes and goes. Nodes on the others must go on serving.

use meridian_clock::reference::State;
use meridian_time::Span;

use super::Run;
use super::stories::{Story, tell};
use super::storms::Handicap;
use crate::dice::{Dice, micros, millis, secs};

/// Longer than any holdover.
const LONG: Span = secs(30);

impl Run {
    fn repeat(&mut self, round: impl Fn(&mut Self) -> Story) -> Story {
        let end = self.hosts.now + LONG;
        while self.hosts.now < end {
            round(self)?;
        }
        Ok(())
    }
}

/// The masters do not hear it, so they need the standby that does not hear it either.
#[test]
fn an_active_reference_that_reaches_only_one_other_host_is_replaced() {
    for side in [1, 2] {
        tell(3, |run| {
            let cast = run.cast();
            run.only_victim = Some(cast[0]);
            run.hosts.machines[cast[0]].cut_from = !(1 << cast[0] | 1 << cast[side]);
            run.run_for(LONG)
        });
    }
}

#[test]
fn an_active_reference_with_a_dead_disk_and_one_slow_path_is_replaced() {
    tell(3, |run| {
        let [active, _, far] = run.cast();
        run.only_victim = Some(active);
        run.hosts.machines[active].disk_is_dead = true;
        run.hosts.machines[active].lag_to[far] = millis(40);
        run.run_for(LONG)
    });
}

/// Each start puts it at the head of the queue again, just as the other two are pairing up.
#[test]
fn a_reference_that_keeps_starting_anew_is_passed_over() {
    for up in (80..=500).step_by(20) {
        tell(1, |run| {
            (run.only_victim, run.hosts.machines[0].disk_is_dead) = (Some(0), true);
            run.repeat(|run| {
                run.hosts.crash(0);
                run.hosts.machines[0].disk = State::default();
                run.run_for(millis(28))?;
                run.hosts.start(0);
                run.run_for(millis(up))
            })
        });
    }
}

/// The one with the most links is tried once, and then left alone.
#[test]
fn a_dead_disk_does_not_lead_for_having_the_best_links() {
    tell(3, |run| {
        let [active, middle, far] = run.cast();
        run.only_victim = Some(middle);
        run.hosts.machines[middle].disk_is_dead = true;
        run.repeat(|run| {
            run.hosts.machines[active].cut_from = 1 << far;
            run.run_for(millis(300))?;
            run.hosts.machines[active].cut_from = 0;
            run.run_for(millis(500))
        })
    });
}

#[test]
fn a_short_pause_or_a_restart_of_a_standby_moves_no_lead() {
    tell(5, |run| {
        let [active, standby, _] = run.cast();
        let pledge = |run: &Run| run.hosts.statuses()[active].and_then(|it| it.pledge);
        let before = pledge(run);
        run.hosts.machines[active].paused_until = run.hosts.now + millis(400);
        run.run_for(secs(5))?;
        run.hosts.restart_reference(standby);
        run.run_for(secs(5))?;
        assert_eq!((run.hosts.active(), pledge(run)), (vec![active], before));
        Ok(())
    });
}

/// One standby could follow the drift. The other, which hears only that one, could not tell which is right.
#[test]
fn an_unseen_drift_behind_a_cut_link_stops_no_node() {
    for sign in [1, -1] {
        for drift in [450, 650, 700, 900] {
            tell(2, |run| {
                let ([active, near, far], raw) = (run.cast(), run.hosts.raw());
                run.only_victim = Some(active);
                run.break_clock(active, None);
                run.hosts.machines[active].cut_from = !(1 << active | 1 << near);
                for (machine, ppm) in [(active, -drift), (near, -200), (far, 200)] {
                    run.hosts.machines[machine].oscillator.set_drift(raw, sign * ppm * 1_000);
                }
                run.run_for(LONG)
            });
        }
    }
}

/// The paths are quick enough to keep the lead, and slow one way only. Both standbys' counters run alike.
#[test]
fn standbys_follow_an_active_reference_whose_answers_are_slow() {
    for sign in [1, -1] {
        for lag in [3, 5, 7] {
            tell(2, |run| {
                let ([active, first, second], raw) = (run.cast(), run.hosts.raw());
                for (machine, ppm) in [(active, -200), (first, 200), (second, 200)] {
                    run.hosts.machines[machine].oscillator.set_drift(raw, sign * ppm * 1_000);
                }
                run.outlast(active, Handicap::SlowPaths(millis(lag)), false)
            });
        }
    }
}

/// The slow path hides the drift from both its ends, and the third cannot tell which of the two is right.
#[test]
fn a_drift_behind_a_slow_path_stops_no_node() {
    for (seed, drift) in (0..4).flat_map(|seed| [450, 650, 900].map(|drift| (seed, drift))) {
        let mut run = Run::new(seed, crate::Options::default());
        run.recover().expect("time begins");
        let ([active, far, near], raw) = (run.cast(), run.hosts.raw());
        run.only_victim = Some(active);
        run.break_clock(active, None);
        run.hosts.machines[active].cut_from = !0b111;
        run.hosts.machines[active].lag_to[far] = millis(6);
        for (machine, ppm) in [(active, drift), (far, 0), (near, 200)] {
            run.hosts.machines[machine].oscillator.set_drift(raw, ppm * 1_000);
        }
        assert_eq!(run.run_for(LONG * 2), Ok(()), "seed {seed}, {drift} ppm");
    }
}

/// A counter that is slow hides behind a slow path to its host, as one that is fast does behind a path from it.
#[test]
fn a_standbys_drift_behind_a_slow_path_stops_no_node() {
    for sign in [1, -1] {
        tell(2, |run| {
            let ([active, victim, near], raw) = (run.cast(), run.hosts.raw());
            run.only_victim = Some(victim);
            run.break_clock(victim, None);
            run.hosts.machines[victim].cut_from = !0b111;
            let (from, to) = if sign > 0 { (victim, active) } else { (active, victim) };
            run.hosts.machines[from].lag_to[to] = millis(6);
            for (machine, ppm) in [(victim, 700), (active, -100), (near, 100)] {
                run.hosts.machines[machine].oscillator.set_drift(raw, sign * ppm * 1_000);
            }
            run.run_for(LONG)
        });
    }
}

/// The wrong one is never outvoted, and stays at the edge of the other two. They would widen with each takeover.
#[test]
fn a_drift_that_stays_at_the_edge_does_not_keep_the_lead_moving() {
    for seed in 0..20 {
        let mut run = Run::new(seed, crate::Options::default());
        run.recover().expect("time begins");
        let ([active, near, far], raw) = (run.cast(), run.hosts.raw());
        run.only_victim = Some(active);
        run.break_clock(active, None);
        run.hosts.machines[active].cut_from = !0b111;
        run.hosts.machines[active].lag_to[far] = micros(8_500);
        for (machine, ppm) in [(active, 400), (far, -180), (near, -200)] {
            run.hosts.machines[machine].oscillator.set_drift(raw, ppm * 1_000);
        }
        assert_eq!(run.run_for(LONG * 4), Ok(()), "seed {seed}");
    }
}

/// Its path to the other standby is too slow to count as a link, and still shows that one a contradiction.
/// Its path to the active one hides that.
#[test]
fn a_standby_that_is_torn_leads_although_one_of_its_links_is_slow() {
    for drift in [600, 900, -600, -900] {
        tell(2, |run| {
            let ([active, victim, torn], raw) = (run.cast(), run.hosts.raw());
            run.only_victim = Some(victim);
            run.break_clock(victim, None);
            run.hosts.machines[victim].cut_from = !0b111;
            for (from, to, lag) in [(victim, active, 7), (torn, victim, 9)] {
                let (from, to) = if drift > 0 { (from, to) } else { (to, from) };
                run.hosts.machines[from].lag_to[to] = millis(lag);
            }
            for (machine, ppm) in [(victim, drift), (active, 0), (torn, 0)] {
                run.hosts.machines[machine].oscillator.set_drift(raw, ppm * 1_000);
            }
            run.run_for(LONG * 2)
        });
    }
}

/// The wrong one's slow paths make the span of the other two far wider than the sound standby's own interval.
#[test]
fn a_standby_does_not_drop_its_time_for_a_far_vaguer_one() {
    for jump in [6_700, 7_000, 7_500] {
        tell(3, |run| {
            let ([active, victim, sound], raw) = (run.cast(), run.hosts.raw());
            run.only_victim = Some(victim);
            run.break_clock(victim, None);
            run.hosts.machines[victim].cut_from = !0b111;
            for (from, to, lag) in
                [(victim, active, 10_700), (victim, sound, 6_600), (sound, victim, 6_200)]
            {
                run.hosts.machines[from].lag_to[to] = micros(lag);
            }
            for (machine, ppm) in [(victim, 590), (active, 75), (sound, -90)] {
                run.hosts.machines[machine].oscillator.set_drift(raw, ppm * 1_000);
            }
            run.hosts.machines[victim].oscillator.jump(micros(jump));
            run.hosts.restart_reference(victim);
            run.run_for(LONG)
        });
    }
}

/// The old leader does not reach the new one. It stays aside of that one's middle, and never contradicts it.
#[test]
fn a_standby_does_not_wait_for_ever_for_a_third_that_is_far_away() {
    tell(3, |run| {
        let ([victim, handover_target, standby], raw) = (run.cast(), run.hosts.raw());
        (run.only_victim, run.hosts.machines[victim].disk_is_dead) = (Some(victim), true);
        run.break_clock(victim, None);
        run.hosts.machines[victim].cut_from = !(1 << victim | 1 << standby);
        run.hosts.machines[standby].lag_to[victim] = micros(9_600);
        for (machine, ppm) in [(victim, 610), (handover_target, 80), (standby, 150)] {
            run.hosts.machines[machine].oscillator.set_drift(raw, ppm * 1_000);
        }
        run.hosts.machines[victim].oscillator.jump(micros(-1_300));
        run.run_for(LONG)
    });
}

/// The standby that is torn leads. The wrong one backs it over a slow path, and the old leader must follow it too.
#[test]
fn a_drift_behind_two_slow_paths_stops_no_node() {
    for seed in 0..10 {
        let mut run = Run::new(seed, crate::Options::default());
        run.recover().expect("time begins");
        let ([active, far, victim], raw) = (run.cast(), run.hosts.raw());
        run.only_victim = Some(victim);
        run.break_clock(victim, None);
        run.hosts.machines[victim].cut_from = !0b111;
        run.hosts.machines[far].lag_to[victim] = micros(8_685);
        run.hosts.machines[active].lag_to[victim] = micros(7_341);
        for (machine, ppm) in [(victim, 573), (far, 116), (active, -131)] {
            run.hosts.machines[machine].oscillator.set_drift(raw, ppm * 1_000);
        }
        assert_eq!(run.run_for(LONG * 5), Ok(()), "seed {seed}");
    }
}

/// Its links fail, slow down and mend at about the pace of the ranking's own waits, which could keep
/// the lead moving. Its disk and its counter may be bad too.
fn shuffle_links(run: &mut Run, seed: u64) -> Story {
    let (mut dice, raw) = (Dice::new(seed), run.hosts.raw());
    let cast = run.cast();
    let victim = dice.pick(&[cast[0], cast[0], cast[1], cast[2]]);
    let others: Vec<_> = cast.into_iter().filter(|&it| it != victim).collect();
    run.only_victim = Some(victim);
    run.hosts.machines[victim].disk_is_dead = dice.percent(25);
    if dice.percent(50) {
        run.break_clock(victim, None);
        run.hosts.machines[victim].oscillator.set_drift(raw, dice.between(-900_000, 900_000));
    }
    let longest = millis(dice.pick(&[300, 1_500, 4_500, 9_000]));
    let from_masters = dice.pick(&[0, !0b111]);
    let end = run.hosts.now + LONG * 2;
    while run.hosts.now < end {
        let machine = &mut run.hosts.machines[victim];
        machine.cut_from = from_masters;
        for &other in &others {
            machine.cut_from |= u8::from(dice.percent(40)) << other;
            machine.lag_to[other] = millis(dice.pick(&[0, 0, 0, 0, 3, 7, 9, 40]));
        }
        run.run_for(longest - dice.up_to(longest))?;
    }
    Ok(())
}

#[test]
fn a_host_whose_links_keep_changing_stops_no_node() {
    for seed in 0..12 {
        let mut run = Run::new(seed, crate::Options::default());
        let told = run.recover().and_then(|()| shuffle_links(&mut run, seed));
        assert_eq!(told.and_then(|()| run.recover()), Ok(()), "seed {seed}");
    }
}
