//! Where each item goes, when it is sent again, and how it ends. No I/O and no clock.
//!
//! An item is always in one place: queued for a node, flying to it, backing off, parked for
//! want of retry budget, or rejected and waiting for its other tries. Those may still be out there, and
//! a final answer to any of them completes it. It keeps the tries that were sent and not ruled out by
//! a node's word: a transfer that fails with any such try is unknown, whatever the last one said.

mod doubt;
mod retries;

use std::mem;
use std::sync::Arc;

use meridian_api::{Malformed, pb};
use meridian_model::{
    Failure, GroupId, Invalid, LEGS_MAX, NodeId, Overload, READ_WALLETS_MAX, Reply,
};
use meridian_time::{Monotonic, Span};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::doubt::Doubt;
use super::alarms::Alarms;
use super::courtesy::Courtesy;
use super::lines::Lines;
use super::link::{Link, State, Try};
use super::outage::Outage;
use super::overload::Refusals;
use super::table::{Key, Table};
use super::{Answer, Completion, Item, Snapshot};
use crate::retry::{Budget, Token, Tried};
use crate::routes::{Destination, Routes};
use crate::seen::Seen;
use crate::{Cause, Error, Options};

/// How often silence and overdue tries are looked for while there is work.
const TICK: Span = Span::from_millis(10);

/// A gap between turns this much longer than asked for means that this process was not running.
const STALL: Span = Span::from_millis(50);

/// Routes are asked of one node at a time, so that their cost does not grow with the cluster.
const ROUTES_GAP: Span = Span::from_millis(100);
const ROUTES_GAP_PER_NODE: Span = Span::from_millis(500);

/// An item has left the cache by the time that it is answered, so this many are fetched ahead.
const PREFETCHED_ITEMS: usize = 8;

/// What an item hears that was not sent, because its node has been refusing the like.
const NO_ROOM: Cause = Cause::Node(Failure::Refused(Overload::Lasting.refusal()));

/// The connections, as the dispatcher sees them.
pub trait Wires {
    /// Ends in [`Event::Opened`] or [`Event::Broke`].
    fn open(&mut self, node: NodeId);
    /// No more events come from that connection.
    fn close(&mut self, node: NodeId);
    fn has_room(&self, node: NodeId) -> bool;
    fn send(&mut self, node: NodeId, batch: pb::Batch);
    fn ask_routes(&mut self, node: NodeId);
}

pub enum Event {
    Opened,
    Answers(Box<pb::Answers>),
    Routes(pb::RoutesReply),
    /// A denial here is of the token itself. A node first answers all that it has taken.
    Broke(Cause),
    /// A node of 0.3.0 ends a stream so, at once, at the first plain transfer of a token that may send
    /// none. It may have taken anything else.
    TransfersDenied(Arc<str>),
}

struct Pending<T> {
    tag: T,
    item: Item,
    destination: Destination,
    /// The group against whose window its first try counts.
    window: GroupId,
    deadline: Monotonic,
    doubt: Doubt,
    failures: u32,
    /// Boxed, as few items ever fail.
    last_cause: Option<Box<Cause>>,
    tried: Tried,
    /// The current try took a token from the budget.
    paid: Option<Token>,
    /// It also counts against [`Courtesy`].
    resumed: bool,
}

pub struct Dispatcher<T> {
    now: Monotonic,
    wake_at: Option<Monotonic>,
    deadline: Span,
    linger: Span,
    eager: bool,
    pub(crate) seen: Seen,
    routes: Routes,
    routes_asked_at: Monotonic,
    has_had_routes: bool,
    links: Vec<Link>,
    /// Nodes to connect to at the end of the turn.
    to_dial: Vec<NodeId>,
    table: Table<Pending<T>>,
    /// Only items that have failed are here. A first try is timed by its place in a link's queues.
    alarms: Alarms,
    lines: Lines,
    budget: Budget,
    courtesy: Courtesy,
    refusals: Refusals,
    outage: Outage,
    rng: SmallRng,
    completed: Vec<Completion<T>>,
}

impl<T> Dispatcher<T> {
    pub fn new(routes: Routes, options: &Options, seed: u64) -> Self {
        let to_dial = if options.eager { routes.likeliest().to_vec() } else { Vec::new() };
        let mut links: Vec<_> = (0..routes.nodes()).map(|_| Link::default()).collect();
        to_dial.iter().for_each(|&node| {
            links[usize::from(node)].dialled(Monotonic::ZERO, routes.is_far(node))
        });
        Self {
            now: Monotonic::ZERO,
            wake_at: None,
            deadline: options.deadline.into(),
            linger: options.linger.into(),
            eager: options.eager,
            seen: Seen::new(options.seen),
            links,
            refusals: Refusals::new(routes.groups(), options.deadline.into()),
            outage: Outage::new(routes.groups(), options.deadline.into()),
            routes,
            routes_asked_at: Monotonic::ZERO,
            has_had_routes: false,
            to_dial,
            table: Table::new(),
            alarms: Alarms::default(),
            lines: Lines::default(),
            budget: Budget::new(Monotonic::ZERO),
            courtesy: Courtesy::new(),
            rng: SmallRng::seed_from_u64(seed),
            completed: Vec::new(),
        }
    }

    /// The items that have not completed.
    pub fn len(&self) -> usize {
        self.table.len()
    }

    pub fn is_empty(&self) -> bool {
        self.table.is_empty()
    }

    /// The epoch of its list of nodes.
    pub fn epoch(&self) -> u32 {
        self.routes.epoch()
    }

    /// The wires must be able to reach every node of `members`.
    pub fn follow(&mut self, members: &pb::Members) {
        self.routes.follow(members);
        self.links.resize_with(self.routes.nodes(), Link::default);
    }

    /// For the caller to drain.
    pub fn completed(&mut self) -> &mut Vec<Completion<T>> {
        &mut self.completed
    }

    /// Returns when the next turn is due if nothing happens.
    pub fn turn(
        &mut self,
        now: Monotonic,
        events: impl IntoIterator<Item = (NodeId, Event)>,
        submitted: impl IntoIterator<Item = (T, Item)>,
        wires: &mut impl Wires,
    ) -> Option<Monotonic> {
        self.now = now;
        if let Some(late) = self.wake_at.map(|due| now - due).filter(|&late| late > STALL) {
            self.links.iter_mut().for_each(|link| link.excuse(late, now));
        }
        self.refusals.begin_turn(now, self.table.len(), self.lines.any_refused());
        events.into_iter().for_each(|(node, event)| self.handle(node, event, wires));
        for node in 0..self.links.len() as NodeId {
            self.watch(node, wires);
        }
        self.ring_alarms();
        self.retry_parked();
        let due_per_s = self.backlog_due_per_s();
        self.courtesy.adapt(now, due_per_s);
        submitted.into_iter().for_each(|(tag, item)| self.admit(tag, item));
        self.to_dial.drain(..).for_each(|node| wires.open(node));
        self.ask_routes(wires);

        let nodes = 0..self.links.len() as NodeId;
        let flushes = nodes.filter_map(|node| self.flush(node, wires));
        let next_flush = flushes.min().unwrap_or(Monotonic::MAX);
        if self.table.is_empty() {
            self.alarms.clear();
            self.lines.clear();
        }
        let next_alarm = self.alarms.next();
        self.wake_at = (!self.table.is_empty()).then(|| next_flush.min(next_alarm).min(now + TICK));
        self.wake_at
    }

    fn link(&mut self, node: NodeId) -> &mut Link {
        &mut self.links[usize::from(node)]
    }

    fn admit(&mut self, tag: T, item: Item) {
        // A node would refuse these too, but one may not even fit in a message.
        let destination = match &item {
            Item::Transfer(transfer) if transfer.legs.len() > LEGS_MAX => {
                Err(Invalid::LegCount { count: transfer.legs.len() as u64 })
            }
            Item::Transfer(transfer) if let Err(invalid) = transfer.memo.check() => Err(invalid),
            Item::Transfer(transfer) => Ok(self.routes.to_write(transfer.identity.owner)),
            Item::Read { wallets, .. } if wallets.len() > READ_WALLETS_MAX => {
                Err(Invalid::Oversized)
            }
            Item::Read { wallets, .. } => {
                Ok(self.routes.to_read(wallets.first().map_or(0, |&w| w)))
            }
        };
        let destination = match destination {
            Ok(destination) => destination,
            Err(invalid) => {
                return self.completed.push(Completion { tag, item, result: Err(invalid.into()) });
            }
        };
        let window = self.refusals.window_for(destination.group, item.groups(&self.routes));
        let is_admitted = self.refusals.admits(window);
        if !is_admitted && self.refusals.are_final() {
            return self.completed.push(Completion {
                tag,
                item,
                result: Err(Error::Refused(NO_ROOM)),
            });
        }
        let key = self.table.insert(Pending {
            tag,
            item,
            destination,
            window,
            deadline: self.now + self.deadline,
            doubt: Doubt::default(),
            failures: 0,
            last_cause: None,
            tried: Tried::default(),
            paid: None,
            resumed: false,
        });
        if is_admitted { self.enqueue(key) } else { self.keep_back(key) }
    }

    /// Queues the current try for the best node there is.
    fn enqueue(&mut self, key: Key) {
        let Self { now, links, to_dial, .. } = self;
        let pending = self.table.get_mut(key).expect("the key is current");
        let mut dial = |node, link: &mut Link| {
            link.dialled(*now, self.routes.is_far(node));
            to_dial.push(node);
        };
        let best = pending.tried.pick(|tried| {
            self.routes.pick(pending.destination, |node| {
                let link = &mut links[usize::from(node)];
                if link.is_due_a_probe(*now) {
                    dial(node, link);
                }
                link.is_usable(*now) && !link.is_best_avoided(*now) && !tried.contains(&node)
            })
        });
        let is_usable = |node| links[usize::from(node)].is_usable(*now);
        let node = best
            .or_else(|| self.routes.pick(pending.destination, is_usable))
            .unwrap_or_else(|| self.routes.last_resort(pending.destination, pending.failures));
        let link = &mut links[usize::from(node)];
        if link.state == State::Closed {
            dial(node, link);
        }
        let overdue_at = (*now + link.patience()).min(pending.deadline);
        link.queued.push_back(Try { key, overdue_at });
    }

    /// Sends what is due to `node`. Returns when to look again, if some is held back.
    fn flush(&mut self, node: NodeId, wires: &mut impl Wires) -> Option<Monotonic> {
        let (now, link) = (self.now, &mut self.links[usize::from(node)]);
        if link.state != State::Open {
            return None;
        }
        if link.take_ping(now) && wires.has_room(node) {
            wires.send(node, pb::Batch { ping: true, ..Default::default() });
        }
        let due = link.sent_at + self.linger;
        if !link.queued.is_empty() && !link.flying.is_empty() && now < due {
            return Some(due);
        }
        while !link.queued.is_empty() && wires.has_room(node) {
            link.sending(now);
            let mut batch = pb::Batch::default();
            while !batch.is_full()
                && let Some(next) = link.queued.pop_front()
            {
                if !self.table.is_current(next.key) {
                    continue;
                }
                let pending = self.table.get_mut(next.key).expect("the key is current");
                pending.doubt.sent(next.key, node, now);
                match &pending.item {
                    Item::Transfer(transfer) => {
                        batch.push_transfer(next.key.0, transfer, Some(pending.deadline - now));
                    }
                    Item::Read { wallets, at } => {
                        batch.push_read(next.key.0, wallets, *at);
                        batch.limit_read(pending.deadline - now);
                    }
                }
                link.flying.push_back(next);
            }
            self.seen.get().inspect(|&seen| batch.set_seen(seen));
            batch.sent_micros = (now - Monotonic::ZERO).as_micros() as u64;
            wires.send(node, batch);
        }
        (!link.queued.is_empty()).then_some(now + Span::from_millis(1))
    }

    fn ask_routes(&mut self, wires: &mut impl Wires) {
        if self.now - self.routes_asked_at < ROUTES_GAP {
            return;
        }
        self.routes_asked_at = self.now;
        let in_use = (0..).zip(&mut self.links).filter(|(_, link)| {
            let is_of_interest = link.is_sick || link.sent_at > link.routes_asked_at;
            link.state == State::Open && !link.is_silent() && is_of_interest
        });
        if let Some((node, link)) = in_use.min_by_key(|(_, link)| link.routes_asked_at)
            && self.now - link.routes_asked_at >= ROUTES_GAP_PER_NODE
        {
            link.routes_asked_at = self.now;
            wires.ask_routes(node);
        }
    }

    fn handle(&mut self, node: NodeId, event: Event, wires: &mut impl Wires) {
        let now = self.now;
        match event {
            // The rest of what a connection said before this turn closed it.
            _ if self.link(node).state == State::Closed => {}
            Event::Opened => {
                self.link(node).opened(now);
                // The cluster file may be old, and this the last of its nodes that is left.
                if self.eager || !self.has_had_routes {
                    wires.ask_routes(node);
                }
            }
            Event::Routes(hints) => {
                self.link(node).is_sick = hints.sick;
                hints.members.iter().for_each(|members| self.follow(members));
                let new_leaders = self.routes.learn(&hints);
                self.outage.note_new_leaders(now, new_leaders);
                if new_leaders > 0 {
                    self.refusals.note_new_leader(now);
                }
                self.has_had_routes = true;
            }
            Event::Broke(cause) => {
                let is_denial = matches!(cause, Cause::Denied(_));
                self.disconnect(node, cause, |_| is_denial, wires)
            }
            Event::TransfersDenied(why) => {
                let is_plain = |it: &Item| matches!(it, Item::Transfer(it) if it.kind().is_none());
                self.disconnect(node, Cause::Denied(why), is_plain, wires)
            }
            Event::Answers(answers) => {
                self.link(node).heard(now);
                self.link(node).is_sick = answers.sick;
                let mut ahead = answers.tags().into_iter().map(Key);
                ahead.by_ref().take(PREFETCHED_ITEMS).for_each(|key| self.table.prefetch(key));
                let each = |tag, reply| {
                    ahead.next().inspect(|&key| self.table.prefetch(key));
                    self.answered(node, Key(tag), reply);
                };
                if let Err(malformed) = answers.for_each_reply(each) {
                    self.disconnect(node, malformed.into(), |_| false, wires);
                }
            }
        }
    }

    fn answered(&mut self, node: NodeId, key: Key, reply: Reply) {
        let current = self.table.is_current(key);
        let Some(pending) = self.table.get_mut(key) else { return };
        let result = match (&pending.item, reply) {
            (Item::Transfer(_), Reply::Transfer(outcome)) => {
                self.seen.raise(outcome.timestamp);
                Ok(Answer::Transfer(outcome))
            }
            (Item::Transfer(_), Reply::Conflict) => Err(Error::Conflict),
            (Item::Transfer(_), Reply::Failed(Failure::HalfApplied { timestamp })) => {
                Err(Error::HalfApplied { timestamp })
            }
            (Item::Read { wallets, .. }, Reply::Balances { timestamp, balances })
                if balances.len() == wallets.len() =>
            {
                self.seen.raise(timestamp);
                Ok(Answer::Read(Snapshot { timestamp, balances }))
            }
            (_, Reply::Failed(failure)) => return self.try_failed(node, key, Cause::Node(failure)),
            _ => {
                return self.try_failed(node, key, Malformed("an answer of the wrong kind").into());
            }
        };
        self.budget.succeeded(pending.paid.filter(|_| current), self.outage.is_on(self.now));
        self.refusals.answered();
        if matches!(pending.item, Item::Transfer(_)) {
            self.outage.decided(self.now, pending.destination.group);
        }
        self.courtesy.out -= usize::from(pending.resumed);
        let took = self.now + self.deadline - pending.deadline;
        if pending.failures == 0 {
            self.courtesy.first_try_took(took);
            self.refusals.first_try_ended(pending.window, pending.item.groups(&self.routes), false);
        }
        self.links[usize::from(node)].progress_at = self.now;
        if key.is_first_try() {
            self.links[usize::from(node)].answer_took(took, self.now);
        }
        let Pending { tag, item, .. } = self.table.remove(key).expect("it was just found");
        self.completed.push(Completion { tag, item, result });
    }

    /// Takes overdue tries from `node`, and all of them if it has fallen silent or is stuck.
    fn watch(&mut self, node: NodeId, wires: &mut impl Wires) {
        let now = self.now;
        if self.link(node).check_silence(now) {
            return self.disconnect(node, Cause::NoAnswer, |_| false, wires);
        }
        // If every node is silent the fault is likelier here, and moving would only add load.
        let is_better = |it: &Link| it.is_usable(now) && !it.is_best_avoided(now);
        if self.link(node).is_silent() && self.link(node).has_work() && self.any_usable()
            || self.link(node).is_stuck(now)
                && self.routes.active().iter().any(|&it| is_better(&self.links[usize::from(it)]))
        {
            self.outage.note_sign(now);
            let link = self.link(node);
            for Try { key, .. } in
                mem::take(&mut link.flying).into_iter().chain(mem::take(&mut link.queued))
            {
                self.retry(node, key, Cause::NoAnswer, true);
            }
        }
        loop {
            let Link { queued, flying, .. } = &mut self.links[usize::from(node)];
            let is_over =
                |next: &mut Try| next.overdue_at <= now || !self.table.is_current(next.key);
            match flying.pop_front_if(is_over).or_else(|| queued.pop_front_if(is_over)) {
                Some(Try { key, .. }) => self.retry(node, key, Cause::NoAnswer, false),
                None => break,
            }
        }
    }

    /// `is_denied` picks the items of which `cause` proves that the node took no unanswered try.
    fn disconnect(
        &mut self,
        node: NodeId,
        cause: Cause,
        is_denied: impl Fn(&Item) -> bool,
        wires: &mut impl Wires,
    ) {
        wires.close(node);
        let (now, link) = (self.now, &mut self.links[usize::from(node)]);
        let was_open = link.state == State::Open;
        if was_open {
            self.outage.note_sign(now);
        }
        link.broke(now);
        let (flying, queued) = (mem::take(&mut link.flying), mem::take(&mut link.queued));
        let cut = match &cause {
            Cause::Connection(_) | Cause::NoAnswer => cause.clone(),
            other => Cause::Connection(other.to_string().into()),
        };
        for Try { key, .. } in flying.into_iter().chain(queued) {
            let Some(pending) = self.table.get_mut(key) else { continue };
            if is_denied(&pending.item) {
                self.try_failed(node, key, cause.clone());
            } else {
                self.retry(node, key, cut.clone(), true);
            }
        }
    }
}
