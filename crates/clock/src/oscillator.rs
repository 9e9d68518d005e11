//! A simulated crystal between the machine's raw counter and everything that tells the time, so
//! that a running process can be given a clock that drifts, jumps or stands still.

use meridian_time::{Monotonic, Span};

/// A line through (`raw`, `shown`) with a slope of 1 + `drift_ppb` / 1e9, flat before `raw`.
/// A stall is an anchor in the future. The default shows the raw counter unchanged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Oscillator {
    raw: Monotonic,
    shown: Monotonic,
    drift_ppb: i64,
}

impl Oscillator {
    /// What the counter shows when the machine's own reads `raw`. For a `raw` from before the last
    /// change it shows the moment of that change, which is the safe side for an arrival time.
    #[inline]
    pub fn read(&self, raw: Monotonic) -> Monotonic {
        let run = (raw - self.raw).max(Span::ZERO);
        if self.drift_ppb == 0 {
            return self.shown + run;
        }
        let gained = i128::from(run.as_nanos()) * i128::from(self.drift_ppb) / 1_000_000_000;
        self.shown + run + Span::from_nanos(gained as i64)
    }

    /// From `raw` on, runs fast (or slow, if negative) by `ppb` parts per billion.
    pub fn set_drift(&mut self, raw: Monotonic, ppb: i64) {
        self.shown = self.read(raw);
        self.raw = self.raw.max(raw);
        self.drift_ppb = ppb.clamp(-1_000_000_000, 1_000_000_000);
    }

    pub fn jump(&mut self, by: Span) {
        self.shown += by;
    }

    /// Stands still from `raw` for `length`, and never makes up the loss. It replaces any stall
    /// under way, so a length of zero ends one.
    pub fn stall(&mut self, raw: Monotonic, length: Span) {
        self.shown = self.read(raw);
        self.raw = raw + length.max(Span::ZERO);
    }

    /// Runs at the true rate from `raw` on. Past jumps stay: undoing one would be another.
    pub fn heal(&mut self, raw: Monotonic) {
        self.stall(raw, Span::ZERO);
        self.drift_ppb = 0;
    }

    /// The whole state, for publishing through atomics.
    pub fn to_words(self) -> [i64; 3] {
        [self.raw.as_nanos(), self.shown.as_nanos(), self.drift_ppb]
    }

    #[inline]
    pub fn from_words([raw, shown, drift_ppb]: [i64; 3]) -> Self {
        Self { raw: Monotonic::from_nanos(raw), shown: Monotonic::from_nanos(shown), drift_ppb }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(millis: i64) -> Monotonic {
        Monotonic::ZERO + Span::from_millis(millis)
    }

    #[test]
    fn faults_compose_without_unasked_steps() {
        let mut crystal = Oscillator::default();
        crystal.set_drift(ms(1_000), 1_000_000);
        assert_eq!(crystal.read(ms(2_000)), ms(2_001));
        crystal.stall(ms(2_000), Span::from_secs(3));
        crystal.set_drift(ms(3_000), -1_000_000);
        assert_eq!(crystal.read(ms(4_999)), ms(2_001));
        assert_eq!(crystal.read(ms(6_000)), ms(3_000));
        crystal.jump(Span::from_secs(-2));
        crystal.heal(ms(6_000));
        assert_eq!(crystal.read(ms(7_000)), ms(2_000));
    }
}
