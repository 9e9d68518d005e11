//! Who leads, by what the replicas say.

use meridian_api::pb::group_status::Role;
use meridian_api::pb::{GroupStatus, NodeStatus};
use meridian_cluster::LocalLayout;
use meridian_fleet::Survey;

/// Node 0 leads term 5 with these voters, and node 1 is in term 6.
fn leader(voters: &[u32], leader_of_6: Option<u32>) -> Option<u16> {
    let cluster = LocalLayout::default().found(".".as_ref(), 1000);
    let replica = |role: Role, term, leader| {
        let voters = voters.to_vec();
        let it = GroupStatus { role: role.into(), term, leader, voters, ..GroupStatus::default() };
        Ok(NodeStatus { groups: vec![it], ..NodeStatus::default() })
    };
    let nodes = vec![
        replica(Role::Leader, 5, Some(0)),
        replica(Role::CatchingUp, 6, leader_of_6),
        Err("down".into()),
    ];
    Survey { cluster: &cluster, topology: &cluster.topology(), nodes }.leader(0).map(|it| it.0)
}

#[test]
fn the_term_of_a_removed_replica_deposes_nobody_unless_it_has_a_leader() {
    assert_eq!(leader(&[0], None), Some(0));
    assert_eq!(leader(&[0], Some(2)), None);
    assert_eq!(leader(&[0, 1], None), None);
}

/// Node 0 is held, and waits for the other two.
fn advice(peers_wait_for: &[u32]) -> String {
    let cluster = LocalLayout::default().found(".".as_ref(), 1000);
    let replica = |role: Role, last_index, waiting_for: &[u32]| {
        let (role, waiting_for) = (role.into(), waiting_for.to_vec());
        let it = GroupStatus { role, last_index, waiting_for, ..GroupStatus::default() };
        Ok(NodeStatus { groups: vec![it], ..NodeStatus::default() })
    };
    let peer = || replica(Role::CatchingUp, 4, peers_wait_for);
    let nodes = vec![replica(Role::Held, 5, &[1, 2]), peer(), peer()];
    Survey { cluster: &cluster, topology: &cluster.topology(), nodes }.waits().unwrap()
}

#[test]
fn the_way_out_is_named_when_an_old_leader_and_its_peers_wait_for_each_other() {
    assert!(advice(&[0]).contains("stop that node"));
    assert!(!advice(&[]).contains("stop that node"));
}
