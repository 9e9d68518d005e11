//! A *seal* is a signed hash tree over the outcomes of one period, chained to the seal before it. A *receipt* proves
//! from seals that an identity has a certain outcome, or that it has none. This crate's README has both formats.
//!
//! The leaves are sorted by the hash of their identity, so two neighbours prove that nothing lies between them.
//! Seals are made from the feed, by a process that has the key. The nodes know nothing of them.

mod encoding;
mod folder;
mod keys;
mod outcome;
mod outcomes_file;
mod receipt;
mod seal;
mod sealer;
mod sort;
#[cfg(test)]
mod tests;
mod tree;
mod verifier;

pub use folder::Folder;
pub use keys::{PublicKey, SigningKey};
pub use receipt::{Proved, Receipt};
pub use seal::Statement;
pub use sealer::{Ledger, Request, Sealed, seal};
pub use tree::Hash;
pub use verifier::Verifier;
