# What the fixes of 0.4.0 cost on real processes

Each figure is from three runs of each commit in turn, on a quiet machine with 32 cores. Each bug's own page has the waits that its fix brought.

| case | `b03bf7c6` | about `6cc6a07e` |
|---|---|---|
| `peak` at 600,000/s: the nodes' cores | 10.8 | 11.4 |
| `peak` at 120,000/s: median | 6.6 ms | 6.6 ms |
| a lone caller: median | 3.7 ms | 3.7 ms |
| `cards`: median | 7.19 ms | 7.47 ms |
| 600 processes settle | after 37 s, after 75 s, and not at all | after 34.1, 34.8 and 36.3 s |

The fixes were not timed apart.
