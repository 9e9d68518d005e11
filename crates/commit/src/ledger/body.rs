//! What a Prepare will post if it commits. It stays packed, as the log has it, until then: a
//! replica holds thousands, and what they cost is the cache lines that they cover.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::packing::{Unpacker, put_content, put_plan, put_signed, put_unsigned};
use meridian_model::{Action, Few, Identity, Plan, Transfer};
use meridian_money::ActionKind;
use meridian_protocol::ports::{Book, Slot};

/// With its length and its tag, a cache line. That is enough for a payment with a fee.
const SHORT_BYTES: usize = 62;
const INTACT: &str = "a body that passed its checksum unpacks";

/// A leg whose wallet has been looked up.
#[derive(Clone, Copy, Debug)]
pub struct Posting {
    pub slot: Slot,
    /// What it claims of the wallet. A hold claims its debits, though it [posts](Self::posted) nothing.
    pub change: i64,
    /// Only a leader tells the kinds apart. A body's postings are all plain, and its plan says the rest.
    pub kind: ActionKind,
}

const _: () = assert!(size_of::<Posting>() == 16);

impl Posting {
    #[inline(always)]
    pub fn plain(slot: Slot, change: i64) -> Self {
        Self { slot, change, kind: ActionKind::Post }
    }

    pub fn with(self, action: Action) -> Self {
        let change = if let Action::Reserve(amount) = action { -amount } else { self.change };
        Self { slot: self.slot, change, kind: ActionKind::of(action, self.change) }
    }

    #[inline(always)]
    pub fn posted(self) -> i64 {
        if self.kind == ActionKind::Reserve { 0 } else { self.change }
    }
}

/// The identity, the group's own postings, and in the owner's group the rest of the transfer. In another
/// group, an operation has its part of the plan there.
pub enum Body {
    Short { length: u8, bytes: [u8; SHORT_BYTES] },
    Long(Box<[u8]>),
}

#[inline(always)]
fn pack(out: &mut Vec<u8>, postings: &[Posting], identity: Identity) {
    out.extend_from_slice(&identity.id.to_le_bytes());
    put_unsigned(out, identity.owner);
    put_unsigned(out, postings.len() as u64);
    for posting in postings {
        put_unsigned(out, posting.slot.into());
        put_signed(out, posting.posted());
    }
}

#[inline(always)]
pub fn pack_with_transfer(out: &mut Vec<u8>, postings: &[Posting], transfer: &Transfer) {
    pack(out, postings, transfer.identity);
    put_content(out, transfer);
}

#[inline(always)]
pub fn pack_with_plan(
    out: &mut Vec<u8>,
    postings: &[Posting],
    identity: Identity,
    plan: Option<&Plan>,
) {
    pack(out, postings, identity);
    plan.inspect(|plan| put_plan(out, plan));
}

/// Returns the identity, and the bytes behind the postings.
#[inline(always)]
fn unpack(bytes: &[u8], mut each: impl FnMut(Identity, Posting)) -> Option<(Identity, &[u8])> {
    let mut input = Unpacker(bytes);
    let identity = Identity { id: u128::from_le_bytes(input.array()?), owner: input.unsigned()? };
    for _ in 0..input.unsigned()? {
        each(identity, Posting::plain(input.small()?, input.signed()?));
    }
    Some((identity, input.0))
}

impl Default for Body {
    #[inline]
    fn default() -> Self {
        Self::Short { length: 0, bytes: [0; SHORT_BYTES] }
    }
}

impl Body {
    fn new(packed: &[u8]) -> Self {
        let mut body = Self::default();
        body.fill(packed);
        body
    }

    /// In place, because moving a body that was only just written stalls the processor.
    #[inline]
    pub fn fill(&mut self, packed: &[u8]) {
        match self {
            Self::Short { length, bytes } if packed.len() <= SHORT_BYTES => {
                *length = packed.len() as u8;
                bytes[..packed.len()].copy_from_slice(packed);
            }
            _ => *self = Self::Long(packed.into()),
        }
    }

    /// The bytes and their padding, and how many are not padding. A number is much quicker to read
    /// with some bytes behind it.
    #[inline(always)]
    fn padded(&self) -> (&[u8], usize) {
        match self {
            Self::Short { length, bytes } => (bytes, usize::from(*length)),
            Self::Long(bytes) => (bytes, bytes.len()),
        }
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.padded().1
    }

    pub fn packed(&self) -> &[u8] {
        let (bytes, length) = self.padded();
        &bytes[..length]
    }

    /// Shows each posting. Returns the identity and the transfer's content, still packed. Outside the
    /// owner's group that is at most a plan.
    #[inline(always)]
    pub fn unpack(&self, each: impl FnMut(Identity, Posting)) -> (Identity, &[u8]) {
        let (bytes, length) = self.padded();
        let (identity, rest) = unpack(bytes, each).expect(INTACT);
        (identity, &bytes[bytes.len() - rest.len()..length])
    }

    #[inline(always)]
    pub fn for_each_posting(&self, mut each: impl FnMut(Posting)) {
        unpack(self.padded().0, |_, posting| each(posting)).expect(INTACT);
    }

    pub fn postings(&self) -> Few<Posting> {
        let mut postings = Few::default();
        self.for_each_posting(|posting| postings.push(posting));
        postings
    }

    /// The postings with their kinds, as the leader that prepared it had them.
    pub fn claims(&self, book: &impl Book) -> Few<Posting> {
        let Some(plan) = Unpacker(self.unpack(|_, _| ()).1).plan() else { return self.postings() };
        let claim = |it: Posting| it.with(plan.action_on(book.account(it.slot).wallet));
        self.postings().into_iter().map(claim).collect()
    }

    pub fn identity(&self) -> Identity {
        self.unpack(|_, _| ()).0
    }

    /// Only the owner's group has it.
    pub fn transfer(&self) -> Transfer {
        let (identity, content) = self.unpack(|_, _| ());
        Unpacker(content).transfer(identity).expect(INTACT)
    }

    #[cfg(any(test, feature = "sabotage"))]
    pub fn is_intact(packed: &[u8]) -> bool {
        unpack(packed, |_, _| ()).is_some_and(|(identity, content)| {
            content.is_empty()
                || Unpacker(content).plan().is_some()
                || Unpacker(content).transfer(identity).is_some()
        })
    }
}

impl BorshSerialize for Body {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.packed().serialize(writer)
    }
}

impl BorshDeserialize for Body {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Vec::deserialize_reader(reader).map(|packed| Self::new(&packed))
    }
}

#[test]
fn a_transfer_comes_back_whole_at_the_extremes() {
    use meridian_model::{Currency, Leg};
    let (short, long) =
        ([(1, 5), (0, 2), (9, -7)], [(u64::MAX, i64::MAX), (0, -i64::MAX + 7), (1 << 40, -7)]);
    let postings = [Posting::plain(Slot::MAX, -7)];
    let extras = [(None, ""), (Some(Currency(*b"EUR")), ""), (None, "août")];
    for (legs, (currency, reference)) in extras.into_iter().flat_map(|it| [(short, it), (long, it)])
    {
        let legs = legs.into_iter().map(|(wallet, change)| Leg { wallet, change }).collect();
        let transfer = Transfer::new(u128::MAX, None, legs, currency, reference.into());
        let (transfer, mut packed) = (transfer.unwrap(), vec![]);
        pack_with_transfer(&mut packed, &postings, &transfer);
        assert!(Body::is_intact(&packed) && !Body::is_intact(&packed[..9]));
        let body = Body::new(&packed);
        assert!(matches!(body.postings()[..], [Posting { slot: Slot::MAX, change: -7, .. }]));
        assert_eq!((body.identity(), body.transfer()), (transfer.identity, transfer));
    }
}
