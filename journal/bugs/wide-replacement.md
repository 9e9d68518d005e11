# The replacement of a wide hold ended every node

**Who found it.** An outside check of 0.5.0.

**How it showed.** A hold of 1,000 legs was replaced. Each replica of its owner's group aborted as it applied the entry, and again at every start.

**The cause.** The memtable kept a decision's place and length in 16 bits each, and asserted that it fitted a page of 65,535 bytes. A replacement takes up to 75 bytes a leg.
The table of sizes allowed 40 for what an operation adds to a leg, where 57 are needed, and the page was not in the table at all.

**The fix.** A length has 31 bits, and a longer decision has a page to itself. Nothing on disk changes, so a cluster that 0.5.0 left dead starts with the replacement applied.

**The same mistake elsewhere.** The table is now `model/src/sizes.rs`, and goes from a request to an answer. Working it out again showed one more gap. A replacement's Prepare takes up to 128 bytes a leg,
so 64 of them in one message could pass the 8 MiB of a frame, which is then dropped. A Prepare of over 64 legs now ends its message.

**The tests.** `widest.rs` sends the largest operation of each kind through a commit, a replay, a copy, a restart from checkpoints, a backup and a restore.
`a_decision_that_is_longer_than_a_page…` and `the_longest_prepares_fit_the_table_of_sizes…` test the two fixes alone.

**The cost.** None.
