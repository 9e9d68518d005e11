//! The places for one token's statements, journals, audits and feeds.

use std::sync::{Arc, Weak};
use std::time::Instant;

use meridian_model::limits::{self, Limit};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::port::Place;

/// A long read keeps its place for as long as it keeps this.
pub struct Reader {
    pub place: Arc<Place>,
    /// Since when a part has been waiting for the caller to read.
    stalled_since: Mutex<Option<Instant>>,
    displaced: Notify,
}

impl Reader {
    /// Waits for the caller to take a part, unless it takes too long over that.
    pub async fn wait_for<T>(&self, taken: impl Future<Output = T>) -> Result<T, Limit> {
        *self.stalled_since.lock() = Some(Instant::now());
        let taken = tokio::select! {
            biased;
            () = self.displaced.notified() => None,
            taken = tokio::time::timeout(limits::READER_TIME, taken) => taken.ok(),
        };
        *self.stalled_since.lock() = None;
        self.place.note_use();
        taken.ok_or(Limit::ReaderTime).inspect_err(|&limit| self.place.refuse(limit, 1))
    }
}

#[derive(Default)]
pub struct Readers(Mutex<Vec<Weak<Reader>>>);

impl Readers {
    /// When all places are taken, the reader that has stalled for longest gives up its own.
    pub fn admit(&self, place: &Arc<Place>) -> Result<Arc<Reader>, Limit> {
        let mut kept = self.0.lock();
        let mut readers: Vec<_> = kept.iter().filter_map(Weak::upgrade).collect();
        let own = readers.iter().filter(|reader| Arc::ptr_eq(&reader.place, place)).count();
        let stalled = (readers.iter().enumerate())
            .filter_map(|(at, reader)| Some((reader.stalled_since.lock().as_ref()?.elapsed(), at)))
            .max()
            .filter(|&(stalled_for, _)| stalled_for >= limits::READER_TIME_WHEN_FULL);
        let is_full = readers.len() >= limits::LONG_READS;
        if own >= limits::LONG_READS_PER_CONNECTION || is_full && stalled.is_none() {
            place.refuse(Limit::LongReads, 1);
            return Err(Limit::LongReads);
        }
        if let Some((_, at)) = stalled.filter(|_| is_full) {
            readers.swap_remove(at).displaced.notify_one();
        }
        let (place, stalled_since) = (place.clone(), Mutex::new(None));
        let reader = Arc::new(Reader { place, stalled_since, displaced: Notify::new() });
        *kept = readers.iter().chain([&reader]).map(Arc::downgrade).collect();
        Ok(reader)
    }
}
