//! What an engine tells of itself, for operators, metrics and the simulator's coverage report.

use std::fmt;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{Freeze, GroupId, NodeId, WalletId};
use meridian_time::{Span, Timestamp};
use serde::Serialize;

use super::{Damage, Percent};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// Out of service for good, and waiting to be replaced. It counts as a lost disk.
    Damaged,
    /// Restarted, and silent until its peers have said what it may have forgotten (rule 4).
    Recovering,
    /// Waiting for a copy of the book, or behind what its peers reported.
    CatchingUp,
    Learner,
    Follower,
    /// Leader for Raft, but not yet, or no longer, serving.
    Elected,
    Leader,
}

/// A rule of promise P5 that every replica checks at every posting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Rule {
    NoOverdraft,
    NoOverflow,
    /// A transfer's legs sum to zero, and what is posted for it is among them.
    BalancedLegs,
}

/// A committed transfer that broke a rule, although the book was sound. Every replica has the same
/// log, so none is replaced. They take no new transfers until an operator has looked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Breach {
    pub rule: Rule,
    pub wallet: WalletId,
    pub timestamp: Timestamp,
}

impl fmt::Display for Breach {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let what = match self.rule {
            Rule::NoOverdraft => "overdrew",
            Rule::NoOverflow => "overflowed",
            Rule::BalancedLegs => "made or lost money in",
        };
        let (wallet, at) = (self.wallet, self.timestamp.as_nanos());
        write!(f, "the transfer at {at} {what} wallet {wallet}")
    }
}

/// Two groups have posted different transfers together, so one has lost history that the other has.
/// Neither takes new transfers until an operator has looked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct Disagreement {
    pub peer: GroupId,
    /// The difference is at or below this.
    pub at: Timestamp,
}

impl fmt::Display for Disagreement {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (peer, at) = (self.peer, self.at.as_nanos());
        write!(f, "it disagrees with group {peer} about their transfers up to {at}")
    }
}

/// A group that has lost history is asking the others which of its transfers they have posted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Reconciling {
    /// How many have yet to say, and the lowest of those.
    pub groups: usize,
    pub first: GroupId,
    /// Meanwhile it takes the transfers that have no leg in them. Otherwise it takes none.
    pub is_waived: bool,
}

impl fmt::Display for Reconciling {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "it is asking group {}", self.first)?;
        if self.groups > 1 {
            write!(f, " and {} more", self.groups - 1)?;
        }
        write!(f, " for transfers that it may have lost")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct CommandResult {
    /// The [`Release::id`](crate::ports::Release::id).
    pub release: u64,
    /// Whether the replica has stopped waiting. If not, it never will by this release.
    pub has_acted: bool,
}

/// Why a lane gives up its leads: the worst that it has been since it was last well.
#[derive(Clone, Copy, Debug)]
pub struct Sickness {
    pub symptom: Symptom,
    pub by: Span,
    /// How late its peers were then.
    pub peers: Span,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Symptom {
    Answers,
    Writes,
    /// Its threads wait for a core.
    Turns,
    /// Its answers, while it was flat out.
    Load,
}

impl fmt::Display for Sickness {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (what, suspect) = match self.symptom {
            Symptom::Answers => ("answers", "network or its CPU"),
            Symptom::Turns => ("turns", "CPU"),
            Symptom::Load => ("answers", "load"),
            Symptom::Writes => ("writes", "disk"),
        };
        let [by, peers] = [self.by, self.peers].map(|it| it.as_micros() / 1_000);
        write!(
            f,
            "its {what} have been {by} ms late, and its peers' {peers} ms. Suspect its {suspect}"
        )
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct GroupStatus {
    pub group: GroupId,
    pub role: Role,
    pub leader: Option<NodeId>,
    pub term: u64,
    pub last_index: u64,
    /// The term of that entry.
    pub last_term: u64,
    pub applied_index: u64,
    /// How far its log is on its own disk. It may have applied more.
    pub saved_index: u64,
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    /// Those of both that are there in place of a node that is gone.
    pub stand_ins: Vec<NodeId>,
    /// Where a write-off has ever given up a replica.
    pub written_off: Vec<NodeId>,
    /// Known to a leader: the voters that have long not answered it. They may still hear it.
    pub unheard_voters: Vec<NodeId>,
    /// For a leader: every other voter has answered it within this time.
    pub voters_heard_within: Span,
    /// It waits, and as things stand it would refuse a release.
    pub refuses_release: bool,
    /// It is no member any longer, though `voters` may not show that.
    pub is_removed: bool,
    /// Known to a leader: a voter that is overdue for a stand-in.
    pub lost_voter: Option<NodeId>,
    /// The epoch of the cluster file that its log follows. A start asks every node that was listed since.
    pub logged_epoch: u32,
    /// How many replicas its log wants, which follows the cluster file a step at a time.
    pub logged_count: usize,
    /// The silent peers that keep it from rejoining, or its group from having a majority.
    /// Its own node, if its masters know of a newer cluster file or are yet to say.
    pub waiting_for: Vec<NodeId>,
    /// What its recovery has decided, if that is to wait.
    pub held_because: Option<&'static str>,
    /// For a release or a freeze to name.
    pub view: u64,
    /// On the last release that it was given.
    pub ruling: Option<CommandResult>,
    /// Raft's.
    pub replica_id: u64,
    /// Of the entry at `applied_index`.
    pub applied_term: u64,
    /// It is known to have all that it ever acknowledged.
    pub is_intact: bool,
    /// It began blank, and has not caught up since.
    pub is_refilling: bool,
    pub freeze: Option<Freeze>,
    pub wallets: u32,
    /// What its book takes on disk.
    pub saved_bytes: u64,
    pub open_prepares: usize,
    /// The owner and stamp of the first of them that is not posted yet.
    pub first_prepare: Option<(GroupId, Timestamp)>,
    /// Records applied since this process started: a measure of the group's load.
    pub records: u64,
    /// It leads only because the preferred leader, though up, is sick.
    pub on_loan: bool,
    /// It serves nothing, because its digest differs from a voter's and no majority has decided it.
    pub is_disputed: bool,
    /// It leads, and rejects new transfers because too few voters have room on their disks.
    pub lacks_disk_room: bool,
    pub breach: Option<Breach>,
    pub disagreement: Option<Disagreement>,
    pub reconciling: Option<Reconciling>,
    /// How many transfers it has recorded as half applied.
    pub half_applied: usize,
    /// It has only just begun to lead, and has yet to compare its sums with its first peers.
    pub is_comparing: bool,
    /// As far as this replica can tell, its group has lately been unable to commit.
    pub is_stalled: bool,
}

impl GroupStatus {
    /// Whether its ledger takes no new transfers, although it may serve reads.
    pub fn is_read_only(&self) -> bool {
        self.breach.is_some()
            || self.disagreement.is_some()
            || self.reconciling.is_some_and(|it| !it.is_waived)
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Status {
    pub groups: Vec<GroupStatus>,
    /// The groups whose replica here was damaged, and which are not yet whole again.
    pub quarantined: Vec<(GroupId, Damage)>,
    /// Whether it leads a group that a peer could lead instead.
    pub could_hand_over: bool,
    /// The node is stopping, and some group may first have a silent voter to drop.
    pub delays_stop: bool,
    /// The age of its oldest write that is not yet durable.
    pub disk_wait: Duration,
    pub requests_under_way: usize,
    pub load: Percent,
    #[serde(skip)]
    pub sickness: Option<Sickness>,
    #[serde(skip)]
    pub rollback_evidence: super::RollbackEvidence,
    /// As in [`Config`](super::Config).
    pub mark_id: u32,
    /// By group: the last leader that announced itself, and its term.
    pub leaders: Vec<Option<(NodeId, u64)>>,
    /// Running totals by name, the same names in the same order every time. Besides the paths
    /// taken they include `confirmed`, `declined`, `reads`, `refused`, `frames_sent`, and the sums
    /// `transfer_nanos` and `commit_wait_nanos` over the confirmed and declined.
    pub counters: Vec<(&'static str, u64)>,
}

/// A rare event in a replica's life.
#[derive(Clone, Copy, Debug)]
pub struct Note {
    pub group: GroupId,
    pub term: u64,
    pub what: &'static str,
}

/// What a lane tells of whether callers should use its node. Among a node's lanes, the last of these decides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Following,
    /// It leads nothing because it is sick, or because some peer does not know it.
    Unfit,
    /// Any other node would only pass its groups' requests on to it.
    Leading,
    CutOff,
}

impl Standing {
    /// In order, so `standing as usize` is each one's index.
    pub const ALL: [Self; 4] = [Self::Following, Self::Unfit, Self::Leading, Self::CutOff];

    /// Whether callers had better ask another node than the one with these lanes.
    pub fn is_best_avoided(lanes: impl IntoIterator<Item = Self>) -> bool {
        matches!(lanes.into_iter().max(), Some(Self::Unfit | Self::CutOff))
    }
}

#[test]
fn a_node_that_still_leads_is_avoided_only_if_it_is_cut_off() {
    use Standing::*;
    let nodes = [[Following, Following], [Unfit, Following], [Unfit, Leading], [CutOff, Leading]];
    assert_eq!(nodes.map(Standing::is_best_avoided), [false, true, false, true]);
}
