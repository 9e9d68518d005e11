//! Which leader's window a request counts against, and whether that leader is too far behind.
//!
//! A front with few requests learns little from its own, and the least windows of hundreds of
//! fronts add up to more than a slow leader can work off. So they also heed the delay that its
//! frames tell of, and each lets in a share that falls with the square of it. The leader's queue
//! then comes to rest where the share is what it can do. Only one that is hopelessly behind gets
//! none: each of its Prepares would block the readers of another group's wallet for seconds.

use meridian_model::{GroupId, ReadAt, Request, Transfer, WalletId};
use meridian_protocol::timing;
use meridian_time::{Monotonic, Span};

use super::{Admission, Seat, WindowId};
use crate::lane::Lane;

impl<T> Admission<T> {
    /// Of the groups that a request needs, the one that is likeliest to hold it up: one with no known
    /// leader, or else one that another lane leads. Were it counted against a healthy group too, a dead
    /// one would fill that group's window.
    #[inline(always)]
    pub fn riskiest(
        &mut self,
        lane: &Lane,
        groups: impl Iterator<Item = GroupId>,
        is_read: bool,
    ) -> Option<WindowId> {
        let risk = |group| {
            lane.peers.routes.leader(group).map_or(2, |it| u8::from(it != lane.turn.config.me))
        };
        if self.requests_queued > 0 {
            return self.slowest(lane.turn.now, groups.map(|it| (it, risk(it))), is_read);
        }
        let (mut riskiest, mut most) = (None, 0);
        for group in groups {
            let risk = risk(group);
            if risk >= most {
                (riskiest, most) = (Some(group), risk);
            }
        }
        riskiest.map(|it| WindowId::new(it, is_read))
    }

    /// Of equal risks, the fullest window. All of a slow leader's requests are slow, and only some of a healthy one's.
    #[inline(never)]
    pub(super) fn slowest(
        &mut self,
        now: Monotonic,
        risks: impl Iterator<Item = (GroupId, u8)>,
        is_read: bool,
    ) -> Option<WindowId> {
        let windows = risks.map(|(group, risk)| (WindowId::new(group, is_read), risk));
        windows.max_by_key(|&(window, risk)| (risk, self.fullness(now, window))).map(|it| it.0)
    }

    #[inline]
    pub fn seat_for(&mut self, lane: &Lane, request: &Request) -> Seat {
        let (sharding, is_read) = (lane.turn.config.topology.sharding, !request.writes());
        let window_of = |wallet| WindowId::new(sharding.group_of(wallet), is_read);
        let window = match request {
            Request::Transfer(transfer) => self.riskiest(lane, groups_of(lane, transfer), false),
            Request::Balances {
                wallets,
                at: ReadAt::Strong | ReadAt::Leased | ReadAt::Unblocked,
            }
            | Request::Settled { wallets } => {
                self.riskiest(lane, wallets.iter().map(|&wallet| sharding.group_of(wallet)), true)
            }
            Request::Open { .. } | Request::OpenNamed { .. } => {
                request.first_wallet().map(window_of)
            }
            Request::Lookup(identity) | Request::Find(identity) | Request::Line(identity, _) => {
                Some(window_of(identity.owner))
            }
            // Followers serve the past.
            Request::Balances { .. }
            | Request::Wallets { .. }
            | Request::Scan { .. }
            | Request::Now
            | Request::LocalNow => None,
        };
        // A wide one has been charged its weight by its own limit, and must not hold up its token's ordinary ones.
        let weight = if request.is_bulk() { 1 } else { request.weight() };
        // What needs no leader has the window after the last group's.
        self.seat(window.unwrap_or(WindowId::new(sharding.groups, true)), weight)
    }
}

/// Those that it is known to need before it is planned. Some may come twice.
#[inline]
pub fn groups_of<'a>(
    lane: &Lane,
    transfer: &'a Transfer,
) -> impl Iterator<Item = GroupId> + use<'a> {
    let sharding = lane.turn.config.topology.sharding;
    transfer.named_wallets().map(move |wallet| sharding.group_of(wallet))
}

/// Whether the group has no leader, or one that is hopelessly behind. What waits for it then moves to its window.
#[inline]
pub fn has_stopped(lane: &Lane, group: GroupId) -> bool {
    lane.peers.routes.leader(group).is_none_or(|leader| {
        lane.peers.links.lags.any_unbearable(lane.turn.now)
            && beyond_own_disk(lane, lane.peers.delay_beyond_distance(&lane.turn, leader, group))
                > timing::DELAY_HOPELESS
    })
}

/// Where all disks are slow, a leader is late by a sync however little it is asked.
fn beyond_own_disk(lane: &Lane, delay: Span) -> Span {
    (delay - lane.replication.disk_wait(&lane.turn)).max(Span::ZERO)
}

fn delay_of(lane: &mut Lane, group: GroupId) -> Span {
    lane.peers.check_route(&lane.turn, group);
    let leader = lane.peers.routes.leader(group);
    leader.map_or(Span::ZERO, |it| lane.peers.delay_beyond_distance(&lane.turn, it, group))
}

/// By group: whether its leader was too far behind, and the turn that found that out.
/// One late peer must not make each request dearer just when the lane has a backlog to work off.
pub struct Laggards(Vec<(bool, u64)>);

impl Laggards {
    pub fn new(groups: u32) -> Self {
        Self(vec![(false, u64::MAX); groups as usize])
    }

    /// Otherwise [`are_too_slow`] is false for a request that needs these groups.
    #[inline]
    pub fn include_any(&mut self, lane: &mut Lane, groups: &[GroupId]) -> bool {
        groups.iter().any(|&group| {
            let (known, turn) = (&mut self.0[group as usize], lane.turn.counters.turns);
            if known.1 != turn {
                *known = (delay_of(lane, group) > timing::DELAY_BEARABLE, turn);
            }
            known.0
        })
    }
}

/// `standing` tells whether the request's window is full, and whether its token is light.
#[inline]
pub fn are_too_slow(
    lane: &mut Lane,
    request: &Request,
    standing: impl FnOnce() -> [bool; 2],
) -> bool {
    lane.peers.links.lags.any_unbearable(lane.turn.now) && draw(lane, request, standing())
}

#[cold]
fn draw(lane: &mut Lane, request: &Request, [is_full, is_light]: [bool; 2]) -> bool {
    let sharding = lane.turn.config.topology.sharding;
    let delay_of = |wallet: WalletId| delay_of(lane, sharding.group_of(wallet));
    let worst = match request {
        Request::Transfer(transfer) => transfer.named_wallets().map(delay_of).max(),
        Request::Balances { wallets, at: ReadAt::Strong | ReadAt::Leased | ReadAt::Unblocked }
        | Request::Settled { wallets } => wallets.iter().copied().map(delay_of).max(),
        // Followers serve the past, and the rest is rare or part of something longer.
        _ => None,
    };
    let delay = beyond_own_disk(lane, worst.unwrap_or(Span::ZERO));
    // The heavier tokens are shed until this one is no longer light.
    if is_light {
        return delay > timing::DELAY_HOPELESS;
    }
    // A share alone swings: the delay is old news by the time that it is heard.
    if is_full && delay > timing::DELAY_BEARABLE {
        return true;
    }
    // Both draws fall within what is bearable with the square of that chance.
    delay > timing::DELAY_HOPELESS
        || (0..2).any(|_| lane.turn.jitter(delay) > timing::DELAY_BEARABLE)
}
