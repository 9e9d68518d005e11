//! Where a lane keeps its calls, its batches of reads or its sections, and how it names them.

use meridian_model::{fill_vacant, prefetch_whole};
use meridian_protocol::wire::CallId;
use meridian_time::Monotonic;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::calls::Call;

/// A call's id is its slot and, above that, a count, so that a late answer finds no new call.
const SLOT_BITS: u32 = 17;
pub const CALLS_MAX: usize = 1 << SLOT_BITS;
/// The top bits say what it names.
const KIND_SHIFT: u32 = 62;

#[derive(Clone, Copy, PartialEq)]
pub enum IdKind {
    Call,
    Reads,
    Section,
    /// A transfer that began as a row of a section.
    Row,
}

impl IdKind {
    #[inline(always)]
    pub fn of(id: CallId) -> Self {
        [Self::Call, Self::Reads, Self::Section, Self::Row][(id >> KIND_SHIFT) as usize]
    }

    /// The id of this kind that has the low bits of `number`.
    #[inline(always)]
    pub fn id(self, number: u64) -> CallId {
        number & ((1 << KIND_SHIFT) - 1) | (self as u64) << KIND_SHIFT
    }
}

pub trait Numbered {
    const KIND: IdKind;
    /// So many bits below the slot are zero.
    const PLACE_BITS: u32 = 0;

    fn id(&self) -> CallId;
}

pub struct Slots<T> {
    slots: Vec<Option<T>>,
    /// For each slot, when a sweep must first look at its call. Most have left by then, and a sweep
    /// that touched them all would spend its time waiting for memory.
    look_at: Vec<Monotonic>,
    /// None of those is before this.
    first_look_at: Monotonic,
    free: Vec<u32>,
    /// About the most calls that it has lately had.
    peak: usize,
    count: u64,
}

impl<T: Numbered> Slots<T> {
    /// `count` starts at random, so that an answer to an earlier boot fits no call of this one.
    pub fn new(count: u64) -> Self {
        Self {
            slots: vec![],
            look_at: vec![],
            first_look_at: Monotonic::MAX,
            peak: 0,
            free: vec![],
            count,
        }
    }

    /// In each turn. A machine that is restored from a snapshot must not give out the ids of the undone
    /// time again, and its turns do not come in the same nanoseconds.
    #[inline]
    pub fn reseed_ids(&mut self, counter: Monotonic) {
        self.count = xxh3_64_with_seed(&counter.as_nanos().to_le_bytes(), self.count);
    }

    pub fn len(&self) -> usize {
        self.slots.len() - self.free.len()
    }

    #[inline(always)]
    pub fn insert(&mut self, look_at: Monotonic, call: impl FnOnce(CallId) -> T) -> CallId {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.look_at.push(look_at);
            self.slots.len() as u32 - 1
        }) as usize;
        if let [.., soon, _, _] = self.free[..] {
            prefetch_whole(&self.slots[soon as usize]);
        }
        (self.look_at[slot], self.first_look_at) = (look_at, self.first_look_at.min(look_at));
        self.peak = self.peak.max(self.len());
        let id = self.next_id(slot);
        fill_vacant(&mut self.slots[slot], call(id));
        id
    }

    #[inline]
    pub fn get(&mut self, id: CallId) -> Option<&mut T> {
        self.slots.get_mut(Self::slot_of(id))?.as_mut().filter(|call| call.id() == id)
    }

    #[inline]
    pub fn prefetch(&self, id: CallId) {
        self.slots.get(Self::slot_of(id)).inspect(|slot| prefetch_whole(*slot));
    }

    /// Drops the call where it lies.
    #[inline]
    pub fn remove(&mut self, id: CallId) {
        *self.vacate(id) = None;
    }

    pub fn take(&mut self, id: CallId) -> T {
        self.vacate(id).take().expect("it was there")
    }

    #[inline(always)]
    fn vacate(&mut self, id: CallId) -> &mut Option<T> {
        assert!(self.get(id).is_some(), "a call ends once");
        self.look_at[Self::slot_of(id)] = Monotonic::MAX;
        self.free.push(Self::slot_of(id) as u32);
        &mut self.slots[Self::slot_of(id)]
    }

    #[inline(always)]
    fn slot_of(id: CallId) -> usize {
        (id >> T::PLACE_BITS) as usize % CALLS_MAX
    }

    #[inline(always)]
    fn next_id(&mut self, slot: usize) -> CallId {
        self.count = self.count.wrapping_add(1);
        T::KIND.id((self.count << SLOT_BITS | slot as u64) << T::PLACE_BITS)
    }

    /// From now on every sweep looks at it.
    pub fn watch(&mut self, id: CallId) {
        self.look_at[Self::slot_of(id)] = Monotonic::ZERO;
        self.first_look_at = Monotonic::ZERO;
    }

    /// Those that are not [watched](Self::watch) are then left alone until `next`.
    pub fn due_by(&mut self, time: Monotonic, next: Monotonic) -> impl Iterator<Item = &mut T> {
        if self.first_look_at <= time {
            self.first_look_at = self.look_at.iter().copied().min().unwrap_or(Monotonic::MAX);
        }
        let look_at = if self.first_look_at <= time { &mut self.look_at[..] } else { &mut [] };
        let slots = self.slots.iter_mut().zip(look_at);
        slots.filter(move |(_, look_at)| **look_at <= time).filter_map(move |(slot, look_at)| {
            if *look_at > Monotonic::ZERO {
                *look_at = next.max(*look_at);
            }
            slot.as_mut()
        })
    }

    /// After a burst, gathers the calls to come at the front, so that sweeps become short again.
    pub fn tidy(&mut self) {
        // A busy lane may have no calls between two batches.
        self.peak = self.len().max(self.peak / 2);
        if self.slots.len() > 1_024 && self.peak < self.slots.len() / 8 {
            let used =
                self.look_at.iter().rposition(|&it| it < Monotonic::MAX).map_or(0, |last| last + 1);
            self.slots.truncate(used);
            self.look_at.truncate(used);
            self.free.retain(|&slot| (slot as usize) < used);
            self.free.sort_unstable_by(|a, b| b.cmp(a));
        }
    }
}

impl Slots<Call> {
    /// Gives a new id to a read that is to be made again at another timestamp, so that no earlier answer finds it.
    pub fn renumber(&mut self, id: CallId) -> CallId {
        let new = self.next_id(Self::slot_of(id));
        self.get(id).expect("it is under way").id = new;
        new
    }
}
