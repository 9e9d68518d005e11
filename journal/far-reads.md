# A strong read across regions in one round trip

## The problem
With regions 60 ms apart, a strong read of a far wallet took two round trips: one to its leader, and one from there to a follower. Under `peak` the median was 172 ms on real machines.
A strong journal was mostly refused at 200 ms. And one Prepare of a stopped group blocked every read of a healthy merchant.

## Who counts the answers
- **The front asks the leader and a near follower, and compares their answers.** That was the plan. The front would need terms, crash vectors, the voters and their pending changes, and a way out when the follower is silent.
  Its links have neither the boot check nor kept nonces, so it would be a second and weaker copy of the rules for a quorum. We did not build it.
- **The front asks the followers, and they answer to the leader.** We chose this. The near follower's answer travels beside the read, so it costs one local hop more.
  It is the same message as in [the leader's own round](read-index.md), passes the same checks, and is counted by the same function. If it is lost, the leader's own round confirms the read.
  So the front keeps no state and has no timeout. A round is named by 64 random bits, which the reads carry.

The check for a restored leader had to move from the follower to the leader, since a front does not know where the leader's log ends.

## Reads behind open Prepares
Say a read is stamped at 0, and reaches a far merchant at 30 ms. A Prepare is decided 60 ms after it is stamped, so the snapshot is known at 60, and the reader has it at 90. That is the floor for a busy far wallet.
But the read trusts no clock, so it also waited for every Prepare that could have had a vote when it *arrived*. That made 120. Three things now shorten the wait:

1. **The followers' answers say where their logs ended.** A Prepare that none of them had, and that the leader has not applied, had no vote when the read *began*. The third region's answer comes at 60 ms, just in time.
2. **The leader's own undecided attempts are no reason to move up.** Nobody has heard of their commit. A payer's transfer to another region commits 30 ms above its stamp, and used to send the read round again.
3. **Answers wait by round.** They had been in one queue, where a read that had been blocked for 40 ms waited behind newer ones for their round too. We had not guessed this one. It showed when leased reads of the same wallets were 35 ms quicker.

`peak` in the simulator, with nine nodes in three regions, 18 groups and 100,000 wallets. One run of one or two seconds each, after four of warm-up. Times are in ms.

| 20,000/s | reads' median | reads' p99 | transfers' median |
|---|---|---|---|
| the front's round, with 1 and 2 | 94 | 126 | 66 |
| and 3 | 65 | 99 | 66 |
| leased reads | 59 | 95 | 66 |

`meridian sim --load peak --regions 3 --nodes 9 --groups 18 --rate 20000 --warmup 4 --seconds 1` gave 115 and 187 at `4c8d2236`, on 6.08 cores. With all three it gave 64 and 97, on 5.86.
The first two were not measured apart. In `sim/tests/commit/far_reads.rs` a quiet far wallet takes 101% of a round trip.

A far wallet whose group has no traffic from its own region still takes two round trips while it is paid from afar. Such a Prepare keeps its owner's stamp, which is 30 ms old on arrival.
Stamping it at the present would mend that. We left it, since it moves transfers nearer to their deadlines.

## Reads that moved up for nothing
Three reads in ten still moved up by a few milliseconds, and so asked their other group again. A busy front stamps its transfers ahead by half a commit, up to nearly two periods.
Across regions it always reached that bound, so the *last* batch's Prepares were above this batch's reads. There the bound is now about half a period.
In one simulated second at 20,000/s, 1,802 reads moved up where 5,884 had. At 8,000/s it was 135 against 1,651. Latency stayed the same.
The rule for the period changed between those runs too, so the gain is not of this change alone. We left one region as it was, since we had no measurement there.

## Reads by the batch
We did not build this. In a profile of `lane_cost --per-wave 4000` a transfer and its read took 5.8 µs, and by the functions' names we put the read at about 1 µs.
A message of columns would save its encoding and dispatch, which we guess is a third of that.

## Journals
A journal's timestamp waited until each group had *applied* the Commits of its Prepares, which is a round trip after they are decided. At 200 ms that took up to 780 ms on a quiet cluster, of the 900 allowed.
It now waits only until they are decided, which takes under 600 ms. On six real nodes with `--wan-ms 200` under 300 transfers a second, three strong audits took 0.9 to 1.2 s each.

## A stopped group
- A replica with no leader now answers an inquiry if it knows of the commit. That helps when the merchant's leader missed the commit, for example because it died with the payer's.
- It cannot do more. Even if its Begin is committed and every participant has voted, the lost leader may have logged an Abort.
- So `SettledBalances` gives the balance without the open Prepares, and their sums. It takes at most 16 wallets, since it walks each one's claims.

## What it costs
A round of a front is four messages: for each lane, turn and far group that is read. With thousands of groups that is nearly four for each far read.

## What an attack found
No stale read, by reading. It tried twins of the leader and of a follower, a drop or promotion under way, a round that outlasts a term, a front that is a follower itself, and a written-off replica that tells of a commit.

A leg of zero looked like a claim whose Abort is under way. So a stopped payer's fee of 0 blocked the settled reads of that wallet. That is mended.
