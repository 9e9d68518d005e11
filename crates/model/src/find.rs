//! Finding operations by key. Each group indexes the keys of the outcomes that it owns, so a search asks them all.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{Span, Timestamp};

use crate::feed::{Event, Kind};
use crate::{Page, Position, ReadAt, Rows, Scan};

/// The most rows of one answer, as [`Event::rows`] counts them. Its last event may pass that.
pub const FOUND_ROWS_MAX: u32 = 256;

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

/// Merges one page from each group, in any order, into the first outcomes that have a key.
pub struct Search<'a> {
    key: &'a str,
    after: Position,
    /// In the order of their positions, and none above `next`.
    pub found: Vec<Event>,
    /// If there may be more, they are above this.
    pub next: Option<Position>,
}

impl<'a> Search<'a> {
    pub fn new(key: &'a str, after: Option<Position>) -> Self {
        let after = after.unwrap_or(Position::end_of(Timestamp::ZERO));
        Self { key, after, found: vec![], next: None }
    }

    /// What to ask every group for.
    pub fn scan(&self) -> Scan {
        Scan::Keyed { key: KeyHash::of(self.key), after: self.after }
    }

    pub fn add(&mut self, page: Page) {
        let Rows::Feed(rows) = page.rows else { panic!("a page of a key has other rows") };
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
        let full_at = (kept < self.found.len()).then(|| self.found[kept - 1].position);
        let read_to = match page.next {
            Some(Scan::Keyed { after, .. }) => Some(after),
            _ => None,
        };
        self.next = [self.next, full_at, read_to].into_iter().flatten().min();
        self.found.retain(|it| self.next.is_none_or(|next| it.position <= next));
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
    // One group has most of them.
    let group_of = |number| scatter(number) % 8 % 6 % 5;
    for limit in [40, FOUND_ROWS_MAX as usize] {
        let (mut found, mut after) = (vec![], Some(None));
        while let Some(start) = after {
            let mut search = Search::new("k", start);
            for group in 0..5 {
                let own = (1..2_000).filter(|&it| group_of(it) == group).map(event);
                let events = Vec::from_iter(own.filter(|it| Some(it.position) > start).take(limit));
                let key = KeyHash::of("k");
                let next = events.get(limit - 1).map(|it| Scan::Keyed { key, after: it.position });
                let rows = Rows::Feed(GroupEvents { events, ..GroupEvents::default() });
                search.add(Page { rows, next });
            }
            assert!(search.found.len() <= FOUND_ROWS_MAX as usize);
            after = search.next.map(Some);
            found.append(&mut search.found);
        }
        assert_eq!(found, Vec::from_iter((1..2_000).filter(|it| it % 7 != 3).map(event)));
    }
}
