# What a stopped group costs the others

## The problem
At 1,200,000/s on 18 machines, a region was away and one survivor's disk stalled. Six of 36 groups stopped, and up to 70% of all requests were missed.

## Most of it was their share
The record has each node's counters for each second. The stalled node had replicas of groups 13, 14, 15, 30, 31 and 32, and **the merchant is in group 31.**
A transfer needs two groups, and a fifth pay the merchant. So 1 − 5/6 × 0.8 × 5/6 = 44% needed a stopped group.

| seconds | transfers missed | reads missed | why |
|---|---|---|---|
| 344 to 350 | 40 to 45% | 40 to 85% | The transfers are that share. A strong read also waits if a stopped group was paying its wallet, and that includes every popular one. |
| 351 to 355 | 50 to 80% | 60 to 85% | Two more nodes lost up to four cores to other guests, and confirmed under a fifth of their usual rate. They led four groups, and one had a fee wallet. The region was also returning. |

The record cannot tell a read that had to wait from one that was kept out. So we made it small, and sorted every request of the history by what it needed.

## What was shared
Twelve nodes of one lane ran on six cores, with 24 groups in three regions. `peak` ran at 120,000/s on 10M wallets. One region was cut off, and one disk hung for 16 s.
A read counts as healthy only if no transfer for a stopped group ever named its wallets.

| two runs each | before | after |
|---|---|---|
| healthy transfers missed, of 1.6M | 158,116 and 233,962 | 37 and 39 |
| healthy reads missed, of 210,000 | 49,795 and 64,575 | 1,392 and 1,326 |

Those that are still missed were sent in the first 6 s. Both builds sometimes took 2 s longer to work off the backlog afterwards, when the client had kept using the hung node. We did not trace that.

[The bug's entry](bugs/stopped-group-sheds-healthy-ones.md) lists the causes. The first needs a lane that leads several groups, so the run at full size did not have it.
The load generator's backlog holds a whole deadline's requests up to 105,000 a second for each sender. That run had 133,000, so it was full only if over 79% waited, which we cannot rule out for seconds 353 and 354.

## A wrong guess
At first a Prepare counted as stuck after 0.8 s, and a read left its window as soon as one of its wallets was. But an overloaded leader's Prepares are that old too, so its callers escaped their windows.
We counted the seeds in which [a kill far above the capacity](starved-nodes.md#on-the-release-build) made the cluster collapse, at 34,000/s:

| design | of 8 seeds |
|---|---|
| Before | 2 |
| Stuck after 0.8 s, with a message for each wallet | 8 |
| A message for each slice, and only reads that lack nothing else | 5 |
| The same with no read set aside | 3 |
| **The same, stuck after 1.5 s** | 2, and 4 after a merge |

So the reads that were blocked in the first 1.5 s can fill a window until they are sent again, which is up to 3 s after the fault.

## What we did not take
- **A mask of groups in every frame's header.** It costs each frame eight bytes, and groups would share bits.
- **Refusing every read of a blocked wallet at once.** A caller that does not retry would then fail in each failover across regions.
- **Setting aside whatever is old.** An overloaded leader's requests are old too, and its window would then hold nothing back. Only the leader knows that it waits for another.
- **Counting what the client holds back as refused,** to find the overloaded group. The payer's group then looks as bad as the payee's, and stays so.
