//! The rows of fronts' batches whose payers are short. They wait as rows, and share their [wallet checks](super::wallet_check).
//!
//! **A row that waits here is only a request that is late.** It has claimed nothing and is not under way, and it is ruled
//! on afresh when it leaves. It takes two facts along: that its wallets in other groups are valid, and, if it is hasty, that
//! the floor is above a second clock's reading. So it can be declined with no trip back to its front.
//! A row that cannot get those facts comes again as a message of its own. `models/short_rows.pml` has the argument.

use std::sync::Arc;

use meridian_model::packing::Unpacker;
use meridian_model::{Currency, Endpoint, Few, GroupId, LEGS_MAX, Leg};
use meridian_protocol::ports::Book;
use meridian_protocol::sizes::SECTION_LEGS_MAX;
use meridian_protocol::wire::{TransferBatch, WalletCheck, WalletCheckResult};
use meridian_protocol::{Caller, timing};
use meridian_time::{Monotonic, Timestamp};
use rand::Rng;

use super::Leader;
use super::pending::ToKey;
use super::wallet_check::Asked;
use crate::Context;
use crate::ledger::{Posting, PrepareNumber};

/// A bit for each of a lot's groups.
type GroupSet = u128;

pub struct ShortRow {
    pub front: Endpoint,
    pub batch: Arc<TransferBatch>,
    pub row: usize,
    pub debit: Posting,
}

struct Waiting {
    row: ShortRow,
    /// The groups whose findings it lacks, and the one among them that is its second clock, if any.
    awaits: GroupSet,
    clock: GroupSet,
}

/// What a lot asks of one group.
struct Question {
    asked: Asked,
    legs: Few<Leg>,
    hasty_until: Option<Timestamp>,
}

/// Rows of one turn and one currency.
struct Lot {
    id: u64,
    currency: Currency,
    /// The lowest of its rows'. A wallet that was open then is open at theirs.
    stamp: Timestamp,
    began: Monotonic,
    /// Whether its rows have [hoped for their money](Leader::review_deferred_declines) for long enough.
    has_waited: bool,
    legs: usize,
    rows: Vec<Waiting>,
    questions: Vec<Question>,
}

impl Question {
    /// Whether it is put to the leader until it is answered. A row that goes on singly begins again at a nearby replica.
    /// In one region that is a follower, which answers sooner than a new leader can. Across regions it is the very
    /// replica that has been silent. A hasty row needs that leader only for its clock, so it goes back for a witness.
    fn is_repeated(&self, lane: &Context) -> bool {
        lane.turn.config.topology.regions > 1 && self.hasty_until.is_none()
    }
}

impl Lot {
    fn ask(&mut self, lane: &mut Context, owner: GroupId, question: usize) {
        let Self { id, currency, stamp, .. } = *self;
        let Question { ref mut asked, ref mut legs, hasty_until } = self.questions[question];
        legs.sort_unstable_by_key(|it| it.wallet);
        legs.dedup_by_key(|it| it.wallet);
        let legs = legs.clone();
        asked.send(lane, WalletCheck { owner, id, stamp, currency, legs, plan: None, hasty_until });
    }
}

#[derive(Default)]
pub struct ShortRows {
    /// Those from `sent` on are of this turn.
    lots: Vec<Lot>,
    sent: usize,
    len: usize,
    /// The next Prepare when the rows were last reviewed. Only a new one can bring money.
    reviewed: PrepareNumber,
    /// Empty between uses.
    leaving: Vec<ShortRow>,
}

impl ShortRows {
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn fronts(&self) -> impl Iterator<Item = Endpoint> {
        self.lots.iter().flat_map(|it| &it.rows).map(|it| it.row.front)
    }

    /// All lots have been sent.
    fn take_if(&mut self, leaves: impl Fn(&Lot, &Waiting) -> bool) -> Vec<ShortRow> {
        let mut leaving = std::mem::take(&mut self.leaving);
        self.lots.retain_mut(|lot| {
            let mut rows = std::mem::take(&mut lot.rows);
            leaving.extend(rows.extract_if(.., |it| leaves(lot, it)).map(|it| it.row));
            lot.rows = rows;
            !lot.rows.is_empty()
        });
        (self.sent, self.len) = (self.lots.len(), self.len - leaving.len());
        leaving
    }
}

impl<B: Book> Leader<'_, B> {
    /// `legs` are those in other groups, and `clock` is the one of those groups that is to add the second clock.
    pub(super) fn set_aside(
        &mut self,
        row: ShortRow,
        currency: Currency,
        legs: impl Iterator<Item = (Leg, GroupId)>,
        clock: Option<GroupId>,
    ) {
        let (all, stamp) = (&mut self.leadership.coordinator.short_rows, row.batch.stamp);
        let takes_it = |it: &Lot| {
            it.currency == currency
                && it.legs + SECTION_LEGS_MAX <= LEGS_MAX
                && it.questions.len() + SECTION_LEGS_MAX <= GroupSet::BITS as usize
        };
        let lot = match all.lots[all.sent..].iter().rposition(takes_it) {
            Some(at) => &mut all.lots[all.sent + at],
            None => all.lots.push_mut(Lot {
                // Not a serial, which is unique only once it has been logged.
                id: self.lane.turn.rng.random(),
                currency,
                stamp,
                began: self.lane.turn.now,
                has_waited: false,
                legs: 0,
                rows: Vec::with_capacity(16),
                questions: vec![],
            }),
        };
        let mut waiting = Waiting { row, awaits: 0, clock: 0 };
        for (leg, group) in legs {
            let known = lot.questions.iter().position(|it| it.asked.group == group);
            let at = known.unwrap_or_else(|| {
                let asked = Asked::new(group, true);
                lot.questions.push(Question { asked, legs: Few::default(), hasty_until: None });
                lot.questions.len() - 1
            });
            let question = &mut lot.questions[at];
            question.legs.push(leg);
            waiting.awaits |= 1 << at;
            if clock == Some(group) {
                waiting.clock = 1 << at;
                question.asked = Asked::new(group, false);
                question.hasty_until = question.hasty_until.max(Some(stamp));
            }
            lot.legs += 1;
        }
        lot.stamp = lot.stamp.min(stamp);
        lot.rows.push(waiting);
        all.len += 1;
        self.lane.turn.counters.short_rows += 1;
    }

    /// Due after each turn's [`Self::set_aside`].
    pub(super) fn check_short_rows(&mut self) {
        let all = &mut self.leadership.coordinator.short_rows;
        let first = std::mem::replace(&mut all.sent, all.lots.len());
        for lot in &mut all.lots[first..] {
            self.lane.turn.batching.decline_waits();
            self.lane.turn.counters.vettings += u64::from(!lot.questions.is_empty());
            (0..lot.questions.len()).for_each(|at| lot.ask(&mut self.lane, self.ledger.group, at));
        }
    }

    /// Returns false unless it is a lot's answer.
    pub(super) fn short_rows_checked(
        &mut self,
        id: u64,
        from: GroupId,
        finding: WalletCheckResult,
    ) -> bool {
        let lots = &mut self.leadership.coordinator.short_rows.lots;
        let Some(lot) = lots.iter_mut().find(|it| it.id == id) else { return false };
        let Some(at) = lot.questions.iter().position(|it| it.asked.group == from) else {
            return true;
        };
        if let WalletCheckResult::Unsure = finding {
            if lot.questions[at].asked.give_up_nearby() {
                lot.ask(&mut self.lane, self.ledger.group, at);
                return true;
            } else if lot.questions[at].is_repeated(&self.lane) {
                return true;
            }
        }
        let (group, mut has_failed): (GroupSet, _) = (1 << at, false);
        if let WalletCheckResult::Witnessed(second) = finding {
            self.leadership.floor = self.leadership.floor.max(second);
        }
        for it in lot.rows.iter_mut().filter(|it| it.awaits & group != 0) {
            match finding {
                WalletCheckResult::Witnessed(_) => it.awaits &= !group,
                WalletCheckResult::Valid if it.clock != group => it.awaits &= !group,
                _ => has_failed = true,
            }
        }
        let has_waited = lot.has_waited;
        if has_failed {
            self.unpack_short_rows(|lot, it| lot.id == id && it.awaits & group != 0);
        }
        if has_waited {
            self.rule_on_short_rows();
        }
        true
    }

    /// Returns whether it has any.
    pub(super) fn end_short_rows_wait(&mut self) -> bool {
        let all = &mut self.leadership.coordinator.short_rows;
        all.lots.iter_mut().for_each(|it| it.has_waited = true);
        let has_any = all.len > 0;
        if has_any {
            self.rule_on_short_rows();
        }
        has_any
    }

    fn rule_on_short_rows(&mut self) {
        let all = &mut self.leadership.coordinator.short_rows;
        let mut rows = all.take_if(|lot, it| lot.has_waited && it.awaits == 0);
        let identities = Vec::from_iter(rows.iter().map(|it| it.batch.rows.identity(it.row)));
        let (mut lookups, mut are_new) = (std::mem::take(&mut self.leadership.lookups), vec![]);
        lookups.wallets.extend(identities.iter().map(|it| it.owner));
        self.are_new(&identities, &mut are_new);
        self.find_all(&mut lookups);
        self.leadership.lookups = lookups;
        let transfers = &self.leadership.coordinator.transfers;
        transfers.packed.fetch(identities.iter().map(|it| it.to_key(transfers).hash));
        let (past, mut checked) = (self.lane.order.proved_past(self.lane.turn), None);
        for ((ShortRow { front, batch, row, .. }, identity), is_new) in
            rows.drain(..).zip(identities).zip(are_new)
        {
            let is_usual = is_new
                && batch.deadline >= past
                && self.lane.order.clock.is_ok()
                && !(batch.is_hasty && self.ledger.state.rejections.any_since(batch.stamp))
                && !self.lane.turn.unpacks_at_random();
            let is_checked = checked.replace(Arc::as_ptr(&batch)) == Some(Arc::as_ptr(&batch));
            if !self.ledger.passes_parity(is_checked || batch.rows.is_intact()) {
                checked = None;
                self.tell_not_leading(front, None);
                continue;
            }
            match Unpacker(batch.rows.content(row).0).transfer(identity) {
                Some(transfer) if is_usual => {
                    let caller = Caller::new(front, batch.rows.number(row));
                    self.checked_transfer(caller, (batch.stamp, batch.is_hasty), &transfer)
                }
                _ => self.lane.ask_singly(front, self.ledger.group, &batch, row),
            }
        }
        self.leadership.coordinator.short_rows.leaving = rows;
    }

    fn unpack_short_rows(&mut self, leaves: impl Fn(&Lot, &Waiting) -> bool) {
        let rows = self.leadership.coordinator.short_rows.take_if(leaves);
        self.ask_singly_for(rows);
    }

    fn ask_singly_for(&mut self, mut rows: Vec<ShortRow>) {
        for ShortRow { front, batch, row, .. } in rows.drain(..) {
            self.lane.ask_singly(front, self.ledger.group, &batch, row);
        }
        self.leadership.coordinator.short_rows.leaving = rows;
    }

    /// Lets those go on at once whose money may have come.
    #[inline]
    pub(crate) fn review_short_rows(&mut self) {
        let (all, next) =
            (&mut self.leadership.coordinator.short_rows, self.leadership.next_prepare);
        if all.len == 0 || std::mem::replace(&mut all.reviewed, next) == next {
            return;
        }
        let (escrow, book) = (&self.leadership.escrow, &self.ledger.book);
        escrow.fetch(all.lots.iter().flat_map(|it| &it.rows).map(|it| it.row.debit.slot));
        let met = all.take_if(|_, &Waiting { row: ShortRow { debit, .. }, .. }| {
            escrow.has_claims(debit.slot) && !escrow.is_short(book, debit, self.leadership.floor)
        });
        self.lane.turn.counters.hopes_met += met.len() as u64;
        self.ask_singly_for(met);
    }

    /// A row whose answer is late goes on singly, and so asks again, unless its question is repeated.
    pub(super) fn sweep_short_rows(&mut self) {
        let (mut late, now) = (vec![], self.lane.turn.now);
        for lot in &mut self.leadership.coordinator.short_rows.lots {
            let awaited = lot.rows.iter().fold(0, |all, it| all | it.awaits);
            for at in (0..lot.questions.len()).filter(|at| awaited >> at & 1 == 1) {
                let is_repeated = lot.questions[at].is_repeated(&self.lane);
                let asked = &mut lot.questions[at].asked;
                let is_overdue = asked.is_overdue(&mut self.lane);
                let has_no_leader = self.lane.peers.routes.leader(asked.group).is_none();
                if !is_repeated && (is_overdue || has_no_leader) {
                    late.push((lot.id, at));
                } else if is_overdue {
                    lot.ask(&mut self.lane, self.ledger.group, at);
                }
            }
        }
        self.unpack_short_rows(|lot, it| {
            now - lot.began > timing::REQUEST_DEADLINE
                || late.iter().any(|&(id, at)| id == lot.id && it.awaits >> at & 1 == 1)
        });
    }
}
