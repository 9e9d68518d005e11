//! Rule 2: a reply waits at the gate until its timestamp has passed, and is then counted and sent off.

use meridian_model::{CommitWait, Failure, Outcome, Refusal, Reply, Request, Verdict};
use meridian_ordering::Scope;
use meridian_protocol::ports::{Effect, Safeguard, Ticket};
use meridian_protocol::wire::CallId;
use meridian_time::{ERROR_BOUND_MAX, Interval, Monotonic, Timestamp};

use super::Front;
use super::calls::{Call, Stage};
use super::slots::IdKind;
use crate::lane::Lane;

impl Front {
    /// Lets out all that has waited long enough.
    pub fn open_gate(&mut self, lane: &mut Lane) {
        let Ok(own) = lane.order.clock else { return };
        for (id, earliest) in
            lane.order.gate.release(own.earliest, lane.order.needs_second_clock(&lane.turn))
        {
            self.leave(lane, id, Interval { earliest, latest: lane.order.true_latest });
        }
    }

    fn leave(&mut self, lane: &mut Lane, id: CallId, now: Interval) {
        match IdKind::of(id) {
            IdKind::Call | IdKind::Row => {}
            IdKind::Reads => return self.let_reads_out(lane, id, now.earliest),
            IdKind::Section => return self.let_outcomes_out(lane, id, now.earliest),
        }
        let Some(call) = self.calls.get(id) else { return };
        let Stage::Leaving { reply: answer, since } = &mut call.stage else {
            let at = call.stamp;
            // Two clocks that are wrong in turn can open the gate, but must put nothing in a log.
            if at >= lane.order.proved_past(&lane.turn) {
                return lane.order.gate.enqueue_for(
                    Scope::OwnRegion,
                    at,
                    lane.peers.links.next_sequence(),
                    id,
                );
            }
            if let Stage::Delayed(seat) = call.stage {
                call.window =
                    seat.inspect(|&it| self.admission.start(lane.turn.now, it, call.token));
            }
            return self.start(lane, id, at);
        };
        let answer = answer.take().unwrap_or_else(|| {
            let scope = scope_of(lane, &call.request);
            let earliest = lane.order.frontier_for(scope, &lane.turn, call.since);
            Reply::Now(Interval { earliest: earliest.max(now.earliest), ..now })
        });
        if matches!(answer, Reply::Transfer(_)) {
            lane.turn.counters.commit_wait_nanos += (lane.turn.now - *since).as_nanos() as u64;
        }
        self.send_off(lane, id, answer, now.earliest);
    }

    #[inline(always)]
    pub(super) fn send_off(
        &mut self,
        lane: &mut Lane,
        id: CallId,
        answer: Reply,
        frontier: Timestamp,
    ) {
        let (ticket, arrived) = self.finish(id);
        match answer {
            Reply::Transfer(outcome) => {
                reply_with_outcome(lane, ticket, outcome, arrived, frontier)
            }
            answer => reply(lane, ticket, answer),
        }
    }

    /// Returns its ticket, and when it arrived.
    #[inline]
    pub(super) fn finish(&mut self, id: CallId) -> (Ticket, Monotonic) {
        let &mut Call { ticket, arrived, row_id, .. } =
            self.calls.get(id).expect("a call ends once");
        row_id.inspect(|it| self.transfers.forget_unpacked(it.get()));
        self.calls.remove(id);
        (ticket, arrived)
    }
}

/// When a reply that depends on `after` may leave.
#[inline]
pub(super) fn wait_ends(lane: &Lane, after: Timestamp) -> Timestamp {
    match lane.turn.config.commit_wait {
        _ if !lane.turn.keeps(Safeguard::CommitWait) => Timestamp::ZERO,
        CommitWait::TwoClocks => after,
        CommitWait::EveryNode => after + ERROR_BOUND_MAX * 2,
    }
}

/// Whose clocks its reply waits for.
#[inline]
pub(super) fn scope_of(lane: &Lane, request: &Request) -> Scope {
    if !request.needs_order() {
        Scope::OwnRegion
    } else if matches!(request, Request::Now) || request.is_leased_read() {
        lane.order.local_scope
    } else {
        Scope::AllRegions
    }
}

pub(super) fn to_gate(lane: &mut Lane, call: &mut Call, after: Timestamp, reply: Option<Reply>) {
    call.stage = Stage::Leaving { reply, since: lane.turn.now };
    lane.order.gate.enqueue_for(
        scope_of(lane, &call.request),
        wait_ends(lane, after),
        call.since,
        call.id,
    );
}

/// Both clocks have reached `frontier` since its request arrived.
#[inline(always)]
pub(super) fn reply_with_outcome(
    lane: &mut Lane,
    ticket: Ticket,
    outcome: Outcome,
    arrived: Monotonic,
    frontier: Timestamp,
) {
    let waited = outcome.timestamp < frontier || !lane.turn.keeps(Safeguard::CommitWait);
    assert!(waited, "P2: {outcome:?} left during commit-wait");
    lane.turn.counters.transfer_nanos += (lane.turn.now - arrived).as_nanos() as u64;
    if outcome != Outcome::confirmed(outcome.timestamp) {
        return reply(lane, ticket, Reply::Transfer(outcome));
    }
    lane.turn.counters.confirmed += 1;
    lane.replies.push_usual(ticket, outcome.timestamp, std::iter::empty());
}

pub(super) fn refuse(lane: &mut Lane, ticket: Ticket, refusal: Refusal) {
    reply(lane, ticket, Reply::Failed(refusal.into()));
}

#[inline(always)]
pub(super) fn reply(lane: &mut Lane, ticket: Ticket, reply: Reply) {
    let counters = &mut lane.turn.counters;
    *match &reply {
        Reply::Transfer(outcome) if outcome.verdict == Verdict::Confirmed => {
            &mut counters.confirmed
        }
        Reply::Transfer(_) => &mut counters.declined,
        Reply::Opened { .. } => &mut counters.openings,
        Reply::Conflict => &mut counters.conflicts,
        // The health check asks all the time, which must not look like load.
        Reply::Now(_) => &mut counters.times_told,
        Reply::Lookup(_)
        | Reply::Find { .. }
        | Reply::Line(_)
        | Reply::Wallets(_)
        | Reply::Settled { .. }
        | Reply::Balances { .. }
        | Reply::Page(_) => &mut counters.reads,
        Reply::Failed(Failure::Invalid(_)) => &mut counters.invalid,
        Reply::Failed(Failure::Refused(refusal)) => {
            counters.refused += 1;
            counters.of_refusal(*refusal)
        }
        Reply::Failed(Failure::HalfApplied { .. }) => &mut counters.half_applied,
        Reply::Failed(Failure::Unknown) => &mut counters.unknown,
    } += 1;
    meridian_model::prefetch_end(&lane.turn.effects);
    lane.turn.effects.push(Effect::Reply { ticket, reply });
}
