//! Answers from the book. The caller has made sure that nothing can change at or below `at`.

use meridian_model::{
    Few, Found, Identity, Invalid, LineDetails, Page, Position, Rows, Scan, SettledBalance,
    Verdict, WalletBalance, WalletId,
};
use meridian_protocol::ports::{Account, Book, Decision, Slot, Unreadable};
use meridian_protocol::terms::may_have_lost_entries;
use meridian_protocol::wire::{Answer, Query, ReadMode};
use meridian_time::Timestamp;

use super::{Ledger, OpenPrepare};

impl<B: Book> Ledger<B> {
    /// A wallet does not exist before its opening, so this verdict holds for good.
    #[inline]
    pub fn find_at(&self, wallet: WalletId, at: Timestamp) -> Result<(Slot, Account), Invalid> {
        let found = self.book.find(wallet).map(|slot| (slot, self.book.account(slot)));
        found
            .filter(|(_, account)| account.opened_at <= at)
            .ok_or(Invalid::UnknownWallet { wallet })
    }

    /// For an answer that has just been worked out.
    #[inline]
    fn if_sound(&self, answer: Answer) -> Result<Answer, Unreadable> {
        self.flaw().map_or(Ok(answer), |_| Err(Unreadable))
    }

    pub fn balances(
        &self,
        wallets: &[WalletId],
        at: Timestamp,
        how: ReadMode,
    ) -> Result<Answer, Unreadable> {
        let mut balances = Few::default();
        for &wallet in wallets {
            match self.find_at(wallet, at) {
                Ok((slot, _)) if how == ReadMode::States => {
                    balances.extend(self.wallet_at(slot, at)?.to_words())
                }
                Ok((slot, _)) if how == ReadMode::Settled => balances
                    .extend(SettledBalance::new(self.book.balance_at(slot, at)?, []).to_words()),
                Ok((slot, _)) => balances.push(self.book.balance_at(slot, at)?),
                Err(unknown) => return self.if_sound(self.not_open(unknown, wallets, at, how)),
            }
        }
        self.if_sound(Answer::Balances(balances))
    }

    /// The answer to a read of `wallets`, of which one is `unknown` at its timestamp.
    #[cold]
    pub fn not_open(
        &self,
        unknown: Invalid,
        wallets: &[WalletId],
        at: Timestamp,
        how: ReadMode,
    ) -> Answer {
        let opened_at = |&it: &WalletId| Some(self.find_at(it, Timestamp::MAX).ok()?.1.opened_at);
        let last = || wallets.iter().try_fold(at, |last, it| Some(last.max(opened_at(it)?)));
        let later = (how == ReadMode::Stale).then(last).flatten();
        Answer::Invalid(later.map_or(unknown, |timestamp| Invalid::FutureTimestamp { timestamp }))
    }

    /// A final outcome, which any replica may tell, with the timestamp that it names. `doubt` may answer in its place.
    pub fn final_outcome(
        &self,
        identity: Identity,
        query: &Query,
        doubt: impl FnOnce(&Decision) -> Option<Answer>,
    ) -> Result<Option<(Timestamp, Answer)>, Unreadable> {
        let Some(decision) = self.book.decision(identity)? else { return Ok(None) };
        if self.state.agreement.lacks_legs(&decision) {
            let at = decision.outcome.timestamp;
            return Ok(Some((at, Answer::HalfApplied(at))));
        }
        if let Some(answer) = doubt(&decision) {
            return Ok(Some((decision.outcome.timestamp, answer)));
        }
        let answer = match query {
            &Query::Line(_, wallet) => {
                Answer::Line(Box::new(LineDetails::of(&decision.transfer, wallet)))
            }
            _ => Answer::Found(Found::Final(Box::new((decision.transfer, decision.outcome)))),
        };
        Ok(Some((decision.outcome.timestamp, answer)))
    }

    /// Whether a follower in this term must leave the decision to its leader, as a decline that a loss puts in doubt.
    pub fn may_doubt(&self, Decision { transfer, outcome, .. }: &Decision, term: u64) -> bool {
        let agreement = &self.state.agreement;
        outcome.verdict != Verdict::Confirmed
            && (agreement.half_applied.contains_key(&transfer.identity)
                || !agreement.awaited.is_empty()
                || !agreement.repairs.unrelisted.is_empty()
                || agreement.repairs.begun.is_none() && agreement.first_loss().is_some()
                || self.may_have_unlogged_loss(term))
    }

    /// A tenure logs its loss before any attempt. Without that, ordinary elections would add up to a skip.
    #[inline]
    pub fn may_have_unlogged_loss(&self, term: u64) -> bool {
        let logged = self.state.agreement.term.max(self.state.next_serial.term);
        may_have_lost_entries(logged, term) && self.sharding.groups > 1
    }

    /// Whether the scan's rows up to `at` can never change. Beyond the safe time that takes a look at the open
    /// Prepares, so that one whose owner's group has stopped holds up only the scans that would list it.
    pub fn is_safe_for(&self, scan: Scan, at: Timestamp) -> bool {
        let slot = scan.wallet().map(|wallet| self.book.find(wallet));
        let may_list = |prepared: OpenPrepare| match (scan, slot) {
            (Scan::Name { .. } | Scan::Names { .. }, _) => false,
            (_, Some(slot)) => slot.is_some_and(|it| prepared.posts_to(it)),
            // It has only the group's losses, which every statement asks for.
            (Scan::Feed { after }, _) if after == Position::end_of(at) => false,
            (Scan::Feed { .. } | Scan::Journal { .. } | Scan::Keyed { .. }, _) => {
                prepared.attempt.owner == self.group
            }
            _ => true,
        };
        let open = self.state.prepared.iter().map(|(_, prepared)| prepared);
        at <= self.state.closed && !open.take_while(|it| it.stamp <= at).any(may_list)
    }

    pub fn scan(&self, scan: Scan, at: Timestamp, limit: u32) -> Result<Answer, Unreadable> {
        let limit = scan.rows(limit);
        let full = |rows: usize| rows == limit as usize;
        let page = match scan {
            Scan::Balances { from } => {
                let row = |(account, balance): (Account, i64)| WalletBalance {
                    wallet: account.wallet,
                    currency: account.terms.currency,
                    opening_balance: account.terms.opening_balance,
                    balance,
                };
                let rows = self.accounts(from, limit, at).map(|found| found.map(row));
                let rows: Vec<_> = rows.collect::<Result<_, _>>()?;
                let next = full(rows.len()).then(|| Scan::Balances { from: from + limit });
                Page { rows: Rows::Balances(rows), next }
            }
            Scan::Totals { from } => {
                let (wallets, mut totals) = (self.book.wallets(), vec![]);
                let slots = from.min(wallets)..wallets.min(from.saturating_add(limit));
                let end = self.add_up(slots, at, &mut totals)?;
                let goes_on = end < wallets && self.book.account(end).opened_at <= at;
                let next = goes_on.then_some(Scan::Totals { from: end });
                Page { rows: Rows::Totals(totals), next }
            }
            Scan::Journal { after } => {
                let page = self.book.journal(after, at, limit as usize)?;
                let next = page.full_at.map(|after| Scan::Journal { after });
                Page { rows: Rows::Journal(page.into_commits()), next }
            }
            Scan::Holds { wallet, after } => match self.find_at(wallet, at) {
                Ok((slot, _)) => self.open_holds(slot, after, at, limit as usize)?,
                Err(unknown) => return self.if_sound(Answer::Invalid(unknown)),
            },
            Scan::Draws { wallet, by: identity } => match self.find_at(wallet, at) {
                Ok((slot, _)) => {
                    self.draws(slot, Position { timestamp: at, identity }, limit as usize)?
                }
                Err(unknown) => return self.if_sound(Answer::Invalid(unknown)),
            },
            Scan::Postings { since, from, after } => {
                self.postings((since, at), (from, after), limit as usize)?
            }
            Scan::Keyed { key, after } => self.page_of_key(key, after, at, limit as usize)?,
            Scan::Names { from } => self.page_of_names(from, at, limit as usize)?,
            Scan::Name { wallet } => match self.find_at(wallet, at) {
                Ok((slot, _)) => {
                    Page { rows: Rows::Names(Vec::from_iter(self.name_of(slot)?)), next: None }
                }
                Err(unknown) => return self.if_sound(Answer::Invalid(unknown)),
            },
            Scan::Lost { after } => self.lost_records(after, limit as usize),
            Scan::Remainder { of } => match self.find_at(of.owner, at) {
                Ok(owner) => {
                    Page { rows: Rows::Remainder(self.remainder(of, owner, at)?), next: None }
                }
                Err(unknown) => return self.if_sound(Answer::Invalid(unknown)),
            },
            Scan::Feed { after } => self.events(after, at, limit as usize)?,
            Scan::Statement { wallet, after: edge }
            | Scan::StatementBetween { wallet, before: edge, .. } => {
                let slot = match self.find_at(wallet, at) {
                    Ok((slot, _)) => slot,
                    Err(unknown) => return self.if_sound(Answer::Invalid(unknown)),
                };
                let rows = match scan {
                    Scan::Statement { .. } => self.book.statement(slot, edge, at, limit as usize),
                    _ => self.book.statement_before(slot, (scan.floor(), edge), at, limit as usize),
                }?;
                let next = rows.last().filter(|_| full(rows.len())).map(|last| match scan {
                    Scan::StatementBetween { after, .. } => {
                        Scan::StatementBetween { wallet, after, before: last.position }
                    }
                    _ => Scan::Statement { wallet, after: last.position },
                });
                Page { rows: Rows::Statement(rows), next }
            }
        };
        self.if_sound(Answer::Page(Box::new(page)))
    }

    /// Slots are in the order of opening, so the wallets open at `at` are a prefix.
    fn accounts(
        &self,
        from: Slot,
        limit: u32,
        at: Timestamp,
    ) -> impl Iterator<Item = Result<(Account, i64), Unreadable>> {
        (from..self.book.wallets().min(from.saturating_add(limit))).map_while(move |slot| {
            let account = self.book.account(slot);
            (account.opened_at <= at).then(|| Ok((account, self.book.balance_at(slot, at)?)))
        })
    }
}
