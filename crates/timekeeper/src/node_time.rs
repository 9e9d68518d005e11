//! A node's clock, and the master that it runs while the cluster file gives it one.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use meridian_clock::Fault;
use meridian_cluster::{ClusterFile, REGIONS_MAX};
use meridian_time::Reminder;

use crate::cluster::{
    RunningMaster, check_keeps_the_time, clock_options, fault_port, master_options,
    note_masters_followed,
};
use crate::{Clock, Detours, FaultPort, FaultTarget, MasterFiles};

/// It all stops when this is dropped.
pub struct NodeTime {
    name: String,
    /// The node's data folder, which has the master's files too.
    folder: PathBuf,
    insecure: bool,
    machine: Machine,
    detours: Arc<Detours>,
    _fault_port: Option<FaultPort>,
}

/// What one broken oscillator reaches.
#[derive(Clone)]
struct Machine {
    clock: Clock,
    master: Arc<Mutex<Option<RunningMaster>>>,
}

impl NodeTime {
    /// `insecure` is the operator's leave to listen beyond loopback without keys.
    pub fn start(cluster: &ClusterFile, name: &str, folder: &Path, insecure: bool) -> Result<Self> {
        let (_, node) = cluster.node(name)?;
        cluster.check_time_is_migrated(name)?;
        let clock = Clock::start(clock_options(cluster, node.region, Some(name))?)?;
        let detours = Arc::<Detours>::default();
        clock.use_detours(detours.clone());
        let machine = Machine { clock, master: Arc::default() };
        let _fault_port =
            fault_port(cluster, name, Some(&node.control), node.bind, insecure, machine.clone())?;
        let time = Self {
            name: name.into(),
            folder: folder.into(),
            insecure,
            machine,
            detours,
            _fault_port,
        };
        note_masters_followed(cluster, name);
        time.place_master(cluster).map(|()| time)
    }

    pub fn clock(&self) -> &Clock {
        &self.machine.clock
    }

    pub fn detours(&self) -> &Arc<Detours> {
        &self.detours
    }

    /// Goes on from one cluster file to the next. It blocks while names are looked up.
    pub fn follow(&self, current: &ClusterFile, next: &ClusterFile) -> Result<()> {
        next.check_time_is_migrated(&self.name)?;
        current.check_change_of_masters(next)?;
        let region = next.node(&self.name)?.1.region;
        check_keeps_the_time(current, next, region)?;
        let asking = |it: &ClusterFile| {
            (it.settings.liars, it.settings.clock_poll_ms, it.far_regions_since())
        };
        let has_changed = asking(current) != asking(next)
            || current.masters_to_ask(region).ne(next.masters_to_ask(region));
        // A retired region has none. The clock then runs out.
        if has_changed && next.masters_in(region).next().is_some() {
            self.clock().change_sources(clock_options(next, region, Some(&self.name))?)?;
            tracing::info!("asking the changed time masters");
        }
        if current.listed_masters().ne(next.listed_masters()) {
            note_masters_followed(next, &self.name);
        }
        // A node must not fall behind the cluster's epochs for the sake of a master that the others can do without.
        if let Err(error) = self.place_master(next) {
            tracing::error!("this node's time master does not follow the cluster file: {error:#}");
        }
        Ok(())
    }

    fn place_master(&self, cluster: &ClusterFile) -> Result<()> {
        self.detours.follow(cluster, &self.name);
        self.clock().remind_first_of(retired_regions(cluster));
        let cluster = &cluster.counting_learners(|it| it == self.name);
        let mut running = self.machine.master();
        match (cluster.master(&self.name).ok(), &*running) {
            (None, _) => {
                _ = running
                    .take()
                    .inspect(|_| tracing::info!("this node no longer runs a time master"))
            }
            (Some(master), Some(it)) => _ = it.server.change(master_options(cluster, master)?)?,
            (Some(master), None) => {
                let files = MasterFiles {
                    ceiling: self.folder.join("master.ceiling"),
                    counts: cluster.counts_path(&self.name),
                    epoch: self.folder.join("master.epoch"),
                };
                let started = RunningMaster::start(cluster, master, &files, self.insecure)?;
                running.insert(started).server.use_detours(self.detours.clone());
                tracing::info!("this node runs a time master");
            }
        }
        Ok(())
    }
}

/// For separate masters, which take no epochs.
fn retired_regions(cluster: &ClusterFile) -> Vec<Reminder> {
    const SUBJECTS: std::ops::Range<u32> = Reminder::RETIRED_REGIONS;
    const _: () = assert!(SUBJECTS.start + REGIONS_MAX as u32 <= SUBJECTS.end);
    let reminder = |region: u16| Reminder {
        id: Reminder::id(&cluster.id, SUBJECTS.start + u32::from(region)),
        count: cluster.epoch.into(),
        round: 0,
    };
    cluster.retired_regions().into_iter().map(reminder).collect()
}

impl Machine {
    fn master(&self) -> MutexGuard<'_, Option<RunningMaster>> {
        self.master.lock().expect("a change of the master has panicked")
    }
}

impl FaultTarget for Machine {
    fn accepts(&self, fault: Fault) -> bool {
        self.clock.accepts(fault) || self.master().is_some()
    }

    fn inject(&self, fault: Fault) {
        if let Some(master) = &*self.master() {
            // The process stops only once, which the clock sees to.
            master.server.inject(if let Fault::Freeze(length) = fault {
                Fault::Stall(length)
            } else {
                fault
            });
        }
        self.clock.inject(fault);
    }
}
