# A voter and a relieved one that are put back form a second group

This bug is open.

**Found by** a second reading of the simulator's limit on disks. Since groups began to drop voters, seeds count a bad disk on a wanted node even after a stand-in has its place. So no seed tells this story.

**How it showed.** In the simulator, with 7, 12 and 13 nodes under Meridian's own masters. It was not tried on real processes.

1. The file wants A, B and C. C is away, and D stands in. The disks of A and B are backed up.
2. C returns. D is down, and misses its removal.
3. B dies, and E stands in. A, C and E confirm a transfer.
4. A and B boot on their backups, and D on its own disk. They cannot reach C and E.

A, B and D then confirm a second payment of the same money. Only one of the three voters has a bad disk, no cluster file has changed, and no operator has spoken.
With five nodes, or under stock servers, they wait. So they do if B's disk is good.

**The cause.** Only A and B had the entry that announced C's return, so the start does not wait for C. Its census may miss under a third of the machines. `A_WANTED_DISK_IS_FREED_TOO` in `models/dropping.pml` is caught for the same lapse of the limit, and the assumption was narrowed to match.

**Not tried.** The masters know that both disks are old. Such a start could need the full census, as every start does under stock servers.

**The test** is `known_bug_a_voter_and_a_relieved_one_that_are_put_back_pay_twice`.
