//! Writes another cluster's history straight into the book, in the feed's order, before any log exists.
//! No rule of money is checked: each outcome is a fact already.

use meridian_model::{Leg, Position, Terms, Verdict, WalletId};
use meridian_protocol::ports::{Book, Decision};
use meridian_time::{Span, Timestamp};

use super::checks::require;
use super::{Flaw, Ledger, Posting, Record};

impl<B: Book> Ledger<B> {
    /// Takes all of this group's wallets that were opened at `stamp`, which several groups may have done.
    pub fn restore_openings(
        &mut self,
        stamp: Timestamp,
        mut wallets: Vec<(WalletId, Terms)>,
    ) -> Result<(), Flaw> {
        wallets.sort_unstable_by_key(|it| it.0);
        for alike in wallets.chunk_by(|a, b| a.1 == b.1) {
            let (terms, wallets) = (alike[0].1, alike.iter().map(|it| it.0).collect());
            self.apply_record(Record::Open { stamp, terms, wallets })?;
        }
        Ok(())
    }

    /// Posts those of the legs that are this group's.
    pub fn restore_legs<'a>(
        &mut self,
        position: Position,
        legs: impl IntoIterator<Item = &'a Leg>,
    ) -> Result<(), Flaw> {
        for &Leg { wallet, change } in legs {
            if self.sharding.group_of(wallet) == self.group {
                let slot =
                    self.book.find(wallet).ok_or("it posts to a wallet that it never opened")?;
                let balance = self.book.account(slot).balance;
                self.state.digests.post(wallet, balance, position, Posting { slot, change });
                self.book.post(slot, position, change);
            }
        }
        Ok(())
    }

    /// This group's part of a decision, less the `missing` legs, which were never posted.
    /// `content` is scratch space.
    pub fn restore_decision(
        &mut self,
        position: Position,
        decision: &Decision,
        missing: &[Leg],
        content: &mut Vec<u8>,
    ) -> Result<(), Flaw> {
        let Decision { transfer, outcome, .. } = decision;
        if outcome.verdict == Verdict::Confirmed {
            require(outcome.timestamp == position.timestamp, "a commit has two timestamps")?;
            self.restore_legs(position, transfer.legs.iter().filter(|it| !missing.contains(it)))?;
        }
        if self.sharding.group_of(position.identity.owner) == self.group {
            let decision =
                decision.pack(content).filed_above(position.timestamp - Span::NANOSECOND);
            self.state.digests.decide(&decision);
            self.book.decide_packed(&decision);
            self.state.agreement.half_applied.remove(&position.identity);
        }
        Ok(())
    }
}
