//! Finding operations by key. Each group indexes the keys of the outcomes that it owns, so a search asks them all.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{Span, Timestamp};

use crate::feed::{Event, Kind};
use crate::{GroupId, Page, Position, ReadAt, Rows, Scan};

/// The most rows of one answer, as [`Event::rows`] counts them. Its last event may pass that.
pub const FOUND_ROWS_MAX: u32 = 256;
/// Even in a large cluster, one round finds all of a key that has fewer operations than this.
const GROUP_ROWS_MIN: u32 = 8;

/// What an index has of a key. Other keys may have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyHash(pub u64);

impl KeyHash {
    /// It is on disk, so it can never change.
    #[inline]
    pub fn of(key: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(key.as_bytes()))
    }
}

/// The snapshot to search, given the timestamp that a read of no wallets has picked. A decline that has been
/// told can have its place just above all that its group has closed.
pub fn snapshot_for(at: ReadAt, picked: Timestamp) -> Timestamp {
    if at == ReadAt::Strong { picked + Span::NANOSECOND } else { picked }
}

/// Merges the groups' pages into the first outcomes that have a key.
///
/// Each row can cost a read of the disk, so a group is first asked only for its share of the answer. If a few groups
/// have most of the rows, they are asked again for twice as many, until the answer is half full.
pub struct Search<'a> {
    key: &'a str,
    /// The groups that may have more, and how far each has been read.
    unfinished: BTreeMap<GroupId, Position>,
    /// How many rows to ask each for.
    limit: u32,
    /// In the order of their positions, and no more than fit an answer.
    found: Vec<Event>,
    /// The last of those, once there have been too many.
    full_at: Option<Position>,
}

impl<'a> Search<'a> {
    pub fn new(key: &'a str, after: Option<Position>, groups: u32) -> Self {
        let after = after.unwrap_or(Position::end_of(Timestamp::ZERO));
        let unfinished = (0..groups).map(|group| (group, after)).collect();
        let limit = FOUND_ROWS_MAX.div_ceil(groups).max(GROUP_ROWS_MIN);
        Self { key, unfinished, limit, found: vec![], full_at: None }
    }

    /// Which groups to ask, for what, and for how many rows. It is empty once the answer is ready.
    pub fn next_round(&mut self) -> Vec<(GroupId, Scan, u32)> {
        let (key, limit) = (KeyHash::of(self.key), self.limit);
        self.limit = FOUND_ROWS_MAX.min(2 * limit);
        let rows: usize = self.found[..self.certain()].iter().map(Event::rows).sum();
        let may_add = |after: Position| {
            rows < FOUND_ROWS_MAX as usize / 2 && self.full_at.is_none_or(|full| after < full)
        };
        let groups = self.unfinished.iter().filter(|it| may_add(*it.1));
        groups.map(|(&group, &after)| (group, Scan::Keyed { key, after }, limit)).collect()
    }

    pub fn add(&mut self, group: GroupId, page: Page) {
        let Rows::Feed(rows) = page.rows else { panic!("a page of a key has other rows") };
        match page.next {
            Some(Scan::Keyed { after, .. }) => self.unfinished.insert(group, after),
            _ => self.unfinished.remove(&group),
        };
        let has_key = |event: &Event| match &event.kind {
            Kind::Decided { transfer, .. } => transfer.memo.keys().any(|key| key == self.key),
            _ => false,
        };
        self.found.extend(rows.events.into_iter().filter(has_key));
        self.found.sort_by_key(|it| it.position);
        let mut rows = 0;
        let kept = self.found.iter().take_while(|event| {
            let has_room = rows < FOUND_ROWS_MAX as usize;
            rows += event.rows();
            has_room
        });
        let kept = kept.count();
        if kept < self.found.len() {
            let last = self.found[kept - 1].position;
            self.full_at = Some(self.full_at.map_or(last, |it| it.min(last)));
            self.found.truncate(kept);
        }
    }

    /// The outcomes in order, and if there may be more, the position that they are above.
    pub fn finish(mut self) -> (Vec<Event>, Option<Position>) {
        self.found.truncate(self.certain());
        let next = self.reached();
        (self.found, next)
    }

    /// Every outcome up to this has been seen. There is none once all have.
    pub fn reached(&self) -> Option<Position> {
        self.unfinished.values().copied().chain(self.full_at).min()
    }

    /// How many of those found can have no other before them.
    fn certain(&self) -> usize {
        let reached = self.reached();
        self.found.partition_point(|it| reached.is_none_or(|reached| it.position <= reached))
    }
}

#[test]
fn pages_of_a_search_give_each_outcome_with_the_key_once_and_in_order() {
    use crate::feed::GroupEvents;
    use crate::{Currency, Leg, Memo, Outcome, Transfer, scatter};
    let event = |number: u64| {
        let legs = [Leg { wallet: 1, change: -1 }, Leg { wallet: 2, change: 1 }];
        let memo = Memo::new("", [if number % 7 == 3 { "same hash" } else { "k" }], []).unwrap();
        let transfer = Transfer::new(number.into(), None, legs.into_iter().collect(), None, memo);
        let (transfer, timestamp) = (transfer.unwrap(), Timestamp::from_nanos(number as i64));
        let position = Position { timestamp, identity: transfer.identity };
        let (outcome, currency) = (Outcome::confirmed(timestamp), Currency(*b"EUR"));
        Event::new(position, Kind::Decided { transfer, outcome, currency })
    };
    // The rows are spread evenly, or one group has most of them, or all. Each has the most reads that are due.
    type Spread = fn(u64) -> u64;
    let spreads: [(Spread, usize); 3] =
        [(|it| it % 9, 3_300), (|it| (it % 80).saturating_sub(71), 5_500), (|_| 4, 2_300)];
    for (group_of, reads_max) in spreads {
        let (mut found, mut after, mut reads) = (vec![], Some(None), 0);
        while let Some(start) = after {
            let mut search = Search::new("k", start, 9);
            while let round = search.next_round()
                && !round.is_empty()
            {
                for (group, scan, limit) in round {
                    let Scan::Keyed { key, after } = scan else { panic!("{scan:?}") };
                    let own = (1..2_000).filter(|&it| group_of(scatter(it)) == u64::from(group));
                    let later = own.map(event).filter(|it| it.position > after);
                    let events = Vec::from_iter(later.take(limit as usize));
                    let last = events.get(limit as usize - 1);
                    let next = last.map(|it| Scan::Keyed { key, after: it.position });
                    reads += events.len();
                    let rows = Rows::Feed(GroupEvents { events, ..GroupEvents::default() });
                    search.add(group, Page { rows, next });
                }
            }
            let (mut page, next) = search.finish();
            assert!(page.len() <= FOUND_ROWS_MAX as usize);
            after = next.map(Some);
            found.append(&mut page);
        }
        assert_eq!(found, Vec::from_iter((1..2_000).filter(|it| it % 7 != 3).map(event)));
        assert!(reads <= reads_max, "{reads}");
    }
}
