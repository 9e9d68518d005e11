//! The feed. A stream that breaks goes on from its last event, on another node.

use meridian_api::{Cursor, Malformed, pb};
use meridian_model::NodeId;
use meridian_model::feed::{Event, Partition, Query};
use tonic::Streaming;

use super::Client;
use super::tries::{Effect, Tries};
use crate::Error;
use crate::dial::Connection;
use crate::routes::Destination;

/// Made by [`Client::feed`]. Nodes read only a little ahead of it, so it may be left waiting for any time.
pub struct Events {
    client: Client,
    rest: Query,
    stream: Option<(NodeId, Connection, Streaming<pb::FeedPart>)>,
    calls: u32,
    new_sources: u32,
}

impl Client {
    /// Every event that `query` asks for, once and in order.
    pub fn feed(&self, query: Query) -> Events {
        Events { client: self.clone(), rest: query, stream: None, calls: 0, new_sources: 0 }
    }

    /// The place after an event of this query's feed, to be saved as text.
    pub fn feed_cursor(&self, query: Query, event: &Event) -> Cursor {
        self.0.cursors.of_feed(query.resumed(event))
    }

    /// The place where this query's feed starts.
    pub fn feed_start(&self, query: Query) -> Cursor {
        self.0.cursors.of_feed(query)
    }

    /// All that follows the cursor. That of another cluster or partition is invalid.
    pub fn feed_after(&self, cursor: Cursor, partition: Partition) -> Result<Query, Error> {
        Ok(self.0.cursors.feed_after(cursor, partition)?)
    }
}

impl Events {
    /// How many streams it has begun. It rises after each break.
    pub fn calls(&self) -> u32 {
        self.calls
    }

    /// As [`pb::FeedPart::new_sources`], for the last events.
    pub fn new_sources(&self) -> u32 {
        self.new_sources
    }

    /// At least one event, or `None` after the watermark of [`Query::until`].
    /// If a call fails or is cancelled, the next goes on from the same place.
    pub async fn next(&mut self) -> Result<Option<Vec<Event>>, Error> {
        let Self { client, rest, stream, calls, new_sources } = self;
        if rest.is_finished() && stream.is_some() {
            return Ok(None);
        }
        let group = rest.partition.index() % client.routes().groups();
        let mut tries = Tries::new(client, Destination { group, nearby: true }, Effect::None);
        let (query, cursors, seen) = (*rest, client.0.cursors, client.0.seen.nanos());
        let call = |mut to: Connection| async move {
            to.ledger.feed(pb::FeedRequest { seen, ..pb::FeedRequest::new(query, cursors) }).await
        };
        loop {
            let (node, connection, replies) = match stream {
                Some(open) => open,
                None => {
                    *calls += 1;
                    stream.insert(tries.until_answered(call).await?)
                }
            };
            let node = *node;
            let events = match tries.watch(node, connection, replies.message()).await {
                Ok(Some(reply)) if reply.stalled => continue,
                Ok(Some(reply)) => {
                    *new_sources = reply.new_sources;
                    reply.unpack().map_err(Into::into)
                }
                Ok(None) if rest.is_finished() => return Ok(None),
                Ok(None) => Err(Malformed("the feed ended early").into()),
                Err(cause) => Err(cause),
            };
            match events {
                Ok(events) if !events.is_empty() => {
                    let last = &events[events.len() - 1];
                    *rest = rest.resumed(last);
                    client.0.seen.raise(last.position.timestamp);
                    return Ok(Some(events));
                }
                Ok(_) => tries.extend(),
                Err(cause) => {
                    *stream = None;
                    tries.cut_short(node, cause).await?;
                }
            }
        }
    }
}
