//! Escrow: what undecided attempts have claimed of each wallet, and who waits for them.
//!
//! [`step`] says whether a leg fits, cannot fit, or depends on what is undecided, and [`precedence`] who then
//! goes first. An ordinary credit never waits. A debit that depends on undecided credits
//! may *ride*: it draws what it lacks from particular ones, and commits only if they do, and later.
//! **No unit of money is given to two debits**, so none overdraws at its timestamp.
//!
//! A credit that may overflow tries again later, or waits if it is the oldest.
//! So that an empty wallet cannot bring that about, a
//! large credit is claimed only once it is *backed*: its payers have been seen to hold the money.
//!
//! Only what is left waits, on every wallet that could hold it up: see [`waiting`]. Deadlock is
//! avoided by wait-die: see [`Escrow::may_park`].

mod age;
mod contended;
mod limits;
mod lows;
mod operations;
mod plain;
mod precedence;
mod queue;
mod step;
mod sums;
mod table;
mod waiting;
mod windows;

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};

use meridian_model::{Action, Identity, Kind, Plan, Reason, WalletId, WalletStatus};
use meridian_money::{ActionKind, is_within_limits_at_a_glance};
use meridian_protocol::Budget;
use meridian_protocol::ports::{Account, Book, Slot};
use meridian_protocol::wire::AttemptId;
use meridian_time::{Span, Timestamp};
use rustc_hash::FxHashMap;

use super::tables::shrink_after_burst;
use crate::ledger::{Posting, PrepareNumber};
use crate::money::{Fit, Funds, Undecided};
pub use age::{Age, RetryAges};
use contended::{Claim, ContendedWallet};
use operations::OperationClaims;
use precedence::TurnNote;
use sums::Sums;
use table::{ClaimTable, Claims};

/// How many riders may wait to be decided one after another. A chain grows at the pace of its
/// quickest links and is decided at that of its slowest, and meanwhile nobody can be declined.
const CHAIN_MAX: u32 = 20;
/// A strong read looks at so many of a wallet's claims, and takes any older one for another group's.
const CLAIMS_SEARCHED: usize = 16;
/// A listed claim is fetched so many releases before its own.
const RELEASES_AHEAD: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Waiter {
    /// One of our own transfers. It has prepared nothing anywhere, so it may always wait.
    Own(Identity),
    RemoteAttempt(AttemptId),
}

/// The part of a transfer that wants to claim its legs here.
#[derive(Clone, Copy)]
pub struct ClaimRequest<'a> {
    pub postings: &'a [Posting],
    /// Of an operation of our own.
    pub kind: Option<&'a Kind>,
    /// Of any operation. It has at least the steps of these postings.
    pub plan: Option<&'a Plan>,
    pub age: Age,
    /// Its request's stamp, below which it cannot be declined.
    pub stamp: Timestamp,
    pub may_ride: bool,
    /// Whether its debits in other groups have been claimed, or have passed a trial.
    pub is_backed: bool,
    /// Whether it must leave its queues as soon as wait-die is against it.
    pub is_watched: bool,
}

/// What counts as old at this moment.
#[derive(Clone, Copy)]
pub struct Horizon {
    /// Nothing rides on a wallet with an older claim. If that claim is stuck, it would hold up its
    /// riders, and theirs, in wallet after wallet.
    pub lately: Timestamp,
    /// No later request is declined in the past yet, since its money may be on the way.
    pub overdue: Timestamp,
    /// Every posting so far is at or below this, and every new stamp above.
    pub floor: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EscrowVerdict {
    Claim,
    /// It is covered once it has [drawn on credits](Escrow::draw).
    Ride,
    /// It has a credit that is large or near a cap, and is not backed.
    Unbacked,
    Wait,
    /// Whether its credit to this wallet overflows depends on undecided claims.
    MayOverflow(Slot),
    /// It must try again later, since it cannot wait in a queue, or another step goes first.
    Yield,
    /// The same, but it depends on claims that are stuck. So it holds up nobody meanwhile.
    Stuck,
    Decline(Slot),
    /// The wallet could not have paid at this timestamp.
    DeclineAt(Slot, Timestamp),
    /// A decline for anything but a lack of funds.
    Forbidden(WalletId, Reason),
    Overflow(Slot),
}

/// The Prepare that makes a claim.
#[derive(Clone, Copy)]
pub struct Claimant {
    pub prepare: PrepareNumber,
    pub stamp: Timestamp,
    pub age: Age,
    /// Whether this tenure began its attempt, so that nobody hears of its commit before it is posted here.
    pub is_ours: bool,
    /// Whether debits may ride on its credits. All its own debits must have been claimed already.
    /// Then it is all but certain, and it can wait for no rider.
    pub is_funded: bool,
    /// One more than that of the deepest credit that those debits ride on, or 0 if they do not.
    pub depth: u32,
}

/// Money that a rider has taken from an undecided credit.
struct Draw {
    credit: PrepareNumber,
    slot: Slot,
    stamp: Timestamp,
    amount: i64,
    depth: u32,
}

/// Where the last of a Prepare's claims is likely to be, which spares the search among its wallet's others.
#[derive(Clone, Copy, Default)]
pub struct Place(u32);

impl Place {
    pub fn of(claims: &[Claimed]) -> Self {
        Self(claims.last().map_or(0, |it| it.hint))
    }
}

/// All that it takes to release one claim of a section's row.
#[derive(Clone, Copy)]
pub struct Claimed {
    pub slot: Slot,
    hint: u32,
}

/// A claim, its stamp, and the timestamp at which it has committed.
pub type Committed = (Claimed, Timestamp, Timestamp);

pub struct Escrow {
    starving: Span,
    wallets: ClaimTable,
    windows: RefCell<windows::Windows>,
    /// Those that may keep their low balances, or have a precedence.
    watched: BTreeSet<Slot>,
    turn_notes: RefCell<VecDeque<(Slot, TurnNote)>>,
    /// By the rider's stamp.
    draws: FxHashMap<Timestamp, Vec<Draw>>,
    /// Wallets with a queue, whose claims or waiters have changed.
    pub woken: Vec<Slot>,
    /// The stamps and wallets of new waiters. Some have no claim to wait for, but only the time.
    alarms: VecDeque<(Timestamp, Slot)>,
    /// The highest that has rung. None rings twice, so it stays overdue even if the clock goes back.
    pub rung: Timestamp,
}

impl Escrow {
    pub fn new(starving: Span, seed: u64) -> Self {
        Self {
            starving,
            wallets: ClaimTable::new(seed),
            windows: RefCell::default(),
            watched: BTreeSet::new(),
            turn_notes: RefCell::default(),
            draws: FxHashMap::default(),
            woken: vec![],
            alarms: VecDeque::new(),
            rung: Timestamp::ZERO,
        }
    }

    /// `needed` is about the most claims that there have lately been.
    pub fn shrink(&mut self, needed: usize) {
        self.forget_unwanted_lows();
        self.wallets.shrink(needed);
        shrink_after_burst(&mut self.draws, needed);
    }

    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        self.wallets.prefetch_entry(slot);
    }

    /// Brings what a ruling or a read needs of these wallets into the cache.
    #[inline(always)]
    pub fn fetch(&self, slots: impl Iterator<Item = Slot> + Clone) {
        self.wallets.fetch_entries(slots.clone());
        slots.for_each(|it| self.wallets.prefetch_claims(it));
    }

    /// Whether anything that was read has failed its [parity](crate::parity).
    #[inline(always)]
    pub fn has_met_flip(&self) -> bool {
        self.wallets.has_met_flip.get()
    }

    #[cfg(feature = "sabotage")]
    pub fn flip_bit(&mut self, slot: Slot) {
        self.wallets.flip_bit(slot);
    }

    fn contended(&self, slot: Slot) -> Option<&ContendedWallet> {
        self.wallets.get(slot)?.contended()
    }

    /// `at` is the stamp that a claim or a decline would get. Holds that expire before it count for nothing.
    #[inline(always)]
    pub fn rule(
        &self,
        history @ (book, _): (&impl Book, &Budget),
        claim_request: ClaimRequest,
        at: Timestamp,
        horizon: impl Fn() -> Horizon,
    ) -> EscrowVerdict {
        if claim_request
            .postings
            .iter()
            .all(|&it| self.is_unhindered(book, book.account(it.slot), it, at))
        {
            debug_assert_eq!(
                self.weigh(history, &claim_request, at, horizon()),
                EscrowVerdict::Claim
            );
            return EscrowVerdict::Claim;
        }
        self.weigh(history, &claim_request, at, horizon())
    }

    /// Whether it is a plain posting that fits with ease, on a wallet where nothing else goes on.
    #[inline(always)]
    pub fn is_unhindered(
        &self,
        book: &impl Book,
        account: Account,
        posting: Posting,
        at: Timestamp,
    ) -> bool {
        let Posting { slot, change, kind } = posting;
        let undecided = match self.wallets.get(slot) {
            Some(Claims::Contended(it)) if it.is_restricted() || it.drain.is_some() => {
                return false;
            }
            Some(claims) => claims.undecided(),
            None => Undecided::default(),
        };
        let held = if change >= 0 { 0 } else { book.unspendable(slot, at) };
        let wallet = account.state(book.amendments(slot), held);
        let funds = Funds::of(wallet, undecided);
        (kind, wallet.status) == (ActionKind::Post, WalletStatus::Open)
            && matches!(funds.fit(change), Fit::Fits)
            && !funds.is_large(change)
            && is_within_limits_at_a_glance(wallet, undecided, change)
    }

    /// It reads no claim, and errs towards yes.
    #[inline]
    pub fn has_claims(&self, slot: Slot) -> bool {
        self.wallets.has(slot)
    }

    #[inline]
    pub fn is_short(
        &self,
        book: &impl Book,
        Posting { slot, change, .. }: Posting,
        at: Timestamp,
    ) -> bool {
        funds(book, slot, at, self.wallets.get(slot)).fit(change) == Fit::Short
    }

    /// Covers a bid that was just ruled [`EscrowVerdict::Ride`]. Its claim, with this stamp, must follow
    /// at once. Returns the credits that it rides on, and its depth.
    pub fn draw(
        &mut self,
        book: &impl Book,
        postings: &[Posting],
        stamp: Timestamp,
    ) -> (Vec<PrepareNumber>, u32) {
        let mut draws = vec![];
        for &Posting { slot, change, .. } in
            postings.iter().filter(|it| it.change < 0 && it.kind == ActionKind::Post)
        {
            let Some(claims) = self.wallets.get(slot) else { continue };
            // Riders that are void or inherited can take more than there is. Drawing for them too
            // would leave that money looking free once they are gone.
            let lacking =
                -i128::from(change) - funds(book, slot, stamp, Some(claims)).least().max(0);
            if lacking > 0 {
                self.wallets.contend(slot).draw(slot, lacking, &mut draws);
            }
        }
        // One credit may pay many of the wallets, and the record must not grow with both.
        let mut credits: Vec<_> = draws.iter().map(|draw| draw.credit).collect();
        credits.sort_unstable();
        credits.dedup();
        let depth = draws.iter().map(|draw| draw.depth.saturating_add(1)).max().unwrap_or(0);
        self.draws.insert(stamp, draws);
        (credits, depth)
    }

    /// Only a rider that was aborted has any still open.
    fn end_draws(&mut self, stamp: Timestamp) {
        for draw in &self.draws.remove(&stamp).unwrap_or_default() {
            self.wallets
                .contended_mut(draw.slot)
                .expect("the rider has a claim on it")
                .call_off(draw);
        }
    }

    /// Its stamp is above that of every earlier claim. An operation has a `plan`.
    #[inline(always)]
    pub fn claim(
        &mut self,
        book: &impl Book,
        (postings, plan): (&[Posting], Option<&Plan>),
        by: Claimant,
    ) -> Place {
        let mut place = Place::default();
        for &posting in postings {
            place = Place(match plan.filter(|_| !OperationClaims::leave_out(posting.kind)) {
                Some(plan) => {
                    let action = plan.action_on(book.account(posting.slot).wallet);
                    self.claim_contended(posting, by, Some(action))
                }
                None => self.claim_one(posting, &by).hint,
            });
        }
        place
    }

    /// For a posting that [counts only by its amount](OperationClaims::leave_out).
    #[inline(always)]
    pub fn claim_one(&mut self, posting: Posting, by: &Claimant) -> Claimed {
        let Posting { slot, change, kind } = posting;
        debug_assert!(OperationClaims::leave_out(kind));
        let hint =
            if by.depth == 0 { self.wallets.add_plain(slot, (change, kind), by) } else { None };
        Claimed { slot, hint: hint.unwrap_or_else(|| self.claim_contended(posting, *by, None)) }
    }

    #[inline(never)]
    fn claim_contended(
        &mut self,
        Posting { slot, change, kind }: Posting,
        by: Claimant,
        action: Option<Action>,
    ) -> u32 {
        let (contended, claim) = (self.wallets.contend(slot), Claim::new(change, kind, by));
        if claim.spare > 0 || contended.queue.watched > 0 {
            contended.wake(slot, &mut self.woken);
        }
        if let Some(action) = action {
            contended.operations.add(claim, action);
        }
        contended.add(claim)
    }

    /// Frees the money of a claim whose Abort is in the batch. Whatever is ruled from now on is logged
    /// behind that, and stands or falls with it. Reads are not logged, so for them the claim stays.
    pub fn forgo(&mut self, postings: &[Posting], stamp: Timestamp) {
        self.end_draws(stamp);
        for &Posting { slot, .. } in postings {
            let contended = self.wallets.contend(slot);
            contended.forgo(stamp);
            contended.wake(slot, &mut self.woken);
        }
    }

    /// A commit must have been posted to the book.
    #[inline(always)]
    pub fn release(
        &mut self,
        postings: &[Posting],
        stamp: Timestamp,
        place: Place,
        committed: Option<Timestamp>,
    ) {
        if !self.draws.is_empty() {
            self.end_draws(stamp);
        }
        for &Posting { slot, .. } in postings {
            if !self.wallets.remove_plain(slot, stamp, place) {
                self.release_contended(slot, stamp, place, committed);
            }
        }
    }

    /// The same for rows of sections, which ride on nothing. It empties the list.
    #[inline]
    pub fn release_all(&mut self, claims: &mut Vec<Committed>) {
        self.wallets.fetch_entries(claims.iter().map(|it| it.0.slot));
        let mut left = 0;
        for at in 0..claims.len() {
            let claim @ (Claimed { slot, hint }, ..) = claims[at];
            if !self.wallets.remove_lone(slot, hint) {
                self.wallets.prefetch_claims(slot);
                (claims[left], left) = (claim, left + 1);
            }
        }
        claims.truncate(left);
        for (at, &(Claimed { slot, hint }, stamp, timestamp)) in claims.iter().enumerate() {
            let soon =
                if at == 0 { 0 } else { at + RELEASES_AHEAD }..left.min(at + RELEASES_AHEAD + 1);
            for (it, ..) in claims.get(soon).unwrap_or_default() {
                self.wallets.prefetch_claim(it.slot, it.hint);
            }
            if !self.wallets.remove_plain(slot, stamp, Place(hint)) {
                self.release_contended(slot, stamp, Place(hint), Some(timestamp));
            }
        }
        claims.clear();
    }

    #[inline(never)]
    fn release_contended(
        &mut self,
        slot: Slot,
        stamp: Timestamp,
        place: Place,
        committed: Option<Timestamp>,
    ) {
        let contended = self.wallets.contended_mut(slot).expect("it has claims");
        contended.remove(stamp, place, committed);
        contended.wake(slot, &mut self.woken);
        if contended.is_empty() {
            self.wallets.remove_if_empty(slot);
        }
    }

    /// The stamp of the oldest undecided Prepare on this wallet.
    #[inline]
    pub fn oldest_claim(&self, slot: Slot) -> Option<Timestamp> {
        let claims = self.wallets.get(slot)?;
        self.wallets
            .note(claims.contended().and_then(|it| it.claims.front()).is_none_or(Claim::is_intact));
        claims.oldest()
    }

    /// The wallet's undecided claims with stamps up to `at`, oldest first.
    pub fn claims_up_to(&self, slot: Slot, at: Timestamp) -> impl Iterator<Item = Claim> {
        let all = self.wallets.get(slot).into_iter().flat_map(Claims::all);
        let checked = all.inspect(|it| self.wallets.note(it.is_intact()));
        checked.take_while(move |it| it.stamp <= at).filter(|it| it.is_open)
    }

    /// A stamp up to `at` that none of the wallet's claims up to there is above, unless it [is ours](Claimant::is_ours).
    /// None only if they all are.
    #[inline]
    pub fn bound_of_foreign_claims(&self, slot: Slot, at: Timestamp) -> Option<Timestamp> {
        fn bound(
            newest_first: impl Iterator<Item = (Timestamp, bool)>,
            at: Timestamp,
        ) -> Option<Timestamp> {
            let mut counted = newest_first.zip(0..);
            let last = counted.find(|&((stamp, is_ours), count)| {
                count == CLAIMS_SEARCHED || stamp <= at && !is_ours
            });
            last.map(|((stamp, _), _)| stamp.min(at))
        }
        match self.wallets.get(slot)? {
            Claims::Plain(it) => (it.oldest_stamp() <= at).then(|| bound(it.newest_first(), at))?,
            Claims::Contended(it) => {
                let claims =
                    it.claims.range(..it.claims.partition_point(|it| it.stamp <= at)).rev();
                let open =
                    claims.inspect(|it| self.wallets.note(it.is_intact())).filter(|it| it.is_open);
                bound(open.map(|it| (it.stamp, it.is_ours)), at)
            }
        }
    }
}

#[inline(always)]
fn funds(book: &impl Book, slot: Slot, at: Timestamp, claims: Option<Claims>) -> Funds {
    Funds::of(
        crate::money::wallet_of(book, slot, at),
        claims.map_or_else(Undecided::default, Claims::undecided),
    )
}

impl<'a> Claims<'a> {
    #[inline]
    fn contended(self) -> Option<&'a ContendedWallet> {
        if let Self::Contended(contended) = self { Some(contended) } else { None }
    }

    /// Oldest first, with some that have been released.
    fn all(self) -> impl Iterator<Item = Claim> {
        let plain = if let Self::Plain(plain) = self { Some(plain.oldest_first()) } else { None };
        let contended = self.contended().into_iter().flat_map(|it| it.claims.iter().copied());
        plain.into_iter().flatten().chain(contended)
    }

    fn open(self) -> impl Iterator<Item = Claim> {
        self.all().filter(|it| it.is_open)
    }

    #[inline(always)]
    fn undecided(self) -> Undecided {
        match self {
            Self::Plain(plain) => plain.undecided(),
            Self::Contended(contended) => contended.undecided(),
        }
    }

    fn sums(self) -> Sums {
        let Undecided { debits, credits } = self.undecided();
        match self {
            Self::Plain(_) => Sums { debits, credits, ..Sums::default() },
            Self::Contended(it) => Sums { debits: it.debits, credits, ..it.operations.sums },
        }
    }

    /// What riders may still take of the credits.
    fn spare(self) -> i128 {
        self.contended()
            .map_or_else(|| self.open().map(|it| i128::from(it.spare)).sum(), |it| it.spare)
    }

    #[inline(always)]
    fn oldest(self) -> Option<Timestamp> {
        match self {
            Self::Plain(plain) => Some(plain.oldest_stamp()),
            Self::Contended(contended) => contended.claims.front().map(|claim| claim.stamp),
        }
    }

    fn is_moving(self, horizon: Horizon) -> bool {
        self.contended().is_none_or(|it| it.chain() < CHAIN_MAX)
            && self.oldest().is_some_and(|oldest| oldest >= horizon.lately)
    }

    fn lets_wait(self, age: Age) -> bool {
        self.contended()
            .map_or_else(|| self.open().all(|it| age < it.age), |it| it.lets_wait()(age))
    }
}
