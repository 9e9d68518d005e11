//! Drives one consumer's [`Feed`]. It waits whenever the consumer does, with at most one round in memory.

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_api::{failure_of, pb, status_of};
use meridian_engine::feed::{Feed, in_pages};
use meridian_model::feed::{Event, History, Kind, Query};
use meridian_model::limits::{JOURNAL_ROW_BYTES, PAGE_ROWS, merged_page_rows};
use meridian_model::{Failure, Invalid, Position, ReadAt, Refusal, Reply, Request};
use meridian_time::{Span, Timestamp};
use tokio::time::Instant;
use tonic::Status;

use super::ledger::failure;
use super::long::{LongRead, LongReads, Out, Parts};
use super::meters::Caller;

/// A busy group's followers are about this far behind, so they serve its pages without asking the leader.
const LAG: Span = Span::from_millis(15);
/// From the start of one round to the next.
const PERIOD: Duration = Duration::from_millis(20);
/// Each round costs an idle group a log entry, so rounds that find nothing grow this far apart.
const IDLE_PERIOD: Duration = Duration::from_millis(160);

pub async fn begin(
    reads: &LongReads,
    caller: Caller,
    request: pb::FeedRequest,
) -> Result<Parts<pb::FeedPart>, Status> {
    let (is_packed, cursors) = (request.packed, reads.cursors);
    let query = request.checked(cursors)?;
    // Unlike a strong timestamp, this one needs no group outside the partition.
    let read = reads.begin(Some(caller.clone()), None, ReadAt::Unblocked).await?;
    let reply = move |events: &[Event], new_sources| match is_packed {
        true => pb::FeedPart { new_sources, ..pb::FeedPart::packed(events) },
        false => pb::FeedPart::listing(events, query, cursors),
    };
    Ok(read.stream(
        |_| Default::default(),
        async move |mut read, out| {
            let mut query = query;
            // No row has such a position. It is how a feed starts from a time.
            let is_time = query.after == Position::end_of(query.after.timestamp);
            if query.origin.is_some() || query.history.is_none() && !is_time {
                // A replica that has come this far knows every loss below the cursor.
                read.at = query.after.timestamp;
                let losses =
                    read.losses_known_to(query.partition, &[Some(cursors.of_feed(query))]).await?;
                query.history = Some(History::below(&losses, query.after));
            }
            serve(read, &caller, query, reply, out).await
        },
    ))
}

async fn serve(
    mut read: LongRead,
    caller: &Caller,
    query: Query,
    reply: impl Fn(&[Event], u32) -> pb::FeedPart,
    out: Out<pb::FeedPart>,
) -> Result<(), Status> {
    let groups = read.sharding.groups;
    let own_groups = query.partition.groups(groups).count() as u32;
    let limit = merged_page_rows(own_groups);
    let (mut feed, mut period) = (Feed::new(query, groups, limit), PERIOD);
    let (mut charge, mut rows) = (caller.place.charge(0), 0);
    while !feed.is_finished() {
        let began = Instant::now();
        // Each group checks the time of its page. With none, another machine's clock must.
        let now = match own_groups {
            0 => witnessed_time(&read).await?,
            _ => caller.earliest().map_err(status_of)?,
        };
        let pages = feed.begin_round(now - LAG);
        read.at = feed.at();
        let read = &read;
        let pages = stream::iter(pages).map(|(group, scan)| async move {
            read.page(group, scan, limit).await.map(|page| (group, page))
        });
        let mut pages = pages.buffer_unordered(read.pages_at_once);
        while let Some((group, page)) = pages.try_next().await.map_err(blame_own_clock)? {
            feed.add(group, page);
        }
        charge.set(feed.buffered_rows() * JOURNAL_ROW_BYTES);
        let events = feed.take().map_err(status_of)?;
        rows += events.len() as u64;
        for events in in_pages(&events, PAGE_ROWS as usize) {
            out.send(reply(events, feed.new_sources())).await?;
        }
        let is_idle = events.iter().all(|event| event.kind == Kind::Complete);
        period = if is_idle { IDLE_PERIOD.min(period + period / 8) } else { PERIOD };
        if feed.has_caught_up() && !feed.is_finished() {
            tokio::time::sleep_until(began + period).await;
        }
    }
    out.send(pb::FeedPart { end: Some(pb::End { rows, more: false }), ..Default::default() }).await
}

async fn witnessed_time(read: &LongRead) -> Result<Timestamp, Status> {
    match read.ask(Request::LocalNow).await {
        Reply::Now(now) => Ok(now.earliest),
        other => Err(failure(other)),
    }
}

/// A page's timestamp is this node's choice, so one that other clocks call far ahead is no fault of the request.
fn blame_own_clock(status: Status) -> Status {
    match failure_of(&status) {
        Some(Failure::Invalid(Invalid::FutureTimestamp { .. })) => status_of(Refusal::NoWitness),
        _ => status,
    }
}
