//! Has the nodes agree on the next epoch, as the proposer of [`ClusterFile::vote`].
//!
//! Two majorities of one epoch share a node, so only one change can ever follow it. A change that an
//! interrupted command may have got a majority for is found here, and is the one that is chosen.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use meridian_api::pb::VoteOnChangeRequest;
use meridian_client::{Cause, Courier};
use meridian_cluster::{
    Change, ClusterFile, Electorate, EpochSignature, Secrets, Vote, ballot_above,
};
use meridian_model::NodeId;

use crate::publish::{is_beside, parted, with_authority};
use crate::{Canvass, Survey, Surveyor, block_on, running};

/// For nodes that are just starting.
const MAJORITY_WAIT: Duration = Duration::from_secs(5);
const RETRY_PAUSE_MS: std::ops::Range<u64> = 20..300;
/// How often a command lets itself be outbid by others.
const BIDS_MAX: u32 = 30;

/// Who must take a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quorum<'a> {
    Majority,
    /// The operator's word that the nodes which do not answer are not running.
    ThoseThatAnswer,
    /// The same for just these nodes, which are being written off.
    Without(&'a [NodeId]),
}

pub(crate) struct Proposer<'a> {
    pub base: &'a ClusterFile,
    pub courier: &'a Courier,
    pub quorum: Quorum<'a>,
}

/// Who votes in one attempt.
struct Assembly {
    electorate: Electorate,
    /// Those whose votes we cast ourselves, in their data folders.
    by_folder: BTreeSet<NodeId>,
}

/// Why a phase did not get its majority.
enum Setback {
    /// A node already has a later epoch.
    Past,
    Outbid(u64),
    /// By node: why it did not vote.
    TooFew(BTreeMap<NodeId, String>),
}

impl Proposer<'_> {
    /// The change that follows the base, which need not be `ours`, and the signed file that it makes.
    /// `None` if nodes already follow one.
    pub fn choose(
        &self,
        ours: &Change,
        canvass: &Canvass,
    ) -> Result<Option<(Change, ClusterFile)>> {
        let mut assembly = self.assemble(canvass)?;
        let (deadline, mut bids) = (Instant::now() + MAJORITY_WAIT, 0);
        let (mut ballot, mut is_proposed) = (ballot_above(0, rand::random()), false);
        while assembly.electorate.nodes().next().is_some() {
            let setback = match self.ask(&assembly, ballot, None, None)? {
                Ok(promises) => {
                    let latest = promises.into_iter().max_by_key(|vote| vote.accepted);
                    let Vote { change, signature, .. } = latest.unwrap_or_default();
                    let change = change.unwrap_or(ours.clone());
                    is_proposed |= change.repeats(ours);
                    match self.ask(&assembly, ballot, Some(&change), signature)? {
                        Ok(votes) => return self.conclude(change, votes).map(Some),
                        Err(setback) => {
                            // No ballot may be used for two changes.
                            ballot = ballot_above(ballot, rand::random());
                            setback
                        }
                    }
                }
                Err(setback) => setback,
            };
            let outcome = match is_proposed {
                false => "Nothing was changed.",
                true => "The change may yet be completed by the next command, so repeat this one.",
            };
            std::thread::sleep(Duration::from_millis(rand::random_range(RETRY_PAUSE_MS)));
            match setback {
                Setback::Past => return Ok(None),
                Setback::Outbid(_) if bids == BIDS_MAX => {
                    bail!(
                        "others keep proposing changes of the cluster file: try again.\n{outcome}"
                    )
                }
                Setback::Outbid(theirs) => {
                    (ballot, bids) = (ballot_above(theirs, rand::random()), bids + 1)
                }
                Setback::TooFew(why) if Instant::now() > deadline => bail!(
                    "a change of the cluster file needs a majority of the nodes, and {}.\n{outcome} \
                     Start those nodes, or mend the network. If they are gone for good, see the runbook.",
                    self.describe(&why)
                ),
                Setback::TooFew(_) => assembly = self.assemble(&Canvass::of(self.base)?)?,
            }
        }
        self.conclude(ours.clone(), Vec::new()).map(Some)
    }

    fn conclude(&self, change: Change, votes: Vec<Vote>) -> Result<(Change, ClusterFile)> {
        let signatures = votes.into_iter().filter_map(|vote| vote.signature);
        let next = self.base.with(&change)?.with_signatures(signatures);
        Ok((change, with_authority(next)))
    }

    fn assemble(&self, canvass: &Canvass) -> Result<Assembly> {
        let (mut electorate, mut by_folder) = (self.base.electorate(), BTreeSet::new());
        if !electorate.has_majority(|node| canvass.has_answered(node)) {
            by_folder = self.within_reach(canvass);
        }
        let is_present = |node| canvass.has_answered(node) || by_folder.contains(&node);
        if !electorate.has_majority(is_present) {
            match self.quorum {
                Quorum::ThoseThatAnswer => electorate.strike_out(|node| !is_present(node)),
                Quorum::Without(lost) => {
                    electorate.strike_out(|node| !is_present(node) && lost.contains(&node));
                }
                Quorum::Majority if electorate.nodes().any(is_present) => {
                    let gone = canvass.written_off()?;
                    electorate.strike_out(|node| !is_present(node) && gone.contains(&node));
                }
                Quorum::Majority => {}
            }
            let goes_on =
                electorate.has_majority(is_present) || electorate.nodes().next().is_none();
            if let Some(secrets) =
                self.base.secrets().filter(|_| goes_on && self.base.wants_proof())
            {
                self.check_authority(&secrets).context(
                    "most nodes do not answer, and the others take a change without them only if \
                     `ca.key` has signed it",
                )?;
            }
        }
        Ok(Assembly { electorate, by_folder })
    }

    /// Fails unless `ca.key` is at hand, and every voter that answers would take its signature.
    fn check_authority(&self, secrets: &Secrets) -> Result<()> {
        let (signer, surveyor) = (secrets.check_authority()?, Surveyor::new(self.base)?);
        let answers = surveyor.survey().nodes;
        let distrusts = |node: NodeId| {
            answers[usize::from(node)].as_ref().is_ok_and(|it| !it.authorities.contains(&signer))
        };
        let names = self.base.active_nodes().filter(|it| distrusts(it.0));
        let names = Vec::from_iter(names.map(|it| it.1.name.as_str())).join(", ");
        ensure!(
            names.is_empty(),
            "{names}: its authority is not trusted there yet. Copy ca.pem, wait a second, and repeat \
             this command"
        );
        Ok(())
    }

    /// The silent nodes of a cluster on this host whose data folders are beside our file, and which
    /// are stopped or read that very file. A vote is no more than a record in such a folder.
    fn within_reach(&self, canvass: &Canvass) -> BTreeSet<NodeId> {
        let readers = running(&self.base.path);
        let here = self.base.active_nodes().filter(|&(id, node)| {
            !canvass.has_answered(id)
                && (canvass.is_stopped(id) || readers.contains_key(&node.name))
                && is_beside(self.base, id)
        });
        here.map(|it| it.0).collect()
    }

    /// One phase. It returns the votes of a majority as soon as it has them. `accepted` shows that a voter has
    /// taken the change before, so that it may be in another's name.
    fn ask(
        &self,
        Assembly { electorate, by_folder }: &Assembly,
        ballot: u64,
        change: Option<&Change>,
        accepted: Option<EpochSignature>,
    ) -> Result<Result<Vec<Vote>, Setback>> {
        let text = change.map(Change::to_text).transpose().map_err(|why| anyhow!(why))?;
        let mut base = self.base.clone();
        base.signatures.extend(accepted);
        let request = VoteOnChangeRequest {
            node: 0,
            base: base.to_text()?,
            ballot,
            change: text,
            ..Default::default()
        };
        let ask = async |node: NodeId| {
            if by_folder.contains(&node) {
                let vote = self.vote_for(node, ballot, change);
                return Ok((node, vote.map(Some).map_err(|error| error.to_string())));
            }
            let request = VoteOnChangeRequest { node: node.into(), ..request.clone() };
            self.ask_node(request).await.map(|answer| (node, answer))
        };
        block_on(async {
            let mut answers: FuturesUnordered<_> = electorate.nodes().map(ask).collect();
            let (mut votes, mut failures) = (BTreeMap::new(), BTreeMap::new());
            while let Some(answer) = answers.next().await {
                match answer? {
                    (_, Ok(None)) => return Ok(Err(Setback::Past)),
                    (node, Ok(Some(vote))) if vote.promised == ballot => {
                        _ = votes.insert(node, vote)
                    }
                    (_, Ok(Some(vote))) => return Ok(Err(Setback::Outbid(vote.promised))),
                    (node, Err(why)) => _ = failures.insert(node, why),
                }
                if electorate.has_majority(|node| votes.contains_key(&node)) {
                    return Ok(Ok(votes.into_values().collect()));
                }
            }
            Ok(Err(Setback::TooFew(failures)))
        })
    }

    fn vote_for(&self, node: NodeId, ballot: u64, change: Option<&Change>) -> Result<Vote> {
        let node = &self.base.nodes[usize::from(node)];
        let signer = self.base.secrets().map(|it| it.node_signer(&node.name)).transpose()?;
        let folder = self.base.locate(&node.data_dir);
        Ok(self.base.signed_vote((&folder, signer.as_ref()), ballot, change)?)
    }

    /// Its vote, `None` if it has a later epoch, or why it gave neither. The outer error ends the command.
    async fn ask_node(&self, request: VoteOnChangeRequest) -> Result<Result<Option<Vote>, String>> {
        let name = &self.base.nodes[request.node as usize].name;
        let reply = match self.courier.vote(request).await {
            Ok(reply) => reply,
            Err(denial @ Cause::Denied(_)) => return Err(denial).context("access denied"),
            Err(cause) => return Ok(Err(cause.to_string())),
        };
        if let Some(why) = reply.conflict {
            return Err(parted(name, &why));
        }
        let change = reply.change.as_deref().map(Change::parse).transpose();
        let signature = EpochSignature::parse(&reply.signature);
        let vote =
            |change| Vote { promised: reply.promised, accepted: reply.accepted, change, signature };
        Ok(change.map(|change| (!reply.is_past).then(|| vote(change))))
    }

    fn describe(&self, failures: &BTreeMap<NodeId, String>) -> String {
        const NAMES_MAX: usize = 8;
        let names = failures.keys().map(|&node| &*self.base.nodes[usize::from(node)].name);
        let names = names.take(NAMES_MAX).collect::<Vec<_>>().join(", ");
        let more = if failures.len() > NAMES_MAX { " and others" } else { "" };
        let example = failures.values().next().map_or("", String::as_str);
        format!("{names}{more} did not vote ({example})")
    }
}

impl Survey<'_> {
    /// The nodes that an operator has declared lost, as long as nothing shows that they have come back since.
    /// One that has may now be only cut off, and must keep its vote.
    pub(crate) fn written_off(&self) -> BTreeSet<NodeId> {
        let groups =
            (0..self.cluster.groups).filter_map(|group| Some((group, self.elected(group)?.1)));
        let leaders = BTreeMap::from_iter(groups);
        let retired_in = |node: NodeId| self.cluster.nodes[usize::from(node)].retired;
        let mut gone = BTreeSet::new();
        for fence in &self.cluster.write_offs {
            let leaders = || fence.groups.iter().filter_map(|it| leaders.get(it));
            let votes = |node: NodeId| leaders().any(|it| it.voters.contains(&node.into()));
            // One voter too few is a drop.
            let is_short = leaders().any(|it| {
                it.voters.len() as u32 + 1 < it.logged_count.unwrap_or(self.cluster.replicas)
            });
            let is_back =
                |&it: &NodeId| retired_in(it).is_none() && self.nodes[usize::from(it)].is_ok();
            let is_being_replaced =
                fence.nodes.iter().any(|&it| retired_in(it) > Some(fence.epoch))
                    && leaders().next().is_some()
                    && !fence.nodes.iter().any(is_back);
            gone.extend(
                fence.nodes.iter().filter(|&&it| (is_short || is_being_replaced) && !votes(it)),
            );
        }
        gone
    }
}
