//! Making a new cluster file, and the entries that go in it.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::{Path, PathBuf};

use crate::{Address, ClusterFile, Master, Node, Reference, Restores, Settings, secrets};

/// The name of the cluster file in a cluster's folder.
pub const FILE_NAME: &str = "cluster.toml";
pub const LOOPBACK: &str = "127.0.0.1";
/// Every lane keeps a route and a queue for each group, so no default is much higher.
const GROUPS_AMPLE: u32 = 2_000;

/// The choices that a new cluster makes once, wherever its processes run.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub regions: u32,
    pub shards: u32,
    /// `None` takes [`default_groups`].
    pub groups: Option<u32>,
    pub replicas: u32,
    pub settings: Settings,
    /// Whether it has keys.
    pub secure: bool,
}

impl Default for Shape {
    fn default() -> Self {
        let settings = Settings::default();
        Self { regions: 1, shards: 64, groups: None, replicas: 3, settings, secure: true }
    }
}

/// A cluster on one host. Every process simulates its own oscillator, so each is its own machine.
#[derive(Clone, Copy, Debug)]
pub struct LocalLayout {
    pub shape: Shape,
    /// In all, dealt to the regions in turn.
    pub nodes: u16,
    /// In each region. With none, the nodes run them.
    pub masters: u16,
    pub lanes: u16,
}

impl Default for LocalLayout {
    fn default() -> Self {
        Self { shape: Shape::default(), nodes: 3, masters: 5, lanes: 1 }
    }
}

const GROUPS_PER_NODE: u32 = 6;
/// In all, where one for each lane would be too few. Messages grow with the pairs of groups.
const GROUPS_TO_MOVE: u32 = 18;
const LANES_USUAL: u16 = 3;
const MANY_GROUPS_PER_NODE: usize = 64;

/// Few enough groups that each one's batches are large, and enough to share out evenly over the
/// lanes and to move in small pieces when the cluster grows.
pub fn default_groups(shards: u32, nodes: u32, lanes: u16, regions: u32) -> u32 {
    let least = if lanes < LANES_USUAL { GROUPS_TO_MOVE.div_ceil(nodes.max(1)).max(2) } else { 0 };
    let each = least.next_multiple_of(lanes.max(1).into()).max(lanes.into()).min(GROUPS_PER_NODE);
    shards.min((each * nodes).next_multiple_of(regions.max(1)))
}

/// For a cluster on real hosts. A fourth replica costs a third more memory and disk, and no latency. Across regions it
/// would take six, which cost double. See journal/even-voters.md.
pub fn default_replicas(nodes: &[Node]) -> u32 {
    let machines = std::collections::BTreeSet::from_iter(nodes.iter().map(|it| &it.machine));
    if machines.len() >= 4 && nodes.iter().all(|it| it.region == 0) { 4 } else { 3 }
}

/// For a cluster on real hosts, which may grow tenfold and still give each node a group to lead. Twelve also
/// share out evenly over 1, 2, 3, 4 or 6 lanes.
pub fn groups_to_grow(nodes: u32, regions: u32) -> u32 {
    (12 * nodes).clamp(1, GROUPS_AMPLE.max(nodes)).next_multiple_of(regions.max(1))
}

/// Lanes for each of `nodes` that share `cores`. The rest of the cores go to the network, the
/// disk and the clients.
///
/// Every lane sends frames to every other, so more than three cost more than they give. Only with many `groups`,
/// whose entries are the larger cost, do six pay. See journal/shape-of-a-node.md.
pub fn default_lanes(cores: usize, nodes: usize, groups: Option<u32>) -> u16 {
    let are_many = groups.is_some_and(|it| it as usize > MANY_GROUPS_PER_NODE * nodes);
    (cores * 3 / (5 * nodes.max(1))).clamp(1, if are_many { 6 } else { LANES_USUAL.into() }) as u16
}

impl ClusterFile {
    /// A new cluster with a fresh id. Nothing is written until [`ClusterFile::create`].
    pub fn found(
        folder: &Path,
        shape: Shape,
        references: Vec<Reference>,
        masters: Vec<Master>,
        nodes: Vec<Node>,
    ) -> Self {
        let Shape { regions, shards, groups, replicas, settings, secure } = shape;
        let lanes = nodes.first().map_or(1, |it| it.lanes);
        let mut cluster = Self {
            path: folder.join(FILE_NAME),
            id: secrets::random_hex::<8>(),
            epoch: 0,
            regions,
            shards,
            groups: groups.unwrap_or(default_groups(shards, nodes.len() as u32, lanes, regions)),
            replicas,
            secrets: secure.then(|| PathBuf::from("secrets")),
            host_file: None,
            authority_file: None,
            seeds: Vec::new(),
            restored: None,
            settings,
            formats: vec![crate::Upgrade::to_this_release()],
            references,
            masters,
            nodes,
            folded: Vec::new(),
            pins: Vec::new(),
            edits: Vec::new(),
            tokens: Vec::new(),
            revocations: Vec::new(),
            write_offs: Vec::new(),
            authors: Vec::new(),
            signatures: Vec::new(),
        };
        cluster.choose_masters();
        cluster
    }

    /// Writes a new cluster's keys, then its file.
    pub fn create(&mut self) -> crate::Result<()> {
        self.validate()?;
        crate::create_folder(self.folder(), 0o777)
            .map_err(crate::Error::io("create", self.folder()))?;
        if let Some(secrets) = self.secrets() {
            secrets.generate(self)?;
            self.tokens = secrets.founding_grants()?;
        }
        self.save()
    }
}

impl LocalLayout {
    /// A restore of the one host takes every replica back alike, which no signal could make up for.
    pub const RESTORES: Restores = Restores::Never;

    /// How many ports [`LocalLayout::found`] takes.
    pub fn ports(&self) -> usize {
        let masters = usize::from(self.masters) * self.shape.regions as usize;
        Reference::COUNT * usize::from(Reference::PORTS)
            + masters * usize::from(Master::PORTS)
            + usize::from(self.nodes) * usize::from(Node::PORTS)
    }

    /// The processes take consecutive ports from `base_port`: nodes last, so that more can follow.
    pub fn found(&self, folder: &Path, base_port: u16) -> ClusterFile {
        let mut next_port = base_port;
        let mut take = |ports| {
            next_port += ports;
            next_port - ports
        };
        let regions = self.shape.regions.max(1) as u16;
        let references = (0..Reference::COUNT as u16).map(|index| {
            let name = format!("reference{index}");
            let reference = Reference::on(&name, index % regions, LOOPBACK, take(Reference::PORTS));
            Reference { machine: name, ..reference }
        });
        let references = references.collect();
        let masters = (0..regions * self.masters).map(|index| {
            let name = format!("master{index}");
            let master = Master::on(&name, index / self.masters, LOOPBACK, take(Master::PORTS));
            Master { machine: name, ..master }
        });
        let masters = masters.collect();
        let nodes = (0..self.nodes).map(|index| {
            let name = format!("node{index}");
            let node = Node::on(&name, index % regions, LOOPBACK, take(Node::PORTS));
            Node { machine: name, lanes: self.lanes, ..node }
        });
        let mut shape = self.shape;
        shape.settings.restores.get_or_insert(LocalLayout::RESTORES);
        ClusterFile::found(folder, shape, references, masters, nodes.collect())
    }
}

/// A real host's name often resolves to loopback on the host itself, or to a NAT's outside.
pub(crate) fn bind_for(host: &str) -> Option<IpAddr> {
    match host.parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => None,
        Ok(IpAddr::V6(_)) => Some(Ipv6Addr::UNSPECIFIED.into()),
        _ if host == "localhost" => None,
        _ => Some(Ipv4Addr::UNSPECIFIED.into()),
    }
}

impl Reference {
    /// In a cluster on one host. Two of them outvote the third.
    pub const COUNT: usize = 3;
    pub const PORTS: u16 = 2;

    pub fn on(name: &str, region: u16, host: &str, first_port: u16) -> Self {
        Self {
            name: name.to_owned(),
            region,
            machine: host.to_owned(),
            address: Address::new(host, first_port),
            control: Address::new(host, first_port + 1),
            bind: bind_for(host),
            state_file: None,
        }
    }
}

impl Master {
    pub const PORTS: u16 = 2;

    pub fn on(name: &str, region: u16, host: &str, first_port: u16) -> Self {
        Self {
            name: name.to_owned(),
            region,
            machine: host.to_owned(),
            address: Address::new(host, first_port),
            control: Some(Address::new(host, first_port + 1)),
            bind: bind_for(host),
            source: None,
            source_key: None,
            is_in_node: false,
            external: false,
            keyless: false,
        }
    }
}

impl Node {
    pub const PORTS: u16 = 4;

    pub fn with_ports_from(mut self, first: u16) -> Self {
        let addresses = [&mut self.api, &mut self.peer, &mut self.http, &mut self.control];
        (0..).zip(addresses).for_each(|(offset, it)| it.port = first.saturating_add(offset));
        self
    }

    /// A founder of one lane and weight 1.
    pub fn on(name: &str, region: u16, host: &str, first_port: u16) -> Self {
        Self {
            name: name.to_owned(),
            region,
            zone: None,
            machine: host.to_owned(),
            api: Address::new(host, first_port),
            peer: Address::new(host, first_port + 1),
            http: Address::new(host, first_port + 2),
            control: Address::new(host, first_port + 3),
            bind: bind_for(host),
            data_dir: Path::new("data").join(name),
            lanes: 1,
            weight: 1,
            joined: 0,
            retired: None,
            survivor: None,
            master_from: None,
            master_until: None,
            master_again: Vec::new(),
            source: None,
            source_key: None,
            tag: None,
            added_at: None,
        }
    }
}

impl ClusterFile {
    /// A node on `host` with an unused name and unused ports, like the last one in size. Its machine
    /// is that of any process that the file already has on that host, and its source the one that its region follows least.
    pub fn next_node(&self, region: u16, host: &str) -> Node {
        let last = self.nodes.last().expect("a cluster has nodes");
        let name = (self.nodes.len()..).map(|index| format!("node{index}"));
        let name = { name }.find(|name| self.node(name).is_err()).expect("some name is unused");
        let ports = self.nodes.iter().filter(|node| node.api.host == host);
        let ports = ports.flat_map(|it| [&it.api, &it.peer, &it.http, &it.control]);
        let masters =
            self.listed_masters().filter(|it| it.address.host == host && host == LOOPBACK);
        let ports =
            ports.chain(masters.flat_map(|it| [&it.address].into_iter().chain(&it.control)));
        let usual = self.nodes.iter().map(|it| it.api.port).min();
        let first_port = ports.map(|it| it.port + 1).max().or(usual).expect("a cluster has nodes");
        let node = Node::on(&name, region, host, first_port);
        let nodes = self.nodes.iter().rev().map(|it| (&it.api, &it.machine));
        let masters = self.masters.iter().map(|it| (&it.address, &it.machine));
        let references = self.references.iter().map(|it| (&it.address, &it.machine));
        let mut known = nodes.chain(masters).chain(references);
        let neighbours = || self.active_nodes().map(|it| it.1).filter(|it| it.region == region);
        let followers = |node: &&Node| neighbours().filter(|it| it.source == node.source).count();
        let neighbour = neighbours().min_by_key(followers).unwrap_or(last);
        let machine = known.find(|(address, _)| address.host == host).map(|(_, machine)| machine);
        Node {
            machine: if host == LOOPBACK { &name } else { machine.map_or(host, String::as_str) }
                .to_owned(),
            data_dir: self.data_dir_for(&name),
            lanes: last.lanes,
            weight: last.weight,
            source: neighbour.source.clone(),
            source_key: neighbour.source_key.clone(),
            ..node
        }
    }

    /// For a cluster on one host whose masters are processes: as many for a region that has none.
    pub fn with_local_masters_in(&self, region: u16) -> Self {
        let mut next = self.clone();
        for like in self.masters_in(self.masters[0].region) {
            let names = (next.masters.len()..).map(|index| format!("master{index}"));
            let name = { names }.find(|it| next.master(it).is_err()).expect("some name is unused");
            let master =
                Master::on(&name, region, LOOPBACK, next.next_node(region, LOOPBACK).api.port);
            let (source, source_key) = (like.source.clone(), like.source_key.clone());
            next.masters.push(Master { machine: name, source, source_key, ..master });
        }
        next.derive_masters();
        next
    }

    /// Where a node that is added keeps its data.
    pub(crate) fn data_dir_for(&self, name: &str) -> std::path::PathBuf {
        self.nodes.last().expect("a cluster has nodes").data_dir.with_file_name(name)
    }

    /// A warning, if some region has more nodes than groups to lead.
    pub fn outgrown(&self) -> Option<String> {
        (0..self.regions).find_map(|region| {
            let nodes = self.active_nodes().filter(|it| u32::from(it.1.region) == region).count();
            let groups = (self.groups - region).div_ceil(self.regions) as usize;
            (nodes > groups && self.active_nodes().count() > self.replicas_wanted() as usize).then(|| {
                format!(
                    "The cluster has outgrown its groups: region {region} has {nodes} nodes and only {groups} \
                     to lead. For more groups, restore a backup into a new cluster."
                )
            })
        })
    }

    /// Whether every process is on this host, as those of `meridian up` are.
    pub fn is_local(&self) -> bool {
        self.nodes.iter().all(|node| node.api.host == LOOPBACK)
    }
}

#[test]
fn the_default_groups_share_out_evenly_over_the_default_lanes() {
    let layout = |cores| {
        let lanes = default_lanes(cores, 3, None);
        (lanes, default_groups(64, 3, lanes, 1))
    };
    assert_eq!([2, 10, 16, 32, 256].map(layout), [(1, 18), (2, 18), (3, 9), (3, 9), (3, 9)]);
    assert_eq!([36, 2_000].map(|groups| default_lanes(32, 3, Some(groups))), [3, 6]);
    assert_eq!([0, 5, 6, 256].map(|lanes| default_groups(64, 3, lanes, 1)), [18, 15, 18, 18]);
    assert_eq!([1, 2, 3].map(|lanes| default_groups(2_000, 9, lanes, 3)), [18, 18, 27]);
}
