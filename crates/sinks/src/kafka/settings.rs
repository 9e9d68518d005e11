//! librdkafka's settings: the sink's defaults, the user's file, and those that the sink relies on.

use std::ffi::c_void;
use std::ptr::{null, null_mut};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rdkafka::consumer::BaseConsumer;
use rdkafka::error::{KafkaError, KafkaResult};
use rdkafka::{ClientConfig, bindings};

use super::KafkaOptions;
use super::log::Log;
use crate::lines_of;

/// A file of settings may change these. The partitioner is Java's, so that other producers' keys agree.
const DEFAULTS: [(&str, &str); 5] = [
    ("partitioner", "murmur2_random"),
    ("compression.type", "lz4"),
    ("queue.buffering.max.messages", "1000000"),
    ("reconnect.backoff.max.ms", "2000"),
    ("transaction.timeout.ms", "60000"),
];

type Partitioner = unsafe extern "C" fn(
    *const bindings::rd_kafka_topic_t,
    *const c_void,
    usize,
    i32,
    *mut c_void,
    *mut c_void,
) -> i32;

pub struct Settings {
    pub config: ClientConfig,
    /// The most that one request has for one partition.
    pub batch_bytes: usize,
    /// After so long, the brokers abort a transaction.
    pub transaction_time: Duration,
    /// `None` if the user has asked for one that ignores keys.
    partitioner: Option<Partitioner>,
}

impl Settings {
    pub fn of(KafkaOptions { brokers, settings, .. }: &KafkaOptions) -> Result<Self> {
        let mut config = ClientConfig::new();
        config.extend(DEFAULTS.map(|(name, value)| (name.to_owned(), value.to_owned())));
        for line in settings.as_deref().map(lines_of).transpose()?.unwrap_or_default() {
            // The line may hold a password, so the error does not quote it.
            let (name, value) =
                line.split_once('=').context("write each of Kafka's settings as NAME=VALUE")?;
            config.set(name.trim(), value.trim());
        }
        // A topic that the brokers create by themselves is not compacted.
        config.set("bootstrap.servers", brokers).set("allow.auto.create.topics", "false");
        let native = match config.create_native_config() {
            Err(KafkaError::ClientConfig(_, why, name, _)) => {
                let lacks_tls =
                    why.contains("OpenSSL") || why.contains("not supported in this build");
                let advice =
                    if lacks_tls { ". Build meridian with `--features kafka-tls`" } else { "" };
                bail!("Kafka's setting `{name}` cannot be used: {why}{advice}");
            }
            other => other?,
        };
        let number = |name| anyhow::Ok(native.get(name)?.parse::<usize>()?);
        Ok(Self {
            batch_bytes: number("batch.size")?,
            transaction_time: Duration::from_millis(number("transaction.timeout.ms")? as u64),
            partitioner: match native.get("partitioner")?.trim_end_matches("_random") {
                "murmur2" => Some(bindings::rd_kafka_msg_partitioner_murmur2),
                "consistent" => Some(bindings::rd_kafka_msg_partitioner_consistent),
                "fnv1a" => Some(bindings::rd_kafka_msg_partitioner_fnv1a),
                _ => None,
            },
            config,
        })
    }

    /// Where the library would put the key if the topic had `count` partitions.
    pub fn partition(&self, key: &str, count: i32) -> Option<i32> {
        let (partitioner, bytes) = (self.partitioner?, key.as_ptr().cast());
        // SAFETY: these three only hash the key's bytes, and divide by the count.
        Some(unsafe { partitioner(null(), bytes, key.len(), count.max(1), null_mut(), null_mut()) })
    }

    /// It reads only committed records, and never moves to another offset by itself.
    pub fn reader(&self, id: &str) -> KafkaResult<BaseConsumer<Log>> {
        (self.config.clone())
            .set("group.id", id)
            .set("isolation.level", "read_committed")
            .set("auto.offset.reset", "error")
            .set("enable.auto.commit", "false")
            .set("enable.partition.eof", "true")
            .set("fetch.wait.max.ms", "20")
            .set("fetch.queue.backoff.ms", "20")
            .create_with_context(Log::default())
    }
}
