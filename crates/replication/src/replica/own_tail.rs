//! What a start after a fork does with the entries that it logged as leader, and has not seen committed.
//!
//! They may be second entries, such as a transfer below a read of the undone time. But they may be committed: the
//! saved commit index lags, a fork is recorded for the whole node, and a peer with bad memory can accuse a sound one.
//! So an entry goes only on evidence that it is not committed. `models/own_tail.pml` and `forked_leader.pml` have the argument.

use std::cmp::Reverse;

use meridian_model::{NodeId, Quorums};
use meridian_protocol::ports::LogWrite;
use meridian_protocol::wire::CopyState;
use raft::GetEntriesContext;

use super::Replica;
use crate::{Context, View};

/// What another voter has said of the entries of our term.
#[derive(Clone, Copy)]
enum Witness {
    Silent,
    /// It has none above this index. Unless it has rejoined, it may have forgotten some.
    Has {
        last: u64,
        has_rejoined: bool,
    },
    /// It has another entry at this index, so it has acknowledged none of ours from there on.
    Differs {
        index: u64,
    },
    /// It has the log of a later leader, with every commit of our term.
    IsAhead,
}

/// The highest index that may be committed, or `None` if any may. A log that differs from ours shows that one of the
/// two is bad. That leaves too few bad disks for all other holders of a commit to have forgotten it. In an even group
/// it leaves none, so a commit would be on a whole quorum.
fn last_possible_commit(
    quorums: Quorums,
    others: &[Witness],
    is_contradicted: bool,
) -> Option<u64> {
    let bounds = others.iter().map(|&it| match it {
        Witness::Silent => None,
        Witness::Has { last, has_rejoined } => (has_rejoined || is_contradicted).then_some(last),
        Witness::Differs { index } => Some(index - 1),
        Witness::IsAhead => {
            others.iter().any(|it| matches!(it, Witness::Differs { .. })).then_some(0)
        }
    });
    let holders = match quorums.is_even() && is_contradicted {
        true => quorums.size(others.len() + 1) - 1,
        false => 1,
    };
    let mut bounds = Vec::from_iter(bounds);
    bounds.sort_unstable_by_key(|it| Reverse(it.unwrap_or(u64::MAX)));
    *bounds.get(holders.checked_sub(1)?)?
}

impl Replica {
    /// Whether our node has started again for a fork, and we have yet to recover from that.
    pub(super) fn doubts_own_tail(&self, lane: View) -> bool {
        lane.turn.config.has_forked && !self.has_rejoined()
    }

    /// `node` has another entry of our term at `index`. If that is a later leader's or committed, it `is_decided`.
    pub(super) fn own_entry_differs(
        &mut self,
        lane: &mut Context,
        node: NodeId,
        index: u64,
        is_decided: bool,
    ) {
        if is_decided {
            self.drop_own_tail(lane, index - 1);
        } else if let Some(rejoin) = self.state.heard_mut() {
            let first = rejoin.differing.entry(node).or_insert(index);
            *first = index.min(*first);
            self.weigh_own_tail(lane);
        }
    }

    pub(super) fn weigh_own_tail(&mut self, lane: &mut Context) {
        let rejoin = self.state.heard().filter(|_| self.doubts_own_tail(lane.view()));
        let Some(rejoin) = rejoin.filter(|_| self.knows_its_members()) else { return };
        let others = self.known_members().voters.iter().filter(|it| it.node() != self.id.node());
        let others = Vec::from_iter(others.map(|&voter| {
            let report = self.answers.report_of(voter, lane.turn.now);
            match (rejoin.differing.get(&voter.node()), report) {
                (Some(&index), _) => Witness::Differs { index },
                (None, None) => Witness::Silent,
                (None, Some(it))
                    if it.copy == CopyState::Refilling && self.known_quorums().is_even() =>
                {
                    Witness::Silent
                }
                (None, Some(it)) if it.log.term > self.led => Witness::IsAhead,
                (None, Some(it)) => Witness::Has {
                    last: if it.log.term == self.led { it.log.index } else { 0 },
                    has_rejoined: it.has_rejoined,
                },
            }
        }));
        let committed = self.raft.raft.raft_log.committed;
        if let Some(last) = last_possible_commit(self.known_quorums(), &others, !rejoin.differing.is_empty())
            && last < self.log_end().index
            // After a change of members, other voters would have decided.
            && (last <= committed || self.changes_up_to(last).is_empty())
        {
            self.drop_own_tail(lane, last);
        }
    }

    /// Drops our own uncommitted entries above `kept`.
    fn drop_own_tail(&mut self, lane: &mut Context, kept: u64) {
        let log = &mut self.raft.raft.raft_log;
        let above = (kept.max(log.committed) + 1..=log.last_index()).rev();
        let first = above.take_while(|&it| log.match_term(it, self.led)).last();
        let Some(first) = first.filter(|_| log.unstable.entries.is_empty()) else { return };
        (log.unstable.offset, log.persisted) = (first, log.persisted.min(first - 1));
        self.log_mut().truncate(first);
        self.log_mut().is_longer_on_disk = true;
        lane.turn.counters.tails_dropped += 1;
        let what = "dropping the last entries that it logged as leader";
        lane.turn.note(self.group, self.term(), what);
    }

    /// As we rejoin, and so cease to doubt what is left. An entry that is written again replaces all those after it.
    pub(super) fn erase_dropped_tail(&mut self, lane: &mut Context) {
        let is_due = std::mem::take(&mut self.log_mut().is_longer_on_disk);
        let (log, context) = (&self.raft.raft.raft_log, GetEntriesContext::empty(false));
        if !is_due || !log.unstable.entries.is_empty() {
            return;
        }
        match log.entries(log.last_index(), None, context).unwrap_or_default() {
            _ if self.log().is_damaged.get() => {}
            last if last.is_empty() => self.rewrite(lane),
            last => _ = lane.turn.write(self.group, LogWrite::Append(last)),
        }
    }
}

/// Every way for the voters to hold a commit at index 2, with as many of them bad as their number allows.
#[test]
fn no_commit_is_above_the_bound_while_most_replicas_are_good() {
    let has = |last, has_rejoined| Witness::Has { last, has_rejoined };
    // Whether it has acknowledged the entry, whether it is bad, and what it says.
    let kinds = [
        (true, false, Witness::Silent),
        (true, false, has(2, true)),
        (true, false, has(2, false)),
        (true, true, has(0, false)),
        (false, false, Witness::Silent),
        (false, false, has(1, true)),
        (false, false, has(1, false)),
        (false, true, Witness::Differs { index: 2 }),
    ];
    for (others, bad_max) in [(0, 0), (2, 1), (3, 1), (4, 2), (5, 1)] {
        let quorums = Quorums::of(others as usize + 1);
        for case in 0..kinds.len().pow(others) {
            let case = (0..others).map(|it| kinds[case / kinds.len().pow(it) % kinds.len()]);
            let said = Vec::from_iter(case.clone().map(|it| it.2));
            let is_contradicted = said.iter().any(|it| matches!(it, Witness::Differs { .. }));
            if quorums.is_quorum(1 + case.clone().filter(|it| it.0).count(), quorums.wanted())
                && case.filter(|it| it.1).count() <= bad_max
            {
                assert!(
                    last_possible_commit(quorums, &said, is_contradicted).is_none_or(|it| it >= 2)
                );
            }
        }
    }
}
