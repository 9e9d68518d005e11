//! A written-off disk can be the survivor of a later write-off. Its group then *gains* postings that it lacked
//! when it told us what we had lost, and a resend would post those again.
//!
//! Such a disk lacks the loss that wrote it off. So **we log the last loss of each peer that answers us, and
//! reconcile with it again, from our first loss on, if it ever turns up without that one.** It shows its losses as
//! it asks what it has lost itself, and prepares nothing of ours until we have answered.
//!
//! Releases before 0.5.0 logged no such thing. So **after a loss under one of those, every peer that has had a loss
//! of its own *relists* its postings and notes from before that, once.** We are not read-only meanwhile: only
//! transfers with a leg there wait, and answers that deny an identity. `models/returning.pml` has the argument.

use std::collections::BTreeMap;

use meridian_model::GroupId;
use meridian_protocol::ports::Book;
use meridian_protocol::wire::{Listing, LossTerms};

use super::Leader;
use super::lost_legs::Purpose;
use super::shared_listing::first_draws;
use crate::ledger::AgreementRecord;

/// What this tenure has changed of the peers' last losses, ahead of the log.
pub type PeerLosses = BTreeMap<GroupId, Option<u64>>;

impl<B: Book> Leader<'_, B> {
    pub(super) fn loss_terms(&self) -> LossTerms {
        let mut terms = Vec::from_iter(self.ledger.state.agreement.losses.iter().map(|it| it.term));
        terms.dedup();
        terms
    }

    fn last_loss_of(&self, peer: GroupId) -> Option<u64> {
        let logged = self.ledger.state.agreement.peer_losses.get(&peer).copied();
        self.leadership.repair.peer_losses.get(&peer).copied().unwrap_or(logged)
    }

    /// Whether the record that names the peers to relist is still on its way.
    #[inline]
    pub(super) fn has_yet_to_begin_relisting(&self) -> bool {
        let agreement = &self.ledger.state.agreement;
        agreement.repairs.begun.is_none()
            && agreement.first_loss().is_some()
            && self.makes_repairs()
    }

    pub(super) fn must_relist(&self, peer: GroupId) -> bool {
        self.ledger.state.agreement.repairs.unrelisted.contains_key(&peer)
            || peer != self.group() && self.has_yet_to_begin_relisting()
    }

    /// After the last page of postings. The notes also give the peer's history a question that follows our record of it.
    pub(super) fn go_on_relisting(&mut self, peer: GroupId, Listing { round, after, .. }: Listing) {
        match self.last_loss_of(peer) {
            Some(_) => {
                self.begin_shared_list(peer, (after, first_draws(after)), Purpose::Reconciling)
            }
            // It has had no loss, or has just parted, and then a new round makes this void.
            None => self.leadership.log_agreement(AgreementRecord::Reconciled { peer, round }),
        }
    }

    /// Before anything else is logged because of the message that has these `losses`.
    pub(super) fn hear_of_losses(&mut self, peer: GroupId, losses: &[u64], is_answer: bool) {
        if !self.makes_repairs() {
            return;
        }
        let known = self.last_loss_of(peer);
        if known.is_some_and(|it| !losses.contains(&it)) {
            self.leadership.repair.peer_losses.insert(peer, None);
            self.leadership.log_agreement(AgreementRecord::PeerParted { peer });
        } else if let Some(&term) = losses.last().filter(|&&it| is_answer && Some(it) != known) {
            self.leadership.repair.peer_losses.insert(peer, Some(term));
            self.leadership.log_agreement(AgreementRecord::PeerLoss { peer, term });
        }
    }
}
