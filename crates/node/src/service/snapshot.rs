//! The timestamp that a read of several steps shares. [`pick`] chooses every one, as a read of the same wallets'
//! balances would. So no read waits for a wallet or a group that it does not need.

use meridian_api::pb;
use meridian_model::{GroupId, Page, ReadAt, Reply, Request, Scan, WalletId};
use meridian_time::Timestamp;
use tonic::Status;

use super::deadline::Deadline;
use super::ledger::failure;
use super::meters::Caller;

/// For a read of these wallets, or with none, of all. A given timestamp is only waited for. The error is the failure.
pub async fn pick<F: Future<Output = Reply>>(
    ask: impl FnOnce(Request) -> F,
    wallets: &[WalletId],
    at: ReadAt,
) -> Result<Timestamp, Reply> {
    let wallets = if matches!(at, ReadAt::Timestamp(_)) { &[] } else { wallets };
    match ask(Request::Balances { wallets: wallets.iter().copied().collect(), at }).await {
        Reply::Balances { timestamp, .. } => Ok(timestamp),
        other => Err(other),
    }
}

/// For a call with one reply.
pub struct Snapshot {
    caller: Caller,
    deadline: Deadline,
    seen: i64,
    pub at: Timestamp,
}

impl Snapshot {
    pub async fn pick(
        caller: Caller,
        deadline: Deadline,
        read: pb::BalancesRequest,
    ) -> Result<Self, Status> {
        let seen = read.seen;
        let Request::Balances { wallets, at } = read.try_into()? else {
            unreachable!("it was a read of balances")
        };
        let at = match at {
            // Its first step waits for it anyway.
            ReadAt::Timestamp(at) => at,
            _ => pick(|it| caller.ask_within(it, deadline, seen), &wallets, at)
                .await
                .map_err(failure)?,
        };
        Ok(Self { caller, deadline, seen, at })
    }

    pub async fn ask(&self, request: Request) -> Reply {
        self.caller.ask_within(request, self.deadline, self.seen).await
    }

    pub async fn page(&self, group: GroupId, scan: Scan, limit: u32) -> Result<Page, Status> {
        match self.ask(Request::Scan { group, at: self.at, scan, limit }).await {
            Reply::Page(page) => Ok(*page),
            other => Err(failure(other)),
        }
    }
}
