//! Keeps a flood from a familiar address out of the kernel's queue, which all addresses share.
//!
//! The port goes on accepting, and that address's connections wait in a queue of their own. While
//! that is full, a packet filter drops its requests to connect, as the kernel does when its own is.
//! TCP tries again, and a flood that waits for its connections stalls meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use libc::{BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
use parking_lot::Mutex;
use socket2::{SockFilter, SockRef};
use tokio::net::TcpListener;

pub struct Screen {
    pub listener: TcpListener,
    /// How many from one address fill its queue. It is let in again at half of that.
    most: usize,
    queues: Mutex<Queues>,
}

#[derive(Default)]
struct Queues {
    lengths: BTreeMap<IpAddr, usize>,
    full: BTreeSet<IpAddr>,
}

/// Counts in its address's queue until it is dropped.
pub struct Queued(Arc<Screen>, IpAddr);

impl Screen {
    pub fn new(listener: TcpListener, most: usize) -> Arc<Self> {
        Arc::new(Self { listener, most, queues: Mutex::default() })
    }

    pub fn has_queue(&self, address: IpAddr) -> bool {
        self.queues.lock().lengths.contains_key(&address)
    }

    pub fn enqueue(self: &Arc<Self>, address: IpAddr) -> Queued {
        let queues = &mut *self.queues.lock();
        let length = queues.lengths.entry(address).or_default();
        *length += 1;
        if *length >= self.most && queues.full.insert(address) {
            self.keep_out(&queues.full);
        }
        Queued(self.clone(), address)
    }

    fn keep_out(&self, addresses: &BTreeSet<IpAddr>) {
        let socket = SockRef::from(&self.listener);
        // With no filter the oldest strangers give way, as ever. An old one must not outlast its cause.
        if addresses.is_empty() || socket.attach_filter(&filter(addresses)).is_err() {
            let _ = socket.detach_filter();
        }
    }
}

impl Drop for Queued {
    fn drop(&mut self) {
        let Self(screen, address) = self;
        let queues = &mut *screen.queues.lock();
        let length = queues.lengths.remove(address).expect("it was counted") - 1;
        queues.lengths.extend((length > 0).then_some((*address, length)));
        if length <= screen.most / 2 && queues.full.remove(address) {
            screen.keep_out(&queues.full);
        }
    }
}

/// Classic BPF, which needs no privilege. An accepted socket inherits it, so it drops only a bare SYN.
fn filter(addresses: &BTreeSet<IpAddr>) -> Vec<SockFilter> {
    const TCP_FLAGS: u32 = 13;
    const SYN: u32 = 0x02;
    const ACK: u32 = 0x10;
    const IP_HEADER: u32 = libc::SKF_NET_OFF as u32;
    let step = |code: u32, value| SockFilter::new(code as u16, 0, 0, value);
    let load = |size, offset| step(BPF_LD | size | BPF_ABS, offset);
    let mask = |bits| step(BPF_ALU | BPF_AND, bits);
    let unless = |value, skip| SockFilter::new((BPF_JMP | BPF_JEQ) as u16, 0, skip, value);
    let (pass, discard) = (|| step(BPF_RET, u32::MAX), || step(BPF_RET, 0));

    let if_syn = SockFilter::new((BPF_JMP | BPF_JEQ) as u16, 1, 0, SYN);
    let mut program = vec![load(BPF_B, TCP_FLAGS), mask(SYN | ACK), if_syn, pass()];
    for address in addresses {
        // The words of the source in the IP header, by offset. One host has a whole /64.
        let (version, words) = match address {
            IpAddr::V4(v4) => (0x40, vec![(12, v4.to_bits())]),
            IpAddr::V6(v6) => {
                (0x60, vec![(8, (v6.to_bits() >> 96) as u32), (12, (v6.to_bits() >> 64) as u32)])
            }
        };
        let mut left = 2 * words.len() as u8 + 1;
        program.extend([load(BPF_B, IP_HEADER), mask(0xf0), unless(version, left)]);
        for (offset, word) in words {
            left -= 2;
            program.extend([load(BPF_W, IP_HEADER + offset), unless(word, left)]);
        }
        program.push(discard());
    }
    program.push(pass());
    program
}
