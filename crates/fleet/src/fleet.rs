//! The processes of a cluster whose hosts are all this one. Each logs to `logs/<name>.log`.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use meridian_api::pb::CutLinksRequest;
use meridian_cluster::{Change, ClusterFile, FILE_NAME, LocalLayout, Restored};
use meridian_model::NodeId;
use rustix::process::Signal;

use crate::{Goal, Lifetime, Ports, Process, Surveyor, block_on, running, spawn};

/// How long a process is given to obey SIGTERM.
const GRACE: Duration = Duration::from_secs(10);
/// A process can take long to obey a signal while it is waiting for the disk.
const KILL_WAIT: Duration = Duration::from_secs(60);
/// How long a cluster is given to recover. It allows for a machine that is very busy.
pub const PATIENCE: Duration = Duration::from_secs(120);
const START_RETRIES: u32 = 3;
/// Ports reserved beyond the founders', for nodes that are added later.
const SPARE_PORTS: usize = 64;

/// Dropping a fleet whose processes are [`Lifetime::Tied`] kills them.
pub struct Fleet {
    binary: PathBuf,
    cluster: ClusterFile,
    lifetime: Lifetime,
    /// Kept so that they are reaped.
    children: Vec<Child>,
    _ports: Option<Ports>,
    /// For every node that it starts from now on.
    pub node_flags: Vec<String>,
}

impl Fleet {
    /// Makes a new cluster in `folder`, on free ports unless `base_port` is given. This is the only
    /// time that data folders are formatted. Nothing is started.
    pub fn create(
        binary: &Path,
        folder: &Path,
        layout: &LocalLayout,
        base_port: Option<u16>,
        lifetime: Lifetime,
    ) -> Result<Self> {
        Self::create_with(binary, folder, layout, base_port, lifetime, None, Self::format_founders)
    }

    /// The same, with another way to make the data folders, such as from this point of a backup.
    pub fn create_with(
        binary: &Path,
        folder: &Path,
        layout: &LocalLayout,
        base_port: Option<u16>,
        lifetime: Lifetime,
        restored: Option<Restored>,
        format: impl FnOnce(&Self) -> Result<()>,
    ) -> Result<Self> {
        let folder = std::path::absolute(folder)?;
        for taken in [FILE_NAME, "data"].map(|name| folder.join(name)) {
            ensure!(!taken.exists(), "cannot make a new cluster: {} exists", taken.display());
        }
        let (base_port, ports) = match base_port {
            Some(port) => (port, None),
            None => Ports::reserve(layout.ports() + SPARE_PORTS).map(|it| (it.base, Some(it)))?,
        };
        ensure!(
            usize::from(base_port) + layout.ports() <= usize::from(u16::MAX),
            "the cluster needs {} ports, which do not fit above {base_port}",
            layout.ports()
        );
        // The file gets its name last, so that a half-made cluster is never mistaken for a whole one.
        let mut cluster = ClusterFile { restored, ..layout.found(&folder, base_port) };
        cluster.validate()?;
        let path = std::mem::replace(&mut cluster.path, folder.join("founding.toml"));
        cluster.create()?;
        let mut fleet = Self::of(binary, cluster, lifetime);
        fleet._ports = ports;
        format(&fleet)?;
        std::fs::rename(&fleet.cluster.path, &path)?;
        File::open(&folder)?.sync_all()?;
        fleet.cluster.path = path;
        Ok(fleet)
    }

    /// Takes charge of an existing cluster, whether or not its processes are running.
    pub fn of(binary: &Path, cluster: ClusterFile, lifetime: Lifetime) -> Self {
        Self {
            binary: binary.to_owned(),
            cluster,
            lifetime,
            children: Vec::new(),
            _ports: None,
            node_flags: Vec::new(),
        }
    }

    /// Keeps the claim on its ports for as long as it lasts.
    pub fn on_ports(mut self, ports: Ports) -> Self {
        self._ports = Some(ports);
        self
    }

    pub fn format_founders(&self) -> Result<()> {
        let format = |name: &str| {
            let mut command = self.command("node");
            command.args(["--name", name, "--create"]).stdout(Stdio::null()).stderr(Stdio::piped());
            spawn(command, Lifetime::Tied)
        };
        let children: Vec<_> = self.cluster.nodes.iter().map(|node| format(&node.name)).collect();
        let outputs: Vec<_> = children.into_iter().map(|it| it?.wait_with_output()).collect();
        for (node, output) in self.cluster.nodes.iter().zip(outputs) {
            let output = output.with_context(|| format!("cannot run {}", self.binary.display()))?;
            let said = String::from_utf8_lossy(&output.stderr);
            ensure!(output.status.success(), "cannot format {}: {}", node.name, said.trim());
        }
        Ok(())
    }

    pub fn cluster(&self) -> &ClusterFile {
        &self.cluster
    }

    /// Reads the cluster file again, after it was changed.
    pub fn reload(&mut self) -> Result<()> {
        self.cluster = ClusterFile::load(&self.cluster.path)?;
        Ok(())
    }

    /// Writes a new epoch of the cluster file, and starts the nodes that it adds.
    pub fn change(&mut self, change: &Change) -> Result<()> {
        self.cluster = self.cluster.commit(change)?;
        change.add.iter().try_for_each(|node| self.start(&node.name))
    }

    /// `meridian <subcommand> --cluster <this cluster>`.
    pub fn command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.arg(subcommand).arg("--cluster").arg(&self.cluster.path).stdin(Stdio::null());
        command
    }

    pub fn data_dir(&self, node: &str) -> Result<PathBuf> {
        Ok(self.cluster.locate(&self.cluster.node(node)?.1.data_dir))
    }

    pub fn log_path(&self, name: &str) -> PathBuf {
        self.cluster.folder().join("logs").join(format!("{name}.log"))
    }

    /// The last lines that a process wrote: if it has stopped, they usually say why.
    pub fn last_words(&self, name: &str) -> String {
        let log = std::fs::read(self.log_path(name)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(5)..].join("\n")
    }

    /// The processes that should run. A retired node does until it has been dismissed.
    pub fn names(&self) -> Vec<String> {
        let references = self.cluster.references.iter().map(|it| &*it.name);
        let masters = self.cluster.listed_masters().map(|it| &*it.name);
        let nodes = self.cluster.nodes.iter();
        let nodes = nodes.filter(|it| it.retired.is_none() || !self.dismissal(&it.name).exists());
        references.chain(masters).chain(nodes.map(|it| &*it.name)).map(str::to_owned).collect()
    }

    fn dismissal(&self, node: &str) -> PathBuf {
        self.log_path(node).with_extension("dismissed")
    }

    /// Stops a drained node for good. Its data folder is left to the operator.
    pub fn dismiss(&mut self, node: &str) -> Result<()> {
        File::create(self.dismissal(node))?;
        self.stop(node)
    }

    pub fn process(&self, name: &str) -> Option<Process> {
        running(&self.cluster.path).remove(name)
    }

    fn live_process(&self, name: &str) -> Result<Process> {
        self.process(name).with_context(|| format!("{name} is not running"))
    }

    /// The processes that should be running and are not.
    pub fn missing(&self) -> Vec<String> {
        let running = running(&self.cluster.path);
        self.names().into_iter().filter(|name| !running.contains_key(name)).collect()
    }

    /// Starts the processes that are not running, and names them. It does not wait for them.
    pub fn start_missing(&mut self) -> Result<Vec<String>> {
        let missing = self.missing();
        missing.iter().try_for_each(|name| self.start(name))?;
        Ok(missing)
    }

    pub fn start(&mut self, name: &str) -> Result<()> {
        let mut command = match name {
            _ if self.cluster.reference(name).is_ok() => self.command("reference"),
            _ if self.cluster.master(name).is_ok_and(|it| !it.is_in_node) => self.command("master"),
            _ => self.cluster.node(name).map(|_| self.command("node"))?,
        };
        command.args(["--name", name]);
        command.args(self.node_flags.iter().filter(|_| self.cluster.node(name).is_ok()));
        std::fs::create_dir_all(self.cluster.folder().join("logs"))?;
        let log = File::options().create(true).append(true).open(self.log_path(name))?;
        command.stdout(log.try_clone()?).stderr(log);
        let mut child =
            spawn(command, self.lifetime).with_context(|| format!("cannot start {name}"))?;
        // It can be found only once the kernel has set up its command line.
        let command_line = format!("/proc/{}/cmdline", child.id());
        let unnamed = || std::fs::read(&command_line).is_ok_and(|line| line.is_empty());
        while unnamed() && child.try_wait()?.is_none() {
            std::thread::sleep(Duration::from_millis(1));
        }
        self.children.push(child);
        self.reap();
        Ok(())
    }

    /// Starts what is not running, and returns when the cluster serves.
    pub fn up(&mut self) -> Result<Vec<String>> {
        let mut started = self.start_missing()?;
        let mut failures = 0;
        Surveyor::new(&self.cluster)?.wait_for(Goal::Serving, PATIENCE, |_| {
            // One that had only just been killed may have looked alive, or still have held its ports.
            let Some(name) = self.missing().into_iter().next() else { return Ok(()) };
            failures += 1;
            ensure!(failures <= START_RETRIES, self.obituary(&name));
            started.extend(self.start_missing()?);
            Ok(())
        })?;
        // The cluster can serve without some of its masters.
        if let Some(name) = self.missing().first() {
            bail!(self.obituary(name));
        }
        started.sort();
        started.dedup();
        Ok(started)
    }

    /// Waits for `goal`, whichever processes are running.
    pub fn wait_for(&self, goal: Goal) -> Result<()> {
        Surveyor::new(&self.cluster)?.wait_for(goal, PATIENCE, |_| Ok(()))
    }

    /// Says that a process has stopped, and what it wrote last.
    pub fn obituary(&self, name: &str) -> String {
        let log = self.log_path(name);
        format!("{name} has stopped; {} ends:\n{}", log.display(), self.last_words(name))
    }

    /// Drops all that the nodes `from` send to the nodes `to`, and the replies too if `both_ways`.
    /// It replaces earlier cuts made at `from`, so an empty `to` heals. Clients still reach them all.
    pub fn cut(&self, from: &[NodeId], to: &[NodeId], both_ways: bool) -> Result<()> {
        let drop_to: Vec<_> = to.iter().copied().map(u32::from).collect();
        let drop_from = if both_ways { drop_to.clone() } else { vec![] };
        let request = CutLinksRequest { drop_to, drop_from, ..Default::default() };
        let surveyor = Surveyor::of_operator(&self.cluster)?;
        for &node in from {
            block_on(surveyor.client().cut_links(node, request.clone()))?;
        }
        Ok(())
    }

    /// As in a crash of the machine, which also takes a node's mark and a master's counts.
    pub fn kill(&mut self, name: &str) -> Result<()> {
        self.kill_process(name)?;
        self.remove_marks(|it| it == name);
        Ok(())
    }

    pub fn remove_marks(&self, is_meant: impl Fn(&str) -> bool) {
        for (id, node) in (0..).zip(&self.cluster.nodes).filter(|(_, node)| is_meant(&node.name)) {
            let _ = std::fs::remove_file(self.cluster.mark_path(id));
            let _ = std::fs::remove_file(self.cluster.tokens_path(id));
            let _ = std::fs::remove_file(self.cluster.invitations_path(id));
            let _ = std::fs::remove_file(self.cluster.counts_path(&node.name));
        }
        for master in self.cluster.masters.iter().filter(|it| is_meant(&it.name)) {
            let _ = std::fs::remove_file(self.cluster.counts_path(&master.name));
        }
    }

    /// SIGKILL. It returns once the process has gone.
    pub fn kill_process(&mut self, name: &str) -> Result<()> {
        self.end(self.process(name).into_iter().collect(), Duration::ZERO)
    }

    /// SIGTERM, and SIGKILL if that is not obeyed.
    pub fn stop(&mut self, name: &str) -> Result<()> {
        self.end(self.process(name).into_iter().collect(), GRACE)
    }

    /// As in a crash of every machine at once.
    pub fn kill_all(&mut self) -> Result<()> {
        self.end(running(&self.cluster.path).into_values().collect(), Duration::ZERO)?;
        self.remove_marks(|_| true);
        Ok(())
    }

    /// Stops every process, and says how many there were.
    pub fn stop_all(&mut self) -> Result<usize> {
        let processes: Vec<_> = running(&self.cluster.path).into_values().collect();
        let count = processes.len();
        self.end(processes, GRACE)?;
        self.remove_marks(|_| true);
        Ok(count)
    }

    /// SIGSTOP: the process stands still while its clock runs on. It returns once it does.
    pub fn pause(&self, name: &str) -> Result<()> {
        let process = self.live_process(name)?;
        process.signal(Signal::STOP)?;
        let deadline = Instant::now() + KILL_WAIT;
        while !process.stands_still() {
            ensure!(Instant::now() < deadline, "{name} has not paused after {KILL_WAIT:?}");
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }

    pub fn resume(&self, name: &str) -> Result<()> {
        Ok(self.live_process(name)?.signal(Signal::CONT)?)
    }

    /// Until it is restarted, the node cannot write past the start of any file. Room is left for it
    /// to say so in its log.
    pub fn fill_disk(&self, name: &str) -> Result<()> {
        // The search can take seconds on a busy host, and the log grows meanwhile.
        let process = self.live_process(name)?;
        Ok(process.limit_file_size(self.log_path(name).metadata()?.len() + 4096)?)
    }

    fn end(&mut self, processes: Vec<Process>, grace: Duration) -> Result<()> {
        if !grace.is_zero() {
            // A paused process hears SIGTERM only when it goes on.
            for signal in [Signal::TERM, Signal::CONT] {
                processes.iter().try_for_each(|process| process.signal(signal))?;
            }
        }
        let deadline = Instant::now() + grace;
        for process in processes.iter().filter(|process| !process.ends_by(deadline)) {
            process.signal(Signal::KILL)?;
        }
        let deadline = Instant::now() + KILL_WAIT;
        if let Some(process) = processes.iter().find(|process| !process.ends_by(deadline)) {
            bail!("process {} has not ended {KILL_WAIT:?} after it was killed", process.pid);
        }
        self.reap();
        Ok(())
    }

    fn reap(&mut self) {
        self.children.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        if self.lifetime == Lifetime::Tied
            && let Err(error) = self.kill_all()
        {
            tracing::error!("cannot stop the cluster: {error:#}");
        }
    }
}
