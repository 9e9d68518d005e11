//! The file from which a period's receipts are made.
//!
//! ```text
//! "MRDNSEAL" edition   block*   (first key, root, end of the block)*
//! ```
//!
//! A block has 1,024 events in the packed form of backups, sorted by key. It is a whole subtree, whose inner hashes
//! are worked out again when they are needed. The seal says how many blocks there are.
//! Nothing here has a checksum, since each proof is checked against the seal.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use meridian_model::feed::{Event, unpack};
use rayon::prelude::*;

use crate::outcome::{Edition, key_of, write_text};
use crate::receipt::Leaf;
use crate::sort::Sorter;
use crate::{Hash, tree};

const HEADER_BYTES: usize = 9;
/// A power of two.
const BLOCK: u64 = if cfg!(test) { 4 } else { 1_024 };
const INDEX_ROW_BYTES: usize = 72;
/// So much is hashed at once, on all cores.
const BATCH_BYTES: usize = if cfg!(test) { 1 << 10 } else { 8 << 20 };
/// No block of the largest outcomes comes near it.
const BLOCK_BYTES_MAX: u64 = 256 << 20;

fn header(edition: Edition) -> Vec<u8> {
    [&b"MRDNSEAL"[..], &[edition as u8]].concat()
}

struct Block {
    events: Vec<Event>,
    /// The key and digest of each.
    contents: Vec<(Hash, Hash)>,
    leaves: Vec<Hash>,
}

impl Block {
    fn new(packed: &[u8], edition: Edition) -> Option<Self> {
        let (events, mut text) = (unpack(packed)?, Vec::new());
        let content = |event: &Event| {
            text.clear();
            write_text(event, edition, &mut text)?;
            Some((key_of(event.position.identity), Hash::of(&text)))
        };
        let contents: Vec<_> = events.iter().map(content).collect::<Option<_>>()?;
        let leaves = contents.iter().map(|&(key, digest)| tree::leaf(key, digest)).collect();
        Some(Self { events, contents, leaves })
    }
}

#[derive(Default)]
struct Index {
    first_keys: Vec<Hash>,
    roots: Vec<Hash>,
    ends: Vec<u64>,
}

impl Index {
    fn end(&self) -> u64 {
        self.ends.last().copied().unwrap_or(HEADER_BYTES as u64)
    }

    fn write_blocks(
        &mut self,
        blocks: &mut Vec<Vec<u8>>,
        edition: Edition,
        out: &mut impl Write,
    ) -> Result<()> {
        let root = |packed: &Vec<u8>| Some(tree::root(&Block::new(packed, edition)?.leaves));
        let roots: Option<Vec<_>> = blocks.par_iter().map(root).collect();
        self.roots.extend(roots.context("a temporary file was damaged")?);
        for packed in blocks.drain(..) {
            out.write_all(&packed)?;
            self.ends.push(self.end() + packed.len() as u64);
        }
        Ok(())
    }
}

/// Returns the tree's size and root.
pub fn write(sorter: Sorter, edition: Edition, file: &File) -> Result<(u64, Hash)> {
    let (mut out, mut index) = (BufWriter::new(file), Index::default());
    let (mut size, mut last, mut batch) = (0, None, Vec::<Vec<u8>>::new());
    out.write_all(&header(edition))?;
    sorter.merge(|key, packed| {
        ensure!(
            last.replace(key) < Some(key),
            "the feed has two outcomes for the identity with the hash {key}"
        );
        if size % BLOCK == 0 {
            if batch.iter().map(Vec::len).sum::<usize>() >= BATCH_BYTES {
                index.write_blocks(&mut batch, edition, &mut out)?;
            }
            index.first_keys.push(key);
            batch.push(Vec::new());
        }
        size += 1;
        batch.last_mut().expect("one was begun").extend_from_slice(packed);
        Ok(())
    })?;
    index.write_blocks(&mut batch, edition, &mut out)?;
    for ((key, root), end) in index.first_keys.iter().zip(&index.roots).zip(&index.ends) {
        out.write_all(&[&key.0[..], &root.0, &end.to_le_bytes()].concat())?;
    }
    out.flush()?;
    Ok((size, tree::root(&index.roots)))
}

pub struct Reader {
    file: File,
    edition: Edition,
    size: u64,
    index: Index,
}

impl Reader {
    pub fn new(file: File, size: u64) -> Result<Self> {
        let (length, mut magic) = (file.metadata()?.len(), [0; HEADER_BYTES]);
        let rows = size.div_ceil(BLOCK).saturating_mul(INDEX_ROW_BYTES as u64);
        let start = length.checked_sub(rows).context("it is cut short")?;
        file.read_exact_at(&mut magic, 0)?;
        let edition = Edition::NEWEST_FIRST.into_iter().find(|&it| header(it) == magic);
        let edition = edition.context("it is no file of outcomes, or is from a later release")?;
        let (mut rows, mut index) = (vec![0; rows as usize], Index::default());
        file.read_exact_at(&mut rows, start)?;
        for row in rows.as_chunks::<INDEX_ROW_BYTES>().0 {
            index.first_keys.push(Hash(row[..32].try_into()?));
            index.roots.push(Hash(row[32..64].try_into()?));
            index.ends.push(u64::from_le_bytes(row[64..].try_into()?));
        }
        ensure!(index.end() == start, "it has another length than it was written with");
        Ok(Self { file, edition, size, index })
    }

    /// The leaf with this key and its outcome's text, or else the leaves on either side of it.
    pub fn prove(&self, key: Hash) -> Result<(Vec<Leaf>, Option<String>)> {
        if self.size == 0 {
            return Ok((Vec::new(), None));
        }
        let number = self.index.first_keys.partition_point(|it| *it <= key).saturating_sub(1);
        let block = self.block(number)?;
        let first = number as u64 * BLOCK;
        match block.contents.binary_search_by_key(&key, |it| it.0) {
            Ok(place) => {
                let mut text = Vec::new();
                write_text(&block.events[place], self.edition, &mut text);
                Ok((vec![self.leaf(first + place as u64)?], Some(String::from_utf8(text)?)))
            }
            Err(place) => {
                let above = first + place as u64;
                let sides = above.saturating_sub(1)..self.size.min(above + 1);
                Ok((sides.map(|index| self.leaf(index)).collect::<Result<_>>()?, None))
            }
        }
    }

    fn leaf(&self, index: u64) -> Result<Leaf> {
        let (number, place) = ((index / BLOCK) as usize, (index % BLOCK) as usize);
        let block = self.block(number)?;
        let &(key, digest) = block.contents.get(place).context("a block is short")?;
        let path =
            [tree::path(&block.leaves, place), tree::path(&self.index.roots, number)].concat();
        Ok(Leaf { index, key, digest, path })
    }

    fn block(&self, number: usize) -> Result<Block> {
        let start = number.checked_sub(1).map_or(HEADER_BYTES as u64, |last| self.index.ends[last]);
        let length = self.index.ends[number].checked_sub(start).filter(|&it| it <= BLOCK_BYTES_MAX);
        let mut packed = vec![0; length.context("its index is damaged")? as usize];
        self.file.read_exact_at(&mut packed, start)?;
        Block::new(&packed, self.edition).context("a block is damaged")
    }
}
