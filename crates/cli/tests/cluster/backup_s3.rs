//! A backup in MinIO, a real S3 server, which the test runs on loopback.

use std::process::{Child, Command, Stdio};

use meridian_fleet::{Lifetime, Ports, spawn};

use crate::backup::{start_in, ts};
use crate::harness::{BINARY, Cluster, Ran, assert_sound, eventually};

const USER: &str = "tester";
const PASSWORD: &str = "only-for-this-test";

struct Server {
    process: Child,
    ports: Ports,
    _folder: tempfile::TempDir,
}

impl Server {
    /// `None` unless `MINIO` names the program. CI must not skip anything.
    fn start() -> Option<Self> {
        let Some(binary) = std::env::var_os("MINIO") else {
            assert!(std::env::var_os("CI").is_none(), "MINIO is not set");
            eprintln!("skipped: MINIO does not name a MinIO server");
            return None;
        };
        let (folder, ports) = (tempfile::tempdir().unwrap(), Ports::reserve(1).unwrap());
        std::fs::create_dir_all(folder.path().join("data/ledger")).unwrap();
        let mut command = Command::new(binary);
        command.env_clear().env("HOME", folder.path()).stdout(Stdio::null());
        // It neither looks for updates nor opens its console's port.
        command.envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off"), ("MINIO_CI_CD", "on")]);
        command.envs([("MINIO_ROOT_USER", USER), ("MINIO_ROOT_PASSWORD", PASSWORD)]);
        command.args(["server", "--quiet", "--address", &format!("127.0.0.1:{}", ports.base)]);
        command.arg(folder.path().join("data"));
        Some(Self { process: spawn(command, Lifetime::Tied).unwrap(), ports, _folder: folder })
    }

    /// The command sees no other server, credentials or proxy.
    fn run(&self, password: &str, line: &str) -> Ran {
        let mut command = Command::new(BINARY);
        command
            .env_clear()
            .env("AWS_ENDPOINT_URL", format!("http://127.0.0.1:{}", self.ports.base));
        command.envs([("AWS_ACCESS_KEY_ID", USER), ("AWS_SECRET_ACCESS_KEY", password)]);
        Ran(command.args(line.split_whitespace()).output().unwrap())
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }
}

#[test]
fn an_encrypted_backup_in_s3_is_extended_pruned_verified_and_restored() {
    let Some(server) = Server::start() else { return };
    let old = Cluster::start();
    let key = old.folder().join("backup.key");
    std::fs::write(&key, "5c".repeat(32)).unwrap();
    let place = format!("s3://ledger/some/prefix --json --key-file {}", key.display());
    let back_up = format!("backup --cluster {} --to {place}", old.fleet.cluster().path.display());
    eventually("the server takes a backup", || server.run(PASSWORD, &back_up).0.status.success());
    server.run("wrong-password", &back_up).fails(1, "SignatureDoesNotMatch");
    let traffic = old.load(2);
    server.run(PASSWORD, &back_up).succeeds();
    assert_sound(traffic);
    let at = ts(server.run(PASSWORD, &back_up));

    let pruned = server.run(PASSWORD, &format!("backup prune --older-than 0s --from {place}"));
    assert_eq!(pruned.json()["segments_deleted"], 3);
    assert_eq!(ts(server.run(PASSWORD, &format!("backup verify --from {place}"))), at);
    let new = start_in(|dir, ports| {
        let flags = format!("--dir {} --lanes 1 --shards 3 {ports}", dir.display());
        server.run(PASSWORD, &format!("restore --from {place} {flags}")).succeeds();
    });
    let audit = format!("audit --json --timeout 120s --at {at}");
    assert_eq!(new.run(&audit).json(), old.run(&audit).json());
}
