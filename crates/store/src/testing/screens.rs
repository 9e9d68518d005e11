//! What it costs to show that an identity is new.

use meridian_engine::{Book as _, Decision};
use meridian_model::{Identity, scatter};

use super::watched::{Watched, decision, founded, save};
use crate::{Book, Job, Options, Store};

const ROWS: u64 = 2_000;

fn rows(checkpoint: u64, id: fn(u64) -> u64) -> Vec<Decision> {
    let numbers = checkpoint * ROWS..(checkpoint + 1) * ROWS;
    numbers.map(|it| decision(id(it).into(), it as i64, 2)).collect()
}

fn count_new(book: &Book, decisions: &[Decision]) -> u64 {
    let identities: Vec<Identity> = decisions.iter().map(|it| it.transfer.identity).collect();
    let mut are_new = vec![];
    book.are_new(&identities, &mut are_new);
    are_new.iter().filter(|it| **it).count() as u64
}

/// As a leader does, it checks each checkpoint's identities before it saves them. Returns the filters' reads
/// for the last ten.
fn lead(store: &Store, book: &mut Book, id: fn(u64) -> u64) -> u64 {
    let (mut old, mut reads) = (vec![], 0);
    for checkpoint in 0..42 {
        let new = rows(checkpoint, id);
        for _ in 0..2 {
            count_new(book, &new);
            book.saved();
            store.step(Job::Union);
            book.saved();
        }
        let before = store.stats().filter_reads;
        assert!(count_new(book, &new) >= ROWS * 9 / 10, "checkpoint {checkpoint}");
        reads += (store.stats().filter_reads - before) * u64::from(checkpoint >= 32);
        save(store, book, &new);
        old.extend(new.into_iter().step_by(29));
        assert_eq!(count_new(book, &old), 0);
    }
    old.into_iter().for_each(|it| assert_eq!(book.decision(it.transfer.identity), Ok(Some(it))));
    reads
}

#[test]
fn one_screen_takes_in_each_run_and_is_seldom_made_again() {
    let folder = founded();
    let (store, mut book) = Watched::new().start(folder.path(), Options::default()).unwrap();
    assert_eq!(lead(&store, &mut book, scatter), 0);
    assert!(book.shelf().edition().archive.unscreened() <= ROWS);
    assert!((2..=4).contains(&store.stats().screens), "{} screens", store.stats().screens);
}

#[test]
fn with_a_byte_for_each_identity_few_new_ones_need_a_read() {
    let (folder, filter_bytes) = (founded(), 42 * ROWS);
    let options = Options { filter_bytes, ..Options::default() };
    let (store, mut book) = Watched::new().start(folder.path(), options).unwrap();
    let reads = lead(&store, &mut book, scatter);
    assert!((1..ROWS).contains(&reads), "{reads} reads");
    assert!(store.stats().filter_bytes <= filter_bytes);
}

#[test]
fn rising_ids_need_no_filter_at_all() {
    let (folder, options) = (founded(), Options { filter_bytes: 0, ..Options::default() });
    let (store, mut book) = Watched::new().start(folder.path(), options).unwrap();
    for checkpoint in 0..20 {
        let new = rows(checkpoint, |number| number);
        assert_eq!(count_new(&book, &new), ROWS);
        save(&store, &mut book, &new);
        store.step(Job::Union);
    }
    let stats = store.stats();
    assert_eq!((stats.screens, stats.unions, stats.filter_reads), (0, 0, 0));
}
