//! The events that a writer has yet to store must add up to the cluster's audit, before it stores any of them.
//!
//! The feed gives a transfer with all its legs, even if a group that was put back has lost one. The totals of
//! money do not show that if the lost legs cancel out. The fingerprint does, so the backlog is read twice.

use std::cell::Cell;

use meridian_model::feed::Query;
use meridian_time::Timestamp;

use crate::{Audited, Error, Feed, Record, Result, Source};

#[derive(Default)]
pub struct Backlog {
    /// The last audit that it added up to. After a broken connection, only the rest is read.
    checked: Cell<Option<Audited>>,
}

impl Backlog {
    /// Fails with [`Error::HistoryLost`] unless the feed leads from one audit to the other.
    pub async fn check(&self, source: &impl Source, mut from: Audited, to: Audited) -> Result<()> {
        if let Some(checked) = self.checked.get().filter(|it| from.at < it.at && it.at <= to.at) {
            from = source.audit(Some(checked.at)).await?;
            if from.fingerprint.posted != checked.fingerprint.posted {
                return Err(Error::HistoryLost);
            }
        }
        if from.at < to.at {
            let posted = posted_between(source, from.at, to.at).await?;
            if from.fingerprint.posted.wrapping_add(posted) != to.fingerprint.posted {
                return Err(Error::HistoryLost);
            }
            self.checked.set(Some(to));
        }
        Ok(())
    }
}

/// It goes on over another connection, if the last has brought anything.
async fn posted_between(source: &impl Source, after: Timestamp, until: Timestamp) -> Result<u128> {
    let (mut query, mut posted) = (Query { until: Some(until), ..Query::after_time(after) }, 0u128);
    let (mut feed, mut has_brought) = (source.feed(query), false);
    while !query.is_finished() {
        match feed.next().await {
            Err(Error::Cluster(_)) if has_brought => {
                (feed, has_brought) = (source.feed(query), false)
            }
            events => {
                for event in events? {
                    (query, has_brought) = (query.resumed(&event), true);
                    posted = posted.wrapping_add(Record::Event(event).posted(|_| true));
                }
            }
        }
    }
    Ok(posted)
}
