//! Keeps a flood from a familiar address out of the kernel's queue, which all addresses share.
//!
//! The port goes on accepting, and that address's connections wait in queues, one for each *fingerprint* of a
//! greeting. Only a queue that is full turns its newcomers away, so other programs at that address still get in.
//!
//! If the port cannot even accept as fast as they come, a packet filter drops the address's requests to connect,
//! as the kernel does when its own queue is full. TCP tries again.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::IpAddr;
use std::sync::Arc;

use libc::{BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
use parking_lot::Mutex;
use socket2::{SockFilter, SockRef};
use tokio::net::TcpListener;

pub struct Screen {
    pub listener: TcpListener,
    /// How many fill a queue. An address's queues hold under twice that: each only as many as are then left for
    /// the others. One that is filtered is let in again at half of it.
    most: usize,
    queues: Mutex<Queues>,
}

#[derive(Default)]
struct Queues {
    addresses: BTreeMap<IpAddr, usize>,
    lengths: BTreeMap<(IpAddr, Fingerprint), usize>,
    filtered: BTreeSet<IpAddr>,
}

/// What all the greetings of one program have in common.
pub type Fingerprint = u64;

/// Of a TLS ClientHello: its versions, its length and its cipher suites. Anything else goes by its first bytes.
pub fn fingerprint(greeting: &[u8]) -> Fingerprint {
    const HEADER_BYTES: usize = 11;
    const RANDOM_BYTES: usize = 32;
    let suites = || {
        let (&session, rest) = greeting.get(HEADER_BYTES + RANDOM_BYTES..)?.split_first()?;
        let (&length, rest) = rest.get(session.into()..)?.split_first_chunk()?;
        rest.get(..u16::from_be_bytes(length).into())
    };
    let header = &greeting[..greeting.len().min(HEADER_BYTES)];
    BuildHasherDefault::<DefaultHasher>::new().hash_one((header, suites()))
}

/// Returns what is left.
fn count_down<K: Ord>(counts: &mut BTreeMap<K, usize>, key: K) -> usize {
    let left = counts.remove(&key).expect("it was counted") - 1;
    counts.extend((left > 0).then_some((key, left)));
    left
}

/// Counts in its queue until it is dropped.
pub struct Queued(Arc<Screen>, IpAddr, Fingerprint);

impl Screen {
    pub fn new(listener: TcpListener, most: usize) -> Arc<Self> {
        Arc::new(Self { listener, most, queues: Mutex::default() })
    }

    pub fn has_queue(&self, address: IpAddr) -> bool {
        self.queues.lock().addresses.contains_key(&address)
    }

    /// `None` if that queue is full.
    pub fn enqueue(self: &Arc<Self>, address: IpAddr, greeting: Fingerprint) -> Option<Queued> {
        let Queues { addresses, lengths, .. } = &mut *self.queues.lock();
        let counts = [addresses.get(&address), lengths.get(&(address, greeting))];
        if counts.into_iter().flatten().sum::<usize>() >= 2 * self.most {
            return None;
        }
        *addresses.entry(address).or_default() += 1;
        *lengths.entry((address, greeting)).or_default() += 1;
        Some(Queued(self.clone(), address, greeting))
    }

    /// For an address whose flood is too fast to be accepted. It lasts until its queues have shrunk.
    pub fn filter_out(&self, address: IpAddr) {
        let queues = &mut *self.queues.lock();
        if queues.addresses.contains_key(&address) && queues.filtered.insert(address) {
            self.keep_out(&queues.filtered);
        }
    }

    fn keep_out(&self, addresses: &BTreeSet<IpAddr>) {
        let socket = SockRef::from(&self.listener);
        // With no filter the oldest strangers give way, as ever. An old one must not outlast its cause.
        if addresses.is_empty() || socket.attach_filter(&filter(addresses)).is_err() {
            let _ = socket.detach_filter();
        }
    }
}

impl Queued {
    pub fn greeting(&self) -> Fingerprint {
        self.2
    }
}

impl Drop for Queued {
    fn drop(&mut self) {
        let Self(ref screen, address, greeting) = *self;
        let queues = &mut *screen.queues.lock();
        count_down(&mut queues.lengths, (address, greeting));
        let left = count_down(&mut queues.addresses, address);
        if left <= screen.most / 2 && queues.filtered.remove(&address) {
            screen.keep_out(&queues.filtered);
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
