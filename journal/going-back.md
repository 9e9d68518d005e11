# Why the feed, backup and the new recovery are set aside

## What happened
All of CI ran on `4809c3f5`, and one test failed: seed 3067 of `seeds_come_to_the_rare_paths…`. Of five replicas two are recovering, and a third is elected but commits nothing.
It looks like [seed 73000187](dropping-voters.md#what-is-left), and was not traced. The time for changing code was over, so `466eeebc` goes back to the code of `702b19bc`, the last that passes.

No commit in between passes. Each had at least one small fault, and the next came before the last was mended:

| from | until | what failed |
|---|---|---|
| The feed, `6ff978c0` | `69277794` | The audit did not build. |
| Batched commit, `ec5f7c2d` | `7dd9f885` | One link in the code's documentation, and then another. |
| Before `7dd9f885` | `2cbc116b` | The order of a Python file's imports. |
| By `2cbc116b` | `4809c3f5` | The ring in `cut_links.rs`. |

Merges were gated by the linter alone. **Gate them by the seeds that CI runs, and keep one commit green before the next change of protocol lands.**

## What is set aside
`a189e17a` has all of it, with its documents. To bring it back, revert the commit "docs: list the wrong answers that are open again", and then `466eeebc`.

- [The feed](feed.md), statements newest first, and [backup](backup.md).
- [The write-off outside Raft](write-off-generations.md), [dropped voters](dropping-voters.md), and [the clock beside a dead node](clock-beside-a-dead-node.md).
- [Batched commit](commit-by-the-batch.md).
- Operations in the Go, Java and Python clients, and owners of their own for refunds.
- **The mends of two wrong answers:** `3736b291` for privileged debits, and `126b6a2c` for captures without legs. Also those of two false alarms of the history checker, `7dd9f885` and `0be68405`.

Those journal entries describe that code, and some of their links lead to pages that went with it.

## What is open in that code
1. **Written-off nodes can form a second group beside a surviving voter** ([by reading](changed-tests.md)). A start without backers must hear every voter.
2. Seed 3067.
3. Three faults where drops meet write-offs. `git revert 24fe4820` has their mends.
4. Thirteen tests are [looser](changed-tests.md) than they were.
5. The feed may [date a write-off's loss too late](feed.md).
6. Of 9,600 fresh seeds at `4809c3f5` none has a wrong answer, and three stop: 80000797, 80004319 and 80004883. Of about 17,000 at `0be68405`, 70003897, 70012823 and 70016452 stop or wait for no known reason.

The tests on real processes, the clients and the audit last ran whole at `7dd9f885`, before voters could be dropped.

## How it came back
All of it was restored in `4c8d2236`, and the list above was worked off. Before that, CI had failed once more on the older code, in [a test whose scene was a race](scenes-by-evidence.md).

Scripted stories and CI's seeds then ran again and again on the merged code, and changes of timing stopped half an hour before the last merge. Nearly every such run found a failure, which was mended within minutes.
Of 54,500 fresh seeds on eight builds, three stopped: 87006788 and 88008163 are mended, and 88003972 is a known issue. The stricter simulator objected to 83001630 and 83001141, both mended.

`meridian chaos` ran only on the final code, and stopped at `old-disk-beside-dead`. Our guess is that the disk was from before the last cluster file, so its saved id of the time line did not count. Run it earlier next time.
