//! The rows of sections that have waited too long for a vote.
//!
//! When a participant has a new leader, thousands wait for it. They stay in their sections, and it gets their credits
//! again. That message is only a late copy of part of the first, which a participant must expect anyway.

use meridian_model::packing::Unpacker;
use meridian_protocol::ports::{Book, Serial};
use meridian_protocol::timing;
use meridian_protocol::wire::{Batch, Credit, LedgerMessage};

use super::{OwnSection, RowClock};
use crate::leader::Leader;

impl OwnSection {
    fn rows_awaiting(&self, party: usize) -> impl Iterator<Item = usize> {
        let awaits = move |it: &super::Share| !it.has_voted && usize::from(it.party) == party;
        let rows = self.rows_left();
        rows.filter(move |it| self.lists.shares[it.1.shares()].iter().any(awaits)).map(|it| it.0)
    }

    fn serial_of(&self, row: usize) -> Serial {
        Serial { term: self.head.term, sequence: self.sequence + row as u64 }
    }
}

impl<B: Book> Leader<'_, B> {
    /// Asks again for the votes that seem lost, and unpacks the rows that the sweep of attempts may have to give up.
    pub(in crate::leader::coordinator) fn sweep_own_sections(&mut self) {
        self.leadership.coordinator.sections.open.retain(|it| !it.is_over());
        let mut leaving = vec![];
        for at in 0..self.leadership.coordinator.sections.open.len() {
            let section = &self.leadership.coordinator.sections.open[at];
            let age = self.lane.turn.now - section.opened_at;
            if age > timing::ATTEMPT {
                leaving.extend(section.rows_left().map(|it| section.serial_of(it.0)));
                continue;
            }
            for party in 0..section.lists.parties.len() {
                let section = &self.leadership.coordinator.sections.open[at];
                let (it, lane) = (&section.lists.parties[party], &mut self.lane);
                if it.votes_missing == 0 {
                    continue;
                }
                let is_due =
                    lane.peers.should_resend(lane.turn, it.group, Some(it.sent), timing::RESEND);
                let is_stranded =
                    age > timing::ATTEMPT_STRANDED && lane.peers.routes.leader(it.group).is_none();
                if is_stranded || is_due && lane.turn.unpacks_at_random() {
                    leaving.extend(section.rows_awaiting(party).map(|it| section.serial_of(it)));
                } else if is_due {
                    self.send_credits_again(at, party);
                }
            }
        }
        leaving.into_iter().for_each(|serial| _ = self.unpack(serial));
    }

    /// A row whose second clock this leader cannot be is unpacked, so that no other row is refused with it.
    fn send_credits_again(&mut self, at: usize, party: usize) {
        let section = &self.leadership.coordinator.sections.open[at];
        let (group, rows) = (section.lists.parties[party].group, &section.rows);
        let Some(leader) = self.lane.peers.routes.leader(group) else { return };
        if !self.ledger.passes_parity(section.xor() == 0 && rows.is_intact()) {
            return;
        }
        let is_near = self.lane.order.is_near(self.lane.turn, self.lane.peers, leader.node);
        let (mut credits, mut leaving) = (Batch::<Credit>::new(self.credit_head(group)), vec![]);
        for row in section.rows_awaiting(party) {
            let state = &section.lists.states[row];
            if matches!(state.second_clock, RowClock::Party(it) if usize::from(it) == party) {
                if !is_near {
                    leaving.push(section.serial_of(row));
                    continue;
                }
                credits.head.needs_clock = true;
            }
            let (sequence, identity) = (section.serial_of(row).sequence, rows.identity(row));
            let own = crate::ledger::postings_of(rows, row).next().expect("it has a debit");
            let (stamp, currency) =
                (state.requested, self.ledger.book.account(own.slot).terms.currency);
            let transfer = Unpacker(rows.content(row).0).transfer(identity).expect("we checked it");
            let legs = transfer.legs.iter();
            for &leg in legs.filter(|it| self.ledger.sharding.group_of(it.wallet) == group) {
                credits.rows.push(Credit { sequence, identity, stamp, currency, leg });
            }
        }
        // Those that leave take the old sending with them, and so are due at once.
        leaving.into_iter().for_each(|serial| _ = self.unpack(serial));
        if !credits.rows.is_empty() && self.ledger.flaw().is_none() {
            self.lane.turn.counters.sections_resent += 1;
            self.leadership.coordinator.sections.open[at].lists.parties[party].sent =
                self.lane.peers.ask(self.lane.turn, leader, group, LedgerMessage::Credits(credits));
        }
    }
}
