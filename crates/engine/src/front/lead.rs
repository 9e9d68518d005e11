//! Requests in a region that hears no quorum of regions. The others' clocks may *lead* ours, by more than a log may be ahead.
//!
//! So a request is stamped above them, and waits at the gate until that time has passed here. Only then does it go to its
//! groups. Each of the clocks that stamp it gives its own lead, so one that has stood still shortens no wait.

use meridian_model::Refusal;
use meridian_ordering::Scope;
use meridian_protocol::wire::CallId;
use meridian_time::{ClockRefusal, Span, Timestamp};

use super::Front;
use super::calls::Stage;
use super::slots::IdKind;
use super::stamping::refusal_of_stamp;
use crate::lane::Lane;

#[derive(Clone, Copy)]
pub struct Stamp {
    pub at: Timestamp,
    /// What a request for the present must add.
    pub lead: Span,
}

impl Stamp {
    /// By our own clock, in this turn.
    #[inline]
    pub fn by(lane: &Lane, at: Timestamp) -> Self {
        Self { at, lead: lane.order.lead }
    }

    #[inline]
    pub fn max(self, other: Self) -> Self {
        Self { at: self.at.max(other.at), lead: self.lead.max(other.lead) }
    }
}

impl Front {
    #[inline]
    pub(super) fn take_stamp(&mut self, lane: &mut Lane, id: CallId, stamp: Stamp) {
        let lead = stamp.lead.max(lane.order.lead);
        if lead == Span::ZERO && !lane.order.is_cut_off || !self.needs_order(id) {
            self.stamp(lane, id, stamp.at);
        } else if !lane.order.is_cut_off {
            self.delay(lane, id, Stamp { lead, ..stamp });
        }
        // Otherwise it was admitted by a clock that may have stood still since its region could answer. The sweep refuses it.
    }

    /// A batch comes here only if its witness knows of a lead that we did not.
    #[cold]
    fn delay(&mut self, lane: &mut Lane, id: CallId, stamp: Stamp) {
        let behind = Refusal::Clock(ClockRefusal::Behind { by: stamp.lead });
        match IdKind::of(id) {
            IdKind::Call | IdKind::Row => {}
            IdKind::Reads => return self.delay_reads(lane, id, stamp.at + stamp.lead),
            IdKind::Section => {
                let calls = self.unpack_section(lane, id);
                return calls.into_iter().for_each(|it| self.delay(lane, it, stamp));
            }
        }
        let Some(call) = self.calls.get(id) else { return };
        let at = call.stamp.max(stamp.at + stamp.lead);
        let refusal = refusal_of_stamp(&self.revoked, call.token, call.seen, at);
        if matches!(call.stage, Stage::Stamping)
            && let Some(refusal) = refusal.or((call.deadline < at).then_some(behind))
        {
            return self.fail(lane, id, refusal.into());
        }
        let seat = call.window.take().inspect(|&it| self.admission.abandon(it, call.token));
        (call.stamp, call.stage) = (at, Stage::Delayed(seat));
        lane.order.gate.enqueue_for(Scope::OwnRegion, at, call.since, id);
    }
}
