# The checks after the last fix

All at `161b938`. Later commits change only documents and a plotting script.

| check | command | result |
|---|---|---|
| simulation | `meridian sim --seeds 0..100000` | 0 violations |
| each safeguard off | `meridian sim --seeds 0..500 --without NAME`, which stops after ten or so failures | caught in 18 of 21 seeds (`commit-wait`), 14 of 38 (`second-clock`), 12 of 178 (`liar-filter`), 11 of 144 (`rejoin`) and 4 of 500 (`lease`) |
| 30 minutes of chaos | `meridian chaos --seconds 1800 --seed 11 --shards 2000 --rate 2000 --wallets 20000 --lanes 2` | 3,636,099 transfer lines, 2,348 audits, none missed, 0 violations; longest wait 7.2 s |
| 15 minutes at a rate that brings waves | `meridian chaos --seconds 900 --seed 12 --shards 2000 --rate 15000 --wallets 200000 --lanes 3` | 13,635,456 transfer lines, 1,317 audits, none missed, 0 violations; longest wait 8.1 s |
| the [independent audit](independent-audit.md) | `checkers/audit/run` | 0 violations in 23.9M tries on one machine, and in 6.9M on four, with power cuts |
| the [benchmarks](../docs/performance.md) | `scripts/bench.sh` | 0 violations |

The changed fault tests have their verdicts in [review](review.md). The audit's step that restarts a node after SIGTERM on
separate machines was changed too, to wait for all of the old process's threads. It has the same limit of 6 s, and was read and found as strict.
