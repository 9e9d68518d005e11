# Steps of the sources stopped payments until an operator came

**Found by** fresh seeds of the ledger: ten of 30,000 needed `master --settle`.

**How it showed.** After steps that some region could have missed, every node refused with a cover of over 110 ms.

**The cause.** Each such step stayed in the cover for good, and they added up.

**The fix.** Transfers are [ordered by measurement](../waiting-for-far-clocks.md), so the cover holds no other region's steps. The simulator's operator is gone.

**The cost.** After such a step, leased reads and `Now` wait for the farthest region until it is settled.

**The tests.** `seeds_with_steps_that_could_have_hidden_need_no_operator` and `a_step_that_could_have_hidden_is_given_back`. Both were expected to fail before.
