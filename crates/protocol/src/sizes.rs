//! Every limit on what goes into a log entry or a frame, and why each fits inside the next.
//!
//! A frame that is too long can never be delivered, and an entry that no frame can carry stops its
//! group for good. So no size is left to the load: a leader cuts its records into entries, and a
//! lane cuts its messages into frames. The compiler checks the sums.

use meridian_model::{
    LEGS_MAX, Leg, MEMO_BYTES_MAX, NAMES_MAX, OPEN_WALLETS_MAX, PAGE_ROWS_MAX, READ_WALLETS_MAX,
    REFERENCE_BYTES_MAX, TOTALS_ROWS_MAX, WalletState,
};

/// More than the fixed fields of any record, row or message take.
const FIXED: usize = 256;
/// A number of 64 bits, packed at its worst.
const NUMBER: usize = 10;

/// The most that [`Limits::requests`](crate::ports::Limits::requests) may be.
pub const REQUESTS_MAX: usize = 32_768;
/// A leader takes no remote attempt once it has four times its lane's requests under way.
pub const OPEN_PREPARES_MAX: usize = 4 * REQUESTS_MAX;

/// What an operation adds to each leg: the leg as it was asked for, and its step.
const OPERATION_LEG: usize = 4 * NUMBER;
/// The legs, and beside them the group's own postings.
const TRANSFER_BYTES_MAX: usize = FIXED + MEMO_BYTES_MAX + LEGS_MAX * (4 * NUMBER + OPERATION_LEG);
/// A Ride names each open Prepare at most once.
const RIDE_BYTES_MAX: usize = FIXED + OPEN_PREPARES_MAX * size_of::<u64>();
/// Of the records that must share an entry: a Prepare and its Ride, or an Abort and its verdict.
const RECORDS_BYTES_MAX: usize = TRANSFER_BYTES_MAX + RIDE_BYTES_MAX;
const _: () = assert!(FIXED + OPEN_WALLETS_MAX * NUMBER <= RECORDS_BYTES_MAX);
const _: () = assert!(FIXED + NAMES_MAX * FIXED <= RECORDS_BYTES_MAX);

/// An entry this long takes no more records, and is proposed without waiting for the end of the turn.
pub const ENTRY_BYTES_FULL: usize = 256 << 10;
pub const ENTRY_BYTES_MAX: usize = ENTRY_BYTES_FULL + RECORDS_BYTES_MAX;

/// A leader starts no transfer while its open Prepares and the entries that it has yet to apply
/// take this much, and takes no remote attempt at twice this. That bounds what a burst puts on the links,
/// and the Prepares that a checkpoint carries.
pub const UNFINISHED_BYTES_MAX: usize = 16 << 20;

/// Raft puts entries in one append up to this size, but always at least one.
pub const APPEND_BYTES: usize = 256 << 10;
/// Raft counts 4 bytes or more for an entry besides its data, and a frame spends 21.
const APPEND_BYTES_MAX: usize = FIXED + 6 * APPEND_BYTES + ENTRY_BYTES_MAX;

/// A page of the journal has ended by the transfer that brings its legs to this many.
const PAGE_LEGS_FULL: usize = 8 * PAGE_ROWS_MAX as usize;
const _: () = assert!(meridian_model::limits::journal_rows(8) > 1);
/// A longer memo counts as more rows, and so does each name. The last row may be an opening of the most names.
const PAGE_BYTES_MAX: usize = PAGE_ROWS_MAX as usize * (FIXED + REFERENCE_BYTES_MAX + 1)
    + OPEN_WALLETS_MAX * FIXED
    + (PAGE_LEGS_FULL + LEGS_MAX) * (size_of::<Leg>() + OPERATION_LEG);

/// A transfer with more legs is in no section.
pub const SECTION_LEGS_MAX: usize = 64;
/// Each leg may be in its row's content and among its postings.
const SECTION_BYTES_MAX: usize = meridian_model::section::SECTION_ROWS_MAX
    * (FIXED + MEMO_BYTES_MAX + SECTION_LEGS_MAX * 4 * NUMBER);
const _: () = assert!(SECTION_BYTES_MAX <= RECORDS_BYTES_MAX);

/// The most Prepares in one message.
pub const BATCH_ROWS_MAX: usize = 64;

const MESSAGE_BYTES_MAX: usize = 6 << 20;
/// A row has its legs, and may have a step of a plan for each, and then the whole operation.
const ROW_BYTES_MAX: usize =
    2 * FIXED + MEMO_BYTES_MAX + LEGS_MAX * (4 * NUMBER + size_of::<Leg>() + OPERATION_LEG);
const _: () = assert!(BATCH_ROWS_MAX * ROW_BYTES_MAX <= MESSAGE_BYTES_MAX);
const _: () = assert!(2 * SECTION_BYTES_MAX <= MESSAGE_BYTES_MAX, "as credits");
const _: () = assert!(APPEND_BYTES_MAX <= MESSAGE_BYTES_MAX);
const _: () = assert!(PAGE_BYTES_MAX <= MESSAGE_BYTES_MAX);
const _: () = assert!(TOTALS_ROWS_MAX as usize * FIXED <= MESSAGE_BYTES_MAX);
const _: () = assert!(FIXED + READ_WALLETS_MAX * WalletState::WORDS * NUMBER <= MESSAGE_BYTES_MAX);

/// A frame this long takes no more messages.
pub const FRAME_BYTES_FULL: usize = 1 << 20;
/// No [`Effect::Send`](crate::ports::Effect::Send) is longer, and a driver must carry any that is not.
pub const FRAME_BYTES_MAX: usize = 8 << 20;
const _: () = assert!(FRAME_BYTES_FULL + MESSAGE_BYTES_MAX <= FRAME_BYTES_MAX);
