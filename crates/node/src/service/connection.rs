//! One client's connection, from its handshake to its end.
//!
//! One task does all its I/O. Each time that it runs, it reads a *portion* and begins the calls in
//! it, writes all that is ready together, and charges the connection for what it now keeps.
//!
//! A connection that has had a call refused for overload *rests*: it is not read for a while. Its next
//! calls then share their system calls, and a caller that ignores the hint cannot spin.

use std::mem::MaybeUninit;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use anyhow::{anyhow, ensure};
use futures_util::FutureExt;
use meridian_http2::{Event, Received, Server};
use meridian_model::limits::{self, Limit};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep_until};

use super::Api;
use super::calls::Calls;
use super::gate::Gate;
use super::head::Head;
use super::json::http1;
use super::slices;
use crate::port::{self, Accepted, Place, Socket};

/// A ping is sent this often, and must be answered before the next.
const KEEP_ALIVE: Duration = Duration::from_secs(30);
/// One record of TLS.
const READ_BYTES: usize = 16 << 10;
/// A portion ends with the read that reaches one of these. Other tasks then get their turn.
const PORTION_CALLS: usize = 128;
const PORTION_BYTES: usize = 256 << 10;
const REST: Duration = Duration::from_millis(40);
/// A stranger is held to its limits after every so many bytes.
const STRANGER_STEP_BYTES: usize = 16;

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
        let place = place.clone();
        slices::spawn(home, move || place.last_token(), life);
    }
}

async fn speak(api: Arc<Api>, socket: Socket, place: &Arc<Place>) -> anyhow::Result<()> {
    let mut closed = pin!(place.closed());
    let (node, keys) = (api.node.clone(), api.node.keys());
    let secured = tokio::select! {
        secured = Box::pin(port::secure(socket, keys.as_ref().map(|it| it.api.clone()))) => secured?,
        limit = &mut closed => anyhow::bail!(limit),
    };
    let (socket, gate) =
        (secured.connection, Gate::new(api, place.clone(), secured.node.zip(keys)));
    if !secured.is_http2 {
        return tokio::select! {
            served = Box::pin(http1::serve(gate, socket, secured.is_encrypted)) => served,
            limit = closed => anyhow::bail!(limit),
        };
    }
    let mut connection = Connection {
        wire: Wire { socket, is_flushed: true },
        calls: Calls::new(gate),
        is_spent: false,
        is_drained: true,
        rests_until: None,
        ping_at: Instant::now() + KEEP_ALIVE,
    };
    let mut timer = pin!(sleep_until(connection.ping_at));
    let (mut watcher, mut exit) = (Waker::noop().clone(), pin!(node.is_about_to_exit()));
    std::future::poll_fn(|context| {
        // That is dear to ask for every call, and it wakes whoever asked it last.
        if place.is_stranger()
            || !place.is_open()
            || node.is_leaving.load(Relaxed)
            || !watcher.will_wake(context.waker())
        {
            watcher.clone_from(context.waker());
            if let Poll::Ready(limit) = closed.as_mut().poll(context) {
                connection.go_away(Some(limit));
                return Poll::Ready(Err(anyhow!(limit)));
            } else if exit.as_mut().poll(context).is_ready() {
                connection.go_away(None);
                return Poll::Ready(Ok(()));
            }
        }
        connection.poll(timer.as_mut(), context)
    })
    .await
}

struct Connection {
    wire: Wire,
    calls: Calls,
    /// It is a stranger that has sent all that it may.
    is_spent: bool,
    /// The last read found nothing more. One that is behind must not rest, or it would never catch up.
    is_drained: bool,
    rests_until: Option<Instant>,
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
        let stop = if self.rests() { Stop::Waits } else { self.read_portion(context)? };
        self.is_drained = stop == Stop::Waits;
        if stop == Stop::Ended {
            return Poll::Ready(Ok(()));
        }
        loop {
            let overdue = self.calls.next_overdue().map(Instant::from_std);
            let due = overdue.into_iter().chain(self.rests_until).min();
            if let Some(sooner) = due.filter(|&at| at < timer.deadline()) {
                timer.as_mut().reset(sooner);
            }
            if timer.as_mut().poll(context).is_pending() {
                break;
            }
            let now = Instant::now();
            if self.rests_until.take_if(|until| *until <= now).is_some() {
                self.is_drained = false;
                context.waker().wake_by_ref();
            }
            self.keep_time(now)?;
            timer.as_mut().reset(self.ping_at);
        }
        let mut state = self.calls.session.state.lock();
        // If the socket is full, it wakes the task.
        if self.wire.poll_write(&mut state.http, context)?.is_ready() && state.http.has_ended() {
            return Poll::Ready(Ok(()));
        }
        if stop == Stop::PortionOver {
            context.waker().wake_by_ref();
        }
        state.task.get_or_insert_with(|| Waker::noop().clone()).clone_from(context.waker());
        drop(state);
        self.calls.session.recharge();
        Poll::Pending
    }

    fn rests(&mut self) -> bool {
        let must_rest = std::mem::take(&mut self.calls.session.state.lock().must_rest);
        if must_rest && self.is_drained {
            self.rests_until.get_or_insert_with(|| Instant::now() + REST);
        }
        self.rests_until.is_some()
    }

    fn read_portion(&mut self, context: &mut Context) -> anyhow::Result<Stop> {
        let (mut calls, mut bytes, was_stranger) = (0, 0, self.is_stranger());
        let mut room = [MaybeUninit::uninit(); READ_BYTES];
        // One that has become known goes on at its own thread.
        while calls < PORTION_CALLS && bytes < PORTION_BYTES && self.is_stranger() == was_stranger {
            let (mut read, socket) = (ReadBuf::uninit(&mut room), Pin::new(&mut self.wire.socket));
            if self.is_spent || socket.poll_read(context, &mut read)?.is_pending() {
                return Ok(Stop::Waits);
            }
            let mut rest = read.filled();
            if rest.is_empty() {
                return Ok(Stop::Ended);
            }
            bytes += rest.len();
            self.calls.gate.api.node.expire_due_tokens();
            while !rest.is_empty() && !self.is_spent {
                let most = if self.is_stranger() { STRANGER_STEP_BYTES } else { READ_BYTES };
                let step;
                (step, rest) = rest.split_at(most.min(rest.len()));
                calls += self.act_on(step)?;
            }
        }
        Ok(Stop::PortionOver)
    }

    fn is_stranger(&self) -> bool {
        self.calls.session.place.is_stranger()
    }

    /// Returns about how many calls these bytes were for.
    fn act_on(&mut self, bytes: &[u8]) -> anyhow::Result<usize> {
        let mut state = self.calls.session.state.lock();
        // It is running, so its calls need not wake it.
        state.task = None;
        let (events, received) = (state.http.receive(bytes)?, state.http.received());
        drop(state);
        for event in &events {
            match event {
                Event::Opened(id, head) => self.calls.begin(*id, head),
                Event::Changed(id) => self.calls.look_at(*id),
            }
        }
        if self.is_stranger() {
            self.judge_stranger(received);
        }
        Ok(events.len())
    }

    /// Every block of headers counts as a call, even if it was malformed.
    #[cold]
    fn judge_stranger(&mut self, Received { frames, header_blocks, fields }: Received) {
        let place = &self.calls.session.place;
        let is_large = self.calls.session.state.lock().http.memory() > limits::PLAIN_STRANGER_BYTES;
        // A call that is denied makes it costly too. The first may still be on its way.
        if header_blocks > 1 || frames > limits::PLAIN_STRANGER_FRAMES || is_large {
            place.note_costly();
        }
        if header_blocks > limits::STRANGER_CALLS as usize || fields >= limits::STRANGER_FIELDS {
            self.is_spent = true;
            place.note_spent();
        }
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
    fn go_away(&mut self, limit: Option<Limit>) {
        let http = &mut self.calls.session.state.lock().http;
        match limit {
            Some(limit) => http.go_away(&limit.to_string()),
            None => http.shut_down(),
        }
        let _ = self.wire.poll_write(http, &mut Context::from_waker(Waker::noop()));
    }
}

struct Wire {
    socket: port::Connection,
    is_flushed: bool,
}

impl Wire {
    fn poll_write(
        &mut self,
        http: &mut Server<Head>,
        context: &mut Context,
    ) -> Poll<anyhow::Result<()>> {
        while let bytes @ [_, ..] = http.output()? {
            match ready!(Pin::new(&mut self.socket).poll_write(context, bytes))? {
                0 => return Poll::Ready(Err(anyhow!("the socket takes no more"))),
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
