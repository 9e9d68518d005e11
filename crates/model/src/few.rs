//! Short lists. `SmallVec` is wrapped because Borsh cannot encode it.

use std::io;
use std::ops::{Deref, DerefMut};

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

/// A list that needs no allocation for up to three items, which covers nearly every transfer.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Few<T>(SmallVec<[T; 3]>);

impl<T> Default for Few<T> {
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<T> Deref for Few<T> {
    type Target = SmallVec<[T; 3]>;
    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<T> DerefMut for Few<T> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

/// Spelled out, so that a short list is put together in registers. One that is pushed to and then
/// moved makes the processor wait until every earlier store has reached the cache.
impl<T: Copy> FromIterator<T> for Few<T> {
    #[inline(always)]
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut items = items.into_iter();
        let short = |three, length| Self(SmallVec::from_buf_and_len(three, length));
        let Some(a) = items.next() else { return Self::default() };
        let Some(b) = items.next() else { return short([a, a, a], 1) };
        let Some(c) = items.next() else { return short([a, b, b], 2) };
        let Some(d) = items.next() else { return short([a, b, c], 3) };
        let mut long = Vec::with_capacity(8.max(4 + items.size_hint().0));
        long.extend([a, b, c, d]);
        long.extend(items);
        Self(SmallVec::from_vec(long))
    }
}

impl<T> From<Vec<T>> for Few<T> {
    #[inline]
    fn from(items: Vec<T>) -> Self {
        Self(SmallVec::from_vec(items))
    }
}

impl<T: Copy> Clone for Few<T> {
    #[inline(always)]
    fn clone(&self) -> Self {
        self.iter().copied().collect()
    }
}

impl<T> IntoIterator for Few<T> {
    type Item = T;
    type IntoIter = smallvec::IntoIter<[T; 3]>;
    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl<T: BorshSerialize> BorshSerialize for Few<T> {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let length = u16::try_from(self.len()).map_err(|_| io::ErrorKind::InvalidInput)?;
        length.serialize(writer)?;
        self.iter().try_for_each(|item| item.serialize(writer))
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Few<T> {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut items = Self::default();
        for _ in 0..u16::deserialize_reader(reader)? {
            items.push(T::deserialize_reader(reader)?);
        }
        Ok(items)
    }
}
