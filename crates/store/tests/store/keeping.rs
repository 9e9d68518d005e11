//! What a start makes of a folder, and what it leaves alone.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use meridian_engine::{Book as _, Damage};
use meridian_store::Store;

use crate::model::Model;
use crate::node::*;

fn assert_private(path: &Path) {
    let mode = path.metadata().unwrap().permissions().mode();
    assert_eq!(mode & 0o077, 0, "others may use {}", path.display());
    path.read_dir().into_iter().flatten().for_each(|it| assert_private(&it.unwrap().path()));
}

#[test]
fn only_its_owner_may_read_the_ledger() {
    // SAFETY: no memory is involved, and no other test depends on the mask.
    unsafe { libc::umask(0o022) };
    let parent = tempfile::tempdir().unwrap();
    let folder = parent.path().join("nodes/one");
    Store::create(&folder, &label(), founding()).unwrap();
    let (node, mut book) = Node::open(&folder);
    Model::new(1).write(Some(&mut book), 100);
    save(&mut book, 1);
    book.quarantine(Damage::Book);
    drop((book, node));
    assert_private(&folder);
}

#[test]
fn a_folder_of_an_older_format_is_refused_and_left_as_it_is() {
    for name in ["label", "label.draft"] {
        let folder = tempfile::tempdir().unwrap();
        let (path, body) = (folder.path(), "format: 18\ncluster: test\nnode: 1\n");
        let text = format!("{body}crc32: {:08x}\n", crc32fast::hash(body.as_bytes()));
        fs::write(path.join(name), text).unwrap();
        fs::create_dir(path.join("log")).unwrap();
        fs::write(path.join("log/0000000001.raftlog"), "frames").unwrap();
        let before = files(path, "");
        let error = Node::try_open(path).err().unwrap().to_string();
        assert!(error.contains("format 18, which this release cannot read"), "{error}");
        assert!(files(path, "") == before && !path.join("quarantine").exists());
    }
}
