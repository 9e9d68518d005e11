//! One recorder's records, packed so that a hundred million of them fit in a few gigabytes.

use crate::format::packed::Chunk;
use crate::{Record, Setup};

#[derive(Clone, Debug)]
pub struct History {
    pub setup: Setup,
    pub(crate) chunks: Vec<Chunk>,
}

impl History {
    pub fn new(setup: Setup) -> Self {
        Self { setup, chunks: Vec::new() }
    }

    /// Panics if the answer is not of a kind that the request can get.
    pub fn push(&mut self, record: &Record) {
        assert!(record.is_well_formed(), "the answer does not fit the request: {record:?}");
        if self.chunks.last().is_none_or(Chunk::is_full) {
            if let Some(full) = self.chunks.last_mut() {
                full.seal();
            }
            self.chunks.push(Chunk::starting_near(record));
        }
        self.chunks.last_mut().expect("a chunk has room").push(record);
    }

    /// Takes over the records of another thread that read the same counter.
    pub fn absorb(&mut self, other: Self) {
        self.chunks.extend(other.chunks);
    }

    pub fn records(&self) -> impl Iterator<Item = Record> {
        self.chunks.iter().flat_map(|chunk| chunk.records().map(|(_, record)| record))
    }
}

impl Extend<Record> for History {
    fn extend<I: IntoIterator<Item = Record>>(&mut self, records: I) {
        records.into_iter().for_each(|record| self.push(&record));
    }
}
