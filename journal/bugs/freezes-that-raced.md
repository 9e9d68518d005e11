# A write-off that was run again could refuse its own freeze

**Who found it.** CI. `an_interrupted_write_off_whose_nodes_return…` failed once on a busy machine, and in none of 100 runs afterwards.

**The wrong guess** was that the test should wait until the frozen node had heard its two returning peers. It never would have: a frozen replica ignores earlier generations.

**The cause.** The second command sent all its freezes at once. A peer that took its order first was now of a later generation, so the frozen node heard its poll, and with it of its start. That ended its view, and it refused its own order.
With that order delayed by 300 ms in a throwaway build, the test failed with the same message, in all 12 groups.

**The fix.** The command freezes the survivors by generation, highest first, and waits for each lot. With the same delay, the test passes. It is unchanged.

**The test** is `a_survivor_that_is_already_frozen_takes_the_new_generation_before_the_others_are_told`. **The cost** is one more survey for each earlier generation that a survivor is in.
