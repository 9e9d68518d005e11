# Reads that cost by the row

## The problem
In the main job, reads made half of all messages, and their median was 146 ms against 114 for transfers. Trying blocked wallets again was the dearest function of ours on 18 machines. There 7% of reads were asked twice.

All figures are from the simulator, one run each, for each transfer and its read:

    meridian sim --load peak --regions 3 --nodes 9 --groups 54 --lanes 6 --cores 8 --rate 300000 --wallets 1000000 \
        --warmup 0.9 --seconds 0.3 --lan-us 8000 --cost message=2 --cost frame=1

Its messages are as thin as the main job's with 108 groups, its period is 12 ms, and its transfers take 116 ms as they do there. It needs 2 GB, where the full shape needs 7.
`sim --load` used to unpack at random on half of its lanes, so its earlier counts are too high.

## What each change gained
Each row adds to the one above.

| | reads' median, p99, ms | messages of reads | frames | asked twice |
|---|---|---|---|---|
| Before | 121.7, 206 | 1.56 | 2.04 | 8.8% |
| A read goes to the lane of its last wallet | 122.0, 215 | 0.98 | 1.71 | 9.2% |
| After its wait, a read moves up only to other leaders' commits | 119.4, 170 | 0.91 | 1.69 | 2.2% |
| A far group's round begins before the witness has answered | 118.8, 167 | 0.91 | 1.71 | 1.7% |

**Why reads moved up.** We had guessed that far reads were to blame, since they arrive half a round trip late. It was the bound on commits that overshoot their stamps, which is one for the whole group.
A payer's transfer to another region commits 30 ms above its stamp, and every group has some in every entry. So a read that had waited for a busy payee moved up to the payee's newest posting, and then waited for all the claims below that.
But those transfers are the leader's own, and nobody hears of one before it is posted. What was posted when the read arrived has moved it up already. `models/voted.pml` has the rule.

**Blocked wallets.** A slice tried all its blocked wallets whenever any claim in the group ended, or any front's round was answered. That was 4.3 tries for each transfer at the full shape. A filter of 1,024 bits now says on which wallets a claim has ended, which leaves 0.8.
A wallet in a slice also no longer waits for the third region's answer if its claims end first.
Our first version forgot that answer for a wallet that left its slice, which cost it half a round trip. The test missed it, since the filter had also hidden the simulator's random unpacking. A p99 at short periods showed it.

**A far witness.** With one machine in each region, a strong read at home took a round trip for its stamp and another for the leader's followers. The front now asks both at once, and a quiet wallet took one round trip.
[Order between regions](time-without-history.md) then made that 1.6. The stamp is the far witness's time, half a round trip after the request. A second clock must pass it by another half, and its word takes a third half to come.
Before that, under `peak` at 20,000/s, the median fell only from 124 to 121 ms, for the reason at the end, and the nodes' cores from 2.43 to 2.26.

On six real nodes in three regions at 15,000/s, with 18 groups, the reads asked twice fell from 0.6% to 0.04%, and the frames by a tenth. That was one run on an overloaded host, which showed no change in latency or CPU.

## What lost
Commit d364fb82 has these, behind switches. Each is compared with the last row above, or with the second where it says so.

| option | median, p99 | messages of reads | why not |
|---|---|---|---|
| The front begins a round for near leaders too, by asking one far follower | 116.2, 167 | 1.23 | A third more messages for 2.6 ms. |
| The third region is never asked | 119.0, 201 | 0.81 | Busy far wallets wait longer, and 6% of reads are asked twice. |
| It is asked only for groups that have lately moved a read up, or for shared wallets | 119.0, 182 | 0.85 | Too little, for a second kind of round. |
| One lane takes all of a node's reads (against the second row) | 122.4, 209 | 0.86 | No fewer frames, and that lane limits the node's reads. |
| A near read waits only for Prepares that the leader has applied | 118.5, 168 | 0.88 | Unsafe as tried. Followers would have to refuse some votes, and each claim would need its owner's region. |
| That, near rounds, and transfers stamped 16 ms ahead in place of 7 | 114.9, 165 | 1.20 | All three for 4 ms. |

## What stands in the way
**The typical read waits for a transfer, and not for its confirmation.** We had expected near rounds to save 20 ms, since they take the witness and a hop off the path. But most reads of `peak` name a wallet that was paid in the last round trip, and must wait until that Prepare is decided.
Leased reads need no confirmation at all, and their median was also 2 ms above the transfers'. So reads get faster only as transfers do.
