//! The client API as commands: `open`, `pay` and `wallet` change the ledger, `read` and `list` look at it.
//!
//! With `--json` a failure is an object too, whose `outcome` is `invalid`, `conflict`, `denied`,
//! `refused` or `unknown`. Only the last may have had an effect.

mod content;
mod corrections;
mod details;
mod feed;
pub mod finance;
mod find;
pub mod half_applied;
mod import;
pub mod json;
mod limits;
mod list;
mod names;
mod open;
mod pay;
mod read;
mod reconcile;
mod seal;
mod sink;
pub mod times;
mod totals;
mod wallet;
mod write;

use std::time::Duration;

use anyhow::anyhow;
use indicatif::{ProgressBar, ProgressStyle};
use meridian_client::{Cause, Client, Error, Options, Role, SetupError};
use meridian_cluster::{ClusterFile, TOKEN_VARIABLE};
use meridian_model::{Failure, Invalid, Refusal};
use meridian_time::Timestamp;
use serde::Serialize;

use crate::common::{ClusterArg, Output, Usage};
use crate::wallet_words;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show an interval that contains true time.
    Now(read::Now),
    /// Open wallets. Repeating it does no harm.
    Open(open::Open),
    /// Move money between wallets, exactly once for each id.
    Transfer(pay::Transfer),
    /// Reserve a transfer's debits, until it is captured or voided, or expires.
    Hold(pay::Hold),
    /// Post the money of a hold, in whole or in part.
    Capture(pay::Capture),
    /// Free all that is left of a hold.
    Void(pay::Void),
    /// Show or change a wallet's terms, or list its holds.
    Wallet(wallet::Wallet),
    /// Send the transfers in a CSV or JSON Lines file. Repeating it does no harm.
    Import(import::Import),
    /// Find out what became of a transfer.
    Lookup(read::Lookup),
    /// List the operations that have a key, in one snapshot.
    Find(find::Find),
    /// Show some wallets' balances in one snapshot, now or in the past.
    Balance(read::Balance),
    /// List one wallet's postings, with its balance after each.
    Statement(list::Statement),
    /// List every confirmed transfer, on all shards, in order.
    Journal(list::Journal),
    /// Follow every outcome and opening as it happens, in order, or deliver them to Kafka or a webhook.
    Feed(feed::Feed),
    /// Add up all wallets in one snapshot, and check that money is conserved.
    Audit(list::Audit),
    /// Write a row for each leg of a period, as CSV or Parquet.
    Export(finance::Export),
    /// Give a period's opening balance, debits, credits and closing balance, by currency and class.
    Totals(totals::Totals),
    /// Close a period: sign a hash tree over its outcomes, chained to the last seal.
    Seal(seal::Seal),
}

pub fn run(command: Command) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        match command {
            Command::Now(args) => args.run().await,
            Command::Open(args) => args.run().await,
            Command::Transfer(args) => args.run().await,
            Command::Hold(args) => args.run().await,
            Command::Capture(args) => args.run().await,
            Command::Void(args) => args.run().await,
            Command::Wallet(args) => args.run().await,
            Command::Import(args) => args.run().await,
            Command::Lookup(args) => args.run().await,
            Command::Find(args) => args.run().await,
            Command::Balance(args) => args.run().await,
            Command::Statement(args) => args.run().await,
            Command::Journal(args) => args.run().await,
            Command::Feed(args) => args.run().await,
            Command::Audit(args) => args.run().await,
            Command::Export(args) => args.run().await,
            Command::Totals(args) => args.run().await,
            Command::Seal(args) => args.run().await,
        }
    })
}

/// For the names in the arguments of any of these commands.
pub fn look_up_names(mut matches: &clap::ArgMatches) -> anyhow::Result<()> {
    while let Some((_, inner)) = matches.subcommand() {
        matches = inner;
    }
    let session = <Session as clap::FromArgMatches>::from_arg_matches(matches)?;
    meridian_fleet::block_on(session.look_up_names())
}

#[derive(clap::Args)]
#[command(next_help_heading = "Connection and output")]
struct Session {
    #[command(flatten)]
    cluster: ClusterArg,
    /// The region that you are in. Reads go to its nodes.
    #[arg(long)]
    region: Option<u16>,
    /// How long to keep trying.
    #[arg(long, default_value = "10s", value_parser = crate::common::duration)]
    timeout: Duration,
    /// Order the request after this timestamp, which an earlier command printed, whichever clocks are wrong.
    #[arg(long, value_name = "TIME", value_parser = times::printed)]
    seen: Option<i64>,
    #[command(flatten)]
    output: Output,
}

impl Session {
    fn connect(&self, role: Role) -> anyhow::Result<(Client, ClusterFile)> {
        let cluster = self.cluster.load_within(self.timeout);
        if let Err(error) = &cluster
            && let Some(SetupError::Discovery(error)) = error.downcast_ref()
            && self.output.json
        {
            self.output.print(&Failed::from(error), |_| String::new())?;
        }
        let cluster = cluster?;
        let seen = Some(Timestamp::from_nanos(self.seen.unwrap_or(0)));
        let options = Options {
            region: self.region,
            role,
            deadline: self.timeout,
            seen,
            ..Options::default()
        };
        match Client::new(&cluster, options) {
            Ok(client) => Ok((client, cluster)),
            Err(error @ SetupError::Region(_)) => Err(Usage(error.to_string()).into()),
            Err(error) => Err(error.into()),
        }
    }

    async fn look_up_names(&self) -> anyhow::Result<()> {
        let (client, _) = self.connect(Role::Auditor)?;
        let Err(missing) = self.explain(wallet_words::look_up(&client).await)? else {
            return Ok(());
        };
        if self.output.json {
            let failed = Failed { outcome: "invalid", error: missing.to_string() };
            self.output.print(&failed, |_| String::new())?;
        }
        anyhow::bail!(
            "{missing}\nNothing changed. Check its spelling, or open it with `meridian open --name`."
        )
    }

    /// Passes a success on. A failure is printed, if JSON is wanted, and explained.
    fn explain<T>(&self, result: Result<T, Error>) -> anyhow::Result<T> {
        explained(self.output, result)
    }
}

pub fn explained<T>(output: Output, result: Result<T, Error>) -> anyhow::Result<T> {
    if let (Err(error), true) = (&result, output.json) {
        output.print(&Failed::from(error), |_| String::new())?;
    }
    result.map_err(explain)
}

#[derive(Serialize)]
struct Failed {
    outcome: &'static str,
    error: String,
}

impl From<&Error> for Failed {
    fn from(error: &Error) -> Self {
        let outcome = match error {
            Error::Invalid(_) => "invalid",
            Error::Conflict => "conflict",
            Error::Denied(_) => "denied",
            Error::Refused(_) => "refused",
            Error::Unknown(_) => "unknown",
            Error::HalfApplied { .. } => "half-applied",
        };
        Self { outcome, error: error.to_string() }
    }
}

/// The error, and what to do next.
fn explain(error: Error) -> anyhow::Error {
    let advice = match &error {
        Error::Invalid(Invalid::UnknownWallet { wallet }) => {
            &format!("Check the number and the time, or open it with `meridian open {wallet}`.")
        }
        Error::Invalid(Invalid::Unbalanced { .. }) => "Write debits as negative: 1:-50 2:50.",
        Error::Invalid(Invalid::AncientTimestamp { .. }) => times::HELP,
        Error::Invalid(Invalid::Period { .. }) => "--until must not be before --after.",
        Error::Invalid(Invalid::FutureTimestamp { .. }) => {
            "`meridian now` gives the cluster's time."
        }
        Error::Invalid(Invalid::OtherTerms { .. }) => {
            "`meridian wallet show` shows them, and `wallet set` changes a limit. A name and a class never change. Others in the list may have been opened."
        }
        Error::Invalid(Invalid::UnknownHold | Invalid::UnknownTransfer) => {
            "Nothing changed. Check its owner and id with `meridian lookup`."
        }
        Error::Invalid(Invalid::HistoryLost { after } | Invalid::CursorTooOld { after }) => {
            &format!("Read again with --after {after}, and compare with what you have since then.")
        }
        Error::Invalid(Invalid::OtherPartition) => {
            "Give the same --part as before, or start from the time of a watermark."
        }
        Error::Invalid(_) => "Nothing changed.",
        Error::Conflict => {
            "`meridian lookup` shows that transfer. If it is this payment written another way, it stands, \
             and another id would pay twice. Only a different payment needs its own id."
        }
        Error::HalfApplied { .. } => {
            "Do not send it again under a new id. `meridian audit --transfers` names its legs."
        }
        Error::Denied(_) => {
            &format!("Check {TOKEN_VARIABLE}, or the tokens in the cluster's secrets folder.")
        }
        Error::Refused(Cause::Node(Failure::Refused(Refusal::Clock(_) | Refusal::NoWitness))) => {
            "Nothing changed. `meridian status` shows each node's clock; try again once they serve."
        }
        Error::Refused(Cause::Node(Failure::Refused(Refusal::BehindCaller { .. }))) => {
            "Nothing changed. Check --seen against `meridian now`, or wait for that time."
        }
        Error::Refused(Cause::Connection(_) | Cause::NoAnswer) => {
            "Nothing changed. Is the cluster running? See `meridian status`."
        }
        Error::Refused(_) => "Nothing changed. Try again, perhaps with a longer --timeout.",
        Error::Unknown(_) => {
            "It may have taken effect. Send the same request again: it applies at most once."
        }
    };
    anyhow!("{error}\n{advice}")
}

/// Drawn on stderr, and only on a terminal.
pub fn progress(template: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the templates are valid");
    let bar = ProgressBar::no_length().with_style(style);
    bar.enable_steady_tick(Duration::from_millis(200));
    bar
}
