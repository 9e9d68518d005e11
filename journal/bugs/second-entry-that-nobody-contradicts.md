# A restored leader kept a second entry that no peer contradicted

**How it showed.** In two stories, written from the source. In each a leader is restored, logs [a second entry](two-futures-of-a-term.md) before it notices, reboots, and is elected again.

- In the undone time it had logged nothing, and had served a read at a timestamp under its lease. The second entry was a transfer below that timestamp. It was committed, so the read had missed a commit. That took one restored machine of three.
- Of five, the first entry had reached one peer, which then came back on an older disk. The second entry was committed, and differed from the one in that peer's newer backup.
  Restored from that, the peer followed with another ledger for 3.8 s, until the digests found it out.

**The cause.** A former leader dropped its tail only if some peer had other entries there. To have none passed for having missed them.

**The fix.** A voter that has rejoined has all that it ever helped to commit. So once every voter has reported, and most have rejoined, an entry that none has was never committed, and the former leader drops it
(`forget_unshared` in `engine/src/replica/tail.rs`). Those voters could have elected a leader without that entry anyway. Entries that a write-off gave up are still kept for the operator.

**The cost.** A transfer that reached only the disk of a leader that then lost power is now decided when it is sent again. The [wait for learners and spares](tail-on-a-stand-in.md) is gone.

**The tests** are `a_restored_leader_commits_nothing_below_a_read_of_the_undone_time` and `a_first_entry_that_is_only_in_a_backup_meets_no_second_one` in `sim/tests/membership/second_entries.rs`.
`a_former_leader_keeps_a_tail_that_only_a_recovering_peer_can_have_had` shows why the voters must have rejoined. `models/tail.pml` has both sides, as `KEEPS_THE_UNSHARED` and `TRUSTS_A_RECOVERING_PEER`.
`a_former_leader_keeps_a_confirmed_tail_however_a_minority_comes_back` and `a_former_leader_drops_nothing_on_the_word_of_a_restored_process` try to make it drop a confirmed transfer.

## What is left

Both stories can still end badly if the voters that have rejoined are no majority, as when one peer of three restarts along with the leader. The leader then [waits if its masters know that it was put back](second-entry-beside-a-reboot.md).
