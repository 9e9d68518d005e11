//! What a node's masters remember for it, since a backup of its host could not.
//!
//! Each thing is the count of a [`Tally`], which the node tells them and of which they tell back the highest:
//!
//! - The epoch of the cluster file, under an id that the whole cluster shares. Hosts that are restored with an old
//!   file know only each other, but cannot serve without their masters. `models/old_file.pml` has the argument.
//! - The saved [`Proof::whole_at`]. It is told only once it is on the disk, so only an old disk has less than they do.
//!
//! One master is believed, since a lie costs only a wait.

use std::collections::BTreeMap;

use meridian_engine::Proof;
use meridian_model::NodeId;
use meridian_time::{CounterAnswer, CounterQuestion, Monotonic, Span, Tally};

use crate::Referees;

/// A master that has rebooted is told again this soon.
const TELLING: Span = Span::from_secs(1);

pub struct Remembered {
    epoch: Count,
    whole_at: Count,
}

impl Remembered {
    pub fn new(cluster_id: &str, me: NodeId, epoch: u32) -> Self {
        let id = u64::from(crc32fast::hash(cluster_id.as_bytes()));
        Self {
            epoch: Count::new(Tally { id, count: epoch.into() }),
            whole_at: Count::new(Tally { id: id + ((u64::from(me) + 1) << 32), count: 0 }),
        }
    }

    pub fn follow(&mut self, epoch: u32) {
        self.epoch.raise(epoch.into());
        self.epoch.asked_at = None;
    }

    /// For the proof that a start goes by, and each that is saved after it.
    pub fn note_saved(&mut self, proof: Proof) {
        self.whole_at.raise(proof.whole_at.as_nanos().try_into().unwrap_or(0));
    }

    /// For [`Standing::newest_epoch`](meridian_engine::Standing).
    pub(crate) fn newest_epoch(&self, era: u32, by: &Referees) -> Option<u32> {
        self.epoch.highest(era, by).map(|it| it.try_into().unwrap_or(u32::MAX))
    }

    /// For [`Standing::may_be_rewound`](meridian_engine::Standing).
    pub(crate) fn may_be_rewound(&self, era: u32, by: &Referees) -> bool {
        self.whole_at.highest(era, by).is_none_or(|it| it > self.whole_at.own.count)
    }

    /// The questions for the masters that are due.
    pub fn questions(
        &mut self,
        era: u32,
        now: Monotonic,
        by: &Referees,
    ) -> [Option<CounterQuestion>; 2] {
        [&mut self.epoch, &mut self.whole_at].map(|it| it.question(era, now, by))
    }

    /// It ignores the answers to other questions. `at` is when this one came.
    pub fn hear(&mut self, master: u32, answer: CounterAnswer, at: Monotonic) {
        self.epoch.hear(master, answer, at);
        self.whole_at.hear(master, answer, at);
    }
}

struct Count {
    own: Tally,
    /// The mark's era and the counter when it was first seen. Answers to earlier questions may be from before a restore.
    since: Option<(u32, Monotonic)>,
    asked_at: Option<Monotonic>,
    /// Each master's newest answer, with when it was asked.
    heard: BTreeMap<u32, (Monotonic, u64)>,
}

impl Count {
    fn new(own: Tally) -> Self {
        Self { own, since: None, asked_at: None, heard: BTreeMap::new() }
    }

    fn raise(&mut self, count: u64) {
        self.own.count = self.own.count.max(count);
    }

    /// None until enough have answered in this era. Stock servers remember nothing.
    fn highest(&self, era: u32, by: &Referees) -> Option<u64> {
        if !by.are_masters {
            return Some(0);
        }
        let told = by.ids.iter().filter_map(|id| self.heard.get(id)).map(|it| it.1);
        let is_known =
            self.since.is_some_and(|it| it.0 == era) && told.clone().count() >= by.fewest;
        told.max().filter(|_| is_known)
    }

    fn question(&mut self, era: u32, now: Monotonic, by: &Referees) -> Option<CounterQuestion> {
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

    fn hear(&mut self, master: u32, answer: CounterAnswer, at: Monotonic) {
        let CounterQuestion { tally, asked_at } = answer.question;
        let is_new = self.since.is_some_and(|it| (it.1..=at).contains(&asked_at))
            && self.heard.get(&master).is_none_or(|last| last.0 < asked_at || last.0 > at);
        if tally.id == self.own.id && is_new {
            self.heard.insert(master, (asked_at, tally.count));
        }
    }
}

#[test]
fn only_answers_from_this_era_count_and_one_master_that_remembers_is_enough() {
    let by = Referees { ids: vec![1, 2, 3], are_masters: true, needed: 2, fewest: 2 };
    let (mut epochs, at) =
        (Count::new(Tally { id: 5, count: 1 }), |secs| Monotonic::ZERO + Span::from_secs(secs));
    let answer = |question: CounterQuestion, count| CounterAnswer {
        question: CounterQuestion { tally: Tally { count, ..question.tally }, ..question },
        ..Default::default()
    };
    let first = epochs.question(7, at(1), &by).unwrap();
    epochs.hear(1, answer(first, 1), at(1));
    assert_eq!(epochs.highest(7, &by), None);
    epochs.hear(2, answer(first, 1), at(1));
    assert_eq!((epochs.highest(7, &by), epochs.highest(8, &by)), (Some(1), None));

    let second = epochs.question(8, at(2), &by).unwrap();
    (1..=3).for_each(|master| epochs.hear(master, answer(first, 1), at(2)));
    assert_eq!(epochs.highest(8, &by), None);
    epochs.hear(1, answer(second, 1), at(2));
    epochs.hear(3, answer(second, 4), at(2));
    assert_eq!(epochs.highest(8, &by), Some(4));
}
