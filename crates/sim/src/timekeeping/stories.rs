//! Aimed faults that once misled the references or stopped them. Each story is checked like a seed,
//! and ends with all faults mended and every node serving one line.

use meridian_clock::reference::{Status, TICK};
use meridian_clock::{Fault, Lie};
use meridian_time::{Interval, Span};

use super::hosts::{MACHINES, MASTERS, REFERENCES, SPARE};
use super::{LOOK, Run};
use crate::dice::{micros, millis, secs};
use crate::{Options, Violation};

pub(super) type Story = Result<(), Violation>;

const YEAR: Span = secs(365 * 86_400);

/// Who is asked first is a race, so each story is told with several seeds.
pub(super) fn tell(seeds: u64, story: impl Fn(&mut Run) -> Story) {
    for seed in 0..seeds {
        let mut run = Run::new(seed, Options::default());
        let told = run.recover().and_then(|()| story(&mut run)).and_then(|()| run.recover());
        assert_eq!(told, Ok(()), "seed {seed}");
    }
}

impl Run {
    fn status(&self, place: usize) -> Status {
        self.hosts.statuses()[place].expect("it is up")
    }

    /// The active reference first.
    pub(super) fn cast(&self) -> [usize; REFERENCES] {
        std::array::from_fn(|role| (self.hosts.active()[0] + role) % REFERENCES)
    }

    fn jump_reference(&mut self, place: usize, by: Span) {
        self.break_clock(place, Some(by.max(Span::ZERO - by)));
        self.hosts.machines[place].reference_oscillator.jump(by);
    }

    fn be_put_right(&mut self) -> Story {
        assert!(self.wait_until_right(false, secs(2))?, "the wrong reference was not put right");
        Ok(())
    }

    fn silence_masters(&mut self, count: usize) {
        self.hosts.machines[..count].iter_mut().for_each(|it| it.master_is_silent = true);
    }

    /// Runs until a reference has made a cold start, and gives its place.
    fn until_founded(&mut self) -> Result<usize, Violation> {
        let (era, end) = (self.hosts.era(), self.hosts.now + secs(60));
        while self.hosts.era() == era {
            assert!(self.hosts.now < end, "there was no cold start");
            self.run_for(micros(500))?;
        }
        let mut statuses = self.hosts.statuses().into_iter().flatten();
        Ok(statuses
            .find(|it| it.era > era && it.time.is_some())
            .expect("one began it")
            .place
            .into())
    }

    fn cut_power(&mut self) {
        (0..MACHINES).for_each(|machine| self.hosts.reboot(machine));
        (0..MACHINES).for_each(|machine| self.hosts.start(machine));
    }
}

#[test]
fn what_the_masters_said_before_a_reference_went_wrong_is_no_vote_afterwards() {
    tell(10, |run| {
        let [active, standby, _] = run.cast();
        run.silence_masters(MASTERS);
        run.run_for(millis(100))?;
        run.jump_reference(standby, millis(30));
        run.be_put_right()?;
        run.run_for(secs(2))?;
        let outvoted = run.status(standby).outvoted;
        run.jump_reference(active, millis(30));
        run.be_put_right()?;
        assert_eq!(run.status(standby).outvoted, outvoted, "a right reference was outvoted");
        Ok(())
    });
}

#[test]
fn a_wide_standby_does_not_follow_a_frozen_reference_while_nodes_serve() {
    tell(3, |run| {
        let [active, near, returning] = run.cast();
        run.hosts.crash(returning);
        // Its interval is then 150 ms wide each way.
        run.run_for(secs(300))?;
        run.silence_masters(MASTERS);
        run.hosts.machines[near].lag_to[returning] = millis(30);
        let (raw, frozen) = (run.hosts.raw(), millis(100));
        run.break_clock(active, Some(frozen));
        run.hosts.machines[active].oscillator.stall(raw, frozen);
        run.hosts.machines[active].paused_until = run.hosts.now + frozen;
        run.hosts.start(returning);
        run.run_for(secs(5))
    });
}

#[test]
fn a_lying_master_does_not_set_a_cold_start_ahead() {
    tell(3, |run| {
        let [active, stopped, _] = run.cast();
        (0..REFERENCES).for_each(|it| run.hosts.machines[it].master_is_silent = it == stopped);
        run.hosts.inject(MASTERS - 1, Fault::Lie(Lie::Offset(YEAR)));
        run.hosts.crash(active);
        run.hosts.machines[stopped].reference_paused_until = run.hosts.now + secs(20);
        run.until_founded().map(drop)
    });
}

#[test]
fn a_jump_while_a_question_is_out_does_not_raise_the_ceiling() {
    tell(3, |run| {
        let [active, first, second] = run.cast();
        for place in [first, second] {
            run.hosts.machines[place].reference_paused_until = run.hosts.now + millis(60);
        }
        run.run_for(millis(50))?;
        run.jump_reference(active, YEAR);
        run.be_put_right()
    });
}

/// The other's wrong answer is still on its way when it is put right, and ours goes wrong alike.
#[test]
fn an_answer_from_before_a_jump_does_not_bear_that_jump_out() {
    tell(3, |run| {
        let [_, first, second] = run.cast();
        run.hosts.machines[first].lag_to[second] = millis(170);
        run.run_for(secs(1))?;
        run.jump_reference(first, YEAR);
        run.be_put_right()?;
        run.jump_reference(second, YEAR);
        run.be_put_right()
    });
}

#[test]
fn a_new_line_is_not_copied_from_a_founder_that_has_jumped() {
    for by in [YEAR, secs(-60)] {
        tell(3, |run| {
            run.cut_power();
            let founder = run.until_founded()?;
            run.jump_reference(founder, by);
            run.run_for(secs(5))
        });
    }
}

/// The third hears that the first is wrong, and no more of it. Then the second goes wrong alike.
#[test]
fn a_corrected_references_last_answer_outvotes_nobody() {
    for by in [secs(-5), secs(5)] {
        tell(20, |run| {
            let places = run.dice.some(&[0, 1, 2], REFERENCES);
            let (first, second, third) = (places[0], places[1], places[2]);
            run.jump_reference(first, by);
            run.run_for(TICK)?;
            run.hosts.machines[first].cut_from = 1 << third;
            run.be_put_right()?;
            run.jump_reference(second, by);
            run.be_put_right()?;
            assert_eq!(run.status(third).outvoted, 0, "a right reference was outvoted");
            Ok(())
        });
    }
}

/// A master that has just started has no agreement of its own to hold against the two.
#[test]
fn a_master_does_not_add_a_corrected_references_last_answer_to_a_wrong_one() {
    tell(10, |run| {
        let ([third, first, second], master) = (run.cast(), MASTERS - 1);
        let hears_only = |run: &mut Run, heard| {
            for place in [first, second, third] {
                run.hosts.machines[place].cut_from = u8::from(place != heard) << master;
            }
        };
        // The others cannot put the first right before the master has asked it.
        hears_only(run, first);
        run.hosts.machines[first].cut_from = !(1 << master);
        run.jump_reference(first, secs(5));
        run.hosts.crash(master);
        run.hosts.start(master);
        run.run_for(millis(100))?;
        hears_only(run, second);
        run.hosts.machines[second].cut_from = 1 << master;
        run.be_put_right()?;
        run.hosts.machines[second].cut_from = !(1 << master);
        run.jump_reference(second, secs(5));
        run.run_for(millis(500))
    });
}

/// The active reference's counter gains 1,250 ppm, and its standby hears it for 80 ms at a time.
#[test]
fn a_drift_that_is_not_seen_adds_no_more_than_is_promised() {
    for (round_trip, looks_between) in [(700, 8), (700, 90), (1_400, 200)] {
        tell(10, |run| {
            let ([active, standby, dead], deaf) = (run.cast(), MACHINES - 1);
            let hosts = &mut run.hosts;
            hosts.crash(dead);
            let usual = Span::from_nanos(hosts.longest_round_trip().as_nanos() * 3 / 4);
            hosts.machines[standby].lag = (micros(round_trip) - usual).max(Span::ZERO);
            hosts.run_until(hosts.now + secs(2));
            // The last machine has only a node, which now serves on its last agreement.
            hosts.machines[deaf].cut_from = !0;
            let raw = hosts.raw();
            for (machine, ppm) in [(active, 1_250), (standby, 200), (deaf, -200)] {
                hosts.machines[machine].oscillator.set_drift(raw, ppm * 1_000);
            }
            let (mut apart, mut widest) = (Span::ZERO, Span::ZERO);
            for look in 0..1_100 {
                hosts.machines[standby].cut_from = u8::from(look % looks_between >= 8) << active;
                hosts.run_until(hosts.now + LOOK);
                let time = hosts.statuses()[standby].and_then(|it| it.time);
                widest = widest.max(time.map_or(Span::ZERO, Interval::width));
                let of =
                    |machine| hosts.readings().into_iter().find(|it| it.0 == ("node", machine));
                if let (Some((_, alone)), Some((_, other))) = (of(deaf), of(deaf - 1)) {
                    apart = apart.max(other.earliest - alone.latest);
                }
            }
            assert!(
                apart <= widest * 2,
                "two nodes were {apart} apart, and the standby {widest} wide"
            );
            run.break_clock(active, None);
            Ok(())
        });
    }
}

/// A standby is down while the active reference drifts, and comes back with the pledge that it had.
/// Once it is narrow again, the active one narrows to its line at a stroke, and so serves the old drift.
#[test]
fn a_wrong_line_that_a_wide_interval_hid_misleads_nobody_else() {
    let served_wrongly = std::cell::Cell::new(0);
    tell(20, |run| {
        let [active, near, away] = run.cast();
        run.hosts.machines.iter_mut().for_each(|it| it.healthy_drift_ppb = 200_000);
        run.recover()?;
        run.hosts.crash(away);
        run.run_for(millis(6_500))?;
        run.break_clock(active, None);
        let raw = run.hosts.raw();
        run.hosts.machines[active].oscillator.set_drift(raw, 850_000);
        let pledge = run.status(near).pledge;
        // The other standby breaks its pledge and makes it anew, so that only the absent one's is old.
        let end = run.hosts.now + secs(5);
        let is_renewed = |it: Status| {
            it.pledge != pledge && it.pledge.is_some_and(|(to, _)| usize::from(to) == active)
        };
        while !is_renewed(run.status(near)) && run.hosts.now < end {
            run.run_for(LOOK)?;
        }
        run.split(1 << near | 1 << 3);
        run.run_for(millis(10_500))?;
        run.recover()?;
        // It is outvoted at once, and takes a narrower interval than it had.
        run.jump_reference(away, YEAR);
        for _ in 0..500 {
            run.run_for(LOOK)?;
            let times = run.status(active).time.zip(run.status(near).time);
            let is_above = times.is_some_and(|(it, other)| it.earliest > other.latest);
            served_wrongly.set(served_wrongly.get() + u32::from(is_above));
        }
        Ok(())
    });
    assert!(served_wrongly.get() > 0, "the wrong line was never served");
}

#[test]
fn two_sound_references_do_not_go_on_backing_one_that_cannot_lead() {
    use super::storms::Handicap::{DeadDisk, LostFileAndDeadDisk, SlowPaths, Stall};
    for handicap in [DeadDisk, LostFileAndDeadDisk, Stall, SlowPaths(millis(30))] {
        tell(2, |run| run.outlast(run.cast()[0], handicap, false));
        tell(2, |run| run.outlast(0, handicap, true));
    }
}

#[test]
fn references_whose_disks_are_all_slow_still_pair_up() {
    tell(3, |run| {
        run.hosts.machines.iter_mut().for_each(|it| it.disk_delay = secs(2));
        run.only_victim = Some(run.cast()[0]);
        run.hosts.crash(run.cast()[0]);
        run.run_for(secs(30))
    });
}

#[test]
fn a_cold_start_is_not_begun_again_for_a_reference_that_comes_late() {
    tell(3, |run| {
        run.cut_power();
        run.run_for(millis(200))?;
        run.hosts.crash(0);
        let began = run.hosts.now;
        run.run_for(secs(15))?;
        run.hosts.start(0);
        run.until_founded()?;
        assert!(run.hosts.now - began < secs(30), "it took {}", run.hosts.now - began);
        Ok(())
    });
}

/// A running machine is cloned, so the copy is in the same boot. Each other reference hears one of the
/// two, and reads what it would if the third were dead.
fn clone_behind_a_partition(
    run: &mut Run,
    roles: [usize; REFERENCES],
    is_signalled: bool,
) -> Story {
    let [beside_original, cloned, beside_copy] = roles.map(|role| run.cast()[role]);
    run.split(1 << SPARE | 1 << beside_copy | 0b011000);
    let (raw, hosts) = (run.hosts.raw(), &mut run.hosts);
    hosts.restore(SPARE, &hosts.snapshot(cloned));
    if !is_signalled {
        hosts.machines[SPARE].generation = hosts.machines[cloned].generation;
    }
    hosts.copy_of = Some(cloned);
    hosts.start(SPARE);
    for (machine, ppm) in
        [(beside_original, 200), (cloned, 200), (SPARE, -200), (beside_copy, -200)]
    {
        hosts.machines[machine].oscillator.set_drift(raw, ppm * 1_000);
    }
    run.run_for(secs(60))
}

#[test]
fn a_clone_of_a_running_reference_behind_a_partition_makes_no_second_line() {
    for roles in [[0, 1, 2], [1, 0, 2], [1, 2, 0]] {
        tell(3, |run| clone_behind_a_partition(run, roles, true));
    }
}

/// It shows that the story above rests on the host's signal.
#[test]
#[should_panic(expected = "said had passed")]
fn known_bug_an_unreported_clone_of_a_reference_makes_a_second_line() {
    tell(1, |run| clone_behind_a_partition(run, [0, 1, 2], false));
}

/// The original of the one that has rebooted could be running beside the silent one, as in the stories above.
#[test]
#[should_panic(expected = "no reference is active")]
fn known_bug_a_reference_that_reboots_long_after_another_died_stops_the_time() {
    tell(1, |run| {
        let [_, rebooted, dead] = run.cast();
        run.hosts.crash(dead);
        run.run_for(secs(60))?;
        run.hosts.reboot(rebooted);
        run.hosts.start(rebooted);
        run.run_for(secs(60))?;
        assert!(!run.hosts.active().is_empty(), "no reference is active");
        Ok(())
    });
}

/// The machine was the active one at the snapshot, and has given that up since.
#[test]
fn a_restored_reference_does_not_take_up_its_old_pledge_or_its_old_time() {
    tell(5, |run| {
        let restored = run.cast()[0];
        let snapshot = run.hosts.snapshot(restored);
        run.hosts.crash(restored);
        run.run_for(secs(3))?;
        run.hosts.restore(restored, &snapshot);
        run.hosts.start(restored);
        let Status { has_joined, pledge, time, .. } = run.status(restored);
        assert_eq!((has_joined, pledge, time), (false, None, None));
        run.run_for(secs(5))
    });
}

#[test]
fn the_line_keeps_its_id_through_reboots_a_lost_file_and_power_cuts() {
    tell(10, |run| {
        let id = run.hosts.line_id(0);
        for machine in 0..REFERENCES {
            run.hosts.reboot(machine);
            if machine == 1 {
                run.hosts.machines[machine].disk = Default::default();
            }
            run.recover()?;
            run.cut_power();
            run.recover()?;
            assert_eq!(run.hosts.line_id(0), id);
        }
        Ok(())
    });
}

#[test]
fn a_line_that_is_founded_without_the_old_files_gets_another_id() {
    tell(10, |run| {
        let id = run.hosts.line_id(0);
        for machine in 0..REFERENCES {
            run.hosts.machines[machine].disk = Default::default();
            run.hosts.restart_reference(machine);
        }
        run.recover()?;
        assert_ne!(run.hosts.line_id(0), id);
        Ok(())
    });
}

/// The other two have parted meanwhile, and only the masters can decide between them.
#[test]
fn a_drifting_reference_beside_one_that_loses_its_file_costs_no_cold_start() {
    tell(8, |run| {
        let ([drifting, forgetful, _], era, raw) = (run.cast(), run.hosts.era(), run.hosts.raw());
        run.hosts.machines[forgetful].reference_paused_until = run.hosts.now + secs(4);
        run.break_clock(drifting, None);
        run.hosts.machines[drifting].reference_oscillator.set_drift(raw, 8_000_000);
        run.run_for(secs(4))?;
        run.hosts.machines[forgetful].disk = Default::default();
        run.hosts.restart_reference(forgetful);
        run.recover()?;
        assert_eq!(run.hosts.era(), era, "the nodes wait for a cold start");
        Ok(())
    });
}
