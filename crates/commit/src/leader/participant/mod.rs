//! The leader as a participant in other groups' transfers: it [prepares] its legs, votes, and waits for the result.

mod full_wallets;
mod prepares;
mod recall;
pub(super) mod remote_attempts;

use std::collections::{BTreeSet, VecDeque};

use meridian_protocol::wire::{AttemptId, LedgerMessage, Stamped};
use meridian_time::Monotonic;

use super::outbox::Outbox;
use super::{Leader, LookupError, RareAfterCommit};
use crate::ledger::PrepareNumber;
use recall::Search;
use remote_attempts::RemoteAttempts;

pub struct Participant {
    pub remote_attempts: RemoteAttempts,
    /// What this turn has for other groups.
    pub votes: Outbox<Stamped>,
    searches: VecDeque<Search>,
    /// The careful remote attempts that were parked, when each is next held to wait-die, and how many times
    /// it will be let off.
    patient: VecDeque<(Monotonic, AttemptId, u8)>,
    /// See [`full_wallets`]. Some may have ended since.
    pub awaiting_room: BTreeSet<AttemptId>,
    pub ask_stopped_at: Monotonic,
}

impl Participant {
    /// `next` is the number of the tenure's first Prepare.
    pub fn new(now: Monotonic, next: PrepareNumber) -> Self {
        Self {
            remote_attempts: RemoteAttempts::new(now, next),
            votes: Outbox::new(LedgerMessage::Votes),
            searches: VecDeque::new(),
            patient: VecDeque::new(),
            awaiting_room: BTreeSet::new(),
            ask_stopped_at: Monotonic::ZERO,
        }
    }

    pub fn is_busy(&self) -> bool {
        self.remote_attempts.len() > 0 || !self.searches.is_empty()
    }
}
