//! A request's way in: it is checked, and then starts, waits for [admission](super::admission) or is refused.

use std::hint::select_unpredictable;

use meridian_model::limits::SMALL_READ_WALLETS;
use meridian_model::{
    Conditions, GroupId, Invalid, Leg, OPEN_WALLETS_MAX, Overload, PackedRequest, READ_WALLETS_MAX,
    Refusal, Reply, Request, Sharding, SmallRequest,
};
use meridian_protocol::ports::{RequestTime, Requests, Safeguard, Ticket, TokenId};
use meridian_time::{Monotonic, Span};

use super::admission::{AdmissionDecision, Seat, leaders};
use super::calls::Call;
use super::leaving::{refuse, reply};
use super::seen::Ahead;
use super::stamping::read_at;
use super::{Admitted, Arrival, Front};
use crate::lane::Lane;

impl Front {
    /// One that can start at once goes straight to its batch. Any other is unpacked, and waits or is refused as all requests are.
    pub fn accept_small(&mut self, lane: &mut Lane, requests: &Requests) {
        let (now, counter, token) = (lane.turn.now, lane.turn.counter(), requests.time.token);
        let (waited, mut wallets) = (counter - requests.time.sent, Wallets::default());
        let terms_of = |lane: &Lane, conditions| {
            let RequestTime { seen, deadline, .. } = requests.time_of(conditions);
            let own =
                lane.order.clock.ok().filter(|own| seen < own.latest && counter <= deadline)?;
            lane.order.is_abreast().then(|| (own.latest + (deadline - counter), seen))
        };
        let (mut last, may_any_lag) = (None, lane.peers.links.lags.any_unbearable(now));
        for (ticket, (request, conditions)) in (requests.first_ticket..).zip(requests.small.iter())
        {
            let terms = match last {
                Some((same, terms)) if same == conditions => terms,
                _ => last.insert((conditions, terms_of(lane, conditions))).1,
            };
            if let Some((deadline, seen)) = terms {
                wallets.take(lane, request);
                let groups = wallets.groups().iter().copied();
                let is_read = matches!(request, PackedRequest::Read { .. });
                let window =
                    self.admission.riskiest(lane, groups, is_read).expect("it has a wallet");
                if !(may_any_lag && self.laggards.include_any(lane, wallets.groups()))
                    && let AdmissionDecision::Start =
                        self.admission.decide(now, window, token, waited, self.started())
                {
                    let seat = self.admission.seat(window, request.weight(wallets.count));
                    self.admission.start(now, seat, token);
                    let admitted = Admitted { ticket, token, deadline, seen, window: Some(seat) };
                    self.add_small(lane, admitted, request, &wallets);
                    continue;
                }
            }
            lane.turn.counters.requests_unpacked += 1;
            self.accept(lane, ticket, request.into(), requests.time_of(conditions));
        }
    }

    #[inline(always)]
    fn add_small(
        &mut self,
        lane: &mut Lane,
        admitted: Admitted,
        request: PackedRequest,
        known: &Wallets,
    ) {
        match request {
            PackedRequest::Read { wallets, is_leased } => {
                self.add_read(lane, admitted, (wallets, known.groups()), is_leased)
            }
            PackedRequest::Transfer(transfer) => {
                let is_hasty = lane.order.may_hasten_plain(
                    &lane.turn,
                    &lane.peers,
                    (transfer.identity.owner, &known.legs[..known.count]),
                    (known.owners_group, known.groups().iter().copied()),
                );
                self.add_transfer(lane, admitted, transfer, known.owners_group, is_hasty)
            }
        }
    }

    #[inline(never)]
    fn add_single(&mut self, lane: &mut Lane, admitted: Admitted, request: SmallRequest) {
        let (mut packed, mut wallets) = (std::mem::take(&mut self.scratch), Wallets::default());
        packed.push(request, Conditions::default());
        for (request, _) in packed.iter() {
            wallets.take(lane, request);
            self.add_small(lane, admitted, request, &wallets);
        }
        packed.clear();
        self.scratch = packed;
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
        let deadline = match lane.order.clock_for(&request) {
            Err(why) => return refuse(lane, ticket, why.into()),
            Ok(_) if time.deadline < counter => return refuse(lane, ticket, Refusal::Expired),
            Ok(own) => own.latest + (time.deadline - counter),
        };
        let (now, seat) = (lane.turn.now, self.admission.seat_for(lane, &request));
        let (window, token) = (seat.window, time.token);
        let standing = || [self.admission.is_full(now, window), self.admission.is_light(token)];
        if leaders::are_too_slow(lane, &request, standing) {
            return refuse(lane, ticket, Overload::SlowLeader.refusal());
        }
        let waited = (counter - time.sent).max(Span::ZERO);
        let arrival = Arrival { ticket, request, deadline, seen: time.seen };
        match self.admission.decide(now, window, token, waited, self.started()) {
            AdmissionDecision::Start => self.admit(lane, seat, token, arrival),
            AdmissionDecision::Queue => {
                lane.turn.counters.queued += 1;
                self.admission.queue(now - waited, seat, token, arrival);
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
        while self.started() < lane.turn.config.limits.requests
            && let Some((seat, token, arrival)) = self.admission.next(lane.turn.now)
        {
            self.admit(lane, seat, token, arrival);
            if lane.peers.inbox.len() >= messages_max {
                return true;
            }
        }
        false
    }

    #[inline(always)]
    fn admit(&mut self, lane: &mut Lane, seat: Seat, token: TokenId, arrival: Arrival) {
        let Arrival { ticket, request, deadline, seen } = arrival;
        let own = match lane.order.clock_for(&request) {
            Err(why) => return refuse(lane, ticket, why.into()),
            Ok(own) if deadline < own.earliest => return refuse(lane, ticket, Refusal::Expired),
            Ok(own) if own.latest <= seen => {
                return refuse(lane, ticket, Refusal::BehindCaller { by: seen - own.latest });
            }
            Ok(own) => own,
        };
        self.admission.start(lane.turn.now, seat, token);
        let admitted = Admitted { ticket, token, deadline, seen, window: Some(seat) };
        if let Some(small) = SmallRequest::of(&request).filter(|_| lane.order.is_abreast()) {
            return self.add_single(lane, admitted, small);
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
        Request::OpenNamed { terms, wallets } => {
            terms.check().and(meridian_model::NamedWallet::check_all(wallets))?;
            wallets.iter().map(|it| sharding.group_of(it.wallet)).is_sorted_by(|a, b| a == b)
        }
        Request::Balances { wallets, .. } | Request::Wallets { wallets, .. } => {
            wallets.len() <= READ_WALLETS_MAX
        }
        Request::Settled { wallets } => wallets.len() <= SMALL_READ_WALLETS,
        Request::Scan { group, scan, .. } if let Some(wallet) = scan.wallet() => {
            sharding.group_of(wallet) == *group
        }
        Request::Scan { group, .. } if *group >= sharding.groups => {
            return Err(Invalid::Malformed { why: "the cluster has no group of that number" });
        }
        Request::Scan { .. }
        | Request::Now
        | Request::LocalNow
        | Request::Transfer(_)
        | Request::Lookup(_)
        | Request::Find(_)
        | Request::Line(..) => true,
    };
    if fits { Ok(()) } else { Err(Invalid::Oversized) }
}

/// Those of one small request.
struct Wallets {
    count: usize,
    groups: [GroupId; SmallRequest::WALLETS_MAX],
    /// These two are a transfer's.
    legs: [Leg; SmallRequest::WALLETS_MAX],
    owners_group: GroupId,
}

impl Default for Wallets {
    fn default() -> Self {
        Self { count: 0, groups: [0; _], legs: [Leg { wallet: 0, change: 0 }; _], owners_group: 0 }
    }
}

impl Wallets {
    #[inline(always)]
    fn take(&mut self, lane: &Lane, request: PackedRequest) {
        let (sharding, mut count) = (lane.turn.config.topology.sharding, 0);
        match request {
            PackedRequest::Read { wallets, .. } => {
                for &wallet in wallets {
                    self.groups[count] = sharding.group_of(u64::from_ne_bytes(wallet));
                    count += 1;
                }
            }
            PackedRequest::Transfer(transfer) => {
                for leg in transfer.legs() {
                    let (group, is_owners) =
                        (sharding.group_of(leg.wallet), leg.wallet == transfer.identity.owner);
                    self.owners_group = select_unpredictable(is_owners, group, self.owners_group);
                    (self.groups[count], self.legs[count]) = (group, leg);
                    count += 1;
                }
            }
        }
        self.count = count;
    }

    #[inline(always)]
    fn groups(&self) -> &[GroupId] {
        &self.groups[..self.count]
    }
}

fn may_hasten(lane: &Lane, request: &Request) -> bool {
    let Request::Transfer(transfer) = request else { return false };
    let sharding = lane.turn.config.topology.sharding;
    let groups = (
        sharding.group_of(transfer.identity.owner),
        transfer.legs.iter().map(|it| sharding.group_of(it.wallet)),
    );
    transfer.plain().is_some_and(|it| {
        lane.order.may_hasten_plain(&lane.turn, &lane.peers, (it.identity.owner, it.legs), groups)
    })
}
