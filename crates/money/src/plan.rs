//! Turns every kind of operation into the same few steps.

use std::collections::BTreeMap;

use meridian_model::{Currency, Identity};
use meridian_time::Timestamp;

use crate::operation::Legs;
use crate::{Action, Draw, Expiry, InvalidOperation, Kind, Operation, Original, Posting, Step};

/// One attempt's work. It is logged with the owner's Prepare, so that a successor decides alike.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// At most one for each wallet.
    pub steps: Vec<Step>,
    pub draw: Option<Draw>,
    /// What it posts or, as a hold, would post. They are sorted by wallet, and each currency sums to zero.
    pub legs: Vec<Posting>,
    /// It is declined if any stamp is above either of these.
    pub deadline: Option<Timestamp>,
    pub expiry: Option<Timestamp>,
}

type Planned = Result<Plan, InvalidOperation>;

impl Operation {
    /// `currency` is that of the owner's wallet. `original` is any state of the operation that this
    /// one [draws on](Self::draws_on), and `None` only if a strong lookup has found none.
    pub fn plan(&self, currency: Currency, original: Option<&Original>) -> Planned {
        let as_hold =
            original.filter(|it| it.expiry.is_some()).ok_or(InvalidOperation::UnknownHold);
        let resolve = |legs| with_currencies(legs, currency, original);
        let plan = match self.kind {
            Kind::Transfer { ref legs, refunds: None, is_privileged } => {
                transfer(resolve(legs)?, is_privileged)
            }
            Kind::Transfer { ref legs, refunds: Some(identity), is_privileged } => {
                let original = original.filter(|it| it.expiry.is_none());
                let original = original.ok_or(InvalidOperation::UnknownTransfer)?;
                refund(transfer(resolve(legs)?, is_privileged), identity, original)?
            }
            Kind::Hold { ref legs, expiry } => hold(self.identity, resolve(legs)?, expiry),
            Kind::Capture { hold, ref legs, .. } if legs.is_empty() => {
                capture_rest(hold, as_hold?)?
            }
            Kind::Capture { hold, ref legs, keeps_rest } => {
                settle(hold, as_hold?, resolve(legs)?, !keeps_rest)?
            }
            Kind::Void { hold } => settle(hold, as_hold?, Vec::new(), true)?,
            Kind::Amend { wallet, amendment } => {
                let step = Step { wallet, currency, action: Action::Amend(amendment) };
                Plan { steps: vec![step], ..Plan::default() }
            }
        };
        Ok(Plan { deadline: self.deadline, ..plan })
    }

    /// What later operations can draw on, once this one is confirmed by `plan`.
    pub fn leaves(&self, plan: &Plan, timestamp: Timestamp) -> Option<Original> {
        let expiry = match self.kind {
            Kind::Hold { expiry, .. } => Some(expiry.of_hold_placed_at(timestamp)),
            Kind::Transfer { .. } | Kind::Capture { .. } => None,
            Kind::Void { .. } | Kind::Amend { .. } => return None,
        };
        Some(Original::new(plan.legs.clone(), expiry))
    }
}

fn with_currencies(
    legs: &Legs,
    default: Currency,
    original: Option<&Original>,
) -> Result<Vec<Posting>, InvalidOperation> {
    let resolve = |&Posting { wallet, change, currency }: &Posting<Option<Currency>>| {
        let currency = currency.or_else(|| Some(original?.leg(wallet)?.currency));
        Posting { wallet, change, currency: currency.unwrap_or(default) }
    };
    let legs: Vec<_> = legs.iter().map(resolve).collect();
    match imbalances(&legs).next() {
        Some((currency, sum)) => Err(InvalidOperation::UnbalancedCurrency { currency, sum }),
        None => Ok(legs),
    }
}

fn imbalances(legs: &[Posting]) -> impl Iterator<Item = (Currency, i128)> + use<> {
    let mut sums = BTreeMap::new();
    for leg in legs {
        *sums.entry(leg.currency).or_default() += i128::from(leg.change);
    }
    sums.into_iter().filter(|&(_, sum)| sum != 0)
}

fn step(leg: &Posting, action: Action) -> Step {
    Step { wallet: leg.wallet, currency: leg.currency, action }
}

fn change_of(wallet_in: &Posting, legs: &[Posting]) -> i64 {
    let found = legs.binary_search_by_key(&wallet_in.wallet, |leg| leg.wallet);
    found.map_or(0, |at| legs[at].change)
}

fn transfer(legs: Vec<Posting>, is_privileged: bool) -> Plan {
    let post = |leg: &Posting| step(leg, Action::Post { change: leg.change, is_privileged });
    Plan { steps: legs.iter().map(post).collect(), legs, ..Plan::default() }
}

fn refund(plan: Plan, identity: Identity, original: &Original) -> Planned {
    let reverses = |leg: &Posting| change_of(leg, &original.legs).signum() == -leg.change.signum();
    if let Some(leg) = plan.legs.iter().find(|leg| leg.change != 0 && !reverses(leg)) {
        return Err(InvalidOperation::LegNotAllowed { wallet: leg.wallet });
    }
    let amounts = original.legs.iter().map(|leg| change_of(leg, &plan.legs).abs()).collect();
    let draw = Draw { original: identity, amounts, settles: false, after_draws: None };
    Ok(Plan { draw: Some(draw), ..plan })
}

fn hold(hold: Identity, legs: Vec<Posting>, expiry: Expiry) -> Plan {
    let reserve = |leg: &Posting| match leg.change {
        ..0 => step(leg, Action::Reserve { hold, amount: -leg.change, expiry }),
        0 => step(leg, Action::Post { change: 0, is_privileged: false }),
        1.. => step(leg, Action::Expect),
    };
    let expiry = if let Expiry::At(expiry) = expiry { Some(expiry) } else { None };
    Plan { steps: legs.iter().map(reserve).collect(), legs, expiry, ..Plan::default() }
}

/// A capture, or without legs a void. It may debit only the wallets that are held, and credit only others.
fn settle(hold: Identity, original: &Original, legs: Vec<Posting>, frees_rest: bool) -> Planned {
    let mut steps = Vec::new();
    for leg in &legs {
        let action = match (change_of(leg, &original.legs) < 0, leg.change) {
            (true, change @ ..=0) => Action::Settle { hold, take: -change, frees_rest },
            (false, change @ 0..) => Action::Post { change, is_privileged: false },
            _ => return Err(InvalidOperation::LegNotAllowed { wallet: leg.wallet }),
        };
        steps.push(step(leg, action));
    }
    if frees_rest {
        let is_named =
            |held: &Posting| legs.binary_search_by_key(&held.wallet, |it| it.wallet).is_ok();
        let others = original.legs.iter().filter(|leg| leg.change < 0 && !is_named(leg));
        steps.extend(others.map(|leg| step(leg, Action::Settle { hold, take: 0, frees_rest })));
    }
    let amounts = original.legs.iter().map(|leg| change_of(leg, &legs).abs()).collect();
    let draw = Draw { original: hold, amounts, settles: frees_rest, after_draws: None };
    Ok(Plan { steps, draw: Some(draw), legs, expiry: original.expiry, deadline: None })
}

/// Earlier captures may have paid other wallets than the hold's. The difference then goes to the
/// hold's one credit in that currency. With several, only the caller can say who gets it.
fn capture_rest(hold: Identity, original: &Original) -> Planned {
    let mut legs: Vec<_> = original.rest().collect();
    for (currency, sum) in imbalances(&legs) {
        let mut credits = legs.iter_mut().zip(&original.legs);
        let mut next = || credits.find(|(_, leg)| leg.currency == currency && leg.change > 0);
        match (next(), next()) {
            (Some((rest, _)), None) => {
                let change = i64::try_from(i128::from(rest.change) - sum);
                rest.change = change.expect("it is at most the hold's own credit");
            }
            _ if original.is_settled() => return settle(hold, original, Vec::new(), true),
            _ => return Err(InvalidOperation::LegsNeeded),
        }
    }
    legs.retain(|leg| leg.change != 0);
    let plan = settle(hold, original, legs, true)?;
    let draw = plan.draw.map(|draw| Draw { after_draws: Some(original.draws()), ..draw });
    Ok(Plan { draw, ..plan })
}
