# A clone of a running reference makes a second line

[The host's signal](../host-signal.md) mends this for a clone that its host reports. For any other it is open.

**How it shows.** A reference's running machine is cloned, with its address, and a partition leaves each of the other two references with one of the pair. Each side then has a reference with a backer,
and narrows its intervals around its own line. In the story the intervals that the two sides serve no longer overlap after about 3 s. The lines part at up to 600 ppm, and timestamps could be out of order by as much.

**The cause.** A copy is kept out because it is in a new boot, and must then hear both others before it pledges. A clone of the memory is in the same boot. A copy that has heard both others before the partition has passed that check too.

**Why no rule can mend it.** B is cloned as B′. A and B, with three masters and their nodes, read the same in both of these runs. So do C and B′, with the roles turned round.

| | |
|---|---|
| Safe | C's machine dies, and so does one that has only a master. |
| Unsafe | Those two are cut off, together with B′. The clone has B's master too, so that side also has three. |

The first run must be served, since a dead reference and dead masters stop no payment. B′ has all of B's memory, so no nonce or key tells them apart, and no process hears both.
To ask for both others at every start of the process does not help, since a clone does not start. It would only stop the time whenever a reference restarts beside a dead one.

So do not clone a reference's machine while it runs, and stop the original before a copy takes its address.

**The test** is `known_bug_an_unreported_clone_of_a_reference_makes_a_second_line` in `sim/src/timekeeping/stories.rs`.
