//! `feed`: a line for each event, printed as it happens.

use std::io::{self, BufWriter, Write};
use std::ops::RangeInclusive;

use meridian_client::{Client, Cursor, Error, Role};
use meridian_model::feed::{Event, Kind, Partition, Query};
use meridian_model::{Currency, Kind as OperationKind, Reason, Verdict, WalletId};
use meridian_time::Timestamp;
use serde::Serialize;

use super::content::{ALL_WALLETS, Content};
use super::json::{as_text, ts_and_time};
use super::names::Named;
use super::sink::{Delivery, Target, check_part, rejected_place};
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
    kinds: Kinds,
    #[command(flatten)]
    delivery: Delivery,
    #[command(flatten)]
    session: Session,
}

#[derive(clap::Args)]
pub struct Kinds {
    /// Only events of these kinds, and watermarks. [default: all]
    #[arg(long, value_enum, value_delimiter = ',', ignore_case = true)]
    kinds: Vec<EventKind>,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum EventKind {
    Commit,
    Hold,
    Void,
    Terms,
    Decline,
    Open,
}

impl EventKind {
    /// `None` for a watermark.
    fn of(event: &Event) -> Option<Self> {
        Some(match &event.kind {
            Kind::Decided { outcome, .. } if outcome.verdict != Verdict::Confirmed => Self::Decline,
            Kind::Decided { transfer, .. } => match transfer.kind() {
                Some(OperationKind::Hold { .. } | OperationKind::Replace { .. }) => Self::Hold,
                Some(OperationKind::Void { .. }) => Self::Void,
                Some(OperationKind::Amend { .. }) => Self::Terms,
                _ => Self::Commit,
            },
            Kind::Opened { .. } => Self::Open,
            Kind::Complete => return None,
        })
    }
}

impl Kinds {
    pub fn has(&self, event: &Event) -> bool {
        self.kinds.is_empty() || EventKind::of(event).is_none_or(|it| self.kinds.contains(&it))
    }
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
        let (client, cluster) = self.session.connect(Role::Auditor)?;
        if let Some(target) = self.delivery.to.clone() {
            let restored = cluster.restored.map(|it| Timestamp::from_nanos(it.ts));
            return self.deliver(&client, target, restored).await;
        }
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

    async fn deliver(
        &self,
        client: &Client,
        target: Target,
        restored: Option<Timestamp>,
    ) -> anyhow::Result<()> {
        // Before the sink is opened, which may take a while.
        let asked = self.query(client).await.map_err(explain)?;
        let after = match self.after {
            Some(Start::Cursor(cursor)) => Some(cursor),
            _ => None,
        };
        let is_webhook = matches!(target, Target::Webhook(_));
        let sink = self.delivery.open(target, self.part, after, self.session.timeout).await?;
        if is_webhook && let Some(cursor) = sink.saved().or(after) {
            check_part(cursor, self.part)?;
        }
        let Some(cursor) = sink.saved() else {
            return self.delivery.run(client, asked, &self.kinds, sink).await;
        };
        let saved = (client.feed_after(cursor, self.part))
            .map_err(|error| rejected_place(error, cursor, client, restored))?;
        eprintln!("going on from its saved place, at {}", date(saved.after.timestamp));
        // Its successors would start from that time.
        let reached = saved.after.timestamp;
        anyhow::ensure!(
            asked.until.is_none_or(|until| reached <= until),
            "the sink has already delivered beyond --until, up to {reached}\nGive that time or a later one."
        );
        let query = Query { until: asked.until, ..saved };
        if query.is_finished() {
            return Ok(());
        }
        self.delivery.run(client, query, &self.kinds, sink).await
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
            for event in events.iter().filter(|it| self.kinds.has(it)) {
                let (ts, cursor) = (event.position.timestamp, client.feed_cursor(query, event));
                let line = Line::new(event, cursor, &ALL_WALLETS);
                let details = &line.details;
                if self.session.output.json {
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
pub struct Line<'a> {
    #[serde(flatten)]
    details: Details<'a>,
    #[serde(flatten, serialize_with = "ts_and_time")]
    ts: Timestamp,
    #[serde(serialize_with = "as_text")]
    cursor: LineCursor,
    /// Its number from 1, and how many its event has.
    #[serde(skip_serializing_if = "Option::is_none")]
    piece: Option<[usize; 2]>,
}

/// A receiver skips the cursors that it has seen, and may resume from the last. So only the last piece of an event
/// has its cursor, and each other has its own number after that.
struct LineCursor(Cursor, Option<usize>);

impl std::fmt::Display for LineCursor {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.fmt(f)?;
        self.1.map_or(Ok(()), |number| write!(f, "-{number}"))
    }
}

impl<'a> Line<'a> {
    /// Its lists have only the entries of the wallets that are `shown`.
    pub fn new(event: &'a Event, cursor: Cursor, shown: &RangeInclusive<WalletId>) -> Self {
        Self::with(Details::of(event, shown, None), event, cursor)
    }

    /// With only that wallet's entries, and its currency in place of the owner's.
    pub fn for_wallet(event: &'a Event, cursor: Cursor, wallet: WalletId) -> Self {
        let shown = wallet..=wallet;
        let own = match &event.kind {
            Kind::Decided { transfer, .. } => {
                (transfer.operation.iter().flat_map(|it| &it.plan.steps))
                    .find(|step| step.wallet == wallet)
            }
            _ => None,
        };
        Self::with(Details::of(event, &shown, own.map(|step| step.currency)), event, cursor)
    }

    fn with(details: Details<'a>, event: &Event, cursor: Cursor) -> Self {
        Self {
            details,
            ts: event.position.timestamp,
            cursor: LineCursor(cursor, None),
            piece: None,
        }
    }

    pub fn into_piece(self, number: usize, count: usize) -> Self {
        let cursor = LineCursor(self.cursor.0, (number < count).then_some(number));
        Self { cursor, piece: Some([number, count]), ..self }
    }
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
        #[serde(skip_serializing_if = "Vec::is_empty")]
        names: Vec<Named<'a>>,
    },
    Complete,
    Error(Failed),
}

impl<'a> Details<'a> {
    fn of(event: &'a Event, shown: &RangeInclusive<WalletId>, own: Option<Currency>) -> Self {
        match &event.kind {
            Kind::Decided { transfer, outcome, currency } => {
                let content = Content::of(transfer, shown).in_currency(own.unwrap_or(*currency));
                match (outcome.verdict, EventKind::of(event)) {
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
                    (_, Some(EventKind::Hold)) => Self::Hold(content),
                    (_, Some(EventKind::Void)) => Self::Void(content),
                    (_, Some(EventKind::Terms)) => Self::Terms(content),
                    _ => Self::Commit(content),
                }
            }
            Kind::Opened { terms, wallets, names } => Self::Open {
                names: (names.iter().filter(|it| shown.contains(&it.wallet)).map(Named::from))
                    .collect(),
                wallets: &wallets[wallets.partition_point(|it| it < shown.start())
                    ..wallets.partition_point(|it| it <= shown.end())],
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
            Self::Open { wallets, currency, balance, overdraft, names } => {
                write!(f, "open     {balance} {currency}, overdraft {overdraft}: {wallets:?}")?;
                names.iter().try_for_each(|it| write!(f, "  {} is {it}", it.wallet))
            }
            Self::Complete => write!(f, "complete"),
            Self::Error(failed) => write!(f, "{}", failed.error),
        }
    }
}
