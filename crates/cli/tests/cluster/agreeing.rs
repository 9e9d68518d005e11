//! Only one change follows an epoch of the cluster file, and no node is ever taken for another.

use meridian_api::pb::VoteOnChangeRequest;
use meridian_client::{Courier, Role};
use meridian_cluster::{Change, ClusterFile, LOOPBACK, Lead, Node};
use meridian_fleet::{Canvass, Goal, PATIENCE, Surveyor, block_on};

use crate::harness::eventually;
use crate::hosts::{Hosts, OPERATOR, layout};

fn has_keys(file: &ClusterFile, node: &str) -> bool {
    file.secrets().unwrap().peer_tls(node).is_ok()
}

#[test]
fn of_two_operators_on_two_sides_of_a_partition_only_one_adds_nodes() {
    let mut hosts = Hosts::start(&layout(6));
    hosts.cluster.open(2, 100);
    hosts.pay(1);
    hosts.give("other", &hosts.file(OPERATOR));

    ["node1", "node2"].into_iter().for_each(|node| hosts.host(node).pause(node).unwrap());
    let said = hosts.run("other", "add-node --count 2 --no-wait").fails(1, "needs a majority");
    assert!(said.contains("node1, node2") && said.contains("Nothing was changed"), "{said}");
    assert_eq!([hosts.file("other").epoch, hosts.file("node0").epoch], [0, 0]);
    assert!(!has_keys(&hosts.file("other"), "node3"));

    hosts.host("node0").pause("node0").unwrap();
    ["node1", "node2"].into_iter().for_each(|node| hosts.host(node).resume(node).unwrap());
    hosts.run(OPERATOR, "add-node --count 2 --no-wait").succeeds();
    hosts.host("node0").resume("node0").unwrap();
    ["node3", "node4"].into_iter().for_each(|node| hosts.join(node));
    hosts.pay(2);

    let again = hosts.run("other", "add-node --no-wait --json").json();
    assert_eq!(again["added"], serde_json::json!(["node5"]));
    hosts.give("node5", &hosts.file("other"));
    hosts.boot("node5");
    hosts.wait_for(Goal::Whole);
    assert_eq!(hosts.balances("node5"), [80, 120]);
}

/// As by a command that was killed just then.
pub fn have_accepted(file: &ClusterFile, change: &Change, nodes: [u32; 2]) -> Change {
    let (courier, change) =
        (Courier::new(file, Role::Operator, PATIENCE).unwrap(), change.tagged());
    for node in nodes {
        let (base, change) = (file.to_text().unwrap(), change.to_text().ok());
        let request =
            VoteOnChangeRequest { node, base, ballot: 5 << 40, change, ..Default::default() };
        assert_eq!(block_on(courier.vote(request)).unwrap().accepted, 5 << 40);
    }
    change
}

#[test]
fn a_change_that_a_majority_took_is_completed_by_the_next_command() {
    let mut hosts = Hosts::start(&layout(3));
    let adding =
        |file: &ClusterFile| Change { add: vec![file.next_node(0, LOOPBACK)], ..Change::default() };
    let file = hosts.file(OPERATOR);
    let taken = have_accepted(&file, &adding(&file), [0, 1]);
    assert_eq!(hosts.file("node0").epoch, 0, "a vote is not yet an epoch");

    // Only node1 can tell of it, and only from its disk.
    ["node0", "node1"].into_iter().for_each(|node| hosts.power_off(node));
    hosts.boot("node1");
    eventually("node1 is back", || hosts.surveyor().survey().nodes[1].is_ok());
    hosts.run(OPERATOR, "replace node2 --no-wait").fails(1, "it adds node3 on 127.0.0.1");
    assert_eq!(hosts.file("node2").nodes[3].tag, taken.add[0].tag);
    assert_eq!(hosts.file("node2").active_nodes().count(), 4);
    hosts.boot("node0");
    hosts.join("node3");
    hosts.wait_for(Goal::Whole);

    // The same command, repeated, adds one node and not two.
    let file = hosts.file(OPERATOR);
    let taken = have_accepted(&file, &adding(&file), [0, 1]);
    hosts.run(OPERATOR, "add-node --no-wait").succeeds();
    assert_eq!(hosts.file(OPERATOR).nodes[4..], [Node { joined: 2, ..taken.add[0].clone() }]);
    assert!(has_keys(&hosts.file(OPERATOR), "node4"));

    // Pins that a watcher has left behind stop nobody.
    let pin = vec![Lead { group: 0, node: 1, extra_load: 0 }];
    have_accepted(&hosts.file(OPERATOR), &Change { pin, ..Change::default() }, [0, 1]);
    hosts.run(OPERATOR, "drain node4 --no-wait").succeeds();
    let file = hosts.file(OPERATOR);
    assert_eq!((file.pins.len(), file.nodes[4].retired), (1, Some(4)));
}

#[test]
fn of_many_changes_at_once_just_one_follows_each_epoch() {
    let mut hosts = Hosts::start(&layout(6));
    let operators = ["a", "b", "c", "d"];
    operators.into_iter().for_each(|name| hosts.give(name, &hosts.file(OPERATOR)));
    let files = operators.map(|name| hosts.file(name));
    std::thread::scope(|scope| {
        for (group, file) in (0..).zip(&files) {
            let pin = vec![Lead { group, node: 1, extra_load: 0 }];
            let change = Change { pin, ..Change::default() };
            let is_made = move || match Canvass::of(file).unwrap().publish(&change) {
                Err(error) => !error.to_string().contains("try again") && panic!("{error}"),
                Ok(_) => true,
            };
            scope.spawn(|| eventually("the change is made", is_made));
        }
    });
    hosts.wait_for(Goal::Whole);
    let mut pinned: Vec<_> = hosts.file("node0").pins.iter().map(|it| it.group).collect();
    pinned.sort_unstable();
    assert_eq!(pinned, [0, 1, 2, 3]);
}

#[test]
fn nodes_that_never_started_or_were_written_off_do_not_block_a_change() {
    let mut hosts = Hosts::start(&layout(1));
    hosts.cluster.open(2, 100);
    hosts.pay(1);
    hosts.run(OPERATOR, "add-node --count 4 --no-wait").succeeds();
    hosts.run(OPERATOR, "drain node3 node4 node5 node6 --no-wait").succeeds();
    hosts.wait_for(Goal::Whole);

    ["node1", "node2"].into_iter().for_each(|node| hosts.destroy(node));
    hosts.run(OPERATOR, "replace node1 --no-wait").fails(1, "needs a majority");
    let write_off = "release --write-off node1,node2,node3,node4,node5,node6 --accept-data-loss";
    eventually("the write-off is taken", || hosts.run(OPERATOR, write_off).0.status.success());
    hosts.replace("node1", "node7");
    hosts.replace("node2", "node8");
    hosts.wait_for(Goal::Whole);
    assert_eq!(hosts.balances(OPERATOR), [90, 110]);
}

#[test]
fn beside_new_nodes_that_have_not_started_only_a_revocation_may_use_up_the_majority() {
    let hosts = Hosts::start(&layout(1));
    let (add_nodes, add_token) = ("add-node --count 3 --no-wait", "token add shop --role payer");
    hosts.run(OPERATOR, add_nodes).succeeds();
    hosts.run(OPERATOR, add_token).fails(1, "without node3, node4, node5. Start or drain");
    hosts.run(OPERATOR, "drain node3 node4 node5 --no-wait").succeeds();
    hosts.run(OPERATOR, add_token).succeeds();
    hosts.run(OPERATOR, add_nodes).succeeds();
    (0..2).for_each(|_| drop(hosts.run(OPERATOR, "token revoke shop").succeeds()));
}

/// One has been dropped before the write-off, and one has never had a replica.
#[test]
fn written_off_nodes_that_were_no_members_are_replaced_without_their_votes() {
    let mut layout = layout(1);
    (layout.nodes, layout.shape.settings.heal_after_s) = (4, 1);
    let mut hosts = Hosts::start(&layout);
    hosts.cluster.open(2, 100);
    hosts.pay(1);
    hosts.wait_for(Goal::Whole);
    ["node3", "node2"].into_iter().for_each(|node| hosts.destroy(node));
    let surveyor = hosts.surveyor();
    eventually("node2 is dropped", || {
        surveyor
            .survey()
            .replica(0, 0)
            .is_some_and(|it| it.voters.len() == 2 && it.voters.contains(&1))
    });
    hosts.destroy("node1");
    hosts.run(OPERATOR, "release --write-off node1,node2,node3 --accept-data-loss").succeeds();
    for (old, new) in [("node1", "node4"), ("node2", "node5"), ("node3", "node6")] {
        hosts.replace(old, new);
    }
    hosts.wait_for(Goal::Whole);
    assert_eq!(hosts.balances(OPERATOR), [90, 110]);
}

#[test]
fn a_node_that_has_returned_from_a_write_off_keeps_its_vote_when_it_is_dropped() {
    let mut layout = layout(4);
    (layout.nodes, layout.shape.settings.heal_after_s) = (4, 0);
    let mut hosts = Hosts::start(&layout);
    ["node1", "node2"].into_iter().for_each(|node| hosts.power_off(node));
    let write_off = "release --write-off node1,node2 --accept-data-loss";
    eventually("the write-off is taken", || {
        hosts.run(OPERATOR, write_off);
        !hosts.file(OPERATOR).write_offs.is_empty()
    });
    ["node1", "node2"].into_iter().for_each(|node| hosts.boot(node));
    hosts.wait_for(Goal::Whole);

    hosts.power_off("node1");
    let surveyor = hosts.surveyor();
    eventually("every group has dropped it", || {
        let survey = surveyor.survey();
        (0..4).all(|group| survey.elected(group).is_some_and(|it| !it.1.voters.contains(&1)))
    });
    // Some group that has dropped it keeps its leader without this one.
    let survey = surveyor.survey();
    let mut leaders = (0..4).map(|group| survey.elected(group).unwrap().1);
    let group = leaders.find(|it| it.written_off.contains(&1)).unwrap();
    let other = [0, 2, 3].into_iter().find(|it| !group.voters.contains(it)).unwrap();
    hosts.power_off(&format!("node{other}"));
    hosts.run(OPERATOR, "add-node --no-wait").fails(1, "needs a majority");
}

/// A vote that an old disk has forgotten, or an epoch that was made by hand, can still part the files.
#[test]
fn two_nodes_with_one_number_are_never_taken_for_each_other() {
    let mut hosts = Hosts::start(&layout(6));
    hosts.cluster.open(2, 100);
    hosts.give("other", &hosts.file(OPERATOR));
    let founding = hosts.file(OPERATOR);
    // They differ in nothing but their addresses.
    let ours = Node { weight: 4, ..founding.next_node(0, LOOPBACK) };
    let twin = Node::on("node3", 0, LOOPBACK, ours.control.port + 1);
    let twin = Node { machine: ours.machine.clone(), weight: 4, ..twin };
    let [ours, theirs] = [(OPERATOR, ours), ("other", twin)].map(|(by, node)| {
        hosts.file(by).commit(&Change { add: vec![node], ..Change::default() }).unwrap()
    });
    assert_ne!(ours.history_digest(), theirs.history_digest());

    hosts.power_off("node0");
    ["node1", "node2"].into_iter().for_each(|node| hosts.give(node, &ours));
    let epoch_of = |hosts: &Hosts, node: usize| {
        hosts.surveyor().survey().nodes.swap_remove(node).map(|it| it.epoch)
    };
    eventually("both follow it", || [1, 2].map(|node| epoch_of(&hosts, node)) == [Ok(1), Ok(1)]);
    ["node0", "twin"].into_iter().for_each(|host| hosts.give(host, &theirs));
    hosts.boot("node0");
    hosts.join("node3");
    hosts.host("twin").start("node3").unwrap();
    let (surveyor, other_side) = (hosts.surveyor(), Surveyor::new(&theirs).unwrap());
    eventually("the node of the majority votes", || {
        let survey = surveyor.survey();
        (0..6).any(|group| survey.leader(group).is_some_and(|it| it.1.voters.contains(&3)))
    });
    eventually("the twin is turned away", || {
        let status = other_side.survey().nodes.swap_remove(3);
        status.is_ok_and(|it| it.counters["cluster_files_refused"] > 0)
    });
    hosts.pay(1);
    assert_eq!(other_side.survey().nodes[3].as_ref().unwrap().groups, []);
    eventually("node0 answers", || epoch_of(&hosts, 0).is_ok());
    hosts.run(OPERATOR, "add-node --no-wait").fails(1, "node0's cluster file has parted");

    // As the runbook says. The twin's keys and folder are of no use for the chosen file's node.
    hosts.host("twin").kill("node3").unwrap();
    hosts.give("twin", &ours);
    hosts.run("twin", "node --name node3").fails(1, "made for another node");
    hosts.power_off("node0");
    hosts.give("node0", &ours);
    hosts.boot("node0");
    hosts.wait_for(Goal::Whole);
    assert_eq!(hosts.balances("node0"), [90, 110]);
}
