//! Admits each call of a connection before its message is read, and sends it on its way: the
//! [short one](super::unary), or the long one through tonic.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use hyper::Request;
use meridian_cluster::Role;
use meridian_http2::{Request as Body, Reset, StreamId};
use meridian_model::limits::{MESSAGE_TIME, SHORT_CALL_BYTES};
use tonic::Status;

use super::bodies::{Inbound, Outbound};
use super::door;
use super::gate::{Admitted, Gate, check_room};
use super::head::{Head, slim_request};
use super::json;
use super::methods::Rules;
use super::session::{Incoming, Outgoing, Session};
use super::slices;
use super::unary::{self, Method, Respond, Waiting};

pub(super) struct Calls {
    pub gate: Arc<Gate>,
    pub session: Arc<Session>,
    /// Calls that may yet prove short, until their message has come. The oldest is first.
    awaited: BTreeMap<StreamId, (Method, Admitted)>,
}

impl Calls {
    pub fn new(gate: Arc<Gate>) -> Self {
        Self { session: Session::new(gate.place.clone()), gate, awaited: BTreeMap::new() }
    }

    pub fn begin(&mut self, id: StreamId, head: &Head) {
        let path = head.path();
        if json::is_for(head) {
            return json::http2::begin(&self.gate, &self.session, id, head);
        }
        let rules = Rules::at(path);
        let mut call = match self.gate.admit(head, path, &rules) {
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
        let desk = self.gate.api.desk_of(&self.session.place);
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
            let overlaps = state.http.open_streams() > 1;
            drop(state);
            let (lanes, token, charge) = (&self.gate.api.meters.lanes, call.permit.id, call.charge);
            match door::enter(lanes, Instant::now(), method.kind(), token) {
                Ok(pass) => {
                    let respond = Respond::Stream(Outgoing(self.session.clone(), id));
                    desk.leave(
                        request,
                        millis_left,
                        Waiting { method, token, pass, overlaps, respond, charge },
                    );
                }
                Err(why) => self.session.refuse_for_overload(id, why, lanes.are_best_avoided()),
            }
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
        let (place, token) = (&self.session.place, permit.id);
        charge.set(long_bytes);
        let body = Incoming(self.session.clone(), id);
        let (body, buffers) = Inbound::new(body, place.clone(), rules, deadline.began);
        let response = self.gate.dispatch(head.map(|()| body), rules, permit.clone(), deadline);
        let watched = rules.ends_with_token.then_some(permit);
        let cut_off = async move {
            let Some(permit) = watched else { return std::future::pending().await };
            Status::from(permit.ended().await)
        };
        let outbound = Outbound::new(place.clone(), rules.is_stream);
        let respond = Outgoing(self.session.clone(), id);
        let serve = Box::pin(async move {
            // An error means that the caller has gone away.
            let _ = outbound.send(response, respond, cut_off).await;
            drop((charge, buffers));
        });
        // On its connection's thread, even if it comes before that has moved there.
        slices::spawn(place.home().expect("it has been admitted"), move || token, serve);
    }
}
