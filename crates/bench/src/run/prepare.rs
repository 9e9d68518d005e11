//! Opens the wallets, and finds where the history starts from.
//!
//! On a ledger that was used before, the wallets no longer hold their opening balance. One snapshot
//! of all of them then goes into the history, and the checker replays from there.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::Context;
use meridian_client::{Client, Error};
use meridian_history::{Answer, History, Op, Record, Setup};
use meridian_model::{Invalid, ReadAt, Terms, WalletBalance, WalletId};

use crate::now;

const WALLETS_PER_LINE: usize = 1_000;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub(super) async fn prepare(
    client: &Client,
    history: &mut History,
    patience: Duration,
) -> anyhow::Result<()> {
    if !open(client, &history.setup, patience).await? {
        return Ok(());
    }
    eprintln!("the ledger was used before; taking a snapshot to check from");
    let (start, Setup { wallets, balance, .. }) = (now(), history.setup.clone());
    let snapshot = persist(patience, || async {
        let mut moved = Vec::new();
        let differs =
            |row: &WalletBalance| row.balance != balance && (1..=wallets).contains(&row.wallet);
        let keep = |rows: Vec<_>| moved.extend(rows.into_iter().filter(differs));
        let audit = client.audit_balances(ReadAt::Strong, keep).await?;
        Ok((audit, moved))
    });
    let (audit, moved) = snapshot.await.context("cannot take a snapshot of the wallets")?;
    history.setup.since = Some(audit.timestamp);
    history.setup.total = Some(audit.totals.iter().map(|total| total.opening_balance).sum());
    history.extend(moved.chunks(WALLETS_PER_LINE).map(|rows| Record {
        at_us: 0,
        op: Op::Read { wallets: rows.iter().map(|row| row.wallet).collect(), ago_us: None },
        start,
        end: now(),
        answer: Answer::Balances(audit.timestamp, rows.iter().map(|row| row.balance).collect()),
    }));
    Ok(())
}

/// Returns whether the ledger already held any wallet.
pub(super) async fn open(
    client: &Client,
    setup: &Setup,
    patience: Duration,
) -> anyhow::Result<bool> {
    let before = persist(patience, || client.audit(ReadAt::Strong)).await;
    let used = before.context("the cluster does not answer")?.totals.iter().any(|t| t.wallets > 0);
    let began = Instant::now();
    let terms = setup.terms();
    let opened = match open_ranges(client, terms, &[1..=setup.wallets], patience).await {
        // Another load opened some with another balance. They will do as they are.
        Err(Error::Invalid(Invalid::OtherTerms { .. })) => {
            let missing = persist(patience, || missing_wallets(client, setup.wallets)).await?;
            open_ranges(client, terms, &missing, patience).await
        }
        opened => opened,
    };
    opened.context("cannot open the wallets")?;
    eprintln!("{} wallets are open, after {:.1?}", setup.wallets, began.elapsed());
    Ok(used)
}

async fn open_ranges(
    client: &Client,
    terms: Terms,
    ranges: &[RangeInclusive<WalletId>],
    patience: Duration,
) -> Result<(), Error> {
    let attempt = || {
        let mut told = Instant::now();
        client.open_wallets(terms, ranges, move |done| {
            if told.elapsed() > super::PROGRESS_PERIOD {
                told = Instant::now();
                eprintln!("opened {done} wallets so far");
            }
        })
    };
    persist(patience, attempt).await.map(drop)
}

async fn missing_wallets(
    client: &Client,
    count: u64,
) -> Result<Vec<RangeInclusive<WalletId>>, Error> {
    let mut present = vec![0, count + 1];
    let note =
        |rows: Vec<WalletBalance>| present.extend(rows.iter().map(|row| row.wallet.min(count + 1)));
    client.audit_balances(ReadAt::Strong, note).await?;
    present.sort_unstable();
    let gaps = present.windows(2).filter(|pair| pair[0] + 1 < pair[1]);
    Ok(gaps.map(|pair| pair[0] + 1..=pair[1] - 1).collect())
}

/// Outlasts a cluster that is starting or failing over, which one deadline may not.
pub(super) async fn persist<T, F>(patience: Duration, attempt: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let began = Instant::now();
    loop {
        match attempt().await {
            Err(error @ (Error::Refused(_) | Error::Unknown(_))) if began.elapsed() < patience => {
                eprintln!("trying again: {error}");
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            result => return result,
        }
    }
}
