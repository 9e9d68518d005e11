//! `meridian move-masters`, which every change of the nodes ends with: the masters that run inside nodes go where
//! they survive most, one master of a region in each epoch. A new one counts only once it has served as a learner.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use meridian_cluster::{Change, ClusterFile, Edit, Master, RETIRED_REGION};
use meridian_fleet::{Canvass, Fleet, Goal, Lifetime, PATIENCE, Quorum, Surveyor, running};
use meridian_model::NodeId;
use meridian_timekeeper::cluster::ask_masters;
use serde_json::json;

use super::masters;
use crate::common::{ClusterArg, Output};

/// After so long no node has a sample from before the last step, and a new master has heard what the nodes tell it.
pub const STEADY: Duration = Duration::from_secs(11);
/// For a learner to serve, even if its machine has just been started.
const LEARNING: Duration = Duration::from_secs(30);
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
    let file = match args.without_majority {
        true => move_at_once(&file)?,
        false => take_steps(&file, 0, &missed_masters(&Canvass::of(&file)?))?,
    };
    eprintln!("{}", file.tolerance());
    let names = Vec::from_iter(file.masters.iter().map(|it| it.name.as_str()));
    args.output.print(&json!({ "epoch": file.epoch, "masters": names }), |_| {
        format!("The time masters are {}.", names.join(", "))
    })
}

/// Returns the newest file. It may be interrupted, and run again.
pub fn move_in_steps(file: &ClusterFile) -> Result<ClusterFile> {
    take_steps(file, 0, &BTreeSet::new())
}

/// The same, but first with enough masters for so many `liars`.
pub fn start_masters_for(file: &ClusterFile, liars: u32) -> Result<ClusterFile> {
    take_steps(file, liars, &BTreeSet::new())
}

/// The silent nodes that other nodes can stand in for, where the time cannot do without another master.
/// None is given up while a second machine of its region is silent, as in the outage of a zone.
fn missed_masters(canvass: &Canvass) -> BTreeSet<NodeId> {
    let file = &canvass.newest;
    let is_up = |it: &Master| file.node(&it.name).ok().is_none_or(|it| canvass.has_answered(it.0));
    let has_spares = file.active_nodes().count() > file.replicas_wanted() as usize;
    let silent = || file.active_nodes().filter(|it| !canvass.has_answered(it.0));
    let missed = silent().filter(|(_, node)| {
        has_spares
            && silent().all(|(_, it)| it.region != node.region || it.machine == node.machine)
            && file.spare_masters(node.region, is_up) == Some(0)
    });
    missed.map(|it| it.0).collect()
}

/// The masters also leave the nodes that are `gone`, while those stay silent.
fn take_steps(file: &ClusterFile, liars: u32, gone: &BTreeSet<NodeId>) -> Result<ClusterFile> {
    let (mut file, mut steady_since, mut moved_at) = (file.clone(), Instant::now(), Instant::now());
    file = retire_masters_of_drained_regions(file)?;
    if file.masters.iter().all(|it| !it.is_in_node) {
        return Ok(file);
    }
    let mut unfit = BTreeSet::new();
    loop {
        let canvass = Canvass::of(&file)?.catch_up()?;
        let has_changed =
            std::mem::replace(&mut file, canvass.newest.clone()).masters != file.masters;
        let mut aim = file.clone();
        aim.settings.liars = liars.max(file.settings.liars);
        let rest = aim.move_of_masters(
            |it| canvass.has_answered(it) && !unfit.contains(&file.nodes[usize::from(it)].name),
            |it| gone.contains(&it) && !canvass.has_answered(it),
        );
        if rest == Change::default() {
            return check_none_left(&file).map(|()| file);
        }
        let current = current_masters(&file)?;
        let serves = |name: &str| current.contains(name);
        let lack = masters::lack_of_quorum(&file, serves).or(unfinished_drain_of_a_region(&file)?);
        if let Some(lack) = lack.as_ref().filter(|_| moved_at.elapsed() > PATIENCE) {
            bail!("the time masters were not moved. {lack} Then run `meridian move-masters`");
        }
        if has_changed || lack.is_some() {
            steady_since = Instant::now();
        }
        let is_new = |name: &&String| file.node(name).is_ok_and(|it| !file.is_learner(it.1));
        let edits = rest.start_masters.iter().filter(is_new).map(|it| Edit::making_a_learner(it));
        let learners = Change { edits: edits.collect(), ..Change::default() };
        if lack.is_none() && learners != Change::default() {
            (file, moved_at) = (canvass.publish(&learners)?.0, Instant::now());
            continue;
        }
        let step = file.next_step_of(&rest, serves);
        if step == Change::default() && lack.is_none() && moved_at.elapsed() > LEARNING {
            unfit.extend(give_up_learners(&file, &rest, serves)?);
        }
        if step == Change::default() || steady_since.elapsed() < STEADY {
            std::thread::sleep(POLL);
            continue;
        }
        let unless_overtaken = |base: &ClusterFile| {
            ensure!(
                (&base.masters, base.settings.liars) == (&file.masters, file.settings.liars),
                "another command is moving the time masters"
            );
            Ok(step.clone())
        };
        file = canvass.publish_for(unless_overtaken, Quorum::Majority)?.0;
        eprintln!("Epoch {} {}.", file.epoch, step.describe());
        masters::remind_of_separate_masters(&file);
        (steady_since, moved_at) = (Instant::now(), Instant::now());
    }
}

/// Those that hold up the `rest` of a move. It fails if something else does.
fn give_up_learners(
    file: &ClusterFile,
    rest: &Change,
    serves: impl Fn(&str) -> bool,
) -> Result<Vec<String>> {
    let unfit = Vec::from_iter(rest.start_masters.iter().filter(|it| !serves(it)).cloned());
    let silent = file.masters.iter().map(|it| &*it.name).filter(|it| !serves(it));
    ensure!(
        !unfit.is_empty(),
        "the time masters were not moved, since too few would serve. Keep the retired nodes running, see why {} \
         do not serve, and run `meridian move-masters`",
        Vec::from_iter(silent).join(", ")
    );
    let all = file.counting_learners(|_| true);
    let answers = ask_masters(&all)?;
    for name in &unfit {
        let state = masters::state(file, answers.get(name.as_str()));
        eprintln!(
            "The new time master in {name} does not count yet: it {state}. Mend that, as with `meridian set \
             {name}.follows=SERVER`, and run `meridian move-masters`."
        );
    }
    Ok(unfit)
}

/// The others would wait for those after a power cut. If all that stay run from our copy of the file, the rest are deleted
/// from it. Otherwise an epoch has the nodes tell them, since separate masters take none.
fn retire_masters_of_drained_regions(file: ClusterFile) -> Result<ClusterFile> {
    let (old, staying): (Vec<_>, Vec<_>) =
        file.masters.iter().partition(|it| masters::is_of_a_drained_region(&file, it));
    if old.is_empty() || !Surveyor::new(&file)?.survey().has_left(&file.drained_regions()) {
        return Ok(file);
    }
    let here = running(&file.path);
    if !staying.iter().all(|it| here.contains_key(&it.name)) {
        let regions = BTreeSet::from_iter(old.iter().map(|it| it.region));
        let edits = regions.into_iter().map(|it| Edit::new(RETIRED_REGION, it));
        let change = Change { edits: edits.collect(), ..Change::default() };
        let file = Canvass::of(&file)?.catch_up()?.publish(&change)?.0;
        eprintln!("Epoch {} {}.", file.epoch, change.describe());
        return Ok(file);
    }
    let mut fleet = Fleet::of(&std::env::current_exe()?, file.clone(), Lifetime::Detached);
    old.iter().try_for_each(|it| fleet.stop(&it.name))?;
    Ok(file.rewrite(|current| {
        let mut next = current.clone();
        next.masters.retain(|it| !masters::is_of_a_drained_region(current, it));
        Ok(next)
    })?)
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

/// The masters and learners that serve. One that has missed the last step does so by an older list, whose quorums the
/// next one may not meet, and is left out.
fn current_masters(file: &ClusterFile) -> Result<BTreeSet<String>> {
    let last_step = file.nodes.iter().flat_map(|it| it.master_epochs()).max();
    let all = file.counting_learners(|_| true);
    let (answers, surveyor) = (ask_masters(&all)?, Surveyor::new(file)?);
    let survey = surveyor.survey();
    let is_current = |name: &str| match file.node(name) {
        Ok((id, _)) => {
            survey.nodes[usize::from(id)].as_ref().is_ok_and(|it| Some(it.epoch) >= last_step)
        }
        Err(_) => true,
    };
    let current = answers.iter().filter(|it| masters::serves(Some(it.1)) && is_current(it.0));
    Ok(current.map(|it| it.0.to_string()).collect())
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
    let change = canvass.newest.move_of_masters_at_once(|it| canvass.has_answered(it));
    let next = canvass.newest.with(&change)?;
    if let Some(region) = canvass.newest.region_with_two_quorums(&next) {
        bail!(
            "enough time masters of region {region} are not retired to go on with a time of their own, so nothing was \
             moved. Start them and leave out --without-majority, or `replace` the nodes that are gone for good"
        );
    }
    check_none_left(&next)?;
    if change == Change::default() {
        return Ok(canvass.newest.clone());
    }
    Ok(canvass.publish_by(&change, Quorum::ThoseThatAnswer)?.0)
}

fn check_none_left(file: &ClusterFile) -> Result<()> {
    let left = Vec::from_iter(file.retired_masters().map(|it| it.name.as_str()));
    ensure!(
        left.is_empty(),
        "the time masters of {} have nowhere to go. Keep those nodes running, start the active ones that are down or \
         mend their masters, and run `meridian move-masters`",
        left.join(", ")
    );
    Ok(())
}
