//! Wallets' names, and finding operations by key.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_api::pb;
use meridian_model::{
    Failure, NAMED_WALLETS, NAMES_MAX, NamedWallet, Outcome, ReadAt, Terms, Transfer, WalletId,
    check_class, check_key, check_name,
};
use meridian_time::Timestamp;

use super::wallets::decoded;
use super::{Client, Opened};
use crate::{Cause, Error};

const CALLS_AT_ONCE: usize = 4;

impl Client {
    /// Gives each name's wallet, in the order asked, and opens those that have none yet. `class` may be empty.
    /// Like [`Client::open_wallets`] it is idempotent, but not atomic.
    pub async fn open_named(
        &self,
        terms: Terms,
        names: &[&str],
        class: &str,
    ) -> Result<(Vec<WalletId>, Opened), Error> {
        terms.check().and(check_class(class))?;
        names.iter().try_for_each(|name| check_name(name))?;
        let (mut wallets, mut opened) = (vec![], Opened::default());
        for chunk in names.chunks(NAMES_MAX) {
            let request = pb::OpenWalletsRequest {
                currency: terms.currency.to_string(),
                opening_balance: terms.opening_balance,
                overdraft_limit: terms.overdraft_limit,
                names: chunk.iter().map(|&name| name.into()).collect(),
                class: class.into(),
                job_wallets: names.len() as u64,
                seen: self.0.seen.nanos(),
                ..Default::default()
            };
            let tries = AtomicU32::new(0);
            let reply = self.call_after_lookup(rand::random(), |mut to| {
                tries.fetch_add(1, Relaxed);
                let request = request.clone();
                async move { to.ledger.open_wallets(request).await }
            });
            let mut reply = reply.await.map_err(|error| match error {
                // Terms never change, so no earlier try can make this one untrue.
                Error::Unknown(Cause::Node(Failure::Invalid(invalid))) => invalid.into(),
                // Earlier calls are done, so "nothing changed" cannot be said.
                Error::Refused(cause) if !wallets.is_empty() => Error::Unknown(cause),
                Error::Denied(why) if !wallets.is_empty() => Error::Unknown(Cause::Denied(why)),
                error => error,
            })?;
            opened.timestamp = opened.timestamp.max(Timestamp::from_nanos(reply.timestamp));
            self.0.seen.raise(opened.timestamp);
            opened.created += reply.created;
            opened.may_have_created_more |=
                tries.into_inner() > 1 && reply.created < chunk.len() as u64;
            wallets.append(&mut reply.wallets);
        }
        Ok((wallets, opened))
    }

    /// The wallets of those names that have one. What it gives never changes, so it may be cached.
    pub async fn resolve(&self, names: &[&str]) -> Result<Vec<NamedWallet>, Error> {
        names.iter().try_for_each(|name| check_name(name))?;
        let request = |names: &[&str]| pb::ResolveRequest {
            names: names.iter().map(|&name| name.into()).collect(),
            ..Default::default()
        };
        self.resolve_all(names.chunks(NAMES_MAX).map(request).collect()).await
    }

    /// The names of those wallets that have one.
    pub async fn names_of(&self, wallets: &[WalletId]) -> Result<Vec<NamedWallet>, Error> {
        let named = Vec::from_iter(wallets.iter().copied().filter(|it| NAMED_WALLETS.contains(it)));
        let request = |all: &[_]| pb::ResolveRequest { wallets: all.into(), ..Default::default() };
        self.resolve_all(named.chunks(NAMES_MAX).map(request).collect()).await
    }

    async fn resolve_all(&self, all: Vec<pb::ResolveRequest>) -> Result<Vec<NamedWallet>, Error> {
        let call = |request: pb::ResolveRequest| async move {
            let near = self.routes().to_read(rand::random());
            let reply = self.call(near, |mut to| {
                let request = pb::ResolveRequest { seen: self.0.seen.nanos(), ..request.clone() };
                async move { to.ledger.resolve(request).await }
            });
            reply.await.map(|it| it.wallets)
        };
        let named: Vec<_> =
            stream::iter(all).map(call).buffered(CALLS_AT_ONCE).try_concat().await?;
        Ok(named.into_iter().map(Into::into).collect())
    }

    /// Gives every wallet that has a name to `each`, in no particular order. Returns the snapshot's timestamp.
    pub async fn names(
        &self,
        mut at: ReadAt,
        mut each: impl FnMut(Vec<NamedWallet>),
    ) -> Result<Timestamp, Error> {
        let (near, mut from) = (self.routes().to_read(rand::random()), 0);
        loop {
            let request = pb::NamesRequest { at: Some(at.into()), from, seen: self.0.seen.nanos() };
            let page = self.call(near, |mut to| async move { to.ledger.names(request).await });
            let page = page.await?;
            let timestamp = Timestamp::from_nanos(page.timestamp());
            self.0.seen.raise(timestamp);
            each(page.wallets.into_iter().map(Into::into).collect());
            let Some(next) = page.next else { return Ok(timestamp) };
            (at, from) = (ReadAt::Timestamp(timestamp), next);
        }
    }

    /// Gives the operations that have this key to `each`, confirmed or declined, oldest first. Returns the
    /// snapshot's timestamp, at or below which no other can ever commit.
    pub async fn find(
        &self,
        key: &str,
        mut at: ReadAt,
        mut each: impl FnMut(Vec<(Transfer, Outcome)>),
    ) -> Result<Timestamp, Error> {
        check_key(key)?;
        let (near, mut after) = (self.routes().to_read(rand::random()), None);
        loop {
            let page = self.call(near, |mut to| async move {
                let (key, at, seen) = (key.into(), Some(at.into()), self.0.seen.nanos());
                to.ledger.find(pb::FindRequest { key, at, after, seen }).await
            });
            let page = page.await?;
            let timestamp = Timestamp::from_nanos(page.timestamp);
            self.0.seen.raise(timestamp);
            each(decoded(page.found)?);
            if page.next.is_none() {
                return Ok(timestamp);
            }
            (at, after) = (ReadAt::Timestamp(timestamp), page.next);
        }
    }
}
