# Restores by evidence: deleting the guesses from timing

## The problem

A virtual machine that is put back to a snapshot of its memory has an old disk and does not know it. Up to `b8292828` a node inferred that from timing: its counter against the time (eras), against other machines' counters (referees), a number that they remembered (tallies), the dates on frames (held frames, old lines, meetings), and a comparison of a former leader's last entries (tails).

Each inference had look-alikes on both sides. Of the 54 known bugs, 10 were restores that timing missed, and 11 were safe runs that it stopped. With quorums of two in three no such rule can be complete: A and B commit, C is cut off, A dies and B is restored. B and C then see the same bytes as if B had been paused. In a real QEMU guest the old code lost a confirmed transfer in every run in which the host set the counter forward and no master had heard the undone time.

## The options

| option | why, or why not |
|---|---|
| Keep the detectors as a fallback, and switch them off where the host signals | It deletes nothing, and keeps all 21 bugs wherever the fallback is on. Not built. |
| Quorums of three in four | The only complete cure without the host. It changes every commit's cost and every cluster's shape. Not built. |
| **Ask the host, and delete the rest** | Chosen. It narrows the promise: `restores` must be true. The losing design is all there at `b8292828`. |

The first commit of the deletion removed 4,680 lines under `crates/` and added 1,612, with the record of a restore and the migration among those. A mark went from 2,056 bytes to 256, a frame's header lost two bytes, and a node sends each master two reminders a second where it sent twelve questions.

## What had to stay

`models/mark.pml`, `takeover.pml` and `moved.pml` were changed first, and each has a planted fault for its rule.

| kept | without it | planted fault |
|---|---|---|
| The mark's id in each replica's state (`rejoined_in`) | An old disk that restarts before it has caught up is proved. | `IGNORES_THE_ID`, `WHOLE_AT_ONCE` |
| The masters' memory of `whole_at` and of the epoch | An old disk is released, or old hosts form a second group. | `MASTERS_ARE_NOT_ASKED` |
| Backers, which are now only voters that have rejoined | Two written-off nodes back each other. | `PROVED_VOTERS_BACK` |
| The folder's note of its machine | A moved folder is released, and its old host wakes with a mark that no longer expires. | `RELEASED_AFTER_A_WAIT` |

New are the generation in the mark, and the record of a restore. The record is cleared when the node has saved a `whole_at` above the one that it started with. That reuses a fact which was already on the disk, and means that the clock has joined too. It also showed a small hole: a replica counted as whole before the entries by which it had caught up were synced. It now counts only after.

## What the deleted code was silently doing

Each piece was read for what it did for an old *disk*, or for no restore at all.

- **Tails** did nothing for an old disk. A leader from a backup never leads its old term again, so its log is a prefix of what it had logged, and Raft's matching of index and term holds. Second entries need a process that runs on in its term. The waits that tails caused between a former leader and its rebooted peers are gone with them.
- **"No replica rejoins before its node has had a time"** was there to judge an era. But a write-off and a sole voter count their new term from the time, and leaned on it. Those two now wait for a time themselves. Other replicas rejoin with silent masters.
- **Numbering frames by the nanosecond** needed the exact list of numbers sent. With only a range to check, a long-lived boot's range would come to hold another boot's numbers. So frames are simply counted again.
- **Pacing.** Held frames came with a limit of one frame in 100 ms on a slow link. I took that for part of the holding, and deleted it. A starved cluster with 500 ms each way then confirmed about 550 of 10,000 transfers, against 1,700 before. See the table.
- **Holding hid a stale route.** An `Inquire` taught its receiver who leads the sender's group. From a starved former leader that came 5 s late and drew a front back, in 13 to 35 of 40 seeds where it had been 0 to 4. A very late inquiry now teaches nothing: 0 of 40.
- **The wait for a clock at a start hid a flaw in elections.** A restarted voter now rejoins 400 ms sooner, and in one story of five slow disks 8 of 60 seeds then had no leader after 20 s. Two guesses were wrong: that candidates should refuse rivals' pre-votes (5 of 60), and that a voter should wait after granting one (8 of 60). The cause was that a candidate counted the quick disk of a voter that had already refused it, and so gave up just before the slow vote came. Without that, 0 of 60.

| starved far cluster, confirmed of the last 10,000 | all nodes starved | only the followers |
|---|---|---|
| Before the deletion | 1,600 to 1,801 | not measured |
| No pacing, and the allowance for distance halved | 483 to 592 | passed its 1,000 |
| No pacing, and the old allowance | under 450 | under 450 |
| Pacing by the queue beyond the distance, allowance halved | 1,296 to 1,494 | 852 to 1,681 |
| **The same, and one round trip allowed for a commit** | 1,463 to 1,491 | 2,252 to 3,546 |

Pacing goes by a link's own round trip less its distance, so a link that is merely long is never paced.

## What it gains

`meridian sim --load uniform --regions 3 --wan-ms 220 --rate 500 --seconds 20`, one run each. The new figures include the third clock.

| nodes | median before | after | p99 before | after |
|---|---|---|---|---|
| 9 | 438 ms | 226 | 875 | 484 |
| 6 | 440 | 257 | 816 | 495 |
| 3 | 689 | 630 | 932 | 712 |

With one node in each region the witness is far too, so little of that time was ever holding.

A pause, freeze, jump or step makes no replica recover. [restore-tests.md](restore-tests.md) lists each test that went, and the known bugs that ended.

4,500 seeds had no violation. Of 46 older reproductions on real processes, 44 ended well at once. One needs peers to refuse a fork, since it restores a running process with no signal. In the other, two restarted voters beside a lost disk now wait for a write-off, and keep the transfer: `a_voter_that_missed_a_move_and_a_restarted_newcomer_keep_a_transfer_by_a_write_off`.

## What it costs

- **A false `restores` can lose a transfer,** in runs that the lagging counter used to catch.
- **Most of a group's processes that restart together wait for every node,** or for a write-off. Before, two that were down together for under 5 s backed each other, because a write-off was held back for that long. To them, that run cannot be told from one in which they were written off. Restarts in turn need nobody. The write-off's notice went with that rule.
- **A folder that has moved is never released,** unless an operator deletes its `mark-machine`.

## Seen on the way, and not mended

Each of these fails on some seeds of the old code too.

- A ring of six across regions whose cut links stall: about one run in three waits 1.22 to 1.27 s, against the test's 1.18.
- A node is added and a dead one retired, and both survivors restart in turn within a second or two. All clocks can then wait for the retired node, since the newcomer counts as a doubted disk. That was 1 of 12 seeds before, and 2 of 12 now.
