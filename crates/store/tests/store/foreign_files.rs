//! A file of another book with the same history passes for none of this one's. Each book hashes
//! identities with its own key, so the other's filter would call every old transfer new.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use meridian_engine::Book as _;
use meridian_store::{Book, Options, Store};
use tempfile::TempDir;

use crate::model::Model;
use crate::node::*;

fn open(folder: &Path, filter_bytes: u64) -> (Store, Book) {
    let options = Options { filter_bytes, ..options() };
    let (store, mut stored) = Store::open(folder, &label(), options).unwrap();
    (store, stored.remove(0).book)
}

fn written() -> (TempDir, Model) {
    let (folder, mut model) = (tempfile::tempdir().unwrap(), Model::new(1));
    Store::create(folder.path(), &label(), founding()).unwrap();
    let (_store, mut book) = open(folder.path(), 0);
    model.write(Some(&mut book), 1_500);
    save(&mut book, 1);
    (folder, model)
}

/// A run ends with its filter. One sector of that is the least that can come from elsewhere.
fn take_last_sector(from: &TempDir, to: &TempDir) {
    let bytes = fs::read(&files(from.path(), ".run")[0]).unwrap();
    let own = fs::File::options().write(true).open(&files(to.path(), ".run")[0]).unwrap();
    own.write_all_at(&bytes[bytes.len() - 512..], own.metadata().unwrap().len() - 512).unwrap();
}

#[test]
fn another_books_filter_hides_no_decision() {
    let (other, _) = written();
    for (filter_bytes, is_running) in
        [0, 1_024, 1 << 20].into_iter().flat_map(|bytes| [(bytes, false), (bytes, true)])
    {
        let (own, model) = written();
        let running = is_running.then(|| open(own.path(), filter_bytes));
        take_last_sector(&other, &own);
        let (_store, book) = running.unwrap_or_else(|| open(own.path(), filter_bytes));
        // A book that is damaged from its start is empty, and is never asked.
        if book.wallets() == 0 {
            assert!(book.damage().is_some());
            continue;
        }
        let hidden = model.identities().filter(|&it| book.decision(it) == Ok(None)).count();
        assert_eq!(hidden, 0, " {filter_bytes} bytes, running: {is_running}");
    }
}
