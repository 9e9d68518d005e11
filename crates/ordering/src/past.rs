//! How far time has come. It is the one thing that a lane keeps of the clocks from one request to
//! the next, so it can hold a reply back but never lets one out.
//!
//! If all time sources step back together, every clock follows and they still agree. So a lane takes
//! no stamp, and is no second clock, below its *minimum timestamp*, which is the lower of two upper bounds on all
//! that has been answered:
//!
//! - The *reach* is where the line that our clock left stood when our pause ended. By then every
//!   clock had left it. This is sound if our counter is right.
//! - The time that two machines have *proved* past, plus [`timing::UNPROVED_MAX`]. This is sound if
//!   that proof is from shortly before the step, and it limits what a wrong counter can cost.
//!
//! A lane for which either is not sound is *blind*, and a wrong answer takes two blind machines.
//! Only the proof is passed on, so no counter can hold up another machine.
//!
//! Both bounds can be too low for a lane that took no part in the last answers. So a new line serves
//! only once a machine that did is above its minimum timestamp too: see `joining`.
//!
//! A counter that has jumped leaves a reach that is too high, so others' *votes* can end a wait early.
//! With no vote, proofs that go on rising behind our clock at most double it.
//! The voters may be blind. That cannot mislead a lane that has seen its clock below a proof, because:
//!
//! 1. Either lowers only `wait_ends`, and never below `kept_bound`.
//! 2. Seeing a proof ahead cancels all that they have done, and sets `kept_bound` to the second bound
//!    for that proof. Only finding that our counter has lost time undoes that, and we are then blind anyway.
//! 3. The reach is lowered only to a time that our clock has passed. So any proof that we then see
//!    ahead is beyond the reach too, and that makes the reach unknown.
//!
//! From then on the minimum timestamp is at least the lower of the two bounds for that proof, until the clock has
//! passed it. `models/step.pml` has these rules.

use meridian_protocol::ports::{ProvedPast, Reading};
use meridian_protocol::timing;
use meridian_protocol::wire::Sequence;
use meridian_time::{ClockRefusal, ERROR_BOUND_MAX, Interval, Monotonic, Span, Timestamp};

/// How far a right counter can be off over this span.
pub(crate) fn drift(counted: Span) -> Span {
    Span::from_nanos(counted.as_nanos() / 1_000 + 1)
}

/// How many other machines it takes to show that our reach is too high, by being above their own minimum timestamps.
#[derive(Clone, Copy, PartialEq)]
enum Outvoted {
    /// Our counter has run steadily, and they may all be blind.
    Never,
    /// It may have jumped, or has told nothing of an absence. One of two others is not blind.
    ByTwo { first: Option<u32> },
    /// We remember nothing, as in a new cluster, whose first two nodes have only each other.
    ByOne,
}

pub struct Past {
    proved: Timestamp,
    /// The upper end of our clock. While that is adrift, the counter carries the old one on.
    line: Timestamp,
    /// From when our clock falls back or refuses until its pause has ended.
    is_adrift: bool,
    reach: Timestamp,
    /// The most that the second bound may become, since the proofs of a machine that serves go on rising.
    wait_ends: Timestamp,
    outvoted: Outvoted,
    /// The second bound for a proof that we had saved, or have seen ahead of our clock. No vote lowers it.
    kept_bound: Timestamp,
    /// The high water of our last refusal, without end until that is over.
    refused_below: Timestamp,
    /// The first frame whose answers count. Our clock has run steadily since it left.
    steady_since: Sequence,
    /// An answer above this may be a late one from the line that we have left.
    left_line_at: Timestamp,
    leapt_past: Timestamp,
    counter: Option<Monotonic>,
    own: Option<Interval>,
    patience_ends: Monotonic,
    /// Until then, requests wait for a second vote. That may have to find a detour.
    second_vote_by: Monotonic,
    /// How often our clock has fallen back against its counter, or refused.
    corrections: u64,
}

impl Default for Past {
    fn default() -> Self {
        Self {
            proved: Timestamp::ZERO,
            line: Timestamp::MAX,
            is_adrift: true,
            reach: Timestamp::MAX,
            wait_ends: Timestamp::MAX,
            outvoted: Outvoted::ByOne,
            kept_bound: Timestamp::ZERO,
            refused_below: Timestamp::ZERO,
            steady_since: 0,
            left_line_at: Timestamp::MAX,
            leapt_past: Timestamp::ZERO,
            counter: None,
            own: None,
            patience_ends: Monotonic::ZERO,
            second_vote_by: Monotonic::ZERO,
            corrections: 0,
        }
    }
}

impl Past {
    pub fn proved(&self) -> Timestamp {
        self.proved
    }

    #[inline]
    pub fn raise(&mut self, proved: Timestamp) {
        self.proved = self.proved.max(proved);
    }

    pub fn corrections(&self) -> u64 {
        self.corrections
    }

    /// After a restart the reach starts from the line that the saved proof was on. If that proof is
    /// below this, our clock has since leapt further ahead of its line than a pause makes up for.
    #[inline]
    pub fn leapt_past(&self) -> Timestamp {
        self.leapt_past
    }

    /// How far answers may have gone before our clock was last adrift. It stands still while all is well.
    #[inline]
    pub fn high_water(&self) -> Timestamp {
        self.reach.min(self.wait_ends).min(self.proved + timing::UNPROVED_MAX)
    }

    #[inline]
    pub fn min_timestamp(&self) -> Timestamp {
        self.proved.max(self.high_water())
    }

    /// Nodes that had not heard of a step back may have stamped a request below this.
    #[inline]
    pub fn least_stamp(&self) -> Timestamp {
        self.refused_below.min(self.reach).min(self.proved)
    }

    /// Whether it is too soon to say how far this stamp must rise. The minimum timestamp rests on our counter, so
    /// it goes into no log until it has been proved past.
    #[inline]
    pub fn must_wait(&self, stamp: Timestamp) -> bool {
        stamp.max(self.proved) < self.refused_below.min(self.high_water())
    }

    /// How long we have had no news by our own clock, or for ever if others could end a wait.
    pub fn silence(&self) -> Span {
        if self.reach > self.line { Span::MAX } else { self.line - self.proved }
    }

    pub fn proof(&self) -> ProvedPast {
        let age = self.line.max(self.reach) - self.proved;
        ProvedPast {
            time: self.proved,
            counter: self.counter.unwrap_or_default() - age,
            ..ProvedPast::default()
        }
    }

    pub fn recall(&mut self, saved: ProvedPast, counter: Monotonic) {
        if saved.time == Timestamp::ZERO {
            return;
        }
        (self.proved, self.kept_bound) = (saved.time, saved.time + timing::UNPROVED_MAX);
        (self.counter, self.outvoted) = (Some(counter), Outvoted::ByTwo { first: None });
        // A counter that has gone back is from another boot, and tells nothing.
        if counter >= saved.counter {
            let away = counter - saved.counter;
            self.line = saved.time + away + drift(away);
            self.reach = self.line;
        }
    }

    /// Takes each turn's reading, and the number of the next frame.
    pub fn watch(&mut self, reading: Reading, next_frame: Sequence) {
        if self.own.is_some_and(|own| own.latest < self.proved) {
            self.fall_behind();
        }
        let moved =
            reading.counter - self.counter.replace(reading.counter).unwrap_or(reading.counter);
        let (last, own) = (self.own, reading.interval.ok());
        let least = moved.max(Span::ZERO) - drift(moved);
        let ran_on = last.zip(own).filter(|(last, own)| last.earliest + least <= own.latest);
        self.own = own;
        self.line += moved + drift(moved);
        self.corrections += u64::from(ran_on.is_none());
        if moved > timing::SLEEP_MAX && self.outvoted == Outvoted::Never
            || ran_on.is_none() && matches!(self.outvoted, Outvoted::ByTwo { .. })
        {
            self.outvoted = Outvoted::ByTwo { first: None };
        }
        let was_adrift = self.is_adrift || ran_on.is_none();
        if was_adrift {
            (self.reach, self.wait_ends) = (self.reach.max(self.line), Timestamp::MAX);
        }
        self.is_adrift = was_adrift && !(own.is_some() && reading.may_witness);
        let Some(own) = own else { return };
        if own.earliest - timing::JOINING_ROUND > self.line {
            self.leapt_past = own.earliest - timing::JOINING_ROUND;
        } else if own.latest < self.leapt_past {
            self.leapt_past = Timestamp::ZERO;
        }
        if own.earliest > self.line && !reading.may_witness {
            // The clock has found that its counter lost time. After a step forward it would have paused.
            self.kept_bound = Timestamp::ZERO;
        }
        if !self.is_adrift {
            // Others may serve the line that a pause ends on. A leap with no pause needs a proof to bear it out.
            let is_followed = was_adrift || own.latest <= self.proved + timing::SLEEP_MAX;
            self.line = if is_followed { own.latest } else { own.latest.min(self.line) };
            // One machine that serves keeps the proof rising. It may be our own, or out of our reach, and give no vote.
            if (self.proved..self.high_water()).contains(&own.latest) {
                self.limit_wait();
            }
        }
        let is_steady = ran_on.is_some_and(|(last, _)| {
            // Whoever gives us our first proof after a wait has then seen that we serve.
            let resumes =
                (last.latest..=own.latest).contains(&(self.high_water() - Span::NANOSECOND));
            own.earliest - last.latest <= timing::LEAP_MAX && !resumes
        });
        // Votes may have ended the drift, but the old line is behind everyone only once the pause is over.
        let has_outlasted_pause = reading.may_witness && self.left_line_at < Timestamp::MAX;
        if !is_steady || was_adrift != self.is_adrift || has_outlasted_pause {
            let has_left = self.is_adrift && self.line > own.latest;
            self.left_line_at =
                if has_left { self.line - ERROR_BOUND_MAX * 2 } else { Timestamp::MAX };
            self.steady_since = next_frame;
        }
    }

    /// Two machines have proved a time that our clock has yet to reach.
    /// Our counter may have lost that time, but only waiting is safe if all sources have stepped back.
    fn fall_behind(&mut self) {
        (self.wait_ends, self.kept_bound) = (Timestamp::MAX, self.proved + timing::UNPROVED_MAX);
        if self.reach < self.proved {
            (self.reach, self.outvoted) = (Timestamp::MAX, Outvoted::ByTwo { first: None });
        }
    }

    /// Turns a reading into a refusal if the clock has stayed below the minimum timestamp. Until then it may just
    /// be the one wrong clock, which the masters will soon correct.
    pub fn judge(
        &mut self,
        own: Result<Interval, ClockRefusal>,
        now: Monotonic,
    ) -> Result<Interval, ClockRefusal> {
        let by = own.map_or(Span::MAX, |own| self.min_timestamp() - own.latest);
        if by <= Span::ZERO {
            self.patience_ends = now + timing::CLOCK_GRACE;
        }
        let has_one_vote = matches!(self.outvoted, Outvoted::ByTwo { first: Some(_) });
        if !has_one_vote {
            self.second_vote_by = now + timing::RESEND;
        }
        if own.is_ok() && now < self.patience_ends {
            return own;
        }
        self.refused_below = Timestamp::MAX;
        if has_one_vote && now < self.second_vote_by {
            return own;
        }
        own.and(Err(ClockRefusal::Behind { by }))
    }

    /// Another machine read `earliest` after our frame `heard` had left. It had then taken the proof
    /// in that frame, and was above its minimum timestamp.
    ///
    /// A proof of a time that has not come would stop everyone. So it counts only if our own clock
    /// has run steadily meanwhile: two clocks must be wrong at the same moment, and not just in turn.
    #[inline]
    pub fn hear(&mut self, machine: u32, heard: Sequence, earliest: Timestamp) {
        let Some(own) = self.own.filter(|_| heard >= self.steady_since) else { return };
        if own.latest < self.reach && earliest <= own.latest.min(self.left_line_at) {
            self.take_vote(machine, own);
        }
        if own.latest >= self.min_timestamp() {
            self.end_wait();
            self.raise(earliest.min(own.earliest));
            if own.earliest - earliest <= timing::LEAP_MAX {
                self.outvoted = Outvoted::Never;
            }
        }
    }

    /// Our clock is above the minimum timestamp, so later proofs need not raise that.
    #[inline]
    pub fn end_wait(&mut self) {
        self.reach = self.high_water();
        self.wait_ends = Timestamp::MAX;
        self.refused_below = self.refused_below.min(self.reach);
    }

    /// Whoever serves may be blind, so a proof that comes within the wait must still count in full.
    fn limit_wait(&mut self) {
        self.wait_ends = self.wait_ends.min(self.proved + timing::UNPROVED_MAX * 2);
    }

    #[cold]
    fn take_vote(&mut self, machine: u32, own: Interval) {
        self.limit_wait();
        let is_outvoted = match &mut self.outvoted {
            Outvoted::Never => false,
            Outvoted::ByTwo { first } => *first.get_or_insert(machine) != machine,
            Outvoted::ByOne => true,
        };
        if is_outvoted {
            self.wait_ends = self.wait_ends.min(own.latest.max(self.kept_bound));
            (self.line, self.is_adrift) = (own.latest, false);
        }
    }
}

/// Its counter jumps by less than a sleep, and its masters correct it before any peer is heard. Its logs go on.
#[test]
fn a_jump_that_was_taken_for_a_pause_does_not_keep_the_min_timestamp_ahead_for_good() {
    let (mut past, ms) = (Past::default(), Span::from_millis);
    let (run, load) = Default::default();
    let at = |millis| Timestamp::ZERO + ms(10_000 + millis);
    for now in (0..3_000).step_by(50) {
        let counter = Monotonic::ZERO + ms(now + if now > 100 { 800 } else { 0 });
        let interval = Ok(Interval { earliest: at(now), latest: at(now + 1) });
        past.watch(Reading { counter, interval, cover: None, may_witness: true, run, load }, 1);
        if now == 50 {
            past.hear(1, 1, at(now));
        }
        past.raise(at(now - 70));
        assert!(now < 1_200 || past.min_timestamp() <= at(now), "after {now} ms");
    }
}

/// Its counter jumps, and two votes end that wait within its pause. Later it sees its clock low.
#[test]
fn votes_still_count_after_a_pause_that_votes_cut_short() {
    let (mut past, ms) = (Past::default(), Span::from_millis);
    let (run, load) = Default::default();
    let at = |millis| Timestamp::ZERO + ms(10_000 + millis);
    for now in (0..6_000).step_by(50) {
        let counter = Monotonic::ZERO + ms(now + if now > 100 { 1_000 } else { 0 });
        let interval = Ok(Interval { earliest: at(now), latest: at(now + 1) });
        let may_witness = !(150..550).contains(&now);
        past.watch(Reading { counter, interval, cover: None, may_witness, run, load }, 1);
        [1, 2].into_iter().for_each(|machine| past.hear(machine, 1, at(now)));
        past.raise(at(if now == 2_000 { now + 10 } else { now }));
        assert!(now < 5_000 || past.min_timestamp() <= at(now + 1), "after {now} ms");
    }
}
