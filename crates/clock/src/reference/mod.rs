//! The simulated source of true time, which stands in for GPS: three references, one of them active.
//!
//! Each reference keeps an interval that holds true time, and serves it to the masters, who outvote
//! one of the three. Left alone every interval ages, so somebody must say where in it true time is.
//! That is the only privilege of the *active* reference, and it rests on *pledges*:
//!
//! - Each reference is pledged to at most one, perhaps itself. One that is pledged to itself has a
//!   *line*: its counter plus a constant, chosen from the middle of its interval.
//! - True time is **defined** to move towards that line, at `SLEW_PPM`, for as long as another
//!   reference is pledged to it too. Any two pairs of three share a member, so there is at most one.
//! - Two answers with the same pledge show that the pair held in between. The active reference then
//!   knows how true time moved, and narrows its interval. No clock is asked who is active.
//!
//! So a takeover moves nothing. The new line is a guess, the interval states the doubt, and the
//! doubt shrinks as true time comes to the guess. `knowing` narrows the intervals, `opinions`
//! checks each reference's clock against the others and the masters, `pledging` chooses whom to
//! back, and `founding` makes cold starts. `models/time.pml` is the model.
//!
//! The driver's duties:
//! 1. Call [`Reference::tick`] every [`TICK`], by a timer that does not depend on the counter.
//! 2. Then call [`Reference::poll_transmit`] until it gives `None`, as for a [`Client`].
//! 3. Pass each datagram to [`Reference::receive`], and send back what that returns.
//! 4. Write what [`Reference::unsaved`] gives, in order, and report each to [`Reference::saved`].
//! 5. Send nothing once the host's generation differs from [`Options::generation`], and start again.

mod founding;
mod knowing;
mod line_id;
mod opinions;
mod peer;
mod pledging;
mod wire;

use meridian_time::{Generation, Interval, LineId, Monotonic, Span, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::ntp::Key;
use crate::{Client, ClientOptions, Drift, Estimate, Master, Moment};
use founding::Offer;
use opinions::{Doubt, is_narrow};
use peer::{FRESH_TICKS, Peer};
use pledging::PATIENCE_TICKS;
pub use wire::{Message, Status};

/// How many references a cluster has.
pub const COUNT: usize = 3;
/// How many of them a master outvotes.
pub const WRONG_MAX: usize = 1;
/// How often a master asks them.
pub const MASTER_POLL: Span = Span::from_millis(50);
/// How often each asks the others.
pub const TICK: Span = Span::from_millis(20);
/// A ceiling is set this far ahead, so that a slow disk does not interrupt the service.
const CEILING_AHEAD: Span = Span::from_secs(10);
const CEILING_RENEWAL: Span = Span::from_secs(2);

/// A defence that the simulator can remove, to show that its checks notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// Only a reference that is backed may narrow its interval.
    Pledge,
    /// A new line is a guess, and the interval says so.
    TakeoverDoubt,
    /// A standby follows the active reference only as far as it can confirm its time.
    StandbyCheck,
    /// A reference in a new boot hears both others before it pledges.
    Joining,
    /// A cold start waits until no clock serves the old line.
    ColdWait,
    /// A cold start is above all that was said.
    Ceiling,
    /// A reference yields only to what the others say again, when it asks after the doubt arose.
    SecondAsking,
}

#[derive(Clone, Debug)]
pub struct Options {
    /// Its place among the references.
    pub place: usize,
    pub key: Option<Key>,
    /// The masters of its region, whose quorum is a further opinion. `None` if there are none.
    pub masters: Option<ClientOptions>,
    /// Must differ at every start.
    pub seed: u64,
    /// The host's, read before the saved state was.
    pub generation: Generation,
}

/// What a reference keeps on its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// No reference that this one has heard of has served a time above this. Zero if none has served.
    ceiling: Timestamp,
    /// The number of cold starts. Times of an earlier era are void.
    era: u32,
    /// Whether it has heard both others in this boot. Until then it may be a copy of a reference
    /// that is still running behind a partition, and the two would make two pairs.
    has_joined: bool,
    known: Option<Estimate>,
    /// Whether that was copied from a founder, and nobody has borne it out yet.
    is_copy: bool,
    /// How often a known time was dropped as wrong. It takes no other until the disk has this number.
    corrections: u32,
    pledge: Option<Pledge>,
    /// The host's when this was saved. A clone or a restored machine has the same boot id, but not this.
    #[serde(default, skip_serializing_if = "is_unsignalled")]
    generation: Generation,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    line_id: Option<LineId>,
}

fn is_unsignalled(generation: &Generation) -> bool {
    *generation == Generation::default()
}

/// What is on the disk. Nothing beyond it is said.
#[derive(Clone, Copy, Debug)]
struct Durable {
    ceiling: Timestamp,
    pledge_id: Option<u64>,
    corrections: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Pledge {
    to: usize,
    /// Random, so that a pledge which was broken and made again is not taken for one that held.
    id: u64,
    /// Its line's time when the counter read zero. A pledge to itself without one is *cold*.
    origin: Option<Timestamp>,
    /// For each backer, the id of its pledge, and what was known at a moment when that held.
    backers: [Option<(u64, Estimate)>; COUNT],
}

impl State {
    /// What is left of it in another boot or on another host, where the counter means nothing.
    pub fn in_new_boot(self) -> Self {
        Self { ceiling: self.ceiling, era: self.era, line_id: self.line_id, ..Self::default() }
    }

    fn durable(&self) -> Durable {
        let pledge_id = self.pledge.map(|pledge| pledge.id);
        Durable { ceiling: self.ceiling, pledge_id, corrections: self.corrections }
    }

    /// True time when the counter read zero, as nearly as it is known.
    pub fn origin(&self) -> Option<Timestamp> {
        let line = self.pledge.and_then(|pledge| pledge.origin);
        line.or(self.known.map(|known| origin_of(known.interval, known.at)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Destination {
    Reference(usize),
    Master(usize),
}

#[derive(Debug)]
pub struct Reference {
    place: usize,
    key: Option<Key>,
    rng: SmallRng,
    state: State,
    durable: Durable,
    /// The highest ceiling on another's disk. It serves nothing above that, as it may lose its own file.
    ceiling_elsewhere: Timestamp,
    has_unsaved: bool,
    peers: [Peer; COUNT],
    /// Peers from this place on are yet to be asked in this tick.
    next_peer: usize,
    masters: Option<Client>,
    server: Master,
    system_time: Timestamp,
    may_create: bool,
    ticks: u64,
    /// What the counter read at the last tick.
    last_tick: Option<Monotonic>,
    doubt: Option<Doubt>,
    /// The tick in which it last dropped its time or took another's.
    yielded_in: u64,
    outvoted: u32,
    /// Ticks since another reference's narrow opinion last agreed with its own.
    since_borne_out: u32,
    turn: u32,
    /// For how many ticks its pledge to itself has waited for the disk, and may do so.
    unsaved_ticks: u32,
    disk_patience: u32,
    /// Ticks since it last narrowed its interval as the active reference.
    since_steering: u32,
    /// Ticks since the reference that it is pledged to was last seen to be active.
    idle_ticks: u32,
    /// By place: the id of the other pledge in a pair that waits for a cold start, and its ticks.
    waits: [Option<(u64, u32)>; COUNT],
    offer: Option<Offer>,
    removed: Option<Safeguard>,
}

impl Reference {
    pub fn new(options: Options, saved: State, now: Monotonic) -> Self {
        let Options { place, key, masters, seed, generation } = options;
        assert!(place < COUNT);
        // Copies of one virtual machine share a boot id, so that alone is no proof.
        let rebooted =
            saved.generation != generation || saved.known.is_some_and(|known| now < known.at);
        let durable = saved.durable();
        // The counter will pass that reading again, so the file must not stay as it is.
        let corrections = saved.corrections.wrapping_add(1);
        let state =
            if rebooted { State { corrections, generation, ..saved.in_new_boot() } } else { saved };
        let (mut server, mut rng) = (Master::new(key.clone()), SmallRng::seed_from_u64(seed));
        server.rename(rng.random());
        Self {
            place,
            server,
            key,
            rng,
            durable,
            ceiling_elsewhere: Timestamp::ZERO,
            state,
            has_unsaved: rebooted,
            peers: Default::default(),
            next_peer: COUNT,
            masters: masters.map(|masters| Client::new(masters, now)),
            system_time: Timestamp::ZERO,
            may_create: false,
            ticks: 0,
            last_tick: None,
            doubt: None,
            yielded_in: 0,
            outvoted: 0,
            since_borne_out: u32::MAX,
            turn: 0,
            unsaved_ticks: 0,
            disk_patience: PATIENCE_TICKS,
            since_steering: u32::MAX,
            idle_ticks: 0,
            waits: [None; COUNT],
            offer: None,
            removed: None,
        }
    }

    #[cfg(feature = "sabotage")]
    pub fn remove_safeguard(&mut self, safeguard: Safeguard) {
        self.removed = Some(safeguard);
    }

    fn keeps(&self, safeguard: Safeguard) -> bool {
        !cfg!(feature = "sabotage") || self.removed != Some(safeguard)
    }

    /// The operator's word that no copy of this reference runs elsewhere, and that if nobody knows
    /// of any earlier time there was none. It lapses once the time is known.
    pub fn create(&mut self) {
        (self.may_create, self.state.has_joined, self.has_unsaved) = (true, true, true);
        // Its file may be an old copy, and it will not hear the reference that could tell.
        self.set_line_id(None);
    }

    /// `system_time` matters only to a cold start, which does not rely on it.
    pub fn tick(&mut self, now: Monotonic, system_time: Timestamp) {
        self.system_time = system_time;
        self.next_peer = 0;
        self.since_steering = self.since_steering.saturating_add(1);
        self.since_borne_out = self.since_borne_out.saturating_add(1);
        self.review(now);
        // After the review, so that this tick's questions count as later than a doubt that it raised.
        self.ticks += 1;
        self.count_offer(now);
        self.check_fitness(now);
        self.choose(now);
        self.count_waits(now);
    }

    /// The next question that is due. It must leave after `now` was read.
    pub fn poll_transmit(&mut self, now: Monotonic) -> Option<(Destination, Vec<u8>)> {
        if let Some(peer) = self.others().into_iter().find(|&peer| peer >= self.next_peer) {
            self.next_peer = peer + 1;
            let nonce = self.rng.random();
            self.peers[peer].ask(nonce, now, self.ticks);
            let question = Message::Question { nonce }.encode(self.key.as_ref());
            return Some((Destination::Reference(peer), question));
        }
        let (master, request) = self.masters.as_mut()?.poll_transmit(now)?;
        Some((Destination::Master(master), request.to_vec()))
    }

    /// Takes a datagram that had arrived by `received`, and gives the answer to it, if any.
    /// `master` is the sender's place in [`Options::masters`], if that is the address it answers at.
    pub fn receive(
        &mut self,
        master: Option<usize>,
        datagram: &[u8],
        received: Monotonic,
        now: Monotonic,
    ) -> Option<Vec<u8>> {
        let received = received.min(now);
        if master.is_some() {
            self.masters.as_mut()?.receive(master, datagram, received, now);
            return None;
        }
        if !Message::is_one(datagram) {
            let (estimate, line_id) = (self.served(now), self.state.line_id);
            let moment = Moment {
                received,
                now,
                estimate,
                line_id,
                leap: crate::ntp::LEAP_NONE,
                source_stratum: 0,
            };
            return self.server.answer(datagram, 0, moment).map(|answer| answer.to_vec());
        }
        match Message::decode(datagram, self.key.as_ref())? {
            Message::Question { nonce } => {
                let status = self.status(received, now);
                Some(Message::Answer { nonce, status }.encode(self.key.as_ref()))
            }
            Message::Answer { nonce, status } => {
                let peer = self.peers.get_mut(usize::from(status.place))?;
                let heard = peer.take(nonce, status, received)?;
                self.hear(heard, now);
                None
            }
        }
    }

    /// What the masters are told.
    pub fn served(&self, now: Monotonic) -> Option<Estimate> {
        let known =
            self.state.known.filter(|it| !self.state.is_copy && is_narrow(it.project(now)))?;
        let known = Estimate { drift: Drift::UNDER_REFERENCES, ..known };
        (known.project(now).latest <= self.durable.ceiling.min(self.ceiling_elsewhere))
            .then_some(known)
    }

    pub fn status(&self, received: Monotonic, now: Monotonic) -> Status {
        let pledge = self.saved_pledge();
        Status {
            place: self.place as u8,
            active: self.is_active(),
            has_joined: self.state.has_joined || !self.keeps(Safeguard::Joining),
            may_create: self.may_create,
            pledge: pledge.map(|pledge| (pledge.to as u8, pledge.id)),
            cold: pledge.is_some_and(|pledge| pledge.to == self.place && pledge.origin.is_none()),
            waited: pledge.and_then(|pledge| self.waits[pledge.to]),
            outvoted: self.outvoted,
            can_draw_line: self.can_draw_line(now),
            is_torn: self.is_torn(now),
            under_way: self.is_under_way(),
            steady: self.steady_links(now),
            links: self.count_links(now),
            turn: self.turn,
            offers: self.offer.map(|offer| offer.first),
            era: self.state.era,
            line_id: self.state.line_id,
            ceiling: self.state.ceiling,
            saved_ceiling: self.durable.ceiling,
            system_time: self.system_time,
            time: self.state.known.map(|known| Interval {
                earliest: known.project(now).earliest,
                latest: known.project(received).latest,
            }),
        }
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    /// The state, if it has changed in a way that must reach the disk.
    pub fn unsaved(&mut self) -> Option<State> {
        std::mem::take(&mut self.has_unsaved).then(|| self.state.clone())
    }

    pub fn saved(&mut self, state: &State) {
        self.durable = state.durable();
    }

    fn is_active(&self) -> bool {
        self.since_steering <= FRESH_TICKS
    }

    /// A restart continues the pledge that is on the disk, so no other may have been told of.
    fn saved_pledge(&self) -> Option<Pledge> {
        self.state.pledge.filter(|pledge| Some(pledge.id) == self.durable.pledge_id)
    }

    fn others(&self) -> [usize; 2] {
        [[1, 2], [0, 2], [0, 1]][self.place]
    }

    /// `confirmed` comes from two machines, so one wrong clock cannot raise the ceiling.
    fn raise_ceiling(&mut self, confirmed: Timestamp) {
        if self.state.ceiling < confirmed + CEILING_AHEAD - CEILING_RENEWAL {
            (self.state.ceiling, self.has_unsaved) = (confirmed + CEILING_AHEAD, true);
        }
    }
}

fn estimate(at: Monotonic, interval: Interval) -> Estimate {
    Estimate { at, interval, drift: Drift::BETWEEN_REFERENCES }
}

/// Of the line through the middle of `interval`.
fn origin_of(interval: Interval, at: Monotonic) -> Timestamp {
    interval.earliest + interval.error_bound() - (at - Monotonic::ZERO)
}
