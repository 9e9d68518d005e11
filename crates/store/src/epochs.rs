//! The newest epoch of the cluster file that a node's masters have heard of.
//!
//! Hosts that are restored with an old file know only each other, and no newer node need be in reach. But they
//! cannot serve without their masters. So each node tells those its epoch, as the count of a [`Tally`] that the whole
//! cluster shares, and they tell back the highest. `models/old_file.pml` has the argument.

use std::collections::BTreeMap;

use meridian_time::{CounterAnswer, CounterQuestion, Monotonic, Span, Tally};

use crate::Referees;

/// A master that has rebooted is told again this soon.
const TELLING: Span = Span::from_secs(1);

pub struct Epochs {
    own: Tally,
    /// The mark's era and the counter when it was first seen. Answers to earlier questions may be from before a restore.
    since: Option<(u32, Monotonic)>,
    asked_at: Option<Monotonic>,
    /// Each master's newest answer, with when it was asked.
    heard: BTreeMap<u32, (Monotonic, u32)>,
}

impl Epochs {
    pub fn new(cluster_id: &str, epoch: u32) -> Self {
        let own = Tally { id: crc32fast::hash(cluster_id.as_bytes()).into(), count: epoch.into() };
        Self { own, since: None, asked_at: None, heard: BTreeMap::new() }
    }

    pub fn follow(&mut self, epoch: u32) {
        (self.own.count, self.asked_at) = (self.own.count.max(epoch.into()), None);
    }

    /// For [`Standing::newest_epoch`](meridian_engine::Standing). One master is believed, since a lie costs only a wait.
    pub fn newest(&self, era: u32, by: &Referees) -> Option<u32> {
        if !by.are_masters {
            return Some(0);
        }
        let told = by.ids.iter().filter_map(|id| self.heard.get(id)).map(|it| it.1);
        let is_known =
            self.since.is_some_and(|it| it.0 == era) && told.clone().count() >= by.fewest;
        told.max().filter(|_| is_known)
    }

    /// The next question for the masters, if one is due.
    pub fn question(&mut self, era: u32, now: Monotonic, by: &Referees) -> Option<CounterQuestion> {
        if self.since.is_none_or(|it| it.0 != era || it.1 > now) {
            (self.since, self.asked_at) = (Some((era, now)), None);
            self.heard.clear();
        }
        // The few that answer first may be those that have forgotten.
        let period = if self.heard.len() < by.ids.len() { by.period() } else { TELLING };
        let is_early =
            self.asked_at.is_some_and(|then| (Span::ZERO..period).contains(&(now - then)));
        (by.are_masters && !is_early).then(|| {
            self.asked_at = Some(now);
            CounterQuestion { tally: self.own, asked_at: now }
        })
    }

    /// It ignores the answers to other questions. `at` is when this one came.
    pub fn hear(&mut self, master: u32, answer: CounterAnswer, at: Monotonic) {
        let CounterQuestion { tally, asked_at } = answer.question;
        let is_new = self.since.is_some_and(|it| (it.1..=at).contains(&asked_at))
            && self.heard.get(&master).is_none_or(|last| last.0 < asked_at || last.0 > at);
        if tally.id == self.own.id && is_new {
            self.heard.insert(master, (asked_at, tally.count.try_into().unwrap_or(u32::MAX)));
        }
    }
}

#[test]
fn only_answers_from_this_era_count_and_one_master_that_remembers_is_enough() {
    let by = Referees { ids: vec![1, 2, 3], are_masters: true, needed: 2, fewest: 2 };
    let (mut epochs, at) = (Epochs::new("a", 1), |secs| Monotonic::ZERO + Span::from_secs(secs));
    let answer = |question: CounterQuestion, count| CounterAnswer {
        question: CounterQuestion { tally: Tally { count, ..question.tally }, ..question },
        ..Default::default()
    };
    let first = epochs.question(7, at(1), &by).unwrap();
    epochs.hear(1, answer(first, 1), at(1));
    assert_eq!(epochs.newest(7, &by), None);
    epochs.hear(2, answer(first, 1), at(1));
    assert_eq!((epochs.newest(7, &by), epochs.newest(8, &by)), (Some(1), None));

    let second = epochs.question(8, at(2), &by).unwrap();
    (1..=3).for_each(|master| epochs.hear(master, answer(first, 1), at(2)));
    assert_eq!(epochs.newest(8, &by), None);
    epochs.hear(1, answer(second, 1), at(2));
    epochs.hear(3, answer(second, 4), at(2));
    assert_eq!(epochs.newest(8, &by), Some(4));
}
