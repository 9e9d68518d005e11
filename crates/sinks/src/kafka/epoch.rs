//! One epoch of the sink's transactional id, which is one producer.
//!
//! A request to commit names the epoch, and not the transaction. The library sends it again when a connection breaks,
//! so the first copy can arrive later and commit half of the next transaction. Kafka's own cure (KIP-890) is a new
//! epoch for each transaction, which librdkafka lacks. So an epoch goes on only after a commit that took exactly one
//! request. Anything else ends it, and nothing is aborted from here: the brokers settle the last transaction when
//! the next epoch begins, and reject all that comes late. `models/sink.pml` has the argument.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::metadata::Metadata;
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};

use super::STEP_TIME;
use super::log::{Heard, Log};
use super::settings::Settings;

const POLL_TIME: Duration = Duration::from_millis(1);
const RETRY_GAP: Duration = Duration::from_millis(100);

pub struct Epoch {
    producer: BaseProducer<Log>,
    transaction_time: Duration,
}

/// A producer that has not yet stopped any other.
pub struct Connected(Epoch);

/// Dropping it ends its epoch.
pub struct Transaction {
    epoch: Epoch,
    sent: usize,
    deadline: Instant,
}

pub struct Committed {
    /// That of the last record.
    pub offset: i64,
    /// `None` if a request of this epoch may still be on its way.
    pub epoch: Option<Epoch>,
}

impl Connected {
    pub fn new(settings: &Settings, id: &str) -> KafkaResult<Self> {
        let mut config = settings.config.clone();
        let debug = config.get("debug").map_or("eos".into(), |asked| format!("eos,{asked}"));
        let producer = (config.set("transactional.id", id))
            .set("batch.size", settings.batch_bytes.to_string())
            .set("delivery.report.only.error", "false")
            .set("debug", debug)
            .set_log_level(RDKafkaLogLevel::Debug)
            .create_with_context(Log::default())?;
        Ok(Self(Epoch { producer, transaction_time: settings.transaction_time }))
    }

    /// Gives the brokers and all their topics.
    pub fn reach(&self, timeout: Duration) -> Result<Metadata> {
        let began = Instant::now();
        loop {
            let left = timeout.saturating_sub(began.elapsed());
            match self.0.producer.client().fetch_metadata(None, left) {
                Err(_) if began.elapsed() < timeout => self.0.producer.poll(RETRY_GAP),
                known => return known.map_err(|error| self.0.cause_of(error)),
            }
        }
    }

    pub fn partition_count(&self, topic: &str) -> Result<i32> {
        let known = self.0.producer.client().fetch_metadata(Some(topic), STEP_TIME);
        let known = known.map_err(|error| self.0.cause_of(error))?;
        let topic = known.topics().first();
        let why =
            topic.and_then(|it| it.error()).map_or(RDKafkaErrorCode::UnknownTopic, Into::into);
        match topic.map_or(0, |it| it.partitions().len()) {
            0 => Err(KafkaError::MetadataFetch(why).into()),
            count => Ok(count as i32),
        }
    }

    /// Stops any earlier producer with this id, and settles its last transaction.
    pub fn take_over(self) -> Result<Epoch> {
        let Self(epoch) = self;
        let deadline = Instant::now() + epoch.transaction_time.max(STEP_TIME);
        epoch.finish(deadline, || epoch.producer.init_transactions(STEP_TIME))?;
        Ok(epoch)
    }
}

impl Epoch {
    pub fn begin(self) -> Result<Transaction> {
        self.poll_all();
        *self.producer.context().heard.lock() = Heard::default();
        self.producer.begin_transaction().map_err(|error| self.cause_of(error))?;
        Ok(Transaction { deadline: Instant::now() + self.transaction_time, sent: 0, epoch: self })
    }

    /// A step that has timed out is still under way, and must be asked for again.
    fn finish(&self, deadline: Instant, step: impl Fn() -> KafkaResult<()>) -> Result<()> {
        loop {
            let done = step();
            self.poll_all();
            match done {
                Err(KafkaError::Transaction(error))
                    if error.is_retriable() && Instant::now() < deadline =>
                {
                    tracing::warn!(%error, "still waiting for Kafka");
                    self.producer.poll(RETRY_GAP);
                }
                done => return done.map_err(|error| self.cause_of(error)),
            }
        }
    }

    /// Hears all that the library has to say by now. Each poll takes one event, and the count includes those.
    fn poll_all(&self) {
        (0..self.producer.in_flight_count()).for_each(|_| self.producer.poll(Duration::ZERO));
    }

    /// A call often fails only because something else has, such as a record or a password.
    fn cause_of(&self, error: KafkaError) -> anyhow::Error {
        self.poll_all();
        if let Some((code, why)) = self.producer.client().fatal_error() {
            return anyhow::Error::new(KafkaError::Global(code)).context(why);
        }
        self.producer.context().heard.lock().failure.take().unwrap_or(error).into()
    }
}

impl Transaction {
    pub fn send(&mut self, mut record: BaseRecord<str, [u8]>) -> Result<()> {
        loop {
            match self.epoch.producer.send(record) {
                Ok(()) => break,
                Err((KafkaError::MessageProduction(RDKafkaErrorCode::QueueFull), unsent)) => {
                    record = unsent
                }
                Err((error, _)) => return Err(self.epoch.cause_of(error)),
            }
            self.wait_a_little()?;
        }
        self.sent += 1;
        Ok(())
    }

    /// `last` is sent only once the brokers have all the others, so no commit can have it without them.
    pub fn commit_with(mut self, last: BaseRecord<str, [u8]>) -> Result<Committed> {
        self.wait_for_acknowledgements()?;
        self.send(last)?;
        self.wait_for_acknowledgements()?;
        let Self { epoch, deadline, .. } = self;
        (epoch.finish(deadline, || epoch.producer.commit_transaction(STEP_TIME)))
            .context("a commit has failed")?;
        let heard = std::mem::take(&mut *epoch.producer.context().heard.lock());
        if heard.commit_requests != 1 {
            tracing::warn!("a commit was asked for again, so the sink takes a new producer");
        }
        Ok(Committed { offset: heard.offset, epoch: (heard.commit_requests == 1).then_some(epoch) })
    }

    /// The library's own flush looks only every 100 ms.
    fn wait_for_acknowledgements(&self) -> Result<()> {
        while self.epoch.producer.context().heard.lock().acknowledged < self.sent {
            self.wait_a_little()?;
        }
        self.epoch.poll_all();
        Ok(())
    }

    fn wait_a_little(&self) -> Result<()> {
        self.epoch.producer.poll(POLL_TIME);
        let has_failed = self.epoch.producer.context().heard.lock().failure.is_some();
        if has_failed || Instant::now() > self.deadline {
            let timeout = KafkaError::MessageProduction(RDKafkaErrorCode::MessageTimedOut);
            return Err(self.epoch.cause_of(timeout));
        }
        Ok(())
    }
}
