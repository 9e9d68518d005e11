//! `open` and `transfer`.

use std::ops::RangeInclusive;

use anyhow::bail;
use meridian_client::{Error, Role};
use meridian_model::{self as model, Currency, Leg, Terms, Verdict, WalletId};
use meridian_time::Timestamp;
use serde::Serialize;

use super::json::{Exact, Id, exact, ts_and_time};
use super::times::date;
use super::{Session, progress};
use crate::numbers::{self, List};

#[derive(clap::Args)]
#[command(after_help = "Example: meridian open 1-1000 5000 --currency EUR --balance 10000")]
pub struct Open {
    /// Wallet numbers, and ranges such as 1-1000 with both ends included.
    #[arg(required = true, value_parser = numbers::ranges)]
    wallets: Vec<List<RangeInclusive<WalletId>>>,
    /// Three to five capital letters.
    #[arg(long, default_value = "EUR")]
    currency: Currency,
    /// What each wallet opens with, in minor units such as cents.
    #[arg(long, default_value_t = 0, allow_negative_numbers = true)]
    balance: i64,
    /// How far below zero each may go. An issuer of money needs this.
    #[arg(long, default_value_t = 0)]
    overdraft: i64,
    #[command(flatten)]
    session: Session,
}

impl Open {
    pub async fn run(self) -> anyhow::Result<()> {
        #[derive(Serialize)]
        struct Report {
            wallets: u64,
            created: u64,
            #[serde(flatten, serialize_with = "ts_and_time")]
            ts: Timestamp,
        }
        let (client, _) = self.session.connect(Role::Registrar)?;
        let terms = Terms {
            currency: self.currency,
            opening_balance: self.balance,
            overdraft_limit: self.overdraft,
        };
        let ranges = numbers::all(&self.wallets);
        let sizes = ranges.iter().map(|range| (range.end() - range.start()).saturating_add(1));
        let wallets = sizes.fold(0, u64::saturating_add);
        let bar = progress("{bar:30} {human_pos} of {human_len} wallets, {eta} left");
        bar.set_length(wallets);
        let opened = client.open_wallets(terms, &ranges, |done| bar.set_position(done)).await;
        bar.finish_and_clear();
        let opened = self.session.explain(opened)?;
        let report = Report { wallets, created: opened.created, ts: opened.timestamp };
        self.session.output.print(&report, |Report { wallets, created, ts }| {
            format!(
                "open as of {}: {wallets} {} wallets, {created} of them new",
                date(*ts),
                terms.currency
            )
        })
    }
}

#[derive(clap::Args)]
#[command(
    after_help = "Example: meridian transfer --id 7 1:-50 2:49 3:1 --reference 'order 7'\n\n\
    It exits with 0 only if the transfer is confirmed."
)]
pub struct Transfer {
    /// Each wallet and its change, negative for a debit. The changes must sum to zero.
    #[arg(required = true, value_name = "WALLET:CHANGE", value_parser = parse_leg)]
    legs: Vec<Leg>,
    /// A number of up to 128 bits, or a UUID. The same owner and id never move money twice. [default: random]
    #[arg(long)]
    id: Option<Id>,
    /// The leg that the id belongs to. [default: the lowest-numbered debited wallet]
    #[arg(long, value_name = "WALLET")]
    owner: Option<WalletId>,
    /// Refuse unless the wallets hold this currency.
    #[arg(long)]
    currency: Option<Currency>,
    /// Free text of up to 140 bytes.
    #[arg(long, default_value = "", hide_default_value = true)]
    reference: String,
    #[command(flatten)]
    session: Session,
}

pub fn parse_leg(text: &str) -> Result<Leg, &'static str> {
    let parse = || {
        let (wallet, change) = text.split_once(':')?;
        Some(Leg { wallet: wallet.parse().ok()?, change: change.parse().ok()? })
    };
    parse().ok_or("write WALLET:CHANGE in whole minor units, such as 1:-50")
}

/// An outcome, as `transfer` and `lookup` print it.
#[derive(Serialize)]
pub struct Decided {
    outcome: &'static str,
    #[serde(flatten, serialize_with = "ts_and_time")]
    ts: Timestamp,
    #[serde(skip_serializing_if = "Option::is_none")]
    declined_wallet: Option<Exact<WalletId>>,
}

impl From<model::Outcome> for Decided {
    fn from(outcome: model::Outcome) -> Self {
        let (name, declined_wallet) = match outcome.verdict {
            Verdict::Confirmed => ("confirmed", None),
            Verdict::Declined { wallet } => ("declined", Some(Exact(wallet))),
        };
        Self { outcome: name, ts: outcome.timestamp, declined_wallet }
    }
}

impl std::fmt::Display for Decided {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{} at {} ({})", self.outcome, date(self.ts), self.ts)
    }
}

impl Transfer {
    pub async fn run(self) -> anyhow::Result<()> {
        #[derive(Serialize)]
        struct Report {
            #[serde(serialize_with = "exact")]
            owner: WalletId,
            id: Id,
            #[serde(flatten)]
            decided: Decided,
        }
        let (client, _) = self.session.connect(Role::Payer)?;
        let id = self.id.unwrap_or_else(|| Id(rand::random()));
        let legs = self.legs.into_iter().collect();
        let transfer =
            model::Transfer::new(id.0, self.owner, legs, self.currency, self.reference.into());
        let transfer = self.session.explain(transfer.map_err(Error::from))?;
        let owner = transfer.identity.owner;
        if self.id.is_none() {
            // Before it is sent, so that it is known even if this process is killed.
            eprintln!("to send this transfer again safely, add --id {id}");
        }
        let outcome = self.session.explain(client.transfer(transfer).await)?;
        let report = Report { owner, id, decided: outcome.into() };
        self.session.output.print(&report, |report| {
            format!("transfer {id} of wallet {owner}: {}", report.decided)
        })?;
        if let Verdict::Declined { wallet } = outcome.verdict {
            bail!(
                "wallet {wallet} lacked the funds\nThat is final for this id. Fund the wallet, then use a new --id."
            );
        }
        Ok(())
    }
}
