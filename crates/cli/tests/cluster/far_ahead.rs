//! The runbook's way out for a ledger that has used a time far ahead.

use meridian_fleet::{Goal, block_on};

use crate::harness::{Cluster, assert_sound, eventually};

fn give_masters(cluster: &Cluster, fault: &str) {
    for master in cluster.fleet.cluster().masters_in(0) {
        cluster.run(&format!("fault {} {fault}", master.name)).succeeds();
    }
}

#[test]
fn the_offset_that_status_names_lets_payments_resume_above_all_that_was_said() {
    let mut cluster = Cluster::start();
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    let now = |cluster: &Cluster| block_on(cluster.client.now_on(0)).ok().map(|it| it.earliest);
    let mut said = None;
    eventually("it tells the time", || {
        said = now(&cluster);
        said.is_some()
    });
    let far = said.map(|it| it + meridian_time::Span::from_secs(86_400));
    give_masters(&cluster, "lie 31536000s");
    eventually("every node names the leap", || {
        let status = String::from_utf8(cluster.run("status --json").0.stdout).unwrap();
        status.matches("hours ahead").count() >= 3
    });
    for node in ["node0", "node1", "node2"] {
        cluster.fleet.stop(node).unwrap();
        cluster.fleet.start(node).unwrap();
    }
    eventually("it tells a time far ahead", || {
        said = now(&cluster);
        said > far
    });
    give_masters(&cluster, "heal");

    let mut offsets: Vec<u32> = vec![];
    eventually("every node names an offset", || {
        let status = String::from_utf8(cluster.run("status --json").0.stdout).unwrap();
        let named = status.split("`time_offset_s = ").skip(1);
        offsets = named.map(|it| it.split('`').next().unwrap().parse().unwrap()).collect();
        offsets.len() >= 3
    });
    assert_eq!(now(&cluster), None);
    let mut file = cluster.fleet.cluster().clone();
    file.settings.time_offset_s = offsets.into_iter().max().unwrap();
    file.save().unwrap();
    cluster.fleet.reload().unwrap();
    eventually("it tells the time again", || {
        now(&cluster).inspect(|&now| assert!(Some(now) > said)).is_some()
    });
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    assert_sound(cluster.load(4));
}
