# What is suspected or unproved

The bugs that have been shown, and are not mended, are [the known issues](../docs/known-issues.md). The targets of speed that are missed are in [performance](../docs/performance.md) and [scale](../docs/scale.md).
This page has the rest. Most of it comes from reading the code or from one run, and has not been tried again since its entry was written.

## Could give a wrong answer, by argument
None of these has been tried.

- A successor that is let in on an old cluster file [is not waited for](bugs/drained-tellers.md#what-is-left), so a step back could forget its time.
- An entry that goes wrong in its leader's memory is [copied to a follower unnoticed](bugs/copies-are-no-votes.md). A leader that misses a breach takes transfers until a follower has applied it.
- `release` may take a disk that was emptied, half refilled and rebooted.
- `clockbound` does not read VMClock, so its bound may be false after a restore.
- Servers that smear a leap second in different ways may stay apart for longer than is assumed.

## Could stop or slow something
- 65,536 ordinary elections may pass for a write-off, and over 600,000 currencies may be too many for an audit.
- A voter that was dropped while a cluster file cannot spread may stay out.
- `chaos --seed 31` missed 442 requests, and one run of the archive 226,558 on an overloaded host. Transfers once waited 9 s beside a damaged archive, and a read got no answer as disks filled. None was traced.
- With thousands of currencies, audits that wait [keep the totals of their scans](bugs/one-line-for-all-audits.md), which count against no limit. A lane also adds up a page in time that grows with the square of its currencies.
- Checking a cluster file takes time in proportion to its nodes times its pins. A long file is hashed for each `Status` and `GetClusterFile`, on a thread that may carry payments.
- A change of the cluster file is offered only to the nodes that answered its first question. If that timed out for all, [none has the file](bugs/two-tests-on-a-busy-machine.md) until it is offered again.
- A lane asks for the free room on its disk itself, which could block on a network file system that hangs. Another program can [fill the disk faster than a node looks](disks-that-fill.md#what-is-left).
- Seconds after a starved leader has lost its group, a node can still [refuse a lone request](bugs/ever-later-leader.md) for a `slow_leader`.
- Two nodes that are over 1.2 s of round trip apart [make no new connection](bugs/slow-handshakes-in-the-simulator.md). The simulator has no such limit.
- After a loss of hours in a large ledger, a group [stays read-only for minutes](half-applied.md#what-is-left) while it finds its half-applied transfers.
- A hot payee near its limit is [slow to recover](commit-by-the-batch.md#what-is-left), and a hot group [never leaves a slow machine](health.md#not-solved) that it fills by itself.
- A flood of wide transfers [raises other payers' p99](bulk-beside-payers.md) about fourfold, and a [hung disk that heals](sick-disk.md) can double it for two seconds.
- [An aged ledger](aged-ledger.md) is slow for its first seconds after a start, and probably after a change of leader.

## Could mislead an operator
- The second `replace` after a write-off once printed a write-off that named the new, live node.
- `status` once said "Every group is whole" beside a full node that no longer followed, and blamed the network for a voter that had no replica.
- `token add` may add a token whose secret is lost, if its standard output cannot be written.
- `bench --workload contended-cards` counts invalid answers as missed. `OVERFLOW` and `LEGS_NEEDED` come in more cases than the documents say. A master claims stratum 1 whatever it follows.
- A refused write-off can suggest one that names nodes which are up. It does say that they must be switched off, or have lost their data.
- `init` spreads the references over regions without a warning, although they need a round trip of under 8 ms.

## Tried again, and not seen
| what was reported | what was tried |
|---|---|
| A ring of six across regions waits over 1.18 s, in 7 seeds of 40. | Seeds 1 to 80 of that test waited 1.04 to 1.10 s. |
| A node refuses most requests for a group with two disks at over 400 ms. | At 500 ms, twelve transfers in turn were all confirmed. |

## Checks that are missing or weak
- No master has followed a real PTP device.
- 600 processes [settle on one machine](bugs/links-fed-their-own-lateness.md). On 18 machines they did not before that fix, and have not been tried since.
- No seed draws `--trust-disks`, or a second bad disk beside a relieved voter. No model has a write-off during a move.
- `.ci/run` plays only those episodes of the audit that judge no waits. `checkers/audit/at-once` plays all.
- The simulator does a store's background work at once, so no seed crashes between an install and the batch behind it. [Scripted tests](bugs/hang-during-an-install.md) do.
- The simulator [founds no group on a restored backup](backup.md#not-done). Only the tests on real processes do.
- Only QEMU has [restored a real guest](../checkers/restore/README.md).
- The simulator's [median near capacity](simulated-costs.md#a-third-round) is up to five times too low.
