//! Fetching and offering the cluster file. Each call has a connection of its own, so that nodes that
//! ask each other now and then do not end up with one to every other. Answers are counted by node, so each must
//! prove which it is.

use std::time::Duration;

use meridian_api::{EPOCH_HEADER, pb};
use meridian_cluster::{Address, ClusterFile, HostFile, JoinToken, Role, hash_of};
use meridian_model::{Format, NodeId};
use tonic::{Response, Status};

use crate::dial::{Admin, Dialer};
use crate::keyring::{Holder, Keyring};
use crate::{Cause, Credentials, SetupError};

pub struct Courier {
    dialer: Dialer,
    patience: Duration,
}

impl Courier {
    /// To fetch takes an auditor, and to offer an operator.
    pub fn new(cluster: &ClusterFile, role: Role, patience: Duration) -> Result<Self, SetupError> {
        Ok(Self {
            dialer: Dialer::new(cluster, Keyring::of(cluster, Holder::Client(role))?),
            patience,
        })
    }

    /// For one of the cluster's nodes, which shows its certificate. It may fetch and offer.
    /// It has no token, and calls revoked nodes too, which may have been restored with an old file.
    pub fn of_node(
        cluster: &ClusterFile,
        node: NodeId,
        patience: Duration,
    ) -> Result<Self, SetupError> {
        Ok(Self {
            dialer: Dialer::new(cluster, Keyring::of(cluster, Holder::node(cluster, node))?),
            patience,
        }
        .with_revoked())
    }

    /// See [`Client::with_revoked`](crate::Client::with_revoked).
    pub fn with_revoked(self) -> Self {
        self.dialer.allow_revoked();
        self
    }

    /// The node's file, if it has any history that `ours` lacks. It may turn out not to continue ours.
    pub async fn fetch(&self, node: NodeId, ours: &ClusterFile) -> Result<Option<String>, Cause> {
        Ok(self.compare(node, ours).await?.text)
    }

    /// As [`Self::fetch`], but a node that is behind is given our file. If it cannot take that, its own is returned.
    pub async fn reconcile(
        &self,
        node: NodeId,
        ours: &ClusterFile,
    ) -> Result<Option<String>, Cause> {
        let theirs = self.compare(node, ours).await?;
        if let (true, Ok(text)) = (theirs.is_behind, ours.to_text())
            && self.offer(node, &text).await?.is_some()
        {
            return self.fetch_any(node).await;
        }
        Ok(theirs.text)
    }

    /// The format of the node's release, or 0 if that is below 28. Unlike its status, this takes no token.
    pub async fn format(&self, node: NodeId, ours: &ClusterFile) -> Result<Format, Cause> {
        Ok(self.compare(node, ours).await?.format)
    }

    /// Whether the node is of our cluster, and has heard from `founder`.
    pub async fn has_heard_from(
        &self,
        node: NodeId,
        founder: NodeId,
        ours: &ClusterFile,
    ) -> Result<bool, Cause> {
        let asked = pb::GetClusterFileRequest { founder: Some(founder.into()), ..known(ours) };
        let said = self.call(node, async |mut admin| admin.get_cluster_file(asked).await).await?;
        let is_ours =
            |it: String| ClusterFile::parse(&it, &ours.path).is_ok_and(|it| it.id == ours.id);
        Ok(said.has_heard_from_founder && said.text.is_none_or(is_ours))
    }

    /// The node's file, however old it is.
    pub async fn fetch_any(&self, node: NodeId) -> Result<Option<String>, Cause> {
        let known = pb::GetClusterFileRequest::default();
        Ok(self.call(node, async |mut admin| admin.get_cluster_file(known).await).await?.text)
    }

    async fn compare(
        &self,
        node: NodeId,
        ours: &ClusterFile,
    ) -> Result<pb::GetClusterFileReply, Cause> {
        self.call(node, async |mut admin| admin.get_cluster_file(known(ours)).await).await
    }

    /// Returns why the node's history rules the file out, or `None` once the node has saved it.
    pub async fn offer(&self, node: NodeId, text: &str) -> Result<Option<String>, Cause> {
        let offer = pb::OfferClusterFileRequest { text: text.to_owned() };
        Ok(self.call(node, async |mut admin| admin.offer_cluster_file(offer).await).await?.conflict)
    }

    /// As [`Self::offer`], for a file that may have revoked our own token. A node ends a token before it saves the
    /// file, so its denial counts only if that shows the epoch.
    pub async fn hand_over(
        &self,
        node: NodeId,
        text: &str,
        epoch: u32,
    ) -> Result<Option<String>, Cause> {
        let offer = pb::OfferClusterFileRequest { text: text.to_owned() };
        let saved =
            |it: &Status| it.metadata().get(EPOCH_HEADER)?.to_str().ok()?.parse::<u32>().ok();
        let call = async |mut admin: Admin| match admin.offer_cluster_file(offer).await {
            Err(denial) if saved(&denial) >= Some(epoch) => Ok(Response::new(Default::default())),
            answer => answer,
        };
        Ok(self.call(node, call).await?.conflict)
    }

    /// Asks for a promise, or for a change to be accepted. It takes an operator.
    pub async fn vote(
        &self,
        request: pb::VoteOnChangeRequest,
    ) -> Result<pb::VoteOnChangeReply, Cause> {
        let countersignature = self.dialer.countersignature();
        let request = pb::VoteOnChangeRequest { countersignature, ..request };
        self.call(request.node as NodeId, async |mut admin| admin.vote_on_change(request).await)
            .await
    }

    /// Leaves what the token has sealed with a node. It takes an operator.
    pub async fn invite(
        &self,
        node: NodeId,
        name: &str,
        token: &JoinToken,
        sealed: &[u8],
    ) -> Result<(), Cause> {
        let bearer_hash = hash_of(token.bearer().expose().as_bytes()).to_vec();
        let request =
            pb::InviteRequest { bearer_hash, sealed: sealed.to_vec(), name: name.to_owned() };
        self.call(node, async |mut admin| admin.invite(request).await).await.map(drop)
    }

    async fn call<R>(
        &self,
        node: NodeId,
        call: impl AsyncFnOnce(Admin) -> Result<Response<R>, Status>,
    ) -> Result<R, Cause> {
        self.dialer.look_up(node).await?;
        let exchange = async {
            let answer = call(self.dialer.connect_exactly(node).await?.admin).await;
            answer.map(Response::into_inner).map_err(|it| Cause::of(&self.dialer.label(node), &it))
        };
        tokio::time::timeout(self.patience, exchange).await.unwrap_or(Err(Cause::NoAnswer))
    }
}

fn known(ours: &ClusterFile) -> pb::GetClusterFileRequest {
    pb::GetClusterFileRequest { epoch: ours.epoch, digest: ours.history_digest(), founder: None }
}

/// What was left for this token with the node at `address`. The node then has it no more.
pub async fn fetch_host_file(
    address: &Address,
    token: &JoinToken,
    patience: Duration,
) -> Result<HostFile, SetupError> {
    let bearer = token.bearer().expose().clone();
    let credentials = Credentials { ca_pem: String::new(), token: bearer.clone() };
    let credentials = Some(&credentials).filter(|_| token.is_for_tls());
    let mut dialer = Dialer::of_seeds(std::slice::from_ref(address), credentials)?;
    dialer.is_joining = true;
    let exchange = async {
        let answer = dialer.connect(0).await?.admin.join(pb::JoinRequest { bearer }).await;
        let sealed = answer.map_err(|it| Cause::of(&dialer.label(0), &it))?.into_inner().sealed;
        let forged = || format!("{address} has answered with what this token did not seal");
        token.open(sealed).ok_or_else(|| Cause::Connection(forged().into()))
    };
    let answer = tokio::time::timeout(patience, exchange).await.unwrap_or(Err(Cause::NoAnswer));
    answer.map_err(|it| SetupError::Discovery(it.into_error(false)))
}
