//! Which other regions may answer by their own clock, as far as this master is concerned.
//!
//! A master *lists* a region in its reports for as long as that may hold a lease from it. Whoever goes by such a report
//! waits for the clocks of all that are listed. Say region C is cut off from A, but hears B. B grants C its lease and lists
//! it, and A needs B for a quorum. So A waits for C, by what B knows of C's clock.
//!
//! A grant begins only when no report without that region is in use any more. The disk holds a set between the two:
//! every region that is granted is on it, and every region on it is listed. So a restart changes neither.
//! `models/leases.pml` has these rules.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{Monotonic, Span, Timestamp};

use super::{QUIET, Voters};
use crate::Estimate;
use crate::estimate::gap;

/// For how long after it was asked for a report is gone by, and with it any grant in it. With the age of a report, that
/// leaves the nodes as long without their masters as their samples do.
pub(super) const LEASE: Span = Span::from_millis(10_400);
/// By then it has ended, however the counters drift. A master that reboots is silent for as long.
const LEASE_ENDED: Span = QUIET;
const _: () = assert!(LEASE.ppm(1_001_000).as_nanos() <= LEASE_ENDED.as_nanos());
/// A region that has been heard within this is granted a lease.
pub(super) const LATELY: Span = Span::from_millis(1_600);
/// Regions that get their time together are all heard within this, so none is left out for being the last.
const GATHERING: Span = Span::from_millis(500);
/// A sample is not replaced by a worse one within this, so a slow answer lengthens no wait.
const BEST_OF: Span = Span::from_secs(2);
/// Other masters may list a region for a little longer than we do.
const OUTLASTS_LISTING: Span = Span::from_secs(6);

/// Regions are numbered below this.
pub const REGIONS_MAX: u16 = u64::BITS as u16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RegionSet(u64);

impl RegionSet {
    pub fn contains(self, region: u16) -> bool {
        self.0 >> region & 1 == 1
    }

    pub fn iter(self) -> impl Iterator<Item = u16> {
        let rest = std::iter::successors(Some(self.0), |it| Some(it & it.wrapping_sub(1)));
        rest.take_while(|&it| it != 0).map(|it| it.trailing_zeros() as u16)
    }

    pub fn len(self) -> u32 {
        self.0.count_ones()
    }

    pub fn and(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn or(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn is_majority_of(self, all: Self) -> bool {
        2 * self.and(all).len() > all.len()
    }

    /// Half will do with the first region, or a cut would stop both of two regions.
    pub fn is_quorum_of(self, all: Self) -> bool {
        let has_first = all.iter().next().is_some_and(|it| self.contains(it));
        2 * self.and(all).len() + u32::from(has_first) > all.len()
    }
}

impl FromIterator<u16> for RegionSet {
    fn from_iter<I: IntoIterator<Item = u16>>(regions: I) -> Self {
        Self(regions.into_iter().fold(0, |set, region| set | 1 << region))
    }
}

/// What outlasts a reboot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct SavedLeases {
    voters: Voters,
    holders: RegionSet,
}

/// The newest good sample of each listed region's cover.
pub(super) type Samples = BTreeMap<u16, Estimate>;

#[derive(Clone, Copy, Debug)]
struct Listing {
    /// No report without the region is in use from then on.
    granted_from: Monotonic,
    /// No grant is in use from then on.
    until: Monotonic,
}

#[derive(Debug)]
pub(super) struct Leases {
    pub voters: Voters,
    listed: BTreeMap<u16, Listing>,
    pub samples: Samples,
    /// On the disk, and in the newest state that has been given out for it.
    on_disk: SavedLeases,
    written: SavedLeases,
    /// The holders of any state that is on the disk or may yet get there.
    maybe_on_disk: RegionSet,
    has_quorum_since: Option<Monotonic>,
}

impl Leases {
    /// The last process can have granted a lease until `answered`. A master that has saved nothing has left no region out.
    pub fn new(
        saved: Option<SavedLeases>,
        samples: Samples,
        (ours, all): (u16, RegionSet),
        answered: Monotonic,
    ) -> Self {
        let saved = saved.unwrap_or(SavedLeases { voters: Voters::only(all), holders: all });
        let (mut voters, holders) = (saved.voters, saved.holders.and(all));
        voters.change_to(voters.current().and(all).or(RegionSet::from_iter([ours])));
        let listing = Listing { granted_from: answered, until: answered + LEASE_ENDED };
        let far = holders.iter().filter(|&it| it != ours);
        Self {
            voters,
            listed: far.map(|it| (it, listing)).collect(),
            samples,
            on_disk: SavedLeases { holders, ..saved },
            written: saved,
            maybe_on_disk: holders,
            has_quorum_since: None,
        }
    }

    /// A region that is retired has no node left that could answer.
    pub fn keep_only(&mut self, all: RegionSet) {
        self.voters.keep_only(all);
        self.listed.retain(|&region, _| all.contains(region));
        self.samples.retain(|&region, _| all.contains(region));
    }

    /// A quorum of its masters that were `heard` then or later have given this sample.
    pub fn hear(&mut self, region: u16, sample: Estimate, heard: Monotonic, now: Monotonic) {
        let until = heard + LATELY + LEASE_ENDED;
        if until <= now && !self.listed.contains_key(&region) {
            return;
        }
        self.voters.change_to(self.voters.current().or(RegionSet::from_iter([region])));
        let new = Listing { granted_from: now + LEASE_ENDED, until };
        let listing = self.listed.entry(region).or_insert(new);
        listing.until = listing.until.max(until);
        let is_better = |old: &Estimate| {
            let (aged, new) = (old.project(now), sample.project(now));
            (Span::ZERO..BEST_OF).contains(&(now - old.at))
                && aged.earliest >= new.earliest
                && gap(aged, new).is_none()
        };
        if !self.samples.get(&region).is_some_and(is_better) {
            self.samples.insert(region, sample);
        }
    }

    /// Leaves out the regions whose leases have ended. Without a quorum it leaves out none, so a region that comes back
    /// from a cut grants the others at once.
    pub fn expire(&mut self, has_quorum: bool, now: Monotonic) {
        let since = self.has_quorum_since.filter(|&it| it <= now).unwrap_or(now);
        self.has_quorum_since = has_quorum.then_some(since);
        for listing in self.listed.values_mut() {
            // The counter may have gone back.
            listing.granted_from = listing.granted_from.min(now + LEASE_ENDED);
            listing.until = listing.until.min(now + LATELY + LEASE_ENDED);
        }
        let (kept, may_leave_out) = (self.maybe_on_disk, self.may_leave_out(now));
        self.listed.retain(|&region, it| now < it.until || kept.contains(region) || !may_leave_out);
        // Its masters may have set their clocks since.
        let is_current = |it: &Listing| now < it.until || may_leave_out;
        self.samples.retain(|region, it| match self.listed.get(region) {
            Some(listing) => is_current(listing),
            None => (Span::ZERO..OUTLASTS_LISTING).contains(&(now - it.at)),
        });
    }

    fn may_leave_out(&self, now: Monotonic) -> bool {
        self.has_quorum_since.is_some_and(|it| now >= it + GATHERING)
    }

    pub fn listed(&self) -> RegionSet {
        self.listed.keys().copied().collect()
    }

    pub fn granted(&self, now: Monotonic) -> RegionSet {
        let heard = self.listed.iter().filter(|it| now + LEASE_ENDED <= it.1.until);
        RegionSet::from_iter(heard.map(|it| *it.0))
            .and(self.on_disk.holders)
            .and(self.written.holders)
    }

    /// The set that a restart would not forget, within the range that is in use.
    pub fn voters_to_tell(&self) -> Voters {
        let mut voters = self.voters;
        voters.change_to(self.on_disk.voters.current());
        voters
    }

    /// A time that the clocks of all these regions have passed, if each has been sampled.
    pub fn passed_in(
        &self,
        regions: impl Iterator<Item = u16>,
        now: Monotonic,
    ) -> Option<Timestamp> {
        let mut each = regions.map(|it| Some(self.samples.get(&it)?.project(now).earliest));
        each.try_fold(Timestamp::MAX, |lowest, it| Some(lowest.min(it?)))
    }

    fn wanted(&self, now: Monotonic) -> SavedLeases {
        let holds =
            |it: &Listing| it.granted_from <= now && (now < it.until || !self.may_leave_out(now));
        let holders = self.listed.iter().filter(|it| holds(it.1)).map(|it| *it.0).collect();
        SavedLeases { voters: self.voters, holders }
    }

    pub fn is_unsaved(&self, now: Monotonic) -> bool {
        self.wanted(now) != self.written
    }

    /// For a state that is about to be written.
    pub fn write(&mut self, now: Monotonic) -> SavedLeases {
        self.written = self.wanted(now);
        self.maybe_on_disk = self.maybe_on_disk.or(self.written.holders);
        self.written
    }

    pub fn saved(&mut self, saved: SavedLeases) {
        (self.on_disk, self.maybe_on_disk) = (saved, saved.holders.or(self.written.holders));
    }
}

#[test]
fn any_two_quorums_of_regions_share_one() {
    for all in (1..64).map(RegionSet) {
        let quorums = Vec::from_iter((0..64).map(RegionSet).filter(|it| it.is_quorum_of(all)));
        assert!(quorums.iter().all(|a| quorums.iter().all(|&b| a.and(b).and(all).len() > 0)));
    }
    let two = RegionSet::from_iter([1, 63]);
    assert_eq!(Vec::from_iter(two.iter()), [1, 63]);
    assert_eq!([1, 63].map(|it| RegionSet::from_iter([it]).is_quorum_of(two)), [true, false]);
}
