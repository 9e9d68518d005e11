//! The Rust client's driver for `clients/conformance`, whose README lists the commands.

use std::io::Write;
use std::str::FromStr;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use meridian_client::{Client, Credentials, Error, Options, Period, SetupError};
use meridian_model::*;
use meridian_time::Timestamp;

fn parse<T: FromStr<Err: std::fmt::Debug>>(word: &str) -> T {
    word.parse().expect("the suite sends only valid words")
}

fn result_line(result: Result<Outcome, Error>) -> String {
    match result {
        Ok(Outcome { verdict: Verdict::Confirmed, timestamp, .. }) => {
            format!("confirmed {timestamp}")
        }
        Ok(Outcome { verdict: Verdict::Declined { wallet }, timestamp, .. }) => {
            format!("declined {timestamp} {wallet}")
        }
        Err(Error::Conflict) => "conflict".into(),
        Err(Error::Invalid(_)) => "invalid".into(),
        Err(Error::Denied(_)) => "denied".into(),
        Err(Error::Refused(_)) => "refused".into(),
        Err(Error::Unknown(_) | Error::HalfApplied { .. }) => "unknown".into(),
    }
}

async fn pay(client: &Client, id: TransferId, legs: Few<Leg>) -> Result<Outcome, Error> {
    client.transfer(Transfer::new(id, None, legs, None, "".into())?).await
}

async fn run(client: &Client, words: &[&str]) -> Result<Vec<String>, Error> {
    let period = |after: &[&str]| match after {
        [cursor] => client.period_after(cursor.parse()?),
        _ => Ok(Period::all()),
    };
    let row = |at: Position| {
        let Identity { owner, id } = at.identity;
        format!("{} {owner} {id} {}", at.timestamp, client.cursor(at))
    };
    let mut lines = Vec::new();
    match *words {
        ["now"] => lines.push(client.now().await?.earliest.to_string()),
        ["open", first, last, balance] => {
            let terms = Terms {
                currency: parse("EUR"),
                opening_balance: parse(balance),
                overdraft_limit: 0,
            };
            let opened = client.open_wallets(terms, &[parse(first)..=parse(last)], drop).await?;
            lines.push(opened.created.to_string());
        }
        ["transfer", id, ref legs @ ..] => {
            let legs = legs.iter().filter_map(|leg| leg.split_once(':'));
            let legs = legs.map(|(wallet, by)| Leg { wallet: parse(wallet), change: parse(by) });
            lines.push(result_line(pay(client, parse(id), legs.collect()).await));
        }
        ["many", first_id, count, base] => {
            let (first_id, base): (u64, u64) = (parse(first_id), parse(base));
            let payments = (0..parse(count)).map(|i: u64| {
                let leg = |(above, change)| Leg { wallet: base + i % 100 + above, change };
                pay(
                    client,
                    (first_id + i).into(),
                    [(0, -1), (100, 1)].into_iter().map(leg).collect(),
                )
            });
            lines = stream::iter(payments).buffered(4_096).map(result_line).collect().await;
        }
        ["lookup", owner, id] => {
            let found = client.lookup(Identity { owner: parse(owner), id: parse(id) }).await?;
            lines.push(match found {
                Found::Nothing => "nothing".into(),
                Found::Pending => "pending".into(),
                Found::Final(found) => result_line(Ok(found.1)),
            });
        }
        ["balances", at, ref wallets @ ..] => {
            let at = match parse(at) {
                0 => ReadAt::Strong,
                nanos => ReadAt::Timestamp(Timestamp::from_nanos(nanos)),
            };
            let wallets = Vec::from_iter(wallets.iter().map(|wallet| parse(wallet)));
            let snapshot = client.balances(&wallets, at).await?;
            let balances = String::from_iter(snapshot.balances.iter().map(|it| format!(" {it}")));
            lines.push(format!("{}{balances}", snapshot.timestamp));
        }
        ["statement", wallet, ref after @ ..] => {
            let each =
                |rows: Vec<StatementLine>| lines.extend(rows.iter().map(|it| row(it.position)));
            client.statement(parse(wallet), period(after)?, each).await?;
        }
        ["journal", ref after @ ..] => {
            let each = |rows: Vec<Commit>| lines.extend(rows.iter().map(|it| row(it.position())));
            client.journal(period(after)?, each).await?;
        }
        ["audit"] => {
            let totals = client.audit(ReadAt::Strong).await?.totals;
            lines.extend(totals.iter().map(|it| format!("{} {}", it.wallets, it.balance)));
        }
        ["every"] => {
            let line = |it: WalletBalance| format!("{} {}", it.wallet, it.balance);
            let each = |rows: Vec<WalletBalance>| lines.extend(rows.into_iter().map(line));
            client.audit_balances(ReadAt::Strong, each).await?;
        }
        _ => panic!("there is no command {words:?}"),
    }
    Ok(lines)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: [String; 5] =
        Vec::from_iter(std::env::args()).try_into().expect("four arguments");
    let [_, addresses, ca, token, timeout_ms] = arguments;
    let addresses = Vec::from_iter(addresses.split(',').map(parse));
    let credentials = Credentials { ca_pem: std::fs::read_to_string(ca)?, token };
    let options =
        Options { deadline: Duration::from_millis(parse(&timeout_ms)), ..Options::default() };
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let client = match runtime.block_on(Client::connect(&addresses, Some(&credentials), options)) {
        Err(SetupError::Discovery(error)) => Err(error),
        connected => Ok(connected?),
    };
    for command in std::io::stdin().lines() {
        let (command, began) = (command?, Instant::now());
        let words = Vec::from_iter(command.split_whitespace());
        let lines = client.clone().and_then(|client| runtime.block_on(run(&client, &words)));
        let mut lines = lines.unwrap_or_else(|error| vec![result_line(Err(error))]);
        lines.push(format!("end {}\n", began.elapsed().as_micros()));
        std::io::stdout().write_all(lines.join("\n").as_bytes())?;
    }
    Ok(())
}
