//! An operation gets its plan at its owner's leader, and from then on is a transfer like any other.
//!
//! The plan of a capture, void or refund rests on what is left of its original. **Only one draw on an
//! original is under way at a time in the group that keeps it,** so no plan is out of date when it commits.
//! The others wait for their [turns](super::turns).
//!
//! A draw mostly has its original's owner. Otherwise its own leader asks the original's for the plan, and
//! goes on when the answer comes. That binds nobody: the original's group takes part in the
//! attempt, and prepares it only if it would make the same plan again. `models/draws.pml` has the argument.

use std::collections::BTreeMap;

use meridian_links::Sent;
use meridian_model::{
    Currency, Endpoint, GroupId, GroupPlan, Identity, Invalid, Kind, Position, Reason, Transfer,
    WalletId,
};
use meridian_money::{Original, Planned};
use meridian_protocol::ports::Book;
use meridian_protocol::wide_draws::Work;
use meridian_protocol::wire::{
    Answer, AttemptId, LedgerMessage, PlanAnswer, PlanRequest, Prepare, TokenTag,
};
use meridian_protocol::{Turn, timing};
use meridian_time::{Monotonic, Span, Timestamp};

use super::hashing::{IdentityMap, identity_map};
use super::tables::shrink_after_burst;
use super::{Leader, Leadership, LookupError, RareAfterCommit};
use crate::ledger::Record;

/// Further answers are dropped, and asked for again.
const ANSWERS_MAX: usize = 1_024;

#[derive(Clone, Copy)]
pub enum Draw {
    Own(Identity),
    Remote(AttemptId),
}

pub struct Planning {
    /// For an original of this group, the last draw on it that was let in. That may have ended since.
    draws: IdentityMap<Draw>,
    /// From other groups, by their request's identity and stamp, with the time at which each came.
    answers: BTreeMap<(Identity, Timestamp), (Monotonic, PlanAnswer)>,
    /// The first question to each group since its last answer.
    unanswered: BTreeMap<GroupId, Sent>,
}

impl Planning {
    pub fn new(seed: u64) -> Self {
        Self { draws: identity_map(seed), answers: BTreeMap::new(), unanswered: BTreeMap::new() }
    }
}

impl Leadership {
    /// For a transfer of ours that is about to be under way, be it new or inherited.
    pub(super) fn note_draw(&mut self, transfer: &Transfer) {
        self.planning
            .draws
            .extend(transfer.original().map(|it| (it, Draw::Own(transfer.identity))));
    }

    /// The same for another group's.
    pub(super) fn note_remote_draw(&mut self, original: Option<Identity>, attempt: AttemptId) {
        self.planning.draws.extend(original.map(|it| (it, Draw::Remote(attempt))));
    }

    pub(super) fn is_under_way(&mut self, draw: Draw) -> bool {
        let remote = &mut self.participant.remote_attempts;
        match draw {
            Draw::Own(identity) => {
                self.coordinator.transfers.contains_key(&identity)
                    && self
                        .coordinator
                        .transfers
                        .get(&identity)
                        .is_none_or(|it| it.unplanned.is_none())
            }
            Draw::Remote(it) => {
                remote.find_single(it).is_some() || remote.unprepared.contains_key(&it)
            }
        }
    }

    /// Whether the original itself is under way, or a draw on it.
    fn may_change(&mut self, original: Identity) -> bool {
        self.is_under_way(Draw::Own(original)) || self.is_drawn_on(original)
    }

    pub(super) fn is_drawn_on(&mut self, original: Identity) -> bool {
        self.planning.draws.get(&original).copied().is_some_and(|draw| self.is_under_way(draw))
    }

    pub(super) fn sweep_planning(&mut self, now: Monotonic) {
        let mut draws = Vec::from_iter(self.planning.draws.drain());
        shrink_after_burst(&mut self.planning.draws, draws.len());
        draws.retain(|&(_, draw)| self.is_under_way(draw));
        self.planning.draws.extend(draws);
        self.planning.answers.retain(|_, (came, _)| now - *came < timing::RESEND * 2);
    }
}

impl<B: Book> Leader<'_, B> {
    #[inline(never)]
    pub(super) fn plan(
        &mut self,
        stamp: Timestamp,
        request: &Transfer,
        token: TokenTag,
    ) -> Result<Planned, LookupError> {
        let planned = self.try_plan(stamp, request, token);
        let may_be_half_applied = match &planned {
            Ok(planned) => self.awaits_a_group_of(&planned.transfer),
            // Without a plan, there is no telling where an earlier try had its legs.
            Err(_) => self.awaits_a_list(),
        };
        if may_be_half_applied {
            return Err(LookupError::NotYet);
        }
        planned.inspect(|_| self.leadership.note_draw(request))
    }

    fn try_plan(
        &mut self,
        stamp: Timestamp,
        request: &Transfer,
        token: TokenTag,
    ) -> Result<Planned, LookupError> {
        let owner = request.identity.owner;
        let currency = self.currency_of(owner, stamp)?;
        let mut planned = match request.original() {
            None if let Some(freeze) = request.kind().and_then(Kind::added_freeze) => {
                let present = self.ledger.status(self.slot_of(owner, stamp, &mut None)?);
                let request = request.with_status(freeze.added_to(present));
                self.plan_within_limit(stamp, &request, currency, token)?
            }
            Some(original) if !self.keeps(original) => {
                let mut planned = self.ask_for_plan(original, stamp, request, currency, token)?;
                self.free_stranded(&mut planned).or(Err(LookupError::NotYet))?;
                let by = (Draw::Own(request.identity), request.identity);
                let ends_hold = request.ends_hold();
                if let (Some(operation), None) = (&planned.transfer.operation, planned.decline)
                    && !self.admits_hold_change(by, Some(original), (&operation.plan, ends_hold))
                {
                    return Err(LookupError::NotYet);
                }
                planned
            }
            _ => {
                let mut planned = self.plan_within_limit(stamp, request, currency, token)?;
                self.free_stranded(&mut planned).or(Err(LookupError::NotYet))?;
                planned
            }
        };
        // This only spares it an attempt. What counts is the check of its final timestamp.
        match (planned.transfer.too_late_at(stamp), planned.decline) {
            (None, _) | (Some(Reason::Expired), Some((_, Reason::Settled))) => {}
            (Some(reason), _) => planned.decline = Some((owner, reason)),
        }
        Ok(planned)
    }

    pub(super) fn keeps(&self, original: Identity) -> bool {
        self.ledger.sharding.group_of(original.owner) == self.group()
    }

    /// Whether a draw may wait here. Reconciling waits for the identities that are under way.
    pub(super) fn may_queue_for(&self, original: Identity, stamp: Timestamp) -> bool {
        self.keeps(original)
            || self.ledger.state.agreement.awaited.is_empty()
                && !self.is_a_list_held_up()
                && self
                    .lane
                    .order
                    .clock
                    .is_ok_and(|own| own.earliest - stamp < timing::REQUEST_DEADLINE)
    }

    /// How long to wait for a plan before asking again.
    pub(super) fn plan_patience(&self, original: Identity) -> Span {
        let (turn, peers) = (&*self.lane.turn, &self.lane.peers);
        let leader = peers.routes.leader(self.ledger.sharding.group_of(original.owner));
        turn.profile.starving + leader.map_or(timing::TICK, |it| peers.delay_at(turn, it))
    }

    fn currency_of(&self, wallet: WalletId, stamp: Timestamp) -> Result<Currency, LookupError> {
        Ok(self.ledger.book.account(self.slot_of(wallet, stamp, &mut None)?).terms.currency)
    }

    /// `currency` is that of the owner's wallet. The limit is in [`meridian_protocol::wide_draws`].
    fn plan_within_limit(
        &mut self,
        stamp: Timestamp,
        request: &Transfer,
        currency: Currency,
        token: TokenTag,
    ) -> Result<Planned, LookupError> {
        let Turn { ref config, now, ref wide_draws, .. } = *self.lane.turn;
        let lanes = config.topology.nodes[usize::from(config.me.node)].lanes.into();
        let over_limit = LookupError::Invalid(Invalid::OverLimit);
        let plan =
            |found| meridian_money::plan(request, currency, found).map_err(LookupError::Invalid);
        let Some(original) = request.original() else { return plan(None) };
        let asked = request.legs.len();
        if wide_draws.refuses(token, original, asked, now) {
            return Err(over_limit);
        }
        let found = self.read_original(original, stamp)?;
        if matches!((request.kind(), &found), (Some(Kind::Void { .. }), None))
            && self.ledger.state.agreement.half_applied.contains_key(&original)
        {
            // A restore can join a held wallet's group to the one that has lost the hold.
            let held = self.ledger.open_hold(request.identity.owner, original, None);
            if !self.keeps(request.identity) || held.or(Err(LookupError::NotYet))?.is_some() {
                return Ok(Planned::void_of_lost_hold(request, currency));
            }
        }
        let read = found.as_ref().map_or(0, |it| it.0.leg_count());
        if !self.lane.turn.wide_draws.admits(token, original, [asked, read], now) {
            return Err(over_limit);
        }
        let found = found.map(|it| self.with_reserved(it)).transpose()?;
        let planned = plan(found.as_ref());
        let draw = planned.as_ref().ok().filter(|it| it.decline.is_none());
        let work = Work {
            asked,
            read,
            planned: planned.as_ref().map_or(0, |it| it.transfer.legs.len()),
            notes: draw.map_or(0, |it| self.groups_that_note(&it.transfer)),
        };
        let is_within = self.lane.turn.wide_draws.takes(token, original.owner, work, lanes, now);
        if is_within { planned } else { Err(over_limit) }
    }

    fn read_original(
        &mut self,
        original: Identity,
        stamp: Timestamp,
    ) -> Result<Option<(Original, Position)>, LookupError> {
        // A group that we await may know of a draw that we have lost.
        if self.leadership.may_change(original) || !self.ledger.state.agreement.awaited.is_empty() {
            return Err(LookupError::NotYet);
        }
        // If it cannot be read, the leadership is about to end.
        let read = self.ledger.original(original, self.currency_of(original.owner, stamp)?);
        match read.or(Err(LookupError::NotYet))? {
            None if matches!(self.uncertain_lookup_answer(original), Some(Answer::Again)) => {
                Err(LookupError::NotYet)
            }
            None => Ok(None),
            // Like a wallet, it does not exist below its timestamp, where a decline could be dated.
            Some((_, timestamp)) if timestamp >= stamp => {
                Err(LookupError::Invalid(Invalid::FutureTimestamp { timestamp }))
            }
            Some((_, timestamp)) if self.may_lack_old_draws(timestamp) => Err(LookupError::NotYet),
            Some((found, timestamp))
                if found.expiry.is_some() && self.may_lack_unnoted_draws(timestamp) =>
            {
                Err(LookupError::NotYet)
            }
            Some((found, timestamp)) => {
                Ok(Some((found, Position { timestamp, identity: original })))
            }
        }
    }

    /// For a wide hold this is most of a plan's work, so it comes after the limit.
    fn with_reserved(
        &self,
        (mut found, placed): (Original, Position),
    ) -> Result<Original, LookupError> {
        self.ledger.read_reserved(&mut found, placed.identity).or(Err(LookupError::NotYet))?;
        let reported = self.leadership.reservations.reported(placed.identity);
        found.reserved.extend(reported.into_iter().flatten());
        Ok(found)
    }

    /// Each answer is used once, so an attempt whose plan was out of date gets a new one.
    fn ask_for_plan(
        &mut self,
        original: Identity,
        stamp: Timestamp,
        request: &Transfer,
        currency: Currency,
        token: TokenTag,
    ) -> Result<Planned, LookupError> {
        let answer = self.leadership.planning.answers.remove(&(request.identity, stamp));
        let Some((_, answer)) = answer.filter(|it| it.1.transfer.is_same_request(request)) else {
            let question = PlanRequest { transfer: request.clone(), stamp, currency, token };
            let group = self.ledger.sharding.group_of(original.owner);
            let now = self.lane.peers.sent_now(self.lane.turn, group);
            let first = *self.leadership.planning.unanswered.entry(group).or_insert(now);
            // The front says when to ask again. But only this gives up a leader that is gone.
            self.lane.peers.should_resend(self.lane.turn, group, Some(first), timing::RESEND);
            self.lane.peers.ask_leader(
                self.lane.turn,
                group,
                LedgerMessage::Plan(Box::new(question)),
            );
            return Err(LookupError::NotYet);
        };
        let decline = answer.decline.map_err(LookupError::Invalid)?;
        if decline.is_some() {
            self.leadership.floor = self.leadership.floor.max(answer.drawn_by);
        }
        Ok(Planned { transfer: answer.transfer, decline })
    }

    pub(super) fn receive_plan(&mut self, answer: &PlanAnswer) {
        if let Some(original) = answer.transfer.original() {
            let group = self.ledger.sharding.group_of(original.owner);
            self.leadership.planning.unanswered.remove(&group);
        }
        let answers = &mut self.leadership.planning.answers;
        if answers.len() >= ANSWERS_MAX {
            self.leadership.sweep_planning(self.lane.turn.now);
        } else {
            answers.insert(
                (answer.transfer.identity, answer.stamp),
                (self.lane.turn.now, answer.clone()),
            );
            self.leadership.turns.has_got_plan(&answer.transfer);
        }
    }

    /// As the leader of the original's group.
    pub(super) fn answer_plan(
        &mut self,
        to: Endpoint,
        asked @ &PlanRequest { ref transfer, stamp, currency, token }: &PlanRequest,
    ) {
        let original = transfer.original().expect("only a draw is asked about");
        // A leader asks about one draw at a time, so its older ones have ended.
        let sharding = self.ledger.sharding;
        self.leadership.turns.pass_over(original, (stamp, transfer.identity), |it| {
            it != transfer.identity
                && sharding.group_of(it.owner) == sharding.group_of(transfer.identity.owner)
        });
        if self.leadership.must_wait_for_turn(original, (stamp, transfer.identity)) {
            return self.leadership.turns.add_remote(original, to, asked, self.lane.turn.now);
        }
        let (transfer, decline) = match self.plan_within_limit(stamp, transfer, currency, token) {
            Ok(planned) => (planned.transfer, Ok(planned.decline)),
            Err(LookupError::Invalid(why)) => (transfer.clone(), Err(why)),
            Err(LookupError::NotYet) => {
                return self.leadership.turns.remove_remote(transfer, stamp, self.lane.turn.now);
            }
        };
        if decline != Ok(None) {
            self.leadership.turns.remove_remote(&transfer, stamp, self.lane.turn.now);
        }
        let reported = self.leadership.reservations.reported(original);
        let answer =
            Box::new(PlanAnswer { transfer, stamp, decline, drawn_by: self.leadership.closing });
        if decline.is_ok() && reported.is_none() && self.ledger.flaw().is_none() {
            return self.send_plan(to, answer);
        }
        // Committing the stamp proves that no newer leader has confirmed the original, or a draw that a report counts.
        self.leadership.log_then(&Record::Close(stamp), RareAfterCommit::Planned(to, answer));
    }

    pub(super) fn send_plan(&mut self, to: Endpoint, answer: Box<PlanAnswer>) {
        let group = self.ledger.sharding.group_of(answer.transfer.identity.owner);
        self.lane.peers.tell(to, group, LedgerMessage::Planned(answer));
    }

    /// Whether another group's Prepare, which has this plan, may go on.
    #[inline(never)]
    pub(super) fn admits_plan(
        &mut self,
        attempt: AttemptId,
        prepare: &Prepare,
        plan: &GroupPlan,
    ) -> bool {
        let original = plan.draw.as_ref().and_then(Transfer::original);
        self.admits_draw(attempt, prepare.stamp, plan)
            && self.admits_hold_change(
                (Draw::Remote(attempt), prepare.identity),
                original,
                (&plan.own, plan.ends_hold),
            )
    }

    /// If so, it has its turn on any original of ours.
    fn admits_draw(&mut self, attempt: AttemptId, stamp: Timestamp, plan: &GroupPlan) -> bool {
        let Some(draw) =
            plan.draw.as_ref().filter(|it| it.original().is_some_and(|it| self.keeps(it)))
        else {
            return true;
        };
        // It may be a late copy of a lost one, which counts already.
        if draw
            .original()
            .is_some_and(|it| self.ledger.state.agreement.has_lost_draw_since(it, stamp))
        {
            return false;
        }
        let found = draw.original().and_then(|it| self.read_original(it, stamp).ok()?);
        let found = found.and_then(|it| self.with_reserved(it).ok());
        let again = draw
            .currency_of(draw.identity.owner)
            .and_then(|it| meridian_money::plan(draw, it, found.as_ref()).ok());
        let is_current = again.is_some_and(|it| it.decline.is_none() && it.transfer == *draw);
        self.leadership.note_remote_draw(draw.original().filter(|_| is_current), attempt);
        if is_current {
            self.leadership.turns.remove_remote(draw, stamp, self.lane.turn.now);
        }
        is_current
    }
}
