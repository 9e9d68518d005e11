# Cluster files that an operator offered could use any amount of memory

**How it showed.** One connection offered files of 3 MiB and cancelled each call, and the node grew past that connection's limit. By reading, `VoteOnChange` could do the same.
That call also parsed its text on a thread that carries payments, and its role was checked only after its message had been decoded.

**The cause.** The text is parsed on a thread of its own, which goes on when the call is cancelled. The charge ended with the call, and any number of texts could wait there.

**The fix.** A node begins one offer or vote at a time, and those that wait are dropped with their calls (`in_turn` in `crates/node/src/service/admin.rs`). `VoteOnChange` has its role checked by its path, and parses off the payers' threads.

**One text could still take 1.1 GiB**, since the TOML parser builds the whole document, and two bytes can make a table of over 1 KiB. A bound on the length would not do: a real file only grows, and one of 4 MiB is too much as well.
But a file grows only by more `[[tables]]`. So a long text is cut before such headers into pieces of at most 50,000 tokens, and each is parsed alone (`crates/cluster/src/pieces.rs`).
Every cluster file, change and vote is read that way, whether it comes from an operator, a peer or the disk.

**What it costs.** An offer waits for a vote that waits for the disk. A file of over 50,000 tokens, which is about 2,000 pins or 600 nodes, must have its `[settings]` near the top and its lists as `[[tables]]`. The commands write it so.

**The tests** are `files_that_are_offered_and_cancelled_do_not_pile_up` and `no_file_takes_more_memory_than_its_connection_may`, in `crates/cli/tests/cluster/operators.rs`,
and `a_file_a_change_and_a_vote_of_many_pieces_read_back_whole` in `crates/cluster/tests/file.rs`.
