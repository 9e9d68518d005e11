//! Which failures are waited out, and which end the sink.

use std::time::Duration;

use anyhow::{Error, Result};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};

/// So many in a row take about 12 s, in which brokers hear of a new topic or leader.
const REFUSALS_MAX: u32 = 8;
const BACKOFF_FIRST: Duration = Duration::from_millis(100);
const BACKOFF_MAX: Duration = Duration::from_secs(5);

/// Since the last progress.
#[derive(Default)]
pub struct Retries {
    failures: u32,
    refusals: u32,
}

impl Retries {
    /// Waits before the next try, or gives the error back. One that is not Kafka's is final.
    pub fn after(&mut self, error: Error) -> Result<()> {
        let Some(code) = code_of(&error) else { return Err(error) };
        self.refusals += u32::from(!is_outage(code));
        if self.refusals >= REFUSALS_MAX {
            return Err(error.context("Kafka keeps refusing this sink"));
        }
        tracing::warn!(why = format!("{error:#}"), "Kafka has failed, and is tried again");
        std::thread::sleep(BACKOFF_MAX.min(BACKOFF_FIRST * (1 << self.failures.min(8))));
        self.failures = self.failures.saturating_add(1);
        Ok(())
    }
}

pub fn code_of(error: &Error) -> Option<RDKafkaErrorCode> {
    match error.downcast_ref()? {
        KafkaError::AdminOp(code) => Some(*code),
        other => other.rdkafka_error_code(),
    }
}

/// The brokers that are needed are down, cut off or slow.
fn is_outage(code: RDKafkaErrorCode) -> bool {
    use RDKafkaErrorCode::*;
    matches!(
        code,
        AllBrokersDown
            | BrokerNotAvailable
            | BrokerTransportFailure
            | ConcurrentTransactions
            | CoordinatorLoadInProgress
            | CoordinatorNotAvailable
            | LeaderNotAvailable
            | MessageTimedOut
            | NetworkException
            | NotCoordinator
            | NotEnoughReplicas
            | NotEnoughReplicasAfterAppend
            | NotLeaderForPartition
            | OperationTimedOut
            | RequestTimedOut
            | Resolve
            | TimedOutQueue
    )
}
