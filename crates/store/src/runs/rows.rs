//! How postings and decisions are spelled as the rows of a run's tables.
//!
//! A random id is 16 bytes that nothing can pack, so a run has it as seldom as it can. The owner's
//! posting of a transfer lies in the same run as its decision. If the wallet has few postings there,
//! that one is *nameless*: it has no identity, and a statement finds it in the decision with that
//! timestamp and owner. A busy wallet's postings all have names, so its statements read nothing else.

use std::hint::{black_box, select_unpredictable};
use std::io;

use meridian_engine::{PackedDecision, Serial, Slot};
use meridian_model::packing::Unpacker;
use meridian_model::{Identity, Leg, Position, Reason, Verdict, WalletId};
use meridian_time::{Span, Timestamp};

use super::block::Columns;
use crate::codec::{Input, put_signed, put_unsigned, sign, unsign};
use crate::failure::ensure;

#[inline]
fn position_row(Position { timestamp, identity }: Position) -> [u64; 4] {
    [unsign(timestamp.as_nanos()), identity.owner, (identity.id >> 64) as u64, identity.id as u64]
}

#[inline]
fn position_of([timestamp, owner, high, low]: [u64; 4]) -> Position {
    let identity = Identity { owner, id: u128::from(high) << 64 | u128::from(low) };
    Position { timestamp: Timestamp::from_nanos(sign(timestamp)), identity }
}

/// Slot, timestamp, whether it has a name, that identity, and the sum of this posting and the
/// wallet's later ones in the run. The nameless come first among those of one timestamp.
#[derive(Clone, Copy)]
pub struct PostingRow(pub [u64; 7]);

impl PostingRow {
    pub const OPTIONAL: Columns = 0b0111100;
    pub const SLOT_TIME_AND_SUM: [usize; 3] = [0, 1, 6];

    #[inline]
    pub fn new(slot: Slot, position: Position, is_named: bool, sum: i64) -> Self {
        let [timestamp, owner, high, low] = position_row(position);
        // The compiler would make a branch of it, which is as good as random.
        let kept = black_box(u64::from(is_named).wrapping_neg());
        Self([slot.into(), timestamp, 1 & kept, owner & kept, high & kept, low & kept, unsign(sum)])
    }

    #[inline]
    pub fn slot(self) -> u64 {
        self.0[0]
    }

    #[inline]
    pub fn is_named(self) -> bool {
        self.0[2] != 0
    }

    /// All ones if it has no name, and else zero.
    #[inline]
    pub fn nameless_mask(self) -> u64 {
        self.0[2].wrapping_sub(1)
    }

    /// Without a name it is the lowest of its timestamp.
    #[inline]
    pub fn position(self) -> Position {
        let [_, timestamp, _, owner, high, low, _] = self.0;
        position_of([timestamp, owner, high, low])
    }

    #[inline]
    pub fn with_sum(mut self, sum: i64) -> Self {
        self.0[6] = unsign(sum);
        self
    }

    /// The sum in a cursor's row, or nothing if the wallet has no more postings.
    #[inline]
    pub fn remaining(row: Option<&[u64; 7]>, slot: u64) -> i64 {
        row.map_or(0, |&[found, .., sum]| select_unpredictable(found == slot, sign(sum), 0))
    }
}

/// Position, attempt, form, and if it is a *payment*, of two legs of which one is the owner's, the
/// other wallet and its change. The tail has the wallet that a decline names, and the rest of the content.
#[derive(Clone, Copy)]
pub struct DecisionRow(pub [u64; 9]);

/// The bits of a form. Those that vary most are lowest, which keeps the column narrow.
const OWNER_IS_SECOND: u64 = 1;
const HAS_NAMELESS_POSTING: u64 = 2;
const IS_DECLINED: u64 = 4;
const IS_NO_PAYMENT: u64 = 8;
const HAS_CURRENCY: u64 = 16;
/// The tail begins with [`PackedDecision::backdated`]. No row of format 24 has it.
const IS_BACKDATED: u64 = 32;
/// Above those is a decline's [`Reason::code`] less one, so that a lack of funds sets no bit.
const REASON_SHIFT: u32 = 6;

/// The bits of the form that a payment's content sets, the other leg, and what follows the legs.
#[inline(always)]
fn as_payment(owner: WalletId, content: &[u8]) -> Option<(u64, Leg, &[u8])> {
    let mut input = Unpacker(content);
    let shape = input.unsigned().filter(|shape| shape >> 1 == 2)?;
    let (first, second) = (input.leg()?, input.leg()?);
    let is_second = second.wallet == owner;
    let (own, other) = select_unpredictable(is_second, (second, first), (first, second));
    let form = u64::from(is_second) * OWNER_IS_SECOND + (shape & 1) * HAS_CURRENCY;
    let is_payment = own == Leg { wallet: owner, change: other.change.wrapping_neg() };
    is_payment.then_some((form, other, input.0))
}

impl DecisionRow {
    pub const OPTIONAL: Columns = 0b110000000;

    /// Also returns its tail. `padded` begins with the content.
    #[inline(always)]
    pub fn new<'a>(
        decision: &PackedDecision<'a>,
        padded: &'a [u8],
        scratch: &'a mut Vec<u8>,
    ) -> (Self, &'a [u8]) {
        let ([timestamp, owner, high, low], content) =
            (position_row(decision.position), decision.content);
        let payment = as_payment(owner, padded).and_then(|(form, other, rest)| {
            Some((form, other, content.get(padded.len() - rest.len()..)?))
        });
        let (mut form, other, mut tail) =
            payment.unwrap_or((IS_NO_PAYMENT, Leg { wallet: 0, change: 0 }, content));
        if decision.verdict != Verdict::Confirmed || decision.backdated != Span::ZERO {
            scratch.clear();
            if decision.backdated != Span::ZERO {
                form |= IS_BACKDATED;
                put_signed(scratch, decision.backdated.as_nanos());
            }
            if let Verdict::Declined { wallet } = decision.verdict {
                form |= IS_DECLINED | u64::from(Reason::code(decision.reason) - 1) << REASON_SHIFT;
                put_unsigned(scratch, wallet);
            }
            scratch.extend_from_slice(tail);
            tail = scratch;
        }
        let (Serial { term, sequence }, change) = (decision.attempt, other.change as u64);
        (Self([timestamp, owner, high, low, term, sequence, form, other.wallet, change]), tail)
    }

    #[inline]
    pub fn with_nameless_posting(mut self) -> Self {
        self.0[6] |= HAS_NAMELESS_POSTING;
        self
    }

    /// Not above the row of the decision at this position, and above all earlier ones.
    pub fn key(position: Position) -> [u64; 9] {
        let [timestamp, owner, high, low] = position_row(position);
        [timestamp, owner, high, low, 0, 0, 0, 0, 0]
    }

    #[inline]
    pub fn position(self) -> Position {
        let [timestamp, owner, high, low, ..] = self.0;
        position_of([timestamp, owner, high, low])
    }

    #[inline]
    pub fn has_nameless_posting(self) -> bool {
        self.0[6] & HAS_NAMELESS_POSTING != 0
    }

    /// `scratch` takes the content of a payment.
    #[inline]
    pub fn decision<'a>(
        self,
        tail: &'a [u8],
        scratch: &'a mut Vec<u8>,
    ) -> io::Result<PackedDecision<'a>> {
        let ([_, owner, _, _, term, sequence, form, wallet, change], mut rest) =
            (self.0, Input(tail));
        let backdated = Span::from_nanos(if form & IS_BACKDATED == 0 { 0 } else { rest.signed()? });
        let (mut verdict, mut reason) = (Verdict::Confirmed, None);
        if form & IS_DECLINED != 0 {
            verdict = Verdict::Declined { wallet: rest.unsigned()? };
            reason = Reason::from_code(((form >> REASON_SHIFT) + 1) as u8);
            ensure(reason.is_some(), "a decline has an unknown reason")?;
        }
        let mut content = rest.0;
        if form & IS_NO_PAYMENT == 0 {
            let (own, other) = ((owner, change.wrapping_neg()), (wallet, change));
            scratch.clear();
            put_unsigned(scratch, 2 << 1 | u64::from(form & HAS_CURRENCY != 0));
            for (wallet, change) in
                select_unpredictable(form & OWNER_IS_SECOND != 0, [other, own], [own, other])
            {
                put_unsigned(scratch, wallet);
                put_signed(scratch, change as i64);
            }
            if !content.is_empty() {
                scratch.extend_from_slice(content);
            }
            content = scratch;
        }
        let attempt = Serial { term, sequence };
        Ok(PackedDecision {
            position: self.position(),
            verdict,
            reason,
            backdated,
            attempt,
            content,
        })
    }

    /// What it posted to its owner's wallet.
    #[inline(always)]
    pub fn own_change(self, tail: &[u8]) -> Option<i64> {
        let [_, owner, _, _, _, _, form, _, change] = self.0;
        match form & (IS_DECLINED | IS_NO_PAYMENT) {
            0 => Some(change.wrapping_neg() as i64),
            IS_NO_PAYMENT => Unpacker(tail).change_of(owner),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use meridian_engine::Decision;
    use meridian_model::{Currency, Outcome, Transfer, scatter};

    use super::*;
    use crate::codec;
    use crate::testing::mutations;

    #[test]
    fn decisions_of_every_form_round_trip_and_their_mutations_never_panic() {
        let shapes: [&[(u64, i64)]; _] = [
            &[(1, -i64::MAX), (u64::MAX, i64::MAX)],
            &[(0, 1), (7, -1)],
            &[(0, 3), (7, -5), (9, 2)],
        ];
        let extras = [(None, ""), (Some(Currency(*b"EUR")), ""), (None, "café")];
        let verdicts = [Verdict::Confirmed, Verdict::Declined { wallet: 7 }];
        for (shape, (currency, reference), verdict, owner) in (0..3 * 3 * 2 * 3)
            .map(|n| (shapes[n % 3], extras[n / 3 % 3], verdicts[n / 9 % 2], [0, 7, 1][n / 18]))
        {
            let legs = shape.iter().map(|&(wallet, change)| Leg { wallet, change }).collect();
            let identity = Identity { owner, id: u128::MAX - 1 };
            let reason = if owner == 0 { Reason::Funds } else { Reason::NotEmpty };
            let reason = (verdict != Verdict::Confirmed).then_some(reason);
            let original = Decision {
                transfer: Transfer {
                    identity,
                    legs,
                    currency,
                    memo: reference.into(),
                    operation: None,
                },
                outcome: Outcome { verdict, timestamp: Timestamp::MAX, reason },
                attempt: Serial { term: u64::MAX, sequence: 3 },
            };
            let (mut content, mut scratch) = (vec![], vec![]);
            let packed = original.pack(&mut content);
            let padded = [packed.content, &[3; 9]].concat();
            let (row, tail) = DecisionRow::new(&packed, &padded, &mut scratch);
            let mut tail = tail.to_vec();
            let read = |row: DecisionRow, tail: &[u8]| {
                let decision = codec::unpack(&row.decision(tail, &mut vec![])?);
                io::Result::Ok((row.own_change(tail), decision?))
            };
            let own = shape.iter().find(|leg| leg.0 == owner && verdict == Verdict::Confirmed);
            assert_eq!(read(row, &tail).unwrap(), (own.map(|leg| leg.1), original));
            tail.push(0);
            for (number, mutant) in (0..).zip(mutations(&tail, 500)) {
                let mut row = row;
                row.0[6 + number as usize % 3] ^= scatter(number);
                let _ = read(row, &mutant);
            }
        }
    }
}
