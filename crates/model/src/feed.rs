//! The feed: everything that happens in the ledger, in one order.

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_time::{Span, Timestamp};

use crate::limits::journal_rows;
use crate::packing::{Unpacker, put_content, put_signed, put_sized, put_unsigned};
use crate::{
    Currency, GroupId, Identity, Invalid, NamedWallet, Outcome, Position, Reason, Terms, Transfer,
    Verdict, WalletId, scatter,
};

/// The most by which a decline's place in the feed is above its timestamp. Backups rely on it.
/// Before format 27, a group that stalled could pass it.
pub const BACKDATED_MAX: Span = Span::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// Its place in the feed. A decline's can be above the timestamp of its outcome.
    pub position: Position,
    pub history: History,
    pub kind: Kind,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kind {
    /// An operation was confirmed or declined. `currency` is that of its owner's wallet.
    Decided { transfer: Transfer, outcome: Outcome, currency: Currency },
    /// The wallets are of one group, in rising order. `names` has those of them that have one.
    Opened { terms: Terms, wallets: Vec<WalletId>, names: Vec<NamedWallet> },
    /// A watermark: nothing more comes at or below this timestamp.
    Complete,
}

/// The groups whose number leaves `index` when divided by `count`. A shard is never split.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partition {
    index: u16,
    count: u16,
}

impl Partition {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn new(index: u32, count: u32) -> Option<Self> {
        let (index, count) = (index.try_into().ok()?, count.try_into().ok()?);
        (index < count).then_some(Self { index, count })
    }

    pub fn index(self) -> u32 {
        self.index.into()
    }

    pub fn count(self) -> u32 {
        self.count.into()
    }

    pub fn groups(self, of: u32) -> impl Iterator<Item = GroupId> + Clone {
        (self.index()..of).step_by(self.count.into())
    }

    pub fn contains(self, other: Self) -> bool {
        other.count.is_multiple_of(self.count) && other.index % self.count == self.index
    }
}

/// What a consumer asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Query {
    pub partition: Partition,
    pub after: Position,
    /// That of the event at `after`. The feed is refused if the cluster's is another by now.
    pub history: Option<History>,
    /// Set if `history` is that of another read: of a partition which contains this one, or of a statement.
    pub origin: Option<Partition>,
    /// The feed ends with this watermark.
    pub until: Option<Timestamp>,
    /// The event at `after` has the highest owner and id, and so the place of a watermark that is yet to come.
    pub is_before_watermark: bool,
}

impl Query {
    /// Every event above this timestamp, for ever.
    pub fn after_time(timestamp: Timestamp) -> Self {
        let after = Position::end_of(timestamp);
        let (history, origin, until) = (None, None, None);
        Self {
            partition: Partition::WHOLE,
            after,
            history,
            origin,
            until,
            is_before_watermark: false,
        }
    }

    /// What is left once `event` has been handled.
    pub fn resumed(self, event: &Event) -> Self {
        let (after, history) = (event.position, Some(event.history));
        let is_before_watermark =
            after == Position::end_of(after.timestamp) && !matches!(event.kind, Kind::Complete);
        Self { after, history, origin: None, is_before_watermark, ..self }
    }

    pub fn is_finished(&self) -> bool {
        self.until.is_some_and(|until| self.after >= Position::end_of(until))
            && !self.lacks_only_its_watermark()
    }

    pub fn lacks_only_its_watermark(&self) -> bool {
        self.is_before_watermark && self.until == Some(self.after.timestamp)
    }
}

/// A group gave up what it had logged above `after`, or may have, as in a write-off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Loss {
    pub after: Timestamp,
    pub group: GroupId,
    /// Tells apart two losses that kept the same log.
    pub term: u64,
}

/// A page of the feed from here is empty. It leaves out the losses that were over before its timestamp, so that no
/// reader can have come that far in the history which they took.
pub const LOSSES_ACROSS: Position = Position::end_of(Timestamp::MAX);

/// A digest of the [`Loss`]es of a partition's groups below some timestamp. Zero if they had none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct History(pub u32);

impl History {
    pub fn of<'a>(losses: impl IntoIterator<Item = &'a Loss>) -> Self {
        let digest = |sum: u32, &Loss { after, group, term }| {
            let words = [after.as_nanos() as u64, group.into(), term];
            (words.iter().fold(u64::from(sum), |sum, word| scatter(sum ^ word)) >> 32) as u32 | 1
        };
        Self(losses.into_iter().fold(0, digest))
    }

    /// The losses are sorted.
    pub fn below(losses: &[Loss], position: Position) -> Self {
        Self::of(losses.iter().take_while(|it| it.after < position.timestamp))
    }

    /// Fails unless this is the history below `position`.
    pub fn check(self, losses: &[Loss], position: Position) -> Result<(), Invalid> {
        let losses = &losses[..losses.partition_point(|it| it.after < position.timestamp)];
        if self == Self::of(losses) {
            return Ok(());
        }
        // The first loss that the consumer surely has not heard of.
        let known = (0..losses.len()).find(|&known| Self::of(&losses[..known]) == self);
        let after = losses.get(known.unwrap_or(0)).map_or(Timestamp::ZERO, |it| it.after);
        Err(Invalid::HistoryLost { after })
    }
}

const DECIDED: u8 = 0;
const OPENED: u8 = 1;
const COMPLETE: u8 = 2;
const OPENED_WITH_NAMES: u8 = 3;

impl Event {
    /// Until the feed has merged it with other groups' events, it has no history.
    pub fn new(position: Position, kind: Kind) -> Self {
        Self { position, history: History::default(), kind }
    }

    pub fn opened(timestamp: Timestamp, terms: Terms, wallets: Vec<WalletId>) -> Self {
        Self::opened_with_names(timestamp, terms, wallets, vec![])
    }

    pub fn opened_with_names(
        timestamp: Timestamp,
        terms: Terms,
        wallets: Vec<WalletId>,
        names: Vec<NamedWallet>,
    ) -> Self {
        let identity = Identity { owner: wallets[0], id: 0 };
        Self::new(Position { timestamp, identity }, Kind::Opened { terms, wallets, names })
    }

    /// The timestamp that its caller was told.
    #[inline]
    pub fn date(&self) -> Timestamp {
        match &self.kind {
            Kind::Decided { outcome, .. } => outcome.timestamp,
            Kind::Opened { .. } | Kind::Complete => self.position.timestamp,
        }
    }

    /// How many rows of a page it counts as.
    pub fn rows(&self) -> usize {
        match &self.kind {
            Kind::Decided { transfer, .. } => transfer.rows(),
            Kind::Opened { wallets, names, .. } => journal_rows(wallets.len() / 2) + names.len(),
            Kind::Complete => 1,
        }
    }

    /// The packed form, for peers, the Rust client and backups. [`Event::take`] reads it.
    pub fn put(&self, out: &mut Vec<u8>) {
        fn plain(out: &mut Vec<u8>, value: impl BorshSerialize) {
            value.serialize(out).expect("a vector takes any write");
        }
        plain(out, self.position);
        put_unsigned(out, self.history.0.into());
        match &self.kind {
            Kind::Decided { transfer, outcome, currency } => {
                plain(out, (DECIDED, currency, Reason::code(outcome.reason)));
                if let Verdict::Declined { wallet } = outcome.verdict {
                    put_unsigned(out, wallet);
                    put_signed(out, (self.position.timestamp - outcome.timestamp).as_nanos());
                }
                put_sized(out, |out| put_content(out, transfer));
            }
            Kind::Opened { terms, wallets, names } => {
                match names.is_empty() {
                    true => plain(out, (OPENED, terms)),
                    false => plain(out, (OPENED_WITH_NAMES, names, terms)),
                }
                let previous = [&0].into_iter().chain(wallets);
                let steps = wallets.iter().zip(previous).map(|(it, last)| it.wrapping_sub(*last));
                put_sized(out, |out| steps.for_each(|step| put_unsigned(out, step)));
            }
            Kind::Complete => out.push(COMPLETE),
        }
    }

    pub fn take(input: &mut Unpacker) -> Option<Self> {
        fn plain<T: BorshDeserialize>(input: &mut Unpacker) -> Option<T> {
            T::deserialize(&mut input.0).ok()
        }
        let (position, history): (Position, _) = (plain(input)?, History(input.small()?));
        let kind = match plain(input)? {
            DECIDED => {
                let (currency, code) = plain(input)?;
                let outcome = match code {
                    0 => Outcome::confirmed(position.timestamp),
                    code => {
                        let (wallet, backdated) = (input.unsigned()?, input.signed()?);
                        let timestamp = position.timestamp - Span::from_nanos(backdated);
                        Outcome::declined(timestamp, wallet, Reason::from_code(code)?)
                    }
                };
                let transfer = Unpacker(input.sized()?).transfer(position.identity)?;
                Kind::Decided { transfer, outcome, currency }
            }
            tag @ (OPENED | OPENED_WITH_NAMES) => {
                let names = if tag == OPENED { vec![] } else { plain(input)? };
                let (terms, mut steps) = (plain(input)?, Unpacker(input.sized()?));
                let mut wallets: Vec<WalletId> = vec![];
                while !steps.0.is_empty() {
                    wallets.push(wallets.last().unwrap_or(&0).wrapping_add(steps.unsigned()?));
                }
                Kind::Opened { terms, wallets, names }
            }
            COMPLETE => Kind::Complete,
            _ => return None,
        };
        Some(Self { position, history, kind })
    }
}

pub fn pack(events: &[Event]) -> Vec<u8> {
    let mut packed = Vec::with_capacity(64 * events.len());
    events.iter().for_each(|event| event.put(&mut packed));
    packed
}

pub fn unpack(packed: &[u8]) -> Option<Vec<Event>> {
    let (mut input, mut events) = (Unpacker(packed), Vec::with_capacity(packed.len() / 48));
    while !input.0.is_empty() {
        events.push(Event::take(&mut input)?);
    }
    Some(events)
}

/// A page of one group's events.
#[derive(Clone, Debug, Default, Eq)]
pub struct GroupEvents {
    pub events: Vec<Event>,
    /// All that the group has had, whatever their time, except at [`LOSSES_ACROSS`].
    pub losses: Vec<Loss>,
    /// The boot of the lane that served it, from the frame that brought it. Zero if none did.
    pub source: u64,
}

/// A page is the same whoever served it.
impl PartialEq for GroupEvents {
    fn eq(&self, other: &Self) -> bool {
        (&self.events, &self.losses) == (&other.events, &other.losses)
    }
}

impl BorshSerialize for GroupEvents {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        (pack(&self.events), &self.losses).serialize(writer)
    }
}

impl BorshDeserialize for GroupEvents {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (packed, losses): (Vec<u8>, _) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            events: unpack(&packed).ok_or(std::io::ErrorKind::InvalidData)?,
            losses,
            source: 0,
        })
    }
}

#[test]
fn packed_events_come_back_and_none_that_is_cut_short_does() {
    use crate::Leg;
    let (currency, at) = (Currency(*b"EUR"), Timestamp::from_nanos);
    let legs = [Leg { wallet: 1, change: -5 }, Leg { wallet: u64::MAX, change: 5 }];
    let transfer = Transfer::new(7, None, legs.into_iter().collect(), None, "café".into()).unwrap();
    let position = Position { timestamp: at(90), identity: transfer.identity };
    let outcome = Outcome::declined(at(80), 1, Reason::Frozen);
    let terms = Terms { currency, opening_balance: -3, overdraft_limit: 9 };
    let named = NamedWallet { wallet: 6, name: "ada/EUR".into(), class: "customer".into() };
    let events = [
        Event::opened(at(70), terms, vec![0, 5, u64::MAX]),
        Event::opened_with_names(at(71), terms, vec![1, 6], vec![named]),
        Event::new(position, Kind::Decided { transfer, outcome, currency }),
        Event {
            history: History(u32::MAX),
            ..Event::new(Position::end_of(at(99)), Kind::Complete)
        },
    ];
    assert_eq!(unpack(&pack(&events)).unwrap(), events);
    for packed in events.chunks(1).map(pack) {
        assert!((1..packed.len()).all(|end| unpack(&packed[..end]).is_none()));
    }
}
