//! The one connection to a peer, and the frames that wait for it.
//!
//! Either end calls when it first has something to send. Only one connection is ever read or
//! written, so frames may be lost between two connections but never change order. When calls
//! cross, that of the lower-numbered node is kept.

use std::io;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Buf;
use meridian_engine::relay::RelayHeader;
use meridian_model::{Endpoint, NodeId};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;

use super::Transport;
use super::handshake;
use super::wire::{
    Decoder, FILE_VERSIONS, Frame, Purpose, RECEIPT, ROUTER, decode_file_version,
    encode_file_version,
};
use crate::port::Connection;

/// Beyond this a peer is so far behind that Raft's own retry serves it better than our queue.
const QUEUED_BYTES_MAX: usize = 32 << 20;
const _: () = assert!(meridian_engine::FRAME_BYTES_MAX < QUEUED_BYTES_MAX);
/// A buffer that one burst made larger than this is not kept.
const KEPT_BYTES_MAX: usize = 1 << 20;
const BACKOFF_MIN: Duration = Duration::from_millis(10);
const BACKOFF_MAX: Duration = Duration::from_millis(250);
/// Timers are too coarse to keep a shorter gap between writes.
pub const GAP_MIN: Duration = Duration::from_millis(1);
/// For this long after our own call connected, and the two round trips of a greeting, the peer's call is taken to have crossed it.
const CROSSING: Duration = Duration::from_secs(1);

/// How soon frames are to be written.
#[derive(Clone, Copy)]
pub struct Haste {
    /// They do not wait for the link's turn.
    pub hurries: bool,
    /// For a later frame to their node, or for [`Transport::send_held`].
    pub may_wait: bool,
}

impl Haste {
    /// For a frame that no lane of ours has made.
    pub fn of_way(way: RelayHeader) -> Self {
        Self { hurries: way.is_urgent, may_wait: false }
    }

    pub fn of_all(mut each: impl Iterator<Item = Self> + Clone) -> Self {
        Self { hurries: each.clone().any(|it| it.hurries), may_wait: each.all(|it| it.may_wait) }
    }
}

pub struct Link {
    peer: NodeId,
    /// Encoded frames from all lanes, which leave in one write.
    queued: Mutex<Vec<u8>>,
    has_queued: Notify,
    /// One of them is not to wait for the link's turn.
    is_urgent: AtomicBool,
    /// A write is due. Frames that may wait for a ride do not make it so.
    is_prompted: AtomicBool,
    hang_up: Notify,
    calls: mpsc::Sender<Connection>,
    crosses_until: Mutex<Option<Instant>>,
}

impl Link {
    pub fn start(transport: &Arc<Transport>, peer: NodeId) -> Arc<Self> {
        let (calls, incoming) = mpsc::channel(2);
        let link = Arc::new(Self {
            peer,
            queued: Mutex::default(),
            has_queued: Notify::new(),
            is_urgent: AtomicBool::new(false),
            is_prompted: AtomicBool::new(false),
            hang_up: Notify::new(),
            calls,
            crosses_until: Mutex::default(),
        });
        transport.runtime.spawn(link.clone().run(transport.clone(), incoming));
        link
    }

    /// Returns how many it took. The rest are dropped, since too much is waiting already.
    pub fn queue(
        &self,
        frames: impl IntoIterator<Item = Frame<impl Deref<Target = [u8]>>>,
        Haste { hurries, may_wait }: Haste,
    ) -> usize {
        let mut queued = self.queued.lock();
        let mut taken = 0;
        for frame in frames {
            if queued.len() > QUEUED_BYTES_MAX {
                break;
            }
            frame.encode(&mut queued);
            taken += 1;
        }
        let hurries = hurries && !self.is_urgent.swap(true, Relaxed);
        let prompts = !may_wait && !self.is_prompted.swap(true, Relaxed);
        drop(queued);
        if prompts || hurries && self.is_prompted.load(Relaxed) {
            self.has_queued.notify_one();
        }
        taken
    }

    pub fn prompt(&self) {
        self.is_prompted.store(true, Relaxed);
        self.has_queued.notify_one();
    }

    pub fn send_held(&self) {
        if !self.queued.lock().is_empty() {
            self.prompt();
        }
    }

    pub fn hang_up(&self) {
        self.hang_up.notify_waiters();
    }

    /// The peer has called. Its connection replaces ours, which it evidently does not have.
    pub fn offer(&self, me: NodeId, connection: Connection) {
        let crossed = self.crosses_until.lock().is_some_and(|until| Instant::now() < until);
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
            let mut has_connected = false;
            let life = async {
                let connection = match answered.take() {
                    Some(mut connection) => {
                        handshake::welcome(&mut connection).await?;
                        connection
                    }
                    None => self.call(&transport, backoff).await?,
                };
                has_connected = true;
                transport.router.lock().connected(self.peer);
                transport.counters.connections.fetch_add(1, Relaxed);
                self.carry(&transport, connection).await
            };
            let (ended, call) = tokio::select! {
                ended = life => (ended, None),
                call = calls.recv() => (Ok(()), call),
            };
            answered = call;
            *self.crosses_until.lock() = None;
            if has_connected {
                backoff = Duration::ZERO;
            }
            if let Err(error) = ended {
                let is_fault = transport.router.lock().broke(self.peer);
                if is_fault && backoff.is_zero() {
                    let peer = &transport.peers()[usize::from(self.peer)].name;
                    tracing::warn!(peer, %error, "no connection to a peer");
                }
                backoff = (backoff * 2).clamp(BACKOFF_MIN, BACKOFF_MAX);
                self.take_queued(&mut Vec::new());
            }
        }
    }

    async fn call(&self, transport: &Transport, backoff: Duration) -> io::Result<Connection> {
        if !backoff.is_zero() {
            tokio::time::sleep(backoff).await;
        }
        self.wait_for_queued().await;
        // The peer may have been given another file since, and will check ours.
        transport.file_versions.forget(self.peer);
        let peers = transport.peers();
        let peer = &peers[usize::from(self.peer)];
        let call = handshake::connect(peer).await?;
        *self.crosses_until.lock() = Some(Instant::now() + CROSSING + 2 * call.round_trip);
        let greeted = transport.greet(call, peer, Purpose::Frames).await;
        if greeted.is_err() && transport.credentials.me > self.peer {
            // Perhaps the calls crossed. Keep our frames for the one that is about to come in.
            tokio::time::sleep(BACKOFF_MAX).await;
        }
        greeted
    }

    fn take_queued(&self, into: &mut Vec<u8>) {
        let mut queued = self.queued.lock();
        self.is_urgent.store(false, Relaxed);
        self.is_prompted.store(false, Relaxed);
        std::mem::swap(into, &mut queued);
    }

    async fn wait_for_queued(&self) {
        while !self.is_prompted.load(Relaxed) {
            self.has_queued.notified().await;
        }
    }

    async fn wait_for_turn(&self, turn: Instant) {
        while !self.is_urgent.load(Relaxed) && Instant::now() < turn {
            let _ = tokio::time::timeout_at(turn, self.has_queued.notified()).await;
        }
    }

    async fn carry(&self, transport: &Arc<Transport>, connection: Connection) -> io::Result<()> {
        let (reader, writer) = tokio::io::split(connection);
        tokio::select! {
            ended = self.read(transport, reader) => ended,
            ended = self.write(transport, writer) => ended,
            () = self.hang_up.notified() => {
                Err(io::Error::new(io::ErrorKind::TimedOut, "the peer has gone silent, or its keys are in doubt"))
            }
        }
    }

    async fn read(
        &self,
        transport: &Arc<Transport>,
        mut reader: impl AsyncRead + Unpin,
    ) -> io::Result<()> {
        let mut decoder = Decoder::default();
        loop {
            let bytes = reader.read_buf(decoder.space()).await?;
            if bytes == 0 {
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the peer hung up"));
            }
            transport.counters.bytes_received.fetch_add(bytes as u64, Relaxed);
            let is_cut = transport.slot(self.peer).cut_from.load(Relaxed);
            let mut has_frames = bytes > RECEIPT.len();
            transport.file_versions.check(self.peer)?;
            let mut is_ahead = transport.file_versions.unexamined(self.peer).is_some();
            while let Some(frame) = decoder.next_frame().map_err(io::Error::other)? {
                has_frames = true;
                if frame.to.lane == FILE_VERSIONS {
                    let mut rest = &frame.payload[..];
                    let theirs = decode_file_version(&mut rest).map_err(io::Error::other)?;
                    transport.file_versions.hear(self.peer, theirs)?;
                    let revoked_in = rest.try_get_u32_le().map_err(io::Error::other)?;
                    transport.file_versions.hear_revoked_in(self.peer, theirs, revoked_in);
                    is_ahead = transport.file_versions.unexamined(self.peer).is_some();
                } else if !is_cut {
                    transport.arrived(self.peer, frame, is_ahead);
                } else if frame.to.lane != ROUTER {
                    transport.count_drop(false);
                }
            }
            let has_receipt = std::mem::take(&mut decoder.has_receipt);
            if !is_cut {
                transport.router.lock().read(self.peer, has_receipt, has_frames);
            }
        }
    }

    async fn write(
        &self,
        transport: &Transport,
        mut writer: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let mut bytes = Vec::new();
        let mut written_at = Instant::now();
        let mut announced = None;
        loop {
            self.wait_for_queued().await;
            let gap = transport.gap(self.peer);
            if gap >= GAP_MIN {
                self.wait_for_turn(written_at + gap).await;
            }
            written_at = Instant::now();
            self.take_queued(&mut bytes);
            let is_cut = transport.slot(self.peer).cut_to.load(Relaxed);
            // After the frames are taken, so that none made under a newer file goes unannounced.
            transport.file_versions.check(self.peer)?;
            let file_version = transport.file_versions.ours();
            if !bytes.is_empty() && announced.replace(file_version) != Some(file_version) {
                let [from, to] = [transport.credentials.me, self.peer]
                    .map(|node| Endpoint { node, lane: FILE_VERSIONS });
                let mut first = Vec::new();
                let mut payload = encode_file_version(file_version);
                payload.extend(transport.file_versions.revoked_in().to_le_bytes());
                Frame { from, to, way: RelayHeader::new(false), payload }.encode(&mut first);
                bytes.splice(0..0, first);
            }
            if transport.router.lock().take_receipt(self.peer) && !is_cut {
                bytes.extend_from_slice(&RECEIPT);
            }
            writer.write_all(&bytes).await?;
            writer.flush().await?;
            transport.counters.writes.fetch_add(1, Relaxed);
            transport.counters.bytes_sent.fetch_add(bytes.len() as u64, Relaxed);
            bytes.clear();
            bytes.shrink_to(KEPT_BYTES_MAX);
        }
    }
}
