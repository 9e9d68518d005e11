# Callers that wait for each answer

## The problem
A unary caller sends nothing until it is answered, so N of them make N calls in one latency. The targets were a median of 0.75 ms for one caller, 45,000/s for 64 and 220,000/s for 1,000.
[Earlier](unary-calls.md) [tries](cheaper-rounds.md) found that a transfer crosses a dozen sleeping threads, and that only polling had ever met a target.

## The method
`scripts/bench.sh callers` for 3 s on 200,000 wallets, with fsync and TLS, on a quiet 32-core VM. The builds are `everyday` ones, and each cell is one run, so under 12% shows nothing. No request was missed, and every answer was right.
The commit "node: try designs for unary callers, behind switches" has each design of the first try behind a switch of `MERIDIAN_TRY`.

## The first try
| callers | design | a second | median, ms | servers' cores |
|---|---|---|---|---|
| 1 | As it was | 690 | 1.41 | 1.5 |
| | A follower on the owner's node votes early | 790 | 1.22 | 1.6 |
| | Every node's thread of sockets polls for 0.5 ms, and the API's while it has a call | 1,230 | **0.79** | 4.4 |
| | Both | 1,100 | 0.88 | 4.4 |
| 64 | As it was | 33,300 | 1.89 | 10.2 |
| | Early votes | 33,400 | 1.88 | 10.3 |
| | The lanes stay on one thread | 24,400 | 2.57 | 5.8 |
| | Four API threads and not two | 30,500 | 2.05 | 10.2 |
| | Polling for 0.2 ms | 26,900 | 2.34 | 6.1 |
| 1,000 | As it was, with a period of 3 ms | 139,800 | 6.9 | 8.7 |
| | A period of at most 1.5 ms | 160,600 | 6.0 | 13.9 |
| | At most 0.75 ms; none | 132,500; 126,000 | 7.1; 7.4 | 13.8; 14.4 |
| | 1.5 ms, with the lanes on one thread | 122,500 | 8.1 | 9.4 |
| | 1.5 ms, with six API threads and not three | 136,300 | 7.2 | 12.8 |
| | 1.5 ms, and **8 threads in the generator, not 16** | 197,900 | 4.8 | 15.5 |
| | 0.75 ms, and 8 threads | 196,500 | 4.6 | 18.1 |

Polling seemed to slow 64 callers. But that switch counted the sockets' work as polling, and its 6.1 cores suggest that the lanes never left their one thread.

A call costs its API thread about 33 µs, of which the kernel has two fifths. The rest is flat: no function has 3% of it, and each finds its connection's state cold.

## The second try
It polled only while unary calls kept a node busy and the machine had three idle cores, and left that time out of the node's load. A crowd's period was at most 1.5 ms, and a closed loop had 8 threads in its generator.
**The host was busy in all runs but one, so they show no gain, and none of this is in the product.** Off and on took turns three times:

| callers | off | on |
|---|---|---|
| 1: median, ms | 1.53, 3.12, 1.16 | 3.40, 1.75, 0.94 |
| 64: a second | 13,600, 8,300, 34,000 | 28,500, 15,200, 36,200 |
| 1,000: a second | 75,000, 89,000, 153,000 | 129,000, 72,000, 84,000 |

In single runs on that host, one caller had 0.80 ms on 3.6 cores when all three nodes polled, and 64 callers got 36,900/s. An open loop of 100,000 calls a second took 11.9 cores with the shorter period against 7.6, for a median of 5.2 ms against 6.4.

## Where that leaves it
**All three targets are missed.** Polling is the only design that has brought one caller near 0.75 ms, at three times the CPU, and only if the nodes that have no caller poll too. Nothing yet tells them to.
The shorter period costs an open loop half as much CPU again, so it needs a way to tell closed loops from open ones, as [streams have](steady-rounds.md#who-may-be-made-to-wait).
With 64 callers each hop passes through the sockets' thread twice. Letting a lane's own thread write to the socket would save one of those, and was not built.
