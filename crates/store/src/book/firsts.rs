//! One page of an ordered read, gathered from sources that overlap in time.

use std::collections::BTreeMap;
use std::io;

use meridian_model::{Commit, Position, Verdict};
use meridian_time::Timestamp;

use crate::codec;
use crate::memory::Visitor;

/// The lowest `limit` rows offered in a range of positions. The range shrinks once that many are
/// held, which lets a source skip most of what it has.
pub struct Firsts<T> {
    pub after: Position,
    until: Position,
    limit: usize,
    rows: BTreeMap<Position, T>,
}

impl<T> Firsts<T> {
    pub fn new(after: Position, until: Timestamp, limit: usize) -> Self {
        let until = if limit == 0 { after } else { Position::end_of(until) };
        Self { after, until, limit, rows: BTreeMap::new() }
    }

    pub fn overlaps(&self, oldest: Timestamp, newest: Timestamp) -> bool {
        self.after.timestamp <= newest && oldest <= self.until.timestamp
    }

    /// Whether a source that goes in order may stop here.
    pub fn ends_before(&self, position: Position) -> bool {
        self.until < position
    }

    fn wants(&self, position: Position) -> bool {
        self.after < position && position <= self.until
    }

    pub fn offer(&mut self, position: Position, row: T) {
        if !self.wants(position) {
            return;
        }
        self.rows.insert(position, row);
        if self.rows.len() > self.limit {
            self.rows.pop_last();
        }
        if self.rows.len() == self.limit
            && let Some((last, _)) = self.rows.last_key_value()
        {
            self.until = *last;
        }
    }

    pub fn into_rows(self) -> BTreeMap<Position, T> {
        self.rows
    }
}

impl Firsts<Commit> {
    /// Takes an encoded decision, unless it was a decline.
    pub fn offer_decision(&mut self, position: Position, encoded: &[u8]) -> io::Result<()> {
        if self.wants(position) {
            let decision = codec::decision(position, encoded)?;
            if decision.outcome.verdict == Verdict::Confirmed {
                let commit = Commit { timestamp: position.timestamp, transfer: decision.transfer };
                self.offer(position, commit);
            }
        }
        Ok(())
    }
}

impl Visitor for Firsts<i64> {
    fn opens(&mut self, oldest: Timestamp, newest: Timestamp, _: i64) -> bool {
        self.overlaps(oldest, newest)
    }

    fn posting(&mut self, position: Position, change: i64) {
        self.offer(position, change);
    }
}
