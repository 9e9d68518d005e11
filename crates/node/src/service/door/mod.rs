//! Refuses calls that the node has no CPU for, before a lane sees them.
//!
//! A small call costs more in its socket and in HTTP/2 than in its lane. So many callers can use up a
//! node's cores while each lane has too few requests for admission to notice. Each thread that serves
//! callers therefore has a door, which follows one [rule], and limits [floods] of reads. See journal/overload-at-the-door.md.

mod floods;
mod rule;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use meridian_engine::TokenId;
use meridian_model::{Failure, Overload, Refusal, Reply};
use meridian_time::Monotonic;

use super::thread_serves_callers;
use crate::host::Schedule;
use crate::lane::Lanes;
pub use floods::Work;
use floods::{Floods, Payers};
pub use rule::Kind;
use rule::{Conditions, Door};

/// The node is short of CPU if this thread and the busiest lane together want this much of a core.
const CPU_WANTED: f64 = 0.7;

/// A call that was let in. It need not be given back.
#[derive(Clone, Copy)]
pub struct Pass(Option<rule::Pass>);

struct OwnDoor {
    door: Door,
    floods: Floods,
    origin: Instant,
    /// With when it was last read.
    schedule: Option<(Schedule, Instant)>,
}

thread_local! {
    static DOOR: RefCell<OwnDoor> = RefCell::new(OwnDoor {
        door: Door::default(),
        floods: Floods::default(),
        origin: Instant::now(),
        schedule: Schedule::of_this_thread().map(|it| (it, Instant::now())),
    });
}

/// For a call of one small request.
pub fn enter(lanes: &Lanes, now: Instant, kind: Kind, token: TokenId) -> Result<Pass, Refusal> {
    let writes = usize::from(kind == Kind::Write);
    check_flood(lanes, now, token, Work { read_weight: 1 - writes, writes })?;
    join_line(lanes, now, kind, token)
}

pub fn check_flood(lanes: &Lanes, now: Instant, token: TokenId, work: Work) -> Result<(), Refusal> {
    let payers = || {
        let per_second = lanes.payments.per_second(now)?;
        Some(Payers { per_second, cpu_wanted: lanes.cpu_wanted() })
    };
    let admitted = DOOR.with_borrow_mut(|it| {
        it.floods.admit(Monotonic::ZERO + (now - it.origin).into(), token, work, payers)
    });
    admitted.map_err(|retry_after| {
        lanes.refused_floods.fetch_add(1, Relaxed);
        Refusal::Overloaded { cause: Overload::Lasting, retry_after }
    })
}

pub fn join_line(lanes: &Lanes, now: Instant, kind: Kind, token: TokenId) -> Result<Pass, Refusal> {
    // A connection's first call comes before it has moved to its own thread.
    if !thread_serves_callers() {
        return Ok(Pass(None));
    }
    let entered = DOOR.with_borrow_mut(|OwnDoor { door, origin, schedule, .. }| {
        let conditions = || {
            let own = schedule.as_mut().map_or(0.0, |(schedule, read_at)| {
                let (time, since) = (schedule.since_last(), std::mem::replace(read_at, now));
                (time.running + time.waiting).div_duration_f64(now - since)
            });
            let is_short_of_cpu = own + lanes.cpu_wanted() > CPU_WANTED;
            Conditions { is_short_of_cpu, round_trip: lanes.farthest_region().into() }
        };
        door.enter(Monotonic::ZERO + (now - *origin).into(), kind, token, conditions)
    });
    entered.map(|pass| Pass(Some(pass))).map_err(|retry_after| {
        lanes.refused_busy.fetch_add(1, Relaxed);
        Refusal::Overloaded { cause: Overload::Busy, retry_after }
    })
}

/// On the thread that gave the pass. A call that its lane had no room for has overtaken nobody.
pub fn finish(now: Instant, pass: Pass, reply: &Reply) {
    if let Pass(Some(pass)) = pass
        && !matches!(reply, Reply::Failed(Failure::Refused(Refusal::Overloaded { .. })))
    {
        DOOR.with_borrow_mut(|it| it.door.finish(Monotonic::ZERO + (now - it.origin).into(), pass));
    }
}
