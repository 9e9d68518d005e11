//! `meridian move-masters`, which `add-node`, `drain` and `replace` end with: the masters that run inside nodes
//! leave the retired ones and fill the vacancies, one master of a region in each epoch.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use meridian_cluster::{Change, ClusterFile};
use meridian_fleet::{Canvass, Goal, PATIENCE, Quorum, Surveyor};
use meridian_timekeeper::cluster::ask_masters;
use serde_json::json;

use super::masters;
use crate::common::{ClusterArg, Output};

/// After so long no node has a sample from before the last step, and a new master has heard what the nodes tell it.
pub const STEADY: Duration = Duration::from_secs(11);
const POLL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Move them all at once, since too few serve for single steps. The retired nodes must be switched off: if they
    /// are merely cut off, they may go on with a time of their own. It takes `ca.key`.
    #[arg(long)]
    without_majority: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> Result<()> {
    let file = args.cluster.load()?;
    let file = if args.without_majority { move_at_once(&file)? } else { move_in_steps(&file)? };
    let names = Vec::from_iter(file.masters.iter().map(|it| it.name.as_str()));
    args.output.print(&json!({ "epoch": file.epoch, "masters": names }), |_| {
        format!("The time masters are {}.", names.join(", "))
    })
}

/// Returns the newest file. It may be interrupted, and run again.
pub fn move_in_steps(file: &ClusterFile) -> Result<ClusterFile> {
    start_masters_for(file, 0)
}

/// The same, but first with enough masters for so many `liars`, if that is more than the file allows yet.
pub fn start_masters_for(file: &ClusterFile, liars: u32) -> Result<ClusterFile> {
    let (mut file, mut steady_since, mut moved_at) = (file.clone(), Instant::now(), Instant::now());
    if file.masters.iter().all(|it| !it.is_in_node) {
        return Ok(file);
    }
    loop {
        let canvass = Canvass::of(&file)?.catch_up()?;
        let has_changed =
            std::mem::replace(&mut file, canvass.newest.clone()).masters != file.masters;
        let mut aim = file.clone();
        aim.settings.liars = liars.max(file.settings.liars);
        let step = aim.next_move_of_masters(|it| canvass.has_answered(it));
        if step == Change::default() {
            return check_none_left(&file).map(|()| file);
        }
        let lack = lack_of_current_quorum(&file)?.or(unfinished_drain_of_a_region(&file)?);
        if let Some(lack) = lack.as_ref().filter(|_| moved_at.elapsed() > PATIENCE) {
            bail!("the time masters were not moved. {lack} Then run `meridian move-masters`");
        }
        if has_changed || lack.is_some() {
            steady_since = Instant::now();
        }
        if steady_since.elapsed() < STEADY {
            std::thread::sleep(POLL);
            continue;
        }
        let unless_overtaken = |base: &ClusterFile| {
            ensure!(base.masters == file.masters, "another command is moving the time masters");
            Ok(step.clone())
        };
        file = canvass.publish_for(unless_overtaken, Quorum::Majority)?.0;
        eprintln!("Epoch {} {}.", file.epoch, step.describe());
        masters::remind_of_separate_masters(&file);
        (steady_since, moved_at) = (Instant::now(), Instant::now());
    }
}

/// Its masters all stop at once, and its nodes need the time until then.
fn unfinished_drain_of_a_region(file: &ClusterFile) -> Result<Option<String>> {
    let active = file.active_regions();
    let Some(node) = file.retired_masters().find(|it| !active.contains(&it.region)) else {
        return Ok(None);
    };
    let why = Surveyor::new(file)?.survey().shortfall(Goal::Settled);
    Ok(why.map(|why| format!("Region {} is still being drained: {why}.", node.region)))
}

/// A master that has missed the last step serves by an older list, whose quorums the next one may not meet.
fn lack_of_current_quorum(file: &ClusterFile) -> Result<Option<String>> {
    let last_step =
        file.nodes.iter().flat_map(|it| [it.master_from, it.master_until]).flatten().max();
    let (answers, surveyor) = (ask_masters(file)?, Surveyor::new(file)?);
    let survey = surveyor.survey();
    let is_current = |name: &str| match file.node(name) {
        Ok((id, _)) => {
            survey.nodes[usize::from(id)].as_ref().is_ok_and(|it| Some(it.epoch) >= last_step)
        }
        Err(_) => true,
    };
    Ok(masters::lack_of_quorum(file, |it| masters::serves(answers.get(it)) && is_current(it)))
}

fn move_at_once(file: &ClusterFile) -> Result<ClusterFile> {
    let canvass = Canvass::of(file)?.catch_up()?;
    let answers = ask_masters(&canvass.newest)?;
    if let Some(node) = canvass.newest.retired_masters().find(|it| answers.contains_key(&*it.name))
    {
        bail!(
            "the retired {} still runs its master. Stop it, or leave out --without-majority",
            node.name
        );
    }
    let change = canvass.newest.whole_move_of_masters(|it| canvass.has_answered(it))?;
    check_none_left(&canvass.newest.with(&change)?)?;
    if change == Change::default() {
        return Ok(canvass.newest.clone());
    }
    Ok(canvass.publish_by(&change, Quorum::ThoseThatAnswer)?.0)
}

fn check_none_left(file: &ClusterFile) -> Result<()> {
    let left = Vec::from_iter(file.retired_masters().map(|it| it.name.as_str()));
    ensure!(
        left.is_empty(),
        "the time masters of {} have nowhere to go. Keep those nodes running, start the active ones that are down, \
         and run `meridian move-masters`",
        left.join(", ")
    );
    Ok(())
}
