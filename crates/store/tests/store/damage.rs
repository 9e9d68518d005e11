//! Damaged files cost only the replicas that they belong to, and those keep their files.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use meridian_engine::{Book as _, Damage, Disk as _, LogWrite, Stored, Unreadable};
use meridian_model::GroupId;
use meridian_store::{Book, OpenError};
use tempfile::TempDir;

use crate::log::entry;
use crate::model::Model;
use crate::node::*;

const OTHER: GroupId = GROUP + 1;
const ROUNDS: u64 = 6;
const WRITES_PER_ROUND: usize = 150;
const ENTRY_BYTES: usize = 10_000;

fn model_of(rounds: u64) -> Model {
    let mut model = Model::new(7);
    model.write(None, rounds as usize * WRITES_PER_ROUND);
    model
}

/// Two groups with the same history. Each round is an entry and a checkpoint, both with its number.
fn written() -> TempDir {
    let folder = create();
    let (mut node, book) = Node::open(folder.path());
    let mut books = [(GROUP, book), (OTHER, node.store.disk().reset(OTHER))];
    node.write(vec![(OTHER, LogWrite::State(state()))]);
    let mut models = [Model::new(7), Model::new(7)];
    for round in 1..=ROUNDS {
        for ((group, book), model) in books.iter_mut().zip(&mut models) {
            node.write(vec![(*group, LogWrite::Append(vec![entry(round, 1, ENTRY_BYTES)]))]);
            model.write(Some(book), WRITES_PER_ROUND);
            save(book, round);
        }
    }
    // A start begins a file, so the newest one has a known number of frames.
    drop((books, node));
    let (mut node, _) = Node::open(folder.path());
    (0..8).for_each(|_| node.write(vec![(GROUP, LogWrite::State(state()))]));
    folder
}

fn state() -> meridian_engine::ReplicaState {
    let (_, LogWrite::State(state)) = founding().writes.remove(0) else { unreachable!() };
    state
}

/// Reads all of a replica. Whatever can be read must be right. Returns its rounds.
fn read_all(node: &Node, Stored { group, book, .. }: &Stored<Book>) -> Result<u64, Unreadable> {
    if book.damage().is_some() {
        return Err(Unreadable);
    }
    let rounds = saved(book).unwrap_or(0);
    model_of(rounds).try_check_all(book)?;
    for round in 1..=rounds {
        let read = node.store.disk().entries(*group, round, round + 1, 0)?;
        assert_eq!(read, [entry(round, 1, ENTRY_BYTES)]);
    }
    Ok(rounds)
}

#[derive(Clone, Copy, Debug)]
enum Harm {
    Remove,
    Halve,
    WipeStart,
    /// So many twelfths into the file.
    Flip(usize),
    FlipAt(usize),
}

impl Harm {
    fn all() -> impl Iterator<Item = Self> {
        [Self::Remove, Self::Halve].into_iter().chain((0..=12).map(Self::Flip))
    }

    /// In place, so that a store that has the file open sees it.
    fn apply(self, file: &Path) {
        use std::os::unix::fs::FileExt;
        let bytes = fs::read(file).unwrap();
        let open = fs::File::options().write(true).open(file).unwrap();
        match self {
            Self::Remove => fs::remove_file(file).unwrap(),
            Self::Halve => open.set_len(bytes.len() as u64 / 2).unwrap(),
            Self::WipeStart => open.write_all_at(&[0; 64], 0).unwrap(),
            Self::Flip(part) => Self::FlipAt((bytes.len() - 1) * part / 12).apply(file),
            Self::FlipAt(at) => open.write_all_at(&[bytes[at] ^ 0x10], at as u64).unwrap(),
        }
    }
}

/// A copy of the folder in which one file is harmed.
fn harmed(original: &Path, file: &Path, harm: Harm) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    let status = Command::new("cp").arg("-r").arg(original.join(".")).arg(copy.path()).status();
    assert!(status.unwrap().success());
    harm.apply(&copy.path().join(file.strip_prefix(original).unwrap()));
    copy
}

fn runs_of(folder: &Path, group: GroupId) -> Vec<PathBuf> {
    let is_its = |run: &PathBuf| name_of(run).starts_with(&format!("{group}-"));
    files(folder, ".run").into_iter().filter(is_its).collect()
}

fn name_of(file: &Path) -> String {
    file.file_name().unwrap().to_str().unwrap().into()
}

/// Each file's name and bytes.
fn contents(files: Vec<PathBuf>) -> Vec<(String, Vec<u8>)> {
    files.iter().map(|file| (name_of(file), fs::read(file).unwrap())).collect()
}

#[test]
fn damage_to_a_run_costs_its_own_replica_and_no_other() {
    let original = written();
    let run = &runs_of(original.path(), GROUP)[2];
    for harm in Harm::all() {
        let folder = harmed(original.path(), run, harm);
        let (node, stored) = Node::try_open(folder.path()).unwrap();
        let _ = read_all(&node, &stored[0]);
        wait_until("the damage is found", || stored[0].book.damage() == Some(Damage::Book));
        assert_eq!(saved(&stored[0].book), Some(ROUNDS), "{harm:?}");
        assert_eq!(stored[0].entries.len() as u64, ROUNDS);
        assert_eq!(read_all(&node, &stored[1]), Ok(ROUNDS), "{harm:?}");
    }
}

#[test]
fn damage_to_a_run_that_nobody_reads_is_found() {
    let folder = written();
    Harm::Flip(1).apply(&runs_of(folder.path(), GROUP)[0]);
    let (_node, book) = Node::open(folder.path());
    wait_until("the scrubber finds it", || book.damage() == Some(Damage::Book));
}

/// The scrubber is not due again for a day.
fn scrubbed_and_then_harmed(folder: &Path) -> (Node, Vec<Stored<Book>>) {
    let (node, stored) = Node::try_open(folder).unwrap();
    wait_until("the scrubber is through", || node.store.stats().scrubs == 1);
    Harm::Flip(1).apply(&runs_of(folder, GROUP)[0]);
    assert_eq!(stored[0].book.damage(), None);
    (node, stored)
}

#[test]
fn a_read_that_meets_damage_fails_and_says_so() {
    let folder = written();
    let (node, stored) = scrubbed_and_then_harmed(folder.path());
    assert_eq!(read_all(&node, &stored[0]), Err(Unreadable));
    assert_eq!(stored[0].book.damage(), Some(Damage::Book));
    assert_eq!(read_all(&node, &stored[1]), Ok(ROUNDS));
}

#[test]
fn a_merge_that_meets_damage_keeps_its_inputs() {
    let folder = written();
    let (node, mut stored) = scrubbed_and_then_harmed(folder.path());
    let (mut model, before) = (model_of(ROUNDS), runs_of(folder.path(), GROUP));
    for round in ROUNDS + 1..=8 {
        model.write(Some(&mut stored[0].book), WRITES_PER_ROUND);
        save(&mut stored[0].book, round);
    }
    wait_until("the merge fails", || stored[0].book.damage() == Some(Damage::Book));
    assert!(before.iter().all(|run| run.exists()));
    assert_eq!(read_all(&node, &stored[1]), Ok(ROUNDS));
}

#[test]
fn a_damaged_replica_keeps_its_files_through_restarts_until_it_is_repaired() {
    for damage in Damage::ALL {
        let folder = written();
        let (books, quarantine) = (folder.path().join("books"), folder.path().join("quarantine"));
        let runs = contents(runs_of(&books, GROUP));
        Node::open(folder.path()).1.quarantine(damage);

        let (node, old) = Node::open(folder.path());
        assert_eq!((old.damage(), saved(&old)), (Some(damage), Some(ROUNDS)));
        assert_eq!(contents(runs_of(&books, GROUP)), runs);
        node.store.disk().reset(GROUP);
        drop(old);
        wait_until("the book gives up its runs", || runs_of(&books, GROUP).is_empty());
        drop(node);

        let (node, new) = Node::open(folder.path());
        let mut disk = node.store.disk();
        assert_eq!(new.damage(), None);
        assert_eq!((disk.quarantined(GROUP), disk.quarantined(OTHER)), (Some(damage), None));
        assert_eq!(contents(runs_of(&quarantine, GROUP)), runs);
        disk.discard_quarantined(GROUP);
        wait_until("the files go", || quarantine.read_dir().unwrap().next().is_none());
    }
}

#[test]
fn damage_to_the_log_costs_every_replica_and_none_of_their_files() {
    let original = written();
    let logs = files(original.path(), ".raftlog");
    assert!(logs.len() > 2);
    // Damage to the newest file is not taken for a torn write if more follows.
    let newest = [Harm::Flip(0), Harm::WipeStart].map(|harm| (&logs[logs.len() - 1], harm));
    let older = logs[..2].iter().flat_map(|file| Harm::all().map(move |harm| (file, harm)));
    for (file, harm) in older.chain(newest) {
        let folder = harmed(original.path(), file, harm);
        let all = |folder| contents([files(folder, ".run"), files(folder, ".raftlog")].concat());
        let (before, quarantine) = (all(folder.path()), folder.path().join("quarantine"));
        for _life in 0..2 {
            let (node, stored) = Node::try_open(folder.path()).unwrap();
            assert!(stored.is_empty(), "{file:?} {harm:?}");
            assert_eq!(node.store.disk().quarantined(OTHER), Some(Damage::Log));
            assert!(all(&quarantine) == before, "{file:?} {harm:?}");
        }
    }
}

#[test]
fn a_damaged_log_is_kept_until_every_group_is_repaired() {
    let folder = written();
    Harm::Flip(6).apply(&files(folder.path(), ".raftlog")[1]);
    let (node, _) = Node::try_open(folder.path()).unwrap();
    node.store.expect_replicas(&[GROUP, 99]);
    let (mut disk, quarantine) = (node.store.disk(), folder.path().join("quarantine"));
    for group in [GROUP, OTHER, 99] {
        assert_eq!(disk.quarantined(group), Some(Damage::Log));
        assert!(quarantine.join("all-1/label").exists());
        disk.discard_quarantined(group);
    }
    wait_until("the files go", || quarantine.read_dir().unwrap().next().is_none());
}

#[test]
fn a_crash_while_a_damaged_log_is_moved_loses_no_file() {
    let original = written();
    let log = &files(original.path(), ".raftlog")[1];
    for steps in 0..=3 {
        let folder = harmed(original.path(), log, Harm::Flip(6));
        let (path, before) = (folder.path(), contents(files(folder.path(), ".run")));
        fs::create_dir(path.join("quarantine/moving")).unwrap();
        for part in ["books", "log"].into_iter().take(steps) {
            fs::rename(path.join(part), path.join("quarantine/moving").join(part)).unwrap();
        }
        if steps == 3 {
            fs::create_dir(path.join("log")).unwrap();
            fs::write(path.join("log/0000000000.raftlog"), "torn").unwrap();
        }
        assert!(Node::try_open(path).unwrap().1.is_empty());
        let kept = path.join("quarantine/all-1");
        assert!(contents(files(&kept, ".run")) == before && files(&kept, ".raftlog").len() > 2);
    }
}

/// Returns once the first file that held entries is gone.
fn turn_the_log_over(node: &mut Node, folder: &Path, first: &Path) {
    let mut index = ROUNDS;
    wait_until("the damaged file is given up", || {
        index += 1;
        let append = LogWrite::Append(vec![entry(index, 1, ENTRY_BYTES)]);
        node.write(vec![(OTHER, append), (OTHER, LogWrite::Compact(index))]);
        !files(folder, ".raftlog").iter().any(|file| file == first)
    });
}

#[test]
fn an_entry_that_rots_while_the_node_runs_costs_only_its_group() {
    for is_read in [true, false] {
        let folder = written();
        let (mut node, stored) = Node::try_open(folder.path()).unwrap();
        // The first entry fills the start of the first file after the format's.
        let file = &files(folder.path(), ".raftlog")[1];
        Harm::Flip(1).apply(file);
        if is_read {
            assert_eq!(read_all(&node, &stored[0]), Err(Unreadable));
            assert_eq!(read_all(&node, &stored[1]), Ok(ROUNDS));
        }
        turn_the_log_over(&mut node, folder.path(), file);
        let damage = |stored: &[Stored<Book>]| [0, 1].map(|at| stored[at].book.damage());
        assert_eq!(damage(&stored), [Some(Damage::Log), None]);
        drop((node, stored));
        assert_eq!(damage(&Node::try_open(folder.path()).unwrap().1), [Some(Damage::Log), None]);
    }
}

#[test]
fn damage_to_one_label_costs_nothing() {
    let original = written();
    let text = fs::read(original.path().join("label")).unwrap();
    for name in ["label", "label.copy"] {
        for harm in [Harm::Remove, Harm::Halve, Harm::Flip(3)] {
            let folder = harmed(original.path(), &original.path().join(name), harm);
            let (node, stored) = Node::try_open(folder.path()).unwrap();
            assert_eq!(read_all(&node, &stored[0]), Ok(ROUNDS));
            assert_eq!(fs::read(folder.path().join(name)).unwrap(), text);
        }
    }
}

#[test]
fn data_without_any_label_is_left_as_it_is() {
    let folder = written();
    Harm::Remove.apply(&folder.path().join("label"));
    Harm::Flip(3).apply(&folder.path().join("label.copy"));
    let before = contents(files(folder.path(), ""));
    assert!(matches!(Node::try_open(folder.path()), Err(OpenError::Unlabelled(_))));
    assert!(contents(files(folder.path(), "")) == before);
}

/// The newest log file may lose its tail instead, which leaves an old disk.
#[test]
fn damage_to_any_file_never_gives_a_wrong_answer() {
    let original = written();
    let mut refused = 0;
    for file in files(original.path(), "").iter().filter(|it| it.metadata().unwrap().len() > 0) {
        for harm in [Harm::Remove, Harm::Flip(0), Harm::Flip(3), Harm::Flip(10)] {
            let folder = harmed(original.path(), file, harm);
            let (node, stored) = Node::try_open(folder.path()).unwrap();
            refused += stored.iter().filter(|stored| read_all(&node, stored).is_err()).count();
        }
    }
    assert!(refused > 0);
}

/// Otherwise a start, however much later, would meet the same damage and charge it to every replica.
#[test]
fn a_log_file_in_which_damage_was_met_is_given_up_at_once() {
    for is_newest in [false, true] {
        let folder = written();
        let (mut node, stored) = Node::try_open(folder.path()).unwrap();
        let index = if is_newest { ROUNDS + 1 } else { 1 };
        node.write(vec![(GROUP, LogWrite::Append(vec![entry(ROUNDS + 1, 1, ENTRY_BYTES)]))]);
        node.write(vec![(GROUP, LogWrite::State(state()))]);
        let data = entry(index, 1, ENTRY_BYTES).data;
        let holds = |file: PathBuf| {
            let at = fs::read(&file).unwrap().windows(data.len()).position(|it| it == &data[..])?;
            Some((file, at))
        };
        let (file, at) = files(folder.path(), ".raftlog").into_iter().find_map(holds).unwrap();
        Harm::FlipAt(at).apply(&file);
        assert_eq!(node.store.disk().entries(GROUP, index, index + 1, 0), Err(Unreadable));
        wait_until("the damaged file is given up", || !file.exists());
        drop((node, stored));

        let (node, stored) = Node::try_open(folder.path()).unwrap();
        assert_eq!(read_all(&node, &stored[1]), Ok(ROUNDS));
    }
}

/// A crash can come before such a file is deleted, and a power cut can undo its deletion.
#[test]
fn damage_to_a_log_file_that_was_given_up_costs_nothing() {
    let original = written();
    let (node, stored) = Node::try_open(original.path()).unwrap();
    let logs = files(original.path(), ".raftlog");
    let (file, before) = (&logs[1], contents(logs[..2].to_vec()));
    Harm::Flip(1).apply(file);
    assert_eq!(read_all(&node, &stored[0]), Err(Unreadable));
    wait_until("the damaged file is given up", || !file.exists());
    drop((node, stored));
    logs.iter().zip(before).for_each(|(file, (_, bytes))| fs::write(file, bytes).unwrap());

    for file in &logs[..2] {
        for harm in Harm::all() {
            let folder = harmed(original.path(), file, harm);
            for _life in 0..2 {
                let (node, stored) = Node::try_open(folder.path()).unwrap();
                let damage = Vec::from_iter(stored.iter().map(|it| it.book.damage()));
                assert_eq!(damage, [Some(Damage::Log), None], "{file:?} {harm:?}");
                assert_eq!(read_all(&node, &stored[1]), Ok(ROUNDS));
            }
        }
    }
}

/// It would pass for a power cut, which `--trust-disks` believes to have lost nothing.
#[test]
fn a_log_without_its_newest_file_is_damaged() {
    let folder = written();
    fs::remove_file(files(folder.path(), ".raftlog").pop().unwrap()).unwrap();
    let (node, stored) = Node::try_open(folder.path()).unwrap();
    assert_eq!((stored.len(), node.store.disk().quarantined(GROUP)), (0, Some(Damage::Log)));
}
