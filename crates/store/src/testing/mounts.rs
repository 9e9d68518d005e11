//! The log and the books may each be a file system of their own.

use std::fs;

use super::watched::{Watched, decision, founded, save};
use crate::Options;
use crate::folder::{BOOKS, LOG};

#[test]
fn a_damaged_log_goes_into_quarantine_from_another_file_system() {
    let (folder, host) = (founded(), Watched::new());
    let (store, mut book) = host.start(folder.path(), Options::default()).unwrap();
    save(&store, &mut book, &[decision(1, 1, 2)]);
    drop((book, store));
    let run = fs::read(folder.path().join("books/8-1.run")).unwrap();
    fs::write(folder.path().join("log/misnamed.raftlog"), "damage").unwrap();

    host.watch.lock().mounts = [LOG, BOOKS].map(|it| folder.path().join(it)).into();
    let (_store, stored) = host.open_store(folder.path(), Options::default()).unwrap();
    assert!(stored.is_empty());
    let kept = |name| fs::read(folder.path().join("quarantine/all-1").join(name)).unwrap();
    assert_eq!((kept("books/8-1.run"), kept("log/misnamed.raftlog")), (run, b"damage".into()));
}
