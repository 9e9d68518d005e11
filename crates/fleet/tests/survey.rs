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

/// Group 0 is held on node 0, which has the longest log, and the other two wait for that node.
fn advice(change: impl FnOnce(&mut [NodeStatus])) -> String {
    let cluster = LocalLayout::default().found(".".as_ref(), 1000);
    let node = |role: Role, last_index, waiting_for: &[u32]| {
        let (role, waiting_for, voters) = (role.into(), waiting_for.to_vec(), vec![0, 1, 2]);
        let it = GroupStatus { role, last_index, waiting_for, voters, ..GroupStatus::default() };
        NodeStatus { groups: vec![it], error_bound_nanos: Some(1), ..NodeStatus::default() }
    };
    let peer = || node(Role::CatchingUp, 4, &[0]);
    let mut nodes = [node(Role::Held, 5, &[1, 2]), peer(), peer()];
    change(&mut nodes);
    let nodes = nodes.map(Ok).into();
    Survey { cluster: &cluster, topology: &cluster.topology(), nodes }.waits().unwrap()
}

#[test]
fn no_release_is_advised_of_an_emptied_disk() {
    assert!(advice(|_| ()).contains("no held disk was emptied"));
}

const STOP: &str = "stop that node";

#[test]
fn the_way_out_is_named_when_an_old_leader_and_its_peers_wait_for_each_other() {
    assert!(advice(|_| ()).contains(STOP));
    let unconcerned = |it: &mut NodeStatus| it.groups[0].waiting_for.clear();
    assert!(!advice(|nodes| nodes[1..].iter_mut().for_each(unconcerned)).contains(STOP));
}

/// Its disk may be good, and have the last copy of a transfer. The wait ends when its masters answer.
#[test]
fn no_write_off_is_advised_of_a_leader_whose_masters_are_silent() {
    let advice = advice(|nodes| nodes[0].error_bound_nanos = None);
    assert!(!advice.contains(STOP) && advice.contains("time masters"), "{advice}");
}

/// The leader may have confirmed its last entries with that peer.
#[test]
fn nor_beside_a_peer_that_has_lost_its_copy() {
    assert!(!advice(|nodes| _ = nodes[1].quarantined.insert(0, "log".into())).contains(STOP));
    assert!(!advice(|nodes| nodes[1].groups[0].last_index = 0).contains(STOP));
    assert!(!advice(|nodes| nodes[1].groups.clear()).contains(STOP));
}

/// As when all were restored from backups. Each may have the best copy of the other's group.
#[test]
fn nor_of_two_leaders() {
    let advice = advice(|nodes| {
        let [held, peer] = [0, 1].map(|node| nodes[node].groups[0].clone());
        for (node, it) in nodes.iter_mut().enumerate() {
            let (like, waiting_for) =
                if node == 1 { (&held, vec![0, 2]) } else { (&peer, vec![1]) };
            it.groups.push(GroupStatus { group: 1, waiting_for, ..like.clone() });
        }
    });
    assert!(!advice.contains(STOP) && advice.contains("node0, node1 may be"), "{advice}");
}
