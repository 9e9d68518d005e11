//! The sink's two topics: creating them, and what the brokers tell of them.

use anyhow::{Context, Result};
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, ResourceSpecifier, TopicReplication};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::metadata::Metadata;
use tokio::runtime::Handle;

use super::STEP_TIME;
use super::log::Log;
use super::settings::Settings;

/// Kafka keeps so many copies of its own record of transactions.
const REPLICAS: usize = 3;

pub struct Topics {
    pub events: String,
    pub cursors: String,
}

impl Topics {
    pub fn new(events: &str) -> Self {
        Self { events: events.into(), cursors: format!("{events}.cursors") }
    }

    /// One partition keeps all events in one order. For more, the topic must be created beforehand.
    pub fn create_missing(&self, settings: &Settings, known: &Metadata) -> Result<()> {
        let is_missing = |name: &str| known.topics().iter().all(|it| it.name() != name);
        if !is_missing(&self.events) && !is_missing(&self.cursors) {
            return Ok(());
        }
        let admin = Admin::new(settings)?;
        let broker = known.brokers().first().context("Kafka names no broker")?.id();
        let [default] =
            admin.settings(ResourceSpecifier::Broker(broker), ["default.replication.factor"])?;
        // Kafka's default is one copy. A broker that lost it would leave a place with no events below it.
        let wanted = REPLICAS.min(known.brokers().len());
        let is_too_low = default.and_then(|it| it.parse().ok()).is_none_or(|it: usize| it < wanted);
        let new = |name| match wanted {
            REPLICAS if is_too_low => {
                NewTopic::new(name, 1, TopicReplication::Fixed(wanted as i32))
                    .set("min.insync.replicas", "2")
            }
            2 if is_too_low => NewTopic::new(name, 1, TopicReplication::Fixed(2)),
            _ => NewTopic::new(name, 1, TopicReplication::Fixed(-1)),
        };
        // Only segments that are full are compacted, and all the others are read at each start.
        let cursors =
            new(&self.cursors).set("cleanup.policy", "compact").set("segment.bytes", "4194304");
        let mut missing = vec![new(&self.events), cursors];
        missing.retain(|it| is_missing(it.name));
        let options = AdminOptions::new().operation_timeout(Some(STEP_TIME));
        for result in Handle::current().block_on(admin.0.create_topics(&missing, &options))? {
            match result {
                Ok(_) | Err((_, RDKafkaErrorCode::TopicAlreadyExists)) => {}
                Err((name, code)) => {
                    return Err(KafkaError::Global(code))
                        .with_context(|| format!("cannot create the topic `{name}`"));
                }
            }
        }
        Ok(())
    }

    /// Whether the brokers say that they delete old cursors. They need not tell this sink.
    pub fn cursors_expire(&self, settings: &Settings) -> KafkaResult<bool> {
        let names = ["cleanup.policy", "retention.ms", "retention.bytes"];
        let [policy, limits @ ..] =
            Admin::new(settings)?.settings(ResourceSpecifier::Topic(&self.cursors), names)?;
        let is_limited = limits.iter().flatten().any(|it| !it.starts_with('-'));
        Ok(is_limited && policy.is_some_and(|it| it.contains("delete")))
    }
}

struct Admin(AdminClient<Log>);

impl Admin {
    fn new(settings: &Settings) -> KafkaResult<Self> {
        settings.config.create_with_context(Log::default()).map(Self)
    }

    /// Each is `None` if the sink may not see it.
    fn settings<const N: usize>(
        &self,
        of: ResourceSpecifier,
        names: [&str; N],
    ) -> KafkaResult<[Option<String>; N]> {
        let asking = self.0.describe_configs([&of], &AdminOptions::new());
        let found = Handle::current().block_on(asking)?.into_iter().flatten().next();
        Ok(names.map(|name| found.as_ref()?.get(name)?.value.clone()))
    }
}
