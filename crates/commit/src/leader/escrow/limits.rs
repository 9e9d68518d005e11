//! What escrow does about a wallet's cap, and its limit on debits. `models/limits.pml` has the argument.
//!
//! A debit that depends on undecided claims waits, as it would for funds. A credit must not, since debits may be
//! riding on its attempt's other credits. It gives way and comes back. If it starves, the wallet *keeps its turn*:
//! younger steps give way until it has committed, so its claims run out. **So the oldest is decided in the end.**

use meridian_model::{Reason, WalletId, WalletLimits, WalletState};
use meridian_money::{ActionKind, Allowance, Used};
use meridian_protocol::Budget;
use meridian_protocol::ports::{Book, Slot};
use meridian_time::{Span, Timestamp};

use super::windows::Question;
use super::{Age, Claims, Escrow, EscrowVerdict, Horizon};
use crate::ledger::Posting;
use crate::money::Undecided;

/// One that has been declined elsewhere never comes back.
const KEPT_MAX: Span = Span::from_secs(1);

#[derive(Clone, Copy)]
pub struct KeptTurn {
    age: Age,
    /// As [`Horizon::overdue`] tells the time.
    until: Timestamp,
    /// Whether it was kept or renewed since the last sweep.
    pub is_wanted: bool,
}

impl KeptTurn {
    /// The rest of an age may change between attempts.
    pub fn is_of(self, age: Age) -> bool {
        self.age.tie_break == age.tie_break
    }
}

impl Escrow {
    /// For a credit that was ruled [`EscrowVerdict::NearCap`].
    #[cold]
    pub fn keep_turn(&mut self, slot: Slot, age: Age, Horizon { overdue: now, .. }: Horizon) {
        if now == Timestamp::MAX || now - age.since < self.starving {
            return;
        }
        // The longer it has been under way, the longer it rests between attempts.
        let until = now + (now - age.since).max(self.starving * 2).min(KEPT_MAX);
        self.wallets.contend(slot).kept.set(Some(KeptTurn { age, until, is_wanted: true }));
        self.with_lows.insert(slot);
    }

    /// The ruling by the wallet's limits alone, on the part of a `whole` claim that its hold does not cover.
    #[cold]
    pub(super) fn rule_by_limits(
        &self,
        history: (&impl Book, &Budget),
        (id, wallet): (WalletId, WalletState),
        (posting @ Posting { slot, change, kind }, whole): (Posting, Posting),
        (age, at): (Age, Timestamp),
        horizon: Horizon,
    ) -> EscrowVerdict {
        let claims = self.wallets.get(slot);
        let contended = claims.and_then(Claims::contended);
        // Every step gives way to an undecided change of terms, which may be of these limits.
        if change == 0 || contended.is_some_and(|it| it.operations.amendments > 0) {
            return EscrowVerdict::Claim;
        }
        let ruling = match change {
            ..0 => {
                let ruling = self.rule_debit(history, (id, wallet), posting, at, horizon.floor);
                self.windows.borrow_mut().count(slot, -i128::from(whole.change));
                ruling
            }
            0.. => rule_credit((id, wallet), (slot, change, kind), claims),
        };
        let Some(kept) = contended.map(|it| &it.kept) else { return ruling };
        let is_declined = matches!(ruling, EscrowVerdict::Forbidden(..));
        kept.set(
            kept.get().filter(|it| horizon.overdue <= it.until && !(is_declined && it.is_of(age))),
        );
        match kept.get() {
            Some(turn) if !is_declined && turn.age < age && !turn.is_of(age) => {
                EscrowVerdict::Yield
            }
            _ => ruling,
        }
    }

    fn rule_debit(
        &self,
        history: (&impl Book, &Budget),
        (id, wallet): (WalletId, WalletState),
        Posting { slot, change, kind }: Posting,
        at: Timestamp,
        floor: Timestamp,
    ) -> EscrowVerdict {
        let WalletLimits { debit_limit: Some(limit), .. } = wallet.limits else {
            return EscrowVerdict::Claim;
        };
        let (claims, amount) = (self.wallets.get(slot), -i128::from(change));
        let undecided = claims.map_or(0, Claims::whole_debits);
        let others = claims.and_then(Claims::contended).map(|it| it.operations).unwrap_or_default();
        if !kind.is_bound_by_limits() {
            // It could commit below an ordinary debit, and use what that was promised.
            let must_wait =
                kind == ActionKind::PostPrivileged && undecided > others.unlimited_debits;
            return if must_wait { EscrowVerdict::Wait } else { EscrowVerdict::Claim };
        }
        let oldest = claims.and_then(Claims::oldest);
        let question = Question {
            slot,
            window: limit.window,
            at,
            floor,
            settled: oldest.map_or(floor, |it| floor.min(it - Span::NANOSECOND)),
            undecided,
        };
        let may_leave =
            if others.releases > 0 { wallet.held.into() } else { others.unlimited_debits };
        let allowance = |debited, undecided| {
            Allowance::of_debit(
                limit,
                Used { debited, held: wallet.held, undecided, may_leave },
                amount,
            )
        };
        let is_within = |most| allowance(most, 0) == Allowance::Within;
        let found = self.windows.borrow_mut().debited(history, question, is_within);
        match found.map(|it| it.map_or(Allowance::Within, |debited| allowance(debited, undecided)))
        {
            Ok(Allowance::Within) => EscrowVerdict::Claim,
            Ok(Allowance::Over) => EscrowVerdict::Forbidden(id, Reason::Limit),
            Ok(Allowance::Undecided) => EscrowVerdict::Wait,
            Err(_not_yet) => EscrowVerdict::Yield,
        }
    }
}

fn rule_credit(
    (id, wallet): (WalletId, WalletState),
    (slot, change, kind): (Slot, i64, ActionKind),
    claims: Option<Claims>,
) -> EscrowVerdict {
    let undecided = claims.map_or_else(Undecided::default, |it| Undecided {
        debits: it.whole_debits(),
        ..it.undecided()
    });
    let has_ordinary_credit = || {
        claims.is_some_and(|it| it.open().any(|it| it.change > 0 && it.kind.is_bound_by_limits()))
    };
    match Allowance::of_credit(wallet, undecided, change) {
        Allowance::Within => EscrowVerdict::Claim,
        // A privileged one could commit below that, and take the room that it was promised.
        _ if !kind.is_bound_by_limits() && !has_ordinary_credit() => EscrowVerdict::Claim,
        Allowance::Over if kind.is_bound_by_limits() => EscrowVerdict::Forbidden(id, Reason::Cap),
        Allowance::Over | Allowance::Undecided => EscrowVerdict::NearCap(slot),
    }
}
