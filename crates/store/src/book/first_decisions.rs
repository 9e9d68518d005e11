//! One page of the journal or the feed, gathered from sources that overlap in time.
//!
//! A feed reads every decision, and each source gives them in order or nearly so. So they are only appended
//! here, and sorted once or twice a page.

use std::io;
use std::ops::Range;

use meridian_engine::{Decision, PackedDecision};
use meridian_model::limits::journal_rows;
use meridian_model::packing::Unpacker;
use meridian_model::{PLANNED_LEGS_MAX, Position};
use meridian_time::Timestamp;

use crate::codec;

/// The lowest `limit` rows offered in a range of positions. The range shrinks once that many are held,
/// which lets a source skip most of what it has. A large decision counts as several rows.
#[derive(Clone)]
pub struct FirstDecisions {
    pub after: Position,
    until: Position,
    limit: usize,
    kept: Vec<Kept>,
    /// As a memtable has them. Some will be pushed out again, so none is decoded yet.
    bytes: Vec<u8>,
    /// How many more rows it takes before it drops the highest.
    room: usize,
}

#[derive(Clone)]
struct Kept {
    position: Position,
    bytes: Range<usize>,
    rows: usize,
}

impl FirstDecisions {
    pub fn new(after: Position, until: Timestamp, limit: usize) -> Self {
        let until = if limit == 0 { after } else { Position::end_of(until) };
        Self { after, until, limit, kept: vec![], bytes: vec![], room: limit }
    }

    pub fn overlaps(&self, oldest: Timestamp, newest: Timestamp) -> bool {
        self.after.timestamp <= newest && oldest <= self.until.timestamp
    }

    /// Whether a source that goes in order may stop here.
    #[inline]
    pub fn ends_before(&self, position: Position) -> bool {
        self.until < position
    }

    #[inline]
    pub fn wants(&self, position: Position) -> bool {
        self.after < position && position <= self.until
    }

    pub fn offer(&mut self, decision: &PackedDecision) {
        if !self.wants(decision.position) {
            return;
        }
        // If the count is malformed, decoding says so later.
        let legs = Unpacker(decision.content).leg_count();
        let rows = journal_rows(legs.map_or(0, |legs| PLANNED_LEGS_MAX.min(legs as usize)));
        let start = self.bytes.len();
        codec::put_decision(&mut self.bytes, decision);
        self.kept.push(Kept { position: decision.position, bytes: start..self.bytes.len(), rows });
        self.room = self.room.saturating_sub(rows);
        if self.room == 0 {
            self.drop_highest();
            self.free_dropped();
        }
    }

    fn drop_highest(&mut self) {
        self.kept.sort_by_key(|it| it.position);
        self.kept.dedup_by_key(|it| it.position);
        let mut rows = 0;
        let last = self.kept.iter().position(|it| {
            rows += it.rows;
            rows >= self.limit
        });
        self.room = last.map_or_else(|| self.limit - rows, |_| self.limit);
        if let Some(last) = last {
            self.until = self.kept[last].position;
            self.kept.truncate(last + 1);
        }
    }

    fn free_dropped(&mut self) {
        if self.bytes.len() > 4 * self.kept.iter().map(|it| it.bytes.len()).sum::<usize>() {
            let all = std::mem::take(&mut self.bytes);
            for Kept { bytes, .. } in &mut self.kept {
                let start = self.bytes.len();
                self.bytes.extend_from_slice(&all[bytes.clone()]);
                *bytes = start..self.bytes.len();
            }
        }
    }

    /// In order.
    pub fn decoded(mut self) -> io::Result<Vec<(Position, Decision)>> {
        self.drop_highest();
        let mut all = Vec::with_capacity(self.kept.len());
        for Kept { position, bytes, .. } in self.kept {
            all.push((position, codec::decision(position, &self.bytes[bytes])?));
        }
        Ok(all)
    }
}

#[test]
fn decisions_in_any_order_and_twice_over_give_the_lowest_in_bounded_memory() {
    use crate::testing::watched::decision;

    let all = Vec::from_iter((0..3_000).map(|n| decision(n, n as i64 / 3, 2 + n as u64 % 20)));
    let orders: [fn(usize) -> usize; 3] = [|it| it, |it| 2_999 - it, |it| it * 7 % 3_000];
    for (order, limit) in orders.into_iter().flat_map(|it| [0, 1, 50, 9_000].map(|n| (it, n))) {
        let (after, until) = (Position::end_of(Timestamp::from_nanos(4)), 900);
        let mut firsts = FirstDecisions::new(after, Timestamp::from_nanos(until), limit);
        for it in (0..6_000).map(|it| &all[order(it / 2)]) {
            firsts.offer(&it.pack(&mut vec![]));
            assert!(firsts.kept.len() <= 2 * limit && firsts.bytes.len() <= 2_000 * limit);
        }
        let mut rows = 0;
        let has_room = |it: &&Decision| {
            rows += it.transfer.rows();
            rows - it.transfer.rows() < limit
        };
        let expected = all[15..3 * (until as usize + 1)].iter().take_while(has_room);
        assert!(firsts.decoded().unwrap().iter().map(|it| &it.1).eq(expected), "{limit}");
    }
}
