//! When a book makes its screen and its union.
//!
//! Each is made, or brought up to date, once new transfers have spent about as much for the lack of it as that
//! will cost. The one rule covers a new leader, runs that pile up, and a merge that cuts across the last union.

use std::io;
use std::sync::Arc;

use super::Shelf;
use crate::runs::{Debt, RunArchive};

/// Adding an identity to a screen costs about one look at a sieve. It is due well before the debt is
/// that much, since a book that has begun to check identities will go on.
const SCREEN_DEBT_DIVISOR: u64 = 8;
/// A unit of the debt of reads is worth so many looks.
const LOOKS_PER_READ: u64 = 8;
/// A book's first screen comes with a union if each identity that it lets through would else need more reads.
const READS_PER_CHECK_MAX: f64 = 2.0;
/// A union is made once the debt of reads is this share of the book's decisions.
const UNION_DEBT_DIVISOR: u64 = 8;
const DEBT_MIN: u64 = 256;
const UNION_BYTES_PER_DECISION: u64 = 3;

fn is_union_due(debt: Debt, archive: &RunArchive) -> bool {
    debt.reads >= DEBT_MIN.max(archive.decisions() / UNION_DEBT_DIVISOR)
}

fn is_screen_due(debt: Debt, archive: &RunArchive) -> bool {
    let unscreened = archive.unscreened();
    unscreened > 0 && debt.looks >= DEBT_MIN.max(unscreened / SCREEN_DEBT_DIVISOR)
}

impl Shelf {
    /// Adds to the debt, and starts on what is then due.
    pub fn note_debt(self: &Arc<Self>, new: Debt, archive: &RunArchive) {
        self.services.runs.sieves.note_demand(self.group, archive.decisions());
        let (debt, is_paying) = &mut *self.debt.lock();
        debt.looks += new.looks + LOOKS_PER_READ * new.reads;
        debt.reads += new.reads;
        if !*is_paying && (is_union_due(*debt, archive) || is_screen_due(*debt, archive)) {
            *is_paying = true;
            let shelf = self.clone();
            self.services.background.unions.run(move || shelf.pay_debt());
        }
    }

    fn pay_debt(self: &Arc<Self>) {
        let archive = self.edition().archive;
        let debt = self.debt.lock().0;
        let unites = is_union_due(debt, &archive)
            || archive.screen.is_none() && archive.reads_per_check() > READS_PER_CHECK_MAX;
        let both = || {
            let made = self.make_filters(&archive, true);
            self.services.counters.unions.add(1);
            made
        };
        let bytes = archive.decisions() * UNION_BYTES_PER_DECISION;
        let made = unites.then(|| self.services.if_room_for(bytes, both)).flatten();
        self.finish(made.unwrap_or_else(|| self.make_filters(&archive, false)));
        *self.debt.lock() = (Debt { looks: 0, reads: if unites { 0 } else { debt.reads } }, false);
    }

    fn make_filters(&self, archive: &RunArchive, unites: bool) -> io::Result<()> {
        let mut union = None;
        let screen = archive.make_screen(|add| {
            union = unites.then(|| archive.make_union(add)).transpose()?;
            Ok(unites)
        })?;
        if screen.is_some() {
            self.amend_filters(|it| it.screen = screen);
        }
        if unites {
            let union = union.map_or_else(|| archive.make_union(|_| ()), Ok)?;
            self.amend_filters(|it| it.union = Some(union));
            archive.evict_sieves();
        }
        Ok(())
    }
}
