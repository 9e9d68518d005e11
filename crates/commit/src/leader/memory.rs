//! What stays in memory is read back at every start, so more than a replica has room for would stop its node for good.
//!
//! Each group keeps to its shards' part of the smallest node that should hold it. The leader rejects what would
//! pass that, before it is logged. It never rejects what frees memory, or needs none.

use meridian_model::memory::Footprint;
use meridian_model::{Action, Invalid, Plan};
use meridian_protocol::ports::{Amendments, Book, Config, TallyIndex};
use meridian_protocol::timing;
use meridian_time::Monotonic;

use super::Leader;

/// The least that a step which reserves or amends takes in the log, with its posting.
const STEP_BYTES_MIN: u64 = 22;

#[derive(Clone, Copy)]
pub struct Share {
    /// How many the whole cluster has room for, and this group.
    wallets_max: u64,
    wallets: u64,
    as_of: Monotonic,
}

impl Share {
    fn check(self, fits: bool) -> Result<(), Invalid> {
        fits.then_some(()).ok_or(Invalid::LedgerFull { wallets_max: self.wallets_max })
    }
}

impl<B: Book> Leader<'_, B> {
    /// It goes through all the groups.
    fn present_share(&self) -> Share {
        let (Config { me, topology, limits, .. }, group) =
            (&self.lane.turn.config, self.ledger.group);
        let wanted = topology.placement[group as usize].wanted.iter();
        let peers = wanted.filter_map(|node| Some((*node, *self.lane.peers.wallets_of.get(node)?)));
        let wallets_max = peers
            .fold(topology.wallets_max(me.node, limits.wallets), |least, peer| {
                least.min(topology.wallets_max(peer.0, peer.1))
            });
        let wallets = topology.share_of(group, wallets_max);
        Share { wallets_max, wallets, as_of: self.lane.turn.now }
    }

    fn recent_share(&mut self) -> Share {
        let is_recent = |it: &Share| self.lane.turn.now - it.as_of < timing::LIVENESS_CHECK;
        let share = self.leadership.memory_share.filter(is_recent);
        *self.leadership.memory_share.insert(share.unwrap_or_else(|| self.present_share()))
    }

    /// With the openings that are proposed.
    fn footprint(&self) -> Footprint {
        let mut footprint = self.ledger.book.footprint();
        for wallets in self.leadership.openings.sizes() {
            footprint.wallets += wallets as u64;
            footprint.openings += 1;
        }
        footprint
    }

    pub(super) fn check_memory_for_wallets(&self, new: usize) -> Result<(), Invalid> {
        let (share, mut after) = (self.present_share(), self.footprint());
        after.wallets += new as u64;
        after.openings += 1;
        // Slots have 32 bits.
        share.check(after.allows_wallets(share.wallets.min(u64::from(u32::MAX / 2))))
    }

    /// For an attempt that is about to be logged here. The plan may have other groups' steps too.
    #[inline(never)]
    pub(super) fn check_memory_for(&mut self, plan: &Plan) -> Result<(), Invalid> {
        let (book, mut holds, mut terms) = (&self.ledger.book, 0, 0);
        for step in &plan.steps {
            if step.action.reserved() > 0 {
                let is_ours = self.ledger.sharding.group_of(step.wallet) == self.ledger.group;
                holds += u64::from(is_ours) * TallyIndex::RESERVATION_BYTES;
            } else if matches!(step.action, Action::Amend(_))
                && book.find(step.wallet).map(|it| book.amendments(it))
                    == Some(Amendments::default())
            {
                terms += TallyIndex::TERMS_BYTES;
            }
        }
        if holds + terms == 0 {
            return Ok(());
        }
        let (share, mut after) = (self.recent_share(), self.footprint());
        // Nobody has counted what is under way, so all of it is taken for reservations.
        let under_way = self.unfinished_bytes() as u64 / STEP_BYTES_MIN;
        after.index_bytes += under_way * TallyIndex::RESERVATION_BYTES + holds + terms;
        let allows = if holds > 0 { Footprint::allows_holds } else { Footprint::allows_terms };
        share.check(allows(after, share.wallets))
    }
}
