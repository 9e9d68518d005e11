# Runs of uneven traffic

`scripts/traces.py` writes the traces, and `scripts/trace-suite.sh` runs each on a fresh cluster.

## Measured

These figures predate the present [batching and admission](../docs/flow-control.md). All have since been run on 9 cores of a shared VM, where
[only `batch-job` was slower](excess.md#the-traces) beyond the noise, and the light ones took two to three times the CPU.

Each cell is `26a4fbc` → `012e714`, from one run of 3 s each on a 32-core VM that ran nothing else, with default settings and no warm-up.
No run missed a request or broke a promise.

Most p99s have risen by 1 to 2 ms, and `trickle`'s by 8, on purpose: [spare latency is spent on CPU](a-million.md). `batch-job` was slower too.

| trace | offered/s | transfer p99 ms | read p99 ms | confirmed/s | server cores |
|---|---|---|---|---|---|
| `calm` | 30,004 | 13.0 → 14.1 | 6.9 → 6.4 | 29,949 → 29,875 | 1.3 → 1.1 |
| `near-zero` | 30,004 | 13.2 → 15.9 | 6.7 → 6.5 | 24,772 → 24,778 | 1.6 → 1.7 |
| `split-bills` | 29,893 | 18.1 → 18.1 |  | 16,983 → 17,210 | 3.1 → 2.9 |
| `exchange` | 30,002 | 13.1 → 14.5 | 7.4 → 6.7 | 29,882 → 29,866 | 1.0 → 1.0 |
| `ping-pong` | 30,046 | 13.7 → 17.6 |  | 29,329 → 29,448 | 0.7 → 0.7 |
| `bank` | 29,870 | 14.4 → 16.4 | 9.3 → 8.6 | 28,581 → 28,640 | 1.6 → 1.4 |
| `village` | 29,917 | 13.4 → 14.7 | 7.0 → 6.7 | 23,937 → 23,901 | 1.4 → 1.5 |
| `chains` | 31,504 | 13.5 → 14.6 |  | 27,190 → 29,187 | 1.3 → 1.3 |
| `payroll` | 40,026 | **41.1** → **38.8** | 7.4 → 7.0 | 39,931 → 39,959 | 1.8 → 1.6 |
| `sweep` | 30,107 | 13.2 → 14.5 |  | 29,909 → 29,939 | 1.1 → 1.0 |
| `moving-spot` | 60,126 | 13.9 → 14.9 | 8.2 → 8.4 | 57,506 → 57,467 | 1.3 → 1.3 |
| `flash-sale` | 59,794 | 18.4 → 20.8 | 12.7 → 13.2 | 43,205 → 43,161 | 2.1 → 1.8 |
| `bursts` | 21,653 | 20.9 → 22.9 |  | 21,556 → 21,549 | 0.3 → 0.4 |
| `declines` | 60,174 | 13.3 → 14.3 |  | 1,584 → 1,586 | 1.2 → 1.0 |
| `repeats` | 30,025 | 13.2 → 14.4 |  | 29,947 → 29,890 | 1.2 → 1.2 |
| `counted-ids` | 60,165 | 13.4 → 14.7 |  | 60,035 → 59,973 | 1.3 → 1.2 |
| `dashboards` | 30,091 | 13.0 → 13.8 | 8.2 → 7.3 | 30,021 → 30,026 | 1.5 → 1.2 |
| `look-back` | 29,943 | 13.4 → 13.8 | 6.9 → 6.4 | 29,875 → 29,856 | 1.6 → 1.3 |
| `fundraiser` | 20,051 | 12.7 → 13.4 | 10.5 → 9.9 | 19,997 → 19,966 | 1.2 → 1.0 |
| `audits` | 30,004 | 14.1 → 14.0 | 8.1 → 6.5 | 29,941 → 29,911 | 5.4 → 1.4 |
| `tellers` | 10,005 | 12.9 → 14.2 |  | 9,982 → 9,977 | 2.7 → 1.2 |
| `batch-job` | 900,000 at once | **434.7** → **598.0** |  | 2,008,285 → 1,329,957 |  |
| `nation` | 60,245 | 14.5 → 15.6 | 8.2 → 7.8 | 59,166 → 58,975 | 2.4 → 2.1 |
| `marketplace` | 30,100 | 14.2 → 14.9 | 6.9 → 6.6 | 29,981 → 30,004 | 1.4 → 1.3 |
| `swaps` | 29,885 | 15.7 → 16.4 |  | 29,300 → 29,399 | 2.1 → 2.4 |
| `cashback` | 60,174 | 14.9 → 18.3 |  | 33,252 → 33,210 | 1.4 → 1.6 |
| `renewals` | 32,871 | **29.7** → **31.2** | 8.6 → 7.8 | 26,642 → 26,612 | 1.5 → 1.4 |
| `netting` | 19,972 | 14.1 → 15.9 |  | 18,663 → 18,679 | 1.6 → 1.9 |
| `baskets` | 29,848 | 14.5 → 15.7 | 9.0 → 10.3 | 29,744 → 29,722 | 1.9 → 1.9 |
| `trickle` | 995 | 4.0 → 11.8 | 2.3 → 7.4 | 995 → 993 | 1.5 → 0.9 |
| `ticks` | 31,081 | 18.0 → 17.1 | 18.0 → 16.5 | 30,940 → 30,904 | 0.6 → 0.6 |
| `payouts` | 10,266 | 13.7 → 14.4 | 7.7 → 7.1 | 10,238 → 10,238 | 1.5 → 1.3 |
| `direct-debits` | 30,382 | 13.6 → 14.8 |  | 29,634 → 29,624 | 1.3 → 1.2 |
| `month-end` | 59,282 | 15.0 → 15.4 | 7.6 → 7.6 | 58,984 → 58,866 | 3.5 → 2.3 |

The median audit took 27 → 28 ms in `audits`, 8 → 22 in `tellers`, 614 → 177 in `nation` and 166 → 65 in `month-end`.

### On a busy machine

These are single runs on a VM that was busy with builds and other clusters, so each p99 is an upper bound. None missed a request or broke a promise.
At `1125da9` and the usual rates, `month-end` had a p99 of 192 ms, and `flash-sale`, `fundraiser`, `bursts` and `baskets` also missed 25 ms, while other clusters loaded the disk.

At six times the usual rate (`--rate 180000 --seconds 2 --seed 7`), `26a4fbc` against the builds that first had [the cure for collapse](collapse.md):

| trace | transfer p99 ms | confirmed/s |
|---|---|---|
| `swaps` | 165 → 48 | 15,723 → 38,333 |
| `bank` | 42 → 15 | 113,196 → 165,555 |
| `ping-pong` | 41 → 23 | 87,536 → 162,830 |
| `split-bills` | 63 → 36 | 79,363 → 84,533 |

The host's load matters as much as the build here: later runs of `bank` had 33 and 55 ms, and of `split-bills` 61 and 353.

The replay is not the limit. `fundraiser` at 1.3M requests a second took 1.5 cores to send and record, was at most 1 ms late, and was checked in 0.4 s.

## Release 0.3.0

These figures predate the present [batching and admission](../docs/flow-control.md). Each trace ran once for 3 s on a 32-core VM, most at 10,000 to 60,000 transfers a second.
None missed a request or broke a promise. The transfers' p99 was 12 to 23 ms, except in `renewals` (31), `payroll` (39) and `batch-job` (598, for 900,000 at once).

Four traces ran for 4 s, three times on each version in turn, and missed nothing. The host was busier in 0.3.0's runs. These are the transfers' p99s in milliseconds:

| trace | 0.1.0 | 0.3.0 |
|---|---|---|
| `step` | 11.5, 11.8, 12.2 | 9.7, 9.1, 9.0 |
| `floods` | 186, 183, 220 | 122, 111, 93 |
| `long-chains` | 7.6, 9.1, 8.3 | 8.8, **18.3**, 8.0 |
| `accountants` | 8.5, 9.1, 9.1 | **17.3, 37.2, 16.9** |
| The same, on another VM | 8.9, 13.0, 7.8 | **12.8, 14.3, 10.9** |

### Where it was slow, and why

- **One payer** (`payroll`, `flash-sale`, `hot-debit`). One lane decides all of a payer's transfers, at under 3 µs each in a burst.
  Ten transfers of 1,000 legs are far cheaper than 10,000 at once. `flash-sale` keeps one thread nearly full, and is the first to feel a busy host.
- **More at once than 25 ms of capacity** (`batch-job`, `floods`). It is drained at over a million a second, and none is missed.
- **Thin wallets, at several times these rates.** A credit can be spent a hop after it was sent, and no sooner. What the money
  cannot carry is declined, which takes a drain and more than 25 ms. Drains also stop the money, so fewer are confirmed as the load rises further:
  `swaps` at 400,000/s decided every transfer with a p99 of 106 ms, and confirmed 9,127 a second.
- **A backlog on modest balances.** While commits are slow, busy wallets run short and their transfers are tried several times. After 0.3 s
  of `nation` at 360,000/s had come at once, the p99 of the next second's transfers was still 387 ms.
- **A trickle.** Being awake costs over half a core, at 300 transfers a second as at 1,000.
- **Spending that does not wait for its funding to be confirmed** (`chains`). A payment is saved by money that reaches its wallet within
  about a millisecond of it, which is most but not all of its batch. Nothing promises an order, so wait for the confirmation.
