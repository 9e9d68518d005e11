//! `Wallets`, `Holds` and a lookup's remainder. Each picks a timestamp as a read of balances would, and then reads at it.
//! `SettledBalances`, `Draws` and `LostRecords` take one step.

use meridian_api::pb;
use meridian_model::limits::{PAGE_ROWS, SMALL_READ_WALLETS};
use meridian_model::{
    Failure, Found, Identity, Invalid, PLANNED_LEGS_MAX, Position, Reply, Request, Rows, Scan,
    Sharding, Verdict, WalletId,
};
use meridian_time::Timestamp;
use tonic::Status;

use super::deadline::Deadline;
use super::ledger::failure;
use super::meters::Caller;
use super::snapshot::Snapshot;
use super::visibility::Fact;

impl Snapshot {
    pub async fn wallets(&self, wallets: &[WalletId]) -> Result<pb::WalletsReply, Status> {
        let wallets = wallets.iter().copied().collect();
        match self.ask(Request::Wallets { wallets, at: self.at }).await {
            Reply::Wallets(states) => Ok(pb::WalletsReply {
                timestamp: self.at.as_nanos(),
                wallets: states.into_iter().map(Into::into).collect(),
            }),
            other => Err(failure(other)),
        }
    }

    pub async fn holds(
        &self,
        sharding: Sharding,
        wallet: WalletId,
        after: Option<pb::Position>,
    ) -> Result<pb::HoldsReply, Status> {
        let after = after.map_or(Ok(Position::end_of(Timestamp::ZERO)), Position::try_from)?;
        let (group, scan) = (sharding.group_of(wallet), Scan::Holds { wallet, after });
        let page = self.page(group, scan, PAGE_ROWS).await?;
        let Rows::Holds(holds) = page.rows else { panic!("a page of holds has other rows") };
        let next = match page.next {
            Some(Scan::Holds { after, .. }) => Some(after.into()),
            _ => None,
        };
        let holds = holds.into_iter().map(Into::into).collect();
        Ok(pb::HoldsReply { timestamp: self.at.as_nanos(), holds, next })
    }
}

pub async fn lookup(
    caller: Caller,
    deadline: Deadline,
    sharding: Sharding,
    request: pb::LookupRequest,
) -> Result<pb::LookupReply, Status> {
    let pb::LookupRequest { seen, with_remainder, .. } = request;
    let of = Identity::try_from(request)?;
    let reply = caller.ask_within(Request::Find(of), deadline, seen).await;
    let may_be_told = match &reply {
        Reply::Find { found: Found::Final(it), .. } => {
            caller.permit.may_see(Fact::Operation(&it.0, it.1))
        }
        Reply::Failed(Failure::Refused(_)) => true,
        _ => caller.permit.may_see(Fact::IdsOf(of.owner)),
    };
    if !may_be_told {
        return Err(super::access::denied(Invalid::ReadDenied { wallet: of.owner }));
    }
    let (timestamp, mut found) = match reply {
        Reply::Find { timestamp, found } => (timestamp, found),
        other => return Err(failure(other)),
    };
    if let Found::Final(it) = &mut found {
        it.1 = caller.permit.redact_outcome(Some(&it.0), it.1);
    }
    let is_confirmed = matches!(&found, Found::Final(it) if it.1.verdict == Verdict::Confirmed);
    let mut reply = pb::LookupReply::new(timestamp, found);
    if with_remainder && is_confirmed {
        let read = pb::BalancesRequest { wallets: vec![of.owner], at: None, seen };
        let snapshot = Snapshot::pick(caller, deadline, read).await?;
        let (group, scan) = (sharding.group_of(of.owner), Scan::Remainder { of });
        let page = snapshot.page(group, scan, 1).await?;
        let Rows::Remainder(found) = page.rows else { panic!("a remainder has other rows") };
        reply.remainder = found.map(|it| it.remainder.into());
    }
    Ok(reply)
}

pub async fn draws(
    caller: Caller,
    deadline: Deadline,
    sharding: Sharding,
    pb::DrawsRequest { wallet, by, seen }: pb::DrawsRequest,
) -> Result<pb::DrawsReply, Status> {
    let Position { timestamp: at, identity: by } = by.unwrap_or_default().try_into()?;
    let (group, scan) = (sharding.group_of(wallet), Scan::Draws { wallet, by });
    let request = Request::Scan { group, at, scan, limit: PLANNED_LEGS_MAX as u32 };
    match caller.ask_within(request, deadline, seen).await {
        Reply::Page(page) => {
            let Rows::Draws(draws) = page.rows else { panic!("a page of draws has other rows") };
            Ok(pb::DrawsReply { draws: draws.into_iter().map(Into::into).collect() })
        }
        other => Err(failure(other)),
    }
}

pub async fn lost_records(
    caller: Caller,
    deadline: Deadline,
    pb::LostRecordsRequest { group, timestamp, after, seen }: pb::LostRecordsRequest,
) -> Result<pb::LostRecordsReply, Status> {
    let scan = Scan::Lost { after: after.map(TryInto::try_into).transpose()? };
    let request =
        Request::Scan { group, at: Timestamp::from_nanos(timestamp), scan, limit: PAGE_ROWS };
    match caller.ask_within(request, deadline, seen).await {
        Reply::Page(page) => {
            let Rows::Lost(lost) = page.rows else {
                panic!("a page of lost records has other rows")
            };
            let records = lost.into_iter().map(Into::into).collect();
            Ok(pb::LostRecordsReply { records, has_more: page.next.is_some() })
        }
        other => Err(failure(other)),
    }
}

pub async fn settled(
    caller: Caller,
    deadline: Deadline,
    pb::SettledBalancesRequest { wallets, seen }: pb::SettledBalancesRequest,
) -> Result<pb::SettledBalancesReply, Status> {
    // One too many is enough for the lane to refuse it.
    let request =
        Request::Settled { wallets: wallets.into_iter().take(SMALL_READ_WALLETS + 1).collect() };
    match caller.ask_within(request, deadline, seen).await {
        Reply::Settled { timestamp, balances } => Ok(pb::SettledBalancesReply {
            timestamp: timestamp.as_nanos(),
            balances: balances.into_iter().map(Into::into).collect(),
        }),
        other => Err(failure(other)),
    }
}
