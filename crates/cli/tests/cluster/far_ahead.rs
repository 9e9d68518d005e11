//! The runbook's way out for a ledger that has used a time far ahead.

use meridian_fleet::{Goal, block_on};
use meridian_time::{Span, Timestamp};

use crate::harness::{Cluster, assert_sound, eventually, small};
use crate::masters::{ALL, edit, power_off, tells_a_time_above};

/// The floors that `status` names, once every node does.
pub fn named_floor(cluster: &Cluster) -> u32 {
    let mut floors: Vec<u32> = vec![];
    eventually("every node names a floor", || {
        let status = String::from_utf8(cluster.run("status --json").0.stdout).unwrap();
        let named = status.split("`time_floor_s = ").skip(1);
        floors = named.map(|it| it.split('`').next().unwrap().parse().unwrap()).collect();
        floors.len() >= 3
    });
    floors.into_iter().max().unwrap()
}

pub fn seconds_from_now(seconds: u32) -> u32 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32 + seconds
}

/// The time was a year ahead of the sources, and then all masters have lost their disks.
#[test]
fn the_floor_that_status_names_lets_payments_resume_above_all_that_was_said() {
    let mut layout = small();
    layout.shape.settings.time_floor_s = seconds_from_now(31_536_000);
    let mut cluster = Cluster::start_with(&layout);
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    let far = Timestamp::ZERO + Span::from_secs(seconds_from_now(86_400).into());
    let said = tells_a_time_above(&cluster, 0, far);
    for master in ALL {
        power_off(&mut cluster, master);
        let file = cluster.fleet.cluster();
        std::fs::remove_file(file.ceiling_path(master)).unwrap();
        std::fs::remove_file(file.epoch_path(master)).unwrap();
    }
    edit(&mut cluster, |file| file.settings.time_floor_s = 0);
    ALL.iter().for_each(|it| cluster.fleet.start(it).unwrap());

    let floor = named_floor(&cluster);
    block_on(cluster.client.now_on(0)).unwrap_err();
    edit(&mut cluster, |file| file.settings.time_floor_s = floor);
    tells_a_time_above(&cluster, 0, said);
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    assert_sound(cluster.load(4));
}
