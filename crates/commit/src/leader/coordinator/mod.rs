//! The leader as the owner of transfers: it takes each from its [request](transfers) to its [commit].
//! Plain ones go that way together, from their [intake] into [sections].

mod attempt;
mod commit;
mod intake;
mod packed;
mod pending;
mod sections;
mod short_rows;
mod transfers;
mod wallet_check;

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::{Endpoint, Identity, prefetch_whole};
use meridian_protocol::ports::{Book, Serial};
use meridian_protocol::wire::{LedgerMessage, Stamped};
use meridian_protocol::{Turn, timing};
use meridian_time::Monotonic;

use super::escrow::RetryAges;
use super::outbox::Outbox;
use super::tables::Spares;
use super::{Leader, Leadership, LookupError, RareAfterCommit};
use crate::ledger::{Ledger, Posting, PrepareNumber};
use attempt::{Attempts, Prepares};
use intake::Intake;
pub(super) use pending::PendingTransfer;
use pending::Transfers;
use sections::OwnSections;
use short_rows::ShortRows;
use wallet_check::PendingWalletCheck;

pub struct Coordinator {
    next_sequence: u64,
    pub intake: Intake,
    pub sections: OwnSections,
    pub short_rows: ShortRows,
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
            intake: Intake::default(),
            sections: OwnSections::default(),
            short_rows: ShortRows::default(),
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
        self.attempts.len() + self.transfers.len() + self.short_rows.len() > 0
    }

    /// All that wait for an answer.
    pub fn fronts(&self) -> impl Iterator<Item = Endpoint> {
        let untaken = self.intake.batches.iter().map(|it| it.0);
        untaken
            .chain(self.sections.fronts())
            .chain(self.short_rows.fronts())
            .chain(self.transfers.fronts())
    }

    /// For an attempt that is kept singly. From the second step on, it returns the attempt's Prepare.
    #[inline]
    pub fn prefetch_attempt(&self, serial: Serial, step: u8) -> Option<PrepareNumber> {
        if step == 0 {
            self.attempts.prefetch(serial);
            return None;
        }
        let attempt = self.attempts.get(serial)?;
        if step == 2 {
            self.transfers.get(attempt.transfer).inspect(|&it| prefetch_whole(it));
        }
        Some(attempt.prepare)
    }

    #[inline]
    pub fn tidy(&mut self) {
        self.attempts.tidy();
        self.sections.tidy();
        self.transfers.packed.tidy();
    }

    /// `needed` is about the most transfers that there have lately been.
    pub fn shrink(&mut self, needed: usize) {
        self.transfers.shrink(needed);
        self.prepares.outbox.shrink(needed);
        self.commits.shrink(needed);
        self.spare_transfers.shrink(needed);
    }
}
