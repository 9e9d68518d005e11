//! Sums of debits: they are exact, and a lane's share of the work does not grow with history.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use meridian_engine::{Book as _, Budget, Debited, DebitsRead, Paged, Slot};
use meridian_model::{Currency, Identity, Position, Terms, scatter};
use meridian_time::Timestamp;

use super::archive::{Bucket, Member, archive_all};
use super::watched::{Watched, founded, save};
use crate::{Book, Job, Options, Store};

const BUSY: Slot = 1;
const WALLETS: Slot = 4;

struct Ledger {
    book: Book,
    store: Store,
    host: Watched,
    postings: Vec<(Slot, i64, i64)>,
    now: i64,
    _folder: tempfile::TempDir,
}

impl Ledger {
    fn new() -> Self {
        let (folder, host) = (founded(), Watched::new());
        let (store, mut book) = host.start(folder.path(), Options::default()).unwrap();
        store.use_archive(Arc::new(Bucket::default()), Member::alone()).unwrap();
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 0, overdraft_limit: 0 };
        book.open(Timestamp::ZERO, terms, &[7, 8, 9, 10]);
        Self { book, store, host, postings: vec![], now: 1_000, _folder: folder }
    }

    fn write_as_format_28(&self, is_on: bool) {
        self.store.chores().services.runs.omits_debits.store(is_on, Relaxed);
    }

    fn post(&mut self, slot: Slot, at: i64, change: i64) {
        let identity = Identity { owner: 1, id: self.postings.len() as u128 };
        self.book.post(slot, Position { timestamp: Timestamp::from_nanos(at), identity }, change);
        self.postings.push((slot, at, change));
    }

    /// Most go to one wallet. Some come late, and the sums pass 64 bits.
    fn pay(&mut self, count: usize) {
        for _ in 0..count {
            let random = scatter(self.postings.len() as u64);
            let slot =
                if random.is_multiple_of(16) { (random >> 8) as Slot % WALLETS } else { BUSY };
            let balance = self.book.account(slot).balance;
            let amount = if random.is_multiple_of(7) { 1 << 61 } else { 1 + (random >> 54) as i64 };
            self.now += (random >> 16) as i64 % 3;
            let at =
                self.now - if random.is_multiple_of(11) { (random >> 24) as i64 % 500 } else { 0 };
            self.post(slot, at, if balance > 0 { -amount } else { amount });
        }
    }

    fn save(&mut self) {
        save(&self.store, &mut self.book, &[]);
    }

    fn add_runs(&mut self, runs: usize, postings: usize) {
        for _ in 0..runs {
            self.pay(postings);
            self.save();
        }
    }

    fn archive(&self) {
        archive_all(&self.store);
        self.book.saved();
    }

    fn bytes_read(&self) -> usize {
        self.host.watch.lock().bytes_read
    }

    /// Returns what it cost the lane, and how many bytes were read from this disk in all.
    fn check(&self, slot: Slot, (after, until): (i64, i64)) -> (usize, usize) {
        let within =
            self.postings.iter().filter(|it| it.0 == slot && after < it.1 && it.1 <= until);
        let due: i128 = within.map(|it| -i128::from(it.2.min(0))).sum();
        let [after, until] = [after, until].map(Timestamp::from_nanos);
        let (budget, bytes) = (Budget::new(usize::MAX), self.bytes_read());
        let mut read = DebitsRead { slot, after, until, is_paged_in: false };
        let mut found = self.book.debited(read, &budget);
        if let Debited::Later(poll) = &mut found {
            self.store.step(Job::Read);
            self.store.step(Job::Fetch);
            assert_eq!(poll(), Paged::Done);
            read.is_paged_in = true;
            found = self.book.debited(read, &budget);
        }
        assert!(matches!(found, Debited::Sum(sum) if sum == due), "{read:?}");
        (usize::MAX - budget.left(), self.bytes_read() - bytes)
    }

    /// Returns the most that one cost the lane.
    fn check_many(&self) -> usize {
        let time = |seed| (scatter(seed) % (self.now as u64 + 500)) as i64;
        let periods = (0..150).map(|it| (time(it), if it % 2 == 0 { i64::MAX } else { time(!it) }));
        let periods = periods.chain([(0, i64::MAX)]).filter(|it| it.0 < it.1);
        let reads = periods.flat_map(|period| (0..WALLETS).map(move |slot| (slot, period)));
        reads.map(|(slot, period)| self.check(slot, period).0).max().unwrap()
    }

    fn fetches(&self) -> u64 {
        self.store.stats().archive_fetches
    }
}

#[test]
fn a_sum_of_debits_reads_a_few_blocks_however_many_postings_it_covers() {
    let mut ledger = Ledger::new();
    ledger.add_runs(18, 20_000);
    assert!(ledger.store.stats().merges >= 2);
    ledger.pay(20_000);
    assert!(ledger.check_many() < 30_000);
    let (cost, bytes) = ledger.check(BUSY, (5_000, i64::MAX));
    assert!(cost < 5_000 && bytes < 150_000, "{cost} units and {bytes} bytes");
}

#[test]
fn a_sum_of_debits_takes_a_few_fetches_however_many_runs_are_archived() {
    let mut ledger = Ledger::new();
    for _ in 0..60 {
        ledger.add_runs(1, 2_000);
        ledger.archive();
    }
    let before = ledger.fetches();
    ledger.check(BUSY, (5_000, i64::MAX));
    assert!((1..=8).contains(&(ledger.fetches() - before)), "{}", ledger.fetches() - before);
    assert!(ledger.check_many() < 5_000);
}

#[test]
fn runs_and_stubs_of_format_28_give_the_same_sums_in_bounded_work() {
    let mut ledger = Ledger::new();
    ledger.write_as_format_28(true);
    for _ in 0..5 {
        ledger.add_runs(1, 10_000);
        ledger.archive();
    }
    ledger.add_runs(12, 20_000);
    assert!(ledger.check(BUSY, (60_000, i64::MAX)).1 > 1_000_000, "it has gone through the rows");
    assert!(ledger.check(BUSY, (60_100, i64::MAX)).1 < 200_000, "it has kept marks");
    assert!(ledger.check_many() < 20_000);

    // Merges and the archive take old runs together with new ones.
    ledger.write_as_format_28(false);
    let merges = ledger.store.stats().merges;
    ledger.add_runs(6, 5_000);
    assert!(ledger.store.stats().merges > merges);
    assert!(ledger.check_many() < 20_000);
    ledger.archive();
    ledger.add_runs(2, 5_000);
    ledger.archive();
    assert!(ledger.check_many() < 20_000);
}

/// Release 0.5.0 never got past 4,096 of them.
#[test]
fn any_number_of_postings_may_share_a_timestamp() {
    for is_old in [false, true] {
        let mut ledger = Ledger::new();
        ledger.write_as_format_28(is_old);
        for at in [1_100, 1_101, 1_200] {
            (0..6_000).for_each(|it| ledger.post(BUSY, at, 1 - it % 2 * 3));
        }
        for _ in 0..2 {
            for period in [(1_099, 1_100), (1_100, 1_101), (1_100, 1_199), (0, i64::MAX)] {
                assert!(ledger.check(BUSY, period).0 < 25_000);
            }
            ledger.save();
        }
    }
}
