//! How a peer finds that a machine was put back to a snapshot, although its host gave no signal.
//!
//! Every frame carries its sender's [`Token`] for that link, and echoes the receiver's newest. A lane draws its next
//! token only once the last has been echoed. So a machine that is put back can never get ahead of a peer that has a
//! token from the undone time. That peer takes no replica's message from it, and the first echo proves the *fork*.
//!
//! A token is kept before it is sent, so a crash forgets none. A lost, late or repeated frame brings only an older
//! one. So nothing but a restore gives an echo that the lane has never sent. `models/tokens.pml` has the argument.
//!
//! All of a lane's kept links begin in one line, which lasts as long as the mark. So a peer that first heard the
//! machine after the snapshot has evidence too: the restored machine begins that link again, in the same line.
//! Other links have lines of their own, which a restart ends. `models/lines.pml` has this part.

use meridian_model::Endpoint;
use meridian_protocol::ports::{Effect, KeptTokens, Token};
use meridian_protocol::timing;
use meridian_protocol::wire::Header;
use meridian_time::Monotonic;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Links;

/// The bit by which a line shows that its link is kept.
const KEPT: u32 = 1;

/// Never 0, which stands for none.
pub fn new_line(random: u64, is_kept: bool) -> u32 {
    ((random >> u32::BITS) as u32 & !KEPT).max(KEPT + 1) | u32::from(is_kept)
}

#[derive(Default)]
pub struct Tokens {
    pub own: Token,
    pub heard: Token,
    is_echoed: bool,
    /// Each new token costs both ends a write to memory, so a busy link does not draw one for every frame.
    draws_after: Monotonic,
    /// Only links that carry replicas' messages outlast a restart.
    is_kept: bool,
}

impl Tokens {
    fn has_never_sent(&self, echo: Token) -> bool {
        echo.line == self.own.line && echo.round >= self.own.round && echo != self.own
    }

    /// Otherwise the frame was overtaken, or its sender has been put back.
    fn follows(&self, token: Token) -> bool {
        token.line != self.heard.line || token.round > self.heard.round || token == self.heard
    }

    /// Returns whether the link was not kept until now. Its next frame is then in the lane's line.
    #[inline]
    pub fn keep(&mut self) -> bool {
        let is_new = !std::mem::replace(&mut self.is_kept, true);
        if is_new {
            self.own = Token::default();
        }
        is_new
    }

    /// Returns whether it is a new one.
    fn draw_if_due(&mut self, now: Monotonic, kept_line: u32, random: impl Fn() -> u64) -> bool {
        if self.own.line != 0 && (!self.is_echoed || now < self.draws_after) {
            return false;
        }
        let (Token { line, round, .. }, random) = (self.own, random());
        let (line, round) = match round.checked_add(1) {
            Some(next) if line != 0 => (line, next),
            Some(_) if self.is_kept => (kept_line, 0),
            _ => (new_line(random, self.is_kept), 0),
        };
        self.own = Token { line, round, salt: random as u16 };
        (self.is_echoed, self.draws_after) = (false, now + timing::SWEEP);
        true
    }
}

impl Links {
    /// Before the first turn.
    pub fn recall_tokens(&mut self, kept: KeptTokens, mark_id: u32) {
        let own = if kept.mark_id == mark_id { kept.own } else { Token::default() };
        if own.line != 0 {
            self.kept_line = own.line;
        }
        let tokens = Tokens { own, heard: kept.heard, is_kept: true, ..Tokens::default() };
        self.links.entry(kept.peer).or_default().tokens = tokens;
    }

    pub fn keep_tokens(&mut self, peer: Endpoint) {
        if self.links.entry(peer).or_default().tokens.keep() {
            self.unkept.push(peer);
        }
    }

    /// Whether the peer has had a frame that we never sent.
    #[inline]
    pub fn is_forked_by(&self, from: Endpoint, header: &Header) -> bool {
        self.links.get(&from).is_some_and(|link| link.tokens.has_never_sent(header.echoed_token))
    }

    /// Returns whether the sender knows of all that we have had from it. `is_fresh` is what [`Links::receive`] said.
    #[inline]
    pub fn take_tokens(&mut self, from: Endpoint, header: &Header, is_fresh: bool) -> bool {
        let tokens = &mut self.links.entry(from).or_default().tokens;
        tokens.is_echoed |= header.echoed_token == tokens.own;
        let (token, heard) = (header.token, tokens.heard);
        let follows = tokens.follows(token);
        // A late frame from an earlier line must not displace what we know of the present one. Nor must a
        // restored machine that has yet to keep this link.
        let may_begin_line = is_fresh && token.line & KEPT >= heard.line & KEPT;
        if follows && token != heard && (token.line == heard.line || may_begin_line) {
            tokens.heard = token;
            self.unkept.extend(tokens.is_kept.then_some(from));
        }
        follows
    }

    /// For the frames that are about to leave. A restored process has the same random numbers as before, but its turns
    /// do not come at the same nanoseconds of the `counter`.
    pub fn draw_tokens(&mut self, now: Monotonic, counter: Monotonic) {
        for &to in &self.filling {
            let tokens = &mut self.links.get_mut(&to).expect("it has a frame").tokens;
            let link = u64::from(to.node) << u16::BITS | u64::from(to.lane);
            let random = || xxh3_64_with_seed(&counter.as_nanos().to_le_bytes(), self.boot ^ link);
            if tokens.draw_if_due(now, self.kept_line, random) && tokens.is_kept {
                self.unkept.push(to);
            }
        }
    }

    /// Must come before those frames.
    pub fn flush_tokens(&mut self, mark_id: u32, effects: &mut Vec<Effect>) {
        self.unkept.dedup();
        for peer in self.unkept.drain(..) {
            let Tokens { own, heard, .. } = self.links[&peer].tokens;
            effects.push(Effect::Keep(KeptTokens { peer, mark_id, own, heard }));
        }
    }
}

#[test]
fn a_token_follows_an_echo_and_a_line_ends_before_its_rounds_wrap() {
    let last = Token { line: 7, round: u32::MAX - 1, salt: 1 };
    let (mut tokens, later) =
        (Tokens { own: last, ..Tokens::default() }, Monotonic::ZERO + timing::SWEEP);
    assert!(!tokens.draw_if_due(later, 1, || 2));
    tokens.is_echoed = true;
    assert!(tokens.draw_if_due(Monotonic::ZERO, 1, || 2));
    assert!(!tokens.has_never_sent(last) && !tokens.has_never_sent(tokens.own));
    assert!(tokens.has_never_sent(Token { salt: 3, ..tokens.own }));

    let before = tokens.own;
    tokens.is_echoed = true;
    assert!(tokens.draw_if_due(later, 1, || 8 << u32::BITS));
    assert_eq!((tokens.own.line, tokens.own.round), (8, 0));
    assert!(!tokens.has_never_sent(before));
}
