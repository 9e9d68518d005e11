# After a write-off, lost legs stayed confirmed and lost refunds did not count

**Who found it.** A review of the journal, and independent tests of write-offs.

**How it showed.**

| what the write-off took | what followed |
|---|---|
| A transfer, from its payee's group | A resend or a lookup said "confirmed", and the payee had nothing. |
| A refund, from its original's group | The original could be refunded in full again. |
| A capture, from the group of both the hold and the payer | The shop could capture the whole hold again. |

**The cause.** Reconciling asked only for the transfers that the written-off group owned. And to other groups a refund was a plain posting, which did not name its original.

**The fix.** From format 27 on, reconciling has a second half (`leader/lost_legs.rs`, `models/lost_legs.pml`).
- Each peer lists its confirmed transfers that have a leg in the group. The group names those that it never posted, and the peer logs them as half applied.
- A participant notes each draw that only its owner's group counts. It lists its notes and its own draws, and the group logs those that it has lost. Later draws count them.

The lost draws are kept in the group's state, by original, wallet and timestamp. So one that several peers list, or several rounds, counts once, and no fingerprint changes.

| option | why not |
|---|---|
| Post the lost legs | Snapshots above their timestamp may have been served, and a lost debit may not be affordable at a new one. |
| Count a half-applied transfer against every original that its legs fit | It gives wrong declines, for ever. |
| Every participant checks each refund against a count of its own | Each refund would read the disk in every group, for a case beyond the assumptions. |

**The tests.** `a_transfer_that_only_a_participant_has_lost_is_not_called_confirmed`, `owners_learn_exactly_which_of_their_transfers_a_participant_has_lost`, and those named `…still_counts` in `lost_holds.rs`.
Two older stories asserted that such a transfer stays confirmed, and now ask for "half applied".

**The cost,** by reasoning. A written-off group is read-only for longer: each peer reads its journal since the loss, at about 20,000 outcomes a second.
Up to 16 participants of a refund are sent all of it, and keep a tally for each of its legs. So do those of a capture that the payer's group owns.

**What is left.**
- Under format 26 there was neither a note nor a second half. [A repair](../repairs-of-old-data.md) now makes up for the second.
- [More lost draws](draw-lost-in-two-groups.md) and [some wrong marks](half-applied-marks.md) were mended later.
- A draw is taken for posted if its original's owner has any posting in that very nanosecond.
