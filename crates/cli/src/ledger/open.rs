//! `open`.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use meridian_client::{Opened, Role, disjoint_ranges};
use meridian_model::{Currency, NamedWallet, Terms, WalletId};
use meridian_time::Timestamp;
use serde::Serialize;

use super::json::ts_and_time;
use super::names::Named;
use super::times::date;
use super::{Session, progress};
use crate::numbers::{self, List};

#[derive(clap::Args)]
#[command(after_help = "Examples:
  meridian open 1-1000 5000 --currency EUR --balance 10000
  meridian open --name ada/EUR --class customer")]
pub struct Open {
    /// Wallet numbers, and ranges such as 1-1000 with both ends included.
    #[arg(required_unless_present = "names", value_parser = numbers::ranges)]
    wallets: Vec<List<RangeInclusive<WalletId>>>,
    /// In place of numbers: open a wallet that @NAME then stands for. It may be given many times.
    #[arg(long = "name", value_name = "NAME", conflicts_with = "wallets")]
    names: Vec<String>,
    /// What `totals` groups the named wallets by, such as customer. It never changes.
    #[arg(long, requires = "names", conflicts_with = "wallets")]
    class: Option<String>,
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

#[derive(Serialize)]
struct Report<'a> {
    wallets: u64,
    created: u64,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    may_have_created_more: bool,
    #[serde(flatten, serialize_with = "ts_and_time")]
    ts: Timestamp,
    /// If one name was given.
    #[serde(flatten)]
    only: Option<Named<'a>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    names: Vec<Named<'a>>,
}

impl Open {
    pub async fn run(self) -> anyhow::Result<()> {
        let (client, _) = self.session.connect(Role::Registrar)?;
        let terms = Terms {
            currency: self.currency,
            opening_balance: self.balance,
            overdraft_limit: self.overdraft,
        };
        if !self.names.is_empty() {
            let names = Vec::from_iter(self.names.iter().map(String::as_str));
            let class = self.class.as_deref().unwrap_or_default();
            let (wallets, opened) =
                self.session.explain(client.open_named(terms, &names, class).await)?;
            let count = BTreeSet::from_iter(&wallets).len() as u64;
            let named = |(wallet, name): (_, &str)| NamedWallet {
                wallet,
                name: name.into(),
                class: class.into(),
            };
            return self.print(
                count,
                opened,
                &Vec::from_iter(wallets.into_iter().zip(names).map(named)),
            );
        }
        let ranges = disjoint_ranges(&numbers::all(&self.wallets));
        let sizes = ranges.iter().map(|range| (range.end() - range.start()).saturating_add(1));
        let wallets = sizes.fold(0, u64::saturating_add);
        let bar = progress("{bar:30} {human_pos} of {human_len} wallets, {eta} left");
        bar.set_length(wallets);
        let opened = client.open_wallets(terms, &ranges, |done| bar.set_position(done)).await;
        bar.finish_and_clear();
        self.print(wallets, self.session.explain(opened)?, &[])
    }

    fn print(&self, wallets: u64, opened: Opened, named: &[NamedWallet]) -> anyhow::Result<()> {
        let Opened { timestamp: ts, created, may_have_created_more } = opened;
        let only = named.first().filter(|_| wallets == 1).map(Named::from);
        let names = named.iter().map(Named::from).collect();
        let report = Report { wallets, created, may_have_created_more, ts, only, names };
        self.session.output.print(&report, |Report { wallets, created, ts, names, .. }| {
            let (time, currency) = (date(*ts), self.currency);
            let counts = format!("{wallets} {currency} wallets, {created} of them new");
            let lines = names.iter().map(|it| format!("{} is {it}\n", it.wallet));
            String::from_iter(lines) + &match created == wallets {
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
