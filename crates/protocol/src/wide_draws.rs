//! The limit on wide transfers, for legs that a request does not show.
//!
//! A capture, void or refund of a few bytes can have an original of a thousand legs. The node that takes it
//! cannot know that, so the lane that plans it keeps this limit, for all callers together.
//! Each token may owe only as much as is then left for the others, and one that owes nothing is always let in.
//! A token's share is split by the originals' owners in the same way, since many callers may use one token.
//!
//! Each participant also notes the whole of a draw, so its work grows with its groups. That counts here too.
//! Every draw is charged, however narrow, for what it takes beyond a card capture's `ALLOWANCE`.
//!
//! A lookup is as small, and its answer has all those legs. So lookups have such a limit too.

use std::collections::{BTreeSet, VecDeque};

use meridian_model::limits::{LEGS_PER_WEIGHT, Meter, Metered, SMALL_TRANSFER_LEGS};
use meridian_model::{Found, Identity, Invalid, WalletId};
use meridian_time::{Monotonic, Span};

use crate::Turn;
use crate::sizes::REQUESTS_MAX;
use crate::wire::{Answer, TokenTag};

const LIMIT: Meter = Metered::WideTransfer.limit();
/// To read and plan so many legs is about as much work as to post one.
const READS_PER_LEG: usize = 8;
/// The same for so many legs of a note.
const NOTES_PER_LEG: usize = 16;
/// In legs. It covers a capture that names none of its eight, even if each is in a group that notes it.
const ALLOWANCE: usize = 8 + 8 * 8 / NOTES_PER_LEG;

/// The legs of a request, of the original that was read for it, and of its plan or answer.
#[derive(Clone, Copy, Default)]
pub struct Work {
    pub asked: usize,
    pub read: usize,
    pub planned: usize,
    /// How many groups will note it.
    pub notes: usize,
}

#[derive(Default)]
pub struct WideDraws {
    /// When all that was let in will have been paid for.
    paid_until: Monotonic,
    /// Those that may be unpaid, oldest first.
    debts: VecDeque<Debt>,
    /// The wide originals that were lately read, so that to refuse another draw on one takes no read.
    originals: BTreeSet<Identity>,
}

struct Debt {
    token: TokenTag,
    owner: WalletId,
    cost: Span,
    paid_at: Monotonic,
}

fn time_for(legs: usize) -> Span {
    Span::from_nanos((legs * 1_000_000_000 / (LIMIT.beside_payers * LEGS_PER_WEIGHT)) as i64)
}

impl WideDraws {
    /// Whether a draw whose request has so many legs is known to be over the limit.
    pub fn refuses(
        &self,
        token: TokenTag,
        original: Identity,
        asked_legs: usize,
        now: Monotonic,
    ) -> bool {
        asked_legs <= SMALL_TRANSFER_LEGS
            && self.originals.contains(&original)
            && self.is_spent(token, original.owner, now)
    }

    fn is_spent(&self, token: TokenTag, owner: WalletId, now: Monotonic) -> bool {
        let burst = time_for(LIMIT.under_way * LEGS_PER_WEIGHT);
        if self.paid_until <= now + burst {
            return false;
        }
        let (mut of_token, mut of_owner) = (Span::ZERO, Span::ZERO);
        for debt in self.debts.iter().filter(|it| it.token == token && it.paid_at > now) {
            let unpaid = debt.cost.min(debt.paid_at - now);
            of_token += unpaid;
            of_owner += if debt.owner == owner { unpaid } else { Span::ZERO };
        }
        of_token + of_owner > burst * 2
            || of_token > Span::ZERO && self.paid_until - now + of_token > burst * 4
    }

    /// Whether a draw is worth planning, by the legs of its request and of its original.
    pub fn admits(
        &mut self,
        token: TokenTag,
        original: Identity,
        [asked, read]: [usize; 2],
        now: Monotonic,
    ) -> bool {
        if read <= SMALL_TRANSFER_LEGS.max(asked) {
            return true;
        }
        if self.paid_until < now || self.originals.len() >= REQUESTS_MAX {
            self.originals.clear();
        }
        self.originals.insert(original);
        !self.is_spent(token, original.owner, now)
    }

    /// Whether a planned draw may go on. If so it is charged. Each of the node's `lanes` has an equal share of the limit.
    pub fn takes(
        &mut self,
        token: TokenTag,
        owner: WalletId,
        Work { asked, read, planned, notes }: Work,
        lanes: usize,
        now: Monotonic,
    ) -> bool {
        let unshown = planned.max(read / READS_PER_LEG).saturating_sub(asked);
        let legs = (unshown + planned * notes / NOTES_PER_LEG).saturating_sub(ALLOWANCE);
        if legs > 0 {
            if self.is_spent(token, owner, now) {
                return false;
            }
            self.add_debt(token, owner, legs * lanes, now);
        }
        true
    }

    fn add_debt(&mut self, token: TokenTag, owner: WalletId, legs: usize, now: Monotonic) {
        let cost = time_for(legs);
        self.paid_until = self.paid_until.max(now) + cost;
        while self.debts.pop_front_if(|it| it.paid_at <= now).is_some() {}
        self.debts.push_back(Debt { token, owner, cost, paid_at: self.paid_until });
    }
}

impl Turn {
    /// The answer to a lookup that is known to be over the limit, for which nothing need be read.
    pub fn refusal_of_lookup(&self, identity: Identity, token: TokenTag) -> Option<Answer> {
        self.wide_lookups
            .refuses(token, identity, 0, self.now)
            .then_some(Answer::Invalid(Invalid::OverLimit))
    }

    /// Charges a lookup for the legs in its answer, or else refuses it.
    pub fn limit_lookup(&mut self, answer: Answer, token: TokenTag) -> Answer {
        let Answer::Found(Found::Final(found)) = &answer else { return answer };
        let (identity, legs) = (found.0.identity, found.0.legs.len());
        if !self.wide_lookups.admits(token, identity, [0, legs], self.now) {
            return Answer::Invalid(Invalid::OverLimit);
        }
        let lanes: usize =
            self.config.topology.nodes[usize::from(self.config.me.node)].lanes.into();
        if legs > SMALL_TRANSFER_LEGS {
            self.wide_lookups.add_debt(token, identity.owner, legs * lanes, self.now);
        }
        answer
    }
}

/// One without legs, of a hold with so many, which so many groups note.
#[cfg(test)]
fn capture_of([legs, notes]: [usize; 2]) -> Work {
    Work { asked: 0, read: legs, planned: legs, notes }
}

/// Whether a capture of another owner's hold, by this token, is let in after each millisecond of a flood of the
/// widest. The flood's tokens count from 1.
#[cfg(test)]
fn is_let_in_beside_a_flood(token: TokenTag, tokens: TokenTag, owners: WalletId) -> bool {
    let mut draws = WideDraws::default();
    let most = Span::from_millis(if tokens == 1 { 300 } else { 550 + 8 * i64::from(tokens) });
    (0..2_000).map(|it| Monotonic::ZERO + Span::from_millis(it)).all(|now| {
        for (token, owner) in (1..=tokens).cycle().zip((1..=owners).cycle()).take(100) {
            if draws.admits(token, Identity { owner, id: 1 }, [0, 1_000], now) {
                assert!(draws.takes(token, owner, capture_of([1_000, 0]), 1, now));
            }
        }
        assert!(draws.paid_until - now < most, "the flood is not limited");
        draws.admits(token, Identity { owner: 0, id: 1 }, [0, 1_000], now)
    })
}

#[test]
fn a_flood_of_wide_captures_on_a_few_owners_holds_leaves_room_for_another_owners() {
    assert!([1, 2, 5].into_iter().all(|owners| is_let_in_beside_a_flood(1, 1, owners)));
}

#[test]
fn wide_draws_are_limited_by_the_groups_that_note_them() {
    let in_a_second = |size @ [legs, _]: [usize; 2]| {
        let (mut draws, at) = (WideDraws::default(), |it| Monotonic::ZERO + Span::from_millis(it));
        let refund = Work { asked: legs, ..capture_of(size) };
        (0..1_000).filter(|&it| draws.takes(1, 1, refund, 1, at(it))).count()
    };
    let sizes = [[16, 16], [1_000, 16], [64, 64], [1_000, 116], [1_000, 1_000]];
    assert_eq!(sizes.map(in_a_second), [1_000, 143, 579, 20, 3]);
}

#[test]
fn a_flood_of_wide_captures_on_many_owners_holds_leaves_room_for_another_tokens() {
    assert!([1, 3, 100].into_iter().all(|tokens| is_let_in_beside_a_flood(101, tokens, 100)));
}

#[test]
fn a_batch_of_narrow_captures_is_limited_by_what_it_takes_beyond_card_captures() {
    let let_in = |size| {
        let (mut draws, now) = (WideDraws::default(), Monotonic::ZERO);
        let count = (0..12_288).filter(|_| draws.takes(1, 1, capture_of(size), 1, now)).count();
        assert!(draws.takes(1, 1, capture_of([4, 3]), 1, now), "a card capture is refused");
        assert!(draws.takes(2, 2, capture_of(size), 1, now), "another token is refused");
        count
    };
    let sizes = [[2, 0], [8, 7], [12, 0], [16, 15], [64, 0], [SMALL_TRANSFER_LEGS, NOTES_PER_LEG]];
    assert_eq!(sizes.map(let_in), [12_288, 12_288, 12_288, 863, 316, 142]);
}
