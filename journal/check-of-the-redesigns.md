# An outside check of short rows, limits, names and hubs

A checker that wrote none of this code read each change, listed the promises that it could break, and aimed at those. It found no loss and no wrong answer. It found two ways to stop payments, and both are mended.

## What it found

**Small steps of the time widened every cover for good.** A mend of the clock had moved a unit test from a slip of 0.7 ms to one of 0.4 ms. The old value guarded a real case, and the test's comment said so.
With it put back, 47 steps of 2 ms that reached all sources at once made the covers too wide to serve. [late-steps](late-steps.md#small-steps) has the figures and the second mend.

**A debit was never decided while draws on its wallet's holds kept coming.** One step every 4 ms was enough, with no fault. There were two causes:

- Under a limit on debits, any undecided capture or chargeback made all held money count as doubtful, and no drain put those off.
- A draw that a drain had put off came back with the drain's own age, and so passed it. Final captures of less than their hold did that too, with no limit set.

Random traffic never showed it, since its gaps end every wait. A table of 13 steady streams against 13 kinds of request did: 52 of 520 cases starved before the mend, and none after. `operations/starving.rs` keeps six of the streams.

## What held

| check | size |
|---|---|
| Simulated bursts of every operation on 4 to 24 thin wallets with caps and limits. Requests went to every node, some with short deadlines, and in three runs of four leaders were killed, cut off, frozen or given wrong clocks. | 550 seeds and a million requests. The last 150 seeds had both mends of escrow and short rows. |
| Real nodes under kills, pauses and empty disks, against a replay written from the documents. Names raced each other and numbered openings, and every `find` was compared with the answers. Each run went on through a kill of all nodes and a restore to another layout. Two began on 0.4.0 and were migrated, and one had seven nodes that used hubs. | 4 runs, with 66,000 writes, 6,700 searches and 27,000 names. |
| The largest keys, metadata and names through the journal, the feed, `Find`, `Names` and a backup. | 25,000 transfers and 30,000 names. No message was over 104 KB. |
| A token that reads two wallets, asking about others by gRPC and HTTP. | It was shown nothing. |
| An audit that shares no code with Meridian, on real nodes. | 10 runs of 8 scenarios, with 5.3 million tries and 789 faults. |
| Scripts that once showed a loss, a misorder, a wrong answer or a hole in access. | 45 of 47 pass. Two can no longer set their scene: one reads an old manifest, and one uses stock time servers. |

Every other changed test that the checker read is as strict as before. It did not report on those of the escrow table. The tests of hubs bound the links of the whole cluster, where those of the grid bounded each node's.

## What was not checked

- Each check ran on a merge of the changes as they then stood, and none on the final commit.
- The machine mostly had over a hundred runnable threads for 32 cores, so no wait on real nodes was judged. One run paused for about 90 s and did not say why. A rerun paused as long while still on 0.4.0.
- A debit that is within the sum of undecided chargebacks of its limit [still waits for them](wallet-limits.md). The table has no such case.
- Limits, replaced holds and names never met a write-off or the archive here.
