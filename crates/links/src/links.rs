//! The lane's ends of its conversations: a frame being filled for each peer, and who that peer is.
//!
//! Replicas may hear only from the boot of a peer that is alive now, and only in order. Otherwise an
//! acknowledgement from before a restart could count for data that the peer has since lost. A late
//! frame looks just like a new boot's, so a boot is believed only when it echoes a fresh challenge.
//!
//! Under load a peer should be missed sooner than a heartbeat allows, and more heartbeats would cost
//! every idle cluster. So each frame of a steady stream promises a next frame, and one last frame says that the stream has ended.
//!
//! Frames are counted too. The first to pass after a cut so tells both ends that some were lost, and
//! their questions need not wait for a timeout.

mod nonces;

use meridian_model::{Endpoint, GroupId, NodeId, prefetch_end};
use meridian_protocol::ports::{Effect, Ride};
use meridian_protocol::sizes::FRAME_BYTES_FULL;
use meridian_protocol::timing;
use meridian_protocol::wire::{
    self, BootId, Fitness, Header, HealthReport, Message, Sequence, Time,
};
use meridian_time::{Monotonic, Span};
use rustc_hash::FxHashMap;

use super::health::PeerLatency;
use super::lag::{Lags, RoundTrips};
use nonces::Nonces;

const FRAME_BYTES_FIRST: usize = 1 << 10;
/// So many urgent frames, each within a sweep of the last, make a stream. Its end costs one more.
const STREAM_FRAMES: u8 = 16;
/// The most that docs/promises.md lets be cut into a ring.
const RING_NODES: usize = 6;
const SPARES_MAX: usize = 256;
const SPARE_BYTES_MAX: usize = 64 << 10;

/// How a frame is to be sent: as the most pressing of its messages. See [`Effect::Send`].
#[derive(Default)]
struct Sending {
    direct: bool,
    hurries: bool,
    ride: Ride,
}

#[derive(Default)]
struct Link {
    frame: Vec<u8>,
    sending: Sending,
    /// In this turn, since it has a message whose delay could cost an election.
    must_leave: bool,
    /// Zero until a boot has answered a challenge.
    boot: BootId,
    adoptions: u64,
    newest_sequence: Sequence,
    /// The newest frame of the boot that was last heard, whether or not that boot is believed. Ours name it.
    heard: (BootId, Sequence),
    nonces: Nonces,
    greet_after: Monotonic,
    /// The first and the last ping since it was last heard.
    pinged: Option<(Monotonic, Monotonic)>,
    heard_at: Monotonic,
    /// The newest of our frames that it has named, and when it first did.
    named: Sequence,
    named_at: Monotonic,
    /// When its next frame is due, by [`Links::listened`], if it leads a group of ours.
    due: Span,
    /// Whether that is by its promise.
    is_promised: bool,
    sent_at: Monotonic,
    /// Counts up to [`STREAM_FRAMES`].
    streak: u8,
    /// [`Header::count`] and [`Header::gaps`], as we tell them and as we last heard them.
    ours: (u16, u8),
    theirs: (u16, u8),
    /// When we last learnt that a frame had been lost, either way.
    lost_at: Monotonic,
    round_trips: RoundTrips,
    fitness: Fitness,
    trips: PeerLatency,
    /// Since when its frames have come without a gap, and said that it is fit.
    fit_since: Option<Monotonic>,
}

impl Link {
    /// More frames would gain little, and their headers would lengthen the queue. Distance is no queue.
    #[inline]
    fn is_paced(&self, lags: &Lags, now: Monotonic) -> bool {
        let distance = self.trips.distance().unwrap_or(Span::ZERO);
        now - self.sent_at < timing::PACED_GAP
            && lags.queue(&self.round_trips, distance, now) > timing::PACED_GAP
    }
}

pub struct Links {
    boot: BootId,
    silence: Span,
    /// The lane's time, less its own stalls, which are no evidence against a peer.
    listened: Span,
    pub lags: Lags,
    sequence: Sequence,
    /// The peers that have said since the last tick that they missed frames of ours.
    pub peers_missing_frames: Vec<Endpoint>,
    links: FxHashMap<Endpoint, Link>,
    /// Those whose nonces have changed in this turn, and are to be kept.
    unkept: Vec<Endpoint>,
    /// The series of nonces in which each kept link begins.
    kept_series: u32,
    filling: Vec<Endpoint>,
    /// Those that were promised a next frame, and when we next see to it.
    streams: Vec<Endpoint>,
    streams_at: Monotonic,
    /// Buffers that the driver has given back. The last is the likeliest to be in the cache.
    spare: Vec<Vec<u8>>,
    closed: Vec<(Endpoint, Vec<u8>, Sending)>,
}

impl Links {
    pub fn new(boot: BootId, silence: Span) -> Self {
        Self {
            boot,
            silence,
            listened: Span::ZERO,
            lags: Lags::new(Span::from_nanos(silence.as_nanos() / 4)),
            sequence: boot >> 1,
            peers_missing_frames: vec![],
            links: FxHashMap::default(),
            unkept: vec![],
            kept_series: nonces::new_series(boot, true),
            filling: vec![],
            streams: vec![],
            streams_at: Monotonic::ZERO,
            spare: vec![],
            closed: vec![],
        }
    }

    #[inline(always)]
    pub fn send(&mut self, to: Endpoint, message: &Message) {
        wire::put(self.frame_for(to, message, message.is_urgent()), message);
    }

    /// By the relays, whatever it is.
    pub fn send_at_leisure(&mut self, to: Endpoint, message: &Message) {
        wire::put(self.frame_for(to, message, false), message);
    }

    fn frame_for(&mut self, to: Endpoint, message: &Message, is_urgent: bool) -> &mut Vec<u8> {
        let link = self.links.entry(to).or_default();
        if link.frame.len() > FRAME_BYTES_FULL {
            let at_once = Sending { direct: true, hurries: true, ride: Ride::None };
            self.closed.push((to, std::mem::take(&mut link.frame), at_once));
        }
        if link.frame.is_empty() {
            link.frame = self.spare.pop().unwrap_or_else(|| Vec::with_capacity(FRAME_BYTES_FIRST));
            link.frame.resize(Header::BYTES, 0);
            self.filling.push(to);
        }
        if matches!(message, Message::Replica { .. } | Message::Digests { .. }) {
            link.nonces.keep();
        }
        link.sending.direct |= is_urgent;
        link.sending.hurries |= is_urgent && message.hurries();
        link.sending.ride = link.sending.ride.min(message.ride());
        link.must_leave |= matches!(message, Message::Replica { .. });
        prefetch_end(&link.frame);
        &mut link.frame
    }

    pub fn recycle(&mut self, mut frame: Vec<u8>) {
        if self.spare.len() < SPARES_MAX && frame.capacity() <= SPARE_BYTES_MAX {
            frame.clear();
            self.spare.push(frame);
        }
    }

    /// Whether that is the number of a frame of this boot.
    #[inline]
    pub fn has_sent(&self, sequence: Sequence) -> bool {
        (self.boot / 2 + 1..=self.sequence).contains(&sequence)
    }

    /// Returns whether the frame's replica messages may be acted on.
    pub fn receive(&mut self, from: Endpoint, header: &Header, now: Monotonic) -> bool {
        let names_ours = self.has_sent(header.heard);
        let is_for_this_boot = header.knows_boot && names_ours;
        let link = self.links.entry(from).or_default();
        if names_ours && header.heard > link.named {
            (link.named, link.named_at) = (header.heard, now);
        }
        // What lay in a cut link comes when that heals, and would tell of a lag that is long over.
        if link.heard.0 == header.from_boot && header.sequence <= link.heard.1 {
            return false;
        }
        let (count, gaps) = std::mem::replace(&mut link.theirs, (header.count, header.gaps));
        let has_gap = header.count != count.wrapping_add(1);
        link.ours.1 = link.ours.1.wrapping_add(has_gap.into());
        if has_gap || header.gaps != gaps {
            link.lost_at = now;
        }
        if header.gaps != gaps && !self.peers_missing_frames.contains(&from) {
            self.peers_missing_frames.push(from);
        }
        link.fitness = header.fitness;
        // A handback just after a cut would stop again the transfers that have waited through it.
        let absence = if has_gap { timing::SILENCE } else { timing::QUORUM };
        if header.fitness < Fitness::Fit {
            link.fit_since = None;
        } else if link.fit_since.is_none() || now - link.heard_at > absence {
            link.fit_since = Some(now);
        }
        link.heard_at = now;
        // A link that loses packets cannot keep the promise of a next frame. Were it held to that, a network
        // that loses them everywhere would unseat one leader after another.
        let promises_next_frame = header.promises_next_frame && !link.trips.is_unsteady;
        link.due = self.listened
            + if promises_next_frame { timing::NEXT_FRAME } else { timing::HEARTBEAT };
        (link.is_promised, link.pinged) = (promises_next_frame, None);
        link.heard = (header.from_boot, header.sequence);
        link.trips.hear(
            self.lags.hear(from.node, &mut link.round_trips, header, now),
            header.health_report,
        );
        let current = header.from_boot == link.boot && is_for_this_boot;
        let fresh = current && header.sequence > link.newest_sequence;
        if fresh {
            link.newest_sequence = header.sequence;
        }
        fresh
    }

    /// `passed` is the time since the last turn. A lane that runs has one in every tick.
    pub fn begin_turn(&mut self, passed: Span) {
        self.listened += passed.min(timing::TICK);
    }

    /// How late a leader's next frame is, of any group or none.
    pub fn overdue(&self, peer: Endpoint) -> Span {
        self.listened - self.links.get(&peer).map_or(Span::ZERO, |link| link.due)
    }

    /// The busy peers whose promised frames are so late that they may be gone, until their groups have been taken over.
    pub fn broken_streams(&self) -> impl Iterator<Item = Endpoint> {
        let is_broken = |link: &Link| {
            link.is_promised
                && (timing::SWEEP..timing::SILENCE).contains(&(self.listened - link.due))
        };
        self.streams.iter().copied().filter(move |it| self.links.get(it).is_some_and(is_broken))
    }

    /// Whether what we sent to `peer` at that time, or its answer, may be among frames that were lost.
    pub fn has_lost_since(&self, peer: Endpoint, sent: Monotonic) -> bool {
        self.links.get(&peer).is_some_and(|link| link.lost_at > sent)
    }

    /// Whether `peer` has gone on speaking since we sent it something, and has named no more of our frames.
    pub fn is_deaf_since(&self, peer: Endpoint, sent: Monotonic, now: Monotonic) -> bool {
        let link = self.links.get(&peer).filter(|link| link.named_at <= sent);
        link.is_some_and(|link| link.heard_at - sent > self.patience() + self.lag(peer, now))
    }

    /// When the next turn must come, for the frames that were promised.
    pub fn turn_by(&self) -> Monotonic {
        if self.streams.is_empty() { Monotonic::MAX } else { self.streams_at }
    }

    #[inline]
    pub fn end_idle_streams(&mut self, now: Monotonic) {
        if now < self.streams_at {
            return;
        }
        self.streams_at = now + timing::SWEEP;
        for to in std::mem::take(&mut self.streams) {
            let link = self.links.get_mut(&to).expect("it was sent frames");
            if link.frame.is_empty() && now - link.sent_at >= timing::SWEEP {
                link.streak = 0;
                self.send(to, &Message::Alive);
            } else {
                self.streams.push(to);
            }
        }
    }

    /// This frame and all later ones leave after the present turn's inputs arrived.
    #[inline]
    pub fn next_sequence(&self) -> Sequence {
        self.sequence + 1
    }

    pub fn boot(&self) -> BootId {
        self.boot
    }

    pub fn boot_of(&self, peer: Endpoint) -> u64 {
        self.links.get(&peer).map_or(0, |link| link.boot)
    }

    pub fn knows_boot(&self, peer: Endpoint) -> bool {
        self.links.get(&peer).is_some_and(|link| link.boot != 0)
    }

    pub fn greet(&mut self, peer: Endpoint, now: Monotonic) {
        self.greet_with(peer, now, true);
    }

    pub fn greet_with(&mut self, peer: Endpoint, now: Monotonic, is_urgent: bool) {
        let link = self.links.entry(peer).or_default();
        if now >= link.greet_after {
            link.greet_after = now + timing::GREETING;
            let challenge = self.boot.wrapping_add(link.adoptions);
            self.send(peer, &Message::Hello { challenge, is_urgent });
        }
    }

    /// Returns whether this shows that the peer has restarted.
    pub fn welcomed(&mut self, peer: Endpoint, header: &Header, challenge: u64) -> bool {
        let link = self.links.entry(peer).or_default();
        if challenge != self.boot.wrapping_add(link.adoptions) || link.boot == header.from_boot {
            return false;
        }
        link.adoptions += 1;
        link.newest_sequence = header.sequence;
        link.fit_since = None;
        std::mem::replace(&mut link.boot, header.from_boot) != 0
    }

    /// For work that has waited on `peer` for a while. Returns whether it is presumed gone.
    ///
    /// Only an ignored ping counts. A live peer may sit on a question for long, and in a large
    /// cluster the two may have nothing else to say to each other.
    pub fn watch(&mut self, peer: Endpoint, now: Monotonic) -> bool {
        let patience = self.patience() + self.lag(peer, now) * 2;
        let link = self.links.entry(peer).or_default();
        if now - link.heard_at <= patience {
            return false;
        }
        // A ping from long ago tells of an old fault.
        let recent = link.pinged.filter(|&(_, last)| now - last < patience * 4);
        let first = recent.map_or(now, |(first, _)| first);
        if recent.is_none_or(|(_, last)| now - last > patience) {
            link.pinged = Some((first, now));
            self.send(peer, &Message::Ping);
        }
        now - first >= patience
    }

    /// For a peer that is presumed gone. A way round a cut is soon found, but we hear of that only
    /// when something that we send gets through. The peer may only be starved, and must not be buried.
    /// So the pings of all `nodes` together are no more than those of the largest ring that is promised.
    pub fn ping_again(&mut self, peer: Endpoint, now: Monotonic, nodes: usize) {
        let pinged = self.links.get_mut(&peer).and_then(|link| link.pinged.as_mut());
        if let Some((first, last)) = pinged
            && now - *first < timing::QUORUM
            && now - *last >= timing::TICK * nodes.div_ceil(RING_NODES) as i64
        {
            *last = now;
            self.send(peer, &Message::Ping);
        }
    }

    /// For a peer that has just won an election. If it was paused, its first answers were seconds
    /// late, and nothing may have come from it since. If it is really slow, that will soon show.
    pub fn forget_round_trips(&mut self, peer: Endpoint) {
        self.links.entry(peer).and_modify(|link| link.round_trips = RoundTrips::default());
    }

    pub fn hear_prompt(&mut self, from: Endpoint, groups: &[GroupId], now: Monotonic) {
        if let Some(link) = self.links.get_mut(&from) {
            link.round_trips.hear_prompt(groups, now);
        }
    }

    pub fn round_trips(&self, peer: Endpoint) -> Option<&RoundTrips> {
        self.links.get(&peer).map(|link| &link.round_trips)
    }

    /// How much longer a round trip to `peer` takes than the fixed timeouts allow for.
    pub fn lag(&self, peer: Endpoint, now: Monotonic) -> Span {
        self.lags.of(self.round_trips(peer), now)
    }

    /// What the peer's delay has lately been beyond its distance, and what it last said of itself, however long ago.
    pub fn lasting_queue(&self, peer: Endpoint, now: Monotonic) -> Option<(Span, HealthReport)> {
        let link = self.links.get(&peer)?;
        Some((link.round_trips.lasting(now) - link.trips.distance()?, link.trips.told))
    }

    /// How long a question, and then a ping, may go unanswered if there is no lag.
    pub fn patience(&self) -> Span {
        Span::from_nanos(self.silence.as_nanos() / 2)
    }

    pub fn heard_at(&self, peer: Endpoint) -> Monotonic {
        self.links.get(&peer).map_or(Monotonic::ZERO, |link| link.heard_at)
    }

    /// When it last showed that it hears us.
    pub fn named_at(&self, peer: Endpoint) -> Monotonic {
        self.links.get(&peer).map_or(Monotonic::ZERO, |link| link.named_at)
    }

    pub fn was_pinged(&self, peer: Endpoint) -> bool {
        self.links.get(&peer).is_some_and(|link| link.pinged.is_some())
    }

    /// What the peer says of itself, if it has spoken lately, and for how long it has been fit.
    pub fn fitness(&self, peer: Endpoint, now: Monotonic) -> (Fitness, Span) {
        match self.links.get(&peer).filter(|link| now - link.heard_at < timing::LEADER_STICKINESS) {
            Some(link) => (link.fitness, now - link.fit_since.unwrap_or(now)),
            None => (Fitness::Unfit, Span::ZERO),
        }
    }

    /// Of a peer that has spoken lately.
    pub fn trips(&self, peer: Endpoint, now: Monotonic) -> Option<&PeerLatency> {
        let link =
            self.links.get(&peer).filter(|link| now - link.heard_at < timing::LEADER_STICKINESS)?;
        Some(&link.trips)
    }

    /// However long ago it said so.
    #[inline]
    pub fn room_of(&self, peer: Endpoint) -> meridian_protocol::ports::Room {
        self.links.get(&peer).map(|link| link.trips.told.room).unwrap_or_default()
    }

    pub fn all_trips(&self) -> impl Iterator<Item = (Endpoint, &PeerLatency)> {
        self.links.iter().map(|(&peer, link)| (peer, &link.trips))
    }

    pub fn end_window(&mut self, is_far: impl Fn(NodeId) -> bool, own: HealthReport) {
        for (peer, link) in &mut self.links {
            link.trips.end_window(is_far(peer.node), own);
        }
    }

    /// Returns how many frames, and bytes, it sent.
    pub fn flush(
        &mut self,
        now: Monotonic,
        time: Time,
        fitness: Fitness,
        health_report: HealthReport,
        effects: &mut Vec<Effect>,
    ) -> (u64, u64) {
        self.filling.retain(|&to| {
            let link = self.links.get_mut(&to).expect("it has a frame");
            if link.frame.is_empty() {
                return false;
            } else if !std::mem::take(&mut link.must_leave) && link.is_paced(&self.lags, now) {
                link.streak = 0;
                return true;
            }
            let sending = std::mem::take(&mut link.sending);
            self.closed.push((to, std::mem::take(&mut link.frame), sending));
            false
        });
        let (mut frames, mut bytes) = (0, 0);
        let backlog_ms = (self.lags.own_backlog().as_micros() / 1_000) as u16;
        let prompt = self.lags.prompt_groups().map(Message::Prompt);
        for (to, mut frame, Sending { direct, hurries, ride }) in self.closed.drain(..) {
            self.sequence += 1;
            prompt.iter().for_each(|it| wire::put(&mut frame, it));
            let link = self.links.get_mut(&to).expect("it has a frame");
            let gap = now - std::mem::replace(&mut link.sent_at, now);
            if link.streak < STREAM_FRAMES {
                link.streak = if gap > timing::SWEEP { 0 } else { link.streak + u8::from(direct) };
                self.streams.extend((link.streak == STREAM_FRAMES).then_some(to));
            }
            link.ours.0 = link.ours.0.wrapping_add(1);
            let header = Header {
                from_boot: self.boot,
                sequence: self.sequence,
                heard: link.heard.1,
                knows_boot: link.boot == link.heard.0,
                time,
                fitness,
                health_report: link.trips.tell(health_report),
                echo: link.round_trips.echo(now),
                backlog_ms,
                promises_next_frame: link.streak == STREAM_FRAMES,
                count: link.ours.0,
                gaps: link.ours.1,
                nonce: link.nonces.own,
                echoed_nonce: link.nonces.heard,
            };
            borsh::to_writer(&mut frame[..Header::BYTES], &header).expect("room was reserved");
            frames += 1;
            bytes += frame.len() as u64;
            effects.push(Effect::Send { to, frame, direct, hurries, ride });
        }
        (frames, bytes)
    }
}

/// The header has no room for the receiver's boot, so the frame that it last heard stands for that.
#[test]
fn a_frame_counts_only_for_the_boot_that_its_sender_believes() {
    let (peer, now) = (Endpoint { node: 0, lane: 0 }, Monotonic::ZERO);
    let frame_of = |links: &mut Links| {
        let mut effects = Vec::new();
        links.send(peer, &Message::Alive);
        links.flush(now, Time::default(), Fitness::Fit, HealthReport::default(), &mut effects);
        let [Effect::Send { frame, .. }] = &effects[..] else { panic!("one frame was filled") };
        Header::split(frame).unwrap().0
    };
    let meet = |links: &mut Links, header: Header| {
        links.receive(peer, &header, now);
        links.welcomed(peer, &header, links.boot + links.links[&peer].adoptions);
    };
    let [mut sender, mut old, mut new] = [1, 2, 3].map(|it| Links::new(it << 50, timing::QUORUM));
    meet(&mut sender, frame_of(&mut old));
    meet(&mut old, frame_of(&mut sender));
    meet(&mut new, frame_of(&mut sender));
    let greeting = frame_of(&mut new);

    let for_old = frame_of(&mut sender);
    assert!(old.receive(peer, &for_old, now) && !new.receive(peer, &for_old, now));
    sender.receive(peer, &greeting, now);
    let in_doubt = frame_of(&mut sender);
    assert!(!old.receive(peer, &in_doubt, now) && !new.receive(peer, &in_doubt, now));
    meet(&mut sender, greeting);
    let for_new = frame_of(&mut sender);
    assert!(!old.receive(peer, &for_new, now) && new.receive(peer, &for_new, now));
}
