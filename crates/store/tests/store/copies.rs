//! Checkpoints on their way between nodes.

use std::fs;
use std::io::{self, Cursor, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use meridian_engine::{Book as _, Damage, Disk as _};
use meridian_store::{Book, Options};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::model::Model;
use crate::node::*;

/// What a broken connection can cost: a frame of the stream, and a piece of the file.
const LOST_BYTES_MAX: u64 = 512 << 10;

/// A folder whose book has one checkpoint, numbered as the seed.
fn filled(seed: u64, count: usize) -> (tempfile::TempDir, Model) {
    let (folder, mut model) = (create(), Model::new(seed));
    let (_node, mut book) = Node::open(folder.path());
    model.write(Some(&mut book), count);
    save(&mut book, seed);
    (folder, model)
}

fn bytes_of(runs: &[PathBuf]) -> u64 {
    runs.iter().filter_map(|run| fs::metadata(run).ok()).map(|it| it.len()).sum()
}

fn run_bytes(folder: &Path) -> u64 {
    bytes_of(&files(folder, ".run"))
}

fn break_after(limit: u64) -> impl FnMut(u64) -> bool {
    move |bytes| bytes < limit
}

/// Plays back what a source once said, whatever it is asked.
struct Recording(Cursor<Vec<u8>>);

impl Read for Recording {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Write for Recording {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn play(node: &Node, said: &[u8]) -> io::Result<Book> {
    node.store.fetch(GROUP, SOURCE).run(|| Ok(Recording(Cursor::new(said.into()))))
}

/// All that the source says to a node that has nothing.
fn record(source: &Node) -> Vec<u8> {
    let (folder, mut said) = (create(), vec![]);
    let listen = |bytes: &[u8]| {
        said.extend_from_slice(bytes);
        true
    };
    Node::open(folder.path()).0.copy_listening(source, listen).unwrap();
    said
}

/// Installing empties the staging place, and a reset the book, so the next copy has nothing to go on.
fn forget_all(node: &Node, source: &Node) {
    node.store.disk().install(GROUP, &mut node.copy_from(source).unwrap());
    node.store.disk().reset(GROUP);
}

#[test]
fn a_copy_replaces_the_book_only_once_installed() {
    let ((source, theirs), (target, ours)) = (filled(1, 500), filled(2, 300));
    let (source, _book) = Node::open(source.path());
    for (install, expected) in [(false, &ours), (true, &theirs)] {
        let (node, _) = Node::open(target.path());
        let mut staged = node.copy_from(&source).unwrap();
        theirs.check_all(&staged);
        if install {
            node.store.disk().install(GROUP, &mut staged);
        }
        drop((staged, node));
        expected.check_all(&Node::open(target.path()).1);
    }
}

#[test]
fn a_copy_resumes_within_a_run_after_a_break_a_reset_or_a_restart_of_either_end() {
    let ((from, model), to) = (filled(1, 120_000), create());
    let total = run_bytes(from.path());
    let step = total / 6;
    assert!(step > 2 * LOST_BYTES_MAX, "the run has only {total} bytes");
    let (mut source, mut target) = (Node::open(from.path()).0, Node::open(to.path()).0);
    let mut had = 0;
    for mishap in ["break", "reset", "target restarts", "source restarts"] {
        assert!(target.copy_while(&source, break_after(step)).is_err());
        match mishap {
            "reset" => drop(target.store.disk().reset(GROUP)),
            "target restarts" => target = target.restart(to.path()),
            "source restarts" => source = source.restart(from.path()),
            _ => {}
        }
        let progress = target.store.copy_progress(GROUP).expect(mishap);
        assert_eq!((progress.from, progress.total_bytes), (SOURCE, total));
        assert!(progress.bytes + LOST_BYTES_MAX >= had + step, "{mishap}: {progress:?}");
        had = progress.bytes;
    }
    let before = target.store.stats().copy_bytes_received;
    let mut book = target.copy_from(&source).unwrap();
    assert_eq!(target.store.stats().copy_bytes_received - before, total - had);
    target.store.disk().install(GROUP, &mut book);
    assert_eq!(target.store.copy_progress(GROUP), None);
    wait_until("the list goes", || files(to.path(), ".staged").is_empty());
    drop((book, target));
    model.check_all(&Node::open(to.path()).1);
}

#[test]
fn runs_that_an_earlier_copy_installed_are_not_fetched_again() {
    let ((from, mut model), to) = (filled(1, 5_000), create());
    let ((source, mut theirs), (target, _)) = (Node::open(from.path()), Node::open(to.path()));
    let mut books = vec![];
    for number in 2..4 {
        model.write(Some(&mut theirs), 100);
        save(&mut theirs, number);
        books.push(target.copy_from(&source).unwrap());
        target.store.disk().install(GROUP, books.last_mut().unwrap());
        assert_eq!(target.store.stats().copy_bytes_received, run_bytes(from.path()));
        assert!(theirs.take_copied() && !theirs.take_copied());
    }
    drop((books, target));
    model.check_all(&Node::open(to.path()).1);
}

/// The source saves one byte for every three that it sends, and merges as it goes. Its log is taken to
/// reach back two checkpoints, which the first round outlasts many times over.
#[test]
fn rounds_shrink_until_one_fits_in_the_log_while_the_source_saves_and_merges() {
    const TRANSFERS_EACH: usize = 2_000;
    let (from, to, mut model) = (create(), create(), Model::new(3));
    let ((source, mut book), (target, _)) = (Node::open(from.path()), Node::open(to.path()));
    let mut saves = 0;
    let mut save_more = |model: &mut Model, book: &mut Book| {
        model.write(Some(&mut *book), TRANSFERS_EACH);
        saves += 1;
        save(book, saves);
    };
    (0..55).for_each(|_| save_more(&mut model, &mut book));
    wait_until("they are merged", || source.store.stats().merges == 6);
    let (bytes_each, mut lags) = (source.store.stats().book_bytes_written / (55 + 48), vec![]);
    let copied = loop {
        let (expected, mut lag) = (model.clone(), 0);
        let keep_saving = |bytes| {
            while bytes / (3 * bytes_each) > lag {
                save_more(&mut model, &mut book);
                lag += 1;
            }
            true
        };
        let copied = target.copy_while(&source, keep_saving).unwrap();
        lags.push(lag);
        if lag < 2 {
            break (copied, expected);
        }
        assert!(lags.len() < 10, "the rounds fell behind by {lags:?} checkpoints");
    };
    assert!(lags[0] > 10 && source.store.stats().merges > 7, "{lags:?}");
    copied.1.check_all(&copied.0);
}

fn merge_all(source: &Node, book: &mut Book, model: &mut Model) {
    for number in 1..8 {
        model.write(Some(&mut *book), 10);
        save(book, number);
    }
    wait_until("the runs are merged", || source.store.stats().merges == 1);
}

#[test]
fn a_short_round_outlives_the_merge_of_its_runs() {
    let ((from, mut model), to) = (filled(0, 30_000), create());
    let ((source, mut book), (target, _)) = (Node::open(from.path()), Node::open(to.path()));
    let (expected, mut is_merged) = (model.clone(), false);
    let merge = |_| {
        if !std::mem::replace(&mut is_merged, true) {
            merge_all(&source, &mut book, &mut model);
        }
        true
    };
    expected.check_all(&target.copy_while(&source, merge).unwrap());
    let is_left = || saved(&book).is_some() && files(from.path(), ".run").len() == 2;
    wait_until("only the merged run and its part are left", is_left);

    model.check_all(&target.copy_from(&source).unwrap());
    wait_until("the staged run that it replaces goes", || files(to.path(), ".run").len() == 2);
}

#[test]
fn a_long_round_ends_rather_than_keep_runs_that_were_merged() {
    let ((from, mut model), to) = (filled(0, 30_000), create());
    // The merge replaces only the first file. The other is its part.
    let copy_bytes_per_second = bytes_of(&files(from.path(), ".run")[..1]) / 3;
    let (source, mut stored) =
        Node::try_open_with(from.path(), Options { copy_bytes_per_second, ..options() }).unwrap();
    let (mut book, mut is_merged) = (stored.remove(0).book, false);
    let merge = |_| {
        if !std::mem::replace(&mut is_merged, true) {
            merge_all(&source, &mut book, &mut model);
        }
        true
    };
    assert!(Node::open(to.path()).0.copy_while(&source, merge).is_err());
    assert!(source.store.stats().copy_bytes_sent <= LOST_BYTES_MAX);
}

#[test]
fn a_staged_run_that_rots_is_fetched_again_and_its_source_is_not_blamed() {
    let ((from, model), to) = (filled(1, 30_000), create());
    let (source, book) = Node::open(from.path());
    for is_whole in [false, true] {
        let limit = if is_whole { u64::MAX } else { run_bytes(from.path()) * 3 / 4 };
        let (target, _) = Node::open(to.path());
        assert_eq!(target.copy_while(&source, break_after(limit)).is_ok(), is_whole);
        drop(target);
        let staged = files(to.path(), ".run").pop().unwrap();
        let mut bytes = fs::read(&staged).unwrap();
        bytes[100] ^= 1;
        fs::write(&staged, bytes).unwrap();

        let (target, _) = Node::open(to.path());
        assert!(target.copy_from(&source).is_err());
        assert_eq!(target.store.stats().copy_runs_refused, 1);
        assert_eq!(book.damage(), None);
        model.check_all(&target.copy_from(&source).unwrap());
        forget_all(&target, &source);
        wait_until("nothing is left", || files(to.path(), ".run").is_empty());
    }
}

/// A list that named the wrong source would hold up the copy for as long as a source is waited for.
#[test]
fn a_list_of_staged_runs_that_rots_is_not_believed() {
    let ((from, model), to) = (filled(1, 500), create());
    let source = Node::open(from.path()).0;
    Node::open(to.path()).0.copy_from(&source).unwrap();
    let list = files(to.path(), ".staged").pop().unwrap();
    let mut bytes = fs::read(&list).unwrap();
    bytes[0] ^= 1;
    fs::write(&list, bytes).unwrap();

    let (target, _) = Node::open(to.path());
    assert_eq!(target.store.copy_progress(GROUP), None);
    model.check_all(&target.copy_from(&source).unwrap());
}

#[test]
fn rot_at_the_source_is_charged_to_its_replica_and_never_arrives() {
    for (is_resumed, rots_at) in [(false, 0.1), (true, 0.1), (true, 0.9)] {
        let ((from, _), (to, ours)) = (filled(1, 30_000), filled(2, 300));
        let ((source, theirs), (target, book)) = (Node::open(from.path()), Node::open(to.path()));
        let run = files(from.path(), ".run").pop().unwrap();
        let file = fs::File::options().read(true).write(true).open(&run).unwrap();
        let (bytes, mut byte) = (file.metadata().unwrap().len(), [0]);
        let at = (bytes as f64 * rots_at) as u64;
        file.read_exact_at(&mut byte, at).unwrap();
        file.write_all_at(&[byte[0] ^ 1], at).unwrap();
        if is_resumed {
            assert!(target.copy_while(&source, break_after(bytes / 2)).is_err());
        }
        for _ in 0..2 {
            assert!(target.copy_from(&source).is_err());
            assert_eq!((theirs.damage(), book.damage()), (Some(Damage::Book), None));
        }
        ours.check_all(&book);

        let (sound, model) = filled(3, 500);
        model.check_all(&target.copy_from(&Node::open(sound.path()).0).unwrap());
    }
}

#[test]
fn a_copy_that_is_cut_short_or_changed_is_refused() {
    let ((from, _), to) = (filled(1, 40), create());
    let (source, (target, _)) = (Node::open(from.path()).0, Node::open(to.path()));
    let (copy, mut random) = (record(&source), SmallRng::seed_from_u64(1));
    let places = (0..60).map(|_| random.random_range(0..copy.len()));
    for at in places.chain(0..8).chain(copy.len() - 9..copy.len()) {
        let mut changed = copy.clone();
        changed[at] ^= 4;
        for said in [&copy[..at], &changed] {
            assert!(play(&target, said).is_err());
            forget_all(&target, &source);
        }
    }
    assert!(
        target
            .store
            .fetch(GROUP + 1, SOURCE)
            .run(|| Ok(Recording(Cursor::new(copy.clone()))))
            .is_err()
    );
    assert!(play(&target, &copy).is_ok());
    forget_all(&target, &source);
    wait_until("the staged runs go", || files(to.path(), ".run").is_empty());
}

/// The frames get true checksums, so that the decoders behind them are reached.
#[test]
fn mutated_manifests_and_rows_never_panic() {
    let ((from, _), to) = (filled(1, 8), create());
    let (source, (target, _)) = (Node::open(from.path()).0, Node::open(to.path()));
    let copy = record(&source);
    let manifest_bytes = u32::from_le_bytes(copy[..4].try_into().unwrap()) as usize;
    let payload =
        [&copy[8..][..manifest_bytes], &copy[manifest_bytes + 24..copy.len() - 8]].concat();
    let (mut random, mut refused) = (SmallRng::seed_from_u64(2), 0);
    for _ in 0..500 {
        let mut payload = payload.clone();
        for _ in 0..random.random_range(1..3) {
            payload[random.random_range(0..manifest_bytes + 40)] =
                [0, 1, 0xff, random.random()][random.random_range(0..4)];
        }
        let (mut said, (manifest, run)) = (Vec::new(), payload.split_at(manifest_bytes));
        for message in [manifest, run] {
            let mut checksum = crc32fast::Hasher::new();
            for frame in [message, &[]] {
                let length = (frame.len() as u32).to_le_bytes();
                checksum.update(&[&length, frame].concat());
                said.extend([&length, &checksum.clone().finalize().to_le_bytes(), frame].concat());
            }
        }
        refused += u32::from(play(&target, &said).is_err());
        forget_all(&target, &source);
    }
    assert!((1..500).contains(&refused), "{refused} refused");
}

#[test]
fn a_node_without_the_group_says_so() {
    let folder = create();
    let (node, _) = Node::open(folder.path());
    let (ours, theirs) = std::os::unix::net::UnixStream::pair().unwrap();
    assert!(node.store.send_copy(GROUP + 1, theirs).is_err());
    let error = node.store.fetch(GROUP + 1, SOURCE).run(|| Ok(ours)).err().unwrap();
    assert!(error.to_string().contains("no replica"), "{error}");
}
