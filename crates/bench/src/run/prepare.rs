//! Opens the wallets, and finds where the history starts from.
//!
//! On a ledger that was used before, the wallets no longer hold their opening balance. One snapshot
//! of all of them then goes into the history, and the checker replays from there.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::Context;
use meridian_client::{Audit, Client, Error};
use meridian_history::{Answer, History, Op, Record, Setup};
use meridian_model::{Invalid, ReadAt, Terms, Total, WalletBalance, WalletId};

use super::wallet_set::WalletSet;
use crate::now;

const WALLETS_PER_LINE: usize = 1_000;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub(super) async fn prepare(
    client: &Client,
    history: &mut History,
    patience: Duration,
) -> anyhow::Result<()> {
    let audit = match open(client, &history.setup, patience).await? {
        Ledger::New => return Ok(()),
        Ledger::AsOpened(audit) => audit,
        Ledger::Used => {
            eprintln!("the ledger was used before; taking a snapshot to check from");
            let taken = persist(patience, || snapshot(client, &history.setup)).await;
            let (audit, moved) = taken.context("cannot take a snapshot of the wallets")?;
            history.absorb(moved);
            audit
        }
    };
    history.setup.since = Some(audit.timestamp);
    history.setup.total = Some(audit.totals.iter().map(|total| total.opening_balance).sum());
    Ok(())
}

/// With reads of the wallets that do not hold the load's opening balance.
async fn snapshot(client: &Client, setup: &Setup) -> Result<(Audit, History), Error> {
    let (start, mut moved) = (now(), History::new(Setup::default()));
    let (at, end) = (client.audit(ReadAt::Strong).await?.timestamp, now());
    let keep = |mut rows: Vec<WalletBalance>| {
        rows.retain(|row| {
            row.balance != setup.balance && (1..=setup.wallets).contains(&row.wallet)
        });
        moved.extend(rows.chunks(WALLETS_PER_LINE).map(|rows| Record {
            at_us: 0,
            op: Op::Read { wallets: rows.iter().map(|row| row.wallet).collect(), ago_us: None },
            start,
            end,
            answer: Answer::Balances(at, rows.iter().map(|row| row.balance).collect()),
        }));
    };
    Ok((client.audit_balances(ReadAt::Timestamp(at), keep).await?, moved))
}

/// What it was before the load's wallets were opened.
pub(super) enum Ledger {
    New,
    /// It had just those wallets, each with its opening balance.
    AsOpened(Audit),
    Used,
}

pub(super) async fn open(
    client: &Client,
    setup: &Setup,
    patience: Duration,
) -> anyhow::Result<Ledger> {
    let before = persist(patience, || client.audit(ReadAt::Strong)).await;
    let before = before.context("the cluster does not answer")?;
    let unused = || Total::of(setup.terms(), (1..setup.wallets + 1).map(|it| (it, setup.balance)));
    if matches!(before.totals[..], [total] if total.wallets == setup.wallets && total == unused()) {
        eprintln!("{} wallets are open already", setup.wallets);
        return Ok(Ledger::AsOpened(before));
    }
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
    Ok(if before.totals.iter().any(|it| it.wallets > 0) { Ledger::Used } else { Ledger::New })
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
    let present = WalletSet::new(count);
    let note = |rows: Vec<WalletBalance>| rows.iter().for_each(|row| present.add(row.wallet));
    client.audit_balances(ReadAt::Strong, note).await?;
    Ok(present.gaps())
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
