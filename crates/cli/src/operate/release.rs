//! `meridian release`: the operator's word that ends a wait which rule 4 would keep up for ever.
//!
//! A restarted replica is silent until its peers have told it what it may have forgotten. If one of
//! them is gone for good, only a person can decide to do without its word. The replicas judge for
//! themselves whether that word is enough, so this command reports what they did, not what it asked.
//!
//! A node's clock waits likewise for those that may know of a later time, and it takes the same word.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures_util::future::join_all;
use meridian_api::pb::group_status::Role;
use meridian_api::pb::release_request::Replica;
use meridian_api::pb::{GroupStatus, ReleaseRequest};
use meridian_client::{Client, Error, Options};
use meridian_cluster::Change;
use meridian_engine::LEADERLESS;
use meridian_fleet::{Canvass, Goal, Survey, Surveyor, block_on};
use meridian_model::{GroupId, NodeId};
use serde_json::json;

use super::resume::await_reconciliation;
use crate::common::{ClusterArg, Output};

/// For the groups that were released to elect their leaders.
const ELECTION_WAIT: Duration = Duration::from_secs(10);
/// For a node's round of polls, with room for a slow one.
const RULING_WAIT: Duration = Duration::from_secs(12);
/// A replica that has just started refuses a release until it has searched for its group.
const SEARCH_WAIT: Duration = Duration::from_secs(6);
const SEARCH_POLL: Duration = Duration::from_millis(500);
/// A start draws its first view at random from 2^63, and counts up from there.
const VIEWS_IN_A_START: u64 = 1 << 20;
const GROUPS_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Only these groups. [default: every group that has no leader]
    #[arg(long = "group", value_name = "GROUP", value_parser = crate::numbers::numbers::<GroupId>)]
    groups: Vec<crate::numbers::List<GroupId>>,
    /// Instead, let groups go on without these nodes, even if they were a majority. They must be
    /// switched off, or have lost their data: if they are merely cut off, a group may get two leaders.
    #[arg(long, value_name = "NODE", value_delimiter = ',')]
    write_off: Vec<String>,
    /// Do it. Without this, the command only says what may be lost.
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> Result<()> {
    if !args.write_off.is_empty() && args.accept_data_loss {
        // The survivors take this long to show whom they miss.
        eprintln!("Waiting {LEADERLESS}. The named nodes must stay as they are until the end.");
        std::thread::sleep(LEADERLESS.to_duration());
    }
    // Only the newest file names every node that may hold a copy.
    let mut canvass = Canvass::of(&args.cluster.load()?)?;
    if !args.write_off.is_empty() {
        // A parted one may name others, whichever node has it.
        canvass.check_none_parted()?;
    }
    let cluster = &canvass.newest;
    let write_off = args.write_off.iter().map(|name| Ok(u32::from(cluster.node(name)?.0)));
    let write_off = write_off.collect::<Result<Vec<_>>>()?;
    if args.accept_data_loss {
        canvass.spread()?;
    }
    let surveyor = Surveyor::new(cluster)?;
    let survey = surveyor.survey();
    // A leader vouches for its replicas safely by itself, so a group with one is never released.
    let mut stuck = survey.groups_short_of(Goal::Led);
    let named = crate::numbers::all(&args.groups);
    stuck.retain(|group| named.is_empty() || named.contains(group));
    let mut waiting: BTreeMap<NodeId, Vec<Replica>> = BTreeMap::new();
    let mut awaited = BTreeSet::new();
    for &group in &stuck {
        let concerned = survey.replicas(group).filter(|it| is_concerned(it.1, &write_off));
        for (node, replica) in concerned.filter(|it| !would_overlook_a_copy(&survey, it.1)) {
            waiting
                .entry(node)
                .or_default()
                .extend(replica.view.map(|view| Replica { group, view }));
            awaited.extend(given_up(replica, &write_off).into_iter().map(|it| it as NodeId));
        }
    }
    let groups: BTreeSet<_> = waiting.values().flatten().map(|it| it.group).collect();
    let clocks = clocks_to_tell(&survey, &args, &waiting);
    let by_clocks = survey.awaited_by_clocks();
    let is_given_up = |node: &u32| write_off.is_empty() || write_off.contains(node);
    // The clocks may wait for a node that was drained while it was silent, but only at their next restart.
    let is_drained = |&node: &u32| {
        cluster.nodes[node as usize].retired.is_some() && survey.nodes[node as usize].is_err()
    };
    let is_ahead_of_need = stuck.is_empty() && write_off.iter().any(is_drained);
    let is_for_clocks = !clocks.is_empty()
        && (!by_clocks.is_empty() || is_ahead_of_need)
        && by_clocks.iter().all(is_given_up);
    if groups.is_empty() && !(is_for_clocks && args.groups.is_empty()) {
        bail!(
            "no such group is both leaderless and waiting for that; see `meridian status --groups`"
        );
    }
    check_the_nodes(&survey, &waiting, &groups, &write_off)?;
    check_all_have_answered(&survey, &write_off)?;
    groups.iter().take(GROUPS_SHOWN).for_each(|&group| eprintln!("{}", survey.describe(group)));
    let (holders, awaited) = (names(&survey, waiting.keys().copied()), names(&survey, awaited));
    let warning = warning(&holders, &awaited, !write_off.is_empty());
    if !groups.is_empty() {
        eprintln!("\n{} groups wait, {warning}\n", groups.len());
    }
    if !clocks.is_empty() {
        eprintln!("{}\n", clock_warning(&survey, &clocks, &write_off));
    }
    let damaged = groups.iter().flat_map(|&group| survey.damaged(group)).map(|it| it.0);
    let damaged = names(&survey, damaged.collect::<BTreeSet<_>>());
    if !damaged.is_empty() {
        eprintln!(
            "Keep {damaged} running, with their data: only damaged replicas are given up there, and \
             are then refilled.\nThose may hold the only record of the last transfers, so copy the \
             data folders to a safe place first.\n"
        );
    }
    if !args.accept_data_loss {
        bail!("nothing was released; to go ahead, add --accept-data-loss");
    }

    let epoch = match write_off.is_empty() {
        true => cluster.epoch,
        false => mark_survivors(&canvass, waiting.keys().copied())?,
    };
    let client = Client::new(cluster, Options { deadline: RULING_WAIT, ..Options::default() })?;
    let (mut released, mut unsure) = (BTreeSet::new(), BTreeSet::new());
    let patience = if write_off.is_empty() { SEARCH_WAIT } else { Duration::ZERO };
    let last_try = Instant::now() + patience;
    clocks.iter().for_each(|&node| _ = waiting.entry(node).or_default());
    while !waiting.is_empty() {
        // All at once, since the first to act ends the others' views as soon as it leads.
        let tell = |(node, replicas): (NodeId, Vec<Replica>)| {
            let write_off = write_off.clone();
            let era = survey.nodes[usize::from(node)].as_ref().map_or(0, |it| it.era);
            let request = ReleaseRequest { replicas: replicas.clone(), write_off, epoch, era };
            let reply = client.release(node, request);
            async move { (node, replicas, reply.await) }
        };
        let mut refused = Vec::new();
        for (node, replicas, reply) in block_on(join_all(waiting.into_iter().map(tell))) {
            match reply {
                Ok(groups) => {
                    let rest = replicas.iter().filter(|it| !groups.contains(&it.group));
                    refused.extend(rest.map(|it| (node, it.group)));
                    released.extend(groups);
                }
                Err(Error::Denied(why)) => eprintln!("{} refuses: {why}", survey.name(node)),
                Err(error) => {
                    eprintln!("{} has not said what it did: {error}", survey.name(node));
                    unsure.insert(node);
                }
            }
        }
        if refused.is_empty() || Instant::now() >= last_try {
            break;
        }
        std::thread::sleep(SEARCH_POLL);
        waiting = still_waiting(&survey, &surveyor.survey(), refused);
    }
    if groups.is_empty() {
        return await_clocks(&surveyor, &args.output);
    }
    // The command answers for every group that was stuck, also one that had no replica to tell.
    let asked_for = BTreeSet::from_iter(stuck);
    // A release reaches the clocks too, and so may free groups that waited only for those.
    let may_free_others = write_off.is_empty() && !released.is_empty();
    let survey = await_leaders(&surveyor, if may_free_others { &asked_for } else { &released });
    let leaderless: BTreeSet<_> =
        asked_for.into_iter().filter(|&it| !is_led(&survey, it)).collect();
    if !write_off.is_empty() {
        released.retain(|group| !leaderless.contains(group));
    }
    for &group in leaderless.iter().take(GROUPS_SHOWN) {
        let awaited = survey.replicas(group).flat_map(|it| &it.1.waiting_for);
        let awaited = awaited.filter(|it| !write_off.contains(it)).map(|&it| it as NodeId);
        let awaited = names(&survey, awaited.collect::<BTreeSet<_>>());
        let why = if awaited.is_empty() { awaited } else { format!(", and waits for {awaited}") };
        eprintln!("{} still has no leader{why}", survey.describe(group));
    }
    let reopened = await_reconciliation(&surveyor, &(&released - &leaderless));
    let is_retired = |&node: &u32| survey.cluster.nodes[node as usize].retired.is_some();
    let report = json!({
        "released": released,
        "leaderless": leaderless,
        "read_only": reopened.read_only,
        "half_applied": reopened.half_applied,
    });
    args.output.print(&report, |_| {
        let next = match leaderless.len() {
            0 if !damaged.is_empty() => "The damaged replicas are being repaired.".into(),
            0 if !write_off.is_empty() && write_off.iter().all(is_retired) => {
                "The nodes that are gone were retired already.".into()
            }
            0 => "If a node is gone for good, `meridian replace` it.".into(),
            count => format!("{count} still have no leader."),
        };
        let audit =
            if released.is_empty() { "" } else { " Then run `meridian audit --transfers`." };
        format!("Released {} groups. {reopened}{next}{audit}", released.len())
    })?;
    let is_elected =
        |&group: &GroupId| survey.replicas(group).any(|it| it.1.role() == Role::Elected);
    let refused = leaderless.difference(&released).count();
    match leaderless.len() {
        0 => Ok(()),
        count if leaderless.iter().all(is_elected) => bail!(
            "{count} groups have elected a leader that cannot serve yet, and `meridian status` says why. \
             If its clock waits for the nodes that are gone, `meridian replace` those"
        ),
        count if !unsure.is_empty() => bail!(
            "{count} groups still have no leader, but {} may have acted, or may yet; try again",
            names(&survey, unsure)
        ),
        count if refused == 0 => bail!(
            "{count} groups still have no leader, although a replica of each was released. Where another \
             is still held, mend what made its node refuse, and try again. Otherwise the election may \
             just be slow; see `meridian status --wait led`"
        ),
        _ => bail!(
            "{refused} groups were not released, since a better copy may exist. If a group had a \
             leader or a restart a few seconds ago, or its survivor was once written off itself, just \
             try again. Otherwise {}",
            way_out(&survey, &leaderless, &write_off)
        ),
    }
}

/// A retired node takes over only once the cluster file says that it may. Returns the newest epoch.
fn mark_survivors(canvass: &Canvass, told: impl Iterator<Item = NodeId>) -> Result<u32> {
    let nodes = told.map(|node| &canvass.newest.nodes[usize::from(node)]);
    let unmarked = nodes.filter(|it| it.retired.is_some() && it.survivor.is_none());
    let survivors: Vec<_> = unmarked.map(|it| it.name.clone()).collect();
    if survivors.is_empty() {
        return Ok(canvass.newest.epoch);
    }
    let names = survivors.join(", ");
    match canvass.publish(&Change { survivors, ..Change::default() }) {
        // A change is handed only to the active nodes.
        Ok((next, _)) => Canvass::of(&next)?.spread().map(|()| next.epoch),
        // The groups may well do without.
        Err(error) => {
            eprintln!(
                "{names} cannot take over, being retired and not marked as a survivor in the cluster \
                 file. The mark failed: {error:#}"
            );
            Ok(canvass.newest.epoch)
        }
    }
}

/// A write-off is for every clock, since one that serves may be about to lose its support.
fn clocks_to_tell(
    survey: &Survey,
    args: &Args,
    holders: &BTreeMap<NodeId, Vec<Replica>>,
) -> Vec<NodeId> {
    let doubted = survey.doubted_clocks();
    let is_vouched_for = |node: NodeId| {
        doubted.contains(&node.into()) && (args.groups.is_empty() || holders.contains_key(&node))
    };
    let up = (0..).zip(&survey.nodes).filter(|it| it.1.is_ok()).map(|it| it.0);
    up.filter(|&node| !args.write_off.is_empty() || is_vouched_for(node)).collect()
}

fn clock_warning(survey: &Survey, clocks: &[NodeId], write_off: &[u32]) -> String {
    let condition = match write_off {
        [] => format!(
            "The clocks of {} will trust their disks. If one is an older copy or was emptied",
            names(survey, clocks.iter().copied())
        ),
        lost => format!(
            "The clocks will do without {}. If those knew of a later time",
            names(survey, lost.iter().map(|&it| it as NodeId))
        ),
    };
    format!("{condition}, and the time sources have stepped back since, `now` can go back.")
}

fn await_clocks(surveyor: &Surveyor, output: &Output) -> Result<()> {
    let deadline = Instant::now() + ELECTION_WAIT;
    let mut survey = surveyor.survey();
    while !survey.awaited_by_clocks().is_empty() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(100));
        survey = surveyor.survey();
    }
    let leaderless = survey.groups_short_of(Goal::Led);
    if !survey.awaited_by_clocks().is_empty() {
        bail!("the clocks still wait.\n{}", survey.waits().unwrap_or_default());
    }
    let survey = await_leaders(surveyor, &leaderless.into_iter().collect());
    let leaderless = survey.groups_short_of(Goal::Led);
    output.print(&json!({ "released": [], "leaderless": leaderless }), |_| {
        "The clocks wait no longer.".into()
    })?;
    match leaderless.len() {
        0 => Ok(()),
        count => bail!("{count} groups still have no leader; see `meridian status --groups`"),
    }
}

/// With their new views. The operator has not vouched for the disk of a node that has restarted since `first`.
fn still_waiting(
    first: &Survey,
    now: &Survey,
    replicas: Vec<(NodeId, GroupId)>,
) -> BTreeMap<NodeId, Vec<Replica>> {
    let mut waiting: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (node, group) in replicas.into_iter().filter(|it| now.leader(it.1).is_none()) {
        let view_in = |survey: &Survey| survey.replica(node, group)?.view;
        if let Some((before, view)) = view_in(first).zip(view_in(now))
            && view.wrapping_sub(before) < VIEWS_IN_A_START
        {
            waiting.entry(node).or_default().push(Replica { group, view });
        }
    }
    waiting
}

fn way_out(survey: &Survey, groups: &BTreeSet<GroupId>, write_off: &[u32]) -> String {
    // Those wait for their own nodes, which no write-off can name.
    if let Some(advice) = survey.old_files(groups.iter().copied()) {
        return format!("the time masters do not bear the disks out.\n{advice}");
    }
    let is_silent = |&node: &NodeId| survey.nodes[usize::from(node)].is_err();
    // It answers us, but not the other nodes. So it and the survivors wait for each other too.
    let holders = groups.iter().flat_map(|&it| survey.replicas(it));
    let awaited = holders.flat_map(|it| &it.1.waiting_for).map(|&it| it as NodeId);
    let revoked = awaited.filter(|it| survey.cluster.is_node_revoked(*it) && !is_silent(it));
    let revoked = names(survey, BTreeSet::from_iter(revoked));
    if !revoked.is_empty() {
        return format!(
            "the cause is that no node listens to {revoked}, whose certificate is revoked. Unless it \
             has the best copy, stop it, keep its folder, and name it too in --write-off"
        );
    }
    let mut lost: BTreeSet<_> = (0..survey.nodes.len() as NodeId).filter(is_silent).collect();
    let is_active = |&node: &NodeId| survey.cluster.nodes[usize::from(node)].retired.is_none();
    let active = names(survey, lost.iter().copied().filter(is_active));
    let is_on_retired = |&group: &GroupId| survey.replicas(group).any(|it| !is_active(&it.0));
    let replace = match active.is_empty() {
        true => String::new(),
        false => format!(" So first run `meridian replace NODE --no-wait` for {active}."),
    };
    let first = match groups.iter().any(is_on_retired) && !lost.is_empty() {
        true => format!(
            ". A copy on a retired node takes over only from retired nodes.{replace} It also needs one \
             node of each cluster file since it was retired to be up and on the newest file. If a file has \
             none left, start {}: with their data if it exists anywhere, and otherwise with empty folders",
            names(survey, lost.iter().copied())
        ),
        false => String::new(),
    };
    let awaited =
        groups.iter().flat_map(|&it| survey.replicas(it)).flat_map(|it| &it.1.waiting_for);
    lost.extend(awaited.chain(write_off).map(|&it| it as NodeId));
    format!(
        "start the nodes that they wait for, which may have gone on without the rest. If those are \
         surely switched off, and not just cut off, or have lost their data, run `meridian release \
         --write-off {} --accept-data-loss`{first}",
        names(survey, lost).replace(", ", ",")
    )
}

/// The nodes that a replica would do without.
fn given_up(replica: &GroupStatus, write_off: &[u32]) -> Vec<u32> {
    let is_named = |peer: &&u32| write_off.is_empty() || write_off.contains(peer);
    replica.waiting_for.iter().filter(is_named).copied().collect()
}

/// A write-off concerns a replica only if it names every voter that the replica waits for.
fn is_concerned(replica: &GroupStatus, write_off: &[u32]) -> bool {
    let mut unnamed = replica.waiting_for.iter().filter(|peer| !write_off.contains(peer));
    match replica.role() {
        _ if replica.waiting_for.is_empty() => false,
        Role::Held | Role::CatchingUp if write_off.is_empty() => true,
        _ => {
            !write_off.is_empty()
                && !given_up(replica, write_off).is_empty()
                && unnamed.all(|peer| !replica.voters.contains(peer))
        }
    }
}

/// A replica asks only its members and the nodes that its file lists. If a better copy is on another
/// node, the word is for that one alone.
fn would_overlook_a_copy(survey: &Survey, replica: &GroupStatus) -> bool {
    survey.unlisted(replica.group).any(|(node, copy)| {
        let mut members = replica.voters.iter().chain(&replica.learners);
        copy.role() != Role::Damaged
            && (copy.last_term, copy.last_index) > (replica.last_term, replica.last_index)
            && members.all(|&member| member != u32::from(node))
    })
}

fn check_the_nodes(
    survey: &Survey,
    waiting: &BTreeMap<NodeId, Vec<Replica>>,
    groups: &BTreeSet<GroupId>,
    write_off: &[u32],
) -> Result<()> {
    for node in write_off.iter().map(|&node| node as NodeId) {
        let has_copy = |&&group: &&GroupId| {
            survey
                .replica(node, group)
                .is_some_and(|it| it.last_index > 0 && it.role() != Role::Damaged)
        };
        if let Some(group) = groups.iter().find(has_copy) {
            bail!("{} is up and has a copy of group {group}, so it is not lost", survey.name(node));
        }
    }
    let digest = survey.cluster.history_digest();
    let mut answers = (0..).zip(&survey.nodes).filter_map(|(id, it)| Some((id, it.as_ref().ok()?)));
    let newer =
        answers.find(|(_, it)| it.epoch >= survey.cluster.epoch && it.history_digest != digest);
    if let Some((node, _)) = newer.filter(|_| !write_off.is_empty()) {
        bail!("{} has a cluster file that may name other copies; try again", survey.name(node));
    }
    let has_other_file = |&&node: &&NodeId| {
        survey.nodes[usize::from(node)].as_ref().is_ok_and(|it| it.history_digest != digest)
    };
    if let Some(&node) = waiting.keys().find(has_other_file) {
        bail!(
            "{} lacks the newest cluster file, and so may not know of a better copy; give it that first",
            survey.name(node)
        );
    }
    Ok(())
}

/// A cluster file that had parted may have put a copy on any node, and no survivor need know of it.
fn check_all_have_answered(survey: &Survey, write_off: &[u32]) -> Result<()> {
    let is_unheard = |&node: &NodeId| {
        survey.nodes[usize::from(node)].is_err() && !write_off.contains(&node.into())
    };
    let silent = names(survey, (0..survey.nodes.len() as NodeId).filter(is_unheard));
    if !write_off.is_empty() && !silent.is_empty() {
        bail!(
            "the groups were not released: the write-off waits for {silent}, where a better copy may \
             be. Start each, or name it too in --write-off if it has no copy of these groups, or its \
             data is gone for good"
        );
    }
    Ok(())
}

/// One active machine alone cannot tell the time, so there a leader that is elected is all that can be had.
fn is_led(survey: &Survey, group: GroupId) -> bool {
    let up = survey.topology.nodes.iter().zip(&survey.nodes).filter(|it| it.1.is_ok());
    let active = up.filter(|it| !it.0.retired);
    let is_alone = || BTreeSet::from_iter(active.map(|it| it.0.machine)).len() <= 1;
    let is_up = |&node: &u32| survey.nodes.get(node as usize).is_some_and(Result::is_ok);
    survey.leader(group).is_some()
        || survey.elected(group).is_some_and(|it| it.1.voters.iter().all(is_up)) && is_alone()
}

fn await_leaders<'a>(surveyor: &'a Surveyor, groups: &BTreeSet<GroupId>) -> Survey<'a> {
    let deadline = Instant::now() + ELECTION_WAIT;
    loop {
        let survey = surveyor.survey();
        if groups.iter().all(|&it| is_led(&survey, it)) || Instant::now() > deadline {
            return survey;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

fn names(survey: &Survey, nodes: impl IntoIterator<Item = NodeId>) -> String {
    nodes.into_iter().map(|node| survey.name(node)).collect::<Vec<_>>().join(", ")
}

fn warning(holders: &str, awaited: &str, writing_off: bool) -> String {
    let risk = match writing_off {
        false => format!(
            "because {holders} restarted and {awaited} cannot say what was forgotten.\n\
             If the disk of {holders} is as it was left, releasing loses nothing.\n\
             If it is an older copy or was emptied, confirmed transfers that it shared only with {awaited} are lost for"
        ),
        true => format!(
            "because they cannot go on without {awaited}.\n\
             No process of {awaited} may have its old data while this command runs.\n\
             Confirmed transfers that had not reached {holders} are lost for"
        ),
    };
    format!(
        "{risk}\ngood, and one that spans shards may be left half applied: `meridian audit --transfers` names those.\n\
         If {awaited} or a time master is down and can be started with its data, do that instead: it is always safe."
    )
}
