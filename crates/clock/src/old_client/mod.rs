//! The clock of one machine: it polls masters, agrees on an interval, and notices its own faults.
//!
//! Invariant: while the counter keeps within the drift limit, and at most `liars` sources have a lie
//! in their window, every reading holds true time.
//!
//! The driver's duties:
//! 1. Call [`Client::poll_transmit`] with a fresh counter reading until it gives `None`, sending
//!    each datagram *after* the reading that it was made with.
//! 2. Pass each datagram to [`Client::receive`], with a time no earlier than its arrival.
//! 3. Do step 1 again after any other call, and when [`Client::next_deadline`] comes.
//!
//! A step of all sources together cannot be outvoted, and can look like a jump of the counter. So
//! the clock remembers its line, and when an agreement leaves that line it can pause
//! until every other clock that hears its masters has left it too. It also begins a new [`Run`],
//! which the ledger serves only once other machines bear it out. A step that is too small to leave
//! the line is left to the [`cover`].
//!
//! Why a node that hears `liars + 1` masters after a step leaves the old line:
//! 1. One of them is honest, and its answer leaves that line. All samples that were asked for before
//!    then are dropped once they are two polls old, so the agreement is soon of later ones alone.
//! 2. That agreement holds true time, as does the honest answer, so the two overlap.
//! 3. The last agreement is never kept against an answer that has left the line and overlaps the new one.
//! 4. If step 1 leaves too few samples to agree on, as it does when all are slow, the clock refuses.
//!
//! A master may step late, and go silent just before. So until the pause would be over, one that
//! misses a round counts for nothing until it answers again.
//!
//! Known gap: a counter that breaks is trusted until the next round of answers, and for as long as
//! it stands still. The ledger's second clock covers that.

mod cover;
mod diagnostics;
mod kiss;
mod leap_second;
mod line_id;
mod locked;
mod runs;
mod source;
mod together;

use meridian_time::{
    ClockRefusal, ERROR_BOUND_MAX, Interval, LineId, Monotonic, Run, STEP_MAX, Span, Timestamp,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::agreement::{Agreement, SOURCES_MAX, agree};
use crate::estimate::{gap, overlap};
use crate::ntp::{Datagram, Dropped, Key, Reject};
use crate::old_master::HOLDOVER_AFTER;
use crate::{Drift, Estimate};
use cover::Cover;
pub use diagnostics::{Diagnostics, Doubt, SourceDiagnostics};
use runs::Runs;
use source::Source;

/// The first gap between rounds while the clock refuses. It doubles up to the poll period, so a
/// fleet that cannot synchronise asks little more of its masters than a healthy one.
const RETRY_MIN: Span = Span::from_millis(10);

/// However often a clock is hurried, it asks no source again sooner than this.
const HURRY_GAP: Span = Span::from_millis(2);

/// By then another clock has had three rounds, however they were jittered, and may have lost two.
const STEP_PAUSE_POLLS: i64 = 4;
/// Asking more often does not bring the steps of two regions' sources closer together.
const STEP_PAUSE_MIN: Span = Span::from_millis(400);

/// For so long after a step forward, the ledger may have no proof of how far the new line has come.
const UNPROVED_RISE: Span = Span::from_millis(1_400);
/// A greater one is served only once two machines have saved it. To wait for it too would keep a node out although nobody had.
const RISE_MAX: Span = Span::from_secs(30);

/// A long poll period has a window of fewer polls. Old samples are too wide to help, and each second of the window widens the cover.
const WINDOW_WANTED: Span = Span::from_secs(4);

/// With the jittered round that notices, this is within the pause. It lets a master lose one answer.
const SUSPECT_POLLS: i64 = 2;

/// Sources that step further apart than this are liars.
const APART_MAX: Span = Span::from_secs(5);
/// For so long after an agreement a clock is fresh. That lets it lose a round.
const FRESH_POLLS: i64 = 3;
const FRESH_MIN: Span = Span::from_millis(300);

/// An answer bears the clock out if it allows the time to be only so much later. A restore loses more.
const CHECK_SLACK: Span = Span::from_millis(60);

const NEVER: Monotonic = Monotonic::from_nanos(i64::MIN);

/// A quicker one leaves most of the error bound to age on.
const SLOW_ROUND_TRIP: Span = Span::from_millis(4);
/// A master with a slower one leaves too little of the error bound for its own clients.
const FAR_ROUND_TRIP: Span = Span::from_millis(16);

#[derive(Clone, Debug)]
pub struct SourceOptions {
    /// For diagnostics only.
    pub name: String,
    pub key: Option<Key>,
}

/// Whose clock it is, which decides what it does when its sources part or step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It follows whatever they agree on.
    Observer,
    /// It refuses for a few polls after a step or a start, since other nodes answer for the same ledger.
    Node,
    /// It keeps its last agreement while the references are too far apart to serve. If only two are
    /// left and one jumps, the masters can then still tell them which.
    Master,
    /// That of a master which follows a real source. It goes by the newest answer alone, since older ones could hide a step.
    Follower,
}

#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// Datagrams name a source by its place in this list.
    pub sources: Vec<SourceOptions>,
    /// How many sources may lie. The clock needs `liars + 1` to answer, and stays narrow whatever
    /// the liars say if `2 * liars + 1` do.
    pub liars: usize,
    /// The mean time between rounds of requests.
    pub poll: Span,
    /// For how many poll periods a sample is kept.
    pub window_polls: usize,
    /// Each gap between rounds is off by up to this much either way, which breaks up herds.
    pub jitter_percent: u8,
    pub drift: Drift,
    pub role: Role,
    /// Such sources name their line, and may be [asked between rounds](Client::hurry). Stock servers limit their clients' rate.
    pub has_own_masters: bool,
    /// Whether masters of any region follow a real source, and so pass its steps on late.
    pub has_following_masters: bool,
    /// It is added to all that the sources say, so a change of it is a step of theirs.
    pub offset: Span,
    /// Must differ at every start, or an answer from an earlier life could be replayed.
    pub seed: u64,
}

impl ClientOptions {
    pub fn new(sources: Vec<SourceOptions>, liars: usize, poll: Span, seed: u64) -> Self {
        Self {
            sources,
            liars,
            poll,
            window_polls: (WINDOW_WANTED.as_nanos() / poll.as_nanos().max(1)).clamp(2, 8) as usize,
            jitter_percent: 25,
            drift: Drift::UNDER_SERVERS,
            role: Role::Observer,
            has_own_masters: false,
            has_following_masters: false,
            offset: Span::ZERO,
            seed,
        }
    }

    /// How long a sample is used, and so how long a master counts as a liar after its last lie.
    pub fn window(&self) -> Span {
        self.poll * self.window_polls as i64
    }

    fn take_sources(&mut self) -> Vec<Source> {
        self.sources.drain(..).map(|it| Source::new(it, self.drift, self.offset)).collect()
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
        Ok(())
    }
}

#[derive(Debug)]
pub struct Client {
    /// Its `sources` have moved into the field below.
    options: ClientOptions,
    sources: Vec<Source>,
    rng: SmallRng,
    estimate: Option<Estimate>,
    /// When it last had an agreement of masters that hear their own sources.
    locked_at: Monotonic,
    /// The one that is in the estimate. The options may already have another.
    offset: Span,
    /// All the agreements since the last step, taken together. The newest alone would not do: while
    /// sources step one by one, it can widen to cover both lines and then narrow to the new one.
    line: Option<Estimate>,
    runs: Runs,
    /// Of this run.
    cover: Cover,
    /// See [`Run::checked_at`].
    checked_at: Monotonic,
    line_id: Option<LineId>,
    /// When a source last left that line. It may have been the first to step.
    line_left_at: Option<Monotonic>,
    /// No estimate is given out before the counter reads this.
    pause_ends: Option<Monotonic>,
    /// The end of a pause that it skipped, having blamed its own counter.
    witnesses_from: Option<Monotonic>,
    /// The most that the counter moved between two looks at it, since the last agreement.
    leap: Span,
    /// Whether it is yet to reach its first agreement.
    is_new: bool,
    steps: u64,
    last_step: Option<Span>,
    /// What steps forward have lately added and none back has taken away, and when the last came.
    rise: (Span, Monotonic),
    /// The highest time that a step back has undone in this pause. The pause ends only above that,
    /// however the sources step meanwhile.
    risen_to: Timestamp,
    /// The highest counter reading seen since the last resync.
    counter: Monotonic,
    /// Sources from this place on are yet to be asked in the current round.
    next_source: usize,
    last_round: Monotonic,
    /// For an agreement in that round, of the sources that answer.
    are_too_few_due: bool,
    next_round: Monotonic,
    retry: Span,
    resyncs: u64,
    dropped: Dropped,
    rule: fn(&[Interval], usize) -> Agreement,
}

impl Client {
    pub fn new(mut options: ClientOptions, now: Monotonic) -> Self {
        assert_eq!(options.validate(), Ok(()));
        let sources = options.take_sources();
        Self {
            rng: SmallRng::seed_from_u64(options.seed),
            estimate: None,
            locked_at: NEVER,
            offset: options.offset,
            line: None,
            runs: Runs::default(),
            cover: Cover::default(),
            checked_at: NEVER,
            line_id: None,
            line_left_at: None,
            pause_ends: None,
            witnesses_from: None,
            leap: Span::ZERO,
            is_new: true,
            steps: 0,
            last_step: None,
            rise: (Span::ZERO, now),
            risen_to: Timestamp::ZERO,
            counter: now,
            next_source: sources.len(),
            last_round: now,
            are_too_few_due: false,
            next_round: now,
            retry: RETRY_MIN.min(options.poll),
            resyncs: 0,
            dropped: Dropped::default(),
            rule: agree,
            sources,
            options,
        }
    }

    /// Asks other sources from now on. What the old ones agreed on is kept until the new ones agree,
    /// so the change costs no pause, and a step between the two is seen like any other.
    pub fn change_sources(&mut self, mut options: ClientOptions, now: Monotonic) {
        assert_eq!(options.validate(), Ok(()));
        self.observe(now);
        self.sources = options.take_sources();
        (self.options, self.line_id) = (options, None);
        (self.next_source, self.next_round) = (self.sources.len(), now);
    }

    /// Swaps in the textbook agreement, which one narrow liar can fool.
    #[cfg(feature = "sabotage")]
    pub fn remove_liar_filter(&mut self) {
        self.rule = |heard, _| crate::agreement::most_overlap(heard);
    }

    pub fn read(&self, now: Monotonic) -> Result<Interval, ClockRefusal> {
        self.estimate().ok_or(ClockRefusal::Unsynchronised)?.read(now)
    }

    /// The newest agreement, however wide: all that a reader on another thread needs.
    pub fn estimate(&self) -> Option<Estimate> {
        self.estimate.filter(|_| self.pause_ends.is_none())
    }

    /// It holds every line that this run has lately been on, and so overlaps every other node's.
    pub fn cover(&self) -> Option<Estimate> {
        self.cover.whole
    }

    /// Whether its readings may be another machine's second clock. A process that was stopped while
    /// the sources stepped back sees just what a jump of its counter would show. So two clocks that
    /// blame themselves may both be early on a new line, and must not vouch for each other.
    pub fn may_witness(&self) -> bool {
        self.witnesses_from.is_none()
    }

    /// Only a node's clock tells its runs apart.
    pub fn run(&self) -> Run {
        let is_node = self.options.role == Role::Node;
        Run {
            number: if is_node { self.runs.number } else { 0 },
            step: if is_node { self.runs.step } else { Span::MAX },
            fresh_until: self.estimate.map_or(Monotonic::ZERO, |it| it.at + self.freshness()),
            locked_until: self
                .estimate
                .map_or(Monotonic::ZERO, |_| self.locked_at + self.freshness()),
            covered_until: self.cover.has_no_gap_until(),
            checked_at: self.checked_at,
            apart: self.apart(),
            holdover: self.options.drift.holdover(),
            line_id: self.line_id,
            offset: self.offset,
        }
    }

    fn freshness(&self) -> Span {
        (self.options.poll * FRESH_POLLS).max(FRESH_MIN)
    }

    /// A fresh agreement may rest on samples from a whole window before it, and each on what its master had heard earlier still.
    fn apart(&self) -> Span {
        let in_masters =
            if self.options.has_following_masters { HOLDOVER_AFTER } else { Span::ZERO };
        APART_MAX + in_masters + self.options.window() + self.freshness()
    }

    pub fn next_deadline(&self) -> Monotonic {
        if self.next_source < self.sources.len() {
            return self.counter;
        }
        let misses = self.sources.iter().filter_map(|source| self.missed_at(source));
        let ends = self.pause_ends.into_iter().chain(self.witnesses_from);
        let hurried = self.sources.iter().filter_map(|source| source.hurried_at(HURRY_GAP));
        ends.chain(misses).chain(hurried).fold(self.next_round, Ord::min)
    }

    /// The next request that is due, and the place of the source to send it to.
    pub fn poll_transmit(&mut self, now: Monotonic) -> Option<(usize, Datagram)> {
        self.observe(now);
        self.drop_missed_sources(now);
        if self.next_source == self.sources.len() && now >= self.next_round {
            self.begin_round(now);
        }
        // One that owes an answer is asked all the same, or we would never learn that it is back.
        let admit = |it: &mut Source| {
            it.restraint.admit(self.last_round, self.are_too_few_due && !it.owes_answer())
        };
        while self.sources.get_mut(self.next_source).is_some_and(|it| !admit(it)) {
            self.next_source += 1;
        }
        let place = if self.next_source < self.sources.len() {
            self.next_source += 1;
            self.next_source - 1
        } else {
            self.sources
                .iter()
                .position(|it| it.hurried_at(HURRY_GAP).is_some_and(|at| at <= now))?
        };
        // A machine that is restored from a snapshot draws the same numbers again.
        let nonce = self.rng.random::<u64>() ^ now.as_nanos() as u64;
        Some((place, self.sources[place].request(nonce, now)))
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
        let keep = if self.options.role == Role::Follower { 1 } else { self.options.window_polls };
        let taken = match from.and_then(|place| self.sources.get_mut(place)) {
            Some(source) => source.take(datagram, received.min(now), keep),
            None => Err(Reject::Unsolicited),
        };
        match taken {
            Ok(()) => {
                self.agree(now);
                self.note_check(now);
                self.line_id = self.agreed_line_id(now);
            }
            Err(reject) => self.dropped.count(reject),
        }
    }

    /// Asks each source once more, as soon as it has answered its last request, so that
    /// [`Run::checked_at`] soon passes the present. The rounds go on as they would have.
    pub fn hurry(&mut self, now: Monotonic) {
        let from = self.options.has_own_masters.then_some(now + Span::NANOSECOND);
        self.sources.iter_mut().for_each(|it| it.wanted_from = from);
    }

    /// For a clock whose own counter is known to be at fault, as when two machines that serve
    /// contradict it. It refuses until its masters answer again, and then skips the pause.
    pub fn resync(&mut self, now: Monotonic) {
        self.runs.leave(self.line, now, self.apart());
        (self.line, self.line_left_at) = (None, None);
        self.drop_samples(now);
    }

    fn drop_samples(&mut self, now: Monotonic) {
        self.resyncs += 1;
        (self.estimate, self.checked_at, self.line_id) = (None, NEVER, None);
        self.locked_at = NEVER;
        self.sources.iter_mut().for_each(Source::forget);
        self.counter = now;
        self.next_source = self.sources.len();
        self.last_round = self.last_round.min(now);
        self.next_round = self.last_round + self.retry;
    }

    fn observe(&mut self, now: Monotonic) {
        if now < self.counter {
            self.pause_ends = None;
            // Otherwise the last step forward would stay recent until the counter had caught up.
            self.rise.1 = self.rise.1 - (self.counter - now);
            self.resync(now);
        } else if self.has_passed_leap_second(now) {
            self.drop_samples(now);
        }
        self.leap = self.leap.max(now - self.counter);
        self.pause_ends.take_if(|end| *end <= now);
        self.witnesses_from.take_if(|from| *from <= now);
        self.counter = now;
    }

    fn begin_round(&mut self, now: Monotonic) {
        if self.options.role == Role::Master {
            // After a cold start, one end of a wide interval of the old line could pass for the new one's.
            self.estimate.take_if(|estimate| estimate.read(now).is_err());
        }
        let poll = self.options.poll;
        let period = if self.estimate.is_some_and(|estimate| estimate.read(now).is_ok()) {
            self.retry = RETRY_MIN.min(poll);
            poll
        } else {
            let period = self.retry;
            self.retry = (period * 2).min(poll);
            period
        };
        let jitter = period.as_nanos() / 100 * i64::from(self.options.jitter_percent);
        self.next_round = now + period + Span::from_nanos(self.rng.random_range(-jitter..=jitter));
        self.last_round = now;
        let due = self.sources.iter().filter(|it| it.restraint.is_due(now) && !it.owes_answer());
        self.are_too_few_due = due.count() <= self.options.liars;
        self.next_source = 0;
    }

    /// When a source counts as having missed a round, if a step may be under way that it would hide.
    fn missed_at(&self, source: &Source) -> Option<Monotonic> {
        let left_at = self.line_left_at.filter(|_| !source.has_left_line)?;
        let (asked, round_trip) = source.awaited()?;
        let is_suspect = self.sources.iter().filter(|it| it.has_left_line).count()
            >= self.options.liars.max(1)
            && Some(asked) < self.end_of_pause(left_at);
        is_suspect.then_some(asked + round_trip * 2 + SLOW_ROUND_TRIP)
    }

    fn drop_missed_sources(&mut self, now: Monotonic) {
        for place in 0..self.sources.len() {
            if self.missed_at(&self.sources[place]).is_some_and(|at| at <= now) {
                self.sources[place].expire(Monotonic::MAX, None);
                self.agree(now);
            }
        }
    }

    /// Drops old samples, and sooner those that may be from before a step.
    fn expire(&mut self, now: Monotonic) {
        let line = self.line.filter(|_| self.options.role == Role::Node).map(|it| it.project(now));
        for source in &mut self.sources {
            let has_left = line.zip(source.interval(now)).is_some_and(|(a, b)| gap(a, b).is_some());
            if !std::mem::replace(&mut source.has_left_line, has_left) && has_left {
                self.line_left_at = Some(now);
            }
        }
        let suspect = self.line_left_at.map(|at| at.min(now - self.options.poll * SUSPECT_POLLS));
        self.sources.iter_mut().for_each(|it| it.expire(now - self.options.window(), suspect));
    }

    fn agree(&mut self, now: Monotonic) {
        self.expire(now);
        let (agreement, is_locked) = self.best_agreement(now);
        // An agreement that is too wide to serve may span a jump, and contradict neither side of it.
        let expected = self.estimate.and_then(|it| it.read(now).ok().or(self.line_at(now)));
        let since = now - self.options.window();
        let answering = self.sources.iter().filter(|it| it.has_told_time_since(since)).count();
        let is_master = self.options.role == Role::Master;
        let at_one_moment = is_master.then(|| self.agreement_at_one_moment(now)).flatten();
        match at_one_moment.unwrap_or(agreement) {
            // Enough have answered, so what they said was dropped because it may be from before a step.
            Agreement::TooFew if answering > self.options.liars => self.estimate = None,
            // The last agreement was sound, and stays so as it ages.
            Agreement::TooFew => {}
            Agreement::Within(interval) if expected.and_then(|e| gap(e, interval)).is_none() => {
                let agreed = Estimate { at: now, interval, drift: self.options.drift };
                let is_worse = agreed.read(now).is_err() && self.read(now).is_ok();
                let keeps_last = match self.options.role {
                    Role::Observer => false,
                    Role::Follower => self.is_far_slower(agreed),
                    Role::Node => self.is_only_slower(agreed),
                    Role::Master => is_worse || at_one_moment.is_none() || self.is_torn(agreed),
                };
                if !keeps_last {
                    self.adopt(agreed, is_locked);
                } else if self.cover.is_due_by(now + self.freshness()) {
                    self.extend_cover(agreed, is_locked);
                }
            }
            // Two sound intervals would both hold true time, so an assumption has failed.
            Agreement::Within(_) | Agreement::Impossible => self.drop_samples(now),
        }
    }

    /// An agreement may rest on old samples, so this goes by when each source was asked.
    fn note_check(&mut self, now: Monotonic) {
        let Some(estimate) = self.estimate else { return };
        let (latest, mut asked) =
            (estimate.project(now).latest + CHECK_SLACK, [NEVER; SOURCES_MAX]);
        for (at, source) in asked.iter_mut().zip(&self.sources) {
            *at = source.bore_out(latest, now).unwrap_or(NEVER);
        }
        asked.sort_unstable();
        self.checked_at = asked[SOURCES_MAX - 1 - self.options.liars];
    }

    fn line_at(&self, now: Monotonic) -> Option<Interval> {
        self.line.map(|line| line.project(now))
    }

    /// Whether slow paths have made this agreement wider than the last, which still serves. Such
    /// answers should cost no more than none. Masters that state a wider bound are believed at once.
    /// So is any answer that has left our line, unless the agreement rules it out: it may show a step.
    fn is_only_slower(&self, agreed: Estimate) -> bool {
        let (Some(last), Some(line)) = (self.estimate, self.line) else { return false };
        let Ok(last) = last.read(agreed.at) else { return false };
        let width = |it: Interval| it.latest - it.earliest;
        let fits = |it| gap(line.project(agreed.at), it).is_none();
        let may_show_step = |said| !fits(said) && gap(agreed.interval, said).is_none();
        let is_quick = |it: &&Source| {
            it.interval(agreed.at).is_some()
                && it.round_trip <= Some(width(last).max(SLOW_ROUND_TRIP))
        };
        width(agreed.interval) > width(last)
            && fits(agreed.interval)
            && self.sources.iter().filter(is_quick).count() <= self.options.liars
            && !self.sources.iter().filter_map(|it| it.interval(agreed.at)).any(may_show_step)
    }

    /// Whether a slow path has this answer use up most of the error bound, where the last was far narrower.
    /// A master then does better in holdover.
    fn is_far_slower(&self, agreed: Estimate) -> bool {
        let last = self.read(agreed.at).map(|it| (it.width() * 2).max(FAR_ROUND_TRIP));
        last.is_ok_and(|last| self.sources.iter().all(|it| it.round_trip > Some(last)))
    }

    fn extend_cover(&mut self, agreed: Estimate, is_locked: bool) {
        if agreed.read(agreed.at).is_ok() {
            // The agreements of the common line may come a window after the sources have met on it.
            let window = self.options.window();
            let next_due_in = is_locked.then(|| window + self.freshness());
            self.cover.add(agreed, self.apart() + window, next_due_in);
        }
    }

    fn adopt(&mut self, agreed: Estimate, is_locked: bool) {
        let line = self.line.map_or(agreed.interval, |line| line.project(agreed.at));
        let leap = std::mem::take(&mut self.leap);
        let step = gap(line, agreed.interval);
        let is_wide = |it: Interval| it.error_bound() > ERROR_BOUND_MAX;
        // Such a line could hide a step, and other nodes take us to have left it by now.
        let has_aged = is_wide(line) && self.line.is_some_and(|it| !is_wide(it.interval));
        if step.is_some() || has_aged || self.line.is_none() {
            self.runs.leave(self.line, agreed.at, self.apart());
            self.runs.begin(agreed);
            self.cover = Cover::default();
        }
        self.extend_cover(agreed, is_locked);
        if is_locked {
            self.locked_at = agreed.at;
        }
        if let Some(by) = step.filter(|&by| !self.explains(leap, by)) {
            (self.steps, self.last_step) = (self.steps + 1, Some(by));
            let (time, undone) = (agreed.interval.earliest, self.undo_rise(by, agreed.at));
            if self.pause_ends.is_none() || self.risen_to - time > STEP_MAX {
                self.risen_to = Timestamp::ZERO;
            }
            if undone > Span::ZERO {
                self.risen_to = self.risen_to.max(time + undone);
            }
            let below = (self.risen_to - time).max(Span::ZERO);
            self.pause_ends = self.end_of_pause(agreed.at).map(|end| end + below);
        } else if std::mem::take(&mut self.is_new) {
            // The sources may have stepped just before we started.
            self.pause_ends = self.end_of_pause(agreed.at);
        } else if step.is_some() || has_aged || self.line.is_none() {
            self.witnesses_from = self.end_of_pause(agreed.at);
        }
        self.offset = self.options.offset;
        let interval = overlap(line, agreed.interval).unwrap_or(agreed.interval);
        (self.estimate, self.line) = (Some(agreed), Some(Estimate { interval, ..agreed }));
    }

    /// How much of a recent step forward this step takes back. Other nodes may have answered from the
    /// higher line while ours paused or heard none of them, so only the clock knows to wait for it.
    fn undo_rise(&mut self, step: Span, now: Monotonic) -> Span {
        let (rise, at) = self.rise;
        let rise = if now - at <= UNPROVED_RISE { rise } else { Span::ZERO };
        let undone = (Span::ZERO - step).clamp(Span::ZERO, rise);
        self.rise = if step > Span::ZERO && step <= RISE_MAX {
            (rise + step, now)
        } else {
            (rise - undone, at)
        };
        undone
    }

    fn end_of_pause(&self, now: Monotonic) -> Option<Monotonic> {
        let pause = (self.options.poll * STEP_PAUSE_POLLS).max(STEP_PAUSE_MIN);
        (self.options.role == Role::Node).then_some(now + pause)
    }

    /// Whether the counter was seen to leap by as much as time seems to have stepped back. The
    /// sources then most likely did nothing.
    fn explains(&self, leap: Span, step: Span) -> bool {
        // The driver looks once a round. `step` falls short by the drift that was allowed for.
        let (round, drift) = (self.options.poll * 2, Span::from_nanos(leap.as_nanos() / 500));
        leap > round * 2 && (Span::ZERO..=round + drift).contains(&(leap + step))
    }
}
