//! Replays histories against the promises.
//!
//! Every answer names its timestamp, so there is no order to search for: sort, and replay once.
//! `identities` first settles what each transfer came to, `order` then compares timestamps with real
//! time, and `replay` compares each answer with the balances at its timestamp. `lookups` compares
//! what lookups said with what the senders were told.
//!
//! A violation is reported only when no behaviour of a correct ledger explains the record, given
//! that the histories hold every transfer that was sent. Known gaps: transfers left `unknown` are
//! judged a wallet at a time, even if a lookup has told their outcome, the wallets of any other
//! write that is left `unknown` are not judged at all, and a node's error bound (P4) shows only through its timestamps.
//! A check by [shares](crate::excerpt) misses more, which `crates/bench/README.md` lists.

mod identities;
mod lookups;
mod order;
pub(crate) mod postings;
mod replay;
mod report;
mod undecided;

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use meridian_model::WalletId;
use meridian_time::{Monotonic, Timestamp};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

pub use self::report::{Promise, Report, Violation};
use crate::format::packed::Chunk;
use crate::{History, Part, Record, Setup};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the histories are not of one run: their setup lines differ in {0}")]
pub struct SetupMismatch(&'static str);

impl SetupMismatch {
    const SHARE: Self = Self("`excerpt_for`; give one part's history and the excerpts for it");
}

pub fn check(histories: &[History]) -> Result<Report, SetupMismatch> {
    let lines = Lines::new(histories)?;
    let mut report = Report { share: lines.share, ..Report::new(lines.complete) };
    let transfers = identities::resolve(&lines, &mut report);
    lookups::check(&lines, &mut report);
    let events = lines.in_timestamp_order();
    let (mut ordering, mut replaying) = (Report::new(true), Report::new(true));
    rayon::join(
        || order::check(&lines, &events, &transfers, &mut ordering),
        || {
            if lines.complete {
                replay::check(&lines, &events, &transfers, &mut replaying);
            }
        },
    );
    report.absorb(ordering);
    report.absorb(replaying);
    Ok(report)
}

/// Cuts what is sorted by time into stretches of about `length`, each with whole timestamps.
fn stretches<T>(
    mut rest: &[T],
    length: usize,
    ts: impl Fn(&T) -> Timestamp,
) -> impl Iterator<Item = &[T]> {
    std::iter::from_fn(move || {
        let (head, tail) = rest.split_at(length.min(rest.len()));
        let last = ts(head.last()?);
        rest.split_off(..head.len() + tail.iter().take_while(|it| ts(it) == last).count())
    })
}

/// Where a record is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    chunk: u32,
    offset: u32,
}

/// A record that has a timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Event {
    ts: Timestamp,
    place: Place,
}

/// Numbers a counter whose readings may be compared with each other.
type Domain = usize;

/// All the histories as one.
struct Lines<'a> {
    /// The state that the replay starts from.
    setup: Setup,
    /// False if a part is missing, so that transfers are.
    complete: bool,
    /// If there are excerpts, only the balances of this part's share can be judged.
    share: Option<Part>,
    /// Those of excerpts come last, from `own_chunks` on.
    chunks: Vec<(Domain, &'a Chunk)>,
    own_chunks: usize,
    /// For each domain, the drift that its recorders vouch for.
    drift_ppm: Vec<Option<u32>>,
}

impl<'a> Lines<'a> {
    fn new(histories: &'a [History]) -> Result<Self, SetupMismatch> {
        let setups = || histories.iter().map(|history| &history.setup);
        // Of runs that followed one another, the earliest knows the start.
        let first = setups().min_by_key(|s| (s.part.is_some_and(|part| part.index > 0), s.since));
        let reuses_ids = setups().any(|setup| setup.reuses_ids);
        let setup = Setup { reuses_ids, ..first.cloned().unwrap_or_default() };
        if setups().any(|other| other.wallets != setup.wallets) {
            return Err(SetupMismatch("`wallets`"));
        }
        if setups().any(|other| other.balance != setup.balance) {
            return Err(SetupMismatch("`balance`"));
        }
        let share = setups().find_map(|setup| setup.excerpt_for);
        let is_for = |share: Part| {
            share.index < share.count
                && setups().all(|setup| setup.excerpt_for.or(setup.part) == Some(share))
        };
        if !share.is_none_or(is_for) {
            return Err(SetupMismatch::SHARE);
        }
        let parts: Vec<_> = setups().filter_map(|setup| setup.part).collect();
        let complete = parts.iter().all(|&part| {
            (0..part.count).all(|index| parts.contains(&crate::Part { index, ..part }))
        });
        let (mut clocks, mut drift_ppm, mut chunks) = (Vec::new(), Vec::new(), Vec::new());
        let (whole, excerpts): (Vec<_>, Vec<_>) =
            histories.iter().partition(|it| it.setup.excerpt_for.is_none());
        let own_chunks = whole.iter().map(|history| history.chunks.len()).sum();
        for History { setup, chunks: own } in whole.into_iter().chain(excerpts) {
            let domain =
                clocks.iter().position(|&clock| clock == &setup.clock).unwrap_or_else(|| {
                    clocks.push(&setup.clock);
                    drift_ppm.push(setup.drift_ppm);
                    clocks.len() - 1
                });
            drift_ppm[domain] = drift_ppm[domain].zip(setup.drift_ppm).map(|(a, b)| a.max(b));
            chunks.extend(own.iter().map(|chunk| (domain, chunk)));
        }
        Ok(Self { setup, complete, share, chunks, own_chunks, drift_ppm })
    }

    #[inline]
    fn judges(&self, wallet: WalletId) -> bool {
        self.share.is_none_or(|share| share.judges(wallet))
    }

    /// An excerpt's lines are counted where they were recorded.
    fn counts(&self, place: Place) -> bool {
        (place.chunk as usize) < self.own_chunks
    }

    #[inline]
    fn get(&self, place: Place) -> (Domain, Record) {
        let (domain, chunk) = self.chunks[place.chunk as usize];
        (domain, chunk.at(place.offset))
    }

    fn all(&self) -> impl ParallelIterator<Item = (Place, Domain, Record)> {
        self.chunks.par_iter().enumerate().flat_map_iter(|(index, &(domain, chunk))| {
            let place = move |offset| Place { chunk: index as u32, offset };
            chunk.records().map(move |(offset, record)| (place(offset), domain, record))
        })
    }

    fn in_timestamp_order(&self) -> Vec<Event> {
        let event = |(place, _, record): (_, _, Record)| {
            record.answer.timestamp().map(|ts| Event { ts, place })
        };
        let mut events: Vec<_> = self.all().filter_map(event).collect();
        events.par_sort_unstable();
        events
    }

    /// Whether something at `ts` happened before the history took over.
    fn predates(&self, ts: Timestamp) -> bool {
        self.setup.since.is_some_and(|since| ts <= since)
    }

    /// Whether an identity may have had requests that no line shows.
    fn has_unseen_transfers(&self) -> bool {
        !self.complete || self.setup.reuses_ids
    }

    /// For each of these moments, the highest fresh timestamp that had been answered before it.
    fn answered_before(
        &self,
        mut moments: Vec<(Domain, Monotonic)>,
    ) -> FxHashMap<(Domain, Monotonic), Timestamp> {
        if moments.is_empty() {
            return FxHashMap::default();
        }
        moments.par_sort_unstable();
        moments.dedup();
        let just_before: Vec<_> = moments.iter().map(|_| AtomicI64::new(i64::MIN)).collect();
        self.all().for_each(|(_, domain, record)| {
            let next = moments.partition_point(|&moment| moment <= (domain, record.end));
            if let Some(ts) = record.fresh_timestamp()
                && moments.get(next).is_some_and(|moment| moment.0 == domain)
            {
                just_before[next].fetch_max(ts.as_nanos(), Relaxed);
            }
        });
        let mut highest = vec![i64::MIN; self.drift_ppm.len()];
        let answered = moments.into_iter().zip(just_before).map(|(moment, ts)| {
            highest[moment.0] = highest[moment.0].max(ts.into_inner());
            (moment, Timestamp::from_nanos(highest[moment.0]))
        });
        answered.collect()
    }
}
