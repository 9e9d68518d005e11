//! A client's request, from its arrival to its one reply: stamp it by two clocks (rule 1), ask the
//! groups until they answer, and let the reply out by the gate (rule 2).
//!
//! Those two rules are both kept here, so a timestamp always lies between the real times at which
//! the request came and the reply left, whichever node's groups did the work.

mod admission;
mod advance;
mod asking;
mod calls;
mod candidates;
mod reads;
mod rounds;
mod seen;
mod slots;
mod stale;
mod transfers;
mod witness;

use std::collections::BTreeSet;

use meridian_model::limits::{Limit, SMALL_READ_WALLETS};
use meridian_model::{
    CommitWait, Endpoint, Failure, Few, Found, GroupId, Invalid, OPEN_WALLETS_MAX, Outcome,
    Overload, READ_WALLETS_MAX, ReadAt, Refusal, Reply, Request, SettledBalance, Sharding,
    SmallRequest, Verdict, WalletState,
};
use meridian_protocol::ports::{Effect, RequestTime, Safeguard, Ticket, TokenId};
use meridian_protocol::timing;
use meridian_protocol::wire::{Answer, CallId};
use meridian_time::{ERROR_BOUND_MAX, Interval, Monotonic, Span, Timestamp};
use rand::Rng;

use crate::lane::Lane;
use admission::{Admission, AdmissionDecision, leaders};
use advance::Advance;
use asking::{put_off, resend_if_due, send};
use calls::{Call, Stage};
use reads::Reads;
use rounds::Rounds;
use seen::{Ahead, Seen};
use slots::{CALLS_MAX, IdKind, Slots};
use transfers::Transfers;
use witness::Witnesses;

/// All that waited for a leader is sent to it in portions, so that it can still send heartbeats.
const RESENDS_PER_SWEEP: usize = 1_024;

/// A request that has not been started.
struct Arrival {
    ticket: Ticket,
    request: Request,
    deadline: Timestamp,
    seen: Timestamp,
}

/// Whose a request is that has been admitted, and on what terms.
#[derive(Clone, Copy, Default)]
pub struct Admitted {
    ticket: Ticket,
    token: TokenId,
    deadline: Timestamp,
    /// Its stamp must be above this.
    seen: Timestamp,
    /// The window that it has a place in, until its leaders have answered.
    window: Option<GroupId>,
}

pub struct Front {
    calls: Slots<Call>,
    reads: Reads,
    transfers: Transfers,
    rounds: Rounds,
    admission: Admission<Arrival>,
    seen: Seen,
    witnesses: Witnesses,
    advance: Advance,
    has_more_to_resend: bool,
    revoked: BTreeSet<TokenId>,
}

impl Front {
    pub fn new(lane: &mut Lane) -> Self {
        assert!(lane.turn.config.limits.requests <= CALLS_MAX / 2);
        let count = lane.turn.rng.random();
        let nodes = lane.turn.config.topology.nodes.iter().filter(|it| !it.retired);
        Self {
            calls: Slots::new(count),
            reads: Reads::new(count, lane.turn.config.topology.sharding.groups),
            transfers: Transfers::new(count, lane.turn.config.topology.sharding.groups),
            rounds: Rounds::default(),
            admission: Admission::new(
                lane.turn.profile,
                lane.turn.config.limits.requests,
                lane.turn.config.topology.sharding.groups + 1,
                nodes.map(|it| usize::from(it.lanes)).sum(),
            ),
            seen: Seen::default(),
            witnesses: Witnesses::new(lane),
            advance: Advance::default(),
            has_more_to_resend: false,
            revoked: BTreeSet::new(),
        }
    }

    pub fn under_way(&self) -> usize {
        self.started() + self.admission.queued() + self.seen.len()
    }

    #[inline(always)]
    fn started(&self) -> usize {
        self.calls.len() + self.reads.len() + self.transfers.at_gate()
    }

    /// Hints that this call is about to be answered.
    #[inline]
    pub fn prefetch(&self, id: CallId) {
        if IdKind::of(id) == IdKind::Call {
            self.transfers.prefetch(id);
            self.calls.prefetch(id);
        }
    }

    /// The same for one that is most likely a row of a section.
    #[inline]
    pub fn prefetch_row(&self, id: CallId) {
        self.transfers.prefetch(id);
    }

    /// Ends this turn's batches of reads and its sections, which then seek their stamps.
    #[inline]
    pub fn close_batches(&mut self, lane: &mut Lane) {
        self.close_all_reads(lane);
        self.close_sections(lane);
    }

    /// See [`Slots::reseed_ids`].
    #[inline]
    pub fn reseed_call_ids(&mut self, counter: Monotonic) {
        self.calls.reseed_ids(counter);
        self.reads.reseed_ids(counter);
        self.transfers.reseed_ids(counter);
    }

    pub fn topology_changed(&mut self, lane: &mut Lane) {
        self.witnesses.choose(lane);
    }

    pub fn revoke(&mut self, tokens: Vec<TokenId>) {
        self.revoked.extend(tokens);
    }

    pub fn keep_in_touch(&mut self, lane: &mut Lane) {
        self.witnesses.keep_in_touch(lane);
    }

    /// One that can start at once goes straight to its batch. Any other is unpacked, and waits or is refused as all requests are.
    #[inline(always)]
    pub fn accept_small(
        &mut self,
        lane: &mut Lane,
        ticket: Ticket,
        request: SmallRequest,
        time: RequestTime,
    ) {
        let (now, counter, RequestTime { token, seen, .. }) =
            (lane.turn.now, lane.turn.counter(), time);
        if let Ok(own) = lane.order.clock
            && seen < own.latest
            && counter <= time.deadline
            && !lane.peers.links.lags.any_unbearable(now)
        {
            let groups = &mut [0; _];
            let groups = groups_of(lane, request, groups);
            let window = leaders::riskiest(lane, groups.iter().copied()).expect("it has a wallet");
            if let AdmissionDecision::Start =
                self.admission.decide(now, window, token, counter - time.sent, self.started())
            {
                self.admission.start(now, window, token);
                let deadline = own.latest + (time.deadline - counter);
                let admitted = Admitted { ticket, token, deadline, seen, window: Some(window) };
                return self.add_small(lane, admitted, request, groups);
            }
        }
        self.accept(lane, ticket, request.into(), time);
    }

    /// `groups` are those of its wallets.
    #[inline(always)]
    fn add_small(
        &mut self,
        lane: &mut Lane,
        admitted: Admitted,
        request: SmallRequest,
        groups: &[GroupId],
    ) {
        match request {
            SmallRequest::Read(read) => self.add_read(lane, admitted, read, groups),
            SmallRequest::Transfer(transfer) => {
                let owners =
                    transfer.legs.iter().position(|leg| leg.wallet == transfer.identity.owner);
                let owner = groups[owners.expect("its owner has a leg")];
                let is_hasty = lane.order.may_hasten_plain(
                    &lane.turn,
                    &lane.peers,
                    transfer,
                    (owner, groups.iter().copied()),
                );
                self.add_transfer(lane, admitted, transfer, owner, is_hasty)
            }
        }
    }

    #[inline(never)]
    pub fn accept(&mut self, lane: &mut Lane, ticket: Ticket, request: Request, time: RequestTime) {
        if let Err(invalid) = check(&request, lane.turn.config.topology.sharding) {
            return reply(lane, ticket, Reply::Failed(invalid.into()));
        }
        match lane.order.clock {
            Ok(own) if own.latest <= time.seen => {
                if self.seen.hold(lane.turn.now, own, Ahead { ticket, request, time }) {
                    lane.turn.counters.waited_for_caller += 1;
                } else {
                    refuse(lane, ticket, Refusal::BehindCaller { by: time.seen - own.latest });
                }
            }
            _ => self.seek_admission(lane, ticket, request, time),
        }
    }

    #[inline(always)]
    fn seek_admission(
        &mut self,
        lane: &mut Lane,
        ticket: Ticket,
        request: Request,
        time: RequestTime,
    ) {
        let counter = lane.turn.counter();
        let deadline = match lane.order.clock {
            Err(why) => return refuse(lane, ticket, why.into()),
            Ok(_) if time.deadline < counter => return refuse(lane, ticket, Refusal::Expired),
            Ok(own) => own.latest + (time.deadline - counter),
        };
        let (now, window) = (lane.turn.now, leaders::window_for(lane, &request));
        let token = time.token;
        let standing = || [self.admission.is_full(now, window), self.admission.is_light(token)];
        if leaders::are_too_slow(lane, &request, standing) {
            return refuse(lane, ticket, Overload::SlowLeader.refusal());
        }
        let waited = (counter - time.sent).max(Span::ZERO);
        let arrival = Arrival { ticket, request, deadline, seen: time.seen };
        match self.admission.decide(now, window, token, waited, self.started()) {
            AdmissionDecision::Start => self.admit(lane, window, token, arrival),
            AdmissionDecision::Queue => {
                lane.turn.counters.queued += 1;
                self.admission.queue(now - waited, window, token, arrival);
            }
            AdmissionDecision::Refuse(cause) => refuse(lane, ticket, cause.refusal()),
        }
    }

    /// Returns true if it has stopped because so many messages wait in the inbox, where they would grow cold.
    pub fn admit_queued(&mut self, lane: &mut Lane, messages_max: usize) -> bool {
        for Ahead { ticket, request, time } in self.seen.take_due(lane.turn.now) {
            // That wait was no sign of overload.
            self.seek_admission(
                lane,
                ticket,
                request,
                RequestTime { sent: Monotonic::MAX, ..time },
            );
        }
        while let Some((window, token, arrival)) = self.admission.next(lane.turn.now) {
            self.admit(lane, window, token, arrival);
            if lane.peers.inbox.len() >= messages_max {
                return true;
            }
        }
        false
    }

    #[inline(always)]
    fn admit(&mut self, lane: &mut Lane, window: GroupId, token: TokenId, arrival: Arrival) {
        let Arrival { ticket, request, deadline, seen } = arrival;
        let own = match lane.order.clock {
            Err(why) => return refuse(lane, ticket, why.into()),
            Ok(own) if deadline < own.earliest => return refuse(lane, ticket, Refusal::Expired),
            Ok(own) if own.latest <= seen => {
                return refuse(lane, ticket, Refusal::BehindCaller { by: seen - own.latest });
            }
            Ok(own) => own,
        };
        self.admission.start(lane.turn.now, window, token);
        let admitted = Admitted { ticket, token, deadline, seen, window: Some(window) };
        if let Some(small) = SmallRequest::of(&request) {
            let groups = &mut [0; _];
            let groups = groups_of(lane, small, groups);
            return self.add_small(lane, admitted, small, groups);
        }
        let past = read_at(&request).filter(|&at| at < lane.order.proved_past(&lane.turn));
        let is_hasty = may_hasten(lane, &request);
        let is_unconfirmed = request.is_strong_read() && lane.turn.keeps(Safeguard::ReadRound);
        let is_ordered_by_clocks = request.is_ordered_by_clocks();
        let (arrived, since) = (lane.turn.now, lane.peers.links.next_sequence());
        let call = |id| Call {
            is_hasty,
            is_unconfirmed,
            ..Call::new(id, admitted, request, arrived, since)
        };
        let id = self.calls.insert(arrived + lane.peers.links.patience(), call);
        lane.turn.counters.hasty += u64::from(is_hasty);
        if let Some(at) = past {
            self.start(lane, id, at);
        } else if is_hasty {
            self.stamp(lane, id, lane.order.first_stamp(&lane.turn, own));
        } else {
            self.seek_stamp(lane, id, is_ordered_by_clocks);
        }
    }

    /// For a call or a batch that has been admitted in this turn.
    #[inline]
    fn seek_stamp(&mut self, lane: &mut Lane, id: CallId, is_ordered_by_clocks: bool) {
        match lane.order.clock {
            Ok(own) if !lane.order.needs_second_clock(&lane.turn) => {
                self.stamp(lane, id, own.latest)
            }
            _ if is_ordered_by_clocks => self.witnesses.enqueue_transfer(lane, id),
            _ => self.witnesses.enqueue(id),
        }
    }

    /// When a call or a batch arrived, and whether only its stamp orders it. None if it has ended.
    #[inline]
    fn find(&mut self, id: CallId) -> Option<(Monotonic, bool)> {
        match IdKind::of(id) {
            IdKind::Call => {
                self.calls.get(id).map(|it| (it.arrived, it.request.is_ordered_by_clocks()))
            }
            IdKind::Reads => self.reads.get(id),
            IdKind::Section => self.transfers.arrived(id).map(|it| (it, true)),
        }
    }

    pub fn witnessed(
        &mut self,
        lane: &mut Lane,
        from: Endpoint,
        round: u64,
        asked: Interval,
        theirs: Interval,
    ) {
        if let Some(stamp) = self.witnesses.hear(lane, from, round, asked, theirs) {
            for (id, stamp) in self.witnesses.take_third(lane, from, round, stamp) {
                self.stamp(lane, id, stamp);
            }
            while let Some((first, id)) = self.witnesses.next_stamped(round) {
                self.witnesses.soon_stamped().inspect(|&later| self.prefetch(later));
                if lane.order.needs_third_clock(&lane.turn) && self.find(id).is_some_and(|it| it.1)
                {
                    self.witnesses.await_third(lane, from, (first, id), stamp);
                } else {
                    self.stamp(lane, id, stamp);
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
            if came_by - stamp > ERROR_BOUND_MAX {
                self.witnesses.enqueue_transfer(lane, id);
            } else {
                lane.turn.counters.stamped_alone += 1;
                self.stamp(lane, id, stamp.max(came_by));
            }
        }
    }

    fn stamp(&mut self, lane: &mut Lane, id: CallId, stamp: Timestamp) {
        match IdKind::of(id) {
            IdKind::Call => {}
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
    fn start_once_past(&mut self, lane: &mut Lane, id: CallId, at: Timestamp) {
        let Some(call) = self.calls.get(id) else { return };
        (call.stamp, call.stage) = (at, Stage::Early);
        call.window.take().inspect(|&it| self.admission.finish(lane.turn.now, it, call.token));
        lane.order.gate.enqueue(at, call.since, id);
    }

    fn start(&mut self, lane: &mut Lane, id: CallId, stamp: Timestamp) {
        let Some(call) = self.calls.get(id) else { return };
        let parts = call.begin_asking(stamp, lane.turn.config.topology.sharding);
        if parts == 0 {
            let reply = match call.request {
                Request::Now => None,
                Request::Open { .. } => Some(Reply::Opened { timestamp: stamp, created: 0 }),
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

    pub fn answered(
        &mut self,
        lane: &mut Lane,
        from: Endpoint,
        group: GroupId,
        id: CallId,
        after: Timestamp,
        answer: Answer,
    ) {
        if IdKind::of(id) == IdKind::Reads {
            return self.slice_answered(lane, (from, group), id, after, &answer);
        } else if self.answer_packed(lane, from, (group, id), after, &answer) {
            return;
        }
        let Some(call) = self.calls.get(id) else { return };
        if !call.could_get(group, after, &answer) {
            lane.turn.counters.frames_malformed += 1;
            return;
        }
        let Stage::Asking(asking) = &mut call.stage else { return };
        let Ok(at) = asking.parts.binary_search_by_key(&group, |part| part.group) else { return };
        let part = &mut asking.parts[at];
        let reply = match answer {
            _ if part.answered => return,
            Answer::NotLeader => {
                lane.peers.doubt(&mut lane.turn, group, from);
                // Otherwise the route has changed, and the next sweep sends it to the new leader.
                if std::mem::take(&mut part.nearby) {
                    send(lane, None, call, at);
                }
                return;
            }
            Answer::Again | Answer::NeedsWitness if call.is_hasty => {
                if matches!(answer, Answer::Again) {
                    lane.order.pause_haste(&lane.turn, timing::HASTE_PAUSE);
                }
                lane.turn.counters.hasty_returned += 1;
                (call.is_hasty, call.stage) = (false, Stage::Restamping);
                return self.witnesses.enqueue(id);
            }
            Answer::Again | Answer::NeedsWitness => {
                put_off(lane, part, matches!(call.request, Request::Transfer(_)), call.arrived);
                return self.calls.watch(id);
            }
            Answer::Blocked(stamp) => {
                lane.turn.counters.reads_moved_back += 1;
                call.has_moved_back = true;
                let id = self.calls.renumber(id);
                return self.start(lane, id, stamp - Span::NANOSECOND);
            }
            Answer::MovedUp(moved) => {
                if call.highest.as_ref().is_none_or(|(_, highest)| highest.at < moved.at) {
                    call.highest = Some((group, moved));
                }
                return self.move_up(lane, id, at, after);
            }
            Answer::Newest => return self.move_up(lane, id, at, after),
            Answer::Balances(_) | Answer::Invalid(_)
                if call.is_unconfirmed && (after > call.stamp || asking.newest.is_some()) =>
            {
                return self.move_up(lane, id, at, after);
            }
            // The leader knows that time had come further than our stamp.
            Answer::Balances(_) | Answer::Invalid(_)
                if after > call.stamp
                    && (call.request.is_strong_read() || call.request.is_leased_read()) =>
            {
                lane.turn.counters.reads_moved_up += 1;
                let id = self.calls.renumber(id);
                return self.start(lane, id, after);
            }
            Answer::Balances(balances) => {
                part.answered = true;
                asking.fill(group, &balances);
                asking.unanswered -= 1;
                if asking.unanswered > 0 {
                    return;
                }
                let balances = std::mem::take(&mut asking.balances);
                match call.request {
                    Request::Wallets { .. } => Reply::Wallets(WalletState::all_in(&balances)),
                    Request::Settled { .. } => Reply::Settled {
                        timestamp: call.stamp,
                        balances: SettledBalance::all_in(&balances),
                    },
                    _ => Reply::Balances { timestamp: call.stamp, balances },
                }
            }
            Answer::Invalid(_) if stale::may_move_up(&call.request) => {
                let present = stale::move_to_present(lane, call);
                let id = self.calls.renumber(id);
                return self.start(lane, id, present);
            }
            // The wallet may have been opened since, and its opener told so.
            Answer::Invalid(_) if call.has_moved_back => Reply::Failed(Refusal::Unavailable.into()),
            // A wallet was opened above the transfer's stamp. A new request will get a higher one.
            Answer::Invalid(Invalid::FutureTimestamp { .. }) => {
                Reply::Failed(Refusal::Unavailable.into())
            }
            Answer::Invalid(Invalid::DiskFull) => Reply::Failed(Refusal::DiskFull.into()),
            Answer::Invalid(Invalid::OverLimit) => {
                Reply::Failed(Refusal::OverLimit(Limit::WideTransfers).into())
            }
            Answer::Invalid(invalid) => Reply::Failed(invalid.into()),
            Answer::Outcome(outcome) => {
                // One that was decided before it was asked tells nothing of how long commits take.
                if let Some(sent) = part.sent.filter(|_| after >= call.stamp) {
                    self.advance.commit_took(lane, lane.turn.now - sent.at());
                }
                Reply::Transfer(outcome)
            }
            Answer::Conflict => Reply::Conflict,
            Answer::HalfApplied(timestamp) => Reply::Failed(Failure::HalfApplied { timestamp }),
            Answer::Opened { created } => Reply::Opened { timestamp: after, created },
            Answer::Found(found) if matches!(call.request, Request::Find(_)) => {
                // The log is closed up to the stamp, and `after` may be above that.
                Reply::Find { timestamp: call.stamp, found }
            }
            Answer::Found(found) if matches!(call.request, Request::Reference(_)) => {
                Reply::Reference(match found {
                    Found::Final(found) => found.0.reference,
                    Found::Nothing | Found::Pending => "".into(),
                })
            }
            Answer::Found(found) => Reply::Lookup(found),
            Answer::Reference(reference) => Reply::Reference(reference),
            Answer::Page(page) => Reply::Page(page),
            Answer::Slice(_) => unreachable!("no call could get it"),
        };
        call.window.take().inspect(|&it| self.admission.finish(lane.turn.now, it, call.token));
        // Commit-wait is usually over by now, and then the queue at the gate is a detour.
        let frontier = lane.order.frontier(&lane.turn, call.since);
        if lane.order.clock.is_ok() && wait_ends(lane, after) < frontier {
            self.send_off(lane, id, reply, frontier);
        } else {
            to_gate(lane, call, after, Some(reply));
        }
    }

    /// One part of a strong read must reach `newest`. The read moves once, when all its groups have
    /// answered, and needs no second confirmation. Otherwise busy wallets would keep it moving.
    fn move_up(&mut self, lane: &mut Lane, id: CallId, part: usize, newest: Timestamp) {
        let Some(call) = self.calls.get(id) else { return };
        let Stage::Asking(asking) = &mut call.stage else { return };
        let at = newest.max(asking.newest.unwrap_or(call.stamp));
        (asking.parts[part].answered, asking.newest) = (true, Some(at));
        asking.unanswered -= 1;
        if asking.unanswered == 0 {
            lane.turn.counters.reads_moved_up += u64::from(at > call.stamp);
            call.is_unconfirmed = false;
            let id = self.calls.renumber(id);
            self.start_once_past(lane, id, at);
        }
    }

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
            IdKind::Call => {}
            IdKind::Reads => return self.let_reads_out(lane, id, now.earliest),
            IdKind::Section => return self.let_outcomes_out(lane, id, now.earliest),
        }
        let Some(call) = self.calls.get(id) else { return };
        let Stage::Leaving { reply: answer, since } = &mut call.stage else {
            let at = call.stamp;
            // Two clocks that are wrong in turn can open the gate, but must put nothing in a log.
            if at >= lane.order.proved_past(&lane.turn) {
                return lane.order.gate.enqueue(at, lane.peers.links.next_sequence(), id);
            }
            return self.start(lane, id, at);
        };
        let answer = answer.take().unwrap_or(Reply::Now(now));
        if matches!(answer, Reply::Transfer(_)) {
            lane.turn.counters.commit_wait_nanos += (lane.turn.now - *since).as_nanos() as u64;
        }
        self.send_off(lane, id, answer, now.earliest);
    }

    #[inline(always)]
    fn send_off(&mut self, lane: &mut Lane, id: CallId, answer: Reply, frontier: Timestamp) {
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
    fn finish(&mut self, id: CallId) -> (Ticket, Monotonic) {
        let &mut Call { ticket, arrived, .. } = self.calls.get(id).expect("a call ends once");
        self.calls.remove(id);
        (ticket, arrived)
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

    /// Sends again what is due, and fails what has taken too long.
    pub fn sweep(&mut self, lane: &mut Lane, is_rerouted: bool) {
        let groups = lane.turn.config.topology.sharding.groups;
        let is_leaderless = |group| group < groups && lane.peers.routes.leader(group).is_none();
        self.admission.expect_backlog(lane.turn.now, is_leaderless);
        let new_leaders = std::mem::take(&mut lane.peers.routes.new_leaders);
        self.admission.count_new_leaders(lane.turn.now, new_leaders);
        self.admission
            .sweep(lane.turn.now, |arrival, refusal| refuse(lane, arrival.ticket, refusal));
        let (mut failed, mut moved) = (vec![], vec![]);
        let concerns_all = is_rerouted || self.has_more_to_resend || lane.order.clock.is_err();
        let time = if concerns_all { Monotonic::MAX } else { lane.turn.now };
        let (mut resent, has_section_ended) = self.sweep_sections(lane, time, RESENDS_PER_SWEEP);
        for call in self.calls.due_by(time, lane.turn.now + lane.turn.profile.between_looks) {
            if let Some(failure) = overdue(lane, Life::of(call)) {
                failed.push((call.id, failure));
            } else if let Some(oldest) = stale::move_back(lane, call) {
                moved.push((call.id, oldest));
            } else if let Stage::Asking(asking) = &call.stage
                && resent < RESENDS_PER_SWEEP
            {
                resent +=
                    (0..asking.parts.len()).filter(|&part| resend_if_due(lane, call, part)).count();
            }
        }
        // Reads have their own portion, so that neither kind waits for the other's.
        let (reads_resent, has_read_failed) = self.sweep_reads(lane, time, RESENDS_PER_SWEEP);
        self.has_more_to_resend = resent.max(reads_resent) >= RESENDS_PER_SWEEP;
        for (id, oldest) in moved {
            let id = self.calls.renumber(id);
            self.start(lane, id, oldest);
        }
        for &(id, ref failure) in &failed {
            self.fail(lane, id, failure.clone());
        }
        if !failed.is_empty() || has_read_failed || has_section_ended {
            let Self { calls, reads, transfers, .. } = self;
            let mut is_kept = |id| match IdKind::of(id) {
                IdKind::Call => calls.get(id).is_some(),
                IdKind::Reads => reads.get(id).is_some(),
                IdKind::Section => transfers.arrived(id).is_some(),
            };
            self.witnesses.retain(&mut is_kept);
            lane.order.gate.retain(is_kept);
        }
        self.calls.tidy();
    }

    fn fail(&mut self, lane: &mut Lane, id: CallId, failure: Failure) {
        if let Some(&mut Call { window: Some(window), token, .. }) = self.calls.get(id) {
            self.admission.abandon(window, token);
        }
        reply(lane, self.finish(id).0, Reply::Failed(failure));
    }
}

fn check(request: &Request, sharding: Sharding) -> Result<(), Invalid> {
    let fits = match request {
        Request::Open { terms, wallets } => {
            terms.check()?;
            let one_group = |pair: &[u64]| sharding.group_of(pair[0]) == sharding.group_of(pair[1]);
            wallets.len() <= OPEN_WALLETS_MAX && wallets.windows(2).all(one_group)
        }
        Request::Balances { wallets, .. } | Request::Wallets { wallets, .. } => {
            wallets.len() <= READ_WALLETS_MAX
        }
        Request::Settled { wallets } => wallets.len() <= SMALL_READ_WALLETS,
        Request::Scan { group, scan, .. } if let Some(wallet) = scan.wallet() => {
            sharding.group_of(wallet) == *group
        }
        Request::Scan { group, .. } => *group < sharding.groups,
        Request::Now
        | Request::Transfer(_)
        | Request::Lookup(_)
        | Request::Find(_)
        | Request::Reference(_) => true,
    };
    if fits { Ok(()) } else { Err(Invalid::Oversized) }
}

/// The timestamp that the client chose, if it did.
fn read_at(request: &Request) -> Option<Timestamp> {
    match request {
        Request::Balances { at: ReadAt::Timestamp(at), .. }
        | Request::Wallets { at, .. }
        | Request::Scan { at, .. } => Some(*at),
        _ => None,
    }
}

#[inline(always)]
fn groups_of<'a>(
    lane: &Lane,
    request: SmallRequest,
    room: &'a mut [GroupId; SmallRequest::WALLETS_MAX],
) -> &'a [GroupId] {
    let (sharding, mut count) = (lane.turn.config.topology.sharding, 0);
    request.for_each_wallet(|wallet| {
        room[count] = sharding.group_of(wallet);
        count += 1;
    });
    &room[..count]
}

fn may_hasten(lane: &Lane, request: &Request) -> bool {
    let Request::Transfer(transfer) = request else { return false };
    let sharding = lane.turn.config.topology.sharding;
    let groups = (
        sharding.group_of(transfer.identity.owner),
        transfer.legs.iter().map(|it| sharding.group_of(it.wallet)),
    );
    transfer
        .plain()
        .is_some_and(|it| lane.order.may_hasten_plain(&lane.turn, &lane.peers, it, groups))
}

/// Why a request may not take its first stamp.
#[inline(always)]
fn refusal_of_stamp(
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

/// What decides whether a request has taken too long.
#[derive(Clone, Copy)]
struct Life {
    arrived: Monotonic,
    deadline: Timestamp,
    is_stamping: bool,
    writes: bool,
}

impl Life {
    fn of(&Call { arrived, deadline, ref stage, ref request, .. }: &Call) -> Self {
        let writes = matches!(request, Request::Transfer(_) | Request::Open { .. });
        Self { arrived, deadline, is_stamping: matches!(stage, Stage::Stamping), writes }
    }
}

fn overdue(lane: &Lane, Life { arrived, deadline, is_stamping, writes }: Life) -> Option<Failure> {
    let age = lane.turn.now - arrived;
    let has_expired = lane.order.clock.is_ok_and(|own| deadline < own.earliest);
    let patience = timing::STAMP_DEADLINE + lane.peers.links.lags.usual() * 2;
    match (is_stamping, lane.order.clock) {
        (true, Err(refusal)) => Some(Refusal::Clock(refusal).into()),
        (true, _) if age > patience => Some(Refusal::NoWitness.into()),
        (true, _) if has_expired => Some(Refusal::Expired.into()),
        // A leader may have begun a write by now, and will resolve it whether or not anyone waits.
        // With our gate shut, the client does better to ask another node.
        _ if has_expired
            || age > timing::REQUEST_DEADLINE
            || lane.turn.now - lane.order.clock_well_at > timing::CLOCK_GRACE =>
        {
            Some(if writes { Failure::Unknown } else { Refusal::Unavailable.into() })
        }
        _ => None,
    }
}

/// When a reply that depends on `after` may leave.
#[inline]
fn wait_ends(lane: &Lane, after: Timestamp) -> Timestamp {
    match lane.turn.config.commit_wait {
        _ if !lane.turn.keeps(Safeguard::CommitWait) => Timestamp::ZERO,
        CommitWait::TwoClocks => after,
        CommitWait::EveryNode => after + ERROR_BOUND_MAX * 2,
    }
}

fn to_gate(lane: &mut Lane, call: &mut Call, after: Timestamp, reply: Option<Reply>) {
    call.stage = Stage::Leaving { reply, since: lane.turn.now };
    lane.order.gate.enqueue(wait_ends(lane, after), call.since, call.id);
}

/// Both clocks have reached `frontier` since its request arrived.
#[inline(always)]
fn reply_with_outcome(
    lane: &mut Lane,
    ticket: Ticket,
    outcome: Outcome,
    arrived: Monotonic,
    frontier: Timestamp,
) {
    let waited = outcome.timestamp < frontier || !lane.turn.keeps(Safeguard::CommitWait);
    assert!(waited, "P2: {outcome:?} left during commit-wait");
    lane.turn.counters.transfer_nanos += (lane.turn.now - arrived).as_nanos() as u64;
    reply(lane, ticket, Reply::Transfer(outcome));
}

fn refuse(lane: &mut Lane, ticket: Ticket, refusal: Refusal) {
    reply(lane, ticket, Reply::Failed(refusal.into()));
}

#[inline(always)]
fn reply(lane: &mut Lane, ticket: Ticket, reply: Reply) {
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
        | Reply::Reference(_)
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
