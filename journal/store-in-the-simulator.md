# The store in the simulator

**Problem.** Seeds ran the engine on a disk in memory that did what the store was meant to do. The store's own tests tore writes to the log, but nothing
undid a rename, or cut the power between two steps of a merge, a copy or a quarantine. Killing real processes cannot show a missing sync, because the page cache outlives them.

## Options

| question | options | verdict |
|---|---|---|
| How does the store reach the world? | A type parameter, or a trait object. | One trait object, `Host`. Nearly every call through it is a system call, so the dispatch costs nothing, and no type of the store or the node changed. |
| Who runs the background work? | The threads' own code as coroutines, or steps. | Steps. Coroutines would also interleave two jobs, but the store holds locks across I/O, so every lock would have had to know of the simulator. Not built. |
| How does a crash get inside a step? | Unwind, cut every job into single calls, or set the files aside. | The host copies the files just before the chosen call, the step runs on, and the rest of that event is void. Release builds abort on a panic, so they cannot unwind. For the same reason `Host::stop` may return. |
| What becomes of the disk in memory? | Delete it, or keep it. | It stays, as the store's model. The plan was to delete it if the real store was fast enough, and it is. But three replicas hide what one store loses, and the invariants need to know at every step what each disk holds. |

The store is opened again at the moment of the crash, not at the restart. What it finds must be one of the outcomes that the model allows, and the model then takes that
outcome. So the oracle and the invariants needed no change, and know what a node has while it is down. [The code](../crates/sim/src/disk/real) has the faults.

## Cost

`meridian sim --seeds 0..500` took 33 s of CPU on the disk in memory and 52 s with the real store and its extra faults. That is under twice, so every seed runs the real store.
Of 1,500 seeds, 855 reached a merge, 1,136 installed a copy, 397 resumed one, 613 crashed inside a step, 441 tore a write, 1,032 undid a name, 154 found rot and 133 were stopped by a full disk.

The daemon gained no lock and no copy. Timing it showed no difference, but could not have shown a small one, since the host and its disk were shared with builds. These are all the runs of
`scripts/bench.sh peak --rate 120000 --seconds 8 --wallets 4000000 -- --lanes 6`, on development builds and 12 cores, in alternated pairs. The first two pairs were before the host set the size of a piece.

| | p99, ms | the nodes' cores |
|---|---|---|
| before | 15.8, 18.0, 15.4, 16.2, 37.4, 50.2 | 4.2, 3.5, 3.6, 3.9, 5.1, 5.1 |
| after | 15.4, 16.1, 21.4, 18.7, 28.5, 73.4 | 3.6, 2.7, 3.8, 4.9, 4.4, 3.2 |

## Can it fail?

Six switches stay, and a test runs each. They work in the simulated host, so the shipped store has no code for them. This is `meridian sim --seeds 0..200 --failures 200 --without NAME` at 88a9591.

| without | first seed that fails | of 200 |
|---|---|---|
| `log-sync` | 0 | 143 |
| `log-folder-sync` | 0 | 127 |
| `run-sync` | 0 | 112 |
| `books-folder-sync` | 0 | 108 |
| `run-before-manifest`: a run is synced just after its manifest | 21 | 6 |
| `checksums`: rot adds the polynomial of CRC-32, which no checksum sees | 0 | 9 |

As a check on those, 19 lines were taken out of the store itself, one at a time, for at most 1,000 seeds each.

| line | first seed that fails |
|---|---|
| The sync of a frame, of the log's folder, of a run, of the books' folder | 0 for each |
| At a start, the sync of the data folder, of the folders above it, of the newest log file | 0, 0, 27 |
| The checksum of a block, of a whole run, of an entry, of a frame | 0, 1, 4, 21 |
| The folder's sync after the draft label, after moving a damaged log, after admitting a replica to quarantine | 56, 75, 151 |
| The folder's sync after deleting a damaged log file, after marking a replica as replaced | 607, 935 |
| At a start, the syncs of `log/`, `books/` and `quarantine/`; the sync before a damaged log is moved; the receiver's checksum of a copied run | **not found** |

The first two of those should matter only after two crashes in narrow windows. The third has the blocks' checksums behind it, and only 4 seeds in 1,500 refuse a run at all.
So the store's own tests guard them: `store/src/testing/names.rs` the syncs, and `a_staged_run_that_rots_is_fetched_again_and_its_source_is_not_blamed` the checksum.

## What it found

**A label that was never synced.** The first 7,500 seeds found nothing, and 100,000 had six failures with one cause. A start wrote `label.copy` and was killed before the sync. The next start read it from the page
cache, found it sound and left it. Then the first label rotted and the power failed, and the node would not start. A start now syncs each label that it relies on.
The test is `either_label_may_rot_after_a_start_that_followed_a_killed_one`.

## Wrong guesses

- **The page cache.** At first each read that would not wait had a 3% chance of finding its file gone. A follower 20,000 entries behind then did not catch up in the time that
  `returning_follower.rs` allows. No cache drops what was read a microsecond ago. Now a file leaves some time after its last use, and the test passes as it was.
- **A start need not find a lost entry.** The first judge demanded that every entry be readable after a start, and 2 seeds in 1,500 failed. But an entry that has rotted is carried on as one that
  cannot be read, and a start reads only the ends of each term. The read that meets it puts the replica in quarantine, which is what is promised.
- **With pieces of 256 KiB no seed could resume a copy inside a run**, since a seed's runs are a few KiB. So the host sets the size of a piece.

## Left out

Steps never overlap, so races between the store's threads are not covered. The engine sees the model's progress of a copy, because real stores exchange a round's bytes all at once, when it ends.
The scripts in `damage.rs` and `digests.rs` need faults that only the model can have, and the large runs would gain nothing for the cost.
