//! Requests and their replies, timed by true time at the node's own door.
//!
//! No delay stands between a client and a node, since any would only hide a mistake of the gate.
//! Where the real client is simulated, each of its tries is such a call, and so is the request as
//! its own caller saw it.

use std::hash::Hash;

use meridian_engine::{Input, Reading, RequestTime, Requests, TokenId};
use meridian_model::{
    Conditions, Endpoint, Failure, Kind, NodeId, Reason, Reply, Request, SmallRequest, Transfer,
};
use meridian_time::{Span, Timestamp};

use super::World;
use super::daemon::Caller;
use crate::Check;

pub type CallId = usize;

#[derive(Clone, Debug)]
pub struct Call {
    pub request: Request,
    pub to: Endpoint,
    pub start: Timestamp,
    /// When it ended, and how. A call whose node crashed ends as [`Failure::Unknown`].
    pub end: Option<(Timestamp, Reply)>,
    /// Whether its node's clock was excused from the truth when the reply was made.
    pub by_wrong_clock: bool,
    /// Of the process that was asked. A client has none.
    life: u32,
    /// The client whose try it is.
    caller: Option<Caller>,
}

impl Call {
    pub fn reply(&self) -> Option<&Reply> {
        self.end.as_ref().map(|(_, reply)| reply)
    }

    /// Whether only a client's dispatcher heard its reply.
    pub fn is_a_try(&self) -> bool {
        self.caller.is_some()
    }

    /// Whether a client was asked, and not a node.
    pub fn is_to_client(&self) -> bool {
        self.life == 0
    }
}

impl World {
    /// Hands a request to a lane now. Gives `None` if its node is down.
    pub fn ask(&mut self, to: Endpoint, request: Request) -> Option<CallId> {
        self.ask_for(to, request, RequestTime::default(), None)
    }

    /// The same with a deadline.
    pub fn ask_within(&mut self, to: Endpoint, request: Request, left: Span) -> Option<CallId> {
        let time = RequestTime { deadline: self.counter(to.node) + left, ..RequestTime::default() };
        self.ask_for(to, request, time, None)
    }

    /// The same for a caller with this token.
    pub fn ask_by(&mut self, to: Endpoint, request: Request, token: TokenId) -> Option<CallId> {
        self.ask_for(to, request, RequestTime { token, ..RequestTime::default() }, None)
    }

    /// The same for a caller that has `seen` a timestamp.
    pub fn ask_above(&mut self, to: Endpoint, request: Request, seen: Timestamp) -> Option<CallId> {
        self.ask_for(to, request, RequestTime { seen, ..RequestTime::default() }, None)
    }

    pub(super) fn ask_for(
        &mut self,
        to: Endpoint,
        request: Request,
        time: RequestTime,
        caller: Option<Caller>,
    ) -> Option<CallId> {
        self.nodes[usize::from(to.node)].process.as_ref()?;
        let id = self.calls.len();
        self.narrate(format_args!("call {id} asks node {}.{}: {request:?}", to.node, to.lane));
        let mut requests = Requests::one(id as u64, request.clone(), time);
        // As by a stream, and otherwise as by a call of its own.
        if let Some(small) = SmallRequest::of(&request).filter(|_| !id.is_multiple_of(3)) {
            requests.requests.clear();
            requests.small.push(small, Conditions::default());
        }
        self.deliver(to, Input::Requests(requests));
        let (start, life) = (self.now, self.nodes[usize::from(to.node)].life);
        self.calls.push(Call {
            request,
            to,
            start,
            end: None,
            by_wrong_clock: false,
            life,
            caller,
        });
        Some(id)
    }

    pub(super) fn record_report(&mut self, client: NodeId, request: Request) -> CallId {
        let (id, to, start) = (self.calls.len(), Endpoint { node: client, lane: 0 }, self.now);
        self.narrate(format_args!("call {id} asks client {client}: {request:?}"));
        // A client does not say which node answered. Its tries are held to their clocks.
        self.calls.push(Call {
            request,
            to,
            start,
            end: None,
            by_wrong_clock: true,
            life: 0,
            caller: None,
        });
        id
    }

    pub fn calls(&self) -> &[Call] {
        &self.calls
    }

    /// Promise P4, judged by the reading of the turn that made the reply.
    pub(super) fn inspect_reply(&mut self, id: CallId, reply: &Reply, reading: Reading) {
        let names_a_time = matches!(
            reply,
            Reply::Now(_) | Reply::Opened { .. } | Reply::Transfer(_) | Reply::Balances { .. }
        );
        if let (true, Err(refusal)) = (names_a_time, reading.interval) {
            self.object(Check::Honest, format!("call {id} got {reply:?} although {refusal}"));
        }
        self.calls[id].by_wrong_clock = self.clock_is_excused(self.calls[id].to.node);
    }

    pub(super) fn take_reply(&mut self, from: Endpoint, id: CallId, reply: Reply) {
        let (call, node) = (&self.calls[id], &self.nodes[usize::from(from.node)]);
        // Its caller's connection is to the machine that ran on after the snapshot.
        if node.second_future == Some(node.life) && call.life != node.life {
            return;
        }
        if call.end.is_some() || call.to != from {
            self.object(Check::OneReply, format!("{from:?} also answered {call:?} with {reply:?}"));
        }
        self.end_call(id, reply);
    }

    pub(super) fn end_call(&mut self, id: CallId, reply: Reply) {
        self.narrate(format_args!("call {id} is answered: {reply:?}"));
        (self.now, id).hash(&mut self.digest);
        if let (Request::Transfer(sent), Reply::Transfer(outcome)) =
            (&self.calls[id].request, &reply)
        {
            self.count(path_of(sent, outcome.reason));
        }
        match self.calls[id].caller {
            Some(caller) => self.hand_to_api(caller, reply.clone()),
            None => self.ended.push_back(id),
        }
        self.calls[id].end = Some((self.now, reply));
    }

    pub(super) fn drop_calls_on(&mut self, node: u16, life: u32) {
        for (id, call) in self.calls.iter_mut().enumerate() {
            if (call.to.node, call.life) == (node, life) && call.end.is_none() {
                call.end = Some((self.now, Reply::Failed(Failure::Unknown)));
                self.ended.extend(call.caller.is_none().then_some(id));
            }
        }
    }
}

/// The name under which an outcome is counted.
fn path_of(sent: &Transfer, reason: Option<Reason>) -> &'static str {
    match (reason, sent.kind()) {
        (Some(Reason::Funds), _) => "declined: funds",
        (Some(Reason::Deadline), _) => "declined: deadline",
        (Some(Reason::Expired), _) => "declined: expired",
        (Some(Reason::Settled), _) => "declined: settled",
        (Some(Reason::Exceeded), _) => "declined: exceeded",
        (Some(Reason::Closed), _) => "declined: closed",
        (Some(Reason::Frozen), _) => "declined: frozen",
        (Some(Reason::NotEmpty), _) => "declined: not-empty",
        (Some(Reason::Cap), _) => "declined: cap",
        (Some(Reason::Limit), _) => "declined: limit",
        (Some(Reason::Hidden), _) => unreachable!("only a node's API hides a reason"),
        (None, Some(Kind::Transfer { is_privileged: true, .. })) => "confirmed: chargeback",
        (None, Some(Kind::Transfer { refunds: Some(_), .. })) => "confirmed: refund",
        (None, Some(Kind::Transfer { legs, .. }))
            if legs.iter().any(|it| it.currency != legs[0].currency) =>
        {
            "confirmed: exchange"
        }
        (None, None | Some(Kind::Transfer { .. })) => "confirmed: transfer",
        (None, Some(kind)) if kind.is_hold_for_zero() => "confirmed: hold for zero",
        (None, Some(Kind::Replace { .. })) => "confirmed: replacement",
        (None, Some(Kind::CaptureWithTip { .. })) => "confirmed: capture with a tip",
        (None, Some(Kind::Hold { .. })) => "confirmed: hold",
        (None, Some(Kind::Capture { .. })) => "confirmed: capture",
        (None, Some(Kind::Void { .. })) => "confirmed: void",
        (None, Some(Kind::Amend { .. })) => "confirmed: amendment",
    }
}
