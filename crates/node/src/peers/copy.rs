//! Copies a checkpoint between nodes, on a connection and a thread of its own, so that gigabytes
//! of history never stand in front of a heartbeat.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use meridian_model::{GroupId, NodeId};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Semaphore;

use super::Transport;
use super::copy_pace::CopyPace;
use super::handshake;
use super::wire::{Hello, Purpose};
use crate::port::Connection;

/// More at once would take the disk from the log, and transfers would feel it.
const FETCHES_MAX: usize = 3;
const EXPORTS_MAX: usize = 8;
/// Questions about the archive, which mostly wait for its store.
const ANSWERS_MAX: usize = 16;
/// Cluster files, each of which may have megabytes.
const FILES_MAX: usize = 4;
/// How long a copy may make no progress.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const REST_MIN: Duration = Duration::from_millis(1);

pub struct Permits {
    fetches: Semaphore,
    exports: Arc<Semaphore>,
    pub(super) answers: Arc<Semaphore>,
    pub(super) files: Arc<Semaphore>,
    pace: Mutex<CopyPace>,
    origin: Instant,
}

impl Default for Permits {
    fn default() -> Self {
        Self {
            fetches: Semaphore::new(FETCHES_MAX),
            exports: Semaphore::new(EXPORTS_MAX).into(),
            answers: Semaphore::new(ANSWERS_MAX).into(),
            files: Semaphore::new(FILES_MAX).into(),
            pace: Mutex::default(),
            origin: Instant::now(),
        }
    }
}

/// Both directions of a connection, for code that blocks.
pub trait Duplex: Read + Write {}

impl<T: Read + Write> Duplex for T {}

/// Calls the source of a copy.
pub type Dial = Box<dyn FnOnce() -> io::Result<Blocking>>;

impl Transport {
    /// Has `import` fetch a checkpoint of `group` from a peer, then tells `done`, always.
    /// Fetches wait their turn; the engine asks for at most one for each of its groups.
    pub fn fetch<T: Send + 'static>(
        self: &Arc<Self>,
        group: GroupId,
        from: NodeId,
        import: impl FnOnce(Dial) -> io::Result<T> + Send + 'static,
        done: impl FnOnce(io::Result<T>) + Send + 'static,
    ) {
        let this = self.clone();
        let fetch = async move {
            let _turn = this.copies.fetches.acquire().await;
            let transport = this.clone();
            let dial =
                move || transport.runtime.block_on(transport.dial(from, Purpose::Copy(group)));
            tokio::task::spawn_blocking(move || import(Box::new(dial))).await?
        };
        self.runtime.spawn(async move { done(fetch.await) });
    }

    pub(super) async fn dial(
        self: &Arc<Self>,
        from: NodeId,
        purpose: Purpose,
    ) -> io::Result<Blocking> {
        let is_paced = matches!(purpose, Purpose::Copy(_));
        let peers = self.peers();
        let peer = peers.get(usize::from(from)).ok_or(io::ErrorKind::NotFound)?;
        let call = handshake::connect(peer).await?;
        let connection = self.greet(call, peer, purpose).await?;
        Ok(Blocking { transport: self.clone(), peer: from, connection, is_paced })
    }

    pub(super) fn serve_copy(
        self: &Arc<Self>,
        hello: Hello,
        group: GroupId,
        connection: Connection,
    ) {
        // Hanging up makes the caller's fetch fail, and it asks again later.
        let Ok(turn) = self.copies.exports.clone().try_acquire_owned() else { return };
        let this = self.clone();
        self.runtime.spawn_blocking(move || {
            if let Err(error) = this.serve(hello, connection, |it| this.receiver.export(group, it))
            {
                tracing::warn!(group, to = hello.from, %error, "could not send a checkpoint");
            }
            drop(turn);
        });
    }

    pub(super) fn serve(
        self: &Arc<Self>,
        hello: Hello,
        connection: Connection,
        talk: impl FnOnce(&mut Blocking) -> io::Result<()>,
    ) -> io::Result<()> {
        let is_paced = matches!(hello.purpose, Purpose::Copy(_));
        let mut stream =
            Blocking { transport: self.clone(), peer: hello.from, connection, is_paced };
        stream.wait(handshake::welcome)?;
        talk(&mut stream)?;
        stream.wait(async |connection| connection.shutdown().await)
    }
}

/// A connection for code that blocks.
pub struct Blocking {
    transport: Arc<Transport>,
    peer: NodeId,
    connection: Connection,
    is_paced: bool,
}

impl Blocking {
    /// So many bytes have passed.
    fn rest(&self, bytes: usize) {
        if self.is_paced {
            let Transport { copies, receiver, .. } = &*self.transport;
            let delay =
                copies.pace.lock().delay(copies.origin.elapsed(), bytes, || receiver.strain());
            // Shorter ones add up, since they stay owed.
            if delay > REST_MIN {
                std::thread::sleep(delay);
            }
        }
    }

    fn wait<T>(&mut self, io: impl AsyncFnOnce(&mut Connection) -> io::Result<T>) -> io::Result<T> {
        if self.transport.is_cut(self.peer) {
            return Err(io::Error::new(io::ErrorKind::HostUnreachable, "the link is cut"));
        }
        let io = io(&mut self.connection);
        self.transport.runtime.block_on(async { tokio::time::timeout(STALL_TIMEOUT, io).await? })
    }
}

impl Read for Blocking {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.wait(async |connection| connection.read(buffer).await).inspect(|&it| self.rest(it))
    }
}

impl Write for Blocking {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        meridian_timekeeper::generation::check();
        self.wait(async |connection| connection.write(bytes).await).inspect(|&it| self.rest(it))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.wait(async |connection| connection.flush().await)
    }
}
