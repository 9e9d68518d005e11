//! Answers from the book's tallies. The caller has made sure that nothing can change at or below `at`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use meridian_model::{
    Currency, Draw, Fingerprint, Identity, OpenHold, Page, Position, Rows, Scan, Total, Verdict,
    WalletId, WalletState, WalletStatus,
};
use meridian_money::Original;
use meridian_protocol::ports::{
    Account, Amendments, Book, Slot, Tally, TallyIndex, TallyRange, Unreadable, tallied_wallets,
};
use meridian_time::Timestamp;

use super::Ledger;

/// Captures may have paid any number of wallets that their hold does not name. Short reads skip those.
const DRAWS_AT_ONCE: usize = 64;
const HOLDS_AT_ONCE: usize = 1_024;
/// A read of the past that needs more waits until the [scan of holds](super::repairs) has passed its wallet.
const UNSCANNED_ROWS_MAX: usize = 4_096;

impl<B: Book> Ledger<B> {
    pub fn wallet_at(&self, slot: Slot, at: Timestamp) -> Result<WalletState, Unreadable> {
        let account =
            Account { balance: self.book.balance_at(slot, at)?, ..self.book.account(slot) };
        let held = self.held_at(slot, at)?.saturating_sub(self.held_below_zero(slot, at)?);
        Ok(account.state(self.amendments_at(slot, at)?, held))
    }

    /// After every commit so far.
    pub fn status(&self, slot: Slot) -> WalletStatus {
        self.book.account(slot).state(self.book.amendments(slot), 0).status
    }

    /// The sum of the holds of which more had been released at `at` than was reserved. Release 0.3.0 did that
    /// to holds that a write-off had lost. Fingerprints count them, and must not change.
    fn held_below_zero(&self, slot: Slot, at: Timestamp) -> Result<i64, Unreadable> {
        let (book, agreement) = (&self.book, &self.state.agreement);
        let mut rows = vec![];
        if agreement.repairs.is_unknown_at(slot, at, book.held_horizon()) {
            rows = book.tallies(&TallyRange::holds_reaching(slot, at), UNSCANNED_ROWS_MAX)?;
            if rows.len() == UNSCANNED_ROWS_MAX {
                return Err(Unreadable);
            }
        } else {
            let logged = agreement.overreleased.range((slot, at)..=(slot, Timestamp::MAX));
            let found = book.overreleased(slot..slot + 1, at.max(book.held_horizon()));
            for (_, expiry) in BTreeSet::from_iter(logged.copied().chain(found)) {
                rows.extend(book.tallies(&TallyRange::holds_expiring(slot, expiry), usize::MAX)?);
            }
        }
        let mut holds = BTreeMap::<_, i64>::new();
        for (key, amount) in rows {
            if let Some(Tally::Hold { expiry, hold, at: changed, .. }) = Tally::of(key)
                && changed <= at
            {
                let sum = holds.entry((expiry, hold)).or_default();
                *sum = sum.wrapping_add(amount);
            }
        }
        Ok(holds.into_values().filter(|&it| it < 0).fold(0, i64::saturating_add))
    }

    /// What is reserved until `at` or longer, less what has been reserved since.
    fn held_at(&self, slot: Slot, at: Timestamp) -> Result<i64, Unreadable> {
        let book = &self.book;
        let is_recent = at >= book.held_horizon().max(self.state.closed - TallyIndex::RETENTION);
        let lasting = match is_recent {
            true => book.held(slot, at),
            false => book.tally_sum(&TallyRange::holds_reaching(slot, at))?,
        };
        if book.ceiling(slot) <= at {
            return Ok(lasting);
        }
        Ok(lasting.wrapping_sub(book.tally_sum(&TallyRange::held_after(slot, at))?))
    }

    fn amendments_at(&self, slot: Slot, at: Timestamp) -> Result<Amendments, Unreadable> {
        let (present, mut past) = (self.book.amendments(slot), Amendments::default());
        if present.newest() <= Some(at) {
            return Ok(present);
        }
        for range in TallyRange::amendments(slot, at) {
            let first = self.book.tallies(&range, 1)?.first().and_then(|it| Tally::of(it.0));
            if let Some(Tally::Amended { at, amendment, .. }) = first {
                past.add(at, amendment);
            }
        }
        Ok(past)
    }

    /// [`Book::add_up`], with what is held and the changed terms in the fingerprints.
    pub(super) fn add_up(
        &self,
        slots: Range<Slot>,
        at: Timestamp,
        totals: &mut Vec<Total>,
    ) -> Result<Slot, Unreadable> {
        let first_in = |range: &TallyRange| Ok(self.book.tallies(range, 1)?.pop().map(|it| it.0));
        let (tallied, end) = tallied_wallets(slots.clone(), first_in)?;
        let end = self.book.add_up(slots.start..end, at, totals)?;
        for &slot in tallied.range(..end) {
            let account @ Account { wallet, terms, .. } = self.book.account(slot);
            let WalletState { held, overdraft_limit, status, limits, .. } =
                account.state(self.amendments_at(slot, at)?, self.held_at(slot, at)?);
            let mut fingerprint = Fingerprint::of_held(wallet, held);
            fingerprint += Fingerprint::of_limits(wallet, limits);
            if (overdraft_limit, status) != (terms.overdraft_limit, WalletStatus::Open) {
                fingerprint += Fingerprint::of_amended(wallet, overdraft_limit, status as u8);
            }
            Total { fingerprint, ..Total::of(terms, []) }.add_to(totals);
        }
        Ok(end)
    }

    /// Settled holds are passed over until they would have expired, so a page may be empty.
    pub(super) fn open_holds(
        &self,
        slot: Slot,
        after: Position,
        at: Timestamp,
        limit: usize,
    ) -> Result<Page, Unreadable> {
        let mut range = TallyRange::holds_after(slot, after, at);
        let (tallies, mut holds) = (self.book.tallies(&range, limit)?, Vec::<OpenHold>::new());
        for &(key, amount) in &tallies {
            let Some(Tally::Hold { expiry, hold, at: changed, .. }) = Tally::of(key) else {
                continue;
            };
            let amount = if changed <= at { amount } else { 0 };
            match holds.last_mut() {
                Some(last) if last.hold == hold => last.amount = last.amount.wrapping_add(amount),
                _ => holds.push(OpenHold { hold, amount, expiry }),
            }
        }
        let mut next = None;
        // The page may end in the middle of a hold's changes.
        if let Some(last) = holds.last_mut().filter(|_| tallies.len() == limit) {
            let key = |at| Tally::Hold { slot, expiry: last.expiry, hold: last.hold, at }.key();
            range.keys = key(Timestamp::ZERO)..key(at + meridian_time::Span::NANOSECOND);
            last.amount = self.book.tally_sum(&range)?;
            let after = Position { timestamp: last.expiry, identity: last.hold };
            next = Some(Scan::Holds { wallet: self.book.account(slot).wallet, after });
        }
        holds.retain(|hold| hold.amount > 0);
        Ok(Page { rows: Rows::Holds(holds), next })
    }

    /// What the hold reserves of the wallet after every commit so far.
    fn reserved(
        &self,
        wallet: WalletId,
        hold: Identity,
        expiry: Timestamp,
    ) -> Result<i64, Unreadable> {
        let Some(slot) = self.book.find(wallet) else { return Ok(0) };
        // Release 0.3.0 could release more than was reserved.
        Ok(self.book.tally_sum(&TallyRange::of_hold(slot, expiry, hold))?.max(0))
    }

    /// The same, unless a write-off has taken the wallet that the hold was placed on.
    pub fn reservation(
        &self,
        (wallet, currency): (WalletId, Currency),
        hold: Identity,
        expiry: Timestamp,
    ) -> Result<Option<i64>, Unreadable> {
        let slot = self.book.find(wallet);
        let slot = slot.filter(|&it| self.book.account(it).terms.currency == currency);
        slot.map(|_| self.reserved(wallet, hold, expiry)).transpose()
    }

    /// The same, if it is anything. Without the expiry, it searches all the wallet's holds that have not expired.
    pub fn open_hold(
        &self,
        wallet: WalletId,
        hold: Identity,
        mut expiry: Option<Timestamp>,
    ) -> Result<Option<OpenHold>, Unreadable> {
        let Some(slot) = self.book.find(wallet) else { return Ok(None) };
        let mut next = Some(Scan::Holds { wallet, after: Position::end_of(Timestamp::ZERO) });
        while let (None, Some(Scan::Holds { after, .. })) = (expiry, next) {
            let page = self.open_holds(slot, after, self.state.closed, HOLDS_AT_ONCE)?;
            let Rows::Holds(holds) = page.rows else { unreachable!("it is a page of holds") };
            (expiry, next) =
                (holds.iter().find(|it| it.hold == hold).map(|it| it.expiry), page.next);
        }
        let Some(expiry) = expiry else { return Ok(None) };
        let amount = self.reserved(wallet, hold, expiry)?;
        Ok((amount > 0).then_some(OpenHold { hold, amount, expiry }))
    }

    pub(super) fn draws(&self, slot: Slot, by: Position, limit: usize) -> Result<Page, Unreadable> {
        let owner = self.book.account(slot).wallet;
        let draw = |(key, amount)| match Tally::of(key)? {
            Tally::Draw { original: id, wallet, .. } => {
                Some(Draw { original: Identity { owner, id }, wallet, amount })
            }
            Tally::Noted { original, wallet, .. } => Some(Draw { original, wallet, amount }),
            _ => None,
        };
        let mut tallies = self.book.tallies(&TallyRange::draws_by(slot, by), limit)?;
        if tallies.is_empty()
            && let Some((key, _)) = self.book.tallies(&TallyRange::noted_by(by), 1)?.pop()
            && let Some(Tally::NotedBy { at, original, .. }) = Tally::of(key)
        {
            tallies = self.book.tallies(&TallyRange::noted_of(original, at), limit)?;
        }
        Ok(Page { rows: Rows::Draws(tallies.into_iter().filter_map(draw).collect()), next: None })
    }

    /// The confirmed operation with this identity, if others can draw on it, and its timestamp.
    /// `currency` is that of its owner's wallet.
    pub fn original(
        &self,
        identity: Identity,
        currency: Currency,
    ) -> Result<Option<(Original, Timestamp)>, Unreadable> {
        let decision = self.book.decision(identity)?;
        let Some(decision) = decision.filter(|it| it.outcome.verdict == Verdict::Confirmed) else {
            return Ok(None);
        };
        let (transfer, timestamp) = (&decision.transfer, decision.outcome.timestamp);
        let Some(mut found) = Original::new(transfer, timestamp, currency) else { return Ok(None) };
        let placed = Position { timestamp, identity };
        let (mut range, mut wanted) =
            (TallyRange::drawn_from(placed), transfer.legs.iter().map(|leg| leg.wallet));
        loop {
            let (tallies, mut last) = (self.book.tallies(&range, DRAWS_AT_ONCE)?, 0);
            for &(key, amount) in &tallies {
                match Tally::of(key) {
                    Some(Tally::Drawn { wallet, .. }) => {
                        found.count(wallet, amount);
                        last = wallet;
                    }
                    Some(Tally::Ended { .. }) => found.end(),
                    _ => {}
                }
            }
            let next = wanted.find(|&it| it > last).filter(|_| tallies.len() == DRAWS_AT_ONCE);
            let Some(wallet) = next else { break };
            range.keys.start = Tally::Drawn { original: identity, wallet }.key();
        }
        // An earlier release recorded no end.
        if found.may_have_unrecorded_end()
            && self.state.agreement.repairs.begun.is_some_and(|(_, begun)| timestamp <= begun)
        {
            found.infer_end(self.book.tally_sum(&TallyRange::drawn_from(placed))?);
        }
        for draw in self.state.agreement.lost_draws_on(placed) {
            // One that only carries the end has paid its wallet nothing.
            if draw.taken() != 0 {
                found.count(draw.wallet, draw.taken());
            }
            if draw.ends_hold() {
                found.end();
            }
        }
        Ok(Some((found, timestamp)))
    }

    /// Adds what this book reserves for the original, if that is a hold. It takes a read for each held wallet.
    pub fn read_reserved(&self, original: &mut Original, hold: Identity) -> Result<(), Unreadable> {
        // A restore can join the groups whose counts a write-off has left apart.
        if let Some(expiry) = original.expiry.filter(|&it| it > self.state.closed) {
            let ours = original.payers().filter(|it| self.sharding.group_of(it.0) == self.group);
            let read = |payer: (_, _)| Ok((payer.0, self.reservation(payer, hold, expiry)?));
            original.reserved = ours.map(read).collect::<Result<_, _>>()?;
        }
        Ok(())
    }
}
