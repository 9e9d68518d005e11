# Reads waited for a lost object, and kept other reads out

Both were found by independent readings of the archive.

## Reads waited for an object that another replica had

**How it showed.** In a group of two voters, a leader with a lost object cannot give itself up. Its reads of that time ran into their deadlines.

**The cause.** A read that was put off always went to the leader.

**The fix.** From its third try, a read of the past or a lookup goes to each replica in turn. A follower that has a leader tells a final outcome. It costs nothing.

**The test** is `reads_and_lookups_of_a_lost_object_go_to_a_sound_replica`. A resend [still waits](waiting-for-the-archive.md).

## Reads that waited for the store used up the limit of past reads

**How it showed.** With about 2,000 waiting, a read of a recent timestamp was refused.

**The cause.** They shared their places.

**The fix.** A node knows up to when history has been archived. Reads from before then have half of the places, and the others the rest.

**The cost.** With an archive, each kind has 1,024 places, where both had 2,048.

**The test** is `reads_that_wait_for_the_archive_keep_out_no_recent_read`.
