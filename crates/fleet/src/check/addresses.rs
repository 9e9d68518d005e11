//! A node or master listens at a new address only from its next start, but the others call it there at once.
//! So `set` counts it as lost, and refuses what would leave no quorum, which a second `set` needs too.

use anyhow::{Result, bail};
use meridian_cluster::{ClusterFile, Master};
use meridian_model::NodeId;
use meridian_timekeeper::cluster::ask_masters;

use crate::{Canvass, serves};

/// Fewer can do without none, so they have no way to move but this.
const MEMBERS_MIN: usize = 3;

pub(super) fn check(canvass: &Canvass, file: &ClusterFile, next: &ClusterFile) -> Result<()> {
    let nodes = file.nodes.iter().zip(&next.nodes).filter(|(old, new)| old.peer != new.peer);
    let masters = file.masters.iter().zip(&next.masters).filter(|it| it.0.address != it.1.address);
    let masters = masters.filter(|it| !it.0.is_in_node).map(|it| &*it.0.name);
    let moved = Vec::from_iter(nodes.map(|it| &*it.0.name).chain(masters));
    if moved.is_empty() {
        return Ok(());
    }
    let answers = ask_masters(file)?;
    let lacks_without = |lost: &[&str]| {
        let is_left = |node: NodeId| {
            canvass.has_answered(node) && !lost.contains(&&*file.nodes[usize::from(node)].name)
        };
        let serves = |it: &Master| serves(answers.get(&*it.name)) && !lost.contains(&&*it.name);
        lacks(file, is_left, serves)
    };
    let before = lacks_without(&[]);
    if let Some(lack) = lacks_without(&moved).into_iter().find(|it| !before.contains(it)) {
        bail!(
            "that would leave {lack} no quorum until {} had restarted, so nothing was set. Move one at a time: stop it, \
             set its address, start it, and run `meridian status --wait whole`",
            moved.join(", ")
        );
    }
    Ok(())
}

/// Everything that has no quorum, in words.
fn lacks(
    file: &ClusterFile,
    is_left: impl Fn(NodeId) -> bool,
    serves: impl Fn(&Master) -> bool,
) -> Vec<String> {
    let electorate = file.electorate();
    let epochs = electorate.nodes().count() >= MEMBERS_MIN && !electorate.has_majority(&is_left);
    let regions = file.active_regions().into_iter().filter(|&it| {
        file.masters_to_ask(it).count() >= MEMBERS_MIN && file.spare_masters(it, &serves).is_none()
    });
    let (topology, quorums) = (file.topology(), file.quorums());
    let groups = topology.placement.iter().enumerate().filter(|(_, it)| {
        let left = it.wanted.iter().filter(|&&it| is_left(it)).count();
        it.wanted.len() >= MEMBERS_MIN && left < quorums.size(it.wanted.len())
    });
    (epochs.then(|| "the nodes".to_owned()).into_iter())
        .chain(regions.map(|it| format!("the time masters of region {it}")))
        .chain(groups.map(|it| format!("group {}", it.0)))
        .collect()
}
