# What is suspected or unproved

The bugs that have been shown, and are not mended, are [the known issues](../docs/known-issues.md). The targets of speed that are missed are in [performance](../docs/performance.md) and [scale](../docs/scale.md).
This page has the rest. Most of it comes from reading the code or from one run, and has not been tried again since its entry was written.

## Could give a wrong answer, by argument
Each takes several faults, or a broken assumption.

- Both machines that gave a timestamp [come back on old disks](bugs/old-disk-begins-a-line.md#what-is-suspected), and the sources have stepped back.
- The machine that ended a dead node's exclusion [is later retired](clock-beside-a-dead-node.md#what-is-left), while another never heard that node return. One old disk is then enough to forget a time.
- A machine is restored with no signal, and [meets no peer that can tell](forks.md#what-is-left).
- A clone takes a write-off [while its original is only paused](host-signal.md#what-is-left).
- A group whose disks were all put back [takes transfers until its first comparison](groups-disagree.md#what-is-left), and some such losses are never seen.

## Could stop or slow something
- One undecided credit of over three quarters of a wallet's room can delay other payments, and large credits can delay large ones.
- With thousands of currencies, audits that wait [keep the totals of their scans](bugs/one-line-for-all-audits.md), which count against no limit. A lane also adds up a page in time that grows with the square of its currencies.
- Checking a cluster file takes time in proportion to its nodes times its pins. A long file is hashed for each `Status` and `GetClusterFile`, on a thread that may carry payments.
- A change of the cluster file is offered only to the nodes that answered its first question. If that timed out for all, [none has the file](bugs/two-tests-on-a-busy-machine.md) until it is offered again.
- A lane asks for the free room on its disk itself, which could block on a network file system that hangs. Another program can [fill the disk faster than a node looks](disks-that-fill.md#what-is-left).
- Seconds after a starved leader has lost its group, a node can still [refuse a lone request](bugs/ever-later-leader.md) for a `slow_leader`.
- A node refuses most requests for a leader whose group has two disks at over 400 ms a sync, however light the load.
- Two nodes that are over 1.2 s of round trip apart [make no new connection](bugs/slow-handshakes-in-the-simulator.md). The simulator has no such limit.
- After a loss of hours in a large ledger, a group [stays read-only for minutes](half-applied.md#what-is-left) while it finds its half-applied transfers.
- A hot payee near its limit is [slow to recover](commit-by-the-batch.md#what-is-left), and a hot group [never leaves a slow machine](health.md#not-solved) that it fills by itself.
- A flood of wide transfers [raises other payers' p99](bulk-beside-payers.md) about fourfold, and a [hung disk that heals](sick-disk.md) can double it for two seconds.
- [An aged ledger](aged-ledger.md) is slow for its first seconds after a start, and probably after a change of leader.

## Could mislead an operator
- A refused write-off can suggest one that names nodes which are up. It does say that they must be switched off, or have lost their data.
- `init` spreads the references over regions without a warning, although they need a round trip of under 8 ms.

## Checks that are missing or weak
- `.ci/run` plays only those episodes of the audit that judge no waits. `checkers/audit/at-once` plays all.
- The simulator does a store's background work at once, so no seed crashes between an install and the batch behind it. [Scripted tests](bugs/hang-during-an-install.md) do.
- The simulator [founds no group on a restored backup](backup.md#not-done). Only the tests on real processes do.
- Only QEMU has [restored a real guest](../checkers/restore/README.md).
- The simulator's [median near capacity](simulated-costs.md#a-third-round) is up to five times too low.
