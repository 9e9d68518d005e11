//! Whether a request starts now, waits, or is refused. `docs/flow-control.md` explains the rule.
//!
//! Work that is let in faster than it is finished outlives its timeouts and is done again, and
//! throughput collapses. So each leader has a [window], and the rest wait for it, unstamped and at
//! no cost. A queue is right for a burst. One that lasts only makes everything late, so after
//! [`WAIT_MAX`] the lane counts as overloaded, and keeps none.
//!
//! Tokens take turns in each queue, and one that has [little](shares) beside another is spared that one's overload.

pub mod leaders;
mod shares;
#[cfg(test)]
mod tests;
mod window;

use std::collections::VecDeque;

use meridian_model::{GroupId, Overload, Refusal};
use meridian_protocol::ports::TokenId;
use meridian_protocol::timing::Profile;
use meridian_protocol::{FairQueue, RetryHint};
use meridian_time::{Monotonic, Span};

use shares::Shares;
use window::Window;

/// A lane with fewer than this under way starts a request whatever its window says, because a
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

pub enum AdmissionDecision {
    Start,
    Queue,
    Refuse(Overload),
}

pub struct Admission<T> {
    profile: Profile,
    requests_max: usize,
    free_in_window: usize,
    /// Both by group. Each request is queued with the time at which its client sent it.
    windows: Vec<Window>,
    queues: Vec<FairQueue<(Monotonic, T)>>,
    /// The groups that have a queue. They take turns.
    waiting: VecDeque<GroupId>,
    under_way: usize,
    queued: usize,
    shares: Shares,
    hint: RetryHint,
    /// The time for which there has been a queue, less the time for which there has been none. So a
    /// short lull buys only a short grace, and a load right at capacity does not get a whole new one.
    strain: Span,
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
        Self {
            profile,
            requests_max,
            free_in_window: (FREE_FOR_A_LEADER / lanes.max(1)).max(FREE_IN_WINDOW_MIN),
            windows: (0..groups).map(|_| Window::default()).collect(),
            queues: (0..groups).map(|_| FairQueue::default()).collect(),
            waiting: VecDeque::new(),
            under_way: 0,
            queued: 0,
            shares: Shares::default(),
            hint: RetryHint::default(),
            strain: Span::ZERO,
            swept_at: Monotonic::ZERO,
            excused_until: Monotonic::ZERO,
            roomy_until: Monotonic::ZERO,
            new_leaders: (0, Monotonic::ZERO),
        }
    }

    pub fn queued(&self) -> usize {
        self.queued
    }

    fn is_overloaded(&self) -> bool {
        self.strain >= WAIT_MAX
    }

    /// For a request that was sent `waited` ago. `kept` is all that the lane has besides the queues.
    #[inline]
    pub fn decide(
        &mut self,
        now: Monotonic,
        group: GroupId,
        token: TokenId,
        waited: Span,
        kept: usize,
    ) -> AdmissionDecision {
        let most = if now < self.roomy_until { 2 * self.requests_max } else { self.requests_max };
        let (queued, room) =
            (self.queues[group as usize].weight(), most.saturating_sub(kept + self.queued));
        if waited > WAIT_MAX {
            return AdmissionDecision::Refuse(Overload::Waited);
        }
        // The rest of the room is for leaders that work.
        if queued >= room && self.is_stalled(now, group) && !self.is_light(token) {
            return AdmissionDecision::Refuse(Overload::SlowLeader);
        }
        if self.shares.of(token).held() >= room * HELD_PER_ROOM {
            return AdmissionDecision::Refuse(Overload::Full);
        }
        if kept >= self.requests_max {
            AdmissionDecision::Queue
        } else if queued == 0 && self.has_room(now, group) || self.may_pass(group, token) {
            AdmissionDecision::Start
        } else {
            AdmissionDecision::Queue
        }
    }

    pub fn is_light(&self, token: TokenId) -> bool {
        self.shares.is_light(token)
    }

    /// What one token has under way does not hold up the others, until they have a third as many.
    fn may_pass(&self, group: GroupId, token: TokenId) -> bool {
        self.shares.is_crowded_out(token, self.under_way)
            && self.queues[group as usize].weight_of(token) == 0
    }

    pub fn queue(&mut self, sent: Monotonic, group: GroupId, token: TokenId, item: T) {
        let queue = &mut self.queues[group as usize];
        if queue.weight() == 0 {
            self.waiting.push_back(group);
        }
        queue.push(token, 1, (sent, item));
        self.queued += 1;
        self.shares.change(token, |it| it.queued += 1);
    }

    /// A queued request that may now start.
    pub fn next(&mut self, now: Monotonic) -> Option<(GroupId, TokenId, T)> {
        for _ in 0..self.waiting.len() {
            let group = self.waiting.pop_front()?;
            let next =
                if self.has_room(now, group) { self.queues[group as usize].pop() } else { None };
            self.end_turn_of(group);
            if let Some((token, (_, item))) = next {
                self.queued -= 1;
                self.shares.change(token, |it| it.queued -= 1);
                return Some((group, token, item));
            }
        }
        None
    }

    /// Due before each sweep. It goes by who is gone, since a leader that is only overloaded may stand still too.
    pub fn expect_backlog(&mut self, now: Monotonic, is_leaderless: impl Fn(GroupId) -> bool) {
        if self.is_outage_of(is_leaderless) {
            self.excused_until = now + AFTERMATH;
        }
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
        if self.new_leaders.0 * OUTAGE_SHARE > self.windows.len() {
            (self.excused_until, self.new_leaders.0) = (now + AFTERMATH, 0);
        }
    }

    /// Gives up the queued requests that may wait no longer. Due every few milliseconds.
    pub fn sweep(&mut self, now: Monotonic, mut refuse: impl FnMut(T, Refusal)) {
        let is_excused =
            now < self.excused_until || self.is_outage_of(|it| self.is_stalled(now, it));
        let mut is_strained = false;
        for _ in 0..self.waiting.len() {
            let group = self.waiting.pop_front().expect("it was counted");
            // A failover is no overload, and what waits for one may wait as long as a burst.
            let cause = match (self.is_stalled(now, group), self.is_overloaded()) {
                (true, _) => Overload::SlowLeader,
                (false, true) => Overload::Lasting,
                (false, false) => Overload::Waited,
            };
            is_strained |= cause != Overload::SlowLeader && !is_excused;
            for token in Vec::from_iter(self.queues[group as usize].tokens()) {
                let is_shed = cause == Overload::Lasting && !self.is_light(token);
                let is_over = |it: &(Monotonic, T)| is_shed || now - it.0 > WAIT_MAX;
                for (_, item) in self.queues[group as usize].drain_while(token, is_over) {
                    self.queued -= 1;
                    self.shares.change(token, |it| it.queued -= 1);
                    let retry_after =
                        if is_shed { self.hint.refuse(now) } else { Overload::RETRY_AFTER };
                    refuse(item, Refusal::Overloaded { cause, retry_after });
                }
            }
            self.end_turn_of(group);
        }
        let passed = now - std::mem::replace(&mut self.swept_at, now);
        self.strain = match is_strained {
            // Nor is a pause of this node.
            true => (self.strain + passed.min(self.profile.silence)).min(WAIT_MAX * 2),
            false => (self.strain - passed).max(Span::ZERO),
        };
    }

    /// What is stuck behind leaders that are gone takes the free places, and blocks other groups' readers.
    /// The queues for the leaders that work then say nothing of the load.
    fn is_outage_of(&self, is_gone: impl Fn(GroupId) -> bool) -> bool {
        let gone = self.waiting.iter().filter(|&&group| is_gone(group));
        let held = |&group: &GroupId| {
            self.windows[group as usize].under_way() + self.queues[group as usize].weight()
        };
        gone.map(held).sum::<usize>() * OUTAGE_SHARE > self.under_way + self.queued
    }

    fn end_turn_of(&mut self, group: GroupId) {
        if self.queues[group as usize].weight() > 0 {
            self.waiting.push_back(group);
        }
    }

    #[inline]
    pub fn start(&mut self, now: Monotonic, group: GroupId, token: TokenId) {
        self.shares.change(token, |it| it.under_way += 1);
        self.windows[group as usize].start(now);
        self.under_way += 1;
    }

    /// Its leaders have done their part. A wait for the clocks costs nothing, however long it is.
    #[inline]
    pub fn finish(&mut self, now: Monotonic, group: GroupId, token: TokenId) {
        self.shares.change(token, |it| it.under_way -= 1);
        self.windows[group as usize].finish(now, self.profile.admitted_latency);
        self.hint.count_answer(now);
        self.under_way -= 1;
    }

    /// It leaves the window, and says nothing of what the leader can do.
    pub fn abandon(&mut self, group: GroupId, token: TokenId) {
        self.shares.change(token, |it| it.under_way -= 1);
        self.windows[group as usize].abandon();
        self.under_way -= 1;
    }

    #[inline]
    fn has_room(&mut self, now: Monotonic, group: GroupId) -> bool {
        let free =
            if self.strain > self.profile.silence { UNDER_WAY_FREE / 2 } else { UNDER_WAY_FREE };
        // Under a small limit some of it is left for the queues, which the simulator then reaches.
        self.under_way < free.min(self.requests_max.div_ceil(2))
            && self.windows[group as usize].under_way() < self.free_in_window
            || self.windows[group as usize].has_room(now, self.profile.admitted_latency)
    }

    pub fn is_full(&mut self, now: Monotonic, group: GroupId) -> bool {
        !self.windows[group as usize].has_room(now, self.profile.admitted_latency)
    }

    fn is_stalled(&self, now: Monotonic, group: GroupId) -> bool {
        self.windows[group as usize].is_stalled(now, self.profile.silence)
    }
}
