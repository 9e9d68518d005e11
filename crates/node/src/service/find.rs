//! `Find`: one timestamp, and then a page of the key from every group.

use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_api::{pb, status_of};
use meridian_model::feed::{Event, Kind};
use meridian_model::find::{Search, snapshot_for};
use meridian_model::{Position, Sharding, check_key};
use meridian_time::Timestamp;
use tonic::Status;

use super::deadline::Deadline;
use super::meters::Caller;
use super::snapshot::Snapshot;
use super::visibility::Fact;

const GROUPS_AT_ONCE: usize = 48;
/// For so long a call passes over operations that its token may not see. Then it gives an empty page.
const PASSING_OVER: Duration = Duration::from_millis(250);
/// Such a page ends on a multiple of this, and so names no operation.
const PLACE_NANOS: i64 = 10_000_000;

pub async fn find(
    caller: Caller,
    deadline: Deadline,
    sharding: Sharding,
    pb::FindRequest { key, at, after, seen }: pb::FindRequest,
) -> Result<pb::FindReply, Status> {
    let mut after = after.map(Position::try_from).transpose()?;
    check_key(&key).map_err(status_of)?;
    let (permit, read) = (caller.permit.clone(), pb::BalancesRequest { wallets: vec![], at, seen });
    let mut snapshot = Snapshot::pick(caller, deadline, read).await?;
    snapshot.at = snapshot_for(at.unwrap_or_default().try_into()?, snapshot.at);
    let visible = |event: &Event| match &event.kind {
        Kind::Decided { transfer, outcome, .. }
            if permit.may_see(Fact::Operation(transfer, *outcome)) =>
        {
            let outcome = permit.redact_outcome(Some(transfer), *outcome);
            Some((pb::event::Decided::new(transfer, outcome), event.position))
        }
        _ => None,
    };
    let (start, began) = (after, Instant::now());
    loop {
        let (found, reached) = search(&snapshot, Search::new(&key, after, sharding.groups)).await?;
        let (found, positions): (Vec<_>, Vec<_>) = found.iter().filter_map(visible).unzip();
        // A page goes on from its last row, since the place that was reached may be that of a hidden one.
        let pause = || {
            let place = reached.filter(|_| began.elapsed() > PASSING_OVER).map(round_down);
            place.filter(|&it| Some(it) > start)
        };
        let next = reached.and(positions.last().copied()).or_else(pause);
        if reached.is_none() || next.is_some() {
            let (timestamp, next) = (snapshot.at.as_nanos(), next.map(Into::into));
            return Ok(pb::FindReply { timestamp, found, next });
        }
        after = reached;
    }
}

fn round_down(position: Position) -> Position {
    let below = position.timestamp.as_nanos().saturating_sub(1);
    Position::end_of(Timestamp::from_nanos(below - below % PLACE_NANOS))
}

async fn search(
    snapshot: &Snapshot,
    mut search: Search<'_>,
) -> Result<(Vec<Event>, Option<Position>), Status> {
    let ask = |(group, scan, limit)| async move {
        snapshot.page(group, scan, limit).await.map(|page| (group, page))
    };
    loop {
        let round = search.next_round();
        if round.is_empty() {
            return Ok(search.finish());
        }
        let mut pages = stream::iter(round).map(ask).buffer_unordered(GROUPS_AT_ONCE);
        while let Some((group, page)) = pages.try_next().await? {
            search.add(group, page);
        }
    }
}
