//! The one check that every change of the cluster passes before it is put to the vote.
//!
//! A change must fit, must leave enough nodes and masters within reach, and must leave the nodes able to start, so that
//! a later one can take it back. It is refused only for what it brings about itself: nothing here keeps a token from
//! being revoked, or a group from being written off, in a cluster that is in trouble already.

mod addresses;
mod successors;

use anyhow::{Result, bail, ensure};
use meridian_cluster::{Change, ClusterFile, Edit, Node, Restores};
use meridian_model::NodeId;
use meridian_timekeeper::Stage;
use meridian_timekeeper::cluster::ask_masters;

use crate::{Canvass, Surveyor, lack_of_quorum, serves};
pub use successors::wait_for_successors;

impl Canvass {
    /// Returns the file that the change makes of `base`.
    pub(crate) fn check(&self, base: &ClusterFile, change: &Change) -> Result<ClusterFile> {
        base.check_room_for(change)?;
        let next = base.with(change)?;
        self.check_keeps_majority(base, change, &next)?;
        if change.add.len() + change.retire.len() + change.pin.len() + change.edits.len() == 0 {
            return Ok(next);
        }
        // If another command came first, two changes that are each safe may not be so together.
        let later = (base.epoch != self.newest.epoch).then(|| Self::of(base)).transpose()?;
        let canvass = later.as_ref().unwrap_or(self);
        successors::check(canvass, base, &next)?;
        check_replicas_fit(base, change, &next)?;
        check_return_of_regions(base, change)?;
        if !change.edits.is_empty() {
            check_keeps_the_time(base, &next)?;
            check_floor_can_be_raised(base, &next)?;
            addresses::check(canvass, base, &next)?;
            check_nodes_can_start(base, change, &next)?;
        }
        Ok(next)
    }

    /// Any epoch gives new nodes their full votes. If they have not started, that can block every later change.
    /// So one that can wait for them does.
    fn check_keeps_majority(
        &self,
        base: &ClusterFile,
        change: &Change,
        next: &ClusterFile,
    ) -> Result<()> {
        let is_unstarted = |&(id, node): &(NodeId, &Node)| {
            base.epoch > 0 && node.joined == base.epoch && !self.has_answered(id)
        };
        let unstarted =
            Vec::from_iter(base.active_nodes().filter(is_unstarted).map(|it| &*it.1.name));
        let can_wait = change.add.is_empty()
            && change.retire.iter().all(|it| unstarted.contains(&it.as_str()))
            && next.active_nodes().any(|it| is_unstarted(&it))
            && next.write_offs == base.write_offs
            && next.revoked_tokens() == base.revoked_tokens();
        let [before, after] =
            [base, next].map(|it| it.electorate().has_majority(|node| self.has_answered(node)));
        ensure!(
            after || !before || !can_wait,
            "after this change the new nodes have their full votes, and no further one would get a majority \
             without {}. Start or drain those first, all in one command: `meridian drain {}`. Nothing was changed",
            unstarted.join(", "),
            unstarted.join(" ")
        );
        Ok(())
    }
}

/// More nodes are the way out of a move that waits for room, even if they come one by one. So those always pass.
fn check_replicas_fit(base: &ClusterFile, change: &Change, next: &ClusterFile) -> Result<()> {
    if change.retire.len() + change.pin.len() == 0 && !change.edits.iter().any(Edit::moves_replicas)
    {
        return Ok(());
    }
    match Surveyor::new(base)?.survey().lack_of_room(&next.topology()) {
        Some(lack) => bail!("{lack}. Add nodes first. Nothing was changed"),
        None => Ok(()),
    }
}

/// After a power cut no node would be left to vote for another value.
fn check_nodes_can_start(base: &ClusterFile, change: &Change, next: &ClusterFile) -> Result<()> {
    if next.settings.restores != Some(Restores::Signalled)
        || change.edits.iter().all(|it| it.key != "restores")
    {
        return Ok(());
    }
    let surveyor = Surveyor::new(base)?;
    let survey = surveyor.survey();
    let has_no_signal = |&(id, _): &(NodeId, &Node)| {
        let status = survey.nodes[usize::from(id)].as_ref();
        status.is_ok_and(|it| it.restore_protection == "never" && !it.has_generation_id)
    };
    let names = Vec::from_iter(survey.needed_nodes().filter(has_no_signal).map(|it| &*it.1.name));
    ensure!(
        names.is_empty(),
        "{} could read no generation ID at its last start, and so would not start with `restores=signalled`. \
         Give it one as docs/deploy.md says, and restart it first. Nothing was changed",
        names.join(", ")
    );
    Ok(())
}

/// A floor above the present begins the time anew, which waits for silent masters, and cannot be taken back.
fn check_floor_can_be_raised(base: &ClusterFile, next: &ClusterFile) -> Result<()> {
    if next.time_floor() <= base.time_floor() {
        return Ok(());
    }
    let (surveyor, answers) = (Surveyor::new(base)?, ask_masters(base)?);
    let survey = surveyor.survey();
    let serving = survey.nodes.iter().flatten().filter(|it| it.serving);
    if serving.filter_map(|it| it.clock).all(|it| it.earliest >= next.time_floor().as_nanos()) {
        return Ok(());
    }
    let retired = base.retired_regions();
    let needed = base.masters.iter().filter(|it| !retired.contains(&it.region));
    let silent = needed.map(|it| &*it.name).filter(|&it| {
        !survey.master_serves(it, &answers)
            || base.node(it).is_ok_and(|it| survey.nodes[usize::from(it.0)].is_err())
    });
    let silent = Vec::from_iter(silent).join(", ");
    ensure!(
        silent.is_empty(),
        "that begins the time anew, so payments would wait for the time masters of {silent}. Start or replace those \
         first. Nothing was changed"
    );
    Ok(())
}

/// For a change that the masters take at once, such as of `liars`.
fn check_keeps_the_time(file: &ClusterFile, next: &ClusterFile) -> Result<()> {
    if file.active_regions().into_iter().all(|it| next.time_quorum(it) <= file.time_quorum(it)) {
        return Ok(());
    }
    let answers = ask_masters(file)?;
    let serves = |name: &str| serves(answers.get(name));
    match lack_of_quorum(next, serves) {
        Some(lack) if lack_of_quorum(file, serves).is_none() => {
            bail!("that would stop the time, so it was not set. {lack}")
        }
        _ => Ok(()),
    }
}

/// The others may have restarted the time without a retired region's masters, so those must have given up theirs.
fn check_return_of_regions(file: &ClusterFile, change: &Change) -> Result<()> {
    let mut regions = file.retired_regions();
    regions.retain(|&region| change.add.iter().any(|it| it.region == region));
    if regions.is_empty() {
        return Ok(());
    }
    let answers = ask_masters(file)?;
    for master in file.masters.iter().filter(|it| regions.contains(&it.region)) {
        let answer = answers.get(&*master.name);
        ensure!(
            answer.is_some_and(|it| it.stage == Stage::Retired),
            "region {} cannot return yet. Its master {} must first hear from the others that it is retired, but it {}",
            master.region,
            master.name,
            answer.map_or("does not answer".into(), |it| it.stage.to_string())
        );
    }
    Ok(())
}
