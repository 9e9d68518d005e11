//! The ledger's vocabulary, shared by nodes, clients and the simulator. It holds no behaviour
//! beyond checking its own invariants and spelling itself.

pub mod columns;
mod currency;
mod details;
pub mod feed;
mod few;
pub mod find;
mod fingerprint;
mod format;
pub mod limits;
mod lost;
mod memo;
pub mod memory;
mod names;
mod operation;
pub mod packing;
mod plan;
mod prefetch;
mod quorums;
mod replies;
mod request;
pub mod section;
mod settings;
pub mod sizes;
mod small;
mod topology;
mod transfer;
mod wallet_limits;
mod write_off;

pub use currency::Currency;
pub use details::*;
pub use few::Few;
pub use fingerprint::Fingerprint;
pub use format::*;
pub use lost::LostRecord;
pub use memo::*;
pub use names::*;
pub use operation::*;
pub use plan::*;
pub use prefetch::{
    fetch_all, fetch_each, fill_vacant, prefetch, prefetch_all, prefetch_beyond, prefetch_end,
    prefetch_together, prefetch_whole,
};
pub use quorums::Quorums;
pub use replies::{Replies, UsualReply};
pub use request::*;
pub use settings::*;
pub use small::*;
pub use topology::*;
pub use transfer::*;
pub use wallet_limits::*;
pub use write_off::*;
