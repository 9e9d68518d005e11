//! After a restart, a group asks each other group before it sends that one its first attempt.
//!
//! A group whose disks were all put back takes that for a power cut, and a resend of a lost transfer for a new one.
//! But attempts are numbered along its log, and each participant knows the highest that it has posted.
//!
//! **The first leader since its own restart, or that of most voters, logs that. The group then decides no transfer with a leg in
//! another until that one has posted no attempt from beyond the log, and has none open.** If it has posted one, the group
//! stops as for any [disagreement](super::agreement). `models/restart_check.pml` has the argument.
//!
//! Unlike a comparison of sums, this needs no safe time. So it never waits for a third group.

use meridian_links::Sent;
use meridian_model::{Endpoint, GroupId, Transfer};
use meridian_protocol::ports::{Book, Serial};
use meridian_protocol::terms::may_have_lost_entries;
use meridian_protocol::timing;
use meridian_protocol::wire::{AgreementMessage, RestartCheck};
use rustc_hash::FxHashMap;

use super::Leader;
use super::agreement::AgreementStep;
use crate::ledger::AgreementRecord;

/// What a replica tells the tenure that is the first to write to its log since it or most voters restarted.
#[derive(Clone, Copy)]
pub struct Restart {
    /// The tenure's term, or the last before a skip that was only a precaution.
    pub unskipped_term: u64,
}

#[derive(Default)]
pub struct RestartChecks {
    /// The restart is proposed, and the ledger has yet to hear of it.
    pub is_unlogged: bool,
    asked: FxHashMap<GroupId, Sent>,
}

impl<B: Book> Leader<'_, B> {
    /// Before any other record of the tenure. A group that reconciles asks for more than this would.
    pub(crate) fn log_restart(&mut self, Restart { unskipped_term }: Restart) {
        self.leadership.compare_urgently();
        self.leadership.repair.unskipped_term = unskipped_term;
        let term = self.leadership.term;
        // So that a new cluster's first transfers need not ask.
        let is_new = self.ledger.book.wallets() == 0 && !may_have_lost_entries(0, term);
        let has_peers = self.ledger.sharding.groups > 1;
        if has_peers && !is_new && !self.leadership.has_unlogged_loss(self.ledger) {
            self.leadership.repair.restart_checks.is_unlogged = true;
            let record = AgreementRecord::Restarted { term };
            self.leadership.log_agreement_then(record, AgreementStep::BeginChecks);
            if self.makes_repairs() {
                self.leadership.log_agreement(AgreementRecord::LogResumed);
            }
        }
    }

    /// Whether the transfer may be decided. If not, this asks the groups that it waits for.
    #[inline]
    pub(crate) fn check_groups_of(&mut self, transfer: &Transfer) -> bool {
        let is_unlogged = self.leadership.repair.restart_checks.is_unlogged;
        if !is_unlogged && !self.ledger.state.agreement.unchecked.may_have_any() {
            return true;
        }
        let (group, sharding, mut are_checked) = (self.group(), self.ledger.sharding, true);
        let others = transfer.legs.iter().filter(|leg| leg.wallet != transfer.identity.owner);
        for peer in others.map(|leg| sharding.group_of(leg.wallet)).filter(|&it| it != group) {
            if is_unlogged {
                return false;
            } else if let Some(since) = self.ledger.state.agreement.unchecked.since(peer) {
                self.ask_for_check(peer, since);
                are_checked = false;
            }
        }
        are_checked
    }

    /// Whether a transfer with a leg in that group may be decided.
    pub(crate) fn is_checked(&self, peer: GroupId) -> bool {
        !self.leadership.repair.restart_checks.is_unlogged
            && self.ledger.state.agreement.unchecked.since(peer).is_none()
    }

    #[cold]
    pub(super) fn ask_for_check(&mut self, peer: GroupId, since: Serial) {
        let sent = self.leadership.repair.restart_checks.asked.get(&peer).copied();
        if self.lane.peers.should_resend(self.lane.turn, peer, sent, timing::RESEND) {
            let check = RestartCheck { term: self.leadership.term, since };
            let message = self.agreement_message(AgreementMessage::Check(check));
            let sent = self.lane.peers.ask_leader(self.lane.turn, peer, message);
            self.leadership.repair.restart_checks.asked.extend(sent.map(|it| (peer, it)));
        }
    }

    /// Once we have committed an entry, since a leader that has been deposed may lack postings.
    pub(super) fn answer_check(&mut self, to: Endpoint, peer: GroupId, asked: RestartCheck) {
        let state = &mut self.ledger.state;
        let open = state.prepared.iter().map(|it| it.1.attempt);
        let open = open.filter(|it| it.owner == peer && it.serial >= asked.since).count();
        let votes = &mut state.participant_votes;
        // A watermark comes from its owner's committed log. An owner that has merely been deposed logs nothing.
        let is_lost = votes.watermark(peer) > asked.since
            || votes.newest(peer).term > asked.term
            || votes.count_unaborted(peer, asked.since) > open;
        // A late commit from the lost leader may yet post one that is open. The peer asks again.
        if is_lost || open == 0 {
            let message = self.agreement_message(AgreementMessage::Checked { asked, is_lost });
            self.lane.peers.tell(to, peer, message);
        }
    }

    pub(super) fn record_check(&mut self, peer: GroupId, asked: RestartCheck, is_lost: bool) {
        if asked.term != self.leadership.term
            || self.ledger.state.agreement.unchecked.since(peer) != Some(asked.since)
        {
            return;
        }
        match is_lost {
            true => self.log_disagreement(peer),
            false => self.leadership.log_agreement(AgreementRecord::Checked { peer }),
        }
    }
}
