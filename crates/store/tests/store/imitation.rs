//! Neither chosen bytes nor an unlucky pair of flips may pass the store's checks.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use meridian_engine::{Book as _, Damage, Disk as _, Entry, LogWrite};

use crate::model::Model;
use crate::node::*;

const SECTOR_BYTES: usize = 512;
/// To CRC-32 these bytes are the same as zeros, wherever they are.
const POLYNOMIAL: [u8; 8] = [0x41, 0x06, 0x71, 0xdb, 0x01, 0, 0, 0];

fn newest_log(folder: &Path) -> PathBuf {
    files(folder, ".raftlog").pop().unwrap()
}

fn append(node: &mut Node, index: u64, data: &[u8]) {
    let entry = Entry { index, term: 1, data: data.to_vec().into(), ..Entry::default() };
    node.write(vec![(GROUP, LogWrite::Append(vec![entry]))]);
}

fn entries_at_start(folder: &Path) -> usize {
    let (_node, stored) = Node::try_open(folder).unwrap();
    assert!(!stored.is_empty(), "a sound log was taken for damaged");
    stored[0].entries.len()
}

/// An empty frame under a secret of the caller's choice, and the stamp of the one after it.
fn forged(file: u32) -> Vec<u8> {
    let (stamp, mut checksum) = (0x5eed_0000u64, crc32fast::Hasher::new_with_initial(file));
    let head = [&stamp.to_le_bytes()[..], &16u32.to_le_bytes()].concat();
    checksum.update(&head);
    [&head[..], &checksum.finalize().to_le_bytes(), &(stamp ^ 16).to_le_bytes(), &[1; 9]].concat()
}

/// A file that had been used, as a kill leaves it between taking its new name and its first write.
#[test]
fn frames_that_a_caller_left_in_a_reused_file_count_for_nothing() {
    let folder = create();
    let (mut node, _) = Node::open(folder.path());
    // Each is a byte longer than a multiple of eight, so some are aligned.
    append(&mut node, 1, &(0..5).flat_map(|file| forged(file).repeat(32)).collect::<Vec<_>>());
    drop(node);
    let used = fs::read(newest_log(folder.path())).unwrap();
    drop(Node::open(folder.path()));
    fs::write(newest_log(folder.path()), used).unwrap();
    // A file is noted only after its first write.
    let log = folder.path().join("log");
    fs::rename(log.join("newest-2"), log.join("newest-1")).unwrap();
    assert_eq!(entries_at_start(folder.path()), 1);
}

#[test]
fn a_torn_frame_is_not_whole_whatever_a_caller_put_in_the_lost_sector() {
    for shift in 0..POLYNOMIAL.len() {
        let folder = create();
        let (mut node, _) = Node::open(folder.path());
        append(&mut node, 1, b"confirmed");
        append(&mut node, 2, &POLYNOMIAL.repeat(200)[shift..]);
        drop(node);
        let file = fs::File::options().write(true).open(newest_log(folder.path())).unwrap();
        file.write_all_at(&[0; SECTOR_BYTES], SECTOR_BYTES as u64).unwrap();
        assert_eq!(entries_at_start(folder.path()), 1, "a torn frame passed for whole");
    }
}

/// Only the last frame is left, so nothing in the file vouches for it.
#[test]
fn damage_to_all_but_the_last_frame_of_the_log_is_no_torn_write() {
    let folder = create();
    let (mut node, _) = Node::open(folder.path());
    (1..=3).for_each(|index| append(&mut node, index, &[7; 300]));
    drop(node);
    let file = fs::File::options().write(true).open(newest_log(folder.path())).unwrap();
    file.write_all_at(&[0; SECTOR_BYTES], 0).unwrap();
    let (node, _) = Node::try_open(folder.path()).unwrap();
    node.store.expect_replicas(&[GROUP]);
    assert_eq!(node.store.disk().quarantined(GROUP), Some(Damage::Log));
}

/// A run ends with its filter, which a start reads.
#[test]
fn two_flipped_bits_in_a_line_of_a_filter_are_damage() {
    let folder = create();
    let (node, mut book) = Node::open(folder.path());
    Model::new(1).write(Some(&mut book), 100);
    save(&mut book, 1);
    drop((book, node));
    let run = files(folder.path(), ".run").remove(0);
    let mut bytes = fs::read(&run).unwrap();
    let line = bytes.len() - 64;
    // A product's top bit carries nowhere, so a later flip can undo it.
    bytes[line + 7] ^= 0x80;
    bytes[line + 11] ^= 0x10;
    fs::write(run, bytes).unwrap();
    let (_node, book) = Node::open(folder.path());
    // The scrubber would find it too, but only after the book had been opened and asked.
    assert_eq!((book.damage(), book.wallets()), (Some(Damage::Book), 0));
}

/// What a copy has staged is not synced, so a power cut can take any sector of it.
#[test]
fn a_staged_run_is_not_whole_if_it_has_lost_bytes_that_a_crc_does_not_miss() {
    let (theirs, ours) = (create(), create());
    let (source, mut book) = Node::open(theirs.path());
    let mut model = Model::new(1);
    model.write(Some(&mut book), 12_000);
    save(&mut book, 1);
    let receiver = Node::open(ours.path()).0;
    assert!(receiver.copy_while(&source, |bytes| bytes < 600_000).is_err());
    drop(receiver);
    let staged = files(ours.path(), ".run").remove(0);
    let mut bytes = fs::read(&staged).unwrap();
    bytes[200_000..].iter_mut().zip(POLYNOMIAL).for_each(|(byte, flips)| *byte ^= flips);
    fs::write(staged, bytes).unwrap();

    let receiver = Node::open(ours.path()).0;
    assert!(receiver.copy_from(&source).is_err(), "a spoilt run passed for whole");
    model.check_all(&receiver.copy_from(&source).unwrap());
}

/// Under another secret the file seems to have no frames, like one that a kill left unwritten.
#[test]
fn a_log_file_whose_name_is_altered_is_damaged_and_is_kept() {
    // In the number, in the secret, and to what is no digit.
    for (at, letters) in [(9, "01"), (9, "78"), (11, "01"), (26, "01"), (20, "xx")] {
        let folder = create();
        let (mut node, _) = Node::open(folder.path());
        append(&mut node, 1, b"the only copy");
        drop(node);
        let file = newest_log(folder.path());
        let (written, old) = (fs::read(&file).unwrap(), file.file_name().unwrap());
        let mut name = old.to_str().unwrap().to_owned();
        let other = usize::from(name[at..=at] == letters[..1]);
        name.replace_range(at..=at, &letters[other..=other]);
        fs::rename(&file, file.with_file_name(&name)).unwrap();

        let (node, _) = Node::try_open(folder.path()).unwrap();
        let is_it = |kept: &PathBuf| fs::read(kept).is_ok_and(|bytes| bytes == written);
        assert!(files(folder.path(), ".raftlog").iter().any(is_it), "a start deleted {name}");
        node.store.expect_replicas(&[GROUP]);
        assert_eq!(node.store.disk().quarantined(GROUP), Some(Damage::Log), "{name}");
    }
}
