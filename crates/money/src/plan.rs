//! Turns every kind of operation into the same few steps.

use std::collections::BTreeMap;

use meridian_model::{
    Action, AskedLeg, Currency, Expiry, Invalid, Kind, Leg, OpenHold, PLANNED_LEGS_MAX, Plan,
    Reason, Step, Transfer, TransferId, WalletId,
};
use meridian_time::Timestamp;

use crate::Original;

#[derive(Clone, Copy, Debug)]
pub(crate) struct ResolvedLeg {
    pub wallet: WalletId,
    pub change: i64,
    pub currency: Currency,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Planned {
    /// With its plan, and with the legs that it posts.
    pub transfer: Transfer,
    /// Set if too little is left of its original. What is left never grows, so that is final.
    pub decline: Option<(WalletId, Reason)>,
}

impl Planned {
    /// For a hold whose record a write-off has taken. `currency` is that of the owner's wallet.
    pub fn void_of_lost_hold(request: &Transfer, currency: Currency) -> Self {
        let decline = Some((request.identity.owner, Reason::Settled));
        let mut planned = Self { transfer: request.clone(), decline };
        planned.release_owner(None, currency, 0);
        planned
    }

    /// Makes a void free what its hold reserves of the void's owner, and touch no other wallet.
    pub fn free(&mut self, OpenHold { hold, amount, expiry }: OpenHold) {
        let currency = self.transfer.currency_of(self.transfer.identity.owner);
        let currency = currency.expect("a plan has a step for its owner");
        self.release_owner(Some((hold.id, Expiry::At(expiry))), currency, amount);
        self.decline = None;
    }

    /// Of the hold that it settles.
    pub fn expiry(&self) -> Option<Timestamp> {
        let (_, Expiry::At(expiry)) = self.transfer.operation.as_ref()?.plan.hold? else {
            return None;
        };
        Some(expiry)
    }

    fn release_owner(
        &mut self,
        hold: Option<(TransferId, Expiry)>,
        currency: Currency,
        amount: i64,
    ) {
        let wallet = self.transfer.identity.owner;
        let steps = vec![Step { wallet, currency, action: Action::Release(amount) }];
        self.transfer.operation.as_mut().expect("it is a void").plan = Plan { hold, steps };
        self.transfer.legs = [Leg { wallet, change: 0 }].into_iter().collect();
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    KeepsRest,
    Final,
    WithTip,
}

#[derive(Default)]
struct Draft {
    steps: BTreeMap<WalletId, (i64, Step)>,
    hold: Option<(TransferId, Expiry)>,
    decline: Option<(WalletId, Reason)>,
}

/// `currency` is that of the owner's wallet. `original` is the confirmed operation that the request
/// [names](Kind::original), if there is one. No other draw on it may be decided before this one is.
pub fn plan(
    request: &Transfer,
    currency: Currency,
    original: Option<&Original>,
) -> Result<Planned, Invalid> {
    let (mut transfer, mut draft) = (request.clone(), Draft::default());
    let Some(operation) = &mut transfer.operation else {
        return Ok(Planned { transfer, decline: None });
    };
    let owner = ResolvedLeg { wallet: request.identity.owner, change: 0, currency };
    let resolve = |legs| with_currencies(legs, currency, original);
    match operation.kind {
        Kind::Transfer { ref legs, refunds, is_privileged } => {
            let refunded =
                original.filter(|it| it.expiry.is_none()).ok_or(Invalid::UnknownTransfer);
            let refunded = refunds.map(|_| refunded).transpose()?;
            for leg in resolve(legs)? {
                draft.add(leg, if is_privileged { Action::PostPrivileged } else { Action::Post });
                refunded.map_or(Ok(()), |original| draft.refund(leg, original))?;
            }
        }
        Kind::Hold { ref legs, expiry } => {
            draft.hold = Some((request.identity.id, expiry));
            let is_for_zero = operation.kind.is_hold_for_zero();
            for leg in resolve(legs)? {
                match is_for_zero {
                    true if leg.wallet == owner.wallet => draft.add(leg, Action::Verify),
                    true => draft.add(leg, Action::Expect),
                    false => draft.reserve(leg),
                }
            }
        }
        Kind::Capture { hold, .. }
        | Kind::Void { hold }
        | Kind::Replace { hold, .. }
        | Kind::CaptureWithTip { hold, .. } => {
            let found = original.and_then(|it| Some((it, it.expiry?)));
            let (original, expiry) = found.ok_or(Invalid::UnknownHold)?;
            let (legs, ending) = match operation.kind {
                Kind::Capture { ref legs, .. } if legs.is_empty() => {
                    (rest_of(original)?, Ending::Final)
                }
                Kind::Capture { ref legs, keeps_rest: true, .. } => {
                    (resolve(legs)?, Ending::KeepsRest)
                }
                Kind::Capture { ref legs, .. } => (resolve(legs)?, Ending::Final),
                Kind::CaptureWithTip { ref legs, .. } => (resolve(legs)?, Ending::WithTip),
                _ => (vec![], Ending::Final),
            };
            draft.hold = Some((hold.id, Expiry::At(expiry)));
            if original.is_settled() {
                draft.decline = Some((owner.wallet, Reason::Settled));
            } else if let (Kind::Capture { .. }, None) =
                (&operation.kind, original.open_debits().next())
            {
                draft.decline = Some((owner.wallet, Reason::Exceeded));
            }
            draft.settle(&legs, ending, original)?;
            if let Kind::Replace { ref legs, expiry, .. } = operation.kind {
                resolve(legs)?
                    .into_iter()
                    .try_for_each(|leg| draft.replace(leg, expiry, original))?;
            }
        }
        Kind::Amend { amendment, .. } => draft.add(owner, Action::Amend(amendment)),
    }
    if original.is_some_and(|it| it.leg(owner.wallet).is_none())
        && !draft.steps.contains_key(&owner.wallet)
    {
        return Err(Invalid::OwnerNotALeg { owner: owner.wallet });
    }
    // The groups of its owner and of its original take part, so each needs a step even if that changes nothing.
    let keeper = original.zip(request.original()).and_then(|(it, identity)| it.leg(identity.owner));
    for leg in keeper.into_iter().chain([owner]) {
        draft.add(ResolvedLeg { change: 0, ..leg }, Action::Release(0));
    }
    if draft.steps.len() > PLANNED_LEGS_MAX {
        return Err(Invalid::LegCount { count: draft.steps.len() as u64 });
    }
    operation.plan =
        Plan { hold: draft.hold, steps: draft.steps.values().map(|it| it.1).collect() };
    transfer.legs = draft.steps.iter().map(|(&wallet, it)| Leg { wallet, change: it.0 }).collect();
    Ok(Planned { transfer, decline: draft.decline })
}

impl Draft {
    /// A wallet keeps its first step.
    fn add(&mut self, ResolvedLeg { wallet, change, currency }: ResolvedLeg, action: Action) {
        self.steps.entry(wallet).or_insert((change, Step { wallet, currency, action }));
    }

    fn reserve(&mut self, leg: ResolvedLeg) {
        let action = match leg.change {
            ..0 => Action::Reserve(-leg.change),
            0 => Action::Post,
            1.. => Action::Expect,
        };
        self.add(ResolvedLeg { change: 0, ..leg }, action);
    }

    /// A leg of the new hold, once the old one has been [ended](Self::settle).
    fn replace(&mut self, leg: ResolvedLeg, expiry: Expiry, old: &Original) -> Result<(), Invalid> {
        let ResolvedLeg { wallet, change, currency } = leg;
        if change < 0 {
            let released = self.steps.get(&wallet).map_or(0, |it| it.1.action.released());
            let action = Action::Replace { released, reserved: -change, expiry };
            self.steps.insert(wallet, (0, Step { wallet, currency, action }));
        } else if change > 0 && old.holds(wallet, false) {
            return Err(Invalid::LegNotAllowed { wallet });
        }
        self.reserve(leg);
        Ok(())
    }

    fn draw(&mut self, leg: ResolvedLeg, original: &Original) {
        if leg.change.abs() > original.left(leg.wallet) {
            self.decline.get_or_insert((leg.wallet, Reason::Exceeded));
        }
    }

    fn refund(&mut self, leg: ResolvedLeg, original: &Original) -> Result<(), Invalid> {
        if leg.change != 0 && original.change_of(leg.wallet).signum() != -leg.change.signum() {
            return Err(Invalid::LegNotAllowed { wallet: leg.wallet });
        }
        self.draw(leg, original);
        Ok(())
    }

    /// A capture, or without legs a void. It may debit only the wallets that are held, and credit only
    /// others. The hold limits only its debits, since a capture may share the money out anew.
    fn settle(
        &mut self,
        legs: &[ResolvedLeg],
        ending: Ending,
        hold: &Original,
    ) -> Result<(), Invalid> {
        let (keeps_rest, with_tip) = (ending == Ending::KeepsRest, ending == Ending::WithTip);
        for &leg in legs {
            match (hold.holds(leg.wallet, with_tip), leg.change) {
                (true, ..=0) if with_tip => {
                    self.add(leg, Action::Release(hold.releasable(leg.wallet)))
                }
                (true, ..=0) => {
                    let released = if keeps_rest { 0 } else { hold.releasable(leg.wallet) };
                    self.add(leg, Action::Release(released.max(-leg.change)));
                    self.draw(leg, hold);
                }
                (false, 0..) => self.add(leg, Action::Post),
                _ => return Err(Invalid::LegNotAllowed { wallet: leg.wallet }),
            }
        }
        for &leg in hold.debits().filter(|it| !keeps_rest && hold.releasable(it.wallet) > 0) {
            self.add(
                ResolvedLeg { change: 0, ..leg },
                Action::Release(hold.releasable(leg.wallet)),
            );
        }
        // A lost reservation may have come back since it was reported.
        for leg in hold.lost_debits().filter(|_| !keeps_rest) {
            let step = Step { wallet: leg.wallet, currency: leg.currency, action: Action::FORGO };
            if self.steps.get(&leg.wallet).is_none_or(|it| it.0 == 0) {
                self.steps.insert(leg.wallet, (0, step));
            }
        }
        Ok(())
    }
}

fn with_currencies(
    legs: &[AskedLeg],
    default: Currency,
    original: Option<&Original>,
) -> Result<Vec<ResolvedLeg>, Invalid> {
    let resolve = |&AskedLeg { wallet, change, currency }| {
        match (original.and_then(|it| Some(it.leg(wallet)?.currency)), currency) {
            // The wallet's group would take a step in another currency for a sign that it has lost the wallet.
            (Some(holds), Some(expected)) if holds != expected => {
                Err(Invalid::WrongCurrency { wallet, holds, expected })
            }
            (holds, asked) => {
                Ok(ResolvedLeg { wallet, change, currency: asked.or(holds).unwrap_or(default) })
            }
        }
    };
    let legs = legs.iter().map(resolve).collect::<Result<Vec<_>, _>>()?;
    match imbalances(&legs).next() {
        Some((currency, sum)) => Err(Invalid::UnbalancedCurrency { currency, sum }),
        None => Ok(legs),
    }
}

fn imbalances(legs: &[ResolvedLeg]) -> impl Iterator<Item = (Currency, i128)> + use<> {
    let mut sums = BTreeMap::new();
    for leg in legs {
        *sums.entry(leg.currency).or_default() += i128::from(leg.change);
    }
    sums.into_iter().filter(|&(_, sum)| sum != 0)
}

/// The legs of a capture that gave none. Earlier captures may have paid other wallets than the hold's.
/// The hold's one credit in that currency then gets less. With several, only the caller can say which does.
fn rest_of(hold: &Original) -> Result<Vec<ResolvedLeg>, Invalid> {
    // The debits of an exchange, or of a shared bill, belong together. So none is cut to what is reserved.
    let is_shared = hold.debits().count() > 1;
    let left = if is_shared { Original::undrawn } else { Original::left };
    let rest = |leg: &ResolvedLeg| ResolvedLeg {
        change: leg.change.signum() * left(hold, leg.wallet),
        ..*leg
    };
    let mut legs: Vec<_> = hold.legs.iter().map(rest).collect();
    for (currency, excess) in imbalances(&legs) {
        let pairs = legs.iter_mut().zip(&hold.legs);
        let mut credits = pairs.filter(|(_, leg)| leg.currency == currency && leg.change > 0);
        match (credits.next(), credits.next()) {
            (Some((credit, _)), None) if excess > 0 => credit.change -= excess as i64,
            _ if hold.open_debits().next().is_none() => return Ok(vec![]),
            _ => return Err(Invalid::LegsNeeded),
        }
    }
    legs.retain(|leg| leg.change != 0);
    Ok(legs)
}

#[test]
fn a_capture_without_legs_takes_no_side_of_an_exchange_whose_other_side_is_not_reserved() {
    let [euros, dollars] = [*b"EUR", *b"USD"].map(Currency);
    let legs = [(1, -10, euros), (2, 10, euros), (3, -11, dollars), (4, 11, dollars)];
    let legs = legs.map(|(wallet, change, it)| AskedLeg { wallet, change, currency: Some(it) });
    let request = |kind| Transfer::of_kind(1, None, kind, None, "".into()).unwrap();
    let hold = request(Kind::Hold { legs: legs.into(), expiry: Expiry::At(Timestamp::MAX) });
    let hold = plan(&hold, euros, None).unwrap().transfer;
    let capture = request(Kind::Capture { hold: hold.identity, legs: vec![], keeps_rest: false });
    let decline = |reserved| {
        let mut original = Original::new(&hold, Timestamp::ZERO, euros).unwrap();
        original.reserved.insert(1, Some(reserved));
        plan(&capture, euros, Some(&original)).unwrap().decline
    };
    let exceeded = Some((1, Reason::Exceeded));
    assert_eq!([0, 9, 10].map(decline), [exceeded, exceeded, None]);
}

#[test]
fn no_draw_is_planned_in_another_currency_than_its_original_has_on_that_wallet() {
    let [euros, dollars] = [*b"EUR", *b"USD"].map(Currency);
    let legs = |payee, it| {
        [(1, -5), (payee, 5)].map(|(wallet, change)| AskedLeg {
            wallet,
            change,
            currency: Some(it),
        })
    };
    let request = |kind| Transfer::of_kind(1, None, kind, None, "".into()).unwrap();
    let expiry = Expiry::At(Timestamp::MAX);
    let placed = plan(&request(Kind::Hold { legs: legs(2, euros).into(), expiry }), euros, None);
    let placed = placed.unwrap().transfer;
    let (hold, original) =
        (placed.identity, Original::new(&placed, Timestamp::ZERO, euros).unwrap());
    let legs = || legs(3, dollars).into();
    for draw in [
        Kind::Capture { hold, legs: legs(), keeps_rest: false },
        Kind::CaptureWithTip { hold, legs: legs() },
        Kind::Replace { hold, legs: legs(), expiry },
    ] {
        let wrong = Invalid::WrongCurrency { wallet: 1, holds: euros, expected: dollars };
        assert_eq!(plan(&request(draw), euros, Some(&original)), Err(wrong));
    }
}
