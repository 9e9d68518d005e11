//! Sending a call's questions to their groups, and when to send them again.

use meridian_model::limits::PAGE_WEIGHT;
use meridian_model::{Endpoint, GroupId, ReadAt, Request, Transfer, scatter};
use meridian_protocol::ports::TokenId;
use meridian_protocol::timing;
use meridian_protocol::wire::{LedgerMessage, Message, Query, TokenTag};
use meridian_time::{Monotonic, Span};

use super::admission::leaders::groups_of;
use super::calls::{Call, Part, Stage};
use super::rounds::Rounds;
use crate::lane::Lane;

/// A read of the past that has been put off so often tries the followers too.
const LEADERS_TRIES: u8 = 2;

/// Only a first sending may use `rounds`. A later one may be because a round's messages were lost.
pub fn send(lane: &mut Lane, rounds: Option<&mut Rounds>, call: &mut Call, at: usize) {
    let Stage::Asking(asking) = &mut call.stage else { return };
    let group = asking.parts[at].group;
    let nearby = match asking.parts[at] {
        Part { nearby: true, .. } => lane.peers.nearby_replica(&lane.turn, group),
        Part { sent: None, tries: tries @ LEADERS_TRIES.., .. } => {
            another_replica(lane, &call.request, group, tries)
        }
        _ => None,
    };
    let sent = nearby.or_else(|| lane.peers.route(&lane.turn, group)).map(|to| {
        let rounds = rounds.filter(|_| call.is_unconfirmed);
        let round = rounds.and_then(|it| it.join(lane, (call.id, group), to));
        let query = asking.query(&call.request, call.is_hasty, (call.is_unconfirmed, round), group);
        let (stamp, deadline) = (call.stamp, call.deadline);
        let id = call.row_id.map_or(call.id, u64::from);
        let token = tag_for(&query, call.token);
        let ask = |call| LedgerMessage::Ask { call, stamp, deadline, query, token };
        lane.peers.send_with(to, || Message::Ledger { group, message: ask(id) });
        lane.peers.sent_now(&lane.turn, group)
    });
    let part = &mut asking.parts[at];
    (part.sent, part.nearby) = (sent, nearby.is_some());
}

/// Only a replica can know that a draw or a lookup is wide, so it is told whose each is.
#[inline(always)]
fn tag_for(query: &Query, token: TokenId) -> TokenTag {
    let may_be_wide = match query {
        Query::Transfer(it) | Query::HastyTransfer(it) => it.original().is_some(),
        _ => matches!(query, Query::Lookup(_)),
    };
    if may_be_wide { token as TokenTag } else { 0 }
}

/// The leader may have lost an object of the archive. A follower that cannot answer sends the read back to it.
#[cold]
fn another_replica(lane: &Lane, request: &Request, group: GroupId, tries: u8) -> Option<Endpoint> {
    let is_of_the_past = matches!(
        request,
        Request::Scan { .. }
            | Request::Wallets { .. }
            | Request::Lookup(_)
            | Request::Find(_)
            | Request::Line(..)
            | Request::Balances { at: ReadAt::Timestamp(_), .. }
    );
    let replicas = is_of_the_past.then(|| lane.turn.possible_replicas(group, false))?;
    let replica = replicas[usize::from(tries) % replicas.len()];
    (lane.peers.routes.leader(group) != Some(replica)).then_some(replica)
}

pub fn resend_if_due(lane: &mut Lane, call: &mut Call, at: usize) -> bool {
    let is_large = call.request.weight() >= PAGE_WEIGHT;
    let Stage::Asking(asking) = &mut call.stage else { return false };
    let part = &mut asking.parts[at];
    // A large read may be waiting its turn at a live replica, and the leader would do it all again.
    let is_queued = is_large && part.nearby && !part.answered && {
        let age = part.sent.map_or(Span::ZERO, |sent| lane.turn.now - sent.at());
        age > timing::SILENCE && lane.peers.watch_nearby_replica(&lane.turn, part.group)
    };
    let patience =
        part.nearby.then_some(if is_queued { timing::BULK_PATIENCE } else { timing::SILENCE });
    let due = is_unanswered_for_too_long(lane, part, call.arrived, patience);
    if due {
        if std::mem::take(&mut part.nearby) {
            lane.peers.watch_nearby_replica(&lane.turn, part.group);
        }
        send(lane, None, call, at);
    }
    due
}

/// If so, the caller sends it again. It has `patience` if it went to a nearby replica.
pub fn is_unanswered_for_too_long(
    lane: &mut Lane,
    part: &Part,
    arrived: Monotonic,
    patience: Option<Span>,
) -> bool {
    // The gaps double, so a request that is stuck for its whole life is repeated four times.
    let waited = part.sent.map_or(Span::ZERO, |sent| sent.at() - arrived);
    let patience = patience.unwrap_or(timing::RESEND.max(waited));
    let is_due = !part.answered
        && lane.turn.now >= part.not_before
        && lane.peers.should_resend(&mut lane.turn, part.group, part.sent, patience);
    lane.turn.counters.resends += u64::from(is_due);
    is_due
}

/// For a question that is to be asked again later. The leader is full, which more asking would only make worse.
pub fn put_off(lane: &mut Lane, part: &mut Part, is_transfer: bool, arrived: Monotonic) {
    part.tries = part.tries.saturating_add(1);
    let most = match is_transfer {
        // No failover takes this long, so it is waiting for something that is overloaded or gone.
        true if lane.turn.now - arrived > timing::ATTEMPT => timing::RESEND,
        true => timing::RESEND.min(timing::SWEEP * (1 << (part.tries - 1).min(7))),
        false => timing::SWEEP * (1 << part.tries.min(7)),
    };
    (part.not_before, part.sent) = (lane.turn.now + lane.turn.jitter(most), None);
}

/// Returns one of its groups that has no leader, if there is any. It then waits to hear of one, and asks
/// sooner only in case its owner's leader can reach one that we cannot.
pub fn put_off_transfer(
    lane: &mut Lane,
    part: &mut Part,
    transfer: &Transfer,
    arrived: Monotonic,
) -> Option<GroupId> {
    put_off(lane, part, true, arrived);
    let awaited = groups_of(lane, transfer).find(|&it| lane.peers.route(&lane.turn, it).is_none());
    if awaited.is_some() {
        part.not_before = lane.turn.now + timing::RESEND + lane.turn.jitter(timing::RESEND);
    }
    part.leaders = digest_of_leaders(lane, transfer);
    awaited
}

/// A transfer that has been put off goes at once if one of its groups has a new leader, and none lacks one.
pub fn end_back_off_if_rerouted(lane: &Lane, call: &mut Call) {
    if let (Request::Transfer(transfer), Stage::Asking(asking)) = (&call.request, &mut call.stage)
        && let [part] = &mut asking.parts[..]
        && part.not_before > lane.turn.now
        && ![0, part.leaders].contains(&digest_of_leaders(lane, transfer))
    {
        part.not_before = lane.turn.now;
    }
}

/// It is zero just if a group has none. Two others that are equal by chance only cost the rest of a back-off.
fn digest_of_leaders(lane: &Lane, transfer: &Transfer) -> u8 {
    let mut nodes = groups_of(lane, transfer).map(|it| lane.peers.routes.leader(it));
    let sum = nodes.try_fold(0, |sum, it| Some(scatter(sum ^ (u64::from(it?.node) + 1))));
    sum.map_or(0, |it| ((it >> 56) as u8).max(1))
}
