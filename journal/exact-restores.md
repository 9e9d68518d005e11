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

- **A group that goes back during one call of the feed** shows no sign but its silence. The writer checks after any 300 ms without events. If buffered events hide the pause, a lost posting, hold or freeze is found by the next audit, and a lost decline never.
  The series then has both histories. The cure is for each page to name the event before it, which changes the frames. The test is `known_bug_a_group_that_is_put_back_with_no_stall_to_be_seen_stays_in_its_series`.
- **Two writers around a loss.** If one has an upload under way while the cluster loses history and the other reconnects, both may store the same times in one series. Either is a history that the cluster had. A conditional write would settle it.
- **A backup of 0.3.0** has no notes, so the loss of an old series' last segments is not seen in it.
- **A series that loses both its `.since` and its `.pruned` object** answers for the instants of the pruned one. Seed 1521 of the backup's test does that, alone among the first 1,522.
  The cure is to repeat that time in the head. The test is `known_bug_a_series_that_has_lost_its_notes_answers_for_a_pruned_one`.
