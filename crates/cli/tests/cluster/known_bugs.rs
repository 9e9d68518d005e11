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
