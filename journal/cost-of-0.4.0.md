# What the fixes of 0.4.0 cost on real processes

Each bug's own page has the waits that its fix brought.

## Against release 0.3.0

A lone caller waits 2.5 ms longer, `peak` at 120,000/s 1.2 ms, and `cards` about 0.9 ms. At 600,000/s the median is about the same, and the nodes take about 8% more CPU.

Release builds took turns on a 32-core AMD EPYC VM, three runs each, with no warm-up. Each case had a new cluster from `meridian up`, 8 s of rest, and `meridian bench --wallets 1000000` with the flags below.
The figures after a semicolon are from three more runs each, on a second such VM. No request was missed, and no answer was wrong. Latencies are those of transfers, or of operations for `cards`, in milliseconds.

| flags | figure | 0.3.0 | 0.4.0, shortly before its last fixes |
|---|---|---|---|
| `--workload peak --rate 600000 --seconds 15` | the nodes' cores | 10.2, 9.7, 10.3; 9.3, 9.7, 9.6 | 10.6, 11.0, 10.4; 10.9, 10.1, 10.2 |
| | median | 10.7, 10.7, 11.1; 10.6, 10.6, 10.7 | 10.8, 11.3, 10.7; 12.0, 10.5, 10.7 |
| | p99 | 17.7, 17.6, 20.8; 16.8, 16.9, 17.6 | 16.6, 18.4, 16.4; **93.3**, 16.2, 16.1 |
| `--workload peak --rate 120000 --seconds 15` | median | 5.4, 5.2, 5.4 | 6.5, 6.5, 6.5 |
| | p99 | 10.0, 8.1, 8.4 | 9.1, 9.2, 9.2 |
| `--workload uniform --callers 1 --seconds 5` | median | 1.3, 1.1, 1.2 | 3.6, 3.8, 3.7 |
| `--workload cards --rate 120000 --seconds 15` | median | 6.8, 6.5, 6.4; 6.7, 6.7, 6.4 | 7.2, 7.7, 8.2; 7.2, 7.1, 7.6 |
| | p99 | 13.0, 12.8, 10.4; 13.8, 12.6, 11.1 | 10.9, 14.5, 20.0; 12.9, 10.3, 14.5 |

During the case with a p99 of 93.3 ms, the host took 40 core-seconds from the VM. In no other did it take more than about 6. That does not explain the spread of `cards`, where it took under 0.3.

### A first backup

`meridian backup --to FOLDER --key-file KEY` began 2 s after `bench` had ended, with an empty folder on the nodes' disk and no load.

| backlog | figure | 0.3.0 | 0.4.0, shortly before its last fixes |
|---|---|---|---|
| `peak` at 120,000/s: 1.8M transfers, 90 MiB | seconds | 2.2, 1.9, 1.9 | 2.0, 1.9, 1.9 |
| `peak` at 600,000/s: 9M transfers, 445 MiB | seconds | 8.8, 9.0, 9.2 | 10.0, 9.3, 9.8 |
| | core-seconds of `backup` | 3.9, 2.7, 2.9 | 5.1, 4.7, 5.2 |

A backup that resumes a series [reads its backlog twice](../docs/backup.md#the-fingerprint). That was not timed.

## Between two earlier builds

Each figure is from three runs of each commit in turn, on a quiet machine with 32 cores.

| case | `b03bf7c6` | about `6cc6a07e` |
|---|---|---|
| `peak` at 600,000/s: the nodes' cores | 10.8 | 11.4 |
| `peak` at 120,000/s: median | 6.6 ms | 6.6 ms |
| a lone caller: median | 3.7 ms | 3.7 ms |
| `cards`: median | 7.19 ms | 7.47 ms |
| 600 processes settle | after 37 s, after 75 s, and not at all | after 34.1, 34.8 and 36.3 s |

The fixes were not timed apart.
