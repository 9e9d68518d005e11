//! The table of sizes: the most that each form of an operation can take, and why each fits inside the next.
//!
//! ```text
//! request ─ Prepare ─ message ─ frame
//!    └───── record ─ entry ─ append ─ message
//!              └──── decision ─ page of the memtable, and block of a run
//!                        └──── event ─ page of the feed ─ backup, and answer
//! ```
//!
//! An entry is applied again at every start, so one that does not fit a later form stops its group for good. And a
//! frame that is too long can never be delivered. So no size is left to the load: whoever gathers things
//! stops at a `_FULL` size, and the thing that passes it is at most a `_MAX`. The compiler checks the sums, and
//! tests encode the widest operation in each form.

use crate::find::FOUND_ROWS_MAX;
use crate::limits::{PAGE_ROWS, journal_rows};
use crate::section::{SECTION_CONTENT_FULL, SECTION_ROWS_MAX};
use crate::{
    CLASS_BYTES_MAX, KEYS_MAX, LEGS_MAX, MEMO_BYTES_MAX, METADATA_MAX, NAME_BYTES_MAX, NAMES_MAX,
    OPEN_WALLETS_MAX, PAGE_ROWS_MAX, PLANNED_LEGS_MAX, READ_WALLETS_MAX, REFERENCE_BYTES_MAX,
    TOTALS_ROWS_MAX, WalletState,
};

// The parts.

/// More than the fixed fields of any record, row or message take.
const FIXED: usize = 256;
/// A number of 64 bits, packed at its worst.
const NUMBER: usize = 9;
/// A wallet or its slot, and a change.
const LEG: usize = 2 * NUMBER;
/// An [`AskedLeg`](crate::AskedLeg) that names its currency.
const ASKED_LEG: usize = 20;
/// A [`Step`](crate::Step) that replaces a hold, which is the longest.
const STEP: usize = 37;
/// A planned operation has each leg as it was asked for, as it is posted, and as a step.
const OPERATION_LEG: usize = ASKED_LEG + LEG + STEP;
/// A [`NamedWallet`](crate::NamedWallet), in any encoding.
const NAME: usize = NAME_BYTES_MAX + CLASS_BYTES_MAX + 32;

// Decisions, in a book.

/// An operation with its plan and its outcome. The log, the books, the feed and backups spell it alike.
pub const fn decision_bytes(legs: usize) -> usize {
    FIXED + MEMO_BYTES_MAX + legs * OPERATION_LEG
}
pub const DECISION_BYTES_MAX: usize = decision_bytes(PLANNED_LEGS_MAX);
const OPENING_BYTES_MAX: usize = FIXED + OPEN_WALLETS_MAX * NUMBER + NAMES_MAX * NAME;

/// A block of a run takes no more rows at this size.
pub const BLOCK_BYTES_FULL: usize = 32 << 10;
/// No longer one is read back.
pub const BLOCK_BYTES_MAX: usize = 256 << 10;
const _: () = assert!(BLOCK_BYTES_FULL + DECISION_BYTES_MAX <= BLOCK_BYTES_MAX);
const _: () = assert!(BLOCK_BYTES_FULL + FIXED + OPEN_WALLETS_MAX * NUMBER <= BLOCK_BYTES_MAX);

// Records and entries, in a log.

/// The most requests that a lane has under way.
pub const REQUESTS_MAX: usize = 32_768;
/// A leader takes no remote attempt once it has four times its lane's requests under way.
pub const OPEN_PREPARES_MAX: usize = 4 * REQUESTS_MAX;
/// The most rows in a list that one group sends another after a write-off.
pub const LISTED_MAX: usize = 1_024;

/// A logged Prepare has the group's own postings too.
pub const PREPARE_RECORD_BYTES_MAX: usize = DECISION_BYTES_MAX + PLANNED_LEGS_MAX * LEG;
/// A Ride names each open Prepare at most once.
const RIDE_BYTES_MAX: usize = FIXED + OPEN_PREPARES_MAX * size_of::<u64>();
/// Such a list may come from a page of the journal, and have a draw of 73 bytes for each of its legs.
const LIST_BYTES_MAX: usize = FIXED + LISTED_MAX * FIXED + legs_in_page(LISTED_MAX) * 73;
/// Of the records that must share an entry: a Prepare and its Ride, or an Abort and its verdict.
const RECORDS_BYTES_MAX: usize = PREPARE_RECORD_BYTES_MAX + RIDE_BYTES_MAX;
const _: () = assert!(OPENING_BYTES_MAX <= RECORDS_BYTES_MAX);
const _: () = assert!(LIST_BYTES_MAX <= RECORDS_BYTES_MAX);

/// A transfer with more legs is in no section.
pub const SECTION_LEGS_MAX: usize = 64;
const SECTION_BYTES_MAX: usize = SECTION_ROWS_MAX * (FIXED + SECTION_LEGS_MAX * LEG)
    + SECTION_CONTENT_FULL
    + decision_bytes(SECTION_LEGS_MAX);
const _: () = assert!(SECTION_BYTES_MAX <= RECORDS_BYTES_MAX);

/// An entry this long takes no more records, and is proposed without waiting for the end of the turn.
pub const ENTRY_BYTES_FULL: usize = 256 << 10;
pub const ENTRY_BYTES_MAX: usize = ENTRY_BYTES_FULL + RECORDS_BYTES_MAX;

/// A leader starts no transfer while its open Prepares and the entries that it has yet to apply
/// take this much, and takes no remote attempt at twice this. That bounds what a burst puts on the links,
/// and the Prepares that a checkpoint carries.
pub const UNFINISHED_BYTES_MAX: usize = 16 << 20;

// Messages and frames, between lanes.

/// Raft puts entries in one append up to this size, but always at least one.
pub const APPEND_BYTES: usize = 256 << 10;
/// Raft counts 4 bytes or more for an entry besides its data, and a frame spends 21.
const APPEND_BYTES_MAX: usize = FIXED + 6 * APPEND_BYTES + ENTRY_BYTES_MAX;

/// A Prepare has the participant's legs with their steps, and may have the whole operation as well.
pub const fn prepare_bytes(legs: usize) -> usize {
    FIXED + legs * (LEG + STEP) + decision_bytes(legs)
}
/// The most Prepares in one message.
pub const BATCH_ROWS_MAX: usize = 64;
/// A Prepare with more legs is the last of its message.
pub const NARROW_LEGS_MAX: usize = 64;
const PREPARES_BYTES_MAX: usize =
    BATCH_ROWS_MAX * prepare_bytes(NARROW_LEGS_MAX) + prepare_bytes(PLANNED_LEGS_MAX);

/// A page ends with the event that fills it. Until then each [row](crate::Transfer::rows) has under eight legs and a
/// reference's worth of memo, or under sixteen opened wallets, or a name.
const fn legs_in_page(rows: usize) -> usize {
    8 * rows + PLANNED_LEGS_MAX
}
const _: () = assert!(journal_rows(8) > 1 && 16 * NUMBER + NAME <= FIXED + 8 * OPERATION_LEG);
const PAGE_BYTES_MAX: usize = PAGE_ROWS_MAX as usize * (FIXED + REFERENCE_BYTES_MAX + 1)
    + legs_in_page(PAGE_ROWS_MAX as usize) * OPERATION_LEG
    + OPENING_BYTES_MAX;

pub const MESSAGE_BYTES_MAX: usize = 6 << 20;
const _: () = assert!(PREPARES_BYTES_MAX <= MESSAGE_BYTES_MAX);
const _: () = assert!(SECTION_ROWS_MAX * SECTION_LEGS_MAX * FIXED <= MESSAGE_BYTES_MAX, "credits");
const _: () = assert!(APPEND_BYTES_MAX <= MESSAGE_BYTES_MAX);
const _: () = assert!(LIST_BYTES_MAX <= MESSAGE_BYTES_MAX);
const _: () = assert!(PAGE_BYTES_MAX <= MESSAGE_BYTES_MAX);
const _: () = assert!(TOTALS_ROWS_MAX as usize * FIXED <= MESSAGE_BYTES_MAX);
const _: () = assert!(FIXED + READ_WALLETS_MAX * WalletState::WORDS * NUMBER <= MESSAGE_BYTES_MAX);

/// A frame this long takes no more messages.
pub const FRAME_BYTES_FULL: usize = 1 << 20;
/// An engine sends no longer frame, and its driver must carry any that is not.
pub const FRAME_BYTES_MAX: usize = 8 << 20;
const _: () = assert!(FRAME_BYTES_FULL + MESSAGE_BYTES_MAX <= FRAME_BYTES_MAX);

// Requests and answers, in protobuf.

/// A message with a wallet, an amount and a currency, at its worst.
const API_LEG: usize = 48;
/// An event lists a leg as it is posted, as it was asked for, and as a step.
const API_EVENT_LEG: usize = 3 * API_LEG;
/// With a cursor, and the tags of its keys and metadata.
const API_FIXED: usize = 2 * FIXED + 8 * (KEYS_MAX + METADATA_MAX);
pub const API_OPERATION_BYTES_MAX: usize = API_FIXED + MEMO_BYTES_MAX + LEGS_MAX * API_LEG;
/// Of an event, a row of the journal or the answer to a lookup.
pub const API_EVENT_BYTES_MAX: usize =
    API_FIXED + MEMO_BYTES_MAX + PLANNED_LEGS_MAX * API_EVENT_LEG;
const fn api_page_bytes(rows: usize) -> usize {
    rows * (API_FIXED + REFERENCE_BYTES_MAX + 1)
        + legs_in_page(rows) * API_EVENT_LEG
        + OPENING_BYTES_MAX
}

/// A message of many items is cut off once it passes this size.
pub const API_MESSAGE_BYTES_FULL: usize = 256 << 10;
/// gRPC's default, so that a client in any language works without tuning.
pub const API_MESSAGE_BYTES_MAX: usize = 4 << 20;
const _: () = assert!(API_MESSAGE_BYTES_FULL + API_OPERATION_BYTES_MAX <= API_MESSAGE_BYTES_MAX);
const _: () = assert!(API_MESSAGE_BYTES_FULL + API_EVENT_BYTES_MAX <= API_MESSAGE_BYTES_MAX);
const _: () = assert!(API_MESSAGE_BYTES_FULL + READ_WALLETS_MAX * FIXED <= API_MESSAGE_BYTES_MAX);
const _: () = assert!(api_page_bytes(PAGE_ROWS as usize) <= API_MESSAGE_BYTES_MAX, "the feed");
const _: () = assert!(api_page_bytes(FOUND_ROWS_MAX as usize) <= API_MESSAGE_BYTES_MAX);
const _: () = assert!(PAGE_ROWS_MAX as usize * NAME <= API_MESSAGE_BYTES_MAX, "names");
