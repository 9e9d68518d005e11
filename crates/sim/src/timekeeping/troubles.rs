//! The faults of the masters' world. Each seed keeps to one set of assumptions, and goes to its edge.

use meridian_clock::master::Stage;
use meridian_clock::{Fault, Lie, Quorums};
use meridian_time::{Span, Timestamp};

use super::masters::{Files, Layout, Smear};
use super::{Event, NODES_PER_REGION, Run};
use crate::dice::{Dice, micros, millis, secs};
use crate::{Options, Violation};

const STORM: Span = secs(100);
/// It allows for a restart of the time in one region, and then for the others to follow.
const RECOVERY_MAX: Span = secs(40);
const APART_MAX: Span = millis(4_990);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Sources {
    Honest,
    /// All take the same steps, up to 5 s apart.
    Stepping,
    /// All take the same steps, and a region may be a minute late. Every master sees each, so none is away meanwhile.
    Late,
    /// All take the same steps, and one region sees each first. The others may be a minute late, and blind or away.
    Hidden {
        watcher: usize,
    },
    /// All run fast or slow alike, and begin up to 5 s apart.
    Smearing,
    /// Each region's smear and step as they like.
    Parting,
    /// Any of them step by anything at any time.
    Wild,
    None,
}

#[derive(Clone, Copy, Debug)]
pub struct Climate {
    sources: Sources,
    /// The first masters of each region lie, or have broken counters.
    has_liars: bool,
    /// The last of each region may start on an old or empty disk.
    has_bad_disk: bool,
    has_outages: bool,
    has_cuts: bool,
    /// Each region's first masters run on the machines of its nodes.
    shares_machines: bool,
    /// Regions are unequally far apart, and are added and retired.
    has_changing_regions: bool,
}

#[derive(Clone, Debug)]
pub enum Trouble {
    Start { host: usize },
    Reload { host: usize },
    ReloadNode { node: usize },
}

impl Climate {
    pub fn draw(dice: &mut Dice, options: Options) -> (Self, Layout) {
        use Sources::*;
        let sources = dice.pick(&[Honest, Stepping, Stepping, Stepping, Late, Wild, Wild, None]);
        let (liars, has_enough) = (dice.pick(&[1, 2]), dice.percent(30));
        let masters = if has_enough { 3 * liars + 1 } else { 2 * liars + 1 };
        let has_liars = dice.percent(50) && (has_enough || !matches!(sources, Wild | None));
        let widest = if sources == Late { micros(500) } else { millis(16) };
        let layout = Layout {
            regions: match sources {
                Late => dice.pick(&[2, 3]),
                Wild | None => 1,
                _ => dice.pick(&[1, 1, 2, 3]),
            },
            masters,
            spares: usize::from(!has_liars && dice.percent(30)),
            liars,
            trusts_disks: false,
            source_width: (sources != None).then(|| dice.scaled(micros(10), widest)),
            source_poll: millis(dice.pick(&[90, 490])),
            lan_delay: dice.scaled(micros(5), micros(500)),
            wan_delay: millis(dice.pick(&[2, 30, 100])),
            mistake: options.mistake(),
        };
        let has_bad_disk = !has_liars && dice.percent(50);
        let [has_outages, has_cuts] = [(); 2].map(|()| dice.percent(65));
        let climate = Self {
            sources,
            has_liars,
            has_bad_disk,
            has_outages,
            has_cuts,
            shares_machines: false,
            has_changing_regions: false,
        };
        (climate, layout)
    }

    pub fn draw_varied(dice: &mut Dice, options: Options) -> (Self, Layout) {
        use Sources::*;
        let (climate, layout) = Self::draw(dice, options);
        let sources = dice.pick(&[Honest, Stepping, Stepping, Smearing, Smearing, Wild, None]);
        let (liars, is_alone) = (layout.liars, matches!(sources, Wild | None));
        let masters = 2 * liars + 1 + dice.below(liars + 3);
        let has_liars = dice.percent(50) && (masters > 3 * liars || !is_alone);
        let layout = Layout {
            regions: if is_alone { 1 } else { dice.pick(&[1, 2, 3]) },
            masters,
            spares: usize::from(dice.percent(40)),
            source_width: (sources != None).then(|| dice.scaled(micros(10), millis(16))),
            ..layout
        };
        let climate = Self {
            sources,
            has_liars,
            has_bad_disk: !has_liars && dice.percent(50),
            shares_machines: dice.percent(70),
            has_changing_regions: layout.regions > 1 && dice.percent(70),
            ..climate
        };
        (climate, layout)
    }

    pub fn draw_parted(dice: &mut Dice, options: Options) -> (Self, Layout) {
        let (climate, layout) = Self::draw_varied(dice, options);
        let (regions, width) = (dice.pick(&[2, 3, 3]), dice.scaled(micros(10), millis(16)));
        let has_changing_regions = dice.percent(50);
        (
            Self { sources: Sources::Parting, has_changing_regions, ..climate },
            Layout { regions, source_width: Some(width), ..layout },
        )
    }

    /// A disk is then lost but never put back, and a liar misstates the time but not its ceiling.
    pub fn draw_trusted(dice: &mut Dice, options: Options) -> (Self, Layout) {
        let (climate, layout) = Self::draw(dice, options);
        (Self { has_outages: true, ..climate }, Layout { trusts_disks: true, ..layout })
    }

    /// Two regions that have not seen a step keep order only while they hear one that has.
    pub fn draw_hidden(dice: &mut Dice, options: Options) -> (Self, Layout) {
        let (climate, layout) = Self::draw(dice, options);
        let (regions, width) = (dice.pick(&[2, 2, 3]), dice.scaled(micros(10), millis(16)));
        let sources = Sources::Hidden { watcher: dice.below(regions) };
        let climate = Self {
            sources,
            has_outages: true,
            has_cuts: climate.has_cuts && regions == 2,
            ..climate
        };
        (climate, Layout { regions, source_width: Some(width), spares: 0, ..layout })
    }
}

impl Run {
    pub(super) fn weather(&mut self, climate: Climate) -> Result<(), Violation> {
        self.is_true = climate.sources == Sources::Honest;
        self.marks.sources_part_unseen = climate.sources == Sources::Parting;
        self.vary_hosts(climate);
        if climate.has_changing_regions {
            self.spread_regions();
            self.leave_regions_out();
        }
        self.run_for(secs(1))?;
        self.recover_within(secs(1))?;
        let (ends, mut steps_from, mut changes_from) = (self.now() + STORM, self.now(), self.now());
        while self.now() < ends {
            let until = (self.now() + self.dice.scaled(millis(100), secs(70))).min(ends);
            if self.now() >= steps_from && self.dice.percent(50) {
                steps_from = self.step(climate.sources)?;
            }
            if self.masters.layout.spares > 0 && self.now() >= changes_from && self.dice.percent(30)
            {
                changes_from = self.change_masters();
            }
            if climate.has_changing_regions && self.now() >= changes_from && self.dice.percent(30) {
                changes_from = self.change_regions();
            }
            self.trouble_counters();
            if climate.has_liars {
                self.lie(climate);
            }
            if climate.has_outages && climate.sources != Sources::Late {
                self.take_down(climate, until);
            }
            if climate.has_cuts && self.dice.percent(40) {
                self.cut(climate, until);
            }
            let pause = self.dice.scaled(millis(300), secs(20));
            self.run_for(pause.min(ends - self.now()))?;
        }
        self.narrate(format_args!("all faults end"));
        for host in 0..self.masters.hosts.len() {
            self.masters.inject(host, Fault::Heal);
            self.masters.hosts[host].is_mirror = false;
        }
        self.run_for(secs(15))?;
        // Sources that part for good, each within its wide bound, can leave no interval narrow enough to serve.
        if climate.sources != Sources::Wild || self.masters.layout.source_width < Some(millis(8)) {
            self.recover_within(RECOVERY_MAX)?;
        }
        self.run_for(secs(30))
    }

    pub(super) fn note(&mut self, path: &'static str, what: impl std::fmt::Debug) {
        *self.coverage.entry(path).or_default() += 1;
        self.narrate(format_args!("{path}: {what:?}"));
    }

    fn vary_hosts(&mut self, climate: Climate) {
        let width = self.masters.layout.source_width.unwrap_or(micros(10));
        let is_mixed = self.dice.percent(50);
        for host in &mut self.masters.hosts {
            if is_mixed {
                let width = self.dice.scaled(micros(10), width);
                let below = self.dice.up_to(width);
                host.source.reach = (below, width - below);
            }
            if climate.sources == (Sources::Hidden { watcher: host.region }) {
                let (below, above) = host.source.reach;
                host.source.reach = (below.min(micros(250)), above.min(micros(250)));
            }
            if climate.sources == Sources::None {
                let error = self.dice.scaled(micros(10), secs(1_000));
                host.system_clock_error = self.dice.either_way(error);
            }
        }
    }

    fn some_region(&mut self) -> usize {
        let regions = self.masters.regions();
        regions[self.dice.below(regions.len())]
    }

    /// The node that shares that host's machine.
    fn node_on(&self, climate: Climate, host: usize) -> Option<usize> {
        let region = self.masters.hosts[host].region;
        let (place, first) = (host - self.masters.host(region, 0), region * NODES_PER_REGION);
        let is_shared = climate.shares_machines && place < NODES_PER_REGION;
        Some(first + place).filter(|&it| is_shared && !self.nodes[it].is_retired)
    }

    /// One host, a region's, a quorum's worth of those, or all.
    fn some_hosts(&mut self) -> Vec<usize> {
        let region = self.some_region();
        let region = self.masters.of_region(region);
        let count = self.dice.below(region.len()) + 1;
        match self.dice.below(4) {
            0 => self.dice.some(&region, 1),
            1 => self.dice.some(&region, count),
            2 => region,
            _ => (0..self.masters.hosts.len()).collect(),
        }
    }

    /// Returns when the next may begin.
    fn step(&mut self, sources: Sources) -> Result<Timestamp, Violation> {
        let (least, stairs) = match sources {
            Sources::Honest | Sources::None => return Ok(Timestamp::MAX),
            Sources::Hidden { watcher } => return self.step_behind(watcher).map(|()| self.now()),
            Sources::Smearing => return Ok(self.smear(None)),
            Sources::Parting if self.dice.percent(60) => {
                let region = self.some_region();
                self.smear(Some(region));
                return Ok(self.now());
            }
            Sources::Late => (millis(2), 1),
            _ => (micros(10), self.dice.pick(&[1, 1, 1, 20])),
        };
        let most =
            if stairs > 1 { millis(1) } else { self.dice.pick(&[millis(60), secs(200_000)]) };
        let size = self.dice.scaled(least, most);
        let by = self.dice.either_way(size);
        let all = Vec::from_iter(0..self.masters.hosts.len());
        let hosts = match sources {
            Sources::Wild => self.some_hosts(),
            Sources::Parting => {
                let region = self.some_region();
                all.into_iter().filter(|&it| self.masters.hosts[it].region == region).collect()
            }
            _ => all,
        };
        let apart = if sources == Sources::Late { secs(60) } else { APART_MAX };
        let lates = [(); 3].map(|()| {
            let anywhere = self.dice.up_to(apart);
            self.dice.pick(&[Span::ZERO, anywhere, apart])
        });
        let is_by_region = sources == Sources::Late || self.dice.percent(50);
        self.note("time: steps", (by.to_string(), stairs, lates, is_by_region, &hosts));
        let now = self.now();
        for host in hosts {
            let it = &mut self.masters.hosts[host];
            let late = lates[if is_by_region { it.region } else { self.dice.below(3) }];
            for stair in 0..stairs {
                it.source.steps.push((now + late + millis(170) * stair, by));
            }
        }
        Ok(if sources == Sources::Late { now + apart } else { now })
    }

    /// The sources of that region, or all. A leap second is smeared at 12 ppm, and a time daemon slews at up to 500. Returns when it ends.
    fn smear(&mut self, region: Option<usize>) -> Timestamp {
        let ppm = self.dice.pick(&[12, 100, 500]) * self.dice.pick(&[-1, 1]);
        let (now, length) = (self.now(), self.dice.scaled(secs(5), secs(80)));
        let lates = [(); 3].map(|()| self.dice.pick(&[Span::ZERO, APART_MAX]));
        self.note("time: smears", (region, ppm, length.to_string(), lates));
        for host in self.masters.hosts.iter_mut().filter(|it| region.is_none_or(|r| r == it.region))
        {
            host.source.smears.push(Smear { from: now + lates[host.region], length, ppm });
        }
        now + length + APART_MAX
    }

    /// The watcher's masters see the step before anything else happens to them. Each region takes its steps in turn.
    fn step_behind(&mut self, watcher: usize) -> Result<(), Violation> {
        let (hosts, now) = (self.masters.of_region(watcher), self.now());
        let watches = |&host: &usize| {
            let it = &self.masters.hosts[host];
            it.paused_until.max(it.source.lost_until).max(it.disk_hangs_until) + secs(1) < now
                && self.masters.status(host).is_some_and(|it| it.stage == Stage::Serving)
        };
        if !hosts.iter().all(watches) {
            return Ok(());
        }
        let most = self.dice.pick(&[millis(20), millis(300), secs(200_000)]);
        let size = self.dice.scaled(millis(2), most);
        let by = self.dice.either_way(size);
        let lates = [(); 3].map(|()| secs(1) + self.dice.scaled(millis(100), secs(120)));
        self.note("time: hidden steps", (by.to_string(), lates));
        for it in &mut self.masters.hosts {
            let at = if it.region == watcher { now } else { now + lates[it.region] };
            it.source.steps.push((it.source.steps.last().map_or(at, |it| it.0.max(at)), by));
        }
        self.run_for(secs(1))
    }

    fn trouble_counters(&mut self) {
        self.masters.wander(self.dice.below(self.masters.hosts.len()));
        if self.dice.percent(20) {
            let (node, size) =
                (self.dice.below(self.nodes.len()), self.dice.scaled(micros(10), secs(3_600)));
            self.nodes[node].oscillator.jump(self.dice.either_way(size));
            self.nodes[node].broken_until = Some(self.now());
            self.note("time: wrong node clocks", node);
        }
    }

    fn lie(&mut self, climate: Climate) {
        let Layout { regions, liars, trusts_disks, .. } = self.masters.layout;
        let (size, kind) = (self.dice.scaled(micros(5), secs(10)), self.dice.below(8));
        let by = self.dice.either_way(size);
        self.note("time: lies", (kind, by.to_string()));
        for (region, place) in (0..regions * liars).map(|it| (it / liars, it % liars)) {
            let (host, raw) = (self.masters.host(region, place), self.masters.raw());
            self.masters.inject(host, Fault::Heal);
            self.masters.hosts[host].is_mirror = kind > 4 && !trusts_disks;
            match kind {
                0 => self.masters.inject(host, Fault::Lie(Lie::Offset(by))),
                1 => self.masters.inject(host, Fault::Lie(Lie::Narrow(by))),
                2 => self.masters.inject(host, Fault::Lie(Lie::Split(size))),
                3 => self.masters.hosts[host].oscillator.jump(by),
                4 => self.masters.hosts[host].oscillator.stall(raw, size),
                _ => {}
            }
            if let Some(node) = self.node_on(climate, host).filter(|_| matches!(kind, 3 | 4)) {
                self.note("time: whole machines", host);
                let (now, it) = (self.now(), &mut self.nodes[node]);
                if kind == 3 {
                    it.oscillator.jump(by);
                } else {
                    it.oscillator.stall(raw, size);
                    it.away_until = it.away_until.max(now + size);
                    let paused = &mut self.masters.hosts[host].paused_until;
                    *paused = (now + size).max(*paused);
                }
                it.broken_until = it.broken_until.max(Some(now.max(it.away_until)));
            }
        }
    }

    fn take_down(&mut self, climate: Climate, until: Timestamp) {
        let (hosts, kind, now) = (self.some_hosts(), self.dice.below(10), self.now());
        let path = [
            "time: reboots",
            "time: restarts",
            "time: pauses",
            "time: hung disks",
            "time: lost sources",
        ];
        let Some(&path) = path.get(kind.saturating_sub(1)) else { return };
        self.note(path, (&hosts, (until - now).to_string()));
        let trusts_disks = self.masters.layout.trusts_disks;
        for host in hosts {
            let region = self.masters.hosts[host].region;
            if self.masters.layout.regions > 2
                && climate.sources == (Sources::Hidden { watcher: region })
            {
                continue;
            }
            let each = self.masters.layout.masters + self.masters.layout.spares;
            let is_bad = climate.has_bad_disk && host % each == self.masters.layout.masters - 1;
            let back = now + (until - now).ppm(self.dice.between(500_000, 1_000_000));
            let it = &mut self.masters.hosts[host];
            match kind {
                0 | 1 => {
                    if is_bad {
                        let old = if self.dice.percent(70) && !trusts_disks {
                            it.other_files.clone()
                        } else {
                            Files::default()
                        };
                        it.other_files = std::mem::replace(&mut it.files, old);
                    }
                    self.masters.reboot(host);
                }
                2 => self.masters.stop(host),
                3 => it.paused_until = back,
                4 => it.disk_hangs_until = back,
                _ => it.source.lost_until = back,
            }
            if kind <= 2 {
                self.queue.push(back, Event::Trouble(Trouble::Start { host }));
            }
            if let Some(node) = self.node_on(climate, host).filter(|_| kind <= 3) {
                self.note("time: whole machines", host);
                self.nodes[node].away_until = self.nodes[node].away_until.max(back);
                if kind <= 2 {
                    self.restart_node(node);
                }
            }
        }
    }

    fn cut(&mut self, climate: Climate, until: Timestamp) {
        let (hosts, kind) = (self.masters.hosts.len(), self.dice.below(4));
        let (region, liars) =
            (self.dice.below(self.masters.layout.regions), self.masters.layout.liars);
        let mut sides =
            Vec::from_iter((0..hosts + self.nodes.len()).map(|_| self.dice.percent(50)));
        for host in 0..hosts {
            self.node_on(climate, host).inspect(|node| sides[hosts + node] = sides[host]);
        }
        self.note("time: cuts", (kind, region, (until - self.now()).to_string()));
        for (a, b) in (0..sides.len()).flat_map(|a| (0..hosts).map(move |b| (a, b))) {
            let region_of = |it: usize| self.masters.hosts.get(it).map(|it| it.region);
            let is_honest = |it| region_of(it).is_some_and(|r| it >= self.masters.host(r, liars));
            let is_cut = match kind {
                0 => sides[a] != sides[b],
                1 => a < hosts && (region_of(a) == Some(region)) != (region_of(b) == Some(region)),
                2 => is_honest(b) && if a < hosts { is_honest(a) } else { self.dice.percent(60) },
                _ => self.dice.percent(35),
            };
            match a.checked_sub(hosts) {
                Some(node) if is_cut => self.nodes[node].cut_until[b] = until,
                None if is_cut => drop(self.masters.cuts.insert((a, b), until)),
                _ => {}
            }
        }
    }

    /// Adds a region's spare master, or removes any. Each process gets the file within 3 s.
    fn change_masters(&mut self) -> Timestamp {
        let Layout { masters, liars, .. } = self.masters.layout;
        let region = self.some_region();
        let members = self.masters.of_region(region);
        let serves =
            |&&it: &&usize| self.masters.status(it).is_some_and(|it| it.stage == Stage::Serving);
        if members.iter().filter(serves).count() < Quorums::new(members.len(), liars).restart {
            return self.now();
        }
        let mut hosts = (0..=masters).map(|place| self.masters.host(region, place));
        if let Some(host) = hosts.find(|it| !members.contains(it)) {
            self.masters.members.push(host);
            self.masters.hosts[host].files = Files::default();
            self.masters.start(host);
        } else {
            let leaves = self.dice.pick(&members);
            self.masters.members.retain(|&it| it != leaves);
        }
        self.note("time: changes of masters", self.masters.of_region(region));
        let hosts = (0..self.masters.hosts.len()).map(|host| Trouble::Reload { host });
        for it in hosts.chain((0..self.nodes.len()).map(|node| Trouble::ReloadNode { node })) {
            self.queue.push(self.now() + self.dice.up_to(secs(3)), Event::Trouble(it));
        }
        self.now() + secs(13)
    }

    pub(super) fn cause(&mut self, trouble: Trouble) {
        match trouble {
            Trouble::Start { host } if self.masters.hosts[host].logic.is_some() => {}
            Trouble::Start { host } => self.masters.start(host),
            Trouble::Reload { host } => self.masters.reload(host),
            Trouble::ReloadNode { node } if self.nodes[node].is_retired => {}
            Trouble::ReloadNode { node } => {
                let (region, counter) = (self.nodes[node].region, self.counter(node));
                let options = self.clock_options(node);
                self.nodes[node].masters = self.masters.of_region(region);
                self.nodes[node].client.change_sources(options, counter);
            }
        }
    }
}
