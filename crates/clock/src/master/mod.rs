//! A time master, whose clock never goes back, whatever its source does.
//!
//! 1. Its clock only slews (`line`), toward its source plus an offset, or else toward its peers (`steering`).
//! 2. A step of its source is booked in that offset, which is then given back slowly (`source`, `absorbing`).
//! 3. Its answer holds both its clock and its source's time plus the offset (`answers`).
//! 4. It answers only below a ceiling on its disk, which rises only while a quorum is near.
//! 5. It sets its clock only after a silence, and only above its ceiling (`setting`).
//! 6. It tells its nodes how far the clocks of other regions have come (`far`, `leases`, `voters`, `carrying`, `doubt`).
//!
//! The driver's duties:
//! 1. Call [`Master::tick`] when that asks for it, and then send what [`Master::poll_transmit`] gives.
//! 2. Pass each datagram to [`Master::receive`], and each sample of the source to [`Master::hear_source`].
//! 3. Write and sync what [`Master::unsaved`] gives, one at a time, and then call [`Master::saved`].

mod absorbing;
mod answers;
mod carrying;
mod doubt;
mod far;
mod faults;
mod leases;
mod line;
mod mending;
mod peers;
mod retired;
mod saved;
mod saved_v1;
mod setting;
mod source;
mod status;
mod steering;
mod voters;

use meridian_time::{Interval, Monotonic, Span, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::agreement::SOURCES_MAX;
use crate::client::SAMPLE_LIFE;
use crate::estimate::{gap, is_narrow};
use crate::ntp::{Dropped, Key};
use crate::planted::{Mistake, Planted};
use crate::reminders::{self, Counts};
use crate::{Estimate, Fault};
pub use absorbing::ABSORB_PPM;
pub(crate) use carrying::Strayed;
pub(crate) use doubt::Steps;
use faults::Faults;
pub(crate) use leases::RegionSet;
use leases::{Leases, REGIONS_MAX};
use line::Line;
pub use line::SLEW_PPM;
use peers::Link;
use saved::Running;
pub use saved::Saved;
use setting::Proposal;
use source::Source;
pub use source::UNSEEN_MAX;
pub use status::{Stage, Status, ask_status, decode_status, digest};
pub(crate) use voters::Voters;

/// How far the ceiling is raised above the clock.
pub const AHEAD: Span = Span::from_secs(3);
/// After so long no node has a sample left, however its counter drifts.
pub const QUIET: Span = SAMPLE_LIFE.ppm(1_050_000);
/// Masters whose intervals come this close keep the same time.
const NEAR: Span = Span::from_millis(5);

const TICK: Span = Span::from_millis(100);
/// While it starts, or seeks a time together with others.
const QUICK_TICK: Span = Span::from_millis(15);
const FAR_POLL: Span = Span::from_millis(450);

#[derive(Clone, Debug)]
pub struct Peer {
    pub name: String,
    pub region: u16,
    /// The one that we ask it with.
    pub key: Option<Key>,
}

#[derive(Clone, Debug)]
pub struct MasterOptions {
    /// Of all regions. Datagrams name one by its place in this list.
    pub masters: Vec<Peer>,
    /// Its own place there.
    pub me: usize,
    /// How many of each region may lie.
    pub liars: usize,
    /// Masters that have none keep the time alone, and take the first from their system clocks.
    pub has_source: bool,
    /// With a key, only requests signed by it are answered.
    pub key: Option<Key>,
    /// It differs whenever the counter may not have run on: after a reboot, a restore or a clone.
    pub boot: u128,
    /// It differs on another machine and after a restore, but not after a reboot.
    pub host: u128,
    /// The operator's word that no disk is ever put back from a copy.
    pub trusts_disks: bool,
    /// It never serves below this. A floor above the masters' time has them restart it.
    pub floor: Timestamp,
    /// The offset with which the time begins, if it has never served.
    pub first_offset: Span,
    /// Must differ at every start, or an answer from an earlier life could be replayed.
    pub seed: u64,
}

impl MasterOptions {
    /// Says what is wrong with options on which [`Master::new`] would panic.
    pub fn validate(&self) -> Result<(), String> {
        let size =
            |it: &Peer| self.masters.iter().filter(|other| other.region == it.region).count();
        if self.me >= self.masters.len() {
            return Err("a master must be among the masters".into());
        } else if self.masters.iter().any(|it| size(it) > SOURCES_MAX) {
            return Err(format!("a region has at most {SOURCES_MAX} masters"));
        } else if self.masters.iter().any(|it| it.region >= REGIONS_MAX) {
            return Err(format!("regions are numbered below {REGIONS_MAX}"));
        }
        Ok(())
    }
}

#[derive(Debug)]
pub struct Master {
    /// Its `masters` have moved into the field below.
    options: MasterOptions,
    links: Vec<Link>,
    rng: SmallRng,
    line: Option<Line>,
    /// Whether a quorum has kept this line.
    is_witness: bool,
    source: Source,
    leases: Leases,
    /// The set that all voters count, and since when.
    voters_alike: Option<(RegionSet, Monotonic)>,
    hull: Option<carrying::Hull>,
    hull_on_disk: Option<carrying::Hull>,
    saved_hull: Option<carrying::SavedHull>,
    strayed: Strayed,
    order: Option<far::Order>,
    /// How far other regions' offsets are from ours. `None` in doubt.
    offsets_apart: Option<Span>,
    /// Without a source: how far the near masters are below and above its clock.
    peers_reach: (Span, Span),
    /// These three are as in [`Saved`], but may not be on the disk yet.
    host: u128,
    ceiling: Timestamp,
    restarted: Timestamp,
    /// The last two on the disk.
    durable: (Timestamp, Timestamp),
    is_unsaved: bool,
    /// If it has lost its line, it may set its clock from then on.
    quiet_from: Monotonic,
    proposal: Option<Proposal>,
    /// Those that led up to it. Whatever withdraws it withdraws them too.
    earlier_proposals: Vec<Proposal>,
    /// Its peers' proposal to restart the time, while it can make none of its own.
    seconded: Option<Estimate>,
    wish: Option<Estimate>,
    /// A floor at which it would restart the time, and since when.
    floor_wished: Option<(Timestamp, Monotonic)>,
    is_released: bool,
    /// What it waits for, should it not serve.
    stage: Stage,
    is_absorbing: bool,
    started: Monotonic,
    ticked: Monotonic,
    hurries_until: Monotonic,
    /// By machine: a node's last reading, if that was ahead of our clock.
    nodes_ahead: std::collections::BTreeMap<u32, Estimate>,
    /// By machine: the clock of a node that waits for the time.
    nodes_waiting: std::collections::BTreeMap<u32, Estimate>,
    /// When its source last began to step, and its offset until then.
    before_step: Option<(Monotonic, Span)>,
    faults: Faults,
    counts: Counts,
    revoked_askers: Vec<u32>,
    /// Whoever asks with this key may revoke others.
    pub operator_key_id: Option<u32>,
    unsaved_count: Option<reminders::Record>,
    /// The last records of the counts that go to the disk, by place.
    on_disk: std::collections::BTreeMap<usize, reminders::RecordBytes>,
    due_on_disk: Option<reminders::Record>,
    answered: u64,
    dropped: Dropped,
    pub planted: Planted,
}

impl Master {
    /// `saved` is `None` if its file is missing or damaged.
    pub fn new(mut options: MasterOptions, saved: Option<Saved>, now: Monotonic) -> Self {
        assert_eq!(options.validate(), Ok(()));
        let Saved {
            ceiling,
            host,
            restarted,
            offset,
            steps,
            leases,
            strayed,
            hull: saved_hull,
            running,
        } = saved.unwrap_or_default();
        let running = running.filter(|it| it.boot == options.boot);
        let running =
            running.and_then(|it| Some(Running { line: it.line.resumed(now, ceiling)?, ..it }));
        let must_wait = running.is_none() && ceiling != Timestamp::ZERO;
        let mut source = Source::default();
        source.set_offset(offset, Default::default());
        source.steps = steps;
        let (line, is_witness) =
            (running.as_ref().map(|it| it.line), running.as_ref().is_some_and(|it| it.is_witness));
        let ran_past = line.and_then(|it| it.read(now)).map(|it| it.earliest - ceiling);
        let answered = now - ran_past.unwrap_or_default().max(Span::ZERO).ppm(999_000);
        let hull = running.as_ref().and_then(|it| it.hull);
        let (source, samples) =
            running.map_or((source, Default::default()), |it| (it.source, it.samples));
        let regions = options.masters.iter().map(|it| it.region).collect();
        let leases =
            Leases::new(leases, samples, (options.masters[options.me].region, regions), answered);
        Self {
            links: options.masters.drain(..).map(Link::new).collect(),
            rng: SmallRng::seed_from_u64(options.seed),
            line,
            is_witness,
            source: if options.has_source { source } else { Source::default() },
            leases,
            voters_alike: None,
            hull,
            hull_on_disk: hull,
            saved_hull,
            strayed,
            order: None,
            offsets_apart: None,
            peers_reach: Default::default(),
            host,
            ceiling,
            restarted,
            durable: (ceiling, restarted),
            is_unsaved: false,
            quiet_from: if must_wait { now + QUIET } else { now },
            proposal: None,
            earlier_proposals: Vec::new(),
            seconded: None,
            wish: None,
            floor_wished: None,
            is_released: false,
            stage: Stage::NoQuorum,
            is_absorbing: false,
            started: now,
            ticked: now,
            hurries_until: now + AHEAD,
            nodes_ahead: Default::default(),
            nodes_waiting: Default::default(),
            before_step: None,
            faults: Faults::default(),
            counts: Counts::default(),
            revoked_askers: Vec::new(),
            operator_key_id: None,
            unsaved_count: None,
            on_disk: Default::default(),
            due_on_disk: None,
            answered: 0,
            dropped: Dropped::default(),
            planted: Planted::default(),
            options,
        }
    }

    /// For a new cluster file. The quorums of the two overlap if it adds or removes one master of a region at most.
    pub fn change(&mut self, mut options: MasterOptions, now: Monotonic) {
        assert_eq!(options.validate(), Ok(()));
        let mut old = std::mem::take(&mut self.links);
        for peer in options.masters.drain(..) {
            let known = old.iter().position(|it| it.peer.name == peer.name);
            let mut link = known.map_or(Link::new(peer.clone()), |it| old.swap_remove(it));
            link.peer = peer;
            self.links.push(link);
        }
        if !options.has_source {
            self.source = Source::default();
        }
        (self.options, self.started) = (options, now);
    }

    /// The operator's word that the masters which do not answer have kept no later time. Any quorum that
    /// has it may then restart the time, and a region that waits for silent regions goes on without them.
    pub fn release(&mut self) {
        self.is_released = self.live_line(self.ticked).is_none();
        if self.is_released || !self.has_quorum_of_regions() || self.strayed.by > Span::ZERO {
            self.do_without_silent_regions();
        }
    }

    /// Returns after how much real time it is to be called again.
    pub fn tick(&mut self, now: Monotonic, system_time: Timestamp) -> Span {
        let elapsed = now - std::mem::replace(&mut self.ticked, now);
        if elapsed < Span::ZERO {
            // The counter has gone back, which only lengthens the silence that we owe.
            self.quiet_from = self.quiet_from.min(now + QUIET);
            (self.started, self.hurries_until) = (now, now);
        }
        let is_lost = |it: Line| it.read(now).is_none_or(|it| it.latest < self.options.floor);
        if self.line.is_some_and(is_lost) {
            self.drop_clock(now);
        }
        if self.planted.is(Mistake::NoQuiet) {
            self.quiet_from = now;
        }

        let regions = self.regions(now);
        self.follow_voters(&regions, now);
        let far = self.far_regions(now);
        self.count_in_holders(&far);
        match self.live_line(now) {
            _ if self.is_retired(&regions[1..]) => self.retire(now),
            Some(line) => {
                self.steer(line, &regions[0], &far, elapsed.clamp(Span::ZERO, AHEAD), now)
            }
            None => self.seek_time(&regions, system_time, now),
        }
        self.order_regions(&regions[0], &far, now);
        self.weigh_doubt(&regions[0], &far, now);
        if self.planted.is(Mistake::TrustsOffset) {
            self.source.set_offset(self.source.offset, Default::default());
        }
        let (region, me) = (self.region(), self.options.me);
        let is_serving = self.status(now).stage == Stage::Serving;
        let far_poll = if is_serving && self.has_quorum_of_regions() { FAR_POLL } else { TICK };
        for (place, link) in self.links.iter_mut().enumerate() {
            let is_recent = link.asked.is_some_and(|it| (it..it + far_poll).contains(&now));
            link.is_due = place != me && (link.peer.region == region || !is_recent);
        }
        let is_seeking = self.proposal.is_some() || self.wish.is_some() || now < self.hurries_until;
        if is_seeking && !is_serving { QUICK_TICK } else { TICK }
    }

    /// The next question that is due, and the place of the master to send it to.
    pub fn poll_transmit(&mut self, now: Monotonic) -> Option<(usize, Vec<u8>)> {
        let (place, link) = self.links.iter_mut().enumerate().find(|it| it.1.is_due)?;
        Some((place, link.request(self.rng.random(), now)))
    }

    /// Takes what its source has said of true time.
    pub fn hear_source(&mut self, sample: Estimate, now: Monotonic) {
        let interval = sample.project(now).shifted(self.faults.step);
        if !self.options.has_source || self.faults.lost_reference.is_some() || !is_narrow(interval)
        {
            return;
        }
        let (clock, offset) = (self.line.and_then(|it| it.read(now)), self.source.offset);
        let step = self.source.hear(Estimate { at: now, interval, ..sample }, clock);
        if step.is_some() {
            self.note_step(offset, now);
        }
        // A proposal from before the step would undo its booking.
        self.proposal.take_if(|_| step.is_some());
        self.is_unsaved |= step.is_some();
        if step.is_some() && self.source.is_stepping(now) {
            self.links.iter_mut().for_each(|it| it.is_stated_down = false);
        }
        if let Some((step, clock)) =
            step.zip(clock).filter(|_| self.planted.is(Mistake::FollowsSteps))
        {
            self.line = Some(Line::new(now, clock.middle() + step));
            self.source.set_offset(offset, Default::default());
        }
    }

    pub fn unsaved(&mut self) -> Option<Saved> {
        std::mem::take(&mut self.is_unsaved).then(|| Saved {
            ceiling: self.ceiling,
            host: self.host,
            restarted: self.restarted,
            offset: self.source.offset,
            steps: self.source.steps,
            leases: Some(self.leases.write(self.ticked)),
            strayed: self.strayed,
            hull: self.hull_to_save(),
            running: self.line.map(|line| Running {
                boot: self.options.boot,
                line,
                is_witness: self.is_witness,
                source: self.source.clone(),
                samples: self.leases.samples.clone(),
                hull: self.hull,
            }),
        })
    }

    pub fn saved(&mut self, saved: &Saved) {
        self.durable = (saved.ceiling, saved.restarted);
        saved.leases.inspect(|&it| self.leases.saved(it));
        self.hull_on_disk = saved.running.as_ref().and_then(|it| it.hull);
    }

    /// At a start, with the records of the nodes' counts that the last process has left.
    pub fn recall(&mut self, memory: &[u8]) {
        self.counts = Counts::recall(memory);
    }

    /// To be saved before the last answer leaves.
    pub fn take_record(&mut self) -> Option<reminders::Record> {
        self.unsaved_count.take()
    }

    /// To be taken after each answer: a changed record that is to outlast a reboot too, with its offset in that file.
    pub fn take_disk_record(&mut self) -> Option<reminders::Record> {
        self.due_on_disk.take()
    }

    /// Takes on a master's fault, or heals. Faults of the oscillator are the driver's to apply.
    pub fn inject(&mut self, fault: Fault, now: Monotonic) {
        self.faults.inject(fault, now);
    }

    /// How long the driver should hold each request back, under [`Fault::Queue`] and [`Fault::Slow`].
    pub fn queue_delay(&self) -> Span {
        self.faults.queue + self.faults.slow
    }

    /// Those that ask with these keys are still told the counts, since they may have an old file. But they raise none.
    pub fn revoke_askers(&mut self, key_ids: &[u32]) {
        self.revoked_askers = key_ids.to_vec();
    }

    /// For a driver whose askers each have their own key: that of the next datagram, and of its answer.
    pub fn expect_key(&mut self, key: Option<Key>) {
        self.options.key = key;
    }

    pub fn key(&self) -> Option<&Key> {
        self.options.key.as_ref()
    }

    pub fn answered(&self) -> u64 {
        self.answered
    }

    pub fn dropped(&self) -> Dropped {
        self.dropped
    }

    /// Its line, while a node may hold a sample of that.
    fn live_line(&self, now: Monotonic) -> Option<Line> {
        self.line.filter(|it| it.read(now).is_some_and(|it| it.earliest < self.ceiling + QUIET))
    }

    fn drop_clock(&mut self, now: Monotonic) {
        (self.line, self.proposal, self.is_unsaved) = (None, None, true);
        (self.quiet_from, self.stage) = (now + QUIET, Stage::Quiet { left: QUIET });
    }

    fn interval(&self, clock: Interval, now: Monotonic) -> Interval {
        let source = self.source.time(now).map_or(clock, |it| it.shifted(self.source.offset));
        // A step that hides in a wide source must not make it too wide to serve.
        Some(source.hull(clock)).filter(|&it| is_narrow(it)).unwrap_or(source)
    }

    fn has_served(&self) -> bool {
        self.ceiling != Timestamp::ZERO
    }

    /// Without sources a bare quorum has no time that another would choose too.
    fn trusts_disks(&self) -> bool {
        self.options.trusts_disks && self.options.has_source
    }

    fn raise_ceiling(&mut self, clock: Timestamp) {
        (self.ceiling, self.host) = (self.ceiling.max(clock + AHEAD), self.options.host);
        self.is_unsaved = true;
    }

    fn served_at(&self) -> Timestamp {
        self.ceiling - AHEAD
    }

    /// Until it has a ceiling of its own, it goes by the one that it has kept over the nodes' saved times.
    fn floor(&self) -> Timestamp {
        let used = if self.has_served() { self.ceiling + QUIET } else { self.counts.ceiling() };
        if self.planted.is(Mistake::NoCeiling) {
            Timestamp::ZERO
        } else {
            used.max(self.options.floor)
        }
    }
}

fn is_near(a: Interval, b: Interval) -> bool {
    gap(a.widened(NEAR), b).is_none()
}
