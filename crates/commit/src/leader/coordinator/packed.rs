//! Transfers whose only copy at the owner's leader is their Begin record.
//!
//! A plain transfer that can be claimed as it arrives needs nothing more of its content to commit. So its
//! attempt keeps a few numbers, next to those of its batch. Anything else that happens to it, such as a no,
//! a resend or a second request, first *unpacks* it into the [`PendingTransfer`] that it would have been.

use meridian_model::GroupId;
use meridian_protocol::Caller;
use meridian_protocol::ports::{Book, Serial};
use meridian_time::Timestamp;

use super::Leader;
use super::pending::{PendingTransfer, ToKey, TransferKey};
use crate::ledger::{Body, BodyPosition};

/// The transfer that an attempt is for.
#[derive(Clone, Copy)]
pub enum Subject {
    Packed(PackedTransfer),
    Unpacked(TransferKey),
}

/// What a Begin does not say. The fields are as in [`PendingTransfer`].
#[derive(Clone, Copy)]
pub struct PackedTransfer {
    pub caller: Caller,
    pub stamp: Timestamp,
    pub second_clock: Option<GroupId>,
    pub hash: u64,
    pub body: BodyPosition,
}

impl<B: Book> Leader<'_, B> {
    /// Afterwards, a transfer that is under way with this identity has a [`PendingTransfer`].
    #[inline]
    pub(super) fn unpack_by_identity(&mut self, key: impl ToKey) -> TransferKey {
        let key = key.to_key(&self.leadership.coordinator.transfers);
        while let Some(sequence) = self.leadership.coordinator.transfers.find_packed(key.hash) {
            self.unpack(Serial { term: self.leadership.term, sequence });
        }
        key
    }

    /// The attempt must be open.
    #[inline(never)]
    pub(super) fn unpack(&mut self, serial: Serial) -> TransferKey {
        let attempt = self.leadership.coordinator.attempts.get_mut(serial).expect("it is open");
        let PackedTransfer { caller, stamp, second_clock, hash, body } = match attempt.subject {
            Subject::Packed(packed) => packed,
            Subject::Unpacked(key) => return key,
        };
        let mut is_intact = true;
        let read = |body: &Body| (body.transfer(), body.postings());
        let (transfer, postings) = match self.ledger.state.prepared.get(attempt.prepare) {
            Some(prepared) => {
                is_intact = prepared.is_intact();
                read(&prepared.body)
            }
            None => read(&self.leadership.batch.body(body)),
        };
        self.ledger.passes_parity(is_intact);
        let currency = Some(self.ledger.book.account(postings[0].slot).terms.currency);
        let key = transfer.identity.to_key(&self.leadership.coordinator.transfers);
        let mut underway = PendingTransfer::new(key, Some(caller), stamp, transfer, postings);
        (underway.currency, underway.second_clock) = (currency, second_clock);
        underway.may_defer_decline = false;
        attempt.subject = Subject::Unpacked(key);
        self.leadership.coordinator.transfers.remove_packed(hash, serial.sequence);
        self.leadership
            .coordinator
            .transfers
            .insert(self.leadership.coordinator.spare_transfers.boxed(underway));
        key
    }
}
