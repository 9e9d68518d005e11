//! `meridian check` and `excerpt`: histories against the promises.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use meridian_history::{History, POSTINGS_EXTENSION, Part, Report, check_postings};

use crate::common::{Output, Usage};

#[derive(clap::Args)]
pub struct Args {
    /// The histories of one run, as JSON Lines or packed. Together they must hold all its transfers.
    /// Or one part's history, and the excerpt for it from each other part. Or every part's postings for one part.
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
    if paths.iter().any(|path| path.extension().is_some_and(|it| it == POSTINGS_EXTENSION)) {
        return check_postings(paths).map_err(|error| Usage(error.to_string()));
    }
    meridian_history::check(&load(paths)?).map_err(|error| Usage(error.to_string()))
}

fn load(paths: &[PathBuf]) -> Result<Vec<History>, Usage> {
    History::load_all(paths).map_err(|error| Usage(error.to_string()))
}

#[derive(clap::Args)]
pub struct ExcerptArgs {
    /// The history of `bench --part I/N`.
    history: PathBuf,
    /// The folder that gets `I-for-J.packed` for each other part J.
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
}

pub fn write_excerpts(ExcerptArgs { history, to }: ExcerptArgs) -> anyhow::Result<()> {
    let history = load(&[history])?.remove(0);
    let own = history.setup.part.filter(|_| history.setup.excerpt_for.is_none());
    let own = own.context(Usage("this is not the history of a `bench --part`".into()))?;
    std::fs::create_dir_all(&to).with_context(|| format!("cannot make {}", to.display()))?;
    for index in (0..own.count).filter(|&index| index != own.index) {
        let path = to.join(format!("{}-for-{index}.packed", own.index));
        history.excerpt_for(Part { index, ..own }).save(&path)?;
    }
    Ok(())
}
