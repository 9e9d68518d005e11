# A restore gives exactly the ledger at its time, or is refused

Five ways were found in which it did not. This page has the choices behind their fixes, and changes what [the first design](backup.md) says of labels and of ending a series.

## Declines

| option | outcome |
|---|---|
| Only read past the time | Kept, but it cannot help at the backup's end. |
| Date each decline where it is filed | The wallet need not be short then. |
| Retry any decline that would be filed over 1 s late | Dropped on paper: with syncs of 600 ms, every vote of another group would be too late. |
| **File such a decline at its open Prepare** | The feed cannot have passed that. It takes a new record, so format 27. `models/feed.pml` checks it. |
| Call the backup's end 1 s earlier than its last segment | Every name and gap would have two times, and backups of 0.3.0 a third rule. |
| **Store late declines with the segment** | Each segment restores its own times. One with none is byte for byte as in 0.3.0. |

## Which series an instant belongs to

Empty objects in a series' folder say so, since `status` has no key. Putting it in the folder's name would have hidden new series from 0.3.0.
The times between an old series' end and the loss go to the new series, since the backup never had anything else for them.

The first version had no tombstones. A writer then went on in a series that had just been pruned, which took instants back from its heir: 14 of 4,200 seeds failed, after two rounds of rules about who wins.
A tombstone replaced those rules, and 2 failed.

Writing the head in line with each upload made a slow store fall behind. It now overlaps the next upload.

## Groups that go back

A fingerprint has no declines, and cannot change. A group loses the end of its log, so its last event is evidence enough.
Keeping held money in the writer would have made each start wait until it had read the whole series. A reader beside it finds the same a minute later.

## What is left

[Four more ways](bugs/two-histories-in-one-series.md) were mended later. These have no fix:

- **A store that is put back whole** passes for a shorter backup. In one run the writer stops at noon. In another it goes on, and the store is put back to noon. The objects are the same, and a restore has nothing else.
  It does give exactly the ledger at the time that it prints. The test is `known_bug_a_store_that_is_put_back_whole_passes_for_a_shorter_backup`.
- **A backup of 0.3.0** has no head, so the same goes for the loss of its last segments. It never stored a decline that was filed after its end.
