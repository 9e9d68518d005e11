//! Who goes first on a wallet. `models/precedence.pml` has the argument.
//!
//! **A step that is in doubt puts off the later steps that could keep it so, and no others.** The claims that are left
//! then run out, so it is decided in the end. An [override](super::operations) does that from the start, and any
//! other step once it starves. Debits do it to ordinary steps by a [drain](super::waiting), and all else takes a [`Turn`].
//!
//! Claims may be *stuck*, as when their group has stopped. **An ordinary step that depends on those puts off nobody,**
//! since that could not help it. A claim counts as stuck once it has outlasted the wallet's patience, which doubles
//! whenever such a claim ends after all. So claims that are only slow starve nobody.

use meridian_model::{Amendment, WalletState};
use meridian_money::{ActionKind, Allowance};
use meridian_protocol::ports::{Book, Slot};
use meridian_protocol::timing;
use meridian_time::{Span, Timestamp};

use super::contended::{Claim, ContendedWallet};
use super::limits::room_for;
use super::operations::Override;
use super::step::Step;
use super::sums::Sums;
use super::waiting::DRAGGING;
use super::{Age, Escrow, EscrowVerdict, Horizon};
use crate::ledger::Posting;

/// A turn lasts no longer unless its step comes back, which it never does if it was declined elsewhere.
const ABSENCE_MAX: Span = Span::from_secs(1);
/// Further ones put off later steps only while they are in the wallet's queue.
const OVERRIDING_TURNS_MAX: usize = 8;
const DOUBLINGS_MAX: u8 = 6;

/// The open claims with stamps up to `until`.
#[derive(Clone, Copy, Default)]
struct Earliest {
    until: Timestamp,
    sums: Sums,
    count: usize,
}

/// A step that has starved. It keeps its turn between its attempts and resends.
#[derive(Clone, Copy)]
pub struct Turn {
    age: Age,
    kind: ActionKind,
    change: i64,
    overrides: Option<Override>,
    /// An ordinary step goes before the overrides that are asked for after this, by this leader's clock.
    /// Its age would not do, since its sender can keep an old one alive.
    began: Timestamp,
    until: Timestamp,
    /// It puts off nobody for their sake.
    earlier_claims: Earliest,
}

/// What a ruling, which changes nothing, has found of its step's turn.
pub enum TurnNote {
    Wanted(Turn),
    Over(Age),
}

#[derive(Default)]
pub struct Precedence {
    /// Of at most one ordinary step.
    turns: Vec<Turn>,
    stuck: Earliest,
    has_stuck_claim_ended: bool,
    doublings: u8,
    wanted_until: Timestamp,
}

impl Earliest {
    fn remove(&mut self, stamp: Timestamp, sums: Sums, has_ended: bool) -> bool {
        let is_among = stamp <= self.until;
        if is_among {
            (self.sums, self.count) = (self.sums - sums, self.count - usize::from(has_ended));
        }
        is_among
    }

    fn extend(&mut self, wallet: &ContendedWallet, until: Timestamp) {
        let later =
            wallet.claims.range(wallet.claims.partition_point(|it| it.stamp <= self.until)..);
        for &claim in later.take_while(|it| it.stamp <= until).filter(|it| it.is_open) {
            self.sums = self.sums + wallet.operations.sums_of(claim);
            (self.until, self.count) = (claim.stamp, self.count + 1);
        }
    }
}

impl Turn {
    /// The rest of an age may change between attempts.
    fn is_of(&self, age: Age) -> bool {
        self.age.tie_break == age.tie_break
    }

    fn goes_before(&self, age: Age) -> bool {
        match self.age.is_ordinary && !age.is_ordinary {
            true => self.began < age.since,
            false => self.age < age && !self.is_of(age),
        }
    }

    fn depends_on(&self, amendment: Amendment) -> bool {
        match amendment {
            Amendment::Status(_) | Amendment::Freeze(_) => true,
            Amendment::MaxBalance(_) => self.change > 0,
            Amendment::OverdraftLimit(_) | Amendment::DebitLimit(_) => self.change < 0,
        }
    }
}

impl Precedence {
    pub fn stuck(&self) -> Option<Sums> {
        (self.stuck.count > 0).then_some(self.stuck.sums)
    }

    pub fn has_turns(&self) -> bool {
        !self.turns.is_empty()
    }

    /// For a claim whose Abort is on its way to the log.
    pub fn forgo(&mut self, stamp: Timestamp, sums: Sums) {
        self.stuck.remove(stamp, sums, false);
        self.turns.iter_mut().for_each(|it| _ = it.earlier_claims.remove(stamp, sums, false));
    }

    #[cold]
    pub fn release(&mut self, claim: Claim, sums: Sums, is_committed: bool) {
        self.has_stuck_claim_ended |= self.stuck.remove(claim.stamp, sums, true);
        // Or a transfer that needs its turn on two wallets could lose at each in turn.
        self.turns.retain(|it| !it.is_of(claim.age) || !is_committed && it.overrides.is_none());
        self.turns.iter_mut().for_each(|it| _ = it.earlier_claims.remove(claim.stamp, sums, true));
    }
}

impl<B: Book> Step<'_, B> {
    fn turns(&self) -> impl Iterator<Item = &Turn> {
        let all = self.contended().and_then(|it| it.precedence.as_ref()).into_iter();
        all.flat_map(|it| &it.turns).filter(|it| self.horizon.overdue <= it.until)
    }

    /// For a step that could be claimed, or would wait.
    pub fn by_precedence(&self) -> EscrowVerdict {
        let Some(contended) = self.contended() else { return EscrowVerdict::Claim };
        let age = self.request.age;
        let own_turn = self.turns().find(|it| it.is_of(age) && it.age.is_ordinary);
        let waiting = contended.queue.overrides().map(|(place, it)| (place.0, it));
        let mut overrides =
            waiting.chain(self.turns().filter_map(|it| Some((it.age, it.overrides?))));
        let stops_this = |(other, it): (Age, Override)| {
            other < age
                && other.tie_break != age.tie_break
                && own_turn.is_none_or(|turn| !turn.goes_before(other))
                && self.would_hold_up(it)
        };
        if !self.posting.kind.amends() && overrides.any(stops_this) {
            EscrowVerdict::Yield
        } else if !self.turns().any(|it| it.goes_before(age) && self.would_leave_in_doubt(it)) {
            EscrowVerdict::Claim
        } else if self.overrides().is_some() {
            // In the queue it puts off later steps meanwhile.
            EscrowVerdict::Wait
        } else {
            EscrowVerdict::Yield
        }
    }

    fn would_hold_up(&self, waiting: Override) -> bool {
        let Posting { kind, change, .. } = self.whole;
        let own = Sums::of(kind, change, 0);
        let may_pass = |limit, more| self.may_pass(limit, more + own.debits);
        let mut terms = [self.wallet].into_iter().chain(self.amended());
        terms.any(|wallet| waiting.waits_for(wallet, self.sums() + own, (kind, change), may_pass))
    }

    fn would_leave_in_doubt(&self, turn: &Turn) -> bool {
        match self.overrides() {
            _ if turn.overrides.is_some() => false,
            Some(Override::Terms(amendment)) => turn.depends_on(amendment),
            Some(Override::Debit(_)) if turn.change < 0 => true,
            _ => turn.change > 0 && self.posting.change != 0 && self.would_tip(self.wallet, turn),
        }
    }

    /// Whether it would leave a credit's room in doubt, together with the other claims since that took its turn.
    fn would_tip(&self, wallet: WalletState, credit: &Turn) -> bool {
        let stuck = self
            .contended()
            .and_then(|it| it.precedence.as_ref())
            .map(|it| it.stuck)
            .unwrap_or_default();
        let earlier = credit.earlier_claims;
        let ending_soon =
            if stuck.until < earlier.until { earlier.sums - stuck.sums } else { Sums::default() };
        let lasting = self.sums() - ending_soon + Sums::of(self.whole.kind, self.whole.change, 0);
        let is_in_doubt =
            |claims| room_for(wallet, claims, credit.kind, credit.change) == Allowance::Undecided;
        is_in_doubt(lasting) && !is_in_doubt(stuck.sums)
    }

    /// `own` is what the ruling would be if no other step went first.
    pub fn note_turn(&self, own: EscrowVerdict, ruling: EscrowVerdict) {
        let (Posting { slot, change, kind }, age) = (self.posting, self.request.age);
        let (now, overrides) = (self.horizon.overdue, self.overrides());
        if ruling < EscrowVerdict::Wait || now == Timestamp::MAX {
            return;
        }
        let (has_turn, stuck) = (self.turns().any(|it| it.is_of(age)), self.stuck());
        let is_beside_an_override = self.contended().is_some_and(|it| it.operations.amendments > 0)
            || self.sums().privileged_debits > stuck.unwrap_or_default().privileged_debits;
        let is_near_cap =
            own == EscrowVerdict::Yield && change > 0 && self.wallet.limits.max_balance.is_some();
        let is_wanted = matches!(ruling, EscrowVerdict::Wait | EscrowVerdict::Yield)
            && (overrides.is_some()
                || is_near_cap
                || is_beside_an_override
                || has_turn && stuck.is_none());
        let (waited, starving) = (now - age.since, self.escrow.starving);
        let note = if is_wanted && waited >= starving {
            // The longer it has been under way, the longer it rests between attempts.
            let until = now + waited.max(starving * 2).min(ABSENCE_MAX);
            let (began, earlier_claims) = (now + starving, Earliest::default());
            TurnNote::Wanted(Turn { age, kind, change, overrides, began, until, earlier_claims })
        } else if has_turn {
            TurnNote::Over(age)
        } else {
            return;
        };
        self.escrow.turn_notes.borrow_mut().push_back((slot, note));
    }
}

impl Escrow {
    /// Returns whether there were any.
    #[inline]
    pub fn follow_turn_notes(&mut self) -> bool {
        let Some((slot, note)) = self.turn_notes.get_mut().pop_front() else { return false };
        match note {
            TurnNote::Wanted(turn) => self.give_turn(slot, turn),
            TurnNote::Over(age) => self.end_turn(slot, age),
        }
        true
    }

    #[cold]
    fn give_turn(&mut self, slot: Slot, mut turn: Turn) {
        self.watched.insert(slot);
        let wallet = self.wallets.contend(slot);
        let mut precedence = wallet.precedence.take().unwrap_or_default();
        let (turns, now) = (&mut precedence.turns, turn.began - self.starving);
        turns.retain(|it| now <= it.until);
        if let Some(kept) = turns.iter_mut().find(|it| it.is_of(turn.age)) {
            (kept.age, kept.until) = (turn.age, turn.until);
        } else {
            let most = if turn.age.is_ordinary { 1 } else { OVERRIDING_TURNS_MAX };
            let rivals = || turns.iter().filter(|it| it.age.is_ordinary == turn.age.is_ordinary);
            let youngest = rivals().map(|it| it.age).max().filter(|_| rivals().count() >= most);
            if youngest.is_none_or(|it| turn.age < it) {
                turns.retain(|it| Some(it.age) != youngest);
                let waiting = wallet.queue.overrides().map(|(place, _)| place.0.since);
                turn.began = waiting.fold(turn.began, Ord::max);
                turn.earlier_claims.extend(wallet, Timestamp::MAX);
                turns.push(turn);
            }
        }
        wallet.precedence = Some(precedence);
    }

    /// For a transfer of our own that has its answer.
    #[inline]
    pub fn end_turns(&mut self, postings: &[Posting], age: impl FnOnce() -> Age) {
        if !self.watched.is_empty() {
            let age = age();
            postings.iter().for_each(|it| self.end_turn(it.slot, age));
        }
    }

    fn end_turn(&mut self, slot: Slot, age: Age) {
        if let Some(wallet) = self.wallets.contended_mut(slot)
            && let Some(precedence) = &mut wallet.precedence
            && precedence.turns.extract_if(.., |it| it.is_of(age)).count() > 0
        {
            wallet.wake(slot, &mut self.woken);
        }
    }

    /// At every tick.
    pub fn review_precedence(&mut self, horizon: Horizon) {
        for &slot in &self.watched {
            let Some(wallet) = self.wallets.contended_mut(slot) else { continue };
            // An override may be waiting for a turn to lapse, or for the sum of its wallet's debits.
            if wallet.review_precedence(horizon, self.starving) || wallet.queue.has_overrides() {
                wallet.wake(slot, &mut self.woken);
            }
        }
    }
}

impl ContendedWallet {
    /// Ends the turns that have lapsed, and finds the claims that are stuck. Returns whether any claim is old.
    pub fn review_precedence(
        &mut self,
        Horizon { overdue: now, .. }: Horizon,
        starving: Span,
    ) -> bool {
        if now == Timestamp::MAX {
            return false;
        }
        let patience = timing::ATTEMPT_STRANDED + starving * DRAGGING;
        let has_old_claim = self.claims.front().is_some_and(|it| it.stamp <= now - patience);
        if let Some(mut it) = self.precedence.take().or_else(|| has_old_claim.then(Box::default)) {
            it.turns.retain(|turn| now <= turn.until);
            if std::mem::take(&mut it.has_stuck_claim_ended) {
                (it.stuck, it.doublings) =
                    (Earliest::default(), DOUBLINGS_MAX.min(it.doublings + 1));
            }
            it.stuck.extend(self, now - patience * (1 << it.doublings));
            if has_old_claim || it.has_turns() {
                it.wanted_until = now + ABSENCE_MAX;
            }
            self.precedence = (now <= it.wanted_until).then_some(it);
        }
        has_old_claim
    }
}
