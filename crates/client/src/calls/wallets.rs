//! Reads of what wallets have held, and of their terms.

use meridian_api::{Malformed, pb};
use meridian_model::{
    Draw, GroupId, LostRecord, OpenHold, Position, ReadAt, SettledBalance, WalletId, WalletState,
};
use meridian_time::Timestamp;

use super::Client;
use crate::Error;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wallets {
    pub timestamp: Timestamp,
    /// In the order asked.
    pub wallets: Vec<WalletState>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SettledBalances {
    pub timestamp: Timestamp,
    /// In the order asked.
    pub balances: Vec<SettledBalance>,
}

pub(super) fn decoded<W, T: TryFrom<W, Error = Malformed>>(wire: Vec<W>) -> Result<Vec<T>, Error> {
    let all = wire.into_iter().map(T::try_from).collect::<Result<_, _>>();
    all.map_err(|malformed| Error::Refused(malformed.into()))
}

impl Client {
    /// What each wallet has posted and held, and its terms, in one snapshot.
    pub async fn wallets(&self, wallets: &[WalletId], at: ReadAt) -> Result<Wallets, Error> {
        let near = self.routes().to_read(wallets.first().copied().unwrap_or(0));
        let reply = self.call(near, |mut to| async move {
            let (wallets, seen) = (wallets.to_vec(), self.0.seen.nanos());
            to.ledger.wallets(pb::WalletsRequest { wallets, at: Some(at.into()), seen }).await
        });
        let reply = reply.await?;
        let timestamp = Timestamp::from_nanos(reply.timestamp);
        self.0.seen.raise(timestamp);
        Ok(Wallets { timestamp, wallets: decoded(reply.wallets)? })
    }

    /// A leased read of up to 16 wallets that waits for no undecided transfer, and gives their amounts instead.
    pub async fn settled_balances(&self, wallets: &[WalletId]) -> Result<SettledBalances, Error> {
        let near = self.routes().to_read(wallets.first().copied().unwrap_or(0));
        let reply = self.call(near, |mut to| async move {
            let (wallets, seen) = (wallets.to_vec(), self.0.seen.nanos());
            to.ledger.settled_balances(pb::SettledBalancesRequest { wallets, seen }).await
        });
        let reply = reply.await?;
        let timestamp = Timestamp::from_nanos(reply.timestamp);
        self.0.seen.raise(timestamp);
        let balances = reply.balances.into_iter().map(Into::into).collect();
        Ok(SettledBalances { timestamp, balances })
    }

    /// What another owner's capture, void or refund took of a hold or transfer that `wallet` owns.
    /// Or else what the wallet's group has noted of that commit.
    pub async fn draws(&self, wallet: WalletId, by: Position) -> Result<Vec<Draw>, Error> {
        let request = pb::DrawsRequest { wallet, by: Some(by.into()), seen: self.0.seen.nanos() };
        let reply = self.call(self.routes().to_read(wallet), |mut to| async move {
            to.ledger.draws(request).await
        });
        decoded(reply.await?.draws)
    }

    /// What a group remembers of operations that write-offs have taken, from a replica that has reached `at`.
    pub async fn lost_records(
        &self,
        group: GroupId,
        at: Timestamp,
    ) -> Result<Vec<LostRecord>, Error> {
        let (near, mut all) = (self.routes().to_read(0), Vec::<LostRecord>::new());
        loop {
            let (after, seen) = (all.last().map(|&it| it.into()), self.0.seen.nanos());
            let request = pb::LostRecordsRequest { group, timestamp: at.as_nanos(), after, seen };
            let page =
                self.call(near, |mut to| async move { to.ledger.lost_records(request).await });
            let page = page.await?;
            all.extend(decoded::<_, LostRecord>(page.records)?);
            if !page.has_more {
                return Ok(all);
            }
        }
    }

    /// Gives the wallet's open holds to `each`, soonest to expire first. Returns the snapshot's timestamp.
    pub async fn holds(
        &self,
        wallet: WalletId,
        mut at: ReadAt,
        mut each: impl FnMut(Vec<OpenHold>),
    ) -> Result<Timestamp, Error> {
        let (near, mut after) = (self.routes().to_read(wallet), None);
        loop {
            let seen = self.0.seen.nanos();
            let request = pb::HoldsRequest { wallet, at: Some(at.into()), seen, after };
            let page = self.call(near, |mut to| async move { to.ledger.holds(request).await });
            let page = page.await?;
            let timestamp = Timestamp::from_nanos(page.timestamp);
            self.0.seen.raise(timestamp);
            each(decoded(page.holds)?);
            if page.next.is_none() {
                return Ok(timestamp);
            }
            (at, after) = (ReadAt::Timestamp(timestamp), page.next);
        }
    }
}
