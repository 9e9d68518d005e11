//! `meridian changes`: whose token made each epoch of the cluster file, and gave each release, write-off and resume.

use anyhow::Result;
use meridian_fleet::{Canvass, Surveyor};
use serde::Serialize;

use crate::common::{ClusterArg, Output};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    #[command(flatten)]
    output: Output,
}

#[derive(Default, Serialize)]
struct Report {
    epochs: Vec<Epoch>,
    commands: Vec<Given>,
    /// Their commands are missing.
    silent_nodes: Vec<String>,
}

#[derive(Serialize)]
struct Epoch {
    epoch: u32,
    token: Option<String>,
    what: String,
}

#[derive(Serialize)]
struct Given {
    time: String,
    node: String,
    token: String,
    what: String,
}

pub fn run(args: Args) -> Result<()> {
    let cluster = Canvass::of(&args.cluster.load()?)?.newest;
    let mut report = Report::default();
    for epoch in 1..=cluster.epoch {
        let change = cluster.change_in(epoch);
        report.epochs.push(Epoch { epoch, what: change.describe(), token: change.by });
    }
    for (node, answer) in cluster.nodes.iter().zip(Surveyor::new(&cluster)?.survey().nodes) {
        if answer.is_err() && node.retired.is_none() {
            report.silent_nodes.push(node.name.clone());
        }
        for it in answer.into_iter().flat_map(|it| it.commands) {
            let time =
                jiff::Timestamp::from_second(it.unix_seconds).unwrap_or_default().to_string();
            report.commands.push(Given {
                time,
                node: node.name.clone(),
                token: it.token,
                what: it.what,
            });
        }
    }
    report.commands.sort_by(|a, b| a.time.cmp(&b.time));
    args.output.print(&report, text)
}

fn text(Report { epochs, commands, silent_nodes }: &Report) -> String {
    let epochs = epochs.iter().map(|Epoch { epoch, token, what }| {
        let author = token.as_ref().map_or("with no author".into(), |it| format!("by {it}"));
        let what = if what.is_empty() { "changes nothing else" } else { what };
        format!("Epoch {epoch}, {author}: {what}\n")
    });
    let commands = commands
        .iter()
        .map(|Given { time, node, token, what }| format!("{time} on {node}, by {token}: {what}\n"));
    let silent = silent_nodes
        .iter()
        .map(|it| format!("{it} does not answer, so its commands are missing.\n"));
    let text: String = epochs.chain(commands).chain(silent).collect();
    if text.is_empty() {
        "Nothing has been changed since the cluster was founded.".into()
    } else {
        text
    }
}
