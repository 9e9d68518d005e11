//! The ledger as it must be: the owners' decisions, replayed in order. Promise P5 is checked here.

use std::collections::BTreeMap;
use std::sync::Arc;

use meridian_engine::{Account, Decision};
use meridian_history::serial::{SerialLedger, Wallets};
use meridian_history::{Kind, Operation};
use meridian_model::feed::Event;
use meridian_model::{
    Currency, GroupId, Identity, Leg, StatementLine, Terms, Transfer, Verdict, WalletId,
    WalletState,
};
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
    pub names: BTreeMap<WalletId, meridian_model::NamedWallet>,
    /// Each group's feed.
    pub events: Vec<Vec<Event>>,
    /// Holds, refunds and terms.
    pub serial: SerialLedger,
}

impl Wallets for Ledger {
    fn opened_with(&self, wallet: WalletId) -> Terms {
        self.wallets[&wallet].account.terms
    }

    fn posted(&self, wallet: WalletId) -> i128 {
        self.wallets[&wallet].balance_at(Timestamp::MAX).into()
    }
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
            book.accounts.iter().for_each(|account| ledger.serial.watch_debits(account.wallet));
            ledger.names.extend(super::labels::names_of(book)?);
            ledger.decisions.extend(book.decisions.clone());
        }
        let mut in_order: Vec<_> = ledger.decisions.values().cloned().collect();
        in_order.sort_by_key(|decision| position_of(decision));
        in_order.iter().try_for_each(|decision| ledger.replay(decision))?;
        ledger.in_order = in_order;
        books.iter().try_for_each(|book| ledger.check_postings(book))?;
        let events_of = super::feed::events_of;
        ledger.events = books.iter().map(events_of).collect::<Result<_, _>>()?;
        Ok(ledger)
    }

    pub fn state_at(&self, id: WalletId, at: Timestamp) -> Option<WalletState> {
        let wallet = self.wallets.get(&id).filter(|it| it.account.opened_at <= at)?;
        Some(self.serial.state_at(id, wallet.account.terms, wallet.balance_at(at), at))
    }

    fn replay(&mut self, decision: &Decision) -> Judgement {
        let (position, mut asked) = (position_of(decision), Operation::from(&decision.transfer));
        self.serial.advance_to(position.timestamp);
        for leg in decision.transfer.legs.iter().chain(asked.legs.iter()) {
            let opened_at = self.wallets.get(&leg.wallet).map(|it| it.account.opened_at);
            require!(opened_at.is_some(), Once, "a leg has no wallet: {decision:?}");
            require!(
                opened_at <= Some(position.timestamp),
                Once,
                "{leg:?} is not open yet: {decision:?}"
            );
        }
        let completed = self.serial.complete(&mut asked, self);
        require!(completed.is_ok(), Once, "{completed:?}: {decision:?}");
        let is_balanced = self.balances_each_currency(&decision.transfer, &asked);
        require!(is_balanced, Once, "currencies are mixed in {decision:?}");
        let objections = self.serial.objections(&asked, self);
        if let Verdict::Declined { wallet } = decision.outcome.verdict {
            let is_justified =
                decision.outcome.reason.is_some_and(|it| objections.contains(&(it, wallet)));
            require!(is_justified, Once, "the obstacles were {objections:?} for {decision:?}");
            return Ok(());
        }
        require!(objections.is_empty(), Once, "{objections:?} forbid {decision:?}");
        let moves = |leg: &&Leg| leg.change != 0;
        let due = self.serial.commit(&asked, true);
        let is_as_due = due.iter().filter(moves).eq(decision.transfer.legs.iter().filter(moves));
        require!(is_as_due, Once, "the legs should be {due:?} in {decision:?}");
        for &Leg { wallet: id, change } in decision.transfer.legs.iter() {
            let wallet = self.wallets.get_mut(&id).expect("it is open");
            let Some(balance_after) = wallet.balance_at(Timestamp::MAX).checked_add(change) else {
                let what = format!("wallet {id} overflows by {decision:?}");
                return Err(Violation { check: Check::Once, what });
            };
            wallet.lines.push(StatementLine { position, change, balance_after });
        }
        Ok(())
    }

    /// And each wallet holds the currency that its leg names or implies.
    fn balances_each_currency(&self, transfer: &Transfer, asked: &Operation) -> bool {
        let holds = |wallet| self.opened_with(wallet).currency;
        let named = |wallet| {
            let legs = transfer.kind().map_or(&[][..], |kind| kind.legs());
            transfer
                .currency
                .or(legs.iter().find(|leg| leg.wallet == wallet).and_then(|leg| leg.currency))
        };
        let stands_alone =
            matches!(asked.kind, Kind::Hold(_) | Kind::Transfer { refunds: None, .. });
        let implied = stands_alone.then(|| holds(asked.identity.owner));
        let mut sums = BTreeMap::<Currency, i128>::new();
        for leg in asked.legs.iter() {
            *sums.entry(holds(leg.wallet)).or_default() += i128::from(leg.change);
        }
        let is_held =
            |leg: &Leg| named(leg.wallet).or(implied).is_none_or(|it| it == holds(leg.wallet));
        asked.legs.iter().all(is_held) && sums.values().all(|&sum| sum == 0)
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

#[cfg(test)]
mod tests {
    use meridian_model::{Amendment, AskedLeg, Expiry, Kind, Outcome, WalletStatus};

    use super::*;

    const FIRST: Identity = Identity { owner: 1, id: 1 };

    fn at(nanos: i64) -> Timestamp {
        Timestamp::from_nanos((1 << 60) + nanos)
    }

    /// From wallet 1 to wallet 2.
    fn legs(amount: i64) -> Vec<AskedLeg> {
        let leg = |(wallet, change)| AskedLeg { wallet, change, currency: None };
        [(1, -amount), (2, amount)].map(leg).into()
    }

    fn pay(amount: i64, refunds: Option<Identity>) -> Kind {
        Kind::Transfer { legs: legs(amount), refunds, is_privileged: false }
    }

    /// Both wallets open with 100. `first` is confirmed at 10, and `second` at 20.
    fn accepts(first: Kind, second: Kind, deadline: i64) -> bool {
        let mut ledger = Ledger::default();
        let terms = Terms { currency: Currency(*b"EUR"), opening_balance: 100, overdraft_limit: 0 };
        for wallet in [1, 2] {
            let account = Account { wallet, terms, balance: 100, opened_at: at(0) };
            ledger.wallets.insert(wallet, Wallet { account, lines: vec![] });
        }
        let mut confirm = |id, kind, time| {
            let transfer =
                Transfer::of_kind(id, None, kind, Some(at(deadline)), "".into()).unwrap();
            let outcome =
                Outcome { verdict: Verdict::Confirmed, timestamp: at(time), reason: None };
            ledger.replay(&Decision { transfer, outcome, attempt: Default::default() })
        };
        confirm(1, first, 10).unwrap();
        confirm(2, second, 20).is_ok()
    }

    #[test]
    fn the_oracle_rejects_an_operation_that_passes_its_bound_by_one() {
        let hold = |expiry| Kind::Hold { legs: legs(60), expiry: Expiry::At(at(expiry)) };
        let capture = |amount| Kind::Capture { hold: FIRST, legs: legs(amount), keeps_rest: false };
        for (excess, status) in [(0, WalletStatus::CreditsFrozen), (1, WalletStatus::DebitsFrozen)]
        {
            let freeze = Kind::Amend { wallet: 1, amendment: Amendment::Status(status) };
            let verdicts = [
                accepts(hold(20 - excess), capture(60), 20),
                accepts(hold(20), capture(60 + excess), 20),
                accepts(hold(19 + excess), pay(100, None), 20),
                accepts(hold(20), pay(40 + excess, None), 20),
                accepts(pay(60, None), pay(-60 - excess, Some(FIRST)), 20),
                accepts(pay(1, None), pay(1, None), 20 - excess),
                accepts(freeze, pay(1, None), 20),
            ];
            assert_eq!(verdicts, [excess == 0; 7]);
        }
    }
}
