//! `meridian check`: histories against the promises.

use std::path::PathBuf;

use anyhow::ensure;
use meridian_history::{History, Report};

use crate::common::{Output, Usage};

#[derive(clap::Args)]
pub struct Args {
    /// The histories of one run, as JSON Lines or packed. Together they must hold all its transfers.
    #[arg(required = true, value_name = "HISTORY")]
    histories: Vec<PathBuf>,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let report = check_files(&args.histories)?;
    args.output.print(&report, Report::to_string)?;
    ensure!(report.violations == 0, "a promise was broken");
    ensure!(report.complete, "give the history of every part of the run");
    Ok(())
}

/// A file that cannot be read is bad usage, so that exit code 1 always speaks of the ledger.
pub fn check_files(paths: &[PathBuf]) -> Result<Report, Usage> {
    let histories = History::load_all(paths).map_err(|error| Usage(error.to_string()))?;
    meridian_history::check(&histories).map_err(|error| Usage(error.to_string()))
}
