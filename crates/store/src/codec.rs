//! How history is spelled on disk.
//!
//! Numbers are of variable length, which makes a decision about a quarter of its size in memory.
//! No input makes a decoder panic.

use std::io;

use meridian_engine::{Decision, PackedDecision, Serial, Slot};
use meridian_model::packing::Unpacker;
pub use meridian_model::packing::{put_signed, put_unsigned};
use meridian_model::{Currency, Position, Reason, Terms, Verdict, WalletId};
use meridian_time::{Span, Timestamp};

use crate::failure::{damaged, ensure};

/// A decline has its [`Reason::code`] instead.
const CONFIRMED: u8 = 0;

#[inline]
fn timestamp_key(timestamp: Timestamp) -> [u8; 8] {
    (timestamp.as_nanos() ^ i64::MIN).to_be_bytes()
}

/// It keeps the order, and numbers that are near each other stay so on either side of zero.
#[inline]
pub fn unsign(number: i64) -> u64 {
    (number ^ i64::MIN) as u64
}

#[inline]
pub fn sign(number: u64) -> i64 {
    number as i64 ^ i64::MIN
}

/// Bytes not yet decoded.
pub struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    #[inline]
    pub fn bytes(&mut self, count: usize) -> io::Result<&'a [u8]> {
        self.0.split_off(..count).ok_or_else(|| damaged("a row is cut short"))
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> io::Result<[u8; N]> {
        Ok(self.bytes(N)?.try_into().expect("the length was just checked"))
    }

    #[inline]
    pub fn unsigned(&mut self) -> io::Result<u64> {
        self.unpack(Unpacker::unsigned)
    }

    #[inline]
    pub fn signed(&mut self) -> io::Result<i64> {
        self.unpack(Unpacker::signed)
    }

    #[inline]
    fn unpack<T>(&mut self, read: impl FnOnce(&mut Unpacker<'a>) -> Option<T>) -> io::Result<T> {
        let mut rest = Unpacker(self.0);
        let value = read(&mut rest).ok_or_else(|| damaged("a row is cut short"))?;
        self.0 = rest.0;
        Ok(value)
    }

    #[inline]
    pub fn timestamp(&mut self) -> io::Result<Timestamp> {
        Ok(Timestamp::from_nanos(i64::from_be_bytes(self.array()?) ^ i64::MIN))
    }
}

#[inline]
pub fn decision_bytes_max(decision: &PackedDecision) -> usize {
    // Four numbers, each of which is written as a whole word before it is cut to size.
    1 + 4 * 9 + decision.content.len()
}

/// Writes all of a decision but its position.
#[inline]
pub fn put_decision(out: &mut Vec<u8>, decision: &PackedDecision) {
    put_unsigned(out, decision.attempt.term);
    put_unsigned(out, decision.attempt.sequence);
    put_verdict(out, decision);
    out.extend_from_slice(decision.content);
}

#[inline]
pub fn put_verdict(out: &mut Vec<u8>, decision: &PackedDecision) {
    match decision.verdict {
        Verdict::Confirmed => out.push(CONFIRMED),
        Verdict::Declined { wallet } => {
            out.push(Reason::code(decision.reason));
            put_unsigned(out, wallet);
            put_signed(out, decision.backdated.as_nanos());
        }
    }
}

/// Takes the verdict off the front of a confirmed decision's content.
#[inline]
pub fn with_verdict(mut decision: PackedDecision) -> Option<PackedDecision> {
    let mut input = Unpacker(decision.content);
    let [code] = input.array()?;
    if code != CONFIRMED {
        decision.reason = Some(Reason::from_code(code)?);
        decision.verdict = Verdict::Declined { wallet: input.unsigned()? };
        decision.backdated = Span::from_nanos(input.signed()?);
    }
    Some(PackedDecision { content: input.0, ..decision })
}

/// The content is all the rest of the bytes.
fn packed_decision(position: Position, bytes: &[u8]) -> Option<PackedDecision<'_>> {
    let mut input = Unpacker(bytes);
    let attempt = Serial { term: input.unsigned()?, sequence: input.unsigned()? };
    with_verdict(PackedDecision::confirmed(position, attempt, input.0))
}

pub fn decision(position: Position, bytes: &[u8]) -> io::Result<Decision> {
    unpack(&packed_decision(position, bytes).ok_or_else(|| damaged("a decision is malformed"))?)
}

pub fn unpack(decision: &PackedDecision) -> io::Result<Decision> {
    let PackedDecision { position, attempt, content, .. } = *decision;
    let transfer = Unpacker(content).transfer(position.identity);
    Ok(Decision {
        transfer: transfer.ok_or_else(|| damaged("a decision's transfer is malformed"))?,
        outcome: decision.outcome(),
        attempt,
    })
}

/// Wallets that were opened together, and took the slots from `first` on.
#[derive(Debug, PartialEq)]
pub struct Opening {
    pub first: Slot,
    pub at: Timestamp,
    pub terms: Terms,
    pub wallets: Vec<WalletId>,
}

impl Opening {
    /// Writes all but `first`, which is the key.
    pub fn encode(&self) -> Vec<u8> {
        let Terms { currency, opening_balance, overdraft_limit } = self.terms;
        let mut out = [&timestamp_key(self.at)[..], &currency.0].concat();
        put_signed(&mut out, opening_balance);
        put_signed(&mut out, overdraft_limit);
        for (wallet, previous) in self.wallets.iter().zip([&0].into_iter().chain(&self.wallets)) {
            put_signed(&mut out, wallet.wrapping_sub(*previous) as i64);
        }
        out
    }

    pub fn decode(first: Slot, bytes: &[u8]) -> io::Result<Self> {
        let mut input = Input(bytes);
        let (at, currency) = (input.timestamp()?, Currency(input.array()?));
        let terms =
            Terms { currency, opening_balance: input.signed()?, overdraft_limit: input.signed()? };
        let mut wallets: Vec<WalletId> = Vec::new();
        while !input.0.is_empty() {
            wallets.push(wallets.last().unwrap_or(&0).wrapping_add_signed(input.signed()?));
        }
        ensure(!wallets.is_empty(), "an opening names no wallet")?;
        Ok(Self { first, at, terms, wallets })
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::{Leg, Outcome, Transfer};

    use super::*;
    use crate::testing::mutations;

    const EURO: Currency = Currency(*b"EUR");

    #[test]
    fn a_decision_round_trips_and_its_mutations_never_panic() {
        let legs = [(1, -i64::MAX), (u64::MAX, i64::MAX)];
        let legs = legs.into_iter().map(|(wallet, change)| Leg { wallet, change }).collect();
        let original = Decision {
            transfer: Transfer::new(9, None, legs, Some(EURO), "café".into()).unwrap(),
            outcome: Outcome::declined(Timestamp::MAX, 1, Reason::Frozen),
            attempt: Serial { term: u64::MAX, sequence: 3 },
        };
        let (mut content, mut bytes) = (Vec::new(), Vec::new());
        let packed = original.pack(&mut content);
        put_decision(&mut bytes, &packed);
        assert!(bytes.len() <= decision_bytes_max(&packed));
        let position = packed.position;
        assert_eq!(decision(position, &bytes).unwrap(), original);
        assert!(mutations(&bytes, 20_000).filter(|m| decision(position, m).is_err()).count() > 0);
    }

    #[test]
    fn an_opening_round_trips_and_its_mutations_never_panic() {
        let terms = Terms { currency: EURO, opening_balance: -5, overdraft_limit: i64::MAX };
        let original = Opening { first: 4, at: Timestamp::ZERO, terms, wallets: vec![0, u64::MAX] };
        let bytes = original.encode();
        assert_eq!(Opening::decode(4, &bytes).unwrap(), original);
        assert!(mutations(&bytes, 20_000).filter(|m| Opening::decode(4, m).is_err()).count() > 0);
    }
}
