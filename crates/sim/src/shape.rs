//! What is fixed for the length of one run.

use std::path::Path;
use std::str::FromStr;

use meridian_clock::planted::Mistake;
use meridian_cluster::{ClusterFile, LOOPBACK, Node, Settings};
use meridian_engine::{Budget, Limits, Load};
use meridian_model::{CommitWait, Quorums};
use meridian_time::Span;

use crate::dice::{Dice, micros, millis};
use crate::{Costs, Hardware, StoreSafeguard};

/// A defence to remove, to show that the checks notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    Engine(meridian_engine::Safeguard),
    Store(StoreSafeguard),
    /// A mark proves nothing of a log that ends before it.
    MarkLog,
    /// A running node checks its host's generation before each turn puts anything out.
    RestoreCheck,
    /// The one that this mistake takes out of the masters or the clocks.
    Clock(Mistake),
}

impl Safeguard {
    pub const ALL: [(&str, Self); 21] = [
        ("commit-wait", Self::Engine(meridian_engine::Safeguard::CommitWait)),
        ("second-clock", Self::Engine(meridian_engine::Safeguard::SecondClock)),
        ("third-clock", Self::Engine(meridian_engine::Safeguard::ThirdClock)),
        ("fresh-reading", Self::Engine(meridian_engine::Safeguard::FreshReading)),
        ("lease", Self::Engine(meridian_engine::Safeguard::Lease)),
        ("read-round", Self::Engine(meridian_engine::Safeguard::ReadRound)),
        ("liar-filter", Self::Clock(Mistake::NoLiarFilter)),
        ("slewing", Self::Clock(Mistake::FollowsSteps)),
        ("floor", Self::Engine(meridian_engine::Safeguard::Floor)),
        ("cover", Self::Engine(meridian_engine::Safeguard::Cover)),
        ("rejoin", Self::Engine(meridian_engine::Safeguard::Rejoin)),
        ("restore-check", Self::RestoreCheck),
        ("mark-log", Self::MarkLog),
        ("crash-vectors", Self::Engine(meridian_engine::Safeguard::CrashVectors)),
        ("voter-floor", Self::Engine(meridian_engine::Safeguard::VoterFloor)),
        ("ask-wanted", Self::Engine(meridian_engine::Safeguard::AskWanted)),
        ("keep-copies", Self::Engine(meridian_engine::Safeguard::KeepCopies)),
        ("agreed-moves", Self::Engine(meridian_engine::Safeguard::AgreedMoves)),
        ("few-stand-ins", Self::Engine(meridian_engine::Safeguard::FewStandIns)),
        ("ask-spares", Self::Engine(meridian_engine::Safeguard::Announcements)),
        ("backers", Self::Engine(meridian_engine::Safeguard::Backers)),
    ];
    /// Those of the store, which its simulated host defeats.
    pub const OF_STORE: [(&str, Self); 6] = [
        ("log-sync", Self::Store(StoreSafeguard::LogSync)),
        ("log-folder-sync", Self::Store(StoreSafeguard::LogFolderSync)),
        ("run-sync", Self::Store(StoreSafeguard::RunSync)),
        ("books-folder-sync", Self::Store(StoreSafeguard::BooksFolderSync)),
        ("run-before-manifest", Self::Store(StoreSafeguard::RunBeforeManifest)),
        ("checksums", Self::Store(StoreSafeguard::Checksums)),
    ];
    /// Those that only the masters' own world is run to miss.
    pub const OF_MASTERS: [(&str, Self); 9] = [
        ("far-wait", Self::Clock(Mistake::WaitsForNoRegion)),
        ("masters-cover", Self::Clock(Mistake::NoCover)),
        ("quorum", Self::Clock(Mistake::SmallQuorum)),
        ("restart-quorum", Self::Clock(Mistake::SmallRestartQuorum)),
        ("ceiling", Self::Clock(Mistake::NoCeiling)),
        ("quiet", Self::Clock(Mistake::NoQuiet)),
        ("doubt", Self::Clock(Mistake::NeverInDoubt)),
        ("restarting-together", Self::Clock(Mistake::RestartsAlone)),
        ("other-offsets", Self::Clock(Mistake::TrustsOffset)),
    ];
}

impl FromStr for Safeguard {
    type Err = String;
    fn from_str(name: &str) -> Result<Self, String> {
        let all = || Self::ALL.into_iter().chain(Self::OF_STORE).chain(Self::OF_MASTERS);
        let found = all().find(|(known, _)| *known == name).map(|(_, it)| it);
        let names = || all().map(|it| it.0).collect::<Vec<_>>().join(", ");
        found.ok_or_else(|| format!("expected one of {}", names()))
    }
}

/// How to run a seed. Only `without` changes what happens in it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    pub without: Option<Safeguard>,
    /// 1 tells the story on stderr: faults, requests, replies and changes of role. 2 adds every
    /// message and log write.
    pub trace: u8,
}

impl Options {
    pub(crate) fn mistake(self) -> Option<Mistake> {
        match self.without {
            Some(Safeguard::Clock(mistake)) => Some(mistake),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub regions: u16,
    pub nodes: u16,
    /// How many of the first region's first nodes share a machine, and so a clock.
    pub on_one_machine: u16,
    pub replicas: u32,
    /// Whether that number may change. Only one disk of a group may then be bad.
    pub is_recounted: bool,
    pub groups: u32,
    pub lanes: u16,
    pub commit_wait: CommitWait,
    pub limits: Limits,
    /// What lanes are told of their node, where turns cost nothing. It sets their period.
    pub load: Load,
    /// Each region has twice as many masters and one more...
    pub liars: usize,
    /// ...and these.
    pub more_masters: usize,
    /// Whether the nodes do without the masters' memory.
    pub stock_masters: bool,
    /// The width of a source's interval.
    pub clock_width: Span,
    /// One way. Each message takes between this and twice this.
    pub lan_delay: Span,
    /// One way, on top of that, between regions.
    pub wan_delay: Span,
    /// Whether nodes run the shipped store, or only the disk in memory that is its model.
    pub real_store: bool,
    /// Whether most crashes end only the process, and half of the old disks come with old memory.
    pub keeps_marks: bool,
    /// Whether a host changes its generation when it restores or clones a machine.
    pub signals_restores: bool,
    pub sync_delay: Span,
    pub checkpoint_delay: Span,
    /// For each wallet and decision that a copy brings. They stand for its bytes.
    pub copy_delay: Span,
    /// The longest that a lane takes to notice an input, which is what makes batches.
    pub wake_delay: Span,
    /// With none, work takes no time, frames go straight to their end, and there are no clients.
    pub hardware: Option<Hardware>,
}

impl Default for Shape {
    /// Three healthy nodes on a quick network.
    fn default() -> Self {
        Self {
            regions: 1,
            nodes: 3,
            on_one_machine: 1,
            replicas: 3,
            is_recounted: false,
            groups: 3,
            lanes: 1,
            commit_wait: CommitWait::TwoClocks,
            limits: Limits::default(),
            load: Load::default(),
            liars: 2,
            stock_masters: false,
            more_masters: 0,
            clock_width: millis(1),
            lan_delay: micros(100),
            wan_delay: millis(30),
            real_store: true,
            keeps_marks: false,
            signals_restores: true,
            sync_delay: micros(500),
            checkpoint_delay: millis(20),
            copy_delay: Span::ZERO,
            wake_delay: micros(50),
            hardware: None,
        }
    }
}

impl Shape {
    /// In each region.
    pub fn masters(&self) -> usize {
        2 * self.liars + 1 + self.more_masters
    }

    pub fn quorums(&self) -> Quorums {
        Quorums::of(self.replicas as usize)
    }

    pub(crate) fn draw(dice: &mut Dice) -> Self {
        let regions = dice.pick(&[1, 1, 3]);
        let replicas = dice.pick(&[3, 3, 3, 3, 4, 4, 5, 6]);
        let nodes = replicas as u16 + dice.pick(&[0, 0, 1, 1, 2]);
        let usual = Limits::default().requests;
        let unsaved_bytes = dice.pick(&[500, 4_000, 30_000, Limits::default().unsaved_bytes]);
        Self {
            is_recounted: false,
            regions,
            nodes,
            on_one_machine: if nodes > 3 && dice.percent(25) { 2 } else { 1 },
            replicas,
            groups: if regions == 1 { dice.pick(&[1, 2, 2, 3, 4]) } else { dice.pick(&[3, 3, 6]) },
            // The second draw is unused. Without it every seed would tell another story.
            lanes: (dice.pick(&[1, 1, 2]), dice.percent(80)).0,
            commit_wait: if dice.percent(85) {
                CommitWait::TwoClocks
            } else {
                CommitWait::EveryNode
            },
            limits: Limits {
                requests: dice.pick(&[8, usual, usual, usual]),
                unsaved_bytes,
                retained_bytes: unsaved_bytes * dice.pick(&[1, 2, 8]),
                // It follows from another draw, so that a seed keeps its faults and its requests.
                turn_budget: if nodes.is_multiple_of(2) { 4 * Budget::SEEK } else { Budget::USUAL },
                ..Limits::default()
            },
            // It follows from other draws, so that a seed keeps its faults and its requests.
            load: Load {
                node: [0, 20, 70][usize::from(nodes % 3)] * regions,
                requests_per_s: 100_000,
                is_steady: nodes % 3 == 2,
                ..Load::default()
            },
            liars: dice.pick(&[1, 2, 2]),
            stock_masters: false,
            more_masters: 0,
            clock_width: dice.scaled(micros(50), millis(16)),
            lan_delay: dice.scaled(micros(20), millis(1)),
            wan_delay: dice.pick(&[millis(2), millis(10), millis(30)]),
            real_store: true,
            keeps_marks: false,
            signals_restores: true,
            sync_delay: dice.scaled(micros(50), millis(10)),
            checkpoint_delay: dice.scaled(millis(1), millis(500)),
            wake_delay: dice.scaled(micros(5), micros(500)),
            hardware: None,
            // Where the log is short, a copy can outlast it.
            copy_delay: if unsaved_bytes <= 4_000 {
                millis(5) * i64::from(nodes % 3)
            } else {
                Span::ZERO
            },
        }
    }

    /// Now and then it gets more nodes, and any number short of all may share a machine.
    pub(crate) fn crowd(mut self, dice: &mut Dice) -> Self {
        self.nodes += dice.pick(&[0, 0, 0, 0, 0, 0, 3]);
        if dice.percent(25) {
            self.on_one_machine = dice.between(2, (self.nodes - 1).into()) as u16;
        }
        self
    }

    /// Two times in three, an ordinary outage is long enough to bring on stand-ins.
    pub(crate) fn quick_to_heal(mut self, dice: &mut Dice) -> Self {
        let after = dice.pick(&[None, Some(millis(1_000)), Some(millis(2_500))]);
        self.limits.heal_after = after.or(self.limits.heal_after);
        self
    }

    /// Slow machines, so that queues form at a seed's few requests. It may get more nodes, since a
    /// region's first three are all hubs.
    pub(crate) fn with_hardware(mut self, dice: &mut Dice) -> Self {
        let mut costs = Costs::default();
        let slowness = dice.pick(&[1, 1, 4, 16]);
        costs.by_name().into_iter().for_each(|(_, cost)| *cost = *cost * slowness);
        self.nodes += dice.pick(&[0, 2]);
        self.hardware = Some(Hardware {
            cores: dice.pick(&[1, 2, 4]),
            nodes_per_host: dice.pick(&[1, 1, 2]),
            direct_peers: dice.pick(&[2, 2, Hardware::default().direct_peers]),
            costs,
        });
        self
    }

    /// Only its placement is used, so that groups land and move as they would in a real cluster.
    pub(crate) fn cluster_file(&self) -> ClusterFile {
        let mut nodes: Vec<_> =
            (0..self.nodes).map(|id| self.node(id, id % self.regions)).collect();
        let machine = nodes[0].machine.clone();
        for node in nodes.iter_mut().step_by(self.regions.into()).take(self.on_one_machine.into()) {
            node.machine = machine.clone();
        }
        let shape = meridian_cluster::Shape {
            regions: self.regions.into(),
            shards: self.groups,
            groups: Some(self.groups),
            replicas: self.replicas,
            settings: Settings::default(),
            secure: false,
        };
        ClusterFile::found(Path::new(""), shape, Vec::new(), Vec::new(), nodes)
    }

    pub(crate) fn node(&self, id: u16, region: u16) -> Node {
        let name = format!("node{id}");
        Node { machine: name.clone(), lanes: self.lanes, ..Node::on(&name, region, LOOPBACK, 0) }
    }
}
