//! Syncs of folders that matter only after two crashes in narrow windows, which no seed reaches.

use std::fs;
use std::path::Path;

use super::watched::{Naming, Watched, founded};
use crate::Options;

fn names_at_a_start(folder: &Path) -> Vec<Naming> {
    let host = Watched::new();
    host.open_store(folder, Options::default()).unwrap();
    std::mem::take(&mut host.watch.lock().names)
}

/// A killed process may have left names that a power cut would still undo.
#[test]
fn a_start_syncs_every_folder_before_it_relies_on_any() {
    let folder = founded();
    let names = names_at_a_start(folder.path());
    let last = Naming::Synced(folder.path().into());
    for part in ["log", "books", "quarantine"] {
        let mut first = names.iter().take(names.iter().rposition(|it| *it == last).unwrap());
        assert!(
            first.any(|it| *it == Naming::Synced(folder.path().join(part))),
            "{part}: {names:?}"
        );
    }
}

/// If a power cut undid the folder and kept the move, the damaged log would be nowhere.
#[test]
fn a_damaged_log_is_moved_only_into_a_folder_whose_name_is_synced() {
    let folder = founded();
    for file in fs::read_dir(folder.path().join("log")).unwrap() {
        fs::remove_file(file.unwrap().path()).unwrap();
    }
    let names = names_at_a_start(folder.path());
    let quarantine = folder.path().join("quarantine");
    let is_move = |it: &Naming| matches!(it, Naming::Renamed(to) if to.starts_with(quarantine.join("moving")));
    let first_move = names.iter().position(is_move).expect("the log is damaged");
    assert_eq!(names[first_move - 1], Naming::Synced(quarantine));
}
