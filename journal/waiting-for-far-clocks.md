# Waiting for far clocks

**The problem.** Order between regions rested on a [history of the sources' steps](late-steps.md). Sources that parted unseen misordered transfers, and doubt added up until ten of 30,000 seeds stopped for an operator.
[The design on paper](time-without-history.md) stamped each transfer above all regions' upper ends, under leases of less than a second. What is built is simpler, for three reasons.

## Nobody stamps ahead

The paper design had been timed with a lone caller. Under load, every log is closed up to its newest stamp, which would lie 30 ms ahead. A Prepare that reaches a far participant after 30 ms would then be stamped at 60, and be proved past at 90. That is reasoning: we did not build it.

But P2 needs only one half: a transfer waits until every region's *lower* end has passed it. Any later stamp is then above it, by any region's own clock. That Prepare is stamped at 30, and proved past just as its vote arrives.

What is given up against the paper, though not against 0.5.0: while sources part unseen, a *transfer* can be below another region's earlier leased read or `Now`, and not only another such answer. A leased read may also show a transfer that is not confirmed yet, and a later one elsewhere miss it.
That takes a commit which is quicker than one way between the regions. To prevent it, leaders would have to tell each balance's newest commit.

## A sample ages as a node's does

A master's clock only slews, so a far sample's lower end can be carried on at 900 ppm less than the counter's rate. That rests on no source.
So a silent region need not be waited for, and a lease can last 10 s, as a node's samples do. Short leases would have paused all payments at each loss of a region, and have ended a node's 10 s without masters.

A region that has no lease yet stamps above the others' upper ends, so it answers at once when it returns. `models/leases.pml` has the timing, restarts, a holder that only a third region hears, and changes of the regions.

## Doubt is a wait

In doubt, leased reads and `Now` wait as transfers do. That is one way and not a round trip, and transfers pay nothing. So the flag can be timid.
It is three numbers on a master's disk, which `models/doubt.pml` has. An offset of up to 40 ms is now given back even in doubt, since that is right if the other region took the step unawares.

## What it costs

`meridian sim --load peak --regions 3`, 60 ms apart, one run each. Times are the median and the p99, in ms.

| run | before | after |
|---|---|---|
| 9 nodes at 300,000/s, shaped like the main job: transfers | 116.4, 133.8 | 116.4, 130.9 |
| its strong reads | 121.9, 204.8 | 121.8, 212.2 |
| its cores | 14.27 | 14.20 |
| 18 nodes at 240,000/s on quick links: transfers | 66.1, 68.9 | 66.3, 71.7 |
| its cores | 23.04 | 23.23 |
| 9 nodes at 60,000/s: transfers between regions | 65.3, 68.4 | 67.5, 71.5 |
| 9 nodes at 3,000/s: transfers between regions | 61.5, 62.4 | 64.2, 68.0 |
| the same: transfers within a region's wallets | 61.4, 62.4 | 61.4, 62.5 |
| the same: leased reads | 46.1, 94.1 | 46.2, 94.0 |
| 3 nodes at 3,000/s: transfers | 123.7, 126.0 | 124.2, 129.0 |
| 9 nodes at 20,000/s, one region's nodes cut off: the longest wait | 466 | 469 |

The 2 to 3 ms are the covers' reach: the far participant's stamp lies that far above its clock, and the sample that far below.

- **A group within one region,** or regions at unequal distances, wait for one way to the farthest. In the masters' simulator a transfer's wait is 37 ms from its stamp, where it was 4 to 7.
- **A region without a quorum of regions** at first served only the past after 10 s. It now [goes on with a wait that grows](without-a-quorum-of-regions.md).

## Not taken

- **Sampling the masters' clocks in place of their covers** would save about 2.5 ms. It needs an honest master shared with every later quorum, for longer than a liar counts as one.
- **No lease for a distant region.** It would stamp ahead, and its stamps would make everyone wait as long.
- **A second clock that knows only its own region** needs no field in the frames. One clock that runs ahead would then end the wait early.
- **A strict majority of two regions** keeps quorums together during a change, but any cut would slow both.

## What remains

A region that is cut off still leads its groups and reads its own past, so its time can enter a log, as before. Only waits are bounded against a wild region.

One hole has a `known_bug_…` test, and needs sources that are apart as well. Among fewer than 3f+1 masters, the quorum that grants a lease and the one that a node goes by may share only a liar.
Say A has masters 0, 1 and 2, and 1 lies. B has its lease from 0 and 1, while 2 hears only 1 and leaves B out. To 0 and B that looks like a run in which 2 is dead, and to 2 like one in which 0 and B are.
So one of those two runs must pay: either one dead master costs the other region its lease, or A's wait grows for good beside a lost region. Where 2 still hears 0, as in the test, 0 could withhold its grant. That is not built.

Two regions that counted different quorums during a change [are mended](bugs/quorums-of-changing-regions.md).

## Wrong guesses

- Like offsets show that two regions have had the same steps. So do like sums of the steps' sizes. The model refuted both: a region may miss one step, and see the next first.
- A region's offset is that of its quorum. One honest master may differ, and serve with liars. Seed 40260 misordered by 0.1 ms, so reports now have the range of offsets that the master allows for.
- Steps in quick succession can count as one. A region that had only the large one then passed for having the small one too, and seed 1000007143 misordered two local answers.
- A region counts as lately heard by when it was asked. With a round trip of 1.2 s it never was, and lost its lease.
- A node can go by each master's newest word on the far regions. One slow answer beside a liar then added 47 ms.
- A master that sets its clock has a narrow cover. It held its source's time under the old offset for 7.5 s, which could be a day off.
