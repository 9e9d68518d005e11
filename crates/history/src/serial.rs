//! The ledger's rules as its manual states them, for one operation at a time.
//!
//! Checkers replay outcomes through this in the order of their timestamps. It shares no logic with
//! the rules that nodes run. Its user keeps the balances, and it keeps all else.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use meridian_model::{
    Amendment, Expiry, Few, HoldState, Identity, Leg, LegRemainder, OpenHold, Reason, Remainder,
    Terms, TransferId, WalletId, WalletLimits, WalletState, WalletStatus,
};
use meridian_time::Timestamp;
use rustc_hash::FxHashMap;

use crate::{Kind, Operation};

pub trait Wallets {
    fn opened_with(&self, wallet: WalletId) -> Terms;
    fn posted(&self, wallet: WalletId) -> i128;
    /// Where the balance is in doubt, a cap is judged by the other extreme than funds are.
    fn posted_for_cap(&self, wallet: WalletId) -> i128 {
        self.posted(wallet)
    }
}

/// A confirmed hold or transfer, and what has been captured or refunded of it.
struct Original {
    legs: Few<Leg>,
    confirmed_at: Timestamp,
    /// Only a hold has one.
    expiry: Option<Timestamp>,
    draws: Vec<(Timestamp, Leg)>,
    settled_at: Option<Timestamp>,
    replaced_by: Option<TransferId>,
}

impl Original {
    fn change_of(&self, wallet: WalletId) -> i64 {
        self.legs.iter().find(|leg| leg.wallet == wallet).map_or(0, |leg| leg.change)
    }

    /// How much of the wallet's leg had not been drawn by then.
    fn left(&self, wallet: WalletId, at: Timestamp) -> i64 {
        let drawn = self.draws.iter().filter(|(then, leg)| *then <= at && leg.wallet == wallet);
        let whole = self.change_of(wallet).saturating_abs();
        drawn.fold(whole, |left, (_, leg)| (left - leg.change.saturating_abs()).max(0))
    }

    fn is_for_zero(&self) -> bool {
        self.legs.iter().all(|leg| leg.change == 0)
    }

    fn has_ended(&self, now: Timestamp) -> bool {
        self.settled_at.is_some() || self.expiry.is_some_and(|expiry| expiry < now)
    }

    fn remainder(&self, at: Timestamp, wallets: &impl Wallets) -> Remainder {
        let credits = self.draws.iter().filter(|(then, leg)| *then <= at && leg.change > 0);
        let paid: i128 = credits.map(|it| i128::from(it.1.change)).sum();
        let hold_state = self.expiry.map(|expiry| match self.settled_at.filter(|&it| it <= at) {
            Some(_) if self.replaced_by.is_some() => HoldState::Replaced,
            Some(_) if paid > 0 => HoldState::Captured,
            Some(_) => HoldState::Voided,
            None if expiry < at => HoldState::Expired,
            None => HoldState::Open,
        });
        let debits = || self.legs.iter().filter(|leg| leg.change < 0);
        let currency = |leg: &Leg| wallets.opened_with(leg.wallet).currency;
        let has_sum = debits().all(|one| debits().all(|other| currency(one) == currency(other)))
            && debits().map(|it| -i128::from(it.change)).sum::<i128>() <= i64::MAX.into();
        let of = |&Leg { wallet, change }| match (hold_state, self.left(wallet, at)) {
            (None, left) => LegRemainder { wallet, left, refunded: change.abs() - left },
            (Some(HoldState::Open), left) => LegRemainder { wallet, left, refunded: 0 },
            (Some(_), _) => LegRemainder { wallet, left: 0, refunded: 0 },
        };
        let shown =
            self.legs.iter().filter(|it| it.change < 0 || it.change > 0 && hold_state.is_none());
        let captured = hold_state.filter(|_| has_sum).map(|_| paid as i64);
        let replaced_by = self.replaced_by.filter(|_| hold_state == Some(HoldState::Replaced));
        Remainder { hold_state, replaced_by, captured, legs: shown.map(of).collect() }
    }

    /// What a hold that has not expired reserves.
    fn reserved(&self, at: Timestamp) -> impl Iterator<Item = (WalletId, i64)> {
        let is_open = self.confirmed_at <= at && self.settled_at.is_none_or(|then| at < then);
        let debits = self.legs.iter().filter(move |leg| is_open && leg.change < 0);
        debits.map(move |leg| (leg.wallet, self.left(leg.wallet, at)))
    }
}

#[derive(Default)]
pub struct SerialLedger {
    now: Timestamp,
    originals: FxHashMap<Identity, Original>,
    expiries: BinaryHeap<Reverse<(Timestamp, Identity)>>,
    /// As of `now`.
    held: FxHashMap<WalletId, i128>,
    amendments: FxHashMap<WalletId, Vec<(Timestamp, Amendment)>>,
    /// Of the watched wallets: each debit's timestamp, and the sum of all up to that one.
    debits: FxHashMap<WalletId, Vec<(Timestamp, i128)>>,
}

impl SerialLedger {
    /// A wallet that ever gets a limit on its debits must be watched from the start, since earlier ones count.
    pub fn watch_debits(&mut self, wallet: WalletId) {
        self.debits.entry(wallet).or_default();
    }

    fn debited_after(&self, wallet: WalletId, after: Timestamp) -> i128 {
        let all = &self.debits[&wallet];
        let sum_of = |first: &[(_, i128)]| first.last().map_or(0, |it| it.1);
        sum_of(all) - sum_of(&all[..all.partition_point(|it| it.0 <= after)])
    }

    pub fn limits_at(&self, wallet: WalletId, at: Timestamp) -> WalletLimits {
        let all = self.amendments.get(&wallet).map_or(&[][..], Vec::as_slice);
        let mut limits = WalletLimits::NONE;
        for &(_, amendment) in all.iter().take_while(|it| it.0 <= at) {
            match amendment {
                Amendment::MaxBalance(it) => limits.max_balance = it,
                Amendment::DebitLimit(it) => limits.debit_limit = it,
                Amendment::OverdraftLimit(_) | Amendment::Status(_) | Amendment::Freeze(_) => {}
            }
        }
        limits
    }

    pub fn advance_to(&mut self, now: Timestamp) {
        self.now = now;
        while let Some(&Reverse((expiry, hold))) = self.expiries.peek()
            && expiry < now
        {
            self.expiries.pop();
            self.count_as_held(hold, -1);
        }
    }

    fn count_as_held(&mut self, hold: Identity, sign: i128) {
        for (wallet, amount) in self.originals[&hold].reserved(self.now) {
            *self.held.entry(wallet).or_default() += sign * i128::from(amount);
        }
    }

    pub fn held(&self, wallet: WalletId) -> i128 {
        self.held.get(&wallet).copied().unwrap_or(0)
    }

    /// Its overdraft limit and its status.
    pub fn terms_at(&self, wallet: WalletId, opened: Terms, at: Timestamp) -> (i64, WalletStatus) {
        let all = self.amendments.get(&wallet).map_or(&[][..], Vec::as_slice);
        let (mut limit, mut status) = (None, None);
        for &(_, amendment) in all[..all.partition_point(|it| it.0 <= at)].iter().rev() {
            match amendment {
                _ if limit.is_some() && status.is_some() => break,
                Amendment::OverdraftLimit(it) => limit = limit.or(Some(it)),
                Amendment::Status(it) | Amendment::Freeze(it) => status = status.or(Some(it)),
                Amendment::MaxBalance(_) | Amendment::DebitLimit(_) => {}
            }
        }
        (limit.unwrap_or(opened.overdraft_limit), status.unwrap_or_default())
    }

    /// Those that amendments have set so far.
    pub fn limits_of(&self, wallet: WalletId) -> impl Iterator<Item = i64> {
        self.amendments.get(&wallet).into_iter().flatten().filter_map(|it| match it.1 {
            Amendment::OverdraftLimit(limit) => Some(limit),
            _ => None,
        })
    }

    /// Soonest to expire first. It looks at every hold there has been.
    pub fn holds_at(&self, wallet: WalletId, at: Timestamp) -> Vec<OpenHold> {
        let open = |(&hold, original): (&Identity, &Original)| {
            let expiry = original.expiry.filter(|&expiry| at <= expiry)?;
            let (_, amount) = original.reserved(at).find(|it| it.0 == wallet && it.1 > 0)?;
            Some(OpenHold { hold, amount, expiry })
        };
        let mut holds: Vec<_> = self.originals.iter().filter_map(open).collect();
        holds.sort_by_key(|it| (it.expiry, it.hold));
        holds
    }

    /// Every state that a hold or transfer was in between two timestamps, if it had been confirmed by the first.
    pub fn remainders(
        &self,
        of: Identity,
        (from, until): (Timestamp, Timestamp),
        wallets: &impl Wallets,
    ) -> Vec<Remainder> {
        let found = self.originals.get(&of).filter(|it| it.confirmed_at <= from);
        let Some(original) = found else { return Vec::new() };
        let changes = original.draws.iter().map(|it| it.0).chain(original.settled_at);
        let moments = changes.filter(|it| (from..=until).contains(it)).chain([from]);
        moments.map(|at| original.remainder(at, wallets)).collect()
    }

    /// As slow as [`Self::holds_at`].
    pub fn state_at(
        &self,
        wallet: WalletId,
        opened: Terms,
        posted: i64,
        at: Timestamp,
    ) -> WalletState {
        let held = self.holds_at(wallet, at).iter().map(|hold| hold.amount).sum();
        let (overdraft_limit, status) = self.terms_at(wallet, opened, at);
        let limits = self.limits_at(wallet, at);
        WalletState { currency: opened.currency, posted, held, overdraft_limit, status, limits }
    }

    /// Gives a capture without legs all that is left. Fails if it could not have had any outcome now.
    pub fn complete(&self, it: &mut Operation, wallets: &impl Wallets) -> Result<(), &'static str> {
        let Some(original) = it.kind.original() else { return Ok(()) };
        let is_refund = matches!(it.kind, Kind::Transfer { .. });
        let original = (self.originals.get(&original))
            .filter(|original| original.expiry.is_none() == is_refund)
            .ok_or("it names no confirmed hold or transfer")?;
        let is_allowed = |leg: &Leg| match original.change_of(leg.wallet) {
            _ if leg.change == 0 => true,
            first if is_refund => first.signum() == -leg.change.signum(),
            held if matches!(it.kind, Kind::Replace { .. }) => leg.change < 0 || held >= 0,
            _ if original.is_for_zero() && matches!(it.kind, Kind::CaptureWithTip { .. }) => {
                (leg.wallet == it.identity.owner) == (leg.change < 0)
            }
            held => (held < 0) == (leg.change < 0),
        };
        if !it.legs.iter().all(is_allowed) {
            return Err("its hold or refunded transfer allows no such leg");
        }
        if matches!(it.kind, Kind::Capture { .. }) && it.legs.is_empty() {
            it.legs = self.rest_of(original, wallets)?;
        }
        Ok(())
    }

    /// If earlier captures paid other wallets, the hold's one credit in a currency gets what is left of it.
    fn rest_of(&self, hold: &Original, wallets: &impl Wallets) -> Result<Few<Leg>, &'static str> {
        let rest = |leg: &Leg| leg.change.signum() * hold.left(leg.wallet, self.now);
        let currency = |leg: &Leg| wallets.opened_with(leg.wallet).currency;
        let mut legs = Few::default();
        for leg in hold.legs.iter() {
            let alike = || hold.legs.iter().filter(|other| currency(other) == currency(leg));
            let change = match alike().fold(0i64, |sum, it| sum.wrapping_add(rest(it))) {
                excess if excess == 0 || leg.change <= 0 => rest(leg),
                excess if alike().filter(|it| it.change > 0).count() == 1 => {
                    rest(leg).wrapping_sub(excess)
                }
                _ if hold.has_ended(self.now) => return Ok(Few::default()),
                _ => return Err("what is left of its hold could be shared out in several ways"),
            };
            if change != 0 {
                legs.push(Leg { change, ..*leg });
            }
        }
        Ok(legs)
    }

    /// Every rule that forbids it now, each with the wallet that it is about, or else the owner.
    #[inline]
    pub fn objections(&self, it: &Operation, wallets: &impl Wallets) -> Vec<(Reason, WalletId)> {
        let mut found = Vec::new();
        let mut object = |is_met: bool, reason, wallet| {
            if is_met {
                found.push((reason, wallet));
            }
        };
        let (owner, now) = (it.identity.owner, self.now);
        let terms = |wallet| self.terms_at(wallet, wallets.opened_with(wallet), now);
        object(it.valid_until().is_some_and(|deadline| now > deadline), Reason::Deadline, owner);
        let is_privileged = matches!(it.kind, Kind::Transfer { is_privileged: true, .. });
        let is_capture = matches!(it.kind, Kind::Capture { .. } | Kind::CaptureWithTip { .. });
        let may_exceed = matches!(it.kind, Kind::Replace { .. } | Kind::CaptureWithTip { .. });
        let is_for_zero =
            matches!(it.kind, Kind::Hold(_)) && it.legs.iter().all(|leg| leg.change == 0);
        let original = it.kind.original().and_then(|identity| self.originals.get(&identity));
        for &Leg { wallet, change } in it.legs.iter() {
            let (limit, status) = terms(wallet);
            let is_held = is_capture && original.is_some_and(|it| it.change_of(wallet) < 0);
            object(
                status == WalletStatus::Closed && !(is_held && change == 0),
                Reason::Closed,
                wallet,
            );
            let side = if !is_for_zero {
                change
            } else if wallet == owner {
                -1
            } else {
                1
            };
            let is_frozen = status == WalletStatus::Frozen && side != 0
                || status == WalletStatus::DebitsFrozen && side < 0
                || status == WalletStatus::CreditsFrozen && side > 0;
            object(is_frozen && !is_privileged, Reason::Frozen, wallet);
            let held = original.filter(|it| may_exceed && it.change_of(wallet) < 0);
            let needed =
                -i128::from(change) - held.map_or(0, |it| i128::from(it.left(wallet, now)));
            if needed > 0 && !is_privileged && (may_exceed || !is_capture) {
                let free = wallets.posted(wallet) - self.held(wallet) + i128::from(limit);
                object(free < needed, Reason::Funds, wallet);
                if let Some(limit) = self.limits_at(wallet, now).debit_limit {
                    let used = self.debited_after(wallet, now - limit.window) + self.held(wallet);
                    object(used + needed > limit.amount.into(), Reason::Limit, wallet);
                }
            }
            if change > 0
                && !is_privileged
                && !matches!(it.kind, Kind::Hold(_) | Kind::Replace { .. })
                && let Some(cap) = self.limits_at(wallet, now).max_balance
            {
                object(
                    wallets.posted_for_cap(wallet) + i128::from(change) > cap.into(),
                    Reason::Cap,
                    wallet,
                );
            }
            if let Some(original) = original.filter(|_| !may_exceed && (change < 0 || !is_capture))
            {
                let left = if original.has_ended(now) { 0 } else { original.left(wallet, now) };
                object(change.saturating_abs() > left, Reason::Exceeded, wallet);
            }
        }
        if let Kind::Hold(Expiry::At(expiry)) | Kind::Replace { expiry: Expiry::At(expiry), .. } =
            it.kind
        {
            object(now > expiry, Reason::Expired, owner);
        }
        match (it.kind, original) {
            (kind, Some(hold @ &Original { expiry: Some(expiry), settled_at, .. })) => {
                object(
                    matches!(kind, Kind::Capture { .. }) && hold.is_for_zero(),
                    Reason::Exceeded,
                    owner,
                );
                object(settled_at.is_some(), Reason::Settled, owner);
                object(now > expiry, Reason::Expired, owner);
            }
            (Kind::Amend { wallet, amendment }, _) => {
                object(terms(wallet).1 == WalletStatus::Closed, Reason::Closed, wallet);
                let is_empty = wallets.posted(wallet) == 0 && self.held(wallet) == 0;
                let closes = amendment == Amendment::Status(WalletStatus::Closed);
                object(closes && !is_empty, Reason::NotEmpty, wallet);
            }
            _ => {}
        }
        found
    }

    /// Returns the legs to post. A transfer or capture is remembered only if it `may_be_refunded`.
    #[inline]
    pub fn commit<'a>(&mut self, it: &'a Operation, may_be_refunded: bool) -> &'a [Leg] {
        let now = self.now;
        if let Some(original) = it.kind.original() {
            self.draw_on(original, it);
        }
        let remembered = |expiry| {
            let legs = it.legs.clone();
            Original {
                legs,
                confirmed_at: now,
                expiry,
                draws: Vec::new(),
                settled_at: None,
                replaced_by: None,
            }
        };
        match it.kind {
            Kind::Hold(expiry) | Kind::Replace { expiry, .. } => {
                let expiry = expiry.of_hold_placed_at(now);
                self.originals.insert(it.identity, remembered(Some(expiry)));
                self.expiries.push(Reverse((expiry, it.identity)));
                self.count_as_held(it.identity, 1);
                return &[];
            }
            Kind::Amend { wallet, amendment } => {
                self.amendments.entry(wallet).or_default().push((now, amendment));
            }
            Kind::Transfer { .. } | Kind::Capture { .. } | Kind::CaptureWithTip { .. }
                if may_be_refunded =>
            {
                self.originals.insert(it.identity, remembered(None));
            }
            Kind::Transfer { .. }
            | Kind::Capture { .. }
            | Kind::CaptureWithTip { .. }
            | Kind::Void { .. } => {}
        }
        for leg in it.legs.iter().filter(|leg| leg.change < 0) {
            if let Some(debits) = self.debits.get_mut(&leg.wallet) {
                debits.push((now, debits.last().map_or(0, |it| it.1) - i128::from(leg.change)));
            }
        }
        &it.legs
    }

    fn draw_on(&mut self, identity: Identity, it: &Operation) {
        let Some(original) = self.originals.get(&identity) else { return };
        let (now, is_held) = (self.now, original.expiry >= Some(self.now));
        if is_held {
            self.count_as_held(identity, -1);
        }
        let original = self.originals.get_mut(&identity).expect("it was just found");
        match it.kind {
            Kind::Replace { .. } => original.replaced_by = Some(it.identity.id),
            _ => original.draws.extend(it.legs.iter().map(|&leg| (now, leg))),
        }
        if is_held {
            let keeps_rest = matches!(it.kind, Kind::Capture { keeps_rest: true, .. });
            if !keeps_rest || original.reserved(now).all(|(_, amount)| amount == 0) {
                original.settled_at.get_or_insert(now);
            }
            self.count_as_held(identity, 1);
        }
    }
}
