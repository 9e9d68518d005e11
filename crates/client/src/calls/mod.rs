//! One async method for each call of the API.
//!
//! Transfers and reads of balances go through a [`Pipeline`] that the client starts when it first
//! needs one, so concurrent callers share batches. The other calls are rare and go one by one.

mod feed;
mod long;
mod names;
mod open;
mod tries;
mod wallets;

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use meridian_api::{Cursors, pb};
use meridian_cluster::{Address, ClusterFile};
use meridian_model::{Found, Identity, NodeId, Outcome, ReadAt, Remainder, Transfer, WalletId};
use meridian_time::{Interval, Timestamp};
use tokio::sync::oneshot;

use crate::dial::{Credentials, Dialer};
use crate::follow::{Following, discover};
use crate::keyring::{Holder, Keyring};
use crate::pipeline::{Feed, Pump};
use crate::routes::Routes;
use crate::seen::Seen;
use crate::{Answer, Cause, Completion, Error, Item, Options, Pipeline, SetupError, Snapshot};
pub use feed::Events;
pub use long::Audit;
pub use open::{Opened, disjoint_ranges};
use tries::{Effect, Peer};
pub use wallets::{SettledBalances, Wallets};

type Waiter = oneshot::Sender<Result<Answer, Error>>;

/// A handle to a cluster. Clones share their connections.
#[derive(Clone)]
pub struct Client(Arc<Inner>);

struct Inner {
    options: Options,
    dialer: Arc<Dialer>,
    /// With the leaders that the cluster file wants. Only a pipeline sends enough to gain from fresher ones.
    routes: Mutex<Routes>,
    peers: Mutex<Vec<Arc<Peer>>>,
    /// A pipeline has its own, since it may outlive the client and needs no runtime of the caller's.
    following: Mutex<Option<Following>>,
    /// Audits all go to the node near this wallet, where they can share a scan.
    auditor: WalletId,
    cursors: Cursors,
    seen: Seen,
    pipeline: OnceLock<io::Result<Pipeline<Waiter>>>,
}

impl Client {
    /// Reads the keys that the file names. It follows changes of the nodes from now on, or, if it is
    /// made outside a runtime, from its first call.
    pub fn new(cluster: &ClusterFile, options: Options) -> Result<Self, SetupError> {
        let keyring = Keyring::of(cluster, Holder::Client(options.role))?;
        let client = Self::with(cluster, keyring, options)?;
        if tokio::runtime::Handle::try_current().is_ok() {
            client.keep_following();
        }
        Ok(client)
    }

    /// For one of the cluster's nodes, which shows its certificate. It may only ask for statuses.
    pub fn of_node(cluster: &ClusterFile, node: NodeId) -> Result<Self, SetupError> {
        Self::with(cluster, Keyring::of(cluster, Holder::node(cluster, node))?, Options::default())
    }

    /// Finds the cluster through any of `addresses`, which are the API ports of some of its nodes.
    /// `credentials` is `None` only for a cluster without keys.
    ///
    /// ```no_run
    /// # async fn connect() -> Result<(), Box<dyn std::error::Error>> {
    /// use meridian_client::{Client, Credentials, Options};
    ///
    /// let addresses = ["a.example:7500".parse()?, "b.example:7500".parse()?];
    /// let ca_pem = std::fs::read_to_string("ca.pem")?;
    /// let credentials = Credentials { ca_pem, token: std::env::var("MERIDIAN_TOKEN")? };
    /// let client = Client::connect(&addresses, Some(&credentials), Options::default()).await?;
    /// # Ok(()) }
    /// ```
    pub async fn connect(
        addresses: &[Address],
        credentials: Option<&Credentials>,
        options: Options,
    ) -> Result<Self, SetupError> {
        let cluster = discover(addresses, credentials, options.deadline).await?;
        let client = Self::with(&cluster, Keyring::fixed(credentials)?, options)?;
        client.keep_following();
        Ok(client)
    }

    fn with(cluster: &ClusterFile, keyring: Keyring, options: Options) -> Result<Self, SetupError> {
        if let Some(region) = options.region
            && cluster.active_nodes().all(|(_, node)| node.region != region)
        {
            return Err(SetupError::Region(region));
        }
        Ok(Self(Arc::new(Inner {
            options,
            auditor: rand::random(),
            cursors: Cursors::of_cluster(&cluster.id),
            dialer: Arc::new(Dialer::new(cluster, keyring)),
            routes: Mutex::new(Routes::new(Arc::new(cluster.topology()), options.region)),
            peers: Mutex::default(),
            following: Mutex::default(),
            seen: Seen::new(options.seen),
            pipeline: OnceLock::new(),
        })))
    }

    /// Lets it and its clones call the nodes that its file has revoked, for a recovery in which one may have the
    /// best copy. Whoever has the key and address of such a node is then sent the token.
    pub fn with_revoked(self) -> Self {
        self.0.dialer.allow_revoked();
        self
    }

    /// The newest epoch of the cluster file whose nodes it knows.
    pub fn epoch(&self) -> u32 {
        self.routes().epoch()
    }

    fn routes(&self) -> MutexGuard<'_, Routes> {
        let mut routes = self.0.routes.lock().expect("never poisoned");
        self.0.dialer.members_after(routes.epoch()).inspect(|members| routes.follow(members));
        routes
    }

    fn peer(&self, node: NodeId) -> Arc<Peer> {
        let mut peers = self.0.peers.lock().expect("never poisoned");
        let count = peers.len().max(usize::from(node) + 1);
        peers.resize_with(count, Arc::default);
        peers[usize::from(node)].clone()
    }

    /// On the caller's runtime, which need not be that of its last call.
    fn keep_following(&self) {
        let mut following = self.0.following.lock().expect("never poisoned");
        following.take_if(|it| it.has_ended());
        following.get_or_insert_with(|| Following::start(&self.0.dialer));
    }

    /// Starts a pipeline, with a thread and connections of its own. It needs no async runtime.
    ///
    /// `on_completed` runs on that thread, so it should be quick. What it leaves in the list is
    /// dropped.
    pub fn pipeline<T: Send + 'static>(
        &self,
        on_completed: impl FnMut(&mut Vec<Completion<T>>) + Send + 'static,
    ) -> io::Result<Pipeline<T>> {
        Pipeline::start(self.pump(), on_completed)
    }

    /// Runs a pipeline on the caller's runtime, until the feed has ended and all its items have
    /// completed. On a runtime of one thread this is the cheapest way to send.
    pub async fn drive<F: Feed>(&self, feed: F) {
        self.pump().run(feed).await;
    }

    /// The highest timestamp that it has been told. Another process orders its requests after those by
    /// starting from it: see [`Options::seen`].
    pub fn seen(&self) -> Option<Timestamp> {
        self.0.seen.get()
    }

    fn told(&self, now: pb::Interval) -> Interval {
        let now = Interval::from(now);
        self.0.seen.raise(now.earliest);
        now
    }

    fn pump<T>(&self) -> Pump<T> {
        Pump::new(
            self.0.dialer.clone(),
            self.routes().clone(),
            self.0.seen.clone(),
            &self.0.options,
        )
    }

    /// Also takes holds, refunds and the other kinds that [`Transfer::of_kind`] makes.
    ///
    /// A decline is an outcome, not an error. Dropping the future does not cancel the transfer.
    pub async fn transfer(&self, transfer: Transfer) -> Result<Outcome, Error> {
        match self.round_trip(Item::Transfer(transfer)).await? {
            Answer::Transfer(outcome) => Ok(outcome),
            Answer::Read(_) => unreachable!("an answer is of its item's kind"),
        }
    }

    pub async fn balances(&self, wallets: &[WalletId], at: ReadAt) -> Result<Snapshot, Error> {
        match self.round_trip(Item::Read { wallets: wallets.iter().copied().collect(), at }).await?
        {
            Answer::Read(snapshot) => Ok(snapshot),
            Answer::Transfer(_) => unreachable!("an answer is of its item's kind"),
        }
    }

    async fn round_trip(&self, item: Item) -> Result<Answer, Error> {
        let wake = |completed: &mut Vec<Completion<Waiter>>| {
            // A caller that has stopped waiting is no concern of the others.
            completed.drain(..).for_each(|done| drop(done.tag.send(done.result)));
        };
        let pipeline = self.0.pipeline.get_or_init(|| self.pipeline(wake)).as_ref();
        let pipeline = pipeline.map_err(|error| Error::Refused(Cause::broken("client", error)))?;
        let (waiter, answer) = oneshot::channel();
        let mut items = vec![(waiter, item)];
        pipeline.submit(&mut items);
        if !items.is_empty() {
            return Err(Error::Refused(Cause::Backlog));
        }
        answer.await.expect("a pipeline completes every item")
    }

    /// An interval that contains true time, with `earliest` above every transfer confirmed before.
    pub async fn now(&self) -> Result<Interval, Error> {
        let anywhere = self.routes().to_read(rand::random());
        let now = self.call(anywhere, |mut to| async move {
            to.ledger.now(pb::NowRequest { seen: self.0.seen.nanos() }).await
        });
        Ok(self.told(now.await?))
    }

    pub async fn lookup(&self, identity: Identity) -> Result<Found, Error> {
        Ok(self.lookup_with_timestamp(identity).await?.0)
    }

    /// If it finds nothing, the identity can never commit at or below the timestamp. So once that has
    /// reached a transfer's deadline, the transfer will never commit.
    pub async fn lookup_with_timestamp(
        &self,
        identity: Identity,
    ) -> Result<(Found, Timestamp), Error> {
        let (found, timestamp, _) = self.look_up(identity, false).await?;
        Ok((found, timestamp))
    }

    /// Of a confirmed hold, transfer or capture, this also tells what has become of it. So it waits as a
    /// strong read of the owner's wallet does.
    pub async fn lookup_with_remainder(
        &self,
        identity: Identity,
    ) -> Result<(Found, Option<Remainder>), Error> {
        let (found, _, remainder) = self.look_up(identity, true).await?;
        Ok((found, remainder))
    }

    async fn look_up(
        &self,
        identity: Identity,
        with_remainder: bool,
    ) -> Result<(Found, Timestamp, Option<Remainder>), Error> {
        let owner = self.routes().to_write(identity.owner);
        let found = self.call(owner, |mut to| async move {
            let seen = self.0.seen.nanos();
            to.ledger.lookup(pb::LookupRequest { seen, with_remainder, ..identity.into() }).await
        });
        let mut found = found.await?;
        found.outcome.inspect(|it| self.0.seen.raise(Timestamp::from_nanos(it.timestamp)));
        let timestamp = Timestamp::from_nanos(found.timestamp);
        if found.state() == pb::lookup_reply::State::Nothing {
            self.0.seen.raise(timestamp);
        }
        let refused = |malformed: meridian_api::Malformed| Error::Refused(malformed.into());
        let remainder =
            found.remainder.take().map(Remainder::try_from).transpose().map_err(refused)?;
        Ok((Found::try_from(found).map_err(refused)?, timestamp, remainder))
    }

    /// Asks exactly this node, once. So do the methods below. All of them panic if the cluster
    /// file has no such node.
    pub async fn now_on(&self, node: NodeId) -> Result<Interval, Error> {
        let now = self.call_once(node, Effect::None, |mut to| async move {
            to.ledger.now(pb::NowRequest { seen: self.0.seen.nanos() }).await
        });
        Ok(self.told(now.await?))
    }

    /// With `groups`, it lists the node's replicas too.
    pub async fn status(&self, node: NodeId, groups: bool) -> Result<pb::NodeStatus, Error> {
        self.call_once(node, Effect::None, |mut to| async move {
            to.admin.status(pb::StatusRequest { groups }).await
        })
        .await
    }

    /// Lets replicas in recovery (rule 4) stop waiting, at the risk of losing commits. Returns their groups.
    pub async fn release(
        &self,
        node: NodeId,
        request: pb::ReleaseRequest,
    ) -> Result<Vec<u32>, Error> {
        let countersignature = self.0.dialer.countersignature();
        let request = pb::ReleaseRequest { countersignature, ..request };
        let reply = self.call_once(node, Effect::Writes, |mut to| async move {
            to.admin.release(request).await
        });
        Ok(reply.await?.released)
    }

    /// Gives `node` the orders of one step of a write-off.
    pub async fn write_off(&self, node: NodeId, request: pb::WriteOffRequest) -> Result<(), Error> {
        let countersignature = self.0.dialer.countersignature();
        let request = pb::WriteOffRequest { countersignature, ..request };
        let reply = self.call_once(node, Effect::Writes, |mut to| async move {
            to.admin.write_off(request).await
        });
        reply.await.map(drop)
    }

    /// Lets the replica of `group` on `node` take transfers again, after one of them broke a rule.
    pub async fn resume(&self, node: NodeId, group: u32) -> Result<(), Error> {
        let countersignature = self.0.dialer.countersignature();
        let reply = self.call_once(node, Effect::Writes, |mut to| async move {
            to.admin.resume(pb::ResumeRequest { group, countersignature }).await
        });
        reply.await.map(drop)
    }

    /// Moves the time of `meridian dev` forward. It is never retried, since each try counts.
    pub async fn advance_clock(&self, by: meridian_time::Span) -> Result<(), Error> {
        let reply = self.call_once(0, Effect::Writes, |mut to| async move {
            to.admin.advance_clock(pb::AdvanceClockRequest { nanos: by.as_nanos() }).await
        });
        reply.await.map(drop)
    }

    /// Injects a fault into the disk of `node`. An empty request ends it.
    pub async fn sicken_disk(
        &self,
        node: NodeId,
        request: pb::SickenDiskRequest,
    ) -> Result<(), Error> {
        let reply = self.call_once(node, Effect::Writes, |mut to| async move {
            to.admin.sicken_disk(request).await
        });
        reply.await.map(drop)
    }

    /// Injects faults into the links of `node`. An empty request ends them.
    pub async fn cut_links(&self, node: NodeId, request: pb::CutLinksRequest) -> Result<(), Error> {
        let reply = self.call_once(node, Effect::Writes, |mut to| async move {
            to.admin.cut_links(request).await
        });
        reply.await.map(drop)
    }
}
