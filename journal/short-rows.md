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
Repeating only those that had gone to a nearby replica left the 722 ms, so a silent replica is not the whole cause. Questions are now repeated only across regions. Both stories pass unchanged, but neither failure was traced, and the second may be chance.
