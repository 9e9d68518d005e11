//! `meridian clockbound`, read by ClockBound's own client.

use std::path::Path;
use std::process::Child;

use clock_bound_client::{ClockBoundClient, ClockStatus};
use meridian_time::{Interval, Span, Timestamp};

use crate::chrony::Chronyds;
use crate::harness::{Cluster, eventually, small};
use crate::sources::following_real_servers;

struct Daemon(Child, ClockBoundClient);

impl Daemon {
    fn start(cluster: &Cluster, path: &Path) -> Self {
        let mut command = cluster.fleet.command("clockbound");
        command.arg("--path").arg(path);
        let process = meridian_fleet::spawn(command, meridian_fleet::Lifetime::Tied).unwrap();
        let open = || ClockBoundClient::new_with_path(path.to_str().unwrap()).ok();
        eventually("it publishes", || open().is_some());
        let mut daemon = Self(process, open().unwrap());
        eventually("it is synchronised", || daemon.status() == ClockStatus::Synchronized);
        daemon
    }

    fn status(&mut self) -> ClockStatus {
        self.1.now().unwrap().clock_status
    }

    /// True time is the system clock plus `offset`. Returns the bound.
    fn assert_true(&mut self, offset: Span) -> Span {
        let truth = || Timestamp::ZERO + std::time::UNIX_EPOCH.elapsed().unwrap().into() + offset;
        let (before, now, after) = (truth(), self.1.now().unwrap(), truth());
        let [earliest, latest] = [now.earliest, now.latest]
            .map(|it| Timestamp::from_nanos(it.tv_sec() * 1_000_000_000 + it.tv_nsec()));
        assert!(earliest <= after && before <= latest, "{now:?} misses {before}");
        if now.clock_status == ClockStatus::Unknown {
            return Span::MAX;
        }
        Interval { earliest, latest }.error_bound()
    }

    fn kill(&mut self) {
        let _ = self.0.kill();
        self.0.wait().unwrap();
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        self.kill();
    }
}

#[test]
fn the_bound_outvotes_liars_and_stays_true_when_the_daemon_is_killed() {
    let Some((cluster, _servers)) = following_real_servers() else { return };
    cluster.run("fault master0 lie 5s").succeeds();
    cluster.run("fault master1 lie-narrow 50ms").succeeds();
    let path = cluster.folder().join("clockbound/shm0");
    let mut daemon = Daemon::start(&cluster, &path);
    eventually("it is narrow", || daemon.assert_true(Span::ZERO) < Span::from_millis(10));
    cluster.run(&format!("clockbound --path {}", path.display())).fails(1, "another process");

    daemon.kill();
    eventually("its readers give up", || daemon.assert_true(Span::ZERO) == Span::MAX);
    let _next = Daemon::start(&cluster, &path);
    eventually("an old reader goes on", || daemon.assert_true(Span::ZERO) < Span::from_millis(10));
}

#[test]
fn the_bound_covers_a_system_clock_that_is_wrong() {
    let mut cluster = Cluster::create(&small());
    let Some(servers) = Chronyds::start(cluster.folder(), 1, -15_000) else { return };
    crate::sources::switch_to(&mut cluster, &servers);
    crate::masters::ALL.iter().for_each(|it| cluster.fleet.start(it).unwrap());
    let mut daemon = Daemon::start(&cluster, &cluster.folder().join("shm0"));
    let bound = daemon.assert_true(Span::from_secs(-15));
    assert!(bound < Span::from_secs(16), "{bound}");
}

#[test]
fn the_bound_holds_the_time_of_the_sources_while_an_offset_is_booked() {
    let Some((cluster, servers)) = following_real_servers() else { return };
    servers.step_all(15_000);
    crate::steps::await_offset(&cluster, &[0, 1, 2], Span::from_secs(-15));
    let mut daemon = Daemon::start(&cluster, &cluster.folder().join("shm0"));
    eventually("it is known", || daemon.assert_true(Span::from_secs(15)) < Span::from_secs(16));
}

/// The two that miss the step keep the masters' time, and are liars only about the sources'.
#[test]
fn the_bound_is_unknown_while_as_many_masters_miss_a_step_as_see_it() {
    let mut cluster = Cluster::start();
    crate::masters::await_serving(&cluster, &crate::masters::ALL);
    let mut daemon = Daemon::start(&cluster, &cluster.folder().join("shm0"));
    cluster.fleet.kill("master4").unwrap();
    for master in ["master0", "master1"] {
        cluster.run(&format!("fault {master} step -1s")).succeeds();
    }
    eventually("it is unknown", || daemon.status() == ClockStatus::Unknown);
    cluster.run("fault master2 step -1s").succeeds();
    eventually("it is known again", || daemon.status() == ClockStatus::Synchronized);
    daemon.assert_true(Span::from_secs(-1));
}
