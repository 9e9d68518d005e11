//! The oracle of order. Any node may end a request at the lower end of its reading, and begin the next at the upper end.

use std::collections::BTreeMap;

use meridian_clock::client::Reading;
use meridian_time::{Interval, Timestamp};

/// The intervals by which one node orders, at one instant.
#[derive(Clone, Copy)]
pub(super) struct Told {
    pub node: usize,
    pub region: usize,
    /// For a transfer.
    pub transfer: Interval,
    /// For a read or `Now`.
    pub answer: Interval,
}

impl Told {
    pub fn new(node: usize, region: usize, reading: Reading) -> Self {
        Self { node, region, transfer: reading.cover, answer: reading.cover }
    }
}

/// The highest lower end so far, and the node that had it.
type Mark = (Timestamp, usize);

#[derive(Default)]
pub(super) struct Marks {
    /// Nothing may be below a confirmed transfer.
    pub transfer: Mark,
    /// By region. No transfer may be below one of these, and no other answer either...
    answers: BTreeMap<usize, Mark>,
    /// ...unless it is another region's, and this is set.
    pub sources_part_unseen: bool,
}

impl Marks {
    pub fn raise(&mut self, told: Told) {
        self.transfer = self.transfer.max((told.transfer.earliest, told.node));
        let answer = self.answers.entry(told.region).or_default();
        *answer = (told.answer.earliest, told.node).max(*answer);
    }

    /// Says what that node is below, if anything.
    pub fn breach(&self, told: Told) -> Option<String> {
        let lower = told.transfer.latest.min(told.answer.latest);
        let answers = self.answers.iter().map(|(&region, &mark)| {
            let is_excused = self.sources_part_unseen && region != told.region;
            ("an answer", mark, if is_excused { told.transfer.latest } else { lower })
        });
        let mut all = [("a transfer", self.transfer, lower)].into_iter().chain(answers);
        let (kind, (mark, by), latest) = all.find(|(_, mark, latest)| *latest < mark.0)?;
        let (node, low) = (told.node, mark - latest);
        Some(format!("node {node} is {low} below what node {by} said had passed for {kind}"))
    }
}

#[test]
fn sources_that_part_unseen_excuse_only_two_answers_in_different_regions() {
    let told = |region, transfer, answer| {
        let [transfer, answer] =
            [transfer, answer].map(|it| Interval::point(Timestamp::from_nanos(it)));
        Told { node: region, region, transfer, answer }
    };
    for sources_part_unseen in [false, true] {
        let mut marks = Marks { sources_part_unseen, ..Marks::default() };
        marks.raise(told(0, 10, 20));
        let is_breach = |it| marks.breach(it).is_some();
        assert!(!is_breach(told(1, 20, 20)));
        assert_eq!(is_breach(told(1, 20, 10)), !sources_part_unseen);
        assert!(is_breach(told(0, 20, 10)), "an answer below its own region's");
        assert!(is_breach(told(1, 19, 20)), "a transfer below an answer");
        assert!(is_breach(told(1, 20, 9)), "an answer below a transfer");
    }
}
