//! Retries that are still taken for other transfers. Each test asserts what should happen.

use crate::harness::Cluster;

#[test]
#[should_panic(expected = "it is paid twice")]
fn known_bug_a_uuid_of_only_digits_is_another_id_without_its_hyphens() {
    let cluster = Cluster::start();
    cluster.open(2, 100);
    cluster.run("transfer --id 12345678-1234-1234-1234-123456789012 1:-1 2:1").succeeds();
    cluster.run("transfer --id 12345678123412341234123456789012 1:-1 2:1");
    assert_eq!(cluster.balances(&[1]), [99], "it is paid twice");
}

#[test]
#[should_panic(expected = "a new id is advised")]
fn known_bug_a_retry_that_adds_the_wallets_own_currency_is_a_conflict() {
    let cluster = Cluster::start();
    cluster.run("open 1-2 --currency EUR --balance 100").succeeds();
    cluster.run("transfer --id 1 1:-1 2:1").succeeds();
    let said = cluster.run("transfer --id 1 --currency EUR 1:-1 2:1").said();
    assert!(!said.contains("a new --id"), "a new id is advised: {said}");
}
