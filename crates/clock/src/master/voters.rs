//! The regions of which a quorum is needed, while regions are added and retired.
//!
//! Half of them are a quorum with the first, so the quorums of two sets need not share a region: A is one of A and B, while
//! B and C are one of all three. So a master keeps the range of all sets that may still be in use, and a quorum must be
//! one of each. The range closes once every voter has long counted the same set. `models/voters.pml` has these rules.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::Monotonic;

use super::far::FarRegion;
use super::peers::Region;
use super::{Master, QUIET, RegionSet};
use crate::planted::Mistake;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Voters {
    /// With our own. One that is added counts once it has been heard, or has a lease from another.
    current: RegionSet,
    /// Any set from the one to the other may be in use.
    fewest: RegionSet,
    most: RegionSet,
    /// Those that an operator has stated to be down, and that have not been heard since. They are in none of the three.
    released: RegionSet,
}

impl Voters {
    pub fn only(set: RegionSet) -> Self {
        Self { current: set, fewest: set, most: set, released: RegionSet::default() }
    }

    pub fn current(self) -> RegionSet {
        self.current
    }

    /// All that any region may count.
    pub fn most(self) -> RegionSet {
        self.most
    }

    pub fn change_to(&mut self, set: RegionSet) {
        *self = Self { released: self.released.without(set), ..Self::only(set) }.beside(*self);
    }

    pub fn keep_only(&mut self, all: RegionSet) {
        self.released = self.released.and(all);
        self.change_to(self.current.and(all));
    }

    /// By an operator's word, no other set is in use.
    pub fn release(&mut self, down: RegionSet) {
        *self = Self { released: self.released.or(down), ..Self::only(self.current.without(down)) };
    }

    fn closed(self) -> Self {
        Self { fewest: self.current, most: self.current, ..self }
    }

    fn beside(self, other: Self) -> Self {
        Self {
            fewest: self.fewest.and(other.fewest),
            most: self.most.or(other.most).without(self.released),
            ..self
        }
    }

    pub fn are_a_quorum(self, heard: RegionSet) -> bool {
        self.hardest_for(heard).is_none_or(|it| heard.is_quorum_of(it))
    }

    pub fn are_a_majority(self, heard: RegionSet) -> bool {
        self.hardest_for(heard).is_none_or(|it| heard.is_majority_of(it))
    }

    fn hardest_for(self, heard: RegionSet) -> Option<RegionSet> {
        Some(self.fewest.or(self.most.without(heard))).filter(|it| it.len() > 0)
    }

    /// It takes a quorum of these masters to leave a region out of the range, or to count on it.
    fn borne_out(said: &[Self], quorum: usize) -> Option<Self> {
        let named =
            said.iter().fold(RegionSet::default(), |all, it| all.or(it.most).or(it.released));
        let having = |set: fn(&Self) -> RegionSet, least: usize| {
            let count = |region| said.iter().filter(|it| set(it).contains(region)).count();
            named.iter().filter(|&it| count(it) >= least).collect()
        };
        let undenied = said.len().checked_sub(quorum)? + 1;
        Some(Self {
            current: having(|it| it.current, undenied),
            fewest: having(|it| it.fewest, quorum),
            most: having(|it| it.most, undenied),
            released: having(|it| it.released, quorum),
        })
    }
}

impl Master {
    /// Otherwise the range would never close beside a region that only others reach.
    pub(super) fn count_in_holders(&mut self, far: &[FarRegion]) {
        let has_lease =
            |&region: &u16| far.iter().any(|it| it.says(|it| it.granted.contains(region)));
        let current = self.leases.voters.current;
        let holders = self.all_regions().without(current).iter().filter(has_lease).collect();
        self.leases.voters.change_to(current.or(holders));
    }

    /// A region that is added or returns would otherwise go on counting one that the others do without.
    fn take_over_releases(&mut self, regions: &[Region]) {
        let voters = &mut self.leases.voters;
        let silent = regions[1..].iter().filter(|it| it.reports.is_empty()).map(|it| it.number);
        let silent = voters.most.and(silent.collect());
        for far in &regions[1..] {
            let said = Vec::from_iter(far.reports.iter().map(|it| it.voters));
            let Some(theirs) = Voters::borne_out(&said, far.quorums.time) else { continue };
            let down = theirs.released.and(silent);
            let [current, fewest, most] =
                [voters.current, voters.fewest, voters.most].map(|it| it.without(down));
            *voters = Voters { current, fewest, most, released: voters.released.or(down) };
        }
    }

    /// Our own region comes first in `regions`.
    pub(super) fn follow_voters(&mut self, regions: &[Region], now: Monotonic) {
        if !self.has_served() {
            let served = regions[0].reports.iter().filter(|it| it.has_served);
            let said = Vec::from_iter(served.map(|it| it.voters));
            let ours = Voters::borne_out(&said, regions[0].quorums.time);
            self.leases.voters = ours.unwrap_or(self.leases.voters);
        }
        self.leases.keep_only(self.all_regions());
        self.take_over_releases(regions);
        let current = self.leases.voters.current;
        let voting = || regions.iter().filter(|it| current.contains(it.number));
        let are_alike =
            voting().all(|it| it.count(|it| it.voters.current == current) >= it.quorums.time);
        let since = self.voters_alike.filter(|it| it.0 == current && it.1 <= now);
        self.voters_alike = are_alike.then(|| since.unwrap_or((current, now)));
        // By then no node goes by a quorum of another set.
        let has_closed = self.voters_alike.is_some_and(|it| now >= it.1 + QUIET);
        // One that does not reach all voters has that from one that does.
        let says_so = |region: &Region| {
            let has_closed = region
                .count(|it| it.has_served && [it.voters.fewest, it.voters.most] == [current; 2]);
            region.number != regions[0].number && has_closed >= region.quorums.time
        };
        if has_closed || voting().any(says_so) || self.planted.is(Mistake::CountsTheNewestRegions) {
            self.leases.voters = self.leases.voters.closed();
            return;
        }
        for far in voting().filter(|it| it.number != regions[0].number) {
            let said = Vec::from_iter(far.reports.iter().map(|it| it.voters));
            if let Some(theirs) = Voters::borne_out(&said, far.quorums.time) {
                self.leases.voters = self.leases.voters.beside(theirs);
            }
        }
    }
}

#[test]
fn a_quorum_of_a_range_is_one_of_each_set_in_it() {
    let sets = || (0..32).map(|bits| RegionSet::from_iter((0..5).filter(|it| bits >> it & 1 == 1)));
    let is_within = |inner: RegionSet, outer: RegionSet| inner.and(outer) == inner;
    for (fewest, most) in sets().flat_map(|a| sets().map(move |b| (a.and(b), b))) {
        let each = || sets().filter(|&it| is_within(fewest, it) && is_within(it, most));
        for heard in sets() {
            let is_of_each = each().all(|it| it.len() == 0 || heard.is_quorum_of(it));
            assert_eq!(Voters { fewest, ..Voters::only(most) }.are_a_quorum(heard), is_of_each);
        }
    }
}
