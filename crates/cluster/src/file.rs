//! The file's contents, and reading and writing it. Unknown keys are errors: a misspelt setting
//! must not quietly become its default.

use std::io::Write;
use std::net::{IpAddr, SocketAddr};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use meridian_model::{CommitWait, GroupId, NodeId, Sharding, Topology};
use meridian_time::{Span, Timestamp};
use serde::{Deserialize, Serialize};

use crate::write_off::Fence;
use crate::{
    Address, EpochSignature, Error, Result, Secrets, node_masters, pieces, placement, validate,
};

const HEADER: &str = "\
# A Meridian cluster. Paths are relative to this file, so it can be copied to every host.
# `meridian set` changes addresses and settings on every host. Change the nodes only with `add-node`,
# `drain`, `replace` and `rebalance`: where the data lives is computed from their order and history.

";
const STATE_HEADER: &str = "\
# The state of a Meridian cluster, as this host knows it. Edits have no effect: use `meridian set`.

";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    /// Where the file was read from, or will be saved.
    #[serde(skip)]
    pub path: PathBuf,
    /// Random. Data folders and peers carry it, so that clusters cannot be mixed up.
    pub id: String,
    /// Starts at 0 and rises with each change to the nodes, the pins, the settings or the credentials, and with each write-off.
    pub epoch: u32,
    /// A wallet's home is its number modulo this. Nodes may be in fewer regions, or in more.
    pub regions: u32,
    pub shards: u32,
    pub groups: u32,
    /// As founded: see [`ClusterFile::replicas_wanted`].
    pub replicas: u32,
    /// The folder of keys. Without it nothing is encrypted or authenticated.
    pub secrets: Option<PathBuf>,
    /// If this is the state of a host that has a [`HostFile`](crate::HostFile). The keys are then in that.
    pub host_file: Option<PathBuf>,
    /// If it was fetched from a node, and is on no disk. The caller then has only this certificate, and a token.
    #[serde(skip)]
    pub authority_file: Option<PathBuf>,
    /// The addresses at which it was asked for. They may be a load balancer's, and the only way in.
    #[serde(skip)]
    pub seeds: Vec<Address>,
    pub restored: Option<Restored>,
    #[serde(default)]
    pub settings: Settings,
    /// See [`crate::Upgrade`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub formats: Vec<crate::Upgrade>,
    /// Simulated sources of time, for the masters that name no real one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub references: Vec<Reference>,
    /// Those that the file lists, and then those that run inside nodes.
    #[serde(
        default,
        serialize_with = "node_masters::serialize_listed",
        skip_serializing_if = "node_masters::lists_none"
    )]
    pub masters: Vec<Master>,
    /// Indexed by [`NodeId`]: a node is retired, never removed.
    #[serde(default)]
    pub nodes: Vec<Node>,
    /// Only in the text. Once that is read, they are in the lists below.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub folded: Vec<crate::Folded>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pins: Vec<Pin>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub edits: Vec<crate::Edit>,
    /// With none, nodes accept the three tokens in their folder of secrets.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tokens: Vec<crate::Grant>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revocations: Vec<crate::Revocation>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub write_offs: Vec<Fence>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub authors: Vec<crate::Author>,
    /// What proves the last epochs to a copy that lacks them. The oldest comes first.
    #[serde(skip)]
    pub signatures: Vec<EpochSignature>,
}

/// The point of a backup that each founder restores on its own host, so that all restore the same.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Restored {
    pub series: String,
    pub ts: i64,
    /// How far the former cluster's time was ahead of the hosts' clocks. Seals need it.
    #[serde(default)]
    pub ahead_nanos: i64,
    /// The latest time that the backup had. Seals need it too, since those clocks may have been wrong.
    #[serde(default)]
    pub reached: i64,
}

/// What a later piece of a long file may have.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Lists {
    formats: Vec<crate::Upgrade>,
    references: Vec<Reference>,
    masters: Vec<Master>,
    nodes: Vec<Node>,
    folded: Vec<crate::Folded>,
    pins: Vec<Pin>,
    edits: Vec<crate::Edit>,
    tokens: Vec<crate::Grant>,
    revocations: Vec<crate::Revocation>,
    write_offs: Vec<Fence>,
    authors: Vec<crate::Author>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub commit_wait: CommitWait,
    /// How many of a region's masters may lie. The region needs twice as many and one more.
    pub liars: u32,
    /// How often a node asks each master of its region for the time.
    pub clock_poll_ms: u32,
    /// The masters tell no time below this, in seconds since 1970. It is for a ledger that is ahead of their sources.
    #[serde(skip_serializing_if = "is_default")]
    pub time_floor_s: u32,
    /// Only until `meridian migrate`.
    #[serde(skip_serializing_if = "is_default")]
    pub time_offset_s: u32,
    /// How long a node may be silent before other nodes stand in for its replicas. 0 is never.
    pub heal_after_s: u32,
    /// Without it, no process starts on a virtual machine that lacks VMClock.
    pub restores: Option<Restores>,
    /// Any majority then serves after a power cut, with no operator. It is off because one old disk could then lose
    /// transfers. Turn it on only if no disk is ever put back: see `journal/trusted-disks.md`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub trust_disks: bool,
    /// Whether processes open their control ports and obey `meridian fault`.
    pub allow_faults: bool,
    /// Whether processes may listen beyond loopback although there are no secrets.
    pub insecure: bool,
    /// For runs on one machine: nodes of different regions delay what they send each other by half
    /// of this. 0 is off.
    pub simulated_wan_round_trip_ms: u32,
}

/// The operator's word on what becomes of virtual machines. No guest can find that out for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Restores {
    /// No machine's memory is ever put back from a snapshot, or cloned.
    Never,
    /// The host gives a machine a new generation ID each time that it does either.
    Signalled,
}

impl Settings {
    /// `None` is never.
    pub fn heal_after(&self) -> Option<Span> {
        (self.heal_after_s > 0).then(|| Span::from_secs(self.heal_after_s.into()))
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            commit_wait: CommitWait::default(),
            liars: 2,
            clock_poll_ms: 100,
            time_floor_s: 0,
            time_offset_s: 0,
            heal_after_s: 300,
            restores: None,
            trust_disks: false,
            allow_faults: false,
            insecure: false,
            simulated_wan_round_trip_ms: 0,
        }
    }
}

/// A simulated source of time. It tells its host's system clock, and takes faults.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reference {
    pub name: String,
    pub region: u16,
    pub machine: String,
    /// Where it answers the masters.
    pub address: Address,
    /// Where its clock takes injected faults.
    pub control: Address,
    /// Listen on this interface instead of the addresses' own.
    pub bind: Option<IpAddr>,
    /// Only until `meridian migrate`.
    pub state_file: Option<PathBuf>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Master {
    pub name: String,
    pub region: u16,
    pub machine: String,
    /// Where it answers NTP.
    pub address: Address,
    /// Where it takes injected faults.
    pub control: Option<Address>,
    /// Listen on this interface instead of the addresses' own.
    pub bind: Option<IpAddr>,
    /// Without one, it follows the references. Without those, the masters keep time among themselves.
    pub source: Option<crate::Source>,
    /// A file in chrony's `keyfile` format, whose first key signs what it asks an NTP source.
    pub source_key: Option<PathBuf>,
    /// The node of that name runs it.
    #[serde(skip)]
    pub is_in_node: bool,
    /// These two are only in a file that `meridian migrate` has yet to accept.
    #[serde(default, skip_serializing_if = "is_default")]
    pub external: bool,
    #[serde(default, skip_serializing_if = "is_default")]
    pub keyless: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    pub name: String,
    pub region: u16,
    /// A part of its region that can fail as a whole. This is as it joined: see [`ClusterFile::zone_of`].
    pub zone: Option<String>,
    /// Processes with the same machine share a clock and fail together.
    pub machine: String,
    /// gRPC, for clients.
    pub api: Address,
    /// For other nodes.
    pub peer: Address,
    /// Metrics and the console.
    pub http: Address,
    /// Where its clock takes injected faults.
    pub control: Address,
    /// Listen on this interface instead of the addresses' own.
    pub bind: Option<IpAddr>,
    /// Relative to the file: see [`ClusterFile::locate`].
    pub data_dir: PathBuf,
    pub lanes: u16,
    /// Its size. Within a region, leaders and replicas are shared out in proportion to it.
    pub weight: u32,
    /// The epoch in which it joined: 0 for a founder.
    #[serde(default, skip_serializing_if = "is_default")]
    pub joined: u32,
    /// The epoch from which it is given no replicas.
    pub retired: Option<u32>,
    /// The epoch in which a write-off needed its copy. That undoes an earlier revocation of its certificate.
    pub survivor: Option<u32>,
    /// The epoch from which it runs a time master, and the one from which it no longer does.
    pub master_from: Option<u32>,
    pub master_until: Option<u32>,
    /// The later epochs in which it has begun to again, and ceased to, in turn.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub master_again: Vec<u32>,
    /// These two are as for a [`Master`], should it run one.
    pub source: Option<crate::Source>,
    pub source_key: Option<PathBuf>,
    /// Drawn at random when it is added, so that no other node is ever taken for it. A founder has none.
    pub tag: Option<String>,
    /// Its four addresses as it was added. Unlike those above they are history, and so are signed.
    pub added_at: Option<[Address; 4]>,
}

/// From `epoch` on, `group` is led by `node`, until a later pin or that node's retirement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pin {
    pub epoch: u32,
    pub group: GroupId,
    pub node: String,
    /// It counts as this many more ordinary groups, so its nodes are given that many fewer.
    #[serde(default, skip_serializing_if = "is_default")]
    pub extra_load: u16,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Node {
    pub fn is_active_in(&self, epoch: u32) -> bool {
        self.joined <= epoch && self.retired.is_none_or(|retired| epoch < retired)
    }
}

impl ClusterFile {
    pub fn load(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        let text = std::fs::read_to_string(path).map_err(Error::io("read", path))?;
        Self::parse(&text, &std::path::absolute(path).map_err(Error::io("find", path))?)?
            .with_host_file()
    }

    pub fn parse(text: &str, path: &Path) -> Result<Self> {
        let extend = |cluster: &mut Self, more: Lists| {
            cluster.formats.extend(more.formats);
            cluster.references.extend(more.references);
            cluster.masters.extend(more.masters);
            cluster.nodes.extend(more.nodes);
            cluster.folded.extend(more.folded);
            cluster.pins.extend(more.pins);
            cluster.edits.extend(more.edits);
            cluster.tokens.extend(more.tokens);
            cluster.revocations.extend(more.revocations);
            cluster.write_offs.extend(more.write_offs);
            cluster.authors.extend(more.authors);
        };
        let mut cluster = pieces::parse(text, extend)
            .map_err(|problem| Error::Faulty { path: path.to_owned(), problem })?;
        cluster.path = path.to_owned();
        cluster.unfold().map_err(|problem| cluster.faulty(problem))?;
        cluster.derive_masters();
        cluster.signatures = text.lines().filter_map(EpochSignature::parse).collect();
        cluster.validate()?;
        Ok(cluster)
    }

    pub fn validate(&self) -> Result<()> {
        validate::check(self).map_err(|problem| self.faulty(problem))
    }

    /// Whether a running process may go on from `self` to `next`: it is the same cluster, no older,
    /// and its history has only been added to.
    pub fn check_successor(&self, next: &Self) -> Result<()> {
        validate::check_successor(self, next).map_err(|problem| next.faulty(problem))
    }

    /// Fails if a process that runs would have to follow more than one change of a region's masters at once.
    pub fn check_change_of_masters(&self, next: &Self) -> Result<()> {
        validate::check_change_of_masters(self, next).map_err(|problem| next.faulty(problem))
    }

    pub fn time_floor(&self) -> Timestamp {
        Timestamp::ZERO + Span::from_secs(self.settings.time_floor_s.into())
    }

    /// Without, the masters keep time among themselves.
    pub fn has_time_sources(&self) -> bool {
        !self.references.is_empty() || self.masters.iter().any(|it| it.source.is_some())
    }

    /// Replaces the file in one step, because running nodes may read it at any moment.
    pub fn save(&self) -> Result<()> {
        self.validate()?;
        write_atomically(&self.path, &self.to_text()?, 0o644)
    }

    pub fn to_text(&self) -> Result<String> {
        let body = toml::to_string(self.fold().as_ref().unwrap_or(self));
        let body = body.map_err(|error| self.faulty(error.to_string()))?;
        let signatures: String = self.signatures.iter().map(|it| format!("{it}\n")).collect();
        let header = if self.host_file.is_some() { STATE_HEADER } else { HEADER };
        Ok(format!("{header}{body}{signatures}"))
    }

    pub fn folder(&self) -> &Path {
        folder_of(&self.path)
    }

    /// Where a path named in the file is on this host.
    pub fn locate(&self, path: &Path) -> PathBuf {
        self.folder().join(path)
    }

    /// Where the node keeps its mark, which is in memory. To remove it is to the node like a reboot.
    pub fn mark_path(&self, node: NodeId) -> PathBuf {
        format!("/dev/shm/meridian-{}-{node}.mark", self.id).into()
    }

    /// Where that node keeps the tokens of its links for its next process.
    pub fn tokens_path(&self, node: NodeId) -> PathBuf {
        self.mark_path(node).with_extension("tokens")
    }

    /// Where that node notes which of its invitations are unused.
    pub fn invitations_path(&self, node: NodeId) -> PathBuf {
        self.mark_path(node).with_extension("invitations")
    }

    /// Where that master keeps the nodes' counts for its next process.
    pub fn counts_path(&self, master: &str) -> PathBuf {
        format!("/dev/shm/meridian-{}-{master}.counts", self.id).into()
    }

    /// Where that master keeps the ceiling over all times that it has told.
    pub fn ceiling_path(&self, master: &str) -> PathBuf {
        self.folder().join(format!("{master}.ceiling"))
    }

    /// Where that master keeps the newest epoch that it has heard of.
    pub fn epoch_path(&self, master: &str) -> PathBuf {
        self.folder().join(format!("{master}.epoch"))
    }

    pub fn sharding(&self) -> Sharding {
        Sharding { regions: self.regions, shards: self.shards, groups: self.groups }
    }

    pub fn quorums(&self) -> meridian_model::Quorums {
        meridian_model::Quorums::of(self.replicas_wanted() as usize)
    }

    /// Where every group is meant to be. It takes milliseconds, so keep the answer.
    pub fn topology(&self) -> Topology {
        placement::replay(self)
    }

    pub fn node(&self, name: &str) -> Result<(NodeId, &Node)> {
        (0..)
            .zip(&self.nodes)
            .find(|(_, node)| node.name == name)
            .ok_or_else(|| Error::NoSuch { kind: "node", name: name.to_owned() })
    }

    pub fn active_nodes(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        (0..).zip(&self.nodes).filter(|(_, node)| node.retired.is_none())
    }

    pub fn reference(&self, name: &str) -> Result<&Reference> {
        (self.references.iter())
            .find(|reference| reference.name == name)
            .ok_or_else(|| Error::NoSuch { kind: "reference", name: name.to_owned() })
    }

    pub fn master(&self, name: &str) -> Result<&Master> {
        self.masters
            .iter()
            .find(|master| master.name == name)
            .ok_or_else(|| Error::NoSuch { kind: "master", name: name.to_owned() })
    }

    pub fn masters_in(&self, region: u16) -> impl Iterator<Item = &Master> {
        self.masters.iter().filter(move |master| master.region == region)
    }

    /// The first that is listed on each machine. Masters on one machine go wrong together, so asking
    /// them all would let one bad clock outvote the others.
    pub fn masters_to_ask(&self, region: u16) -> impl Iterator<Item = &Master> {
        let mut machines = std::collections::BTreeSet::new();
        self.masters_in(region).filter(move |master| machines.insert(&master.machine))
    }

    /// `None` if the cluster runs without keys.
    pub fn secrets(&self) -> Option<Secrets> {
        self.secrets.as_ref().map(|folder| match (&self.authority_file, &self.host_file) {
            (Some(file), _) => Secrets::of_authority(file.clone()),
            (_, Some(file)) => Secrets::in_host_file(file.clone()),
            _ => Secrets::in_folder(self.locate(folder)),
        })
    }

    /// The base URL of a node's API in JSON. On loopback no network sees a token, so it needs no TLS.
    pub fn http_api(&self, node: &Node) -> String {
        let is_local = node.api.host.parse().is_ok_and(|ip: std::net::IpAddr| ip.is_loopback());
        let scheme = if is_local || self.secrets.is_none() { "http" } else { "https" };
        format!("{scheme}://{}", node.api)
    }

    /// The socket to listen on for `advertised`, given its process's `bind`. Every listener gets
    /// its address here, so that none is exposed without keys unless the operator said so, in the
    /// file or by the `insecure` flag.
    pub fn listen_address(
        &self,
        advertised: &Address,
        bind: Option<IpAddr>,
        insecure: bool,
    ) -> Result<SocketAddr> {
        let address = match bind {
            Some(ip) => SocketAddr::new(ip, advertised.port),
            None => advertised.resolve()?,
        };
        let guarded = address.ip().is_loopback() || self.secrets.is_some();
        if guarded || insecure || self.settings.insecure {
            Ok(address)
        } else {
            Err(Error::Exposed(address))
        }
    }

    pub(crate) fn faulty(&self, problem: String) -> Error {
        Error::Faulty { path: self.path.clone(), problem }
    }
}

pub(crate) fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Makes a folder and any above it, so that a power cut cannot undo them and take synced files along.
pub fn create_folder(path: &Path, mode: u32) -> std::io::Result<()> {
    use std::os::unix::fs::DirBuilderExt;
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
    std::fs::DirBuilder::new().recursive(true).mode(mode).create(&path)?;
    let mut parents = path.ancestors().skip(1).take(missing);
    parents.try_for_each(|parent| std::fs::File::open(parent)?.sync_all())
}

fn seal(text: &str) -> String {
    format!("# {}", hex::encode(ring::digest::digest(&ring::digest::SHA256, text.as_bytes())))
}

/// With a checksum, for the files that are kept in a data folder.
pub(crate) fn write_sealed(path: &Path, text: &str) -> Result<()> {
    write_atomically(path, &format!("{}\n{text}", seal(text)), 0o600)
}

/// `None` if there is no such file.
pub(crate) fn read_sealed(path: &Path) -> Result<Option<String>> {
    let unseal = |text: String| match text.split_once('\n') {
        Some((first, rest)) if first == seal(rest) => Ok(rest.to_owned()),
        _ => Err(std::io::Error::other("it is damaged")),
    };
    match std::fs::read_to_string(path).and_then(unseal) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
        read => read.map(Some).map_err(Error::io("read", path)),
    }
}

/// A file that has been closed to others stays so, whatever `mode` allows them.
pub(crate) fn write_atomically(path: &Path, text: &str, mode: u32) -> Result<()> {
    let write = || {
        let mut draft = tempfile::NamedTempFile::new_in(folder_of(path))?;
        draft.write_all(text.as_bytes())?;
        let narrower = std::fs::metadata(path).ok().filter(|it| mode & !it.mode() & 0o077 != 0);
        let mode = narrower.as_ref().map_or(mode, |it| mode & (it.mode() | 0o700));
        draft.as_file().set_permissions(std::fs::Permissions::from_mode(mode))?;
        if let Some(old) = narrower {
            // Or what root writes could not be read by a node. Others may not give a file away.
            let _ = fchown(&draft, Some(old.uid()), Some(old.gid()));
        }
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        std::fs::File::open(folder_of(path))?.sync_all()
    };
    write().map_err(Error::io("write", path))
}

#[test]
fn a_file_that_is_written_again_becomes_no_more_readable_than_it_was() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for (old, asked, due) in [(0o600, 0o644, 0o600), (0o666, 0o644, 0o644), (0o644, 0o600, 0o600)] {
        std::fs::set_permissions(&file, std::fs::Permissions::from_mode(old)).unwrap();
        write_atomically(file.path(), "", asked).unwrap();
        assert_eq!(std::fs::metadata(&file).unwrap().mode() & 0o777, due);
    }
}
