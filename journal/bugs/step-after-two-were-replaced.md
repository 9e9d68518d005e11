# A step stopped the clocks, long after two dead machines were replaced

**Who found it.** The simulator, in seed 16106452.

**How it showed.** Two dead machines were replaced and not written off. At the next step of the sources every node waited for them, until an operator wrote them off.

**The cause.** They [may only be cut off](drained-tellers.md), and have told any time by their old file.

**The fix.** Not any time. If half of that file's nodes had a newer file, the two could begin no line of their own, so they can only have kept the one that the rest served.
A lane notes where that line stood when it left it. Once its clock is a holdover beyond that, a quorum may begin without them. Its note may be wrong, so it is not passed on, and each of two machines must find the same.

**The tests** are `a_step_after_two_dead_machines_were_replaced_costs_only_a_pause` and `two_replaced_machines_that_serve_on_…` in `sim/tests/clocks/retiring.rs`. The model is `outlived.pml`.

**What it costs.** The step still stops payments for about a minute under real servers, plus its length. A write-off prevents that.

**What is left.** After a restart of all nodes, nobody saw the line end. The two may have served on for a day, and the sources have then stepped back by a day. That looks like a restart of a second, so it still waits.
