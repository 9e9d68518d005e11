//! Data that a release stored opens whole. `tests/released/record` makes the fixtures.

use std::collections::BTreeMap;
use std::fs::read_to_string;
use std::path::Path;
use std::process::Command;

use meridian_cluster::{ClusterFile, FILE_NAME, Restores};
use meridian_fleet::{Fleet, Goal, Lifetime, Ports};
use serde_json::Value;
use tempfile::TempDir;

use crate::harness::{BINARY, Ran, eventually, meridian, nanos};

/// A local cluster that was killed under load, moved to free ports.
struct Released {
    fleet: Fleet,
    folder: TempDir,
    _ports: Ports,
}

impl Released {
    fn unpack(format: u32) -> Self {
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

    fn dir(&self) -> &Path {
        self.fleet.cluster().folder()
    }

    fn run(&self, line: &str) -> Ran {
        let mut words = line.split_whitespace();
        Ran(self.fleet.command(words.next().unwrap()).args(words).output().unwrap())
    }

    fn ask(&self, line: &str) -> Value {
        let Ran(output) = self.run(&format!("{line} --timeout 120s --json"));
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{line}: {output:?}"))
    }

    fn answer(&self, name: &str) -> String {
        read_to_string(self.folder.path().join("answers").join(name)).unwrap()
    }

    /// Starts the cluster, and asks all that the release was asked.
    fn assert_whole(&mut self) {
        self.fleet.reload().unwrap();
        self.fleet.up().unwrap();
        self.fleet.wait_for(Goal::Whole).unwrap();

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
    meridian(&format!("migrate --dir {}", old.dir().display())).succeeds();
    old.fleet.reload().and_then(|()| old.fleet.up()).unwrap();
    let [place, dir] = ["backup", "restored"].map(|it| old.folder.path().join(it));
    old.run(&format!("backup --to {}", place.display())).succeeds();
    old.fleet.kill_all().unwrap();
    let ports = Ports::reserve(64).unwrap();
    let flags = format!("--dir {} --shards 5 --base-port {}", dir.display(), ports.base);
    meridian(&format!("restore --from {} {flags}", place.display())).succeeds();
    let file = ClusterFile::load(dir.join(FILE_NAME)).unwrap();
    old.fleet = Fleet::of(BINARY.as_ref(), file, Lifetime::Tied).on_ports(ports);
    old.assert_whole();
}

#[test]
fn a_migrated_cluster_gives_the_release_s_answers_from_the_archive() {
    let mut released = Released::unpack(24);
    meridian(&format!("migrate --dir {}", released.dir().display())).succeeds();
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

/// Its replicas were copied from one another, and so name the same objects.
#[test]
fn a_cluster_of_format_26_opens_whole_with_its_archive_and_each_replica_gets_its_own_objects() {
    let mut released = Released::unpack(26);
    let [store, key] = ["store", "key"].map(|it| released.folder.path().join(it));
    released.fleet.node_flags = vec![
        format!("--archive={}", store.display()),
        format!("--archive-key-file={}", key.display()),
    ];
    let shared = crate::archive::objects(&store);
    assert!(!shared.is_empty());
    meridian(&format!("migrate --dir {}", released.dir().display())).succeeds();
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
