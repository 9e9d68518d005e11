//! The one place where a cluster file becomes the options of the clock's processes.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use meridian_clock::Fault;
use meridian_clock::master::{Stage, Status, ask_status, decode_status, digest};
use meridian_clock::ntp::Key;
use meridian_clock::protection::{Inquiry, Protection};
use meridian_cluster::{Address, ClusterFile, Master, Role, Source};
use meridian_time::Span;

use crate::fault_token::FaultToken;
use crate::keys::{Keys, joined};
use crate::os::worker::Worker;
use crate::{
    ClockOptions, FaultPort, FaultTarget, MasterFiles, MasterOptions, MasterServer, Reference,
    TimeSource, Upstream, generation, inquiry, send_fault,
};

/// How often a master looks at its cluster file, and for a release.
const WATCH_PERIOD: Span = Span::from_millis(250);
const RELEASE_WAIT: Duration = Duration::from_secs(10);
/// The endings of the notes that an operator leaves for a master.
const RELEASE: &str = "release";
const SETTLE: &str = "settle";

/// A master that heeds an operator's release. It stops when dropped.
pub struct RunningMaster {
    pub server: MasterServer,
    _watcher: Worker,
}

/// Starts a master that is a process of its own, and its fault port if the file allows faults. `insecure` is the
/// operator's leave to listen beyond loopback without keys.
pub fn start_master(
    cluster: &ClusterFile,
    name: &str,
    insecure: bool,
) -> Result<(RunningMaster, Option<FaultPort>)> {
    let cluster = &with_masters_followed(cluster, name, cluster.master(name)?.region);
    let master = cluster.master(name)?;
    ensure!(!master.is_in_node, "{name} runs its master itself: start it with `meridian node`");
    cluster.check_time_is_migrated(name)?;
    generation::watch(cluster, name)?;
    let files = MasterFiles {
        ceiling: cluster.ceiling_path(name),
        counts: cluster.counts_path(name),
        epoch: cluster.epoch_path(name),
    };
    let running = RunningMaster::start(cluster, master, &files, insecure)?;
    note_masters_followed(cluster, name);
    let (control, server) = (master.control.as_ref(), running.server.clone());
    Ok((running, fault_port(cluster, name, control, master.bind, insecure, server)?))
}

/// What the process called `name` is to start by. It then follows the file like one that has kept running.
pub fn with_masters_followed(cluster: &ClusterFile, name: &str, region: u16) -> ClusterFile {
    cluster.with_masters_followed(name, region, |file, master| {
        Keys::of(file, Some(name)).is_ok_and(|it| it.towards(&master.name).is_ok())
    })
}

/// A folder that is full or read-only stops no process.
pub(crate) fn note_masters_followed(cluster: &ClusterFile, name: &str) {
    if let Err(error) = cluster.note_masters_followed(name) {
        tracing::warn!(%error, "a restart will count the masters of the cluster file at once");
    }
}

impl RunningMaster {
    pub(crate) fn start(
        cluster: &ClusterFile,
        master: &Master,
        files: &MasterFiles,
        insecure: bool,
    ) -> Result<Self> {
        let name = &master.name;
        let listen = cluster.listen_address(&master.address, master.bind, insecure)?;
        let keys = Keys::of(cluster, Some(name))?.for_serving()?;
        let server = MasterServer::start(listen, keys, files, master_options(cluster, master)?)
            .with_context(|| format!("cannot start the master {name} on {listen}"))?;
        // An operator's word is for the process that they saw waiting.
        let notes = [RELEASE, SETTLE].map(|word| note(cluster, name, word));
        notes.iter().for_each(|it| _ = std::fs::remove_file(it));
        // The original of a restored or cloned machine may have used the leave to begin time.
        let leaves =
            Vec::from_iter(cluster.references.iter().map(|it| creation_note(cluster, &it.name)));
        let unused = leaves.clone();
        generation::before_exit(move || unused.iter().for_each(|it| _ = std::fs::remove_file(it)));

        // A node follows the file for its master.
        let followed = (!master.is_in_node).then(|| cluster.clone());
        let mut watch = followed.map(|followed| FileWatch {
            name: name.clone(),
            followed,
            seen: None,
            trouble: None,
        });
        let theirs = server.clone();
        let _watcher = Worker::spawn("master-file", move |bell| {
            while !bell.stopping() {
                heed_notes(&theirs, &notes, &leaves);
                watch.iter_mut().for_each(|it| it.look(&theirs));
                bell.wait(None, WATCH_PERIOD);
            }
        })?;
        Ok(Self { server, _watcher })
    }
}

pub(crate) fn master_options(cluster: &ClusterFile, master: &Master) -> Result<MasterOptions> {
    let keys = Keys::of(cluster, Some(&master.name))?;
    let upstream = match master.source.clone() {
        Some(Source::Ptp(device)) => Upstream::Ptp(device),
        Some(Source::Ntp(address)) => {
            let held = master.source_key.as_ref().map(|it| cluster.source_keys(it)).transpose()?;
            let key = held.and_then(|it| joined(&it[..1]));
            Upstream::Ntp(TimeSource { name: address.to_string(), address, key })
        }
        None if cluster.references.is_empty() => Upstream::Nothing,
        None => Upstream::References(references(cluster, &keys)?),
    };
    let all = counted_by(cluster, master);
    let peer = |it: &&Master| Ok((it.region, source(&keys, &it.name, &it.address)?));
    Ok(MasterOptions {
        masters: all.iter().map(peer).collect::<Result<_>>()?,
        me: all.iter().position(|&it| it == master).expect("some master of its machine is asked"),
        liars: cluster.settings.liars as usize,
        upstream,
        floor: cluster.time_floor(),
        trusts_disks: cluster.settings.trust_disks,
        revoked_askers: cluster.revoked_key_ids(&master.name),
    })
}

/// One that shares its machine with an earlier one is asked by nobody, and stands in for that one in its own list.
fn counted_by<'a>(cluster: &'a ClusterFile, master: &'a Master) -> Vec<&'a Master> {
    let asked = (0..cluster.region_count()).flat_map(|region| cluster.masters_to_ask(region));
    let is_mate = |it: &Master| (it.region, &it.machine) == (master.region, &master.machine);
    asked.map(|it| if is_mate(it) { master } else { it }).collect()
}

/// Whether a master that gave this answer counts the same masters in its region as this file does.
pub fn counts_the_same(cluster: &ClusterFile, master: &Master, answer: &Status) -> bool {
    let ours = counted_by(cluster, master).into_iter().filter(|it| it.region == master.region);
    digest(ours.map(|it| &*it.name)) == answer.masters
}

struct FileWatch {
    name: String,
    followed: ClusterFile,
    seen: Option<String>,
    trouble: Option<String>,
}

impl FileWatch {
    /// A file that is faulty is reported and ignored: an operator's slip must not stop a running master.
    fn look(&mut self, server: &MasterServer) {
        let text = std::fs::read_to_string(&self.followed.path).ok();
        let Some(text) = text.filter(|it| self.seen.as_ref() != Some(it)) else { return };
        let trouble = self.follow(&text, server).err().map(|it| format!("{it:#}"));
        if let Some(trouble) = trouble.as_ref().filter(|&it| self.trouble.as_ref() != Some(it)) {
            tracing::error!("keeping the previous cluster file: {trouble}");
        }
        // It may only be early.
        self.seen = trouble.is_none().then_some(text);
        self.trouble = trouble;
    }

    fn follow(&mut self, text: &str, server: &MasterServer) -> Result<()> {
        let next = ClusterFile::parse(text, &self.followed.path)?;
        next.check_time_is_migrated(&self.name)?;
        self.followed.check_change_of_masters(&next)?;
        let master = next.master(&self.name)?;
        check_keeps_the_time(&self.followed, &next, master.region)?;
        if server.change(master_options(&next, master)?)? {
            tracing::info!("following the changed cluster file");
        }
        note_masters_followed(&next, &self.name);
        self.followed = next;
        Ok(())
    }
}

/// Fails if a change of the region's separate masters would leave too few that serve, as a new one does that raises the
/// quorum before it runs. Those in nodes have been learners first.
pub(crate) fn check_keeps_the_time(
    current: &ClusterFile,
    next: &ClusterFile,
    region: u16,
) -> Result<()> {
    let [before, after] = [current, next].map(|it| {
        BTreeSet::from_iter(it.listed_masters().filter(|it| it.region == region).map(|it| &it.name))
    });
    if before == after || !next.active_regions().contains(&region) {
        return Ok(());
    }
    let longer = if before.len() > after.len() { current } else { next };
    // The host's new keys have none for a master that is removed.
    let keys = Keys::of(longer, None)?;
    let asked = longer.masters_in(region).filter(|it| keys.towards(&it.name).is_ok());
    let asked = asked.map(|it| (it.name.as_str(), &it.address));
    let answers = ask_each(longer, asked, ask_status, decode_status)?;
    let serves = |it: &Master| answers.get(&*it.name).is_some_and(|it| it.stage == Stage::Serving);
    let silent = next.masters_to_ask(region).filter(|it| !serves(it)).map(|it| &*it.name);
    // While all are starting, none serves yet. A new one that does not run would then keep it so.
    let runs = |it: &Master| answers.contains_key(&*it.name);
    let can_start = next.spare_masters(region, runs).is_some()
        || after.difference(&before).all(|it| answers.contains_key(it.as_str()));
    ensure!(
        next.spare_masters(region, serves).is_some()
            || current.spare_masters(region, serves).is_none() && can_start,
        "too few would serve. It is followed once {} does",
        Vec::from_iter(silent).join(" or ")
    );
    Ok(())
}

fn heed_notes(server: &MasterServer, [release, settle]: &[PathBuf; 2], leaves: &[PathBuf]) {
    if std::fs::remove_file(settle).is_ok() {
        tracing::warn!("settled: it no longer waits for a step to reach the other regions");
        server.settle();
    }
    if std::fs::remove_file(release).is_ok() {
        tracing::warn!("released: it no longer waits for the masters that are missing");
        server.release();
    }
    for leave in leaves.iter().filter(|it| it.exists()) {
        match server.status().stage {
            Stage::Serving => _ = std::fs::remove_file(leave),
            _ => server.release(),
        }
    }
}

fn note(cluster: &ClusterFile, name: &str, word: &str) -> PathBuf {
    cluster.ceiling_path(name).with_extension(word)
}

fn creation_note(cluster: &ClusterFile, reference: &str) -> PathBuf {
    cluster.folder().join(format!("{reference}.state.create"))
}

/// Releases every master that runs from this copy of the file, now or later, until one of them serves.
pub fn allow_creation(cluster: &ClusterFile, reference: &str) -> Result<()> {
    let note = creation_note(cluster, reference);
    std::fs::write(&note, "").with_context(|| format!("cannot write {}", note.display()))
}

/// Lets the master `name`, which runs from this copy of the file, restart the time without the missing ones.
pub fn release_master(cluster: &ClusterFile, name: &str) -> Result<()> {
    tell_master(cluster, name, RELEASE)
}

/// Tells such a master that every region's sources have taken the steps which it has seen.
pub fn settle_master(cluster: &ClusterFile, name: &str) -> Result<()> {
    tell_master(cluster, name, SETTLE)
}

fn tell_master(cluster: &ClusterFile, name: &str, word: &str) -> Result<()> {
    let (note, began) = (note(cluster, &cluster.master(name)?.name, word), Instant::now());
    std::fs::write(&note, "").with_context(|| format!("cannot write {}", note.display()))?;
    while note.exists() && began.elapsed() < RELEASE_WAIT {
        std::thread::sleep(Duration::from_millis(20));
    }
    let is_left = std::fs::remove_file(note).is_ok();
    ensure!(!is_left, "{name} does not run from {}, so it was not {word}d", cluster.path.display());
    Ok(())
}

pub fn start_reference(
    cluster: &ClusterFile,
    name: &str,
    insecure: bool,
) -> Result<(Reference, Option<FaultPort>)> {
    let it = cluster.reference(name)?;
    let listen = cluster.listen_address(&it.address, it.bind, insecure)?;
    generation::watch(cluster, name)?;
    let reference = Reference::start(listen, Keys::of(cluster, Some(name))?.for_serving()?)
        .with_context(|| format!("cannot start {name} on {listen}"))?;
    let port = fault_port(cluster, name, Some(&it.control), it.bind, insecure, reference.clone())?;
    Ok((reference, port))
}

/// What each master that answers says of itself, by name.
pub fn ask_masters(cluster: &ClusterFile) -> Result<BTreeMap<&str, Status>> {
    let masters = cluster.masters.iter().map(|it| (it.name.as_str(), &it.address));
    ask_each(cluster, masters, ask_status, decode_status)
}

/// What protects the machine of each master and reference that answers, by name.
pub fn ask_protections(cluster: &ClusterFile) -> Result<BTreeMap<&str, Protection>> {
    let masters = cluster.masters.iter().map(|it| (it.name.as_str(), &it.address));
    let references = cluster.references.iter().map(|it| (it.name.as_str(), &it.address));
    let question = |nonce, key: Option<&Key>| Inquiry { nonce, answer: None }.encode(key);
    let answer = |datagram: &[u8], key: Option<&Key>| {
        Inquiry::decode(datagram, key).and_then(|it| Some((it.nonce, it.answer?)))
    };
    ask_each(cluster, masters.chain(references), question, answer)
}

pub(crate) fn ask_each<'a, T>(
    cluster: &ClusterFile,
    servers: impl Iterator<Item = (&'a str, &'a Address)>,
    question: impl Fn(u64, Option<&Key>) -> Vec<u8>,
    answer: impl Fn(&[u8], Option<&Key>) -> Option<(u64, T)>,
) -> Result<BTreeMap<&'a str, T>> {
    ask_each_as(cluster, None, servers, question, answer)
}

pub(crate) fn ask_each_as<'a, T>(
    cluster: &ClusterFile,
    asker: Option<&str>,
    servers: impl Iterator<Item = (&'a str, &'a Address)>,
    question: impl Fn(u64, Option<&Key>) -> Vec<u8>,
    answer: impl Fn(&[u8], Option<&Key>) -> Option<(u64, T)>,
) -> Result<BTreeMap<&'a str, T>> {
    let (names, addresses): (Vec<_>, Vec<_>) = servers.map(|it| (it.0, it.1.clone())).unzip();
    let keys = Keys::of(cluster, asker)?;
    let keys: Vec<_> = names.iter().map(|it| keys.towards(it)).collect::<Result<_, _>>()?;
    let answers = inquiry::ask(
        &addresses,
        |place, nonce| question(nonce, keys[place].as_ref()),
        |place, datagram| answer(datagram, keys[place].as_ref()),
    )?;
    Ok(names.into_iter().zip(answers).filter_map(|(name, it)| Some((name, it?))).collect())
}

/// Gives a fault to the running reference, master or node called `name`.
pub fn inject(cluster: &ClusterFile, name: &str, fault: Fault) -> Result<()> {
    let control = match (cluster.reference(name), cluster.master(name), cluster.node(name)) {
        (Ok(reference), ..) => Some(&reference.control),
        (_, Ok(master), _) => master.control.as_ref(),
        (.., Ok((_, node))) => Some(&node.control),
        _ => {
            let kind = "master or node or reference";
            bail!(meridian_cluster::Error::NoSuch { kind, name: name.into() })
        }
    };
    ensure!(cluster.settings.allow_faults, "this cluster does not allow faults (`allow_faults`)");
    let control = control.with_context(|| format!("{name} has no `control` address"))?;
    let token = cluster.secrets().map(|it| it.client_token(Role::Operator)).transpose()?;
    let token = token.as_ref().map_or("", |token| token.expose());
    send_fault(control.resolve()?, name, token.as_bytes(), fault)
}

/// A clock for `region`, with the keys of the process called `asker`. It follows that region's masters only: any
/// other is a WAN round trip wide.
pub fn clock_options(
    cluster: &ClusterFile,
    region: u16,
    asker: Option<&str>,
) -> Result<ClockOptions> {
    let keys = Keys::of(cluster, asker)?;
    let sources = cluster.masters_to_ask(region).map(|it| source(&keys, &it.name, &it.address));
    let poll = Span::from_millis(cluster.settings.clock_poll_ms.into());
    let options =
        ClockOptions::new(sources.collect::<Result<_>>()?, cluster.settings.liars as usize, poll);
    // A machine goes by the number of its first node, which no epoch changes.
    let node = asker.and_then(|it| cluster.node(it).ok());
    let machine =
        node.and_then(|it| cluster.nodes.iter().position(|first| first.machine == it.1.machine));
    let (has_far_regions, machine) =
        (cluster.far_regions_since().is_some(), machine.map(|it| it as u32));
    Ok(ClockOptions { has_far_regions, machine, ..options })
}

fn references(cluster: &ClusterFile, keys: &Keys) -> Result<Vec<TimeSource>> {
    cluster.references.iter().map(|it| source(keys, &it.name, &it.address)).collect()
}

fn source(keys: &Keys, name: &str, address: &Address) -> Result<TimeSource> {
    Ok(TimeSource { name: name.into(), address: address.clone(), key: keys.towards(name)? })
}

pub(crate) fn fault_port(
    cluster: &ClusterFile,
    name: &str,
    control: Option<&Address>,
    bind: Option<IpAddr>,
    insecure: bool,
    target: impl FaultTarget + Send + 'static,
) -> Result<Option<FaultPort>> {
    let Some(control) = control.filter(|_| cluster.settings.allow_faults) else { return Ok(None) };
    let listen = cluster.listen_address(control, bind, insecure)?;
    let port = FaultPort::open(listen, name, FaultToken::of(cluster, name)?, target);
    Ok(Some(port.with_context(|| format!("cannot bind the fault port {listen}"))?))
}
