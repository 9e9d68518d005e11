//! How history is spelled on disk, in both kinds of archive.
//!
//! Keys are big-endian, so that they sort as bytes. Values use variable-length integers, which
//! makes a decision about a quarter of its size in memory. No input makes a decoder panic.

use std::io;

use meridian_engine::{Decision, Serial, Slot};
use meridian_model::{
    Currency, Few, Identity, Leg, Outcome, Position, Terms, Transfer, Verdict, WalletId,
};
use meridian_time::Timestamp;

use crate::failure::{damaged, ensure};

pub const POSITION_BYTES: usize = 32;
pub const POSTING_KEY_BYTES: usize = 4 + POSITION_BYTES;
pub type PositionKey = [u8; POSITION_BYTES];

const DECLINED: u8 = 1;
const HAS_CURRENCY: u8 = 2;

#[inline]
pub fn timestamp_key(timestamp: Timestamp) -> [u8; 8] {
    (timestamp.as_nanos() ^ i64::MIN).to_be_bytes()
}

#[inline]
pub fn position_key(position: Position) -> PositionKey {
    let mut key = [0; POSITION_BYTES];
    key[..8].copy_from_slice(&timestamp_key(position.timestamp));
    key[8..16].copy_from_slice(&position.identity.owner.to_be_bytes());
    key[16..].copy_from_slice(&position.identity.id.to_be_bytes());
    key
}

#[inline]
pub fn posting_key(slot: Slot, position: Position) -> [u8; POSTING_KEY_BYTES] {
    let mut key = [0; POSTING_KEY_BYTES];
    key[..4].copy_from_slice(&slot.to_be_bytes());
    key[4..].copy_from_slice(&position_key(position));
    key
}

/// Seven bits a byte. The first byte's trailing zeros count the others, so neither writing nor
/// reading branches on the length. After a zero byte come all 64 bits.
#[inline]
pub fn put_unsigned(out: &mut Vec<u8>, value: u64) {
    let more = (value | 1).ilog2() / 7;
    if more >= 8 {
        out.push(0);
        return out.extend_from_slice(&value.to_le_bytes());
    }
    out.extend_from_slice(&((value << 1 | 1) << more).to_le_bytes());
    out.truncate(out.len() - 7 + more as usize);
}

#[inline]
pub fn put_signed(out: &mut Vec<u8>, value: i64) {
    put_unsigned(out, ((value << 1) ^ (value >> 63)) as u64);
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
        let word = u64::from_le_bytes(
            self.0
                .first_chunk()
                .copied()
                .unwrap_or_else(|| std::array::from_fn(|at| self.0.get(at).copied().unwrap_or(0))),
        );
        let bytes = (word as u8).trailing_zeros() + 1;
        if bytes > 8 {
            return self.bytes(1).and_then(|_| self.array()).map(u64::from_le_bytes);
        }
        self.bytes(bytes as usize)?;
        Ok(word << (64 - 8 * bytes) >> (64 - 7 * bytes))
    }

    #[inline]
    pub fn signed(&mut self) -> io::Result<i64> {
        let value = self.unsigned()?;
        Ok((value >> 1) as i64 ^ -((value & 1) as i64))
    }

    #[inline]
    pub fn slot(&mut self) -> io::Result<Slot> {
        self.array().map(Slot::from_be_bytes)
    }

    #[inline]
    pub fn timestamp(&mut self) -> io::Result<Timestamp> {
        Ok(Timestamp::from_nanos(i64::from_be_bytes(self.array()?) ^ i64::MIN))
    }

    #[inline]
    pub fn position(&mut self) -> io::Result<Position> {
        let timestamp = self.timestamp()?;
        let owner = u64::from_be_bytes(self.array()?);
        let id = u128::from_be_bytes(self.array()?);
        Ok(Position { timestamp, identity: Identity { owner, id } })
    }
}

pub fn position_of(decision: &Decision) -> Position {
    Position { timestamp: decision.outcome.timestamp, identity: decision.transfer.identity }
}

pub fn decision_bytes_max(decision: &Decision) -> usize {
    64 + 20 * decision.transfer.legs.len() + decision.transfer.reference.len()
}

/// Writes all of a decision but its position, which is in its key.
pub fn put_decision(out: &mut Vec<u8>, decision: &Decision) {
    let Decision { transfer, outcome: Outcome { verdict, timestamp: _ }, attempt } = decision;
    let Transfer { identity: _, legs, currency, reference } = transfer;
    let declined = if *verdict == Verdict::Confirmed { 0 } else { DECLINED };
    out.push(declined | currency.map_or(0, |_| HAS_CURRENCY));
    if let Verdict::Declined { wallet } = verdict {
        put_unsigned(out, *wallet);
    }
    if let Some(currency) = currency {
        out.extend_from_slice(&currency.0);
    }
    put_unsigned(out, attempt.term);
    put_unsigned(out, attempt.sequence);
    put_unsigned(out, legs.len() as u64);
    for leg in legs.iter() {
        put_unsigned(out, leg.wallet);
        put_signed(out, leg.change);
    }
    out.extend_from_slice(reference.as_bytes());
}

pub fn decision(position: Position, bytes: &[u8]) -> io::Result<Decision> {
    let mut input = Input(bytes);
    let [flags] = input.array()?;
    let verdict = match flags & DECLINED {
        0 => Verdict::Confirmed,
        _ => Verdict::Declined { wallet: input.unsigned()? },
    };
    let currency = (flags & HAS_CURRENCY != 0).then(|| input.array().map(Currency)).transpose()?;
    let attempt = Serial { term: input.unsigned()?, sequence: input.unsigned()? };
    let mut legs = Few::default();
    for _ in 0..input.unsigned()? {
        legs.push(Leg { wallet: input.unsigned()?, change: input.signed()? });
    }
    let reference = str::from_utf8(input.0).map_err(damaged)?.into();
    Ok(Decision {
        transfer: Transfer { identity: position.identity, legs, currency, reference },
        outcome: Outcome { verdict, timestamp: position.timestamp },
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
        self.wallets.iter().for_each(|wallet| put_unsigned(&mut out, *wallet));
        out
    }

    pub fn decode(first: Slot, bytes: &[u8]) -> io::Result<Self> {
        let mut input = Input(bytes);
        let (at, currency) = (input.timestamp()?, Currency(input.array()?));
        let terms =
            Terms { currency, opening_balance: input.signed()?, overdraft_limit: input.signed()? };
        let mut wallets = Vec::new();
        while !input.0.is_empty() {
            wallets.push(input.unsigned()?);
        }
        ensure(!wallets.is_empty(), "an opening names no wallet")?;
        Ok(Self { first, at, terms, wallets })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::mutations;

    const EURO: Currency = Currency(*b"EUR");

    #[test]
    fn keys_sort_as_positions_do() {
        let mut positions = Vec::new();
        for nanos in [i64::MIN, -1, 0, 1, 256, i64::MAX] {
            for (owner, id) in [(0, 1), (0, u128::MAX), (1, 0), (256, 0)] {
                let timestamp = Timestamp::from_nanos(nanos);
                positions.push(Position { timestamp, identity: Identity { owner, id } });
            }
        }
        assert!(positions.is_sorted() && positions.iter().map(|p| position_key(*p)).is_sorted());
        for position in positions {
            assert_eq!(Input(&position_key(position)).position().unwrap(), position);
        }
    }

    #[test]
    fn numbers_of_every_length_round_trip_unless_cut_short() {
        for value in (0..64).flat_map(|bit| [1 << bit, (1 << bit) - 1, u64::MAX >> bit]) {
            let mut bytes = Vec::new();
            put_unsigned(&mut bytes, value);
            assert!(Input(&bytes[..bytes.len() - 1]).unsigned().is_err());
            for rest in [&[][..], &[0xff; 9]] {
                let followed = [&bytes, rest].concat();
                let mut input = Input(&followed);
                assert_eq!((input.unsigned().unwrap(), input.0), (value, rest));
            }
        }
    }

    #[test]
    fn a_decision_round_trips_and_its_mutations_never_panic() {
        let legs = [(1, -i64::MAX), (u64::MAX, i64::MAX)];
        let legs = legs.into_iter().map(|(wallet, change)| Leg { wallet, change }).collect();
        let original = Decision {
            transfer: Transfer::new(9, None, legs, Some(EURO), "café".into()).unwrap(),
            outcome: Outcome {
                verdict: Verdict::Declined { wallet: 1 },
                timestamp: Timestamp::MAX,
            },
            attempt: Serial { term: u64::MAX, sequence: 3 },
        };
        let (position, mut bytes) = (position_of(&original), Vec::new());
        put_decision(&mut bytes, &original);
        assert!(bytes.len() <= decision_bytes_max(&original));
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
