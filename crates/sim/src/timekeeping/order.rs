//! The oracle of order. Any node may end a request at the lower end of its reading, and begin the next at the upper end.

use std::collections::BTreeMap;

use meridian_clock::client::Reading;
use meridian_time::{Interval, Regions, Timestamp};

/// The intervals by which one node orders, at one instant.
#[derive(Clone, Copy)]
pub(super) struct Told {
    pub node: usize,
    pub region: usize,
    /// For a transfer or a strong read.
    pub transfer: Interval,
    /// For a leased read or `Now`.
    pub answer: Interval,
}

impl Told {
    pub fn new(node: usize, region: usize, reading: Reading) -> Self {
        let Reading { cover, regions, .. } = reading;
        let Regions::Several { lag, lead, is_in_doubt } = regions else {
            return Self { node, region, transfer: cover, answer: cover };
        };
        let cover = Interval { latest: cover.latest + lead, ..cover };
        let transfer = Interval { earliest: cover.earliest - lag, ..cover };
        Self { node, region, transfer, answer: if is_in_doubt { transfer } else { cover } }
    }
}

/// The highest lower end so far, and the node that had it.
type Mark = (Timestamp, usize);

#[derive(Default)]
pub(super) struct Marks {
    /// Nothing may be below a confirmed transfer.
    pub transfer: Mark,
    /// By region. Nothing may be below one of these either...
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
        let counts = |region: usize| !self.sources_part_unseen || region == told.region;
        let answers = self.answers.iter().filter(|it| counts(*it.0)).map(|it| ("an answer", *it.1));
        let mut all = [("a transfer", self.transfer)].into_iter().chain(answers);
        let (kind, (mark, by)) = all.find(|(_, mark)| lower < mark.0)?;
        let (node, low) = (told.node, mark - lower);
        Some(format!("node {node} is {low} below what node {by} said had passed for {kind}"))
    }
}

#[test]
fn sources_that_part_unseen_excuse_only_what_follows_a_local_answer_in_another_region() {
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
        assert_eq!(is_breach(told(1, 19, 20)), !sources_part_unseen);
        assert!(is_breach(told(1, 9, 20)), "a transfer below a transfer");
        assert!(is_breach(told(1, 20, 9)), "an answer below a transfer");
    }
}
