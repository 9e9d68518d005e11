//! The transfers that wait because cluster files have parted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::join_all;
use meridian_client::{Courier, Role};
use meridian_cluster::ClusterFile;
use meridian_model::NodeId;

use crate::{Survey, block_on};

const FETCH_WAIT: Duration = Duration::from_secs(2);

impl Survey<'_> {
    /// Two leaders between which no frame can pass until the files are mended, and the way out, in words.
    pub fn parted_leaders(&self) -> Result<Option<String>> {
        let leaders = (0..self.cluster.groups).filter_map(|group| Some(self.leader(group)?.0));
        // Of the leaders with one file, the one with the highest number is missing from the most others.
        let mut by_digest = BTreeMap::new();
        for node in BTreeSet::from_iter(leaders) {
            if let Ok(status) = &self.nodes[usize::from(node)] {
                by_digest.insert(&status.history_digest, node);
            }
        }
        if by_digest.len() < 2 {
            return Ok(None);
        }
        let courier = Courier::new(self.cluster, Role::Auditor, FETCH_WAIT)?;
        let fetch = async |&node: &NodeId| {
            let text = courier.fetch_any(node).await.ok()??;
            Some((node, ClusterFile::parse(&text, &self.cluster.path).ok()?))
        };
        let files = block_on(join_all(by_digest.values().map(fetch)));
        let files = || files.iter().flatten();
        let mut pairs = files().flat_map(|ours| files().map(move |theirs| (ours, theirs)));
        let apart = pairs.find(|((node, ours), (_, theirs))| {
            let is_unknown = usize::from(*node) >= theirs.nodes.len()
                || ours.roster().contradicts(theirs.roster().file_version());
            is_unknown && ours.extended_by(theirs).is_err()
        });
        Ok(apart.map(|((one, _), (other, _))| {
            format!(
                "{} and {} both lead groups, but cannot talk, since their cluster files have parted. \
                 Transfers between those groups wait until all nodes are given one file: see \"The \
                 cluster files have parted\" in the runbook. Erase nothing.",
                self.name(*one),
                self.name(*other)
            )
        }))
    }
}
