# Four more ways for an instant to get the wrong history

The first three were found while designing [exact restores](../exact-restores.md), and the last while mending them. Their tests are in `backup/tests/faults/exact.rs`.

## A group went back during one call of the feed

**How it showed.** Until the next audit, a restore had the lost history and the new one, and so could spend money twice. A lost decline was never noticed.

**The cause.** The writer looked for a loss only after 300 ms of silence, which buffers can hide.

**The fix.** A group goes back only if its processes start again, and every frame names its sender's boot. When a page comes from a boot that the call has not read from, the node drops what it has not sent, and raises `FeedPart.new_sources`.
The writer then makes the checks of a new connection before it takes another event. Having each page name the event before it was the other option. It changes the frames, and misses a group that has lost only legs.

**The tests** are `a_group_that_is_put_back_with_no_stall…`, whose model of a cluster now gives that sign, and `a_feed_tells_the_backup_when_it_reads_from_restarted_nodes` on real processes.

## A series lost its note

**How it showed.** Without its `.since` and `.pruned` objects, a series answered for the instants of a pruned one.

**The cause.** A missing note meant that there was no earlier series.

**The fix.** Every series that follows a loss has a note, and a writer adds those that 0.3.0 left out. Without one, a series answers only from when it began.
The head lists the series that had one. Going by their times instead refused a series that 0.3.0 had begun meanwhile, as an independent test found.

**The tests** are the two that begin with `a_series_that_has_lost_its_note`.

## Two writers around a loss

**How it showed.** One's upload landed after the other had gone on from the segment before. Some instants then gave the history that came later.

**The cause.** A reader took either of two segments with the same times, and pruning deleted the other.

**The fix.** A restore compares every segment that has its time, and refuses if they differ. Pruning keeps a segment that differs from the one that covers it.
A conditional write would not do, since writers cut at different times and so use different names.

**The test** is `times_for_which_one_series_has_two_histories_are_refused_even_after_pruning`.

## A transfer was torn before the writer had read it

**How it showed.** A writer that was behind copied a transfer whose debit a group had lost, and went on for up to a minute.

**The cause.** Its checks covered only what it had stored.

**The fix.** They also compared the money's totals now with those at the series' end. That missed [legs that cancel out](legs-that-cancelled-out.md), and has been replaced.

**The test** is `a_transfer_that_is_torn_before_the_writer_has_read_it_begins_a_new_series`.

## The cost

Reasoned, not measured. Each connection takes one more audit. A node's restart holds the backup up for two audits, and makes every feed read one round again.
