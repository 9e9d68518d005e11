//! Flipped bits, in each kind of file. They cost only the replicas that they can have touched.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use meridian_client::{Client, Options};
use meridian_fleet::{Goal, block_on, disk};
use meridian_model::{GroupId, NodeId, Outcome, ReadAt, WalletId};

use crate::harness::{Cluster, assert_sound, eventually, transfer};

const WALLETS: u64 = 400;
const NODES: [&str; 3] = ["node0", "node1", "node2"];

/// Every group has a history, and every node has it in runs.
fn cluster_with_runs() -> (Cluster, Vec<Outcome>) {
    let mut cluster = Cluster::start();
    cluster.open(WALLETS, 100);
    let outcomes = (0..groups(&cluster)).map(|group| pay(&cluster, group, 1)).collect();
    // So little history is saved only when a copy needs it.
    for name in NODES {
        cluster.fleet.wait_for(Goal::Settled).unwrap();
        cluster.fleet.kill(name).unwrap();
        disk::erase(&cluster.fleet.data_dir(name).unwrap()).unwrap();
        cluster.fleet.start(name).unwrap();
    }
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    (cluster, outcomes)
}

fn groups(cluster: &Cluster) -> u32 {
    cluster.fleet.cluster().groups
}

fn legs(cluster: &Cluster, group: GroupId) -> Vec<(WalletId, i64)> {
    let sharding = cluster.fleet.cluster().sharding();
    (1..=WALLETS).filter(|&wallet| sharding.group_of(wallet) == group).zip([-1, 1]).collect()
}

fn pay(cluster: &Cluster, group: GroupId, id: u128) -> Outcome {
    cluster.pay(id, &legs(cluster, group))
}

fn folder(cluster: &Cluster, node: NodeId) -> PathBuf {
    cluster.fleet.data_dir(NODES[usize::from(node)]).unwrap()
}

fn listing(folder: &Path, is_wanted: impl Fn(&str) -> bool) -> Vec<PathBuf> {
    let entries = folder.read_dir().unwrap().map(Result::unwrap);
    let wanted = entries.filter(|entry| is_wanted(entry.file_name().to_str().unwrap()));
    let mut paths: Vec<_> = wanted.map(|entry| entry.path()).collect();
    paths.sort();
    paths
}

fn runs(cluster: &Cluster, node: NodeId, group: GroupId) -> Vec<PathBuf> {
    let is_its = |name: &str| name.starts_with(&format!("{group}-")) && name.ends_with(".run");
    let runs = listing(&folder(cluster, node).join("books"), is_its);
    assert!(!runs.is_empty());
    runs
}

fn flip(path: &Path, at: u64) {
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, at).unwrap();
    file.write_all_at(&[byte[0] ^ 1], at).unwrap();
}

/// Every block is hit, so that any read of them fails.
fn rot(runs: &[PathBuf]) {
    for run in runs {
        (0..run.metadata().unwrap().len()).step_by(7).for_each(|at| flip(run, at));
    }
}

fn in_quarantine(cluster: &Cluster, node: NodeId) -> Vec<PathBuf> {
    listing(&folder(cluster, node).join("quarantine"), |_| true)
}

/// Returns once so many replicas have been repaired, and nothing is left of the damage.
fn await_repair(cluster: &Cluster, replicas: u32) {
    await_refill(cluster, replicas);
    eventually("their files go", || (0..3).all(|node| in_quarantine(cluster, node).is_empty()));
}

fn await_refill(cluster: &Cluster, replicas: u32) {
    let surveyor = cluster.surveyor();
    eventually("the replicas are repaired", || {
        assert_eq!(cluster.fleet.missing(), [""; 0]);
        surveyor.survey().total("replicas_repaired") == u64::from(replicas)
    });
    cluster.fleet.wait_for(Goal::Settled).unwrap();
}

fn assert_remembered(cluster: &Cluster, outcomes: &[Outcome]) {
    for (group, outcome) in (0..).zip(outcomes) {
        assert_eq!(pay(cluster, group, 1), *outcome);
    }
}

#[test]
fn bits_in_the_runs_of_two_groups_on_two_nodes_cost_two_replicas() {
    let (mut cluster, outcomes) = cluster_with_runs();
    // Only the two nodes with damage know of these.
    cluster.fleet.pause("node2").unwrap();
    let latest: Vec<_> = (0..groups(&cluster)).map(|group| pay(&cluster, group, 2)).collect();
    cluster.fleet.resume("node2").unwrap();
    cluster.fleet.kill_all().unwrap();
    // A start reads a run's beginning, and only the scrubber its middle.
    flip(&runs(&cluster, 0, 0)[0], 0);
    let other = &runs(&cluster, 1, 1)[0];
    flip(other, other.metadata().unwrap().len() / 2);
    cluster.fleet.up().unwrap();
    await_repair(&cluster, 2);
    assert_eq!(cluster.surveyor().survey().total("replicas_damaged"), 2);
    assert_remembered(&cluster, &outcomes);
    assert!((0..).zip(latest).all(|(group, outcome)| pay(&cluster, group, 2) == outcome));
}

#[test]
fn a_leader_whose_run_rots_under_load_gives_no_wrong_answer() {
    let (cluster, outcomes) = cluster_with_runs();
    let traffic = cluster.load(4);
    let leader = cluster.surveyor().survey().leader(0).unwrap().0;
    rot(&runs(&cluster, leader, 0));
    // If the failed read passed for a miss, this would be paid again.
    assert_remembered(&cluster, &outcomes);
    await_repair(&cluster, 1);
    let log = fs::read_to_string(cluster.fleet.log_path(NODES[usize::from(leader)])).unwrap();
    assert!(log.contains("a damaged replica is out of service") && log.contains(".run"), "{log}");
    assert_sound(traffic);
}

#[test]
fn a_bit_in_the_log_costs_its_nodes_replicas_and_one_in_the_label_none() {
    let mut cluster = Cluster::start();
    let traffic = cluster.load(5);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cluster.fleet.kill("node1").unwrap();
    flip(&folder(&cluster, 1).join("label"), 12);
    cluster.fleet.start("node1").unwrap();
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    await_repair(&cluster, 0);

    cluster.fleet.kill("node0").unwrap();
    flip(&listing(&folder(&cluster, 0).join("log"), |name| name.ends_with(".raftlog"))[0], 20);
    cluster.fleet.start("node0").unwrap();
    await_repair(&cluster, groups(&cluster));
    assert_sound(traffic);
}

#[test]
fn damage_that_a_copy_meets_is_charged_to_its_source_and_does_not_spread() {
    let (mut cluster, outcomes) = cluster_with_runs();
    assert_eq!(cluster.surveyor().survey().leader(0).unwrap().0, 0);
    let run = &runs(&cluster, 0, 0)[0];
    flip(run, run.metadata().unwrap().len() / 2);
    cluster.fleet.kill("node2").unwrap();
    disk::erase(&folder(&cluster, 2)).unwrap();
    cluster.fleet.start("node2").unwrap();
    await_repair(&cluster, 1);
    // A start has every run read again.
    cluster.fleet.kill("node2").unwrap();
    cluster.fleet.start("node2").unwrap();
    let surveyor = cluster.surveyor();
    let count = |node: usize, name: &str| {
        surveyor.survey().nodes[node].as_ref().ok().and_then(|it| it.counters.get(name).copied())
    };
    eventually("node2 has checked its copies", || count(2, "book_scrubs") == Some(1));
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    assert_eq!([0, 1, 2].map(|node| count(node, "replicas_damaged")), [1, 0, 0].map(Some));
    assert_remembered(&cluster, &outcomes);
}

#[test]
fn a_group_with_no_sound_majority_stops_alone_and_says_so() {
    let (mut cluster, outcomes) = cluster_with_runs();
    let (damaged, surveyor) =
        ([runs(&cluster, 0, 0), runs(&cluster, 1, 0)].concat(), cluster.surveyor());
    // It is all as true after a second restart.
    for life in 0..2 {
        NODES[..2].iter().for_each(|name| cluster.fleet.kill(name).unwrap());
        if life == 0 {
            rot(&damaged);
        }
        NODES[..2].iter().for_each(|name| cluster.fleet.start(name).unwrap());
        eventually("group 0 alone has stopped", || {
            let survey = surveyor.survey();
            survey.shortfall(Goal::Serving).is_some_and(|it| it.starts_with("1 of"))
                && survey.groups_short_of(Goal::Whole) == [0]
                && survey.replica(2, 0).is_some_and(|it| it.waiting_for == [0, 1])
        });
    }
    let status = cluster.run("status").fails(1, "shards cannot commit");
    assert!(status.contains("group 0 (stopped with no sound majority"), "{status}");
    assert!(status.contains("node1 has 1 damaged"), "{status}");
    assert!(cluster.metrics().contains("meridian_quarantined{damage=\"book\"} 1"));
    assert!(damaged.iter().all(|run| run.exists()) && in_quarantine(&cluster, 0).len() == 1);
    let hasty = Options { deadline: Duration::from_secs(1), ..Options::default() };
    let hasty = Client::new(cluster.fleet.cluster(), hasty).unwrap();
    block_on(hasty.transfer(transfer(1, &legs(&cluster, 0)))).unwrap_err();
    block_on(hasty.balances(&[legs(&cluster, 0)[0].0], ReadAt::Strong)).unwrap_err();
    (1..groups(&cluster)).for_each(|group| _ = pay(&cluster, group, 2));
    let log = cluster.fleet.log_path("node0");
    eventually("the log says so", || {
        fs::read_to_string(&log).unwrap().contains("no sound majority")
    });

    let said = cluster.run("release --write-off node0,node1 --accept-data-loss").succeeds();
    assert!(said.contains("Keep node0, node1 running"), "{said}");
    await_refill(&cluster, 2);
    assert_remembered(&cluster, &outcomes);

    // Only they may hold what was given up, so they stay, and raise no alert after a restart.
    cluster.fleet.kill("node0").unwrap();
    cluster.fleet.start("node0").unwrap();
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    assert!(!cluster.metrics().contains("meridian_quarantined{damage=\"book\"} 1"));
    for run in &damaged {
        let kept = run.parent().unwrap().with_file_name("quarantine").join("written-off-1");
        assert!(kept.join(run.file_name().unwrap()).exists());
    }
    assert_eq!([0, 1, 2].map(|node| in_quarantine(&cluster, node).len()), [1, 1, 0]);
}
