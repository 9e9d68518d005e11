//! What the servers used while the load ran.
//!
//! Processes on this host are found and read in /proc, which works when they are paused or too busy
//! to answer. Nodes elsewhere are asked. Either way samples are taken throughout, so that a process
//! that is killed loses only its last moment, and its successor counts from zero.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::{join, join_all};
use meridian_client::Client;
use meridian_cluster::ClusterFile;
use meridian_fleet::{Process, running};
use meridian_time::{Monotonic, Span};
use serde::{Deserialize, Serialize};

use crate::now;

const PROC_PERIOD: Span = Span::from_millis(250);
/// A large cluster is asked less often, so that the asking stays a small load.
const STATUS_PERIOD_MIN: Span = Span::from_secs(1);
const STATUS_PERIOD_PER_NODE: Span = Span::from_millis(10);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub processes: BTreeMap<String, ProcessUsage>,
    /// Not in `server_cores`: masters on other hosts, and nodes that never answered.
    pub unmeasured: Vec<String>,
    /// The nodes' counters, summed.
    pub counters_per_s: BTreeMap<String, f64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProcessUsage {
    pub cores: f64,
    /// The most seen in each tenth of the load, to show whether it grows.
    pub resident_mib: [u64; 10],
    /// The widest seen, for a node.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error_bound_us: Option<i64>,
}

/// How much a running total grew, although it restarts from zero with its process.
#[derive(Default)]
struct Growth {
    last: Option<(u32, f64)>,
    sum: f64,
}

impl Growth {
    fn observe(&mut self, pid: u32, total: f64) {
        self.sum += match self.last.replace((pid, total)) {
            Some((old_pid, old)) if old_pid == pid && old <= total => total - old,
            Some(_) => total,
            None => 0.0,
        };
    }
}

#[derive(Default)]
struct Track {
    cpu_seconds: Growth,
    counters: BTreeMap<String, Growth>,
    seen: Option<(Monotonic, Monotonic)>,
    usage: ProcessUsage,
}

impl Track {
    fn observe(&mut self, window: (Monotonic, Monotonic), pid: u32, cpu: f64, resident: u64) {
        let at = now();
        self.cpu_seconds.observe(pid, cpu);
        self.seen = Some((self.seen.map_or(at, |(first, _)| first), at));
        let tenth = (at - window.0).as_nanos() * 10 / (window.1 - window.0).as_nanos().max(1);
        let most = &mut self.usage.resident_mib[tenth.clamp(0, 9) as usize];
        *most = (resident >> 20).max(*most);
    }

    /// `None` until it has been seen twice.
    fn seconds(&self) -> Option<f64> {
        let (first, last) = self.seen.filter(|(first, last)| first < last)?;
        Some((last - first).to_duration().as_secs_f64())
    }
}

/// Returns once the window has passed, with the servers' usage and this process's own cores.
pub(crate) async fn measure_usage(
    cluster: &ClusterFile,
    client: &Client,
    window: (Monotonic, Monotonic),
    ask_nodes: bool,
) -> (Usage, f64) {
    let nodes: Vec<_> = (0..).zip(&cluster.nodes).filter(|_| ask_nodes).collect();
    let period = STATUS_PERIOD_MIN.max(STATUS_PERIOD_PER_NODE * nodes.len() as i64);
    let asked = join_all(nodes.iter().map(|&(id, _)| watch_node(client, id, window, period)));
    let ((mut local, own_cores, seconds), asked) = join(watch_host(cluster, window), asked).await;

    let mut usage = Usage::default();
    for ((_, node), track) in nodes.into_iter().zip(asked) {
        let Some(seconds) = track.seconds() else { continue };
        for (name, growth) in &track.counters {
            *usage.counters_per_s.entry(name.clone()).or_default() += growth.sum / seconds;
        }
        match local.get_mut(&node.name) {
            Some(local) => local.usage.error_bound_us = track.usage.error_bound_us,
            None => {
                let cores = track.cpu_seconds.sum / seconds;
                usage.processes.insert(node.name.clone(), ProcessUsage { cores, ..track.usage });
            }
        }
    }
    for (name, track) in local {
        let cores = track.cpu_seconds.sum / seconds;
        usage.processes.insert(name, ProcessUsage { cores, ..track.usage });
    }
    let masters = cluster.listed_masters().map(|master| &master.name);
    let expected = cluster.active_nodes().map(|(_, node)| &node.name).chain(masters);
    usage.unmeasured =
        expected.filter(|&name| !usage.processes.contains_key(name)).cloned().collect();
    (usage, own_cores)
}

/// The window's start, then a time every `period`, then its end.
fn sample_times(
    (from, to): (Monotonic, Monotonic),
    period: Span,
) -> impl Iterator<Item = Monotonic> {
    (0..).map(move |step| from + period * step).take_while(move |&at| at < to).chain([to])
}

/// Like [`sample_times`], without those in between that are already past. On a busy host a sample can
/// take longer than the period. To make up for that after the load would count idle time in its cores.
fn timely_samples(window: (Monotonic, Monotonic), period: Span) -> impl Iterator<Item = Monotonic> {
    sample_times(window, period).filter(move |&at| at == window.0 || at == window.1 || at > now())
}

async fn sleep_until(at: Monotonic) {
    tokio::time::sleep((at - now()).to_duration()).await;
}

async fn watch_node(
    client: &Client,
    id: u16,
    window: (Monotonic, Monotonic),
    period: Span,
) -> Track {
    let mut track = Track::default();
    for at in sample_times(window, period) {
        sleep_until(at).await;
        let asking = tokio::time::timeout(STATUS_TIMEOUT, client.status(id, false));
        let Ok(Ok(status)) = asking.await else { continue };
        track.observe(window, status.pid, status.cpu_seconds, status.resident_bytes);
        let bound_us = status.error_bound_nanos.map(|nanos| nanos / 1_000);
        track.usage.error_bound_us = track.usage.error_bound_us.max(bound_us);
        for (name, total) in status.counters {
            track.counters.entry(name).or_default().observe(status.pid, total as f64);
        }
    }
    track
}

/// Also gives this process's cores, and the seconds between the first and the last sample.
async fn watch_host(
    cluster: &ClusterFile,
    window: (Monotonic, Monotonic),
) -> (BTreeMap<String, Track>, f64, f64) {
    let (mut tracks, mut own) = (BTreeMap::<String, Track>::new(), Track::default());
    for at in timely_samples(window, PROC_PERIOD) {
        sleep_until(at).await;
        for (name, Process { pid, .. }) in running(&cluster.path) {
            let Some((cpu, resident)) = read_stat(pid) else { continue };
            let track = tracks.entry(name).or_default();
            if own.seen.is_some() && track.seen.is_none() {
                // It was started during the load, so all its time counts.
                track.cpu_seconds.observe(pid, 0.0);
            }
            track.observe(window, pid, cpu, resident);
        }
        let (cpu, resident) = read_stat(std::process::id()).unwrap_or_default();
        own.observe(window, 0, cpu, resident);
    }
    let seconds = own.seconds().unwrap_or(f64::INFINITY);
    (tracks, own.cpu_seconds.sum / seconds, seconds)
}

/// A process's user and system seconds over all its threads, and its resident bytes.
fn read_stat(pid: u32) -> Option<(f64, u64)> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // proc(5) numbers the fields from 1, and the second, the name, may hold spaces.
    let fields: Vec<&str> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let cpu = (field(14)? + field(15)?) as f64 / rustix::param::clock_ticks_per_second() as f64;
    Some((cpu, field(24)? * rustix::param::page_size() as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_leaves_out_the_time_before_and_survives_a_restart() {
        let mut growth = Growth::default();
        for (pid, total) in [(1, 100.0), (1, 103.0), (2, 1.0), (2, 5.0)] {
            growth.observe(pid, total);
        }
        assert_eq!(growth.sum, 8.0);
    }

    #[test]
    fn a_sampler_that_is_late_takes_only_the_first_and_the_last_sample() {
        let to = now();
        let from = to - Span::from_secs(1);
        assert!(timely_samples((from, to), PROC_PERIOD).eq([from, to]));
    }
}
