# Why new requests stayed slow after a surge

## The problem
After three times the load for 5 s, p99 took 5 to 8 s to come back. The nodes had recovered at once. But the client held millions of
refused requests, and a retry that succeeds costs it nothing, so it sent them as fast as they were taken. Every queue stayed full,
and new requests were refused as often as old ones.

## Options
- **Priority at the node.** Not built. It needs a flag in the protocol and two queues at every step, and faces the same trade.
- **A fixed share for retries.** Not built. A share that is safe near capacity wastes most of an idle cluster.
- **A window for refused requests, steered by how long first tries take** (`client/src/pipeline/courtesy.rs`). We built this.

## Measured
`peak` at 400,000/s with 3 s of three times that, on a shared machine. p99 in ms of what was sent in each second after it:

| | | | | | | |
|---|---|---|---|---|---|---|
| before, while the machine was busier | 6,586 | 3,752 | 2,359 | 881 | 2,097 | 1,548 |
| after | 219 | 22 | 20 | 14 | 13 | 12 |

`scripts/bench.sh overload --rate 600000 --seconds 15 --wallets 40000000` at `8f4ad70`, three runs on a busy host, on which the seconds before
the surge had 23 to 113 ms. The older build was not run there.

| first second after | second | third | confirmed/s in the surge | missed |
|---|---|---|---|---|
| 4,817 | 46 | 38 | 632,000 to 718,000 | 6.3M |
| 446 | 92 | 49 | 644,000 to 811,000 | 8.7M |
| 791 | 90 | 38 | 635,000 to 758,000 | 8.0M |

## What it costs
We feared that more of the backlog would reach its deadline, because the older build had missed 2.7M in that case on a quieter host.
Taking turns on one host, `f3cd425` missed 8.5M and 6.6M, and `f5ea33f` 4.5M and 5.5M. The newer is also cheaper, so this does not isolate the window's cost.

The runs also showed a flaw that is not mended. One to three seconds after the load had ended, the backlog slowed to about 3,000 a second
until its deadlines, which is near the budget's trickle for all the senders. So the budget had probably run dry. Our guess was that the oldest retries
reach their deadline in flight and never return their token, but two scripted tests of that did not reproduce it. The older build slows
in the same way, to 2,000 to 4,000 a second, so the window is not the cause.

## The cause, found later
The guess was right. Those tests' nodes probably answered too quickly: with 20 ms on the way, 2,094 of a backlog of 200,000 were served. Half of all retries
came from the old end, which was at its deadline, so half of the tokens were lost in each round. Now an item in the last tenth of its deadline goes last.

In `scripts/bench.sh overload --rate 700000 --seconds 15 --wallets 4000000`, one run each, the two seconds after the load confirmed 23,000 and 5,000 at `26a4fbc`, and
825,000 and 809,000 at `29d7c6d`. 10.4M and 7.8M requests were missed.
