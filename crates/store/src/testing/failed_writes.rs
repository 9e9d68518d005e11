//! Whichever change to the disk fails, and however, the node stops and nothing counts as damaged.

use std::os::unix::net::UnixStream;
use std::path::Path;
use std::thread;

use meridian_engine::{Book as _, Decision, Read};

use super::watched::{GROUP, Watched, decision, founded, save};
use crate::{Job, OpenError, Options};

/// Enough for a merge, and one run beside it.
const CHECKPOINTS: u128 = 9;

fn decisions_of(checkpoint: u128) -> Vec<Decision> {
    (0..200).map(|n| decision(2 * (n * CHECKPOINTS + checkpoint), n as i64, 2)).collect()
}

/// A start, checkpoints, a merge and a union. Returns how many checkpoints were surely saved.
fn live_until_stopped(host: &Watched, folder: &Path) -> u128 {
    let (store, mut book) =
        match host.start(folder, Options { filter_bytes: 0, ..Options::default() }) {
            Err(OpenError::Failed { .. }) => {
                host.watch.lock().has_stopped = true;
                return 0;
            }
            started => started.unwrap(),
        };
    for checkpoint in 0..CHECKPOINTS {
        save(&store, &mut book, &decisions_of(checkpoint));
        assert_eq!(book.damage(), None, "a failed write was taken for damage");
        if host.watch.lock().has_stopped {
            return checkpoint;
        }
    }
    for absent in (101..301).step_by(2) {
        book.page_in(Read::Decision(decision(absent, 0, 2).transfer.identity));
        store.step(Job::Read);
    }
    store.step(Job::Union);
    assert_eq!((store.stats().merges, store.stats().unions), (1, 1));
    assert_eq!(book.damage(), None, "a failed write was taken for damage");
    CHECKPOINTS
}

#[test]
fn any_write_that_fails_stops_the_node_and_damages_nothing() {
    for number in [libc::EIO, libc::ENOENT] {
        for changes in 0.. {
            let (folder, host) = (founded(), Watched::new());
            host.watch.lock().failure = Some((changes, number));
            let saved = live_until_stopped(&host, folder.path());
            if host.watch.lock().failure.is_some() {
                assert!(changes > 50 && saved == CHECKPOINTS);
                break;
            }
            assert!(host.watch.lock().has_stopped, "change {changes} failed unnoticed");

            let (_store, book) = Watched::new().start(folder.path(), Options::default()).unwrap();
            assert_eq!(folder.path().join("quarantine").read_dir().unwrap().count(), 0);
            for it in (0..saved).flat_map(decisions_of) {
                assert_eq!(book.decision(it.transfer.identity), Ok(Some(it)));
            }
        }
    }
}

#[test]
fn a_copy_waits_while_the_disk_has_no_room_for_it() {
    let (theirs, ours, host) = (founded(), founded(), Watched::new());
    let (source, mut book) = Watched::new().start(theirs.path(), Options::default()).unwrap();
    save(&source, &mut book, &decisions_of(0));
    let (store, _own) = host.start(ours.path(), Options::default()).unwrap();
    let copy_with = |free_bytes| {
        let floor = store.chores().services.reserve.floor_bytes;
        host.watch.lock().free_bytes = Some(floor + free_bytes);
        let (near, far) = UnixStream::pair().unwrap();
        thread::scope(|scope| {
            scope.spawn(|| source.send_copy(GROUP, far));
            store.fetch(GROUP, 2).run(|| Ok(near))
        })
    };
    assert!(copy_with(book.saved_bytes()).is_err(), "a copy took the last of the disk");
    assert_eq!(store.stats().copy_bytes_received, 0);
    assert!(store.copy_progress(GROUP).unwrap().disk_lacking(book.saved_bytes()) > 0);
    let copy = copy_with(book.saved_bytes() * 2).unwrap();
    let last = decisions_of(0).pop().unwrap();
    assert_eq!(copy.decision(last.transfer.identity), Ok(Some(last)));
}

/// Stand-ins, vacancies and the commands that move replicas are all judged by this figure.
#[test]
fn the_room_for_new_replicas_ends_where_transfers_stop() {
    use meridian_engine::{Disk as _, Room};
    let (folder, host) = (founded(), Watched::new());
    let (store, _book) = host.start(folder.path(), Options::default()).unwrap();
    let free = 1 << 40;
    host.watch.lock().free_bytes = Some(free);
    let taken = store.disk().spare_bytes();
    host.watch.lock().free_bytes = Some(free - taken + 1);
    assert!(taken > free / 2);
    assert_eq!(store.disk().room(), Room::Ample);
}
