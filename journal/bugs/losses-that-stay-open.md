# An open bug about lost history

A review of the journal listed it. The option below was worked out on paper, and not built. Two others that were listed here are [fixed](resend-to-a-restored-group.md).

## A transfer that only a participant has lost stays confirmed
`known_bug_a_transfer_that_only_a_participant_has_lost_stays_confirmed_without_that_leg`.

The leg cannot be posted at its old timestamp, since snapshots above it may have been served. A lost debit may not be affordable at a new one.
The owner could at least answer "half applied". For that, reconciling needs a second listing, from owners to the group that lost history.
