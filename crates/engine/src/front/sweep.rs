//! Every few milliseconds the front sends again what is due, and fails what has taken too long.

use meridian_model::{Failure, Refusal, Reply};
use meridian_protocol::timing;
use meridian_protocol::wire::CallId;
use meridian_time::{Monotonic, Timestamp};

use super::admission::Admission;
use super::admission::leaders::has_stopped;
use super::asking::{end_back_off_if_rerouted, resend_if_due};
use super::calls::{Call, Stage};
use super::leaving::{refuse, reply};
use super::slots::IdKind;
use super::{Arrival, Front, stale};
use crate::lane::Lane;

/// All that waited for a leader is sent to it in portions, so that it can still send heartbeats.
const RESENDS_PER_SWEEP: usize = 1_024;
/// So many rows of a section, or wallets of a slice, cost that leader as much as one call.
const ROWS_PER_CALL: usize = 4;
const ROWS_PER_SWEEP: usize = ROWS_PER_CALL * RESENDS_PER_SWEEP;

impl Front {
    /// Sends again what is due, and fails what has taken too long.
    pub fn sweep(&mut self, lane: &mut Lane, is_rerouted: bool) {
        for peer in lane.peers.links.broken_streams() {
            self.admission.make_room(lane.turn.now);
            // If it is gone, a hasty transfer that counts on its clock may have to be aborted and begun again.
            if lane.turn.is_in_our_region(peer.node) {
                lane.order.pause_haste(&lane.turn, timing::HASTE_WARY);
            }
        }
        self.admission.follow_distance(lane.peers.health.farthest_region);
        let new_leaders = std::mem::take(&mut lane.peers.routes.new_leaders);
        self.admission.count_new_leaders(lane.turn.now, new_leaders);
        if new_leaders > 0 {
            self.expect_slow_starts(lane);
        }
        let (groups, mut refused) = (lane.turn.config.topology.sharding.groups, vec![]);
        let is_leaderless = |group| group < groups && lane.peers.routes.leader(group).is_none();
        self.admission
            .sweep(lane.turn.now, is_leaderless, |it, why| refused.push((it.ticket, why)));
        refused.into_iter().for_each(|(ticket, why)| refuse(lane, ticket, why));
        let (mut failed, mut moved) = (vec![], vec![]);
        let concerns_all = is_rerouted || self.has_more_to_resend || lane.order.clock.is_err();
        let time = if concerns_all { Monotonic::MAX } else { lane.turn.now };
        let (rows_resent, has_section_ended) = self.sweep_sections(lane, time, ROWS_PER_SWEEP);
        let mut resent = rows_resent / ROWS_PER_CALL;
        for call in self.calls.due_by(time, lane.turn.now + lane.turn.profile.between_looks) {
            end_back_off_if_rerouted(lane, call);
            blame_stopped(lane, &mut self.admission, call);
            if let Some(failure) = overdue(lane, Life::of(call)) {
                failed.push((call.id, failure));
            } else if let Some(oldest) = stale::move_back(lane, call) {
                moved.push((call.id, oldest));
            } else if let Stage::Asking(asking) = &call.stage
                && resent < RESENDS_PER_SWEEP
            {
                resent +=
                    (0..asking.parts.len()).filter(|&part| resend_if_due(lane, call, part)).count();
            }
        }
        // Reads have their own portion, so that neither kind waits for the other's.
        let (reads_resent, has_read_failed) = self.sweep_reads(lane, time, ROWS_PER_SWEEP);
        self.has_more_to_resend = resent.max(reads_resent / ROWS_PER_CALL) >= RESENDS_PER_SWEEP;
        for (id, oldest) in moved {
            let id = self.calls.renumber(id);
            self.start(lane, id, oldest);
        }
        for &(id, ref failure) in &failed {
            self.fail(lane, id, failure.clone());
        }
        if !failed.is_empty() || has_read_failed || has_section_ended {
            let Self { calls, reads, transfers, .. } = self;
            let mut is_kept = |id| match IdKind::of(id) {
                IdKind::Call | IdKind::Row => calls.get(id).is_some(),
                IdKind::Reads => reads.get(id).is_some(),
                IdKind::Section => transfers.arrived(id).is_some(),
            };
            self.witnesses.retain(&mut is_kept);
            lane.order.gate.retain(is_kept);
        }
        self.calls.tidy();
    }

    fn expect_slow_starts(&mut self, lane: &Lane) {
        for (group, last) in (0..).zip(&mut self.last_leaders) {
            if let Some(leader) = lane.peers.routes.leader(group)
                && last.replace(leader) != Some(leader)
            {
                let is_ours = leader.node == lane.turn.config.me.node;
                self.admission.expect_slow_start(lane.turn.now, group, is_ours);
            }
        }
    }

    pub(super) fn fail(&mut self, lane: &mut Lane, id: CallId, failure: Failure) {
        if let Some(&mut Call { window: Some(window), token, .. }) = self.calls.get(id) {
            self.admission.abandon(window, token);
        }
        reply(lane, self.finish(id).0, Reply::Failed(failure));
    }
}

/// A call that waits for a stopped group moves to that group's window.
fn blame_stopped(lane: &Lane, admission: &mut Admission<Arrival>, call: &mut Call) {
    if let (Stage::Asking(asking), Some(seat)) = (&call.stage, &mut call.window)
        && let [part] = &asking.parts[..]
        && !part.nearby
        && has_stopped(lane, part.group)
    {
        admission.blame(lane.turn.now, seat, part.group);
    }
}

/// What decides whether a request has taken too long.
#[derive(Clone, Copy)]
pub struct Life {
    pub arrived: Monotonic,
    pub deadline: Timestamp,
    pub is_stamping: bool,
    pub writes: bool,
}

impl Life {
    fn of(&Call { arrived, deadline, ref stage, ref request, .. }: &Call) -> Self {
        let writes = request.writes();
        Self { arrived, deadline, is_stamping: matches!(stage, Stage::Stamping), writes }
    }
}

pub(super) fn overdue(
    lane: &Lane,
    Life { arrived, deadline, is_stamping, writes }: Life,
) -> Option<Failure> {
    let age = lane.turn.now - arrived;
    let has_expired = lane.order.clock.is_ok_and(|own| deadline < own.earliest);
    let patience = timing::STAMP_DEADLINE + lane.peers.links.lags.usual() * 2;
    match (is_stamping, lane.order.clock) {
        (true, Err(refusal)) => Some(Refusal::Clock(refusal).into()),
        (true, _) if age > patience => Some(Refusal::NoWitness.into()),
        (true, _) if has_expired => Some(Refusal::Expired.into()),
        // A leader may have begun a write by now, and will resolve it whether or not anyone waits.
        // With our gate shut, the client does better to ask another node.
        _ if has_expired
            || age > timing::REQUEST_DEADLINE
            || lane.turn.now - lane.order.clock_well_at > timing::CLOCK_GRACE =>
        {
            Some(if writes { Failure::Unknown } else { Refusal::Unavailable.into() })
        }
        _ => None,
    }
}
