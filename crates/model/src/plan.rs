//! What an operation does to each of its wallets, as its owner's group has worked it out.
//!
//! Every kind of operation becomes the same few actions. With the legs and the timestamp they say all
//! that a commit changes, so no group needs to know anything else to apply one.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Amendment, Currency, Expiry, GroupId, Identity, Leg, OpenHold, Position, Sharding, Transfer,
    TransferId, WalletId,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Plan {
    /// The id of the hold that it places or settles, and its expiry.
    pub hold: Option<(TransferId, Expiry)>,
    /// One for each leg, in their order.
    pub steps: Vec<Step>,
}

/// What one group is told of a plan.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupPlan {
    /// It has only the steps of that group's legs.
    pub own: Plan,
    /// The whole of a capture, void or refund whose owner is not that of its original, or that the group is to note.
    pub draw: Option<Transfer>,
    /// See [`Transfer::ends_hold`].
    pub ends_hold: bool,
}

/// What a participant keeps of a draw, in case the groups that count it should lose it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DrawNote {
    pub original: Identity,
    pub amounts: Vec<(WalletId, i64)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Step {
    pub wallet: WalletId,
    /// The wallet must hold it.
    pub currency: Currency,
    pub action: Action,
}

/// What happens to a wallet besides the posting of its leg.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Action {
    Post,
    /// The leg may pass a limit or a freeze.
    PostPrivileged,
    /// A hold's debit: so much more is held.
    Reserve(i64),
    /// A hold's credit. The wallet must be able to take money.
    Expect,
    /// So much less is held. The leg's debit comes out of that, and the rest is freed. A debit beyond it is a tip.
    Release(i64),
    Amend(Amendment),
    /// The plan's hold reserves so much less, and the operation itself so much until this expiry.
    Replace {
        released: i64,
        reserved: i64,
        expiry: Expiry,
    },
    /// The payer of a hold for zero. The wallet must be able to pay.
    Verify,
}

impl Action {
    ///  Ends a hold for a wallet whose group has lost it. That group vouches that there is nothing to release.
    pub const FORGO: Self = Self::Reserve(0);

    /// How much more of the wallet is held afterwards.
    pub fn held_change(self) -> i64 {
        match self {
            Self::Reserve(amount) => amount,
            Self::Release(amount) => amount.wrapping_neg(),
            Self::Replace { released, reserved, .. } => reserved.wrapping_sub(released),
            Self::Post | Self::PostPrivileged | Self::Expect | Self::Amend(_) | Self::Verify => 0,
        }
    }

    /// How much less the plan's hold reserves afterwards.
    pub fn released(self) -> i64 {
        if let Self::Release(released) | Self::Replace { released, .. } = self {
            released
        } else {
            0
        }
    }

    /// How much a new hold reserves.
    pub fn reserved(self) -> i64 {
        if let Self::Reserve(reserved) | Self::Replace { reserved, .. } = self {
            reserved
        } else {
            0
        }
    }

    /// [`Self::held_change`] by hold, for a commit `by` whose plan has this hold. No amount is zero.
    pub fn hold_changes(
        self,
        (hold, expiry): (Identity, Expiry),
        by: Position,
    ) -> impl Iterator<Item = OpenHold> {
        let change = |hold, amount, expiry: Expiry| OpenHold {
            hold,
            amount,
            expiry: expiry.of_hold_placed_at(by.timestamp),
        };
        let changes = match self {
            Self::Replace { released, reserved, expiry: new } => [
                Some(change(hold, released.wrapping_neg(), expiry)),
                Some(change(by.identity, reserved, new)),
            ],
            _ => [Some(change(hold, self.held_change(), expiry)), None],
        };
        changes.into_iter().flatten().filter(|it| it.amount != 0)
    }
}

impl Plan {
    pub fn action_on(&self, wallet: WalletId) -> Action {
        let found = self.steps.binary_search_by_key(&wallet, |step| step.wallet);
        found.map_or(Action::Post, |at| self.steps[at].action)
    }
}

impl Transfer {
    /// The part of its plan that goes with one group's legs.
    #[inline]
    pub fn plan_for(&self, group: GroupId, sharding: Sharding) -> Option<Box<GroupPlan>> {
        let Plan { hold, steps } = &self.operation.as_ref()?.plan;
        let steps = steps.iter().filter(|step| sharding.group_of(step.wallet) == group);
        let draw =
            self.original().filter(|it| it.owner != self.identity.owner).map(|_| self.clone());
        Some(Box::new(GroupPlan {
            own: Plan { hold: *hold, steps: steps.copied().collect() },
            draw,
            ends_hold: self.ends_hold(),
        }))
    }

    /// Whether it is a draw that this participant is to note, in case all the others should lose it.
    pub fn needs_note(&self, group: GroupId, sharding: Sharding) -> bool {
        let Some(original) = self.original() else { return false };
        [self.identity.owner, original.owner].iter().all(|&it| sharding.group_of(it) != group)
    }

    /// Whether this leg of it changes its wallet. A hold's credit, for one, does not.
    pub fn has_effect(&self, leg: &Leg) -> bool {
        let action = self.operation.as_ref().map(|it| it.plan.action_on(leg.wallet));
        leg.change != 0
            || action.is_some_and(|it| {
                it.held_change() != 0
                    || matches!(it, Action::Amend(_) | Action::FORGO | Action::Replace { .. })
            })
    }

    /// The wallets that it debits or holds money of, or whose ability to pay it checks. It need not have been planned,
    /// unless it is a capture with no legs.
    #[inline]
    pub fn payers(&self) -> impl Iterator<Item = WalletId> {
        let hold = self.kind().filter(|it| it.expiry().is_some());
        let held = hold.map_or(&[][..], |it| it.legs()).iter().filter(|it| it.change < 0);
        let verified = hold.filter(|it| it.is_hold_for_zero()).map(|_| self.identity.owner);
        let debited = self.legs.iter().filter(|it| it.change < 0).map(|it| it.wallet);
        debited.chain(held.map(|it| it.wallet)).chain(verified)
    }

    /// As its plan has it.
    pub fn currency_of(&self, wallet: WalletId) -> Option<Currency> {
        let mut steps = self.operation.as_ref()?.plan.steps.iter();
        steps.find(|step| step.wallet == wallet).map(|step| step.currency)
    }
}
