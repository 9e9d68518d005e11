//! Ruling out a step, so that no disk need remember what was told.
//!
//! Time never goes back under one id of the references' line. So once any clock has joined under an id, that line
//! is *served*: it is above all that was told before. That is a fact about the line, and nodes pass it on to those
//! whose disks lack it. Two machines must still hear the id from their masters, since one may have been frozen.
//!
//! A clock that was frozen through a step stays joined. So it calls a new id served only once it has been borne out
//! by answers to questions that it asked under that id. `models/served_line.pml` has these rules.
//!
//! An id would return if `time_offset_s` were lost or lowered, and it stays if two references go wrong alike. The masters
//! remember enough to show either. A clock has no id while they know of a higher offset than its own. And no step is
//! ruled out beside a node whose disk is in doubt, while its clock is below what they remember of it.

use meridian_links::Peers;
use meridian_model::Endpoint;
use meridian_protocol::ports::{RollbackEvidence, SavedTimeTrust};
use meridian_protocol::wire::{ClockAnswer, Message};
use meridian_protocol::{Turn, timing};
use meridian_time::{Interval, LineId, Monotonic, Span};

use super::Joining;
use crate::TimeOrder;

impl TimeOrder {
    pub(super) fn rules_out_a_step(&self, turn: &Turn) -> bool {
        let Joining { supporters, deaf_at, served_line, .. } = &self.joining;
        self.has_kept_line(turn) && supporters.have_agreed_since(*deaf_at)
            || served_line.is_some_and(|it| self.is_present_line(turn, it))
                && !self.is_contradicted(turn)
    }

    pub(super) fn is_contradicted(&self, turn: &Turn) -> bool {
        let RollbackEvidence { lost_time, highest_offset, .. } = turn.rollback_evidence;
        let is_past = lost_time
            .zip(self.joining.clock)
            .is_some_and(|(lost, own)| lost + timing::UNPROVED_MAX <= own.earliest);
        self.memory(turn) >= SavedTimeTrust::Doubted
            && !(is_past && highest_offset == Some(self.joining.run.offset))
    }

    pub(super) fn memory_to_tell(&self, turn: &Turn) -> SavedTimeTrust {
        match self.is_contradicted(turn) {
            true => SavedTimeTrust::Contradicted,
            false => self.memory(turn),
        }
    }

    /// A cluster file in between may have named other sources.
    fn is_present_line(&self, turn: &Turn, (id, epoch): (LineId, u32)) -> bool {
        self.present_line(turn)
            .is_some_and(|it| it.0 == id && matches!(it.1.checked_sub(epoch), Some(0 | 1)))
    }

    #[inline]
    fn present_line(&self, turn: &Turn) -> Option<(LineId, u32)> {
        let id = self.joining.run.line_id.filter(|_| self.is_fresh(turn))?;
        Some((id, turn.config.topology.epoch))
    }

    /// Whether our masters name an id that we do not know to be served.
    #[inline]
    pub(super) fn has_new_line_id(&self) -> bool {
        let Joining { run, served_line, .. } = &self.joining;
        run.line_id.is_some() && run.line_id != served_line.map(|it| it.0)
    }

    #[inline]
    pub(super) fn note_line_served(&mut self, turn: &Turn) {
        self.joining.served_line = self.present_line(turn).or(self.joining.served_line);
    }

    /// Our clock has joined, and is borne out by answers to questions from `asked_at` on.
    pub(super) fn note_line_borne_out(&mut self, turn: &Turn, asked_at: Monotonic) {
        if asked_at >= self.joining.line_named_at {
            self.note_line_served(turn);
        }
    }

    /// A slow answer may be from the line before, until its sender must have heard of the new id too.
    pub(super) fn check_new_line_id(&mut self, turn: &Turn, own: Interval, answer: &ClockAnswer) {
        let asked_at = answer.question.asked_at;
        let is_quick = turn.counter() - asked_at <= timing::QUICK_ANSWER;
        let have_joined = self.joining.has_joined && answer.has_joined;
        if have_joined && self.hidden_by(turn, own, answer).is_some() {
            let lag = if is_quick { Span::ZERO } else { self.joining.run.apart };
            self.note_line_borne_out(turn, asked_at - lag);
        }
    }

    pub(super) fn tell_served_line(&self, peers: &mut Peers, to: Endpoint) {
        if let Some((id, epoch)) = self.joining.served_line {
            peers.send(to, Message::ServedLine { id, epoch });
        }
    }

    pub fn hear_served_line(&mut self, turn: &Turn, from: Endpoint, line: (LineId, u32)) {
        // It takes the place of a sponsor, and only first lanes keep count of whom they have let in.
        let may_take = !self.is_newcomer(turn) || from.lane == 0;
        if may_take && self.is_present_line(turn, line) {
            let ours = self.joining.served_line.filter(|&it| self.is_present_line(turn, it));
            self.joining.served_line = ours.max(Some(line));
        }
    }
}
