//! One filter in memory for all of a book's runs, so that a new transfer costs one cache miss and not one for each.
//!
//! Only a book whose new transfers ask several runs has a *screen* (`book/filters.rs`), so followers and rising ids
//! never pay for one. Each later run is added to it where it is, while the lane reads it. It is made again when
//! it has grown too full, or its share of the memory has changed much. See `journal/screens.md`.

use std::io;
use std::sync::Arc;

use super::RunArchive;
use super::filter::LINE_WORDS;
use super::run::Run;
use super::sieve::{Shape, Sieve};
use super::sieves::Share;
use crate::memory::FETCHED_AT_ONCE;

/// With memory to spare, a new screen is good until its book has three to four times the decisions.
const BYTES_PER_DECISION: u64 = 5;
/// A screen that errs less than this is kept.
const ERROR_MAX: f64 = 0.01;
/// So is one that a new one would leave with over this share of its errors.
const ERROR_RATIO_MAX: f64 = 0.7;

#[derive(Clone)]
pub struct Screen {
    /// It has the identities of so many decisions of the book, as a [union](super::Union) does.
    pub(super) decisions: u64,
    pub(super) bare_stubs: usize,
    pub(super) share: Arc<Share>,
}

/// What a screen goes by. With other bits than a filter's, an identity that gets through one is no likelier to
/// get through the other. The low bits of a hash are zeros.
#[inline(always)]
pub fn screened(hash: u64) -> u64 {
    hash | 1
}

fn add(sieve: &Sieve, hashes: &mut [u64]) {
    hashes.iter_mut().for_each(|hash| *hash = screened(*hash));
    hashes.chunks(FETCHED_AT_ONCE).for_each(|hashes| sieve.add(hashes));
}

/// Of those that fit, the one that errs least.
fn best_shape(bytes: u64, decisions: u64) -> Shape {
    let shape = |width| Shape { lines: bytes / (8 * width as u64), width };
    let shapes = [1, 2, 4, LINE_WORDS].map(shape).into_iter().filter(|it| it.lines > 0);
    let best = shapes.min_by(|a, b| a.error(decisions).total_cmp(&b.error(decisions)));
    best.unwrap_or(shape(1).halved())
}

impl RunArchive {
    pub(super) fn usable_screen(&self) -> Option<&Screen> {
        self.screen.as_ref().filter(|it| it.bare_stubs == self.bare_stubs().count())
    }

    fn unscreened_runs(&self) -> &[Arc<Run>] {
        &self.runs[self.usable_screen().map_or(0, |it| self.runs_within(it.decisions))..]
    }

    /// How many identities its screen has yet to take.
    pub fn unscreened(&self) -> u64 {
        self.unscreened_runs().iter().map(|run| run.summary.decisions).sum()
    }

    /// Brings the screen up to these runs, or makes a new one. One thread at a time may do that for a book.
    /// None if it must be tried again. `fill` may give a new one all their hashes, and returns whether it has.
    pub fn make_screen(
        &self,
        fill: impl FnOnce(&mut dyn FnMut(&mut [u64])) -> io::Result<bool>,
    ) -> io::Result<Option<Screen>> {
        let (sieves, decisions) = (&self.folder.sieves, self.decisions());
        let room = sieves.room_for_screen(self.group, decisions);
        let wanted = best_shape(room.min(decisions * BYTES_PER_DECISION), decisions);
        let old = self.usable_screen().map(|it| &it.share);
        let is_good = |sieve: &Arc<Sieve>| {
            let error = sieve.shape.error(decisions);
            sieve.shape.bytes() <= room + room / 8
                && (error < ERROR_MAX || error * ERROR_RATIO_MAX < wanted.error(decisions))
        };
        let share = old.cloned().unwrap_or_else(|| sieves.enrol(self.group, true));
        if let Some(sieve) = old.map(|it| it.sieve()).filter(is_good) {
            self.add_identities(self.unscreened_runs(), &sieve)?;
            if !sieves.is_still(&share, &sieve) {
                return Ok(None);
            }
        } else {
            let sieve = Sieve::empty(wanted);
            if !fill(&mut |hashes| add(&sieve, hashes))? {
                self.add_identities(&self.runs, &sieve)?;
            }
            sieves.replace(&share, sieve);
            self.folder.counters.screens.add(1);
        }
        Ok(Some(Screen { decisions, bare_stubs: self.bare_stubs().count(), share }))
    }

    fn add_identities(&self, runs: &[Arc<Run>], sieve: &Sieve) -> io::Result<()> {
        let mut hashes = Vec::new();
        for run in runs.iter().filter(|run| run.has_identities() && sieve.shape.width > 0) {
            let mut identities = run.hashes()?;
            while identities.numbers().is_some() {
                if let Some(leaf) = identities.rest_of_leaf([0]) {
                    hashes.extend(leaf.map(|[hash]| hash));
                }
                add(sieve, &mut hashes);
                hashes.clear();
                identities.pass_leaf(run.source())?;
                self.folder.closing.check()?;
            }
        }
        Ok(())
    }
}
