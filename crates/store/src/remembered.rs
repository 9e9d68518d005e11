//! What a node's masters remember for it, since a backup of its host could not.
//!
//! Each thing is the count of a [`Reminder`], which the node tells them and of which they tell back the highest:
//!
//! - The epoch of the cluster file, under an id that the whole cluster shares. Hosts that are restored with an old
//!   file know only each other, but cannot serve without their masters. `models/old_file.pml` has the argument.
//! - The saved [`ProvedPast::whole_at`]. It is told only once it is on the disk, so only an old disk has less than they do.
//!
//! One master is believed, since a lie costs only a wait.

use std::collections::BTreeMap;

use meridian_engine::{ProvedPast, RollbackEvidence};
use meridian_model::NodeId;
use meridian_time::{Monotonic, Reminder, Span, Timestamp};

/// Until every master has answered.
const ASKING: Span = Span::from_millis(100);
/// A master that has rebooted is told again this soon.
const TELLING: Span = Span::from_secs(1);
/// The subject of the first node's count.
const WHOLE_AT: u32 = 1;

/// The masters that remember for a node.
#[derive(Clone, Debug, Default)]
pub struct Rememberers {
    pub names: Vec<String>,
    /// So many must have answered before the node goes by what they say. With 0 it does without them.
    fewest: usize,
}

impl Rememberers {
    /// `names` are the masters on other machines that take reminders, which a stock NTP server does not.
    /// If the `liars` could be all of them, the node does without. It still tells them, since other nodes may go by them.
    pub fn new(names: Vec<String>, liars: usize) -> Self {
        let enough = (liars + 1).max(2);
        let fewest = if names.len() < enough { 0 } else { (names.len() - liars).min(enough) };
        Self { fewest, names }
    }
}

pub struct Remembered {
    pub masters: Rememberers,
    epoch: Count,
    whole_at: Count,
    whole_at_start: u64,
    /// Answers to earlier rounds were for another process, and may be from before a restore.
    first_round: u64,
    round: u64,
    asked_at: Option<Monotonic>,
}

impl Remembered {
    /// `saved` is the proof that the start goes by.
    pub fn new(
        (cluster_id, me): (&str, NodeId),
        epoch: u32,
        saved: ProvedPast,
        masters: Rememberers,
        random: u64,
    ) -> Self {
        let id = u64::from(crc32fast::hash(cluster_id.as_bytes()));
        let count = |subject: u32, own| Count::new(id + (u64::from(subject) << 32), own);
        Self {
            masters,
            epoch: count(Reminder::EPOCH, epoch.into()),
            whole_at: count(WHOLE_AT + u32::from(me), nanos(saved.whole_at)),
            whole_at_start: nanos(saved.whole_at),
            first_round: random >> 1,
            round: random >> 1,
            asked_at: None,
        }
    }

    /// For a new cluster file.
    pub fn follow(&mut self, epoch: u32, masters: Rememberers) {
        self.epoch.own = self.epoch.own.max(epoch.into());
        for it in [&mut self.epoch, &mut self.whole_at] {
            it.tally(&masters);
        }
        (self.masters, self.asked_at) = (masters, None);
    }

    pub fn note_saved(&mut self, proof: ProvedPast) {
        self.whole_at.own = self.whole_at.own.max(nanos(proof.whole_at));
    }

    /// Whether the disk says that all the replicas have rejoined since this start.
    pub fn has_caught_up(&self) -> bool {
        self.whole_at.own > self.whole_at_start
    }

    pub fn rollback_evidence(&self, is_restored: bool) -> RollbackEvidence {
        let [epoch, whole_at] = [&self.epoch, &self.whole_at].map(|it| it.highest(&self.masters));
        RollbackEvidence {
            newest_epoch: epoch.map(|it| it.try_into().unwrap_or(u32::MAX)),
            masters_remember: self.masters.fewest > 0,
            round_asked: self.round - self.first_round,
            round_answered: self.epoch.last_round.map_or(0, |it| it - self.first_round),
            may_be_rewound: whole_at.is_none_or(|it| it > self.whole_at.own),
            is_restored,
            may_lack_writes: false,
        }
    }

    /// Those for each of the masters, if they are due.
    pub fn reminders(&mut self, now: Monotonic) -> Option<[Reminder; 2]> {
        let (counts, names) = ([&self.epoch, &self.whole_at], &self.masters.names);
        // The few that answer first may be those that have forgotten.
        let has_all = counts.iter().all(|it| it.answers == names.len());
        let period = if has_all { TELLING } else { ASKING };
        let is_early =
            self.asked_at.is_some_and(|then| (Span::ZERO..period).contains(&(now - then)));
        if is_early || names.is_empty() {
            return None;
        }
        (self.round, self.asked_at) = (self.round + 1, Some(now));
        Some(counts.map(|it| Reminder { id: it.id, count: it.own, round: self.round }))
    }

    pub fn hear(&mut self, master: &str, Reminder { id, count, round }: Reminder) {
        let counts = [&mut self.epoch, &mut self.whole_at];
        if let Some(it) = counts.into_iter().find(|it| it.id == id)
            && (self.first_round + 1..=self.round).contains(&round)
        {
            let newest = it.heard.entry(master.into()).or_default();
            *newest = (round, count).max(*newest);
            it.tally(&self.masters);
        }
    }
}

fn nanos(time: Timestamp) -> u64 {
    time.as_nanos().try_into().unwrap_or(0)
}

struct Count {
    id: u64,
    own: u64,
    /// The round and the count of each master's newest answer.
    heard: BTreeMap<String, (u64, u64)>,
    /// How many of the present masters have answered, and the highest of their counts.
    answers: usize,
    highest: u64,
    /// Enough of them have answered this round or a later one.
    last_round: Option<u64>,
}

impl Count {
    fn new(id: u64, own: u64) -> Self {
        Self { id, own, heard: BTreeMap::new(), answers: 0, highest: 0, last_round: None }
    }

    fn tally(&mut self, masters: &Rememberers) {
        let mut heard =
            Vec::from_iter(masters.names.iter().filter_map(|name| self.heard.get(name)));
        heard.sort_unstable();
        (self.answers, self.highest) =
            (heard.len(), heard.iter().map(|it| it.1).max().unwrap_or(0));
        self.last_round = heard.iter().nth_back(masters.fewest.saturating_sub(1)).map(|it| it.0);
    }

    /// None until enough have answered.
    fn highest(&self, masters: &Rememberers) -> Option<u64> {
        match masters.fewest {
            0 => Some(0),
            fewest => (self.answers >= fewest).then_some(self.highest),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn whole_at(nanos: i64) -> ProvedPast {
        ProvedPast { whole_at: Timestamp::from_nanos(nanos), ..ProvedPast::default() }
    }

    fn start(masters: &[&str], random: u64) -> Remembered {
        let masters = Rememberers::new(masters.iter().map(|&it| it.into()).collect(), 1);
        Remembered::new(("ours", 0), 1, whole_at(5), masters, random)
    }

    #[test]
    fn only_answers_to_this_process_count_and_one_master_that_remembers_is_enough() {
        let [mut first, mut second] = [1_000, 2_000].map(|it| start(&["a", "b", "c"], it));
        let [[old, ..], [epoch, ..]] =
            [&mut first, &mut second].map(|it| it.reminders(Monotonic::ZERO).unwrap());
        ["a", "b", "c"].iter().for_each(|master| second.hear(master, old));
        second.hear("a", epoch);
        assert_eq!(second.rollback_evidence(false).newest_epoch, None);
        second.hear("b", epoch);
        assert_eq!(second.rollback_evidence(false).newest_epoch, Some(1));
        second.hear("c", Reminder { count: 4, ..epoch });
        assert_eq!(second.rollback_evidence(false).newest_epoch, Some(4));
    }

    #[test]
    fn a_round_counts_as_answered_once_enough_masters_have_answered_it() {
        let mut it = start(&["a", "b", "c"], 1_000);
        for (second, masters, answered) in [(0, &["a", "b"][..], 1), (1, &["a"], 1), (2, &["c"], 2)]
        {
            let [epoch, ..] = it.reminders(Monotonic::ZERO + TELLING * second).unwrap();
            masters.iter().for_each(|master| it.hear(master, epoch));
            assert_eq!(it.rollback_evidence(false).round_answered, answered);
        }
    }

    #[test]
    fn a_disk_may_be_rewound_until_it_has_saved_what_the_masters_remember() {
        let mut it = start(&["a", "b", "c"], 0);
        let [_, told, ..] = it.reminders(Monotonic::ZERO).unwrap();
        ["a", "b"].iter().for_each(|master| it.hear(master, Reminder { count: 9, ..told }));
        for (saved, is_rewound, has_caught_up) in [(5, true, false), (9, false, true)] {
            it.note_saved(whole_at(saved));
            assert_eq!(it.rollback_evidence(false).may_be_rewound, is_rewound);
            assert_eq!(it.has_caught_up(), has_caught_up);
        }
    }

    #[test]
    fn masters_that_are_too_few_to_go_by_are_still_told() {
        let mut it = start(&["a"], 0);
        let [epoch, ..] = it.reminders(Monotonic::ZERO).unwrap();
        it.hear("a", Reminder { count: 4, ..epoch });
        let evidence = it.rollback_evidence(false);
        assert_eq!((evidence.newest_epoch, evidence.masters_remember), (Some(0), false));
    }

    #[test]
    fn a_node_under_stock_servers_waits_for_no_answer() {
        let mut it = start(&[], 0);
        assert_eq!(it.reminders(Monotonic::ZERO), None);
        assert_eq!(
            it.rollback_evidence(false),
            RollbackEvidence { newest_epoch: Some(0), ..RollbackEvidence::default() }
        );
    }
}
