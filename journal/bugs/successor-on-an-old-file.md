# A successor with an old cluster file told a time that was forgotten

**Who found it.** A reading of [the closing of files](drained-tellers.md). The simulator showed it at the first try.

**How it showed.** S is added and X is drained, and neither hears of the drain. S then starts. The other four go down, and S and X, which are half of a group by their file, tell the time for 80 s and die.
The sources step back. The four began a new line without them, 70 s below what had been told.

**The cause.** The others had closed that file because none had met S. They then let S in all the same: the rule of two serving machines did not look at their files.

**The fix.** A node that has never joined counts no answer from one with a newer file. Each that has reported it as unmet has one.

**The cost.** Such a node joins only once it has the newest file, which its peers offer it at once.

**The test** is `a_successor_with_an_old_file_tells_no_time_that_is_forgotten` in `sim/tests/clocks/retiring.rs`. The model is `closing.pml`.
