//! Gathers the lanes', the clock's and the process's state into one view.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use meridian_api::pb;
use meridian_engine::{CopyProgress, Damage, Disk as _, GroupStatus, Limits, Role, Sickness};
use meridian_model::limits::STATUS_GAP;
use meridian_model::{Failure, GroupId, NodeId, Refusal, Reply, Request};
use meridian_time::{ClockRefusal, Interval, Span, Timestamp};
use meridian_timekeeper::generation;
use meridian_timekeeper::{Diagnostics, SourceDiagnostics};

use super::disk::DiskHealth;
use crate::Node;
use crate::host::cpu_seconds;
use crate::lane::{Latencies, Report};

/// How long a stuck lane, or a silent witness, may hold up the answer.
const PATIENCE: Duration = Duration::from_millis(500);
/// A timestamp gets longer between far regions. A caller may wait for two, and commands give a node 3 s.
const FAR_PATIENCE_MAX: Duration = Duration::from_millis(1_400);
/// A lane that has not answered for this long is stuck, and so are its groups.
const STALE: Duration = Duration::from_secs(2);
/// Many clients ask for routes, and they share a survey this fresh.
const RECENT: Duration = Duration::from_millis(100);
/// As in the alert.
const FAR_BEHIND: Span = Span::from_secs(60);

/// The last answer to a question that costs the lanes work. Any number of callers share the next.
pub struct Latest<T>(tokio::sync::Mutex<Option<(Range<Instant>, T)>>);

impl<T: Clone> Latest<T> {
    pub fn new() -> Self {
        Self(None.into())
    }

    /// One that was asked for after this call, or else came less than `age` ago.
    async fn get(&self, age: Duration, ask: impl Future<Output = T>) -> T {
        let called = Instant::now();
        let mut last = self.0.lock().await;
        if let Some((asked, answer)) = &*last {
            if asked.start >= called || asked.end.elapsed() < age {
                return answer.clone();
            }
            tokio::time::sleep_until((asked.start + STATUS_GAP).into()).await;
        }
        let (start, answer) = (Instant::now(), ask.await);
        last.insert((start..Instant::now(), answer)).1.clone()
    }
}

/// The reports of all the lanes that have started.
#[derive(Clone)]
pub struct Survey {
    pub reports: Vec<Option<Arc<Report>>>,
    /// No other machine vouches for its clock, so nothing that it leads gets a timestamp.
    lacks_witness: bool,
    /// The wait for a timestamp may go on after this, which says nothing of the lanes.
    taken_at: Instant,
}

impl Survey {
    pub fn lanes(&self) -> impl Iterator<Item = &Report> {
        self.reports.iter().flatten().map(|report| &**report)
    }

    pub fn groups(&self) -> impl Iterator<Item = &GroupStatus> {
        self.lanes().flat_map(|lane| &lane.status.groups)
    }

    /// Each replica, and whether its group is stalled as far as this node can tell.
    fn groups_and_stalls(&self) -> impl Iterator<Item = (&GroupStatus, bool)> {
        self.lanes().flat_map(move |lane| {
            let is_stuck = self.taken_at.saturating_duration_since(lane.made_at) > STALE;
            lane.status.groups.iter().map(move |group| {
                let is_unwitnessed = self.lacks_witness && group.role == Role::Leader;
                (group, group.is_stalled || is_stuck || is_unwitnessed)
            })
        })
    }

    /// Those that it leads and can commit in.
    pub fn led(&self) -> impl Iterator<Item = &GroupStatus> {
        let led = self.groups_and_stalls().filter(|it| it.0.role == Role::Leader && !it.1);
        led.map(|it| it.0)
    }

    pub fn quarantined(&self) -> impl Iterator<Item = (GroupId, Damage)> {
        self.lanes().flat_map(|lane| lane.status.quarantined.iter().copied())
    }

    pub fn requests_under_way(&self) -> usize {
        self.lanes().map(|lane| lane.status.requests_under_way).sum()
    }

    /// Of the busiest lane.
    pub fn load(&self) -> u16 {
        self.lanes().map(|lane| lane.status.load).max().unwrap_or(0)
    }

    /// Of the lane that is worst off.
    pub fn sickness(&self) -> Option<Sickness> {
        self.lanes().filter_map(|lane| lane.status.sickness).max_by_key(|it| it.by)
    }

    /// What the node's own replicas know, and what its first lane was told of the other groups.
    pub fn routes(&self) -> pb::RoutesReply {
        let mut newest = self.lanes().next().map_or(Vec::new(), |it| it.status.leaders.clone());
        for replica in self.groups() {
            let known = &mut newest[replica.group as usize];
            *known = replica.leader.map(|leader| (leader, replica.term)).or(*known);
        }
        let mut routes = pb::RoutesReply::default();
        for (group, (leader, term)) in (0..).zip(newest).filter_map(|(id, it)| Some((id, it?))) {
            routes.groups.push(group);
            routes.leaders.push(leader.into());
            routes.terms.push(term);
        }
        routes
    }

    pub fn counters(&self) -> BTreeMap<&'static str, u64> {
        let mut sums = BTreeMap::new();
        for &(name, count) in self.lanes().flat_map(|lane| &lane.status.counters) {
            *sums.entry(name).or_default() += count;
        }
        sums
    }

    pub fn latencies(&self) -> Latencies {
        let mut sum = Latencies::default();
        self.lanes().for_each(|lane| sum.add(&lane.latencies));
        sum
    }
}

impl Node {
    pub(crate) async fn survey(&self) -> Survey {
        self.last_survey.get(Duration::ZERO, self.take_survey()).await
    }

    pub(crate) async fn recent_survey(&self) -> Survey {
        self.last_survey.get(RECENT, self.take_survey()).await
    }

    async fn take_survey(&self) -> Survey {
        let reports = self.lanes.reports(PATIENCE).await;
        Survey { reports, lacks_witness: false, taken_at: Instant::now() }
    }

    /// With whether the node serves, since only to ask for a timestamp shows that its leaders get none.
    pub(super) async fn survey_and_serving(&self) -> (Survey, Result<(), String>) {
        let (survey, serving) = tokio::join!(self.survey(), self.serving());
        let lacks_witness = serving == Err(Refusal::NoWitness.to_string());
        let serving = match lacks_witness && self.transport.file_versions.is_any_unexamined() {
            true => Err("it cannot fetch a peer's newer cluster file, which may revoke a token; copy it here".into()),
            false => serving,
        };
        (Survey { lacks_witness, ..survey }, serving)
    }

    /// What the node can tell without asking another.
    pub(crate) fn readiness(&self) -> Result<(), String> {
        if self.is_leaving.load(Relaxed) {
            return Err("it is stopping".into());
        }
        if !self.lanes.have_started() {
            return Err("it is replaying its log".into());
        }
        if self.transport.file_versions.is_awaiting_file() {
            return Err(
                "it waits for a peer's newer cluster file; if that lasts, copy it here".into()
            );
        }
        let (evidence, now) = (self.mark.rollback_evidence(), self.clock.read().counter);
        if evidence.fences(self.cluster.load().epoch, now) {
            return Err("it may have been written off: its time masters name a write-off that it \
                        lacks, or have not answered since it was paused. Start them, and give it \
                        the newest cluster file"
                .into());
        }
        match self.clock_behind().map_err(|refusal| refusal.to_string())? {
            Span::ZERO => Ok(()),
            by => Err(behind(by, self.lanes.proved_past().time)),
        }
    }

    /// How far the clock is below a time that has been used.
    pub(super) fn clock_behind(&self) -> Result<Span, ClockRefusal> {
        let proved = self.lanes.proved_past().time;
        Ok((proved - self.clock.read().interval?.latest).max(Span::ZERO))
    }

    pub(super) fn disk_health(&self, survey: &Survey) -> DiskHealth {
        let log_wait = survey.lanes().map(|lane| lane.status.disk_wait).max();
        self.disk_watch.health(log_wait.unwrap_or_default())
    }

    /// How many of the groups that belong here take no transfers, as far as it can tell.
    pub(crate) fn stopped_groups(&self, survey: &Survey) -> usize {
        let is_stopped = |&(group, is_stalled): &(&GroupStatus, bool)| {
            // A replica that has moved away or is being rebuilt hears from no leader anyway.
            let takes_part =
                group.voters.contains(&self.id) && !group.is_removed && group.role != Role::Damaged;
            takes_part && (is_stalled || group.is_disputed || group.is_read_only())
        };
        survey.groups_and_stalls().filter(is_stopped).count()
    }

    /// The surest way to know whether the node gives timestamps is to ask it for one.
    pub(crate) async fn serving(&self) -> Result<(), String> {
        self.readiness()?;
        self.last_serving.get(Duration::ZERO, self.ask_for_a_timestamp()).await
    }

    /// For callers without a token, who must cost the lanes next to nothing.
    pub(super) async fn was_serving_lately(&self) -> bool {
        const AGE_MAX: Duration = Duration::from_secs(1);
        self.readiness().is_ok()
            && self.last_serving.get(AGE_MAX, self.ask_for_a_timestamp()).await.is_ok()
    }

    async fn ask_for_a_timestamp(&self) -> Result<(), String> {
        // Its witness may be in another region, and is asked before the stamp and again before the reply.
        let patience = (PATIENCE + self.lanes.farthest_region() * 2).min(FAR_PATIENCE_MAX);
        // One that hears too few regions serves, although `Now` may wait for seconds.
        let is_delayed = self.clock.read().regions.lead() > Span::ZERO;
        let request = if is_delayed { Request::LocalNow } else { Request::Now };
        match tokio::time::timeout(patience, self.lanes.ask(request)).await {
            Ok(Reply::Failed(Failure::Refused(Refusal::Overloaded { .. }))) => Ok(()),
            Ok(Reply::Failed(Failure::Refused(Refusal::NoWitness))) | Err(_) => {
                Err(Refusal::NoWitness.to_string())
            }
            Ok(Reply::Failed(failure)) => Err(failure.to_string()),
            Ok(_) => Ok(()),
        }
    }

    pub(crate) async fn status(&self, with_groups: bool) -> pb::NodeStatus {
        let (survey, serving) = self.survey_and_serving().await;
        let (cluster, clock) = (self.cluster.load(), self.clock.diagnostics());
        let node = &cluster.nodes[usize::from(self.id)];
        let (led, disk) = (|| survey.led(), self.disk_health(&survey));
        let counters = self.totals(&survey).into_iter().map(|it| (it.name.to_owned(), it.count));
        let over_limit = self.ports.refusals.totals().filter(|&(_, count)| count > 0);
        let over_limit = over_limit.map(|(name, count)| (format!("over_limit_{name}"), count));
        let address = |name: &str| cluster.master(name).map(|master| master.address.to_string());
        let master = |source: &SourceDiagnostics| pb::MasterStatus {
            address: address(&source.name).unwrap_or_default(),
            ..master_status(source, &clock)
        };
        let trust = self.keys().map(|keys| keys.trust.clone()).unwrap_or_default();
        let free_bytes = self.store.bytes_for_copies();
        let spare_bytes = self.store.disk().spare_bytes();
        let group_status = |(it, stalled): (&GroupStatus, bool)| {
            let copy = self.store.copy_progress(it.group);
            group_status(it, stalled, copy.map(|copy| copy_status(copy, free_bytes)))
        };
        let archive = self.store.archive_health();
        pb::NodeStatus {
            name: node.name.clone(),
            pid: std::process::id(),
            data_dir: cluster.locate(&node.data_dir).display().to_string(),
            serving: serving.is_ok(),
            not_serving_because: serving.err().unwrap_or_default(),
            error_bound_nanos: clock.error_bound.map(Span::as_nanos),
            epoch: cluster.epoch,
            history_digest: cluster.history_digest(),
            detours: self.transport.detours().into_iter().collect(),
            certificates_refused: self.transport.credentials.refused().into_iter().collect(),
            shards_led: led().map(|group| cluster.sharding().shards_in(group.group)).sum(),
            groups_led: led().count() as u32,
            settings: self.cluster.load().settings.shared(),
            cluster_file_trouble: self.file_trouble.lock().clone().unwrap_or_default(),
            commands: if with_groups { self.commands.last() } else { Vec::new() },
            disk_trouble: disk.trouble().unwrap_or_default(),
            release: meridian_model::RELEASE.into(),
            format: meridian_model::FORMAT,
            format_max: meridian_model::FORMAT,
            restore_protection: generation::protection().map_or("", |it| it.name()).into(),
            has_generation_id: generation::at_start().id.is_some(),
            wallets_max: self.wallets_max,
            disk_room_bytes: Some(spare_bytes.saturating_sub(Limits::default().unsaved_bytes)),
            archived_runs_lacking: archive.runs_lacking,
            archive_failure: archive.failure.unwrap_or_default(),
            disk_hung: disk.is_hung(),
            disk_space: Some(self.disk_space()),
            authorities: trust.authorities,
            certificate_issuer: trust.issuer.unwrap_or_default(),
            groups: survey.groups_and_stalls().filter(|_| with_groups).map(group_status).collect(),
            quarantined: survey.quarantined().map(|(id, it)| (id, it.name().into())).collect(),
            counters: counters.chain(over_limit).collect(),
            requests_under_way: survey.requests_under_way() as u64,
            load_percent: survey.load().into(),
            sick_because: survey.sickness().map(|it| it.to_string()).unwrap_or_default(),
            clock_offset_nanos: clock.offset.as_nanos(),
            cpu_seconds: cpu_seconds(),
            resident_bytes: resident_bytes(),
            clock: clock.agreed.map(Into::into),
            masters: clock.sources.iter().map(master).collect(),
            transfer_latency: Some(survey.latencies().transfers.into()),
            read_latency: Some(survey.latencies().reads.into()),
        }
    }
}

/// A long wait comes with the floor that would end it. That has two seconds for what is beyond the proof.
fn behind(by: Span, proved: Timestamp) -> String {
    let refusal = ClockRefusal::Behind { by };
    if by <= FAR_BEHIND {
        return refusal.to_string();
    }
    let needed = proved.as_nanos() / 1_000_000_000 + 3;
    format!("{refusal}; if the time is right, see the runbook on `time_floor_s = {needed}`")
}

fn master_status(source: &SourceDiagnostics, clock: &Diagnostics) -> pb::MasterStatus {
    let interval = || {
        let agreed = clock.agreed?;
        let middle = agreed.earliest + agreed.error_bound() + source.offset?;
        Some(Interval {
            earliest: middle - source.error_bound?,
            latest: middle + source.error_bound?,
        })
    };
    pb::MasterStatus {
        name: source.name.clone(),
        address: String::new(),
        interval: interval().map(Into::into),
        doubted: source.doubt.is_some(),
        verdict: source.doubt.map_or_else(|| "agrees".into(), |doubt| doubt.to_string()),
        round_trip_nanos: source.round_trip.map(Span::as_nanos),
        booked_offset_nanos: source.booked.map(Span::as_nanos),
        last_heard_nanos_ago: source.last_answer_ago.map(Span::as_nanos),
    }
}

fn copy_status(copy: CopyProgress, free_bytes: u64) -> pb::CopyProgress {
    let CopyProgress { from, bytes, total_bytes } = copy;
    let disk_lacking_bytes = copy.disk_lacking(free_bytes);
    pb::CopyProgress { source: from.into(), bytes, total_bytes, disk_lacking_bytes }
}

fn group_status(
    group: &GroupStatus,
    stalled: bool,
    copy: Option<pb::CopyProgress>,
) -> pb::GroupStatus {
    use pb::group_status::Role as Wire;
    let role = match group.role {
        Role::Damaged => Wire::Damaged,
        Role::Recovering => Wire::Held,
        Role::CatchingUp => Wire::CatchingUp,
        Role::Learner => Wire::Learner,
        Role::Follower => Wire::Follower,
        Role::Elected => Wire::Elected,
        Role::Leader => Wire::Leader,
    };
    let widen = |nodes: &[NodeId]| nodes.iter().map(|&node| node.into()).collect();
    let breach = group.breach.map(|breach| breach.to_string());
    let reconciling = group.reconciling.filter(|it| !it.is_waived);
    pb::GroupStatus {
        group: group.group,
        role: role.into(),
        leader: group.leader.map(Into::into),
        term: group.term,
        last_index: group.last_index,
        last_term: group.last_term,
        applied_index: group.applied_index,
        saved_index: group.saved_index,
        voters: widen(&group.voters),
        learners: widen(&group.learners),
        waiting_for: widen(&group.waiting_for),
        held_because: group.held_because.unwrap_or_default().into(),
        view: Some(group.view),
        replica_id: group.replica_id,
        applied_term: group.applied_term,
        intact: group.is_intact,
        refilling: group.is_refilling,
        frozen_by: group.freeze.map(|it| it.command),
        lacks_a_commit: group.freeze.is_some_and(|it| it.lacks_a_commit),
        wallets: group.wallets,
        saved_bytes: group.saved_bytes,
        open_prepares: group.open_prepares as u64,
        records: group.records,
        on_loan: group.on_loan,
        copy,
        stalled,
        stand_ins: widen(&group.stand_ins),
        written_off: widen(&group.written_off),
        unheard_voters: widen(&group.unheard_voters),
        voters_heard_nanos_ago: group.voters_heard_within.as_nanos(),
        refuses_release: group.refuses_release,
        lost_voter: group.lost_voter.map(Into::into),
        logged_epoch: group.logged_epoch,
        logged_count: Some(group.logged_count as u32),
        disputed: group.is_disputed,
        lacks_disk_room: group.lacks_disk_room,
        breach: breach.or(group.disagreement.map(|it| it.to_string())).unwrap_or_default(),
        reconciling: reconciling.map(|it| it.to_string()).unwrap_or_default(),
        half_applied: group.half_applied as u64,
        comparing: group.is_comparing,
    }
}

/// Zero where there is no `/proc`.
pub fn resident_bytes() -> u64 {
    let text = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let pages = text.split(' ').nth(1).and_then(|pages| pages.parse().ok()).unwrap_or(0);
    pages * rustix::param::page_size() as u64
}
