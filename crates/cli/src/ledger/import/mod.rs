//! `import`: a file of transfers.
//!
//! It keeps no record of its own. Each row has an id and one outcome, so a second run repeats what
//! the first one did without effect, and then goes on.

mod csv_records;
mod order;
mod rows;
mod window;

use std::fmt;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::ensure;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use meridian_client::{Error, Role};
use meridian_model::{Outcome, Verdict};
use serde::Serialize;

use super::json::ShownId;
use super::{Failed, Session, progress};
use crate::common::Usage;
use order::Order;
use rows::{Row, Source};
use window::Window;

const PROBLEMS_SHOWN: usize = 20;
/// So many commits in a row take about ten seconds.
const SLOW_CHAIN: usize = 5_000;

#[derive(clap::Args)]
#[command(
    after_help = "A file whose name ends in .csv has a header, and a row for each transfer:\n\n  \
    id,from,to,amount,reference\n  7,1,2,50,order 7\n\n\
    In place of from, to and amount it may have legs, such as `1:-50 2:49 3:1`. Any other file is JSON Lines:\n\n  \
    {\"id\":7,\"legs\":[[1,-50],[2,50]],\"reference\":\"order 7\"}\n\n\
    Both may give owner, currency, reference, keys and metadata. In CSV the last two are JSON, as `export` writes them, \
    and a column `key` gives a single key. A wallet may be @NAME. Amounts are whole minor units. Nothing is sent if a row is malformed. \
    It exits with 0 only if every row is confirmed."
)]
pub struct Import {
    /// CSV or JSON Lines.
    file: PathBuf,
    /// Do not keep the file's order among rows that share a wallet. That is much faster if many do, but a
    /// row that spends what an earlier one brings may be declined for good.
    #[arg(long)]
    any_order: bool,
    #[command(flatten)]
    session: Session,
}

#[derive(Default, Serialize)]
struct Report {
    rows: usize,
    /// Rows with the owner and id of an earlier one, which move no money again.
    repeats: usize,
    confirmed: usize,
    declined: usize,
    failed: usize,
    not_sent: usize,
    /// Each row that was sent and not confirmed.
    problems: Vec<Problem>,
}

#[derive(Serialize)]
struct Problem {
    line: u64,
    #[serde(flatten)]
    id: ShownId,
    #[serde(flatten)]
    why: Failed,
}

impl Report {
    fn note(&mut self, row: &Row, result: &Result<Outcome, Error>) {
        self.not_sent -= 1;
        let why = match result {
            Ok(Outcome { verdict: Verdict::Confirmed, .. }) => return self.confirmed += 1,
            Ok(Outcome { verdict: Verdict::Declined { wallet }, reason, .. }) => {
                self.declined += 1;
                Failed { outcome: "declined", error: super::write::why_declined(*wallet, *reason) }
            }
            Err(error) => {
                self.failed += 1;
                error.into()
            }
        };
        self.problems.push(Problem { line: row.line, id: ShownId(row.transfer.identity.id), why });
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { rows, repeats, confirmed, declined, failed, not_sent, problems } = self;
        for Problem { line, id, why } in problems.iter().take(PROBLEMS_SHOWN) {
            writeln!(f, "line {line}, id {id}, {}: {}", why.outcome, why.error)?;
        }
        if problems.len() > PROBLEMS_SHOWN {
            writeln!(f, "and {} more, which --json lists", problems.len() - PROBLEMS_SHOWN)?;
        }
        if *repeats > 0 {
            writeln!(
                f,
                "{repeats} rows repeat the owner and id of an earlier one, and moved no money"
            )?;
        }
        write!(
            f,
            "{rows} rows: {confirmed} confirmed, {declined} declined, {failed} failed, {not_sent} not sent"
        )
    }
}

impl Import {
    pub async fn run(self) -> anyhow::Result<()> {
        let faulty = |why| Usage(format!("{}: {why:#}\nNothing was sent.", self.file.display()));
        let source = Source::read(&self.file).map_err(faulty)?;
        let mut rows = source.rows();
        while crate::wallet_words::need_looking_up() {
            self.session.look_up_names().await?;
            rows = source.rows();
        }
        let rows = rows.map_err(faulty)?;
        let repeats = rows::count_repeats(&rows).map_err(faulty)?;
        let (client, _) = self.session.connect(Role::Payer)?;
        let transfers = rows.iter().map(|row| &row.transfer);
        let mut order = match self.any_order {
            true => Order::none(transfers),
            false => Order::by_wallet(transfers),
        };
        if let chain @ SLOW_CHAIN.. = order.longest_chain() {
            eprintln!(
                "{chain} rows must go one after another, since they share wallets. \
                 If their order does not matter, interrupt this and add --any-order."
            );
        }
        let mut report =
            Report { rows: rows.len(), repeats, not_sent: rows.len(), ..Report::default() };
        let bar = progress("{bar:30} {human_pos} of {human_len} rows, {eta} left");
        bar.set_length(rows.len() as u64);

        let (mut under_way, mut is_stopping) = (FuturesUnordered::new(), false);
        let mut window = Window::new();
        loop {
            while !is_stopping
                && window.has_room()
                && let Some(row) = order.take_ready()
            {
                let (transfer, began) = (rows[row].transfer.clone(), Instant::now());
                window.sent(transfer.legs.len());
                under_way.push(client.transfer(transfer).map(move |it| (row, began, it)));
            }
            let Some((row, began, result)) = under_way.next().await else { break };
            report.note(&rows[row], &result);
            bar.inc(1);
            window.ended(rows[row].transfer.legs.len(), began.elapsed());
            match result {
                Ok(_) => order.decided(row),
                // The rows that follow it on its wallets may need it, and a decline could not be undone.
                Err(Error::Invalid(_) | Error::Conflict | Error::HalfApplied { .. }) => {}
                Err(Error::Denied(_) | Error::Refused(_) | Error::Unknown(_)) => is_stopping = true,
            }
        }
        bar.finish_and_clear();
        report.problems.sort_by_key(|problem| problem.line);
        self.session.output.print(&report, Report::to_string)?;
        ensure!(
            report.failed == 0,
            "the import is incomplete\nMend the cause and run it again: no row is paid twice."
        );
        ensure!(report.declined == 0, "some rows were declined\nThat is final for their ids.");
        Ok(())
    }
}
