//! Whether a running cluster can be stopped, migrated and started again. It only reads, and asks nodes of any release.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::join_all;
use meridian_api::pb::group_status::Role;
use meridian_api::pb::{GroupStatus, NodeStatus};
use meridian_client::Courier;
use meridian_cluster::{ClusterFile, Node, Restored};
use meridian_fleet::{Canvass, Survey, Surveyor, block_on};
use meridian_model::{FORMAT, NodeId, RELEASE};
use serde::Serialize;

const FETCH_WAIT: Duration = Duration::from_secs(3);

#[derive(Serialize)]
pub struct Readiness {
    /// What stands in the way, each in words and with its remedy.
    pub obstacles: Vec<String>,
    /// The silent nodes that the restart can do without.
    pub left_behind: Vec<String>,
}

/// A cluster with nothing to migrate is judged as for any restart.
pub fn check(ours: &ClusterFile) -> Result<Readiness> {
    let mut canvass = Canvass::of(ours)?;
    let surveyor = Surveyor::new(&canvass.newest)?;
    let survey = surveyor.survey();
    if survey.nodes.iter().all(Result::is_err) {
        bail!("no node answers, so nothing was checked. Start the cluster first");
    }
    let mut obstacles = faulty_files(&survey)?;
    if obstacles.is_empty() {
        obstacles.extend(canvass.check_none_parted().err().map(|it| format!("{it:#}.")));
    }
    for region in survey.cluster.drained_regions() {
        obstacles.push(format!(
            "Region {region} is drained, but {RELEASE} would wait for its time masters. Run `meridian cert revoke` \
             for its nodes, or remove those masters from every host's cluster file."
        ));
    }
    let mut left_behind = Vec::new();
    for (id, Node { name, .. }) in survey.needed_nodes() {
        match &survey.nodes[usize::from(id)] {
            Ok(status) => obstacles.extend(trouble_of(status)),
            Err(_) if let Some(why) = reason_to_await(&survey, id) => obstacles.push(format!(
                "{name} does not answer, and the restart would wait for it, since {why}. Migrate \
                 and start it with the others, or `meridian replace` it first."
            )),
            Err(_) => left_behind.push(name.clone()),
        }
    }
    Ok(Readiness { obstacles, left_behind })
}

/// Each host starts with its own copy of the cluster file.
fn faulty_files(survey: &Survey) -> Result<Vec<String>> {
    let cluster = survey.cluster;
    let courier = Courier::new(cluster, meridian_client::Role::Auditor, FETCH_WAIT)?;
    let up =
        Vec::from_iter(survey.needed_nodes().filter(|it| survey.nodes[usize::from(it.0)].is_ok()));
    let texts = block_on(join_all(up.iter().map(|it| courier.fetch_any(it.0))));
    let (mut faults, mut origins) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for ((_, node), text) in up.iter().zip(texts) {
        let name = &*node.name;
        match text.ok().flatten().map(|it| {
            Ok::<_, meridian_cluster::Error>(
                ClusterFile::parse(&it, &cluster.path)?.with_new_time_settings()?.0,
            )
        }) {
            Some(Ok(theirs)) => origins.entry(origin(&theirs)).or_default().push(name),
            Some(Err(error)) => {
                faults.push(format!("{RELEASE} cannot use the cluster file of {name}: {error}."));
            }
            None => faults.push(format!("{name} did not show its cluster file. Check again.")),
        }
    }
    if origins.len() > 1 {
        let each =
            origins.iter().map(|(origin, names)| format!("{origin} on {}", names.join(", ")));
        faults.push(format!(
            "The cluster files differ in `[restored]`: {}. Such nodes would not talk. Give all the same, \
             and empty the data folder of any node that restored another time.",
            Vec::from_iter(each).join("; ")
        ));
    }
    Ok(faults)
}

fn origin(cluster: &ClusterFile) -> String {
    match &cluster.restored {
        Some(Restored { series, ts, .. }) => format!("series {series} at {ts}"),
        None => "none".into(),
    }
}

fn trouble_of(node: &NodeStatus) -> Option<String> {
    let name = &node.name;
    let count = |is_meant: fn(&GroupStatus) -> bool| {
        Some(node.groups.iter().filter(|it| is_meant(it)).count()).filter(|&it| it > 0)
    };
    if node.format_max > FORMAT {
        Some(format!("{name} runs {}, which is newer than {RELEASE}. Install that.", node.release))
    } else if node.disk_hung {
        Some(format!("The disk of {name} hangs, and the restart would wait for it. Mend it first."))
    } else if let Some(replicas) = count(|it| it.disputed || it.role() == Role::Damaged) {
        Some(format!(
            "{replicas} replicas on {name} are damaged, or differ from their peers'. Wait until \
             `meridian status` calls the cluster whole."
        ))
    } else if let Some(replicas) = count(|it| matches!(it.role(), Role::Held | Role::CatchingUp)) {
        Some(format!(
            "{replicas} replicas on {name} have not caught up, and would count as lost if a peer did \
             not come back. Wait until `meridian status` calls the cluster whole."
        ))
    } else {
        count(|it| !it.reconciling.is_empty()).map(|groups| {
            format!(
                "{groups} groups on {name} are still reconciling after a write-off. Wait for that."
            )
        })
    }
}

/// Restarted replicas must hear every voter, and rule out that a silent node has gone on without them.
fn reason_to_await(survey: &Survey, node: NodeId) -> Option<String> {
    let (cluster, up) = (survey.cluster, || survey.nodes.iter().flatten());
    let needs_it = |it: &&GroupStatus| {
        let wanted =
            survey.topology.placement.get(it.group as usize).map_or(&[][..], |it| &it.wanted);
        it.voters.contains(&node.into()) || wanted.contains(&node) && it.voters.len() < wanted.len()
    };
    let groups = up().flat_map(|it| &it.groups).filter(needs_it).map(|it| it.group);
    let region = cluster.nodes[usize::from(node)].region;
    let speaks_for_it =
        |(id, it): (NodeId, &Node)| it.region == region && survey.nodes[usize::from(id)].is_ok();
    match BTreeSet::from_iter(groups).len() {
        0 if !cluster.active_nodes().any(speaks_for_it) => {
            Some("its whole region is silent".into())
        }
        0 if cluster.masters_to_ask(region).any(|it| it.external) => {
            Some("external time servers cannot say that it has no newer cluster file".into())
        }
        0 => None,
        groups => Some(format!("no other node has taken its place in {groups} groups")),
    }
}
