//! The `Admin` service, which concerns only this node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use meridian_api::pb;
use meridian_cluster::{Change, ClusterFile, Error, Role, Vote};
use meridian_engine::{Input, Release};
use meridian_model::{GENERATION_MAX, NodeId, WriteOffOrder};
use meridian_store::sickness::{Sickness, sicken};
use meridian_timekeeper::generation;
use tokio::task::spawn_blocking;
use tonic::{Request, Response, Status};
use tracing::Instrument;

use super::access::{Denial, Permit, caller, require};
use super::answering::Answering;
use super::visibility::Fact;
use crate::{Node, spread};

pub struct Admin(pub Arc<Node>, pub Queues, pub Answering);

/// A text may revoke a token, so reading one never waits for the disk.
#[derive(Default)]
pub struct Queues {
    reading: Queue,
    saving: Queue,
}

/// For work on a text that a caller sent. It cannot be cancelled once it has begun, and its
/// memory is then charged to nobody. So only one is begun at a time.
#[derive(Default)]
struct Queue(Arc<tokio::sync::Mutex<()>>);

impl Queue {
    async fn in_turn<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let turn = self.0.clone().lock_owned().await;
        let work = tokio::spawn(work.in_current_span().inspect(move |_| drop(turn)));
        let answer = work.await.expect("a panic ends the process");
        generation::check();
        answer
    }
}

/// How often a release looks for its replicas' rulings.
const RULING_POLL: Duration = Duration::from_millis(20);
/// A command may be needed just because the disk hangs.
const RECORDING_WAIT: Duration = Duration::from_secs(1);
/// Among so few, the votes of nodes that missed a revocation could make a majority with a stolen key. Among many, it
/// would be dear for each voter to ask all the others.
const WARY_VOTERS_MAX: usize = 15;
const RULING_WAIT: Duration = Duration::from_secs(4);

impl Admin {
    /// For a command that can give up data. A node that has been away may not know that the token is revoked.
    async fn require_operator<T>(
        &self,
        call: &Request<T>,
        countersignature: &[u8],
    ) -> Result<(), Status> {
        require(call, Role::Operator)?;
        let permit = caller(call).permit;
        let checked = self.check_knows_of_revocations(&permit, countersignature);
        checked.await.map_err(Status::permission_denied)?;
        require(call, Role::Operator)
    }

    async fn check_knows_of_revocations(
        &self,
        permit: &Permit,
        countersignature: &[u8],
    ) -> Result<(), String> {
        let cluster = self.0.cluster.load_full();
        if let Some((keys, token)) = self.0.keys().zip(permit.hash)
            && cluster.wants_proof()
            && !keys.verifier.is_countersigned(&cluster.id, &token, countersignature)
            && !spread::has_the_newest_file(&self.0).await
        {
            let remedy = match countersignature {
                [] => "run the command with the cluster's `ca.key` in your folder of secrets",
                _ => "copy your `ca.pem` to this node, which does not trust your `ca.key` yet",
            };
            return Err(format!(
                "too few nodes confirm that this node has the newest cluster file, so it cannot tell \
                 whether the token has been revoked. Start them, or {remedy}"
            ));
        }
        Ok(())
    }

    /// Before the command acts.
    async fn record(&self, token: String, what: String) {
        let node = self.0.clone();
        let saving = spawn_blocking(move || node.commands.add(token, what));
        _ = tokio::time::timeout(RECORDING_WAIT, saving).await;
    }

    fn check_has_the_newest_file(&self) -> Result<(), Status> {
        if let Some(epoch) = self.0.transport.file_versions.lacking() {
            return Err(Status::permission_denied(format!(
                "a peer has epoch {epoch} of the cluster file, which may name a better copy; \
                 give this node that file first"
            )));
        }
        Ok(())
    }

    async fn take_file(&self, text: String) -> Result<ClusterFile, Error> {
        let examined = self.1.reading.in_turn(self.0.clone().examine(text, None)).await?;
        self.1.saving.in_turn(self.0.clone().adopt(examined)).await
    }

    fn check_has_not_moved(&self, is_release: bool) -> Result<(), Status> {
        // A node that is written off may return, and would not know that the old machine is out of date.
        if self.0.has_moved && (is_release || !self.0.mark.has_caught_up()) {
            return Err(Status::permission_denied(
                "its data has moved, and the machine that it came from could still go on with its own \
                 copy; bring back the missing nodes. Or, if that machine is surely off, delete \
                 `mark-machine` in the data folder, restart this node and try again",
            ));
        }
        Ok(())
    }

    fn check_not_revoked(&self, name: &str) -> Result<(), Status> {
        let cluster = self.0.cluster.load();
        if cluster.node(name).is_ok_and(|it| cluster.is_node_revoked(it.0)) {
            return Err(Status::permission_denied(
                Error::Revoked { name: name.into() }.to_string(),
            ));
        }
        Ok(())
    }

    fn allow_fault<T>(&self, call: &Request<T>) -> Result<(), Status> {
        require(call, Role::Operator)?;
        let refusal =
            || Status::failed_precondition("the cluster file does not set `allow_faults`");
        self.0.cluster.load().settings.allow_faults.then_some(()).ok_or_else(refusal)
    }

    /// Each of them once, since the list is logged and copied.
    fn nodes(&self, numbers: &[u32]) -> Result<Vec<NodeId>, u32> {
        let (count, mut nodes) = (self.0.cluster.load().nodes.len(), BTreeSet::new());
        for &number in numbers {
            let node = NodeId::try_from(number).ok().filter(|&it| usize::from(it) < count);
            nodes.insert(node.ok_or(number)?);
        }
        Ok(nodes.into_iter().collect())
    }
}

fn no_such_node(number: u32) -> Status {
    Status::invalid_argument(format!("the cluster has no node {number}"))
}

#[tonic::async_trait]
impl pb::admin_server::Admin for Admin {
    async fn status(
        &self,
        call: Request<pb::StatusRequest>,
    ) -> Result<Response<pb::NodeStatus>, Status> {
        Ok(Response::new(self.0.status(call.get_ref().groups).await))
    }

    async fn release(
        &self,
        call: Request<pb::ReleaseRequest>,
    ) -> Result<Response<pb::ReleaseReply>, Status> {
        self.require_operator(&call, &call.get_ref().countersignature).await?;
        self.check_has_the_newest_file()?;
        let token = caller(&call).permit.name.clone();
        let pb::ReleaseRequest { replicas, write_off, .. } = call.into_inner();
        if !write_off.is_empty() {
            return Err(Status::failed_precondition(
                "this call writes no node off; run `meridian release --write-off`",
            ));
        }
        self.check_has_not_moved(true)?;
        if self.0.mark.rollback_evidence().is_restored {
            return Err(Status::permission_denied(
                "its machine was restored from a snapshot, so its disk is an old one; bring back \
                 the missing nodes or write them off",
            ));
        } else if self.0.mark.rollback_evidence().may_lack_writes {
            return Err(Status::permission_denied(
                "its disk may lack writes, since its folder is a copy, or its log ends early or in \
                 a bad write; bring back the missing nodes or write them off",
            ));
        }
        self.record(token, format!("release of {} replicas", replicas.len())).await;
        let mut views: BTreeMap<_, _> = replicas.iter().map(|it| (it.group, it.view)).collect();
        let (id, mut undecided, mut released) = (rand::random(), Vec::new(), Vec::new());
        let survey = self.0.survey().await;
        for group in survey.groups().map(|it| it.group) {
            if let Some(view) = views.remove(&group) {
                tracing::warn!(group, "the operator asks to release a waiting replica");
                let release = Release { id, view };
                self.0.lanes.tell(self.0.lanes.of_group(group), Input::Release { group, release });
                undecided.push(group);
            }
        }
        undecided.sort_unstable();
        let deadline = Instant::now() + RULING_WAIT;
        while !undecided.is_empty() {
            if Instant::now() > deadline {
                let what = format!("groups {released:?} acted, and {undecided:?} have not said");
                return Err(Status::deadline_exceeded(what));
            }
            tokio::time::sleep(RULING_POLL).await;
            for replica in self.0.survey().await.groups() {
                if let Some(ruling) = replica.ruling.filter(|it| it.release == id)
                    && let Ok(at) = undecided.binary_search(&replica.group)
                {
                    released.extend(Some(undecided.remove(at)).filter(|_| ruling.has_acted));
                }
            }
        }
        Ok(Response::new(pb::ReleaseReply { released }))
    }

    async fn write_off(
        &self,
        call: Request<pb::WriteOffRequest>,
    ) -> Result<Response<pb::WriteOffReply>, Status> {
        self.require_operator(&call, &call.get_ref().countersignature).await?;
        self.check_has_the_newest_file()?;
        self.check_has_not_moved(false)?;
        let token = caller(&call).permit.name.clone();
        let pb::WriteOffRequest { command, freezes, installs, .. } = call.into_inner();
        let mut orders = BTreeMap::new();
        for pb::write_off_request::Freeze { group, generation, view } in freezes {
            if generation > GENERATION_MAX {
                let what = format!("the generation must be at most {GENERATION_MAX}");
                return Err(Status::invalid_argument(what));
            }
            orders.insert(group, WriteOffOrder::Freeze { command, generation, view });
        }
        for it in installs {
            // The list goes into the log.
            if it.survivors.len() > self.0.cluster.load().nodes.len() {
                return Err(Status::invalid_argument("there are more survivors than nodes"));
            }
            let (survivors, applied) = (it.survivors, (it.applied_term, it.applied_index));
            orders.insert(it.group, WriteOffOrder::Install { command, survivors, applied });
        }
        if let Some((group, _)) = orders.range(self.0.cluster.load().groups..).next() {
            return Err(Status::invalid_argument(format!("the cluster has no group {group}")));
        }
        if let Some(first) = orders.values().next() {
            let step =
                if matches!(first, WriteOffOrder::Freeze { .. }) { "freeze" } else { "install" };
            self.record(token, format!("write-off: {step} of {} replicas", orders.len())).await;
        }
        for (group, order) in orders {
            self.0.lanes.tell(self.0.lanes.of_group(group), Input::WriteOff { group, order });
        }
        Ok(Response::new(pb::WriteOffReply {}))
    }

    async fn resume(
        &self,
        call: Request<pb::ResumeRequest>,
    ) -> Result<Response<pb::ResumeReply>, Status> {
        self.require_operator(&call, &call.get_ref().countersignature).await?;
        let group = call.get_ref().group;
        if group >= self.0.cluster.load().groups {
            return Err(Status::invalid_argument(format!("the cluster has no group {group}")));
        }
        self.record(caller(&call).permit.name.clone(), format!("resume of group {group}")).await;
        tracing::warn!(group, "the operator lets a replica take transfers again");
        self.0.lanes.tell(self.0.lanes.of_group(group), Input::Resume { group });
        Ok(Response::new(pb::ResumeReply {}))
    }

    async fn get_cluster_file(
        &self,
        call: Request<pb::GetClusterFileRequest>,
    ) -> Result<Response<pb::GetClusterFileReply>, Status> {
        let (ours, theirs, caller) = (self.0.cluster.load_full(), call.get_ref(), caller(&call));
        let ours = match caller.permit.may_see(Fact::Cluster) {
            true => ours,
            false if theirs.digest.is_empty() => Arc::new(ours.without_tokens()),
            false => return Err(caller.permit.denial_of_the_cluster()),
        };
        let is_news = ours.epoch >= theirs.epoch && ours.history_digest() != theirs.digest;
        // A file is as long as its history. Its text is charged as it is encoded, before another task runs.
        let _turn = if is_news { Some(self.2.turn(caller.role).await) } else { None };
        super::check_room(&caller.place, 0)?;
        let text = is_news.then(|| ours.to_text()).transpose();
        let text = text.map_err(|error| Status::internal(error.to_string()))?;
        generation::check();
        Ok(Response::new(pb::GetClusterFileReply {
            text,
            is_behind: ours.epoch < theirs.epoch,
            format: meridian_model::FORMAT,
            has_heard_from_founder: (theirs.founder.and_then(|it| it.try_into().ok()))
                .is_some_and(|it| self.0.heard_from().contains(&it)),
        }))
    }

    async fn offer_cluster_file(
        &self,
        call: Request<pb::OfferClusterFileRequest>,
    ) -> Result<Response<pb::OfferClusterFileReply>, Status> {
        require(&call, Role::Operator)?;
        let text = call.into_inner().text;
        let conflict = match self.take_file(text).await {
            Ok(_) => None,
            Err(parted @ Error::Parted { .. }) => Some(parted.to_string()),
            Err(error) => return Err(Status::failed_precondition(error.to_string())),
        };
        Ok(Response::new(pb::OfferClusterFileReply { conflict }))
    }

    async fn vote_on_change(
        &self,
        call: Request<pb::VoteOnChangeRequest>,
    ) -> Result<Response<pb::VoteOnChangeReply>, Status> {
        require(&call, Role::Operator)?;
        let permit = caller(&call).permit;
        let pb::VoteOnChangeRequest { node, base, ballot, change, countersignature } =
            call.into_inner();
        if node != u32::from(self.0.id) {
            return Err(Status::failed_precondition("another node has its address"));
        }
        // A long text would hold up this thread's transfers.
        let parse = async move {
            spawn_blocking(move || change.as_deref().map(Change::parse).transpose()).await
        };
        let change = self.1.reading.in_turn(parse).await.expect("a panic ends the process");
        let change = change.map_err(Status::invalid_argument)?;
        if let Some(change) = &change {
            tracing::info!(
                change = format!("{:.500}", change.describe()),
                "asked to accept a change"
            );
        }
        let vote = match self.take_file(base).await {
            Ok(base) => {
                // The base may have brought the token's revocation.
                permit.check_live()?;
                if change.is_some()
                    && self.0.cluster.load().epoch == base.epoch
                    && base.active_nodes().count() <= WARY_VOTERS_MAX
                {
                    let checked = self.check_knows_of_revocations(&permit, &countersignature);
                    checked.await.map_err(Status::failed_precondition)?;
                    permit.check_live()?;
                }
                self.1
                    .saving
                    .in_turn(self.0.clone().vote(base, ballot, change, permit.name.clone()))
                    .await
            }
            Err(error) => Err(error),
        };
        let mut reply = pb::VoteOnChangeReply::default();
        match vote {
            Ok(Some(Vote { promised, accepted, change, signature })) => {
                reply.signature = signature.map(|it| it.to_string()).unwrap_or_default();
                let change = change.as_ref().map(Change::to_text).transpose();
                reply.change = change.map_err(Status::internal)?;
                (reply.promised, reply.accepted) = (promised, accepted);
            }
            Ok(None) => reply.is_past = true,
            Err(parted @ Error::Parted { .. }) => reply.conflict = Some(parted.to_string()),
            Err(error) => return Err(Status::failed_precondition(error.to_string())),
        }
        Ok(Response::new(reply))
    }

    async fn invite(
        &self,
        call: Request<pb::InviteRequest>,
    ) -> Result<Response<pb::InviteReply>, Status> {
        require(&call, Role::Operator)?;
        let (pb::InviteRequest { bearer_hash, sealed, name }, node) =
            (call.into_inner(), self.0.clone());
        let hash =
            bearer_hash.try_into().or(Err(Status::invalid_argument("a hash has 32 bytes")))?;
        self.check_not_revoked(&name)?;
        let add = async move {
            spawn_blocking(move || node.invitations.add(&hash, &name, &sealed)).await
        };
        let added = self.1.saving.in_turn(add).await.expect("a panic ends the process");
        added.map_err(|it| {
            Status::failed_precondition(format!("cannot keep the invitation: {it}"))
        })?;
        Ok(Response::new(pb::InviteReply {}))
    }

    async fn join(
        &self,
        call: Request<pb::JoinRequest>,
    ) -> Result<Response<pb::JoinReply>, Status> {
        let (bearer, node) = (call.into_inner().bearer, self.0.clone());
        let take =
            async move { spawn_blocking(move || node.invitations.take(bearer.as_bytes())).await };
        let taken = self.1.saving.in_turn(take).await.expect("a panic ends the process");
        let failed = |it| Status::failed_precondition(format!("cannot read the invitation: {it}"));
        let (name, sealed) = taken.map_err(failed)?.ok_or(Denial::Uninvited)?;
        self.check_not_revoked(&name)?;
        tracing::info!("a new host has used its invitation");
        Ok(Response::new(pb::JoinReply { sealed }))
    }

    async fn advance_clock(
        &self,
        call: Request<pb::AdvanceClockRequest>,
    ) -> Result<Response<pb::AdvanceClockReply>, Status> {
        require(&call, Role::Operator)?;
        let only_dev = meridian_api::Malformed("only the clock of `meridian dev` can be moved");
        let skip = self.0.options.skip.ok_or(only_dev)?;
        if !skip.add(meridian_time::Span::from_nanos(call.get_ref().nanos)) {
            return Err(meridian_api::Malformed(
                "the clock moves only forward, and at most 100 years in all",
            )
            .into());
        }
        Ok(Response::new(pb::AdvanceClockReply {}))
    }

    async fn sicken_disk(
        &self,
        call: Request<pb::SickenDiskRequest>,
    ) -> Result<Response<pb::SickenDiskReply>, Status> {
        self.allow_fault(&call)?;
        let sickness = match call.into_inner() {
            pb::SickenDiskRequest { hang: true, .. } => Some(Sickness::Hung),
            pb::SickenDiskRequest { free_bytes: Some(free), .. } => Some(Sickness::Filled(free)),
            pb::SickenDiskRequest { sync_micros: 0, .. } => None,
            slow => Some(Sickness::Slow(Duration::from_micros(slow.sync_micros.into()))),
        };
        tracing::warn!(?sickness, "an injected fault of the disk");
        sicken(sickness);
        Ok(Response::new(pb::SickenDiskReply {}))
    }

    async fn cut_links(
        &self,
        call: Request<pb::CutLinksRequest>,
    ) -> Result<Response<pb::CutLinksReply>, Status> {
        self.allow_fault(&call)?;
        let to = self.nodes(&call.get_ref().drop_to).map_err(no_such_node)?;
        let from = self.nodes(&call.get_ref().drop_from).map_err(no_such_node)?;
        let delay = std::time::Duration::from_micros(call.get_ref().delay_micros.into());
        tracing::warn!(?to, ?from, ?delay, "an injected fault of links");
        if call.get_ref().add {
            self.0.transport.add_faults(&to, &from, delay);
        } else {
            self.0.transport.set_faults(&to, &from, delay);
        }
        Ok(Response::new(pb::CutLinksReply {}))
    }
}
