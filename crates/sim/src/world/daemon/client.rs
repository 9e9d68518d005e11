//! A caller's thread, which runs the Rust client's shipped dispatcher over simulated connections.

use std::collections::VecDeque;

use meridian_api::pb;
use meridian_client::{
    Answer, Cause, Completion, Dispatcher, Error, Event, Item, Options, Routes, Wires, events_max,
};
use meridian_model::{Failure, NodeId, Refusal, Reply, Request};
use meridian_time::{Monotonic, Span, Timestamp};
use rustc_hash::FxHashSet;

use super::api::{Stream, ToNode};
use super::tokens::Tokens;
use super::{Outside, Thread};
use crate::World;
use crate::dice::millis;
use crate::world::clocks::raw;
use crate::world::{CallId, START};

const TIMER_GRAIN: Span = millis(1);

pub enum Tag {
    /// The oracle judges what the client says of it.
    Call(CallId),
    Load(meridian_bench::Sent),
}

pub struct Client {
    dispatcher: Dispatcher<Tag>,
    region: Option<u16>,
    wires: Connections,
    pub(super) tokens: Tokens,
    submitted: VecDeque<(Tag, Item)>,
    arrived: VecDeque<(Stream, Event)>,
    timer: Timestamp,
    is_due: bool,
    /// Its work takes so many percent of the usual time.
    slowness: i64,
    /// Of a load, each with the time at which its caller heard.
    pub completed: Vec<(Timestamp, Completion<meridian_bench::Sent>)>,
}

struct Connections {
    client: usize,
    /// By node.
    streams: Vec<Option<Stream>>,
    opened: u32,
    /// The one that new streams show.
    token: usize,
    outgoing: Vec<(Stream, ToNode)>,
}

impl Connections {
    fn push(&mut self, node: NodeId, message: ToNode) {
        self.outgoing.extend(self.streams[usize::from(node)].map(|stream| (stream, message)));
    }
}

impl Wires for Connections {
    fn open(&mut self, node: NodeId) {
        self.opened += 1;
        self.streams.resize(self.streams.len().max(usize::from(node) + 1), None);
        let stream = Stream { client: self.client, node, serial: self.opened, token: self.token };
        self.streams[usize::from(node)] = Some(stream);
        self.push(node, ToNode::Open);
    }

    fn close(&mut self, node: NodeId) {
        self.push(node, ToNode::Close);
        self.streams[usize::from(node)] = None;
    }

    fn has_room(&self, node: NodeId) -> bool {
        self.streams.get(usize::from(node)).is_some_and(Option::is_some)
    }

    fn send(&mut self, node: NodeId, batch: pb::Batch) {
        self.push(node, ToNode::Batch(Box::new(batch)));
    }

    fn ask_routes(&mut self, node: NodeId) {
        self.push(node, ToNode::AskRoutes);
    }
}

impl Client {
    pub fn has_work(&self) -> bool {
        self.is_due || !self.arrived.is_empty() || !self.submitted.is_empty()
    }

    /// The items that have not completed.
    pub fn backlog(&self) -> usize {
        self.dispatcher.len() + self.submitted.len()
    }
}

impl World {
    /// It knows the nodes of the present cluster file, and learns of later ones from those. With no region it
    /// is near them all.
    pub fn add_client(&mut self, options: Options) -> usize {
        let (client, routes) =
            (self.clients.len(), Routes::new(self.topology.clone(), options.region));
        let streams = vec![None; routes.nodes()];
        self.clients.push(Client {
            dispatcher: Dispatcher::new(routes, &options, self.dice.seed()),
            region: options.region,
            wires: Connections { client, streams, opened: 0, token: 0, outgoing: Vec::new() },
            tokens: Tokens::default(),
            submitted: VecDeque::new(),
            arrived: VecDeque::new(),
            timer: Timestamp::MAX,
            is_due: true,
            slowness: 100,
            completed: Vec::new(),
        });
        self.wake(Thread::Client(client));
        client
    }

    /// The name of a client in a [`Cut`](crate::Cut). Its messages wait for the end of any cut.
    pub fn address_of_client(client: usize) -> NodeId {
        NodeId::MAX - client as NodeId
    }

    /// From now on its work takes so many percent of the usual time, as on a crowded host.
    pub fn slow_client(&mut self, client: usize, percent: i64) {
        self.clients[client].slowness = percent;
    }

    /// Hands a transfer or a read of balances to a client. Gives `None` for any other request.
    pub fn ask_client(&mut self, client: usize, request: Request) -> Option<CallId> {
        let item = match request.clone() {
            Request::Transfer(transfer) => Item::Transfer(transfer),
            Request::Balances { wallets, at } => Item::Read { wallets, at },
            _ => return None,
        };
        let call = self.record_report(Self::address_of_client(client), request);
        self.submit(client, Tag::Call(call), item);
        Some(call)
    }

    pub(crate) fn submit(&mut self, client: usize, tag: Tag, item: Item) {
        self.clients[client].submitted.push_back((tag, item));
        self.wake(Thread::Client(client));
    }

    pub(super) fn take_from_node(&mut self, stream: Stream, event: Event) {
        self.clients[stream.client].arrived.push_back((stream, event));
        self.wake(Thread::Client(stream.client));
    }

    pub(super) fn ring_client(&mut self, index: usize, due: Timestamp) {
        let client = &mut self.clients[index];
        if client.timer == due {
            (client.timer, client.is_due) = (Timestamp::MAX, true);
            self.wake(Thread::Client(index));
        }
    }

    pub(super) fn delay_on(&mut self, stream: Stream) -> Span {
        let theirs = self.topology.nodes[usize::from(stream.node)].region;
        let is_far = self.clients[stream.client].region.is_some_and(|ours| ours != theirs);
        self.lan_delay() + if is_far { self.shape.wan_delay } else { Span::ZERO }
    }

    pub(super) fn run_client(&mut self, index: usize, waking: Span) -> Span {
        let (costs, now) = (self.hardware().costs, self.now);
        let Client { dispatcher, wires, tokens, submitted, arrived, is_due, slowness, .. } =
            &mut self.clients[index];
        wires.token = tokens.held_at(now);
        let slowness = *slowness;
        let slowed = |cost: Span| Span::from_nanos(cost.as_nanos() * slowness / 100);
        *is_due = false;
        let read = arrived.len().min(events_max(wires.streams.len()));
        let sockets = FxHashSet::from_iter(arrived.iter().take(read).map(|it| it.0.node)).len();
        let is_current = |stream: &Stream| wires.streams[usize::from(stream.node)] == Some(*stream);
        let events = arrived.drain(..read).filter(|(stream, _)| is_current(stream));
        let events = Vec::from_iter(events.map(|(stream, event)| match event {
            // As the real streams do: the next will show the token that has replaced it.
            Event::Broke(Cause::Denied(why)) if stream.token != wires.token => {
                (stream.node, Event::Broke(Cause::Connection(why)))
            }
            event => (stream.node, event),
        }));
        let wake_at = dispatcher.turn(raw(now), events, submitted.drain(..), wires);
        let (outgoing, completed) =
            (std::mem::take(&mut wires.outgoing), std::mem::take(dispatcher.completed()));

        let mut took =
            slowed(waking + costs.turn + costs.packet * sockets as i64 + costs.batch * read as i64);
        self.add_to_count("packets of clients", sockets + outgoing.len());
        for (stream, message) in outgoing {
            took += slowed(match &message {
                ToNode::Open => costs.handshake,
                ToNode::Batch(batch) => {
                    costs.packet + costs.batch + costs.item * batch.items() as i64
                }
                ToNode::AskRoutes | ToNode::Close => costs.packet,
            });
            match &message {
                ToNode::Open => self.count("connections of clients"),
                ToNode::Batch(batch) => self.add_to_count("tries of clients", batch.items()),
                _ => {}
            }
            let delay = took + self.delay_on(stream);
            let link = (Self::address_of_client(index), stream.node);
            let at = self.network.arrival_in_stream(link, now, delay);
            self.happen(at, Outside::ToNode(stream, message));
        }
        for Completion { tag, item, result } in completed {
            match tag {
                Tag::Call(call) => self.take_report(call, result),
                Tag::Load(tag) => {
                    let completion = Completion { tag, item, result };
                    self.clients[index].completed.push((now + took, completion));
                }
            }
        }
        if let Some(due) = wake_at
            .map(|at| on_a_step(START + (at - Monotonic::ZERO)))
            .filter(|&due| due < self.clients[index].timer)
        {
            let due = due.max(now + took);
            self.clients[index].timer = due;
            self.happen(due, Outside::ClientTimer { client: index, due });
        }
        took
    }

    /// The oracle reads a client's word as it would a node's.
    fn take_report(&mut self, call: CallId, result: Result<Answer, Error>) {
        let (path, reply) = match result {
            Ok(Answer::Transfer(outcome)) => ("client: answered", Reply::Transfer(outcome)),
            Ok(Answer::Read(it)) => (
                "client: answered",
                Reply::Balances { timestamp: it.timestamp, balances: it.balances },
            ),
            Err(Error::Conflict) => ("client: answered", Reply::Conflict),
            Err(Error::HalfApplied { timestamp }) => {
                ("client: answered", Reply::Failed(Failure::HalfApplied { timestamp }))
            }
            Err(Error::Invalid(invalid)) => ("client: invalid", Reply::Failed(invalid.into())),
            Err(Error::Unknown(_)) => ("client: unknown", Reply::Failed(Failure::Unknown)),
            // It does not matter to the oracle why.
            Err(Error::Denied(_)) => ("client: denied", Reply::Failed(Refusal::NoWitness.into())),
            Err(Error::Refused(_)) => ("client: refused", Reply::Failed(Refusal::NoWitness.into())),
        };
        self.count(path);
        self.end_call(call, reply);
    }
}

/// When a timer of the async runtime rings.
pub fn on_a_step(at: Timestamp) -> Timestamp {
    let steps = ((at - START).as_nanos() as u64).div_ceil(TIMER_GRAIN.as_nanos() as u64);
    START + TIMER_GRAIN * steps as i64
}
