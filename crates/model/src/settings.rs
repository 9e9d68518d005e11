//! Choices that every node of a cluster makes alike.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CommitWait {
    /// Until `earliest` has passed the timestamp on this machine and one other.
    #[default]
    TwoClocks,
    /// Longer by the widest interval that a serving node may hold, so that it has passed on all.
    EveryNode,
}

/// How transfers that share a wallet keep out of each other's way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Admission {
    /// One transfer at a time on a wallet, held through commit-wait, as in Spanner.
    Locks,
    /// A transfer waits only when undecided ones determine whether it can be paid.
    #[default]
    Escrow,
}
