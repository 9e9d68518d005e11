# Backup, and restore to any instant

**The problem.** The loss of every disk lost the ledger. The targets: a restore that is exactly the cut at any T, on any layout; at most 5 s missing;
at most 10% more CPU at 120,000/s; and 40M wallets with 100M transfers serving again within 2 minutes.

## Files or events

| | copy checkpoints, and cut at T | copy the feed, and build books offline |
|---|---|---|
| 5 s | Needs a checkpoint of every group every few seconds, or shipping of the log as a second mechanism | A segment a second |
| Bytes for a transfer | About 80, again at each level of merging, and all again when the source changes, since each replica cuts its own runs | 54, once |
| Cut at T | Every run that reaches above T is rewritten, and its digests with it | Stop reading |
| Another layout | Slots are numbered by group, so other groups need the logical rebuild anyway | Route by wallet |
| Format | That of runs and checkpoints, for ever | The packed event |
| Work on the nodes | Reading files | Serving one feed |
| Restore | A download | A replay, about 2.7 µs of CPU for each event |
| Pruning | Old checkpoints go | Nothing can go but duplicates, as in the ledger itself |

Events won on every target but the speed of a restore, where the estimate was well inside it. Only they were built: the other column is reasoning, not measurement.
The archive will want runs in the object store, since it must answer lookups from them. It can share `objects.rs` and `seal.rs`, but not segments.

## Choices

- **No manifest, lock or conditional write.** A segment's events follow from its series and its two timestamps. So writers may overlap, and a reader skips what it has had.
  Each segment has the running sums before and after it, and its name is bound into its checksum or key. A label object was dropped before it was built, since losing it would have cost the whole backup.
- **The fingerprint is linear in the balances.** The writer keeps it in 16 bytes, with no table of wallets, and compares it with the cluster's audit.
  That is the only evidence of a cluster that was put back whole. It covers no time of opening, since that depends on the layout. It would miss lost history that changes no balance.
- **A new series after a loss,** and not a branch. It costs a full copy after a rare event. Its half-applied transfers come from the search behind `audit --transfers`.
- **A book is built once and copied** to the other replicas on the same host, through the store's own copy.
- **The restored checkpoint stands at index 2.** At the founding index, a replica that lost its book would pass for a founder with an empty one.
- **The cluster file pins the series and the time** for real hosts. Otherwise two hosts could restore different ends of a growing backup under one log index.
- **`proved-past` is written with T,** so a cluster whose clock is behind refuses, by the mechanism that it already had.
- **Dependencies.** `object_store` uses `ring` and the existing `rustls`. Its feature `aws-core` does not compile in 0.14.3, so it is `aws-base`. `Cargo.lock` holds `idna_adapter` at 1.0.0, which leaves out the ICU crates.

## What the seeds found

`crates/backup/tests/faults` runs two writers, two pruners and a reader, killed at random, against a model of the cluster and of the store. They found five bugs.

1. **A fork inside a series.** Writer 1 stored a segment, the cluster was put back, and writer 2 went on from an earlier point, where the sums agreed. The reader took the segment that reached furthest, and refused all after it.
   Chains are now picked from the end backwards.
2. **A wrong restore,** which went away when a resumed first copy was also compared with the audit at its start. I had skipped that as covered by the comparison at its end. The seed was not traced further.
3. **A wrong restore after a write-off during a first copy.** Transfers above the copy's goal were half applied and not listed. A series now has the digest of its losses in its name, and picks its goal after reading that.
4. **A writer that was cut off went on in a series that had been pruned,** which then hid a whole one. A writer now reads its last segment again when it reconnects, and a restore prefers a series without gaps.
5. **A gap was filled from a cluster that had been put back,** so the segments behind it no longer joined. The cluster must now agree with the gap's far side. 10,000 seeds had passed before a change of timing showed it.

After that 20,000 seeds passed, with 1,117,481 restores right and 170,067 refused for a gap. The model's listings are atomic, which real ones are not: a reader lists again once before it refuses.

## What an attack found

**Old disks that had lost only a freeze and a decline spoiled the series for good.** The writer compares only the posted part of the fingerprint, which was the same, so it joined the two histories.
`backup` and `verify` succeeded, and a restore then failed on the whole fingerprint. Now the feed must also still have the series' last event on each connection.
That misses groups put back to different moments, if the one with the last event lost nothing and the others lost no posting. Keeping the whole fingerprint would need every open hold in the writer.

What held: 300,000 wallets with extreme holds, two currencies and a closed wallet, restored to one shard, gave the same fingerprint and the same decisions in the feed, and could be backed up again.

## A lost refund

A refund may have another owner than its original. If that owner's group loses it, the original's group still counts it, but only in a sum, and no event names the original any more.
So a restored cluster took the same refund again. It also missed the payees' side of a lost capture, and counted a draw that the original's own group had lost, after which a void left money held.

| option | why not |
|---|---|
| Infer the draw from postings, as for holds | A posting does not name an original. |
| Read the sums, and subtract the journal's draws | A sum has no timestamp, so it cannot be cut at an instant. |
| A timestamp in the key of every sum | Each capture would read all earlier ones, and `cards` would pay for it. |
| **A second tally, only for a draw by another owner** | Chosen. A draw by the same owner is lost together with its count. `Draws` reads it by the commit's position, in one page. |

A second reader found no fault in this.

## Figures

`scripts/backup.sh` measured these on release 0.3.0, which stored events 1 s sooner and read nothing back. It ran twice each, with encryption, a folder, and three nodes on one host of 32 cores. The load ran for 62 s. During the first pair, the host's other tenants took CPU from it.

| `peak`, 40M wallets, 120,000/s | without | with `--follow` |
|---|---|---|
| Transfers' p99, ms | 43.4, 10.1 | 38.2, 10.2 |
| Cores of the nodes | 4.96, 3.90 | 5.33, 4.04, and 0.09, 0.06 for `backup` |
| Most that the backup was behind | | 1.2 s |

A restore of 40M wallets and 100M transfers served after 67 s, in one run. The last 0.5 s before the kill were missing.

Those runs were at `52a7e510`. With the backup's own process, their two pairs differ in CPU by +9% and +5%. Its restore shared the host with a second cluster under load.
Three pairs at `e53173a8` differed by +4%, -13% and +8%, which is within the noise. The runs below are from `f3e40a8c`, where restores served after 60, 64 and 66 s.

- **CPU is not settled by them.** With the backup's own process, the three pairs differ by -5%, 0% and +28%, and their means by 6%. Runs without a backup differ by half among themselves.
  Copying 2.4M events from an idle cluster cost its nodes 2.0 to 2.1 µs each, from disk, with assertions on and on a busy host. At 120,000/s that and the process are 0.31 cores, or 5 to 7%.
- **A restore** took 55 to 60 s and `up` 5 s. It kept only 5 of 32 cores busy, and I did not find out why. Every segment is a barrier, and a book that waits for its checkpoint holds up the others.
  It used 2.7 µs of CPU for each event, where a small ledger had suggested 2. The kill lost 0.6 s. While the ledger was filled at 500,000/s, the backup was at most 2.3 s behind.
- **A broken connection** first cost three audits and a pause. Under `cards` at 25,000/s on a busy host, killing or pausing a node then put the backup up to 6.1 s behind. With one audit it stayed under 2 s.
  After MinIO was down for 4 s, the library's default backoff left it 13.8 s behind. Capped at 0.5 s, and with the one audit, it was 5.9 s. Each is one run, over HTTPS.

## Not done

- One feed stream carries a backup. For a million transfers a second, give each partition of the feed a folder in the series, and merge them in the reader.
- Every host reads the whole backup. With partitions it still would, since a transfer is filed only under its owner.
- After years, replay will take too long. Archived runs would let a restore of the same layout start from them.
- The search for half-applied transfers reads every posting. The groups already know most of them, from reconciling.
- A restore on real hosts cannot compare the whole fingerprint unless a node has every group.
- No metric shows the backup's age, and the console only with `--show-backup`. `backup status --max-age` is the probe.
- The simulator does not found groups on restored books. Only the tests on real processes do.
