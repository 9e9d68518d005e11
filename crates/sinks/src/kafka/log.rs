//! What the library has to say, which it says only while its client is polled.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rdkafka::ClientContext;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::consumer::ConsumerContext;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::Message;
use rdkafka::producer::{DeliveryResult, ProducerContext};

/// It reports each failed connection twice, many times a second.
const WARNING_GAP: Duration = Duration::from_secs(5);
/// With `debug=eos` it logs this for each request to commit, when that is answered or given up.
const COMMIT_FACILITY: &str = "ENDTXN";

#[derive(Default)]
pub struct Log {
    warned_at: Mutex<Option<Instant>>,
    pub heard: Mutex<Heard>,
}

/// Of one transaction.
#[derive(Default)]
pub struct Heard {
    /// How many records the brokers have acknowledged, and the offset of the last.
    pub acknowledged: usize,
    pub offset: i64,
    pub commit_requests: u32,
    /// The first, of which the others follow.
    pub failure: Option<KafkaError>,
}

impl ClientContext for Log {
    fn log(&self, _: RDKafkaLogLevel, facility: &str, message: &str) {
        self.heard.lock().commit_requests += u32::from(facility == COMMIT_FACILITY);
        tracing::debug!(facility, message);
    }

    fn error(&self, error: KafkaError, why: &str) {
        let (code, mut warned_at) = (error.rdkafka_error_code(), self.warned_at.lock());
        let is_trouble = code != Some(RDKafkaErrorCode::PartitionEOF);
        if is_trouble && warned_at.is_none_or(|at| at.elapsed() > WARNING_GAP) {
            *warned_at = Some(Instant::now());
            tracing::warn!(why, "trouble with Kafka");
        }
        if code == Some(RDKafkaErrorCode::Authentication) {
            self.heard.lock().failure.get_or_insert(error);
        }
    }
}

impl ConsumerContext for Log {}

impl ProducerContext for Log {
    type DeliveryOpaque = ();

    fn delivery(&self, result: &DeliveryResult, (): ()) {
        let mut heard = self.heard.lock();
        match result {
            Ok(record) => {
                heard.acknowledged += 1;
                heard.offset = record.offset();
            }
            Err((error, _)) => drop(heard.failure.get_or_insert_with(|| error.clone())),
        }
    }
}
