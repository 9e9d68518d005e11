# A frozen machine bore out one whose masters were late to step

**Who found it.** A review of the fix for [a machine that is left behind](left-behind-and-borne-out.md).

**How it showed.** D is alone in its region, and cut off. The other regions' sources step forward by a second, and D's follow 5 s later. A follows the step, and is then frozen for a second.
A and D told a time that was a second below what two other machines had told.

**The cause.** D heard its masters, so it did not stop. A did not know that it had been frozen.

**What was not built.**
- D could wait for two machines, or for 6 s, after each gap. On links with a round trip of over 400 ms its proof is always that old, so it would never serve.
- A new line could wait 6 s for a missing machine that is alone in its region. One dead node would then turn the promised second into seven.

**The fix** is on A's side, since A knows that its run is new. For those 6 s it makes no stamp with a machine that is alone in another region, until that has agreed and A's masters have checked A's clock afterwards (`ordering/src/joining/lone_machines.rs`).
A machine with a neighbour needs no such rule, since no line begins without that neighbour, which has the same masters. Nor do three machines, where one of any two has let out each earlier answer.

**The cost** (reasoned). Among four or more machines, a node that has started or stepped can use a lone one as its witness one round trip to its masters later. Under stock servers that is up to one poll, and at most 6 s.

**What is left,** by argument only: a machine that hears only those of its region's masters that are late or lie, while its neighbour has followed the others.

**The test** is `a_frozen_machine_does_not_bear_out_one_whose_masters_are_late_to_step` in `sim/tests/clocks/wrong_times.rs`. The model is `lone.pml`.
