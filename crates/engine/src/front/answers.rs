//! What a call does with each answer of a group.

use meridian_model::limits::Limit;
use meridian_model::{
    Endpoint, Failure, GroupId, Invalid, Overload, Refusal, Reply, Request, SettledBalance,
    WalletState,
};
use meridian_protocol::timing;
use meridian_protocol::wire::{Answer, CallId};
use meridian_time::{Span, Timestamp};

use super::asking::{put_off, put_off_transfer, send};
use super::calls::Stage;
use super::leaving::{scope_of, to_gate, wait_ends};
use super::slots::IdKind;
use super::{Front, stale};
use crate::lane::Lane;

impl Front {
    pub fn answered(
        &mut self,
        lane: &mut Lane,
        from: Endpoint,
        group: GroupId,
        id: CallId,
        after: Timestamp,
        answer: Answer,
    ) {
        let id = match IdKind::of(id) {
            IdKind::Reads => return self.slice_answered(lane, (from, group), id, after, &answer),
            IdKind::Row => self.answer_row(lane, from, (group, id), after, &answer),
            IdKind::Call | IdKind::Section => Some(id),
        };
        let Some(call) = id.and_then(|it| self.calls.get(it)) else { return };
        let id = call.id;
        if !call.could_get(group, after, &answer) {
            lane.turn.counters.frames_malformed += 1;
            return;
        }
        let Stage::Asking(asking) = &mut call.stage else { return };
        let Ok(at) = asking.parts.binary_search_by_key(&group, |part| part.group) else { return };
        let part = &mut asking.parts[at];
        let reply = match answer {
            _ if part.answered => return,
            Answer::NotLeader => {
                lane.peers.doubt(&mut lane.turn, group, from);
                // Otherwise the route has changed, and the next sweep sends it to the new leader.
                if std::mem::take(&mut part.nearby) {
                    send(lane, None, call, at);
                }
                return;
            }
            Answer::Again | Answer::NeedsWitness if call.is_hasty => {
                if matches!(answer, Answer::Again) {
                    lane.order.pause_haste(&lane.turn, timing::HASTE_PAUSE);
                }
                lane.turn.counters.hasty_returned += 1;
                (call.is_hasty, call.stage) = (false, Stage::Restamping);
                return self.witnesses.enqueue(id);
            }
            Answer::Again | Answer::NeedsWitness => {
                if let Request::Transfer(transfer) = &call.request {
                    let awaited = put_off_transfer(lane, part, transfer, call.arrived);
                    if let Some((group, seat)) = awaited.zip(call.window.as_mut()) {
                        self.admission.blame(lane.turn.now, seat, group);
                    }
                } else {
                    put_off(lane, part, false, call.arrived);
                }
                return self.calls.watch(id);
            }
            Answer::Stuck(_) if asking.unanswered > 1 => return,
            Answer::Stuck(_) => return self.set_call_aside(lane, id),
            Answer::Blocked(stamp) => {
                lane.turn.counters.reads_moved_back += 1;
                call.has_moved_back = true;
                let id = self.calls.renumber(id);
                return self.start(lane, id, stamp - Span::NANOSECOND);
            }
            Answer::MovedUp(moved) => {
                if call.highest.as_ref().is_none_or(|(_, highest)| highest.at < moved.at) {
                    call.highest = Some((group, moved));
                }
                return self.move_up(lane, id, at, after);
            }
            Answer::Newest => return self.move_up(lane, id, at, after),
            Answer::Balances(_) | Answer::Invalid(_)
                if call.is_unconfirmed && (after > call.stamp || asking.newest.is_some()) =>
            {
                return self.move_up(lane, id, at, after);
            }
            // The leader knows that time had come further than our stamp.
            Answer::Balances(_) | Answer::Invalid(_)
                if after > call.stamp
                    && (call.request.is_strong_read() || call.request.is_leased_read()) =>
            {
                lane.turn.counters.reads_moved_up += 1;
                let id = self.calls.renumber(id);
                return self.start(lane, id, after);
            }
            Answer::Balances(balances) => {
                part.answered = true;
                asking.fill(group, &balances);
                asking.unanswered -= 1;
                if asking.unanswered > 0 {
                    return;
                }
                let balances = std::mem::take(&mut asking.balances);
                match call.request {
                    Request::Wallets { .. } => Reply::Wallets(WalletState::all_in(&balances)),
                    Request::Settled { .. } => Reply::Settled {
                        timestamp: call.stamp,
                        balances: SettledBalance::all_in(&balances),
                    },
                    _ => Reply::Balances { timestamp: call.stamp, balances },
                }
            }
            Answer::Invalid(why) if stale::may_move_up(&call.request) => {
                let later = stale::move_up(lane, call, why);
                let id = self.calls.renumber(id);
                return self.start(lane, id, later);
            }
            // The wallet may have been opened since, and its opener told so.
            Answer::Invalid(_) if call.has_moved_back => Reply::Failed(Refusal::Unavailable.into()),
            // A wallet was opened above the transfer's stamp. A new request will get a higher one.
            Answer::Invalid(Invalid::FutureTimestamp { .. }) => {
                Reply::Failed(Refusal::Unavailable.into())
            }
            Answer::Invalid(Invalid::DiskFull) => Reply::Failed(Refusal::DiskFull.into()),
            Answer::Invalid(Invalid::LedgerFull { .. })
                if matches!(call.request, Request::Transfer(_)) =>
            {
                Reply::Failed(Refusal::OverLimit(Limit::HoldsAndTerms).into())
            }
            Answer::Invalid(Invalid::OverLimit) => {
                Reply::Failed(Refusal::OverLimit(Limit::WideTransfers).into())
            }
            Answer::Invalid(invalid) => Reply::Failed(invalid.into()),
            Answer::Outcome(outcome) => {
                // One that was decided before it was asked tells nothing of how long commits take.
                if let Some(sent) = part.sent.filter(|_| after >= call.stamp) {
                    self.advance.commit_took(lane, lane.turn.now - sent.at(), 1);
                }
                Reply::Transfer(outcome)
            }
            Answer::Conflict => Reply::Conflict,
            Answer::HalfApplied(timestamp) => Reply::Failed(Failure::HalfApplied { timestamp }),
            Answer::Opened { created } => Reply::Opened { timestamp: after, created },
            Answer::Found(found) if matches!(call.request, Request::Find(_)) => {
                // The log is closed up to the stamp, and `after` may be above that.
                Reply::Find { timestamp: call.stamp, found }
            }
            Answer::Found(_) if matches!(call.request, Request::Line(..)) => Reply::Line(None),
            Answer::Found(found) => Reply::Lookup(found),
            Answer::Line(details) => Reply::Line(Some(details)),
            Answer::Page(page) => Reply::Page(page),
            Answer::Slice(_) => unreachable!("no call could get it"),
        };
        call.window.take().inspect(|&it| self.admission.finish(lane.turn.now, it, call.token));
        // Commit-wait is usually over by now, and then the queue at the gate is a detour.
        let frontier =
            lane.order.frontier_for(scope_of(lane, &call.request), &lane.turn, call.since);
        if lane.order.clock.is_ok() && wait_ends(lane, after) < frontier {
            self.send_off(lane, id, reply, frontier);
        } else {
            to_gate(lane, call, after, Some(reply));
        }
    }

    /// If there is no room for it, it ends now as it would have at its deadline.
    #[cold]
    fn set_call_aside(&mut self, lane: &mut Lane, id: CallId) {
        let kept = self.started();
        let Some(call) = self.calls.get(id) else { return };
        let Some(seat) = call.window.as_mut().filter(|it| !self.admission.is_aside(**it)) else {
            return;
        };
        if self.admission.set_aside(lane.turn.now, (seat, call.token), kept) {
            lane.turn.counters.set_aside += 1;
        } else if !call.request.writes() {
            self.fail(lane, id, Overload::SlowLeader.refusal().into());
        } else if lane.turn.now - call.arrived > lane.turn.profile.silence * 2 {
            self.fail(lane, id, Failure::Unknown);
        }
    }

    /// One part of a strong read must reach `newest`. The read moves once, when all its groups have
    /// answered, and needs no second confirmation. Otherwise busy wallets would keep it moving.
    fn move_up(&mut self, lane: &mut Lane, id: CallId, part: usize, newest: Timestamp) {
        let Some(call) = self.calls.get(id) else { return };
        let Stage::Asking(asking) = &mut call.stage else { return };
        let at = newest.max(asking.newest.unwrap_or(call.stamp));
        (asking.parts[part].answered, asking.newest) = (true, Some(at));
        asking.unanswered -= 1;
        if asking.unanswered == 0 {
            lane.turn.counters.reads_moved_up += u64::from(at > call.stamp);
            call.is_unconfirmed = false;
            let id = self.calls.renumber(id);
            self.start_once_past(lane, id, at);
        }
    }
}
