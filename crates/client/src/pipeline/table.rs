//! The items under way, and the keys by which queues, timers and the wire refer to them.
//!
//! Nothing is ever removed from the middle of a queue. An item that completes or moves on leaves
//! its old keys behind, and they are recognised as stale when they come up.

const SLOT_BITS: u32 = 24;
const TRY_BITS: u32 = 12;
const TRY_ONE: u64 = 1 << SLOT_BITS;
const TRY_MASK: u64 = ((1 << TRY_BITS) - 1) << SLOT_BITS;
const TENANT_ONE: u64 = 1 << (SLOT_BITS + TRY_BITS);

const PAGE: usize = 1 << 10;
const SLOTS: usize = 1 << SLOT_BITS;
pub const ITEMS_MAX: usize = SLOTS / 2;

/// One try of one item, and its tag on the wire. From the high bits down: which of its slot's
/// tenants the item is, the try, and the slot. A slot has 2^28 tenants before a key recurs, which
/// takes hours, and no answer is that late because a silent connection is closed within seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(pub u64);

impl Key {
    pub fn is_first_try(self) -> bool {
        self.0 & TRY_MASK == 0
    }

    #[inline]
    pub fn try_number(self) -> u16 {
        ((self.0 & TRY_MASK) / TRY_ONE) as u16
    }

    fn slot(self) -> usize {
        self.0 as usize % SLOTS
    }
}

pub struct Table<V> {
    /// Kept apart from the values, so that checking a stale key touches little memory.
    current: Vec<Key>,
    /// In pages, because moving a backlog of a million to a larger array stalls the pipeline.
    values: Vec<Box<[Option<V>]>>,
    len: usize,
    /// Where the search for a free slot goes on.
    cursor: usize,
}

impl<V> Table<V> {
    pub fn new() -> Self {
        Self { current: Vec::new(), values: Vec::new(), len: 0, cursor: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Slots are dealt in address order, so that a batch's items are neighbours in memory. A free
    /// list scatters them, and a pipeline that had once fallen behind then stayed behind, waiting
    /// on its cache. At least half of the slots swept are free, so the search is short on average.
    pub fn insert(&mut self, value: V) -> Key {
        assert!(self.len < ITEMS_MAX, "the backlog is limited to this");
        let swept = 2 * self.len + 1;
        let mut slot = self.cursor;
        while slot >= swept || (slot < self.current.len() && self.value(slot).is_some()) {
            slot = if slot >= swept { 0 } else { slot + 1 };
        }
        if slot == self.current.len() {
            self.current.extend((slot..slot + PAGE).map(|slot| Key(slot as u64)));
            self.values.push((0..PAGE).map(|_| None).collect());
        }
        *self.value(slot) = Some(value);
        (self.len, self.cursor) = (self.len + 1, slot + 1);
        self.current[slot]
    }

    fn value(&mut self, slot: usize) -> &mut Option<V> {
        &mut self.values[slot / PAGE][slot % PAGE]
    }

    /// Hints that the item is about to be used.
    #[inline]
    pub fn prefetch(&self, key: Key) {
        if let Some(page) = self.values.get(key.slot() / PAGE) {
            meridian_model::prefetch(&self.current[key.slot()]);
            meridian_model::prefetch_whole(&page[key.slot() % PAGE]);
        }
    }

    /// Whether `key` is the newest try of an item that is still here.
    pub fn is_current(&self, key: Key) -> bool {
        self.current.get(key.slot()) == Some(&key)
    }

    /// The newest try of the item that has the try `key`, and is still here.
    pub fn newest(&self, key: Key) -> Key {
        self.current[key.slot()]
    }

    /// The item, by the key of any of its tries.
    pub fn get_mut(&mut self, key: Key) -> Option<&mut V> {
        let same_tenant = self.current.get(key.slot())?.0 / TENANT_ONE == key.0 / TENANT_ONE;
        self.value(key.slot()).as_mut().filter(|_| same_tenant)
    }

    /// Makes the current `key` stale, and returns the key of the item's next try.
    pub fn next_try(&mut self, key: Key) -> Key {
        let next = Key(key.0 & !TRY_MASK | key.0.wrapping_add(TRY_ONE) & TRY_MASK);
        self.current[key.slot()] = next;
        next
    }

    pub fn remove(&mut self, key: Key) -> Option<V> {
        self.get_mut(key)?;
        self.current[key.slot()] = Key((key.0 & !TRY_MASK).wrapping_add(TENANT_ONE));
        self.len -= 1;
        self.value(key.slot()).take()
    }
}
