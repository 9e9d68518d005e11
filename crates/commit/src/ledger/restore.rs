//! Writes another cluster's history straight into the book, in the feed's order, before any log exists.
//! No rule of money is checked: each outcome is a fact already.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::feed::Loss;
use meridian_model::packing::{put_content, put_plan};
use meridian_model::{
    Action, Draw, DrawNote, Expiry, Identity, Leg, LostRecord, OpenHold, Plan, Position, Step,
    Terms, Verdict, WalletId,
};
use meridian_protocol::ports::{Book, Decision, Tally};
use meridian_time::{Span, Timestamp};

use super::checks::require;
use super::posting::{tallies_of, tallies_of_draw, tallies_of_note};
use super::{Flaw, Ledger, Posting, Record};

/// The draws that a restore has counted although some of their legs were lost. Those may follow at a later timestamp.
#[derive(Default)]
pub(super) struct TornDraws(BTreeMap<Identity, TornDraw>);

struct TornDraw {
    original: Identity,
    amounts: BTreeMap<WalletId, i64>,
    posted: BTreeSet<WalletId>,
}

/// What is the same whichever release has listed the draw. Earlier ones had no end, and forwent the largest amount.
fn amounts_of(draws: impl Iterator<Item = Draw>) -> BTreeMap<WalletId, i64> {
    draws.map(|it| (it.wallet, it.taken())).filter(|it| (1..i64::MAX).contains(&it.1)).collect()
}

impl TornDraws {
    /// False if it is the rest of one that has been counted: the same draw, with none of the same legs.
    fn add(&mut self, by: Identity, draw: TornDraw) -> bool {
        if let Some(known) = self.0.get_mut(&by)
            && (known.original, &known.amounts) == (draw.original, &draw.amounts)
            && known.posted.is_disjoint(&draw.posted)
        {
            known.posted.extend(draw.posted);
            return false;
        }
        self.0.insert(by, draw);
        true
    }
}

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
    fn restore_legs<'a>(
        &mut self,
        position: Position,
        legs: impl IntoIterator<Item = &'a Leg>,
    ) -> Result<(), Flaw> {
        for &Leg { wallet, change } in legs {
            if self.sharding.group_of(wallet) == self.group {
                let slot =
                    self.book.find(wallet).ok_or("it posts to a wallet that it never opened")?;
                let balance = self.book.account(slot).balance;
                self.state.digests.post(wallet, balance, position, Posting::plain(slot, change));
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
            if transfer.operation.is_some() {
                content.clear();
                put_content(content, transfer);
                self.restore_tallies(position, content, missing);
            }
            if !missing.is_empty()
                && let Some(original) = transfer.original()
            {
                let posted = transfer
                    .legs
                    .iter()
                    .filter(|it| transfer.has_effect(it) && !missing.contains(it));
                let (amounts, posted) = (
                    amounts_of(meridian_money::draws(transfer)),
                    posted.map(|it| it.wallet).collect(),
                );
                self.torn_draws.add(position.identity, TornDraw { original, amounts, posted });
            }
        }
        if self.sharding.group_of(position.identity.owner) == self.group {
            let decision =
                decision.pack(content).filed_above(position.timestamp - Span::NANOSECOND);
            self.state.digests.decide(&decision);
            self.book.decide_packed(&decision);
            super::labels::index_keys(&mut self.book, &mut self.state.digests, &decision);
            let half_applied = &mut self.state.agreement.half_applied;
            if missing.iter().any(|leg| transfer.has_effect(leg)) {
                half_applied.insert(position.identity, position.timestamp);
            // A mark with an earlier timestamp is that of a lost transfer whose id was used again.
            } else if half_applied.get(&position.identity) == Some(&position.timestamp) {
                half_applied.remove(&position.identity);
            }
        }
        Ok(())
    }

    /// This group's part of a transfer that a loss of history left half applied: the legs that are in no
    /// journal, what they added to holds, and what they drew on an original.
    pub fn restore_unrecorded(
        &mut self,
        position: Position,
        legs: &[Leg],
        held: &[(WalletId, OpenHold)],
        drawn: &[Draw],
    ) -> Result<(), Flaw> {
        let Position { timestamp, identity } = position;
        self.restore_legs(position, legs)?;
        // They may be those that an earlier commit lacks.
        if legs.iter().any(|leg| self.sharding.group_of(leg.wallet) == self.group) {
            self.state.agreement.posted_late.insert((identity, timestamp));
        }
        for &(wallet, OpenHold { hold, amount, expiry }) in held {
            // An earlier release made no note of this draw. With a loss, the hold's group recounts.
            if amount < 0 && drawn.is_empty() && self.book.find(hold.owner).is_some() {
                self.restore_loss(timestamp);
            }
            let Some(slot) = self.book.find(wallet) else { continue };
            let action =
                if amount > 0 { Action::Reserve(amount) } else { Action::Release(-amount) };
            let steps =
                vec![Step { wallet, currency: self.book.account(slot).terms.currency, action }];
            let mut content = vec![];
            put_plan(&mut content, &Plan { hold: Some((hold.id, Expiry::At(expiry))), steps });
            self.restore_tallies(Position { timestamp, identity: hold }, &content, &[]);
        }
        self.restore_draws(position, legs, drawn);
        if self.sharding.group_of(identity.owner) == self.group {
            let agreement = &mut self.state.agreement;
            let decision = self.book.decision(identity).or(Err("its book cannot be read"))?;
            if decision.is_none_or(|it| it.outcome.verdict != Verdict::Confirmed) {
                agreement.half_applied.entry(identity).or_insert(timestamp);
            }
            self.restore_loss(timestamp);
        }
        Ok(())
    }

    /// A draw or mark that the cluster remembered, although its postings and journal no longer gave it.
    pub fn restore_lost(&mut self, lost: LostRecord) {
        let agreement = &mut self.state.agreement;
        match lost {
            _ if self.sharding.group_of(lost.owner()) != self.group => return,
            LostRecord::Draw { original, wallet, at, amount } => {
                agreement.count_lost_draw(at, Draw { original, wallet, amount });
            }
            LostRecord::Mark { identity, at } => {
                agreement.half_applied.entry(identity).or_insert(at);
            }
            LostRecord::PostedLate { .. } => return,
        }
        self.restore_loss(lost.position().timestamp);
    }

    /// So a backup of the new cluster looks for what was lost too.
    fn restore_loss(&mut self, at: Timestamp) {
        let losses = &mut self.state.agreement.losses;
        if losses.is_empty() {
            losses.push(Loss { after: at - Span::NANOSECOND, group: self.group, term: 0 });
        }
    }

    /// If the original's owner lacks its leg, its group counts the draw as lost, and the others keep their note.
    fn restore_draws(&mut self, position: Position, legs: &[Leg], drawn: &[Draw]) {
        let Some(&Draw { original, .. }) = drawn.first() else { return };
        let (slot, mut tallies) = (self.book.find(original.owner), vec![]);
        let amounts = amounts_of(drawn.iter().copied());
        let posted = legs.iter().map(|it| it.wallet).collect();
        let is_new = self.torn_draws.add(position.identity, TornDraw { original, amounts, posted });
        if legs.iter().all(|leg| leg.wallet != original.owner) {
            if slot.is_some() && is_new {
                let rows =
                    drawn.iter().map(|it| ((original, it.wallet, position.timestamp), it.amount));
                self.state.agreement.lost_draws.extend(rows);
            }
            if legs.iter().any(|leg| self.book.find(leg.wallet).is_some()) {
                let amounts = drawn.iter().map(|it| (it.wallet, it.amount)).collect();
                tallies.extend(tallies_of_note(position, DrawNote { original, amounts }));
            }
        } else if let Some(slot) = slot {
            tallies.extend(drawn.iter().flat_map(|&it| tallies_of_draw(slot, position, it)));
        }
        for (key, amount) in tallies {
            self.state.digests.tally(key, amount);
            self.book.add_to_tally(key, amount, position.timestamp);
        }
    }

    fn restore_tallies(&mut self, position: Position, content: &[u8], missing: &[Leg]) {
        for (key, amount) in tallies_of(&self.book, position, content, false) {
            let is_lost = |leg: &Leg| match Tally::of(key) {
                Some(Tally::Drawn { original, .. } | Tally::Ended { hold: original }) => {
                    leg.wallet == original.owner
                }
                Some(
                    Tally::Draw { slot, .. }
                    | Tally::Held { slot, .. }
                    | Tally::Hold { slot, .. }
                    | Tally::Expiring { slot, .. },
                ) => self.book.find(leg.wallet) == Some(slot),
                Some(
                    Tally::Replaced { .. }
                    | Tally::Amended { .. }
                    | Tally::Noted { .. }
                    | Tally::NotedBy { .. },
                )
                | None => false,
            };
            if !missing.iter().any(is_lost) {
                self.state.digests.tally(key, amount);
                self.book.add_to_tally(key, amount, position.timestamp);
                continue;
            }
            // A lost draw has a date, so it does not count against a later original of the same identity.
            let draw = match Tally::of(key) {
                Some(Tally::Drawn { original, wallet }) => Draw { original, wallet, amount },
                Some(Tally::Ended { hold }) => {
                    Draw { original: hold, wallet: hold.owner, amount: Draw::ENDS_HOLD }
                }
                _ => continue,
            };
            self.state.agreement.count_lost_draw(position.timestamp, draw);
        }
    }
}
