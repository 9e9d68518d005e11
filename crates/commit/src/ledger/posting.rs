//! What a commit writes to the book: its postings, its tallies, and in the owner's group its decision.

use meridian_model::packing::Unpacker;
use meridian_model::{Action, Draw, DrawNote, Identity, Leg, Position, Step, Transfer, WalletId};
use meridian_money::ActionKind;
use meridian_protocol::ports::{
    Account, Book, Breach, PackedDecision, Rule, Slot, Tally, TallyKey,
};
use meridian_time::Timestamp;

use super::agreement::Summing;
use super::checks::{self, Legs, require};
use super::repairs::old_draws;
use super::{Digests, FLIPPED, Flaw, Ledger, NOT_OPEN, Posting, PrepareNumber, digest};

/// What a commit at `position` adds to this book's tallies. `content` is its packed transfer, or what a
/// participant has of it. Nothing else matters, so a book can be rebuilt from decisions in any order.
/// `is_old` if [an earlier release](super::repairs) prepared it.
pub(super) fn tallies_of(
    book: &impl Book,
    position: Position,
    content: &[u8],
    is_old: bool,
) -> Vec<(TallyKey, i64)> {
    let Some(plan) = Unpacker(content).plan() else { return vec![] };
    let (Position { timestamp: at, identity }, mut tallies) = (position, Vec::with_capacity(8));
    let transfer = Unpacker(content).transfer(identity);
    let mut original = transfer.as_ref().and_then(Transfer::original);
    if let Some(note) = Unpacker(content).note() {
        original = Some(note.original);
        tallies.extend(tallies_of_note(position, note));
    }
    let mut add = |tally: Tally, amount| tallies.push((tally.key(), amount));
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
        && let Some(slot) = book.find(original.owner)
    {
        let add = |draw| tallies.extend(tallies_of_draw(slot, position, draw));
        match is_old {
            true => old_draws(&transfer).for_each(add),
            false => meridian_money::draws(&transfer).for_each(add),
        }
    }
    tallies
}

pub(super) fn tallies_of_note(
    by: Position,
    DrawNote { original, amounts }: DrawNote,
) -> impl Iterator<Item = (TallyKey, i64)> {
    let row =
        move |(wallet, amount)| (Tally::Noted { at: by.timestamp, original, wallet }.key(), amount);
    amounts.into_iter().map(row).chain([(Tally::noted_by(by, original).key(), 1)])
}

/// `slot` is that of the original's owner.
pub(super) fn tallies_of_draw(
    slot: Slot,
    by: Position,
    draw @ Draw { original, wallet, amount }: Draw,
) -> impl Iterator<Item = (TallyKey, i64)> {
    let apart =
        (by.identity.owner != original.owner).then(|| Tally::draw(slot, by, original.id, wallet));
    let sums = [
        (Tally::Drawn { original, wallet }, draw.taken()),
        (Tally::Ended { hold: original }, draw.ends_hold().into()),
    ];
    let all = sums.into_iter().chain(apart.map(|it| (it, amount)));
    all.filter(|it| it.1 != 0).map(|(tally, amount)| (tally.key(), amount))
}

#[cold]
fn may_pass_limit(content: &[u8], wallet: WalletId) -> bool {
    Unpacker(content)
        .plan()
        .is_some_and(|plan| ActionKind::of(plan.action_on(wallet), 0).may_pass_limit())
}

#[cold]
fn add_tallies(
    book: &mut impl Book,
    digests: &mut Digests,
    (position, content): (Position, &[u8]),
    is_old: bool,
) {
    for (key, amount) in tallies_of(book, position, content, is_old) {
        digests.tally(key, amount);
        book.add_to_tally(key, amount, position.timestamp);
    }
}

impl<B: Book> Ledger<B> {
    /// Posts a commit, unless that has been done. If its record `IS_LOGGED`, it is also added to the sums and its
    /// Prepare is forgotten. All that takes one pass over the legs.
    #[inline(always)]
    pub(super) fn try_post<const IS_LOGGED: bool>(
        &mut self,
        number: PrepareNumber,
        timestamp: Timestamp,
    ) -> Result<(), Flaw> {
        let &mut Self { group, sharding, ref mut book, ref mut state, .. } = self;
        let (prepared, digests) =
            (state.prepared.get_mut(number).ok_or(NOT_OPEN)?, &mut state.digests);
        require(prepared.is_intact(), FLIPPED)?;
        let earlier = prepared.committed.replace(timestamp);
        if !IS_LOGGED {
            prepared.seal();
        }
        require(earlier.is_none_or(|it| it == timestamp), "an attempt commits at two timestamps")?;
        require(timestamp >= prepared.stamp, "an attempt commits below its Prepare")?;
        let (attempt, body, identity) =
            (prepared.attempt, &prepared.body, prepared.body.identity());
        let (position, is_own, mut are_open) =
            (Position { timestamp, identity }, attempt.owner == group, true);
        let mut summing = IS_LOGGED.then(|| Summing::of(&mut state.agreement, position));
        let (content, padded) = body.content(|posting| {
            are_open &= digests.has(posting.slot);
            if !is_own && let Some(summing) = &mut summing {
                summing.add(attempt.owner, posting.change);
            }
        });
        require(are_open, "its log posts to a wallet that it never opened")?;
        let mut legs = if is_own { Legs::of(padded) } else { Legs::NONE };
        let mut add_leg = |leg: Leg| {
            if let Some(summing) = &mut summing
                && let peer = sharding.group_of(leg.wallet)
                && peer != group
            {
                summing.add(peer, leg.change);
            }
        };
        let mut sum = |leg: Leg| {
            if leg.wallet != identity.owner {
                add_leg(leg)
            }
        };
        let (bytes, mut broken) = (body.bytes(), None);
        if earlier.is_none() {
            body.for_each_posting(|posting @ Posting { slot, change, .. }| {
                let Account { wallet, balance, .. } = book.account(slot);
                let state = || book.account(slot).state(book.amendments(slot), 0);
                let is_stray = is_own && !legs.skip_to(Leg { wallet, change }, &mut sum);
                let by_amount = checks::broken_by_posting(balance, change, state)
                    .filter(|&rule| rule != Rule::NoOverdraft || !may_pass_limit(content, wallet));
                if let Some(rule) = is_stray.then_some(Rule::BalancedLegs).or(by_amount) {
                    broken.get_or_insert((rule, wallet, slot));
                }
                digests.post(wallet, balance, position, posting);
                book.post(slot, position, change);
            });
        }
        if is_own && !legs.sum_to_zero(sum) {
            broken.get_or_insert((Rule::BalancedLegs, identity.owner, 0));
        }
        if earlier.is_none() {
            if is_own {
                let decision = PackedDecision::confirmed(position, attempt.serial, content);
                digests.decide(&decision);
                book.decide_packed(&decision);
            }
            if !content.is_empty() && (!is_own || legs.rest().may_have_plan()) {
                let is_old = state.agreement.repairs.is_old(number);
                add_tallies(book, digests, (position, content), is_old);
            }
            if let Some((rule, wallet, slot)) = broken.filter(|_| state.breach.is_none()) {
                // A wrong balance in this book would look the same, and is this replica's fault alone.
                digests.check_segment(book, digest::segment_of(slot))?;
                state.breach = Some(Breach { rule, wallet, timestamp });
            }
            state.decided(group, number, Some(timestamp))?;
        }
        if IS_LOGGED {
            self.prepared_bytes -= bytes;
            self.state.prepared.remove(number);
        }
        Ok(())
    }
}
