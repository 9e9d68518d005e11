//! The API's reads as the console makes them: on its own port, and with its visitor's token and limits.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use hyper::{Response, StatusCode};
use meridian_model::limits::CALL_BYTES;
use meridian_rest::{Answer, Route};

use super::{Body, Call, CutShort, whole};
use crate::port::Place;
use crate::service::Api;
use crate::service::access::Permit;
use crate::service::deadline::Deadline;
use crate::service::gate::{Admitted, Gate};
use crate::service::methods::Rules;

const CALLS: [&str; 6] = ["Find", "Resolve", "Lookup", "Wallets", "Holds", "Statement"];
/// A statement is sent whole, so it must have a limit.
const STATEMENT_BYTES_MAX: usize = 1 << 20;

pub struct ConsoleReads(pub(in crate::service) Arc<Api>);

impl ConsoleReads {
    /// `target` is the path with its query.
    pub async fn get(
        &self,
        target: &str,
        permit: Arc<Permit>,
        place: &Arc<Place>,
    ) -> Response<Bytes> {
        let gate = Gate::new(self.0.clone(), place.clone(), None);
        let response = match admit(&gate, target, permit) {
            Ok(call) => call.answer(stream::empty::<Result<Bytes, CutShort>>()).await,
            Err(answer) => whole(&gate, answer),
        };
        match gathered(response).await {
            Ok(response) => response,
            Err(failure) => gathered(whole(&gate, failure)).await.expect("it is whole"),
        }
    }
}

fn admit(gate: &Arc<Gate>, target: &str, permit: Arc<Permit>) -> Result<Call, Answer> {
    let route = Route::find("GET", target.split('?').next().unwrap_or_default())?;
    if !route.call.rsplit('/').next().is_some_and(|call| CALLS.contains(&call)) {
        return Err(Answer::malformed(StatusCode::NOT_FOUND, "only the API's port serves that"));
    }
    permit.check_rules(&Rules::at(&route.call))?;
    let deadline = Deadline::none();
    let admitted =
        Admitted { permit, deadline, charge: gate.place.charge(0), long_bytes: CALL_BYTES };
    Ok(Call { gate: gate.clone(), route, target: target.into(), accept: String::new(), admitted })
}

async fn gathered(response: Response<Body>) -> Result<Response<Bytes>, Answer> {
    let (head, mut pieces) = match response.into_parts() {
        (head, Body::Whole(all)) => return Ok(Response::from_parts(head, all)),
        (head, Body::Long(pieces)) => (head, pieces),
    };
    let mut all = vec![];
    while let Some(piece) = pieces.next().await {
        let piece = piece.map_err(|CutShort(why)| why)?;
        if all.len() >= STATEMENT_BYTES_MAX {
            let why = "the statement needs a lower `limit`";
            return Err(Answer::malformed(StatusCode::BAD_REQUEST, why));
        }
        all.extend_from_slice(&piece);
    }
    Ok(Response::from_parts(head, all.into()))
}
