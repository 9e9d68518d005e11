//! Small reads that share one timestamp, and the distinct wallets that they need of each group.

use meridian_model::{Few, GroupId, WalletId};
use meridian_protocol::wire::{CallId, ReadMode, Sequence, Slice};
use meridian_time::{Monotonic, Timestamp};

use crate::front::Admitted;
use crate::front::calls::Part;
use crate::front::slots::{IdKind, Numbered};

/// A wallet that comes up again within about so many others is asked for only once.
const RECENT: usize = 256;
const NONE: u16 = u16::MAX;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Kind {
    #[default]
    Strong,
    Leased,
    /// Strong reads that are made again where they have moved up to. They need no second confirmation.
    Moved,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Stage {
    #[default]
    Stamping,
    /// At the gate until the timestamp that it reads at has passed.
    Early,
    Asking,
}

pub struct Read {
    pub admitted: Admitted,
    first_use: u16,
    uses: u8,
    /// How many of those have no answer. It is zero too once the read has failed, left or gone to the gate.
    pub missing: u8,
}

/// One wallet of one read.
struct Use {
    place: u16,
    read: u16,
    /// The use of the same place before this.
    previous: u16,
}

/// A balance that a wallet has from one timestamp up to another.
#[derive(Clone, Copy)]
pub struct Known {
    pub balance: i64,
    pub from: Timestamp,
    pub until: Timestamp,
}

impl Known {
    pub const NOTHING: Self = Self { balance: 0, from: Timestamp::MAX, until: Timestamp::ZERO };

    #[inline(always)]
    pub fn is_something(&self) -> bool {
        self.from <= self.until
    }
}

pub struct Place {
    pub wallet: WalletId,
    pub known: Known,
    pub slice: u16,
    last_use: u16,
}

pub struct GroupSlice {
    pub part: Part,
    pub unanswered: u16,
}

/// A read that waits at the gate, and the place of a wallet of it that does not exist.
#[derive(Clone, Copy)]
pub struct Leaving {
    pub read: u16,
    pub at: Timestamp,
    pub unknown: Option<u16>,
}

#[derive(Default)]
pub struct Batch {
    pub id: CallId,
    pub kind: Kind,
    pub stage: Stage,
    pub arrived: Monotonic,
    pub since: Sequence,
    pub stamp: Timestamp,
    /// The highest of its reads'.
    pub deadline: Timestamp,
    pub seen: Timestamp,
    /// How many reads are still its own.
    pub unfinished: usize,
    pub reads: Vec<Read>,
    uses: Vec<Use>,
    pub places: Vec<Place>,
    pub slices: Vec<GroupSlice>,
    pub leaving: Vec<Leaving>,
}

impl Numbered for Box<Batch> {
    const KIND: IdKind = IdKind::Reads;
    const PLACE_BITS: u32 = Slice::PLACE_BITS;

    #[inline(always)]
    fn id(&self) -> CallId {
        self.id
    }
}

/// Where each wallet and group last was in a batch. Each hint is checked, so none is ever cleared.
pub struct Hints {
    places: Box<[u16; RECENT]>,
    slices: Vec<u16>,
}

impl Hints {
    pub fn new(groups: u32) -> Self {
        Self { places: Box::new([0; RECENT]), slices: vec![0; groups as usize] }
    }
}

impl Batch {
    pub fn clear(&mut self) {
        (self.deadline, self.seen) = (Timestamp::ZERO, Timestamp::ZERO);
        self.reads.clear();
        self.uses.clear();
        self.places.clear();
        self.slices.clear();
        self.leaving.clear();
    }

    #[inline(always)]
    pub fn has_room_for(&self, wallets: usize) -> bool {
        self.uses.len() + wallets <= Slice::PLACES_MAX
    }

    /// Each wallet comes with its group, and with what is known of it.
    #[inline(always)]
    pub fn add(
        &mut self,
        hints: &mut Hints,
        admitted: Admitted,
        wallets: impl Iterator<Item = (WalletId, GroupId, Known)>,
    ) {
        let (read, first_use, mut missing) = (self.reads.len() as u16, self.uses.len(), 0);
        for (wallet, group, known) in wallets {
            let hint = &mut hints.places[wallet as usize % RECENT];
            if self.places.get(usize::from(*hint)).is_none_or(|it| it.wallet != wallet) {
                *hint = self.places.len() as u16;
                let slice = match known.is_something() {
                    true => NONE,
                    false => self.join_slice(&mut hints.slices[group as usize], group),
                };
                self.places.push(Place { wallet, known, slice, last_use: NONE });
            }
            let place = &mut self.places[usize::from(*hint)];
            let previous = std::mem::replace(&mut place.last_use, self.uses.len() as u16);
            missing += u8::from(!place.known.is_something());
            self.uses.push(Use { place: *hint, read, previous });
        }
        let uses = (self.uses.len() - first_use) as u8;
        self.reads.push(Read { admitted, first_use: first_use as u16, uses, missing });
        (self.deadline, self.seen) =
            (self.deadline.max(admitted.deadline), self.seen.max(admitted.seen));
        self.unfinished += 1;
    }

    #[inline(always)]
    fn join_slice(&mut self, hint: &mut u16, group: GroupId) -> u16 {
        match self.slices.get_mut(usize::from(*hint)) {
            Some(slice) if slice.part.group == group => slice.unanswered += 1,
            _ => {
                *hint = self.slices.len() as u16;
                self.slices.push(GroupSlice { part: Part::new(group, false), unanswered: 1 });
            }
        }
        *hint
    }

    /// How many of its reads' wallets share the question of another.
    pub fn shared(&self) -> usize {
        self.uses.len() - self.places.len()
    }

    /// For each slice that `is_due`, the wallets that have no answer. The others are empty.
    pub fn fill_questions(&self, questions: &mut Vec<Slice>, is_due: impl Fn(usize) -> bool) {
        questions.extend(self.slices.iter().enumerate().map(|(at, slice)| {
            let (mut wallets, mut places) = (Few::default(), Few::default());
            if is_due(at) {
                wallets.reserve_exact(slice.unanswered.into());
                places.reserve_exact(slice.unanswered.into());
            }
            Slice { how: ReadMode::Waiting, wallets, places }
        }));
        for (place, at) in self.places.iter().zip(0..) {
            if !place.known.is_something() && is_due(place.slice.into()) {
                let question = &mut questions[usize::from(place.slice)];
                question.wallets.push(place.wallet);
                question.places.push(at);
            }
        }
    }

    /// Takes the group's answer for a place, unless it has one. Each read that waits for it goes to `each`, with the
    /// number of wallets that it still lacks.
    #[inline(always)]
    pub fn fill(
        &mut self,
        (group, place): (GroupId, u16),
        known: Known,
        mut each: impl FnMut(u16, &mut u8),
    ) {
        let Some(place) = self.places.get_mut(usize::from(place)) else { return };
        let Some(slice) = self.slices.get_mut(usize::from(place.slice)) else { return };
        if slice.part.group != group || place.known.is_something() {
            return;
        }
        slice.unanswered -= 1;
        (place.known, slice.part.answered) = (known, slice.unanswered == 0);
        let mut next = place.last_use;
        while let Some(&Use { read, previous, .. }) = self.uses.get(usize::from(next)) {
            let missing = &mut self.reads[usize::from(read)].missing;
            if *missing > 0 {
                *missing -= 1;
                each(read, missing);
            }
            next = previous;
        }
    }

    #[inline(always)]
    pub fn wallets_of(&self, read: u16) -> impl ExactSizeIterator<Item = &Place> {
        let Read { first_use, uses, .. } = self.reads[usize::from(read)];
        let uses = &self.uses[first_use.into()..][..uses.into()];
        uses.iter().map(|it| &self.places[usize::from(it.place)])
    }
}
