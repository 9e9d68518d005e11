//! An accepted socket, which keeps a stranger to its limits and tells its place what passes.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use meridian_model::limits::{
    PLAIN_STRANGER_BYTES, STRANGER_BYTES, STRANGER_CALLS, STRANGER_READ_BYTES,
};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{RecvFlags, recv};
use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, BufReader, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

use super::arrival::Arrival;
use super::screen::{Fingerprint, fingerprint};
use super::{Charge, Place};

const BUFFER_BYTES: usize = 64 << 10;
/// The node's side of a handshake is longer, with its certificate. A request to try again is not.
const GREETING_BYTES: usize = 512;

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

/// A socket, with or without TLS.
pub type Connection = Box<dyn Duplex>;

/// TLS reads 4 KiB at a time, which on a bare socket would be a system call each.
pub fn buffered<S: AsyncRead>(socket: S) -> BufReader<S> {
    BufReader::with_capacity(BUFFER_BYTES, socket)
}

pub struct Secured {
    pub connection: Connection,
    pub is_encrypted: bool,
    pub is_http2: bool,
    /// The node that the caller has proved to be, if any.
    pub node: Option<meridian_model::NodeId>,
}

/// The server's side of a client's connection. Where there are keys, only HTTP/1 may leave out TLS.
pub async fn secure(mut socket: Socket, tls: Option<Arc<ServerConfig>>) -> io::Result<Secured> {
    let mut start = [0; 2];
    socket.stream()?.peek(&mut start).await?;
    // HTTP/1 begins with its method, and HTTP/2 with `PRI`.
    let is_http1 = start[0].is_ascii_uppercase() && !matches!(start, [b'P', b'R' | 0]);
    let Some(tls) = tls.filter(|_| !is_http1) else {
        let connection = Box::new(socket);
        return Ok(Secured { connection, is_encrypted: false, is_http2: !is_http1, node: None });
    };
    let stream = TlsAcceptor::from(tls).accept(socket).await?;
    let session = stream.get_ref().1;
    let node = session.peer_certificates().and_then(meridian_cluster::PeerTls::identify);
    let is_http2 = session.alpn_protocol() == Some(b"h2");
    Ok(Secured { connection: Box::new(stream), is_encrypted: true, is_http2, node })
}

/// Whether to turn `caller` away, rather than ask it for a token that a network would see.
pub fn exposes_token(has_keys: bool, encrypted: bool, caller: SocketAddr) -> bool {
    has_keys && !encrypted && !caller.ip().to_canonical().is_loopback()
}

/// Must be called within the runtime that is to accept.
pub fn adopt(listener: std::net::TcpListener) -> io::Result<TcpListener> {
    super::congestion::avoid_bbr(&listener, listener.local_addr()?);
    listener.set_nonblocking(true)?;
    TcpListener::from_std(listener)
}

pub(super) fn is_ready(socket: impl AsFd, flags: PollFlags) -> bool {
    poll(&mut [PollFd::new(&socket, flags)], Some(&Timespec::default())).is_ok_and(|it| it > 0)
}

/// Of what has come so far, if anything has.
pub(super) fn fingerprint_of(stream: &TcpStream) -> Option<Fingerprint> {
    let mut start = [0; 256];
    let (length, _) = recv(stream, &mut start, RecvFlags::PEEK).ok()?;
    Some(fingerprint(&start[..length]))
}

pub struct Socket {
    /// `None` after a failure to move it to another thread.
    stream: Option<TcpStream>,
    place: Arc<Place>,
    has_moved: bool,
    is_blocked: bool,
    read_as_stranger: usize,
    written_to_stranger: usize,
    /// A stranger must wait for a turn before its first read, and after a full one.
    must_yield: bool,
    /// What has been read ahead. Only a known caller has this, and only while it has much to say.
    ahead: Option<(BytesMut, Charge)>,
    arrival: Arrival,
}

impl Socket {
    pub(super) fn new(stream: TcpStream, place: Arc<Place>) -> Self {
        // It fails only on a socket that is already broken, which the first read will tell.
        let _ = stream.set_nodelay(true);
        Self {
            stream: Some(stream),
            place,
            has_moved: false,
            is_blocked: false,
            read_as_stranger: 0,
            written_to_stranger: 0,
            must_yield: true,
            ahead: None,
            arrival: Arrival::default(),
        }
    }

    /// Waits for it, and leaves it to be read. Until then a silent caller needs no buffers.
    pub async fn first_byte(&mut self) -> io::Result<u8> {
        let mut first = [0];
        self.stream()?.peek(&mut first).await?;
        Ok(first[0])
    }

    /// Whether the caller has closed its end, whatever is still to be read.
    pub(super) fn has_ended(&self) -> bool {
        self.stream.as_ref().is_none_or(|stream| is_ready(stream, PollFlags::RDHUP))
    }

    /// Waits for its greeting, and leaves that to be read.
    pub(super) async fn fingerprint(&mut self) -> Option<Fingerprint> {
        self.first_byte().await.ok()?;
        fingerprint_of(self.stream.as_ref()?)
    }

    fn stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if !self.has_moved
            && let Some(home) = self.place.home()
            && let Some(stream) = self.stream.take()
        {
            let _context = home.enter();
            (self.stream, self.has_moved) = (Some(TcpStream::from_std(stream.into_std()?)?), true);
        }
        self.stream.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }

    /// What it has sent is acted on between two reads, so its first call can still make it known.
    #[cold]
    fn read_stranger(&mut self, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        // One that is closing has skipped its turn, and must not get its handshake that way.
        if !self.place.is_open() {
            return Poll::Pending;
        }
        if std::mem::take(&mut self.must_yield) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        if self.read_as_stranger >= STRANGER_BYTES
            || self.place.calls_denied.load(Relaxed) >= STRANGER_CALLS
        {
            self.place.note_spent();
            return Poll::Pending;
        }
        let mut bytes = [0; STRANGER_READ_BYTES];
        let mut piece = ReadBuf::new(&mut bytes[..out.remaining().min(STRANGER_READ_BYTES)]);
        ready!(self.stream()?.poll_read(context, &mut piece))?;
        out.put_slice(piece.filled());
        self.read_as_stranger += piece.filled().len();
        self.must_yield = piece.remaining() == 0;
        if self.read_as_stranger > PLAIN_STRANGER_BYTES {
            self.place.note_costly();
        }
        Poll::Ready(Ok(()))
    }

    fn read_known(&mut self, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Some((mut ahead, charge)) = self.ahead.take() else {
            let is_small = out.remaining() < BUFFER_BYTES;
            ready!(self.stream()?.poll_read(context, out))?;
            if is_small && out.remaining() == 0 {
                self.ahead = Some((BytesMut::new(), self.place.charge(BUFFER_BYTES)));
            }
            return Poll::Ready(Ok(()));
        };
        if ahead.is_empty() {
            ahead.reserve(BUFFER_BYTES);
            ready!(pin!(self.stream()?.read_buf(&mut ahead)).poll(context))?;
        }
        let length = ahead.len().min(out.remaining());
        out.put_slice(&ahead[..length]);
        ahead.advance(length);
        self.ahead = Some((ahead, charge));
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        out: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        ready!(match self.place.is_stranger() {
            true => self.read_stranger(context, out),
            false => self.read_known(context, out),
        })?;
        if let Self { stream: Some(stream), arrival, place, .. } = &mut *self {
            place.waited_millis.store(arrival.waited(stream).as_millis() as u32, Relaxed);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = match slices {
            // That is `send`, which unlike `writev` skips the kernel's layer for files.
            [bytes] => self.stream()?.poll_write(context, bytes),
            _ => self.stream()?.poll_write_vectored(context, slices),
        };
        if let (true, Poll::Ready(Ok(bytes))) = (self.place.is_stranger(), &written) {
            self.written_to_stranger += bytes;
            self.place.is_greeted.store(self.written_to_stranger >= GREETING_BYTES, Relaxed);
        }
        if std::mem::replace(&mut self.is_blocked, written.is_pending()) != written.is_pending() {
            self.place.account(|usage| usage.is_blocked = written.is_pending());
        }
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.stream()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.stream()?.poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn with_keys_only_this_host_may_speak_plain_http() {
        for caller in ["127.0.0.1:1", "[::1]:1", "[::ffff:127.0.0.1]:1"] {
            assert!(!exposes_token(true, false, caller.parse().unwrap()), "{caller}");
        }
        for caller in ["192.0.2.1:1", "[2001:db8::1]:1", "[::ffff:192.0.2.1]:1"] {
            let caller = caller.parse().unwrap();
            assert!(exposes_token(true, false, caller), "{caller}");
            assert!(!exposes_token(true, true, caller), "{caller} with TLS");
            assert!(!exposes_token(false, false, caller), "{caller} with no token to expose");
        }
    }
}
