//! Which timestamp a stale read gets: a recent one if that can be served, or else the oldest allowed.
//!
//! Say a read may be 30 s old. It is made 200 ms in the past, which a nearby replica has usually
//! reached. If a group that it needs has no leader or does not answer, it moves back by the whole 30 s.
//! If a wallet was opened since, it moves up to that opening, which the group that is down can still serve.
//! If the wallet is not known at all, it moves up to the present, so "does not exist" is never old news.

use meridian_model::{Invalid, ReadAt, Request};
use meridian_time::{Span, Timestamp};

use super::calls::{Call, Stage};
use crate::lane::Lane;

/// How far a healthy replica is behind at most, as a rule.
fn lag(lane: &Lane) -> Span {
    lane.turn.profile.silence
}

/// The first timestamp to try, for a read that may be `age` older than `stamp`.
pub fn first(lane: &Lane, call: &mut Call, stamp: Timestamp, age: Span) -> Timestamp {
    let sharding = lane.turn.config.topology.sharding;
    let is_leaderless = |group| lane.peers.routes.leader(group).is_none();
    call.has_moved_back = age > lag(lane)
        && match &call.request {
            Request::Balances { wallets, .. } if !wallets.is_empty() => {
                wallets.iter().map(|&wallet| sharding.group_of(wallet)).any(is_leaderless)
            }
            _ => (0..sharding.groups).any(is_leaderless),
        };
    stamp - if call.has_moved_back { age } else { age.clamp(Span::ZERO, lag(lane)) }
}

/// Where a stale read goes if it has had no answer at its recent timestamp.
pub fn move_back(lane: &Lane, call: &mut Call) -> Option<Timestamp> {
    let Request::Balances { at: ReadAt::Stale(age), .. } = call.request else { return None };
    let is_stuck =
        matches!(call.stage, Stage::Asking(_)) && lane.turn.now - call.arrived > lag(lane);
    (is_stuck && age > lag(lane) && !call.has_moved_back).then(|| {
        call.has_moved_back = true;
        call.stamp + lag(lane) - age
    })
}

pub fn may_move_up(request: &Request) -> bool {
    matches!(request, Request::Balances { at: ReadAt::Stale(age), .. } if *age > Span::ZERO)
}

/// Where a stale read goes if one of its wallets did not exist at its timestamp. Once at the present, it stays there.
pub fn move_up(lane: &Lane, call: &mut Call, why: Invalid) -> Timestamp {
    let Request::Balances { at: ReadAt::Stale(age), .. } = &mut call.request else {
        return call.stamp;
    };
    let present = call.stamp + if call.has_moved_back { *age } else { (*age).min(lag(lane)) };
    let later = match why {
        Invalid::FutureTimestamp { timestamp } if call.has_moved_back && timestamp > call.stamp => {
            timestamp.min(present)
        }
        _ => present,
    };
    (*age, call.has_moved_back) = (present - later, later < present);
    later
}
