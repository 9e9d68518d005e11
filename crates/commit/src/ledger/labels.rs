//! Wallets' names, and the index of the keys of this group's decisions. Both are tallies, and follow from
//! records that the log has anyway: neither costs a commit any message or any byte of the log.

use std::ops::Range;

use meridian_model::feed::{Event, GroupEvents, Kind};
use meridian_model::find::KeyHash;
use meridian_model::packing::Unpacker;
use meridian_model::{
    NAMED_WALLETS, NamedWallet, Page, Position, Rows, Scan, Terms, may_have_keys,
};
use meridian_protocol::ports::labels::{
    KEYED_AT_ONCE, NAME_PIECES_MAX, key_tally, name_tallies, names_in, position_keyed_by,
    slot_named_by,
};
use meridian_protocol::ports::{
    Book, Decision, PackedDecision, Slot, TallyKey, TallyRange, Unreadable,
};
use meridian_time::Timestamp;

use super::{Digests, Flaw, Ledger, Record};

/// `position` is where the decision with this content is filed.
pub(super) fn for_each_key(position: Position, content: &[u8], mut each: impl FnMut(TallyKey)) {
    let Some(memo) = Unpacker(content).memo() else { return };
    // Two keys with one hash share a tally, whose amount is then two.
    memo.keys().for_each(|key| each(key_tally(KeyHash::of(key), position)));
}

/// Due wherever a decision is filed.
#[inline(always)]
pub(super) fn index_keys(book: &mut impl Book, digests: &mut Digests, decision: &PackedDecision) {
    #[cold]
    fn index(book: &mut impl Book, digests: &mut Digests, position: Position, content: &[u8]) {
        for_each_key(position, content, |key| {
            digests.tally(key, 1);
            book.add_to_tally(key, 1, position.timestamp);
        });
    }
    if may_have_keys(decision.content) {
        index(book, digests, decision.position, decision.content);
    }
}

impl<B: Book> Ledger<B> {
    pub(super) fn open_named(
        &mut self,
        stamp: Timestamp,
        terms: Terms,
        names: &[NamedWallet],
    ) -> Result<(), Flaw> {
        let wallets = names.iter().map(|it| it.wallet).collect();
        self.apply_record(Record::Open { stamp, terms, wallets })?;
        self.add_names(stamp, names)
    }

    /// For wallets that have just been opened at `stamp`.
    pub fn add_names(&mut self, stamp: Timestamp, names: &[NamedWallet]) -> Result<(), Flaw> {
        for named in names {
            let slot = self.book.find(named.wallet).ok_or("it names a wallet that it lacks")?;
            for key in name_tallies(slot, named) {
                self.state.digests.tally(key, 1);
                self.book.add_to_tally(key, 1, stamp);
            }
        }
        Ok(())
    }

    pub fn name_of(&self, slot: Slot) -> Result<Option<NamedWallet>, Unreadable> {
        if !NAMED_WALLETS.contains(&self.book.account(slot).wallet) {
            return Ok(None);
        }
        Ok(self.names_of(slot..slot + 1)?.pop())
    }

    /// The wallets of an opening have consecutive slots.
    pub(super) fn with_names(&self, mut opening: Event) -> Result<Event, Unreadable> {
        if let Kind::Opened { wallets, names, .. } = &mut opening.kind
            && wallets.iter().any(|it| NAMED_WALLETS.contains(it))
        {
            let first = self.book.find(wallets[0]).ok_or(Unreadable)?;
            *names = self.names_of(first..first + wallets.len() as Slot)?;
        }
        Ok(opening)
    }

    fn names_of(&self, slots: Range<Slot>) -> Result<Vec<NamedWallet>, Unreadable> {
        let most = slots.len() * NAME_PIECES_MAX;
        self.read_names(&self.book.tallies(&TallyRange::names(slots), most)?)
    }

    fn read_names(&self, tallies: &[(TallyKey, i64)]) -> Result<Vec<NamedWallet>, Unreadable> {
        names_in(tallies, |slot| self.book.account(slot).wallet).ok_or(Unreadable)
    }

    pub(super) fn page_of_names(
        &self,
        from: Slot,
        at: Timestamp,
        limit: usize,
    ) -> Result<Page, Unreadable> {
        let end = self.first_slot_since(at + meridian_time::Span::NANOSECOND);
        let most = limit + NAME_PIECES_MAX;
        let mut tallies = self.book.tallies(&TallyRange::names(from.min(end)..end), most)?;
        // The last name may be cut short, so the next page begins with it.
        let mut slots = Vec::from_iter(tallies.iter().map(|it| slot_named_by(it.0)));
        let cut_short = slots.get(most - 1).copied();
        slots.dedup();
        let next = slots.get(limit).copied().or(cut_short);
        tallies.retain(|it| next.is_none_or(|next| slot_named_by(it.0) < next));
        let next = next.map(|from| Scan::Names { from });
        Ok(Page { rows: Rows::Names(self.read_names(&tallies)?), next })
    }

    pub(super) fn page_of_key(
        &self,
        key: KeyHash,
        after: Position,
        at: Timestamp,
        limit: usize,
    ) -> Result<Page, Unreadable> {
        let most = limit.min(KEYED_AT_ONCE);
        let tallies = self.book.tallies(&TallyRange::keyed(key, after, at), most)?;
        let (mut events, mut rows, mut next) = (vec![], 0, None);
        for position in tallies.into_iter().map(|it| position_keyed_by(it.0)) {
            let Decision { transfer, outcome, .. } =
                self.book.decision(position.identity)?.ok_or(Unreadable)?;
            let owner = self.book.find(position.identity.owner).ok_or(Unreadable)?;
            let currency = self.book.account(owner).terms.currency;
            let event = Event::new(position, Kind::Decided { transfer, outcome, currency });
            rows += event.rows();
            events.push(event);
            if rows >= most {
                next = Some(Scan::Keyed { key, after: position });
                break;
            }
        }
        Ok(Page { rows: Rows::Feed(GroupEvents { events, ..GroupEvents::default() }), next })
    }
}
