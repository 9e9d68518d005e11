# What acting on evidence cost

The question was whether `peak` became slower when the detection of restores from timing gave way to the host's signal, tokens on links, chained checksums, comparisons between groups and the vetting of declines.
Each of those has its own figure from the simulator on its own page. They were not timed apart on real processes.

`scripts/bench.sh peak` ran on a quiet 32-core AMD EPYC VM, alternating with `b8292828`. Nothing was missed. Times are in milliseconds.

| case | figure | `b8292828` | `412f4d75`: all but the tokens and checksums |
|---|---|---|---|
| 120,000/s, 40M wallets, 12 s | median | 6.3, 6.2, 6.3 | 5.8, 6.0, 6.2 |
| | p99 | 11.2, 9.2, 13.4 | 10.1, 10.2, 9.7 |
| | per core-second | 22,200, 19,900, 24,100 | 29,800, 25,300, 20,300 |
| 5,000/s on six nodes, 4 s | median | 2.9, 2.6, 3.1 | 2.9, 2.9, 2.9 |
| 300/s, three nodes 250 ms of round trip apart | median | no report in any of three runs | 534, 535, 534 |

| case | figure | `b8292828` | `4bc2df6a`: all |
|---|---|---|---|
| 120,000/s, 40M wallets, 12 s | median | 5.6, 6.2, 6.0, 6.2 | 5.6, 6.0, 6.3, 6.2 |
| | p99 | 9.7, 10.2, 9.9, 9.7 | 9.2, 10.0, 9.8, 10.6 |
| | per core-second | 31,800, 24,000, 28,300, 19,500 | 32,600, 25,300, 20,600, 22,700 |
| 5,000/s, 4 s | median | 2.2, 2.2, 2.4, 2.3 | 2.1, 2.4, 2.4, 2.6 |

The median per core was 14% higher in the first series and 8% lower in the second, while one commit's own runs differ by up to 60%. So neither a gain nor a cost shows, and one of a tenth could hide.
The figure fell through each series, on both sides. Runs of 12 s are too short for it.

On the far link each run of the old version took two minutes longer and gave no report. Its output was not kept, so the cause is not known.
With one node in each region a transfer takes two round trips, one for its second clock and one to commit.
