//! What a node's masters remember for it, since a backup of its host could not.
//!
//! Each thing is the count of a [`Reminder`], which the node tells them and of which they tell back the highest:
//!
//! - The epoch of the cluster file, under an id that the whole cluster shares. Hosts that are restored with an old
//!   file know only each other, but cannot serve without their masters. `models/old_file.pml` has the argument.
//! - The saved [`ProvedPast::whole_at`]. It is told only once it is on the disk, so only an old disk has less than they do.
//!
//! One master is believed on those, since a lie costs only a start's wait.
//!
//! They also keep the epoch of the last write-off, which stops a node that runs and lacks it. A lie would stop every
//! node, so a majority outvotes it. A node that has been paused needs a majority's word too: see `models/fence.pml`.

use std::collections::BTreeMap;

use meridian_engine::{ProvedPast, RollbackEvidence, UNASKED_MAX};
use meridian_model::NodeId;
use meridian_time::{Monotonic, Reminder, Span, Timestamp};

/// Until every master has answered.
const ASKING: Span = Span::from_millis(100);
/// A master that has rebooted is told again this soon.
const TELLING: Span = Span::from_secs(1);
const _: () = assert!(2 * TELLING.as_nanos() < UNASKED_MAX.as_nanos());
/// The subject of the first node's count.
const WHOLE_AT: u32 = Reminder::WHOLE_AT.start;

/// The masters that remember for a node.
#[derive(Clone, Debug, Default)]
pub struct Rememberers {
    pub names: Vec<String>,
    /// So many must have answered before the node goes by what they say. With 0 it does without them.
    fewest: usize,
}

impl Rememberers {
    /// All that the region's nodes ask. A node goes by a majority.
    pub fn new(names: Vec<String>) -> Self {
        Self { fewest: (names.len() / 2 + 1).min(names.len()), names }
    }
}

/// What a node tells its masters of its cluster file.
#[derive(Clone, Copy, Debug, Default)]
pub struct Epochs {
    pub newest: u32,
    /// That of its last write-off, or 0.
    pub write_off: u32,
}

pub struct Remembered {
    pub masters: Rememberers,
    epoch: Count,
    write_off: Count,
    /// The first round since the process last stood still.
    woke_in: Option<u64>,
    /// The write-off that the masters last stopped this node for. A lane goes on only once it has that file too.
    stopped_for: u32,
    whole_at: Count,
    whole_at_start: u64,
    has_saved_more: bool,
    /// Answers to earlier rounds were for another process, and may be from before a restore.
    first_round: u64,
    round: u64,
    asked_at: Option<Monotonic>,
    is_due: bool,
}

impl Remembered {
    /// `saved` is the proof that the start goes by.
    pub fn new(
        (cluster_id, me): (&str, NodeId),
        epochs: Epochs,
        saved: ProvedPast,
        masters: Rememberers,
        random: u64,
    ) -> Self {
        let count = |subject: u32, own| Count::new(Reminder::id(cluster_id, subject), own);
        Self {
            masters,
            epoch: count(Reminder::EPOCH, epochs.newest.into()),
            write_off: count(Reminder::WRITE_OFF, epochs.write_off.into()),
            woke_in: None,
            stopped_for: 0,
            whole_at: count(WHOLE_AT + u32::from(me), nanos(saved.whole_at)),
            whole_at_start: nanos(saved.whole_at),
            has_saved_more: false,
            first_round: random >> 1,
            round: random >> 1,
            asked_at: None,
            is_due: true,
        }
    }

    /// For a new cluster file.
    pub fn follow(&mut self, epochs: Epochs, masters: Rememberers) {
        if self.may_be_written_off() {
            self.stopped_for = epochs.write_off;
        }
        self.epoch.own = self.epoch.own.max(epochs.newest.into());
        self.write_off.own = self.write_off.own.max(epochs.write_off.into());
        self.counts().into_iter().for_each(|it| it.tally(&masters));
        (self.masters, self.is_due) = (masters, true);
    }

    fn counts(&mut self) -> [&mut Count; 3] {
        [&mut self.epoch, &mut self.whole_at, &mut self.write_off]
    }

    /// Each master's newest round, if it did or did not name a write-off in it that we lack.
    fn rounds_that(&self, name_one: bool) -> impl Iterator<Item = u64> {
        let heard = self.masters.names.iter().filter_map(|name| self.write_off.heard.get(name));
        heard.filter(move |it| (it.1 > self.write_off.own) == name_one).map(|it| it.0)
    }

    /// Whether something has raised that doubt, and no majority has answered against it since.
    fn may_be_written_off(&self) -> bool {
        // The others' answers to the same round may be on their way.
        let named = self.rounds_that(true).max().map(|it| it - 1);
        let is_outvoted = |since| {
            self.rounds_that(false).filter(|&it| it >= since).count() >= self.masters.fewest
        };
        named.max(self.woke_in).is_some_and(|since| !is_outvoted(since))
    }

    pub fn note_saved(&mut self, proof: ProvedPast) {
        self.has_saved_more |= nanos(proof.whole_at) > self.whole_at.own;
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
            // A lone master may have been put back with the nodes that ask it.
            masters_remember: self.masters.fewest > 0 && self.masters.names.len() > 1,
            least_epoch: if self.may_be_written_off() { u32::MAX } else { self.stopped_for },
            asked_at: self.asked_at.filter(|_| self.masters.fewest > 0),
            round_asked: self.round - self.first_round,
            round_answered: self.epoch.last_round.map_or(0, |it| it - self.first_round),
            may_be_rewound: whole_at.is_none_or(|it| it > self.whole_at.own),
            is_restored,
            may_lack_writes: false,
        }
    }

    /// Those for each of the masters, if they are due.
    pub fn reminders(&mut self, now: Monotonic) -> Option<Vec<Reminder>> {
        let masters = self.masters.names.len();
        // The few that answer first may be those that have forgotten.
        let has_all = self.counts().iter().all(|it| it.answers == masters);
        let is_in_doubt = self.may_be_written_off() || self.rounds_that(true).next().is_some();
        let period = if has_all && !is_in_doubt { TELLING } else { ASKING };
        let unasked = self.asked_at.map(|then| now - then);
        let is_early = !self.is_due && unasked.is_some_and(|it| (Span::ZERO..period).contains(&it));
        let is_news = std::mem::take(&mut self.has_saved_more);
        if masters == 0 {
            return None;
        } else if is_early {
            // A disk that is put back by less than this delay goes unnoticed.
            let Count { id, own: count, .. } = self.whole_at;
            return is_news.then(|| vec![Reminder { id, count, round: self.round }]);
        }
        let round = self.round + 1;
        (self.round, self.asked_at, self.is_due) = (round, Some(now), false);
        if unasked > Some(UNASKED_MAX) {
            self.woke_in = Some(round);
        }
        Some(self.counts().map(|it| Reminder { id: it.id, count: it.own, round }).into())
    }

    pub fn hear(&mut self, master: &str, Reminder { id, count, round }: Reminder) {
        let Self { epoch, whole_at, write_off, .. } = self;
        if let Some(it) = [epoch, whole_at, write_off].into_iter().find(|it| it.id == id)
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
        let masters = Rememberers::new(masters.iter().map(|&it| it.into()).collect());
        Remembered::new(
            ("ours", 0),
            Epochs { newest: 1, write_off: 0 },
            whole_at(5),
            masters,
            random,
        )
    }

    fn ask(it: &mut Remembered, now: Span) -> [Reminder; 3] {
        it.reminders(Monotonic::ZERO + now).unwrap().try_into().unwrap()
    }

    /// Those that it names answer with that write-off.
    fn answer(it: &mut Remembered, question: Reminder, masters: &[&str], count: u64) {
        masters.iter().for_each(|master| it.hear(master, Reminder { count, ..question }));
    }

    fn is_fenced(it: &Remembered, epoch: u32, now: Span) -> bool {
        it.rollback_evidence(false).fences(epoch, Monotonic::ZERO + now)
    }

    #[test]
    fn one_master_that_names_a_write_off_stops_a_node_unless_a_majority_outvotes_it() {
        let mut it = start(&["a", "b", "c"], 0);
        for (second, others, stops) in
            [(0, &["b", "c"][..], false), (1, &["b"], false), (2, &["b"], true), (3, &["c"], false)]
        {
            let [.., question] = ask(&mut it, TELLING * second);
            answer(&mut it, question, others, 0);
            answer(&mut it, question, &["a"], 2);
            assert_eq!(is_fenced(&it, 1, TELLING * second), stops, "at {second} s");
        }
    }

    #[test]
    fn a_node_that_was_written_off_goes_on_only_in_lanes_that_have_the_file() {
        let mut it = start(&["a", "b", "c"], 0);
        let [.., question] = ask(&mut it, Span::ZERO);
        answer(&mut it, question, &["a", "b"], 2);
        assert!(is_fenced(&it, 1, Span::ZERO));
        it.follow(Epochs { newest: 2, write_off: 2 }, it.masters.clone());
        assert_eq!([1, 2].map(|epoch| is_fenced(&it, epoch, Span::ZERO)), [true, false]);
    }

    #[test]
    fn after_a_pause_only_a_majoritys_answers_to_new_questions_let_a_node_go_on() {
        let (mut it, woken) = (start(&["a", "b", "c"], 0), UNASKED_MAX + ASKING);
        let [.., before] = ask(&mut it, Span::ZERO);
        assert_eq!([UNASKED_MAX, woken].map(|now| is_fenced(&it, 1, now)), [false, true]);
        let [.., after] = ask(&mut it, woken);
        answer(&mut it, before, &["a", "b", "c"], 0);
        answer(&mut it, after, &["a"], 0);
        assert!(is_fenced(&it, 1, woken));
        answer(&mut it, after, &["c"], 0);
        assert!(!is_fenced(&it, 1, woken));
    }

    #[test]
    fn only_answers_to_this_process_count_and_one_master_that_remembers_is_enough() {
        let [mut first, mut second] = [1_000, 2_000].map(|it| start(&["a", "b", "c"], it));
        let [[old, ..], [epoch, ..]] = [&mut first, &mut second].map(|it| ask(it, Span::ZERO));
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
            let [epoch, ..] = ask(&mut it, TELLING * second);
            masters.iter().for_each(|master| it.hear(master, epoch));
            assert_eq!(it.rollback_evidence(false).round_answered, answered);
        }
    }

    #[test]
    fn a_disk_may_be_rewound_until_it_has_saved_what_the_masters_remember() {
        let mut it = start(&["a", "b", "c"], 0);
        let [_, told, ..] = ask(&mut it, Span::ZERO);
        ["a", "b"].iter().for_each(|master| it.hear(master, Reminder { count: 9, ..told }));
        for (saved, is_rewound, has_caught_up) in [(5, true, false), (9, false, true)] {
            it.note_saved(whole_at(saved));
            assert_eq!(it.rollback_evidence(false).may_be_rewound, is_rewound);
            assert_eq!(it.has_caught_up(), has_caught_up);
        }
    }

    #[test]
    fn what_has_been_saved_is_told_at_once() {
        let mut it = start(&["a"], 0);
        let [_, first, _] = ask(&mut it, Span::ZERO);
        it.note_saved(whole_at(9));
        assert_eq!(it.reminders(Monotonic::ZERO), Some(vec![Reminder { count: 9, ..first }]));
        assert_eq!(it.reminders(Monotonic::ZERO), None);
    }

    #[test]
    fn a_lone_master_speaks_for_no_silent_node() {
        let mut it = start(&["a"], 0);
        let [epoch, ..] = ask(&mut it, Span::ZERO);
        it.hear("a", Reminder { count: 4, ..epoch });
        let evidence = it.rollback_evidence(false);
        assert_eq!((evidence.newest_epoch, evidence.masters_remember), (Some(4), false));
    }
}
