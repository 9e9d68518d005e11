//! Keeps BBR off the connections between machines.
//!
//! Every 10 s BBR measures a link's round trip by keeping only four packets on the way for 200 ms.
//! Between regions that stops a busy link, and every commit that needs it. See journal/nations-peak.md.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;

use rustix::net::sockopt::{set_tcp_congestion, tcp_congestion};
use tokio::net::{TcpSocket, TcpStream};

/// For a listener, or a socket that has yet to connect. Any other choice of the machine's is kept.
pub fn avoid_bbr(socket: &impl AsFd, address: SocketAddr) {
    if !address.ip().is_loopback() && tcp_congestion(socket).is_ok_and(|it| it == "bbr") {
        // Linux lets every process have Reno. If both fail, the link is only slower.
        let _ = set_tcp_congestion(socket, "cubic").or_else(|_| set_tcp_congestion(socket, "reno"));
    }
}

/// Tries the addresses in order.
pub async fn connect(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let mut result = Err(io::Error::new(io::ErrorKind::InvalidInput, "the name has no address"));
    for &address in addresses {
        result = connect_to(address).await;
        if result.is_ok() {
            break;
        }
    }
    result
}

async fn connect_to(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    avoid_bbr(&socket, address);
    socket.connect(address).await
}

#[test]
fn only_bbr_is_replaced() {
    let (socket, anywhere) = (TcpSocket::new_v4().unwrap(), ([0, 0, 0, 0], 0).into());
    // Not every kernel has it.
    let _ = set_tcp_congestion(&socket, "bbr");
    avoid_bbr(&socket, anywhere);
    assert_ne!(tcp_congestion(&socket).unwrap(), "bbr");
    set_tcp_congestion(&socket, "reno").unwrap();
    avoid_bbr(&socket, anywhere);
    assert_eq!(tcp_congestion(&socket).unwrap(), "reno");
}
