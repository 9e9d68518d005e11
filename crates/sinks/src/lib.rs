//! Where `feed --to` delivers events. `docs/sinks.md` is the guide.
//!
//! A sink keeps its own place in the feed. **A saved place never passes an event that is not delivered, and "no
//! place" is believed only on proof.** So a crash leaves no gap. A sink waits for a receiver that is down, and
//! otherwise either makes progress or fails with the reason.
//!
//! Every call blocks, and must be made on a blocking thread of a Tokio runtime.

mod kafka;
mod webhook;

use std::path::Path;

use anyhow::Context;
use meridian_api::Cursor;
use meridian_model::WalletId;

pub use kafka::{Kafka, KafkaOptions};
pub use webhook::{Webhook, WebhookOptions};

/// An event, or a share of one.
pub struct Record {
    /// Records with the same key stay in order.
    pub key: WalletId,
    pub json: Vec<u8>,
    /// The place after its event.
    pub cursor: Cursor,
    /// How many more records its event has. Only after the last may `cursor` be saved.
    pub rest: usize,
}

pub trait Sink: Send {
    /// The place that it had come to when it was opened. `None` if it is new.
    fn saved(&self) -> Option<Cursor>;

    /// Delivers the records in order, and saves `reached`, which is at or after the last of them.
    /// It waits out whatever may pass. After an error the sink must be opened again.
    fn deliver(&mut self, records: &[Record], reached: Cursor) -> anyhow::Result<()>;
}

/// How many of the first records fit in `bytes`, with a comma each. One always does.
fn count_that_fit(records: &[Record], bytes: usize) -> usize {
    let mut sum = 0;
    let fitting = records.iter().take_while(|it| {
        sum += it.json.len() + 1;
        sum <= bytes
    });
    fitting.count().max(1).min(records.len())
}

fn bytes_of(records: &[Record]) -> usize {
    records.iter().map(|it| it.json.len() + 1).sum()
}

/// Those that are not blank or comments, of a file that a person has written.
fn lines_of(path: &Path) -> anyhow::Result<Vec<String>> {
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
    Ok(lines.filter(|it| !it.is_empty() && !it.starts_with('#')).map(String::from).collect())
}
