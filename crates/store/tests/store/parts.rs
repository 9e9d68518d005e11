//! Large runs, whose ordered leaves lie in parts that merges pass on.

use std::path::Path;
use std::sync::Arc;

use meridian_engine::{Book as _, Damage, Disk as _};
use meridian_store::{Book, fetching};
use meridian_time::Timestamp;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::bucket::{Bucket, Member};
use crate::model::Model;
use crate::node::*;

/// Enough for a part.
const LARGE: usize = 7_000;

fn model_with_lateness(seed: u64, lateness_max: i64) -> Model {
    let mut model = Model::new(seed);
    model.lateness_max = lateness_max;
    model
}

fn check(model: &Model, book: &Book) {
    let random = &mut SmallRng::seed_from_u64(0);
    (0..100).for_each(|_| model.check_some(book, random));
    model.check_all(book);
    assert_eq!(book.saved_history(), model.history());
}

fn bytes_in(folder: &Path) -> u64 {
    files(folder, ".run").iter().filter_map(|it| it.metadata().ok()).map(|it| it.len()).sum()
}

/// The runs overlap a little or a lot, and have parts or do not. In some stretches only a merge makes one.
#[test]
fn two_levels_of_merges_are_read_right_here_after_a_restart_in_a_copy_and_in_the_archive() {
    for lateness_max in [300, 20_000] {
        let (folder, mut model) = (create(), model_with_lateness(1, lateness_max));
        let (node, mut book) = Node::open(folder.path());
        for number in 0..64 {
            let count = match number {
                0..3 | 7 | 8 | 63 => LARGE,
                16..24 => LARGE / 6,
                _ => 20,
            };
            model.write(Some(&mut book), count);
            save(&mut book, number);
        }
        wait_until("merges end", || node.store.stats().merges == 9 && saved(&book).is_some());
        wait_until("only its files are left", || {
            saved(&book).is_some() && bytes_in(folder.path()) == book.saved_bytes()
        });
        assert_eq!(
            files(folder.path(), ".run").len(),
            8,
            "one run, and a part for each large input"
        );
        drop((book, node));
        let (node, book) = Node::open(folder.path());
        check(&model, &book);

        let other_folder = create();
        let (other, _) = Node::open(other_folder.path());
        for broken_at in [1 << 20, 1 << 20] {
            assert!(other.copy_while(&node, |bytes| bytes < broken_at).is_err());
        }
        let mut copy = other.copy_from(&node).unwrap();
        other.store.disk().install(GROUP, &mut copy);
        check(&model, &copy);

        other.store.use_archive(Arc::<Bucket>::default(), Member::alone()).unwrap();
        wait_until("only a base and a stub are left", || {
            other.store.archive_until(Timestamp::MAX);
            saved(&copy).is_some() && files(other_folder.path(), ".run").len() == 2
        });
        fetching(|| check(&model, &copy));
    }
}

#[test]
fn a_merge_writes_under_half_of_its_inputs_and_a_later_copy_takes_only_that() {
    let (folder, mut model) = (create(), model_with_lateness(2, 300));
    let (node, mut book) = Node::open(folder.path());
    let other_folder = create();
    let (other, _) = Node::open(other_folder.path());
    let mut early = None;
    for number in 0..8 {
        if number == 7 {
            other.store.disk().install(GROUP, early.insert(other.copy_from(&node).unwrap()));
        }
        model.write(Some(&mut book), LARGE);
        save(&mut book, number);
    }
    wait_until("they are merged", || node.store.stats().merges == 1 && saved(&book).is_some());
    let (kept, copied) = (book.saved_bytes(), other.store.stats().copy_bytes_received);
    assert!(node.store.stats().book_bytes_written < kept * 3 / 2);
    let copy = other.copy_from(&node).unwrap();
    assert!(other.store.stats().copy_bytes_received - copied < kept * 5 / 8);
    check(&model, &copy);
}

#[test]
fn damage_to_a_part_gives_no_wrong_answer_and_is_found_without_a_read() {
    let (folder, mut model) = (create(), model_with_lateness(3, 300));
    let (node, mut book) = Node::open(folder.path());
    model.write(Some(&mut book), LARGE);
    save(&mut book, 1);
    drop((book, node));
    let part = files(folder.path(), ".run").pop().unwrap();
    let mut bytes = std::fs::read(&part).unwrap();
    bytes[9_000] ^= 1;
    std::fs::write(&part, bytes).unwrap();
    let (_node, book) = Node::open(folder.path());
    wait_until("the scrub finds it", || book.damage() == Some(Damage::Book));
    assert!(model.try_check_all(&book).is_err());
}
