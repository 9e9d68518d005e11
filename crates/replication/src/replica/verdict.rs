//! Whether what a start has heard from its peers ends its recovery. `rejoin` gathers the evidence.
//!
//! An odd group's start needs everyone. An even group's needs a quorum of the voters, itself included. That shares two
//! replicas with the quorum of any commit or election, and only one of them can be on an old disk unnoticed.
//! For each further disk that is known to be bad, it needs one more voter, up to all: see `models/old_disks.pml`.

use meridian_model::{NodeId, Quorums};
use meridian_protocol::wire::LogEnd;

/// What one voter has told us since our start.
#[derive(Clone, Copy, Debug)]
pub enum Word {
    /// It is this replica.
    Own { is_refilling: bool },
    /// None yet, or none that counts.
    Missing,
    Log {
        end: LogEnd,
        /// It is blank, refilling or damaged.
        is_known_bad: bool,
    },
}

#[derive(Clone, Debug)]
pub struct Evidence {
    pub quorums: Quorums,
    /// The newest that we know of.
    pub voters: Vec<(NodeId, Word)>,
    /// The nodes, ours included, whose masters do not vouch for their disks.
    pub old: Vec<NodeId>,
    /// The nodes that the search has yet to hear, if it needs one.
    pub unsearched: Vec<NodeId>,
    /// If it needs a census.
    pub census: Option<CensusEvidence>,
    /// Every node that is up has had time to answer.
    pub has_heard_the_living: bool,
    /// And to offer a newer cluster file, if there may be one.
    pub has_listened: bool,
    /// It has had a target for some time, and no leader has come of that.
    pub is_stuck: bool,
}

#[derive(Clone, Debug, Default)]
pub struct CensusEvidence {
    pub uncounted: Vec<NodeId>,
    /// The wanted nodes that have not answered, if our disk is known to be old.
    pub unheard_homes: Vec<NodeId>,
    pub may_lack_the_newest_file: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Wait(Reason),
    /// With this recovery target.
    Rejoin(LogEnd),
}

#[derive(Debug, PartialEq, Eq)]
pub enum Reason {
    /// Too many of the nodes that may have the group have not answered.
    Replicas(Vec<NodeId>),
    Census(Vec<NodeId>),
    /// The masters know of one, or have yet to say.
    NewerFile,
    /// It is blank, and nobody has told it of them.
    Voters,
    /// It has heard enough, and more may yet come.
    Time,
}

impl Reason {
    /// For the operator.
    pub fn describe(&self) -> &'static str {
        match self {
            Self::Replicas(_) => "too few of the nodes that may have the group have answered",
            Self::Census(_) => "a node that has not answered may have a newer cluster file",
            Self::NewerFile => "its masters know of a newer cluster file, or have yet to say",
            Self::Voters => "it is empty, and nobody has told it of the voters",
            Self::Time => "it is listening for more answers",
        }
    }
}

/// The voters whose word does not count. A replica that is known to be bad counts as the one that an even group bears,
/// so any further one is as good as silent.
pub fn missing(quorums: Quorums, voters: &[(NodeId, Word)]) -> Vec<NodeId> {
    let is_own_bad = voters.iter().any(|it| matches!(it.1, Word::Own { is_refilling: true }));
    let mut bad = usize::from(is_own_bad);
    let is_missing = |it: &&(NodeId, Word)| match it.1 {
        Word::Missing => true,
        Word::Log { is_known_bad: true, .. } if quorums.is_even() => {
            bad += 1;
            bad > 1
        }
        Word::Own { .. } | Word::Log { .. } => false,
    };
    voters.iter().filter(is_missing).map(|it| it.0).collect()
}

/// How many of so many voters a start can do without.
pub fn missing_max(quorums: Quorums, voters: usize) -> usize {
    quorums.unheard_max(voters).min(voters.saturating_sub(quorums.size(voters)))
}

/// How many of the voters whose word counts are bad or old, beyond the one that an even group bears.
fn surplus_of_old_disks(evidence: &Evidence, missing: &[NodeId]) -> usize {
    let is_bad = |&&(node, word): &&(NodeId, Word)| {
        evidence.old.contains(&node)
            || matches!(
                word,
                Word::Own { is_refilling: true } | Word::Log { is_known_bad: true, .. }
            )
    };
    let counted = evidence.voters.iter().filter(|it| !missing.contains(&it.0));
    counted.filter(is_bad).count().saturating_sub(1)
}

fn union(lists: [&[NodeId]; 2]) -> Vec<NodeId> {
    let mut nodes = lists.concat();
    nodes.sort_unstable();
    nodes.dedup();
    nodes
}

pub fn judge(evidence: &Evidence) -> Verdict {
    let Evidence { quorums, voters, unsearched, census, .. } = evidence;
    let missing = missing(*quorums, voters);
    let surplus = surplus_of_old_disks(evidence, &missing);
    let [missing_max, unheard_max] =
        [missing_max(*quorums, voters.len()), quorums.unheard_max(voters.len())]
            .map(|it| it.saturating_sub(surplus));
    let mut unheard = union([&missing, unsearched]);
    if missing.len() > missing_max || unheard.len() > unheard_max {
        return Verdict::Wait(Reason::Replicas(unheard));
    }
    if let Some(census) = census {
        unheard = union([&unheard, &census.unheard_homes]);
        let homes = if unheard.len() > unheard_max { &unheard[..] } else { &[] };
        let awaited = union([&census.uncounted, homes]);
        if !awaited.is_empty() {
            return Verdict::Wait(Reason::Census(awaited));
        } else if census.may_lack_the_newest_file {
            return Verdict::Wait(Reason::NewerFile);
        }
    }
    if voters.is_empty() {
        return Verdict::Wait(Reason::Voters);
    }
    // A second old disk that goes unnoticed is beyond the assumptions, and still loses nothing while all voters are up.
    if !evidence.has_listened || !unheard.is_empty() && !evidence.has_heard_the_living {
        return Verdict::Wait(Reason::Time);
    }
    // The best log may be one that no leader can have: its voter has since died, is damaged, or holds a second entry.
    let is_lenient = evidence.is_stuck && quorums.is_even();
    let spare = (missing_max - missing.len()).min(unheard_max - unheard.len());
    let mut logs = Vec::from_iter(voters.iter().filter_map(|it| match it.1 {
        Word::Log { end, is_known_bad } if !(is_lenient && is_known_bad) => Some(end),
        _ => None,
    }));
    logs.sort_unstable();
    let passed_over = if is_lenient { spare } else { 0 };
    Verdict::Rejoin(logs.into_iter().nth_back(passed_over).unwrap_or_default())
}
