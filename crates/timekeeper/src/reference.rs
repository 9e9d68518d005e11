//! A simulated source of time, which stands in for GPS: an NTP server of its host's system clock that takes faults.
//!
//! It keeps no state and asks nobody. References agree as far as their hosts' system clocks do, which on one host is exactly.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex, MutexGuard};

use meridian_clock::{Fault, Oscillator, ntp};
use meridian_time::Span;

use crate::clock::{break_oscillator, is_clock_fault};
use crate::keys::ServerKeys;
use crate::os::counter::{raw_counter, system_time};
use crate::os::socket::StampedSocket;
use crate::os::worker::{Bell, Worker};
use crate::{FaultTarget, generation};

/// A cheap handle. The reference stops when the last clone is dropped.
#[derive(Clone)]
pub struct Reference {
    address: SocketAddr,
    oscillator: Arc<Mutex<Oscillator>>,
    _worker: Arc<Worker>,
}

impl Reference {
    pub fn start(listen: SocketAddr, keys: ServerKeys) -> io::Result<Self> {
        let socket = StampedSocket::bind(listen)?;
        let address = socket.local_address()?;
        let oscillator = Arc::<Mutex<Oscillator>>::default();
        let theirs = oscillator.clone();
        let worker = Worker::spawn("reference", move |bell| serve(socket, &keys, &theirs, bell))?;
        Ok(Self { address, oscillator, _worker: Arc::new(worker) })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

impl FaultTarget for Reference {
    fn accepts(&self, fault: Fault) -> bool {
        is_clock_fault(fault)
    }

    /// Healing puts it back on the system clock, since nothing else would.
    fn inject(&self, fault: Fault) {
        let mut oscillator = lock(&self.oscillator);
        match fault {
            Fault::Heal => *oscillator = Oscillator::default(),
            fault => break_oscillator(&mut oscillator, fault, |_| {}),
        }
    }
}

fn lock(oscillator: &Mutex<Oscillator>) -> MutexGuard<'_, Oscillator> {
    oscillator.lock().expect("a reference's thread panicked")
}

fn serve(
    mut socket: StampedSocket,
    keys: &ServerKeys,
    oscillator: &Mutex<Oscillator>,
    bell: &Bell,
) {
    while !bell.stopping() {
        let Some(arrival) = socket.receive() else {
            bell.wait(Some(socket.as_fd()), Span::from_secs(3_600));
            continue;
        };
        let key = keys.of_asker(arrival.bytes());
        let answer = generation::answer_inquiry(arrival.bytes(), key.as_ref()).or_else(|| {
            let oscillator = lock(oscillator);
            // In this order, a pause between the two can only make the arrival seem later.
            let (raw, system) = (raw_counter(), system_time());
            let leaves = system + (oscillator.read(raw) - raw);
            let arrived = leaves - (raw - arrival.at);
            ntp::serve(arrival.bytes(), key.as_ref(), arrived, leaves, Span::ZERO)
                .map(|it| it.to_vec())
        });
        generation::check();
        answer.inspect(|answer| socket.reply(answer, &arrival));
    }
}
