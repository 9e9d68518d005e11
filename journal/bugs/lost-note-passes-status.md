# A backup that has lost a note passes for whole

This is open.

**Who found it.** An independent test of [the fix for lost notes](two-histories-in-one-series.md).

**How it shows.** After a write-off, the new series' `.since` object is deleted. Times between the two series are refused as pruned, while `backup`, `status` and `verify` exit with 0.

**The cause.** A restore takes a series with no note to begin late, so that it never gives another history. `check_unbroken` looks only at the notes that exist, and the writer does not write one again.

**The test** is `known_bug_a_lost_note_makes_times_unrestorable…` in `backup/tests/faults/exact.rs`. No fix has been tried.
