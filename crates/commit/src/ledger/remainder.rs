//! What is left of a hold or transfer, for a lookup.
//!
//! Each draw on it has a step on its owner's wallet, so a read of that wallet has waited for those up to its timestamp.
//! The book may have later ones too. Draws take turns, so it has all up to some timestamp, and none above.

use meridian_model::{Identity, Position, RecentRemainder};
use meridian_protocol::ports::{Account, Book, Slot, Tally, TallyRange, Unreadable};
use meridian_time::Timestamp;

use super::Ledger;

impl<B: Book> Ledger<B> {
    pub(super) fn remainder(
        &self,
        identity: Identity,
        (slot, owner): (Slot, Account),
        at: Timestamp,
    ) -> Result<Option<Box<RecentRemainder>>, Unreadable> {
        let found = self.original(identity, owner.terms.currency)?;
        let Some((original, timestamp)) = found.filter(|it| it.1 <= at) else { return Ok(None) };
        let placed = Position { timestamp, identity };
        let mut drawn = self.book.tally_sum(&TallyRange::drawn_from(placed))?;
        drawn = drawn.wrapping_sub(self.book.tally_sum(&TallyRange::ends_of(placed))?);
        for draw in self.state.agreement.lost_draws_on(placed) {
            drawn = drawn.wrapping_add(draw.taken());
        }
        let mut replacement = self.state.agreement.lost_replacement_of(placed);
        if original.expiry.is_some()
            && !original.is_untouched()
            && let Some((key, _)) = self.book.tallies(&TallyRange::replacement_of(placed), 1)?.pop()
            && let Some(Tally::Replaced { by, .. }) = Tally::of(key)
        {
            replacement = Some(Some(by));
        }
        let newest = if original.is_untouched() { at } else { self.book.ceiling(slot).max(at) };
        Ok(Some(Box::new(RecentRemainder {
            remainder: original.remainder(drawn, replacement, at),
            newest,
        })))
    }
}
