# A long answer named a timestamp that had not passed

**How it showed.** The audit failed once, on "no timestamp is after its reply". A statement was asked for at a timestamp in the near future, and its node was killed. It had already sent a part with that timestamp, 106 ms early. No row was wrong.

**The cause.** The mend for [silent long answers](silent-long-answers.md) sent parts without rows while the node still waited for the timestamp. Every part names it, and a caller may take any timestamp that a node names to be past.

**The fix** undoes that half of the mend (`LongReads::begin` in `crates/node/src/service/long.rs`).

**What it costs.** Such an answer is silent for up to 2 s again. Parts with no timestamp would mend both, but clients would first have to stop resuming at one.

**The test** is `no_part_names_a_timestamp_that_has_not_passed` in `crates/cli/tests/cluster/long_reads.rs`.
