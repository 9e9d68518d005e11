//! Counters for the node's metrics.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// Totals since the folder was opened.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    pub log_syncs: u64,
    /// Spent writing and syncing the log.
    pub log_sync_nanos: u64,
    pub log_bytes_written: u64,
    pub checkpoints: u64,
    /// Those that checkpoints have moved into runs.
    pub decisions_saved: u64,
    pub merges: u64,
    /// Times that a merge found no room on the disk.
    pub merges_put_off: u64,
    /// Filters that were made for all of a book's runs: in memory, and on disk.
    pub screens: u64,
    pub unions: u64,
    /// Lines of filters that new transfers needed from their files.
    pub filter_reads: u64,
    /// How often every run has been read and checked.
    pub scrubs: u64,
    /// Written to runs.
    pub book_bytes_written: u64,
    pub copy_bytes_sent: u64,
    pub copy_bytes_received: u64,
    /// Runs that arrived whole and failed their checksums.
    pub copy_runs_refused: u64,
    /// Runs that have left for the archive.
    pub runs_archived: u64,
    /// Written to the object store, and read back.
    pub archive_bytes_written: u64,
    /// Ranges that reads have fetched from it.
    pub archive_fetches: u64,
    /// Calls to it that failed, or brought wrong bytes.
    pub archive_failures: u64,
    /// Not a total: the memory that the runs' filters take now.
    pub filter_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Relaxed);
    }

    pub fn subtract(&self, amount: u64) {
        self.0.fetch_sub(amount, Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

#[derive(Default)]
pub(crate) struct Counters {
    pub log_syncs: Counter,
    pub log_sync_nanos: Counter,
    pub log_bytes_written: Counter,
    pub checkpoints: Counter,
    pub decisions_saved: Counter,
    pub merges: Counter,
    pub merges_put_off: Counter,
    pub screens: Counter,
    pub unions: Counter,
    pub filter_reads: Counter,
    pub scrubs: Counter,
    pub book_bytes_written: Counter,
    pub copy_bytes_sent: Counter,
    pub copy_bytes_received: Counter,
    pub copy_runs_refused: Counter,
    pub runs_archived: Counter,
    pub archive_bytes_written: Counter,
    pub archive_fetches: Counter,
    pub archive_failures: Counter,
    pub filter_bytes: Counter,
}

impl Counters {
    pub fn read(&self) -> Stats {
        Stats {
            log_syncs: self.log_syncs.get(),
            log_sync_nanos: self.log_sync_nanos.get(),
            log_bytes_written: self.log_bytes_written.get(),
            checkpoints: self.checkpoints.get(),
            decisions_saved: self.decisions_saved.get(),
            merges: self.merges.get(),
            merges_put_off: self.merges_put_off.get(),
            screens: self.screens.get(),
            unions: self.unions.get(),
            filter_reads: self.filter_reads.get(),
            scrubs: self.scrubs.get(),
            book_bytes_written: self.book_bytes_written.get(),
            copy_bytes_sent: self.copy_bytes_sent.get(),
            copy_bytes_received: self.copy_bytes_received.get(),
            copy_runs_refused: self.copy_runs_refused.get(),
            runs_archived: self.runs_archived.get(),
            archive_bytes_written: self.archive_bytes_written.get(),
            archive_fetches: self.archive_fetches.get(),
            archive_failures: self.archive_failures.get(),
            filter_bytes: self.filter_bytes.get(),
        }
    }
}
