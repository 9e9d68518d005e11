//! Every posting of a period, for `audit --transfers`. Postings are filed by wallet, so the scan goes through the
//! wallets. One that has not changed since the period began is passed over in memory.

use meridian_model::{POSTINGS_WALLETS_MAX, Page, Position, Rows, Scan, WalletPosting};
use meridian_protocol::ports::{Book, Slot, Unreadable};
use meridian_time::Timestamp;

use super::Ledger;

impl<B: Book> Ledger<B> {
    /// It reads the history of at most `limit` wallets, or of just one if it begins within that.
    pub(super) fn postings(
        &self,
        (since, at): (Timestamp, Timestamp),
        (from, after): (Slot, Position),
        limit: usize,
    ) -> Result<Page, Unreadable> {
        let (wallets, start) = (self.book.wallets(), Position::end_of(since));
        let end = wallets.min(from.saturating_add(POSTINGS_WALLETS_MAX));
        let (mut rows, mut next) = (vec![], (end, start));
        let changed = (from..end).filter(|&slot| self.book.ceiling(slot) > since);
        for (count, slot) in (1..).zip(changed) {
            let (wallet, after) = (
                self.book.account(slot).wallet,
                if slot == from { after.max(start) } else { start },
            );
            let lines = self.book.statement(slot, after, at, limit - rows.len())?;
            rows.extend(lines.iter().map(|it| WalletPosting {
                wallet,
                position: it.position,
                change: it.change,
            }));
            if let Some(last) = rows.get(limit - 1) {
                next = (slot, last.position);
                break;
            } else if count == limit || after.timestamp > since {
                next = (slot + 1, start);
                break;
            }
        }
        let next =
            (next.0 < wallets).then_some(Scan::Postings { since, from: next.0, after: next.1 });
        Ok(Page { rows: Rows::Postings(rows), next })
    }
}
