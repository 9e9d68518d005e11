//! The leader as a participant in other groups' transfers: it [prepares] its legs, votes, and waits for the result.
//! Plain credits go that way together, in [sections].

mod full_wallets;
mod prepares;
mod recall;
pub(super) mod remote_attempts;
mod sections;

use std::collections::{BTreeSet, VecDeque};

use meridian_model::Endpoint;
use meridian_protocol::wire::{AttemptId, LedgerMessage, Stamped};
use meridian_time::Monotonic;

use super::outbox::Outbox;
use super::{Leader, LookupError, RareAfterCommit};
use crate::ledger::PrepareNumber;
use recall::Search;
use remote_attempts::RemoteAttempts;
use sections::RemoteSections;

pub struct Participant {
    sections: RemoteSections,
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
            sections: RemoteSections::default(),
            remote_attempts: RemoteAttempts::new(now, next),
            votes: Outbox::new(LedgerMessage::Votes),
            searches: VecDeque::new(),
            patient: VecDeque::new(),
            awaiting_room: BTreeSet::new(),
            ask_stopped_at: Monotonic::ZERO,
        }
    }

    /// How many remote attempts it has.
    #[inline]
    pub fn len(&self) -> usize {
        self.remote_attempts.len() + self.sections.len()
    }

    pub fn is_busy(&self) -> bool {
        self.len() > 0 || !self.searches.is_empty()
    }

    /// All that wait for a vote.
    pub fn coordinators(&self) -> impl Iterator<Item = Endpoint> {
        self.remote_attempts.coordinators().chain(self.sections.coordinators())
    }

    #[inline]
    pub fn tidy(&mut self) {
        self.remote_attempts.tidy();
        self.sections.tidy();
    }

    /// `needed` is about the most remote attempts that there have lately been.
    pub fn shrink(&mut self, needed: usize) {
        if self.len() == 0 {
            self.remote_attempts.forget_newest();
        }
        self.remote_attempts.shrink(needed);
    }
}
