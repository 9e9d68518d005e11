//! A written-off disk can be the survivor of a later write-off. Its group then *gains* postings that it lacked
//! when it told us what we had lost, and a resend would post those again.
//!
//! Such a disk lacks the loss that wrote it off. So **we log the last loss of each peer that answers us, and
//! reconcile with it again, from our first loss on, if it ever turns up without that one.** It shows its losses as
//! it asks what it has lost itself, and prepares nothing of ours until we have answered.
//! `models/returning.pml` has the argument.

use std::collections::BTreeMap;

use meridian_model::GroupId;
use meridian_protocol::ports::{Book, Safeguard};
use meridian_protocol::wire::LossTerms;

use super::Leader;
use crate::ledger::AgreementRecord;

/// What this tenure has changed of the peers' last losses, ahead of the log.
pub type PeerLosses = BTreeMap<GroupId, Option<u64>>;

impl<B: Book> Leader<'_, B> {
    pub(super) fn loss_terms(&self) -> LossTerms {
        let mut terms = Vec::from_iter(self.ledger.state.agreement.losses.iter().map(|it| it.term));
        terms.dedup();
        terms
    }

    /// Before anything else is logged because of the message that has these `losses`.
    pub(super) fn hear_of_losses(&mut self, peer: GroupId, losses: &[u64], is_answer: bool) {
        if !self.lane.turn.keeps(Safeguard::Aftermath) {
            return;
        }
        let logged = self.ledger.state.agreement.peer_losses.get(&peer).copied();
        let known = self.leadership.repair.peer_losses.get(&peer).copied().unwrap_or(logged);
        if known.is_some_and(|it| !losses.contains(&it)) {
            self.leadership.repair.peer_losses.insert(peer, None);
            self.leadership.log_agreement(AgreementRecord::PeerParted { peer });
        } else if let Some(&term) = losses.last().filter(|&&it| is_answer && Some(it) != known) {
            self.leadership.repair.peer_losses.insert(peer, Some(term));
            self.leadership.log_agreement(AgreementRecord::PeerLoss { peer, term });
        }
    }
}
