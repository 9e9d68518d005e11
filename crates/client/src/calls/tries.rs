//! Deadlines, retries and failover for the calls that go one by one.
//!
//! A call may rightly take seconds, so its duration says nothing of the node. While it waits the
//! node is asked for its routes, which it answers from memory, and silence on that ends the try.
//! A short read that is slow is also sent to another node, and the first answer counts.
//! Each caller backs off, so these calls need no retry budget.

use std::future::ready;
use std::pin::pin;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use meridian_api::pb;
use meridian_model::{Identity, NodeId, WalletId};
use meridian_time::Span;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::{Response, Status};

use super::Client;
use crate::dial::Connection;
use crate::retry::{self, FREE_MOVES, NEARBY_TRIES, SHUN, Tried, backoff};
use crate::routes::Destination;
use crate::{Cause, Error};

/// For a connection or a probe. Unlike a pipeline, a call does not know how far away its node is.
const PATIENCE: Duration = Duration::from_millis(300);
const PROBE_GAP: Duration = Duration::from_millis(100);
/// A node that says it is sick is passed over for this long. The next call finds out if it still is.
const SICK_FOR: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    None,
    Writes,
}

/// Who may answer a call that is meant for some node.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reach {
    ThatNode,
    AnyNode,
}

#[derive(Default)]
pub struct Peer {
    connection: tokio::sync::Mutex<Option<Connection>>,
    shunned_until: Mutex<Option<Instant>>,
    sick_at: Mutex<Option<Instant>>,
    was_asked_for_members: AtomicBool,
}

impl Peer {
    fn is_sick(&self) -> bool {
        self.sick_at.lock().expect("never poisoned").is_some_and(|at| at.elapsed() < SICK_FOR)
    }

    fn is_usable(&self) -> bool {
        self.shunned_until
            .lock()
            .expect("never poisoned")
            .is_none_or(|until| until <= Instant::now())
    }

    fn shun(&self, span: Span) {
        *self.shunned_until.lock().expect("never poisoned") =
            Some(Instant::now() + span.to_duration());
    }
}

/// The tries of one request.
pub struct Tries<'a> {
    client: &'a Client,
    destination: Destination,
    effect: Effect,
    deadline: Instant,
    failures: u32,
    /// How many tries have shown work, and the failures before the last of them.
    working: u32,
    worked_after: Option<u32>,
    in_doubt: bool,
    may_move: bool,
    /// Whether a healthy node answers it at once, so that another is asked too if a live one does not.
    is_short: bool,
    /// Each try begins by looking this up: see [`Client::call_after_lookup`].
    lookup: Option<Identity>,
    tried: Tried,
    last: Option<Cause>,
}

impl<'a> Tries<'a> {
    pub fn new(client: &'a Client, destination: Destination, effect: Effect) -> Self {
        client.keep_following();
        let deadline = Instant::now() + client.0.options.deadline;
        Self {
            client,
            destination,
            effect,
            deadline,
            failures: 0,
            working: 0,
            worked_after: None,
            in_doubt: false,
            may_move: true,
            is_short: false,
            lookup: None,
            tried: Tried::default(),
            last: None,
        }
    }

    /// A long answer has moved on, so what remains of it is a new request.
    pub fn restart(&mut self) {
        *self = Self::new(self.client, self.destination, self.effect);
    }

    /// A long answer goes on, though with no rows yet. Only the first few tries that get so far earn time by that,
    /// or one that always broke after its first part would be retried for ever.
    pub fn extend(&mut self) {
        self.working += u32::from(self.worked_after.replace(self.failures) != Some(self.failures));
        if self.working <= FREE_MOVES + 1 {
            self.deadline = Instant::now() + self.client.0.options.deadline;
        }
    }

    /// No other node could take over, so a silent one is waited for until the deadline.
    pub fn stay(&mut self) {
        self.may_move = false;
    }

    /// Tries until a node answers. Returns that node too, for what a stream says later.
    pub async fn until_answered<R, F>(
        &mut self,
        call: impl Fn(Connection) -> F,
    ) -> Result<(NodeId, Connection, R), Error>
    where
        F: Future<Output = Result<Response<R>, Status>>,
    {
        let (leave, left) = mpsc::unbounded_channel();
        let client = self.client;
        let late_ends = UnboundedReceiverStream::new(left).buffer_unordered(usize::MAX);
        let mut late_ends = pin!(late_ends.filter_map(ready));
        let tries = async {
            loop {
                let node = self.pick();
                let cause = match self.reach(node).await {
                    Ok(connection) => {
                        let mut work = Box::pin(call(connection.clone()));
                        match self.watch(node, &connection, &mut work).await {
                            Ok(response) => return Ok::<_, Error>((node, connection, response)),
                            Err(Cause::NoAnswer) if self.is_short => {
                                let sent = leave.send(client.late_end(node, connection, work));
                                assert!(sent.is_ok(), "the receiver outlives the tries");
                                Cause::NoAnswer
                            }
                            Err(cause) => {
                                self.in_doubt |=
                                    self.effect == Effect::Writes && !cause.rules_out_effect();
                                cause
                            }
                        }
                    }
                    Err(cause) => cause,
                };
                let is_final = cause.is_permanent();
                self.failed(node, cause, is_final).await?;
            }
        };
        let (node, connection, response) = tokio::select! {
            biased;
            end = tries => end?,
            Some(end) = late_ends.next() => end?,
        };
        let is_sick = response.metadata().contains_key(meridian_api::SICK_HEADER);
        *client.peer(node).sick_at.lock().expect("never poisoned") = is_sick.then(Instant::now);
        Ok((node, connection, response.into_inner()))
    }

    /// All that comes before the request is sent.
    async fn reach(&self, node: NodeId) -> Result<Connection, Cause> {
        let connected = timeout(self.patience(), self.client.connection(node, Reach::AnyNode));
        let Ok(Ok(connection)) = timeout_at(self.deadline, connected).await else {
            return Err(Cause::NoAnswer);
        };
        let connection = connection?;
        self.client.ask_for_members_once(node, &connection);
        if let Some(identity) = self.lookup {
            let mut ledger = connection.ledger.clone();
            let found =
                self.watch(node, &connection, ledger.lookup(pb::LookupRequest::from(identity)));
            match timeout(self.short_wait(), found).await.unwrap_or(Err(Cause::NoAnswer)) {
                // A token that may write need not read this wallet, and a denial is an answer.
                Ok(_) | Err(Cause::Denied(_)) => {}
                Err(cause) => return Err(cause),
            }
        }
        Ok(connection)
    }

    fn pick(&mut self) -> NodeId {
        let (client, routes) = (self.client, self.client.routes());
        let nearby = self.destination.nearby && self.failures < NEARBY_TRIES;
        let to = Destination { nearby, ..self.destination };
        let best = self.tried.pick(|tried| {
            let usable = |node| !tried.contains(&node) && client.peer(node).is_usable();
            let well = |node| usable(node) && !client.peer(node).is_sick();
            routes.pick(to, well).or_else(|| routes.pick(to, usable))
        });
        best.unwrap_or_else(|| routes.last_resort(self.destination, self.failures))
    }

    /// It grows, so that a distant or busy cluster is slow to use and not impossible.
    fn patience(&self) -> Duration {
        PATIENCE * (1 << self.failures.min(4))
    }

    /// For what a healthy node answers at once.
    fn short_wait(&self) -> Duration {
        (retry::PATIENCE * (1 << self.failures.min(4))).to_duration()
    }

    /// Waits for `work` while `node` shows signs of life and the deadline has not passed.
    pub async fn watch<R>(
        &self,
        node: NodeId,
        connection: &Connection,
        work: impl Future<Output = Result<R, Status>>,
    ) -> Result<R, Cause> {
        let silence = async {
            sleep(PROBE_GAP).await;
            let mut ledger = connection.ledger.clone();
            while timeout(self.patience(), ledger.routes(pb::RoutesRequest::default()))
                .await
                .is_ok()
            {
                sleep(PROBE_GAP).await;
            }
        };
        tokio::select! {
            biased;
            result = work => result.map_err(|status| Cause::of(&self.client.0.dialer.label(node), &status)),
            () = silence, if self.may_move => Err(Cause::NoAnswer),
            () = sleep(self.short_wait()), if self.is_short => Err(Cause::NoAnswer),
            () = sleep_until(self.deadline) => Err(Cause::NoAnswer),
        }
    }

    /// As [`Self::failed`], for an answer that had begun. Its token was good then, so a denial is not
    /// final: the next try shows the token that is in use now.
    pub async fn cut_short(&mut self, node: NodeId, cause: Cause) -> Result<(), Error> {
        let is_denied = matches!(cause, Cause::Denied(_));
        if is_denied {
            self.client.0.dialer.keyring.read_token_again();
        }
        let is_final = cause.is_permanent() && !is_denied;
        self.failed(node, cause, is_final).await
    }

    /// Waits until the next try is due, or gives the request's error.
    async fn failed(&mut self, node: NodeId, cause: Cause, is_final: bool) -> Result<(), Error> {
        self.failures += 1;
        let node_failed = cause.blames_node() || cause == Cause::NoAnswer;
        if node_failed {
            // Finding out again that it is silent would cost the next call as much.
            self.client.peer(node).shun(if cause.blames_node() { SHUN } else { SHUN * 8 });
            self.client.forget_if_broken(node, &cause);
        }
        let wait = match node_failed && self.failures <= FREE_MOVES {
            true => Duration::ZERO,
            false => backoff(self.failures, &cause, &mut rand::rng()).to_duration(),
        };
        if is_final || Instant::now() + wait >= self.deadline {
            // A try that the deadline cut short says less than the failure before it.
            let earlier = self.last.take().filter(|_| cause == Cause::NoAnswer);
            return Err(earlier.unwrap_or(cause).into_error(self.in_doubt));
        }
        self.tried.add(node);
        self.last = Some(cause);
        sleep(wait).await;
        Ok(())
    }
}

impl Client {
    /// Goes on with a read's try beside later ones. It gives nothing if another try may yet do better.
    async fn late_end<R>(
        &self,
        node: NodeId,
        connection: Connection,
        work: impl Future<Output = Result<Response<R>, Status>>,
    ) -> Option<Result<(NodeId, Connection, Response<R>), Error>> {
        match work.await.map_err(|status| Cause::of(&self.0.dialer.label(node), &status)) {
            Ok(response) => Some(Ok((node, connection, response))),
            Err(cause) => cause.is_permanent().then(|| Err(cause.into_error(false))),
        }
    }

    /// For a short read.
    pub(super) async fn call<R, F>(
        &self,
        destination: Destination,
        call: impl Fn(Connection) -> F,
    ) -> Result<R, Error>
    where
        F: Future<Output = Result<Response<R>, Status>>,
    {
        let mut tries = Tries { is_short: true, ..Tries::new(self, destination, Effect::None) };
        Ok(tries.until_answered(call).await?.2)
    }

    /// For a write that may rightly take seconds, as it also would at a node that is cut off. A
    /// lookup is short, and needs the group of `wallet` to commit. So only a node that has just
    /// answered one is sent the write.
    pub(super) async fn call_after_lookup<R, F>(
        &self,
        wallet: WalletId,
        call: impl Fn(Connection) -> F,
    ) -> Result<R, Error>
    where
        F: Future<Output = Result<Response<R>, Status>>,
    {
        let lookup = Some(Identity { owner: wallet, id: rand::random() });
        let mut tries =
            Tries { lookup, ..Tries::new(self, self.routes().to_read(wallet), Effect::Writes) };
        Ok(tries.until_answered(call).await?.2)
    }

    pub(super) async fn call_once<R, F>(
        &self,
        node: NodeId,
        effect: Effect,
        call: impl FnOnce(Connection) -> F,
    ) -> Result<R, Error>
    where
        F: Future<Output = Result<Response<R>, Status>>,
    {
        // A slow name server must not make a node look dead to an operator.
        self.0.dialer.look_up(node).await.map_err(Error::Refused)?;
        let deadline = Instant::now() + self.0.options.deadline;
        let connected = timeout_at(deadline, self.connection(node, Reach::ThatNode)).await;
        let connection = connected.unwrap_or(Err(Cause::NoAnswer)).map_err(Error::Refused)?;
        let cause = match timeout_at(deadline, call(connection)).await {
            Ok(Ok(response)) => return Ok(response.into_inner()),
            Ok(Err(status)) => Cause::of(&self.0.dialer.label(node), &status),
            Err(_) => Cause::NoAnswer,
        };
        self.forget_if_broken(node, &cause);
        let in_doubt = effect == Effect::Writes && !cause.rules_out_effect();
        Err(cause.into_error(in_doubt))
    }

    async fn connection(&self, node: NodeId, reach: Reach) -> Result<Connection, Cause> {
        let peer = self.peer(node);
        let mut held = peer.connection.lock().await;
        let connection = match (&*held, reach) {
            (Some(it), _) if it.is_direct || reach == Reach::AnyNode => return Ok(it.clone()),
            (_, Reach::ThatNode) => self.0.dialer.connect(node).await?,
            (_, Reach::AnyNode) => self.0.dialer.connect_or_use_seed(node).await?,
        };
        Ok(held.insert(connection).clone())
    }

    /// The cluster file may be old, and this node retired. No call waits for the answer, but the next try has it.
    fn ask_for_members_once(&self, node: NodeId, connection: &Connection) {
        if !self.peer(node).was_asked_for_members.swap(true, Ordering::Relaxed) {
            let (dialer, mut ledger) = (self.0.dialer.clone(), connection.ledger.clone());
            let asked = async move { dialer.routes(&mut ledger).await };
            tokio::spawn(timeout(self.0.options.deadline, asked));
        }
    }

    /// A channel would reconnect inside the next call, whose failure could then not be told from
    /// a lost answer.
    fn forget_if_broken(&self, node: NodeId, cause: &Cause) {
        // If it is locked, another call is already making a new one.
        if let Ok(mut held) = self.peer(node).connection.try_lock() {
            let is_broken = matches!(cause, Cause::Connection(_) | Cause::NoAnswer);
            // A balancer would give a new one to another node.
            held.take_if(|it| is_broken || !it.is_direct && cause.blames_node());
        }
    }
}
