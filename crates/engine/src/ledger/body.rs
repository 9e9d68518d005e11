//! What a Prepare will post if it commits. It stays packed, as the log has it, until then: a
//! replica holds thousands, and what they cost is the cache lines that they cover.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::{Currency, Few, Identity, Leg, Outcome, Transfer};
use smallvec::SmallVec;

use super::packing::{Unpacker, put_signed, put_unsigned};
use crate::ports::{Decision, Serial, Slot};

const INTACT: &str = "a body that passed its checksum unpacks";

/// A leg whose wallet has been looked up.
#[derive(Clone, Copy, Debug)]
pub struct Posting {
    pub slot: Slot,
    pub change: i64,
}

/// The group's own postings, the identity, and in the owner's group the rest of the transfer.
#[derive(Default)]
pub struct Body(SmallVec<[u8; 56]>);

pub fn pack(out: &mut Vec<u8>, postings: &[Posting], identity: Identity) {
    put_unsigned(out, postings.len() as u64);
    for posting in postings {
        put_unsigned(out, posting.slot.into());
        put_signed(out, posting.change);
    }
    put_unsigned(out, identity.owner);
    out.extend_from_slice(&identity.id.to_le_bytes());
}

pub fn pack_with_transfer(out: &mut Vec<u8>, postings: &[Posting], transfer: &Transfer) {
    pack(out, postings, transfer.identity);
    put_unsigned(out, (transfer.legs.len() as u64) << 1 | u64::from(transfer.currency.is_some()));
    for leg in transfer.legs.iter() {
        put_unsigned(out, leg.wallet);
        put_signed(out, leg.change);
    }
    transfer.currency.inspect(|currency| out.extend_from_slice(&currency.0));
    out.extend_from_slice(transfer.reference.as_bytes());
}

/// Returns the identity, and the transfer's bytes if there are any.
#[inline(always)]
fn unpack(bytes: &[u8], mut each: impl FnMut(Posting)) -> Option<(Identity, Unpacker<'_>)> {
    let mut input = Unpacker(bytes);
    for _ in 0..input.unsigned()? {
        each(Posting { slot: input.small()?, change: input.signed()? });
    }
    Some((Identity { owner: input.unsigned()?, id: u128::from_le_bytes(input.array()?) }, input))
}

#[inline(always)]
fn unpack_transfer(mut input: Unpacker, into: &mut Transfer) -> Option<()> {
    let shape = input.unsigned()?;
    for _ in 0..shape >> 1 {
        into.legs.push(Leg { wallet: input.unsigned()?, change: input.signed()? });
    }
    if shape & 1 == 1 {
        into.currency = Some(Currency(input.array()?));
    }
    if !input.0.is_empty() {
        into.reference = str::from_utf8(input.0).ok()?.into();
    }
    Some(())
}

#[inline(always)]
fn blank(identity: Identity) -> Transfer {
    Transfer { identity, legs: Few::default(), currency: None, reference: Box::default() }
}

impl Body {
    fn new(packed: &[u8]) -> Self {
        Self(SmallVec::from_slice(packed))
    }

    /// In place, because moving a body that was only just written stalls the processor.
    #[inline]
    pub fn fill(&mut self, packed: &[u8]) {
        self.0.extend_from_slice(packed);
    }

    #[inline(always)]
    pub fn for_each_posting(&self, each: impl FnMut(Posting)) {
        unpack(&self.0, each).expect(INTACT);
    }

    #[inline]
    pub fn postings(&self) -> Few<Posting> {
        let mut postings = Few::default();
        self.for_each_posting(|posting| postings.push(posting));
        postings
    }

    #[inline]
    pub fn identity(&self) -> Identity {
        unpack(&self.0, drop).expect(INTACT).0
    }

    /// Only the owner's group has it.
    pub fn transfer(&self) -> Transfer {
        let (identity, rest) = unpack(&self.0, drop).expect(INTACT);
        let mut transfer = blank(identity);
        unpack_transfer(rest, &mut transfer).expect(INTACT);
        transfer
    }

    /// The same as part of a decision, which is lent so that it need not be moved.
    #[inline(always)]
    pub fn with_decision(&self, outcome: Outcome, attempt: Serial, take: impl FnOnce(&Decision)) {
        let (identity, rest) = unpack(&self.0, drop).expect(INTACT);
        let mut decision = Decision { transfer: blank(identity), outcome, attempt };
        unpack_transfer(rest, &mut decision.transfer).expect(INTACT);
        take(&decision);
    }

    #[cfg(any(test, feature = "sabotage"))]
    pub fn is_intact(packed: &[u8]) -> bool {
        unpack(packed, drop).is_some_and(|(id, rest)| {
            rest.0.is_empty() || unpack_transfer(rest, &mut blank(id)).is_some()
        })
    }
}

impl BorshSerialize for Body {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0[..].serialize(writer)
    }
}

impl BorshDeserialize for Body {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Vec::deserialize_reader(reader).map(|packed| Self::new(&packed))
    }
}

#[test]
fn a_transfer_comes_back_whole_at_the_extremes() {
    let legs = [(u64::MAX, i64::MAX), (0, -i64::MAX + 7), (1 << 40, -7)];
    let legs: Few<_> = legs.into_iter().map(|(wallet, change)| Leg { wallet, change }).collect();
    let postings = [Posting { slot: Slot::MAX, change: -7 }];
    for (currency, reference) in [(None, ""), (Some(Currency(*b"EUR")), ""), (None, "août")] {
        let transfer = Transfer::new(u128::MAX, None, legs.clone(), currency, reference.into());
        let (transfer, mut packed) = (transfer.unwrap(), vec![]);
        pack_with_transfer(&mut packed, &postings, &transfer);
        assert!(Body::is_intact(&packed) && !Body::is_intact(&packed[..9]));
        let body = Body::new(&packed);
        assert!(matches!(body.postings()[..], [Posting { slot: Slot::MAX, change: -7 }]));
        assert_eq!((body.identity(), body.transfer()), (transfer.identity, transfer));
    }
}
