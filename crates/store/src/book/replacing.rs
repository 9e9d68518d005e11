//! A copy brings only the names of its source's objects. **Where it will take the place of sound history,
//! it is installed only once this node has stored those objects again.** `models/archive_moves.pml` checks it.
//!
//! That history is this node's own, or that of a voter which a move will remove. Any other copy only adds
//! a replica, so it needs no store.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use meridian_model::{GroupId, NodeId};

use super::Services;
use crate::bucket::{Custody, Failure, Period, Question, Report};
use crate::runs::RunArchive;

impl Services {
    /// Blocks. After a failure, the next call goes on.
    pub fn secure_copy(
        &self,
        group: GroupId,
        own: Option<&RunArchive>,
        copy: &RunArchive,
        from: NodeId,
    ) -> io::Result<()> {
        if !copy.has_stubs() {
            return Ok(());
        }
        let (bucket, is_move) = (&self.runs.bucket, self.may_replace_a_voter(group, from));
        let until =
            if is_move { Some(Period::ALL.newest) } else { own.and_then(RunArchive::newest) };
        let ours = || own.into_iter().flat_map(RunArchive::stubs).filter(|_| !is_move);
        for (custody, period) in copy.stubs().filter(|it| Some(it.1.oldest) <= until) {
            if ours().any(|it| it.0.rows.name == custody.rows.name) {
                continue;
            }
            match self.secure(custody) {
                Err(bad @ Failure::Bad(_)) => {
                    // So that the source finds it too. One of an earlier release hangs up.
                    bucket.ask::<Report>(from, &Question::Replica(group, self.inquiry(period)));
                    // Otherwise two replicas that lack the same times would hold each other up for ever.
                    let is_no_worse = ours().any(|it| it.1.overlaps(period) && it.0.is_lost());
                    if !is_no_worse || bucket.find_landmark().is_err() {
                        return Err(bad.into());
                    }
                }
                secured => secured?,
            }
        }
        Ok(())
    }

    fn may_replace_a_voter(&self, group: GroupId, from: NodeId) -> bool {
        let bucket = &self.runs.bucket;
        let Ok(peers) = bucket.peers() else { return true };
        bucket.ask(from, &Question::OnlyAdds(group, peers.me())) != Some(true)
    }

    /// Answers [`Question::OnlyAdds`].
    pub fn only_adds(&self, group: GroupId, node: NodeId) -> bool {
        let Ok(peers) = self.runs.bucket.peers() else { return false };
        let Some(voters) = peers.voters(group) else { return false };
        voters.contains(&node) || voters.iter().all(|it| peers.wanted(group).contains(it))
    }

    /// Before format 27 it can only read them.
    fn secure(&self, custody: &Custody) -> Result<(), Failure> {
        if !self.runs.bucket.is_tended.load(Relaxed) {
            return custody.read_through();
        }
        while !custody.state().is_held {
            self.closing.check().map_err(|error| Failure::Unknown(error.to_string()))?;
            match custody.step() {
                // One read may fail by chance.
                Err(Failure::Bad(why)) => {
                    return custody.read_through().and(Err(Failure::Unknown(why)));
                }
                stepped => stepped?,
            };
        }
        Ok(())
    }
}
