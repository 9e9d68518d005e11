//! The faults of one episode. They overlap, and last until it ends.
//!
//! The limits are the promises': one machine's clock is wrong, one more master lies, and one
//! reference loses its file, unless all do while the masters know the time.

use meridian_clock::reference::State;
use meridian_clock::{Fault, Lie};
use meridian_time::Span;

use super::hosts::{MACHINES, MASTERS, REFERENCES, SPARE};
use super::{Run, Wrong};
use crate::Violation;
use crate::dice::{micros, millis, secs};

type Plan = fn(&mut Run, usize) -> Result<(), Violation>;

/// What can happen to one host, which the others must not feel.
const OF_ONE_HOST: [(&str, Plan); 9] = [
    ("time fault: crash", Run::crash),
    ("time fault: reboot", Run::reboot),
    ("time fault: lost file", Run::lose_file),
    ("time fault: pause", Run::pause),
    ("time fault: freeze", Run::freeze),
    ("time fault: jump", Run::jump),
    ("time fault: stall", Run::stall),
    ("time fault: drift", Run::drift),
    ("time fault: slow disk", Run::slow_disk),
];
const OF_MANY: [(&str, Plan); 8] = [
    ("time fault: partition", Run::partition),
    ("time fault: links cut", Run::cut_links),
    ("time fault: slow path", Run::slow_path),
    ("time fault: loss", Run::loss),
    ("time fault: lying master", Run::lie),
    ("time fault: rates change", Run::wander),
    ("time fault: all stop", Run::stop_all),
    ("time fault: power cut", Run::power_cut),
];
/// These come alone, as further faults would be beyond the promises.
const ALONE: [(&str, Plan); 2] = [
    ("time fault: copy behind a partition", Run::copy),
    ("time fault: all files lost", Run::amnesia),
];

impl Run {
    pub(super) fn episode(&mut self) -> Result<(), Violation> {
        let mut plans = self.dice.some(&OF_ONE_HOST, 3);
        match self.dice.below(10) {
            0..3 => plans.truncate(1),
            3 => plans = vec![self.dice.pick(&ALONE)],
            _ => {
                plans.extend(self.dice.some(&OF_MANY, 4));
                let count = self.dice.pick(&[1, 2, 3, 4]);
                plans = self.dice.some(&plans, count);
            }
        }
        let is_one_hosts =
            matches!(plans[..], [(name, _)] if OF_ONE_HOST.iter().any(|it| it.0 == name));
        // Doubt from a long outage takes a minute to shed, and may leave no room for more.
        let mut times = self.hosts.statuses().into_iter().flatten().filter_map(|it| it.time);
        let is_one_hosts = is_one_hosts && times.all(|time| time.error_bound() < millis(6));
        for (name, plan) in plans {
            let active = self.hosts.active().pop().filter(|_| self.dice.percent(60));
            let victim = active.unwrap_or_else(|| self.dice.below(REFERENCES));
            self.only_victim = is_one_hosts.then_some(victim);
            self.count(name);
            self.hosts.narrate(format_args!("{name}, aimed at {victim}"));
            plan(self, victim)?;
            let gap = self.length();
            self.run_for(gap)?;
        }
        Ok(())
    }

    /// From less than a tick to longer than any holdover.
    fn length(&mut self) -> Span {
        let most = self.dice.pick(&[secs(1), secs(4), secs(4), secs(30)]);
        self.dice.scaled(Span::from_nanos(most.as_nanos() / 100), most)
    }

    /// Brings it back after a while, or leaves it down for the episode.
    fn restart_some_time(&mut self, machines: &[usize]) -> Result<(), Violation> {
        let length = self.length();
        self.run_for(length)?;
        for machine in self.dice.some(machines, machines.len()) {
            if self.dice.percent(80) {
                self.hosts.narrate(format_args!("{machine} starts"));
                self.hosts.start(machine);
                let gap = self.dice.up_to(millis(200));
                self.run_for(gap)?;
            }
        }
        Ok(())
    }

    fn crash(&mut self, victim: usize) -> Result<(), Violation> {
        self.hosts.crash(victim);
        self.restart_some_time(&[victim])
    }

    fn reboot(&mut self, victim: usize) -> Result<(), Violation> {
        self.hosts.reboot(victim);
        self.restart_some_time(&[victim])
    }

    fn lose_file(&mut self, victim: usize) -> Result<(), Violation> {
        self.hosts.machines[victim].disk = State::default();
        self.crash(victim)
    }

    fn stop_all(&mut self, _: usize) -> Result<(), Violation> {
        let stopped: Vec<_> = (0..self.dice.pick(&[REFERENCES, MACHINES])).collect();
        stopped.iter().for_each(|&machine| self.hosts.crash(machine));
        self.restart_some_time(&stopped)
    }

    /// Sometimes a node has power of its own, and goes on serving the old line.
    fn power_cut(&mut self, _: usize) -> Result<(), Violation> {
        let stopped: Vec<_> = (0..self.dice.pick(&[REFERENCES, MASTERS, MACHINES])).collect();
        stopped.iter().for_each(|&machine| self.hosts.reboot(machine));
        self.restart_some_time(&stopped)
    }

    fn amnesia(&mut self, _: usize) -> Result<(), Violation> {
        for machine in 0..REFERENCES {
            self.hosts.machines[machine].disk = State::default();
            self.hosts.restart_reference(machine);
        }
        Ok(())
    }

    fn pause(&mut self, victim: usize) -> Result<(), Violation> {
        let length = self.length();
        self.hosts.machines[victim].paused_until = self.hosts.now + length;
        self.run_for(length)
    }

    /// A second fault of a clock goes to the machine that is wrong already.
    pub(super) fn break_clock(&mut self, victim: usize, jump: Option<Span>) -> usize {
        let wrong = match self.wrong {
            Some(wrong) => Wrong { jump: None, ..wrong },
            None => Wrong { machine: victim, jump },
        };
        self.hosts.narrate(format_args!("the clock of {} breaks: {jump:?}", wrong.machine));
        self.wrong.insert(wrong).machine
    }

    fn freeze(&mut self, victim: usize) -> Result<(), Violation> {
        let (length, raw) = (self.length(), self.hosts.raw());
        let victim = self.break_clock(victim, Some(length));
        self.hosts.machines[victim].oscillator.stall(raw, length);
        self.hosts.machines[victim].paused_until = self.hosts.now + length;
        self.run_for(length)
    }

    fn jump(&mut self, victim: usize) -> Result<(), Violation> {
        let most = self.dice.pick(&[millis(30), secs(5), secs(86_400)]);
        let size = self.dice.scaled(micros(20), most);
        let victim = self.break_clock(victim, Some(size));
        self.hosts.machines[victim].oscillator.jump(self.dice.either_way(size));
        Ok(())
    }

    fn stall(&mut self, victim: usize) -> Result<(), Violation> {
        let (length, raw) = (self.length(), self.hosts.raw());
        let victim = self.break_clock(victim, None);
        self.hosts.machines[victim].oscillator.stall(raw, length);
        Ok(())
    }

    fn drift(&mut self, victim: usize) -> Result<(), Violation> {
        let most = self.dice.pick(&[micros(1_000), millis(500)]);
        let (gained_each_second, raw) = (self.dice.scaled(micros(200), most), self.hosts.raw());
        let (victim, ppb) =
            (self.break_clock(victim, None), self.dice.either_way(gained_each_second));
        self.hosts.narrate(format_args!("it gains {ppb} a second"));
        self.hosts.machines[victim].oscillator.set_drift(raw, ppb.as_nanos());
        Ok(())
    }

    fn wander(&mut self, _: usize) -> Result<(), Violation> {
        (0..MACHINES).for_each(|machine| self.hosts.wander(machine));
        Ok(())
    }

    fn slow_disk(&mut self, victim: usize) -> Result<(), Violation> {
        self.hosts.machines[victim].disk_delay = self.length();
        Ok(())
    }

    fn slow_path(&mut self, _: usize) -> Result<(), Violation> {
        let victim = self.dice.below(REFERENCES);
        self.hosts.machines[victim].lag = self.dice.scaled(micros(500), millis(30));
        Ok(())
    }

    fn loss(&mut self, _: usize) -> Result<(), Violation> {
        self.hosts.lost_percent = self.dice.pick(&[10, 40, 80]);
        Ok(())
    }

    fn lie(&mut self, _: usize) -> Result<(), Violation> {
        let size = self.dice.scaled(micros(20), secs(100));
        let off = self.dice.either_way(size);
        let lie = self.dice.pick(&[Lie::Offset(off), Lie::Narrow(off), Lie::Split(size)]);
        self.hosts.inject(MASTERS - 1, Fault::Lie(lie));
        Ok(())
    }

    /// Cuts the machines in `side`, as bits, from all the others.
    pub(super) fn split(&mut self, side: u8) {
        self.hosts.narrate(format_args!("the sides are {side:07b}"));
        for (index, machine) in self.hosts.machines.iter_mut().enumerate() {
            machine.cut_from = if side & (1 << index) == 0 { side } else { !side };
        }
    }

    fn partition(&mut self, victim: usize) -> Result<(), Violation> {
        let others = self.dice.below(1 << MACHINES) as u8;
        self.split(others & !0b111 | 1 << victim);
        Ok(())
    }

    /// Each way by itself, so that who can reach whom need make no sense.
    fn cut_links(&mut self, _: usize) -> Result<(), Violation> {
        for machine in 0..MACHINES {
            let [first, second] = [(); 2].map(|()| self.dice.below(1 << MACHINES) as u8);
            self.hosts.machines[machine].cut_from = first & second;
        }
        self.hosts
            .narrate(format_args!("{:?}", self.hosts.machines.each_ref().map(|it| it.cut_from)));
        Ok(())
    }

    /// One side takes the victim for dead, and starts a copy of its disk, or a clone of the running
    /// machine, under its address.
    fn copy(&mut self, victim: usize) -> Result<(), Violation> {
        let beside_copy = (victim + 1 + self.dice.below(2)) % REFERENCES;
        self.split(1 << SPARE | 1 << beside_copy | 0b011000);
        self.hosts.restore(SPARE, &self.hosts.snapshot(victim));
        self.hosts.copy_of = Some(victim);
        if self.dice.percent(50) {
            self.hosts.reboot(SPARE);
        }
        self.hosts.start(SPARE);
        self.run_for(secs(5))
    }
}
