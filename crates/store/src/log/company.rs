//! When the log's writer writes, and when it has to be woken for that.
//!
//! A sync costs about the same for one entry as for a round's, so a batch may wait for company. A wake-up costs half
//! as much as a sync, so the writer sets its own timer for the next round, and is woken only to write sooner.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// How long a batch may wait for others to share its sync. By default it does not.
#[derive(Clone, Copy, Debug, Default)]
pub struct Company {
    pub patience: Duration,
    /// Once entries of so many groups wait, there is nobody left to wait for. Zero means that this is not known.
    pub groups: usize,
    /// When the next round's entries will have used up their patience, if the node keeps rounds.
    pub next_write: Option<Instant>,
}

#[derive(Default)]
pub struct Timetable {
    plan: Mutex<Plan>,
    bell: Condvar,
}

#[derive(Default)]
struct Plan {
    /// Set while anything is queued: the earliest and the latest time to write it.
    due: Option<(Instant, Instant)>,
    appends: usize,
    next_write: Option<Instant>,
    /// When the writer wakes by itself.
    timer: Option<Instant>,
}

impl Plan {
    /// Returns whether the writer's timer is too late for it.
    fn add(&mut self, now: Instant, appends: usize, company: Company) -> bool {
        self.appends += appends;
        let is_complete = company.groups > 0 && self.appends >= company.groups;
        let patience = if is_complete { Duration::ZERO } else { company.patience };
        // A timer that rings a little early is not worth setting again.
        let own = (now + patience / 2, now + patience);
        let (from, by) = self.due.filter(|due| due.1 < own.1).unwrap_or(own);
        (self.due, self.next_write) = (Some((from, by)), company.next_write.or(self.next_write));
        self.timer.is_none_or(|at| at > by)
    }

    /// Returns whether to write now. Otherwise it has set the timer.
    fn take_due(&mut self, now: Instant) -> bool {
        let is_due = self.due.take_if(|(from, _)| *from <= now).is_some();
        if is_due {
            self.appends = 0;
        }
        self.next_write.take_if(|at| *at <= now);
        self.timer = if is_due { Some(now) } else { self.due.map(|it| it.1).or(self.next_write) };
        is_due
    }
}

impl Timetable {
    /// Comes after the job has been queued. `appends` is the number of groups for which it has entries.
    pub fn add(&self, appends: usize, company: Company) {
        if self.plan.lock().add(Instant::now(), appends, company) {
            self.bell.notify_one();
        }
    }

    /// Returns when what is queued is to be written. That may have been done already.
    pub fn wait(&self) {
        let mut plan = self.plan.lock();
        while !plan.take_due(Instant::now()) {
            match plan.timer {
                Some(at) => _ = self.bell.wait_until(&mut plan, at),
                None => self.bell.wait(&mut plan),
            }
        }
    }
}

#[test]
fn the_writer_is_woken_only_when_its_own_timer_would_be_too_late() {
    let (start, mut plan) = (Instant::now(), Plan::default());
    let at = |micros| start + Duration::from_micros(micros);
    let until = |micros| Company {
        patience: Duration::from_micros(400),
        groups: 9,
        next_write: Some(at(micros)),
    };
    assert!(plan.add(at(0), 3, until(3_400)) && !plan.take_due(at(50)));
    assert!(!plan.add(at(100), 3, until(3_400)) && plan.take_due(at(400)));
    assert!(!plan.take_due(at(900)) && plan.timer == Some(at(3_400)));

    assert!(!plan.add(at(3_020), 3, until(6_400)) && plan.take_due(at(3_400)));
    assert!(!plan.take_due(at(3_900)) && !plan.add(at(6_020), 3, until(9_400)));
    assert!(plan.add(at(6_100), 6, until(9_400)) && plan.take_due(at(6_100)), "all have written");

    assert!(!plan.take_due(at(6_500)) && plan.add(at(7_000), 0, Company::default()));
    assert!(plan.take_due(at(7_000)));
    assert!(!plan.take_due(at(9_400)) && plan.timer.is_none(), "an idle log has no timer");
}
