//! Books whose old runs are in an object store.

use std::path::Path;
use std::sync::Arc;

use meridian_engine::{Book as _, Disk as _, Paged, Read};
use meridian_model::{Identity, Position, Scan};
use meridian_store::{Book, fetching};
use meridian_time::Timestamp;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::bucket::{Bucket, Member};
use crate::model::{Model, START};
use crate::node::*;

fn open(folder: &Path, bucket: &Arc<Bucket>) -> (Node, Book) {
    let (node, book) = Node::open(folder);
    node.store.use_archive(bucket.clone(), Member::alone()).unwrap();
    (node, book)
}

fn archive(node: &Node, book: &Book, runs: u64) {
    wait_until("the runs are archived", || {
        node.store.archive_until(Timestamp::MAX);
        node.store.stats().runs_archived == runs
    });
    book.saved();
}

/// Ten runs of 1,500 writes, all in the bucket.
fn archived(mut model: Model) -> (tempfile::TempDir, Arc<Bucket>, Model) {
    let (folder, bucket) = (create(), Arc::default());
    let (node, mut book) = open(folder.path(), &bucket);
    for number in 1..=10 {
        model.write(Some(&mut book), 1_500);
        save(&mut book, number);
        archive(&node, &book, number);
    }
    (folder, bucket, model)
}

fn page_in(book: &Book, read: Read) -> Paged {
    let mut poll = book.page_in(read).expect("it is not cached");
    wait_until("it has ended", || matches!(poll(), Paged::Done | Paged::Failed));
    poll()
}

#[test]
fn every_answer_is_the_same_from_the_archive_and_from_a_copy_that_lacks_it() {
    for model in [Model::new(1), Model::new(2).with_rising_ids()] {
        let (folder, bucket, mut model) = archived(model);
        let (source, mut book) = open(folder.path(), &bucket);
        let stored: usize = bucket.objects.lock().values().map(Vec::len).sum();
        let other = create();
        let (node, _) = open(other.path(), &bucket);
        let mut copy = node.copy_from(&source).unwrap();
        node.store.disk().install(GROUP, &mut copy);
        let stats = node.store.stats();
        assert!(stats.copy_bytes_received < stored as u64 * 20 / 100, "{stats:?}");
        assert_eq!((stats.archive_fetches, copy.saved_history()), (0, model.history()));
        fetching(|| model.check_all(&copy));

        let random = &mut SmallRng::seed_from_u64(1);
        for number in 11..30 {
            model.write(Some(&mut book), 100);
            fetching(|| (0..30).for_each(|_| model.check_some(&book, random)));
            save(&mut book, number);
        }
        fetching(|| model.check_all(&book));
    }
}

#[test]
fn a_new_transfer_needs_no_object_store_whether_ids_rise_or_not() {
    for model in [Model::new(3), Model::new(4).with_rising_ids()] {
        let (folder, ..) = archived(model);
        let (_node, book) = Node::open(folder.path());
        for id in (1..5_000).flat_map(|it| [it, it * (u128::MAX / 5_000)]) {
            assert_eq!(book.decision(Identity { owner: 1, id }), Ok(None));
        }
    }
}

#[test]
fn a_run_stays_until_each_part_has_been_read_back_and_its_upload_resumes() {
    let (folder, bucket, mut model) = (create(), Arc::<Bucket>::default(), Model::new(5));
    let (node, mut book) = open(folder.path(), &bucket);
    model.write(Some(&mut book), 60_000);
    save(&mut book, 1);
    let bytes = book.saved_bytes();
    for ending in ["rows.1", "totals.0"] {
        *bucket.spoils.lock() = Some(ending);
        // The first may be of an upload that began earlier.
        let failures = node.store.stats().archive_failures + 2;
        wait_until("it has failed", || {
            node.store.archive_until(Timestamp::MAX);
            node.store.stats().archive_failures >= failures
        });
        assert_eq!((saved(&book), book.saved_bytes()), (Some(1), bytes));
    }
    *bucket.spoils.lock() = None;
    archive(&node, &book, 1);
    assert!(node.store.stats().archive_bytes_written < bytes + bytes / 10);
    fetching(|| model.check_all(&book));
}

#[test]
fn a_damaged_object_gives_no_answer_and_costs_no_replica() {
    let (folder, bucket, model) = archived(Model::new(6).with_rising_ids());
    let sound = bucket.objects.lock().clone();
    let rows: Vec<_> = sound.iter().filter(|it| it.0.ends_with("rows.0")).collect();
    let (name, bytes) = *rows.iter().min_by_key(|it| it.1.len()).unwrap();
    let another = rows.iter().find(|it| it.0 != name).unwrap().1.clone();
    for harmed in [None, Some(another), Some(bytes.iter().map(|it| it ^ 1).collect())] {
        let (_node, book) = open(folder.path(), &bucket);
        bucket.objects.lock().remove(name);
        bucket.objects.lock().extend(harmed.map(|it| (name.clone(), it)));
        assert!(fetching(|| model.try_check_all(&book)).is_err());
        let after = Position::end_of(Timestamp::from_nanos(i64::MIN));
        let journal = Read::Page(Scan::Journal { after }, Timestamp::MAX, 20_000);
        assert_eq!((page_in(&book, journal), book.damage()), (Paged::Failed, None));
        *bucket.objects.lock() = sound.clone();
        assert_eq!(page_in(&book, journal), Paged::Done);
        assert!(book.journal(after, Timestamp::MAX, 20_000).is_ok());
    }
}

#[test]
fn a_lane_finds_all_that_a_read_needs_once_it_is_paged_in() {
    let (folder, bucket, _) = archived(Model::new(7).with_rising_ids());
    let (at, end) = (Timestamp::from_nanos(5_000), Timestamp::MAX);
    let edge = Position::end_of(at);
    for kind in 0..3 {
        let (_node, book) = open(folder.path(), &bucket);
        let wallet = book.account(1).wallet;
        let reads: [(Read, &dyn Fn() -> bool); 3] = [
            (Read::Balances(&[wallet], at), &|| book.balance_at(1, at).is_ok()),
            (Read::Page(Scan::Statement { wallet, after: edge }, end, 9), &|| {
                book.statement(1, edge, end, 9).is_ok()
            }),
            (
                Read::Page(
                    Scan::StatementBetween {
                        after: Position::end_of(Timestamp::ZERO),
                        wallet,
                        before: edge,
                    },
                    end,
                    9,
                ),
                &|| book.statement_before(1, (START, edge), end, 9).is_ok(),
            ),
        ];
        assert_eq!(page_in(&book, reads[kind].0), Paged::Done);
        assert!(reads[kind].1(), "{:?}", reads[kind].0);
    }
}

#[test]
fn a_union_hides_no_archived_decision() {
    let (folder, bucket, mut model) = archived(Model::new(8).with_rising_ids());
    let (node, mut book) = open(folder.path(), &bucket);
    model.has_rising_ids = false;
    for number in 11..16 {
        model.write(Some(&mut book), 3_000);
        save(&mut book, number);
    }
    let mut ids = u128::MAX / 2..;
    wait_until("there is a union", || {
        book.page_in(Read::Decision(Identity { owner: 1, id: ids.next().unwrap() }));
        node.store.stats().unions > 0
    });
    archive(&node, &book, 5);
    fetching(|| model.check_all(&book));
}

#[test]
fn a_statement_of_recent_lines_needs_no_object_store() {
    let (folder, _, mut model) = archived(Model::new(10));
    let (_node, mut book) = Node::open(folder.path());
    let (first_new, end) = (book.wallets(), Timestamp::MAX);
    model.write(Some(&mut book), 1_500);
    // The newest of a wallet that has archived lines, and all of one that has none.
    for (slot, limit) in [(0, 3), (first_new, 1_000)] {
        let scan = Scan::StatementBetween {
            after: Position::end_of(Timestamp::ZERO),
            wallet: book.account(slot).wallet,
            before: Position::end_of(end),
        };
        assert_eq!(page_in(&book, Read::Page(scan, end, limit)), Paged::Done);
    }
    let (wallet, before) = (book.account(0).wallet, Position::end_of(end));
    let after = book.statement_before(0, (START, before), end, 3).unwrap()[2].position;
    let period = Read::Page(Scan::StatementBetween { wallet, after, before }, end, 1_000);
    assert_eq!(page_in(&book, period), Paged::Done);
    assert_eq!(book.statement_before(0, (after, before), end, 1_000).unwrap().len(), 2);
}
