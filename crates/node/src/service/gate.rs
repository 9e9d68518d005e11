//! What every call of a connection passes, be it in gRPC or in JSON: the check of its token and of its
//! room, and then the way to the services.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use hyper::body::Body;
use hyper::service::Service;
use hyper::{Request, Response};
use meridian_api::{EPOCH_HEADER, status_of};
use meridian_cluster::{NodeKeys, Role};
use meridian_model::limits::{CALL_BYTES, Limit};
use meridian_model::{NodeId, Refusal};
use tonic::Status;
use tracing::Instrument;

use super::access::{Denial, Permit};
use super::deadline::Deadline;
use super::head::Head;
use super::meters::{Caller, Queues};
use super::methods::Rules;
use super::{Api, tell_if_sick};
use crate::port::{Charge, Place};

/// A node that has shown its certificate, and the keys by which that was checked.
pub type Certified = (NodeId, Arc<NodeKeys>);

pub(super) struct Gate {
    pub api: Arc<Api>,
    pub place: Arc<Place>,
    peer: Option<Certified>,
    queues: Arc<Queues>,
}

/// A call whose message has not been read.
pub struct Admitted {
    pub permit: Arc<Permit>,
    pub deadline: Deadline,
    pub charge: Charge,
    /// What it takes on the long way, before it has any message.
    pub long_bytes: usize,
}

impl Gate {
    pub fn new(api: Arc<Api>, place: Arc<Place>, peer: Option<Certified>) -> Arc<Self> {
        Arc::new(Self { api, place, peer, queues: Arc::default() })
    }

    /// The long way, through tonic.
    pub fn dispatch<B>(
        &self,
        mut request: Request<B>,
        rules: &Rules,
        permit: Arc<Permit>,
        deadline: Deadline,
    ) -> impl Future<Output = Response<tonic::body::Body>> + use<B>
    where
        B: Body<Data = Bytes, Error: Into<tonic::codegen::StdError>> + Send + 'static,
    {
        crate::stir::CALLERS.stir();
        let (api, place) = (&self.api, &self.place);
        let span = match rules.is_command() {
            true => tracing::error_span!("command", token = permit.name, from = %place.address),
            false => tracing::Span::none(),
        };
        if rules.is_command() {
            tracing::info!(parent: &span, method = request.uri().path(), "a command was given");
        }
        request.extensions_mut().insert(Caller {
            role: permit.role.budget(),
            permit,
            place: place.clone(),
            queues: self.queues.clone(),
            meters: api.meters.clone(),
        });
        request.extensions_mut().insert(deadline);
        let response = api.routes.call(request);
        let is_sick = api.meters.lanes.are_best_avoided();
        async move {
            let Ok(mut response) = response.instrument(span).await;
            tell_if_sick(&mut response, is_sick);
            response
        }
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

    fn deny(&self, denial: Denial, rules: &Rules) -> Status {
        self.place.deny();
        let mut status = Status::from(denial);
        if rules.offers_a_file() && matches!(denial, Denial::Revoked | Denial::Expired) {
            status.metadata_mut().insert(EPOCH_HEADER, self.api.node.cluster.load().epoch.into());
        }
        status
    }

    pub fn admit(&self, head: &Head, path: &str, rules: &Rules) -> Result<Admitted, Status> {
        let (api, place) = (&self.api, &self.place);
        let peer = self.peer.as_ref().filter(|_| rules.is_for_nodes);
        let permit = peer.map_or(Ok(None), |peer| self.permit_for_node(peer))?;
        let permit = match permit {
            None if rules.is_for_joiners => api.node.permit_to_join(head.token()),
            permit => permit.map_or_else(|| api.node.access.permit_for(head.token()), Ok),
        };
        let permit = permit.map_err(|denial| self.deny(denial, rules))?;
        let role = permit.role.budget();
        place.identify(role, permit.id);
        place.move_to(|| match role {
            Role::Auditor => api.auditors_thread.clone(),
            _ => api.thread_for_a_payer(),
        });
        permit.check_rules(rules)?;
        let encoding = head.encoding().map_or(0, |it| it.len());
        let long_bytes = CALL_BYTES + rules.bytes + path.len() + encoding;
        check_room(place, long_bytes)?;
        let deadline = Deadline {
            began: Instant::now(),
            waited_millis: place.waited_millis.load(std::sync::atomic::Ordering::Relaxed),
            millis_left: head.millis_left(),
        };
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
