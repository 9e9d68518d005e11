//! A node's end of its clients' streams. They carry the messages of the real API, unencoded.

use std::collections::{BTreeMap, BTreeSet};

use meridian_api::{AnswersBuilder, Spacing, Transit, pb};
use meridian_client::{Cause, Event};
use meridian_engine::{RequestTime, Standing, TokenId};
use meridian_model::{Conditions, NodeId, NodeInfo, Reply, Request, SmallRequest};
use meridian_node::policy;
use meridian_time::Span;

use super::peers::ROUND_TRIPS_TO_SECURE;
use super::{Inside, Outside, Thread};
use crate::World;

/// One connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stream {
    pub client: usize,
    pub node: NodeId,
    pub serial: u32,
    /// Which of its client's [tokens](super::tokens) it has shown.
    pub token: usize,
}

/// Where a reply goes.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    stream: Stream,
    tag: u64,
}

pub enum ToNode {
    Open,
    Batch(Box<pb::Batch>),
    AskRoutes,
    Close,
}

#[derive(Default)]
pub struct Api {
    /// Each with the number of items that it has taken and not answered.
    open: BTreeMap<Stream, usize>,
    transits: BTreeMap<Stream, (Transit, Spacing)>,
    threads: BTreeMap<u16, Work>,
}

#[derive(Default)]
struct Work {
    arrived: Vec<(Stream, ToNode)>,
    /// With no replies, a ping is to be answered.
    replies: BTreeMap<Stream, Vec<(u64, Reply)>>,
}

impl Api {
    pub fn has_work(&self, thread: u16) -> bool {
        self.threads.contains_key(&thread)
    }
}

fn reset() -> Event {
    Event::Broke(Cause::Connection("the connection was reset".into()))
}

fn denial() -> Event {
    Event::Broke(Cause::Denied("the token has ended".into()))
}

impl World {
    pub(super) fn api_threads(&self) -> u16 {
        self.shape.lanes.div_ceil(policy::LANES_PER_API_THREAD as u16)
    }

    fn work_for(&mut self, stream: Stream) -> (Thread, &mut Work) {
        let index = (stream.client % usize::from(self.api_threads())) as u16;
        let work = self.daemon(stream.node).api.threads.entry(index).or_default();
        (Thread::Api(stream.node, index), work)
    }

    pub(super) fn take_from_client(&mut self, stream: Stream, message: ToNode) {
        if !self.is_up(stream.node) {
            return self.send_to_client(stream, reset(), Span::ZERO);
        }
        let (thread, work) = self.work_for(stream);
        work.arrived.push((stream, message));
        self.wake(thread);
    }

    pub(in crate::world) fn hand_to_api(&mut self, Caller { stream, tag }: Caller, reply: Reply) {
        if self.daemon(stream.node).api.open.contains_key(&stream) {
            self.work_for(stream).1.replies.entry(stream).or_default().push((tag, reply));
        }
    }

    pub(in crate::world) fn reset_streams(&mut self, daemon: &super::Daemon) {
        for &stream in daemon.api.open.keys() {
            self.send_to_client(stream, reset(), Span::ZERO);
        }
    }

    pub(super) fn run_api(&mut self, node: NodeId, index: u16, mut took: Span) -> Span {
        let costs = self.costs_on(node);
        let mut work = self.daemon(node).api.threads.remove(&index).expect("the thread has work");
        let (mut requests, mut sockets) = (Vec::new(), BTreeSet::new());
        for (stream, message) in work.arrived {
            took += costs.batch + if sockets.insert(stream) { costs.packet } else { Span::ZERO };
            let is_denied = self.is_denied(stream);
            let open = &mut self.daemon(node).api.open;
            match message {
                ToNode::Open if is_denied => self.send_to_client(stream, denial(), took),
                ToNode::Open => {
                    open.insert(stream, 0);
                    took += costs.handshake;
                    let securing = self.delay_on(stream) * 2 * ROUND_TRIPS_TO_SECURE;
                    self.send_to_client(stream, Event::Opened, took + securing);
                }
                ToNode::Close => _ = open.remove(&stream),
                _ if !open.contains_key(&stream) => self.send_to_client(stream, reset(), took),
                ToNode::AskRoutes => {
                    took += costs.packet;
                    self.send_to_client(stream, Event::Routes(self.routes_of(node)), took);
                }
                ToNode::Batch(_) if is_denied => _ = work.replies.entry(stream).or_default(),
                ToNode::Batch(batch) => {
                    *open.entry(stream).or_default() += batch.items();
                    if batch.ping {
                        work.replies.entry(stream).or_default();
                    }
                    took += costs.request * batch.items() as i64;
                    let read = self.counter(node);
                    let super::Daemon { api, crew, .. } = self.daemon(node);
                    let (transit, spacing) = api.transits.entry(stream).or_default();
                    crew.note_batch(spacing, &batch);
                    let sent = read - transit.of(batch.sent_micros, read);
                    let mut each = |tag, request, Conditions { millis_left, seen }| match request {
                        Ok(request) => {
                            let (token, deadline) = (
                                stream.client as TokenId,
                                sent + Span::from_millis(millis_left.into()),
                            );
                            requests.push((
                                Caller { stream, tag },
                                request,
                                RequestTime { sent, seen, token, deadline },
                            ))
                        }
                        Err(invalid) => {
                            let reply = Reply::Failed(meridian_model::Failure::Invalid(invalid));
                            work.replies.entry(stream).or_default().push((tag, reply));
                        }
                    };
                    batch.give_to(&mut each).expect("the client's batches are well formed");
                }
            }
        }
        for (caller, request, time) in requests {
            let lane = self.lane_for(node, &request);
            self.happen_in(node, self.now + took, Inside::Request { lane, caller, request, time });
        }
        let sick = self.is_best_avoided(node);
        for (stream, replies) in work.replies {
            let open = &mut self.daemon(node).api.open;
            open.entry(stream).and_modify(|unanswered| *unanswered -= replies.len());
            let has_ended = open.get(&stream) == Some(&0) && self.is_denied(stream);
            let (mut replies, mut answers) =
                (replies.into_iter().peekable(), AnswersBuilder::default());
            loop {
                while let Some((tag, reply)) = replies.next_if(|_| !answers.is_full()) {
                    answers.push(tag, reply);
                }
                took += costs.packet + costs.batch;
                let answers = Box::new(pb::Answers { sick, ..answers.take() });
                self.send_to_client(stream, Event::Answers(answers), took);
                if replies.peek().is_none() {
                    break;
                }
            }
            if has_ended {
                self.count("streams ended with their token");
                self.daemon(node).api.open.remove(&stream);
                self.send_to_client(stream, denial(), took);
            }
        }
        took
    }

    /// Such a stream takes no more, and ends once it has answered all that it took.
    fn is_denied(&self, Stream { client, node, token, .. }: Stream) -> bool {
        self.clients[client].tokens.is_denied(token, node, self.now)
    }

    fn lane_for(&mut self, node: NodeId, request: &Request) -> u16 {
        let wallet = match request {
            _ if let Some(small) = SmallRequest::of(request) => Some(small.lane_wallet()),
            Request::Transfer(transfer) => Some(transfer.identity.owner),
            Request::Balances { wallets, .. } => wallets.first().copied(),
            _ => None,
        };
        let group = wallet.map_or(0, |wallet| self.topology.sharding.group_of(wallet));
        let own = self.topology.endpoint(node, group).lane;
        let batch = meridian_model::scatter(self.now.as_nanos() as u64) as usize;
        self.daemon(node).crew.stand_in_for(own, batch)
    }

    /// What the node's own replicas know, and what its first lane was told of the other groups.
    fn routes_of(&self, node: NodeId) -> pb::RoutesReply {
        let mut newest = self.lanes_of(node).next().expect("it is up").leaders;
        for replica in self.replicas_on(node) {
            let known = &mut newest[replica.group as usize];
            *known = replica.leader.map(|leader| (leader, replica.term)).or(*known);
        }
        let mut routes = pb::RoutesReply { sick: self.is_best_avoided(node), ..Default::default() };
        for (group, (leader, term)) in (0..).zip(newest).filter_map(|(id, it)| Some((id, it?))) {
            routes.groups.push(group);
            routes.leaders.push(leader.into());
            routes.terms.push(term);
        }
        let topology = &self.topology;
        let member = |it: &NodeInfo| pb::Member {
            region: it.region.into(),
            retired: it.retired,
            ..Default::default()
        };
        let (epoch, nodes) = (topology.epoch, topology.nodes.iter().map(member).collect());
        routes.members = Some(pb::Members { epoch, nodes, ..Default::default() });
        routes
    }

    fn is_best_avoided(&self, node: NodeId) -> bool {
        let process = self.nodes[usize::from(node)].process.iter();
        Standing::is_best_avoided(process.flat_map(|it| &it.lanes).map(|it| it.engine.standing()))
    }

    fn send_to_client(&mut self, stream: Stream, event: Event, after: Span) {
        let link = (stream.node, Self::address_of_client(stream.client));
        let delay = after + self.delay_on(stream) + self.sick_delay(link.0, link.1);
        let at = self.network.arrival_in_stream(link, self.now, delay);
        self.happen(at, Outside::ToClient(stream, event));
    }
}
