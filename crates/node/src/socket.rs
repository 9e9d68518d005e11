//! What a node's three ports have in common.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustls::ServerConfig;
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

/// How long a stranger may hold a connection without finishing its handshake.
pub const CLIENT_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

/// A socket, with or without TLS.
pub type Connection = Box<dyn Duplex>;

/// TLS reads 4 KiB at a time, which on a bare socket would be a system call each.
pub fn buffered(socket: TcpStream) -> BufReader<TcpStream> {
    BufReader::with_capacity(64 << 10, socket)
}

/// The server's side of a client's connection.
pub async fn secure(socket: TcpStream, tls: Option<Arc<ServerConfig>>) -> io::Result<Connection> {
    socket.set_nodelay(true)?;
    let Some(tls) = tls else { return Ok(Box::new(socket)) };
    let handshake = TlsAcceptor::from(tls).accept(buffered(socket));
    Ok(Box::new(tokio::time::timeout(CLIENT_HANDSHAKE_TIMEOUT, handshake).await??))
}

/// Must be called within the runtime that is to accept.
pub fn adopt(listener: std::net::TcpListener) -> io::Result<TcpListener> {
    listener.set_nonblocking(true)?;
    TcpListener::from_std(listener)
}

/// Failures, such as having no file descriptor to spare, pass: they are waited out.
pub async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        }
    }
}
