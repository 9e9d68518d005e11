# New masters took two times

**Who found it.** The masters' seed 66860, once. New masters with different clocks that start within a second do it in about one run of 1,500, with or without sources.

**How it showed.** Two of four served, and the others waited for 13 s until those clocks had run out.

**The cause.** Three masters proposed one time, and two took it. Just then the third heard a late starter's wish, and proposed another. Nobody proposes a restart beside a live master, so it stayed there.

**The fix.** A master keeps its proposals of the last half second, and returns to the one that most live masters have taken. It was free to take any of them for that long already.

| option | why not |
|---|---|
| Follow a time that more than `liars` keep, as [the design on paper](../time-without-history.md) has it. | One master may be the only taker. And it would follow clocks that no quorum has ever kept. |
| Never change a proposal until it has run out. | Two sides that have heard different wishes would each wait for that, at every start. |

**The test.** `new_masters_whose_clocks_differ_take_one_time`.

**The cost.** None.
