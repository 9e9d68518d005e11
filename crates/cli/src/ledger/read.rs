//! `now`, `lookup` and `balance`: the reads with a short answer.

use std::time::Duration;

use meridian_client::{Client, Role, SettledBalances};
use meridian_model::{Found, Identity, ReadAt, Verdict, WalletId};
use meridian_time::Timestamp;
use serde::Serialize;
use serde_json::json;

use super::Session;
use super::content::Content;
use super::details::Left;
use super::json::{Id, ts_and_time};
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
        let report = json!({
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
    #[arg(long, value_name = "WALLET", value_parser = crate::wallet_words::wallet)]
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
            #[serde(flatten)]
            left: Option<Left>,
        }
        let (client, _) = self.session.connect(Role::Auditor)?;
        let identity = Identity { owner: self.owner, id: self.id.0 };
        let output = &self.session.output;
        match self.session.explain(client.lookup_with_timestamp(identity).await)? {
            (Found::Nothing, ts) => {
                let time = date(ts);
                output.print(&json!({ "outcome": "nothing", "ts": ts, "time": time }), |_| {
                    format!("no such transfer so far, and none can commit up to {time} ({ts}). Is the owner right?")
                })
            }
            (Found::Pending, _) => output.print(&json!({ "outcome": "pending" }), |_| {
                "under way. Ask again in a moment.".into()
            }),
            (Found::Final(found), _) => {
                let left = match found.1.verdict {
                    Verdict::Confirmed => left_of(&client, identity).await,
                    Verdict::Declined { .. } => None,
                };
                let report =
                    Report { decided: found.1.into(), content: Content::from(&found.0), left };
                output.print(&report, |Report { decided, content, left }| {
                    format!(
                        "{decided}\n{content}{}",
                        left.as_ref().map(Left::to_string).unwrap_or_default()
                    )
                })
            }
        }
    }
}

/// A stopped shard can hold this up, though the outcome is known. That is then told without it.
async fn left_of(client: &Client, identity: Identity) -> Option<Left> {
    const PATIENCE: Duration = Duration::from_secs(3);
    match tokio::time::timeout(PATIENCE, client.lookup_with_remainder(identity)).await {
        Ok(Ok((_, remainder))) => return remainder.map(Left::from),
        Ok(Err(why)) => eprintln!("cannot tell what is left of it: {why}"),
        Err(_) => eprintln!("cannot tell what is left of it: a shard did not answer in time"),
    }
    None
}

#[derive(clap::Args)]
#[command(after_help = times::HELP)]
pub struct Balance {
    /// Up to 10,000 wallets, each a number or @NAME.
    #[arg(required = true, value_parser = numbers::wallets)]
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
    /// Trust the leaders' leases and the clocks, and so save a strong read's round trip to the followers.
    #[arg(long, group = "snapshot")]
    leased: bool,
    /// Like --leased, but wait for no undecided transfer, and show their amounts. Up to 16 wallets.
    #[arg(long, group = "snapshot")]
    settled: bool,
    #[command(flatten)]
    session: Session,
}

impl Balance {
    pub async fn run(self) -> anyhow::Result<()> {
        #[derive(Serialize)]
        struct Report<'a> {
            #[serde(flatten, serialize_with = "ts_and_time")]
            ts: Timestamp,
            wallets: &'a [WalletId],
            balances: &'a [i64],
            held: &'a [i64],
        }
        let (client, _) = self.session.connect(Role::Auditor)?;
        let wallets = numbers::all(&self.wallets);
        if self.settled {
            let snapshot = self.session.explain(client.settled_balances(&wallets).await)?;
            return self.print_settled(&wallets, snapshot);
        }
        let at = match self.stale {
            Some(age) => ReadAt::Stale(age.into()),
            None if self.unblocked => ReadAt::Unblocked,
            None if self.leased => ReadAt::Leased,
            None => self.session.explain(read_at(self.at, &client).await)?,
        };
        let snapshot = self.session.explain(client.wallets(&wallets, at).await)?;
        let (balances, held): (Vec<_>, Vec<_>) =
            snapshot.wallets.iter().map(|it| (it.posted, it.held)).unzip();
        let report =
            Report { ts: snapshot.timestamp, wallets: &wallets, balances: &balances, held: &held };
        self.session.output.print(&report, |Report { ts, wallets, balances, held }| {
            let rows = wallets.iter().zip(*balances).map(|(w, b)| [w.to_string(), b.to_string()]);
            let table = if held.iter().all(|&held| held == 0) {
                table(["wallet", "balance"], rows)
            } else {
                let rows = rows.zip(*held).map(|([w, b], held)| [w, b, held.to_string()]);
                table(["wallet", "balance", "held"], rows)
            };
            format!("{table}as of {} ({ts})", date(*ts))
        })
    }

    fn print_settled(&self, wallets: &[WalletId], snapshot: SettledBalances) -> anyhow::Result<()> {
        #[derive(Serialize)]
        struct Report<'a> {
            #[serde(flatten, serialize_with = "ts_and_time")]
            ts: Timestamp,
            wallets: &'a [WalletId],
            settled: &'a [i64],
            debits_in_doubt: &'a [u64],
            credits_in_doubt: &'a [u64],
        }
        let SettledBalances { timestamp: ts, balances } = snapshot;
        let columns =
            balances.iter().map(|it| (it.balance, it.debits_in_doubt, it.credits_in_doubt));
        let (settled, debits_in_doubt, credits_in_doubt): &(Vec<_>, Vec<_>, Vec<_>) =
            &columns.clone().collect();
        let report = Report { ts, wallets, settled, debits_in_doubt, credits_in_doubt };
        self.session.output.print(&report, |_| {
            let rows = wallets.iter().zip(columns).map(|(wallet, (settled, debits, credits))| {
                [wallet.to_string(), settled.to_string(), debits.to_string(), credits.to_string()]
            });
            let table = table(["wallet", "settled", "debits in doubt", "credits in doubt"], rows);
            format!("{table}as of {} ({ts})", date(ts))
        })
    }
}
