//! How long a node lets work gather: briefly while its host has CPU to spare, and longer when not.
//!
//! A node of a large cluster has dozens of links, and what their packets cost depends on the host:
//! a few microseconds each on a server, and dozens on a small virtual machine. No setting suits
//! both. Much of that cost falls outside this process, so it is the host's idle time that decides.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::{Duration, Instant};

use meridian_engine::FEW_NODES;

use crate::Node;
use crate::host::Machine;

const fn micros(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

/// Each from brisk to thrifty. The wave only doubles, so that the waves of all nodes still meet.
pub const WAVE: Duration = micros(4_500);
const LINGER: [Duration; 2] = [micros(900), micros(2_000)];
const PACE: [Duration; 2] = [micros(250), micros(2_000)];
/// The least pace under a heavy load, where a wake-up brings more work than this anyway.
const HEAVY_PACE: Duration = micros(600);
const PER_WRITE: [Duration; 2] = [micros(50), micros(500)];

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

    pub fn wave(&self) -> Duration {
        self.fixed.wave.unwrap_or(if self.is_pressed() { 2 * WAVE } else { WAVE })
    }

    /// Whether the wave is the usual one, and transfers may skip some.
    pub fn is_wave_free(&self) -> bool {
        self.fixed.wave.is_none() && !self.is_pressed()
    }

    pub fn linger(&self, least: Duration) -> Duration {
        self.fixed.linger.unwrap_or_else(|| self.between(LINGER).max(least))
    }

    pub fn pace(&self) -> Duration {
        let least = if self.is_heavy.load(Relaxed) { HEAVY_PACE } else { Duration::ZERO };
        self.fixed.pace.unwrap_or_else(|| self.between(PACE).max(least))
    }

    /// Whether requests come so fast that the waves have been lengthened.
    pub fn set_heavy(&self, is_heavy: bool) {
        self.is_heavy.store(is_heavy, Relaxed);
    }

    pub fn per_write(&self) -> Duration {
        let fixed = self.fixed.writes_per_s.map(|writes| Duration::from_secs(1) / writes);
        fixed.unwrap_or_else(|| self.between(PER_WRITE))
    }

    fn between(&self, [brisk, thrifty]: [Duration; 2]) -> Duration {
        brisk + (thrifty - brisk).mul_f32(self.thrift())
    }

    /// `busy` is the share of the host's CPU that was not idle, which includes what was stolen.
    fn weigh(&self, busy: f32, nodes: usize) {
        let excess = if nodes > FEW_NODES { busy - BUSY_WANTED } else { -1.0 };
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
            || (work + packets * PER_WRITE[0].div_duration_f32(cadence.per_write())).min(1.0);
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
        assert_eq!((cadence.pace(), cadence.linger(Duration::ZERO)), (PACE[0], LINGER[0]));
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
