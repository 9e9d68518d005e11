//! Whether a thread that serves callers takes another call. It is free of I/O.
//!
//! Calls are numbered as they are let in. One that a later call has overtaken waits for something of
//! its own, such as a dead leader, and says nothing of the load. The *line* is all that have not been
//! overtaken. Once it is late and the node is short of CPU, a line may be only as long as what was
//! lately finished in the target time, and the rest are refused.

use meridian_engine::{RetryHint, TokenId};
use meridian_time::{Monotonic, Span};
use rustc_hash::FxHashMap;

/// So many may always be in a line.
const LINE_FREE: u64 = 128;
/// A line that is this much longer than twice its limit will be late, and that is not waited for.
const LINE_SURELY_LATE: u64 = 1_024;
/// How long a line may take, beyond two round trips to the farthest region.
const TARGET: Span = Span::from_millis(200);
/// While writes are refused, reads get one such part of their line. So they are the ones to go.
const READS_PART: u64 = 4;
/// A line is limited until it has refused nothing for this long.
const CALM: Span = Span::from_secs(1);
/// The node's conditions are asked for at most this often.
const CONDITIONS_LIFE: Span = Span::from_millis(100);
/// Counts up to this say nothing of who causes an overload.
const FEW: u64 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Write,
    Read,
}

#[derive(Clone, Copy, Default)]
pub struct Conditions {
    /// If it is not, a slow line waits for disks or for other nodes, which admission sees to.
    pub is_short_of_cpu: bool,
    /// To the farthest region.
    pub round_trip: Span,
}

#[derive(Clone, Copy)]
pub struct Pass {
    kind: Kind,
    number: u64,
    given_at: Monotonic,
}

#[derive(Default)]
struct Line {
    /// The numbers of the newest call, and of the newest that has finished.
    tail: u64,
    head: u64,
    /// The line has been long since then, and none that came later has finished.
    waits_since: Monotonic,
    /// When it was last short, or a call finished.
    moved_at: Monotonic,
    limited_until: Monotonic,
    /// The most finished in one target time, less about a quarter for each since.
    earned: u64,
    finished: u64,
    period_began: Monotonic,
    /// The calls of each token that were let in, less a half for each period, and the highest of those counts.
    tokens: FxHashMap<TokenId, u64>,
    heaviest: u64,
}

impl Line {
    fn length(&self) -> u64 {
        self.tail - self.head
    }

    fn age(&mut self, now: Monotonic, target: Span) {
        let took = now - self.period_began;
        if took >= target {
            let finished = std::mem::take(&mut self.finished) * target.as_micros() as u64;
            let kept = self.earned * 3 / 4 * target.as_micros() as u64;
            self.earned = kept.max(finished) / took.as_micros() as u64;
            self.period_began = now;
            self.tokens.values_mut().for_each(|count| *count /= 2);
            self.heaviest /= 2;
        }
    }

    /// Whether another token has had over twice as many calls let in.
    fn is_light(&self, token: TokenId) -> bool {
        2 * (self.tokens.get(&token).unwrap_or(&0) + FEW) < self.heaviest
    }
}

#[derive(Default)]
pub struct Door {
    /// By kind.
    lines: [Line; 2],
    conditions: Conditions,
    conditions_until: Monotonic,
    hint: RetryHint,
}

impl Door {
    /// A refusal comes with its hint.
    #[inline]
    pub fn enter(
        &mut self,
        now: Monotonic,
        kind: Kind,
        token: TokenId,
        conditions: impl FnOnce() -> Conditions,
    ) -> Result<Pass, Span> {
        let target = self.target();
        let part = self.part(now, kind);
        let line = &mut self.lines[kind as usize];
        line.age(now, target);
        if line.length() < LINE_FREE / part {
            (line.waits_since, line.moved_at) = (now, now);
        } else if !self.has_room(now, kind, token, conditions) {
            self.lines[kind as usize].limited_until = now + CALM;
            return Err(self.hint.refuse(now));
        }
        let line = &mut self.lines[kind as usize];
        let count = line.tokens.entry(token).or_default();
        *count += 1;
        (line.tail, line.heaviest) = (line.tail + 1, line.heaviest.max(*count));
        Ok(Pass { kind, number: line.tail, given_at: now })
    }

    fn has_room(
        &mut self,
        now: Monotonic,
        kind: Kind,
        token: TokenId,
        conditions: impl FnOnce() -> Conditions,
    ) -> bool {
        if now >= self.conditions_until {
            (self.conditions, self.conditions_until) = (conditions(), now + CONDITIONS_LIFE);
        }
        let (target, part) = (self.target(), self.part(now, kind));
        let line = &mut self.lines[kind as usize];
        // All of them may be stuck, or cancelled. Then only newer ones can show what the node does.
        if now - line.moved_at > target * 4 {
            line.head = line.tail;
        }
        let limit = line.earned / part;
        let is_limited = part > 1
            || now < line.limited_until
            || now - line.waits_since > target
            || line.length() > 2 * limit.max(line.finished) + LINE_SURELY_LATE;
        !(is_limited && self.conditions.is_short_of_cpu)
            || line.length() < limit
            || line.is_light(token)
    }

    #[inline]
    pub fn finish(&mut self, now: Monotonic, pass: Pass) {
        let line = &mut self.lines[pass.kind as usize];
        (line.finished, line.moved_at) = (line.finished + 1, now);
        line.head = pass.number.clamp(line.head, line.tail);
        line.waits_since = line.waits_since.max(pass.given_at);
        self.hint.count_answer(now);
    }

    /// A line may have one such part of its length.
    fn part(&self, now: Monotonic, kind: Kind) -> u64 {
        let gives_way = kind == Kind::Read && now < self.lines[Kind::Write as usize].limited_until;
        if gives_way { READS_PART } else { 1 }
    }

    fn target(&self) -> Span {
        TARGET + self.conditions.round_trip * 2
    }
}
