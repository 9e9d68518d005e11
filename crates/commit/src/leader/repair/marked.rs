//! What a resend or lookup is told of a confirmed transfer that is [marked](super::lost_legs) as half applied.
//!
//! A lost leg can come back, with a written-off disk or a late copy of its Prepare, and can then be lost again.
//! So the mark stays for good, and each request asks the transfer's groups afresh. **It is told "confirmed" only
//! if each of them has said that it has its legs, and "half applied" only if one has said that it lacks some.**
//! `models/marked.pml` has the argument.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::{
    Endpoint, Expiry, Found, GroupId, Identity, Kind, Leg, Position, StatementLine, Verdict,
};
use meridian_protocol::ports::{Book, Decision, Safeguard};
use meridian_protocol::wire::{AgreementMessage, Answer, LegsQuestion};
use meridian_protocol::{Caller, timing};
use meridian_time::{Monotonic, Timestamp};
use rand::Rng;

use super::Leader;
use crate::ledger::{AgreementRecord, PrepareNumber};

/// By the id of their questions. Nothing is asked twice, since a front sends its request again.
pub type MarkedRequests = BTreeMap<u64, MarkedRequest>;

pub struct MarkedRequest {
    caller: Caller,
    came: Monotonic,
    timestamp: Timestamp,
    if_whole: Answer,
    /// The groups that are yet to answer.
    awaited: BTreeSet<GroupId>,
}

impl<B: Book> Leader<'_, B> {
    /// The decision, if it is marked and the other groups can be asked about it.
    pub(crate) fn marked_decision(&self, identity: Identity) -> Option<Decision> {
        (self.ledger.state.agreement.half_applied.contains_key(&identity)
            || self.ledger.may_have_unmarked_transfers(&self.lane.turn.config.topology))
        .then_some(())?;
        let decision = self.ledger.book.decision(identity).ok()??;
        self.is_marked(&decision).then_some(decision)
    }

    /// One that an earlier release may have failed to mark counts as marked.
    pub(crate) fn is_marked(&self, decision: &Decision) -> bool {
        self.ledger.state.agreement.lacks_legs(decision)
            && decision.outcome.verdict == Verdict::Confirmed
            || self.ledger.may_lack_old_legs(decision, &self.lane.turn.config.topology)
                && self.makes_repairs()
    }

    pub(crate) fn look_up_marked(&mut self, caller: Caller, decision: &Decision) {
        let found = Found::Final(Box::new((decision.transfer.clone(), decision.outcome)));
        match self.lane.turn.limit_lookup(Answer::Found(found), caller.token) {
            found @ Answer::Found(_) => self.answer_marked(caller, decision, found),
            refusal => self.answer(caller, decision.outcome.timestamp, refusal),
        }
    }

    pub(crate) fn answer_marked(&mut self, caller: Caller, decision: &Decision, if_whole: Answer) {
        let (transfer, timestamp) = (&decision.transfer, decision.outcome.timestamp);
        let mut legs = BTreeMap::<GroupId, Vec<Leg>>::new();
        for &leg in transfer.legs.iter().filter(|it| transfer.has_effect(it)) {
            legs.entry(self.ledger.sharding.group_of(leg.wallet)).or_default().push(leg);
        }
        let expiry = transfer.kind().and_then(Kind::expiry);
        let id = self.lane.turn.rng.random();
        let question = |legs| LegsQuestion {
            id,
            position: Position { timestamp, identity: transfer.identity },
            legs,
            // A hold that was posted late would have another expiry there, and could not be captured.
            may_be_late: expiry.is_none_or(|it| matches!(it, Expiry::At(_))),
        };
        // A restore can have joined the group that lost them to ours.
        let own = question(legs.remove(&self.group()).unwrap_or_default());
        let has_room = self.leadership.repair.marked.len() < self.lane.turn.config.limits.requests;
        match self.has_legs(&own).filter(|_| has_room) {
            None => self.answer(caller, timestamp, Answer::Again),
            Some(false) => self.answer(caller, timestamp, Answer::HalfApplied(timestamp)),
            Some(true) if legs.is_empty() => self.answer(caller, timestamp, if_whole),
            Some(true) => {
                let (came, awaited) = (self.lane.turn.now, legs.keys().copied().collect());
                let request = MarkedRequest { caller, came, timestamp, if_whole, awaited };
                self.leadership.repair.marked.insert(id, request);
                for (peer, legs) in legs {
                    let message =
                        self.agreement_message(AgreementMessage::FindLegs(question(legs)));
                    self.lane.peers.ask_leader(self.lane.turn, peer, message);
                }
            }
        }
    }

    pub(super) fn hear_of_legs(&mut self, peer: GroupId, id: u64, has_all: bool) {
        let Some(request) = self.leadership.repair.marked.get_mut(&id) else { return };
        if request.awaited.remove(&peer)
            && (!has_all || request.awaited.is_empty())
            && let Some(MarkedRequest { caller, timestamp, if_whole, .. }) =
                self.leadership.repair.marked.remove(&id)
        {
            let answer = if has_all { if_whole } else { Answer::HalfApplied(timestamp) };
            self.answer(caller, timestamp, answer);
        }
    }

    pub(super) fn expire_marked(&mut self) {
        let now = self.lane.turn.now;
        self.leadership.repair.marked.retain(|_, it| now - it.came < timing::REQUEST_DEADLINE);
    }

    /// As a participant, once an entry has proved that we still lead.
    pub(super) fn tell_of_legs(&mut self, to: Endpoint, peer: GroupId, asked: &LegsQuestion) {
        if let Some(has_all) = self.has_legs(asked) {
            let found = AgreementMessage::FoundLegs { id: asked.id, has_all };
            self.lane.peers.tell(to, peer, self.agreement_message(found));
        }
    }

    /// None if that cannot be told now.
    fn has_legs(&mut self, asked: &LegsQuestion) -> Option<bool> {
        let LegsQuestion { position, may_be_late, .. } = *asked;
        for leg in &asked.legs {
            let is_it = |it: &StatementLine| it.change == leg.change;
            let has_it = self.has_posting(leg.wallet, position, is_it)?
                || may_be_late && self.has_late_posting(leg.wallet, position, is_it)?;
            if !has_it {
                return self
                    .has_no_open_prepare(Timestamp::MAX, |it| it.identity() == position.identity)
                    .then_some(false);
            }
        }
        self.ledger.flaw().is_none().then_some(true)
    }

    /// Before the commit's own record, so that no log has that without these.
    pub(crate) fn log_late_posting(
        &mut self,
        prepare: PrepareNumber,
        timestamp: Timestamp,
        confirmed: Timestamp,
    ) {
        let body = &self.ledger.prepared(prepare).body;
        let position = Position { timestamp, identity: body.identity() };
        if self.lane.turn.keeps(Safeguard::Aftermath) {
            self.leadership.log_agreement(AgreementRecord::PostedLate(position));
        }
        if let Some(note) = body.note().filter(|_| self.makes_repairs()) {
            self.leadership.log_agreement(AgreementRecord::NotedLate { position, confirmed, note });
        }
    }
}
