//! Refusing the requests that need a leader which is far behind, and only those.
//!
//! The [window](super::window) cannot do that. It would fill with the requests for one overloaded
//! node, such as the leader of a popular wallet, and hold back all the others with them. And the
//! least windows of hundreds of fronts add up to more than that node can work off in time.
//!
//! So each front lets in a share that falls with the square of the leader's delay. Its queue then
//! settles where the share is what it can do. Some always pass, and show when it has caught up.

use meridian_model::{ReadAt, Request, WalletId};
use meridian_time::Span;

use crate::lane::Lane;
use crate::timing;

#[inline]
pub fn sheds(lane: &mut Lane, request: &Request) -> bool {
    lane.links.lags.any_unbearable(lane.now) && lane.profile.sheds && draw(lane, request)
}

#[cold]
fn draw(lane: &mut Lane, request: &Request) -> bool {
    let delay_of = |wallet: WalletId| {
        let leader = lane.routes.leader(lane.config.topology.sharding.group_of(wallet));
        leader.map_or(Span::ZERO, |leader| lane.delay_at(leader))
    };
    let worst = match request {
        Request::Transfer(transfer) => transfer.legs.iter().map(|leg| delay_of(leg.wallet)).max(),
        Request::Balances { wallets, at: ReadAt::Strong | ReadAt::Unblocked } => {
            wallets.iter().copied().map(delay_of).max()
        }
        // Followers serve the past, and the rest is rare or part of something longer.
        _ => None,
    };
    let delay = worst.unwrap_or(Span::ZERO);
    // Both draws fall within what is bearable with the square of that chance.
    let is_shed = (0..2).any(|_| lane.jitter(delay) > timing::DELAY_BEARABLE);
    lane.counters.shed_for_delay += u64::from(is_shed);
    is_shed
}
