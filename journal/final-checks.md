# The checks after the last fix

All at `fb3cee5`. Later commits change only documents and tests.

| check | command | result |
|---|---|---|
| simulation | `meridian sim --seeds 0..100000` | 0 violations |
| each safeguard off, of 500 seeds | `meridian sim --seeds 0..500 --without NAME` | caught in 427 (`commit-wait`), 212 (`second-clock`), 34 (`liar-filter`), 33 (`rejoin`) and 9 (`lease`) |
| 30 minutes of chaos | `meridian chaos --seconds 1800 --seed 11 --shards 2000 --rate 2000 --wallets 20000 --lanes 2` | 962 faults, 3,636,099 transfer lines, 2,420 audits, none missed, 0 violations; longest wait 7.5 s |
| the [independent audit](independent-audit.md) | `checkers/audit/run` | 0 violations in 11.4M tries on one machine, and in 5.6M on five |
| the headline | `scripts/bench.sh peak --rate 120000 --seconds 30 --wallets 40000000` | p99 7.3 ms, read p99 7.4 ms, 16,021 a core-second, 0 violations |

Not repeated at this commit: the five-minute run (last at `e712f39`), and the
[region cut at 600 nodes](region-cut-at-600.md), which failed before it.
