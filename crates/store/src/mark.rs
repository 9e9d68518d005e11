//! The proof that a disk is not an old one, for a node whose process has merely restarted.
//!
//! The node keeps a *mark* in its machine's memory, which outlives the process and not a reboot. It
//! advances the mark after each sync, before any lane hears of that sync. So a log that reaches the mark
//! has every vote and acknowledgement that was ever sent. `models/mark.pml` has the argument.
//!
//! A virtual machine that is restored from a snapshot has an old mark beside its old disk, and perhaps a
//! running node too. But its counter has lost the time in between. So an *era* lasts only while the counter
//! and the time run on alike. Any break ends it, either way, since a step of the time sources can hide a restore.
//!
//! A break may be only such a step, though. If the [`Referees`] have already shown that, the era goes on.
//! Otherwise the mark remembers the *former* era, whose proofs hold again once they have borne the counter
//! out. They also end an era whose restore the time does not show.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_engine::{
    CREEP_MAX, FormerEra, LOST_TIME_MAX, OnNewReferees, Proof, Standing, VERDICT_WAIT,
    WRITE_OFF_NOTICE,
};
use meridian_time::{CounterAnswer, CounterQuestion, Interval, Monotonic, Span, Timestamp};

use crate::referees::{Arrival, Comparisons, DRIFT_ONE_IN, Finding, Referees, SLACK};
use crate::{LogPosition, Remembered};

/// A counter that moves on further between two looks at it may have been set forward after a restore.
const GAP_MAX: Span = Span::from_millis(300);
/// The referees are then asked this often, since the replicas wait for them.
const URGING: Span = Span::from_millis(50);
/// A process that ends sooner does not end an absence. To an operator, a node that keeps failing to start is down.
const BACK_FOR: Span = Span::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    /// For [`Config::era`](meridian_engine::Config::era). Each start that the mark proves keeps it.
    pub era: u32,
    /// For [`Standing::mark_id`].
    id: u32,
    /// When the clock stepped back and in which era, while that is yet to change the id.
    stepped_back_at: Option<(Monotonic, u32)>,
    /// When a referee's time last parted from its own counter, as in a step of the sources.
    line_moved_at: Option<Monotonic>,
    /// The earliest that the time can be at the last moment, unless it has moved back since the id last changed.
    floor: Timestamp,
    pub log: LogPosition,
    /// The last that the node has saved. A backup may have all of an idle log, and yet an older proof.
    pub past: Proof,
    /// Any recent one.
    pub moment: Option<Moment>,
    /// For [`Standing::absence`].
    pub absence: Option<Interval>,
    /// A process was still running at this time, by the masters' own word. `moment` may be ahead with the counter.
    alive_at: Timestamp,
    /// When the time last fell behind the counter. It is kept for a mark's life, and then while there is an absence.
    fell_at: Option<Monotonic>,
    /// This process has yet to hear a time.
    #[borsh(skip)]
    is_undated: bool,
    /// Set until this process has a moment of its own, or the era that it took over has ended.
    #[borsh(skip)]
    expires_at: Option<Monotonic>,
    /// False while `looked_at` is the last process's.
    #[borsh(skip)]
    has_looked: bool,
    /// The gaps that the referees have not shown to be pauses. After a jump `moment` may be ahead by as much.
    open_gaps: Span,
    former: Option<FormerEra>,
    /// For [`Standing::old_line`], with the counter at the last step.
    old_line: Option<(Moment, Monotonic)>,
    comparisons: Comparisons,
    looked_at: Monotonic,
    /// There was a gap, and the referees are yet to say whether they heard from us in it.
    awaits_referees: bool,
}

/// The machine's counter and the time, read together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Moment {
    pub counter: Monotonic,
    pub time: Interval,
}

impl Moment {
    /// Whether its line passes this time at about those readings of the counter.
    pub(crate) fn holds(self, time: Timestamp, from: Monotonic, until: Monotonic) -> bool {
        let (from, until) = (from - self.counter, until - self.counter);
        let slack = SLACK + Span::from_nanos(until.as_nanos().abs() / DRIFT_ONE_IN);
        (self.time.earliest + from - slack..=self.time.latest + until + slack).contains(&time)
    }
}

/// Gives a number that no snapshot of the machine would make it give again.
pub type Fresh<'a> = &'a mut dyn FnMut() -> u64;

impl Mark {
    /// A release on another machine waits this out, so no mark may prove a start for longer.
    pub const LIFE: Span = Span::from_secs(500);
    /// A running node must [`look`](Self::look) at its counter about this often.
    pub const LOOKING: Span = Span::from_millis(100);

    pub fn new(log: LogPosition, counter: Monotonic, fresh: Fresh) -> Self {
        let era = (fresh() as u32).max(1);
        Self {
            era,
            id: era,
            stepped_back_at: None,
            line_moved_at: None,
            floor: Timestamp::ZERO,
            log,
            past: Proof::default(),
            moment: None,
            absence: None,
            alive_at: Timestamp::ZERO,
            fell_at: None,
            is_undated: false,
            expires_at: None,
            has_looked: false,
            open_gaps: Span::ZERO,
            former: None,
            old_line: None,
            comparisons: Comparisons::new(fresh(), counter),
            looked_at: counter,
            awaits_referees: false,
        }
    }

    /// The mark for a start, unless it has expired. It is then judged like a running node's, by the next moment.
    pub fn taken_over(self, counter: Monotonic) -> Option<Self> {
        let then = self.moment.filter(|then| counter - then.counter <= Self::LIFE)?;
        let alive_at = self.alive_at.min(then.time.earliest);
        // No write-off can have named the node for a brief absence, and it has been back since.
        let is_over = |it: &Interval| {
            it.latest - it.earliest < WRITE_OFF_NOTICE && alive_at - it.latest >= BACK_FOR
        };
        let before = self.absence.filter(|it| !is_over(it)).unwrap_or(then.time);
        // If the counter has lost more than this, the next moment ends the era.
        let latest = then.time.latest + (counter - then.counter) + LOST_TIME_MAX;
        let earliest = before.earliest.min(alive_at).min(then.time.earliest - self.open_gaps);
        let absence = Some(Interval { earliest, latest: latest.max(before.latest) });
        let (expires_at, open_gaps) = (Some(then.counter + Self::LIFE), Span::ZERO);
        Some(Self { absence, is_undated: true, expires_at, has_looked: false, open_gaps, ..self })
    }

    /// An absence begins at the last time that the masters told. After that, the counter could run ahead by as much
    /// as it then loses, and no later moment would show it.
    pub fn note_told(&mut self, time: Option<Timestamp>) {
        self.alive_at = time.unwrap_or(self.alive_at);
    }

    /// An absence lasts until the start hears a time, even one from its clock's pause. Before that, the counter
    /// could make up for what it has lost, and no later moment would show it.
    pub fn date_start(&mut self, time: impl FnOnce() -> Option<Interval>) {
        if self.is_undated
            && let Some(time) = time()
        {
            self.is_undated = false;
            self.absence.iter_mut().for_each(|it| it.latest = it.latest.max(time.latest));
        }
    }

    /// None while no lane may take a turn.
    pub fn standing(&self, referees: &Referees, remembered: &Remembered) -> Option<Standing> {
        let old_line = self.old_line.filter(|_| self.open_doubt().is_none());
        let absence = self.absence.map(|it| {
            let is_long = it.latest - it.earliest >= WRITE_OFF_NOTICE;
            // A node that was down can have missed a step, and only masters would show the other's wrong counter.
            let may_have_fallen = self.fell_at.is_some() || !referees.are_masters;
            if is_long && may_have_fallen { Standing::UNDATED } else { it }
        });
        (!self.awaits_referees || !referees.are_masters).then(|| Standing {
            awaits_peers: self.awaits_referees,
            has_stock_masters: !referees.are_masters,
            era: self.era,
            former: self.former,
            borne_out_at: self.comparisons.borne_out_at(referees),
            unopposed_at: self.comparisons.unopposed_at(referees),
            are_referees_new: self.comparisons.are_new(referees),
            mark_id: self.id,
            newest_epoch: remembered.newest_epoch(self.era, referees),
            may_be_rewound: remembered.may_be_rewound(self.era, referees),
            moment: self.moment.map(|it| (it.counter, it.time)),
            old_line: old_line.map(|(it, _)| (it.counter, it.time)),
            absence: absence.filter(|_| !self.may_have_stood_still(referees)),
        })
    }

    /// The proof that a start goes by.
    pub fn past_or(&self, on_disk: Proof) -> Proof {
        if self.past.time > on_disk.time { self.past } else { on_disk }
    }

    pub fn former(&self) -> Option<FormerEra> {
        self.former
    }

    /// Takes a new reading, with its time if it has one. The first time may be from a clock's pause.
    pub fn look(&mut self, now: Monotonic, time: Option<Interval>, by: &Referees, fresh: Fresh) {
        let unseen = now - std::mem::replace(&mut self.looked_at, now);
        let is_gap = unseen > GAP_MAX;
        let slept = if self.is_waiting() { self.comparisons.slept } else { Span::ZERO };
        self.comparisons.slept = if is_gap { slept + unseen } else { slept };
        self.date_start(|| time);
        if !self.is_waiting() && self.comparisons.count(|it| it == Finding::Ahead) < by.fewest {
            self.open_gaps = Span::ZERO;
        }
        // Until it has a time, the counter may be making up for a stretch in which the mark aged unseen.
        if self.expires_at.is_some_and(|it| now > it) {
            self.absence = None;
            self.end_era(now, by, fresh);
        }
        if std::mem::replace(&mut self.has_looked, true) && is_gap {
            self.open_gaps += unseen;
        }
        if is_gap && self.comparisons.has_been_heard() {
            self.awaits_referees = true;
            self.comparisons.ask_anew(now);
        }
        if let Some(time) = time {
            self.observe(Moment { counter: now, time }, by, fresh);
        }
        self.weigh(now, by, fresh);
        self.renew_id(now, by, fresh);
    }

    /// A counter that jumps forward looks like a step back, and its replicas recover. Meetings would delay that,
    /// so they come later, unless the masters' own time has moved. Peers that are referees are slow, and their
    /// verdict is not waited for.
    fn renew_id(&mut self, now: Monotonic, by: &Referees, fresh: Fresh) {
        let Some((at, era)) = self.stepped_back_at else { return };
        let may_be_a_jump = by.are_masters
            && self.line_moved_at.is_none_or(|it| now - it > Self::LIFE)
            && era != self.era
            && !self.former.is_some_and(|it| it.is_borne_out);
        if !may_be_a_jump || !(Span::ZERO..VERDICT_WAIT).contains(&(now - at)) {
            (self.id, self.stepped_back_at) = (fresh() as u32, None);
        }
    }

    fn observe(&mut self, now: Moment, by: &Referees, fresh: Fresh) {
        self.expires_at = None;
        // With no moment to compare it with, the first may come after a restore.
        let Some(then) = self.moment.replace(now) else {
            return self.end_era(now.counter, by, fresh);
        };
        let (counted, era) = (now.counter - then.counter, self.era);
        let most = now.time.latest - then.time.earliest - counted;
        let least = now.time.earliest - then.time.latest - counted;
        // Steps that are each too small to be a break add up, and could hide a restore from a peer.
        let floor = self.floor.max(then.time.earliest) + counted
            - Span::from_nanos(counted.as_nanos().abs() / DRIFT_ONE_IN);
        self.floor = floor;
        if least < LOST_TIME_MAX * -1 || now.time.latest + CREEP_MAX < floor {
            self.stepped_back_at.get_or_insert((now.counter, era));
            (self.floor, self.fell_at) = (now.time.earliest, Some(now.counter));
        }
        if most > LOST_TIME_MAX || least < LOST_TIME_MAX * -1 {
            if self.open_doubt().is_some() || !self.comparisons.show_a_step_to(now, by) {
                self.doubt_era(true, now.counter, fresh);
            }
            // The highest of the lines that it has left, while that is above the present one.
            let lines = self.old_line.map(|it| it.0).into_iter().chain([then]);
            let highest = lines.max_by_key(|it| it.time.earliest - (it.counter - Monotonic::ZERO));
            let is_above = |it: &Moment| {
                it.time.earliest + (now.counter - it.counter) > now.time.latest + SLACK
            };
            self.old_line = highest.filter(is_above).map(|it| (it, now.counter));
            // It is compared with those of other nodes, which may be from either side of the step.
            if let Some(absence) = &mut self.absence {
                absence.earliest += least.min(Span::ZERO);
                absence.latest += most.max(Span::ZERO);
            }
        }
    }

    fn open_doubt(&self) -> Option<FormerEra> {
        self.former.filter(|it| !it.is_borne_out)
    }

    fn is_waiting(&self) -> bool {
        self.awaits_referees || self.open_doubt().is_some()
    }

    /// A step back can hide a freeze, and the absence was then longer than we know.
    fn may_have_stood_still(&self, by: &Referees) -> bool {
        self.open_doubt().is_some() && !self.comparisons.vouch_for_counter(by)
    }

    /// What is already in doubt stays so, and one verdict settles both.
    fn doubt_era(&mut self, has_stepped: bool, now: Monotonic, fresh: Fresh) {
        let open = self.open_doubt();
        let former = open.unwrap_or(FormerEra { era: self.era, has_stepped, is_borne_out: false });
        self.former = Some(FormerEra { has_stepped: has_stepped || former.has_stepped, ..former });
        (self.era, self.awaits_referees) = ((fresh() as u32).max(1), false);
        self.comparisons.ask_anew(now);
    }

    fn end_era(&mut self, now: Monotonic, by: &Referees, fresh: Fresh) {
        let Self { id, stepped_back_at, line_moved_at, floor, past, moment, .. } = *self;
        let absence = self.absence.filter(|_| self.comparisons.vouch_for_counter(by));
        let Self { alive_at, fell_at, is_undated, has_looked, .. } = *self;
        let new =
            Self { alive_at, fell_at, is_undated, has_looked, ..Self::new(self.log, now, fresh) };
        *self = Self { id, stepped_back_at, line_moved_at, floor, past, moment, absence, ..new };
    }

    /// The next question for the referees, if one is due. The mark must be saved before it leaves.
    pub fn question(&mut self, now: Monotonic, by: &Referees) -> Option<CounterQuestion> {
        self.comparisons.question(now, if self.awaits_referees { URGING } else { by.period() })
    }

    /// `at` is when the answer came.
    pub fn hear(
        &mut self,
        (referee, answer, at): (u32, CounterAnswer, Monotonic),
        by: &Referees,
        fresh: Fresh,
    ) {
        if by.ids.contains(&referee) {
            let is_on_our_line =
                self.moment.is_some_and(|it| it.holds(answer.time, answer.question.asked_at, at));
            let keeps_leads = self.is_waiting();
            self.comparisons.hear(by, Arrival { referee, at, is_on_our_line, keeps_leads }, answer);
            if self.comparisons.has_line_moved(referee, answer) {
                self.line_moved_at = Some(at);
            }
            self.weigh(at, by, fresh);
            self.renew_id(at, by, fresh);
        }
    }

    pub fn take_verdict(&mut self, verdict: OnNewReferees, by: &Referees, fresh: Fresh) {
        match verdict {
            OnNewReferees::AcceptedAt(at) => self.comparisons.accept_those_known_at(at),
            OnNewReferees::InVain if self.comparisons.are_new(by) => {
                self.end_era(self.looked_at, by, fresh)
            }
            // Another lane was first.
            OnNewReferees::InVain => {}
        }
    }

    fn weigh(&mut self, now: Monotonic, by: &Referees, fresh: Fresh) {
        let open = self.open_doubt();
        let has_stepped = open.is_some_and(|it| it.has_stepped);
        let is_waiting = self.is_waiting();
        let is_after_gap = is_waiting && !has_stepped;
        // However old a lead is, it shows whether its referee has rebooted.
        self.comparisons.prune(by, now, if is_after_gap { Span::MAX } else { Self::LIFE });
        self.old_line.take_if(|it| now - it.1 > Self::LIFE);
        self.fell_at.take_if(|it| self.absence.is_none() && now - *it > Self::LIFE);
        let found = &self.comparisons;
        let undone = found.count(|it| it == Finding::Undone);
        let hidden = found.count(|it| it == Finding::Behind { is_hidden: true });
        // A referee that has forgotten us cannot vouch for a counter that may have been set forward, or have crept there.
        let newcomers = found.newcomers();
        let against = found.count(|it| !it.misses_nothing()) + newcomers;
        // Unlike a master, a peer does not lie.
        let is_undone = against >= by.needed || undone > 0 && !by.are_masters;
        if is_undone || hidden >= by.needed && !has_stepped {
            return self.end_era(now, by, fresh);
        }
        let has_waited = |span| !(Span::ZERO..span).contains(&(now - found.since()));
        let (for_more, for_any) = by.patience();
        // After a gap fewer answers must do, or a pause beside a machine that is down could stop a group.
        // A peer that has forgotten may have been the only one to hear us, and those few cannot outvote it.
        let is_opposed = if by.are_masters { undone > 0 } else { against > 0 };
        let vouching = found.vouchers();
        let is_nothing_undone =
            vouching >= by.needed || has_waited(for_more) && vouching >= by.fewest && !is_opposed;
        let differ = found
            .count(|it| matches!(it, Finding::Behind { .. } | Finding::Ahead | Finding::Rebooted));
        // No lead is renewed while a doubt is open, so one that cannot be settled would spoil every later step.
        let drifted = found.count(|it| it == Finding::Drifted);
        if has_stepped && (differ >= by.needed || found.leads() < by.needed + differ + drifted) {
            (self.former, self.old_line, self.absence) = (None, None, None);
            self.awaits_referees = false;
            self.comparisons = Comparisons::new(fresh(), now);
        } else if is_nothing_undone && open.is_some() && found.are_new(by) {
            // The lanes have met their peers on the strength of this verdict.
            self.end_era(now, by, fresh);
        } else if is_nothing_undone {
            self.awaits_referees = false;
            if let Some(former) = &mut self.former {
                former.is_borne_out |= !has_stepped || found.borne_out_at(by).is_some();
            }
        } else if is_waiting && is_opposed && !by.are_masters && has_waited(for_any) {
            // There may be too few other peers ever to settle a doubt, which would spoil every later one.
            self.end_era(now, by, fresh);
        } else if self.awaits_referees && has_waited(for_any) {
            self.doubt_era(false, now, fresh);
        }
    }

    /// For the simulator, to which this is the same as to set the machine's counter back.
    pub fn move_forward(&mut self, by: Span) {
        self.moment.iter_mut().for_each(|it| it.counter += by);
        self.looked_at += by;
        self.fell_at.iter_mut().for_each(|it| *it += by);
        self.past.counter += by;
        if let Some((line, stepped_at)) = &mut self.old_line {
            (line.counter, *stepped_at) = (line.counter + by, *stepped_at + by);
        }
        self.comparisons.move_forward(by);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_expires_although_the_counter_is_perfect() {
        let after = |span| {
            let time = Timestamp::ZERO + span;
            Moment {
                counter: Monotonic::ZERO + span,
                time: Interval { earliest: time, latest: time },
            }
        };
        let mut mark = Mark::new(LogPosition::default(), Monotonic::ZERO, &mut || 1);
        mark.moment = Some(after(Span::ZERO));
        assert!(mark.clone().taken_over(after(Span::from_secs(8 * 60)).counter).is_some());
        assert!(mark.taken_over(after(Mark::LIFE + Span::from_secs(1)).counter).is_none());
    }

    /// The counter jumps forward by 2 s. Unless the sources have stepped back too, no peer need hear of that at once.
    #[test]
    fn a_jump_does_not_delay_the_news_of_a_step_back() {
        let by = Referees { ids: vec![1, 2], are_masters: true, needed: 2, fewest: 2 };
        for step in [Span::ZERO, Span::from_secs(3)] {
            let mut draws = 1..;
            let fresh = &mut || draws.next().unwrap();
            let (mut mark, mut id) = (Mark::new(LogPosition::default(), Monotonic::ZERO, fresh), 0);
            for tenth in 100..110 {
                let passed = Span::from_millis(100 * tenth);
                let (jump, step) =
                    if tenth < 107 { Default::default() } else { (Span::from_secs(2), step) };
                let (now, time) =
                    (Monotonic::ZERO + passed + jump, Timestamp::ZERO + passed - step);
                id = if tenth < 107 { mark.id } else { id };
                mark.look(now, Some(Interval { earliest: time, latest: time }), &by, fresh);
                let question = mark.question(now, &by).unwrap();
                let counter = Monotonic::ZERO + passed;
                for &master in &by.ids {
                    let answer = CounterAnswer { question, first_count: 0, counter, time };
                    mark.hear((master, answer, now), &by, fresh);
                }
            }
            assert_eq!(mark.id != id, step > Span::ZERO);
        }
    }
}
