//! Sorts a stream's items into piles, each of which goes to one lane as one submission.

use std::time::Duration;

use meridian_api::Items;
use meridian_cluster::Role;
use meridian_model::limits::{Metered, SMALL_READ_WALLETS, SUBMISSION_WEIGHT};
use meridian_model::{
    Conditions, Invalid, LEGS_MAX, Refusal, Reply, Request, SmallRequest, WalletId,
};
use meridian_time::Span;

use super::exchange::Retagged;
use super::meters::Caller;
use super::pile::{Pile, SmallPile};
use super::visibility::Fact;
use crate::lane::Outlet;

/// What the requests of a pile have in common, besides their lane.
#[derive(Clone, Copy)]
struct Sort {
    limit: Option<Metered>,
    /// They are among the [`Retagged`].
    is_retagged: bool,
}

impl Sort {
    fn number(self) -> usize {
        2 * self.limit.map_or(0, |kind| 1 + kind as usize) + usize::from(self.is_retagged)
    }

    fn all() -> impl Iterator<Item = Self> {
        let limits = [None].into_iter().chain(Metered::ALL.map(Some));
        limits.flat_map(|limit| [false, true].map(|is_retagged| Self { limit, is_retagged }))
    }
}

/// What holds for all the items that are dealt together.
pub struct Deal<'a> {
    pub caller: &'a Caller,
    pub outlet: &'a Outlet,
    pub retagged: &'a mut Option<Box<Retagged>>,
    /// How many are transfers, reads and operations.
    pub counts: [usize; 3],
    /// How long the newest of them lay in sockets.
    pub transit: Span,
    /// If set, it is the answer to every valid one.
    pub refusal: Option<Refusal>,
}

pub struct Dealer<'a, L, K> {
    deal: Deal<'a>,
    lane_for: L,
    kind_of: K,
    /// An auditor's small reads count against a limit, so they are sorted like the rest.
    takes_small: bool,
    /// By lane.
    small: Vec<SmallPile>,
    /// By sort and then by lane. Most deals have none.
    piles: Vec<Pile>,
    /// By how many milliseconds the batch that is being dealt is older than the newest.
    pub older: u32,
    failed: Vec<(u64, Reply)>,
    refused: Duration,
}

impl<'a> Deal<'a> {
    pub fn dealer(
        self,
    ) -> Dealer<'a, impl Fn(Option<WalletId>) -> usize, impl FnMut(&Request) -> Option<Metered>>
    {
        let (caller, lanes) = (self.caller, &self.caller.meters.lanes);
        Dealer {
            lane_for: lanes.dealer(),
            kind_of: caller.sorter(),
            takes_small: self.refusal.is_none() && caller.role != Role::Auditor,
            small: (0..lanes.count()).map(|_| SmallPile::default()).collect(),
            piles: vec![],
            older: 0,
            failed: vec![],
            refused: Duration::ZERO,
            deal: self,
        }
    }
}

impl<L: Fn(Option<WalletId>) -> usize, K: FnMut(&Request) -> Option<Metered>> Items
    for Dealer<'_, L, K>
{
    #[inline(always)]
    fn small(&mut self, tag: u64, request: SmallRequest, conditions: Conditions) {
        let permit = &self.deal.caller.permit;
        let sees_all = permit.may_see(Fact::Cluster);
        let is_permitted = match request {
            SmallRequest::Read(_) => sees_all,
            SmallRequest::Transfer(transfer) => {
                permit.check_plain(transfer).is_ok()
                    && (sees_all || !permit.has_several_suspects(transfer.legs.iter().copied()))
            }
        };
        if !self.takes_small || !is_permitted {
            return self.other(tag, Ok(request.into()), conditions);
        }
        let (lane, conditions) =
            ((self.lane_for)(Some(request.lane_wallet())), self.aged(conditions));
        if self.small[lane].is_empty() {
            self.begin_small(lane);
        }
        let pile = &mut self.small[lane];
        pile.push(tag, request, conditions);
        if pile.weight() >= SUBMISSION_WEIGHT {
            self.submit_small(lane);
        }
    }

    #[inline(never)]
    fn other(&mut self, mut tag: u64, request: Result<Request, Invalid>, conditions: Conditions) {
        let permit = &self.deal.caller.permit;
        let request = match (
            request.and_then(|it| permit.check_request(&it).map(|()| it)),
            self.deal.refusal,
        ) {
            (Err(invalid), _) => return self.failed.push((tag, Reply::Failed(invalid.into()))),
            (_, Some(refusal)) => return self.failed.push((tag, Reply::Failed(refusal.into()))),
            (Ok(request), None) => request,
        };
        let limit = (self.kind_of)(&request);
        let is_retagged = match &request {
            Request::Balances { wallets, .. } => wallets.len() > SMALL_READ_WALLETS,
            Request::Transfer(transfer) => permit.must_keep(transfer),
            _ => false,
        };
        if is_retagged {
            tag = self.deal.retagged.get_or_insert_with(Retagged::new).add(tag, &request);
        }
        let sort = Sort { limit, is_retagged };
        let (lane, conditions) = ((self.lane_for)(request.first_wallet()), self.aged(conditions));
        let (at, share) =
            (sort.number() * self.small.len() + lane, self.share(self.deal.counts[2]));
        if at >= self.piles.len() {
            self.piles.resize_with(at + 1, Pile::default);
        }
        let pile = &mut self.piles[at];
        if pile.is_empty() && !is_retagged {
            pile.reserve(share);
        }
        pile.push(tag, request, conditions);
        // The widest transfers go one by one, so that ordinary ones can pass between them.
        let is_wide = limit == Some(Metered::WideTransfer);
        if pile.weight >= if is_wide { LEGS_MAX / 8 } else { SUBMISSION_WEIGHT } {
            self.submit(sort, lane);
        }
    }
}

impl<L, K> Dealer<'_, L, K> {
    #[inline(always)]
    fn aged(&self, Conditions { millis_left, seen }: Conditions) -> Conditions {
        Conditions {
            millis_left: millis_left.saturating_sub(self.older).max(millis_left.min(1)),
            seen,
        }
    }

    /// A little more than one lane's.
    fn share(&self, count: usize) -> usize {
        (count / self.small.len() * 5 / 4 + count.min(4)).min(SUBMISSION_WEIGHT)
    }

    #[inline(never)]
    fn begin_small(&mut self, lane: usize) {
        let [transfers, reads, _] = self.deal.counts.map(|it| self.share(it));
        self.small[lane].reserve(transfers, reads);
    }

    #[inline(never)]
    fn submit_small(&mut self, lane: usize) {
        let (pile, Deal { caller, outlet, transit, .. }) =
            (std::mem::take(&mut self.small[lane]), &self.deal);
        if !pile.is_empty() {
            let submission = pile.into_submission(outlet, caller.permit.id);
            caller.meters.lanes.submit(lane, submission.after(*transit));
        }
    }

    fn submit(&mut self, sort: Sort, lane: usize) {
        let pile = self.piles.get_mut(sort.number() * self.small.len() + lane).map(std::mem::take);
        let Some(pile) = pile.filter(|it| !it.is_empty()) else { return };
        let Deal { caller, outlet, retagged, transit, .. } = &self.deal;
        let outlet =
            retagged.as_ref().filter(|_| sort.is_retagged).map_or(*outlet, |it| it.outlet());
        let submission = pile.into_submission(outlet, caller.permit.id).after(*transit);
        match sort.limit {
            None => caller.meters.lanes.submit(lane, submission),
            Some(kind) => self.refused += caller.submit(kind, lane, submission),
        }
    }

    /// Submits the rest. Returns the items that have failed, and how long those that a limit refused would have taken.
    pub fn finish(mut self) -> (Vec<(u64, Reply)>, Duration) {
        let lanes = 0..self.small.len();
        lanes.clone().for_each(|lane| self.submit_small(lane));
        for sort in Sort::all().take(self.piles.len().div_ceil(lanes.len())) {
            lanes.clone().for_each(|lane| self.submit(sort, lane));
        }
        (self.failed, self.refused)
    }
}
