//! The clock of one machine: it polls its region's masters, agrees on an interval, and notices its own faults.
//!
//! A master's clock never goes back, and two [strong quorums](Quorums::strong) share an honest master. So what
//! one such quorum says has passed is never above what a later one says is the latest, whatever the sources do.
//! Smaller quorums may share none. They go by the masters' covers instead, which hold while the sources step within
//! 5 s of each other. The masters also tell how far other regions' clocks have come (`far`).
//!
//! The driver's duties:
//! 1. Call [`Client::poll_transmit`] with a fresh counter reading until it gives `None`, sending
//!    each datagram *after* the reading that it was made with.
//! 2. Pass each datagram to [`Client::receive`], with a time no earlier than its arrival.
//! 3. Do step 1 again after any other call, and when [`Client::next_deadline`] comes.
//!
//! Known gap: a counter that breaks is trusted until the next round of answers, and for as long as
//! it stands still. The ledger's second clock covers that.

mod agreed;
mod diagnostics;
mod far;
mod source;

use meridian_time::{ClockRefusal, Interval, Monotonic, Span};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::agreement::{Agreement, SOURCES_MAX, agree, agreed_by, agreed_offset};
use crate::estimate::{gap, is_narrow};
use crate::master::UNSEEN_MAX;
use crate::message::Asker;
use crate::ntp::{Dropped, Key, Reject};
use crate::planted::{Mistake, Planted};
use crate::recent::{APART_MAX, Recent};
use crate::{Drift, Estimate, Quorums};
pub use agreed::{Agreed, Reading};
pub use diagnostics::{Diagnostics, Doubt, SourceDiagnostics};
use source::Source;

/// Nothing rests on a sample for longer than this after it was asked for.
pub const SAMPLE_LIFE: Span = Span::from_secs(10);
/// With a longer period, samples would die between rounds.
pub const POLL_MAX: Span = Span::from_secs(2);

/// A strong quorum leaves out this much of the covers at each end, which is all of them under honest
/// sources. A smaller quorum adds as much, so the two still overlap.
const COVER_SPARED: Span = Span::from_millis(3);
/// An agreement is fresh for a window and this long.
const FRESH: Span = Span::from_millis(300);
/// A master counts as a liar for so many polls after its last lie, and another may then take its place.
const LIAR_POLLS: i64 = 8;
/// With a shorter period, too few samples would be young enough for order to rest on a shared master.
const SHARING_POLL_MIN: Span = Span::from_millis(50);

/// The first gap between rounds while the clock refuses. It doubles up to the poll period, so a
/// fleet that cannot synchronise asks little more of its masters than a healthy one.
const RETRY_MIN: Span = Span::from_millis(10);
/// However often a clock is hurried, it asks no source again sooner than this.
const HURRY_GAP: Span = Span::from_millis(2);
/// A long poll period has a window of fewer polls, since old samples are too wide to help.
const WINDOW_WANTED: Span = Span::from_secs(4);
/// An answer bears the clock out if it allows the time to be only so much later. A restore loses more.
const CHECK_SLACK: Span = Span::from_millis(60);
/// A quicker one leaves most of the error bound to age on.
const SLOW_ROUND_TRIP: Span = Span::from_millis(4);

const NEVER: Monotonic = Monotonic::from_nanos(i64::MIN);

#[derive(Clone, Debug, Default)]
pub struct SourceOptions {
    /// For diagnostics only.
    pub name: String,
    pub key: Option<Key>,
}

#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// All the masters of its region. Datagrams name one by its place in this list.
    pub sources: Vec<SourceOptions>,
    /// How many of them may lie. The clock stays narrow whatever they say if there are `2 * liars + 1`.
    pub liars: usize,
    /// Whether clocks that ask other masters answer for the same ledger.
    pub has_far_regions: bool,
    /// A node's. It then tells the masters its readings, which show one whose counter has stood still.
    pub machine: Option<u32>,
    /// The mean time between rounds of requests.
    pub poll: Span,
    /// For how many poll periods a sample is kept.
    pub window_polls: usize,
    /// Each gap between rounds is off by up to this much either way, which breaks up herds.
    pub jitter_percent: u8,
    /// Must differ at every start, or an answer from an earlier life could be replayed.
    pub seed: u64,
}

impl ClientOptions {
    pub fn new(sources: Vec<SourceOptions>, liars: usize, poll: Span, seed: u64) -> Self {
        let window_polls = (WINDOW_WANTED.as_nanos() / poll.as_nanos().max(1)).clamp(2, 8) as usize;
        Self {
            sources,
            liars,
            has_far_regions: false,
            machine: None,
            poll,
            window_polls,
            jitter_percent: 25,
            seed,
        }
    }

    /// How long a sample is used.
    pub fn window(&self) -> Span {
        self.poll * self.window_polls as i64
    }

    fn longest_round(&self) -> Span {
        self.poll.ppm(1_000_000 + 10_000 * i64::from(self.jitter_percent))
    }

    /// Says what is wrong with options on which [`Client::new`] would panic.
    pub fn validate(&self) -> Result<(), String> {
        let (sources, liars) = (self.sources.len(), self.liars);
        if sources <= liars || sources > SOURCES_MAX {
            let least = liars + 1;
            return Err(format!(
                "a clock that allows {liars} liars needs {least} to {SOURCES_MAX} sources, not {sources}"
            ));
        }
        if self.poll <= Span::ZERO || self.window_polls == 0 || self.jitter_percent >= 100 {
            return Err("the poll period and window must be positive, the jitter under 100%".into());
        }
        if self.poll > POLL_MAX {
            return Err(format!("the poll period must be at most {POLL_MAX}"));
        }
        Ok(())
    }
}

#[derive(Debug)]
pub struct Client {
    /// Its `sources` have moved into the field below.
    options: ClientOptions,
    sources: Vec<Source>,
    rng: SmallRng,
    agreed: Option<Agreed>,
    /// With far regions, its own agreements. They keep order even if all masters turn to one small lie.
    recent: Recent,
    checked_at: Monotonic,
    /// The highest counter reading seen since the last resync.
    counter: Monotonic,
    /// Sources from this place on are yet to be asked in the current round.
    next_source: usize,
    last_round: Monotonic,
    next_round: Monotonic,
    retry: Span,
    resyncs: u64,
    dropped: Dropped,
    pub planted: Planted,
}

impl Client {
    pub fn new(mut options: ClientOptions, now: Monotonic) -> Self {
        assert_eq!(options.validate(), Ok(()));
        let sources: Vec<_> = options.sources.drain(..).map(Source::new).collect();
        Self {
            rng: SmallRng::seed_from_u64(options.seed),
            agreed: None,
            recent: Recent::default(),
            checked_at: NEVER,
            counter: now,
            next_source: sources.len(),
            last_round: now,
            next_round: now,
            retry: RETRY_MIN.min(options.poll),
            resyncs: 0,
            dropped: Dropped::default(),
            planted: Planted::default(),
            sources,
            options,
        }
    }

    /// Asks other masters from now on. What the old ones agreed on is kept until the new ones agree.
    pub fn change_sources(&mut self, mut options: ClientOptions, now: Monotonic) {
        assert_eq!(options.validate(), Ok(()));
        self.observe(now);
        self.sources = options.sources.drain(..).map(Source::new).collect();
        (self.options, self.next_source, self.next_round) = (options, self.sources.len(), now);
    }

    pub fn read(&self, now: Monotonic) -> Result<Reading, ClockRefusal> {
        self.agreed.ok_or(ClockRefusal::Unsynchronised)?.read(now)
    }

    /// An interval around the time of the masters' sources. Each master's own offset is taken from its own answer,
    /// since liars may keep the masters' time and still misstate their sources.
    pub fn source_time(&self, now: Monotonic) -> Result<Interval, ClockRefusal> {
        self.read(now)?;
        let heard = Vec::from_iter(self.sources.iter().filter_map(|it| it.source_time(now)));
        let interval = agreed_by(self.options.liars.max(heard.len() / 2) + 1, &heard);
        let interval = interval.ok_or(ClockRefusal::Unsynchronised)?;
        Estimate { at: now, interval, drift: Drift::UNDER_MASTERS }.read(now)
    }

    /// The newest agreement, however wide or old.
    pub fn agreed(&self) -> Option<Agreed> {
        self.agreed
    }

    /// Masters that were asked at this reading of the counter or later, one of them honest, have shown that
    /// the clock is not behind. So a restore from a snapshot before then has had its effect on the time.
    pub fn checked_at(&self) -> Monotonic {
        self.checked_at
    }

    pub fn next_deadline(&self) -> Monotonic {
        if self.next_source < self.sources.len() {
            return self.counter;
        }
        let hurried = self.sources.iter().filter_map(|source| source.hurried_at(HURRY_GAP));
        hurried.fold(self.next_round, Ord::min)
    }

    /// The next request that is due, and the place of the source to send it to.
    pub fn poll_transmit(&mut self, now: Monotonic) -> Option<(usize, Vec<u8>)> {
        self.observe(now);
        if self.next_source == self.sources.len() && now >= self.next_round {
            self.begin_round(now);
        }
        let place = if self.next_source < self.sources.len() {
            self.next_source += 1;
            self.next_source - 1
        } else {
            let is_due = |it: &Source| it.hurried_at(HURRY_GAP).is_some_and(|at| at <= now);
            self.sources.iter().position(is_due)?
        };
        let used_for = self.options.window() * 2 + FRESH;
        let asker = self.options.machine.zip(self.agreed).map(|(machine, it)| Asker {
            machine,
            clock: it.estimate.project(now),
            is_serving: it.read(now).is_ok(),
        });
        Some((place, self.sources[place].request(self.rng.random(), used_for, asker, now)))
    }

    /// Takes a datagram that had arrived by `received`. `from` is `None` for an address that is no
    /// source's. One that is dropped is counted, and moves no interval.
    pub fn receive(
        &mut self,
        from: Option<usize>,
        datagram: &[u8],
        received: Monotonic,
        now: Monotonic,
    ) {
        self.observe(now);
        let taken = match from.and_then(|place| self.sources.get_mut(place)) {
            Some(source) => source.take(datagram, received.min(now), self.options.window_polls),
            None => Err(Reject::Unsolicited),
        };
        match taken {
            Ok(()) => {
                self.agree(now);
                self.note_check(now);
            }
            Err(reject) => self.dropped.count(reject),
        }
    }

    /// Asks each source once more, as soon as it has answered its last request, so that
    /// [`Self::checked_at`] soon passes the present. The rounds go on as they would have.
    pub fn hurry(&mut self, now: Monotonic) {
        self.sources.iter_mut().for_each(|it| it.wanted_from = Some(now + Span::NANOSECOND));
    }

    /// For a clock whose own counter is known to be at fault, as when two machines that serve
    /// contradict it. It refuses until its masters answer again.
    pub fn resync(&mut self, now: Monotonic) {
        self.resyncs += 1;
        self.recent = Recent::default();
        (self.agreed, self.checked_at, self.counter) = (None, NEVER, now);
        self.sources.iter_mut().for_each(Source::forget);
        self.next_source = self.sources.len();
        self.last_round = self.last_round.min(now);
        self.next_round = self.last_round + self.retry;
    }

    fn observe(&mut self, now: Monotonic) {
        if now < self.counter {
            self.resync(now);
        }
        self.counter = now;
    }

    /// An agreement expires with its oldest sample. So while no answers come, it is made anew of ever younger ones.
    fn outlast_silence(&mut self, now: Monotonic) {
        let Some(last) = self.agreed.filter(|it| it.estimate.at <= self.last_round) else { return };
        self.agree(now);
        self.agreed.iter_mut().for_each(|it| it.stale_from = it.stale_from.min(last.stale_from));
    }

    fn begin_round(&mut self, now: Monotonic) {
        self.outlast_silence(now);
        let poll = self.options.poll;
        let period = if self.read(now).is_ok() {
            self.retry = RETRY_MIN.min(poll);
            poll
        } else {
            let period = self.retry;
            self.retry = (period * 2).min(poll);
            period
        };
        let jitter = period.as_nanos() / 100 * i64::from(self.options.jitter_percent);
        self.next_round = now + period + Span::from_nanos(self.rng.random_range(-jitter..=jitter));
        (self.last_round, self.next_source) = (now, 0);
    }

    fn quorums(&self) -> Quorums {
        self.planted.quorums(self.sources.len(), self.options.liars)
    }

    fn agree(&mut self, now: Monotonic) {
        let (since, round) = (now - self.options.window(), self.options.longest_round());
        self.sources.iter_mut().for_each(|it| it.expire(since, since + round));
        let heard = self.heard_since(NEVER, now);
        let intervals: Vec<_> = heard.iter().map(|it| it[0]).collect();
        let agreement = agree(&intervals, self.quorums().time - 1);
        #[cfg(feature = "sabotage")]
        let agreement = match self.planted.is(Mistake::NoLiarFilter) {
            true => crate::agreement::most_overlap(&intervals),
            false => agreement,
        };
        let expected = self.agreed.map(|it| it.estimate.project(now));
        match agreement {
            // The last agreement was sound, and stays so as it ages.
            Agreement::TooFew => {}
            Agreement::Within(interval) if expected.and_then(|it| gap(it, interval)).is_none() => {
                self.adopt(interval, now);
            }
            // Two sound intervals would both hold true time, so an assumption has failed.
            Agreement::Within(_) | Agreement::Impossible => {
                let recent = std::mem::take(&mut self.recent);
                self.resync(now);
                self.recent = recent;
            }
        }
    }

    fn heard_since(&self, asked: Monotonic, now: Monotonic) -> Vec<[Interval; 3]> {
        self.sources.iter().filter_map(|it| it.intervals(asked, now)).collect()
    }

    fn first_asked(&self, since: Monotonic) -> Monotonic {
        self.sources.iter().filter_map(|it| it.first_asked(since)).min().unwrap_or(NEVER)
    }

    /// The cover, and from when it rests on samples that are too old for order. It goes by young ones if it can.
    fn freshest_cover(&self, interval: Interval, now: Monotonic) -> (Interval, Monotonic) {
        let cover = self.cover(interval, &self.heard_since(NEVER, now));
        let life = self.shared_life().filter(|_| !self.planted.is(Mistake::OldSamples));
        let Some(life) = life else { return (cover, Monotonic::MAX) };
        let since = now - life.ppm(500_000);
        let young = Some(self.heard_since(since, now)).filter(|it| it.len() >= self.quorums().time);
        // Slow answers should cost no more than none.
        match young.map(|it| self.cover(interval, &it)) {
            Some(young) if young.width() <= cover.width() + UNSEEN_MAX * 2 => {
                (young, self.first_asked(since) + life)
            }
            _ => (cover, self.first_asked(NEVER) + life),
        }
    }

    fn adopt(&mut self, mut interval: Interval, now: Monotonic) {
        let (cover, outlived) = self.freshest_cover(interval, now);
        let mut expires = self.first_asked(NEVER) + SAMPLE_LIFE;
        let earlier = self.recent.around(interval, NEVER, now);
        if self.read(now).is_err() && earlier.width() > interval.width() + UNSEEN_MAX {
            // The counter may have jumped. If it is the masters, messages between the nodes show so large a jump.
            self.recent = Recent::default();
        }
        if let Some((last, reading)) = self.agreed.zip(self.read(now).ok())
            && self.is_only_slower(reading.interval, interval)
        {
            // Very slow answers give a wider cover than the last one has once it is stale.
            let is_too_slow = cover.width() > reading.interval.width() + UNSEEN_MAX * 2;
            if now + self.options.poll * 2 < last.stale_from || is_too_slow {
                return;
            }
            (interval, expires) = (reading.interval, expires.min(last.expires));
        }
        let fresh = self.options.window() + FRESH;
        if self.has_far_regions() && self.needs_covers() && is_narrow(interval) {
            // The masters' covers allow for drift already. To allow for ours too would add 1.4 ms.
            self.recent.add_with(Drift::NONE, interval, now);
        }
        let mut cover = self.recent.around(cover.hull(interval), now - APART_MAX - fresh, now);
        let far = self.agree_on_far_regions(interval, &mut cover, now);
        let stale_from = outlived.min(now + fresh);
        let heard = self.sources.iter().filter(|it| it.first_asked(NEVER).is_some());
        let offsets = heard.filter_map(|it| Some(it.last_time()?.offset));
        self.agreed = Some(Agreed {
            estimate: Estimate { at: now, interval, drift: Drift::UNDER_MASTERS },
            offset: agreed_offset(offsets, self.options.liars),
            reach: (interval.earliest - cover.earliest, cover.latest - interval.latest),
            stale_from,
            expires,
            far,
        });
    }

    /// One master's word is enough, since our file may be as old as that of the master on our machine.
    /// Those that know of no other region outvote it if it lies.
    fn has_far_regions(&self) -> bool {
        self.options.has_far_regions || self.sources.iter().any(Source::tells_of_far_regions)
    }

    /// Two quorums share an honest master only if the same masters count as liars for both. So order rests on a
    /// sample only for this long after it was asked for. It leaves out the time in which a later reading could
    /// still be lower. `None` if order rests on the covers, or nobody lies. `models/turns.pml` has the rule.
    fn shared_life(&self) -> Option<Span> {
        let is_shared = self.options.liars > 0 && !self.always_covers();
        is_shared.then(|| self.options.poll * LIAR_POLLS - UNSEEN_MAX * 2)
    }

    fn always_covers(&self) -> bool {
        self.has_far_regions() || self.options.liars > 0 && self.options.poll < SHARING_POLL_MIN
    }

    /// Not if every quorum is a strong one.
    fn needs_covers(&self) -> bool {
        let Quorums { time, strong, .. } = self.quorums();
        (time < strong || self.always_covers()) && !self.planted.is(Mistake::NoCover)
    }

    fn cover(&self, interval: Interval, heard: &[[Interval; 3]]) -> Interval {
        let Quorums { time, strong, .. } = self.quorums();
        let by = |quorum, kind: fn([Interval; 3]) -> Interval| {
            agreed_by(quorum, &Vec::from_iter(heard.iter().map(|&it| kind(it).hull(it[0]))))
        };
        if !self.needs_covers() {
            return by(time, |[_, across_offsets, _]| across_offsets).unwrap_or(interval);
        }
        let covered = by(time, |[.., cover]| cover).unwrap_or(interval);
        if self.has_far_regions() {
            return covered;
        }
        // Among three masters a strong quorum shares an honest one with any other quorum, so neither needs a margin.
        let (covered, strongly) = if strong + time > self.sources.len() + self.options.liars {
            (covered, by(strong, |[_, across_offsets, _]| across_offsets))
        } else {
            let spared = |[_, across_offsets, cover]: [Interval; 3]| {
                cover.widened(COVER_SPARED * -1).hull(across_offsets)
            };
            (covered.widened(COVER_SPARED), by(strong, spared))
        };
        strongly.filter(|_| !self.always_covers()).map_or(covered, |it| Interval {
            earliest: it.earliest.max(covered.earliest),
            latest: it.latest.min(covered.latest),
        })
    }

    /// Whether slow paths have made an agreement wider than the last, which still serves. Such
    /// answers should cost no more than none. Masters that state a wider bound are believed at once.
    fn is_only_slower(&self, last: Interval, agreed: Interval) -> bool {
        let quick = Some(last.width().max(SLOW_ROUND_TRIP));
        let is_quick = |it: &&Source| it.first_asked(NEVER).is_some() && it.round_trip <= quick;
        agreed.width() > last.width()
            && self.sources.iter().filter(is_quick).count() < self.quorums().time
    }

    /// An agreement may rest on old samples, so this goes by when each source was asked.
    fn note_check(&mut self, now: Monotonic) {
        let Some(agreed) = self.agreed else { return };
        let latest = agreed.estimate.project(now).latest + CHECK_SLACK;
        let mut asked = [NEVER; SOURCES_MAX];
        for (at, source) in asked.iter_mut().zip(&self.sources) {
            *at = source.bore_out(latest, now).unwrap_or(NEVER);
        }
        asked.sort_unstable();
        self.checked_at = asked[SOURCES_MAX - 1 - self.options.liars];
    }
}
