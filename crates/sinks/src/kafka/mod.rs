//! Kafka, exactly once: each transaction has some records and the cursor after them.
//!
//! The cursors are in a compacted topic. A consumer group's offsets would be simpler, but Kafka forgets those
//! after a week, and the feed would then start over. A sink's transactional id is also its cursor's key.
//!
//! A start and every failure are handled alike: begin a new [`Epoch`], which settles the last transaction, and then
//! read the saved place to learn how that ended.

mod epoch;
mod log;
mod pace;
mod places;
mod retries;
mod settings;
mod topics;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use meridian_api::Cursor;
use meridian_model::feed::Partition;
use rdkafka::Offset;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::producer::BaseRecord;

use self::epoch::{Connected, Epoch};
use self::pace::Pace;
use self::places::{LOST_KEY, Places, Saved};
use self::retries::{Retries, code_of};
use self::settings::Settings;
use self::topics::Topics;
use crate::{Record, Sink, count_that_fit};

/// A transaction costs the brokers several writes, whatever it holds.
const TRANSACTION_GAP: Duration = Duration::from_millis(100);
const STEP_TIME: Duration = Duration::from_secs(10);
/// If a topic rejects such batches too, it is a single record that it cannot take.
const BATCH_BYTES_MIN: usize = 256;

pub struct KafkaOptions {
    /// `HOST:PORT`, or several with commas between.
    pub brokers: String,
    pub topic: String,
    /// With the part, it tells this sink from others that write to the topic.
    pub name: String,
    pub part: Partition,
    /// Where it is to start if it has no place, if that was given as a cursor. It can stand in for a lost place.
    pub after: Option<Cursor>,
    /// It has librdkafka's properties, each as `NAME=VALUE` on a line.
    pub settings: Option<PathBuf>,
    /// For reaching the brokers at the start.
    pub timeout: Duration,
}

pub struct Kafka {
    settings: Settings,
    topics: Topics,
    id: String,
    /// The offset of this process's first marker. A later one under that key is a newer process's.
    started: Option<i64>,
    epoch: Option<Epoch>,
    /// The last place that is known to be committed.
    saved: Option<Cursor>,
    /// Over how many the keys are spread. With more, a key would move, and its records could pass each other.
    partitions: i32,
    pace: Pace,
}

impl Kafka {
    pub fn open(options: &KafkaOptions) -> Result<Self> {
        let KafkaOptions { brokers, topic, name, part, timeout, .. } = options;
        let (family, settings) = (format!("meridian/{topic}/{name}/"), Settings::of(options)?);
        let mut sink = Self {
            id: format!("{family}{}of{}", part.index(), part.count()),
            pace: Pace::new(settings.transaction_time),
            settings,
            topics: Topics::new(topic),
            started: None,
            epoch: None,
            saved: None,
            partitions: 0,
        };
        let known = (Connected::new(&sink.settings, &sink.id)?.reach(*timeout))
            .with_context(|| format!("cannot reach Kafka at {brokers}"))?;
        sink.retry(|it| it.topics.create_missing(&it.settings, &known))?;
        sink.retry(|it| it.check_cursors_last())?;
        let places = sink.retry(Self::begin_epoch)?;

        let same_split = format!("of{}", part.count());
        if let Some(other) =
            places.by_key.keys().find(|it| it.starts_with(&family) && !it.ends_with(&same_split))
        {
            bail!(
                "`{other}` has delivered to this topic with another number of parts, so events would come twice. \
                 Stop all parts at one time with --until, and start the new ones with that --after and a new --name"
            );
        }
        sink.saved = places.cursor(&sink.id)?;
        if sink.saved.is_none() {
            sink.prove_it_is_new(&places, options)?;
        }
        if let Some(used) = places.by_key.get(&sink.id).and_then(|it| it.partitions)
            && used < sink.partitions
        {
            tracing::warn!(
                used,
                "partitions were added, which this sink leaves empty to keep each key's order"
            );
            sink.partitions = used;
        }
        Ok(sink)
    }

    fn retry<T>(&mut self, step: impl Fn(&mut Self) -> Result<T>) -> Result<T> {
        let mut retries = Retries::default();
        loop {
            match step(self) {
                Ok(done) => return Ok(done),
                Err(error) => retries.after(error)?,
            }
        }
    }

    /// A topic that is in use already may stay so, since the loss of a place would be noticed.
    fn check_cursors_last(&self) -> Result<()> {
        if self.topics.cursors_expire(&self.settings)? {
            let (topic, reader) = (&self.topics.cursors, self.settings.reader(&self.id)?);
            let why = format!(
                "Kafka deletes the old records of `{topic}`, so a sink that is off for long would lose its place. \
                 Give that topic cleanup.policy=compact"
            );
            ensure!(places::offset_at(&reader, topic, 0, Offset::End)? > 0, why);
            tracing::warn!(why);
        }
        Ok(())
    }

    /// The places that it gives are final, since nothing of an earlier epoch can commit any more.
    fn begin_epoch(&mut self) -> Result<Places> {
        self.epoch = None;
        let (Topics { events, cursors }, id) = (&self.topics, &self.id);
        let connected = Connected::new(&self.settings, id)?;
        let count = (connected.partition_count(events))
            .with_context(|| format!("cannot find the topic `{events}`"))?;
        if self.started.is_none() {
            self.partitions = count;
        }
        let epoch = connected.take_over().context("cannot use Kafka's transactions")?;

        let (started, resumed) = (format!("started/{id}"), format!("resumed/{id}"));
        let key = if self.started.is_none() { &started } else { &resumed };
        let marker = (epoch.begin()?.commit_with(Saved::record(cursors, key, "", self.partitions)))
            .with_context(|| format!("cannot write to `{cursors}`"))?;
        let own_start = *self.started.get_or_insert(marker.offset);
        let in_doubt = KafkaError::Global(RDKafkaErrorCode::NetworkException);
        let epoch = marker.epoch.ok_or(in_doubt)?;

        let places = Places::read(&self.settings.reader(id)?, cursors, marker.offset)?;
        ensure!(
            places.by_key.get(&started).is_none_or(|it| it.offset <= own_start),
            "a newer process with the same name has taken over from this one"
        );
        self.epoch = Some(epoch);
        Ok(places)
    }

    /// It has no place, which may be because Kafka has deleted that.
    fn prove_it_is_new(&mut self, places: &Places, options: &KafkaOptions) -> Result<()> {
        if !places.has_lost_records {
            let lasts = self.last_events(None)?;
            let are_covered = |places: &Places| lasts.iter().all(|&it| places.covers(it));
            // Another sink may have written them since the places were read.
            if are_covered(places) || are_covered(&self.retry(Self::begin_epoch)?) {
                return Ok(());
            }
            self.retry(Self::mark_loss)?;
        }
        let lasts = self.last_events(Some(options.part))?.into_iter();
        let last = lasts.filter(|&it| !places.covers(it)).max_by_key(|it| it.position());
        if options
            .after
            .is_some_and(|after| last.is_none_or(|it| it.position() <= after.position()))
        {
            return Ok(());
        }
        let Topics { events, cursors } = &self.topics;
        let advice = match last {
            Some(last) => {
                format!(
                    "To go on after the last event of its part in `{events}`, give --after {last}"
                )
            }
            None => format!("Give --after with the cursor of the last event that `{events}` got"),
        };
        bail!(
            "`{cursors}` has lost records, and has no place for `{}`, so events could be skipped or repeated. \
             That topic needs cleanup.policy=compact. {advice}",
            self.id
        )
    }

    /// As [`places::last_event`], for each partition.
    fn last_events(&mut self, part: Option<Partition>) -> Result<Vec<Cursor>> {
        self.retry(|it| {
            let (reader, topic) = (it.settings.reader(&it.id)?, &it.topics.events);
            let lasts = (0..it.partitions).map(|it| places::last_event(&reader, topic, it, part));
            (lasts.filter_map(Result::transpose).collect::<Result<_, _>>())
                .with_context(|| format!("cannot read the end of `{topic}`"))
        })
    }

    fn mark_loss(&mut self) -> Result<()> {
        if self.epoch.is_none() {
            self.begin_epoch()?;
        }
        let transaction = self.epoch.take().expect("one has begun").begin()?;
        let marker = Saved::record(&self.topics.cursors, LOST_KEY, "", self.partitions);
        self.epoch = transaction.commit_with(marker)?.epoch;
        Ok(())
    }

    fn transact(&mut self, epoch: Epoch, records: &[Record], place: Cursor) -> Result<()> {
        let mut transaction = epoch.begin()?;
        for record in records {
            let key = record.key.to_string();
            let partition = self.settings.partition(&key, self.partitions);
            let record = BaseRecord::to(&self.topics.events).key(&*key).payload(&record.json[..]);
            transaction.send(BaseRecord { partition, ..record })?;
        }
        let text = place.to_string();
        let cursor = Saved::record(&self.topics.cursors, &self.id, &text, self.partitions);
        self.epoch = transaction.commit_with(cursor)?.epoch;
        Ok(())
    }

    /// Commits the first few events, and gives the number of their records.
    fn deliver_some(&mut self, records: &[Record], reached: Cursor) -> Result<usize> {
        let mut retries = Retries::default();
        // The records and the place of a transaction that has failed, and may have committed all the same.
        let mut unsettled: Option<(usize, Cursor)> = None;
        loop {
            let Some(epoch) = self.epoch.take() else {
                let found = self.retry(Self::begin_epoch)?.cursor(&self.id)?;
                if let Some((count, _)) = unsettled.take().filter(|it| Some(it.1) == found) {
                    self.saved = found;
                    return Ok(count);
                }
                ensure!(
                    found == self.saved,
                    "the saved place is not where this sink left it: a newer process has moved it, or Kafka has lost it"
                );
                continue;
            };
            let fitting = count_that_fit(records, self.pace.bytes);
            let count = fitting + records[..fitting].last().map_or(0, |it| it.rest);
            let is_full = count < records.len();
            let place = if is_full { records[count - 1].cursor } else { reached };
            let began = Instant::now();
            let Err(error) = self.transact(epoch, &records[..count], place) else {
                self.pace.committed(is_full, began.elapsed());
                self.saved = Some(place);
                return Ok(count);
            };
            unsettled = Some((count, place));
            self.pace.failed();
            use RDKafkaErrorCode::{MessageBatchTooLarge, MessageSizeTooLarge};
            if matches!(code_of(&error), Some(MessageSizeTooLarge | MessageBatchTooLarge)) {
                self.shrink_batches(&records[..count], error)?;
            } else {
                retries
                    .after(error.context(format!("cannot deliver to `{}`", self.topics.events)))?;
            }
        }
    }

    fn shrink_batches(&mut self, rejected: &[Record], error: anyhow::Error) -> Result<()> {
        let Self { settings: Settings { batch_bytes, .. }, topics, .. } = self;
        if *batch_bytes <= BATCH_BYTES_MIN {
            let largest = rejected.iter().map(|it| it.json.len()).max().unwrap_or(0);
            return Err(error.context(format!(
                "`{}` does not take a record of {largest} bytes. Raise its max.message.bytes",
                topics.events
            )));
        }
        *batch_bytes = crate::bytes_of(rejected).min(*batch_bytes) / 2;
        *batch_bytes = BATCH_BYTES_MIN.max(*batch_bytes);
        tracing::warn!(
            batch_bytes,
            "Kafka has rejected a batch as too large, and gets smaller ones"
        );
        Ok(())
    }
}

impl Sink for Kafka {
    fn saved(&self) -> Option<Cursor> {
        self.saved
    }

    fn deliver(&mut self, mut records: &[Record], reached: Cursor) -> Result<()> {
        let began = Instant::now();
        while !records.is_empty() || self.saved != Some(reached) {
            records = &records[self.deliver_some(records, reached)?..];
        }
        std::thread::sleep(TRANSACTION_GAP.saturating_sub(began.elapsed()));
        Ok(())
    }
}
