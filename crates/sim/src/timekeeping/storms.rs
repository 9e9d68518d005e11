//! Faults on one host after another, in quick succession, and faults of one host that never end.
//!
//! A storm keeps to the promises' limits at every instant, and no more: a clock goes wrong as soon as
//! the last wrong one agrees with the others again, and mostly in the same way, so that what is left
//! of the first fault looks like a second witness to the next.

use meridian_clock::reference::{State, TICK};
use meridian_clock::{Fault, Lie};
use meridian_time::{ERROR_BOUND_MAX, Interval, Span};

use super::hosts::{MACHINES, MASTERS, REFERENCES};
use super::{LOOK, Run};
use crate::dice::{micros, millis, secs};
use crate::{Check, Violation};

/// A master that was wrong counts as a liar for eight polls.
const LIE_LINGERS: Span = secs(1);
/// The cold start that the runbook promises, and the pause of a node's clock after it.
const COLD_START_MAX: Span = secs(30);

/// What keeps a reference from leading, though it answers.
#[derive(Clone, Copy, Debug)]
pub(super) enum Handicap {
    DeadDisk,
    LostFileAndDeadDisk,
    Stall,
    SlowPaths(Span),
}

/// A fault that is no clock's. Most kinds end at some later time when they are drawn again.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    Pause,
    Cut,
    SlowPath,
    SilentMasters,
    BadDisk,
    Loss,
    Crash,
    LostFile,
    LongStop,
    Liar,
}

const TROUBLES: [Trouble; 10] = {
    use Trouble::{
        BadDisk, Crash, Cut, Liar, LongStop, Loss, LostFile, Pause, SilentMasters, SlowPath,
    };
    [Pause, Cut, SlowPath, SilentMasters, BadDisk, Loss, Crash, LostFile, LongStop, Liar]
};

struct Storm {
    /// The jump that most faults of a counter repeat.
    jump: Span,
    /// Whether the references share their counters with a master and a node.
    shares_hosts: bool,
    has_lost_file: bool,
    /// A link that was cut while its sender was wrong, until the next one has been.
    muted: Option<(usize, usize)>,
}

impl Run {
    pub(super) fn storm(&mut self) -> Result<(), Violation> {
        self.count("time fault: storm");
        let most = self.dice.pick(&[millis(100), secs(5), secs(86_400)]);
        let size = self.dice.scaled(millis(3), most);
        let (jump, shares_hosts) = (self.dice.either_way(size), self.dice.percent(30));
        let mut storm = Storm { jump, shares_hosts, has_lost_file: false, muted: None };
        // Each storm has its own few kinds of trouble, or none would be dense.
        let kinds = self.dice.some(&TROUBLES, 4);
        let (others_percent, longest_gap) =
            (self.dice.pick(&[10, 40, 80]), self.dice.pick(&[millis(40), millis(400), secs(3)]));
        for _ in 0..self.dice.pick(&[10, 30]) {
            let victim = self.dice.below(REFERENCES);
            if self.dice.percent(others_percent) {
                let kind = self.dice.pick(&kinds);
                self.trouble(kind, victim, &mut storm)?;
            } else {
                self.go_wrong(victim, &mut storm)?;
            }
            let gap = self.dice.scaled(micros(100), longest_gap);
            self.run_for(gap)?;
        }
        Ok(())
    }

    /// Breaks a counter, unless another is still wrong, and waits a while for it to be put right.
    fn go_wrong(&mut self, victim: usize, storm: &mut Storm) -> Result<(), Violation> {
        if !self.wait_until_right(storm.shares_hosts, Span::ZERO)? {
            return Ok(());
        }
        let (raw, drifts) = (self.hosts.raw(), self.dice.percent(15));
        self.break_clock(victim, (!drifts).then(|| storm.jump.max(Span::ZERO - storm.jump)));
        let machine = &mut self.hosts.machines[victim];
        match (drifts, storm.shares_hosts) {
            (false, true) => machine.oscillator.jump(storm.jump),
            (false, false) => machine.reference_oscillator.jump(storm.jump),
            (true, _) => {
                let ppb = storm.jump.as_nanos().signum() * 50_000_000;
                machine.reference_oscillator.set_drift(raw, ppb);
                self.run_for(millis(600))?;
                let raw = self.hosts.raw();
                self.hosts.machines[victim].reference_oscillator.heal(raw);
            }
        }
        let muted_before = storm.muted.take();
        if muted_before.is_none() && self.dice.percent(30) {
            // One of the others hears that it is wrong, and not that it has been put right.
            self.run_for(TICK)?;
            let hearer = (victim + 1 + self.dice.below(2)) % REFERENCES;
            self.hosts.machines[victim].cut_from |= 1 << hearer;
            storm.muted = Some((victim, hearer));
        }
        let is_right = self.wait_until_right(storm.shares_hosts, millis(500))?;
        if let Some((sender, hearer)) = muted_before {
            self.hosts.machines[sender].cut_from &= !(1 << hearer);
        }
        if is_right && self.dice.percent(50) {
            // Its last answers were wrong, and it gives no others.
            let until = self.hosts.now + self.dice.scaled(millis(10), secs(1));
            self.hosts.machines[victim].reference_paused_until = until;
        }
        Ok(())
    }

    /// Whether, within `patience`, no machine is wrong any more.
    pub(super) fn wait_until_right(
        &mut self,
        shares_hosts: bool,
        patience: Span,
    ) -> Result<bool, Violation> {
        let Some(wrong) = self.wrong else { return Ok(true) };
        let end = self.hosts.now + patience;
        self.allow_for_unseen_steps();
        while !self.agrees_with_the_others(wrong.machine, shares_hosts) {
            if self.hosts.now >= end {
                return Ok(false);
            }
            self.run_for(millis(1))?;
        }
        if shares_hosts {
            self.run_for(LIE_LINGERS)?;
        }
        self.count("time: wrong clocks in turn");
        self.hosts.narrate(format_args!("the clock of {} is right again", wrong.machine));
        self.unseen_before += std::mem::take(&mut self.unseen);
        self.wrong = None;
        Ok(true)
    }

    fn agrees_with_the_others(&self, machine: usize, shares_hosts: bool) -> bool {
        let narrow = |it: &Interval| it.error_bound() <= ERROR_BOUND_MAX;
        let statuses = self.hosts.statuses();
        let mut times: Vec<_> =
            statuses.iter().filter_map(|it| (*it)?.time.filter(narrow)).collect();
        let mut has_time = times.len() >= 2
            && statuses[machine].is_some_and(|it| it.time.as_ref().is_some_and(narrow));
        if shares_hosts {
            let readings = self.hosts.readings().into_iter().filter(|it| it.0.1 == machine);
            let before = times.len();
            times.extend(readings.map(|it| it.1));
            has_time &= times.len() == before + 3;
        }
        has_time
            && times.iter().map(|it| it.earliest).max() <= times.iter().map(|it| it.latest).min()
    }

    fn trouble(
        &mut self,
        kind: Trouble,
        victim: usize,
        storm: &mut Storm,
    ) -> Result<(), Violation> {
        let other = (victim + 1 + self.dice.below(2)) % REFERENCES;
        let (begins, length) = (self.dice.percent(60), self.dice.scaled(millis(10), secs(3)));
        self.hosts.narrate(format_args!("{kind:?} for {victim} and {other}: {begins}, {length}"));
        let (now, machine) = (self.hosts.now, &mut self.hosts.machines[victim]);
        match kind {
            Trouble::Pause => machine.reference_paused_until = now + length,
            Trouble::Cut => machine.cut_from ^= 1 << other,
            Trouble::SlowPath => {
                let lag = self.dice.scaled(millis(1), millis(150));
                machine.lag_to[other] = if begins { lag } else { Span::ZERO };
            }
            Trouble::SilentMasters => {
                (0..MASTERS).for_each(|it| self.hosts.machines[it].master_is_silent = begins)
            }
            Trouble::BadDisk => (machine.disk_is_dead, machine.disk_delay) = (begins, length),
            Trouble::Loss => self.hosts.lost_percent = if begins { 40 } else { 0 },
            Trouble::Crash if !self.hosts.is_up(victim) => self.hosts.start(victim),
            Trouble::Crash if begins => self.hosts.crash(victim),
            Trouble::Crash | Trouble::LostFile if self.hosts.is_up(victim) => {
                if begins && !std::mem::replace(&mut storm.has_lost_file, true) {
                    self.hosts.machines[victim].disk = State::default();
                }
                self.hosts.restart_reference(victim);
            }
            Trouble::LongStop => self.stop_until_wide(begins)?,
            Trouble::Liar if !storm.shares_hosts => {
                let lie = if begins { Fault::Lie(Lie::Offset(storm.jump)) } else { Fault::Heal };
                self.hosts.inject(MASTERS - 1, lie);
                (0..2).for_each(|it| self.hosts.machines[it].master_is_silent = begins);
            }
            _ => {}
        }
        Ok(())
    }

    /// Stops some references for longer than any holdover, and goes on as soon as time begins anew.
    fn stop_until_wide(&mut self, reboots: bool) -> Result<(), Violation> {
        let count = self.dice.pick(&[1, 1, 2, 3]);
        let stopped = self.dice.some(&[0, 1, 2], count);
        for &machine in &stopped {
            if reboots { self.hosts.reboot(machine) } else { self.hosts.crash(machine) }
        }
        let length = self.dice.scaled(secs(2), secs(30));
        self.run_for(length)?;
        stopped.iter().for_each(|&machine| self.hosts.start(machine));
        let (era, end) = (self.hosts.era(), self.hosts.now + COLD_START_MAX);
        while count > 1
            && self.hosts.active().is_empty()
            && self.hosts.era() == era
            && self.hosts.now < end
        {
            self.run_for(LOOK)?;
        }
        Ok(())
    }

    /// One host stays up, and of no use as a leader. The other two must keep time without it.
    pub(super) fn useless_host(&mut self) -> Result<(), Violation> {
        let mut times = self.hosts.statuses().into_iter().flatten().filter_map(|it| it.time);
        if !self.dice.percent(50) || times.any(|time| time.error_bound() > millis(2)) {
            return Ok(());
        }
        self.count("time fault: useless host");
        let has_power_cut = self.dice.percent(30);
        let first = if has_power_cut { 0 } else { self.hosts.active()[0] };
        let victim = if self.dice.percent(80) { first } else { self.dice.below(REFERENCES) };
        let slow = Handicap::SlowPaths(self.dice.scaled(millis(2), millis(90)));
        let handicap = self.dice.pick(&[
            Handicap::DeadDisk,
            Handicap::LostFileAndDeadDisk,
            Handicap::Stall,
            slow,
        ]);
        self.outlast(victim, handicap, has_power_cut)
    }

    pub(super) fn outlast(
        &mut self,
        victim: usize,
        handicap: Handicap,
        has_power_cut: bool,
    ) -> Result<(), Violation> {
        self.hosts.narrate(format_args!("{victim} has {handicap:?}; power cut: {has_power_cut}"));
        if has_power_cut {
            (0..MACHINES).for_each(|machine| self.hosts.reboot(machine));
            (0..MACHINES).for_each(|machine| self.hosts.start(machine));
        }
        let raw = self.hosts.raw();
        let machine = &mut self.hosts.machines[victim];
        match handicap {
            Handicap::DeadDisk => machine.disk_is_dead = true,
            Handicap::LostFileAndDeadDisk => {
                (machine.disk_is_dead, machine.disk) = (true, State::default());
                self.hosts.restart_reference(victim);
            }
            Handicap::Stall => {
                machine.oscillator.stall(raw, secs(3_600));
                self.break_clock(victim, None);
            }
            Handicap::SlowPaths(lag) => machine.lag_to[..REFERENCES].fill(lag),
        }
        let end = self.hosts.now + COLD_START_MAX;
        while has_power_cut && self.hosts.refusing().any(|machine| machine != victim) {
            if self.hosts.now > end {
                let what =
                    format!("machine {victim} holds up a cold start: {:#?}", self.hosts.statuses());
                return Err(Violation { check: Check::Progress, what });
            }
            self.run_for(LOOK)?;
        }
        self.only_victim = Some(victim);
        self.run_for(secs(25))
    }
}
