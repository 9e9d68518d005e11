//! A group lists the legs that it has posted for another, which is [reconciling](super::reconcile).
//!
//! Postings are filed by wallet, so that means reading every wallet that has changed since the loss.
//! A write-off usually hits many groups at once. So one reading serves all that ask for the same
//! page, and the one that is furthest behind goes first, until it has caught up with the rest.

use std::collections::BTreeMap;

use meridian_model::{Endpoint, GroupId, Position};
use meridian_protocol::ports::{Book, Unreadable};
use meridian_protocol::wire::{AgreementMessage, Cursor, LISTED_MAX, Listing};
use meridian_time::Timestamp;

use super::Leader;
use super::agreement::AgreementStep;

/// In the units of the turn's budget, which so lasts for about 2,000 wallets that have changed.
/// A wallet that has not changed is passed over in memory, and any other may need the disk.
const UNCHANGED_WALLET: usize = 1;
const CHANGED_WALLET: usize = 128;
const POSTING: usize = 8;
const ROWS_AT_ONCE: usize = LISTED_MAX / 2;

/// The questions that may be answered, by the group that has asked.
pub type Listings = BTreeMap<GroupId, (Endpoint, Listing)>;
type Pages = BTreeMap<GroupId, (Endpoint, Listing, Vec<Position>)>;

impl<B: Book> Leader<'_, B> {
    /// A leader that has been deposed may lack postings, so it first commits an entry.
    pub(super) fn list_once_confirmed(&mut self, to: Endpoint, peer: GroupId, listing: Listing) {
        if self.leadership.repair.listings.get(&peer) != Some(&(to, listing)) {
            self.close_then(Timestamp::ZERO, AgreementStep::List(to, peer, listing));
        }
    }

    pub(super) fn list(&mut self, to: Endpoint, peer: GroupId, asked: Listing) {
        let is_wanted = asked.after < self.wanted_until(&asked);
        // A late commit from the lost leader may yet post it. The peer asks again.
        if is_wanted && self.ledger.state.prepared.iter().any(|(_, it)| it.attempt.owner == peer) {
            return;
        }
        if is_wanted && self.ledger.state.agreement.may_have_posted(peer, asked.after) {
            self.leadership.repair.listings.insert(peer, (to, asked));
        } else {
            self.send_page(peer, (to, asked, vec![]), None);
        }
    }

    /// What a disk has brought back, and what was posted late, is below the time at which our sums last began again.
    fn wanted_until(&self, asked: &Listing) -> Timestamp {
        match asked.is_relisting {
            true => self.lost_until().unwrap_or(Timestamp::ZERO),
            false => Timestamp::MAX,
        }
    }

    /// At every tick. It takes what it reads from the turn's budget.
    pub fn send_lists(&mut self) {
        self.send_posted_lists();
        self.send_shared_lists();
        self.send_recounts();
        self.read_for_repairs();
    }

    fn send_posted_lists(&mut self) {
        let cursors = self.leadership.repair.listings.values().map(|it| it.1.cursor);
        let Some(cursor) = cursors.min().filter(|_| !self.lane.turn.budget.is_spent()) else {
            return;
        };
        let due = self.leadership.repair.listings.extract_if(.., |_, it| it.1.cursor == cursor);
        let mut pages: Pages = due.map(|(peer, (to, asked))| (peer, (to, asked, vec![]))).collect();
        if let Ok(next) = self.fill_pages(&mut pages, cursor) {
            pages.into_iter().for_each(|(peer, page)| self.send_page(peer, page, next));
        } else if self.ledger.book.damage().is_none() {
            // The book is fetching from the archive.
            self.leadership
                .repair
                .listings
                .extend(pages.into_iter().map(|it| (it.0, (it.1.0, it.1.1))));
        }
    }

    /// Returns where the next pages begin, unless these are the last.
    fn fill_pages(
        &self,
        pages: &mut Pages,
        mut cursor: Cursor,
    ) -> Result<Option<Cursor>, Unreadable> {
        let (book, mut longest) = (&self.ledger.book, 0);
        let after = pages.values().map(|it| it.1.after).min().unwrap_or(Timestamp::MAX);
        let until = pages.values().map(|it| self.wanted_until(&it.1)).max().unwrap_or(after);
        while let (slot, read) = cursor
            && slot < book.wallets()
        {
            if self.lane.turn.budget.is_spent() || longest + ROWS_AT_ONCE > LISTED_MAX {
                return Ok(Some(cursor));
            }
            cursor = (slot + 1, None);
            if book.ceiling(slot) <= after {
                self.lane.turn.budget.spend(UNCHANGED_WALLET);
                continue;
            }
            let from = read.map_or(Position::end_of(after), |it| it.max(Position::end_of(after)));
            let mut positions = book.positions(slot, from, ROWS_AT_ONCE)?;
            self.lane.turn.budget.spend(CHANGED_WALLET + POSTING * positions.len());
            positions.retain(|it| it.timestamp <= until);
            if let Some(&last) = positions.get(ROWS_AT_ONCE - 1) {
                cursor = (slot, Some(last));
            }
            for position in positions {
                let owner = self.ledger.sharding.group_of(position.identity.owner);
                if let Some((_, asked, found)) = pages.get_mut(&owner)
                    && position.timestamp > asked.after
                {
                    found.push(position);
                    longest = longest.max(found.len());
                }
            }
        }
        Ok(None)
    }

    fn send_page(
        &mut self,
        peer: GroupId,
        (to, asked, found): (Endpoint, Listing, Vec<Position>),
        next: Option<Cursor>,
    ) {
        let losses = self.loss_terms();
        let message =
            self.agreement_message(AgreementMessage::Listed { asked, found, next, losses });
        self.lane.peers.tell(to, peer, message);
    }
}
