//! Whether enough time masters serve for what a wait promises.

use std::collections::BTreeMap;

use meridian_cluster::{ClusterFile, Master, Tolerance};
use meridian_model::NodeId;
use meridian_timekeeper::cluster::{ask_masters, counts_the_same};
use meridian_timekeeper::{MasterStatus, Stage};

use crate::{Goal, Survey};

pub fn serves(answer: Option<&MasterStatus>) -> bool {
    answer.is_some_and(|it| it.stage == Stage::Serving)
}

/// The regions whose nodes have no time, or will have none once their samples have run out.
pub fn lack_of_quorum(cluster: &ClusterFile, serves: impl Fn(&str) -> bool) -> Option<String> {
    let lacking = cluster.active_regions().into_iter().filter_map(|region| {
        let asked = Vec::from_iter(cluster.masters_to_ask(region).map(|it| it.name.as_str()));
        let (serving, missing): (Vec<&str>, Vec<_>) =
            asked.iter().partition(|it| serves(it));
        let quorum = cluster.time_quorum(region);
        (serving.len() < quorum).then(|| {
            format!(
                "Only {} masters of region {region} serve, and its nodes need {quorum}. See why not {}, and \
                 the runbook under \"Masters wait\".",
                serving.len(),
                missing.join(", ")
            )
        })
    });
    lacking.reduce(|all, next| all + "\n" + &next)
}

impl Survey<'_> {
    /// By its own answer, or else by the nodes' word, since this host may not reach masters that they do.
    pub fn master_serves(&self, name: &str, answers: &BTreeMap<&str, MasterStatus>) -> bool {
        let mut opinions = self.nodes.iter().flatten().flat_map(|node| &node.masters);
        match answers.get(name) {
            Some(answer) => answer.stage == Stage::Serving,
            None => opinions.any(|it| it.name == name && it.interval.is_some()),
        }
    }

    /// The masters for lack of which the cluster survives less than `goal` says, in words. It does without those of `gone`.
    pub(crate) fn lack_of_masters(&self, goal: Goal, gone: &[NodeId]) -> Option<String> {
        let cluster = self.cluster;
        // Changes of the nodes wait until the groups have settled, and move the masters only then.
        if !matches!(goal, Goal::Healed | Goal::Whole) {
            return None;
        }
        let answers = ask_masters(cluster).unwrap_or_default();
        // It may need one that has gone, and so stop with the next that does.
        let is_outdated = |it: &&Master| {
            answers.get(&*it.name).is_some_and(|answer| !counts_the_same(cluster, it, answer))
        };
        if let Some(Master { name, .. }) = cluster.listed_masters().find(is_outdated) {
            return Some(format!(
                "{name} goes by another list of time masters, so the loss of one could stop the time. Give each separate \
                 master the newest cluster file, as with `meridian invite {name}`"
            ));
        }
        let is_gone = |master: &Master| {
            gone.iter().any(|&it| cluster.nodes[usize::from(it)].machine == master.machine)
        };
        // The nodes' samples outlast a master by 10 s.
        let has_stopped = |master: &Master| {
            cluster.node(&master.name).is_ok_and(|it| self.nodes[usize::from(it.0)].is_err())
        };
        let is_missed = |it: &Master| {
            !is_gone(it) && (has_stopped(it) || !self.master_serves(&it.name, &answers))
        };
        let missed =
            Vec::from_iter(cluster.masters.iter().filter(|it| is_missed(it)).map(|it| &*it.name));
        if missed.is_empty() {
            return None;
        }
        let best = cluster.tolerance_of_nodes(|it| !is_gone(it));
        let now = cluster.tolerance_of_nodes(|it| !is_gone(it) && !is_missed(it));
        let zones = |it: &Tolerance| it.zones.iter().filter(|it| it.stops_the_time).count();
        let falls_short = match goal {
            Goal::Healed => now.masters_down < best.masters_down.min(1),
            _ => now.masters_down < best.masters_down || zones(&now) > zones(&best),
        };
        falls_short.then(|| {
            format!(
                "the time masters of {} do not serve, so the loss of more nodes could stop the time. If a node \
                 stays down, run `meridian move-masters`, or `meridian replace` it",
                missed.join(", ")
            )
        })
    }
}
