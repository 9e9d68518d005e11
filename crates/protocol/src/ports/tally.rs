//! What a book keeps besides postings and decisions: *tallies*, which are sums under ordered keys.
//!
//! Holds, refunds and changes of terms only ever add to tallies. Sums do not depend on order, so replicas
//! that post in different orders agree. A hold is filed under its expiry, so that expiring takes no write.
//!
//! The keys are on disk: a change needs a new `FORMAT` in the store.

use std::collections::BTreeSet;
use std::ops::Range;

use meridian_model::{
    Amendment, Identity, Position, TransferId, WalletId, WalletLimits, WalletStatus,
};
use meridian_time::Timestamp;

use super::{Slot, hash_words};

pub type TallyKey = [u64; 6];

/// A page of totals has only so many wallets with tallies, since each needs searches.
const TALLIED_WALLETS_MAX: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tally {
    /// How much captures, voids and refunds have taken of one leg. The original's owner keeps it.
    Drawn { original: Identity, wallet: WalletId },
    /// One, for each void or final capture of the hold. Its owner keeps it, next to those.
    Ended { hold: Identity },
    /// One, if the hold has been replaced by that of the same owner with this id.
    Replaced { hold: Identity, by: TransferId },
    /// One commit's part of `Drawn` and `Ended`, if it has another owner, whose group may lose it. Only a backup reads it.
    /// `slot` is that of the original's owner, and `by` a hash of the commit's identity.
    Draw { slot: Slot, at: Timestamp, by: u64, original: TransferId, wallet: WalletId },
    ///  The same in a participant's book, in case the original's group should lose it.
    Noted { at: Timestamp, original: Identity, wallet: WalletId },
    /// One, for each commit that is noted. It leads from its identity to its note.
    NotedBy { at: Timestamp, by: u64, original: Identity },
    /// How much more of a wallet was reserved at this timestamp, or less.
    Held { slot: Slot, at: Timestamp },
    /// The same for one hold.
    Hold { slot: Slot, expiry: Timestamp, hold: Identity, at: Timestamp },
    /// How much of a wallet is freed after this timestamp. Settled holds cancel out, and a start skips the past.
    Expiring { expiry: Timestamp, slot: Slot },
    /// One, if the wallet's terms were changed in this way at this timestamp.
    Amended { slot: Slot, at: Timestamp, amendment: Amendment },
}

// A key starts with one of these, plus a slot where that comes first.
const DRAWN: u64 = 0;
const HELD: u64 = 1 << 32;
const HOLD: u64 = 2 << 32;
const EXPIRING: u64 = 3 << 32;
const LIMIT: u64 = 4 << 32;
const STATUS: u64 = 5 << 32;
const DRAW: u64 = 6 << 32;
const NOTED: u64 = 7 << 32;
const NOTED_BY: u64 = 8 << 32;
const MAX_BALANCE: u64 = 60 << 32;
const DEBIT_LIMIT: u64 = 61 << 32;
const REPLACED: u64 = 62 << 32;
const AMENDED: [u64; 4] = [LIMIT, STATUS, MAX_BALANCE, DEBIT_LIMIT];

pub(super) const EVER: Timestamp = Timestamp::from_nanos(i64::MIN);

pub(super) fn word(timestamp: Timestamp) -> u64 {
    (timestamp.as_nanos() ^ i64::MIN) as u64
}

pub(super) fn timestamp(word: u64) -> Timestamp {
    Timestamp::from_nanos(word as i64 ^ i64::MIN)
}

pub(super) fn identity(owner: u64, high: u64, low: u64) -> Identity {
    Identity { owner, id: u128::from(high) << 64 | u128::from(low) }
}

fn padded(words: &[u64], padding: u64) -> TallyKey {
    std::array::from_fn(|at| words.get(at).copied().unwrap_or(padding))
}

/// Not above any key that starts with these words.
pub(super) fn first(words: &[u64]) -> TallyKey {
    padded(words, 0)
}

/// Above every other key that starts with these words.
fn beyond(words: &[u64]) -> TallyKey {
    padded(words, u64::MAX)
}

fn hash_of(Identity { owner, id }: Identity) -> u64 {
    hash_words([owner, (id >> 64) as u64, id as u64])
}

impl Tally {
    pub fn draw(slot: Slot, by: Position, original: TransferId, wallet: WalletId) -> Self {
        Self::Draw { slot, at: by.timestamp, by: hash_of(by.identity), original, wallet }
    }

    pub fn noted_by(by: Position, original: Identity) -> Self {
        Self::NotedBy { at: by.timestamp, by: hash_of(by.identity), original }
    }

    pub fn key(self) -> TallyKey {
        match self {
            Self::Drawn { original: Identity { owner, id }, wallet } => {
                first(&[DRAWN, owner, (id >> 64) as u64, id as u64, wallet])
            }
            Self::Ended { hold: Identity { owner, id } } => {
                [DRAWN, owner, (id >> 64) as u64, id as u64, 0, 1]
            }
            Self::Replaced { hold: Identity { owner, id }, by } => {
                [REPLACED, owner, (id >> 64) as u64, id as u64, (by >> 64) as u64, by as u64]
            }
            Self::Draw { slot, at, by, original, wallet } => [
                DRAW + u64::from(slot),
                word(at),
                by,
                (original >> 64) as u64,
                original as u64,
                wallet,
            ],
            Self::Noted { at, original: Identity { owner, id }, wallet } => {
                [NOTED, word(at), owner, (id >> 64) as u64, id as u64, wallet]
            }
            Self::NotedBy { at, by, original: Identity { owner, id } } => {
                [NOTED_BY, word(at), by, owner, (id >> 64) as u64, id as u64]
            }
            Self::Held { slot, at } => first(&[HELD + u64::from(slot), word(at)]),
            Self::Hold { slot, expiry, hold: Identity { owner, id }, at } => [
                HOLD + u64::from(slot),
                word(expiry),
                owner,
                (id >> 64) as u64,
                id as u64,
                word(at),
            ],
            Self::Expiring { expiry, slot } => first(&[EXPIRING, word(expiry), slot.into()]),
            Self::Amended { slot, at, amendment } => {
                let words =
                    |max_balance, debit_limit| WalletLimits { max_balance, debit_limit }.to_words();
                let (family, [one, two]) = match amendment {
                    Amendment::OverdraftLimit(limit) => (LIMIT, [limit, 0]),
                    Amendment::Status(status) | Amendment::Freeze(status) => {
                        (STATUS, [status as i64, 0])
                    }
                    Amendment::MaxBalance(cap) => (MAX_BALANCE, [words(cap, None)[0], 0]),
                    Amendment::DebitLimit(limit) => {
                        let [_, limit @ ..] = words(None, limit);
                        (DEBIT_LIMIT, limit)
                    }
                };
                // The newest comes first.
                first(&[family + u64::from(slot), !word(at), one as u64, two as u64])
            }
        }
    }

    pub fn of([head, a, b, c, d, e]: TallyKey) -> Option<Self> {
        let slot = head as Slot;
        let amended = |amendment| Self::Amended { slot, at: timestamp(!a), amendment };
        let limits = || WalletLimits::from_words([b, b, c].map(u64::cast_signed));
        Some(match head - u64::from(slot) {
            DRAWN if e == 1 => Self::Ended { hold: identity(a, b, c) },
            DRAWN => Self::Drawn { original: identity(a, b, c), wallet: d },
            REPLACED => Self::Replaced { hold: identity(a, b, c), by: identity(0, d, e).id },
            DRAW => Self::Draw {
                slot,
                at: timestamp(a),
                by: b,
                original: identity(0, c, d).id,
                wallet: e,
            },
            NOTED => Self::Noted { at: timestamp(a), original: identity(b, c, d), wallet: e },
            NOTED_BY => Self::NotedBy { at: timestamp(a), by: b, original: identity(c, d, e) },
            HELD => Self::Held { slot, at: timestamp(a) },
            HOLD => {
                Self::Hold { slot, expiry: timestamp(a), hold: identity(b, c, d), at: timestamp(e) }
            }
            EXPIRING => Self::Expiring { expiry: timestamp(a), slot: b as Slot },
            LIMIT => amended(Amendment::OverdraftLimit(b as i64)),
            STATUS => amended(Amendment::Status(*WalletStatus::ALL.get(b as usize)?)),
            MAX_BALANCE => amended(Amendment::MaxBalance(limits().max_balance)),
            DEBIT_LIMIT => amended(Amendment::DebitLimit(limits().debit_limit)),
            _ => return None,
        })
    }
}

/// Kinds are in the order of their keys.
#[inline]
pub fn kind_of_tally(key: &TallyKey) -> u64 {
    key[0] >> Slot::BITS
}

/// For the kinds that a capture, void or refund reads: the words that name its original, or one wallet's part of a hold.
/// For the index of keys, those that name the key.
#[inline]
pub fn subject_of_tally(key: &TallyKey) -> Option<&[u64]> {
    match kind_of_tally(key) << Slot::BITS {
        DRAWN => Some(&key[..4]),
        HOLD => Some(&key[..5]),
        super::labels::KEYED => Some(&key[..2]),
        _ => None,
    }
}

/// What a tally adds to the [digest](super::posting_digest) of a book's history. It is linear, so the
/// amounts of one key may be added up at any time.
pub fn tally_digest(key: TallyKey, amount: i64) -> u64 {
    (hash_words(key) | 1).wrapping_mul(amount as u64)
}

/// The first few of these wallets that have ever had a hold or a change of terms, and the slot up to
/// which that list is complete. `first_in` gives the lowest key of a range.
pub fn tallied_wallets<E>(
    Range { start, mut end }: Range<Slot>,
    mut first_in: impl FnMut(&TallyRange) -> Result<Option<TallyKey>, E>,
) -> Result<(BTreeSet<Slot>, Slot), E> {
    let mut found = BTreeSet::new();
    for family in [HOLD].into_iter().chain(AMENDED) {
        let (key, mut next) = (|slot: Slot| first(&[family + u64::from(slot)]), start);
        while next < end
            && let Some([head, ..]) =
                first_in(&TallyRange { keys: key(next)..key(end), after: EVER })?
        {
            found.insert(head as Slot);
            next = head as Slot + 1;
            if found.len() > TALLIED_WALLETS_MAX {
                end = found.pop_last().expect("it has many");
            }
        }
    }
    Ok((found, end))
}

/// The tallies that a read wants.
#[derive(Clone, Debug)]
pub struct TallyRange {
    pub keys: Range<TallyKey>,
    /// No commit at or below this has added to them, so a store can skip its older files.
    pub after: Timestamp,
}

impl TallyRange {
    /// From this key to the last that has the same first word.
    fn rest_from(start: TallyKey, after: Timestamp) -> Self {
        Self { keys: start..beyond(&start[..1]), after }
    }

    /// Whether a file may have any of it, if no posting or decision in that is above `newest`. One with only openings has names.
    pub fn may_reach(&self, newest: Timestamp) -> bool {
        newest > self.after || self.after == EVER
    }

    /// Reads of one kind tend to follow each other through the keys.
    pub fn kind(&self) -> u64 {
        kind_of_tally(&self.keys.start)
    }

    /// The [subject](subject_of_tally) of all its keys, if they have one.
    #[inline]
    pub fn subject(&self) -> Option<&[u64]> {
        subject_of_tally(&self.keys.start).filter(|it| self.keys.end.starts_with(it))
    }

    pub fn drawn_from(Position { timestamp, identity: original }: Position) -> Self {
        let start = Tally::Drawn { original, wallet: 0 }.key();
        Self { keys: start..beyond(&start[..4]), after: timestamp }
    }

    /// The part of [`Self::drawn_from`] that is no amount.
    pub fn ends_of(Position { timestamp, identity: hold }: Position) -> Self {
        Self { after: timestamp, ..Self::alike(Tally::Ended { hold }.key(), 6) }
    }

    pub fn replacement_of(Position { timestamp, identity: hold }: Position) -> Self {
        Self { after: timestamp, ..Self::alike(Tally::Replaced { hold, by: 0 }.key(), 4) }
    }

    /// The keys that share so many words with `key`. For those that use every word, `beyond` would leave out the last.
    pub(super) fn alike(key: TallyKey, words: usize) -> Self {
        let (start, mut end) = (first(&key[..words]), first(&key[..words]));
        for word in end[..words].iter_mut().rev() {
            *word = word.wrapping_add(1);
            if *word != 0 {
                break;
            }
        }
        Self { keys: start..end, after: EVER }
    }

    pub fn draws_by(slot: Slot, by: Position) -> Self {
        Self::alike(Tally::draw(slot, by, 0, 0).key(), 3)
    }

    pub fn noted_by(by: Position) -> Self {
        Self::alike(Tally::noted_by(by, by.identity).key(), 3)
    }

    pub fn noted_of(original: Identity, at: Timestamp) -> Self {
        Self::alike(Tally::Noted { at, original, wallet: 0 }.key(), 5)
    }

    pub fn noted_after(at: Timestamp) -> Self {
        Self::rest_from(beyond(&[NOTED, word(at)]), at)
    }

    pub fn held_after(slot: Slot, at: Timestamp) -> Self {
        Self::rest_from(beyond(&Tally::Held { slot, at }.key()[..2]), at)
    }

    /// The wallet's holds that have not expired at `at`, whenever they were placed.
    pub fn holds_reaching(slot: Slot, at: Timestamp) -> Self {
        Self::rest_from(first(&[HOLD + u64::from(slot), word(at)]), EVER)
    }

    pub fn all_holds() -> Self {
        Self { keys: first(&[HOLD])..first(&[EXPIRING]), after: EVER }
    }

    /// Those of a wallet's holds that reach `at`, and come after this expiry and identity.
    pub fn holds_after(slot: Slot, after: Position, at: Timestamp) -> Self {
        let Position { timestamp: expiry, identity: hold } = after;
        let start = Tally::Hold { slot, expiry, hold, at: Timestamp::MAX }.key();
        Self::rest_from(start.max(Self::holds_reaching(slot, at).keys.start), EVER)
    }

    /// All changes to those of the wallet's holds that have this expiry.
    pub fn holds_expiring(slot: Slot, expiry: Timestamp) -> Self {
        Self::alike(Self::holds_reaching(slot, expiry).keys.start, 2)
    }

    /// All changes to what one hold reserves of the wallet.
    pub fn of_hold(slot: Slot, expiry: Timestamp, hold: Identity) -> Self {
        let start = Tally::Hold { slot, expiry, hold, at: EVER }.key();
        Self { keys: start..beyond(&start[..5]), after: EVER }
    }

    /// The first of each range, if it has any, is in force at `at`.
    pub fn amendments(slot: Slot, at: Timestamp) -> [Self; AMENDED.len()] {
        AMENDED.map(|it| Self::rest_from(first(&[it + u64::from(slot), !word(at)]), EVER))
    }

    /// All that a [`TallyIndex`](super::TallyIndex) with this horizon needs.
    pub fn indexed(horizon: Timestamp) -> [Self; 2] {
        let limits = first(&[MAX_BALANCE])..first(&[DEBIT_LIMIT + (1 << Slot::BITS)]);
        [first(&[EXPIRING, word(horizon)])..first(&[DRAW]), limits]
            .map(|keys| Self { keys, after: EVER })
    }
}

#[test]
fn pages_of_tallied_wallets_leave_none_out() {
    let (at, hold) = (Timestamp::ZERO, Identity { owner: 1, id: 2 });
    let held = (0..5_000).step_by(7).map(|slot| Tally::Hold { slot, expiry: at, hold, at });
    let amendment = Amendment::OverdraftLimit(1);
    let amended = (0..5_000).step_by(3).map(|slot| Tally::Amended { slot, at, amendment });
    let (keys, mut listed, mut from) =
        (BTreeSet::from_iter(held.chain(amended).map(Tally::key)), vec![], 0);
    while from < 4_000 {
        let first_in =
            |range: &TallyRange| Ok::<_, ()>(keys.range(range.keys.clone()).next().copied());
        let (page, end) = tallied_wallets(from..4_000, first_in).unwrap();
        assert!(page.len() <= TALLIED_WALLETS_MAX);
        listed.extend(page);
        from = end;
    }
    assert_eq!(listed, Vec::from_iter((0..4_000).filter(|slot| slot % 7 == 0 || slot % 3 == 0)));
}

#[test]
fn the_draws_of_a_commit_include_the_largest_original_and_wallet() {
    let by = Position { timestamp: Timestamp::ZERO, identity: Identity { owner: 1, id: 2 } };
    let last = Tally::draw(3, by, TransferId::MAX, WalletId::MAX);
    assert!(TallyRange::draws_by(3, by).keys.contains(&last.key()));
}
