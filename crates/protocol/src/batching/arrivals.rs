//! When in a round a lane's groups are asked to prepare, and so when they had best propose.
//!
//! That depends on the network and on the distances between regions. Credits come 1 ms into a round on a quick
//! network and 7 ms on a slow one, and one that just misses an entry waits for the next.

use meridian_time::Span;

/// The time between two proposals in [long rounds](super::Rounds::are_long).
pub const BETWEEN_PROPOSALS: Span = Span::from_millis(6);
/// The equal parts of that time.
const PARTS: usize = 16;
const PART_NANOS: i64 = BETWEEN_PROPOSALS.as_nanos() / PARTS as i64;
/// The choice is made again after this long, from rows that then count half.
const CHOICE_LASTS: Span = Span::from_millis(250);
/// Fewer show nothing.
const ROWS_MIN: u64 = 256;

#[derive(Default)]
pub struct Arrivals {
    rows: [u64; PARTS],
    /// Groups propose at the end of this part.
    chosen: Option<usize>,
    chosen_at: Span,
}

impl Arrivals {
    /// So many rows came at that true time.
    pub fn note(&mut self, rows: usize, time: Span) {
        let part = time.as_nanos().div_euclid(PART_NANOS).rem_euclid(PARTS as i64);
        self.rows[part as usize] += rows as u64;
        if time.as_nanos().abs_diff(self.chosen_at.as_nanos()) >= CHOICE_LASTS.as_nanos() as u64 {
            self.chosen_at = time;
            self.choose();
        }
    }

    fn choose(&mut self) {
        if self.rows.iter().sum::<u64>() < ROWS_MIN {
            return;
        }
        let wait = |end: &usize| -> u64 {
            (0..PARTS).map(|back| self.rows[(end + PARTS - back) % PARTS] * back as u64).sum()
        };
        // Lanes that propose together share packets and syncs, so none moves for little.
        let best = (0..PARTS).min_by_key(wait);
        let is_near_best = |old: &usize| best.is_some_and(|it| wait(old) * 7 <= wait(&it) * 8);
        self.chosen = self.chosen.filter(is_near_best).or(best);
        self.rows.iter_mut().for_each(|it| *it /= 2);
    }

    /// How long after each multiple of [`BETWEEN_PROPOSALS`] to propose, so that rows wait least.
    /// `None` until enough have come.
    pub fn best_offset(&self) -> Option<Span> {
        self.chosen.map(|part| Span::from_nanos(PART_NANOS * (part as i64 + 1)))
    }
}
