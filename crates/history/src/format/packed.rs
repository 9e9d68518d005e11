//! Records as variable-length integers, in memory and in compact files alike.
//!
//! Times are kept as differences from the chunk's first, not from the previous record, so that any
//! record can be read on its own and the checker sorts only references to them.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{Few, Identity, Leg, Reason};
use meridian_time::{Monotonic, Timestamp};

use crate::{Answer, Found, Op, Record};

/// Small enough to keep the differences short and to share out among threads.
const CHUNK_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Chunk {
    at_us: i64,
    start: i64,
    /// The first timestamp pushed, once there is one.
    timestamp: Option<i64>,
    bytes: Vec<u8>,
}

impl Chunk {
    pub fn starting_near(record: &Record) -> Self {
        let (at_us, start) = (record.at_us as i64, record.start.as_nanos());
        Self { at_us, start, timestamp: None, bytes: Vec::with_capacity(CHUNK_BYTES) }
    }

    /// A little early, so that an ordinary last record does not double the buffer.
    pub fn is_full(&self) -> bool {
        self.bytes.len() >= CHUNK_BYTES - 256
    }

    pub fn seal(&mut self) {
        self.bytes.shrink_to_fit();
    }

    pub fn push(&mut self, record: &Record) {
        let op = match &record.op {
            Op::Transfer { owner, .. } => u8::from(owner.is_some()),
            Op::Read { ago_us, .. } => 2 + u8::from(ago_us.is_some()),
            Op::Audit => 4,
            Op::Lookup(_) => 5,
            Op::Apply(_) => 6,
            Op::Wallets(_) => 7,
        };
        let answer = match &record.answer {
            Answer::Confirmed(_) => 0,
            Answer::Declined(_, Reason::Funds) => 1,
            Answer::Balances(..) => 2,
            Answer::Total(..) => 3,
            Answer::Conflict => 4,
            Answer::Refused => 5,
            Answer::Unknown => 6,
            Answer::Found(Found::Nothing) => 7,
            Answer::Found(Found::Pending) => 8,
            Answer::Found(Found::Confirmed(_)) => 9,
            Answer::Found(Found::Declined(_)) => 10,
            Answer::Found(Found::NothingThrough(_)) => 11,
            Answer::Declined(..) => 12,
            Answer::Wallets(..) => 13,
        };
        let mut out = Writer(&mut self.bytes);
        out.0.push(op << 4 | answer);
        out.signed((record.at_us as i64).wrapping_sub(self.at_us));
        out.signed(record.start.as_nanos().wrapping_sub(self.start));
        out.unsigned(record.end.as_nanos().wrapping_sub(record.start.as_nanos()) as u64);
        out.op(&record.op);
        if let Some(ts) = record.answer.written_timestamp().map(Timestamp::as_nanos) {
            out.signed(ts.wrapping_sub(*self.timestamp.get_or_insert(ts)));
        }
        match &record.answer {
            Answer::Balances(_, balances) => {
                out.unsigned(balances.len() as u64);
                // Balances tend to be near each other, having opened alike.
                let mut previous = 0;
                for &balance in balances.iter() {
                    out.signed(balance.wrapping_sub(previous));
                    previous = balance;
                }
            }
            Answer::Total(_, total) => out.0.extend(total.to_le_bytes()),
            Answer::Declined(_, reason) if *reason != Reason::Funds => out.borsh(reason),
            Answer::Wallets(_, states) => out.borsh(states),
            _ => {}
        }
    }

    /// Each record with the offset that [`Self::at`] finds it by.
    pub fn records(&self) -> impl Iterator<Item = (u32, Record)> {
        let mut rest = Reader(&self.bytes);
        std::iter::from_fn(move || {
            let offset = (self.bytes.len() - rest.0.len()) as u32;
            (!rest.0.is_empty()).then(|| (offset, self.decode(&mut rest).expect("a valid chunk")))
        })
    }

    pub fn at(&self, offset: u32) -> Record {
        self.decode(&mut Reader(&self.bytes[offset as usize..])).expect("a record's offset")
    }

    /// Must be true of a chunk from a file before anything else is called.
    pub fn is_valid(&self) -> bool {
        let mut rest = Reader(&self.bytes);
        while !rest.0.is_empty() {
            if !self.decode(&mut rest).is_some_and(|record| record.is_well_formed()) {
                return false;
            }
        }
        true
    }

    #[inline]
    fn decode(&self, input: &mut Reader) -> Option<Record> {
        let [tag] = input.array()?;
        let at_us = self.at_us.wrapping_add(input.signed()?) as u64;
        let start = self.start.wrapping_add(input.signed()?);
        let end = start.wrapping_add(input.unsigned()? as i64);
        let op = input.op(tag >> 4)?;
        let mut ts = || Some(Timestamp::from_nanos(self.timestamp?.wrapping_add(input.signed()?)));
        let answer = match tag & 15 {
            0 => Answer::Confirmed(ts()?),
            1 => Answer::Declined(ts()?, Reason::Funds),
            2 => {
                let (ts, mut balance) = (ts()?, 0i64);
                let balances = input.list(|input| {
                    balance = balance.wrapping_add(input.signed()?);
                    Some(balance)
                });
                Answer::Balances(ts, balances?)
            }
            3 => Answer::Total(ts()?, i128::from_le_bytes(input.array()?)),
            4 => Answer::Conflict,
            5 => Answer::Refused,
            6 => Answer::Unknown,
            7 => Answer::Found(Found::Nothing),
            8 => Answer::Found(Found::Pending),
            9 => Answer::Found(Found::Confirmed(ts()?)),
            10 => Answer::Found(Found::Declined(ts()?)),
            11 => Answer::Found(Found::NothingThrough(ts()?)),
            12 => Answer::Declined(ts()?, input.borsh()?),
            13 => Answer::Wallets(ts()?, input.borsh()?),
            _ => return None,
        };
        let (start, end) = (Monotonic::from_nanos(start), Monotonic::from_nanos(end));
        Some(Record { at_us, op, start, end, answer })
    }
}

pub(super) struct Writer<'a>(pub &'a mut Vec<u8>);

impl Writer<'_> {
    #[inline]
    pub fn unsigned(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.0.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.0.push(value as u8);
    }

    #[inline]
    pub fn signed(&mut self, value: i64) {
        self.unsigned((value << 1 ^ value >> 63) as u64);
    }

    fn borsh(&mut self, value: &impl BorshSerialize) {
        value.serialize(self.0).expect("a vector grows");
    }

    fn op(&mut self, op: &Op) {
        match op {
            Op::Transfer { id, owner, legs } => {
                self.0.extend(id.to_le_bytes());
                owner.iter().for_each(|&owner| self.unsigned(owner));
                self.unsigned(legs.len() as u64);
                for leg in legs.iter() {
                    self.unsigned(leg.wallet);
                    self.signed(leg.change);
                }
            }
            Op::Read { wallets, ago_us } => {
                ago_us.iter().for_each(|&ago_us| self.unsigned(ago_us));
                self.unsigned(wallets.len() as u64);
                wallets.iter().for_each(|&wallet| self.unsigned(wallet));
            }
            Op::Audit => {}
            Op::Apply(operation) => self.borsh(operation),
            Op::Wallets(wallets) => self.borsh(wallets),
            &Op::Lookup(Identity { owner, id }) => {
                self.0.extend(id.to_le_bytes());
                self.unsigned(owner);
            }
        }
    }
}

pub(super) struct Reader<'a>(pub &'a [u8]);

impl Reader<'_> {
    fn borsh<T: BorshDeserialize>(&mut self) -> Option<T> {
        T::deserialize(&mut self.0).ok()
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (head, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(*head)
    }

    #[inline]
    pub fn unsigned(&mut self) -> Option<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let [byte] = self.array()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    #[inline]
    pub fn signed(&mut self) -> Option<i64> {
        self.unsigned().map(|value| (value >> 1) as i64 ^ -((value & 1) as i64))
    }

    #[inline]
    fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Option<T>) -> Option<Few<T>> {
        let mut items = Few::default();
        for _ in 0..self.unsigned()? {
            items.push(item(self)?);
        }
        Some(items)
    }

    #[inline]
    fn op(&mut self, kind: u8) -> Option<Op> {
        Some(match kind {
            0 | 1 => Op::Transfer {
                id: u128::from_le_bytes(self.array()?),
                owner: if kind == 1 { Some(self.unsigned()?) } else { None },
                legs: self.list(|r| Some(Leg { wallet: r.unsigned()?, change: r.signed()? }))?,
            },
            2 | 3 => Op::Read {
                ago_us: if kind == 3 { Some(self.unsigned()?) } else { None },
                wallets: self.list(Self::unsigned)?,
            },
            4 => Op::Audit,
            5 => Op::Lookup(Identity {
                id: u128::from_le_bytes(self.array()?),
                owner: self.unsigned()?,
            }),
            6 => Op::Apply(self.borsh()?),
            7 => Op::Wallets(self.borsh()?),
            _ => return None,
        })
    }
}
