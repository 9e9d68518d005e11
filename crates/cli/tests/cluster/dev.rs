//! `meridian dev`, as a test suite would use it.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use meridian_fleet::{Lifetime, spawn};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::harness::{BINARY, Cluster, Ran, meridian, nanos};

const DAY: i64 = 86_400_000_000_000;

struct Dev {
    process: Child,
    file: PathBuf,
}

impl Dev {
    fn start(flags: &[&str]) -> Self {
        let mut command = Command::new(BINARY);
        command.args(["dev", "--json"]).args(flags).stdout(Stdio::piped());
        let mut process = spawn(command, Lifetime::Tied).unwrap();
        let line = BufReader::new(process.stdout.take().unwrap()).lines().next().unwrap();
        let said: Value = line.unwrap().parse().unwrap();
        Self { process, file: said["cluster"].as_str().unwrap().into() }
    }

    fn run(&self, line: &str) -> Ran {
        meridian(&format!("{line} --cluster {}", self.file.display()))
    }

    fn stop(mut self) {
        kill_process(Pid::from_child(&self.process), Signal::TERM).unwrap();
        assert!(self.process.wait().unwrap().success());
        assert!(!self.file.parent().unwrap().exists());
    }
}

#[test]
fn moving_its_clock_expires_holds_and_deadlines_and_keeps_the_past() {
    for flags in [&[][..], &["--secure"]] {
        let dev = Dev::start(flags);
        dev.run("open 1-8 --balance 100").succeeds();
        dev.run("hold --id 1 --expires 7d 1:-60 2:60").succeeds();
        let at = nanos(&dev.run("hold --id 2 --expires 9d 1:-30 3:30 --json").json()["ts"]);
        dev.run("transfer 1:-11 4:11").fails(1, "funds");

        let now = nanos(&dev.run("dev advance 8d --json").json()["ts"]);
        assert!((at + 8 * DAY..at + 9 * DAY).contains(&now));
        dev.run("capture --hold 1:1").fails(1, "expired");
        dev.run(&format!("transfer --valid-until {} 5:-1 6:1", at + DAY)).fails(1, "deadline");
        assert!(nanos(&dev.run("capture --hold 1:2 --json").json()["ts"]) > now);
        dev.run("transfer 1:-70 4:70").succeeds();
        assert_eq!(dev.run(&format!("balance 1 --at {at} --json")).json()["held"][0], 90);

        dev.run("dev advance 60years").succeeds();
        dev.run("dev advance 60years").fails(1, "invalid");
        let totals = dev.run(&format!("totals --after {} --json", at + DAY)).json();
        assert_eq!(totals["totals"][0]["debits"], 100);
        dev.run("audit --journal").succeeds();
        dev.stop();
    }
}

#[test]
fn a_port_that_is_taken_is_named() {
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = taken.local_addr().unwrap().port();
    meridian(&format!("dev --port {port}")).fails(1, &format!("cannot listen on 127.0.0.1:{port}"));
}

#[test]
fn no_other_clusters_clock_can_be_moved() {
    let cluster = Cluster::start();
    let file = cluster.fleet.cluster().path.display();
    meridian(&format!("dev advance 1d --cluster {file}")).fails(1, "meridian dev");
}
