//! Hosts that have only a host file: the manual's commands, joining by a token, and settings that change by epochs.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use meridian_cluster::ClusterFile;
use meridian_fleet::{Goal, Lifetime, PATIENCE, Ports, Surveyor, spawn};
use tempfile::TempDir;

use crate::harness::{BINARY, Ran, eventually, meridian};

const MANUAL: &str = include_str!("../../../../docs/deploy.md");

/// Each host is a folder and an address on loopback. `systemctl` only notes what it is to start.
const HOSTS_AS_FOLDERS: &str = r#"
ssh() { MERIDIAN_DIR=$PWD/$1 bash -ec "${*:2}"; }
sudo() { if [[ $1 == -u ]]; then shift 2; fi; "$@"; }
systemctl() { echo "$MERIDIAN_DIR ${3#meridian-node@}" >>enabled; }
export -f ssh sudo systemctl
"#;

pub struct Site {
    processes: BTreeMap<String, Child>,
    folder: TempDir,
    ports: Ports,
}

impl Site {
    /// Runs the manual's first block of commands. There is no NTP server here.
    fn by_the_manual() -> Self {
        let ports = Ports::reserve(120).unwrap();
        let block = MANUAL.split("```sh\n").nth(1).unwrap().split("```").next().unwrap();
        let block = (0..3)
            .fold(block.to_owned(), |it, n| it.replace(&format!(" follows=ntp{n}.example"), ""));
        let block = block.replace("node db", "node 127.2.0.1").replace("ssh db", "ssh 127.2.0.1");
        let block = block
            .replace(".example", "")
            .replace("--lanes 4", &format!("--groups 3 --base-port {}", ports.base));
        let (setup, last) = block.trim_end().rsplit_once('\n').unwrap();
        let mut site =
            Self { processes: BTreeMap::new(), folder: tempfile::tempdir().unwrap(), ports };
        site.shell(&format!("{HOSTS_AS_FOLDERS}{setup}")).succeeds();
        for line in std::fs::read_to_string(site.path("enabled")).unwrap().lines() {
            let (folder, name) = line.split_once(' ').unwrap();
            site.start(name, &format!("node --cluster {folder}/cluster.toml --name {name}"));
        }
        site.shell(last).succeeds();
        site
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn shell(&self, script: &str) -> Ran {
        let binaries = Path::new(BINARY).parent().unwrap().display();
        let mut bash = Command::new("bash");
        bash.args(["-eo", "pipefail", "-c", script]).current_dir(self.folder.path());
        Ran(bash
            .env("PATH", format!("{binaries}:{}", std::env::var("PATH").unwrap()))
            .output()
            .unwrap())
    }

    fn operate(&self, line: &str) -> Ran {
        meridian(&format!("{line} --cluster {}", self.path("prod/cluster.toml").display()))
    }

    fn start(&mut self, name: &str, line: &str) {
        let log = std::fs::File::options()
            .create(true)
            .append(true)
            .open(self.path(&format!("{name}.log")));
        let mut command = Command::new(BINARY);
        command.args(line.split(' ')).current_dir(self.folder.path());
        command.stdin(Stdio::null()).stderr(log.unwrap());
        self.processes.insert(name.to_owned(), spawn(command, Lifetime::Tied).unwrap());
    }

    fn kill(&mut self, name: &str) {
        let mut process = self.processes.remove(name).unwrap();
        process.kill().and_then(|()| process.wait()).unwrap();
    }

    fn file(&self, host: &str) -> ClusterFile {
        ClusterFile::load(self.path(host).join("cluster.toml")).unwrap()
    }

    fn wait_for(&self, goal: Goal) {
        Surveyor::new(&self.file("prod")).unwrap().wait_for(goal, PATIENCE, |_| Ok(())).unwrap();
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        Vec::from_iter(self.processes.keys().cloned()).iter().for_each(|it| self.kill(it));
        self.folder.disable_cleanup(std::thread::panicking());
    }
}

#[test]
fn three_hosts_serve_by_the_manual_and_a_fourth_joins_by_a_token_that_works_once() {
    let mut site = Site::by_the_manual();
    let seed = site.file("prod").nodes[1].api.clone();
    let client = format!(
        "export MERIDIAN_CLUSTER={seed} MERIDIAN_CA=prod/secrets/ca.pem MERIDIAN_TOKEN=$(<prod/secrets/operator.token);"
    );
    let pay = "meridian open 1 2 --overdraft 100; meridian transfer --id 1 1:-57 2:57";
    site.shell(&format!("{client} {pay}")).succeeds();
    site.shell(&format!("{client} meridian add-node --host a")).fails(2, "an address will not do");
    meridian(&format!("now --cluster {seed}")).fails(1, "takes --ca");

    let added = site.operate("add-node --host 127.2.0.13 --no-wait --json").json();
    let [address, token] =
        ["address", "token"].map(|it| added["invitations"][0][it].as_str().unwrap());
    let join = |token: &str, folder: &str| {
        format!("meridian join {address} {token} --dir {folder} --no-start")
    };
    let guess = format!("mrd_join_{}", "0".repeat(64));
    site.shell(&join(&guess, "stranger")).fails(1, "no such invitation");
    site.shell(&join(&token[..20], "stranger")).fails(2, "64 digits");
    site.shell(&format!("{client} MERIDIAN_TOKEN={token} meridian now"))
        .fails(1, "not one of this cluster's");
    // The node that holds it may restart meanwhile, and cannot read it.
    let held = site.path("127.2.0.10/data/node0/invitations").read_dir().unwrap().next().unwrap();
    assert!(
        !String::from_utf8_lossy(&std::fs::read(held.unwrap().path()).unwrap()).contains("KEY")
    );
    site.kill("node0");
    site.start("node0", "node --dir 127.2.0.10");
    eventually("node0 answers", || site.operate("now --node node0").0.status.success());
    site.start("node3", &format!("join {address} {token} --dir new"));
    site.wait_for(Goal::Settled);
    site.shell(&join(token, "stranger")).fails(1, "no such invitation");
    let given = std::fs::read_to_string(site.path("new/host.toml")).unwrap();
    assert_eq!(given.matches("BEGIN PRIVATE KEY").count(), 1);
    assert!(!given.contains(".token"));
    site.shell("meridian invite node1 --to - --cluster prod/cluster.toml | meridian join - --dir new --no-start")
        .fails(1, "it is that of node3");

    // It loses all but its host file, and misses an epoch.
    site.kill("node3");
    site.shell("mv new/host.toml kept.toml; rm -r new").succeeds();
    site.operate("set heal_after_s=77").succeeds();
    site.start("node3", "node --dir new --host-file kept.toml");
    site.wait_for(Goal::Whole);
    eventually("it has the setting", || site.file("new").settings.heal_after_s == 77);
    assert_eq!(std::fs::read_to_string(site.path("kept.toml")).unwrap(), given);
    assert!(site.shell(&format!("{client} meridian balance 2")).succeeds().contains("57"));
}

#[test]
fn only_epochs_change_the_settings_and_addresses_of_a_host_that_has_a_host_file() {
    let mut site = Site::by_the_manual();
    let differences = |site: &Site| site.operate("status --json").json()["settings_differ"].clone();
    site.kill("node2");
    for copied in ["127.2.0.12", "prod"] {
        let edit = "sed 's/^liars = 1/liars = 0/'";
        site.shell(&format!("{edit} {copied}/cluster.toml >new; mv new 127.2.0.12/cluster.toml"))
            .succeeds();
        assert_eq!(site.file("127.2.0.12").settings.liars, 1);
    }

    // Its folder moves to another host while it is down.
    site.operate("set node2.host=127.2.0.22 clock_poll_ms=50").succeeds();
    site.operate("set liars=one").fails(2, "cannot set liars=one");
    let invitation = site.operate("invite node2 --json").json();
    let [address, token] = ["address", "token"].map(|it| invitation[it].as_str().unwrap());
    site.start("node2", &format!("join {address} {token} --dir 127.2.0.12"));
    site.wait_for(Goal::Whole);
    assert_eq!(site.file("127.2.0.10").nodes[2].peer.host, "127.2.0.22");
    assert!(site.operate("changes").succeeds().contains("by operator: sets node2.host=127.2.0.22"));
    assert!(differences(&site).is_null());

    site.kill("node1");
    site.shell("sed -i 's/^heal_after_s = 300/heal_after_s = 5/' 127.2.0.11/host.toml").succeeds();
    site.start("node1", "node --dir 127.2.0.11");
    site.wait_for(Goal::Whole);
    assert!(differences(&site).as_str().unwrap().contains("heal_after_s=5 on node1"));
    site.operate("set heal_after_s=60").succeeds();
    assert!(differences(&site).is_null());
}

#[test]
fn set_moves_no_address_that_a_quorum_needs() {
    let mut site = Site::by_the_manual();
    let port = site.ports.base + 110;
    site.operate(&format!("set node0.port={port} node1.port={port}")).fails(1, "no quorum");
    site.operate("set node1.host=127.2.0.21 node2.host=127.2.0.22").fails(1, "no quorum");
    site.kill("node2");
    site.operate(&format!("set node1.port={port}")).fails(1, "no quorum until node1 had restarted");
    site.operate(&format!("set node2.port={port}")).succeeds();
}

#[test]
fn a_moved_node_gets_a_certificate_for_its_new_host() {
    let mut site = Site::by_the_manual();
    site.kill("node2");
    site.operate("set node2.host=127.2.0.22").succeeds();
    let invitation = site.operate("invite node2 --json").json();
    let [address, token] = ["address", "token"].map(|it| invitation[it].as_str().unwrap());
    site.start("node2", &format!("join {address} {token} --dir 127.2.0.12"));
    site.wait_for(Goal::Whole);
    let api = &site.file("prod").nodes[2].api;
    site.shell(&format!("curl --noproxy '*' --cacert prod/secrets/ca.pem https://{api}/v1/now"))
        .succeeds();
}

#[test]
fn a_successor_takes_the_folder_of_its_predecessor_only_once_that_has_stopped() {
    let mut site = Site::by_the_manual();
    let added = site.operate("replace node2 --host 127.2.0.12 --no-wait --json").json();
    let [address, token] =
        ["address", "token"].map(|it| added["invitations"][0][it].as_str().unwrap());
    let joined =
        site.shell(&format!("meridian join {address} {token} --dir 127.2.0.12 --no-start"));
    joined.fails(1, "node2, which is active or still runs");
    site.kill("node2");
    site.shell("meridian invite node3 --cluster prod/cluster.toml --to - | meridian join - --dir 127.2.0.12 --no-start").succeeds();
}
