//! `wallet`: a wallet's terms and its open holds.

use std::fmt;

use meridian_client::Role;
use meridian_model::{Amendment, Kind, NamedWallet, OpenHold, WalletId, WalletState, WalletStatus};
use meridian_time::Timestamp;
use serde::Serialize;

use super::Session;
use super::json::{ShownId, ts_and_time};
use super::limits::{parse_debit_limit, parse_max_balance, spell_debit_limit};
use super::list::Listing;
use super::names::Named;
use super::times::{self, Moment, date, read_at};
use super::write::Write;
use crate::common::table;
use crate::numbers::{self, List};

// The session's options may come before the subcommand or after it.
#[derive(clap::Args)]
#[command(mut_args(|option| option.global(true).required(false)))]
pub struct Wallet {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    session: Session,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show what some wallets have posted and held, and their terms, in one snapshot.
    Show(Show),
    /// List a wallet's open holds, soonest to expire first.
    Holds(Holds),
    /// Change one of a wallet's limits, or freeze or unfreeze it.
    Set(Set),
    /// Close a wallet for good. It must have nothing posted or held.
    Close(Change),
}

impl Wallet {
    pub async fn run(self) -> anyhow::Result<()> {
        match self.command {
            Command::Show(args) => args.run(&self.session).await,
            Command::Holds(args) => args.run(&self.session).await,
            Command::Set(args) => args.run(&self.session).await,
            Command::Close(args) => {
                args.send(&self.session, Amendment::Status(WalletStatus::Closed)).await
            }
        }
    }
}

#[derive(clap::Args)]
struct Change {
    /// The wallet's number, or @NAME.
    #[arg(value_parser = crate::wallet_words::wallet)]
    wallet: WalletId,
    #[command(flatten)]
    write: Write,
}

impl Change {
    async fn send(self, session: &Session, amendment: Amendment) -> anyhow::Result<()> {
        self.write.send(session, Kind::Amend { wallet: self.wallet, amendment }).await
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Freeze {
    Debits,
    Credits,
    All,
}

impl Freeze {
    fn status(self) -> WalletStatus {
        match self {
            Self::Debits => WalletStatus::DebitsFrozen,
            Self::Credits => WalletStatus::CreditsFrozen,
            Self::All => WalletStatus::Frozen,
        }
    }
}

const LIMITS: [&str; 3] = ["overdraft", "max_balance", "debit_limit"];

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("amendment"))]
#[command(group = clap::ArgGroup::new("any").required(true).multiple(true))]
#[command(mut_group("any", |it| it.args(LIMITS).args(["freeze", "unfreeze"])))]
struct Set {
    /// How far below zero it may go. A limit below what it owes blocks further debits.
    #[arg(long, value_name = "AMOUNT", group = "amendment", allow_negative_numbers = true)]
    overdraft: Option<i64>,
    /// Decline the credits that would take its balance above this. `none` removes the cap.
    #[arg(long, value_name = "AMOUNT", group = "amendment", allow_negative_numbers = true, value_parser = parse_max_balance)]
    max_balance: Option<Amendment>,
    /// Decline the debits and holds that would pass this in a rolling window, such as 50000/24h. `none` removes the limit.
    #[arg(long, value_name = "AMOUNT/WINDOW", group = "amendment", value_parser = parse_debit_limit)]
    debit_limit: Option<Amendment>,
    /// Decline its debits, its credits or both, beside any freeze that it has. Voids and privileged postings still pass.
    #[arg(long, group = "amendment", ignore_case = true)]
    freeze: Option<Freeze>,
    /// End every freeze. With --freeze, put that one in their place.
    #[arg(long, conflicts_with_all = LIMITS)]
    unfreeze: bool,
    #[command(flatten)]
    change: Change,
}

impl Set {
    async fn run(self, session: &Session) -> anyhow::Result<()> {
        let amendment = match (self.overdraft, self.freeze) {
            (Some(limit), _) => Amendment::OverdraftLimit(limit),
            (_, Some(freeze)) if self.unfreeze => Amendment::Status(freeze.status()),
            (_, Some(freeze)) => Amendment::Freeze(freeze.status()),
            (None, None) => Amendment::Status(WalletStatus::Open),
        };
        self.change.send(session, self.max_balance.or(self.debit_limit).unwrap_or(amendment)).await
    }
}

#[derive(clap::Args)]
#[command(after_help = times::HELP)]
struct Show {
    /// Up to 10,000 wallets, each a number or @NAME.
    #[arg(required = true, value_parser = numbers::wallets)]
    wallets: Vec<List<WalletId>>,
    /// Read the past. By default the snapshot has everything confirmed so far.
    #[arg(long, value_name = "TIME")]
    at: Option<Moment>,
}

#[derive(Serialize)]
struct WalletRow {
    wallet: WalletId,
    currency: String,
    balance: i64,
    held: i64,
    overdraft: i64,
    status: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    max_balance: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    debit_limit: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<Box<str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    class: Option<Box<str>>,
}

impl WalletRow {
    fn new((wallet, state): (WalletId, WalletState), named: Option<&NamedWallet>) -> Self {
        Self {
            name: named.map(|it| it.name.clone()),
            class: named.map(|it| it.class.clone()).filter(|it| !it.is_empty()),
            wallet,
            currency: state.currency.to_string(),
            balance: state.posted,
            held: state.held,
            overdraft: state.overdraft_limit,
            status: state.status.name(),
            max_balance: state.limits.max_balance,
            debit_limit: state.limits.debit_limit.map(Some).map(spell_debit_limit),
        }
    }

    fn cells(&self) -> [String; 6] {
        let [balance, held, overdraft] =
            [self.balance, self.held, self.overdraft].map(|amount| amount.to_string());
        let wallet = self.wallet.to_string();
        let cap = self.max_balance.map(|cap| format!(", max balance {cap}"));
        let limit = self.debit_limit.as_ref().map(|limit| format!(", debit limit {limit}"));
        let status =
            [self.status.into(), cap.unwrap_or_default(), limit.unwrap_or_default()].concat();
        [wallet, self.currency.clone(), balance, held, overdraft, status]
    }
}

#[derive(Serialize)]
pub struct AsOf {
    #[serde(flatten, serialize_with = "ts_and_time")]
    pub ts: Timestamp,
}

impl fmt::Display for AsOf {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "as of {} ({})", date(self.ts), self.ts)
    }
}

impl Show {
    async fn run(self, session: &Session) -> anyhow::Result<()> {
        #[derive(Serialize)]
        struct Report {
            #[serde(flatten)]
            as_of: AsOf,
            wallets: Vec<WalletRow>,
        }
        let (client, _) = session.connect(Role::Auditor)?;
        let at = session.explain(read_at(self.at, &client).await)?;
        let asked = numbers::all(&self.wallets);
        let snapshot = session.explain(client.wallets(&asked, at).await)?;
        let mut names = session.explain(client.names_of(&asked).await)?;
        names.sort_by_key(|it| it.wallet);
        let row =
            |it: (WalletId, WalletState)| WalletRow::new(it, NamedWallet::among(&names, it.0));
        let wallets = asked.into_iter().zip(snapshot.wallets).map(row).collect();
        let report = Report { as_of: AsOf { ts: snapshot.timestamp }, wallets };
        session.output.print(&report, |Report { as_of, wallets }| {
            let header = ["wallet", "currency", "balance", "held", "overdraft", "status"];
            let names = names.iter().map(|it| format!("{} is {}\n", it.wallet, Named::from(it)));
            format!(
                "{}{}{as_of}",
                table(header, wallets.iter().map(WalletRow::cells)),
                String::from_iter(names)
            )
        })
    }
}

#[derive(clap::Args)]
#[command(after_help = times::HELP)]
struct Holds {
    /// The wallet's number, or @NAME.
    #[arg(value_parser = crate::wallet_words::wallet)]
    wallet: WalletId,
    /// Read the past. By default the snapshot has everything confirmed so far.
    #[arg(long, value_name = "TIME")]
    at: Option<Moment>,
}

#[derive(Serialize)]
struct HoldRow {
    owner: WalletId,
    #[serde(flatten)]
    id: ShownId,
    amount: i64,
    expires_at: String,
}

impl From<OpenHold> for HoldRow {
    fn from(OpenHold { hold, amount, expiry }: OpenHold) -> Self {
        let (owner, id) = (hold.owner, ShownId(hold.id));
        Self { owner, id, amount, expires_at: date(expiry) }
    }
}

impl fmt::Display for HoldRow {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { owner, id, amount, expires_at } = self;
        write!(f, "{expires_at}  {amount:>14}  {owner}:{id}")
    }
}

impl Holds {
    async fn run(self, session: &Session) -> anyhow::Result<()> {
        let (client, _) = session.connect(Role::Auditor)?;
        let at = session.explain(read_at(self.at, &client).await)?;
        let header = format!("{:30}  {:>14}  hold", "expires", "amount");
        let mut listing = Listing::new(session, "holds", header);
        let each = |holds: Vec<OpenHold>| listing.add(holds.into_iter().map(HoldRow::from));
        let timestamp = client.holds(self.wallet, at, each).await;
        listing.finish(timestamp.map(|ts| AsOf { ts }))
    }
}
