//! Whether a long answer that has no rows to send is at work, or only waits.
//!
//! Its signs of life say which. A client gives one that works more time, as adding up totals may rightly
//! take minutes. One that waits for a shard, or for the archive behind that, must end by its deadline.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use meridian_api::pb;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Less than the gap between signs of life, so that even the first can tell of a stall.
const STALL: Duration = Duration::from_millis(250);

pub struct Progress {
    /// Each request that is under way holds a clone.
    asking: Arc<()>,
    answered_at: Mutex<Instant>,
    /// A request has gone unanswered, and so has all else that this node sent most of its group's nodes.
    is_cut_off: AtomicBool,
}

impl Progress {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            asking: Arc::default(),
            answered_at: Mutex::new(Instant::now()),
            is_cut_off: false.into(),
        })
    }

    pub async fn watch<T>(&self, request: impl Future<Output = T>) -> T {
        let _asking = self.asking.clone();
        let answer = request.await;
        *self.answered_at.lock() = Instant::now();
        self.is_cut_off.store(false, Relaxed);
        answer
    }

    pub fn note_cut_off(&self) {
        self.is_cut_off.store(true, Relaxed);
    }

    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off.load(Relaxed)
    }

    pub fn is_stalled(&self) -> bool {
        Arc::strong_count(&self.asking) > 1 && self.answered_at.lock().elapsed() > STALL
    }
}

/// A message of a long answer.
pub trait Part: Send + 'static {
    /// Whether it goes on to rows that are newer than the call.
    const IS_FEED: bool;

    /// Whether it has rows without cursors, after which no other node can go on.
    fn pins_its_client(&self) -> bool;

    fn with_stalled(self, stalled: bool) -> Self;
}

macro_rules! part {
    ($part:ty, is_feed = $is_feed:literal $(, without_cursors = $rows:ident)?) => {
        impl Part for $part {
            const IS_FEED: bool = $is_feed;

            fn pins_its_client(&self) -> bool {
                $(!self.$rows.is_empty() ||)? false
            }

            fn with_stalled(self, stalled: bool) -> Self {
                Self { stalled, ..self }
            }
        }
    };
}

part!(pb::FeedPart, is_feed = true);
part!(pb::StatementPart, is_feed = false);
part!(pb::JournalPart, is_feed = false);
part!(pb::PostingsPart, is_feed = false, without_cursors = postings);
part!(pb::AuditPart, is_feed = false, without_cursors = balances);
