//! The masters' own disks and reboots, and changes of the masters.

use std::thread::sleep;
use std::time::Duration;

use meridian_cluster::{ClusterFile, LOOPBACK, Master};
use meridian_fleet::{Goal, Ports, block_on};
use meridian_time::{Span, Timestamp};
use meridian_timekeeper::cluster::{ask_masters, inject};
use meridian_timekeeper::{Fault, Stage};

use crate::harness::{Cluster, eventually, small};
use crate::references::{assert_nothing_missed, log};
use crate::sources::following_real_servers;

pub const ALL: [&str; 5] = ["master0", "master1", "master2", "master3", "master4"];

/// Kills it, and gives its simulated host a new generation, in which its counter means nothing.
pub fn power_off(cluster: &mut Cluster, master: &str) {
    cluster.fleet.kill(master).unwrap();
    let path = cluster.folder().join(format!("{master}.generation"));
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap_or_default() + "\n").unwrap();
}

/// A folder in the place of its file stands for a disk that takes no write. Returns that.
pub fn block_disk(cluster: &Cluster, master: &str) -> std::path::PathBuf {
    let path = cluster.fleet.cluster().ceiling_path(master);
    eventually("a folder is in the file's place", || {
        let _ = std::fs::remove_file(&path);
        std::fs::create_dir(&path).is_ok()
    });
    path
}

pub fn await_serving(cluster: &Cluster, masters: &[&str]) {
    eventually(&format!("{masters:?} serve"), || {
        let answers = ask_masters(cluster.fleet.cluster()).unwrap();
        masters.iter().all(|it| answers.get(it).is_some_and(|it| it.stage == Stage::Serving))
    });
}

/// From now on they are off by so much.
pub fn step_sources(cluster: &Cluster, by: Span) {
    let file = cluster.fleet.cluster();
    file.masters.iter().for_each(|it| inject(file, &it.name, Fault::Step(by)).unwrap());
}

/// The first time that the node tells, which must not be below `said`.
#[track_caller]
pub fn tells_a_time_above(cluster: &Cluster, node: u16, said: Timestamp) -> Timestamp {
    let mut told = None;
    eventually("the node tells the time", || {
        told = block_on(cluster.client.now_on(node)).ok();
        told.is_some()
    });
    assert!(told.unwrap().latest > said, "{told:?} came after {said}");
    told.unwrap().earliest
}

pub fn edit(cluster: &mut Cluster, change: impl FnOnce(&mut ClusterFile)) {
    let mut file = cluster.fleet.cluster().clone();
    change(&mut file);
    file.save().unwrap();
    cluster.fleet.reload().unwrap();
}

/// Every host comes back in a new boot, and the sources are now a day behind.
#[test]
fn after_a_power_cut_time_resumes_by_itself_above_all_that_was_said() {
    let Some((mut cluster, servers)) = following_real_servers() else { return };
    cluster.open(2, 100);
    let paid = cluster.pay(1, &[(1, -1), (2, 1)]).timestamp;
    cluster.fleet.kill_all().unwrap();
    ALL.iter().for_each(|it| power_off(&mut cluster, it));
    servers.step_all(-86_400_000);
    cluster.fleet.up().unwrap();
    assert!(cluster.pay(2, &[(1, -1), (2, 1)]).timestamp > paid);
    assert!(cluster.run("status").succeeds().contains("ahead of the time sources"));
}

#[test]
fn masters_without_a_source_keep_time_among_themselves_and_across_a_power_cut() {
    let mut cluster = Cluster::create(&small());
    edit(&mut cluster, |file| file.references.clear());
    cluster.fleet.up().unwrap();
    let traffic = cluster.load(6);
    cluster.run("fault master0 drift 200ppm").succeeds();
    cluster.run("fault master1 jump -3s").succeeds();
    cluster.fleet.kill("master2").unwrap();
    assert_nothing_missed(traffic);
    let said = tells_a_time_above(&cluster, 0, Timestamp::ZERO);
    cluster.fleet.kill_all().unwrap();
    ALL.iter().for_each(|it| power_off(&mut cluster, it));
    cluster.fleet.up().unwrap();
    tells_a_time_above(&cluster, 1, said);
}

#[test]
fn a_master_reboots_without_its_file_beside_a_dead_one_and_no_payment_waits() {
    let mut cluster = Cluster::start();
    await_serving(&cluster, &ALL);
    let traffic = cluster.load(20);
    cluster.fleet.kill("master0").unwrap();
    power_off(&mut cluster, "master1");
    std::fs::remove_file(cluster.fleet.cluster().ceiling_path("master1")).unwrap();
    cluster.fleet.start("master1").unwrap();
    await_serving(&cluster, &["master1"]);
    assert_nothing_missed(traffic);
}

/// Among three, the two that are left are only just a quorum.
#[test]
fn a_master_that_reboots_beside_a_dead_one_serves_again_by_itself() {
    let mut layout = small();
    (layout.masters, layout.shape.settings.liars) = (3, 1);
    let mut cluster = Cluster::start_with(&layout);
    await_serving(&cluster, &ALL[..3]);
    let said = tells_a_time_above(&cluster, 0, Timestamp::ZERO);
    ["master0", "reference0", "reference1"].iter().for_each(|it| cluster.fleet.kill(it).unwrap());
    power_off(&mut cluster, "master1");
    ["master1", "reference1"].iter().for_each(|it| cluster.fleet.start(it).unwrap());
    await_serving(&cluster, &["master1", "master2"]);
    tells_a_time_above(&cluster, 1, said);
}

#[test]
fn only_a_master_that_runs_is_settled() {
    let mut cluster = Cluster::start();
    cluster.run("master --name master0 --settle").succeeds();
    eventually("it says so", || log(&cluster, "master0").contains("settled"));
    cluster.run("master --name master0 --settle --release").fails(2, "cannot be used with");
    cluster.fleet.kill("master0").unwrap();
    cluster.run("master --name master0 --settle").fails(1, "was not settled");
}

/// One of the three that answer may have an old disk.
#[test]
fn too_few_masters_wait_after_a_power_cut_and_say_so_until_they_are_released() {
    let mut cluster = Cluster::start();
    await_serving(&cluster, &ALL);
    let said = tells_a_time_above(&cluster, 0, Timestamp::ZERO);
    ALL.iter().for_each(|it| power_off(&mut cluster, it));
    cluster.run("master --name master0 --release").fails(1, "does not run");
    ALL[..3].iter().for_each(|it| cluster.fleet.start(it).unwrap());
    sleep(Duration::from_secs(20));
    cluster.run("status").fails(1, "Only 0 masters of region 0 serve");
    for master in &ALL[..3] {
        cluster.run(&format!("master --name {master} --release")).succeeds();
    }
    let said = tells_a_time_above(&cluster, 0, said);

    ALL.iter().for_each(|it| power_off(&mut cluster, it));
    cluster.run("reference --name reference0 --create").succeeds();
    ALL[..3].iter().for_each(|it| cluster.fleet.start(it).unwrap());
    await_serving(&cluster, &ALL[..3]);
    tells_a_time_above(&cluster, 0, said);
    eventually("the leave is used up", || {
        !cluster.folder().join("reference0.state.create").exists()
    });
}

/// Its original may have begun time since the snapshot.
#[test]
fn a_restored_master_gives_up_the_leave_to_begin_time() {
    let mut cluster = Cluster::create(&small());
    cluster.run("reference --name reference0 --create").succeeds();
    cluster.fleet.start("master0").unwrap();
    eventually("it takes the fault", || {
        cluster.run("fault master0 new-generation").0.status.success()
    });
    eventually("it has exited", || cluster.fleet.process("master0").is_none());
    assert!(!cluster.folder().join("reference0.state.create").exists());
}

/// Each fault is one master's, and lasts until the power cut or comes just after it.
#[test]
fn no_lie_jump_or_flipped_bit_has_the_time_restart_a_year_ahead() {
    let mut cluster = Cluster::start();
    await_serving(&cluster, &ALL);
    let said = tells_a_time_above(&cluster, 0, Timestamp::ZERO);
    cluster.run("fault master0 lie 31536000s").succeeds();
    cluster.run("fault master1 jump 31536000s").succeeds();
    sleep(Duration::from_secs(4));
    ALL.iter().for_each(|it| power_off(&mut cluster, it));
    let path = cluster.fleet.cluster().ceiling_path("master2");
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[10] ^= 0x20;
    std::fs::write(path, bytes).unwrap();
    ALL.iter().for_each(|it| cluster.fleet.start(it).unwrap());
    eventually("it takes the fault", || {
        cluster.run("fault master3 jump 31536000s").0.status.success()
    });
    await_serving(&cluster, &ALL);
    let told = tells_a_time_above(&cluster, 0, said);
    assert!(told < meridian_timekeeper::system_time() + Span::from_secs(30), "{told}");
}

#[test]
fn a_master_that_cannot_write_its_disk_stops_no_payment() {
    let mut cluster = Cluster::start();
    await_serving(&cluster, &ALL);
    let traffic = cluster.load(15);
    let path = block_disk(&cluster, "master0");
    eventually("it says so", || log(&cluster, "master0").contains("cannot write"));
    assert_nothing_missed(traffic);
    let said = tells_a_time_above(&cluster, 0, Timestamp::ZERO);
    ALL.iter().for_each(|it| power_off(&mut cluster, it));
    ALL.iter().for_each(|it| cluster.fleet.start(it).unwrap());
    await_serving(&cluster, &ALL[1..]);
    tells_a_time_above(&cluster, 1, said);
    std::fs::remove_dir(path).unwrap();
    await_serving(&cluster, &ALL);
}

#[test]
fn masters_are_replaced_one_at_a_time_under_load_and_a_larger_change_is_ignored() {
    let mut layout = small();
    (layout.masters, layout.shape.settings.liars) = (3, 1);
    let mut cluster = Cluster::start_with(&layout);
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    let (traffic, ports) = (cluster.load(35), Ports::reserve(4).unwrap());
    let [first, second] = [0, 1].map(|it| {
        let name = format!("new{it}");
        Master { machine: name.clone(), ..Master::on(&name, 0, LOOPBACK, ports.base + 2 * it) }
    });
    edit(&mut cluster, |file| file.masters.extend([first, second.clone()]));
    for name in ["node0", "master0"] {
        eventually("it refuses", || log(&cluster, name).contains("one at a time"));
    }
    edit(&mut cluster, |file| _ = file.masters.pop());
    for (new, old) in [("new0", "master0"), ("new1", "master1")] {
        if new == second.name {
            edit(&mut cluster, |file| file.masters.push(second.clone()));
        }
        cluster.fleet.start(new).unwrap();
        await_serving(&cluster, &[new]);
        sleep(Duration::from_secs(2));
        edit(&mut cluster, |file| file.masters.retain(|it| it.name != old));
        sleep(Duration::from_secs(2));
        cluster.fleet.kill(old).unwrap();
    }
    assert_nothing_missed(traffic);
    cluster.run("status").succeeds();
}

#[test]
fn the_operator_is_told_of_masters_on_retired_machines_and_status_fails_once_they_are_off() {
    let mut cluster = Cluster::create(&small());
    edit(&mut cluster, |file| file.masters[0].machine = "node0".into());
    cluster.fleet.up().unwrap();
    let said = cluster.run("replace node0").succeeds();
    assert!(said.contains("Keep these machines on") && said.contains("master0 on node0"), "{said}");
    cluster.fleet.reload().unwrap();
    assert!(cluster.run("status").succeeds().contains("master0 on node0"));
    ALL[..3].iter().for_each(|it| cluster.fleet.kill(it).unwrap());
    sleep(Duration::from_secs(1));
    cluster.run("status").fails(1, "masters of region 0 serve, and its nodes need 3");
}
