//! The highest timestamp that a client has been told, which it sends with each request.
//!
//! A node starts no request before its clock has passed that. So a client's requests are in order
//! however many clocks are wrong.

use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::SeqCst;

use meridian_time::Timestamp;

/// Clones share it. It is `None` for a client that sends none.
#[derive(Clone)]
pub struct Seen(Option<Arc<AtomicI64>>);

impl Seen {
    pub fn new(first: Option<Timestamp>) -> Self {
        Self(first.map(|it| Arc::new(it.as_nanos().into())))
    }

    pub fn get(&self) -> Option<Timestamp> {
        self.0.as_ref().map(|it| Timestamp::from_nanos(it.load(SeqCst)))
    }

    /// As a request's field has it.
    pub fn nanos(&self) -> i64 {
        self.get().map_or(0, Timestamp::as_nanos)
    }

    /// Before the caller hears of it.
    #[inline]
    pub fn raise(&self, told: Timestamp) {
        if let Some(seen) = self.0.as_ref().filter(|it| it.load(SeqCst) < told.as_nanos()) {
            seen.fetch_max(told.as_nanos(), SeqCst);
        }
    }
}
