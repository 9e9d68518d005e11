//! Faults of one node's links. Its clients are not affected.

use std::time::Duration;

use anyhow::Result;
use meridian_api::pb::CutLinksRequest;
use meridian_cluster::ClusterFile;

use crate::{Surveyor, block_on};

#[derive(Clone, Debug, PartialEq)]
pub enum LinkFault {
    /// Its link to this other node carries nothing either way, and neither end is told.
    Cut(String),
    /// What it sends to other nodes leaves this much later.
    Delay(Duration),
    Heal,
}

impl LinkFault {
    /// Faults add up until the node is healed.
    pub fn inject(&self, cluster: &ClusterFile, node: &str) -> Result<()> {
        let mut request = CutLinksRequest { add: *self != Self::Heal, ..Default::default() };
        match self {
            Self::Cut(other) => {
                request.drop_to.push(cluster.node(other)?.0.into());
                request.drop_from = request.drop_to.clone();
            }
            Self::Delay(delay) => request.delay_micros = delay.as_micros().try_into()?,
            Self::Heal => {}
        }
        let node = cluster.node(node)?.0;
        Ok(block_on(Surveyor::of_operator(cluster)?.client().cut_links(node, request))?)
    }
}
