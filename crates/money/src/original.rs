//! What is left of a hold or transfer. Its owner's group keeps that, and takes part in each capture,
//! void and refund. They take turns there, so together they never exceed it.

use meridian_model::{Identity, WalletId};
use meridian_time::Timestamp;

use crate::{Decline, Posting, Rule, Vote};

/// A confirmed operation that others can draw on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Original {
    /// Sorted by wallet. They never change.
    pub legs: Vec<Posting>,
    /// Only a hold has one.
    pub expiry: Option<Timestamp>,
    /// For each leg, how much of its amount has not been drawn.
    left: Vec<i64>,
    is_settled: bool,
    draws: u64,
}

/// The step that an operation takes on its original.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Draw {
    pub original: Identity,
    /// How much it takes of each of the original's legs.
    pub(crate) amounts: Vec<i64>,
    pub(crate) settles: bool,
    /// If the plan was made from what was left: how many draws had been applied then.
    pub(crate) after_draws: Option<u64>,
}

impl Original {
    pub(crate) fn new(legs: Vec<Posting>, expiry: Option<Timestamp>) -> Self {
        let left = legs.iter().map(|leg| leg.change.abs()).collect();
        Self { legs, expiry, left, is_settled: false, draws: 0 }
    }

    pub(crate) fn leg(&self, wallet: WalletId) -> Option<Posting> {
        self.legs.binary_search_by_key(&wallet, |leg| leg.wallet).ok().map(|at| self.legs[at])
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.is_settled
    }

    pub(crate) fn draws(&self) -> u64 {
        self.draws
    }

    /// Its legs, less what has been drawn.
    pub(crate) fn rest(&self) -> impl Iterator<Item = Posting> {
        let rest =
            |(leg, left): (&Posting, &i64)| Posting { change: leg.change.signum() * left, ..*leg };
        self.legs.iter().zip(&self.left).map(rest)
    }

    /// A hold limits only its debits, since a capture may share the money out anew.
    fn limits(&self, leg: &Posting) -> bool {
        self.expiry.is_none() || leg.change < 0
    }

    /// `is_claimed` if another draw on it has had a yes, and is undecided.
    pub fn vote(&self, draw: &Draw, is_claimed: bool) -> Vote {
        let mut legs = self.rest().zip(&self.legs).zip(&draw.amounts);
        // What is left only ever shrinks, so a no need not wait.
        if self.is_settled {
            Vote::No(Decline { rule: Rule::Settled, wallet: None })
        } else if draw.after_draws.is_some_and(|draws| draws != self.draws || is_claimed) {
            // A wallet may have applied the other draw already, and would then say that too little is left.
            Vote::Outdated
        } else if let Some(((_, leg), _)) =
            legs.find(|&((rest, leg), &amount)| self.limits(leg) && amount > rest.change.abs())
        {
            Rule::Exceeded.on(leg.wallet)
        } else if is_claimed {
            Vote::Wait
        } else {
            Vote::Yes
        }
    }

    pub fn apply(&mut self, draw: &Draw) {
        for (left, amount) in self.left.iter_mut().zip(&draw.amounts) {
            *left = (*left - amount).max(0);
        }
        let is_spent = self.expiry.is_some() && self.rest().all(|leg| leg.change >= 0);
        self.is_settled = draw.settles || is_spent;
        self.draws += 1;
    }
}
