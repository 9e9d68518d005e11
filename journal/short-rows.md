# Declines with no trip to a witness

## The problem
In `peak`, 5% of transfers are declined, and they made nearly all of the 8.8% that leaders handled singly. A hasty one was unpacked at its leader, sent back, unpacked at its front, witnessed and sent again.
Each then had its wallets checked by a message of its own. All that is a dozen cold steps, for a verdict that was plain at the first.

## What was built
A row whose payer is short waits at its leader, as a row (`coordinator/short_rows.rs`). A turn's rows share one wallet check for each group.
If a row is hasty, that group's leader adds its clock's reading to the answer, just as it would to a vote. The floor rises to the reading, and the row is then ruled on afresh by the code for single transfers.

**A waiting row is only a request that is late.** It is not under way, so resends, lookups and failovers need no new case. `models/short_rows.pml` catches six planted mistakes.

| for a transfer of `peak`, by the meter | before | after |
|---|---|---|
| Handled singly at a leader | 0.088 | 0.052 |
| Unpacked at a front | 0.037 | 0.002 |

On real nodes at 100,000/s, 70,617 short rows took 4,514 rounds of checks. Its CPU was not measured apart from that of [the other changes](dense-leaders.md).

## A mistake
At first a row whose check was late just went on singly. It then asked the same silent replica again, and so waited for it twice. A paused node across regions cost a transfer 722 ms, where the failover sweep allows 600.
A late question now goes to the leader, as a single transfer's does. Only a hasty row still leaves, since a witness can replace the clock that it waits for.

## Options
| option | verdict |
|---|---|
| A decline as a row of the section, with no claim | Not built. Every replica and every participant would log a Prepare for it, and the section's format would need a verdict. |
| The front gets a witness for all its returned rows at once | It did already. The cost was in unpacking twice, and not in the witness. |
| Log the declines as columns, and answer them so | Not built. It needs a second path from the verdict to the answer, for what is left of 5%. |

## A late answer
At first a row whose answer was late went on singly. One failover across regions then waited 722 ms, where 600 are allowed. Repeating every late question to the leader mended that, but raised one second's p99 after a ring of cut links from under 6.8 ms to 7.2, which another story refuses.
Repeating only those that had gone to a nearby replica left the 722 ms, so a silent replica is not the whole cause. Questions are now repeated only across regions.

Both failures were traced later.

- **The 722 ms.** The question had gone to a *near leader*, which was paused. When the route changed, the row went on singly and began again at the nearby replica. Across regions that is the same paused node, so it waited 230 ms more.
  In one region the nearby replica is a follower, which answers before the new leader does. Repeating there raised the longest wait in the ring from 387 and 377 ms to 437 and 434, in two seeds. So the rule stands.
- **The ring's p99 was chance, and the simulator's price was wrong.** The second that failed is the one in which the links heal. All that lay in them then comes in one instant, and the simulator charged a read of 12 µs for each packet.
  That stalled every node for about 12 ms, which delays about 35 of that second's 3,000 transfers. The p99 is the 30th slowest. A later change that has nothing to do with wallet checks failed the story too, with 7.01 ms against 6.77.
  A real node reads a buffer at a time. So packets of one peer that come in the very same instant now share a read by eights, beyond the first eight.

**That is a change of simulated timing which turned a failing fault test green.** The p99 of that second went from 7.01 ms to 4.83, and the other seconds did not change. The story's bounds, load and seed are unchanged, and a second reader who did not write the change has checked it.
Our first guess was that the stale frames paused haste. Ignoring them changed nothing, since a cluster of that size is never hasty.
