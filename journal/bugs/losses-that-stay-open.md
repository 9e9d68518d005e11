# Three open bugs about lost history

A review of the journal listed the first two, and an independent test of moves found the third. None is fixed. The options below were worked out on paper, and not built.

## A resend before a restored group's first comparison pays twice
`known_bug_a_resend_before_a_restored_groups_first_comparison_pays_twice`. All of a group's disks are put back, and it takes transfers until it has compared its sums.

The leader could refuse each transfer with a leg in a group that has yet to agree. But it knows only that it is its process's first leader, which is true after most failovers too.
A comparison waits for a settled second and for the peer's open Prepares, so ordinary failovers would miss their bound. The fix needs replication to say that every voter started without proof of its disk, and that must be logged, so that it outlives the leader.

## A transfer that only a participant has lost stays confirmed
`known_bug_a_transfer_that_only_a_participant_has_lost_stays_confirmed_without_that_leg`.

The leg cannot be posted at its old timestamp, since snapshots above it may have been served. A lost debit may not be affordable at a new one.
The owner could at least answer "half applied". For that, reconciling needs a second listing, from owners to the group that lost history.

## A sole voter's restart during a move is taken for a write-off
`known_bug_a_sole_voters_restart_during_a_move_is_taken_for_a_write_off`.

A sole voter with a learner skips terms as it starts, since its disk may be old. The ledger takes any skip for a loss, and reconciles.
To reconcile only after a write-off would be wrong: if the disk is old, the group has lost entries, and a resend would pay twice.
So the start must not skip when it has proved its disk. That is safe only once no disk can be from 0.3.0, which led before it had saved its term.
