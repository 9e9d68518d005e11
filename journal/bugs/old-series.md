# An older series of a backup lost instants that were sound

**Who found it.** An independent test of the operator's tools, on real processes.

## Pruning

**How it showed.** A group was put back by one transfer, and the operator ran `resume --all`. After `backup prune`, no instant of the 154 s before that could be restored without `--series`.

**The cause.** Pruning hands over the instants at which two series have the same sums. Those cover each event's label, which names the losses below it. `resume` dates its loss at the oldest comparison with any group, which can be the ledger's start.

**The fix** is in `backup/src/overlap.rs`. From where the sums part, the records are compared one by one, without labels. Leaving the label out of the sums would have changed the format of 0.3.0.

**The test** is `pruning_keeps_just_the_instants_that_lost_nothing…`. The seeds now compare instants without labels too, since no restore keeps those. They had excused every instant whose labels differed.

## Rot

**How it showed.** A segment from before a write-off rotted. `verify` passed, and after the segment was deleted, `backup` did not copy it again.

**The cause.** Both looked only at the newest series.

**The fix.** A plain `verify` reads every series. It passes over one that is pruned meanwhile, which an independent test found that it first called unsound. A single `backup` fills an older one's gap from the newest series, with the old labels, if that leads to exactly the sums behind the gap.
A missing last segment has no such sums, and events that the cluster has lost are nowhere else. Those stay refused, and `status` says so.

**The tests** are `a_gap_in_an_old_series_is_filled…` and `verify_finds_rot_in_an_older_series`.

## The cost

Reasoned, not measured. A prune that deletes a series reads both from the date of the loss. `verify` reads up to one more copy of the ledger for each older series. A single `backup` lists the objects once more.
