//! Where a write-off has made the feed differ from what wallets were posted. An export has what was posted.

use std::collections::BTreeMap;

use meridian_client::{Client, Error};
use meridian_export::Posted;
use meridian_model::feed::{Event, History, Query};
use meridian_model::{Currency, Leg, Position, READ_WALLETS_MAX, ReadAt};
use meridian_time::Span;

use super::finance::Period;
use super::{half_applied, progress};

#[derive(Default)]
pub struct Corrections {
    /// How many operations are half applied.
    pub count: usize,
    missing: BTreeMap<Position, Vec<Leg>>,
    unrecorded: BTreeMap<Position, Vec<(Leg, Currency)>>,
}

impl Corrections {
    pub async fn find(client: &Client, period: Period) -> Result<Self, Error> {
        if !follows_a_loss(client, period).await? {
            return Ok(Self::default());
        }
        let (after, until) = (Position::end_of(period.after), ReadAt::Timestamp(period.until));
        let bar = progress("{spinner} checking {human_pos} legs{msg}");
        let period = meridian_client::Period { after, until, cursor: None };
        let found = half_applied::find(client, period, &bar).await?.1.into_records();
        bar.finish_and_clear();

        let mut corrections = Self { count: found.len(), ..Self::default() };
        for mut half in found {
            // Those of holds and of changes of terms move no money.
            half.unrecorded.retain(|it| it.change != 0);
            for legs in half.unrecorded.chunks(READ_WALLETS_MAX) {
                let wallets = Vec::from_iter(legs.iter().map(|it| it.wallet));
                let states = client.wallets(&wallets, until).await?.wallets;
                let legs = legs.iter().zip(states).map(|(&leg, state)| (leg, state.currency));
                corrections.unrecorded.entry(half.position).or_default().extend(legs);
            }
            corrections.missing.insert(half.position, half.missing);
        }
        Ok(corrections)
    }

    /// What was posted since the event before, up to this one. The period's last is a watermark.
    pub fn up_to<'a>(&mut self, event: &'a Event) -> impl Iterator<Item = Posted<'a>> {
        let mut posted = Posted::of(event);
        if let Some((posted, missing)) = posted.as_mut().zip(self.missing.remove(&event.position)) {
            posted.legs.retain(|(leg, _)| !missing.contains(leg));
        }
        let earlier = self.unrecorded.extract_if(..=event.position, |_, _| true);
        earlier.map(|(position, legs)| Posted::unrecorded(position, legs)).chain(posted)
    }
}

/// Every event has a digest of the losses below it, which is zero if there are none. A restore keeps them.
async fn follows_a_loss(client: &Client, Period { after, until }: Period) -> Result<bool, Error> {
    if after == until {
        return Ok(false);
    }
    let last = Query { until: Some(until), ..Query::after_time(until - Span::NANOSECOND) };
    let events = client.feed(last).next().await?.unwrap_or_default();
    Ok(events.iter().any(|it| it.history != History::default()))
}
