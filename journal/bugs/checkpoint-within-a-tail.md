# A checkpoint from within a restored leader's tail was not compared

**How it showed.** In a story, written from the source. A leader confirmed a transfer with one follower, was restored, and logged more [second entries](two-futures-of-a-term.md) than there had been first ones.
That follower had the first only in its checkpoint. The restored node kept its own, had the longest log, and was elected. Two replicas of three then lacked a confirmed transfer. It took one restored machine, and no operator.

**The cause.** A peer with nothing to compare counted only if its log was as long as the leader's. With a shorter one it passed for a peer that had missed the entries. To wait there would not do:
after a power cut, a good leader whose last entry reached nobody reads the same.

**The fix.** Each replica keeps a checksum of the entries that it has applied in the newest term, and a checkpoint has it too. So a peer can compare any tail, unless it has applied an entry that the tail's owner lacks.
And that entry was committed without the owner, so a majority of the others has all that was committed before. The owner then forgets its tail at once, as it does when it is vouched for.
The wait with an [overtaken tail](forgotten-tail.md), and its rules for write-offs, are gone.

A log that begins within the tail is no longer compared by its remaining entries alone. Both futures may end in the same entry.

**The cost.** Every replica hashes each entry once more, which was not measured. A checkpoint has eight more bytes, and reports have changed.

**The tests** are `a_restored_leader_compares_its_tail_with_a_checkpoint_from_within_it` in `sim/tests/membership/second_entries.rs`, and `a_checksum_from_within_a_tail_covers_what_was_applied` in `engine/src/replica/tests/tail.rs`.
`models/tail.pml` finds it with `COMPARES_ONLY_THE_LOG`.
