//! The public API on the wire. The definition is in `proto/meridian/v1/`.
//!
//! Nodes and clients both speak `meridian-model`; this crate holds the only translation, as `From`
//! and `TryFrom` on the types of [`pb`]. Everything decoded here comes from the network, so a bad
//! message is an error and never a panic.

mod batch;
mod calls;
mod codec;
mod columns;
mod cursor;
mod details;
mod failure;
mod feed;
mod health;
mod labels;
mod long;
mod operations;
mod spacing;
mod spares;
mod token;
mod transit;

pub use batch::{AnswersBuilder, Items};
pub use calls::check_unit;
#[doc(hidden)]
pub use codec::Codec;
pub use cursor::{Cursor, Cursors, RowCursors};
pub use failure::{BadRequest, Malformed, failure_of, status_of, status_saying};
pub use long::{Lines, Period, journal_parts, last_audit_parts, statement_part};
use meridian_model::sizes::API_MESSAGE_BYTES_FULL as MESSAGE_BYTES_FULL;
pub use meridian_model::sizes::API_MESSAGE_BYTES_MAX as MESSAGE_BYTES_MAX;
pub use operations::recorded;
pub use spacing::Spacing;
pub use token::{Bearer, token_of};
pub use transit::Transit;

/// The generated messages, clients and servers.
#[allow(clippy::large_enum_variant)]
pub mod pb {
    tonic::include_proto!("meridian.v1");
}

/// An encoded `FileDescriptorSet`, for gRPC reflection.
pub const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// Among the headers of every response from a node whose [`pb::Answers::sick`] is set.
pub const SICK_HEADER: &str = "meridian-sick";
/// With the denial of a token that has ended, if it offers a cluster file: the last epoch that the node has saved.
pub const EPOCH_HEADER: &str = "meridian-epoch";

/// The operations in one batch, and their legs. They decode to many times their size.
pub const BATCH_OPERATIONS_MAX: usize = 4_096;
const BATCH_OPERATION_LEGS_MAX: usize = 16_384;
const BATCH_LABELS_MAX: usize = 65_536;

/// The wallets that one `OpenWallets` call may name, which bounds its memory and its duration.
pub const OPEN_WALLETS_PER_CALL_MAX: usize = 1 << 20;
