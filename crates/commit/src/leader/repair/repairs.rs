//! A leader's part of the [repairs](crate::ledger::RepairRecord) of what earlier releases left after write-offs.
//!
//! - The *scan of holds* finds those that released more than they reserved. Until it ends, every replica counts
//!   all holds apart, so payments neither wait for it nor spend held money.
//! - The *review* repeats the [second half of reconciling](super::lost_legs) for old losses, which may not have had
//!   one. Only draws on originals from before those losses wait for it.
//! - [*Relisting*](super::histories) comes before it, and finds what a peer's written-off disk has brought back.
//! - The [*recount*](super::recount) follows it, and finds the lost draws on holds that no group noted.
//! - A *search* reads a wallet's history for legs that were posted late and not logged. It begins when such a leg
//!   is first missed, and only the answer about that transfer waits for it.
//!
//! Each reads a page in a tick, and logs what it has found before how far it has got. So a new leader goes on
//! from the log, and at worst reads something again.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::{GroupId, Identity, Position, WalletId};
use meridian_protocol::ports::{
    Book, Paged, PagingIn, Read, Safeguard, Slot, Tally, TallyKey, TallyRange,
};
use meridian_protocol::wire::{LISTED_MAX, SharedCursor, SharedPage};
use meridian_time::{Span, Timestamp};

use super::lost_legs::Purpose;
use super::reconcile::ASKING_MAX;
use super::{Leader, Leadership};
use crate::ledger::{AgreementRecord, RepairRecord};

const PAGE_ROWS: usize = 1_024;
/// What a row takes of the turn's [budget](meridian_protocol::Budget). So a lane reads four pages in a tick.
pub(super) const ROW: usize = 64;
const OVERRELEASED: &str = "an earlier release freed more than a hold reserved, so held money may have been \
                            spent: the runbook says how to check, under \"Repairs after an upgrade\"";
const REVIEWED: &str =
    "has compared its old losses with every other group: run `meridian audit --transfers`";

#[derive(Default)]
pub struct Repairing {
    scan: Option<HoldScan>,
    has_scanned: bool,
    /// By wallet, the transfers that wait for a search.
    wanted: BTreeMap<WalletId, BTreeSet<Position>>,
    search: Option<LateSearch>,
}

struct HoldScan {
    unread: TallyRange,
    paging: Option<PagingIn>,
    /// The last hold that was read, and its sum so far.
    last: Option<((Slot, Timestamp, Identity), i64)>,
}

struct LateSearch {
    wallet: WalletId,
    transfers: BTreeMap<Identity, Timestamp>,
    after: Position,
}

impl Leadership {
    pub(super) fn log_repair(&mut self, record: RepairRecord) {
        self.log_agreement(AgreementRecord::Repair(record));
    }
}

impl<B: Book> Leader<'_, B> {
    /// False only in the simulator, which so writes logs as earlier releases did.
    pub(crate) fn makes_repairs(&self) -> bool {
        self.lane.turn.keeps(Safeguard::Aftermath) && self.lane.turn.keeps(Safeguard::Repairs)
    }

    /// Before the tenure's first Prepare.
    pub(crate) fn begin_repairs(&mut self) {
        if self.ledger.state.agreement.repairs.begun.is_none() && self.makes_repairs() {
            self.leadership.log_repair(RepairRecord::Begun);
        }
    }

    /// At every tick. It takes what it reads from the turn's budget.
    pub(super) fn read_for_repairs(&mut self) {
        for read in [Self::search_for_late_legs, Self::scan_holds] {
            if !self.lane.turn.budget.is_spent()
                && let Some(rows) = read(self)
            {
                self.lane.turn.counters.repair_rows += rows as u64;
                self.lane.turn.budget.spend(ROW * (1 + rows));
            }
        }
    }

    /// Returns how many rows it has read.
    fn scan_holds(&mut self) -> Option<usize> {
        let (state, book) = (&self.ledger.state, &self.ledger.book);
        let (repairs, own) = (&state.agreement.repairs, &mut self.leadership.repair.repairing);
        let first = repairs.unscanned.filter(|_| !own.has_scanned)?;
        // An earlier release's Prepare may yet take a hold below zero.
        state.prepared.iter().next().is_none_or(|it| !repairs.is_old(it.0)).then_some(())?;
        let page_in = |range: &_| book.page_in(Read::Tallies(range, PAGE_ROWS));
        let scan = own.scan.get_or_insert_with(|| {
            let mut unread = TallyRange::all_holds();
            unread.keys.start = first;
            HoldScan { paging: page_in(&unread), unread, last: None }
        });
        scan.paging.as_mut().is_none_or(|poll| poll() != Paged::Reading).then_some(())?;
        let (rows, mut found) = (book.tallies(&scan.unread, PAGE_ROWS).ok()?, BTreeSet::new());
        let next = scan.add(&rows, &mut found);
        scan.paging = next.and_then(|_| page_in(&scan.unread));
        own.has_scanned = next.is_none();
        found.retain(|it| !state.agreement.overreleased.contains(it));
        if !found.is_empty() {
            self.lane.turn.counters.holds_overreleased += found.len() as u64;
            self.lane.turn.note(self.ledger.group, self.leadership.term, OVERRELEASED);
            self.leadership.log_agreement(AgreementRecord::Overreleased(Vec::from_iter(found)));
        }
        self.leadership.log_repair(RepairRecord::HoldsScanned { next });
        Some(rows.len())
    }

    /// Whether every late posting of the transfer to this wallet is in the log. If not, it will be.
    pub(super) fn has_searched(&mut self, wallet: WalletId, transfer: Position) -> bool {
        let is_needed = self.ledger.state.agreement.repairs.must_search(wallet, transfer)
            && self.ledger.book.find(wallet).is_some()
            && self.makes_repairs();
        let wanted = &mut self.leadership.repair.repairing.wanted;
        if is_needed && (wanted.len() < LISTED_MAX || wanted.contains_key(&wallet)) {
            let transfers = wanted.entry(wallet).or_default();
            transfers.extend((transfers.len() < LISTED_MAX).then_some(transfer));
        }
        !is_needed
    }

    /// One reading of a wallet's history serves all who have asked about it. Returns how many rows it has read.
    fn search_for_late_legs(&mut self) -> Option<usize> {
        let repairs = &self.ledger.state.agreement.repairs;
        let own = &mut self.leadership.repair.repairing;
        let (_, begun) = repairs.begun?;
        while own.search.is_none() {
            let (wallet, mut wanted) = own.wanted.pop_first()?;
            wanted.retain(|&it| repairs.must_search(wallet, it));
            let transfers = wanted.iter().map(|it| (it.identity, it.timestamp)).collect();
            let after = wanted.first().map(|it| Position::end_of(it.timestamp));
            own.search = after.map(|after| LateSearch { wallet, transfers, after });
        }
        // A late posting makes the sums begin again above it.
        let until = self.lost_until().map_or(begun, |it| it.min(begun));
        let (book, search) = (&self.ledger.book, self.leadership.repair.repairing.search.as_mut()?);
        let page =
            book.statement(book.find(search.wallet)?, search.after, until, PAGE_ROWS).ok()?;
        let is_late =
            |it: &Position| search.transfers.get(&it.identity).is_some_and(|&at| at < it.timestamp);
        let found = Vec::from_iter(page.iter().map(|it| it.position).filter(is_late));
        search.after = page.last().map_or(search.after, |it| it.position);
        for position in found {
            self.leadership.log_agreement(AgreementRecord::PostedLate(position));
        }
        if let Some(LateSearch { wallet, transfers, .. }) =
            self.leadership.repair.repairing.search.take_if(|_| page.len() < PAGE_ROWS)
        {
            let position = |(identity, timestamp)| Position { timestamp, identity };
            let transfers = transfers.into_iter().map(position).collect();
            self.leadership.log_repair(RepairRecord::Searched { wallet, transfers });
        }
        Some(page.len())
    }

    /// At every tick. Reconciling comes first, and its next round ends the questions that are under way.
    pub(super) fn review_old_losses(&mut self) {
        let (agreement, lists) = (&self.ledger.state.agreement, &self.leadership.repair.lists);
        let may_ask = agreement.awaited.is_empty() && self.has_usable_sums();
        let Some(until) = self.lost_until().filter(|_| may_ask) else { return };
        let unasked = agreement.repairs.unreviewed.iter().filter(|(peer, _)| {
            !lists.reviewing.contains(peer) && !agreement.repairs.unrelisted.contains_key(peer)
        });
        let room = ASKING_MAX.saturating_sub(lists.shared.len());
        for (peer, after) in Vec::from_iter(unasked.take(room).map(|(&peer, &after)| (peer, after)))
        {
            self.leadership.repair.lists.reviewing.insert(peer);
            self.begin_shared_list(peer, (after, SharedCursor::Start), Purpose::Review(until));
        }
    }

    /// Where the review goes on after this page. It needs only the peer's journal, since there were no notes.
    pub(super) fn go_on_reviewing(
        &mut self,
        peer: GroupId,
        page: &SharedPage,
        lost_until: Timestamp,
    ) -> SharedCursor {
        // By answering, the peer has shown that it has logged what we lack of the pages before.
        if let SharedCursor::Transfers { after, .. } = page.asked.cursor {
            let until = Some(after.timestamp - Span::NANOSECOND);
            self.leadership.log_repair(RepairRecord::Reviewed { peer, until });
        }
        match page.next {
            SharedCursor::Transfers { after, until } if after.timestamp <= lost_until => {
                SharedCursor::Transfers { after, until: until.min(lost_until) }
            }
            _ => SharedCursor::End,
        }
    }

    pub(super) fn end_review(&mut self, peer: GroupId) {
        let (unreviewed, lists) =
            (&self.ledger.state.agreement.repairs.unreviewed, &self.leadership.repair.lists);
        if lists.shared.is_empty() && unreviewed.keys().all(|it| lists.reviewing.contains(it)) {
            self.lane.turn.note(self.ledger.group, self.leadership.term, REVIEWED);
        }
        self.leadership.log_repair(RepairRecord::Reviewed { peer, until: None });
    }

    /// Whether the review may yet find a lost draw on an original with this timestamp.
    pub(crate) fn may_lack_old_draws(&self, original: Timestamp) -> bool {
        let repairs = &self.ledger.state.agreement.repairs;
        let is_due = match repairs.begun {
            Some((_, begun)) => original <= begun && !repairs.unreviewed.is_empty(),
            None => self.makes_repairs(),
        };
        is_due && self.lost_until().is_some_and(|until| original < until)
    }
}

impl HoldScan {
    /// Adds to `found` each wallet and expiry with a hold that goes below zero in this page. Unless it is the last,
    /// returns where a scan without our memory would have to go on.
    fn add(
        &mut self,
        page: &[(TallyKey, i64)],
        found: &mut BTreeSet<(Slot, Timestamp)>,
    ) -> Option<TallyKey> {
        for &(key, amount) in page {
            let Some(Tally::Hold { slot, expiry, hold, at }) = Tally::of(key) else { continue };
            let before = self.last.filter(|it| it.0 == (slot, expiry, hold)).map_or(0, |it| it.1);
            let sum = before.wrapping_add(amount);
            found.extend((sum < 0).then_some((slot, expiry)));
            self.last = Some(((slot, expiry, hold), sum));
            self.unread.keys.start =
                Tally::Hold { slot, expiry, hold, at: at + Span::NANOSECOND }.key();
        }
        let ((slot, expiry, hold), _) = self.last.filter(|_| page.len() == PAGE_ROWS)?;
        Some(TallyRange::of_hold(slot, expiry, hold).keys.start)
    }
}
