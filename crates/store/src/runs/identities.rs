//! Finding the decision of an identity in an archive. For a new transfer that is showing there is none.
//!
//! Merges keep runs in order of age. So "the first n decisions" names the same ones in every later
//! edition of a book, and what is known of them stays true: that a screen or a union has them, or that none is
//! this identity's. A run that has some of them and some later ones counts as unknown.

use std::cell::LazyCell;
use std::collections::VecDeque;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use meridian_engine::Decision;
use meridian_model::{Identity, TransferId};

use super::RunArchive;
use super::file::RunFile;
use super::filter::Filter;
use super::run::Run;
use super::screen::screened;
use super::sieve::Sieve;
use crate::cache::Patience;
use crate::memory::FETCHED_AT_ONCE;

/// More than a lane fetches ahead at once.
const PREFETCHED_MAX: usize = 64;
/// A lane tells of its debt after so many checks, or sooner in a small book.
const CHECKS_UNTOLD_MAX: u64 = 1_024;
/// A lane itself reads no more lines than this for one identity.
const LANE_PROBES_MAX: usize = 4;
/// After a line that was not in the page cache, it leaves so many identities to a search.
const SEARCHES_AFTER_A_MISS: u32 = 64;

/// What new transfers have spent for the lack of a screen or a union.
#[derive(Clone, Copy, Default)]
pub struct Debt {
    /// At sieves, beyond one for each.
    pub looks: u64,
    /// Of filters, each by its weight.
    pub reads: u64,
}

impl Debt {
    /// A union's own reads count a little, so that a damaged one is replaced.
    /// A search of many runs means that the book has only just come to lead, and the device cannot keep up with that.
    pub fn add_reads(&mut self, probes: &[Probe]) {
        let runs = probes.iter().filter(|probe| !probe.is_of_union).count() as u64;
        self.reads += probes.len() as u64 - runs + 16 * runs + 256 * runs.saturating_sub(2);
    }
}

/// What one reader remembers of an archive's sieves.
#[derive(Default)]
pub struct Sifter {
    /// Each run's ids and sieve, side by side and under no lock, as of so many changes.
    sieves: Vec<(RangeInclusive<TransferId>, Arc<Sieve>)>,
    changes: u64,
    /// With the number of runs that it stands for.
    screen: Option<(usize, Arc<Sieve>)>,
    /// How many the union stands for.
    united: usize,
    /// How many runs are the base and the stubs, and the highest of their ids.
    archived: (usize, TransferId),
    /// The ids of the stubs whose identities are only in the archive, by run. In `sieves` they have none.
    unsieved: Vec<(usize, RangeInclusive<TransferId>)>,
    /// The identity that was last found absent.
    absent: Option<Identity>,
    /// The hashes of those that were lately prefetched, oldest first.
    prefetched: VecDeque<(Identity, u64)>,
    debt: Debt,
    /// How many identities have asked a sieve since the debt was last taken, and how many make it due.
    checks: (u64, u64),
    searches_left: u32,
}

/// What a search of the first so many decisions has found.
pub struct Finding {
    pub identity: Identity,
    pub searched: u64,
    pub decision: Option<Decision>,
}

/// A line of a filter on disk, which will probably show that an identity is not there.
pub struct Probe<'a> {
    filter: Filter,
    file: &'a RunFile,
    hash: u64,
    is_of_union: bool,
}

impl Probe<'_> {
    pub fn may_hold(&self, patience: Patience) -> io::Result<bool> {
        self.filter.may_hold(self.file.source(patience), self.hash)
    }
}

impl Sifter {
    #[inline]
    pub fn take_debt(&mut self) -> Option<Debt> {
        (self.checks.0 > self.checks.1).then(|| {
            self.checks.0 = 0;
            std::mem::take(&mut self.debt)
        })
    }

    /// So many identities have each looked at so many sieves.
    #[inline]
    fn note_checks(&mut self, identities: u64, sieves: u64) {
        self.checks.0 += identities * sieves.min(1);
        self.debt.looks += identities * sieves.saturating_sub(1);
    }

    /// The screen, if it stands for a run whose ids reach around this one.
    #[inline]
    fn screen_for(&self, id: TransferId) -> Option<&(usize, Arc<Sieve>)> {
        let first = if id > self.archived.1 { self.archived.0 } else { 0 };
        let reaches = |runs| self.sieves[first.min(runs)..runs].iter().any(|it| it.0.contains(&id));
        self.screen.as_ref().filter(|it| reaches(it.0))
    }

    /// The runs from `first` on whose ids reach around this one, newest first, by number.
    #[inline]
    fn reaching(&self, id: TransferId, first: usize) -> impl Iterator<Item = (usize, &Sieve)> {
        let first = if id > self.archived.1 { first.max(self.archived.0) } else { first };
        let all = (first..self.sieves.len()).zip(&self.sieves[first..]).rev();
        all.filter(move |(_, (ids, _))| ids.contains(&id)).map(|(run, (_, sieve))| (run, &**sieve))
    }

    /// The same for the stubs that have no sieve.
    #[inline]
    fn reaching_unsieved(&self, id: TransferId) -> impl Iterator<Item = usize> {
        let all = if id > self.archived.1 { &[] } else { &self.unsieved[..] };
        all.iter().rev().filter(move |(_, ids)| ids.contains(&id)).map(|(run, _)| *run)
    }
}

impl RunArchive {
    pub fn decisions(&self) -> u64 {
        self.runs.iter().map(|run| run.summary.decisions).sum()
    }

    /// How many runs have nothing but the first so many decisions.
    pub(super) fn runs_within(&self, decisions: u64) -> usize {
        let fits = |left: &mut u64, run: &Arc<Run>| {
            left.checked_sub(run.summary.decisions).map(|rest| *left = rest)
        };
        self.runs.iter().scan(decisions, fits).count()
    }

    /// Whether it keeps sieves that have been replaced.
    pub fn has_outgrown(&self, sifter: &Sifter) -> bool {
        !sifter.sieves.is_empty() && sifter.changes != self.folder.sieves.changes()
    }

    #[inline]
    fn fill(&self, sifter: &mut Sifter) {
        if sifter.sieves.len() != self.runs.len() {
            sifter.changes = self.folder.sieves.changes();
            let ids = |run: &Run| run.summary.lowest_id..=run.summary.highest_id;
            sifter.sieves = self.runs.iter().map(|run| (ids(run), run.share.sieve())).collect();
            for (number, run) in self.runs[..self.first_local()].iter().enumerate() {
                sifter.archived = (number + 1, sifter.archived.1.max(run.summary.highest_id));
                if !run.has_identities() {
                    sifter.unsieved.push((number, ids(run)));
                    sifter.sieves[number].0 = RangeInclusive::new(1, 0);
                }
            }
            let union = self.union.as_ref().filter(|it| it.bare_stubs == sifter.unsieved.len());
            sifter.united = union.map_or(0, |it| self.runs_within(it.decisions));
            sifter.screen =
                self.usable_screen().map(|it| (self.runs_within(it.decisions), it.share.sieve()));
            sifter.checks.1 = CHECKS_UNTOLD_MAX.min(self.decisions() / 64);
        }
    }

    #[inline]
    pub fn prefetch_decision(&self, identity: Identity, sifter: &mut Sifter) {
        self.fill(sifter);
        let (hash, mut first) = (LazyCell::new(|| self.hasher.hash(identity)), 0);
        if let Some((runs, sieve)) = sifter.screen_for(identity.id) {
            sieve.prefetch(screened(*hash));
            first = *runs;
        }
        sifter.reaching(identity.id, first).for_each(|(_, sieve)| sieve.prefetch(*hash));
        if let Some(&hash) = LazyCell::get(&hash) {
            sifter.prefetched.truncate(PREFETCHED_MAX - 1);
            sifter.prefetched.push_back((identity, hash));
        }
    }

    /// Sets the doubts of all but those that the sieves show to be absent. There are at most [`FETCHED_AT_ONCE`].
    pub fn sift(&self, identities: &[Identity], sifter: &mut Sifter, doubts: &mut [bool]) {
        self.fill(sifter);
        let widen = |(low, high): (TransferId, TransferId), id| (low.min(id), high.max(id));
        let (low, high) = identities.iter().map(|it| it.id).fold((TransferId::MAX, 0), widen);
        let reaches = |ids: &RangeInclusive<_>| low.max(*ids.start()) <= high.min(*ids.end());
        if sifter.unsieved.iter().any(|it| reaches(&it.1)) {
            return doubts.fill(true);
        }
        let first = if low > sifter.archived.1 { sifter.archived.0 } else { 0 };
        let screened_runs = sifter.screen.as_ref().map_or(0, |it| it.0).max(first);
        let (older, newer) = sifter.sieves[first..].split_at(screened_runs - first);
        let screen = sifter.screen.as_ref().filter(|_| older.iter().any(|it| reaches(&it.0)));
        let runs = newer.iter().filter(|it| reaches(&it.0)).map(|it| &it.1);
        let count = runs.clone().count() as u64 + u64::from(screen.is_some());
        if count == 0 {
            return;
        }
        let hashes = &mut [0; FETCHED_AT_ONCE][..identities.len()];
        hashes.iter_mut().zip(identities).for_each(|(hash, &it)| *hash = self.hasher.hash(it));
        runs.for_each(|sieve| sieve.sift(hashes, doubts));
        if let Some((_, sieve)) = screen {
            hashes.iter_mut().for_each(|hash| *hash = screened(*hash));
            sieve.sift(hashes, doubts);
        }
        sifter.note_checks(identities.len() as u64, count);
    }

    /// For an identity that [`Self::sift`] has left in doubt. Reading a cached line costs far less than a search.
    pub fn is_absent_by_cache(&self, identity: Identity, sifter: &mut Sifter) -> bool {
        let Some(probes) = self.probes(identity, sifter) else {
            return matches!(
                self.decision(identity, sifter, Patience::CacheOnly, || None),
                Ok(None)
            );
        };
        if probes.is_empty() {
            return true;
        }
        if probes.len() > LANE_PROBES_MAX || sifter.searches_left > 0 {
            sifter.searches_left = sifter.searches_left.saturating_sub(1);
            return false;
        }
        self.folder.counters.filter_reads.add(probes.len() as u64);
        sifter.debt.reads += 4 * probes.iter().filter(|probe| !probe.is_of_union).count() as u64;
        probes.iter().all(|probe| {
            let read = probe.may_hold(Patience::CacheOnly);
            sifter.searches_left = if read.is_ok() { 0 } else { SEARCHES_AFTER_A_MISS };
            matches!(read, Ok(false))
        })
    }

    /// The lines that must be read before the identity is known to be absent. None if a run's whole
    /// filter has let it through already, or if the archive must be asked.
    pub fn probes(&self, identity: Identity, sifter: &mut Sifter) -> Option<Vec<Probe<'_>>> {
        self.fill(sifter);
        if sifter.reaching_unsieved(identity.id).next().is_some() {
            return None;
        }
        let (hash, mut probes) = (self.hasher.hash(identity), vec![]);
        let screen = sifter.screen.as_ref().filter(|it| !it.1.may_hold(screened(hash)));
        let mut first = screen.map_or(0, |it| it.0);
        if let Some(union) = &self.union
            && sifter.reaching(identity.id, first).any(|it| it.0 < sifter.united)
        {
            probes.push(Probe { filter: union.filter, file: &union.file, hash, is_of_union: true });
            first = sifter.united;
        }
        for (run, sieve) in sifter.reaching(identity.id, first).filter(|it| it.1.may_hold(hash)) {
            let Run { filter, file, .. } = &*self.runs[run];
            probes.push((!sieve.is_whole()).then_some(Probe {
                filter: *filter,
                file,
                hash,
                is_of_union: false,
            })?);
        }
        Some(probes)
    }

    /// `earlier` gives what is known of this identity, and is asked only if the sieves leave a doubt.
    /// With [`Patience::CacheOnly`] no filter is read, since even trying would start a read of the disk.
    #[inline]
    pub fn decision(
        &self,
        identity: Identity,
        sifter: &mut Sifter,
        patience: Patience,
        earlier: impl FnOnce() -> Option<Finding>,
    ) -> io::Result<Option<Decision>> {
        if sifter.absent == Some(identity) {
            return Ok(None);
        }
        self.fill(sifter);
        // Those before it were found in a memtable.
        let known =
            std::iter::from_fn(|| sifter.prefetched.pop_front()).find(|it| it.0 == identity);
        let hash = LazyCell::new(|| known.map_or_else(|| self.hasher.hash(identity), |it| it.1));
        let screen = sifter.screen_for(identity.id);
        let unscreened = sifter.reaching(identity.id, screen.map_or(0, |it| it.0)).count();
        let first = screen.filter(|it| !it.1.may_hold(screened(*hash))).map_or(0, |it| it.0);
        sifter.note_checks(1, unscreened as u64 + u64::from(screen.is_some()));
        let earlier = LazyCell::new(|| earlier().filter(|it| it.identity == identity));
        for (number, sieve) in sifter.reaching(identity.id, first).filter(|it| it.1.may_hold(*hash))
        {
            match &*earlier {
                Some(Finding { decision: Some(decision), .. }) => {
                    return Ok(Some(decision.clone()));
                }
                Some(finding) if number < self.runs_within(finding.searched) => break,
                _ if patience == Patience::CacheOnly && !sieve.is_whole() => {
                    return Err(io::ErrorKind::WouldBlock.into());
                }
                _ => {}
            }
            let run = &self.runs[number];
            if (sieve.is_whole() || run.filter.may_hold(run.file.source(patience), *hash)?)
                && let Some(decision) = run.decision(*hash, identity, patience)?
            {
                return Ok(Some(decision));
            }
        }
        for number in sifter.reaching_unsieved(identity.id) {
            match &*earlier {
                Some(Finding { decision: found @ Some(_), .. }) => return Ok(found.clone()),
                Some(finding) if number < self.runs_within(finding.searched) => break,
                _ => {}
            }
            let run = &self.runs[number];
            if run.filter.may_hold(run.rows(patience), *hash)?
                && let Some(decision) = run.decision(*hash, identity, patience)?
            {
                return Ok(Some(decision));
            }
        }
        sifter.absent = Some(identity);
        Ok(None)
    }
}
