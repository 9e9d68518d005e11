//! `meridian migrate`: brings the data of an earlier release up to date.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use meridian_cluster::{ClusterFile, FILE_NAME, LocalLayout};
use meridian_fleet::running;
use meridian_model::FORMAT;
use serde::Serialize;

use crate::common::{Output, Usage};

#[derive(clap::Args)]
#[command(after_help = "It can be run again, and exits with 0 if there is nothing to do. \
                        The earlier release cannot open a folder afterwards.")]
pub struct Args {
    /// The folder of a cluster that `meridian up` made. All its processes must be stopped.
    #[arg(long, required_unless_present = "name", conflicts_with = "name")]
    dir: Option<PathBuf>,
    /// The cluster file, with --name.
    #[arg(long, env = "MERIDIAN_CLUSTER", value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// The node whose data folder is on this host. It must be stopped.
    #[arg(long, requires = "cluster")]
    name: Option<String>,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Report {
    format: u32,
    nodes: Vec<Folder>,
}

#[derive(Serialize)]
struct Folder {
    name: String,
    data_dir: PathBuf,
    /// The format that it had, unless it holds no data.
    was: Option<u32>,
}

pub fn run(args: Args) -> Result<()> {
    let nodes = match (&args.dir, &args.cluster, &args.name) {
        (Some(folder), ..) => {
            let cluster = ClusterFile::load(folder.join(FILE_NAME))?;
            migrate_local_cluster(&cluster, folder)?
        }
        (None, Some(file), Some(name)) => {
            let cluster = ClusterFile::load(file)?;
            vec![migrate_node(&cluster, name)?]
        }
        _ => bail!(Usage("give --dir, or else --cluster and --name".to_owned())),
    };
    args.output.print(&Report { format: FORMAT, nodes }, |report| {
        report.nodes.iter().map(Folder::describe).collect::<Vec<_>>().join("\n")
    })
}

fn migrate_local_cluster(cluster: &ClusterFile, folder: &Path) -> Result<Vec<Folder>> {
    let folder = folder.display();
    let advice = "run `meridian migrate --cluster FILE --name NODE` on each node's host";
    ensure!(cluster.is_local(), Usage(format!("{folder} is for other hosts; {advice}")));
    if let Some(name) = running(&cluster.path).keys().next() {
        bail!("{name} is running. Nothing was changed: run `meridian down --dir {folder}` first");
    }
    cluster.nodes.iter().map(|node| migrate_node(cluster, &node.name)).collect()
}

fn migrate_node(cluster: &ClusterFile, name: &str) -> Result<Folder> {
    let data_dir = cluster.locate(&cluster.node(name)?.1.data_dir);
    let was = meridian_node::migrate(cluster, name)?;
    if cluster.is_local() {
        cluster.state_restores(LocalLayout::RESTORES)?;
    }
    Ok(Folder { name: name.to_owned(), data_dir, was })
}

impl Folder {
    fn describe(&self) -> String {
        let (name, folder) = (&self.name, self.data_dir.display());
        match self.was {
            None => format!("{name}: {folder} holds no data"),
            Some(was) if was == FORMAT => format!("{name}: {folder} is up to date"),
            Some(was) => format!("{name}: {folder} had format {was}, and now has {FORMAT}"),
        }
    }
}
