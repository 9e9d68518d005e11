# Two references that were wrong in turn made two time lines

## How it showed
A region's masters were stopped. Its reference's counter jumped by 30 ms, and the other two references put it right. Two seconds later the active reference's
counter ran fast. Time followed that counter, while the region without masters stayed behind. Half of the strong reads there missed a confirmed transfer.

## The cause
A reference keeps its masters' last agreement, and ages it by its own counter. When it was outvoted it dropped its own time, but kept that agreement,
which was now 30 ms ahead. So the next fault found a second vote waiting for it. The right reference was outvoted, and took the stale agreement for the time.

## The fix
This was one of six faults with one cause: an opinion was counted as a second machine's although it was old, wide, or a copy.
`clock/src/reference/opinions.rs` now has the rule, and `models/time.pml` with `OPINIONS` is its model. Here the opinion was old. A reference now throws away
what the masters said whenever it comes to doubt its time, and again when it drops it. Only their answers to new questions count.

The model then found the same fault with a peer's answer, which our bad counter had aged. So no answer from before a reference last yielded is a vote.
The disk is a third such place, since a restart would bring back a time that had been corrected in memory only. So a reference that drops its time takes no other until its file has dropped it too.

## What it costs
A reference whose masters are silent loses their last word at its first doubt. One that cannot write its disk has no time after it was outvoted.

## The tests
`what_the_masters_said_before_a_reference_went_wrong_is_no_vote_afterwards`, in `sim/src/timekeeping/stories.rs`.

The seeds had missed all six, because each episode had one wrong machine. Each seed of the references now also has a *storm*: ten or thirty faults in quick succession, in which a
clock goes wrong as soon as the last is right again, mostly by the same amount. The seeds also check that no ceiling leaps ahead. They cost about twice as much as before.
Storms found two more stops, both after a step too small to be seen while all intervals were wide. A standby could hang on to the others' interval by its edge for a minute: it now drops such a time.
And two references could contradict each other while the third overlapped both and followed neither: that one now leads.

They found three small wrong times as well. A reference that had served alone and then lost its file left no ceiling behind: it now serves only below a ceiling that another has saved too.
One whose counter had gone back took that for a reboot, and a second restart revived its old file: that now counts as a correction. And after a cold start a node could join one end of a master's
wide interval of the old line to one of the new: a master that follows references now says that it has no time once its bound passes 10 ms. `sim/tests/timekeeping.rs` keeps the seeds.
