# A crowd of callers that wait

## The problem
[With no period](unary-calls.md#a-few-hundred-callers-a-period-costs-them-a-quarter), 1,000 unary callers got up to 229,000 transfers a second, but each took 88 µs of CPU where 0.4.0 took 59.
A profile at 218,000/s showed 31 µs on the API's threads, 26 on the three hands, 9 on the thread for peers and 4 in the log.

The hands' share is the cost of small turns. Each turn of a leader sends a section to every other group, so nine groups make up to 72 sections for one pass, and those had three rows each.
More threads do not empty the queues. They only turn more often, so the planner, which adds a hand whenever one is full, always ended with all of them.

## The method
The commit "node: try shorter rounds and fewer threads, behind switches" and the next two have each design behind a switch. Their `scripts/live.py` changes the switches every second of one run.
All is from `everyday` builds on a quiet machine of 32 cores, with every answer checked. A figure is the median of two to four seconds, and leaves out the saving of history. **Only figures in one table can be compared, and under 5% shows nothing.**

## Threads and periods
1,000 callers. All rows but the first and the last give all requests to one lane at a time.

| threads for the lanes | period, ms | a second | µs for each |
|---|---|---|---|
| three hands, as it was | none | 208,000 | 86 |
| one | 3 | 149,000 | 53 |
| one | 2 | 158,000 | 61 |
| one hand beside the sockets' thread | 1.5 | 188,000 | 65 |
| a pair: one hand, and the sockets' thread with a lane | 3 | 155,000 | 62 |
| a pair | 2.25 | 171,000 | 65 |
| **a pair** | **1.5** | **196,000** | **66** |
| a pair | none | 197,000 | 70 |
| three hands | 1.5, one proposal | 197,000 | 70 |
| three hands, each its own front | 1.5 | 205,000 | 74 |

| | three hands | one thread | one hand | a pair | a pair, 1.5 ms |
|---|---|---|---|---|---|
| 256 callers: a second; µs | 72,500; 159 | 64,300; 95 | 69,200; 118 | 73,600; 121 | 59,100; 109 |
| 64 callers | 43,100; 324 | 31,000; 174 | 37,000; 214 | 35,500; 242 | |

So a *crowd*, which is over 40 calls under way from callers that wait, gets one hand for each two lanes and one front. A period of 1.5 ms saves 6% for 1,000 callers and costs 256 of them a fifth of their rate, so it begins at 160 calls under way.
Fewer callers keep all the hands, since their wait is the hops' and they have no other way to a higher rate. The count of calls decides and not the rate, which would fall with the threads and so make the choice flap.

Five API threads in place of three gave no more calls, and took 7.0 to 7.9 cores against 6.0.

## What a call costs its thread
Of the 31 µs, the kernel had 14, nghttp2 and its interface 6, TLS 3 and the allocator 2. Nearly every sample lay on a first touch: a thread has a hundred connections, and comes back to each after 2 ms.

| design | µs on the API's threads: without; with | |
|---|---|---|
| A unary transfer or read travels to its lane as bytes, as those of streams do | not measured alone | Kept. It spares the lane a second packing |
| The threads reuse the small blocks that they freed last | 35.0; 34.2 | Kept. The allocator's share of a profile fell from 1.8 to 0.8 |
| nghttp2 allocates from one arena for each connection, which is fetched whole, as are the connection's task and TLS state | 34.2; 34.5 | Lost. It is in the commit "node: try a pair of threads for a crowd, arenas and shorter rounds, behind switches" |

We expected 8 µs of the arena. The library and TLS did get cheaper by what the fetching cost, which was 3 µs for two passes over more than a hundred lines. Half of those lines are never used.

## Where that leaves it
Without the period, the rule gave 1,000 callers 204,000, 187,000 and 177,000 a second, at 67, 73 and 75 µs with the saving of history. In another run, turning it off took the cost from 71 µs to 95.
64 callers got 40,900 on 14 cores, as their threads did not change. The period for a large crowd was measured only by its switch. **220,000 and 45,000 a second are missed** in these builds.

A call still takes 34 µs on its thread and as much in the generator, whose eight threads are then over 80% busy. Eleven were no quicker. Two fifths of each is the kernel's, for one read and one write on loopback.
The lanes take 28 µs, against 8 for a transfer and its read at 600,000/s. To come near that needs a leader to send one message to a node for all of that node's groups.
