//! A cluster that lasts as long as a test.

use std::path::Path;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use meridian_client::{Client, Options};
use meridian_cluster::{LocalLayout, Shape};
use meridian_fleet::{
    Fleet, Goal, Lifetime, Load, PATIENCE, Surveyor, Traffic, Workload, block_on,
};
use meridian_model::{GroupId, Leg, Outcome, ReadAt, Terms, Transfer, WalletId};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_meridian");

pub struct Cluster {
    pub fleet: Fleet,
    pub client: Client,
    pub folder: TempDir,
}

/// Three nodes of two lanes, and twelve shards.
pub fn small() -> LocalLayout {
    let mut shape = Shape { shards: 12, ..Shape::default() };
    shape.settings.allow_faults = true;
    LocalLayout { shape, lanes: 2, ..LocalLayout::default() }
}

impl Cluster {
    pub fn start() -> Self {
        Self::start_with(&small())
    }

    pub fn start_with(layout: &LocalLayout) -> Self {
        let mut cluster = Self::create(layout);
        cluster.fleet.up().unwrap();
        cluster
    }

    /// Formatted, with nothing running.
    pub fn create(layout: &LocalLayout) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let fleet = Fleet::create(BINARY.as_ref(), folder.path(), layout, None, Lifetime::Tied);
        let fleet = fleet.unwrap();
        let options = Options { deadline: PATIENCE, ..Options::default() };
        Self { client: Client::new(fleet.cluster(), options).unwrap(), fleet, folder }
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    pub fn surveyor(&self) -> Surveyor {
        Surveyor::new(self.fleet.cluster()).unwrap()
    }

    /// Runs a command line, such as `drain node0`, on this cluster.
    pub fn run(&self, line: &str) -> Ran {
        let mut words = line.split_whitespace();
        Ran(self.fleet.command(words.next().unwrap()).args(words).output().unwrap())
    }

    /// A release that no leaderless group may refuse. Returns the groups released, once all have leaders.
    /// On a busy host an election can outlast the command, which must then fail.
    #[track_caller]
    pub fn release(&self) -> Vec<GroupId> {
        let ran = self.run("release --accept-data-loss --json");
        let (released, leaderless) = (ran.groups("released"), ran.groups("leaderless"));
        assert!(leaderless.iter().all(|it| released.contains(it)), "{}", ran.said());
        assert_eq!(ran.0.status.success(), leaderless.is_empty(), "{}", ran.said());
        let surveyor = self.surveyor();
        eventually("all have leaders", || surveyor.survey().groups_short_of(Goal::Led).is_empty());
        released
    }

    /// Opens wallets 1 to `count`, in euros.
    pub fn open(&self, count: u64, opening_balance: i64) {
        let terms = Terms { currency: "EUR".parse().unwrap(), opening_balance, overdraft_limit: 0 };
        block_on(self.client.open_wallets(terms, &[1..=count], drop)).unwrap();
    }

    pub fn pay(&self, id: u128, legs: &[(WalletId, i64)]) -> Outcome {
        block_on(self.client.transfer(transfer(id, legs))).unwrap()
    }

    pub fn balances(&self, wallets: &[WalletId]) -> Vec<i64> {
        block_on(self.client.balances(wallets, ReadAt::Strong)).unwrap().balances.to_vec()
    }

    /// Recorded load on wallets of its own opening. End it with [`assert_sound`].
    pub fn load(&self, seconds: u32) -> Traffic {
        self.load_at(100, seconds)
    }

    pub fn load_at(&self, rate: u32, seconds: u32) -> Traffic {
        let load = Load { workload: Workload::Peak, wallets: 1_000, rate, seconds, seed: 1 };
        Traffic::start(&self.fleet, load).unwrap()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            eprintln!("the cluster's logs are in {}", self.folder().display());
            for name in self.fleet.missing() {
                eprintln!("{}", self.fleet.obituary(&name));
            }
        }
    }
}

pub fn transfer(id: u128, legs: &[(WalletId, i64)]) -> Transfer {
    let legs = legs.iter().map(|&(wallet, change)| Leg { wallet, change }).collect();
    Transfer::new(id, None, legs, None, "".into()).unwrap()
}

/// A timestamp in a command's JSON, which must be a string.
pub fn nanos(printed: &serde_json::Value) -> i64 {
    printed.as_str().unwrap_or_else(|| panic!("{printed} is no string")).parse().unwrap()
}

pub fn assert_sound(traffic: Traffic) {
    traffic.finish().unwrap().verdict().unwrap();
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "it never happened that {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Runs a command line that needs no cluster file.
pub fn meridian(line: &str) -> Ran {
    Ran(Command::new(BINARY).args(line.split_whitespace()).output().unwrap())
}

pub struct Ran(pub Output);

impl Ran {
    pub fn said(&self) -> String {
        String::from_utf8_lossy(&[&self.0.stdout[..], &self.0.stderr].concat()).into_owned()
    }

    /// All that it printed.
    #[track_caller]
    pub fn succeeds(self) -> String {
        assert!(self.0.status.success(), "{}: {}", self.0.status, self.said());
        self.said()
    }

    #[track_caller]
    pub fn json(self) -> serde_json::Value {
        assert!(self.0.status.success(), "{}: {}", self.0.status, self.said());
        serde_json::from_slice(&self.0.stdout).unwrap()
    }

    /// A list in its JSON, whether or not it succeeded.
    #[track_caller]
    pub fn groups(&self, key: &str) -> Vec<GroupId> {
        let json = serde_json::from_slice::<serde_json::Value>(&self.0.stdout);
        let list = json.and_then(|it| serde_json::from_value(it[key].clone()));
        list.unwrap_or_else(|error| panic!("{error}: {}", self.said()))
    }

    #[track_caller]
    pub fn fails(self, code: i32, saying: &str) -> String {
        assert_eq!(self.0.status.code(), Some(code), "{}", self.said());
        assert!(self.said().contains(saying), "expected `{saying}` in: {}", self.said());
        self.said()
    }
}
