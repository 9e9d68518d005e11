//! Faults cost time, but never a right answer.

use std::path::Path;
use std::time::Duration;

use meridian_client::{Client, Options};
use meridian_cluster::LocalLayout;
use meridian_fleet::{Goal, block_on, disk};
use meridian_model::{Outcome, ReadAt};

use crate::harness::{Cluster, assert_sound, eventually, meridian, small};

const WALLETS: u64 = 24;

/// Every wallet pays wallet 1, which touches nearly every shard.
fn pay_all(cluster: &Cluster, id: u128) -> Outcome {
    let legs = (2..=WALLETS).map(|wallet| (wallet, -1)).chain([(1, WALLETS as i64 - 1)]);
    cluster.pay(id, &legs.collect::<Vec<_>>())
}

#[track_caller]
fn assert_paid(cluster: &Cluster, times: i64) {
    let balances = cluster.balances(&(1..=WALLETS).collect::<Vec<_>>());
    assert_eq!(balances[0], 100 + times * (WALLETS as i64 - 1));
    assert!(balances[1..].iter().all(|&balance| balance == 100 - times), "{balances:?}");
}

fn whole_cluster() -> Cluster {
    let cluster = Cluster::start();
    cluster.open(WALLETS, 100);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    cluster
}

#[test]
fn killing_any_node_or_all_of_them_loses_nothing_confirmed() {
    let mut cluster = whole_cluster();
    for (id, victim) in (1..).zip([Some("node0"), Some("node1"), Some("node2"), None]) {
        let outcome = pay_all(&cluster, id);
        match victim {
            Some(name) => cluster.fleet.kill(name).unwrap(),
            None => cluster.fleet.kill_all().and_then(|()| cluster.fleet.up()).map(drop).unwrap(),
        }
        assert_paid(&cluster, id as i64);
        assert_eq!(pay_all(&cluster, id), outcome);
        cluster.fleet.up().unwrap();
        cluster.fleet.wait_for(Goal::Whole).unwrap();
    }
}

#[test]
fn a_node_that_is_told_to_stop_hands_over_first() {
    let mut cluster = whole_cluster();
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    let outcome = pay_all(&cluster, 1);
    cluster.fleet.stop("node0").unwrap();
    let log = std::fs::read_to_string(cluster.fleet.log_path("node0")).unwrap();
    let (_, last_words) = log.split_once("stopping: ").expect("it heard the signal");
    assert!(
        last_words.contains("handing over the lead") && last_words.contains("stopped"),
        "{log}"
    );
    assert_eq!(pay_all(&cluster, 1), outcome);
    pay_all(&cluster, 2);
    assert_paid(&cluster, 2);
}

#[test]
fn nodes_killed_under_load_one_by_one_and_together_leave_a_sound_history() {
    let mut cluster = Cluster::start();
    let traffic = cluster.load(10);
    for name in ["node0", "node1", "node2"] {
        cluster.fleet.kill(name).unwrap();
        std::thread::sleep(Duration::from_secs(1));
        cluster.fleet.start(name).unwrap();
        cluster.fleet.wait_for(Goal::Whole).unwrap();
    }
    cluster.fleet.kill_all().unwrap();
    cluster.fleet.up().unwrap();
    assert_sound(traffic);
}

#[test]
fn an_old_disk_does_not_outvote_the_only_other_copy_of_a_commit() {
    put_back_an_old_disk(|mark, _| std::fs::remove_file(mark).unwrap());
}

#[test]
fn an_old_disk_put_back_within_one_boot_does_not_outvote_the_only_other_copy() {
    put_back_an_old_disk(|_, _| {});
}

#[test]
fn an_old_disk_put_back_with_its_old_mark_does_not_outvote_the_only_other_copy() {
    put_back_an_old_disk(|mark, old| std::fs::write(mark, old).unwrap());
}

/// `treat_mark` is given the file of the node's mark, and what that held beside the old disk.
fn put_back_an_old_disk(treat_mark: impl FnOnce(&Path, Vec<u8>)) {
    let mut cluster = whole_cluster();
    let (folder, old) = (cluster.fleet.data_dir("node0").unwrap(), cluster.folder().join("old"));
    let mark = cluster.fleet.cluster().mark_path(0);
    cluster.fleet.pause("node0").unwrap();
    disk::copy(&folder, &old).unwrap();
    let old_mark = std::fs::read(&mark).unwrap();
    cluster.fleet.resume("node0").unwrap();

    // Only node0 and node1 learn of the payment. Then node0 forgets it, and node1 falls silent.
    cluster.fleet.cut(&[2], &[0, 1], true).unwrap();
    let outcome = pay_all(&cluster, 1);
    cluster.fleet.pause("node1").unwrap();
    cluster.fleet.kill_process("node0").unwrap();
    disk::copy(&old, &folder).unwrap();
    treat_mark(&mark, old_mark);
    cluster.fleet.start("node0").unwrap();
    cluster.fleet.cut(&[2], &[], true).unwrap();
    let hasty = Options { deadline: Duration::from_secs(4), ..Options::default() };
    let hasty = Client::new(cluster.fleet.cluster(), hasty).unwrap();
    block_on(hasty.balances(&[1], ReadAt::Strong)).unwrap_err();

    cluster.fleet.resume("node1").unwrap();
    assert_paid(&cluster, 1);
    assert_eq!(pay_all(&cluster, 1), outcome);
    cluster.fleet.wait_for(Goal::Whole).unwrap();
}

#[test]
fn every_disk_can_be_lost_in_turn() {
    let mut cluster = whole_cluster();
    let first = pay_all(&cluster, 1);
    for (id, name) in (2..).zip(["node0", "node1", "node2"]) {
        cluster.fleet.kill(name).unwrap();
        disk::erase(&cluster.fleet.data_dir(name).unwrap()).unwrap();
        pay_all(&cluster, id);
        cluster.fleet.up().unwrap();
        cluster.fleet.wait_for(Goal::Whole).unwrap();
    }
    assert_eq!(pay_all(&cluster, 1), first);
    assert_paid(&cluster, 4);
}

#[test]
fn a_node_with_a_full_disk_stops_and_says_so() {
    let mut cluster = Cluster::start();
    let traffic = cluster.load(4);
    cluster.fleet.fill_disk("node1").unwrap();
    eventually("node1 stops", || cluster.fleet.missing() == ["node1"]);
    let (words, folder) = (cluster.fleet.last_words("node1"), cluster.fleet.data_dir("node1"));
    assert!(words.contains(folder.unwrap().to_str().unwrap()), "{words}");
    cluster.fleet.up().unwrap();
    cluster.fleet.wait_for(Goal::Whole).unwrap();
    assert_sound(traffic);
}

#[test]
fn with_one_node_gone_another_whose_process_is_killed_comes_back_unaided() {
    let mut cluster = whole_cluster();
    cluster.fleet.kill("node2").unwrap();
    for (id, name) in (1..).zip(["node1", "node0", "node1"]) {
        pay_all(&cluster, id);
        cluster.fleet.kill_process(name).unwrap();
        cluster.fleet.start(name).unwrap();
        assert_paid(&cluster, id as i64);
    }
}

#[test]
fn with_one_node_gone_and_another_rebooted_only_the_operator_brings_shards_back() {
    let mut cluster = whole_cluster();
    cluster.run("release --accept-data-loss").fails(1, "no such group");
    cluster.fleet.kill("node2").unwrap();
    pay_all(&cluster, 1);
    cluster.fleet.kill("node1").unwrap();
    cluster.fleet.start("node1").unwrap();
    let (surveyor, groups) = (cluster.surveyor(), cluster.fleet.cluster().groups);
    let all_wait = || {
        let survey = surveyor.survey();
        let awaits_node2 = |group| survey.replica(1, group).is_some_and(|it| it.waiting_for == [2]);
        (0..groups).all(|group| awaits_node2(group) && survey.leader(group).is_none())
    };
    eventually("every group waits for node2", all_wait);
    cluster.run("release").fails(1, "shared only with node2 are lost");
    assert!(all_wait());

    assert_eq!(cluster.release().len() as u32, groups);
    assert_paid(&cluster, 1);
    cluster.run("replace node2 --timeout-s 120").succeeds();
    pay_all(&cluster, 2);
    assert_paid(&cluster, 2);
}

/// The first machine could start its own copy, proved, and outvote the release together with node2.
#[test]
fn a_folder_that_has_moved_is_not_released_until_its_old_machine_is_ruled_out() {
    let mut cluster = whole_cluster();
    cluster.fleet.kill("node2").unwrap();
    pay_all(&cluster, 1);
    cluster.fleet.kill_process("node1").unwrap();
    // As on another machine, the next process cannot take that mark over.
    let mark = std::fs::File::open(cluster.fleet.cluster().mark_path(1)).unwrap();
    mark.lock().unwrap();
    let (surveyor, groups) = (cluster.surveyor(), cluster.fleet.cluster().groups);
    let all_wait = || {
        let survey = surveyor.survey();
        let awaits_node2 = |group| survey.replica(1, group).is_some_and(|it| it.waiting_for == [2]);
        (0..groups).all(|group| awaits_node2(group) && survey.leader(group).is_none())
    };
    // A restart there does not hide the move.
    for _ in 0..2 {
        cluster.fleet.start("node1").unwrap();
        eventually("every group waits for node2", all_wait);
        cluster.run("release --accept-data-loss").fails(1, "node1 refuses: its data has moved");
        assert!(all_wait());
        cluster.fleet.kill_process("node1").unwrap();
    }
    // The runbook's way, once the first machine is off.
    std::fs::remove_file(cluster.fleet.data_dir("node1").unwrap().join("mark-machine")).unwrap();
    cluster.fleet.start("node1").unwrap();
    eventually("every group waits for node2", all_wait);
    cluster.release();
    assert_paid(&cluster, 1);
}

#[test]
fn with_most_replicas_gone_the_survivor_serves_only_once_they_are_written_off() {
    let mut cluster = whole_cluster();
    pay_all(&cluster, 1);
    cluster.fleet.kill("node1").unwrap();
    // Now every commit needs node0, so it holds them all.
    pay_all(&cluster, 2);
    cluster.fleet.kill("node2").unwrap();
    let (surveyor, groups) = (cluster.surveyor(), cluster.fleet.cluster().groups);
    eventually("every group misses both", || {
        let survey = surveyor.survey();
        (0..groups)
            .all(|group| survey.replica(0, group).is_some_and(|it| it.waiting_for.len() == 2))
    });
    cluster.run("release --accept-data-loss").fails(1, "no such group");
    cluster.run("release --write-off node2 --accept-data-loss").fails(1, "waits for node1");
    cluster.run("release --write-off node1,node2").fails(1, "had not reached node0 are lost");
    cluster.run("release --write-off node1,node2 --accept-data-loss").succeeds();

    // They come back as new, which also gives node0 its witnesses again.
    for (_, node) in ["node1", "node2"].map(|name| cluster.fleet.cluster().node(name).unwrap()) {
        std::fs::remove_dir_all(cluster.fleet.cluster().locate(&node.data_dir)).unwrap();
    }
    ["node1", "node2"].into_iter().for_each(|name| cluster.fleet.start(name).unwrap());
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    assert_paid(&cluster, 2);
}

#[test]
fn a_node_without_time_refuses_and_hands_over_its_shards() {
    let mut layout = LocalLayout { nodes: 3, ..small() };
    layout.shape.regions = 3;
    let cluster = Cluster::start_with(&layout);
    cluster.open(WALLETS, 100);
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    let fault = |fault| {
        for master in cluster.fleet.cluster().masters_in(0) {
            cluster.run(&format!("fault {} {fault}", master.name)).succeeds();
        }
    };
    fault("lose-reference 30ms");
    let surveyor = cluster.surveyor();
    eventually("node0 refuses and leads nothing", || {
        let survey = surveyor.survey();
        let retreated = survey.nodes[0].as_ref().is_ok_and(|it| !it.serving && it.groups_led == 0);
        retreated && survey.shortfall(Goal::Led).is_none()
    });
    block_on(cluster.client.now_on(0)).unwrap_err();
    pay_all(&cluster, 1);
    assert_paid(&cluster, 1);
    fault("heal");
    cluster.fleet.wait_for(Goal::Settled).unwrap();
}

/// The last agreement serves for 10 s, and these answers would give ±25 ms.
#[test]
fn masters_that_are_slow_to_reach_cause_no_refusal_while_the_last_agreement_serves() {
    let cluster = whole_cluster();
    let began = std::time::Instant::now();
    for master in cluster.fleet.cluster().masters_in(0) {
        cluster.run(&format!("fault {} slow 50ms", master.name)).succeeds();
    }
    let (slowed, surveyor) = (began.elapsed(), cluster.surveyor());
    while began.elapsed() < slowed + Duration::from_secs(3) {
        let survey = surveyor.survey();
        let refuses = survey.nodes.iter().flatten().any(|it| !it.serving);
        assert!(!refuses || began.elapsed() > Duration::from_secs(7), "a node refuses");
        std::thread::sleep(Duration::from_millis(50));
    }
    cluster.run("clock --json").fails(1, "");
}

#[test]
fn nodes_that_restart_after_the_sources_have_stepped_back_tell_no_earlier_time() {
    restart_all_after("step -5s");
}

/// That is beyond the assumptions. Only the time that each node has saved shows it.
#[test]
fn nodes_that_restart_while_all_masters_lie_alike_tell_no_earlier_time() {
    restart_all_after("lie -5s");
}

/// No log knows of the last `Now`, and no node is left to tell the others. Every master gets the fault.
fn restart_all_after(fault: &str) {
    let mut cluster = Cluster::start();
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    let said = block_on(cluster.client.now_on(0)).unwrap().earliest;
    let nodes = ["node0", "node1", "node2"];
    let saved = |node| {
        let (_, node) = cluster.fleet.cluster().node(node).unwrap();
        let path = cluster.fleet.cluster().locate(&node.data_dir).join("proved-past");
        let bytes = std::fs::read(path).unwrap_or_default();
        bytes.first_chunk().map_or(0, |&time| i64::from_le_bytes(time))
    };
    eventually("the time is saved", || nodes.iter().all(|node| saved(node) > said.as_nanos()));
    nodes.iter().for_each(|node| cluster.fleet.kill(node).unwrap());
    for master in cluster.fleet.cluster().masters_in(0) {
        cluster.run(&format!("fault {} {fault}", master.name)).succeeds();
    }
    nodes.iter().for_each(|node| cluster.fleet.start(node).unwrap());
    eventually("node0 tells the time again", || {
        let now = block_on(cluster.client.now_on(0));
        now.inspect(|now| assert!(now.earliest > said, "{now:?} came after {said}")).is_ok()
    });
}

#[test]
fn a_region_cut_off_under_load_is_done_without_and_gets_its_leaders_back() {
    let mut layout = LocalLayout { nodes: 6, lanes: 1, ..small() };
    layout.shape.regions = 3;
    layout.shape.settings.simulated_wan_round_trip_ms = 20;
    let cluster = Cluster::start_with(&layout);
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    let traffic = cluster.load_at(10, 8);
    let (inside, outside) = ([0, 3], [1, 2, 4, 5]);
    cluster.fleet.cut(&inside, &outside, true).unwrap();
    let surveyor = cluster.surveyor();
    eventually("every group is led from outside", || {
        let survey = surveyor.survey();
        let led = |group| survey.leader(group).is_some_and(|(node, _)| outside.contains(&node));
        (0..survey.cluster.groups).all(led)
    });
    block_on(cluster.client.audit(ReadAt::Strong)).unwrap();
    cluster.fleet.cut(&inside, &[], true).unwrap();
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    assert_sound(traffic);
}

/// The checks that the other tests rest on can fail.
#[test]
fn rewinding_every_disk_is_beyond_the_promises_and_is_noticed() {
    let mut cluster = Cluster::start();
    let traffic = cluster.load(30);
    let (data, old) = (cluster.folder().join("data"), cluster.folder().join("old"));
    cluster.fleet.kill_all().unwrap();
    disk::copy(&data, &old).unwrap();
    cluster.fleet.up().unwrap();
    let surveyor = cluster.surveyor();
    eventually("more is confirmed", || surveyor.survey().total("confirmed") > 100);
    cluster.fleet.kill_all().unwrap();
    // Its closing reads wait for the nodes, however long those take to come back.
    assert!(!traffic.remaining().is_zero(), "the load ended too soon to notice the rewind");
    disk::copy(&old, &data).unwrap();
    cluster.fleet.up().unwrap();
    let findings = traffic.finish().unwrap();
    assert!(findings.measured.violations > 0 && !findings.check_passed, "{findings}");
    findings.verdict().unwrap_err();
}

#[test]
fn a_short_run_of_chaos_breaks_no_promise() {
    let line = "chaos --seconds 25 --seed 1 --shards 12 --lanes 2 --rate 100 --contended --json";
    let report = meridian(line).json();
    assert!(!report["faults"].as_object().unwrap().is_empty());
    assert_eq!(report["violations"], 0);
}
