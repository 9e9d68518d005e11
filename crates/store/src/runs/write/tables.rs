//! Builds a [table](crate::runs::table) from its leaves up.

use std::io;

use super::Digests;
use crate::runs::block::Columns;
use crate::runs::draft::Draft;
use crate::runs::file::FileWriter;
use crate::runs::parts::IN_PARTS;
use crate::runs::table::{BLOCK_BYTES_MAX, LeafDebits, Pointer, Root, SharedLeaf};

/// The files of a run that is being written.
pub struct Output {
    pub file: FileWriter,
    /// The run's last part, with its offset. Without one, all leaves go to the file.
    pub part: Option<(u64, FileWriter)>,
    /// A row is added before it is pushed.
    pub digests: Digests,
}

impl Output {
    pub fn new(file: FileWriter) -> Self {
        Self { file, part: None, digests: Digests::default() }
    }
}

pub struct TableWriter<const N: usize, const OPTIONAL: Columns = 0> {
    leaf: Draft<N, OPTIONAL>,
    /// The open block of each level above it.
    inner: Vec<Draft<N, OPTIONAL>>,
    packed: Vec<u8>,
    /// See [`Table::time_column`](crate::runs::run::Table::time_column).
    time_column: Option<usize>,
    /// [`Digests::sum`] before the open leaf.
    pub digest_before: u64,
    /// The same of [`Digests::debits`], in a table that has [`LeafDebits`].
    pub debits_before: Option<u128>,
}

impl<const N: usize, const OPTIONAL: Columns> TableWriter<N, OPTIONAL> {
    pub fn new(time_column: Option<usize>) -> Self {
        Self {
            leaf: Draft::new(),
            inner: Vec::new(),
            packed: Vec::new(),
            time_column,
            digest_before: 0,
            debits_before: None,
        }
    }

    /// The numbers must not fall.
    #[inline(always)]
    pub fn push(&mut self, out: &mut Output, numbers: [u64; N], tail: &[u8]) -> io::Result<()> {
        if self.leaf.push(numbers, tail) { self.close_leaf(out) } else { Ok(()) }
    }

    /// The same for all the rows of a leaf that stays where it is. It adds their digest and `debits`.
    pub fn link(&mut self, out: &mut Output, leaf: &SharedLeaf<N>, debits: u128) -> io::Result<()> {
        self.close_leaf(out)?;
        out.digests.add_shared(leaf.digest, debits);
        self.digest_before = out.digests.sum();
        self.add_leaf(out, leaf.last, leaf.tail()?)
    }

    fn add_leaf(&mut self, out: &mut Output, last: [u64; N], mut tail: Vec<u8>) -> io::Result<()> {
        if let Some(passed) = &mut self.debits_before {
            let before = std::mem::replace(passed, out.digests.debits);
            LeafDebits { before, own: out.digests.debits - before }.put(&mut tail);
        }
        self.add_child(&mut out.file, 0, last, &tail)
    }

    fn close_leaf(&mut self, out: &mut Output) -> io::Result<()> {
        let Some([first, last]) = self.leaf.first_and_last() else { return Ok(()) };
        let sum = out.digests.sum();
        let digest = sum.wrapping_sub(std::mem::replace(&mut self.digest_before, sum));
        let is_by_time = self.time_column.is_some_and(|it| first[..it] == last[..it]);
        self.leaf.pack(&mut self.packed);
        let Some((start, part)) = out.part.as_mut().filter(|_| is_by_time) else {
            let pointer = write_block(&mut out.file, &self.packed)?;
            return self.add_leaf(out, last, borsh::to_vec(&pointer)?);
        };
        let mut pointer = write_block(part, &self.packed)?;
        pointer.offset += IN_PARTS + *start;
        self.add_leaf(out, last, SharedLeaf { pointer, digest, first, last, debits: None }.tail()?)
    }

    fn close(&mut self, file: &mut FileWriter, level: usize) -> io::Result<()> {
        let Some((pointer, last)) = self.write(file, level)? else { return Ok(()) };
        self.add_child(file, level, last, &borsh::to_vec(&pointer)?)
    }

    fn add_child(
        &mut self,
        file: &mut FileWriter,
        level: usize,
        last: [u64; N],
        tail: &[u8],
    ) -> io::Result<()> {
        if self.inner.len() == level {
            self.inner.push(Draft::new());
        }
        if self.inner[level].push(last, tail) { self.close(file, level + 1) } else { Ok(()) }
    }

    /// Also returns its last row. None if it has no rows.
    fn write(
        &mut self,
        file: &mut FileWriter,
        level: usize,
    ) -> io::Result<Option<(Pointer, [u64; N])>> {
        let draft = level.checked_sub(1).map_or(&mut self.leaf, |it| &mut self.inner[it]);
        let Some([_, last]) = draft.first_and_last() else { return Ok(None) };
        draft.pack(&mut self.packed);
        Ok(Some((write_block(file, &self.packed)?, last)))
    }

    /// The root is never in a part.
    pub fn finish(mut self, out: &mut Output) -> io::Result<Option<Root>> {
        let mut level = 0;
        while level < self.inner.len() {
            if level == 0 { self.close_leaf(out) } else { self.close(&mut out.file, level) }?;
            level += 1;
        }
        Ok(self
            .write(&mut out.file, level)?
            .map(|(pointer, _)| Root { pointer, height: level as u8 }))
    }
}

pub fn write_block(file: &mut FileWriter, block: &[u8]) -> io::Result<Pointer> {
    let (offset, bytes) = (file.offset(), block.len() as u32);
    assert!(bytes <= BLOCK_BYTES_MAX, "a row is too large to be read back");
    file.append(block)?;
    Ok(Pointer { offset, bytes, checksum: crc32fast::hash(block) })
}
