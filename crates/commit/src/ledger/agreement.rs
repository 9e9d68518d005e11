//! Whether this group agrees with the others about the transfers that they share.
//!
//! Within the assumptions it always does. It may not after a write-off, or after most of its disks
//! were put back. Leaders find that out by [comparing sums](crate::leader), and mend what can be
//! mended by *reconciling*: the group asks every other for the legs that it has posted for ours, and
//! records each transfer that we have lost as *half applied*, so that no resend posts those legs again.
//!
//! This file is the part that is in the log and the checkpoints, and so outlives any leader.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::feed::Loss;
use meridian_model::{Draw, DrawNote, GroupId, Identity, Position, TransferId, WalletId};
use meridian_protocol::ports::{Book, Decision, Disagreement, Reconciling, Serial, Slot};
use meridian_time::{Span, Timestamp};
use rustc_hash::FxHashMap;

use super::Ledger;
use super::pairs::{
    Baseline, Pair, Second, commit_hash, leg_hash, second_at_or_above, timestamp_of,
};
use super::repairs::{RepairRecord, Repairs};
use super::unchecked::Unchecked;

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub enum AgreementRecord {
    /// The first record since the group gave up committed entries, or may have. It reconciles.
    /// So it does before an Abort that may be due to another group's loss.
    HistoryLost {
        term: u64,
    },
    /// The sums no longer follow the other groups', for a reason that is known.
    SumsSpoiled,
    /// The sums begin again, and are compared from this second on.
    SumsRestarted {
        start: Second,
    },
    Baseline {
        peer: GroupId,
        baseline: Baseline,
    },
    Disagreed {
        peer: GroupId,
        at: Second,
    },
    /// An operator accepts all differences up to this second. The group reconciles.
    Accepted {
        until: Second,
    },
    HalfApplied(Vec<Position>),
    /// All that this peer had to list is recorded.
    Reconciled {
        peer: GroupId,
        round: u64,
    },
    /// An operator lets the group take the transfers that have no leg in a group that it still awaits.
    Waived,
    /// Since format 27. The first record after the restart of its leader, or of most voters.
    Restarted {
        term: u64,
    },
    /// Since format 27. This peer knows of no attempt that the group lost before it restarted.
    Checked {
        peer: GroupId,
    },
    /// Since format 27. Another group has posted these draws on our originals, and we have lost them.
    LostDraws(Vec<(Timestamp, Draw)>),
    /// Since format 27. We have lost our legs of these transfers of the peer's.
    Unposted {
        peer: GroupId,
        lost: Vec<Position>,
    },
    /// Since format 27. Of these wallets' holds with these expiries, more was released than reserved.
    Overreleased(Vec<(Slot, Timestamp)>),
    /// Since format 27. Our legs of this transfer are to be posted here, which is above its timestamp.
    PostedLate(Position),
    /// The same for a draw that we note. Other groups know it by the timestamp at which it was `confirmed`.
    NotedLate {
        position: Position,
        confirmed: Timestamp,
        note: DrawNote,
    },
    Repair(RepairRecord),
    /// The last loss in the history from which this peer lists what we have lost.
    PeerLoss {
        peer: GroupId,
        term: u64,
    },
    /// It has gone on from a history without that loss. We reconcile with it again.
    PeerParted {
        peer: GroupId,
    },
    /// Since format 29. It follows [`Self::Restarted`], and keeps the safe time at which the log had ended.
    LogResumed,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Agreement {
    pairs: FxHashMap<GroupId, Pair>,
    /// The pairs know of every posting above this second. Format 24 had none.
    known_from: Second,
    /// The sums must begin again before they are compared.
    pub are_sums_spoiled: bool,
    /// When they last did, or zero.
    pub start: Second,
    /// Comparisons below this second mean nothing, and nor do baselines.
    pub valid_from: Second,
    /// The first that an operator has yet to accept.
    pub disagreement: Option<Disagreement>,
    /// Of the last [`AgreementRecord::HistoryLost`] or [`AgreementRecord::Restarted`].
    pub term: u64,
    /// A disagreement has been accepted, and the group has yet to skip terms as a write-off does.
    /// Other groups may know attempts by the terms that it has lost, and would take new ones for those.
    pub must_skip_terms: bool,
    /// How many times the group has begun to reconcile.
    pub round: u64,
    /// The groups that have yet to list what they posted for us, each with the time to list from.
    pub awaited: BTreeMap<GroupId, Timestamp>,
    is_waived: bool,
    /// With the timestamp of the legs that were posted. They are kept for ever.
    pub half_applied: BTreeMap<Identity, Timestamp>,
    /// Kept for ever too, so that the feed can refuse a cursor from before one.
    pub losses: Vec<Loss>,
    #[borsh(skip)]
    pub unchecked: Unchecked,
    /// By original, wallet and timestamp. The book's tallies lack them.
    #[borsh(skip)]
    pub(super) lost_draws: BTreeMap<(Identity, WalletId, Timestamp), i64>,
    /// Other groups' transfers whose legs we have lost. They are kept for ever.
    #[borsh(skip)]
    pub unposted: BTreeSet<(GroupId, Position)>,
    /// By wallet and expiry. The book's index forgets them once they expire, and reads of the past still need them.
    #[borsh(skip)]
    pub overreleased: BTreeSet<(Slot, Timestamp)>,
    /// Where to look for legs that are not at their transfer's timestamp. Only the book says whether they are there.
    #[borsh(skip)]
    pub posted_late: BTreeSet<(Identity, Timestamp)>,
    /// See [`AgreementRecord::NotedLate`].
    #[borsh(skip)]
    pub noted_late: BTreeMap<Position, (Timestamp, DrawNote)>,
    #[borsh(skip)]
    pub repairs: Repairs,
    /// See [`AgreementRecord::PeerLoss`].
    #[borsh(skip)]
    pub peer_losses: BTreeMap<GroupId, u64>,
    /// The safe times of the last restarts, oldest first. If one was from old disks, all that it lost is above its time.
    #[borsh(skip)]
    restarts: Vec<Timestamp>,
}

/// A pair has compared its sums long before a group has restarted so often.
const RESTARTS_KEPT: usize = 64;

impl Agreement {
    /// A checkpoint of format 24 ends before it. It begins with the number of its parts.
    pub fn read(reader: &mut impl io::Read) -> io::Result<Self> {
        let mut parts = [0];
        if reader.read(&mut parts)? == 0 {
            return Ok(Self { known_from: Second::MAX, are_sums_spoiled: true, ..Self::default() });
        }
        let mut agreement = Self::deserialize_reader(reader)?;
        if parts >= [2] {
            agreement.unchecked = Unchecked::deserialize_reader(reader)?;
        }
        if parts >= [3] {
            agreement.lost_draws = BTreeMap::deserialize_reader(reader)?;
        }
        if parts >= [4] {
            agreement.unposted = BTreeSet::deserialize_reader(reader)?;
        }
        if parts >= [5] {
            agreement.overreleased = BTreeSet::deserialize_reader(reader)?;
        }
        if parts >= [6] {
            agreement.posted_late = BTreeSet::deserialize_reader(reader)?;
        }
        if parts >= [7] {
            (agreement.noted_late, agreement.repairs, agreement.peer_losses) =
                BorshDeserialize::deserialize_reader(reader)?;
        }
        if parts >= [8] {
            agreement.restarts = Vec::deserialize_reader(reader)?;
        }
        Ok(agreement)
    }

    pub fn write(&self, writer: &mut impl io::Write) -> io::Result<()> {
        let Self { unchecked, lost_draws, unposted, overreleased, posted_late, .. } = self;
        (8u8, self, unchecked, lost_draws, unposted, overreleased, posted_late)
            .serialize(writer)?;
        (&self.noted_late, &self.repairs, &self.peer_losses, &self.restarts).serialize(writer)
    }

    pub fn pair(&self, peer: GroupId) -> Pair {
        self.pairs.get(&peer).copied().unwrap_or_default()
    }

    /// False only if nothing above this time was posted together with `peer`.
    pub fn may_have_posted(&self, peer: GroupId, after: Timestamp) -> bool {
        self.last_posted_with(peer) > after
    }

    /// At or above all that was posted together with `peer`.
    pub fn last_posted_with(&self, peer: GroupId) -> Timestamp {
        timestamp_of(self.pair(peer).newest().max(self.known_from))
    }

    /// The safe time of the first restart that no logged comparison with `peer` vouches for.
    pub fn first_restart_unseen_by(&self, peer: GroupId) -> Option<Timestamp> {
        let agreed = timestamp_of(self.pair(peer).baseline.at.max(self.valid_from));
        self.restarts.iter().copied().find(|&it| it >= agreed)
    }

    /// Whether another group has ever lost its legs of this transfer of ours.
    pub fn lacks_legs(&self, Decision { transfer, outcome, .. }: &Decision) -> bool {
        self.half_applied.get(&transfer.identity) == Some(&outcome.timestamp)
    }

    /// Of those that list one draw, not all know its amount, or that it ended its hold.
    pub(super) fn count_lost_draw(&mut self, at: Timestamp, draw: Draw) {
        let known = self.lost_draws.entry((draw.original, draw.wallet, at)).or_default();
        let end = (*known | draw.amount) & Draw::ENDS_HOLD;
        *known = draw.taken().max(*known & !Draw::ENDS_HOLD) | end;
    }

    /// The draws on this original that the group has lost.
    pub fn lost_draws_on(&self, original: Position) -> impl Iterator<Item = Draw> {
        self.dated_lost_draws_on(original).map(|it| it.1)
    }

    fn dated_lost_draws_on(&self, original: Position) -> impl Iterator<Item = (Timestamp, Draw)> {
        let later = self.lost_draws.range((original.identity, 0, Timestamp::ZERO)..);
        let all = later.take_while(move |(key, _)| key.0 == original.identity);
        all.filter(move |(key, _)| key.2 > original.timestamp)
            .map(|(&(original, wallet, at), &amount)| (at, Draw { original, wallet, amount }))
    }

    /// Set if the group has lost a replacement of this hold. It has the new hold's id, unless another lost
    /// operation of that owner shares its timestamp.
    pub fn lost_replacement_of(&self, hold: Position) -> Option<Option<TransferId>> {
        let owner = hold.identity.owner;
        let mut draws = self.dated_lost_draws_on(hold);
        let (at, _) = draws.find(|(_, it)| it.ends_hold() && it.wallet != owner)?;
        let own = Identity { owner, id: 0 }..=Identity { owner, id: TransferId::MAX };
        let mut ids = self.half_applied.range(own).filter(|it| *it.1 == at).map(|it| it.0.id);
        Some(ids.next().filter(|_| ids.next().is_none()))
    }

    pub fn has_lost_draw_since(&self, identity: Identity, stamp: Timestamp) -> bool {
        self.lost_draws_on(Position { timestamp: stamp - Span::NANOSECOND, identity })
            .next()
            .is_some()
    }

    /// Whether the group starts nothing new.
    #[inline]
    pub fn is_read_only(&self) -> bool {
        self.disagreement.is_some() || !self.awaited.is_empty() && !self.is_waived
    }

    pub fn reconciling(&self) -> Option<Reconciling> {
        let (&first, _) = self.awaited.first_key_value()?;
        Some(Reconciling { first, groups: self.awaited.len(), is_waived: self.is_waived })
    }

    /// A round that is cut short by another leaves its earlier times in place.
    pub(super) fn await_peers(&mut self, peers: impl IntoIterator<Item = (GroupId, Timestamp)>) {
        for (peer, after) in peers {
            let after = self.repairs.unrelisted.remove(&peer).map_or(after, |it| it.min(after));
            // What an earlier release prepared may be among what is lost, or has come back.
            if self.repairs.begun.is_some_and(|(_, begun)| after < begun) {
                self.repairs.unrecounted.insert(peer);
            }
            self.awaited.entry(peer).and_modify(|it| *it = after.min(*it)).or_insert(after);
        }
        self.round += 1;
    }

    fn begin_round(&mut self, peers: impl Iterator<Item = (GroupId, Timestamp)>) {
        self.await_peers(peers);
        self.is_waived = false;
        // They may know of lost attempts, and that is no longer a reason to stop.
        self.unchecked = Unchecked::default();
    }
}

/// What the legs of one commit add to the sums. That is done for a Commit in the log, and not for a posting ahead
/// of it, so that every replica has the same sums.
pub(super) struct Summing {
    pub second: Second,
    commit: u64,
}

impl Summing {
    #[inline(always)]
    pub fn of(position: Position) -> Self {
        Self { second: second_at_or_above(position.timestamp), commit: commit_hash(position) }
    }

    /// For a leg that one of us posts for the other's transfer.
    #[inline(always)]
    pub fn hash_of(&self, change: i64) -> u64 {
        leg_hash(self.commit, change)
    }
}

impl Agreement {
    /// Before so many commits, which would otherwise miss the cache at each peer's, one after another.
    #[inline]
    pub(super) fn fetch_sums(&self, commits: usize) {
        if (super::MANY_PEERS..=2 * commits).contains(&self.pairs.len()) {
            meridian_model::fetch_each(self.pairs.values());
        }
    }

    #[inline(always)]
    pub(super) fn add_to_sum(&mut self, peer: GroupId, second: Second, hash: u64) {
        match self.pairs.get_mut(&peer) {
            Some(pair) => pair.add(second, hash),
            None => self.pairs.entry(peer).or_default().add(second, hash),
        }
    }
}

impl<B: Book> Ledger<B> {
    /// The group's history above `after` may have changed. Every replica must note that at the same entry.
    pub fn note_loss(&mut self, after: Timestamp, term: u64) {
        let (group, agreement) = (self.group, &mut self.state.agreement);
        agreement.losses.push(Loss { after, group, term });
        let peers = (0..self.sharding.groups).filter(|&peer| peer != group);
        agreement.begin_round(peers.map(|peer| (peer, after)));
    }

    pub(super) fn apply_agreement(&mut self, record: AgreementRecord) {
        let (group, safe_time) = (self.group, self.safe_time());
        let peers = (0..self.sharding.groups).filter(|&peer| peer != group);
        let agreement = &mut self.state.agreement;
        match record {
            // Stamps rise along the log, so all that was lost is above the safe time of what is left.
            AgreementRecord::HistoryLost { term } => {
                // After a disagreement the sums stay, so that a peer which has yet to notice it still does.
                agreement.are_sums_spoiled |= !std::mem::take(&mut agreement.must_skip_terms);
                agreement.term = term;
                self.note_loss(safe_time, term);
            }
            AgreementRecord::SumsSpoiled => agreement.are_sums_spoiled = true,
            AgreementRecord::SumsRestarted { start } => {
                agreement.pairs.values_mut().for_each(Pair::clear_sums);
                agreement.known_from = agreement.known_from.min(start);
                agreement.valid_from = agreement.valid_from.max(start);
                (agreement.start, agreement.are_sums_spoiled) = (start, false);
            }
            AgreementRecord::Baseline { peer, baseline } => {
                let kept = &mut agreement.pairs.entry(peer).or_default().baseline;
                if baseline.at >= kept.at.max(agreement.valid_from) {
                    *kept = baseline;
                }
            }
            AgreementRecord::Disagreed { peer, at } if at >= agreement.valid_from => {
                agreement.disagreement.get_or_insert(Disagreement { peer, at: timestamp_of(at) });
            }
            AgreementRecord::Accepted { until } => {
                let agreed = |peer| (peer, timestamp_of(agreement.pair(peer).baseline.at));
                let peers: Vec<_> = peers.map(agreed).collect();
                let after = peers.iter().map(|it| it.1).fold(safe_time, Timestamp::min);
                agreement.losses.push(Loss { after, group, term: until.into() });
                agreement.begin_round(peers.into_iter());
                agreement.valid_from = agreement.valid_from.max(until);
                (agreement.disagreement, agreement.must_skip_terms) = (None, true);
            }
            AgreementRecord::HalfApplied(found) => {
                for Position { timestamp, identity } in found {
                    agreement.half_applied.entry(identity).or_insert(timestamp);
                }
            }
            AgreementRecord::Reconciled { peer, round } if round == agreement.round => {
                agreement.awaited.remove(&peer);
                agreement.repairs.unrelisted.remove(&peer);
            }
            AgreementRecord::Waived => agreement.is_waived = true,
            AgreementRecord::LostDraws(draws) => {
                draws.into_iter().for_each(|(at, draw)| agreement.count_lost_draw(at, draw));
            }
            AgreementRecord::Unposted { peer, lost } => {
                agreement.unposted.extend(lost.into_iter().map(|it| (peer, it)));
            }
            AgreementRecord::Overreleased(found) => agreement.overreleased.extend(found),
            AgreementRecord::NotedLate { position, confirmed, note } => {
                agreement.noted_late.insert(position, (confirmed, note));
            }
            AgreementRecord::PeerLoss { peer, term } => {
                _ = agreement.peer_losses.insert(peer, term)
            }
            AgreementRecord::PeerParted { peer } => {
                agreement.peer_losses.remove(&peer);
                let first = agreement.losses.iter().map(|it| it.after).min();
                agreement.await_peers(first.map(|after| (peer, after)));
            }
            AgreementRecord::Repair(record) => self.apply_repair(record),
            AgreementRecord::PostedLate(Position { timestamp, identity }) => {
                agreement.posted_late.insert((identity, timestamp));
            }
            AgreementRecord::Restarted { term } => {
                // What was lost before that term has been reconciled, or is still unchecked.
                let settled = Serial { term: agreement.term, sequence: 0 };
                agreement.unchecked.restart(self.state.next_serial.max(settled));
                agreement.term = term;
            }
            AgreementRecord::LogResumed => {
                if agreement.restarts.len() == RESTARTS_KEPT {
                    agreement.restarts.remove(0);
                }
                agreement.restarts.push(safe_time);
            }
            AgreementRecord::Checked { peer } => agreement.unchecked.clear(peer),
            // It was on its way when a later record made it void.
            AgreementRecord::Disagreed { .. } | AgreementRecord::Reconciled { .. } => {}
        }
    }
}

#[test]
fn a_state_of_format_24_loads_with_sums_that_must_begin_again() {
    let state = super::State { closed: Timestamp::from_nanos(7), ..Default::default() };
    let (whole, mut tail) = (borsh::to_vec(&state).unwrap(), vec![]);
    state.agreement.write(&mut tail).unwrap();
    let load = |bytes| super::State::try_from_slice(bytes).unwrap();
    let (old, new) = (load(whole.strip_suffix(&tail[..]).unwrap()), load(&whole));
    assert_eq!(old.closed, state.closed);
    assert!(old.agreement.are_sums_spoiled && old.agreement.may_have_posted(1, old.closed));
    assert!(!new.agreement.are_sums_spoiled && !new.agreement.may_have_posted(1, new.closed));
}

#[test]
#[should_panic(expected = "every checkpoint has them all")]
fn known_bug_half_applied_transfers_stay_in_memory_and_in_every_checkpoint() {
    let lost = (0..100_000).map(|id| (Identity { owner: 1, id }, Timestamp::ZERO));
    let (agreement, mut saved) =
        (Agreement { half_applied: lost.collect(), ..Agreement::default() }, vec![]);
    agreement.write(&mut saved).unwrap();
    assert!(saved.len() < 1 << 20, "every checkpoint has them all");
}
