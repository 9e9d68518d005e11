# What is known to be open

The bugs that have been shown, and are not mended, are [the known issues](../docs/known-issues.md), each with a test. This page has the rest.

Every area's mends were attacked by someone who had not written them, and most of those attacks found something more. Not all of the mends that came of that have been attacked in turn.

## Suspected, or seen once, with no test
- **A lead that is not home in time,** in seeds 61046982 and 62023087 at `a3a3bd00`, and **a pause that is too long** in 61043684 and 61067516. [What their traces show](bugs/four-seeds.md#the-stops-and-waits).
- **A wait for former nodes with no reboot.** On real processes, with five replicas, `heal_after_s = 1` and many moves, two groups stayed held for six nodes. By guess most voters had restarted together, and so had to search.
- **A learner that stayed behind.** In one seed a replica that was removed and added again stayed at entry 84 of 90. The next change retold the seed, and it was not found again.
- One undecided credit of over three quarters of a wallet's room can delay other payments, and large credits can delay large ones.
- With thousands of currencies, audits that wait [keep the totals of their scans](bugs/one-line-for-all-audits.md), which are not charged. And by reading, a lane adds up a page in one step, in time that grows with the square of its currencies.
- By reading, checking a cluster file takes time in proportion to its nodes times its pins, and a long file is hashed for each `Status` and `GetClusterFile` on the caller's thread, which may carry payments.
- A change of the cluster file is offered only to the nodes that answered its first canvass. If that timed out for all, the command names them as missed, and [none has the file](bugs/two-tests-on-a-busy-machine.md) until it is offered again.
- A refused write-off can suggest one that names nodes which are up. It does say that they must be switched off, or have lost their data.
- A lane asks for the free room on its disk itself, which could block on a network file system that hangs.
- A stand-in keeps the lead, as a fourth voter, for as long as all the wanted nodes are sick. Payments go on.
- After a step back, two write-offs are kept apart [only by chance](bugs/skips-from-one-term.md), which fails about once in 65,000.
- Seconds after a starved leader has lost its group, a front can still [refuse a lone request](bugs/ever-later-leader.md) for a `slow_leader`.
- `init` spreads the references over regions without a warning, although they need a round trip of under 8 ms.
- By reading, two nodes that are over 1.2 s of round trip apart [make no new connection](bugs/slow-handshakes-in-the-simulator.md). The simulator has no such limit.

## Left by a fix, by argument and with no test
These could give a wrong answer, or lose data:

- A leader is restored as its stock servers step back by as much, its follower's servers step later, and [the link back is slow by just that time](bugs/second-entry-after-a-step.md).
- A machine is restored while enough of its referees are [restored or frozen by the same amount](bugs/proof-thrown-away.md#what-is-left). Across regions, a step can hide a restore of up to 300 ms.
- A snapshot is taken just after a node [met a peer without its referees' word](bugs/peer-with-no-old-line.md#what-is-left), and a step hides its restore.
- Both machines that told a time [come back on old disks](bugs/old-disk-begins-a-line.md#what-is-suspected), and the sources have stepped back.
- A wrong counter and two steps hide the absence of a written-off node [whose referees are peers, from one whose are masters](bugs/step-that-both-missed.md). Or the two share that counter.
- A folder moves to a machine whose counter runs fast while [the sources keep stepping forward](bugs/mark-that-outlived-its-life.md#what-is-left), and is released there before its old mark has expired.

These could stop a group or a node:

- A disk [hangs on reads but still writes](bugs/quiet-hung-disk.md).
- A written-off voter [catches up after 64 more elections](bugs/caught-up-and-written-off.md), and is not refilled until its folder is emptied.

## Checks that are missing or weak
- `.ci/run` plays only those episodes of the audit that judge no waits. `checkers/audit/at-once` plays all.
- The simulator does a store's errands at once, so no seed crashes between an install and the batch behind it. [Stories](bugs/hang-during-an-install.md) check that nothing is said meanwhile.
- No seed has been seen to reach a restored leader whose tail differs. [Stories](bugs/two-futures-of-a-term.md) do.
- No real hypervisor has restored a machine. The rules for that rest on the simulator, and on real nodes whose counters are made to lose time.
- No model has two write-offs that part, slow links between a restored machine and its peers, or the length of an absence.

## Aims that are missed
At `abe3501`, strong reads at 120,000/s had a p99 of about 12 ms, where the aim is 10. The rest were measured before `a56edbc`.

- Lending for load works only with the links' gap, which [came back for its sake](second-pruning.md#the-links-gap-came-back).
- [On separate machines](sick-machines.md), a killed or paused node costs 655 to 852 ms across regions, a client's backlog outlasts an outage by seconds, and slow masters are ridden out for only 8 or 9 s under the references.
- A node whose counter has lost time, and whose masters correct it after it has heard a proof, waits up to 1.4 s from that proof. That was not measured under load.
- A node whose counter jumps while only one other machine hears it, even by a detour, waits for up to 2.8 s, where it [used not to](two-bounds.md#what-it-costs).
- After [a hung disk](sick-disk.md) heals, its catching up can double p99 for two seconds.
- A dead node [costs more than the aim](failover.md) across regions (570 ms against 430), where it was a relay of the grid (789 ms against 250), and on real processes of a busy host (234 to 296 ms, and seconds if a survivor's one lane has no room for its share).
- A flood of wide transfers in the largest batches raises other payers' p99 about fourfold, and old wide reads that never stop two- to threefold. Nothing is missed,
  but [the aim](bulk-beside-payers.md) was twice at most.
- 600,000/s for 45 s has a p99 of [25.4 to 57 ms](performance-of-0.1.0.md#at-65f71a6), and high rates cost up to a seventh more CPU than at `7f03ef9`. A host that steals much makes a light load wait for batches.
- [An aged ledger](aged-ledger.md) held 120,000/s within 25 ms only in a short run at half the size, and missed it on a busy disk. After a start its first seconds are slow, and we expect the same after a change of leader.
- A transfer is written in [233 bytes](fewer-bytes.md) only while history has two levels, and without the log's zeros and part-filled pages. Packing costs the store about an eighth more CPU.
- A node that loses packets is tried again when it has led nothing for a while, and a hot group never leaves a slow machine that it fills by itself. [There is more](health.md#not-solved).
- One hot payer is slower than before the new [batching](batching.md). That was mostly when its group was lent between equal machines, which [no longer happens](health.md).
- The excess of an overload is [not refused at once](../docs/flow-control.md#admission), but after 2 to 3.5 s.
- The engine, node and client are [two fifths larger](second-pruning.md#counts) than at `7f03ef9`, where the aim was smaller.
- By reading: a front with a healthy disk still refuses most requests for a leader whose group has two disks at over 400 ms a sync, however light the load.
- `batch-job` takes 8 to 53% longer than at `7f03ef9`, [partly for the cost of checking each posting](second-pruning.md#batch-job). On a host whose speed varies, a load just past capacity has a p99 of over 100 ms. [Admission](excess.md#what-it-costs-and-what-is-still-poor) has other weak spots too.
- The simulator's [median near capacity](simulated-costs.md#a-third-round) is up to five times too low.
- [Unary callers](unary-calls.md) miss three aims: one caller waits 0.9 to 1.5 ms and not 0.8, a thousand get 22,000 a core-second and not 30,000, and 10,000 connections have not been seen to hold 25 ms at 120,000/s.
