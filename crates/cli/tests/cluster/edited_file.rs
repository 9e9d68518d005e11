//! A cluster file that was edited where it must never change starts no node, and harms none.

use meridian_cluster::ClusterFile;
use meridian_fleet::Goal;

use crate::harness::eventually;
use crate::hosts::{Hosts, OPERATOR, layout};

type Edit = fn(&mut ClusterFile);

const EDITS: [(Edit, &str); 7] = [
    (|it| it.shards = 24, "shards = 24"),
    (|it| it.groups = 3, "groups = 3"),
    (|it| it.replicas = 1, "replicas = 1"),
    (|it| it.nodes[1].lanes = 2, "lanes = 2"),
    (|it| it.nodes[0].weight = 5, "weight = 5"),
    (|it| it.nodes[2].machine = "moved".into(), "machine = moved"),
    (|it| it.nodes[3].weight = 7, "weight = 7"),
];

impl Hosts {
    /// Returns the node's last words.
    fn start_in_vain(&mut self, node: &str) -> String {
        let mut command = self.host(node).command("node");
        command.args(["--name", node]).stderr(std::process::Stdio::piped());
        let mut child = meridian_fleet::spawn(command, meridian_fleet::Lifetime::Tied).unwrap();
        eventually("the node refuses to start", || child.try_wait().unwrap().is_some());
        let output = child.wait_with_output().unwrap();
        crate::harness::Ran(output).fails(2, "can never change")
    }
}

#[test]
fn a_node_does_not_start_on_a_file_whose_fixed_values_were_edited() {
    let mut hosts = Hosts::start(&layout(6));
    hosts.cluster.open(2, 100);
    hosts.run(OPERATOR, "add-node --no-wait").succeeds();
    hosts.join("node3");
    hosts.wait_for(Goal::Whole);
    hosts.pay(1);
    let sound = hosts.file(OPERATOR);
    let edited = |edit: Edit| {
        let mut file = sound.clone();
        edit(&mut file);
        file
    };

    // With every node stopped, the folder alone must tell.
    let nodes = ["node0", "node1", "node2", "node3"];
    nodes.into_iter().for_each(|node| hosts.power_off(node));
    for (edit, named) in EDITS {
        hosts.give("node1", &edited(edit));
        let said = hosts.start_in_vain("node1");
        assert!(said.contains(named) && said.contains("the data folder"), "{said}");
    }
    // And so must its label alone.
    std::fs::remove_file(hosts.data("node1").join("cluster-seen")).unwrap();
    hosts.give("node1", &edited(EDITS[0].0));
    assert!(hosts.start_in_vain("node1").contains("shards = 12"));

    hosts.give("node1", &sound);
    nodes.into_iter().for_each(|node| hosts.boot(node));
    hosts.wait_for(Goal::Whole);
    hosts.pay(1);
    assert_eq!(hosts.balances("node1"), [90, 110]);
}

#[test]
fn a_node_with_an_empty_folder_and_an_edited_file_is_kept_out_by_its_peers() {
    let mut hosts = Hosts::start(&layout(6));
    hosts.cluster.open(2, 100);
    hosts.pay(1);
    let sound = hosts.file(OPERATOR);
    hosts.destroy("node1");
    hosts.give("node1", &ClusterFile { shards: 24, ..sound.clone() });

    // It starts only because no peer can tell it better.
    let others = ["node0", "node2"];
    others.into_iter().for_each(|node| hosts.host(node).pause(node).unwrap());
    hosts.boot("node1");
    eventually("it has started", || hosts.surveyor().survey().nodes[1].is_ok());
    others.into_iter().for_each(|node| hosts.host(node).resume(node).unwrap());
    let surveyor = hosts.surveyor();
    eventually("its peers turn it away", || {
        let survey = surveyor.survey();
        let refuses = |node: usize| {
            survey.nodes[node].as_ref().is_ok_and(|it| it.counters["peer_callers_refused"] > 0)
        };
        (0..3).all(refuses)
    });
    let status = surveyor.survey().nodes.swap_remove(1).unwrap();
    assert!(!status.serving && status.groups.is_empty(), "{status:?}");
    hosts.pay(2);

    hosts.destroy("node1");
    assert!(hosts.start_in_vain("node1").contains("shards = 24"));
    assert!(!hosts.data("node1").exists(), "an empty folder was labelled with the wrong shape");
    hosts.give("node1", &sound);
    hosts.boot("node1");
    hosts.wait_for(Goal::Whole);
    assert_eq!(hosts.balances("node1"), [80, 120]);
}
