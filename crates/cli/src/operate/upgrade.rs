//! `meridian upgrade status` and `check`. Neither changes anything.

use anyhow::{Result, ensure};
use meridian_cluster::ClusterFile;
use meridian_fleet::{Canvass, Surveyor};
use meridian_migration::Readiness;
use meridian_model::{FORMAT, Format, RELEASE};
use serde::Serialize;

use super::token::Common;
use crate::common::table;

#[derive(clap::Args)]
#[command(after_help = "A release of the same format is installed on one node at a time. For a \
                        new format, run `meridian upgrade check`, stop all nodes, run \
                        `meridian migrate` on each host, and start them again.")]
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
    /// Ask every node whether the cluster can be stopped, migrated to this release and started again.
    Check,
}

#[derive(Serialize)]
struct Report {
    /// The newest that a node serves in.
    format: Option<Format>,
    nodes: Vec<NodeReport>,
    next_step: String,
}

/// A node that does not answer has only its name.
#[derive(Serialize)]
struct NodeReport {
    name: String,
    release: Option<String>,
    /// The one that it serves in, and that of its release.
    format: Option<Format>,
    format_max: Option<Format>,
}

pub fn run(Args { command, common }: Args) -> Result<()> {
    match command {
        Command::Status => status(&common),
        Command::Check => check(&common),
    }
}

fn check(common: &Common) -> Result<()> {
    let readiness = meridian_migration::check(&common.load_file()?)?;
    common.output().print(&readiness, |Readiness { obstacles, left_behind }| {
        let later = left_behind.iter().map(|name| {
            format!("{name} does not answer. The restart can do without it: migrate it before its next start.")
        });
        let ready = obstacles.is_empty().then(|| {
            format!("Ready. Stop the cluster, install {RELEASE}, run `meridian migrate` on each host, and start it.")
        });
        Vec::from_iter(later.chain(obstacles.iter().cloned()).chain(ready)).join("\n")
    })?;
    ensure!(readiness.obstacles.is_empty(), "the cluster is not ready for a restart");
    Ok(())
}

fn status(common: &Common) -> Result<()> {
    let nodes = survey(&Canvass::of(&common.load_file()?)?.newest)?;
    let format = nodes.iter().filter_map(|it| it.format).max();
    common.output().print(&Report { format, next_step: next_step(&nodes), nodes }, describe)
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
        }
    });
    Ok(nodes.collect())
}

fn names(nodes: &[NodeReport], is_chosen: impl Fn(&NodeReport) -> bool) -> Option<String> {
    let chosen: Vec<_> = nodes.iter().filter(|it| is_chosen(it)).map(|it| &*it.name).collect();
    (!chosen.is_empty()).then(|| chosen.join(", "))
}

fn next_step(nodes: &[NodeReport]) -> String {
    fn rank(format: Format, release: &str) -> (Format, Vec<u32>) {
        (format, release.split('.').map_while(|it| it.parse().ok()).collect())
    }
    let running = nodes.iter().filter_map(|it| it.format_max.zip(it.release.as_deref()));
    if running.clone().next().is_none() {
        return "No node answers.".into();
    }
    let newest = running.chain([(FORMAT, RELEASE)]).max_by_key(|it| rank(it.0, it.1));
    let (format, release) = newest.expect("this release is among them");
    if let Some(old) = names(nodes, |it| it.format_max.is_some_and(|max| max < format)) {
        format!(
            "The format of {old} is older than that of {release}. Run `meridian upgrade check`, stop \
             those nodes, run `meridian migrate` for each, and start them on {release}."
        )
    } else if let Some(old) = names(nodes, |it| it.release.as_ref().is_some_and(|it| it != release))
    {
        format!("Install {release} on {old}, one node at a time.")
    } else if let Some(silent) = names(nodes, |it| it.release.is_none()) {
        format!("Start {silent} on {release}.")
    } else {
        "No upgrade is under way.".into()
    }
}

fn describe(Report { nodes, next_step, .. }: &Report) -> String {
    let row = |it: &NodeReport| {
        let format = it.format.map_or("-".into(), |it| it.to_string());
        [it.name.clone(), it.release.clone().unwrap_or("no answer".into()), format]
    };
    format!("{}\n\n{next_step}", table(["NODE", "RELEASE", "FORMAT"], nodes.iter().map(row)))
}

#[test]
fn releases_of_one_format_roll_and_another_format_takes_a_restart() {
    let step = |format, release: &str| {
        let node = |name: &str, format, release: &str| {
            let (release, format) = (Some(release.into()), Some(format));
            NodeReport { name: name.into(), release, format, format_max: format }
        };
        next_step(&[node("a", FORMAT, RELEASE), node("b", format, release)])
    };
    assert_eq!(step(FORMAT, RELEASE), "No upgrade is under way.");
    assert_eq!(step(FORMAT, "0.10.0"), "Install 0.10.0 on a, one node at a time.");
    assert!(step(FORMAT - 1, "0.4.0").starts_with("The format of b is older"));
}
