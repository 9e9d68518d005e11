//! `meridian add-node`, `drain`, `replace` and `replicas`.
//!
//! Each only gives the nodes a new epoch of the cluster file. Every group's leader then moves
//! its own replicas, so a move goes on if the command is interrupted.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use meridian_cluster::{Change, ClusterFile, Edit, LOOPBACK, Node, REPLICAS};
use meridian_fleet::{
    Canvass, Fleet, Goal, Lifetime, Quorum, Survey, Surveyor, wait_for_successors,
};
use serde_json::json;

use super::join::Invitation;
use super::masters;
use crate::common::{ClusterArg, Output, Usage};

#[derive(clap::Args)]
pub struct Follow {
    #[command(flatten)]
    pub cluster: ClusterArg,
    /// Return once the file is written. Follow the move with `meridian status --wait settled`.
    #[arg(long)]
    no_wait: bool,
    /// Go on even if most nodes do not answer. They must not be running: if they are merely cut off,
    /// someone else may change the cluster file too. It takes `ca.key`.
    #[arg(long)]
    without_majority: bool,
    /// How long to follow the move. It goes on regardless.
    #[arg(long, default_value_t = 3600)]
    timeout_s: u32,
    #[command(flatten)]
    pub output: Output,
}

#[derive(clap::Args)]
pub struct NewNode {
    /// The physical machine under its host. Nodes on one machine never vouch for each other's
    /// clocks. [default: as the other processes on that host, or else the host]
    #[arg(long)]
    machine: Option<String>,
    /// A part of its region that can fail as a whole. A group's replicas avoid sharing one. Several are dealt to the
    /// nodes in turn. [default: as the node replaced, or none]
    #[arg(long = "zone", value_name = "ZONE", value_delimiter = ',')]
    zones: Vec<String>,
    /// The first of its four ports. [default: as the other nodes, or after those of its host]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=65_531))]
    port: Option<u16>,
    /// Its event loops. [default: as the node replaced, or the last one]
    #[arg(long)]
    lanes: Option<u16>,
    /// Its share of its region's load. [default: as the node replaced, or the last one]
    #[arg(long)]
    weight: Option<u32>,
    /// The NTP server for the time master that it may run. Masters that share a server go wrong together, so give
    /// several for several nodes. [default: as the node replaced, or the one that its region follows least]
    #[arg(long, value_name = "SERVER", value_delimiter = ',', value_parser = meridian_cluster::Source::ntp_server)]
    follows: Vec<meridian_cluster::Source>,
}

#[derive(clap::Args)]
pub struct AddArgs {
    /// A node is added on each host. On a cluster made by `up`, leave them out.
    #[arg(long = "host", value_name = "HOST", value_delimiter = ',')]
    hosts: Vec<String>,
    /// How many to add and start, on a cluster made by `up`.
    #[arg(long, default_value_t = 1, conflicts_with = "hosts",
          value_parser = clap::value_parser!(u16).range(1..=1000))]
    count: u16,
    /// Where they are. It may be the next region, which then begins with all of them. [default: for each node, the region that has the fewest]
    #[arg(long)]
    region: Option<u16>,
    #[command(flatten)]
    new: NewNode,
    #[command(flatten)]
    follow: Follow,
}

#[derive(clap::Args)]
pub struct DrainArgs {
    /// Their names. Switch off any that cannot be reached first.
    #[arg(required = true)]
    nodes: Vec<String>,
    #[command(flatten)]
    follow: Follow,
}

#[derive(clap::Args)]
pub struct ReplaceArgs {
    /// The node to retire. It may be dead. If it cannot be reached, switch it off first.
    node: String,
    /// Where its successor runs. On a cluster made by `up`, leave it out.
    #[arg(long)]
    host: Option<String>,
    #[command(flatten)]
    new: NewNode,
    #[command(flatten)]
    follow: Follow,
}

#[derive(clap::Args)]
pub struct ReplicasArgs {
    /// Copies of each group, from 3 to 7. With 4 or 6, a power cut that kills a machine needs no operator.
    count: u32,
    #[command(flatten)]
    follow: Follow,
}

impl NewNode {
    /// `turn` counts the nodes that the command has drafted before.
    fn applied_to(&self, node: Node, like: &Node, turn: usize) -> Node {
        let zone = self.zones.iter().cycle().nth(turn).cloned().or(node.zone.clone());
        let node = Node { zone, ..node };
        let node = self.port.map_or(node.clone(), |first| node.with_ports_from(first));
        let lanes = self.lanes.unwrap_or(like.lanes);
        let machine = self.machine.clone().unwrap_or(node.machine);
        let source = self.follows.iter().cycle().nth(turn).cloned().or(node.source);
        Node { machine, lanes, source, weight: self.weight.unwrap_or(like.weight), ..node }
    }
}

fn local_host(cluster: &ClusterFile) -> Result<String> {
    ensure!(cluster.is_local(), Usage("say with --host where the new node runs".to_owned()));
    Ok(LOOPBACK.to_owned())
}

pub fn add(args: AddArgs) -> Result<()> {
    let mut canvass = args.follow.canvass()?;
    let hosts = match args.hosts.is_empty() {
        true => vec![local_host(&canvass.newest)?; args.count.into()],
        false => args.hosts,
    };
    let nodes_in = |cluster: &ClusterFile| {
        let mut draft = cluster.clone();
        for (turn, host) in hosts.iter().enumerate() {
            let size =
                |&region: &u16| draft.active_nodes().filter(|it| it.1.region == region).count();
            let region = args.region.or(cluster.active_regions().into_iter().min_by_key(size));
            let node = draft.next_node(region.expect("a cluster has nodes"), host);
            draft.nodes.push(args.new.applied_to(node.clone(), &node, turn));
        }
        draft.nodes.split_off(cluster.nodes.len())
    };
    if let Some(region) = args.region.filter(|it| !canvass.newest.active_regions().contains(it)) {
        canvass = Canvass::of(&super::regions::prepare(&canvass, region, nodes_in)?)?.catch_up()?;
    }
    args.follow.carry_out(&canvass, canvass.newest.adding(nodes_in(&canvass.newest)))
}

pub fn replicas(args: ReplicasArgs) -> Result<()> {
    let (canvass, edits) = (args.follow.canvass()?, vec![Edit::new(REPLICAS, args.count)]);
    let change = Change { edits, ..Change::default() };
    args.follow.carry_out(&canvass, change)
}

pub fn drain(args: DrainArgs) -> Result<()> {
    args.follow
        .carry_out(&args.follow.canvass()?, Change { retire: args.nodes, ..Change::default() })
}

pub fn replace(args: ReplaceArgs) -> Result<()> {
    let canvass = args.follow.canvass()?;
    let cluster = &canvass.newest;
    let (id, old) = cluster.node(&args.node)?;
    ensure!(old.retired.is_none(), "{} is already retired", old.name);
    let host = args.host.map_or_else(|| local_host(cluster), Ok)?;
    let (source, source_key) = (old.source.clone(), old.source_key.clone());
    let zone = cluster.zone_of(old).map(str::to_owned);
    let mut new = Node { source, source_key, zone, ..cluster.next_node(old.region, &host) };
    // Firewalls and probes know those ports. Every node of a local cluster may be started again.
    let are_free = host == old.api.host && !canvass.has_answered(id) && !cluster.is_local();
    if are_free || cluster.nodes.iter().all(|it| it.api.host != host) {
        new = new.with_ports_from(old.api.port);
    }
    let add = vec![args.new.applied_to(new, old, 0)];
    args.follow.carry_out(&canvass, Change { add, retire: vec![args.node], ..Change::default() })
}

impl Follow {
    /// Brings our copy of the file up to date, since the last change may have been made elsewhere.
    pub fn canvass(&self) -> Result<Canvass> {
        Canvass::of(&self.cluster.load()?)?.catch_up()
    }

    pub fn carry_out(&self, canvass: &Canvass, change: Change) -> Result<()> {
        let patience = Duration::from_secs(self.timeout_s.into());
        let later = wait_for_successors(canvass, &change, patience)?;
        let canvass = later.as_ref().unwrap_or(canvass);
        let quorum = if self.without_majority { Quorum::ThoseThatAnswer } else { Quorum::Majority };
        let (mut cluster, missed) = canvass.publish_by(&change, quorum)?;
        let added: Vec<_> = change.add.iter().map(|node| node.name.as_str()).collect();
        eprintln!("Wrote epoch {} of {}.", cluster.epoch, cluster.path.display());
        cluster.outgrown().inspect(|warning| eprintln!("{warning}"));
        let mut fleet = Fleet::of(&std::env::current_exe()?, cluster.clone(), Lifetime::Detached);
        let local = cluster.is_local() && fleet.missing() != fleet.names();
        let mut invitations = Vec::new();
        if local {
            added.iter().try_for_each(|name| fleet.start(name))?;
        } else {
            if canvass.newest.active_nodes().all(|it| missed.contains(&it.1.name)) {
                eprintln!("No node took it. Copy it to each.");
            } else if !missed.is_empty() {
                eprintln!("{} did not take it, and will fetch it from a peer.", missed.join(", "));
            }
            for name in &added {
                match Invitation::make(&cluster, name, canvass) {
                    Ok(invitation) => {
                        eprintln!("{}", invitation.advice());
                        invitations.push(invitation);
                    }
                    Err(error) => eprintln!("{error:#}"),
                }
            }
        }
        if !self.no_wait {
            Surveyor::new(&cluster)?
                .wait_for(Goal::Settled, patience, progress())
                .context("the move goes on; follow it with `meridian status --wait settled`")?;
            cluster = super::move_masters::move_in_steps(&cluster)?;
            if local {
                change.retire.iter().try_for_each(|name| fleet.dismiss(name))?;
            }
        }
        if cluster.secrets.is_some() {
            // One that has not heard of its retirement may yet have to tell the others that it has.
            let is_done = |name: &String| !self.no_wait && !missed.contains(name);
            let (done, rest): (Vec<_>, Vec<_>) = change.retire.iter().cloned().partition(is_done);
            super::cert::revoke_drained(&cluster, &done, rest);
        }
        if !change.edits.is_empty() || !self.no_wait {
            eprintln!("{}", cluster.tolerance());
        }
        masters::advise_a_move(&cluster).filter(|_| self.no_wait).inspect(|it| eprintln!("{it}"));
        let left = masters::left_behind(&cluster, &change.retire);
        let result = json!({
            "epoch": cluster.epoch, "added": added, "retired": change.retire, "settled": !self.no_wait,
            "invitations": invitations, "replicas": cluster.replicas_wanted(),
            "masters_left_behind": Vec::from_iter(left.iter().map(|it| &it.name)),
        });
        self.output.print(&result, |_| match (self.no_wait, change.retire.join(", ")) {
            (true, _) => "Follow the move with `meridian status --wait settled`.".to_owned(),
            (false, retired) if retired.is_empty() => "Every group is in place.".to_owned(),
            (false, retired) => format!("Every group is in place. None needs {retired} any more."),
        })?;
        masters::warn_of(&cluster, &left).inspect(|warning| eprintln!("{warning}"));
        Ok(())
    }
}

/// Writes a line when more groups are in place, and says what it is waiting for when none are.
fn progress() -> impl FnMut(&Survey) -> Result<()> {
    const WIDTH: usize = 30;
    let mut last: Option<(Instant, usize)> = None;
    move |survey| {
        let total = survey.cluster.groups as usize;
        let done = total - survey.groups_short_of(Goal::Settled).len();
        let stuck = last.is_some_and(|(_, before)| before == done);
        let pause = Duration::from_secs(if stuck { 10 } else { 1 });
        if last.is_none_or(|(written, _)| written.elapsed() >= pause) {
            let why = survey.shortfall(Goal::Settled).filter(|_| stuck).unwrap_or_default();
            let bar = "#".repeat(done * WIDTH / total);
            eprintln!("[{bar:.<WIDTH$}] {done} of {total} groups in place  {why}");
            last = Some((Instant::now(), done));
        }
        Ok(())
    }
}
