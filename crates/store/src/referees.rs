//! How a node's counter stands against those of other machines, its *referees*.
//!
//! A step of the time sources moves no counter. A restore from a snapshot sets one back against all the
//! others. A host that hides this by setting the counter forward cannot hide the [`Tally`], of which the
//! referees then remember more than the node does.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_engine::{CREEP_MAX, LOST_TIME_MAX, VERDICT_WAIT};
use meridian_model::{NodeId, Topology};
use meridian_time::{CounterAnswer, CounterQuestion, Monotonic, Span, Tally, Timestamp};

use crate::{Mark, Moment};

/// So that a mark fits its file.
pub const REFEREES_MAX: usize = 16;
/// Three regions have at most three of these each, so half are left when one is lost.
const PEERS_MAX: usize = 8;
/// Two counters have run on alike if they have parted by at most this. A master's round trip may hide as much again.
pub(crate) const SLACK: Span = Span::from_nanos(LOST_TIME_MAX.as_nanos() / 2);
/// More than any two healthy counters drift apart.
pub(crate) const DRIFT_ONE_IN: i64 = 1_000;
/// The most that they do.
const PARTING_ONE_IN: i64 = 2_500;

/// Whom a node asks. Each is on a machine of its own, which is not the node's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Referees {
    /// The numbers that the driver has given to its masters, or else node ids.
    pub ids: Vec<u32>,
    pub are_masters: bool,
    /// More than may lie, and never one alone, which may have been frozen for as long as we were put back.
    pub(crate) needed: usize,
    /// After a pause, so many will do if the rest stay silent: all but the masters that may fail, or one peer.
    pub(crate) fewest: usize,
}

impl Referees {
    /// `masters` are those on other machines that tell their counters, which a stock NTP server does not.
    pub fn new(mut masters: Vec<u32>, liars: usize, topology: &Topology, me: NodeId) -> Self {
        masters.truncate(REFEREES_MAX);
        let needed = (liars + 1).max(2);
        if masters.len() >= needed {
            let fewest = (masters.len() - liars).min(needed);
            return Self { ids: masters, are_masters: true, needed, fewest };
        }
        let ids = peers(topology, me);
        Self { needed: ids.len().div_ceil(2).max(2), ids, are_masters: false, fewest: 1 }
    }

    pub(crate) fn period(&self) -> Span {
        Span::from_millis(if self.are_masters { 100 } else { 250 })
    }

    /// After a pause: how long the slower referees are waited for, and how long the fewest.
    pub(crate) fn patience(&self) -> (Span, Span) {
        // The lanes stand still for the masters. They run on for peers, who may have yet to be connected.
        if self.are_masters {
            (SLACK * 2, SLACK * 2)
        } else {
            (self.round_trip_max(), VERDICT_WAIT)
        }
    }

    fn round_trip_max(&self) -> Span {
        if self.are_masters { SLACK } else { Span::from_millis(250) }
    }
}

/// From each region in turn, and spread over it, since neighbours in the file often share a host.
fn peers(topology: &Topology, me: NodeId) -> Vec<u32> {
    let (nodes, regions) = (&topology.nodes, topology.sharding.regions as usize);
    let mut machines = std::collections::BTreeSet::from([nodes[usize::from(me)].machine]);
    let mut by_region = vec![vec![]; regions];
    for id in (1..nodes.len()).map(|after| (usize::from(me) + after) % nodes.len()) {
        if !nodes[id].retired && machines.insert(nodes[id].machine) {
            by_region[usize::from(nodes[id].region) % regions].push(id as u32);
        }
    }
    let share = PEERS_MAX.div_ceil(regions);
    let mut ranked: Vec<_> = (by_region.iter())
        .flat_map(|ids| ids.iter().copied().step_by((ids.len() / share).max(1)).enumerate())
        .collect();
    ranked.sort_by_key(|it| it.0);
    ranked.into_iter().take(PEERS_MAX).map(|it| it.1).collect()
}

/// What a referee's newest answer says of our counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Finding {
    /// It has run on as the referee's has.
    Alike,
    /// It has lost time. If the referee tells the time as we do, our clock will never show that.
    Behind {
        is_hidden: bool,
    },
    Ahead,
    /// It is ahead, and the referee has forgotten us.
    Rebooted,
    /// The answer was slow, or there is nothing to compare it with.
    Unsure,
    /// The referee remembers a count that we do not.
    Undone,
    /// The two have parted by no more than drift may explain, but too far for any answer to find them alike.
    Drifted,
}

impl Finding {
    /// The referee would remember a higher count than ours, and does not.
    pub fn misses_nothing(self) -> bool {
        !matches!(self, Self::Undone | Self::Rebooted)
    }
}

/// How far a referee's counter was ahead of ours, give or take `error`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Lead {
    by: i64,
    error: i64,
    at: Monotonic,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Record {
    referee: u32,
    lead: Option<Lead>,
    /// With when its question was asked.
    finding: Option<(Finding, Monotonic)>,
    /// The time that the referee told in that answer.
    time: Timestamp,
    /// By that answer it has known our tally only since a gap or a break. It had lost it, or was not listening.
    is_new_to_us: bool,
    /// By that answer we have surely lost more time than a frame may be off, even if the answer was slow.
    shows_lost_time: bool,
    /// How far its counter has jumped since `lead`, by the word of too few others to renew that.
    jumped_by: i64,
    /// Unlike `lead`, it follows the answers whatever they show.
    last_lead: Option<Lead>,
    /// Its counter can be traced back only to then. None once a peer has shown that nothing was lost before.
    known_since: Option<Monotonic>,
    /// How far its time was ahead of its own counter, in its last answer.
    line: Option<Span>,
}

impl Record {
    fn trace(&mut self, lead: Lead, now: Monotonic, is_master: bool, slept: Span) {
        let follows = |then: &Lead| {
            let apart = lead.by.saturating_sub(then.by).saturating_abs();
            let unexplained = apart - then.error - lead.error - LOST_TIME_MAX.as_nanos();
            match is_master {
                // No silence of the masters may stop a group, and most of them must agree.
                true => unexplained <= drift(*then, lead),
                // Drift in a silence could make up for a restore. While we slept, there was nothing to undo.
                false => {
                    let silence = lead.at - then.at;
                    let hidden = (silence - slept).as_nanos() / PARTING_ONE_IN;
                    silence <= Mark::LIFE && unexplained <= (CREEP_MAX.as_nanos() - hidden).min(0)
                }
            }
        };
        match self.last_lead.filter(follows) {
            // A slow answer would fit both sides of a restore, and so would join them.
            Some(then) if then.error + drift(then, lead) < lead.error => {}
            Some(_) => self.last_lead = Some(lead),
            None => (self.last_lead, self.known_since) = (Some(lead), Some(now)),
        }
    }
}

/// Where an answer came from, and in what circumstances.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub referee: u32,
    pub at: Monotonic,
    /// The referee tells the time as we do, so we have lost none that our clock is yet to show.
    pub is_on_our_line: bool,
    /// The leads are from before a break or a gap that they are yet to explain.
    pub keeps_leads: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Comparisons {
    tally: Tally,
    /// The count rises only once enough referees are known to have no higher one, and after a gap or a break
    /// most of them. A restored node would otherwise catch up with them while it cannot hear them.
    raised_at: Monotonic,
    asked_at: Option<Monotonic>,
    /// Earlier questions count for nothing.
    since: Monotonic,
    /// The length of the gaps that the referees are yet to explain.
    pub slept: Span,
    records: Vec<Record>,
}

impl Comparisons {
    pub fn new(id: u64, since: Monotonic) -> Self {
        let tally = Tally { id, count: 0 };
        Self { tally, raised_at: since, asked_at: None, since, slept: Span::ZERO, records: vec![] }
    }

    /// Whatever the referees have said so far, something may have happened since.
    pub fn ask_anew(&mut self, now: Monotonic) {
        (self.since, self.raised_at, self.asked_at) = (now, now, None);
        self.records.iter_mut().for_each(|it| (it.finding, it.is_new_to_us) = (None, false));
    }

    pub fn since(&self) -> Monotonic {
        self.since
    }

    pub fn question(&mut self, now: Monotonic, period: Span) -> Option<CounterQuestion> {
        if self.asked_at.is_some_and(|then| (Span::ZERO..period).contains(&(now - then))) {
            return None;
        }
        self.since = self.since.min(now);
        self.asked_at = Some(now);
        Some(CounterQuestion { tally: self.tally, asked_at: now })
    }

    /// Forgets those who are no longer referees, and the leads that drift has worn out.
    pub fn prune(&mut self, referees: &Referees, now: Monotonic, life: Span) {
        self.records.retain(|it| referees.ids.contains(&it.referee));
        self.records.iter_mut().for_each(|it| _ = it.lead.take_if(|lead| now - lead.at > life));
    }

    pub fn has_been_heard(&self) -> bool {
        !self.records.is_empty()
    }

    pub fn leads(&self) -> usize {
        self.records.iter().filter(|it| it.lead.is_some()).count()
    }

    pub fn count(&self, is_it: impl Fn(Finding) -> bool) -> usize {
        self.findings().filter(|it| is_it(it.0)).count()
    }

    /// Those that miss nothing, but would not remember if they did.
    pub fn newcomers(&self) -> usize {
        self.records.iter().filter(|it| it.is_new_to_us).count()
    }

    /// Those that show by both tally and counter that nothing was undone.
    pub fn vouchers(&self) -> usize {
        let records = self.records.iter().filter(|it| !(it.shows_lost_time || it.is_new_to_us));
        records.filter_map(|it| it.finding).filter(|it| it.0.misses_nothing()).count()
    }

    fn findings(&self) -> impl Iterator<Item = (Finding, Monotonic)> {
        self.records.iter().filter_map(|it| it.finding)
    }

    /// Enough referees have found our counter like theirs, in answer to questions from then or later.
    pub fn borne_out_at(&self, referees: &Referees) -> Option<Monotonic> {
        self.found_alike_at(referees.needed)
    }

    fn found_alike_at(&self, count: usize) -> Option<Monotonic> {
        let alike = self.findings().filter(|it| it.0 == Finding::Alike);
        reached_by(count, alike.map(|it| it.1))
    }

    /// The fewest have found no sign of a restore, in answer to questions from then or later. As after a
    /// pause, the other peers have had a round trip in which to object.
    pub fn unopposed_at(&self, referees: &Referees) -> Option<Monotonic> {
        if referees.ids.is_empty() {
            return Some(Monotonic::MAX);
        }
        let moments = self.unopposing().map(|it| it.0);
        let wait = if referees.are_masters { Span::ZERO } else { referees.round_trip_max() };
        let by_fewest = reached_by(referees.fewest, moments.clone()).map(|it| it - wait);
        by_fewest.max(reached_by(referees.needed, moments))
    }

    /// Each with when it was asked.
    fn unopposing(&self) -> impl Iterator<Item = (Monotonic, &Record)> + Clone {
        let records = self.records.iter().filter(|it| !it.shows_lost_time && !it.is_new_to_us);
        records.filter_map(|it| Some((it.finding.filter(|it| it.0.misses_nothing())?.1, it)))
    }

    /// Whether too few of those behind [`Self::unopposed_at`] could have shown any restore.
    pub fn are_new(&self, referees: &Referees) -> bool {
        self.unopposed_at(referees).filter(|_| !referees.ids.is_empty()).is_some_and(|at| {
            let known = self.unopposing().filter(|it| it.0 >= at && it.1.known_since.is_none());
            known.count() < referees.fewest
        })
    }

    pub fn accept_those_known_at(&mut self, then: Monotonic) {
        self.records.iter_mut().for_each(|it| _ = it.known_since.take_if(|it| *it <= then));
    }

    /// Whether enough that we can trace have found that our counter lost no time.
    pub fn vouch_for_counter(&self, referees: &Referees) -> bool {
        let traced = self.records.iter().filter(|it| it.known_since.is_none());
        traced.filter(|it| it.finding.is_some() && !it.shows_lost_time).count() >= referees.fewest
    }

    /// Whether that referee's time has parted from its own counter since its last answer.
    pub fn has_line_moved(&mut self, referee: u32, answer: CounterAnswer) -> bool {
        let line = (answer.time - Timestamp::ZERO) - (answer.counter - Monotonic::ZERO);
        let record = self.records.iter_mut().find(|it| it.referee == referee);
        let last = record.and_then(|it| it.line.replace(line));
        last.is_some_and(|last| !(SLACK * -1..=SLACK).contains(&(line - last)))
    }

    /// Whether enough referees have moved their time to this line, while their counters ran on like ours.
    pub fn show_a_step_to(&self, line: Moment, referees: &Referees) -> bool {
        let shows = |it: &&Record| match it.finding {
            Some((Finding::Alike, asked_at)) => line.holds(it.time, asked_at, asked_at),
            _ => false,
        };
        self.records.iter().filter(shows).count() >= referees.needed
    }

    pub fn hear(&mut self, referees: &Referees, arrival: Arrival, answer: CounterAnswer) {
        let CounterQuestion { tally, asked_at } = answer.question;
        if tally.id != self.tally.id || !(self.since..=arrival.at).contains(&asked_at) {
            return;
        }
        let (took, borne_out_at) = (arrival.at - asked_at, self.borne_out_at(referees));
        let error = took.as_nanos() / 2;
        let by = answer.counter.as_nanos().saturating_sub(asked_at.as_nanos() + error);
        let (lead, is_prompt) =
            (Lead { by, error, at: asked_at }, took <= referees.round_trip_max());
        let is_undone = tally.count > self.tally.count;
        let is_new_to_us = arrival.keeps_leads && answer.first_count >= self.tally.short_count();
        let alike_for_fewest_at = self.found_alike_at(referees.fewest);
        let slept = self.slept;
        let record = self.record_of(arrival.referee);
        let last = record.finding;
        if last.is_some_and(|it| it.1 >= asked_at) {
            return;
        }
        // It was asked before enough had answered for any meeting, so there is no earlier time to speak for.
        if tally.count == 0 {
            record.last_lead.get_or_insert(lead);
        }
        record.trace(lead, arrival.at, referees.are_masters, slept);
        let finding = match record.lead.map(|then| compare(then, lead, arrival.is_on_our_line)) {
            _ if is_undone => Finding::Undone,
            Some(Finding::Ahead) if is_new_to_us => Finding::Rebooted,
            Some(finding) if is_prompt => finding,
            _ => Finding::Unsure,
        };
        (record.finding, record.time) = (Some((finding, asked_at)), answer.time);
        let is_far_behind = |then: Lead| {
            let then = Lead { by: then.by.saturating_add(record.jumped_by), ..then };
            compare(then, lead, true) == Finding::Behind { is_hidden: true }
        };
        let shows_lost_time = record.lead.is_some_and(is_far_behind);
        let showed_it = std::mem::replace(&mut record.shows_lost_time, shows_lost_time);
        record.is_new_to_us = is_new_to_us && finding.misses_nothing();
        // One that finds us behind has jumped itself, if the others have since found otherwise.
        let is_outvoted = last.is_some_and(|it| it.0 == finding && borne_out_at >= Some(it.1));
        let is_against_us = matches!(finding, Finding::Behind { .. } | Finding::Undone);
        // If it is only its delay that sets it apart, no later answer would be like it.
        let is_vaguer = finding == Finding::Unsure
            && record.lead.is_some_and(|then| then.error + drift(then, lead) < error);
        // A lead on a referee that has long told another time would expire, although it has not moved.
        let is_safe = arrival.is_on_our_line || finding == Finding::Alike;
        if is_prompt && !is_vaguer && is_safe && !arrival.keeps_leads {
            if !is_against_us || is_outvoted {
                (record.lead, record.jumped_by) = (Some(lead), 0);
            } else if showed_it && last.is_some_and(|it| alike_for_fewest_at >= Some(it.1)) {
                // The fewest are enough to meet a peer. Were they to die, this one must still be of use.
                record.jumped_by = record.lead.map_or(0, |then| lead.by.saturating_sub(then.by));
            }
        }
        let is_news = |it: &(Finding, _)| it.0.misses_nothing() && it.1 > self.raised_at;
        let familiar = self.records.iter().filter(|it| !it.is_new_to_us);
        // A count that stood still beside a dead referee would leave no trace on the others.
        let enough = if arrival.keeps_leads { referees.needed } else { referees.fewest };
        if familiar.filter_map(|it| it.finding).filter(is_news).count() >= enough {
            (self.tally.count, self.raised_at) = (self.tally.count + 1, arrival.at);
        }
    }

    fn record_of(&mut self, referee: u32) -> &mut Record {
        match self.records.iter().position(|it| it.referee == referee) {
            Some(place) => &mut self.records[place],
            None => self.records.push_mut(Record {
                referee,
                lead: None,
                finding: None,
                time: Timestamp::ZERO,
                is_new_to_us: false,
                shows_lost_time: false,
                jumped_by: 0,
                last_lead: None,
                known_since: None,
                line: None,
            }),
        }
    }

    pub fn move_forward(&mut self, by: Span) {
        let asked = self.records.iter_mut().flat_map(|it| &mut it.finding).map(|it| &mut it.1);
        let own = [&mut self.since, &mut self.raised_at].into_iter().chain(&mut self.asked_at);
        own.chain(asked).for_each(|it| *it += by);
        self.records.iter_mut().flat_map(|it| &mut it.known_since).for_each(|it| *it += by);
        let leads = self.records.iter_mut().flat_map(|it| [&mut it.lead, &mut it.last_lead]);
        for lead in leads.flatten() {
            (lead.by, lead.at) = (lead.by - by.as_nanos(), lead.at + by);
        }
    }
}

fn drift(then: Lead, now: Lead) -> i64 {
    (now.at - then.at).as_nanos().abs() / DRIFT_ONE_IN
}

/// The latest of the moments that `count` of them have reached.
fn reached_by(count: usize, moments: impl Iterator<Item = Monotonic>) -> Option<Monotonic> {
    let mut moments = Vec::from_iter(moments);
    moments.sort_unstable();
    moments.iter().rev().nth(count - 1).copied()
}

fn compare(then: Lead, now: Lead, is_hidden: bool) -> Finding {
    let lost = now.by.saturating_sub(then.by);
    let drift = drift(then, now);
    match lost.saturating_abs() {
        apart if apart <= SLACK.as_nanos() => Finding::Alike,
        apart if apart <= SLACK.as_nanos() + now.error => Finding::Unsure,
        apart if apart <= SLACK.as_nanos() + drift + then.error + now.error => Finding::Drifted,
        _ if lost > 0 => {
            Finding::Behind { is_hidden: is_hidden && lost > LOST_TIME_MAX.as_nanos() }
        }
        _ => Finding::Ahead,
    }
}

#[test]
fn a_peer_whose_jump_was_forgiven_still_shows_a_later_restore() {
    let by = Referees { ids: vec![1, 2], are_masters: false, needed: 2, fewest: 1 };
    let (mut found, mut at) = (Comparisons::new(7, Monotonic::ZERO), Monotonic::ZERO);
    // Each that answers is given with its lead in seconds.
    let mut is_unopposed = |leads: &[(u32, i64)]| {
        at += Span::from_secs(1);
        let question = found.question(at, by.period()).unwrap();
        for &(referee, lead) in leads {
            let (counter, time) = (at + Span::from_secs(lead), Timestamp::ZERO);
            let arrival = Arrival { referee, at, is_on_our_line: true, keeps_leads: false };
            found.hear(&by, arrival, CounterAnswer { question, first_count: 0, counter, time });
        }
        found.unopposed_at(&by) >= Some(at - by.round_trip_max())
    };
    for lead in [0, 0, 2, 2, 2] {
        assert!(is_unopposed(&[(1, 0), (2, lead)]));
    }
    assert!(is_unopposed(&[(2, 2)]));
    for _ in 0..5 {
        assert!(!is_unopposed(&[(2, 3)]));
    }
}

/// The slow answer had waited for its referee to start, so its middle is far from when it was given.
#[test]
fn a_slow_answer_does_not_spoil_a_good_lead() {
    let referees = Referees { ids: vec![1, 2], are_masters: false, needed: 2, fewest: 1 };
    let at = |millis| Monotonic::ZERO + Span::from_millis(millis);
    let mut comparisons = Comparisons::new(1, at(0));
    for (asked, answered, keeps_leads) in [(0, 30, false), (250, 455, false), (600, 630, true)] {
        let question = comparisons.question(at(asked), Span::ZERO).unwrap();
        let (counter, time) = (at(answered), Timestamp::ZERO);
        let arrival =
            Arrival { referee: 1, at: at(answered + 30), is_on_our_line: true, keeps_leads };
        comparisons.hear(
            &referees,
            arrival,
            CounterAnswer { question, first_count: 0, counter, time },
        );
    }
    assert_eq!(comparisons.count(|it| it == Finding::Alike), 1);
}
