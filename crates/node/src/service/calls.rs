//! Admits each call of a connection before its message is read, and sends it on its way: the
//! [short one](super::unary), or the long one through tonic.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use hyper::Request;
use hyper::service::Service;
use meridian_api::status_of;
use meridian_cluster::{NodeKeys, Role};
use meridian_http2::{Request as Body, Reset, StreamId};
use meridian_model::limits::{CALL_BYTES, Limit, MESSAGE_TIME, SHORT_CALL_BYTES};
use meridian_model::{NodeId, Refusal};
use tonic::Status;
use tracing::Instrument;

use super::access::Permit;
use super::bodies::{Inbound, Outbound};
use super::deadline::Deadline;
use super::head::{Head, slim_request};
use super::meters::{Caller, Queues};
use super::methods::Rules;
use super::session::{Incoming, Outgoing, Session};
use super::unary::{self, Method, Waiting};
use super::{Api, tell_if_sick};
use crate::port::{Charge, Place};

/// A node that has shown its certificate, and the keys by which that was checked.
pub type Certified = (NodeId, Arc<NodeKeys>);

pub(super) struct Calls {
    pub api: Arc<Api>,
    pub session: Arc<Session>,
    peer: Option<Certified>,
    queues: Arc<Queues>,
    /// Calls that may yet prove short, until their message has come. The oldest is first.
    awaited: BTreeMap<StreamId, (Method, Admitted)>,
}

/// A call whose message has not been read.
struct Admitted {
    permit: Arc<Permit>,
    deadline: Deadline,
    charge: Charge,
    /// What it takes on the long way, before it has any message.
    long_bytes: usize,
}

impl Calls {
    pub fn new(api: Arc<Api>, place: Arc<Place>, peer: Option<Certified>) -> Self {
        let session = Session::new(place);
        Self { api, session, peer, queues: Arc::default(), awaited: BTreeMap::new() }
    }

    pub fn begin(&mut self, id: StreamId, head: &Head) {
        let path = head.path();
        let rules = Rules::at(path);
        let mut call = match self.admit(head, path, &rules) {
            Ok(admitted) => admitted,
            Err(status) => return self.session.refuse(id, status),
        };
        let may_be_short = call.permit.role.budget() != Role::Auditor && head.encoding().is_none();
        match Method::at(path).filter(|_| may_be_short) {
            Some(method) => {
                call.charge.set(SHORT_CALL_BYTES);
                self.go_short(id, method, call);
            }
            None => self.go_long(id, slim_request(path, head.encoding()), &rules, call),
        }
    }

    /// Something has come on that stream.
    pub fn look_at(&mut self, id: StreamId) {
        if let Some((method, call)) = self.awaited.remove(&id) {
            self.go_short(id, method, call);
        }
    }

    /// Of calls that begin together, a client sends all the headers first. So it may have to wait.
    fn go_short(&mut self, id: StreamId, method: Method, call: Admitted) {
        let desk = self.api.desk_of(&self.session.place);
        let mut state = self.session.state.lock();
        let request = match state.http.peek(id, unary::BYTES_MAX) {
            Ok(Body::Whole(message)) => method.decode_for(&call.permit, message),
            Ok(Body::TooLong) => None,
            Ok(Body::Unfinished) => return drop(self.awaited.insert(id, (method, call))),
            Err(Reset) => return,
        };
        if let (Some(request), Some(millis_left), Some(desk)) =
            (request, call.deadline.left(), desk)
        {
            state.http.stop_reading(id);
            drop(state);
            let respond = Outgoing(self.session.clone(), id);
            let (token, charge) = (call.permit.id, call.charge);
            desk.leave(request, millis_left, Waiting { method, token, respond, charge });
        } else {
            drop(state);
            self.prove_long(id, method, call);
        }
    }

    /// When the time for the oldest awaited message is up.
    pub fn next_overdue(&self) -> Option<Instant> {
        self.awaited.values().next().map(|(_, call)| call.deadline.began + MESSAGE_TIME)
    }

    /// The long way refuses such calls.
    pub fn give_up_overdue(&mut self, now: Instant) {
        while self.next_overdue().is_some_and(|due| due <= now)
            && let Some((id, (method, call))) = self.awaited.pop_first()
        {
            self.prove_long(id, method, call);
        }
    }

    fn prove_long(&self, id: StreamId, method: Method, call: Admitted) {
        let path = method.path();
        match check_room(&self.session.place, call.long_bytes - call.charge.bytes()) {
            Ok(()) => self.go_long(id, slim_request(path, None), &Rules::at(path), call),
            Err(status) => self.session.refuse(id, status),
        }
    }

    fn go_long(&self, id: StreamId, head: Request<()>, rules: &Rules, call: Admitted) {
        let Admitted { permit, deadline, mut charge, long_bytes } = call;
        let (api, place) = (&self.api, &self.session.place);
        charge.set(long_bytes);
        let span = match rules.is_command() {
            true => tracing::error_span!("command", token = permit.name, from = %place.address),
            false => tracing::Span::none(),
        };
        if rules.is_command() {
            tracing::info!(parent: &span, method = head.uri().path(), "a command was given");
        }
        let body = Incoming(self.session.clone(), id);
        let (body, buffers) = Inbound::new(body, place.clone(), rules, deadline.began);
        let mut request = head.map(|()| body);
        request.extensions_mut().insert(Caller {
            permit: permit.clone(),
            role: permit.role.budget(),
            place: place.clone(),
            queues: self.queues.clone(),
            meters: api.meters.clone(),
        });
        request.extensions_mut().insert(deadline);
        let response = api.routes.call(request);
        let is_sick = api.meters.lanes.are_best_avoided();
        let response = async move {
            let Ok(mut response) = response.instrument(span).await;
            tell_if_sick(&mut response, is_sick);
            response
        };
        let watched = rules.ends_with_token.then_some(permit);
        let cut_off = async move {
            let Some(permit) = watched else { return std::future::pending().await };
            Status::from(permit.ended().await)
        };
        let outbound = Outbound::new(place.clone(), rules.is_stream);
        let respond = Outgoing(self.session.clone(), id);
        // On its connection's thread, even if it comes before that has moved there.
        place.home().expect("it has been admitted").spawn(async move {
            // An error means that the caller has gone away.
            let _ = outbound.send(response, respond, cut_off).await;
            drop((charge, buffers));
        });
    }

    /// A node that our file lacks has been added since, and may bring the file that says so.
    fn permit_for_node(&self, (id, checked_by): &Certified) -> Result<Option<Arc<Permit>>, Status> {
        if !self.api.node.keys().is_some_and(|keys| keys.trusts_all_of(checked_by)) {
            return Err(Status::unavailable(
                "an authority has been dropped since this connection was made",
            ));
        }
        let cluster = self.api.node.cluster.load();
        let name = cluster.nodes.get(usize::from(*id)).map(|it| it.name.clone());
        let name = format!("certificate of {}", name.unwrap_or_else(|| format!("node {id}")));
        Ok((!cluster.is_node_revoked(*id)).then(|| Permit::unlimited(name, Role::Operator)))
    }

    fn admit(&self, head: &Head, path: &str, rules: &Rules) -> Result<Admitted, Status> {
        let (api, place) = (&self.api, &self.session.place);
        let peer = self.peer.as_ref().filter(|_| rules.is_for_nodes);
        let permit = peer.map_or(Ok(None), |peer| self.permit_for_node(peer))?;
        let permit = permit.map_or_else(|| api.node.access.permit_for(head.token()), Ok);
        let permit = permit.inspect_err(|_| place.deny())?;
        let role = permit.role.budget();
        place.identify(role, permit.id);
        place.move_to(|| match role {
            Role::Auditor => api.auditors_thread.clone(),
            _ => api.thread_for_a_payer(),
        });
        permit.check_role(rules.role)?;
        let encoding = head.encoding().map_or(0, |it| it.len());
        let long_bytes = CALL_BYTES + rules.bytes + path.len() + encoding;
        check_room(place, long_bytes)?;
        let deadline = Deadline { began: Instant::now(), millis_left: head.millis_left() };
        Ok(Admitted { permit, deadline, charge: place.charge(0), long_bytes })
    }
}

pub fn check_room(place: &Place, bytes: usize) -> Result<(), Status> {
    if !place.has_room_for(bytes) {
        place.refuse(Limit::ConnectionMemory, 1);
        return Err(status_of(Refusal::OverLimit(Limit::ConnectionMemory)));
    }
    Ok(())
}
