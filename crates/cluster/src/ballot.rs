//! Agreeing on the next epoch: single-decree Paxos, among the nodes of the epoch before it.
//!
//! A command proposes, and each node keeps its vote in its data folder. See `models/epoch.pml`.

use std::fs::File;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use meridian_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::file::{read_sealed, write_sealed};
use crate::{Change, ClusterFile, EpochSignature, Error, Result, Signer, pieces};

const VOTES: &str = "votes";
/// Whoever has the lock may be paused, so nobody waits for it for long.
const LOCK_TRIES: u32 = 100;
const LOCK_PAUSE: Duration = Duration::from_millis(20);
const RANDOM_BITS: u32 = 40;
const RISE_BITS: u32 = 30;

/// Callers are to stay below 2^63, and commands need room above that to outbid them. A fixed limit could
/// itself be promised, and never outbid, so it rises with the date. A wrong date can only cost a wait.
fn ballot_max(since_1970: Duration) -> u64 {
    (1 << 63) + (since_1970.as_secs().min(u32::MAX.into()) << RISE_BITS)
}

/// A command's next ballot. It is random, so that no two commands use the same. Above 2^63 it takes no more
/// room than the limit gains in a second.
pub fn ballot_above(highest: u64, random: u64) -> u64 {
    let bits = if highest < 1 << 63 { RANDOM_BITS } else { RISE_BITS };
    highest.saturating_add(1 + random % (1 << bits))
}

/// A node's vote on what is to follow one epoch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Vote {
    /// It takes nothing under a lower ballot.
    pub promised: u64,
    /// The ballot under which it took `change`.
    pub accepted: u64,
    pub change: Option<Change>,
    /// Of the epoch that it has accepted. It is not saved.
    #[serde(skip)]
    pub signature: Option<EpochSignature>,
}

/// What a later piece of a long vote has.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Rest {
    change: Change,
}

/// The nodes that decide what follows an epoch, each with its number of votes.
#[derive(Clone, Debug)]
pub struct Electorate(Vec<(NodeId, usize)>);

impl Electorate {
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().map(|it| it.0)
    }

    pub fn has_majority(&self, is_in: impl Fn(NodeId) -> bool) -> bool {
        let votes = |wanted| self.0.iter().filter(|it| is_in(it.0) == wanted).map(|it| it.1).sum();
        usize::gt(&votes(true), &votes(false))
    }

    /// Only for nodes that will never vote, or two majorities need not meet.
    pub fn strike_out(&mut self, is_gone: impl Fn(NodeId) -> bool) {
        self.0.retain(|it| !is_gone(it.0));
    }
}

impl ClusterFile {
    /// The active nodes. Those that this very epoch added may never start, as when a host's name was
    /// mistyped. So together they have fewer votes than the others, who can drain them again.
    pub fn electorate(&self) -> Electorate {
        let new = self.active_nodes().filter(|it| it.1.joined == self.epoch).count();
        let old = self.active_nodes().count() - new;
        let senior = (new / old.max(1) + 1).max(2);
        let votes = |joined| if joined == self.epoch { 1 } else { senior };
        Electorate(self.active_nodes().map(|(id, node)| (id, votes(node.joined))).collect())
    }

    /// Those that chose this epoch.
    pub fn previous_electorate(&self) -> Electorate {
        self.as_of(self.epoch.saturating_sub(1)).electorate()
    }

    /// Promises `ballot`, or with a `change` accepts that, unless a higher ballot has been promised.
    /// Returns the vote once it is durable in the node's data folder.
    ///
    /// Votes are never deleted, so a command with an old copy of the file learns what was decided.
    pub fn vote(&self, folder: &Path, ballot: u64, change: Option<&Change>) -> Result<Vote> {
        // One that was taken could never be withdrawn, and would block every later change.
        if let Some(change) = change {
            self.check_room_with(change, crate::room::GRACE_BYTES)?;
        }
        folder.metadata().map_err(Error::io("find", folder))?;
        let votes = folder.join(VOTES);
        crate::create_folder(&votes, 0o700).map_err(Error::io("create", &votes))?;
        let _lock = lock(&votes).map_err(Error::io("lock", &votes))?;
        let path = votes.join(format!("after-{}-{}", self.epoch, self.history_digest()));
        let faulty = |problem: String| Error::Io {
            action: "use",
            path: path.clone(),
            cause: std::io::Error::other(problem),
        };
        if ballot > ballot_max(UNIX_EPOCH.elapsed().unwrap_or_default()) {
            return Err(faulty(format!(
                "the ballot {ballot} is too high for the date of this host"
            )));
        }
        let extend =
            |vote: &mut Vote, rest: Rest| vote.change.get_or_insert_default().extend(rest.change);
        let saved = read_sealed(&path)?.map(|text| pieces::parse(&text, extend));
        let mut vote = saved.transpose().map_err(faulty)?.unwrap_or_default();
        if ballot >= vote.promised {
            vote.promised = ballot;
            if let Some(change) = change {
                (vote.accepted, vote.change) = (ballot, Some(change.clone()));
            }
            let text = toml::to_string(&vote).map_err(|it| faulty(it.to_string()))?;
            // Our spelling of a change may be longer than the caller's, and too long to read.
            pieces::parse(&text, extend).map_err(faulty)?;
            write_sealed(&path, &text)?;
        }
        Ok(vote)
    }

    /// As [`ClusterFile::vote`], with a signature of any change that it has accepted. A cluster without keys has no signer.
    pub fn signed_vote(
        &self,
        (folder, signer): (&Path, Option<&Signer>),
        ballot: u64,
        change: Option<&Change>,
    ) -> Result<Vote> {
        let mut vote = self.vote(folder, ballot, change)?;
        if let (Some(signer), Some(accepted)) = (signer, &vote.change)
            && self.wants_proof()
            && vote.promised == ballot
        {
            vote.signature = Some(self.with(accepted)?.sign(signer, vote.accepted));
        }
        Ok(vote)
    }
}

fn lock(folder: &Path) -> std::io::Result<File> {
    let file = File::open(folder)?;
    for _ in 0..LOCK_TRIES {
        if file.try_lock().is_ok() {
            return Ok(file);
        }
        std::thread::sleep(LOCK_PAUSE);
    }
    Err(std::io::ErrorKind::TimedOut.into())
}

#[test]
fn the_highest_ballot_that_is_taken_can_be_outbid_a_second_later() {
    for seconds in [0, 1_800_000_000, 1_800_000_999, 4_000_000_000] {
        let [now, later] = [0, 1].map(|it| ballot_max(Duration::from_secs(seconds + it)));
        for ballot in [0, u64::MAX].map(|random| ballot_above(now, random)) {
            assert!(now < ballot && ballot <= later, "at {seconds} s");
        }
    }
}
