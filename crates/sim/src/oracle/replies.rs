//! Each reply against true time and against the rebuilt ledger.

use std::collections::{BTreeMap, HashMap, HashSet};

use meridian_engine::LOGGED_AHEAD_MAX;
use meridian_model::feed::{self, GroupEvents};
use meridian_model::{
    AskedLeg, Commit, CommitWait, Currency, Failure, Fingerprint, Found, GroupId, Identity,
    Invalid, Kind, Leg, Page, Position, ReadAt, Reply, Request, Rows, Scan, StatementLine, Terms,
    Total, Transfer, Verdict, WalletBalance, WalletId, WalletPosting, WalletStatus,
};
use meridian_time::{ERROR_BOUND_MAX, Interval, Span, Timestamp};

use super::ledger::{Ledger, Wallet};
use super::{Check, Judgement, Violation, require};
use crate::disk::position_of;
use crate::{Call, World};

/// Names the call that `check` objects to.
pub(super) fn each_reply(
    world: &World,
    check: impl Fn(&Call, Timestamp, &Reply) -> Judgement,
) -> Judgement {
    world.calls().iter().enumerate().try_for_each(|(id, call)| {
        let Some((end, reply)) = &call.end else { return Ok(()) };
        check(call, *end, reply).map_err(|Violation { check, what }| Violation {
            check,
            what: format!("{what}; call {id} is {call:?}"),
        })
    })
}

/// When each transfer was first sent.
pub struct FirstSent<'a>(HashMap<(Identity, &'a [Leg]), Timestamp>);

impl<'a> FirstSent<'a> {
    pub fn of(world: &'a World) -> Self {
        let mut first_sent = HashMap::new();
        for call in world.calls() {
            if let Request::Transfer(transfer) = &call.request {
                first_sent.entry((transfer.identity, &transfer.legs[..])).or_insert(call.start);
            }
        }
        Self(first_sent)
    }

    pub fn get(&self, call: &Call) -> Timestamp {
        match &call.request {
            Request::Transfer(transfer) => self.0[&(transfer.identity, &transfer.legs[..])],
            _ => call.start,
        }
    }
}

/// P2 itself, which does not depend on what true time is: no fresh timestamp is below one whose reply came before its request.
fn check_order(world: &World, first_sent: &FirstSent) -> Judgement {
    let fresh = world.calls().iter().filter_map(|call| {
        let (start, &(end, ref reply)) = (first_sent.get(call), call.end.as_ref()?);
        let timestamp = match (&call.request, reply) {
            (Request::Now, Reply::Now(now)) => now.earliest,
            (_, Reply::Transfer(outcome)) => outcome.timestamp,
            (
                Request::Balances { at: ReadAt::Strong | ReadAt::Leased, .. },
                Reply::Balances { timestamp, .. },
            )
            | (_, Reply::Settled { timestamp, .. }) => *timestamp,
            _ => return None,
        };
        let is_owed = world.one_clock_at_most_was_wrong(start, end);
        is_owed.then_some((start, end, timestamp, call))
    });
    let mut fresh: Vec<_> = fresh.collect();
    fresh.sort_by_key(|it| it.1);
    if !world.has_smeared_sources() {
        return check_none_below(&fresh, &fresh);
    }
    // The known issue of sources that part unseen: a leased read or `Now` then binds only its own region.
    let is_local = |it: &Fresh| {
        matches!(
            it.3.request,
            Request::Now | Request::Settled { .. } | Request::Balances { at: ReadAt::Leased, .. }
        )
    };
    check_none_below(&Vec::from_iter(fresh.iter().copied().filter(|it| !is_local(it))), &fresh)?;
    // A call to the real client names no node.
    let region_of = |it: &Call| Some(world.topology.nodes.get(usize::from(it.to.node))?.region);
    let identity = |it: &Call| match &it.request {
        Request::Transfer(transfer) => Some(transfer.identity),
        _ => None,
    };
    (0..world.shape.regions).try_for_each(|region| {
        // Any try of a transfer may have stamped it.
        let elsewhere =
            world.calls().iter().filter(|it| region_of(it).is_some_and(|it| it != region));
        let sent_elsewhere = HashSet::<Identity>::from_iter(elsewhere.filter_map(identity));
        let is_there = |it: &Fresh| {
            region_of(it.3) == Some(region)
                && identity(it.3).is_none_or(|it| !sent_elsewhere.contains(&it))
        };
        let there = Vec::from_iter(fresh.iter().copied().filter(is_there));
        check_none_below(&there, &there)
    })
}

/// When it was first sent, when it ended, and its timestamp.
type Fresh<'a> = (Timestamp, Timestamp, Timestamp, &'a Call);

/// `earlier` is in the order of the ends.
fn check_none_below(earlier: &[Fresh], later: &[Fresh]) -> Judgement {
    // For each reply, the highest timestamp of all replies up to it.
    let mut highest = Vec::from_iter(earlier.iter().map(|it| (it.2, it.3)));
    for place in 1..highest.len() {
        if highest[place - 1].0 > highest[place].0 {
            highest[place] = highest[place - 1];
        }
    }
    for &(start, _, timestamp, call) in later {
        if let Some(&(said, earlier)) = highest[..earlier.partition_point(|it| it.1 < start)].last()
            && said > timestamp
        {
            let what = format!("{call:?} is {} below the earlier {earlier:?}", said - timestamp);
            return Err(Violation { check: Check::Ordered, what });
        }
    }
    Ok(())
}

/// Rules 1 and 2: a fresh timestamp is no earlier than the first request for it, and no reply
/// leaves before the timestamp that it names. Only two wrong machines meanwhile excuse either.
pub fn check_timing(world: &World) -> Judgement {
    let first_sent = FirstSent::of(world);
    check_order(world, &first_sent)?;
    super::strong::check(world, None)?;
    let wait = match world.shape.commit_wait {
        CommitWait::TwoClocks => Span::ZERO,
        CommitWait::EveryNode => ERROR_BOUND_MAX * 2,
    };
    each_reply(world, |call, end, reply| {
        let any = Timestamp::ZERO;
        let Interval { earliest: start, latest: true_end } =
            world.true_time.between(call.start, end);
        let (least, timestamp, wait) = match (&call.request, reply) {
            (Request::Now, Reply::Now(now)) => {
                require!(now.earliest <= now.latest, Ordered, "the interval is empty");
                // Its lower end is a witness's, as old as its message. The upper is the node's own.
                let honest = start <= now.latest && now.latest <= true_end + ERROR_BOUND_MAX * 2;
                require!(honest || call.by_wrong_clock, Honest, "its upper end is wrong");
                (start, now.earliest, Span::ZERO)
            }
            (Request::Transfer(_), Reply::Transfer(outcome)) => (
                world.true_time.between(first_sent.get(call), end).earliest,
                outcome.timestamp,
                wait,
            ),
            (Request::Balances { at, .. }, &Reply::Balances { timestamp, .. }) => match *at {
                ReadAt::Strong | ReadAt::Leased => (start, timestamp, wait),
                // How old is too old is judged by one clock: being stale breaks no promise.
                ReadAt::Stale(age) if !call.by_wrong_clock => (start - age, timestamp, wait),
                _ => (any, timestamp, wait),
            },
            (
                _,
                Reply::Lookup(Found::Final(found)) | Reply::Find { found: Found::Final(found), .. },
            ) => (any, found.1.timestamp, wait),
            // It must reach any deadline that has passed. It shows nothing, so it need not have passed itself.
            (_, &Reply::Find { timestamp, found: Found::Nothing }) => {
                (start, timestamp.min(true_end), Span::ZERO)
            }
            (_, &Reply::Settled { timestamp, .. }) => (start, timestamp, wait),
            (_, Reply::Opened { timestamp, .. }) => (any, *timestamp, wait),
            (_, Reply::Page(page)) if let Some(newest) = page.newest() => (any, newest, wait),
            (Request::Scan { at, .. }, Reply::Page(_))
            | (Request::Wallets { at, .. }, Reply::Wallets(_)) => (any, *at, wait),
            _ => return Ok(()),
        };
        let is_owed = |since| world.one_clock_at_most_was_wrong(since, end);
        let (low, early) = (least - timestamp, timestamp + wait - true_end);
        let holds = low <= Span::ZERO || !is_owed(first_sent.get(call));
        require!(holds, Ordered, "the timestamp is {low} too low");
        let holds = early <= Span::ZERO || !is_owed(call.start);
        require!(holds, Ordered, "the reply left {early} too early");
        Ok(())
    })
}

pub fn check(world: &World, ledger: &Ledger) -> Judgement {
    check_timing(world)?;
    super::strong::check(world, Some(ledger))?;
    super::labels::check_names(world, ledger)?;
    let mut judge = Judge { world, ledger, known: BTreeMap::new(), opened: BTreeMap::new() };
    for call in world.calls() {
        let end = call.end.as_ref().map_or(Timestamp::MAX, |(end, _)| *end);
        match (&call.request, call.reply()) {
            (Request::Transfer(transfer), Some(Reply::Transfer(_) | Reply::Conflict)) => {
                lower(&mut judge.known, transfer.identity, end);
            }
            (Request::Lookup(identity), Some(Reply::Lookup(Found::Final(_))))
            | (Request::Find(identity), Some(Reply::Find { found: Found::Final(_), .. })) => {
                lower(&mut judge.known, *identity, end);
            }
            (Request::Open { wallets, .. }, Some(Reply::Opened { .. }))
                if world.one_clock_at_most_was_wrong(call.start, end) =>
            {
                wallets.iter().for_each(|&wallet| lower(&mut judge.opened, wallet, end));
            }
            (Request::Scan { .. }, Some(Reply::Page(page))) => {
                let told: Vec<_> = match &page.rows {
                    Rows::Journal(rows) => rows.iter().map(|it| it.transfer.identity).collect(),
                    Rows::Statement(rows) => rows.iter().map(|it| it.position.identity).collect(),
                    Rows::Postings(rows) => rows.iter().map(|it| it.position.identity).collect(),
                    Rows::Feed(rows) => (rows.events.iter())
                        .filter(|it| matches!(it.kind, feed::Kind::Decided { .. }))
                        .map(|it| it.position.identity)
                        .collect(),
                    Rows::Balances(_)
                    | Rows::Totals(_)
                    | Rows::Holds(_)
                    | Rows::Draws(_)
                    | Rows::Remainder(_)
                    | Rows::Names(_)
                    | Rows::Lost(_) => {
                        continue;
                    }
                };
                told.into_iter().for_each(|identity| lower(&mut judge.known, identity, end));
            }
            _ => {}
        }
    }
    check_refusals(ledger, "nodes", world.calls().iter().filter(|it| !it.is_to_client()))?;
    check_refusals(ledger, "callers", world.calls().iter().filter(|it| !it.is_a_try()))?;
    each_reply(world, |call, end, reply| judge.reply(call, end, reply))
}

/// A transfer that only ever was refused, or called invalid, has no outcome.
fn check_refusals<'a>(
    ledger: &Ledger,
    among: &str,
    calls: impl Iterator<Item = &'a Call>,
) -> Judgement {
    let mut possible: BTreeMap<Identity, Vec<&Transfer>> = BTreeMap::new();
    for call in calls {
        match (&call.request, call.reply()) {
            (_, Some(Reply::Failed(Failure::Invalid(_) | Failure::Refused(_)))) => {}
            (Request::Transfer(it), _) => possible.entry(it.identity).or_default().push(it),
            _ => {}
        }
    }
    for (identity, decision) in &ledger.decisions {
        let sent = possible
            .get(identity)
            .is_some_and(|sent| sent.iter().any(|it| it.is_same_request(&decision.transfer)));
        require!(
            sent,
            Once,
            "among {among} every request was said to have had no effect, yet {decision:?}"
        );
    }
    Ok(())
}

fn lower<K: Ord>(times: &mut BTreeMap<K, Timestamp>, key: K, time: Timestamp) {
    times.entry(key).and_modify(|known| *known = time.min(*known)).or_insert(time);
}

struct Judge<'a> {
    world: &'a World,
    ledger: &'a Ledger,
    /// When a client first heard that an identity had an outcome, or that a wallet was open.
    known: BTreeMap<Identity, Timestamp>,
    opened: BTreeMap<WalletId, Timestamp>,
}

impl Judge<'_> {
    fn reply(&self, call: &Call, end: Timestamp, reply: &Reply) -> Judgement {
        let two_were_wrong = !self.world.one_clock_at_most_was_wrong(call.start, end);
        match (&call.request, reply) {
            (_, Reply::Failed(Failure::Invalid(invalid))) => {
                require!(
                    self.is_earned(call, *invalid, two_were_wrong),
                    Once,
                    "the error is baseless"
                );
            }
            (_, Reply::Failed(_)) | (Request::Now | Request::LocalNow, Reply::Now(_)) => {}
            (Request::Open { terms, wallets }, &Reply::Opened { timestamp, .. }) => {
                self.opened(*terms, wallets, timestamp)?;
                let named = wallets.iter().find_map(|it| self.ledger.names.get(it));
                require!(named.is_none(), Once, "the ledger has {named:?}");
            }
            (Request::OpenNamed { terms, wallets }, &Reply::Opened { timestamp, .. }) => {
                for asked in wallets {
                    self.opened(*terms, &[asked.wallet], timestamp)?;
                    let named = self.ledger.names.get(&asked.wallet);
                    require!(named == Some(asked), Once, "the ledger has {named:?}");
                }
            }
            (Request::Transfer(transfer), Reply::Transfer(_) | Reply::Conflict) => {
                let Some(decision) = self.ledger.decisions.get(&transfer.identity) else {
                    let what = "the ledger has no such outcome".to_owned();
                    return Err(Violation { check: Check::Durable, what });
                };
                let same = decision.transfer.is_same_request(transfer);
                let due = if same { Reply::Transfer(decision.outcome) } else { Reply::Conflict };
                require!(*reply == due, Once, "the ledger has {decision:?}");
                let has_passed = decision.outcome.timestamp <= self.during(call).latest;
                require!(has_passed || two_were_wrong, Ordered, "too early for {decision:?}");
            }
            (Request::Lookup(identity), Reply::Lookup(Found::Final(found)))
            | (Request::Find(identity), Reply::Find { found: Found::Final(found), .. }) => {
                let decision = self.ledger.decisions.get(identity);
                let same =
                    decision.is_some_and(|it| (&it.transfer, it.outcome) == (&found.0, found.1));
                require!(same, Durable, "the ledger has {decision:?}");
            }
            (Request::Line(identity, wallet), Reply::Line(told)) => {
                let decision = self.ledger.decisions.get(identity);
                let known = self.known.get(identity).is_some_and(|&known| known < call.start);
                let same = told.as_ref().zip(decision).is_some_and(|(told, it)| {
                    super::details::is_line_of(self.ledger, it, *wallet, told)
                });
                require!(same || told.is_none() && !known, Durable, "the ledger has {decision:?}");
            }
            (&Request::Scan { at, scan: Scan::Remainder { of }, .. }, Reply::Page(page)) => {
                let Rows::Remainder(told) = &page.rows else {
                    unreachable!("its front has checked that")
                };
                let until = told.as_ref().map_or(at, |it| it.newest);
                let due = self.ledger.serial.remainders(of, (at, until), self.ledger);
                let is_due = told.as_ref().map_or(due.is_empty(), |it| due.contains(&it.remainder));
                require!(is_due, Whole, "the ledger had {due:?}");
            }
            (Request::Lookup(identity), Reply::Lookup(_))
            | (Request::Find(identity), Reply::Find { .. }) => {
                let known = self.known.get(identity).is_some_and(|&known| known < call.start);
                require!(!known, Durable, "a client had already been told the outcome");
                if let Reply::Find { timestamp, found: Found::Nothing } = *reply
                    && let Some(decision) = self.ledger.decisions.get(identity)
                    && decision.outcome.verdict == Verdict::Confirmed
                {
                    require!(
                        decision.outcome.timestamp > timestamp,
                        Whole,
                        "the ledger has {decision:?}"
                    );
                }
            }
            (Request::Wallets { wallets, at }, Reply::Wallets(states)) => {
                let due: Vec<_> = wallets.iter().map(|&it| self.ledger.state_at(it, *at)).collect();
                let same = states.iter().copied().map(Some).eq(due.iter().copied());
                require!(same, Whole, "the ledger had {due:?}");
            }
            (Request::Balances { wallets, at }, Reply::Balances { timestamp, balances }) => {
                if let ReadAt::Timestamp(asked) = at {
                    require!(asked == timestamp, Whole, "it was read at another timestamp");
                }
                if call.request.asks_every_group() {
                    let was_told = |it| self.known.get(&it).is_some_and(|&told| told < call.start);
                    self.ledger.check_search(*timestamp, was_told)?;
                }
                let balance =
                    |wallet| Some(self.open_at(wallet, *timestamp)?.balance_at(*timestamp));
                let due: Vec<_> = wallets.iter().copied().map(balance).collect();
                let same = balances.iter().copied().map(Some).eq(due.iter().copied());
                require!(same, Whole, "the ledger had {due:?}");
            }
            (Request::Settled { wallets }, &Reply::Settled { timestamp, ref balances }) => {
                require!(wallets.len() == balances.len(), Whole, "wallets are missing");
                for (&wallet, it) in wallets.iter().zip(balances) {
                    let due = self.open_at(wallet, timestamp).map(|it| it.balance_at(timestamp));
                    let least = it.balance.saturating_sub_unsigned(it.debits_in_doubt);
                    let most = it.balance.saturating_add_unsigned(it.credits_in_doubt);
                    require!(
                        (Some(least)..=Some(most)).contains(&due),
                        Whole,
                        "wallet {wallet} had {due:?}"
                    );
                }
            }
            (&Request::Scan { group, at, scan, limit }, Reply::Page(page)) => {
                self.page(group, at, scan, limit, page)?;
            }
            _ => require!(false, OneReply, "the reply is of the wrong kind"),
        }
        Ok(())
    }

    /// The true times of its start and its end.
    fn during(&self, call: &Call) -> Interval {
        self.world
            .true_time
            .between(call.start, call.end.as_ref().map_or(Timestamp::MAX, |it| it.0))
    }

    fn open_at(&self, wallet: WalletId, at: Timestamp) -> Option<&Wallet> {
        self.ledger.wallets.get(&wallet).filter(|it| it.account.opened_at <= at)
    }

    fn opened(&self, terms: Terms, wallets: &[WalletId], timestamp: Timestamp) -> Judgement {
        for &wallet in wallets {
            let account = self.open_at(wallet, timestamp).map(|it| it.account);
            require!(account.is_some_and(|it| it.terms == terms), Durable, "found {account:?}");
        }
        Ok(())
    }

    fn is_earned(&self, call: &Call, invalid: Invalid, two_were_wrong: bool) -> bool {
        let terms = |wallet| self.ledger.wallets.get(&wallet).map(|it| it.account.terms);
        match (invalid, &call.request) {
            (Invalid::UnknownWallet { wallet }, request) => match *request {
                Request::Balances { at: ReadAt::Timestamp(at), .. }
                | Request::Scan { at, .. }
                | Request::Wallets { at, .. } => self.open_at(wallet, at).is_none(),
                _ if two_were_wrong => true,
                Request::Balances { at: ReadAt::Stale(_), .. } => {
                    call.by_wrong_clock
                        || self.open_at(wallet, self.during(call).earliest).is_none()
                }
                _ => self.opened.get(&wallet).is_none_or(|&opened| opened >= call.start),
            },
            (Invalid::OtherTerms { wallet }, Request::Open { terms: asked, .. }) => {
                terms(wallet).is_some_and(|terms| terms != *asked)
                    || self.ledger.names.contains_key(&wallet)
            }
            (
                Invalid::OtherTerms { wallet } | Invalid::NameTaken { wallet },
                Request::OpenNamed { terms: asked_terms, wallets },
            ) => {
                let asked = wallets.iter().find(|it| it.wallet == wallet);
                let has = self.ledger.names.get(&wallet);
                let is_taken = has.map(|it| &it.name) != asked.map(|it| &it.name);
                terms(wallet).is_some_and(|terms| (terms, has) != (*asked_terms, asked))
                    && is_taken == matches!(invalid, Invalid::NameTaken { .. })
            }
            (Invalid::WrongCurrency { wallet, holds, expected }, Request::Transfer(_)) => {
                holds != expected && terms(wallet).is_some_and(|terms| terms.currency == holds)
            }
            (_, Request::Transfer(transfer))
                if let Some(kind) = transfer.kind()
                    && self.is_earned_by_operation(call, invalid, kind, two_were_wrong) =>
            {
                true
            }
            // It names no timestamp. The leader's own may be a little ahead of the reply.
            (Invalid::Overflow { wallet }, Request::Transfer(transfer)) => {
                let (from, until) = match self.during(call) {
                    it if !two_were_wrong => (it.earliest, it.latest + LOGGED_AHEAD_MAX),
                    _ => (Timestamp::ZERO, Timestamp::MAX),
                };
                let most = self.ledger.wallets.get(&wallet).map(|it| it.most_between(from, until));
                let leg = transfer.legs.iter().find(|leg| leg.wallet == wallet && leg.change > 0);
                most.zip(leg).is_some_and(|(most, leg)| most.checked_add(leg.change).is_none())
            }
            (Invalid::FutureTimestamp { timestamp }, _) => {
                timestamp > self.during(call).earliest || call.by_wrong_clock || two_were_wrong
            }
            _ => false,
        }
    }

    fn is_earned_by_operation(
        &self,
        call: &Call,
        invalid: Invalid,
        kind: &Kind,
        two_were_wrong: bool,
    ) -> bool {
        let confirmed = kind.original().and_then(|it| self.ledger.decisions.get(&it));
        let confirmed = confirmed.filter(|it| it.outcome.verdict == Verdict::Confirmed);
        let original = confirmed.map(|it| &it.transfer);
        let held = original.and_then(|it| it.kind()).filter(|it| it.expiry().is_some());
        let was_told = |it: &Transfer| {
            !two_were_wrong && self.known.get(&it.identity).is_some_and(|&told| told < call.start)
        };
        let change = |kind: &Kind, wallet| {
            kind.legs().iter().find(|leg| leg.wallet == wallet).map_or(0, |leg| leg.change)
        };
        match invalid {
            Invalid::UnknownHold => held.is_none() || !original.is_some_and(was_told),
            Invalid::UnknownTransfer => {
                let is_refundable = |it: &Transfer| it.legs.iter().any(|leg| leg.change != 0);
                !original.is_some_and(|it| is_refundable(it) && was_told(it))
            }
            Invalid::LegNotAllowed { wallet } => match (held, original) {
                (Some(hold), Some(it))
                    if hold.is_hold_for_zero() && matches!(kind, Kind::CaptureWithTip { .. }) =>
                {
                    (wallet == it.identity.owner) != (change(kind, wallet) < 0)
                }
                (Some(hold), _) => (change(hold, wallet) < 0) != (change(kind, wallet) < 0),
                (None, Some(original)) => !original.legs.iter().any(|leg| {
                    leg.wallet == wallet && leg.change.signum() == -change(kind, wallet).signum()
                }),
                (None, None) => false,
            },
            Invalid::OwnerNotALeg { owner } => held.is_some_and(|hold| {
                hold.legs().iter().chain(kind.legs()).all(|it| it.wallet != owner)
            }),
            Invalid::LegsNeeded => {
                let credits = |hold: &Kind| hold.legs().iter().filter(|leg| leg.change > 0).count();
                kind.legs().is_empty() && held.is_some_and(|hold| credits(hold) > 1)
            }
            Invalid::UnbalancedCurrency { currency, sum }
                if kind.legs().iter().all(|it| it.currency.is_some()) =>
            {
                let named = kind.legs().iter().filter(|it| it.currency == Some(currency));
                sum != 0 && sum == named.map(|it| i128::from(it.change)).sum::<i128>()
            }
            Invalid::UnbalancedCurrency { .. } => {
                let holds =
                    |wallet| self.ledger.wallets.get(&wallet).map(|it| it.account.terms.currency);
                let unlike = |it: &[AskedLeg]| {
                    it[0].currency != it[1].currency || holds(it[0].wallet) != holds(it[1].wallet)
                };
                kind.legs().windows(2).any(unlike)
                    && kind.legs().iter().any(|it| it.currency.is_none())
            }
            // A balance, what is held or a debt comes near the end of 64 bits only by amounts of that size.
            Invalid::Overflow { wallet } => {
                let is_huge = |amount: i64| amount.unsigned_abs() > 1 << 62;
                let was_huge = |it: &Wallet| {
                    is_huge(it.account.terms.opening_balance)
                        || it.lines.iter().any(|it| is_huge(it.balance_after))
                };
                let mut all = self.ledger.in_order.iter().filter_map(|it| it.transfer.kind());
                is_huge(change(kind, wallet))
                    || self.ledger.wallets.get(&wallet).is_some_and(was_huge)
                    || all.any(|kind| is_huge(change(kind, wallet)))
            }
            _ => false,
        }
    }

    /// The page and whatever its `next` asks for must together be the whole answer.
    fn page(
        &self,
        group: GroupId,
        at: Timestamp,
        scan: Scan,
        limit: u32,
        page: &Page,
    ) -> Judgement {
        fn joins<T: PartialEq + Clone>(page: &[T], rest: &[T], whole: &[T], limit: u32) -> bool {
            page.len() <= limit as usize && [page, rest].concat() == whole
        }
        let whole = self.rows(group, at, scan);
        let rest = match page.next {
            Some(next) => self.rows(group, at, next),
            None => self.rows(group, Timestamp::ZERO, scan),
        };
        let complete = match (&page.rows, &rest, &whole) {
            (Rows::Balances(a), Rows::Balances(b), Rows::Balances(all)) => joins(a, b, all, limit),
            (Rows::Journal(a), Rows::Journal(b), Rows::Journal(all)) => joins(a, b, all, limit),
            (Rows::Holds(a), Rows::Holds(b), Rows::Holds(all)) => joins(a, b, all, limit),
            (Rows::Names(a), Rows::Names(b), Rows::Names(all)) => joins(a, b, all, limit),
            (Rows::Statement(a), Rows::Statement(b), Rows::Statement(all)) => {
                joins(a, b, all, limit)
            }
            (Rows::Postings(a), Rows::Postings(b), Rows::Postings(all)) => joins(a, b, all, limit),
            (Rows::Feed(a), Rows::Feed(b), Rows::Feed(all)) => {
                joins(&a.events, &b.events, &all.events, limit)
            }
            (Rows::Totals(a), Rows::Totals(b), Rows::Totals(all)) => {
                by_currency(a.iter().chain(b).copied()) == *all
            }
            _ => false,
        };
        require!(complete && page.next != Some(scan), Whole, "the ledger had {whole:?}");
        Ok(())
    }

    fn fingerprint(&self, id: WalletId, terms: Terms, at: Timestamp) -> Fingerprint {
        let state = self.ledger.state_at(id, at).expect("it is open");
        let mut sum = Fingerprint::of_wallets(terms, [(id, state.posted)]);
        sum += Fingerprint::of_held(id, state.held);
        sum += Fingerprint::of_limits(id, state.limits);
        if (state.overdraft_limit, state.status) != (terms.overdraft_limit, WalletStatus::Open) {
            sum += Fingerprint::of_amended(id, state.overdraft_limit, state.status as u8);
        }
        sum
    }

    fn rows(&self, group: GroupId, at: Timestamp, scan: Scan) -> Rows {
        let wallets = |from: u32| {
            let opened = self.ledger.groups[group as usize].iter().skip(from as usize);
            opened.filter_map(|&id| self.open_at(id, at)).map(|it| (it.account, it.balance_at(at)))
        };
        match scan {
            Scan::Balances { from } => {
                Rows::Balances(Vec::from_iter(wallets(from).map(|(it, balance)| WalletBalance {
                    wallet: it.wallet,
                    currency: it.terms.currency,
                    opening_balance: it.terms.opening_balance,
                    balance,
                })))
            }
            Scan::Totals { from } => {
                Rows::Totals(by_currency(wallets(from).map(|(it, balance)| Total {
                    currency: it.terms.currency,
                    wallets: 1,
                    balance: balance.into(),
                    opening_balance: it.terms.opening_balance.into(),
                    fingerprint: self.fingerprint(it.wallet, it.terms, at),
                })))
            }
            Scan::Journal { after } => {
                let sharding = self.world.topology.sharding;
                let commits = (self.ledger.in_order.iter())
                    .filter(|it| sharding.group_of(it.transfer.identity.owner) == group)
                    .filter(|it| it.outcome.verdict == Verdict::Confirmed)
                    .filter(|it| position_of(it) > after && it.outcome.timestamp <= at)
                    .map(|it| Commit {
                        timestamp: it.outcome.timestamp,
                        transfer: it.transfer.clone(),
                    });
                Rows::Journal(commits.collect())
            }
            Scan::Holds { wallet, after } => {
                let mut holds = self.ledger.serial.holds_at(wallet, at);
                holds.retain(|it| (it.expiry, it.hold) > (after.timestamp, after.identity));
                Rows::Holds(holds)
            }
            Scan::Statement { wallet, after } => {
                let lines = self.ledger.wallets.get(&wallet).into_iter().flat_map(|it| &it.lines);
                let lines = lines.filter(|it| it.position > after && it.position.timestamp <= at);
                Rows::Statement(lines.copied().collect())
            }
            Scan::StatementBetween { wallet, before, .. } => {
                let lines = self.ledger.wallets.get(&wallet).into_iter().flat_map(|it| &it.lines);
                let lines = lines.filter(|it| it.position < before && it.position.timestamp <= at);
                Rows::Statement(
                    lines.filter(|it| it.position > scan.floor()).rev().copied().collect(),
                )
            }
            Scan::Postings { since, from, after } => {
                let mut rows = vec![];
                for (slot, &wallet) in
                    (0..).zip(&self.ledger.groups[group as usize]).skip(from as usize)
                {
                    let after = if slot == from { after } else { Position::end_of(since) };
                    if let Rows::Statement(lines) =
                        self.rows(group, at, Scan::Statement { wallet, after })
                    {
                        let row = |it: &StatementLine| WalletPosting {
                            wallet,
                            position: it.position,
                            change: it.change,
                        };
                        rows.extend(lines.iter().map(row));
                    }
                }
                Rows::Postings(rows)
            }
            Scan::Keyed { key, after } => self.ledger.keyed(group, key, after, at),
            Scan::Name { wallet } => self.ledger.named_at([wallet].iter(), at),
            Scan::Names { from } => {
                let wallets = self.ledger.groups[group as usize].iter().skip(from as usize);
                self.ledger.named_at(wallets, at)
            }
            Scan::Draws { .. } | Scan::Lost { .. } => unreachable!("only a backup asks for these"),
            Scan::Remainder { .. } => unreachable!("it has no one timestamp"),
            Scan::Feed { after } => {
                let events = (self.ledger.events[group as usize].iter())
                    .filter(|it| it.position > after && it.position.timestamp <= at);
                Rows::Feed(GroupEvents { events: events.cloned().collect(), ..Default::default() })
            }
        }
    }
}

fn by_currency(parts: impl Iterator<Item = Total>) -> Vec<Total> {
    let mut totals = BTreeMap::<Currency, Total>::new();
    for part in parts {
        let add = |total: &mut Total| {
            total.wallets += part.wallets;
            total.balance += part.balance;
            total.opening_balance += part.opening_balance;
            total.fingerprint += part.fingerprint;
        };
        totals.entry(part.currency).and_modify(add).or_insert(part);
    }
    totals.into_values().collect()
}
