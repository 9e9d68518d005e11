//! `feed --to`: one thread reads the feed and writes its events as JSON, while another delivers them.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use meridian_client::{Client, Cursor, Error};
use meridian_model::feed::{Event, History, Kind, Partition, Query};
use meridian_model::{Invalid, Position, WalletId};
use meridian_sinks::{Kafka, KafkaOptions, Record, Sink, Webhook, WebhookOptions};
use meridian_time::{Span, Timestamp};
use tokio::sync::mpsc;

use super::content::ALL_WALLETS;
use super::explain;
use super::feed::{Kinds, Line};
use crate::common::Usage;

/// Pages of events that wait for the sink. One delivery takes them all.
const PAGES_WAITING: usize = 256;
/// An idle feed saves its place this often, so that a restart has little to read again.
const IDLE_SAVE_GAP: Duration = Duration::from_secs(10);
const OUTAGE_GAP: Duration = Duration::from_millis(500);
/// Of an event that is too large for a webhook. Each takes up to 400 bytes, with the longest name.
const PIECE_WALLETS: usize = 200;
const NEW_PLACE: &str = "and a new --name or --cursor-file";

#[derive(clap::Args)]
#[command(next_help_heading = "Delivery")]
pub struct Delivery {
    /// Deliver the events to kafka://HOST:PORT/TOPIC, or to a webhook's URL, in place of printing them.
    ///
    /// It saves its place, and goes on from there when it is run again. --after counts only the first time.
    #[arg(long, value_name = "URL")]
    pub to: Option<Target>,
    /// Kafka: write a record for each event, with its owner as the key, or one for each of its wallets. [default: event]
    #[arg(long, value_enum, requires = "to")]
    by: Option<By>,
    /// Kafka: the name under which the place is saved. A new one starts afresh. [default: feed]
    #[arg(long, requires = "to")]
    name: Option<String>,
    /// Kafka: more settings for librdkafka, each as NAME=VALUE on a line.
    #[arg(long, value_name = "FILE", requires = "to")]
    kafka_config: Option<PathBuf>,
    /// Webhook: the secret that signs each request, in base64.
    #[arg(long, value_name = "FILE", requires = "to")]
    secret_file: Option<PathBuf>,
    /// Webhook: where the place is saved.
    #[arg(long, value_name = "FILE", requires = "to")]
    cursor_file: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum By {
    Event,
    Wallet,
}

#[derive(Clone)]
pub enum Target {
    Kafka { brokers: String, topic: String },
    Webhook(String),
}

impl std::str::FromStr for Target {
    type Err = &'static str;
    fn from_str(url: &str) -> Result<Self, Self::Err> {
        let is_in_topic = |it: char| it.is_ascii_alphanumeric() || "._-".contains(it);
        let (scheme, rest) = url.split_once("://").unwrap_or_default();
        match (&*scheme.to_ascii_lowercase(), rest.split_once('/').unwrap_or_default()) {
            ("http" | "https", _) => Ok(Self::Webhook(url.into())),
            ("kafka", (brokers, topic))
                if !brokers.is_empty() && !topic.is_empty() && topic.chars().all(is_in_topic) =>
            {
                Ok(Self::Kafka { brokers: brokers.into(), topic: topic.into() })
            }
            _ => {
                Err("write kafka://HOST:PORT/TOPIC, or a URL that begins with https:// or http://")
            }
        }
    }
}

struct Page {
    /// The place before them, in a new sink's first page. It is saved first, or a restart would take `--after now`
    /// anew, and leave a gap.
    start: Option<Cursor>,
    records: Vec<Record>,
    /// The place after them.
    reached: Cursor,
}

impl Delivery {
    pub async fn open(
        &self,
        target: Target,
        part: Partition,
        after: Option<Cursor>,
        timeout: Duration,
    ) -> Result<Box<dyn Sink>> {
        let misuse = |why: &str| Err(Usage(why.into()).into());
        let is_for_kafka = self.by.is_some() || self.name.is_some() || self.kafka_config.is_some();
        let opening = match (target, self.secret_file.clone(), self.cursor_file.clone()) {
            (Target::Kafka { .. }, ..) if self.by == Some(By::Wallet) && part.count() > 1 => {
                return misuse(
                    "a wallet's credits come in every part, so --by wallet keeps their order only without --part",
                );
            }
            (Target::Kafka { brokers, topic }, None, None) => {
                let (name, settings) =
                    (self.name.clone().unwrap_or("feed".into()), self.kafka_config.clone());
                let options = KafkaOptions { brokers, topic, name, part, after, settings, timeout };
                tokio::task::spawn_blocking(move || {
                    Ok(Box::new(Kafka::open(&options)?) as Box<dyn Sink>)
                })
            }
            (Target::Kafka { .. }, ..) => {
                return misuse("--secret-file and --cursor-file are for a webhook");
            }
            (Target::Webhook(_), ..) if is_for_kafka => {
                return misuse("--by, --name and --kafka-config are for Kafka");
            }
            (Target::Webhook(url), Some(secrets), Some(cursor_file)) => {
                let options = WebhookOptions { url, secrets, cursor_file, timeout };
                tokio::task::spawn_blocking(move || {
                    Ok(Box::new(Webhook::open(options)?) as Box<dyn Sink>)
                })
            }
            (Target::Webhook(_), ..) => {
                return misuse(
                    "a webhook needs --secret-file, to sign its requests, and --cursor-file, to go on after a crash",
                );
            }
        };
        opening.await?
    }

    /// Returns once all of the query is delivered, or either side has failed for good.
    pub async fn run(
        &self,
        client: &Client,
        query: Query,
        kinds: &Kinds,
        sink: Box<dyn Sink>,
    ) -> Result<()> {
        let (pages, waiting) = mpsc::channel(PAGES_WAITING);
        let is_new = sink.saved().is_none();
        let mut delivering = tokio::task::spawn_blocking(move || deliver(sink, waiting));
        let read = tokio::select! {
            read = self.read(client, query, kinds, is_new, pages) => read,
            failed = &mut delivering => return failed?,
        };
        delivering.await?.and(read)
    }

    async fn read(
        &self,
        client: &Client,
        query: Query,
        kinds: &Kinds,
        mut is_new: bool,
        pages: mpsc::Sender<Page>,
    ) -> Result<()> {
        let (mut feed, mut sent_at) = (client.feed(query), None::<Instant>);
        loop {
            let events = match feed.next().await {
                Ok(Some(events)) => events,
                Ok(None) => return Ok(()),
                Err(error @ Error::Refused(_)) => {
                    tracing::warn!(%error, "the ledger does not answer, and is asked again");
                    tokio::time::sleep(OUTAGE_GAP).await;
                    continue;
                }
                Err(
                    error @ Error::Invalid(
                        Invalid::HistoryLost { after } | Invalid::CursorTooOld { after },
                    ),
                ) => {
                    return Err(anyhow!(
                        "{error}\nStart again with --after {after} {NEW_PLACE}, and compare with what was delivered since then."
                    ));
                }
                Err(error) => return Err(explain(error)),
            };
            let mut records = Vec::with_capacity(events.len());
            for event in events.iter().filter(|it| it.kind != Kind::Complete && kinds.has(it)) {
                self.add_records(event, client.feed_cursor(query, event), &mut records)?;
            }
            let last = events.last().context("a page has an event")?;
            let is_due = sent_at.is_none_or(|at| at.elapsed() > IDLE_SAVE_GAP);
            if !records.is_empty() || is_due || query.resumed(last).is_finished() {
                let start = match std::mem::take(&mut is_new) {
                    true => Some(start_of(client, query, &events[0]).await.map_err(explain)?),
                    false => None,
                };
                let reached = client.feed_cursor(query, last);
                // If the sink has failed, it says why.
                let _ = pages.send(Page { start, records, reached }).await;
                sent_at = Some(Instant::now());
            }
        }
    }

    fn add_records(&self, event: &Event, cursor: Cursor, records: &mut Vec<Record>) -> Result<()> {
        let record = |key, line: Line, rest| {
            let mut json = Vec::with_capacity(256);
            crate::json::write(&mut json, &line)?;
            anyhow::Ok(Record { key, json, cursor, rest })
        };
        if self.by == Some(By::Wallet) {
            let wallets = wallets_of(event);
            for (&it, rest) in wallets.iter().zip((0..wallets.len()).rev()) {
                records.push(record(it, Line::for_wallet(event, cursor, it), rest)?);
            }
            return Ok(());
        }
        let owner = event.position.identity.owner;
        let whole = record(owner, Line::new(event, cursor, &ALL_WALLETS), 0)?;
        if whole.json.len() < Webhook::BODY_BYTES_MAX
            || !matches!(self.to, Some(Target::Webhook(_)))
        {
            records.push(whole);
            return Ok(());
        }
        let pieces = pieces_of(wallets_of(event));
        for (shown, number) in pieces.iter().zip(1..) {
            let line = Line::new(event, cursor, shown).into_piece(number, pieces.len());
            records.push(record(owner, line, pieces.len() - number)?);
        }
        Ok(())
    }
}

fn wallets_of(event: &Event) -> Vec<WalletId> {
    match &event.kind {
        Kind::Decided { transfer, .. } => {
            let mut wallets = Vec::from_iter(transfer.legs.iter().map(|leg| leg.wallet));
            let owner = transfer.identity.owner;
            wallets.extend((!wallets.contains(&owner)).then_some(owner));
            wallets
        }
        Kind::Opened { wallets, .. } => wallets.clone(),
        Kind::Complete => vec![],
    }
}

/// Ranges that share out all wallets, each with [`PIECE_WALLETS`] of these at most.
fn pieces_of(mut wallets: Vec<WalletId>) -> Vec<RangeInclusive<WalletId>> {
    wallets.sort_unstable();
    let cuts = || wallets.iter().copied().step_by(PIECE_WALLETS).skip(1);
    let ends = cuts().map(|it| it - 1).chain([WalletId::MAX]);
    [0].into_iter().chain(cuts()).zip(ends).map(|(start, end)| start..=end).collect()
}

/// A webhook may have been sent events beyond its place, and a cursor names its part. So a smaller part would repeat
/// those under cursors that the receiver has not seen.
pub fn check_part(saved: Cursor, part: Partition) -> Result<()> {
    let Some((whole, _)) = saved.origin().filter(|it| it.0 != part && it.0.contains(part)) else {
        return Ok(());
    };
    Err(anyhow!(
        "the cursor is that of --part {}/{}, so events could come again under other cursors\n\
         Stop that sink, then run it with a present time as --until, and start each part with that time as --after and a new --cursor-file.",
        whole.index(),
        whole.count()
    ))
}

/// Why the saved place is of no use here, and where to go on. `restored` is the time of the cluster's backup.
///
/// Events share timestamps, so only a cursor can say where a sink had come to.
pub fn rejected_place(
    error: Error,
    saved: Cursor,
    client: &Client,
    restored: Option<Timestamp>,
) -> anyhow::Error {
    let cannot = format!("cannot go on from the sink's saved place: {error}");
    if !matches!(error, Error::Invalid(Invalid::Cursor)) {
        return anyhow!(
            "{cannot}\nGive the same --part as before. To start afresh, give --after {NEW_PLACE}."
        );
    }
    let after = restored.map_or(saved.position(), |it| saved.position().min(Position::end_of(it)));
    let cursor = client.feed_start(Query { after, ..Query::after_time(after.timestamp) });
    let caveat = match restored {
        Some(restored) if after < saved.position() => {
            format!(" The events that it delivered after {restored} are not in the backup.")
        }
        Some(_) => String::new(),
        None => format!(
            " But if the time that was restored is before {}, give that time.",
            after.timestamp
        ),
    };
    anyhow!(
        "{cannot}\nIf this cluster was restored from the one that it read, go on with --after {cursor} {NEW_PLACE}.{caveat}"
    )
}

/// Where the query starts, as a cursor that names its part. That takes the digest of the losses below it.
async fn start_of(client: &Client, query: Query, first: &Event) -> Result<Cursor, Error> {
    let (at, none) = (query.after.timestamp, History::default());
    let mut history =
        query.history.or((first.history == none || at == Timestamp::ZERO).then_some(none));
    while history.is_none() {
        let instant = Query::after_time(at - Span::NANOSECOND);
        match client
            .feed(Query { partition: query.partition, until: Some(at), ..instant })
            .next()
            .await
        {
            Err(Error::Refused(_)) => tokio::time::sleep(OUTAGE_GAP).await,
            events => history = events?.and_then(|it| Some(it.last()?.history)),
        }
    }
    Ok(client.feed_start(Query { history, ..query }))
}

fn deliver(mut sink: Box<dyn Sink>, mut waiting: mpsc::Receiver<Page>) -> Result<()> {
    let mut pages = Vec::new();
    while waiting.blocking_recv_many(&mut pages, PAGES_WAITING) > 0 {
        pages[0].start.map_or(Ok(()), |start| sink.deliver(&[], start))?;
        let reached = pages[pages.len() - 1].reached;
        sink.deliver(&Vec::from_iter(pages.drain(..).flat_map(|page| page.records)), reached)?;
    }
    Ok(())
}
