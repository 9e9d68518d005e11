//! The requests to one server that are yet to be answered, and what a round trip does to an answer.
//!
//! Nothing is assumed about the paths: the answer left at some moment between the two ends of the trip.

use std::collections::VecDeque;

use meridian_time::{Interval, Monotonic, Span};

use crate::ntp::Reject;
use crate::{Drift, Estimate};

/// An answer is taken even if a few newer requests have left, so a slow path is not a dead one.
/// But no more than `OPEN`: it would rest on how the counter ran long ago, when it may have been broken.
#[derive(Debug, Default)]
pub(crate) struct Requests<const OPEN: usize> {
    /// Oldest first: the nonce and time of sending of each that is unanswered.
    open: VecDeque<Option<(u64, Monotonic)>>,
    last_answered: Option<u64>,
}

impl<const OPEN: usize> Requests<OPEN> {
    /// Returns the nonce.
    pub fn open(&mut self, random: u64, now: Monotonic) -> u64 {
        if self.open.len() == OPEN {
            self.open.pop_front();
        }
        // A machine that is restored from a snapshot draws the same numbers again.
        let nonce = random ^ now.as_nanos() as u64;
        self.open.push_back(Some((nonce, now)));
        nonce
    }

    pub fn is_open(&self, nonce: u64) -> bool {
        self.open.iter().flatten().any(|it| it.0 == nonce)
    }

    pub fn last_is_answered(&self) -> bool {
        self.open.back() == Some(&None)
    }

    /// When the request left, if this is the first answer to it.
    pub fn close(&mut self, nonce: u64) -> Result<Monotonic, Reject> {
        match self.open.iter_mut().find_map(|it| it.take_if(|open| open.0 == nonce)) {
            Some((_, sent)) => {
                self.last_answered = Some(nonce);
                Ok(sent)
            }
            None if self.last_answered == Some(nonce) => Err(Reject::Replayed),
            None => Err(Reject::Unsolicited),
        }
    }

    pub fn forget(&mut self) {
        self.open.clear();
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Trip {
    pub sent: Monotonic,
    pub received: Monotonic,
    /// For how long the server says that it had the request.
    pub held: Span,
}

impl Trip {
    pub fn on_the_way(self) -> Span {
        self.received - self.sent - self.held
    }

    /// What `said`, which held as the answer left, comes to on its arrival.
    pub fn carry(self, said: Interval, drift: Drift) -> Result<Estimate, Reject> {
        let at_sending = Estimate { at: self.sent, interval: said.shifted(self.held * -1), drift };
        let interval = Interval { latest: at_sending.project(self.received).latest, ..said };
        // A round trip in no time means that the counter is standing still.
        if self.received <= self.sent || interval.earliest > interval.latest {
            return Err(Reject::Implausible);
        }
        Ok(Estimate { at: self.received, interval, drift })
    }
}

#[test]
fn a_late_answer_is_taken_for_a_few_rounds_even_if_all_later_ones_have_come() {
    for (later_rounds, taken) in [(3, Ok(Monotonic::ZERO)), (4, Err(Reject::Unsolicited))] {
        let mut requests = Requests::<4>::default();
        let late = requests.open(0, Monotonic::ZERO);
        for round in 1..=later_rounds {
            let nonce = requests.open(round, Monotonic::ZERO);
            assert_eq!(requests.close(nonce), Ok(Monotonic::ZERO));
            assert_eq!(requests.close(nonce), Err(Reject::Replayed));
        }
        assert_eq!(requests.close(late), taken);
    }
}
