//! Stock chronyd as a client of our master and as its source, with and without a key.
//! It runs with `-x`, so it leaves the system clock alone.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use meridian_time::Span;
use meridian_timekeeper::bench::LocalMasters;
use meridian_timekeeper::{
    Clock, Fault, FaultTarget, Key, Lie, MasterServer, TimeSource, Upstream, system_time,
};

use crate::{PATIENCE, clock_of, eventually, key, lone_master, private_address, stays_true};

struct Chronyd {
    process: Child,
    address: SocketAddr,
    folder: tempfile::TempDir,
}

impl Chronyd {
    /// `None` if it is not installed, unless this is CI, which must not skip anything.
    fn start(config: &str, more_keys: &str) -> Option<Self> {
        let binary = ["/usr/sbin/chronyd", "/usr/bin/chronyd", "/usr/local/sbin/chronyd"];
        let Some(binary) = binary.map(PathBuf::from).into_iter().find(|path| path.exists()) else {
            assert!(std::env::var_os("CI").is_none(), "chronyd is not installed");
            eprintln!("skipped: chronyd is not installed");
            return None;
        };
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().display();
        let keys = folder.path().join("keys");
        fs::write(&keys, format!("1 AES128 HEX:{}\n{more_keys}", "07".repeat(16))).unwrap();
        fs::set_permissions(&keys, fs::Permissions::from_mode(0o600)).unwrap();
        let address = private_address();
        let (ip, port) = (address.ip(), address.port());
        let common = format!(
            "cmdport 0\nbindcmdaddress /\nbindaddress {ip}\nport {port}\nallow 127\n\
             pidfile {path}/pid\n\
             keyfile {path}/keys\nlogdir {path}\nlog tracking\nlogbanner 0\nmaxclockerror 200\n"
        );
        fs::write(folder.path().join("conf"), common + config).unwrap();
        let user = Command::new("id").arg("-un").output().unwrap().stdout;
        let process = Command::new(binary)
            // No control of the clock, no forking, no change of user, and a limit on its life.
            .args(["-x", "-d", "-4", "-U", "-u", str::from_utf8(&user).unwrap().trim()])
            .args(["-t", "120", "-f", &format!("{path}/conf")])
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        Some(Self { process, address, folder })
    }

    /// The address and stratum of its last update, if it is synchronised.
    fn tracking(&self) -> Option<(String, u8)> {
        let log = fs::read_to_string(self.folder.path().join("tracking.log")).ok()?;
        let fields: Vec<_> = log.lines().last()?.split_whitespace().collect();
        let synchronised = *fields.get(7)? == "N";
        synchronised.then(|| Some((fields[2].to_owned(), fields[3].parse().ok()?)))?
    }
}

impl Drop for Chronyd {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// A master that follows it, and a clock of that master.
fn following(chronyd: &Chronyd, key: Option<Key>) -> (MasterServer, Clock, tempfile::TempDir) {
    let upstream = Upstream::Ntp(TimeSource::at("chronyd", chronyd.address, key));
    let folder = tempfile::tempdir().unwrap();
    let master = lone_master(private_address(), Default::default(), folder.path(), upstream);
    let clock = clock_of(master.address(), None);
    (master, clock, folder)
}

/// The master is an hour off, so that time which reaches our clock can only have come through chronyd.
fn chronyd_follows_our_master(keyed: bool) {
    let hour = Span::from_secs(3_600);
    let local = LocalMasters::start(1, keyed).unwrap();
    local.masters[0].inject(Fault::Lie(Lie::Offset(hour)));
    let port = local.masters[0].address().port();
    let option = if keyed { "key 9" } else { "" };
    let config = format!("server 127.0.0.1 port {port} minpoll -4 maxpoll -4 {option}\n");
    let keys = String::from_iter(local.keys.secrets.iter().map(|it| it.for_asker(9).line()));
    let Some(chronyd) = Chronyd::start(&config, &keys) else { return };
    eventually("chronyd selects our master", || {
        chronyd.tracking().is_some_and(|(address, stratum)| address == "127.0.0.1" && stratum > 1)
    });

    let (_master, clock, _folder) = following(&chronyd, keyed.then(key));
    eventually("chronyd passes on our master's time", || {
        let before = system_time() + hour;
        clock.source_time().is_ok_and(|now| now.contains(before))
    });
    assert_eq!(local.masters[0].dropped().total(), 0);
}

#[test]
fn chronyd_follows_our_master_with_a_key() {
    chronyd_follows_our_master(true);
}

#[test]
fn chronyd_follows_our_master_without_a_key() {
    chronyd_follows_our_master(false);
}

#[test]
fn our_master_follows_chronyd() {
    let Some(chronyd) = Chronyd::start("local stratum 1\n", "") else { return };
    for keyed in [false, true] {
        let (_master, clock, _folder) = following(&chronyd, keyed.then(key));
        clock.wait_until_serving(PATIENCE).unwrap();
        stays_true(&clock, std::time::Duration::from_millis(1_200));
    }
}

#[test]
fn a_chronyd_that_is_unsynchronised_or_has_another_key_is_not_followed() {
    for (config, key) in [("", None), ("local stratum 1\n", Some(Key::new(1, [8; 16])))] {
        let Some(chronyd) = Chronyd::start(config, "") else { return };
        let (master, clock, _folder) = following(&chronyd, key);
        assert!(clock.wait_until_serving(std::time::Duration::from_secs(3)).is_err());
        assert!(!master.status().has_source);
    }
}
