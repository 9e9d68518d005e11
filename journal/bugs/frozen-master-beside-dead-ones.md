# A frozen master beside dead ones stopped the time

**Found by** [tests of the masters' own hosts](../nodes-without-joining.md#faults-of-the-masters-own-hosts). Release 0.4.0 went on within 0.7 s.

**How it showed.** One master of three was dead, and another's machine was suspended for 200 ms. Payments stopped until an operator released the masters.

**The cause.** The frozen master saw its source and its one peer leap ahead. That is also what a true step beside a liar looks like, so it could not follow.

**The fix.** A node's question now has its machine and its reading, which runs on by its own counter. If more than `liars` machines are ahead of a master, and at least two, and its source has leapt as far, that master is one of the liars, and any `liars` peers include an honest one.
It then sets its clock by them, as it does by a quorum. `master/mending.rs` and `models/mend.pml` have the rule.

**A wrong guess.** Two machines seemed enough, since only one clock may be wrong. Seed 3000000049 then had two machines jump ahead with their masters, which `liars = 2` allows for masters. Seven honest masters followed them.

**What is left.** Where 2 × `liars` + 1 machines have a node and a master each, too few other clocks run, and two runs look alike. A counter that jumps *ahead* is not mended so either, since a slow question also looks behind.

**The cost.** A question is 21 bytes longer.

**The tests.** `the_nodes_clocks_mend_a_master…` in `sim/tests/clocks/masters_hosts.rs`, and `one_nodes_clock_does_not_make…` in `sim/src/timekeeping/one_time_line.rs`.
