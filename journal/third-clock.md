# Two frozen machines misordered a transfer

**How it showed.** Two machines were [frozen with their counters](bugs/two-frozen-machines.md), while the rest confirmed a transfer A. They woke, and gave a later transfer B a timestamp below A's.
Either the freeze was under 100 ms, so that their frames did not seem late, or they were a majority of B's group and woke cut off.

**The cause.** A stamp took two clocks, and both were behind alike. Until the two next hear a third machine or a master, they read the same as in a healthy cluster between two frames.
So only a rule that makes *every* transfer wait for such a word can help. It must come before the transfer is logged, since commit-wait is too late to change a timestamp.

**The fix.** In a cluster of four machines or more, a transfer's stamp is the highest `latest` of three (`engine/src/front/witness.rs`). With three machines two will do, since the third can confirm nothing by itself.
The front puts each round of asking to a second witness, its *deputy*, at the same time as to the first. All transfers of a batch share that round. If the deputy is slow it asks all its usual witnesses, and then the others in turn.

One version did so with every hedge too. That flooded a starved leader, whose word of sickness then came about 2 s later, and `a_front_that_still_takes_it_for_the_leader_asks_the_others` failed.

Two machines that are left alone must go on. So if the masters check the front's clock first, any witness's answer to a later round ends the wait.

**What it costs.** No transfer is hasty there. These are the medians of `meridian sim --load peak` before and after, from the first version, which had the rule in every region:

| | transfers, ms | their p99, ms | cores |
|---|---|---|---|
| 6 nodes, 2,000/s | 1.44 to 1.63 | 2.63 to 2.67 | 4.00 to 4.18 |
| 6 nodes, 120,000/s | 5.12 to 5.12 | 6.75 to 6.76 | 4.73 to 4.80 |
| 9 nodes in 3 regions 60 ms apart, 2,000/s | 92 to 92 | 93 to 106 | 4.90 to 5.02 |
| 6 nodes in 3 regions, 2,000/s | 62 to 121 | 93 to 158 | 4.08 to 3.68 |

A region that is down to two machines pays as in the last row. Two machines that hear no third and no master refuse transfers at once, where they went on for 200 ms.

## What is left

**A region of under three machines** was left out at first, since a far third clock doubled its latency and broke two fault tests. It [now asks its masters](bugs/third-clock-from-a-master.md).

**Three frozen machines** have [the same two runs](bugs/three-frozen-machines.md) again (`known_bug_three_frozen_machines_misorder_the_transfers_of_two_clients`), and so has any fixed number.
Only machines that any two transfers share keep the order however many are frozen, such as a majority of the cluster. Every transfer would ask those at its start and tell them at its end, and a shard with a majority of its own would stop without them.

`Now` and the timestamp of a strong read still take two clocks.

**The tests** are in `sim/tests/clocks/frozen.rs`, from `two_machines_that_are_frozen_for_under_100_ms_keep_the_order` on. Those two stories end badly without the safeguard `third-clock`.
It would keep some stories of other safeguards from coming about, so those switch it off.
