//! Replicas compare the digests of their ledgers at the same index of the log.
//!
//! They agree on the indexes without a word, and without an entry: each takes a digest when the
//! log's timestamps pass a multiple of [`timing::COMPARING`], and wherever it has rested for as long.
//! Each sends its last few to the others, and judges only itself. The leader's word counts for no more
//! than another voter's.
//!
//! A copy has the faults of the book that it was copied from. So books count as separate votes only if they have no
//! source in common. A copy forgets its sources once separate votes have confirmed it, or no voter differs from it.
//! `models/copies.pml` has these rules.

use std::collections::VecDeque;

use meridian_model::NodeId;
use meridian_protocol::ports::{Book, Breach};
use meridian_protocol::timing;
use meridian_protocol::wire::{Checksum, Digest, Digests, Message, ReplicaId, ReplicaMessage};
use meridian_replication::replica::LogMatch;
use meridian_time::{Monotonic, Timestamp};

use super::Group;
use crate::lane::Lane;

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
    /// Where the log ended at this start, or the last copy did. An earlier digest does not cover all that was loaded.
    loaded: u64,
    /// As in [`Digests`]. Each checkpoint has them, with this node, so they outlast a restart and pass to the next copy.
    copied_from: Vec<NodeId>,
    /// The index that it had applied when it was outvoted.
    outvoted_at: Option<u64>,
    /// The breach in the last digests that it sent.
    told_breach: Option<Breach>,
    /// The last finding was that a majority has our digest, there or later.
    pub is_confirmed_by_majority: bool,
    /// The last that an operator has let us go on from. The others may not have been told yet.
    pub resumed_from: Option<Breach>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Finding {
    Agreed,
    Outvoted,
    Tied,
}

/// A voter's digest at one index.
struct Vote {
    value: u64,
    /// Its own node, and those that its book was copied from.
    sources: Vec<NodeId>,
}

/// Counts each vote that shares no source with one that was counted before it.
fn count_separate<'a>(votes: impl Iterator<Item = &'a Vote>) -> usize {
    let mut counted: Vec<&Vote> = vec![];
    for vote in votes {
        if counted.iter().all(|it| it.sources.iter().all(|node| !vote.sources.contains(node))) {
            counted.push(vote);
        }
    }
    counted.len()
}

impl Comparison {
    /// For a book from a checkpoint with these sources.
    pub fn new(loaded: u64, me: NodeId, sources: Vec<NodeId>) -> Self {
        let mut comparison = Self::default();
        comparison.load(loaded, me, sources);
        comparison
    }

    pub fn load(&mut self, loaded: u64, me: NodeId, mut sources: Vec<NodeId>) {
        sources.retain(|&it| it != me);
        sources.sort_unstable();
        sources.dedup();
        (self.loaded, self.copied_from) = (loaded, sources);
        (self.is_confirmed_by_majority, self.outvoted_at) = (false, None);
        self.own.clear();
    }

    /// For a checkpoint.
    pub fn sources(&self, me: NodeId) -> Vec<NodeId> {
        [&self.copied_from[..], &[me]].concat()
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
            let vote_of = |&voter: &ReplicaId| {
                let (value, copied_from) = match peer(voter) {
                    _ if voter == me => (own.value, &self.copied_from),
                    peer => {
                        let Digests { list, copied_from, .. } = peer?;
                        (list.iter().find(|it| it.index == own.index)?.value, copied_from)
                    }
                };
                Some(Vote { value, sources: [&copied_from[..], &[voter.node()]].concat() })
            };
            let mut votes = Vec::from_iter(voters.iter().filter_map(vote_of));
            votes.sort_by_key(|it| it.sources.len());
            let wins = |value: &u64| {
                let alike = || votes.iter().filter(|it| it.value == *value);
                alike().count() == voters.len() || 2 * count_separate(alike()) > voters.len()
            };
            let finding = match votes.iter().map(|it| it.value).find(wins) {
                Some(value) if value == own.value => Some(Finding::Agreed),
                Some(_) => Some(Finding::Outvoted),
                None => votes.iter().any(|it| it.value != own.value).then_some(Finding::Tied),
            };
            Some((own.index, finding?))
        })
    }

    /// A replica may have found one in a log that is not the group's. So it takes a majority, or a voter that has
    /// a digest in common with us. All the digests that come with a breach were taken after it.
    fn proved_breach(&self, voters: &[ReplicaId]) -> Option<Breach> {
        let has_found = |it: &&Digests| it.breach.is_some() && it.breach != self.resumed_from;
        let found = || self.peers.iter().filter(|it| voters.contains(&it.from)).filter(has_found);
        let has_our_log = |peer: &&Digests| peer.list.iter().any(|it| self.own.contains(it));
        found().find(has_our_log).or_else(|| found().nth(voters.len() / 2))?.breach
    }
}

impl<B: Book> Group<B> {
    /// After each entry. `closed` is the log's highest timestamp before it.
    #[inline]
    pub(super) fn take_digest_if_due(&mut self, closed: Timestamp) {
        let period = |at: Timestamp| at.as_nanos() / timing::COMPARING.as_nanos();
        if period(closed) != period(self.ledger.state.closed) && self.ledger.flaw().is_none() {
            self.take_digest();
        }
    }

    fn take_digest(&mut self) {
        self.comparison
            .add(Digest { index: self.replica.applied.index, value: self.ledger.digest() });
    }

    pub fn hear_digests(&mut self, lane: &mut Lane, digests: &Digests) {
        let (peers, members) = (&mut self.comparison.peers, &self.replica.members);
        peers.retain(|peer| peer.from != digests.from);
        let list = digests.list.iter().take(DIGESTS_KEPT).copied().collect();
        peers.push(Digests { list, copied_from: digests.copied_from.clone(), ..*digests });
        peers.retain(|peer| members.all().any(|member| member == peer.from));
        self.take_breach_from_peers(lane);
    }

    /// Returns whether it did anything.
    pub(super) fn compare(&mut self, lane: &mut Lane) -> bool {
        let is_due = lane.turn.now >= self.comparison.due_at;
        if is_due {
            self.rest(lane.turn.now);
        }
        self.take_breach_from_peers(lane);
        if is_due {
            self.send_digests(lane);
        }
        if is_due && self.comparison.outvoted_at.is_none() {
            self.act_on_comparison(lane);
        }
        self.replica.log_mut().withholds_checkpoint = self.comparison.is_disputed;
        self.give_up_if_outvoted(lane) || is_due
    }

    /// A leader whose memory was wrong only while it admitted a transfer finds nothing itself.
    fn take_breach_from_peers(&mut self, lane: &mut Lane) {
        if self.leadership.is_some() && self.ledger.state.breach.is_none() {
            self.ledger.state.breach = self.comparison.proved_breach(&self.replica.members.voters);
            self.report_breach(lane);
        }
    }

    /// After entries have been applied, so that the leader need not wait for the next digests.
    #[inline]
    pub(super) fn tell_of_breach(&mut self, lane: &mut Lane) {
        if self.ledger.state.breach.is_some_and(|it| Some(it) != self.comparison.told_breach) {
            self.send_digests(lane);
        }
    }

    /// Takes a digest if nothing was applied in the period that ends now.
    fn rest(&mut self, now: Monotonic) {
        self.comparison.due_at = now + timing::COMPARING;
        let index = self.replica.applied.index;
        if std::mem::replace(&mut self.comparison.index_then, index) == index {
            self.take_digest();
        }
    }

    fn send_digests(&mut self, lane: &mut Lane) {
        let (group, from, term) = (self.id(), self.replica.id, self.replica.term());
        let breach = self.ledger.state.breach;
        if std::mem::replace(&mut self.comparison.told_breach, breach) != breach && breach.is_some()
        {
            // See `proved_breach`.
            self.comparison.own.clear();
            self.take_digest();
        }
        for member in self.replica.members.all().filter(|member| member.node() != from.node()) {
            if let Some(to) = lane.turn.endpoint(member.node(), group) {
                let list = self.comparison.own.iter().copied().collect();
                let copied_from = self.comparison.copied_from.clone();
                let digests = Box::new(Digests { from, term, list, copied_from, breach });
                lane.peers.send(to, Message::Digests { group, digests });
            }
        }
    }

    /// Whether the message may be acted on, as far as the entry that it names is concerned.
    #[inline]
    pub(super) fn has_same_log(
        &mut self,
        lane: &mut Lane,
        node: NodeId,
        message: &ReplicaMessage,
        theirs: Option<Checksum>,
    ) -> bool {
        let likeness = self.replica.compare_log(&mut lane.for_replica(), node, message, theirs);
        if likeness == LogMatch::Overruled && self.comparison.outvoted_at.is_none() {
            self.outvote(lane);
        }
        likeness == LogMatch::Alike
    }

    fn outvote(&mut self, lane: &mut Lane) {
        self.comparison.outvoted_at = Some(self.replica.applied.index);
        self.comparison.is_disputed = true;
        self.checkpoints.is_due = true;
        self.stop_serving(lane, None);
    }

    /// The quarantine keeps only the last checkpoint, so one is saved first. Returns whether it was outvoted.
    fn give_up_if_outvoted(&mut self, lane: &mut Lane) -> bool {
        let Some(index) = self.comparison.outvoted_at else { return false };
        self.replica.step_down(&mut lane.for_replica());
        if self.checkpoints.has_saved(index) {
            self.ledger.note(Err("its history differs from that of a majority of its group"));
        }
        true
    }

    fn act_on_comparison(&mut self, lane: &mut Lane) {
        let (group, term, comparison) = (self.id(), self.replica.term(), &mut self.comparison);
        let finding = comparison.judge(self.replica.id, term, &self.replica.members.voters);
        if let Some((index, finding)) = finding {
            comparison.is_confirmed_by_majority =
                finding == Finding::Agreed && index >= comparison.loaded;
        }
        if comparison.is_confirmed_by_majority
            && !std::mem::take(&mut comparison.copied_from).is_empty()
        {
            self.checkpoints.is_due = true;
        }
        match finding.map(|it| it.1) {
            None => {}
            Some(Finding::Agreed) => {
                lane.turn.counters.digests_agreed += 1;
                comparison.tied_since = None;
                if std::mem::take(&mut comparison.is_disputed) {
                    lane.turn.note(
                        group,
                        term,
                        "a majority has the same digest, so it serves again",
                    );
                }
            }
            Some(Finding::Outvoted) => self.outvote(lane),
            Some(Finding::Tied) => {
                // The deciding digest may be on its way.
                let since = *comparison.tied_since.get_or_insert(lane.turn.now);
                if lane.turn.now - since > timing::COMPARING && !comparison.is_disputed {
                    comparison.is_disputed = true;
                    lane.turn.counters.disputes += 1;
                    let what = "not serving: its digest differs from a voter's, with no majority";
                    lane.turn.note(group, term, what);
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
    /// After a `<` come the replicas that it was copied from.
    fn judge(voters: Range<u64>, digests: &[&str]) -> Option<Finding> {
        judge_in(1, voters, digests)
    }

    fn judge_in(term: u64, voters: Range<u64>, digests: &[&str]) -> Option<Finding> {
        let list = |letters: &str| {
            let given = (0..).zip(letters.bytes().take_while(|&it| it != b'<'));
            let given = given.filter(|it| it.1 != b' ');
            Vec::from_iter(given.map(|(index, value)| Digest { index, value: value.into() }))
        };
        let sources = |letters: &str| {
            let digits = letters.bytes().filter(u8::is_ascii_digit);
            Vec::from_iter(digits.map(|it| NodeId::from(it - b'0')))
        };
        let peer = |(id, it): (u64, &&str)| Digests {
            from: ReplicaId(id),
            term: 1,
            list: list(it),
            copied_from: sources(it),
            breach: None,
        };
        let peers = (1..).zip(&digests[1..]).map(peer).collect();
        let (own, copied_from) = (list(digests[0]).into(), sources(digests[0]));
        let comparison = Comparison { own, copied_from, peers, ..Default::default() };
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
    fn books_with_a_source_in_common_are_one_vote() {
        assert_eq!(judge(0..3, &["x", "a", "a<1"]), Some(Tied));
        assert_eq!(judge(0..3, &["a", "x", "a<0"]), Some(Tied));
        assert_eq!(judge(0..3, &["x", "a<7", "a<7"]), Some(Tied));
        assert_eq!(judge(0..3, &["a<1", "a", ""]), None);
        assert_eq!(judge(0..5, &["x", "a", "a<1", "a<1", "a"]), Some(Tied));
        assert_eq!(judge(0..5, &["x", "a<2", "a", "a", "a"]), Some(Outvoted));
        // A copy is a second vote against its source, and beside any other book.
        assert_eq!(judge(0..3, &["x", "a<0", "a"]), Some(Outvoted));
        assert_eq!(judge(0..3, &["x<1", "a", "a"]), Some(Outvoted));
    }

    #[test]
    fn copies_of_one_book_are_confirmed_when_no_voter_differs() {
        assert_eq!(judge(0..3, &["a<1", "a", "a<1"]), Some(Agreed));
    }

    #[test]
    fn replicas_that_were_written_off_do_not_outvote_the_survivor() {
        assert_eq!(judge_in(2, 0..3, &["ax", "ab", "ab"]), None);
    }
}
