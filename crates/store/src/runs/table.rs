//! A sorted table inside a run: a B-tree that is built from the leaves up and never changed.
//!
//! A leaf is a [`Block`] of rows. An inner block has a row for each child, with its last row's numbers
//! and a [`Pointer`] for a tail. The checksum of a block is in the pointer to it, so the root's, in the
//! manifest, vouches for the whole table and also catches a block that is sound but in the wrong place.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::block::{Block, Columns};
use super::draft::Draft;
use super::file::{FileWriter, RunFile, Source, Stream};
use crate::failure::{Outcome, ensure};

/// Well above a block that ends in the largest row.
const BLOCK_BYTES_MAX: u32 = 256 << 10;
const HEIGHT_MAX: u8 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Pointer {
    offset: u64,
    bytes: u32,
    checksum: u32,
}

/// An empty table has no root.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Root {
    pointer: Pointer,
    /// The number of inner levels.
    height: u8,
}

pub struct TableWriter<const N: usize, const OPTIONAL: Columns = 0> {
    leaf: Draft<N, OPTIONAL>,
    /// The open block of each level above it.
    inner: Vec<Draft<N, OPTIONAL>>,
    packed: Vec<u8>,
}

impl<const N: usize, const OPTIONAL: Columns> TableWriter<N, OPTIONAL> {
    pub fn new() -> Self {
        Self { leaf: Draft::new(), inner: Vec::new(), packed: Vec::new() }
    }

    /// The numbers must not fall.
    #[inline(always)]
    pub fn push(
        &mut self,
        file: &mut FileWriter,
        numbers: [u64; N],
        tail: &[u8],
    ) -> io::Result<()> {
        if self.leaf.push(numbers, tail) { self.close(file, 0) } else { Ok(()) }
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

    pub fn finish(mut self, file: &mut FileWriter) -> io::Result<Option<Root>> {
        let mut level = 0;
        while level < self.inner.len() {
            self.close(file, level)?;
            level += 1;
        }
        Ok(self.write(file, level)?.map(|(pointer, _)| Root { pointer, height: level as u8 }))
    }
}

fn write_block(file: &mut FileWriter, block: &[u8]) -> io::Result<Pointer> {
    let (offset, bytes) = (file.offset(), block.len() as u32);
    assert!(bytes <= BLOCK_BYTES_MAX, "a row is too large to be read back");
    file.append(block)?;
    Ok(Pointer { offset, bytes, checksum: crc32fast::hash(block) })
}

#[derive(Clone)]
struct Level<const N: usize> {
    /// Which block `block` is a checked copy of.
    pointer: Option<Pointer>,
    block: Block<N>,
    at: usize,
}

impl<const N: usize> Level<N> {
    /// Reads a block and checks it, unless it is the one at hand.
    fn load(
        &mut self,
        source: Source,
        stream: Option<&mut Stream>,
        pointer: Pointer,
    ) -> io::Result<()> {
        if self.pointer.take() != Some(pointer) {
            let possible = (1..=BLOCK_BYTES_MAX).contains(&pointer.bytes);
            ensure(possible, "a block has an impossible length").in_file(&source.file.path)?;
            let bytes = self.block.room(pointer.bytes as usize);
            match stream {
                Some(stream) => stream.read(source.file, pointer.offset, bytes)?,
                None => source.read(pointer.offset, bytes)?,
            }
            let holds =
                ensure(crc32fast::hash(bytes) == pointer.checksum, "a block fails its checksum");
            holds.and_then(|()| self.block.parse()).in_file(&source.file.path)?;
        }
        (self.pointer, self.at) = (Some(pointer), 0);
        Ok(())
    }

    fn child(&self) -> io::Result<Pointer> {
        borsh::from_slice(self.block.tail(self.at))
    }
}

fn last_row<const N: usize>(block: &Block<N>) -> usize {
    block.rows() - 1
}

/// A place in a table. It keeps the blocks from the root to its leaf, so a seek near the last one
/// reads nothing.
pub struct Cursor<const N: usize> {
    root: Option<Root>,
    /// The leaf first.
    levels: Vec<Level<N>>,
    /// `None` past the end, before the first seek and after an error.
    numbers: Option<[u64; N]>,
    /// For the leaves of a table that is read whole.
    stream: Option<Stream>,
}

impl<const N: usize> Cursor<N> {
    pub fn new(root: Option<Root>) -> Self {
        Self { root, levels: Vec::new(), numbers: None, stream: None }
    }

    /// For a cursor that will go through all of the table.
    pub fn streaming(self, file: &RunFile) -> io::Result<Self> {
        Ok(Self { stream: Stream::open(file)?, ..self })
    }

    #[inline]
    pub fn numbers(&self) -> Option<&[u64; N]> {
        self.numbers.as_ref()
    }

    #[inline]
    pub fn row(&self) -> Option<([u64; N], &[u8])> {
        self.numbers.map(|numbers| (numbers, self.levels[0].block.tail(self.levels[0].at)))
    }

    /// Moves to the first row at or above `key`.
    pub fn seek(&mut self, source: Source, key: &[u64; N]) -> io::Result<()> {
        if self.numbers.take().is_some() {
            let leaf = &mut self.levels[0];
            leaf.at = leaf.block.search(key);
            if 0 < leaf.at && leaf.at < leaf.block.rows() {
                leaf.block.read_row(leaf.at, self.numbers.insert([0; N]));
                return Ok(());
            }
        }
        let Some(Root { pointer, height }) = self.root else { return Ok(()) };
        ensure(height <= HEIGHT_MAX, "a table has an impossible height")?;
        let unread = Level { pointer: None, block: Block::empty(), at: 0 };
        self.levels.resize(usize::from(height) + 1, unread);
        self.descend(source, height.into(), pointer, |block| block.search(key))
    }

    /// Moves to the last row below `key`.
    pub fn seek_below(&mut self, source: Source, key: &[u64; N]) -> io::Result<()> {
        self.seek(source, key)?;
        match self.root.filter(|_| self.numbers.is_none()) {
            Some(root) => self.descend(source, root.height.into(), root.pointer, last_row),
            None => self.retreat(source),
        }
    }

    pub fn retreat(&mut self, source: Source) -> io::Result<()> {
        let had_row = self.numbers.take().is_some();
        let lowest = self.levels.iter_mut().enumerate().find(|(_, level)| level.at > 0);
        let Some((number, level)) = lowest.filter(|_| had_row) else { return Ok(()) };
        level.at -= 1;
        if number == 0 {
            level.block.read_row(level.at, self.numbers.insert([0; N]));
            return Ok(());
        }
        let child = level.child()?;
        self.descend(source, number - 1, child, last_row)
    }

    /// `pick` chooses the row to follow in each block.
    fn descend(
        &mut self,
        source: Source,
        top: usize,
        mut pointer: Pointer,
        pick: impl Fn(&Block<N>) -> usize,
    ) -> io::Result<()> {
        for (number, level) in self.levels[..=top].iter_mut().enumerate().rev() {
            match number {
                0 => level.load(source, self.stream.as_mut(), pointer)?,
                _ => level.load(source.sparsely(), None, pointer)?,
            }
            level.at = pick(&level.block);
            if level.at == level.block.rows() {
                break;
            } else if number == 0 {
                level.block.read_row(level.at, self.numbers.insert([0; N]));
            } else {
                pointer = level.child()?;
            }
        }
        Ok(())
    }

    #[inline(always)]
    pub fn advance(&mut self, source: Source) -> io::Result<()> {
        let Some(numbers) = &mut self.numbers else { return Ok(()) };
        let leaf = &mut self.levels[0];
        leaf.at += 1;
        if leaf.at == leaf.block.rows() {
            return self.next_leaf(source);
        }
        leaf.block.read_row(leaf.at, numbers);
        Ok(())
    }

    #[inline(never)]
    fn next_leaf(&mut self, source: Source) -> io::Result<()> {
        self.numbers = None;
        for number in 1..self.levels.len() {
            let level = &mut self.levels[number];
            level.at += 1;
            if level.at < level.block.rows() {
                let child = level.child()?;
                return self.descend(source, number - 1, child, |_| 0);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::cache::Patience::Wait;
    use crate::runs::RunFolder;
    use crate::testing::mutations;

    /// How long each row's tail is.
    type Tails = fn(u32) -> usize;
    const TAILS: [Tails; 3] = [|_| 200, |row| row as usize % 3 * 150, |_| 0];

    fn folder() -> (tempfile::TempDir, Arc<RunFolder>) {
        let temporary = tempfile::tempdir().unwrap();
        std::fs::create_dir(temporary.path().join(crate::folder::BOOKS)).unwrap();
        let folder = RunFolder::open(
            &crate::system::linux(),
            temporary.path(),
            0,
            Arc::default(),
            Arc::default(),
        )
        .unwrap();
        (temporary, folder)
    }

    /// The first numbers are the even ones. The second are optional, and take every width and shift.
    fn row_of(row: u32, tails: Tails) -> ([u64; 2], Vec<u8>) {
        let (random, block) = (meridian_model::scatter(row.into()), row / 115);
        let second = (random >> (block % 64) << (block % 5)) * u64::from(random % 7 >= 3);
        ([2 * u64::from(row), second], vec![row as u8; tails(row)])
    }

    fn write_table(file: &mut FileWriter, tails: Tails, rows: u32) -> Option<Root> {
        let mut table = TableWriter::<2, 0b10>::new();
        for (numbers, tail) in (0..rows).map(|row| row_of(row, tails)) {
            table.push(file, numbers, &tail).unwrap();
        }
        table.finish(file).unwrap()
    }

    #[test]
    fn seeks_and_scans_agree_with_the_rows_at_every_shape_of_tree() {
        let (_temporary, folder) = folder();
        // A leaf holds 23 rows with the long tails or 576 with none, and an inner block 192 children.
        for rows in [0, 1, 22, 23, 24, 46, 576, 577, 4_415, 4_416, 4_417, 4_439, 4_440, 9_000] {
            for tails in TAILS {
                let mut file = folder.create(0, 0).unwrap();
                let mut cursor = Cursor::new(write_table(&mut file, tails, rows));
                let reader = file.reader().unwrap();
                let reader = reader.source(Wait);
                let found = |cursor: &Cursor<2>| cursor.row().map(|row| (row.0, row.1.to_vec()));
                let expected = |row: u32| (row < rows).then(|| row_of(row, tails));
                cursor.seek(reader, &[0, 0]).unwrap();
                for row in 0..=rows {
                    assert_eq!(found(&cursor), expected(row));
                    cursor.advance(reader).unwrap();
                }
                cursor.seek_below(reader, &[u64::MAX; 2]).unwrap();
                for row in (0..rows).rev().chain([rows]) {
                    assert_eq!(found(&cursor), expected(row));
                    cursor.retreat(reader).unwrap();
                }
                let keys = 2 * rows + 2;
                for key in (0..keys).chain((0..500).map(|step| step * 7_919 % keys)) {
                    cursor.seek(reader, &[key.into(), 0]).unwrap();
                    assert_eq!(found(&cursor), expected(key.div_ceil(2)));
                    cursor.seek_below(reader, &[key.into(), 0]).unwrap();
                    let below = key.div_ceil(2).min(rows).checked_sub(1);
                    assert_eq!(found(&cursor), below.and_then(expected));
                    cursor.seek(reader, &[key.into(), u64::MAX]).unwrap();
                    assert_eq!(found(&cursor), expected(key / 2 + 1));
                }
            }
        }
    }

    /// Each mutant gets a true checksum, so that the parsing behind the checksum is reached.
    #[test]
    fn mutated_blocks_never_panic() {
        let (_temporary, folder) = folder();
        for (tails, rows) in TAILS.into_iter().flat_map(|tails| [(tails, 3), (tails, 90)]) {
            let mut file = folder.create(0, 0).unwrap();
            let root = write_table(&mut file, tails, rows).unwrap();
            let mut block = vec![0; root.pointer.bytes as usize];
            file.reader().unwrap().source(Wait).read(root.pointer.offset, &mut block).unwrap();
            let mutants: Vec<_> = mutations(&block, 3_000)
                .map(|mutant| Root { pointer: write_block(&mut file, &mutant).unwrap(), ..root })
                .collect();
            let reader = file.reader().unwrap();
            let reader = reader.source(Wait);
            let read = |mutant: &Root| {
                let mut cursor = Cursor::new(Some(*mutant));
                for key in [0, 3, 99, u64::MAX] {
                    cursor.seek(reader, &[key, 0])?;
                    while cursor.row().is_some() {
                        cursor.advance(reader)?;
                    }
                }
                io::Result::Ok(())
            };
            assert!(mutants.iter().filter(|mutant| read(mutant).is_err()).count() > 0);
        }
    }
}
