//! What is left of a request's body once the request has been answered.

use futures_util::{Stream, StreamExt};
use meridian_model::limits::MESSAGE_TIME;
use tokio::runtime::Handle;

use crate::port::Place;

/// Reads it and keeps nothing, for as long as a body may take.
pub async fn discard<T, E>(mut body: impl Stream<Item = Result<T, E>> + Unpin) {
    let rest = async { while body.next().await.is_some_and(|it| it.is_ok()) {} };
    let _ = tokio::time::timeout(MESSAGE_TIME, rest).await;
}

/// The thread that serves the connection.
pub fn home(place: &Place) -> Handle {
    place.home().cloned().unwrap_or_else(Handle::current)
}
