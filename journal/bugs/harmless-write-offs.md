# A write-off that loses nothing ends every feed

**Found by** an independent check of release 0.3.0. **It is open,** since its fix was undone.

**How it shows.** The command says that the groups "lose nothing". Cursors then get `HISTORY_LOST`, and `backup` copies the whole ledger into a new series.

**The cause.** Only the command has that verdict. Each replica takes any new generation for a loss.

**The attempt.** The command judged the frozen logs again as it installed one, and the generation's first entry carried its verdict. The ledger took such an entry as it does a restart, and logged no loss.
The verdict was wrong three times.

1. An assertion in `models/generations.pml` showed a sole survivor that confirms a transfer and is then put back, and that the returned voters back while all are frozen. So the verdict was withheld after another write-off's fence.
2. One of two voters was enough after a drop. A tester ran that survivor on a second host, from a copy of its folder, and destroyed that host and the other voter. The first host's mark still proved the first folder.
   A confirmed transfer was lost, and a cursor from beyond it was taken. So the verdict then needed more than half of the voters.
3. The next tester moved two of three voters to other hosts at once, destroyed those and the third, and started the two on their old hosts. Both seemed intact, and again the cursor was taken.

In that last run the survivors' disks and marks are the same as if they had only been stopped, and nothing had been confirmed meanwhile. Time masters might remember more, but stock servers do not.
To refuse a sound cursor costs a second reading. To take a lost one is a wrong answer. So every write-off logs a loss again.
The assertion went with the fix. It had also failed beside that model's trial of `FINISHES`, which the product does not have either.

**What stays of it.** Release 0.3.0 also said "lose nothing" for one of two voters. That write-off now says what it depends on, and needs `--accept-data-loss`, which is the cost.

**The verdict itself has gone too.** The command always says on what its "lose nothing" depends. A voter counts as intact only if its masters have heard of no later state of its disk, which shows the first and third runs.
We kept the write-off without the flag for more than half of such voters. It then rests on the same evidence as a `release`, and scripts that end a wait in this way keep working.

**The tests** are `only_more_than_half_of_the_voters…`, `a_write_off_calls_no…` and `a_write_off_that_is_said_to_lose_nothing_logs…`. `known_bug_a_write_off_that_loses_nothing_ends_a_feed` shows the bug.
