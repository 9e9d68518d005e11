//! Lets the simulator flip a bit in what a leader keeps of a transfer that is under way.

use meridian_model::{Identity, WalletId};
use meridian_protocol::ports::Book;

use super::Leadership;
use crate::ledger::Ledger;

#[derive(Clone, Copy, Debug)]
pub enum UnderWay {
    /// The first posting of the oldest open Prepare.
    Prepare,
    /// The timestamp of the oldest attempt.
    Attempt,
    /// What is claimed of the wallet.
    Claims(WalletId),
    /// The amounts of a transfer that waits for money.
    Parked(Identity),
}

impl Leadership {
    pub fn flip_bit(&mut self, ledger: &mut Ledger<impl Book>, what: UnderWay) -> Option<()> {
        match what {
            UnderWay::Prepare => ledger.state.prepared.flip_bit()?,
            UnderWay::Attempt if self.coordinator.sections.flip_bit().is_some() => {}
            UnderWay::Attempt => self.coordinator.attempts.iter_mut().next()?.1.flip_bit(),
            UnderWay::Claims(wallet) => self.escrow.flip_bit(ledger.book.find(wallet)?),
            UnderWay::Parked(identity) => {
                self.coordinator.transfers.get_mut(&identity)?.postings[0].change ^= 32
            }
        }
        Some(())
    }
}
