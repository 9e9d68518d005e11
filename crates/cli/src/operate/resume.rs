//! `meridian resume`: lets a group take transfers again, after one of them broke a rule of the ledger
//! or after it found that it disagrees with another group.
//!
//! No copy can undo either. Whether the cause has been found, and the money put right, is for a
//! person to say.

use std::collections::BTreeSet;
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use meridian_api::pb::GroupStatus;
use meridian_fleet::{Survey, Surveyor, block_on};
use meridian_model::GroupId;
use serde_json::json;

use crate::common::{ClusterArg, Output};

/// For the other groups to read their wallets' histories. That goes on after the command has ended.
const RECONCILING_WAIT: Duration = Duration::from_secs(15);
const ELECTION_WAIT: Duration = Duration::from_secs(5);
const POLL_PERIOD: Duration = Duration::from_millis(100);
const GROUPS_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// The group that may go on. Without this or --all, the command only says which groups wait, and why.
    #[arg(long)]
    group: Option<GroupId>,
    /// Every group that has stopped may go on, once it has found its half-applied transfers.
    #[arg(long, conflicts_with = "group")]
    all: bool,
    #[command(flatten)]
    output: Output,
}

/// How far some groups have come after a write-off or a disagreement.
pub struct Reopened {
    pub read_only: BTreeSet<GroupId>,
    /// All that they have ever recorded.
    pub half_applied: u64,
}

pub fn run(args: Args) -> Result<()> {
    let cluster = args.cluster.load()?;
    let surveyor = Surveyor::of_operator(&cluster)?;
    let survey = surveyor.survey();
    let groups = (0..cluster.groups).filter(|&group| args.group.is_none_or(|it| it == group));
    let replicas = groups.flat_map(|group| survey.replicas(group));
    let mut waiting: Vec<_> = replicas.filter(|(_, replica)| replica.is_read_only()).collect();
    for alike in waiting.chunk_by(|a, b| (a.1.group, reason(a.1)) == (b.1.group, reason(b.1))) {
        let nodes: Vec<_> = alike.iter().map(|it| survey.name(it.0)).collect();
        eprintln!("group {} on {}: {}", alike[0].1.group, nodes.join(", "), reason(alike[0].1));
    }
    // A group that is asking the others goes on by itself, unless it is told by name not to wait.
    waiting.retain(|(_, replica)| !args.all || !replica.breach.is_empty());
    ensure!(
        !waiting.is_empty(),
        "no such replica has found a transfer that broke a rule, or disagrees with another group"
    );
    if args.group.is_none() && !args.all {
        bail!("nothing was resumed; to go ahead, add --group or --all");
    }
    for (node, replica) in &waiting {
        block_on(surveyor.client().resume(*node, replica.group))?;
    }
    let groups: BTreeSet<_> = waiting.iter().map(|it| it.1.group).collect();
    let nodes: BTreeSet<_> = waiting.iter().map(|it| it.0).collect();
    let nodes: Vec<_> = nodes.into_iter().map(|node| survey.name(node)).collect();
    let reopened = await_reconciliation(&surveyor, &groups);
    let report = json!({
        "group": args.group,
        "groups": groups,
        "nodes": nodes,
        "read_only": reopened.read_only,
        "half_applied": reopened.half_applied,
    });
    args.output.print(&report, |_| match args.group.filter(|_| reopened.read_only.is_empty()) {
        Some(group) => {
            format!("{reopened}Group {group} takes transfers again on {}.", nodes.join(", "))
        }
        None => {
            let count = groups.len() - reopened.read_only.len();
            format!("{reopened}{count} groups take transfers again.")
        }
    })?;
    ensure!(reopened.read_only.is_empty(), "see `meridian resume` for what the rest wait for");
    Ok(())
}

/// Waits a while for these groups to take transfers, and tells why any does not.
pub fn await_reconciliation(surveyor: &Surveyor, groups: &BTreeSet<GroupId>) -> Reopened {
    let deadline = Instant::now() + RECONCILING_WAIT;
    // By group: when it was last seen to have a leader.
    let mut led_at = vec![];
    loop {
        let survey = surveyor.survey();
        let waiting = groups.iter().filter_map(|&group| read_only_replica(&survey, group));
        let waiting: Vec<_> = waiting.collect();
        // Nothing can come of waiting for a group that has no leader to answer.
        led_at.resize(survey.cluster.groups as usize, Instant::now());
        for (_, since) in (0..).zip(&mut led_at).filter(|it| survey.leader(it.0).is_some()) {
            *since = Instant::now();
        }
        let is_hopeless = led_at.iter().any(|since| since.elapsed() > ELECTION_WAIT);
        if waiting.is_empty() || is_hopeless || Instant::now() > deadline {
            for replica in waiting.iter().take(GROUPS_SHOWN) {
                eprintln!("group {} takes no transfers yet: {}", replica.group, reason(replica));
            }
            let recorded = |&group| survey.replicas(group).map(|it| it.1.half_applied).max();
            let read_only = waiting.iter().map(|it| it.group).collect();
            return Reopened { read_only, half_applied: groups.iter().filter_map(recorded).sum() };
        }
        std::thread::sleep(POLL_PERIOD);
    }
}

/// The leader speaks for its group, if there is one.
fn read_only_replica<'a>(survey: &'a Survey, group: GroupId) -> Option<&'a GroupStatus> {
    let replica = survey.leader(group).or_else(|| survey.replicas(group).next());
    replica.map(|it| it.1).filter(|it| it.is_read_only())
}

fn reason(replica: &GroupStatus) -> &str {
    if replica.breach.is_empty() { &replica.reconciling } else { &replica.breach }
}

/// Whole sentences, each with a space behind it.
impl fmt::Display for Reopened {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.half_applied > 0 {
            let count = self.half_applied;
            write!(
                f,
                "{count} transfers are recorded as half applied, and no resend posts them. "
            )?;
        }
        match self.read_only.len() {
            0 => Ok(()),
            count => write!(f, "{count} groups are still read-only. "),
        }
    }
}
