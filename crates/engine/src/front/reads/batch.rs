//! Small reads that share one timestamp, and the distinct wallets that they need of each group.

use std::iter::successors;

use meridian_model::{GroupId, WalletId, fetch_all, fetch_each, prefetch_end};
use meridian_protocol::wire::{CallId, FrontRound, ReadMode, Sequence, Slice};
use meridian_time::{Monotonic, Timestamp};

use crate::front::Admitted;
use crate::front::calls::Part;
use crate::front::slots::{IdKind, Numbered};

/// A wallet that comes up again within about so many others is asked for only once.
const RECENT: usize = 256;
const PLACES_IN_A_LINE: usize = 64 / size_of::<Place>();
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

#[derive(Clone, Copy)]
pub struct Read {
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
    #[inline(always)]
    pub fn is_something(&self) -> bool {
        self.from <= self.until
    }
}

/// A distinct wallet.
#[derive(Clone, Copy)]
struct Place {
    /// That which asks for it, until it has its answer.
    slice: u16,
    last_use: u16,
}

pub struct GroupSlice {
    pub part: Part,
    pub unanswered: u16,
    /// For its first sending.
    pub round: Option<FrontRound>,
    /// Its group has stopped, and its reads have moved to that group's window.
    pub is_blamed: bool,
    /// Its leader has said that it waits for another group, so asking again would not hurry it.
    pub is_stuck: bool,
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
    /// An answer goes from its place to its uses, and from those to their reads. These three are small, so that they
    /// can be fetched whole, and what is needed only once lies apart.
    pub reads: Vec<Read>,
    uses: Vec<Use>,
    places: Vec<Place>,
    /// By read.
    pub admitted: Vec<Admitted>,
    /// By place. What is known of one that has no answer is left over from another batch.
    pub wallets: Vec<WalletId>,
    known: Vec<Known>,
    pub slices: Vec<GroupSlice>,
    pub leaving: Vec<Leaving>,
    /// By place, as far as it goes: whether its leader has said that it waits for another group.
    is_stuck: Vec<bool>,
    /// The reads of those places, while they also wait for other wallets.
    stuck_reads: Vec<u16>,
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
        self.admitted.clear();
        self.wallets.clear();
        self.uses.clear();
        self.places.clear();
        self.slices.clear();
        self.leaving.clear();
        self.is_stuck.clear();
        self.stuck_reads.clear();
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
        wallets: impl Iterator<Item = (WalletId, GroupId, Option<Known>)>,
    ) {
        let (read, first_use, mut missing) = (self.reads.len() as u16, self.uses.len(), 0);
        for (wallet, group, known) in wallets {
            let hint = &mut hints.places[wallet as usize % RECENT];
            if self.wallets.get(usize::from(*hint)) != Some(&wallet) {
                *hint = self.places.len() as u16;
                let slice = match known {
                    Some(known) => self.know(*hint, known),
                    None => self.join_slice(&mut hints.slices[group as usize], group),
                };
                self.places.push(Place { slice, last_use: NONE });
                self.wallets.push(wallet);
            }
            let place = &mut self.places[usize::from(*hint)];
            let previous = std::mem::replace(&mut place.last_use, self.uses.len() as u16);
            missing += u8::from(place.slice != NONE);
            self.uses.push(Use { place: *hint, read, previous });
        }
        let uses = (self.uses.len() - first_use) as u8;
        prefetch_end(&self.admitted);
        prefetch_end(&self.wallets);
        prefetch_end(&self.uses);
        self.admitted.push(admitted);
        self.reads.push(Read { first_use: first_use as u16, uses, missing });
        (self.deadline, self.seen) =
            (self.deadline.max(admitted.deadline), self.seen.max(admitted.seen));
        self.unfinished += 1;
    }

    /// Returns the place's slice from now on.
    #[inline(always)]
    fn know(&mut self, place: u16, known: Known) -> u16 {
        if usize::from(place) >= self.known.len() {
            self.known.resize(self.places.len() + 1, known);
        }
        self.known[usize::from(place)] = known;
        NONE
    }

    /// For places that are about to be answered.
    #[inline(always)]
    pub fn fetch(&self, places: impl ExactSizeIterator<Item = u16>) {
        if places.len() * PLACES_IN_A_LINE >= self.places.len() {
            fetch_all(&self.places);
            fetch_all(&self.uses);
            fetch_all(&self.reads);
        }
        fetch_each(places.filter_map(|it| self.known.get(usize::from(it))));
    }

    /// For reads that are about to leave.
    #[inline(always)]
    pub fn fetch_reads(&self, reads: &[u16]) {
        if reads.len() * 4 >= self.reads.len() {
            fetch_all(&self.admitted);
            return fetch_all(&self.known[..self.known.len().min(self.places.len())]);
        }
        fetch_each(reads.iter().map(|&it| &self.admitted[usize::from(it)].window));
        fetch_each(reads.iter().flat_map(|&it| self.places_of(it)).map(|it| &self.known[it]));
    }

    #[inline(always)]
    fn join_slice(&mut self, hint: &mut u16, group: GroupId) -> u16 {
        match self.slices.get_mut(usize::from(*hint)) {
            Some(slice) if slice.part.group == group => slice.unanswered += 1,
            _ => {
                *hint = self.slices.len() as u16;
                self.slices.push(GroupSlice {
                    part: Part::new(group, false),
                    unanswered: 1,
                    round: None,
                    is_blamed: false,
                    is_stuck: false,
                });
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
        fetch_all(&self.places);
        fetch_all(&self.wallets);
        questions.extend(self.slices.iter().enumerate().map(|(at, slice)| {
            let room = if is_due(at) { slice.unanswered.into() } else { 0 };
            let mut question =
                Slice { how: ReadMode::Waiting, wallets: <_>::default(), places: <_>::default() };
            question.wallets.reserve_exact(room);
            question.places.reserve_exact(room);
            question
        }));
        for ((place, &wallet), at) in self.places.iter().zip(&self.wallets).zip(0..) {
            if place.slice != NONE && is_due(place.slice.into()) {
                let question = &mut questions[usize::from(place.slice)];
                question.wallets.push(wallet);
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
        let Some(&Place { slice, last_use }) = self.places.get(usize::from(place)) else { return };
        let slice = self.slices.get_mut(usize::from(slice));
        let Some(slice) = slice.filter(|it| it.part.group == group) else { return };
        slice.unanswered -= 1;
        slice.part.answered = slice.unanswered == 0;
        self.places[usize::from(place)].slice = self.know(place, known);
        let mut next = last_use;
        while let Some(&Use { read, previous, .. }) = self.uses.get(usize::from(next)) {
            let missing = &mut self.reads[usize::from(read)].missing;
            if *missing > 0 {
                *missing -= 1;
                each(read, missing);
            }
            next = previous;
        }
    }

    /// The uses of a place that the group has yet to answer, as their reads.
    pub fn reads_of(&self, (group, place): (GroupId, u16)) -> impl Iterator<Item = u16> {
        let is_asked = |it: &&Place| {
            self.slices.get(usize::from(it.slice)).is_some_and(|it| it.part.group == group)
        };
        let last = self.places.get(usize::from(place)).filter(is_asked);
        let use_at = |at: u16| self.uses.get(usize::from(at));
        let uses =
            successors(last.and_then(|it| use_at(it.last_use)), move |it| use_at(it.previous));
        uses.map(|it| it.read)
    }

    pub fn mark_stuck(&mut self, (group, place): (GroupId, u16)) {
        let reads = Vec::from_iter(self.reads_of((group, place)));
        self.is_stuck.resize(self.places.len(), false);
        if !reads.is_empty() && !std::mem::replace(&mut self.is_stuck[usize::from(place)], true) {
            self.stuck_reads.extend(reads);
        }
    }

    #[inline(always)]
    pub fn has_stuck_reads(&self) -> bool {
        !self.stuck_reads.is_empty()
    }

    /// Those that lack only stuck wallets. One that still waits for a slow leader must keep its place in a window.
    #[cold]
    pub fn take_stuck_reads(&mut self) -> Vec<u16> {
        let is_awaited = |place: usize| self.places[place].slice != NONE && !self.is_stuck[place];
        let (waiting, stuck) =
            self.stuck_reads.iter().partition(|&&it| self.places_of(it).any(is_awaited));
        self.stuck_reads = waiting;
        stuck
    }

    #[inline(always)]
    fn places_of(&self, read: u16) -> impl ExactSizeIterator<Item = usize> {
        let Read { first_use, uses, .. } = self.reads[usize::from(read)];
        self.uses[first_use.into()..][..uses.into()].iter().map(|it| it.place.into())
    }

    pub fn wallets_of(&self, read: u16) -> impl Iterator<Item = WalletId> {
        self.places_of(read).map(|it| self.wallets[it])
    }

    /// For one whose wallets have all been answered.
    #[inline(always)]
    pub fn known_of(&self, read: u16) -> impl ExactSizeIterator<Item = Known> {
        self.places_of(read).map(|it| self.known[it])
    }
}
