//! The leader's part in finding out what its group or another has lost, and in making that good.
//!
//! Groups [compare sums](agreement), sooner [after a restart](restart_check). One that has lost entries [reconciles](reconcile).

pub(super) mod agreement;
mod histories;
pub(super) mod listing;
mod lost_legs;
mod lost_votes;
mod marked;
mod reconcile;
mod recount;
mod repairs;
pub(super) mod restart_check;
mod rollback_check;
mod shared_listing;

use meridian_protocol::ports::Book;
use meridian_protocol::terms::may_have_gone_back;
use meridian_time::Timestamp;

use super::{Leader, Leadership, RareAfterCommit};
use crate::ledger::Record;
use agreement::SumChecks;
use histories::PeerLosses;
use listing::Listings;
use marked::MarkedRequests;
use reconcile::Lists;
use recount::Recounts;
use repairs::Repairing;
use restart_check::RestartChecks;
use rollback_check::RollbackChecks;
use shared_listing::SharedListings;

pub struct Repair {
    /// See [`Restart::unskipped_term`](super::Restart::unskipped_term).
    unskipped_term: u64,
    /// The highest term that another group knows ours by.
    term_heard_of: u64,
    comparisons: SumChecks,
    restart_checks: RestartChecks,
    rollback_checks: RollbackChecks,
    lists: Lists,
    listings: Listings,
    shared_listings: SharedListings,
    marked: MarkedRequests,
    repairing: Repairing,
    recounts: Recounts,
    peer_losses: PeerLosses,
}

impl Repair {
    pub fn new(term: u64) -> Self {
        Self {
            unskipped_term: term,
            term_heard_of: term,
            comparisons: SumChecks::default(),
            restart_checks: RestartChecks::default(),
            rollback_checks: RollbackChecks::new(),
            lists: Lists::default(),
            listings: Listings::new(),
            shared_listings: SharedListings::new(),
            marked: MarkedRequests::new(),
            repairing: Repairing::default(),
            recounts: Recounts::default(),
            peer_losses: PeerLosses::new(),
        }
    }
}

impl<B: Book> Leader<'_, B> {
    /// A leader that has merely been deposed commits nothing more. If we still do, that term was of a history
    /// which a write-off has given up, and other groups will ignore our attempts until we are above it.
    #[cold]
    pub(crate) fn hear_of_term(&mut self, term: u64) {
        if term > self.leadership.repair.term_heard_of
            && may_have_gone_back(self.leadership.term, term)
        {
            self.leadership.repair.term_heard_of = term;
            self.leadership
                .log_then(&Record::Close(Timestamp::ZERO), RareAfterCommit::Outdated(term));
        }
    }
}
