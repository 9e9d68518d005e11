//! Neither a revoked token nor one node's key can change the cluster file, or give up data.

use meridian_api::pb::{ReleaseRequest, VoteOnChangeRequest, WriteOffRequest};
use meridian_client::{Cause, Client, Courier, Error, Options, Role};
use meridian_cluster::{
    Change, ClusterFile, EpochSignature, Grant, LocalLayout, Revocation, epoch_of, new_token,
};
use meridian_fleet::{Goal, PATIENCE, block_on, disk};

use crate::agreeing::have_accepted;
use crate::harness::eventually;
use crate::hosts::{Hosts, OPERATOR, layout};

fn adding(name: &str) -> Change {
    Change { tokens: vec![Grant::new(name, Role::Operator, &new_token(0))], ..Change::default() }
}

fn take_authority_from(hosts: &Hosts, host: &str) {
    std::fs::remove_file(hosts.home(host).join("secrets/ca.key")).unwrap();
}

/// So only the nodes sign what the operator changes. The host `vault` has `ca.key`.
fn without_authority(nodes: u16) -> Hosts {
    let mut hosts = Hosts::start(&LocalLayout { nodes, ..layout(1) });
    hosts.give("vault", &hosts.file(OPERATOR));
    take_authority_from(&hosts, OPERATOR);
    hosts
}

fn boot(hosts: &mut Hosts, node: usize) {
    hosts.boot(&format!("node{node}"));
    eventually("it answers", || hosts.surveyor().survey().nodes[node].is_ok());
}

fn await_epoch(hosts: &Hosts, nodes: &[&str], epoch: u32) {
    eventually("they have the epoch", || nodes.iter().all(|it| hosts.file(it).epoch == epoch));
}

/// Only node2 runs, and has missed the revocation of the token that the host `ada` has.
fn with_a_stale_node() -> Hosts {
    let mut hosts = without_authority(3);
    hosts.give("ada", &hosts.file(OPERATOR));
    let out = hosts.home("ada").join("secrets/operator.token");
    hosts.run("ada", &format!("token add ada --role operator --out {}", out.display())).succeeds();
    await_epoch(&hosts, &["node0", "node1", "node2"], 1);
    hosts.power_off("node2");
    hosts.run(OPERATOR, "token revoke ada").succeeds();
    ["node0", "node1"].into_iter().for_each(|node| hosts.power_off(node));
    boot(&mut hosts, 2);
    hosts
}

#[track_caller]
fn assert_unproved(courier: &Courier, node: u16, forged: &ClusterFile) {
    let refusal = block_on(courier.offer(node, &forged.to_text().unwrap())).unwrap_err();
    assert!(refusal.to_string().contains("nothing proves"), "{refusal}");
}

#[test]
fn a_revoked_token_gives_no_file_to_a_node_that_missed_the_revocation() {
    let hosts = with_a_stale_node();
    let (old, revoked) = (hosts.file("ada"), hosts.file(OPERATOR));
    let ada = Courier::new(&old, Role::Operator, PATIENCE).unwrap();
    for base in [&old, &revoked] {
        assert_unproved(&ada, 2, &base.with(&adding("ada-2")).unwrap());
    }
    assert_eq!(hosts.file("node2").epoch, 1);

    // The true file proves itself, though none of its signers runs.
    let (base, change) = (revoked.to_text().unwrap(), adding("ada-2").to_text().ok());
    let vote = block_on(ada.vote(VoteOnChangeRequest {
        node: 2,
        base,
        ballot: 1,
        change,
        ..Default::default()
    }));
    assert!(matches!(vote, Err(Cause::Denied(_))), "{vote:?}");
    assert_eq!(hosts.file("node2").history_digest(), revoked.history_digest());
}

#[test]
fn a_node_that_may_have_missed_a_revocation_gives_up_data_only_on_the_authoritys_word() {
    let mut hosts = with_a_stale_node();
    let commands = |client: Client| {
        [
            block_on(client.release(2, ReleaseRequest::default())).map(drop),
            block_on(client.write_off(2, WriteOffRequest::default())),
            block_on(client.resume(2, 0)),
        ]
    };
    for answer in commands(hosts.client("ada")) {
        assert!(matches!(&answer, Err(Error::Denied(why)) if why.contains("ca.key")), "{answer:?}");
    }
    eventually("ca.key is obeyed", || commands(hosts.client("vault")).iter().all(Result::is_ok));
    boot(&mut hosts, 0);
    eventually("a token is enough", || commands(hosts.client(OPERATOR)).iter().all(Result::is_ok));
}

#[test]
#[should_panic(expected = "a node that is away takes a revoked token")]
fn known_bug_a_node_that_missed_a_revocation_answers_that_token_until_it_reaches_a_peer() {
    let answer = {
        let hosts = with_a_stale_node();
        let options = Options { deadline: PATIENCE, ..Options::default() };
        block_on(Client::new(&hosts.file("ada"), options).unwrap().status(2, false))
    };
    assert!(answer.is_err(), "a node that is away takes a revoked token");
}

/// With the revoked token and the key of node0.
fn is_misled(hosts: &Hosts) -> bool {
    let (old, change) = (hosts.file("ada"), Change { by: Some("ada".into()), ..adding("ada-2") });
    let thief = Courier::new(&old, Role::Operator, PATIENCE).unwrap();
    let (base, text) = (old.to_text().unwrap(), change.to_text().ok());
    let vote = thief.vote(VoteOnChangeRequest {
        node: 2,
        base,
        ballot: 1,
        change: text,
        ..Default::default()
    });
    let given = block_on(vote).ok().and_then(|it| EpochSignature::parse(&it.signature));
    let forged = old.with(&change).unwrap();
    let stolen = forged.sign(&old.secrets().unwrap().node_signer("node0").unwrap(), 1);
    let forged = forged.with_signatures(given.into_iter().chain([stolen]));
    _ = block_on(thief.offer(2, &forged.to_text().unwrap()));
    hosts.file("node2").history_digest() == forged.history_digest()
}

#[test]
fn one_key_and_a_revoked_token_give_no_false_file_to_a_stale_node_of_three() {
    assert!(!is_misled(&with_a_stale_node()));
}

#[test]
#[should_panic(expected = "a stale node follows a thief's file")]
fn known_bug_one_key_and_a_revoked_token_mislead_a_stale_node_from_that_nodes_address() {
    let is_misled = {
        let mut hosts = with_a_stale_node();
        disk::erase(&hosts.data("node0")).unwrap();
        hosts.give("node0", &hosts.file("ada"));
        boot(&mut hosts, 0);
        is_misled(&hosts)
    };
    assert!(!is_misled, "a stale node follows a thief's file");
}

#[test]
fn a_nodes_key_neither_adds_a_token_nor_revokes_one() {
    let hosts = Hosts::start(&layout(1));
    let stolen = hosts.file("node2");
    let change = Change { revoke: vec![Revocation::of_token("operator")], ..adding("thief") };
    let forged = stolen.with(&change).unwrap();
    let signature = forged.sign(&stolen.secrets().unwrap().node_signer("node2").unwrap(), 1);
    let thief = Courier::of_node(&stolen, 2, PATIENCE).unwrap();
    assert_unproved(&thief, 0, &forged.with_signatures([signature]));
    let operator = Courier::new(&hosts.file(OPERATOR), Role::Operator, PATIENCE).unwrap();
    assert_eq!(block_on(operator.fetch(0, &stolen)).unwrap(), None);
}

#[test]
fn an_epoch_made_by_hand_spreads_only_from_most_hosts() {
    let mut hosts = Hosts::start(&layout(1));
    let edited = hosts.file("node2").with(&adding("rescue")).unwrap();
    hosts.give("node2", &edited);
    eventually("node2 follows it", || {
        hosts.surveyor().survey().nodes[2].as_ref().is_ok_and(|it| it.epoch == 1)
    });
    // It has ca.key, so it would sign what it was told. This command changes nothing itself.
    eventually("a command names the node", || {
        let said = hosts.run(OPERATOR, "drain nobody").said();
        said.contains("node2 has a newer cluster file, but nothing proves")
    });
    assert_eq!([OPERATOR, "node0", "node1"].map(|it| hosts.file(it).epoch), [0; 3]);

    hosts.give("node1", &edited);
    await_epoch(&hosts, &["node0"], 1);
    hosts.run(OPERATOR, "token revoke rescue").succeeds();
}

#[test]
fn a_change_without_a_majority_takes_the_authoritys_key() {
    let mut hosts = without_authority(4);
    ["node1", "node3"].into_iter().for_each(|node| hosts.power_off(node));
    let line = "drain node3 --without-majority --no-wait";
    hosts.run(OPERATOR, line).fails(1, "only if `ca.key` has signed it");
    hosts.run("vault", line).succeeds();
    hosts.boot("node1");
    await_epoch(&hosts, &["node0", "node1"], 1);
}

#[test]
fn a_change_without_a_majority_waits_until_the_nodes_trust_a_new_authority() {
    let mut hosts = Hosts::start(&layout(1));
    ["node1", "node2"].into_iter().for_each(|node| hosts.power_off(node));
    hosts.run(OPERATOR, "cert new-authority").succeeds();
    let line = "replace node2 --without-majority --no-wait";
    hosts.run(OPERATOR, line).fails(1, "node0: its authority is not trusted there yet");
    assert_eq!(hosts.file(OPERATOR).epoch, 0);
    let refusal = block_on(hosts.client(OPERATOR).write_off(0, WriteOffRequest::default()));
    assert!(refusal.unwrap_err().to_string().contains("copy your `ca.pem`"));
    let [from, to] = [OPERATOR, "node0"].map(|it| hosts.home(it).join("secrets/ca.pem"));
    std::fs::copy(from, to).unwrap();
    eventually("the change is made", || hosts.run(OPERATOR, line).0.status.success());
    assert_eq!(hosts.file("node0").epoch, 1);
}

#[test]
fn a_change_that_no_running_node_takes_fails() {
    let hosts = Hosts::start(&layout(1));
    let locks = ["node0", "node1", "node2"].map(|it| hosts.file(it).path.with_extension("lock"));
    locks.iter().for_each(|it| std::fs::create_dir(it).unwrap());
    hosts.run(OPERATOR, "add-node --no-wait").fails(1, "no node has taken it");
}

#[test]
fn tokens_are_added_and_revoked_after_most_nodes_are_written_off() {
    let mut hosts = Hosts::start(&layout(1));
    hosts.cluster.open(2, 100);
    ["node1", "node2"].into_iter().for_each(|node| hosts.destroy(node));
    let write_off = "release --write-off node1,node2 --accept-data-loss";
    eventually("the write-off is taken", || hosts.run(OPERATOR, write_off).0.status.success());
    assert!(hosts.run(OPERATOR, "token add shop --role payer --json").json()["token"].is_string());
    (0..2).for_each(|_| drop(hosts.run(OPERATOR, "token revoke payer").succeeds()));
    assert!(hosts.file("node0").revoked_tokens().contains("payer"));
}

#[test]
fn the_highest_ballot_that_nodes_take_does_not_hold_off_a_revocation() {
    let hosts = Hosts::start(&layout(1));
    let file = hosts.file(OPERATOR);
    let courier = Courier::new(&file, Role::Operator, PATIENCE).unwrap();
    let ballot = (1 << 63) + (std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() << 30);
    for node in 0..3 {
        let base = file.to_text().unwrap();
        let vote = block_on(courier.vote(VoteOnChangeRequest {
            node,
            base,
            ballot,
            change: None,
            ..Default::default()
        }));
        assert_eq!(vote.unwrap().promised, ballot);
    }
    hosts.run(OPERATOR, "token revoke payer").succeeds();
}

#[test]
fn a_revocation_is_not_reported_done_until_most_nodes_have_saved_it() {
    let hosts = Hosts::start(&layout(1));
    let locks = ["node1", "node2"].map(|it| hosts.file(it).path.with_extension("lock"));
    locks.iter().for_each(|it| std::fs::create_dir(it).unwrap());
    hosts.run(OPERATOR, "token revoke payer").fails(1, "most nodes have yet to save");
    std::fs::remove_dir(&locks[0]).unwrap();
    hosts.run(OPERATOR, "token revoke payer").succeeds();
}

/// A node denies an unknown token for good, unless that names an epoch which it lacks.
#[test]
fn a_token_names_its_own_epoch_when_another_change_comes_first() {
    let hosts = Hosts::start(&layout(1));
    have_accepted(&hosts.file(OPERATOR), &adding("rival"), [0, 1]);
    let ran = hosts.run(OPERATOR, "token add shop --role payer --json");
    let (said, added) = (ran.said(), ran.json());
    assert_eq!(added["epoch"], 2);
    assert_eq!(epoch_of(added["token"].as_str().unwrap().as_bytes()), Some(2));
    assert!(said.contains("has added the operator token `rival`"), "{said}");
    hosts.wait_for(Goal::Whole);
}
