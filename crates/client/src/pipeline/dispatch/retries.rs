//! What becomes of an item whose try has failed: it moves, backs off, waits for budget, or ends.

use std::mem;

use meridian_model::{Failure, NodeId, Overload, Refusal};
use meridian_time::Span;
use rand::Rng;

use super::{Dispatcher, NO_ROOM, Pending};
use crate::Cause;
use crate::pipeline::alarms::Alarm;
use crate::pipeline::lines::Line;
use crate::pipeline::table::Key;
use crate::pipeline::{Completion, Item};
use crate::retry::{FREE_MOVES, NEARBY_TRIES, SILENCE, Tried, backoff};

/// In the last such part of its deadline, an item is unlikely to be answered in time.
const LAST_SHARE: i64 = 10;

fn overload(cause: &Cause) -> Option<Overload> {
    match *cause {
        Cause::Node(Failure::Refused(Refusal::Overloaded { cause, .. })) => Some(cause),
        _ => None,
    }
}

/// A slow leader is left out: it is usually a fault, which passes, and not a load that is too high.
fn is_excess(cause: &Cause) -> bool {
    overload(cause).is_some_and(|it| it != Overload::SlowLeader)
}

fn is_lasting(cause: &Cause) -> bool {
    overload(cause) == Some(Overload::Lasting)
}

fn is_rejection(cause: &Cause) -> bool {
    matches!(cause, Cause::Node(Failure::Invalid(_)))
}

impl<T> Pending<T> {
    fn is_in_doubt(&self) -> bool {
        self.doubt.remains() && matches!(self.item, Item::Transfer(_))
    }

    /// Not if an earlier try is in doubt: a late answer serves its caller better than none.
    fn is_excess(&self) -> bool {
        !self.doubt.remains() && self.last_cause.as_deref().is_some_and(is_excess)
    }
}

impl<T> Dispatcher<T> {
    /// A try that was sent to `node`, perhaps not the newest, ended without an answer.
    pub(super) fn try_failed(&mut self, node: NodeId, key: Key, cause: Cause) {
        let (now, mut sent_at) = (self.now, None);
        if let Some(pending) = self.table.get_mut(key) {
            sent_at = pending.doubt.failed(key, &cause);
            if overload(&cause) == Some(Overload::SlowLeader) {
                self.outage.note_slow_leader(now, pending.destination.group);
            }
        }
        if is_excess(&cause)
            && !self.outage.is_on(now)
            && self.refusals.note(now, self.table.len(), is_lasting(&cause))
        {
            mem::take(&mut self.lines[Line::Excess]).into_iter().for_each(|key| self.resume(key));
        }
        if cause.blames_node() {
            self.link(node).shun(now);
        }
        let Some(pending) = self.table.get_mut(key) else { return };
        if pending.last_cause.as_deref().is_some_and(is_rejection) {
            if !pending.is_in_doubt() {
                self.give_up(key);
            } else if pending.doubt.is_lasting(&self.links) {
                self.alarms.set((now + SILENCE).min(pending.deadline), Alarm::Deadline, key);
            }
        } else if is_rejection(&cause) {
            self.rejected(node, key, cause, now - sent_at.unwrap_or(now));
        } else {
            let move_now = cause.blames_node();
            self.retry(node, key, cause, move_now);
        }
    }

    /// The first rejection of any try ends the sending: where rejections are slow, there would always
    /// be a newer copy in doubt. It is passed on only if the open tries are soon ruled out too.
    /// `took` is the time of this try alone, without any outage before it.
    fn rejected(&mut self, node: NodeId, key: Key, cause: Cause, took: Span) {
        let newest = self.table.newest(key);
        let pending = self.table.get_mut(key).expect("it was just found");
        if key.is_first_try() {
            self.links[usize::from(node)].rejection_took(took);
        }
        if !pending.is_in_doubt() {
            return self.retry(node, newest, cause, false);
        }
        // A leader answers older copies along with this one. A newer one may need two more of its tries.
        let wait =
            if key == newest || pending.doubt.is_lasting(&self.links) { SILENCE } else { took * 2 };
        self.alarms.set((self.now + wait).min(pending.deadline), Alarm::Deadline, key);
        pending.last_cause = Some(Box::new(cause));
        self.table.next_try(newest);
    }

    /// Gives up on the try `key` at `node`, if it is current, and decides what comes next.
    pub(super) fn retry(&mut self, node: NodeId, key: Key, cause: Cause, move_now: bool) {
        if !self.table.is_current(key) {
            return;
        }
        let move_now = move_now && self.any_usable();
        let key = self.table.next_try(key);
        let pending = self.table.get_mut(key).expect("the key is current");
        pending.failures += 1;
        pending.paid = None;
        self.budget.failed();
        self.courtesy.out -= usize::from(mem::take(&mut pending.resumed));
        let wait = backoff(pending.failures, &cause, &mut self.rng);
        // Another node would only pass the work on to the overloaded one.
        let overloaded = overload(&cause).is_some();
        if overloaded {
            pending.tried = Tried::default();
        } else {
            pending.tried.add(node);
        }
        pending.destination.nearby &= overloaded || pending.failures < NEARBY_TRIES;
        if pending.failures == 1 {
            // A node is also full during a failover, and its other groups must go on then.
            let is_too_much = is_lasting(&cause) && !self.outage.is_on(self.now);
            let groups = pending.item.groups(&self.routes);
            self.refusals.first_try_ended(pending.window, groups, is_too_much);
            if overloaded {
                self.courtesy.first_try_refused();
            }
        }
        // Room is unlikely to come in the last moments, and a try that the deadline cuts short leaves a doubt.
        let is_full = cause == Cause::Node(Refusal::DiskFull.into());
        let needed = if is_full { wait * 2 } else { Span::ZERO };
        let hopeless = cause.is_permanent() || self.now + needed >= pending.deadline;
        // A try that the deadline cut short says less than the failure before it.
        let says_less = hopeless && cause == Cause::NoAnswer && pending.last_cause.is_some();
        if !says_less {
            pending.last_cause = Some(Box::new(cause));
        }
        if hopeless || pending.is_excess() && self.refusals.are_final() {
            return self.give_up(key);
        }
        if pending.failures == 1 {
            self.alarms.set(pending.deadline, Alarm::Deadline, key);
        }
        if move_now && pending.failures <= FREE_MOVES {
            self.enqueue(key);
        } else {
            self.alarms.set(self.now + wait, Alarm::Retry, key);
        }
    }

    /// A new item for which there is no room joins those that a node has refused.
    pub(super) fn keep_back(&mut self, key: Key) {
        let key = self.table.next_try(key);
        let pending = self.table.get_mut(key).expect("the key is current");
        (pending.failures, pending.last_cause) = (1, Some(Box::new(NO_ROOM)));
        self.alarms.set(pending.deadline, Alarm::Deadline, key);
        self.courtesy.first_try_refused();
        self.lines[Line::Excess].push_back(key);
    }

    /// How fast what was refused must go for all of it to be in time. There is no hurry while it may
    /// yet prove to be the excess of a lasting overload.
    pub(super) fn backlog_due_per_s(&mut self) -> i64 {
        Line::REFUSED.into_iter().map(|it| self.due_per_s(it)).sum()
    }

    fn due_per_s(&mut self, line: Line) -> i64 {
        let Some(oldest) = self.lines[line].front().and_then(|&key| self.table.get_mut(key)) else {
            return 0;
        };
        let (left, last) = (oldest.deadline - self.now, self.deadline.as_nanos() / LAST_SHARE);
        if self.deadline - left < self.refusals.growth_max {
            return 0;
        }
        self.lines[line].len() as i64 * 1_000_000_000 / (left.as_nanos() - last).max(last).max(1)
    }

    fn give_up(&mut self, key: Key) {
        let Some(pending) = self.table.remove(key) else { return };
        let in_doubt = pending.is_in_doubt();
        let Pending { tag, item, last_cause, resumed, .. } = pending;
        self.courtesy.out -= usize::from(resumed);
        let error = last_cause.map_or(Cause::NoAnswer, |cause| *cause).into_error(in_doubt);
        self.completed.push(Completion { tag, item, result: Err(error) });
    }

    pub(super) fn ring_alarms(&mut self) {
        while let Some(due) = self.alarms.take_due(self.now) {
            for (alarm, key) in due {
                match alarm {
                    Alarm::Deadline => self.give_up(key),
                    Alarm::Retry => self.resume(key),
                }
            }
        }
    }

    /// An item has backed off for long enough.
    fn resume(&mut self, key: Key) {
        let is_current = self.table.is_current(key);
        let Some(pending) = self.table.get_mut(key).filter(|_| is_current) else { return };
        let line = Line::after(pending.last_cause.as_deref().expect("it has failed"));
        if pending.is_excess() && self.refusals.are_final() {
            self.give_up(key);
        } else if pending.failures > 1 && Line::REFUSED.contains(&line) {
            // It has had its turn once, and does not go behind the newer ones.
            self.lines[line].push_front(key);
        } else {
            self.lines[line].push_back(key);
        }
    }

    pub(super) fn retry_parked(&mut self) {
        while let Some(line) = self.lines.in_turn().find(|&it| self.retry_one(it)) {
            self.lines.served(line);
        }
    }

    /// If the budget allows. What was refused goes in order, behind all first tries. The rest go from
    /// either end: the oldest are about to miss their deadline, and the newest can still be quick.
    ///
    /// One that expires on its way never returns its token, and at the old end of a long backlog
    /// they all would. So those go last.
    fn retry_one(&mut self, line: Line) -> bool {
        let (queue, of_refused) = (&mut self.lines[line], Line::REFUSED.contains(&line));
        while queue.pop_front_if(|key| !self.table.is_current(*key)).is_some() {}
        while queue.pop_back_if(|key| !self.table.is_current(*key)).is_some() {}
        let has_room = !of_refused || self.courtesy.has_room() || self.outage.is_on(self.now);
        if queue.is_empty() || !has_room {
            return false;
        }
        let Some(token) = self.budget.spend(self.now) else { return false };
        let oldest = self.table.get_mut(queue[0]).expect("the key is current");
        let has_time = (oldest.deadline - self.now) * LAST_SHARE > self.deadline;
        let is_oldest = has_time && (of_refused || self.rng.random());
        let key = if is_oldest { queue.pop_front() } else { queue.pop_back() };
        let key = key.expect("it is not empty");
        let pending = self.table.get_mut(key).expect("the key is current");
        (pending.paid, pending.resumed) = (Some(token), of_refused);
        self.courtesy.out += usize::from(of_refused);
        self.enqueue(key);
        true
    }

    pub(super) fn any_usable(&self) -> bool {
        self.routes.active().iter().any(|&node| self.links[usize::from(node)].is_usable(self.now))
    }
}
