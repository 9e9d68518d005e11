//! What a hold reserves of a wallet in another group than its owner's.
//!
//! Both groups keep count, and a write-off can leave the counts apart. The wallet's is the one that guards
//! money. So **no group prepares a step that releases more than its own book reserves for that hold, nor the end
//! of a hold that leaves any of that.** It reports the true amount to the hold's leader instead, which plans the
//! next try by that. If it is nothing, the end [forgoes](Action::FORGO) the wallet's share.
//!
//! The wallet's group may also reserve money for a hold that the other has lost or takes for settled. A void
//! that the wallet itself owns then frees that. `models/reserved.pml` and `models/ended.pml` have the argument.

use std::collections::BTreeMap;

use meridian_model::{Action, Identity, Kind, Plan, Reason, Step, Transfer, WalletId};
use meridian_money::Planned;
use meridian_protocol::ports::{Book, Safeguard, Unreadable};
use meridian_protocol::timing;
use meridian_protocol::wire::AgreementMessage;
use meridian_time::{Monotonic, Timestamp};

use super::hashing::{IdentityMap, identity_map};
use super::planning::Draw;
use super::repair::agreement::AgreementStep;
use super::tables::shrink_after_burst;
use super::{Leader, Leadership};

/// How much more of each wallet is held.
type Amounts = BTreeMap<WalletId, i64>;
/// As [`AgreementMessage::Reserved`] has it.
type Report = BTreeMap<WalletId, Option<i64>>;

/// An operation that places or settles a hold, as far as it concerns this group's wallets.
struct HoldChange {
    by: Draw,
    identity: Identity,
    amounts: Amounts,
}

pub struct Reservations {
    /// By hold, for other groups' holds. Some may have ended since.
    undecided: IdentityMap<Vec<HoldChange>>,
    /// By hold, for this group's holds, with the time of the last report. One that is forgotten is made again.
    reported: IdentityMap<(Monotonic, Report)>,
}

impl Reservations {
    pub fn new(seed: u64) -> Self {
        Self { undecided: identity_map(seed), reported: identity_map(seed) }
    }

    pub fn reported(&self, hold: Identity) -> Option<&Report> {
        self.reported.get(&hold).map(|it| &it.1)
    }

    pub fn take_report(&mut self, hold: Identity, amounts: &Report, now: Monotonic) {
        let (came, known) = self.reported.entry(hold).or_default();
        *came = now;
        known.extend(amounts);
    }
}

impl Leadership {
    fn take_undecided(&mut self, hold: Identity) -> Vec<HoldChange> {
        let mut changes = self.reservations.undecided.remove(&hold).unwrap_or_default();
        changes.retain(|it| self.is_under_way(it.by));
        changes
    }

    fn undecided(&mut self, hold: Identity) -> &mut Vec<HoldChange> {
        let changes = self.take_undecided(hold);
        self.reservations.undecided.entry(hold).or_insert(changes)
    }

    pub(super) fn sweep_reservations(&mut self, now: Monotonic) {
        for hold in Vec::from_iter(self.reservations.undecided.keys().copied()) {
            let changes = self.take_undecided(hold);
            self.reservations.undecided.extend((!changes.is_empty()).then_some((hold, changes)));
        }
        shrink_after_burst(&mut self.reservations.undecided, 0);
        self.reservations.reported.retain(|_, (came, _)| now - *came < timing::REQUEST_DEADLINE);
    }
}

impl<B: Book> Leader<'_, B> {
    /// With its hold. None unless the plan changes what another group's hold reserves here.
    fn hold_change(
        &self,
        (by, identity): (Draw, Identity),
        original: Option<Identity>,
        plan: &Plan,
    ) -> Option<(Identity, HoldChange)> {
        let hold = original.unwrap_or(Identity { id: plan.hold?.0, ..identity });
        if self.keeps(hold) {
            return None;
        }
        let amounts = plan.steps.iter().filter_map(|step| match step.action {
            Action::Reserve(_) | Action::Release(_) => {
                Some((step.wallet, step.action.held_change()))
            }
            Action::Replace { released, .. } => Some((step.wallet, -released)),
            _ => None,
        });
        let is_ours = |wallet| self.ledger.sharding.group_of(wallet) == self.group();
        let amounts = Amounts::from_iter(amounts.filter(|it| is_ours(it.0)));
        (!amounts.is_empty()).then_some((hold, HoldChange { by, identity, amounts }))
    }

    /// A draw on the hold that it places may come before its result, and must not be told that nothing is reserved.
    fn note_replacement(&mut self, (by, identity): (Draw, Identity), plan: &Plan) {
        let steps = plan.steps.iter().filter(|it| matches!(it.action, Action::Replace { .. }));
        let amounts = Amounts::from_iter(steps.map(|it| (it.wallet, it.action.reserved())));
        if !amounts.is_empty() {
            self.leadership.undecided(identity).push(HoldChange { by, identity, amounts });
        }
    }

    /// For a Prepare of an earlier tenure.
    pub(super) fn inherit_hold_change(
        &mut self,
        by: (Draw, Identity),
        original: Option<Identity>,
        plan: &Plan,
    ) {
        if let Some((hold, change)) = self.hold_change(by, original, plan) {
            self.leadership.undecided(hold).push(change);
            self.note_replacement(by, plan);
        }
    }

    /// Whether this group reserves all that the plan releases here, however the undecided operations end, and no
    /// more if it ends the hold. If so it counts as one of those, and must be under way before the next is judged.
    pub(super) fn admits_hold_change(
        &mut self,
        by: (Draw, Identity),
        original: Option<Identity>,
        (plan, ends_hold): (&Plan, bool),
    ) -> bool {
        let Some(((hold, change), (_, expiry))) =
            self.hold_change(by, original, plan).zip(plan.hold)
        else {
            return true;
        };
        let undecided = self.leadership.undecided(hold);
        // Of one identity's attempts, only one commits.
        let others = || undecided.iter().filter(|it| it.identity != change.identity);
        // What we have lost could be just what an undecided draw leaves, if that is aborted.
        let is_in_doubt =
            !self.ledger.state.agreement.losses.is_empty() && others().next().is_some();
        // A plan that releases has the expiry as a timestamp.
        let (expiry, mut report) = (expiry.of_hold_placed_at(Timestamp::ZERO), Report::new());
        for &Step { wallet, currency, action } in &plan.steps {
            let is_judged = |&&amount: &&i64| amount < 0 || amount == 0 && ends_hold;
            let Some(&amount) = change.amounts.get(&wallet).filter(is_judged) else { continue };
            let Ok(reserved) = self.ledger.reservation((wallet, currency), hold, expiry) else {
                return false;
            };
            let releases = others().filter_map(|it| it.amounts.get(&wallet)).filter(|&&it| it < 0);
            let left =
                releases.fold(reserved.unwrap_or(0) + amount, |left, &it| left.saturating_add(it));
            let has_no_wallet = reserved.is_none() && action == Action::FORGO;
            if left < 0 || ends_hold && (left > 0 || is_in_doubt) || has_no_wallet {
                report.insert(wallet, reserved);
            }
        }
        if report.is_empty() || !self.lane.turn.keeps(Safeguard::Aftermath) {
            undecided.push(change);
            self.note_replacement(by, plan);
            return true;
        }
        if others().next().is_none() {
            // A leader that has been deposed may lack the hold, so it first commits an entry.
            let report = AgreementMessage::Reserved { hold, amounts: report };
            let keeper = self.ledger.sharding.group_of(hold.owner);
            self.close_then(Timestamp::ZERO, AgreementStep::Tell(keeper, report));
        }
        false
    }

    /// If this is a void that is to be declined as settled, and the hold still reserves
    /// money of the void's owner, it frees that instead.
    pub(super) fn free_stranded(&mut self, planned: &mut Planned) -> Result<(), Unreadable> {
        let Planned { transfer: void @ Transfer { identity, .. }, decline } = &*planned;
        if let (Some(&Kind::Void { hold }), Some((_, Reason::Settled))) = (void.kind(), decline)
            && self.leadership.undecided(hold).is_empty()
            && let Some(open) = self.ledger.open_hold(identity.owner, hold, planned.expiry())?
        {
            planned.free(open);
        }
        Ok(())
    }
}
