//! Load to break things under: `meridian bench` recording every answer, audits beside it, and
//! `meridian check` on the record. They run as an outsider would run them.

use std::fmt;
use std::fs::File;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use meridian_client::{Client, Options};
use meridian_model::ReadAt;
use serde::{Deserialize, Serialize};

use crate::fleet::PATIENCE;
use crate::{Fleet, Lifetime, Surveyor, block_on, spawn};

const AUDIT_PERIOD: Duration = Duration::from_millis(500);
/// A request that has no answer for so long is missed.
pub(crate) const DEADLINE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub enum Workload {
    Peak,
    /// Few wallets near zero, with conflicts and past reads: more to get wrong.
    Contended,
    ContendedCards,
}

/// A run of one of `bench`'s workloads.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub workload: Workload,
    pub wallets: u64,
    pub rate: u32,
    pub seconds: u32,
    pub seed: u64,
}

/// Dropping it ends the load.
pub struct Traffic {
    bench: Child,
    binary: PathBuf,
    folder: PathBuf,
    ends: Instant,
    /// Dropping the sender stops the auditor.
    auditor: Option<(mpsc::SyncSender<()>, JoinHandle<Audits>)>,
}

/// The part of `bench`'s report that matters here.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Measured {
    pub confirmed_per_s: f64,
    pub missed: u64,
    pub longest_gap_ms: Option<f64>,
    /// Transfers with no final outcome, and wallets unread, even after the faults had ended.
    pub unsettled: u64,
    pub violations: u64,
    #[serde(skip_serializing)]
    pub(crate) timeline: Vec<Second>,
}

/// The requests that were sent in one second of the load.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Second {
    pub second: u64,
    pub missed: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Audits {
    pub answered: u64,
    pub wrong: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Findings {
    #[serde(flatten)]
    pub measured: Measured,
    pub audits: Audits,
    pub check_passed: bool,
    /// What `meridian check` printed.
    pub check: String,
}

impl Traffic {
    /// Returns once transfers are being confirmed.
    pub fn start(fleet: &Fleet, load: Load) -> Result<Self> {
        let folder = fleet.cluster().folder().to_owned();
        let Load { workload, wallets, rate, seconds, seed } = load;
        let flags = format!("--wallets {wallets} --rate {rate} --seconds {seconds} --seed {seed}");
        let workload = match workload {
            Workload::Peak => "peak",
            Workload::Contended => "contended",
            Workload::ContendedCards => "contended-cards",
        };
        let mut command = fleet.command("bench");
        command.args(["--deadline", &DEADLINE.as_secs().to_string()]);
        command.args(flags.split(' ')).args(["--workload", workload, "--json", "--history"]);
        command.arg(folder.join("history.jsonl")).stdout(File::create(folder.join("bench.json"))?);
        command.stderr(File::create(fleet.log_path("bench"))?);
        let binary = command.get_program().into();
        let bench = spawn(command, Lifetime::Tied)?;
        let mut traffic = Self { bench, binary, folder, ends: Instant::now(), auditor: None };

        let surveyor = Surveyor::new(fleet.cluster())?;
        let (before, deadline) = (surveyor.survey().total("confirmed"), Instant::now() + PATIENCE);
        while surveyor.survey().total("confirmed") <= before {
            ensure!(traffic.bench.try_wait()?.is_none(), fleet.obituary("bench"));
            ensure!(Instant::now() < deadline, "no transfer was confirmed in {PATIENCE:?}");
            std::thread::sleep(Duration::from_millis(50));
        }
        traffic.ends = Instant::now() + Duration::from_secs(seconds.into());

        let client = Client::new(fleet.cluster(), Options { seen: None, ..Options::default() })?;
        let (stop, stopped) = mpsc::sync_channel(0);
        traffic.auditor = Some((stop, std::thread::spawn(move || audit(&client, &stopped))));
        Ok(traffic)
    }

    /// For how much longer transfers are sent.
    pub fn remaining(&self) -> Duration {
        self.ends.saturating_duration_since(Instant::now())
    }

    /// Waits for the load to end, and checks its history.
    pub fn finish(mut self) -> Result<Findings> {
        let status = self.bench.wait()?;
        let (stop, auditor) = self.auditor.take().expect("it was started");
        drop(stop);
        let audits = auditor.join().expect("the auditor does not panic");
        let report = std::fs::read(self.folder.join("bench.json"))?;
        let measured = serde_json::from_slice(&report).with_context(|| {
            let log = std::fs::read_to_string(self.folder.join("logs/bench.log"));
            format!("bench ended ({status}) with no report: {}", log.unwrap_or_default())
        })?;
        let mut check = Command::new(&self.binary);
        let check = check.arg("check").arg(self.folder.join("history.jsonl")).output()?;
        let text = String::from_utf8_lossy(&[check.stdout, check.stderr].concat()).into_owned();
        Ok(Findings { measured, audits, check_passed: check.status.success(), check: text })
    }
}

impl Drop for Traffic {
    fn drop(&mut self) {
        // Both fail only if it has already been waited for.
        let _ = self.bench.kill();
        let _ = self.bench.wait();
    }
}

/// An audit may be refused while something is broken. One that is answered must add up.
fn audit(client: &Client, stopped: &mpsc::Receiver<()>) -> Audits {
    let mut audits = Audits::default();
    let mut last = false;
    while !last {
        last = stopped.recv_timeout(AUDIT_PERIOD) != Err(RecvTimeoutError::Timeout);
        let Ok(audit) = block_on(client.audit(ReadAt::Strong)) else { continue };
        audits.answered += 1;
        if audit.totals.is_empty() || !audit.adds_up() {
            tracing::error!("the audit at {} does not add up: {:?}", audit.timestamp, audit.totals);
            audits.wrong += 1;
        }
    }
    audits
}

impl Findings {
    /// Delay and refusal during a fault are allowed. Wrong answers and lasting doubt are not.
    pub fn verdict(&self) -> Result<()> {
        let Measured { violations, unsettled, .. } = self.measured;
        if violations > 0 || !self.check_passed {
            bail!("a promise was broken:\n{}", self.check);
        }
        ensure!(self.audits.wrong == 0, "{} audits did not add up", self.audits.wrong);
        ensure!(unsettled == 0, "{unsettled} requests had no answer even after the faults ended");
        ensure!(self.audits.answered > 0, "no audit was answered");
        Ok(())
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Measured { confirmed_per_s, missed, longest_gap_ms, .. } = self.measured;
        write!(f, "{confirmed_per_s:.0} transfers/s confirmed, {missed} requests missed")?;
        if let Some(gap) = longest_gap_ms {
            write!(f, ", longest wait {gap:.0} ms")?;
        }
        let Audits { answered, wrong } = self.audits;
        writeln!(f, ".\n{} of {answered} audits added up.", answered - wrong)?;
        f.write_str(self.check.trim_end())
    }
}
