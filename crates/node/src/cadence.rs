//! How long a node lets work gather: briefly while its host has CPU to spare, and longer when not.
//!
//! A node of a large cluster has dozens of links, and what their packets cost depends on the host:
//! a few microseconds each on a server, and dozens on a small virtual machine. No setting suits
//! both. Much of that cost falls outside this process, so it is the host's idle time that decides.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};
use std::time::{Duration, Instant};

use meridian_engine::FEW_NODES;

use crate::Node;
use crate::host::Machine;

const fn micros(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

/// One end of the dial.
struct Setting {
    /// Each is a multiple of the brisk one, so that the waves of all nodes still meet.
    wave: Duration,
    linger: Duration,
    pace: Duration,
    per_write: Duration,
}

const fn setting([wave, linger, pace, per_write]: [u64; 4]) -> Setting {
    Setting {
        wave: micros(wave),
        linger: micros(linger),
        pace: micros(pace),
        per_write: micros(per_write),
    }
}

const BRISK: Setting = setting([4_500, 900, 250, 50]);
const THRIFTY: Setting = setting([9_000, 2_000, 2_000, 500]);
/// In a cluster this large a node has a few requests in a wave, and they reach a group far apart. So
/// nearly all that it spends is on packets and syncs, and longer waits still pay.
const VAST_ABOVE: usize = 64;
const THRIFTY_IF_VAST: Setting = setting([18_000, 15_000, 4_000, 1_000]);
pub const WAVE: Duration = BRISK.wave;
/// The least pace under a heavy load, where a wake-up brings more work than this anyway.
const HEAVY_PACE: Duration = micros(400);

const WEIGHING: Duration = Duration::from_millis(200);
/// Beyond this share of the host's CPU, threads begin to queue for a core.
const BUSY_WANTED: f32 = 0.6;
/// A full host is thrifty within half a second, and an idle one brisk again within three.
const RISE: f32 = 1.0;
const FALL: f32 = 0.12;
/// A long wave costs the most latency, so it comes last.
const LONG_WAVE_FROM: f32 = 0.9;
const LONG_WAVE_UNTIL: f32 = 0.6;

/// What the operator has set, and the host's load then has no say in.
#[derive(Clone, Copy, Debug, Default)]
pub struct Fixed {
    /// Under load, requests are let in this often.
    pub wave: Option<Duration>,
    /// A busy lane lets records gather this long before it proposes them.
    pub linger: Option<Duration>,
    /// The least time between two wake-ups of a busy thread.
    pub pace: Option<Duration>,
    /// What all links together may write, apart from replication and witnessing.
    pub writes_per_s: Option<u32>,
}

#[derive(Default)]
pub struct Cadence {
    fixed: Fixed,
    /// The bits of a number from 0, which is brisk, to 1.
    thrift: AtomicU32,
    is_pressed: AtomicBool,
    is_heavy: AtomicBool,
    nodes: AtomicUsize,
}

impl Cadence {
    pub fn new(fixed: Fixed) -> Arc<Self> {
        Arc::new(Self { fixed, ..Self::default() })
    }

    /// For a thread that never rests.
    pub fn unpaced() -> Arc<Self> {
        Self::new(Fixed { pace: Some(Duration::ZERO), ..Fixed::default() })
    }

    pub fn thrift(&self) -> f32 {
        f32::from_bits(self.thrift.load(Relaxed))
    }

    /// Whether CPU is so short that even two requests are worth bringing together.
    pub fn is_pressed(&self) -> bool {
        self.is_pressed.load(Relaxed)
    }

    pub fn has_many_nodes(&self) -> bool {
        self.nodes.load(Relaxed) > FEW_NODES
    }

    pub fn wave(&self) -> Duration {
        self.fixed.wave.unwrap_or(if self.is_pressed() { self.thrifty().wave } else { WAVE })
    }

    /// Whether the wave is the usual one, and transfers may skip some.
    pub fn is_wave_free(&self) -> bool {
        self.fixed.wave.is_none() && !self.is_pressed()
    }

    /// The least time between packets to or from a client. A pressed node has one each way in a wave,
    /// and each then carries TCP's acknowledgement of the other.
    pub fn with_clients(&self) -> Duration {
        if self.is_pressed() { self.wave() } else { Duration::ZERO }
    }

    pub fn linger(&self, least: Duration) -> Duration {
        // Records then come at any time, and an entry for each turn would be most of the packets.
        let least = if self.is_pressed() { self.wave() * 3 / 4 } else { least };
        self.fixed.linger.unwrap_or_else(|| self.between(|it| it.linger).max(least))
    }

    pub fn pace(&self) -> Duration {
        let least = if self.is_heavy() { HEAVY_PACE } else { Duration::ZERO };
        self.fixed.pace.unwrap_or_else(|| self.between(|it| it.pace).max(least))
    }

    /// Whether requests come so fast that the waves have been lengthened.
    pub fn is_heavy(&self) -> bool {
        self.is_heavy.load(Relaxed)
    }

    pub fn set_heavy(&self, is_heavy: bool) {
        self.is_heavy.store(is_heavy, Relaxed);
    }

    pub fn per_write(&self) -> Duration {
        let fixed = self.fixed.writes_per_s.map(|writes| Duration::from_secs(1) / writes);
        fixed.unwrap_or_else(|| self.between(|it| it.per_write))
    }

    fn thrifty(&self) -> &'static Setting {
        if self.nodes.load(Relaxed) > VAST_ABOVE { &THRIFTY_IF_VAST } else { &THRIFTY }
    }

    fn between(&self, part: impl Fn(&Setting) -> Duration) -> Duration {
        part(&BRISK) + (part(self.thrifty()) - part(&BRISK)).mul_f32(self.thrift())
    }

    /// `busy` is the share of the host's CPU that was not idle, which includes what was stolen.
    fn weigh(&self, busy: f32, nodes: usize) {
        self.nodes.store(nodes, Relaxed);
        let excess = if self.has_many_nodes() { busy - BUSY_WANTED } else { -1.0 };
        let thrift =
            (self.thrift() + excess * if excess > 0.0 { RISE } else { FALL }).clamp(0., 1.);
        let threshold = if self.is_pressed() { LONG_WAVE_UNTIL } else { LONG_WAVE_FROM };
        self.thrift.store(thrift.to_bits(), Relaxed);
        self.is_pressed.store(thrift > threshold, Relaxed);
    }
}

/// A host that does not tell its idle time is taken to have plenty.
pub async fn follow_host(node: Arc<Node>) {
    let Some(mut machine) = Machine::watch() else { return };
    loop {
        let began = Instant::now();
        tokio::time::sleep(WEIGHING).await;
        let spare = machine.since_last().idle.div_duration_f32(began.elapsed() * machine.cores);
        node.cadence.weigh(1.0 - spare, node.cluster.load().active_nodes().count());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The host's load after a minute, if at the brisk cadence its packets would take `packets` of it.
    fn settle(cadence: &Cadence, nodes: usize, work: f32, packets: f32) -> f32 {
        let busy =
            || (work + packets * BRISK.per_write.div_duration_f32(cadence.per_write())).min(1.0);
        (0..300).for_each(|_| cadence.weigh(busy(), nodes));
        busy()
    }

    #[test]
    fn it_waits_no_longer_than_the_host_needs() {
        let cadence = Cadence::default();
        settle(&cadence, 48, 0.7, 1.0);
        assert_eq!((cadence.wave(), cadence.thrift()), (2 * WAVE, 1.0));
        assert!((settle(&cadence, 48, 0.2, 1.0) - BUSY_WANTED).abs() < 0.05);
        assert_eq!(cadence.wave(), WAVE);
        settle(&cadence, 48, 0.2, 0.1);
        assert_eq!((cadence.pace(), cadence.linger(Duration::ZERO)), (BRISK.pace, BRISK.linger));
        settle(&cadence, 600, 0.7, 1.0);
        assert_eq!((cadence.wave(), cadence.with_clients()), (4 * WAVE, 4 * WAVE));
    }

    #[test]
    fn a_small_cluster_and_a_fixed_setting_ignore_the_load() {
        let cadence = Cadence::new(Fixed { wave: Some(WAVE / 2), ..Fixed::default() });
        settle(&cadence, 3, 1.0, 0.0);
        assert_eq!(cadence.thrift(), 0.0);
        settle(&cadence, 6, 1.0, 0.0);
        assert_eq!((cadence.wave(), cadence.thrift()), (WAVE / 2, 1.0));
    }
}
