# A series in which 0.3.0 had joined two histories was restored, and passed `verify`

**Found by** an independent test of the upgrade.

**How it showed.** Under 0.3.0 a group was put back and lost only a freeze, and its `backup` went on in the same series. Today's `restore`, to a time between that loss and the next audit, gave the lost freeze together with later transfers.
Once today's `backup` had begun a new series, `verify` passed too.

**The cause.** A restore compared only the audit before its time, and relied on a writer to note a later one that failed. No writer reads an older series back. `verify` compared none of an older series' audits.

**The fix.** A restore also compares the first audit after its time, and is refused if that fails. It read those segments already. `--series` waives it, as it does the note.
`restore --name` takes the series from the cluster file, which waives nothing unless `--series` is given there too. `verify` compares every audit of an older series.

**The cost.** One more read of a segment for a restore, and one for each audit of an older series for `verify`. That goes on failing until the series is pruned.

**The test** is `the_times_before_a_failed_audit_are_refused_although_no_writer_has_noted_it`.

**What is left.** No stored audit shows the join if the group lost only declines, which the fingerprint lacks, or if the `backup --follow` of 0.3.0 was stopped within a minute of the loss. Those times are restored with what was lost.
In one run the group is put back at noon, and that writer goes on until one. In another it is put back just after one, to the same disks. If it was idle in between, the objects and the cluster's answers are the same, and in the second the series is right.
Such a series is now [compared with the cluster](../backup-lag.md), and refused from its first difference.
