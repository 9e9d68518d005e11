//! The leader as the owner of transfers: it takes each from its [request](transfers) to its [commit].

mod attempt;
mod commit;
pub(super) mod packed;
mod pending;
mod transfers;
mod wallet_check;

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::Identity;
use meridian_protocol::ports::{Book, Serial};
use meridian_protocol::wire::{LedgerMessage, Stamped};
use meridian_protocol::{Turn, timing};
use meridian_time::Monotonic;

use super::escrow::RetryAges;
use super::outbox::Outbox;
use super::tables::Spares;
use super::{Leader, Leadership, LookupError, RareAfterCommit};
use crate::ledger::{Ledger, Posting};
use attempt::{Attempts, Prepares};
pub(super) use pending::PendingTransfer;
use pending::Transfers;
use wallet_check::PendingWalletCheck;

pub struct Coordinator {
    next_sequence: u64,
    pub transfers: Transfers,
    spare_transfers: Spares<PendingTransfer>,
    pub attempts: Attempts,
    /// What this turn has for other groups.
    pub prepares: Prepares,
    pub commits: Outbox<Stamped>,
    seniority: RetryAges,
    /// Transfers that will be declined in a moment, and the debit that each cannot pay.
    deferred_declines: Vec<(Identity, Posting)>,
    wallet_checks: BTreeMap<u64, PendingWalletCheck>,
    /// Until then, attempts send their credits only once other groups have claimed their debits.
    careful_until: Monotonic,
    /// Transfers that have lost, and when each is tried again.
    resting: BTreeSet<(Monotonic, Identity)>,
    expire_at: Monotonic,
}

impl Coordinator {
    pub fn new(term: u64, ledger: &Ledger<impl Book>, turn: &Turn) -> Self {
        let logged = ledger.state.next_serial;
        let next_sequence = if logged.term == term { logged.sequence } else { 0 };
        Self {
            next_sequence,
            transfers: Transfers::new(turn.config.seed),
            spare_transfers: Spares::default(),
            attempts: Attempts::new(Serial { term, sequence: next_sequence }),
            prepares: Prepares {
                outbox: Outbox::new(LedgerMessage::Prepares),
                watermark: ledger.watermark(),
            },
            commits: Outbox::new(LedgerMessage::Commits),
            seniority: RetryAges::new(turn.config.seed),
            deferred_declines: vec![],
            wallet_checks: BTreeMap::new(),
            careful_until: Monotonic::ZERO,
            resting: BTreeSet::new(),
            expire_at: turn.now + timing::EXPIRY,
        }
    }

    pub fn is_busy(&self) -> bool {
        self.attempts.len() + self.transfers.len() > 0
    }

    /// `needed` is about the most transfers that there have lately been.
    pub fn shrink(&mut self, needed: usize) {
        self.transfers.shrink(needed);
        self.prepares.outbox.shrink(needed);
        self.commits.shrink(needed);
        self.spare_transfers.shrink(needed);
    }
}
