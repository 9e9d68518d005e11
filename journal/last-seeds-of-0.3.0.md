# The last 200,000 seeds of 0.3.0

The seeds 94000000 to 94199999 ran at `52a7e510`. Fifteen failed. [The long runs](long-runs-of-faults.md#seeds-that-fail-on-progress) have eight of the nine stops and waits.
The ninth is 94186722: a strong read is unfinished after 38 tries while disks take 0.5 s to sync. It was not traced.

Another 15,000 from 93000000 had two waits, which are in the same table.

## Six that trip a check of replication

| seeds | check | story |
|---|---|---|
| 94023973, 94043418, 94155458, 94185882 | `OneLeader` | A write-off leaves one voter. It elects itself, and crashes in the same instant, before its vote is synced. Its next start takes the same term again. |
| 94036343, 94133839 | `Erasure` | A node with a damaged copy is written off while it is up. It deletes that copy when it hears of the new generation, while only the installed replica has the last entries. |

A seed ends at its first violation, so the rest of these six stories had not been judged. With a throwaway build that excused that one step, five played to their end with no violation. 94043418 met the same step in another group, and was not taken further.
The checks in the tree are unchanged, so the six still fail. In 94155458 the group had a learner. Whether a sole voter can send a learner an entry of a term that it then repeats was not examined.

## What made them affordable

A seed cost 0.47 core-seconds. These together took it to about 0.26, and were not timed one by one:

- `Remembered` looked its masters up by name at each turn, which was about 5% of the profile. It now counts when an answer comes.
- The binary was built for the host's processor, with a profile from 150 seeds.

One process with 32 threads used only five cores of a busy host, while others stood idle. Most threads waited for the address space's lock, in `mmap` and `munmap`.
32 processes of `--threads 1` had no such wait, and ran the 200,000 in under an hour beside other work.

## A false alarm on the way

At `72e3308a`, seeds 92000902 and 92006746 showed a flawed ledger and a log that began at no commit. Both had the archive and a snapshot of a machine.
The simulator takes such a snapshot by rehearsing the story, and the rehearsal shared its object store with the real run, so the two parted. `e09f1a3a` ends the rehearsal first, and both seeds pass.
