//! A copy brings only the names of its source's objects. **No sound history goes for it until this node has
//! stored those objects again.** `models/archive_moves.pml` checks it.
//!
//! That history is this node's own, or that of a voter which a move will remove. So such a copy stores the objects
//! before it is installed. Any other only adds a replica, and needs no store. While the store fails:
//!
//! - A move's copy is installed unread, and votes. The old voter stays until all others have stored their own.
//! - A replica that has fallen behind takes one too, if a third voter keeps its history in objects of its own.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use meridian_model::{GroupId, NodeId};
use meridian_time::Timestamp;

use super::{Services, Shelf};
use crate::bucket::{Condition, Custody, Failure, Name, Period, Question, Report};
use crate::runs::RunArchive;

/// For so long is the result of a roll call used.
const ROLL_CALL_PERIOD: Duration = Duration::from_secs(1);

/// A leader's [`Question::HasStoredOwn`] to the voters that are to stay.
pub struct RollCall {
    nodes: Vec<NodeId>,
    /// When it ended, and whether all said yes.
    result: Option<(Duration, bool)>,
}

impl Shelf {
    /// See `Book::is_archive_kept_by`.
    pub fn is_archive_kept_by(self: &Arc<Self>, nodes: &[NodeId]) -> bool {
        if self.services.runs.bucket.peers().is_err() {
            return !self.edition().archive.has_stubs();
        }
        let (mut last, now) = (self.archiving.roll_call.lock(), self.services.host.now());
        match last.as_ref().map(|it| (it.nodes == nodes, it.result)) {
            Some((_, None)) => return false,
            Some((true, Some((at, all_have)))) if now < at + ROLL_CALL_PERIOD => return all_have,
            _ => *last = Some(RollCall { nodes: nodes.into(), result: None }),
        }
        let (shelf, nodes) = (self.clone(), nodes.to_vec());
        // Not behind the uploads, which can take minutes.
        self.services.background.fetches.run(move || {
            let all_have = nodes.iter().all(|&node| shelf.has_stored_on(node));
            let result = Some((shelf.services.host.now(), all_have));
            *shelf.archiving.roll_call.lock() = Some(RollCall { nodes, result });
        });
        false
    }

    fn has_stored_on(&self, node: NodeId) -> bool {
        let bucket = &self.services.runs.bucket;
        match bucket.peers().is_ok_and(|it| it.me() == node) {
            true => self.has_stored_own(),
            false => bucket.ask(node, &Question::HasStoredOwn(self.group)) == Some(true),
        }
    }

    /// Answers [`Question::HasStoredOwn`]. A book with no checkpoint may be a blank replica's.
    pub fn has_stored_own(&self) -> bool {
        let archive = self.edition().archive;
        archive.stubs().all(|it| it.0.state().was_held)
            && (archive.state.is_some() || self.services.voters(self.group).is_some())
    }

    /// Answers [`Question::KeepsOwn`]. Books that have any object in common have their first.
    pub fn keeps_own(&self, first: Name, until: Timestamp) -> bool {
        let archive = self.edition().archive;
        let is_apart = archive.stubs().next().is_none_or(|it| it.0.rows.name != first);
        (is_apart || archive.stubs().all(|it| it.0.state().was_held))
            && archive.newest() >= Some(until)
            && self.services.voters(self.group).is_some()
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
        let is_mending = shelf.is_some_and(|it| it.archiving.mending.lock().source.is_some());
        let history = shelf.filter(|_| own.as_ref().and_then(RunArchive::newest).is_some());
        let ours = || own.iter().flat_map(RunArchive::stubs).filter(|_| !is_move);
        for (custody, period) in copy.stubs().filter(|it| Some(it.1.oldest) <= until) {
            if custody.state().is_held || ours().any(|it| it.0.rows.name == custody.rows.name) {
                continue;
            }
            // One chunk tells sooner than a part that the store is down.
            let found = bucket.check_answers(group).and_then(|()| bucket.find_landmark());
            let has_the_store = found.is_ok();
            let Err(failure) = found.and_then(|()| self.secure(custody)) else { continue };
            let ask = |inquiry| {
                Some(bucket.ask::<Report>(from, &Question::Replica(group, inquiry))?.condition)
            };
            let condition = match ask(None) {
                // An inquiry would start its check again, which during an outage takes longer than our tries.
                checking @ Some(Condition::Checking) if !has_the_store => checking,
                // So that the source finds it too.
                _ => ask(self.inquiry(period)),
            };
            if let Failure::Unknown(_) = failure {
                // Otherwise it is this node's address, mount or key that is wrong, and it had better not lead.
                let is_the_stores_fault =
                    has_the_store || matches!(condition, Some(Condition::Lacking));
                if is_move {
                    *bucket.write_failure.lock() = Some(failure.to_string());
                }
                let may_go_on = !is_move || is_the_stores_fault;
                let may_take = may_go_on
                    && !is_mending
                    && history.is_none_or(|it| it.may_take_unread(copy, from).is_some());
                return may_take.then_some(()).ok_or(failure.into());
            }
            // Otherwise two replicas that lack the same times would hold each other up for ever.
            if is_mending
                || !ours().any(|it| it.1.overlaps(period) && it.0.is_lost())
                || bucket.find_landmark().is_err()
            {
                // So that the next rounds bring nothing, and the copy turns to a follower.
                let (mut others, me) = (bucket.peers()?.holders(group), bucket.peers()?.me());
                others.retain(|&it| it != from && it != me);
                self.sound_sources.lock().insert(group, others);
                let is_the_best = || self.check_source(group, from).is_ok();
                let may_take = history.is_none() && is_the_best();
                return may_take.then_some(()).ok_or(failure.into());
            }
        }
        Ok(())
    }

    fn may_replace_a_voter(&self, group: GroupId, from: NodeId) -> bool {
        let bucket = &self.runs.bucket;
        let Ok(peers) = bucket.peers() else { return true };
        bucket.ask::<bool>(from, &Question::OnlyAdds(group, peers.me())) != Some(true)
    }

    /// Answers [`Question::OnlyAdds`].
    pub fn only_adds(&self, group: GroupId, node: NodeId) -> bool {
        let is_wanted = |it: &NodeId| {
            self.runs.bucket.peers().is_ok_and(|peers| peers.wanted(group).contains(it))
        };
        self.voters(group).is_some_and(|all| all.contains(&node) || all.iter().all(is_wanted))
    }

    /// None unless this node is one of them, and in service.
    fn voters(&self, group: GroupId) -> Option<Vec<NodeId>> {
        self.runs.bucket.peers().ok()?.voters(group)
    }

    fn secure(&self, custody: &Custody) -> Result<(), Failure> {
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
