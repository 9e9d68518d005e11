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

/// `SmallVec`'s own way of collecting is made for long lists, and takes 80 instructions to start.
impl<T> FromIterator<T> for Few<T> {
    #[inline(always)]
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut few = Self::default();
        for item in items {
            few.push(item);
        }
        few
    }
}

impl<T: Clone> Clone for Few<T> {
    #[inline]
    fn clone(&self) -> Self {
        self.iter().cloned().collect()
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
