//! `meridian upgrade status` and `finalize`. Finalizing is a new epoch of the cluster file.

use anyhow::{Result, bail, ensure};
use meridian_cluster::{Change, ClusterFile, Upgrade};
use meridian_fleet::{Canvass, Surveyor};
use meridian_model::{FORMAT, Format, RELEASE};
use serde::Serialize;
use serde_json::json;

use super::token::{Common, publish};
use crate::common::table;

#[derive(clap::Args)]
#[command(after_help = "Install the new release on one node at a time, and then finalize. \
                        Until you do, any node can go back to the old release.")]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show each node's release, and the next step.
    Status,
    /// Turn on what this release adds. No node can go back afterwards.
    Finalize {
        /// Nodes that are down, or on a hung disk. They will need this release before they can serve again.
        #[arg(long, value_name = "NODES", value_delimiter = ',')]
        without: Vec<String>,
    },
}

#[derive(Serialize)]
struct Report {
    /// The one that is in force.
    format: Format,
    nodes: Vec<NodeReport>,
    next_step: String,
}

/// A node that does not answer has only its name.
#[derive(Serialize)]
struct NodeReport {
    name: String,
    release: Option<String>,
    /// The one that it follows, and the newest that its release has.
    format: Option<Format>,
    format_max: Option<Format>,
    #[serde(skip)]
    has_hung_disk: bool,
}

pub fn run(Args { command, common }: Args) -> Result<()> {
    let canvass = Canvass::of(&common.load_file()?)?;
    let (format, nodes) = (canvass.newest.format(), survey(&canvass.newest)?);
    let Command::Finalize { without } = command else {
        let report = Report { format, next_step: next_step(format, &nodes), nodes };
        return common.output().print(&report, describe);
    };
    canvass.newest.check_release()?;
    without.iter().try_for_each(|name| canvass.newest.node(name).map(drop))?;
    let epoch = if format == FORMAT {
        canvass.spread()?;
        canvass.newest.epoch
    } else {
        check_ready(&nodes, &without)?;
        let formats = vec![Upgrade::to_this_release()];
        publish(canvass, &Change { formats, ..Change::default() })?
    };
    let result = json!({ "format": FORMAT, "release": RELEASE, "epoch": epoch });
    common.output().print(&result, |_| format!("The cluster has format {FORMAT}, of {RELEASE}."))
}

fn survey(cluster: &ClusterFile) -> Result<Vec<NodeReport>> {
    let surveyor = Surveyor::new(cluster)?;
    let survey = surveyor.survey();
    let nodes = survey.needed_nodes().map(|(id, node)| {
        let status = survey.nodes[usize::from(id)].as_ref().ok();
        NodeReport {
            name: node.name.clone(),
            // Only that release does not give its number.
            release: status
                .map(|it| if it.release.is_empty() { "0.1.0" } else { &it.release }.into()),
            format: status.map(|it| it.format),
            format_max: status.map(|it| it.format_max),
            has_hung_disk: status.is_some_and(|it| it.disk_hung),
        }
    });
    Ok(nodes.collect())
}

fn names(nodes: &[NodeReport], is_chosen: impl Fn(&NodeReport) -> bool) -> Option<String> {
    let chosen: Vec<_> = nodes.iter().filter(|it| is_chosen(it)).map(|it| &*it.name).collect();
    (!chosen.is_empty()).then(|| chosen.join(", "))
}

/// This only keeps nodes in service. One that has the old release after all is shut out, and harms nothing.
fn check_ready(nodes: &[NodeReport], without: &[String]) -> Result<()> {
    if let Some(old) = names(nodes, |it| it.format_max.is_some_and(|max| max < FORMAT)) {
        bail!("nothing was changed: install {RELEASE} on {old} first");
    }
    if let Some(hung) = names(nodes, |it| it.has_hung_disk && !without.contains(&it.name)) {
        bail!(
            "nothing was changed, since the disk of {hung} hangs, and a node is shut out until it has \
             saved the change. Mend each, or name it with --without"
        );
    }
    let silent = names(nodes, |it| it.release.is_none() && !without.contains(&it.name));
    ensure!(
        silent.is_none(),
        "nothing was changed, since {} did not answer. Start each on {RELEASE}, or name it with --without",
        silent.unwrap_or_default()
    );
    Ok(())
}

fn next_step(format: Format, nodes: &[NodeReport]) -> String {
    let newest = nodes.iter().filter_map(|it| it.format_max.zip(it.release.as_ref())).max();
    let Some((format_max, release)) = newest else { return "No node answers.".into() };
    let is_old = |it: &NodeReport| it.format_max.is_some_and(|max| max < format_max);
    if let Some(old) = names(nodes, is_old) {
        format!("Install {release} on {old}, one node at a time.")
    } else if let Some(silent) = names(nodes, |it| it.release.is_none()) {
        format!("Start {silent} on {release}.")
    } else if format < format_max {
        format!("Run `meridian upgrade finalize` with {release}. Until then a node can go back.")
    } else {
        "No upgrade is under way.".into()
    }
}

fn describe(Report { format, nodes, next_step }: &Report) -> String {
    let row = |it: &NodeReport| {
        let [now, max] =
            [it.format, it.format_max].map(|it| it.map_or("-".into(), |it| it.to_string()));
        [it.name.clone(), it.release.clone().unwrap_or("no answer".into()), now, max]
    };
    let rows = table(["NODE", "RELEASE", "FORMAT", "NEWEST FORMAT"], nodes.iter().map(row));
    format!("{rows}\n\nThe cluster has format {format}. {next_step}")
}

#[test]
fn an_upgrade_is_not_finalized_beside_a_hung_disk_unless_its_node_is_named() {
    let check = |has_hung_disk, without: &[String]| {
        let (name, release, format) = ("node2".into(), Some(RELEASE.into()), Some(FORMAT));
        check_ready(
            &[NodeReport { name, release, format, format_max: format, has_hung_disk }],
            without,
        )
    };
    assert!(check(true, &[]).unwrap_err().to_string().contains("the disk of node2 hangs"));
    assert!(check(true, &["node2".into()]).is_ok() && check(false, &[]).is_ok());
}
