//! The machines of a world in which work takes time, and the price of each kind of work.

use meridian_engine::relay::DIRECT_PEERS_MAX;
use meridian_time::Span;

use crate::dice::micros;

#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// Of each host.
    pub cores: u16,
    /// So many nodes of a region share a host, and each client has its own. If that is all the
    /// nodes, there is one host, and the clients are on it too.
    pub nodes_per_host: u16,
    pub direct_peers: usize,
    pub costs: Costs,
}

impl Default for Hardware {
    fn default() -> Self {
        Self {
            cores: 2,
            nodes_per_host: 1,
            direct_peers: DIRECT_PEERS_MAX,
            costs: Costs::default(),
        }
    }
}

/// Time on a core. crates/bench/README.md tells where the figures come from.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    /// For a thread that has slept: the switch, and its cold caches.
    pub wake: Span,
    /// Of an engine or of a dispatcher, with nothing in it.
    pub turn: Span,
    /// A request, or a message of the commit protocol, in a lane.
    pub message: Span,
    /// An entry of one group's log, at each replica.
    pub entry: Span,
    /// In the lane that sends it, and in the one that takes it.
    pub frame: Span,
    /// At each end, whatever it holds.
    pub packet: Span,
    /// 1,024 bytes of packets, at each end.
    pub kib_sent: Span,
    /// 1,024 bytes of entries, which each replica writes and applies.
    pub kib_logged: Span,
    /// The same, which a thread in the background saves in the books.
    pub kib_saved: Span,
    /// The same, as a longer wait for the disk and not as time on a core.
    pub kib_synced: Span,
    /// One write of the log. The wait for the disk takes no core.
    pub sync: Span,
    /// A message of the API, at each end. Those that a stream has waiting are read as one packet.
    pub batch: Span,
    /// A request and its reply, on a node's thread for clients.
    pub request: Span,
    /// One try of a request, in the client.
    pub item: Span,
    /// At each end of a new connection.
    pub handshake: Span,
}

impl Default for Costs {
    fn default() -> Self {
        Self {
            wake: micros(35),
            turn: micros(1),
            message: Span::from_nanos(550),
            entry: micros(5),
            frame: Span::from_nanos(500),
            packet: micros(12),
            kib_sent: Span::from_nanos(500),
            kib_logged: micros(8),
            kib_saved: micros(5),
            kib_synced: micros(6),
            sync: micros(45),
            batch: micros(6),
            request: Span::from_nanos(850),
            item: Span::from_nanos(1_200),
            handshake: micros(500),
        }
    }
}

impl Costs {
    pub fn by_name(&mut self) -> [(&'static str, &mut Span); 15] {
        [
            ("wake", &mut self.wake),
            ("turn", &mut self.turn),
            ("message", &mut self.message),
            ("entry", &mut self.entry),
            ("frame", &mut self.frame),
            ("packet", &mut self.packet),
            ("kib-sent", &mut self.kib_sent),
            ("kib-logged", &mut self.kib_logged),
            ("kib-saved", &mut self.kib_saved),
            ("kib-synced", &mut self.kib_synced),
            ("sync", &mut self.sync),
            ("batch", &mut self.batch),
            ("request", &mut self.request),
            ("item", &mut self.item),
            ("handshake", &mut self.handshake),
        ]
    }
}

pub fn for_bytes(per_kib: Span, bytes: usize) -> Span {
    Span::from_nanos(per_kib.as_nanos() * bytes as i64 / 1_024)
}
