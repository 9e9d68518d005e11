//! Who may open a data folder.

use std::fs;

use meridian_store::{Label, OpenError, Options, Store};

use crate::node::*;

#[test]
fn a_folder_has_one_user_at_a_time() {
    let folder = create();
    let first = Node::open(folder.path());
    assert!(matches!(Node::try_open(folder.path()), Err(OpenError::InUse(_))));
    drop(first);
    Node::open(folder.path());
}

#[test]
fn a_folder_is_refused_to_another_cluster_or_node() {
    let (folder, own) = (create(), label());
    for (other, words) in [
        (Label { cluster: "other".into(), ..own.clone() }, "another cluster"),
        (Label { node: 2, ..own.clone() }, "another node"),
        (Label { shape: "square".into(), ..own.clone() }, "another shape"),
    ] {
        let error = Store::open(folder.path(), &other, Options::default()).err().unwrap();
        assert!(error.to_string().contains(words), "{error}");
    }
}

#[test]
fn an_empty_folder_has_no_replicas_and_is_never_founded_afterwards() {
    let parent = tempfile::tempdir().unwrap();
    let folder = parent.path().join("new");
    assert!(Node::try_open(&folder).unwrap().1.is_empty());
    let again = Store::create(&folder, &label(), founding());
    assert!(matches!(again, Err(OpenError::AlreadyFormatted(_))));
}

#[test]
fn a_format_that_was_cut_short_counts_as_empty() {
    let folder = create();
    fs::rename(folder.path().join("label"), folder.path().join("label.draft")).unwrap();
    assert!(Node::try_open(folder.path()).unwrap().1.is_empty());
}

/// As after a power cut that undid the label's rename, and the copy too.
#[test]
fn a_folder_that_was_in_use_is_never_formatted_again() {
    let folder = create();
    drop(Node::open(folder.path()));
    fs::rename(folder.path().join("label"), folder.path().join("label.draft")).unwrap();
    let _ = fs::remove_file(folder.path().join("label.copy"));
    let again = Store::create(folder.path(), &label(), founding());
    assert!(matches!(again, Err(OpenError::AlreadyFormatted(_))));
    assert_eq!(Node::try_open(folder.path()).unwrap().1.len(), 1);
    assert!(folder.path().join("label").exists());
}
