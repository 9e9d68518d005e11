//! `feed`: a line for each event, printed as it happens.

use std::io::{self, BufWriter, Write};

use meridian_client::{Client, Cursor, Error, Role};
use meridian_model::feed::{Event, Kind, Partition, Query};
use meridian_model::{Currency, Kind as OperationKind, Reason, Verdict, WalletId};
use meridian_time::Timestamp;
use serde::Serialize;

use super::content::Content;
use super::json::{as_text, ts_and_time};
use super::times::{self, Moment, Start, date};
use super::{Failed, Session, explain};

#[derive(clap::Args)]
#[command(after_help = times::HELP)]
pub struct Feed {
    /// Only what follows the event with this cursor, or happened after this time. [default: the beginning]
    #[arg(long, value_name = "CURSOR|TIME")]
    after: Option<Start>,
    /// Read one of N partitions, which split the shards. Number them from 0 or from 1: N/N is 0/N.
    #[arg(long, value_name = "I/N", default_value = "0/1", value_parser = partition)]
    part: Partition,
    /// Stop at the watermark of this time. [default: never]
    #[arg(long, value_name = "TIME")]
    until: Option<Moment>,
    /// Begin each line with its cursor, and print every watermark. JSON always has both.
    #[arg(long)]
    cursors: bool,
    #[command(flatten)]
    session: Session,
}

fn partition(text: &str) -> Result<Partition, &'static str> {
    let parse = || {
        let (index, count) = text.trim().split_once('/')?;
        let (index, count): (u32, u32) = (index.parse().ok()?, count.parse().ok()?);
        Partition::new(if index == count { 0 } else { index }, count)
    };
    parse().ok_or("write I/N, such as 0/6, with I at most N, and N from 1 to 65535")
}

impl Feed {
    pub async fn run(self) -> anyhow::Result<()> {
        let (client, _) = self.session.connect(Role::Auditor)?;
        let mut out = BufWriter::with_capacity(1 << 16, io::stdout().lock());
        let Err(error) = self.follow(&client, &mut out).await else { return Ok(()) };
        if error.downcast_ref().is_some_and(|it: &io::Error| it.kind() == io::ErrorKind::BrokenPipe)
        {
            std::process::exit(1);
        }
        let error: Error = error.downcast()?;
        if self.session.output.json {
            let failed = Details::Error(Failed::from(&error));
            writeln!(out, "{}", crate::json::to_string(&failed)?)?;
        }
        Err(explain(error))
    }

    async fn query(&self, client: &Client) -> Result<Query, Error> {
        let query = match self.after {
            Some(Start::Cursor(cursor)) => client.feed_after(cursor, self.part)?,
            Some(Start::Moment(moment)) => Query::after_time(moment.resolve(client).await?),
            None => Query::after_time(Timestamp::ZERO),
        };
        let until = match self.until {
            Some(moment) => Some(moment.resolve(client).await?),
            None => None,
        };
        Ok(Query { partition: self.part, until, ..query })
    }

    async fn follow(&self, client: &Client, out: &mut impl Write) -> anyhow::Result<()> {
        let query = self.query(client).await?;
        let mut feed = client.feed(query);
        while let Some(events) = feed.next().await? {
            for event in &events {
                let (ts, cursor) = (event.position.timestamp, client.feed_cursor(query, event));
                let details = Details::of(event);
                if self.session.output.json {
                    let line = Line { details, ts, cursor };
                    crate::json::write(&mut *out, &line)?;
                    out.write_all(b"\n")?;
                } else if self.cursors {
                    writeln!(out, "{cursor}  {}  {details}", date(ts))?;
                } else if event.kind != Kind::Complete || query.until == Some(ts) {
                    writeln!(out, "{}  {details}", date(ts))?;
                }
            }
            out.flush()?;
        }
        Ok(())
    }
}

#[derive(Serialize)]
struct Line<'a> {
    #[serde(flatten)]
    details: Details<'a>,
    #[serde(flatten, serialize_with = "ts_and_time")]
    ts: Timestamp,
    #[serde(serialize_with = "as_text")]
    cursor: Cursor,
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
enum Details<'a> {
    /// A transfer or a capture. No other event moves money.
    Commit(Content<'a>),
    Hold(Content<'a>),
    Void(Content<'a>),
    Terms(Content<'a>),
    Decline {
        #[serde(flatten)]
        content: Content<'a>,
        wallet: WalletId,
        reason: &'static str,
        /// What the payer was told. It can be below the event's place in the feed.
        declined_ts: Timestamp,
        declined_time: String,
    },
    Open {
        wallets: &'a [WalletId],
        #[serde(serialize_with = "as_text")]
        currency: Currency,
        balance: i64,
        overdraft: i64,
    },
    Complete,
    Error(Failed),
}

impl<'a> Details<'a> {
    fn of(event: &'a Event) -> Self {
        match &event.kind {
            Kind::Decided { transfer, outcome, currency } => {
                let content = Content::from(transfer).in_currency(*currency);
                match (outcome.verdict, transfer.kind()) {
                    (Verdict::Declined { wallet }, _) => {
                        let reason = outcome.reason.map_or("", Reason::name);
                        Self::Decline {
                            content,
                            wallet,
                            reason,
                            declined_ts: outcome.timestamp,
                            declined_time: super::times::date(outcome.timestamp),
                        }
                    }
                    (_, Some(OperationKind::Hold { .. })) => Self::Hold(content),
                    (_, Some(OperationKind::Void { .. })) => Self::Void(content),
                    (_, Some(OperationKind::Amend { .. })) => Self::Terms(content),
                    _ => Self::Commit(content),
                }
            }
            Kind::Opened { terms, wallets } => Self::Open {
                wallets,
                currency: terms.currency,
                balance: terms.opening_balance,
                overdraft: terms.overdraft_limit,
            },
            Kind::Complete => Self::Complete,
        }
    }
}

impl std::fmt::Display for Details<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Commit(content) => write!(f, "commit   {content}"),
            Self::Hold(content) => write!(f, "hold     {content}"),
            Self::Void(content) => write!(f, "void     {content}"),
            Self::Terms(content) => write!(f, "terms    {content}"),
            Self::Decline { content, wallet, reason, .. } => {
                write!(f, "decline  {content}  ({reason}, wallet {wallet})")
            }
            Self::Open { wallets, currency, balance, overdraft } => {
                write!(f, "open     {balance} {currency}, overdraft {overdraft}: {wallets:?}")
            }
            Self::Complete => write!(f, "complete"),
            Self::Error(failed) => write!(f, "{}", failed.error),
        }
    }
}
