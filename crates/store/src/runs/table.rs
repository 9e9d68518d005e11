//! A sorted table inside a run: a B-tree that is built from the leaves up and never changed.
//!
//! A leaf is rows, packed by `leaf.rs`. An inner block is, for each child, its last key and a
//! [`Pointer`]. The checksum of a block is in the pointer to it, so the root's, in the manifest,
//! vouches for the whole table and also catches a block that is sound but in the wrong place.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::file::{FileWriter, RunFile, Source, Stream};
use super::leaf::{Column, Packer};
use crate::codec::{self, Input};
use crate::failure::{Outcome, ensure};

/// A block is closed once it has this much. Smaller ones make a lookup cheaper and a scan dearer.
const BLOCK_BYTES: usize = 4_096;
/// Well above a block that ends in the largest row.
pub const BLOCK_BYTES_MAX: u32 = 256 << 10;
const POINTER_BYTES: usize = 16;
const HEIGHT_MAX: u8 = 12;

/// A row is a key that sorts as bytes, and a value.
#[derive(Clone, Copy)]
pub struct Layout {
    pub key_bytes: usize,
    /// `None` if each value comes with its length.
    pub value_bytes: Option<usize>,
    /// The numbers that a row starts with: all of the key, and any part of a value of fixed length.
    pub columns: &'static [Column],
}

impl Layout {
    pub const COLUMNS_MAX: usize = 6;

    pub fn row_bytes(self) -> Option<usize> {
        Some(self.key_bytes + self.value_bytes?)
    }

    fn of_inner_blocks(self) -> Self {
        Self { value_bytes: Some(POINTER_BYTES), ..self }
    }

    /// The value of the row at `at`, as its start and end.
    #[inline]
    fn value(self, block: &[u8], at: usize) -> io::Result<(usize, usize)> {
        let mut input = Input(&block[at..]);
        input.bytes(self.key_bytes)?;
        let length = match self.value_bytes {
            Some(length) => length,
            None => input.unsigned()? as usize,
        };
        let start = block.len() - input.0.len();
        Ok((start, start + input.bytes(length)?.len()))
    }

    /// The offset of the first row at or above `key`, or the block's length.
    fn search(self, block: &[u8], key: &[u8]) -> io::Result<usize> {
        let is_below = |at: usize| block.get(at..at + self.key_bytes).is_some_and(|row| row < key);
        let Some(value_bytes) = self.value_bytes else {
            let mut at = 0;
            while is_below(at) {
                at = self.value(block, at)?.1;
            }
            return Ok(at);
        };
        let row_bytes = self.key_bytes + value_bytes;
        let (mut low, mut high) = (0, block.len() / row_bytes);
        while low < high {
            let middle = low.midpoint(high);
            if is_below(middle * row_bytes) { low = middle + 1 } else { high = middle }
        }
        Ok(low * row_bytes)
    }
}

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

pub struct TableWriter {
    layout: Layout,
    /// The open block of each level, leaves first.
    blocks: Vec<Vec<u8>>,
    packer: Packer,
}

impl TableWriter {
    pub fn new(layout: Layout) -> Self {
        Self { layout, blocks: vec![Vec::new()], packer: Packer::default() }
    }

    /// Keys must not fall. It is inlined so that the callers' fixed lengths make the copies cheap.
    #[inline(always)]
    pub fn push(&mut self, file: &mut FileWriter, key: &[u8], value: &[u8]) -> io::Result<()> {
        debug_assert_eq!(key.len(), self.layout.key_bytes);
        let leaf = &mut self.blocks[0];
        self.packer.starts.push(leaf.len());
        leaf.extend_from_slice(key);
        if self.layout.value_bytes.is_none() {
            codec::put_unsigned(leaf, value.len() as u64);
        }
        leaf.extend_from_slice(value);
        if leaf.len() >= BLOCK_BYTES { self.close(file, 0) } else { Ok(()) }
    }

    fn close(&mut self, file: &mut FileWriter, level: usize) -> io::Result<()> {
        if self.blocks.len() == level + 1 {
            self.blocks.push(Vec::new());
        }
        let (block, key_bytes) = (&self.blocks[level], self.layout.key_bytes);
        let last = match level {
            0 => *self.packer.starts.last().expect("an empty leaf is not closed"),
            _ => block.len() - key_bytes - POINTER_BYTES,
        };
        let pointer = self.write(file, level)?;
        let [block, parent, ..] = &mut self.blocks[level..] else { unreachable!() };
        parent.extend_from_slice(&block[last..last + key_bytes]);
        pointer.serialize(parent)?;
        block.clear();
        if parent.len() >= BLOCK_BYTES { self.close(file, level + 1) } else { Ok(()) }
    }

    fn write(&mut self, file: &mut FileWriter, level: usize) -> io::Result<Pointer> {
        if level > 0 {
            return write_block(file, &self.blocks[level]);
        }
        self.packer.pack(self.layout, &self.blocks[0]);
        self.packer.starts.clear();
        write_block(file, &self.packer.packed)
    }

    pub fn finish(mut self, file: &mut FileWriter) -> io::Result<Option<Root>> {
        let mut level = 0;
        while level + 1 < self.blocks.len() {
            if !self.blocks[level].is_empty() {
                self.close(file, level)?;
            }
            level += 1;
        }
        let pointer =
            (!self.blocks[level].is_empty()).then(|| self.write(file, level)).transpose()?;
        Ok(pointer.map(|pointer| Root { pointer, height: level as u8 }))
    }
}

fn write_block(file: &mut FileWriter, block: &[u8]) -> io::Result<Pointer> {
    let (offset, bytes) = (file.offset(), block.len() as u32);
    assert!(bytes <= BLOCK_BYTES_MAX, "a row is too large to be read back");
    file.append(block)?;
    Ok(Pointer { offset, bytes, checksum: crc32fast::hash(block) })
}

#[derive(Clone, Default)]
struct Level {
    /// Which block `block` is a checked copy of.
    pointer: Option<Pointer>,
    block: Vec<u8>,
    at: usize,
}

/// Reads a block and checks it.
fn read_block(
    source: Source,
    stream: Option<&mut Stream>,
    pointer: Pointer,
    block: &mut Vec<u8>,
) -> io::Result<()> {
    let possible = (1..=BLOCK_BYTES_MAX).contains(&pointer.bytes);
    ensure(possible, "a block has an impossible length").in_file(&source.file.path)?;
    block.resize(pointer.bytes as usize, 0);
    match stream {
        Some(stream) => stream.read(source.file, pointer.offset, block)?,
        None => source.read(pointer.offset, block)?,
    }
    let holds = crc32fast::hash(block) == pointer.checksum;
    ensure(holds, "a block fails its checksum").in_file(&source.file.path)
}

/// A place in a table. It keeps the blocks from the root to its leaf, so a seek near the last one
/// reads nothing.
pub struct Cursor {
    layout: Layout,
    root: Option<Root>,
    /// The leaf first.
    levels: Vec<Level>,
    /// The value's place in the leaf. `None` past the end, and before the first seek.
    value: Option<(usize, usize)>,
    /// For the leaves of a table that is read whole.
    stream: Option<Stream>,
    packer: Packer,
}

impl Cursor {
    pub fn new(layout: Layout, root: Option<Root>) -> Self {
        Self {
            layout,
            root,
            levels: Vec::new(),
            value: None,
            stream: None,
            packer: Packer::default(),
        }
    }

    /// For a cursor that will go through all of the table.
    pub fn streaming(self, file: &RunFile) -> io::Result<Self> {
        Ok(Self { stream: Stream::open(file)?, ..self })
    }

    /// The key and the value.
    #[inline]
    pub fn row(&self) -> Option<(&[u8], &[u8])> {
        let (start, end) = self.value?;
        let Level { block, at, .. } = &self.levels[0];
        Some((&block[*at..at + self.layout.key_bytes], &block[start..end]))
    }

    /// Moves to the first row at or above `key`.
    pub fn seek(&mut self, source: Source, key: &[u8]) -> io::Result<()> {
        if self.value.take().is_some() {
            let leaf = &mut self.levels[0];
            leaf.at = self.layout.search(&leaf.block, key)?;
            if 0 < leaf.at && leaf.at < leaf.block.len() {
                return self.land();
            }
        }
        let Some(Root { pointer, height }) = self.root else { return Ok(()) };
        ensure(height <= HEIGHT_MAX, "a table has an impossible height")?;
        self.levels.resize(usize::from(height) + 1, Level::default());
        self.descend(source, height.into(), pointer, key)
    }

    fn descend(
        &mut self,
        source: Source,
        top: usize,
        mut pointer: Pointer,
        key: &[u8],
    ) -> io::Result<()> {
        for number in (0..=top).rev() {
            let layout = if number == 0 { self.layout } else { self.layout.of_inner_blocks() };
            self.load(source, number, pointer)?;
            let level = &mut self.levels[number];
            if !key.is_empty() {
                level.at = layout.search(&level.block, key)?;
            }
            if level.at == level.block.len() {
                return Ok(());
            }
            if number > 0 {
                pointer = self.child(number)?;
            }
        }
        self.land()
    }

    fn load(&mut self, source: Source, number: usize, pointer: Pointer) -> io::Result<()> {
        let level = &mut self.levels[number];
        if level.pointer.take() != Some(pointer) {
            if number == 0 {
                read_block(source, self.stream.as_mut(), pointer, &mut self.packer.packed)?;
                self.packer.unpack(self.layout, &mut level.block).in_file(&source.file.path)?;
            } else {
                read_block(source.sparsely(), None, pointer, &mut level.block)?;
            }
        }
        (level.pointer, level.at) = (Some(pointer), 0);
        Ok(())
    }

    fn child(&self, level: usize) -> io::Result<Pointer> {
        let Level { block, at, .. } = &self.levels[level];
        let (start, end) = self.layout.of_inner_blocks().value(block, *at)?;
        borsh::from_slice(&block[start..end])
    }

    #[inline]
    fn land(&mut self) -> io::Result<()> {
        self.value = Some(self.layout.value(&self.levels[0].block, self.levels[0].at)?);
        Ok(())
    }

    #[inline]
    pub fn advance(&mut self, source: Source) -> io::Result<()> {
        let Some((_, end)) = self.value.take() else { return Ok(()) };
        self.levels[0].at = end;
        if end < self.levels[0].block.len() { self.land() } else { self.next_leaf(source) }
    }

    fn next_leaf(&mut self, source: Source) -> io::Result<()> {
        for number in 1..self.levels.len() {
            let level = &mut self.levels[number];
            level.at += self.layout.key_bytes + POINTER_BYTES;
            if level.at < level.block.len() {
                return self.descend(source, number - 1, self.child(number)?, &[]);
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

    const LAYOUTS: [Layout; 2] = [
        Layout { key_bytes: 4, value_bytes: Some(200), columns: &[Column::U32] },
        Layout { key_bytes: 4, value_bytes: None, columns: &[Column::U32] },
    ];

    fn folder() -> (tempfile::TempDir, Arc<RunFolder>) {
        let temporary = tempfile::tempdir().unwrap();
        std::fs::create_dir(temporary.path().join(crate::folder::BOOKS)).unwrap();
        let folder = RunFolder::open(temporary.path(), 0, Arc::default(), Arc::default()).unwrap();
        (temporary, folder)
    }

    /// The keys are the even numbers.
    fn write_table(file: &mut FileWriter, layout: Layout, rows: u32) -> Option<Root> {
        let mut table = TableWriter::new(layout);
        for row in 0..rows {
            table.push(file, &(2 * row).to_be_bytes(), &[row as u8; 200]).unwrap();
        }
        table.finish(file).unwrap()
    }

    #[test]
    fn seeks_and_scans_agree_with_the_rows_at_every_shape_of_tree() {
        let (_temporary, folder) = folder();
        // A leaf holds 20 or 21 of these rows, and an inner block 205 children.
        for rows in [0, 1, 20, 21, 22, 42, 4_100, 4_101, 4_305, 4_306, 9_000] {
            for layout in LAYOUTS {
                let mut file = folder.create(0).unwrap();
                let mut cursor = Cursor::new(layout, write_table(&mut file, layout, rows));
                let reader = file.reader().unwrap();
                let reader = reader.source(Wait);
                let found = |cursor: &Cursor| {
                    cursor.row().map(|(key, value)| (Input(key).slot().unwrap(), value[199]))
                };
                let expected = |row: u32| (row < rows).then_some((2 * row, row as u8));
                cursor.seek(reader, &[]).unwrap();
                for row in 0..=rows {
                    assert_eq!(found(&cursor), expected(row));
                    cursor.advance(reader).unwrap();
                }
                let keys = 2 * rows + 2;
                for key in (0..keys).chain((0..500).map(|step| step * 7_919 % keys)) {
                    cursor.seek(reader, &key.to_be_bytes()).unwrap();
                    assert_eq!(found(&cursor), expected(key.div_ceil(2)));
                }
            }
        }
    }

    /// Each mutant gets a true checksum, so that the parsing behind the checksum is reached.
    #[test]
    fn mutated_blocks_never_panic() {
        let (_temporary, folder) = folder();
        for (layout, rows) in LAYOUTS.into_iter().flat_map(|layout| [(layout, 3), (layout, 90)]) {
            let mut file = folder.create(0).unwrap();
            let root = write_table(&mut file, layout, rows).unwrap();
            let mut block = vec![0; root.pointer.bytes as usize];
            file.reader().unwrap().source(Wait).read(root.pointer.offset, &mut block).unwrap();
            let mutants: Vec<_> = mutations(&block, 3_000)
                .map(|mutant| Root { pointer: write_block(&mut file, &mutant).unwrap(), ..root })
                .collect();
            let reader = file.reader().unwrap();
            let reader = reader.source(Wait);
            let read = |mutant: &Root| {
                let mut cursor = Cursor::new(layout, Some(*mutant));
                for key in [&[][..], &[0, 0, 0, 3], &[0, 0, 0, 99], &[0xff; 4]] {
                    cursor.seek(reader, key)?;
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
