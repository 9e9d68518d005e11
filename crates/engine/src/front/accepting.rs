//! A request's way in: it is checked, and then starts, waits for [admission](super::admission) or is refused.

use meridian_model::limits::SMALL_READ_WALLETS;
use meridian_model::{
    GroupId, Invalid, OPEN_WALLETS_MAX, Overload, READ_WALLETS_MAX, Refusal, Reply, Request,
    Sharding, SmallRequest,
};
use meridian_protocol::ports::{RequestTime, Safeguard, Ticket, TokenId};
use meridian_time::{Monotonic, Span};

use super::admission::{AdmissionDecision, leaders};
use super::calls::Call;
use super::leaving::{refuse, reply};
use super::seen::Ahead;
use super::stamping::read_at;
use super::{Admitted, Arrival, Front};
use crate::lane::Lane;

impl Front {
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
        | Request::Line(..) => true,
    };
    if fits { Ok(()) } else { Err(Invalid::Oversized) }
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
