# A write-off of two of four nodes left the clocks waiting

**Who found it.** A test of mixed releases, once. The releases had nothing to do with it.

**How it showed.** Two of four machines die, and a third reboots. `release --write-off` says that the clocks will do without the two. They went on waiting, and nothing was paid in 70 s.

**The cause.** The write-off gave up what the two remembered. But unless they were also retired, they still counted as half of the cluster, which might be serving another line.

**The fix.** A lane that was given the command no longer counts them against a quorum. One that only heard of it does, since the two may have returned meanwhile.

**The test** is `a_write_off_of_two_of_four_machines_ends_the_wait_of_the_clocks` in `sim/tests/clocks/joining.rs`.

**What it costs.** It rests on the operator's word that they are dead, as it already did for retired nodes. Until they are replaced, another restart needs the command again.
