//! A change of the nodes must leave enough that answer.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use meridian_cluster::{Change, ClusterFile};
use meridian_model::NodeId;

use crate::{Canvass, PATIENCE, running};

/// For a node to answer that may just have been started on another host. One whose process is seen gets up to [`PATIENCE`].
const START_WAIT: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(200);

/// Gives nodes that are starting the time to answer, if the change needs them. If it had to ask again, it returns the last canvass.
pub fn wait_for_successors(
    first: &Canvass,
    change: &Change,
    patience: Duration,
) -> Result<Option<Canvass>> {
    let (began, mut later) = (Instant::now(), None);
    loop {
        let canvass = later.as_ref().unwrap_or(first);
        let base = &canvass.newest;
        let Some(want) = Want::of(canvass, base, &base.with(change)?) else { return Ok(later) };
        let processes = running(&base.path);
        let is_starting = want.nodes.iter().any(|&it| processes.contains_key(name(base, it)));
        if began.elapsed()
            >= if is_starting { patience.clamp(START_WAIT, PATIENCE) } else { START_WAIT }
        {
            bail!(want.refusal(canvass, base)?);
        }
        if later.is_none() {
            eprintln!("Waiting for {} to answer.", names(base, &want.nodes));
        }
        std::thread::sleep(PAUSE);
        later = Some(Canvass::of(base)?.catch_up()?);
    }
}

pub(super) fn check(canvass: &Canvass, base: &ClusterFile, next: &ClusterFile) -> Result<()> {
    let Some(want) = Want::of(canvass, base, next) else { return Ok(()) };
    bail!(want.refusal(canvass, base)?)
}

/// Silent nodes, one of which must answer before a change is made.
struct Want {
    nodes: Vec<NodeId>,
    why: String,
}

impl Want {
    fn of(canvass: &Canvass, base: &ClusterFile, next: &ClusterFile) -> Option<Self> {
        let before = base.active_nodes().filter(|it| canvass.has_answered(it.0)).count();
        let (left, mut silent): (Vec<_>, Vec<_>) =
            next.active_nodes().partition(|it| canvass.has_answered(it.0));
        silent.retain(|it| usize::from(it.0) < base.nodes.len());
        let why = match left[..] {
            // A client that starts from the file calls no retired node, since its key may have been revoked since.
            [] if before > 0 => {
                "none of the nodes that would be left answers, and new clients call no drained one"
                    .to_owned()
            }
            // A timestamp needs the clocks of two machines.
            [(_, lone)] if before > 1 && lone.joined > 0 => {
                silent.retain(|it| it.1.joined == lone.joined);
                format!(
                    "of the nodes that would be left only {} answers, so payments would stop",
                    lone.name
                )
            }
            _ => return None,
        };
        (!silent.is_empty()).then(|| Self { nodes: silent.iter().map(|it| it.0).collect(), why })
    }

    fn refusal(&self, canvass: &Canvass, base: &ClusterFile) -> Result<String> {
        let gone = canvass.written_off()?;
        let (gone, stopped): (Vec<_>, Vec<_>) = self.nodes.iter().partition(|it| gone.contains(it));
        let advice = match stopped.is_empty() {
            true => format!("replace {} and start their successors first", names(base, &gone)),
            false => format!("start {} first, or replace any that is lost", names(base, &stopped)),
        };
        Ok(format!("{}: {advice}. Nothing was changed", self.why))
    }
}

fn name(file: &ClusterFile, node: NodeId) -> &str {
    &file.nodes[usize::from(node)].name
}

fn names(file: &ClusterFile, nodes: &[NodeId]) -> String {
    Vec::from_iter(nodes.iter().map(|&it| name(file, it))).join(", ")
}
