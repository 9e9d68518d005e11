//! `open`.

use std::ops::RangeInclusive;

use meridian_client::{Opened, Role, disjoint_ranges};
use meridian_model::{Currency, Terms, WalletId};
use meridian_time::Timestamp;
use serde::Serialize;

use super::json::ts_and_time;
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
            #[serde(skip_serializing_if = "std::ops::Not::not")]
            may_have_created_more: bool,
            #[serde(flatten, serialize_with = "ts_and_time")]
            ts: Timestamp,
        }
        let (client, _) = self.session.connect(Role::Registrar)?;
        let terms = Terms {
            currency: self.currency,
            opening_balance: self.balance,
            overdraft_limit: self.overdraft,
        };
        let ranges = disjoint_ranges(&numbers::all(&self.wallets));
        let sizes = ranges.iter().map(|range| (range.end() - range.start()).saturating_add(1));
        let wallets = sizes.fold(0, u64::saturating_add);
        let bar = progress("{bar:30} {human_pos} of {human_len} wallets, {eta} left");
        bar.set_length(wallets);
        let opened = client.open_wallets(terms, &ranges, |done| bar.set_position(done)).await;
        bar.finish_and_clear();
        let Opened { timestamp: ts, created, may_have_created_more } =
            self.session.explain(opened)?;
        let report = Report { wallets, created, may_have_created_more, ts };
        self.session.output.print(&report, |Report { wallets, created, ts, .. }| {
            let (time, currency) = (date(*ts), terms.currency);
            let counts = format!("{wallets} {currency} wallets, {created} of them new");
            match created == wallets {
                true => format!("open as of {time}: {counts}"),
                false if may_have_created_more => format!(
                    "present as of {time}: {wallets} {currency} wallets, at least {created} of them new\n\
                     A call was repeated, and its first try may have opened the others."
                ),
                false => format!(
                    "present as of {time}: {counts}\n\
                     The others are unchanged, so any that was frozen or closed still is."
                ),
            }
        })
    }
}
