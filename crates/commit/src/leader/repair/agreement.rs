//! Leaders compare the sums of what their groups have posted together, and stop if those differ.
//!
//! **A sum is sent or judged only for a second at or below the group's safe time.** A commit is at or
//! above each of its Prepares, so two logs that are both safe at a second hold the same commits up to
//! it. No clock, delay or change of leader can make their sums differ: only lost history can. A group
//! that cannot judge a sum says nothing, and silence stops nobody.
//!
//! A group that knows why its sums are off, as after a write-off, begins them again. Each side then
//! logs the next difference that it sees as its baseline, and expects that one from then on.
//!
//! A leader goes round all the groups at a fixed pace, and skips those with which nothing has been
//! posted since they last agreed. The first leader after a start may be on a restored disk. So it
//! asks its first few peers at once, and until they answer.

use std::collections::VecDeque;

use meridian_links::Sent;
use meridian_model::{Endpoint, GroupId};
use meridian_protocol::ports::Book;
use meridian_protocol::terms::may_have_gone_back;
use meridian_protocol::wire::{
    AgreementMessage, LedgerMessage, LegsQuestion, Listing, Recount, RecountPage, RestartCheck,
    SharedPage, Sum,
};
use meridian_time::{Monotonic, Span, Timestamp};
use rustc_hash::FxHashMap;

use super::shared_listing::Asker;
use super::{Leader, Leadership, RareAfterCommit};
use crate::ledger::{
    AgreementRecord, Baseline, Record, Second, second_at_or_above, second_at_or_below, timestamp_of,
};

/// So many peers are asked at a time, and an urgent round begins with as many.
const ASKING_MAX: usize = 64;
/// So many groups are looked at in each step.
const GROUPS_PER_STEP: u32 = 8;
const STEP: Span = Span::from_secs(1);
/// A peer that had a Prepare open is asked again after this.
pub(super) const PATIENCE: Span = Span::from_millis(300);
/// A second is compared once it is this far past, when few of its Prepares are still open.
const SETTLING: Span = Span::from_millis(250);
/// A pair that agrees logs a new baseline after this many seconds, or two for each group if that is
/// more. It only bounds how much history is read after a disagreement.
const BASELINE_GAP: Second = 60;

/// What to do once a record is committed.
pub enum AgreementStep {
    CompareAfresh,
    BeginChecks,
    AnswerCheck(Endpoint, GroupId, RestartCheck),
    Answer(Endpoint, GroupId, Sum),
    List(Endpoint, GroupId, Listing),
    ListShared(GroupId, Asker),
    JudgeShared(GroupId, SharedPage),
    Recount(Endpoint, GroupId, Recount),
    JudgeRecount(GroupId, RecountPage),
    FindLegs(Endpoint, GroupId, LegsQuestion),
    Tell(GroupId, AgreementMessage),
    Nothing,
}

#[derive(Default)]
pub struct SumChecks {
    /// The second at which this tenure began to compare.
    began: Option<Second>,
    begins_urgently: bool,
    is_restarting_sums: bool,
    has_heard_of_lost_term: bool,
    /// The newest second at which each peer has agreed.
    agreed: FxHashMap<GroupId, Second>,
    /// Oldest first.
    asking: VecDeque<Question>,
    /// The last group that was looked at, and when the next are.
    last: GroupId,
    step_at: Monotonic,
}

struct Question {
    peer: GroupId,
    /// It is asked once the safe time has reached this.
    at_least: Second,
    sent: Option<Sent>,
    /// It is repeated, and the group is not whole until it has the answer. Others wait for the next lap.
    is_urgent: bool,
}

impl SumChecks {
    /// A peer that never answers gives up its place to the others.
    fn ask(&mut self, peer: GroupId, at_least: Second, is_urgent: bool) {
        if let Some(question) = self.asking.iter_mut().find(|it| it.peer == peer) {
            question.is_urgent |= is_urgent;
        } else {
            if self.asking.len() == ASKING_MAX {
                self.asking.pop_front();
            }
            self.asking.push_back(Question { peer, at_least, sent: None, is_urgent });
        }
    }
}

impl Leadership {
    pub(super) fn compare_urgently(&mut self) {
        self.repair.comparisons = SumChecks { begins_urgently: true, ..SumChecks::default() };
    }

    /// Whether an urgent question is yet to be asked or answered.
    pub fn is_comparing(&self) -> bool {
        let SumChecks { began, begins_urgently, asking, .. } = &self.repair.comparisons;
        *begins_urgently && began.is_none() || asking.iter().any(|it| it.is_urgent)
    }

    pub(super) fn log_agreement(&mut self, record: AgreementRecord) {
        self.log_agreement_then(record, AgreementStep::Nothing);
    }

    pub(super) fn log_agreement_then(&mut self, record: AgreementRecord, then: AgreementStep) {
        self.log_then(&Record::Agreement(record), RareAfterCommit::Agreement(Box::new(then)));
    }
}

impl<B: Book> Leader<'_, B> {
    /// At every tick.
    pub fn check_agreement(&mut self) {
        self.expire_marked();
        if self.ledger.state.agreement.must_skip_terms {
            let has_skipped = self.leadership.has_unlogged_loss(self.ledger);
            self.leadership.term_to_pass = (!has_skipped).then_some(self.leadership.term);
            return;
        }
        self.ask_for_lists();
        self.review_old_losses();
        self.ask_for_recounts();
        self.close_if_long_idle();
        if self.has_usable_sums() {
            let present =
                second_at_or_below(self.lane.order.proved_past(self.lane.turn) - SETTLING);
            if present > 0 && present >= self.ledger.state.agreement.valid_from {
                self.choose_peers(present);
                self.send_sums(present);
            }
        } else if !self.leadership.repair.comparisons.is_restarting_sums
            && let Some(start) = self.second_above_all_postings()
        {
            self.leadership.repair.comparisons.is_restarting_sums = true;
            let record = AgreementRecord::SumsRestarted { start };
            self.leadership.log_agreement_then(record, AgreementStep::CompareAfresh);
        }
    }

    pub(crate) fn hear_of_agreement(
        &mut self,
        from: Endpoint,
        peer: GroupId,
        message: &AgreementMessage,
    ) {
        match *message {
            AgreementMessage::Compare(theirs) => {
                let at = timestamp_of(theirs.at);
                if at <= self.ledger.safe_time() {
                    self.answer_sum(from, peer, theirs);
                } else if self.is_idle() && at <= self.lane.order.proved_past(self.lane.turn) {
                    self.close_then(at, AgreementStep::Answer(from, peer, theirs));
                }
            }
            AgreementMessage::Compared(theirs) => self.judge_answer(peer, theirs),
            AgreementMessage::Check(asked) => {
                self.close_then(Timestamp::ZERO, AgreementStep::AnswerCheck(from, peer, asked))
            }
            AgreementMessage::Checked { asked, is_lost } => self.record_check(peer, asked, is_lost),
            AgreementMessage::List(listing, ref losses) => {
                self.hear_of_losses(peer, losses, false);
                self.list_once_confirmed(from, peer, listing)
            }
            AgreementMessage::Listed { asked, ref found, next, ref losses } => {
                self.hear_of_losses(peer, losses, true);
                self.record_list(peer, asked, found, next)
            }
            AgreementMessage::ListShared { asked, ref lost } => {
                self.list_shared_once_confirmed((from, peer), asked, lost)
            }
            AgreementMessage::ListedShared(ref page, ref losses) => {
                self.hear_of_losses(peer, losses, true);
                self.receive_shared(peer, page)
            }
            AgreementMessage::Recount(asked) => self.recount_once_confirmed(from, peer, asked),
            AgreementMessage::Recounted(ref page) => self.receive_recount(peer, page),
            AgreementMessage::FindLegs(ref asked) => {
                self.close_then(Timestamp::ZERO, AgreementStep::FindLegs(from, peer, asked.clone()))
            }
            AgreementMessage::FoundLegs { id, has_all } => self.hear_of_legs(peer, id, has_all),
            AgreementMessage::Reserved { hold, ref amounts } => {
                self.leadership.reservations.take_report(hold, amounts, self.lane.turn.now)
            }
        }
    }

    pub(crate) fn follow_up_agreement(&mut self, step: AgreementStep) {
        match step {
            AgreementStep::CompareAfresh => self.leadership.compare_urgently(),
            AgreementStep::BeginChecks => self.leadership.repair.restart_checks.is_unlogged = false,
            AgreementStep::AnswerCheck(to, peer, asked) => self.answer_check(to, peer, asked),
            AgreementStep::Answer(to, peer, theirs) => self.answer_sum(to, peer, theirs),
            AgreementStep::List(to, peer, listing) => self.list(to, peer, listing),
            AgreementStep::ListShared(peer, asker) => {
                _ = self.leadership.repair.shared_listings.insert(peer, asker)
            }
            AgreementStep::JudgeShared(peer, page) => _ = self.judge_shared(peer, &page),
            AgreementStep::Recount(to, peer, asked) => {
                _ = self.leadership.repair.recounts.askers.insert(peer, (to, asked))
            }
            AgreementStep::JudgeRecount(peer, page) => _ = self.judge_recount(peer, &page),
            AgreementStep::FindLegs(to, peer, asked) => self.tell_of_legs(to, peer, &asked),
            AgreementStep::Tell(peer, message) => {
                let message = self.agreement_message(message);
                self.lane.peers.ask_leader(self.lane.turn, peer, message);
            }
            AgreementStep::Nothing => {}
        }
    }

    /// `peer` holds a Prepare of ours from a later term. If we have merely been deposed, this record
    /// is never committed. If it is, our group has lost that term, and the Prepare would stay open
    /// for ever and keep both groups' sums from being compared.
    #[cold]
    pub(crate) fn hear_of_lost_term(&mut self, peer: GroupId, term: u64) {
        let agreement = &self.ledger.state.agreement;
        let is_explained = agreement.disagreement.is_some()
            || agreement.must_skip_terms
            || may_have_gone_back(self.leadership.term, term);
        if !is_explained
            && !std::mem::replace(
                &mut self.leadership.repair.comparisons.has_heard_of_lost_term,
                true,
            )
        {
            self.log_disagreement(peer);
        }
    }

    /// For a loss that the peer's word shows, and no sum.
    pub(super) fn log_disagreement(&mut self, peer: GroupId) {
        let valid_from = self.ledger.state.agreement.valid_from;
        let at = second_at_or_above(self.leadership.floor).max(valid_from);
        self.leadership.log_agreement(AgreementRecord::Disagreed { peer, at });
    }

    /// The operator's command: it ends a disagreement, or else a wait for groups that are silent.
    pub fn resume(&mut self) {
        let agreement = &self.ledger.state.agreement;
        if agreement.disagreement.is_none() {
            if agreement.is_read_only() {
                self.leadership.log_agreement(AgreementRecord::Waived);
            }
        } else if let Some(until) = self.second_above_all_postings() {
            self.leadership.log_agreement(AgreementRecord::Accepted { until });
        }
    }

    /// Before a record that posts a remote attempt otherwise than its owner did.
    pub(crate) fn spoil_sums(&mut self) {
        self.leadership.log_agreement(AgreementRecord::SumsSpoiled);
    }

    /// It is dropped if too much waits already. Its sender asks again.
    pub(crate) fn close_then(&mut self, at: Timestamp, then: AgreementStep) {
        if self.leadership.then.len() < self.lane.turn.config.limits.requests {
            self.leadership
                .log_then(&Record::Close(at), RareAfterCommit::Agreement(Box::new(then)));
        }
    }

    pub(super) fn agreement_message(&self, message: AgreementMessage) -> LedgerMessage {
        LedgerMessage::Agreement { peer: self.group(), message: Box::new(message) }
    }

    /// Whether its safe time stands still only for want of a record. An open Prepare would hold it anyway.
    pub(crate) fn is_idle(&self) -> bool {
        self.ledger.state.prepared.is_empty()
    }

    pub(super) fn has_usable_sums(&self) -> bool {
        !self.ledger.state.agreement.are_sums_spoiled
            && !self.leadership.has_unlogged_loss(self.ledger)
    }

    /// Also above those that the group has lost, so the log cannot tell. That takes a recent proof.
    fn second_above_all_postings(&self) -> Option<Second> {
        let (own, proved) =
            (self.lane.order.clock.ok()?, self.lane.order.proved_past(self.lane.turn));
        let second = second_at_or_above(proved.max(self.leadership.floor)).saturating_add(1);
        (own.earliest - proved < STEP).then_some(second.max(self.ledger.state.agreement.start + 1))
    }

    fn choose_peers(&mut self, present: Second) {
        let (group, groups) = (self.group(), self.ledger.sharding.groups);
        let (agreement, comparisons) =
            (&self.ledger.state.agreement, &mut self.leadership.repair.comparisons);
        let is_first = comparisons.began.is_none();
        if is_first {
            comparisons.last = group;
        } else if self.lane.turn.now < comparisons.step_at {
            return;
        }
        let began = *comparisons.began.get_or_insert(present);
        comparisons.step_at = self.lane.turn.now + STEP;
        let count = match is_first {
            true if comparisons.begins_urgently => ASKING_MAX as u32,
            // A change of leader is no time for more work.
            true => 0,
            false => GROUPS_PER_STEP,
        };
        for _ in 0..groups.min(count) {
            comparisons.last = (comparisons.last + 1) % groups;
            let peer = comparisons.last;
            let newest = agreement.pair(peer).newest().max(began);
            if peer != group && comparisons.agreed.get(&peer).is_none_or(|&at| at < newest) {
                comparisons.ask(peer, newest.min(present), is_first);
            }
        }
    }

    fn send_sums(&mut self, present: Second) {
        if self.leadership.repair.comparisons.asking.is_empty() {
            return;
        }
        let at = second_at_or_below(self.ledger.safe_time()).min(present);
        let mut asking = std::mem::take(&mut self.leadership.repair.comparisons.asking);
        asking.retain_mut(|question| {
            let peer = question.peer;
            if question.sent.is_some() {
                if !self.lane.peers.should_resend(self.lane.turn, peer, question.sent, PATIENCE) {
                    return true;
                }
                // The peer may be unable to judge so early a second.
                (question.sent, question.at_least) = (None, present);
            }
            if at < question.at_least {
                if self.is_idle()
                    && self.leadership.closing < timestamp_of(question.at_least.min(present))
                {
                    self.close_then(timestamp_of(present), AgreementStep::Nothing);
                }
                return true;
            }
            if let Some(ours) = self.sum_at(peer, at) {
                let message = self.agreement_message(AgreementMessage::Compare(ours));
                if question.is_urgent {
                    question.sent = self.lane.peers.ask_leader(self.lane.turn, peer, message);
                } else if let Some(leader) = self.lane.peers.routes.leader(peer) {
                    self.lane.peers.tell(leader, peer, message);
                }
            }
            question.is_urgent
        });
        self.leadership.repair.comparisons.asking = asking;
    }

    /// None unless it is final, and may be compared.
    fn sum_at(&self, peer: GroupId, at: Second) -> Option<Sum> {
        let agreement = &self.ledger.state.agreement;
        let pair = agreement.pair(peer);
        let is_valid = self.has_usable_sums()
            && at >= agreement.valid_from.max(pair.baseline.at)
            && timestamp_of(at) <= self.ledger.safe_time();
        Some(Sum { at, start: agreement.start, value: pair.sum_at(at).filter(|_| is_valid)? })
    }

    fn answer_sum(&mut self, to: Endpoint, peer: GroupId, theirs: Sum) {
        let Some(ours) = self.sum_at(peer, theirs.at) else { return };
        // It may be from a leader that has been written off since, with commits that we have then aborted.
        let has_agreed = self.may_judge(peer, theirs) && self.agree(peer, ours, theirs);
        if !has_agreed && self.ledger.state.agreement.disagreement.is_none() {
            self.leadership.repair.comparisons.ask(peer, theirs.at, true);
        }
        let message = self.agreement_message(AgreementMessage::Compared(ours));
        self.lane.peers.tell(to, peer, message);
    }

    /// Our own sum was final before the peer gave this one, so nothing that it has lost since can explain a difference.
    fn judge_answer(&mut self, peer: GroupId, theirs: Sum) {
        let Some(ours) = self.sum_at(peer, theirs.at) else { return };
        let may_judge = self.may_judge(peer, theirs);
        if may_judge && self.agree(peer, ours, theirs) {
            return;
        }
        // The question stays until the record is applied, so that the group does not pass for whole.
        match self.ledger.state.agreement.disagreement {
            None => {
                self.leadership.repair.comparisons.ask(peer, theirs.at, true);
                if may_judge {
                    let record = AgreementRecord::Disagreed { peer, at: theirs.at };
                    self.leadership.log_agreement(record);
                }
            }
            Some(_) => self.leadership.repair.comparisons.asking.retain(|it| it.peer != peer),
        }
    }

    /// False while sums that the peer has begun again [may hide a loss of ours](super::rollback_check).
    fn may_judge(&mut self, peer: GroupId, theirs: Sum) -> bool {
        theirs.start <= self.ledger.state.agreement.pair(peer).baseline.their_start
            || self.may_forgive(peer)
    }

    /// Returns whether the two differ by just what is expected, and if so takes note of it.
    fn agree(&mut self, peer: GroupId, ours: Sum, theirs: Sum) -> bool {
        let (agreement, at) = (&self.ledger.state.agreement, ours.at);
        let (pair, offset) = (agreement.pair(peer), theirs.value.wrapping_sub(ours.value));
        let known = pair.baseline;
        let is_new = known.at < agreement.valid_from || theirs.start > known.their_start;
        if !is_new && (theirs.start, offset) != (known.their_start, known.offset) {
            return false;
        }
        let gap = BASELINE_GAP.max(2 * self.ledger.sharding.groups);
        // An earlier second would vouch for nothing that a restart may have lost.
        let is_recent = self.leadership.repair.comparisons.began.is_some_and(|it| at >= it);
        if is_new || is_recent && pair.newest() > known.at && at - known.at >= gap {
            let baseline = Baseline { at, their_start: theirs.start, offset };
            self.leadership.log_agreement(AgreementRecord::Baseline { peer, baseline });
        }
        self.lane.turn.counters.sums_agreed += 1;
        let SumChecks { agreed, asking, .. } = &mut self.leadership.repair.comparisons;
        agreed.entry(peer).and_modify(|it| *it = at.max(*it)).or_insert(at);
        asking.retain(|it| it.peer != peer || it.at_least > at);
        true
    }
}
