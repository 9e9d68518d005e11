//! One client's connection, from its handshake to its end.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::FutureExt;
use meridian_model::limits::{CALLS_PER_CONNECTION, FRAME_BYTES, Limit, WINDOW_BYTES};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::{sleep, timeout};

use super::Api;
use super::meters::Queues;
use crate::port::{self, Accepted, Connection, Place, Socket};

const KEEP_ALIVE: Duration = Duration::from_secs(30);
/// All the headers of one call.
const HEADERS_BYTES_MAX: u32 = 16 << 10;

/// Serves it on this thread while it is a stranger, and then hands it to its own.
pub async fn serve(api: Arc<Api>, socket: Socket, accepted: Accepted) {
    let place = accepted.place.clone();
    let mut life = Box::pin(async move {
        if let Err(error) = speak(api, socket, &accepted.place).await {
            tracing::debug!(address = %accepted.place.address, %error, "a client's connection failed");
        }
        drop(accepted);
    });
    let home = std::future::poll_fn(|context| match life.poll_unpin(context) {
        Poll::Ready(()) => Poll::Ready(None),
        Poll::Pending => place.home().map_or(Poll::Pending, |home| Poll::Ready(Some(home))),
    });
    if let Some(home) = home.await {
        home.spawn(life);
    }
}

async fn speak(api: Arc<Api>, socket: Socket, place: &Arc<Place>) -> anyhow::Result<()> {
    let mut closed = std::pin::pin!(place.closed());
    let connection = tokio::select! {
        secured = Box::pin(port::secure(socket, api.tls.clone())) => secured?,
        limit = &mut closed => anyhow::bail!(limit),
    };
    let mut wire = Wire { connection, is_between_frames: false };
    let limit = tokio::select! {
        biased;
        limit = closed => limit,
        ended = Box::pin(take_calls(&api, &mut wire, place)) => return ended,
    };
    // One try only: a caller that does not read must not keep its descriptor.
    if wire.is_between_frames {
        let connection = &mut wire.connection;
        async { connection.write_all(&go_away(limit)).await.and(connection.flush().await) }
            .now_or_never();
    }
    anyhow::bail!(limit)
}

async fn take_calls(api: &Api, wire: &mut Wire, place: &Arc<Place>) -> anyhow::Result<()> {
    let mut http = h2::server::Builder::new()
        .initial_window_size(WINDOW_BYTES as u32)
        .initial_connection_window_size(WINDOW_BYTES as u32)
        .max_frame_size(FRAME_BYTES as u32)
        .max_header_list_size(HEADERS_BYTES_MAX)
        .max_concurrent_streams(CALLS_PER_CONNECTION)
        .handshake(wire)
        .await?;
    let (queues, mut pings) = (Arc::new(Queues::default()), http.ping_pong().expect("it is new"));
    let calls = async {
        while let Some((request, respond)) = http.accept().await.transpose()? {
            api.call(place, &queues, request, respond);
        }
        Ok(())
    };
    let is_alive = async {
        loop {
            sleep(KEEP_ALIVE).await;
            timeout(KEEP_ALIVE, pings.ping(h2::Ping::opaque())).await??;
        }
    };
    tokio::select! {
        biased;
        ended = calls => ended,
        ended = is_alive => ended,
    }
}

/// HTTP/2's GOAWAY frame with the code ENHANCE_YOUR_CALM, and the limit as its text. It names the
/// highest stream there can be, so that no client takes a call for one that was never acted on.
fn go_away(limit: Limit) -> Vec<u8> {
    const GOAWAY: u8 = 0x7;
    const ENHANCE_YOUR_CALM: u32 = 0xb;
    let text = limit.to_string();
    let length = (8 + text.len() as u32).to_be_bytes();
    let (last_stream, code) = (i32::MAX.to_be_bytes(), ENHANCE_YOUR_CALM.to_be_bytes());
    [&length[1..], &[GOAWAY, 0, 0, 0, 0, 0], &last_stream, &code, text.as_bytes()].concat()
}

/// Notes whether a frame of our own could follow what HTTP/2 has written.
struct Wire {
    connection: Connection,
    is_between_frames: bool,
}

impl AsyncRead for Wire {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        out: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.connection).poll_read(context, out)
    }
}

impl AsyncWrite for Wire {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.is_between_frames = false;
        Pin::new(&mut self.connection).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.is_between_frames = false;
        Pin::new(&mut self.connection).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.connection.is_write_vectored()
    }

    /// HTTP/2 flushes only when it has written whole frames.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.is_between_frames = true;
        Pin::new(&mut self.connection).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.connection).poll_shutdown(context)
    }
}
