//! Draws ranks by Zipf's law, exactly, and almost always without raising anything to a power.
//!
//! Ranks are cut into bands whose weights differ by under 2%. A band is drawn as if all its ranks had
//! the weight of its first. A rank in it is then drawn evenly, and kept as often as its own weight allows.

use std::ops::Range;

use rand::Rng;
use rand_distr::Distribution;
use rand_distr::weighted::WeightedAliasIndex;

/// A band is so many times narrower than its first rank.
const NARROWNESS: u64 = 64;

pub(super) struct Zipf {
    exponent: f64,
    bands: Vec<Range<u64>>,
    by_weight: WeightedAliasIndex<f64>,
}

impl Zipf {
    /// Over the ranks 1 to `count`.
    pub fn new(count: u64, exponent: f64) -> Self {
        assert!((0.0..=1.0).contains(&exponent));
        let band_from = |first: u64| {
            (first <= count).then(|| first..(first + first / NARROWNESS).min(count) + 1)
        };
        let bands = Vec::from_iter(std::iter::successors(band_from(1), |it| band_from(it.end)));
        let weight =
            |it: &Range<u64>| (it.end - it.start) as f64 * (it.start as f64).powf(-exponent);
        let by_weight = WeightedAliasIndex::new(bands.iter().map(weight).collect());
        Self { exponent, bands, by_weight: by_weight.expect("there is a rank") }
    }

    #[inline]
    pub fn draw(&self, random: &mut impl Rng) -> u64 {
        loop {
            let band = &self.bands[self.by_weight.sample(random)];
            let rank = random.random_range(band.clone());
            let (ratio, lot) = (band.start as f64 / rank as f64, random.random::<f64>());
            // The power is no less than the ratio.
            if lot < ratio || lot < self.power_of(ratio) {
                return rank;
            }
        }
    }

    /// Inlined, it would be worked out for every draw, and not for one in a hundred.
    #[cold]
    #[inline(never)]
    fn power_of(&self, ratio: f64) -> f64 {
        ratio.powf(self.exponent)
    }
}

#[test]
fn every_rank_is_drawn_as_often_as_the_law_says() {
    use rand::SeedableRng;
    const RANKS: usize = 2_000;
    const DRAWS: usize = 4_000_000;
    let mut random = rand::rngs::SmallRng::seed_from_u64(1);
    for exponent in [0.8, 1.0] {
        let (zipf, mut counts) = (Zipf::new(RANKS as u64, exponent), [0.0; RANKS]);
        (0..DRAWS).for_each(|_| counts[zipf.draw(&mut random) as usize - 1] += 1.0);
        let weights = (1..=RANKS).map(|rank| (rank as f64).powf(-exponent));
        let scale = DRAWS as f64 / weights.clone().sum::<f64>();
        let deviation =
            |(weight, count): (f64, f64)| (count - weight * scale).powi(2) / (weight * scale);
        let chi_squared: f64 = weights.zip(counts).map(deviation).sum();
        // Four standard deviations.
        assert!((chi_squared - RANKS as f64).abs() < 250.0, "{chi_squared}");
    }
    assert_eq!(Zipf::new(1, 1.0).draw(&mut random), 1);
}
