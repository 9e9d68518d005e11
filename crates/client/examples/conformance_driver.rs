//! The Rust client's driver for `clients/conformance`, whose README lists the commands.

use std::io::Write;
use std::str::FromStr;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use meridian_client::model::*;
use meridian_client::time::{Span, Timestamp};
use meridian_client::{Client, Credentials, Error, Lines, Options, Period, SetupError};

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

fn operation(
    command: &str,
    id: TransferId,
    first: &str,
    rest: &[&str],
) -> Result<Transfer, Invalid> {
    let leg = |word: &&str| {
        let parts = Vec::from_iter(word.split(':'));
        let currency = parts.get(2).map(|code| parse(code));
        AskedLeg { wallet: parse(parts[0]), change: parse(parts[1]), currency }
    };
    let legs = || rest.iter().map(leg).collect();
    let original =
        first.split_once(':').map(|(owner, id)| Identity { owner: parse(owner), id: parse(id) });
    let amend = |amendment| Kind::Amend { wallet: parse(first), amendment };
    let kind = match (command, original) {
        ("freeze", _) => amend(Amendment::Status(WalletStatus::Frozen)),
        ("limit", _) => amend(Amendment::OverdraftLimit(parse(rest[0]))),
        ("cap", _) => amend(Amendment::MaxBalance(rest.first().map(|it| parse(it)))),
        ("window", _) => {
            amend(Amendment::DebitLimit(rest.first().map(|it| DebitLimit {
                amount: parse(it),
                window: Span::from_secs(parse(rest[1])),
            })))
        }
        ("hold", _) => {
            Kind::Hold { legs: legs(), expiry: Expiry::After(Span::from_secs(parse(first))) }
        }
        ("owned", _) => Kind::Hold { legs: legs(), expiry: Expiry::After(Span::from_secs(3_600)) },
        ("replace", Some(hold)) => {
            Kind::Replace { hold, legs: legs(), expiry: Expiry::After(Span::from_secs(60)) }
        }
        ("tip", Some(hold)) => Kind::CaptureWithTip { hold, legs: legs() },
        ("void", Some(hold)) => Kind::Void { hold },
        ("capture", Some(hold)) => Kind::Capture { hold, legs: legs(), keeps_rest: false },
        (_, refunds) => Kind::Transfer { legs: legs(), refunds, is_privileged: false },
    };
    let deadline = (command == "until").then(|| Timestamp::from_nanos(parse(first)));
    let owner = (command == "owned").then(|| parse(first));
    Transfer::of_kind(id, owner, kind, deadline, "".into())
}

async fn applied(client: &Client, operation: Transfer) -> String {
    match client.transfer(operation).await {
        Ok(Outcome { reason: Some(reason), .. }) => format!("declined {}", reason.name()),
        result => result_line(result),
    }
}

async fn details(client: &Client, identity: Identity) -> Result<Vec<String>, Error> {
    let (found, timestamp) = client.lookup_with_timestamp(identity).await?;
    let Found::Final(found) = found else { return Ok(vec![timestamp.to_string()]) };
    let line = |&Step { wallet, currency, action }: &Step| {
        format!("{wallet} {currency} {}", action.held_change())
    };
    let mut lines =
        Vec::from_iter(found.0.operation.iter().flat_map(|it| &it.plan.steps).map(line));
    lines.push(applied(client, found.0).await);
    Ok(lines)
}

async fn read_feed(client: &Client, words: &[&str]) -> Result<Vec<String>, Error> {
    let partition = feed::Partition::new(parse(words[0]), parse(words[1])).expect("it is valid");
    let start = match words.get(3) {
        Some(cursor) => client.feed_after(cursor.parse()?, partition)?,
        None => feed::Query::after_time(Timestamp::ZERO),
    };
    let query =
        feed::Query { partition, until: Some(Timestamp::from_nanos(parse(words[2]))), ..start };
    let line = |event: feed::Event| {
        let what = match &event.kind {
            feed::Kind::Decided { outcome, currency, .. } => {
                let kind = if outcome.verdict == Verdict::Confirmed { "commit" } else { "decline" };
                format!("{kind} {currency} {}", { event.position.identity.id })
            }
            feed::Kind::Opened { terms, wallets, .. } => {
                format!("open {} {}", terms.currency, wallets.len())
            }
            feed::Kind::Complete => "complete".into(),
        };
        format!("{} {} {what}", event.position.timestamp, client.feed_cursor(query, &event))
    };
    let (mut events, mut lines) = (client.feed(query), vec![]);
    while let Some(more) = events.next().await? {
        lines.extend(more.into_iter().map(line));
    }
    Ok(lines)
}

async fn run(client: &Client, words: &[&str]) -> Result<Vec<String>, Error> {
    let period = |after: &[&str]| match after {
        [cursor] => client.period_after(cursor.parse()?),
        _ => Ok(Period::all()),
    };
    let row = |cursor: meridian_client::Cursor| {
        let at = cursor.position();
        let Identity { owner, id } = at.identity;
        format!("{} {owner} {id} {cursor}", at.timestamp)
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
        [
            "hold" | "owned" | "capture" | "void" | "refund" | "until" | "freeze" | "limit" | "cap"
            | "window" | "replace" | "tip",
            id,
            first,
            ..,
        ] => {
            lines.push(applied(client, operation(words[0], parse(id), first, &words[3..])?).await);
        }
        ["bulk", count, command, id, first, ref rest @ ..] => {
            let (owner, number) = first.split_at(first.rfind(':').map_or(0, |at| at + 1));
            let copies = (0..parse(count)).map(|i: u128| async move {
                let first = format!("{owner}{}", parse::<u128>(number) + i);
                client.transfer(operation(command, parse::<u128>(id) + i, &first, rest)?).await
            });
            lines = stream::iter(copies).buffered(4_096).map(result_line).collect().await;
        }
        ["labelled", count, keys, entries, command, id, first, ref rest @ ..] => {
            let entries = entries.split(',').filter_map(|entry| entry.split_once('='));
            let memo = &Memo::new("", keys.split(','), entries)?;
            let copies = (0..parse(count)).map(|i: u128| async move {
                let bare = operation(command, parse::<u128>(id) + i, first, rest)?;
                client.transfer(Transfer { memo: memo.clone(), ..bare }).await
            });
            lines = stream::iter(copies).buffered(4_096).map(result_line).collect().await;
        }
        ["find", key] => {
            let line = |(Transfer { identity, memo, .. }, outcome): (Transfer, Outcome)| {
                let state = if outcome.reason.is_none() { "confirmed" } else { "declined" };
                let entries = memo.metadata().map(|(name, value)| format!("{name}={value}"));
                let (keys, entries) = (Vec::from_iter(memo.keys()), Vec::from_iter(entries));
                format!("{state} {} {} {}", { identity.id }, keys.join(","), entries.join(","))
            };
            let each = |found: Vec<_>| lines.extend(found.into_iter().map(line));
            let timestamp = client.find(key, ReadAt::Strong, each).await?;
            lines.push(timestamp.to_string());
        }
        ["named", class, ref names @ ..] => {
            let terms = Terms { currency: parse("EUR"), opening_balance: 100, overdraft_limit: 0 };
            let (wallets, _) = client.open_named(terms, names, class).await?;
            lines.extend(wallets.iter().map(WalletId::to_string));
        }
        [command @ ("resolve" | "names"), ref asked @ ..] => {
            let named = match command {
                "resolve" => client.resolve(asked).await?,
                _ => client.names_of(&Vec::from_iter(asked.iter().map(|it| parse(it)))).await?,
            };
            lines.extend(named.iter().map(|it| format!("{} {} {}", it.wallet, it.name, it.class)));
        }
        ["details", owner, id] => {
            lines = details(client, Identity { owner: parse(owner), id: parse(id) }).await?
        }
        ["wallets", ref wallets @ ..] => {
            let wallets = Vec::from_iter(wallets.iter().map(|wallet| parse(wallet)));
            for state in client.wallets(&wallets, ReadAt::Strong).await?.wallets {
                let WalletState { currency, posted, held, overdraft_limit, status, .. } = state;
                let is_frozen = status == WalletStatus::Frozen;
                lines.push(format!("{currency} {posted} {held} {overdraft_limit} {is_frozen}"));
            }
        }
        ["limits", wallet] => {
            let limits = client.wallets(&[parse(wallet)], ReadAt::Strong).await?.wallets[0].limits;
            let (amount, seconds) = limits
                .debit_limit
                .map_or((0, 0), |it| (it.amount, it.window.to_duration().as_secs()));
            lines.push(format!("{} {amount} {seconds}", limits.max_balance.unwrap_or(0)));
        }
        ["holds", wallet] => {
            let line = |OpenHold { hold: Identity { owner, id }, amount, expiry }| {
                format!("{owner} {id} {amount} {expiry}")
            };
            let each = |holds: Vec<OpenHold>| lines.extend(holds.into_iter().map(line));
            client.holds(parse(wallet), ReadAt::Strong, each).await?;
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
        ["settled", wallet] => {
            let it = client.settled_balances(&[parse(wallet)]).await?.balances[0];
            lines.push(format!("{} {} {}", it.balance, it.debits_in_doubt, it.credits_in_doubt));
        }
        ["balances", at, ref wallets @ ..] => {
            let at = match at {
                "0" => ReadAt::Strong,
                "leased" => ReadAt::Leased,
                nanos => ReadAt::Timestamp(Timestamp::from_nanos(parse(nanos))),
            };
            let wallets = Vec::from_iter(wallets.iter().map(|wallet| parse(wallet)));
            let snapshot = client.balances(&wallets, at).await?;
            let balances = String::from_iter(snapshot.balances.iter().map(|it| format!(" {it}")));
            lines.push(format!("{}{balances}", snapshot.timestamp));
        }
        ["statement", wallet, ref after @ ..] => {
            let each = |rows: Vec<(_, _, _)>| lines.extend(rows.iter().map(|it| row(it.2)));
            client.statement_with(parse(wallet), period(after)?, Lines::default(), each).await?;
        }
        ["references", wallet] => {
            let wanted = Lines { with_references: true, ..Lines::default() };
            let each = |rows: Vec<(_, _, _)>| lines.extend(rows.into_iter().map(|it| it.1));
            client.statement_with(parse(wallet), Period::all(), wanted, each).await?;
        }
        ["lines", wallet] => {
            let wanted = Lines { with_references: true, ..Lines::default() };
            let line = |(_, details, _): (_, Option<Box<LineDetails>>, _)| {
                let LineDetails { kind, counterparty, held_change, original, .. } = *details?;
                let (other, original) = (counterparty.unwrap_or(0), original.map_or(0, |it| it.id));
                Some(format!("{} {other} {held_change} {original}", kind.name()))
            };
            let each = |rows: Vec<_>| lines.extend(rows.into_iter().filter_map(line));
            client.statement_in_detail(parse(wallet), Period::all(), wanted, each).await?;
        }
        ["left", owner, id] => {
            let identity = Identity { owner: parse(owner), id: parse(id) };
            if let (_, Some(left)) = client.lookup_with_remainder(identity).await? {
                let state = left.hold_state.map_or("none", HoldState::name);
                lines.push(format!("{state} {}", left.captured.unwrap_or(0)));
                lines.extend(left.replaced_by.map(|id| id.to_string()));
                let line =
                    |LegRemainder { wallet, left, refunded }| format!("{wallet} {left} {refunded}");
                lines.extend(left.legs.into_iter().map(line));
            }
        }
        ["journal", ref after @ ..] => {
            let each = |rows: Vec<(_, _)>| lines.extend(rows.iter().map(|it| row(it.1)));
            client.journal_with_cursors(period(after)?, each).await?;
        }
        ["newest", wallet, count, ref before @ ..] => {
            let before = period(before)?.cursor;
            let wanted = Lines {
                newest_first: true,
                limit: Some(parse(count)),
                before,
                with_references: true,
            };
            let line = |(_, text, cursor)| format!("{} {text}", row(cursor));
            let each = |rows: Vec<_>| lines.extend(rows.into_iter().map(line));
            client.statement_with(parse(wallet), Period::all(), wanted, each).await?;
        }
        ["feed", ref words @ ..] => lines = read_feed(client, words).await?,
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
