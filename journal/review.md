# A review by someone who wrote none of it

I read all of the engine's logic, and of the store the code that orders a crash: `store.rs`, `book/shelf.rs`,
`log/writer.rs` and `log/recover.rs`. I did not read the run files' code. I also judged the fault tests
that their own authors had changed.

## Mended
**A write-off could lose confirmed commits after one lost disk.** Voters A and B promote the learner L. A
logs that but never hears that it committed. B and L commit more, B loses its disk, and L is down for a
while. To A only B was missing, so `release --write-off B`, a true statement, made it leader alone. Now A
also waits for every learner whose promotion is in its log, until that one answers or is named as lost, and
`status` shows it. No seed could find this, since the simulated operator acts only when every live node is
up. I found it by reading, and the test drives one replica, not a cluster.

**A follower whose checkpoints were stuck grew without bound.** It now drops appends, which the leader
treats as lost. Ceasing to apply would only have moved the growth into the log's cache.

My first rule was "more than eight times the limit is unsaved". It passed 12,000 seeds, so I landed it, and
then 2 of the next 88,000 starved (50089, 57814). Their stores were healthy and their limits tiny: refusals
delayed commits, and the retries kept the backlog up. A backlog can only grow while a checkpoint is slow, so
the rule now also needs one that is over a second old. Seeds 0 to 100,000 pass, and 553 of them refuse appends.

## Left open
- A node with stuck checkpoints keeps the groups that it leads, and refuses their transfers. It does not
  hand them over. That costs availability until it is stopped. (It does now: see [handover](handover.md).)
- A suspicion that I did not reproduce. A replica that has applied its own removal does not set a
  rejoining peer's bar. If it and that peer alone committed the removal, the leader crashed before its own
  sync, and the peer came back on an old disk, those entries can be replaced. No transfer was confirmed on
  them, as a leader applies only what it has synced, but a follower might have served a past read from them.
  (It was real, and worse: see [removed-voter](bugs/removed-voter.md).)

## Changed fault tests
| change | verdict |
|---|---|
| The simulator's check of `Now` (87f96d6) | **Sound.** The old limit on width was never promised. The new check holds the upper end between the request's true time and 20 ms after the reply, which the old did not, and the lower end is held between request and reply. It excuses the one wrong clock from the upper end, as the promises do. |
| When a lost disk counts as repaired (87f96d6, 3bdf83d) | **As strict, taken together.** The first alone allowed fewer second losses. The second allows one again as soon as the first replica is voted out. An engine that claims too early to have caught up only earns more faults. |
| The operator releases a replica on an old disk (c5d6bf5) and writes off (3bdf83d) | **Cannot hide a loss:** every reply is still held to the final books. **Could hide a stuck group:** a release might have rescued one that had a fit majority and failed to elect. The operator now leaves those alone, and 100,000 seeds still pass. It would still not notice a replica that waits needlessly for a lost peer in a group without such a majority. |
| The audit waits for restarted masters (b339904) | **As strict.** The same processes are killed and started in the same order, under the same load, and no check changed. The harness's next order used to race with their start. The wait gives up after 10 s, and that order follows as before. |
| The audit's release may find nothing to do (b9e10d2) | **Sound.** If the command fails, every group must then be led within 10 s without it. |
| The freeze test (966e098) | **Stricter.** One assertion and nine readers more, and nothing removed. |
| Porcupine's planted read | **Was too weak:** running out of time counted as catching it. Only a refutation does now. The read is planted early, where it overlaps no transfer, so it is surely illegal and the search is short. |

## A second review: the work on speed, from bd0debe to 161b938
It covered the new log, the books, the engine's changes, the node's threads and the client, by reading. To judge
a test, a bug was planted in the code that it guards.

| changed fault test | verdict |
|---|---|
| The simulated operator leaves out a departing voter (681f339) | **Was weaker, and is mended.** The old rule was wrong: it fails seed 1886 of that commit. But the new one took the engine's word for who was leaving. An engine that shunned a leaver among four voters, and one whose candidates shunned a voter for no reason, each passed 3,000 seeds, where the old operator failed 12 of 3,000 and 25 of 183. It now reads the removal from the best log on disk, and only for an odd number of voters. The two bugs fail 12 of 2,922 and 22 of 167, and seed 1886 and seeds 0 to 40,000 pass. |
| `orphaned_prepare.rs` loses the successor's announcement | **As strict.** Without the cut the read is rightly answered before the test expects it to be blocked. With it, the test fails if pings go unanswered, and if the participant never searches. |
| `log.rs` waits for old files to go | **Stricter.** The file that it used to watch no longer exists. It fails if entries or states are not carried, if a stale entry is, and if a conflicting tail is kept. |
| `failures.rs` damages a second log file, and the newest | **Stricter.** Nothing was removed. |
| `failures.rs` damages a run's postings, not its last byte | **As strict.** A start now reads the last byte, so the old test would pass with no scrubbing. The new one does not. |
| The audit's new episodes and rules (d0fea2b) | **Stricter**, by reading. The long partition and the region cut last as long as before, and no rule was loosened. |
| The simulator's two new faults, cold reads and linger | **Additions.** The oracle is unchanged. Clusters of three or six never linger there, so 6,000 seeds were also run with 0.9 to 2.7 ms everywhere. They pass. |

No way to lose data or give a wrong answer was found. What was:
- **A lane could lose its timer** when it moved to another thread during a round: the old thread took the summons
  meant for the new. It then waited for its next frame or request. Fixed, with a test.
- **Two safeguards of the log had no test**: that an older file has not lost its end, and that carrying never
  shares a frame with earlier writes. Either could be removed with the log's tests passing. Each has one now.
- **Left as it is:** damage to the first eight bytes of the newest log file hides all its frames, so by my reading a
  start drops that file as torn. That leaves an old disk, which rule 4 allows for.

## A third review: riding, haste, lending and the file that spreads, from f3cd425 on
By reading, by planting bugs, and with 8,000 seeds whose bursts were made several times denser (891,173 rides, 771,386 declines
in the past), which pass. No way to lose data or give a wrong answer was found. What was:
- **Riders could wait for each other for ever.** A careful attempt lends its credits once a payer has said "admitted", which binds
  no one. If that leader was deposed, the next admitted the debit again, and it could ride on a payment that rode on its own
  credit. If both owners then changed leader, nobody could time either out, and reads of their wallets never finished. It takes three
  changes of leader, so no seed found it; `sim/tests/riders.rs` tells the story. Now a careful attempt that has sent a Prepare twice
  neither rides nor lends. A copy made by the network is kept from riding by being older than the tenure, which has no test.
- **Transfers could be held at the door without end**, by my reading, if a thread always ran late or its clock stood, so that it met no even
  wave. They now never miss two in a row.
- **Of twelve planted bugs, 2,000 seeds caught eight.** Three more now have a test: a second clock on the first machine, and a
  follower that commits ahead in a later term or before its own sync. A late hasty copy of a rejected request had none. (It has now, in `second_clock.rs`.)

| changed test | verdict |
|---|---|
| The simulator's slow processors | **An addition**, with its own dice. The oracle and the nemesis are unchanged, and a seed must still end with every leader at home. |
| `seeds.rs`, `contention.rs` | **Stricter.** Four seeds more, and every limit that changed is tighter. |
| `Goal::Settled` accepts a group on loan | **Weaker only under load**, as the promise now is. A loan counts only while its owner is fit and would be above 30% load, so at rest it is the old check. |
| `Surveyor::wait_for` follows the newest epoch | **Stricter.** A newer epoch, or another history under the same number, used to pass. |
| The audit's aimed load and episodes (eeb5436) | **Stricter**, by reading. No rule was loosened, and no Prepare may now stay open at the end. |
| The rates of two new runs of the whole audit (f5ea33f) | **Lighter**: 9,500 and 18,000 a second for 13,500 and 20,000. The two runs that were logged just before it had no violation. |

Left as they are: a file's history is spelled out twice, for its digest and in `check_successor`; two modules of the node parse
`/proc/stat`; and pins are never dropped from the cluster file, so under `rebalance --watch` it only grows.

## A fourth review: lag, thin wallets, shared reads and the new runs, from 26a4fbc to 0f1e775
By reading the changes to the engine, the store, the client and the node, and with 62,000 seeds made harder for the purpose: up to eight nodes,
most seeds with starved ones, denser bursts, reads in fives, and in 12,000 of them a linger of up to 15 ms. They shared 3 million
questions and shed 6.7 million requests. The ordinary seeds starve nobody, and shed or share in about one in twenty.
No way to lose data or give a wrong answer was found. What was:
- **A debit could wait for ever.** A lively wallet puts off a decline until the request is overdue by its leader's clock, and the alarm for that rang once.
  If the clock then stepped back and the wallet became short, nothing woke the debit or its retries until the wallet was next used. No seed
  found it; `sim/tests/riders.rs` tells the story. Now what has rung stays overdue.
- **Two of the harder seeds ran out of time, and that is left as it is.** Both have `admission = "locks"` across regions, and a backlog of hundreds of transfers that
  was still draining, at under ten a second. One was followed to its end, and passed the oracle.

| changed test | verdict |
|---|---|
| `overload.rs`, the starved merchant | **Was too weak, and is mended.** Its price had been halved before it landed. The merchant then served every request, and the test passed with shedding removed. At the full price it serves 48%. Its limit for the others had gone from 95% to 90%. That stands (92%), as a read of a wallet that is paying the merchant must wait. Their transfers are now held to 95% (97%). |
| `overload.rs`, the other three | **Sound.** All fail if lag is ignored, and two if nothing is shed. The oracle now judges the starved payers and the merchant too. |
| `contention.rs` | **Stricter.** The same loads and seeds, one limit raised from 60% to 90%, and one scene more. |
| The simulator's new faults and echo | **Additions** that draw no dice. The oracle, the nemesis's choices and the workload are unchanged. |
| `power_cuts.rs` | **As strict.** It passes a patience of zero, so no test there cuts the power while the log waits for company. That wait comes before the write. |
| The audit's totals | **At least as strict.** The same rules, now applied once every wallet's first sighting is known. |
| The audit's rival transfers | **Sound.** Only the new wallets of other currencies are left out, and the older loads have none. |

Not covered: I ran no real processes. The run format, the relays, the waves and the client were only read, and the rebalancer's measure of speed only skimmed.
I missed that a larger page of totals also weighs more in a lane's inbox, so that an audit crowded out other requests. The [audit](independent-audit.md) found that.
The later fix for a very late answer from a time master (012e714) is sound, by reading.
