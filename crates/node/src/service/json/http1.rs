//! A connection that speaks HTTP/1.1, and so only JSON.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::TryStreamExt;
use http_body_util::{BodyExt, Either, Full, StreamBody};
use hyper::body::{Body as _, Frame, Incoming};
use hyper::{Request, Response};
use hyper_util::rt::{TokioIo, TokioTimer};
use meridian_http2::Head as _;
use meridian_rest::Answer;

use super::body::{discard, home};
use super::{Body, Call, whole};
use crate::port::{Connection, exposes_token};
use crate::service::gate::Gate;
use crate::service::head::Head;
use crate::service::slices;

/// Of a request's head, as in HTTP/2, and of answers that wait to be sent.
const BUFFER_BYTES: usize = 16 << 10;
/// HTTP/1.1 has no ping. Load balancers commonly close an idle connection after a minute, and must be first.
const IDLE_TIME: Duration = Duration::from_secs(120);

pub async fn serve(gate: Arc<Gate>, socket: Connection, is_encrypted: bool) -> anyhow::Result<()> {
    let gate = &gate;
    let is_exposed = exposes_token(gate.api.node.keys.is_some(), is_encrypted, gate.place.address);
    let service = hyper::service::service_fn(|request| async move {
        let response = if is_exposed {
            gate.place.deny();
            whole(gate, Answer::denied("use https:// from another host"))
        } else {
            answer(gate, request).await
        };
        Ok::<_, Infallible>(response.map(|body| match body {
            Body::Whole(bytes) => Either::Left(Full::new(bytes)),
            Body::Long(pieces) => Either::Right(StreamBody::new(pieces.map_ok(Frame::data))),
        }))
    });
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIME).max_buf_size(BUFFER_BYTES);
    // A caller that has finished sending, as `nc -N` does, still wants its answer.
    http.half_close(true);
    Ok(http.serve_connection(TokioIo::new(socket), service).await?)
}

async fn answer(gate: &Arc<Gate>, request: Request<Incoming>) -> Response<Body> {
    let was_stranger = gate.place.is_stranger();
    gate.api.node.expire_due_tokens();
    let call = Call::admit(gate, &head_of(&request));
    if was_stranger && !gate.place.is_stranger() {
        gate.place.account(|usage| usage.buffers = 2 * BUFFER_BYTES);
        // It goes on at its own thread.
        tokio::task::yield_now().await;
    }
    let mut body = request.into_body();
    let response = match call {
        Ok(call) => call.answer((&mut body).into_data_stream()).await,
        Err(response) => *response,
    };
    if !response.status().is_success() && !body.is_end_stream() {
        // To close with bytes unread would reset the connection, and the caller would lose the answer.
        let (token, rest) = (gate.place.last_token(), Box::pin(discard(body.into_data_stream())));
        slices::spawn(&home(&gate.place), move || token, rest);
    }
    response
}

fn head_of(request: &Request<Incoming>) -> Head {
    let mut head = Head::default();
    head.note(b":method", request.method().as_str().as_bytes());
    head.note(b":path", request.uri().path_and_query().map_or("", |it| it.as_str()).as_bytes());
    for (name, value) in request.headers() {
        head.note(name.as_str().as_bytes(), value.as_bytes());
    }
    head
}
