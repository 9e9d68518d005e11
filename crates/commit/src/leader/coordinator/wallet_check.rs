//! A decline is final, so it is given only to a transfer that is valid.
//!
//! A payer can be found short before the other groups have looked at their wallets. So the owner's leader
//! first has those check them: each must be open at the request's stamp, and hold the right currency.
//!
//! An opening is never undone and a currency never changes. So any replica may say yes, with no lease and no
//! entry in its log. Only a leader says no, as it does to a Prepare. `models/decline.pml` has the argument.

use meridian_links::Sent;
use meridian_model::{Endpoint, Few, GroupId, Identity, Invalid};
use meridian_protocol::ports::Book;
use meridian_protocol::timing;
use meridian_protocol::wire::{Answer, LedgerMessage, WalletCheck, WalletCheckResult};
use meridian_time::Monotonic;
use rand::Rng;

use super::pending::PendingTransfer;
use super::{Leader, LookupError, RareAfterCommit};
use crate::Context;
use crate::ledger::{Ledger, Record};

/// A transfer that waits for other groups' findings, with nothing claimed.
pub struct PendingWalletCheck {
    identity: Identity,
    began: Monotonic,
    /// Those that are yet to answer.
    groups: Vec<Asked>,
}

pub(super) struct Asked {
    pub group: GroupId,
    sent: Option<Sent>,
    /// It was sent to a nearby replica, and not to the leader.
    is_nearby: bool,
}

impl Asked {
    pub fn new(group: GroupId, is_nearby: bool) -> Self {
        Self { group, sent: None, is_nearby }
    }

    fn send_for(
        &mut self,
        lane: &mut Context,
        (owner, id): (GroupId, u64),
        underway: &PendingTransfer,
    ) {
        let (sharding, group) = (lane.turn.config.topology.sharding, self.group);
        let legs = underway.transfer.legs.iter().filter(|it| sharding.group_of(it.wallet) == group);
        let wallet_check = WalletCheck {
            owner,
            id,
            stamp: underway.stamp,
            currency: underway.currency.expect("the owner's own leg has set it"),
            legs: Few::from_iter(legs.copied()),
            plan: underway.transfer.plan_for(group, sharding),
            hasty_until: None,
        };
        self.send(lane, wallet_check);
    }

    /// Returns whether a nearby replica was asked. Only the leader is asked next.
    pub fn give_up_nearby(&mut self) -> bool {
        std::mem::take(&mut self.is_nearby)
    }

    /// If so, only the leader is asked next.
    pub fn is_overdue(&mut self, lane: &mut Context) -> bool {
        let patience = if self.is_nearby { timing::SILENCE } else { timing::RESEND };
        let is_overdue = lane.peers.should_resend(lane.turn, self.group, self.sent, patience);
        if is_overdue && self.give_up_nearby() {
            lane.peers.watch_nearby_replica(lane.turn, self.group);
        }
        is_overdue
    }

    pub fn send(&mut self, lane: &mut Context, wallet_check: WalletCheck) {
        let group = self.group;
        // A near leader has its transfers' Prepares to answer anyway, so we hear soonest if it is gone.
        let has_near_leader =
            lane.peers.routes.leader(group).is_some_and(|it| lane.turn.is_in_our_region(it.node));
        let nearby =
            if self.is_nearby { lane.peers.nearby_replica(lane.turn, group) } else { None };
        let nearby = nearby.filter(|it| it.node == lane.turn.config.me.node || !has_near_leader);
        self.is_nearby = nearby.is_some();
        let to = nearby.or_else(|| lane.peers.route(lane.turn, group));
        self.sent = to.map(|to| {
            lane.peers.ask(lane.turn, to, group, LedgerMessage::WalletCheck(wallet_check))
        });
    }
}

impl<B: Book> Ledger<B> {
    pub fn passes(&self, wallet_check: &WalletCheck) -> bool {
        let currency = |at: usize| {
            wallet_check.plan.as_ref().map_or(wallet_check.currency, |it| it.own.steps[at].currency)
        };
        let mut found = wallet_check
            .legs
            .iter()
            .map(|leg| self.find_at(leg.wallet, wallet_check.stamp))
            .enumerate();
        found.all(|(at, it)| it.is_ok_and(|(_, account)| account.terms.currency == currency(at)))
            && self.flaw().is_none()
    }
}

impl Context<'_> {
    pub fn answer_wallet_check(
        &mut self,
        wallet_check: &WalletCheck,
        to: Endpoint,
        participant: GroupId,
        finding: WalletCheckResult,
    ) {
        self.peers.tell(
            to,
            wallet_check.owner,
            LedgerMessage::WalletsChecked { id: wallet_check.id, participant, finding },
        );
    }
}

impl<B: Book> Leader<'_, B> {
    /// It is ruled on again once all have answered.
    pub(super) fn begin_wallet_check(&mut self, underway: Box<PendingTransfer>) {
        let (sharding, owner) = (self.lane.turn.config.topology.sharding, self.group());
        let mut others =
            Vec::from_iter(underway.transfer.legs.iter().map(|it| sharding.group_of(it.wallet)));
        others.retain(|&group| group != owner);
        others.sort_unstable();
        others.dedup();
        // Not a serial, which is unique only once it has been logged.
        let id = self.lane.turn.rng.random();
        // Its leader may be keeping this draw's turn.
        let keeper = underway.transfer.original().map(|it| sharding.group_of(it.owner));
        let mut groups =
            Vec::from_iter(others.into_iter().map(|it| Asked::new(it, keeper != Some(it))));
        groups.iter_mut().for_each(|it| it.send_for(&mut self.lane, (owner, id), &underway));
        self.lane.turn.counters.vettings += 1;
        let identity = underway.transfer.identity;
        self.leadership
            .coordinator
            .wallet_checks
            .insert(id, PendingWalletCheck { identity, began: self.lane.turn.now, groups });
        self.leadership.coordinator.transfers.insert(underway);
    }

    /// For a draw that is rejected after it got its plan. The original's leader takes a check for the end of its turn.
    pub(super) fn give_up_turn(&mut self, underway: &PendingTransfer) {
        let original = underway.transfer.original().filter(|_| underway.unplanned.is_none());
        if let Some(original) = original.filter(|&it| !self.keeps(it)) {
            let group = self.ledger.sharding.group_of(original.owner);
            let unawaited = (self.group(), self.lane.turn.rng.random());
            Asked::new(group, false).send_for(&mut self.lane, unawaited, underway);
        }
    }

    /// As the leader of another group.
    pub(crate) fn wallet_check(&mut self, from: Endpoint, wallet_check: &WalletCheck) {
        if let Some(draw) = wallet_check.plan.as_ref().and_then(|it| it.draw.as_ref())
            && let Some(original) = draw.original()
        {
            let place = (wallet_check.stamp, draw.identity);
            self.leadership.turns.pass_over(original, place, |it| it == draw.identity);
        }
        let finding = match self.look_up(
            wallet_check.legs.iter(),
            wallet_check.plan.as_deref(),
            wallet_check.stamp,
            &mut Some(wallet_check.currency),
        ) {
            _ if self.ledger.flaw().is_some() => WalletCheckResult::Busy,
            Ok(_) => {
                let stamps = wallet_check.hasty_until.map(|highest| (wallet_check.stamp, highest));
                let second = stamps.and_then(|it| self.witnessed_stamp_of_all(from, it, true));
                second.map_or(WalletCheckResult::Valid, WalletCheckResult::Witnessed)
            }
            Err(LookupError::NotYet) => WalletCheckResult::Busy,
            // Committing the stamp proves that no newer leader has opened the wallet.
            Err(LookupError::Invalid(why)) => {
                let then = RareAfterCommit::Denied(from, wallet_check.clone(), why);
                return self.leadership.log_then(&Record::Close(wallet_check.stamp), then);
            }
        };
        self.lane.answer_wallet_check(wallet_check, from, self.ledger.group, finding);
    }

    pub(crate) fn deny(&mut self, to: Endpoint, wallet_check: &WalletCheck, why: Invalid) {
        self.lane.answer_wallet_check(
            wallet_check,
            to,
            self.ledger.group,
            WalletCheckResult::Invalid(why),
        );
    }

    pub(crate) fn wallets_checked(
        &mut self,
        id: u64,
        participant: GroupId,
        finding: WalletCheckResult,
    ) {
        if self.short_rows_checked(id, participant, finding) {
            return;
        }
        let Some(PendingWalletCheck { identity, groups, .. }) =
            self.leadership.coordinator.wallet_checks.get_mut(&id)
        else {
            return;
        };
        let Some(at) = groups.iter().position(|it| it.group == participant) else { return };
        match finding {
            WalletCheckResult::Valid if groups.len() > 1 => drop(groups.swap_remove(at)),
            // Only a lot asks for that.
            WalletCheckResult::Witnessed(_) => {}
            WalletCheckResult::Unsure => {
                if groups[at].give_up_nearby() {
                    groups[at].send_for(
                        &mut self.lane,
                        (self.ledger.group, id),
                        &self.leadership.coordinator.transfers[&*identity],
                    );
                }
            }
            WalletCheckResult::Valid | WalletCheckResult::Busy | WalletCheckResult::Invalid(_) => {
                self.end_wallet_check(id, finding)
            }
        }
    }

    fn end_wallet_check(&mut self, id: u64, finding: WalletCheckResult) {
        let identity =
            self.leadership.coordinator.wallet_checks.remove(&id).expect("it ends once").identity;
        let mut underway =
            self.leadership.coordinator.transfers.remove(&identity).expect("it stays meanwhile");
        let stamp = underway.stamp;
        match finding {
            WalletCheckResult::Valid if self.lane.order.clock.is_ok() && !self.is_full() => {
                underway.are_wallets_checked = true;
                self.schedule_own(underway);
            }
            WalletCheckResult::Invalid(why) => {
                self.reject(&underway, stamp, why);
                self.leadership.coordinator.transfers.insert(underway);
            }
            _ => self.reply(underway, stamp, Answer::Again),
        }
    }

    /// One that waits for long goes back to its front, which knows whether anyone still wants it.
    pub(crate) fn sweep_wallet_checks(&mut self) {
        self.sweep_short_rows();
        let (lane, mut expired) = (&mut self.lane, vec![]);
        for (&id, PendingWalletCheck { identity, began, groups }) in
            &mut self.leadership.coordinator.wallet_checks
        {
            expired.extend((lane.turn.now - *began > timing::REQUEST_DEADLINE).then_some(id));
            for asked in groups {
                if asked.is_overdue(lane) {
                    asked.send_for(
                        lane,
                        (self.ledger.group, id),
                        &self.leadership.coordinator.transfers[&*identity],
                    );
                }
            }
        }
        expired.into_iter().for_each(|id| self.end_wallet_check(id, WalletCheckResult::Busy));
    }
}
