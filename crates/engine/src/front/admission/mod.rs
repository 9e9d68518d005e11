//! Whether a request starts now, waits, or is refused. `docs/flow-control.md` explains the rule.
//!
//! Work that is let in faster than it is finished outlives its timeouts and is done again, and
//! throughput collapses. So each leader has a [window], and the rest wait for it, unstamped and at
//! no cost. A queue is right for a burst. One that lasts only makes everything late, so after
//! [`WAIT_MAX`] its leader counts as overloaded, and it is kept no more.
//!
//! A refusal falls on its cause. Requests count by their [weight](meridian_model::Request::weight). Tokens take turns in
//! each queue, and one that has [little](shares) beside another is spared that one's overload. What waits for one
//! leader takes no room that another's requests need.

pub mod leaders;
mod shares;
mod strain;
#[cfg(test)]
mod tests;
mod window;

use std::collections::VecDeque;
use std::num::NonZeroU32;

use meridian_model::{GroupId, Overload, Refusal};
use meridian_protocol::ports::TokenId;
use meridian_protocol::timing::Profile;
use meridian_protocol::{FairQueue, RetryHint};
use meridian_time::{Monotonic, Span};

use shares::{Share, Shares};
use strain::Strain;
use window::Window;
pub use window::{Seat, WindowId};

/// A lane with less than this under way starts a request whatever its window says, because a
/// leader that was asked little has not shown what it can do. Once a queue has stood for a while it
/// is half, and that until the strain has ebbed: more room would hide an overload that goes on. With
/// much less, a cluster whose commits are slow could not carry its usual load, and would never recover.
const UNDER_WAY_FREE: usize = 8_192;
/// What all the cluster's lanes together start in that way for one leader, though each may start the second number.
/// The leader of a wallet that all pay would otherwise get more Prepares than it takes, and each refusal costs an Abort.
const FREE_FOR_A_LEADER: usize = 32_768;
const FREE_IN_WINDOW_MIN: usize = 1_024;
/// Clients ask another node after this long, and a stale copy would only be work done twice. So it
/// is also the longest burst that a queue here can help.
const WAIT_MAX: Span = Span::from_secs(1);

/// There is an outage while over one in so many of the lane's requests wait for leaders that finish nothing.
const OUTAGE_SHARE: usize = 4;
/// Its backlog comes all at once when they are back, and has this long to be worked off, as in the Rust client.
const AFTERMATH: Span = Span::from_secs(2);

/// A token may hold up to so many times the room that is left in the lane, so some is always left for a lighter one.
const HELD_PER_ROOM: usize = 16;
/// The same for all that waits for groups which are stuck, so some is left for the leaders that work.
const STUCK_PER_ROOM: usize = 3;
/// No request counts as more than one such part of a lane's room.
const HEAVIEST_SHARE: usize = 64;

/// A hold takes three round trips between regions. A window that aimed for less would never grow.
const TARGET_ROUND_TRIPS: i64 = 5;
/// A distance that was first measured in an overload has the queue in it.
const TARGET_MAX: Span = Span::from_secs(3);

pub enum AdmissionDecision {
    Start,
    Queue,
    Refuse(Overload),
}

struct Queue<T> {
    /// Each with the time at which its client sent it.
    requests: FairQueue<(Monotonic, Seat, T)>,
    strain: Strain,
    /// Until then it is the backlog of a new leader.
    excused_until: Monotonic,
}

pub struct Admission<T> {
    profile: Profile,
    /// The latency that the windows aim for.
    target: Span,
    requests_max: usize,
    weight_max: u32,
    /// What may be under way in the lane, and in one window, whatever the leaders have shown.
    free: usize,
    free_in_window: usize,
    /// It follows the groups' windows, and has no size. See [`Self::set_aside`].
    aside: WindowId,
    /// Both by [`WindowId`].
    windows: Vec<Window>,
    queues: Vec<Queue<T>>,
    /// The windows that have a queue. They take turns.
    waiting: VecDeque<WindowId>,
    /// The windows that are [stuck](Window::is_stuck), and what they held at the last sweep.
    stuck: (Vec<WindowId>, Share),
    all: Share,
    requests_queued: usize,
    shares: Shares,
    hint: RetryHint,
    /// Of all its queues together.
    strain: Strain,
    swept_at: Monotonic,
    /// Until then its queues are the backlog of an outage.
    excused_until: Monotonic,
    /// Until then the queues have as much room again as the lane has, since a failover may be under way.
    roomy_until: Monotonic,
    /// How many groups have had new leaders in quick succession, and when the last did.
    new_leaders: (usize, Monotonic),
}

impl<T> Admission<T> {
    /// `lanes` are those of the whole cluster.
    pub fn new(profile: Profile, requests_max: usize, groups: u32, lanes: usize) -> Self {
        let queue = |_| Queue {
            requests: FairQueue::default(),
            strain: Strain::default(),
            excused_until: Monotonic::ZERO,
        };
        Self {
            profile,
            target: profile.admitted_latency,
            requests_max,
            weight_max: (requests_max / HEAVIEST_SHARE) as u32,
            free: free_within(requests_max, UNDER_WAY_FREE),
            free_in_window: (FREE_FOR_A_LEADER / lanes.max(1)).max(FREE_IN_WINDOW_MIN),
            aside: WindowId::new(groups, false),
            windows: (0..=2 * groups).map(|_| Window::default()).collect(),
            queues: (0..2 * groups).map(queue).collect(),
            waiting: VecDeque::new(),
            stuck: Default::default(),
            all: Share::default(),
            requests_queued: 0,
            shares: Shares::default(),
            hint: RetryHint::default(),
            strain: Strain::default(),
            swept_at: Monotonic::ZERO,
            excused_until: Monotonic::ZERO,
            roomy_until: Monotonic::ZERO,
            new_leaders: (0, Monotonic::ZERO),
        }
    }

    #[inline(always)]
    pub fn requests_queued(&self) -> usize {
        self.requests_queued
    }

    #[inline(always)]
    pub fn seat(&self, window: WindowId, weight: usize) -> Seat {
        let weight = NonZeroU32::new((weight as u32).min(self.weight_max));
        Seat { window, weight: weight.unwrap_or(NonZeroU32::MIN) }
    }

    /// For a request that was sent `waited` ago. `kept` is the requests that the lane has besides the queues.
    #[inline]
    pub fn decide(
        &mut self,
        now: Monotonic,
        window: WindowId,
        token: TokenId,
        waited: Span,
        kept: usize,
    ) -> AdmissionDecision {
        let most = if now < self.roomy_until { 2 * self.requests_max } else { self.requests_max };
        let (queued, room) = (self.queued_in(window), most.saturating_sub(kept + self.all.queued));
        if waited > WAIT_MAX {
            return AdmissionDecision::Refuse(Overload::Waited);
        }
        // The rest of the room is for leaders that work.
        if (queued >= room || self.stuck.1.held() >= room * STUCK_PER_ROOM)
            && (self.windows[window.index()].is_stuck || self.is_stalled(now, window))
            && !self.is_light(token)
        {
            return AdmissionDecision::Refuse(Overload::SlowLeader);
        }
        // One that can start needs none of the room that the queues have taken.
        let (share, unkept) = (self.shares.of(token), self.requests_max.saturating_sub(kept));
        if share.under_way < unkept * HELD_PER_ROOM
            && (queued == 0 && self.has_room(now, window) || self.may_pass(window, token))
        {
            AdmissionDecision::Start
        } else if share.held() < room * HELD_PER_ROOM {
            AdmissionDecision::Queue
        } else {
            AdmissionDecision::Refuse(Overload::Full)
        }
    }

    pub fn is_light(&self, token: TokenId) -> bool {
        self.shares.is_light(token)
    }

    /// What one token has under way does not hold up a lighter one, until that has as much. Turns in one
    /// queue would not do, since most of the lighter one's requests may be for one leader.
    fn is_crowded_out(&self, token: TokenId) -> bool {
        self.shares.is_crowded_out(token, self.all.under_way, 2 * self.free)
    }

    fn may_pass(&self, window: WindowId, token: TokenId) -> bool {
        self.is_crowded_out(token) && self.queues[window.index()].requests.weight_of(token) == 0
    }

    fn take_from(&mut self, now: Monotonic, window: WindowId) -> Option<(Seat, TokenId, T)> {
        let (token, (_, seat, item)) = if self.has_room(now, window) {
            self.queues[window.index()].requests.pop()?
        } else {
            let token = self.queues[window.index()]
                .requests
                .tokens()
                .find(|&it| self.is_crowded_out(it))?;
            (token, self.queues[window.index()].requests.drain_while(token, |_| true).next()?)
        };
        self.requests_queued -= 1;
        self.change(token, |it| it.queued -= seat.weight());
        Some((seat, token, item))
    }

    #[inline(always)]
    fn queued_in(&self, window: WindowId) -> usize {
        self.queues[window.index()].requests.weight()
    }

    fn share_of(&self, window: WindowId) -> Share {
        Share {
            under_way: self.windows[window.index()].under_way(),
            queued: self.queued_in(window),
        }
    }

    pub fn queue(&mut self, sent: Monotonic, seat: Seat, token: TokenId, item: T) {
        if self.queued_in(seat.window) == 0 {
            self.waiting.push_back(seat.window);
        }
        self.queues[seat.window.index()].requests.push(token, seat.weight(), (sent, seat, item));
        self.requests_queued += 1;
        self.change(token, |it| it.queued += seat.weight());
    }

    /// A queued request that may now start.
    pub fn next(&mut self, now: Monotonic) -> Option<(Seat, TokenId, T)> {
        for _ in 0..self.waiting.len() {
            let window = self.waiting.pop_front()?;
            let next = self.take_from(now, window);
            self.end_turn_of(window);
            if next.is_some() {
                return next;
            }
        }
        None
    }

    /// `round_trip` is the usual one to the farthest region.
    pub fn follow_distance(&mut self, round_trip: Span) {
        self.target =
            (round_trip * TARGET_ROUND_TRIPS).clamp(self.profile.admitted_latency, TARGET_MAX);
    }

    /// At a high rate a lane fills before a failover ends. A refused request would come back much later than one that waits here.
    pub fn make_room(&mut self, now: Monotonic) {
        self.roomy_until = now + WAIT_MAX;
    }

    /// A lost region's groups can have new leaders before any queue has formed for the old ones. Its callers'
    /// backlog comes all the same.
    pub fn count_new_leaders(&mut self, now: Monotonic, count: usize) {
        if count == 0 {
            return;
        }
        let (earlier, at) = self.new_leaders;
        self.new_leaders = (count + if now - at < WAIT_MAX { earlier } else { 0 }, now);
        if self.new_leaders.0 * OUTAGE_SHARE > self.queues.len() / 2 {
            (self.excused_until, self.new_leaders.0) = (now + AFTERMATH, 0);
        }
    }

    /// A new leader begins with a backlog and cold caches. If it is ours, every request that comes here for it is slow.
    pub fn expect_slow_start(&mut self, now: Monotonic, group: GroupId, is_ours: bool) {
        for window in [false, true].map(|is_read| WindowId::new(group, is_read)) {
            self.queues[window.index()].excused_until = now + AFTERMATH;
        }
        if is_ours {
            self.excused_until = now + AFTERMATH;
        }
    }

    /// Gives up the queued requests that may wait no longer. Due every few milliseconds.
    pub fn sweep(
        &mut self,
        now: Monotonic,
        is_leaderless: impl Fn(GroupId) -> bool,
        mut refuse: impl FnMut(T, Refusal),
    ) {
        let is_excused = self.find_stuck(now, is_leaderless) || now < self.excused_until;
        // Nor is a pause of this node an overload.
        let (since, most) = (std::mem::replace(&mut self.swept_at, now), self.profile.silence);
        self.shares.note_peak(now - since);
        let mut is_strained = false;
        for _ in 0..self.waiting.len() {
            let window = self.waiting.pop_front().expect("it was counted");
            let Queue { requests, strain, excused_until } = &mut self.queues[window.index()];
            // A failover is no overload, and what waits for one may wait as long as a burst.
            let cause = match (self.windows[window.index()].is_stuck, strain.is_overload(since)) {
                (true, _) => Overload::SlowLeader,
                (false, true) => Overload::Lasting,
                (false, false) => Overload::Waited,
            };
            if cause != Overload::SlowLeader && !is_excused && now >= *excused_until {
                strain.add(since, now, most);
                is_strained = true;
            }
            for token in Vec::from_iter(requests.tokens()) {
                let is_shed = cause == Overload::Lasting && !self.shares.is_light(token);
                for (_, seat, item) in
                    requests.drain_while(token, |it| is_shed || now - it.0 > WAIT_MAX)
                {
                    self.requests_queued -= 1;
                    self.all.queued -= seat.weight();
                    self.shares.change(token, |it| it.queued -= seat.weight());
                    let retry_after =
                        if is_shed { self.hint.refuse(now) } else { Overload::RETRY_AFTER };
                    refuse(item, Refusal::Overloaded { cause, retry_after });
                }
            }
            self.end_turn_of(window);
        }
        if is_strained {
            self.strain.add(since, now, most);
        }
        // The same rate keeps more under way where commits take longer.
        let usual = self.profile.admitted_latency.as_micros() as usize;
        let free = UNDER_WAY_FREE * self.target.as_micros() as usize / usual;
        let free = free / if self.strain.at(now) > most { 2 } else { 1 };
        self.free = free_within(self.requests_max, free);
    }

    /// Only a window that has come to have a queue is looked at. Returns whether there is an outage: what is
    /// stuck blocks other groups' readers, so the queues for the leaders that work then say nothing of the load.
    fn find_stuck(&mut self, now: Monotonic, is_leaderless: impl Fn(GroupId) -> bool) -> bool {
        let (mut stuck, _) = std::mem::take(&mut self.stuck);
        stuck.extend(self.waiting.iter().filter(|it| !self.windows[it.index()].is_stuck));
        let (mut held, mut in_outage, mut leaderless) = (Share::default(), 0, 0);
        stuck.retain(|&window| {
            let (share, has_no_leader) = (self.share_of(window), is_leaderless(window.group()));
            let is_stuck = share.held() > 0 && (has_no_leader || self.is_stalled(now, window));
            self.windows[window.index()].is_stuck = is_stuck;
            if is_stuck {
                (held.under_way, held.queued) =
                    (held.under_way + share.under_way, held.queued + share.queued);
                in_outage += if share.queued > 0 { share.held() } else { 0 };
                leaderless += if share.queued > 0 && has_no_leader { share.held() } else { 0 };
            }
            is_stuck
        });
        self.stuck = (stuck, held);
        // A leader that is only overloaded may stand still too, and leaves no backlog to be excused.
        if leaderless * OUTAGE_SHARE > self.all.held() {
            self.excused_until = now + AFTERMATH;
        }
        in_outage * OUTAGE_SHARE > self.all.held()
    }

    fn end_turn_of(&mut self, window: WindowId) {
        if self.queued_in(window) > 0 {
            self.waiting.push_back(window);
        }
    }

    #[inline(always)]
    fn change(&mut self, token: TokenId, change: impl Fn(&mut Share)) {
        change(&mut self.all);
        self.shares.change(token, change);
    }

    #[inline]
    pub fn start(&mut self, now: Monotonic, seat: Seat, token: TokenId) {
        self.change(token, |it| it.under_way += seat.weight());
        self.windows[seat.window.index()].start(now, seat.weight());
    }

    /// Its leaders have done their part. A wait for the clocks costs nothing, however long it is.
    #[inline]
    pub fn finish(&mut self, now: Monotonic, seat: Seat, token: TokenId) {
        self.change(token, |it| it.under_way -= seat.weight());
        self.windows[seat.window.index()].finish(now, seat.weight(), self.target);
        self.hint.count_answer(now);
    }

    /// It leaves the window, and says nothing of what the leader can do.
    pub fn abandon(&mut self, seat: Seat, token: TokenId) {
        self.change(token, |it| it.under_way -= seat.weight());
        self.windows[seat.window.index()].abandon(seat.weight());
    }

    /// It has turned out to wait for that group, and so must not fill another's window.
    pub fn blame(&mut self, now: Monotonic, seat: &mut Seat, group: GroupId) {
        let window = WindowId::new(group, seat.window.is_read());
        if ![window, self.aside].contains(&seat.window) {
            self.windows[seat.window.index()].abandon(seat.weight());
            self.windows[window.index()].start(now, seat.weight());
            seat.window = window;
        }
    }

    pub fn is_aside(&self, seat: Seat) -> bool {
        seat.window == self.aside
    }

    /// Its leaders have done what they can, and the request waits for some other group. It says no more of
    /// any leader's load, so it leaves its window. All such requests get half of the room that the others leave.
    /// Returns false if this one gets none.
    pub fn set_aside(
        &mut self,
        now: Monotonic,
        (seat, token): (&mut Seat, TokenId),
        kept: usize,
    ) -> bool {
        let room = self.requests_max.saturating_sub(kept + self.all.queued);
        let per_room = if self.is_light(token) { HELD_PER_ROOM } else { 1 };
        let has_room = self.windows[self.aside.index()].under_way() < room * per_room;
        let window = &mut self.windows[seat.window.index()];
        window.count_finished(now, seat.weight(), self.target);
        if has_room {
            window.abandon(seat.weight());
            seat.window = self.aside;
            self.windows[self.aside.index()].start(now, seat.weight());
        }
        has_room
    }

    /// A read counts its leader's writes too. A write need not count the reads, which may all wait for one wallet.
    #[inline]
    fn has_room(&mut self, now: Monotonic, window: WindowId) -> bool {
        let (own, twin) = (&self.windows[window.index()], &self.windows[window.twin().index()]);
        let in_window = own.under_way() + usize::from(window.is_read()) * twin.under_way();
        let elsewhere = || {
            let stuck = if own.is_stuck { 0 } else { self.stuck.1.under_way };
            stuck + self.windows[self.aside.index()].under_way()
        };
        let beyond = (self.all.under_way + 1).saturating_sub(self.free);
        (beyond == 0 || beyond <= elsewhere()) && in_window < self.free_in_window
            || !self.is_full(now, window)
    }

    pub fn is_full(&mut self, now: Monotonic, window: WindowId) -> bool {
        let ((own, own_size), (twin, twin_size)) =
            (self.filling(now, window), self.filling(now, window.twin()));
        own + twin >= own_size + twin_size && (window.is_read() || own >= own_size)
    }

    /// In 1,024ths. By Little's law this is how long its requests take, as a part of the target.
    pub fn fullness(&mut self, now: Monotonic, window: WindowId) -> usize {
        let (under_way, size) = self.filling(now, window);
        (under_way << 10) / size
    }

    fn filling(&mut self, now: Monotonic, window: WindowId) -> (usize, usize) {
        let window = &mut self.windows[window.index()];
        (window.under_way(), window.size(now, self.target))
    }

    fn is_stalled(&self, now: Monotonic, window: WindowId) -> bool {
        self.windows[window.index()].is_stalled(now, self.profile.silence)
    }
}

/// Under a small limit some of it is left for the queues, which the simulator then reaches.
fn free_within(requests_max: usize, free: usize) -> usize {
    free.min(requests_max.div_ceil(2))
}
