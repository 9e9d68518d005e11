//! A lost replica is rebuilt under steady load, however long its copy takes.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use meridian_client::Client;
use meridian_fleet::{Goal, block_on, disk};
use meridian_model::LEGS_MAX;

use crate::harness::{Cluster, eventually, small, transfer};

/// So many lanes leave each of them this much log.
const LANES: u16 = 128;
const RETAINED_BYTES: u64 = (2 << 30) / LANES as u64;
const PAYERS: u64 = 8;
const PAYEES: u64 = LEGS_MAX as u64 - 1;
const OPENING_BALANCE: i64 = 1 << 40;

/// Wide transfers, which make history quickly.
#[derive(Default)]
struct Payrolls {
    paid: AtomicU64,
    is_over: AtomicBool,
}

impl Payrolls {
    fn pay(&self, client: &Client, payer: u64) {
        let credits = (1..=PAYEES).map(|wallet| (PAYERS + wallet, 1));
        let legs: Vec<_> = credits.chain([(payer, -(PAYEES as i64))]).collect();
        for id in (1..).take_while(|_| !self.is_over.load(SeqCst)) {
            block_on(client.transfer(transfer(id, &legs))).unwrap();
            self.paid.fetch_add(1, SeqCst);
        }
    }
}

/// Ends the load, also when the test fails.
struct Ending<'a>(&'a Payrolls);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.is_over.store(true, SeqCst);
    }
}

fn counter(cluster: &Cluster, node: usize, name: &str) -> u64 {
    cluster.surveyor().survey().nodes[node].as_ref().map_or(0, |it| it.counters[name])
}

fn largest_run(folder: &Path) -> Option<(u64, PathBuf)> {
    let files = std::fs::read_dir(folder.join("books")).ok()?.flatten();
    let runs = files.filter(|file| file.path().extension().is_some_and(|it| it == "run"));
    runs.filter_map(|file| Some((file.metadata().ok()?.len(), file.path()))).max()
}

#[test]
fn a_copy_that_outlasts_the_log_and_its_receiver_resumes_and_converges() {
    let mut layout = small();
    (layout.lanes, layout.shape.shards) = (LANES, 1);
    let mut cluster = Cluster::start_with(&layout);
    cluster.open(PAYERS + PAYEES, OPENING_BALANCE);
    cluster.fleet.wait_for(Goal::Settled).unwrap();
    let wanted = cluster.fleet.cluster().topology().placement[0].wanted.clone();
    let (source, lost) = (usize::from(wanted[0]), usize::from(wanted[2]));
    let (name, client) = (format!("node{lost}"), cluster.client.clone());
    let (payrolls, folder) = (Payrolls::default(), cluster.fleet.data_dir(&name).unwrap());

    std::thread::scope(|scope| {
        let _ending = Ending(&payrolls);
        for payer in 1..=PAYERS {
            let (payrolls, client) = (&payrolls, &client);
            scope.spawn(move || payrolls.pay(client, payer));
        }
        // The first merged run goes into one of 64 checkpoints, which no merge touches for long.
        let source_folder = cluster.fleet.data_dir(&format!("node{source}")).unwrap();
        eventually("runs are merged", || counter(&cluster, source, "book_merges") > 0);
        let (_, first_merged) = largest_run(&source_folder).unwrap();
        while first_merged.exists() {
            let before = counter(&cluster, source, "book_checkpoints");
            eventually("history grows", || counter(&cluster, source, "book_checkpoints") > before);
        }
        let (run_bytes, _) = largest_run(&source_folder).unwrap();
        cluster.fleet.kill(&name).unwrap();
        disk::erase(&folder).unwrap();
        cluster.fleet.start(&name).unwrap();
        let staged = || largest_run(&folder).filter(|run| run.0 > run_bytes / 4);
        eventually("a part of the copy has come", || staged().is_some());
        cluster.fleet.kill(&name).unwrap();
        let (_, begun) = staged().unwrap();

        let logged = || counter(&cluster, source, "log_written_bytes");
        let outlasted_at = logged() + RETAINED_BYTES * 3 / 2;
        eventually("the log has moved on", || logged() > outlasted_at);
        cluster.fleet.start(&name).unwrap();
        cluster.fleet.wait_for(Goal::Whole).unwrap();
        // The source may have merged another run as large meanwhile.
        let finished = begun.metadata().ok().map(|it| it.len());
        assert_eq!(finished, Some(run_bytes), "the copy began again");
        assert_eq!(counter(&cluster, lost, "copy_runs_refused"), 0);
    });

    // Nothing commits now without the rebuilt replica.
    cluster.fleet.kill(&format!("node{}", wanted[1])).unwrap();
    cluster.pay(0, &[(1, -1), (2, 1)]);
    let paid = payrolls.paid.load(SeqCst) as i64;
    assert_eq!(cluster.balances(&[PAYERS + 1]), [OPENING_BALANCE + paid]);
}
