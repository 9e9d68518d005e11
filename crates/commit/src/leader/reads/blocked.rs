//! Reads at the leader (rule 3). It raises its floor to t, so that nothing new lands at or below t,
//! and answers once it holds a lease that reaches t and no Prepare at or below t is open on the
//! wallets read. The lease is a range of timestamps in the log: no clock is asked whether it holds.
//! A strong read must also be confirmed: see [`strong`](super::strong).
//!
//! One open Prepare on a popular wallet can hold up tens of thousands of reads. They wait in order
//! of timestamp behind their obstacle, and cost nothing until it moves.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use meridian_model::{Endpoint, Few, Found, Scan, SettledBalance, WalletId};
use meridian_protocol::ports::{Book, Safeguard, Slot, Unreadable};
use meridian_protocol::wire::{Answer, FrontRound, MovedUp, Query, ReadMode};
use meridian_protocol::{Caller, timing};
use meridian_time::{Monotonic, Timestamp};

use super::strong::Confirmation;
use super::{Leader, Leadership, RareAfterCommit, Reads};
use crate::leader::hashing::{SmallKeyMap, small_key_map};
use crate::ledger::Record;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Obstacle {
    Lease,
    Claim(Slot),
    /// See [`front_rounds`](super::front_rounds).
    Round(FrontRound),
    /// Something rare, which is tried again after every event.
    Other,
    /// None at all, but it is a page, which waits with the bulk reads and not here.
    Bulk,
}

/// The stamp up to which a read waits, and its caller. A read that is sent again takes no second place.
type Place = (Timestamp, Caller);

struct BlockedRead {
    query: Kept,
    read: Read,
    since: Monotonic,
}

#[derive(Clone, Copy)]
pub(super) struct Read {
    pub at: Timestamp,
    pub confirmation: Option<Confirmation>,
}

impl Read {
    fn waits_for(&self) -> Timestamp {
        self.confirmation.and_then(|it| it.voted).unwrap_or(self.at)
    }
}

/// Nearly all are wallets that have left their slices. Those need no box.
enum Kept {
    Balance(WalletId),
    Other(Box<Query>),
}

impl Kept {
    fn new(query: &Query) -> Self {
        match query {
            Query::Balances { wallets, how }
                if wallets.len() == 1 && matches!(how, ReadMode::Waiting | ReadMode::Strong(_)) =>
            {
                Self::Balance(wallets[0])
            }
            _ => Self::Other(Box::new(query.clone())),
        }
    }
}

/// The reads behind one obstacle.
#[derive(Default)]
struct Queue {
    /// Strong reads that came in order, as nearly all do.
    in_order: VecDeque<(Place, BlockedRead)>,
    others: BTreeMap<Place, BlockedRead>,
}

impl Queue {
    /// Returns whether it is new.
    fn insert(&mut self, place: Place, blocked: BlockedRead) -> bool {
        let is_in_order = self.in_order.back().is_none_or(|(last, _)| last.0 <= place.0);
        if blocked.read.confirmation.is_some() && is_in_order {
            self.in_order.push_back((place, blocked));
            return true;
        }
        self.others.insert(place, blocked).is_none()
    }

    fn pop_if(
        &mut self,
        due: impl Fn(Timestamp, &BlockedRead) -> bool,
    ) -> Option<(Place, BlockedRead)> {
        self.in_order.pop_front_if(|(place, it)| due(place.0, it)).or_else(|| {
            let first = self.others.first_entry().filter(|it| due(it.key().0, it.get()))?;
            Some(first.remove_entry())
        })
    }

    fn places(&self) -> impl Iterator<Item = &Place> {
        self.in_order.iter().map(|it| &it.0).chain(self.others.keys())
    }
}

pub struct BlockedReads {
    queues: SmallKeyMap<Obstacle, Queue>,
    len: usize,
    /// A strong read that is sent again would wait for later Prepares, and so get another place.
    strong: SmallKeyMap<Caller, ()>,
    /// The obstacles that may have moved. A busy group has hundreds that have not.
    dirty: Vec<Obstacle>,
    /// Empty between uses.
    taken: Vec<(Place, BlockedRead)>,
}

impl BlockedReads {
    pub fn new(seed: u64) -> Self {
        Self {
            queues: small_key_map(seed),
            len: 0,
            strong: small_key_map(seed),
            dirty: vec![],
            taken: vec![],
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn fronts(&self) -> impl Iterator<Item = Endpoint> {
        self.queues.values().flat_map(Queue::places).map(|(_, caller)| caller.front)
    }

    /// Whether a strong read of this caller's waits already.
    #[inline]
    pub(super) fn has_strong(&self, caller: Caller) -> bool {
        self.len > 0 && self.strong.contains_key(&caller)
    }

    /// Whether any is held up by a claim on this wallet.
    pub fn wait_for(&self, slot: Slot) -> bool {
        self.queues.contains_key(&Obstacle::Claim(slot))
    }

    /// Returns whether it is new.
    fn insert(&mut self, obstacle: Obstacle, caller: Caller, blocked: BlockedRead) -> bool {
        if blocked.read.confirmation.is_some() {
            self.strong.insert(caller, ());
        }
        let place = (blocked.read.waits_for(), caller);
        let is_new = self.queues.entry(obstacle).or_default().insert(place, blocked);
        self.len += usize::from(is_new);
        is_new
    }

    /// For those that wait for the log and not for a wallet.
    fn mark_others_dirty(&mut self) {
        self.mark_dirty(Obstacle::Lease);
        self.mark_dirty(Obstacle::Other);
    }

    pub fn mark_all_dirty(&mut self) {
        crate::leader::tables::shrink_after_burst(&mut self.queues, 0);
        crate::leader::tables::shrink_after_burst(&mut self.strong, self.len);
        self.taken.shrink_to(self.taken.capacity() / 2);
        self.dirty.extend(self.queues.keys());
    }

    #[inline]
    pub fn mark_dirty(&mut self, obstacle: Obstacle) {
        if self.dirty.last() != Some(&obstacle) && self.queues.contains_key(&obstacle) {
            self.dirty.push(obstacle);
        }
    }

    /// Takes reads from the front of each dirty queue for as long as they are `due`.
    fn take_due(
        &mut self,
        due: impl Fn(Obstacle, Timestamp, &BlockedRead) -> bool,
    ) -> Vec<(Place, BlockedRead)> {
        let mut taken = std::mem::take(&mut self.taken);
        for obstacle in self.dirty.drain(..) {
            let Entry::Occupied(mut queue) = self.queues.entry(obstacle) else { continue };
            while let Some((place, blocked)) =
                queue.get_mut().pop_if(|at, it| due(obstacle, at, it))
            {
                if blocked.read.confirmation.is_some() {
                    self.strong.remove(&place.1);
                }
                taken.push((place, blocked));
            }
            if queue.get().places().next().is_none() {
                queue.remove();
            }
        }
        self.len -= taken.len();
        taken
    }
}

/// The book is fetching from the archive. Or else the tenure is about to end, and then sends every blocked
/// read to the next leader.
impl From<Unreadable> for Obstacle {
    fn from(_: Unreadable) -> Self {
        Self::Other
    }
}

/// Balances that were lately read, and so can never change. The reads of a batch share a few
/// timestamps, and a popular wallet has postings above them that are dear to sum again and again.
#[derive(Default)]
pub struct Served([Option<(Slot, Timestamp, i64)>; 8]);

impl Served {
    #[inline]
    pub(super) fn balance(
        &mut self,
        book: &impl Book,
        slot: Slot,
        at: Timestamp,
    ) -> Result<i64, Unreadable> {
        let place = &mut self.0[slot as usize % 8];
        match *place {
            Some((served, then, balance)) if (served, then) == (slot, at) => Ok(balance),
            _ => Ok(place.insert((slot, at, book.balance_at(slot, at)?)).2),
        }
    }
}

impl<B: Book> Leader<'_, B> {
    pub(crate) fn read(&mut self, caller: Caller, at: Timestamp, query: &Query) {
        if query.is_strong() && self.leadership.reads.blocked.has_strong(caller) {
            return self.tell_if_stuck(caller, at, query);
        }
        // The scans that follow a strong timestamp would each need an entry for this.
        if matches!(query, Query::Scan { .. } | Query::Newest(_)) {
            self.leadership.floor = self.leadership.floor.max(at);
            self.close(at);
        } else {
            self.raise_floor_for_read(at);
        }
        let mut read = Read { at, confirmation: None };
        read.confirmation = query.is_strong().then(|| self.begin_strong_read(&mut read.at, query));
        let result = self.try_read(&mut read, query);
        read.confirmation.inspect(|&it| self.leadership.reads.unconfirmed.ask_majority(it));
        match result {
            Ok((after, answer)) => self.answer_read(caller, read, after, answer),
            Err(Obstacle::Bulk) => self.read_later(caller, at, query),
            Err(obstacle) => {
                let is_new = self.block(caller, read, Kept::new(query), obstacle);
                self.lane.turn.counters.reads_blocked += u64::from(is_new);
                self.tell_if_stuck(caller, at, query);
            }
        }
    }

    /// Whether a read at `at` waits for a Prepare that may stay open for long. Its front is told,
    /// or it would take the wait for this leader's load and hold back the reads of other wallets.
    #[inline]
    pub(super) fn is_stuck(&self, slot: Slot, at: Timestamp) -> bool {
        let (turn, oldest) = (&*self.lane.turn, self.leadership.escrow.oldest_claim(slot));
        let long_ago = self.lane.order.proved_past(turn) - self.lane.peers.stuck_after();
        oldest.is_some_and(|stamp| stamp <= at.min(long_ago))
            // Otherwise the wait may be for this group's own load.
            && self.leadership.backlog(turn.now) < turn.profile.silence
    }

    fn tell_if_stuck(&mut self, caller: Caller, at: Timestamp, query: &Query) {
        let Query::Balances { wallets, .. } = query else { return };
        let mut slots = wallets.iter().filter_map(|&it| self.ledger.book.find(it));
        if slots.any(|it| self.is_stuck(it, at)) {
            self.answer(caller, at, Answer::Stuck(Few::default()));
        }
    }

    #[inline]
    pub(super) fn raise_floor_for_read(&mut self, at: Timestamp) {
        self.leadership.floor = self.leadership.floor.max(at);
        if at + self.lane.turn.profile.lease_renewal > self.leadership.reads.lease_asked {
            self.renew_lease(at);
        }
    }

    /// Returns whether it has taken a new place.
    fn block(&mut self, caller: Caller, read: Read, query: Kept, obstacle: Obstacle) -> bool {
        let (len, most) = (self.leadership.reads.blocked.len(), self.waiting_reads_max());
        // Half of the room is kept for reads that will soon end. Its front will send this one again.
        if 2 * len >= most && matches!(obstacle, Obstacle::Claim(it) if self.is_stuck(it, read.at))
        {
            return false;
        }
        if len >= most {
            self.answer(caller, read.at, Answer::Again);
            return false;
        }
        let blocked = BlockedRead { query, read, since: self.lane.turn.now };
        self.leadership.reads.blocked.insert(obstacle, caller, blocked)
    }

    /// For a wallet that leaves its slice.
    pub(super) fn block_balance(
        &mut self,
        caller: Caller,
        read: Read,
        wallet: WalletId,
        obstacle: Obstacle,
    ) {
        if !self.leadership.reads.blocked.has_strong(caller) {
            self.block(caller, read, Kept::Balance(wallet), obstacle);
        }
    }

    /// As many as there may be open Prepares, since all the cluster's lanes read a popular wallet.
    #[inline]
    pub(super) fn waiting_reads_max(&self) -> usize {
        4 * self.lane.turn.config.limits.requests
    }

    /// A lease keeps successors from stamping below it, but not from deciding there: they finish our
    /// attempts, and a participant declines at a timestamp of its own. So to say that a transfer has
    /// no outcome, we first commit an entry, which proves that we still led when we looked.
    #[inline]
    fn answer_read(&mut self, caller: Caller, read: Read, after: Timestamp, answer: Answer) {
        let denies = matches!(answer, Answer::Found(Found::Nothing | Found::Pending));
        if let Some(confirmation) = read.confirmation {
            let answer = match answer {
                Answer::Balances(balances) if confirmation.has_moved_up => {
                    Answer::MovedUp(Box::new(MovedUp { at: read.at, balances }))
                }
                answer => answer,
            };
            self.answer_once_confirmed(confirmation, caller, after, answer);
        } else if !denies || !self.lane.turn.keeps(Safeguard::LookupRound) {
            let answer = self.lane.turn.limit_lookup(answer, caller.token);
            self.answer(caller, after, answer);
        } else if self.leadership.then.len() >= self.lane.turn.config.limits.requests {
            self.answer(caller, after, Answer::Again);
        } else {
            self.leadership
                .log_then(&Record::Close(after), RareAfterCommit::Answer(caller, after, answer));
        }
    }

    fn read_later(&mut self, caller: Caller, at: Timestamp, query: &Query) {
        self.lane.safe_scans.push((caller, self.ledger.group, at, query.clone()));
    }

    /// Closes the log up to the present, which lets followers serve the reads that come next.
    /// Returns that stamp, which two clocks vouch for.
    fn close(&mut self, at: Timestamp) -> Timestamp {
        let stamp = at.max(self.lane.order.proved_past(self.lane.turn));
        if at > self.leadership.closing {
            self.leadership.log(&Record::Close(stamp));
            self.leadership.batch_awaited = true;
        }
        stamp
    }

    fn renew_lease(&mut self, at: Timestamp) {
        let end = self.close(at) + self.lane.turn.profile.lease;
        self.leadership.reads.lease_asked = end;
        self.leadership.log_then(&Record::Lease { end }, RareAfterCommit::Leased(end));
        self.lane.turn.counters.leases += 1;
    }

    /// No successor stamps at or below this. A read that moves up asks for no lease, since its
    /// timestamp may be ahead of the clocks, but the log is about to reach it.
    #[inline]
    pub(super) fn readable(&self) -> Timestamp {
        self.leadership.reads.lease_end.max(self.ledger.state.closed)
    }

    #[inline(always)]
    pub(super) fn require_lease(&mut self, at: Timestamp) -> Result<(), Obstacle> {
        if at <= self.readable() || !self.lane.turn.keeps(Safeguard::Lease) {
            return Ok(());
        }
        // It may have moved up to a Commit that was left to ride on a later entry.
        self.leadership.batch_awaited |= self.leadership.needs_batch_to_reach(at);
        Err(Obstacle::Lease)
    }

    pub(crate) fn retry_reads(&mut self) {
        self.retry_slices();
        let (now, readable) = (self.lane.turn.now, self.readable());
        let Leadership { reads: Reads { blocked: reads, .. }, escrow, .. } = &mut *self.leadership;
        reads.mark_others_dirty();
        let expired = |it: &BlockedRead| now - it.since > timing::REQUEST_DEADLINE;
        let mut due = reads.take_due(|obstacle, at, blocked| match obstacle {
            _ if expired(blocked) => true,
            Obstacle::Lease => at <= readable,
            Obstacle::Claim(slot) => escrow.oldest_claim(slot).is_none_or(|stamp| stamp > at),
            Obstacle::Round(_) | Obstacle::Other | Obstacle::Bulk => true,
        });
        for ((_, caller), mut blocked) in due.drain(..) {
            let query = match blocked.query {
                Kept::Balance(wallet) => &Query::Balances {
                    wallets: [wallet].into_iter().collect(),
                    how: ReadMode::Waiting,
                },
                Kept::Other(ref query) => query,
            };
            let (result, read) = (self.try_read(&mut blocked.read, query), blocked.read);
            match result {
                Ok((after, answer)) => self.answer_read(caller, read, after, answer),
                Err(Obstacle::Bulk) => self.read_later(caller, read.at, query),
                Err(_) if expired(&blocked) => self.answer(caller, read.at, Answer::Again),
                Err(obstacle) => {
                    self.leadership.reads.blocked.insert(obstacle, caller, blocked);
                }
            }
        }
        self.leadership.reads.blocked.taken = due;
    }

    /// The answer, and the timestamp that it depends on.
    fn try_read(
        &mut self,
        read: &mut Read,
        query: &Query,
    ) -> Result<(Timestamp, Answer), Obstacle> {
        if let Some(confirmation) = &mut read.confirmation {
            self.heed_front_round(confirmation, read.at)?;
            if let Some(voted) = confirmation.voted {
                let Query::Balances { wallets, .. } = query else {
                    return Ok((self.newest_of_all(voted)?, Answer::Newest));
                };
                let newest = self.newest_of(wallets, read.at, voted)?;
                confirmation.has_moved_up |= newest > read.at;
                (confirmation.voted, read.at) = (None, newest);
            }
        }
        let at = read.at;
        let leased = at <= self.readable() || !self.lane.turn.keeps(Safeguard::Lease);
        match query {
            Query::Scan { scan, .. } => {
                let changeable = scan.wallet().filter(|_| !matches!(scan, Scan::Name { .. }));
                let slot = changeable.and_then(|wallet| self.ledger.book.find(wallet));
                let is_claimed =
                    |&slot: &Slot| self.leadership.escrow.claims_up_to(slot, at).next().is_some();
                Err(match slot.filter(is_claimed) {
                    Some(slot) => Obstacle::Claim(slot),
                    None if self.ledger.is_safe_for(*scan, at) => Obstacle::Bulk,
                    None => Obstacle::Other,
                })
            }
            Query::Balances { wallets, how } => {
                self.require_lease(at)?;
                Ok((at, self.balances(wallets, at, *how)?))
            }
            Query::Lookup(_) if !leased && !self.lane.turn.keeps(Safeguard::LookupRound) => {
                Err(Obstacle::Lease)
            }
            // When it came, its transfer was not yet marked, or could not be read.
            Query::Lookup(identity) if self.marked_decision(*identity).is_some() => {
                Ok((at, Answer::Again))
            }
            Query::Lookup(identity) | Query::Line(identity, _) => {
                match self.leadership.coordinator.transfers.get(identity) {
                    None if self.leadership.coordinator.transfers.contains_key(identity) => {
                        Ok((at, Answer::Found(Found::Pending)))
                    }
                    None => Ok(self
                        .ledger
                        .final_outcome(*identity, query, |it| self.doubt_of_decline(it))?
                        .or_else(|| Some((at, self.uncertain_lookup_answer(*identity)?)))
                        .unwrap_or((at, Answer::Found(Found::Nothing)))),
                    // An earlier leader may have confirmed it, so "pending" could be stale.
                    Some(underway) if underway.is_inherited() => Err(Obstacle::Other),
                    Some(_) => Ok((at, Answer::Found(Found::Pending))),
                }
            }
            _ => Err(Obstacle::Other),
        }
    }

    fn settled(&self, slot: Slot, at: Timestamp) -> Result<SettledBalance, Obstacle> {
        let claims = || self.leadership.escrow.claims_up_to(slot, at);
        // Its amount is forgotten, but a successor may yet commit it. Our own next entry decides that.
        if claims().any(|it| it.is_forgone) {
            return Err(Obstacle::Other);
        }
        Ok(SettledBalance::new(
            self.ledger.book.balance_at(slot, at)?,
            claims().map(|it| it.change),
        ))
    }

    fn balances(
        &mut self,
        wallets: &[WalletId],
        at: Timestamp,
        how: ReadMode,
    ) -> Result<Answer, Obstacle> {
        let mut balances = Few::default();
        for &wallet in wallets {
            let slot = match self.ledger.find_at(wallet, at) {
                Ok((slot, _)) => slot,
                Err(_) if self.leadership.openings.any_by(at) => return Err(Obstacle::Other),
                Err(unknown) => return Ok(self.ledger.not_open(unknown, wallets, at, how)),
            };
            match self.leadership.escrow.oldest_claim(slot) {
                _ if how == ReadMode::Settled => {
                    balances.extend(self.settled(slot, at)?.to_words())
                }
                Some(stamp) if stamp <= at && how != ReadMode::Unblocked => {
                    return Err(Obstacle::Claim(slot));
                }
                Some(stamp) if stamp <= at => return Ok(Answer::Blocked(stamp)),
                _ if how == ReadMode::States => {
                    balances.extend(self.ledger.wallet_at(slot, at)?.to_words())
                }
                _ => balances.push(self.leadership.reads.served.balance(
                    &self.ledger.book,
                    slot,
                    at,
                )?),
            }
        }
        Ok(Answer::Balances(balances))
    }
}
