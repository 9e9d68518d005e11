//! When a book makes its screen and its union.
//!
//! Each is made, or brought up to date, once new transfers have spent about as much for the lack of it as that
//! will cost. The one rule covers a new leader, runs that pile up, and a merge that cuts across the last union.

use std::sync::Arc;

use super::Shelf;
use crate::runs::{Debt, RunArchive};

/// Adding an identity to a screen costs about one look at a sieve. It is due well before the debt is
/// that much, since a book that has begun to check identities will go on.
const SCREEN_DEBT_DIVISOR: u64 = 8;
/// A union is made once the debt of reads is this share of the book's decisions.
const UNION_DEBT_DIVISOR: u64 = 8;
const DEBT_MIN: u64 = 256;
const UNION_BYTES_PER_DECISION: u64 = 3;

impl Shelf {
    /// Adds to the debt, and starts on what is then due.
    pub fn note_debt(self: &Arc<Self>, new: Debt, archive: &RunArchive) {
        let decisions = archive.decisions();
        self.services.runs.sieves.note_demand(self.group, decisions);
        let mut debt = self.debt.lock();
        let Some(Debt { looks, reads }) = debt.as_mut() else { return };
        (*looks, *reads) = (*looks + new.looks, *reads + new.reads);
        let unscreened = archive.unscreened();
        let owes = |debt, price| debt >= DEBT_MIN.max(price);
        let is_union_due = owes(*reads, decisions / UNION_DEBT_DIVISOR);
        if is_union_due || unscreened > 0 && owes(*looks + *reads, unscreened / SCREEN_DEBT_DIVISOR)
        {
            let (shelf, reads) = (self.clone(), *reads);
            *debt = None;
            self.services.background.unions.run(move || {
                let archive = shelf.edition().archive;
                shelf.screen(&archive);
                // Other books' first screens save more than this one's union, and for less.
                let is_its_turn =
                    archive.screen.is_some() || shelf.services.background.unions.queued() == 0;
                let unites = is_union_due && is_its_turn;
                if unites {
                    shelf.unite_if_room(&archive);
                }
                *shelf.debt.lock() = Some(Debt { looks: 0, reads: if unites { 0 } else { reads } });
            });
        }
    }

    fn screen(self: &Arc<Self>, archive: &RunArchive) {
        let publish = |screen| self.amend_filters(|archive| archive.screen = Some(screen));
        self.finish(archive.make_screen().map(|screen| screen.into_iter().for_each(publish)));
    }

    fn unite_if_room(self: &Arc<Self>, archive: &RunArchive) {
        self.services.if_room_for(archive.decisions() * UNION_BYTES_PER_DECISION, || {
            self.finish(archive.unite(|union| self.amend_filters(|it| it.union = Some(union))));
            self.services.counters.unions.add(1);
        });
    }
}
