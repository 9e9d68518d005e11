//! A page of the feed: the group's decisions and openings, in the order of their positions.

use meridian_model::feed::{Event, GroupEvents, Kind};
use meridian_model::{Page, Position, Rows, Scan};
use meridian_protocol::ports::{Account, Book, Decision, JournalPage, Slot, Unreadable};
use meridian_time::Timestamp;

use super::Ledger;

impl<B: Book> Ledger<B> {
    pub(super) fn events(
        &self,
        after: Position,
        at: Timestamp,
        limit: usize,
    ) -> Result<Page, Unreadable> {
        let JournalPage { decisions, full_at } = self.book.journal(after, at, limit)?;
        let mut openings = self.openings(after, full_at.unwrap_or(Position::end_of(at))).peekable();
        for step in 0..2 {
            for (position, _) in &decisions {
                self.book.prefetch_wallet(position.identity.owner, step);
            }
        }
        let (mut events, mut rows) = (Vec::with_capacity(decisions.len()), 0);
        let mut decisions = decisions.into_iter().peekable();
        while rows < limit {
            let is_next = |it: &Event| decisions.peek().is_none_or(|next| it.position <= next.0);
            let event = if let Some(opening) = openings.next_if(is_next) {
                opening
            } else if let Some((position, Decision { transfer, outcome, .. })) = decisions.next() {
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
        let rows = Rows::Feed(GroupEvents { events, losses: self.state.agreement.losses.clone() });
        Ok(Page { rows, next: end.map(|after| Scan::Feed { after }) })
    }

    /// Slots are in the order of opening. Only in a restored group do openings share a timestamp, and
    /// their wallets then rise from one to the next.
    fn openings(&self, after: Position, until: Position) -> impl Iterator<Item = Event> {
        let mut slot = self.first_slot_since(after.timestamp);
        let next = move || {
            let mut accounts =
                (slot..self.book.wallets()).map(|it| self.book.account(it)).peekable();
            let &Account { terms, opened_at, .. } =
                accounts.peek().filter(|it| it.opened_at <= until.timestamp)?;
            let together = accounts.take_while(|it| (it.opened_at, it.terms) == (opened_at, terms));
            let wallets: Vec<_> =
                together.take(meridian_model::OPEN_WALLETS_MAX).map(|it| it.wallet).collect();
            slot += wallets.len() as Slot;
            Some(Event::opened(opened_at, terms, wallets))
        };
        std::iter::from_fn(next).filter(move |it| after < it.position && it.position <= until)
    }

    fn first_slot_since(&self, timestamp: Timestamp) -> Slot {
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
