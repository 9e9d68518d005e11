//! The only source of chance in a simulation.

use meridian_time::Span;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub const fn micros(count: i64) -> Span {
    Span::from_micros(count)
}

pub const fn millis(count: i64) -> Span {
    Span::from_millis(count)
}

pub const fn secs(count: i64) -> Span {
    Span::from_secs(count)
}

#[derive(Clone)]
pub struct Dice(SmallRng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(SmallRng::seed_from_u64(seed))
    }

    pub fn seed(&mut self) -> u64 {
        self.0.random()
    }

    pub fn percent(&mut self, chance: u32) -> bool {
        chance > 0 && self.0.random_range(0..100) < chance
    }

    pub fn below(&mut self, limit: usize) -> usize {
        self.0.random_range(0..limit)
    }

    pub fn between(&mut self, least: i64, most: i64) -> i64 {
        self.0.random_range(least..=most)
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    /// Up to `count` different choices, in a random order.
    pub fn some<T: Clone>(&mut self, choices: &[T], count: usize) -> Vec<T> {
        let mut left = choices.to_vec();
        (0..count.min(choices.len())).map(|_| left.swap_remove(self.below(left.len()))).collect()
    }

    pub fn up_to(&mut self, most: Span) -> Span {
        Span::from_nanos(self.between(0, most.as_nanos()))
    }

    /// Every doubling between the two is about as likely as any other. It uses no floating point,
    /// so a seed means the same on every platform.
    pub fn scaled(&mut self, least: Span, most: Span) -> Span {
        let doublings = (most.as_nanos() / least.as_nanos()).ilog2();
        let top = most.as_nanos() >> self.between(0, doublings.into());
        Span::from_nanos(self.between((top / 2).max(least.as_nanos()), top))
    }

    pub fn either_way(&mut self, span: Span) -> Span {
        span * self.pick(&[-1, 1])
    }
}
