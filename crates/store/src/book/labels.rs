//! What a read of names or of a key needs from the runs, so that it can be [paged in](super::paging).

use std::io;
use std::ops::Range;

use meridian_engine::labels::{KEYED_AT_ONCE, NAME_PIECES_MAX, position_keyed_by};
use meridian_engine::{Read, Slot, TallyRange};
use meridian_model::{NAMED_WALLETS, NAMES_MAX, Scan, WalletId};
use meridian_time::{Span, Timestamp};

use super::Book;
use crate::cache::Patience;
use crate::runs::{Bookmarks, RunArchive};

#[derive(Clone)]
pub enum LabelRead {
    /// So many tallies of each range of wallets.
    Names(Vec<Range<Slot>>, usize),
    /// The first tallies of a key, and their decisions.
    Key(TallyRange),
}

impl LabelRead {
    pub fn read(
        &self,
        runs: &RunArchive,
        marks: &mut Bookmarks,
        patience: Patience,
    ) -> io::Result<()> {
        match self {
            Self::Names(ranges, most) => ranges.iter().try_for_each(|slots| {
                runs.tallies(&TallyRange::names(slots.clone()), *most, marks, patience, |_, _| ())
            }),
            Self::Key(range) => {
                let mut keys = vec![];
                runs.tallies(range, KEYED_AT_ONCE, marks, patience, |key, _| keys.push(key))?;
                keys.sort_unstable();
                keys.into_iter().take(KEYED_AT_ONCE).try_for_each(|key| {
                    let identity = position_keyed_by(key).identity;
                    runs.decision(identity, &mut marks.sifter, patience, || None).map(drop)
                })
            }
        }
    }
}

impl Book {
    pub(super) fn labels_for(&self, read: Read) -> Option<LabelRead> {
        let each = |wallets: &mut dyn Iterator<Item = WalletId>| {
            let named = wallets.filter(|it| NAMED_WALLETS.contains(it));
            let slots = named.filter_map(|it| self.wallets.find(it)).map(|it| it..it + 1);
            Some(LabelRead::Names(slots.collect(), NAME_PIECES_MAX))
        };
        let all = |slots: Range<Slot>, most| {
            (!slots.is_empty()).then(|| LabelRead::Names(vec![slots], most))
        };
        match read {
            Read::Names(numbered, named) => {
                each(&mut numbered.iter().copied().chain(named.iter().map(|it| it.wallet)))
            }
            Read::Page(Scan::Name { wallet }, ..) => each(&mut [wallet].into_iter()),
            Read::Page(Scan::Keyed { key, after }, at, _) => {
                Some(LabelRead::Key(TallyRange::keyed(key, after, at)))
            }
            Read::Page(Scan::Names { from }, at, limit) => {
                all(from..self.opened_by(at), limit as usize + NAME_PIECES_MAX)
            }
            Read::Page(Scan::Feed { after }, at, limit) => {
                let first = self.opened_by(after.timestamp.max(Timestamp::ZERO) - Span::NANOSECOND);
                all(first..self.opened_by(at), (limit as usize + NAMES_MAX) * NAME_PIECES_MAX)
            }
            _ => None,
        }
    }

    /// How many wallets were. Slots are in the order of opening.
    fn opened_by(&self, at: Timestamp) -> Slot {
        let (mut low, mut high) = (0, self.wallets.len());
        // It is usually all of them.
        let mut probe = high.saturating_sub(1);
        while low < high {
            match self.wallets.account(probe).opened_at <= at {
                true => low = probe + 1,
                false => high = probe,
            }
            probe = low.midpoint(high);
        }
        low
    }
}
