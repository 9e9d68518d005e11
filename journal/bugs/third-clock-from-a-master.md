# Two frozen machines that were a whole region misordered a transfer

**The problem.** A region of under three machines took [a third clock](../third-clock.md) only after 200 ms without word from a third machine. A frozen machine counts no time, so it never got there.
Longer freezes were caught by another guess from timing: no leader took a transfer from a frame that was over 100 ms late. Held frames are being deleted, so that was about to go too.

**The rule now.** Among four machines or more, every transfer takes a third clock. The 200 ms are gone. `models/third.pml` finds the fault with them (`ONLY_WHEN_ALONE`) and none without.

**Where it comes from.** `sim --load peak --nodes 6 --regions 3 --rate 2000 --warmup 8`, with 60 ms between regions:

| third clock | median, ms | p99, ms | cores |
|---|---|---|---|
| None (b8292828) | 61.3 | 62.4 | 4.03 |
| A far witness, or the masters' next poll (the earlier attempt, with a shorter warm-up) | 121 | 158 | 3.68 |
| The masters, asked at once | 62.8 | 64.7 | 3.92 |

The simulator charges nothing for the clock's thread or the masters, so the last column leaves out up to 500 questions a second to each master from each such node.

The masters' check existed already, as the way out for two machines that are left alone. All that is new is `Client::hurry`, which asks each master once more. It is an ordinary NTP request, so the agreement outvotes liars as ever.
The far witnesses are asked after 3 ms, and the first answer wins. Stock servers limit their clients' rate and are never hurried, so under them a region of two pays as in the middle row.

**Options that lost.**

- *A master as a witness, with its reading in the stamp.* One master may lie, so the front would need its own agreement of several, beside the clock's.
- *Bringing the whole round forward.* A client takes answers to its last four requests only. At one round in 2 ms, a master that is 10 ms away would never be heard. So a source is hurried only once it has answered.

**Two mistakes.** The check must be asked for strictly after the transfer's first witness answered. In the simulator no time passes within a turn, so the hurried request left in the same nanosecond and did not count.
Under load the next turn's request hid that, and only the test with one transfer at a time showed it. A regular round in that same nanosecond then did the same to one transfer in ten.

**Four fault tests failed on the way,** and each was mended in the engine:

| test | the cause | the change |
|---|---|---|
| A ring of six across regions waited 1.4 s, against 1.18 | Each round also went to both far witnesses, perhaps only retelling the run | They are asked only when the masters are late |
| A starved node did not say that it was sick within 5 s | Its neighbour, having turned to a far witness, asked it for the third clock in every round | It asks only far ones then |
| A ring of six in one region had a p99 of 8.9 ms as it healed, against 8.06 | The masters were hurried whenever the deputy was 3 ms late | With a third near machine, only once a transfer has had to do without it |
| A starved cluster across far regions confirmed 548 transfers, against 1,000 | After the check the front asked its witness again, to read a clock that may have been corrected | It reads its own, and takes that back to the transfer's arrival. |

The first ring has a tail that its four seeds do not show, with or without a third clock: over 1.18 s in 7 of 40 seeds with one, and in 5 of 26 without.

**What else leaned on late frames.**

- *Three machines* did not. An answer leaves on the word of two, a stamp takes two, and any two pairs of three share a machine. A hasty transfer is stamped by two machines as well. The model holds with all three frozen.
- *Three machines and a retired one* did. The retired one was not counted, but can let answers out with the third. It now counts from when a lane has had its reading, until that process ends. Counting every retired machine would cost a cluster of three its hasty transfers for ever after one replacement.
  That leaves a lane that has never heard a retired node which still serves.

**What is assumed.** The masters' check needs `liars + 1` of them. A master on a frozen machine is a liar, so two such are within the default of 2, and beyond a smaller setting.

**The attack** found nothing. `sim/tests/clocks/hurried.rs` sends transfers and reads to regions of two while all sources step by 3 ms to 2 s either way, and while one front's clock is wrong by 2 ms to 40 s.
A stamp that one clock raises after the check only lengthens commit-wait, which still takes two. The retired node that a lane has never heard was not tried.
It has been since, and does misorder a transfer (`known_bug_two_frozen_machines_that_never_heard_a_retired_one…`). The mend is to count every retired machine until it is revoked, which was not built.
