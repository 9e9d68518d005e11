//! How far apart the regions are, and regions that are added and retired.

use meridian_time::{Span, Timestamp};

use super::masters::Files;
use super::troubles::Trouble;
use super::{Event, Run};
use crate::dice::{millis, secs};

impl Run {
    /// Some paths between regions are longer than others, or than their way back.
    pub(super) fn spread_regions(&mut self) {
        let regions = self.masters.layout.regions;
        for (a, b) in (0..regions).flat_map(|a| (0..a).map(move |b| (a, b))) {
            let there = millis(self.dice.pick(&[0, 0, 10, 50]));
            let back = self.dice.pick(&[there, there, Span::ZERO]);
            self.masters.longer_paths.extend([((a, b), there), ((b, a), back)]);
        }
    }

    /// Before the first start: all regions but one may be yet to be added.
    pub(super) fn leave_regions_out(&mut self) {
        let first = self.dice.below(self.masters.layout.regions);
        for region in (0..self.masters.layout.regions).filter(|&it| it != first) {
            if self.dice.percent(40) {
                self.retire_region(region);
            }
        }
        (0..self.masters.hosts.len()).for_each(|host| self.masters.reload(host));
    }

    /// An epoch adds a region or retires one. Returns when the next may follow.
    pub(super) fn change_regions(&mut self) -> Timestamp {
        let region = self.dice.below(self.masters.layout.regions);
        let active = self.masters.regions();
        // The command needs the time, in a region that stays.
        let serves = |node: usize| self.nodes[node].region != region && self.read(node).is_some();
        if !(0..self.nodes.len()).any(serves) {
            return self.now();
        }
        if active.contains(&region) {
            self.note("time: retired regions", region);
            self.retire_region(region);
        } else {
            self.note("time: added regions", region);
            self.add_region(region);
        }
        for host in 0..self.masters.hosts.len() {
            let at = self.now() + self.dice.up_to(secs(3));
            self.queue.push(at, Event::Trouble(Trouble::Reload { host }));
        }
        self.now() + secs(13)
    }

    pub(super) fn retire_region(&mut self, region: usize) {
        let leaving = self.masters.of_region(region);
        self.masters.members.retain(|it| !leaving.contains(it));
        self.nodes.iter_mut().filter(|it| it.region == region).for_each(|it| it.is_retired = true);
    }

    /// Its masters and nodes are new.
    pub(super) fn add_region(&mut self, region: usize) {
        let hosts = (0..self.masters.layout.masters).map(|it| self.masters.host(region, it));
        let hosts = Vec::from_iter(hosts);
        self.masters.members.extend(&hosts);
        for host in hosts {
            let it = &mut self.masters.hosts[host];
            (it.files, it.other_files) = (Files::default(), Files::default());
            self.masters.reboot(host);
            self.masters.start(host);
        }
        for node in 0..self.nodes.len() {
            if self.nodes[node].region == region {
                self.nodes[node].is_retired = false;
                self.restart_node(node);
            }
        }
    }
}
