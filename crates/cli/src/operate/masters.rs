//! What `status`, `clock`, `drain` and `replace` say of the time masters.

use meridian_cluster::{Change, ClusterFile, Master};
pub use meridian_fleet::{lack_of_quorum, serves};
use meridian_time::Span;
use meridian_timekeeper::MasterStatus;

pub fn state(cluster: &ClusterFile, answer: Option<&MasterStatus>) -> String {
    match answer {
        None => "does not answer".into(),
        Some(it) if cluster.has_time_sources() && !it.has_source => {
            format!("{}, and does not hear its source", it.stage)
        }
        Some(it) if it.is_cut_off && serves(answer) => {
            "serves, but hears too few regions for its nodes to answer".into()
        }
        Some(&MasterStatus { slowed_by: Some(by), .. }) if serves(answer) => {
            let by = Span::from_millis(by.as_micros() / 1_000);
            format!("serves, but hears too few regions, so its nodes answer {by} later")
        }
        Some(it) if it.awaits_step && serves(answer) => {
            "serves, and cannot tell that a step of its source has reached every region".into()
        }
        Some(it) if it.offset != Span::ZERO && !it.is_absorbing && serves(answer) => {
            "serves, and keeps its offset until all masters have seen the step".into()
        }
        Some(it) => it.stage.to_string(),
    }
}

/// After an epoch that the masters go by.
pub fn remind_of_separate_masters(cluster: &ClusterFile) {
    if cluster.listed_masters().next().is_some() && !cluster.is_local() {
        eprintln!("Separate masters take no epochs: `meridian invite` gives each the new file.");
    }
}

/// If the masters in the nodes are not where they should be.
pub fn advise_a_move(cluster: &ClusterFile) -> Option<String> {
    let is_due = cluster.masters.iter().any(|it| it.is_in_node)
        && cluster.move_of_masters(|_| true, |_| false) != Change::default();
    is_due.then(|| {
        "The time masters would survive more on other nodes. Once every group is in place, run `meridian move-masters`."
            .into()
    })
}

/// A sentence, unless there is none.
pub fn describe_offset(offset: Span) -> Option<String> {
    let (by, side) = (offset.abs(), if offset > Span::ZERO { "ahead of" } else { "behind" });
    (offset != Span::ZERO).then(|| {
        format!(
            "Timestamps are {by} {side} the time sources. The masters have booked that as an offset, and \
             absorb it by 0.1 ms a second."
        )
    })
}

/// Whether it is a separate master that still counts, although its region's nodes are all retired.
pub fn is_of_a_drained_region(cluster: &ClusterFile, master: &Master) -> bool {
    !master.is_in_node && cluster.drained_regions().contains(&master.region)
}

/// The masters whose machines or regions have no active node left but had one of `retired`, which an operator may take
/// for unused.
pub fn left_behind<'a>(cluster: &'a ClusterFile, retired: &[String]) -> Vec<&'a Master> {
    let is_left = |master: &&Master| {
        let nodes = || cluster.nodes.iter().filter(|it| it.machine == master.machine);
        match master.is_in_node {
            true => retired.contains(&master.name),
            false if cluster.retired_regions().contains(&master.region) => false,
            false if is_of_a_drained_region(cluster, master) => cluster
                .nodes
                .iter()
                .any(|it| it.region == master.region && retired.contains(&it.name)),
            false => {
                nodes().any(|it| retired.contains(&it.name))
                    && nodes().all(|it| it.retired.is_some())
            }
        }
    };
    cluster.masters.iter().filter(is_left).collect()
}

pub fn warn_of(cluster: &ClusterFile, left: &[&Master]) -> Option<String> {
    let names = Vec::from_iter(left.iter().map(|it| format!("{} on {}", it.name, it.machine)));
    let way = match left.iter().all(|it| it.is_in_node || is_of_a_drained_region(cluster, it)) {
        true => "run `meridian move-masters`",
        false => "see \"Changing the masters\" in docs/deploy.md",
    };
    (!left.is_empty()).then(|| {
        format!(
            "Keep these machines on, although their nodes are retired, since the cluster needs their time masters: \
             {}. To move or remove those, {way}.",
            names.join(", ")
        )
    })
}
