//! The promises as checks, made once the calm has come and nothing is undecided.
//!
//! `ledger` rebuilds the truth from the owners' decisions and holds every replica's book to it.
//! `replies` then holds each reply to that truth and to true time, and `strong` each strong read to the earlier replies. `outside` has the checker that
//! real runs use give a second opinion, from the replies alone. What must be seen as it happens
//! (readings, P4, a second reply, and replication against each group's `log`) is checked by the world.

mod details;
mod feed;
mod labels;
mod ledger;
mod log;
mod outside;
mod replies;
pub(crate) mod rivals;
mod strong;

use std::fmt;

use serde::Serialize;

use crate::World;
pub(crate) use feed::Consumed;
pub(crate) use ledger::disagreement;
pub(crate) use log::GroupLog;
pub(crate) use outside::second_opinion;

/// What was broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Check {
    /// P1: something that a client was told is not in the ledger.
    Durable,
    /// P2: a timestamp is outside the true times of its request and its reply.
    Ordered,
    /// P3: a read is not the ledger at its timestamp.
    Whole,
    /// P4: a node that was too unsure of the time did not refuse.
    Honest,
    /// P5: two outcomes, an overdraft, a torn transfer, or a baseless decline or error.
    Once,
    /// A healthy clock's interval missed true time.
    Clock,
    /// A request got a second reply, or one of the wrong kind.
    OneReply,
    /// A term had two leaders.
    OneLeader,
    /// Two logs disagree on what came before an entry, or a leader or a commit leaves out a commit.
    OneLog,
    /// A commit is on less than a majority of the configured number of replicas.
    Majority,
    /// A sound copy was destroyed before its group was whole without it.
    Erasure,
    /// A write-off passed over a better copy, or did other than it said.
    WriteOff,
    /// The real store gave another answer than its model, or came back from a crash as it may not.
    Store,
    /// A turn read more history than its budget allows.
    Budget,
    /// The calm did not finish everything.
    Progress,
    /// The engine's own assertion, or the disk's contract.
    Panic,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    pub check: Check,
    pub what: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.check, self.what)
    }
}

pub(crate) type Judgement = Result<(), Violation>;

/// Returns a violation of `$check` unless `$holds`.
macro_rules! require {
    ($holds:expr, $check:ident, $($what:tt)*) => {
        if !$holds {
            return Err(Violation { check: Check::$check, what: format!($($what)*) });
        }
    };
}
pub(crate) use require;

impl World {
    /// Checks the books and every reply so far. The cluster must have settled.
    pub fn judge(&self) -> Judgement {
        self.judge_with(None)
    }

    /// Also checks what a consumer of the feed was sent.
    pub(crate) fn judge_with(&self, consumed: Option<&Consumed>) -> Judgement {
        let ledger = ledger::Ledger::rebuild(self)?;
        replies::check(self, &ledger)?;
        consumed.map_or(Ok(()), |consumed| feed::check(self, &ledger, consumed))
    }

    /// The checks that need no settled cluster: each reply against true time and against earlier ones.
    pub fn judge_timing(&self) -> Judgement {
        replies::check_timing(self)
    }
}
