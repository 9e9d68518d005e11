# The independent audit

The simulator, `meridian check` and `chaos` were written beside the product, and could share its blind
spots. [`checkers/audit`](../checkers/audit) was written in Go by someone who had read only the documents
and the `.proto` files.

It found no wrong answer. It confirmed one failure of progress, which its first version had missed.
It was [repeated](#the-repeat-on-the-final-code), and then [again after the new log, waves and handover](#after-the-new-log-waves-and-handover),
[after haste, riding and lending](#after-haste-riding-and-lending), and [after shared reads and shedding](#after-shared-reads-and-shedding). The newest run is [after sick nodes, restart proofs and healing](#after-sick-nodes-restart-proofs-and-healing).

## Method

Every request goes straight to a random node, sick, drained or just restarted, and the load does not
wait for answers. So a frozen node wakes to requests sent after the others had moved on. Nine wallets
near their limits take 400 transfers a second, and 5,000 more and a merchant take the rest. About 5% of
transfers race a copy and 2% a rival with the same id. Most failed tries are abandoned, so that no retry
covers a refusal that had an effect.

Afterwards every unknown or declined transfer is resent, and the whole journal is read. That journal is
only a claim: each commit must be accounted for by a try, and each answer must agree with its replay.
This needs no search, so it copes with millions of tries. The audit runs on the reference's host, and so
knows true time without asking anyone.

## What is promised, and how it is checked

| promise | check |
|---|---|
| P1: a confirmed transfer is never lost, nor a decline | Every confirmation is in the closing journal at its timestamp. Every decline is asked for again at the end. |
| P1: later reads include it | A strong read is at or above all confirmed before it began, and equals the replay. |
| P2: real-time order | An outcome is above all confirmed before its first try. |
| Rules 1 and 2 | A timestamp is not before its first try that was not refused. No reply of any kind, conflicts included, comes before its timestamp. Both in true time, with no tolerance. |
| P3, rule 3: snapshots are whole | Every balance of every read and audit equals the replay at its timestamp. |
| Past, future and stale reads | The timestamp is the one asked for, or no older than allowed. |
| Statement, journal and audit agree | Each equals the replay over its period, in order, also when resumed at a row on another node. |
| Long answers | One timestamp in all parts, and `end` counts the rows. One cut short is a right prefix and ends in an error. |
| P4: no timestamps past 10 ms | A region's masters are widened by 20.1 ms. From 1.5 s later its nodes give no `Now`, strong read or new outcome. |
| `Now` | It overlaps the call in true time, and its `earliest` is above all confirmed before. |
| P5: one outcome | All tries and lookups of an identity agree on content, result, timestamp and declined wallet, however the legs were ordered. It is in the journal once at most. |
| P5: limits, declines, conservation | In the replay no wallet passes its limit, and each decline's wallet lacked the funds at exactly its position. Every audit's totals add up. |
| Refused, invalid and denied have no effect | Every outcome has a try with that content that was none of these. An invalid transfer's id is used again. |
| Conflicts | Only against an outcome for other content. The same id under another owner is none. |
| Lookups | Never "nothing" or "pending" once anyone has been told the outcome. |
| Opening is idempotent, and terms never change | Two openings race for each of ten new wallets a second. One set of terms wins, no wallet is created twice, and none is seen at or below a timestamp at which it was missing. |
| Roles and invalid requests | Six trespasses must be denied, seven kinds of bad transfer get their `Invalid.kind`, and no good request gets either. |
| The stream | Each tag is answered once, and a live stream leaves none for 40 s. |
| Rule 4 | Commits land on two replicas. One is cut off, and the other returns on an old or empty disk and meets the third. All the above must hold. |
| `release` on good disks loses nothing | The same, after a restart beside a lost disk. |
| Progress | After each episode the cluster is whole within 90 s, and every voter reaches its leader within 30 s more. At the end every resent transfer gets an outcome. |

The episodes, 28 at first, are in [`episodes.go`](../checkers/audit/faults/episodes.go). Three in four are played with
two faulty masters a region, or with intervals 14 ms wide.

The check on stale reads is stricter than [the promises](../docs/promises.md), which excuse a node with a
wrong clock. It has never fired. `every-node` was checked by hand on one record: the quickest of 637,350
confirmations came 20.19 ms after its timestamp.

Not checked: that an unblocked read is the *newest* such, that a refusing node hands over its shards,
`release --write-off`, `rebalance`, a restart of the reference, external NTP servers, overflow and size
limits, the shipped clients, and any figure of speed.

## It can fail

`checkers/audit/run self-test` plants 23 falsehoods in a real record, at least one for each of the 21
rules and many by 1 ns or one unit. All are caught. It then leaves the fault model. With all masters
lying by 50 ms, 4,708 of 10,609 timestamps were before their requests. With all disks rewound, 2,738 of
9,326 confirmations were not in the journal.

## Runs

The rate is of new transfers a second, with half as many reads. The local host was shared with builds.

| product at | cluster | rate | episodes | tries | wrong answers |
|---|---|---|---|---|---|
| f261100 | 3 nodes | 5,000 | 23 | 1,715,056 | 0 |
| 7532563 | 3 nodes, clock faults only | 2,000 | 18 | 455,220 | 0 |
| 7532563 | 3 nodes | 20,000 | 27 | 7,963,339 | 0 |
| 7532563 | 6 nodes, 3 regions, 20 ms | 5,000 | 27 | 2,041,820 | 0 |
| f7ab4c2 | 4 nodes, `every-node` | 5,000 | 27 | 1,990,124 | 0 |
| 56b224f | 3 nodes | 10,000 | 28 | 5,569,316 | 0, but see finding 1 |
| 56b224f | 5 replicas, locks, fjall | 3,000 | 28 | 1,957,212 | 0, but see finding 1 |
| 56b224f | 5 machines | 15,000 | below | 6,075,964 | 0 |
| 56b224f | 5 machines, one cut off for 25 s | 15,000 | 1 | 1,454,948 | 0 |
| 6aed171 | 9 nodes, relays forced on | 4,000 | 28 | 1,795,714 | 0 |

The five machines lost power, one and then twice all, with unsynced writes dropped. They were split two
against three, and one way in each direction. One was paused, one had its system clock stepped by hours,
and one had clock faults beside two liars. Packets were lost, repeated and reordered. One returned on an
old disk, and one was destroyed and replaced by an empty one.

Six more runs failed before their end, with 10.7 million tries and no wrong answer:
- The host's disk filled, and two nodes stopped as documented. The record passed once the cluster had been
  restarted, its journal read and the conflicts looked up.
- Twice the audit gave orders to a restarted master before it listened.
- Twice it took `release` finding nothing to release for an error.
- Once a stopped node was killed by SIGHUP when the shell behind the audit ended. `sleep` does the same.

The last three causes were the audit's own. They were mended without loosening a check.

## Findings

1. **A follower stalled for 49 s after a long partition, while `status` said whole.** The work on scale found
   this, not the audit: its partitions were short, and a stuck follower shows in no answer. The audit now has
   a partition of 20 s, and compares every voter with its leader. Its first limit, 60 s, let the stall pass,
   so it is 30 s. `run -episodes long-partition -rate 10000` fails at 56b224f, and passes with ef4805a.
2. **`Now` can be seconds wide at either end.** In one run 265 of 42,925 intervals were over 40 ms wide, the
   widest 3 s, and in 8 `latest` was more than 20 ms ahead, up to 3 s. All held true time. The promises
   excused only an old lower end, and the API's guide did not say which end to read at.
3. The API's guide promised a stale read's age with no exception for a wrong clock.

The documents now say both.

## Tests that their authors changed

- **The freeze test (966e098) is stricter.** No assertion or limit went, and one came. With twelve readers on
  one core, "the thread was never stopped" could be met by starvation on a very busy host, but the assertion
  on the time that the counter missed cannot.
- **The simulator's check on `Now` (c5d6bf5) is as strict for all that is promised, but not in all.** A width
  of 40 ms is not promised, and real nodes exceed it. On a good clock `latest` may now be 20 ms ahead and
  not 40, and `earliest` must still be after the call began. On a wrong clock `latest` was bounded and is
  now free: see finding 2. P4 itself is still checked at every reading.
- **The simulator's disk losses (3bdf83d) keep every safety check, and ask less of progress.** A second disk may
  now be lost once the first replica is voted out, which is more than before. But it is no longer lost while
  that replica's promotion is in flight, which is outside the assumptions only if "caught up" means "votes
  again". The simulated operator may now also write off replicas and, since c5d6bf5, release more of them.
  The promises name both waits. That operator knows for certain which disks are bad, which a real one does not.
- **`returning_follower.rs` (ef4805a) is new and replaces nothing.** Finding 1 confirms the bug and its fix.

## The repeat on the final code

A second outsider repeated the audit. The product's last change is fb3cee5. No run failed, none was started twice on
one commit, and no episode took over 10 s to heal. The self-test passes there too.

| product at | cluster | seed | rate | episodes | tries | wrong answers |
|---|---|---|---|---|---|---|
| e712f39 | 3 nodes | 12 | 10,000 | 28 | 4,622,906 | 0 |
| e712f39 | 6 nodes, 3 regions, 20 ms | 2 | 5,000 | 28 | 2,464,074 | 0 |
| fb3cee5 | 3 nodes | 12 | 10,000 | 28 | 4,682,544 | 0 |
| fb3cee5 | 6 nodes, 3 regions, 20 ms | 2 | 5,000 | 28 | 2,454,990 | 0 |
| fb3cee5 | 9 nodes, relays forced on | 13 | 4,000 | 28 | 1,781,061 | 0 |
| fb3cee5 | 5 replicas, locks, fjall | 15 | 3,000 | 28 | 1,619,824 | 0 |
| fb3cee5 | 12 nodes, 3 regions, 20 ms, relays forced on | 14 | 5,000 | 6 of `region-cut` | 827,129 | 0 |

`region-cut` is new, and is played only when named. A node that is cut off alone loses its witness, but a region
keeps its time, so its deposed leaders can still stamp.

**On separate machines, at fb3cee5:** 0 violations in 5,614,612 tries at 15,000 a second, and no panic. The faults were
power loss on one node and twice on all, partitions (one-way too), a pause, two lying masters beside a wrong clock, lossy
links, an old disk and a replaced machine. Only five VMs could be had, so there were four nodes and not five. The client
and checker were the audit's, unchanged, but this run was started by the engine's author.

### Promises that the audit does not check

Every sentence of P1 to P5 about an answer has a rule. Today's documents promise these too, beyond the list further up:

- **That a majority keeps serving during a fault.** Progress is checked only after healing, and a refusal is never
  wrong. So the blocked reads of [the region cut at 600 nodes](region-cut-at-600.md) would pass, and these runs say
  nothing about that failure. Nor do they show that a failed relay is bypassed.
- That leaders go home, except in `add-and-drain`. That no Prepare stays open is seen only in the closing journal's arrival.
- That a stuck store pushes back, and that a waiting debit turns credits away. No episode slows or fills a disk.
- P4 for readings that no `Now` shows.
- `LEG_COUNT`, `TERMS`, `FUTURE_TIMESTAMP`, a batch whose columns disagree, a refusal's reason, `Routes`, and the empty
  part that a long answer sends every half second.

### More tests that their authors changed

- **The simulator's operator (0868c9b) is at least as strict.** One more condition withholds help, and no check, limit or
  fault changed. It is a tripwire that has not tripped: in seeds 0 to 20,000 at fb3cee5, which all pass, the operator acted
  7,861 times and the condition never held it back. So nothing shows yet that it would catch a failure to elect.
- **Porcupine's planted read (4ce0a07) is stricter.** Only a refutation passes, and a history with no read to spoil fails.
  The longer limit of 60 s is for the planted search alone. The read is now early and so easier to refute, but the real
  history is judged whole, as before. One run accepted that history and refuted the planted one.
- **`returning_follower.rs` is sound, with one gap.** Its first test fails without the fix of ef4805a. Its second fails if a
  stuck follower never refuses appends, and if it refuses for ever. Both pass if it drops heartbeats and votes too, so
  that those still get through is not tested there.

## After the new log, waves and handover

A third outsider audited `161b938`. The binary was a release build of `d0fea2b`, which differs from it only in documents.
**No rule was broken in 30.7 million tries.** This auditor read the node's code for waves, threads and SIGTERM to aim the load,
but took every rule from the documents.

### What is newly promised, and how it is checked

| promise | check |
|---|---|
| Waves, stamps ahead of the clock and moving lanes change no answer | All the old rules, with the report showing that the load met each. `stutter` stops nodes for 20 to 60 ms in bursts of ten times the load, which spreads their lanes. |
| On SIGTERM a node hands over its groups, and ends within 6 s | `term` and `rolling-restart` must see it lead nothing before it ends. No episode allows it more than 6 s. |
| Its peers serve meanwhile | The rule on serving, below, from the signal on. |
| A handover that goes wrong is safe | A second signal within 8 ms; a peer killed or stopped; the leaver cut off; a wrong clock on it or a peer; all nodes, or a region, at once; a surge. |
| **A majority serves while a fault lasts** (new rule) | From 10 s into a kill, partition or region cut, each other node answers 99% of its transfers and 99% of its reads, before the healing. |
| **A node that is cut off decides nothing** (new rule) | It tells no outcome of a transfer first sent after the cut. That also shows that the cut was real. |
| A shared scan is picked after its audits have arrived | Six strong audits reach one node within 10 ms, twice a second. None may be stamped before its request. |
| Paged reads, and filters beyond their budget, give the same answers | `cold-cache` evicts the nodes' files every 20 ms. Budgets of 0 and 1 MiB. Every decline is still asked for again at the end. |
| The log keeps what was synced, in recycled files too | Power loss on separate machines. `-ballast` fills the logs with huge transfers that are always declined. |
| Draining a wallet never causes a decline | The old rule on declines. The counters show that credits were turned away. |

**The second look at `region-cut`.** It cuts every link across the boundary, both ways, so no relay gets round it. But nothing showed that the cut
had taken hold, its 4 to 12 s were mostly too short to judge the other regions, and `all` left it out. The two new rules and `long-region-cut` mend
the first two, and `all` now plays both where there are three regions. The cut region still keeps its reference, which is the harder case for safety.

### Runs

Each is `checkers/audit/run` with these arguments, on 14 cores, up to three at a time. None was repeated.

| arguments | episodes | tries | broken |
|---|---|---|---|
| `-seed 12 -rate 15000`, with `MERIDIAN_FILTER_MIB=1` | 40 | 11,931,502 | 0 |
| `-seed 2 -- --nodes 6 --regions 3 --wan-ms 20 --lanes 1` | 43 | 4,254,278 | 0 |
| `-seed 13 -rate 4000 -- --nodes 9 --lanes 1 --groups 36 --shards 216`, with `MERIDIAN_DIRECT_PEERS=4` | 40 | 2,934,726 | 0 |
| `-seed 16 -rate 8000 -ballast 2000 -rounds 2 -episodes kill-all,kill-twice,cold-cache,old-disk,rolling-restart,term-in-haste,long-partition -- --lanes 1`, with `MERIDIAN_FILTER_MIB=0` | 14 | 3,502,111 | 0 |
| `-seed 14 -rounds 3 -episodes region-cut,long-region-cut,region-term -- --nodes 12 --regions 3 --wan-ms 20 --lanes 1`, with `MERIDIAN_DIRECT_PEERS=4` | 9 | 1,239,831 | 0 |

All 687,041 requests that the rule on serving covered were served. One episode took over 10 s to heal: 11 s, with ballast.
The self-test catches all of its 26 falsehoods, three of them new, and both faults beyond the model.

**What the first run reached.** Its nodes stamped reads in waves for 502 of their 927 seconds. Of transfers sent beside a strong read, 89% were
stamped over 0.3 ms above it. Lanes spread to more threads 127 times. There were 283 handovers, 10 abandoned, and 2,003 audits at another's timestamp,
and `paged_in` came to 130,395. As a control, a short run at `ed2aead` with waves and linger off showed 0 of 46 seconds and 4%, against 43 of 44 and 95% with them on.
The runs on 6 to 12 nodes were almost never in waves.

**On separate machines.** Six VMs could not be had, so there were three nodes, a host for the audit, and four masters with `liars = 1`.
Two nodes had one lane, and two had a filter budget of 0. A power loss dropped the unsynced writes.

| load | faults | tries | broken |
|---|---|---|---|
| `-rate 8000 -ballast 2000` | Power loss on one node, and three times on all. An old disk, two partitions, SIGTERM. | 1,432,821 | 0 |
| `-rate 10000 -ballast 1000` | Power loss twice on one node, and four times on all: twice with slow disks, and twice late, with log files being recycled. Three partitions, two of them one-way. A pause, a wrong clock beside a liar, a stepped system clock, lossy links, SIGTERM on two nodes. A disk three minutes old, and a machine destroyed and replaced. | 5,442,746 | 0 |

No node panicked. The second run was in waves for 545 of 723 seconds, and copied 48 checkpoints.

One step of the first failed. The script restarted a node once its first thread had ended after SIGTERM, while others still held the folder. The new
process said "in use by another process" and ended, as documented, so that node was down for 20 s. The script now waits for every thread, within the same 6 s.

### Not covered

- A torn block. The power losses drop whole blocks of 4 KiB, and no run shows whether a frame was torn. Only the store's own tests do that on purpose.
- The longer waves above 145,000 requests a second for a node, waves across regions, and lanes that stay spread under a steady load.
- Serving during a fault on separate machines, in the first 10 s of a fault, or during a pause, a one-way cut or a clock fault. Nor how quick a handover is.
- Handover because books cannot be saved, or because a clock refuses. The second happens in these runs, but no rule demands it.
- A full disk, fjall, locks, five replicas, `every-node`, more than 12 nodes, and the shipped clients.

## After haste, riding and lending

A fourth outsider audited `f5ea33f`, and found no wrong answer in 49.4M tries. One run of ten failed, because the audit said `release` before slow nodes
had started. That step was replaced in `4279018`, and another outsider checked the change.
P1 to P5 are as they were, and so are their rules. This auditor read the engine to aim the load, which is new: requests to random nodes are seldom hasty.

| promise | check |
|---|---|
| P1 and P3 hold though a follower commits and votes ahead of its leader | Six `ahead-` episodes. A region's leaders reach one other region and hear nothing. A leader or follower then dies, and meets the third region on a good, old or empty disk. |
| P2 holds with one wrong clock, though a transfer skips the witness | Transfers go to their owner's leader, deposed ones too. One clock is put 8 to 13 ms off, with intervals 14 ms wide and the masters silent, so that nothing can tell. It also jumps, stalls and freezes by amounts on both sides of what haste tolerates. |
| P5 holds though debits ride and declines are dated back | 24 circles of four nearly empty wallets play ping-pong, chains, swaps and split bills, through the general episodes and three of their own. A decline must be justified at its exact position, and not before its request. |
| **No Prepare stays open** (new check) | Within 30 s of the end of every run, on every voter. |
| Lending changes no answer, and groups end at home or on loan | A node is starved of CPU. As it lends, it or a peer is killed, stopped, rewound or cut, or its clock jumps. The cluster must then settle within 90 s. |
| **A new epoch reaches every node, which saves it** (new check) | Each node has a file of its own. During `add-node` and `drain` one is dead, stopped, or put back on an old disk and file, or all are killed. All must have the epoch within 30 s, with one digest. |
| Of two changes made at once, one may be refused and can be made again | Two drains race, from two copies of the file. |
| Waves across regions change no answer | All the rules, at 18,000 transfers a second on six nodes. |

**A wrong guess.** The first `haste-behind` stepped the clock back, and the audit's count of hasty transfers at a wrong clock stayed at 0. We blamed the
fault, and changed it twice. The count was wrong in any case: it compared the clock with the time of asking, and a status takes 25 ms.

### Not covered

- Power loss, and separate machines, in these runs.
- `rebalance`, with or without `--watch`; files that have parted; a file spreading to a node that is cut off, since `CutLinks` spares the port that it uses.
- When and to whom a group is lent, and how soon it returns. Few were lent, so most faults met at most a few loans.
- That a rider's readers are blocked for only 250 ms, and that a transfer skips at most one wave. No rule is about latency.
- A circle of riders across a change of leader. [Review](review.md) found one by reading. The audit's trial runs on the code that had it did not.
- Whether the new episodes would catch haste or the followers' votes done wrongly. The self-test shows only that each rule can fail.
- All else that the last audit left out, except waves across regions.

## After shared reads and shedding

A fifth outsider added the crowded load and its 16 episodes. [The final checks](final-checks.md#the-independent-audit) have the runs.
P1 to P5 are as they were, and so are their rules. This auditor too read the engine to aim the load.

| promise | check |
|---|---|
| Reads that share a question each get their own snapshot's answer | Bursts of twelve reads reach one node. They differ in a second wallet, in whether they wait, or in a nanosecond, and the favourite wallet is paid 1,800 times a second or more. Its leader is killed, paused, frozen, handed over, or not heard. |
| Stretched timeouts change no answer, and a request that is shed has no effect | The favourite's leader, its followers, or all nodes share a core with 40 busy loops. Meanwhile a replica is killed, frozen or rewound. No outcome may rest on refused tries alone. |
| **A cluster serves again after a shortage of CPU** (new check) | Ten seconds after it, under the same load, each node answers 99% of its transfers and of its reads. The documents name no time, so this is the one for a region cut. |
| P5 holds for thin wallets that are asked for far more than they hold | Twelve wallets take 900 to 2,400 transfers a second, with one or two debits, as owner or guest. Each decline must be justified at its position, and each transfer must get an outcome in the end. |
| Totals are whole, though added up a page at a time | 240,000 more wallets, in two currencies and on twenty sets of terms, with money moving between pages. |
| `rebalance` changes no answer, and its moves end | The favourite changes, and as groups begin to move a node is killed, cut off or rewound, or all are killed. Once it is `--watch` that decides. The cluster must settle within 90 s. |

**The new load can find what the old could not.** In a scratch build, reads shared a question if their timestamps were within 1 ms. One short episode
of the crowded load showed 17 wrong balances, with 11,734 reads shared. The general load alone shared 308 and showed none.

**The first trial failed, through the new load.** It paired a wallet in EUR with one in SEK or NOK 13 times, and counted the nodes' `WRONG_CURRENCY` as wrong. Rivals now keep
to one currency. The check of totals was also made quicker. It now comes after all other requests, which can only raise the number of wallets that it demands.
Someone else read both changes, and found them at least as strict.

### Not covered

- That only the requests for a slow leader are shed, and in what share. A refusal is never wrong, and no rule covers the time of a shortage.
- Which node `rebalance` picks, and that `--watch` holds still while a node is ill.
- The cadence above 64 nodes or 145,000 requests a second, and the Rust client's new patience and routing.
- All else that the last audit left out, except `rebalance`.

## After three references, crash vectors and quarantine

A sixth outsider added eleven episodes and played all the others. **One rule was broken, in one way:** a read of the future was answered before its
timestamp, when two clocks were ahead one right after the other. No balance was wrong, and no transfer was out of order.

### True time had to be found anew

The audit took the first reference's line for true time, which is wrong after a takeover. Asking the references would trust what is being checked, and a fixed
tolerance would blunt every run. So the recorder keeps its own steady clock, and notes from the state files which line is active. The checker bounds true time from
those lines and the documented slew of 100 ppm. The rules of order never use the bounds. The others are exact except for some seconds after a takeover, when the bounds were up to 787 µs apart in the general runs.

| promise | check |
|---|---|
| A fault of one reference's host breaks no promise and stops no payment | The active one is killed, with and without its file, frozen, and stepped both ways. From the moment of a kill, each node must answer 99% of its transfers and reads. |
| A step of all sources breaks no promise | All masters step by 300 ms and back, both ways. Either line counts as true time meanwhile. |
| A machine may go wrong the instant that another is right again | `clocks-in-turn` gives two nodes the same jump or freeze, the second as soon as the first's status is right. |
| Damage costs only the replicas that it touched, and is found | Bits flip in six runs of a running node, and those files must be out of use within a minute of a restart. A bit flips in the log of one of the only two nodes with the newest commits. |
| An old disk, a replaced node and a twin give no wrong answer | An old disk returns during a `replace`. A replaced node returns with its old disk and cluster file. A twin takes commits, and then the first process wakes beside the node that missed them. |
| A lookup never denies an outcome that was told | About 200 lookups a second go to any node the moment that an outcome arrives. |

The self-test plants five more falsehoods, 31 in all, and catches each: 1 ns either way on a later line, 1 ms during a takeover, a wrong order during a step, and a lookup that lags.

### The early read

At `f9870ad` the first two plays of `clocks-in-turn` each showed one, 159 and 43 ms early. One node jumped 3 s ahead and was right again, and a second jumped 3 s ahead, 12 to 15 ms after the first.
The second had kept the first's reading, which was taken after the read arrived and so counted. The promises leave out a request that meets two wrong machines, so we first let such
reads off, and counted 8 more in 15 plays. That was a wrong guess about the harm: [a review](reviews-of-the-clock.md) showed that such a read also stalls its group, and `cd0da24` mended it.
The same 15 plays then showed none, and the audit again lets nothing off.

### Runs

These are the runs of `checkers/audit/at-once`, two to six clusters at a time on six cores of a busy machine, with the development build. Only the first row was
played twice: at `f9870ad` it had 2,372,285 tries and one of the early reads.

| commit | run | episodes | tries | broken |
|---|---|---|---|---|
| 53ab457 | `general` | 51 | 2,431,139 | 0 |
| f9870ad | `regions` | 54 | 1,729,900 | 0 |
| aa296ac | `aimed` and `aimed-regions` | 36 | 3,842,426 | 0 |
| aa296ac | `crowded` | 16 | 2,986,736 | 0 |

### Not covered

- Power loss, separate machines, a cold start of the references, a copy of a reference, and a reference that drifts.
- Requests sent to a twin itself, a damaged majority, a write-off, and a replica whose memory is wrong.
- The limits on callers, and how long a step makes payments wait.
- Whether the new episodes would catch a product without crash vectors or quarantine. The self-test shows only that each rule can fail.

## Again, after the reviews and the new flow control
`checkers/audit/at-once` at `0e0d4e2` played 157 episodes on ten clusters side by side, on one machine of 32 cores. No rule was broken in 10,584,948 tries.
It was repeated at `c650047` with the same verdict.

## After sick nodes, restart proofs and healing

A seventh outsider listed what the documents had come to promise, added 21 episodes and two rules, and played everything. **No answer was wrong.**
It found one fault: `status` called shards stopped that were serving. Rules about progress were broken too, and the causes that could be found for those were the audit's own.

| promise | check |
|---|---|
| A cut link, a ring, a hung or slow disk, or a killed, paused or late node costs only a pause | While the fault lasts, 200 transfers a second are each sent to one node until they have an outcome. None may wait 2 s longer than is promised, and after that time each node must answer 99% of all its load. |
| A restart beside a dead node serves within 2 s | The same, from when the process answers. |
| An old folder waits, and so does a reboot | The old folder is put back within one boot, beside its mark. On three nodes nobody may decide anything meanwhile. After the reboot, `release` must end the wait. |
| Recovery and `release` lose nothing | A kill no longer reaches them, so 16 episodes are also played with `-reboots`, which removes the mark before each start. |
| A node that is gone is stood in for, in its own region | Then a second node dies, and the rest must serve. The first returns midway on its own or an old disk, or afterwards on an empty one, or wakes from a pause, or is replaced midway. A stand-in reboots, and a peer forgets. The stand-ins must go in the end. |
| Slow masters cost no more than silent ones | All nodes serve until their last agreement has aged to 10 ms, and all refuse after 12 s. |
| `status` tells the truth | It names the link, disk or node, exits with 1 just when shards are stopped, and names nothing once the fault is mended. |

**They can fail.** The self-test expects service after a reboot, and a wait after a mere restart. That broke the rule on pauses 642 times of 644, both claims of `status`,
and the rule on deciding 9,366 times. With `--heal-after-s 0`, `gone-returns-empty` failed after 30 s.

### The longest waits

These are in milliseconds, from one play each at 1,000 transfers a second. The quiet runs were at `616a5f3`, four clusters on 9 cores of a shared VM. The busy ones were at `81bd19a`,
on 14 cores that were shared with builds, at a load average of 200. The regions were 20 ms apart.

| fault | promised in one region | five nodes, quiet | three regions, quiet | five nodes, busy | three regions, busy |
|---|---|---|---|---|---|
| link cut, worst of three ways | 1,000 | 644 | 691 | 1,740 | 2,962 |
| ring | 1,000 | 660 | 739 | 820 | 835 |
| hung disk | 1,000 | 43 | 139 | 768 | 484 |
| slow disk | 1,000 | 86 | 289 | 1,197 | 676 |
| killed | 250 | 169 | 444 | 787 | 1,047 |
| paused | 250 | 160 | 352 | 180 | 709 |
| 20 ms late | none stated | 124 | 193 | 345 | 993 |
| restart beside a dead node | 2,000 | 480 | 515 | 852 | 559 |

So the quiet runs kept every promised figure, and the busy ones did not. During the wait of 2,962 ms the recorder itself stalled: it sent 7 transfers in a half second, of 100.

### Runs, and what failed

| commit | runs of `at-once` | episodes | tries | broken |
|---|---|---|---|---|
| 81bd19a | `pauses`, `healing` and `reboots` | 87 | 5,861,994 | 31, all in `slow-masters` |
| 81bd19a | the ten older ones | 157 | 13,985,083 | 42, all of progress |
| 616a5f3 | `pauses` on five nodes and in regions, quiet | 26 | 1,220,664 | 0 |
| 616a5f3 | the six older ones that had failed, with the mended recorder, at a load average of 80 to 160 | 84 | 8,164,886 | 1, the early end below |
| 792fd54 | `pauses` on three nodes, and the six `sick` episodes | 19 | 1,174,967 | 1, of `status` |

- **`status` said that four shards were stopped, and exited with 1, while one disk hung.** They served: the longest wait was 523 ms. A lead was handed to that node 29 ms after its disk hung.
  We infer that the heir raised its term in memory only, and `Survey::leader` accepts no leader below the newest term of any replica. It is an [open fault](open-faults.md).
- **`slow-masters` first demanded 20 s of service.** Nodes refused after about 11 s. That is what [clock.md](../docs/clock.md) says, since under the references a reading ages by 900 ppm.
  The episode now demands service for as long as that allows, and refusal afterwards. So masters that are slow for 20 s do stop payments, unless they follow real servers.
- **The recorder fell behind its streams.** The load average was up to 412, and ten recorders had one session's share of the cores between them. Six runs broke the rule on serving, or left items unanswered for 40 s.
  In the one that we examined, transfers were mostly stamped within seconds and their answers were read up to 35 s later, while unary calls on the same connection were prompt. One stream's messages held a median of three answers,
  and none was under 18 s old. A node packs all that it has into one message, so these had waited for the reader. The reader now does nothing but read, and each run has a session of its own. No limit changed.
- **One run ended early, both times,** because an episode gave an order to a node that it had only just started. It now waits for the node.

### Not covered

- Loss of packets, any p99, the Rust client's own waits, and the header by which a node says that it is sick.
- A restored snapshot of memory, a mark that has expired, a folder that has moved, and a write-off.
- That healing holds back when much of a region is silent or no spare has room, and its rate.
- Power loss, separate machines, the health check, the console and the alerts.

`Survey::leader` now passes over the term of a replica whose disk hangs, unless it leads. That follows the likely cause of the false alarm above. The race was not staged again.
