//! A revocation must reach a node that is in trouble, and must not stand in the way of a recovery.

use meridian_client::{Cause, Courier, Role};
use meridian_cluster::{Change, TOKEN_VARIABLE, new_token};
use meridian_fleet::{Canvass, Goal, PATIENCE, block_on, disk};

use crate::access::{call, token};
use crate::harness::{Cluster, Ran, eventually, meridian};
use crate::hosts::{Hosts, OPERATOR, layout};
use crate::tokens::{add, run_with};

/// By the book, so that `old` is revoked. It goes on running.
pub fn replace_and_revoke(hosts: &mut Hosts, old: &str, new: &str) {
    hosts.replace(old, new);
    hosts.wait_for(Goal::Settled);
    hosts.run(OPERATOR, &format!("cert revoke {old}")).succeeds();
}

pub fn with_one_payment() -> Hosts {
    let hosts = Hosts::start(&layout(1));
    hosts.cluster.open(2, 100);
    hosts.pay(1);
    hosts.wait_for(Goal::Whole);
    hosts
}

fn write_off(hosts: &Hosts, lost: &str) {
    let line = format!("release --write-off {lost} --accept-data-loss");
    eventually("the write-off is taken", || hosts.run(OPERATOR, &line).0.status.success());
}

#[test]
fn a_write_off_does_without_a_revoked_node_that_still_runs() {
    let mut hosts = with_one_payment();
    replace_and_revoke(&mut hosts, "node2", "node3");
    ["node0", "node1"].into_iter().for_each(|node| hosts.destroy(node));
    write_off(&hosts, "node0,node1");
    hosts.boot("node0");
    assert_eq!(hosts.balances(OPERATOR), [90, 110]);
}

#[test]
fn a_power_cut_does_not_wait_for_a_revoked_node() {
    let mut hosts = with_one_payment();
    replace_and_revoke(&mut hosts, "node2", "node3");
    let nodes = ["node0", "node1", "node2", "node3"];
    nodes.into_iter().for_each(|node| hosts.power_off(node));
    nodes.into_iter().for_each(|node| hosts.boot(node));
    assert_eq!(hosts.balances(OPERATOR), [90, 110]);
}

#[test]
fn a_revoked_node_with_the_only_copy_survives_a_write_off() {
    let mut hosts = with_one_payment();
    let backup = hosts.home("node2").join("backup");
    hosts.host("node2").pause("node2").unwrap();
    disk::copy(&hosts.data("node2"), &backup).unwrap();
    hosts.host("node2").resume("node2").unwrap();
    replace_and_revoke(&mut hosts, "node2", "node3");
    let lost = ["node0", "node1", "node3"];
    lost.into_iter().chain(["node2"]).for_each(|node| hosts.destroy(node));
    std::fs::rename(backup, hosts.data("node2")).unwrap();
    lost.into_iter().chain(["node2"]).for_each(|node| hosts.boot(node));
    write_off(&hosts, "node0,node1,node3");
    assert_eq!(hosts.balances(OPERATOR), [90, 110]);
}

#[test]
fn revoked_hosts_that_are_restored_get_the_newest_file() {
    let mut hosts = with_one_payment();
    let founding = hosts.file(OPERATOR);
    for (old, new) in [("node0", "node3"), ("node1", "node4"), ("node2", "node5")] {
        replace_and_revoke(&mut hosts, old, new);
        hosts.destroy(old);
    }
    for node in ["node0", "node1", "node2"] {
        hosts.give(node, &founding);
        hosts.boot(node);
        eventually("the revoked node has the newest file", || hosts.file(node).epoch == 6);
    }
}

/// As when the disk that holds the file is full. The node goes on serving, so it could go on paying.
#[test]
fn a_node_that_cannot_save_the_cluster_file_denies_a_revoked_token_all_the_same() {
    let hosts = with_one_payment();
    let founding = hosts.file("node2");
    let payer = Courier::new(&founding, Role::Payer, PATIENCE).unwrap();
    block_on(payer.fetch_any(2)).unwrap();
    std::fs::remove_file(&founding.path).unwrap();
    std::fs::create_dir(&founding.path).unwrap();
    hosts.run(OPERATOR, "token revoke payer").succeeds();
    let is_denied = || matches!(block_on(payer.fetch_any(2)), Err(Cause::Denied(_)));
    eventually("node2 denies the token", is_denied);
}

#[test]
fn nodes_that_deny_a_commands_token_do_not_pass_for_silent() {
    let hosts = Hosts::start(&layout(1));
    let operator = hosts.home(OPERATOR).join("secrets/operator.token");
    let secret = std::fs::read(&operator).unwrap();
    std::fs::write(&operator, "no-token-of-this-cluster").unwrap();
    hosts.run(OPERATOR, "token revoke payer").fails(1, "access denied");
    std::fs::write(&operator, secret).unwrap();

    let path = hosts.home(OPERATOR).join("secrets/auditor.token");
    std::fs::write(path, "no-token-of-this-cluster").unwrap();
    for line in ["token revoke payer", "token list", "cert renew", "add-node --no-wait"] {
        hosts.run(OPERATOR, line).fails(1, "the weakest token in its folder");
    }
    assert_eq!(hosts.file(OPERATOR).epoch, 0);
}

/// Its status counts only under the name that the operator's file gives it, and its cluster file by its certificate.
#[test]
fn no_certificate_is_renewed_beside_a_node_that_is_up_but_gives_no_status() {
    let mut hosts = Hosts::start(&layout(1));
    let mut renamed = hosts.file(OPERATOR);
    renamed.nodes[2].name = "other".into();
    hosts.give(OPERATOR, &renamed);
    hosts.run(OPERATOR, "cert renew").fails(1, "other is up, but gave no status");
}

#[test]
fn a_change_reaches_voters_that_were_too_slow_for_its_canvass() {
    let (mut hosts, nodes) = (Hosts::start(&layout(1)), ["node0", "node1", "node2"]);
    nodes.into_iter().for_each(|node| hosts.host(node).pause(node).unwrap());
    let canvass = Canvass::of(&hosts.file(OPERATOR)).unwrap();
    nodes.into_iter().for_each(|node| hosts.host(node).resume(node).unwrap());
    canvass.publish(&Change::default()).unwrap();
    eventually("every node has it", || nodes.map(|it| hosts.file(it).epoch) == [1; 3]);
}

#[test]
fn a_node_that_hangs_in_saving_one_epoch_denies_a_token_that_the_next_revokes() {
    let hosts = Hosts::start(&layout(1));
    let founding = hosts.file("node2");
    let payer = Courier::new(&founding, Role::Payer, PATIENCE).unwrap();
    let lock = std::fs::File::create(founding.path.with_extension("lock")).unwrap();
    lock.lock().unwrap();
    for line in ["token add payer-2 --role payer", "token revoke payer"] {
        assert!(hosts.run(OPERATOR, line).succeeds().contains("node2 did not confirm"));
    }
    let is_denied = || matches!(block_on(payer.fetch_any(2)), Err(Cause::Denied(_)));
    eventually("node2 denies the token", is_denied);
}

fn revoke_own_token(hosts: &mut Hosts) -> Ran {
    let added = hosts.run(OPERATOR, "token add leaked --role operator --json").json();
    let mut command = hosts.host(OPERATOR).command("token");
    let command =
        command.args(["revoke", "leaked"]).env(TOKEN_VARIABLE, added["token"].as_str().unwrap());
    for node in ["node1", "node2"] {
        eventually("it has the token", || hosts.file(node).epoch == 1);
        let lock = hosts.file(node).path.with_extension("lock");
        std::fs::remove_file(&lock).and_then(|()| std::fs::create_dir(&lock)).unwrap();
    }
    Ran(command.output().unwrap())
}

#[test]
fn a_denial_by_a_node_that_has_saved_nothing_does_not_complete_a_revocation() {
    let mut hosts = Hosts::start(&layout(1));
    revoke_own_token(&mut hosts).fails(1, "most nodes have yet to save epoch 2");
    hosts.run(OPERATOR, "token revoke leaked").fails(1, "most nodes have yet to save epoch 2");
    std::fs::remove_dir(hosts.file("node1").path.with_extension("lock")).unwrap();
    hosts.run(OPERATOR, "token revoke leaked").succeeds();
    assert_eq!(hosts.file("node1").epoch, 2);
}

#[test]
fn a_token_revokes_itself_beside_a_dead_node() {
    let mut hosts = Hosts::start(&layout(1));
    let added = hosts.run(OPERATOR, "token add leaked --role operator --json").json();
    hosts.power_off("node2");
    let mut command = hosts.host(OPERATOR).command("token");
    command.args(["revoke", "leaked"]).env(TOKEN_VARIABLE, added["token"].as_str().unwrap());
    assert!(Ran(command.output().unwrap()).succeeds().contains("node2 did not confirm"));
}

#[test]
fn a_revocation_holds_that_was_made_in_a_second_copy_while_the_nodes_were_stopped() {
    let mut cluster = Cluster::start();
    let (payer, copy) = (token(&cluster, Role::Payer), cluster.folder().join("copy.toml"));
    cluster.fleet.kill_all().unwrap();
    std::fs::copy(&cluster.fleet.cluster().path, &copy).unwrap();
    meridian(&format!("token revoke payer --cluster {}", copy.display())).succeeds();
    cluster.fleet.up().unwrap();
    run_with(&cluster, &payer, "now").fails(1, "has been revoked");
}

#[test]
fn a_revoked_node_gets_no_invitation_and_an_earlier_one_ends() {
    let mut hosts = with_one_payment();
    let invitation = hosts.run(OPERATOR, "invite node2 --json").json();
    replace_and_revoke(&mut hosts, "node2", "node3");
    for line in ["invite node2", "invite node2 --to -"] {
        hosts.run(OPERATOR, line).fails(1, "its certificate is revoked");
    }
    let [address, token] = ["address", "token"].map(|it| invitation[it].as_str().unwrap());
    let folder = hosts.home("thief");
    meridian(&format!("join {address} {token} --no-start --dir {}", folder.display()))
        .fails(1, "its certificate is revoked");
}

#[test]
fn status_takes_an_auditors_token_and_tells_a_denial_from_an_outage() {
    let cluster = Cluster::start();
    let monitor = add(&cluster, "monitor --role auditor");
    cluster.run("token revoke monitor").succeeds();
    for line in ["status", "status --wait whole"] {
        assert!(!run_with(&cluster, &monitor, line).fails(1, "revoked").contains("cannot commit"));
    }
    run_with(&cluster, &monitor, "status --json").fails(1, r#"{"outcome":"denied""#);
    std::fs::remove_file(cluster.folder().join("secrets/operator.token")).unwrap();
    for line in ["status", "changes", "cert status"] {
        cluster.run(line).succeeds();
    }
}

#[test]
fn another_clusters_token_is_denied_but_only_on_the_word_of_most_nodes() {
    let mut cluster = Cluster::start();
    let [first, second] = [7, 8].map(|epoch| new_token(epoch).expose().clone());
    run_with(&cluster, &first, "now").fails(1, "not one of this cluster's");
    ["node1", "node2"].into_iter().for_each(|node| cluster.fleet.kill(node).unwrap());
    for _ in 0..4 {
        let refusal = call(&cluster, "/meridian.v1.Ledger/Now", Some(&second), ()).unwrap_err();
        assert_eq!(refusal.code(), tonic::Code::Unavailable);
        assert!(refusal.message().contains("the token is another cluster's, or newer"));
        std::thread::sleep(std::time::Duration::from_millis(600));
    }
}
