//! `/metrics`, in Prometheus's text format. The figures are gathered at each scrape, so the hot
//! path updates no shared registry.

use std::fmt::{Display, Write};

use meridian_engine::{Damage, Role};
use meridian_time::{ERROR_BOUND_MAX, Span};

use super::Survey;
use super::backup::BackupWatch;
use super::status::resident_bytes;
use super::totals::Total;
use crate::Node;
use crate::host::cpu_seconds;
use crate::lane::{BOUNDS_MICROS, Histogram};
use crate::port::Ports;

const ROLES: [(&str, Role); 7] = [
    ("damaged", Role::Damaged),
    ("held", Role::Recovering),
    ("catching-up", Role::CatchingUp),
    ("learner", Role::Learner),
    ("follower", Role::Follower),
    ("elected", Role::Elected),
    ("leader", Role::Leader),
];

pub async fn render(node: &Node, watch: Option<&BackupWatch>) -> String {
    let (survey, serving) = node.survey_and_serving().await;
    let mut page = Page::default();
    page.gauge(
        "serving",
        "1 if the node gives timestamps and takes commits.",
        u8::from(serving.is_ok()),
    );
    page.gauge(
        "cluster_epoch",
        "The version of the cluster file followed.",
        node.cluster.load().epoch,
    );
    page.gauge(
        "peers_connected",
        "Open connections to other nodes.",
        node.transport.connected_peers(),
    );
    page.gauge(
        "links_cut",
        "Peers that it reaches only through another node. `meridian status` names them.",
        node.transport.detours().len(),
    );
    page.gauge(
        "filter_bytes",
        "Memory for telling that a transfer is new. It stops at --filter-mib.",
        node.store.stats().filter_bytes,
    );
    page.gauge(
        "batch_period_seconds",
        "How often its lanes start a batch of requests. At 0 everything goes at once.",
        node.lanes.period.get().0.to_duration().as_secs_f64(),
    );
    let disk = node.disk_health(&survey);
    let help = "The age of the oldest write that is not yet durable.";
    page.gauge("disk_wait_seconds", help, disk.wait.as_secs_f64());
    let space = node.disk_space();
    page.gauge("disk_bytes", "The size of the data folder's file system.", space.total_bytes);
    page.gauge(
        "disk_free_bytes",
        "The free space on the data folder's file system.",
        space.free_bytes,
    );
    let help = "The free bytes below which the node has no room for new transfers.";
    page.gauge("disk_reserve_bytes", help, space.reserve_bytes);
    let help = "The groups that it leads which refuse new transfers, since their disks lack room.";
    page.gauge("groups_disk_full", help, survey.led().filter(|it| it.lacks_disk_room).count());
    let (release, format) = (meridian_model::RELEASE, meridian_model::FORMAT);
    page.family("meridian_build_info", "gauge", "Its release and format. The value is 1.")
        .sample(&format!("{{release=\"{release}\",format=\"{format}\"}}"), 1);
    clock(&mut page, node);
    replicas(&mut page, node, &survey);
    requests(&mut page, &survey);
    callers(&mut page, node);
    backup(&mut page, node, watch).await;
    for Total { name, help, count } in node.totals(&survey) {
        let (name, value) = match name.strip_suffix("_nanos") {
            Some(name) => (format!("{name}_seconds"), count as f64 / 1e9),
            None => (name.to_owned(), count as f64),
        };
        page.family(&format!("meridian_{name}_total"), "counter", help).sample("", value);
    }
    page.family("process_cpu_seconds_total", "counter", "User and system time.")
        .sample("", cpu_seconds());
    page.family("process_resident_memory_bytes", "gauge", "Resident memory.")
        .sample("", resident_bytes());
    page.text
}

fn seconds(span: Span) -> f64 {
    span.as_nanos() as f64 / 1e9
}

fn clock(page: &mut Page, node: &Node) {
    let clock = node.clock.diagnostics();
    let bound = clock.error_bound.map_or_else(|| "+Inf".into(), |bound| seconds(bound).to_string());
    page.gauge("clock_error_bound_seconds", "Half the width of the clock's interval.", bound);
    page.gauge(
        "clock_error_limit_seconds",
        "The bound past which it refuses.",
        seconds(ERROR_BOUND_MAX),
    );
    page.gauge("clock_liars_tolerated", "How many masters may lie without harm.", clock.liars);
    page.family("meridian_clock_resyncs_total", "counter", "Times the clock dropped its samples.")
        .sample("", clock.resyncs);
    page.gauge(
        "clock_offset_seconds",
        "How far timestamps are ahead of the time sources, after a step that the masters have yet to absorb.",
        seconds(clock.offset),
    );
    let behind = seconds(node.clock_behind().unwrap_or_default());
    page.gauge("clock_wait_seconds", "How far the clock is below a time that was used.", behind);

    let masters =
        || clock.sources.iter().map(|source| (format!("{{master=\"{}\"}}", source.name), source));
    page.family("meridian_master_doubted", "gauge", "1 if the clock doubts this time master.");
    for (label, source) in masters() {
        page.sample(&label, u8::from(source.doubt.is_some()));
    }
    page.family(
        "meridian_master_offset_seconds",
        "gauge",
        "The master's time less the agreed time.",
    );
    for (label, offset) in masters().filter_map(|(label, source)| Some((label, source.offset?))) {
        page.sample(&label, seconds(offset));
    }
    page.family(
        "meridian_master_booked_seconds",
        "gauge",
        "The offset that the master has booked.",
    );
    for (label, booked) in masters().filter_map(|(label, source)| Some((label, source.booked?))) {
        page.sample(&label, seconds(booked));
    }
    page.family(
        "meridian_master_error_bound_seconds",
        "gauge",
        "Half the width of this master's interval.",
    );
    for (label, bound) in masters().filter_map(|(label, source)| Some((label, source.error_bound?)))
    {
        page.sample(&label, seconds(bound));
    }
}

async fn backup(page: &mut Page, node: &Node, watch: Option<&BackupWatch>) {
    let (cluster, now) = (node.cluster.load_full(), node.clock.read().interval);
    let age = match (watch, now) {
        (Some(watch), Ok(now)) => {
            let age = watch.age(&cluster.id, now.earliest).await;
            age.map_or("+Inf".into(), |it| seconds(it).to_string())
        }
        _ => "NaN".into(),
    };
    let help =
        "How far the backup is behind. +Inf if there is none, and NaN without --show-backup.";
    page.gauge("backup_age_seconds", help, age);
}

fn replicas(page: &mut Page, node: &Node, survey: &Survey) {
    page.family("meridian_replicas", "gauge", "This node's replicas of Raft groups, by role.");
    for (name, role) in ROLES {
        let count = survey.groups().filter(|group| group.role == role).count();
        page.sample(&format!("{{role=\"{name}\"}}"), count);
    }
    let help = "Groups whose replica here was damaged, and which are not yet whole again.";
    page.family("meridian_quarantined", "gauge", help);
    for damage in Damage::ALL {
        let count = survey.quarantined().filter(|it| it.1 == damage).count();
        page.sample(&format!("{{damage=\"{}\"}}", damage.name()), count);
    }
    page.gauge(
        "archive_runs_lacking",
        "Archived runs of which this node is not known to have a sound copy of its own.",
        node.store.archive_health().runs_lacking,
    );
    page.gauge(
        "replicas_disputed",
        "Replicas that serve nothing, since their digests differ with no majority.",
        survey.groups().filter(|group| group.is_disputed).count(),
    );
    page.gauge(
        "replicas_in_breach",
        "Replicas that take no transfers, since one broke a rule of the ledger.",
        survey.groups().filter(|group| group.breach.is_some()).count(),
    );
    page.gauge(
        "replicas_in_disagreement",
        "Replicas that take no transfers, since their group disagrees with another about the ones they share.",
        survey.groups().filter(|group| group.disagreement.is_some()).count(),
    );
    let sharding = node.cluster.load().sharding();
    let help = "Groups with a replica here that take no transfers, as far as this node can tell.";
    page.gauge("groups_stopped", help, node.stopped_groups(survey));
    let led = || survey.led();
    let shards: u32 = led().map(|group| sharding.shards_in(group.group)).sum();
    let wallets: u64 = led().map(|group| u64::from(group.wallets)).sum();
    let prepares: usize = led().map(|group| group.open_prepares).sum();
    page.gauge("cluster_shards", "The shards of the whole cluster.", sharding.shards);
    page.gauge("shards_led", "The shards that this node leads and serves.", shards);
    page.gauge("wallets_led", "The wallets in the shards that this node leads.", wallets);
    let held: u64 = survey.groups().map(|group| u64::from(group.wallets)).sum();
    page.gauge("wallets", "The wallets in all of this node's replicas.", held);
    page.gauge("wallets_max", "How many wallets this node has memory for.", node.wallets_max);
    page.gauge(
        "open_prepares",
        "Undecided transfers in the groups that this node leads.",
        prepares,
    );
    let help =
        "The groups that it leads in which a stand-in takes the place of a node that is gone.";
    page.gauge("groups_with_stand_in", help, led().filter(|it| !it.stand_ins.is_empty()).count());
    let help = "The groups that it leads with a voter that is overdue for a stand-in, and has none that votes yet.";
    page.gauge("groups_unhealed", help, led().filter(|it| it.lost_voter.is_some()).count());
    let on_loan = led().filter(|group| group.on_loan).count();
    page.gauge(
        "groups_borrowed",
        "The groups that it leads for a node that is sick or short of disk.",
        on_loan,
    );
    let sick_by = survey.sickness().map_or(0.0, |it| it.by.to_duration().as_secs_f64());
    page.gauge(
        "sick_by_seconds",
        "How late the node has been, if it is far later than its peers.",
        sick_by,
    );
    let copies = || survey.groups().filter_map(|group| node.store.copy_progress(group.group));
    let missing: u64 = copies().map(|it| it.total_bytes.saturating_sub(it.bytes)).sum();
    page.gauge("copies", "Its replicas that have part of a copy.", copies().count());
    page.gauge(
        "copy_missing_bytes",
        "What the copies under way still lack of their sources' checkpoints.",
        missing,
    );
    let load = f64::from(survey.load()) / 100.0;
    page.gauge("lane_load", "How much of the time its busiest lane runs or waits to.", load);
    page.gauge("lanes", "Threads that run an engine.", survey.reports.len());
}

fn requests(page: &mut Page, survey: &Survey) {
    page.gauge(
        "requests_under_way",
        "Client requests not yet answered.",
        survey.requests_under_way(),
    );
    let help = "From a request's arrival at this node to its answer, commit-wait included.";
    page.family("meridian_request_duration_seconds", "histogram", help);
    let latencies = survey.latencies();
    page.histogram("transfer", &latencies.transfers);
    page.histogram("read", &latencies.reads);
}

fn callers(page: &mut Page, node: &Node) {
    let Ports { api, http, peer, refusals } = &node.ports;
    page.family(
        "meridian_over_limit_total",
        "counter",
        "Requests and connections refused, by limit.",
    );
    for (limit, count) in refusals.totals() {
        page.sample(&format!("{{limit=\"{limit}\"}}"), count);
    }
    page.family("meridian_strangers", "gauge", "Connections that have shown no credential yet.");
    for port in [api, http, peer] {
        page.sample(&format!("{{port=\"{}\"}}", port.name), port.strangers());
    }
    let tokens =
        meridian_cluster::Role::MAIN.map(|it| (format!("{{token=\"{it}\"}}"), api.use_by(it)));
    page.family(
        "meridian_token_connections",
        "gauge",
        "Connections to the API, by the role of their token.",
    );
    tokens.iter().for_each(|(label, (connections, _))| page.sample(label, connections));
    page.family(
        "meridian_token_bytes",
        "gauge",
        "The memory charged to calls, by the role of their token.",
    );
    tokens.iter().for_each(|(label, (_, bytes))| page.sample(label, bytes));
    let help = "When each token that is still accepted will expire, if it will.";
    page.family("meridian_token_expiry_timestamp_seconds", "gauge", help);
    for (name, expires) in node.access.expiries() {
        page.sample(&format!("{{name=\"{name}\"}}"), expires);
    }
    if let Some(expires) = node.keys().and_then(|it| it.expires) {
        let help = "When the node's certificate, or the authority that signed it, will expire.";
        page.gauge("certificate_expiry_timestamp_seconds", help, expires);
    }
}

#[derive(Default)]
struct Page {
    text: String,
    /// The family that samples are being added to.
    name: String,
}

impl Page {
    fn family(&mut self, name: &str, kind: &str, help: &str) -> &mut Self {
        let _ = writeln!(self.text, "# HELP {name} {help}\n# TYPE {name} {kind}");
        name.clone_into(&mut self.name);
        self
    }

    /// `rest` is what follows the family's name: a suffix, labels, both or neither.
    fn sample(&mut self, rest: &str, value: impl Display) {
        let _ = writeln!(self.text, "{}{rest} {value}", self.name);
    }

    fn gauge(&mut self, name: &str, help: &str, value: impl Display) {
        self.family(&format!("meridian_{name}"), "gauge", help).sample("", value);
    }

    fn histogram(&mut self, kind: &str, histogram: &Histogram) {
        let bounds = BOUNDS_MICROS.iter().map(|&micros| (micros as f64 / 1e6).to_string());
        let mut below = 0;
        for (bound, count) in bounds.chain(["+Inf".into()]).zip(histogram.counts) {
            below += count;
            self.sample(&format!("_bucket{{kind=\"{kind}\",le=\"{bound}\"}}"), below);
        }
        self.sample(&format!("_sum{{kind=\"{kind}\"}}"), histogram.sum_micros as f64 / 1e6);
        self.sample(&format!("_count{{kind=\"{kind}\"}}"), below);
    }
}
