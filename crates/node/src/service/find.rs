//! `Find`: one timestamp, and then a page of the key from every group.

use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_api::{pb, status_of};
use meridian_model::feed::{Event, Kind};
use meridian_model::find::{Search, snapshot_for};
use meridian_model::{Position, Rows, Sharding, check_key};
use meridian_time::Timestamp;
use tonic::Status;

use super::deadline::Deadline;
use super::meters::Caller;
use super::snapshot::Snapshot;
use super::visibility::Fact;

const GROUPS_AT_ONCE: usize = 48;
/// A call passes over about so many operations that its token may not see, or for so long. Then it ends its page.
const PASSED_MAX: usize = 32_768;
const PASSING_MAX: Duration = Duration::from_millis(700);
/// Such a page ends on a multiple of this, and so names no operation.
const PLACE_NANOS: i64 = 10_000_000;

pub async fn find(
    caller: Caller,
    deadline: Deadline,
    sharding: Sharding,
    pb::FindRequest { key, at, after, seen }: pb::FindRequest,
) -> Result<pb::FindReply, Status> {
    let after = after.map(Position::try_from).transpose()?;
    check_key(&key).map_err(status_of)?;
    let (permit, read) = (caller.permit.clone(), pb::BalancesRequest { wallets: vec![], at, seen });
    let mut snapshot = Snapshot::pick(caller, deadline, read).await?;
    snapshot.at = snapshot_for(at.unwrap_or_default().try_into()?, snapshot.at);
    let is_shown = |event: &Event| match &event.kind {
        Kind::Decided { transfer, outcome, .. } => {
            permit.may_see(Fact::Operation(transfer, *outcome))
        }
        _ => false,
    };
    let (events, reached) =
        search(&snapshot, Search::new(&key, after, sharding.groups), after, is_shown).await?;
    let found = events.iter().filter_map(|event| {
        let Kind::Decided { transfer, outcome, .. } = &event.kind else { return None };
        Some(pb::event::Decided::new(transfer, permit.redact_outcome(Some(transfer), *outcome)))
    });
    // The place that was reached may be that of a hidden operation.
    let next = reached.and(reached.map(round_down).max(events.last().map(|it| it.position)));
    Ok(pb::FindReply {
        timestamp: snapshot.at.as_nanos(),
        found: found.collect(),
        next: next.map(Into::into),
    })
}

fn round_down(position: Position) -> Position {
    let below = position.timestamp.as_nanos().saturating_sub(1);
    Position::end_of(Timestamp::from_nanos(below - below % PLACE_NANOS))
}

/// If it ends early, it has reached a round place above `after`.
async fn search(
    snapshot: &Snapshot,
    mut search: Search<'_>,
    after: Option<Position>,
    is_shown: impl Fn(&Event) -> bool,
) -> Result<(Vec<Event>, Option<Position>), Status> {
    let ask = |(group, scan, limit)| async move {
        snapshot.page(group, scan, limit).await.map(|page| (group, page))
    };
    let (began, mut passed) = (Instant::now(), 0);
    loop {
        let round = search.next_round();
        let has_passed_enough = passed >= PASSED_MAX || passed > 0 && began.elapsed() > PASSING_MAX;
        if round.is_empty() || has_passed_enough && search.reached().map(round_down) > after {
            return Ok(search.finish());
        }
        let mut pages = stream::iter(round).map(ask).buffer_unordered(GROUPS_AT_ONCE);
        while let Some((group, mut page)) = pages.try_next().await? {
            if let Rows::Feed(rows) = &mut page.rows {
                passed += rows.events.extract_if(.., |it| !is_shown(it)).count();
            }
            search.add(group, page);
        }
    }
}
