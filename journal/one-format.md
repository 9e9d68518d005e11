# One format at run time

## The problem
Release 0.4.0 served in formats 25 to 27, and an epoch of the cluster file said which ([rolling upgrades](upgrades.md)). The code compared formats in 34 places of 25 files.
Each fix that needed a new message or record was off until `upgrade finalize`, so every bug that it mended stayed alive in that state. Thirteen known issues mentioned it.
An independent test then found three more in an afternoon: a lost log file under `trust_disks`, a verified backup without some declines, and a miscount by `OpenWallets`.
The new clock and even voters would each have been written twice.

## What was chosen
**A release has one format, and a new format takes one restart of the cluster.** The label of a folder and the peers' greeting carry it. `meridian upgrade check` asks the running cluster, and `meridian migrate` changes labels.

| question | chosen | what lost, and why |
|---|---|---|
| Is history converted? | No. Old bytes are read where they lie. | A rewrite takes time in proportion to the ledger, needs the archive's store, and must give the same digests on replicas that stopped at different entries. The price is a rule: a record is applied in one way for ever. |
| Does the cluster file say the format? | No. Its `[[formats]]` stay as signed history. | An epoch needs a majority, and old nodes refuse this one. A key outside the history would make 0.4.0's Rust client refuse the file, and would tell a node nothing that its label does not. |
| Does a node migrate as it starts? | No. | An operator who restarts one node at a time, as before, would lose the way back at the first node and the majority at the second. Now the first is refused with nothing changed. |
| How does `migrate` know that old nodes run? | It asks for their format with the node's certificate. | `status` needs a token, which a node's host need not have. |
| A replica of format 26 that was half refilled | The decoder reads an old state as refilling if it had neither rejoined nor led. | Refusing the folder leaves no way on if its peer is dead. Writing the mark means replaying the log once more during the pause. |
| A log of format 26, which cannot show that its newest file is gone | It is recorded as incomplete, until the node has caught up. | Noting the newest file at the migration would vouch for a loss that came before it. |
| `[restored]` in a cluster that 0.3.0 founded | Labels and greetings gain it, and signatures do not. | Adding it to the history voids every signature, and a node that was down could then take no epoch on proof. |
| The last unsigned epochs | Nothing. A copy takes them when most voters are seen to follow them, as it does an epoch made by hand. | Signing them needs `ca.key` or a vote on each host during the pause. |
| A cursor of 0.3.0 from just after a write-off | It is refused as too old to judge, with the time to resume from. The kind stays `HISTORY_LOST`, so consumers that handle that still work. | Accepting it if its row exists looked like proof. But a front can resend one stamp across a write-off, so the same position can be in both histories. |

## What was not done
The plan was one module for all decoders of old data. They read private types of four crates, which cannot depend on the migration. So `crates/migration` lists them, and the store and the cluster file each have a `legacy` module.
Most old layouts need no decoder of their own, since kinds of record and parts of a checkpoint are only appended.

## When the restart waits
The first check called every silent node an obstacle. These runs, each from 0.4.0 with the last node killed, gave the rule:

| nodes | that node | the restart |
|---|---|---|
| 3 | still a voter | waits, on 0.4.0 too |
| 3 | dropped after 20 s | waits |
| 5 | has no replica | serves |
| 5 or 7 | others stand in | serves |

The check also names a silent region and external time servers, by reading [the census](../docs/replication.md#the-census).

## The pause
Three nodes of 0.4.0 with 40M wallets were stopped, migrated and started under `peak`, by 0.4.0's client. All processes shared four cores of a busy machine, and the new release was the tests' build, with debug assertions.

| transfers a second | stop | migrate | start | longest wait | missed | violations |
|--:|--:|--:|--:|--:|--:|--:|
| 10,000 | 0.9 s | 0.04 s | 9.8 s | 10.6 s | 0 | 0 in 1.0M transfers |
| 20,000 | 1.0 s | 0.03 s | 10.6 s | 13.1 s | 22,751, all settled afterwards | 0 in 3.0M transfers |
| 40,000 | 1.2 s | 0.04 s | 11.9 s | 23.6 s | 126,828, all settled afterwards | 0 in 6.1M transfers |

In each, 60 resends of earlier transfers got their first outcomes. The start is that of any restart: 3.5 to 7 s went on opening the log and the books. At the highest rate, the longest wait was 10 s more than the pause.
The deadline was 60 s, so the missed requests were probably refused by the client's full backlog. That was not checked.

## Wrong guesses
- **That a plain `release` ends the wait for a dead third node.** It is refused, and it takes a write-off. So the check advises `replace` first.
- **That a folder which had restored another time could just be emptied.** All voters then restart beside an empty one, and wait for an operator. Its peers have nearly always repaired it long before, so the error says how to go on.
- **That deleting the switches changes no behaviour in the newest format.** The log now notes its newest file from the first write. That broke two tests which undid a write and kept its note, and moved the simulator's dice so that a scripted rot hit an empty entry.
- **That the test of a doubted log showed something.** Its control, with a log of format 27, failed: an unpacked fixture is a copy, which a start doubts anyway. Both now remove the file that tells a copy.
