# A node that alone could not reach the store kept the lead

**Who found it.** A tester of the operator's tools, with a proxy between one node and the archive's store.

**How it showed.** Lookups, resends and statements of archived transfers timed out in every group which that node led, for as long as its link was down. The store and two replicas of three were well.
A dead node's successor that could not reach the store was even handed the lead. Nothing was lost, and no answer was wrong.

**The cause.** A replica gave up the lead only for an object that the store had lost. A timeout counted as the fault of the store, and so as the same for every replica.
[The check of a move's copy](moves-waited-for-the-store.md) covered neither a running node nor a copy that only adds a replica.

**The fix.** After a read has timed out or a check has failed, a node asks a sound voter to read one of that voter's objects, and then tries the same itself. If it fails, and the voter reads it 16 times more, the node hands over its leads and asks not to be given any.
It keeps its votes, and copies nothing. It stops asking as soon as it reads again, or no peer does. So an outage of the whole store moves no lead. The 16 reads are for a store that fails at random, or goes down between the two reads.

The first version asked only after each book's own check had failed. It passed in the simulator, where a call fails at once. On real processes the lead moved only after 90 s, since a check waits for a whole part, and all books share four threads.
Now one job asks for all books, beside the checks.

**The cost.** Old requests still wait for the read that fails first and for the comparison: about 40 s if calls time out. While reads fail, each round asks one question for each group, and up to 17 reads of 16 KiB of each peer.
It reuses a frame and two questions of format 27, so it does nothing before `upgrade finalize`.

**The tests** are `a_leader_that_alone_cannot_reach_the_store…`, `a_new_replica_that_cannot_reach_the_store…` and `no_lead_moves_while_the_store_fails_for_all_nodes`, in `crates/sim/tests/disks/archive.rs`.
`known_bug_before_finalize_a_leader_that_alone_cannot_reach_the_store_keeps_the_lead` shows what is left, with an archive that was filled before the upgrade.
