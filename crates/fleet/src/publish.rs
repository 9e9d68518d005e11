//! Changing the cluster file of a running cluster, from any copy of it.
//!
//! A change counts once a majority of the nodes has taken it: see `propose`. Only then does it get
//! into any copy of the file, and only then do its new nodes get keys.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::join_all;
use meridian_client::{Cause, Courier, Role};
use meridian_cluster::{Change, ClusterFile};
use meridian_model::NodeId;

use crate::propose::Proposer;
use crate::{Quorum, block_on};

const FETCH_WAIT: Duration = Duration::from_secs(2);
/// It takes two syncs, on a disk that may be busy.
const OFFER_WAIT: Duration = Duration::from_secs(10);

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
        // The answers may name more nodes, and those may know of later epochs still.
        let mut asked = 0;
        while asked < canvass.newest.nodes.len() {
            let nodes = asked as NodeId..canvass.newest.nodes.len() as NodeId;
            asked = canvass.newest.nodes.len();
            canvass.ask(nodes)?;
        }
        Ok(canvass)
    }

    fn ask(&mut self, nodes: Range<NodeId>) -> Result<()> {
        let ours = self.newest.clone();
        let courier = Courier::new(&ours, Role::Auditor, FETCH_WAIT)?;
        let ask = nodes.clone().map(|node| courier.fetch(node, &ours));
        let mut last_seen = None;
        for (id, answer) in nodes.zip(block_on(join_all(ask))) {
            if matches!(answer, Err(Cause::Connection(_))) {
                self.stopped.push(id);
            }
            let Ok(text) = answer else { continue };
            self.answered.push(id);
            // Whoever has a revoked key could offer an epoch with a token of their own.
            let text = text.filter(|_| !self.newest.is_node_revoked(id));
            let Some(text) = text.filter(|it| last_seen.as_ref() != Some(it)) else { continue };
            let theirs = ClusterFile::parse(&text, &ours.path);
            match theirs.and_then(|theirs| self.newest.extended_by(&theirs)) {
                Ok(newest) => self.newest = newest,
                Err(error) => self.parted = Some(parted(&ours.nodes[usize::from(id)].name, &error)),
            }
            last_seen = Some(text);
        }
        Ok(())
    }

    pub fn has_answered(&self, node: NodeId) -> bool {
        self.answered.binary_search(&node).is_ok()
    }

    pub(crate) fn is_stopped(&self, node: NodeId) -> bool {
        self.stopped.binary_search(&node).is_ok()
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
    /// take it. They will fetch it from a peer, unless none did.
    pub fn publish(&self, change: &Change) -> Result<(ClusterFile, Vec<String>)> {
        self.publish_by(change, Quorum::Majority)
    }

    pub fn publish_by(
        &self,
        change: &Change,
        quorum: Quorum,
    ) -> Result<(ClusterFile, Vec<String>)> {
        let _lock = self.newest.lock_for_change()?;
        let (ours, mut base) = (change.tagged(), self.newest.adopt(&self.newest)?);
        if let Some(secrets) = base.secrets().filter(|_| !ours.add.is_empty()) {
            secrets.check_authority()?;
        }
        loop {
            let wanted = base.with(&ours)?;
            let courier = Courier::new(&base, Role::Operator, OFFER_WAIT)?;
            let proposer = Proposer { base: &base, courier: &courier, quorum };
            let (next, other) = match proposer.choose(&ours, self)? {
                Some(chosen) => (base.with(&chosen)?, Some(chosen).filter(|it| !it.repeats(&ours))),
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
                return self.hand_out(&base, &next).map(|missed| (next, missed));
            };
            let next = base.adopt(&next)?;
            self.hand_out(&base, &next)?;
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

    /// Returns the names of the nodes of `base` that did not take `next`.
    fn hand_out(&self, base: &ClusterFile, next: &ClusterFile) -> Result<Vec<String>> {
        let (courier, text) = (Courier::new(base, Role::Operator, OFFER_WAIT)?, next.to_text()?);
        let nodes = || base.active_nodes();
        let offer = async |node| match self.has_answered(node) || self.is_stopped(node) {
            true => courier.offer(node, &text).await,
            false => Err(Cause::NoAnswer),
        };
        let answers = block_on(join_all(nodes().map(|(id, _)| offer(id))));
        let mut missed = Vec::new();
        for ((_, node), answer) in nodes().zip(answers) {
            match answer {
                Ok(None) => {}
                Ok(Some(why)) => return Err(parted(&node.name, &why)),
                Err(_) => missed.push(node.name.clone()),
            }
        }
        Ok(missed)
    }

    /// Offers the newest file to every node that answered. The next survey shows who took it.
    pub fn spread(&self) -> Result<()> {
        let courier = Courier::new(&self.newest, Role::Operator, OFFER_WAIT)?;
        let text = self.newest.to_text()?;
        block_on(join_all(self.answered.iter().map(|&node| courier.offer(node, &text))));
        Ok(())
    }
}

pub(crate) fn parted(node: &str, why: &impl std::fmt::Display) -> anyhow::Error {
    anyhow::anyhow!("{node}'s cluster file has parted from this one; see the runbook ({why})")
}
