//! Opening wallets under names, `Resolve` and `Names`.

use std::sync::OnceLock;

use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_api::{Malformed, pb, status_of};
use meridian_model::limits::PAGE_ROWS;
use meridian_model::{
    Failure, GroupId, Invalid, NAMED_WALLETS, NAMES_MAX, NameOpening, NamedWallet, Page, ReadAt,
    Refusal, Reply, Request, Rows, Scan, Sharding, WalletId, candidates, check_name,
};
use meridian_time::Timestamp;
use tonic::Status;

use super::deadline::Deadline;
use super::ledger::failure;
use super::long::ask_patiently;
use super::meters::Caller;
use super::open::lack_of_room;
use super::snapshot::{Snapshot, pick};
use super::visibility::Fact;

const REQUESTS_AT_ONCE: usize = 64;
/// A name takes up to six rows.
const NAMES_PAGE_ROWS: u32 = 4 * PAGE_ROWS;

pub async fn open(
    caller: &Caller,
    sharding: Sharding,
    call: pb::OpenWalletsRequest,
) -> Result<pb::OpenWalletsReply, Status> {
    if !call.ranges.is_empty() || !call.wallets.is_empty() {
        return Err(Malformed("give the wallets' names or their numbers, and not both").into());
    }
    let (terms, names) = (call.terms().map_err(status_of)?, call.names.iter().map(String::as_str));
    let mut opening = NameOpening::new(names.clone(), &call.class).map_err(status_of)?;
    let mut opened = pb::OpenWalletsReply::default();
    loop {
        let mut round = opening.next_round().map_err(status_of)?;
        if round.is_empty() {
            opened.wallets = names.filter_map(|name| opening.wallet_of(name)).collect();
            return Ok(opened);
        }
        round.sort_by_key(|it| sharding.group_of(it.wallet));
        let by_group =
            round.chunk_by(|a, b| sharding.group_of(a.wallet) == sharding.group_of(b.wallet));
        let by_group = Vec::from_iter(by_group.map(<[_]>::to_vec));
        let is_whole_call = by_group.len() == 1 && opened.created == 0;
        let ask = |wallets: Vec<NamedWallet>| async move {
            let request = Request::OpenNamed { terms, wallets: wallets.clone() };
            (ask_patiently(&caller.meters.lanes, Some(caller), request).await, wallets)
        };
        let mut replies = stream::iter(by_group).map(ask).buffer_unordered(REQUESTS_AT_ONCE);
        let mut is_disk_full = false;
        while let Some((reply, asked)) = replies.next().await {
            match reply {
                Reply::Opened { timestamp, created } => {
                    opened.timestamp = opened.timestamp.max(timestamp.as_nanos());
                    opened.created += u64::from(created);
                    opening.note_opened(asked);
                }
                Reply::Failed(Failure::Invalid(Invalid::NameTaken { wallet }))
                    if let Some(asked) = NamedWallet::among(&asked, wallet) =>
                {
                    opening.note_taken(asked);
                }
                Reply::Failed(Failure::Refused(Refusal::DiskFull)) => is_disk_full = true,
                // "Refused" promises that nothing changed, which the other requests may belie.
                Reply::Failed(Failure::Refused(_)) if !is_whole_call => {
                    return Err(status_of(Failure::Unknown));
                }
                other => return Err(failure(other)),
            }
        }
        if is_disk_full {
            return Err(lack_of_room(&opened));
        }
    }
}

struct Resolver {
    caller: Caller,
    deadline: Deadline,
    seen: i64,
    sharding: Sharding,
    /// The first that the call has picked. A scan at any newer one would wait for a further entry in its group's log.
    shared_snapshot: OnceLock<Timestamp>,
}

enum Lookup {
    NoWallet,
    NoName,
    Named(NamedWallet),
}

impl Lookup {
    fn of_failure(reply: Reply) -> Result<Self, Status> {
        match reply {
            Reply::Failed(Failure::Invalid(Invalid::UnknownWallet { .. })) => Ok(Self::NoWallet),
            other => Err(failure(other)),
        }
    }
}

impl Resolver {
    async fn ask(&self, request: Request) -> Reply {
        self.caller.ask_within(request, self.deadline, self.seen).await
    }

    /// A wallet's name never changes, so any snapshot that has the wallet will do. Only its absence needs a strong read.
    async fn look_up(&self, wallet: WalletId) -> Result<Lookup, Status> {
        if let Some(&at) = self.shared_snapshot.get()
            && let found @ (Lookup::NoName | Lookup::Named(_)) = self.look_up_at(wallet, at).await?
        {
            return Ok(found);
        }
        let mut found = Lookup::NoWallet;
        // An undecided transfer must not hold up the name of its payee.
        for at in [ReadAt::Unblocked, ReadAt::Strong] {
            found = match pick(|it| self.ask(it), &[wallet], at).await {
                Ok(timestamp) => {
                    self.shared_snapshot.get_or_init(|| timestamp);
                    return self.look_up_at(wallet, timestamp).await;
                }
                Err(failed) => Lookup::of_failure(failed)?,
            };
        }
        Ok(found)
    }

    async fn look_up_at(&self, wallet: WalletId, at: Timestamp) -> Result<Lookup, Status> {
        let (group, scan) = (self.sharding.group_of(wallet), Scan::Name { wallet });
        match self.ask(Request::Scan { group, at, scan, limit: 1 }).await {
            Reply::Page(page) => Ok(names_on(*page).pop().map_or(Lookup::NoName, Lookup::Named)),
            other => Lookup::of_failure(other),
        }
    }

    async fn by_name(&self, name: String) -> Result<Option<NamedWallet>, Status> {
        for wallet in candidates(&name) {
            match self.look_up(wallet).await? {
                Lookup::NoWallet => break,
                Lookup::Named(named) if *named.name == *name => return Ok(Some(named)),
                Lookup::Named(_) | Lookup::NoName => {}
            }
        }
        Ok(None)
    }

    async fn by_number(&self, wallet: WalletId) -> Result<Option<NamedWallet>, Status> {
        if !NAMED_WALLETS.contains(&wallet) {
            return Ok(None);
        }
        Ok(if let Lookup::Named(named) = self.look_up(wallet).await? { Some(named) } else { None })
    }
}

fn names_on(page: Page) -> Vec<NamedWallet> {
    let Rows::Names(names) = page.rows else { panic!("a page of names has other rows") };
    names
}

pub async fn resolve(
    caller: Caller,
    deadline: Deadline,
    sharding: Sharding,
    pb::ResolveRequest { names, wallets, seen }: pb::ResolveRequest,
) -> Result<pb::NamesReply, Status> {
    if names.len() + wallets.len() > NAMES_MAX {
        return Err(status_of(Invalid::Oversized));
    }
    names.iter().try_for_each(|name| check_name(name)).map_err(status_of)?;
    let (permit, mut wallets) = (caller.permit.clone(), wallets);
    wallets.retain(|&wallet| permit.may_see(Fact::Wallet(wallet)));
    let is_shown = |it: &NamedWallet| permit.may_see(Fact::Name(it.wallet));
    let resolver = &Resolver { caller, deadline, seen, sharding, shared_snapshot: OnceLock::new() };
    let by_name = stream::iter(names).map(|it| resolver.by_name(it)).buffered(REQUESTS_AT_ONCE);
    let by_number = stream::iter(wallets).map(|it| resolver.by_number(it));
    let all: Vec<_> = by_name.chain(by_number.buffered(REQUESTS_AT_ONCE)).try_collect().await?;
    let wallets = all.into_iter().flatten().filter(is_shown).map(Into::into).collect();
    Ok(pb::NamesReply { wallets, ..Default::default() })
}

/// `from` has a group in its upper half, and a place among that group's wallets in its lower.
pub async fn page(
    snapshot: Snapshot,
    sharding: Sharding,
    from: u64,
) -> Result<pb::NamesReply, Status> {
    let (group, from) = ((from >> 32) as GroupId, from as u32);
    if group >= sharding.groups {
        return Err(status_of(Invalid::Cursor));
    }
    let page = snapshot.page(group, Scan::Names { from }, NAMES_PAGE_ROWS).await?;
    let next = match page.next {
        Some(Scan::Names { from }) => Some(u64::from(group) << 32 | u64::from(from)),
        _ => (group + 1 < sharding.groups).then(|| u64::from(group + 1) << 32),
    };
    let wallets = names_on(page).into_iter().map(Into::into).collect();
    Ok(pb::NamesReply { wallets, timestamp: Some(snapshot.at.as_nanos()), next })
}
