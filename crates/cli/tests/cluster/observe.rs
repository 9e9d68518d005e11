//! Metrics, alerts, health and the console. These need `promtool` and `chromium` on the PATH.

use std::process::Command;
use std::time::{Duration, Instant};

use meridian_api::Bearer;
use meridian_cluster::Role;
use meridian_fleet::PATIENCE;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;

use crate::access::{channel, curl, token};
use crate::harness::{Cluster, Ran, eventually};

const ALERTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.yml");

/// Looks again until `look` shows all of `wanted`, and returns what it showed.
pub fn once_it_shows(wanted: &[&str], look: impl Fn() -> String) -> String {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let seen = look();
        let Some(missing) = wanted.iter().find(|&text| !seen.contains(text)) else { return seen };
        assert!(Instant::now() < deadline, "`{missing}` is not in:\n{seen}");
        std::thread::sleep(Duration::from_millis(200));
    }
}

/// All that a tool printed, which must have succeeded.
fn output_of(tool: &mut Command) -> String {
    let program = tool.get_program().to_owned();
    Ran(tool.output().unwrap_or_else(|error| panic!("cannot run {program:?}: {error}"))).succeeds()
}

impl Cluster {
    pub fn metrics(&self) -> String {
        curl(self, "https", "/metrics", &["--oauth2-bearer", &token(self, Role::Auditor)]).1
    }

    pub fn health(&self) -> ServingStatus {
        self.health_of("")
    }

    pub fn health_of(&self, service: &str) -> ServingStatus {
        let request = HealthCheckRequest { service: service.into() };
        meridian_fleet::block_on(async {
            let bearer = Bearer::new(&token(self, Role::Auditor)).unwrap();
            let mut health = HealthClient::with_interceptor(channel(self).await, bearer);
            health.check(request).await.unwrap().into_inner().status()
        })
    }

    /// The console's document, after its script has run.
    pub fn console(&self) -> String {
        let (token, address) = (token(self, Role::Auditor), &self.fleet.cluster().nodes[0].http);
        document_at(&format!("http://auditor:{token}@{address}/"), "--virtual-time-budget=3000")
    }
}

/// `wait` is the browser's flag for how long the page runs.
pub fn document_at(url: &str, wait: &str) -> String {
    let profile = tempfile::tempdir().unwrap();
    let mut chromium = Command::new("chromium");
    chromium.args(["--headless", "--disable-gpu", "--disable-quic", "--no-first-run"]);
    chromium.args(["--disable-background-networking", "--disable-component-update"]);
    chromium.args(["--disable-sync", wait, "--dump-dom"]);
    chromium.arg(format!("--user-data-dir={}", profile.path().display()));
    if rustix::process::geteuid().is_root() {
        chromium.arg("--no-sandbox");
    }
    output_of(chromium.arg(url)).split("</html>").next().unwrap().to_owned()
}

#[test]
fn metrics_pass_promtool_and_they_and_health_follow_the_clock() {
    let mut cluster = Cluster::start();
    cluster.open(2, 5);
    cluster.pay(1, &[(1, -5), (2, 5)]);
    cluster.run("token add brief --role auditor --expires 1h").succeeds();
    let metrics = once_it_shows(
        &["meridian_serving 1", "meridian_cluster_shards 12", "name=\"brief\""],
        || cluster.metrics(),
    );
    eventually("it is healthy", || cluster.health() == ServingStatus::Serving);
    let probes =
        |cluster: &Cluster| ["/livez", "/readyz"].map(|it| curl(cluster, "http", it, &[]).0);
    eventually("it is ready", || probes(&cluster) == [200, 200]);
    promtool_accepts(&cluster, &metrics);

    output_of(Command::new("promtool").args(["check", "rules", ALERTS]));
    let stories = ALERTS.replace("alerts.yml", "alerts-test.yml");
    output_of(Command::new("promtool").args(["test", "rules", &stories]));
    let alerts = std::fs::read_to_string(ALERTS).unwrap();
    let words = alerts.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    for name in words.filter(|word| word.starts_with("meridian_")) {
        let is_it = |line: &str| line.split([' ', '{']).next() == Some(name);
        assert!(metrics.lines().any(is_it), "an alert rests on {name}, which no node exports");
    }

    // A node that starts without masters has no interval at all, which must be exported too.
    cluster.fleet.kill_all().unwrap();
    cluster.fleet.start("node0").unwrap();
    let wanted = ["meridian_serving 0", "meridian_clock_error_bound_seconds +Inf"];
    promtool_accepts(&cluster, &once_it_shows(&wanted, || cluster.metrics()));
    assert_eq!(cluster.health(), ServingStatus::NotServing);
    assert_eq!(probes(&cluster), [200, 503]);
}

fn promtool_accepts(cluster: &Cluster, metrics: &str) {
    let path = cluster.folder().join("metrics.txt");
    std::fs::write(&path, metrics).unwrap();
    let page = std::fs::File::open(path).unwrap();
    output_of(Command::new("promtool").args(["check", "metrics"]).stdin(page));
}

#[test]
fn the_console_and_the_metrics_show_a_cut_link() {
    let cluster = Cluster::start();
    cluster.run("fault node1 cut node0").succeeds();
    once_it_shows(&["meridian_links_cut 1"], || cluster.metrics());
    once_it_shows(&["1 link cut, between node0 and node1"], || cluster.console());
}

#[test]
fn the_console_shows_a_lying_master_and_a_dead_node() {
    let mut cluster = Cluster::start();
    let wanted = ["All is well", "12 healthy", "limit 10 ms", "class=\"master blue\""];
    // The nodes rightly warn of the host's disk if that is nearly full, and then of nothing else.
    let page = once_it_shows(&wanted, || {
        let (page, disk) = (cluster.console(), rustix::fs::statvfs(cluster.folder()).unwrap());
        if disk.f_bavail > disk.f_blocks / 10 + (5 << 30) / disk.f_frsize {
            return page;
        }
        page.replace(">3 nodes short of disk space<", ">All is well<")
            .replace("Next: run “meridian status”, and free disk space", "")
    });
    assert!(!page.contains("://"), "the page names something outside the node");
    assert!(page.contains("MiB free") && !page.contains("Next:"), "{page}");

    cluster.run("fault master0 lie 500ms").succeeds();
    cluster.fleet.kill("node2").unwrap();
    let marked = "class=\"own\">master0<";
    let wanted =
        ["1 master doubted", marked, "1 node not serving", "does not answer", "12 degraded"];
    let page = once_it_shows(&wanted, || cluster.console());
    assert!(page.contains("start the nodes that do not answer"), "{page}");
}

#[test]
fn the_console_shows_a_booked_offset() {
    let cluster = Cluster::start();
    crate::masters::step_sources(&cluster, meridian_time::Span::from_secs(-2));
    once_it_shows(&["ahead of the time sources", "The time sources have stepped"], || {
        cluster.console()
    });
}

#[test]
fn the_console_says_why_a_master_waits() {
    let cluster = Cluster::start();
    crate::masters::block_disk(&cluster, "master0");
    once_it_shows(&["master0 waits for its disk"], || cluster.console());
}

#[test]
fn the_console_points_to_the_references_when_they_are_dead() {
    let mut cluster = Cluster::start();
    (0..3).for_each(|it| cluster.fleet.kill(&format!("reference{it}")).unwrap());
    let wanted = ["unable to commit", "the references or servers that they follow"];
    once_it_shows(&wanted, || cluster.console());
}

/// The page is given overviews a second apart, in which a node keeps its pid, as in a container.
#[test]
fn the_console_shows_no_negative_rate_after_a_restart_with_the_same_pid() {
    let cluster = Cluster::start();
    let bearer = ["--oauth2-bearer", &token(&cluster, Role::Auditor)];
    let get = |path| curl(&cluster, "https", path, &bearer).1;
    let overview = once_it_shows(&["totals"], || get("/overview.json"));
    let story = format!(
        "for (const [second, confirmed] of [9000, 9005, 3, 10].entries()) {{
            const overview = {{ ...{overview}, at_ms: 1000 * second }};
            overview.nodes.find((node) => node.totals).totals.confirmed = confirmed;
            take(overview);
            document.title += ` ${{document.querySelector('.figure b').textContent}}`;
        }}"
    );
    let path = cluster.folder().join("page.html");
    let page = format!("{}<script>{}{story}</script>", get("/"), get("/console.js"));
    std::fs::write(&path, page).unwrap();
    let page = document_at(&format!("file://{}", path.display()), "--virtual-time-budget=100");
    assert!(page.contains(" – 5 0 7</title>"), "{page}");
}

#[test]
fn the_console_and_the_metrics_show_whether_there_is_a_backup() {
    let mut cluster = Cluster::create(&crate::harness::small());
    let place = cluster.folder().join("backup");
    cluster.fleet.node_flags = vec![format!("--show-backup={}", place.display())];
    cluster.fleet.up().unwrap();
    let bearer = ["--oauth2-bearer", &token(&cluster, Role::Auditor)];
    let overview = || curl(&cluster, "https", "/overview.json", &bearer).1;
    once_it_shows(&["there is no complete backup"], overview);
    once_it_shows(&["the backup fails<"], || cluster.console());
    once_it_shows(&["meridian_backup_age_seconds +Inf"], || cluster.metrics());
    cluster.open(2, 5);
    let began = std::time::Instant::now();
    cluster.run(&format!("backup --to {}", place.display())).succeeds();
    once_it_shows(&["behind_us"], overview);
    let age = || -> Option<f64> {
        let name = "meridian_backup_age_seconds ";
        cluster.metrics().lines().find_map(|it| it.strip_prefix(name)?.parse().ok())
    };
    // A single backup ends a second before it returns.
    eventually("the age is told", || {
        age().is_some_and(|it| 1.0 < it && it < began.elapsed().as_secs_f64() + 0.1)
    });
}

#[test]
fn systemd_never_gives_up_restarting_a_part() {
    let files = std::path::Path::new(ALERTS).parent().unwrap().read_dir().unwrap();
    let paths = files.map(|file| file.unwrap().path());
    let units: Vec<_> = paths.filter(|path| path.extension() == Some("service".as_ref())).collect();
    assert!(!units.is_empty());
    for path in units {
        let text = std::fs::read_to_string(&path).unwrap();
        let (unit, _) = text.split_once("[Service]").unwrap();
        assert!(unit.lines().any(|line| line == "StartLimitIntervalSec=0"), "{path:?}");
    }
}
