//! Upgrades. Those from an earlier release need its program, which `.ci/upgrade` builds.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use meridian_client::{Client, Options};
use meridian_cluster::{Change, ClusterFile, FILE_NAME, LOOPBACK};
use meridian_fleet::{Fleet, Goal, Lifetime, Load, Ports, Traffic, Workload, block_on, spawn};
use meridian_model::{Outcome, RELEASE, Transfer, Verdict};
use meridian_time::Span;

use crate::harness::{BINARY, Cluster, Ran, eventually, meridian, transfer};
use crate::masters::tells_a_time_above;
use crate::migration::assert_digests_agree;

const PAUSE_MAX: Duration = Duration::from_secs(30);
/// Beyond the load's wallets.
const PAYER: u64 = 9_000_001;
const PAYEE: u64 = 9_000_002;

/// A cluster whose processes start through a link, as if from one place where releases are installed.
struct Hosts {
    cluster: Cluster,
    old: PathBuf,
    /// The cluster file as that release wrote it.
    old_file: PathBuf,
    installed: PathBuf,
    _ports: Ports,
}

impl Hosts {
    fn of_the_previous_release(flags: &str) -> Self {
        let old = PathBuf::from(std::env::var_os("MERIDIAN_PREVIOUS").unwrap());
        let (folder, ports) = (tempfile::tempdir().unwrap(), Ports::reserve(64).unwrap());
        let (dir, installed) = (folder.path().join("cluster"), folder.path().join("meridian"));
        let up = format!("up {flags} --lanes 2 --shards 12 --detach --base-port {}", ports.base);
        for line in [&up, "down"] {
            let mut command = Command::new(&old);
            Ran(command.args(line.split(' ')).arg("--dir").arg(&dir).output().unwrap()).succeeds();
        }
        std::os::unix::fs::symlink(&old, &installed).unwrap();
        let file = ClusterFile::load(dir.join(FILE_NAME)).unwrap();
        let client = Client::new(&file, Options::default()).unwrap();
        let mut fleet = Fleet::of(&installed, file, Lifetime::Tied);
        fleet.up().and_then(|_| fleet.wait_for(Goal::Whole)).unwrap();
        let cluster = Cluster { fleet, client, folder };
        cluster.run(&format!("open {PAYER}-{PAYEE} --currency EUR --balance 1000000")).succeeds();
        let old_file = dir.join("old.toml");
        std::fs::copy(dir.join(FILE_NAME), &old_file).unwrap();
        Self { cluster, old, old_file, installed, _ports: ports }
    }

    fn install(&self, binary: &Path) {
        let draft = self.installed.with_extension("new");
        std::os::unix::fs::symlink(binary, &draft).unwrap();
        std::fs::rename(draft, &self.installed).unwrap();
    }

    /// Runs a command of this release, whichever is installed.
    fn run_new(&self, line: &str) -> Ran {
        meridian(&format!("{line} --cluster {}", self.cluster.fleet.cluster().path.display()))
    }

    fn pay(&self, ids: RangeInclusive<u128>) -> Vec<Outcome> {
        ids.map(|id| insist(&self.cluster.client, id)).collect()
    }

    fn upgrade_without(&mut self, absent: Option<&str>) {
        self.cluster.fleet.stop_all().unwrap();
        let mut names = self.cluster.fleet.names();
        names.retain(|it| Some(&**it) != absent);
        for name in names.iter().filter(|it| !it.starts_with("reference")) {
            self.run_new(&format!("migrate --name {name}")).succeeds();
        }
        self.install(BINARY.as_ref());
        self.cluster.fleet.reload().unwrap();
        names.iter().for_each(|name| self.cluster.fleet.start(name).unwrap());
    }

    /// Its host first starts the old release, with the old cluster file.
    fn bring_back(&mut self, name: &str) {
        let mut start = Command::new(&self.old);
        start.args(["node", "--name", name, "--cluster"]).arg(&self.old_file).stderr(Stdio::null());
        let mut old = spawn(start, Lifetime::Tied).unwrap();
        eventually("it is named", || self.run_new("status").said().contains("meridian migrate"));
        let log = || std::fs::read_to_string(self.cluster.fleet.log_path("node0")).unwrap();
        eventually("it is refused", || log().contains("another format"));
        old.kill().and_then(|()| old.wait()).unwrap();

        self.run_new(&format!("migrate --name {name}")).succeeds();
        self.cluster.fleet.start(name).unwrap();
        self.cluster.fleet.wait_for(Goal::Whole).unwrap();
    }
}

/// Every third is declined.
fn payment(id: u128) -> Transfer {
    let amount = if id.is_multiple_of(3) { 1 << 40 } else { 1 };
    transfer(id, &[(PAYER, -amount), (PAYEE, amount)])
}

fn insist(client: &Client, id: u128) -> Outcome {
    let mut outcome = None;
    eventually("it has an outcome", || {
        outcome = block_on(client.transfer(payment(id))).ok();
        outcome.is_some()
    });
    outcome.unwrap()
}

fn assert_kept(cluster: &Cluster, outcomes: &[Outcome]) {
    for (id, first) in (1..).zip(outcomes) {
        assert_eq!(insist(&cluster.client, id), *first);
    }
    let paid = outcomes.iter().filter(|it| it.verdict == Verdict::Confirmed).count() as i64;
    assert_eq!(cluster.balances(&[PAYER, PAYEE]), [1_000_000 - paid, 1_000_000 + paid]);
    assert_digests_agree(&cluster.fleet);
}

/// The load is sent by the previous release's client throughout.
#[test]
#[ignore = "it needs the previous release: run .ci/upgrade"]
fn a_cluster_is_upgraded_under_load_and_every_resend_gets_its_first_outcome() {
    let mut hosts = Hosts::of_the_previous_release("--nodes 3");
    let load =
        Load { workload: Workload::Peak, wallets: 10_000, rate: 2_000, seconds: 25, seed: 1 };
    let traffic = Traffic::start(&hosts.cluster.fleet, load).unwrap();
    let client = Client::new(hosts.cluster.fleet.cluster(), Options::default()).unwrap();
    let is_over = std::sync::Arc::new(AtomicBool::new(false));
    let payer = std::thread::spawn({
        let is_over = is_over.clone();
        let pay = move |id| (insist(&client, id), Instant::now());
        move || Vec::from_iter((1..).take_while(|_| !is_over.load(Relaxed)).map(pay))
    });

    assert!(hosts.run_new("upgrade status").succeeds().contains("meridian upgrade check"));
    hosts.run_new("upgrade check").succeeds();
    // An operator who takes one node at a time is stopped, and can go on as before.
    hosts.cluster.fleet.stop("node0").unwrap();
    hosts.run_new("node --name node0").fails(1, "meridian migrate");
    hosts.run_new("migrate --name node0").fails(1, "still runs on node1, node2");
    hosts.cluster.fleet.start("node0").unwrap();
    hosts.cluster.fleet.wait_for(Goal::Whole).unwrap();

    hosts.upgrade_without(None);
    let findings = traffic.finish().unwrap();
    is_over.store(true, Relaxed);
    findings.verdict().unwrap();

    let (outcomes, times): (Vec<_>, Vec<_>) = payer.join().unwrap().into_iter().unzip();
    let pause = times.windows(2).map(|it| it[1] - it[0]).max().unwrap();
    assert!(pause < PAUSE_MAX, "{pause:?}");
    assert_kept(&hosts.cluster, &outcomes);
    assert!(hosts.run_new("upgrade status").succeeds().contains("No upgrade is under way"));

    hosts.cluster.fleet.stop("node0").unwrap();
    let mut start = Command::new(&hosts.old);
    start.args(["node", "--name", "node0", "--cluster"]).arg(&hosts.old_file);
    Ran(start.output().unwrap()).fails(1, "Install the release that wrote the folder");
}

#[test]
#[ignore = "it needs the previous release: run .ci/upgrade"]
fn the_check_says_that_the_restart_would_wait_for_a_dead_voter() {
    let mut hosts = Hosts::of_the_previous_release("--nodes 3");
    let mut outcomes = hosts.pay(1..=30);
    hosts.cluster.fleet.kill("node2").unwrap();
    outcomes.extend(hosts.pay(31..=60));
    hosts.run_new("upgrade check").fails(1, "node2 does not answer, and the restart would wait");
    hosts.upgrade_without(Some("node2"));
    hosts.run_new(&format!("balance {PAYER} --timeout 8s")).fails(1, "");
    hosts.bring_back("node2");
    assert_kept(&hosts.cluster, &outcomes);
}

#[test]
#[ignore = "it needs the previous release: run .ci/upgrade"]
fn a_node_that_was_down_migrates_later_to_the_same_digests() {
    let mut hosts = Hosts::of_the_previous_release("--nodes 5 --heal-after-s 3");
    let mut outcomes = hosts.pay(1..=30);
    hosts.cluster.fleet.kill("node2").unwrap();
    outcomes.extend(hosts.pay(31..=60));
    eventually("others stand in", || hosts.run_new("upgrade check").0.status.success());
    assert!(hosts.run_new("upgrade check").succeeds().contains("can do without it"));
    hosts.upgrade_without(Some("node2"));
    outcomes.extend(hosts.pay(61..=90));
    hosts.bring_back("node2");
    assert_kept(&hosts.cluster, &outcomes);
}

/// Has the references of 0.4.0 make a cold start above a ceiling that is so much higher.
fn move_references_ahead(file: &ClusterFile, nanos: i64) {
    for reference in &file.references {
        let path = file.locate(reference.state_file.as_ref().unwrap());
        let text = std::fs::read_to_string(&path).unwrap();
        let saved: serde_json::Value = serde_json::from_str(&text).unwrap();
        let ceiling = saved["state"]["ceiling"].as_i64().unwrap();
        let text = text.replace(
            &format!("\"ceiling\":{ceiling}"),
            &format!("\"ceiling\":{}", ceiling + nanos),
        );
        let state = text.split_once("\"state\":").unwrap().1.strip_suffix('}').unwrap();
        let hash =
            meridian_cluster::hash_of(format!("[{},{state}]", saved["oscillator"]).as_bytes());
        let checksum = u64::from_be_bytes(*hash.first_chunk().unwrap());
        let text = text.replace(&saved["checksum"].to_string(), &checksum.to_string());
        std::fs::write(path, text.replace(saved["boot"].as_str().unwrap(), "an earlier one"))
            .unwrap();
    }
}

/// The last thing that the old release tells is in no log.
#[test]
#[ignore = "it needs the previous release: run .ci/upgrade"]
fn time_never_goes_back_across_the_upgrade_and_keeps_an_offset_only_if_it_was_ahead() {
    const DAY_S: u32 = 86_400;
    let day = Span::from_secs(DAY_S.into());
    let old =
        Command::new(std::env::var_os("MERIDIAN_PREVIOUS").unwrap()).arg("--version").output();
    let causes = match Ran(old.unwrap()).succeeds().contains("0.4.0") {
        true => &["nothing", "the references", "an offset"][..],
        false => &["nothing", "a floor"],
    };
    for &ahead_by in causes {
        let mut hosts = Hosts::of_the_previous_release("--nodes 3");
        hosts.cluster.fleet.stop_all().unwrap();
        let mut file = hosts.cluster.fleet.cluster().clone();
        match ahead_by {
            "the references" => move_references_ahead(&file, day.as_nanos()),
            "an offset" => file.settings.time_offset_s = DAY_S,
            "a floor" => {
                let floor = meridian_timekeeper::system_time() + day;
                file.settings.time_floor_s = (floor.as_nanos() / 1_000_000_000) as u32;
            }
            _ => {}
        }
        file.save().unwrap();
        hosts.cluster.fleet.up().unwrap();
        let outcomes = hosts.pay(1..=2);
        let said = tells_a_time_above(&hosts.cluster, 0, outcomes[1].timestamp);
        let is_ahead = said > meridian_timekeeper::system_time() + Span::from_secs(80_000);
        assert_eq!(is_ahead, ahead_by != "nothing");

        hosts.upgrade_without(None);
        tells_a_time_above(&hosts.cluster, 1, said);
        assert!(hosts.pay(4..=4)[0].timestamp > said, "{ahead_by}");
        let status = hosts.run_new("status --wait serving").succeeds();
        assert_eq!(status.contains("ahead of the time sources"), is_ahead, "{status}");
    }
}

/// Its successor is never started, so it stays a voter.
#[test]
fn a_retired_node_counts_in_an_upgrade_while_it_has_replicas() {
    let cluster = Cluster::start();
    let add = vec![cluster.fleet.cluster().next_node(0, LOOPBACK)];
    let change = Change { add, retire: vec!["node0".into()], ..Change::default() };
    cluster.fleet.cluster().commit(&change).unwrap();
    eventually("its release is listed", || {
        let first = &cluster.run("upgrade status --json").json()["nodes"][0];
        first["name"] == "node0" && first["release"] == RELEASE
    });
}
