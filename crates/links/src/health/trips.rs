//! How late the round trips of each link have been, window by window, and when links have stalled.

use std::collections::BTreeMap;

use meridian_model::NodeId;
use meridian_protocol::wire::{CompactSpan, HealthReport};
use meridian_time::Span;

use super::{LATE_WINDOWS, STALL, WINDOW, middle};

/// So many are remembered.
const WINDOWS: usize = 20;
/// Stalls of the links to so many peers are too many for one bad peer and one mishap of another.
const STALLED_PEERS: usize = 3;
/// How quickly another region is believed to have moved further away, in each window.
const DISTANCE_CREEP: Span = Span::from_micros(25);

/// The round trips to one peer, and what it last said of itself.
#[derive(Default)]
pub struct PeerLatency {
    pub told: HealthReport,
    /// Of this window's samples.
    sum: Span,
    count: i64,
    longest: Span,
    /// What a round trip usually takes if the peer is in another region, or else zero.
    distance: Option<Span>,
    /// Each window's mean, or its longest stall, newest first.
    /// A stall shows only at the end that it kept waiting, so
    /// each end tells the other.
    ours: [CompactSpan; WINDOWS],
    theirs: [CompactSpan; WINDOWS],
    /// A bit for each window in which either end said that it had lately stood still itself.
    pauses: u32,
    /// Whether it has lately stalled in a way that no such pause explains.
    pub is_unsteady: bool,
}

impl PeerLatency {
    #[inline]
    pub fn hear(&mut self, sample: Option<Span>, told: HealthReport) {
        self.told = told;
        self.sum += sample.unwrap_or(Span::ZERO);
        self.longest = self.longest.max(sample.unwrap_or(Span::ZERO));
        self.count += i64::from(sample.is_some());
    }

    pub(super) fn newest(&self) -> CompactSpan {
        self.ours[0]
    }

    /// Adds what concerns this peer alone.
    #[inline]
    pub fn tell(&self, health_report: HealthReport) -> HealthReport {
        HealthReport {
            round_trip: self.newest(),
            distance: self.distance.unwrap_or(Span::ZERO).into(),
            ..health_report
        }
    }

    /// The longer of the two ends' figures. One whose counter has lost time takes it for too short.
    pub fn distance(&self) -> Option<Span> {
        self.distance.map(|it| it.max(self.told.distance.into()))
    }

    pub fn end_window(&mut self, is_far: bool, own: HealthReport) {
        let has_paused = Span::from(own.turns.max(self.told.turns)) > STALL;
        self.pauses = self.pauses << 1 | u32::from(has_paused);
        let (sum, count) = (std::mem::take(&mut self.sum), std::mem::take(&mut self.count));
        self.ours.rotate_right(1);
        self.theirs.rotate_right(1);
        let longest = std::mem::take(&mut self.longest).into();
        let mean = Span::from_nanos(sum.as_nanos() / count.max(1)).into();
        self.ours[0] = if self.excess(longest) > STALL { longest } else { mean };
        self.theirs[0] = std::mem::take(&mut self.told.round_trip);
        if !is_far {
            self.distance = Some(Span::ZERO);
        } else if count > 0 {
            // Not the least, since a counter that stalls or leaps makes round trips look short.
            let means = self.ours.iter().filter(|&&it| it > CompactSpan::ZERO).map(|&it| it.into());
            let means = Vec::from_iter(means);
            if means.len() > 2 * LATE_WINDOWS {
                let crept = self.distance.map_or(Span::MAX, |it| it + DISTANCE_CREEP);
                self.distance = middle(means, true).min(Some(crept));
            }
        }
        self.is_unsteady = self.stalls() & !self.pauses != 0;
    }

    /// Zero unless the link has lately stood still for about as long as TCP waits to send again.
    pub fn longest_stall(&self) -> Span {
        let worst = self.ours.iter().chain(&self.theirs).max().map(|&it| self.excess(it));
        worst.filter(|&it| it > STALL).unwrap_or(Span::ZERO)
    }

    pub(super) fn excess(&self, trip: CompactSpan) -> Span {
        self.distance().map_or(Span::ZERO, |it| (Span::from(trip) - it).max(Span::ZERO))
    }

    /// The most windows that one pause makes look late. Its end echoes old frames for a round trip,
    /// and the peer's word of what that showed takes another.
    fn late_windows(&self) -> usize {
        let distance = self.distance().unwrap_or(Span::ZERO);
        (LATE_WINDOWS + (2 * distance.as_nanos() / WINDOW.as_nanos()) as usize).min(WINDOWS)
    }

    /// `excused` has a bit for each window that is not to count.
    pub(super) fn lateness(&self, excused: u32) -> Span {
        let of = |windows: &[CompactSpan]| windows[..self.late_windows()].iter().copied().min();
        let least = of(&self.ours).max(of(&self.theirs));
        least
            .filter(|_| excused.trailing_zeros() as usize >= LATE_WINDOWS)
            .map_or(Span::ZERO, |it| self.excess(it))
    }

    /// A bit for each window in which the link stalled.
    fn stalls(&self) -> u32 {
        let is_stall = |at: usize| self.excess(self.ours[at].max(self.theirs[at])) > STALL;
        (0..WINDOWS).map(|at| u32::from(is_stall(at)) << at).sum()
    }
}

/// The stalls of the links to one peer node.
#[derive(Default)]
struct PeerStalls {
    /// A bit for each window with one.
    windows: u32,
    /// The same for those that no pause of either end explains.
    unexplained: u32,
    longest: Span,
}

/// Lost packets stall one link at a time, each too seldom to tell by itself, so all are taken together.
#[derive(Default)]
pub(super) struct Stalls {
    by_peer: BTreeMap<NodeId, PeerStalls>,
    /// The most [`PeerLatency::late_windows`] of those links.
    late_windows: usize,
}

impl Stalls {
    pub(super) fn add(&mut self, peer: NodeId, trips: &PeerLatency) {
        let longest = trips.longest_stall();
        if longest > Span::ZERO {
            let known = self.by_peer.entry(peer).or_default();
            self.late_windows = self.late_windows.max(trips.late_windows());
            known.windows |= trips.stalls();
            known.unexplained |= trips.stalls() & !trips.pauses;
            known.longest = known.longest.max(longest);
        }
    }

    /// Whether the news of one may still be coming in.
    pub(super) fn has_fresh(&self, excused: u32) -> bool {
        let all = self.by_peer.values().fold(0, |all, it| all | it.windows);
        ((all & !excused).trailing_zeros() as usize) < self.late_windows
    }

    fn has_occasions(&self, windows: u32, occasions: usize) -> bool {
        // The news of one pause takes a few windows to come in.
        let after_one =
            |it: u32, _| it.unbounded_shr(it.trailing_zeros() + self.late_windows as u32);
        (1..occasions).fold(windows, after_one) > 0
    }

    /// Zero unless there were stalls on so many `occasions`, whichever one peer is left out.
    /// If [`STALLED_PEERS`] have had stalls that were no pauses, the occasions of all count together.
    pub(super) fn lateness(&self, occasions: usize, excused: u32) -> Span {
        let all = self.by_peer.values().fold(0, |all, it| all | it.windows);
        let stalled = self.by_peer.values().filter(|it| it.unexplained & !excused != 0);
        let is_widespread =
            stalled.count() >= STALLED_PEERS && self.has_occasions(all & !excused, occasions);
        let without = |peer: &NodeId| {
            let rest = self.by_peer.iter().filter(|it| it.0 != peer).map(|it| it.1);
            let (windows, longest) =
                rest.fold((0, Span::ZERO), |a, b| (a.0 | b.windows, a.1.max(b.longest)));
            if is_widespread || self.has_occasions(windows & !excused, occasions) {
                longest
            } else {
                Span::ZERO
            }
        };
        self.by_peer.keys().map(without).min().unwrap_or(Span::ZERO)
    }
}

#[test]
fn stalls_to_three_peers_count_unless_a_pause_or_one_occasion_explains_them() {
    let is_late = |windows: &[u32], pauses: u32| {
        let of = |&windows: &u32| PeerStalls {
            windows,
            unexplained: windows & !pauses,
            longest: STALL * 2,
        };
        let by_peer = (0..).zip(windows.iter().map(of)).collect();
        Stalls { by_peer, late_windows: LATE_WINDOWS }.lateness(2, 0) > Span::ZERO
    };
    assert!(is_late(&[0b10_0000, 0b1, 0b1], 0));
    assert!(!is_late(&[0b10_0001, 0b1, 0b1], 0b1), "one bad peer and a pause");
    assert!(!is_late(&[0b10, 0b1, 0b1], 0), "one occasion");
    assert!(!is_late(&[0b10_0001, 0b1], 0), "one bad peer and one other stall");
}

#[test]
fn a_stall_is_fresh_only_until_its_news_has_come_in() {
    let is_fresh = |windows, excused| {
        let by_peer = [(0, PeerStalls { windows, ..PeerStalls::default() })].into();
        Stalls { by_peer, late_windows: LATE_WINDOWS }.has_fresh(excused)
    };
    assert!(is_fresh(0b100_0100, 0) && !is_fresh(0b100_1000, 0) && !is_fresh(0b100_0001, 0b1));
}
