//! The two checksums of a whole run.
//!
//! A source can carry a CRC on from the part that its peer has. But a CRC is linear, so a client could
//! fill a sector with bytes whose loss from a staged run it would not notice. The other one is seeded
//! with a secret of the book's.

use xxhash_rust::xxh3::Xxh3;

pub struct Sums {
    pub seed: u64,
    crc: crc32fast::Hasher,
    seeded: Box<Xxh3>,
}

impl Sums {
    pub fn new(seed: u64) -> Self {
        Self { seed, crc: Default::default(), seeded: Box::new(Xxh3::with_seed(seed)) }
    }

    pub fn update(&mut self, bytes: &[u8]) {
        self.crc.update(bytes);
        self.seeded.update(bytes);
    }

    pub fn crc(&self) -> u32 {
        self.crc.clone().finalize()
    }

    pub fn seeded(&self) -> u64 {
        self.seeded.digest()
    }
}
