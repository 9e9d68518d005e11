//! Messages that wait for the disk, so that their lane need not.
//!
//! A message that would read history which is not in memory is set aside until the book has read
//! it in. To all the rest of the engine that is a slow network, so no promise depends on it.

use std::collections::VecDeque;

use meridian_model::{Endpoint, GroupId, NAMED_WALLETS};
use meridian_protocol::ports::{Disk, Paged, PagingIn, Read};
use meridian_protocol::wire::{Answer, LedgerMessage, Query, ReadMode, Slice};
use meridian_protocol::{Caller, timing};
use meridian_time::{Monotonic, Span};

use crate::group::Groups;
use crate::lane::Lane;

/// About as long as a few reads of a solid-state disk take.
pub const POLL: Span = Span::from_micros(500);
/// Reads end nearly in order, so a pass stops after so many that have not. Or a slow disk would keep the lane busy too.
const UNFINISHED_MAX: usize = 256;

pub struct DeferredMessage {
    pub from: Endpoint,
    pub group: GroupId,
    pub message: LedgerMessage,
}

impl DeferredMessage {
    /// Other messages than a front's are repeated until they are answered.
    fn refuse(&self, lane: &mut Lane, answer: Answer) {
        if let LedgerMessage::Ask { call, stamp, .. } = self.message {
            let caller = Caller::new(self.from, call);
            lane.order.answer(&mut lane.peers, caller, self.group, stamp, answer);
        }
    }

    /// For want of the archive. `Again` to a hasty transfer would slow its front's others too.
    fn put_off(&self, lane: &mut Lane) {
        let is_hasty =
            matches!(self.message, LedgerMessage::Ask { query: Query::HastyTransfer(_), .. });
        self.refuse(lane, if is_hasty { Answer::NeedsWitness } else { Answer::Again });
    }
}

#[derive(Default)]
pub struct Paging {
    /// Oldest first, each with the time at which it began to wait.
    waiting: VecDeque<(PagingIn, Monotonic, DeferredMessage)>,
    /// Those that this pass has found still reading. They go back to the front at its end.
    unfinished: Vec<(PagingIn, Monotonic, DeferredMessage)>,
    unpolled: usize,
    /// Those that wait for the archive. They take no place of the others.
    fetching: VecDeque<(PagingIn, Monotonic, DeferredMessage)>,
}

#[inline]
fn read_of(message: &LedgerMessage) -> Option<Read<'_>> {
    Some(match message {
        LedgerMessage::Ask { stamp, query, .. } => match query {
            Query::Transfer(transfer) | Query::HastyTransfer(transfer) => {
                let identity = transfer.identity;
                transfer
                    .original()
                    .map_or(Read::Decision(identity), |original| Read::Draw { identity, original })
            }
            Query::Lookup(identity) | Query::Line(identity, _) => Read::Decision(*identity),
            Query::Balances { wallets, how: ReadMode::States } => Read::States(wallets, *stamp),
            Query::Balances { wallets, .. } | Query::Slice(Slice { wallets, .. }) => {
                Read::Balances(wallets, *stamp)
            }
            Query::OpenNamed { wallets, .. } => Read::Names(&[], wallets),
            Query::Open { wallets, .. } if wallets.iter().any(|it| NAMED_WALLETS.contains(it)) => {
                Read::Names(wallets, &[])
            }
            // A page is read later, as a bulk read.
            Query::Scan { .. } | Query::Open { .. } | Query::Newest(_) => return None,
        },
        LedgerMessage::Plan(request) => request
            .transfer
            .original()
            .map(|original| Read::Draw { identity: original, original })?,
        LedgerMessage::Inquire { identity, .. } => Read::Decision(*identity),
        _ => return None,
    })
}

/// Why a message cannot be delivered yet.
pub enum Deferral {
    Until(PagingIn),
    /// The disk is too far behind to be asked for more.
    Refused,
}

impl Paging {
    #[inline]
    pub fn defers<D: Disk>(
        &self,
        lane: &Lane,
        groups: &Groups<D>,
        group: GroupId,
        message: &LedgerMessage,
    ) -> Option<Deferral> {
        let (read, group) = (read_of(message)?, groups.get(group)?);
        if self.waiting.len() >= lane.turn.config.limits.requests {
            return group.needs_disk(read).then_some(Deferral::Refused);
        }
        group.page_in(read).map(Deferral::Until)
    }

    #[cold]
    pub fn set_aside(&mut self, lane: &mut Lane, deferral: Deferral, deferred: DeferredMessage) {
        match deferral {
            Deferral::Until(paging_in) => {
                lane.turn.counters.paged_in += 1;
                self.waiting.push_back((paging_in, lane.turn.now, deferred));
            }
            Deferral::Refused => deferred.refuse(lane, Answer::Again),
        }
    }

    /// Each is to be delivered before the next is taken, since a book keeps only what it last found.
    /// They are not deferred a second time, so each gets through however little the cache keeps.
    pub fn take_ready(&mut self, lane: &mut Lane) -> Option<DeferredMessage> {
        while self.unpolled > 0 && self.unfinished.len() < UNFINISHED_MAX {
            self.unpolled -= 1;
            let (mut poll, since, deferred) = self.waiting.pop_front().expect("it is counted");
            match poll() {
                Paged::Done => return Some(deferred),
                Paged::Reading => self.unfinished.push((poll, since, deferred)),
                Paged::Fetching if lane.turn.now - since <= timing::REQUEST_DEADLINE => {
                    self.fetching.push_back((poll, since, deferred));
                }
                Paged::Fetching | Paged::Failed => deferred.put_off(lane),
            }
        }
        self.unpolled = 0;
        self.unfinished.drain(..).rev().for_each(|it| self.waiting.push_front(it));
        None
    }

    /// Starts a pass of [`Paging::take_ready`] over those that wait.
    pub fn begin_turn(&mut self) {
        self.waiting.append(&mut self.fetching);
        self.unpolled = self.waiting.len();
    }

    /// Since when the oldest has waited, and for which group.
    pub fn oldest(&self) -> Option<(Monotonic, GroupId)> {
        self.waiting.front().map(|(_, since, deferred)| (*since, deferred.group))
    }

    /// How long the lane may sleep.
    pub fn wait(&self) -> Span {
        if self.waiting.is_empty() && self.fetching.is_empty() { Span::MAX } else { POLL }
    }
}
