//! Conversions for the feed.

use meridian_model::feed::{self, Event, Kind, Partition, Query};
use meridian_model::{Invalid, ReadAt};
use meridian_time::Timestamp;

use crate::pb::feed_request::After;
use crate::{BadRequest, Cursors, Malformed, check_unit, pb};

impl pb::FeedRequest {
    /// It asks for packed events.
    pub fn new(query: Query, cursors: Cursors) -> Self {
        Self {
            after: Some(After::AfterCursor(cursors.of_feed(query).to_string())),
            partition: query.partition.index(),
            partitions: query.partition.count(),
            until: query.until.map(Timestamp::as_nanos),
            packed: true,
            seen: 0,
        }
    }

    pub fn checked(self, cursors: Cursors) -> Result<Query, BadRequest> {
        let partition = Partition::new(self.partition, self.partitions.max(1))
            .ok_or(Malformed("`partition` must be below `partitions`, and that below 65,536"))?;
        let query = match self.after {
            None => Query::after_time(Timestamp::ZERO),
            Some(After::AfterTimestamp(nanos)) => Query::after_time(Timestamp::from_nanos(nanos)),
            Some(After::AfterCursor(text)) => cursors.feed_after(text.parse()?, partition)?,
        };
        let (start, until) = (query.after.timestamp, self.until.map(Timestamp::from_nanos));
        for timestamp in until.into_iter().chain(Some(start).filter(|&it| it > Timestamp::ZERO)) {
            check_unit(ReadAt::Timestamp(timestamp))?;
        }
        if until.is_some_and(|end| end < start) {
            return Err(Invalid::Period { start }.into());
        }
        Ok(Query { partition, until, ..query })
    }
}

impl pb::FeedPart {
    fn empty_for(events: &[Event]) -> Self {
        let timestamp = events.last().map_or(0, |last| last.position.timestamp.as_nanos());
        Self { timestamp, ..Self::default() }
    }

    pub fn packed(events: &[Event]) -> Self {
        Self { packed: feed::pack(events), ..Self::empty_for(events) }
    }

    pub fn listing(events: &[Event], query: Query, cursors: Cursors) -> Self {
        let listed = |event: &Event| {
            let (kind, currency) = match &event.kind {
                Kind::Decided { transfer, outcome, currency } => {
                    let decided = pb::event::Decided::new(transfer, *outcome);
                    (pb::event::Kind::Decided(decided), Some(*currency))
                }
                Kind::Opened { terms, wallets, names } => {
                    let opened = pb::event::Opened {
                        wallets: wallets.clone(),
                        names: names.iter().cloned().map(Into::into).collect(),
                        opening_balance: terms.opening_balance,
                        overdraft_limit: terms.overdraft_limit,
                    };
                    (pb::event::Kind::Opened(opened), Some(terms.currency))
                }
                Kind::Complete => (pb::event::Kind::Complete(pb::event::Complete {}), None),
            };
            pb::Event {
                timestamp: event.position.timestamp.as_nanos(),
                cursor: cursors.of_feed(query.resumed(event)).to_string(),
                currency: currency.map(|it| it.to_string()).unwrap_or_default(),
                kind: Some(kind),
            }
        };
        Self { events: events.iter().map(listed).collect(), ..Self::empty_for(events) }
    }

    pub fn unpack(&self) -> Result<Vec<Event>, Malformed> {
        feed::unpack(&self.packed).ok_or(Malformed("a packed event cannot be read"))
    }
}
