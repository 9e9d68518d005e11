//! What the store finds by itself, and what it makes a lane wait for.

use std::fs;
use std::path::PathBuf;
use std::sync::mpsc;

use meridian_engine::{Book as _, Damage, Disk as _, Entry, LogBatch, LogWrite, ReplicaState};

use super::watched::{GROUP, Watched, decision, founded, save};
use crate::{Chore, Options};

/// The rot is in a record that a later one has replaced, so no read would ever meet it.
#[test]
fn rot_in_the_log_is_found_and_put_away_while_the_node_runs() {
    for is_in_newest_file in [false, true] {
        let (folder, host) = (founded(), Watched::new());
        let (store, book) = host.start(folder.path(), Options::default()).unwrap();
        let entry = Entry { index: 1, term: 1, data: b"kept".to_vec().into(), ..Entry::default() };
        let state = || LogWrite::State(ReplicaState::default());
        for write in [state(), LogWrite::Append(vec![entry.clone()]), state()] {
            store.log(drop).persist(LogBatch {
                number: 1,
                writes: vec![(GROUP, write)],
                sync: true,
            });
            assert!(store.step_log());
        }
        let files = fs::read_dir(folder.path().join("log")).unwrap();
        let mut files: Vec<PathBuf> = files.map(|it| it.unwrap().path()).collect();
        files.sort();
        let scrub = || {
            for _ in 0..10 {
                Chore::ALL.into_iter().for_each(|chore| _ = store.step_chore(chore));
                store.step_log();
            }
        };
        scrub();
        assert!(files.iter().all(|it| it.exists()), "a sound file was given up");

        let file = &files[usize::from(is_in_newest_file)];
        let mut bytes = fs::read(file).unwrap();
        bytes[17] ^= 1;
        fs::write(file, bytes).unwrap();
        scrub();
        assert!(!file.exists(), "rot in the log was left for the next start to find");
        drop((store, book));

        let (store, book) = host.start(folder.path(), Options::default()).unwrap();
        assert_eq!(
            (book.damage(), store.disk().entries(GROUP, 1, 2, u64::MAX)),
            (None, Ok(vec![entry]))
        );
    }
}

/// The store has no threads here, so whatever it does to the disk before its log is stepped is done on the caller's, which is a lane.
#[test]
fn a_lane_does_not_wait_for_the_disk_to_quarantine_or_replace_a_replica() {
    let (folder, host) = (founded(), Watched::new());
    let (store, mut book) = host.start(folder.path(), Options::default()).unwrap();
    save(&store, &mut book, &[decision(1, 1, 2)]);
    let untouched = Some((u32::MAX, libc::EIO));
    host.watch.lock().failure = untouched;
    book.quarantine(Damage::Book);
    // An install replaces the book in the same way.
    store.disk().reset(GROUP);
    store.disk().preserve_quarantined(GROUP);
    store.disk().discard_quarantined(GROUP);
    assert_eq!(host.watch.lock().failure, untouched, "a lane waits for the disk");

    let kept = folder.path().join("quarantine/written-off-1");
    let (sender, reports) = mpsc::channel();
    let log =
        store.log(move |_| sender.send(fs::read_dir(&kept).map(Iterator::count).ok()).unwrap());
    log.persist(LogBatch { number: 1, writes: vec![(GROUP, LogWrite::Compact(0))], sync: true });
    while store.step_log() {}
    assert_eq!(
        reports.try_recv(),
        Ok(Some(3)),
        "the next batch is reported after the manifest, reason and run are kept"
    );
    drop((log, store, book));
    let (_store, book) = host.start(folder.path(), Options::default()).unwrap();
    assert_eq!((book.damage(), book.saved()), (None, None));
}
