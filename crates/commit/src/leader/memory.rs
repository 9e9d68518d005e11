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
use crate::ledger::PrepareNumber;

/// What Prepares will add to the memory if they commit. Those that have ended are taken out only when it matters.
#[derive(Default)]
pub struct Promised {
    by_prepare: Vec<(PrepareNumber, u64)>,
    bytes: u64,
    /// How many the last recount left, and how many batches were applied by then.
    recounted: (usize, u64),
}

impl Promised {
    fn add(&mut self, prepare: PrepareNumber, bytes: u64) {
        self.by_prepare.push((prepare, bytes));
        self.bytes += bytes;
    }

    /// For an attempt that had the memory, but was not logged.
    fn take_back(&mut self, prepare: PrepareNumber) {
        self.bytes -= self.by_prepare.pop_if(|it| it.0 == prepare).map_or(0, |it| it.1);
    }
}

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
        // Slots have 32 bits.
        share.check(after.allows_wallets(share.wallets.min(u64::from(u32::MAX / 2))))
    }

    /// The bytes of its holds, and of its terms. The plan may have other groups' steps too.
    fn memory_for(&self, plan: &Plan) -> (u64, u64) {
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
        (holds, terms)
    }

    pub(super) fn inherit_memory_for(&mut self, prepare: PrepareNumber, plan: &Plan) {
        let (holds, terms) = self.memory_for(plan);
        self.leadership.promised.add(prepare, holds + terms);
    }

    fn recount_promised(&mut self) {
        let (leadership, open) = (&mut *self.leadership, &self.ledger.state.prepared);
        let promised = &mut leadership.promised;
        if promised.recounted.1 != leadership.batches_applied {
            promised
                .by_prepare
                .retain(|it| it.0 >= open.next_number() || open.find(it.0).is_some());
            promised.bytes = promised.by_prepare.iter().map(|it| it.1).sum();
            promised.recounted = (promised.by_prepare.len(), leadership.batches_applied);
        }
    }

    /// For an attempt that is about to be logged here, as the next Prepare.
    #[inline(never)]
    pub(super) fn check_memory_for(&mut self, plan: &Plan) -> Result<(), Invalid> {
        let (holds, terms) = self.memory_for(plan);
        if holds + terms == 0 {
            return Ok(());
        }
        let (share, now) = (self.recent_share(), self.footprint());
        let allows = if holds > 0 { Footprint::allows_holds } else { Footprint::allows_terms };
        let fits = |promised: &Promised| {
            let index_bytes = now.index_bytes + promised.bytes + holds + terms;
            allows(Footprint { index_bytes, ..now }, share.wallets)
        };
        let (prepare, promised) = (self.leadership.next_prepare, &mut self.leadership.promised);
        promised.take_back(prepare);
        if !fits(promised) || promised.by_prepare.len() > 2 * promised.recounted.0 {
            self.recount_promised();
        }
        share.check(fits(&self.leadership.promised))?;
        self.leadership.promised.add(prepare, holds + terms);
        Ok(())
    }
}
