# `Draws` left out the row of the largest wallet and id

**Who found it.** An independent test of reads, on real processes.

**How it showed.** An original had the id 2¹²⁸ − 1 and a leg on wallet 2⁶⁴ − 1. `Draws` did not list a refund of that leg.

**The cause.** That row's key was all ones after its prefix, and so was the exclusive end of the range. No other kind of tally can fill its key in that way.

**The fix.** The range ends at the next prefix. It costs nothing.

**The test.** `the_draws_of_a_commit_include_the_largest_original_and_wallet`.
