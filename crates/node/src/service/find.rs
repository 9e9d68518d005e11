//! `Find`: one timestamp, and then a page of the key from every group.

use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_api::{pb, status_of};
use meridian_model::feed::{Event, Kind};
use meridian_model::find::{Search, snapshot_for};
use meridian_model::{Position, Sharding, check_key};
use tonic::Status;

use super::deadline::Deadline;
use super::meters::Caller;
use super::wallets::Snapshot;

const GROUPS_AT_ONCE: usize = 48;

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
        Kind::Decided { transfer, outcome, .. } if permit.may_see(transfer, *outcome) => {
            Some((pb::event::Decided::new(transfer, *outcome), event.position))
        }
        _ => None,
    };
    // A page goes on from its last row, since any other position could name what its caller may not see.
    loop {
        let (found, next) = search(&snapshot, Search::new(&key, after, sharding.groups)).await?;
        let (found, positions): (Vec<_>, Vec<_>) = found.iter().filter_map(visible).unzip();
        if next.is_none() || !found.is_empty() {
            let next = next.and(positions.last().copied()).map(Into::into);
            return Ok(pb::FindReply { timestamp: snapshot.at.as_nanos(), found, next });
        }
        after = next;
    }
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
