//! `meridian set`: changes settings and addresses on every host, by an epoch.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use meridian_cluster::{Change, Edit, REPLICAS};
use meridian_fleet::{Canvass, Survey};
use serde_json::json;

use super::move_masters::{move_in_steps, start_masters_for};
use crate::common::{ClusterArg, Output, Usage};

const KEYS: &str = "\
Nodes follow these at once: liars, clock_poll_ms, time_floor_s, commit_wait, heal_after_s, trust_disks,
NAME.follows (an NTP server), and where the others are.
These count from a node's next start: restores, and where it listens itself, which is NAME.host and NAME.port (its first).
NAME.zone moves masters and replicas: follow that with `status --wait settled`.";

#[derive(clap::Args)]
#[command(after_help = KEYS)]
pub struct Args {
    /// Such as heal_after_s=600 or node1.host=db7.example. With none, it shows the settings.
    #[arg(value_name = "KEY=VALUE")]
    edits: Vec<Edit>,
    #[command(flatten)]
    cluster: ClusterArg,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> Result<()> {
    ensure!(
        args.edits.iter().all(|it| it.key != REPLICAS),
        Usage("run `meridian replicas N`, which follows the move".into())
    );
    let mut canvass = Canvass::of(&args.cluster.load()?)?.catch_up()?;
    let mut cluster = canvass.newest.clone();
    if !args.edits.is_empty() {
        let liars = args.edits.iter().rfind(|it| it.key == "liars");
        let liars = liars.and_then(|it| it.value.parse().ok());
        if let Some(liars) = liars.filter(|&it| it > cluster.settings.liars) {
            canvass = Canvass::of(&start_masters_for(&cluster, liars)?)?;
        }
        let change = Change { edits: args.edits, ..Change::default() };
        let missed;
        (cluster, missed) = canvass.publish(&change)?;
        eprintln!("Epoch {} {}.", cluster.epoch, change.describe());
        if !missed.is_empty() {
            eprintln!("{} did not take it, and will fetch it from a peer.", missed.join(", "));
        }
        for name in change.edits.iter().filter_map(|it| it.key.strip_suffix(".host")) {
            super::cert::renew_if_moved(&cluster, name)?;
        }
        super::masters::remind_of_separate_masters(&cluster);
        if liars.is_some() || change.edits.iter().any(Edit::moves_replicas) {
            cluster = move_in_steps(&cluster)?;
        }
    }
    let report = json!({ "epoch": cluster.epoch, "settings": cluster.settings });
    args.output.print(&report, |_| cluster.settings.shared().join("\n"))
}

/// For `status`, if a host's file was edited by hand.
pub fn differences(survey: &Survey) -> Option<String> {
    let answers = survey.cluster.nodes.iter().zip(&survey.nodes);
    let answers = answers.filter_map(|(node, it)| Some((&node.name, it.as_ref().ok()?)));
    let newest = answers.clone().map(|it| it.1.epoch).max()?;
    let answers = answers.filter(|it| it.1.epoch == newest && !it.1.settings.is_empty());
    let mut holders = BTreeMap::<_, Vec<_>>::new();
    for (name, answer) in answers.clone() {
        answer.settings.iter().for_each(|it| holders.entry(it).or_default().push(name));
    }
    let count = answers.count();
    let odd = holders.into_iter().filter(|it| it.1.len() < count).map(|(setting, names)| {
        let more =
            if names.len() > 1 { format!(" and {} more", names.len() - 1) } else { String::new() };
        format!("{setting} on {}{more}", names[0])
    });
    let odd = Some(Vec::from_iter(odd).join(", ")).filter(|it| !it.is_empty())?;
    Some(format!("The nodes' settings differ: {odd}. `meridian set KEY=VALUE` gives all the same."))
}
