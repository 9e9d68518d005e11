//! What injected faults do to a master's answers.

use meridian_time::{Interval, Monotonic, Span};

use crate::{Fault, Lie};

#[derive(Debug, Default)]
pub(super) struct Faults {
    /// The error to admit to.
    pub lost_reference: Option<Span>,
    pub step: Span,
    /// The lie, and when it began.
    lie: Option<(Lie, Monotonic)>,
    widen: Span,
    pub queue: Span,
    pub slow: Span,
}

impl Faults {
    pub fn inject(&mut self, fault: Fault, now: Monotonic) {
        match fault {
            Fault::LoseReference(error) => self.lost_reference = Some(error),
            Fault::Step(step) => self.step = step,
            Fault::Lie(lie) => self.lie = Some((lie, now)),
            Fault::Widen(width) => self.widen = width,
            Fault::Queue(delay) => self.queue = delay,
            Fault::Slow(delay) => self.slow = delay,
            Fault::Heal => *self = Self::default(),
            Fault::Drift { .. }
            | Fault::Jump(_)
            | Fault::Stall(_)
            | Fault::Freeze(_)
            | Fault::NewGeneration => {}
        }
    }

    /// What `client` is told in place of `honest`.
    pub fn distort(&self, honest: Interval, client: u64, now: Monotonic) -> Interval {
        let admitted = self.lost_reference.unwrap_or_default();
        // Being really wrong, within the admitted error, catches a client that trusts the middle.
        let it = honest.widened(admitted + self.widen.ppm(500_000)).shifted(admitted.ppm(750_000));
        match self.lie {
            None => it,
            Some((Lie::Offset(by), _)) => it.shifted(by),
            Some((Lie::Narrow(by), _)) => Interval::point(it.middle() + by),
            Some((Lie::Slide { ppb }, since)) => it.shifted(scale(now - since, ppb, 1_000_000_000)),
            Some((Lie::Split(most), _)) => {
                // Fibonacci hashing, so that neighbouring clients are told very different times.
                let share = client.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                it.shifted(scale(most, share as i64, i64::MAX))
            }
        }
    }
}

fn scale(span: Span, numerator: i64, denominator: i64) -> Span {
    let nanos = i128::from(span.as_nanos()) * i128::from(numerator) / i128::from(denominator);
    Span::from_nanos(nanos.clamp(i64::MIN.into(), i64::MAX.into()) as i64)
}
