//! What `meridian add-node` does before it adds the first nodes of a region.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use meridian_cluster::{Change, ClusterFile, Edit, FAR_REGIONS, Node};
use meridian_fleet::{Canvass, Fleet, Lifetime, Surveyor};
use meridian_time::Span;
use meridian_timekeeper::cluster::ask_masters;

use super::move_masters::STEADY;
use crate::common::Usage;

/// A separate master looks at its file four times as often.
const MASTERS_FOLLOW: Duration = Duration::from_secs(1);
const FOLLOWING_WAIT: Duration = Duration::from_secs(20);

/// Returns the file that nodes of that region can be added to. `nodes_in` drafts them.
pub fn prepare(
    canvass: &Canvass,
    region: u16,
    nodes_in: impl Fn(&ClusterFile) -> Vec<Node>,
) -> Result<ClusterFile> {
    let mut file = canvass.newest.clone();
    let next = file.region_count();
    ensure!(
        region <= next,
        Usage(format!("there is no region {region}, and the next one is {next}"))
    );
    let needs_listed =
        file.listed_masters().next().is_some() && file.masters_in(region).next().is_none();
    ensure!(
        !needs_listed || file.is_local(),
        Usage(format!(
            "this cluster's masters are processes of their own, so first give region {region} some: see \
             \"Changing the masters\" in docs/deploy.md"
        ))
    );
    let with_masters =
        |it: &ClusterFile| if needs_listed { it.with_local_masters_in(region) } else { it.clone() };
    let announcement = Change { edits: vec![Edit::new(FAR_REGIONS, true)], ..Change::default() };
    let is_unannounced = file.far_regions_since().is_none();
    // No epoch is made for nodes that would then be refused.
    let draft =
        with_masters(&if is_unannounced { file.with(&announcement)? } else { file.clone() });
    draft.with(&draft.adding(nodes_in(&draft)))?;
    if is_unannounced {
        eprintln!(
            "Telling every clock to expect a second region. That takes {} s.",
            STEADY.as_secs()
        );
        file = canvass.publish(&announcement)?.0;
    }
    if file.nodes.iter().all(|it| it.region == 0) {
        wait_until_all_clocks_know(&file)?;
    }
    check_time_is_steady(&file)?;
    if needs_listed {
        file = file.rewrite(|it| Ok(with_masters(it)))?;
        // The others must list them before they serve.
        std::thread::sleep(MASTERS_FOLLOW);
        let mut fleet = Fleet::of(&std::env::current_exe()?, file.clone(), Lifetime::Detached);
        if fleet.missing() != fleet.names() {
            file.masters_in(region).try_for_each(|it| fleet.start(&it.name))?;
        }
    }
    Ok(file)
}

/// A master that has never served does not allow for a step of the sources that is under way.
fn check_time_is_steady(file: &ClusterFile) -> Result<()> {
    let answers = ask_masters(file)?;
    let mut unsteady = answers.iter().filter(|it| it.1.offset != Span::ZERO || it.1.awaits_step);
    let Some((name, _)) = unsteady.next() else { return Ok(()) };
    bail!(
        "the time sources have stepped, and {name} has yet to absorb that. Add the region once `meridian status` \
         shows no offset"
    )
}

/// A clock that has missed the announcement could be out of order with the new region's.
fn wait_until_all_clocks_know(file: &ClusterFile) -> Result<()> {
    let (surveyor, began) = (Surveyor::new(file)?, Instant::now());
    loop {
        let answers = file.nodes.iter().zip(surveyor.survey().nodes);
        let behind = answers.filter(|(node, answer)| match answer {
            Ok(it) => Some(it.epoch) < file.far_regions_since(),
            Err(_) => node.retired.is_none(),
        });
        let behind = Vec::from_iter(behind.map(|it| it.0.name.as_str()));
        if behind.is_empty() {
            std::thread::sleep(STEADY);
            return Ok(());
        } else if began.elapsed() > FOLLOWING_WAIT {
            bail!(
                "every node must have heard of a second region before it begins. Start or drain {}, and repeat \
                 this command",
                behind.join(", ")
            );
        }
        std::thread::sleep(Duration::from_millis(200));
    }
}
