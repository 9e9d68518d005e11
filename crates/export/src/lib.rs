//! A table with a row for each leg that was posted. `docs/finance.md` lists the columns.

mod csv;
mod parquet;

use std::collections::BTreeMap;

use meridian_model::feed::{self, Event};
use meridian_model::{Currency, Identity, Kind, Leg, Memo, Position, TransferId, Verdict};
use meridian_time::Timestamp;

pub use self::csv::Csv;
pub use self::parquet::Parquet;

pub trait Table: Send {
    fn add(&mut self, posted: &Posted) -> anyhow::Result<()>;
    fn finish(self: Box<Self>) -> anyhow::Result<()>;
}

/// A confirmed transfer, refund or capture. No other event moves money.
pub struct Posted<'a> {
    timestamp: Timestamp,
    kind: &'static str,
    identity: Identity,
    original: Option<Identity>,
    memo: Option<&'a Memo>,
    pub legs: Vec<(Leg, Currency)>,
}

impl<'a> Posted<'a> {
    pub fn of(event: &'a Event) -> Option<Self> {
        let feed::Kind::Decided { transfer, outcome, currency } = &event.kind else { return None };
        let kind = match transfer.kind() {
            None | Some(Kind::Transfer { refunds: None, .. }) => "transfer",
            Some(Kind::Transfer { .. }) => "refund",
            Some(Kind::Capture { .. } | Kind::CaptureWithTip { .. }) => "capture",
            Some(
                Kind::Hold { .. } | Kind::Replace { .. } | Kind::Void { .. } | Kind::Amend { .. },
            ) => return None,
        };
        // The event's currency is that of the owner, and so of every leg of a plain transfer.
        let steps = transfer.operation.as_ref().map_or(&[][..], |it| &it.plan.steps);
        let currency = |place: usize| steps.get(place).map_or(*currency, |it| it.currency);
        (outcome.verdict == Verdict::Confirmed).then(|| Self {
            timestamp: outcome.timestamp,
            kind,
            identity: transfer.identity,
            original: transfer.original(),
            memo: Some(&transfer.memo),
            legs: transfer
                .legs
                .iter()
                .zip((0..).map(currency))
                .map(|(&leg, it)| (leg, it))
                .collect(),
        })
    }

    /// Legs that wallets have, of an operation that a write-off has taken from the journal.
    pub fn unrecorded(
        Position { timestamp, identity }: Position,
        legs: Vec<(Leg, Currency)>,
    ) -> Self {
        Self { timestamp, kind: "half_applied", identity, original: None, memo: None, legs }
    }

    fn reference(&self) -> &str {
        self.memo.map_or("", Memo::reference)
    }

    /// Its keys as a list in JSON, and its metadata as an object, if it has any.
    fn labels(&self) -> [Option<String>; 2] {
        let Some(memo) = self.memo.filter(|it| it.has_labels()) else { return [None, None] };
        let (keys, metadata) = (Vec::from_iter(memo.keys()), BTreeMap::from_iter(memo.metadata()));
        [
            (!keys.is_empty()).then(|| json_text(&keys)),
            (!metadata.is_empty()).then(|| json_text(&metadata)),
        ]
    }
}

/// A spreadsheet may begin a cell after a semicolon, so none is written as such. CSV then leaves the JSON as it is.
fn json_text(value: &impl serde::Serialize) -> String {
    serde_json::to_string(value).expect("text has a form in JSON").replace(';', r"\u003b")
}

/// Every reader takes this form for text, and none rounds it. The commands take it back.
fn write_id(id: TransferId, out: &mut Vec<u8>) {
    let mut text = [0; uuid::fmt::Hyphenated::LENGTH];
    uuid::Uuid::from_u128(id).hyphenated().encode_lower(&mut text);
    out.extend_from_slice(&text);
}
