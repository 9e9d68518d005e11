//! Second entries in an even group. A leader that is restored with no signal may give one to the followers that
//! missed the first. Both are then on some disks, and every replica must apply the same of the two.

use std::collections::BTreeMap;

use meridian_engine::probe::LogEnd;
use meridian_model::NodeId;

use super::{Check, Judgement, Violation, require};

struct Rivalry {
    first: u64,
    /// The content that each node has last written, or `None` if it has since cleared its log. The rest have the first.
    held: BTreeMap<NodeId, Option<u64>>,
    applied: Option<u64>,
}

/// What one node's log had of each rivalry when its disk was copied.
#[derive(Clone)]
pub struct RivalsOnDisk(BTreeMap<LogEnd, Option<u64>>);

#[derive(Default)]
pub struct Rivals(BTreeMap<LogEnd, Rivalry>);

impl Rivals {
    pub fn begin(&mut self, entry: LogEnd, first: u64, is_committed: bool) {
        let applied = is_committed.then_some(first);
        self.0.entry(entry).or_insert(Rivalry { first, held: BTreeMap::new(), applied });
    }

    /// Returns whether the entry has rivals.
    pub fn write(&mut self, entry: LogEnd, node: NodeId, content: u64) -> bool {
        self.0.get_mut(&entry).map(|it| it.held.insert(node, Some(content))).is_some()
    }

    /// A copy that takes the log's place is judged with the books.
    pub fn clear(&mut self, node: NodeId) {
        self.0.values_mut().for_each(|it| _ = it.held.insert(node, None));
    }

    pub fn on_disk(&self, node: NodeId) -> RivalsOnDisk {
        let held = self.0.iter().filter_map(|(&entry, it)| Some((entry, *it.held.get(&node)?)));
        RivalsOnDisk(held.collect())
    }

    /// The node's disk is rolled back to that copy, and so lacks what it has written since.
    pub fn roll_back(&mut self, node: NodeId, copy: &RivalsOnDisk) {
        for (entry, rivalry) in &mut self.0 {
            rivalry.held.remove(&node);
            rivalry.held.extend(copy.0.get(entry).map(|&content| (node, content)));
        }
    }

    pub fn apply(&mut self, node: NodeId, has_applied: impl Fn(LogEnd) -> bool) -> Judgement {
        for (entry, rivalry) in self.0.iter_mut().filter(|it| has_applied(*it.0)) {
            if let Some(content) = rivalry.held.get(&node).copied().unwrap_or(Some(rivalry.first)) {
                require!(
                    *rivalry.applied.get_or_insert(content) == content,
                    OneLog,
                    "it applies another entry {} of term {} than was committed",
                    entry.index,
                    entry.term
                );
            }
        }
        Ok(())
    }
}

#[test]
fn only_the_first_entry_to_be_applied_may_be_applied_again() {
    let entry = LogEnd { term: 2, index: 5 };
    for is_committed in [false, true] {
        let mut rivals = Rivals::default();
        rivals.begin(entry, 1, is_committed);
        assert!(rivals.write(entry, 3, 2));
        assert_eq!(rivals.apply(3, |_| true).is_ok(), !is_committed);
        assert_eq!(rivals.apply(0, |_| true).is_ok(), is_committed);
    }
}

#[test]
fn a_disk_that_is_rolled_back_has_the_entry_that_it_had_then() {
    let (entry, mut rivals) = (LogEnd { term: 2, index: 5 }, Rivals::default());
    let with_first = rivals.on_disk(3);
    rivals.begin(entry, 1, true);
    rivals.write(entry, 3, 2);
    let with_second = rivals.on_disk(3);
    rivals.roll_back(3, &with_first);
    assert!(rivals.apply(3, |_| true).is_ok());
    rivals.roll_back(3, &with_second);
    assert!(rivals.apply(3, |_| true).is_err());
}
