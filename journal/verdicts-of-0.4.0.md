# The verdicts on 0.4.0

This check split [the promises](../docs/promises.md) and the other documents into 83 statements.
It ran twice: before and after the last change to a node, which undid a fix. A failure in either run counts. The sizes and waits below are from the first.

**No checker found a lost confirmed transfer or a wrong balance, timestamp or outcome within the assumptions. Of the 83, 53 held, 22 held as far as they were tried, 7 failed and 1 was not checked.**

"Held" means that no check failed in these short runs. **The known issues of that release listed the bugs that still broke promises,** also some that held here. Some of those lose transfers or give wrong answers, and most of their triggers were not played.

## The method

A release build ran as separate processes on one host. Clients recorded each request and answer while nodes were killed, paused, cut off and restarted, and lost their power or their disks.
Three checkers that share no code with the product then rebuilt the ledger from those answers, and compared the reads, the journal and the order of timestamps with it.

| what ran | runs | size |
|---|--:|---|
| [The audit](../checkers/audit/README.md), once under chronyd | 8 | 990,702 tries, through 26 episodes of faults |
| A second audit, which also judges waits | 10 | 2,401,033 tries, through 416 faults |
| A third checker, of all kinds of operation, twice under chronyd | 4 | 172,125 operations |
| The same, after write-offs that lose transfers | 4 | 19,323 commits, and 632 half-applied transfers |
| The same, with one answer struck from its record | 1 | It failed, as it must |
| Scripts of earlier bugs | 57 | 54 passed |
| A script of deadlines and long answers | 1 | 16 long answers, and 300 transfers past their deadline |

Only the first of these is in this repository. The host was overloaded, and all data was in memory, where a sync costs nothing. So each wait below is a sample, and no benchmark.
[The journal](last-check-of-0.4.0.md) has the runs.

## What failed

| promise | what happened | a known issue? |
|---|---|---|
| Progress once faults stop | With two of three nodes up on good disks, 20 of 20 transfers still failed after 60 s. In one script a node was away for 25 s, a second died, and the first returned. In the other, two restarted together beside a dead one. | Yes. Both [need an operator](../docs/promises.md#when-an-operator-is-needed). |
| A node may return on any disk | In the second run, a disk was lost while another voter's drop was undecided. With all three nodes up, 9 of 10 transfers still failed after 60 s. | Yes. Its fix lost transfers, and is the one that was undone. |
| A lost majority stops only its group, and only its partition of the feed (two statements) | Two of six nodes were killed. One of the four healthy groups had lost its leader too. It confirmed transfers, but its partition delivered none. | Yes |
| A long answer has a part every second | A journal at a timestamp 1.8 s ahead was silent for 1.8 s. In 15 other answers no gap was over 0.51 s. The same statement's rule on deadlines held. | Yes |
| `status` tells whether groups can commit | One of two runs failed, after two calls had taken 30 s together. The likely cause, shown by a script: `status` waits, past `--timeout-s`, for an unrelated process of its host that is starved of CPU. Payments do not depend on it. | Yes, since this check |
| No known issue loses a transfer or gives a wrong answer | The known issues list such bugs. | Yes |

One more run failed by its checker's mistake. After a write-off, a refund was rightly called half applied, and the checker had overlooked its posting of zero. Two runs with the rule corrected passed.

## What held

| promise | what was checked |
|---|---|
| P1 Durable | Confirmations, declines and opened wallets survived kills, pauses, cuts, old and empty disks, and power cuts of all nodes. Later strong reads and lookups had them. |
| P2 Ordered | Transfers, strong and leased reads and `Now` kept their order and true time, beside a wrong clock, two lying masters and pauses of 3 s. So did callers that gave `seen`. |
| P3 Whole | Balances, holds, terms, statements, journals and audits were exact. Stale and settled reads kept their bounds. Periods and pages had no gap or overlap. |
| P4 Honest | A node past 10 ms gave no timestamp, handed over its groups and came back. Intervals held true time, as did `clockbound`'s beside two liars. |
| P5 Once | Each transfer had one outcome, and a refused or invalid one no effect. Money was conserved and each decline justified. Racing holds, captures, voids, refunds, exchanges, freezes, closures and deadlines kept their rules. |
| The feed | It had each event once and in order. Cursors resumed it on other nodes, and written-off ones were refused. |
| One time line | Steps of all sources, and dead or lying masters, broke nothing. After five kinds of step, the pause was within its limit. A fault of a reference cost at most 0.31 s. |
| One sick node or link | In one region, a hung or slow disk cost under 0.1 s, and a cut link or a ring 0.41 s. A restart beside a dead node cost 0.59 s. |
| Healing | A lost node's replicas were remade, and damage was repaired, with no operator. |
| Processes | None panicked or ended by itself. SIGTERM ended a node within 6 s. `/livez` and `/readyz` were right. |
| Requests and tokens | Each item of a batch got one answer, and each bad request its documented error. Roles, `--debits`, expiry and revocation held. |
| Restores | Restored clusters of another layout had the same fingerprint and outcomes. An old series stayed restorable after a write-off. |
| The archive | No answer changed while its folder was damaged or away. |

## What held in part

| promise | held | not tried |
|---|---|---|
| A killed or paused node costs the Rust client 250 ms | 141 and 155 ms, at 1,000 transfers a second | Heavy load, where it is known to fail; single calls |
| A lossy, late or starved node at most doubles the p99 | Late and starved, against the worse of two healthy runs | Lost packets |
| Everything may stop and start again | Kills of every process | Reboots of the references' hosts |
| Real time servers | chronyd, asked directly and through masters | PTP |
| Changes of masters and faulty cluster files | A faulty file was ignored | An older file; a change of masters |
| A silent voter is dropped | The drop, and a reboot after it | `--trust-disks` |
| Adding, draining, replacing and rebalancing | Random moves under load and faults | Two changes at once |
| A copy of a replica ends | Short histories | Long ones |
| Power cuts and full disks (two statements) | Nothing was lost. Full disks gave `DISK_FULL`, served reads and resumed | The early warning; the guards of a data folder |
| Twins and restored machines (two statements) | A node that ran twice; exit 75 on a simulated signal | Parted cluster files; a real virtual machine |
| Half-applied transfers | Each was named, and nothing was posted twice | That groups put back from different moments stop |
| `backup` | Kills, a missing segment and pruning | Two at once; swapped segments |
| Upgrades | From 0.3.0, under load | `migrate` |
| Replacing tokens and certificates | Under load and during a drain | That the last operator's token stays |
| Keys and secrets | No token was logged | Peers' certificates, the key of time, and what listens without keys |
| No caller can stop payments | Wide captures, and many currencies | The other limits, and memory |
| The four clients (two statements) | Six scripts of earlier bugs | Their conformance suite |
| `import` | Five scripts of earlier bugs | Kills |
| Exit codes and `--json` | A sample of commands | The rest |

## Not checked

- That a replica with wrong balances or a wrong history stops. That takes a fault in a process's memory.
- The limits on a sick node's waits across regions, or on more than four nodes. A slow consumer of the feed.
- S3, real disks and real networks.
- Long runs of `meridian chaos`. The last were [of 0.3.0](last-check-of-0.3.0.md#random-faults-on-real-processes).

## Simulated seeds

On the final code, 5,000 fresh seeds of `meridian sim` tripped no check. **The aim was 200,000.**
Of 14,500 on two builds shortly before, one failed, by [a fault of the simulator's own check](bugs/line-behind-a-wide-interval.md).
