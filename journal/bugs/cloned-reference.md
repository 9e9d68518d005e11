# A clone of a running reference makes a second line

[The host's signal](../host-signal.md) has since mended this. The entry tells how it stood before.

**How it shows.** A reference's running machine is cloned, with its address, and a partition leaves each of the other two references with one of the pair. Each side then has a reference with a backer,
and narrows its intervals around its own line. In the story the intervals that the two sides serve no longer overlap after about 3 s. The lines part at up to 600 ppm, and timestamps could be out of order by as much.

**The cause.** A copy is kept out because it is in a new boot, and must then hear both others before it pledges. A clone of the memory is in the same boot. A copy that has heard both others before the partition has passed that check too.

**Why no fix was made.** Each side reads just what it would if the third reference had died, and the promise is that such a death stops no payment.
To ask for both others at every start of the process does not help, since a clone does not start. It would only stop the time whenever a reference restarts beside a dead one.

So do not clone a reference's machine while it runs, and stop the original before a copy takes its address.

**The test** is `known_bug_a_clone_of_a_running_reference_behind_a_partition_makes_a_second_line` in `sim/src/timekeeping/stories.rs`.
