//! The `Ledger` service. Calls of one request go straight to a lane, unless they have taken the
//! [short way](super::unary) before they got here.

use std::sync::Arc;

use meridian_api::{check_unit, failure_of, pb, status_of};
use meridian_cluster::{ClusterFile, Role};
use meridian_model::limits::Limit;
use meridian_model::{Failure, Invalid, ReadAt, Reply, Request, Transfer};
use tonic::{Response, Status, Streaming};

use super::access::{caller, denied, require, require_reads};
use super::deadline::Deadline;
use super::exchange::Exchange;
use super::long::{LongReads, Parts, empty_audit_part};
use super::meters::Caller;
use super::open::open_wallets;
use super::snapshot::Snapshot;
use super::totals::Totals;
use crate::Node;

type Call<T> = tonic::Request<T>;
type Answer<T> = Result<Response<T>, Status>;

pub struct Ledger {
    node: Arc<Node>,
    long_reads: Arc<LongReads>,
    totals: Arc<Totals>,
}

impl Ledger {
    pub fn new(node: Arc<Node>, long_reads: LongReads) -> Self {
        let long_reads = Arc::new(long_reads);
        Self { totals: Totals::new(long_reads.clone()), long_reads, node }
    }
}

/// For a reply that is not the one hoped for.
pub fn failure(reply: Reply) -> Status {
    match reply {
        Reply::Failed(failure) => status_of(failure),
        other => panic!("the engine answered another kind of request with {other:?}"),
    }
}

async fn pass<T: Sync>(call: &Call<T>, seen: i64) -> Result<(), Status> {
    caller(call).pass(seen, Deadline::of(call)).await.map_err(status_of)
}

async fn write(
    caller: Caller,
    transfer: Transfer,
    left: Deadline,
    seen: i64,
) -> Answer<pb::TransferReply> {
    let kept = caller.permit.must_keep(&transfer).then(|| transfer.clone());
    let request = Request::Transfer(transfer);
    caller.permit.check_request(&request).map_err(denied)?;
    let reply = caller.ask_within(request, left, seen).await;
    transfer_reply(caller.permit.redact(kept.as_ref(), reply)).map(Response::new)
}

pub fn transfer_reply(reply: Reply) -> Result<pb::TransferReply, Status> {
    match reply {
        Reply::Transfer(outcome) => Ok(outcome.into()),
        Reply::Conflict => Ok(pb::TransferReply::CONFLICT),
        other => Err(failure(other)),
    }
}

pub fn balances_reply(reply: Reply) -> Result<pb::BalancesReply, Status> {
    match reply {
        Reply::Balances { timestamp, balances } => Ok(pb::BalancesReply::new(timestamp, balances)),
        other => Err(failure(other)),
    }
}

fn members_of(cluster: &ClusterFile) -> pb::Members {
    let nodes = cluster.nodes.iter().map(|node| pb::Member {
        name: node.name.clone(),
        address: node.api.to_string(),
        region: node.region.into(),
        retired: node.retired.is_some(),
    });
    let ClusterFile { epoch, regions, shards, groups, .. } = *cluster;
    let (cluster_id, nodes) = (cluster.id.clone(), nodes.collect());
    pb::Members { cluster_id, epoch, regions, shards, groups, nodes }
}

#[tonic::async_trait]
impl pb::ledger_server::Ledger for Ledger {
    type ExchangeStream = Exchange;
    type StatementStream = Parts<pb::StatementPart>;
    type PostingsStream = Parts<pb::PostingsPart>;
    type JournalStream = Parts<pb::JournalPart>;
    type AuditStream = Parts<pb::AuditPart>;
    type FeedStream = Parts<pb::FeedPart>;

    async fn now(&self, call: Call<pb::NowRequest>) -> Answer<pb::Interval> {
        match caller(&call).ask_within(Request::Now, Deadline::of(&call), call.get_ref().seen).await
        {
            Reply::Now(interval) => Ok(Response::new(interval.into())),
            other => Err(failure(other)),
        }
    }

    async fn open_wallets(
        &self,
        call: Call<pb::OpenWalletsRequest>,
    ) -> Answer<pb::OpenWalletsReply> {
        require(&call, Role::Registrar)?;
        let pb::OpenWalletsRequest {
            currency,
            opening_balance,
            overdraft_limit,
            ranges,
            wallets,
            names,
            ..
        } = call.get_ref();
        let first = ranges.first().map(|it| it.first).or(wallets.first().copied());
        let (ranges, singles, currency) = (ranges.len(), wallets.len(), format!("{currency:.8}"));
        tracing::info!(
            first,
            ranges,
            singles,
            names = names.len(),
            currency,
            opening_balance,
            overdraft_limit,
            "asked to open wallets"
        );
        pass(&call, call.get_ref().seen).await?;
        let (topology, caller) = (self.node.cluster.load().topology(), caller(&call));
        // The leaders would stop it too, but only after it had filled the ledger for good.
        let wallets_max = topology.wallets_max(self.node.id, self.node.wallets_max);
        let opened = match call.get_ref().job_wallets > wallets_max {
            true => Err(status_of(Invalid::LedgerFull { wallets_max })),
            false if !call.get_ref().names.is_empty() => {
                super::names::open(&caller, topology.sharding, call.into_inner()).await
            }
            false => open_wallets(&caller, topology.sharding, call.into_inner()).await,
        };
        if let Err(status) = &opened
            && let Some(Failure::Invalid(Invalid::LedgerFull { .. })) = failure_of(status)
        {
            caller.place.refuse(Limit::Wallets, 1);
        }
        opened.map(Response::new)
    }

    async fn transfer(&self, call: Call<pb::Transfer>) -> Answer<pb::TransferReply> {
        require(&call, Role::Payer)?;
        let (left, seen) = (Deadline::of(&call), call.get_ref().seen);
        write(caller(&call), call.into_inner().try_into()?, left, seen).await
    }

    async fn apply(&self, call: Call<pb::Operation>) -> Answer<pb::TransferReply> {
        require(&call, Role::Auditor)?;
        let (left, seen) = (Deadline::of(&call), call.get_ref().seen);
        write(caller(&call), call.into_inner().try_into()?, left, seen).await
    }

    async fn lookup(&self, call: Call<pb::LookupRequest>) -> Answer<pb::LookupReply> {
        let sharding = self.node.cluster.load().sharding();
        let read =
            super::wallets::lookup(caller(&call), Deadline::of(&call), sharding, call.into_inner());
        read.await.map(Response::new)
    }

    async fn balances(&self, call: Call<pb::BalancesRequest>) -> Answer<pb::BalancesReply> {
        require_reads(&call, &call.get_ref().wallets)?;
        let (left, seen) = (Deadline::of(&call), call.get_ref().seen);
        let reply = caller(&call).ask_within(call.into_inner().try_into()?, left, seen).await;
        balances_reply(reply).map(Response::new)
    }

    async fn wallets(&self, call: Call<pb::WalletsRequest>) -> Answer<pb::WalletsReply> {
        require_reads(&call, &call.get_ref().wallets)?;
        let pb::WalletsRequest { ref wallets, at, seen } = *call.get_ref();
        let read = pb::BalancesRequest { wallets: wallets.clone(), at, seen };
        let snapshot = Snapshot::pick(caller(&call), Deadline::of(&call), read).await?;
        snapshot.wallets(wallets).await.map(Response::new)
    }

    async fn settled_balances(
        &self,
        call: Call<pb::SettledBalancesRequest>,
    ) -> Answer<pb::SettledBalancesReply> {
        require_reads(&call, &call.get_ref().wallets)?;
        let read = super::wallets::settled(caller(&call), Deadline::of(&call), call.into_inner());
        read.await.map(Response::new)
    }

    async fn draws(&self, call: Call<pb::DrawsRequest>) -> Answer<pb::DrawsReply> {
        let sharding = self.node.cluster.load().sharding();
        super::wallets::draws(caller(&call), Deadline::of(&call), sharding, *call.get_ref())
            .await
            .map(Response::new)
    }

    async fn lost_records(
        &self,
        call: Call<pb::LostRecordsRequest>,
    ) -> Answer<pb::LostRecordsReply> {
        let read =
            super::wallets::lost_records(caller(&call), Deadline::of(&call), *call.get_ref());
        read.await.map(Response::new)
    }

    async fn holds(&self, call: Call<pb::HoldsRequest>) -> Answer<pb::HoldsReply> {
        require_reads(&call, &[call.get_ref().wallet])?;
        let pb::HoldsRequest { wallet, at, seen, after } = *call.get_ref();
        let read = pb::BalancesRequest { wallets: vec![wallet], at, seen };
        let snapshot = Snapshot::pick(caller(&call), Deadline::of(&call), read).await?;
        let sharding = self.node.cluster.load().sharding();
        snapshot.holds(sharding, wallet, after).await.map(Response::new)
    }

    async fn find(&self, call: Call<pb::FindRequest>) -> Answer<pb::FindReply> {
        let (sharding, left) = (self.node.cluster.load().sharding(), Deadline::of(&call));
        super::find::find(caller(&call), left, sharding, call.into_inner()).await.map(Response::new)
    }

    async fn resolve(&self, call: Call<pb::ResolveRequest>) -> Answer<pb::NamesReply> {
        let (sharding, left) = (self.node.cluster.load().sharding(), Deadline::of(&call));
        let resolved = super::names::resolve(caller(&call), left, sharding, call.into_inner());
        resolved.await.map(Response::new)
    }

    async fn names(&self, call: Call<pb::NamesRequest>) -> Answer<pb::NamesReply> {
        let pb::NamesRequest { at, from, seen } = *call.get_ref();
        let read = pb::BalancesRequest { wallets: vec![], at, seen };
        let snapshot = Snapshot::pick(caller(&call), Deadline::of(&call), read).await?;
        let sharding = self.node.cluster.load().sharding();
        super::names::page(snapshot, sharding, from).await.map(Response::new)
    }

    async fn exchange(&self, call: Call<Streaming<pb::Batch>>) -> Answer<Exchange> {
        Ok(Response::new(Exchange::new(caller(&call), call.into_inner())))
    }

    async fn routes(&self, call: Call<pb::RoutesRequest>) -> Answer<pb::RoutesReply> {
        let routes = self.node.recent_survey().await.routes();
        let (cluster, sick) = (self.node.cluster.load(), self.node.lanes.are_best_avoided());
        let is_news = call.get_ref().members_from_epoch.is_some_and(|from| cluster.epoch >= from);
        let members = is_news.then(|| members_of(&cluster));
        Ok(Response::new(pb::RoutesReply { sick, members, ..routes }))
    }

    async fn statement(&self, call: Call<pb::StatementRequest>) -> Answer<Self::StatementStream> {
        require_reads(&call, &[call.get_ref().wallet])?;
        pass(&call, call.get_ref().seen).await?;
        let caller = caller(&call);
        let lines = call.get_ref().lines(self.long_reads.cursors).map_err(status_of)?;
        let pb::StatementRequest { wallet, period, .. } = call.into_inner();
        let (read, period, mut cursors) =
            self.long_reads.begin_period(caller, Some(wallet), period).await?;
        cursors.always_names_groups = !self.node.cluster.load().write_offs.is_empty();
        let empty = |timestamp| pb::StatementPart { timestamp, ..Default::default() };
        Ok(Response::new(
            read.stream(empty, move |read, out| {
                read.statement(wallet, period, lines, cursors, out)
            }),
        ))
    }

    async fn postings(&self, call: Call<pb::JournalRequest>) -> Answer<Self::PostingsStream> {
        pass(&call, call.get_ref().seen).await?;
        let (caller, period) = (caller(&call), call.into_inner().period);
        let (read, period, _) = self.long_reads.begin_period(caller, None, period).await?;
        let empty = |timestamp| pb::PostingsPart { timestamp, ..Default::default() };
        Ok(Response::new(read.stream(empty, move |read, out| read.postings(period, out))))
    }

    async fn journal(&self, call: Call<pb::JournalRequest>) -> Answer<Self::JournalStream> {
        pass(&call, call.get_ref().seen).await?;
        let caller = caller(&call);
        let period = call.into_inner().period;
        let (read, period, cursors) = self.long_reads.begin_period(caller, None, period).await?;
        let empty = |timestamp| pb::JournalPart { timestamp, ..Default::default() };
        Ok(Response::new(read.stream(empty, move |read, out| read.journal(period, cursors, out))))
    }

    async fn feed(&self, call: Call<pb::FeedRequest>) -> Answer<Self::FeedStream> {
        pass(&call, call.get_ref().seen).await?;
        super::feed::begin(&self.long_reads, caller(&call), call.into_inner())
            .await
            .map(Response::new)
    }

    async fn audit(&self, call: Call<pb::AuditRequest>) -> Answer<Self::AuditStream> {
        pass(&call, call.get_ref().seen).await?;
        let caller = caller(&call);
        let pb::AuditRequest { at, every_balance, .. } = call.into_inner();
        let at = check_unit(at.unwrap_or_default().try_into()?).map_err(status_of)?;
        if at == ReadAt::Strong && !every_balance {
            return self.totals.audit(caller, &self.long_reads.thread).await.map(Response::new);
        }
        let read = self.long_reads.begin(Some(caller), None, at).await?;
        Ok(Response::new(
            read.stream(empty_audit_part, move |read, out| read.audit(every_balance, out)),
        ))
    }
}
