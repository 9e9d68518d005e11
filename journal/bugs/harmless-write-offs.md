# A write-off that was known to lose nothing ended every feed

**Found by** an independent check of release 0.3.0.

**How it showed.** The command said that the groups "lose nothing". Cursors then got `HISTORY_LOST`, and `backup` copied the whole ledger into a new series.

**The cause.** Only the command knew. Each replica took any new generation for a loss.

**The fix.** The command judges the frozen logs again as it installs one, and the order and the generation's first entry carry its verdict. The ledger takes such an entry as it does a restart:
it logs no loss and does not reconcile, but asks each other group for lost attempts before its first transfer with it. Leases are in the log, so nothing is stamped below a watermark.

The verdict needs more than half of the voters, intact, both in the plan and when frozen. It is withheld for a sole voter, if a survivor has refused to install, or if the ledger has yet to deal with an earlier loss.

**A wrong guess.** The plan's own rule seemed enough. `models/generations.pml` showed a sole survivor that confirms a transfer and is then put back, and that the returned voters back while all are frozen.
So the verdict is also withheld if another write-off has fenced since the log's generation. A script of that story in the simulator did not get the old disk called intact.
Keeping the reconciliation and only dropping the loss was rejected on paper: that restarts the sums, which could hide an old disk from the other groups and from readers at once.

**The cost.** A field in the order, and a byte in the entry. Both begin with format 27.

**The tests** are `only_a_write_off_that_is_proved_to_lose_nothing…`, `logs_keep_all_only_with…` and, on real processes, `cursors_and_the_backups_series_outlast…`.

**What is left.** If half of the voters are lost, or survivors have rebooted, [the nodes cannot tell](row-cursors-from-lost-history.md) whether anything was lost, and cursors are refused.
So they are before `upgrade finalize`, and after a command that was interrupted past its fence.
`backup` has the events, and could compare them. But a series is labelled with its losses, and lists what they left half applied, so going on in it takes a new format. That was not built.

## A wrong answer that this fix caused

At first one of two voters was enough after a drop, which the model did not cover. A tester of the fix ran the survivor on a second host for a while, from a copy of its folder, and destroyed that host and the other voter.
The first host's mark still proved the first folder. The command said "lose nothing", a confirmed transfer was lost, and a consumer's cursor from beyond it was taken. Release 0.3.0 says the same, but refuses the cursor.

Only the lost voter knew of the later incarnation. So such a write-off now logs a loss, says what it depends on, and needs `--accept-data-loss`. The cost is that flag, and the cursors of a run that did lose nothing.
The test is `a_write_off_that_leaves_one_of_two_voters_refuses_cursors`.
