//! One client's connection, from its handshake to its end.
//!
//! One task does all its I/O. Each time that it runs, it reads a *portion* and acts on each frame at
//! once, writes all that is ready together, and charges the connection for what it now keeps.

use std::io;
use std::mem::MaybeUninit;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use anyhow::ensure;
use futures_util::FutureExt;
use meridian_http2::{Deframer, Error, Event, Frame, Server};
use meridian_model::limits::{self, FRAME_BYTES};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep_until};

use super::Api;
use super::calls::Calls;
use super::head::Head;
use crate::port::{self, Accepted, Place, Socket};

/// A ping is sent this often, and must be answered before the next.
const KEEP_ALIVE: Duration = Duration::from_secs(30);
/// One record of TLS.
const READ_BYTES: usize = 16 << 10;
/// A portion ends with the read that reaches one of these. Other tasks then get their turn.
const PORTION_FRAMES: usize = 256;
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
    let mut closed = pin!(place.closed());
    let keys = api.node.keys();
    let (socket, node) = tokio::select! {
        secured = Box::pin(port::secure(socket, keys.as_ref().map(|it| it.api.clone()))) => secured?,
        limit = &mut closed => anyhow::bail!(limit),
    };
    let mut connection = Connection {
        wire: Wire { socket, is_flushed: true },
        deframer: Deframer::for_server(FRAME_BYTES),
        calls: Calls::new(api, place.clone(), node.zip(keys)),
        stranger: Stranger::default(),
        ping_at: Instant::now() + KEEP_ALIVE,
    };
    let mut timer = pin!(sleep_until(connection.ping_at));
    let ended = std::future::poll_fn(|context| match closed.as_mut().poll(context) {
        Poll::Ready(limit) => {
            Poll::Ready(Err(anyhow::Error::from(Error::OverLimit).context(limit)))
        }
        Poll::Pending => connection.poll(timer.as_mut(), context),
    });
    ended.await.inspect_err(|error| connection.go_away(error))
}

struct Connection {
    wire: Wire,
    deframer: Deframer,
    calls: Calls,
    stranger: Stranger,
    ping_at: Instant,
}

impl Drop for Connection {
    fn drop(&mut self) {
        let mut state = self.calls.session.state.lock();
        state.http.close();
        state.task = None;
    }
}

/// Why reading has stopped.
#[derive(PartialEq, Eq)]
enum Stop {
    /// The task will be woken when there is more, or to close.
    Waits,
    PortionOver,
    Ended,
}

impl Connection {
    /// It is ready when the connection has ended.
    fn poll(
        &mut self,
        mut timer: Pin<&mut Sleep>,
        context: &mut Context,
    ) -> Poll<anyhow::Result<()>> {
        let stop = self.read_portion(context)?;
        if stop == Stop::Ended {
            return Poll::Ready(Ok(()));
        }
        loop {
            let overdue = self.calls.next_overdue().map(Instant::from_std);
            if let Some(sooner) = overdue.filter(|&at| at < timer.deadline()) {
                timer.as_mut().reset(sooner);
            }
            if timer.as_mut().poll(context).is_pending() {
                break;
            }
            self.keep_time(Instant::now())?;
            timer.as_mut().reset(self.ping_at);
        }
        let mut state = self.calls.session.state.lock();
        // If the socket is full, it wakes the task.
        let _ = self.wire.poll_write(&mut state.http, context)?;
        if stop == Stop::PortionOver && !state.http.is_backed_up() {
            context.waker().wake_by_ref();
        }
        state.task.get_or_insert_with(|| Waker::noop().clone()).clone_from(context.waker());
        state.unframed_bytes = self.deframer.memory();
        drop(state);
        self.calls.session.recharge();
        Poll::Pending
    }

    fn read_portion(&mut self, context: &mut Context) -> anyhow::Result<Stop> {
        let Self { wire, deframer, calls, stranger, .. } = self;
        let (mut frames, mut bytes, was_stranger) = (0, 0, calls.session.place.is_stranger());
        let mut room = [MaybeUninit::uninit(); READ_BYTES];
        // One that has become known goes on at its own thread.
        while frames < PORTION_FRAMES
            && bytes < PORTION_BYTES
            && calls.session.place.is_stranger() == was_stranger
            && !calls.session.state.lock().http.is_backed_up()
        {
            let mut read = ReadBuf::uninit(&mut room);
            if stranger.is_spent
                || Pin::new(&mut wire.socket).poll_read(context, &mut read)?.is_pending()
            {
                return Ok(Stop::Waits);
            }
            if read.filled().is_empty() {
                return Ok(Stop::Ended);
            }
            bytes += read.filled().len();
            deframer.feed(read.filled(), |frame| {
                frames += 1;
                if stranger.is_spent { Ok(()) } else { act_on(frame, calls, stranger) }
            })?;
        }
        Ok(Stop::PortionOver)
    }

    #[cold]
    fn keep_time(&mut self, now: Instant) -> anyhow::Result<()> {
        self.calls.give_up_overdue(now.into_std());
        if now >= self.ping_at {
            ensure!(self.calls.session.state.lock().http.ping(), "it did not answer a ping");
            self.ping_at = now + KEEP_ALIVE;
        }
        Ok(())
    }

    /// One try only: a caller that does not read must not keep its descriptor.
    fn go_away(&mut self, error: &anyhow::Error) {
        if let Some(&code) = error.downcast_ref() {
            let http = &mut self.calls.session.state.lock().http;
            http.go_away(code, &error.to_string());
            let _ = self.wire.poll_write(http, &mut Context::from_waker(Waker::noop()));
        }
    }
}

fn act_on(frame: Frame, calls: &mut Calls, stranger: &mut Stranger) -> Result<(), Error> {
    let (mut head, mut state) = (Head::default(), calls.session.state.lock());
    let event = state.http.receive(frame, |name, value| head.note(name, value))?;
    let blocks = state.http.blocks();
    drop(state);
    match event {
        Some(Event::Opened(id)) => calls.begin(id, &head),
        Some(Event::Changed(id)) => calls.look_at(id),
        None => {}
    }
    if calls.session.place.is_stranger() {
        stranger.count_frame(&calls.session.place, blocks, head.fields);
    }
    Ok(())
}

/// What a connection has sent before it showed a token.
#[derive(Default)]
struct Stranger {
    frames: usize,
    fields: usize,
    is_spent: bool,
}

impl Stranger {
    /// Every block of headers so far counts among its `calls`, even if it was malformed.
    #[cold]
    fn count_frame(&mut self, place: &Arc<Place>, calls: usize, new_fields: usize) {
        self.frames += 1;
        self.fields += new_fields;
        if calls > 0 || self.frames > limits::PLAIN_STRANGER_FRAMES {
            place.note_costly();
        }
        if calls >= limits::STRANGER_CALLS as usize || self.fields >= limits::STRANGER_FIELDS {
            self.is_spent = true;
            place.note_spent();
        }
    }
}

struct Wire {
    socket: port::Connection,
    is_flushed: bool,
}

impl Wire {
    fn poll_write(&mut self, http: &mut Server, context: &mut Context) -> Poll<io::Result<()>> {
        while let bytes @ [_, ..] = http.output() {
            match ready!(Pin::new(&mut self.socket).poll_write(context, bytes))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => http.advance(written),
            }
            self.is_flushed = false;
        }
        if !self.is_flushed {
            ready!(Pin::new(&mut self.socket).poll_flush(context))?;
            self.is_flushed = true;
        }
        Poll::Ready(Ok(()))
    }
}
