//! Opens up to a million wallets in one call, as many small requests of one group each.

use futures_util::{StreamExt, stream};
use meridian_api::{BadRequest, OPEN_WALLETS_PER_CALL_MAX, pb, status_of};
use meridian_model::limits::Limit;
use meridian_model::{Failure, OPEN_WALLETS_MAX, Refusal, Reply, Request, Sharding};
use tokio::sync::Mutex;
use tonic::Status;

use super::ledger::failure;
use super::long::ask_patiently;
use super::meters::Caller;
use super::snapshot::pick;

/// Keeps every leader busy, while a lane's share is still only a few milliseconds of work.
const WALLETS_UNDER_WAY: usize = 128 << 10;
const REQUESTS_UNDER_WAY_MAX: usize = 256;
/// A wallet is in the sorted list, in its request, and in the copy of that which is under way.
const WALLET_BYTES: usize = 24;

/// Sorting cannot be cancelled, and once its connection has closed it is charged to nobody. So only
/// one call sorts at a time.
static SORTING: Mutex<()> = Mutex::const_new(());

pub async fn open_wallets(
    caller: &Caller,
    sharding: Sharding,
    call: pb::OpenWalletsRequest,
) -> Result<pb::OpenWalletsReply, Status> {
    let (lanes, place) = (&*caller.meters.lanes, &caller.place);
    // A few bytes can name a million wallets. A call that names more is invalid, and takes nothing.
    let count = Some(call.count()).filter(|&count| count <= OPEN_WALLETS_PER_CALL_MAX as u128);
    let bytes = WALLET_BYTES * count.unwrap_or(0) as usize;
    if !place.has_room_for(bytes) {
        place.refuse(Limit::ConnectionMemory, 1);
        return Err(status_of(Refusal::OverLimit(Limit::ConnectionMemory)));
    }
    let charge = place.charge(bytes);
    let (split, _charge) = if count.is_some_and(|it| it <= OPEN_WALLETS_MAX as u128) {
        (split(sharding, call), charge)
    } else {
        // Sorting a million wallets here would hold up this thread's transfers. It goes on if the call
        // is cancelled, and so must the charge.
        let _first_of_token = caller.permit.share.sorting.lock().await;
        let turn = SORTING.lock().await;
        let split = tokio::task::spawn_blocking(move || (split(sharding, call), charge, turn));
        let (split, charge, _turn) = split.await.expect("splitting does not panic");
        (split, charge)
    };
    let (wallets, requests) = split?;
    if requests.is_empty() {
        // It has read nothing, so no group need confirm its timestamp.
        let now = meridian_model::ReadAt::Stale(meridian_time::Span::ZERO);
        let timestamp = pick(|it| lanes.ask(it), &[], now).await.map_err(failure)?.as_nanos();
        return Ok(pb::OpenWalletsReply { timestamp, ..Default::default() });
    }
    let count = requests.len();
    let at_once = (WALLETS_UNDER_WAY * count / wallets).min(REQUESTS_UNDER_WAY_MAX);
    let replies = stream::iter(requests).map(|request| ask_patiently(lanes, Some(caller), request));
    let mut replies = replies.buffer_unordered(at_once);
    let (mut opened, mut is_disk_full) = (pb::OpenWalletsReply::default(), false);
    while let Some(reply) = replies.next().await {
        match reply {
            Reply::Opened { timestamp, created } => {
                opened.timestamp = opened.timestamp.max(timestamp.as_nanos());
                opened.created += u64::from(created);
            }
            Reply::Failed(Failure::Refused(Refusal::DiskFull)) => is_disk_full = true,
            // "Refused" promises that nothing changed, which the other requests may belie.
            Reply::Failed(Failure::Refused(_)) if count > 1 => {
                return Err(status_of(Failure::Unknown));
            }
            other => return Err(failure(other)),
        }
    }
    if is_disk_full { Err(lack_of_room(&opened)) } else { Ok(opened) }
}

/// The end of an opening whose requests have all been answered, some of them by a full disk.
pub fn lack_of_room(opened: &pb::OpenWalletsReply) -> Status {
    if opened.created == 0 { status_of(Refusal::DiskFull) } else { status_of(Failure::Unknown) }
}

/// The number of wallets, and their requests, ordered so that neighbours go to different groups.
fn split(
    sharding: Sharding,
    call: pb::OpenWalletsRequest,
) -> Result<(usize, Vec<Request>), BadRequest> {
    let (terms, wallets) = call.into_wallets()?;
    let mut by_group = vec![Vec::new(); sharding.groups as usize];
    let mut requests = Vec::new();
    for &wallet in &wallets {
        let group = &mut by_group[sharding.group_of(wallet) as usize];
        group.push(wallet);
        if group.len() == OPEN_WALLETS_MAX {
            requests.push(Request::Open { terms, wallets: std::mem::take(group) });
        }
    }
    let rest = by_group.into_iter().filter(|wallets| !wallets.is_empty());
    requests.extend(rest.map(|wallets| Request::Open { terms, wallets }));
    Ok((wallets.len(), requests))
}
