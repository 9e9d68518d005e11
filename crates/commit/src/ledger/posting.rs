//! What a commit writes to the book: its postings, its tallies, and in the owner's group its decision.

use meridian_model::packing::Unpacker;
use meridian_model::{
    Action, Draw, DrawNote, GroupId, Identity, Leg, Position, Sharding, Step, Transfer, WalletId,
    WalletState, prefetch_together,
};
use meridian_money::ActionKind;
use meridian_protocol::ports::{
    Account, Book, Breach, PackedDecision, Rule, Slot, Tally, TallyKey,
};
use meridian_protocol::wire::AttemptId;
use meridian_time::Timestamp;

use super::agreement::{Agreement, Summing};
use super::checks::{self, Legs, require};
use super::open_section::OpenSection;
use super::repairs::old_draws;
use super::{
    Digests, FLIPPED, Flaw, Ledger, NOT_OPEN, OpenPrepares, Posting, PrepareNumber, Prepared,
    State, digest, postings_of,
};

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

/// So many Commits are fetched into the cache together.
const COMMITS_AT_ONCE: usize = 64;

/// A Prepare that has committed, wherever it lies.
struct Committed<'a, P> {
    number: PrepareNumber,
    attempt: AttemptId,
    stamp: Timestamp,
    position: Position,
    /// The timestamp at which it has been posted ahead of the log.
    earlier: Option<Timestamp>,
    postings: P,
    /// And the same with the bytes behind it.
    content: (&'a [u8], &'a [u8]),
}

/// The parts of a ledger that a commit writes to.
struct Poster<'a, B> {
    group: GroupId,
    sharding: Sharding,
    book: &'a mut B,
    digests: &'a mut Digests,
    agreement: &'a mut Agreement,
    breach: &'a mut Option<Breach>,
}

impl<B: Book> Poster<'_, B> {
    /// Posts a commit, unless that has been done. If its record `IS_LOGGED`, it is also added to the sums.
    #[inline(always)]
    fn post<const IS_LOGGED: bool>(
        &mut self,
        committed: Committed<impl Iterator<Item = Posting>>,
    ) -> Result<(), Flaw> {
        let Committed { number, attempt, stamp, position, earlier, postings, content } = committed;
        let (Position { timestamp, identity }, (content, padded)) = (position, content);
        require(earlier.is_none_or(|it| it == timestamp), "an attempt commits at two timestamps")?;
        require(timestamp >= stamp, "an attempt commits below its Prepare")?;
        let &mut Self { group, sharding, ref mut book, ref mut digests, .. } = self;
        let (is_own, is_new) = (attempt.owner == group, earlier.is_none());
        let mut summing = IS_LOGGED.then(|| Summing::of(self.agreement, position));
        let mut sum = |peer, change| {
            if let Some(summing) = summing.as_mut().filter(|_| peer != group) {
                summing.add(peer, change);
            }
        };
        let peer_of = |leg: Leg| match IS_LOGGED && leg.wallet != identity.owner {
            true => sharding.group_of(leg.wallet),
            false => group,
        };
        let (mut legs, mut broken) = (if is_own { Legs::of(padded) } else { Legs::NONE }, None);
        for posting @ Posting { slot, change, .. } in postings {
            sum(attempt.owner, change);
            if !is_new {
                continue;
            }
            require(digests.has(slot), "its log posts to a wallet that it never opened")?;
            let Account { wallet, balance, .. } = book.account(slot);
            book.post(slot, position, change);
            digests.post(wallet, balance, position, posting);
            let state = || WalletState {
                posted: balance,
                ..book.account(slot).state(book.amendments(slot), 0)
            };
            let is_stray =
                is_own && !legs.skip_to(Leg { wallet, change }, |it| sum(peer_of(it), it.change));
            let by_amount = checks::broken_by_posting(balance, change, state)
                .filter(|&rule| rule != Rule::NoOverdraft || !may_pass_limit(content, wallet));
            if let Some(rule) = is_stray.then_some(Rule::BalancedLegs).or(by_amount) {
                broken.get_or_insert((rule, wallet, slot));
            }
        }
        if is_own && !legs.sum_to_zero(|it| sum(peer_of(it), it.change)) {
            broken.get_or_insert((Rule::BalancedLegs, identity.owner, 0));
        }
        if !is_new {
            return Ok(());
        }
        if is_own {
            let decision = PackedDecision::confirmed(position, attempt.serial, content);
            digests.decide(&decision);
            book.decide_packed(&decision);
        }
        if !content.is_empty() && (!is_own || legs.rest().may_have_plan()) {
            let is_old = self.agreement.repairs.is_old(number);
            add_tallies(*book, digests, (position, content), is_old);
        }
        if let Some((rule, wallet, slot)) = broken.filter(|_| self.breach.is_none()) {
            // A wrong balance in this book would look the same, and is this replica's fault alone.
            digests.check_segment(*book, digest::segment_of(slot))?;
            *self.breach = Some(Breach { rule, wallet, timestamp });
        }
        Ok(())
    }

    /// Posts the first of the commits for as long as they are of the section's rows. Returns how many those were.
    #[inline(always)]
    fn post_rows<const IS_LOGGED: bool>(
        &mut self,
        section: &mut OpenSection,
        commits: &[(PrepareNumber, Timestamp)],
    ) -> Result<usize, Flaw> {
        for (count, &(number, timestamp)) in commits.iter().enumerate() {
            let Some(row) = section.row_of(number) else { return Ok(count) };
            let OpenSection { head, rows, .. } = &*section;
            self.post::<IS_LOGGED>(Committed {
                number,
                attempt: head.attempt(rows, row),
                stamp: head.stamp_of(row),
                position: Position { timestamp, identity: rows.identity(row) },
                earlier: section.committed(row),
                postings: postings_of(rows, row),
                content: rows.content(row),
            })?;
            match IS_LOGGED {
                true => section.remove(row),
                false => section.set_committed(row, timestamp),
            }
        }
        Ok(commits.len())
    }
}

impl<B: Book> Ledger<B> {
    #[inline(always)]
    fn poster(&mut self) -> (Poster<'_, B>, &mut OpenPrepares) {
        let State { prepared, digests, agreement, breach, .. } = &mut self.state;
        let (group, sharding, book) = (self.group, self.sharding, &mut self.book);
        (Poster { group, sharding, book, digests, agreement, breach }, prepared)
    }

    /// If their records `IS_LOGGED`, their Prepares are forgotten.
    #[inline(never)]
    pub(super) fn post_in_order<const IS_LOGGED: bool>(
        &mut self,
        commits: &[(PrepareNumber, Timestamp)],
    ) -> Result<(), Flaw> {
        // The section that was last found intact.
        let mut checked = None;
        for mut rest in commits.chunks(COMMITS_AT_ONCE) {
            self.prefetch_wallets(rest);
            while let [(number, timestamp), ..] = *rest {
                let count = match self.state.prepared.place_of(number) {
                    Some((at, _)) => self.post_from_section::<IS_LOGGED>(at, rest, &mut checked)?,
                    None => self.post_single::<IS_LOGGED>(number, timestamp).map(|()| 1)?,
                };
                rest = &rest[count..];
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn post_from_section<const IS_LOGGED: bool>(
        &mut self,
        at: usize,
        commits: &[(PrepareNumber, Timestamp)],
        checked: &mut Option<PrepareNumber>,
    ) -> Result<usize, Flaw> {
        let (mut poster, prepared) = self.poster();
        let count = prepared.change_section(at, |section| {
            require(
                checked.replace(section.first) == Some(section.first) || section.is_intact(),
                FLIPPED,
            )?;
            poster.post_rows::<IS_LOGGED>(section, commits)
        })?;
        if !self.state.rides.is_empty() {
            for &(number, timestamp) in &commits[..count] {
                self.state.decided(self.group, number, Some(timestamp))?;
            }
        }
        Ok(count)
    }

    #[inline(never)]
    pub(super) fn post_single<const IS_LOGGED: bool>(
        &mut self,
        number: PrepareNumber,
        timestamp: Timestamp,
    ) -> Result<(), Flaw> {
        let (mut poster, open) = self.poster();
        let prepared = open.get_mut(number).ok_or(NOT_OPEN)?;
        require(prepared.is_intact(), FLIPPED)?;
        let &mut Prepared { attempt, stamp, ref body, committed: earlier } = prepared;
        let position = Position { timestamp, identity: body.identity() };
        let (postings, content) = (body.iter_postings(), body.content(|_| {}));
        poster.post::<IS_LOGGED>(Committed {
            number,
            attempt,
            stamp,
            position,
            earlier,
            postings,
            content,
        })?;
        if IS_LOGGED {
            open.remove(number);
        } else {
            prepared.committed = Some(timestamp);
            prepared.seal();
        }
        match earlier {
            None => self.state.decided(self.group, number, Some(timestamp)),
            Some(_) => Ok(()),
        }
    }

    #[inline(always)]
    fn prefetch_wallets(&self, commits: &[(PrepareNumber, Timestamp)]) {
        let (open, mut last) = (&self.state.prepared, None::<&OpenSection>);
        prefetch_together(|| {
            for &(number, _) in commits {
                let place = last.and_then(|it| Some((it, it.row_of(number)?)));
                let search = || open.place_of(number).map(|(at, row)| (open.section(at), row));
                if let Some((section, row)) = place.or_else(search) {
                    let rows = &last.insert(section).rows;
                    if section.committed(row).is_none() {
                        rows.postings(row).for_each(|it| self.book.prefetch(rows.slot(it)));
                    }
                } else if let Some(single) = open.get(number).filter(|it| it.committed.is_none()) {
                    single.body.for_each_posting(|posting| self.book.prefetch(posting.slot));
                }
            }
        });
    }
}
