//! Three replicas keep three copies of what they have archived.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use meridian_engine::{Book as _, Disk as _};
use meridian_model::{NodeId, Position};
use meridian_store::{Book, fetching};
use meridian_time::{Span, Timestamp};
use tempfile::TempDir;

use crate::bucket::{Bucket, Member, Network};
use crate::model::Model;
use crate::node::*;

const RUNS: u64 = 2;

struct Replica {
    book: Book,
    node: Node,
    folder: TempDir,
}

#[derive(Default)]
struct Group {
    bucket: Arc<Bucket>,
    network: Arc<Network>,
    is_moving: Arc<AtomicBool>,
    replicas: Vec<Replica>,
}

impl Drop for Group {
    fn drop(&mut self) {
        self.network.lock().clear();
    }
}

fn model() -> Model {
    let mut model = Model::new(1);
    model.write(None, RUNS as usize * 500);
    model
}

impl Group {
    /// Each has the same history on its disk, in runs of its own.
    fn new() -> Self {
        let mut group = Self::default();
        for me in 0..3 {
            let (mut replica, mut model) =
                (group.open(me, create(), group.bucket.clone()), Model::new(1));
            for number in 1..=RUNS {
                model.write(Some(&mut replica.book), 500);
                save(&mut replica.book, number);
            }
            group.replicas.push(replica);
        }
        group
    }

    fn open(&self, me: usize, folder: TempDir, bucket: Arc<Bucket>) -> Replica {
        let ((mut node, book), me) = (Node::open(folder.path()), me as NodeId);
        node.id = me;
        let member = Member {
            me,
            nodes: 3,
            network: Arc::downgrade(&self.network),
            is_moving: self.is_moving.clone(),
        };
        node.store.use_archive(bucket, Arc::new(member)).unwrap();
        self.network.lock().insert(me, node.store.clone());
        Replica { book, node, folder }
    }

    fn restart(&mut self, me: usize, bucket: Arc<Bucket>) {
        self.network.lock().remove(&(me as NodeId));
        let Replica { book, node, folder } = self.replicas.remove(me);
        drop((book, node));
        self.replicas.insert(me, self.open(me, folder, bucket));
    }

    fn rebuild(&mut self, me: usize, source: usize) {
        let mut replica = self.open(me, create(), self.bucket.clone());
        replica.book = replica.node.copy_from(&self.replicas[source].node).unwrap();
        replica.node.store.disk().install(GROUP, &mut replica.book);
        self.replicas[me] = replica;
    }

    /// Returns the names that it has written.
    fn archive(&self, me: usize) -> Vec<String> {
        let (store, before) = (&self.replicas[me].node.store, self.bucket.objects.lock().clone());
        wait_until("the runs are archived", || {
            store.archive_until(Timestamp::MAX);
            store.stats().runs_archived == RUNS
        });
        self.replicas[me].book.saved();
        self.bucket.objects.lock().keys().filter(|it| !before.contains_key(*it)).cloned().collect()
    }

    /// Returns why not.
    fn fail_to_archive(&self, me: usize) -> String {
        let store = &self.replicas[me].node.store;
        let archived = store.stats().runs_archived;
        wait_until("it has ended", || {
            store.archive_until(Timestamp::MAX);
            store.stats().runs_archived > archived || store.archive_health().failure.is_some()
        });
        assert_eq!(store.stats().runs_archived, archived);
        store.archive_health().failure.unwrap()
    }

    fn lose(&self, names: &[String]) {
        self.bucket.objects.lock().retain(|name, _| !names.contains(name));
    }

    fn tend_until(&self, what: &str, holds: impl Fn() -> bool) {
        wait_until(what, || {
            self.replicas.iter().for_each(|it| it.node.store.tend_archive());
            holds()
        });
    }

    /// Each failure is followed by a try at mending.
    fn let_fail(&self, me: usize) {
        let failures = || self.replicas[me].node.store.stats().archive_failures;
        let enough = failures() + 200;
        self.tend_until("it has tried often", || {
            failures() >= enough || self.mending().contains(&me)
        });
    }

    fn lacking(&self, me: usize) -> u64 {
        self.replicas[me].node.store.archive_health().runs_lacking
    }

    fn mending(&self) -> Vec<usize> {
        (0..3).filter(|&it| self.replicas[it].book.sounder_replica().is_some()).collect()
    }
}

#[test]
fn a_copied_replica_is_whole_once_it_has_its_own_objects_and_those_mend_its_sources() {
    let mut group = Group::new();
    let originals = group.archive(0);
    group.rebuild(1, 0);
    assert_eq!(group.lacking(1), RUNS);
    group.restart(1, group.bucket.clone());
    group.tend_until("it has its own", || group.lacking(1) == 0);
    let all = group.bucket.objects.lock().clone();
    assert_eq!(all.len(), 2 * originals.len());

    group.lose(&originals);
    for replica in &group.replicas {
        fetching(|| model().check_all(&replica.book));
    }
    group.tend_until("they are back", || *group.bucket.objects.lock() == all);
    assert_eq!(group.mending(), []);
}

#[test]
fn the_scrub_finds_a_bad_object_that_nobody_reads() {
    let mut group = Group::new();
    let names = [0, 1, 2].map(|it| group.archive(it));
    group.bucket.objects.lock().get_mut(&names[0][0]).unwrap()[100] ^= 1;
    group.restart(0, group.bucket.clone());
    group.tend_until("it wants a copy", || group.mending() == [0]);
}

#[test]
fn two_replicas_with_bad_objects_both_copy_the_third() {
    let mut group = Group::new();
    for me in [0, 1] {
        group.lose(&group.archive(me));
        group.restart(me, group.bucket.clone());
    }
    let source = |me: usize| group.replicas[me].book.sounder_replica();
    group.tend_until("both want a copy", || [0, 1].map(source) == [Some(2); 2]);
    assert!(group.replicas.iter().all(|it| it.book.damage().is_none()));
}

#[test]
fn no_replica_copies_another_when_the_store_has_lost_all() {
    let mut group = Group::new();
    let names = [0, 1, 2].map(|it| group.archive(it));
    let all = group.bucket.objects.lock().clone();
    group.lose(&names.concat());
    group.restart(0, group.bucket.clone());
    group.let_fail(0);
    assert_eq!((group.mending(), group.lacking(0)), (vec![], RUNS));
    *group.bucket.objects.lock() = all;
    group.tend_until("all are whole", || {
        (0..3).all(|it| group.lacking(it) == 0) && group.mending().is_empty()
    });
}

#[test]
fn one_bad_or_silent_object_stops_no_upload() {
    for (number, is_silent) in (0..2 * RUNS as usize).flat_map(|it| [(it, false), (it, true)]) {
        let mut group = Group::new();
        let names = group.archive(0)[number..][..1].to_vec();
        if is_silent {
            *group.bucket.silent.lock() = names
        } else {
            group.lose(&names)
        }
        model().write(Some(&mut group.replicas[0].book), 500);
        save(&mut group.replicas[0].book, RUNS + 1);
        let store = &group.replicas[0].node.store;
        wait_until("it has ended", || {
            store.archive_until(Timestamp::MAX);
            store.stats().runs_archived > RUNS || store.archive_health().failure.is_some()
        });
        assert_eq!(store.archive_health().failure, None);
    }
}

#[test]
fn a_node_with_another_store_keeps_its_runs_until_it_has_the_clusters() {
    let mut group = Group::new();
    group.restart(0, Arc::default());
    assert!(group.fail_to_archive(0).contains("other nodes cannot read it"));
    group.restart(0, group.bucket.clone());
    group.archive(0);
}

#[test]
fn nothing_leaves_for_a_store_that_all_nodes_find_emptied() {
    let mut group = Group::new();
    group.lose(&group.archive(0));
    model().write(Some(&mut group.replicas[0].book), 500);
    save(&mut group.replicas[0].book, RUNS + 1);
    assert!(group.fail_to_archive(0).contains("lacks older objects"));
}

#[test]
fn a_copy_with_a_bad_object_does_not_replace_sound_history() {
    let group = Group::new();
    let names = [0, 1, 2].map(|it| group.archive(it));
    group.lose(&names[0][..1]);
    let [bad, behind, sound] = [0, 1, 2].map(|it| &group.replicas[it].node);
    assert!(behind.copy_from(bad).is_err_and(|it| it.to_string().contains(&names[0][0])));
    assert!(behind.copy_from(bad).is_err_and(|it| it.to_string().contains("another replica")));
    assert!(behind.copy_from(sound).is_ok());
}

#[test]
fn while_the_store_is_down_no_copy_replaces_the_last_history_but_its_sources() {
    let group = Group::new();
    let names = [0, 1, 2].map(|it| group.archive(it));
    let [source, behind, third] = [0, 1, 2].map(|it| &group.replicas[it].node);
    behind.store.tend_archive();
    let all = std::mem::take(&mut *group.bucket.objects.lock());
    let mut copy = third.copy_from(source).unwrap();
    assert!(behind.copy_from(source).is_err());
    third.store.disk().install(GROUP, &mut copy);
    assert!(behind.copy_from(source).is_err());
    *group.bucket.objects.lock() = all;
    assert!(behind.copy_from(source).is_ok());
    assert!(
        names[0].iter().all(|it| group
            .bucket
            .objects
            .lock()
            .contains_key(&it.replace('.', "-copy1.")))
    );
}

/// A backup looks for it on each connection.
#[test]
fn the_last_decision_needs_no_store() {
    let mut group = Group::new();
    let journal = |group: &Group, after| {
        group.replicas[0]
            .book
            .journal(Position::end_of(after), Timestamp::MAX, 1 << 20)
            .map(|it| it.decisions)
    };
    let last =
        journal(&group, Timestamp::ZERO).unwrap().pop().unwrap().0.timestamp - Span::NANOSECOND;
    let decisions = journal(&group, last).unwrap();
    group.lose(&group.archive(0));
    group.restart(0, group.bucket.clone());
    assert!(journal(&group, Timestamp::ZERO).is_err());
    assert_eq!(journal(&group, last).unwrap(), decisions);
}

#[test]
fn no_question_makes_a_node_panic() {
    let group = Group::new();
    group.archive(0);
    let mut answered = 0;
    for seed in 0..200_000u64 {
        let byte =
            |at: u64| [0, 0, 0, 1, 255][meridian_model::scatter(seed << 8 | at) as usize % 5];
        let question: Vec<u8> = (0..seed % 50).map(byte).collect();
        answered += usize::from(group.replicas[0].node.store.answer(&question).is_ok());
    }
    assert!(answered > 100);
}

#[test]
#[should_panic(expected = "its objects stay")]
fn known_bug_the_objects_of_a_replica_that_is_gone_are_never_deleted() {
    let mut group = Group::new();
    let [gone, ..] = [0, 1, 2].map(|it| group.archive(it));
    group.rebuild(0, 1);
    group.tend_until("it has its own", || group.lacking(0) == 0);
    group.tend_until("all have tended them", || true);
    let objects = group.bucket.objects.lock().clone();
    assert!(gone.iter().all(|it| !objects.contains_key(it)), "its objects stay");
}

/// Each run is still sound on some replica.
#[test]
#[should_panic(expected = "nothing is mended")]
fn known_bug_replicas_that_all_have_a_bad_object_are_not_mended() {
    let mut group = Group::new();
    for me in 0..3 {
        let mut rows = group.archive(me);
        rows.retain(|it| it.contains("rows"));
        rows.sort_by_key(|it| group.bucket.objects.lock()[&it.replace("rows", "totals")].len());
        group.lose(&rows[me % 2..][..1]);
        group.restart(me, group.bucket.clone());
    }
    let is_mended =
        || (0..3).all(|it| group.lacking(it) == 0) && group.bucket.objects.lock().len() >= 12;
    let failures = |it: &Replica| it.node.store.stats().archive_failures;
    let has_begun = || is_mended() || !group.mending().is_empty();
    group.tend_until("all have tried", || {
        has_begun() || group.replicas.iter().all(|it| failures(it) > 200)
    });
    assert!(has_begun(), "nothing is mended");
}

#[test]
fn objects_that_the_store_never_answers_for_are_read_and_mended_from_their_copies() {
    let mut group = Group::new();
    let originals = group.archive(0);
    group.rebuild(1, 0);
    group.tend_until("it has its own", || group.lacking(1) == 0);
    *group.bucket.silent.lock() = originals;
    fetching(|| model().check_all(&group.replicas[0].book));
    group.tend_until("they are written again", || group.bucket.silent.lock().is_empty());
}

#[test]
fn a_book_whose_objects_the_store_never_answers_for_is_mended() {
    let mut group = Group::new();
    let [names, ..] = [0, 1, 2].map(|it| group.archive(it));
    *group.bucket.silent.lock() = names;
    group.restart(0, group.bucket.clone());
    group.let_fail(0);
    assert!(group.mending() == [0], "it passes for an outage");
}

#[test]
fn a_move_to_a_node_with_another_store_waits_and_says_why() {
    let group = Group::new();
    group.archive(0);
    group.is_moving.store(true, SeqCst);
    let new = group.open(3, create(), Arc::default());
    new.node.store.tend_archive();
    assert!(new.node.copy_from(&group.replicas[0].node).is_err());
    assert!(new.node.store.archive_health().failure.unwrap().contains("mount or key"));
}

#[test]
fn a_source_that_was_refused_is_taken_once_it_is_sound_again() {
    let group = Group::new();
    let names = [0, 1, 2].map(|it| group.archive(it));
    let all = group.bucket.objects.lock().clone();
    group.lose(&names[0][..1]);
    let [source, behind] = [0, 1].map(|it| &group.replicas[it].node);
    assert!(behind.copy_from(source).is_err());
    *group.bucket.objects.lock() = all;
    group.tend_until("it is taken", || behind.copy_from(source).is_ok());
}

#[test]
fn a_move_to_a_node_that_cannot_reach_the_store_goes_on_only_if_its_source_cannot_either() {
    let group = Group::new();
    group.archive(0);
    group.is_moving.store(true, SeqCst);
    let new = group.open(
        3,
        create(),
        Bucket { is_out_of_reach: true.into(), ..Bucket::default() }.into(),
    );
    new.node.store.tend_archive();
    let copies = || new.node.copy_from(&group.replicas[0].node).is_ok();
    assert!(!copies());
    group.bucket.is_out_of_reach.store(true, SeqCst);
    wait_until("the copy is taken", copies);
}
