# Two written-off nodes both missed a step back

**How it showed.** In the simulator, under stock servers, one machine's counter gained 5.4 s in small jumps while its peers were cut off. A second voter died, all sources stepped forward by 5.4 s, and the first died too.
The sources stepped back again, and that counter lost its gain. The two were written off, were started out of the survivor's reach, and formed a second group.

**The cause.** The [last mend](step-that-a-counter-hides.md) took it that the node with the good counter has seen the step. But it was down for both steps, which cancelled. The other's counter hid the second, so its absence seemed brief.
Meridian's own masters find the time that such a counter has lost. Peers that were cut off while it gained do not.

**The fix** is one condition in `store/src/mark.rs`. A node whose referees are peers never compares the dates of an absence of 5 s or more. It backs, and is backed by, only voters that have rejoined or have run on.

**What it costs.** Under stock servers, two voters that recover at once beside a dead third wait for it or for its write-off, if **either** was down for 5 s. Before, both had to be, except near a step back.
So it is if both are killed and one is slow to start. In a cluster of three, that looks just like the run above. One restart beside a voter that runs, restarts in turn that each wait for the last to rejoin, and a restart of all nodes cost no more than before.

**What is left**, by argument. The good node goes by its own referees. If those are masters and the other's are peers, as when only one region has stock servers, the run above still works.
Two voters that share a machine share its counter too, and then neither absence need be right.

**The test** is `nor_if_the_other_node_has_missed_that_step` in `sim/tests/membership/written_off.rs`. The models have no lengths of time, and are unchanged.
