//! A *slice* is all that one batch of a front's small reads asks of this group.
//!
//! Each wallet in it is a read of its own, under the rules of [`blocked`](super::blocked) and [`strong`](super::strong).
//! But the slice takes one pass, waits once for its confirmation, and is answered in a few messages: one with the
//! wallets that nothing held up, and more as the claims on the others end.
//! A wallet that waits for long, or for anything unusual, leaves the slice and waits singly.
//!
//! An answer also says for how long the balance stays the same. **With no later posting, that is up to the floor, the
//! lease and the wallet's oldest claim.** So a read whose other wallet has moved up seldom has to ask again.
//! Across regions the confirmation takes a round trip, and that end is worked out again when it has come.
//! `models/slices.pml` has that rule.

use std::collections::VecDeque;

use meridian_model::{Endpoint, Few, WalletId};
use meridian_protocol::Caller;
use meridian_protocol::ports::{Book, Safeguard, Slot};
use meridian_protocol::wire::{Answer, FrontRound, Query, ReadMode, Slice, SliceRow};
use meridian_time::{Span, Timestamp};

use super::Leader;
use super::blocked::{Obstacle, Read};
use super::ended_claims::EndedClaims;
use super::strong::Confirmation;

/// A slice is passed over whenever any claims have ended, and so only this often. Its wallets then wait where that costs nothing.
const LOOKS_MAX: u8 = 24;
/// Across regions an ordinary claim lasts for a round trip or two, and many others end meanwhile.
const FAR_LOOKS_MAX: u8 = 160;
/// A thorough sweep counts as so many looks, in one region and across them.
const LOOKS_PER_SWEEP: u8 = LOOKS_MAX / 2;
/// So many wallets are fetched into the cache together.
const FETCHED: usize = 16;

/// A wallet of a slice that has no answer yet.
#[derive(Clone, Copy)]
struct Pending {
    wallet: WalletId,
    slot: Slot,
    place: u16,
    at: Timestamp,
    /// As [`Confirmation::voted`].
    voted: Option<Timestamp>,
}

struct OpenSlice {
    caller: Caller,
    at: Timestamp,
    confirmation: Option<Confirmation>,
    unsent: Few<SliceRow>,
    /// The wallets of those, if their answers are to be [extended](Leader::extend_answers). Otherwise empty.
    slots: Few<Slot>,
    pending: Vec<Pending>,
    looks: u8,
}

impl OpenSlice {
    fn len(&self) -> usize {
        self.unsent.len() + self.pending.len()
    }

    fn caller_of(&self, place: u16) -> Caller {
        Caller { call: Slice::call_of(self.caller.call, place), ..self.caller }
    }
}

#[derive(Default)]
pub struct Slices {
    /// In the order of their rounds.
    unconfirmed: VecDeque<OpenSlice>,
    /// Their fronts' rounds, side by side for a quick search.
    rounds: VecDeque<Option<FrontRound>>,
    unconfirmed_wallets: usize,
    /// Those that may be answered, and have wallets that are blocked.
    confirmed: Vec<OpenSlice>,
    /// Since those were last looked at.
    pub(super) ended: EndedClaims,
}

impl Slices {
    pub fn are_blocked(&self) -> bool {
        !self.confirmed.is_empty()
    }

    /// Whether any is held up by a claim on this wallet.
    pub fn wait_for(&self, slot: Slot) -> bool {
        self.unconfirmed
            .iter()
            .chain(&self.confirmed)
            .flat_map(|it| &it.pending)
            .any(|it| it.slot == slot)
    }

    /// All voters have answered this round, so its slices may have fewer claims to wait for.
    pub(super) fn wake_those_of(&mut self, round: FrontRound) {
        let is_its =
            |it: &&OpenSlice| it.confirmation.is_some_and(|it| it.front_round == Some(round));
        for it in self.confirmed.iter().filter(is_its).flat_map(|it| &it.pending) {
            self.ended.add(it.slot);
        }
    }

    pub fn fronts(&self) -> impl Iterator<Item = Endpoint> {
        self.unconfirmed.iter().chain(&self.confirmed).map(|it| it.caller.front)
    }
}

impl<B: Book> Leader<'_, B> {
    pub(crate) fn read_slice(&mut self, caller: Caller, at: Timestamp, asked: &Slice) {
        if self.leadership.reads.slices.unconfirmed_wallets >= self.waiting_reads_max() {
            return self.answer(caller, at, Answer::Again);
        }
        self.raise_floor_for_read(at);
        let (confirmation, voted) = match asked.how {
            ReadMode::Strong(round) => (Some(self.confirmation(round)), Some(self.voted())),
            _ => (None, None),
        };
        let (unsent, slots, pending) = (Few::default(), Few::default(), vec![]);
        let mut slice = OpenSlice { caller, at, confirmation, unsent, slots, pending, looks: 0 };
        let waits_for_far_round =
            self.spans_regions() && confirmation.is_some_and(|it| it.front_round.is_none());
        slice.slots.reserve_exact(if waits_for_far_round { asked.wallets.len() } else { 0 });
        slice.unsent.reserve_exact(asked.wallets.len());
        let is_leased = at <= self.readable() || !self.lane.turn.keeps(Safeguard::Lease);
        let may_wait = !self.lane.turn.unpacks_at_random();
        let settled = self.settled_until().max(at);
        let mut lookups = std::mem::take(&mut self.leadership.lookups);
        lookups.wallets.extend_from_slice(&asked.wallets);
        self.find_all(&mut lookups);
        let mut stuck = Few::default();
        let named = asked.wallets.iter().zip(asked.places.iter());
        for ((&wallet, &place), found) in named.zip(&lookups.found) {
            let (book, escrow) = (&self.ledger.book, &self.leadership.escrow);
            let Some(&(slot, ref account)) = found.as_ref().filter(|_| is_leased) else {
                self.read_singly(slice.caller_of(place), at, wallet, asked.how);
                continue;
            };
            let is_old = account.opened_at <= at;
            if is_old && book.ceiling(slot) <= at && !escrow.has_claims(slot) {
                let balance = account.balance;
                slice.unsent.push(SliceRow { place, balance, from: at, until: settled });
            } else if is_old && may_wait {
                let pending = Pending { wallet, slot, place, at, voted: None };
                if self.read_busy_wallet(&mut slice, pending, voted) && self.is_stuck(slot, at) {
                    stuck.push(place);
                }
            } else {
                self.read_singly(slice.caller_of(place), at, wallet, asked.how);
            }
            if waits_for_far_round && slice.slots.len() < slice.unsent.len() {
                slice.slots.push(slot);
            }
        }
        self.leadership.lookups = lookups;
        if !stuck.is_empty() {
            self.answer(caller, at, Answer::Stuck(stuck));
        }
        self.lane.turn.counters.reads_blocked += slice.pending.len() as u64;
        match confirmation {
            _ if slice.len() == 0 => {}
            Some(confirmation) if !self.is_confirmed_by_front(confirmation) => {
                let reads = &mut self.leadership.reads;
                reads.unconfirmed.needs_round = true;
                reads.slices.unconfirmed_wallets += slice.len();
                reads.slices.unconfirmed.push_back(slice);
                reads.slices.rounds.push_back(confirmation.front_round);
            }
            _ => self.send_slice(slice),
        }
    }

    #[cold]
    fn read_singly(&mut self, caller: Caller, at: Timestamp, wallet: WalletId, how: ReadMode) {
        self.lane.turn.counters.reads_unpacked += 1;
        self.read(caller, at, &Query::Balances { wallets: [wallet].into_iter().collect(), how });
    }

    /// For one that has a claim or a later posting. `voted` is set if the read is strong. Returns whether it may wait for a claim.
    #[inline]
    fn read_busy_wallet(
        &mut self,
        slice: &mut OpenSlice,
        mut it: Pending,
        voted: Option<Timestamp>,
    ) -> bool {
        if let Some(voted) = voted {
            if self.leadership.reads.blocked.has_strong(slice.caller_of(it.place)) {
                return true;
            }
            it.at = self.move_up(it.at, it.slot, voted);
            it.voted = self.last_decided_elsewhere(it.slot, voted);
        }
        let result = self.try_wallet(&mut it, slice.confirmation);
        let is_blocked = result.is_err();
        match result {
            Ok(row) => slice.unsent.push(row),
            Err(Obstacle::Claim(_)) => slice.pending.push(it),
            Err(obstacle) => {
                self.lane.turn.counters.reads_blocked += 1;
                self.wait_singly(slice, it, obstacle)
            }
        }
        is_blocked
    }

    #[inline(always)]
    fn try_wallet(
        &mut self,
        it: &mut Pending,
        confirmation: Option<Confirmation>,
    ) -> Result<SliceRow, Obstacle> {
        if let Some(of_slice) = confirmation.filter(|_| it.voted.is_some())
            && let Some(voted) = self.voted_by_front(of_slice)
        {
            it.voted = it.voted.min(Some(voted));
        }
        let claim = self.leadership.escrow.oldest_claim(it.slot).unwrap_or(Timestamp::MAX);
        if let Some(voted) = it.voted {
            if claim <= voted {
                return Err(Obstacle::Claim(it.slot));
            }
            (it.at, it.voted) = (self.move_up_again(it.at, it.slot, voted), None);
        }
        self.require_lease(it.at)?;
        if claim <= it.at {
            return Err(Obstacle::Claim(it.slot));
        }
        let book = &self.ledger.book;
        let (balance, until) = match book.ceiling(it.slot) <= it.at {
            true => {
                (book.account(it.slot).balance, self.settled_until().min(claim - Span::NANOSECOND))
            }
            false => (self.leadership.reads.served.balance(book, it.slot, it.at)?, it.at),
        };
        Ok(SliceRow { place: it.place, balance, from: it.at, until: until.max(it.at) })
    }

    /// The floor has risen since they were read. A read's other wallet may be far away, and have moved up meanwhile.
    fn extend_answers(&self, slice: &mut OpenSlice) {
        let (book, escrow, settled) =
            (&self.ledger.book, &self.leadership.escrow, self.settled_until());
        let slots = std::mem::take(&mut slice.slots);
        for (rows, slots) in slice.unsent.chunks_mut(FETCHED).zip(slots.chunks(FETCHED)) {
            slots.iter().for_each(|&it| book.prefetch(it));
            escrow.fetch(slots.iter().copied());
            for (row, &slot) in rows.iter_mut().zip(slots) {
                if book.ceiling(slot) <= row.from {
                    let claim = escrow.oldest_claim(slot).unwrap_or(Timestamp::MAX);
                    row.until = row.until.max(settled.min(claim - Span::NANOSECOND));
                }
            }
        }
    }

    #[inline]
    fn spans_regions(&self) -> bool {
        self.lane.turn.config.topology.regions > 1
    }

    /// Neither we nor a successor will stamp anything new at or below this.
    #[inline]
    fn settled_until(&self) -> Timestamp {
        self.leadership.floor.min(self.readable())
    }

    #[cold]
    fn wait_singly(&mut self, slice: &OpenSlice, it: Pending, obstacle: Obstacle) {
        self.lane.turn.counters.reads_unpacked += 1;
        let has_moved_up = it.at > slice.at;
        let mut confirmation =
            slice.confirmation.map(|of| Confirmation { voted: it.voted, has_moved_up, ..of });
        // It has one obstacle from now on, and the last answer to its round may free it before any claim ends.
        let round = confirmation.as_mut().and_then(|of| self.heed_front_round(of, it.at).err());
        let obstacle = round.unwrap_or(obstacle);
        confirmation.inspect(|&it| self.leadership.reads.unconfirmed.ask_majority(it));
        self.block_balance(
            slice.caller_of(it.place),
            Read { at: it.at, confirmation },
            it.wallet,
            obstacle,
        );
    }

    /// For one that is confirmed. It stays open if some of its wallets are blocked.
    fn send_slice(&mut self, mut slice: OpenSlice) {
        self.send_rows(&mut slice);
        if !slice.pending.is_empty() {
            self.leadership.reads.slices.confirmed.push(slice);
        }
    }

    #[inline]
    fn send_rows(&mut self, slice: &mut OpenSlice) {
        if !slice.unsent.is_empty() {
            self.answer(slice.caller, slice.at, Answer::Slice(std::mem::take(&mut slice.unsent)));
        }
    }

    /// At those of its wallets on which a claim has `ended`. Unless it `may_wait`, all that are still blocked leave it.
    fn look_again(&mut self, slice: &mut OpenSlice, ended: &EndedClaims, may_wait: bool) {
        let is_due = |it: &Pending| !may_wait || ended.may_have(it.slot);
        let mut pending = std::mem::take(&mut slice.pending);
        let due = pending.iter().filter(|it| is_due(it)).map(|it| it.slot);
        self.leadership.escrow.fetch(due.clone());
        let count = due.inspect(|&it| self.ledger.book.prefetch(it)).count();
        self.lane.turn.counters.reads_retried += count as u64;
        pending.retain_mut(|it| {
            if !is_due(it) {
                return true;
            }
            match self.try_wallet(it, slice.confirmation) {
                Ok(row) => {
                    if slice.unsent.is_empty() {
                        slice.unsent.reserve_exact(count);
                    }
                    slice.unsent.push(row)
                }
                Err(Obstacle::Claim(_)) if may_wait => return true,
                Err(obstacle) => self.wait_singly(slice, *it, obstacle),
            }
            false
        });
        slice.pending = pending;
    }

    /// After an event that may have ended a claim.
    pub(super) fn retry_slices(&mut self) {
        if self.leadership.reads.slices.ended.is_empty() {
            return;
        }
        let ended = std::mem::take(&mut self.leadership.reads.slices.ended);
        let mut slices = std::mem::take(&mut self.leadership.reads.slices.confirmed);
        let looks_max = if self.spans_regions() { FAR_LOOKS_MAX } else { LOOKS_MAX };
        // Many slices wait for one popular wallet, whose claims end all the time.
        let mut last = None;
        slices.retain_mut(|slice| {
            let mut oldest_claim = |slot| match last {
                Some((same, claim)) if same == slot => claim,
                _ => last.insert((slot, self.leadership.escrow.oldest_claim(slot))).1,
            };
            let may_be_free = |it: &Pending| {
                ended.may_have(it.slot) && oldest_claim(it.slot).is_none_or(|claim| claim > it.at)
            };
            slice.looks = slice.looks.saturating_add(1);
            let may_be_free = slice.pending.iter().any(may_be_free);
            let may_wait = slice.looks < looks_max && !self.lane.turn.unpacks_at_random();
            if may_be_free || !may_wait {
                self.look_again(slice, &ended, may_wait);
                self.send_rows(slice);
            }
            !slice.pending.is_empty()
        });
        self.leadership.reads.slices.confirmed = slices;
    }

    /// So a quiet group, which has few events, keeps no slice open for long either.
    pub(crate) fn age_slices(&mut self) {
        self.leadership.reads.slices.ended = EndedClaims::ALL;
        for slice in &mut self.leadership.reads.slices.confirmed {
            slice.looks = slice.looks.saturating_add(LOOKS_PER_SWEEP);
        }
    }

    #[inline]
    pub(super) fn send_confirmed_slices(&mut self) {
        let round = self.leadership.reads.unconfirmed.confirmed;
        let is_confirmed = |it: &mut OpenSlice| it.confirmation.is_none_or(|it| it.round <= round);
        while let Some(slice) = self.leadership.reads.slices.unconfirmed.pop_front_if(is_confirmed)
        {
            self.leadership.reads.slices.rounds.pop_front();
            self.confirm_slice(slice);
        }
    }

    pub(super) fn send_slices_of(&mut self, round: FrontRound) {
        while let Some(at) =
            self.leadership.reads.slices.rounds.iter().rposition(|&it| it == Some(round))
        {
            let slices = &mut self.leadership.reads.slices;
            slices.rounds.remove(at);
            let slice = slices.unconfirmed.remove(at).expect("each has its round");
            self.confirm_slice(slice);
        }
    }

    fn confirm_slice(&mut self, mut slice: OpenSlice) {
        self.leadership.reads.slices.unconfirmed_wallets -= slice.len();
        self.extend_answers(&mut slice);
        if !slice.pending.is_empty() {
            let may_wait = !self.lane.turn.unpacks_at_random();
            self.look_again(&mut slice, &EndedClaims::ALL, may_wait);
        }
        self.send_slice(slice);
    }
}
