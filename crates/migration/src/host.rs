//! The migration of one host's data. Each step can be cut short and repeated, and the labels change last.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use meridian_client::Courier;
use meridian_cluster::{ClusterFile, LocalLayout};
use meridian_fleet::block_on;
use meridian_model::{FORMAT, Format, NodeId};
use meridian_node::PastFile;
use meridian_store::{Label, OpenError, StoppedFolder};
use meridian_time::Span;
use meridian_timekeeper::system_time;
use serde::Serialize;

/// The cluster is down meanwhile, so a host that does not answer must not cost more.
const ANSWER_WAIT: Duration = Duration::from_secs(1);

#[derive(Serialize)]
pub struct Migrated {
    pub name: String,
    pub data_dir: PathBuf,
    /// The format that it had, unless it holds no data.
    pub was: Option<Format>,
}

/// Migrates the data of these processes, which are of this host. Nothing changes unless all their
/// folders are unused, readable and the cluster's own. Returns what the nodes among them had, and notes for the operator.
pub fn migrate(cluster: &ClusterFile, names: &[&str]) -> Result<(Vec<Migrated>, Vec<String>)> {
    let cluster = &cluster.caught_up_on_this_host();
    cluster.check_release()?;
    cluster.with_new_time_settings()?;
    let mut folders = Vec::new();
    for name in names.iter().filter(|it| cluster.listed_time_servers().all(|server| server != **it))
    {
        let (id, node) = cluster.node(name)?;
        let data_dir = cluster.locate(&node.data_dir);
        folders.push((id, &node.name, open(cluster, id, &data_dir)?, data_dir));
    }
    if let Some((me, ..)) = folders.iter().find(|it| it.2.as_ref().is_some_and(is_old)) {
        check_stopped(cluster, *me)?;
    }

    // Before the labels, after which a repeated migration would no longer look at these times.
    let old = folders.iter().filter(|it| it.2.as_ref().is_some_and(is_before_28));
    let used = old.map(|it| PastFile::new(&it.3, &cluster.id).read().time).max();
    // A master's host may have no such folder, and the offset is then all that tells of the ledger's time.
    let offset = Span::from_secs(cluster.settings.time_offset_s.into());
    let by_offset = (offset > Span::ZERO).then(|| system_time() + offset);
    let (_, notes) = cluster.migrate_time(used.max(by_offset).unwrap_or_default())?;
    if cluster.is_local() {
        cluster.state_restores(LocalLayout::RESTORES)?;
    }
    let migrate = |(id, name, folder, data_dir): (_, &String, Option<StoppedFolder>, PathBuf)| {
        let was = folder.as_ref().map(StoppedFolder::format);
        if let Some(folder) = folder {
            if let Some(followed) = cluster.remembered_in(&data_dir) {
                ClusterFile { restored: cluster.restored.clone(), ..followed }
                    .remember_in(&data_dir)?;
            }
            folder.migrate(&meridian_node::label(cluster, id))?;
        }
        Ok(Migrated { name: name.clone(), data_dir, was })
    };
    Ok((folders.into_iter().map(migrate).collect::<Result<_>>()?, notes))
}

fn is_old(folder: &StoppedFolder) -> bool {
    folder.format() < FORMAT
}

/// From then on, masters keep their own ceilings, and a label has all of the cluster's origin.
fn is_before_28(folder: &StoppedFolder) -> bool {
    folder.format() < 28
}

fn open(cluster: &ClusterFile, node: NodeId, path: &Path) -> Result<Option<StoppedFolder>> {
    let whose = format!("the data folder {}", path.display());
    let label = meridian_node::label(cluster, node);
    let old_label = Label { shape: cluster.first_shape_for(node), ..label.clone() };
    let folder = match StoppedFolder::lock(path, &label, &old_label) {
        Err(OpenError::Foreign { what: "shape", found, expected, .. }) => {
            Err(cluster.edited("the cluster and this node", &expected, &whose, &found))?
        }
        locked => locked?,
    };
    if let Some(earlier) = cluster.remembered_in(path).filter(|_| folder.is_some()) {
        match folder.as_ref().is_some_and(is_before_28) {
            true => cluster.check_unedited_before_migration(&earlier, &whose)?,
            false => cluster.check_unedited(&earlier, &whose)?,
        }
    }
    Ok(folder)
}

/// Fails while only nodes of an earlier format run. A migrated node could not talk to them, or go back.
fn check_stopped(cluster: &ClusterFile, me: NodeId) -> Result<()> {
    let courier = Courier::of_node(cluster, me, ANSWER_WAIT)?;
    let formats =
        block_on(join_all(cluster.active_nodes().map(|it| courier.format(it.0, cluster))));
    let answers = cluster.active_nodes().zip(formats);
    let running =
        Vec::from_iter(answers.filter_map(|(it, format)| Some((&*it.1.name, format.ok()?))));
    ensure!(
        running.is_empty() || running.iter().any(|it| it.1 >= FORMAT),
        "an earlier release still runs on {}, and cannot serve beside this one. Nothing was \
         changed: run `meridian upgrade check`, stop all nodes, and then migrate each",
        Vec::from_iter(running.iter().map(|it| it.0)).join(", ")
    );
    Ok(())
}
