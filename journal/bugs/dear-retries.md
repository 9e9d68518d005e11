# Retries of one old transfer stalled every payer

**How it showed.** A payer sent a few thousand transfers of 1,000 legs, with an ordinary one among them. Once they were in a run, it resent the ordinary one
500 times a second. Other payers' p99 rose to seconds, and there were hundreds of elections.

**The cause.** A run knew only a *bracket* of time in which an identity was decided, and a lookup read every decision of the bracket up to its own, on the lane.
That could be 1,024 rows of 18 KB. After a merge there was no limit at all, because the long bracket of a quiet run also covers its neighbours' decisions.

**The fix.** The table of identities has the exact timestamp, and brackets are gone. A lookup is one seek among the identities and one among the decisions. It reads
the inner blocks on the way and one leaf of decisions, which is at most 23 KB. Shorter brackets would not do, since a run cannot know what it will be merged with.

**The cost.** The format of runs changes, and an identity takes 9.4 bytes where it took 6.7. Blocks of postings and decisions now have 288 rows, up from 164 and 128,
which wins a little back and keeps a payment within 80 bytes. So a lookup among ordinary transfers reads a leaf of about 8 KB in place of 3.5.

**The test** is `a_lookup_reads_a_few_blocks_whatever_was_decided_around_it` in `crates/store/src/testing/reads.rs`. It allows 64 KiB, and with brackets a lookup read 3.4 MB.
