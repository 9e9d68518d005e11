//! What every replica checks as it applies its log, and the two ways in which a check can fail.
//!
//! Neither is a panic. A committed entry is applied again at every start, on every replica, so a
//! panic would keep those nodes down for good, with all their other groups.

use meridian_model::packing::Unpacker;
use meridian_model::{Leg, WalletState};
use meridian_protocol::ports::Rule;

use crate::money::{Fit, Funds, Undecided};

/// Why this replica cannot be trusted. Its peers may be sound, so it is replaced from them.
pub type Flaw = &'static str;

#[inline(always)]
pub(super) fn require(is_true: bool, otherwise: Flaw) -> Result<(), Flaw> {
    if is_true { Ok(()) } else { Err(otherwise) }
}

/// The rule that a posting would break. Postings come out of the order of their timestamps, but
/// each is prepared only if it fits whichever undecided ones come before it, and a rider comes after
/// its credits. So the balance is in range after every one.
pub(super) fn broken_by_posting(wallet: WalletState, change: i64) -> Option<Rule> {
    match Funds::of(wallet, Undecided::default()).fit(change) {
        Fit::Fits => None,
        Fit::Overflows | Fit::MayOverflow => Some(Rule::NoOverflow),
        Fit::Short | Fit::Undecided { .. } => Some(Rule::NoOverdraft),
    }
}

/// The legs of an owner's record, and what follows them.
pub(super) struct Legs<'a> {
    /// They are by wallet, like its postings.
    pub all: &'a [Leg],
    pub rest: Unpacker<'a>,
}

impl<'a> Legs<'a> {
    #[inline(always)]
    pub fn of(content: &'a [u8], all: &'a mut Vec<Leg>) -> Self {
        let mut rest = Unpacker(content);
        all.clear();
        for _ in 0..rest.leg_count().unwrap_or(0) {
            let Some(leg) = rest.leg() else { break };
            all.push(leg);
        }
        Self { all, rest }
    }

    /// Whether this is among the legs from `next` on, which it moves past it.
    #[inline(always)]
    pub fn skip_to(&self, next: &mut usize, wanted: Leg) -> bool {
        let differs = |it: &Leg| (it.wallet != wanted.wallet) | (it.change != wanted.change);
        // Which of a few it is cannot be foreseen, so the first steps take no branch.
        for _ in 0..2 {
            let leg = self.all.get((*next).min(self.all.len().wrapping_sub(1)));
            *next += usize::from(leg.is_some_and(differs));
        }
        while let Some(leg) = self.all.get(*next) {
            *next += 1;
            if !differs(leg) {
                return true;
            }
        }
        false
    }

    #[inline(always)]
    pub fn sum_to_zero(&self) -> bool {
        self.all.iter().map(|it| i128::from(it.change)).sum::<i128>() == 0
    }
}

#[test]
fn a_posting_may_reach_either_limit_and_not_pass_it() {
    let (currency, (status, limits)) = (meridian_model::Currency(*b"EUR"), Default::default());
    let wallet =
        |posted| WalletState { currency, posted, held: 0, overdraft_limit: 5, status, limits };
    let broken = |balance, change| broken_by_posting(wallet(balance), change);
    assert_eq!([broken(1, -6), broken(1, -7)], [None, Some(Rule::NoOverdraft)]);
    assert_eq!([broken(1, i64::MAX - 1), broken(1, i64::MAX)], [None, Some(Rule::NoOverflow)]);
    assert_eq!(broken(-9, 1), None, "an overdrawn wallet may be paid");
}
