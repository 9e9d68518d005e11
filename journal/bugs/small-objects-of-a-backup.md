# A backup did not outlast the loss of its small objects, and four smaller faults

**Who found it.** An independent reading found all but the last in the table, which showed when a change of timing failed a test of pruning. The tests are in `backup/tests/faults/exact.rs`.

| how it showed | cause | fix | test |
|---|---|---|---|
| Without its `.late` object, the backup's end was restored without a decline. | Nothing says that the object should exist. | It is stored twice, the second time as `.twin`. | `a_lost_late_object…` |
| Without `.end`, times that may mix two histories were restored. | The same. | The same. | `a_series_that_was_given_up_stays_so…` |
| Without `.shared`, sound instants were refused, and `status` passed. | The same. | The same, also for `.pruned`. | `instants_that_were_handed_over…` |
| `backup --follow` ended if a second loss came during the copy of a new series. | Any mismatch then passed for a lasting one. | It tries again if the cluster's audit of that time has changed. | `a_second_loss_during_the_copy…` |
| `status --max-age` called a current backup old, once its writer had gone back to 0.3.0. | That release leaves the head as it is. | Segments beyond the head count too. | `segments_beyond_the_head…` |
| Pruning left one segment of a second writer for each merged one. | It deleted only what one segment covers. | It deletes what two longer ones cover. The longest at each instant still stays, however many prune at once. | `pruning_leaves_no_segment_of_a_second_writer…` |

The head could have repeated the notes, as it does `.since`. But pruning writes no head, and a writer may withdraw an `.end` that another's head would keep.

**The cost.** One more empty object for each note. Before `upgrade finalize`, one more small object for each segment that has late declines.

**What is left.** If the store fails every read of one segment, earlier times cannot be restored until that object is deleted, as `known_bug_an_unreadable_later_segment…` shows.
A restore looks through later segments for declines that 0.3.0 filed late. A lasting error looks like a passing one, and to go on after a passing one could leave out a decline.
From format 27 no decline is more than 1 s late, so a restore could stop there. But no object says when every leader had that format, and a writer that has it may be copying older events.
