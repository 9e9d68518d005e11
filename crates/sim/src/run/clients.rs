//! Clients that send requests to any node, and retry as real ones do.
//!
//! A write that may have had an effect is resent until its outcome is known. Anything else may be
//! given up, so that the oracle sees refusals that must have had no effect.

use std::collections::BTreeMap;

use meridian_model::{Endpoint, Failure, NodeId, Reply, Request};
use meridian_time::{Span, Timestamp};

use super::consumer::Consumer;
use super::dispatchers::Dispatchers;
use crate::dice::{Dice, millis, secs};
use crate::world::Queue;
use crate::{CallId, Violation, World};

struct Job {
    request: Request,
    /// Where to send it first.
    node: Option<NodeId>,
    /// Whether it must be seen through.
    insist: bool,
    tries: u32,
}

pub struct Clients {
    dice: Dice,
    jobs: BTreeMap<usize, Job>,
    submitted: usize,
    /// Jobs to send, each with the number of tries after which this one was planned.
    due: Queue<(usize, u32)>,
    waiting: BTreeMap<CallId, usize>,
    pub(super) dispatchers: Option<Dispatchers>,
    pub(super) consumer: Option<Consumer>,
    /// How many more transfers may be looked up at every node.
    pub(super) lookups_left: usize,
}

impl Clients {
    pub fn new(dice: Dice) -> Self {
        let (jobs, waiting) = (BTreeMap::new(), BTreeMap::new());
        let (due, lookups_left) = (Queue::default(), usize::MAX);
        Self {
            dice,
            jobs,
            submitted: 0,
            due,
            waiting,
            dispatchers: None,
            consumer: None,
            lookups_left,
        }
    }

    pub fn submit(&mut self, at: Timestamp, request: Request, node: Option<NodeId>, insist: bool) {
        self.submitted += 1;
        self.jobs.insert(self.submitted, Job { request, node, insist, tries: 0 });
        self.due.push(at, (self.submitted, 0));
    }

    /// A request that has no final answer yet, if there is one.
    pub fn unanswered(&self) -> Option<String> {
        let job = self.jobs.values().next();
        job.map(|it| format!("{:?} is unfinished after {} tries", it.request, it.tries))
    }

    /// The same, or a call that has no reply.
    pub fn unfinished(&self) -> Option<String> {
        let call = self.waiting.keys().next();
        let feed = self.consumer.as_ref().filter(|it| it.is_reading());
        (self.unanswered().or(call.map(|call| format!("call {call} has no reply"))))
            .or(feed.map(|_| "the feed has not reached the present".into()))
    }

    /// Stops early at a [moment](crate::Moment).
    pub fn run_for(&mut self, world: &mut World, length: Span) -> Result<(), Violation> {
        let until = world.now() + length;
        loop {
            let next = self.due.next_time().map_or(until, |due| due.min(until));
            let next = self.consumer.as_ref().map_or(next, |it| it.due.max(world.now()).min(next));
            if let Some(call) = world.next_reply(next)? {
                self.consumer.iter_mut().for_each(|it| it.take_reply(world, call));
                self.take_reply(world, call);
            } else if let Some((_, (job, tries))) = self.due.pop(world.now()) {
                self.send(world, job, tries);
                self.consumer.iter_mut().for_each(|it| it.hurry(world.now()));
            } else if let Some(it) = self.consumer.as_mut().filter(|it| it.due <= world.now()) {
                it.begin_round(world);
            } else {
                return Ok(());
            }
        }
    }

    fn send(&mut self, world: &mut World, id: usize, tries: u32) {
        let Some(job) = self.jobs.get_mut(&id).filter(|job| job.tries == tries) else { return };
        job.tries += 1;
        // The real client keeps its own deadline, so its word is waited for.
        if let Some(call) = self.dispatchers.as_mut().and_then(|it| it.ask(world, &job.request)) {
            self.waiting.insert(call, id);
            return;
        }
        let anyone = self.dice.below(world.node_ids().len()) as NodeId;
        let lane = self.dice.below(world.shape.lanes.into()) as u16;
        let to = Endpoint { node: job.node.take().unwrap_or(anyone), lane };
        // A slow node's answer is not waited for, so two tries are often under way at once.
        // Some tries have a deadline that falls in the midst of their work.
        let count = world.calls().len() as i64;
        let left =
            if count % 11 == 10 { Span::from_micros(250 << (count / 11 % 12)) } else { Span::MAX };
        let patience = match world.ask_within(to, job.request.clone(), left) {
            Some(call) => {
                self.waiting.insert(call, id);
                self.dice.scaled(millis(700), secs(6)) * i64::from(job.tries)
            }
            None => self.dice.scaled(millis(1), millis(200)),
        };
        self.due.push(world.now() + patience, (id, job.tries));
    }

    fn take_reply(&mut self, world: &World, call: CallId) {
        let Some(id) = self.waiting.remove(&call) else { return };
        let Some(job) = self.jobs.get_mut(&id) else { return };
        match (world.calls()[call].reply().expect("the call has ended"), &job.request) {
            (Reply::Failed(failure @ (Failure::Unknown | Failure::Refused(_))), request) => {
                job.insist |= request.writes() && *failure == Failure::Unknown;
                if job.insist || self.dice.percent(60) {
                    let backoff =
                        self.dice.scaled(millis(1), millis(200)) * job.tries.min(10).into();
                    self.due.push(world.now() + backoff, (id, job.tries));
                    return;
                }
            }
            (
                Reply::Failed(Failure::Invalid(meridian_model::Invalid::NameTaken { .. })),
                Request::OpenNamed { terms, wallets },
            ) if let Some(next) = super::labels::at_next_candidate(*terms, &wallets[0]) => {
                self.submit(world.now(), next, None, false);
            }
            // Some node may not have heard yet, and must not deny it.
            (Reply::Transfer(_), Request::Transfer(transfer))
                if self.lookups_left > 0 && self.dice.percent(30) =>
            {
                self.lookups_left -= 1;
                let lookup = Request::Lookup(transfer.identity);
                for node in world.node_ids().filter(|&node| world.is_up(node)) {
                    self.submit(world.now(), lookup.clone(), Some(node), false);
                }
            }
            (Reply::Page(page), &Request::Scan { group, at, limit, .. })
                if let Some(scan) = page.next =>
            {
                let (request, insist) = (Request::Scan { group, at, scan, limit }, job.insist);
                // Progress is promised only to a caller that does not keep going back to a sick node.
                self.submit(world.now(), request, Some(world.calls()[call].to.node), insist);
            }
            _ => {}
        }
        self.jobs.remove(&id);
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::{Scan, Terms};

    use super::*;
    use crate::dice::micros;
    use crate::run::workload::EUR;
    use crate::{Fault, Shape};

    /// Each try at the starved node takes 5 s to be refused.
    #[test]
    fn a_client_that_reads_pages_stays_away_from_a_starved_node() -> Result<(), Violation> {
        let mut world = World::new(Shape { groups: 1, ..Shape::default() }, 1, Default::default());
        let mut clients = Clients::new(Dice::new(1));
        let terms = Terms { currency: EUR, opening_balance: 1, overdraft_limit: 0 };
        clients.submit(
            world.now(),
            Request::Open { terms, wallets: (1..=60).collect() },
            None,
            true,
        );
        clients.run_for(&mut world, secs(8))?;
        world.inject(Fault::Starve { node: 1, per_byte: micros(260), length: secs(100) });
        clients.run_for(&mut world, secs(5))?;
        let (at, scan) = (world.now(), Scan::Balances { from: 0 });
        clients.submit(at, Request::Scan { group: 0, at, scan, limit: 1 }, Some(0), true);
        clients.run_for(&mut world, secs(30))?;
        assert_eq!(clients.unanswered(), None);
        let pages = world.calls().iter().filter(|it| matches!(it.reply(), Some(Reply::Page(_))));
        assert!(pages.count() >= 60);
        Ok(())
    }
}
