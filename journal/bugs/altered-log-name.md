# A start deleted a log file whose name had been altered

**How it showed.** A test changed one digit of the secret in the name of the newest log file. The next start deleted the file, with the entries in it, and reported no damage. The node then counted as an old disk, but in a group of one replica that file was the only copy.

**The cause.** [Frames are known by the secret in the name](forged-frames.md). Under another secret the file seems to have no frames, like one that a kill left before its first write, and a start removes that.
A name that could not be read at all was passed over.

**The fix.** The name ends with a checksum of the number and the secret (`crates/store/src/log/files.rs`). A `.raftlog` file whose name fails it is damage to the log, so everything is kept in quarantine.

**What it costs.** The names of the log's files change. A stray `.raftlog` file in the log's folder puts the node's replicas in quarantine.

**What is left.** If the ending itself is altered, the file is no longer seen, as if it had been lost. It is not deleted, and the node counts as an old disk.

**The test** is `a_log_file_whose_name_is_altered_is_damaged_and_is_kept` in `crates/store/tests/store/imitation.rs`.
