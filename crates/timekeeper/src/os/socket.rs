//! A UDP socket that knows when each datagram reached the machine, however long it then queued.
//!
//! The kernel stamps arrivals with the system clock, which may be slewed or stepped at any time.
//! Invariant: an arrival time given out here is never *earlier* than the real one on the raw
//! counter. That is the only side that the bounds depend on.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use meridian_time::Monotonic;
use nix::errno::Errno;
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, sendmsg, setsockopt,
    sockopt,
};
use socket2::{Domain, Socket, Type};

use super::counter::{nanos, raw_counter, system_time};

/// Longer than any valid packet or fault order, so a longer datagram, cut to this, is still invalid.
pub const BUFFER_LEN: usize = 512;
const _: () = assert!(BUFFER_LEN > meridian_clock::ntp::DATAGRAM_LEN_MAX);

/// Room for some thousands of requests, which a fleet that starts at once can send. The kernel
/// caps it at `net.core.rmem_max`.
const QUEUE_BYTES: usize = 4 << 20;

pub struct StampedSocket {
    socket: UdpSocket,
    /// The [`skew`] at a moment before everything now in the queue arrived.
    skew_when_empty: i64,
    last_skew: i64,
}

pub struct Arrival {
    bytes: [u8; BUFFER_LEN],
    len: usize,
    pub from: SocketAddr,
    /// On the raw counter.
    pub at: Monotonic,
    to: Option<Destination>,
}

/// Which of the host's addresses a datagram was sent to, if the socket listens on all of them.
enum Destination {
    V4(libc::in_pktinfo),
    V6(libc::in6_pktinfo),
}

impl Arrival {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[..self.len]
    }
}

/// The system clock less the raw counter, and that counter. The order of the two reads makes a
/// pause between them lower the skew, which can only make an arrival seem later.
fn skew() -> (i64, Monotonic) {
    let system = system_time();
    let raw = raw_counter();
    (system.as_nanos() - raw.as_nanos(), raw)
}

/// The skew at the arrival lay between its values before and after, whether the system clock was
/// slewed or stepped in between. The lower of the two gives the later time.
fn to_raw(stamp: i64, skew_before: i64, (skew_after, now): (i64, Monotonic)) -> Monotonic {
    Monotonic::from_nanos(stamp - skew_before.min(skew_after)).min(now)
}

impl StampedSocket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_nonblocking(true)?;
        socket.set_recv_buffer_size(QUEUE_BYTES)?;
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        match address {
            _ if !address.ip().is_unspecified() => {}
            SocketAddr::V4(_) => setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?,
            SocketAddr::V6(_) => setsockopt(&socket, sockopt::Ipv6RecvPacketInfo, &true)?,
        }
        let (skew, _) = skew();
        socket.bind(&address.into())?;
        Ok(Self { socket: socket.into(), skew_when_empty: skew, last_skew: skew })
    }

    pub fn local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// A failure is one more way for a datagram to be lost, which every caller already survives.
    pub fn send(&self, datagram: &[u8], to: SocketAddr) {
        if let Err(error) = self.socket.send_to(datagram, to) {
            tracing::debug!(%to, %error, "a time packet was not sent");
        }
    }

    /// Answers from the address that was asked. Left to itself the kernel may pick another of the
    /// host's, and the asker would drop the answer as a stranger's.
    pub fn reply(&self, datagram: &[u8], asked: &Arrival) {
        let source = match &asked.to {
            Some(Destination::V4(info)) => ControlMessage::Ipv4PacketInfo(info),
            Some(Destination::V6(info)) => ControlMessage::Ipv6PacketInfo(info),
            None => return self.send(datagram, asked.from),
        };
        let (fd, to) = (self.socket.as_raw_fd(), SockaddrStorage::from(asked.from));
        let parts = [IoSlice::new(datagram)];
        if let Err(error) = sendmsg(fd, &parts, &[source], MsgFlags::empty(), Some(&to)) {
            tracing::debug!(%to, %error, "an answer was not sent");
        }
    }

    /// The next datagram in the queue, without waiting.
    pub fn receive(&mut self) -> Option<Arrival> {
        let mut bytes = [0; BUFFER_LEN];
        let mut control = ControlBuffer([0; 80]);
        let mut parts = [IoSliceMut::new(&mut bytes)];
        let fd = self.socket.as_raw_fd();
        let message = match recvmsg(fd, &mut parts, Some(&mut control.0), MsgFlags::empty()) {
            Ok(message) => message,
            Err(error) => {
                if error == Errno::EAGAIN {
                    self.skew_when_empty = self.last_skew;
                }
                return None;
            }
        };
        let after = skew();
        self.last_skew = after.0;
        let (mut at, mut to) = (after.1, None);
        for note in message.cmsgs().into_iter().flatten() {
            match note {
                ControlMessageOwned::ScmTimestampns(stamp) => {
                    at = to_raw(nanos(stamp), self.skew_when_empty, after);
                }
                // The way back is for the routing table to choose.
                ControlMessageOwned::Ipv4PacketInfo(info) => {
                    to = Some(Destination::V4(libc::in_pktinfo { ipi_ifindex: 0, ..info }));
                }
                ControlMessageOwned::Ipv6PacketInfo(info) => {
                    to = Some(Destination::V6(libc::in6_pktinfo { ipi6_ifindex: 0, ..info }));
                }
                _ => {}
            }
        }
        let (len, from) = (message.bytes, plain_address(message.address?)?);
        Some(Arrival { bytes, len, from, at, to })
    }
}

impl AsFd for StampedSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// Room for a stamp and a destination, aligned as their headers must be.
#[repr(align(8))]
struct ControlBuffer([u8; 80]);

fn plain_address(address: SockaddrStorage) -> Option<SocketAddr> {
    let v4 = address.as_sockaddr_in().map(|v4| SocketAddr::from(*v4));
    let mut address = v4.or_else(|| address.as_sockaddr_in6().map(|v6| SocketAddr::from(*v6)))?;
    address.set_ip(address.ip().to_canonical());
    Some(address)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_of_the_system_clock_never_makes_an_arrival_earlier() {
        let (arrival, now, skew) = (1_000, Monotonic::from_nanos(5_000), 70_000);
        assert_eq!(to_raw(arrival + skew, skew, (skew, now)).as_nanos(), arrival);
        for step in [-60_000, -10, 10, 60_000] {
            for skew_at_arrival in [skew, skew + step] {
                let at = to_raw(arrival + skew_at_arrival, skew, (skew + step, now));
                assert!(arrival <= at.as_nanos() && at <= now, "step {step} gave {at:?}");
            }
        }
    }

    /// The clock steps back, the packet arrives, and the clock steps forward again before it is read.
    #[test]
    #[should_panic(expected = "it seems to have come earlier")]
    fn known_bug_two_opposite_steps_of_the_system_clock_make_an_arrival_earlier() {
        let (arrival, now, skew) = (1_000, Monotonic::from_nanos(5_000), 70_000);
        let at = to_raw(arrival + skew - 500, skew, (skew, now));
        assert!(arrival <= at.as_nanos(), "it seems to have come earlier");
    }
}
