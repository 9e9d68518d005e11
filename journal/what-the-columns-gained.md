# What the columns gained in time

**The question.** [The meter](meter.md) counted 57,994 instructions for a transfer and its read, and about 34,000 after [slices](slices.md), [sections](sections.md) and [parts](history-in-parts.md). Did the nodes' CPU fall as far?

**The method.** Release builds of 8915b2b6 and of the sections took turns on 32 cores, three runs each. The host took up to 71 s of CPU from a run in the first two rounds, and about 1 s in the third.

| case | the new median over the old | in the quiet third round |
|---|---|---|
| 600,000/s, transfers for each core-second | 1.13 | 1.02 |
| 120,000/s, the same | 1.33 | 1.05 |
| 5,000/s, the same | 2.9 | 2.7 |
| `cards`, the same | 0.98 | 0.94 |
| `hot-debit`, the same | 1.08 | 1.08 |

**It did not.** The aim was three times at 600,000/s, and the gain there is hardly outside the noise. The gain at 5,000/s is that of [rounds](steady-rounds.md), and a lone caller's is that of [the clock](a-shorter-commit-wait.md).

**The wrong guess** was that instructions in the meter stand for CPU in the product. No profile of these runs was taken, so the causes below are only candidates:

- The meter's profile inlines less than a release. Some of its gains, such as 2,000 instructions of time arithmetic, were never there to take.
- It leaves out the kernel, TLS, HTTP/2 and wake-ups. Its wallets mostly fit the cache, and it does not weigh a miss.
- Real lanes may fill smaller sections and slices than the meter's one thread, and unpack more, since reads of hot wallets move up.
- The comparison is with 0.4.0, so it also pays for the parity and notes that were added since. Votes and commits of single rows have lost their prefetching.

**The profile,** taken later, showed stalls: first touches of cold memory, blocks that another thread had freed, and a fixed cost for each lane's round. Work on those, in [the shape of a node](shape-of-a-node.md), [its rounds](fewer-wake-ups.md), [the front](bytes-to-the-front.md), [the leaders](dense-leaders.md) and [the books](stalls-in-the-books.md), raised the meter's instructions by 7.5% and cut the time.
[Performance](performance-before-0.5.0.md#midway-to-050) has every run of this second comparison.

| case | the new median over 0.4.0's | the aim |
|---|---|---|
| 600,000/s, transfers for each core-second | 1.77 | 3 |
| 120,000/s, the same | 1.52 | about 2 |
| `cards`, the same | 1.84 | 2 |
| 1,000 callers, transfers a second | 1.53 | about 1.9 |
| 1,000 callers, for each core-second | **0.68** | no worse |
| 600,000/s, the median | **1.21** | no worse |

The release's code, `c96835b2`, was compared a third time, and [the manual](../docs/performance.md#the-results) has those runs. It has [quicker rounds](quicker-rounds.md), which give back some CPU for latency, and [fewer threads for a crowd](waiting-callers.md).
At 600,000/s it confirms 1.66 times as many for each core-second as 0.4.0, with a median that is no longer worse. 1,000 callers cost the same as in 0.4.0, at 1.8 times the rate. `cards` gains 1.94 times. Its p99 is a fifth worse, and the wait after a kill an eighth.

In the second comparison, the leaders' changes, the front's second step and the final rule for rounds were not compared by themselves on a quiet machine, so only their sum is accepted.
