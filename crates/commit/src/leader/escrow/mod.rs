//! Escrow: what undecided attempts have claimed of each wallet, and who waits for them.
//!
//! [`money`](crate::money) says whether a leg fits, cannot fit, or depends on what is undecided. This
//! is the scheduling around that rule. An ordinary credit never waits. A debit that depends on undecided credits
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
mod lows;
mod operations;
mod queue;
mod table;
mod waiting;

use std::cell::Cell;
use std::collections::{BTreeSet, VecDeque};

use meridian_model::{Identity, Kind, Reason, WalletId, WalletStatus};
use meridian_money::ActionKind;
use meridian_protocol::ports::{Account, Book, Slot};
use meridian_protocol::wire::AttemptId;
use meridian_time::{Span, Timestamp};
use rustc_hash::FxHashMap;

use super::tables::{Spares, shrink_after_burst};
use crate::ledger::{Posting, PrepareNumber};
use crate::money::{Fit, Funds, Undecided};
pub use age::{Age, RetryAges};
use contended::{Claim, ContendedWallet};
use table::SlotTable;

/// How many riders may wait to be decided one after another. A chain grows at the pace of its
/// quickest links and is decided at that of its slowest, and meanwhile nobody can be declined.
const CHAIN_MAX: u32 = 20;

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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EscrowVerdict {
    Claim,
    /// It is covered once it has [drawn on credits](Escrow::draw).
    Ride,
    /// It has a large credit, and is not backed.
    Unbacked,
    Wait,
    /// Whether its credit to this wallet overflows depends on undecided claims.
    MayOverflow(Slot),
    /// It pays a wallet that is being drained or is crowded, so it must try again later.
    Yield,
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

/// Where a claim is likely to be, which spares the search for its wallet and among that wallet's claims.
#[derive(Clone, Copy, Default)]
pub struct Place {
    wallet: u32,
    claim: u32,
}

/// Most wallets have one plain claim and no waiter, which needs no memory beyond the table's.
enum Claims {
    Lone(Claim),
    Contended(Box<ContendedWallet>),
}

pub struct Escrow {
    starving: Span,
    wallets: SlotTable<Claims>,
    /// Those that may keep their low balances.
    with_lows: BTreeSet<Slot>,
    /// Emptied ones. A popular wallet's contended state comes and goes with every batch.
    spare_contended: Spares<ContendedWallet>,
    /// By the rider's stamp.
    draws: FxHashMap<Timestamp, Vec<Draw>>,
    /// Wallets with a queue, whose claims or waiters have changed.
    pub woken: Vec<Slot>,
    /// The stamps and wallets of new waiters. Some have no claim to wait for, but only the time.
    alarms: VecDeque<(Timestamp, Slot)>,
    /// The highest that has rung. None rings twice, so it stays overdue even if the clock goes back.
    pub rung: Timestamp,
    /// Whether anything that was read has failed its [parity](crate::parity).
    pub has_met_flip: Cell<bool>,
}

impl Escrow {
    pub fn new(starving: Span, seed: u64) -> Self {
        Self {
            starving,
            wallets: SlotTable::new(seed),
            with_lows: BTreeSet::new(),
            spare_contended: Spares::default(),
            draws: FxHashMap::default(),
            woken: vec![],
            alarms: VecDeque::new(),
            rung: Timestamp::ZERO,
            has_met_flip: Cell::new(false),
        }
    }

    /// `needed` is about the most claims that there have lately been.
    pub fn shrink(&mut self, needed: usize) {
        self.forget_unwanted_lows();
        self.wallets.shrink(needed);
        shrink_after_burst(&mut self.draws, needed);
        self.spare_contended.retain(|contended| contended.claims.capacity() <= 8 * needed.max(16));
        self.spare_contended.shrink(needed);
    }

    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        self.wallets.prefetch(slot);
    }

    #[inline(always)]
    fn note(&self, is_intact: bool) {
        if !is_intact {
            self.has_met_flip.set(true);
        }
    }

    #[inline(always)]
    fn claims(&self, slot: Slot) -> Option<&Claims> {
        self.wallets.get(&slot).inspect(|claims| match claims {
            Claims::Lone(claim) => self.note(claim.is_intact()),
            Claims::Contended(contended) => self.note(contended.is_intact()),
        })
    }

    #[cfg(feature = "sabotage")]
    pub fn flip_bit(&mut self, slot: Slot) {
        match self.wallets.get_mut(&slot).expect("it has claims") {
            Claims::Lone(claim) => claim.change ^= 32,
            Claims::Contended(contended) => contended.debits ^= 64,
        }
    }

    fn contended(&self, slot: Slot) -> Option<&ContendedWallet> {
        self.claims(slot)?.contended()
    }

    /// `at` is the stamp that a claim or a decline would get. Holds that expire before it count for nothing.
    #[inline(always)]
    pub fn rule(
        &self,
        book: &impl Book,
        claim_request: ClaimRequest,
        at: Timestamp,
        horizon: impl Fn() -> Horizon,
    ) -> EscrowVerdict {
        if claim_request
            .postings
            .iter()
            .all(|&it| self.is_unhindered(book, book.account(it.slot), it, at))
        {
            debug_assert_eq!(self.weigh(book, claim_request, at, horizon), EscrowVerdict::Claim);
            return EscrowVerdict::Claim;
        }
        self.weigh(book, claim_request, at, horizon)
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
        let undecided = match self.claims(slot) {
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
    }

    #[inline(never)]
    fn weigh(
        &self,
        book: &impl Book,
        claim_request: ClaimRequest,
        at: Timestamp,
        horizon: impl Fn() -> Horizon,
    ) -> EscrowVerdict {
        let mut ruling = EscrowVerdict::Claim;
        for &posting @ Posting { slot, change, kind } in claim_request.postings {
            let claims = self.claims(slot);
            let contended = claims.and_then(Claims::contended);
            let is_plain = kind == ActionKind::Post;
            let held = if is_plain && change >= 0 { 0 } else { book.unspendable(slot, at) };
            let account = book.account(slot);
            let wallet = account.state(book.amendments(slot), held);
            if (!is_plain
                || wallet.status != WalletStatus::Open
                || contended.is_some_and(ContendedWallet::is_restricted))
                && let Some(found) =
                    operations::rule((account.wallet, wallet), posting, claims, claim_request)
            {
                ruling = ruling.max(found);
                continue;
            }
            let funds =
                Funds::of(wallet, claims.map_or_else(Undecided::default, Claims::undecided));
            let may_be_freed = || contended.is_some_and(|it| it.operations.releases > 0);
            let is_next = || !contended.is_some_and(|it| it.is_behind_older(claim_request.age));
            let can_ride = |lacking| {
                // A rider draws only what it lacks itself, so the wallet must owe nothing besides.
                claim_request.may_ride
                    && is_plain
                    && !funds.is_beyond_limit()
                    && contended.is_none_or(|it| it.operations.unlimited_debits == 0)
                    && claims.is_some_and(|it| lacking <= it.spare() && it.is_moving(horizon()))
            };
            ruling = ruling.max(match funds.fit(change) {
                Fit::Overflows => return EscrowVerdict::Overflow(slot),
                Fit::Short if !may_be_freed() => return EscrowVerdict::Decline(slot),
                Fit::Fits | Fit::MayOverflow
                    if !claim_request.is_backed && funds.is_large(change) =>
                {
                    EscrowVerdict::Unbacked
                }
                Fit::MayOverflow => EscrowVerdict::MayOverflow(slot),
                Fit::Fits if funds.crowds_out_small(change) => EscrowVerdict::Yield,
                Fit::Fits
                    if change > 0
                        && contended.is_some_and(|it| it.pauses_credits_of(claim_request.age)) =>
                {
                    EscrowVerdict::Yield
                }
                Fit::Fits if change >= 0 || is_next() => EscrowVerdict::Claim,
                Fit::Undecided { lacking } if is_next() && can_ride(lacking) => EscrowVerdict::Ride,
                // No lack of funds declines it, now or in the past.
                _ if kind == ActionKind::PostPrivileged => EscrowVerdict::Wait,
                _ if claim_request.stamp > horizon().overdue || may_be_freed() => {
                    EscrowVerdict::Wait
                }
                _ => {
                    let needed = funds.balance_needed_for(-i128::from(change));
                    let low = contended
                        .and_then(|it| it.lows.as_ref()?.short_of(needed, claim_request.stamp));
                    low.map_or(EscrowVerdict::Wait, |at| EscrowVerdict::DeclineAt(slot, at))
                }
            });
        }
        ruling
    }

    #[inline]
    pub fn is_short(
        &self,
        book: &impl Book,
        Posting { slot, change, .. }: Posting,
        at: Timestamp,
    ) -> bool {
        funds(book, slot, at, self.claims(slot)).fit(change) == Fit::Short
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
            let Some(claims) = self.wallets.get_mut(&slot) else { continue };
            // Riders that are void or inherited can take more than there is. Drawing for them too
            // would leave that money looking free once they are gone.
            let lacking =
                -i128::from(change) - funds(book, slot, stamp, Some(claims)).least().max(0);
            if lacking > 0 {
                claims.as_contended(&mut self.spare_contended).draw(slot, lacking, &mut draws);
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
            let claims = self.wallets.get_mut(&draw.slot).expect("the rider has a claim on it");
            claims.as_contended(&mut self.spare_contended).call_off(draw);
        }
    }

    /// Its stamp is above that of every earlier claim.
    #[inline(always)]
    pub fn claim(&mut self, postings: &[Posting], by: Claimant) -> Place {
        let (mut place, Claimant { prepare, stamp, age, is_ours, is_funded, depth }) =
            (Place::default(), by);
        for &Posting { slot, change, kind } in postings {
            let spare = if is_funded { change.max(0) } else { 0 };
            let claim = Claim {
                stamp,
                age,
                is_ours,
                is_open: true,
                is_forgone: false,
                change,
                kind,
                prepare,
                spare,
                depth,
                parity: 0,
            }
            .sealed();
            let entry;
            (entry, place.wallet) = self.wallets.entry(slot);
            match entry {
                entry @ None if kind == ActionKind::Post => *entry = Some(Claims::Lone(claim)),
                entry => {
                    let claims = entry
                        .get_or_insert_with(|| Claims::Contended(self.spare_contended.reused()));
                    let contended = claims.as_contended(&mut self.spare_contended);
                    place.claim = contended.add(claim);
                    if spare > 0 || contended.queue.watched > 0 {
                        contended.wake(slot, &mut self.woken);
                    }
                }
            }
        }
        place
    }

    /// Frees the money of a claim whose Abort is in the batch. Whatever is ruled from now on is logged
    /// behind that, and stands or falls with it. Reads are not logged, so for them the claim stays.
    pub fn forgo(&mut self, postings: &[Posting], stamp: Timestamp) {
        self.end_draws(stamp);
        for &Posting { slot, .. } in postings {
            let contended = self
                .wallets
                .get_mut(&slot)
                .expect("it was claimed")
                .as_contended(&mut self.spare_contended);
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
            let freed = self.wallets.update(slot, place.wallet, |claims| match claims {
                Claims::Lone(claim) => {
                    *self.has_met_flip.get_mut() |= !claim.is_intact();
                    assert!(
                        claim.stamp == stamp || !claim.is_intact(),
                        "released another attempt's claim"
                    );
                    true
                }
                Claims::Contended(contended) => {
                    contended.remove(stamp, place, committed);
                    contended.wake(slot, &mut self.woken);
                    contended.is_empty()
                }
            });
            if let Some(Claims::Contended(mut contended)) = freed {
                contended.reset();
                self.spare_contended.give_back(contended);
            }
        }
    }

    /// The stamp of the oldest undecided Prepare on this wallet.
    #[inline]
    pub fn oldest_claim(&self, slot: Slot) -> Option<Timestamp> {
        let claims = self.claims(slot)?;
        self.note(claims.contended().and_then(|it| it.claims.front()).is_none_or(Claim::is_intact));
        claims.oldest()
    }

    /// The wallet's undecided claims with stamps up to `at`, oldest first.
    #[inline]
    pub fn claims_up_to(
        &self,
        slot: Slot,
        at: Timestamp,
    ) -> impl DoubleEndedIterator<Item = &Claim> {
        let (lone, many) = match self.claims(slot) {
            None => (None, None),
            Some(Claims::Lone(claim)) => (Some(claim).filter(|it| it.stamp <= at), None),
            Some(Claims::Contended(it)) => {
                (None, Some(it.claims.range(..it.claims.partition_point(|it| it.stamp <= at))))
            }
        };
        let all = lone.into_iter().chain(many.into_iter().flatten());
        all.inspect(|it| self.note(it.is_intact())).filter(|it| it.is_open)
    }
}

#[inline(always)]
fn funds(book: &impl Book, slot: Slot, at: Timestamp, claims: Option<&Claims>) -> Funds {
    Funds::of(
        crate::money::wallet_of(book, slot, at),
        claims.map_or_else(Undecided::default, Claims::undecided),
    )
}

impl Claims {
    #[inline]
    fn contended(&self) -> Option<&ContendedWallet> {
        if let Self::Contended(contended) = self { Some(contended) } else { None }
    }

    #[inline]
    fn as_contended(&mut self, spares: &mut Spares<ContendedWallet>) -> &mut ContendedWallet {
        if let Self::Lone(claim) = *self {
            let mut contended = spares.reused();
            contended.add(claim);
            *self = Self::Contended(contended);
        }
        let Self::Contended(contended) = self else { unreachable!("it was just made so") };
        contended
    }

    #[inline]
    fn undecided(&self) -> Undecided {
        match self {
            &Self::Lone(Claim { change, .. }) => {
                Undecided { debits: -i128::from(change.min(0)), credits: change.max(0).into() }
            }
            Self::Contended(contended) => contended.undecided(),
        }
    }

    /// What riders may still take of the credits.
    #[inline]
    fn spare(&self) -> i128 {
        match self {
            Self::Lone(claim) => claim.spare.into(),
            Self::Contended(contended) => contended.spare,
        }
    }

    #[inline]
    fn oldest(&self) -> Option<Timestamp> {
        match self {
            Self::Lone(claim) => Some(claim.stamp),
            Self::Contended(contended) => contended.claims.front().map(|claim| claim.stamp),
        }
    }

    #[inline]
    fn is_moving(&self, horizon: Horizon) -> bool {
        let chain = match self {
            Self::Lone(claim) => claim.depth,
            Self::Contended(contended) => contended.chain(),
        };
        chain < CHAIN_MAX && self.oldest().is_some_and(|oldest| oldest >= horizon.lately)
    }

    fn lets_wait(&self, age: Age) -> bool {
        match self {
            Self::Lone(claim) => age < claim.age,
            Self::Contended(contended) => contended.lets_wait()(age),
        }
    }
}
