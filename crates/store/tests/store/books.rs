//! Both kinds of book against the model, through checkpoints, merges, crashes and copies.

use std::collections::BTreeMap;

use meridian_engine::{Book as _, Decision, Disk as _, LogWrite, Paged, Read, Serial, Slot, Tally};
use meridian_model::*;
use meridian_store::Book;
use meridian_time::Timestamp;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::model::Model;
use crate::node::*;

fn random_life(seed: u64, steps: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut folder = create();
    let (mut node, mut book) = Node::open(folder.path());
    let mut model = Model::new(seed);
    // The checkpoints that the book may still go back to.
    let mut editions = BTreeMap::from([(None, model.clone())]);
    for step in 0..steps {
        let count = if random.random_ratio(1, 60) { 4_000 } else { random.random_range(0..60) };
        model.write(Some(&mut book), count);
        editions = editions.split_off(&saved(&book));
        match random.random_range(0..50) {
            0 => {
                drop((book, node));
                (node, book) = Node::open(folder.path());
            }
            1 => {
                let other_folder = create();
                let (other, _) = Node::open(other_folder.path());
                book = other.copy_from(&node).unwrap();
                other.store.disk().install(GROUP, &mut book);
                (node, folder) = (other, other_folder);
            }
            action => {
                if action < 25 && editions.len() == 1 {
                    book.checkpoint(step.to_le_bytes().into());
                    editions.insert(Some(step), model.clone());
                }
                (0..8).for_each(|_| model.check_some(&book, &mut random));
                continue;
            }
        }
        model = editions.get(&saved(&book)).expect("a saved checkpoint was lost").clone();
        editions = BTreeMap::from([(saved(&book), model.clone())]);
        model.check_all(&book);
    }
    model.check_all(&book);
}

#[test]
fn runs_agree_with_the_model() {
    (0..4).for_each(|seed| random_life(seed, 400));
}

/// Enough postings on one wallet for three levels of summaries.
#[test]
fn a_hot_wallet_is_read_right_in_memory_while_frozen_and_on_disk() {
    let folder = create();
    let (_node, mut book) = Node::open(folder.path());
    let (mut model, mut random) = (Model::new(1), SmallRng::seed_from_u64(1));
    model.write(Some(&mut book), 50_000);
    (0..300).for_each(|_| model.check_some(&book, &mut random));
    // Reads never take up a new edition, so these see the frozen memtable.
    book.checkpoint(1u64.to_le_bytes().into());
    (0..300).for_each(|_| model.check_some(&book, &mut random));
    wait_until("the checkpoint is saved", || saved(&book) == Some(1));
    (0..300).for_each(|_| model.check_some(&book, &mut random));
}

/// So many reads, among postings that are all late, that summaries of every level get sorted.
#[test]
fn a_hot_wallet_whose_postings_are_late_is_read_right_however_often() {
    let folder = create();
    let (_node, mut book) = Node::open(folder.path());
    Model::new(8).write(Some(&mut book), 1);
    let (mut random, mut postings) = (SmallRng::seed_from_u64(8), Vec::new());
    let opening = book.account(0).balance;
    for now in 0..12_000i64 {
        let (nanos, change) = (now - random.random_range(0..5_000), random.random::<i64>());
        let identity = Identity { owner: 0, id: now as u128 };
        book.post(0, Position { timestamp: Timestamp::from_nanos(nanos), identity }, change);
        postings.push((nanos, change));
        let at = now - random.random_range(0..7_000);
        let sum = |sum: i64, posting: &(i64, i64)| sum.wrapping_add(posting.1);
        let expected = postings.iter().filter(|posting| posting.0 <= at).fold(opening, sum);
        assert_eq!(book.balance_at(0, Timestamp::from_nanos(at)).unwrap(), expected);
    }
}

#[test]
fn merges_leave_a_run_for_each_unit_of_the_checkpoint_count_in_base_eight() {
    let folder = create();
    let (node, mut book) = Node::open(folder.path());
    let mut model = Model::new(2);
    for number in 0..0o123 {
        model.write(Some(&mut book), 50);
        save(&mut book, number);
    }
    wait_until("merges end", || saved(&book).is_some() && files(folder.path(), ".run").len() == 6);
    model.check_all(&book);
    assert_eq!(book.saved_history(), model.history());
    drop((book, node));
    model.check_all(&Node::open(folder.path()).1);
}

#[test]
fn books_that_fill_at_the_same_pace_merge_one_at_a_time() {
    let folder = create();
    let (node, _) = Node::open(folder.path());
    let start = |group| (node.store.disk().reset(group), Model::new(group.into()));
    let mut books: Vec<_> = (16..24).map(start).collect();
    for number in 1..=24u64 {
        for (book, model) in &mut books {
            model.write(Some(book), 30);
            save(book, number);
        }
        wait_until("one more merge ends", || node.store.stats().merges >= number.saturating_sub(7));
        assert_eq!(node.store.stats().merges, number.saturating_sub(7));
    }
    for (book, model) in &books {
        assert!(saved(book).is_some() && book.saved_history() == model.history());
        model.check_all(book);
    }
}

/// A confirmed payment between the wallets in two slots, whose ids are 24 times those.
fn pay(book: &mut Book, slots: [Slot; 2], amount: i64, nanos: i64, id: u128) -> Position {
    let legs = [(slots[0], -amount), (slots[1], amount)];
    let leg = |(slot, change)| Leg { wallet: 24 * u64::from(slot), change };
    let transfer = Transfer::new(id, None, legs.into_iter().map(leg).collect(), None, "".into());
    let (transfer, timestamp) = (transfer.unwrap(), Timestamp::from_nanos(nanos));
    let position = Position { timestamp, identity: transfer.identity };
    legs.into_iter().for_each(|(slot, change)| _ = book.post(slot, position, change));
    let outcome = Outcome::confirmed(timestamp);
    book.decide(&Decision {
        transfer,
        outcome,
        attempt: Serial { term: 2, sequence: nanos as u64 >> 17 },
    });
    position
}

fn open_slots(book: &mut Book, count: u64) {
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 0, overdraft_limit: 0 };
    book.open(Timestamp::ZERO, terms, &(0..count).map(|slot| 24 * slot).collect::<Vec<_>>());
}

/// A merge brings together postings that were each the only one of their timestamp, and so have no name.
#[test]
fn a_quiet_wallets_postings_of_one_timestamp_are_told_apart_after_a_merge() {
    let folder = create();
    let (node, mut book) = Node::open(folder.path());
    let (mut random, mut lines) = (SmallRng::seed_from_u64(9), BTreeMap::new());
    open_slots(&mut book, 3);
    for number in 0..9 {
        for slots in [[1, 0], [1, 2], [0, 1], [2, 1]] {
            // The lowest identity of all is a name too.
            let id = if number == 3 && slots[0] == 0 { 0 } else { random.random() };
            let (amount, nanos) = (random.random_range(1..99), random.random_range(1..4));
            let change = if slots[0] == 1 { -amount } else { amount };
            lines.insert(pay(&mut book, slots, amount, nanos, id), change);
        }
        save(&mut book, number);
    }
    wait_until("they are merged", || node.store.stats().merges == 1 && saved(&book).is_some());
    let mut balance_after = 0;
    let line = |(position, change)| {
        balance_after += change;
        StatementLine { position, change, balance_after }
    };
    let lines: Vec<_> = lines.into_iter().map(line).collect();
    for (first, after) in (1..).zip(&lines) {
        let page = book.statement(1, after.position, Timestamp::MAX, 5).unwrap();
        assert_eq!(page, lines[first..lines.len().min(first + 5)]);
    }
}

/// One checkpoint's worth of `uniform`, in one of 24 groups that share 40 million wallets.
#[test]
fn a_payment_with_a_random_id_takes_at_most_80_bytes() {
    const PAYMENTS: i64 = 80_000;
    const WALLETS: Slot = 1_666_666;
    let folder = create();
    let (node, mut book) = Node::open(folder.path());
    let mut random = SmallRng::seed_from_u64(10);
    open_slots(&mut book, WALLETS.into());
    save(&mut book, 0);
    let before = node.store.stats().book_bytes_written;
    for number in 0..PAYMENTS {
        let slots = [0, 1].map(|parity| random.random_range(0..WALLETS / 2) * 2 + parity);
        let nanos = number * 200_000 + random.random_range(0..200_000);
        pay(&mut book, slots, random.random_range(1..=1_000), nanos, random.random());
    }
    save(&mut book, 1);
    let each = (node.store.stats().book_bytes_written - before) as f64 / PAYMENTS as f64;
    assert!(each <= 80.0, "{each} bytes");
}

#[test]
fn nearly_all_new_identities_are_known_for_new_from_memory() {
    let folder = create();
    let (_node, mut book) = Node::open(folder.path());
    let (mut model, mut random, mut are_new) = (Model::new(6), SmallRng::seed_from_u64(6), vec![]);
    for number in 0..3 {
        model.write(Some(&mut book), 100);
        save(&mut book, number);
    }
    model.write(Some(&mut book), 100);
    let identities = (0..1_000).map(|_| Identity { owner: random.random(), id: random.random() });
    book.are_new(&Vec::from_iter(identities), &mut are_new);
    assert!(are_new.iter().filter(|&&it| it).count() >= 990);
    model.check_all(&book);
}

/// Every width of sieve is passed on the way, down to none.
#[test]
fn filters_keep_to_their_budget_and_no_decision_is_forgotten() {
    let folder = create();
    let (node, mut book) = Node::open(folder.path());
    let (mut model, mut random, mut most) = (Model::new(5), SmallRng::seed_from_u64(5), 0);
    for number in 0..70 {
        model.write(Some(&mut book), 500);
        save(&mut book, number);
        (0..20).for_each(|_| model.check_some(&book, &mut random));
        most = node.store.stats().filter_bytes.max(most);
    }
    assert!((FILTER_BYTES / 2..=FILTER_BYTES).contains(&most), "{most} bytes");
    model.check_all(&book);
    drop(node.store.disk().reset(GROUP));
    drop(book);
    wait_until("the memory is given back", || node.store.stats().filter_bytes == 0);
}

/// As a lane asks it: the answer of a search is taken up only after `meanwhile`.
fn search(book: &mut Book, identity: Identity, meanwhile: impl FnOnce(&mut Book)) -> bool {
    let paging_in = book.page_in(Read::Decision(identity));
    meanwhile(book);
    if let Some(mut poll) = paging_in {
        while poll() != Paged::Done {
            std::thread::yield_now();
        }
    }
    book.decision(identity).unwrap().is_some()
}

/// Many runs, of which the sieves have room for next to nothing.
fn aged_book(book: &mut Book, checkpoints: std::ops::Range<u64>) -> Vec<Identity> {
    let (mut random, mut identities) = (SmallRng::seed_from_u64(checkpoints.start), vec![]);
    for number in checkpoints {
        let payment = |nanos| pay(book, [0, 1], 1, nanos, random.random()).identity;
        identities.extend((0..4_000).map(|nanos| number as i64 * 4_000 + nanos).map(payment));
        save(book, number);
    }
    identities
}

/// Asks about new identities until the book has made another union, and taken it up.
fn wait_for_union(node: &Node, book: &mut Book) {
    let (mut random, unions) = (SmallRng::seed_from_u64(u64::MAX), node.store.stats().unions);
    wait_until("a union is made", || {
        (0..100).for_each(|_| {
            assert!(!search(book, Identity { owner: 0, id: random.random() }, |_| ()))
        });
        node.store.stats().unions > unions
    });
    saved(book);
}

#[test]
fn in_an_aged_book_a_new_identity_costs_one_read_and_no_old_one_is_forgotten() {
    let folder = create();
    let (node, mut book) = Node::open(folder.path());
    open_slots(&mut book, 2);
    let mut old = aged_book(&mut book, 0..7);
    wait_for_union(&node, &mut book);
    let (mut random, before) = (SmallRng::seed_from_u64(11), node.store.stats().filter_reads);
    for _ in 0..500 {
        assert!(!search(&mut book, Identity { owner: 0, id: random.random() }, |_| ()));
    }
    assert!((1..=500).contains(&(node.store.stats().filter_reads - before)));
    // Later runs are not in the union, nor is all of a merge that takes them in.
    for checkpoints in [7..10, 10..17] {
        let merges = checkpoints.end / 8;
        old.extend(aged_book(&mut book, checkpoints));
        wait_until("they are merged", || node.store.stats().merges == merges);
        saved(&book);
        for _ in 0..2 {
            assert!(
                old.iter()
                    .rev()
                    .step_by(97)
                    .all(|identity| book.decision(*identity).unwrap().is_some())
            );
            assert!(old.iter().rev().step_by(97).all(|identity| search(
                &mut book,
                *identity,
                |_| ()
            )));
            wait_for_union(&node, &mut book);
        }
    }
    drop((book, node));
    let _reopened = Node::open(folder.path());
    assert_eq!(files(folder.path(), ".union").len(), 0);
}

/// With and without a merge of the new run into those that were searched.
#[test]
fn a_search_does_not_speak_for_what_was_saved_after_it() {
    for checkpoints in [3, 7] {
        let folder = create();
        let (node, mut book) = Node::open(folder.path());
        open_slots(&mut book, 2);
        aged_book(&mut book, 0..checkpoints);
        let identity = Identity { owner: 0, id: 1 << 127 };
        assert!(search(&mut book, identity, |book| {
            wait_until("the search has begun", || node.store.stats().filter_reads > 0);
            pay(book, [0, 1], 1, 0, identity.id);
            save(book, checkpoints);
            wait_until("merges end", || node.store.stats().merges == checkpoints / 7);
            saved(book);
        }));
    }
}

#[test]
fn a_damaged_union_costs_only_reads() {
    let folder = create();
    let (node, mut book) = Node::open(folder.path());
    open_slots(&mut book, 2);
    let old = aged_book(&mut book, 0..4);
    wait_for_union(&node, &mut book);
    for union in files(folder.path(), ".union") {
        let zeros = vec![0; union.metadata().unwrap().len() as usize];
        std::fs::write(union, zeros).unwrap();
    }
    assert!(old.iter().step_by(31).all(|identity| search(&mut book, *identity, |_| ())));
    assert_eq!(book.damage(), None);
}

/// What this thread has made the disk read.
fn blocks_read() -> u64 {
    let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
    let bytes = counts.lines().find_map(|line| line.strip_prefix("read_bytes: "));
    bytes.map_or(0, |bytes| bytes.parse::<u64>().unwrap() / 512)
}

#[test]
fn a_read_that_was_paged_in_does_not_touch_the_disk() {
    let folder = create();
    let (_node, mut book) = Node::open(folder.path());
    let mut model = Model::new(6);
    for number in 0..3 {
        model.write(Some(&mut book), 20_000);
        save(&mut book, number);
    }
    let (at, end) = (Timestamp::from_nanos(30_000), Timestamp::MAX);
    let (after, wallet) = (Position::end_of(at), book.account(3).wallet);
    let identity = book.journal(after, end, 9).unwrap().into_commits()[0].transfer.identity;
    let reads: [(Read, &dyn Fn()); _] = [
        (Read::Decision(identity), &|| assert!(book.decision(identity).unwrap().is_some())),
        (Read::Balances(&[wallet], at), &|| _ = book.balance_at(3, at).unwrap()),
        (Read::Page(Scan::Totals { from: 5 }, at, 900), &|| {
            _ = book.add_up(5..905, at, &mut vec![]).unwrap();
        }),
        (Read::Page(Scan::Balances { from: 5 }, at, 900), &|| {
            (5..905).for_each(|slot| _ = book.balance_at(slot, at).unwrap());
        }),
        (Read::Page(Scan::Journal { after }, end, 900), &|| {
            _ = book.journal(after, end, 900).unwrap()
        }),
        (Read::Page(Scan::Statement { wallet, after }, end, 900), &|| {
            _ = book.statement(3, after, end, 900).unwrap();
        }),
    ];
    for (read, make) in reads {
        files(folder.path(), ".run").iter().for_each(|file| evict(file));
        if let Some(mut poll) = book.page_in(read) {
            wait_until("it is paged in", || poll() == Paged::Done);
        }
        let before = blocks_read();
        make();
        assert_eq!(blocks_read(), before, "{read:?}");
    }
    assert!(book.page_in(Read::Balances(&[wallet], end)).is_none());
}

/// Runs this large are written, merged, copied and loaded past the page cache.
#[test]
fn large_runs_are_merged_and_copied_right() {
    let folder = create();
    let (node, mut book) = Node::open(folder.path());
    let (mut model, mut random) = (Model::new(7), SmallRng::seed_from_u64(7));
    for number in 0..8 {
        model.write(Some(&mut book), 8_000);
        save(&mut book, number);
    }
    wait_until("they are merged", || node.store.stats().merges == 1);
    let other_folder = create();
    let (other, _) = Node::open(other_folder.path());
    let copied = other.copy_from(&node).unwrap();
    (0..100).for_each(|_| model.check_some(&copied, &mut random));
    model.check_all(&copied);
}

#[test]
fn a_reset_wins_over_the_old_books_checkpoint_and_is_durable() {
    let folder = create();
    let (node, mut old) = Node::open(folder.path());
    let mut model = Model::new(3);
    model.write(Some(&mut old), 100);
    save(&mut old, 1);
    model.write(Some(&mut old), 20_000);
    old.checkpoint(2u64.to_le_bytes().into());
    let new = node.store.disk().reset(GROUP);
    wait_until("the old checkpoint ends", || node.store.stats().checkpoints == 2);
    drop(old);
    wait_until("the old runs go", || files(folder.path(), ".run").is_empty());
    drop((new, node));
    let (_node, book) = Node::open(folder.path());
    assert_eq!((book.wallets(), saved(&book)), (0, None));
}

#[test]
fn a_book_whose_replica_was_cleared_does_not_come_back() {
    let folder = create();
    let (mut node, mut book) = Node::open(folder.path());
    Model::new(4).write(Some(&mut book), 100);
    save(&mut book, 1);
    node.write(vec![(GROUP, LogWrite::Clear)]);
    drop((book, node));
    let (mut node, stored) = Node::try_open(folder.path()).unwrap();
    assert!(stored.is_empty());
    wait_until("its runs go", || files(folder.path(), ".run").is_empty());
    drop(node.store.disk().reset(GROUP));
    node.write(vec![(GROUP, LogWrite::State(state()))]);
    drop(node);
    assert_eq!(Node::open(folder.path()).1.wallets(), 0);
}

#[test]
fn holds_that_are_counted_apart_are_read_from_runs_and_from_memory() {
    let (folder, at) = (create(), |secs: i64| Timestamp::from_nanos(secs * 1_000_000_000));
    let (node, mut book) = Node::open(folder.path());
    let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 0, overdraft_limit: 0 };
    book.open(at(1), terms, &[1, 2]);
    let change = |book: &mut Book, now, changes: &[(u128, i64, i64)]| {
        for (slot, &(id, expiry, amount)) in changes.iter().flat_map(|it| [(0, it), (1, it)]) {
            let (hold, expiry, at) = (Identity { owner: 1, id }, at(expiry), at(now));
            book.post(slot, Position { timestamp: at, identity: hold }, 0);
            book.add_to_tally(Tally::Hold { slot, expiry, hold, at }.key(), amount, at);
            book.add_to_tally(Tally::Expiring { expiry, slot }.key(), amount, at);
        }
    };
    change(&mut book, 2, &[(1, 3, -1), (2, 99, 600), (3, 99, 50)]);
    save(&mut book, 1);
    change(&mut book, 10, &[(3, 99, -20), (4, 99, -400)]);
    save(&mut book, 2);
    drop((book, node));
    let (_node, mut book) = Node::open(folder.path());
    change(&mut book, 11, &[(3, 99, -20), (5, 99, -100)]);
    assert_eq!(book.unspendable(1, at(11)), 110);
    book.count_holds_apart(true);
    change(&mut book, 12, &[(3, 99, -5)]);
    assert_eq!([0, 1].map(|slot| book.unspendable(slot, at(12))), [605, 605]);
    assert_eq!(book.overreleased(0..2, at(12)), [(0, at(99)), (1, at(99))]);
}
