//! The running totals that `/metrics` and the node's status both show.

use std::sync::atomic::Ordering::Relaxed;

use meridian_engine::Counters;

use super::Survey;
use crate::{LogOutput, Node};

pub struct Total {
    pub name: &'static str,
    pub help: &'static str,
    pub count: u64,
}

impl Node {
    /// The engines' counters, summed over the lanes, and then the node's own.
    pub(super) fn totals(&self, survey: &Survey) -> Vec<Total> {
        let sums = survey.counters();
        let engines =
            Counters::HELP.iter().filter_map(|&(name, help)| Some((name, help, *sums.get(name)?)));
        let (peers, store) = (&self.transport.counters, self.store.stats());
        let own = [
            (
                "lane_turns",
                "Turns that the lanes' threads took.",
                survey.lanes().map(|lane| lane.turns).sum(),
            ),
            (
                "lane_busy_nanos",
                "Time that the lanes spent in their turns.",
                survey.lanes().map(|lane| lane.busy.as_nanos() as u64).sum(),
            ),
            (
                "requests_shed",
                "Requests refused because a lane's inbox or their stream was full.",
                self.lanes.shed.load(Relaxed),
            ),
            (
                "refused_busy",
                "Calls refused before a lane saw them, because the node had no CPU for more.",
                self.lanes.refused_busy.load(Relaxed),
            ),
            (
                "refused_floods",
                "Calls and batches of reads refused to leave time for payments.",
                self.lanes.refused_floods.load(Relaxed),
            ),
            (
                "log_lines_lost",
                "Lines of the diagnostic log dropped because stderr did not keep up.",
                LogOutput::lines_lost(),
            ),
            ("tokens_refused", "Calls turned away because of their token.", self.access.refused()),
            (
                "cluster_files_refused",
                "Times the node could not take a peer's cluster file, or the one on its host.",
                self.files_refused.load(Relaxed),
            ),
            (
                "peer_connections",
                "Connections established with other nodes.",
                peers.connections.load(Relaxed),
            ),
            (
                "peer_callers_refused",
                "Connections to the peer port whose handshake failed.",
                peers.callers_refused.load(Relaxed),
            ),
            ("peer_writes", "Writes to the sockets of other nodes.", peers.writes.load(Relaxed)),
            ("peer_sent_bytes", "Bytes sent to other nodes.", peers.bytes_sent.load(Relaxed)),
            (
                "peer_received_bytes",
                "Bytes received from other nodes.",
                peers.bytes_received.load(Relaxed),
            ),
            (
                "peer_frames_dropped",
                "Frames dropped, as when a queue was full.",
                peers.frames_dropped.load(Relaxed),
            ),
            (
                "peer_frames_relayed",
                "Frames passed on between two other nodes.",
                peers.frames_relayed.load(Relaxed),
            ),
            ("log_syncs", "Syncs of the Raft log.", store.log_syncs),
            (
                "log_sync_nanos",
                "Time spent writing and syncing the Raft log.",
                store.log_sync_nanos,
            ),
            ("log_written_bytes", "Bytes written to the Raft log.", store.log_bytes_written),
            ("book_checkpoints", "Checkpoints that the store has saved.", store.checkpoints),
            (
                "book_decisions_saved",
                "Outcomes of transfers that checkpoints have written to disk.",
                store.decisions_saved,
            ),
            ("copy_sent_bytes", "Bytes of checkpoints sent to other nodes.", store.copy_bytes_sent),
            (
                "copy_received_bytes",
                "Bytes of checkpoints received from other nodes.",
                store.copy_bytes_received,
            ),
            (
                "copy_runs_refused",
                "Copied files of history that failed their checksums.",
                store.copy_runs_refused,
            ),
            ("book_merges", "Merges of files of history.", store.merges),
            (
                "book_merges_put_off",
                "Times a merge found no room on the disk.",
                store.merges_put_off,
            ),
            (
                "book_screens",
                "Bloom filters made in memory for all of a replica's history.",
                store.screens,
            ),
            (
                "book_unions",
                "Bloom filters made on disk for all of a replica's history.",
                store.unions,
            ),
            (
                "book_filter_reads",
                "Reads of Bloom filters from disk, to tell that a transfer is new.",
                store.filter_reads,
            ),
            (
                "book_scrubs",
                "Passes in which every file of history was read and checked.",
                store.scrubs,
            ),
            ("book_written_bytes", "Bytes written to files of history.", store.book_bytes_written),
            (
                "archive_runs",
                "Files of history that have left for the archive.",
                store.runs_archived,
            ),
            (
                "archive_written_bytes",
                "Bytes written to the archive and read back.",
                store.archive_bytes_written,
            ),
            (
                "archive_fetches",
                "Ranges that reads have fetched from the archive.",
                store.archive_fetches,
            ),
            (
                "archive_failures",
                "Calls to the archive that failed or brought wrong bytes.",
                store.archive_failures,
            ),
        ];
        engines.chain(own).map(|(name, help, count)| Total { name, help, count }).collect()
    }
}
