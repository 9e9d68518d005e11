//! A running cluster, as the source of a backup.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_backup::{Audited, Error, Feed, HalfApplied, Result, Source};
use meridian_client::{Client, Events, Period};
use meridian_model::feed::{Event, Query};
use meridian_model::{Invalid, LostRecord, Position, ReadAt, Sharding, WalletId};
use meridian_time::{Span, Timestamp};

use super::lost_holds;
use crate::ledger::half_applied;

const GROUPS_AT_ONCE: usize = 16;

pub struct Cluster {
    pub id: String,
    pub sharding: Sharding,
    pub client: Client,
    /// For [`Source::lead`].
    pub lead_nanos: AtomicI64,
    /// The latest time that the cluster from which this one was restored is known to have used.
    pub former_reach: Timestamp,
}

fn failed(error: meridian_client::Error) -> Error {
    match error {
        meridian_client::Error::Invalid(
            Invalid::HistoryLost { .. } | Invalid::CursorTooOld { .. },
        ) => Error::HistoryLost,
        meridian_client::Error::Denied(_) => {
            Error::Setup(format!("{error}; a backup needs an auditor's token"))
        }
        error => Error::Cluster(error.to_string()),
    }
}

impl Cluster {
    /// Whether the wallet's holds show a leg at that place. Unlike postings, they never leave for the archive.
    async fn has_changed_a_hold(&self, wallet: WalletId, at: Position) -> Result<bool> {
        let lasting = async |time| {
            let mut holds = Vec::new();
            let listed = self.client.holds(wallet, ReadAt::Timestamp(time), |it| holds.extend(it));
            listed.await.map_err(failed)?;
            holds.retain(|it| it.expiry >= at.timestamp);
            Ok::<_, Error>(holds)
        };
        Ok(lasting(at.timestamp - Span::NANOSECOND).await? != lasting(at.timestamp).await?)
    }
}

impl Source for Cluster {
    fn cluster_id(&self) -> &str {
        &self.id
    }

    fn host_time(&self) -> Timestamp {
        super::host_time()
    }

    fn lead(&self) -> Span {
        Span::from_nanos(self.lead_nanos.load(Relaxed))
    }

    fn sharding(&self) -> Sharding {
        self.sharding
    }

    async fn audit(&self, at: Option<Timestamp>) -> Result<Audited> {
        // A strong audit would do too, but is mostly refused where regions are far apart.
        let at = match at {
            Some(at) => at,
            None => {
                let asked = self.host_time();
                let now = self.client.now().await.map_err(failed)?;
                let lead = (now.latest - asked).max(self.former_reach - now.earliest);
                self.lead_nanos.fetch_max(lead.as_nanos(), Relaxed);
                now.earliest
            }
        };
        let audit = self.client.audit(ReadAt::Timestamp(at)).await.map_err(failed)?;
        Ok(Audited { at: audit.timestamp, fingerprint: audit.fingerprint() })
    }

    fn feed(&self, query: Query) -> impl Feed {
        OneCall { events: self.client.feed(query), call: None }
    }

    async fn has_posting(&self, wallet: WalletId, at: Position) -> Result<bool> {
        let (after, mut lines) = (Position::end_of(at.timestamp - Span::NANOSECOND), Vec::new());
        let period = Period { after, until: ReadAt::Timestamp(at.timestamp), cursor: None };
        match self.client.statement(wallet, period, |more| lines.extend(more)).await {
            Err(meridian_client::Error::Invalid(Invalid::UnknownWallet { .. })) => Ok(false),
            Ok(_) => Ok(lines.iter().any(|it| it.position == at)),
            Err(_) if self.has_changed_a_hold(wallet, at).await? => Ok(true),
            Err(error) => Err(failed(error)),
        }
    }

    async fn half_applied(&self, until: Timestamp) -> Result<Vec<HalfApplied>> {
        let period = Period { until: ReadAt::Timestamp(until), ..Period::all() };
        let mut all = half_applied::find(&self.client, period, &indicatif::ProgressBar::hidden())
            .await
            .map_err(failed)?
            .1
            .into_records();
        for tied in all.chunk_by_mut(|a, b| a.position.timestamp == b.position.timestamp) {
            lost_holds::find(&self.client, tied).await.map_err(failed)?;
        }
        for HalfApplied { position, unrecorded, drawn, .. } in &mut all {
            for leg in unrecorded {
                // Whoever knows of the draw knows all of it.
                if drawn.is_empty() {
                    *drawn = self.client.draws(leg.wallet, *position).await.map_err(failed)?;
                }
            }
        }
        Ok(all)
    }

    async fn lost_records(&self, at: Timestamp) -> Result<Vec<LostRecord>> {
        let groups = stream::iter(0..self.sharding.groups);
        let lists = groups.map(|group| self.client.lost_records(group, at));
        lists.buffered(GROUPS_AT_ONCE).try_concat().await.map_err(failed)
    }
}

struct OneCall {
    events: Events,
    /// The one that the first events came from.
    call: Option<u32>,
}

impl Feed for OneCall {
    fn new_sources(&self) -> u32 {
        self.events.new_sources()
    }

    async fn next(&mut self) -> Result<Vec<Event>> {
        let events = self.events.next().await.map_err(failed)?;
        let is_same = *self.call.get_or_insert(self.events.calls()) == self.events.calls();
        events.filter(|_| is_same).ok_or_else(|| Error::Cluster("the connection broke".into()))
    }
}
