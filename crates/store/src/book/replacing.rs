//! A copy brings only the names of its source's objects. **Where it will take the place of sound history,
//! it is installed only once this node has stored those objects again.** `models/archive_moves.pml` checks it.
//!
//! That history is this node's own, or that of a voter which a move will remove. Any other copy only adds
//! a replica, so it needs no store. Nor does a store that is down hold up a replica that has fallen behind,
//! if a third voter keeps that history in objects of its own.

use std::io;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use meridian_model::{GroupId, NodeId};
use meridian_time::Timestamp;

use super::{Services, Shelf};
use crate::bucket::{Custody, Failure, Name, Period, Question, Report};
use crate::runs::RunArchive;

impl Shelf {
    /// Answers [`Question::KeepsOwn`]. Books that have any object in common have their first.
    pub fn keeps_own(&self, first: Name, until: Timestamp) -> bool {
        let archive = self.edition().archive;
        let is_apart = archive.stubs().next().is_none_or(|it| it.0.rows.name != first);
        (is_apart || archive.stubs().all(|it| it.0.state().was_held))
            && archive.newest() >= Some(until)
            && self.services.keeps_its_voters(self.group)
            && !self.archiving.may_be_replaced.load(SeqCst)
    }

    /// It says so before it asks, so that no two replicas rely on each other.
    fn may_take_unread(&self, copy: &RunArchive, from: NodeId) -> Option<()> {
        let (bucket, first) = (&self.services.runs.bucket, copy.stubs().next()?.0.rows.name);
        let (peers, question) =
            (bucket.peers().ok()?, Question::KeepsOwn(first, self.edition().archive.newest()?));
        let mut thirds =
            peers.wanted(self.group).into_iter().filter(|&it| it != from && it != peers.me());
        self.archiving.may_be_replaced.store(true, SeqCst);
        let may = thirds.any(|node| bucket.ask(node, &question) == Some(true));
        self.archiving.may_be_replaced.store(may, SeqCst);
        may.then_some(())
    }
}

impl Services {
    /// Blocks. After a failure, the next call goes on.
    pub fn secure_copy(
        &self,
        group: GroupId,
        shelf: Option<&Shelf>,
        copy: &RunArchive,
        from: NodeId,
    ) -> io::Result<()> {
        let (bucket, own) = (&self.runs.bucket, shelf.map(|it| it.edition().archive));
        let is_move = copy.has_stubs() && self.may_replace_a_voter(group, from);
        let until = if is_move {
            Some(Period::ALL.newest)
        } else {
            own.as_ref().and_then(RunArchive::newest)
        };
        let ours = || own.iter().flat_map(RunArchive::stubs).filter(|_| !is_move);
        for (custody, period) in copy.stubs().filter(|it| Some(it.1.oldest) <= until) {
            if custody.state().is_held || ours().any(|it| it.0.rows.name == custody.rows.name) {
                continue;
            }
            // One chunk tells sooner than a part that the store is down.
            match bucket.find_landmark().and_then(|()| self.secure(custody)) {
                Ok(()) => {}
                Err(failure) => {
                    // So that the source finds it too. One of an earlier release hangs up.
                    bucket.ask::<Report>(from, &Question::Replica(group, self.inquiry(period)));
                    if let Failure::Unknown(_) = failure {
                        let shelf = shelf.filter(|_| !is_move);
                        return shelf
                            .and_then(|it| it.may_take_unread(copy, from))
                            .ok_or(failure.into());
                    }
                    // Otherwise two replicas that lack the same times would hold each other up for ever.
                    if !ours().any(|it| it.1.overlaps(period) && it.0.is_lost())
                        || bucket.find_landmark().is_err()
                    {
                        // So that the next rounds bring nothing, and the copy turns to a follower.
                        let mut others = bucket.peers()?.holders(group);
                        others.retain(|&it| {
                            it != from && bucket.peers().is_ok_and(|peers| it != peers.me())
                        });
                        self.sound_sources.lock().insert(group, others);
                        return Err(failure.into());
                    }
                }
            }
        }
        Ok(())
    }

    fn may_replace_a_voter(&self, group: GroupId, from: NodeId) -> bool {
        let bucket = &self.runs.bucket;
        let Ok(peers) = bucket.peers() else { return true };
        match bucket.ask::<bool>(from, &Question::OnlyAdds(group, peers.me())) {
            Some(only_adds) => !only_adds,
            // Release 0.3.0 hangs up.
            None => bucket.is_tended.load(Relaxed) || peers.has_moved(group),
        }
    }

    /// Answers [`Question::OnlyAdds`].
    pub fn only_adds(&self, group: GroupId, node: NodeId) -> bool {
        let Ok(peers) = self.runs.bucket.peers() else { return false };
        peers.voters(group).is_some_and(|it| it.contains(&node)) || self.keeps_its_voters(group)
    }

    /// Whether this node is a voter in service, and no move is to remove any.
    fn keeps_its_voters(&self, group: GroupId) -> bool {
        let Ok(peers) = self.runs.bucket.peers() else { return false };
        peers.voters(group).is_some_and(|all| all.iter().all(|it| peers.wanted(group).contains(it)))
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
