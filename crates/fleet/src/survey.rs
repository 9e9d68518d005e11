//! Asking every node how it is, and judging the answers against the cluster file.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures_util::future::join_all;
use meridian_api::pb::group_status::Role;
use meridian_api::pb::{GroupStatus, NodeStatus, disk_space};
use meridian_client::{Client, Error, Options};
use meridian_cluster::ClusterFile;
use meridian_model::{GroupId, NodeId, Topology};
use tokio::runtime::Runtime;

use crate::Canvass;

/// A node that takes longer than this to say how it is counts as silent.
const ANSWER_WAIT: Duration = Duration::from_secs(3);
/// For every voter to answer a heartbeat.
const FRESH_ANSWER_WAIT: Duration = Duration::from_secs(1);
const POLL_PERIOD: Duration = Duration::from_millis(100);
/// A large cluster is asked less often, so that the asking does not slow its start.
const POLL_PERIOD_PER_NODE: Duration = Duration::from_millis(2);

/// Runs a client's call to its end from synchronous code.
pub fn block_on<T>(call: impl Future<Output = T>) -> T {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(2).enable_all().build().expect("threads can be started")
    });
    RUNTIME.block_on(call)
}

/// What to wait for. Each includes the ones before it, except that a node may serve before it is healed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Goal {
    /// Every group has a leader that serves, and can commit.
    Led,
    /// Every group has its full number of voters in step, be it with a stand-in for a node that is gone.
    Healed,
    /// Every active node serves, too.
    Serving,
    /// Every group votes on just the nodes that the file wants, and none of them is recovering, behind or on a hung disk.
    Whole,
    /// Every leader is the preferred one, or has the group on loan because that one is too loaded.
    Settled,
}

pub struct Surveyor {
    cluster: ClusterFile,
    topology: Topology,
    client: Client,
}

pub struct Survey<'a> {
    pub cluster: &'a ClusterFile,
    pub topology: &'a Topology,
    /// Indexed by [`NodeId`]: each one's answer, or why there is none.
    pub nodes: Vec<Result<NodeStatus, String>>,
}

impl Surveyor {
    pub fn new(cluster: &ClusterFile) -> Result<Self> {
        Self::with_role(cluster, meridian_client::Role::Auditor)
    }

    /// For one whose [client](Self::client) is to give commands.
    pub fn of_operator(cluster: &ClusterFile) -> Result<Self> {
        Self::with_role(cluster, meridian_client::Role::Operator)
    }

    fn with_role(cluster: &ClusterFile, role: meridian_client::Role) -> Result<Self> {
        let options = Options { role, deadline: ANSWER_WAIT, seen: None, ..Options::default() };
        let client = Client::new(cluster, options)?;
        Ok(Self { cluster: cluster.clone(), topology: cluster.topology(), client })
    }

    /// For a recovery, in which a revoked node may have the best copy. Whoever has its key and address is sent our token.
    pub fn with_revoked(self) -> Self {
        Self { client: self.client.with_revoked(), ..self }
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn survey(&self) -> Survey<'_> {
        self.survey_with_denial().0
    }

    /// Fails if no more nodes answer than deny our token, since those would pass for silent.
    pub fn permitted_survey(&self) -> Result<Survey<'_>, Error> {
        let (survey, denial) = self.survey_with_denial();
        denial.map_or(Ok(survey), Err)
    }

    fn survey_with_denial(&self) -> (Survey<'_>, Option<Error>) {
        let ask = |node| self.client.status(node, true);
        let answers = block_on(join_all((0..self.cluster.nodes.len() as NodeId).map(ask)));
        let errors = answers.iter().filter_map(|it| it.as_ref().err());
        let denials = Vec::from_iter(errors.filter(|it| matches!(it, Error::Denied(_))));
        let denial = denials.first().filter(|_| denials.len() >= answers.iter().flatten().count());
        let denial = denial.map(|&it| it.clone());
        let nodes = answers.into_iter().zip(&self.cluster.nodes).map(|(answer, node)| {
            let mut status = answer.map_err(|it| it.to_string())?;
            // A successor may have the address of a retired node, under the same name or another.
            if status.name != node.name {
                return Err(format!("{} has its address", status.name));
            }
            status.groups.sort_by_key(|replica| replica.group);
            Ok(status)
        });
        (
            Survey { cluster: &self.cluster, topology: &self.topology, nodes: nodes.collect() },
            denial,
        )
    }

    /// One with a newer cluster file than ours, if the survey shows that there is one.
    pub fn successor(&self, survey: &Survey) -> Result<Option<Self>> {
        if survey.nodes.iter().flatten().all(|node| node.epoch <= self.cluster.epoch) {
            return Ok(None);
        }
        let newest = Canvass::of(&self.cluster)?.newest;
        (newest.epoch > self.cluster.epoch).then(|| Self::new(&newest)).transpose()
    }

    /// Surveys until `goal` is reached, by the newest cluster file that any node has. `watch` sees each
    /// survey that falls short, and may give up.
    pub fn wait_for(
        &self,
        goal: Goal,
        patience: Duration,
        watch: impl FnMut(&Survey) -> Result<()>,
    ) -> Result<()> {
        self.wait(goal, &[], patience, |survey| survey.shortfall(goal), watch)
    }

    /// Surveys until the groups can do without the nodes that are `gone`, and are otherwise whole.
    /// An operator stops a node on this word, so no voters may need a third node to reach each other.
    pub fn wait_for_whole_without(&self, gone: &[NodeId], patience: Duration) -> Result<()> {
        let shortfall = |survey: &Survey| {
            let shortfall = match gone {
                [] => survey.shortfall(Goal::Whole),
                _ => survey.shortfall_without(gone),
            };
            shortfall.or_else(|| survey.cut_between_voters())
        };
        self.wait(Goal::Whole, gone, patience, shortfall, |_| Ok(()))
    }

    fn wait(
        &self,
        goal: Goal,
        gone: &[NodeId],
        patience: Duration,
        shortfall: impl Fn(&Survey) -> Option<String>,
        mut watch: impl FnMut(&Survey) -> Result<()>,
    ) -> Result<()> {
        let mut successor = None;
        let began = Instant::now();
        // Under load no follower is ever level with its leader. So it must reach where the leader
        // was when all else began to look well. After a relapse there is more to save: a stand-in
        // may have come and gone.
        let mut log_ends = None;
        loop {
            let surveyor = successor.as_ref().unwrap_or(self);
            let (waited, survey) = (began.elapsed(), surveyor.permitted_survey()?);
            if let Some(next) = surveyor.successor(&survey)? {
                (successor, log_ends) = (Some(next), None);
                continue;
            }
            let shortfall = shortfall(&survey).inspect(|_| log_ends = None);
            let laggard =
                || survey.laggard(log_ends.get_or_insert_with(|| survey.log_ends()), gone);
            let shortfall = shortfall.or_else(|| (goal >= Goal::Whole).then(laggard)?);
            // The first survey cannot show an answer from after its own start, however short the patience is.
            let limit =
                if shortfall.is_some() { patience } else { patience.max(FRESH_ANSWER_WAIT) };
            let unheard = || {
                (goal == Goal::Healed || goal >= Goal::Whole).then(|| survey.unheard_for(waited))?
            };
            let masters = || survey.lack_of_masters(goal, gone);
            let Some(shortfall) = shortfall.or_else(unheard).or_else(masters) else {
                return Ok(());
            };
            watch(&survey)?;
            if began.elapsed() >= limit {
                bail!("after {} s, {shortfall}", patience.as_secs());
            }
            std::thread::sleep(POLL_PERIOD.max(POLL_PERIOD_PER_NODE * survey.nodes.len() as u32));
        }
    }
}

impl Survey<'_> {
    /// A node's answer may speak of one that our copy of the file does not have yet.
    pub fn name(&self, node: NodeId) -> &str {
        self.cluster.nodes.get(usize::from(node)).map_or("a newer node", |node| &node.name)
    }

    /// A counter, summed over the nodes that answered.
    pub fn total(&self, counter: &str) -> u64 {
        self.nodes.iter().flatten().filter_map(|node| node.counters.get(counter)).sum()
    }

    pub fn replica(&self, node: NodeId, group: GroupId) -> Option<&GroupStatus> {
        let groups = &self.nodes.get(usize::from(node))?.as_ref().ok()?.groups;
        groups.binary_search_by_key(&group, |it| it.group).ok().map(|index| &groups[index])
    }

    /// The replicas of `group` that answered.
    pub fn replicas(&self, group: GroupId) -> impl Iterator<Item = (NodeId, &GroupStatus)> {
        let nodes = self.topology.placement[group as usize].holders();
        let listed = nodes.filter_map(move |node| Some((node, self.replica(node, group)?)));
        listed.chain(self.unlisted(group))
    }

    /// Those on nodes that the file has never listed for `group`, where one that had parted from it put them.
    pub fn unlisted(&self, group: GroupId) -> impl Iterator<Item = (NodeId, &GroupStatus)> {
        let placement = &self.topology.placement[group as usize];
        let nodes = 0..self.nodes.len() as NodeId;
        let all = nodes.filter_map(move |node| Some((node, self.replica(node, group)?)));
        all.filter(|&(node, _)| placement.holders().all(|holder| holder != node))
    }

    /// A leader that was cut off may not know that it has been replaced, so the last term counts.
    /// But a candidate whose disk hangs has not saved its term, and so has told nobody of it.
    /// And a removed replica that a write-off has frozen is in a term that nobody need ever lead.
    pub fn leader(&self, group: GroupId) -> Option<(NodeId, &GroupStatus)> {
        self.newest_in(group, &[Role::Leader])
    }

    /// The leader, also while it cannot serve, as when its node is alone and so cannot tell the time.
    pub fn elected(&self, group: GroupId) -> Option<(NodeId, &GroupStatus)> {
        self.newest_in(group, &[Role::Leader, Role::Elected])
    }

    fn newest_in(&self, group: GroupId, roles: &[Role]) -> Option<(NodeId, &GroupStatus)> {
        let leaders = self.replicas(group).filter(|(_, it)| roles.contains(&it.role()));
        let (node, leader) = leaders.max_by_key(|(_, it)| it.term)?;
        let deposes = |(node, it): (NodeId, &GroupStatus)| {
            let is_member =
                leader.voters.iter().chain(&leader.learners).any(|&it| it == u32::from(node));
            it.term > leader.term
                && !self.has_hung_disk(node.into())
                && (is_member || it.leader.is_some())
        };
        (!self.replicas(group).any(deposes)).then_some((node, leader))
    }

    fn has_hung_disk(&self, node: u32) -> bool {
        matches!(self.nodes.get(node as usize), Some(Ok(it)) if it.disk_hung)
    }

    /// Whether the replica has missed a commit, and is sent no more until its disk has room.
    fn is_left_behind(&self, node: NodeId, replica: &GroupStatus) -> bool {
        let space = self.nodes[usize::from(node)].as_ref().ok().and_then(|it| it.disk_space);
        space.is_some_and(|it| it.state() == disk_space::State::Full)
            && self.replicas(replica.group).any(|it| it.1.applied_index > replica.last_index)
    }

    /// A leader may commit, and yet have nothing to commit, since no node can stamp a request.
    fn is_any_serving(&self) -> bool {
        self.nodes.iter().flatten().any(|it| it.serving)
    }

    /// Whether most voters follow a leader whose node does not answer us, as when its certificate has expired.
    fn is_led_out_of_reach(&self, group: GroupId) -> bool {
        let followers = || {
            let replicas = self.replicas(group).map(|it| it.1);
            replicas.filter(|it| it.role() == Role::Follower && !it.stalled && !it.disputed)
        };
        followers().any(|one| {
            let alike = followers().filter(|it| (it.term, it.leader) == (one.term, one.leader));
            one.leader.is_some_and(|it| self.nodes.get(it as usize).is_some_and(Result::is_err))
                && self.cluster.quorums().is_quorum(alike.count(), one.voters.len())
        })
    }

    /// Those that take no transfers, for whatever reason.
    pub fn stopped_groups(&self) -> Vec<GroupId> {
        let is_read_only = |group| self.leader(group).is_some_and(|it| it.1.is_read_only());
        let is_any_serving = self.is_any_serving();
        let is_stopped = |&group: &GroupId| {
            let is_led = self.group_reached(group, Goal::Led) || self.is_led_out_of_reach(group);
            !is_any_serving || !is_led || is_read_only(group)
        };
        (0..self.cluster.groups).filter(is_stopped).collect()
    }

    pub fn group_reached(&self, group: GroupId, goal: Goal) -> bool {
        let Some((leader, status)) = self.leader(group) else { return false };
        if !status.can_commit(|node| self.has_hung_disk(node)) {
            return false;
        }
        let wanted = &self.topology.placement[group as usize].wanted;
        // A replica that has not yet heard of a removal would, after a restart, wait for that node.
        let votes = |replica: &GroupStatus| {
            matches!(replica.role(), Role::Follower | Role::Leader)
                && !replica.stalled
                && replica.unheard_voters.is_empty()
                && !replica.disputed
                && replica.breach.is_empty()
                && replica.term == status.term
                && replica.voters.len() == wanted.len()
                && replica.logged_count.is_none_or(|it| it as usize == wanted.len())
        };
        let is_well = |&node: &u32| {
            let replica = self.replica(node as NodeId, group);
            replica.is_some_and(|it| votes(it) && it.voters == status.voters)
                && !self.has_hung_disk(node)
        };
        let in_step = |replica: &GroupStatus| {
            // Or after a restart it would wait for a node that has been drained.
            replica.logged_epoch >= self.topology.placement[group as usize].epoch
                && votes(replica)
                && replica.learners.is_empty()
                && wanted.iter().all(|&node| replica.voters.contains(&node.into()))
        };
        // A group with no leader cannot answer a comparison, and is then the one that is not whole.
        let may_disagree =
            || status.comparing && (0..self.cluster.groups).all(|it| self.leader(it).is_some());
        let whole = || {
            in_step(status)
                && !may_disagree()
                && !status.is_read_only()
                && !wanted.iter().any(|&node| self.has_hung_disk(node.into()))
                && self.damaged(group).all(|(node, _)| !wanted.contains(&node))
                && wanted.iter().all(|&node| self.replica(node, group).is_some_and(in_step))
        };
        let is_left_behind = |(node, it): (NodeId, &GroupStatus)| {
            status.voters.contains(&node.into()) && self.is_left_behind(node, it)
        };
        match goal {
            Goal::Led | Goal::Serving => true,
            _ if self.replicas(group).any(is_left_behind) => false,
            Goal::Healed => status.voters.iter().all(is_well),
            Goal::Whole => whole(),
            Goal::Settled => whole() && (leader == wanted[0] || status.on_loan),
        }
    }

    /// What has become of the groups of nodes that are gone, in words, if anything has or is overdue.
    pub fn healing(&self) -> Option<String> {
        let (mut healed, mut filling, mut overdue) = (0, 0, 0);
        for group in 0..self.cluster.groups {
            let Some((_, it)) = self.leader(group) else { continue };
            if it.stand_ins.iter().any(|node| it.learners.contains(node)) {
                filling += 1;
            } else if it.lost_voter.is_some() {
                overdue += 1;
            } else if !it.stand_ins.is_empty() && self.group_reached(group, Goal::Healed) {
                healed += 1;
            }
        }
        let parts = [
            (healed, "are healed by stand-ins, until the missing node is back or replaced."),
            (filling, "are filling a stand-in."),
            (
                overdue,
                "have lost a replica and have no stand-in for it: if that lasts, `meridian replace` the node.",
            ),
        ];
        let parts = parts.iter().filter(|it| it.0 > 0);
        let parts: Vec<_> = parts.map(|(count, what)| format!("{count} groups {what}")).collect();
        (!parts.is_empty()).then(|| parts.join(" "))
    }

    pub fn groups_short_of(&self, goal: Goal) -> Vec<GroupId> {
        (0..self.cluster.groups).filter(|&group| !self.group_reached(group, goal)).collect()
    }

    pub(crate) fn node_trouble(&self, goal: Goal, gone: &[NodeId]) -> Option<String> {
        let digest = self.cluster.history_digest();
        // Hung disks come first, since they can keep a healthy node from serving.
        let mut nodes: Vec<_> =
            self.cluster.active_nodes().filter(|it| !gone.contains(&it.0)).collect();
        nodes.sort_by_key(|it| !self.has_hung_disk(it.0.into()));
        nodes.into_iter().find_map(|(id, node)| {
            let why = match &self.nodes[usize::from(id)] {
                Err(why) => format!("does not answer: {why}"),
                Ok(it) if goal >= Goal::Whole && it.disk_hung => it.disk_trouble.clone(),
                Ok(it) if !it.serving => format!("is not serving: {}", it.not_serving_because),
                Ok(it) if goal >= Goal::Whole && it.epoch < self.cluster.epoch => {
                    format!("still has epoch {} of the cluster file", it.epoch)
                }
                Ok(it)
                    if goal >= Goal::Whole
                        && it.epoch == self.cluster.epoch
                        && it.history_digest != digest =>
                {
                    format!("has another epoch {} of the cluster file: see the runbook", it.epoch)
                }
                Ok(it) if goal >= Goal::Whole && it.epoch > self.cluster.epoch => {
                    format!("has epoch {} of the cluster file, unlike this copy", it.epoch)
                }
                Ok(it) if goal >= Goal::Whole && it.archived_runs_lacking > 0 => {
                    let (runs, failure) = (it.archived_runs_lacking, &it.archive_failure);
                    let why = if failure.is_empty() { "it is at work on them" } else { failure };
                    format!("lacks its own copy of {runs} archived runs: {why}")
                }
                Ok(_) => return None,
            };
            Some(format!("{} {why}", node.name))
        })
    }

    /// The first thing that stands between the cluster and `goal`, in words.
    pub fn shortfall(&self, goal: Goal) -> Option<String> {
        let groups = || {
            let short = self.groups_short_of(goal);
            let lack = match goal {
                Goal::Led | Goal::Serving => "have no leader that can commit",
                Goal::Healed | Goal::Whole => "lack a replica or a leader",
                Goal::Settled => "are not yet where the cluster file wants them",
            };
            let room = self.lack_of_room(self.topology).filter(|_| goal >= Goal::Whole);
            let room = room.map_or(String::new(), |lack| format!(". {lack}: add nodes"));
            let copy = self.copy_without_room().map_or(String::new(), |it| format!(". {it}"));
            // What will not mend by itself comes first.
            let stopped = short.iter().find(|&&group| self.is_stopped_by_damage(group));
            let example = self.describe(*stopped.or(short.first())?);
            Some(format!(
                "{} of {} groups {lack}, such as {example}{room}{copy}",
                short.len(),
                self.cluster.groups
            ))
        };
        let nodes = self.node_trouble(goal, &[]);
        match goal >= Goal::Serving {
            true => nodes.or_else(groups),
            false => groups().or(nodes.filter(|_| !self.is_any_serving())),
        }
    }

    /// The nodes whose replica of `group` was damaged and is not yet repaired, and what was wrong.
    pub fn damaged(&self, group: GroupId) -> impl Iterator<Item = (NodeId, &str)> {
        let nodes = (0..).zip(&self.nodes).filter_map(|(id, it)| Some((id, it.as_ref().ok()?)));
        nodes.filter_map(move |(id, node)| Some((id, node.quarantined.get(&group)?.as_str())))
    }

    /// As opposed to one that is only electing a leader in place of the damaged one.
    fn is_stopped_by_damage(&self, group: GroupId) -> bool {
        let voters = || self.replicas(group).filter(|(_, it)| it.role() == Role::Follower);
        let needed = self.cluster.replicas_wanted() as usize / 2 + 1;
        self.damaged(group).next().is_some()
            && self.leader(group).is_none()
            && voters().count() < needed
    }

    /// The term and index of each leader's last entry. That may be a drop, which leaves the group looking whole
    /// until it is committed.
    fn log_ends(&self) -> Vec<(u64, u64)> {
        let end =
            |group| self.leader(group).map_or((0, 0), |(_, it)| (it.last_term, it.last_index));
        (0..self.cluster.groups).map(end).collect()
    }

    /// A group with a replica whose disk is short of `log_ends`, in words. A power cut would take
    /// back a move or a catching up that it has only in memory.
    fn laggard(&self, log_ends: &[(u64, u64)], gone: &[NodeId]) -> Option<String> {
        let (group, _) = (0..).zip(log_ends).find(|&(group, &end)| {
            let wanted = self.topology.placement[group as usize].wanted.iter();
            let mut wanted = wanted.filter(|node| !gone.contains(node));
            // A later leader may have a shorter log.
            let is_short = |it: &GroupStatus| {
                (it.applied_term, it.applied_index) < end
                    || it.saved_index < end.1.min(it.applied_index)
            };
            wanted.any(|&node| self.replica(node, group).is_none_or(is_short))
        })?;
        Some(format!("a replica is behind in {}", self.describe(group)))
    }

    /// What each replica of `group` says of itself.
    pub fn describe(&self, group: GroupId) -> String {
        let wanted = &self.topology.placement[group as usize].wanted;
        let absent = wanted.iter().filter(|&&node| self.replica(node, group).is_none());
        let absent = absent.map(|&node| format!("{} absent", self.name(node)));
        let present = self.replicas(group).map(|(node, it)| {
            let role = it.role().as_str_name().trim_start_matches("ROLE_").to_lowercase();
            let copy = it.copy.map_or(String::new(), |copy| {
                // The operator's file may be older than the source.
                let source = self
                    .cluster
                    .nodes
                    .get(copy.source as usize)
                    .map_or("a new node", |it| &it.name);
                let (done, all) = (copy.bytes >> 20, copy.total_bytes.div_ceil(1 << 20));
                format!(", with {done} of {all} MiB copied from {source}")
            });
            let role =
                if it.stand_ins.contains(&node.into()) { format!("stand-in {role}") } else { role };
            let role = if it.disputed { format!("disputed {role}") } else { role };
            let role = if it.stalled { format!("stalled {role}") } else { role };
            let disk = match () {
                () if self.has_hung_disk(node.into()) => ", on a hung disk",
                () if self.is_left_behind(node, it) => ", behind on a full disk",
                () if it.refilling && !it.voters.is_empty() => ", not yet refilled",
                () => "",
            };
            let (name, term, last) = (self.name(node), it.term, it.last_index);
            let breach = match () {
                () if !it.breach.is_empty() => ", waiting for `meridian resume`",
                () if it.role() != Role::Leader => "",
                () if !it.reconciling.is_empty() => {
                    &format!(", read-only while {}", it.reconciling)
                }
                () if it.comparing => ", yet to compare its transfers with other groups",
                () => "",
            };
            let wait = self.wait_of(it);
            format!("{name} {role} in term {term} at entry {last}{disk}{copy}{breach}{wait}")
        });
        let damaged = self.damaged(group).map(|(node, damage)| {
            format!("{} keeps damaged files in quarantine: {damage}", self.name(node))
        });
        let stopped = self.is_stopped_by_damage(group).then_some("stopped with no sound majority");
        let facts = stopped.map(String::from).into_iter().chain(present).chain(absent);
        let facts: Vec<_> = facts.chain(damaged).collect();
        format!("group {group} ({})", facts.join("; "))
    }
}

#[cfg(test)]
mod tests {
    use meridian_cluster::LocalLayout;

    use super::*;

    /// Node 0 leads term 5, and node 1 stands for term 6.
    fn leader_beside_a_candidate(disk_hung: bool) -> Option<NodeId> {
        let cluster = LocalLayout::default().found(".".as_ref(), 1000);
        let node = |role: Role, term, disk_hung| {
            let group = GroupStatus {
                role: role.into(),
                term,
                voters: vec![0, 1, 2],
                ..GroupStatus::default()
            };
            Ok(NodeStatus { groups: vec![group], disk_hung, ..NodeStatus::default() })
        };
        let nodes = vec![
            node(Role::Leader, 5, false),
            node(Role::Follower, 6, disk_hung),
            node(Role::Follower, 5, false),
        ];
        Survey { cluster: &cluster, topology: &cluster.topology(), nodes }.leader(0).map(|it| it.0)
    }

    #[test]
    fn a_group_is_waited_for_until_all_that_its_leader_has_proposed_is_decided() {
        let cluster = LocalLayout::default().found(".".as_ref(), 1000);
        for (applied_index, is_awaited) in [(8, true), (9, false)] {
            let group = GroupStatus {
                role: Role::Leader.into(),
                last_index: 9,
                saved_index: 9,
                applied_index,
                ..GroupStatus::default()
            };
            let nodes = vec![Ok(NodeStatus { groups: vec![group], ..NodeStatus::default() }); 3];
            let survey = Survey { cluster: &cluster, topology: &cluster.topology(), nodes };
            assert_eq!(survey.laggard(&survey.log_ends()[..1], &[]).is_some(), is_awaited);
        }
    }

    #[test]
    fn a_candidate_hides_its_leader_only_if_it_can_have_saved_its_term() {
        assert_eq!(leader_beside_a_candidate(false), None);
        assert_eq!(leader_beside_a_candidate(true), Some(0));
    }
}
