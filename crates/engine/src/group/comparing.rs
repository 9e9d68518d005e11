//! Replicas compare the digests of their ledgers at the same index of the log.
//!
//! They agree on the indexes without a word, and without an entry: each takes a digest when the
//! log's timestamps pass a multiple of [`timing::COMPARING`], and wherever it has rested for as long.
//! Each sends its last few to the others, and judges only itself. The leader's word counts for no more
//! than another voter's.

use std::collections::VecDeque;

use meridian_time::{Monotonic, Timestamp};

use super::Group;
use crate::lane::Lane;
use crate::ports::{Book, Breach};
use crate::timing;
use crate::wire::{Digest, Digests, Message, ReplicaId};

/// Replicas that are further apart than this many have nothing to compare until they are closer.
const DIGESTS_KEPT: usize = 8;

#[derive(Default)]
pub struct Comparison {
    /// Oldest first.
    own: VecDeque<Digest>,
    /// The last that each member sent.
    peers: Vec<Digests>,
    due_at: Monotonic,
    /// The applied index when it was last due.
    index_then: u64,
    /// Since when a voter has differed, with no majority on either side.
    tied_since: Option<Monotonic>,
    /// The tie has lasted. Either side may be wrong, so neither serves, and neither is replaced.
    pub is_disputed: bool,
    /// Where the log ended at this start. An earlier digest does not cover all that was replayed.
    loaded: u64,
    /// The last finding was that a majority has our digest, there or later.
    pub is_borne_out: bool,
    /// The last that an operator has let us go on from. The others may not have been told yet.
    pub resumed_from: Option<Breach>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Finding {
    Agreed,
    Outvoted,
    Tied,
}

impl Comparison {
    pub fn new(loaded: u64) -> Self {
        Self { loaded, ..Self::default() }
    }

    fn add(&mut self, digest: Digest) {
        self.own.pop_back_if(|last| last.index == digest.index);
        if self.own.len() == DIGESTS_KEPT {
            self.own.pop_front();
        }
        self.own.push_back(digest);
    }

    /// By the newest of our digests about which the voters have said anything that counts.
    /// What they said in an earlier term does not: a write-off may have replaced those entries.
    fn judge(&self, me: ReplicaId, term: u64, voters: &[ReplicaId]) -> Option<(u64, Finding)> {
        let peer = |voter| self.peers.iter().find(|it| it.from == voter && it.term >= term);
        self.own.iter().rev().find_map(|own| {
            let said_by = |voter: &ReplicaId| match peer(*voter) {
                _ if *voter == me => Some(own.value),
                peer => Some(peer?.list.iter().find(|it| it.index == own.index)?.value),
            };
            let said = || voters.iter().filter_map(said_by);
            let finding = match said()
                .find(|&value| 2 * said().filter(|&it| it == value).count() > voters.len())
            {
                Some(value) if value == own.value => Some(Finding::Agreed),
                Some(_) => Some(Finding::Outvoted),
                None => said().any(|value| value != own.value).then_some(Finding::Tied),
            };
            Some((own.index, finding?))
        })
    }

    /// It takes a majority, since one replica may have found it in a log that is not the group's.
    fn breach_of_most(&self, voters: &[ReplicaId]) -> Option<Breach> {
        let found = self.peers.iter().filter(|it| voters.contains(&it.from));
        let mut found = found.filter_map(|it| it.breach.filter(|_| it.breach != self.resumed_from));
        found.nth(voters.len() / 2)
    }
}

impl<B: Book> Group<B> {
    /// After each entry. `closed` is the log's highest timestamp before it.
    #[inline]
    pub(super) fn take_digest_if_due(&mut self, closed: Timestamp) {
        let period = |at: Timestamp| at.as_nanos() / timing::COMPARING.as_nanos();
        if period(closed) != period(self.ledger.state.closed) && self.ledger.flaw.is_none() {
            self.take_digest();
        }
    }

    fn take_digest(&mut self) {
        self.comparison
            .add(Digest { index: self.replica.applied.index, value: self.ledger.digest() });
    }

    pub fn hear_digests(&mut self, digests: &Digests) {
        let (peers, members) = (&mut self.comparison.peers, &self.replica.members);
        peers.retain(|peer| peer.from != digests.from);
        let list = digests.list.iter().take(DIGESTS_KEPT).copied().collect();
        peers.push(Digests { list, ..*digests });
        peers.retain(|peer| members.all().any(|member| member == peer.from));
    }

    /// Returns whether it was due.
    pub(super) fn compare(&mut self, lane: &mut Lane) -> bool {
        if lane.now < self.comparison.due_at {
            return false;
        }
        self.comparison.due_at = lane.now + timing::COMPARING;
        let index = self.replica.applied.index;
        if std::mem::replace(&mut self.comparison.index_then, index) == index {
            self.take_digest();
        }
        let (group, from, term) = (self.id(), self.replica.id, self.replica.term());
        let breach = self.ledger.state.breach;
        for member in self.replica.members.all().filter(|member| member.node() != from.node()) {
            if let Some(to) = lane.endpoint(member.node(), group) {
                let list = self.comparison.own.iter().copied().collect();
                let digests = Box::new(Digests { from, term, list, breach });
                lane.send(to, Message::Digests { group, digests });
            }
        }
        self.act_on_comparison(lane);
        // A leader whose memory was wrong only while it admitted a transfer finds nothing itself.
        if self.tenure.is_some() && breach.is_none() {
            self.ledger.state.breach = self.comparison.breach_of_most(&self.replica.members.voters);
            self.report_breach(lane);
        }
        self.replica.log_mut().withholds_checkpoint = self.comparison.is_disputed;
        true
    }

    fn act_on_comparison(&mut self, lane: &mut Lane) {
        let (group, term, comparison) = (self.id(), self.replica.term(), &mut self.comparison);
        let finding = comparison.judge(self.replica.id, term, &self.replica.members.voters);
        if let Some((index, finding)) = finding {
            comparison.is_borne_out = finding == Finding::Agreed && index >= comparison.loaded;
        }
        match finding.map(|it| it.1) {
            None => {}
            Some(Finding::Agreed) => {
                lane.counters.digests_agreed += 1;
                comparison.tied_since = None;
                if std::mem::take(&mut comparison.is_disputed) {
                    lane.note(group, term, "a majority has the same digest, so it serves again");
                }
            }
            Some(Finding::Outvoted) => {
                self.ledger.note(Err("its digest differs from that of a majority of its group"));
            }
            Some(Finding::Tied) => {
                // The deciding digest may be on its way.
                let since = *comparison.tied_since.get_or_insert(lane.now);
                if lane.now - since > timing::COMPARING && !comparison.is_disputed {
                    comparison.is_disputed = true;
                    lane.counters.disputes += 1;
                    let what = "not serving: its digest differs from a voter's, with no majority";
                    lane.note(group, term, what);
                    self.stop_serving(lane, None);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::Finding::*;
    use super::*;

    /// Replica 0 judges. Each string is a replica's digests by index, with a space where it has none.
    fn judge(voters: Range<u64>, digests: &[&str]) -> Option<Finding> {
        judge_in(1, voters, digests)
    }

    fn judge_in(term: u64, voters: Range<u64>, digests: &[&str]) -> Option<Finding> {
        let list = |letters: &str| {
            let given = (0..).zip(letters.bytes()).filter(|it| it.1 != b' ');
            Vec::from_iter(given.map(|(index, value)| Digest { index, value: value.into() }))
        };
        let peer = |(id, it): (u64, &&str)| Digests {
            from: ReplicaId(id),
            term: 1,
            list: list(it),
            breach: None,
        };
        let peers = (1..).zip(&digests[1..]).map(peer).collect();
        let comparison = Comparison { own: list(digests[0]).into(), peers, ..Default::default() };
        comparison.judge(ReplicaId(0), term, &Vec::from_iter(voters.map(ReplicaId))).map(|it| it.1)
    }

    #[test]
    fn only_a_majority_of_voters_at_one_index_decides() {
        assert_eq!(judge(0..3, &["ab", "ab", "ax"]), Some(Agreed));
        assert_eq!(judge(0..3, &["ax", "ab", "ab"]), Some(Outvoted));
        assert_eq!(judge(0..3, &["ax", "ab", "a"]), Some(Tied));
        assert_eq!(judge(0..3, &["ax", "ay", "az"]), Some(Tied));
        assert_eq!(judge(0..3, &["ab", "  c", "  c"]), None);
        assert_eq!(judge(0..3, &["xy", "a", " b"]), Some(Tied));
        assert_eq!(judge(0..5, &["x", "a", "a", "x", ""]), Some(Tied));
        assert_eq!(judge(0..5, &["x", "a", "a", "x", "a"]), Some(Outvoted));
        // A learner has its book from the leader, so it is no second opinion.
        assert_eq!(judge(0..2, &["x", "a", "a"]), Some(Tied));
        assert_eq!(judge(1..4, &["x", "a", "a", "x"]), Some(Outvoted));
    }

    #[test]
    fn replicas_that_were_written_off_do_not_outvote_the_survivor() {
        assert_eq!(judge_in(2, 0..3, &["ax", "ab", "ab"]), None);
    }
}
