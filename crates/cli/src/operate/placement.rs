//! `meridian placement`: what a cluster file says, without asking any process.

use std::collections::BTreeSet;

use serde::Serialize;

use crate::common::{ClusterArg, Output, table};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Placement {
    epoch: u32,
    nodes: Vec<Share>,
    /// Each group's nodes, the preferred leader first.
    groups: Vec<Vec<String>>,
}

#[derive(Serialize)]
struct Share {
    name: String,
    region: u16,
    weight: u32,
    leaders: usize,
    replicas: usize,
    peers: usize,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let cluster = args.cluster.load()?;
    let groups: Vec<_> = cluster.topology().placement.into_iter().map(|it| it.wanted).collect();
    let nodes = cluster.active_nodes().map(|(id, node)| {
        let held = || groups.iter().filter(|wanted| wanted.contains(&id));
        Share {
            name: node.name.clone(),
            region: node.region,
            weight: node.weight,
            leaders: held().filter(|wanted| wanted[0] == id).count(),
            replicas: held().count(),
            peers: held().flatten().filter(|&&peer| peer != id).collect::<BTreeSet<_>>().len(),
        }
    });
    let name = |&id: &u16| cluster.nodes[usize::from(id)].name.clone();
    let placement = Placement {
        epoch: cluster.epoch,
        nodes: nodes.collect(),
        groups: groups.iter().map(|wanted| wanted.iter().map(name).collect()).collect(),
    };
    args.output.print(&placement, |placement| {
        let rows = placement.nodes.iter().map(|it| {
            [
                it.name.clone(),
                it.region.to_string(),
                it.weight.to_string(),
                it.leaders.to_string(),
                it.replicas.to_string(),
                it.peers.to_string(),
            ]
        });
        table(["NODE", "REGION", "WEIGHT", "LEADERS", "REPLICAS", "PEERS"], rows)
    })
}
