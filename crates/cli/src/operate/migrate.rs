//! `meridian migrate`: brings the data of an earlier release up to date.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use meridian_cluster::{ClusterFile, FILE_NAME};
use meridian_fleet::running;
use meridian_migration::{Migrated, migrate};
use meridian_model::FORMAT;
use serde::Serialize;

use crate::common::{Output, Usage};

#[derive(clap::Args)]
#[command(
    after_help = "Run `meridian upgrade check` before you stop the cluster. This command can be \
                        run again, and exits with 0 if there is nothing to do. The earlier \
                        release cannot open a folder afterwards."
)]
pub struct Args {
    /// The folder of a cluster that `meridian up` made. All its processes must be stopped.
    #[arg(long, required_unless_present = "name", conflicts_with = "name")]
    dir: Option<PathBuf>,
    /// The cluster file, with --name.
    #[arg(long, env = "MERIDIAN_CLUSTER", value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// The node or master whose data is on this host. All nodes of the earlier release must be stopped.
    #[arg(long, requires = "cluster")]
    name: Option<String>,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Report {
    format: u32,
    nodes: Vec<Migrated>,
}

pub fn run(args: Args) -> Result<()> {
    let (nodes, notes) = match (&args.dir, &args.cluster, &args.name) {
        (Some(folder), ..) => {
            let cluster = ClusterFile::load(folder.join(FILE_NAME))?;
            migrate_local_cluster(&cluster, folder)?
        }
        (None, Some(file), Some(name)) => {
            let cluster = ClusterFile::load(file)?;
            migrate(&cluster, &[name])?
        }
        _ => bail!(Usage("give --dir, or else --cluster and --name".to_owned())),
    };
    notes.iter().for_each(|note| eprintln!("{note}"));
    args.output.print(&Report { format: FORMAT, nodes }, |report| {
        report.nodes.iter().map(describe).collect::<Vec<_>>().join("\n")
    })
}

fn migrate_local_cluster(
    cluster: &ClusterFile,
    folder: &Path,
) -> Result<(Vec<Migrated>, Vec<String>)> {
    let folder = folder.display();
    let advice = "run `meridian migrate --cluster FILE --name NODE` on each node's host";
    ensure!(cluster.is_local(), Usage(format!("{folder} is for other hosts; {advice}")));
    if let Some(name) = running(&cluster.path).keys().next() {
        bail!("{name} is running. Nothing was changed: run `meridian down --dir {folder}` first");
    }
    // Masters have no data to migrate.
    migrate(cluster, &Vec::from_iter(cluster.nodes.iter().map(|it| &*it.name)))
}

fn describe(Migrated { name, data_dir, was }: &Migrated) -> String {
    let folder = data_dir.display();
    match *was {
        None => format!("{name}: {folder} holds no data"),
        Some(FORMAT) => format!("{name}: {folder} is up to date"),
        Some(was) => format!("{name}: {folder} had format {was}, and now has {FORMAT}"),
    }
}
