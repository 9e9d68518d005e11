# What is suspected or unproved

The bugs that have been shown, and are not mended, are [the known issues](../docs/known-issues.md). The targets of speed that are missed are in [performance](../docs/performance.md) and [scale](../docs/scale.md).
This page has the rest. Most of it comes from reading the code or from one run, and has not been tried again since its entry was written.

## Could misorder
- With sources that part unseen, seed 4000009375 misordered a transfer by 2.6 ms, and 4000009024 did not recover. Both pass since leases were lengthened for distant regions, which may only have changed their timing. The first fits [the liar that hides a lease](waiting-for-far-clocks.md#what-remains).
- A step that only one master of a region has seen, while the rest were rebooting, is forgotten if they then take another region's time. That is by reading.

## Could stop or slow something
- Failover may rest on lucky timing. `a_few_starved_payers…` and `a_starved_client…` pass with little to spare.
- 65,536 ordinary elections may pass for a write-off, and over 600,000 currencies may be too many for an audit.
- In one of 288 seeds in which a node kept losing archived objects amid other faults, a refund never ended. It was not traced.
- `status` can call a node whole for a minute after [it has lost the archive's store](bugs/leader-without-the-store.md).
- Groups were twice held for over 80 s after a dead node was replaced and a process restarted, amid a holdover and a small step. It was not traced, and 79 runs of a later commit did not show it.
- After an epoch is made by hand on one node only, another that restarts stayed out for over 20 s, and blamed its clock.
- A voter that was dropped while a cluster file cannot spread may stay out.
- `chaos --seed 31` missed 442 requests, and one run of the archive 226,558 on an overloaded host. Transfers once waited 9 s beside a damaged archive, and a read got no answer as disks filled. None was traced.
- Checking a cluster file takes time in proportion to its nodes times its pins. A long file is hashed for each `Status` and `GetClusterFile`, on a thread that may carry payments.
- A lane asks for the free room on its disk itself, which could block on a network file system that hangs.
- Seconds after a starved leader has lost its group, a node can still [refuse a lone request](bugs/ever-later-leader.md) for a `slow_leader`.
- After a loss of hours in a large ledger, a group [stays read-only for minutes](half-applied.md#what-is-left) while it finds its half-applied transfers.
- A hot payee near its limit is [slow to recover](commit-by-the-batch.md#what-is-left), and a hot group [never leaves a slow machine](health.md#not-solved) that it fills by itself.
- A flood of wide transfers [raises other payers' p99](bulk-beside-payers.md) about fourfold, and a [hung disk that heals](sick-disk.md) can double it for two seconds.
- [An aged ledger](aged-ledger.md) is slow for its first seconds after a start, and probably after a change of leader.

## Could mislead an operator
- Among four nodes or more, one retransmission and then a brief stall of three links can [put a healthy node on probation](bugs/stalls-taken-for-a-pause.md), by reading.

## Tried again, and not seen
| what was reported | what was tried |
|---|---|
| A ring of six across regions waits over 1.18 s, in 7 seeds of 40. | Seeds 1 to 80 of that test waited 1.04 to 1.10 s. |
| A leader that misses a breach takes transfers until a follower has applied it. | `disks/divergence.rs` shows that it stops within 100 ms. The time before that is the known issue of a leader that miscounts. |
| `restore --name` passes over a `.end` note that appears after `init --from`. | With such a note written by hand, it refuses as `restore --dir` does. |
| A node refuses most requests for a group with two disks at over 400 ms. | At 500 ms, twelve transfers in turn were all confirmed. |

## Checks that are missing or weak
- An outside check of a rider after a write-off no longer gets its second transfer to ride, probably since a credit must now be fresh. `a_last_copy_outlives_a_rider…` has that story in the simulator only.
- `restart.pml` finds no fault with `FORGETS_RESTARTS` among five trusted masters, and [cannot at any size](loosened-checks.md). So that rule rests on [argument](trusted-masters.md) alone.
- In the test of a few starved payers, seed 9 serves 59% of the merchant's reads, and the listed bug does not explain it.
- The simulator's books are mostly too small to have parts, so few seeds crash or rot beside them.
- No master has followed a real PTP device.
- `bench` excuses every unknown hold or transfer, even after its original was confirmed. No seed loses an archived object for good.
- 600 processes [settle on one machine](bugs/links-fed-their-own-lateness.md). On 18 machines they did not before that fix, and have not been tried since.
- No seed draws `--trust-disks`, or a second bad disk beside a relieved voter. No model has a write-off during a move.
- `.ci/run` plays only those episodes of the audit that judge no waits. `checkers/audit/at-once` plays all.
- The simulator does a store's background work at once, so no seed crashes between an install and the batch behind it. [Scripted tests](bugs/hang-during-an-install.md) do.
- The simulator [founds no group on a restored backup](backup.md#not-done). Only the tests on real processes do.
- Only QEMU has [restored a real guest](../checkers/restore/README.md).
- The simulator's [median near capacity](simulated-costs.md#a-third-round) is up to five times too low.

## Since the masters slew

- **`move-masters --without-majority`** once said that a master had nowhere to go, beside three paused nodes.
- **With even voters across regions,** the simulated p99 of reads at 10,000 a second rose from 95 to 122 ms. The cause is not known.
