//! Sets up three nodes, carries the load through them, and counts all but instructions.
//!
//! The count begins and ends while the load is steady, so it has no cost of starting or draining.

use std::io;
use std::path::Path;

use anyhow::bail;
use bytes::Bytes;
use meridian_bench::{Config, Mix};
use meridian_engine::{Limits, Load};
use meridian_history::{History, Setup};
use meridian_model::{
    GroupPlacement, NodeId, NodeInfo, OPEN_WALLETS_MAX, Request, Sharding, Topology, WalletId,
};
use meridian_node::rig::{Rig, Totals};
use meridian_store::Stats;
use meridian_time::Span;
use serde::{Deserialize, Serialize};

use crate::profile::{AFTER, BEFORE};
use crate::traffic::{Batch, Traffic};
use crate::{Case, Figures, per_transfer};

pub const NODES: NodeId = 3;
/// For the groups to elect their leaders.
const SETTLING: Span = Span::from_secs(5);
/// For the last answers.
const DRAINING: Span = Span::from_secs(2);

#[derive(Serialize, Deserialize)]
pub struct Counts {
    pub transfers: u64,
    pub figures: Figures,
    pub counters: Figures,
}

fn topology(case: &Case) -> Topology {
    let place = |group: u32| {
        let wanted: Vec<_> = (0..NODES).map(|it| (group as NodeId + it) % NODES).collect();
        GroupPlacement { founders: wanted.clone(), wanted, ..Default::default() }
    };
    let node = |number: NodeId| NodeInfo {
        zone: None,
        region: 0,
        machine: number.into(),
        lanes: case.lanes,
        joined: 0,
        retired: false,
        retired_in: None,
        revoked_in: None,
    };
    Topology {
        regions: 1,
        epoch: 0,
        sharding: Sharding { regions: 1, shards: 2_000, groups: case.groups },
        nodes: (0..NODES).map(node).collect(),
        placement: (0..case.groups).map(place).collect(),
        stripe: NODES.into(),
        lane_step: 0,
    }
}

struct Running {
    rig: Rig,
    answers: Vec<(Span, Bytes)>,
}

impl Running {
    fn run_until(&mut self, end: Span) -> anyhow::Result<()> {
        while self.rig.elapsed() < end {
            let before = self.answers.len();
            self.rig.step(|bytes| self.answers.push((Span::ZERO, bytes)))?;
            self.answers[before..].iter_mut().for_each(|it| it.0 = self.rig.elapsed());
        }
        Ok(())
    }

    fn send(&mut self, batches: &[Batch]) -> anyhow::Result<()> {
        for batch in batches {
            self.run_until(batch.at)?;
            self.rig.send(batch.node, batch.bytes.clone());
        }
        Ok(())
    }

    fn open(&mut self, setup: &Setup, sharding: Sharding) -> anyhow::Result<()> {
        let mut by_group = vec![Vec::new(); sharding.groups as usize];
        (1..=setup.wallets).for_each(|it| by_group[sharding.group_of(it) as usize].push(it));
        for wallets in by_group.iter().flat_map(|it| it.chunks(OPEN_WALLETS_MAX)) {
            let request = Request::Open { terms: setup.terms(), wallets: wallets.into() };
            self.rig.ask(leader_of(sharding, wallets[0]), request)?;
        }
        Ok(())
    }
}

fn leader_of(sharding: Sharding, wallet: WalletId) -> NodeId {
    sharding.group_of(wallet) as NodeId % NODES
}

/// Calls `snapshot` before and after the part that counts.
pub fn run(
    case: &Case,
    folder: &Path,
    snapshot: impl Fn(&str) -> io::Result<()>,
) -> anyhow::Result<Counts> {
    let (rate, counted) = (f64::from(case.rate), f64::from(case.transfers));
    let mix = Mix::new(case.workload, case.wallets, rate, 1.25 * counted / rate);
    let config = Config {
        reference_bytes: case.reference_bytes,
        ..Config::new(meridian_bench::Load::Workload(mix))
    };
    if let Some(problem) = config.load.problem(1) {
        bail!(problem);
    }
    let (topology, setup) = (topology(case), config.load.setup());
    let (sharding, limits) =
        (topology.sharding, Limits { unsaved_bytes: case.unsaved_kib << 10, ..Limits::default() });
    let mut running = Running { rig: Rig::start(folder, topology, limits)?, answers: Vec::new() };
    running.run_until(SETTLING)?;
    running.open(&setup, sharding)?;

    let start = running.rig.elapsed() + SETTLING;
    let traffic = Traffic::new(&config, start, NODES, |it| leader_of(sharding, it));
    let requests_per_s = 2 * case.rate / u32::from(NODES * case.lanes);
    running.rig.set_load(Load {
        node: case.load,
        requests_per_s,
        is_steady: true,
        ..Load::default()
    });
    let (first, rest) = traffic.batches.split_at(traffic.batches.len() / 5);
    running.send(first)?;
    let before = running.rig.totals();
    snapshot(BEFORE)?;
    running.send(rest)?;
    snapshot(AFTER)?;
    let after = running.rig.totals();
    running.run_until(running.rig.elapsed() + DRAINING)?;

    let mut counts = Counts::between(&before, &after, rest.iter().map(|it| it.transfers).sum());
    let median = traffic.check(History::new(setup), running.answers)?;
    counts.figures.insert("median wait, µs".into(), median.as_micros() as f64);
    Ok(counts)
}

impl Counts {
    fn between(before: &Totals, after: &Totals, transfers: u64) -> Self {
        let each = |of: &dyn Fn(&Totals) -> u64| per_transfer(of(after) - of(before), transfers);
        let stored = |of: fn(&Stats) -> u64| each(&|it| it.stores.iter().map(of).sum());
        let counted = |name: &str| each(&|it| it.counters[name]);
        let figures = [
            ("frames between nodes", each(&|it| it.frames)),
            ("wake-ups", each(&|it| it.wake_ups)),
            ("turns", counted("turns")),
            ("resends", counted("resends")),
            ("syncs", stored(|it| it.log_syncs)),
            ("bytes between nodes", each(&|it| it.frame_bytes)),
            ("bytes to the logs", stored(|it| it.log_bytes_written)),
            ("bytes to the books", stored(|it| it.book_bytes_written)),
        ];
        let counters = after.counters.keys().map(|&name| (name, counted(name)));
        let unpacked = counters.clone().filter(|it| it.0.contains("unpacked"));
        let store = [
            ("decisions saved", stored(|it| it.decisions_saved)),
            ("merges", stored(|it| it.merges)),
        ];
        let named = |(name, figure): (&str, f64)| (name.to_owned(), figure);
        Self {
            transfers,
            figures: figures.into_iter().chain(unpacked).map(named).collect(),
            counters: counters.chain(store).filter(|it| it.1 > 0.0).map(named).collect(),
        }
    }
}
