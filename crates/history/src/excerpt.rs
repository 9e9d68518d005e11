//! What the parts of a run must show each other, so that each history is checked where it was recorded.
//!
//! Part I of N judges the balances of its *share*: the wallets whose number is I modulo N. For that it
//! needs an *excerpt* of every other history, with the lines that bear on those wallets. A wallet's
//! region is its number modulo the regions, so a part that sends for its own region keeps most lines to itself.

use meridian_model::{Identity, WalletId};
use rayon::prelude::*;
use rustc_hash::FxHashSet;

use crate::format::packed::Chunk;
use crate::{Answer, History, Op, Part, Record, Setup};

/// What one thread goes through at a time.
const CHUNKS_AT_ONCE: usize = 64;

impl Part {
    #[inline]
    pub(crate) fn judges(self, wallet: WalletId) -> bool {
        self.count == 1 || wallet % u64::from(self.count) == u64::from(self.index)
    }
}

impl History {
    /// What the part `reader` needs of this history.
    pub fn excerpt_for(&self, reader: Part) -> Self {
        let original = |(_, record): (_, Record)| record.op.original();
        let originals: FxHashSet<_> =
            self.chunks.par_iter().flat_map_iter(Chunk::records).filter_map(original).collect();
        let empty = || Self::new(Setup { excerpt_for: Some(reader), ..self.setup.clone() });
        let excerpt = |chunks: &[Chunk]| {
            let (records, mut excerpt) = (chunks.iter().flat_map(Chunk::records), empty());
            excerpt.extend(records.filter_map(|it| self.cut_down(it.1, reader, &originals)));
            excerpt.chunks
        };
        Self {
            chunks: self.chunks.par_chunks(CHUNKS_AT_ONCE).flat_map_iter(excerpt).collect(),
            ..empty()
        }
    }

    fn cut_down(
        &self,
        mut record: Record,
        reader: Part,
        originals: &FxHashSet<Identity>,
    ) -> Option<Record> {
        let is_needed = match (&mut record.op, &mut record.answer) {
            (Op::Read { wallets, .. }, Answer::Balances(_, balances)) => {
                let judged = wallets.iter().zip(balances.iter()).filter(|it| reader.judges(*it.0));
                (*wallets, *balances) =
                    (judged.clone().map(|it| *it.0).collect(), judged.map(|it| *it.1).collect());
                !wallets.is_empty()
            }
            (Op::Wallets(wallets), _) => wallets.iter().any(|&wallet| reader.judges(wallet)),
            (Op::Read { .. } | Op::Audit, _) => false,
            // All the lines of an identity must meet.
            _ if !self.setup.has_own_ids => true,
            (Op::Lookup(_), _) | (_, Answer::Refused | Answer::Conflict) => false,
            // A capture or a void need not name its wallets.
            (Op::Apply(_), _) => true,
            (transfer @ Op::Transfer { .. }, _) => {
                transfer.legs().iter().any(|leg| reader.judges(leg.wallet))
                    || transfer.identity().is_some_and(|it| originals.contains(&it))
            }
        };
        is_needed.then_some(record)
    }
}
