//! Who leads, by what the replicas say.

use meridian_api::pb::group_status::Role;
use meridian_api::pb::{GroupStatus, NodeStatus};
use meridian_cluster::{LocalLayout, Shape};
use meridian_fleet::{Goal, Survey};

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

/// Group 0 is held on node 0, which has the longest log, and the other two wait for that node.
fn advice() -> String {
    let cluster = LocalLayout::default().found(".".as_ref(), 1000);
    let node = |role: Role, last_index, waiting_for: &[u32]| {
        let (role, waiting_for, voters) = (role.into(), waiting_for.to_vec(), vec![0, 1, 2]);
        let it = GroupStatus { role, last_index, waiting_for, voters, ..GroupStatus::default() };
        NodeStatus { groups: vec![it], error_bound_nanos: Some(1), ..NodeStatus::default() }
    };
    let peer = || node(Role::CatchingUp, 4, &[0]);
    let nodes = [node(Role::Held, 5, &[1, 2]), peer(), peer()];
    let nodes = nodes.map(Ok).into();
    Survey { cluster: &cluster, topology: &cluster.topology(), nodes }.waits().unwrap()
}

#[test]
fn no_release_is_advised_of_an_emptied_disk() {
    assert!(advice().contains("no recovering replica's disk was emptied"));
}

#[test]
fn no_group_counts_as_led_while_no_node_serves_although_its_leader_could_commit() {
    let shape = Shape { shards: 1, groups: Some(1), ..Shape::default() };
    let cluster = LocalLayout { shape, ..LocalLayout::default() }.found(".".as_ref(), 1000);
    let topology = cluster.topology();
    for serving in [true, false] {
        let role = Role::Leader.into();
        let leader = GroupStatus { role, voters: vec![0, 1, 2], ..GroupStatus::default() };
        let mut nodes = vec![Ok(NodeStatus { serving, ..NodeStatus::default() }); 3];
        nodes[0] = Ok(NodeStatus { serving, groups: vec![leader], ..NodeStatus::default() });
        let survey = Survey { cluster: &cluster, topology: &topology, nodes };
        assert_eq!(survey.stopped_groups().is_empty(), serving);
        assert_eq!(survey.shortfall(Goal::Led).is_none(), serving);
    }
}
