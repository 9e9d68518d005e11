//! What can never change: the cluster's shape, the backup that it was founded on, and what each node was when it joined.
//!
//! Where a wallet is, and who may vote on it, is computed from these. So a data folder remembers
//! them, and two nodes talk only if they agree on them.

use meridian_model::{Format, NodeId};

use crate::{ClusterFile, Error, Node, Restored, Result};

/// A digest for each length of the list of nodes, so that a copy can check any shorter one.
#[derive(Clone, Debug, Default)]
pub struct Roster {
    epoch: u32,
    /// The last epoch that revoked a token, or 0.
    pub revoked_in: u32,
    digests: Vec<Digest>,
}

type Digest = [u8; 6];

/// How far a copy of the file has got, in a few bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FileVersion {
    pub epoch: u32,
    pub nodes: u16,
    pub digest: Digest,
}

impl Roster {
    pub fn file_version(&self) -> FileVersion {
        let digest = self.digests.last().copied().unwrap_or_default();
        FileVersion { epoch: self.epoch, nodes: self.digests.len() as u16, digest }
    }

    /// Whether the other copy has another shape, or means another node by some number. Of two
    /// copies, only the one with more nodes can tell.
    pub fn contradicts(&self, other: FileVersion) -> bool {
        let ours = usize::from(other.nodes).checked_sub(1).and_then(|last| self.digests.get(last));
        ours.is_some_and(|&ours| ours != other.digest)
    }
}

impl Node {
    /// All that tells it from another node with its number. Addresses may be edited, so they cannot.
    pub(crate) fn identity(&self) -> String {
        let Self { region, machine, lanes, weight, joined, tag, zone, .. } = self;
        let zone = zone.as_ref().map_or(String::new(), |zone| format!(", zone = {zone}"));
        let tag = tag.as_ref().map_or(String::new(), |tag| format!(", tag = {tag}"));
        format!(
            "region = {region}, machine = {machine}, lanes = {lanes}, weight = {weight}, \
             joined = {joined}{tag}{zone}"
        )
    }
}

/// The first format whose new clusters have a [`ClusterFile::lane_step`].
const SPREADS_REPLICAS: Format = 29;

impl ClusterFile {
    pub(crate) fn founders(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.joined == 0)
    }

    /// See [`Topology::lane_step`](meridian_model::Topology::lane_step).
    pub(crate) fn lane_step(&self) -> u32 {
        let led = self.groups.div_ceil(self.founders().count().max(1) as u32);
        let spreads = self.formats_until(0).any(|it| it.format >= SPREADS_REPLICAS)
            && self.founders().all(|node| led < node.lanes.into());
        if spreads { led } else { 0 }
    }

    fn shape(&self) -> String {
        self.shape_with(self.restored.as_ref())
    }

    pub(crate) fn shape_with(&self, origin: Option<&Restored>) -> String {
        let Self { regions, shards, groups, replicas, .. } = self;
        let founders = self.founders().count();
        let spread = if self.lane_step() > 0 { " of format 29 or later" } else { "" };
        let origin = origin.map_or(String::new(), |Restored { series, ts, .. }| {
            format!(", restored from series = {series}, ts = {ts}")
        });
        format!(
            "regions = {regions}, shards = {shards}, groups = {groups}, replicas = {replicas}, \
             {founders} founders{spread}{origin}"
        )
    }

    /// For the label of the node's data folder.
    pub fn shape_for(&self, node: NodeId) -> String {
        format!("{}; {}", self.shape(), self.nodes[usize::from(node)].identity())
    }

    pub fn roster(&self) -> Roster {
        let mut hash = ring::digest::Context::new(&ring::digest::SHA256);
        hash.update(format!("{} {}\n", self.id, self.shape()).as_bytes());
        let digests = self.nodes.iter().map(|node| {
            hash.update(format!("{}\n", node.identity()).as_bytes());
            *hash.clone().finish().as_ref().first_chunk().expect("a hash is longer")
        });
        let revoking = self.revocations.iter().filter(|it| it.token.is_some()).map(|it| it.epoch);
        let revoked_in = revoking.max().unwrap_or(0);
        Roster { epoch: self.epoch, revoked_in, digests: digests.collect() }
    }

    /// Fails if this copy has changed anything fixed since `earlier`, which `whose` has. A node with
    /// another tag is another node and no edit: that is how parted files are mended.
    pub fn check_unedited(&self, earlier: &Self, whose: &str) -> Result<()> {
        match self.fixed_difference(earlier) {
            Some((what, now, was)) => Err(self.edited(what, &now, whose, &was)),
            None => Ok(()),
        }
    }

    /// What it is of, and then what each copy has.
    pub fn fixed_difference(&self, other: &Self) -> Option<(&str, String, String)> {
        let alike = self.nodes.iter().zip(&other.nodes).filter(|(now, was)| now.tag == was.tag);
        let nodes = alike.map(|(now, was)| (&*now.name, now.identity(), was.identity()));
        let mut facts = [("the cluster", self.shape(), other.shape())].into_iter().chain(nodes);
        facts.find(|(_, now, was)| now != was)
    }

    pub fn edited(&self, what: &str, now: &str, whose: &str, was: &str) -> Error {
        let problem = format!(
            "it gives {what} `{now}`, but {whose} has `{was}`. These can never change, since \
             they decide where the data is. Nothing was changed: put the earlier values back"
        );
        Error::Faulty { path: self.path.clone(), problem }
    }
}
