//! What a Prepare will post if it commits. A replica holds thousands, and what they cost is the cache lines
//! that they cover. So only the identity and the first posting are unpacked, which is all that most have.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_model::packing::{
    Unpacker, put_content, put_note, put_plan, put_signed, put_unsigned,
};
use meridian_model::section::Section;
use meridian_model::{Action, DrawNote, Few, GroupPlan, Identity, Plan, Transfer};
use meridian_money::ActionKind;
use meridian_protocol::ports::{Book, Slot};

use crate::parity;

/// With this a Prepare takes two cache lines. It is enough for a payment with a fee.
const SHORT_BYTES: usize = 38;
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
    /// Whether its wallet is among [`Transfer::payers`].
    #[inline(always)]
    pub fn pays(&self) -> bool {
        self.change < 0 || self.kind == ActionKind::Verify
    }

    #[inline(always)]
    pub fn plain(slot: Slot, change: i64) -> Self {
        Self { slot, change, kind: ActionKind::Post }
    }

    pub fn with(self, action: Action) -> Self {
        let change = self.change - action.reserved();
        Self { slot: self.slot, change, kind: ActionKind::of(action, self.change) }
    }

    #[inline(always)]
    pub fn posted(self) -> i64 {
        if self.kind.reserves() { 0 } else { self.change }
    }
}

#[inline(always)]
pub fn postings_of(rows: &Section, row: usize) -> impl Iterator<Item = Posting> + Clone {
    let postings = rows.postings(row).map(|it| rows.posting(it));
    postings.map(|(slot, change)| Posting::plain(slot, change))
}

/// The identity, the group's own postings, and in the owner's group the rest of the transfer. In another
/// group, an operation has its part of the plan there.
#[derive(Clone)]
pub struct Body {
    identity: Identity,
    postings: u16,
    /// Of the first posting, if there is one.
    slot: Slot,
    change: i64,
    /// How many bytes the log has for the fields above.
    head_bytes: u8,
    tail: Tail,
    /// Its [`Prepared`](super::Prepared) keeps its own parity here, since it has no other byte to spare.
    pub(super) parity: u8,
}

/// The rest, as the log has it.
#[derive(Clone)]
enum Tail {
    Short { length: u8, bytes: [u8; SHORT_BYTES] },
    Long(Box<[u8]>),
}

#[inline(always)]
fn pack(out: &mut Vec<u8>, postings: &[Posting], identity: Identity) {
    pack_first(out, postings, postings.len(), identity);
}

/// These are the first of `count` postings.
#[inline(always)]
fn pack_first(out: &mut Vec<u8>, postings: &[Posting], count: usize, identity: Identity) {
    out.extend_from_slice(&identity.id.to_le_bytes());
    put_unsigned(out, identity.owner);
    put_unsigned(out, count as u64);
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
    plan: Option<(&GroupPlan, Option<DrawNote>)>,
) {
    pack(out, postings, identity);
    match plan {
        None => {}
        Some((GroupPlan { own, .. }, Some(note))) => {
            put_plan(out, own);
            put_note(out, &note);
        }
        Some((GroupPlan { draw: Some(draw), .. }, None)) => put_content(out, draw),
        Some((GroupPlan { own, .. }, None)) => put_plan(out, own),
    }
}

/// Few Prepares have several, and the loops over all the others are tighter without this.
#[cold]
#[inline(never)]
fn further_posting(mut input: Unpacker) -> (Posting, Unpacker) {
    (Posting::plain(input.small().expect(INTACT), input.signed().expect(INTACT)), input)
}

/// From place `SHORT_BYTES - n` on, it keeps the first n bytes.
const MASK: [[u8; SHORT_BYTES]; 2] = [[u8::MAX; SHORT_BYTES], [0; SHORT_BYTES]];

impl Default for Body {
    #[inline(always)]
    fn default() -> Self {
        let (identity, tail) =
            (Identity { owner: 0, id: 0 }, Tail::Short { length: 0, bytes: [0; SHORT_BYTES] });
        Self { identity, postings: 0, slot: 0, change: 0, head_bytes: 0, tail, parity: 0 }
    }
}

impl Body {
    pub(super) fn new(packed: &[u8]) -> Option<Self> {
        let mut body = Self::default();
        body.fill(packed, packed.len()).map(|()| body)
    }

    /// What the row's own record would have had.
    pub fn of_row(rows: &Section, row: usize) -> Self {
        let (postings, mut packed) =
            (Few::from_iter(postings_of(rows, row)), Vec::with_capacity(96));
        pack(&mut packed, &postings, rows.identity(row));
        packed.extend_from_slice(rows.content(row).0);
        Self::new(&packed).expect("we packed it")
    }

    /// From the first `length` of these bytes, unless they are malformed. It is done in place, because
    /// moving a body that was only just written stalls the processor.
    #[inline(always)]
    pub fn fill(&mut self, bytes: &[u8], length: usize) -> Option<()> {
        let mut input = Unpacker(bytes);
        self.identity =
            Identity { id: u128::from_le_bytes(input.array()?), owner: input.unsigned()? };
        self.postings = input.unsigned()?.try_into().ok()?;
        if self.postings > 0 {
            (self.slot, self.change) = (input.small()?, input.signed()?);
        }
        let head_bytes = bytes.len() - input.0.len();
        self.head_bytes = head_bytes as u8;
        match (&mut self.tail, bytes.get(head_bytes..length)?) {
            (_, []) => {}
            (Tail::Short { length, bytes }, tail) if tail.len() <= SHORT_BYTES => {
                *length = tail.len() as u8;
                // A copy of a fixed length needs no call and no branch.
                let mask =
                    MASK.as_flattened()[SHORT_BYTES - tail.len()..].first_chunk::<SHORT_BYTES>();
                match input.0.first_chunk::<SHORT_BYTES>().zip(mask) {
                    Some((padded, mask)) => {
                        *bytes = std::array::from_fn(|at| padded[at] & mask[at])
                    }
                    None => bytes[..tail.len()].copy_from_slice(tail),
                }
            }
            (_, tail) => self.tail = Tail::Long(tail.into()),
        }
        Some(())
    }

    /// The tail and its padding, and how many bytes are not padding. A number is much quicker to read
    /// with some bytes behind it.
    #[inline(always)]
    fn padded_tail(&self) -> (&[u8], usize) {
        match &self.tail {
            Tail::Short { length, bytes } => (bytes, usize::from(*length)),
            Tail::Long(bytes) => (bytes, bytes.len()),
        }
    }

    /// Returns the slot of its first posting.
    #[inline(always)]
    pub(super) fn prefetch_tail(&self) -> Option<Slot> {
        if let Tail::Long(bytes) = &self.tail {
            meridian_model::prefetch_all(bytes);
        }
        (self.postings > 0).then_some(self.slot)
    }

    /// Of all its fields, the parity too.
    #[inline(always)]
    pub(super) fn parity(&self) -> u8 {
        let Self { identity: Identity { owner, id }, postings, slot, change, .. } = *self;
        let words =
            [owner, id as u64, (id >> 64) as u64, postings.into(), slot.into(), change as u64];
        let tail = match &self.tail {
            Tail::Short { length, bytes } => length ^ parity::of_bytes(bytes),
            Tail::Long(bytes) => parity::of_bytes(bytes),
        };
        parity::of_words(words) ^ self.head_bytes ^ tail ^ self.parity
    }

    #[cfg(feature = "sabotage")]
    pub fn flip_bit(&mut self) {
        self.change ^= 32;
    }

    /// What it takes in the log.
    #[inline]
    pub fn bytes(&self) -> usize {
        usize::from(self.head_bytes) + self.padded_tail().1
    }

    /// As the log has it.
    pub fn packed(&self) -> Vec<u8> {
        let (mut out, (tail, length)) = (Vec::with_capacity(self.bytes() + 8), self.padded_tail());
        let first = (self.postings > 0).then_some(Posting::plain(self.slot, self.change));
        pack_first(&mut out, first.as_slice(), self.postings.into(), self.identity);
        out.extend_from_slice(&tail[..length]);
        out
    }

    /// Shows each posting, and returns what follows them with its padding.
    #[inline(always)]
    fn pass_postings(&self, mut each: impl FnMut(Posting)) -> &[u8] {
        let (mut input, mut posting) =
            (Unpacker(self.padded_tail().0), Posting::plain(self.slot, self.change));
        for left in (0..self.postings).rev() {
            each(posting);
            if left > 0 {
                (posting, input) = further_posting(input);
            }
        }
        input.0
    }

    /// Shows each posting. Returns the identity and the transfer's content, still packed. Outside the
    /// owner's group that is at most a [`GroupPlan`].
    #[inline(always)]
    pub fn unpack(&self, mut each: impl FnMut(Identity, Posting)) -> (Identity, &[u8]) {
        (self.identity, self.content(|posting| each(self.identity, posting)).0)
    }

    /// Of an operation. It may have other groups' steps too.
    pub fn plan(&self) -> Option<Plan> {
        Unpacker(self.content(|_| {}).0).plan()
    }

    #[inline(always)]
    pub fn for_each_posting(&self, each: impl FnMut(Posting)) {
        self.pass_postings(each);
    }

    #[inline(always)]
    pub(super) fn iter_postings(&self) -> impl Iterator<Item = Posting> + Clone {
        let mut input = Unpacker(self.padded_tail().0);
        (0..self.postings).map(move |at| {
            let mut posting = Posting::plain(self.slot, self.change);
            if at > 0 {
                (posting, input) = further_posting(input);
            }
            posting
        })
    }

    /// Shows each posting. Returns the content, and the same with its padding.
    #[inline(always)]
    pub(super) fn content(&self, each: impl FnMut(Posting)) -> (&[u8], &[u8]) {
        let ((tail, length), rest) = (self.padded_tail(), self.pass_postings(each));
        (&tail[tail.len() - rest.len()..length], rest)
    }

    pub fn postings(&self) -> Few<Posting> {
        let mut postings = Few::default();
        self.for_each_posting(|posting| postings.push(posting));
        postings
    }

    pub fn note(&self) -> Option<DrawNote> {
        Unpacker(self.content(|_| {}).0).note()
    }

    /// What it draws on, if this group has been told.
    pub fn original(&self) -> Option<Identity> {
        let (identity, content) = self.unpack(|_, _| ());
        let noted = Unpacker(content).note().map(|it| it.original);
        noted.or_else(|| Unpacker(content).transfer(identity)?.original())
    }

    /// The postings with their kinds, as the leader that prepared it had them.
    pub fn claims(&self, book: &impl Book) -> Few<Posting> {
        let Some(plan) = self.plan() else { return self.postings() };
        let claim = |it: Posting| it.with(plan.action_on(book.account(it.slot).wallet));
        self.postings().into_iter().map(claim).collect()
    }

    #[inline]
    pub fn identity(&self) -> Identity {
        self.identity
    }

    /// Only the owner's group has it.
    pub fn transfer(&self) -> Transfer {
        let (identity, content) = self.unpack(|_, _| ());
        Unpacker(content).transfer(identity).expect(INTACT)
    }

    #[cfg(any(test, feature = "sabotage"))]
    pub fn is_intact(packed: &[u8]) -> bool {
        let Some(body) = Self::new(packed) else { return false };
        let (tail, length) = body.padded_tail();
        let mut rest = Unpacker(&tail[..length]);
        (1..body.postings).all(|_| rest.small().and_then(|_| rest.signed()).is_some())
            && (rest.0.is_empty()
                || rest.plan().is_some()
                || rest.transfer(body.identity).is_some())
    }
}

impl BorshSerialize for Body {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.packed().serialize(writer)
    }
}

impl BorshDeserialize for Body {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::new(&Vec::deserialize_reader(reader)?).ok_or(io::ErrorKind::InvalidData.into())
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
        let body = Body::new(&packed).unwrap();
        assert!(matches!(body.postings()[..], [Posting { slot: Slot::MAX, change: -7, .. }]));
        assert_eq!((body.identity(), body.transfer()), (transfer.identity, transfer));
    }
}

#[test]
fn a_body_packs_again_to_the_bytes_that_it_came_from() {
    let postings = [(0, 1), (Slot::MAX, -i64::MAX), (300, 0), (7, i64::MAX), (8, i64::MAX)];
    let postings = postings.map(|(slot, change)| Posting::plain(slot, change));
    for count in 0..=postings.len() {
        let mut packed = vec![];
        pack(&mut packed, &postings[..count], Identity { owner: u64::MAX, id: 9 });
        let body = Body::new(&packed).unwrap();
        let pairs = |all: &[Posting]| Vec::from_iter(all.iter().map(|it| (it.slot, it.change)));
        assert_eq!(pairs(&body.postings()), pairs(&postings[..count]));
        assert_eq!((body.bytes(), body.packed()), (packed.len(), packed));
    }
}

#[test]
fn any_flipped_bit_of_an_open_prepare_changes_its_parity() {
    use meridian_protocol::wire::AttemptId;
    use meridian_time::Timestamp;

    use super::Prepared;
    let faults: [fn(&mut Prepared, u32); 12] = [
        |it, bit| it.attempt.owner ^= 1 << (bit % 32),
        |it, bit| it.attempt.serial.term ^= 1 << bit,
        |it, bit| it.attempt.serial.sequence ^= 1 << bit,
        |it, bit| it.stamp = Timestamp::from_nanos(it.stamp.as_nanos() ^ 1 << bit),
        |it, _| it.committed = Some(Timestamp::ZERO),
        |it, bit| it.body.identity.owner ^= 1 << bit,
        |it, bit| it.body.identity.id ^= 1 << (2 * bit),
        |it, bit| it.body.postings ^= 1 << (bit % 16),
        |it, bit| it.body.slot ^= 1 << (bit % 32),
        |it, bit| it.body.change ^= 1 << bit,
        |it, bit| it.body.head_bytes ^= 1 << (bit % 8),
        |it, bit| match &mut it.body.tail {
            Tail::Short { bytes, .. } => bytes[bit as usize % SHORT_BYTES] ^= 1 << (bit % 8),
            Tail::Long(bytes) => bytes[bit as usize] ^= 1 << (bit % 8),
        },
    ];
    for count in [2, 40] {
        let mut packed = vec![];
        pack(&mut packed, &vec![Posting::plain(3, -7); count], Identity { owner: 1, id: 9 });
        for (fault, bit) in faults.iter().flat_map(|it| (0..64).map(move |bit| (it, bit))) {
            let (body, stamp) = (Body::new(&packed).unwrap(), Timestamp::from_nanos(5));
            let attempt = AttemptId { owner: 1, serial: Default::default() };
            let mut prepared = Prepared { attempt, stamp, body, committed: None };
            prepared.seal();
            assert!(prepared.is_intact());
            fault(&mut prepared, bit);
            assert!(!prepared.is_intact(), "bit {bit}");
        }
    }
}
