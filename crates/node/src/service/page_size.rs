//! Keeps the pages of a long read small enough to end in time.
//!
//! A page of archived history can need a request to the object store for each row, so a full one may
//! outlast every deadline. One that is late is asked for again with fewer rows.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, timeout};

const LATE: Duration = Duration::from_secs(1);
const PROMPT: Duration = Duration::from_millis(250);
const SHRINKING_DIVISOR: u32 = 16;
const ROWS_MIN: u32 = 8;

/// The most rows for the next page.
pub struct PageSize(AtomicU32);

impl PageSize {
    pub fn new() -> Self {
        Self(u32::MAX.into())
    }

    pub async fn ask<F: Future>(&self, limit: u32, ask: impl Fn(u32) -> F) -> F::Output {
        let mut rows = limit.min(self.0.load(Relaxed));
        loop {
            let (began, patience) =
                (Instant::now(), if rows > ROWS_MIN { LATE } else { Duration::MAX });
            if let Ok(page) = timeout(patience, ask(rows)).await {
                if began.elapsed() < PROMPT {
                    self.0.fetch_max(2 * rows, Relaxed);
                }
                return page;
            }
            rows = ROWS_MIN.max(rows / SHRINKING_DIVISOR);
            self.0.fetch_min(rows, Relaxed);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn pages_shrink_while_each_row_is_slow_and_then_grow_again() {
    let (size, began) = (PageSize::new(), Instant::now());
    let slowly = async |rows| tokio::time::sleep(Duration::from_millis(50) * rows).await;
    for _ in 0..3 {
        size.ask(16_384, slowly).await;
    }
    assert!(began.elapsed() < Duration::from_secs(5));
    for _ in 0..11 {
        size.ask(16_384, async |_| ()).await;
    }
    assert_eq!(size.ask(16_384, async |rows| rows).await, 16_384);
}
