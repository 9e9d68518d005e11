//! `meridian release`: the operator's word that ends a wait which rule 4 would keep up for ever.
//!
//! A restarted replica is silent until its peers have told it what it may have forgotten. If one of
//! them is gone for good, only a person can decide to do without its word. The replicas judge for
//! themselves whether that word is enough, so this command reports what they did, not what it asked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures_util::future::join_all;
use meridian_api::pb::group_status::Role;
use meridian_api::pb::release_request::Replica;
use meridian_api::pb::{GroupStatus, ReleaseRequest};
use meridian_client::{Client, Error, Options};
use meridian_fleet::{Canvass, Goal, Survey, Surveyor, block_on};
use meridian_model::{GroupId, NodeId};
use serde_json::json;

use super::resume::await_reconciliation;
use crate::common::{ClusterArg, Output};

/// For the groups that were released to elect their leaders.
const ELECTION_WAIT: Duration = Duration::from_secs(10);
/// For a node to say what its replicas did, with room for a slow one.
const RULING_WAIT: Duration = Duration::from_secs(12);
/// A replica that has just started refuses a release until it has searched for its group.
const SEARCH_WAIT: Duration = Duration::from_secs(6);
const SEARCH_POLL: Duration = Duration::from_millis(500);
/// A start draws its first view at random from 2^63, and counts up from there.
const VIEWS_IN_A_START: u64 = 1 << 20;
pub(super) const GROUPS_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub(super) cluster: ClusterArg,
    /// Only these groups. [default: every group that has no leader]
    #[arg(long = "group", value_name = "GROUP", value_parser = crate::numbers::numbers::<GroupId>)]
    pub(super) groups: Vec<crate::numbers::List<GroupId>>,
    /// Instead, let groups go on without these nodes, even if they were a majority. They must be
    /// switched off, or have lost their data: if they are merely cut off, a group may get two leaders.
    /// Name none to finish an interrupted write-off whose nodes have all come back.
    #[arg(long, value_name = "NODE", value_delimiter = ',', num_args = 0..=1)]
    write_off: Option<Vec<String>>,
    /// Go ahead although something may be lost. Without this, the command only says what.
    /// It is not needed if most of each group's voters are up, and nothing suggests that one is an old copy.
    #[arg(long)]
    pub(super) accept_data_loss: bool,
    #[command(flatten)]
    pub(super) output: Output,
}

type Held = BTreeMap<NodeId, Vec<Replica>>;

pub fn run(args: Args) -> Result<()> {
    if let Some(lost) = &args.write_off {
        return super::write_off::run(&args, lost);
    }
    // Only the newest file names every node that may hold a copy.
    let canvass = Canvass::of(&args.cluster.load()?)?;
    if args.accept_data_loss {
        canvass.spread_with_revoked()?;
    }
    let surveyor = Surveyor::new(&canvass.newest)?.with_revoked();
    let survey = surveyor.survey();
    // A leader vouches for its replicas safely by itself, so a group with one is never released.
    let mut stuck = BTreeSet::from_iter(survey.groups_short_of(Goal::Led));
    let named = crate::numbers::all(&args.groups);
    stuck.retain(|group| named.is_empty() || named.contains(group));
    let held = held_in(&survey, &stuck);
    if held.is_empty() {
        bail!(
            "no such group is both leaderless and waiting for that; see `meridian status --groups`"
        );
    }
    check_the_files(&survey, &held)?;
    warn(&survey, &held);
    if !args.accept_data_loss {
        bail!("nothing was released; to go ahead, add --accept-data-loss");
    }

    let (released, unsure) = release(&surveyor, &survey, held)?;
    let survey = await_leaders(&surveyor, &released);
    // The command answers for every group that was stuck, also one that had no replica to tell.
    let leaderless: BTreeSet<_> = stuck.into_iter().filter(|&it| !is_led(&survey, it)).collect();
    let next = "If a node is gone for good, `meridian replace` it.";
    report(&surveyor, &survey, &args.output, (&released, &leaderless), next)?;
    verdict(&survey, &released, &leaderless, unsure)
}

fn held_in(survey: &Survey, groups: &BTreeSet<GroupId>) -> Held {
    let mut held = Held::new();
    for (node, it) in groups.iter().flat_map(|&group| survey.replicas(group)) {
        if matches!(it.role(), Role::Held | Role::CatchingUp)
            && !it.waiting_for.is_empty()
            && !would_overlook_a_copy(survey, it)
        {
            held.entry(node).or_default().push(Replica { group: it.group, view: it.view() });
        }
    }
    held
}

/// Returns the groups of which a replica was released, and the nodes that have not said what they did.
fn release(
    surveyor: &Surveyor,
    survey: &Survey,
    mut waiting: Held,
) -> Result<(BTreeSet<GroupId>, BTreeSet<NodeId>)> {
    let options = Options { deadline: RULING_WAIT, ..Options::default() };
    let client = Client::new(survey.cluster, options)?.with_revoked();
    let (mut released, mut unsure) = (BTreeSet::new(), BTreeSet::new());
    let last_try = Instant::now() + SEARCH_WAIT;
    while !waiting.is_empty() {
        // All at once, since the first to act ends the others' views as soon as it leads.
        let tell = |(node, replicas): (NodeId, Vec<Replica>)| {
            let request = ReleaseRequest { replicas: replicas.clone(), ..Default::default() };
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
        waiting = still_waiting(survey, &surveyor.survey(), refused);
    }
    Ok((released, unsure))
}

/// Waits for the released groups to reconcile, and prints the result. `next` is the advice if all have a leader.
pub(super) fn report(
    surveyor: &Surveyor,
    survey: &Survey,
    output: &Output,
    (released, leaderless): (&BTreeSet<GroupId>, &BTreeSet<GroupId>),
    next: &str,
) -> Result<()> {
    for &group in leaderless.iter().take(GROUPS_SHOWN) {
        let awaited = survey.replicas(group).flat_map(|it| &it.1.waiting_for);
        let awaited = names(survey, BTreeSet::from_iter(awaited.map(|&it| it as NodeId)));
        let why = if awaited.is_empty() { awaited } else { format!(", and waits for {awaited}") };
        eprintln!("{} still has no leader{why}", survey.describe(group));
    }
    let reopened = await_reconciliation(surveyor, &(released - leaderless));
    let report = json!({
        "released": released,
        "leaderless": leaderless,
        "read_only": reopened.read_only,
        "half_applied": reopened.half_applied,
    });
    output.print(&report, |_| {
        let next = match leaderless.len() {
            0 => next.into(),
            count => format!("{count} still have no leader."),
        };
        let audit =
            if released.is_empty() { "" } else { " Then run `meridian audit --transfers`." };
        format!("Released {} groups. {reopened}{next}{audit}", released.len())
    })
}

fn verdict(
    survey: &Survey,
    released: &BTreeSet<GroupId>,
    leaderless: &BTreeSet<GroupId>,
    unsure: BTreeSet<NodeId>,
) -> Result<()> {
    let is_elected =
        |&group: &GroupId| survey.replicas(group).any(|it| it.1.role() == Role::Elected);
    let refused = leaderless.difference(released).count();
    match leaderless.len() {
        0 => Ok(()),
        count if leaderless.iter().all(is_elected) => bail!(
            "{count} groups have elected a leader that cannot serve yet, and `meridian status` says why. \
             If its clock waits for the nodes that are gone, `meridian replace` those"
        ),
        count if !unsure.is_empty() => bail!(
            "{count} groups still have no leader, but {} may have acted, or may yet; try again",
            names(survey, unsure)
        ),
        count if refused == 0 => bail!(
            "{count} groups still have no leader, although a replica of each was released. Where another \
             is still recovering, fix what made its node refuse, and try again. Otherwise the election may \
             just be slow; see `meridian status --wait led`"
        ),
        _ => bail!(
            "{refused} groups were not released, since a better copy may exist. If a group had a \
             leader or a restart a few seconds ago, just try again. Otherwise {}",
            way_out(survey, leaderless)
        ),
    }
}

/// With their new views. The operator has not vouched for the disk of a node that has restarted since `first`.
fn still_waiting(first: &Survey, now: &Survey, replicas: Vec<(NodeId, GroupId)>) -> Held {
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

fn way_out(survey: &Survey, groups: &BTreeSet<GroupId>) -> String {
    // Those wait for their own nodes, which no write-off can name.
    if let Some(advice) = survey.old_files(groups.iter().copied()) {
        return format!("the time masters do not bear the disks out.\n{advice}");
    }
    let is_silent = |&node: &NodeId| survey.nodes[usize::from(node)].is_err();
    let mut lost: BTreeSet<_> = (0..survey.nodes.len() as NodeId).filter(is_silent).collect();
    let awaited = survey.awaited_by(groups.iter().copied());
    // One whose certificate is revoked answers us, but not the other nodes.
    let heeded = |nodes: BTreeSet<u32>| {
        nodes.into_iter().map(|it| it as NodeId).filter(|&it| !survey.cluster.is_node_revoked(it))
    };
    lost.extend(heeded(awaited.emptied));
    let unreached = names(survey, heeded(awaited.unreached));
    if lost.is_empty() {
        return "see that the nodes reach each other, since all are up".into();
    }
    let network = match unreached.is_empty() {
        true => unreached,
        false => format!("see that the others reach {unreached}, and "),
    };
    format!(
        "{network}start the nodes that they wait for, which may have gone on without the rest. If those are \
         surely switched off, and not just cut off, or have lost their data, run `meridian release \
         --write-off {} --accept-data-loss`",
        names(survey, lost).replace(", ", ",")
    )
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

fn check_the_files(survey: &Survey, held: &Held) -> Result<()> {
    let digest = survey.cluster.history_digest();
    let has_other_file = |&&node: &&NodeId| {
        survey.nodes[usize::from(node)].as_ref().is_ok_and(|it| it.history_digest != digest)
    };
    if let Some(&node) = held.keys().find(has_other_file) {
        bail!(
            "{} lacks the newest cluster file, and so may not know of a better copy; give it that first",
            survey.name(node)
        );
    }
    Ok(())
}

/// One active machine alone cannot tell the time, so there a leader that is elected is all that can be had.
pub(super) fn is_led(survey: &Survey, group: GroupId) -> bool {
    let up = survey.topology.nodes.iter().zip(&survey.nodes).filter(|it| it.1.is_ok());
    let active = up.filter(|it| !it.0.retired);
    let is_alone = || BTreeSet::from_iter(active.map(|it| it.0.machine)).len() <= 1;
    let is_up = |&node: &u32| survey.nodes.get(node as usize).is_some_and(Result::is_ok);
    survey.leader(group).is_some()
        || survey.elected(group).is_some_and(|it| it.1.voters.iter().all(is_up)) && is_alone()
}

pub(super) fn await_leaders<'a>(surveyor: &'a Surveyor, groups: &BTreeSet<GroupId>) -> Survey<'a> {
    let deadline = Instant::now() + ELECTION_WAIT;
    loop {
        let survey = surveyor.survey();
        if groups.iter().all(|&it| is_led(&survey, it)) || Instant::now() > deadline {
            return survey;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

pub(super) fn names(survey: &Survey, nodes: impl IntoIterator<Item = NodeId>) -> String {
    nodes.into_iter().map(|node| survey.name(node)).collect::<Vec<_>>().join(", ")
}

/// Says what can be lost.
fn warn(survey: &Survey, held: &Held) {
    let groups = BTreeSet::from_iter(held.values().flatten().map(|it| it.group));
    groups.iter().take(GROUPS_SHOWN).for_each(|&group| eprintln!("{}", survey.describe(group)));
    let replicas = groups.iter().flat_map(|&it| survey.replicas(it));
    let awaited = replicas.filter(|it| held.contains_key(&it.0)).flat_map(|it| &it.1.waiting_for);
    let awaited = names(survey, BTreeSet::from_iter(awaited.map(|&it| it as NodeId)));
    let holders = names(survey, held.keys().copied());
    if !groups.is_empty() {
        eprintln!(
            "\n{} groups wait, because {holders} restarted and {awaited} cannot say what was forgotten.\n\
             If the disk of {holders} is as it was left, releasing loses nothing.\n\
             If it is an older copy or was emptied, confirmed transfers that it shared only with {awaited} are lost for\n\
             good, and one that spans shards may be left half applied: `meridian audit --transfers` names those.\n\
             If {awaited} or a time master is down and can be started with its data, do that instead: it is always safe.\n",
            groups.len()
        );
    }
}
