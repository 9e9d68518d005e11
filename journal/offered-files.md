# Cluster files that an operator offered could use any amount of memory

**How it showed.** One connection offered files of 3 MiB and cancelled each call, and the node grew past that connection's limit. By reading, `VoteOnChange` could do the same.
That call also parsed its text on a thread that carries payments, and its role was checked only after its message had been decoded.

**The cause.** The text is parsed on a thread of its own, which goes on when the call is cancelled. The charge ended with the call, and any number of texts could wait there.

**The fix.** A node begins one offer or vote at a time, and those that wait are dropped with their calls (`in_turn` in `crates/node/src/service/admin.rs`). `VoteOnChange` has its role checked by its path, and parses off the payers' threads.

**What it costs.** An offer waits for a vote that waits for the disk.

**What is still wrong.** Parsing one text can take 270 times its length: 4 MiB of small TOML tables took 1.1 GiB, where a connection may have 128 MiB. It takes the operator's token.
We did not bound the length, since a real file only grows, and a cluster whose file had passed the bound could never be changed again.

**The tests** are `files_that_are_offered_and_cancelled_do_not_pile_up` and `known_bug_a_file_of_many_tables_takes_more_memory_than_its_connection_may`, in `crates/cli/tests/cluster/operators.rs`.
