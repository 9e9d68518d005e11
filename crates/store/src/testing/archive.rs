//! The archive, step by step.

#[path = "../../tests/store/bucket.rs"]
mod bucket;

use std::sync::Arc;

use meridian_engine::{Book as _, Damage, Paged, Read, Unreadable};
use meridian_model::{Currency, Identity, Position, Scan, Terms};
use meridian_time::Timestamp;

use super::watched::{GROUP, Watched, decision, founded, save};
use crate::{Book, Job, ObjectStore, Options, Peers, Store, fetching};
pub use bucket::{Bucket, Member};

pub fn archive_all(store: &Store) {
    store.archive_until(Timestamp::MAX);
    while store.has_queued(Job::Upload) {
        store.step(Job::Upload);
    }
}

#[test]
fn a_machine_that_draws_its_secrets_again_writes_over_no_object() {
    let bucket = Arc::<Bucket>::default();
    let lives = [1, 2].map(|id| {
        let (folder, host, decided) = (founded(), Watched::new(), [decision(id, 5, 2)]);
        host.watch.lock().secret = Some(7);
        let (store, mut book) = host.start(folder.path(), Options::default()).unwrap();
        store.use_archive(bucket.clone(), Member::alone()).unwrap();
        save(&store, &mut book, &decided);
        archive_all(&store);
        assert_eq!((store.stats().runs_archived, book.saved().is_some()), (1, true));
        (book, decided, store, folder)
    });
    for (book, [decided], ..) in &lives {
        assert_eq!(
            fetching(|| book.decision(decided.transfer.identity)),
            Ok(Some(decided.clone()))
        );
    }
}

/// A page of a large run needs more chunks than the cache holds.
#[test]
fn a_lane_gets_what_was_fetched_for_it_although_the_chunks_are_gone() {
    let (folder, host) = (founded(), Watched::new());
    let (store, mut book) = host.start(folder.path(), Options::default()).unwrap();
    store.use_archive(Arc::new(Bucket::default()), Member::alone()).unwrap();
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 0, overdraft_limit: 0 };
    book.open(Timestamp::ZERO, terms, &[7]);
    (1..=9).for_each(|at| _ = book.post(0, Position::end_of(Timestamp::from_nanos(at)), 1));
    save(&store, &mut book, &[]);
    archive_all(&store);
    book.saved();

    let at = Timestamp::from_nanos(5);
    let after = Position::end_of(Timestamp::from_nanos(2));
    for scan in [Scan::Totals { from: 0 }, Scan::Statement { wallet: 7, after }] {
        let mut poll = book.page_in(Read::Page(scan, at, 100)).unwrap();
        store.step(Job::Read);
        store.step(Job::Fetch);
        assert_eq!(poll(), Paged::Done);
        store.chores().services.runs.bucket.forget_chunks();
    }
    assert_eq!(book.balance_at(0, at), Ok(5));
    assert_eq!(book.statement(0, after, at, 2).map(|lines| lines[1].balance_after), Ok(4));
}

/// A backup looks for them on each connection. Here they come from two runs.
#[test]
fn the_last_postings_need_no_store() {
    let (folder, host) = (founded(), Watched::new());
    let (store, mut book) = host.start(folder.path(), Options::default()).unwrap();
    store.use_archive(Arc::new(Bucket::default()), Member::alone()).unwrap();
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 0, overdraft_limit: 0 };
    book.open(Timestamp::ZERO, terms, &[7]);
    for run in [[(3, 1), (5, 8)], [(4, 2), (5, 4)]] {
        for (at, change) in run {
            let identity = Identity { owner: 1, id: change as u128 };
            book.post(0, Position { timestamp: Timestamp::from_nanos(at), identity }, change);
        }
        save(&store, &mut book, &[]);
        archive_all(&store);
        book.saved();
    }
    let balances_after = |at| {
        let lines =
            book.statement(0, Position::end_of(Timestamp::from_nanos(at)), Timestamp::MAX, 9)?;
        Ok(Vec::from_iter(lines.iter().map(|it| it.balance_after)))
    };
    assert_eq!((balances_after(4), balances_after(3)), (Ok(vec![7, 15]), Err(Unreadable)));
    assert_eq!(fetching(|| balances_after(3)), Ok(vec![3, 7, 15]));
}

/// With the ids up to 500, in one stub that lacks its identities.
fn with_bare_stub() -> (Book, Store, tempfile::TempDir) {
    let (folder, host) = (founded(), Watched::new());
    host.watch.lock().free_bytes = Some(1 << 40);
    let (store, mut book) = host.start(folder.path(), Options::default()).unwrap();
    store.use_archive(Arc::new(Bucket::default()), Member::alone()).unwrap();
    save(&store, &mut book, &Vec::from_iter((0..500).map(|id| decision(id, id as i64, 2))));
    let before = book.shelf().edition().archive;
    archive_all(&store);
    book.shelf().amend(|edition| edition.archive.make_bare(&before)).unwrap();
    book.saved();
    (book, store, folder)
}

/// A union or a screen has none of the identities that were only in the archive when it was made.
#[test]
fn a_bare_stub_gets_its_identities_back_and_no_union_hides_them() {
    let (book, store, _folder) = with_bare_stub();
    let archive = book.shelf().edition().archive;
    let (screen, union) = (archive.make_screen(|_| Ok(false)), archive.make_union(|_| ()));
    let filters = (screen.unwrap(), Some(union.unwrap()));
    book.shelf().amend(|it| (it.archive.screen, it.archive.union) = filters).unwrap();
    archive.evict_sieves();
    drop(archive);
    for new_id in [Err(Unreadable), Ok(None)] {
        book.saved();
        store.chores().services.runs.bucket.forget_chunks();
        assert_eq!(book.decision(Identity { owner: 1, id: 250 }), new_id);
        for old in (0..500).map(|id| decision(id, id as i64, 2)) {
            assert_eq!(fetching(|| book.decision(old.transfer.identity)), Ok(Some(old)));
        }
        store.tend_archive();
        archive_all(&store);
    }
}

/// It names an object whose filter has the other book's hashes.
#[test]
fn another_books_stub_is_damage() {
    let [(own, folder), (other, _kept)] = [(); 2].map(|()| {
        let (_, store, folder) = with_bare_stub();
        (store.saved(GROUP).unwrap().files.pop().unwrap(), folder)
    });
    std::fs::copy(other, own).unwrap();
    let (_store, book) = Watched::new().start(folder.path(), Options::default()).unwrap();
    assert_eq!(book.damage(), Some(Damage::Book));
}
