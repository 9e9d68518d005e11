//! A running cluster, as the source of a backup.

use std::collections::BTreeMap;

use meridian_backup::{Audited, Error, Feed, HalfApplied, Result, Source};
use meridian_client::{Client, Events, Period};
use meridian_model::feed::{Event, Query};
use meridian_model::{Invalid, Leg, OpenHold, Position, ReadAt, WalletId};
use meridian_time::{Span, Timestamp};

use crate::ledger::half_applied;

pub struct Cluster {
    pub id: String,
    pub client: Client,
}

fn failed(error: meridian_client::Error) -> Error {
    match error {
        meridian_client::Error::Invalid(Invalid::HistoryLost { .. }) => Error::HistoryLost,
        meridian_client::Error::Denied(_) => {
            Error::Setup(format!("{error}; a backup needs an auditor's token"))
        }
        error => Error::Cluster(error.to_string()),
    }
}

impl Source for Cluster {
    fn cluster_id(&self) -> &str {
        &self.id
    }

    async fn audit(&self, at: Option<Timestamp>) -> Result<Audited> {
        // A strong audit would do too, but is mostly refused where regions are far apart.
        let at = match at {
            Some(at) => at,
            None => self.client.now().await.map_err(failed)?.earliest,
        };
        let audit = self.client.audit(ReadAt::Timestamp(at)).await.map_err(failed)?;
        Ok(Audited { at: audit.timestamp, fingerprint: audit.fingerprint() })
    }

    fn feed(&self, query: Query) -> impl Feed {
        OneCall { events: self.client.feed(query), call: None }
    }

    async fn half_applied(&self, until: Timestamp) -> Result<Vec<HalfApplied>> {
        let period = Period { until: ReadAt::Timestamp(until), ..Period::all() };
        let mut all = half_applied::find(&self.client, period, &indicatif::ProgressBar::hidden())
            .await
            .map_err(failed)?
            .1
            .into_records();
        for HalfApplied { position, unrecorded, held, .. } in &mut all {
            for &mut Leg { wallet, .. } in unrecorded {
                held.extend(self.held_by(*position, wallet).await?.map(|it| (wallet, it)));
            }
        }
        Ok(all)
    }
}

impl Cluster {
    /// The operation is lost, so what it did to a hold shows only in the wallet's holds around it.
    async fn held_by(&self, position: Position, wallet: WalletId) -> Result<Option<OpenHold>> {
        let (Position { timestamp, identity }, mut changes) = (position, BTreeMap::new());
        for (at, sign) in [(timestamp - Span::NANOSECOND, -1), (timestamp, 1)] {
            let each = |holds: Vec<OpenHold>| {
                for OpenHold { hold, amount, expiry } in holds {
                    *changes.entry((hold, expiry)).or_insert(0) += sign * amount;
                }
            };
            self.client.holds(wallet, ReadAt::Timestamp(at), each).await.map_err(failed)?;
        }
        // It placed a hold under its own identity, or drew on one, which mostly has the same owner.
        let is_its = |it: &OpenHold| it.hold == identity || it.amount < 0 && it.expiry >= timestamp;
        let changed =
            changes.into_iter().map(|((hold, expiry), amount)| OpenHold { hold, amount, expiry });
        Ok(changed.filter(is_its).min_by_key(|it| it.hold.owner != identity.owner))
    }
}

struct OneCall {
    events: Events,
    /// The one that the first events came from.
    call: Option<u32>,
}

impl Feed for OneCall {
    async fn next(&mut self) -> Result<Vec<Event>> {
        let events = self.events.next().await.map_err(failed)?;
        let is_same = *self.call.get_or_insert(self.events.calls()) == self.events.calls();
        events.filter(|_| is_same).ok_or_else(|| Error::Cluster("the connection broke".into()))
    }
}
