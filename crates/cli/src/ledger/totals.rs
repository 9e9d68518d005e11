//! `totals`: a period's sums, by currency and by class of wallet.

use std::collections::{BTreeMap, HashMap};
use std::fmt;

use anyhow::{Result, ensure};
use meridian_client::{Client, Error, Role};
use meridian_export::Posted;
use meridian_model::feed::{Event, Kind};
use meridian_model::{Currency, NAMED_WALLETS, READ_WALLETS_MAX, ReadAt, WalletId};
use meridian_time::Timestamp;
use serde::Serialize;

use super::finance::{Bounds, History, Period};
use super::{Session, progress, times};
use crate::common::table;

#[derive(clap::Args)]
#[command(after_help = times::HELP)]
pub struct Totals {
    #[command(flatten)]
    bounds: Bounds,
    #[command(flatten)]
    session: Session,
}

/// The balances come from the wallets and the movements from history, so each checks the other.
#[derive(Clone, Copy, Default, Serialize)]
struct Sums {
    opening: i128,
    /// What the period's new wallets were opened with.
    opened_with: i128,
    debits: i128,
    credits: i128,
    closing: i128,
}

impl Sums {
    fn add(&mut self, other: Self) {
        self.opening += other.opening;
        self.opened_with += other.opened_with;
        self.debits += other.debits;
        self.credits += other.credits;
        self.closing += other.closing;
    }

    fn columns(self) -> [i128; 5] {
        [self.opening, self.opened_with, self.debits, self.credits, self.closing]
    }

    fn adds_up(&self) -> bool {
        self.opening + self.opened_with - self.debits + self.credits == self.closing
    }
}

#[derive(Serialize)]
struct Row {
    /// Empty for the wallets that have none.
    #[serde(skip_serializing_if = "Option::is_none")]
    class: Option<Box<str>>,
    currency: String,
    #[serde(flatten)]
    sums: Sums,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    period: Period,
    adds_up: bool,
    /// By currency.
    totals: Vec<Row>,
    /// By class and currency.
    classes: Vec<Row>,
}

/// A class's place among all that have been met.
type Class = u32;
const NO_CLASS: Class = 0;

struct Adder {
    classes: HashMap<Box<str>, Class>,
    /// Each wallet that has a class, and whether the period has opened it.
    wallets: HashMap<WalletId, (Class, bool)>,
    sums: BTreeMap<(Class, Currency), Sums>,
}

impl Adder {
    async fn with_classes(client: &Client, at: Timestamp) -> Result<Self, Error> {
        let (mut classes, mut wallets) = (HashMap::from([("".into(), NO_CLASS)]), HashMap::new());
        let each = |page: Vec<meridian_model::NamedWallet>| {
            for named in page.into_iter().filter(|it| !it.class.is_empty()) {
                let next = classes.len() as Class;
                wallets.insert(named.wallet, (*classes.entry(named.class).or_insert(next), false));
            }
        };
        client.names(ReadAt::Timestamp(at), each).await?;
        Ok(Self { classes, wallets, sums: BTreeMap::new() })
    }

    fn of(&mut self, wallet: WalletId, currency: Currency) -> &mut Sums {
        let known = NAMED_WALLETS.contains(&wallet).then(|| self.wallets.get(&wallet)).flatten();
        self.sums.entry((known.map_or(NO_CLASS, |it| it.0), currency)).or_default()
    }

    fn add_event(&mut self, event: &Event) {
        if let Kind::Opened { terms, wallets, names } = &event.kind {
            for &wallet in wallets {
                self.of(wallet, terms.currency).opened_with += i128::from(terms.opening_balance);
            }
            for named in names {
                self.wallets.entry(named.wallet).and_modify(|it| it.1 = true);
            }
        }
        for (leg, currency) in Posted::of(event).into_iter().flat_map(|it| it.legs) {
            let own = self.of(leg.wallet, currency);
            *(if leg.change < 0 { &mut own.debits } else { &mut own.credits }) +=
                i128::from(leg.change).abs();
        }
    }

    /// The wallets without a class have what an audit finds, less what the others have.
    async fn add_balances(&mut self, client: &Client, period: Period) -> Result<(), Error> {
        type Field = fn(&mut Sums) -> &mut i128;
        let ends: [(_, Field); 2] =
            [(period.after, |it| &mut it.opening), (period.until, |it| &mut it.closing)];
        for (at, field) in ends.into_iter().filter(|it| it.0 > Timestamp::ZERO) {
            let open = self.wallets.iter().filter(|(_, (_, is_new))| at == period.until || !is_new);
            let (open, at) = (Vec::from_iter(open.map(|it| *it.0)), ReadAt::Timestamp(at));
            for total in client.audit(at).await?.totals {
                *field(self.sums.entry((NO_CLASS, total.currency)).or_default()) += total.balance;
            }
            for wallets in open.chunks(READ_WALLETS_MAX) {
                let states = client.wallets(wallets, at).await?.wallets;
                for (&wallet, state) in wallets.iter().zip(states) {
                    let balance = i128::from(state.posted);
                    *field(self.of(wallet, state.currency)) += balance;
                    *field(self.sums.entry((NO_CLASS, state.currency)).or_default()) -= balance;
                }
            }
        }
        Ok(())
    }

    fn report(self, period: Period) -> Report {
        let names =
            BTreeMap::from_iter(self.classes.into_iter().map(|(name, class)| (class, name)));
        let (mut totals, mut classes) = (BTreeMap::<Currency, Sums>::new(), vec![]);
        for (&(class, currency), &sums) in &self.sums {
            totals.entry(currency).or_default().add(sums);
            if class != NO_CLASS || sums.columns() != [0; 5] {
                let class = Some(names[&class].clone());
                classes.push(Row { class, currency: currency.to_string(), sums });
            }
        }
        classes.sort_by(|a, b| (&a.currency, &a.class).cmp(&(&b.currency, &b.class)));
        let row =
            |(code, sums): (Currency, _)| Row { class: None, currency: code.to_string(), sums };
        let adds_up = self.sums.values().all(Sums::adds_up);
        Report { period, adds_up, totals: totals.into_iter().map(row).collect(), classes }
    }
}

impl Totals {
    pub async fn run(self) -> Result<()> {
        let (client, cluster) = self.session.connect(Role::Auditor)?;
        let bar = progress("{spinner} adding up, {elapsed}");
        let report = self.add_up(&client, cluster.groups).await;
        bar.finish_and_clear();
        let report = self.session.explain(report)?;
        self.session.output.print(&report, Report::to_string)?;
        ensure!(
            report.adds_up,
            "the balances do not match the period's legs\n{}",
            super::list::ADVICE
        );
        Ok(())
    }

    async fn add_up(&self, client: &Client, groups: u32) -> Result<Report, Error> {
        let period = self.bounds.resolve(client).await?;
        let mut adder = Adder::with_classes(client, period.until).await?;
        let mut history = History::of(period, client, groups);
        while let Some(events) = history.next().await? {
            events.iter().for_each(|event| adder.add_event(event));
        }
        adder.add_balances(client, period).await?;
        Ok(adder.report(period))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let lay_out = |first: &str, rows: &[Row]| {
            let cells = rows.iter().map(|Row { class, currency, sums }| {
                let [a, b, c, d, e] = sums.columns().map(|sum| sum.to_string());
                let name = match class.as_deref() {
                    None => currency.clone(),
                    Some("") => format!("{currency}, no class"),
                    Some(class) => format!("{currency} {class}"),
                };
                [name, a, b, c, d, e]
            });
            table([first, "opening", "opened with", "debits", "credits", "closing"], cells)
        };
        if self.classes.iter().any(|it| it.class.as_deref() != Some("")) {
            writeln!(f, "{}", lay_out("class", &self.classes))?;
        }
        let verdict = if self.adds_up { "adds up" } else { "DOES NOT ADD UP" };
        write!(f, "{}{verdict} {}", lay_out("currency", &self.totals), self.period)
    }
}
