//! The merge that copies many parts into one. A book has so many only after gigabytes.

use std::time::Duration;

use meridian_model::Position;
use meridian_time::Timestamp;

use super::watched::{Watched, decision, founded};
use crate::Options;
use crate::book::{FirstDecisions, Firsts};
use crate::budget::Budget;
use crate::memory::Memtable;
use crate::runs::RunArchive;

#[test]
fn a_merge_that_joins_its_parts_leaves_two_files_with_the_same_history() {
    let folder = founded();
    let (_store, book) = Watched::new().start(folder.path(), Options::default()).unwrap();
    let (mut archive, booking) =
        (book.shelf().edition().archive, || Budget::default().book(1 << 40, Duration::ZERO));
    for first in (0..8).map(|it| it * 10_000) {
        let mut memtable = Memtable::default();
        for number in first..first + 10_000 {
            let (decision, content) =
                (decision(number as u128, number - number % 50 * 9, 2), &mut vec![]);
            let packed = decision.pack(content);
            memtable.postings.push(number as u32 % 3, packed.position, number, Timestamp::MAX, 0);
            memtable.decisions.push(&packed, 0);
        }
        archive.append(archive.write(&memtable, booking()).unwrap(), [].into());
    }
    let history = |archive: &RunArchive| {
        let start = Position::end_of(Timestamp::from_nanos(i64::MIN));
        let (mut journal, mut lines) = (
            FirstDecisions::new(start, Timestamp::MAX, 1 << 20),
            Firsts::new(start, Timestamp::MAX, 1 << 20),
        );
        archive.journal(&mut journal).and_then(|()| archive.statement(1, 1, &mut lines)).unwrap();
        (journal.decoded().unwrap(), Vec::from_iter(lines.into_rows()))
    };
    let (before, mut merge) = (history(&archive), archive.next_merge(&[]).unwrap());
    assert_eq!((archive.paths().count(), before.0.len(), before.1.len()), (16, 80_000, 26_667));
    merge.joins_parts = true;
    archive.substitute(&merge, merge.write(booking()).unwrap());
    assert_eq!(archive.paths().count(), 2);
    assert!(history(&archive) == before);
}
