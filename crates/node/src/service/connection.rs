//! One client's connection, from its handshake to its end.
//!
//! Left to itself, HTTP/2 reads all that has come before it hands any of it over. So it is given a
//! *portion* at a time. After each, its calls are begun or denied, their data is taken from it, and
//! what it still keeps is charged. A stranger's portion ends with a call, which may make it known.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use meridian_model::limits::{self, CALLS_PER_CONNECTION, FRAME_BYTES, Limit, WINDOW_BYTES};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::{sleep, timeout};

use super::frames::{Frames, HEAD_BYTES};
use super::{Api, Calls, Certified};
use crate::port::{self, Accepted, Connection, Place, Socket};

const KEEP_ALIVE: Duration = Duration::from_secs(30);
/// All the headers of one call.
const HEADERS_BYTES_MAX: u32 = 16 << 10;
/// A known caller's portion ends with the read that reaches one of these. HTTP/2's table of frames
/// grows to hold a portion, and never shrinks.
const PORTION_FRAMES: usize = 64;
const PORTION_BYTES: usize = 256 << 10;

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
    let keys = api.node.keys();
    let (connection, node) = tokio::select! {
        secured = Box::pin(port::secure(socket, keys.as_ref().map(|it| it.api.clone()))) => secured?,
        limit = &mut closed => anyhow::bail!(limit),
    };
    let intake = Mutex::default();
    let mut wire = Wire { connection, place, intake: &intake, is_between_frames: false };
    let limit = tokio::select! {
        biased;
        limit = closed => limit,
        ended = Box::pin(take_calls(&api, &mut wire, node.zip(keys))) => return ended,
    };
    // One try only: a caller that does not read must not keep its descriptor.
    if wire.is_between_frames {
        let connection = &mut wire.connection;
        async { connection.write_all(&go_away(limit)).await.and(connection.flush().await) }
            .now_or_never();
    }
    anyhow::bail!(limit)
}

async fn take_calls(
    api: &Arc<Api>,
    wire: &mut Wire<'_>,
    peer: Option<Certified>,
) -> anyhow::Result<()> {
    let (calls, intake) = (Calls::new(wire.place.clone(), peer), wire.intake);
    let mut http = h2::server::Builder::new()
        .initial_window_size(WINDOW_BYTES as u32)
        .initial_connection_window_size(WINDOW_BYTES as u32)
        .max_frame_size(FRAME_BYTES as u32)
        .max_header_list_size(HEADERS_BYTES_MAX)
        .max_concurrent_streams(CALLS_PER_CONNECTION)
        .handshake(wire)
        .await?;
    let mut pings = http.ping_pong().expect("it is new");
    let calls =
        std::future::poll_fn(|context| take_portion(api, &calls, &mut http, intake, context));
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

/// It is ready when the connection has ended.
fn take_portion(
    api: &Arc<Api>,
    calls: &Calls,
    http: &mut h2::server::Connection<&mut Wire, Bytes>,
    intake: &Mutex<Intake>,
    context: &mut Context,
) -> Poll<anyhow::Result<()>> {
    while let Poll::Ready(call) = http.poll_accept(context)? {
        let Some((request, respond)) = call else { return Poll::Ready(Ok(())) };
        api.call(calls, request, respond);
    }
    let (intake, place, streams) = (&mut *intake.lock(), &calls.place, http.num_wired_streams());
    calls.inboxes.fill(&intake.frames.streams);
    place.account(|usage| {
        (usage.streams, usage.buffers) = (streams, intake.frames.buffers());
        usage.received(intake.frames.streams.len());
    });
    if place.is_stranger() {
        intake.judge_stranger(place, streams);
    }
    if intake.is_digested {
        intake.frames.streams.clear();
        if std::mem::take(&mut intake.portion).is_over {
            context.waker().wake_by_ref();
        }
    }
    Poll::Pending
}

/// What HTTP/2 has been given to read.
#[derive(Default)]
struct Intake {
    frames: Frames,
    portion: Portion,
    /// It has acted on every whole frame. It stops short of that when it cannot write.
    is_digested: bool,
    is_spent: bool,
}

#[derive(Default)]
struct Portion {
    frames: usize,
    bytes: usize,
    is_over: bool,
}

impl Intake {
    fn note(&mut self, bytes: &[u8], is_stranger: bool) -> io::Result<()> {
        let Self { frames, portion, .. } = self;
        let (count, blocks) = (frames.count, frames.blocks);
        frames.advance(bytes).map_err(io::Error::other)?;
        portion.frames += frames.count - count;
        portion.bytes += bytes.len();
        portion.is_over = match is_stranger {
            true => frames.blocks > blocks || portion.frames >= limits::PLAIN_STRANGER_FRAMES,
            false => portion.frames >= PORTION_FRAMES || portion.bytes >= PORTION_BYTES,
        };
        Ok(())
    }

    /// Frames that HTTP/2 itself rejects count as calls, since it remembers a stream for each.
    fn judge_stranger(&mut self, place: &Arc<Place>, streams: usize) {
        let Frames { count, blocks, fields, longest, .. } = self.frames;
        let calls = blocks.max(streams);
        if calls > 0
            || count > limits::PLAIN_STRANGER_FRAMES
            || longest > limits::PLAIN_STRANGER_BYTES
        {
            place.note_costly();
        }
        if calls >= limits::STRANGER_CALLS as usize || fields >= limits::STRANGER_FIELDS {
            self.is_spent = true;
            place.note_spent();
        }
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

/// Cuts what HTTP/2 reads into portions, and notes whether a frame of our own could follow what it
/// has written.
struct Wire<'a> {
    connection: Connection,
    place: &'a Arc<Place>,
    intake: &'a Mutex<Intake>,
    is_between_frames: bool,
}

impl AsyncRead for Wire<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        out: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let (intake, is_stranger) = (&mut *self.intake.lock(), self.place.is_stranger());
        intake.is_digested = true;
        intake.frames.note_room(out.remaining());
        // The task is woken for the next portion, or to close.
        if intake.portion.is_over || intake.is_spent && is_stranger {
            return Poll::Pending;
        }
        let more_frames =
            if is_stranger { 0 } else { PORTION_FRAMES.saturating_sub(intake.portion.frames) };
        let most = intake.frames.left_of_part() + HEAD_BYTES * more_frames;
        let before = out.filled().len();
        if most < out.remaining() {
            let mut part = ReadBuf::new(out.initialize_unfilled_to(most));
            ready!(Pin::new(&mut self.connection).poll_read(context, &mut part))?;
            let length = part.filled().len();
            out.advance(length);
        } else {
            ready!(Pin::new(&mut self.connection).poll_read(context, out))?;
        }
        intake.is_digested = false;
        Poll::Ready(intake.note(&out.filled()[before..], is_stranger))
    }
}

impl AsyncWrite for Wire<'_> {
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
