//! A round of a copy. As in the real store, it brings only what has not come from that source
//! before, and what has come outlasts a broken connection and a crash.
//!
//! The time that a round takes goes by the model. Real stores exchange their bytes when it ends: all of
//! them, or the share that had come when the connection broke.

use meridian_engine::{CopyProgress, Input};
use meridian_model::{Endpoint, GroupId, NodeId};

use super::{Event, World};
use crate::disk::{NodeBook, Offer};

/// A round has this many chances to be broken.
const PIECES: u64 = 8;

pub struct Round {
    group: GroupId,
    from: NodeId,
    /// A restart of the source ends the round.
    source_life: u32,
    offer: Offer,
    piece_bytes: u64,
}

impl World {
    fn can_copy(&mut self, from: NodeId, to: NodeId) -> bool {
        self.is_running(from)
            && !self.are_strangers(from, to)
            && !self.network.is_cut((from, to), self.now)
            && !self.dice.percent(self.network.weather(self.now).lost)
    }

    pub(super) fn fetch(&mut self, me: Endpoint, group: GroupId, from: NodeId) {
        let reachable = self.can_copy(from, me.node);
        let offer = self.nodes[usize::from(from)].disk.offer(group);
        let Some(offer) = offer.filter(|_| reachable) else {
            return self.end_round(me, group, None);
        };
        let total_bytes = offer.book.bytes();
        let staged = meridian_engine::Disk::copy_progress(self.disk(me.node), group);
        let staged = staged.filter(|it| it.from == from && it.bytes <= total_bytes);
        self.count(if staged.is_some() { "copies resumed" } else { "copies begun" });
        let bytes = staged.map_or(0, |it| it.bytes);
        self.disk(me.node).stage(group, CopyProgress { from, bytes, total_bytes });
        let source_life = self.nodes[usize::from(from)].life;
        let piece_bytes = (total_bytes - bytes).div_ceil(PIECES);
        self.await_piece(me, Round { group, from, source_life, offer, piece_bytes });
    }

    fn await_piece(&mut self, me: Endpoint, round: Round) {
        let at = self.now + self.shape.copy_delay * round.piece_bytes as i64;
        self.schedule_for(me.node, at, Event::Piece { lane: me.lane, round: round.into() });
    }

    pub(super) fn take_piece(&mut self, me: Endpoint, round: Round) {
        let Round { group, from, .. } = round;
        let is_unbroken = self.is_running(from)
            && self.nodes[usize::from(from)].life == round.source_life
            && !self.network.is_cut((from, me.node), self.now);
        let staged = meridian_engine::Disk::copy_progress(self.disk(me.node), group);
        let Some(mut staged) = staged.filter(|it| is_unbroken && it.from == from) else {
            let percent = staged.map_or(0, |it| it.bytes * 100 / (it.total_bytes + 1));
            self.nodes[usize::from(me.node)].disk.receive(round.offer, from, percent);
            return self.end_round(me, group, None);
        };
        staged.bytes = staged.total_bytes.min(staged.bytes + round.piece_bytes);
        self.disk(me.node).stage(group, staged);
        if staged.bytes < staged.total_bytes && round.piece_bytes > 0 {
            return self.await_piece(me, round);
        }
        self.book(from, group).inspect(|book| book.note_copied());
        let receive = || self.nodes[usize::from(me.node)].disk.receive(round.offer, from, 100);
        let book = self.among_peers(me.node, receive);
        self.end_round(me, group, book);
    }

    fn end_round(&mut self, me: Endpoint, group: GroupId, book: Option<NodeBook>) {
        self.count(if book.is_some() { "copies fetched" } else { "copies failed" });
        // A store that finishes no checkpoint does not finish opening a copied one either.
        let stuck_until = book.as_ref().map(|_| self.nodes[usize::from(me.node)].books_stuck_until);
        let from = stuck_until.map_or(self.now, |until| until.max(self.now));
        let at = from + self.dice.up_to(self.shape.checkpoint_delay);
        let input = Input::Fetched { group, book };
        self.schedule_for(me.node, at, Event::Input { lane: me.lane, input });
    }
}
