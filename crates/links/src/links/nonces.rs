//! How a peer finds that a machine was put back to a snapshot, although its host gave no signal.
//!
//! Every frame carries its sender's [`Nonce`] for that link, and echoes the receiver's newest. A lane draws its next
//! nonce only once the last has been echoed. So a machine that is put back can never get ahead of a peer that has a
//! nonce from the undone time. That peer takes no replica's message from it, and the first echo proves the *fork*.
//!
//! A nonce is kept before it is sent, so a crash forgets none. A lost, late or repeated frame brings only an older
//! one. So nothing but a restore gives an echo that the lane has never sent. `models/tokens.pml` has the argument.
//!
//! All of a lane's kept links begin in one series, which lasts as long as the mark. So a peer that first heard the
//! machine after the snapshot has evidence too: the restored machine begins that link again, in the same series.
//! Other links have lines of their own, which a restart ends. `models/lines.pml` has this part.

use meridian_model::Endpoint;
use meridian_protocol::ports::{Effect, KeptNonces, Nonce};
use meridian_protocol::timing;
use meridian_protocol::wire::Header;
use meridian_time::Monotonic;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Links;

/// The bit by which a series shows that its link is kept.
const KEPT: u32 = 1;

/// Never 0, which stands for none.
pub fn new_series(random: u64, is_kept: bool) -> u32 {
    ((random >> u32::BITS) as u32 & !KEPT).max(KEPT + 1) | u32::from(is_kept)
}

#[derive(Default)]
pub struct Nonces {
    pub own: Nonce,
    pub heard: Nonce,
    is_echoed: bool,
    /// Each new nonce costs both ends a write to memory, so a busy link does not draw one for every frame.
    draws_after: Monotonic,
    /// Only links that carry replicas' messages outlast a restart.
    is_kept: bool,
}

impl Nonces {
    fn has_never_sent(&self, echo: Nonce) -> bool {
        echo.series == self.own.series && echo.round >= self.own.round && echo != self.own
    }

    /// Otherwise the frame was overtaken, or its sender has been put back.
    fn follows(&self, nonce: Nonce) -> bool {
        nonce.series != self.heard.series || nonce.round > self.heard.round || nonce == self.heard
    }

    /// Returns whether the link was not kept until now. Its next frame is then in the lane's series.
    #[inline]
    pub fn keep(&mut self) -> bool {
        let is_new = !std::mem::replace(&mut self.is_kept, true);
        if is_new {
            self.own = Nonce::default();
        }
        is_new
    }

    /// Returns whether it is a new one.
    fn draw_if_due(&mut self, now: Monotonic, kept_series: u32, random: impl Fn() -> u64) -> bool {
        if self.own.series != 0 && (!self.is_echoed || now < self.draws_after) {
            return false;
        }
        let (Nonce { series, round, .. }, random) = (self.own, random());
        let (series, round) = match round.checked_add(1) {
            Some(next) if series != 0 => (series, next),
            Some(_) if self.is_kept => (kept_series, 0),
            _ => (new_series(random, self.is_kept), 0),
        };
        self.own = Nonce { series, round, salt: random as u16 };
        (self.is_echoed, self.draws_after) = (false, now + timing::SWEEP);
        true
    }
}

impl Links {
    /// Before the first turn.
    pub fn restore_nonces(&mut self, kept: KeptNonces, mark_id: u32) {
        let own = if kept.mark_id == mark_id { kept.own } else { Nonce::default() };
        if own.series != 0 {
            self.kept_series = own.series;
        }
        let nonces = Nonces { own, heard: kept.heard, is_kept: true, ..Nonces::default() };
        self.links.entry(kept.peer).or_default().nonces = nonces;
    }

    pub fn keep_nonces(&mut self, peer: Endpoint) {
        if self.links.entry(peer).or_default().nonces.keep() {
            self.unkept.push(peer);
        }
    }

    /// Whether the peer has had a frame that we never sent.
    #[inline]
    pub fn is_forked_by(&self, from: Endpoint, header: &Header) -> bool {
        self.links.get(&from).is_some_and(|link| link.nonces.has_never_sent(header.echoed_nonce))
    }

    /// Returns whether the sender knows of all that we have had from it. `is_fresh` is what [`Links::receive`] said.
    #[inline]
    pub fn check_nonces(&mut self, from: Endpoint, header: &Header, is_fresh: bool) -> bool {
        let nonces = &mut self.links.entry(from).or_default().nonces;
        nonces.is_echoed |= header.echoed_nonce == nonces.own;
        let (nonce, heard) = (header.nonce, nonces.heard);
        let follows = nonces.follows(nonce);
        // A late frame from an earlier series must not displace what we know of the present one. Nor must a
        // restored machine that has yet to keep this link.
        let may_begin_series = is_fresh && nonce.series & KEPT >= heard.series & KEPT;
        if follows && nonce != heard && (nonce.series == heard.series || may_begin_series) {
            nonces.heard = nonce;
            self.unkept.extend(nonces.is_kept.then_some(from));
        }
        follows
    }

    /// For the frames that are about to leave. A restored process has the same random numbers as before, but its turns
    /// do not come at the same nanoseconds of the `counter`.
    pub fn draw_nonces(&mut self, now: Monotonic, counter: Monotonic) {
        for &to in &self.filling {
            let nonces = &mut self.links.get_mut(&to).expect("it has a frame").nonces;
            let link = u64::from(to.node) << u16::BITS | u64::from(to.lane);
            let random = || xxh3_64_with_seed(&counter.as_nanos().to_le_bytes(), self.boot ^ link);
            if nonces.draw_if_due(now, self.kept_series, random) && nonces.is_kept {
                self.unkept.push(to);
            }
        }
    }

    /// Must come before those frames.
    pub fn flush_nonces(&mut self, mark_id: u32, effects: &mut Vec<Effect>) {
        self.unkept.dedup();
        for peer in self.unkept.drain(..) {
            let Nonces { own, heard, .. } = self.links[&peer].nonces;
            effects.push(Effect::Keep(KeptNonces { peer, mark_id, own, heard }));
        }
    }
}

#[test]
fn a_nonce_follows_an_echo_and_a_series_ends_before_its_rounds_wrap() {
    let last = Nonce { series: 7, round: u32::MAX - 1, salt: 1 };
    let (mut nonces, later) =
        (Nonces { own: last, ..Nonces::default() }, Monotonic::ZERO + timing::SWEEP);
    assert!(!nonces.draw_if_due(later, 1, || 2));
    nonces.is_echoed = true;
    assert!(nonces.draw_if_due(Monotonic::ZERO, 1, || 2));
    assert!(!nonces.has_never_sent(last) && !nonces.has_never_sent(nonces.own));
    assert!(nonces.has_never_sent(Nonce { salt: 3, ..nonces.own }));

    let before = nonces.own;
    nonces.is_echoed = true;
    assert!(nonces.draw_if_due(later, 1, || 8 << u32::BITS));
    assert_eq!((nonces.own.series, nonces.own.round), (8, 0));
    assert!(!nonces.has_never_sent(before));
}
