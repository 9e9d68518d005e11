//! The ledger as it must be: the owners' decisions, replayed in order. Promise P5 is checked here.

use std::collections::BTreeMap;
use std::sync::Arc;

use meridian_engine::{Account, Decision};
use meridian_model::feed::Event;
use meridian_model::{GroupId, Identity, StatementLine, Verdict, WalletId};
use meridian_time::{Span, Timestamp};

use super::{Check, Judgement, Violation, require};
use crate::World;
use crate::disk::{Contents, position_of};

pub struct Wallet {
    pub account: Account,
    pub lines: Vec<StatementLine>,
}

impl Wallet {
    pub fn balance_at(&self, at: Timestamp) -> i64 {
        let past = &self.lines[..self.lines.partition_point(|line| line.position.timestamp <= at)];
        past.last().map_or(self.account.terms.opening_balance, |line| line.balance_after)
    }

    /// The most that it held at any place in the order from one timestamp to the other.
    pub fn most_between(&self, from: Timestamp, until: Timestamp) -> i64 {
        let lines = self.lines.iter().filter(|it| (from..=until).contains(&it.position.timestamp));
        lines.map(|it| it.balance_after).fold(self.balance_at(from - Span::NANOSECOND), i64::max)
    }
}

#[derive(Default)]
pub struct Ledger {
    pub wallets: BTreeMap<WalletId, Wallet>,
    /// Each group's wallets in the order of opening.
    pub groups: Vec<Vec<WalletId>>,
    pub decisions: BTreeMap<Identity, Arc<Decision>>,
    /// The decisions again, by position.
    pub in_order: Vec<Arc<Decision>>,
    /// Each group's feed.
    pub events: Vec<Vec<Event>>,
}

/// A group whose wanted replicas do not all hold the same book, if there is one.
pub fn disagreement(world: &World) -> Option<String> {
    (0..).zip(&world.topology.placement).find_map(|(group, placement)| {
        let books: Vec<_> = placement.wanted.iter().map(|&node| world.book(node, group)).collect();
        let same = books.windows(2).all(|pair| match pair {
            [Some(one), Some(other)] => *one.contents() == *other.contents(),
            _ => false,
        });
        (!same).then(|| format!("the books of group {group} differ"))
    })
}

impl Ledger {
    pub fn rebuild(world: &World) -> Result<Self, Violation> {
        if let Some(what) = disagreement(world) {
            return Err(Violation { check: Check::Durable, what });
        }
        let book = |group: GroupId| {
            let book = world.book(world.topology.placement[group as usize].wanted[0], group);
            book.expect("the replicas agree").contents().clone()
        };
        let books: Vec<Contents> = (0..world.shape.groups).map(book).collect();
        let mut ledger = Self::default();
        for book in &books {
            ledger.groups.push(book.accounts.iter().map(|account| account.wallet).collect());
            let wallet =
                |&account: &Account| (account.wallet, Wallet { account, lines: Vec::new() });
            ledger.wallets.extend(book.accounts.iter().map(wallet));
            ledger.decisions.extend(book.decisions.clone());
        }
        let mut in_order: Vec<_> = ledger.decisions.values().cloned().collect();
        in_order.sort_by_key(|decision| position_of(decision));
        in_order.iter().try_for_each(|decision| ledger.replay(decision))?;
        ledger.in_order = in_order;
        books.iter().try_for_each(|book| ledger.check_postings(book))?;
        ledger.events = books.iter().map(super::feed::events_of).collect::<Result<_, _>>()?;
        Ok(ledger)
    }

    fn replay(&mut self, decision: &Decision) -> Judgement {
        let (position, verdict) = (position_of(decision), decision.outcome.verdict);
        let mut currency = decision.transfer.currency;
        let mut justified = verdict == Verdict::Confirmed;
        for leg in decision.transfer.legs.iter() {
            let Some(wallet) = self.wallets.get_mut(&leg.wallet) else {
                let what = format!("a leg has no wallet: {decision:?}");
                return Err(Violation { check: Check::Once, what });
            };
            let Account { terms, opened_at, .. } = wallet.account;
            let after = i128::from(wallet.balance_at(Timestamp::MAX)) + i128::from(leg.change);
            let overdrawn = after < -i128::from(terms.overdraft_limit);
            require!(
                opened_at <= position.timestamp,
                Once,
                "{leg:?} is not open yet: {decision:?}"
            );
            let expected = *currency.get_or_insert(terms.currency);
            require!(expected == terms.currency, Once, "currencies are mixed in {decision:?}");
            if verdict != Verdict::Confirmed {
                justified |= overdrawn && verdict == Verdict::Declined { wallet: leg.wallet };
                continue;
            }
            let fits = !overdrawn && i64::try_from(after).is_ok();
            require!(fits, Once, "wallet {} is left with {after} by {decision:?}", leg.wallet);
            let balance_after = after as i64;
            wallet.lines.push(StatementLine { position, change: leg.change, balance_after });
        }
        require!(justified, Once, "the funds were there for {decision:?}");
        Ok(())
    }

    /// Every confirmed leg is posted, and nothing else is.
    fn check_postings(&self, book: &Contents) -> Judgement {
        for (account, posted) in book.accounts.iter().zip(&book.postings) {
            let lines = &self.wallets[&account.wallet].lines;
            let due: BTreeMap<_, _> = lines.iter().map(|it| (it.position, it.change)).collect();
            let differs = |position: &&_| due.get(*position) != posted.get(*position);
            if let Some(position) = due.keys().chain(posted.keys()).find(differs) {
                let (wallet, due, posted) =
                    (account.wallet, due.get(position), posted.get(position));
                let what = format!("wallet {wallet} has {posted:?}, not {due:?}, at {position:?}");
                return Err(Violation { check: Check::Once, what });
            }
        }
        Ok(())
    }
}
