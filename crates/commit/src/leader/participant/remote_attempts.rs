//! What a participant's leader keeps of other groups' attempts, until it knows their results.
//!
//! Those that it has prepared lie in the order of its log. Its vote names that position, and the commit
//! names it again. Only the rarer messages name just the attempt, so an index is built when one comes.

use meridian_links::Sent;
use meridian_model::{Endpoint, Few, GroupId};
use meridian_protocol::ports::Serial;
use meridian_protocol::wire::{AttemptId, Prepare, PrepareHead};
use meridian_time::{Monotonic, Span, Timestamp};
use rustc_hash::FxHashMap;

use crate::leader::escrow::Place;
use crate::leader::tables::shrink_after_burst;
use crate::ledger::{Posting, PrepareNumber, Ring};
use crate::parity;

/// One whose Prepare has been proposed.
#[repr(align(64))]
pub struct RemoteAttempt {
    pub attempt: AttemptId,
    /// Who waits for our vote.
    pub coordinator: Option<Endpoint>,
    pub place: Place,
    /// Whether its Prepare is committed.
    pub is_prepared: bool,
    /// When we voted, or last asked for the result, and how often we have asked.
    pub asked: Option<Sent>,
    pub inquiries: u8,
    pub rare: Option<Box<Rare>>,
}

const _: () = assert!(size_of::<Option<RemoteAttempt>>() <= 64);

/// What few remote attempts have.
#[derive(Clone, Copy, Default)]
pub struct Rare {
    /// The [digest](meridian_protocol::wire::Trace::digest) of a successor that has asked.
    pub asked_about: Option<u64>,
    /// A result that must wait for its Prepare, or for the credits that it rides on. A commit can come so
    /// early on the vote of a follower, or of an earlier leader.
    pub result: Option<Option<Timestamp>>,
}

/// One that has no Prepare here, and who waits for our vote.
pub enum Unprepared {
    Parked(Endpoint, Box<ParkedPrepare>),
    Fencing(Endpoint),
}

pub struct ParkedPrepare {
    pub head: PrepareHead,
    pub row: Prepare,
    pub postings: Few<Posting>,
    pub parity: u8,
}

impl ParkedPrepare {
    /// Of all that its record in the log will have.
    pub fn parity(&self) -> u8 {
        let Self { head, row, postings, .. } = self;
        let named = (head.attempt(row), head.watermark, row.identity, row.stamp, &row.plan);
        parity::of_value(&named) ^ parity::of_postings(postings)
    }
}

pub struct RemoteAttempts {
    proposed: Ring<RemoteAttempt>,
    /// Of those below `indexed_below`.
    index: FxHashMap<AttemptId, PrepareNumber>,
    indexed_below: PrepareNumber,
    pub unprepared: FxHashMap<AttemptId, Unprepared>,
    /// For each owner, a serial that none of its attempts here is above, unless the ledger has it too.
    newest: FxHashMap<GroupId, Serial>,
    /// Those below this have been in the ledger for as long as [`Self::old`] was told, or up to twice that.
    old_below: PrepareNumber,
    /// The number of the ledger's next Prepare, a while ago.
    mark: (Monotonic, PrepareNumber),
}

impl RemoteAttempt {
    #[inline]
    pub fn new(attempt: AttemptId, coordinator: Option<Endpoint>, place: Place) -> Self {
        Self {
            attempt,
            coordinator,
            place,
            is_prepared: false,
            asked: None,
            inquiries: 0,
            rare: None,
        }
    }

    #[inline]
    pub fn rare(&self) -> Rare {
        self.rare.as_deref().copied().unwrap_or_default()
    }

    pub fn inherited(attempt: AttemptId) -> Self {
        Self { is_prepared: true, ..Self::new(attempt, None, Place::default()) }
    }
}

impl RemoteAttempts {
    /// All that a tenure inherits is old.
    pub fn new(now: Monotonic, next: PrepareNumber) -> Self {
        Self {
            proposed: Ring::default(),
            index: FxHashMap::default(),
            indexed_below: 0,
            unprepared: FxHashMap::default(),
            newest: FxHashMap::default(),
            old_below: next,
            mark: (now, next),
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.proposed.len() + self.unprepared.len()
    }

    #[inline(always)]
    pub fn insert(&mut self, prepare: PrepareNumber, remote: RemoteAttempt) {
        if prepare < self.indexed_below {
            self.index.insert(remote.attempt, prepare);
        }
        self.proposed.insert_anywhere(prepare, remote);
    }

    #[inline]
    pub fn get(&self, prepare: PrepareNumber) -> Option<&RemoteAttempt> {
        self.proposed.get(prepare)
    }

    /// Returns whether it has this one.
    #[inline]
    pub fn prefetch(&self, prepare: PrepareNumber) -> bool {
        self.proposed.prefetch(prepare)
    }

    #[inline]
    pub fn at(&mut self, prepare: PrepareNumber) -> &mut RemoteAttempt {
        self.proposed.get_mut(prepare).expect("it stays until it is resolved")
    }

    #[inline]
    pub fn remove(&mut self, prepare: PrepareNumber) {
        if prepare < self.indexed_below {
            let attempt = self.at(prepare).attempt;
            self.index.remove(&attempt);
        }
        self.proposed.remove(prepare);
    }

    /// It does not look into [sections](super::sections).
    #[inline(never)]
    pub fn find_single(&mut self, attempt: AttemptId) -> Option<PrepareNumber> {
        let first = std::mem::replace(&mut self.indexed_below, self.proposed.next_number());
        self.index.extend(self.proposed.iter_from(first).map(|(number, it)| (it.attempt, number)));
        self.index.get(&attempt).copied()
    }

    #[inline]
    pub fn newest(&self, owner: GroupId) -> Serial {
        self.newest.get(&owner).copied().unwrap_or_default()
    }

    /// For attempts up to `highest`, which may be kept here. Returns the same bound for the earlier ones.
    #[inline]
    pub fn raise_newest(&mut self, highest: AttemptId) -> Serial {
        let newest = self.newest.entry(highest.owner).or_default();
        std::mem::replace(newest, highest.serial.max(*newest))
    }

    pub fn coordinators(&self) -> impl Iterator<Item = Endpoint> {
        let unprepared = self.unprepared.values();
        let unprepared =
            unprepared.map(|(Unprepared::Parked(to, _) | Unprepared::Fencing(to))| *to);
        self.proposed.iter().filter_map(|(_, it)| it.coordinator).chain(unprepared)
    }

    /// A hot group has tens of thousands, and nearly all are too young to ask after.
    pub fn old(
        &mut self,
        now: Monotonic,
        age: Span,
        next_in_ledger: PrepareNumber,
    ) -> impl Iterator<Item = (PrepareNumber, &mut RemoteAttempt)> {
        if now - self.mark.0 >= age {
            self.old_below = std::mem::replace(&mut self.mark, (now, next_in_ledger)).1;
        }
        self.proposed.iter_mut().take_while(|it| it.0 < self.old_below)
    }

    pub fn tidy(&mut self) {
        self.proposed.tidy();
    }

    /// Only when no remote attempt is kept, here or in a section.
    pub fn forget_newest(&mut self) {
        self.newest.clear();
    }

    pub fn shrink(&mut self, needed: usize) {
        shrink_after_burst(&mut self.newest, needed);
        shrink_after_burst(&mut self.index, needed);
        shrink_after_burst(&mut self.unprepared, needed);
    }
}

#[test]
fn an_attempt_is_found_whenever_it_was_inserted_and_only_until_it_is_removed() {
    let attempt = |sequence| AttemptId { owner: 1, serial: Serial { term: 2, sequence } };
    let mut all = RemoteAttempts::new(Monotonic::ZERO, 0);
    (0..3).for_each(|it| all.insert(10 + 2 * it, RemoteAttempt::inherited(attempt(it))));
    assert_eq!(all.find_single(attempt(1)), Some(12));
    all.insert(15, RemoteAttempt::inherited(attempt(3)));
    all.insert(11, RemoteAttempt::inherited(attempt(4)));
    all.remove(12);
    let found = [1, 2, 3, 4, 5].map(|it| all.find_single(attempt(it)));
    assert_eq!(found, [None, Some(14), Some(15), Some(11), None]);
}
