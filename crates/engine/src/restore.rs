//! Founds a group's replica on a book that is built from another cluster's feed.
//!
//! The result depends only on the events, the time and the new cluster's layout, so each node can build
//! its own replicas and they will agree. The book's last checkpoint stands for the first entries of the log.

use std::sync::Arc;

use meridian_commit::ledger::{Flaw, Ledger, State};
use meridian_model::feed::{Event, Kind};
use meridian_model::{
    Draw, Fingerprint, GroupId, Leg, LostRecord, NodeId, OpenHold, Page, Position, Rows, Scan,
    Terms, Topology, WalletId,
};
use meridian_protocol::ports::{Book, Decision, LogWrite, ReplicaState, Serial};
use meridian_protocol::wire::{Answer, ReplicaId};
use meridian_replication::replica::{Base, FOUNDING};
use meridian_time::Timestamp;

use crate::group::{encode_checkpoint, founding_base};

const UNREADABLE: Flaw = "the new book cannot be read back";

pub struct RestoredGroup<B> {
    ledger: Ledger<B>,
    base: Base,
    /// The wallets of the newest opening's timestamp. They are opened together.
    opening: (Timestamp, Vec<(WalletId, Terms)>),
    /// The legs that the commit at this position never posted.
    missing: Option<(Position, Vec<Leg>)>,
    /// Of those of them that have one.
    names: Vec<meridian_model::NamedWallet>,
    content: Vec<u8>,
    checkpoints: u64,
    saving: Option<Arc<[u8]>>,
}

impl<B: Book> RestoredGroup<B> {
    /// The book is empty.
    pub fn new(topology: &Topology, group: GroupId, book: B) -> Self {
        // Past the founding, so that a replica which loses its book is not taken for a founder that is empty.
        let mut base = founding_base(topology, group);
        base.applied.index += 1;
        let mut ledger = Ledger::new(group, topology.sharding, book, State::default());
        // It judges no payment.
        ledger.book.count_holds_apart(false);
        let (opening, names, content) = Default::default();
        Self { ledger, base, opening, names, missing: None, content, checkpoints: 0, saving: None }
    }

    fn is_ours(&self, wallet: WalletId) -> bool {
        self.ledger.sharding.group_of(wallet) == self.ledger.group
    }

    /// See [`Book::prefetch_wallet`].
    #[inline]
    pub fn prefetch(&self, event: &Event, step: u8) {
        if let Kind::Decided { transfer, .. } = &event.kind {
            for leg in transfer.legs.iter().filter(|leg| self.is_ours(leg.wallet)) {
                self.ledger.book.prefetch_wallet(leg.wallet, step);
            }
        }
    }

    /// Events come in order. What concerns other groups is passed over.
    pub fn apply(&mut self, Event { position, kind, .. }: Event) -> Result<(), Flaw> {
        self.open_below(position.timestamp)?;
        match kind {
            Kind::Opened { terms, mut wallets, mut names } => {
                names.retain(|it| self.is_ours(it.wallet));
                self.names.append(&mut names);
                wallets.retain(|&wallet| self.is_ours(wallet));
                self.opening.0 = position.timestamp;
                self.opening.1.extend(wallets.into_iter().map(|wallet| (wallet, terms)));
                Ok(())
            }
            Kind::Decided { transfer, outcome, .. } => {
                let decision = Decision { transfer, outcome, attempt: Serial::default() };
                let missing =
                    self.missing.take().filter(|it| it.0 == position).map_or(vec![], |it| it.1);
                self.ledger.restore_decision(position, &decision, &missing, &mut self.content)
            }
            Kind::Complete => Ok(()),
        }
    }

    /// For a decline that is dated within the restored history, and has its place in the feed above it.
    /// One whose owner was opened later than that has no wallet to be kept under.
    pub fn apply_late(&mut self, decline: &Event) -> Result<(), Flaw> {
        self.open_below(Timestamp::MAX)?;
        let owner = self.ledger.book.find(decline.position.identity.owner);
        owner.map_or(Ok(()), |_| self.apply(decline.clone()))
    }

    /// For a transfer that a loss of history left half applied, just before its event if it has one.
    pub fn apply_half(
        &mut self,
        position: Position,
        missing: Vec<Leg>,
        unrecorded: &[Leg],
        held: &[(WalletId, OpenHold)],
        drawn: &[Draw],
    ) -> Result<(), Flaw> {
        self.open_below(position.timestamp)?;
        self.missing = Some((position, missing));
        self.ledger.restore_unrecorded(position, unrecorded, held, drawn)
    }

    pub fn apply_lost(&mut self, lost: LostRecord) {
        self.ledger.restore_lost(lost);
    }

    /// A wallet's postings are all above its opening.
    fn open_below(&mut self, timestamp: Timestamp) -> Result<(), Flaw> {
        if self.opening.1.is_empty() || self.opening.0 >= timestamp {
            return Ok(());
        }
        self.ledger.restore_openings(self.opening.0, std::mem::take(&mut self.opening.1))?;
        self.ledger.add_names(self.opening.0, &std::mem::take(&mut self.names))
    }

    /// As an audit would give it. All events up to `at` have been applied.
    pub fn fingerprint(&mut self, at: Timestamp) -> Result<Fingerprint, Flaw> {
        self.open_below(Timestamp::MAX)?;
        let (mut sum, mut rest) = (Fingerprint::default(), Some(Scan::Totals { from: 0 }));
        while let Some(scan) = rest {
            let Ok(Answer::Page(page)) = self.ledger.scan(scan, at, u32::MAX) else {
                return Err(UNREADABLE);
            };
            let Page { rows: Rows::Totals(totals), next } = *page else { return Err(UNREADABLE) };
            sum += totals.iter().map(|total| total.fingerprint).sum();
            rest = next;
        }
        Ok(sum)
    }

    /// Whether the last checkpoint is durable. No other may begin until it is.
    pub fn is_saved(&self) -> Result<bool, Flaw> {
        self.ledger
            .book
            .damage()
            .map_or(Ok(self.ledger.book.saved() == self.saving), |_| Err(UNREADABLE))
    }

    /// Only frees memory: no replica is founded on it.
    pub fn checkpoint(&mut self) {
        self.checkpoints += 1;
        self.save(self.checkpoints.to_le_bytes().into());
    }

    /// All events up to `at` have been applied, and the group will stamp only above it.
    pub fn last_checkpoint(&mut self, at: Timestamp, builder: NodeId) -> Result<(), Flaw> {
        self.open_below(Timestamp::MAX)?;
        self.ledger.state.closed = at;
        self.save(encode_checkpoint(&self.base, &self.ledger.state, &[builder]));
        Ok(())
    }

    fn save(&mut self, state: Arc<[u8]>) {
        self.ledger.book.checkpoint(self.saving.insert(state).clone());
    }

    pub fn book(&self) -> &B {
        &self.ledger.book
    }

    /// Checks the saved book, or a copy of it. Returns the write that makes it a replica on `node`.
    pub fn found(&self, book: &B, node: NodeId) -> Result<(GroupId, LogWrite), Flaw> {
        self.ledger.state.check_whole(book)?;
        let (replica, applied) = (ReplicaId::new(FOUNDING.index, node).0, self.base.applied);
        let state = ReplicaState {
            replica,
            term: applied.term,
            commit: applied.index,
            ..Default::default()
        };
        Ok((self.ledger.group, LogWrite::State(state)))
    }
}
