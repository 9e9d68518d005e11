# Reviews of the store

Each round is made by a reviewer who did not write the code. The reviewer reads it against [storage.md](../docs/storage.md) and
[promises.md](../docs/promises.md), and tries what looks weak on real processes.

## Round 1, at 23f089b
**It found no lost data and no wrong answer, and one way to stop every group.**

### A repaired flaw came back at the next start
An entry that rots while its node runs costs one replica, which is repaired, and then the alert ends. But the bad frame stayed in its
file until the log had turned over, which takes a quiet node months. A start checks every frame, and charges a bad one to all the node's replicas.

On three nodes, entries were spoilt on one, met and repaired, and then the same on a second. Every group was whole, and no quarantine
held anything. After a restart of all three, both logs went into quarantine and no group had a leader. The store's own test missed
it because it turned the log over before it restarted.

Now a read that meets damage condemns the file. The upkeep carries on what that file and the older ones still hold, as it does when the log is full, and
deletes them. The writer first leaves the file if it is the newest. The same steps now end with every group led. The other choice was to let a start
pass over a frame that is known to be bad. That needs a durable list of such frames, and the states and manifests in them would still have to be written again.

`a_log_file_in_which_damage_was_met_is_given_up_at_once` failed before. A start that comes before the file has gone still costs every replica.

### The list of staged runs had no checksum
The runs that it names are checked, but the source that it names was believed. With one flipped bit a copy would wait for the wrong node,
by reading for up to ten minutes. It has a checksum now, and a test that failed before.

### Three guards had no test
They handle a decision that admission cannot read, the same in a lookup, and an entry of the log that cannot be read. No test
missed them, because the book reports its damage in the same turn, and the replica then withdraws before anything leaves it. The simulator can now
delay that report (`Fault::LateDamageReport`). With the guards taken out, the three new tests in `sim/tests/damage.rs` show a transfer decided
twice, a lookup that denies an outcome, and two logs that differ.

### What held
- **Power cuts during repairs.** Under 4,000 transfers a second, one node at a time got a flipped bit in a run, a log file or a label, a missing run,
  a cut tail or an empty disk. It was then started three times. Each time it lost its unsynced sectors and names, at a chosen sync or after 1.2 s.
  In 39 rounds and 117 cuts every group became whole unaided. The checker found no violation in 680,000 transfers, and every balance matched the journal.
- **No false alarm.** That run began with transfers of up to 600 legs and amounts of up to 2⁵². At its end no node's counters showed a flaw, a dispute, a breach or a wrong copy.
- **Two flipped bits** in different groups on two nodes, with the third node paused and then all restarted: both were repaired, and the last transfer was still there.
- **A rebuild** of 1.3 GB under 60,000 transfers a second was done within 15 s.

A first version of the run with power cuts stopped one group, with two damaged replicas. It had not waited for the scrubber to meet one flipped bit before it harmed
the next node, which is beyond the limit on disks. The figures above are from a version that waits. Two further runs ended early, after 8 and 15 sound
rounds, through faults in the script itself.

A copy that meets a merge, rot or a second source was only read, and left to `store/tests/store/copies.rs`.

### Tests that were replaced
| test | verdict |
|---|---|
| `copies.rs` | As strict. Each old case is still there, with the same number of mutants. "Leaves nothing" is now checked after an install and a reset, since staged runs are meant to stay. |
| The damage tests of `failures.rs`, now `damage.rs` | Stricter. Runs and logs get the same harms. They now also check who is charged, and that the files are kept byte for byte. A label gets 3 harms in place of 15, and a unit test tries 5,000. |
| `corrupt-file` in `chaos` | Stricter. The disk used to be erased afterwards. Now the node must stay up, meet the damage and repair itself. |
| `Fault::Rot` needs a replica | Sound. A dropped replica has no files. |
| `cluster/digests.rs` | New, and sound. It names the check that must fire, and counts the alarms exactly. |
| The history checker, a0676d9 | Stricter. `since` alone used to excuse an old timestamp, and now `reuses_ids` must say so. Three runs of `contended` with one seed on one ledger raised no false alarm. |
| Past reads in the simulator, 64e7dbc | As strict as before a0676d9. It exempts them from the checker's new test of age, and the simulator's own oracle still judges that. |

### Left as it is
- The log is not scrubbed. Rot that nobody reads on two nodes stops every group that they share, if both then restart together.
- The checker does not replay an outcome that only a lookup told. A transfer that ended `unknown`, was looked up as confirmed and is then missing from a strong read passes.
- By reading: a damaged replica that cannot be repaired never shortens its log, which leaves less for the other groups of its lane.
- By reading: after a write-off, quarantine ends as after any repair. Only the runbook's copy of the folder keeps what the damaged replica alone held.

## Round 2, at 65f71a6
**It found no lost data and no wrong answer.** It was a short round, on [the packed runs and entries](fewer-bytes.md) and on [searches and unions](aged-ledger.md).
The question was whether a transfer that was decided can ever be taken for new.

### What held
- **By reading.** A finding and a union each speak for the first so many decisions of one shelf. Merges join only neighbours, a copy or a reset brings a new shelf, and a run that is only partly covered
  is not taken for covered. The lane asks its memtables first and forgets what it found absent with each edition. A failed search leaves no finding, and a union's line that cannot be read sends the search to the runs.
  The short steps of an entry start afresh whenever an entry is cut. Those were only read, beside their own test.
- **One real book against a map,** in a throwaway test with 4 KiB for sieves and first merges of 15 runs. It kept 400 questions under way, some for the same identity, and took their answers in random order,
  through checkpoints, restarts and copies. Ids, wallets, amounts, timestamps and attempts were drawn from the ends of their ranges and from around powers of two. Whole checkpoints shared one timestamp,
  some transfers had 1,000 legs, and references had up to 128 bytes. In four of its eight seeds, words of the unions were zeroed. Each seed had 42,000 to 58,000 decisions, 28,000 to 39,000 repeats,
  about 40 unions and 10 to 13 merges. Every answer was the map's, as were the journal and the statements of every seventh wallet. With `runs_within` made one too high, all of four seeds failed within 17 checkpoints.
- **Real processes with no memory for sieves.** `MERIDIAN_FILTER_MIB=0 checkers/audit/run -rate 2000 -ballast 2000 -episodes kill,kill-all,cold-cache,old-disk,empty-disk -rounds 3 -- --lanes 1 --groups 3`
  broke no rule in 383,203 tries. It counted 225,323 requests that were paged in and 9 installs, and left unions in the folders. A run with 8 groups, less ballast, freezes and killed heirs broke none in 350,686.
  Neither counted a merge, so merges met searches only in the test above.

### Tests that were changed
These were judged by reading.

| test | verdict |
|---|---|
| The store's `GROUP`, from 5 to 8 | As strict: the same merges happen at the same moments. But its tests of crashes and damage then never meet a merge of more than 8 runs. `damage.rs` and `runs_agree_with_the_model` were run once with group 7, and passed. |
| The row counts in `runs/table.rs` | As strict. They are the same edges for the new weight, which gives 23 or 576 rows and 192 children. Optional columns and shifts are new. |
| `cluster/unary.rs` begins its calls in turn | **Narrower.** The bounds are the same, but the workload was changed because the test failed. Calls that begin together are not charged less, as [unary-calls.md](unary-calls.md) admits, and no longer does this test check that such a burst gives its memory back. |
| The client's lasting surge | Stricter: 1.3 s in place of 2.8. The surge is shorter, and the bound on refusals is still just its excess. The case of a node that stays slow is new. |
| All disks slow alike | Stricter. Nothing may go unserved. |
| The journals' rate beside payers | Stricter than before both changes. It repeats a reading only where it used to pass unchecked. |
| `sick_node.rs`, the seeds' rare paths, `Scene::rejoin` and the new case of `search` in `models/check` | They only add checks. |
| The audit's `slow-masters` | The old demand of 20 s contradicted clock.md, which had said 11 s before the episode was written. The refusal is newly checked. **Two things are weaker than they need be.** Nothing asks any more that `status` shows every node serving meanwhile. And service is judged only until 3 s before the bound is reached, which is for 3.5 to 9 s. |
| The audit's `client/exchange.go` and `at-once` | As strict. An answer's time is still taken by the reader, and a try still counts as under way until it is recorded. No limit changed. |
| The audit's `faults/sickness.go` | Stricter. The strikes are the same, and a node that hands nothing over now fails the run, where that was only logged. No episode aims at lending for load. |
