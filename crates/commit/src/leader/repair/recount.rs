//! The *recount*: a group finds the draws on its holds that it has lost, and that an earlier release did not note.
//!
//! Those releases made no note in a group that had all of a draw's debits. But that group's tallies say what the hold
//! released, and when. So **each peer lists those releases, and we log the ones that we never posted as lost draws.**
//! It also lists the ends of our holds whose legs it has lost, since those releases recorded no end.
//!
//! **A peer answers only once it has finished its own [review](super::repairs).** It then knows those ends, and the
//! timestamp at which each draw that it posted late was confirmed. No review waits for a recount, so there is no cycle.
//! Only draws on holds from before our losses wait. `models/recount.pml` has the argument.

use std::collections::BTreeMap;

use meridian_links::Sent;
use meridian_model::{Draw, Endpoint, GroupId, Identity, Position, Verdict};
use meridian_protocol::ports::{Book, Slot, Tally, TallyKey, TallyRange};
use meridian_protocol::wire::{
    AgreementMessage, LISTED_MAX, Recount, RecountCursor, RecountPage, Release,
};
use meridian_time::Timestamp;

use super::agreement::{AgreementStep, PATIENCE};
use super::reconcile::ASKING_MAX;
use super::repairs::ROW;
use crate::leader::Leader;
use crate::ledger::{AgreementRecord, RepairRecord};

#[derive(Default)]
pub struct Recounts {
    /// By the group that is being asked. The cursor is at the end from when the last page has come until that is logged.
    asking: BTreeMap<GroupId, (Recount, Option<Sent>)>,
    /// The questions that may be answered, by the group that has asked.
    pub askers: BTreeMap<GroupId, (Endpoint, Recount)>,
}

/// The asker's side.
impl<B: Book> Leader<'_, B> {
    /// Above all that we may have lost. A restored group has lost nothing since.
    fn recount_until(&self) -> Option<Timestamp> {
        self.lost_until().or(self.ledger.state.agreement.repairs.begun.map(|it| it.1))
    }

    /// Whether the recount may yet find a draw on a hold with this timestamp.
    pub(crate) fn may_lack_unnoted_draws(&self, hold: Timestamp) -> bool {
        let agreement = &self.ledger.state.agreement;
        match agreement.repairs.begun {
            Some((_, begun)) => {
                !agreement.repairs.unrecounted.is_empty()
                    && hold <= begun
                    && self.recount_until().is_some_and(|until| hold < until)
            }
            None => !agreement.losses.is_empty() && self.makes_repairs(),
        }
    }

    /// At every tick.
    pub(super) fn ask_for_recounts(&mut self) {
        let (agreement, term) = (&self.ledger.state.agreement, self.leadership.term);
        let (round, due) = (agreement.round, &agreement.repairs.unrecounted);
        let mut asking = std::mem::take(&mut self.leadership.repair.recounts.asking);
        asking.retain(|peer, it| it.0.round == round && due.contains(peer));
        if !due.is_empty()
            && agreement.awaited.is_empty()
            && self.has_usable_sums()
            && let Some(after) = agreement.losses.iter().map(|it| it.after).min()
            && let Some(until) = self.recount_until()
        {
            let cursor = RecountCursor::Holds(TallyRange::all_holds().keys.start);
            let first = (Recount { term, round, after, until, cursor }, None);
            let unasked = due.iter().filter(|it| !asking.contains_key(it));
            let more = unasked.take(ASKING_MAX.saturating_sub(asking.len()));
            asking.extend(Vec::from_iter(more.map(|&peer| (peer, first))));
        }
        for (&peer, (asked, sent)) in &mut asking {
            if asked.cursor != RecountCursor::End
                && self.lane.peers.should_resend(self.lane.turn, peer, *sent, PATIENCE)
            {
                *sent = self.ask_for_recount(peer, *asked);
            }
        }
        self.leadership.repair.recounts.asking = asking;
    }

    fn ask_for_recount(&mut self, peer: GroupId, asked: Recount) -> Option<Sent> {
        let message = self.agreement_message(AgreementMessage::Recount(asked));
        self.lane.peers.ask_leader(self.lane.turn, peer, message)
    }

    fn awaits_recount(&self, peer: GroupId, page: &RecountPage) -> bool {
        self.leadership.repair.recounts.asking.get(&peer).is_some_and(|it| it.0 == page.asked)
    }

    /// A leader that has been deposed may lack postings, and one that has not may have yet to apply a Prepare.
    pub(super) fn receive_recount(&mut self, peer: GroupId, page: &RecountPage) {
        if page.releases.is_empty() {
            self.judge_recount(peer, page);
        } else if self.awaits_recount(peer, page) {
            self.close_then(Timestamp::ZERO, AgreementStep::JudgeRecount(peer, page.clone()));
        }
    }

    /// None if it cannot be judged now. It is then asked for again.
    pub(super) fn judge_recount(&mut self, peer: GroupId, page: &RecountPage) -> Option<()> {
        self.awaits_recount(peer, page).then_some(())?;
        let end = |&(original, at): &(Identity, _)| {
            (at, Draw { original, wallet: original.owner, amount: Draw::ENDS_HOLD })
        };
        let (mut lost, mut is_judged) = (Vec::from_iter(page.ends.iter().map(end)), true);
        // All are tried, so that one search serves them.
        for release in &page.releases {
            let is_lost = self.has_lost(release);
            is_judged &= is_lost.is_some();
            lost.extend((is_lost == Some(true)).then_some((release.at, release.draw)));
        }
        is_judged.then_some(())?;
        if !lost.is_empty() {
            self.leadership.log_agreement(AgreementRecord::LostDraws(lost));
        }
        let (asked, mut sent) = (Recount { cursor: page.next, ..page.asked }, None);
        match page.next {
            RecountCursor::End => {
                self.leadership.log_repair(RepairRecord::Recounted { peer, round: asked.round })
            }
            _ => sent = self.ask_for_recount(peer, asked),
        }
        self.leadership.repair.recounts.asking.insert(peer, (asked, sent));
        Some(())
    }

    /// None while that is not known.
    fn has_lost(&mut self, &Release { at, draw, ref by }: &Release) -> Option<bool> {
        let hold = draw.original;
        if self.has_draw_at(hold, at)? {
            return Some(false);
        }
        self.has_no_open_prepare(at, |it| it.original() == Some(hold)).then_some(())?;
        let placed = self.ledger.book.decision(hold).ok()?.map(|it| it.outcome);
        let Some(placed) = placed.filter(|it| it.verdict == Verdict::Confirmed) else {
            return Some(false);
        };
        let answers = by.iter().map(|&it| self.has_drawn(it, (hold, placed.timestamp), at));
        let answers = Option::<Vec<_>>::from_iter(Vec::from_iter(answers))?;
        Some(!answers.contains(&true))
    }

    /// Whether we count a draw with this identity that the peer has `at` another time, since one of us posted it late.
    fn has_drawn(
        &mut self,
        identity: Identity,
        (hold, placed): (Identity, Timestamp),
        at: Timestamp,
    ) -> Option<bool> {
        if self.keeps(identity) {
            return Some(self.ledger.book.decision(identity).ok()?.is_some_and(|it| {
                (it.outcome.verdict, it.transfer.original()) == (Verdict::Confirmed, Some(hold))
                    && it.outcome.timestamp < at
            }));
        }
        self.has_searched(hold.owner, Position { timestamp: placed, identity }).then_some(())?;
        let (book, found) = (&self.ledger.book, &self.ledger.state.agreement.posted_late);
        let slot = book.find(hold.owner)?;
        for &(_, timestamp) in found.range((identity, placed)..=(identity, Timestamp::MAX)) {
            let range = TallyRange::draws_by(slot, Position { timestamp, identity });
            let first = book.tallies(&range, 1).ok()?.pop().and_then(|it| Tally::of(it.0));
            if matches!(first, Some(Tally::Draw { original, .. }) if original == hold.id) {
                return Some(true);
            }
        }
        Some(false)
    }
}

/// The lister's side.
impl<B: Book> Leader<'_, B> {
    /// A leader that has been deposed may lack releases, so it first commits an entry.
    pub(super) fn recount_once_confirmed(&mut self, to: Endpoint, peer: GroupId, asked: Recount) {
        let askers = &self.leadership.repair.recounts.askers;
        if self.may_answer_recounts() && askers.get(&peer) != Some(&(to, asked)) {
            self.close_then(Timestamp::ZERO, AgreementStep::Recount(to, peer, asked));
        }
    }

    /// Not while an earlier release's Prepare may yet release something.
    fn may_answer_recounts(&self) -> bool {
        let (state, agreement) = (&self.ledger.state, &self.ledger.state.agreement);
        agreement.repairs.begun.is_some()
            && agreement.repairs.unreviewed.is_empty()
            && agreement.awaited.is_empty()
            && !self.leadership.has_unlogged_loss(self.ledger)
            && state.prepared.iter().next().is_none_or(|it| !agreement.repairs.is_old(it.0))
    }

    /// At every tick. It takes what it reads from the turn's budget. One reading serves all who ask for that part
    /// of the holds, and the one that is furthest behind goes first.
    pub(super) fn send_recounts(&mut self) {
        let askers = &self.leadership.repair.recounts.askers;
        let Some(first) = askers.values().map(|it| it.1.cursor).min() else { return };
        if self.lane.turn.budget.is_spent() || !self.may_answer_recounts() {
            return;
        }
        let page = |asked| RecountPage { asked, releases: vec![], ends: vec![], next: first };
        let mut pages = BTreeMap::from_iter(askers.iter().map(|(&peer, it)| (peer, page(it.1))));
        if let RecountCursor::Holds(from) = first {
            // If it cannot be read, the book is fetching from the archive.
            let Some(next) = self.add_releases(&mut pages, from) else { return };
            pages.retain(|_, page| page.asked.cursor < next);
            pages.values_mut().for_each(|page| page.next = next);
        } else {
            pages.iter_mut().for_each(|(&peer, page)| self.add_lost_ends(page, peer));
        }
        for (peer, page) in pages {
            let message = self.agreement_message(AgreementMessage::Recounted(page));
            if let Some((to, _)) = self.leadership.repair.recounts.askers.remove(&peer) {
                self.lane.peers.tell(to, peer, message);
            }
        }
    }

    /// Returns where the reading goes on.
    fn add_releases(
        &self,
        pages: &mut BTreeMap<GroupId, RecountPage>,
        from: TallyKey,
    ) -> Option<RecountCursor> {
        let mut range = TallyRange::all_holds();
        range.keys.start = from.clamp(range.keys.start, range.keys.end);
        let rows = self.ledger.book.tallies(&range, LISTED_MAX + 1).ok()?;
        self.lane.turn.budget.spend(ROW * (1 + rows.len()));
        // What we have posted late is below this.
        let (late_until, mut named) = (self.lost_until().unwrap_or(Timestamp::ZERO), 0);
        for (read, &(key, amount)) in rows.iter().enumerate() {
            if read.max(named) >= LISTED_MAX {
                return Some(RecountCursor::Holds(key));
            }
            if let Some(Tally::Hold { slot, expiry, hold, at }) = Tally::of(key)
                && amount < 0
                && expiry >= self.ledger.state.closed
                && let Some(page) = pages.get_mut(&self.ledger.sharding.group_of(hold.owner))
                && page.asked.cursor <= RecountCursor::Holds(key)
                && page.asked.after < at
                && at <= page.asked.until.max(late_until)
            {
                let release = self.release_at(slot, hold, at, amount.saturating_neg())?;
                named += release.by.len();
                self.lane.turn.budget.spend(ROW * (1 + release.by.len()));
                page.releases.extend((release.at <= page.asked.until).then_some(release));
            }
        }
        Some(RecountCursor::Ends(Identity { owner: 0, id: 0 }))
    }

    /// A tally does not say which of the wallet's postings at its timestamp has added to it.
    fn release_at(
        &self,
        slot: Slot,
        hold: Identity,
        at: Timestamp,
        amount: i64,
    ) -> Option<Release> {
        let wallet = self.ledger.book.account(slot).wallet;
        let mut lines = self.postings_at(wallet, at)?;
        lines.retain(|it| (-amount..=0).contains(&it.change));
        // A capture that keeps the rest releases just what it debits.
        let is_end = !lines.is_empty() && lines.iter().all(|it| it.change != -amount);
        let amount = if is_end { amount | Draw::ENDS_HOLD } else { amount };
        // Late postings that share a timestamp are told apart by the hold's group, which has their identities.
        let confirmed = match lines[..] {
            [ref only] => self.ledger.unposted_before(only.position),
            _ => None,
        };
        Some(Release {
            at: confirmed.unwrap_or(at),
            draw: Draw { original: hold, wallet, amount },
            by: lines.iter().map(|it| it.position.identity).collect(),
        })
    }

    fn add_lost_ends(&self, page: &mut RecountPage, peer: GroupId) {
        page.next = RecountCursor::End;
        let RecountCursor::Ends(from) = page.asked.cursor else { return };
        let later = self.ledger.state.agreement.repairs.lost_ends.range(from..);
        let mut rest = later.filter(|it| self.ledger.sharding.group_of(it.0.owner) == peer);
        page.ends.extend(rest.by_ref().take(LISTED_MAX).map(|(&hold, &at)| (hold, at)));
        page.next = rest.next().map_or(RecountCursor::End, |it| RecountCursor::Ends(*it.0));
    }
}
