//! The UDP port through which `meridian fault` reaches a running master or node.
//!
//! Datagrams are JSON behind an HMAC keyed with the operator's token, which itself is never sent.
//! An order must quote the port's current challenge, and using a challenge replaces it. So each order
//! takes effect at most once, whether it was resent by its author or replayed by someone else.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use anyhow::bail;
use meridian_clock::Fault;
use meridian_time::Span;
use ring::hmac;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::generation;
use crate::os::{self, socket::StampedSocket, worker::Worker};

const TAG_LEN: usize = 32;
const DATAGRAM_LEN_MAX: usize = 1024;
const RESEND_AFTER: Duration = Duration::from_millis(100);
const GIVE_UP_AFTER: Duration = Duration::from_secs(5);

/// Something whose clock can be broken on purpose.
pub trait FaultTarget {
    fn accepts(&self, fault: Fault) -> bool;
    /// A freeze returns when it is over.
    fn inject(&self, fault: Fault);
}

/// Says whose orders a port takes. It is asked for each, so that a token can be replaced or revoked.
pub(crate) trait Guard {
    fn token(&self) -> Option<Vec<u8>>;
    /// Asked just before an order is carried out. It may wait for other hosts.
    fn has_ended_elsewhere(&self, token: &[u8]) -> bool;
    /// The answer to another port's guard, if that is whose datagram it is.
    fn answer(&self, datagram: &[u8]) -> Option<Vec<u8>>;
}

#[derive(Serialize, Deserialize)]
struct Order {
    id: u64,
    challenge: Option<u64>,
    /// Guards against a stale cluster file, whose address now belongs to another process.
    name: String,
    fault: Fault,
}

#[derive(Serialize, Deserialize)]
struct Receipt {
    id: u64,
    verdict: Verdict,
}

#[derive(Serialize, Deserialize)]
enum Verdict {
    Challenge(u64),
    Done,
    Refused(String),
}

pub(crate) struct Seal(hmac::Key);

impl Seal {
    pub fn new(token: &[u8]) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, token))
    }

    pub fn close(&self, message: &impl Serialize) -> Vec<u8> {
        let body = serde_json::to_vec(message).expect("these types always serialise");
        [hmac::sign(&self.0, &body).as_ref(), &body].concat()
    }

    pub fn open<T: DeserializeOwned>(&self, datagram: &[u8]) -> Option<T> {
        let (tag, body) = datagram.split_at_checked(TAG_LEN)?;
        hmac::verify(&self.0, body, tag).ok()?;
        serde_json::from_slice(body).ok()
    }
}

/// It closes when dropped.
#[must_use]
pub struct FaultPort {
    address: SocketAddr,
    _worker: Worker,
}

impl FaultPort {
    pub(crate) fn open(
        listen: SocketAddr,
        name: &str,
        guard: impl Guard + Send + 'static,
        target: impl FaultTarget + Send + 'static,
    ) -> io::Result<Self> {
        let mut socket = StampedSocket::bind(listen)?;
        let address = socket.local_address()?;
        let name = name.to_owned();
        let worker = Worker::spawn("fault-port", move |bell| {
            let mut desk = Desk { name, challenge: os::random(), done: Vec::new() };
            while !bell.stopping() {
                let Some(arrival) = socket.receive() else {
                    bell.wait(Some(socket.as_fd()), Span::from_secs(3_600));
                    continue;
                };
                if let Some(answer) = guard.answer(arrival.bytes()) {
                    socket.reply(&answer, &arrival);
                    continue;
                }
                let Some(token) = guard.token() else { continue };
                let seal = Seal::new(&token);
                let Some(order) = seal.open::<Order>(arrival.bytes()) else { continue };
                let (verdict, due) =
                    desk.judge(&order, &target, || guard.has_ended_elsewhere(&token));
                let receipt = seal.close(&Receipt { id: order.id, verdict });
                let acknowledge = || socket.reply(&receipt, &arrival);
                if let Some(fault) = due {
                    tracing::warn!(?fault, from = %arrival.from, "injecting a fault");
                }
                match due {
                    None => acknowledge(),
                    Some(Fault::NewGeneration) => generation::simulate_restore(acknowledge),
                    // A frozen process cannot answer, so that one fault is acknowledged beforehand.
                    Some(freeze @ Fault::Freeze(_)) => {
                        acknowledge();
                        target.inject(freeze);
                    }
                    Some(fault) => {
                        target.inject(fault);
                        acknowledge();
                    }
                }
            }
        })?;
        Ok(Self { address, _worker: worker })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

struct Desk {
    name: String,
    challenge: u64,
    /// The last orders carried out, whose senders may not have heard so yet.
    done: Vec<u64>,
}

impl Desk {
    const DONE_MAX: usize = 256;

    /// The answer to an order, and its fault if that is now to be injected.
    fn judge(
        &mut self,
        order: &Order,
        target: &impl FaultTarget,
        has_token_ended: impl FnOnce() -> bool,
    ) -> (Verdict, Option<Fault>) {
        let verdict = if order.name != self.name {
            Verdict::Refused(format!("that address belongs to {}", self.name))
        } else if order.fault != Fault::NewGeneration && !target.accepts(order.fault) {
            Verdict::Refused("only a master can have that fault".into())
        } else if self.done.contains(&order.id) {
            Verdict::Done
        } else if order.challenge != Some(self.challenge) {
            Verdict::Challenge(self.challenge)
        } else if has_token_ended() {
            Verdict::Refused("a node says that the token has been revoked, or has expired".into())
        } else {
            self.challenge = os::random();
            self.done.truncate(Self::DONE_MAX - 1);
            self.done.insert(0, order.id);
            return (Verdict::Done, Some(order.fault));
        };
        (verdict, None)
    }
}

/// Gives `fault` to the process called `name`, and returns once it has taken it.
pub fn send_fault(to: SocketAddr, name: &str, token: &[u8], fault: Fault) -> anyhow::Result<()> {
    let socket = match to {
        SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?,
        SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))?,
    };
    socket.connect(to)?;
    socket.set_read_timeout(Some(RESEND_AFTER))?;
    let seal = Seal::new(token);
    let mut order = Order { id: os::random(), challenge: None, name: name.to_owned(), fault };
    let mut buffer = [0; DATAGRAM_LEN_MAX];
    let began = Instant::now();
    while began.elapsed() < GIVE_UP_AFTER {
        let len = match socket.send(&seal.close(&order)).and_then(|_| socket.recv(&mut buffer)) {
            Ok(len) => len,
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
                bail!("{name} is not listening on {to}: it is down, or does not allow faults")
            }
            Err(_) => continue,
        };
        match seal.open::<Receipt>(&buffer[..len]).filter(|receipt| receipt.id == order.id) {
            Some(Receipt { verdict: Verdict::Done, .. }) => return Ok(()),
            Some(Receipt { verdict: Verdict::Refused(why), .. }) => bail!("{name}: {why}"),
            Some(Receipt { verdict: Verdict::Challenge(it), .. }) => order.challenge = Some(it),
            None => {}
        }
    }
    bail!("{name} did not answer on {to}: it is paused or cut off, or the operator token is wrong")
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Sender, channel};

    use super::*;

    impl Guard for &str {
        fn token(&self) -> Option<Vec<u8>> {
            Some(self.as_bytes().into())
        }

        fn has_ended_elsewhere(&self, _: &[u8]) -> bool {
            false
        }

        fn answer(&self, _: &[u8]) -> Option<Vec<u8>> {
            None
        }
    }

    impl FaultTarget for Sender<Fault> {
        fn accepts(&self, fault: Fault) -> bool {
            !matches!(fault, Fault::Lie(_))
        }

        fn inject(&self, fault: Fault) {
            self.send(fault).unwrap();
        }
    }

    #[test]
    fn an_order_takes_effect_once_and_only_with_the_token() {
        let (target, injected) = channel();
        let port = FaultPort::open(([127, 0, 0, 1], 0).into(), "n0", "token", target).unwrap();
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.connect(port.address()).unwrap();
        let seal = Seal::new(b"token");
        let jump = Fault::Jump(Span::from_secs(1));
        let order = |id, challenge| Order { id, challenge, name: "n0".into(), fault: jump };
        let ask = |order: Order| {
            let mut buffer = [0; DATAGRAM_LEN_MAX];
            socket.send(&seal.close(&order)).unwrap();
            let len = socket.recv(&mut buffer).unwrap();
            seal.open::<Receipt>(&buffer[..len]).unwrap().verdict
        };

        let Verdict::Challenge(challenge) = ask(order(1, None)) else { panic!("no challenge") };
        socket.send(&Seal::new(b"guess").close(&order(9, Some(challenge)))).unwrap();
        socket.send(b"junk").unwrap();
        assert!(matches!(ask(order(1, Some(challenge))), Verdict::Done));
        assert!(matches!(ask(order(1, Some(challenge))), Verdict::Done));
        assert!(matches!(ask(order(2, Some(challenge))), Verdict::Challenge(_)));

        let lie = Fault::parse("lie", Some("1s")).unwrap();
        assert!(send_fault(port.address(), "n0", b"token", lie).is_err());
        assert!(send_fault(port.address(), "n1", b"token", jump).is_err());
        send_fault(port.address(), "n0", b"token", Fault::Heal).unwrap();
        assert_eq!(injected.try_iter().collect::<Vec<_>>(), [jump, Fault::Heal]);
    }
}
