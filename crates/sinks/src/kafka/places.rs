//! The saved places, which are records in a compacted topic, and the proof that a sink has none.
//!
//! A broker's word on where that topic ends may be stale, and a reader of committed records stops at any open
//! transaction. So each epoch first commits a marker there, and has read all only when it has read that marker.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use meridian_api::Cursor;
use meridian_model::feed::Partition;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::message::{BorrowedMessage, Header, Headers, OwnedHeaders};
use rdkafka::producer::BaseRecord;
use rdkafka::{Message, Offset, TopicPartitionList};

use super::STEP_TIME;
use super::log::Log;

/// Longer than another sink's abandoned transaction can hold up a reader.
const SILENCE_MAX: Duration = Duration::from_secs(120);
/// On a cursor: over how many partitions the sink spreads its keys. Release 0.5.0 did not write it.
const PARTITIONS_HEADER: &str = "partitions";
/// Left by a sink that has found events with no place. Once it writes on, the others could not find those.
pub const LOST_KEY: &str = "lost";

pub struct Saved {
    pub offset: i64,
    text: String,
    pub partitions: Option<i32>,
}

impl Saved {
    pub fn record<'a>(
        topic: &'a str,
        key: &'a str,
        text: &'a str,
        partitions: i32,
    ) -> BaseRecord<'a, str, [u8]> {
        let header = Header { key: PARTITIONS_HEADER, value: Some(&partitions.to_string()) };
        (BaseRecord::to(topic).partition(0).key(key).payload(text.as_bytes()))
            .headers(OwnedHeaders::new().insert(header))
    }

    fn of(record: &BorrowedMessage) -> Option<Self> {
        let mut headers = record.headers().into_iter().flat_map(Headers::iter);
        let partitions = headers.find(|it| it.key == PARTITIONS_HEADER);
        Some(Self {
            offset: record.offset(),
            text: String::from_utf8_lossy(record.payload()?).into_owned(),
            partitions: partitions.and_then(|it| str::from_utf8(it.value?).ok()?.parse().ok()),
        })
    }
}

pub struct Places {
    /// The last committed record under each key.
    pub by_key: BTreeMap<String, Saved>,
    /// Compaction leaves a topic's first offset at 0, and deletion does not. Or a sink has left [`LOST_KEY`].
    pub has_lost_records: bool,
}

impl Places {
    /// Up to the committed record at the offset `marker`.
    pub fn read(reader: &BaseConsumer<Log>, topic: &str, marker: i64) -> Result<Self> {
        let first = offset_at(reader, topic, 0, Offset::Beginning)?;
        assign(reader, topic, 0, first)?;
        let (mut by_key, mut deadline) = (BTreeMap::new(), Instant::now() + SILENCE_MAX);
        loop {
            let record = next(reader, deadline).with_context(|| {
                format!("cannot read `{topic}` to its end, where another's transaction may be open")
            })?;
            let Some(record) = record else { continue };
            let key = String::from_utf8_lossy(record.key().unwrap_or_default()).into_owned();
            match Saved::of(&record) {
                Some(saved) => by_key.insert(key, saved),
                None => by_key.remove(&key),
            };
            if record.offset() >= marker {
                let has_lost_records = first > 0 || by_key.contains_key(LOST_KEY);
                return Ok(Self { by_key, has_lost_records });
            }
            deadline = Instant::now() + SILENCE_MAX;
        }
    }

    pub fn cursor(&self, id: &str) -> Result<Option<Cursor>> {
        let parse = |it: &Saved| it.text.parse().map_err(|_| anyhow!("`{id}` has a bad cursor"));
        self.by_key.get(id).map(parse).transpose()
    }

    /// Whether some sink's place accounts for this event being in the topic. If none does, one has been lost.
    pub fn covers(&self, event: Cursor) -> bool {
        let mut cursors = self.by_key.values().filter_map(|it| it.text.parse::<Cursor>().ok());
        cursors.any(|it| {
            it.position() >= event.position()
                && (part_of(it).is_none() || part_of(it) == part_of(event))
        })
    }
}

/// The cursor of the partition's last committed event of that part, however far back that is.
/// With no part it looks only at the last committed record, which may be no event.
pub fn last_event(
    reader: &BaseConsumer<Log>,
    topic: &str,
    partition: i32,
    part: Option<Partition>,
) -> KafkaResult<Option<Cursor>> {
    let first = offset_at(reader, topic, partition, Offset::Beginning)?;
    let end = offset_at(reader, topic, partition, Offset::End)?;
    let (mut until, mut last) = (end, None);
    while last.is_none() && until > first {
        let from = first.max(end - 16 * (end - until + 1));
        assign(reader, topic, partition, from)?;
        while let Some(record) = next(reader, Instant::now() + SILENCE_MAX)?
            && record.offset() < until
        {
            let cursor = cursor_in(&record);
            if part.is_none() || cursor.and_then(part_of) == part {
                last = Some(cursor);
            }
        }
        until = from;
    }
    Ok(last.flatten())
}

fn cursor_in(record: &BorrowedMessage) -> Option<Cursor> {
    let event: serde_json::Value = serde_json::from_slice(record.payload()?).ok()?;
    event["cursor"].as_str()?.parse().ok()
}

fn part_of(cursor: Cursor) -> Option<Partition> {
    cursor.origin().map(|it| it.0)
}

/// The library's `fetch_watermarks` asks for both ends, and if one request fails it gives the other's answer twice.
pub fn offset_at(
    reader: &BaseConsumer<Log>,
    topic: &str,
    partition: i32,
    end: Offset,
) -> KafkaResult<i64> {
    let mut list = TopicPartitionList::new();
    list.add_partition_offset(topic, partition, end)?;
    let list = reader.offsets_for_times(list, STEP_TIME)?;
    let found = list.find_partition(topic, partition).map(|it| it.error().map(|()| it.offset()));
    match found.transpose()? {
        Some(Offset::Offset(offset)) => Ok(offset),
        _ => Err(KafkaError::MetadataFetch(RDKafkaErrorCode::OffsetNotAvailable)),
    }
}

fn assign(reader: &BaseConsumer<Log>, topic: &str, partition: i32, from: i64) -> KafkaResult<()> {
    let mut list = TopicPartitionList::new();
    list.add_partition_offset(topic, partition, Offset::Offset(from))?;
    reader.assign(&list)
}

/// `None` where the partition seems to end. After any error but a broken connection, the library may skip records.
fn next(reader: &BaseConsumer<Log>, deadline: Instant) -> KafkaResult<Option<BorrowedMessage<'_>>> {
    use RDKafkaErrorCode::{AllBrokersDown, BrokerTransportFailure, UnstableOffsetCommit};
    while Instant::now() < deadline {
        match reader.poll(STEP_TIME) {
            Some(Err(KafkaError::PartitionEOF(_))) => return Ok(None),
            Some(Err(KafkaError::MessageConsumption(AllBrokersDown | BrokerTransportFailure))) => {}
            Some(other) => return other.map(Some),
            None => tracing::warn!("still waiting to read from Kafka"),
        }
    }
    Err(KafkaError::MessageConsumption(UnstableOffsetCommit))
}
