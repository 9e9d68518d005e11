//! A table with a row for each leg that was posted. `docs/finance.md` lists the columns.

mod csv;
mod parquet;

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
            Some(Kind::Capture { .. }) => "capture",
            Some(Kind::Hold { .. } | Kind::Void { .. } | Kind::Amend { .. }) => return None,
        };
        let posted = Self { timestamp: outcome.timestamp, kind, transfer, currency: *currency };
        (outcome.verdict == Verdict::Confirmed).then_some(posted)
    }

    pub fn legs(&self) -> impl ExactSizeIterator<Item = (Leg, Currency)> {
        let steps = self.transfer.operation.as_ref().map_or(&[][..], |it| &it.plan.steps);
        let currency = move |place: usize| steps.get(place).map_or(self.currency, |it| it.currency);
        self.transfer.legs.iter().enumerate().map(move |(place, &leg)| (leg, currency(place)))
    }
}

/// Every reader takes this form for text, and none rounds it. The commands take it back.
fn write_id(id: TransferId, out: &mut Vec<u8>) {
    let mut text = [0; uuid::fmt::Hyphenated::LENGTH];
    uuid::Uuid::from_u128(id).hyphenated().encode_lower(&mut text);
    out.extend_from_slice(&text);
}
