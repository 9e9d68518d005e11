//! `now`, `lookup` and `balance`: the reads with a short answer.

use std::time::Duration;

use meridian_client::Role;
use meridian_model::{Found, Identity, ReadAt, WalletId};
use meridian_time::Timestamp;
use serde::Serialize;

use super::Session;
use super::json::{Id, all_exact, ts_and_time};
use super::list::Content;
use super::times::{self, Moment, date, read_at};
use super::write::Decided;
use crate::common::table;
use crate::numbers::{self, List};

#[derive(clap::Args)]
pub struct Now {
    /// Ask exactly this node, once. Otherwise any that serves.
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    #[command(flatten)]
    session: Session,
}

impl Now {
    pub async fn run(self) -> anyhow::Result<()> {
        let (client, cluster) = self.session.connect(Role::Auditor)?;
        let interval = match &self.node {
            Some(name) => client.now_on(cluster.node(name)?.0).await,
            None => client.now().await,
        };
        let now = self.session.explain(interval)?;
        let report = serde_json::json!({
            "earliest": now.earliest,
            "latest": now.latest,
            "earliest_time": date(now.earliest),
            "latest_time": date(now.latest),
        });
        self.session.output.print(&report, |_| {
            let [earliest, latest] =
                [now.earliest, now.latest].map(|end| format!("{}  {end}", date(end)));
            format!("earliest  {earliest}\nlatest    {latest}\nwidth     {}", now.width())
        })
    }
}

#[derive(clap::Args)]
pub struct Lookup {
    /// The transfer's owner: unless it named one, its lowest-numbered debited wallet.
    #[arg(long, value_name = "WALLET")]
    owner: WalletId,
    /// The id that it was sent with.
    #[arg(long)]
    id: Id,
    #[command(flatten)]
    session: Session,
}

impl Lookup {
    pub async fn run(self) -> anyhow::Result<()> {
        #[derive(Serialize)]
        struct Report<'a> {
            #[serde(flatten)]
            decided: Decided,
            #[serde(flatten)]
            content: Content<'a>,
        }
        let (client, _) = self.session.connect(Role::Auditor)?;
        let found = client.lookup(Identity { owner: self.owner, id: self.id.0 }).await;
        let (outcome, text) = match self.session.explain(found)? {
            Found::Nothing => ("nothing", "no such transfer so far. Is the owner right?"),
            Found::Pending => ("pending", "under way. Ask again in a moment."),
            Found::Final(found) => {
                let report = Report { decided: found.1.into(), content: Content::from(&found.0) };
                let text = |report: &Report| format!("{}\n{}", report.decided, report.content);
                return self.session.output.print(&report, text);
            }
        };
        self.session.output.print(&serde_json::json!({ "outcome": outcome }), |_| text.to_owned())
    }
}

#[derive(clap::Args)]
#[command(after_help = times::HELP)]
pub struct Balance {
    /// Up to 10,000 wallet numbers.
    #[arg(required = true, value_parser = numbers::numbers::<WalletId>)]
    wallets: Vec<List<WalletId>>,
    /// Read the past. By default the snapshot has every transfer confirmed so far.
    #[arg(long, value_name = "TIME", group = "snapshot")]
    at: Option<Moment>,
    /// Take a snapshot that a nearby replica can serve: a recent one, or in an outage one up to this old, such as 5s.
    #[arg(long, value_name = "AGE", group = "snapshot", value_parser = crate::common::duration)]
    stale: Option<Duration>,
    /// Take the newest snapshot that no undecided transfer holds up.
    #[arg(long, group = "snapshot")]
    unblocked: bool,
    #[command(flatten)]
    session: Session,
}

impl Balance {
    pub async fn run(self) -> anyhow::Result<()> {
        #[derive(Serialize)]
        struct Report<'a> {
            #[serde(flatten, serialize_with = "ts_and_time")]
            ts: Timestamp,
            #[serde(serialize_with = "all_exact")]
            wallets: &'a [WalletId],
            #[serde(serialize_with = "all_exact")]
            balances: &'a [i64],
        }
        let (client, _) = self.session.connect(Role::Auditor)?;
        let at = match self.stale {
            Some(age) => ReadAt::Stale(age.into()),
            None if self.unblocked => ReadAt::Unblocked,
            None => self.session.explain(read_at(self.at, &client).await)?,
        };
        let wallets = numbers::all(&self.wallets);
        let snapshot = self.session.explain(client.balances(&wallets, at).await)?;
        let report =
            Report { ts: snapshot.timestamp, wallets: &wallets, balances: &snapshot.balances };
        self.session.output.print(&report, |Report { ts, wallets, balances }| {
            let rows = wallets.iter().zip(*balances).map(|(w, b)| [w.to_string(), b.to_string()]);
            format!("{}as of {} ({ts})", table(["wallet", "balance"], rows), date(*ts))
        })
    }
}
