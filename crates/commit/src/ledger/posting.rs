//! What a commit writes to the book: its postings, its tallies, and in the owner's group its decision.

use meridian_model::packing::Unpacker;
use meridian_model::{
    Action, Draw, DrawNote, GroupId, Identity, Kind, Leg, OpenHold, Position, Sharding, Step,
    Transfer, WalletId, WalletState,
};
use meridian_money::{ActionKind, fits_any_terms};
use meridian_protocol::ports::{
    Book, Breach, PackedDecision, Posted, Rule, Serial, Slot, Tally, TallyKey,
};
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
        if let Action::Amend(amendment) = action
            && let Some(slot) = book.find(wallet)
        {
            add(Tally::Amended { slot, at, amendment }, 1);
        } else if let Some((id, expiry)) =
            plan.hold.filter(|_| action.released() != 0 || action.reserved() != 0)
            && let Some(slot) = book.find(wallet)
        {
            let hold = original.unwrap_or(Identity { id, ..identity });
            for OpenHold { hold, amount, expiry } in action.hold_changes((hold, expiry), position) {
                add(Tally::Held { slot, at }, amount);
                add(Tally::Hold { slot, expiry, hold, at }, amount);
                add(Tally::Expiring { expiry, slot }, amount);
            }
        }
    }
    if let Some(&Kind::Replace { hold, .. }) = transfer.as_ref().and_then(Transfer::kind)
        && book.find(hold.owner).is_some()
    {
        add(Tally::Replaced { hold, by: identity.id }, 1);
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

/// So many Commits are fetched into the cache together.
const COMMITS_AT_ONCE: usize = 96;
const _: () = assert!(COMMITS_AT_ONCE <= u128::BITS as usize);
/// The Commits of a few sections come by turns, and each section is tested only once for all of them.
const CHECKED_MAX: usize = 4;

/// The parts of a ledger that a commit writes to. Its steps serve a Prepare in a section and a single one alike.
struct Poster<'a, B> {
    group: GroupId,
    sharding: Sharding,
    book: &'a mut B,
    digests: &'a mut Digests,
    agreement: &'a mut Agreement,
    breach: &'a mut Option<Breach>,
}

/// Returns whether the commit is yet to be posted. It has been posted ahead of the log at `earlier`, if at all.
#[inline(always)]
fn is_unposted(
    stamp: Timestamp,
    earlier: Option<Timestamp>,
    timestamp: Timestamp,
) -> Result<bool, Flaw> {
    require(earlier.is_none_or(|it| it == timestamp), "an attempt commits at two timestamps")?;
    require(timestamp >= stamp, "an attempt commits below its Prepare")?;
    Ok(earlier.is_none())
}

impl<B: Book> Poster<'_, B> {
    /// Returns the leg that it was.
    #[inline(always)]
    fn post(&mut self, position: Position, posting: Posting, content: &[u8]) -> Result<Leg, Flaw> {
        let Posting { slot, change, .. } = posting;
        require(self.digests.has(slot), "its log posts to a wallet that it never opened")?;
        let Posted { wallet, balance } = self.book.post(slot, position, change);
        self.digests.post(wallet, balance, position, posting);
        if !fits_any_terms(balance, change) {
            self.check_amount(position.timestamp, posting, balance, content)?;
        }
        Ok(Leg { wallet, change })
    }

    /// `balance` is from before the posting.
    #[inline(never)]
    fn check_amount(
        &mut self,
        at: Timestamp,
        posting: Posting,
        balance: i64,
        content: &[u8],
    ) -> Result<(), Flaw> {
        let (Posting { slot, change, .. }, account) = (posting, self.book.account(posting.slot));
        let state = WalletState { posted: balance, ..account.state(self.book.amendments(slot), 0) };
        match checks::broken_by_posting(state, change) {
            Some(Rule::NoOverdraft) if may_pass_limit(content, account.wallet) => Ok(()),
            Some(rule) => self.note_breach(Breach { rule, wallet: account.wallet, timestamp: at }),
            None => Ok(()),
        }
    }

    #[cold]
    fn note_breach(&mut self, breach: Breach) -> Result<(), Flaw> {
        if self.breach.is_none() {
            // A wrong balance in this book would look the same, and is this replica's fault alone.
            let slot = self.book.find(breach.wallet).unwrap_or(0);
            self.digests.check_segment(self.book, digest::segment_of(slot))?;
            *self.breach = Some(breach);
        }
        Ok(())
    }

    /// For a transfer of our own, whose `content` comes with the bytes behind it too. It is posted if it `is_new`,
    /// and added to the sums if it `IS_LOGGED`. Returns whether a plan may be left to post.
    #[inline(always)]
    fn commit_own<const IS_LOGGED: bool>(
        &mut self,
        (position, serial, is_new): (Position, Serial, bool),
        postings: impl Iterator<Item = Posting>,
        (content, padded): (&[u8], &[u8]),
        room: &mut Vec<Leg>,
    ) -> Result<bool, Flaw> {
        let legs = Legs::of(padded, room);
        if is_new {
            self.post_own(position, serial, postings, content, &legs)?;
        }
        let may_have_plan = is_new && legs.rest.may_have_plan();
        if IS_LOGGED {
            self.sum_own(position, room);
        }
        Ok(may_have_plan)
    }

    #[inline(always)]
    fn post_own(
        &mut self,
        position @ Position { timestamp, identity }: Position,
        serial: Serial,
        postings: impl Iterator<Item = Posting>,
        content: &[u8],
        legs: &Legs,
    ) -> Result<(), Flaw> {
        let (mut next, rule) = (0, Rule::BalancedLegs);
        for posting in postings {
            let leg @ Leg { wallet, .. } = self.post(position, posting, content)?;
            if !legs.skip_to(&mut next, leg) {
                self.note_breach(Breach { rule, wallet, timestamp })?;
            }
        }
        if !legs.sum_to_zero() {
            self.note_breach(Breach { rule, wallet: identity.owner, timestamp })?;
        }
        let decision = PackedDecision::confirmed(position, serial, content);
        self.digests.decide(&decision);
        self.book.decide_packed(&decision);
        super::labels::index_keys(self.book, self.digests, &decision);
        Ok(())
    }

    /// For a commit of our own that is in the log.
    #[inline(always)]
    fn sum_own(&mut self, position: Position, legs: &mut [Leg]) {
        // The owner's own leg may be anywhere, so it is left out without a branch.
        let mut others = 0;
        for at in 0..legs.len() {
            legs[others] = legs[at];
            others += usize::from(legs[at].wallet != position.identity.owner);
        }
        let summing = Summing::of(position);
        for &Leg { wallet, change } in &legs[..others] {
            let peer = self.sharding.group_of(wallet);
            if peer != self.group {
                self.agreement.add_to_sum(peer, summing.second, summing.hash_of(change));
            }
        }
    }

    /// The same for another group's.
    #[inline(always)]
    fn sum_remote(
        &mut self,
        owner: GroupId,
        position: Position,
        postings: impl Iterator<Item = Posting>,
    ) {
        let summing = Summing::of(position);
        for Posting { change, .. } in postings {
            self.agreement.add_to_sum(owner, summing.second, summing.hash_of(change));
        }
    }

    #[cold]
    fn add_tallies(&mut self, number: PrepareNumber, position: Position, content: &[u8]) {
        let is_old = self.agreement.repairs.is_old(number);
        for (key, amount) in tallies_of(self.book, position, content, is_old) {
            self.digests.tally(key, amount);
            self.book.add_to_tally(key, amount, position.timestamp);
        }
    }

    #[inline(never)]
    fn post_rows<const IS_LOGGED: bool, const IS_OWN: bool>(
        &mut self,
        section: &mut OpenSection,
        commits: &[(PrepareNumber, Timestamp)],
        room: &mut Vec<Leg>,
    ) -> Result<(), Flaw> {
        let (first, head, rows, mut states) = section.parts();
        for &(number, timestamp) in commits {
            let row = (number - first) as usize;
            let earlier = states.commit::<IS_LOGGED>(row, timestamp).ok_or(NOT_OPEN)?;
            let is_new = is_unposted(head.stamp_of(row), earlier, timestamp)?;
            let (position, postings) =
                (Position { timestamp, identity: rows.identity(row) }, postings_of(rows, row));
            if IS_OWN {
                let (serial, content) = (head.attempt(rows, row).serial, rows.content(row));
                if self.commit_own::<IS_LOGGED>(
                    (position, serial, is_new),
                    postings,
                    content,
                    room,
                )? {
                    self.add_tallies(number, position, content.0);
                }
                continue;
            }
            for posting in postings {
                if is_new {
                    self.post(position, posting, &[])?;
                }
                if IS_LOGGED {
                    self.sum_remote(head.owner, position, std::iter::once(posting));
                }
            }
        }
        Ok(())
    }
}

impl<B: Book> Ledger<B> {
    #[inline(always)]
    fn poster(&mut self) -> (Poster<'_, B>, &mut OpenPrepares, &mut Vec<Leg>) {
        let State { prepared, digests, agreement, breach, .. } = &mut self.state;
        let (group, sharding, book) = (self.group, self.sharding, &mut self.book);
        (Poster { group, sharding, book, digests, agreement, breach }, prepared, &mut self.legs)
    }

    /// If their records `IS_LOGGED`, they are also added to the sums, and their Prepares are forgotten.
    #[inline(never)]
    pub(super) fn post_in_order<const IS_LOGGED: bool>(
        &mut self,
        commits: &[(PrepareNumber, Timestamp)],
    ) -> Result<(), Flaw> {
        if IS_LOGGED {
            self.state.agreement.fetch_sums(commits.len());
        }
        let mut unfetched = if commits.len() > 1 { commits.len() } else { 0 };
        // The sections that were last found intact, and how many commits have had their wallets fetched.
        let (mut checked, mut done, mut fetched) = ([PrepareNumber::MAX; CHECKED_MAX], 0, 0);
        while done < commits.len() {
            if done == fetched {
                if commits.len() - unfetched <= done {
                    unfetched = self.state.prepared.fetch_sections(&commits[done..]);
                }
                fetched = (commits.len() - unfetched).min(done + COMMITS_AT_ONCE);
                self.fetch_wallets(&commits[done..fetched]);
            }
            let next = &commits[done..fetched];
            done += match self.state.prepared.run_at_start_of(next) {
                Some((at, run)) => self
                    .post_from_section::<IS_LOGGED>(at, run, &mut checked)
                    .map(|()| run.len())?,
                None => self.post_single::<IS_LOGGED>(next[0].0, next[0].1).map(|()| 1)?,
            };
        }
        Ok(())
    }

    #[inline(always)]
    fn post_from_section<const IS_LOGGED: bool>(
        &mut self,
        at: usize,
        commits: &[(PrepareNumber, Timestamp)],
        checked: &mut [PrepareNumber; CHECKED_MAX],
    ) -> Result<(), Flaw> {
        let (mut poster, prepared, room) = self.poster();
        prepared.change_section(at, |section| {
            if !checked.contains(&section.first) {
                require(section.is_intact(), FLIPPED)?;
                checked.rotate_right(1);
                checked[0] = section.first;
            }
            match section.head.owner == poster.group {
                true => poster.post_rows::<IS_LOGGED, true>(section, commits, room),
                false => poster.post_rows::<IS_LOGGED, false>(section, commits, room),
            }
        })?;
        if !self.state.rides.is_empty() {
            for &(number, timestamp) in commits {
                self.state.decided(self.group, number, Some(timestamp))?;
            }
        }
        Ok(())
    }

    #[inline(never)]
    pub(super) fn post_single<const IS_LOGGED: bool>(
        &mut self,
        number: PrepareNumber,
        timestamp: Timestamp,
    ) -> Result<(), Flaw> {
        let (mut poster, open, room) = self.poster();
        let prepared = open.get_mut(number).ok_or(NOT_OPEN)?;
        require(prepared.is_intact(), FLIPPED)?;
        let &mut Prepared { attempt, stamp, ref body, committed } = prepared;
        let (is_new, is_own) =
            (is_unposted(stamp, committed, timestamp)?, attempt.owner == poster.group);
        let position = Position { timestamp, identity: body.identity() };
        let (postings, content) = (|| body.iter_postings(), body.content(|_| {}));
        let may_have_plan = if is_own {
            poster.commit_own::<IS_LOGGED>(
                (position, attempt.serial, is_new),
                postings(),
                content,
                room,
            )?
        } else {
            if is_new {
                postings().try_for_each(|it| poster.post(position, it, content.0).map(drop))?;
            }
            if IS_LOGGED {
                poster.sum_remote(attempt.owner, position, postings());
            }
            is_new
        };
        if may_have_plan && !content.0.is_empty() {
            poster.add_tallies(number, position, content.0);
        }
        if IS_LOGGED {
            open.remove(number);
        } else {
            prepared.committed = Some(timestamp);
            prepared.seal();
        }
        if is_new { self.state.decided(self.group, number, Some(timestamp)) } else { Ok(()) }
    }

    /// It lists the slots first, because only loads that lie close together overlap.
    #[inline(never)]
    fn fetch_wallets(&self, mut commits: &[(PrepareNumber, Timestamp)]) {
        let (open, mut slots, mut count) = (&self.state.prepared, [0; 256], 0);
        let mut add = |slot| {
            slots[count % slots.len()] = slot;
            count += 1;
        };
        let (all, mut singles) = (commits, 0u128);
        while let [(number, _), rest @ ..] = commits {
            let Some((at, run)) = open.run_at_start_of(commits) else {
                open.prefetch_single(*number, 0);
                singles |= 1 << (all.len() - commits.len());
                commits = rest;
                continue;
            };
            let section @ OpenSection { first, rows, .. } = open.section(at);
            if section.committed((number - first) as usize).is_none() {
                for &(number, _) in run {
                    rows.postings((number - first) as usize).for_each(|it| add(rows.slot(it)));
                }
            }
            commits = &commits[run.len()..];
        }
        while singles != 0 {
            let single = open.get(all[singles.trailing_zeros() as usize].0);
            single.and_then(|it| it.body.prefetch_tail());
            let unposted = single.filter(|it| it.committed.is_none());
            unposted.inspect(|it| it.body.for_each_posting(|it| add(it.slot)));
            singles &= singles - 1;
        }
        let slots = &slots[..count.min(slots.len())];
        self.state.digests.fetch_sums(slots);
        self.book.prefetch_all(slots);
    }
}
