//! `meridian release --write-off`. The decisions are made by [`meridian_cluster::write_off`]. This asks the nodes,
//! carries out each step, and tells the operator.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use futures_util::future::join_all;
use meridian_api::pb::group_status::Role;
use meridian_api::pb::{GroupStatus, WriteOffRequest, write_off_request};
use meridian_client::Error;
use meridian_cluster::ClusterFile;
use meridian_cluster::write_off::{
    Answers, Command, Loss, Plan, Refusal, Replica, Request, Setback, Step,
};
use meridian_engine::LEADERLESS;
use meridian_fleet::{Canvass, Goal, Quorum, Survey, Surveyor, block_on};
use meridian_model::{Freeze, GENERATION_MAX, GroupId, NodeId, WriteOffOrder};
use meridian_time::Span;
use meridian_timekeeper::fence;

use super::release::{Args, GROUPS_SHOWN, await_leaders, is_led, names, report};

const POLL_PERIOD: Duration = Duration::from_millis(100);
const RESUME: &str = "Replicas may stay stopped until you run this command again";

pub fn run(args: &Args, lost: &[String]) -> Result<()> {
    // Only the newest file names every node that may hold a copy, and a parted one may name others.
    let mut canvass = Canvass::of(&args.cluster.load()?)?;
    canvass.check_none_parted()?;
    super::second_opinion::check_is_newest(&canvass.newest)?;
    let lost = lost.iter().map(|name| Ok(canvass.newest.node(name)?.0));
    let lost = Vec::from_iter(lost.collect::<Result<BTreeSet<_>>>()?);
    let request = Request { lost, groups: Vec::from_iter(crate::numbers::all(&args.groups)) };
    canvass.spread_with_revoked()?;

    let surveyor = Surveyor::of_operator(&canvass.newest)?.with_revoked();
    let survey = survey_once_noticed(&surveyor, &request);
    let plan = request.plan(survey.cluster, &answers(&survey));
    let plan =
        plan.map_err(|it| anyhow!("the groups were not released: {}", refusal(&survey, it)))?;
    let mut stuck = BTreeSet::from_iter(survey.groups_short_of(Goal::Led));
    stuck.retain(|group| request.groups.is_empty() || request.groups.contains(group));
    if plan.groups.is_empty() {
        bail!(
            "no such group is both leaderless and waiting for that; see `meridian status --groups`"
        );
    }
    warn(&survey, &plan);
    let accepted = if args.accept_data_loss { plan.loss() } else { Loss::IfItRanUnheard };
    if plan.loss() > accepted {
        bail!("nothing was released; to go ahead, add --accept-data-loss");
    }

    // A node that refuses every order, as for a folder that has moved, says so before any replica is frozen.
    let empty = plan.survivors().into_iter().map(|node| (node, WriteOffRequest::default()));
    call_all(&surveyor, &survey, empty.collect())?;
    stuck.extend(plan.groups.keys());
    let next = next_step(&survey, &plan);
    let mut command = Command::new(rand::random(), plan, accepted);
    let surveyor = carry_out(&mut command, &canvass, &request.lost);
    let surveyor = surveyor.map_err(|error| anyhow!("{error:#}\n{RESUME}"))?;
    conclude(args, &surveyor, &command, &stuck, next)
}

/// A leader takes a second to miss its followers, and they take two more to miss it.
fn survey_once_noticed<'a>(surveyor: &'a Surveyor, request: &Request) -> Survey<'a> {
    let deadline = Instant::now() + LEADERLESS.to_duration();
    loop {
        let survey = surveyor.survey();
        if !request.is_early(survey.cluster, &answers(&survey)) || Instant::now() > deadline {
            return survey;
        }
        std::thread::sleep(POLL_PERIOD);
    }
}

/// Returns a surveyor that has the newest cluster file.
fn carry_out(command: &mut Command, canvass: &Canvass, lost: &[NodeId]) -> Result<Surveyor> {
    let (mut surveyor, began) =
        (Surveyor::of_operator(&canvass.newest)?.with_revoked(), Instant::now());
    loop {
        let survey = surveyor.survey();
        let elapsed = Span::from_nanos(began.elapsed().as_nanos() as i64);
        match command.step(survey.cluster, &answers(&survey), elapsed) {
            Step::Send(orders) => send(&surveyor, &survey, orders)?,
            Step::Publish(change) => {
                eprintln!("Recording the write-off in the cluster file.");
                let (next, _) = canvass.publish_by(&change, Quorum::Without(lost))?;
                // A change is not handed to revoked nodes.
                Canvass::of(&next)?.spread()?;
                tell_masters(&next, lost);
                if !change.survivors.is_empty() {
                    super::cert::tell_masters_of_revocations(&next);
                }
                surveyor = Surveyor::of_operator(&next)?.with_revoked();
            }
            Step::Wait => std::thread::sleep(POLL_PERIOD),
            Step::Done => return Ok(surveyor),
        }
    }
}

/// The write-off goes on without them, since they may have been lost with the nodes.
fn tell_masters(cluster: &ClusterFile, lost: &[NodeId]) {
    for region in BTreeSet::from_iter(lost.iter().map(|&it| cluster.nodes[usize::from(it)].region))
    {
        let why = match fence::tell_masters(cluster, region) {
            Ok(true) => continue,
            Ok(false) => "no majority of them answers this host".into(),
            Err(error) => format!("{error:#}"),
        };
        eprintln!(
            "The time masters of region {region} may not know of the write-off: {why}. So they may \
             not stop a named node of that region that still runs. Make sure that it is off."
        );
    }
}

fn send(
    surveyor: &Surveyor,
    survey: &Survey,
    orders: Vec<(NodeId, GroupId, WriteOffOrder)>,
) -> Result<()> {
    match orders.first() {
        Some((.., WriteOffOrder::Freeze { .. })) => {
            eprintln!("Freezing {} replicas.", orders.len())
        }
        _ => eprintln!("Installing the best log of {} groups.", orders.len()),
    }
    let mut requests = BTreeMap::<NodeId, WriteOffRequest>::new();
    for (node, group, order) in orders {
        let request = requests.entry(node).or_default();
        match order {
            WriteOffOrder::Freeze { command, generation, view } => {
                request.command = command;
                request.freezes.push(write_off_request::Freeze { group, generation, view });
            }
            WriteOffOrder::Install {
                command,
                survivors,
                applied: (applied_term, applied_index),
            } => {
                request.command = command;
                let install =
                    write_off_request::Install { group, survivors, applied_term, applied_index };
                request.installs.push(install);
            }
        }
    }
    call_all(surveyor, survey, requests)
}

fn call_all(
    surveyor: &Surveyor,
    survey: &Survey,
    requests: BTreeMap<NodeId, WriteOffRequest>,
) -> Result<()> {
    let send = async |(node, request)| {
        let sent = surveyor.client().write_off(node, request).await;
        sent.map_err(|error| match error {
            Error::Denied(why) => anyhow!("{} refuses: {why}", survey.name(node)),
            error => anyhow!("{} has not taken its orders: {error}", survey.name(node)),
        })
    };
    block_on(join_all(requests.into_iter().map(send))).into_iter().collect()
}

fn answers(survey: &Survey) -> Answers {
    let mut answers = Answers::default();
    for (node, status) in (0..).zip(&survey.nodes) {
        answers.epochs.push(status.as_ref().ok().map(|it| it.epoch));
        for status in status.iter().flat_map(|it| &it.groups) {
            answers.replicas.entry(status.group).or_default().push(replica(node, status));
        }
    }
    answers
}

fn replica(node: NodeId, status: &GroupStatus) -> Replica {
    let nodes = |nodes: &[u32]| nodes.iter().map(|&it| it as NodeId).collect();
    let lacks_a_commit = status.lacks_a_commit;
    Replica {
        node,
        id: status.replica_id,
        term: status.term,
        log: (status.last_term, status.last_index),
        applied: (status.applied_term, status.applied_index),
        voters: nodes(&status.voters),
        count: status.logged_count,
        has_learners: !status.learners.is_empty(),
        waiting_for: nodes(&status.waiting_for),
        view: status.view(),
        freeze: status.frozen_by.map(|command| Freeze { command, lacks_a_commit }),
        leads: matches!(status.role(), Role::Leader | Role::Elected),
        is_damaged: status.role() == Role::Damaged,
        is_stalled: status.stalled,
        is_intact: status.intact,
        is_refilling: status.refilling,
    }
}

fn conclude(
    args: &Args,
    surveyor: &Surveyor,
    command: &Command,
    stuck: &BTreeSet<GroupId>,
    next: &str,
) -> Result<()> {
    let installed = BTreeSet::from_iter(command.installed.iter().copied());
    let survey = await_leaders(surveyor, &installed);
    let mut leaderless = stuck.clone();
    leaderless.retain(|&group| !is_led(&survey, group));
    report(surveyor, &survey, &args.output, (&(&installed - &leaderless), &leaderless), next)?;
    if let Some((group, &first)) = command.setbacks.first_key_value() {
        let (count, why) = (command.setbacks.len(), setback(&survey, first));
        bail!("{count} groups were not released, such as group {group}: {why}. {RESUME}");
    }
    match leaderless.len() {
        0 => Ok(()),
        count if leaderless.iter().all(|&group| survey.elected(group).is_some()) => bail!(
            "{count} groups have elected a leader that cannot serve yet, and `meridian status` says why. \
             If its clock waits for the nodes that are gone, `meridian replace` those"
        ),
        count => bail!("{count} groups still have no leader; see `meridian status --groups`"),
    }
}

fn next_step(survey: &Survey, plan: &Plan) -> &'static str {
    let is_gone = |&node: &NodeId| {
        let node = usize::from(node);
        survey.cluster.nodes[node].retired.is_none() && survey.nodes[node].is_err()
    };
    match () {
        () if plan.lost.iter().any(is_gone) => "If a node is gone for good, `meridian replace` it.",
        () if !damaged(survey, plan).is_empty() => "The damaged replicas are being repaired.",
        () => "No node need be replaced.",
    }
}

fn damaged(survey: &Survey, plan: &Plan) -> String {
    let replicas = plan.groups.keys().flat_map(|&group| survey.damaged(group));
    names(survey, BTreeSet::from_iter(replicas.map(|it| it.0)))
}

/// Says what can be lost.
fn warn(survey: &Survey, plan: &Plan) {
    plan.groups.keys().take(GROUPS_SHOWN).for_each(|&it| eprintln!("{}", survey.describe(it)));
    for loss in BTreeSet::from_iter(plan.groups.values().map(|it| it.loss)) {
        let groups = || plan.groups.values().filter(|it| it.loss == loss);
        let survivors = groups().flat_map(|it| &it.survivors);
        let nodes = survivors.filter(|it| loss != Loss::IfADiskIsOld || !it.is_intact);
        let nodes = names(survey, BTreeSet::from_iter(nodes.map(|it| it.node)));
        let what = match loss {
            Loss::IfItRanUnheard | Loss::IfItRanElsewhere => format!(
                "lose nothing, unless {nodes} has run on another host, from a copy of its folder, \
                 or has been put back with its memory. What it confirmed meanwhile may be lost for good"
            ),
            Loss::IfADiskIsOld => format!(
                "lose nothing, unless the disk of {nodes} is an older copy. Confirmed transfers \
                 that such a disk shared only with the lost nodes are lost for good"
            ),
            Loss::Unreplicated => format!(
                "have lost half of their voters or more. Confirmed transfers that had not reached \
                 {nodes} are lost for good"
            ),
        };
        eprintln!("\n{} groups {what}.", groups().count());
    }
    let (lost, damaged) = (names(survey, plan.lost.iter().copied()), damaged(survey, plan));
    if plan.loss() > Loss::IfItRanUnheard {
        eprintln!(
            "A lost transfer that spans shards may be left half applied: `meridian audit --transfers` \
             names those.\nIf a lost node can be started with its data, do that instead: it is always safe."
        );
    }
    if !damaged.is_empty() {
        eprintln!(
            "Keep {damaged} running, with their data: only damaged replicas are given up there, and \
             are then refilled.\nThose may hold the only record of the last transfers, so copy the \
             data folders to a safe place first."
        );
    }
    if !lost.is_empty() {
        eprintln!("No process of {lost} may have its old data while this command runs.");
    }
    eprintln!();
}

fn refusal(survey: &Survey, refusal: Refusal) -> String {
    match refusal {
        Refusal::Silent(nodes) => format!(
            "the write-off waits for {}, where a better copy may be. Start each, or name it too in \
             --write-off if it has no copy of these groups, or its data is gone for good",
            names(survey, nodes)
        ),
        Refusal::NotLost { node, group } => {
            format!(
                "{} is up and has a copy of group {group}, so it is not lost",
                survey.name(node)
            )
        }
        Refusal::Damaged(node) => format!(
            "{} has a damaged replica, which may hold the last transfers. To give those up, name it \
             too in --write-off",
            survey.name(node)
        ),
        Refusal::OtherFile(node) => format!(
            "{} has another epoch of the cluster file; see that it can save the newest, and try again",
            survey.name(node)
        ),
        Refusal::MastersKnowMore(node) => format!(
            "the time masters of {} have heard of a newer cluster file, or do not answer; start them, \
             and use the newest file",
            survey.name(node)
        ),
        Refusal::NobodyWouldTell(group) => format!(
            "only a retired node has group {group}, and no node is left that would tell the lost ones \
             of this write-off. Start those: with their data if it exists anywhere, and otherwise with \
             empty folders"
        ),
        Refusal::OutOfGenerations => {
            format!("a group has had {GENERATION_MAX} write-offs, and can have no more")
        }
    }
}

fn setback(survey: &Survey, setback: Setback) -> String {
    let (node, what) = match setback {
        Setback::MovedOn(node) => {
            (node, "has restarted, heard from a returning node or been stopped by another command")
        }
        Setback::Returned(node) => {
            (node, "has come up with a copy, so leave it out of --write-off")
        }
        Setback::Slow(node) => (node, "has not answered, or not saved its part in time"),
        Setback::LacksTheFile(node) => (node, "has not saved the new cluster file"),
        Setback::MayLoseMore => return "more can be lost than was said above".into(),
    };
    format!("{} {what}", survey.name(node))
}
