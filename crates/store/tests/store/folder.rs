//! Who may open a data folder.

use std::fs;

use meridian_store::{Kind, Label, OpenError, Options, Store};

use crate::node::*;

#[test]
fn a_folder_has_one_user_at_a_time() {
    let folder = create(Kind::Runs);
    let first = Node::open(folder.path(), Kind::Runs);
    assert!(matches!(Node::try_open(folder.path(), Kind::Runs), Err(OpenError::InUse(_))));
    drop(first);
    Node::open(folder.path(), Kind::Runs);
}

#[test]
fn a_folder_is_refused_to_another_cluster_node_or_kind_of_store() {
    let (folder, own) = (create(Kind::Runs), label(Kind::Runs));
    for (other, words) in [
        (Label { cluster: "other".into(), ..own.clone() }, "another cluster"),
        (Label { node: 2, ..own.clone() }, "another node"),
        (label(Kind::Fjall), "another kind of store"),
    ] {
        let error = Store::open(folder.path(), &other, Options::default()).err().unwrap();
        assert!(error.to_string().contains(words), "{error}");
    }
}

#[test]
fn an_empty_folder_has_no_replicas_and_is_never_founded_afterwards() {
    let parent = tempfile::tempdir().unwrap();
    let folder = parent.path().join("new");
    assert!(Node::try_open(&folder, Kind::Runs).unwrap().1.is_empty());
    let again = Store::create(&folder, &label(Kind::Runs), founding());
    assert!(matches!(again, Err(OpenError::AlreadyFormatted(_))));
}

#[test]
fn a_format_that_was_cut_short_counts_as_empty() {
    let folder = create(Kind::Runs);
    fs::rename(folder.path().join("label"), folder.path().join("label.draft")).unwrap();
    assert!(Node::try_open(folder.path(), Kind::Runs).unwrap().1.is_empty());
}
