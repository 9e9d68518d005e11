//! The [tallies](super::Tally) that hold wallets' names, and the index of keys. Their amounts mean nothing.
//! As tallies they are saved, merged, copied and checked with the rest of a book, and never leave for the archive.
//!
//! The keys are on disk: a change needs a new `FORMAT` in the store.

use std::ops::Range;

use meridian_model::find::KeyHash;
use meridian_model::{CLASS_BYTES_MAX, Identity, NAME_BYTES_MAX, NamedWallet, Position, WalletId};
use meridian_time::{Span, Timestamp};

use super::tally::{EVER, first, identity, timestamp, word};
use super::{Slot, TallyKey, TallyRange};

/// Plus a slot. Then the number of a piece, and that piece of the name, a zero and the class, padded with zeros.
const NAMED: u64 = 40 << 32;
/// Then a key's hash, and the position of a decision that has the key.
pub(super) const KEYED: u64 = 41 << 32;

const PIECE_BYTES: usize = 32;
/// The most tallies of one wallet's name.
pub const NAME_PIECES_MAX: usize = (NAME_BYTES_MAX + 1 + CLASS_BYTES_MAX).div_ceil(PIECE_BYTES);
/// The most decisions that one step of a search reads, while payments wait.
pub const KEYED_AT_ONCE: usize = 32;

pub fn name_tallies(slot: Slot, named: &NamedWallet) -> Vec<TallyKey> {
    let mut bytes = [named.name.as_bytes(), &[0], named.class.as_bytes()].concat();
    bytes.resize(bytes.len().next_multiple_of(PIECE_BYTES), 0);
    let key = |(piece, number): (&[u8], u64)| {
        let [a, b, c, d] = std::array::from_fn(|at| u64::from_le_bytes(piece.as_chunks().0[at]));
        [NAMED + u64::from(slot), number, a, b, c, d]
    };
    bytes.chunks(PIECE_BYTES).zip(0..).map(key).collect()
}

/// The names in tallies of [`TallyRange::names`], which must end with a whole one. None if one is malformed.
pub fn names_in(
    tallies: &[(TallyKey, i64)],
    wallet_in: impl Fn(Slot) -> WalletId,
) -> Option<Vec<NamedWallet>> {
    let name = |pieces: &[(TallyKey, i64)]| {
        let words = pieces.iter().flat_map(|it| &it.0[2..]);
        let text = String::from_utf8(words.flat_map(|it| it.to_le_bytes()).collect()).ok()?;
        let (name, class) = text.split_once('\0')?;
        let (wallet, class) = (wallet_in(slot_named_by(pieces[0].0)), class.trim_end_matches('\0'));
        Some(NamedWallet { wallet, name: name.into(), class: class.into() })
    };
    tallies.chunk_by(|a, b| a.0[0] == b.0[0]).map(name).collect()
}

pub fn slot_named_by(key: TallyKey) -> Slot {
    key[0] as Slot
}

pub fn key_tally(key: KeyHash, position: Position) -> TallyKey {
    let Position { timestamp, identity: Identity { owner, id } } = position;
    [KEYED, key.0, word(timestamp), owner, (id >> 64) as u64, id as u64]
}

pub fn position_keyed_by([_, _, at, owner, high, low]: TallyKey) -> Position {
    Position { timestamp: timestamp(at), identity: identity(owner, high, low) }
}

impl TallyRange {
    pub fn names(slots: Range<Slot>) -> Self {
        let key = |slot| first(&[NAMED + u64::from(slot)]);
        Self { keys: key(slots.start)..key(slots.end), after: EVER }
    }

    /// The decisions above `after` and at or below `until` whose keys have this hash.
    pub fn keyed(key: KeyHash, after: Position, until: Timestamp) -> Self {
        let end = first(&[KEYED, key.0, word(until).saturating_add(1)]);
        let start = Self::alike(key_tally(key, after), end.len()).keys.end.min(end);
        Self { keys: start..end, after: after.timestamp.max(Timestamp::ZERO) - Span::NANOSECOND }
    }
}

#[test]
fn names_of_every_length_come_back() {
    let named = |slot: Slot| NamedWallet {
        wallet: slot.into(),
        name: "n".repeat(1 + slot as usize % NAME_BYTES_MAX).into(),
        class: "é".repeat(slot as usize % 17).into(),
    };
    let tallies = (0..2_200).map(|slot| name_tallies(slot, &named(slot)));
    let tallies = tallies.inspect(|it| assert!(it.len() <= NAME_PIECES_MAX)).flatten();
    let tallies = Vec::from_iter(tallies.map(|key| (key, 1)));
    assert!(tallies.is_sorted() && tallies.iter().all(|it| super::Tally::of(it.0).is_none()));
    assert_eq!(names_in(&tallies, Into::into), Some((0..2_200).map(named).collect()));
}
