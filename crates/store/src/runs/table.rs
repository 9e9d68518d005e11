//! A sorted table inside a run: a B-tree that is built from the leaves up and never changed.
//!
//! A leaf is a [`Block`] of rows. An inner block has a row for each child, with its last row's numbers
//! and a [`Pointer`] for a tail. The checksum of a block is in the pointer to it, so the root's, in the
//! manifest, vouches for the whole table and also catches a block that is sound but in the wrong place.
//!
//! A leaf may lie in one of the run's [parts](super::parts). The last numbers of its rows then count only relative to
//! its parent's copy of the last row. So a merge can change a wallet's running sums without writing the leaf.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meridian_engine::debit_of;
use meridian_model::sizes;

use super::block::Block;
use super::file::{RunFile, Source, Stream};
use super::parts::IN_PARTS;
use super::rows::PostingRow;
use crate::cache::Patience;
use crate::codec::{Input, put_signed, put_unsigned, sign};
use crate::failure::{Outcome, ensure};

pub const BLOCK_BYTES_MAX: u32 = sizes::BLOCK_BYTES_MAX as u32;
const HEIGHT_MAX: u8 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pointer {
    pub offset: u64,
    pub bytes: u32,
    pub checksum: u32,
}

impl Pointer {
    fn is_in_part(self) -> bool {
        self.offset >= IN_PARTS
    }
}

/// An empty table has no root.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Root {
    pub pointer: Pointer,
    /// The number of inner levels.
    pub height: u8,
}

/// What a leaf of postings debits. It ends the tail of the leaf's row in its parent, from format 29 on.
#[derive(Clone, Copy)]
pub struct LeafDebits {
    /// In all the table's earlier leaves, of any wallet.
    pub before: u128,
    pub own: u128,
}

impl LeafDebits {
    pub fn put(self, tail: &mut Vec<u8>) {
        for sum in [self.before, self.own] {
            put_unsigned(tail, (sum >> 64) as u64);
            put_unsigned(tail, sum as u64);
        }
    }

    fn of(mut rest: Input) -> io::Result<Option<Self>> {
        if rest.0.is_empty() {
            return Ok(None);
        }
        let mut sum =
            || io::Result::Ok(u128::from(rest.unsigned()?) << 64 | u128::from(rest.unsigned()?));
        Ok(Some(Self { before: sum()?, own: sum()? }))
    }
}

/// A leaf in a part, as its parent knows it. That is enough for a merge to pass it on.
#[derive(Clone, Copy)]
pub struct SharedLeaf<const N: usize> {
    pub pointer: Pointer,
    /// What its rows add to [`Digests::sum`](super::write::Digests::sum).
    pub digest: u64,
    /// The first two numbers of its first row and the last, with zeros between. So it is not above that row.
    pub first: [u64; N],
    pub last: [u64; N],
    pub debits: Option<LeafDebits>,
}

impl<const N: usize> SharedLeaf<N> {
    const KEPT_OF_FIRST: [usize; 3] = [0, if N > 1 { 1 } else { 0 }, N - 1];

    /// Without its debits.
    pub fn tail(&self) -> io::Result<Vec<u8>> {
        let mut tail = borsh::to_vec(&(self.pointer, self.digest))?;
        for column in Self::KEPT_OF_FIRST {
            put_signed(&mut tail, self.last[column].wrapping_sub(self.first[column]) as i64);
        }
        Ok(tail)
    }

    fn of(last: [u64; N], mut tail: &[u8]) -> io::Result<Self> {
        let (pointer, digest) = BorshDeserialize::deserialize(&mut tail)?;
        let (mut first, mut rest) = ([0; N], Input(tail));
        for column in Self::KEPT_OF_FIRST {
            first[column] = last[column].wrapping_sub(rest.signed()? as u64);
        }
        Ok(Self { pointer, digest, first, last, debits: LeafDebits::of(rest)? })
    }

    /// Adds to the last number of all its rows.
    pub fn rebased(mut self, by: u64) -> Self {
        self.first[N - 1] = self.first[N - 1].wrapping_add(by);
        self.last[N - 1] = self.last[N - 1].wrapping_add(by);
        self
    }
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
            let (bytes, (source, offset)) =
                (self.block.room(pointer.bytes as usize), source.locate(pointer.offset)?);
            match stream.filter(|_| !pointer.is_in_part()) {
                Some(stream) => stream.read(source.file, offset, bytes)?,
                None => source.read(offset, bytes)?,
            }
            let holds =
                ensure(crc32fast::hash(bytes) == pointer.checksum, "a block fails its checksum");
            holds.and_then(|()| self.block.parse()).in_file(&source.file.path)?;
        }
        (self.pointer, self.at) = (Some(pointer), 0);
        Ok(())
    }

    fn child(&self) -> io::Result<Pointer> {
        Pointer::deserialize(&mut self.block.tail(self.at))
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
    /// Whether it stops before each leaf in a part, and the one before which it has.
    is_lazy: bool,
    unread: Option<SharedLeaf<N>>,
}

impl<const N: usize> Cursor<N> {
    pub fn new(root: Option<Root>) -> Self {
        Self { root, levels: Vec::new(), numbers: None, stream: None, is_lazy: false, unread: None }
    }

    /// For a cursor that will go through all of the table.
    pub fn streaming(self, file: &RunFile) -> io::Result<Self> {
        Ok(Self { stream: Stream::open(file)?, ..self })
    }

    /// For a merge, which goes from the first row on. At an [unread](Self::unread) leaf its numbers are
    /// [`SharedLeaf::first`], and it must open or pass that leaf.
    pub fn lazy(self) -> Self {
        Self { is_lazy: true, ..self }
    }

    #[inline]
    pub fn unread(&self) -> Option<&SharedLeaf<N>> {
        self.unread.as_ref()
    }

    pub fn open_leaf(&mut self, source: Source) -> io::Result<()> {
        let leaf = self.unread.take().expect("it is at an unread leaf");
        self.numbers = None;
        self.load_leaf(source.sparsely(), leaf.pointer)?;
        self.levels[0].block.read_row(0, self.numbers.insert([0; N]));
        Ok(())
    }

    pub fn pass_leaf(&mut self, source: Source) -> io::Result<()> {
        self.unread = None;
        self.next_leaf(source)
    }

    #[inline]
    pub fn numbers(&self) -> Option<&[u64; N]> {
        self.numbers.as_ref()
    }

    #[inline]
    pub fn row(&self) -> Option<([u64; N], &[u8])> {
        self.numbers.map(|numbers| (numbers, self.levels[0].block.tail(self.levels[0].at)))
    }

    /// Some columns that are not optional, of its row and the later ones in its leaf.
    #[inline(always)]
    pub fn rest_of_leaf<const M: usize>(
        &self,
        columns: [usize; M],
    ) -> Option<impl Iterator<Item = [u64; M]>> {
        self.numbers.map(|_| self.levels[0].block.columns_from(self.levels[0].at, columns))
    }

    /// Starts the disk on all the later leaves that share its leaf's parent, which would else be read one after
    /// another. `hinted` is the parent for which that was last done.
    pub fn hint_at_leaves(&self, file: &RunFile, hinted: &mut Option<Pointer>) {
        let Some(parent) = self.levels.get(1).filter(|it| it.pointer != *hinted) else { return };
        let mut buffer = vec![];
        for mut tail in (parent.at + 1..parent.block.rows()).map(|row| parent.block.tail(row)) {
            if let Ok(Pointer { offset, bytes, .. }) = Pointer::deserialize(&mut tail) {
                buffer.resize(bytes.min(BLOCK_BYTES_MAX) as usize, 0);
                // The read that waits for it will meet any error again.
                let _ = file.source(Patience::CacheOnly).read(offset, &mut buffer);
            }
        }
        *hinted = parent.pointer;
    }

    /// Passes so many of the [rest of its leaf](Self::rest_of_leaf).
    pub fn skip(&mut self, rows: usize, source: Source) -> io::Result<()> {
        let Some(more) = rows.checked_sub(1) else { return Ok(()) };
        self.levels[0].at += more;
        self.advance(source)
    }

    /// All its rows whose first numbers are below this are at hand. None past the end.
    #[inline]
    pub fn horizon(&self) -> Option<u64> {
        let (first, leaf) = (self.numbers?[0], &self.levels[0].block);
        Some(if self.unread.is_some() { first } else { leaf.first_number(last_row(leaf)) })
    }

    /// Passes the rows whose first numbers are below `end`, which is not above its horizon, and appends their numbers.
    pub fn take_below(&mut self, end: u64, rows: &mut Vec<[u64; N]>) {
        if let Some(numbers) = self.numbers.as_mut().filter(|it| it[0] < end) {
            let Level { block, at, .. } = &mut self.levels[0];
            let is_below = |&row: &usize| block.first_number(row) < end;
            let next = *at + (*at..last_row(block)).take_while(is_below).count();
            block.read_rows(std::mem::replace(at, next)..next, rows);
            block.read_row(next, numbers);
        }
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
        for level in self.levels[1..=top].iter_mut().rev() {
            level.load(source.sparsely(), None, pointer)?;
            level.at = pick(&level.block);
            if level.at == level.block.rows() {
                return Ok(());
            }
            pointer = level.child()?;
        }
        if let Some(Level { block, at, .. }) =
            self.levels.get(1).filter(|_| self.is_lazy && pointer.is_in_part())
        {
            let mut last = [0; N];
            block.read_row(*at, &mut last);
            self.numbers = Some(self.unread.insert(SharedLeaf::of(last, block.tail(*at))?).first);
            return Ok(());
        }
        self.load_leaf(source, pointer)?;
        let leaf = &mut self.levels[0];
        leaf.at = pick(&leaf.block);
        if leaf.at < leaf.block.rows() {
            leaf.block.read_row(leaf.at, self.numbers.insert([0; N]));
        }
        Ok(())
    }

    fn load_leaf(&mut self, source: Source, pointer: Pointer) -> io::Result<()> {
        let (leaf, above) = self.levels.split_first_mut().expect("it has been sought");
        leaf.load(source, self.stream.as_mut(), pointer)?;
        if let Some(parent) = above.first().filter(|_| pointer.is_in_part()) {
            leaf.block.rebase(parent.block.last_number(parent.at));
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

impl Cursor<7> {
    /// In a table of postings, the debits of all rows before its own. None if the table has no such sums.
    pub fn debits_before(&self) -> io::Result<Option<u128>> {
        let Some((leaf, above)) = self.levels.split_first() else { return Ok(None) };
        let mut before = 0;
        if let Some(Level { block, at, .. }) = above.first() {
            let (tail, mut rest) = (block.tail(*at), block.tail(*at));
            let debits = match Pointer::deserialize(&mut rest)?.is_in_part() {
                true => SharedLeaf::of([0; 7], tail)?.debits,
                false => LeafDebits::of(Input(rest))?,
            };
            let Some(debits) = debits else { return Ok(None) };
            before = debits.before;
        }
        Ok(Some(before.wrapping_add(leaf.debits_below(leaf.at))))
    }

    /// Passes a posting, and returns what it debits.
    #[inline]
    pub fn pass_debit(&mut self, source: Source) -> io::Result<u128> {
        let Some(&[slot, .., sum]) = self.numbers() else { return Ok(0) };
        self.advance(source)?;
        Ok(debit_of(sign(sum).wrapping_sub(PostingRow::remaining(self.numbers(), slot))))
    }

    /// Of all rows of the [unread](Self::unread) leaf but its last, whose change only the next row tells.
    pub fn read_debits_of_leaf(&self, source: Source) -> io::Result<u128> {
        let unread = self.unread.expect("it is at an unread leaf");
        let mut leaf = Level::<7> { pointer: None, block: Block::empty(), at: 0 };
        leaf.load(source, None, unread.pointer)?;
        Ok(leaf.debits_below(last_row(&leaf.block)))
    }
}

impl Level<7> {
    fn debits_below(&self, end: usize) -> u128 {
        let mut rows = self.block.columns_from(0, PostingRow::SLOT_TIME_AND_SUM);
        let Some(mut row) = rows.next() else { return 0 };
        let debit = |next @ [next_slot, _, rest]: [u64; 3]| {
            let [slot, _, sum] = std::mem::replace(&mut row, next);
            debit_of(sign(sum).wrapping_sub(if slot == next_slot { sign(rest) } else { 0 }))
        };
        rows.take(end).map(debit).sum()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::cache::Patience::Wait;
    use crate::runs::RunFolder;
    use crate::runs::file::FileWriter;
    use crate::runs::write::{Output, TableWriter, write_block};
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

    fn write_table(file: FileWriter, tails: Tails, rows: u32) -> (Option<Root>, FileWriter) {
        let (mut table, mut out) = (TableWriter::<2, 0b10>::new(None), Output::new(file));
        for (numbers, tail) in (0..rows).map(|row| row_of(row, tails)) {
            table.push(&mut out, numbers, &tail).unwrap();
        }
        (table.finish(&mut out).unwrap(), out.file)
    }

    #[test]
    fn seeks_and_scans_agree_with_the_rows_at_every_shape_of_tree() {
        let (_temporary, folder) = folder();
        // A leaf holds 23 rows with the long tails or 576 with none, and an inner block 192 children.
        for rows in [0, 1, 22, 23, 24, 46, 576, 577, 4_415, 4_416, 4_417, 4_439, 4_440, 9_000] {
            for tails in TAILS {
                let (root, mut file) = write_table(folder.create(0, 0).unwrap(), tails, rows);
                let mut cursor = Cursor::new(root);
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
            let (root, mut file) = write_table(folder.create(0, 0).unwrap(), tails, rows);
            let root = root.unwrap();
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
