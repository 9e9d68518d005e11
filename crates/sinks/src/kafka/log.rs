//! What the library has to say. It reports each failed connection twice, many times a second.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use rdkafka::ClientContext;
use rdkafka::config::RDKafkaLogLevel;
use rdkafka::consumer::ConsumerContext;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::producer::{DeliveryResult, ProducerContext};

const WARNING_GAP: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Log {
    warned_at: Mutex<Option<Instant>>,
}

impl ClientContext for Log {
    fn log(&self, _: RDKafkaLogLevel, facility: &str, message: &str) {
        tracing::debug!(facility, message);
    }

    fn error(&self, error: KafkaError, why: &str) {
        let mut warned_at = self.warned_at.lock().expect("no warning panics");
        let is_trouble = error.rdkafka_error_code() != Some(RDKafkaErrorCode::PartitionEOF);
        if is_trouble && warned_at.is_none_or(|at| at.elapsed() > WARNING_GAP) {
            *warned_at = Some(Instant::now());
            tracing::warn!(why, "trouble with Kafka");
        }
    }
}

impl ConsumerContext for Log {}

/// A record that fails makes its whole transaction fail, which says why.
impl ProducerContext for Log {
    type DeliveryOpaque = ();
    fn delivery(&self, _: &DeliveryResult, (): ()) {}
}
