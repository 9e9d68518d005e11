//! `meridian status`: every process, and whatever keeps the cluster from being as its file says.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use meridian_api::pb::group_status::Role;
use meridian_fleet::{Goal, Survey, Surveyor, running};
use meridian_time::Span;
use meridian_timekeeper::cluster::{ask_masters, ask_protections};
use serde::Serialize;

use super::disks::DiskReport;
use super::{masters, protection};
use crate::common::{ClusterArg, Output, Usage, table};
use crate::ledger::explained;

/// A group that is only changing its leader has not stopped.
const ELECTION: Duration = Duration::from_millis(1_500);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// First wait until the cluster is in this state, and exit with 1 if it does not get there.
    #[arg(long, value_enum, value_name = "STATE")]
    wait: Option<State>,
    /// How long to wait.
    #[arg(long, default_value_t = 120, requires = "wait")]
    timeout_s: u32,
    /// With `--wait whole`: nodes that are down, and that no restart may have to wait for.
    #[arg(long, value_name = "NODES", value_delimiter = ',', requires = "wait")]
    without: Vec<String>,
    /// Also show every replica of every group.
    #[arg(long)]
    groups: bool,
    #[command(flatten)]
    output: Output,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum State {
    /// Every group has a leader that can commit.
    Led,
    /// Every group has all its voters, be it with a stand-in for a node that is gone, and the time can do without another node.
    Healed,
    /// Every group is led, and every node serves.
    Serving,
    /// Every replica votes and enough time masters serve, so any one node may now be stopped.
    Whole,
    /// Every leader is the preferred one, unless that one is sick.
    Settled,
}

#[derive(Serialize)]
struct Report {
    epoch: u32,
    nodes: Vec<NodeReport>,
    masters: Vec<MasterReport>,
    references: Vec<ReferenceReport>,
    /// How far timestamps are ahead of the time sources, on the node where that is farthest either way.
    booked_offset_ns: i64,
    /// The regions in which too few masters serve.
    masters_lacking: Option<String>,
    /// The masters on machines whose nodes are all retired.
    masters_left_behind: Option<String>,
    /// If `move-masters` would move some.
    masters_misplaced: Option<String>,
    /// Or with one that cannot commit.
    groups_without_leader: usize,
    /// The shards that take no transfers, for whatever reason, and one of their groups in words.
    shards_stopped: u32,
    stopped_example: Option<String>,
    /// The shards that refuse new transfers, since too few of their replicas have room on their disks.
    shards_disk_full: u32,
    /// What has become of the groups of nodes that are gone.
    healing: Option<String>,
    /// A node that runs but whose peers refuse it, and what ends that.
    shut_out: Option<String>,
    /// Whom the held replicas of leaderless groups wait for, and what ends that.
    waits: Option<String>,
    /// Two leaders that cannot talk because their cluster files have parted, and what ends that.
    parted_leaders: Option<String>,
    /// If the nodes' files differ in a setting, and what ends that.
    settings_differ: Option<String>,
    /// If some nodes have no group to lead.
    outgrown: Option<String>,
    /// What keeps the cluster from being settled.
    trouble: Option<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    groups: Vec<String>,
}

#[derive(Default, Serialize)]
struct NodeReport {
    name: String,
    region: u16,
    /// The base URL of its API in JSON.
    http_api: String,
    zone: Option<String>,
    /// Known if the node answers or is on this host.
    pid: Option<u32>,
    data_dir: PathBuf,
    serving: bool,
    not_serving_because: Option<String>,
    /// If it is slow or hangs.
    disk_trouble: Option<String>,
    /// Why it does not follow the cluster file on its host.
    cluster_file_trouble: Option<String>,
    archived_runs_lacking: u64,
    archive_failure: Option<String>,
    disk: Option<DiskReport>,
    /// Why it gives up its leads, although it serves.
    sick_because: Option<String>,
    retired: bool,
    error_bound_us: Option<u64>,
    /// What protects its machine against restores, if it answers.
    restore_protection: Option<String>,
    /// The shards that it leads.
    leaders: u32,
    groups_led: u32,
    /// Of those, the ones that it leads for a sick node.
    groups_borrowed: usize,
    load_percent: u32,
    replicas: usize,
    held: usize,
    /// The replicas that it has in place of a node that is gone.
    stand_ins: usize,
    /// The groups whose replica here was damaged and is not yet repaired, and what was wrong.
    quarantined: std::collections::BTreeMap<u32, String>,
    /// The peers to which its own link is cut, each with the node through which it reaches them.
    detours: std::collections::BTreeMap<String, String>,
    /// What its unfinished copies lack of their sources' checkpoints.
    copy_missing_bytes: u64,
    cpu_seconds: f64,
    resident_bytes: u64,
    counters: std::collections::BTreeMap<String, u64>,
}

#[derive(Serialize)]
struct MasterReport {
    name: String,
    region: u16,
    /// Known if it is on this host.
    pid: Option<u32>,
    address: String,
    serving: bool,
    /// With its region, so that nothing needs it.
    retired: bool,
    /// It answers, and has a source that it does not hear.
    lacks_source: bool,
    /// What it says of itself, such as what it waits for.
    state: String,
    /// How far its time is ahead of its source's, if it answers.
    booked_offset_ns: Option<i64>,
    doubted_by: usize,
    /// What a node of its region makes of it: a doubting one, if there is any.
    verdict: Option<String>,
    restore_protection: Option<String>,
}

#[derive(Serialize)]
struct ReferenceReport {
    name: String,
    /// Known if it is on this host.
    pid: Option<u32>,
    /// Whether it answers. The masters follow all that do.
    active: bool,
    state: &'static str,
    restore_protection: Option<String>,
}

pub fn run(args: Args) -> Result<()> {
    let cluster = args.cluster.load()?;
    let gone = args.without.iter().map(|name| Ok(cluster.node(name)?.0));
    let gone = gone.collect::<Result<Vec<_>>>()?;
    ensure!(
        gone.is_empty() || matches!(args.wait, Some(State::Whole)),
        Usage("--without goes only with `--wait whole`".into())
    );
    let (surveyor, patience) =
        (Surveyor::new(&cluster)?, Duration::from_secs(args.timeout_s.into()));
    let waited = args.wait.map_or(Ok(()), |state| {
        let goal = match state {
            State::Led => Goal::Led,
            State::Healed => Goal::Healed,
            State::Serving => Goal::Serving,
            State::Whole => return surveyor.wait_for_whole_without(&gone, patience),
            State::Settled => Goal::Settled,
        };
        surveyor.wait_for(goal, patience, |_| Ok(()))
    });
    let began = Instant::now();
    let mut survey = explained(args.output, surveyor.permitted_survey())?;
    while args.wait.is_none() && !survey.stopped_groups().is_empty() && began.elapsed() < ELECTION {
        std::thread::sleep(Duration::from_millis(100));
        survey = surveyor.survey();
    }
    let successor = surveyor.successor(&survey)?;
    let survey = successor.as_ref().map_or(survey, Surveyor::survey);
    let report = report(&survey, args.groups)?;
    args.output.print(&report, render)?;
    let stopped = report.shards_stopped;
    ensure!(args.wait.is_some() || stopped == 0, "{stopped} shards cannot commit");
    ensure!(args.wait.is_some() || report.shut_out.is_none(), "a node is shut out by its peers");
    ensure!(args.wait.is_some() || report.masters_lacking.is_none(), "too few time masters serve");
    let full = report.shards_disk_full;
    ensure!(args.wait.is_some() || full == 0, "{full} shards lack disk space for new transfers");
    ensure!(
        args.wait.is_some() || report.parted_leaders.is_none(),
        "some transfers cannot commit until the cluster files are mended"
    );
    waited
}

fn report(survey: &Survey, groups: bool) -> Result<Report> {
    let cluster = survey.cluster;
    let here = running(&cluster.path);
    let pid = |name: &str| here.get(name).map(|process| process.pid);
    let nodes = (0..).zip(&cluster.nodes).zip(&survey.nodes).map(|((id, node), answer)| {
        let known = NodeReport {
            name: node.name.clone(),
            region: node.region,
            http_api: cluster.http_api(node),
            zone: cluster.zone_of(node).map(str::to_owned),
            pid: pid(&node.name),
            data_dir: cluster.locate(&node.data_dir),
            retired: node.retired.is_some(),
            ..NodeReport::default()
        };
        match answer {
            Err(why) => NodeReport { not_serving_because: Some(why.clone()), ..known },
            Ok(it) => NodeReport {
                pid: Some(it.pid),
                data_dir: it.data_dir.clone().into(),
                serving: it.serving,
                not_serving_because: (!it.serving).then(|| it.not_serving_because.clone()),
                archived_runs_lacking: it.archived_runs_lacking,
                archive_failure: Some(it.archive_failure.clone()).filter(|it| !it.is_empty()),
                disk_trouble: Some(it.disk_trouble.clone()).filter(|it| !it.is_empty()),
                cluster_file_trouble: Some(it.cluster_file_trouble.clone())
                    .filter(|it| !it.is_empty()),
                disk: it.disk_space.map(DiskReport::from),
                sick_because: Some(it.sick_because.clone()).filter(|it| !it.is_empty()),
                error_bound_us: it.error_bound_nanos.map(|it| it.unsigned_abs().div_ceil(1000)),
                restore_protection: Some(it.restore_protection.clone()),
                leaders: it.shards_led,
                groups_led: it.groups_led,
                groups_borrowed: it.groups.iter().filter(|replica| replica.on_loan).count(),
                load_percent: it.load_percent,
                replicas: it.groups.len(),
                held: it.groups.iter().filter(|replica| replica.role() == Role::Held).count(),
                stand_ins: it
                    .groups
                    .iter()
                    .filter(|replica| replica.stand_ins.contains(&id))
                    .count(),
                quarantined: it.quarantined.clone().into_iter().collect(),
                detours: it.detours.clone().into_iter().collect(),
                copy_missing_bytes: (it.groups.iter().filter_map(|replica| replica.copy))
                    .map(|copy| copy.total_bytes.saturating_sub(copy.bytes))
                    .sum(),
                cpu_seconds: it.cpu_seconds,
                resident_bytes: it.resident_bytes,
                counters: it.counters.clone().into_iter().collect(),
                ..known
            },
        }
    });
    let (protections, answers) = std::thread::scope(|scope| {
        let answers = scope.spawn(|| ask_masters(cluster));
        anyhow::Ok((ask_protections(cluster)?, answers.join().expect("it does not panic")?))
    })?;
    let retired_regions = cluster.retired_regions();
    let protection_of = |name: &str| protections.get(name).map(|it| it.name().to_owned());
    let masters = cluster.masters.iter().map(|master| {
        let opinions = survey.nodes.iter().flatten().flat_map(|node| &node.masters);
        let opinions = opinions.filter(|opinion| opinion.name == master.name);
        let answer = answers.get(master.name.as_str());
        MasterReport {
            serving: masters::serves(answer),
            retired: retired_regions.contains(&master.region),
            lacks_source: cluster.has_time_sources() && answer.is_some_and(|it| !it.has_source),
            state: masters::state(cluster, answer),
            booked_offset_ns: answer.map(|it| it.offset.as_nanos()),
            name: master.name.clone(),
            region: master.region,
            pid: pid(&master.name),
            address: master.address.to_string(),
            restore_protection: protection_of(&master.name),
            doubted_by: opinions.clone().filter(|opinion| opinion.doubted).count(),
            verdict: opinions.max_by_key(|it| it.doubted).map(|it| it.verdict.clone()),
        }
    });
    let references = cluster.references.iter().map(|reference| {
        let restore_protection = protection_of(&reference.name);
        let active = restore_protection.is_some();
        let state = if active { "active" } else { "does not answer" };
        ReferenceReport {
            name: reference.name.clone(),
            pid: pid(&reference.name),
            restore_protection,
            active,
            state,
        }
    });
    let offsets = survey.nodes.iter().flatten().map(|it| it.clock_offset_nanos);
    let retired = cluster.nodes.iter().filter(|it| it.retired.is_some()).map(|it| it.name.clone());
    let masters_lacking =
        masters::lack_of_quorum(cluster, |name| survey.master_serves(name, &answers));
    let shut_out = survey.shut_out();
    let stopped = survey.stopped_groups();
    let replicas = survey.nodes.iter().flatten().flat_map(|node| &node.groups);
    let full: BTreeSet<_> = replicas.filter(|it| it.lacks_disk_room).map(|it| it.group).collect();
    Ok(Report {
        epoch: cluster.epoch,
        nodes: nodes.filter(|node| !node.retired || node.pid.is_some()).collect(),
        masters: masters.collect(),
        references: references.collect(),
        booked_offset_ns: offsets.max_by_key(|it| it.unsigned_abs()).unwrap_or(0),
        masters_lacking,
        masters_left_behind: masters::warn_of(
            cluster,
            &masters::left_behind(cluster, &Vec::from_iter(retired)),
        ),
        masters_misplaced: masters::advise_a_move(cluster),
        groups_without_leader: survey.groups_short_of(Goal::Led).len(),
        shards_stopped: stopped.iter().map(|&group| cluster.sharding().shards_in(group)).sum(),
        stopped_example: stopped.first().map(|&group| survey.describe(group)),
        shards_disk_full: full.iter().map(|&group| cluster.sharding().shards_in(group)).sum(),
        healing: survey.healing(),
        // Their advice is for nodes that are down or cut off.
        waits: survey.waits().filter(|_| shut_out.is_none()),
        shut_out,
        parted_leaders: survey.parted_leaders()?,
        settings_differ: super::set::differences(survey),
        outgrown: cluster.outgrown(),
        trouble: survey.shortfall(Goal::Settled),
        groups: (0..cluster.groups).filter(|_| groups).map(|it| survey.describe(it)).collect(),
    })
}

fn render(report: &Report) -> String {
    fn or_dash(value: Option<impl ToString>) -> String {
        value.map_or("-".to_owned(), |value| value.to_string())
    }
    let nodes = report.nodes.iter().map(|it| {
        let serving = if it.sick_because.is_some() { "serving, but sick" } else { "serving" };
        let state = it.not_serving_because.as_deref().unwrap_or(serving);
        let state =
            it.disk_trouble.as_ref().map_or(state.into(), |it| format!("{state}, and {it}"));
        [
            it.name.clone(),
            it.region.to_string(),
            or_dash(it.pid),
            or_dash(it.error_bound_us.map(|us| format!("±{:.3} ms", us as f64 / 1e3))),
            format!("{}%", it.load_percent),
            or_dash(it.disk.as_ref().map(|it| format!("{}%", it.used_percent))),
            it.leaders.to_string(),
            it.replicas.to_string(),
            it.held.to_string(),
            if it.retired { format!("retired; {state}") } else { state },
        ]
    });
    let masters = report.masters.iter().map(|it| {
        let verdict = or_dash(it.verdict.as_ref());
        [
            it.name.clone(),
            it.region.to_string(),
            or_dash(it.pid),
            it.address.clone(),
            it.state.clone(),
            verdict,
        ]
    });
    let header = [
        "NODE",
        "REGION",
        "PID",
        "CLOCK",
        "LOAD",
        "DISK",
        "SHARDS LED",
        "REPLICAS",
        "RECOVERING",
        "STATE",
    ];
    let mut text = table(header, nodes) + "\n";
    text += &(table(["MASTER", "REGION", "PID", "ADDRESS", "STATE", "VERDICT"], masters) + "\n");
    if !report.references.is_empty() {
        let row = |it: &ReferenceReport| [it.name.clone(), or_dash(it.pid), it.state.to_owned()];
        text += &(table(["REFERENCE", "PID", "STATE"], report.references.iter().map(row)) + "\n");
    }
    let protections = (report.nodes.iter().map(|it| (&it.name, &it.restore_protection)))
        .chain(report.masters.iter().map(|it| (&it.name, &it.restore_protection)))
        .chain(report.references.iter().map(|it| (&it.name, &it.restore_protection)));
    text += &protection::describe(protections);
    text.extend(report.groups.iter().map(|group| format!("{group}\n")));
    for node in report.nodes.iter().filter(|node| !node.quarantined.is_empty()) {
        let groups = node.quarantined.iter().take(10).map(|(id, what)| format!("{id} ({what})"));
        text += &format!(
            "{} has {} damaged replicas under repair, such as of group {}. Keep its data folder.\n",
            node.name,
            node.quarantined.len(),
            groups.collect::<Vec<_>>().join(", ")
        );
    }
    for node in &report.nodes {
        text.extend(node.sick_because.iter().map(|why| format!("{} is sick: {why}.\n", node.name)));
    }
    for node in &report.nodes {
        let warning = node.disk.as_ref().and_then(DiskReport::warning);
        text.extend(warning.map(|warning| format!("The disk of {} {warning}.\n", node.name)));
        let failure = node.archive_failure.iter();
        text.extend(failure.map(|why| format!("The archive fails for {}: {why}\n", node.name)));
    }
    if report.shards_disk_full > 0 {
        text += &format!(
            "{} shards refuse new transfers until their disks have room. Free some, or add nodes.\n",
            report.shards_disk_full
        );
    }
    let offset = masters::describe_offset(Span::from_nanos(report.booked_offset_ns));
    let notes = [
        &report.masters_lacking,
        &report.masters_left_behind,
        &report.masters_misplaced,
        &offset,
        &report.healing,
        &report.waits,
        &report.parted_leaders,
        &report.settings_differ,
        &report.outgrown,
    ];
    text.extend(notes.into_iter().flatten().map(|it| format!("{it}\n")));
    if let Some(group) = &report.stopped_example {
        text +=
            &format!("{} shards cannot commit, such as those of {group}.\n", report.shards_stopped);
    }
    for NodeReport { name, detours, cluster_file_trouble, .. } in &report.nodes {
        text.extend(cluster_file_trouble.iter().map(|why| {
            format!("{name} ignores the cluster file on its host, so mend that before it restarts: {why}\n")
        }));
        text.extend(detours.iter().map(|(peer, through)| {
            format!("The link from {name} to {peer} is cut. Its traffic goes through {through}.\n")
        }));
    }
    let settled = match report.nodes.iter().map(|node| node.groups_borrowed).sum() {
        0 => "Every group is whole and led by its preferred node.".to_owned(),
        lent => {
            format!("Every group is whole. Sick or full nodes have left {lent} to other leaders.")
        }
    };
    let settled = reservations(report).fold(settled, |text, it| format!("{text} But {it}."));
    text + report.shut_out.as_ref().or(report.trouble.as_ref()).unwrap_or(&settled)
}

/// What is amiss although every group is whole.
fn reservations(report: &Report) -> impl Iterator<Item = String> {
    let nodes = report.nodes.iter();
    let disks =
        nodes.clone().filter_map(|it| Some(format!("{} {}", it.name, it.disk_trouble.as_ref()?)));
    let masters = report.masters.iter().filter(|it| !it.retired);
    let others = [
        (nodes.clone().any(|it| !it.detours.is_empty()), "a link is cut"),
        (nodes.clone().any(|it| it.archive_failure.is_some()), "the archive fails"),
        (
            nodes.clone().any(|it| it.cluster_file_trouble.is_some()),
            "a node ignores its cluster file",
        ),
        (report.settings_differ.is_some(), "the nodes' settings differ"),
        (masters.clone().any(|it| !it.serving), "a time master does not serve"),
        (masters.clone().any(|it| it.lacks_source), "a time master does not hear its source"),
        (report.references.iter().any(|it| !it.active), "a reference does not answer"),
    ];
    disks.chain(others.into_iter().filter(|it| it.0).map(|it| it.1.to_owned()))
}
