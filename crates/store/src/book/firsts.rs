//! One page of an ordered read, gathered from sources that overlap in time.

use std::collections::BTreeMap;

use meridian_model::Position;
use meridian_time::Timestamp;

use crate::memory::{Stretch, Visitor};

/// The lowest `limit` rows offered in a range of positions, or the highest. The range shrinks once that many
/// are held, which lets a source skip most of what it has.
#[derive(Clone)]
pub struct Firsts<T> {
    pub after: Position,
    until: Position,
    /// Whether a stub leaves out its nameless postings, each of which would cost a fetch.
    pub skips_nameless: bool,
    /// Set if it keeps the highest, which are all below this.
    before: Option<Position>,
    pub limit: usize,
    rows: BTreeMap<Position, T>,
}

/// All but the limit of what decides which rows are wanted.
pub type Bounds = (Position, Position, Option<Position>, bool);

impl<T> Firsts<T> {
    pub fn bounds(&self) -> Bounds {
        (self.after, self.until, self.before, self.skips_nameless)
    }

    pub fn emptied(&self) -> Self {
        Self { rows: BTreeMap::new(), ..*self }
    }

    pub fn new(after: Position, until: Timestamp, limit: usize) -> Self {
        let until = if limit == 0 { after } else { Position::end_of(until) };
        Self { after, until, skips_nameless: false, before: None, limit, rows: BTreeMap::new() }
    }

    pub fn newest((after, before): (Position, Position), until: Timestamp, limit: usize) -> Self {
        let all = Self::new(after, until, limit);
        Self { until: all.until.min(before), before: Some(before), ..all }
    }

    /// If it keeps the highest: where they end, and how many it wants.
    pub fn newest_wanted(&self) -> Option<(Position, usize)> {
        self.before.map(|_| (self.until, self.limit))
    }

    pub fn overlaps(&self, oldest: Timestamp, newest: Timestamp) -> bool {
        self.after.timestamp <= newest && oldest <= self.until.timestamp
    }

    /// Whether it keeps the highest, and has all it wants from above this.
    pub fn is_full_above(&self, at: Timestamp) -> bool {
        let is_full = self.before.is_some() && self.rows.len() >= self.limit;
        is_full && self.rows.first_key_value().is_none_or(|(lowest, _)| lowest.timestamp > at)
    }

    /// Whether a source that goes in order may stop here.
    pub fn ends_before(&self, position: Position) -> bool {
        self.until < position
    }

    pub fn wants(&self, position: Position) -> bool {
        self.after < position && position <= self.until && Some(position) != self.before
    }

    pub fn offer(&mut self, position: Position, row: T) {
        if !self.wants(position) {
            return;
        }
        self.rows.insert(position, row);
        if self.before.is_some() {
            if self.rows.len() > self.limit {
                self.after = self.rows.pop_first().expect("it has too many").0;
            }
            return;
        }
        if self.rows.len() > self.limit {
            self.rows.pop_last();
        }
        if self.rows.len() == self.limit {
            self.until = *self.rows.last_key_value().expect("it has just taken one").0;
        }
    }

    pub fn into_rows(self) -> impl DoubleEndedIterator<Item = (Position, T)> {
        self.rows.into_iter()
    }
}

impl Visitor for Firsts<i64> {
    fn wants_newest(&self) -> bool {
        self.before.is_some()
    }

    fn opens(&mut self, Stretch { oldest, newest, .. }: Stretch) -> bool {
        self.overlaps(oldest, newest)
    }

    fn posting(&mut self, position: Position, change: i64) {
        self.offer(position, change);
    }
}
