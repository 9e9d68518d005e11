//! The one connection to a peer, and the frames that wait for it.
//!
//! Either end calls when it first has something to send. Only one connection is ever read or
//! written, so frames may be lost between two connections but never change order. When calls
//! cross, that of the lower-numbered node is kept.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::task::Poll;
use std::time::Duration;

use meridian_model::NodeId;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;

use super::Transport;
use super::handshake;
use super::outflow::Outflow;
use super::wire::{Decoder, Frame, Purpose, SIGN_OF_LIFE};
use crate::pace::Pacer;
use crate::socket::Connection;

/// Beyond this a peer is so far behind that Raft's own retry serves it better than our queue.
const QUEUED_BYTES_MAX: usize = 32 << 20;
const BACKOFF_MIN: Duration = Duration::from_millis(10);
const BACKOFF_MAX: Duration = Duration::from_millis(250);
/// A peer that got bytes sends some back within two ticks. Silence is counted in ticks and not in
/// time, so that a pause of our own is not blamed on the peer.
const TICK: Duration = Duration::from_millis(250);
const SILENT_TICKS_MAX: u32 = 10;
/// For this long after our own call connected, the peer's call is taken to have crossed it.
const CROSSING: Duration = Duration::from_secs(1);

pub struct Link {
    peer: NodeId,
    /// Encoded frames from all lanes, which leave in one write.
    queued: Mutex<Vec<u8>>,
    has_queued: Notify,
    /// Present while connected. Lock it before `queued`.
    outflow: Mutex<Option<Outflow>>,
    /// Caps the writes that lanes make themselves.
    pacer: Mutex<Pacer>,
    liveness: Liveness,
    calls: mpsc::Sender<Connection>,
    called_at: Mutex<Option<Instant>>,
    pub connected: AtomicBool,
}

/// What each side of a connection has not yet heard from the other.
#[derive(Default)]
struct Liveness {
    we_owe: AtomicBool,
    /// Zero unless we are waiting to hear something.
    silent_ticks: AtomicU32,
}

impl Link {
    pub fn start(transport: &Arc<Transport>, peer: NodeId) -> Arc<Self> {
        let (calls, incoming) = mpsc::channel(2);
        let link = Arc::new(Self {
            peer,
            queued: Mutex::default(),
            has_queued: Notify::new(),
            outflow: Mutex::default(),
            pacer: Mutex::new(Pacer::new(transport.paces.link)),
            liveness: Liveness::default(),
            calls,
            called_at: Mutex::default(),
            connected: AtomicBool::new(false),
        });
        transport.reactor.handle.spawn(link.clone().run(transport.clone(), incoming));
        link
    }

    /// The frame leaves with the next [`Link::flush`]. Returns false, and drops it, if too much is
    /// waiting already.
    pub fn queue(&self, frame: &Frame) -> bool {
        let mut queued = self.queued.lock();
        let has_room = queued.len() <= QUEUED_BYTES_MAX;
        if has_room {
            frame.encode(&mut queued);
        }
        has_room
    }

    /// Flushes, unless the link has been written to too often lately or is being written to now.
    pub fn try_flush(&self, transport: &Transport) -> bool {
        let Some(mut outflow) = self.outflow.try_lock() else { return false };
        let allowed = self.pacer.lock().try_turn(std::time::Instant::now());
        if allowed {
            self.write_queued(transport, &mut outflow);
        }
        allowed
    }

    pub fn flush(&self, transport: &Transport) {
        self.write_queued(transport, &mut self.outflow.lock());
    }

    fn write_queued(&self, transport: &Transport, outflow: &mut Option<Outflow>) {
        let Some(outflow) = outflow else { return self.has_queued.notify_one() };
        let mut queued = self.queued.lock();
        // If the socket is full, the task comes back for these once it has room.
        if queued.is_empty() || !outflow.is_clear() {
            return;
        }
        self.liveness.we_owe.store(false, Relaxed);
        if *queued != SIGN_OF_LIFE {
            self.liveness.silent_ticks.fetch_max(1, Relaxed);
        }
        transport.counters.writes.fetch_add(1, Relaxed);
        transport.counters.bytes_sent.fetch_add(queued.len() as u64, Relaxed);
        outflow.load(&mut queued);
        drop(queued);
        outflow.advance();
    }

    /// The peer has called. Its connection replaces ours, which it evidently does not have.
    pub fn offer(&self, me: NodeId, connection: Connection) {
        let crossed = self.called_at.lock().is_some_and(|at| at.elapsed() < CROSSING);
        if !(crossed && me < self.peer) {
            let _ = self.calls.try_send(connection);
        }
    }

    async fn run(
        self: Arc<Self>,
        transport: Arc<Transport>,
        mut calls: mpsc::Receiver<Connection>,
    ) {
        let mut answered = None;
        let mut backoff = Duration::ZERO;
        loop {
            let life = async {
                let connection = match answered.take() {
                    Some(mut connection) => {
                        handshake::welcome(&mut connection).await?;
                        connection
                    }
                    None => self.call(&transport, backoff).await?,
                };
                self.connected.store(true, Relaxed);
                transport.counters.connections.fetch_add(1, Relaxed);
                self.carry(&transport, connection).await
            };
            let (ended, call) = tokio::select! {
                ended = life => (ended, None),
                call = calls.recv() => (Ok(()), call),
            };
            answered = call;
            *self.outflow.lock() = None;
            *self.called_at.lock() = None;
            if self.connected.swap(false, Relaxed) {
                backoff = Duration::ZERO;
            }
            if let Err(error) = ended {
                if backoff.is_zero() {
                    let peer = &transport.peers()[usize::from(self.peer)].name;
                    tracing::warn!(peer, %error, "no connection to a peer");
                }
                backoff = (backoff * 2).clamp(BACKOFF_MIN, BACKOFF_MAX);
                *self.queued.lock() = Vec::new();
            }
        }
    }

    async fn call(&self, transport: &Transport, backoff: Duration) -> io::Result<Connection> {
        if !backoff.is_zero() {
            tokio::time::sleep(backoff).await;
        }
        self.wait_for_queued().await;
        let peers = transport.peers();
        let peer = &peers[usize::from(self.peer)];
        let socket = handshake::connect(peer).await?;
        *self.called_at.lock() = Some(Instant::now());
        let greeted = transport.credentials.greet(socket, peer, Purpose::Frames).await;
        if greeted.is_err() && transport.credentials.me > self.peer {
            // Perhaps the calls crossed. Keep our frames for the one that is about to come in.
            tokio::time::sleep(BACKOFF_MAX).await;
        }
        greeted
    }

    async fn wait_for_queued(&self) {
        while self.queued.lock().is_empty() {
            self.has_queued.notified().await;
        }
    }

    async fn carry(&self, transport: &Transport, connection: Connection) -> io::Result<()> {
        let (reader, writer) = tokio::io::split(connection);
        let task = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        self.liveness.silent_ticks.store(0, Relaxed);
        *self.outflow.lock() = Some(Outflow::new(writer, task));
        self.flush(transport);
        tokio::select! {
            ended = self.read(transport, reader) => ended,
            ended = poll_fn(|_| self.finish_writes(transport)) => ended,
            ended = self.watch(transport) => ended,
        }
    }

    async fn read(
        &self,
        transport: &Transport,
        mut reader: impl AsyncRead + Unpin,
    ) -> io::Result<()> {
        let mut decoder = Decoder::default();
        loop {
            let bytes = reader.read_buf(decoder.space()).await?;
            if bytes == 0 {
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer hung up"));
            }
            transport.counters.bytes_received.fetch_add(bytes as u64, Relaxed);
            self.liveness.silent_ticks.store(0, Relaxed);
            // Part of a long frame is answered too, but a sign of life is not.
            let mut owe = bytes > SIGN_OF_LIFE.len();
            while let Some(frame) = decoder.next_frame().map_err(io::Error::other)? {
                transport.arrived(self.peer, frame);
                owe = true;
            }
            self.liveness.we_owe.fetch_or(owe, Relaxed);
        }
    }

    /// Goes on with a write that filled the socket. It is ready only when writing has failed.
    fn finish_writes(&self, transport: &Transport) -> Poll<io::Result<()>> {
        let mut guard = self.outflow.lock();
        let outflow = guard.as_mut().expect("we are connected");
        if let Some(failure) = outflow.failure.take() {
            return Poll::Ready(Err(failure));
        }
        if !outflow.is_clear() {
            outflow.advance();
            self.write_queued(transport, &mut guard);
        }
        Poll::Pending
    }

    /// TCP alone would retry into a partition ever more rarely, and so outlast it by minutes.
    async fn watch(&self, transport: &Transport) -> io::Result<()> {
        loop {
            // All links tick at the same moments, so that hundreds of them cost one wake-up.
            let ticks = transport.started.elapsed().div_duration_f64(TICK) as u32;
            tokio::time::sleep_until(transport.started + TICK * (ticks + 1)).await;
            if self.liveness.we_owe.swap(false, Relaxed) {
                let mut queued = self.queued.lock();
                if queued.is_empty() {
                    queued.extend_from_slice(&SIGN_OF_LIFE);
                }
                drop(queued);
                self.flush(transport);
            }
            if self.liveness.silent_ticks.load(Relaxed) > 0
                && self.liveness.silent_ticks.fetch_add(1, Relaxed) >= SILENT_TICKS_MAX
            {
                return Err(io::Error::new(io::ErrorKind::TimedOut, "the peer has gone silent"));
            }
        }
    }
}
