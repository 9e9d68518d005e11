//! Sorts a period's outcomes by key, in bounded memory: sorted runs go to files, which are then merged.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::path::{Path, PathBuf};

use meridian_model::feed::{Event, History, Kind};
use rayon::slice::ParallelSliceMut;

use crate::Hash;
use crate::outcome::key_of;

/// About 1.3 million outcomes. So a period of a billion has fewer runs than a process may usually open files.
const RUN_BYTES: usize = if cfg!(test) { 4 << 10 } else { 128 << 20 };
const BUFFER_BYTES: usize = 64 << 10;

pub struct Sorter {
    folder: PathBuf,
    packed: Vec<u8>,
    /// Each has its range of `packed`.
    keys: Vec<(Hash, u32, u32)>,
    /// They have no names, so a kill leaves nothing behind.
    runs: Vec<Run>,
}

struct Run {
    file: BufReader<File>,
    left: usize,
}

impl Sorter {
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.into(), packed: Vec::new(), keys: Vec::new(), runs: Vec::new() }
    }

    /// Leaves out the events that are no outcomes.
    pub fn add(&mut self, events: Vec<Event>) -> io::Result<()> {
        for event in events.into_iter().filter(|it| matches!(it.kind, Kind::Decided { .. })) {
            let (key, start) = (key_of(event.position.identity), self.packed.len());
            Event { history: History::default(), ..event }.put(&mut self.packed);
            self.keys.push((key, start as u32, self.packed.len() as u32));
            if self.packed.len() + size_of_val(&self.keys[..]) >= RUN_BYTES {
                self.end_run()?;
            }
        }
        Ok(())
    }

    fn end_run(&mut self) -> io::Result<()> {
        self.keys.par_sort_unstable();
        let mut out = BufWriter::with_capacity(BUFFER_BYTES, tempfile::tempfile_in(&self.folder)?);
        let left = self.keys.len();
        for (key, start, end) in self.keys.drain(..) {
            out.write_all(&key.0)?;
            out.write_all(&(end - start).to_le_bytes())?;
            out.write_all(&self.packed[start as usize..end as usize])?;
        }
        self.packed.clear();
        let mut file = out.into_inner()?;
        file.rewind()?;
        self.runs.push(Run { file: BufReader::with_capacity(BUFFER_BYTES, file), left });
        Ok(())
    }

    /// Gives each key with its packed event, in rising order.
    pub fn merge(
        mut self,
        mut take: impl FnMut(Hash, &[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.end_run()?;
        let Self { mut runs, mut packed, .. } = self;
        let mut next = BinaryHeap::new();
        for (number, run) in runs.iter_mut().enumerate() {
            next.extend(run.next_key()?.map(|key| Reverse((key, number))));
        }
        while let Some(Reverse((key, number))) = next.pop() {
            runs[number].read_event(&mut packed)?;
            take(key, &packed)?;
            next.extend(runs[number].next_key()?.map(|key| Reverse((key, number))));
        }
        Ok(())
    }
}

impl Run {
    fn next_key(&mut self) -> io::Result<Option<Hash>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        let mut key = Hash([0; 32]);
        self.file.read_exact(&mut key.0)?;
        Ok(Some(key))
    }

    fn read_event(&mut self, packed: &mut Vec<u8>) -> io::Result<()> {
        let mut length = [0; 4];
        self.file.read_exact(&mut length)?;
        packed.resize(u32::from_le_bytes(length) as usize, 0);
        self.file.read_exact(packed)
    }
}
