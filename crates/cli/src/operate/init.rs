//! `meridian init`: a cluster file and keys for real hosts, from a list of them.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use meridian_cluster::{
    Address, ClusterFile, FILE_NAME, Master, Node, PtpDevice, Reference, Restores, Source,
};
use meridian_timekeeper::cluster::allow_creation;
use serde_json::json;

use super::shape::{ShapeArgs, as_in_file};
use crate::common::{Output, Usage};

/// The processes of a host take their ports from the base upward: a range for masters, one for
/// references, then the nodes'. So with one of each, every host uses the same ones.
const MASTERS_OFFSET: u16 = 1;
const REFERENCES_OFFSET: u16 = 90;
const NODES_OFFSET: u16 = 100;

const HOSTS_FORMAT: &str = "\
The list of hosts has a line for each process, `KIND HOST [KEY=VALUE]...`. `#` starts a comment.

  node      db0.example    region=0 lanes=4 weight=4 follows=ntp.example
  master    time0.example  follows=ntp.example      for a region whose nodes run no masters
  reference time0.example                           a simulated source, for tests

In a region with no `master` line the nodes run the time masters, which takes 2 x liars + 1
machines. `follows` then goes on each node's line, and names an NTP server or a PTP clock.

Keys: region (from 0), name, machine (default: the host), port (the process's first), and for a
node zone, lanes, weight (default: its lanes) and data. Names default to master0, master1, ... and
node0, node1, ... in the order of the list. A master that follows an NTP server may have key, a
file in chrony's format. One that follows a device, such as /dev/ptp0, needs error_us or
error_file, and may have ahead_s. Masters that follow nothing follow the references, if there are
any. Otherwise they keep time among themselves, which only a cluster of one region can.";

#[derive(clap::Args)]
#[command(after_help = HOSTS_FORMAT)]
pub struct Args {
    /// Where to write cluster.toml and secrets/.
    #[arg(long)]
    dir: PathBuf,
    /// The list of hosts, or - for stdin.
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    #[command(flatten)]
    shape: ShapeArgs,
    /// The regions among which wallets have their homes, for good. Give more than the list has, to leave room for
    /// later ones. [default: those of the list]
    #[arg(long)]
    regions: Option<u32>,
    /// Event loops in each node whose line does not say. About half a host's cores is right.
    #[arg(long, default_value_t = 1)]
    lanes: u16,
    /// The folder for nodes' data folders, absolute or relative to the cluster file.
    #[arg(long, default_value = "data")]
    data_root: PathBuf,
    /// On each host masters take the ports from 1 above this, references from 90, nodes from 100.
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..=60_000))]
    base_port: u16,
    /// What becomes of virtual machines. `never`: their memory is never put back from a snapshot, or
    /// cloned. `signalled`: their host then gives them a new generation ID. Without it, processes start
    /// only on bare metal or with VMClock.
    #[arg(long, value_name = "never|signalled", value_parser = as_in_file::<Restores>)]
    restores: Option<Restores>,
    /// Obey `meridian fault`. Never for a cluster that holds real money.
    #[arg(long)]
    allow_faults: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    backup: crate::backup::restore::InitArgs,
}

#[derive(Default)]
struct Processes {
    references: Vec<Reference>,
    masters: Vec<Master>,
    nodes: Vec<Node>,
}

/// The `KEY=VALUE` words of a line that have not been used yet.
struct Keys<'a>(BTreeMap<&'a str, &'a str>);

impl Keys<'_> {
    fn take<T: FromStr>(&mut self, key: &str, default: T) -> Result<T> {
        Ok(self.take_any(key)?.unwrap_or(default))
    }

    fn take_any<T: FromStr>(&mut self, key: &str) -> Result<Option<T>> {
        let parse =
            |it: &str| it.parse().ok().with_context(|| format!("`{it}` is not a valid {key}"));
        self.0.remove(key).map(parse).transpose()
    }

    fn source(&mut self) -> Result<Option<Source>> {
        Ok(Some(match self.0.remove("follows") {
            None => return Ok(None),
            Some(device) if device.starts_with('/') => Source::Ptp(PtpDevice {
                device: device.into(),
                error_us: self.take_any("error_us")?,
                error_file: self.take_any("error_file")?,
                ahead_s: self.take("ahead_s", 0)?,
            }),
            Some(server) => Source::ntp_server(server).map_err(anyhow::Error::msg)?,
        }))
    }

    /// The first port of a process that needs `count`, after `earlier` of its kind on its host.
    fn port(&mut self, first: u16, count: u16, earlier: usize) -> Result<u16> {
        let port = self.take("port", usize::from(first) + usize::from(count) * earlier)?;
        let fits = |port: &u16| port.checked_add(count).is_some();
        u16::try_from(port).ok().filter(fits).with_context(|| format!("port {port} is too high"))
    }
}

impl Processes {
    fn add(&mut self, line: &str, args: &Args) -> Result<()> {
        let words: Vec<_> = line.split_whitespace().take_while(|it| !it.starts_with('#')).collect();
        let (kind, host, rest) = match words[..] {
            [] => return Ok(()),
            [kind, host, ref rest @ ..] => (kind, host, rest),
            [_] => bail!("expected `KIND HOST [KEY=VALUE]...`"),
        };
        Address::from_str(&Address::new(host, 1).to_string())
            .ok()
            .with_context(|| format!("`{host}` is not a host's name or address"))?;
        let pairs = rest.iter().map(|word| word.split_once('=').unwrap_or((word, "")));
        let keys = &mut Keys(pairs.collect());
        let machine = keys.take("machine", host.to_owned())?;
        match kind {
            "reference" => {
                let reference = self.reference(host, keys, args)?;
                self.references.push(Reference { machine, ..reference });
            }
            "ntp" => bail!(
                "nodes ask only Meridian's masters. List a master that follows this server, as in \
                 `master HOST follows={host}`"
            ),
            "master" => {
                let master = self.master(host, keys, args)?;
                self.masters.push(Master { machine, ..master });
            }
            "node" => {
                let node = self.node(host, keys, args)?;
                self.nodes.push(Node { machine, ..node });
            }
            _ => bail!("`{kind}` is not one of reference, master and node"),
        }
        keys.0.keys().next().map_or(Ok(()), |key| bail!("a {kind} has no key `{key}`"))
    }

    fn reference(&self, host: &str, keys: &mut Keys, args: &Args) -> Result<Reference> {
        ensure!(self.references.len() < Reference::COUNT, "there can be only three references");
        let name = keys.take("name", format!("reference{}", self.references.len()))?;
        let earlier = self.references.iter().filter(|it| it.address.host == host).count();
        let port = keys.port(args.base_port + REFERENCES_OFFSET, Reference::PORTS, earlier)?;
        let beside = self.masters.iter().find(|it| it.address.host == host);
        let region = keys.take("region", beside.map_or(0, |master| master.region))?;
        Ok(Reference::on(&name, region, host, port))
    }

    fn master(&self, host: &str, keys: &mut Keys, args: &Args) -> Result<Master> {
        let name = keys.take("name", format!("master{}", self.masters.len()))?;
        let region = keys.take("region", 0)?;
        let earlier = self.masters.iter().filter(|it| it.address.host == host).count();
        let port = keys.port(args.base_port + MASTERS_OFFSET, Master::PORTS, earlier)?;
        let (source, source_key) = (keys.source()?, keys.take_any("key")?);
        Ok(Master { source, source_key, ..Master::on(&name, region, host, port) })
    }

    fn node(&self, host: &str, keys: &mut Keys, args: &Args) -> Result<Node> {
        let name = keys.take("name", format!("node{}", self.nodes.len()))?;
        let earlier = self.nodes.iter().filter(|it| it.api.host == host).count();
        let port = keys.port(args.base_port + NODES_OFFSET, Node::PORTS, earlier)?;
        let lanes = keys.take("lanes", args.lanes)?;
        Ok(Node {
            lanes,
            zone: keys.take_any("zone")?,
            source: keys.source()?,
            source_key: keys.take_any("key")?,
            weight: keys.take("weight", lanes.into())?,
            data_dir: keys.take("data", args.data_root.join(&name))?,
            ..Node::on(&name, keys.take("region", 0)?, host, port)
        })
    }
}

pub fn run(args: Args) -> Result<()> {
    let path = args.dir.join(FILE_NAME);
    ensure!(!path.exists(), "{} exists; a new cluster needs a new folder", path.display());
    let list = match args.hosts.to_str() {
        Some("-") => std::io::read_to_string(std::io::stdin()),
        _ => std::fs::read_to_string(&args.hosts),
    };
    let list = list.with_context(|| format!("cannot read {}", args.hosts.display()))?;
    let mut processes = Processes::default();
    for (number, line) in (1..).zip(list.lines()) {
        let faulty = |error| Usage(format!("line {number} of the list of hosts: {error:#}"));
        processes.add(line, &args).map_err(faulty)?;
    }
    let Processes { references, masters, nodes } = processes;
    let last_region = nodes.iter().map(|node| node.region).max().unwrap_or(0);
    let masters_in = |region| masters.iter().filter(|master| master.region == region).count();
    let fewest = (0..=last_region).map(masters_in).filter(|&it| it > 0).min();
    let regions = args.regions.unwrap_or(u32::from(last_region) + 1);
    let mut shape = args.shape.shape_to_grow(regions, fewest.map(|it| it as u32), &nodes);
    shape.settings.allow_faults = args.allow_faults;
    shape.settings.restores = args.restores;
    let mut cluster = ClusterFile::found(&args.dir, shape, references, masters, nodes);
    cluster.restored = args.backup.restored()?;
    cluster.create()?;
    let format = if cluster.restored.is_some() {
        "--no-start`, then `meridian restore --name"
    } else {
        "--create"
    };
    if let Some(first) = cluster.references.first() {
        allow_creation(&cluster, &first.name)?;
    }
    if !cluster.has_time_sources() {
        eprintln!(
            "No master follows a source, so the time starts at their system clocks and then drifts from UTC. \
             For real time, give each `follows=SERVER`: see docs/clock.md."
        );
    } else if cluster
        .references
        .iter()
        .any(|it| it.address.host != cluster.references[0].address.host)
    {
        eprintln!(
            "Each reference tells its host's system clock, so those must agree, and be within a few milliseconds \
             of every master. Otherwise start anew with `follows=SERVER` for each master: see docs/clock.md."
        );
    }
    if args.restores.is_none() {
        eprintln!(
            "Without --restores, processes start only on bare metal or with VMClock. For other virtual \
             machines, add `restores` to the file's [settings]: see docs/deploy.md."
        );
    }
    let tolerance = cluster.tolerance();
    let report = json!({ "cluster": cluster.path, "id": cluster.id, "survives": tolerance });
    args.output.print(&report, |_| {
        format!(
            "Wrote {}: {} nodes, {} shards in {} groups, safe with {} lying masters a region.\n\
             {tolerance}\n\
             Give each host its file: `meridian invite NAME --to - | ssh HOST meridian join - {format}`.\n\
             docs/deploy.md has the steps.",
            cluster.path.display(),
            cluster.nodes.len(),
            cluster.shards,
            cluster.groups,
            cluster.settings.liars
        )
    })
}
