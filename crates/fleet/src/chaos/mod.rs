//! Random faults on real processes under load.
//!
//! A round starts a few troubles, keeps them up for a while, ends them in a random order, and waits
//! until the cluster is whole. A run fails if a promise is broken, if the cluster does not recover,
//! or if a request is missed or a process stops for no known reason. The seed fixes the faults, though not the instants
//! at which they meet the load.

mod misses;
mod plan;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use meridian_cluster::{Change, LOOPBACK};
use meridian_model::NodeId;
use meridian_timekeeper::Fault;
use meridian_timekeeper::cluster::inject;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use serde::Serialize;

use crate::fleet::PATIENCE;
use crate::traffic::DEADLINE;
use crate::{Findings, Fleet, Goal, LinkFault, Load, Surveyor, Traffic, disk};
use misses::{Misses, Round};
use plan::{Loss, Trouble};

/// A clock that was wrong stays so while its samples do, which is for eight polls.
const POLLS_TO_FORGET: u32 = 12;

#[derive(Debug, Serialize)]
pub struct ChaosReport {
    pub seed: u64,
    /// How often each kind of fault was injected.
    pub faults: BTreeMap<&'static str, u32>,
    /// From the end of a round's faults until every replica voted again.
    pub longest_recovery_ms: u128,
    pub misses: Misses,
    #[serde(flatten)]
    pub findings: Findings,
}

impl ChaosReport {
    pub fn verdict(&self) -> Result<()> {
        self.findings.verdict()?;
        let unexplained = self.findings.measured.missed.saturating_sub(self.misses.in_cold_starts);
        let rounds = self.misses.unexplained_in.join("`, `");
        ensure!(
            unexplained == 0,
            "{unexplained} requests had no answer within {DEADLINE:?}, from the rounds `{rounds}`"
        );
        Ok(())
    }
}

struct Chaos<'a> {
    fleet: &'a mut Fleet,
    rng: SmallRng,
    started: Instant,
    /// A run that has been damaged in this round. Other damage is found at start.
    rotten: Option<PathBuf>,
}

/// Tells what it does on stderr. `fleet` must be new and serving.
pub fn chaos(fleet: &mut Fleet, load: Load) -> Result<ChaosReport> {
    let traffic = Traffic::start(fleet, load)?;
    let mut chaos = Chaos {
        fleet,
        rng: SmallRng::seed_from_u64(load.seed),
        started: Instant::now(),
        rotten: None,
    };
    let (mut faults, mut longest_recovery) = (BTreeMap::new(), Duration::ZERO);
    let mut rounds = vec![];
    while !traffic.remaining().is_zero() {
        let round = plan::draw(&mut chaos.rng, chaos.fleet.cluster());
        round.iter().for_each(|trouble| *faults.entry(trouble.kind()).or_default() += 1);
        let names = round.iter().map(Trouble::to_string).collect::<Vec<_>>().join(" + ");
        chaos.say(&names);
        let began = chaos.started.elapsed();
        let may_need_cold_start = plan::may_need_cold_start(&round);
        let recovery = chaos.round(round).with_context(|| format!("in the round `{names}`"))?;
        chaos.say(&format!("  whole after {:.1} s", recovery.as_secs_f64()));
        longest_recovery = longest_recovery.max(recovery);
        rounds.push(Round {
            troubles: names,
            lasted: began..chaos.started.elapsed(),
            may_need_cold_start,
        });
    }
    let findings = traffic.finish()?;
    chaos.check_all_running()?;
    let longest_recovery_ms = longest_recovery.as_millis();
    let misses = misses::explain(&findings.measured.timeline, &rounds);
    Ok(ChaosReport { seed: load.seed, faults, longest_recovery_ms, misses, findings })
}

impl Chaos<'_> {
    fn say(&self, what: &str) {
        eprintln!("{:7.1} s  {what}", self.started.elapsed().as_secs_f64());
    }

    fn linger(&mut self, millis: std::ops::Range<u64>) {
        sleep(Duration::from_millis(self.rng.random_range(millis)));
    }

    /// Returns how long recovery took.
    fn round(&mut self, mut round: Vec<Trouble>) -> Result<Duration> {
        for trouble in &round {
            self.begin(trouble)?;
            self.linger(0..300);
        }
        // From too short to cost a leader its place, to longer than any lease.
        let longest = [200, 1_500, 4_000][self.rng.random_range(0..3)];
        self.linger(0..longest);
        round.shuffle(&mut self.rng);
        // Links are mended through the nodes, so after they all answer again.
        round.sort_by_key(Trouble::is_of_links);
        for trouble in &round {
            self.end(trouble)?;
            self.linger(0..100);
        }

        let ended = Instant::now();
        let rotten = self.rotten.take();
        // Damage that it has not met yet would make the next round's loss a second one.
        while rotten.as_ref().is_some_and(|run| run.exists()) {
            self.check_all_running()?;
            ensure!(ended.elapsed() < PATIENCE, "the damaged run is still in use");
            sleep(Duration::from_millis(100));
        }
        self.wait_until_whole()?;
        let recovery = ended.elapsed();
        for trouble in &round {
            match trouble {
                Trouble::Drain(name) => {
                    self.fleet.dismiss(name)?;
                    // Each holds most of the ledger, so in a long run they would fill the disk.
                    disk::erase(&self.fleet.data_dir(name)?)?;
                    disk::erase(&self.copy_of(name))?;
                }
                Trouble::BadClock(..) => {
                    let poll_ms = self.fleet.cluster().settings.clock_poll_ms;
                    sleep(Duration::from_millis((POLLS_TO_FORGET * poll_ms).into()));
                }
                _ => {}
            }
        }
        self.linger(0..500);
        self.check_all_running().map(|()| recovery)
    }

    fn wait_until_whole(&self) -> Result<()> {
        let surveyor = Surveyor::new(self.fleet.cluster())?;
        surveyor.wait_for(Goal::Whole, PATIENCE, |_| self.check_all_running())
    }

    fn check_all_running(&self) -> Result<()> {
        self.fleet.missing().first().map_or(Ok(()), |name| bail!(self.fleet.obituary(name)))
    }

    fn begin(&mut self, trouble: &Trouble) -> Result<()> {
        match trouble {
            Trouble::Kill(name) | Trouble::ForgetTime(name) => self.fleet.kill_process(name),
            Trouble::Vanish(name) => {
                self.fleet.kill(name)?;
                Surveyor::new(self.fleet.cluster())?.wait_for(Goal::Healed, PATIENCE, |_| Ok(()))
            }
            Trouble::RebootBesideTheDead { node, dead, is_rewound } => {
                self.reboot_beside(node, dead, *is_rewound)
            }
            Trouble::PowerCutWithADeath { dead, old } => self.cut_power(dead, old),
            Trouble::Pause(name) => self.fleet.pause(name),
            Trouble::Partition { from, to, one_way } => {
                self.fleet.cut(&self.ids(from)?, &self.ids(to)?, !one_way)
            }
            Trouble::Step(by) => {
                let cluster = self.fleet.cluster();
                cluster
                    .masters
                    .iter()
                    .try_for_each(|it| inject(cluster, &it.name, Fault::Step(*by)))
            }
            Trouble::BadClock(name, fault) | Trouble::BadMaster(name, fault) => {
                inject(self.fleet.cluster(), name, *fault)
            }
            Trouble::BadLink(name, fault) => fault.inject(self.fleet.cluster(), name),
            Trouble::SickDisk(name, fault) => fault.inject(self.fleet.cluster(), name),
            Trouble::DiskFull(name) => self.fleet.fill_disk(name),
            Trouble::LoseDisk(name, Loss::Emptied) => self.fleet.kill_process(name),
            Trouble::LoseDisk(name, Loss::Rewound) => self.keep_copy(name),
            Trouble::LoseDisk(name, Loss::Corrupted(choice)) => {
                self.fleet.kill_process(name)?;
                let file = disk::corrupt(&self.fleet.data_dir(name)?, *choice)?;
                self.say(&format!("  damaged {}", file.display()));
                self.rotten = Some(file).filter(|file| file.extension() == Some("run".as_ref()));
                self.fleet.start(name)
            }
            Trouble::KillEverything => self.fleet.kill_all(),
            Trouble::AddNode => {
                let cluster = self.fleet.cluster();
                let node =
                    cluster.next_node(self.rng.random_range(0..cluster.regions as u16), LOOPBACK);
                self.fleet.change(&Change { add: vec![node], ..Change::default() })
            }
            Trouble::Drain(name) => {
                self.fleet.change(&Change { retire: vec![name.clone()], ..Change::default() })
            }
        }
    }

    fn end(&mut self, trouble: &Trouble) -> Result<()> {
        match trouble {
            Trouble::Kill(name) | Trouble::Vanish(name) => self.fleet.start(name),
            Trouble::RebootBesideTheDead { dead, .. }
            | Trouble::PowerCutWithADeath { dead, .. } => self.fleet.start(dead),
            Trouble::Pause(name) => self.fleet.resume(name),
            Trouble::Step(_) => self.begin(&Trouble::Step(Default::default())),
            Trouble::ForgetTime(name) => {
                let cluster = self.fleet.cluster();
                std::fs::remove_file(cluster.ceiling_path(name))?;
                self.fleet.start(name)
            }
            Trouble::Partition { from, .. } => {
                let nodes = self.ids(from)?;
                self.insist(|fleet| fleet.cut(&nodes, &[], true))
            }
            Trouble::BadClock(name, _) | Trouble::BadMaster(name, _) => {
                self.insist(|fleet| inject(fleet.cluster(), name, Fault::Heal))
            }
            Trouble::BadLink(name, _) => {
                self.insist(|fleet| LinkFault::Heal.inject(fleet.cluster(), name))
            }
            Trouble::SickDisk(name, _) => {
                self.insist(|fleet| disk::DiskFault::Heal.inject(fleet.cluster(), name))
            }
            Trouble::DiskFull(name) => {
                self.stop_after_disk_trouble(name)?;
                self.fleet.start(name)
            }
            Trouble::LoseDisk(name, loss) => {
                let folder = self.fleet.data_dir(name)?;
                match loss {
                    Loss::Emptied => disk::erase(&folder)?,
                    Loss::Rewound => {
                        self.fleet.kill_process(name)?;
                        disk::copy(&self.copy_of(name), &folder)?;
                    }
                    // The node is running, and repairs itself.
                    Loss::Corrupted(_) => return Ok(()),
                }
                self.fleet.start(name)
            }
            Trouble::KillEverything => {
                let mut names = self.fleet.names();
                names.shuffle(&mut self.rng);
                names.iter().try_for_each(|name| {
                    self.linger(0..100);
                    self.fleet.start(name)
                })
            }
            Trouble::AddNode | Trouble::Drain(_) => Ok(()),
        }
    }

    fn reboot_beside(&mut self, node: &str, dead: &str, is_rewound: bool) -> Result<()> {
        if is_rewound {
            self.keep_copy(node)?;
        }
        // The pause for the copy may have been long enough for a drop.
        self.wait_until_whole()?;
        self.fleet.kill(dead)?;
        self.fleet.wait_for(Goal::Led)?;
        self.linger(0..3_000);
        self.fleet.stop(node)?;
        self.fleet.kill(node)?;
        if is_rewound {
            disk::copy(&self.copy_of(node), &self.fleet.data_dir(node)?)?;
        }
        self.fleet.start(node)?;
        self.fleet.wait_for(Goal::Led)
    }

    fn cut_power(&mut self, dead: &str, old: &str) -> Result<()> {
        self.keep_copy(old)?;
        self.linger(0..2_000);
        self.fleet.kill_all()?;
        disk::copy(&self.copy_of(old), &self.fleet.data_dir(old)?)?;
        for name in self.fleet.names().iter().filter(|&it| it != dead) {
            self.fleet.start(name)?;
        }
        self.fleet.wait_for(Goal::Led)
    }

    fn ids(&self, names: &[String]) -> Result<Vec<NodeId>> {
        names.iter().map(|name| Ok(self.fleet.cluster().node(name)?.0)).collect()
    }

    /// Repeats a request to a process that may still be frozen or starting.
    fn insist(&self, request: impl Fn(&Fleet) -> Result<()>) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            match request(self.fleet) {
                Err(error) if Instant::now() >= deadline => {
                    return self.check_all_running().and(Err(error));
                }
                Err(_) => sleep(Duration::from_millis(100)),
                Ok(()) => return Ok(()),
            }
        }
    }

    fn copy_of(&self, name: &str) -> PathBuf {
        self.fleet.cluster().folder().join("copies").join(name)
    }

    /// Copies the data folder as a snapshot of the volume would, unless an older copy is to be used.
    fn keep_copy(&mut self, name: &str) -> Result<()> {
        if self.rng.random() && self.copy_of(name).exists() {
            return Ok(());
        }
        self.fleet.pause(name)?;
        disk::copy(&self.fleet.data_dir(name)?, &self.copy_of(name))?;
        self.fleet.resume(name)
    }

    /// A node that cannot trust its disk may carry on or stop, but if it stops it must say why.
    fn stop_after_disk_trouble(&mut self, name: &str) -> Result<()> {
        if self.fleet.process(name).is_none() {
            let words = self.fleet.last_words(name);
            let last = words.lines().last().unwrap_or_default();
            let folder = self.fleet.data_dir(name)?;
            let clear = words.contains(&*folder.to_string_lossy()) && !words.contains("panicked");
            ensure!(clear, "it does not blame its data folder: {}", self.fleet.obituary(name));
            self.say(&format!("  {name} stopped: {last}"));
        }
        self.fleet.kill(name)
    }
}
