//! The one place where a cluster file becomes the options of the clock's processes.

use std::collections::BTreeMap;
use std::net::IpAddr;

use anyhow::{Context, Result, bail, ensure};
use meridian_clock::Fault;
use meridian_clock::ntp::Key;
use meridian_clock::protection::{Inquiry, Protection};
use meridian_clock::reference::Message;
use meridian_cluster::{Address, ClusterFile, Role};
use meridian_time::Span;

use crate::fault_token::FaultToken;
use crate::{
    Clock, ClockOptions, FaultPort, FaultTarget, MasterFiles, MasterOptions, MasterServer,
    Reference, ReferenceOptions, TimeSource, Upstream, generation, inquiry, reference, send_fault,
};

/// Starts the clock of the node called `name`, and its fault port if the file allows faults.
/// `insecure` is the operator's leave to listen beyond loopback without keys.
pub fn start_node_clock(
    cluster: &ClusterFile,
    name: &str,
    insecure: bool,
) -> Result<(Clock, Option<FaultPort>)> {
    let (_, node) = cluster.node(name)?;
    let clock = Clock::start(node_clock_options(cluster, node.region)?)?;
    let port = fault_port(cluster, name, Some(&node.control), node.bind, insecure, clock.clone())?;
    Ok((clock, port))
}

pub fn start_master(
    cluster: &ClusterFile,
    name: &str,
    insecure: bool,
) -> Result<(MasterServer, Option<FaultPort>)> {
    let master = cluster.master(name)?;
    ensure!(!master.external, "{name} is an external NTP server, which Meridian does not run");
    let listen = cluster.listen_address(&master.address, master.bind, insecure)?;
    generation::watch(cluster, name)?;
    let upstream = match master.source.clone() {
        Some(source) => Upstream::Real(source),
        None => Upstream::References(reference_sources(cluster)?),
    };
    let options = MasterOptions { listen, key: key(cluster)?, upstream };
    let files =
        MasterFiles { counts: &cluster.counts_path(name), epoch: &cluster.epoch_path(name) };
    let server = MasterServer::start_with(options, Some(files))
        .with_context(|| format!("cannot start {name} on {listen}"))?;
    let control = master.control.as_ref();
    let port = fault_port(cluster, name, control, master.bind, insecure, server.clone())?;
    Ok((server, port))
}

pub fn start_reference(
    cluster: &ClusterFile,
    name: &str,
    insecure: bool,
) -> Result<(Reference, Option<FaultPort>)> {
    let (place, it) = cluster.reference(name)?;
    let listen = cluster.listen_address(&it.address, it.bind, insecure)?;
    generation::watch(cluster, name)?;
    let reference = Reference::start(ReferenceOptions {
        listen,
        key: key(cluster)?,
        state_file: cluster.locate(&it.state_file),
        addresses: std::array::from_fn(|place| cluster.references[place].address.clone()),
        place,
        masters: Some(clock_options(cluster, it.region)?),
    })?;
    let port = fault_port(cluster, name, Some(&it.control), it.bind, insecure, reference.clone())?;
    Ok((reference, port))
}

/// For each reference in the file: whether it is active, and what it is doing, if it answers.
pub fn ask_references(cluster: &ClusterFile) -> Result<Vec<Option<(bool, &'static str)>>> {
    let addresses: Vec<_> = cluster.references.iter().map(|it| it.address.clone()).collect();
    let key = key(cluster)?;
    let question = |nonce| Message::Question { nonce }.encode(key.as_ref());
    let answer = |datagram: &[u8]| match Message::decode(datagram, key.as_ref())? {
        Message::Answer { nonce, status } => Some((nonce, status)),
        Message::Question { .. } => None,
    };
    let answers = inquiry::ask(&addresses, question, answer)?;
    Ok(answers.iter().map(|it| it.map(|it| (it.active, reference::role(&it)))).collect())
}

/// What protects the machine of each master and reference that answers, by name.
pub fn ask_protections(cluster: &ClusterFile) -> Result<BTreeMap<&str, Protection>> {
    let masters =
        cluster.masters.iter().filter(|it| !it.external).map(|it| (&it.name, &it.address));
    let references = cluster.references.iter().map(|it| (&it.name, &it.address));
    let (names, addresses): (Vec<_>, Vec<_>) =
        masters.chain(references).map(|(name, address)| (name.as_str(), address.clone())).unzip();
    let key = key(cluster)?;
    let question = |nonce| Inquiry { nonce, answer: None }.encode(key.as_ref());
    let answer = |datagram: &[u8]| {
        Inquiry::decode(datagram, key.as_ref()).and_then(|it| Some((it.nonce, it.answer?)))
    };
    let answers = inquiry::ask(&addresses, question, answer)?;
    Ok(names.into_iter().zip(answers).filter_map(|(name, it)| Some((name, it?))).collect())
}

/// Gives a fault to the running reference, master or node called `name`.
pub fn inject(cluster: &ClusterFile, name: &str, fault: Fault) -> Result<()> {
    let control = match (cluster.reference(name), cluster.master(name), cluster.node(name)) {
        (Ok((_, reference)), ..) => Some(&reference.control),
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

/// A clock for `region`. It follows that region's masters only: any other is a WAN round trip wide.
pub fn clock_options(cluster: &ClusterFile, region: u16) -> Result<ClockOptions> {
    let key = key(cluster)?;
    let sources = cluster.masters_to_ask(region).map(|master| TimeSource {
        name: master.name.clone(),
        address: master.address.clone(),
        key: key.clone().filter(|_| !master.keyless),
    });
    let poll = Span::from_millis(cluster.settings.clock_poll_ms.into());
    let options = ClockOptions::new(sources.collect(), cluster.settings.liars as usize, poll);
    Ok(if cluster.references.is_empty() { options } else { options.under_references() })
}

/// A node's clock also pauses after a step, since others answer for the same ledger.
pub fn node_clock_options(cluster: &ClusterFile, region: u16) -> Result<ClockOptions> {
    let offset = Span::from_secs(cluster.settings.time_offset_s.into());
    let has_own_masters = cluster.masters_to_ask(region).all(|master| !master.external);
    let role = meridian_clock::Role::Node;
    let has_following_masters = cluster.masters.iter().any(|master| master.source.is_some());
    Ok(ClockOptions {
        role,
        offset,
        has_own_masters,
        has_following_masters,
        ..clock_options(cluster, region)?
    })
}

pub fn reference_sources(cluster: &ClusterFile) -> Result<Vec<TimeSource>> {
    let key = key(cluster)?;
    let source = |it: &meridian_cluster::Reference| TimeSource {
        name: it.name.clone(),
        address: it.address.clone(),
        key: key.clone(),
    };
    Ok(cluster.references.iter().map(source).collect())
}

pub(crate) fn key(cluster: &ClusterFile) -> Result<Option<Key>> {
    let keys = cluster.secrets().map(|secrets| secrets.ntp_keys()).transpose()?;
    let keys = keys.into_iter().flatten().map(|key| Key::new(key.id, *key.bytes.expose()));
    Ok(keys.reduce(Key::also_accepting))
}

fn fault_port(
    cluster: &ClusterFile,
    name: &str,
    control: Option<&Address>,
    bind: Option<IpAddr>,
    insecure: bool,
    target: impl FaultTarget + Send + 'static,
) -> Result<Option<FaultPort>> {
    let Some(control) = control.filter(|_| cluster.settings.allow_faults) else { return Ok(None) };
    let listen = cluster.listen_address(control, bind, insecure)?;
    let port = FaultPort::open(listen, name, FaultToken::of(cluster)?, target);
    Ok(Some(port.with_context(|| format!("cannot bind the fault port {listen}"))?))
}
