# The archive

## The problem

At 120,000 transfers a second each replica grew by 293 TB a year, and nothing could leave its disk. The aims are that old history move to an object store with no change of answers, that a rebuilt replica not copy it,
and that a failing store hold up only the requests that need it.

Runs never change, and each block's checksum is in the pointer to it. So reading a run by ranges from elsewhere is easy. The work was in what must stay, and in who may wait.

## What stays on the disk

These options were weighed on paper. Only the chosen ones were built.

| option | outcome |
|---|---|
| Nothing but the object's name | No. A start adds up every run's openings and totals, so a node could not start while the store is down. |
| Each run's own openings and totals | No. With many wallets most postings are their wallet's only one in a run, so roughly a tenth of the bytes would stay. |
| **One base a book, with the openings, totals and tallies of all archived runs** | Chosen. It is written again for each run that leaves, and grows with wallets and holds, not with plain transfers. |
| The identities always stay | No: about 10 of a transfer's 85 bytes, so ten disks of history would fill the disk. |
| The identities always leave | No: with random ids every new transfer would need the store. |
| **They leave if the run shows that ids rise** | Chosen, and [later undone](bugs/ids-that-seemed-to-rise.md). The evidence is that its last eighth of ids lies in the upper half of its range, or that the book's newest run lies wholly above it. |

The base and the stubs are ordinary runs with the levels 255 and 254. So the manifest, the copy protocol, the scrubber and quarantine did not change, and a rebuilt replica gets only the small files.

**A past balance** is the present one less the later postings, which would take three fetches in every later run. So the base's totals are uploaded with each run, and all later stubs together cost a difference of two totals.

**Each replica uploads its own runs,** under random names. One copy for all would save two thirds of the store, but replicas cut their runs at different points, so it needs a protocol. Names made from the content were rejected too:
a replica that was copied from another could then write over a verified object with a faulty put. The price is that a crash during an upload leaves an object that nothing names.

## Who may wait

A lane used to wait for the disk if paging had missed something. For the object store that would stop payments. Now only the `store-fetch` threads may wait.
Any other read that misses the cache fails, starts the fetch, and is answered "again". That also covers the reads after a write-off, which are never paged in.

A bad object is no damage to the replica. If it were, one bad bucket would put every replica in quarantine at once.

The engine has to tell a wait for the archive from a wait for the disk. Otherwise a slow store would fill the queue of reads that new transfers share, and make the node look sick. So `PagingIn` has four states where it had two.

## What went wrong

- **Audits that waited for a paused MinIO stopped the feed for 5.9 s.** I had freed every queue in the engine, and overlooked the node's limit of 18 pages under way for all auditors. With an archive, a page now gives up its place after 100 ms.
  The longest gap was then 0.58 s. Each is one run, at 20,000/s on a crowded host. Small past reads keep their places, since that limit is what protects the lanes.
- **An audit of 200,000 archived wallets took 2.4 to 5 s, against 0.2 s from memory.** Paging covered 4,096 wallets of a page, the lane went further, and each miss cost a backoff. Each wallet also parsed a row of totals anew. Both are mended; they were not timed apart.
- **After a write-off, listing a wallet's legs would have fetched one decision for each nameless posting,** a tick apart. Those are the wallet's own transfers, which the list never wants, so `Book::positions` passes over them. Found by reading.
- **Five of the first 1,200 seeds failed, by the simulator's fault.** A seed with a machine's snapshot is played twice. The first play ran on after the shared bucket had been emptied for the second, so the two differed.

## How it was checked

One seed in twelve runs a second cluster whose history leaves after 0.1 to 20 s. Its store hangs, is down, fails after a write has taken effect, or lies, amid all the other faults. Each answer of the real store is compared with a model's. 2,416 such clusters passed after the last mend.
`tests/disks/archive.rs` shows payments and recent pages within 50 ms beside a hung store, and every node rebuilt while it is down. Another story reconciles a write-off from a lying store. Format 24's recorded cluster gives its old answers from an archive.

A second person attacked it on real processes, with power cuts, spoilt objects, a paused MinIO, rebuilds and a write-off, and found no wrong answer in 2.6M tries. There is no model in `models/`: no message or rule of agreement changed.

## Figures

These are from `scripts/archive.sh` at `52a7e510`, with three nodes on disks of 400 MB, 1M wallets, rising ids and an encrypted folder. The log takes about 100 MB of each disk.

**At 30,000/s with an age of 20 s, on a shared host.** Each column is 160 s. Other work raised the host's load from 100 to over 450 during the second half.

| archived by each node, GB | 0.4 | 0.9 | 1.4 | 1.9 | 2.5 | 3.0 | 3.5 | 4.0 |
|---|---|---|---|---|---|---|---|---|
| fullest disk, MB | 199 | 202 | 200 | 208 | 228 | 220 | 229 | 243 |
| p99, ms | 50 | 46 | 45 | 74 | none | 232 | 1,045 | 4,547 |
| requests missed | 0 | 0 | 0 | 0 | 226,558 | 0 | 0 | 1 |

No answer was wrong. The misses were not traced, and no run without the archive stood beside this one. Nine questions about the first transfers got the answers that they had had before the archive, and again after every node had been rebuilt. A rebuild copied 7.6 to 7.8 MB.
An old audit took 23 to 29 s on that host, against 0.07 s earlier from memory, and `audit --transfers` 78 to 86 s against 3.2 s.

**At 120,000/s with an age of 5 s, on a host with cores to spare,** and the store in memory. Each column is 55 s. A time limit ended the run at eight disks, before the old answers were compared. Nothing was missed or wrong.

| archived by each node, GB | 0.6 | 1.3 | 1.9 | 2.6 | 3.3 |
|---|---|---|---|---|---|
| fullest disk, MB | 207 | 209 | 214 | 218 | 229 |
| p99, ms | 17.1 | 12.4 | 11.6 | 11.1 | 9.3 |

So the disk is not quite flat: it keeps about 1% of what is written. That fits a block of 4 KiB for each stub, since these disks make runs of about 0.5 MB. Larger runs should leave far less, which was not measured.

**Through MinIO with 20 ms added to each request,** with 200,000 wallets and 0.1 GB archived, an old audit took 0.35 to 0.46 s against 0.06 s. That history fits the cache, so it says little of a large one.

**An earlier build at 120,000/s got 2 cores from that host, and missed over a third of its requests.** Its disks grew from 219 to 243 MB within 1.2 GB. A fifth of the runs had kept their identities, probably because ids came up to 10 s late into runs of a second or two.

## Not done

- Archived objects are not merged or deleted. Scrubbing, mending and the check of each node's store [came later](archive-copies.md).
- The tallies of holds and refunds stay, so under `cards` a disk grows, only more slowly.
- A read's fetches come one after another. Only a folder and MinIO on loopback were tried.
- Each stub takes a block of the disk, and about 230 bytes in every manifest of its book.
