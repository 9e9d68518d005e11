//! Changing the cluster file of a running cluster, from any copy of it.
//!
//! A change counts once a majority of the nodes has taken it: see `propose`. Only then does it get
//! into any copy of the file, and only then do its new nodes get keys.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use meridian_client::{Cause, Courier, Role};
use meridian_cluster::{Change, ClusterFile, Error, Followers, TOKEN_VARIABLE, Verifier};
use meridian_model::NodeId;
use tokio::time::sleep;

use crate::propose::Proposer;
use crate::{Quorum, Surveyor, block_on};

pub(crate) const FETCH_WAIT: Duration = Duration::from_secs(2);
/// It takes two syncs, on a disk that may be busy.
const OFFER_WAIT: Duration = Duration::from_secs(10);
const OFFER_PAUSE: Duration = Duration::from_millis(100);
/// For a node that has just let [`FETCH_WAIT`] pass.
const SILENT_WAIT: Duration = Duration::from_secs(1);

/// What the running nodes have.
pub struct Canvass {
    /// Our copy, with all the epochs that continue it.
    pub newest: ClusterFile,
    answered: Vec<NodeId>,
    /// Those to which no connection could be made, as opposed to those that were slow.
    stopped: Vec<NodeId>,
    /// A node whose file does not, and why.
    parted: Option<anyhow::Error>,
}

impl Canvass {
    pub fn of(ours: &ClusterFile) -> Result<Self> {
        let (answered, stopped) = (Vec::new(), Vec::new());
        let mut canvass = Self { newest: ours.clone(), answered, stopped, parted: None };
        let verifier = ours.secrets().map(|it| it.verifier()).transpose()?;
        let (mut asked, mut files, mut followers) = (0, Vec::new(), Followers::default());
        // The answers may name more nodes, and those may know of later epochs still.
        while asked < canvass.newest.nodes.len() {
            let nodes = asked as NodeId..canvass.newest.nodes.len() as NodeId;
            asked = canvass.newest.nodes.len();
            for (text, nodes) in canvass.ask(nodes)? {
                let theirs = ClusterFile::parse(&text, &ours.path);
                files.push((nodes[0], theirs.inspect(|it| followers.note(&nodes, it))));
            }
            files.sort_by_key(|(node, theirs)| (theirs.as_ref().ok().map(|it| it.epoch), *node));
            canvass.take(&files, verifier.as_ref(), &followers);
        }
        canvass.answered.retain(|&node| !canvass.newest.is_node_revoked(node));
        Ok(canvass)
    }

    /// Returns the files that differ from ours, each with the nodes that have it.
    fn ask(&mut self, nodes: Range<NodeId>) -> Result<BTreeMap<String, Vec<NodeId>>> {
        let courier = Courier::new(&self.newest, Role::Auditor, FETCH_WAIT)?;
        // Whoever has a revoked node's key and address would be sent our token.
        let nodes = Vec::from_iter(nodes.filter(|&node| !self.newest.is_node_revoked(node)));
        let ask = nodes.iter().map(|&node| courier.fetch(node, &self.newest));
        let mut texts = BTreeMap::<_, Vec<_>>::new();
        let answers = block_on(join_all(ask));
        // One node may be wrong about a token. If most deny it, they must not pass for silent.
        let mut denials = answers
            .iter()
            .filter_map(|it| it.as_ref().err().filter(|it| matches!(it, Cause::Denied(_))));
        if denials.clone().count() > self.answered.len() + answers.iter().flatten().count()
            && let Some(denial) = denials.next()
        {
            bail!(
                "access denied: {denial}\nTo ask the nodes, a command uses {TOKEN_VARIABLE}, or else the \
                 weakest token in its folder of secrets. Replace or remove that one."
            );
        }
        for (id, answer) in nodes.into_iter().zip(answers) {
            if matches!(answer, Err(Cause::Connection(_))) {
                self.stopped.push(id);
            }
            let Ok(text) = answer else { continue };
            self.answered.push(id);
            if let Some(text) = text {
                texts.entry(text).or_default().push(id);
            }
        }
        Ok(texts)
    }

    /// A command signs what it builds on, so it wants the same proof as a node.
    fn take(
        &mut self,
        files: &[(NodeId, Result<ClusterFile, Error>)],
        verifier: Option<&Verifier>,
        followers: &Followers,
    ) {
        let extended =
            |ours: &ClusterFile, theirs| ours.extended_on_proof(theirs, verifier, followers);
        for theirs in files.iter().flat_map(|it| &it.1) {
            if theirs.epoch > self.newest.epoch
                && let Ok(newest) = extended(&self.newest, theirs)
            {
                self.newest = newest;
            }
        }
        let mut heeded = files.iter().filter(|it| !self.newest.is_node_revoked(it.0));
        self.parted = heeded.find_map(|(node, theirs)| {
            let name = &self.newest.nodes[usize::from(*node)].name;
            match theirs.as_ref().map(|theirs| extended(&self.newest, theirs)) {
                Ok(Ok(_)) => None,
                Ok(Err(error @ Error::Unproved { .. })) => Some(anyhow!(
                    "{name} has a newer cluster file, but {error}, and to every node's. Otherwise \
                     stop {name}, and give it this host's file"
                )),
                Ok(Err(error)) => Some(parted(name, &error)),
                Err(error) => Some(parted(name, error)),
            }
        });
    }

    pub fn has_answered(&self, node: NodeId) -> bool {
        self.answered.binary_search(&node).is_ok()
    }

    pub(crate) fn is_stopped(&self, node: NodeId) -> bool {
        self.stopped.binary_search(&node).is_ok()
    }

    /// The silent voters that a change can do without, if it must, since an operator has declared them lost.
    pub fn written_off(&self) -> Result<BTreeSet<NodeId>> {
        if self.newest.electorate().has_majority(|node| self.has_answered(node)) {
            return Ok(BTreeSet::new());
        }
        let mut gone = Surveyor::new(&self.newest)?.survey().written_off();
        gone.retain(|&node| !self.has_answered(node));
        Ok(gone)
    }

    pub fn check_none_parted(&mut self) -> Result<()> {
        self.parted.take().map_or(Ok(()), Err)
    }

    /// Saves what was learned in our copy, so that a change can be based on it.
    pub fn catch_up(mut self) -> Result<Self> {
        self.check_none_parted()?;
        self.newest = self.newest.adopt(&self.newest)?;
        Ok(self)
    }

    /// Makes the next epoch, and gives it to the nodes. Returns it, and the names of those that did not
    /// take it. They will fetch it from a peer, unless none is running.
    pub fn publish(&self, change: &Change) -> Result<(ClusterFile, Vec<String>)> {
        self.publish_by(change, Quorum::Majority)
    }

    pub fn publish_by(
        &self,
        change: &Change,
        quorum: Quorum,
    ) -> Result<(ClusterFile, Vec<String>)> {
        self.publish_for(|_| Ok(change.tagged()), quorum)
    }

    /// For a change that depends on the epoch which it follows. If another comes first, it is made afresh.
    pub fn publish_for(
        &self,
        mut change_of: impl FnMut(&ClusterFile) -> Result<Change>,
        quorum: Quorum,
    ) -> Result<(ClusterFile, Vec<String>)> {
        let _lock = self.newest.lock_for_change()?;
        let mut base = with_authority(self.newest.adopt(&self.newest)?);
        loop {
            let ours = Change { by: base.own_operator()?, ..change_of(&base)? };
            if let Some(secrets) = base.secrets().filter(|_| !ours.add.is_empty()) {
                secrets.check_authority()?;
            }
            let wanted = self.check(&base, &ours)?;
            let courier = Courier::new(&base, Role::Operator, OFFER_WAIT)?;
            let proposer = Proposer { base: &base, courier: &courier, quorum };
            let (next, other) = match proposer.choose(&ours, self)? {
                Some((chosen, next)) => (next, Some(chosen).filter(|it| !it.repeats(&ours))),
                // Another command may have completed our change for us.
                None => match Self::of(&base)?.newest {
                    newest if wanted.check_successor(&newest).is_ok() => (newest, None),
                    _ => bail!("someone else has just changed the cluster file: try again"),
                },
            };
            // The keys first, since a change that is in the file is never completed again.
            let certified = next.certify_joiners(wanted.epoch);
            let Some(other) = other else {
                certified?;
                let next = base.adopt(&next)?;
                return self.hand_out(&base, &next, quorum).map(|missed| (next, missed));
            };
            let next = base.adopt(&next)?;
            self.hand_out(&base, &next, quorum)?;
            // New pins make no difference to what an operator means by a change of the nodes.
            if !(other.add.is_empty() && other.retire.is_empty() && ours.pin.is_empty()) {
                let keys =
                    certified.err().map_or(String::new(), |it| format!(" (with no keys: {it})"));
                bail!(
                    "another command, which may have been interrupted, came first. Its change is now \
                     epoch {}: it {}{keys}.\nYours was not made: if it is still wanted, try again",
                    next.epoch,
                    other.describe()
                );
            }
            base = next;
        }
    }

    /// Returns the names of the nodes of `base` that did not take `next`. It fails if some run, and none took it.
    fn hand_out(
        &self,
        base: &ClusterFile,
        next: &ClusterFile,
        quorum: Quorum,
    ) -> Result<Vec<String>> {
        let (courier, text) = (Courier::new(base, Role::Operator, OFFER_WAIT)?, next.to_text()?);
        // One that is being drained still votes in its groups, and takes tokens.
        let is_draining = |id| self.has_answered(id) && !next.is_node_revoked(id);
        let nodes =
            || (0..).zip(&base.nodes).filter(|it| it.1.retired.is_none() || is_draining(it.0));
        // A node that was slow may be gone. It gets less time, unless the change needed the votes of such nodes.
        let were_needed = quorum == Quorum::Majority
            && !base.electorate().has_majority(|node| self.has_answered(node));
        let brief = Courier::new(base, Role::Operator, SILENT_WAIT)?;
        let offer = |node| match were_needed
            || self.answered.is_empty()
            || self.has_answered(node)
            || self.is_stopped(node)
        {
            true => courier.hand_over(node, &text, next.epoch),
            false => brief.hand_over(node, &text, next.epoch),
        };
        let answers = block_on(join_all(nodes().map(|(id, _)| offer(id))));
        let (mut missed, mut is_taken, mut refusal) = (Vec::new(), false, None);
        for ((id, node), answer) in nodes().zip(answers) {
            is_taken |= is_beside(next, id) || matches!(answer, Ok(None) | Err(Cause::Denied(_)));
            match answer {
                Ok(None) => {}
                Ok(Some(why)) => return Err(parted(&node.name, &why)),
                Err(cause) => {
                    missed.push(node.name.clone());
                    refusal = refusal.or(self.has_answered(id).then_some(cause));
                }
            }
        }
        if let Some(cause) = refusal.filter(|_| !is_taken) {
            bail!(
                "the change is epoch {} of {}, but no node has taken it ({cause}). Copy that file to each",
                next.epoch,
                next.path.display()
            );
        }
        Ok(missed)
    }

    /// Offers the newest file to every node that answered. The next survey shows who took it.
    pub fn spread(&self) -> Result<()> {
        self.offer_to(&self.answered, Courier::new(&self.newest, Role::Operator, OFFER_WAIT)?)
    }

    /// For a recovery, which may need a revoked node that no living peer would tell. Most are long gone.
    pub fn spread_with_revoked(&self) -> Result<()> {
        let nodes = (0..).take(self.newest.nodes.len());
        self.spread()?;
        self.offer_to(
            &Vec::from_iter(nodes.filter(|&it| self.newest.is_node_revoked(it))),
            Courier::new(&self.newest, Role::Operator, FETCH_WAIT)?.with_revoked(),
        )
    }

    fn offer_to(&self, nodes: &[NodeId], courier: Courier) -> Result<()> {
        let text = with_authority(self.newest.clone()).to_text()?;
        block_on(join_all(nodes.iter().map(|&node| courier.offer(node, &text))));
        Ok(())
    }
}

/// Returns once most voters have saved the file. Until then, a token that it revokes could still win their votes.
pub fn hand_to_most(file: &ClusterFile, written_off: &BTreeSet<NodeId>) -> Result<()> {
    let (courier, text) = (Courier::new(file, Role::Operator, OFFER_WAIT)?, file.to_text()?);
    let offer = async |node| {
        let began = Instant::now();
        let has_it = loop {
            match courier.hand_over(node, &text, file.epoch).await {
                Ok(None) => break true,
                // It has the file from a peer, and may be saving it.
                Err(Cause::Denied(_)) if began.elapsed() < OFFER_WAIT => sleep(OFFER_PAUSE).await,
                _ => break save_beside(file, node),
            }
        };
        has_it.then_some(node)
    };
    // New nodes that have not started may have gained their full votes by this very epoch.
    let (mut voters, mut holders) =
        ([file.electorate(), file.previous_electorate()], BTreeSet::new());
    voters.iter_mut().for_each(|it| it.strike_out(|node| written_off.contains(&node)));
    let mut answers: FuturesUnordered<_> = voters[0].nodes().map(offer).collect();
    while !voters.iter().any(|it| it.has_majority(|node| holders.contains(&node))) {
        let Some(answer) = block_on(answers.next()) else {
            bail!(
                "most nodes have yet to save epoch {} of the cluster file. Start or mend them, and \
                 repeat this command. If it revokes your own token, use another operator's",
                file.epoch
            );
        };
        holders.extend(answer);
    }
    Ok(())
}

/// Whether the node is of a cluster on this host, and has its data folder beside this copy of the file.
pub(crate) fn is_beside(file: &ClusterFile, node: NodeId) -> bool {
    let folder = file.locate(&file.nodes[usize::from(node)].data_dir);
    file.is_local() && file.remembered_in(&folder).is_some()
}

/// Whether the node will start by this file's epochs, whichever copy of it in this folder it is given.
fn save_beside(file: &ClusterFile, node: NodeId) -> bool {
    let folder = file.locate(&file.nodes[usize::from(node)].data_dir);
    is_beside(file, node) && file.extend_remembered_in(&folder).is_ok()
}

/// Signed by `ca.key`, if that is at hand. Any node then takes it, however far behind it is.
pub(crate) fn with_authority(file: ClusterFile) -> ClusterFile {
    match file.secrets().filter(|_| file.wants_proof()).map(|it| it.authority_signer()) {
        Some(Ok(authority)) => file.signed_by_authority(&authority),
        _ => file,
    }
}

pub(crate) fn parted(node: &str, why: &impl std::fmt::Display) -> anyhow::Error {
    anyhow!("{node}'s cluster file has parted from this one; see the runbook ({why})")
}
