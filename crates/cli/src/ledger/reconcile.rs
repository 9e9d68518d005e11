//! `audit --journal`: each wallet's balance against its opening balance and its legs in the journal.
//!
//! The totals miss money that is in the wrong wallet. A sum for each wallet would take a gigabyte for
//! 40 million of them, so wallets share a fixed number of sums, in which each counts with a random
//! weight. Only if one of those is not zero is everything read again, to name a few wallets.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{BuildHasher, RandomState};

use meridian_client::{Audit, Client, Error, Period};
use meridian_model::{Commit, ReadAt, WalletBalance, WalletId};
use serde::Serialize;

/// They take 16 MiB.
const SUMS: usize = 1 << 20;
/// The wallets that share so many of the sums are looked at one by one.
const SUMS_EXPLAINED: usize = 20;

#[derive(Serialize)]
pub struct Reconciliation {
    pub matches: bool,
    commits: u64,
    /// Some of the wallets that do not match.
    mismatches: Vec<Mismatch>,
}

#[derive(Serialize)]
struct Mismatch {
    wallet: WalletId,
    /// How much more it holds than the journal gives it.
    excess: i128,
}

/// Shows amounts that sum to zero for each wallet. Returns the totals and the number of commits.
async fn read(
    client: &Client,
    at: ReadAt,
    mut add: impl FnMut(WalletId, i128),
) -> Result<(Audit, u64), Error> {
    let gain = |row: WalletBalance| {
        (row.wallet, i128::from(row.balance) - i128::from(row.opening_balance))
    };
    let each = |rows: Vec<_>| rows.into_iter().map(gain).for_each(|it| add(it.0, it.1));
    let audit = client.audit_balances(at, each).await?;
    let mut count = 0;
    let each = |commits: Vec<Commit>| {
        count += commits.len() as u64;
        let legs = commits.iter().flat_map(|commit| commit.transfer.legs.iter());
        legs.for_each(|leg| add(leg.wallet, -i128::from(leg.change)));
    };
    let until = ReadAt::Timestamp(audit.timestamp);
    client.journal(Period { until, ..Period::all() }, each).await?;
    Ok((audit, count))
}

pub async fn reconcile(client: &Client, at: ReadAt) -> Result<(Audit, Reconciliation), Error> {
    let (places, weights) = (RandomState::new(), RandomState::new());
    let place = |wallet: WalletId| places.hash_one(wallet) as usize % SUMS;
    let mut sums = vec![0i128; SUMS];
    let add = |wallet, amount: i128| {
        let (sum, weight) = (&mut sums[place(wallet)], i128::from(weights.hash_one(wallet) | 1));
        *sum = sum.wrapping_add(amount.wrapping_mul(weight));
    };
    let (audit, commits) = read(client, at, add).await?;

    let wrong: Vec<_> = (0..SUMS).filter(|&at| sums[at] != 0).take(SUMS_EXPLAINED).collect();
    let mut excesses = BTreeMap::<WalletId, i128>::new();
    if !wrong.is_empty() {
        let add = |wallet, amount| {
            if wrong.contains(&place(wallet)) {
                *excesses.entry(wallet).or_default() += amount;
            }
        };
        // The verdict stands without the names, which may not come if a replica has stopped by now.
        if read(client, ReadAt::Timestamp(audit.timestamp), add).await.is_err() {
            excesses.clear();
        }
    }
    let mismatches = excesses.into_iter().filter(|it| it.1 != 0);
    let mismatches = mismatches.map(|(wallet, excess)| Mismatch { wallet, excess }).collect();
    Ok((audit, Reconciliation { matches: wrong.is_empty(), commits, mismatches }))
}

impl fmt::Display for Reconciliation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let verdict = if self.matches { "every balance matches" } else { "BALANCES DO NOT MATCH" };
        write!(f, "{verdict} the journal's {} commits", self.commits)?;
        self.mismatches.iter().try_for_each(|Mismatch { wallet, excess }| {
            write!(f, "\nwallet {wallet} is off by {excess:+}")
        })
    }
}
