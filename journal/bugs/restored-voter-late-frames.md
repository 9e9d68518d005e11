# A restored voter took frames that were as late as it was

**How it showed.** A machine was put back to a snapshot of its memory, and lost a transfer that it had confirmed with a node that was now down. Its masters were silent, and the third node's frames were slow.
It voted for that node, and the transfer was gone.

**The cause.** Until its clock notices, a [restored machine](snapshot-then-restart.md) knows only that frames come from its future. These had taken as long as it had lost, and so seemed on time.

**The fix.** The receiver judges too. The vote is dated by the restored clock, so the candidate [holds it](two-futures-of-a-term.md#the-fix) as late, and drops it when the voter finds that it has lost time.

**The cost** is that of the hold, which that entry gives.

**The test** is `a_restored_machines_vote_does_not_count_although_frames_and_masters_are_both_late` in `sim/tests/membership/second_futures.rs`.
