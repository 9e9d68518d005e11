//! The shipped references, masters and node clocks, with no ledger, under faults of their hosts.
//!
//! In the ledger's world true time is the simulator's. Here the references define it, and no one can
//! see it. What can be checked is what the ledger needs: that there is one time line which every
//! right clock's intervals hold. That is so if no interval is ever wholly below an earlier one.
//!
//! `hosts` has the processes and the network, and `episodes` draws the faults. `storms` draws them
//! densely, on one host after another.

mod episodes;
mod hosts;
#[cfg(test)]
mod links;
#[cfg(test)]
mod stories;
mod storms;

use std::collections::BTreeMap;

use meridian_clock::reference::Status;
use meridian_time::{ERROR_BOUND_MAX, Interval, Span, Timestamp};

use crate::dice::{Dice, millis, secs};
use crate::{Check, Options, Verdict, Violation};
use hosts::{Hosts, REFERENCES};

/// How often every clock is read.
const LOOK: Span = millis(10);
/// It allows for a cold start, and for the patience before one.
const RECOVERY_MAX: Span = secs(60);
/// All must have been well for this long before the next episode, so that no bad sample is left, in
/// memory or on a disk.
const REST: Span = millis(2_500);
/// The longest that a fault of one host may keep a node on another from serving.
const REFUSAL_MAX: Span = secs(1);
/// The largest step that the promises let pass unseen, however wide the references are.
const UNSEEN_MAX: Span = millis(40);
/// The most that a host's system clock is off, and so the furthest that it can put a new line.
const SYSTEM_CLOCK_ERROR_MAX: Span = secs(1_000);
/// What a cold start may add: the ceiling's lead, the wait, and the reach of an offer.
const COLD_START_GAIN_MAX: Span = secs(35);

/// The one machine whose clock may be wrong in an episode.
#[derive(Clone, Copy)]
struct Wrong {
    machine: usize,
    /// How far its counter moved, if it did so at once.
    jump: Option<Span>,
}

struct Run {
    hosts: Hosts,
    dice: Dice,
    coverage: BTreeMap<&'static str, u64>,
    /// The highest lower end so far, and who gave it.
    proved: (Timestamp, (&'static str, usize)),
    wrong: Option<Wrong>,
    /// The last episode's wrong reference, while its line or its interval still misses a right clock's.
    /// A wide interval can hide a wrong line. Only that process is excused, and no step.
    still_wrong: Option<usize>,
    /// The largest step that the promises let pass unseen in this episode.
    unseen: Span,
    /// The same for the machines that were wrong earlier in it.
    unseen_before: Span,
    /// The only machine at fault, if there is just one. Nodes elsewhere must go on serving.
    only_victim: Option<usize>,
    refused: Span,
    narrated: [Option<Status>; REFERENCES],
}

pub fn run_timekeeping(seed: u64, options: Options) -> Verdict {
    let mut run = Run::new(seed, options);
    let violation = run.play().err();
    Verdict { violation, coverage: run.coverage, digest: 0 }
}

impl Run {
    fn new(seed: u64, options: Options) -> Self {
        let mut dice = Dice::new(seed ^ 0x7469_6d65);
        Self {
            hosts: Hosts::new(Dice::new(dice.seed()), options),
            dice,
            coverage: BTreeMap::new(),
            proved: (Timestamp::ZERO, ("", 0)),
            wrong: None,
            still_wrong: None,
            unseen: Span::ZERO,
            unseen_before: Span::ZERO,
            only_victim: None,
            refused: Span::ZERO,
            narrated: [None; REFERENCES],
        }
    }

    fn play(&mut self) -> Result<(), Violation> {
        self.recover()?;
        for episode in
            [Self::episode, Self::episode, Self::episode, Self::storm, Self::useless_host]
        {
            let (era, active) = (self.hosts.era(), self.hosts.active());
            episode(self)?;
            self.recover()?;
            if self.hosts.era() > era {
                self.count("time: cold starts");
            } else if self.hosts.active() != active {
                self.count("time: takeovers");
            }
        }
        Ok(())
    }

    fn count(&mut self, path: &'static str) {
        *self.coverage.entry(path).or_default() += 1;
    }

    /// Ends every fault. Time must then come back by itself.
    fn recover(&mut self) -> Result<(), Violation> {
        self.hosts.heal();
        let (began, mut well_since) = (self.hosts.now, self.hosts.now);
        while self.hosts.now - well_since < REST {
            self.run_for(LOOK)?;
            if self.hosts.active().len() != 1
                || self.hosts.refusing().next().is_some()
                || !self.all_agree()
                || self.still_wrong.is_some()
                || self.hosts.line_id(0).is_none()
                || !self.hosts.disks_keep_up()
            {
                well_since = self.hosts.now;
            }
            if well_since - began > RECOVERY_MAX {
                let what = format!("time has not come back: {:#?}", self.hosts.statuses());
                return Err(Violation { check: Check::Progress, what });
            }
        }
        let was_wrong = self.wrong.take().map(|it| it.machine);
        self.still_wrong = was_wrong.filter(|&it| it < REFERENCES && self.is_off(it));
        (self.unseen, self.unseen_before) = (Span::ZERO, Span::ZERO);
        (self.only_victim, self.refused) = (None, Span::ZERO);
        Ok(())
    }

    fn narrate_changes(&mut self) {
        let role = |it: Status| (it.active, it.pledge, it.cold, it.era, it.outvoted);
        let statuses = self.hosts.statuses();
        for (before, now) in self.narrated.iter().zip(statuses) {
            if let Some(now) = now.filter(|&now| before.map(role) != Some(role(now))) {
                self.hosts.narrate(format_args!("  {now:?}"));
            }
        }
        self.narrated = statuses;
    }

    /// A reference that is too unsure to serve counts too. Until it agrees, the last episode's wrong
    /// clock is not behind us.
    fn all_agree(&self) -> bool {
        let references = self.hosts.statuses().into_iter().filter_map(|it| it?.time);
        let served = self.hosts.readings().into_iter().map(|(_, interval)| interval);
        let intervals: Vec<_> = references.chain(served).collect();
        intervals.iter().map(|it| it.earliest).max() <= intervals.iter().map(|it| it.latest).min()
    }

    fn run_for(&mut self, length: Span) -> Result<(), Violation> {
        let end = self.hosts.now + length;
        while self.hosts.now < end {
            self.allow_for_unseen_steps();
            self.hosts.run_until(end.min(self.hosts.now + LOOK));
            self.allow_for_unseen_steps();
            self.narrate_changes();
            self.check_one_line()?;
            self.check_ceilings()?;
            self.check_service()?;
        }
        Ok(())
    }

    /// A standby cannot see a step that stays inside its own interval and the active one's.
    fn allow_for_unseen_steps(&mut self) {
        let Some(Wrong { jump, .. }) = self.wrong.filter(|it| it.machine < REFERENCES) else {
            return;
        };
        let widths = self.hosts.statuses().into_iter().filter_map(|it| Some(it?.time?.width()));
        let blind = widths.max().unwrap_or_default() * 2 + self.hosts.longest_round_trip();
        // A counter that has jumped by a day makes its own interval minutes wide, which excuses nothing.
        let blind = blind.min(UNSEEN_MAX);
        if jump.is_none_or(|jump| jump <= blind) {
            self.unseen = self.unseen.max(jump.unwrap_or(blind));
        }
    }

    /// What is served on all machines but the wrong one.
    fn readings_to_check(&self) -> Vec<((&'static str, usize), Interval)> {
        let wrong = self.wrong.map(|it| it.machine);
        let mut readings = self.hosts.readings();
        readings.retain(|&((_, machine), it): &(_, Interval)| {
            Some(machine) != wrong && it.error_bound() <= ERROR_BOUND_MAX
        });
        readings
    }

    /// Whether another process rules out that reference's line, or its whole interval.
    fn is_off(&self, place: usize) -> bool {
        let line = self.hosts.line(place).map(|it| Interval { earliest: it, latest: it });
        let claims = [line, self.hosts.statuses()[place].and_then(|it| it.time)];
        let misses = |a: Interval, b: Interval| a.latest < b.earliest || b.latest < a.earliest;
        self.readings_to_check().into_iter().any(|(who, other)| {
            who != ("reference", place) && claims.iter().flatten().any(|&it| misses(it, other))
        })
    }

    fn check_one_line(&mut self) -> Result<(), Violation> {
        self.still_wrong = self.still_wrong.filter(|&it| self.is_off(it));
        let mut readings = self.readings_to_check();
        readings.retain(|&(who, _)| self.still_wrong.is_none_or(|it| who != ("reference", it)));
        self.proved =
            readings.iter().map(|&(who, it)| (it.earliest, who)).fold(self.proved, Ord::max);
        let (proved, prover) = self.proved;
        match readings.iter().find(|(_, it)| it.latest + self.unseen + self.unseen_before < proved)
        {
            None => Ok(()),
            Some((who, it)) => Err(Violation {
                check: Check::Clock,
                what: format!(
                    "at {}, {who:?} is {} below what {prover:?} said had passed",
                    self.hosts.elapsed(),
                    proved - it.latest
                ),
            }),
        }
    }

    /// Time that has leapt ahead is in order, but can never come back.
    fn check_ceilings(&self) -> Result<(), Violation> {
        let gained = COLD_START_GAIN_MAX * self.hosts.era().into();
        let limit = self.hosts.now + SYSTEM_CLOCK_ERROR_MAX + gained;
        let Some(it) = self.hosts.statuses().into_iter().flatten().find(|it| it.ceiling > limit)
        else {
            return Ok(());
        };
        let ahead = it.ceiling - self.hosts.now;
        let what = format!("at {}, ceiling {} is {ahead} ahead", self.hosts.elapsed(), it.place);
        Err(Violation { check: Check::Clock, what })
    }

    fn check_service(&mut self) -> Result<(), Violation> {
        let Some(victim) = self.only_victim else { return Ok(()) };
        let Some(node) = self.hosts.refusing().find(|&machine| machine != victim) else {
            self.refused = Span::ZERO;
            return Ok(());
        };
        self.refused += LOOK;
        if self.refused > REFUSAL_MAX {
            let what =
                format!("machine {victim} alone stopped node {node}: {:#?}", self.hosts.statuses());
            return Err(Violation { check: Check::Progress, what });
        }
        Ok(())
    }
}
