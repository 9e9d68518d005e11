//! `Find`: one timestamp, and then a page of the key from every group.

use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_api::{pb, status_of};
use meridian_model::feed::{Event, Kind};
use meridian_model::find::{FOUND_ROWS_MAX, Search, snapshot_for};
use meridian_model::{Position, Sharding};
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
    let after = after.map(Position::try_from).transpose()?;
    let mut search = Search::new(&key, after).map_err(status_of)?;
    let read = pb::BalancesRequest { wallets: vec![], at, seen };
    let mut snapshot = Snapshot::pick(caller, deadline, read).await?;
    snapshot.at = snapshot_for(at.unwrap_or_default().try_into()?, snapshot.at);
    let (snapshot, scan) = (&snapshot, search.scan());
    let pages = stream::iter(0..sharding.groups).map(|it| snapshot.page(it, scan, FOUND_ROWS_MAX));
    let mut pages = pages.buffer_unordered(GROUPS_AT_ONCE);
    while let Some(page) = pages.try_next().await? {
        search.add(page);
    }
    let decided = |event: &Event| match &event.kind {
        Kind::Decided { transfer, outcome, .. } => {
            Some(pb::event::Decided::new(transfer, *outcome))
        }
        _ => None,
    };
    Ok(pb::FindReply {
        timestamp: snapshot.at.as_nanos(),
        found: search.found.iter().filter_map(decided).collect(),
        next: search.next.map(Into::into),
    })
}
