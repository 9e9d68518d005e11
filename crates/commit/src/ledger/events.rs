//! A page of the feed: the group's decisions and openings, in the order of their positions.

use meridian_model::feed::{BACKDATED_MAX, Event, GroupEvents, Kind, LOSSES_ACROSS, Loss};
use meridian_model::limits::PAGE_ROWS;
use meridian_model::{PAGE_ROWS_MAX, Page, Position, Rows, Scan, generation_of};
use meridian_protocol::ports::{Account, Book, Decision, JournalPage, Slot, Unreadable};
use meridian_protocol::timing::REQUEST_DEADLINE;
use meridian_time::{Span, Timestamp};

use super::{Ledger, timestamp_of};

impl<B: Book> Ledger<B> {
    pub(super) fn events(
        &self,
        after: Position,
        at: Timestamp,
        limit: usize,
    ) -> Result<Page, Unreadable> {
        if after == LOSSES_ACROSS {
            let rows = GroupEvents { losses: self.losses_across(at)?, ..GroupEvents::default() };
            return Ok(Page { rows: Rows::Feed(rows), next: None });
        }
        let JournalPage { decisions, full_at } = self.book.journal(after, at, limit)?;
        let until = full_at.unwrap_or(Position::end_of(at));
        let is_at_opening = self.openings(after.timestamp, after.timestamp).next().is_some();
        let mut tied = vec![];
        if is_at_opening && after < Position::end_of(after.timestamp) {
            let before = Position::end_of(after.timestamp - Span::NANOSECOND);
            tied = self.book.journal(before, after.timestamp, PAGE_ROWS as usize)?.decisions;
        }
        // A decline of format 24 with the id 0 can have an opening's position. The opening then makes way.
        let taken = tied.iter().chain(&decisions).map(|it| it.0).filter(|it| it.identity.id == 0);
        let taken = Vec::from_iter(taken);
        let place = move |mut opening: Event| {
            if taken.contains(&opening.position) {
                opening.position.identity.id = u128::MAX;
            }
            (after < opening.position && opening.position <= until).then_some(opening)
        };
        let mut openings =
            self.openings(after.timestamp, until.timestamp).filter_map(place).peekable();
        // Their cache misses overlap, those of their terms too.
        let owners = Vec::from_iter(decisions.iter().map(|it| it.0.identity.owner));
        self.book.find_all(&owners, &mut Vec::with_capacity(owners.len()));
        let (mut events, mut rows) = (Vec::with_capacity(decisions.len()), 0);
        let mut decisions = decisions.into_iter().peekable();
        while rows < limit {
            let is_next = |it: &Event| decisions.peek().is_none_or(|next| it.position <= next.0);
            let event = if let Some(opening) = openings.next_if(is_next) {
                self.with_names(opening)?
            } else if let Some((position, decision)) = decisions.next() {
                if self.is_overruled(position.timestamp, &decision)? {
                    continue;
                }
                let Decision { transfer, outcome, .. } = decision;
                let owner = self.book.find(position.identity.owner).ok_or(Unreadable)?;
                let currency = self.book.account(owner).terms.currency;
                Event::new(position, Kind::Decided { transfer, outcome, currency })
            } else {
                break;
            };
            rows += event.rows();
            events.push(event);
        }
        let end = events.last().filter(|_| rows >= limit).map(|last| last.position).or(full_at);
        let rows = Rows::Feed(GroupEvents {
            events,
            losses: self.state.agreement.losses.clone(),
            source: 0,
        });
        Ok(Page { rows, next: end.map(|after| Scan::Feed { after }) })
    }

    /// The losses whose lost history may have reached `at`.
    fn losses_across(&self, at: Timestamp) -> Result<Vec<Loss>, Unreadable> {
        let (agreement, mut across) = (&self.state.agreement, vec![]);
        // The sums begin again above all that the group has lost.
        let has_restarted = !agreement.are_sums_spoiled && !agreement.must_skip_terms;
        let restart =
            Some(timestamp_of(agreement.valid_from)).filter(|&it| has_restarted && it < at);
        // One of term zero came with a restore, and so before any cursor of this cluster.
        for &loss in agreement.losses.iter().filter(|it| it.after < at && it.term > 0) {
            let is_reconciled = self.sharding.groups > 1
                && generation_of(loss.term) <= generation_of(agreement.term);
            let is_over = is_reconciled && restart > Some(loss.after);
            if !is_over && !self.has_decided_since(loss, at)? {
                across.push(loss);
            }
        }
        Ok(across)
    }

    /// Whether a leader that came after a write-off had begun an attempt by `at`.
    fn has_decided_since(&self, loss: Loss, at: Timestamp) -> Result<bool, Unreadable> {
        // Its request may have been stamped while it waited for that leader.
        let until = at - REQUEST_DEADLINE - BACKDATED_MAX;
        if generation_of(loss.term) == 0 || until <= loss.after {
            return Ok(false);
        }
        let first =
            self.book.journal(Position::end_of(loss.after), until, PAGE_ROWS_MAX as usize)?;
        Ok(first.decisions.iter().any(|it| it.1.attempt.term >= loss.term))
    }

    /// Slots are in the order of opening. Only in a restored group do openings share a timestamp, and
    /// their wallets then rise from one to the next.
    fn openings(&self, since: Timestamp, until: Timestamp) -> impl Iterator<Item = Event> {
        let mut slot = self.first_slot_since(since);
        let next = move || {
            let mut accounts =
                (slot..self.book.wallets()).map(|it| self.book.account(it)).peekable();
            let &Account { terms, opened_at, .. } =
                accounts.peek().filter(|it| it.opened_at <= until)?;
            let together = accounts.take_while(|it| (it.opened_at, it.terms) == (opened_at, terms));
            let wallets: Vec<_> =
                together.take(meridian_model::OPEN_WALLETS_MAX).map(|it| it.wallet).collect();
            slot += wallets.len() as Slot;
            Some(Event::opened(opened_at, terms, wallets))
        };
        std::iter::from_fn(next)
    }

    pub(super) fn first_slot_since(&self, timestamp: Timestamp) -> Slot {
        let (mut low, mut high) = (0, self.book.wallets());
        while low < high {
            let middle = low.midpoint(high);
            if self.book.account(middle).opened_at < timestamp {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        low
    }
}
