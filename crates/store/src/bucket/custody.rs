//! Whether this node has its own copy of a stub's objects, and the work of checking and making it.
//!
//! A copy of a replica brings stubs, whose objects another node wrote. The receiver reads every part and
//! stores it again under a name of its own. The same walk is the scrub: a part that cannot be read is
//! taken from any other node's copy. Nothing of this is saved. The last part is written last, so after a
//! start that part shows that the others were written.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::NodeId;
use parking_lot::Mutex;

use super::{Bucket, Content, Failure, Holder, Locator, PART_CHUNKS, Sample};

/// A part counts as lost once so many reads in a row have failed. A store that fails every
/// other call does not get that far.
const READS_OF_A_LOST_PART: usize = 32;

fn insist(read: impl Fn() -> Result<(), Failure>) -> Result<(), Failure> {
    let mut reads = (1..READS_OF_A_LOST_PART).map(|_| read());
    reads.find(|it| !matches!(it, Err(Failure::Bad(_)))).unwrap_or_else(&read)
}

pub struct Custody {
    pub bucket: Arc<Bucket>,
    pub rows: Locator,
    pub totals: Locator,
    /// The node whose copy has the plain name. Before format 27 that was not recorded.
    uploader: Option<NodeId>,
    state: Mutex<State>,
}

#[derive(Clone, Default)]
pub struct State {
    /// Its own copy was found, where other nodes can read it, and has not failed since.
    pub is_held: bool,
    pub was_held: bool,
    /// A read has failed, or a peer wants to know.
    is_doubted: bool,
    /// The next part of the check that is under way. Those of the totals follow those of the rows.
    pub next: Option<u64>,
    /// That check began at the last part.
    is_glance: bool,
    /// Every part has been read, of whichever copy.
    was_read: bool,
    /// When the last check of all parts began.
    pub checked_at: Option<Duration>,
    /// Why the check is stuck at `next`, and when it last tried.
    pub failure: Option<(Failure, Duration)>,
}

impl State {
    pub fn is_urgent(&self) -> bool {
        !self.is_held || self.is_doubted
    }

    pub fn is_bad(&self) -> bool {
        self.failure.as_ref().is_some_and(|it| it.0.blames_the_object())
    }
}

impl Custody {
    /// As for a stub that a copy has brought.
    pub fn new(
        bucket: &Arc<Bucket>,
        [rows, totals]: [Locator; 2],
        uploader: Option<NodeId>,
    ) -> Arc<Self> {
        let state = Mutex::default();
        let custody = Arc::new(Self { bucket: bucket.clone(), rows, totals, uploader, state });
        bucket.note_landmark(&custody);
        custody
    }

    pub fn note_uploaded(&self) {
        let checked_at = Some(self.bucket.host.now());
        *self.state.lock() =
            State { is_held: true, was_held: true, checked_at, ..State::default() };
    }

    pub fn note_found_at_start(&self) {
        *self.state.lock() =
            State { next: Some(self.parts() - 1), is_glance: true, ..State::default() };
    }

    /// For a new stub of the same objects.
    pub fn take_over_from(&self, old: &Self) {
        *self.state.lock() = old.state();
    }

    pub fn state(&self) -> State {
        self.state.lock().clone()
    }

    /// Has all parts checked soon, unless one is failing already.
    pub fn doubt(&self) {
        let state = &mut *self.state.lock();
        if state.failure.is_none() {
            (state.is_doubted, state.is_glance, state.next) = (true, false, None);
        }
    }

    /// Has a check begin at a chunk that a read has failed on.
    pub(super) fn suspect(&self, content: Content, chunk: u64) {
        let before = if content == Content::Rows { 0 } else { self.rows.parts() };
        let state = &mut *self.state.lock();
        if !state.is_urgent() {
            let part = before + chunk / PART_CHUNKS;
            (state.is_doubted, state.next) = (true, Some(state.next.unwrap_or(part).min(part)));
        }
    }

    /// This node's copy.
    pub(super) fn own(&self) -> Result<Holder, Failure> {
        Ok(Some(self.bucket.peers()?.me()).filter(|&me| self.uploader != Some(me)))
    }

    pub fn sample(&self) -> Option<Sample> {
        Some(Sample { object: self.rows, holder: self.own().ok()?, chunk: 0 })
    }

    fn parts(&self) -> u64 {
        self.rows.parts() + self.totals.parts()
    }

    fn part(&self, number: u64) -> (Locator, u64) {
        number
            .checked_sub(self.rows.parts())
            .map_or((self.rows, number), |part| (self.totals, part))
    }

    /// Checks one part, and returns its length. It begins a check of all if none is under way.
    pub fn step(&self) -> Result<u64, Failure> {
        let now = self.bucket.host.now();
        let (number, before) = {
            let state = &mut *self.state.lock();
            if state.next.is_none() {
                state.checked_at = Some(now);
            }
            (*state.next.get_or_insert(0), state.clone())
        };
        let checked = self.check(number, &before);
        let state = &mut *self.state.lock();
        match &checked {
            // It was doubted meanwhile, and starts again.
            _ if state.next != Some(number) => {}
            Err(failure) if failure.blames_the_object() && before.is_glance => {
                (state.is_glance, state.next, state.failure) = (false, None, None);
                return Ok(0);
            }
            Err(failure) => {
                self.bucket.report(failure);
                (state.is_held, state.failure) = (false, Some((failure.clone(), now)));
            }
            Ok(_) if number + 1 < self.parts() => {
                (state.next, state.failure) = (Some(number + 1), None)
            }
            Ok(_) => {
                *state = State {
                    is_held: true,
                    was_held: true,
                    checked_at: state.checked_at,
                    ..State::default()
                }
            }
        }
        checked
    }

    fn check(&self, number: u64, state: &State) -> Result<u64, Failure> {
        let (bucket, own, (object, part)) = (&self.bucket, self.own()?, self.part(number));
        let chunks = object.chunks_of(part);
        let read_own = || bucket.examine(object, own, chunks.clone()).map(drop);
        let mut read = if state.is_glance { insist(read_own) } else { read_own() };
        if let Err(bad) = read.clone()
            && bad.blames_the_object()
            && !state.is_glance
        {
            let content = bucket.get_from_others(object, (own, bad.clone()), chunks.clone())?;
            // The read may have failed by chance, and a write may spoil what was sound.
            if state.was_held || own.is_none() {
                bucket.report(&bad);
                read = insist(read_own);
            }
            if read.as_ref().is_err_and(Failure::blames_the_object) {
                let content = content.concat();
                return bucket.store(object, own, part, &content).map(|()| content.len() as u64);
            }
        }
        read?;
        if !state.is_held && number + 1 == self.parts() {
            bucket.show_to_peers(object, own, part)?;
        }
        Ok(object.bytes_of(chunks))
    }

    /// Whether the part at which the check is stuck can be read from no copy, however often it is tried.
    pub fn is_lost(&self) -> bool {
        let state = self.state();
        let Some((object, part)) = state.next.filter(|_| state.is_bad()).map(|it| self.part(it))
        else {
            return false;
        };
        let read = || self.bucket.get_from_any(object, object.chunks_of(part)).map(drop);
        insist(read).is_err_and(|it| it.blames_the_object())
    }

    /// Reads every part, of whichever copy, unless that has been done.
    pub fn read_through(&self) -> Result<(), Failure> {
        if !self.state().was_read {
            for (object, part) in (0..self.parts()).map(|number| self.part(number)) {
                insist(|| self.bucket.get_from_any(object, object.chunks_of(part)).map(drop))?;
            }
            self.state.lock().was_read = true;
        }
        Ok(())
    }
}
