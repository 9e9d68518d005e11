//! How much slower than usual each peer is, so that timeouts stretch and fronts hold back.
//!
//! A fixed timeout takes a long queue for a loss, and then adds to the queue: questions are sent
//! again, leaders are searched for and attempts are aborted, all by the nodes that can least afford
//! it. So every frame tells of two queues, and no message is spent on either:
//!
//! - The *lag* is in the round trip, with every relay and inbox on it. A frame echoes the time of
//!   the last one that came the other way, as in TCP.
//! - The *backlog* is in the sender's logs. A leader with time to spare may have a follower with none.
//!   That is one group's, so the frame also names the sender's groups that commit promptly.
//!
//! Both are zero in a healthy cluster. A peer that has died tells of neither, so it is found out as
//! quickly as ever.

use std::collections::BTreeMap;

use meridian_model::{Endpoint, GroupId, NodeId};
use meridian_protocol::wire::{Echo, Header};
use meridian_protocol::{Turn, timing};
use meridian_time::{Monotonic, Span};

use super::Peers;

/// What a peer last told fades by a second in this many.
const FADING: i64 = 4;
/// By then nothing is left of it, and its last frame is no longer echoed.
const FORGOTTEN: Span = Span::from_nanos(timing::LAG_MAX.as_nanos() * FADING);
/// A longer round trip is taken for the echo of an earlier boot's frame.
const ROUND_TRIP_MS_MAX: i16 = 20_000;
/// In frames: how quickly one peer's round trip is believed to fall, and that of all to change.
const FALL: i64 = 4;
const SMOOTHING: i64 = 64;
/// A delay is remembered for about this long if it lasted. Were all the load let back at the moment
/// that a queue has drained, the next would be seconds long before anyone heard of it.
const LASTING: Span = Span::from_secs(2);
/// The most of a lag, or of a backlog, that is put down to distance. A distance that was first measured
/// in an overload has the queue in it.
const EXCUSED_MAX: Span = Span::from_millis(1_500);
/// Distance alone seldom makes a lag as long as this.
const BACKOFF_FROM: Span = Span::from_secs(1);
/// A group is prompt once its backlog has been no more than this for [`LASTING`].
const PROMPT: Span = Span::from_nanos(timing::DELAY_BEARABLE.as_nanos() / 2);
/// The most that a frame names.
const PROMPT_GROUPS_MAX: usize = 256;

/// What one peer's frames have told.
#[derive(Default)]
pub struct RoundTrips {
    /// When the last came, and how far its time was then ahead of ours.
    heard: Option<(Monotonic, u16)>,
    round_trip: Span,
    backlog: Span,
    /// The two together, averaged over time.
    lasting: Span,
    /// The groups that its last backlog did not concern, and when it named them.
    prompt: (Vec<GroupId>, Monotonic),
    /// When it last had more than a slight lag.
    pub slow_at: Option<Monotonic>,
}

impl RoundTrips {
    pub fn echo(&self, now: Monotonic) -> Echo {
        let (sent, heard) = (millis(now), self.heard.filter(|&(at, _)| now - at < FORGOTTEN));
        Echo { sent, yours: heard.map_or(Echo::NONE, |(_, ahead)| sent.wrapping_add(ahead)) }
    }

    /// Returns the round trip that it shows, if any.
    fn hear(&mut self, echo: Echo, now: Monotonic) -> Option<Span> {
        self.lasting = self.lasting(now);
        self.round_trip = self.faded(self.round_trip, now);
        self.heard = Some((now, echo.sent.wrapping_sub(millis(now))));
        // Rounding can put it a little below zero.
        let sample = millis(now).wrapping_sub(echo.yours) as i16;
        if echo.yours == Echo::NONE || !(-2..=ROUND_TRIP_MS_MAX).contains(&sample) {
            return None;
        }
        let sample = Span::from_millis(sample.into()).clamp(Span::ZERO, timing::LAG_MAX);
        self.round_trip = sample.max(towards(self.round_trip, sample, FALL));
        Some(sample)
    }

    pub fn hear_prompt(&mut self, groups: &[GroupId], now: Monotonic) {
        groups.clone_into(&mut self.prompt.0);
        self.prompt.1 = now;
    }

    /// The list comes at the end of each frame. It stays for as long as the backlog is remembered.
    fn forget_stale_prompt(&mut self, now: Monotonic) {
        let is_stale = match self.backlog > PROMPT {
            true => now - self.prompt.1 > timing::SILENCE,
            false => self.lasting < PROMPT,
        };
        if is_stale {
            self.prompt.0.clear();
        }
    }

    pub fn lasting(&self, now: Monotonic) -> Span {
        let since = self.heard.map_or(LASTING, |(at, _)| now - at).min(LASTING);
        let change = self.faded(self.round_trip + self.backlog, now) - self.lasting;
        self.lasting + Span::from_nanos(change.as_micros() * since.as_nanos() / LASTING.as_micros())
    }

    fn faded(&self, span: Span, now: Monotonic) -> Span {
        let lost = self.heard.map_or(0, |(at, _)| (now - at).as_nanos() / FADING);
        (span - Span::from_nanos(lost)).max(Span::ZERO)
    }
}

/// The lane's view of all its peers, and of itself.
pub struct Lags {
    /// A round trip or a commit that takes no longer than this counts for nothing.
    healthy: Span,
    /// It stands in for peers that are seldom heard, and shows the lane's own slowness.
    usual_round_trip: Span,
    /// The newest round trips of the last two nodes that showed one, and when.
    newest: [Option<(NodeId, Span, Monotonic)>; 2],
    own_backlog: Span,
    /// When each group that has lately had a backlog will be [prompt](PROMPT), and the lane's others.
    prompt_from: BTreeMap<GroupId, Monotonic>,
    prompt: Vec<GroupId>,
    /// After this nobody's delay is unbearable, unless there is news.
    laggard_until: Monotonic,
}

impl Lags {
    pub fn new(healthy: Span) -> Self {
        Self {
            healthy,
            usual_round_trip: Span::ZERO,
            newest: [None; 2],
            own_backlog: Span::ZERO,
            prompt_from: BTreeMap::new(),
            prompt: vec![],
            laggard_until: Monotonic::ZERO,
        }
    }

    /// Returns the round trip that the frame shows, if any.
    pub fn hear(
        &mut self,
        from: NodeId,
        round_trips: &mut RoundTrips,
        header: &Header,
        now: Monotonic,
    ) -> Option<Span> {
        let sample = round_trips.hear(header.echo, now);
        if let Some(sample) = sample {
            self.add_to_usual(from, sample, now);
        }
        if self.excess(round_trips.round_trip) > timing::YOUNG {
            round_trips.slow_at = Some(now);
        }
        round_trips.backlog = Span::from_millis(header.backlog_ms.into()).min(timing::LAG_MAX);
        round_trips.forget_stale_prompt(now);
        self.note(round_trips.round_trip + round_trips.backlog, now);
        sample
    }

    /// In a small cluster one starved node sends half of the frames. It must not make all seem slow,
    /// so a round trip counts only as far as another node's bears it out.
    #[inline]
    fn add_to_usual(&mut self, from: NodeId, sample: Span, now: Monotonic) {
        if self.newest[0].is_some_and(|it| it.0 != from) {
            self.newest.swap(0, 1);
        }
        self.newest[0] = Some((from, sample, now));
        let other = self.newest[1].filter(|it| now - it.2 < timing::LAG_MAX);
        let sample = other.map_or(sample, |it| sample.min(it.1 * 2 + timing::DELAY_BEARABLE));
        self.usual_round_trip = towards(self.usual_round_trip, sample, SMOOTHING);
    }

    /// Each group that the lane leads comes with the age of its oldest entry that is not yet committed.
    pub fn set_own_backlogs(&mut self, led: impl Iterator<Item = (GroupId, Span)>, now: Monotonic) {
        self.own_backlog = Span::ZERO;
        self.prompt.clear();
        self.prompt_from.retain(|_, from| now < *from);
        for (group, age) in led {
            let backlog = self.excess(age).min(timing::LAG_MAX);
            self.own_backlog = self.own_backlog.max(backlog);
            if backlog > PROMPT {
                self.prompt_from.insert(group, now + LASTING);
            } else if !self.prompt_from.contains_key(&group) {
                self.prompt.push(group);
            }
        }
        self.prompt.truncate(PROMPT_GROUPS_MAX);
        self.note(self.own_backlog, now);
    }

    /// What its frames are to say beside the backlog, if anything.
    #[inline]
    pub fn prompt_groups(&self) -> Option<Vec<GroupId>> {
        (self.own_backlog > PROMPT && !self.prompt.is_empty()).then(|| self.prompt.clone())
    }

    pub fn own_backlog(&self) -> Span {
        self.own_backlog
    }

    /// The lag to peers in general.
    pub fn usual(&self) -> Span {
        self.excess(self.usual_round_trip)
    }

    /// How much longer to wait before a question is repeated to many peers. If all are this slow, the
    /// questions and their answers may be the queue.
    pub fn backoff(&self) -> Span {
        (self.usual() - BACKOFF_FROM).max(Span::ZERO) * 3
    }

    #[inline]
    pub fn any_unbearable(&self, now: Monotonic) -> bool {
        now < self.laggard_until
    }

    fn note(&mut self, delay: Span, now: Monotonic) {
        if delay > timing::DELAY_BEARABLE {
            self.laggard_until = now + FORGOTTEN;
        }
    }

    /// A peer may not have been heard since everything became slow.
    pub fn of(&self, round_trips: Option<&RoundTrips>, now: Monotonic) -> Span {
        let own = round_trips
            .map_or(Span::ZERO, |round_trips| round_trips.faded(round_trips.round_trip, now));
        self.excess(own.max(self.usual_round_trip))
    }

    /// What one peer's own round trip has beyond a healthy one at that distance.
    pub fn queue(&self, round_trips: &RoundTrips, distance: Span, now: Monotonic) -> Span {
        round_trips.faded(round_trips.round_trip, now) - distance.max(self.healthy)
    }

    fn excess(&self, took: Span) -> Span {
        (took - self.healthy).max(Span::ZERO)
    }
}

impl Peers {
    /// Whether a leader's delay is unbearable by a fault of its own: not by ours, or by its distance.
    #[inline]
    pub fn is_laggard(
        &self,
        turn: &Turn,
        (leader, group): (Endpoint, GroupId),
        own_disk_wait: Span,
    ) -> bool {
        if !self.links.lags.any_unbearable(turn.now) {
            return false;
        }
        let ours = self.delay_at(turn, turn.config.me).max(own_disk_wait);
        let distance = self.links.trips(leader, turn.now).and_then(|it| it.distance());
        let bearable = timing::DELAY_BEARABLE.max(distance.unwrap_or(Span::ZERO) * 2);
        let (lag, backlog, lasting) = self.delays_of(turn, leader, group);
        (lag + backlog).max(lasting) - ours > bearable
    }

    /// Whether frames between us and `peer` queue up, at either end, or it owes us an answer to a ping.
    /// It is then spared the messages that only save a little time.
    pub fn is_backed_up(&self, turn: &Turn, peer: Endpoint) -> bool {
        let distance = self.links.trips(peer, turn.now).and_then(|it| it.distance());
        let distance = distance.unwrap_or(self.health.nearest_region);
        self.links.was_pinged(peer)
            || self.links.lag(peer, turn.now) > self.links.lags.excess(distance * 2)
    }

    /// What is left of a leader's delay without the part that no refusal would shorten. That is the trip to
    /// it and the trip of its commit to another region.
    pub fn delay_beyond_distance(&self, turn: &Turn, leader: Endpoint, group: GroupId) -> Span {
        let to_leader = self.links.trips(leader, turn.now).and_then(|it| it.distance());
        let distance = to_leader.unwrap_or(Span::ZERO).max(self.health.nearest_region);
        let trip = self.links.lags.excess(distance).min(EXCUSED_MAX);
        let (lag, backlog, lasting) = self.delays_of(turn, leader, group);
        (beyond(lag, trip) + beyond(backlog, trip)).max(lasting - trip * 2)
    }

    /// A transfer that has been undecided for longer waits for a group that has stopped.
    /// An overloaded one is quicker than this, and its callers must stay in their windows.
    pub fn stuck_after(&self) -> Span {
        timing::DELAY_HOPELESS + self.links.lags.usual() * 2
    }

    /// How much longer than usual a leader takes to answer what it must first commit.
    pub fn delay_at(&self, turn: &Turn, leader: Endpoint) -> Span {
        let (lag, backlog, lasting) = self.delays_at(turn, leader);
        (lag + backlog).max(lasting)
    }

    /// As [`Self::delays_at`], without the backlog of the lane's other groups.
    fn delays_of(&self, turn: &Turn, leader: Endpoint, group: GroupId) -> (Span, Span, Span) {
        let is_prompt = match self.links.round_trips(leader) {
            _ if leader == turn.config.me => {
                self.links.lags.own_backlog > PROMPT && self.links.lags.prompt.contains(&group)
            }
            told => told.is_some_and(|it| it.prompt.0.contains(&group)),
        };
        let all = self.delays_at(turn, leader);
        if is_prompt { (all.0, Span::ZERO, Span::ZERO) } else { all }
    }

    /// Its lag, its backlog, and what the two have lately been together.
    fn delays_at(&self, turn: &Turn, leader: Endpoint) -> (Span, Span, Span) {
        let lags = &self.links.lags;
        if leader == turn.config.me {
            return (lags.usual(), lags.own_backlog, Span::ZERO);
        }
        let round_trips = self.links.round_trips(leader);
        let backlog = round_trips
            .map_or(Span::ZERO, |round_trips| round_trips.faded(round_trips.backlog, turn.now));
        let lasting = round_trips.map_or(Span::ZERO, |round_trips| round_trips.lasting(turn.now));
        (lags.of(round_trips, turn.now), backlog, lags.excess(lasting))
    }
}

/// No delay is told as more than [`timing::LAG_MAX`], so what is not excused is stretched to end there too.
/// Otherwise a queue of any length would look bearable from far enough.
fn beyond(delay: Span, excused: Span) -> Span {
    let (rest, room) = ((delay - excused).max(Span::ZERO), timing::LAG_MAX - excused);
    Span::from_nanos(rest.as_nanos() * timing::LAG_MAX.as_micros() / room.as_micros())
}

/// Of a lane's own time. They wrap, and only differences mean anything.
fn millis(now: Monotonic) -> u16 {
    (now.as_nanos() / 1_000_000) as u16
}

fn towards(old: Span, new: Span, steps: i64) -> Span {
    old + Span::from_nanos((new - old).as_nanos() / steps)
}

#[test]
fn the_round_trip_leaves_out_the_time_between_a_frame_and_the_next_one_back() {
    let at = |ms| Monotonic::ZERO + Span::from_millis(ms);
    let (mut ours, mut theirs) = (RoundTrips::default(), RoundTrips::default());
    // Our time wraps on the way, and theirs is nothing like it.
    assert_eq!(theirs.hear(ours.echo(at(65_000)), at(700)), None);
    let sample = ours.hear(theirs.echo(at(2_700)), at(65_000 + 300 + 2_000 + 100));
    assert_eq!(sample, Some(Span::from_millis(400)));
    let lags = Lags::new(Span::from_millis(100));
    assert_eq!(lags.of(Some(&ours), at(67_800)), Span::from_millis(200));
    assert_eq!(lags.of(Some(&ours), at(70_000)), Span::ZERO);
}
