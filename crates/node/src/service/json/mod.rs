//! Calls in JSON, over HTTP/1.1 or HTTP/2. [`meridian_rest`] translates each into a call of gRPC, which
//! passes the same [`Gate`] and takes the same way as any other. So tokens, limits and batches are shared.

mod body;
pub mod console;
pub mod http1;
pub mod http2;

use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use bytes::{Buf, Bytes, BytesMut};
use futures_util::stream::{self, BoxStream};
use futures_util::{Stream, StreamExt};
use http_body_util::{BodyExt, Full};
use hyper::header::{self, HeaderValue};
use hyper::{Response, StatusCode};
use meridian_api::{MESSAGE_BYTES_MAX, status_of};
use meridian_cluster::Role;
use meridian_model::limits::{Limit, MESSAGE_TIME, SHORT_CALL_BYTES};
use meridian_model::{Failure, Refusal};
use meridian_rest::{Answer, BatchAnswer, JSON, Listing, OPENAPI, OPENAPI_PATH, Reply, Route};
use tokio::sync::oneshot;
use tonic::{Code, Status};

use super::access::Permit;
use super::bodies::PREFIX_BYTES;
use super::door;
use super::gate::{Admitted, Gate, check_room};
use super::head::{Head, slim_request};
use super::methods::Rules;
use super::tell_if_sick;
use super::unary::{self, Method, Respond, Waiting};
use crate::port::{Charge, Place};

/// Its pieces are charged to the connection until they have been sent.
pub enum Body {
    Whole(Bytes),
    /// After an error the transport must break it off, so that no caller takes it for whole.
    Long(BoxStream<'static, Result<Bytes, CutShort>>),
}

#[derive(Debug, thiserror::Error)]
#[error("a long answer was cut short")]
pub struct CutShort(pub Status);

/// Among the calls of HTTP/2.
pub fn is_for(head: &Head) -> bool {
    head.path().starts_with(meridian_rest::PREFIX) || head.method() != "POST"
}

/// A call that has been admitted, and whose body has not been read.
pub struct Call {
    gate: Arc<Gate>,
    route: &'static Route,
    target: String,
    accept: String,
    admitted: Admitted,
}

impl Call {
    /// The error is the whole response, which may be no failure.
    pub fn admit(gate: &Arc<Gate>, head: &Head) -> Result<Self, Box<Response<Body>>> {
        let (method, path) = (head.method(), head.path());
        let refuse = |answer| Box::new(whole(gate, answer));
        let route = Route::find(method, path).map_err(|answer| {
            // No token has been looked at, so it counts against a stranger.
            gate.place.deny();
            if (method, path) == ("GET", OPENAPI_PATH) {
                return respond(gate, JSON, Body::Whole(Bytes::from_static(OPENAPI.as_bytes())))
                    .into();
            }
            let mut response = refuse(answer);
            if response.status() == StatusCode::METHOD_NOT_ALLOWED {
                let verbs = Route::verbs_at(path).try_into().expect("they are letters");
                response.headers_mut().insert(header::ALLOW, verbs);
            }
            response
        })?;
        let admitted = gate.admit(head, &route.call, &Rules::at(&route.call));
        let mut admitted = admitted.map_err(|status| refuse(status.into()))?;
        route.check_content_type(head.content_type()).map_err(refuse)?;
        if let Some(text) = head.timeout() {
            let why = "the timeout must be a whole number of milliseconds, above zero";
            let millis = text.parse().ok().filter(|&millis| millis > 0);
            admitted.deadline.millis_left =
                millis.ok_or_else(|| refuse(Answer::malformed(StatusCode::BAD_REQUEST, why)))?;
        }
        let (target, accept) = (head.target(), head.accept().to_owned());
        admitted.charge.set(SHORT_CALL_BYTES + target.len() + accept.len());
        Ok(Self { gate: gate.clone(), route, target, accept, admitted })
    }

    pub async fn answer<E>(self, body: impl Stream<Item = Result<Bytes, E>>) -> Response<Body> {
        let gate = self.gate.clone();
        self.serve(body).await.unwrap_or_else(|answer| whole(&gate, answer))
    }

    async fn serve<E>(
        self,
        body: impl Stream<Item = Result<Bytes, E>>,
    ) -> Result<Response<Body>, Answer> {
        let Self { gate, route, target, accept, admitted } = self;
        let Admitted { permit, deadline, mut charge, long_bytes } = admitted;
        let (place, due) = (&gate.place, deadline.began + MESSAGE_TIME);
        let body = tokio::time::timeout_at(due.into(), read(body, place)).await.map_err(|_| {
            place.refuse(Limit::MessageTime, 1);
            Failure::from(Refusal::OverLimit(Limit::MessageTime))
        });
        let (body, body_charge) = body??;
        let millis_left = deadline.left().ok_or(Failure::from(Refusal::Expired))?;
        let (message, items) = route.translate(&target, &body, millis_left)?;
        drop((body, body_charge));

        if permit.role.budget() != Role::Auditor
            && message.len() <= unary::BYTES_MAX
            && let Some(method) = Method::at(&route.call)
            && let Some(desk) = gate.api.desk_of(place)
            && let Some(request) = method.decode_for(&permit, &message)
        {
            let entered =
                door::enter(&gate.api.meters.lanes, Instant::now(), method.kind(), permit.id);
            let pass = entered.map_err(Failure::from)?;
            let (task, reply) = oneshot::channel();
            // Its caller may have other connections, so nothing shows that it waits for its answers.
            let waiting = Waiting {
                method,
                token: permit.id,
                pass,
                overlaps: true,
                respond: Respond::Task(task),
                charge,
            };
            desk.leave(request, millis_left, waiting);
            let reply = reply.await.map_err(|_| Failure::Unknown)??;
            return Ok(whole(&gate, route.answer(&reply[PREFIX_BYTES..])));
        }

        let rules = Rules::at(&route.call);
        let bytes = long_bytes + (1 + rules.growth) * message.len() + items * RESULT_BYTES;
        check_room(place, bytes)?;
        charge.set(charge.bytes() + bytes);
        let request = slim_request(&route.call, None).map(|()| Full::new(Bytes::from(message)));
        let response = gate.dispatch(request, &rules, permit.clone(), deadline);
        // The future of a short call stays small.
        Box::pin(async move {
            let watched = rules.ends_with_token.then_some(permit);
            let mut replies = Replies::of(response.await, watched, charge)?;
            if route.reply == Reply::Batch {
                return Ok(whole(&gate, replies.gather(items).await));
            }
            // Until the first has come, a failure can still have its own code.
            let first = replies.next().await?.ok_or(Failure::Unknown)?;
            if matches!(route.reply, Reply::Plain | Reply::Write) {
                return Ok(whole(&gate, route.answer(&first)));
            }
            let listing = route.listing(&accept);
            let content_type = listing.content_type();
            Ok(respond(&gate, content_type, replies.list(first, listing, gate.place.clone())))
        })
        .await
    }
}

/// What a batch keeps for each of its operations, until all have their answers.
const RESULT_BYTES: usize = 512;

async fn read<E>(
    body: impl Stream<Item = Result<Bytes, E>>,
    place: &Arc<Place>,
) -> Result<(Vec<u8>, Charge), Answer> {
    let (mut body, mut all, mut charge) = (pin!(body), Vec::new(), place.charge(0));
    while let Some(piece) = body.next().await {
        let why = "the request's body was cut short";
        let piece = piece.map_err(|_| Answer::malformed(StatusCode::BAD_REQUEST, why))?;
        if all.len() + piece.len() > MESSAGE_BYTES_MAX {
            return Err(Route::too_large());
        }
        all.extend_from_slice(&piece);
        if all.capacity() > charge.bytes() + unary::BYTES_MAX {
            check_room(place, all.capacity() - charge.bytes())?;
            charge.set(all.capacity());
        }
    }
    Ok((all, charge))
}

/// The messages of a response in gRPC.
struct Replies {
    body: tonic::body::Body,
    unread: BytesMut,
    /// The answer ends when this does.
    watched: Option<Arc<Permit>>,
    _charge: Charge,
}

impl Replies {
    fn of(
        response: Response<tonic::body::Body>,
        watched: Option<Arc<Permit>>,
        _charge: Charge,
    ) -> Result<Self, Status> {
        check_status(response.headers())?;
        Ok(Self { body: response.into_body(), unread: BytesMut::new(), watched, _charge })
    }

    async fn next(&mut self) -> Result<Option<Bytes>, Status> {
        loop {
            if let Some((&[_, length @ ..], rest)) = self.unread.split_first_chunk::<PREFIX_BYTES>()
                && let length = u32::from_be_bytes(length) as usize
                && rest.len() >= length
            {
                self.unread.advance(PREFIX_BYTES);
                return Ok(Some(self.unread.split_to(length).freeze()));
            }
            let ended = async {
                let Some(permit) = self.watched.clone() else {
                    return std::future::pending().await;
                };
                permit.ended().await
            };
            let frame = tokio::select! {
                biased;
                denial = ended => return Err(denial.into()),
                frame = self.body.frame() => frame.transpose()?,
            };
            match frame.map(|frame| frame.into_data()) {
                Some(Ok(data)) => self.unread.extend_from_slice(&data),
                Some(Err(trailers)) => check_status(&trailers.into_trailers().unwrap_or_default())?,
                None => return Ok(None),
            }
        }
    }

    async fn gather(mut self, items: usize) -> Answer {
        let mut batch = BatchAnswer::new(items);
        loop {
            match self.next().await {
                Ok(Some(answers)) => batch.add(&answers),
                end => return batch.finish(end.map(drop)),
            }
        }
    }

    fn list(self, first: Bytes, mut listing: Listing, place: Arc<Place>) -> Body {
        let first = listing.add(&first);
        let rest = stream::try_unfold(Ok((self, listing)), |state| async move {
            // A body that is always ready must not keep the thread. And the reason for a failure is written first.
            tokio::task::yield_now().await;
            let (mut replies, mut listing) = state?;
            if listing.is_complete() {
                return Ok(None);
            }
            let part =
                replies.next().await.and_then(|it| it.ok_or_else(|| status_of(Failure::Unknown)));
            Ok(Some(match part {
                Ok(part) => (listing.add(&part), Ok((replies, listing))),
                Err(status) => (listing.cut_short(status.clone().into()), Err(CutShort(status))),
            }))
        });
        let pieces = stream::iter([Ok(first)]).chain(rest);
        Body::Long(pieces.map(move |piece| piece.map(|it| charged(&place, it))).boxed())
    }
}

fn check_status(headers: &header::HeaderMap) -> Result<(), Status> {
    Status::from_header_map(headers).filter(|it| it.code() != Code::Ok).map_or(Ok(()), Err)
}

fn charged(place: &Arc<Place>, piece: Vec<u8>) -> Bytes {
    place.charge(piece.capacity()).until_sent(piece)
}

fn whole(
    gate: &Gate,
    Answer { code, retry_after_seconds, mut body, .. }: Answer,
) -> Response<Body> {
    body.push(b'\n');
    let mut response = respond(gate, JSON, Body::Whole(charged(&gate.place, body)));
    *response.status_mut() = code;
    let headers = response.headers_mut();
    headers.extend(retry_after_seconds.map(|seconds| (header::RETRY_AFTER, seconds.into())));
    if code == StatusCode::UNAUTHORIZED {
        headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    response
}

fn respond(gate: &Gate, content_type: &'static str, body: Body) -> Response<Body> {
    let mut response = Response::new(body);
    for (name, value) in [
        (header::CONTENT_TYPE, content_type),
        (header::CACHE_CONTROL, "no-store"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    tell_if_sick(&mut response, gate.api.meters.lanes.are_best_avoided());
    response
}
