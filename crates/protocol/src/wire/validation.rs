//! Whether a peer's message is one that our own code could have sent.
//!
//! The leader and the front rely on that, and assert it. But a peer may map wallets to groups
//! differently, or have bad memory. So what does not fit is dropped as it arrives, like a lost frame.

use meridian_model::section::SECTION_ROWS_MAX;
use meridian_model::{
    Action, GroupId, GroupPlan, Identity, LEGS_MAX, Leg, NamedWallet, OPEN_WALLETS_MAX, Operation,
    PLANNED_LEGS_MAX, Plan, READ_WALLETS_MAX, Sharding, Transfer, WalletId,
};
use meridian_time::Timestamp;

use super::{
    AttemptId, Batch, Credit, LedgerMessage, Message, Prepare, Query, ReadMode, Slice, Vote,
    WalletCheckResult,
};
use crate::sizes::SECTION_LEGS_MAX;

/// In the year 2225. Each stamp must be above the last, so there has to be room above any that is taken.
const TIMESTAMP_MAX: Timestamp = Timestamp::from_nanos(i64::MAX / 8 * 7);

impl Message {
    #[inline]
    pub fn fits(&self, sharding: Sharding) -> bool {
        match *self {
            Self::Ledger { group, ref message } => {
                group < sharding.groups && Recipient { group, sharding }.takes(message)
            }
            Self::Answer { group, answer: super::Answer::Slice(ref rows), .. } => {
                group < sharding.groups && rows.iter().all(|it| it.from <= TIMESTAMP_MAX)
            }
            Self::Answer { group, after, .. } => group < sharding.groups && after <= TIMESTAMP_MAX,
            Self::Confirmed { group, ref batch } => {
                group < sharding.groups && batch.rows.iter().all(|it| it.at <= TIMESTAMP_MAX)
            }
            Self::Leading { group, .. }
            | Self::NotLeading { group, .. }
            | Self::IsLedBy { group, .. }
            | Self::LedBy { group, .. }
            | Self::Digests { group, .. }
            | Self::Replica { group, .. } => group < sharding.groups,
            Self::Counted { ref groups, .. } | Self::Prompt(ref groups) => {
                groups.iter().all(|&it| it < sharding.groups)
            }
            Self::Alive
            | Self::Census
            | Self::MastersHeard { .. }
            | Self::Ping
            | Self::Hello { .. }
            | Self::Welcome { .. }
            | Self::WhichEpoch
            | Self::Epoch(_)
            | Self::Witness { .. }
            | Self::Witnessed { .. } => true,
        }
    }
}

#[derive(Clone, Copy)]
struct Recipient {
    group: GroupId,
    sharding: Sharding,
}

impl Recipient {
    #[inline]
    fn takes(self, message: &LedgerMessage) -> bool {
        match *message {
            LedgerMessage::WhoLeads | LedgerMessage::ConfirmTerm(_) => true,
            LedgerMessage::Ask { stamp, ref query, .. } => {
                stamp <= TIMESTAMP_MAX && self.answers(query)
            }
            LedgerMessage::Prepares(Batch { head, ref rows }) => {
                self.is_other(head.owner)
                    && rows.iter().all(|row| self.prepares(head.attempt(row), row))
            }
            // Its leader reads each row anyway, and checks the odd ones as they become messages.
            LedgerMessage::Transfers(ref batch) => batch.stamp <= TIMESTAMP_MAX,
            LedgerMessage::Credits(Batch { head, ref rows }) => {
                self.is_other(head.prepares.owner) && self.takes_credits(head.prepares.owner, rows)
            }
            LedgerMessage::Votes(Batch { head, ref rows })
            | LedgerMessage::Commits(Batch { head, ref rows }) => {
                self.is_other(head.from) && rows.iter().all(|row| is_stamp(row.at))
            }
            LedgerMessage::Fence { attempt, trace } => {
                self.is_remote_attempt(attempt, trace.identity.owner)
                    && self.holds(trace.leg.wallet)
            }

            LedgerMessage::Abort { attempt, .. } => self.is_other(attempt.owner),
            LedgerMessage::Vote { participant, vote, .. } => {
                let stamp = match vote {
                    Vote::Prepared(at) | Vote::Upheld(at) | Vote::Declined { at, .. } => Some(at),
                    Vote::Recalled(found) => found,
                    _ => None,
                };
                self.is_other(participant) && stamp.is_none_or(is_stamp)
            }
            LedgerMessage::WalletCheck(ref wallet_check) => {
                self.is_other(wallet_check.owner)
                    && is_stamp(wallet_check.stamp)
                    && wallet_check.hasty_until.is_none_or(is_stamp)
                    && are_in_form(&wallet_check.legs)
                    && wallet_check
                        .plan
                        .as_ref()
                        .is_none_or(|plan| goes_with(plan, &wallet_check.legs))
                    && wallet_check.legs.iter().all(|leg| self.holds(leg.wallet))
            }
            LedgerMessage::Plan(ref it) => {
                is_stamp(it.stamp)
                    && is_whole(&it.transfer)
                    && it.transfer.original().is_some_and(|it| self.holds(it.owner))
            }
            LedgerMessage::Planned(ref it) => {
                it.drawn_by <= TIMESTAMP_MAX && (it.decline.is_err() || is_planned(&it.transfer))
            }
            LedgerMessage::WalletsChecked { participant, finding, .. } => {
                self.is_other(participant)
                    && !matches!(finding, WalletCheckResult::Witnessed(at) if !is_stamp(at))
            }
            LedgerMessage::Inquire { participant, identity, .. } => {
                self.is_other(participant) && self.holds(identity.owner)
            }
            LedgerMessage::Agreement { peer, ref message } => {
                self.is_other(peer) && message.fits(self.sharding, self.group)
            }
        }
    }

    #[inline]
    fn prepares(
        self,
        attempt: AttemptId,
        Prepare { identity, stamp, legs, plan, .. }: &Prepare,
    ) -> bool {
        self.is_remote_attempt(attempt, identity.owner)
            && is_stamp(*stamp)
            && are_in_form(legs)
            && plan.as_ref().is_none_or(|plan| goes_with(plan, legs))
            && legs.iter().all(|leg| self.holds(leg.wallet))
    }

    fn takes_credits(self, owner: GroupId, credits: &[Credit]) -> bool {
        let follows = |one: &Credit, next: &Credit| {
            one.sequence < next.sequence
                || one.leg.wallet < next.leg.wallet && *one == Credit { leg: one.leg, ..*next }
        };
        let is_sound = |it: &Credit| {
            is_stamp(it.stamp)
                && it.leg.change >= 0
                && self.holds(it.leg.wallet)
                && self.sharding.group_of(it.identity.owner) == owner
        };
        let (Some(first), Some(last)) = (credits.first(), credits.last()) else { return false };
        credits.is_sorted_by(follows)
            && credits.iter().all(is_sound)
            && last.sequence - first.sequence < SECTION_ROWS_MAX as u64
            && (credits.len() <= SECTION_LEGS_MAX
                || Credit::by_attempt(credits).all(|it| it.len() <= SECTION_LEGS_MAX))
    }

    /// Of a wallet that lives elsewhere it would say that it does not exist.
    #[inline]
    fn answers(self, query: &Query) -> bool {
        let holds_all = |wallets: &[WalletId], most: usize| {
            wallets.len() <= most && wallets.iter().all(|&wallet| self.holds(wallet))
        };
        match query {
            Query::Transfer(transfer) | Query::HastyTransfer(transfer) => {
                self.holds(transfer.identity.owner) && is_whole(transfer)
            }
            Query::Open { terms, wallets } => {
                terms.check().is_ok() && holds_all(wallets, OPEN_WALLETS_MAX)
            }
            Query::OpenNamed { terms, wallets } => {
                terms.check().and(NamedWallet::check_all(wallets)).is_ok()
                    && wallets.iter().all(|it| self.holds(it.wallet))
            }
            Query::Lookup(identity) | Query::Line(identity, _) => self.holds(identity.owner),
            Query::Balances { wallets, .. } => holds_all(wallets, READ_WALLETS_MAX),
            Query::Slice(Slice { how, wallets, places }) => {
                matches!(how, ReadMode::Waiting | ReadMode::Strong(_))
                    && places.len() == wallets.len()
                    && places.iter().all(|&it| usize::from(it) < Slice::PLACES_MAX)
                    && holds_all(wallets, Slice::PLACES_MAX)
            }
            Query::Scan { scan, .. } => scan.wallet().is_none_or(|wallet| self.holds(wallet)),
            Query::Newest(_) => true,
        }
    }

    #[inline]
    fn holds(self, wallet: WalletId) -> bool {
        self.sharding.group_of(wallet) == self.group
    }

    #[inline]
    fn is_other(self, group: GroupId) -> bool {
        group != self.group && group < self.sharding.groups
    }

    #[inline]
    fn is_remote_attempt(self, attempt: AttemptId, owner: WalletId) -> bool {
        attempt.owner != self.group && attempt.owner == self.sharding.group_of(owner)
    }
}

#[inline]
pub(super) fn is_stamp(timestamp: Timestamp) -> bool {
    Timestamp::ZERO < timestamp && timestamp <= TIMESTAMP_MAX
}

#[inline]
fn are_in_form(legs: &[Leg]) -> bool {
    (1..=PLANNED_LEGS_MAX).contains(&legs.len())
        && legs.is_sorted_by(|one, next| one.wallet < next.wallet)
        && legs.iter().all(|leg| leg.change != i64::MIN)
}

fn goes_with(GroupPlan { own, draw, .. }: &GroupPlan, legs: &[Leg]) -> bool {
    let has_own = |draw: &Transfer| {
        draw.operation.as_ref().is_some_and(|it| {
            own.steps.iter().all(|step| it.plan.action_on(step.wallet) == step.action)
        })
    };
    suits(own, legs) && draw.as_ref().is_none_or(|draw| is_planned(draw) && has_own(draw))
}

/// Whether it could have been planned for these legs, of an operation that is no change of terms.
fn suits(plan: &Plan, legs: &[Leg]) -> bool {
    let is_possible = |leg: &Leg, action| match action {
        Action::Post | Action::PostPrivileged => true,
        Action::Release(0) if leg.change == 0 => true,
        Action::Reserve(0..)
        | Action::Expect
        | Action::Verify
        | Action::Replace { released: 0.., reserved: 1.., .. } => {
            leg.change == 0 && plan.hold.is_some()
        }
        Action::Release(0..) => leg.change <= 0 && plan.hold.is_some(),
        Action::Reserve(_) | Action::Release(_) | Action::Replace { .. } | Action::Amend(_) => {
            false
        }
    };
    let mut pairs = plan.steps.iter().zip(legs);
    plan.steps.len() == legs.len()
        && pairs.all(|(step, leg)| step.wallet == leg.wallet && is_possible(leg, step.action))
}

fn is_planned(transfer: &Transfer) -> bool {
    are_in_form(&transfer.legs)
        && transfer.currency_of(transfer.identity.owner).is_some()
        && transfer
            .operation
            .as_ref()
            .is_some_and(|it| suits(&it.plan, &transfer.legs) && request_of(transfer, it).is_some())
}

#[cold]
fn request_of(transfer: &Transfer, operation: &Operation) -> Option<Transfer> {
    let (Identity { owner, id }, memo) = (transfer.identity, transfer.memo.clone());
    Transfer::of_kind(id, Some(owner), operation.kind.clone(), operation.deadline, memo).ok()
}

/// Whether [`Transfer::new`] or [`Transfer::of_kind`] could have made it.
#[inline]
fn is_whole(transfer @ Transfer { identity, legs, memo, .. }: &Transfer) -> bool {
    if let Some(operation) = &transfer.operation {
        return request_of(transfer, operation).as_ref() == Some(transfer);
    }
    are_in_form(legs)
        && legs.len() <= LEGS_MAX
        && memo.check().is_ok()
        && legs.iter().map(|leg| i128::from(leg.change)).sum::<i128>() == 0
        && legs.iter().any(|leg| leg.change < 0)
        && legs.iter().any(|leg| leg.wallet == identity.owner)
}
