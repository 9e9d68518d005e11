//! Where `feed --to` delivers events. `docs/sinks.md` is the guide.
//!
//! A sink keeps its own place in the feed, and never saves a place before it has delivered all that is below it.
//! So a crash leaves no gap. Every call blocks, and must be made on a blocking thread of a Tokio runtime.

mod kafka;
mod webhook;

use std::path::Path;

use anyhow::Context;
use meridian_api::Cursor;
use meridian_model::WalletId;

pub use kafka::{Kafka, KafkaOptions};
pub use webhook::{Webhook, WebhookOptions};

pub struct Record {
    /// Records with the same key stay in order.
    pub key: WalletId,
    pub json: Vec<u8>,
    pub cursor: Cursor,
}

pub trait Sink: Send {
    /// The place that it had come to when it was opened. `None` if it is new.
    fn saved(&self) -> Option<Cursor>;

    /// Delivers the records in order, and saves `reached`, which is at or after the last of them.
    /// It waits out whatever may pass. After an error the sink must be opened again.
    fn deliver(&mut self, records: &[Record], reached: Cursor) -> anyhow::Result<()>;
}

/// Those that are not blank or comments, of a file that a person has written.
fn lines_of(path: &Path) -> anyhow::Result<Vec<String>> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
    Ok(lines.filter(|it| !it.is_empty() && !it.starts_with('#')).map(String::from).collect())
}
