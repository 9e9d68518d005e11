//! What a commit writes to the book: its postings, its tallies, and in the owner's group its decision.

use meridian_model::packing::Unpacker;
use meridian_model::{Action, Identity, Leg, Position, Step, Transfer, WalletId};
use meridian_money::ActionKind;
use meridian_protocol::ports::{Account, Book, Breach, PackedDecision, Rule, Tally, TallyKey};
use meridian_time::Timestamp;

use super::checks::{self, require};
use super::{Flaw, Ledger, NOT_OPEN, Posting, PrepareNumber, digest};

/// What a commit at `position` adds to this book's tallies. `content` is its packed transfer, or what a
/// participant has of it. Nothing else matters, so a book can be rebuilt from decisions in any order.
pub fn tallies_of(book: &impl Book, position: Position, content: &[u8]) -> Vec<(TallyKey, i64)> {
    let Some(plan) = Unpacker(content).plan() else { return vec![] };
    let (Position { timestamp: at, identity }, mut tallies) = (position, Vec::with_capacity(8));
    let mut add = |tally: Tally, amount| tallies.push((tally.key(), amount));
    let transfer = Unpacker(content).transfer(identity);
    let original = transfer.as_ref().and_then(Transfer::original);
    for Step { wallet, action, .. } in plan.steps {
        let held = action.held_change();
        if let Action::Amend(amendment) = action
            && let Some(slot) = book.find(wallet)
        {
            add(Tally::Amended { slot, at, amendment }, 1);
        } else if let Some((id, expiry)) = plan.hold.filter(|_| held != 0)
            && let Some(slot) = book.find(wallet)
        {
            let (hold, expiry) =
                (original.unwrap_or(Identity { id, ..identity }), expiry.of_hold_placed_at(at));
            add(Tally::Held { slot, at }, held);
            add(Tally::Hold { slot, expiry, hold, at }, held);
            add(Tally::Expiring { expiry, slot }, held);
        }
    }
    if let Some((transfer, original)) = transfer.zip(original)
        && book.find(original.owner).is_some()
    {
        let draws = meridian_money::draws(&transfer);
        draws.for_each(|(wallet, amount)| add(Tally::Drawn { original, wallet }, amount));
    }
    tallies
}

#[cold]
fn may_pass_limit(content: &[u8], wallet: WalletId) -> bool {
    Unpacker(content)
        .plan()
        .is_some_and(|plan| ActionKind::of(plan.action_on(wallet), 0).may_pass_limit())
}

impl<B: Book> Ledger<B> {
    pub(super) fn try_post(
        &mut self,
        number: PrepareNumber,
        timestamp: Timestamp,
    ) -> Result<(), Flaw> {
        let prepared = self.state.prepared.get_mut(number).ok_or(NOT_OPEN)?;
        let attempt = prepared.attempt;
        if let Some(earlier) = prepared.committed.replace(timestamp) {
            return require(earlier == timestamp, "an attempt commits at two timestamps");
        }
        require(timestamp >= prepared.stamp, "an attempt commits below its Prepare")?;
        let (book, digests) = (&mut self.book, &mut self.state.digests);
        let mut are_open = true;
        let (identity, content) = prepared.body.unpack(|_, it| are_open &= digests.has(it.slot));
        require(are_open, "its log posts to a wallet that it never opened")?;
        let (position, mut broken) = (Position { timestamp, identity }, None);
        let mut legs = (attempt.owner == self.group).then(|| prepared.body.legs());
        prepared.body.for_each_posting(|posting @ Posting { slot, change, .. }| {
            let Account { wallet, balance, .. } = book.account(slot);
            let state = || book.account(slot).state(book.amendments(slot), 0);
            let is_stray = legs.as_mut().is_some_and(|legs| !legs.skip_to(Leg { wallet, change }));
            let by_amount = checks::broken_by_posting(balance, change, state)
                .filter(|&rule| rule != Rule::NoOverdraft || !may_pass_limit(content, wallet));
            if let Some(rule) = is_stray.then_some(Rule::BalancedLegs).or(by_amount) {
                broken.get_or_insert((rule, wallet, slot));
            }
            digests.post(wallet, balance, position, posting);
            book.post(slot, position, change);
        });
        let mut may_have_plan = !content.is_empty();
        if let Some(mut legs) = legs {
            if !legs.sum_to_zero() {
                broken.get_or_insert((Rule::BalancedLegs, identity.owner, 0));
            }
            may_have_plan = legs.rest().may_have_plan();
            let decision = PackedDecision::confirmed(position, attempt.serial, content);
            digests.decide(&decision);
            book.decide_packed(&decision);
        }
        if may_have_plan {
            for (key, amount) in tallies_of(book, position, content) {
                digests.tally(key, amount);
                book.add_to_tally(key, amount, timestamp);
            }
        }
        if let Some((rule, wallet, slot)) = broken.filter(|_| self.state.breach.is_none()) {
            // A wrong balance in this book would look the same, and is this replica's fault alone.
            digests.check_segment(book, digest::segment_of(slot))?;
            self.state.breach = Some(Breach { rule, wallet, timestamp });
        }
        self.state.decided(self.group, number, Some(timestamp))
    }
}
