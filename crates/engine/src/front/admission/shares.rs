//! How much of a lane's weight each token has, so that an overload falls on those that cause it.

use meridian_protocol::ports::TokenId;
use meridian_time::Span;
use rustc_hash::FxHashMap;

/// Counts up to this say nothing of who causes an overload.
const FEW: usize = 8;
/// A peak fades to about a third in this time.
const PEAK_LIFE: Span = Span::from_secs(1);

#[derive(Clone, Copy, Default)]
pub struct Share {
    pub under_way: usize,
    pub queued: usize,
}

impl Share {
    pub fn held(self) -> usize {
        self.under_way + self.queued
    }
}

#[derive(Default)]
pub struct Shares {
    /// A cluster has only so many tokens, so none is ever taken out.
    tokens: FxHashMap<TokenId, Share>,
    /// The last token whose share has changed. That in `tokens` is older. Requests come in long runs of one token.
    last: (TokenId, Share),
    /// If its share falls below another's, that one takes its place with its next change.
    heaviest: (TokenId, Share),
    /// The most that a token has lately held. A flood that comes in bursts holds little between them.
    peak: (TokenId, usize),
}

impl Shares {
    #[inline(always)]
    pub fn of(&self, token: TokenId) -> Share {
        if token == self.last.0 { self.last.1 } else { self.stored(token) }
    }

    #[inline(never)]
    fn stored(&self, token: TokenId) -> Share {
        self.tokens.get(&token).copied().unwrap_or_default()
    }

    #[inline(never)]
    fn turn_to(&mut self, token: TokenId) {
        self.tokens.insert(self.last.0, self.last.1);
        self.last = (token, self.stored(token));
    }

    #[inline(always)]
    pub fn change(&mut self, token: TokenId, change: impl FnOnce(&mut Share)) {
        if token != self.last.0 {
            self.turn_to(token);
        }
        let share = &mut self.last.1;
        change(share);
        if token == self.heaviest.0 || share.held() > self.heaviest.1.held() {
            self.heaviest = (token, *share);
        }
    }

    /// Due at each sweep, before anything is shed.
    pub fn note_peak(&mut self, passed: Span) {
        let faded = self.peak.1 as i64 * passed.min(PEAK_LIFE).as_micros() / PEAK_LIFE.as_micros();
        self.peak.1 = self.peak.1.saturating_sub(1 + faded as usize);
        if self.heaviest.1.held() >= self.peak.1 {
            self.peak = (self.heaviest.0, self.heaviest.1.held());
        }
    }

    /// Whether another token holds over twice as much, or lately did.
    pub fn is_light(&self, token: TokenId) -> bool {
        let peak = if self.peak.0 == token { 0 } else { self.peak.1 };
        2 * (self.of(token).held() + FEW) < self.heaviest.1.held().max(peak)
    }

    /// Whether it is light, beside a token that has over three quarters of all that is under way.
    pub fn is_crowded_out(&self, token: TokenId, under_way: usize) -> bool {
        self.is_light(token) && 4 * self.heaviest.1.under_way > 3 * under_way
    }
}
