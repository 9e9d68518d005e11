//! Commit: the [`ledger`] that every replica of a group runs, and what its [`leader`] does to decide
//! transfers and serve reads. It takes committed entries and proposes new ones, and knows nothing of Raft.

pub mod leader;
pub mod ledger;
mod money;
mod parity;

use meridian_links::Peers;
use meridian_model::{Endpoint, GroupId};
use meridian_ordering::TimeOrder;
use meridian_protocol::wire::{Message, Query, TransferBatch};
use meridian_protocol::{Caller, Turn};
use meridian_time::{Span, Timestamp};

/// The parts of its lane that a leader may use.
pub struct Context<'a> {
    pub turn: &'a mut Turn,
    pub peers: &'a mut Peers,
    pub order: &'a TimeOrder,
    /// What the lane's books have yet to save.
    pub unsaved_bytes: u64,
    /// The memory that this takes.
    pub history_bytes: u64,
    /// How long the lane's oldest write has waited for the disk.
    pub disk_wait: Span,
    /// Where a page goes once the safe time has reached it.
    pub safe_scans: &'a mut Vec<(Caller, GroupId, Timestamp, Query)>,
}

impl Context<'_> {
    /// The row comes again as a message of its own, which may wait for the disk or go to another leader.
    #[inline(never)]
    pub fn ask_singly(
        &mut self,
        from: Endpoint,
        group: GroupId,
        batch: &TransferBatch,
        row: usize,
    ) {
        let message = batch.ask(row).map(|message| Message::Ledger { group, message });
        match message.filter(|it| it.fits(self.turn.config.topology.sharding)) {
            Some(message) => self.peers.inbox.push((from, message)),
            None => self.turn.counters.frames_malformed += 1,
        }
    }

    pub fn ask_all_singly(&mut self, from: Endpoint, group: GroupId, batch: &TransferBatch) {
        (0..batch.rows.len()).for_each(|row| self.ask_singly(from, group, batch, row));
    }
}
