//! A stand-in for a node, with real sockets and no ledger: it confirms everything. It can
//! do on demand what a real node does only by accident, such as cutting an answer short.

use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::{FutureExt, Stream, StreamExt, stream};
use meridian_api::{AnswersBuilder, Cursors, journal_parts, pb};
use meridian_cluster::{ClusterFile, LocalLayout};
use meridian_model::{self as model, Commit, Leg, Outcome, Position, ReadAt, Reply, Transfer};
use meridian_time::Timestamp;
use tonic::transport::server::{Server, TcpIncoming};
use tonic::{Request, Response, Status, Streaming};

type Answer<T> = Result<Response<T>, Status>;
type Parts<T> = Pin<Box<dyn Stream<Item = Result<T, Status>> + Send>>;

/// The journal has one commit at each timestamp from 1 to this.
/// The journal's commits are in the nanoseconds after this.
pub const TODAY: i64 = 1_800_000_000_000_000_000;
pub const COMMITS: i64 = 10;

const CLUSTER_ID: &str = "00000000000000a1";

pub const SIGN_OF_LIFE: Duration = Duration::from_millis(50);

/// What happens to a long answer after its first parts.
#[derive(Clone, Copy)]
pub enum Cut {
    Error,
    /// The stream ends with OK and no end marker, as a careless proxy might end it.
    Quietly,
}

#[derive(Clone, Default)]
pub struct StandIn {
    /// Each long answer suffers one of these, while they last.
    pub cuts: Arc<Mutex<Vec<Cut>>>,
    pub denies_transfers: bool,
    /// It is alive, but gets no answer to a lookup, and gives an opening up after 5 s.
    pub is_cut_off: bool,
    pub opens_wallets: bool,
    /// How long each batch is held, as replication and commit-wait would hold it.
    pub delay: Duration,
    /// How many parts without rows, a [`SIGN_OF_LIFE`] apart, come before an audit's answer.
    pub signs_of_life: usize,
    pub was_asked_for_routes: Arc<tokio::sync::Notify>,
    /// It refuses lookups, and tells of these members, but only on a connection that has had a lookup.
    pub successors: Option<pb::Members>,
    pub refused: tokio::sync::watch::Sender<Vec<Option<SocketAddr>>>,
}

impl StandIn {
    /// A cluster whose three nodes are all this one, served on the current runtime.
    pub fn serve(&self) -> ClusterFile {
        let mut cluster = LocalLayout::default().found("unused".as_ref(), 1_000);
        (cluster.id, cluster.secrets) = (CLUSTER_ID.into(), None);
        for node in &mut cluster.nodes {
            let incoming =
                TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap().with_nodelay(Some(true));
            node.api.port = incoming.local_addr().unwrap().port();
            let service = pb::ledger_server::LedgerServer::new(self.clone());
            tokio::spawn(Server::builder().serve_with_incoming(service, incoming));
        }
        cluster
    }

    fn maybe_cut<T: Send + 'static>(&self, parts: Vec<T>) -> Answer<Parts<T>> {
        let mut parts: Vec<_> = parts.into_iter().map(Ok).collect();
        if let Some(cut) = self.cuts.lock().unwrap().pop() {
            parts.truncate(2);
            parts.extend(matches!(cut, Cut::Error).then(|| Err(Status::internal("cut"))));
        }
        Ok(Response::new(stream::iter(parts).boxed()))
    }
}

pub fn payment(id: u128) -> Transfer {
    let payer = model::scatter(id as u64) % 40_000_000;
    let legs = [Leg { wallet: payer, change: -1 }, Leg { wallet: payer + 1, change: 1 }];
    Transfer::new(id, None, legs.into_iter().collect(), None, "".into()).unwrap()
}

fn confirmed(transfer: &Transfer) -> Outcome {
    Outcome::confirmed(Timestamp::from_nanos(transfer.identity.id as i64))
}

fn answer(batch: pb::Batch) -> Result<pb::Answers, Status> {
    let mut answers = AnswersBuilder::default();
    batch.for_each_request(|tag, request| {
        let reply = match request.unwrap() {
            model::Request::Transfer(transfer) => Reply::Transfer(confirmed(&transfer)),
            model::Request::Balances { wallets, .. } => Reply::Balances {
                timestamp: Timestamp::ZERO,
                balances: wallets.iter().map(|&wallet| wallet as i64).collect(),
            },
            other => unreachable!("{other:?}"),
        };
        answers.push(tag, reply);
    })?;
    Ok(answers.take())
}

#[tonic::async_trait]
impl pb::ledger_server::Ledger for StandIn {
    type ExchangeStream = Parts<pb::Answers>;
    type StatementStream = Parts<pb::StatementPart>;
    type JournalStream = Parts<pb::JournalPart>;
    type PostingsStream = Parts<pb::PostingsPart>;
    type AuditStream = Parts<pb::AuditPart>;
    type FeedStream = Parts<pb::FeedPart>;

    async fn feed(&self, _: Request<pb::FeedRequest>) -> Answer<Parts<pb::FeedPart>> {
        Err(Status::unimplemented("the feed is tested on real nodes"))
    }

    async fn find(&self, _: Request<pb::FindRequest>) -> Answer<pb::FindReply> {
        Err(Status::unimplemented("keys are tested on real nodes"))
    }

    async fn resolve(&self, _: Request<pb::ResolveRequest>) -> Answer<pb::NamesReply> {
        Err(Status::unimplemented("names are tested on real nodes"))
    }

    async fn names(&self, _: Request<pb::NamesRequest>) -> Answer<pb::NamesReply> {
        Err(Status::unimplemented("names are tested on real nodes"))
    }

    async fn exchange(&self, request: Request<Streaming<pb::Batch>>) -> Answer<Parts<pb::Answers>> {
        let (denies, delay) = (self.denies_transfers, self.delay);
        let answers = request.into_inner().map(move |batch| match batch? {
            batch if denies && batch.has_writes() => Err(Status::permission_denied("reads only")),
            batch => answer(batch),
        });
        let held = answers.map(move |answers| tokio::time::sleep(delay).map(|()| answers));
        Ok(Response::new(held.buffered(1_024).boxed()))
    }

    async fn transfer(&self, request: Request<pb::Transfer>) -> Answer<pb::TransferReply> {
        Ok(Response::new(confirmed(&request.into_inner().try_into()?).into()))
    }

    async fn journal(
        &self,
        request: Request<pb::JournalRequest>,
    ) -> Answer<Parts<pb::JournalPart>> {
        let period = request.into_inner().period.unwrap_or_default();
        let period = period.checked(Cursors::of_cluster(CLUSTER_ID))?;
        // Time moves on between tries, so a client that does not pin its timestamp is found out.
        let until = match period.until {
            ReadAt::Timestamp(until) => until,
            _ => Timestamp::from_nanos(TODAY + 100 - self.cuts.lock().unwrap().len() as i64),
        };
        let commits = (1..=COMMITS)
            .map(|at| Commit {
                timestamp: Timestamp::from_nanos(TODAY + at),
                transfer: payment(at as u128),
            })
            .filter(|c| {
                Position { timestamp: c.timestamp, identity: c.transfer.identity } > period.after
            });
        let mut parts: Vec<_> =
            commits.flat_map(|commit| journal_parts(until, &[commit], None)).collect();
        let end = Some(pb::End { rows: parts.len() as u64, more: false });
        parts.push(pb::JournalPart { timestamp: until.as_nanos(), end, ..Default::default() });
        self.maybe_cut(parts)
    }

    async fn postings(&self, _: Request<pb::JournalRequest>) -> Answer<Parts<pb::PostingsPart>> {
        Err(Status::unimplemented("no test reads postings"))
    }

    async fn audit(&self, _: Request<pb::AuditRequest>) -> Answer<Parts<pb::AuditPart>> {
        let row = model::WalletBalance {
            wallet: 1,
            currency: "EUR".parse().unwrap(),
            opening_balance: 0,
            balance: 1,
        };
        let mut parts = vec![pb::AuditPart::listing(Timestamp::ZERO, &[row]); 3];
        parts[2].end = Some(pb::End { rows: 3, more: false });
        let waiting = stream::iter(0..self.signs_of_life)
            .then(|_| tokio::time::sleep(SIGN_OF_LIFE).map(|()| Ok(pb::AuditPart::default())));
        Ok(self.maybe_cut(parts)?.map(|parts| waiting.chain(parts).boxed()))
    }

    async fn routes(&self, request: Request<pb::RoutesRequest>) -> Answer<pb::RoutesReply> {
        self.was_asked_for_routes.notify_one();
        if self.successors.is_some() && request.get_ref().members_from_epoch.is_some() {
            let caller = request.remote_addr();
            self.refused.subscribe().wait_for(|it| it.contains(&caller)).await.unwrap();
            let members = self.successors.clone();
            return Ok(Response::new(pb::RoutesReply { members, ..Default::default() }));
        }
        Ok(Response::new(Default::default()))
    }

    async fn open_wallets(
        &self,
        _: Request<pb::OpenWalletsRequest>,
    ) -> Answer<pb::OpenWalletsReply> {
        if self.is_cut_off {
            tokio::time::sleep(Duration::from_secs(5)).await;
        } else if self.opens_wallets {
            return Ok(Response::new(Default::default()));
        }
        Err(Status::unavailable("a proxy lost the answer"))
    }

    async fn now(&self, _: Request<pb::NowRequest>) -> Answer<pb::Interval> {
        Err(Status::unimplemented("Now"))
    }

    async fn apply(
        &self,
        _: Request<pb::Operation>,
    ) -> Result<Response<pb::TransferReply>, Status> {
        Err(Status::unimplemented("the stand-in keeps no holds"))
    }

    async fn wallets(
        &self,
        _: Request<pb::WalletsRequest>,
    ) -> Result<Response<pb::WalletsReply>, Status> {
        Err(Status::unimplemented("the stand-in keeps no terms"))
    }

    async fn settled_balances(
        &self,
        _: Request<pb::SettledBalancesRequest>,
    ) -> Answer<pb::SettledBalancesReply> {
        Err(Status::unimplemented("the stand-in has no transfers in doubt"))
    }

    async fn draws(&self, _: Request<pb::DrawsRequest>) -> Answer<pb::DrawsReply> {
        Err(Status::unimplemented("the stand-in keeps no draws"))
    }

    async fn lost_records(
        &self,
        _: Request<pb::LostRecordsRequest>,
    ) -> Answer<pb::LostRecordsReply> {
        Err(Status::unimplemented("the stand-in loses nothing"))
    }

    async fn holds(
        &self,
        _: Request<pb::HoldsRequest>,
    ) -> Result<Response<pb::HoldsReply>, Status> {
        Err(Status::unimplemented("the stand-in keeps no holds"))
    }

    async fn lookup(&self, request: Request<pb::LookupRequest>) -> Answer<pb::LookupReply> {
        if self.successors.is_some() {
            self.refused.send_modify(|it| it.push(request.remote_addr()));
            return Err(Status::unavailable("it is retired"));
        }
        if self.is_cut_off {
            std::future::pending::<()>().await;
        }
        Ok(Response::new(pb::LookupReply::new(Timestamp::ZERO, model::Found::Pending)))
    }

    async fn balances(&self, _: Request<pb::BalancesRequest>) -> Answer<pb::BalancesReply> {
        Err(Status::unimplemented("Balances"))
    }

    async fn statement(
        &self,
        _: Request<pb::StatementRequest>,
    ) -> Answer<Parts<pb::StatementPart>> {
        Err(Status::unimplemented("Statement"))
    }
}
