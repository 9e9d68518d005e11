//! The flags that `up` and `init` share: the choices that a new cluster makes.

use meridian_cluster::{ClusterFile, Node, Settings, Shape, default_replicas, groups_to_grow};
use meridian_model::CommitWait;
use serde::de::{DeserializeOwned, IntoDeserializer};

#[derive(clap::Args, Default)]
pub struct ShapeArgs {
    /// The pieces that the wallets are split into, for good. [default: 64, which `init` rounds up to a multiple of its groups]
    #[arg(long)]
    shards: Option<u32>,
    /// Raft groups, each of which holds some shards. A multiple of the regions, or as many as the shards.
    /// [default: for each node, 2 to 6 with `up`, by its nodes and lanes, and 12 with `init`]
    #[arg(long)]
    groups: Option<u32>,
    /// Copies of each group: 1, or 3 to 7. With 4 or 6, a power cut that kills a machine needs no operator.
    /// [default: 3, but 4 with `init` for four or more machines in one region]
    #[arg(long)]
    replicas: Option<u32>,
    /// Whose clocks must have passed a timestamp before it is confirmed.
    #[arg(long, value_name = "two-clocks|every-node", value_parser = as_in_file::<CommitWait>)]
    commit_wait: Option<CommitWait>,
    /// How many of a region's masters may lie. [default: 2, or as many as fewer listed masters allow]
    #[arg(long)]
    liars: Option<u32>,
    /// How long a node may be silent before its replicas are remade on others. 0 is never. [default: 300]
    #[arg(long, value_name = "SECONDS")]
    pub heal_after_s: Option<u32>,
    /// State that no data folder is ever put back from a backup or snapshot. Any majority then serves
    /// after a power cut. If one is put back all the same, confirmed transfers can be lost.
    #[arg(long)]
    trust_disks: bool,
    /// Make no keys: nothing is encrypted, and anyone who reaches a port may move money.
    #[arg(long)]
    insecure: bool,
}

pub fn as_in_file<T: DeserializeOwned>(word: &str) -> Result<T, serde::de::value::Error> {
    T::deserialize(word.into_deserializer())
}

impl ShapeArgs {
    /// `masters` is the fewest that a region lists, if any does.
    pub fn shape(&self, regions: u32, masters: Option<u32>) -> Shape {
        let (shape, settings) = (Shape::default(), Settings::default());
        Shape {
            regions,
            shards: self.shards.unwrap_or(shape.shards),
            groups: self.groups,
            replicas: self.replicas.unwrap_or(shape.replicas),
            secure: !self.insecure,
            settings: Settings {
                commit_wait: self.commit_wait.unwrap_or(settings.commit_wait),
                liars: self.liars.unwrap_or(
                    masters.map_or(settings.liars, |it| settings.liars.min((it - 1) / 2)),
                ),
                heal_after_s: self.heal_after_s.unwrap_or(settings.heal_after_s),
                trust_disks: self.trust_disks,
                insecure: self.insecure,
                ..settings
            },
        }
    }

    /// The same with `init`'s defaults, which leave `nodes` room to grow.
    pub fn shape_to_grow(&self, regions: u32, masters: Option<u32>, nodes: &[Node]) -> Shape {
        let replicas = self.replicas.unwrap_or(default_replicas(nodes));
        let shape = Shape { replicas, ..self.shape(regions, masters) };
        let ample = groups_to_grow(nodes.len() as u32, regions);
        if let Some(groups) = self.groups {
            let even = shape.shards.checked_next_multiple_of(groups).unwrap_or(shape.shards);
            return Shape { shards: self.shards.unwrap_or(even), ..shape };
        }
        let shards = self.shards.unwrap_or(shape.shards.next_multiple_of(ample));
        Shape { shards, groups: Some(ample.min(shards)), ..shape }
    }

    /// Each flag, and whether it was given with a value that `cluster` does not have.
    pub fn disagreements(&self, cluster: &ClusterFile) -> [(&'static str, bool); 8] {
        [
            ("--shards", differs(self.shards, cluster.shards)),
            ("--groups", differs(self.groups, cluster.groups)),
            (
                "--replicas",
                differs(self.replicas, cluster.replicas)
                    && differs(self.replicas, cluster.replicas_wanted()),
            ),
            ("--commit-wait", differs(self.commit_wait, cluster.settings.commit_wait)),
            ("--liars", differs(self.liars, cluster.settings.liars)),
            ("--heal-after-s", differs(self.heal_after_s, cluster.settings.heal_after_s)),
            ("--trust-disks", self.trust_disks && !cluster.settings.trust_disks),
            ("--insecure", self.insecure && cluster.secrets.is_some()),
        ]
    }
}

pub fn differs<T: PartialEq>(flag: Option<T>, actual: T) -> bool {
    flag.is_some_and(|flag| flag != actual)
}

#[test]
fn init_gives_every_group_as_many_shards() {
    let shards = |groups| {
        ShapeArgs { groups: Some(groups), ..ShapeArgs::default() }
            .shape_to_grow(1, None, &[])
            .shards
    };
    assert_eq!([8, 48, 200].map(shards), [64, 96, 200]);
}
