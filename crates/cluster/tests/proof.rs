//! What proves an epoch to a copy of the file that lacks it.

use meridian_cluster::*;
use tempfile::TempDir;

fn founded() -> (TempDir, ClusterFile) {
    let folder = tempfile::tempdir().unwrap();
    let mut cluster = LocalLayout::default().found(folder.path(), 1);
    cluster.create().unwrap();
    (folder, cluster)
}

fn adding(name: &str) -> Change {
    Change { tokens: vec![Grant::new(name, Role::Operator, &new_token(0))], ..Change::default() }
}

fn replacing(base: &ClusterFile, node: u16) -> Change {
    let (add, retire) = (vec![base.next_node(0, LOOPBACK)], vec![format!("node{node}")]);
    Change { add, retire, ..Change::default() }.tagged()
}

fn vote(next: &ClusterFile, node: u16, ballot: u64) -> EpochSignature {
    next.sign(&next.secrets().unwrap().node_signer(&format!("node{node}")).unwrap(), ballot)
}

fn voted(base: &ClusterFile, change: &Change, nodes: &[u16]) -> ClusterFile {
    let next = base.with(change).unwrap();
    next.certify_joiners(next.epoch).unwrap();
    next.clone().with_signatures(nodes.iter().map(|&node| vote(&next, node, 1)))
}

fn taken(ours: &ClusterFile, theirs: &ClusterFile, followed_by: &[u16]) -> Option<ClusterFile> {
    let theirs = ClusterFile::parse(&theirs.to_text().unwrap(), &ours.path).unwrap();
    let (verifier, mut followers) =
        (ours.secrets().unwrap().verifier().unwrap(), Followers::default());
    followers.note(followed_by, &theirs);
    match ours.extended_on_proof(&theirs, Some(&verifier), &followers) {
        Err(Error::Unproved { .. }) => None,
        next => Some(next.unwrap()),
    }
}

fn takes(ours: &ClusterFile, theirs: &ClusterFile) -> bool {
    taken(ours, theirs, &[]).is_some_and(|it| it.history_digest() == theirs.history_digest())
}

#[test]
fn an_epoch_needs_the_signatures_of_most_nodes_under_one_ballot() {
    let ((_folder, base), change) = (founded(), adding("ada"));
    let is_enough = |nodes: &[u16]| takes(&base, &voted(&base, &change, nodes));
    assert_eq!([&[][..], &[1], &[1, 1], &[0, 2]].map(is_enough), [false, false, false, true]);
    let one = voted(&base, &change, &[0]);
    assert!(!takes(&base, &one.clone().with_signatures([vote(&one, 1, 2)])));
}

#[test]
fn signatures_prove_no_other_history_and_no_longer_one() {
    let (_folder, base) = founded();
    let mut next = voted(&base, &adding("ada"), &[0, 1]);
    assert!(!takes(&base, &next.with(&adding("thief")).unwrap()));
    next.tokens.last_mut().unwrap().sha256 = "0".repeat(64);
    assert!(!takes(&base, &next));
    assert!(!takes(&base, &ClusterFile { secrets: None, ..next }));
}

#[test]
fn a_revocation_cannot_be_turned_on_another_node_by_swapping_names() {
    let (_folder, base) = founded();
    let mut next = base.clone();
    for node in [2, 3, 4] {
        next = voted(&next, &replacing(&next, node), &[0, 1]);
    }
    let revoke = vec![Revocation::of_node("node3")];
    next = voted(&next, &Change { revoke, ..Change::default() }, &[0, 1]);
    assert!(takes(&base, &next));
    (next.nodes[3].name, next.nodes[4].name) = ("node4".into(), "node3".into());
    assert!(!takes(&base, &next));
}

#[test]
fn only_the_clusters_own_authority_stands_in_for_a_majority() {
    let ((_folder, base), (_other, foreign)) = (founded(), founded());
    let next = base.with(&adding("ada")).unwrap().with(&adding("bob")).unwrap();
    let by = |it: &ClusterFile| {
        next.clone().signed_by_authority(&it.secrets().unwrap().authority_signer().unwrap())
    };
    assert_eq!([takes(&base, &by(&base)), takes(&base, &by(&foreign))], [true, false]);
    let signers = ["node0", "node1"].map(|it| foreign.secrets().unwrap().node_signer(it).unwrap());
    assert!(!takes(&base, &next.clone().with_signatures(signers.map(|it| next.sign(&it, 1)))));
}

#[test]
fn any_older_copy_follows_the_voters_as_they_are_replaced_and_retired_keys_count_no_more() {
    let (_folder, base) = founded();
    let mut copies = vec![base];
    for old in 0..4 {
        let last = copies.last().unwrap();
        let replaced = voted(last, &replacing(last, old), &[old, old + 2]);
        let first = voted(&replaced, &adding(&format!("a{old}")), &[old + 2, old + 3]);
        let second = voted(&first, &adding(&format!("b{old}")), &[old + 1, old + 3]);
        copies.extend([replaced, first, second]);
    }
    // As a node that has taken each in turn passes it on.
    let newest = copies.iter().fold(copies[0].clone(), |ours, it| taken(&ours, it, &[]).unwrap());
    assert!(copies.iter().all(|it| takes(it, &newest)));
    assert!(!takes(&newest, &voted(&newest, &adding("thief"), &[0, 1, 2, 3, 4])));
}

#[test]
fn signatures_do_not_pile_up_and_a_copy_that_is_too_old_for_them_goes_by_most_nodes() {
    let (_folder, base) = founded();
    let mut next = base.clone();
    for round in 0..50 {
        next = voted(&next, &replacing(&next, round), &[round, round + 1]);
    }
    assert!(next.signatures.len() < 70);
    assert!(taken(&base, &next, &[0, 50, 51, 52]).is_none());
    assert!(taken(&base, &next, &[0, 1]).is_some());
}

#[test]
fn a_copy_that_an_earlier_release_wrote_takes_no_unsigned_epoch() {
    let (_folder, mut old) = founded();
    old.formats[0].format = 26;
    assert!(
        !takes(&old, &old.with(&adding("thief")).unwrap()),
        "it takes an epoch that nobody signed"
    );
}

#[test]
fn a_voter_takes_a_change_in_anothers_name_only_if_a_voter_has_accepted_it() {
    let (folder, mut base) = founded();
    let secrets = base.secrets().unwrap();
    let (signer, verifier) = (secrets.node_signer("node0").unwrap(), secrets.verifier().unwrap());
    let unnamed = adding("new");
    let adas = base.attributed(unnamed.clone(), "ada", &verifier).unwrap();
    assert_eq!(base.with(&adas).unwrap().author_of(base.epoch + 1), Some("ada"));
    assert!(base.attributed(adas.clone(), "bob", &verifier).is_err());

    let voter = (folder.path(), Some(&signer));
    base.signed_vote(voter, 1, Some(&adas)).unwrap();
    let promise = base.signed_vote(voter, 2, None).unwrap();
    base.signatures.extend(promise.signature);
    assert_eq!(base.attributed(adas.clone(), "bob", &verifier).unwrap(), adas);
    let forged = Change { by: adas.by, ..adding("other") };
    assert!(base.attributed(forged, "bob", &verifier).is_err());
}

#[test]
fn whoever_passes_on_an_epoch_cannot_redirect_its_new_node() {
    let (_folder, base) = founded();
    let added = voted(&base, &replacing(&base, 2), &[0, 1]);
    let edits = vec!["node3.port=9000".parse().unwrap()];
    let moved = voted(&added, &Change { edits, ..Change::default() }, &[0, 1]);
    for sound in [added, moved] {
        let (mut forged, elsewhere) = (sound.clone(), |port| Address::new("thief.example", port));
        (forged.nodes[3].api, forged.nodes[3].peer) = (elsewhere(1), elsewhere(2));
        assert_eq!(taken(&base, &forged, &[]).unwrap().nodes[3], sound.nodes[3]);
        forged.nodes[3].added_at.as_mut().unwrap()[1] = elsewhere(2);
        assert!(taken(&base, &forged, &[]).is_none());
    }
}

#[test]
#[should_panic(expected = "the relay has redirected it")]
fn known_bug_a_relay_redirects_a_node_that_an_earlier_release_added() {
    let (_folder, base) = founded();
    let mut change = replacing(&base, 2);
    change.add[0].added_at = None;
    let mut relayed = voted(&base, &change, &[0, 1]);
    relayed.nodes[3].api.host = "127.0.0.9".into();
    let host = taken(&base, &relayed, &[]).map(|it| it.nodes[3].api.host.clone());
    assert_ne!(host.as_deref(), Some("127.0.0.9"), "the relay has redirected it");
}
