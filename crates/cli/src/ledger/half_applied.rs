//! `audit --transfers`: each leg in the journal against its posting in its wallet's statement.
//!
//! Balances cannot show this. A wallet that has lost both a credit and the debit that spent it holds
//! just what it should. History does not fit in memory, so transfers share a fixed number of sums of
//! hashes. Only if one of those is not zero is everything read again, to name its transfers.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::hash::{BuildHasher, RandomState};

use futures_util::{StreamExt, TryStreamExt, stream};
use meridian_client::{Audit, Client, Error, Period};
use meridian_model::{Commit, Leg, Position, ReadAt, StatementLine, WalletBalance, WalletId};
use meridian_time::Timestamp;
use serde::Serialize;

use super::json::{Exact, Id, exact, ts_and_time};
use super::times::date;

/// They take 32 MiB.
const SUMS: usize = 1 << 22;
const STATEMENTS_AT_ONCE: usize = 4;

#[derive(Serialize)]
#[serde(transparent)]
pub struct List(Vec<HalfApplied>);

#[derive(Serialize)]
struct HalfApplied {
    #[serde(flatten, serialize_with = "ts_and_time")]
    ts: Timestamp,
    #[serde(serialize_with = "exact")]
    owner: WalletId,
    id: Id,
    /// Legs that are in the journal and were not posted.
    missing: Vec<(Exact<WalletId>, Exact<i64>)>,
    /// Legs that were posted and are not in the journal.
    unrecorded: Vec<(Exact<WalletId>, Exact<i64>)>,
}

/// Shows each leg of the journal with 1, and each posting with -1.
async fn read(
    client: &Client,
    wallets: &[WalletId],
    period: Period,
    add: impl FnMut(Position, Leg, i64),
) -> Result<(), Error> {
    let add = &RefCell::new(add);
    let commit = |Commit { timestamp, transfer }| {
        let position = Position { timestamp, identity: transfer.identity };
        transfer.legs.iter().for_each(|&leg| add.borrow_mut()(position, leg, 1));
    };
    client.journal(period, |commits| commits.into_iter().for_each(commit)).await?;
    let statement = |&wallet| async move {
        let line = |StatementLine { position, change, .. }| {
            add.borrow_mut()(position, Leg { wallet, change }, -1);
        };
        client.statement(wallet, period, |lines| lines.into_iter().for_each(line)).await.map(drop)
    };
    stream::iter(wallets).map(statement).buffer_unordered(STATEMENTS_AT_ONCE).try_collect().await
}

pub async fn find(client: &Client, period: Period) -> Result<(Audit, List), Error> {
    let mut wallets = vec![];
    let each = |rows: Vec<WalletBalance>| wallets.extend(rows.iter().map(|row| row.wallet));
    let audit = client.audit_balances(period.until, each).await?;
    let period = Period { until: ReadAt::Timestamp(audit.timestamp), ..period };

    let (hasher, mut sums) = (RandomState::new(), vec![0i64; SUMS]);
    let place = |position: Position| hasher.hash_one(position) as usize % SUMS;
    let add = |position, leg, sign: i64| {
        let (sum, hash) = (&mut sums[place(position)], hasher.hash_one((position, leg)) as i64);
        *sum = sum.wrapping_add(hash.wrapping_mul(sign));
    };
    read(client, &wallets, period, add).await?;

    let mut counts = BTreeMap::<Position, BTreeMap<(WalletId, i64), i64>>::new();
    if sums.iter().any(|&sum| sum != 0) {
        let add = |position, Leg { wallet, change }, sign| {
            if sums[place(position)] != 0 {
                *counts.entry(position).or_default().entry((wallet, change)).or_default() += sign;
            }
        };
        read(client, &wallets, period, add).await?;
    }
    counts.retain(|_, legs| legs.values().any(|&count| count != 0));
    let named = counts.into_iter().map(|(Position { timestamp, identity }, legs)| {
        let with = |sign| {
            let legs = legs.iter().filter(|(_, count)| count.signum() == sign);
            legs.map(|(&(wallet, change), _)| (Exact(wallet), Exact(change))).collect()
        };
        let (owner, id) = (identity.owner, Id(identity.id));
        HalfApplied { ts: timestamp, owner, id, missing: with(1), unrecorded: with(-1) }
    });
    Ok((audit, List(named.collect())))
}

impl List {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl fmt::Display for List {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.is_empty() {
            return write!(f, "every transfer is applied in full");
        }
        write!(f, "HALF APPLIED: {}", self.0.len())?;
        for HalfApplied { ts, owner, id, missing, unrecorded } in &self.0 {
            write!(f, "\n{}  owner {owner} id {id}", date(*ts))?;
            let kinds = [
                ("confirmed but not posted", missing),
                ("posted but not in the journal", unrecorded),
            ];
            for (what, legs) in kinds.into_iter().filter(|it| !it.1.is_empty()) {
                write!(f, "  {what}:")?;
                legs.iter()
                    .try_for_each(|(wallet, change)| write!(f, " {}:{:+}", wallet.0, change.0))?;
            }
        }
        Ok(())
    }
}
