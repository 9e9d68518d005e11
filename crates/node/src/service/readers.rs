//! The places for one role's statements, journals, audits and feeds.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Instant;

use meridian_model::limits::{self, Limit};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::meters::Caller;
use crate::port::{Place, TokenId, heaviest};

/// A long read keeps its place for as long as it keeps this.
pub struct Reader {
    pub place: Arc<Place>,
    token: TokenId,
    /// Since when a part has been waiting for the caller to read.
    stalled_since: Mutex<Option<Instant>>,
    displaced: Notify,
    displaced_for: OnceLock<Limit>,
    census: Arc<()>,
}

impl Reader {
    /// How many long reads its role has on this node, itself included.
    pub fn count_of_role(&self) -> usize {
        Arc::strong_count(&self.census) - 1
    }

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
        let limit = self.displaced_for.get().copied().unwrap_or(Limit::ReaderTime);
        taken.ok_or(limit).inspect_err(|&limit| self.place.refuse(limit, 1))
    }
}

#[derive(Default)]
pub struct Readers {
    kept: Mutex<Vec<Weak<Reader>>>,
    /// Each reader shares it.
    census: Arc<()>,
}

impl Readers {
    pub fn admit(&self, caller: &Caller) -> Result<Arc<Reader>, Limit> {
        let (place, token) = (caller.place.clone(), caller.permit.id);
        let mut kept = self.kept.lock();
        let mut readers: Vec<_> = kept.iter().filter_map(Weak::upgrade).collect();
        let is_own = |reader: &Reader| Arc::ptr_eq(&reader.place, &place);
        let own = readers.iter().filter(|it| is_own(it)).count();
        let leaver = if own >= limits::LONG_READS_PER_CONNECTION {
            Some(stalled(&readers, is_own))
        } else {
            let is_full = readers.len() >= limits::LONG_READS;
            is_full.then(|| stalled(&readers, |_| true).or_else(|| surplus(&readers, token)))
        };
        if leaver == Some(None) {
            place.refuse(Limit::LongReads, 1);
            return Err(Limit::LongReads);
        }
        if let Some((at, limit)) = leaver.flatten() {
            let leaver = readers.remove(at);
            leaver.displaced_for.get_or_init(|| limit);
            leaver.displaced.notify_one();
        }
        let (stalled_since, displaced, displaced_for) = Default::default();
        let reader = Arc::new(Reader {
            place,
            token,
            stalled_since,
            displaced,
            displaced_for,
            census: self.census.clone(),
        });
        *kept = readers.iter().chain([&reader]).map(Arc::downgrade).collect();
        Ok(reader)
    }
}

/// Of the readers that may leave, the one that has stalled for longest, if that is too long.
fn stalled(readers: &[Arc<Reader>], may_leave: impl Fn(&Reader) -> bool) -> Option<(usize, Limit)> {
    let (stalled_for, at) = (readers.iter().enumerate().filter(|it| may_leave(it.1)))
        .filter_map(|(at, reader)| Some((reader.stalled_since.lock().as_ref()?.elapsed(), at)))
        .max()?;
    (stalled_for >= limits::READER_TIME_WHEN_FULL).then_some((at, Limit::ReaderTime))
}

/// The newest reader of the token that has the most, if that would still have as many as the newcomer's.
fn surplus(readers: &[Arc<Reader>], newcomer: TokenId) -> Option<(usize, Limit)> {
    let count = |token| readers.iter().filter(|it| it.token == token).count();
    let token = heaviest(readers.iter().map(|it| (it.token, 1)))?;
    let at = readers.iter().rposition(|it| it.token == token)?;
    (count(token) > count(newcomer) + 1).then_some((at, Limit::LongReads))
}
