//! How a node divides its memory. All that callers can make it keep has a share, and is counted by what it takes.
//!
//! | what | when its share is full |
//! |---|---|
//! | Wallets, open holds and changed terms, which every replica keeps | The leader rejects more, before they are logged. |
//! | History that no checkpoint has saved yet, with its keys and names | Leaders start nothing, and other replicas stop applying. |
//! | The log that is kept for replicas which are behind | They get a copy of a checkpoint. |
//! | The filters of ids | Some new transfers need a read from disk. |
//!
//! The shares are fixed, since memory that one kind has used is seldom of use to another. Callers have a small one,
//! and borrow up to their [limits](crate::limits) of what the others have not filled. They give that back when the node needs it.

use crate::limits::{CONNECTION_BYTES, TOKEN_BYTES};

const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;

/// A wallet's row, and its share of an index that has just been split.
const WALLET_BYTES: u64 = 56;
/// What the wallets of one opening have in common.
pub const OPENING_BYTES: u64 = 32;
/// Wallets may fill their share. This part of it comes on top, so that holds and changes of terms then still have some.
const EXTRA_DIVISOR: u64 = 24;

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// With fewer of them, holds and changed terms may have their room: see [`Footprint`].
    pub wallets: u64,
    pub filter_bytes: u64,
    /// On disk. Its indexes, and the entries that leaders keep at hand, take about a third of that in memory.
    pub retained_log_bytes: u64,
    /// The rows of all memtables. Searching and saving them can take as much again.
    pub history_bytes: u64,
    /// [`TOKEN_BYTES`], or less on a small node.
    pub token_bytes: usize,
    /// What all callers' connections together may keep even when the node is crowded.
    pub caller_bytes: usize,
    /// A node that uses more takes back what callers have borrowed. The rest lasts until it has noticed.
    pub crowded_bytes: u64,
}

const fn min(one: u64, other: u64) -> u64 {
    if one < other { one } else { other }
}

/// How many wallets a node with this much memory takes.
pub const fn wallets_within(memory_bytes: u64) -> u64 {
    (memory_bytes - min(memory_bytes / 2, GIB)) / 4 * 3 / WALLET_BYTES
}

const _: () = assert!(wallets_within(4 * GIB) > 42_000_000);

impl Budget {
    /// A node with less could not save as fast as one caller writes.
    const HISTORY_BYTES_MIN: u64 = 16 * MIB;

    /// `filter_bytes` is the operator's choice, if there is one.
    pub fn of(memory_bytes: u64, filter_bytes: Option<u64>) -> Self {
        let wallets = wallets_within(memory_bytes);
        let filter_bytes = filter_bytes.unwrap_or(min(memory_bytes / 8, GIB));
        let retained_log_bytes = min(memory_bytes / 4, 2 * GIB);
        // Its threads, its links and ordinary callers.
        let program_bytes = min(memory_bytes / 5, 256 * MIB);
        let others = [room_bytes(wallets, 2), filter_bytes, retained_log_bytes / 3, program_bytes];
        let rest = others.into_iter().fold(memory_bytes, u64::saturating_sub);
        let history_bytes = Self::HISTORY_BYTES_MIN.max(rest / 2);
        let token_bytes = (memory_bytes / 8).clamp(CONNECTION_BYTES as u64, TOKEN_BYTES as u64);
        let token_bytes = token_bytes as usize;
        let (caller_bytes, crowded_bytes) =
            ((program_bytes / 2).max(64 * MIB) as usize, memory_bytes - min(memory_bytes / 5, GIB));
        Self {
            wallets,
            filter_bytes,
            retained_log_bytes,
            history_bytes,
            token_bytes,
            caller_bytes,
            crowded_bytes,
        }
    }
}

/// The room of so many wallets, and so many halves of the extra.
fn room_bytes(wallets: u64, halves: u64) -> u64 {
    let bytes = wallets.saturating_mul(WALLET_BYTES);
    bytes.saturating_add(bytes / (2 * EXTRA_DIVISOR) * halves)
}

/// What a group keeps in the memory of each replica, whatever its checkpoints have saved.
///
/// Each test takes the group's `share`, in wallets. Holds leave room for openings, and both leave some for
/// changes of terms. So no payer can keep a wallet from being opened or frozen.
#[derive(Clone, Copy, Debug, Default)]
pub struct Footprint {
    pub wallets: u64,
    pub openings: u64,
    /// Of the open holds and the changed terms.
    pub index_bytes: u64,
}

impl Footprint {
    fn wallet_bytes(self) -> u64 {
        self.wallets * WALLET_BYTES + self.openings * OPENING_BYTES
    }

    fn bytes(self) -> u64 {
        self.wallet_bytes() + self.index_bytes
    }

    pub fn allows_holds(self, share: u64) -> bool {
        self.index_bytes <= room_bytes(share, 1).saturating_sub(self.wallet_bytes()) / 4 * 3
    }

    pub fn allows_wallets(self, share: u64) -> bool {
        self.wallets <= share && self.bytes() <= room_bytes(share, 1)
    }

    pub fn allows_terms(self, share: u64) -> bool {
        self.bytes() <= room_bytes(share, 2)
    }

    /// The least share that another replica needs.
    pub fn as_wallets(self) -> u32 {
        let by_bytes = self.bytes() / (EXTRA_DIVISOR + 1) * EXTRA_DIVISOR / WALLET_BYTES;
        self.wallets.max(by_bytes).try_into().unwrap_or(u32::MAX)
    }
}

#[test]
fn the_shares_of_any_node_add_up_to_no_more_than_it_has() {
    for memory in [512 * MIB, GIB, 2 * GIB, 4 * GIB, 8 * GIB, 32 * GIB, 1_024 * GIB, u64::MAX] {
        let Budget { wallets, filter_bytes, retained_log_bytes, history_bytes, .. } =
            Budget::of(memory, None);
        let taken = room_bytes(wallets, 2) + filter_bytes + retained_log_bytes / 3;
        assert!(memory - taken - 2 * history_bytes >= min(memory / 5, 256 * MIB), "{memory}");
        assert!(history_bytes >= memory / 32, "{history_bytes} of {memory}");
    }
}

#[test]
fn holds_leave_room_for_wallets_and_both_for_terms_and_all_fit_another_node_of_that_size() {
    let share = 1_000_000;
    for wallets in [1, share / 2, share] {
        let mut used = Footprint { wallets, openings: 1, index_bytes: 0 };
        let mut fill = |allows: fn(Footprint, u64) -> bool, add: fn(&mut Footprint)| {
            let mut count = 0;
            loop {
                let mut next = used;
                add(&mut next);
                if !allows(next, share) {
                    return count;
                }
                (used, count) = (next, count + 1);
            }
        };
        assert!(fill(Footprint::allows_holds, |it| it.index_bytes += 100) > 8_000);
        assert!(fill(Footprint::allows_wallets, |it| it.wallets += 1) >= (share - wallets) / 4);
        assert!(fill(Footprint::allows_terms, |it| it.index_bytes += 100) > 10_000);
        assert!(u64::from(used.as_wallets()) <= share);
    }
}

/// Each group has its own bound, and all can be reached together while a group that they pay is slow.
#[test]
#[should_panic(expected = "open Prepares have no share")]
fn known_bug_open_prepares_do_not_fit_beside_a_full_ledger() {
    let (it, groups) = (Budget::of(4 * GIB, None), 18);
    let shares = room_bytes(it.wallets, 2) + it.filter_bytes + it.retained_log_bytes / 3;
    let prepares = groups * 2 * crate::sizes::UNFINISHED_BYTES_MAX as u64;
    assert!(shares + 2 * it.history_bytes + prepares <= 4 * GIB, "open Prepares have no share");
}
