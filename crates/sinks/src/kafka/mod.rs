//! Kafka, exactly once: each transaction has some records and the cursor after them.
//!
//! The cursors are in a compacted topic. A consumer group's offsets would be simpler, but Kafka forgets those
//! after a week, and the feed would then start over. A sink's transactional id is also its cursor's key, so
//! opening it stops any earlier process, and settles that one's last transaction, before the cursor is read.

mod log;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use meridian_api::Cursor;
use meridian_model::feed::Partition;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::metadata::Metadata;
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};

use self::log::Log;
use crate::{Record, Sink, lines_of};

const CURSORS_SUFFIX: &str = ".cursors";
/// A transaction costs the brokers several writes, whatever it holds.
const TRANSACTION_GAP: Duration = Duration::from_millis(100);
const STEP_TIME: Duration = Duration::from_secs(10);
/// Longer than another sink's abandoned transaction can hide the end of the cursors.
const CURSORS_TIME: Duration = Duration::from_secs(120);
/// Some causes, such as a record that is too large, never pass.
const ABORTS_MAX: u32 = 5;

/// A file of settings may change these. The partitioner is Java's, so that other producers' keys agree.
const DEFAULTS: [(&str, &str); 4] = [
    ("partitioner", "murmur2_random"),
    ("compression.type", "lz4"),
    ("queue.buffering.max.messages", "1000000"),
    ("transaction.timeout.ms", "60000"),
];

pub struct KafkaOptions {
    /// `HOST:PORT`, or several with commas between.
    pub brokers: String,
    pub topic: String,
    /// With the part, it tells this sink from others that write to the topic.
    pub name: String,
    pub part: Partition,
    /// It has librdkafka's properties, each as `NAME=VALUE` on a line.
    pub settings: Option<PathBuf>,
    /// For reaching the brokers at the start.
    pub timeout: Duration,
}

pub struct Kafka {
    producer: BaseProducer<Log>,
    topic: String,
    cursors: String,
    id: String,
    saved: Option<Cursor>,
}

impl Kafka {
    pub fn open(options: &KafkaOptions) -> Result<Self> {
        let KafkaOptions { brokers, topic, name, part, timeout, .. } = options;
        let (family, cursors) =
            (format!("meridian/{topic}/{name}/"), format!("{topic}{CURSORS_SUFFIX}"));
        let (id, config) =
            (format!("{family}{}of{}", part.index(), part.count()), config_of(options)?);
        let producer: BaseProducer<Log> =
            config.clone().set("transactional.id", &id).create_with_context(Log::default())?;
        // The cause of a failure, such as a wrong password, comes as an event.
        let known = (producer.client().fetch_metadata(None, *timeout))
            .inspect_err(|_| producer.poll(TRANSACTION_GAP))
            .with_context(|| format!("cannot reach Kafka at {brokers}"))?;
        create_topics(&config, &known, topic, &cursors)
            .with_context(|| format!("cannot create the topics `{topic}` and `{cursors}`"))?;
        persist(|| producer.init_transactions(STEP_TIME))
            .context("cannot use Kafka's transactions")?;

        let mut saved = read_cursors(&config, &cursors, &id)
            .with_context(|| format!("cannot read `{cursors}`"))?;
        let same_split = format!("of{}", part.count());
        if let Some(other) =
            saved.keys().find(|it| it.starts_with(&family) && !it.ends_with(&same_split))
        {
            bail!(
                "`{other}` has delivered to this topic with another number of parts, so events would come twice. \
                 Stop all parts at one time with --until, and start the new ones with that --after and a new --name"
            );
        }
        let saved = saved.remove(&id).map(|text| {
            text.parse().map_err(|_| anyhow!("`{cursors}` has a bad cursor for `{id}`"))
        });
        Ok(Self { producer, topic: topic.clone(), cursors, id, saved: saved.transpose()? })
    }

    fn transact(&self, records: &[Record], reached: Cursor) -> KafkaResult<()> {
        self.producer.begin_transaction()?;
        for record in records {
            self.send(
                BaseRecord::to(&self.topic).key(&*record.key.to_string()).payload(&record.json),
            )?;
        }
        let cursor = reached.to_string();
        self.send(
            BaseRecord::to(&self.cursors).partition(0).key(&*self.id).payload(cursor.as_bytes()),
        )?;
        // The library's own flush looks only every 100 ms.
        while self.producer.in_flight_count() > 0 {
            self.producer.poll(Duration::from_millis(1));
        }
        persist(|| self.producer.commit_transaction(STEP_TIME))
    }

    fn send(&self, mut record: BaseRecord<str, [u8]>) -> KafkaResult<()> {
        loop {
            match self.producer.send(record) {
                Err((KafkaError::MessageProduction(RDKafkaErrorCode::QueueFull), unsent)) => {
                    record = unsent
                }
                sent => return sent.map_err(|(error, _)| error),
            }
            self.producer.poll(Duration::from_millis(10));
        }
    }
}

impl Sink for Kafka {
    fn saved(&self) -> Option<Cursor> {
        self.saved
    }

    fn deliver(&mut self, records: &[Record], reached: Cursor) -> Result<()> {
        let (began, mut aborts) = (Instant::now(), 0);
        while let Err(error) = self.transact(records, reached) {
            // Only an abort that succeeds proves that the records may be sent again.
            let aborted = persist(|| self.producer.abort_transaction(STEP_TIME));
            aborts += 1;
            if let Some((_, why)) = self.producer.client().fatal_error() {
                bail!(
                    "Kafka has stopped this sink, perhaps for a newer process with the same name: {why}"
                );
            }
            ensure!(aborted.is_ok() && aborts < ABORTS_MAX, "cannot deliver to Kafka: {error}");
            tracing::warn!(%error, "a transaction was aborted, and is sent again");
        }
        std::thread::sleep(TRANSACTION_GAP.saturating_sub(began.elapsed()));
        Ok(())
    }
}

/// A step of a transaction that has timed out is still under way, and must be asked for again.
fn persist(step: impl Fn() -> KafkaResult<()>) -> KafkaResult<()> {
    loop {
        match step() {
            Err(KafkaError::Transaction(error)) if error.is_retriable() => {
                tracing::warn!(%error, "still waiting for Kafka");
                std::thread::sleep(TRANSACTION_GAP);
            }
            done => return done,
        }
    }
}

fn config_of(KafkaOptions { brokers, settings, .. }: &KafkaOptions) -> Result<ClientConfig> {
    let mut config = ClientConfig::new();
    config.extend(DEFAULTS.map(|(name, value)| (name.to_owned(), value.to_owned())));
    for line in settings.as_deref().map(lines_of).transpose()?.unwrap_or_default() {
        // The line may hold a password, so the error does not quote it.
        let (name, value) =
            line.split_once('=').context("write each of Kafka's settings as NAME=VALUE")?;
        config.set(name.trim(), value.trim());
    }
    config.set("bootstrap.servers", brokers);
    if let Err(KafkaError::ClientConfig(_, why, name, _)) = config.create_native_config() {
        let lacks_tls = why.contains("OpenSSL") || why.contains("not supported in this build");
        let advice = if lacks_tls { ". Build meridian with `--features kafka-tls`" } else { "" };
        bail!("Kafka's setting `{name}` cannot be used: {why}{advice}");
    }
    Ok(config)
}

/// One partition keeps all events in one order. For more, the topic must be created beforehand.
fn create_topics(
    config: &ClientConfig,
    known: &Metadata,
    topic: &str,
    cursors: &str,
) -> Result<()> {
    let new = |name| NewTopic::new(name, 1, TopicReplication::Fixed(-1));
    // Only segments that are full are compacted, and all the others are read at each start.
    let compacted = new(cursors).set("cleanup.policy", "compact").set("segment.bytes", "4194304");
    let mut missing = vec![new(topic), compacted];
    missing.retain(|it| known.topics().iter().all(|known| known.name() != it.name));
    if missing.is_empty() {
        return Ok(());
    }
    let admin: AdminClient<Log> = config.create_with_context(Log::default())?;
    let creating =
        admin.create_topics(&missing, &AdminOptions::new().operation_timeout(Some(STEP_TIME)));
    for result in tokio::runtime::Handle::current().block_on(creating)? {
        match result {
            Ok(_) | Err((_, RDKafkaErrorCode::TopicAlreadyExists)) => {}
            Err((_, why)) => return Err(why.into()),
        }
    }
    Ok(())
}

/// The last committed cursor under each key.
///
/// A reader of committed records stops at the oldest open transaction. That may be another part's, and older
/// than this sink's last cursor. So it first waits until all that has been written is decided.
fn read_cursors(config: &ClientConfig, topic: &str, id: &str) -> Result<BTreeMap<String, String>> {
    let consumer = |isolation| {
        let mut config = config.clone();
        config
            .set("group.id", id)
            .set("enable.auto.commit", "false")
            .set("enable.partition.eof", "true");
        config.set("isolation.level", isolation).create_with_context(Log::default())
    };
    let (all, committed, deadline) =
        (consumer("read_uncommitted")?, consumer("read_committed")?, Instant::now() + CURSORS_TIME);
    let wait_for_end = |reader: &BaseConsumer<Log>, least| loop {
        match reader.fetch_watermarks(topic, 0, STEP_TIME) {
            Ok((_, end)) if end >= least => return Ok(end),
            _ if Instant::now() < deadline => std::thread::sleep(TRANSACTION_GAP),
            Ok(_) => bail!("another producer's transaction is still open"),
            Err(error) => bail!(error),
        }
    };
    let written = wait_for_end(&all, 0)?;
    wait_for_end(&committed, written)?;

    let (mut from, mut cursors) = (TopicPartitionList::new(), BTreeMap::new());
    from.add_partition_offset(topic, 0, Offset::Beginning)?;
    committed.assign(&from)?;
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    loop {
        match committed.poll(STEP_TIME) {
            // While another part keeps writing, the library never says that the end is reached.
            Some(Ok(record)) if record.offset() >= written => return Ok(cursors),
            Some(Ok(record)) => match (text(record.key().unwrap_or_default()), record.payload()) {
                (key, Some(cursor)) => drop(cursors.insert(key, text(cursor))),
                (key, None) => drop(cursors.remove(&key)),
            },
            Some(Err(KafkaError::PartitionEOF(_))) => return Ok(cursors),
            _ if Instant::now() < deadline => {}
            Some(Err(error)) => bail!(error),
            None => bail!("the brokers do not answer"),
        }
    }
}
