//! Rule 1: an admitted request gets its stamp, and then goes to its groups.

use std::collections::BTreeSet;

use meridian_model::{Endpoint, Few, Invalid, ReadAt, Refusal, Reply, Request};
use meridian_ordering::Scope;
use meridian_protocol::ports::TokenId;
use meridian_protocol::timing;
use meridian_protocol::wire::{Answer, CallId};
use meridian_time::{ERROR_BOUND_MAX, Interval, Monotonic, Span, Timestamp};

use super::asking::send;
use super::calls::Stage;
use super::lead::Stamp;
use super::leaving::to_gate;
use super::slots::IdKind;
use super::{Front, stale};
use crate::lane::Lane;

impl Front {
    /// For a call or a batch that has been admitted in this turn.
    #[inline]
    pub(super) fn seek_stamp(&mut self, lane: &mut Lane, id: CallId, is_ordered_by_clocks: bool) {
        match lane.order.clock {
            Ok(own) if !lane.order.needs_second_clock(&lane.turn) => {
                self.take_stamp(lane, id, Stamp::by(lane, own.latest))
            }
            _ if is_ordered_by_clocks => self.witnesses.enqueue_transfer(lane, id),
            _ => self.witnesses.enqueue(id),
        }
    }

    /// When a call or a batch arrived, and whether only its stamp orders it. None if it has ended.
    #[inline]
    pub(super) fn find(&mut self, id: CallId) -> Option<(Monotonic, bool)> {
        match IdKind::of(id) {
            IdKind::Call | IdKind::Row => {
                self.calls.get(id).map(|it| (it.arrived, it.request.is_ordered_by_clocks()))
            }
            IdKind::Reads => self.reads.get(id),
            IdKind::Section => self.transfers.arrived(id).map(|it| (it, true)),
        }
    }

    pub(super) fn needs_order(&mut self, id: CallId) -> bool {
        match IdKind::of(id) {
            IdKind::Call | IdKind::Row => {
                self.calls.get(id).is_some_and(|it| it.request.needs_order())
            }
            IdKind::Reads | IdKind::Section => true,
        }
    }

    pub fn witnessed(
        &mut self,
        lane: &mut Lane,
        from: Endpoint,
        round: u64,
        asked: Interval,
        theirs: (Interval, Span),
    ) {
        if let Some(stamp) = self.witnesses.hear(lane, from, round, asked, theirs) {
            for (id, stamp) in self.witnesses.take_third(lane, from, round, stamp) {
                self.take_stamp(lane, id, stamp);
            }
            while let Some((first, id)) = self.witnesses.next_stamped(round) {
                self.witnesses.soon_stamped().inspect(|&later| self.prefetch(later));
                if lane.order.needs_third_clock(&lane.turn) && self.find(id).is_some_and(|it| it.1)
                {
                    self.witnesses.await_third(lane, from, (first, id), stamp);
                } else {
                    self.take_stamp(lane, id, stamp);
                }
            }
        }
    }

    /// The masters may have corrected our clock in checking it. So it is read again, and taken back to when
    /// the transfer came. If that is far above its stamp, one clock is not enough to say so.
    #[inline]
    pub fn stamp_checked(&mut self, lane: &mut Lane) {
        let Some(own) = lane.order.second_reading(&lane.turn) else { return };
        while let Some((id, stamp)) = self.witnesses.take_checked(lane) {
            let Some((arrived, _)) = self.find(id) else { continue };
            let came_by = own.latest - (lane.turn.now - arrived);
            if came_by - stamp.at > ERROR_BOUND_MAX {
                self.witnesses.enqueue_transfer(lane, id);
            } else {
                lane.turn.counters.stamped_alone += 1;
                self.take_stamp(lane, id, stamp.max(Stamp::by(lane, came_by)));
            }
        }
    }

    pub(super) fn stamp(&mut self, lane: &mut Lane, id: CallId, stamp: Timestamp) {
        match IdKind::of(id) {
            IdKind::Call | IdKind::Row => {}
            IdKind::Reads => return self.stamp_reads(lane, id, stamp),
            IdKind::Section => return self.stamp_section(lane, id, stamp),
        }
        let Some(call) = self.calls.get(id) else { return };
        if matches!(call.stage, Stage::Stamping)
            && let Some(refusal) = refusal_of_stamp(&self.revoked, call.token, call.seen, stamp)
        {
            return self.fail(lane, id, refusal.into());
        }
        if matches!(call.request, Request::Transfer(_)) {
            lane.turn.counters.stamp_wait_nanos += (lane.turn.now - call.arrived).as_nanos() as u64;
            // Not below a hasty stamp, so that what is invalid now is so for a late hasty copy too.
            let stamp = call.stamp.max(stamp + self.advance.span(lane));
            return self.start(lane, id, stamp);
        }
        let at = match call.request {
            Request::Balances { at: ReadAt::Stale(age), .. } => {
                stale::first(lane, call, stamp, age)
            }
            _ => read_at(&call.request).unwrap_or(stamp),
        };
        if at <= stamp {
            self.start(lane, id, at);
        } else if at - stamp > timing::FUTURE_MAX {
            self.fail(lane, id, Invalid::FutureTimestamp { timestamp: at }.into());
        } else {
            self.start_once_past(lane, id, at);
        }
    }

    /// A timestamp that is not from our clocks must not raise a floor or extend a lease before its time.
    pub(super) fn start_once_past(&mut self, lane: &mut Lane, id: CallId, at: Timestamp) {
        let Some(call) = self.calls.get(id) else { return };
        (call.stamp, call.stage) = (at, Stage::Early);
        call.window.take().inspect(|&it| self.admission.finish(lane.turn.now, it, call.token));
        lane.order.gate.enqueue_for(Scope::OwnRegion, at, call.since, id);
    }

    pub(super) fn start(&mut self, lane: &mut Lane, id: CallId, stamp: Timestamp) {
        let Some(call) = self.calls.get(id) else { return };
        let parts = call.begin_asking(stamp, lane.turn.config.topology.sharding);
        if parts == 0 {
            let reply = match call.request {
                Request::Now | Request::LocalNow => None,
                Request::Open { .. } | Request::OpenNamed { .. } => {
                    Some(Reply::Opened { timestamp: stamp, created: 0 })
                }
                Request::Wallets { .. } => Some(Reply::Wallets(vec![])),
                Request::Settled { .. } => {
                    Some(Reply::Settled { timestamp: stamp, balances: vec![] })
                }
                _ => Some(Reply::Balances { timestamp: stamp, balances: Few::default() }),
            };
            call.window.take().inspect(|&it| self.admission.finish(lane.turn.now, it, call.token));
            return to_gate(lane, call, stamp, reply);
        }
        let known = call.highest.take().filter(|(_, moved)| moved.at == stamp);
        let skipped = known.as_ref().and_then(|it| call.part_for(it.0));
        for part in (0..parts).filter(|&part| Some(part) != skipped) {
            send(lane, Some(&mut self.rounds), call, part);
        }
        if let Some((group, moved)) = known {
            self.answered(
                lane,
                lane.turn.config.me,
                group,
                id,
                stamp,
                Answer::Balances(moved.balances),
            );
        }
    }

    /// Asks for the readings that stamps and the gate lack. Returns how long the lane may sleep.
    pub fn consult_witnesses(&mut self, lane: &mut Lane) -> Span {
        let Ok(own) = lane.order.clock else { return Span::MAX };
        let own_wait =
            lane.order.gate.next().map_or(Span::MAX, |next| next - own.earliest + Span::NANOSECOND);
        let own_wait = own_wait.min(self.witnesses.seek_third(lane));
        let own_wait = own_wait.min(self.seen.wait(lane.turn.now));
        if !lane.order.needs_second_clock(&lane.turn) {
            return own_wait;
        }
        self.witnesses.ask(lane, own, lane.order.gate.lacks_second_reading()).min(own_wait)
    }
}

/// The timestamp that the client chose, if it did.
pub(super) fn read_at(request: &Request) -> Option<Timestamp> {
    match request {
        Request::Balances { at: ReadAt::Timestamp(at), .. }
        | Request::Wallets { at, .. }
        | Request::Scan { at, .. } => Some(*at),
        _ => None,
    }
}

/// Why a request may not take its first stamp.
#[inline(always)]
pub(super) fn refusal_of_stamp(
    revoked: &BTreeSet<TokenId>,
    token: TokenId,
    seen: Timestamp,
    stamp: Timestamp,
) -> Option<Refusal> {
    // It may have been admitted while the node had yet to hear of the revocation.
    if revoked.contains(&token) {
        return Some(Refusal::Unavailable);
    }
    // Our clock had passed it, but may have fallen back before it was read for the stamp.
    (stamp <= seen).then(|| Refusal::BehindCaller { by: seen - stamp })
}
