//! Data that a release stored opens whole. `tests/released/record` makes the fixtures.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs::read_to_string;
use std::path::{Path, PathBuf};
use std::process::Command;

use meridian_cluster::{ClusterFile, FILE_NAME, Restores};
use meridian_fleet::{Fleet, Goal, Lifetime, Ports};
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{BINARY, Ran, eventually, meridian, nanos};

pub const UNFINISHED: &str = "26-under-0.4.0";

/// A local cluster that was killed under load, moved to free ports.
pub struct Released {
    pub fleet: Fleet,
    folder: TempDir,
    _ports: Ports,
}

impl Released {
    pub fn unpack(format: impl Display) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let archive =
            format!("{}/tests/released/format-{format}.tar.xz", env!("CARGO_MANIFEST_DIR"));
        let mut tar = Command::new("tar");
        Ran(tar.args(["xf", &archive]).current_dir(&folder).output().unwrap()).succeeds();

        // As text, so that the file stays as the release wrote it.
        let path = folder.path().join("cluster").join(FILE_NAME);
        let ports = Ports::reserve(64).unwrap();
        let mut free = ports.base..;
        let mut move_port = |line: &str| match line.split_once("127.0.0.1:") {
            Some((key, _)) => format!("{key}127.0.0.1:{}\"\n", free.next().unwrap()),
            None => format!("{line}\n"),
        };
        let text: String = read_to_string(&path).unwrap().lines().map(&mut move_port).collect();
        std::fs::write(&path, text).unwrap();
        let fleet = Fleet::of(BINARY.as_ref(), ClusterFile::load(path).unwrap(), Lifetime::Tied);
        Self { fleet, folder, _ports: ports }
    }

    pub fn dir(&self) -> &Path {
        self.fleet.cluster().folder()
    }

    pub fn run(&self, line: &str) -> Ran {
        let mut words = line.split_whitespace();
        Ran(self.fleet.command(words.next().unwrap()).args(words).output().unwrap())
    }

    pub fn ask(&self, line: &str) -> Value {
        let Ran(output) = self.run(&format!("{line} --timeout 120s --json"));
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{line}: {output:?}"))
    }

    pub fn migrate(&self) -> Ran {
        meridian(&format!("migrate --dir {}", self.dir().display()))
    }

    /// For a fixture that was recorded with `--archive`. Returns the store's folder.
    pub fn use_archive(&mut self) -> PathBuf {
        let [store, key] = ["store", "key"].map(|it| self.folder.path().join(it));
        self.fleet.node_flags = vec![
            format!("--archive={}", store.display()),
            format!("--archive-key-file={}", key.display()),
        ];
        store
    }

    /// Each cursor that the release's feed gave leads to the events that followed it.
    fn assert_feed_resumes(&self) {
        let then = Vec::from_iter(self.answer("feed.jsonl").lines().map(recorded));
        let until = nanos(&then.last().unwrap()["ts"]);
        let events = Vec::from_iter(then.into_iter().filter(|it| it["kind"] != "complete"));
        for at in [0, events.len() / 2, events.len() - 2] {
            let cursor = events[at]["cursor"].as_str().unwrap();
            let line = format!("feed --after {cursor} --until {until} --timeout 120s --json");
            let mut rest = crate::feed::lines(self.run(&line));
            rest.retain(|it| it["kind"] != "complete");
            assert_includes(&rest.into(), &events[at + 1..].into());
        }
    }

    /// It has 60 left, and this ends it.
    fn assert_hold_is_open(&self) {
        let capture = |id, amount| {
            let line =
                format!("capture --id {id} --hold 1005:500 --keep 1005:-{amount} 1002:{amount}");
            self.ask(&line)["outcome"].clone()
        };
        assert_eq!([capture(502, 61), capture(503, 60)], ["declined", "confirmed"]);
    }

    /// Goes on as a new cluster, from the backup in this folder.
    fn restore_from(&mut self, place: &Path) {
        self.fleet.kill_all().unwrap();
        let (dir, ports) = (self.folder.path().join("restored"), Ports::reserve(64).unwrap());
        let flags = format!("--dir {} --shards 5 --base-port {}", dir.display(), ports.base);
        meridian(&format!("restore --from {} {flags}", place.display())).succeeds();
        let file = ClusterFile::load(dir.join(FILE_NAME)).unwrap();
        self.fleet = Fleet::of(BINARY.as_ref(), file, Lifetime::Tied).on_ports(ports);
    }

    fn answer(&self, name: &str) -> String {
        read_to_string(self.folder.path().join("answers").join(name)).unwrap()
    }

    fn assert_first_outcomes_and_balances(&self) {
        let (transfers, outcomes) = (self.answer("transfers"), self.answer("outcomes"));
        assert_eq!(outcomes.lines().count(), 12);
        for (transfer, outcome) in transfers.lines().zip(outcomes.lines()) {
            let retried = self.ask(&format!("transfer {transfer}"));
            assert_includes(&retried, &recorded(outcome));
        }
        for round in 1..=3 {
            let then = recorded(&self.answer(&format!("audit-{round}.json")));
            let now = self.ask(&format!("audit --balances --at {}", nanos(&then["ts"])));
            assert_eq!(balances(&then).len(), 507);
            assert_eq!(balances(&now), balances(&then));
        }
    }

    /// Starts the cluster, and asks all that the release was asked.
    pub fn assert_whole(&mut self) {
        self.fleet.reload().unwrap();
        self.fleet.up().unwrap();
        self.fleet.wait_for(Goal::Whole).unwrap();

        self.assert_first_outcomes_and_balances();
        let outcomes = self.answer("outcomes");
        for (name, command) in [("journal.json", "journal"), ("statement.json", "statement 1003")] {
            let then = recorded(&self.answer(name));
            assert_includes(&self.ask(&format!("{command} --until {}", nanos(&then["ts"]))), &then);
            let key = if command == "journal" { "commits" } else { "postings" };
            if let Some(cursor) = then[key][0]["cursor"].as_str() {
                let rest =
                    self.ask(&format!("{command} --until {} --after {cursor}", nanos(&then["ts"])));
                assert_includes(&rest[key], &then[key].as_array().unwrap()[1..].into());
            }
        }
        let events = crate::feed::lines(self.run("feed --until now --timeout 120s --json"));
        for outcome in outcomes.lines().map(recorded) {
            let is_its = |it: &&Value| it["id"] == outcome["id"] && it["ts"] == outcome["ts"];
            let due = usize::from(outcome["ts"].is_string());
            assert_eq!(events.iter().filter(is_its).count(), due, "{outcome}");
        }
        // The transfers that were under way at the kill have ended whole too.
        self.run("audit --journal --timeout 120s").succeeds();
        self.run("audit --transfers --timeout 120s").succeeds();
        assert_eq!(self.ask("transfer --id 99 1001:-10 1002:10")["outcome"], "confirmed");
        assert_eq!(self.ask("transfer --id 100 1001:-1 1002:1")["outcome"], "declined");
    }
}

fn balances(audit: &Value) -> BTreeMap<u64, (&Value, &Value)> {
    let rows = audit["balances"].as_array().unwrap().iter();
    rows.map(|row| (row["wallet"].as_u64().unwrap(), (&row["currency"], &row["balance"]))).collect()
}

/// Equal, but for fields that later releases have added.
fn assert_includes(now: &Value, then: &Value) {
    match (now, then) {
        (Value::Object(_), Value::Object(then)) => {
            then.iter().for_each(|(key, then)| assert_includes(&now[key], then));
        }
        (Value::Array(now), Value::Array(then)) => {
            assert_eq!(now.len(), then.len());
            now.iter().zip(then).for_each(|(now, then)| assert_includes(now, then));
        }
        _ => assert_eq!(now, then),
    }
}

#[test]
fn a_local_cluster_of_format_24_opens_whole_after_its_migration() {
    let mut released = Released::unpack(24);
    let migrate = format!("migrate --dir {}", released.dir().display());
    assert!(meridian(&migrate).succeeds().contains("had format 24"));
    assert!(!meridian(&migrate).succeeds().contains("had format"));
    released.assert_whole();
    meridian(&migrate).fails(1, "meridian down");

    // Old history is copied to an empty node, and outlasts a power cut beside the new.
    released.fleet.kill("node0").unwrap();
    std::fs::remove_dir_all(released.fleet.data_dir("node0").unwrap()).unwrap();
    released.assert_whole();
    released.fleet.kill_all().unwrap();
    released.assert_whole();
}

#[test]
fn folders_of_format_24_open_whole_after_each_host_has_migrated_its_own() {
    let mut released = Released::unpack(24);
    // The other step of the upgrade, which is the operator's.
    released.fleet.cluster().state_restores(Restores::Never).unwrap();
    released.run("node --name node0").fails(1, "meridian migrate");
    // As if an earlier migration had lost power in its first write.
    std::fs::write(released.fleet.data_dir("node3").unwrap().join("label"), "format: 2").unwrap();
    for name in ["node0", "node3", "node4"] {
        let report = released.run(&format!("migrate --name {name} --json")).json();
        assert_eq!(report["nodes"][0]["was"], 24);
    }
    released.assert_whole();
    released.run("migrate --name node0").fails(1, "in use");
}

#[test]
fn a_migrated_cluster_that_is_backed_up_and_restored_gives_the_release_s_answers() {
    let mut old = Released::unpack(24);
    old.migrate().succeeds();
    old.fleet.reload().and_then(|()| old.fleet.up()).unwrap();
    let place = old.folder.path().join("backup");
    old.run(&format!("backup --to {}", place.display())).succeeds();
    old.restore_from(&place);
    old.assert_whole();
}

#[test]
fn a_migrated_cluster_gives_the_release_s_answers_from_the_archive() {
    let mut released = Released::unpack(24);
    released.migrate().succeeds();
    let books =
        ["node0", "node3", "node4"].map(|it| released.fleet.data_dir(it).unwrap().join("books"));
    let files = books.iter().flat_map(|it| std::fs::read_dir(it).unwrap());
    let mut runs: Vec<_> = files.map(|it| it.unwrap().path()).collect();
    runs.retain(|it| it.extension().is_some_and(|ending| ending == "run"));
    let [store, key] = ["store", "key"].map(|it| released.folder.path().join(it));
    std::fs::write(&key, "5c".repeat(32)).unwrap();
    released.fleet.node_flags = vec![
        format!("--archive={}", store.display()),
        format!("--archive-key-file={}", key.display()),
        "--archive-after=1s".into(),
    ];
    released.fleet.reload().and_then(|()| released.fleet.up()).unwrap();
    released.fleet.wait_for(Goal::Whole).unwrap();
    eventually("the release's runs have left", || !runs.iter().any(|run| run.exists()));
    released.assert_whole();
    assert!(store.exists());
}

#[test]
fn every_released_format_goes_on_above_its_time_although_the_sources_are_a_day_behind_that() {
    for format in [24, 26, 27] {
        let mut released = Released::unpack(format);
        if format > 24 {
            released.use_archive();
        }
        released.run("master --name master0").fails(2, "meridian migrate");
        released.migrate().succeeds();
        let then = nanos(&recorded(&released.answer("audit-3.json"))["ts"]);
        let behind_ms =
            (meridian_timekeeper::system_time().as_nanos() - then) / 1_000_000 + 86_400_000;
        let Some(servers) = crate::chrony::Chronyds::start(released.dir(), 1, -behind_ms) else {
            return;
        };
        let mut file = ClusterFile::load(&released.fleet.cluster().path).unwrap();
        crate::sources::follow(&mut file, &servers);
        file.save().unwrap();
        released.assert_whole();
        assert!(nanos(&released.ask("now")["earliest"]) > then);
        assert!(
            released.run("status --wait serving").succeeds().contains("ahead of the time sources")
        );
    }
}

#[test]
fn a_cluster_of_format_27_opens_whole_with_its_archive_and_its_cursors_resume() {
    let mut released = Released::unpack(27);
    released.use_archive();
    released.run("node --name node0").fails(1, "meridian migrate");
    assert!(released.migrate().succeeds().contains("had format 27"));
    released.assert_whole();
    released.assert_feed_resumes();
    released.assert_hold_is_open();
}

#[test]
fn a_cluster_of_format_28_opens_whole_with_its_archive_and_its_cursors_resume() {
    let mut released = Released::unpack(28);
    released.use_archive();
    released.run("node --name node0").fails(1, "meridian migrate");
    assert!(released.migrate().succeeds().contains("had format 28"));
    released.assert_whole();
    released.assert_feed_resumes();
    released.assert_hold_is_open();
}

/// Release 0.3.0 founded it, and release 0.4.0 ran it in that one's format.
#[test]
fn a_cluster_that_was_left_in_format_26_opens_whole_and_takes_what_that_lacked() {
    let mut released = Released::unpack(UNFINISHED);
    assert!(released.migrate().succeeds().contains("had format 26"));
    released.assert_whole();
    released.assert_feed_resumes();
    released.assert_hold_is_open();
    released.run("token add shop --role payer --debits 1 --owners 2").succeeds();
    assert!(read_to_string(&released.fleet.cluster().path).unwrap().contains("#signed"));
}

#[test]
fn the_backups_of_earlier_releases_restore_their_answers() {
    for format in ["28", "27", UNFINISHED] {
        let mut released = Released::unpack(format);
        let place = released.folder.path().join("backup");
        meridian(&format!("backup verify --from {}", place.display())).succeeds();
        released.restore_from(&place);
        released.fleet.up().unwrap();
        released.assert_first_outcomes_and_balances();
        released.assert_hold_is_open();
    }
}

/// Its replicas were copied from one another, and so name the same objects.
#[test]
fn a_cluster_of_format_26_opens_whole_with_its_archive_and_each_replica_gets_its_own_objects() {
    let mut released = Released::unpack(26);
    let store = released.use_archive();
    let shared = crate::archive::objects(&store);
    assert!(!shared.is_empty());
    released.migrate().succeeds();
    released.assert_whole();
    released.fleet.kill_all().unwrap();
    shared.iter().for_each(|object| std::fs::remove_file(object).unwrap());
    released.assert_whole();
    for (id, outcome) in (1001..).zip(released.answer("rising").lines()) {
        let retried = released.ask(&format!("transfer --id {id} 1005:-1 1003:1"));
        assert_includes(&retried, &recorded(outcome));
    }
}

/// What an earlier release printed, with its timestamps as strings.
fn recorded(text: &str) -> Value {
    fn quote(value: &mut Value) {
        match value {
            Value::Number(it) if it.as_u64() >= Some(1 << 53) => *value = it.to_string().into(),
            Value::Array(all) => all.iter_mut().for_each(quote),
            Value::Object(all) => all.values_mut().for_each(quote),
            _ => {}
        }
    }
    let mut value = serde_json::from_str(text).unwrap();
    quote(&mut value);
    value
}
