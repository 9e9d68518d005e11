//! The figures of a run. docs/benchmarks.md defines each.

use std::fmt;

use anyhow::{Context, ensure};
use meridian_history::Part;
use serde::{Deserialize, Serialize};

use super::latency::Percentiles;
use super::tally::Tally;
use super::usage::Usage;

/// All that a report is computed from. Those of several parts add up to those of the whole run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Measurements {
    pub tally: Tally,
    pub usage: Usage,
    pub client_cores: f64,
    pub unsettled: u64,
    pub check: meridian_history::Report,
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub offered_per_s: f64,
    pub confirmed_per_s: f64,
    pub declined_per_s: f64,
    pub reads_per_s: f64,
    /// Transfers, reads and audits that were refused, shed or unanswered after retries.
    pub missed: u64,
    pub transfer_ms: Percentiles,
    pub read_ms: Percentiles,
    pub longest_gap_ms: f64,
    pub server_cores: f64,
    pub confirmed_per_core_s: f64,
    pub violations: u64,

    pub seconds: f64,
    /// Resends and read-backs that still had no answer when the run gave up on them.
    pub unsettled: u64,
    /// Like `transfer_ms`, but without those that were missed.
    pub answered_transfer_ms: Percentiles,
    pub same_region_ms: Percentiles,
    pub cross_region_ms: Percentiles,
    pub wide_ms: Percentiles,
    pub audit_ms: Percentiles,
    pub messages_per_transfer: Option<f64>,
    pub fsyncs_per_transfer: Option<f64>,
    pub client_cores: f64,
    /// If this is a large part of the latency, the load generator needs more cores.
    pub sender_lag_max_ms: f64,
    pub servers: Usage,
    pub check: meridian_history::Report,
    /// Every second from the start of the load, warm-up included.
    pub timeline: Vec<Moment>,
    /// Only in the report of a part, for [`Report::merge`].
    #[serde(skip_serializing_if = "Option::is_none")]
    measurements: Option<Measurements>,
    #[serde(skip_serializing_if = "Option::is_none")]
    part: Option<Part>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Moment {
    pub second: u64,
    pub offered: u64,
    pub confirmed: u64,
    pub missed: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub answered_p99_ms: Option<f64>,
    pub max_ms: Option<f64>,
    pub read_p99_ms: Option<f64>,
}

/// As much of a part's JSON report as merging needs.
#[derive(Deserialize)]
pub struct PartReport {
    measurements: Measurements,
    part: Part,
}

impl Report {
    pub(crate) fn new(measurements: Measurements, part: Option<Part>) -> Self {
        let Measurements { tally, usage, check, .. } = &measurements;
        let window = &tally.window_us;
        let seconds = (window.end - window.start) as f64 / 1e6;
        let answering = (window.end.max(tally.last_answer_us) - window.start) as f64 / 1e6;
        let mut transfers = tally.same_region.clone();
        transfers.merge(&tally.cross_region);
        let confirmed_per_s = tally.confirmed as f64 / answering;
        let decided_per_s = (tally.confirmed + tally.declined) as f64 / answering;
        let server_cores = usage.processes.values().map(|process| process.cores).sum();
        let per_transfer = |name| usage.counters_per_s.get(name).map(|rate| rate / decided_per_s);
        let all = [&transfers, &tally.wide, &tally.reads, &tally.audits];
        Self {
            offered_per_s: (transfers.count() + tally.wide.count()) as f64 / seconds,
            confirmed_per_s,
            declined_per_s: tally.declined as f64 / answering,
            reads_per_s: tally.read as f64 / answering,
            missed: all.iter().map(|latencies| latencies.missed()).sum(),
            transfer_ms: transfers.percentiles(),
            read_ms: tally.reads.percentiles(),
            longest_gap_ms: tally.longest_wait_us as f64 / 1e3,
            server_cores,
            confirmed_per_core_s: confirmed_per_s / server_cores,
            violations: check.violations,
            seconds,
            unsettled: measurements.unsettled,
            answered_transfer_ms: transfers.percentiles_of_answered(),
            same_region_ms: tally.same_region.percentiles(),
            cross_region_ms: tally.cross_region.percentiles(),
            wide_ms: tally.wide.percentiles(),
            audit_ms: tally.audits.percentiles(),
            messages_per_transfer: per_transfer("frames_sent"),
            fsyncs_per_transfer: per_transfer("log_syncs"),
            client_cores: measurements.client_cores,
            sender_lag_max_ms: tally.longest_lag_us as f64 / 1e3,
            servers: usage.clone(),
            check: check.clone(),
            timeline: timeline(tally),
            measurements: part.map(|_| measurements),
            part,
        }
    }

    /// The report of a run from those of its parts. `check` is of their histories together; without
    /// it the report has only what each part could check alone.
    pub fn merge(
        mut parts: Vec<PartReport>,
        check: Option<meridian_history::Report>,
    ) -> anyhow::Result<Self> {
        parts.sort_by_key(|report| report.part.index);
        let count = parts.len() as u32;
        let all = (0..).zip(&parts).all(|(index, report)| report.part == Part { index, count });
        ensure!(all, "give the report of every part of the run, once");
        let mut whole = parts
            .into_iter()
            .map(|part| part.measurements)
            .reduce(|mut all, part| {
                all.tally.merge(&part.tally);
                all.client_cores += part.client_cores;
                all.unsettled += part.unsettled;
                all.check.absorb(part.check);
                // One part asks the nodes, and each adds the masters of its own host.
                all.usage.counters_per_s.extend(part.usage.counters_per_s);
                for (name, process) in part.usage.processes {
                    let known = all.usage.processes.entry(name).or_insert(process.clone());
                    known.error_bound_us = known.error_bound_us.max(process.error_bound_us);
                }
                all.usage.unmeasured.retain(|name| part.usage.unmeasured.contains(name));
                all
            })
            .context("there are no reports")?;
        // Together the histories show all that each showed alone, unless they are not these parts'.
        if let Some(mut together) = check {
            let size = |it: &meridian_history::Report| (it.transfer_lines, it.reads, it.lookups);
            together.complete &= size(&together) == size(&whole.check);
            if together.violations >= whole.check.violations {
                whole.check = together;
            }
        }
        Ok(Self::new(whole, None))
    }
}

fn timeline(tally: &Tally) -> Vec<Moment> {
    let moments = (0..).zip(&tally.seconds).map(|(second, tally)| {
        let transfers = tally.transfers.percentiles();
        Moment {
            second,
            offered: transfers.count,
            confirmed: tally.confirmed,
            missed: tally.transfers.missed() + tally.reads.missed(),
            p50_ms: transfers.p50,
            p99_ms: transfers.p99,
            answered_p99_ms: tally.transfers.percentiles_of_answered().p99,
            max_ms: transfers.max,
            read_p99_ms: tally.reads.percentiles().p99,
        }
    });
    moments.collect()
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered_per_s, confirmed_per_s, declined_per_s, reads_per_s, missed, .. } = self;
        writeln!(
            f,
            "a second      {offered_per_s:.0} offered, {confirmed_per_s:.0} confirmed, \
             {declined_per_s:.0} declined, {reads_per_s:.0} reads"
        )?;
        writeln!(f, "missed        {missed}; longest wait {:.1} ms", self.longest_gap_ms)?;
        let regional = self.cross_region_ms.count > 0;
        for (name, latency, shown) in [
            ("transfers", self.transfer_ms, true),
            ("  one region", self.same_region_ms, regional),
            ("  several", self.cross_region_ms, regional),
            ("1,000 legs", self.wide_ms, true),
            ("reads", self.read_ms, true),
            ("audits", self.audit_ms, true),
        ] {
            if shown && latency.count > 0 {
                writeln!(f, "{name:14}{latency}")?;
            }
        }
        let Self { server_cores, confirmed_per_core_s, client_cores, .. } = self;
        writeln!(
            f,
            "cores         {server_cores:.2} serving ({confirmed_per_core_s:.0} confirmed per \
             core-second), {client_cores:.2} sending"
        )?;
        if !self.servers.unmeasured.is_empty() {
            writeln!(f, "not measured  {}", self.servers.unmeasured.join(", "))?;
        }
        write!(f, "{}", self.check)
    }
}
