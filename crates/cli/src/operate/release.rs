//! `meridian release`: the operator's word that ends a wait which rule 4 would keep up for ever.
//!
//! A restarted replica is silent until all its peers have told it what it may have forgotten. If
//! one of them is gone for good, only a person can decide to do without its word.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use meridian_api::pb::group_status::Role;
use meridian_api::pb::{GroupStatus, ReleaseRequest};
use meridian_fleet::{Goal, Surveyor, block_on};
use meridian_model::{GroupId, NodeId};
use serde_json::json;

use crate::common::{ClusterArg, Output};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Only these groups. [default: every group that has a held replica and no leader]
    #[arg(long = "group", value_name = "GROUP", value_delimiter = ',')]
    groups: Vec<GroupId>,
    /// Instead, let groups go on without a majority that was on these nodes. Their data must be gone
    /// for good: if they are merely cut off, a group may get two leaders.
    #[arg(long, value_name = "NODE", value_delimiter = ',')]
    write_off: Vec<String>,
    /// Do it. Without this, the command only says what may be lost.
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> Result<()> {
    let cluster = args.cluster.load()?;
    let write_off = args.write_off.iter().map(|name| Ok(u32::from(cluster.node(name)?.0)));
    let write_off = write_off.collect::<Result<Vec<_>>>()?;
    let concerned = |replica: &GroupStatus| match replica.role() {
        Role::Held => write_off.is_empty(),
        _ if replica.waiting_for.is_empty() => false,
        Role::CatchingUp => write_off.is_empty(),
        _ => replica.waiting_for.iter().all(|peer| write_off.contains(peer)),
    };
    let surveyor = Surveyor::new(&cluster)?;
    let survey = surveyor.survey();
    // A group with a leader re-admits its replicas safely by itself, so it is never released.
    let stuck = survey.groups_short_of(Goal::Led).into_iter();
    let mut held: BTreeMap<NodeId, Vec<GroupId>> = BTreeMap::new();
    let mut awaited = BTreeSet::new();
    for group in stuck.filter(|group| args.groups.is_empty() || args.groups.contains(group)) {
        for (node, replica) in survey.replicas(group).filter(|it| concerned(it.1)) {
            held.entry(node).or_default().push(group);
            awaited.extend(replica.waiting_for.iter().map(|&peer| survey.name(peer as NodeId)));
        }
    }
    let groups: BTreeSet<_> = held.values().flatten().copied().collect();
    if groups.is_empty() {
        bail!(
            "no such group is both leaderless and waiting for that; see `meridian status --groups`"
        );
    }
    for &group in groups.iter().take(10) {
        eprintln!("{}", survey.describe(group));
    }
    let holders = held.keys().map(|&node| survey.name(node)).collect::<Vec<_>>().join(", ");
    let awaited = awaited.into_iter().collect::<Vec<_>>().join(", ");
    eprintln!(
        "\n{} groups wait, {}\n",
        groups.len(),
        warning(&holders, &awaited, !write_off.is_empty())
    );
    if !args.accept_data_loss {
        bail!("nothing was released; to go ahead, add --accept-data-loss");
    }
    let mut released = BTreeSet::new();
    for (node, groups) in held {
        let request = ReleaseRequest { groups, all_held: false, write_off: write_off.clone() };
        released.extend(block_on(surveyor.client().release(node, request))?);
    }
    args.output.print(&json!({ "released": released }), |_| {
        format!("Released {} groups. Now `meridian replace` the node that is gone.", released.len())
    })
}

fn warning(holders: &str, awaited: &str, writing_off: bool) -> String {
    let risk = match writing_off {
        false => format!(
            "because {holders} restarted and {awaited} cannot say what was forgotten.\n\
             If the disk of {holders} is just as it was when it stopped, releasing loses nothing.\n\
             If it is an older copy, confirmed transfers that it shared only with {awaited} are lost for"
        ),
        true => format!(
            "because without {awaited} they have no majority.\n\
             The old data of {awaited} must never be started again.\n\
             Confirmed transfers that had not reached {holders} are lost for"
        ),
    };
    format!(
        "{risk}\ngood, and one that spans shards may be left half applied. Audit afterwards.\n\
         If {awaited} can be started with its data, do that instead: it is always safe."
    )
}
