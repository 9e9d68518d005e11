//! A table with a row for each leg that was posted. `docs/finance.md` lists the columns.

mod csv;
mod parquet;

use std::collections::BTreeMap;

use meridian_model::feed::{self, Event};
use meridian_model::{Currency, Kind, Leg, Transfer, TransferId, Verdict};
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
    transfer: &'a Transfer,
    /// That of the owner, and so of every leg of a plain transfer.
    currency: Currency,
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
        let posted = Self { timestamp: outcome.timestamp, kind, transfer, currency: *currency };
        (outcome.verdict == Verdict::Confirmed).then_some(posted)
    }

    /// Its keys as a list in JSON, and its metadata as an object, if it has any.
    fn labels(&self) -> [Option<String>; 2] {
        let memo = &self.transfer.memo;
        if !memo.has_labels() {
            return [None, None];
        }
        let (keys, metadata) = (Vec::from_iter(memo.keys()), BTreeMap::from_iter(memo.metadata()));
        [
            (!keys.is_empty()).then(|| json_text(&keys)),
            (!metadata.is_empty()).then(|| json_text(&metadata)),
        ]
    }

    pub fn legs(&self) -> impl ExactSizeIterator<Item = (Leg, Currency)> {
        let steps = self.transfer.operation.as_ref().map_or(&[][..], |it| &it.plan.steps);
        let currency = move |place: usize| steps.get(place).map_or(self.currency, |it| it.currency);
        self.transfer.legs.iter().enumerate().map(move |(place, &leg)| (leg, currency(place)))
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
