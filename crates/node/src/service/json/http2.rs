//! A call in JSON on a connection of HTTP/2, which may carry gRPC too.

use std::future::poll_fn;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use hyper::header::{CONTENT_LENGTH, HeaderMap};
use hyper::{Response, StatusCode};
use meridian_http2::StreamId;

use super::body::{discard, home};
use super::{Body, Call};
use crate::service::gate::Gate;
use crate::service::head::Head;
use crate::service::session::{Incoming, Outgoing, Session};
use crate::service::slices;

/// What a call's task takes.
const TASK_BYTES: usize = 4 << 10;

pub fn begin(gate: &Arc<Gate>, session: &Arc<Session>, id: StreamId, head: &Head) {
    let (mut incoming, outgoing) = (Incoming(session.clone(), id), Outgoing(session.clone(), id));
    let (call, has_no_body) = (Call::admit(gate, head), head.method() == "HEAD");
    if call.is_ok() && head.expects_continue() {
        outgoing.send_headers(Some(StatusCode::CONTINUE), &HeaderMap::new(), false);
    }
    let charge = gate.place.charge(TASK_BYTES);
    let serve = async move {
        let mut body = stream::poll_fn(move |context| incoming.poll_piece(context));
        let answer = async {
            let response = match call {
                Ok(call) => call.answer(&mut body).await,
                Err(response) => *response,
            };
            send(response, &outgoing, has_no_body).await
        };
        tokio::select! {
            biased;
            _ = answer => {}
            _ = poll_fn(|context| outgoing.with(|http, id| http.poll_reset(id, context))) => {}
        }
        // An answer that is unfinished resets its stream.
        drop(outgoing);
        // A caller that is still sending would otherwise be reset too, and curl then drops the answer.
        discard(body).await;
        drop(charge);
    };
    let token = gate.place.last_token();
    slices::spawn(&home(&gate.place), move || token, Box::pin(serve));
}

async fn send(response: Response<Body>, outgoing: &Outgoing, has_no_body: bool) -> Option<()> {
    let (mut head, body) = response.into_parts();
    if let Body::Whole(bytes) = &body {
        head.headers.insert(CONTENT_LENGTH, bytes.len().into());
    }
    outgoing.send_headers(Some(head.status), &head.headers, has_no_body);
    let last = match body {
        _ if has_no_body => return None,
        Body::Whole(bytes) => bytes,
        Body::Long(mut pieces) => {
            while let Some(piece) = pieces.next().await.transpose().ok()? {
                outgoing.with(|http, id| http.send_data(id, piece, None));
                poll_fn(|context| outgoing.with(|http, id| http.poll_sent(id, context)))
                    .await
                    .ok()?;
            }
            Bytes::new()
        }
    };
    outgoing.with(|http, id| http.send_data(id, last, Some(&[])));
    Some(())
}
